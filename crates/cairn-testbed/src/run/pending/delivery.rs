//! Lists what a sender certainly has to send for the areas that robots have declared.

use std::ops::Range;

use cairn_core::config::Policy;
use cairn_model::fleet::{NodeId, Role};

use super::{Pending, collect_pending};
use crate::check::FIRST_PAYLOAD_LIMIT_S;
use crate::run::downloads::SpareBudgets;
use crate::run::facts::Facts;
use crate::run::{LinkRow, StoredCopy, Time};
use crate::scenario::{ContactRow, Fault, FaultKind};

/// An observation is certainly worth delivering while it has this share of the value of a fresh one of importance 1.
const MIN_VALUE_SHARE: f64 = 0.1;

struct Intent {
    robot: NodeId,
    area: usize,
    period_s: Range<f64>,
}

pub struct DeliveryLists<'a> {
    facts: Facts<'a>,
    budgets: SpareBudgets,
    /// Both by node index.
    intents: Vec<Vec<Intent>>,
    contacts: Vec<Vec<&'a ContactRow>>,
}

impl<'a> DeliveryLists<'a> {
    pub(in crate::run) fn new<'l>(facts: Facts<'a>, links: impl Iterator<Item = &'l LinkRow>) -> Self {
        let scenario = facts.scenario;
        let mut intents: Vec<_> = scenario.iter_nodes().map(|_| Vec::new()).collect();
        for visit in scenario.visits.iter().filter(|_| facts.settings.policy.parse() != Ok(Policy::ArchiveOnly)) {
            let to_intent = |period_s| Intent { robot: visit.robot, area: visit.area, period_s };
            intents[visit.robot.index()].extend(facts.find_intent_period(visit).map(to_intent));
        }
        let mut contacts = vec![Vec::new(); scenario.nodes.len()];
        for contact in &scenario.contacts {
            [contact.node_a, contact.node_b].iter().for_each(|node| contacts[node.index()].push(contact));
        }
        Self { facts, budgets: SpareBudgets::new(scenario, links), intents, contacts }
    }

    /// Lists what `sender` holds in `period_s` of the areas that `robot` has declared.
    pub(in crate::run) fn list_undelivered(&self, sender: NodeId, robot: NodeId, period_s: Range<f64>) -> Vec<Pending> {
        // Among robots, each payload has one sender, so another robot in range may be the one.
        let is_robot = |node: &NodeId| self.facts.scenario.get_role(*node) == Role::Robot;
        let contacts = if is_robot(&sender) { &self.contacts[robot.index()][..] } else { &[] };
        let concurrent = contacts.iter().filter(|row| row.start_s < period_s.end && period_s.start < row.end_s);
        let others: Vec<_> =
            concurrent.map(|row| row.get_peer(robot)).filter(|peer| is_robot(peer) && *peer != sender).collect();
        let intents = self.intents[robot.index()].iter();
        let entries = intents.flat_map(|intent| self.list_needed(sender, intent, &others, &period_s));
        collect_pending(self.facts, entries)
    }

    /// Lists what `station` has to load onto the satellite of `contact` before `horizon_s`: what a robot needs of a declared
    /// area, if the station knows of the intent, and only this satellite's sweep can bring it.
    pub(in crate::run) fn list_unloaded(&self, station: NodeId, contact: &ContactRow, horizon_s: f64) -> Vec<Pending> {
        let (scenario, satellite) = (self.facts.scenario, contact.get_peer(station));
        let is_next_station_contact = |other: &&&ContactRow| {
            other.start_s > contact.start_s && scenario.get_role(other.get_peer(satellite)) == Role::Station
        };
        let next_station_contact = self.contacts[satellite.index()].iter().find(is_next_station_contact);
        let sweep_end_s = next_station_contact.map_or(f64::INFINITY, |next| next.start_s);
        let sweep_end_s = sweep_end_s.min(contact.start_s + scenario.settings.cycle_s);
        let mut entries = Vec::new();
        for intent in self.intents.iter().flatten().filter(|intent| intent.period_s.contains(&contact.start_s)) {
            let passes = self.contacts[intent.robot.index()].iter();
            let passes = passes.filter(|pass| contact.start_s < pass.end_s && pass.start_s < intent.period_s.end);
            let is_in_sweep = passes.clone().any(|pass| {
                let is_in_time = contact.end_s <= pass.start_s && pass.end_s <= sweep_end_s.min(intent.period_s.end);
                pass.is_published && pass.has_node(satellite) && is_in_time
            });
            if !is_in_sweep || !self.is_intent_known(station, intent, contact.start_s) {
                continue;
            }
            // The station cannot know that a satellite has evicted its copy, or will miss its pass.
            let mut carriers: Vec<_> = passes.map(|pass| pass.get_peer(intent.robot)).collect();
            carriers.sort_unstable();
            carriers.dedup();
            entries.extend(self.list_needed(station, intent, &carriers, &(contact.start_s..horizon_s)));
        }
        collect_pending(self.facts, entries.into_iter())
    }

    /// Returns whether a satellite has carried `intent` to `station` within the cycle before `time_s`, with no fault of
    /// any of the three nodes, or of those two contacts.
    fn is_intent_known(&self, station: NodeId, intent: &Intent, time_s: f64) -> bool {
        let Facts { scenario, availability, .. } = self.facts;
        let from_s = intent.period_s.start.max(time_s - scenario.settings.cycle_s);
        let is_healthy = |node: NodeId| {
            availability.get_faults(node).iter().all(|fault| {
                let is_link_fault = matches!(fault.kind, FaultKind::LinkDown { .. } | FaultKind::LinkSlow { .. });
                is_link_fault || !fault.overlaps_period(&(from_s..time_s + FIRST_PAYLOAD_LIMIT_S))
            })
        };
        let iter_sound_contacts = |node: NodeId, from_s: f64| {
            self.contacts[node.index()].iter().filter(move |row| {
                let is_in_period = from_s <= row.start_s && row.end_s <= time_s;
                is_in_period
                    && row.end_s - row.start_s > FIRST_PAYLOAD_LIMIT_S
                    && availability.get_rate_factor(row, row.start_s..row.end_s) == 1.0
                    && is_healthy(row.node_a)
                    && is_healthy(row.node_b)
            })
        };
        iter_sound_contacts(intent.robot, from_s).any(|pass| {
            let carrier = pass.get_peer(intent.robot);
            scenario.get_role(carrier) == Role::Satellite
                && iter_sound_contacts(carrier, pass.end_s).any(|row| row.has_node(station))
        })
    }

    /// Returns the copies of `sender` that cover a cell of the intent's area where neither the robot nor any of
    /// `other_senders` has had an observation of that kind, and that the robot's download budget allows in `period_s`.
    /// Each comes with the intent's period.
    fn list_needed(
        &self,
        sender: NodeId,
        intent: &Intent,
        other_senders: &[NodeId],
        period_s: &Range<f64>,
    ) -> Vec<(&'a StoredCopy, Range<Time>)> {
        let (Facts { scenario, timelines, availability, .. }, robot) = (self.facts, intent.robot);
        let has_fault = |node: NodeId, is_kind: fn(&Fault) -> bool| {
            availability.get_faults(node).iter().any(|fault| is_kind(fault) && fault.overlaps_period(period_s))
        };
        // An old manifest may lack an observation's kind, and a retraction may cover any observation of its robot.
        let has_old_manifest = |node| has_fault(node, |fault| fault.kind == FaultKind::OldManifest);
        let is_declared = intent.period_s.start < period_s.end && period_s.start < intent.period_s.end;
        if !is_declared || has_old_manifest(sender) || has_old_manifest(robot) {
            return Vec::new();
        }
        let (kinds, coverage) = (&scenario.settings.model.kinds, &self.facts.coverages[intent.area]);
        let rows = coverage.iter_observations().map(|(index, observation, cells)| {
            let first_slot = usize::from(observation.kind.0) * coverage.cell_count;
            (index, observation, cells.iter().map(move |cell| first_slot + *cell as usize))
        });
        let rows = rows.take_while(|(_, observation, _)| observation.time_s <= period_s.end);
        let mut is_known = vec![false; kinds.len() * coverage.cell_count];
        for (index, _, slots) in rows.clone() {
            let has_held =
                |node: &NodeId| timelines[node.index()].find_first_stored(index).to_seconds() <= period_s.end;
            if slots.clone().any(|slot| !is_known[slot]) && (has_held(&robot) || other_senders.iter().any(has_held)) {
                slots.for_each(|slot| is_known[slot] = true);
            }
        }
        let (spare_bytes, mut entries) = (self.budgets.compute_spare_bytes(robot, sender, period_s), Vec::new());
        let period = Time::from_seconds(intent.period_s.start)..Time::from_seconds(intent.period_s.end);
        for (index, observation, mut slots) in rows {
            let kind = &kinds[usize::from(observation.kind.0)];
            if slots.any(|slot| !is_known[slot])
                && u64::from(observation.size_bytes) <= spare_bytes
                && kind.compute_value(observation.importance.into(), intent.period_s.end - observation.time_s)
                    > kind.weight * MIN_VALUE_SHARE
                && !has_fault(observation.robot, |fault| matches!(fault.kind, FaultKind::Retract { .. }))
            {
                entries.extend(timelines[sender.index()].find_copies(index).iter().map(|copy| (copy, period.clone())));
            }
        }
        entries
    }
}
