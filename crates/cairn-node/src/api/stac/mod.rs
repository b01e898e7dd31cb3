//! The STAC API, which is also an OGC API - Features: one collection per kind, and one item per observation.

pub mod catalog;
mod filters;
mod item;
mod origin;
pub mod search;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde_json::Value;

use self::origin::Origin;

const STAC_VERSION: &str = "1.1.0";
const JSON: &str = "application/json";
const GEOJSON: &str = "application/geo+json";
const PATH_SEGMENT: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.');

#[derive(Serialize)]
struct Link {
    rel: &'static str,
    r#type: &'static str,
    href: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    method: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    body: Option<Value>,
}

impl Origin {
    fn build_link(&self, rel: &'static str, r#type: &'static str, path: &str) -> Link {
        Link { rel, r#type, href: [&self.0, path].concat(), method: None, body: None }
    }

    fn build_root_link(&self) -> Link {
        self.build_link("root", JSON, "/stac")
    }
}

fn format_collection_path(kind: &str) -> String {
    format!("/stac/collections/{}", utf8_percent_encode(kind, PATH_SEGMENT))
}
