//! The second tier of an archive: immutable **packs** of records in an object store.
//!
//! The store decides what goes into each pack and where every payload is. Its caller moves the bytes, and takes each
//! pack through these durable steps. A crash between any two loses nothing, and the step is simply repeated.
//!
//! 1. [`Store::plan_pack`] fixes the pack's payloads, so that a repeated upload gives the same object.
//! 2. The caller uploads [`Store::build_pack`], reads it back, and calls [`Store::record_upload`].
//! 3. When local space is needed, the caller verifies the pack again. [`Store::release_pack`] then points the rows to
//!    the pack and frees their local records.
//!
//! A row's address then is [`FIRST_PACKED_ADDRESS`], plus the pack's number times 2^32, plus the offset in the pack.

mod adoption;
mod awaited;
mod checks;
mod format;
mod outage;
mod release;
mod upload;

use std::ops::Range;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use parking_lot::Mutex;
use rusqlite::{Connection, Params};

pub use self::adoption::{PreparedPack, insert_further_copy, insert_pack};
use self::checks::record_damaged_object;
pub use self::checks::{CheckSummary, mark_unverified, record_packed_removal, request_other_copies};
pub use self::format::{PackEntry, PackScan, fills_pack, scan_pack};
pub use self::outage::Outage;
pub use self::release::count_damaged_payloads;
pub use self::upload::{BuiltPack, PackPlan, Planning};
use crate::change::{Change, Group};
use crate::config::Notice;
use crate::error::{Result, StoreError};
use crate::payload_store::PayloadStore;
use crate::store::Store;

/// The segments use the addresses below this one.
pub const FIRST_PACKED_ADDRESS: u64 = 1 << 62;
const OFFSET_BIT_COUNT: u32 = 32;

/// Reads ranges of packs. Calls may block for as long as the object store's timeout.
pub trait PackReader: Send + Sync {
    /// Returns fewer bytes only if the object store has confirmed that the pack is missing or shorter. Any doubt is an
    /// error, which the store treats as an outage.
    fn read_range(&self, pack: &StoredPack, range: Range<u64>) -> Result<Bytes, String>;

    /// Makes the next reads of `pack` reach its disk, if they pass through a cache.
    fn drop_cached_bytes(&self, _pack: &StoredPack) {}
}

/// A pack and its index, in the object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredPack {
    pub hash: blake3::Hash,
    pub index_hash: blake3::Hash,
    pub size_bytes: u64,
}

impl StoredPack {
    /// The `index_hash` of a pack that has no intact index yet.
    pub const NO_INDEX_HASH: blake3::Hash = blake3::Hash::from_bytes([0; 32]);
}

/// A pack that the store's index lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexedPack {
    pub number: u32,
    pub stored: StoredPack,
    /// The consecutive checks that could not read it.
    pub failure_count: u32,
}

/// The object store that a store has been connected to.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ArchiveBinding {
    pub location: String,
    /// The random id in the object store's claim, which a copy of its objects keeps. `None` after a declared loss.
    pub claim_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveState {
    pub binding: Option<ArchiveBinding>,
    /// False in a new or rebuilt index, until every pack in the object store has been adopted.
    pub is_synchronized: bool,
    /// The payloads whose only copy is in a pack.
    pub packed_count: u64,
    pub packed_footprint_bytes: u64,
}

pub fn get_pack_addresses(number: u32) -> Range<u64> {
    let start = FIRST_PACKED_ADDRESS + (u64::from(number) << OFFSET_BIT_COUNT);
    start..start + (1 << OFFSET_BIT_COUNT)
}

fn get_pack_number(address: u64) -> u32 {
    ((address - FIRST_PACKED_ADDRESS) >> OFFSET_BIT_COUNT) as u32
}

/// Returns the offset in its pack of a packed `address`.
pub fn get_pack_offset(address: u64) -> u64 {
    address & u64::from(u32::MAX)
}

/// Returns the bounds of the pack's addresses, as the parameters of `address >= ? AND address < ?`.
pub fn get_address_parameters(number: u32) -> [i64; 2] {
    let addresses = get_pack_addresses(number);
    [addresses.start, addresses.end].map(u64::cast_signed)
}

pub fn read_archive_state(connection: &Connection) -> Result<ArchiveState> {
    let sql = "SELECT location, claim_id, is_synchronized, packed_count, packed_footprint_bytes FROM archive_state";
    Ok(connection.prepare_cached(sql)?.query_row([], |row| {
        let (location, claim_id): (Option<String>, _) = (row.get(0)?, row.get(1)?);
        Ok(ArchiveState {
            binding: location.map(|location| ArchiveBinding { location, claim_id }),
            is_synchronized: row.get(2)?,
            packed_count: row.get::<_, i64>(3)?.cast_unsigned(),
            packed_footprint_bytes: row.get::<_, i64>(4)?.cast_unsigned(),
        })
    })?)
}

/// Adds `count` payloads with `footprint_bytes` in all to those that are only in packs. Both are negative for a removal.
pub fn add_packed_totals(connection: &Connection, count: i64, footprint_bytes: i64) -> Result<()> {
    let sql =
        "UPDATE archive_state SET packed_count = packed_count + ?, packed_footprint_bytes = packed_footprint_bytes + ?";
    connection.prepare_cached(sql)?.execute([count, footprint_bytes])?;
    Ok(())
}

/// Returns the uploaded packs that the SQL `clauses` select; they start with a condition.
fn select_packs(connection: &Connection, clauses: &str, parameters: impl Params) -> Result<Vec<IndexedPack>> {
    let sql = format!(
        "SELECT number, hash, index_hash, size_bytes, failure_count FROM packs WHERE +hash NOT NULL AND {clauses}"
    );
    connection.prepare_cached(&sql)?.query_and_then(parameters, decode_pack)?.collect()
}

fn decode_pack(row: &rusqlite::Row) -> Result<IndexedPack> {
    let (number, hash, index_hash, size_bytes, failure_count): (_, [u8; 32], [u8; 32], u32, _) = row.try_into()?;
    let stored = StoredPack { hash: hash.into(), index_hash: index_hash.into(), size_bytes: size_bytes.into() };
    Ok(IndexedPack { number, stored, failure_count })
}

fn find_pack(connection: &Connection, condition: &str, parameters: impl Params) -> Result<Option<IndexedPack>> {
    Ok(select_packs(connection, &format!("{condition} ORDER BY number LIMIT 1"), parameters)?.pop())
}

/// Passes every uploaded pack to `visit`. It also works on the index of an earlier release.
pub fn visit_packs(connection: &Connection, mut visit: impl FnMut(IndexedPack) -> Result<()>) -> Result<()> {
    if !connection.table_exists(None, "packs")? {
        return Ok(());
    }
    let sql = "SELECT number, hash, index_hash, size_bytes, 0 FROM packs WHERE +hash NOT NULL";
    connection.prepare(sql)?.query_and_then([], decode_pack)?.try_for_each(|pack| visit(pack?))
}

/// One pack, addressed by offset.
pub(crate) struct RemotePack {
    reader: Arc<dyn PackReader>,
    stored: StoredPack,
}

impl RemotePack {
    pub fn drop_cached_bytes(&self) {
        self.reader.drop_cached_bytes(&self.stored);
    }
}

impl PayloadStore for RemotePack {
    fn read_bytes(&self, addresses: Range<u64>) -> Result<Bytes> {
        self.reader.read_range(&self.stored, addresses).map_err(StoreError::ArchiveUnavailable)
    }
}

impl Store {
    /// Until this is called, reads of payloads that are only in packs fail as in an outage. Later calls are ignored.
    pub fn set_pack_reader(&self, reader: Arc<dyn PackReader>) {
        let _ = self.volume().pack_reader.set(reader);
    }

    pub fn read_archive_state(&self) -> Result<ArchiveState> {
        self.read_index(read_archive_state)
    }

    /// Returns the first uploaded pack whose number exceeds `number`.
    pub fn find_pack_after(&self, number: u32) -> Result<Option<IndexedPack>> {
        self.read_index(|connection| find_pack(connection, "number > ?", [number]))
    }

    pub fn find_last_pack(&self) -> Result<Option<IndexedPack>> {
        self.read_index(|connection| Ok(select_packs(connection, "true ORDER BY number DESC LIMIT 1", [])?.pop()))
    }

    pub fn find_pack_by_hash(&self, hash: &blake3::Hash) -> Result<Option<IndexedPack>> {
        self.read_index(|connection| find_pack(connection, "hash = ?", [hash.as_bytes()]))
    }

    pub fn bind_archive(&self, binding: ArchiveBinding) -> Result<()> {
        // The new location may have intact copies of the dropped packs.
        self.execute_statement(
            "DELETE FROM damaged_packs WHERE hash NOT IN (SELECT hash FROM packs WHERE hash NOT NULL)",
            (),
        )?;
        self.execute_statement(
            "UPDATE archive_state SET location = ?, claim_id = ?",
            (binding.location, binding.claim_id),
        )
    }

    pub fn set_archive_synchronized(&self, is_synchronized: bool) -> Result<()> {
        self.execute_statement("UPDATE archive_state SET is_synchronized = ?", [is_synchronized])
    }

    /// Records that the index of a pack was written again. That counts as damage if the pack had an index.
    pub fn set_pack_index(&self, number: u32, index_hash: blake3::Hash) -> Result<()> {
        self.change_packs(move |group| {
            let connection = group.index.connection;
            let pack = find_pack(connection, "number = ?", [number])?;
            if pack.is_some_and(|pack| pack.stored.index_hash != StoredPack::NO_INDEX_HASH) {
                record_damaged_object(connection)?;
            }
            let sql = "UPDATE packs SET index_hash = ? WHERE number = ?";
            Ok(connection.execute(sql, (index_hash.as_bytes(), number)).map(drop)?)
        })
    }

    /// Opens the pack that holds the packed `address`.
    pub(crate) fn open_pack(&self, address: u64) -> Result<RemotePack> {
        let pack = self.read_index(|connection| {
            let pack = find_pack(connection, "number = ?", [get_pack_number(address)])?;
            pack.ok_or_else(|| StoreError::IndexDamaged(format!("address {address} is in no pack")))
        })?;
        let reader = self.volume().pack_reader.get().cloned();
        let reader = reader.ok_or_else(|| StoreError::ArchiveUnavailable("it is not connected".into()))?;
        Ok(RemotePack { reader, stored: pack.stored })
    }

    fn execute_statement(&self, sql: &'static str, parameters: impl Params + Clone + Send + 'static) -> Result<()> {
        self.change_packs(move |group| Ok(group.index.connection.execute(sql, parameters.clone()).map(drop)?))
    }

    /// Returns once `change` is durable. It may run more than once, in transactions of which only the last commits.
    fn change_packs(&self, change: impl Fn(&mut Group) -> Result<()> + Send + 'static) -> Result<()> {
        self.change_packs_and_notify(move |group| change(group).map(|()| Vec::new()))
    }

    /// Also passes the notices of the committed run to the listener, ahead of the callback of any later write.
    fn change_packs_and_notify(
        &self,
        change: impl Fn(&mut Group) -> Result<Vec<Notice>> + Send + 'static,
    ) -> Result<()> {
        let (listener, (sender, receiver)) = (self.volume().listener.clone(), mpsc::channel());
        let notices = Arc::new(Mutex::new(Vec::new()));
        let committed_notices = notices.clone();
        let apply_change = move |group: &mut Group| change(group).map(|output| *notices.lock() = output);
        self.submit_change(Change::Packs(Box::new(apply_change)), move |result| {
            if result.is_ok() {
                committed_notices.lock().drain(..).for_each(&*listener);
            }
            let _ = sender.send(result.map(drop));
        });
        receiver.recv().unwrap_or_else(|_| Err(std::io::Error::other("the store's thread has panicked").into()))
    }
}
