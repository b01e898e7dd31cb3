//! The STAC API, which is also an OGC API - Features: one collection per kind, and one item per observation.

pub mod catalog;
mod item;
pub mod search;

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::HOST;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde_json::Value;

use super::Context;
use super::problem::{ApiError, ApiResult};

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

/// The scheme and authority by which the client reached this node. STAC clients need absolute links.
pub struct Origin(String);

impl Origin {
    fn build_link(&self, rel: &'static str, r#type: &'static str, path: &str) -> Link {
        Link { rel, r#type, href: [&self.0, path].concat(), method: None, body: None }
    }

    fn build_root_link(&self) -> Link {
        self.build_link("root", JSON, "/stac")
    }
}

impl FromRequestParts<Arc<Context>> for Origin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, context: &Arc<Context>) -> ApiResult<Self> {
        let host = parts.headers.get(HOST).map_or(&[][..], |value| value.as_bytes());
        let authority = Authority::try_from(host)
            .map_err(|reason| ApiError::for_field("Host", String::from_utf8_lossy(host), reason))?;
        Ok(Self(format!("{}://{authority}", if context.uses_tls { "https" } else { "http" })))
    }
}

fn format_collection_path(kind: &str) -> String {
    format!("/stac/collections/{}", utf8_percent_encode(kind, PATH_SEGMENT))
}
