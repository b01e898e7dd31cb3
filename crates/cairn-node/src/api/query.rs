//! Area queries. They read the index and a snapshot, and never wait for the state machine.

use std::sync::Arc;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cairn_client::{Answer, GeoJsonType, KindCoverage, QueryRequest, RankedHeader, Select};
use cairn_core::Timestamp;
use cairn_core::alias::AliasSet;
use cairn_core::envelope::Envelope;
use cairn_core::fleet::Fleet;
use cairn_core::geometry::parse_region;
use cairn_core::grid::Region;
use cairn_core::ranking::{Query, Ranking, Selection, rank_items};
use serde_json::Value;

use super::Api;
use super::convert::{build_feature, compute_age_s, convert_time};
use super::extract::JsonBody;
use super::problem::{ApiError, ApiResult};
use crate::NodeHandle;

/// These two bound the memory of one query on a station.
const MAX_CANDIDATE_COUNT: usize = 2_000_000;
const MAX_FEATURE_COUNT: usize = 200_000;

/// List the node's observations of an area, most useful first
///
/// Answers at once from what is on board. Ground that `coverage` does not include is unknown, not safe.
#[utoipa::path(post, path = "/v1/query", request_body = QueryRequest,
    responses((status = 200, description = "Possibly stale or empty", body = Answer)))]
pub async fn query_area(api: Api, JsonBody(request): JsonBody<QueryRequest>) -> ApiResult<Response> {
    let node = api.node.clone();
    // Tiling, ranking and encoding a watershed take milliseconds each, so all run on a blocking thread.
    Ok(api.node.run_on_store(move |_| compute_answer(&node, &request).map(Json).into_response()).await?)
}

/// Returns the cells that a request names by `area` or `geometry`. It may take long enough to need a blocking thread.
pub fn resolve_region(fleet: &Fleet, area: Option<&str>, geometry: Option<&Value>) -> ApiResult<Arc<Region>> {
    let refuse = |field, detail: String| ApiError::new(StatusCode::BAD_REQUEST, detail).with_field(field, None);
    match (area, geometry) {
        (Some(name), None) => (fleet.areas.iter().find(|area| area.name == name))
            .map(|area| area.get_region().clone())
            .ok_or_else(|| ApiError::for_field("area", name, "the manifest has no such area; see GET /v1/areas")),
        (None, Some(geometry)) => parse_region(geometry, fleet.model.resolution)
            .map(Arc::new)
            .map_err(|error| refuse("geometry", format!("geometry: {error}"))),
        _ => Err(refuse("area", "exactly one of area and geometry is required".into())),
    }
}

fn build_query(fleet: &Fleet, request: &QueryRequest) -> ApiResult<Query> {
    // A misspelled or empty list of kinds would otherwise give an empty answer.
    let refuse_kind = |name: &str| {
        let names: Vec<_> = fleet.model.kinds.iter().map(|kind| &kind.name).collect();
        ApiError::for_field("kinds", name, format!("expected one or more of {names:?}"))
    };
    let find_kinds = |names: &[String]| match names {
        [] => Err(refuse_kind("[]")),
        names => names.iter().map(|name| fleet.model.find_kind(name).ok_or_else(|| refuse_kind(name))).collect(),
    };
    Ok(Query {
        kinds: request.kinds.as_deref().map(find_kinds).transpose()?,
        since: request.since.map(jiff::Timestamp::as_millisecond),
        limit: Some(request.limit.unwrap_or(usize::MAX).min(MAX_FEATURE_COUNT)),
        max_bytes: request.max_bytes,
        selection: if request.select == Some(Select::All) { Selection::All } else { Selection::Best },
    })
}

fn compute_answer(node: &NodeHandle, request: &QueryRequest) -> ApiResult<Answer> {
    let (snapshot, now) = (node.get_snapshot(), node.now());
    let fleet = &snapshot.fleet;
    let query = build_query(fleet, request)?;
    let region = resolve_region(fleet, request.area.as_deref(), request.geometry.as_ref())?;
    let (ranking, envelopes) = rank_stored_items(node, fleet, &region, &query, now)?;

    let cell_count = region.count_cells();
    let coverage = ranking.coverage.iter().map(|coverage| {
        let converted = KindCoverage {
            observation_count: coverage.item_count,
            covered_cell_count: coverage.covered_cell_count,
            covered_share: coverage.covered_cell_count as f64 / cell_count.max(1) as f64,
            newest_age_s: compute_age_s(coverage.newest_at, now),
            oldest_age_s: compute_age_s(coverage.oldest_at, now),
        };
        (fleet.model.kinds[usize::from(coverage.kind.0)].name.clone(), converted)
    });
    let features = (envelopes.into_iter().zip(&ranking.items))
        .map(|(envelope, ranked)| build_feature(&envelope, |header| RankedHeader { header, value: ranked.value }));
    let mut contact_starts =
        snapshot.plan.iter_contacts(node.id(), now, Timestamp::MAX).map(|contact| contact.start_at);
    Ok(Answer {
        r#type: GeoJsonType::FeatureCollection,
        answered_at: convert_time(now),
        cell_count,
        coverage: coverage.collect(),
        truncated: ranking.is_truncated,
        catching_up: snapshot.is_catching_up,
        last_contact_at: snapshot.get_last_contact_at(now).map(convert_time),
        next_contact_at: contact_starts.find(|start_at| *start_at > now).map(convert_time),
        features: features.collect(),
    })
}

/// Returns the ranking with one envelope per listed item, and pins those items.
fn rank_stored_items(
    node: &NodeHandle,
    fleet: &Fleet,
    region: &Region,
    query: &Query,
    now: Timestamp,
) -> ApiResult<(Ranking, Vec<Envelope>)> {
    let mut candidate_count = 0;
    let mut items = node.store().find_items(region, |item| {
        let is_match = query.matches_item(item);
        candidate_count += usize::from(is_match);
        is_match && candidate_count <= MAX_CANDIDATE_COUNT
    })?;
    if candidate_count > MAX_CANDIDATE_COUNT {
        let detail = format!("{candidate_count} observations match, above the limit {MAX_CANDIDATE_COUNT}; set since");
        return Err(ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("since", None));
    }
    loop {
        let ranking = rank_items(&items, region, fleet, query, now);
        let aliases = ranking.items.iter().map(|ranked| items[ranked.index].alias);
        node.pin_items(aliases.clone().collect());
        let envelopes = node.store().read_envelopes(aliases.clone())?;
        let missing: AliasSet =
            aliases.zip(&envelopes).filter(|(_, envelope)| envelope.is_none()).map(|(alias, _)| alias).collect();
        if missing.is_empty() {
            return Ok((ranking, envelopes.into_iter().flatten().collect()));
        }
        // These were evicted or quarantined meanwhile, so the items that they superseded now add value.
        items.retain(|item| !missing.contains(item.alias));
    }
}
