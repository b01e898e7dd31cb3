//! The link and store capacity that a run spent on what the promises need, for rule B of promise 5.
//!
//! Three things count: custody; what reaches a station, with the path of each first copy; and needed copies, which
//! [`ReceiptRoutes`] defines. Bytes are summed per *interval* of a hundredth of a cycle.
//!
//! | Subtracted | Transfers | Space |
//! | --- | --- | --- |
//! | Custody | In the archive class, until the save or until a sending robot or satellite could know of two receipts | For as long; at the origin, until the release |
//! | First copies | New bytes that reach a station, and each hop of the path by which a station got an observation that it lacked | The station's archive, and each stay on that path |
//! | Needed copies | Each that begins while its receiver needs the copy, unless it was sent as prefetch | While needed |
//!
//! The last two rows leave out observations that were captured more than two cycles after the judged one was saved.
//! Everything else counts as free. So a pass that prefetch filled still had room, and one that the robot's unsaved
//! captures filled had none.

use std::ops::Range;
use std::sync::Arc;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::{get_allocated_bytes, get_capacity_bytes};
use cairn_model::transfer::TransferClass;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::facts::Facts;
use super::gauge::subtract_periods;
use super::history::NodeRecorder;
use super::packed_log::{PackedLog, SpillFile};
use super::receipt_routes::ReceiptRoutes;
use super::{Arrival, StoredCopy, Time, find_rows};
use crate::check::MAX_ROUTED_VIOLATION_COUNT;
use crate::scenario::Settings;

/// The share of its capacity, net of headers and loss, that a contact offers.
pub const OFFERED_SHARE: f64 = 0.85;
/// A packet of 1,500 bytes has 57 bytes of IP, UDP and QUIC headers.
pub const PAYLOAD_SHARE: f64 = 1443.0 / 1500.0;
const INTERVALS_PER_CYCLE: f64 = 100.0;
/// Only the hops of this many observations are unpacked at a time.
const BATCH_OBSERVATION_COUNT: u32 = 1 << 20;
const ARCHIVE_FLAG: u32 = 1 << 31;
const PREFETCH_FLAG: u32 = 1 << 30;
/// The capture time under which custody is summed, so that it counts against every observation.
const CUSTODY_CAPTURED: Time = Time(0);

pub fn get_load_interval_ms(settings: &Settings) -> u32 {
    (settings.cycle_s * 1000.0 / INTERVALS_PER_CYCLE).max(1000.0) as u32
}

/// With a `contact`: the payload bytes that `node` sent on it in the interval that starts at `time`. Without: the change
/// at `time` of the footprint that `node` stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Load {
    pub key: LoadKey,
    pub size_bytes: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LoadKey {
    pub contact: Option<u32>,
    pub node: NodeId,
    pub time: Time,
    /// The start of the interval in which the observations were captured. Zero for custody.
    pub captured: Time,
}

/// The new bytes of an [`Arrival`].
#[derive(Clone, Copy)]
struct LoggedArrival {
    /// With [`ARCHIVE_FLAG`] or [`PREFETCH_FLAG`], according to the class of the transfer.
    flagged_observation: u32,
    start: Time,
    end: Time,
    size_bytes: u32,
}

/// The contact, the sender and the fields of each [`LoggedArrival`]. A size of zero means the whole payload.
#[derive(Default)]
pub(super) struct ArrivalLog(PackedLog<6>);

impl ArrivalLog {
    /// Adds nothing if the receiver already held all of `arrival`.
    pub fn add_arrival(&mut self, arrival: &Arrival, spill_file: &Arc<SpillFile>) {
        let size_bytes = (arrival.range.len() as u32).saturating_sub(arrival.duplicate_bytes);
        let flag = match arrival.class {
            TransferClass::Archive => ARCHIVE_FLAG,
            TransferClass::Requested | TransferClass::Delivery => PREFETCH_FLAG,
            TransferClass::Replication | TransferClass::Spare => 0,
        };
        let [start, end] = [arrival.start_s, arrival.end_s].map(Time::from_seconds);
        // Only a payload's last range can end inside a chunk.
        let is_whole = size_bytes == arrival.range.end && !size_bytes.is_multiple_of(CHUNK_BYTES);
        if size_bytes > 0 {
            let duration_ms = end.0.saturating_sub(start.0);
            let (sender, size_bytes) = (arrival.sender.0.into(), if is_whole { 0 } else { size_bytes });
            let record = [arrival.contact, sender, arrival.observation | flag, end.0, duration_ms, size_bytes];
            self.0.push(record, spill_file);
        }
    }
}

struct Hop {
    logged: LoggedArrival,
    contact: u32,
    sender: NodeId,
    receiver: NodeId,
}

impl Hop {
    fn get_observation(&self) -> u32 {
        self.logged.flagged_observation & !(ARCHIVE_FLAG | PREFETCH_FLAG)
    }

    fn has_flag(&self, flag: u32) -> bool {
        self.logged.flagged_observation & flag != 0
    }
}

/// Returns the hops of `observations`, by observation and time.
fn list_hops(facts: Facts<'_>, recorders: &[NodeRecorder], observations: &Range<u32>) -> Vec<Hop> {
    let mut hops = Vec::new();
    let records = recorders.iter().flat_map(|recorder| recorder.arrival_log.0.iter());
    for [contact, sender, flagged_observation, end_ms, duration_ms, size_bytes] in records {
        let sender = NodeId(sender as u16);
        let receiver = facts.scenario.contacts[contact as usize].get_peer(sender);
        let logged =
            LoggedArrival { flagged_observation, start: Time(end_ms - duration_ms), end: Time(end_ms), size_bytes };
        let hop = Hop { logged, contact, sender, receiver };
        hops.extend(observations.contains(&hop.get_observation()).then_some(hop));
    }
    hops.par_sort_unstable_by_key(|hop| (hop.get_observation(), hop.logged.end, hop.contact, hop.sender));
    for hop in hops.iter_mut().filter(|hop| hop.logged.size_bytes == 0) {
        let row = &facts.scenario.observations[hop.get_observation() as usize];
        hop.logged.size_bytes = facts.settings.scale_size(row.size_bytes);
    }
    hops
}

/// Returns the loads in order.
pub(super) fn compute_loads(facts: Facts<'_>, recorders: &[NodeRecorder]) -> Vec<Load> {
    let holders = list_limited_holders(facts);
    let routes = ReceiptRoutes::compute_all(facts.scenario, facts.availability);
    let interval_ms = get_load_interval_ms(&facts.scenario.settings);
    let (observation_count, mut loads) = (facts.outcomes.len() as u32, Vec::new());
    for first_observation in (0..observation_count).step_by(BATCH_OBSERVATION_COUNT as usize) {
        let batch = first_observation..observation_count.min(first_observation + BATCH_OBSERVATION_COUNT);
        let hops = list_hops(facts, recorders, &batch);
        let add_observation = |mut totals: Totals, observation| {
            let history = ObservationHistory::new(facts, &routes, observation);
            let paths = history.add_hops(&mut totals, find_rows(&hops, observation, Hop::get_observation));
            for (_, node) in find_rows(&holders, observation, |(observation, _)| *observation) {
                history.add_stays(&mut totals, *node, &paths);
            }
            totals
        };
        let parts = batch.into_par_iter().fold(|| Totals { interval_ms, bytes: FxHashMap::default() }, add_observation);
        loads.par_extend(parts.flat_map_iter(|totals| totals.bytes).map(|(key, size_bytes)| Load { key, size_bytes }));
    }
    loads.par_sort_unstable();
    let sum_loads =
        |loads: &[Load]| Load { key: loads[0].key, size_bytes: loads.iter().map(|load| load.size_bytes).sum() };
    loads.chunk_by(|left, right| left.key == right.key).map(sum_loads).filter(|load| load.size_bytes != 0).collect()
}

/// Returns each observation with each node that held it, in order. It leaves out the nodes whose space cannot limit a
/// route, because they could store at once all that they ever held and all that the checker can reserve.
fn list_limited_holders(facts: Facts<'_>) -> Vec<(u32, NodeId)> {
    let scenario = facts.scenario;
    let get_footprint_bytes = |index: u32| get_allocated_bytes(scenario.observations[index as usize].size_bytes);
    let max_footprint_bytes = (0..scenario.observations.len() as u32).map(get_footprint_bytes).max().unwrap_or(0);
    let reservable_bytes = max_footprint_bytes * MAX_ROUTED_VIOLATION_COUNT as u64;
    let mut holders = Vec::new();
    for (node, timeline) in scenario.iter_nodes().zip(facts.timelines) {
        let in_custody = timeline.custody_periods.iter().map(|(observation, _)| *observation);
        let mut held: Vec<_> = timeline.copies.iter().map(|copy| copy.observation).chain(in_custody).collect();
        held.sort();
        held.dedup();
        let held_bytes: u64 = held.iter().copied().map(get_footprint_bytes).sum();
        if held_bytes + reservable_bytes > get_capacity_bytes(scenario.nodes[node.index()].storage_bytes) {
            holders.extend(held.into_iter().map(|observation| (observation, node)));
        }
    }
    holders.par_sort_unstable();
    holders
}

/// A period in which `node` held an observation on the path of a first copy.
struct PathStay {
    node: NodeId,
    period: Range<Time>,
}

/// Decides which transfers and stays of one observation count.
struct ObservationHistory<'a> {
    facts: Facts<'a>,
    observation: u32,
    captured: Time,
    saved: Time,
    /// For each station, with its copies of the observation.
    stations: Vec<(&'a ReceiptRoutes, &'a [StoredCopy])>,
}

impl<'a> ObservationHistory<'a> {
    fn new(facts: Facts<'a>, routes: &'a [ReceiptRoutes], observation: u32) -> Self {
        let find_copies = |routes: &ReceiptRoutes| facts.timelines[routes.station.index()].find_copies(observation);
        Self {
            facts,
            observation,
            captured: Time::from_seconds(facts.scenario.observations[observation as usize].time_s),
            saved: facts.outcomes[observation as usize].saved,
            stations: routes.iter().map(|routes| (routes, find_copies(routes))).collect(),
        }
    }

    fn is_station(&self, node: NodeId) -> bool {
        self.facts.scenario.get_role(node) == Role::Station
    }

    fn find_copies(&self, node: NodeId) -> &[StoredCopy] {
        self.facts.timelines[node.index()].find_copies(self.observation)
    }

    /// Returns when custody at `node` stops counting: at the save, or when a robot or satellite could know of two receipts.
    fn find_custody_end(&self, node: NodeId) -> Time {
        if self.is_station(node) {
            return self.saved;
        }
        let mut earliest = [Time::NEVER; 3];
        for (routes, copies) in &self.stations {
            earliest[2] = copies.first().map_or(Time::NEVER, |copy| routes.find_arrival(copy.stored, node));
            earliest.sort_unstable();
        }
        earliest[1]
    }

    fn iter_needed_periods(&self, node: NodeId) -> impl Iterator<Item = Range<Time>> {
        self.stations.iter().flat_map(move |(routes, copies)| {
            routes.iter_needed_periods(copies, node).chain(routes.iter_erased_periods(copies, node))
        })
    }

    /// Adds those of `hops`, which are in order of time, that count. Returns the stays on the paths of first copies.
    fn add_hops(&self, totals: &mut Totals, hops: &[Hop]) -> Vec<PathStay> {
        let Facts { scenario, settings, .. } = self.facts;
        let size_bytes = settings.scale_size(scenario.observations[self.observation as usize].size_bytes);
        // By relay on a path: the bytes whose arrival is still to be found, and when it last passed them on.
        let mut relays: FxHashMap<NodeId, (u32, Time)> = FxHashMap::default();
        let mut paths = Vec::new();
        for hop in hops.iter().rev() {
            let LoggedArrival { start, end, .. } = hop.logged;
            let is_to_station = self.is_station(hop.receiver);
            // A range is part of a first copy only if the station goes on to hold the whole observation.
            let mut is_on_path = is_to_station && self.find_copies(hop.receiver).iter().any(|copy| copy.removed >= end);
            if let Some((untraced_bytes, forwarded)) = relays.remove(&hop.receiver) {
                is_on_path = true;
                if untraced_bytes > hop.logged.size_bytes {
                    relays.insert(hop.receiver, (untraced_bytes - hop.logged.size_bytes, forwarded));
                } else {
                    let gaps = self.list_gaps(hop.receiver, hops);
                    let periods = subtract_periods(end..forwarded, gaps.iter());
                    paths.extend(periods.into_iter().map(|period| PathStay { node: hop.receiver, period }));
                }
            }
            if is_on_path && !self.is_station(hop.sender) {
                relays.entry(hop.sender).or_insert((size_bytes, end)).0 = size_bytes;
            }
            let unscaled_bytes = f64::from(hop.logged.size_bytes) / settings.payload_scale;
            let load_start = self.compute_load_start(hop, unscaled_bytes);
            let is_custody = (is_to_station && end <= self.saved)
                || (hop.has_flag(ARCHIVE_FLAG) && start < self.find_custody_end(hop.sender));
            let is_needed = || self.iter_needed_periods(hop.receiver).any(|period| period.contains(&start));
            if is_custody {
                totals.add_sent(hop, unscaled_bytes, load_start, CUSTODY_CAPTURED);
            } else if is_to_station || is_on_path || (!hop.has_flag(PREFETCH_FLAG) && is_needed()) {
                totals.add_sent(hop, unscaled_bytes, load_start, self.captured);
            }
        }
        // Every path begins at the origin, to which no hop leads.
        let origin = scenario.observations[self.observation as usize].robot;
        paths.extend(relays.get(&origin).map(|(_, sent)| PathStay { node: origin, period: self.captured..*sent }));
        paths
    }

    /// Returns the periods, in order, from the removal of each copy at `node` until the next of `hops` arrives there.
    fn list_gaps(&self, node: NodeId, hops: &[Hop]) -> Vec<Range<Time>> {
        let find_gap = |copy: &StoredCopy| {
            let next = hops.iter().find(|hop| hop.receiver == node && hop.logged.end > copy.removed)?;
            Some(copy.removed..next.logged.end)
        };
        self.find_copies(node).iter().filter_map(find_gap).collect()
    }

    /// Returns from when the `size_bytes` of `hop` take all that the contact offers, so that the intervals lose exactly
    /// those bytes. Only its real start decides whether it counts.
    fn compute_load_start(&self, hop: &Hop, size_bytes: f64) -> Time {
        let (contact, end) = (&self.facts.scenario.contacts[hop.contact as usize], hop.logged.end);
        let faults = self.facts.availability.iter_link_faults(contact);
        let factors = faults.filter(|(period, factor)| period.contains(&end.to_seconds()) && *factor > 0.0);
        let rate_bps = contact.get_rate_bps(hop.sender) as f64 * factors.map(|(_, factor)| factor).product::<f64>();
        let beam = self.facts.scenario.find_beam(hop.sender, contact.get_peer(hop.sender));
        let rate_bps = beam.map_or(rate_bps, |beam| rate_bps.min(beam.down_bps as f64));
        let duration_ms =
            (8000.0 * size_bytes / (rate_bps * OFFERED_SHARE * PAYLOAD_SHARE * f64::from(1.0 - contact.loss))) as u32;
        Time(end.0.saturating_sub(duration_ms)).max(Time::from_seconds(contact.start_s)).min(end)
    }

    /// Adds the space that the observation took at `node`.
    fn add_stays(&self, totals: &mut Totals, node: NodeId, paths: &[PathStay]) {
        let row = &self.facts.scenario.observations[self.observation as usize];
        let whole = self.find_copies(node).iter().map(|copy| copy.stored..copy.removed);
        let (mut custody, mut others) = (Vec::new(), Vec::new());
        if self.is_station(node) {
            custody.extend(whole.clone());
            others.extend(whole);
        } else {
            let periods = &self.facts.timelines[node.index()].custody_periods;
            custody.extend(find_rows(periods, self.observation, |row| row.0).iter().map(|row| row.1.clone()));
            others.extend(paths.iter().filter(|stay| stay.node == node).map(|stay| stay.period.clone()));
            for needed in self.iter_needed_periods(node) {
                let held = whole.clone().chain(custody.iter().cloned());
                others.extend(held.map(|held| held.start.max(needed.start)..held.end.min(needed.end)));
            }
        }
        let released = self.facts.outcomes[self.observation as usize].released;
        for period in &mut custody {
            period.end = period.end.min(if node == row.robot { released } else { self.find_custody_end(node) });
        }
        totals.add_stored(node, get_allocated_bytes(row.size_bytes) as i64, custody, others, self.captured);
    }
}

struct Totals {
    interval_ms: u32,
    bytes: FxHashMap<LoadKey, i64>,
}

impl Totals {
    fn round_down(&self, time: Time) -> Time {
        Time(time.0 / self.interval_ms * self.interval_ms)
    }

    /// Adds `footprint_bytes` once to each interval that a period touches, as custody if one of `custody` does.
    fn add_stored(
        &mut self,
        node: NodeId,
        footprint_bytes: i64,
        mut custody: Vec<Range<Time>>,
        mut others: Vec<Range<Time>>,
        captured: Time,
    ) {
        others.extend_from_slice(&custody);
        self.add_union(node, footprint_bytes, &mut others, captured);
        self.add_union(node, -footprint_bytes, &mut custody, captured);
        self.add_union(node, footprint_bytes, &mut custody, CUSTODY_CAPTURED);
    }

    fn add_union(&mut self, node: NodeId, size_bytes: i64, periods: &mut Vec<Range<Time>>, captured: Time) {
        periods.retain(|period| !period.is_empty());
        periods.sort_unstable_by_key(|period| period.start);
        let key = LoadKey { contact: None, node, time: Time(0), captured: self.round_down(captured) };
        let mut periods = periods.iter().peekable();
        while let Some(first) = periods.next() {
            let mut end = first.end;
            while let Some(next) = periods.next_if(|next| self.round_down(next.start) <= end) {
                end = end.max(next.end);
            }
            *self.bytes.entry(LoadKey { time: self.round_down(first.start), ..key }).or_default() += size_bytes;
            if end != Time::NEVER {
                let time = Time(self.round_down(end).0 + self.interval_ms);
                *self.bytes.entry(LoadKey { time, ..key }).or_default() -= size_bytes;
            }
        }
    }

    /// Spreads `size_bytes` evenly from `start` to the end of `hop`.
    fn add_sent(&mut self, hop: &Hop, size_bytes: f64, start: Time, captured: Time) {
        let end = hop.logged.end;
        let mut key = LoadKey {
            contact: Some(hop.contact),
            node: hop.sender,
            time: self.round_down(start),
            captured: self.round_down(captured),
        };
        while key.time <= end {
            let overlap_ms = (key.time.0 + self.interval_ms).min(end.0 + 1) - key.time.0.max(start.0);
            *self.bytes.entry(key).or_default() +=
                (size_bytes * f64::from(overlap_ms) / f64::from(end.0 + 1 - start.0)).round() as i64;
            key.time.0 += self.interval_ms;
        }
    }
}
