//! Whether a robot should wait: how far an intent has been served, and what the next passes add.

use axum::{Extension, Json};
use cairn_client::{ExpectedPass, IntentProgress};
use cairn_core::driver::{self, RequestError};
use cairn_core::progress::{Shortfall, list_pass_gains};
use cairn_model::Timestamp;
use cairn_model::fleet::Role;
use cairn_model::ranking::Query;

use super::Api;
use super::connections::Connection;
use super::convert::{convert_time, get_node_name};
use super::coverage::build_coverage;
use super::extract::Segment;
use super::intents::{find_intent, parse_document};
use super::matches::find_matches;
use super::problem::ApiResult;
use super::target::{Target, parse_kinds};
use crate::{NodeError, NodeHandle};

/// Get an intent's progress
///
/// Says whether a station has heard of the intent, and how much each coming pass is expected to raise its recall.
#[utoipa::path(get, path = "/v1/intents/{name}/progress", params(("name" = String, Path)),
    responses((status = 200, description = "An estimate", body = IntentProgress)))]
pub async fn get_intent_progress(
    api: Api,
    Extension(connection): Extension<Connection>,
    Segment(name): Segment,
) -> ApiResult<Json<IntentProgress>> {
    if api.node.get_snapshot().fleet.get_role(api.node.id()) != Some(Role::Robot) {
        return Err(NodeError::Refused(RequestError::NotRobot).into());
    }
    let intent = find_intent(&api, name).await?;
    let acknowledged_at = api.node.inspect_node(|node| node.get_acknowledged_demand_time()).await?;
    let _permits = (api.limits.queries.try_admit()?, api.limits.queries.wait_until_running(&connection).await?);
    let context = api.0.clone();
    api.query_threads.run_operation(move || compute_progress(&context.node, &intent, acknowledged_at)).await.map(Json)
}

fn compute_progress(
    node: &NodeHandle,
    intent: &driver::Intent,
    acknowledged_at: Option<Timestamp>,
) -> ApiResult<IntentProgress> {
    let (snapshot, now) = (node.get_snapshot(), node.now());
    let fleet = &snapshot.fleet;
    let document = parse_document(intent)?;
    let mut shortfall = None;
    if document.area.is_some() || document.geometry.is_some() || document.route.is_some() {
        let target =
            Target::parse(fleet, document.area.as_deref(), document.geometry.as_ref(), document.route.as_ref())?;
        let area = target.to_query_area(fleet);
        let query = Query { kinds: parse_kinds(fleet, document.kinds.as_deref())?, limit: Some(0), ..Query::default() };
        let (matches, amounts) = find_matches(node, fleet, &area, &query, now)?;
        let coverage = build_coverage(node.id(), &snapshot, &area, None, &matches, &amounts);
        let missing_bytes =
            coverage.by_kind.values().map(|kind| kind.known.size_bytes - kind.known.on_board_bytes).sum();
        shortfall = coverage.estimated_recall.map(|recall| Shortfall { recall, missing_bytes });
    }
    let gains = list_pass_gains(&snapshot.plan, node.id(), intent.declared_at, shortfall, now);
    let passes = gains.into_iter().map(|(contact, expected_gain)| ExpectedPass {
        peer: get_node_name(fleet, contact.get_peer(node.id())),
        start_at: convert_time(contact.start_at),
        end_at: convert_time(contact.end_at),
        expected_gain,
    });
    Ok(IntentProgress {
        declared_at: convert_time(intent.declared_at),
        is_known_to_station: acknowledged_at.is_some_and(|time| (intent.declared_at..=now).contains(&time)),
        estimated_recall: shortfall.map(|shortfall| shortfall.recall),
        passes: passes.collect(),
    })
}
