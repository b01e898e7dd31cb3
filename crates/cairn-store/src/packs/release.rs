//! Freeing the local copies of a pack's payloads, and dealing with a pack that turns out to be damaged.

use std::ops::Range;

use bytes::Bytes;
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::storage::get_allocated_bytes;
use rusqlite::Connection;

use super::awaited::delete_awaited_copies;
use super::checks::record_damaged_object;
use super::upload::insert_plan;
use super::{IndexedPack, add_packed_totals, find_pack, get_address_parameters, get_pack_number, get_pack_offset};
use crate::change::{Effect, Group};
use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, select_rows};
use crate::payload_store::{LoadedBytes, PayloadStore};
use crate::record::Location;
use crate::store::Store;

struct DamagedPack<F>(F);

impl<F: Fn(Range<u64>) -> Result<Bytes, String>> PayloadStore for DamagedPack<F> {
    fn read_bytes(&self, addresses: Range<u64>) -> Result<Bytes> {
        self.0(addresses).map_err(StoreError::ArchiveUnavailable)
    }
}

fn is_record_intact(pack: &impl PayloadStore, location: &Location) -> Result<bool> {
    match pack.verify_record(location, get_chunk_indexes(&(0..location.size_bytes))) {
        Err(StoreError::Corrupt(_)) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Returns how many of the payloads that the index lists in pack `number` are not intact in its `bytes`.
pub fn count_damaged_payloads(connection: &Connection, number: u32, bytes: Bytes) -> Result<u64> {
    let (pack, mut damaged_count) = (LoadedBytes { start_address: 0, bytes }, 0);
    let mut statement = connection.prepare_cached(
        "SELECT address, arrival FROM packed_copies WHERE address >= ?1 AND address < ?2
         UNION ALL SELECT address, arrival FROM payloads WHERE address >= ?1 AND address < ?2",
    )?;
    for copy in statement.query_map(get_address_parameters(number), |row| row.try_into())? {
        let (address, arrival): (i64, i64) = copy?;
        for row in select_rows(connection, "WHERE arrival = ?", [arrival])? {
            let location = Location { address: get_pack_offset(address.cast_unsigned()), ..row.location };
            damaged_count += u64::from(!is_record_intact(&pack, &location)?);
        }
    }
    Ok(damaged_count)
}

impl Store {
    /// Returns the first pack after `number` whose payloads still have local copies.
    pub fn find_releasable_pack_after(&self, number: u32) -> Result<Option<IndexedPack>> {
        self.read_index(|connection| {
            let mut statement =
                connection.prepare_cached("SELECT min(address) FROM packed_copies WHERE address >= ?")?;
            let [_, end_address] = get_address_parameters(number);
            let Some(address) = statement.query_row([end_address], |row| row.get::<_, Option<i64>>(0))? else {
                return Ok(None);
            };
            find_pack(connection, "number = ?", [get_pack_number(address.cast_unsigned())])
        })
    }

    /// Makes the pack the only copy of its payloads. The caller has just verified it and its index.
    pub fn release_pack(&self, number: u32) -> Result<()> {
        self.change_packs(move |group| move_rows_to_pack(group, number))
    }

    /// For a pack that is missing, altered or unreadable. Payloads that are still local get a new pack, and the others
    /// are quarantined unless their own records are intact. `read_range` has the contract of
    /// [`super::PackReader::read_range`]. Returns the number of quarantined payloads.
    pub fn handle_damaged_pack(
        &self,
        number: u32,
        read_range: impl Fn(Range<u64>) -> Result<Bytes, String>,
    ) -> Result<u64> {
        let parameters = get_address_parameters(number);
        self.change_packs(move |group| {
            let connection = group.index.connection;
            let sql = "SELECT min(arrival), max(arrival) FROM packed_copies WHERE address >= ? AND address < ?";
            if let (Some(first), Some(last)) = connection.query_row(sql, parameters, |row| row.try_into())? {
                insert_plan(connection, first, last)?;
                record_damaged_object(connection)?;
            }
            connection
                .execute("INSERT OR IGNORE INTO damaged_packs SELECT hash FROM packs WHERE number = ?", [number])?;
            Ok(connection
                .execute("DELETE FROM packed_copies WHERE address >= ? AND address < ?", parameters)
                .map(drop)?)
        })?;
        let rows =
            self.read_index(|connection| select_rows(connection, "WHERE address >= ? AND address < ?", parameters))?;
        let (pack, mut removals) = (DamagedPack(read_range), Vec::new());
        for row in &rows {
            if !is_record_intact(&pack, &row.get_record_location())? {
                removals.push(self.start_quarantine(row));
            }
        }
        let removed_count = Self::wait_for_removals(removals)?;
        let sql = "DELETE FROM packs WHERE number = ? AND NOT EXISTS (SELECT 1 FROM payloads WHERE address >= ? AND address < ?)";
        self.change_packs(move |group| {
            if removed_count > 0 {
                record_damaged_object(group.index.connection)?;
            }
            delete_awaited_copies(group.index.connection, number)?;
            Ok(group.index.connection.execute(sql, (number, parameters[0], parameters[1])).map(drop)?)
        })?;
        Ok(removed_count)
    }
}

fn move_rows_to_pack(group: &mut Group, number: u32) -> Result<()> {
    let (connection, parameters) = (group.index.connection, get_address_parameters(number));
    let mut statement = connection.prepare_cached("SELECT * FROM packed_copies WHERE address >= ? AND address < ?")?;
    let copies = statement.query_map(parameters, |row| row.try_into())?.collect::<Result<Vec<(i64, i64)>, _>>()?;
    let mut update =
        connection.prepare_cached("UPDATE payloads SET address = ?, checksum = ?, envelope = ? WHERE arrival = ?")?;
    let mut freed = Vec::new();
    for (address, arrival) in copies {
        let row = select_rows(connection, "WHERE arrival = ?", [arrival])?.pop().filter(|row| !row.is_packed());
        let row = row.ok_or_else(|| {
            StoreError::IndexDamaged(format!("arrival {arrival} has a packed copy, but no local row"))
        })?;
        // Queries and listings must not depend on the object store, so even a long envelope moves into the row.
        let envelope = match row.read_envelope(&group.volume.records) {
            // The record stays local, where the scrub finds it.
            Err(error) if error.is_unreadable_record() || matches!(error, StoreError::Io(_)) => {
                let sql = "INSERT OR IGNORE INTO spare_copies VALUES (?, ?)";
                connection.execute(sql, (arrival, number))?;
                continue;
            }
            result => result?,
        };
        let local = row.location;
        let packed = PayloadRow { location: Location { address: address.cast_unsigned(), ..local }, ..row };
        update.execute((address, packed.compute_checksum(), &envelope.as_bytes()[..], arrival))?;
        group.index.insert_tombstone(&local)?;
        freed.push(local);
    }
    connection.execute("DELETE FROM packed_copies WHERE address >= ? AND address < ?", parameters)?;
    let footprint_bytes: u64 = freed.iter().map(|location| get_allocated_bytes(location.size_bytes)).sum();
    add_packed_totals(connection, freed.len() as i64, footprint_bytes.cast_signed())?;
    group.effects.push(Effect::MovedToPack(freed));
    Ok(())
}
