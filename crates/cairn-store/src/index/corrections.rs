//! Which held payloads and headers name an observation in their `supersedes`.
//!
//! These rows outlive their successor's payload and header for as long as a predecessor is held, so that no eviction
//! makes a corrected observation look current again.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Retractions;
use cairn_model::observation::ObservationId;
use rusqlite::{Connection, OptionalExtension};

use crate::error::Result;

/// Bounds the rows that one source's deleted successors of one observation leave behind.
const MAX_RETAINED_SUCCESSOR_COUNT: i64 = 16;

/// The observation `successor` names one whose id starts with `predecessor_prefix`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredCorrection {
    pub predecessor_prefix: u64,
    pub successor: ObservationId,
}

/// An observation that supersedes others.
pub struct Successor {
    id: ObservationId,
    alias: Alias,
    captured_at: Timestamp,
    predecessor_prefixes: Vec<u64>,
}

impl Successor {
    /// Returns `None` if the observation supersedes nothing.
    pub fn new(envelope: &Envelope) -> Option<Self> {
        let supersedes = &envelope.header().metadata.supersedes;
        (!supersedes.is_empty()).then(|| Self {
            id: envelope.id(),
            alias: envelope.alias(),
            captured_at: envelope.header().metadata.captured_at,
            predecessor_prefixes: supersedes.iter().map(|id| id.to_prefix()).collect(),
        })
    }

    pub fn insert(&self, connection: &Connection, arrival: i64) -> Result<()> {
        let prefixes: Vec<u8> = self.predecessor_prefixes.iter().flat_map(|prefix| prefix.to_be_bytes()).collect();
        let values = (arrival, self.id.0, self.alias.stream.0 as i64, self.alias.sequence, self.captured_at, prefixes);
        connection.prepare_cached("INSERT OR REPLACE INTO successors VALUES (?, ?, ?, ?, ?, ?)")?.execute(values)?;
        let mut statement = connection.prepare_cached("INSERT OR IGNORE INTO corrections VALUES (?, ?)")?;
        for prefix in &self.predecessor_prefixes {
            statement.execute([*prefix as i64, arrival])?;
        }
        Ok(())
    }
}

/// Returns whether the observation `predecessor` is held, and could lose its mark without the successor `arrival`.
fn is_correction_needed(connection: &Connection, predecessor: i64, arrival: i64) -> Result<bool> {
    let mut statement = connection.prepare_cached(
        "WITH others AS (
             SELECT other.id = own.id AS is_same
             FROM successors own CROSS JOIN corrections CROSS JOIN successors other ON other.arrival = corrections.arrival
             WHERE own.arrival = ?2 AND predecessor = ?1 AND other.arrival != ?2 AND other.stream >> 48 = own.stream >> 48
             LIMIT ?3)
         SELECT (EXISTS (SELECT 1 FROM payloads WHERE id_prefix = ?1) OR EXISTS (SELECT 1 FROM headers WHERE id_prefix = ?1))
             AND (SELECT count(*) < ?3 AND total(is_same) = 0 FROM others)",
    )?;
    Ok(statement.query_row([predecessor, arrival, MAX_RETAINED_SUCCESSOR_COUNT], |row| row.get(0))?)
}

/// Deletes the rows that deleted successors have left behind, unless they are still needed.
pub fn delete_unneeded_successors(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "SELECT arrival FROM successors WHERE NOT EXISTS (SELECT 1 FROM payloads WHERE arrival = successors.arrival)
             AND NOT EXISTS (SELECT 1 FROM headers WHERE arrival = successors.arrival)",
    )?;
    let arrivals: Vec<i64> = statement.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    arrivals.into_iter().try_for_each(|arrival| delete_successor(connection, arrival))
}

/// Undoes [`Successor::insert`], if `arrival` is that of a successor which no held observation needs.
pub fn delete_successor(connection: &Connection, arrival: i64) -> Result<()> {
    let mut statement = connection.prepare_cached("SELECT predecessors FROM successors WHERE arrival = ?")?;
    let Some(prefixes) = statement.query_row([arrival], |row| row.get::<_, Vec<u8>>(0)).optional()? else {
        return Ok(());
    };
    for prefix in prefixes.as_chunks().0 {
        if is_correction_needed(connection, i64::from_be_bytes(*prefix), arrival)? {
            return Ok(());
        }
    }
    let mut statement = connection.prepare_cached("DELETE FROM corrections WHERE predecessor = ? AND arrival = ?")?;
    for prefix in prefixes.as_chunks().0 {
        statement.execute([i64::from_be_bytes(*prefix), arrival])?;
    }
    connection.prepare_cached("DELETE FROM successors WHERE arrival = ?")?.execute([arrival])?;
    Ok(())
}

/// Returns the id prefixes that the payloads and headers with the numbers `arrivals` supersede.
pub fn list_predecessors(connection: &Connection, arrivals: std::ops::RangeInclusive<i64>) -> Result<Vec<u64>> {
    let mut statement =
        connection.prepare_cached("SELECT predecessors FROM successors WHERE arrival BETWEEN ? AND ?")?;
    let mut prefixes = Vec::new();
    for encoded in statement.query_map([arrivals.start(), arrivals.end()], |row| row.get::<_, Vec<u8>>(0))? {
        prefixes.extend(encoded?.as_chunks().0.iter().map(|prefix| u64::from_be_bytes(*prefix)));
    }
    Ok(prefixes)
}

/// Returns the corrections of the observations `id_prefixes` by unretracted successors, sorted and without repeats.
///
/// Each search skips the prefixes below its result, so the number of searches is at most the smaller of the number of
/// prefixes and the number of corrections.
pub fn find_corrections(
    connection: &Connection,
    id_prefixes: impl IntoIterator<Item = u64>,
    retractions: &Retractions,
) -> Result<Vec<StoredCorrection>> {
    find_corrections_through(connection, id_prefixes, retractions, i64::MAX)
}

/// As [`find_corrections`], without the successors that arrived after `last_arrival`.
pub fn find_corrections_through(
    connection: &Connection,
    id_prefixes: impl IntoIterator<Item = u64>,
    retractions: &Retractions,
    last_arrival: i64,
) -> Result<Vec<StoredCorrection>> {
    if !connection.prepare_cached("SELECT 1 FROM corrections")?.exists([])? {
        return Ok(Vec::new());
    }
    let mut prefixes: Vec<_> = id_prefixes.into_iter().map(u64::cast_signed).collect();
    prefixes.sort_unstable();
    let mut next_statement = connection.prepare_cached("SELECT predecessor FROM corrections WHERE predecessor >= ?")?;
    // Releases before 0.3.0 may have written an arrival time into `successors.effective_at`.
    let mut successors_statement = connection.prepare_cached(
        "SELECT id, stream, sequence, coalesce(
             (SELECT captured_at FROM payloads WHERE payloads.arrival = successors.arrival),
             (SELECT captured_at FROM headers WHERE headers.arrival = successors.arrival), effective_at)
         FROM corrections CROSS JOIN successors USING (arrival)
         WHERE predecessor = ? AND corrections.arrival <= ?",
    )?;
    let mut corrections = Vec::new();
    let mut remaining = &prefixes[..];
    while let Some(first) = remaining.first()
        && let Some(predecessor) = next_statement.query_row([first], |row| row.get::<_, i64>(0)).optional()?
    {
        let (passed, rest) = remaining.split_at(remaining.partition_point(|prefix| *prefix <= predecessor));
        remaining = rest;
        if passed.last() != Some(&predecessor) {
            continue;
        }
        let mut rows = successors_statement.query([predecessor, last_arrival])?;
        while let Some(row) = rows.next()? {
            let successor = ObservationId(row.get(0)?);
            let alias = Alias { stream: StreamId(row.get::<_, i64>(1)? as u64), sequence: row.get(2)? };
            if !retractions.matches_capture(successor.to_prefix(), alias, row.get(3)?) {
                corrections.push(StoredCorrection { predecessor_prefix: predecessor as u64, successor });
            }
        }
    }
    corrections.sort_unstable();
    corrections.dedup();
    Ok(corrections)
}
