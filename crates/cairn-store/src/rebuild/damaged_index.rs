//! The damaged index, which a rebuild keeps in the directory `damaged`, so that it reads only the payloads and the packs'
//! indexes whose rows it cannot read there.
//!
//! That index may also be outdated, or lack rows without an error. So a local row counts only if its record's head is
//! intact, and the rows of a pack only if they account for each of its bytes.

use std::fs;
use std::ops::Range;
use std::path::Path;

use cairn_model::Timestamp;
use rusqlite::{Connection, OptionalExtension};

use super::DAMAGED_DIRECTORY;
use crate::error::{Result, ignore_not_found};
use crate::index::file::IndexFile;
use crate::index::read::ConnectionPool;
use crate::index::row::{PayloadRow, select_rows};
use crate::index::{INDEX_FILE, LOG_FILE};
use crate::packs::{PackEntry, StoredPack, fills_pack, get_address_parameters, get_pack_offset};
use crate::record::Records;

const READER_CACHE_BYTES: u64 = 2 << 20;

/// What the damaged index knows of a pack.
pub struct ListedEntries {
    pub stored: StoredPack,
    pub entries: Vec<PackEntry>,
    /// `None` unless the pack was verified in the present archive, and nothing has cast doubt on it since.
    pub verified_at: Option<Timestamp>,
}

pub struct DamagedIndex(ConnectionPool);

/// Moves the index of `data_directory` aside, unless an interrupted rebuild has left an earlier one there.
pub fn keep_damaged_index(data_directory: &Path) -> Result<()> {
    let directory = data_directory.join(DAMAGED_DIRECTORY);
    if !directory.join(INDEX_FILE).try_exists()? {
        fs::create_dir_all(&directory)?;
        for name in [INDEX_FILE, LOG_FILE] {
            ignore_not_found(fs::rename(data_directory.join(name), directory.join(name)))?;
        }
    }
    Ok(())
}

impl DamagedIndex {
    pub fn open(data_directory: &Path) -> Option<Self> {
        let file = IndexFile::with_checksums(&data_directory.join(DAMAGED_DIRECTORY));
        ConnectionPool::new(file, READER_CACHE_BYTES).ok().map(Self)
    }

    /// Returns the whole rows that start in `slice`, and the one before them, in order of address. Returns none after an error.
    pub fn list_local_rows(&self, slice: &Range<u64>) -> Vec<PayloadRow> {
        let clauses =
            "WHERE address >= ifnull((SELECT max(address) FROM payloads WHERE address < ?1), ?1) AND address < ?2
                       AND +chunks IS NULL ORDER BY address";
        let parameters = [slice.start, slice.end].map(u64::cast_signed);
        self.0.run_read(|connection| select_rows(connection, clauses, parameters)).unwrap_or_default()
    }

    /// Returns `None` unless the index has all records of the pack. `claim_id` is that of the present archive.
    pub fn find_pack(&self, hash: &blake3::Hash, claim_id: Option<&str>, records: &Records) -> Option<ListedEntries> {
        self.0.run_read(|connection| read_pack(connection, hash, claim_id, records)).ok()?
    }
}

fn read_pack(
    connection: &Connection,
    hash: &blake3::Hash,
    claim_id: Option<&str>,
    records: &Records,
) -> Result<Option<ListedEntries>> {
    let mut statement = connection.prepare_cached(
        "SELECT number, index_hash, size_bytes, iif(due_at IS NULL AND claim_id = ?2, verified_at, NULL)
         FROM packs, archive_state WHERE hash = ?1 AND hash NOT IN damaged_packs",
    )?;
    let pack = statement.query_row((hash.as_bytes(), claim_id), |row| <(_, [u8; 32], u32, _)>::try_from(row));
    let Some((number, index_hash, size_bytes, verified_at)) = pack.optional()? else { return Ok(None) };
    let (parameters, mut entries) = (get_address_parameters(number), Vec::new());
    let mut add_entry = |row: &PayloadRow, address: u64| {
        let record_offset = get_pack_offset(address) as u32;
        row.read_envelope(records).map(|envelope| entries.push(PackEntry { envelope, record_offset }))
    };
    for row in select_rows(connection, "WHERE address >= ? AND address < ?", parameters)? {
        add_entry(&row, row.location.address)?;
    }
    let mut statement = connection.prepare_cached("SELECT * FROM packed_copies WHERE address >= ? AND address < ?")?;
    for copy in statement.query_map(parameters, |row| row.try_into())? {
        let (address, arrival): (i64, i64) = copy?;
        let rows = select_rows(connection, "WHERE arrival = ?", [arrival])?;
        rows.iter().try_for_each(|row| add_entry(row, address.cast_unsigned()))?;
    }
    entries.sort_unstable_by_key(|entry| entry.record_offset);
    let stored = StoredPack { hash: *hash, index_hash: index_hash.into(), size_bytes: size_bytes.into() };
    Ok(fills_pack(&entries, stored.size_bytes).then_some(ListedEntries { stored, entries, verified_at }))
}
