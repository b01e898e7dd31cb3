//! A station's receipts do not count for payloads that it holds and cannot read (invariant I2).
//!
//! An archive that is gone looks like one that is unreachable, so an outage voids receipts as a loss does. The station
//! still lists the payloads and does not catch up, and it signs for them again once they are readable.
//!
//! The other stations learn of its payloads from its receipts, so its summary says if it holds some without one.

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::Unreadable;

use super::{Archive, ArchiveView};

/// In an outage of the whole object store, the result has only payloads of live streams.
fn list_unreadable(view: &ArchiveView, unreadable: &Unreadable) -> AliasSet {
    match unreadable {
        Unreadable::Only(aliases) => aliases.clone(),
        Unreadable::AllExcept(local) => view.held.difference(local),
    }
}

/// Returns the members of `aliases` that this station holds, and for which no receipt of `station` counts.
fn filter_unreceipted(view: &ArchiveView, aliases: &AliasSet, station: NodeId) -> AliasSet {
    let mut unreceipted = AliasSet::new();
    for (stream, sequences) in aliases.intersection(view.held).iter_streams() {
        unreceipted.insert_stream(stream, sequences - view.count_receipt(stream, station).unwrap_or_default());
    }
    unreceipted
}

impl Archive {
    /// See [`crate::driver::Event::ReadabilityChanged`]. Returns whether `unreadable` is a change.
    pub fn set_unreadable(&mut self, view: &ArchiveView, unreadable: &Unreadable) -> bool {
        if self.unreadable == *unreadable {
            return false;
        }
        let previous = std::mem::replace(&mut self.unreadable, unreadable.clone());
        let nonce = self.entropy.generate_nonce();
        let has_new_incarnation = match unreadable {
            Unreadable::Only(aliases) => self.incarnations.record_loss(aliases, nonce),
            // The payloads of retired streams are not in memory, so the record cannot name them.
            Unreadable::AllExcept(_) if self.streams.count_retired_items() > 0 => {
                self.incarnations.revoke_receipts(nonce)
            }
            Unreadable::AllExcept(local) => self.incarnations.record_loss(&view.held.difference(local), nonce),
        };
        if has_new_incarnation {
            self.restart_signing(view);
        }
        self.needs_summary_review = true;
        for (stream, _) in list_unreadable(view, &previous).iter_streams() {
            self.streams.activate_stream(stream, view.context.now);
            self.issuer.mark_outdated(stream);
        }
        true
    }

    /// See [`crate::driver::Event::UnindexedPacksChanged`].
    pub fn set_unindexed_packs(&mut self, view: &ArchiveView, has_unindexed_packs: bool) {
        self.has_unindexed_packs = has_unindexed_packs;
        // An outage may have ended while the station was stopped.
        self.unsigned.insert_all(view.held);
        self.needs_summary_review = true;
    }

    /// Updates [`Self::unsigned`], and returns the other stations that have receipted all of it, unless it is empty.
    pub(super) fn review_unsigned(&mut self, view: &ArchiveView) -> Vec<u32> {
        self.unsigned.insert_all(&self.unverified);
        self.unsigned = filter_unreceipted(view, &self.unsigned, view.context.id());
        // The ledger may not yet have the record that voids their receipts.
        self.unsigned.insert_all(&list_unreadable(view, &self.unreadable).intersection(view.held));
        let stations = view.iter_peer_stations().map(|(station, _)| station).filter(|_| !self.unsigned.is_empty());
        let is_holder = |station: &NodeId| filter_unreceipted(view, &self.unsigned, *station).is_empty();
        stations.filter(is_holder).map(|station| station.0.into()).collect()
    }

    /// See [`cairn_model::claim::ArchiveSummary::has_unnamed_outage`].
    pub(super) fn has_unnamed_outage(&self) -> bool {
        match &self.unreadable {
            Unreadable::Only(aliases) => !aliases.difference(self.incarnations.get_lost()).is_empty(),
            Unreadable::AllExcept(_) => true,
        }
    }

    pub fn is_readable(&self, alias: Alias) -> bool {
        match &self.unreadable {
            Unreadable::Only(aliases) => !aliases.contains(alias),
            Unreadable::AllExcept(local) => local.contains(alias),
        }
    }

    /// Returns the number of retired observations that this station cannot read, or that `holder` names as lost.
    pub(super) fn count_unreadable_retired_items(&self, view: &ArchiveView, holder: NodeId) -> u64 {
        let history = view.ledger.get_incarnations(holder).and_then(|record| record.history.as_ref());
        let mut lost = history.and_then(|history| history.lost.to_set().ok()).unwrap_or_default();
        let count_retired = |aliases: &AliasSet| -> u64 {
            let streams = aliases.iter_streams().filter(|(stream, _)| !self.streams.is_live(*stream));
            streams.map(|(_, sequences)| sequences.len()).sum()
        };
        let retired_count = self.streams.count_retired_items();
        match &self.unreadable {
            Unreadable::Only(aliases) => {
                lost.insert_all(aliases);
                retired_count.min(count_retired(&lost))
            }
            Unreadable::AllExcept(local) => retired_count.saturating_sub(count_retired(&local.difference(&lost))),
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
