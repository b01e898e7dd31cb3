//! Whether a robot should wait: how far an intent has been served, and what the next passes add.

use axum::{Extension, Json};
use cairn_client::{ExpectedPass, IntentProgress};
use cairn_core::driver::RequestError;
use cairn_core::progress::Outlook;
use cairn_model::completeness::AreaMarks;
use cairn_model::fleet::Role;
use cairn_model::known_coverage::{KnownCoverage, UploadGap, estimate_recall};
use cairn_model::ranking::Query;
use cairn_store::ScanFilter;

use super::Api;
use super::connections::Connection;
use super::convert::{convert_time, get_node_name};
use super::coverage::{add_known_items, complete_known};
use super::extract::Segment;
use super::intents::{find_intent, parse_document};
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
    let fleet = api.node.get_snapshot().fleet.clone();
    if fleet.get_role(api.node.id()) != Some(Role::Robot) {
        return Err(NodeError::Refused(RequestError::NotRobot).into());
    }
    let intent = find_intent(&api, name.clone()).await?;
    let (document, now) = (parse_document(&intent)?, api.node.now());
    let inspection = api.node.inspect_node(move |node| {
        (node.compute_outlook(&name, now).ok_or(RequestError::UnknownIntent(name)), node.get_acknowledged_demand_time())
    });
    let (outlook, acknowledged_at) = inspection.await?;
    let outlook = outlook.map_err(NodeError::Refused)?;
    let is_known_to_station = acknowledged_at.is_some_and(|time| outlook.demand_times.contains(&time));

    let _permits = (api.limits.queries.try_admit()?, api.limits.queries.wait_until_running(&connection).await?);
    let (node, contacts) = (api.node.clone(), Vec::from_iter(outlook.passes.iter().map(|pass| pass.contact)));
    let estimate = api.query_threads.run_operation(move || estimate_gains(&node, &document, &outlook)).await?;
    let passes = contacts.iter().enumerate().map(|(index, contact)| ExpectedPass {
        peer: get_node_name(&fleet, contact.get_peer(api.node.id())),
        start_at: convert_time(contact.start_at),
        end_at: convert_time(contact.end_at),
        expected_gain: estimate.as_ref().map(|estimate| estimate.pass_gains[index]),
    });
    Ok(Json(IntentProgress {
        declared_at: convert_time(intent.declared_at),
        is_known_to_station,
        estimated_recall: estimate.as_ref().map(|estimate| estimate.recall),
        passes: passes.collect(),
    }))
}

struct Estimate {
    recall: f64,
    /// One for each of [`Outlook::passes`].
    pass_gains: Vec<f64>,
}

/// Returns `None` if `intent` has no ground, or the node cannot tell its recall.
fn estimate_gains(node: &NodeHandle, intent: &cairn_client::Intent, outlook: &Outlook) -> ApiResult<Option<Estimate>> {
    if intent.area.is_none() && intent.geometry.is_none() && intent.route.is_none() {
        return Ok(None);
    }
    let snapshot = node.get_snapshot();
    let fleet = &snapshot.fleet;
    let target = Target::parse(fleet, intent.area.as_deref(), intent.geometry.as_ref(), intent.route.as_ref())?;
    let area = target.to_query_area(fleet);
    let query = Query { kinds: parse_kinds(fleet, intent.kinds.as_deref())?, ..Query::default() };
    let filter = ScanFilter {
        model: Some(&fleet.model),
        kinds: query.kinds.as_deref(),
        retractions: Some(&fleet.retractions),
        deleted_payloads: Some(&snapshot.pending_deletions),
        ..ScanFilter::default()
    };
    let upload_gap = UploadGap::from_plan(&snapshot.plan, fleet, node.id(), node.now());
    let mut known = KnownCoverage::new(area.region(), fleet, node.id(), node.now(), upload_gap)
        .with_ground(area.shape())
        .with_missing();
    let scan = add_known_items(&mut known, node.store(), &area, filter)?;
    complete_known(&mut known, node.store(), &area, filter, (scan.corrections, None), node.now())?;
    let has_claims = AreaMarks::new(&scan.completeness, area.search_region(), fleet).covers_query(&query);
    Ok(estimate_recall(&known.compute_amounts(), has_claims)
        .map(|recall| Estimate { recall, pass_gains: outlook.compute_gains(&fleet.model, known) }))
}
