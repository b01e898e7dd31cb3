//! Planning and building packs, in order of arrival.

use bytes::Bytes;
use cairn_model::chunk::{ChunkHashes, get_chunk_indexes};
use cairn_model::envelope::Envelope;
use cairn_model::storage::StorageClass;
use rusqlite::Connection;

use super::format::{PackEntry, Salt, append_head, begin_pack};
use super::{FIRST_PACKED_ADDRESS, StoredPack, find_pack, get_pack_addresses};
use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, select_rows};
use crate::payload_store::PayloadStore;
use crate::record::{Location, RecordHead, Records};
use crate::store::Store;

/// Bounds the rows of a pack, and thereby the duration of the transactions that list and release it.
const MAX_PACK_ROW_COUNT: u32 = 20_000;
/// The SQL condition on `payloads` for those that are whole and local, and in no pack.
const IS_UNPACKED: &str = "chunks IS NULL AND +address < :first_packed_address
    AND NOT EXISTS (SELECT 1 FROM packed_copies WHERE packed_copies.arrival = payloads.arrival)";

/// A pack that is to be uploaded.
#[derive(Clone, Debug)]
pub struct PackPlan {
    pub number: u32,
    salt: Salt,
    first_arrival: i64,
    last_arrival: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Planning {
    /// A pack was planned, or rows that need none were skipped. Another call may do more.
    Advanced,
    /// The payloads that are in no pack do not fill one.
    TooFewBytes,
    NothingToPack,
}

pub struct BuiltPack {
    pub bytes: Bytes,
    /// Empty if every planned payload has been removed since.
    pub entries: Vec<PackEntry>,
    /// The arrival number of each entry.
    arrivals: Vec<i64>,
}

impl BuiltPack {
    /// Packs envelopes and their payloads without a store, so that a benchmark can fill an archive quickly.
    pub fn from_observations(observations: impl IntoIterator<Item = (Envelope, Vec<u8>)>) -> Self {
        let (mut bytes, mut entries) = (begin_pack(&rand::random(), 0), Vec::new());
        for (envelope, payload) in observations {
            let (location, hashes) = (Location::new(&envelope, 0), ChunkHashes::for_payload(&payload));
            entries
                .push(append_head(&mut bytes, RecordHead { location, class: StorageClass::Custody, envelope, hashes }));
            bytes.extend(payload);
        }
        Self { bytes: bytes.into(), entries, arrivals: Vec::new() }
    }
}

/// The rows that the next pack would cover.
#[derive(Default)]
struct Window {
    first_arrival: i64,
    last_arrival: i64,
    row_count: u32,
    unpacked_bytes: u64,
}

fn read_window(connection: &Connection, target_bytes: u64) -> Result<Window> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT arrival, iif({IS_UNPACKED}, size_bytes + envelope_bytes, 0) FROM payloads
         WHERE arrival > (SELECT planned_arrival FROM archive_state) ORDER BY arrival"
    ))?;
    let mut rows = statement.query([FIRST_PACKED_ADDRESS.cast_signed()])?;
    let mut window = Window::default();
    while window.row_count < MAX_PACK_ROW_COUNT
        && window.unpacked_bytes < target_bytes
        && let Some(row) = rows.next()?
    {
        window.last_arrival = row.get(0)?;
        if window.row_count == 0 {
            window.first_arrival = window.last_arrival;
        }
        window.row_count += 1;
        window.unpacked_bytes += u64::from(row.get::<_, u32>(1)?);
    }
    Ok(window)
}

/// Plans a pack of the local payloads with these arrival numbers.
pub fn insert_plan(connection: &Connection, first_arrival: i64, last_arrival: i64) -> Result<()> {
    let sql = "INSERT INTO packs (salt, first_arrival, last_arrival) VALUES (?, ?, ?)";
    Ok(connection.execute(sql, (rand::random::<Salt>(), first_arrival, last_arrival)).map(drop)?)
}

fn append_record(pack: &mut Vec<u8>, row: &PayloadRow, records: &Records) -> Result<PackEntry> {
    let location = &row.location;
    // Another pack has become its only copy since the rows were selected.
    if row.is_packed() {
        return Err(StoreError::NotHeld(location.alias));
    }
    let head = records.read_head(location)?;
    let hashes = head.hashes.clone();
    let entry = append_head(pack, head);
    for index in get_chunk_indexes(&(0..location.size_bytes)) {
        pack.extend_from_slice(&records.read_chunk(location, &hashes, index)?);
    }
    Ok(entry)
}

impl Store {
    /// Plans one pack that ends with the payload that reaches `target_bytes`, or a smaller one if `accepts_small`.
    /// `target_bytes` is at most 1 GiB. Only one thread may plan.
    pub fn plan_pack(&self, target_bytes: u64, accepts_small: bool) -> Result<Planning> {
        assert!(target_bytes <= 1 << 30, "offsets in a pack of target_bytes {target_bytes} could exceed 32 bits");
        let window = self.read_index(|connection| read_window(connection, target_bytes))?;
        let is_full = window.row_count == MAX_PACK_ROW_COUNT || window.unpacked_bytes >= target_bytes;
        if window.row_count == 0 {
            return Ok(Planning::NothingToPack);
        }
        if !is_full && !accepts_small && window.unpacked_bytes > 0 {
            return Ok(Planning::TooFewBytes);
        }
        self.change_packs(move |group| {
            let connection = group.index.connection;
            if window.unpacked_bytes > 0 {
                insert_plan(connection, window.first_arrival, window.last_arrival)?;
            }
            Ok(connection.execute("UPDATE archive_state SET planned_arrival = ?", [window.last_arrival]).map(drop)?)
        })?;
        Ok(Planning::Advanced)
    }

    /// Returns the oldest `limit` plans that have not been uploaded.
    pub fn list_pack_plans(&self, limit: u32) -> Result<Vec<PackPlan>> {
        self.read_index(|connection| {
            let sql = "SELECT number, salt, first_arrival, last_arrival FROM packs INDEXED BY planned_packs
                       WHERE hash IS NULL ORDER BY number LIMIT ?";
            let decode_row = |row: &rusqlite::Row| {
                let (number, salt, first_arrival, last_arrival) = row.try_into()?;
                Ok(PackPlan { number, salt, first_arrival, last_arrival })
            };
            connection.prepare_cached(sql)?.query_and_then([limit], decode_row)?.collect()
        })
    }

    /// Reads and verifies the plan's payloads. A corrupt one is quarantined and left out.
    pub fn build_pack(&self, plan: &PackPlan) -> Result<BuiltPack> {
        let clauses = format!("WHERE {IS_UNPACKED} AND arrival BETWEEN ? AND ? ORDER BY arrival");
        let parameters = [FIRST_PACKED_ADDRESS.cast_signed(), plan.first_arrival, plan.last_arrival];
        let rows = self.read_index(|connection| select_rows(connection, &clauses, parameters))?;
        let record_bytes: u64 = rows.iter().map(|row| row.location.get_end_address() - row.location.address).sum();
        let (mut bytes, mut entries, mut arrivals) =
            (begin_pack(&plan.salt, record_bytes as usize), Vec::new(), Vec::new());
        for mut row in rows {
            let record_offset = bytes.len();
            let append_row = |row: &PayloadRow, records: &Records| {
                bytes.truncate(record_offset);
                append_record(&mut bytes, row, records)
            };
            match self.read_row(&mut row, append_row) {
                Ok(entry) => {
                    entries.push(entry);
                    arrivals.push(row.arrival);
                }
                Err(StoreError::Corrupt(_) | StoreError::NotHeld(_)) => bytes.truncate(record_offset),
                Err(error) => return Err(error),
            }
        }
        Ok(BuiltPack { bytes: bytes.into(), entries, arrivals })
    }

    /// `stored` must be durable in the object store, and must have been read back and verified.
    pub fn record_upload(&self, plan: &PackPlan, built: &BuiltPack, stored: StoredPack) -> Result<()> {
        let (number, offsets) = (plan.number, built.entries.iter().map(|entry| u64::from(entry.record_offset)));
        let copies: Vec<_> = offsets.zip(built.arrivals.iter().copied()).collect();
        self.change_packs(move |group| {
            let connection = group.index.connection;
            // A listing may have found this very pack since its upload, and given it another number.
            let parameters =
                (stored.hash.as_bytes(), stored.index_hash.as_bytes(), stored.size_bytes.cast_signed(), number);
            connection.execute(
                "UPDATE OR IGNORE packs SET hash = ?, index_hash = ?, size_bytes = ?, verified_at = 1000 * unixepoch()
                 WHERE number = ?",
                parameters,
            )?;
            connection.execute("DELETE FROM packs WHERE number = ? AND hash IS NULL", [number])?;
            let Some(pack) = find_pack(connection, "hash = ?", [stored.hash.as_bytes()])? else { return Ok(()) };
            // Plans overlap after damage, so another pack may have become a payload's only copy during this upload.
            let sql = "INSERT OR IGNORE INTO packed_copies SELECT ?, arrival FROM payloads WHERE arrival = ? AND +address < ?";
            let mut insert = connection.prepare_cached(sql)?;
            for (offset, arrival) in &copies {
                let address = get_pack_addresses(pack.number).start + offset;
                insert.execute([address.cast_signed(), *arrival, FIRST_PACKED_ADDRESS.cast_signed()])?;
            }
            Ok(())
        })
    }

    /// Gives the plan another name, because the object store has other bytes under its present one.
    pub fn renew_pack_plan(&self, plan: &PackPlan) -> Result<()> {
        self.execute_statement("UPDATE packs SET salt = ? WHERE number = ?", (rand::random::<Salt>(), plan.number))
    }

    /// For a plan whose pack has no entries.
    pub fn delete_pack_plan(&self, plan: &PackPlan) -> Result<()> {
        self.execute_statement("DELETE FROM packs WHERE number = ? AND hash IS NULL", [plan.number])
    }
}
