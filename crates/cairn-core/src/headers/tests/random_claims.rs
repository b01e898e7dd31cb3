//! Every claim is true under random old captures, interrupted passes, restarts, failed writes, changes of the manifest
//! and clock steps. Once those end, a robot gets a claim of every age again.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::value::KindId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::harness::*;
use crate::headers::{HeaderInterest, PayloadSource};

const SEED_COUNT: u64 = 150;
/// The seeds that follow also have sites close together, `max_history_s` and delayed demands.
const SEASON_SEED_COUNT: u64 = 150;
const SITES: [u32; 3] = [0, 1, 2];
const SEASON_SITES: [u32; 3] = [0, 2 * SITE_KILOMETRE, 5 * SITE_KILOMETRE];
/// No robot declares it.
const UNDECLARED_SITE: u32 = 3;
const HOUR_MS: i64 = DAY_MS / 24;
const KINDS: [KindId; 3] = [SCAN, HOLE, NOTE];
const ROBOTS: [NodeId; 2] = [SCOUT, ROVER];
const STATIONS: [NodeId; 2] = [STATION, SECOND_STATION];

fn list_nodes() -> Vec<NodeId> {
    (0..ROLES.len() as u16).map(NodeId).collect()
}

struct RandomRun {
    seed: u64,
    fleet: TestFleet,
    random: ChaCha8Rng,
    /// By station and true time: the aliases whose headers or payloads it had ever had.
    snapshots: BTreeMap<(NodeId, Timestamp), AliasSet>,
    /// Captures that reach a station later.
    delayed: Vec<Alias>,
    /// The observations that claims have covered, counted at each check: in all, and under claims of every age.
    covered_counts: [u64; 2],
}

impl RandomRun {
    fn new(seed: u64) -> Self {
        let (fleet, random) = (TestFleet::new(), ChaCha8Rng::seed_from_u64(seed));
        Self { seed, fleet, random, snapshots: BTreeMap::new(), delayed: Vec::new(), covered_counts: [0; 2] }
    }

    fn has_clock_steps(&self) -> bool {
        self.seed & 2 != 0
    }

    fn is_season(&self) -> bool {
        self.seed >= SEED_COUNT
    }

    fn get_sites(&self) -> [u32; 3] {
        if self.is_season() { SEASON_SITES } else { SITES }
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).unwrap()
    }

    fn choose_site(&mut self) -> u32 {
        self.get_sites()[self.random.random_range(0..3_u32) as usize]
    }

    fn archive_payload(&mut self, alias: Alias) {
        let station = self.choose_value(&STATIONS);
        match self.random.random_range(0..8) {
            _ if self.fleet.get_node(station).payloads.contains(alias) => {}
            0 => self.fleet.receive_payload(station, alias),
            1 | 2 => self.fleet.store_payload(station, alias, PayloadSource::Other),
            _ => self.fleet.store_payload(station, alias, PayloadSource::Upload),
        }
    }

    fn add_captures(&mut self) {
        let robot = self.choose_value(&ROBOTS);
        if self.random.random_bool(0.5) {
            self.fleet.start_stream(robot);
        }
        let age_ms = self.choose_value(&[0, 0, 2 * DAY_MS, 3 * DAY_MS, 6 * DAY_MS, 30 * DAY_MS]);
        let is_on_robot = self.random.random_bool(0.3);
        for _ in 0..self.choose_value(&[1, 2, 4, 8, 70]) {
            let (kind, site) = (self.choose_value(&KINDS), self.choose_site());
            let alias = self.fleet.create_capture(robot, kind, site, age_ms);
            if self.random.random_bool(0.3) {
                self.fleet.captures.get_mut(&alias).unwrap().covered_site = UNDECLARED_SITE;
            }
            if is_on_robot {
                self.fleet.store_payload(robot, alias, PayloadSource::Upload);
            }
            if self.random.random_bool(0.3) { self.delayed.push(alias) } else { self.archive_payload(alias) }
        }
    }

    fn change_interest(&mut self, robot: NodeId) {
        let sites = self.get_sites();
        let mut list_tiles =
            |share| sites.into_iter().filter(|_| self.random.random_bool(share)).map(get_tile).collect();
        let [declared_tiles, likely_tiles, predicted_tiles]: [Vec<_>; 3] = [0.3, 0.1, 0.7].map(&mut list_tiles);
        let next_tile_count = declared_tiles.len().min(self.is_season().into());
        let interest = HeaderInterest {
            declared_tiles,
            next_tile_count,
            likely_tiles,
            predicted_tiles,
            ..HeaderInterest::default()
        };
        self.fleet.get_node(robot).exchange.set_interest(interest);
    }

    fn restart_node(&mut self, node: NodeId, header_count: u64) {
        self.fleet.set_capacity(node, header_count);
        if ROLES[node.index()] == Role::Robot {
            self.change_interest(node);
        }
    }

    fn change_manifest(&mut self) {
        let (kind, source, now) = (self.choose_value(&[SCAN, NOTE]), self.choose_value(&ROBOTS), self.fleet.now);
        let manifest = &mut self.fleet.manifest;
        if self.random.random_bool(0.7) {
            manifest.model.kinds[usize::from(kind.0)].is_distinct ^= true;
        } else if manifest.retractions.periods.pop().is_none() {
            manifest.retractions.periods.push((source, now - 4 * DAY_MS..now));
        }
        let nodes = Vec::from_iter(list_nodes().into_iter().filter(|_| self.random.random_bool(0.7)));
        self.fleet.publish_manifest(nodes);
    }

    /// Nodes that share a source of time step together.
    fn step_clocks(&mut self) {
        let offset_ms = self.choose_value(&[0, 0, 0, HOUR_MS, 20 * DAY_MS, -HOUR_MS]);
        for node in list_nodes() {
            if self.random.random_bool(if offset_ms == 0 { 0.9 } else { 0.6 }) {
                let node = self.fleet.get_node(node);
                // A robot that cannot write keeps the marks from its lead.
                (node.clock_offset_ms, node.has_failing_disk, node.has_hung_disk) = (offset_ms, false, false);
            }
        }
        (0..12).for_each(|_| self.run_second());
    }

    fn apply_season_step(&mut self) {
        let [node, peer] = [(); 2].map(|()| self.choose_value(&list_nodes()));
        let (robot, kind) = (self.choose_value(&ROBOTS), self.choose_value(&KINDS));
        match self.random.random_range(0..12) {
            0..3 => {
                let day_count = self.choose_value(&[None, Some(1.0), Some(2.5), Some(10.0)]);
                self.fleet.manifest.model.kinds[usize::from(kind.0)].max_history_s =
                    day_count.map(|count| count * 86_400.0);
                let nodes = Vec::from_iter(list_nodes().into_iter().filter(|_| self.random.random_bool(0.7)));
                self.fleet.publish_manifest(nodes);
            }
            3 | 4 => self.fleet.has_delayed_demands = self.random.random_bool(0.4),
            5 => self.fleet.history_rate = self.choose_value(&[None, Some(0.05)]),
            6 if self.fleet.list_peers(peer).is_empty() => {}
            7 if self.fleet.get_node(robot).has_small_table() => {
                let spare_bytes = self.choose_value(&[0, u64::MAX]);
                self.fleet.get_node(robot).exchange.set_spare_bytes(spare_bytes);
            }
            8 if ROLES[node.index()] != Role::Station => {
                self.fleet.erase_table(node);
                self.restart_node(node, 100_000);
            }
            // History travels along this route far more often than random links would take it.
            _ => {
                let satellite = self.choose_value(&[SATELLITE, SECOND_SATELLITE]);
                for (sender, receiver) in [(STATION, satellite), (satellite, robot)] {
                    self.fleet.close_link(sender, receiver);
                    self.fleet.open_link(sender, receiver);
                    for _ in 0..12 {
                        self.run_second();
                        self.check_claims();
                    }
                    self.fleet.close_link(sender, receiver);
                }
            }
        }
    }

    fn apply_step(&mut self) {
        if self.is_season() && self.random.random_bool(0.15) {
            return self.apply_season_step();
        }
        let [node, peer] = [(); 2].map(|()| self.choose_value(&list_nodes()));
        let (robot, station) = (self.choose_value(&ROBOTS), self.choose_value(&STATIONS));
        match self.random.random_range(0..100) {
            0..12 => self.add_captures(),
            12..18 => self.delayed.pop().into_iter().for_each(|alias| self.archive_payload(alias)),
            18..48 if node != peer && !self.fleet.list_peers(node).contains(&peer) => self.fleet.open_link(node, peer),
            18..56 => self.fleet.close_link(node, peer),
            56..66 => self.change_interest(robot),
            66..70 => {
                let header_count = self.choose_value(&[150, 100_000, 100_000]);
                self.restart_node(node, header_count);
            }
            70..74 => {
                self.fleet.retire_streams(station);
                if self.random.random_bool(0.5) {
                    self.restart_node(station, 100_000);
                }
            }
            74..80 => {
                let faults = self.choose_value(&[(true, false), (false, true), (false, false), (false, false)]);
                let node = self.fleet.get_node(node);
                (node.has_failing_disk, node.has_hung_disk) = faults;
            }
            80..83 if self.seed & 1 != 0 => self.change_manifest(),
            83..86 => self.fleet.publish_manifest([node, peer]),
            86..89 if self.has_clock_steps() => self.step_clocks(),
            89..93 => self.fleet.now += self.choose_value(&[HOUR_MS, HOUR_MS, 2 * HOUR_MS, DAY_MS, 5 * DAY_MS]),
            93..97 => self.fleet.link_bytes = self.choose_value(&[1, 300, 35_000]),
            _ => {
                let allowance_bytes = self.choose_value(&[None, None, Some(0), Some(40_000)]);
                self.fleet.get_node(robot).exchange.set_allowance(peer, allowance_bytes);
            }
        }
    }

    fn run_second(&mut self) {
        self.fleet.run_seconds(1);
        if self.fleet.list_peers(STATION).contains(&SECOND_STATION) {
            self.fleet.share_pending_list(STATION, SECOND_STATION);
            self.fleet.share_pending_list(SECOND_STATION, STATION);
        }
        for station in STATIONS {
            let node = &self.fleet.nodes[station.index()];
            let mut known = node.payloads.clone();
            known.extend(node.headers.iter().copied());
            let earlier = self.snapshots.range((station, Timestamp::MIN)..(station, self.fleet.now)).next_back();
            earlier.inspect(|(_, earlier)| known.insert_all(earlier));
            self.snapshots.insert((station, self.fleet.now), known);
        }
    }

    /// Checks the statement that a query with `since` gets.
    fn check_claim(&mut self, robot: NodeId, site: u32, kind: KindId, since: Option<Timestamp>) {
        let (seed, fleet, node) = (self.seed, &self.fleet, &self.fleet.nodes[robot.index()]);
        // No node can detect a lead that every clock on the claim's path still shares.
        let is_checked = node.clock_offset_ms <= 0 && node.manifest.model.is_distinct(Some(kind));
        let Some(found) = node.find_completeness(&node.manifest, site, kind, since).filter(|_| is_checked) else {
            return;
        };
        let written_at = fleet.nodes[found.station.index()].written_at;
        assert!(found.through <= written_at, "seed {seed}: {found:?} is later than the last write at {written_at}");
        let (start, time) = ((found.station, Timestamp::MIN), (found.station, found.through));
        let Some((_, before)) = self.snapshots.range(start..=time).next_back() else { return };
        for alias in before.iter() {
            let Capture { entry, site: captured_site, .. } = fleet.captures[&alias];
            let is_retracted = node.manifest.retractions.matches_capture(0, alias, entry.captured_at);
            if (captured_site, entry.kind) == (site, kind) && entry.captured_at > found.since && !is_retracted {
                assert!(fleet.has_header(robot, alias), "seed {seed}: {robot:?} lacks {entry:?} under {found:?}");
                self.covered_counts[0] += 1;
                self.covered_counts[1] += u64::from(!found.lacks_history(None));
            }
        }
    }

    fn check_claims(&mut self) {
        let (sites, has_since) = (self.get_sites(), self.is_season() && self.random.random_bool(0.5));
        for (robot, site) in ROBOTS.into_iter().flat_map(|robot| sites.map(|site| (robot, site))) {
            KINDS.into_iter().for_each(|kind| self.check_claim(robot, site, kind, has_since.then_some(self.fleet.now)));
        }
    }

    /// Ends all faults without a restart, unless the seed has limited a table, and requires a claim of every age.
    fn check_recovery(&mut self) {
        for id in list_nodes() {
            self.fleet.list_peers(id).into_iter().for_each(|peer| self.fleet.close_link(id, peer));
            let node = self.fleet.get_node(id);
            (node.clock_offset_ms, node.has_failing_disk, node.has_hung_disk) = (0, false, false);
        }
        (self.fleet.has_delayed_demands, self.fleet.history_rate) = (false, None);
        (0..12).for_each(|_| self.run_second());
        for id in list_nodes() {
            if self.fleet.get_node(id).has_small_table() {
                self.restart_node(id, 100_000);
            }
        }
        self.fleet.link_bytes = 35_000;
        self.fleet.publish_manifest(list_nodes());
        // A relay that has only a summary of a distinct observation says `lacks_history` until the header reaches it.
        for alias in Vec::from_iter(self.fleet.captures.keys().copied()) {
            if !self.fleet.get_node(STATION).payloads.contains(alias) {
                self.fleet.store_payload(STATION, alias, PayloadSource::Other);
            }
        }
        let site = self.choose_site();
        self.fleet.set_interest(ROVER, 0, Some(site));
        // The copies of the last payloads wait for their groups.
        self.fleet.now += 150_000;
        for (sender, receiver) in [(STATION, SATELLITE), (SATELLITE, ROVER)] {
            self.fleet.open_link(sender, receiver);
            (0..30).for_each(|_| self.run_second());
            self.fleet.close_link(sender, receiver);
        }
        self.check_claims();
        for kind in KINDS {
            let since = self.fleet.manifest.model.kinds[usize::from(kind.0)].find_needed_since(None, self.fleet.now);
            let found = self.fleet.nodes[ROVER.index()].find_completeness(&self.fleet.manifest, site, kind, since);
            let is_fresh = found.is_some_and(|it| !it.lacks_history(since) && it.through > self.fleet.now - 90_000);
            assert!(is_fresh, "seed {}: {kind:?} has {found:?} at {}", self.seed, self.fleet.now);
        }
    }
}

#[test]
fn claims_are_true_under_random_events_and_return_afterwards() {
    check_seeds(0..SEED_COUNT);
}

#[test]
fn claims_with_gaps_and_conditions_are_true_under_random_events_and_return_afterwards() {
    check_seeds(SEED_COUNT..SEED_COUNT + SEASON_SEED_COUNT);
}

#[test]
#[ignore = "takes about 10 minutes"]
fn claims_with_gaps_and_conditions_are_true_for_many_more_seeds() {
    check_seeds(1000..6000);
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    let mut covered_counts = [0; 2];
    for seed in seeds {
        let mut run = RandomRun::new(seed);
        for _ in 0..300 {
            if run.random.random_bool(0.6) {
                run.apply_step();
            }
            run.run_second();
            run.check_claims();
        }
        run.check_recovery();
        covered_counts = [0, 1].map(|index| covered_counts[index] + run.covered_counts[index]);
    }
    assert!(covered_counts.iter().all(|count| *count > 100_000), "claims covered only {covered_counts:?} observations");
}
