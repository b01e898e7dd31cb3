//! The schema of the index, as the list of migrations that builds it.
//!
//! `PRAGMA user_version` is the number of migrations applied. Each runs in a transaction of its own, so an interrupted
//! upgrade resumes at the next start. A new or rebuilt index runs all of them on empty tables. To change the schema,
//! append to [`MIGRATIONS`]; never edit or reorder a released entry.

use rusqlite::Connection;

use super::row::select_rows;
use super::tiles::{Holding, SpatialRows};
use crate::config::StoreConfig;
use crate::error::{Result, StoreError};
use crate::record::Records;

/// Fills the tables that a migration has created from the existing rows and their records.
type Backfill = fn(&Connection, &StoreConfig, &Records) -> Result<()>;

struct Migration {
    sql: &'static str,
    /// Runs after `sql`, in the same transaction.
    backfill: Option<Backfill>,
}

const MIGRATIONS: &[Migration] = &[
    Migration { sql: include_str!("migrations/initial.sql"), backfill: None },
    Migration { sql: include_str!("migrations/listing.sql"), backfill: None },
    Migration { sql: include_str!("migrations/retired_streams.sql"), backfill: Some(super::streams::mark_all_live) },
    Migration { sql: include_str!("migrations/headers.sql"), backfill: None },
    Migration { sql: include_str!("migrations/answers.sql"), backfill: None },
    Migration { sql: include_str!("migrations/damage.sql"), backfill: Some(derive_spatial_rows) },
    Migration { sql: include_str!("migrations/packs.sql"), backfill: None },
];

/// Applies the migrations that the index lacks, and refuses an index that a newer release has migrated further.
pub fn migrate_schema(connection: &Connection, config: &StoreConfig, records: &Records) -> Result<()> {
    let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let Some(missing_migrations) = MIGRATIONS.get(version as usize..) else {
        let reason = format!(
            "its index has schema version {version}, above this release's {}; install a newer release",
            MIGRATIONS.len()
        );
        return Err(StoreError::from_directory(&config.directory, reason));
    };
    for (migration, new_version) in missing_migrations.iter().zip(version + 1..) {
        let transaction = connection.unchecked_transaction()?;
        transaction.execute_batch(migration.sql)?;
        if let Some(backfill) = migration.backfill {
            backfill(&transaction, config, records)?;
        }
        transaction.pragma_update(None, "user_version", new_version)?;
        transaction.commit()?;
        if version > 0 {
            tracing::info!(schema_version = new_version, "migrated the index");
        }
    }
    Ok(())
}

/// Derives the spatial rows again from the envelopes, because those of release 75d6e7e had no checksum of any kind.
fn derive_spatial_rows(connection: &Connection, config: &StoreConfig, records: &Records) -> Result<()> {
    let copies_header = config.get_profile().copies_headers;
    let mut update = connection.prepare("UPDATE payloads SET tile = ?, all_tiles = ? WHERE arrival = ?")?;
    connection.execute_batch("DELETE FROM tiles")?;
    let mut last_arrival = 0;
    loop {
        let rows = select_rows(
            connection,
            "WHERE arrival > ? AND chunks IS NULL ORDER BY arrival LIMIT 1024",
            [last_arrival],
        )?;
        let Some(last_row) = rows.last() else { return Ok(()) };
        last_arrival = last_row.arrival;
        for row in rows {
            let envelope = match row.read_envelope(records) {
                // The start or the scrub removes this row.
                Err(error) if error.is_unreadable_record() => continue,
                result => result?,
            };
            let item = envelope.to_item(&config.fleet);
            let spatial_rows = SpatialRows::new(&item, &envelope, config.fleet.model.resolution, copies_header);
            spatial_rows.insert(connection, Holding::Payload, row.arrival)?;
            update.execute((spatial_rows.get_first_key(), spatial_rows.encode_keys(), row.arrival))?;
        }
    }
}
