//! The durable schedule of pack checks, and the payloads that no check has covered yet.
//!
//! A pack is **due** if it was adopted unread, a read of it failed, or an operator asked. The periodic scrub takes the
//! others, least recently verified first. Times come from the wall clock, and decide only when a pack is read.

use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use rusqlite::{Connection, OptionalExtension};

use super::adoption::recover_entries;
use super::awaited::{delete_awaited_copies, insert_awaited_copy};
use super::{
    FIRST_PACKED_ADDRESS, IndexedPack, OFFSET_BIT_COUNT, PackEntry, get_address_parameters, get_pack_number,
    select_packs,
};
use crate::config::Notice;
use crate::error::Result;
use crate::index::read::select_alias_set;
use crate::index::row::PayloadRow;
use crate::index::write::{locate_bit, split_into_words};
use crate::record::Location;
use crate::store::Store;

/// Bounds the duration of one transaction of [`Store::request_all_checks`].
const MAX_REQUESTED_PACK_COUNT: u32 = 20_000;
const CLEAR_UNVERIFIED_SQL: &str = "UPDATE unverified_words SET bits = bits & ~?3 WHERE stream = ?1 AND word = ?2";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CheckSummary {
    /// The earliest of the packs' latest verifications.
    pub oldest_verified_at: Option<Timestamp>,
    pub due_count: u32,
    /// The due packs whose last check could not read them.
    pub failing_count: u32,
    /// The error of one of those.
    pub error: Option<String>,
}

pub fn mark_unverified(connection: &Connection, aliases: &AliasSet) -> Result<()> {
    let sql = "INSERT INTO unverified_words VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET bits = bits | ?3";
    let mut statement = connection.prepare_cached(sql)?;
    Ok(split_into_words(aliases).try_for_each(|word| statement.execute(word).map(drop))?)
}

/// For a packed payload that was found damaged. The rest of its pack becomes due.
pub fn record_packed_removal(connection: &Connection, location: &Location) -> Result<()> {
    connection.prepare_cached(CLEAR_UNVERIFIED_SQL)?.execute(locate_bit(location.alias))?;
    mark_due(connection, get_pack_number(location.address))
}

/// For a row that is removed. The packs with other records of its payload become due, and their checks index one.
pub fn request_other_copies(connection: &Connection, row: &PayloadRow) -> Result<()> {
    let arrival = row.arrival;
    let mut delete_copy = connection.prepare_cached("DELETE FROM packed_copies WHERE arrival = ? RETURNING address")?;
    let mut delete_spares = connection.prepare_cached("DELETE FROM spare_copies WHERE arrival = ? RETURNING number")?;
    let copies = delete_copy.query_map([arrival], |row| Ok(get_pack_number(row.get::<_, i64>(0)?.cast_unsigned())))?;
    let numbers = copies.chain(delete_spares.query_map([arrival], |row| row.get(0))?);
    for number in numbers.collect::<Result<Vec<u32>, _>>()? {
        mark_due(connection, number)?;
        insert_awaited_copy(connection, row.id_prefix, number)?;
    }
    Ok(())
}

fn mark_due(connection: &Connection, number: u32) -> Result<()> {
    let sql = "UPDATE packs SET due_at = 0 WHERE number = ? AND due_at IS NULL";
    Ok(connection.prepare_cached(sql)?.execute([number]).map(drop)?)
}

pub fn record_damaged_object(connection: &Connection) -> Result<()> {
    Ok(connection.execute("UPDATE archive_state SET damaged_object_count = damaged_object_count + 1", []).map(drop)?)
}

/// An adopted pack has had no check either, but has its rows.
fn format_unread_condition() -> String {
    let [start, end] =
        ["number", "(number + 1)"].map(|it| format!("{FIRST_PACKED_ADDRESS} + ({it} << {OFFSET_BIT_COUNT})"));
    let [payloads, copies] = ["payloads", "packed_copies"]
        .map(|table| format!("SELECT 1 FROM {table} WHERE address >= {start} AND address < {end}"));
    format!(
        "due_at NOT NULL AND +hash NOT NULL AND +verified_at IS NULL AND NOT EXISTS ({payloads}) AND NOT EXISTS ({copies})"
    )
}

impl Store {
    /// Returns the payloads that were adopted from packs which have not been read since. They must get no receipt.
    pub fn read_unverified_aliases(&self) -> Result<AliasSet> {
        self.read_index(|connection| select_alias_set(connection, "SELECT * FROM unverified_words", []))
    }

    /// Makes the packs that [`Self::has_unread_packs`] counts due at `now`, ahead of a check of the whole archive.
    pub fn request_unread_checks(&self, now: Timestamp) -> Result<()> {
        let sql = format!("SELECT hash FROM packs WHERE {}", format_unread_condition());
        let hashes: Vec<[u8; 32]> = self.read_index(|connection| {
            Ok(connection.prepare(&sql)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
        })?;
        hashes.into_iter().try_for_each(|hash| self.request_check(hash.into(), now))
    }

    /// Returns whether the index has a pack and none of its records, because no check has read it.
    pub fn has_unread_packs(&self) -> Result<bool> {
        let sql = format!("SELECT 1 FROM packs WHERE {}", format_unread_condition());
        self.read_index(|connection| Ok(connection.prepare_cached(&sql)?.exists([])?))
    }

    /// Returns whether [`Self::has_unread_packs`] counts the pack `number`.
    pub fn is_pack_unread(&self, number: u32) -> Result<bool> {
        let sql = format!("SELECT 1 FROM packs WHERE number = ? AND {}", format_unread_condition());
        self.read_index(|connection| Ok(connection.prepare_cached(&sql)?.exists([number])?))
    }

    /// Returns once the listener has the notices of every commit that a read has seen.
    pub fn wait_for_notices(&self) {
        // A commit that fails has waited for the earlier ones too.
        let _ = self.change_packs(|_| Ok(()));
    }

    pub fn summarize_checks(&self) -> Result<CheckSummary> {
        let sql = "SELECT (SELECT min(verified_at) FROM packs WHERE verified_at NOT NULL),
                          (SELECT count(*) FROM packs WHERE due_at NOT NULL),
                          (SELECT count(*) FROM packs INDEXED BY failing_packs WHERE failure_count > 0),
                          (SELECT error FROM packs INDEXED BY failing_packs WHERE failure_count > 0)";
        self.read_index(|connection| {
            let (oldest_verified_at, due_count, failing_count, error) =
                connection.prepare_cached(sql)?.query_row([], |row| row.try_into())?;
            Ok(CheckSummary { oldest_verified_at, due_count, failing_count, error })
        })
    }

    /// Returns up to `limit` due packs, except those whose retry time is in `postponed`. Later times come first, so
    /// that suspects and retries do not wait for a check of the whole archive.
    pub fn list_due_packs(&self, postponed: RangeInclusive<Timestamp>, limit: u32) -> Result<Vec<IndexedPack>> {
        self.read_index(|connection| {
            let mut packs =
                select_packs(connection, "due_at < ? ORDER BY due_at DESC LIMIT ?", (postponed.start(), limit))?;
            packs.extend(select_packs(
                connection,
                "due_at > ? LIMIT ?",
                (postponed.end(), limit - packs.len() as u32),
            )?);
            Ok(packs)
        })
    }

    /// Returns up to `limit` packs that are not due, and were last verified before or after `recent`.
    pub fn list_outdated_packs(&self, recent: RangeInclusive<Timestamp>, limit: u32) -> Result<Vec<IndexedPack>> {
        self.read_index(|connection| {
            let select = |condition: &str, time: &Timestamp, limit: u32| {
                let clauses = format!("+due_at IS NULL AND {condition} ORDER BY verified_at LIMIT ?");
                select_packs(connection, &clauses, (time, limit))
            };
            let mut packs = select("verified_at < ?", recent.start(), limit)?;
            packs.extend(select("verified_at > ?", recent.end(), limit - packs.len() as u32)?);
            Ok(packs)
        })
    }

    /// Makes the pack due at `now`, unless it waits for a retry.
    pub fn request_check(&self, hash: blake3::Hash, now: Timestamp) -> Result<()> {
        self.execute_statement(
            "UPDATE packs SET due_at = ? WHERE hash = ? AND failure_count = 0",
            (now, *hash.as_bytes()),
        )
    }

    /// Makes every pack due.
    pub fn request_all_checks(&self) -> Result<()> {
        let mut last_number = 0;
        while let Some(pack) = self.find_pack_after(last_number)? {
            last_number = pack.number + MAX_REQUESTED_PACK_COUNT;
            let sql = "UPDATE packs SET due_at = 0 WHERE number BETWEEN ? AND ? AND +hash NOT NULL";
            self.execute_statement(sql, [pack.number, last_number])?;
        }
        Ok(())
    }

    pub fn record_failed_check(&self, number: u32, error: String, retry_at: Timestamp) -> Result<()> {
        let sql = "UPDATE packs SET failure_count = failure_count + 1, error = ?, due_at = ? WHERE number = ?";
        self.execute_statement(sql, (error, retry_at, number))
    }

    /// Returns how often a check has found a pack that had lost payloads, or a damaged index.
    pub fn count_damaged_objects(&self) -> Result<u32> {
        let sql = "SELECT damaged_object_count FROM archive_state";
        self.read_index(|connection| Ok(connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?))
    }

    /// Returns whether the last check of the pack, which the index may no longer list, found it damaged.
    pub fn is_pack_damaged(&self, hash: &blake3::Hash) -> Result<bool> {
        let sql = "SELECT 1 FROM damaged_packs WHERE hash = ?";
        self.read_index(|connection| Ok(connection.prepare_cached(sql)?.exists([hash.as_bytes()])?))
    }

    /// Records that every payload that the index lists in the pack was intact at `now`. `entries` are the pack's records
    /// if all of it was intact; the store indexes those that it lacks.
    pub fn record_verification(&self, number: u32, now: Timestamp, entries: Option<Vec<PackEntry>>) -> Result<()> {
        self.change_packs_and_notify(move |group| {
            let (connection, mut notices) = (group.index.connection, Vec::new());
            if let Some(entries) = &entries {
                notices = recover_entries(group, number, entries)?;
                let sql = "DELETE FROM damaged_packs WHERE hash = (SELECT hash FROM packs WHERE number = ?)";
                connection.execute(sql, [number])?;
            }
            let sql = "SELECT 1 FROM packs WHERE number = ? AND verified_at IS NULL";
            let was_unverified = connection.query_row(sql, [number], |_| Ok(())).optional()?.is_some();
            let sql =
                "UPDATE packs SET verified_at = ?, due_at = NULL, failure_count = 0, error = NULL WHERE number = ?";
            connection.execute(sql, (now, number))?;
            delete_awaited_copies(connection, number)?;
            if !was_unverified {
                return Ok(notices);
            }
            let sql = "SELECT stream, sequence / 64, 1 << (sequence % 64) FROM payloads
                       WHERE address >= ? AND address < ? ORDER BY +stream";
            let aliases = select_alias_set(connection, sql, get_address_parameters(number))?;
            let mut delete_word =
                connection.prepare_cached("DELETE FROM unverified_words WHERE stream = ? AND word = ? AND bits = 0")?;
            for (stream, word, bits) in split_into_words(&aliases) {
                connection.prepare_cached(CLEAR_UNVERIFIED_SQL)?.execute((stream, word, bits))?;
                delete_word.execute((stream, word))?;
            }
            notices.push(Notice::VerificationChanged { aliases, is_verified: true });
            Ok(notices)
        })
    }
}
