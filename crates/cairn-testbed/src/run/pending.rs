//! Lists what a sender certainly has to send, whatever its planner says.

use std::ops::Range;

use cairn_core::config::Policy;
use cairn_model::fleet::{NodeId, Role};
use rustc_hash::FxHashMap;

use super::facts::Facts;
use super::{StoredCopy, Time};
use crate::scenario::{Fault, FaultKind};

/// An observation is certainly worth delivering while it has this share of the value of a fresh one of importance 1.
const MIN_VALUE_SHARE: f64 = 0.1;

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
    /// By robot: the area and period of each intent.
    intents: FxHashMap<NodeId, Vec<(usize, Range<f64>)>>,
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
        let mut intents = FxHashMap::<_, Vec<_>>::default();
        for visit in scenario.visits.iter().filter(|_| facts.settings.policy.parse() != Ok(Policy::ArchiveOnly)) {
            // A download budget may exclude any observation, so only the sender's own account applies to such a robot.
            if scenario.nodes[visit.robot.index()].download_bytes_per_day.is_some() {
                continue;
            }
            let Some(period) = facts.find_intent_period(visit) else { continue };
            intents.entry(visit.robot).or_default().push((visit.area, period));
        }
        Self { facts, left_origin, left_satellite, intents }
    }

    /// Lists a robot's observations until it first sends them, or a satellite's custody until any satellite first
    /// sends it to a station.
    pub fn list_unsent(&self, sender: NodeId) -> Vec<Pending> {
        let is_robot = self.facts.scenario.get_role(sender) == Role::Robot;
        let first_sent = if is_robot { &self.left_origin } else { &self.left_satellite };
        let copies = self.facts.timelines[sender.index()].custody_copies.iter();
        collect_pending(copies.map(|copy| (copy, copy.stored..first_sent[copy.observation as usize])))
    }

    /// Lists what one station stored before `horizon_s` and another lacks, if the sender was the first station to
    /// store it, or no other delivers it within a cycle.
    pub fn list_unreplicated(&self, sender: NodeId, receiver: NodeId, horizon_s: f64) -> Vec<Pending> {
        let (timelines, settings) = (self.facts.timelines, &self.facts.scenario.settings);
        let copies = timelines[sender.index()].copies.iter().filter(|copy| copy.stored < Time::from_seconds(horizon_s));
        collect_pending(copies.filter_map(|copy| {
            let received = timelines[receiver.index()].find_first_stored(copy.observation);
            let missing_s = received.to_seconds().min(settings.duration_s) - copy.stored.to_seconds();
            (self.facts.is_first_archived(copy) || missing_s > settings.cycle_s)
                .then_some((copy, copy.stored..received))
        }))
    }

    /// Lists what `sender` holds in `period_s` that covers a cell of an area for which `robot` has declared an intent,
    /// if the robot has never had an observation of that kind there.
    pub fn list_undelivered(&self, sender: NodeId, robot: NodeId, period_s: Range<f64>) -> Vec<Pending> {
        let (Facts { scenario, timelines, .. }, mut entries) = (self.facts, Vec::new());
        // An old manifest may lack an observation's kind, and a retraction may cover any observation of its robot.
        let faults = scenario.faults.iter().filter(|fault| {
            matches!(fault.kind, FaultKind::OldManifest | FaultKind::Retract { .. }) && fault.overlaps_period(&period_s)
        });
        let (old_manifests, retractions): (Vec<&Fault>, Vec<&Fault>) =
            faults.partition(|fault| fault.kind == FaultKind::OldManifest);
        if old_manifests.iter().any(|fault| fault.node == sender || fault.node == robot) {
            return Vec::new();
        }
        let (kinds, intents) = (&scenario.settings.model.kinds, self.intents.get(&robot).into_iter().flatten());
        for (area, intent_s) in intents.filter(|(_, other)| other.start < period_s.end && period_s.start < other.end) {
            let coverage = &self.facts.coverages[*area];
            let rows = coverage.iter_observations().map(|(index, observation, cells)| {
                let first_slot = usize::from(observation.kind.0) * coverage.cell_count;
                (index, observation, cells.iter().map(move |cell| first_slot + *cell as usize))
            });
            let rows = rows.take_while(|(_, observation, _)| observation.time_s <= period_s.end);
            let mut is_known = vec![false; kinds.len() * coverage.cell_count];
            for (index, _, slots) in rows.clone() {
                if timelines[robot.index()].find_first_stored(index).to_seconds() <= period_s.end {
                    slots.for_each(|slot| is_known[slot] = true);
                }
            }
            for (index, observation, mut slots) in rows {
                let kind = &kinds[usize::from(observation.kind.0)];
                if slots.any(|slot| !is_known[slot])
                    && retractions.iter().all(|fault| fault.node != observation.robot)
                    && kind.compute_value(observation.importance.into(), intent_s.end - observation.time_s)
                        > kind.weight * MIN_VALUE_SHARE
                {
                    let period = Time::from_seconds(intent_s.start)..Time::from_seconds(intent_s.end);
                    entries
                        .extend(timelines[sender.index()].find_copies(index).iter().map(|copy| (copy, period.clone())));
                }
            }
        }
        collect_pending(entries.into_iter())
    }
}

/// `copies` yields each copy with the period in which it has to be sent if it is held.
fn collect_pending<'a>(copies: impl Iterator<Item = (&'a StoredCopy, Range<Time>)>) -> Vec<Pending> {
    let to_entry = |(copy, period): (&StoredCopy, Range<Time>)| {
        let (from, until) = (period.start.max(copy.stored), period.end.min(copy.removed));
        Pending { observation: copy.observation, from, until, latest_until: until }
    };
    let mut entries: Vec<_> = copies.map(to_entry).filter(|entry| entry.from < entry.until).collect();
    entries.sort_by_key(|entry| entry.from);
    for index in 1..entries.len() {
        entries[index].latest_until = entries[index].until.max(entries[index - 1].latest_until);
    }
    entries
}
