//! The link and store capacity that a run spent on what the promises need, for rule B of promise 5.
//!
//! Two things count: unsaved observations in custody, and each hop on the path by which a station got an observation
//! that it lacked. Prefetch, spare copies that led nowhere, and duplicates do not. Bytes are summed per *interval* of a
//! hundredth of a cycle.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::storage::get_allocated_bytes;
use cairn_model::transfer::TransferClass;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::facts::Facts;
use super::history::NodeRecorder;
use super::{Arrival, Time};
use crate::scenario::Settings;

const INTERVALS_PER_CYCLE: f64 = 100.0;
const ARCHIVE_FLAG: u32 = 1 << 31;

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
    /// The start of the interval in which the observations were saved. Zero for unsaved custody.
    pub saved: Time,
}

/// The new bytes of an [`Arrival`], in 12 bytes.
#[derive(Clone, Copy)]
pub(super) struct LoggedArrival {
    /// With [`ARCHIVE_FLAG`] if it was sent in the archive class.
    flagged_observation: u32,
    end: Time,
    size_bytes: u32,
}

impl LoggedArrival {
    /// Returns `None` if the receiver already held all of `arrival`.
    pub fn new(arrival: &Arrival) -> Option<Self> {
        let size_bytes = (arrival.range.len() as u32).saturating_sub(arrival.duplicate_bytes);
        let flag = if arrival.class == TransferClass::Archive { ARCHIVE_FLAG } else { 0 };
        let end = Time::from_seconds(arrival.end_s);
        (size_bytes > 0).then_some(Self { flagged_observation: arrival.observation | flag, end, size_bytes })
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
        self.logged.flagged_observation & !ARCHIVE_FLAG
    }
}

/// Takes the logged arrivals out of `recorders`, and returns the loads in order.
pub(super) fn compute_loads(facts: Facts<'_>, recorders: &mut [NodeRecorder]) -> Vec<Load> {
    let mut hops = Vec::new();
    for ((contact, sender), log) in recorders.iter_mut().flat_map(|recorder| recorder.arrival_logs.drain()) {
        let receiver = facts.scenario.contacts[contact as usize].get_peer(sender);
        hops.extend(log.into_iter().map(|logged| Hop { logged, contact, sender, receiver }));
    }
    hops.par_sort_unstable_by_key(|hop| (hop.get_observation(), hop.logged.end, hop.contact, hop.sender));
    let create_totals =
        || Totals { facts, interval_ms: get_load_interval_ms(&facts.scenario.settings), bytes: FxHashMap::default() };
    let by_observation = hops.par_chunk_by(|left, right| left.get_observation() == right.get_observation());
    let mut parts: Vec<_> = by_observation
        .fold(create_totals, |mut totals, hops| {
            totals.add_hops(hops);
            totals
        })
        .collect();
    parts.push(create_totals());
    parts.last_mut().expect("one was just added").add_custody();
    let entries = parts.into_iter().flat_map(|totals| totals.bytes);
    let mut loads: Vec<_> = entries.map(|(key, size_bytes)| Load { key, size_bytes }).collect();
    loads.par_sort_unstable();
    let sum_loads =
        |loads: &[Load]| Load { key: loads[0].key, size_bytes: loads.iter().map(|load| load.size_bytes).sum() };
    loads.chunk_by(|left, right| left.key == right.key).map(sum_loads).filter(|load| load.size_bytes != 0).collect()
}

struct Totals<'a> {
    facts: Facts<'a>,
    interval_ms: u32,
    bytes: FxHashMap<LoadKey, i64>,
}

impl Totals<'_> {
    fn round_down(&self, time: Time) -> Time {
        if time == Time::NEVER { time } else { Time(time.0 / self.interval_ms * self.interval_ms) }
    }

    /// Returns when `node` may stop keeping `observation` in custody. An origin must wait for the receipts.
    fn get_custody_end(&self, node: NodeId, observation: u32) -> Time {
        let outcome = &self.facts.outcomes[observation as usize];
        if self.facts.scenario.observations[observation as usize].robot == node {
            outcome.released
        } else {
            outcome.saved
        }
    }

    fn add_custody(&mut self) {
        for (node, timeline) in self.facts.scenario.iter_nodes().zip(self.facts.timelines) {
            for (observation, period) in &timeline.custody_periods {
                let end = period.end.min(self.get_custody_end(node, *observation));
                self.add_stored(node, *observation, period.start..end, Time(0));
            }
        }
    }

    /// `hops` are all those of one observation, by time.
    fn add_hops(&mut self, hops: &[Hop]) {
        let (scenario, observation) = (self.facts.scenario, hops[0].get_observation());
        let saved = self.facts.outcomes[observation as usize].saved;
        let size_bytes = self.facts.settings.scale_size(scenario.observations[observation as usize].size_bytes);
        // By relay on a path: the bytes whose arrival is still to be found, and when it last passed them on.
        let mut relays: FxHashMap<NodeId, (u32, Time)> = FxHashMap::default();
        for hop in hops.iter().rev() {
            let is_archive = hop.logged.flagged_observation & ARCHIVE_FLAG != 0;
            let is_to_station = scenario.get_role(hop.receiver) == Role::Station;
            let is_custody = hop.logged.end <= saved && (is_archive || is_to_station);
            // A range is part of a first copy only if the station goes on to hold the whole observation.
            let mut is_on_path = is_to_station && {
                let copies = self.facts.timelines[hop.receiver.index()].find_copies(observation);
                copies.iter().any(|copy| copy.removed >= hop.logged.end)
            };
            if let Some((untraced_bytes, forwarded)) = relays.remove(&hop.receiver) {
                is_on_path = true;
                if untraced_bytes > hop.logged.size_bytes {
                    relays.insert(hop.receiver, (untraced_bytes - hop.logged.size_bytes, forwarded));
                } else {
                    // `add_custody` has counted the time until the observation was saved.
                    let start = if is_custody { saved } else { hop.logged.end };
                    self.add_stored(hop.receiver, observation, start..forwarded, saved);
                }
            }
            if is_custody || is_on_path {
                self.add_sent(hop, if is_custody { Time(0) } else { saved });
            }
            if is_on_path && scenario.get_role(hop.sender) != Role::Station {
                relays.entry(hop.sender).or_insert((size_bytes, hop.logged.end)).0 = size_bytes;
            }
        }
        for station in scenario.iter_role(Role::Station) {
            for copy in self.facts.timelines[station.index()].find_copies(observation) {
                self.add_stored(station, observation, copy.stored..copy.removed.min(saved), Time(0));
                self.add_stored(station, observation, copy.stored.max(saved)..copy.removed, saved);
            }
        }
    }

    fn add_stored(&mut self, node: NodeId, observation: u32, period: Range<Time>, saved: Time) {
        if period.is_empty() {
            return;
        }
        let footprint_bytes =
            get_allocated_bytes(self.facts.scenario.observations[observation as usize].size_bytes) as i64;
        let key = LoadKey { contact: None, node, time: self.round_down(period.start), saved: self.round_down(saved) };
        *self.bytes.entry(key).or_default() += footprint_bytes;
        if period.end != Time::NEVER {
            let time = Time(self.round_down(period.end).0 + self.interval_ms);
            *self.bytes.entry(LoadKey { time, ..key }).or_default() -= footprint_bytes;
        }
    }

    /// Spreads the bytes of `hop` over the time that they took at the link's rate.
    fn add_sent(&mut self, hop: &Hop, saved: Time) {
        let Facts { scenario, settings, availability, .. } = self.facts;
        let (contact, end) = (&scenario.contacts[hop.contact as usize], hop.logged.end);
        let size_bytes = f64::from(hop.logged.size_bytes) / settings.payload_scale;
        let factors = availability.iter_link_faults(contact).filter(|(period, _)| period.contains(&end.to_seconds()));
        let rate_factor: f64 = factors.map(|(_, factor)| factor).filter(|factor| *factor > 0.0).product();
        let duration_ms = 8000.0 * size_bytes / (contact.get_rate_bps(hop.sender) as f64 * rate_factor);
        let start_ms = end.0.saturating_sub(duration_ms as u32).max(Time::from_seconds(contact.start_s).0).min(end.0);
        let mut key = LoadKey {
            contact: Some(hop.contact),
            node: hop.sender,
            time: self.round_down(Time(start_ms)),
            saved: self.round_down(saved),
        };
        while key.time <= end {
            let overlap_ms = (key.time.0 + self.interval_ms).min(end.0 + 1) - key.time.0.max(start_ms);
            *self.bytes.entry(key).or_default() +=
                (size_bytes * f64::from(overlap_ms) / f64::from(end.0 + 1 - start_ms)).round() as i64;
            key.time.0 += self.interval_ms;
        }
    }
}
