//! The landing page and the collections.

use axum::Json;
use axum::http::StatusCode;
use cairn_model::value::Kind;
use serde_json::{Value, json};

use super::{GEOJSON, JSON, Link, Origin, STAC_VERSION, format_collection_path};
use crate::api::Api;
use crate::api::convert::get_node_name;
use crate::api::extract::Segment;
use crate::api::problem::{ApiError, ApiResult};

const CONFORMANCE_CLASSES: [&str; 6] = [
    "https://api.stacspec.org/v1.0.0/core",
    "https://api.stacspec.org/v1.0.0/collections",
    "https://api.stacspec.org/v1.0.0/ogcapi-features",
    "https://api.stacspec.org/v1.0.0/item-search",
    "http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/core",
    "http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/geojson",
];

/// Get the STAC landing page
#[utoipa::path(get, path = "/stac", responses((status = 200, description = "A STAC Catalog", body = Object)))]
pub async fn get_catalog(api: Api, origin: Origin) -> Json<Value> {
    let fleet = &api.node.get_snapshot().fleet;
    let mut links = vec![
        origin.build_root_link(),
        origin.build_link("self", JSON, "/stac"),
        origin.build_link("conformance", JSON, "/stac/conformance"),
        origin.build_link("data", JSON, "/stac/collections"),
        origin.build_link("service-desc", "application/vnd.oai.openapi+json;version=3.1", "/openapi.json"),
        Link { method: Some("GET"), ..origin.build_link("search", GEOJSON, "/stac/search") },
        Link { method: Some("POST"), ..origin.build_link("search", GEOJSON, "/stac/search") },
    ];
    let paths = fleet.model.kinds.iter().map(|kind| format_collection_path(&kind.name));
    links.extend(paths.map(|path| origin.build_link("child", JSON, &path)));
    Json(json!({
        "type": "Catalog",
        "stac_version": STAC_VERSION,
        "id": "cairn",
        "title": "Cairn",
        "description": format!("The field observations that {} holds", get_node_name(fleet, api.node.id())),
        "conformsTo": CONFORMANCE_CLASSES,
        "links": links,
    }))
}

/// List the STAC and OGC conformance classes
#[utoipa::path(get, path = "/stac/conformance", responses((status = 200, description = "URIs", body = Object)))]
pub async fn get_conformance() -> Json<Value> {
    Json(json!({"conformsTo": CONFORMANCE_CLASSES}))
}

/// List the STAC collections: one per kind
#[utoipa::path(get, path = "/stac/collections", responses((status = 200, description = "All", body = Object)))]
pub async fn list_collections(api: Api, origin: Origin) -> Json<Value> {
    let kinds = &api.node.get_snapshot().fleet.model.kinds;
    Json(json!({
        "collections": kinds.iter().map(|kind| build_collection(&origin, kind)).collect::<Value>(),
        "links": [origin.build_root_link(), origin.build_link("self", JSON, "/stac/collections")],
    }))
}

/// Get a STAC collection
#[utoipa::path(get, path = "/stac/collections/{kind}", params(("kind" = String, Path)),
    responses((status = 200, description = "A STAC Collection", body = Object)))]
pub async fn get_collection(api: Api, origin: Origin, Segment(kind): Segment) -> ApiResult<Json<Value>> {
    Ok(Json(build_collection(&origin, &find_kind(&api, &kind)?)))
}

pub(super) fn find_kind(api: &Api, name: &str) -> ApiResult<Kind> {
    let kind = api.node.get_snapshot().fleet.model.kinds.iter().find(|kind| kind.name == name).cloned();
    kind.ok_or_else(|| ApiError::new(StatusCode::NOT_FOUND, format!("collection {name:?} is not in /stac/collections")))
}

/// The extent is unbounded, because an observation of any position and time can still arrive.
fn build_collection(origin: &Origin, kind: &Kind) -> Value {
    let path = format_collection_path(&kind.name);
    json!({
        "type": "Collection",
        "stac_version": STAC_VERSION,
        "id": kind.name,
        "title": kind.name,
        "description": format!("Observations of the kind {}", kind.name),
        "license": "other",
        "extent": {"spatial": {"bbox": [[-180, -90, 180, 90]]}, "temporal": {"interval": [[null, null]]}},
        "cairn:weight": kind.weight,
        "cairn:half_life_s": kind.half_life_s,
        "links": [
            origin.build_root_link(),
            origin.build_link("parent", JSON, "/stac"),
            origin.build_link("self", JSON, &path),
            origin.build_link("items", GEOJSON, &format!("{path}/items")),
        ],
    })
}
