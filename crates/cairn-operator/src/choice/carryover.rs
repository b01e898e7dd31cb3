//! What the previous plan has used when a revision starts: antennas, and robots' air time. Without the latter, each revision would forgive what the previous
//! plan had taken in advance, and the revisions together would exceed the duty cycle.
//!
//! A contact moves with its window. A node that is revoked or named in `--exclude` gets no contact, and other
//! satellites replace its passes. A new robot joins its neighbours' group. A robot that has moved nearer to another
//! group joins it after six hours, and keeps one old contact in every six hours, so it still links if it misses the
//! revision. Air time that a robot has used ahead of its duty cycle counts against the revision.

use std::ops::Range;

use cairn_model::fleet::NodeId;
use rustc_hash::FxHashMap;

use super::Problem;
use super::limits::{BURST_FACTOR, BURST_PERIOD_S};
use crate::contacts::ContactRow;

/// The most air time that a robot may have from the start of the plan until `end_s`.
#[derive(Clone, Copy)]
pub(super) struct AirTimeLimit {
    pub end_s: i32,
    pub max_air_time_s: i32,
}

fn sum_overlaps_s(contacts_s: &[Range<f64>], period_s: Range<f64>) -> f64 {
    contacts_s
        .iter()
        .map(|contact_s| (contact_s.end.min(period_s.end) - contact_s.start.max(period_s.start)).max(0.0))
        .sum()
}

/// Returns whether `row`, of the previous plan, has begun, and has too little left to be a contact of the new one.
pub(super) fn is_finishing(problem: &Problem<'_>, row: &ContactRow) -> bool {
    row.start_s < problem.period_s.start && row.end_s < problem.period_s.start + problem.limits.min_contact_s
}

/// When the antennas are free of the previous plan's finishing contacts, in the time base of the windows.
#[derive(Default)]
pub(super) struct ReadyTimes {
    by_site: FxHashMap<NodeId, f64>,
    /// By satellite, for a contact with a station.
    by_feeder: FxHashMap<NodeId, f64>,
    stations: Vec<NodeId>,
}

impl ReadyTimes {
    pub fn new(problem: &Problem<'_>) -> Self {
        let mut times =
            Self { stations: problem.stations.iter().map(|station| station.node).collect(), ..Self::default() };
        let raise_time = |times: &mut FxHashMap<NodeId, f64>, node, time_s: f64| {
            times.entry(node).and_modify(|ready_s| *ready_s = time_s.max(*ready_s)).or_insert(time_s);
        };
        for row in problem.previous.iter().filter(|row| is_finishing(problem, row)) {
            for [site, satellite] in [[row.node_a, row.node_b], [row.node_b, row.node_a]] {
                let is_station = times.stations.contains(&site);
                // Of several antennas or channels, only one is taken. `SiteWindows::finishing` accounts for that.
                if !is_station || problem.limits.station_antennas == 1 {
                    raise_time(&mut times.by_site, site, row.end_s + problem.limits.slew_s);
                }
                if is_station && problem.limits.feeder_channels == 1 {
                    raise_time(&mut times.by_feeder, satellite, row.end_s);
                }
            }
        }
        times
    }

    /// Returns the earliest start of a new contact.
    pub fn get_ready_s(&self, site: NodeId, satellite: NodeId) -> f64 {
        let feeder_s = self.by_feeder.get(&satellite).filter(|_| self.stations.contains(&site));
        self.by_site.get(&site).into_iter().chain(feeder_s).copied().fold(f64::MIN, f64::max)
    }
}

/// Returns, for each of [`Problem::robots`], the limits that follow from its contacts before the plan.
pub(super) fn list_carried_limits(problem: &Problem<'_>) -> Vec<Vec<AirTimeLimit>> {
    let (origin_s, duty_cycle) = (problem.period_s.start, problem.limits.robot_duty_cycle);
    let duration_s = problem.period_s.end - origin_s;
    let mut by_robot: FxHashMap<_, _> = problem.robots.iter().map(|robot| (robot.node, Vec::new())).collect();
    let mut previous_end_s: f64 = 0.0;
    for row in problem.previous {
        for node in [row.node_a, row.node_b] {
            let Some(contacts_s) = by_robot.get_mut(&node) else { continue };
            // A finishing contact counts as if it were over.
            let shift_s = if is_finishing(problem, row) { origin_s.max(row.end_s) } else { origin_s };
            contacts_s.push(row.start_s - shift_s..row.end_s - shift_s);
            previous_end_s = previous_end_s.max(row.end_s - origin_s);
        }
    }
    if previous_end_s + problem.limits.max_gap_s >= duration_s {
        previous_end_s = duration_s;
    }
    let burst_s = f64::from(BURST_PERIOD_S);
    let list_limits = |contacts_s: &[Range<f64>]| {
        let starts_s =
            contacts_s.iter().map(|contact_s| contact_s.start).filter(|start_s| (-burst_s..0.0).contains(start_s));
        let mut limits = Vec::from_iter(starts_s.map(|start_s| {
            (start_s + burst_s, BURST_FACTOR * duty_cycle * burst_s - sum_overlaps_s(contacts_s, start_s..0.0))
        }));
        // The rest of the previous plan lacks what has been taken in advance, also under plans before that one.
        let debt_s = duty_cycle * previous_end_s - sum_overlaps_s(contacts_s, 0.0..previous_end_s);
        let max_debt_s = ((BURST_FACTOR - 1.0) * duty_cycle * burst_s).min(sum_overlaps_s(contacts_s, f64::MIN..0.0));
        limits.push((duration_s, duty_cycle * duration_s - debt_s.clamp(0.0, max_debt_s)));
        let to_limit = |(end_s, max_air_time_s): (f64, f64)| AirTimeLimit {
            end_s: end_s.ceil() as i32,
            max_air_time_s: (max_air_time_s + 1e-6).max(0.0) as i32,
        };
        limits.into_iter().map(to_limit).collect()
    };
    problem.robots.iter().map(|robot| list_limits(&by_robot[&robot.node])).collect()
}
