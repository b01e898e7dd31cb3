//! The durable state of one simulated node, following [`cairn_model::storage`]. Payloads are lengths, not bytes.
//!
//! A write becomes durable 16 to 31 ms after it is issued. A `kill` fault may lose any unsynced write, or tear a
//! received range at a chunk boundary. A corrupt payload is found when it is next sent, answered or scrubbed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::grid::Region;
use cairn_model::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_model::storage::{
    PartialPayload, RestoredState, RetiredSelection, RetiredStream, StorageClass, Transaction, get_allocated_bytes,
    get_capacity_bytes,
};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::catalog::{Catalog, get_observation_index};
use super::header_table::HeaderTable;
use super::retired::RetiredStreams;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteOutcome {
    pub is_complete: bool,
    /// The written bytes that the store already held.
    pub duplicate_bytes: u32,
}

/// The observations that a transaction changed.
#[derive(Debug, PartialEq, Eq)]
pub struct CommitOutcome {
    pub moved_to_cache: Vec<u32>,
    pub moved_to_custody: Vec<u32>,
    pub deleted: Vec<u32>,
}

/// Sets hold observation indexes. A clone is a snapshot of the disk.
#[derive(Clone)]
pub struct SimulatedStore<'a> {
    catalog: &'a Catalog,
    /// What the quota allows.
    capacity_bytes: u64,
    /// What the file system allows.
    disk_bytes: u64,
    /// The number of kinds in the node's manifest. Items of later kinds are read without one.
    kind_count: usize,
    used_bytes: u64,
    whole: RoaringBitmap,
    /// The stored chunks of each incomplete payload.
    partials: BTreeMap<u32, RoaringBitmap>,
    custody: RoaringBitmap,
    /// Payloads that will fail their next verification.
    corrupt: RoaringBitmap,
    entries: FxHashMap<Bytes, Bytes>,
    retired: RetiredStreams,
    headers: HeaderTable,
}

impl<'a> SimulatedStore<'a> {
    pub fn new(catalog: &'a Catalog, storage_bytes: u64) -> Self {
        Self {
            catalog,
            capacity_bytes: get_capacity_bytes(storage_bytes),
            disk_bytes: u64::MAX,
            kind_count: usize::MAX,
            used_bytes: 0,
            whole: RoaringBitmap::new(),
            partials: BTreeMap::new(),
            custody: RoaringBitmap::new(),
            corrupt: RoaringBitmap::new(),
            entries: FxHashMap::default(),
            retired: RetiredStreams::default(),
            headers: HeaderTable::default(),
        }
    }

    pub(super) fn headers(&self) -> &HeaderTable {
        &self.headers
    }

    pub(super) fn headers_mut(&mut self) -> &mut HeaderTable {
        &mut self.headers
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Returns the footprint that both the quota and the file system allow.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes.min(self.disk_bytes)
    }

    pub fn set_disk_bytes(&mut self, disk_bytes: u64) {
        self.disk_bytes = disk_bytes;
    }

    pub fn set_kind_count(&mut self, kind_count: usize) {
        self.kind_count = kind_count;
    }

    /// Returns `item` with the kind that this node's manifest gives it, whatever its sender's did.
    pub fn resolve_kind(&self, item: Arc<Item>) -> Arc<Item> {
        if item.kind.is_some_and(|kind| usize::from(kind.0) < self.kind_count) {
            return item;
        }
        let kind = self.catalog.get_item(get_observation_index(&item)).kind;
        Arc::new(Item { kind: kind.filter(|kind| usize::from(kind.0) < self.kind_count), ..Item::clone(&item) })
    }

    /// Makes `range` of `item` durable. Returns `None`, and changes nothing, if it exceeds the capacity.
    pub fn write_range(&mut self, item: &Arc<Item>, range: &ByteRange, class: StorageClass) -> Option<WriteOutcome> {
        let index = get_observation_index(item);
        let was_whole = self.whole.contains(index);
        let is_new = !was_whole && !self.partials.contains_key(&index);
        if is_new {
            let used_bytes = self.used_bytes + get_allocated_bytes(item.size_bytes);
            self.used_bytes = (used_bytes <= self.get_capacity_bytes()).then_some(used_bytes)?;
        }
        if class == StorageClass::Custody {
            self.custody.insert(index);
        }
        let duplicate_bytes = if is_new { 0 } else { self.count_held_bytes(index, range) };
        if !was_whole {
            self.retired.mark_changed(item.alias.stream);
        }
        let is_complete = *range == (0..item.size_bytes) || was_whole || {
            let chunks = self.partials.entry(index).or_default();
            chunks.insert_range(get_chunk_indexes(range));
            chunks.contains_range(get_chunk_indexes(&(0..item.size_bytes)))
        };
        if is_complete {
            self.partials.remove(&index);
            self.whole.insert(index);
        }
        Some(WriteOutcome { is_complete, duplicate_bytes })
    }

    pub fn deletes_custody(&self, transaction: &Transaction) -> bool {
        let ends_in_custody = |index: u32| {
            let alias = self.get_item(index).alias;
            transaction.to_custody.contains(alias)
                || (self.custody.contains(index) && !transaction.to_cache.contains(alias))
        };
        self.catalog
            .resolve_aliases(&transaction.deletions)
            .into_iter()
            .filter(|index| self.contains(*index))
            .any(ends_in_custody)
    }

    /// Applies `transaction`. Returns `None`, and changes nothing, if it would delete a payload in custody.
    pub fn commit_transaction(&mut self, transaction: Transaction) -> Option<CommitOutcome> {
        let [mut moved_to_cache, mut moved_to_custody, deleted] =
            [&transaction.to_cache, &transaction.to_custody, &transaction.deletions].map(|aliases| {
                let mut indexes = self.catalog.resolve_aliases(aliases);
                indexes.retain(|index| self.contains(*index));
                indexes
            });
        if self.deletes_custody(&transaction) {
            return None;
        }
        for (key, value) in transaction.entries {
            match value {
                Some(value) => self.entries.insert(key, value),
                None => self.entries.remove(&key),
            };
        }
        moved_to_cache.retain(|index| self.custody.remove(*index));
        moved_to_custody.retain(|index| self.custody.insert(*index));
        deleted.iter().for_each(|index| self.remove_payload(*index));
        transaction.revived.into_iter().for_each(|stream| self.retired.revive_stream(stream));
        for retired in transaction.retired {
            let stored = self.catalog.list_stream(retired.stream).into_iter().filter(|index| self.contains(*index));
            let sequences = stored.map(|index| self.get_item(index).alias.sequence).collect();
            self.retired.retire_stream(retired, &sequences);
        }
        Some(CommitOutcome { moved_to_cache, moved_to_custody, deleted })
    }

    /// Returns how many bytes of `range` the store holds of the observation at `index`.
    pub fn count_held_bytes(&self, index: u32, range: &ByteRange) -> u32 {
        if self.whole.contains(index) {
            return range.end - range.start;
        }
        let Some(chunks) = self.partials.get(&index) else { return 0 };
        chunks.range(get_chunk_indexes(range)).map(|chunk| (range.end - chunk * CHUNK_BYTES).min(CHUNK_BYTES)).sum()
    }

    /// Returns the items of those `aliases` whose payloads are whole.
    pub fn load_items(&self, aliases: &AliasSet) -> Vec<Arc<Item>> {
        self.iter_whole(aliases).map(|index| self.resolve_kind(self.get_item(index).clone())).collect()
    }

    pub fn load_retired_streams(&self, selection: &RetiredSelection) -> Vec<RetiredStream> {
        self.retired.select_streams(selection)
    }

    /// Returns the observation indexes of those `aliases` whose payloads are whole.
    pub fn iter_whole(&self, aliases: &AliasSet) -> impl Iterator<Item = u32> {
        self.catalog.resolve_aliases(aliases).into_iter().filter(|index| self.whole.contains(*index))
    }

    /// Returns the whole items in the tiles of `region`.
    pub fn find_items(&self, region: &Region) -> Vec<Arc<Item>> {
        (self.catalog.find_candidates(region) & &self.whole)
            .iter()
            .map(|index| self.resolve_kind(self.get_item(index).clone()))
            .collect()
    }

    /// Returns the whole payloads that were captured from `min_captured_at` on.
    pub fn list_recent_aliases(&self, min_captured_at: Timestamp) -> AliasSet {
        let items = self.whole.iter().map(|index| self.get_item(index));
        items.filter(|item| item.captured_at >= min_captured_at).map(|item| item.alias).collect()
    }

    pub fn list_intact(&self) -> RoaringBitmap {
        &self.whole - &self.corrupt
    }

    pub fn list_custody(&self) -> RoaringBitmap {
        self.custody.clone()
    }

    pub fn is_corrupt(&self, index: u32) -> bool {
        self.corrupt.contains(index)
    }

    pub fn list_corrupt(&self) -> Vec<Arc<Item>> {
        self.corrupt.iter().map(|index| self.resolve_kind(self.get_item(index).clone())).collect()
    }

    /// Damages up to `payload_count` whole payloads, chosen at random.
    pub fn corrupt_payloads(&mut self, payload_count: u32, random: &mut impl rand::Rng) {
        self.corrupt.extend(self.sample_intact(payload_count, random));
    }

    /// Removes up to `payload_count` whole payloads, chosen at random, and returns their observation indexes.
    pub fn lose_payloads(&mut self, payload_count: u32, random: &mut impl rand::Rng) -> Vec<u32> {
        let indexes = self.sample_intact(payload_count, random);
        indexes.iter().for_each(|index| self.remove_payload(*index));
        indexes
    }

    fn sample_intact(&self, payload_count: u32, random: &mut impl rand::Rng) -> Vec<u32> {
        let intact = self.list_intact();
        let ranks =
            rand::seq::index::sample(random, intact.len() as usize, intact.len().min(payload_count.into()) as usize);
        ranks.into_iter().filter_map(|rank| intact.select(rank as u32)).collect()
    }

    /// Returns false, and removes the payload, if the observation at `index` is corrupt.
    pub fn verify_payload(&mut self, index: u32) -> bool {
        let is_corrupt = self.is_corrupt(index);
        if is_corrupt {
            self.remove_payload(index);
        }
        !is_corrupt
    }

    /// `includes_items` is false on a station.
    pub fn restore_state(&self, includes_items: bool) -> RestoredState {
        let items = || self.whole.iter().map(|index| self.get_item(index));
        let mut entries: Vec<_> = self.entries.clone().into_iter().collect();
        entries.sort_unstable();
        let is_live = |alias: &Alias| self.retired.is_live(alias.stream);
        RestoredState {
            lost: Vec::new(),
            is_rebuilding: false,
            has_damage: false,
            held: items().map(|item| item.alias).filter(is_live).collect(),
            custody: self.custody.iter().map(|index| self.get_item(index).alias).filter(is_live).collect(),
            retired_item_count: self.retired.count_items(),
            changed_retired_streams: self.retired.list_changed(),
            held_allocated_bytes: items().map(|item| get_allocated_bytes(item.size_bytes)).sum(),
            items: if includes_items {
                items().map(|item| self.resolve_kind(item.clone())).collect()
            } else {
                Vec::new()
            },
            partials: (self.partials.iter())
                .map(|(index, chunks)| PartialPayload {
                    item: self.resolve_kind(self.get_item(*index).clone()),
                    chunks: chunks.clone(),
                })
                .collect(),
            entries,
            headers: Default::default(),
        }
    }

    fn contains(&self, index: u32) -> bool {
        self.whole.contains(index) || self.partials.contains_key(&index)
    }

    fn get_item(&self, index: u32) -> &Arc<Item> {
        self.catalog.get_item(index)
    }

    fn remove_payload(&mut self, index: u32) {
        self.retired.mark_changed(self.get_item(index).alias.stream);
        self.used_bytes -= get_allocated_bytes(self.get_item(index).size_bytes);
        for set in [&mut self.whole, &mut self.custody, &mut self.corrupt] {
            set.remove(index);
        }
        self.partials.remove(&index);
    }
}
