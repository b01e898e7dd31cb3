//! Replays the store events of one node, with the scenario's disk faults, into what it held and when.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use roaring::RoaringBitmap;

use super::gauge::Gauge;
use super::history::{EventKind, NodeRecorder, StoreEvent};
use super::{CopyState, PutStatus, RunSettings, StoredCopy, Time, find_rows};
use crate::scenario::{Fault, FaultKind, Scenario};

pub(super) struct Timeline {
    /// Sorted by observation, then time.
    pub copies: Vec<StoredCopy>,
    /// The copies that were stored in the custody class. Empty on a station, where all are.
    pub custody_copies: Vec<StoredCopy>,
    /// Each observation that was in custody, whole or in part, and when. Empty on a station.
    pub custody_periods: Vec<(u32, Range<Time>)>,
    /// On a satellite: each observation that was incomplete, and when. It then takes the space of the whole one.
    pub partial_periods: Vec<(u32, Range<Time>)>,
    /// On a station: when it stored a range that left an observation incomplete. Sorted like `copies`.
    pub range_times: Vec<(u32, Time)>,
    /// The first time at which each observation was forwarded.
    pub forwardings: Vec<(u32, Time)>,
    /// When the node released or deleted an observation of its own.
    pub releases: Vec<(u32, Time)>,
    /// The scaled footprint of what an incoming payload need not displace: the custody class, and a robot's cache.
    pub occupancy: Gauge,
}

impl Timeline {
    /// Takes the events out of `recorder`.
    pub fn replay(scenario: &Scenario, settings: &RunSettings, recorder: &mut NodeRecorder) -> Self {
        let (node, mut events) = (recorder.node, recorder.take_events());
        add_unreported_puts(scenario, recorder, &events);
        events.extend(recorder.take_events());
        events.sort_by_key(|event| u64::from(event.observation()) << 32 | u64::from(event.time.0));
        let mut faults: Vec<_> = scenario.faults.iter().filter(|fault| fault.node == node).collect();
        faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        let (role, end) = (scenario.get_role(node), Time::from_seconds(scenario.settings.duration_s));
        let mut replay = Replay {
            scenario,
            settings,
            node,
            role,
            end,
            faults,
            final_contents: recorder.final_contents.as_ref(),
            copies: Vec::new(),
            custody_copies: Vec::new(),
            forwardings: Vec::new(),
            releases: Vec::new(),
            custody_periods: Vec::new(),
            partial_periods: Vec::new(),
        };
        for events in events.chunk_by(|left, right| left.observation() == right.observation()) {
            replay.replay_observation(events);
            replay.add_partial_periods(events);
        }
        let occupancy = replay.compute_occupancy();
        let Replay { mut copies, custody_copies, custody_periods, forwardings, releases, partial_periods, .. } = replay;
        let partial_periods = if role == Role::Satellite { partial_periods } else { Vec::new() };
        copies.shrink_to_fit();
        let ranges = events.iter().filter(|event| role == Role::Station && event.kind() == EventKind::MovedToCustody);
        let range_times = ranges.map(|event| (event.observation(), event.time)).collect();
        Self { copies, custody_copies, custody_periods, partial_periods, range_times, forwardings, releases, occupancy }
    }

    pub fn find_first_stored(&self, observation: u32) -> Time {
        self.find_copies(observation).first().map_or(Time::NEVER, |copy| copy.stored)
    }

    pub fn find_copies(&self, observation: u32) -> &[StoredCopy] {
        find_rows(&self.copies, observation, |copy| copy.observation)
    }
}

/// An accepted put must be in the origin's store, whether or not the node reported storing it.
fn add_unreported_puts(scenario: &Scenario, recorder: &mut NodeRecorder, events: &[StoreEvent]) {
    let accepted = recorder.puts.iter().filter(|(_, status)| *status == PutStatus::Accepted);
    let mut unreported: RoaringBitmap = accepted.map(|(observation, _)| *observation).collect();
    for event in events.iter().filter(|event| event.kind() == EventKind::StoredInCustody) {
        unreported.remove(event.observation());
    }
    for observation in unreported {
        let time_s = scenario.observations[observation as usize].time_s;
        recorder.record_stored(time_s, observation, true, StorageClass::Custody);
    }
}

struct Replay<'a> {
    scenario: &'a Scenario,
    settings: &'a RunSettings,
    node: NodeId,
    role: Role,
    end: Time,
    /// By start time.
    faults: Vec<&'a Fault>,
    final_contents: Option<&'a RoaringBitmap>,
    copies: Vec<StoredCopy>,
    custody_copies: Vec<StoredCopy>,
    forwardings: Vec<(u32, Time)>,
    releases: Vec<(u32, Time)>,
    custody_periods: Vec<(u32, Range<Time>)>,
    /// When a cached payload was incomplete. It then takes the space of the whole one.
    partial_periods: Vec<(u32, Range<Time>)>,
}

impl Replay<'_> {
    fn replay_observation(&mut self, events: &[StoreEvent]) {
        let observation = events[0].observation();
        let is_origin = self.role == Role::Robot && self.scenario.observations[observation as usize].robot == self.node;
        // The events that began the current copy and the current period of custody.
        let (mut stored, mut custody): (Option<StoreEvent>, Option<StoreEvent>) = (None, None);
        for event in events {
            if let Some(begin) = stored.take_if(|begin| self.find_erasure(begin.time) < event.time) {
                self.add_copy(begin, self.find_erasure(begin.time), CopyState::Lost);
            }
            let kind = event.kind();
            let ends_custody = matches!(kind, EventKind::MovedToCache | EventKind::Deleted | EventKind::Lost);
            if let Some(begin) = custody.take_if(|begin| ends_custody || self.find_erasure(begin.time) < event.time) {
                self.add_custody_period(begin, event.time);
            }
            if is_origin && stored.is_some() && matches!(kind, EventKind::MovedToCache | EventKind::Deleted) {
                self.releases.push((observation, event.time));
            }
            match (kind, stored) {
                (EventKind::StoredInCustody | EventKind::StoredInCache, None) => stored = Some(*event),
                (EventKind::Deleted | EventKind::Lost, Some(begin)) => {
                    let state = if kind == EventKind::Lost { CopyState::Lost } else { CopyState::Deleted };
                    self.add_copy(begin, event.time, state);
                    stored = None;
                }
                _ => {}
            }
            if matches!(kind, EventKind::StoredInCustody | EventKind::MovedToCustody) {
                custody.get_or_insert(*event);
            }
        }
        let rollback = self.faults.iter().copied().rfind(|fault| matches!(fault.kind, FaultKind::Rollback { .. }));
        let is_erased_earlier = |begin: &mut StoreEvent| {
            rollback.is_some_and(|rollback| self.find_erasure(begin.time) < Time::from_seconds(rollback.start_s))
        };
        if let Some(begin) = stored.take_if(is_erased_earlier) {
            self.add_copy(begin, self.find_erasure(begin.time), CopyState::Lost);
        }
        if let Some(begin) = stored {
            self.add_last_copy(begin);
        } else if let Some(rollback) = rollback
            && self.final_contents.is_some_and(|contents| contents.contains(observation))
        {
            // The rollback restored a copy that had been removed, and no event says so.
            let (node, stored) = (self.node, Time::from_seconds(rollback.start_s));
            self.copies.push(StoredCopy { observation, node, stored, removed: Time::NEVER, state: CopyState::Intact });
        }
        if let Some(begin) = custody {
            self.add_custody_period(begin, self.end);
        }
        let forwarding = events.iter().find(|event| event.kind() == EventKind::Forwarded);
        self.forwardings.extend(forwarding.map(|event| (observation, event.time)));
    }

    fn add_partial_periods(&mut self, events: &[StoreEvent]) {
        use EventKind::*;
        let is_end = |event: &StoreEvent| matches!(event.kind(), StoredInCustody | StoredInCache | Deleted | Lost);
        for events in events.split_inclusive(is_end) {
            // A satellite's range enters the cache when a station has confirmed it.
            let is_confirmed_range = |event: &StoreEvent| {
                let is_whole = |copy: &StoredCopy| (copy.stored..=copy.removed).contains(&event.time);
                let mut copies = self.copies.iter().rev().take_while(|copy| copy.observation == event.observation());
                self.role == Role::Satellite && event.kind() == MovedToCache && !copies.any(is_whole)
            };
            if let Some(begin) = events.iter().find(|event| event.kind() == CachedInPart || is_confirmed_range(event)) {
                let end = events.last().filter(|event| is_end(event)).map_or(self.end, |event| event.time);
                self.partial_periods.push((begin.observation(), begin.time..end.min(self.find_erasure(begin.time))));
            }
        }
    }

    /// Returns the start of the first wipe or rollback that erases a write made at `time`.
    fn find_erasure(&self, time: Time) -> Time {
        // `time` is rounded to milliseconds, so a write that lands during the crash may seem to follow it.
        let erasure =
            self.faults.iter().find(|fault| fault.erases_writes() && fault.can_destroy(time.to_seconds(), 0.0005));
        erasure.map_or(Time::NEVER, |fault| Time::from_seconds(fault.start_s))
    }

    /// Adds a copy that no event ended. The store's final contents decide its state.
    fn add_last_copy(&mut self, begin: StoreEvent) {
        let erased = self.find_erasure(begin.time);
        match self.final_contents.map(|contents| contents.contains(begin.observation())) {
            Some(true) => self.add_copy(begin, Time::NEVER, CopyState::Intact),
            _ if erased <= self.end => self.add_copy(begin, erased, CopyState::Lost),
            None => self.add_copy(begin, Time::NEVER, CopyState::Unread),
            Some(false) => {
                let (stored_s, tolerance_s) = (begin.time.to_seconds(), self.settings.get_tolerance_s());
                let causes = self.faults.iter().filter(|fault| fault.can_destroy(stored_s, tolerance_s));
                let removed = causes.map(|fault| Time::from_seconds(fault.start_s)).rfind(|time| *time <= self.end);
                self.add_copy(begin, removed.unwrap_or(self.end).max(begin.time), CopyState::Lost);
            }
        }
    }

    fn add_copy(&mut self, begin: StoreEvent, removed: Time, state: CopyState) {
        let copy = StoredCopy { observation: begin.observation(), node: self.node, stored: begin.time, removed, state };
        self.copies.push(copy);
        if begin.kind() == EventKind::StoredInCustody && self.role != Role::Station {
            self.custody_copies.push(copy);
        }
    }

    fn add_custody_period(&mut self, begin: StoreEvent, until: Time) {
        if self.role != Role::Station {
            self.custody_periods.push((begin.observation(), begin.time..until.min(self.find_erasure(begin.time))));
        }
    }

    fn compute_occupancy(&self) -> Gauge {
        let (copies, other_periods) = if self.role == Role::Satellite {
            (&[][..], &self.custody_periods[..])
        } else {
            (&self.copies[..], &self.partial_periods[..])
        };
        let periods = copies.iter().map(|copy| (copy.observation, copy.stored..copy.removed));
        let footprints = periods.chain(other_periods.iter().cloned()).map(|(observation, period)| {
            let size_bytes = self.scenario.observations[observation as usize].size_bytes;
            (get_allocated_bytes(self.settings.scale_size(size_bytes)), period)
        });
        let mut occupancy = Gauge::new(self.end, footprints);
        // A rollback restores payloads that had been deleted, and no event says so.
        for fault in &self.faults {
            let FaultKind::Rollback { age_s } = fault.kind else { continue };
            let snapshot_s = fault.start_s - age_s;
            occupancy.add_bytes_from(fault.start_s, occupancy.get_peak_bytes(snapshot_s..snapshot_s));
        }
        occupancy
    }
}
