//! Checks that read the whole index. They use only what every version of the schema has.

use cairn_model::alias::AliasSet;
use cairn_model::envelope::Envelope;
use cairn_model::storage::get_allocated_bytes;
use rusqlite::Connection;

use super::read::read_alias_set;
use super::row::visit_rows;
use super::vfs::count_media_errors;
use crate::error::{Result, StoreError};

/// Reads every page, and checks that SQLite's own structures agree.
pub fn check_structure(connection: &Connection) -> Result<()> {
    let media_error_count = count_media_errors();
    let result: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    match result.as_str() {
        "ok" => Ok(()),
        // The check reports a page that it cannot read as one of its findings.
        _ if count_media_errors() > media_error_count => Err(StoreError::IndexUnreadable(result)),
        _ => Err(StoreError::IndexDamaged(result)),
    }
}

/// As [`check_structure`], and checks that the values which receipts and listings use follow from the rows of payloads.
pub fn check_consistency(connection: &Connection) -> Result<()> {
    check_structure(connection)?;
    let (mut aliases, mut footprint_bytes) = (AliasSet::new(), 0);
    visit_rows(connection, "", [], |row| {
        aliases.insert(row.location.alias);
        footprint_bytes += get_allocated_bytes(row.location.size_bytes);
    })?;
    let stored_footprint_bytes: i64 =
        connection.query_row("SELECT footprint_bytes FROM state", [], |row| row.get(0))?;
    if footprint_bytes != stored_footprint_bytes.cast_unsigned()
        || read_alias_set(connection, "stored")? != aliases
        || !read_alias_set(connection, "custody")?.difference(&aliases).is_empty()
    {
        return Err(StoreError::from_index_damage("its tables disagree on the held payloads"));
    }
    check_listed_columns(connection)
}

fn check_listed_columns(connection: &Connection) -> Result<()> {
    let sql = "SELECT envelope, captured_at, lat_e7, lon_e7, kind FROM payloads WHERE envelope IS NOT NULL";
    let mut statement = connection.prepare(sql)?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (bytes, captured_at, lat_e7, lon_e7, kind): (Vec<u8>, i64, i32, i32, String) = row.try_into()?;
        let envelope = Envelope::parse(bytes.into()).map_err(StoreError::from_index_damage)?;
        let metadata = &envelope.header().metadata;
        let expected = (metadata.captured_at, metadata.position.lat_e7, metadata.position.lon_e7, &metadata.kind);
        if (captured_at, lat_e7, lon_e7, &kind) != expected {
            return Err(StoreError::IndexDamaged(format!("the row of {} differs from its header", envelope.alias())));
        }
    }
    Ok(())
}
