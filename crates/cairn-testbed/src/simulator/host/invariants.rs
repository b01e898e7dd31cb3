//! Custody invariants that no run file shows. They are checked against the disks throughout every run.

use std::sync::atomic::Ordering;

use cairn_model::fleet::Role;

use super::Host;

impl Host<'_> {
    /// Checks the receipts that the node has signed since the last call.
    pub(super) fn check_receipts(&mut self) {
        for aliases in self.signer.take_receipts() {
            if !self.faults.has_heard_peer {
                self.record_violation("I7: a receipt was signed before any message from a peer");
            }
            let added = aliases.difference(&self.checked_receipts);
            let (scenario, mut whole_count) = (self.environment.scenario, 0);
            for observation in self.store.iter_whole(&added) {
                whole_count += 1;
                if scenario.settings.model.is_distinct(Some(scenario.observations[observation as usize].kind)) {
                    self.recorder.record_receipt(self.now_s, observation);
                }
            }
            if added.len() > whole_count {
                self.record_violation("I2: a receipt lists a payload that is not synced");
            }
            self.checked_receipts.insert_all(&added);
        }
    }

    /// Checks an observation that has moved to the cache class.
    pub(super) fn check_release(&mut self, observation: u32) {
        if self.role != Role::Station && !self.environment.is_at_station[observation as usize].load(Ordering::Relaxed) {
            self.record_violation("I4: a payload left custody before any station had synced a part of it");
        }
    }

    pub(super) fn record_violation(&mut self, description: &'static str) {
        self.summary.invariant_violations.push((self.now_s, description));
    }
}
