//! Freeing the local copies of a pack's payloads, and dealing with a pack that turns out to be damaged.

use bytes::Bytes;
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::storage::get_allocated_bytes;

use super::upload::insert_plan;
use super::{IndexedPack, add_packed_totals, find_pack, get_address_parameters, get_pack_number};
use crate::change::{Effect, Group};
use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, select_rows};
use crate::payload_store::{LoadedBytes, PayloadStore};
use crate::record::Location;
use crate::store::Store;

impl Store {
    /// Returns the oldest pack whose payloads still have local copies.
    pub fn find_releasable_pack(&self) -> Result<Option<IndexedPack>> {
        self.read_index(|connection| {
            let mut statement = connection.prepare_cached("SELECT min(address) FROM packed_copies")?;
            let Some(address) = statement.query_row([], |row| row.get::<_, Option<i64>>(0))? else { return Ok(None) };
            find_pack(connection, "number = ?", [get_pack_number(address.cast_unsigned())])
        })
    }

    /// Makes the pack the only copy of its payloads. The caller has just confirmed that it and its index exist.
    pub fn release_pack(&self, number: u32) -> Result<()> {
        self.change_packs(move |group| move_rows_to_pack(group, number))
    }

    /// Takes the bytes that the object store has for a pack that does not match its hash; they are empty if it is
    /// missing. Payloads that are still local get a new pack, and the others are quarantined unless their own records
    /// are intact. Returns the number of quarantined payloads.
    pub fn handle_damaged_pack(&self, number: u32, bytes: Bytes) -> Result<u64> {
        let parameters = get_address_parameters(number);
        self.change_packs(move |group| {
            let connection = group.index.connection;
            let sql = "SELECT min(arrival), max(arrival) FROM packed_copies WHERE address >= ? AND address < ?";
            if let (Some(first), Some(last)) = connection.query_row(sql, parameters, |row| row.try_into())? {
                insert_plan(connection, first, last)?;
            }
            Ok(connection
                .execute("DELETE FROM packed_copies WHERE address >= ? AND address < ?", parameters)
                .map(drop)?)
        })?;
        let pack = LoadedBytes { start_address: 0, bytes };
        let rows =
            self.read_index(|connection| select_rows(connection, "WHERE address >= ? AND address < ?", parameters))?;
        let is_damaged = |row: &&PayloadRow| {
            pack.verify_record(&row.get_record_location(), get_chunk_indexes(&(0..row.location.size_bytes))).is_err()
        };
        let removals: Vec<_> = rows.iter().filter(is_damaged).map(|row| self.start_quarantine(row)).collect();
        let removed_count = Self::wait_for_removals(removals)?;
        let sql = "DELETE FROM packs WHERE number = ? AND NOT EXISTS (SELECT 1 FROM payloads WHERE address >= ? AND address < ?)";
        self.execute_statement(sql, (number, parameters[0], parameters[1]))?;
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
            Err(error) if error.is_unreadable_record() => continue,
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
