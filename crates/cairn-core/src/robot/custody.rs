//! Which of a robot's payloads must be in custody, given the receipts (invariants I3, I6 and I8).
//!
//! An own observation is in custody exactly while it is not saved. After a station has lost data, the robot also tracks
//! the observations of others that it caches, because it may have the last copy. See [`LossWatch`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet, StreamId};
use cairn_model::claim::Receipt;
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;
use cairn_model::record::{Record, RecordKind};

use prost::Message as _;

use crate::context::Context;
use crate::durability::ledger::{CustodyChange, ReceiptLedger};
use crate::durability::loss_watch::{LossWatch, RECOVERY_CYCLES};
use crate::gossip::MAX_OPEN_STREAM_COUNT;
use crate::inventory::{CorruptPayload, Inventory};
use crate::persistence::{EntryKey, Persistence};
use crate::records::table::RecordTable;

/// A robot's request for receipts is normally answered within this many cycles.
const RECEIPT_TRIP_CYCLES: i64 = 3;

#[derive(Default)]
pub struct RobotCustody {
    /// Streams whose receipts or holdings have changed since the last review.
    outdated_streams: BTreeSet<StreamId>,
    /// Own observations whose copy here was corrupt before any station had receipted them.
    lost: AliasSet,
    /// Clients know ids and no aliases, so the status names `lost` by these.
    lost_id_prefixes: BTreeMap<Alias, u64>,
    /// Others' observations in the cache, for which the robot has seen no valid receipt since a station lost data.
    unreceipted: AliasSet,
    /// Others' observations that the next review takes into custody, unless they are known to be saved.
    endangered: AliasSet,
    /// Others' observations in the cache that a station has receipted and then lost. Their origins may have deleted them.
    voided: AliasSet,
    losses: LossWatch,
}

impl RobotCustody {
    /// Schedules a comparison of the storage classes of `stream` with its receipts.
    pub fn invalidate_stream(&mut self, context: &Context, inventory: &Inventory, stream: StreamId) {
        let is_tracked = [&self.unreceipted, inventory.custody()].iter().any(|set| set.get_stream(stream).is_some());
        if stream.source() == context.id() || is_tracked {
            self.outdated_streams.insert(stream);
        }
    }

    pub fn invalidate_all(&mut self, context: &Context, inventory: &Inventory) {
        inventory.iter_streams().for_each(|stream| self.invalidate_stream(context, inventory, stream));
    }

    /// Called once, after every entry has been restored.
    pub fn finish_start(&mut self, context: &Context, inventory: &Inventory, records: &RecordTable) {
        self.losses.restore_records(records);
        self.unreceipted = self.losses.compute_exposure(context).collect_suspect(iter_downloads(context, inventory));
        self.invalidate_all(context, inventory);
    }

    /// Handles a station's new incarnations `record`.
    pub fn handle_incarnations(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        records: &RecordTable,
        ledger: &ReceiptLedger,
        persistence: &mut Persistence,
        record: &Record,
    ) {
        if self.losses.insert_record(record, context.now) {
            persistence.write_entry(EntryKey::StationLosses);
            let exposure = self.losses.compute_exposure(context);
            self.unreceipted.insert_all(&exposure.collect_suspect(iter_downloads(context, inventory)));
            self.endangered.insert_all(&exposure.collect_endangered(iter_downloads(context, inventory)));
            self.voided.insert_all(&collect_voided(records, ledger, record.key.author));
            self.voided = self.voided.intersection(inventory.held());
        }
        self.invalidate_all(context, inventory);
    }

    /// Notes that a peer has sent this robot an observation.
    pub fn add_download(&mut self, context: &Context, inventory: &Inventory, alias: Alias) {
        if alias.stream.source() != context.id() && self.losses.has_loss_within(context, RECOVERY_CYCLES) {
            self.unreceipted.insert(alias);
        }
        self.invalidate_stream(context, inventory, alias.stream);
    }

    /// Notes the loss of a payload that was in custody.
    pub fn add_loss(&mut self, context: &Context, persistence: &mut Persistence, corrupt: &CorruptPayload) {
        if corrupt.alias.stream.source() != context.id() {
            return;
        }
        self.lost.insert(corrupt.alias);
        if let Some(id_prefix) = corrupt.id_prefix {
            self.lost_id_prefixes.insert(corrupt.alias, id_prefix);
        }
        persistence.write_entry(EntryKey::LostId(corrupt.alias));
        persistence.write_entry(EntryKey::Lost);
        self.outdated_streams.insert(corrupt.alias.stream);
    }

    pub fn list_lost(&self, held: &AliasSet) -> Vec<(Alias, Option<u64>)> {
        self.lost.difference(held).iter().map(|alias| (alias, self.lost_id_prefixes.get(&alias).copied())).collect()
    }

    /// Returns whether the robot hands a receipt of `stream` from `station` back towards that station.
    pub fn returns_receipt(inventory: &Inventory, ledger: &ReceiptLedger, stream: StreamId, station: NodeId) -> bool {
        // A receipt that a rollback has voided hides the valid ones of lower version, until the station signs above it.
        let is_void = || ledger.iter_receipts(stream, |author| author == station).next().is_none();
        inventory.custody().get_stream(stream).is_some() && is_void()
    }

    /// Returns the members of `held` that came from others, and that no station seems to hold any more.
    pub fn collect_orphans(&self, context: &Context, held: &AliasSet) -> AliasSet {
        if self.losses.has_loss_within(context, RECEIPT_TRIP_CYCLES) {
            return AliasSet::new();
        }
        self.unreceipted.intersection(held)
    }

    /// Returns the copies that a station has lost, and that are not yet saved again.
    pub fn collect_unrepaired(&mut self, context: &Context, ledger: &mut ReceiptLedger) -> &AliasSet {
        let is_exposed = !self.voided.is_empty() && self.losses.compute_exposure(context).has_loss();
        self.voided = if is_exposed { ledger.filter_unsaved(&self.voided) } else { AliasSet::new() };
        &self.voided
    }

    /// Returns the streams whose receipts this robot needs, most important first. Peers read only as many as this lists.
    pub fn list_open_streams(&self, context: &Context, inventory: &Inventory) -> Vec<u64> {
        let mut streams = Vec::new();
        for set in [inventory.custody(), &self.lost, &self.unreceipted] {
            // Streams that never get a receipt must not keep the others out of the list for good.
            let mut listed: Vec<_> = set.iter_streams().map(|(stream, _)| stream.0).collect();
            let offset = (context.now / context.cycle_ms() / RECEIPT_TRIP_CYCLES) as usize;
            let first_index = offset.wrapping_mul(MAX_OPEN_STREAM_COUNT) % listed.len().max(1);
            listed.rotate_left(first_index);
            streams.extend(listed.into_iter().take(MAX_OPEN_STREAM_COUNT - streams.len()));
        }
        streams
    }

    /// Performs the scheduled comparisons. Returns `None` if there were none.
    pub fn review_streams(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        ledger: &mut ReceiptLedger,
        persistence: &mut Persistence,
    ) -> Option<CustodyChange> {
        if self.outdated_streams.is_empty() {
            return None;
        }
        let mut change = CustodyChange::default();
        for stream in std::mem::take(&mut self.outdated_streams) {
            let get_sequences = |set: &AliasSet| set.get_stream(stream).cloned().unwrap_or_default();
            let held = get_sequences(inventory.held());
            let summary = ledger.get_summary(stream);
            let custody = get_sequences(inventory.custody());
            change.released.insert_stream(stream, &custody & &summary.saved);
            if stream.source() != context.id() {
                let endangered = self.endangered.remove_stream(stream) & &held;
                change.returned.insert_stream(stream, endangered - &summary.saved - custody);
                let unreceipted = (self.unreceipted.remove_stream(stream) & held) - &summary.receipted;
                self.unreceipted.insert_stream(stream, unreceipted);
                continue;
            }
            change.returned.insert_stream(stream, held - &summary.saved - custody);
            for sequence in (get_sequences(&self.lost) & &summary.receipted).iter() {
                let alias = Alias { stream, sequence };
                self.lost.remove(alias);
                self.lost_id_prefixes.remove(&alias);
                persistence.write_entry(EntryKey::LostId(alias));
                persistence.write_entry(EntryKey::Lost);
            }
        }
        Some(change)
    }

    pub fn encode_entry(&self, key: &EntryKey) -> Option<Vec<u8>> {
        match key {
            EntryKey::StationLosses => Some(self.losses.encode_entry()),
            EntryKey::Lost => Some(self.lost.to_encoded().encode_to_vec()),
            EntryKey::LostId(alias) => Some(self.lost_id_prefixes.get(alias)?.to_be_bytes().to_vec()),
            _ => None,
        }
    }

    /// Returns `None` if the entry is malformed or belongs to another module.
    pub fn restore_entry(&mut self, key: &EntryKey, value: &[u8]) -> Option<()> {
        match key {
            EntryKey::StationLosses => self.losses.restore_entry(value),
            EntryKey::Lost => self.lost = EncodedAliasSet::decode(value).ok()?.to_set().ok()?,
            EntryKey::LostId(alias) => {
                _ = self.lost_id_prefixes.insert(*alias, u64::from_be_bytes(*value.first_chunk()?))
            }
            _ => return None,
        }
        Some(())
    }
}

/// Returns what the receipts of `station` list, and no longer count for.
fn collect_voided(records: &RecordTable, ledger: &ReceiptLedger, station: NodeId) -> AliasSet {
    let mut listed = AliasSet::new();
    for record in records.iter_kind(RecordKind::RECEIPT).filter(|record| record.key.author == station) {
        let sequences = Receipt::decode(record.body()).unwrap_or_default().sequences;
        listed.insert_stream(StreamId(record.key.subject), sequences.to_bitmap().unwrap_or_default());
    }
    listed.difference(&ledger.collect_receipted(|author| author == station))
}

/// Returns the items of the held observations that other robots captured.
fn iter_downloads<'a>(context: &'a Context, inventory: &'a Inventory) -> impl Iterator<Item = &'a Arc<Item>> {
    inventory.iter_all_items().filter(|item| item.alias.stream.source() != context.id())
}
