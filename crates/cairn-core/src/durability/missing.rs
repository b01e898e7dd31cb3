//! The payloads that a station knows to exist and lacks: those it has lost or refused, and those that receipts listed
//! when it compared state. No receipt may list them any more, so the station persists them until it holds them.
//!
//! If no station has had a receipt for a missing observation for a cycle, the station stops waiting for it, but keeps
//! it in `missing_count`, also through restarts.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedStream, StreamId};
use cairn_model::sequence_set::SequenceSet;
use prost::Message as _;

use crate::timer::has_elapsed;

/// The value of [`crate::persistence::EntryKey::Missing`].
#[derive(Clone, PartialEq, prost::Message)]
struct StoredMissing {
    #[prost(message, required, tag = "1")]
    awaited: EncodedStream,
    #[prost(message, required, tag = "2")]
    expired: EncodedStream,
    #[prost(message, optional, tag = "3")]
    missed: Option<EncodedStream>,
}

#[derive(Default)]
pub struct MissingPayloads {
    /// The station catches up until it holds these.
    awaited: AliasSet,
    /// No valid receipt has listed these for a cycle, so the station does not wait for them.
    expired: AliasSet,
    /// The part of `awaited` and `expired` that the station has neither held nor refused.
    missed: AliasSet,
    /// Since when no valid receipt lists any of `awaited`, and no more has been added to it.
    unreceipted_since: Option<Timestamp>,
    /// The streams whose entries differ from the disk.
    changed_streams: BTreeSet<StreamId>,
}

impl MissingPayloads {
    /// Takes the stored result of [`Self::get_unreceipted_since`].
    pub fn new(unreceipted_since: Option<Timestamp>) -> Self {
        Self { unreceipted_since, ..Self::default() }
    }

    /// The inverse of [`Self::encode_entry`]. `held` has what the station has stored since that entry was written.
    pub fn restore_entry(&mut self, stream: StreamId, value: &[u8], held: &SequenceSet) {
        let stored = StoredMissing::decode(value).unwrap_or_default();
        let missed = (&mut self.missed, stored.missed.unwrap_or_default());
        for (aliases, encoded) in [(&mut self.awaited, stored.awaited), (&mut self.expired, stored.expired), missed] {
            let sequences = encoded.to_bitmap().unwrap_or_default();
            self.changed_streams.extend((!sequences.is_disjoint(held)).then_some(stream));
            aliases.insert_stream(stream, sequences - held);
        }
    }

    /// Returns `None` if nothing of `stream` is missing.
    pub fn encode_entry(&self, stream: StreamId) -> Option<Vec<u8>> {
        let [awaited, expired] = [&self.awaited, &self.expired]
            .map(|aliases| EncodedStream::new(stream, aliases.get_stream(stream).unwrap_or(&SequenceSet::new())));
        let missed = self.missed.get_stream(stream).map(|sequences| EncodedStream::new(stream, sequences));
        self.contains_stream(stream).then(|| StoredMissing { awaited, expired, missed }.encode_to_vec())
    }

    pub fn take_changed_streams(&mut self) -> BTreeSet<StreamId> {
        std::mem::take(&mut self.changed_streams)
    }

    pub fn get_unreceipted_since(&self) -> Option<Timestamp> {
        self.unreceipted_since
    }

    pub fn has_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn get_awaited(&self) -> &AliasSet {
        &self.awaited
    }

    pub fn contains_stream(&self, stream: StreamId) -> bool {
        self.awaited.get_stream(stream).or(self.expired.get_stream(stream)).is_some()
    }

    /// Returns the members of `aliases` that are not known to be missing.
    pub fn filter_unknown(&self, aliases: &AliasSet) -> AliasSet {
        aliases.difference(&self.awaited).difference(&self.expired)
    }

    /// Returns the size of the union of `aliases` and the missing payloads.
    pub fn count_union(&self, aliases: &AliasSet) -> u64 {
        self.awaited.len() + self.expired.len() + self.filter_unknown(aliases).len()
    }

    pub fn count_missed(&self) -> u64 {
        self.missed.len()
    }

    /// Makes the station wait for `aliases`, which it has lost or refused.
    pub fn insert_aliases(&mut self, aliases: &AliasSet) {
        self.clear_missed(aliases);
        self.await_aliases(aliases);
    }

    /// Makes the station wait for `aliases`, which it has never held unless they are known to be missing.
    pub fn insert_missed(&mut self, aliases: &AliasSet) {
        self.missed.insert_all(&self.filter_unknown(aliases));
        self.await_aliases(aliases);
    }

    /// Notes that the station has held or refused `aliases`.
    pub fn clear_missed(&mut self, aliases: &AliasSet) {
        self.changed_streams.extend(aliases.intersection(&self.missed).iter_streams().map(|(stream, _)| stream));
        self.missed.remove_all(aliases);
    }

    fn await_aliases(&mut self, aliases: &AliasSet) {
        if aliases.is_empty() {
            return;
        }
        self.changed_streams.extend(aliases.difference(&self.awaited).iter_streams().map(|(stream, _)| stream));
        self.awaited.insert_all(aliases);
        self.expired.remove_all(aliases);
        self.unreceipted_since = None;
    }

    pub fn remove_alias(&mut self, alias: Alias) {
        if self.awaited.remove(alias) || self.expired.remove(alias) {
            self.missed.remove(alias);
            self.changed_streams.insert(alias.stream);
        }
    }

    /// Updates what the station waits for. `find_receipted` returns the sequences of a stream that valid receipts list.
    ///
    /// No timeout can tell a lost holder from an unreachable one, so the station waits until the holder revokes its
    /// receipt or the operator revokes the holder. A holder that revokes has a cycle to sign again what it still has.
    pub fn review_receipts(&mut self, find_receipted: impl Fn(StreamId) -> SequenceSet, now: Timestamp, cycle_ms: i64) {
        let mut receipted = AliasSet::new();
        for (stream, sequences) in self.expired.iter_streams() {
            receipted.insert_stream(stream, sequences & find_receipted(stream));
        }
        self.await_aliases(&receipted);
        let is_receipted =
            |(stream, sequences): (StreamId, &SequenceSet)| !sequences.is_disjoint(&find_receipted(stream));
        if self.awaited.is_empty() || self.awaited.iter_streams().any(is_receipted) {
            self.unreceipted_since = None;
        } else if has_elapsed(now, *self.unreceipted_since.get_or_insert(now), cycle_ms) {
            self.changed_streams.extend(self.awaited.iter_streams().map(|(stream, _)| stream));
            self.expired.insert_all(&std::mem::take(&mut self.awaited));
        }
    }
}
