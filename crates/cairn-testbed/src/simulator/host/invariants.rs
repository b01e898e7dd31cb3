//! Custody invariants that no run file shows. They are checked against the disks in every run, which a violation ends.

use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use cairn_core::fleet::Role;

use super::Host;

impl Host<'_> {
    /// I2 and I7, for the receipts that the node has signed since the last call.
    pub(super) fn check_receipts(&mut self) -> Result<()> {
        for aliases in self.signer.take_receipts() {
            ensure!(self.faults.has_heard_peer, "I7: a receipt was signed before any message from a peer");
            let added = aliases.difference(&self.checked_receipts);
            let unsynced_count = added.len() - self.store.load_items(&added).len() as u64;
            ensure!(unsynced_count == 0, "I2: a receipt lists {unsynced_count} payloads that are not synced");
            self.checked_receipts.insert_all(&added);
        }
        Ok(())
    }

    /// I4, for an observation that has moved to the cache class.
    pub(super) fn check_release(&self, observation: u32) -> Result<()> {
        ensure!(
            self.role != Role::Satellite
                || self.environment.is_at_station[observation as usize].load(Ordering::Relaxed),
            "I4: observation {observation} left custody before any station had synced a part of it"
        );
        Ok(())
    }
}
