//! Verifies `complete_since` and `complete_through` in each answer against what the named station really held,
//! and against the [saved hazards](super::saved_hazards).

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};

use super::facts::Facts;
use super::history::NodeRecorder;
use super::saved_hazards::Claim;
use super::{Answer, Mismatch, MismatchKind, Time};
use crate::scenario::FaultKind;

/// The backward steps of its clock that a node may miss, according to `cairn_core::headers`. The second adds to its outage.
const MAX_UNNOTICED_STEP_S: f64 = 10.0;
const MAX_UNNOTICED_STEP_AFTER_OUTAGE_S: f64 = 120.0;

/// Returns, for each statement in `answer` and each rule that it breaks, a mismatch that names one omitted observation.
pub(super) fn list_false_statements(facts: Facts<'_>, recorders: &[NodeRecorder], answer: &Answer) -> Vec<Mismatch> {
    let scenario = facts.scenario;
    let visit = &scenario.visits[answer.visit as usize];
    let time_s = visit.entry_s.unwrap_or_default();
    let mut listed = [&answer.observations[..], &answer.headers].concat();
    listed.sort_unstable();
    let mut mismatches = Vec::new();
    let mut add_mismatch =
        |observation, kind| mismatches.push(Mismatch { time_s, node: visit.robot, observation, kind });
    for statement in &answer.completeness {
        let kind = scenario.settings.model.find_kind(&statement.kind);
        let Some(station) =
            scenario.iter_role(Role::Station).find(|node| scenario.get_name(*node) == statement.station)
        else {
            add_mismatch(None, MismatchKind::FalseCompleteness);
            continue;
        };
        let omitted = facts.coverages[visit.area].iter_observations().filter(|(index, row, _)| {
            Some(row.kind) == kind
                && row.time_s > statement.since_s + 0.001
                && listed.binary_search(index).is_err()
                && !scenario.is_retracted(row, time_s)
        });
        let omitted = Vec::from_iter(omitted.map(|(index, ..)| index));
        let margin_s =
            facts.settings.get_tolerance_s() + compute_undetectable_skew_s(facts, station, visit.robot, time_s);
        let through_s = statement.through_s - margin_s;
        let was_held = |index: &&u32| {
            let mut times_s = [statement.through_s, through_s].into_iter();
            times_s.all(|time_s| holds_header(facts, &recorders[station.index()], **index, time_s))
        };
        if let Some(index) = omitted.iter().find(was_held) {
            add_mismatch(Some(*index), MismatchKind::FalseCompleteness);
        }
        let claim =
            Claim { facts, recorders, through_s, answer_s: time_s, unheard_stations: &statement.unheard_stations };
        if let Some(index) = omitted.iter().find(|index| claim.requires_hazard(**index)) {
            add_mismatch(Some(*index), MismatchKind::OmittedHazard);
        }
    }
    mismatches
}

/// Returns how far `complete_through` may be ahead of the true time in an answer of `robot` at `time_s`. A node corrects it
/// by the difference between the sender's clock and its own, and drops it when its clock steps back. So the error is at
/// most what the station's clock shared with the robot's present one, or with one whose correction its node missed.
fn compute_undetectable_skew_s(facts: Facts<'_>, station: NodeId, robot: NodeId, time_s: f64) -> f64 {
    let iter_leads = |node| {
        facts.availability.get_faults(node).iter().filter_map(move |fault| match fault.kind {
            FaultKind::ClockSkew { offset_s } if offset_s > 0.0 && fault.start_s <= time_s => {
                Some((fault.get_period(), offset_s))
            }
            _ => None,
        })
    };
    let compute_unnoticed_s = |node: NodeId| {
        let faults = facts.availability.get_faults(node).iter();
        let outages = faults.filter(|fault| fault.stops_node() || matches!(fault.kind, FaultKind::DiskFull { .. }));
        let outages = merge_periods(outages.map(|fault| fault.get_period()).collect());
        let leads_s = iter_leads(node).map(|(period, lead_s)| {
            let hides_correction = |outage: &Range<f64>| {
                (outage.start..=outage.end.min(time_s)).contains(&period.end)
                    && lead_s <= outage.end.min(time_s) - outage.start + MAX_UNNOTICED_STEP_AFTER_OUTAGE_S
            };
            let is_unnoticed = (node == robot && period.contains(&time_s)) || outages.iter().any(hides_correction);
            if is_unnoticed { lead_s } else { lead_s.min(MAX_UNNOTICED_STEP_S) }
        });
        leads_s.sum::<f64>()
    };
    let others = facts.scenario.iter_nodes().filter(|node| facts.scenario.get_role(*node) != Role::Station);
    let station_lead_s: f64 = iter_leads(station).map(|(_, lead_s)| lead_s).sum();
    station_lead_s.min(others.map(compute_unnoticed_s).fold(0.0, f64::max))
}

/// Returns the union of `periods` as disjoint periods, in order.
fn merge_periods(mut periods: Vec<Range<f64>>) -> Vec<Range<f64>> {
    periods.sort_by(|left, right| left.start.total_cmp(&right.start));
    periods.dedup_by(|next, merged| {
        let is_adjacent = next.start <= merged.end;
        merged.end = if is_adjacent { merged.end.max(next.end) } else { merged.end };
        is_adjacent
    });
    periods
}

/// Returns whether the node of `recorder` had the header or the payload of `observation` at `time_s`.
pub(super) fn holds_header(facts: Facts<'_>, recorder: &NodeRecorder, observation: u32, time_s: f64) -> bool {
    let time = Time::from_seconds(time_s);
    let faults = facts.availability.get_faults(recorder.node);
    // A header's write is not synced, so any crash soon after it may lose it.
    let tolerance_s = facts.settings.get_tolerance_s();
    let is_kept = |arrived: Time| {
        let arrived_s = arrived.to_seconds();
        // A retraction deletes the header, and undoing it cannot restore one whose payload no node has.
        let (scenario, row) = (facts.scenario, &facts.scenario.observations[observation as usize]);
        let mut retractions = scenario.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Retract { .. }));
        if retractions.any(|fault| fault.start_s <= time_s && scenario.is_retracted(row, fault.start_s.max(arrived_s)))
        {
            return false;
        }
        let mut stops = faults.iter().filter(|fault| fault.stops_node() && fault.start_s <= time_s);
        !stops
            .any(|fault| fault.can_destroy(arrived_s, tolerance_s) || (fault.start_s - arrived_s).abs() <= tolerance_s)
    };
    recorder.headers.iter_times(observation).any(|arrived| arrived <= time && is_kept(arrived))
        || facts.timelines[recorder.node.index()].find_copies(observation).iter().any(|copy| copy.is_held_at(time))
}
