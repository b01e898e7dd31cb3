//! The faults of a trial of claims. An *incident* is a partition, and what happens meanwhile to the stations on one side:
//! deaths, wipes, rollbacks and restarts, under right or wrong clocks, and enrolments and revocations.

use std::collections::BTreeSet;
use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use super::faults::choose_duration_s;
use super::permanent::{can_spare_node, is_disabled};
use super::regions::Regions;
use super::stressors::choose_offset_s;
use crate::scenario::{Fault, FaultKind, Scenario};

/// This share of the incidents begins within [`FIRST_SECONDS`] of the fleet's start.
const EARLY_PROBABILITY: f64 = 0.2;
const FIRST_SECONDS: f64 = 12.0;
/// Every temporary fault ends within this many cycles of the last fault's start.
const MAX_FAULT_CYCLES: f64 = 3.0;

/// Adds faults that start before `until_s`, and chooses `max_unheard_stations`.
pub fn add_incidents(scenario: &mut Scenario, regions: &Regions, until_s: f64, random: &mut impl Rng) {
    let stations = Vec::from_iter(scenario.iter_role(Role::Station));
    let new_count = [0, 0, 0, 1, 1, 2][random.random_range(0..6)].min(stations.len() - 2);
    let (first_stations, new_stations) = stations.split_at(stations.len() - new_count);
    scenario.settings.max_unheard_stations =
        [1, 1, 1, 1, 2, 3][random.random_range(0..6)].min(first_stations.len() - 1);
    let mut injector = IncidentInjector { scenario, regions, until_s, random };
    let periods_s = Vec::from_iter((0..injector.random.random_range(1..=2)).map(|_| injector.choose_period_s()));
    let mut enrolments_s = Vec::from_iter(new_stations.iter().map(|_| injector.choose_time_s(&periods_s[0])));
    enrolments_s.sort_by(f64::total_cmp);
    for (station, enrolled_s) in new_stations.iter().zip(enrolments_s) {
        injector.add_fault(*station, 0.0..enrolled_s, FaultKind::Unenrolled);
    }
    if injector.random.random_bool(EARLY_PROBABILITY) {
        injector.stagger_first_starts(first_stations);
    }
    periods_s.into_iter().for_each(|period_s| injector.add_incident(period_s));
    scenario.faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
}

struct IncidentInjector<'a, R> {
    scenario: &'a mut Scenario,
    regions: &'a Regions,
    until_s: f64,
    random: &'a mut R,
}

impl<R: Rng> IncidentInjector<'_, R> {
    /// An infinite end makes the fault permanent.
    fn add_fault(&mut self, node: NodeId, period_s: Range<f64>, kind: FaultKind) {
        let latest_end_s = self.until_s + MAX_FAULT_CYCLES * self.scenario.settings.cycle_s;
        let end_s = period_s.end.is_finite().then_some(period_s.end.min(latest_end_s));
        self.scenario.faults.push(Fault { start_s: period_s.start.min(self.until_s), end_s, node, kind });
    }

    fn choose_period_s(&mut self) -> Range<f64> {
        let length_s = self.random.random_range(1.0..MAX_FAULT_CYCLES) * self.scenario.settings.cycle_s;
        let latest_s = if self.random.random_bool(EARLY_PROBABILITY) { FIRST_SECONDS } else { self.until_s - length_s };
        let start_s = self.random.random_range(0.0..latest_s);
        start_s..start_s + length_s
    }

    /// Returns a time early in `period_s`.
    fn choose_time_s(&mut self, period_s: &Range<f64>) -> f64 {
        period_s.start + (period_s.end - period_s.start) * self.random.random_range(0.01..0.7_f64).powi(2)
    }

    fn stagger_first_starts(&mut self, stations: &[NodeId]) {
        for station in stations {
            let start_s = if self.random.random_bool(0.7) { 0.0 } else { self.random.random_range(0.0..FIRST_SECONDS) };
            let end_s = start_s + self.random.random_range(0.1..FIRST_SECONDS);
            self.add_fault(*station, start_s..end_s, FaultKind::Kill);
        }
    }

    fn add_incident(&mut self, period_s: Range<f64>) {
        let sides = self.choose_sides();
        if self.random.random_bool(0.85) {
            self.add_partition(&sides, &period_s);
        }
        let mut stations = Vec::from_iter(self.scenario.iter_role(Role::Station));
        stations.shuffle(self.random);
        // The stations of one side come first, and a second side's are struck only if it has too few.
        let struck_side = sides[stations[0].index()];
        stations.sort_by_key(|station| sides[station.index()] != struck_side);
        let struck_s = period_s.end - (period_s.end - period_s.start) * self.random.random_range(0.0..0.6);
        let event_count = self.random.random_range(1..=3);
        for (index, station) in stations.into_iter().take(event_count).enumerate() {
            let start_s = struck_s
                + if self.random.random_bool(0.5) { 0.0 } else { self.choose_time_s(&period_s) - period_s.start };
            if self.random.random_bool(if index == 0 { 0.8 } else { 0.2 }) {
                self.add_death(station, start_s);
            } else {
                self.add_restart(station, start_s, period_s.start);
            }
        }
        if self.scenario.faults.iter().any(|fault| self.scenario.changes_stations(fault)) {
            self.delay_manifests(&sides, &period_s);
        }
    }

    /// Returns the side of each node, by node index. A node without one keeps all its contacts.
    fn choose_sides(&mut self) -> Vec<Option<bool>> {
        let separated_region = self.random.random_range(0..=self.regions.iter().flatten().copied().max().unwrap_or(0));
        let choose_side = |node: NodeId| match (self.regions[node.index()], self.scenario.get_role(node)) {
            (None, _) => self.random.random_bool(0.7).then(|| self.random.random()),
            (_, Role::Robot) if self.random.random_bool(0.25) => None,
            (Some(region), _) => Some(region == separated_region),
        };
        self.scenario.iter_nodes().map(choose_side).collect()
    }

    /// Cuts the links between the `sides` for about `period_s`, and sometimes also the terrestrial links within them.
    fn add_partition(&mut self, sides: &[Option<bool>], period_s: &Range<f64>) {
        let separates_stations = self.random.random_bool(0.2);
        let jitter_s = [0.001, 4.0, 200.0][self.random.random_range(0..3)];
        for [node, peer] in BTreeSet::from_iter(self.scenario.contacts.iter().map(|row| [row.node_a, row.node_b])) {
            let is_crossing = sides[node.index()].zip(sides[peer.index()]).is_some_and(|(left, right)| left != right);
            if is_crossing || (separates_stations && self.scenario.get_role(node) == Role::Station) {
                let [start_s, end_s] =
                    [period_s.start, period_s.end].map(|it| it + self.random.random_range(0.0..jitter_s));
                self.add_fault(node, start_s..end_s, FaultKind::LinkDown { peer: Some(peer) });
            }
        }
    }

    /// Kills `station` for cycles. If the fleet can spare it, it may stay dead, and the operator may then revoke it.
    fn add_death(&mut self, station: NodeId, start_s: f64) {
        let cycle_s = self.scenario.settings.cycle_s;
        if !(can_spare_node(self.scenario, station) && self.random.random_bool(0.6) && self.has_regional_peer(station))
        {
            let end_s = start_s + self.random.random_range(1.0..2.0 * MAX_FAULT_CYCLES) * cycle_s;
            return self.add_fault(station, start_s..end_s, FaultKind::Kill);
        }
        self.add_fault(station, start_s..f64::INFINITY, FaultKind::Kill);
        if self.random.random_bool(0.5) {
            let revoked_s = start_s + choose_duration_s(self.scenario, self.random);
            self.add_fault(station, revoked_s..f64::INFINITY, FaultKind::Revoke);
        }
    }

    /// Returns whether another station of its region works to the end. The region's satellite would otherwise depend on a
    /// crosslink, over which no station serves intents: `open_failures.rs` shows that.
    fn has_regional_peer(&self, station: NodeId) -> bool {
        let mut peers = self.scenario.iter_role(Role::Station).filter(|peer| *peer != station);
        peers.any(|peer| {
            self.regions[peer.index()] == self.regions[station.index()] && !is_disabled(self.scenario, peer)
        })
    }

    /// Restarts `station`, mostly after a loss. Its clock may then be wrong, or read about `cut_s`.
    fn add_restart(&mut self, station: NodeId, start_s: f64, cut_s: f64) {
        let rollback = FaultKind::Rollback { age_s: choose_duration_s(self.scenario, self.random).ceil() };
        let kind = [FaultKind::Wipe, FaultKind::Wipe, FaultKind::Wipe, rollback, FaultKind::Kill]
            [self.random.random_range(0..5)];
        let restart_s = start_s + choose_duration_s(self.scenario, self.random).min(self.scenario.settings.cycle_s);
        self.add_fault(station, start_s..restart_s, kind);
        let offset_s = match self.random.random_range(0..6) {
            0 => (cut_s - restart_s).round() + choose_offset_s(&[60.0], self.random),
            1 => choose_offset_s(&[120.0, 3600.0, 3e7], self.random),
            _ => return,
        };
        let corrected_s = restart_s + choose_duration_s(self.scenario, self.random);
        self.add_fault(station, start_s..corrected_s, FaultKind::ClockSkew { offset_s });
    }

    /// The operator publishes on one of the `sides`, and the other gets the changes after `period_s`.
    fn delay_manifests(&mut self, sides: &[Option<bool>], period_s: &Range<f64>) {
        let late_side = Some(self.random.random());
        for node in self.scenario.iter_nodes().filter(|node| sides[node.index()] == late_side) {
            let end_s = period_s.end
                + self.random.random_range(0.0..self.scenario.settings.cycle_s) * self.random.random::<f64>().powi(4);
            self.add_fault(node, period_s.start..end_s, FaultKind::LateManifest);
        }
    }
}
