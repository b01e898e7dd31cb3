//! Queries of an area, a polygon or a route. They read the index and a snapshot, and never wait for the state machine.

use std::collections::BTreeMap;

use axum::Extension;
use axum::response::Response;
use cairn_client::{Answer, GeoJsonType, KindCoverage, QueryRequest};
use cairn_model::Timestamp;
use cairn_model::completeness::{Completeness, UNLIMITED_SINCE, find_completeness};
use cairn_model::fleet::Role;
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::Query;
use cairn_model::value::KindId;
use cairn_model::zone::list_zones_of_tiles;

use super::answer_cursor::AnswerCursor;
use super::connections::Connection;
use super::convert::{compute_age_s, convert_time, get_node_name};
use super::extract::JsonBody;
use super::features::stream_features;
use super::matches::{MAX_FEATURE_COUNT, Matches, find_matches};
use super::problem::ApiResult;
use super::target::{Target, convert_selection, parse_kinds};
use super::{Api, Context};
use crate::{NodeHandle, Snapshot};

/// List the node's observations of an area or a route, most useful first
///
/// Answers at once from what is on board. `pending` has the known observations whose payloads are not. Ground that
/// `coverage` does not include is unknown, not safe.
#[utoipa::path(post, path = "/v1/query", request_body = QueryRequest,
    responses((status = 200, description = "Possibly stale or empty", body = Answer)))]
pub async fn query_area(
    api: Api,
    Extension(connection): Extension<Connection>,
    JsonBody(request): JsonBody<QueryRequest>,
) -> ApiResult<Response> {
    let _permits = (api.limits.queries.try_admit()?, api.limits.queries.wait_until_running(&connection).await?);
    let context = api.0.clone();
    api.query_threads.run_operation(move || compute_answer(&context, &request)).await
}

fn compute_answer(context: &Context, request: &QueryRequest) -> ApiResult<Response> {
    let node = &context.node;
    let (snapshot, now) = (node.get_snapshot(), node.now());
    let fleet = &snapshot.fleet;
    let query = Query {
        kinds: parse_kinds(fleet, request.kinds.as_deref())?,
        since: request.since.map(jiff::Timestamp::as_millisecond),
        limit: Some(request.limit.unwrap_or(usize::MAX).min(MAX_FEATURE_COUNT)),
        max_bytes: request.max_bytes,
        selection: convert_selection(request.select),
    };
    let target = Target::parse(fleet, request.area.as_deref(), request.geometry.as_ref(), request.route.as_ref())?;
    let area = target.to_query_area(fleet);
    let matches = find_matches(node, fleet, &area, &query, now)?;

    let mut contact_starts =
        snapshot.plan.iter_contacts(node.id(), now, Timestamp::MAX).map(|contact| contact.start_at);
    let cursor =
        AnswerCursor { last_arrival: matches.scan.last_arrival, rules: context.rules_history.get_rules(fleet) };
    let summary = Answer {
        r#type: GeoJsonType::FeatureCollection,
        answered_at: convert_time(now),
        cell_count: area.region().count_cells(),
        coverage: build_coverage(node, &snapshot, &area, &matches, now),
        truncated: matches.ranking.is_truncated,
        catching_up: snapshot.is_catching_up,
        last_contact_at: snapshot.get_last_contact_at(now).map(convert_time),
        next_contact_at: contact_starts.find(|start_at| *start_at > now).map(convert_time),
        cursor: cursor.format_text(node.store())?,
        features: Vec::new(),
        pending: Vec::new(),
    };
    Ok(stream_features(&summary, matches, target.into_route()))
}

/// `snapshot` and `now` are from before the scan of `matches`.
fn build_coverage(
    node: &NodeHandle,
    snapshot: &Snapshot,
    area: &QueryArea,
    matches: &Matches,
    now: Timestamp,
) -> BTreeMap<String, KindCoverage> {
    let fleet = &snapshot.fleet;
    let tiles: Vec<_> = area.search_region().tiles.keys().copied().collect();
    let zones = list_zones_of_tiles(&tiles, fleet.model.resolution);
    let get_completeness = |kind: KindId| match fleet.get_role(node.id()) {
        _ if !fleet.model.is_distinct(Some(kind)) => None,
        Some(Role::Station) if snapshot.is_catching_up => None,
        Some(Role::Station) => Some(Completeness { station: node.id(), since: UNLIMITED_SINCE, through: now }),
        _ => find_completeness(&matches.scan.completeness.marks, &tiles, &zones, kind),
    };
    let coverage = matches.ranking.coverage.iter().map(|coverage| {
        let completeness = get_completeness(coverage.kind);
        let converted = KindCoverage {
            distinct: fleet.model.is_distinct(Some(coverage.kind)),
            observation_count: coverage.item_count,
            pending_count: coverage.pending_count,
            covered_cell_count: coverage.covered_cell_count,
            covered_share: coverage.covered_share,
            newest_age_s: compute_age_s(coverage.newest_at, now),
            oldest_age_s: compute_age_s(coverage.oldest_at, now),
            complete_since: completeness.map(|completeness| convert_time(completeness.since)),
            complete_through: completeness.map(|completeness| convert_time(completeness.through)),
            complete_station: completeness.map(|completeness| get_node_name(fleet, completeness.station)),
        };
        (fleet.model.kinds[usize::from(coverage.kind.0)].name.clone(), converted)
    });
    coverage.collect()
}
