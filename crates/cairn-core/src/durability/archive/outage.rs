//! A station's receipts do not count for payloads that it holds and cannot read (invariant I2).
//!
//! An archive that is gone looks like one that is unreachable, so an outage voids receipts as a loss does. The station
//! still lists the payloads and does not catch up, and it signs for them again once they are readable.

use cairn_model::alias::{Alias, StreamId};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::Unreadable;

use super::{Archive, ArchiveView};

impl Archive {
    /// See [`crate::driver::Event::ReadabilityChanged`].
    pub fn set_unreadable(&mut self, view: &ArchiveView, unreadable: &Unreadable) {
        if self.unreadable == *unreadable {
            return;
        }
        let previous = std::mem::replace(&mut self.unreadable, unreadable.clone());
        let nonce = self.entropy.generate_nonce();
        let has_new_incarnation = match unreadable {
            Unreadable::Only(aliases) => self.incarnations.record_loss(aliases, nonce),
            // The payloads of retired streams are not in memory, so the record cannot name them.
            Unreadable::AllExcept(_) if self.streams.count_retired_items() > 0 => {
                self.incarnations.revoke_receipts(nonce);
                true
            }
            Unreadable::AllExcept(local) => self.incarnations.record_loss(&view.held.difference(local), nonce),
        };
        if has_new_incarnation {
            self.restart_signing(view);
        }
        let affected = match previous {
            Unreadable::Only(aliases) => aliases,
            Unreadable::AllExcept(local) => view.held.difference(&local),
        };
        for (stream, _) in affected.iter_streams() {
            self.streams.activate_stream(stream, view.context.now);
            self.issuer.mark_outdated(stream);
        }
    }

    /// Notes that the store has written `alias`.
    pub(super) fn mark_readable(&mut self, alias: Alias) {
        match &mut self.unreadable {
            Unreadable::Only(aliases) => aliases.remove(alias),
            Unreadable::AllExcept(local) => local.insert(alias),
        };
    }

    /// Returns the held sequences of `stream` that the station can read.
    pub(super) fn collect_readable(&self, view: &ArchiveView, stream: StreamId) -> SequenceSet {
        let (held, none) = (view.get_held(stream), SequenceSet::new());
        match &self.unreadable {
            Unreadable::Only(aliases) => held - aliases.get_stream(stream).unwrap_or(&none),
            Unreadable::AllExcept(local) => &held & local.get_stream(stream).unwrap_or(&none),
        }
    }
}
