//! A row of the `payloads` table.

use bytes::{BufMut, Bytes};
use cairn_model::alias::{Alias, StreamId};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::envelope::Envelope;
use cairn_model::item::{ByteRange, CHUNK_BYTES};
use roaring::RoaringBitmap;
use rusqlite::{Connection, Params};

use super::write::MAX_INLINE_ENVELOPE_BYTES;
use crate::error::{Result, StoreError};
use crate::packs::{FIRST_PACKED_ADDRESS, get_pack_offset};
use crate::payload_store::PayloadStore;
use crate::record::{Location, Records, compute_checksum};

#[derive(Clone, Debug)]
pub struct PayloadRow {
    /// Grows in the order in which rows are written, and is never reused.
    pub arrival: i64,
    pub location: Location,
    pub id_prefix: u64,
    /// The chunks of a partial payload; `None` for a whole one.
    pub chunks: Option<RoaringBitmap>,
    pub inline_envelope: Option<Bytes>,
}

impl PayloadRow {
    pub fn new(arrival: i64, envelope: &Envelope, address: u64, chunks: Option<RoaringBitmap>) -> Self {
        let bytes = envelope.as_bytes();
        let inline_envelope =
            (bytes.len() <= MAX_INLINE_ENVELOPE_BYTES || address >= FIRST_PACKED_ADDRESS).then(|| bytes.clone());
        let (location, id_prefix) = (Location::new(envelope, address), envelope.id().to_prefix());
        Self { arrival, location, id_prefix, chunks, inline_envelope }
    }

    /// SQLite has no checksums, and a wrong address would make a deletion punch a hole in another record.
    pub fn compute_checksum(&self) -> i64 {
        let Location { alias, address, envelope_bytes, size_bytes } = self.location;
        let mut bytes = Vec::with_capacity(32);
        bytes.put_u64(alias.stream.0);
        bytes.put_u32(alias.sequence);
        bytes.put_u16(envelope_bytes);
        bytes.put_u32(size_bytes);
        bytes.put_u64(self.id_prefix);
        self.chunks.iter().flatten().for_each(|chunk| bytes.put_u32(chunk));
        compute_checksum(address, &bytes)
    }

    fn decode(row: &rusqlite::Row) -> Result<Self> {
        let alias = Alias { stream: StreamId(row.get::<_, i64>(1)? as u64), sequence: row.get(2)? };
        let address = row.get::<_, i64>(3)? as u64;
        let chunks = row.get::<_, Option<Vec<u8>>>(7)?.map(|bytes| RoaringBitmap::deserialize_from(&bytes[..]));
        let decoded = Self {
            arrival: row.get(0)?,
            location: Location { alias, address, envelope_bytes: row.get(4)?, size_bytes: row.get(5)? },
            id_prefix: row.get::<_, i64>(6)? as u64,
            chunks: chunks.transpose().map_err(StoreError::from_index_damage)?,
            inline_envelope: row.get::<_, Option<Vec<u8>>>(8)?.map(Bytes::from),
        };
        if decoded.compute_checksum() != row.get::<_, i64>(9)? {
            return Err(StoreError::IndexDamaged(format!("the row of alias {alias} has a wrong checksum")));
        }
        Ok(decoded)
    }

    pub fn is_whole(&self) -> bool {
        self.chunks.is_none()
    }

    /// Returns whether the record is only in a pack.
    pub fn is_packed(&self) -> bool {
        self.location.address >= FIRST_PACKED_ADDRESS
    }

    /// Returns the location in the segments, or in the record's own pack.
    pub fn get_record_location(&self) -> Location {
        let address = if self.is_packed() { get_pack_offset(self.location.address) } else { self.location.address };
        Location { address, ..self.location }
    }

    /// Returns the address after the last held byte.
    pub fn get_held_end(&self) -> u64 {
        let end_offset = self.chunks.as_ref().and_then(RoaringBitmap::max).map(|last| (last + 1) * CHUNK_BYTES);
        self.location.get_payload_address(end_offset.unwrap_or(u32::MAX).min(self.location.size_bytes))
    }

    /// Counts a short last chunk of a partial payload as a full one.
    pub fn get_held_bytes(&self) -> u64 {
        self.chunks.as_ref().map_or(self.location.size_bytes.into(), |chunks| chunks.len() * u64::from(CHUNK_BYTES))
    }

    pub fn contains_range(&self, range: &ByteRange) -> bool {
        self.chunks.as_ref().is_none_or(|chunks| chunks.contains_range(get_chunk_indexes(range)))
    }

    pub fn read_envelope(&self, records: &Records) -> Result<Envelope> {
        let is_intact = |envelope: &Envelope| {
            (envelope.id().to_prefix(), envelope.alias()) == (self.id_prefix, self.location.alias)
        };
        match self.inline_envelope.clone().and_then(|bytes| Envelope::parse(bytes).ok()).filter(is_intact) {
            Some(envelope) => Ok(envelope),
            None if self.is_packed() => Err(StoreError::IndexDamaged(format!(
                "the row of packed alias {} has no envelope",
                self.location.alias
            ))),
            None => Ok(records.read_head(&self.location)?.envelope),
        }
    }

    /// As [`Self::verify_record`], with new reads that bypass the page cache.
    pub fn verify_on_disk(&self, records: &Records) -> Result<()> {
        self.verify_record(&records.bypass_cache(self.location.get_end_address()))
    }

    /// Reads and verifies the head and all held chunks of a local record.
    pub fn verify_record(&self, records: &Records) -> Result<()> {
        match &self.chunks {
            Some(chunks) => records.verify_record(&self.location, chunks).map(drop),
            None => records.verify_record(&self.location, get_chunk_indexes(&(0..self.location.size_bytes))).map(drop),
        }
    }
}

/// Passes the rows that the SQL `clauses` select to `visit`.
pub fn visit_rows(
    connection: &Connection,
    clauses: &str,
    parameters: impl Params,
    mut visit: impl FnMut(PayloadRow),
) -> Result<()> {
    const SELECT: &str = "SELECT arrival, stream, sequence, address, envelope_bytes, size_bytes, id_prefix, chunks, \
                          envelope, checksum FROM payloads ";
    let mut statement = connection.prepare_cached(&[SELECT, clauses].concat())?;
    statement.query_and_then(parameters, PayloadRow::decode)?.try_for_each(|row| row.map(&mut visit))
}

pub fn select_rows(connection: &Connection, clauses: &str, parameters: impl Params) -> Result<Vec<PayloadRow>> {
    let mut rows = Vec::new();
    visit_rows(connection, clauses, parameters, |row| rows.push(row))?;
    Ok(rows)
}

pub fn find_row(connection: &Connection, alias: Alias) -> Result<Option<PayloadRow>> {
    Ok(select_rows(connection, "WHERE stream = ? AND sequence = ?", (alias.stream.0 as i64, alias.sequence))?.pop())
}

/// Returns whether `row` has been neither deleted nor replaced since it was read.
pub fn is_current_row(connection: &Connection, row: &PayloadRow) -> Result<bool> {
    let current = find_row(connection, row.location.alias)?;
    Ok(current.is_some_and(|current| (current.arrival, current.location) == (row.arrival, row.location)))
}

/// Returns the whole payloads whose ids start with `id_prefix`, in arrival order.
pub fn find_whole_rows(connection: &Connection, id_prefix: u64) -> Result<Vec<PayloadRow>> {
    select_rows(connection, "WHERE id_prefix = ? AND chunks IS NULL ORDER BY arrival", [id_prefix as i64])
}
