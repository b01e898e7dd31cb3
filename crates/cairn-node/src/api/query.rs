//! Area queries. They read the index and a snapshot, and never wait for the state machine.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cairn_client::{Answer, GeoJsonType, KindCoverage, QueryRequest, Select};
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Fleet;
use cairn_model::geometry::parse_region;
use cairn_model::grid::Region;
use cairn_model::ranking::{Candidates, Query, Ranking, Selection, rank_candidates};
use cairn_store::{HeaderArena, HeaderKey};
use serde_json::Value;

use super::Api;
use super::convert::{compute_age_s, convert_time};
use super::extract::JsonBody;
use super::features::append_feature;
use super::problem::{ApiError, ApiResult};
use crate::NodeHandle;

/// These two bound the memory of one query on a station.
const MAX_CANDIDATE_COUNT: usize = 2_000_000;
const MAX_FEATURE_COUNT: usize = 200_000;
/// Features are encoded in batches of this size while the client reads, so the JSON is never in memory as a whole.
const BATCH_FEATURE_COUNT: usize = 128;
const TYPICAL_FEATURE_BYTES: usize = 640;

/// List the node's observations of an area, most useful first
///
/// Answers at once from what is on board. Ground that `coverage` does not include is unknown, not safe.
#[utoipa::path(post, path = "/v1/query", request_body = QueryRequest,
    responses((status = 200, description = "Possibly stale or empty", body = Answer)))]
pub async fn query_area(api: Api, JsonBody(request): JsonBody<QueryRequest>) -> ApiResult<Response> {
    let _permits = api.limits.queries.admit_request().await?;
    let node = api.node.clone();
    // Tiling and ranking a watershed take milliseconds each, so they run on a blocking thread.
    api.node.run_on_store(move |_| compute_answer(&node, &request)).await?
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

fn compute_answer(node: &NodeHandle, request: &QueryRequest) -> ApiResult<Response> {
    let (snapshot, now) = (node.get_snapshot(), node.now());
    let fleet = &snapshot.fleet;
    let query = build_query(fleet, request)?;
    let region = resolve_region(fleet, request.area.as_deref(), request.geometry.as_ref())?;
    let (ranking, headers, keys) = rank_stored_items(node, fleet, &region, &query, now)?;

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
    let mut contact_starts =
        snapshot.plan.iter_contacts(node.id(), now, Timestamp::MAX).map(|contact| contact.start_at);
    let summary = Answer {
        r#type: GeoJsonType::FeatureCollection,
        answered_at: convert_time(now),
        cell_count,
        coverage: coverage.collect(),
        truncated: ranking.is_truncated,
        catching_up: snapshot.is_catching_up,
        last_contact_at: snapshot.get_last_contact_at(now).map(convert_time),
        next_contact_at: contact_starts.find(|start_at| *start_at > now).map(convert_time),
        features: Vec::new(),
    };
    Ok(build_response(&summary, ranking, headers, keys))
}

/// Returns the JSON of `summary`, with the features of `ranking` in place of its empty array.
fn build_response(summary: &Answer, ranking: Ranking, headers: HeaderArena, keys: Vec<HeaderKey>) -> Response {
    let mut prefix = serde_json::to_vec(summary).expect("an answer is valid JSON");
    let suffix = prefix.split_off(prefix.len() - "]}".len());
    debug_assert!(prefix.ends_with(b"\"features\":["), "features must be the last member of Answer");
    let batches = (0..keys.len()).step_by(BATCH_FEATURE_COUNT).map(move |start| {
        let ranks = start..keys.len().min(start + BATCH_FEATURE_COUNT);
        let mut buffer = Vec::with_capacity(ranks.len() * TYPICAL_FEATURE_BYTES);
        headers.prefetch_headers(&keys[ranks.clone()]);
        for rank in ranks {
            buffer.extend((rank > 0).then_some(b','));
            let (id, header_bytes) = headers.get_header(keys[rank]);
            append_feature(&mut buffer, id, header_bytes, ranking.items[rank].value);
        }
        buffer
    });
    let parts = [prefix].into_iter().chain(batches).chain([suffix]).map(Ok::<_, Infallible>);
    ([(CONTENT_TYPE, "application/json")], Body::from_stream(futures_util::stream::iter(parts))).into_response()
}

/// Returns the ranking and the headers with the key of each listed item. Pins those items.
fn rank_stored_items(
    node: &NodeHandle,
    fleet: &Fleet,
    region: &Region,
    query: &Query,
    now: Timestamp,
) -> ApiResult<(Ranking, HeaderArena, Vec<HeaderKey>)> {
    let earlier_deletions = node.get_snapshot().pending_deletions.clone();
    let mut excluded = AliasSet::clone(&earlier_deletions);
    loop {
        let (mut candidates, mut candidate_count) = (Candidates::new(region, fleet, query, now), 0);
        let mut scan = node.store().scan_region(region, usize::MAX, |item| {
            let is_match = query.matches_item(item) && !excluded.contains(item.alias);
            candidate_count += usize::from(is_match);
            (is_match && candidate_count <= MAX_CANDIDATE_COUNT).then(|| candidates.add_item(item)).is_some()
        })?;
        if candidate_count > MAX_CANDIDATE_COUNT {
            let detail = format!("more observations match than the limit {MAX_CANDIDATE_COUNT}; set since");
            return Err(ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("since", None));
        }
        let ranking = rank_candidates(candidates, &[]);
        let indexes: Vec<_> = ranking.items.iter().map(|ranked| ranked.index).collect();
        let listed = indexes.iter().map(|index| scan.get_alias(*index)).collect();
        let mut missing = pin_listed_items(node, listed, &earlier_deletions)?;
        let keys = node.store().load_headers(&mut scan, &indexes)?;
        missing.extend(
            indexes.iter().zip(&keys).filter(|(_, key)| key.is_none()).map(|(index, _)| scan.get_alias(*index)),
        );
        if missing.is_empty() {
            return Ok((ranking, scan.headers, keys.into_iter().flatten().collect()));
        }
        // These were evicted or quarantined meanwhile, so the items that they superseded now add value.
        excluded.insert_all(&missing);
    }
}

/// Returns those of `listed` whose eviction preceded the pin. They were read from the index after `earlier_deletions`.
fn pin_listed_items(
    node: &NodeHandle,
    mut listed: Vec<Alias>,
    earlier_deletions: &Arc<AliasSet>,
) -> ApiResult<AliasSet> {
    // A bitmap takes ascending members several times faster.
    listed.sort_unstable();
    let listed = AliasSet::from_iter(listed);
    node.pin_items(listed.clone());
    let deletions = node.get_snapshot().pending_deletions.clone();
    if Arc::ptr_eq(&deletions, earlier_deletions) {
        return Ok(AliasSet::new());
    }
    // An alias leaves the pending deletions only after the store has deleted it.
    let held = node.store().load_items(&listed.difference(&deletions))?;
    Ok(listed.difference(&held.iter().map(|item| item.alias).collect()))
}
