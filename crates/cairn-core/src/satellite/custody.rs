//! Which of a satellite's payloads must be in custody, given the receipts (invariants I4 and I8).

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::fleet::NodeId;
use cairn_model::item::ByteRange;
use cairn_model::record::Record;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::durability::ledger::{CustodyChange, ReceiptLedger};
use crate::durability::loss_watch::LossWatch;
use crate::entropy::Entropy;
use crate::inventory::Inventory;
use crate::link::scheduler::GRANT_EXCLUSION_MS;
use crate::records::table::RecordTable;
use crate::timer::has_elapsed;

/// After a link closes, the writes of what has already arrived on it end within this time.
const WRITE_DURATION_MS: i64 = 2000;

#[derive(Default)]
pub struct SatelliteCustody {
    /// Streams whose receipts or holdings have changed since the last review.
    outdated_streams: BTreeSet<StreamId>,
    /// Streams with a new receipt since the last tick. Each station's receipt arrives separately, and one review serves all.
    receipted_streams: BTreeSet<StreamId>,
    /// What was saved at the last review, or at its arrival since.
    saved: AliasSet,
    /// Cached payloads that the next review takes into custody, unless they are known to be saved.
    endangered: AliasSet,
    /// What the stations' losses have returned to custody. Its origin may have deleted it.
    returned: AliasSet,
    losses: LossWatch,
    /// See [`cairn_model::message::Hello::custody_id`].
    id: u32,
    /// The chunks of partial payloads that a station has confirmed.
    confirmed_chunks: BTreeMap<Alias, RoaringBitmap>,
    /// To whom and when each custody transfer that has not yet arrived was granted.
    grants: FxHashMap<Alias, (NodeId, Timestamp)>,
}

impl SatelliteCustody {
    /// Returns the custody that a full satellite may drop: one station has receipted it, and its origin still holds it
    /// or no station waits for it.
    pub fn collect_expendable(
        &self,
        inventory: &Inventory,
        ledger: &mut ReceiptLedger,
        is_undelivered: impl Fn(Alias) -> bool,
    ) -> AliasSet {
        let mut expendable = AliasSet::new();
        for (stream, sequences) in inventory.custody().iter_streams() {
            expendable.insert_stream(stream, sequences & &ledger.get_summary(stream).receipted);
        }
        expendable.remove_all(&self.returned.iter().filter(|alias| is_undelivered(*alias)).collect());
        expendable
    }

    pub fn returned(&self) -> &AliasSet {
        &self.returned
    }

    pub fn remove_returned(&mut self, aliases: &AliasSet) {
        self.returned.remove_all(aliases);
    }

    pub fn id(&self) -> u32 {
        self.id
    }

    pub fn losses(&self) -> &LossWatch {
        &self.losses
    }

    /// Notes that custody may have been lost.
    pub fn replace_id(&mut self, entropy: &mut Entropy) {
        self.id = entropy.generate_nonce() as u32;
    }

    /// Schedules a comparison of the storage classes of `streams` with their receipts.
    pub fn invalidate_streams(&mut self, streams: impl IntoIterator<Item = StreamId>) {
        self.outdated_streams.extend(streams);
    }

    /// Notes that a payload has arrived after its receipts, so that their revocation takes it into custody.
    pub fn add_saved(&mut self, alias: Alias) {
        self.saved.insert(alias);
    }

    pub fn record_receipt(&mut self, stream: StreamId) {
        self.receipted_streams.insert(stream);
    }

    /// Schedules the comparison for the streams of [`Self::record_receipt`].
    pub fn invalidate_receipted(&mut self) {
        self.outdated_streams.extend(std::mem::take(&mut self.receipted_streams));
    }

    /// Called once, after every entry has been restored.
    pub fn finish_start(&mut self, inventory: &Inventory, records: &RecordTable) {
        self.losses.restore_records(records);
        self.invalidate_streams(inventory.iter_streams());
    }

    /// Handles a station's new incarnations `record`. Returns whether the caller must persist [`Self::encode_entry`].
    pub fn handle_incarnations(&mut self, context: &Context, inventory: &Inventory, record: &Record) -> bool {
        self.invalidate_streams(inventory.iter_streams());
        let has_new_loss = self.losses.insert_record(record, context.now);
        if has_new_loss {
            self.confirmed_chunks.clear();
            let exposure = self.losses.compute_exposure(context);
            self.endangered.insert_all(&exposure.collect_endangered(inventory.iter_cached_items()));
        }
        has_new_loss
    }

    pub fn encode_entry(&self) -> Vec<u8> {
        self.losses.encode_entry()
    }

    pub fn restore_entry(&mut self, value: &[u8]) {
        self.losses.restore_entry(value);
    }

    /// Performs the scheduled comparisons. Returns `None` if there were none.
    pub fn review_streams(&mut self, inventory: &Inventory, ledger: &mut ReceiptLedger) -> Option<CustodyChange> {
        if self.outdated_streams.is_empty() {
            return None;
        }
        let mut change = CustodyChange::default();
        for stream in std::mem::take(&mut self.outdated_streams) {
            let get_sequences = |set: &AliasSet| set.get_stream(stream).cloned().unwrap_or_default();
            let held = get_sequences(inventory.held());
            let custody = get_sequences(inventory.custody());
            let saved = &ledger.get_summary(stream).saved;
            change.released.insert_stream(stream, &custody & saved);
            // A satellite receives no receipts for most of its cache, so it takes back only what it knew to be saved, and
            // what the stations' losses endanger.
            let returnable = self.saved.remove_stream(stream) | self.endangered.remove_stream(stream);
            change.returned.insert_stream(stream, (&held - saved - custody) & returnable);
            self.saved.insert_stream(stream, held & saved);
        }
        self.returned.insert_all(&change.returned);
        Some(change)
    }

    /// Notes that a station holds `range` of a payload. Returns whether that is partial, in custody, and now confirmed as
    /// far as it is here. It can then be released: no receipt covers it, and its other ranges may never come.
    pub fn confirm_range(&mut self, inventory: &Inventory, alias: Alias, range: &ByteRange) -> bool {
        let Some(partial) = inventory.partials().get(&alias) else { return false };
        let confirmed = self.confirmed_chunks.entry(alias).or_default();
        confirmed.insert_range(get_chunk_indexes(range));
        inventory.custody().contains(alias) && partial.chunks.is_subset(confirmed)
    }

    pub fn is_range_confirmed(&self, alias: Alias, range: &ByteRange) -> bool {
        self.confirmed_chunks.get(&alias).is_some_and(|confirmed| confirmed.contains_range(get_chunk_indexes(range)))
    }

    /// Forgets the confirmed chunks of payloads that are no longer partial.
    pub fn remove_unused_chunks(&mut self, inventory: &Inventory) {
        self.confirmed_chunks.retain(|alias, _| inventory.partials().contains_key(alias));
    }

    pub fn add_grant(&mut self, alias: Alias, sender: NodeId, now: Timestamp) {
        self.grants.insert(alias, (sender, now));
    }

    pub fn remove_grant(&mut self, alias: Alias) {
        self.grants.remove(&alias);
    }

    /// Lets the grants of `sender`, whose link has closed, expire once its last writes can have ended.
    pub fn shorten_grants(&mut self, sender: NodeId, now: Timestamp) {
        for (_, granted_at) in self.grants.values_mut().filter(|(grantee, _)| *grantee == sender) {
            *granted_at = now - GRANT_EXCLUSION_MS + WRITE_DURATION_MS;
        }
    }

    pub fn remove_expired_grants(&mut self, now: Timestamp) {
        self.grants.retain(|_, (_, granted_at)| !has_elapsed(now, *granted_at, GRANT_EXCLUSION_MS));
    }

    /// Returns whether a transfer in flight may put the cached payload of `alias` in custody.
    pub fn expects_custody(&self, alias: Alias, now: Timestamp) -> bool {
        self.grants.get(&alias).is_some_and(|(_, granted_at)| !has_elapsed(now, *granted_at, GRANT_EXCLUSION_MS))
    }
}
