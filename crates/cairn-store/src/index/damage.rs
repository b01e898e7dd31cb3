//! The tables `losses` and `damaged_ranges`; `migrations/damage.sql` describes them.

use std::ops::Range;

use cairn_model::alias::{Alias, StreamId};
use cairn_model::storage::LostPayload;
use rusqlite::Connection;

use crate::error::Result;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DamagedRange {
    pub addresses: Range<u64>,
    pub alias: Option<Alias>,
}

impl DamagedRange {
    /// Returns the parts before and after `addresses`, which overlap this range.
    pub fn subtract_addresses(&self, addresses: &Range<u64>) -> impl Iterator<Item = Self> + use<> {
        let (parts, alias) = ([self.addresses.start..addresses.start, addresses.end..self.addresses.end], self.alias);
        parts.into_iter().filter(|part| !part.is_empty()).map(move |addresses| Self { addresses, alias })
    }
}

pub fn insert_loss(connection: &Connection, loss: &LostPayload) -> Result<()> {
    let sql = "INSERT INTO losses VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET id_prefix = ifnull(?3, id_prefix)";
    let parameters = (loss.alias.stream.0.cast_signed(), loss.alias.sequence, loss.id_prefix.map(u64::cast_signed));
    connection.prepare_cached(sql)?.execute(parameters)?;
    Ok(())
}

pub fn delete_loss(connection: &Connection, alias: Alias) -> Result<()> {
    let sql = "DELETE FROM losses WHERE stream = ? AND sequence = ?";
    connection.prepare_cached(sql)?.execute((alias.stream.0.cast_signed(), alias.sequence))?;
    Ok(())
}

pub fn read_losses(connection: &Connection) -> Result<Vec<LostPayload>> {
    let decode_row = |row: &rusqlite::Row| {
        let (stream, sequence, id_prefix): (i64, u32, Option<i64>) = row.try_into()?;
        let alias = Alias { stream: StreamId(stream.cast_unsigned()), sequence };
        Ok(LostPayload { alias, id_prefix: id_prefix.map(i64::cast_unsigned) })
    };
    connection.prepare("SELECT * FROM losses")?.query_and_then([], decode_row)?.collect()
}

pub fn insert_damaged_range(connection: &Connection, range: &DamagedRange) -> Result<()> {
    connection.prepare_cached("INSERT OR REPLACE INTO damaged_ranges VALUES (?, ?, ?, ?)")?.execute((
        range.addresses.start.cast_signed(),
        range.addresses.end.cast_signed(),
        range.alias.map(|alias| alias.stream.0.cast_signed()),
        range.alias.map(|alias| alias.sequence),
    ))?;
    Ok(())
}

/// Deletes the range that has exactly `addresses`.
pub fn delete_damaged_range(connection: &Connection, addresses: &Range<u64>) -> Result<()> {
    let sql = "DELETE FROM damaged_ranges WHERE address = ? AND end_address = ?";
    connection.prepare_cached(sql)?.execute([addresses.start, addresses.end].map(u64::cast_signed))?;
    Ok(())
}

/// Removes `addresses` from the ranges that overlap them.
pub fn remove_damaged_addresses(connection: &Connection, addresses: &Range<u64>) -> Result<()> {
    let sql = "DELETE FROM damaged_ranges WHERE address < ? AND end_address > ? RETURNING *";
    let parameters = [addresses.end, addresses.start].map(u64::cast_signed);
    let ranges =
        connection.prepare_cached(sql)?.query_and_then(parameters, decode_range)?.collect::<Result<Vec<_>>>()?;
    let mut remainders = ranges.iter().flat_map(|range| range.subtract_addresses(addresses));
    remainders.try_for_each(|range| insert_damaged_range(connection, &range))
}

pub fn clear_damaged_ranges(connection: &Connection) -> Result<()> {
    Ok(connection.execute_batch("DELETE FROM damaged_ranges")?)
}

/// Returns the ranges in order of address.
pub fn read_damaged_ranges(connection: &Connection) -> Result<Vec<DamagedRange>> {
    connection.prepare("SELECT * FROM damaged_ranges ORDER BY address")?.query_and_then([], decode_range)?.collect()
}

fn decode_range(row: &rusqlite::Row) -> Result<DamagedRange> {
    let (start, end, stream, sequence): (i64, i64, Option<i64>, Option<u32>) = row.try_into()?;
    let stream = stream.map(|stream| StreamId(stream.cast_unsigned()));
    let alias = stream.zip(sequence).map(|(stream, sequence)| Alias { stream, sequence });
    Ok(DamagedRange { addresses: start.cast_unsigned()..end.cast_unsigned(), alias })
}
