//! The schema of the index, as the list of migrations that builds it.
//!
//! `PRAGMA user_version` is the number of migrations applied. Each runs in a transaction of its own, so an interrupted
//! upgrade resumes at the next start. A new or rebuilt index runs all of them on empty tables. To change the schema,
//! append to [`MIGRATIONS`]; never edit or reorder a released entry.

use rusqlite::Connection;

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
];

/// Applies the migrations that the index lacks, and refuses an index that a newer release has migrated further.
pub fn migrate_schema(connection: &Connection, config: &StoreConfig, records: &Records) -> Result<()> {
    let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let Some(missing_migrations) = MIGRATIONS.get(version as usize..) else {
        let reason = format!(
            "its index has schema version {version}, above this release's {}; install a newer release",
            MIGRATIONS.len()
        );
        return Err(StoreError::UnusableDirectory { directory: config.directory.clone(), reason });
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
