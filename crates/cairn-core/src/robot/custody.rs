//! Which of a robot's payloads must be in custody, given the receipts (invariants I3, I6 and I8).
//!
//! An own observation is in custody exactly while it is not saved. After a station restarts, the robot also tracks the
//! observations of others that it caches, because it may have the last copy.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet, StreamId};
use cairn_model::record::Record;
use cairn_model::record_body::Incarnations;
use prost::Message as _;

use crate::context::Context;
use crate::durability::issuer::AUDIT_CYCLES;
use crate::durability::ledger::{CustodyChange, ReceiptLedger};
use crate::inventory::{CorruptPayload, Inventory};
use crate::persistence::{EntryKey, Persistence};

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
    /// Others' observations in the cache, for which the robot has seen no valid receipt since a station restarted.
    unreceipted: AliasSet,
    station_restarted_at: Option<Timestamp>,
}

impl RobotCustody {
    /// Schedules a comparison of the storage classes of `stream` with its receipts.
    pub fn invalidate_stream(&mut self, context: &Context, stream: StreamId) {
        if stream.source() == context.id() || self.unreceipted.get_stream(stream).is_some() {
            self.outdated_streams.insert(stream);
        }
    }

    pub fn invalidate_all(&mut self, context: &Context, inventory: &Inventory) {
        inventory.iter_streams().for_each(|stream| self.invalidate_stream(context, stream));
    }

    /// Handles a station's new incarnations `record`. `is_first` says that the robot had no earlier one.
    pub fn handle_incarnations(&mut self, context: &Context, inventory: &Inventory, record: &Record, is_first: bool) {
        self.invalidate_all(context, inventory);
        let Incarnations { valid, revoked } = Incarnations::decode(record.body()).unwrap_or_default();
        if is_first && valid.len() + revoked.len() == 1 {
            // The station has started for the first time, so it has lost nothing.
            return;
        }
        self.station_restarted_at = Some(context.now);
        for (stream, sequences) in inventory.held().iter_streams().filter(|(stream, _)| stream.source() != context.id())
        {
            self.unreceipted.insert_stream(stream, sequences.clone());
            self.outdated_streams.insert(stream);
        }
    }

    /// Notes that a peer has sent this robot an observation.
    pub fn add_download(&mut self, context: &Context, alias: Alias) {
        if alias.stream.source() != context.id() && self.has_station_restarted_within(context, AUDIT_CYCLES) {
            self.unreceipted.insert(alias);
        }
        self.invalidate_stream(context, alias.stream);
    }

    /// Notes the loss of a payload that was in custody.
    pub fn add_loss(&mut self, context: &Context, persistence: &mut Persistence, corrupt: &CorruptPayload) {
        self.lost.insert(corrupt.alias);
        if let Some(id_prefix) = corrupt.id_prefix {
            self.lost_id_prefixes.insert(corrupt.alias, id_prefix);
        }
        persistence.write_entry(EntryKey::LostId(corrupt.alias));
        persistence.write_entry(EntryKey::Lost);
        self.invalidate_stream(context, corrupt.alias.stream);
    }

    pub fn list_lost(&self, held: &AliasSet) -> Vec<(Alias, Option<u64>)> {
        self.lost.difference(held).iter().map(|alias| (alias, self.lost_id_prefixes.get(&alias).copied())).collect()
    }

    pub fn has_station_restarted_within(&self, context: &Context, cycle_count: i64) -> bool {
        self.station_restarted_at.is_some_and(|time| context.is_within_cycles(time, cycle_count))
    }

    /// Returns the members of `held` that came from others, and that no station seems to hold any more.
    pub fn collect_orphans(&self, context: &Context, held: &AliasSet) -> AliasSet {
        if self.has_station_restarted_within(context, RECEIPT_TRIP_CYCLES) {
            return AliasSet::new();
        }
        self.unreceipted.intersection(held)
    }

    /// Returns the streams whose receipts this robot needs, its own first.
    pub fn list_open_streams(&self, inventory: &Inventory) -> Vec<u64> {
        let sets = [inventory.custody(), &self.lost, &self.unreceipted];
        sets.into_iter().flat_map(AliasSet::iter_streams).map(|(stream, _)| stream.0).collect()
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
            if stream.source() != context.id() {
                let unreceipted = (self.unreceipted.remove_stream(stream) & held) - &summary.receipted;
                self.unreceipted.insert_stream(stream, unreceipted);
                continue;
            }
            let custody = get_sequences(inventory.custody());
            change.released.insert_stream(stream, &custody & &summary.saved);
            change.returned.insert_stream(stream, held - &summary.saved - custody);
            for sequence in get_sequences(&self.lost) & &summary.receipted {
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
            EntryKey::Lost => Some(self.lost.to_encoded().encode_to_vec()),
            EntryKey::LostId(alias) => Some(self.lost_id_prefixes.get(alias)?.to_be_bytes().to_vec()),
            _ => None,
        }
    }

    /// Returns `None` if the entry is malformed or belongs to another module.
    pub fn restore_entry(&mut self, key: &EntryKey, value: &[u8]) -> Option<()> {
        match key {
            EntryKey::Lost => self.lost = EncodedAliasSet::decode(value).ok()?.to_set().ok()?,
            EntryKey::LostId(alias) => {
                _ = self.lost_id_prefixes.insert(*alias, u64::from_be_bytes(*value.first_chunk()?))
            }
            _ => return None,
        }
        Some(())
    }
}
