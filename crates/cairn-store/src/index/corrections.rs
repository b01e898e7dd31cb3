//! Which held payloads and headers name an observation in their `supersedes`.
//!
//! These rows outlive their successor's payload and header for as long as a predecessor is held, so that no eviction
//! makes a corrected observation look current again.

mod forgotten;

use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::clock::is_in_future;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Retractions;
use cairn_model::observation::ObservationId;
use rusqlite::{Connection, OptionalExtension, Params};
use rustc_hash::FxHashSet;

use super::mark_retention::{Mark, select_retained_arrivals};
use crate::error::Result;

/// The capture time of a row of `successors`. Releases before 0.3.0 may have written an arrival time into `effective_at`.
const CAPTURED_AT: &str = "coalesce(
    (SELECT captured_at FROM payloads WHERE payloads.arrival = successors.arrival),
    (SELECT captured_at FROM headers WHERE headers.arrival = successors.arrival), effective_at)";

/// The observation `successor` names one whose id starts with `predecessor_prefix`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredCorrection {
    pub predecessor_prefix: u64,
    /// `None` stands for the corrections whose marks the store has dropped, and of which some may apply.
    pub successor: Option<ObservationId>,
    /// That of `successor`, or the earliest of those that it stands for.
    pub captured_at: Timestamp,
}

impl StoredCorrection {
    /// A successor that is dated in the future supersedes nothing.
    pub fn is_effective(&self, now: Timestamp) -> bool {
        !is_in_future(self.captured_at, now)
    }
}

/// Sorts `corrections`, and drops the repeats of a successor that has several rows.
pub fn sort_corrections(corrections: &mut Vec<StoredCorrection>) {
    corrections.sort_unstable();
    corrections.dedup_by_key(|correction| (correction.predecessor_prefix, correction.successor));
}

/// Returns whether a successor supersedes its predecessors: it is neither retracted nor [unconfirmed](Retractions::is_unconfirmed).
fn is_in_force(retractions: &Retractions, id: ObservationId, alias: Alias, captured_at: Timestamp) -> bool {
    !retractions.matches_capture(id.to_prefix(), alias, captured_at)
        && !retractions.is_unconfirmed(id.to_prefix(), alias.stream)
}

/// An observation that supersedes others.
#[derive(Clone)]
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

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&self.predecessor_prefixes[..])
    }

    pub fn iter_predecessors(&self) -> impl Iterator<Item = u64> {
        self.predecessor_prefixes.iter().copied()
    }

    /// Returns its corrections that apply to the observations with `id_prefixes`.
    pub fn list_corrections(&self, retractions: &Retractions, id_prefixes: &FxHashSet<u64>) -> Vec<StoredCorrection> {
        let Self { id, alias, captured_at, .. } = *self;
        let is_applied = is_in_force(retractions, id, alias, captured_at);
        let prefixes = self.iter_predecessors().filter(|prefix| is_applied && id_prefixes.contains(prefix));
        prefixes
            .map(|predecessor_prefix| StoredCorrection { predecessor_prefix, successor: Some(id), captured_at })
            .collect()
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

    fn delete(&self, connection: &Connection, arrival: i64) -> Result<()> {
        let mut statement =
            connection.prepare_cached("DELETE FROM corrections WHERE predecessor = ? AND arrival = ?")?;
        for prefix in &self.predecessor_prefixes {
            statement.execute([prefix.cast_signed(), arrival])?;
        }
        connection.prepare_cached("DELETE FROM successors WHERE arrival = ?")?.execute([arrival])?;
        Ok(())
    }
}

/// Returns whether the payload or the header of the observation with `id_prefix` is held.
fn is_held(connection: &Connection, id_prefix: u64) -> Result<bool> {
    let sql = "SELECT 1 FROM payloads WHERE id_prefix = ?1 UNION ALL SELECT 1 FROM headers WHERE id_prefix = ?1";
    Ok(connection.prepare_cached(sql)?.exists([id_prefix.cast_signed()])?)
}

/// Returns the held predecessors that could lose their marks without the row `arrival`, which is that of `successor`.
fn list_dependent_predecessors(connection: &Connection, arrival: i64, successor: &Successor) -> Result<Vec<u64>> {
    let mut statement = connection.prepare_cached(
        "SELECT 1 FROM (SELECT arrival FROM payloads WHERE id_prefix = ?1 UNION ALL SELECT arrival FROM headers WHERE id_prefix = ?1)
             CROSS JOIN successors USING (arrival) WHERE successors.arrival != ?2 AND id = ?3",
    )?;
    let mut predecessors = Vec::new();
    if !statement.exists((successor.id.to_prefix().cast_signed(), arrival, successor.id.0))? {
        for prefix in &successor.predecessor_prefixes {
            predecessors.extend(is_held(connection, *prefix)?.then_some(*prefix));
        }
    }
    Ok(predecessors)
}

/// Returns the rows of `successors` that meet `condition`, each with its arrival number.
fn select_successors(connection: &Connection, condition: &str, values: impl Params) -> Result<Vec<(i64, Successor)>> {
    let sql =
        format!("SELECT arrival, id, stream, sequence, effective_at, predecessors FROM successors WHERE {condition}");
    let read_row = |row: &rusqlite::Row| {
        let (arrival, id, stream, sequence, captured_at, encoded): (i64, [u8; 32], i64, u32, Timestamp, Vec<u8>) =
            row.try_into()?;
        let (alias, predecessor_prefixes) =
            (Alias { stream: StreamId(stream.cast_unsigned()), sequence }, decode_prefixes(&encoded).collect());
        Ok((arrival, Successor { id: ObservationId(id), alias, captured_at, predecessor_prefixes }))
    };
    Ok(connection.prepare_cached(&sql)?.query_map(values, read_row)?.collect::<rusqlite::Result<_>>()?)
}

pub struct DeletedSuccessors {
    /// By arrival.
    pub successors: Vec<(i64, Successor)>,
    /// Whether the record of the dropped marks has changed.
    pub has_forgotten: bool,
}

/// Deletes the rows that deleted successors have left behind, unless they are still needed.
pub fn delete_unneeded_successors(connection: &Connection, retractions: &Retractions) -> Result<DeletedSuccessors> {
    let condition = "NOT EXISTS (SELECT 1 FROM payloads WHERE arrival = successors.arrival)
         AND NOT EXISTS (SELECT 1 FROM headers WHERE arrival = successors.arrival) ORDER BY arrival";
    let (mut successors, mut marks, mut ids) =
        (select_successors(connection, condition, [])?, Vec::new(), FxHashSet::default());
    for (arrival, successor) in &successors {
        let Successor { id, alias, captured_at, .. } = *successor;
        let is_retracted = retractions.matches_capture(id.to_prefix(), alias, captured_at);
        if ids.insert(id) {
            let (source, arrival) = (alias.stream.source(), *arrival);
            let predecessors = list_dependent_predecessors(connection, arrival, successor)?.into_iter();
            marks.extend(predecessors.map(|predecessor| Mark {
                predecessor,
                source,
                captured_at,
                arrival,
                is_retracted,
            }));
        }
    }
    let retained = select_retained_arrivals(&mut marks);
    let has_forgotten =
        forgotten::update_ranges(connection, marks.iter().filter(|mark| !retained.contains(&mark.arrival)))?;
    successors.retain(|(arrival, _)| !retained.contains(arrival));
    successors.iter().try_for_each(|(arrival, successor)| successor.delete(connection, *arrival))?;
    Ok(DeletedSuccessors { successors, has_forgotten })
}

/// Undoes [`Successor::insert`], if `arrival` is that of a successor which no held observation needs.
pub fn delete_successor(connection: &Connection, arrival: i64) -> Result<()> {
    match select_successors(connection, "arrival = ?", [arrival])?.pop() {
        Some((_, successor)) if list_dependent_predecessors(connection, arrival, &successor)?.is_empty() => {
            successor.delete(connection, arrival)
        }
        _ => Ok(()),
    }
}

pub fn decode_prefixes(encoded: &[u8]) -> impl Iterator<Item = u64> {
    encoded.as_chunks().0.iter().map(|prefix| u64::from_be_bytes(*prefix))
}

/// Returns whether `retractions` cover a successor that has arrived after `cursor`. Advances `cursor` past those that they do not.
pub fn has_retracted_successor(connection: &Connection, retractions: &Retractions, cursor: &mut i64) -> Result<bool> {
    let sql = format!(
        "SELECT arrival, id, stream, sequence, {CAPTURED_AT} FROM successors WHERE arrival > ? ORDER BY arrival"
    );
    let mut statement = connection.prepare_cached(&sql)?;
    let mut rows = statement.query([*cursor])?;
    while let Some(row) = rows.next()? {
        let (arrival, id, stream, sequence, captured_at): (i64, [u8; 32], i64, u32, Timestamp) = row.try_into()?;
        let alias = Alias { stream: StreamId(stream.cast_unsigned()), sequence };
        if retractions.matches_capture(ObservationId(id).to_prefix(), alias, captured_at) {
            return Ok(true);
        }
        *cursor = arrival;
    }
    Ok(false)
}

/// Returns the id prefixes that the payloads and headers with the numbers `arrivals` supersede.
pub fn list_predecessors(connection: &Connection, arrivals: RangeInclusive<i64>) -> Result<Vec<u64>> {
    select_predecessors(connection, "arrival", arrivals)
}

/// Returns the id prefixes that the successors with capture times in `period` supersede. It reads every successor.
pub fn list_predecessors_by_time(connection: &Connection, period: RangeInclusive<Timestamp>) -> Result<Vec<u64>> {
    let ranges = forgotten::list_ranges(connection)?.into_iter();
    let ranges = ranges.filter(|range| period.contains(&range.to_correction().captured_at));
    let mut prefixes: Vec<_> = ranges.map(|range| range.predecessor).collect();
    prefixes.extend(select_predecessors(connection, CAPTURED_AT, period)?);
    Ok(prefixes)
}

fn select_predecessors(connection: &Connection, expression: &str, range: RangeInclusive<i64>) -> Result<Vec<u64>> {
    let mut statement = connection
        .prepare_cached(&format!("SELECT predecessors FROM successors WHERE {expression} BETWEEN ? AND ?"))?;
    let mut prefixes = Vec::new();
    for encoded in statement.query_map([range.start(), range.end()], |row| row.get::<_, Vec<u8>>(0))? {
        prefixes.extend(decode_prefixes(&encoded?));
    }
    Ok(prefixes)
}

/// Returns the corrections of the observations `id_prefixes` that `retractions` leave in force, sorted and without repeats.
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
    let ranges = forgotten::list_ranges(connection)?;
    if ranges.is_empty() && !connection.prepare_cached("SELECT 1 FROM corrections")?.exists([])? {
        return Ok(Vec::new());
    }
    let mut prefixes: Vec<_> = id_prefixes.into_iter().map(u64::cast_signed).collect();
    prefixes.sort_unstable();
    let mut next_statement = connection.prepare_cached("SELECT predecessor FROM corrections WHERE predecessor >= ?")?;
    let mut successors_statement = connection.prepare_cached(&format!(
        "SELECT id, stream, sequence, {CAPTURED_AT} FROM corrections CROSS JOIN successors USING (arrival)
         WHERE predecessor = ? AND corrections.arrival <= ?"
    ))?;
    let mut corrections = Vec::new();
    for range in ranges.iter().filter(|range| prefixes.binary_search(&range.predecessor.cast_signed()).is_ok()) {
        corrections.extend((!range.is_void(retractions)).then(|| range.to_correction()));
    }
    let mut remaining = &prefixes[..];
    while let Some(first) = remaining.first()
        && let Some(predecessor) = next_statement.query_row([first], |row| row.get::<_, i64>(0)).optional()?
    {
        let (passed, rest) = remaining.split_at(remaining.partition_point(|prefix| *prefix <= predecessor));
        remaining = rest;
        if passed.last() != Some(&predecessor) {
            continue;
        }
        let predecessor_prefix = predecessor.cast_unsigned();
        let mut rows = successors_statement.query([predecessor, last_arrival])?;
        while let Some(row) = rows.next()? {
            let (successor, captured_at) = (ObservationId(row.get(0)?), row.get(3)?);
            let alias = Alias { stream: StreamId(row.get::<_, i64>(1)? as u64), sequence: row.get(2)? };
            if is_in_force(retractions, successor, alias, captured_at) {
                corrections.push(StoredCorrection { predecessor_prefix, successor: Some(successor), captured_at });
            }
        }
    }
    sort_corrections(&mut corrections);
    Ok(corrections)
}
