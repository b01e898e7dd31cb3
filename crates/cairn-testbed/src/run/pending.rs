//! Lists what a sender certainly has to send, whatever its planner says.

mod delivery;

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};

pub(super) use self::delivery::DeliveryLists;
use super::facts::Facts;
use super::{CopyState, StoredCopy, Time, find_rows};
use crate::scenario::FaultKind;

/// A period in which an observation has to be sent. Lists are sorted by `from`.
pub(super) struct Pending {
    pub observation: u32,
    pub from: Time,
    pub until: Time,
    /// The latest `until` among this and the earlier entries of its list.
    pub latest_until: Time,
}

pub(super) struct PendingLists<'a> {
    facts: Facts<'a>,
    /// By observation: when its origin first sent it, and when a satellite first sent it to a station.
    left_origin: Vec<Time>,
    left_satellite: Vec<Time>,
}

impl<'a> PendingLists<'a> {
    pub fn new(facts: Facts<'a>) -> Self {
        let scenario = facts.scenario;
        let (mut left_origin, mut left_satellite) = (facts.first_archived.to_vec(), facts.first_archived.to_vec());
        for (node, timeline) in scenario.iter_nodes().zip(facts.timelines) {
            let times = if scenario.get_role(node) == Role::Robot { &mut left_origin } else { &mut left_satellite };
            for (observation, time) in &timeline.forwardings {
                times[*observation as usize] = times[*observation as usize].min(*time);
            }
        }
        Self { facts, left_origin, left_satellite }
    }

    /// Lists a robot's observations until it first sends them, or a satellite's custody until any satellite first
    /// sends it to a station.
    pub fn list_unsent(&self, sender: NodeId) -> Vec<Pending> {
        let is_robot = self.facts.scenario.get_role(sender) == Role::Robot;
        let first_sent = if is_robot { &self.left_origin } else { &self.left_satellite };
        let copies = self.facts.timelines[sender.index()].custody_copies.iter();
        collect_pending(self.facts, copies.map(|copy| (copy, copy.stored..first_sent[copy.observation as usize])))
    }

    /// Lists what one station stored before `horizon_s` and another lacks, if the sender was the first station to
    /// store it, or no other delivers it within a cycle. In the second case, each range that arrives starts a new period:
    /// a station leaves a replica to one that is sending it.
    pub fn list_unreplicated(&self, sender: NodeId, receiver: NodeId, horizon_s: f64) -> Vec<Pending> {
        let (timelines, settings) = (self.facts.timelines, &self.facts.scenario.settings);
        let copies = timelines[sender.index()].copies.iter().filter(|copy| copy.stored < Time::from_seconds(horizon_s));
        collect_pending(
            self.facts,
            copies.flat_map(|copy| {
                let received = timelines[receiver.index()].find_first_stored(copy.observation);
                let missing_s = received.to_seconds().min(settings.duration_s) - copy.stored.to_seconds();
                let is_first = self.facts.is_first_archived(copy);
                let ranges = find_rows(&timelines[receiver.index()].range_times, copy.observation, |row| row.0);
                let range_times = ranges.iter().map(|row| row.1);
                let restarts = range_times.filter(move |time| !is_first && (copy.stored..received).contains(time));
                let periods = [copy.stored].into_iter().chain(restarts.clone()).zip(restarts.chain([received]));
                let is_pending = is_first || missing_s > settings.cycle_s;
                periods.filter(move |_| is_pending).map(move |(from, until)| (copy, from..until))
            }),
        )
    }
}

/// Returns until when `copy` was certainly intact. Corruption is only detected later, by a read.
fn find_intact_until(facts: Facts<'_>, copy: &StoredCopy) -> Time {
    let faults = if copy.state == CopyState::Lost { facts.availability.get_faults(copy.node) } else { &[] };
    let corruptions = faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Corrupt { .. }));
    let times = corruptions.map(|fault| Time::from_seconds(fault.start_s));
    times.filter(|time| *time >= copy.stored).fold(copy.removed, Time::min)
}

/// `copies` yields each copy with the period in which it has to be sent if it is held.
fn collect_pending<'a>(facts: Facts<'_>, copies: impl Iterator<Item = (&'a StoredCopy, Range<Time>)>) -> Vec<Pending> {
    let to_entry = |(copy, period): (&StoredCopy, Range<Time>)| {
        let (from, until) = (period.start.max(copy.stored), period.end.min(find_intact_until(facts, copy)));
        Pending { observation: copy.observation, from, until, latest_until: until }
    };
    let mut entries: Vec<_> = copies.map(to_entry).filter(|entry| entry.from < entry.until).collect();
    entries.sort_by_key(|entry| entry.from);
    for index in 1..entries.len() {
        entries[index].latest_until = entries[index].until.max(entries[index - 1].latest_until);
    }
    entries
}
