//! A lower bound of a deadline under rule B that needs few searches, or none.
//!
//! While a station has lost its terrestrial links, every later fault anywhere extends the deadlines there, and
//! [`Deadlines::extend_for_faults`] searches twice for each. The bound only selects the deadlines that need that.
//!
//! At a fault, let `working` and `published` be the earliest arrivals that `extend_for_faults` finds. It extends the deadline
//! by each millisecond up to `working` that follows `published` and the `working` of every earlier fault. So any subset of the
//! faults gives a lower bound, from:
//!
//! - a lower bound of `working`: first that of a table, which ignores the observation's size and all loads but custody, and
//!   then, if that decides nothing, a search;
//! - an upper bound of `published` at that fault and all earlier ones: the arrival by one fixed terrestrial route.
//!
//! See journal/cut-station-checker.md.

use std::collections::VecDeque;
use std::sync::OnceLock;

use cairn_model::fleet::{NodeId, Role};

use super::capacity::{Request, ResidualCapacity};
use crate::check::deadline::{Deadlines, Schedule};
use crate::run::{StoredCopy, Time};
use crate::scenario::Scenario;

/// The faults of the subset are at least this fraction of a cycle apart, which limits the size of the tables.
const FAULTS_PER_CYCLE: f64 = 300.0;
/// A hop that starts later ends no earlier, but for rounding, which this covers.
const ROUNDING_MARGIN_MS: i64 = 10;

/// One observation at one station.
#[derive(Clone, Copy)]
pub struct Arrival<'a> {
    pub request: Request,
    pub copies: &'a [StoredCopy],
    pub station: NodeId,
    pub saved: Time,
    /// When the station stored it, or the run ended.
    pub actual: Time,
}

pub struct DeadlineBounds<'a> {
    scenario: &'a Scenario,
    limit_ms: i64,
    /// The subset, ascending.
    fault_starts: Vec<Time>,
    /// By station: the result of [`Self::compute_arrival_table`].
    arrival_tables: Vec<OnceLock<Vec<Time>>>,
}

impl<'a> DeadlineBounds<'a> {
    pub fn new(scenario: &'a Scenario, deadlines: &Deadlines) -> Self {
        let spacing_ms = (scenario.settings.cycle_s * 1000.0 / FAULTS_PER_CYCLE) as u32;
        let mut fault_starts = deadlines.fault_starts().to_vec();
        fault_starts.dedup_by(|start, previous| start.0 - previous.0 < spacing_ms);
        let arrival_tables = vec![OnceLock::new(); scenario.nodes.len()];
        Self { scenario, limit_ms: deadlines.limit_ms(), fault_starts, arrival_tables }
    }

    /// Returns [`Self::compute_bound`] without any search.
    pub fn compute_table_bound(&self, capacity: &ResidualCapacity, arrival: &Arrival<'_>) -> Time {
        let Arrival { station, copies, .. } = *arrival;
        self.compute_bound(capacity, arrival, |index| {
            let table =
                self.arrival_tables[station.index()].get_or_init(|| self.compute_arrival_table(capacity, station));
            let (row, start) = (&table[index * self.scenario.nodes.len()..], self.fault_starts[index]);
            let holders = copies.iter().filter(|copy| copy.node != station && copy.is_held_at(start));
            holders.map(|copy| row[copy.node.index()]).min()
        })
    }

    /// Returns [`Self::compute_bound`] with one search per step. `compute_arrival` is that of [`Deadlines::extend_for_faults`].
    pub fn compute_search_bound(
        &self,
        capacity: &ResidualCapacity,
        arrival: &Arrival<'_>,
        mut compute_arrival: impl FnMut(Schedule, Time, i64) -> Option<i64>,
    ) -> Time {
        self.compute_bound(capacity, arrival, |index| {
            let arrival_ms = compute_arrival(Schedule::Working, self.fault_starts[index], arrival.actual.0.into())?;
            Some(Time(arrival_ms as u32))
        })
    }

    /// Returns a lower bound of the deadline of `arrival`, or of [`Arrival::actual`] if that is earlier. `find_working(index)`
    /// gives a lower bound of `working` at that member of `fault_starts`, or `None` without a route.
    fn compute_bound(
        &self,
        capacity: &ResidualCapacity,
        arrival: &Arrival<'_>,
        mut find_working: impl FnMut(usize) -> Option<Time>,
    ) -> Time {
        let (route, Arrival { request, saved, actual, .. }) =
            (self.find_terrestrial_route(capacity, arrival), *arrival);
        let (request, actual_ms) = (Request { schedule: Schedule::Published, ..request }, i64::from(actual.0));
        let (mut excused_until, mut deadline_ms) = (saved, i64::from(saved.0) + self.limit_ms);
        let count_started = |time: Time| self.fault_starts.partition_point(|start| *start <= time);
        let mut index = count_started(saved);
        while !route.is_empty() && deadline_ms < actual_ms {
            // The last fault within the excused time leaves no gap, and extends it the most.
            index = index.max(count_started(excused_until).saturating_sub(1));
            let Some(&start) = self.fault_starts.get(index).filter(|start| i64::from(start.0) < deadline_ms) else {
                break;
            };
            let working = find_working(index).unwrap_or(actual).min(actual);
            index += 1;
            if working <= excused_until {
                continue;
            }
            let published_ms = route.iter().try_fold(i64::from(start.0), |start_ms, link_index| {
                let period = start_ms..capacity.get_link(*link_index).period.end.min(actual_ms);
                Some(capacity.find_hop_end(*link_index, &request, period, |_, _, _| {})? + ROUNDING_MARGIN_MS)
            });
            let Some(published_ms) = published_ms else { break };
            deadline_ms += (i64::from(working.0) - published_ms.max(excused_until.0.into())).max(0);
            excused_until = working;
        }
        Time(deadline_ms.min(actual_ms) as u32)
    }

    /// Returns the indexes of the fewest links that lead to `station` from a station that has held a copy ever since `saved`.
    /// They last from `saved` to the last fault that can matter, and their receivers have ample space. Empty if there are none.
    fn find_terrestrial_route(
        &self,
        capacity: &ResidualCapacity,
        &Arrival { ref request, copies, station, saved, actual }: &Arrival<'_>,
    ) -> Vec<usize> {
        let is_station = |node: NodeId| self.scenario.get_role(node) == Role::Station;
        let lasting = copies.iter().filter(|copy| copy.stored <= saved && copy.removed == Time::NEVER);
        let holders = lasting.map(|copy| copy.node).filter(|node| *node != station && is_station(*node));
        let mut reached = Vec::from_iter(holders);
        let mut frontier: VecDeque<_> = reached.iter().map(|node| (*node, Vec::new())).collect();
        let (from_ms, until_ms) = (i64::from(saved.0), i64::from(actual.0) - self.limit_ms);
        while let Some((sender, route)) = frontier.pop_front() {
            for (link_index, link) in capacity.iter_links(sender, from_ms..from_ms + 1) {
                let node = link.receiver;
                if link.period.end > until_ms
                    && is_station(node)
                    && !reached.contains(&node)
                    && capacity.is_ample(node, request)
                {
                    let route = [route.as_slice(), &[link_index]].concat();
                    if node == station {
                        return route;
                    }
                    reached.push(node);
                    frontier.push_back((node, route));
                }
            }
        }
        Vec::new()
    }

    /// Returns, for each of `fault_starts` and then each node, a time before which nothing that the node holds at that
    /// fault can reach `station` in the air time that custody left. Between two faults, it ignores the order of the hops.
    fn compute_arrival_table(&self, capacity: &ResidualCapacity, station: NodeId) -> Vec<Time> {
        let count_started = |time_ms: i64| self.fault_starts.partition_point(|start| i64::from(start.0) <= time_ms);
        // By fault: the sender, the receiver and the start of each period in which a link works before the next fault.
        let mut hops = vec![Vec::new(); self.fault_starts.len()];
        for sender in self.scenario.iter_nodes() {
            for (_, link) in capacity.iter_links(sender, 0..i64::MAX) {
                for period in capacity.list_free_periods(link) {
                    let indexes = count_started(period.start).saturating_sub(1)..count_started(period.end - 1);
                    hops[indexes]
                        .iter_mut()
                        .for_each(|hops| hops.push((sender, link.receiver, Time(period.start as u32))));
                }
            }
        }
        let node_count = self.scenario.nodes.len();
        let (mut arrivals, mut table) = (vec![Time::NEVER; node_count], vec![Time::NEVER; node_count * hops.len()]);
        for (index, hops) in hops.iter().enumerate().rev() {
            arrivals[station.index()] = self.fault_starts[index];
            let mut has_changed = true;
            while std::mem::take(&mut has_changed) {
                for (sender, receiver, start) in hops {
                    let arrival = arrivals[receiver.index()].max(*start);
                    has_changed |= arrival < arrivals[sender.index()];
                    arrivals[sender.index()] = arrivals[sender.index()].min(arrival);
                }
            }
            table[index * node_count..][..node_count].copy_from_slice(&arrivals);
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use rand::seq::IteratorRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::super::routes::Router;
    use super::*;
    use crate::generate::{GenerateOptions, generate_scenario};
    use crate::run::{CopyState, Load, LoadKey};
    use crate::scenario::{Availability, FaultKind};

    const CUT_MS: std::ops::Range<u32> = 14_400_000..43_200_000;

    /// Returns loads that fill a part of the first minutes of some contacts.
    fn draw_loads(rng: &mut ChaCha8Rng, scenario: &Scenario) -> Vec<Load> {
        let mut loads = Vec::new();
        for (index, contact) in (0..).zip(&scenario.contacts) {
            for node in [contact.node_a, contact.node_b] {
                let time = Time::from_seconds(rng.random_range(contact.start_s..contact.end_s));
                let size_bytes = (contact.get_rate_bps(node) as f64 * rng.random_range(0.0..60.0)) as i64;
                loads.push(Load { key: LoadKey { contact: Some(index), node, time, captured: Time(0) }, size_bytes });
            }
        }
        loads
    }

    /// Returns copies at two stations, and passing ones at a few other nodes.
    fn draw_copies(rng: &mut ChaCha8Rng, scenario: &Scenario, station: NodeId, saved: Time) -> Vec<StoredCopy> {
        let create_copy =
            |node, stored, removed| StoredCopy { observation: 0, node, stored, removed, state: CopyState::Unread };
        let stations = scenario.iter_role(Role::Station).filter(|node| *node != station).sample(rng, 2);
        let mut copies = Vec::from_iter(stations.into_iter().map(|node| create_copy(node, saved, Time::NEVER)));
        for node in scenario.iter_nodes().filter(|node| *node != station).sample(rng, 4) {
            let stored = Time(saved.0 + rng.random_range(0..9_000_000) - 3_000_000);
            copies.push(create_copy(node, stored, Time(stored.0 + rng.random_range(1..9_000_000))));
        }
        copies
    }

    /// Returns both bounds and the exact deadline, at most `actual`, and `actual`, for drawn observations at a cut-off station.
    fn compute_deadlines(seed: u64, options: &str) -> Vec<[Time; 4]> {
        let arguments = format!("generate --seed {seed} --hours 16 --gb-per-day 0.001 --cut-stations 1 {options}");
        let scenario = generate_scenario(&GenerateOptions::parse_from(arguments.split(' '))).unwrap();
        let is_station = |node| scenario.get_role(node) == Role::Station;
        let cut_ends = Vec::from_iter(scenario.faults.iter().flat_map(|fault| match fault.kind {
            FaultKind::LinkDown { peer: Some(peer) } if is_station(peer) && is_station(fault.node) => {
                vec![fault.node, peer]
            }
            _ => Vec::new(),
        }));
        let station = *cut_ends.iter().max_by_key(|node| cut_ends.iter().filter(|end| end == node).count()).unwrap();
        let (mut rng, availability) = (ChaCha8Rng::seed_from_u64(seed), Availability::new(&scenario, &[]));
        let capacity = ResidualCapacity::new(&scenario, &availability, &draw_loads(&mut rng, &scenario));
        let deadlines = Deadlines::new(&scenario, &availability);
        let (bounds, mut router) = (DeadlineBounds::new(&scenario, &deadlines), Router::default());
        let compute = |_| {
            let saved = Time(rng.random_range(CUT_MS.start - 600_000..CUT_MS.start + 9_000_000));
            let actual = Time(rng.random_range(saved.0 + 13_000_000..CUT_MS.end + 6_000_000));
            let copies = draw_copies(&mut rng, &scenario, station, saved);
            let link_bytes = 10_f64.powf(rng.random_range(3.0..7.5));
            let request =
                Request { schedule: Schedule::Working, capture_limit: saved, link_bytes, footprint_bytes: 4096 };
            let mut compute_arrival = |schedule, held_at: Time, until_ms| {
                let (request, period) = (Request { schedule, ..request }, held_at.0.into()..until_ms);
                let routes =
                    router.find_routes(&capacity, &request, copies.iter(), &[station], period, scenario.nodes.len());
                routes.get_arrival(station)
            };
            let arrival = Arrival { request, copies: &copies, station, saved, actual };
            let by_table = bounds.compute_table_bound(&capacity, &arrival);
            let by_search = bounds.compute_search_bound(&capacity, &arrival, &mut compute_arrival);
            let exact = compute_arrival(Schedule::Working, saved, actual.0.into())
                .and_then(|first_ms| deadlines.extend_for_faults(&copies, saved, first_ms, actual, compute_arrival));
            [by_table, by_search, exact.unwrap_or(actual), actual]
        };
        (0..40).map(compute).collect()
    }

    #[test]
    fn bound_never_exceeds_the_deadline_and_spares_the_search_where_faults_are_frequent() {
        for (seed, options, spared_counts) in [
            (1, "--robots 30 --failed-pass-share 0.3", 36..=40),
            (2, "--robots 30 --failed-pass-share 0.3 --backbone ring", 36..=40),
            (3, "--robots 10 --failed-pass-share 0.02", 0..=30),
            (4, "--robots 10 --failed-pass-share 0.05 --backbone ring --crosslink-mbps 1", 0..=30),
        ] {
            let deadlines = compute_deadlines(seed, options);
            assert!(
                deadlines.iter().all(|[by_table, by_search, exact, _]| by_table.max(by_search) <= exact),
                "{options}: {deadlines:?}"
            );
            let spared_count = deadlines.iter().filter(|[by_table, .., actual]| by_table == actual).count();
            assert!(spared_counts.contains(&spared_count), "{options}: spared_count {spared_count}");
        }
    }
}
