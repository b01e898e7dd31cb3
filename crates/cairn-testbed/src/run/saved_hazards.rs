//! The invariant of claims: if a claim reaches a time, the answer lists every hazard in its range that was saved before then.
//!
//! A hazard is any observation of a distinct kind. It is saved once two unrevoked stations hold receipted copies at the same
//! time. There are three exceptions:
//!
//! - Every station that receipted it is named as unheard, or was rolled back unnoticed. A claim that names more than
//!   `max_unheard_stations` names none.
//! - No unrevoked station had its header at some time before the answer. It must then be saved anew.
//! - A station's state counts as newer than it is, by a lead that its clock shared with that of a node which it meets.
//!
//! A cluster's logs show neither receipts nor whether a rollback was noticed. There, a stored copy counts as receipted, and
//! every rollback as unnoticed.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};

use super::completeness::holds_header;
use super::facts::Facts;
use super::history::NodeRecorder;
use super::{StoredCopy, Time};
use crate::scenario::{Fault, FaultKind};

/// The resolution of [`Time`].
const TIME_STEP_S: f64 = 0.001;

pub(super) struct Claim<'a> {
    pub facts: Facts<'a>,
    pub recorders: &'a [NodeRecorder],
    /// The earliest true time that `complete_through` can stand for.
    pub through_s: f64,
    pub answer_s: f64,
    pub unheard_stations: &'a [String],
}

/// A station's copy, and the period in which its receipt was valid.
struct Receipt<'a> {
    copy: &'a StoredCopy,
    period_s: Range<f64>,
}

impl Claim<'_> {
    /// Returns whether the answer must list `observation`, which is in the claim's range.
    pub fn requires_hazard(&self, observation: u32) -> bool {
        if self.facts.outcomes[observation as usize].saved.to_seconds() >= self.through_s {
            return false;
        }
        let lost_s = self.find_last_absence_s(observation);
        let copies =
            self.iter_stations().flat_map(|station| self.facts.timelines[station.index()].find_copies(observation));
        let mut receipts = Vec::from_iter(copies.filter_map(|copy| self.find_receipt(copy)));
        receipts.retain(|receipt| (lost_s..self.through_s).contains(&receipt.period_s.start));
        let is_second = |receipt: &&Receipt| {
            receipts.iter().any(|it| it.copy.node != receipt.copy.node && it.period_s.contains(&receipt.period_s.start))
        };
        let saved_s =
            receipts.iter().filter(is_second).map(|receipt| receipt.period_s.start).fold(f64::INFINITY, f64::min);
        receipts.iter().any(|receipt| receipt.period_s.end > saved_s && !self.excuses_receipt(receipt))
    }

    fn iter_stations(&self) -> impl Iterator<Item = NodeId> {
        self.facts.scenario.iter_role(Role::Station)
    }

    fn iter_faults(&self, node: NodeId) -> impl Iterator<Item = &Fault> {
        self.facts.availability.get_faults(node).iter().copied().filter(|fault| fault.start_s <= self.answer_s)
    }

    fn find_receipt<'c>(&self, copy: &'c StoredCopy) -> Option<Receipt<'c>> {
        let signed = match &self.recorders[copy.node.index()].receipts {
            Some(log) => log.iter_times(copy.observation).find(|time| copy.is_held_at(*time))?,
            None => copy.stored,
        };
        let revocations = self.iter_faults(copy.node).filter(|fault| fault.kind == FaultKind::Revoke);
        let revocations_s =
            revocations.map(|fault| fault.start_s).filter(|start_s| Time::from_seconds(*start_s) >= signed);
        Some(Receipt { copy, period_s: signed.to_seconds()..revocations_s.fold(copy.removed.to_seconds(), f64::min) })
    }

    /// Returns the latest time up to the answer at which the last unrevoked station lost the header of `observation`, or 0.
    fn find_last_absence_s(&self, observation: u32) -> f64 {
        let facts = self.facts;
        let iter_losses_s = |station: NodeId| {
            let removals_s =
                facts.timelines[station.index()].find_copies(observation).iter().map(|it| it.removed.to_seconds());
            removals_s.chain(self.iter_faults(station).filter(|fault| fault.stops_node()).map(|fault| fault.start_s))
        };
        let is_absent = |time_s: f64| {
            let mut stations = self.iter_stations().filter(|station| !facts.scenario.is_revoked(*station, time_s));
            !stations.any(|station| holds_header(facts, &self.recorders[station.index()], observation, time_s))
        };
        let retractions = self.iter_faults(facts.scenario.observations[observation as usize].robot);
        let retractions_s =
            retractions.filter(|it| matches!(it.kind, FaultKind::Retract { .. })).map(|fault| fault.start_s);
        let losses_s = self.iter_stations().flat_map(iter_losses_s).chain(retractions_s);
        losses_s.filter(|time_s| *time_s <= self.answer_s && is_absent(time_s + TIME_STEP_S)).fold(0.0, f64::max)
    }

    fn excuses_receipt(&self, receipt: &Receipt) -> bool {
        let (facts, station) = (self.facts, receipt.copy.node);
        let is_named = self.unheard_stations.len() <= facts.scenario.settings.max_unheard_stations
            && self.unheard_stations.iter().any(|name| name == facts.scenario.get_name(station));
        let state_s = self.find_earliest_state_s(station);
        let is_unnoticed_rollback = |fault: &Fault| {
            let noticed_s = &self.recorders[station.index()].noticed_rollbacks_s;
            matches!(fault.kind, FaultKind::Rollback { .. })
                && fault.can_destroy(receipt.copy.stored.to_seconds(), facts.settings.get_tolerance_s())
                && !noticed_s.iter().any(|time_s| (fault.start_s..state_s).contains(time_s))
        };
        is_named || state_s <= receipt.period_s.start || self.iter_faults(station).any(is_unnoticed_rollback)
    }

    /// Returns the earliest true time at which `station` could sign a state that reaches `through_s`, without any node seeing
    /// its clock's lead. A lead that exceeds the run leaves the state in the future of every clock that does not share it.
    fn find_earliest_state_s(&self, station: NodeId) -> f64 {
        let scenario = self.facts.scenario;
        let sum_leads_s = |node: NodeId, period_s: &Range<f64>, max_lead_s: f64| {
            let leads_s =
                self.iter_faults(node).filter(|it| it.overlaps_period(period_s)).map(Fault::get_clock_offset_s);
            leads_s.filter(|lead_s| (0.0..=max_lead_s).contains(lead_s)).sum::<f64>()
        };
        let find_state_s = |lead: &Fault| {
            let period_s = lead.get_period();
            let contacts = scenario.contacts.iter().filter(|contact| contact.has_node(station));
            let peer_leads_s = contacts.map(|contact| sum_leads_s(contact.get_peer(station), &period_s, f64::INFINITY));
            let shared_s = sum_leads_s(station, &period_s, self.answer_s).min(peer_leads_s.fold(0.0, f64::max));
            Some(period_s.start.max(self.through_s - shared_s)).filter(|state_s| period_s.contains(state_s))
        };
        let leads = self.iter_faults(station).filter(|fault| fault.get_clock_offset_s() > 0.0);
        leads.filter_map(find_state_s).fold(self.through_s, f64::min)
    }
}
