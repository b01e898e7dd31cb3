//! The task that measures a robot's entries. It runs after the query's answer, which it never delays.

use std::sync::Arc;

use cairn_core::driver::Event;
use cairn_core::status::ClockComparison;
use cairn_model::Timestamp;
use cairn_model::field_report::{EntryReport, to_seconds};
use cairn_model::fleet::Area;
use cairn_model::grid::Cell;
use cairn_model::ranking::Query;
use cairn_store::Holding;
use tokio::sync::mpsc;

use super::detector::{EntryDetector, is_far, resolve_ground};
use super::ground::{Ground, build_query_area, compute_area_fingerprint, measure_area};
use crate::api::Context;
use crate::api::concurrency::WorkMeter;
use crate::api::problem::ApiResult;
use crate::api::query::evaluate_query;
use crate::{NodeHandle, Snapshot};

/// Further queries are dropped while this many wait.
pub const MAX_QUEUED_QUERY_COUNT: usize = 64;
/// Finding the ground of a polygon or route can cost more than its query, so a burst of them counts as its first.
const MIN_POLYGON_INTERVAL_MS: u64 = 1000;

pub struct AnsweredQuery {
    pub ground: Ground,
    pub answered_at: Timestamp,
}

pub async fn record_entries(context: Arc<Context>, mut queries: mpsc::Receiver<AnsweredQuery>) {
    let (mut detector, mut resolved_at) = (EntryDetector::default(), Timestamp::MIN);
    while let Some(query) = queries.recv().await {
        if matches!(query.ground, Ground::Cells(_)) {
            if query.answered_at.abs_diff(resolved_at) < MIN_POLYGON_INTERVAL_MS {
                continue;
            }
            resolved_at = query.answered_at;
        }
        if let Err(error) = record_query(&context, &mut detector, query).await {
            tracing::warn!(%error, "cannot record an entry");
        }
    }
}

async fn record_query(context: &Context, detector: &mut EntryDetector, query: AnsweredQuery) -> ApiResult<()> {
    let (node, snapshot) = (context.node.clone(), context.node.get_snapshot());
    let position = snapshot.latest_fix.map(|fix| fix.position);
    let ground = resolve_ground(&snapshot.fleet, query.ground, position);
    let Some(area) = ground.find_area(&snapshot.fleet) else { return Ok(()) };
    if snapshot.latest_fix.is_some_and(|fix| is_far(&area, fix, query.answered_at)) {
        let region = area.get_region().clone();
        if !node.inspect_node(move |node| node.has_declared(&region)).await? {
            return Ok(());
        }
    }
    let cell = position.map(|position| Cell::from_position(position, snapshot.fleet.model.resolution));
    // The cells of a named area that a polygon stands for are not computed yet.
    let is_inside = |cell| !area.has_region() || area.get_region().contains(cell);
    let Some(id) = detector.record_query(query.answered_at, &ground, cell.is_some_and(is_inside)) else {
        return Ok(());
    };
    let entered_at = ClockComparison::correct_time(snapshot.clock_comparison, query.answered_at);
    let (entry, area, snapshot) =
        (EntryReport { id, entered_at, ..ground.to_report() }, area.into_owned(), snapshot.clone());
    let measure_and_report = move || {
        let entry = measure_entry(&node, &snapshot, &area, entry)?.into();
        node.reporter.report_event(Event::GroundEntered { entry, region: area.get_region().clone() });
        Ok(())
    };
    context.query_threads.run_operation(measure_and_report).await
}

/// Completes `entry` from a query of all kinds and ages, whatever the client's own query has excluded.
fn measure_entry(node: &NodeHandle, snapshot: &Snapshot, area: &Area, entry: EntryReport) -> ApiResult<EntryReport> {
    let (fleet, entered_at) = (&snapshot.fleet, entry.entered_at);
    let values = measure_area(node, fleet, area, (node.id(), entered_at), |_, holding| holding == Holding::Payload)?;
    let (ground, query) = (build_query_area(fleet, area), Query { limit: Some(0), ..Query::default() });
    let coverage = evaluate_query(node, snapshot, &ground, &query, entered_at, &WorkMeter::default())?.coverage;
    let mut claims = coverage.by_kind.values().filter(|kind| kind.distinct).map(|kind| kind.complete_through);
    let claimed_through = claims.try_fold(entered_at, |oldest, through| Some(oldest.min(through?.as_millisecond())));
    Ok(EntryReport {
        fingerprint: compute_area_fingerprint(fleet, area),
        values,
        estimated_recall: coverage.estimated_recall.map(|recall| recall as f32),
        claim_age_s: claimed_through.map(|through| to_seconds(entered_at.saturating_sub(through))),
        ..entry
    })
}
