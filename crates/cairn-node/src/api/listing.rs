//! The archive listing.

use axum::Json;
use axum::response::{IntoResponse, Response};
use cairn_client::{GeoJsonType, ListParameters, Page};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_store::{ListingFilter, Store};

use super::Api;
use super::archive::{
    CatchUpCheck, DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE, check_caught_up, check_page_readable, convert_bbox,
    is_page_partial, is_retracted, is_unconfirmed, parse_interval, parse_numbers, parse_parameter,
    refuse_partial_listing,
};
use super::area_filter::list_area;
use super::convert::{build_feature, has_unknown_corrections, list_successor_ids};
use super::cursor::{format_listing_cursor, resolve_cursor};
use super::extract::Parameters;
use super::matches::read_corrections;
use super::problem::{ApiError, ApiResult};

/// List the node's observations in order of arrival
///
/// Status 503 while a station is catching up, unless `partial` is true. Status 410: `cursor` is no longer valid.
#[utoipa::path(get, path = "/v1/observations", params(ListParameters),
    responses((status = 200, description = "One page", body = Page)))]
pub async fn list_observations(api: Api, Parameters(parameters): Parameters<ListParameters>) -> ApiResult<Response> {
    let snapshot = api.node.get_snapshot();
    // The store selects a source by its node index.
    let (shared_source, source) = match parameters.source {
        Some(name) if api.node.keyring.is_index_shared(&name) => (Some(name), None),
        source => (None, source),
    };
    let filter = ListingFilter {
        bounds: parse_parameter("bbox", parameters.bbox, |text| convert_bbox(&parse_numbers(text)?))?,
        captured_at: parse_parameter("datetime", parameters.datetime, parse_interval)?,
        kinds: Vec::from_iter(parameters.kind),
        source: parse_parameter("source", source, |name| find_node(&snapshot.fleet, name))?,
    };
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(ApiError::for_field("limit", limit, format!("expected 1 to {MAX_PAGE_SIZE}")));
    }
    let _permits = api.limits.scans.admit_request().await?;
    // Read before the page, so that what arrives meanwhile is counted or listed, and after any wait for a permit.
    let missing_count = api.node.count_missing().await?;
    let snapshot = api.node.get_snapshot();
    if parameters.partial != Some(true) {
        check_caught_up(&snapshot)?;
    }
    let (now, check) = (api.node.now(), CatchUpCheck::start(&api.node));
    let read_page = move |store: &Store| {
        let cursor = parameters.cursor.map_or(Ok(0), |text| resolve_cursor(store, &text))?;
        let mut page = match &parameters.area {
            Some(name) => list_area(store, &snapshot.fleet, name, filter, cursor, limit)?,
            None => store.list_observations(&filter, cursor, limit)?,
        };
        if parameters.partial != Some(true) {
            check_page_readable(&page)?;
        }
        if let Some(name) = &shared_source {
            page.envelopes.retain(|envelope| envelope.header().metadata.source == *name);
        }
        let resume_cursor = format_listing_cursor(store, page.next_cursor)?;
        let retracted = page.envelopes.iter().filter(|envelope| is_retracted(&snapshot.fleet, envelope));
        let unconfirmed = page.envelopes.iter().filter(|envelope| is_unconfirmed(&snapshot.fleet, envelope));
        let ids = page.envelopes.iter().map(|envelope| envelope.id());
        let corrections = read_corrections(store, ids.clone(), now)?;
        let uncertain_ids = ids.clone().filter(|id| has_unknown_corrections(&corrections, *id));
        let successors = ids.map(|id| (id, list_successor_ids(&corrections, id))).filter(|(_, ids)| !ids.is_empty());
        ApiResult::Ok(Page {
            r#type: GeoJsonType::FeatureCollection,
            features: page.envelopes.iter().map(|envelope| build_feature(envelope, |header| header)).collect(),
            retracted_ids: retracted.map(|envelope| envelope.id().to_string()).collect(),
            unconfirmed_ids: unconfirmed.map(|envelope| envelope.id().to_string()).collect(),
            superseded_by: successors.map(|(id, successor_ids)| (id.to_string(), successor_ids)).collect(),
            ids_with_unknown_corrections: uncertain_ids.map(|id| id.to_string()).collect(),
            next_cursor: page.has_more.then(|| resume_cursor.clone()),
            resume_cursor,
            partial: snapshot.is_catching_up || page.is_partial,
            missing_count,
        })
    };
    let mut page = api.node.run_on_store(read_page).await??;
    page.partial |= is_page_partial(&api.node, &check).await?;
    refuse_partial_listing(page.partial && parameters.partial != Some(true))?;
    Ok(api.node.run_on_store(move |_| Json(page).into_response()).await?)
}

fn find_node(fleet: &Fleet, name: &str) -> anyhow::Result<NodeId> {
    let index = fleet.nodes.iter().position(|member| member.name == name);
    index.map(|index| NodeId(index as u16)).ok_or(anyhow::anyhow!("the manifest has no such node"))
}
