//! What a node holds, in which storage class, and how much space that leaves.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::fleet::NodeId;
use cairn_model::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_model::storage::{StorageClass, get_footprint_bytes};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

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
    transfer_count: u32,
    footprint_bytes: u64,
}

/// Totals over the whole payloads in a robot's or satellite's custody.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Backlog {
    pub item_count: u64,
    pub payload_bytes: u64,
    pub footprint_bytes: u64,
}

impl Backlog {
    /// `sign` is 1 to add `item`, and -1 to subtract it.
    fn add_item(&mut self, item: Option<&Arc<Item>>, sign: i64) {
        let Some(item) = item else { return };
        let add = |total: &mut u64, amount: u64| *total = total.saturating_add_signed(sign * amount as i64);
        add(&mut self.item_count, 1);
        add(&mut self.payload_bytes, item.size_bytes.into());
        add(&mut self.footprint_bytes, get_footprint_bytes(item.size_bytes));
    }
}

#[derive(Default)]
pub struct Holdings {
    pub capacity_bytes: u64,
    pub held: AliasSet,
    /// Counts the changes to `held` since the start.
    pub held_generation: u64,
    /// Whole and partial payloads that eviction cannot touch. A station, which evicts no whole payload, lists only
    /// partial ones. Only the methods here change it or `items`, because they also maintain `backlog`.
    pub custody: AliasSet,
    pub backlog: Backlog,
    /// The items of `held`; empty on a station.
    pub items: FxHashMap<Alias, Arc<Item>>,
    pub partials: BTreeMap<Alias, Partial>,
    /// Evicted payloads whose deletion is not yet durable, with their footprints.
    pub deleting: BTreeMap<Alias, u64>,
    pub held_bytes: u64,
    partial_bytes: u64,
    deleting_bytes: u64,
    reserved_bytes: u64,
    reservations: FxHashMap<Alias, Reservation>,
}

impl Holdings {
    pub fn get_used_bytes(&self) -> u64 {
        self.held_bytes + self.deleting_bytes + self.get_incomplete_bytes()
    }

    pub fn get_incomplete_bytes(&self) -> u64 {
        self.partial_bytes + self.reserved_bytes
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_used_bytes())
    }

    /// Returns how much must be evicted, beyond the pending deletions, to free `needed_bytes`.
    pub fn get_shortfall_bytes(&self, needed_bytes: u64) -> u64 {
        (self.get_used_bytes() - self.deleting_bytes + needed_bytes).saturating_sub(self.capacity_bytes)
    }

    pub fn contains(&self, alias: Alias) -> bool {
        self.held.contains(alias) || self.partials.contains_key(&alias)
    }

    pub fn iter_items<'a>(&'a self, aliases: &'a AliasSet) -> impl Iterator<Item = &'a Arc<Item>> {
        aliases.iter().filter_map(|alias| self.items.get(&alias))
    }

    /// Keeps the item of a payload that has just become whole.
    pub fn insert_item(&mut self, item: Arc<Item>) {
        self.backlog.add_item(self.custody.contains(item.alias).then_some(&item), 1);
        self.items.insert(item.alias, item);
    }

    /// Returns whether the class has changed.
    pub fn set_class(&mut self, alias: Alias, class: StorageClass) -> bool {
        let (has_changed, sign) = match class {
            StorageClass::Custody => (self.custody.insert(alias), 1),
            StorageClass::Cache => (self.custody.remove(alias), -1),
        };
        if has_changed {
            self.backlog.add_item(self.items.get(&alias), sign);
        }
        has_changed
    }

    pub fn set_classes(&mut self, aliases: &AliasSet, class: StorageClass) {
        aliases.iter().for_each(|alias| _ = self.set_class(alias, class));
    }

    /// Removes a station's whole payloads from `custody`.
    pub fn unlist_archived(&mut self) {
        self.custody.remove_all(&self.held);
    }

    pub fn get_class(&self, alias: Alias) -> StorageClass {
        if self.custody.contains(alias) { StorageClass::Custody } else { StorageClass::Cache }
    }

    pub fn has_reservations(&self, sender: NodeId) -> bool {
        self.reservations.values().any(|reservation| reservation.sender == Some(sender))
    }

    pub fn sum_put_reservations(&self) -> u64 {
        let puts = self.reservations.values().filter(|reservation| reservation.sender.is_none());
        puts.map(|reservation| reservation.footprint_bytes).sum()
    }

    /// Returns the grant time and alias of each peer's reservation, in no particular order.
    pub fn list_downloads(&self) -> Vec<(Timestamp, Alias)> {
        let downloads = self.reservations.iter().filter(|(_, reservation)| reservation.sender.is_some());
        downloads.map(|(alias, reservation)| (reservation.granted_at, *alias)).collect()
    }

    pub fn get_reservation(&self, alias: Alias) -> Option<&Reservation> {
        self.reservations.get(&alias)
    }

    /// Returns the further space that receiving any range of an item that is not held whole would take.
    pub fn get_needed_bytes(&self, alias: Alias, size_bytes: u32) -> u64 {
        let is_counted = self.partials.contains_key(&alias) || self.reservations.contains_key(&alias);
        if is_counted { 0 } else { get_footprint_bytes(size_bytes) }
    }

    pub fn reserve(&mut self, alias: Alias, size_bytes: u32, sender: Option<NodeId>, now: Timestamp) {
        let footprint_bytes = self.get_needed_bytes(alias, size_bytes);
        self.reserved_bytes += footprint_bytes;
        let reservation = self.reservations.entry(alias).or_insert(Reservation {
            sender,
            granted_at: now,
            transfer_count: 0,
            footprint_bytes,
        });
        reservation.transfer_count = if reservation.sender == sender { reservation.transfer_count + 1 } else { 1 };
        (reservation.sender, reservation.granted_at) = (sender, now);
    }

    pub fn cancel_reservation(&mut self, alias: Alias) {
        if let Some(reservation) = self.reservations.remove(&alias) {
            self.reserved_bytes -= reservation.footprint_bytes;
        }
    }

    pub fn cancel_reservations(&mut self, is_cancelled: impl Fn(Alias, &Reservation) -> bool) {
        let cancelled = self.reservations.extract_if(|alias, reservation| is_cancelled(*alias, reservation));
        self.reserved_bytes -= cancelled.map(|(_, reservation)| reservation.footprint_bytes).sum::<u64>();
    }

    pub fn insert_chunks(&mut self, item: &Arc<Item>, chunks: RoaringBitmap, now: Timestamp) {
        if let Some(reservation) = self.reservations.get_mut(&item.alias) {
            self.reserved_bytes -= std::mem::take(&mut reservation.footprint_bytes);
            reservation.transfer_count -= 1;
            if reservation.transfer_count == 0 {
                self.reservations.remove(&item.alias);
            }
        }
        let partial = self.partials.entry(item.alias).or_insert_with(|| {
            self.partial_bytes += get_footprint_bytes(item.size_bytes);
            Partial { item: item.clone(), chunks: RoaringBitmap::new(), written_at: now }
        });
        partial.chunks |= chunks;
        partial.written_at = now;
    }

    /// Counts a whole payload, and returns whether it is new.
    pub fn insert_whole(&mut self, item: &Item) -> bool {
        self.cancel_reservation(item.alias);
        self.remove_partial(item.alias);
        let is_new = self.held.insert(item.alias);
        if is_new {
            self.held_generation += 1;
            self.held_bytes += get_footprint_bytes(item.size_bytes);
        }
        is_new
    }

    fn remove_partial(&mut self, alias: Alias) {
        if let Some(partial) = self.partials.remove(&alias) {
            self.partial_bytes -= get_footprint_bytes(partial.item.size_bytes);
        }
    }

    /// Forgets a whole or partial payload.
    pub fn remove(&mut self, alias: Alias, size_bytes: u32) {
        self.remove_partial(alias);
        if self.held.remove(alias) {
            self.held_generation += 1;
            self.held_bytes = self.held_bytes.saturating_sub(get_footprint_bytes(size_bytes));
        }
        self.set_class(alias, StorageClass::Cache);
        self.items.remove(&alias);
    }

    /// Forgets a payload, but counts its space until [`Self::finish_deletion`].
    pub fn begin_deletion(&mut self, item: &Item) {
        self.remove(item.alias, item.size_bytes);
        self.insert_deletion(item.alias, get_footprint_bytes(item.size_bytes));
    }

    /// As [`Self::begin_deletion`], for a reservation and any partial payload of `alias`.
    pub fn cancel_download(&mut self, alias: Alias) {
        let reserved_bytes = self.get_reservation(alias).map_or(0, |reservation| reservation.footprint_bytes);
        self.cancel_reservation(alias);
        match self.partials.get(&alias) {
            Some(partial) => self.begin_deletion(&partial.item.clone()),
            None => self.insert_deletion(alias, reserved_bytes),
        }
    }

    fn insert_deletion(&mut self, alias: Alias, footprint_bytes: u64) {
        self.deleting_bytes += footprint_bytes;
        self.deleting_bytes -= self.deleting.insert(alias, footprint_bytes).unwrap_or(0);
    }

    pub fn finish_deletion(&mut self, alias: Alias) {
        self.deleting_bytes -= self.deleting.remove(&alias).unwrap_or(0);
    }
}
