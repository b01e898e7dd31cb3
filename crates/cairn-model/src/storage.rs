//! The contract between the state machine and a store, real or simulated.

use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;

use crate::alias::{Alias, AliasSet, StreamId};
use crate::fleet::{Member, Role};
use crate::header_storage::RestoredHeaders;
use crate::item::Item;
use crate::sequence_set::SequenceSet;
use crate::transfer::TransferClass;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StorageClass {
    Cache,
    /// Never deleted. When several writes make up one payload, it is in custody if any of them was.
    Custody,
}

/// How a node uses its store. It is all that a store knows of its node's role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorageProfile {
    /// Recorded in a data directory, which then refuses any other profile.
    pub name: &'static str,
    /// Whole payloads are never evicted, and too many to read at a start. Addresses are therefore not reused, streams
    /// can retire, and listings have summaries.
    pub is_archive: bool,
    /// A payload in custody may be the only copy anywhere, so its loss is reported, and its bytes are never discarded.
    pub has_sole_copies: bool,
    /// The spatial index holds a copy of each header. That helps where a query lists most of the rows that it scans.
    pub copies_headers: bool,
    /// The transfers that are stored in custody.
    pub custody_classes: &'static [TransferClass],
    /// The default page cache of the index.
    pub index_cache_bytes: u64,
}

impl StorageProfile {
    pub fn get_storage_class(&self, class: TransferClass) -> StorageClass {
        if self.custody_classes.contains(&class) { StorageClass::Custody } else { StorageClass::Cache }
    }
}

impl From<Role> for StorageProfile {
    fn from(role: Role) -> Self {
        use TransferClass::{Archive, Delivery, Replication, Spare};
        let (name, custody_classes, index_cache_bytes): (_, &[_], _) = match role {
            Role::Robot => ("robot", &[], 1 << 20),
            Role::Satellite => ("satellite", &[Archive], 4 << 20),
            Role::Station => ("station", &[Archive, Replication, Delivery, Spare], 64 << 20),
        };
        Self {
            name,
            is_archive: role == Role::Station,
            has_sole_copies: role == Role::Robot,
            copies_headers: role == Role::Robot,
            custody_classes,
            index_cache_bytes,
        }
    }
}

impl Member {
    pub fn get_storage_profile(&self) -> StorageProfile {
        self.role.into()
    }
}

/// The part of each payload's footprint that stands for its rows in the index.
pub const INDEX_FOOTPRINT_BYTES: u64 = 2048;

/// Returns what one payload, whole or partial, counts against [`get_capacity_bytes`], its index entry included.
pub fn get_allocated_bytes(size_bytes: u32) -> u64 {
    (u64::from(size_bytes) + u64::from(size_bytes) / 1024 + 1536).next_multiple_of(4096) + INDEX_FOOTPRINT_BYTES
}

/// Returns the part of a node's `storage_bytes` that payloads may use. The rest is reserved for control records and
/// the index's log, so that a full node still takes receipts.
pub fn get_capacity_bytes(storage_bytes: u64) -> u64 {
    storage_bytes - (storage_bytes / 100).clamp(2 << 20, 1 << 30).min(storage_bytes / 4)
}

/// Changes that a store applies atomically, in field order. Transactions become durable in the order of issue.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Transaction {
    /// Opaque keys and values; `None` deletes the key.
    pub entries: Vec<(Bytes, Option<Bytes>)>,
    /// Payloads that move to the cache class. At their origin, this is the moment of release.
    pub to_cache: AliasSet,
    pub to_custody: AliasSet,
    /// Whole or partial payloads to delete. A store fails the transaction rather than delete one in custody.
    /// In all three sets, aliases that the store lacks are ignored.
    pub deletions: AliasSet,
    /// Entries of [`RestoredState::lost`] that `entries` now record, so that no later start reports them.
    pub acknowledged_losses: AliasSet,
    /// Streams of a station that are no longer retired. Those that were not retired are ignored.
    pub revived: Vec<StreamId>,
    /// Each replaces any earlier retirement of its stream.
    pub retired: Vec<RetiredStream>,
}

/// A stream that a station keeps on disk only. Its payloads stay readable, and a start does not report them.
///
/// The value never changes once stored. If a payload of the stream is added or removed afterwards, or `sequences` was
/// already outdated at the commit, the next start reports the stream in [`RestoredState::changed_retired_streams`].
#[derive(Clone, Debug, PartialEq)]
pub struct RetiredStream {
    /// Assigned by the store, from 1 in order of retirement. The value in a [`Transaction`] is ignored.
    pub number: u64,
    pub stream: StreamId,
    /// The whole payloads held at the retirement.
    pub sequences: SequenceSet,
    /// Opaque to the store.
    pub receipts: Bytes,
}

/// The retired streams to read from a store.
#[derive(Clone, Debug, PartialEq)]
pub enum RetiredSelection {
    /// Those of these streams that are retired.
    Streams(Vec<StreamId>),
    /// The `limit` highest below `number`, in descending order of [`RetiredStream::number`].
    Before { number: u64, limit: u32 },
}

/// The verified, durable chunks of an incomplete payload.
#[derive(Clone, Debug, PartialEq)]
pub struct PartialPayload {
    pub item: Arc<Item>,
    pub chunks: RoaringBitmap,
}

/// A payload in a robot's custody that its store found missing or damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LostPayload {
    pub alias: Alias,
    /// `None` if neither the index nor the record still had the id.
    pub id_prefix: Option<u64>,
}

/// The key of the entry by which a station learns that its directory may be old: after a repair, or a start on another disk.
pub const RESTORED_KEY: &[u8] = b"R";

/// What a store holds durably at a start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RestoredState {
    /// Whole payloads. This set and `custody` omit retired streams, except `changed_retired_streams`.
    pub held: AliasSet,
    /// The whole and partial payloads in the custody class.
    pub custody: AliasSet,
    /// The sum of [`get_allocated_bytes`] over the whole payloads, those of retired streams included.
    pub held_allocated_bytes: u64,
    /// The items of `held` on a robot or satellite. Empty on a station, which loads what it needs after the start.
    pub items: Vec<Arc<Item>>,
    pub partials: Vec<PartialPayload>,
    pub entries: Vec<(Bytes, Bytes)>,
    /// Every loss that no [`Transaction::acknowledged_losses`] has named, whenever it was found. None is in `held`.
    pub lost: Vec<LostPayload>,
    /// The total length of [`RetiredStream::sequences`] over all retired streams, changed or not.
    pub retired_item_count: u64,
    /// Retired streams whose payloads differ from their `sequences`, or did at some time. `held` has the present ones.
    pub changed_retired_streams: Vec<RetiredStream>,
    pub headers: RestoredHeaders,
    /// A station's store lists only what has arrived since its index was damaged. A later start has the rest.
    pub is_rebuilding: bool,
    /// A station's store knows of a record that is missing, unreadable or in the quarantine. Otherwise a rebuilt index lists every local one.
    pub has_damage: bool,
}

/// The payloads that a station's index lists, and that an outage of its object store keeps it from reading.
#[derive(Clone, Debug, PartialEq)]
pub enum Unreadable {
    Only(AliasSet),
    /// The whole object store is out. Its payloads are too many to list, so this lists the local ones.
    AllExcept(AliasSet),
}

impl Default for Unreadable {
    fn default() -> Self {
        Self::Only(AliasSet::new())
    }
}
