//! The task with which a station follows the robots' reports, and evaluates their entries against its archive.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_client::{FleetNode, Health};
use cairn_model::Timestamp;
use cairn_model::completeness::UNLIMITED_SINCE;
use cairn_model::field_report::{EntryReport, FieldReport, MAX_REPORT_BYTES};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::Record;
use cairn_store::StoreError;
use prost::Message as _;

use super::ground::{Ground, compute_area_fingerprint, measure_area};
use super::ledger::{ArchiveState, CaptureProgress, EntryLedger, TrackedEntry};
use super::passes::count_unreported_passes;
use crate::api::Context;
use crate::api::reports::list_fleet_nodes;
use crate::fleet::files::replace_file;
use crate::{NodeError, NodeHandle, Snapshot};

pub const LEDGER_FILE: &str = "entries";
/// Or a tenth of a cycle, if that is shorter.
const POLL_PERIOD_MS: i64 = 10_000;
const MIN_POLL_PERIOD: Duration = Duration::from_millis(200);
/// The robots' reports repeat their last day, so a crash loses no entry, only evaluations.
const SAVE_PERIOD_MS: u64 = 600_000;
/// An evaluation is followed by a pause of this many times its duration.
const PAUSE_RATIO: u32 = 3;
/// The evaluations of one poll end after this time, so that a backlog delays no new report.
const MAX_BATCH_DURATION: Duration = Duration::from_secs(10);

/// What the requests read.
#[derive(Default)]
pub struct FleetLog {
    pub ledger: EntryLedger,
    /// Each robot's newest report, with its version.
    pub reports: BTreeMap<NodeId, (u64, FieldReport)>,
}

fn find_health(nodes: &[FleetNode], node: NodeId) -> Option<&Health> {
    nodes.get(node.index())?.health.as_ref()
}

impl FleetLog {
    fn update_reports(&mut self, now: Timestamp, snapshot: &Snapshot, records: &[Record], nodes: &[FleetNode]) {
        let fleet = &snapshot.fleet;
        let has_captured =
            |robot: &NodeId| snapshot.plan.get_expiry(*robot).is_some() || find_health(nodes, *robot).is_some();
        let robots = Vec::from_iter(fleet.iter_role(Role::Robot).filter(has_captured).map(|robot| u32::from(robot.0)));
        for record in records.iter().filter(|record| record.body().len() <= 2 * MAX_REPORT_BYTES) {
            let robot = record.key.author;
            if self.reports.get(&robot).is_none_or(|(version, _)| *version != record.version)
                && let Ok(report) = FieldReport::decode(record.body())
            {
                let find_bounds = |entry: &_| Some(Ground::from_report(entry).find_area(fleet)?.bounds);
                self.ledger.add_report(now, robot, &report, &robots, find_bounds);
                self.reports.insert(robot, (record.version, report));
            }
        }
        let get_progress = |robot: NodeId| {
            if let Some((_, report)) = self.reports.get(&robot) {
                return CaptureProgress { reported_at: report.reported_at.min(now), unsaved: report.unsaved };
            }
            // A robot of 0.4.0 reports only the size of its backlog.
            let health = find_health(nodes, robot);
            let emptied_at =
                health.filter(|health| health.backlog_count == 0).map(|health| health.reported_at.as_millisecond());
            CaptureProgress { reported_at: emptied_at.unwrap_or(Timestamp::MIN), unsaved: None }
        };
        let progress = robots.iter().map(|robot| (*robot, get_progress(NodeId(*robot as u16)))).collect();
        self.ledger.update_entries(now, &progress);
    }
}

/// Returns when the node stops.
pub async fn monitor_entries(context: Arc<Context>, path: PathBuf) -> Result<(), NodeError> {
    let node = &context.node;
    let mut saved_at = None::<Timestamp>;
    loop {
        let (records, nodes) =
            (node.inspect_node(|node| node.list_field_reports()).await?, list_fleet_nodes(&context).await?);
        let has_missing = node.count_missing().await? > 0;
        let (snapshot, now) = (node.get_snapshot(), node.now());
        let claimed_through = snapshot.claim_bounds.as_ref().map(|bounds| bounds.through.min(now));
        let archive = ArchiveState { claimed_through, has_missing, cycle_ms: snapshot.fleet.cycle_ms };
        // One dead station keeps a restarted one catching up, although its archive is whole.
        let has_history = snapshot.claim_bounds.as_ref().is_some_and(|bounds| bounds.since == UNLIMITED_SINCE);
        let can_evaluate = !snapshot.is_catching_up || (has_history && !has_missing && !node.store().is_rebuilding());
        let shared = context.clone();
        let update_log = move |_: &_| {
            let find_report_time = |node| Some(find_health(&nodes, node)?.reported_at.as_millisecond());
            let unreported = count_unreported_passes(&snapshot.fleet, &snapshot.plan, find_report_time, now);
            shared.unreported_passes.store(unreported.into());
            let mut log = shared.fleet_log.lock();
            log.update_reports(now, &snapshot, &records, &nodes);
            if can_evaluate { log.ledger.list_due(now, archive) } else { Vec::new() }
        };
        evaluate_entries(&context, node.run_on_store(update_log).await?, archive).await?;
        if saved_at.is_none_or(|saved_at| now.abs_diff(saved_at) >= SAVE_PERIOD_MS)
            && let Some(bytes) = { context.fleet_log.lock().ledger.encode_changes() }
        {
            let path = path.clone();
            node.run_on_store(move |_| replace_file(&path, &bytes))
                .await?
                .unwrap_or_else(|error| tracing::warn!("{error:#}"));
            saved_at = Some(now);
        }
        let period = node.reporter.clock.to_real_duration(POLL_PERIOD_MS.min(archive.cycle_ms / 10));
        tokio::time::sleep(period.max(MIN_POLL_PERIOD)).await;
    }
}

async fn evaluate_entries(context: &Context, due: Vec<TrackedEntry>, archive: ArchiveState) -> Result<(), NodeError> {
    let batch_started_at = Instant::now();
    for entry in due.into_iter().take_while(|_| batch_started_at.elapsed() < MAX_BATCH_DURATION) {
        let (started_at, node) = (Instant::now(), context.node.clone());
        let evaluate = move |_: &_| evaluate_entry(&node, &node.get_snapshot().fleet, entry, archive);
        match context.node.run_on_store(evaluate).await? {
            Ok(entry) => context.fleet_log.lock().ledger.replace_entry(entry),
            Err(error) => tracing::warn!(%error, "cannot evaluate an entry"),
        }
        tokio::time::sleep(PAUSE_RATIO * started_at.elapsed()).await;
    }
    Ok(())
}

fn evaluate_entry(
    node: &NodeHandle,
    fleet: &Fleet,
    mut entry: TrackedEntry,
    archive: ArchiveState,
) -> Result<TrackedEntry, StoreError> {
    let (robot, now) = (entry.get_robot(), node.now());
    let EntryReport { entered_at, contact_age_s, fingerprint, .. } = entry.report;
    let area = Ground::from_report(&entry.report).find_area(fleet);
    entry.archived = None;
    if let Some(area) = area.filter(|area| compute_area_fingerprint(fleet, area) == fingerprint) {
        let linked_at = contact_age_s.map(|age_s| entered_at.saturating_sub(1000 * i64::from(age_s)));
        let is_deliverable =
            |item: &Item, _| item.alias.stream.source() == robot || Some(item.captured_at) <= linked_at;
        entry.archived = Some(measure_area(node, fleet, &area, (robot, entered_at), is_deliverable)?);
    }
    (entry.is_final, entry.evaluated_at) = (entry.can_finish(now, archive), Some(now));
    Ok(entry)
}
