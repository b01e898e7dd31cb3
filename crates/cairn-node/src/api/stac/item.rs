//! An observation as a STAC Item.

use cairn_client::{Feature, Footprint};
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_store::StoredCorrection;
use serde::Serialize;

use super::{GEOJSON, JSON, Link, Origin, STAC_VERSION, format_collection_path};
use crate::api::archive::{is_retracted, is_unconfirmed};
use crate::api::convert::{build_feature, has_unknown_corrections, list_successor_ids};

const FILE_EXTENSION: &str = "https://stac-extensions.github.io/file/v2.1.0/schema.json";
/// The multihash code of BLAKE3, and the digest length.
const MULTIHASH_PREFIX: &str = "1e20";

#[derive(Serialize)]
pub struct Item {
    #[serde(flatten)]
    feature: Feature<Properties>,
    stac_version: &'static str,
    stac_extensions: [&'static str; 1],
    /// Absent for a kind that the manifest lacks.
    #[serde(skip_serializing_if = "Option::is_none")]
    collection: Option<String>,
    bbox: [f64; 4],
    assets: Assets,
    links: Vec<Link>,
}

/// Every member is always present, because GDAL takes a layer's fields from the first page. An empty list is null, because
/// GDAL would turn it into a text that depends on the rest of its page.
#[derive(Serialize)]
struct Properties {
    datetime: jiff::Timestamp,
    platform: String,
    #[serde(rename = "cairn:kind")]
    kind: String,
    #[serde(rename = "cairn:radius_m")]
    radius_m: f64,
    #[serde(rename = "cairn:importance")]
    importance: f64,
    #[serde(rename = "cairn:retracted")]
    retracted: bool,
    #[serde(rename = "cairn:is_unconfirmed")]
    is_unconfirmed: bool,
    #[serde(rename = "cairn:properties", serialize_with = "cairn_client::Properties::serialize_for_gdal")]
    properties: cairn_client::Properties,
    #[serde(rename = "cairn:footprint")]
    footprint: Option<Footprint>,
    #[serde(rename = "cairn:width_m")]
    width_m: Option<f64>,
    #[serde(rename = "cairn:supersedes")]
    supersedes: Option<Vec<String>>,
    #[serde(rename = "cairn:superseded_by")]
    superseded_by: Option<Vec<String>>,
    #[serde(rename = "cairn:has_unknown_corrections")]
    has_unknown_corrections: bool,
}

#[derive(Serialize)]
struct Assets {
    payload: Asset,
}

#[derive(Serialize)]
struct Asset {
    href: String,
    r#type: String,
    roles: [&'static str; 1],
    #[serde(rename = "file:size")]
    size_bytes: u32,
    #[serde(rename = "file:checksum")]
    checksum: String,
}

/// `corrections` is sorted, and includes those of `envelope`.
pub fn build_item(origin: &Origin, fleet: &Fleet, envelope: &Envelope, corrections: &[StoredCorrection]) -> Item {
    let feature = build_feature(envelope, |header| Properties {
        datetime: header.captured_at,
        platform: header.source,
        kind: header.kind,
        radius_m: header.radius_m,
        importance: header.importance,
        retracted: is_retracted(fleet, envelope),
        is_unconfirmed: is_unconfirmed(fleet, envelope),
        properties: header.properties,
        footprint: header.footprint,
        width_m: header.width_m,
        supersedes: Some(header.supersedes).filter(|ids| !ids.is_empty()),
        superseded_by: Some(list_successor_ids(corrections, envelope.id())).filter(|ids| !ids.is_empty()),
        has_unknown_corrections: has_unknown_corrections(corrections, envelope.id()),
    });
    let (id, header, metadata) = (&feature.id, envelope.header(), &envelope.header().metadata);
    let collection = fleet.model.find_kind(&metadata.kind).map(|_| metadata.kind.clone());
    let mut links = vec![origin.build_root_link()];
    if let Some(path) = collection.as_deref().map(format_collection_path) {
        links.push(origin.build_link("self", GEOJSON, &format!("{path}/items/{id}")));
        links.extend(["parent", "collection"].map(|rel| origin.build_link(rel, JSON, &path)));
    }
    let payload = Asset {
        href: format!("{}/v1/observations/{id}/payload", origin.0),
        r#type: metadata.media_type.clone(),
        roles: ["data"],
        size_bytes: header.size_bytes,
        checksum: format!("{MULTIHASH_PREFIX}{}", blake3::Hash::from(header.payload_hash)),
    };
    let (lon, lat) = (metadata.position.lon(), metadata.position.lat());
    Item {
        feature,
        stac_version: STAC_VERSION,
        stac_extensions: [FILE_EXTENSION],
        collection,
        bbox: [lon, lat, lon, lat],
        assets: Assets { payload },
        links,
    }
}
