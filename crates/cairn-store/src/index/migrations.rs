//! The schema of the index, as the list of migrations that builds it.
//!
//! `PRAGMA user_version` is the number of migrations applied. All missing ones run in one transaction, so an upgrade
//! that fails leaves the index as the previous release wrote it. A new or rebuilt index runs all of them on empty
//! tables. To change the schema, append to [`MIGRATIONS`]; never edit or reorder a released entry.

use std::collections::BTreeSet;

use rusqlite::Connection;

use super::row::select_rows;
use super::tiles::{Holding, SpatialRows};
use crate::config::StoreConfig;
use crate::error::{Result, StoreError};
use crate::record::Records;

/// Fills tables from the existing rows and their records. Backfills use the present code, so they run after the SQL of
/// every missing migration. Each runs once, in the order of this list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Backfill {
    /// Only an archive has them. They stay empty until the node runs.
    RunTables,
    LiveStreams,
    SpatialRows,
    HeaderBlocks,
    IncompleteSummaries,
}

struct Migration {
    sql: &'static str,
    backfill: Option<Backfill>,
}

const MIGRATIONS: &[Migration] = &[
    Migration { sql: include_str!("migrations/initial.sql"), backfill: None },
    Migration { sql: include_str!("migrations/listing.sql"), backfill: None },
    Migration { sql: include_str!("migrations/retired_streams.sql"), backfill: Some(Backfill::LiveStreams) },
    Migration { sql: include_str!("migrations/headers.sql"), backfill: None },
    Migration { sql: include_str!("migrations/answers.sql"), backfill: None },
    // The spatial rows of release 0.1.0 had no checksum of any kind.
    Migration { sql: include_str!("migrations/damage.sql"), backfill: Some(Backfill::SpatialRows) },
    Migration { sql: include_str!("migrations/packs.sql"), backfill: None },
    Migration { sql: include_str!("migrations/pack_checks.sql"), backfill: None },
    Migration { sql: include_str!("migrations/header_blocks.sql"), backfill: Some(Backfill::HeaderBlocks) },
    Migration { sql: include_str!("migrations/pack_recovery.sql"), backfill: None },
    // Release 0.3.0 derived the blocks under the manifest of the node's enrolment.
    Migration { sql: include_str!("migrations/unindexed_headers.sql"), backfill: Some(Backfill::HeaderBlocks) },
    Migration { sql: include_str!("migrations/repeated_ids.sql"), backfill: None },
    Migration { sql: include_str!("migrations/forgotten_corrections.sql"), backfill: None },
    // Release 0.4.0 kept the summaries that release 0.3.0 had relayed without their footprints.
    Migration { sql: "", backfill: Some(Backfill::IncompleteSummaries) },
    Migration { sql: "", backfill: Some(Backfill::RunTables) },
];

/// The schema versions, from that of release 0.3.0 on, whose migration writes only new tables, single rows and the rows of blocks.
const SMALL_MIGRATION_VERSIONS: std::ops::Range<usize> = 9..15;

/// Refuses an index that a newer release has migrated further.
fn list_missing_migrations(connection: &Connection, config: &StoreConfig) -> Result<&'static [Migration]> {
    let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    MIGRATIONS.get(version as usize..).ok_or_else(|| {
        let reason = format!(
            "its index has schema version {version}, above this release's {}; install a newer release",
            MIGRATIONS.len()
        );
        StoreError::from_directory(&config.directory, reason)
    })
}

/// Returns whether an earlier release wrote the index.
pub fn needs_upgrade(connection: &Connection, config: &StoreConfig) -> Result<bool> {
    Ok((1..MIGRATIONS.len()).contains(&list_missing_migrations(connection, config)?.len()))
}

/// Returns whether every missing migration is among [`SMALL_MIGRATION_VERSIONS`].
pub fn needs_only_small_migrations(connection: &Connection, config: &StoreConfig) -> Result<bool> {
    let version = MIGRATIONS.len() - list_missing_migrations(connection, config)?.len();
    Ok((version..MIGRATIONS.len()).all(|version| SMALL_MIGRATION_VERSIONS.contains(&version)))
}

/// Applies the migrations that the index lacks. An error of `prepare_commit` rolls all of them back.
pub fn migrate_schema(
    connection: &Connection,
    config: &StoreConfig,
    records: &Records,
    prepare_commit: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let migrations = list_missing_migrations(connection, config)?;
    if migrations.is_empty() {
        return Ok(());
    }
    let transaction = connection.unchecked_transaction()?;
    migrations.iter().try_for_each(|migration| transaction.execute_batch(migration.sql))?;
    for backfill in migrations.iter().filter_map(|migration| migration.backfill).collect::<BTreeSet<_>>() {
        match backfill {
            Backfill::RunTables if config.get_profile().is_archive => {
                transaction.execute_batch(include_str!("migrations/runs.sql"))?
            }
            Backfill::RunTables => {}
            Backfill::LiveStreams => super::streams::mark_all_live(&transaction, config, records)?,
            Backfill::HeaderBlocks => super::header_blocks::derive_blocks(&transaction, &config.fleet)?,
            Backfill::IncompleteSummaries => {
                super::header_blocks::delete_incomplete_summaries(&transaction, &config.fleet)?
            }
            Backfill::SpatialRows => derive_spatial_rows(&transaction, config, records)?,
        }
    }
    transaction.pragma_update(None, "user_version", MIGRATIONS.len() as u32)?;
    prepare_commit()?;
    Ok(transaction.commit()?)
}

/// Derives the spatial rows and the corrections of whole payloads again from their envelopes.
fn derive_spatial_rows(connection: &Connection, config: &StoreConfig, records: &Records) -> Result<()> {
    let copies_header = config.get_profile().copies_headers;
    let mut update = connection.prepare("UPDATE payloads SET tile = ?, all_tiles = ? WHERE arrival = ?")?;
    connection.execute_batch(
        "DELETE FROM tiles;
         DELETE FROM successors WHERE arrival IN (SELECT arrival FROM payloads);
         DELETE FROM corrections WHERE arrival IN (SELECT arrival FROM payloads);",
    )?;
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
            spatial_rows.insert(connection, config.get_profile(), Holding::Payload, row.arrival)?;
            update.execute((spatial_rows.get_first_key(), spatial_rows.encode_keys(), row.arrival))?;
        }
    }
}
