//! Item search and the items of a collection, paged in order of arrival.

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use cairn_client::GeoJsonType;
use cairn_model::envelope::Envelope;
use cairn_store::{ListingFilter, ListingPage, Store};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::catalog::find_kind;
use super::filters::{SearchGeometry, parse_datetime};
use super::item::{Item, build_item};
use super::{GEOJSON, JSON, Link, Origin, format_collection_path};
use crate::api::Api;
use crate::api::archive::{
    CatchUpCheck, DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE, check_caught_up, check_page_readable, convert_bbox,
    is_page_partial, parse_numbers, parse_parameter, refuse_partial_listing,
};
use crate::api::cursor::{format_listing_cursor, resolve_cursor};
use crate::api::extract::{JsonBody, Parameters, Segment};
use crate::api::matches::read_corrections;
use crate::api::observations::{build_not_held_error, find_held_envelopes};
use crate::api::problem::{ApiError, ApiResult};

/// Extensions such as `sortby` and `filter` are refused, because ignoring them would give a wrong result.
#[derive(Clone, Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Search {
    collections: Option<Vec<String>>,
    ids: Option<Vec<String>>,
    bbox: Option<Vec<f64>>,
    /// A GeoJSON geometry.
    #[schema(value_type = Option<Object>)]
    intersects: Option<Value>,
    datetime: Option<String>,
    limit: Option<usize>,
    cursor: Option<String>,
}

#[derive(Clone, Deserialize, Serialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SearchParameters {
    /// Kinds, separated by commas.
    collections: Option<String>,
    /// Observation ids, separated by commas.
    ids: Option<String>,
    /// `west,south,east,north` in degrees.
    bbox: Option<String>,
    /// A GeoJSON geometry.
    intersects: Option<String>,
    /// A capture time, or an inclusive interval `start/end` with `..` for an open end.
    datetime: Option<String>,
    /// The page size. Default 1,000; more than 10,000 counts as 10,000.
    limit: Option<usize>,
    /// Set by the `next` link.
    cursor: Option<String>,
}

impl SearchParameters {
    fn into_search(self) -> ApiResult<Search> {
        let split_list = |text: String| text.split(',').map(str::to_owned).collect();
        Ok(Search {
            collections: self.collections.map(split_list),
            ids: self.ids.map(split_list),
            bbox: parse_parameter("bbox", self.bbox, parse_numbers)?,
            intersects: parse_parameter("intersects", self.intersects, |text| Ok(text.parse()?))?,
            datetime: self.datetime,
            limit: self.limit,
            cursor: self.cursor,
        })
    }

    fn build_link(&self, origin: &Origin, rel: &'static str, uri: &Uri, cursor: Option<String>) -> Link {
        let query = serde_urlencoded::to_string(Self { cursor, ..self.clone() }).expect("the parameters are scalars");
        origin.build_link(rel, GEOJSON, format!("{}?{query}", uri.path()).trim_end_matches('?'))
    }
}

#[derive(Serialize)]
struct ItemCollection {
    r#type: GeoJsonType,
    #[serde(rename = "numberReturned")]
    item_count: usize,
    features: Vec<Item>,
    links: Vec<Link>,
}

/// Search STAC items
#[utoipa::path(get, path = "/stac/search", params(SearchParameters),
    responses((status = 200, description = "One page", body = Object, content_type = GEOJSON)))]
pub async fn search_by_get(
    api: Api,
    origin: Origin,
    uri: Uri,
    Parameters(parameters): Parameters<SearchParameters>,
) -> ApiResult<Response> {
    let search = parameters.clone().into_search()?;
    run_search(api, origin, search, Vec::new(), move |origin, rel, cursor| {
        parameters.build_link(origin, rel, &uri, cursor)
    })
    .await
}

/// Search STAC items with a JSON body
#[utoipa::path(post, path = "/stac/search", request_body = Search,
    responses((status = 200, description = "One page", body = Object, content_type = GEOJSON)))]
pub async fn search_by_post(api: Api, origin: Origin, JsonBody(search): JsonBody<Search>) -> ApiResult<Response> {
    let mut body = serde_json::json!(search);
    body.as_object_mut().expect("a search is an object").retain(|_, value| !value.is_null());
    let build_link = move |origin: &Origin, rel, cursor: Option<String>| {
        let mut body = body.clone();
        if let Some(cursor) = cursor {
            body["cursor"] = cursor.into();
        }
        Link { method: Some("POST"), body: Some(body), ..origin.build_link(rel, GEOJSON, "/stac/search") }
    };
    run_search(api, origin, search, Vec::new(), build_link).await
}

/// List the STAC items of a collection
#[utoipa::path(get, path = "/stac/collections/{kind}/items", params(("kind" = String, Path), SearchParameters),
    responses((status = 200, description = "One page", body = Object, content_type = GEOJSON)))]
pub async fn list_items(
    api: Api,
    origin: Origin,
    uri: Uri,
    Segment(kind): Segment,
    Parameters(parameters): Parameters<SearchParameters>,
) -> ApiResult<Response> {
    // pystac-client repeats the collection as a parameter.
    if let Some(collections) = parameters.collections.as_ref().filter(|collections| **collections != kind) {
        return Err(ApiError::for_field("collections", collections, format!("the collection in the path is {kind:?}")));
    }
    let search = Search { collections: Some(vec![find_kind(&api, &kind)?.name]), ..parameters.clone().into_search()? };
    let links = vec![origin.build_link("collection", JSON, &format_collection_path(&kind))];
    run_search(api, origin, search, links, move |origin, rel, cursor| parameters.build_link(origin, rel, &uri, cursor))
        .await
}

/// Get a STAC item
#[utoipa::path(get, path = "/stac/collections/{kind}/items/{id}",
    params(("kind" = String, Path), ("id" = String, Path)),
    responses((status = 200, description = "Held here", body = Object, content_type = GEOJSON)))]
pub async fn get_item(api: Api, origin: Origin, Segment((kind, id)): Segment<(String, String)>) -> ApiResult<Response> {
    let id = id.parse().map_err(|error| ApiError::new(StatusCode::NOT_FOUND, error))?;
    let envelopes = find_held_envelopes(&api.node, id).await?;
    let envelope = envelopes.first().ok_or_else(|| build_not_held_error(id))?;
    if envelope.header().metadata.kind != kind {
        let detail = format!("id {id} is not of kind {kind:?}");
        return Err(ApiError::new(StatusCode::NOT_FOUND, detail).with_field("id", Some(id.to_string())));
    }
    let now = api.node.now();
    let corrections = api.node.run_on_store(move |store| read_corrections(store, [id], now)).await??;
    Ok(encode_geojson(build_item(&origin, &api.node.get_snapshot().fleet, envelope, &corrections)))
}

fn encode_geojson(body: impl Serialize) -> Response {
    ([(CONTENT_TYPE, GEOJSON)], Json(body)).into_response()
}

/// Every page has `links`. `build_link` returns the link that repeats the request with another cursor.
async fn run_search(
    api: Api,
    origin: Origin,
    search: Search,
    mut links: Vec<Link>,
    build_link: impl Fn(&Origin, &'static str, Option<String>) -> Link + Send + 'static,
) -> ApiResult<Response> {
    let (snapshot, cursor) = (api.node.get_snapshot(), search.cursor.clone());
    let limit = match search.limit {
        Some(0) => return Err(ApiError::for_field("limit", 0, "expected at least 1")),
        limit => limit.unwrap_or(DEFAULT_PAGE_SIZE).min(MAX_PAGE_SIZE),
    };
    let selection = Selection::new(search)?;
    check_caught_up(&snapshot)?;
    let now = api.node.now();
    let read_page = move |store: &Store| {
        let start = cursor.as_ref().map_or(Ok(0), |text| resolve_cursor(store, text))?;
        let page = selection.read_page(store, start, limit)?;
        let corrections = read_corrections(store, page.envelopes.iter().map(Envelope::id), now)?;
        let features: Vec<_> = page
            .envelopes
            .iter()
            .map(|envelope| build_item(&origin, &snapshot.fleet, envelope, &corrections))
            .collect();
        links.extend([origin.build_root_link(), build_link(&origin, "self", cursor)]);
        if page.has_more {
            links.push(build_link(&origin, "next", Some(format_listing_cursor(store, page.next_cursor)?)));
        }
        let (r#type, item_count) = (GeoJsonType::FeatureCollection, features.len());
        Ok(encode_geojson(ItemCollection { r#type, item_count, features, links }))
    };
    let _permits = api.limits.scans.admit_request().await?;
    let check = CatchUpCheck::start(&api.node);
    let response = api.node.run_on_store(read_page).await?;
    refuse_partial_listing(is_page_partial(&api.node, &check).await?)?;
    response
}

/// The validated filters of a [`Search`].
struct Selection {
    filter: ListingFilter,
    geometry: Option<SearchGeometry>,
    /// Sorted and distinct. The cursor of a search by id is an index into it.
    ids: Vec<String>,
}

impl Selection {
    fn new(search: Search) -> ApiResult<Self> {
        let (geometry, bounds) = match (search.intersects, search.bbox) {
            (None, None) => (None, None),
            (None, Some(bbox)) => {
                let refuse = |reason| ApiError::for_field("bbox", format!("{bbox:?}"), reason);
                (None, Some(convert_bbox(&bbox).map_err(refuse)?))
            }
            (Some(value), None) => Some(
                SearchGeometry::parse(&value).map_err(|reason| ApiError::for_field("intersects", &value, reason))?,
            )
            .unzip(),
            (Some(value), Some(_)) => return Err(ApiError::for_field("intersects", value, "bbox is also set")),
        };
        let captured_at = parse_parameter("datetime", search.datetime, parse_datetime)?;
        let filter = ListingFilter { bounds, captured_at, kinds: search.collections.unwrap_or_default(), source: None };
        let mut ids = search.ids.unwrap_or_default();
        ids.sort_unstable();
        ids.dedup();
        Ok(Self { filter, geometry, ids })
    }

    fn intersects_position(&self, envelope: &Envelope) -> bool {
        let position = envelope.header().metadata.position;
        self.geometry.as_ref().is_none_or(|geometry| geometry.contains_position(position))
    }

    /// Only the last page can be empty, because clients stop at an empty one.
    fn read_page(&self, store: &Store, mut cursor: u64, limit: usize) -> ApiResult<ListingPage> {
        loop {
            let mut page = match self.ids.is_empty() {
                true => store.list_observations(&self.filter, cursor, limit)?,
                false => self.read_ids(store, cursor, limit)?,
            };
            check_page_readable(&page)?;
            page.envelopes.retain(|envelope| self.intersects_position(envelope));
            if !(page.envelopes.is_empty() && page.has_more) {
                return Ok(page);
            }
            cursor = page.next_cursor;
        }
    }

    fn read_ids(&self, store: &Store, cursor: u64, limit: usize) -> ApiResult<ListingPage> {
        let mut envelopes = Vec::new();
        for id in self.ids.iter().skip(cursor as usize).take(limit).flat_map(|id| id.parse()) {
            let mut copies = store.find_envelopes(id)?.into_iter();
            envelopes.extend(copies.find(|envelope| self.filter.matches_envelope(envelope)));
        }
        let next_cursor = cursor.saturating_add(limit as u64);
        Ok(ListingPage { envelopes, next_cursor, has_more: next_cursor < self.ids.len() as u64, is_partial: false })
    }
}
