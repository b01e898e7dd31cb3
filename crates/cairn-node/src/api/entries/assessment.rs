//! An entry's recall, whether it was poorly supplied and why, and the summary of many.

use cairn_client::{AreaEntry, EntryState, EntrySummary, SupplyCause};
use cairn_model::field_report::{EntryReport, EntryValues};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::grid::Position;

use super::ledger::TrackedEntry;
use crate::api::convert::{convert_position, convert_time, get_node_name};

const POOR_RECALL: f64 = 0.5;
const OLD_CLAIM_CYCLES: i64 = 2;
const NAMED_ROBOT_COUNT: usize = 5;
/// What other robots have added counts as nothing below this share of the whole value, which is a sum of `f32`s.
const MIN_IDEAL_SHARE: f64 = 1e-6;

/// Returns the values of all captures. Until the entry is final, the robot may have known more than the station.
fn find_fleet_values(entry: &TrackedEntry) -> Option<EntryValues> {
    let (archived, reported) = (entry.archived?, entry.report.values);
    let known_value = archived.known_value.max(reported.known_value);
    let merged = EntryValues { known_value, own_value: archived.own_value.max(reported.own_value), ..archived };
    Some(if entry.is_final && entry.awaited_robots.is_empty() { archived } else { merged })
}

fn compute_recall(on_board_value: f64, all: EntryValues) -> Option<f64> {
    let ideal = all.known_value - all.own_value;
    (ideal > MIN_IDEAL_SHARE * all.known_value).then(|| ((on_board_value - all.own_value) / ideal).clamp(0.0, 1.0))
}

/// `is_blind`: the robot lacked hazards that are older than a pass, whatever else it lacked.
fn find_cause(report: &EntryReport, all: EntryValues, is_blind: bool) -> SupplyCause {
    let lacked_value = all.known_value - report.values.selected_value;
    let is_main_part = |value: f64| value >= lacked_value / 2.0;
    let Some(contact_age_s) = report.contact_age_s else { return SupplyCause::MissedPasses };
    let is_recent = is_main_part(all.known_value - all.selected_value);
    let is_declared = report.notice_s >= Some(contact_age_s);
    if report.missed_pass_count > 0 && (is_recent || (report.notice_s.is_some() && !is_declared)) {
        SupplyCause::MissedPasses
    } else if is_recent && (is_declared || !is_blind) {
        SupplyCause::CapturedAfterPass
    } else if !is_declared {
        SupplyCause::NoNotice
    } else if is_main_part(report.values.known_value - report.values.selected_value) && !is_blind {
        SupplyCause::NotDelivered
    } else {
        SupplyCause::NotKnown
    }
}

pub fn assess_entry(fleet: &Fleet, entry: &TrackedEntry) -> AreaEntry {
    let (report, all) = (&entry.report, find_fleet_values(entry));
    let recall = all.and_then(|all| compute_recall(report.values.selected_value, all));
    let is_blind = all.is_some_and(|all| report.values.hazard_count < all.hazard_count.div_ceil(2));
    let is_poor = is_blind || recall.is_some_and(|recall| recall < POOR_RECALL);
    let awaited = entry.awaited_robots.iter().take(NAMED_ROBOT_COUNT);
    AreaEntry {
        robot: get_node_name(fleet, entry.get_robot()),
        area: Some(report.area.clone()).filter(|name| !name.is_empty()),
        position: entry.bounds.map(|bounds| convert_position(Position::from_coord(bounds.to_rect().center()))),
        entered_at: convert_time(entry.get_time()),
        state: match (entry.evaluated_at, all, entry.is_final) {
            (None, ..) => EntryState::Pending,
            (_, None, _) => EntryState::Incomparable,
            (.., false) => EntryState::Provisional,
            (.., true) => EntryState::Final,
        },
        awaited_robot_count: entry.awaited_robots.len(),
        awaited_robots: awaited.map(|robot| get_node_name(fleet, NodeId(*robot as u16))).collect(),
        recall,
        estimated_recall: report.estimated_recall.map(f64::from),
        hazard_count: all.map(|all| all.hazard_count.max(report.values.hazard_count)),
        listed_hazard_count: report.values.hazard_count,
        blind: is_blind,
        claim_age_s: report.claim_age_s,
        old_claim: report.claim_age_s.is_none_or(|age_s| 1000 * i64::from(age_s) > OLD_CLAIM_CYCLES * fleet.cycle_ms),
        notice_s: report.notice_s,
        contact_age_s: report.contact_age_s,
        missed_pass_count: report.missed_pass_count,
        cause: all.filter(|_| is_poor).map(|all| find_cause(report, all, is_blind)),
    }
}

pub fn summarize_entries<'a>(entries: impl Iterator<Item = &'a AreaEntry>) -> EntrySummary {
    let (mut summary, mut recalls) = (EntrySummary::default(), Vec::new());
    for entry in entries {
        summary.entry_count += 1;
        summary.final_count += usize::from(entry.state == EntryState::Final);
        summary.blind_count += usize::from(entry.blind);
        summary.old_claim_count += usize::from(entry.old_claim);
        entry.cause.into_iter().for_each(|cause| *summary.causes.entry(cause).or_default() += 1);
        recalls.extend(entry.recall);
    }
    recalls.sort_by(f64::total_cmp);
    EntrySummary {
        entry_recall: (!recalls.is_empty()).then(|| recalls.iter().sum::<f64>() / recalls.len() as f64),
        tail_recall: recalls.get(recalls.len() / 10).copied(),
        ..summary
    }
}
