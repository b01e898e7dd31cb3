//! The payloads on this node, their storage classes, and the space that they leave.
//!
//! A payload is in one of four states, and counts once against the capacity in each: *reserved* (space is granted, no
//! byte is stored), *partial*, *held* (whole and verified), or *deleting* (evicted, but the deletion is not yet durable).
//! The planner's candidate index follows the held payloads. No method evicts a payload in custody (invariant I4).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::{RestoredState, StorageClass, get_allocated_bytes};
use cairn_model::value::KindSet;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::item_set::ItemSet;
use crate::planner::index::TileIndex;
use crate::timer::has_elapsed;

/// Returns the maximal byte ranges that `chunks` cover in a payload of `size_bytes`.
pub fn list_byte_ranges(chunks: &RoaringBitmap, size_bytes: u32) -> Vec<ByteRange> {
    let mut iterator = chunks.iter();
    std::iter::from_fn(|| iterator.next_range())
        .map(|run| run.start() * CHUNK_BYTES..(run.end() + 1).saturating_mul(CHUNK_BYTES).min(size_bytes))
        .collect()
}

/// Returns the parts of `range` outside `chunks`.
pub fn list_missing_ranges(range: &ByteRange, chunks: &RoaringBitmap) -> Vec<ByteRange> {
    list_byte_ranges(&(get_chunk_indexes(range).collect::<RoaringBitmap>() - chunks), range.end)
}

pub struct Partial {
    pub item: Arc<Item>,
    pub chunks: RoaringBitmap,
    pub written_at: Timestamp,
}

/// Space granted to a put or to a peer's transfers of one item.
pub struct Reservation {
    /// `None` for a put.
    pub sender: Option<NodeId>,
    pub granted_at: Timestamp,
    /// Whether the sender has cancelled a transfer since the last grant, so that others may bring the payload.
    pub is_returned: bool,
    transfer_count: u32,
    /// The granted bytes of the payload that are not yet stored.
    outstanding_bytes: u32,
    pub allocated_bytes: u64,
}

/// Totals over the whole payloads in a robot's or satellite's custody.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Backlog {
    pub item_count: u64,
    pub payload_bytes: u64,
    pub allocated_bytes: u64,
}

impl Backlog {
    fn add_item(&mut self, item: &Item) {
        self.item_count += 1;
        self.payload_bytes += u64::from(item.size_bytes);
        self.allocated_bytes += get_allocated_bytes(item.size_bytes);
    }

    fn subtract_item(&mut self, item: &Item) {
        self.item_count -= 1;
        self.payload_bytes -= u64::from(item.size_bytes);
        self.allocated_bytes -= get_allocated_bytes(item.size_bytes);
    }
}

/// A range that the store has verified and synced.
pub struct StoredRange {
    pub item: Arc<Item>,
    pub range: ByteRange,
    /// Whether the whole payload is now on disk.
    pub is_complete: bool,
    pub class: StorageClass,
    /// `None` for a put.
    pub sender: Option<NodeId>,
}

impl StoredRange {
    /// Returns the sender, if it sent the whole payload. The sender of a last range may lack the others.
    pub fn get_whole_sender(&self) -> Option<NodeId> {
        self.sender.filter(|_| self.range == (0..self.item.size_bytes))
    }
}

/// A payload that failed verification and is no longer on disk.
pub struct CorruptPayload {
    pub alias: Alias,
    /// `None` for a partial payload, and on a station.
    pub id_prefix: Option<u64>,
    pub was_whole: bool,
    pub was_in_custody: bool,
}

#[derive(Default)]
pub struct Inventory {
    /// A station archives: it evicts no whole payload, and has too many to keep their items in memory. So `custody`
    /// lists only its partial payloads, and `items` stays empty.
    is_archive: bool,
    is_rebuilding: bool,
    capacity_bytes: u64,
    /// On a station, only the payloads of its live streams.
    held: AliasSet,
    /// Counts the changes to `held` since the start.
    held_generation: u64,
    /// The part of the generation of `index` that new payloads have caused.
    indexed_count: u64,
    /// The whole and partial payloads that eviction cannot touch.
    custody: AliasSet,
    /// The totals over the members of `items` that are in `custody`.
    backlog: Backlog,
    /// The items of `held`.
    items: ItemSet,
    /// The members of `items` whose kind the manifest lacked when they were made.
    unknown_kinds: AliasSet,
    partials: BTreeMap<Alias, Partial>,
    /// The allocated bytes of each evicted payload whose deletion is not yet durable.
    deleting: BTreeMap<Alias, u64>,
    /// When the driver first deferred a member of `deleting`.
    deferred_at: BTreeMap<Alias, Timestamp>,
    reservations: FxHashMap<Alias, Reservation>,
    /// See [`Self::get_split_grant`].
    split_grants: FxHashMap<Alias, Reservation>,
    held_bytes: u64,
    partial_bytes: u64,
    deleting_bytes: u64,
    reserved_bytes: u64,
    /// What the table of headers takes of `capacity_bytes`.
    header_bytes: u64,
    index: TileIndex,
    /// The payloads found corrupt since the last [`Self::repair_index`].
    corrupt: AliasSet,
}

impl Inventory {
    /// Reads everything of `restored` but its `entries`.
    pub fn restore(context: &Context, capacity_bytes: u64, restored: RestoredState) -> Self {
        let mut inventory = Self {
            is_archive: context.role == Role::Station,
            capacity_bytes,
            held: restored.held,
            is_rebuilding: restored.is_rebuilding,
            custody: restored.custody,
            held_bytes: restored.held_allocated_bytes,
            index: TileIndex::new(context.now),
            ..Self::default()
        };
        for partial in restored.partials {
            inventory.insert_chunks(&partial.item, partial.chunks, context.now);
        }
        for item in &restored.items {
            inventory.insert_item(item, context.fleet());
        }
        if inventory.is_archive {
            inventory.custody.remove_all(&inventory.held);
        }
        inventory
    }

    /// See [`RestoredState::is_rebuilding`].
    pub fn is_rebuilding(&self) -> bool {
        self.is_rebuilding
    }

    pub fn held(&self) -> &AliasSet {
        &self.held
    }

    /// Changes whenever [`Self::held`] does.
    pub fn held_generation(&self) -> u64 {
        self.held_generation
    }

    /// Counts the changes to the index other than new payloads.
    pub fn count_index_revisions(&self) -> u64 {
        self.index.generation() - self.indexed_count
    }

    pub fn custody(&self) -> &AliasSet {
        &self.custody
    }

    pub fn backlog(&self) -> Backlog {
        self.backlog
    }

    pub fn partials(&self) -> &BTreeMap<Alias, Partial> {
        &self.partials
    }

    pub fn index(&self) -> &TileIndex {
        &self.index
    }

    /// For a station, which loads candidates from its store after a start, and drops those of little value.
    pub fn index_mut(&mut self) -> &mut TileIndex {
        &mut self.index
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn set_capacity_bytes(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn deleting_bytes(&self) -> u64 {
        self.deleting_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.held_bytes + self.deleting_bytes + self.get_incomplete_bytes() + self.header_bytes
    }

    pub fn set_header_bytes(&mut self, header_bytes: u64) {
        self.header_bytes = header_bytes;
    }

    /// Returns the capacity that is free, or that the cache or headers take.
    pub fn get_spare_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_custody_bytes() + self.get_incomplete_bytes())
    }

    /// Returns the space of partial payloads and reservations.
    pub fn get_incomplete_bytes(&self) -> u64 {
        self.partial_bytes + self.reserved_bytes
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_used_bytes())
    }

    /// Returns the space of the whole payloads that eviction cannot free.
    pub fn get_custody_bytes(&self) -> u64 {
        if self.is_archive { self.held_bytes } else { self.backlog.allocated_bytes }
    }

    /// Returns the space of the whole payloads that eviction can free.
    pub fn get_cache_bytes(&self) -> u64 {
        self.held_bytes.saturating_sub(self.get_custody_bytes())
    }

    /// Returns how much must be evicted, beyond the pending deletions, to free `needed_bytes`.
    pub fn get_shortfall_bytes(&self, needed_bytes: u64) -> u64 {
        (self.get_used_bytes() - self.deleting_bytes + needed_bytes).saturating_sub(self.capacity_bytes)
    }

    /// Returns whether the capacity is exceeded by no more than what headers take, and no put waits for space.
    pub fn has_header_shortfall(&self) -> bool {
        (1..=self.header_bytes).contains(&self.get_shortfall_bytes(0)) && self.sum_put_reservations() == 0
    }

    /// Returns the further space that receiving any range of an item that is not held whole would take.
    pub fn get_needed_bytes(&self, alias: Alias, size_bytes: u32) -> u64 {
        let is_counted = self.partials.contains_key(&alias) || self.reservations.contains_key(&alias);
        if is_counted { 0 } else { get_allocated_bytes(size_bytes) }
    }

    /// Returns whether the payload is held or partial.
    pub fn contains(&self, alias: Alias) -> bool {
        self.held.contains(alias) || self.partials.contains_key(&alias)
    }

    /// As [`Self::contains`], and true for any alias that a station may hold in a retired stream.
    pub fn may_contain(&self, alias: Alias) -> bool {
        self.contains(alias) || (self.is_archive && self.held.get_stream(alias.stream).is_none())
    }

    /// Adds the payloads of a stream that a station had retired. Their space is already counted.
    pub fn revive_stream(&mut self, stream: StreamId, sequences: SequenceSet) {
        self.held.insert_stream(stream, sequences);
        self.held_generation += 1;
    }

    /// The inverse of [`Self::revive_stream`].
    pub fn retire_stream(&mut self, stream: StreamId) {
        self.held.remove_stream(stream);
        self.held_generation += 1;
    }

    /// Returns the streams that have a partial payload or a reservation.
    pub fn collect_incomplete_streams(&self) -> BTreeSet<StreamId> {
        self.partials.keys().chain(self.reservations.keys()).map(|alias| alias.stream).collect()
    }

    /// Returns the item of a held payload. A station keeps none.
    pub fn get_item(&self, alias: Alias) -> Option<&Arc<Item>> {
        self.items.get(&alias)
    }

    pub fn iter_items<'a>(&'a self, aliases: &'a AliasSet) -> impl Iterator<Item = &'a Arc<Item>> {
        // A few bytes from a peer can list billions of aliases.
        const MAX_LOOKUP_COUNT: u64 = 1 << 20;
        let held = (aliases.len() > MAX_LOOKUP_COUNT).then(|| Vec::from_iter(aliases.intersection(&self.held).iter()));
        let listed = held.is_none().then(|| aliases.iter());
        listed.into_iter().flatten().chain(held.into_iter().flatten()).filter_map(|alias| self.items.get(&alias))
    }

    /// Returns the items of the held payloads, in no particular order.
    pub fn iter_all_items(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.items.iter()
    }

    /// Returns the items of the held payloads outside custody, in no particular order.
    pub fn iter_cached_items(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.items.iter().filter(|item| !self.custody.contains(item.alias))
    }

    /// Returns the aliases of [`Self::iter_cached_items`].
    pub fn collect_cache(&self) -> AliasSet {
        if self.is_archive { AliasSet::new() } else { self.held.difference(&self.custody) }
    }

    /// Returns the streams that have a held payload or one in custody. A stream may appear twice.
    pub fn iter_streams(&self) -> impl Iterator<Item = StreamId> {
        self.held.iter_streams().chain(self.custody.iter_streams()).map(|(stream, _)| stream)
    }

    /// Returns `None` unless the payload is held.
    pub fn get_class(&self, alias: Alias) -> Option<StorageClass> {
        let is_custody = self.is_archive || self.custody.contains(alias);
        self.held.contains(alias).then_some(if is_custody { StorageClass::Custody } else { StorageClass::Cache })
    }

    /// Returns whether the class has changed. That of a station's whole payload never does.
    pub fn set_class(&mut self, alias: Alias, class: StorageClass) -> bool {
        let has_changed = match class {
            StorageClass::Custody if self.is_archive && self.held.contains(alias) => false,
            StorageClass::Custody => self.custody.insert(alias),
            StorageClass::Cache => self.custody.remove(alias),
        };
        if has_changed && let Some(item) = self.items.get(&alias) {
            match class {
                StorageClass::Custody => self.backlog.add_item(item),
                StorageClass::Cache => self.backlog.subtract_item(item),
            }
        }
        has_changed
    }

    pub fn get_reservation(&self, alias: Alias) -> Option<&Reservation> {
        self.reservations.get(&alias)
    }

    /// Returns the ended reservation of a partial payload whose sender has split a granted transfer, as a beam does, and has
    /// yet to send the rest. It takes no space, and its `granted_at` is that of the latest stored range.
    pub fn get_split_grant(&self, alias: Alias) -> Option<&Reservation> {
        self.split_grants.get(&alias)
    }

    pub fn has_reservations(&self, sender: NodeId) -> bool {
        self.reservations.values().any(|reservation| reservation.sender == Some(sender))
    }

    pub fn sum_put_reservations(&self) -> u64 {
        let puts = self.reservations.values().filter(|reservation| reservation.sender.is_none());
        puts.map(|reservation| reservation.allocated_bytes).sum()
    }

    /// Returns the space of each payload that a peer has been granted, including its stored ranges.
    pub fn iter_download_bytes(&self) -> impl Iterator<Item = u64> {
        let downloads = self.reservations.iter().filter(|(_, reservation)| reservation.sender.is_some());
        let get_partial_bytes =
            |alias| self.partials.get(alias).map_or(0, |it| get_allocated_bytes(it.item.size_bytes));
        downloads.map(move |(alias, reservation)| reservation.allocated_bytes + get_partial_bytes(alias))
    }

    /// Returns the grant time and alias of each peer's reservation, in no particular order.
    pub fn list_downloads(&self) -> Vec<(Timestamp, Alias)> {
        let downloads = self.reservations.iter().filter(|(_, reservation)| reservation.sender.is_some());
        downloads.map(|(alias, reservation)| (reservation.granted_at, *alias)).collect()
    }

    /// Reserves the space of the whole payload for one transfer of all of it from `sender`, or for a put.
    pub fn reserve_space(&mut self, alias: Alias, size_bytes: u32, sender: Option<NodeId>, now: Timestamp) {
        self.reserve_range(alias, size_bytes, &(0..size_bytes), sender, now);
    }

    /// Reserves the space of the whole payload for one transfer of `range`.
    pub fn reserve_range(
        &mut self,
        alias: Alias,
        size_bytes: u32,
        range: &ByteRange,
        sender: Option<NodeId>,
        now: Timestamp,
    ) {
        let allocated_bytes = self.get_needed_bytes(alias, size_bytes);
        self.reserved_bytes += allocated_bytes;
        let (transfer_count, outstanding_bytes) = (0, 0);
        let new_reservation = Reservation {
            sender,
            granted_at: now,
            is_returned: false,
            transfer_count,
            outstanding_bytes,
            allocated_bytes,
        };
        let reservation = self.reservations.entry(alias).or_insert(new_reservation);
        if reservation.sender != sender {
            (reservation.transfer_count, reservation.outstanding_bytes) = (0, 0);
        }
        self.split_grants.remove(&alias);
        reservation.transfer_count += 1;
        reservation.outstanding_bytes = reservation.outstanding_bytes.saturating_add(range.len() as u32);
        reservation.sender = sender;
        reservation.granted_at = now;
        reservation.is_returned = false;
    }

    /// Notes that `sender` will not use its grants of `aliases`. Other ranges of a partial payload may be in flight, so
    /// its reservation stays and keeps eviction away.
    pub fn return_grants(&mut self, sender: NodeId, aliases: &AliasSet) {
        let partials: AliasSet = self.partials.keys().copied().collect();
        let is_returned =
            |alias, reservation: &Reservation| reservation.sender == Some(sender) && aliases.contains(alias);
        self.cancel_reservations(|alias, reservation| is_returned(alias, reservation) && !partials.contains(alias));
        self.split_grants.retain(|alias, grant| !is_returned(*alias, grant));
        for alias in partials.iter() {
            if let Some(reservation) = self.reservations.get_mut(&alias) {
                reservation.is_returned |= is_returned(alias, reservation);
            }
        }
    }

    pub fn cancel_reservation(&mut self, alias: Alias) {
        if let Some(reservation) = self.reservations.remove(&alias) {
            self.reserved_bytes -= reservation.allocated_bytes;
        }
    }

    pub fn cancel_reservations(&mut self, is_cancelled: impl Fn(Alias, &Reservation) -> bool) {
        self.split_grants.retain(|alias, grant| !is_cancelled(*alias, grant));
        let cancelled = self.reservations.extract_if(|alias, reservation| is_cancelled(*alias, reservation));
        self.reserved_bytes -= cancelled.map(|(_, reservation)| reservation.allocated_bytes).sum::<u64>();
    }

    /// Counts a stored range, and returns whether it has made its payload held.
    pub fn commit_range(&mut self, stored: &StoredRange, fleet: &Fleet, now: Timestamp) -> bool {
        let item = &stored.item;
        debug_assert!(!self.is_deleting(item.alias), "{} was stored while its deletion was pending", item.alias);
        let mut is_new = false;
        if stored.is_complete {
            self.cancel_reservation(item.alias);
            self.remove_partial(item.alias);
            is_new = self.held.insert(item.alias);
        } else if !self.held.contains(item.alias) {
            self.use_grant(stored, now);
            self.insert_chunks(item, get_chunk_indexes(&stored.range).collect(), now);
        }
        if self.is_archive && self.held.contains(item.alias) {
            self.custody.remove(item.alias);
        } else if stored.class == StorageClass::Custody {
            self.set_class(item.alias, StorageClass::Custody);
        }
        if is_new {
            self.held_generation += 1;
            self.held_bytes += get_allocated_bytes(item.size_bytes);
            self.insert_item(item, fleet);
        }
        is_new
    }

    fn insert_item(&mut self, item: &Arc<Item>, fleet: &Fleet) {
        // A station's index still has the candidate of a payload that is repaired this soon.
        if !(self.is_archive && self.corrupt.remove(item.alias)) {
            self.index.insert(item, fleet);
            self.indexed_count += 1;
        }
        if !self.is_archive {
            if self.custody.contains(item.alias) {
                self.backlog.add_item(item);
            }
            self.items.insert(item.clone());
            self.unknown_kinds.extend(item.kind.is_none().then_some(item.alias));
        }
    }

    /// Counts a range of a partial payload against its reservation or its split grant.
    fn use_grant(&mut self, StoredRange { item, range, .. }: &StoredRange, now: Timestamp) {
        let reservation = self.reservations.remove(&item.alias);
        let Some(mut grant) = reservation.or_else(|| self.split_grants.remove(&item.alias)) else { return };
        self.reserved_bytes -= std::mem::take(&mut grant.allocated_bytes);
        grant.transfer_count = grant.transfer_count.saturating_sub(1);
        grant.outstanding_bytes = grant.outstanding_bytes.saturating_sub(range.len() as u32);
        if grant.transfer_count > 0 {
            self.reservations.insert(item.alias, grant);
        } else if grant.outstanding_bytes > 0 && !grant.is_returned {
            self.split_grants.insert(item.alias, Reservation { granted_at: now, ..grant });
        }
    }

    fn insert_chunks(&mut self, item: &Arc<Item>, chunks: RoaringBitmap, now: Timestamp) {
        let partial = self.partials.entry(item.alias).or_insert_with(|| {
            self.partial_bytes += get_allocated_bytes(item.size_bytes);
            Partial { item: item.clone(), chunks: RoaringBitmap::new(), written_at: now }
        });
        partial.chunks |= chunks;
        partial.written_at = now;
    }

    fn remove_partial(&mut self, alias: Alias) {
        if let Some(partial) = self.partials.remove(&alias) {
            self.split_grants.remove(&alias);
            self.partial_bytes -= get_allocated_bytes(partial.item.size_bytes);
        }
    }

    /// Forgets a whole or partial payload. The caller updates the index.
    fn remove_payload(&mut self, alias: Alias, size_bytes: u32) {
        self.remove_partial(alias);
        if self.held.remove(alias) {
            self.held_generation += 1;
            self.held_bytes = self.held_bytes.saturating_sub(get_allocated_bytes(size_bytes));
        }
        self.set_class(alias, StorageClass::Cache);
        self.items.remove(&alias);
        self.unknown_kinds.remove(alias);
    }

    /// Forgets a payload that the store has quarantined. Returns `None` if it was neither held nor partial.
    pub fn remove_corrupt(&mut self, alias: Alias, size_bytes: u32) -> Option<CorruptPayload> {
        let is_retired = self.is_archive && !self.contains(alias) && !self.is_deleting(alias);
        if is_retired {
            self.held_bytes = self.held_bytes.saturating_sub(get_allocated_bytes(size_bytes));
        } else if !self.contains(alias) {
            return None;
        }
        let corrupt = CorruptPayload {
            alias,
            id_prefix: self.items.get(&alias).map(|item| item.id_prefix),
            was_whole: is_retired || self.held.contains(alias),
            was_in_custody: self.custody.contains(alias),
        };
        if let Some(item) = self.items.get(&alias) {
            self.index.remove(std::slice::from_ref(item));
        }
        if corrupt.was_whole {
            self.corrupt.insert(alias);
        }
        self.remove_payload(alias, size_bytes);
        Some(corrupt)
    }

    /// Updates the index once for a batch of corrupt payloads, because that takes time in proportion to its size.
    pub fn repair_index(&mut self, fleet: &Fleet) {
        let corrupt = std::mem::take(&mut self.corrupt);
        if corrupt.is_empty() {
            return;
        }
        if self.is_archive {
            self.index.retain(|candidate| !corrupt.contains(candidate.alias()));
        } else {
            // The index has dropped the candidates that the lost payloads made redundant.
            self.rebuild_index(fleet);
        }
    }

    pub fn is_deleting(&self, alias: Alias) -> bool {
        self.deleting.contains_key(&alias)
    }

    pub fn iter_deleting(&self) -> impl Iterator<Item = Alias> {
        self.deleting.keys().copied()
    }

    /// Forgets the cached payloads, whole or partial, of `aliases`. Their space counts until [`Self::finish_deletion`].
    pub fn begin_deletions(&mut self, aliases: impl Iterator<Item = Alias>) {
        let get_item = |alias| self.items.get(&alias).unwrap_or_else(|| &self.partials[&alias].item).clone();
        let items: Vec<_> = aliases.map(get_item).collect();
        for item in &items {
            assert!(!self.custody.contains(item.alias), "eviction selected {}, which is in custody", item.alias);
            self.remove_payload(item.alias, item.size_bytes);
            self.insert_deletion(item.alias, get_allocated_bytes(item.size_bytes));
        }
        self.index.remove(&items);
    }

    /// As [`Self::begin_deletions`], for the reservation and any partial payload of `alias`.
    pub fn cancel_download(&mut self, alias: Alias) {
        assert!(!self.custody.contains(alias), "the cancelled download {alias} is in custody");
        let mut allocated_bytes = self.get_reservation(alias).map_or(0, |reservation| reservation.allocated_bytes);
        self.cancel_reservation(alias);
        if let Some(partial) = self.partials.get(&alias) {
            allocated_bytes = get_allocated_bytes(partial.item.size_bytes);
            self.remove_partial(alias);
        }
        self.insert_deletion(alias, allocated_bytes);
    }

    fn insert_deletion(&mut self, alias: Alias, allocated_bytes: u64) {
        self.deleting_bytes += allocated_bytes;
        self.deleting_bytes -= self.deleting.insert(alias, allocated_bytes).unwrap_or(0);
    }

    /// Notes that the driver has deferred the deletions of `aliases`.
    pub fn defer_deletions(&mut self, aliases: &AliasSet, now: Timestamp) {
        aliases.iter().for_each(|alias| _ = self.deferred_at.entry(alias).or_insert(now));
    }

    /// Returns the space of the deletions that have been deferred for at least `duration_ms`.
    pub fn sum_deferred_bytes(&self, duration_ms: i64, now: Timestamp) -> u64 {
        let overdue = self.deferred_at.iter().filter(|(_, time)| has_elapsed(now, **time, duration_ms));
        overdue.filter_map(|(alias, _)| self.deleting.get(alias)).sum()
    }

    pub fn finish_deletion(&mut self, alias: Alias) {
        self.deferred_at.remove(&alias);
        self.deleting_bytes -= self.deleting.remove(&alias).unwrap_or(0);
    }

    /// Returns the held payloads whose kind the manifest lacked when their items were made.
    pub fn collect_unknown_kinds(&self) -> AliasSet {
        self.unknown_kinds.clone()
    }

    /// Treats the items of `kinds` as of unknown kinds, because those indexes have other meanings.
    pub fn invalidate_kinds(&mut self, kinds: KindSet) {
        let items = self.iter_all_items().filter(|item| item.kind.is_some() && kinds.contains(item.kind));
        for item in Vec::from_iter(items.map(|item| Item { kind: None, ..Item::clone(item) })) {
            self.unknown_kinds.insert(item.alias);
            self.items.insert(Arc::new(item));
        }
    }

    /// Replaces the items of held payloads with versions of another kind. Returns whether any has changed.
    pub fn replace_items(&mut self, items: impl IntoIterator<Item = Arc<Item>>, fleet: &Fleet) -> bool {
        let mut has_changed = false;
        for item in items {
            if self.items.get(&item.alias).is_some_and(|own| *own != item) {
                match item.kind {
                    Some(_) => self.unknown_kinds.remove(item.alias),
                    None => self.unknown_kinds.insert(item.alias),
                };
                self.items.insert(item);
                has_changed = true;
            }
        }
        if has_changed {
            self.rebuild_index(fleet);
        }
        has_changed
    }

    /// Builds the index as a start would: from all items, and not from its own candidates, which omit those that were
    /// retracted, of an unknown kind, or redundant. A station's index becomes empty, and its role loads it again.
    pub fn rebuild_index(&mut self, fleet: &Fleet) {
        self.index.clear();
        if !self.is_archive {
            self.held.iter().filter_map(|alias| self.items.get(&alias)).for_each(|item| self.index.insert(item, fleet));
        }
        self.corrupt = AliasSet::new();
    }
}
