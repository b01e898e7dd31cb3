//! Queries of an area, a polygon or a route. They read the index and a snapshot, and never wait for the state machine.

use axum::Extension;
use axum::http::HeaderMap;
use axum::http::header::ORIGIN;
use axum::response::Response;
use cairn_client::{Answer, GeoJsonType, Include, QueryRequest};
use cairn_model::Timestamp;
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::Query;

use super::answer_cursor::{AnswerCursor, hash_query};
use super::archive::CatchUpCheck;
use super::concurrency::WorkMeter;
use super::connections::Connection;
use super::convert::convert_time;
use super::coverage::{AnswerCoverage, build_coverage};
use super::entries::{AnsweredQuery, Ground};
use super::extract::JsonBody;
use super::features::stream_features;
use super::matches::{MAX_FEATURE_COUNT, Matches, find_matches_and_members};
use super::missing::IncludedMembers;
use super::problem::ApiResult;
use super::target::{Target, convert_selection, parse_kinds};
use super::{Api, Context};
use crate::handle::{NodeHandle, Snapshot};

/// List the node's observations of an area or a route, most useful first
///
/// Answers at once from what is on board. `pending` has the known observations whose payloads are not. Ground that
/// `coverage` does not include is unknown, not safe.
#[utoipa::path(post, path = "/v1/query", request_body = QueryRequest,
    responses((status = 200, description = "Possibly stale or empty", body = Answer)))]
pub async fn query_area(
    api: Api,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<QueryRequest>,
) -> ApiResult<Response> {
    // A browser, such as one that shows the robot's dashboard, drives no robot.
    let (context, may_enter) = (api.0.clone(), !headers.contains_key(ORIGIN));
    api.limits
        .run_query(&connection, &api.query_threads, move |meter| compute_answer(&context, &request, may_enter, meter))
        .await
}

pub struct Evaluation {
    pub matches: Matches,
    pub coverage: AnswerCoverage,
    pub is_catching_up: bool,
    included: Option<IncludedMembers>,
}

pub fn evaluate_query(
    node: &NodeHandle,
    snapshot: &Snapshot,
    area: &QueryArea,
    query: &Query,
    now: Timestamp,
    meter: &WorkMeter,
) -> ApiResult<Evaluation> {
    evaluate_with_members(node, snapshot, (area, query), &[], now, meter)
}

/// `include` is that of [`find_matches_and_members`].
fn evaluate_with_members(
    node: &NodeHandle,
    snapshot: &Snapshot,
    (area, query): (&QueryArea, &Query),
    include: &[Include],
    now: Timestamp,
    meter: &WorkMeter,
) -> ApiResult<Evaluation> {
    let fleet = &snapshot.fleet;
    let check = CatchUpCheck::start(node);
    let (matches, amounts, included) = find_matches_and_members(node, (fleet, area, query), include, now, meter)?;
    let is_catching_up = snapshot.is_catching_up || check.is_read_partial(node);
    // A gap may have begun or ended during the scan.
    let gaps = [&snapshot.header_gaps[..], &node.get_snapshot().header_gaps].concat();
    let station_claim = snapshot.claim_bounds.as_ref().filter(|_| !is_catching_up).map(|bounds| (bounds, &gaps[..]));
    let coverage = build_coverage(node.id(), fleet, station_claim, area, query.since, &matches, &amounts);
    Ok(Evaluation { matches, coverage, is_catching_up, included })
}

fn compute_answer(
    context: &Context,
    request: &QueryRequest,
    may_enter: bool,
    meter: &WorkMeter,
) -> ApiResult<Response> {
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
    let include = request.include.as_deref();
    let earlier_members = IncludedMembers::read_unless_pruned(node, (fleet, &area, &query), include, now, meter)?;
    let include = include.filter(|_| earlier_members.is_none()).unwrap_or_default();
    let Evaluation { matches, coverage, is_catching_up, included } =
        evaluate_with_members(node, &snapshot, (&area, &query), include, now, meter)?;
    let mut included = earlier_members.or(included).expect("one of the two reads has the members");
    included.remove_listed(&matches);

    let mut contact_starts =
        snapshot.plan.iter_contacts(node.id(), now, Timestamp::MAX).map(|contact| contact.start_at);
    let cursor = AnswerCursor::new(&matches, &included, context.cursor_history.get_rules(fleet), query.since);
    let request_hash = hash_query(request, matches.ranking.is_truncated || included.is_truncated);
    let summary = Answer {
        r#type: GeoJsonType::FeatureCollection,
        answered_at: convert_time(now),
        cell_count: area.region().count_cells(),
        coverage: coverage.by_kind,
        estimated_recall: coverage.estimated_recall,
        truncated: matches.ranking.is_truncated || included.is_truncated,
        catching_up: is_catching_up,
        manifest_number: Some(fleet.manifest_number),
        last_contact_at: snapshot.get_last_contact_at(now).map(convert_time),
        next_contact_at: contact_starts.find(|start_at| *start_at > now).map(convert_time),
        cursor: context.cursor_history.format_cursor(node.store(), &cursor, request_hash)?,
        missing: included.missing,
        cells: included.cells,
        features: Vec::new(),
        pending: Vec::new(),
    };
    if may_enter && let Ok(permit) = context.answered_queries.try_reserve() {
        let ground = request.area.clone().map_or_else(|| Ground::Cells(area.region().clone()), Ground::Area);
        permit.send(AnsweredQuery { ground, answered_at: now });
    }
    Ok(stream_features(&summary, matches, target.into_route()))
}
