//! Builds runs, in steps of one run each: for new rows, in place of stale runs, and by merging small ones.
//!
//! A run is first *declared*, which starts the recording of its period's changes, and then built from a later snapshot.
//! Each of the two is one commit, so a kill leaves at most a stale run.

use std::collections::BTreeSet;
use std::sync::mpsc;

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, Retractions};
use cairn_model::grid::Tile;
use cairn_model::item_run::RunBuilder;
use cairn_model::value::ValueModel;
use rusqlite::{Connection, OptionalExtension};
use rustc_hash::FxHashMap;

use super::rows::{RowDivider, RowSelection, RowSink};
use super::rules::RunRules;
use crate::area_scan::{ScanFilter, read_last_arrival};
use crate::change::Change;
use crate::directory::is_nearly_full;
use crate::error::Result;
use crate::index::runs::{BuiltRun, Period, RowKey, StoredRun, declare_runs, list_runs, store_run};
use crate::index::tiles::decode_keys;
use crate::store::Store;

/// A run absorbs its predecessor unless that has over this many times its rows.
const MERGE_RATIO: i64 = 3;
/// These two bound the time of one read transaction, which delays checkpoints.
const MAX_STEP_KEY_COUNT: usize = 256;
const MAX_STEP_ARRIVAL_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug)]
pub struct RunLimits {
    /// A key gets a new run once it has this many rows after its last one, and a rebuilt one at this many late rows.
    pub max_direct_row_count: i64,
    /// Building a run of this size takes 0.1 s and 20 MB.
    pub max_run_row_count: i64,
}

impl Default for RunLimits {
    fn default() -> Self {
        Self { max_direct_row_count: 256, max_run_row_count: 1 << 16 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealerProgress {
    Idle,
    Background,
    /// The step was for a key that has slowed a query.
    Requested,
}

/// Only one may work on a store.
pub struct RunSealer {
    store: Store,
    limits: RunLimits,
    /// Those of the last pass over all keys, which follows a start and each change of them.
    rules: Option<(Retractions, ValueModel)>,
    /// The pass continues after this key.
    pass_cursor: Option<i64>,
    /// The arrivals up to this one are counted in `arrival_counts`, or precede the first pass.
    last_arrival: i64,
    /// By key, since it last became due.
    arrival_counts: FxHashMap<Tile, i64>,
    due_keys: BTreeSet<Tile>,
}

enum Task {
    Declare(Tile, Vec<(Period, i64)>),
    Store(Box<BuiltRun>),
}

impl RowSink for Vec<RowKey> {
    fn accept_row(&mut self, row: RowKey, _: &[u8]) -> Result<()> {
        self.push(row);
        Ok(())
    }

    fn end_batch(&mut self, _: &mut RunBuilder, _: usize) -> Result<()> {
        Ok(())
    }
}

struct Planner<'a> {
    snapshot: &'a Connection,
    fleet: &'a Fleet,
    now: Timestamp,
    rules: RunRules<'a>,
    limits: RunLimits,
}

impl Planner<'_> {
    /// Returns the first part of `period` that has up to the rows of a full run, with its number of rows. It ends with a
    /// row, and has more only if they share that row's time.
    fn measure_first_part(&self, key: Tile, period: &Period) -> Result<(Period, i64)> {
        let mut statement = self.snapshot.prepare_cached(
            "SELECT max(captured_at), count(*) FROM (
                 SELECT captured_at FROM tiles WHERE tile = ? AND captured_at BETWEEN ? AND ? ORDER BY captured_at LIMIT ?)",
        )?;
        let values = [key.0.cast_signed(), *period.start(), *period.end(), self.limits.max_run_row_count];
        let (last_at, row_count): (Option<Timestamp>, i64) = statement.query_row(values, |row| row.try_into())?;
        Ok((*period.start()..=last_at.unwrap_or(*period.end()), row_count))
    }

    fn count_late_rows(&self, key: Tile, run: &StoredRun) -> Result<i64> {
        let mut statement = self.snapshot.prepare_cached(
            "SELECT count(*) FROM unsealed_rows
             WHERE tile = ? AND is_header IN (0, 1) AND captured_at BETWEEN ? AND ? AND arrival > ?",
        )?;
        let values = [key.0.cast_signed(), *run.period.start(), *run.period.end(), run.last_arrival];
        Ok(statement.query_row(values, |row| row.get(0))?)
    }

    fn plan_task(&self, key: Tile) -> Result<Option<Task>> {
        let RunLimits { max_direct_row_count, max_run_row_count } = self.limits;
        let runs = list_runs(self.snapshot, key, Timestamp::MIN)?;
        let mut selected_index = runs
            .iter()
            .rposition(|run| !self.rules.is_valid(key, run) || run.header.has_outdated_occlusions(self.fleet));
        let tail_start = runs.last().map_or(Some(Timestamp::MIN), |run| run.period.end().checked_add(1));
        if let Some(tail_start) = tail_start.filter(|_| selected_index.is_none()) {
            let (period, row_count) = self.measure_first_part(key, &(tail_start..=Timestamp::MAX))?;
            if row_count >= max_direct_row_count {
                return Ok(Some(Task::Declare(key, vec![(period, row_count)])));
            }
        }
        let late_counts: Vec<_> = runs.iter().map(|run| self.count_late_rows(key, run)).collect::<Result<_>>()?;
        if selected_index.is_none() && late_counts.iter().sum::<i64>() >= max_direct_row_count {
            selected_index = (0..runs.len()).max_by_key(|index| late_counts[*index]);
        }
        let Some(last_index) = selected_index else { return Ok(None) };
        let count_rows = |index: usize| runs[index].row_count + late_counts[index];
        let (mut first_index, mut row_count, period) = (last_index, count_rows(last_index), &runs[last_index].period);
        if row_count > max_run_row_count * 3 / 2 {
            let (first, first_count) = self.measure_first_part(key, period)?;
            if first.end() < period.end() && first_count == max_run_row_count {
                let rest = (first.end() + 1..=*period.end(), row_count - first_count);
                return Ok(Some(Task::Declare(key, vec![(first, first_count), rest])));
            }
        }
        while let Some(earlier_count) = first_index.checked_sub(1).map(count_rows)
            && earlier_count <= MERGE_RATIO * row_count
            && earlier_count + row_count <= max_run_row_count
        {
            (first_index, row_count) = (first_index - 1, row_count + earlier_count);
        }
        Ok(Some(Task::Store(Box::new(self.build_run(key, &runs[first_index..=last_index])?))))
    }

    fn build_run(&self, key: Tile, replaced: &[StoredRun]) -> Result<BuiltRun> {
        let period = *replaced[0].period.start()..=*replaced[replaced.len() - 1].period.end();
        let filter = ScanFilter { retractions: Some(&self.fleet.retractions), ..ScanFilter::default() };
        let (mut divider, mut unsealed_rows) = (RowDivider::new(self.snapshot, &self.fleet.model, filter), Vec::new());
        let row_count = divider.divide_rows(key, &period, RowSelection::All, &mut unsealed_rows)? as i64;
        divider.builder.find_occlusions(self.fleet, self.now);
        let (mut run, last_arrival) = (divider.builder.take_run(), read_last_arrival(self.snapshot)?.cast_signed());
        run.header.build_id = rand::random_range(1..u64::MAX);
        let retraction_hash = self.rules.compute_hash(key, &period, last_arrival, &run.header);
        let change_count = replaced.iter().map(|run| run.change_count).sum();
        Ok(BuiltRun { key, period, row_count, change_count, last_arrival, retraction_hash, run, unsealed_rows })
    }
}

impl RunSealer {
    pub fn new(store: Store, limits: RunLimits) -> Self {
        let (arrival_counts, due_keys) = Default::default();
        Self { store, limits, rules: None, pass_cursor: None, last_arrival: 0, arrival_counts, due_keys }
    }

    /// Returns a number that grows with each new payload and header.
    pub fn read_last_arrival(&self) -> Result<u64> {
        self.store.read_index(read_last_arrival)
    }

    /// Returns whether a query has been slowed by a key that has no step yet.
    pub fn has_requests(&self) -> bool {
        !self.store.volume().requested_run_keys.lock().is_empty()
    }

    /// Declares or builds at most one run, and waits for its commit. `now` affects only the speed of queries.
    pub fn run_step(&mut self, now: Timestamp) -> Result<SealerProgress> {
        self.run_interleaved_step(now, || ())
    }

    /// As [`Self::run_step`], with a call of `interleave` between its read and its commit.
    pub fn run_interleaved_step(&mut self, now: Timestamp, interleave: impl FnOnce()) -> Result<SealerProgress> {
        let (store, fleet) = (self.store.clone(), self.store.volume().get_fleet());
        // The remaining space is for payloads and receipts.
        if is_nearly_full(store.get_directory()) {
            return Ok(SealerProgress::Idle);
        }
        let (task, progress) =
            store.read_index(|connection| self.find_task(&*connection.unchecked_transaction()?, &fleet, now))?;
        let Some(task) = task else { return Ok(progress) };
        interleave();
        let apply_task = move |connection: &Connection| match &task {
            Task::Declare(key, periods) => declare_runs(connection, *key, periods),
            Task::Store(built) => store_run(connection, built),
        };
        let (sender, receiver) = mpsc::channel();
        store.submit_change(Change::Runs(Box::new(apply_task)), move |result| drop(sender.send(result)));
        receiver.recv().map_err(|_| std::io::Error::other("the store's thread has panicked"))??;
        Ok(progress)
    }

    fn find_task(
        &mut self,
        snapshot: &Connection,
        fleet: &Fleet,
        now: Timestamp,
    ) -> Result<(Option<Task>, SealerProgress)> {
        if self.rules.is_none() {
            self.last_arrival = read_last_arrival(snapshot)?.cast_signed();
        }
        if self
            .rules
            .as_ref()
            .is_none_or(|(retractions, model)| (retractions, model) != (&fleet.retractions, &fleet.model))
        {
            (self.rules, self.pass_cursor) = (Some((fleet.retractions.clone(), fleet.model.clone())), Some(i64::MIN));
        }
        let has_more_keys = self.due_keys.is_empty() && self.collect_due_keys(snapshot)?;
        let requested_keys = &self.store.volume().requested_run_keys;
        if self.due_keys.is_empty() && requested_keys.lock().is_empty() {
            return Ok((None, if has_more_keys { SealerProgress::Background } else { SealerProgress::Idle }));
        }
        let planner =
            Planner { snapshot, fleet, now, rules: RunRules::read(snapshot, &fleet.retractions)?, limits: self.limits };
        for _ in 0..MAX_STEP_KEY_COUNT {
            let requested_key = requested_keys.lock().first().copied();
            let Some(key) = requested_key.or(self.due_keys.first().copied()) else { break };
            if let Some(task) = planner.plan_task(key)? {
                let progress = requested_key.map_or(SealerProgress::Background, |_| SealerProgress::Requested);
                return Ok((Some(task), progress));
            }
            requested_keys.lock().remove(&key);
            self.due_keys.remove(&key);
        }
        Ok((None, SealerProgress::Background))
    }

    /// Adds the keys with stale runs, those with many arrivals, and the next of the pass. Returns whether it has left some.
    fn collect_due_keys(&mut self, snapshot: &Connection) -> Result<bool> {
        let mut statement = snapshot.prepare_cached("SELECT tile FROM tile_runs WHERE is_stale LIMIT ?")?;
        for key in statement.query_map([MAX_STEP_KEY_COUNT as i64], |row| row.get::<_, i64>(0))? {
            self.due_keys.insert(Tile(key?.cast_unsigned()));
        }
        let mut statement = snapshot.prepare_cached(
            "SELECT arrival, all_tiles FROM payloads WHERE arrival > ?1
             UNION ALL SELECT arrival, all_tiles FROM headers WHERE arrival > ?1 ORDER BY arrival LIMIT ?2",
        )?;
        let (mut rows, mut arrival_count) = (statement.query([self.last_arrival, MAX_STEP_ARRIVAL_COUNT as i64])?, 0);
        while let Some(row) = rows.next()? {
            (self.last_arrival, arrival_count) = (row.get(0)?, arrival_count + 1);
            for key in decode_keys(row.get_ref(1)?.as_blob().unwrap_or_default()) {
                let count = self.arrival_counts.entry(key).or_default();
                *count += 1;
                if *count >= self.limits.max_direct_row_count / 4 {
                    self.arrival_counts.remove(&key);
                    self.due_keys.insert(key);
                }
            }
        }
        let mut statement = snapshot.prepare_cached("SELECT tile FROM tiles WHERE tile > ? ORDER BY tile LIMIT 1")?;
        for _ in 0..MAX_STEP_KEY_COUNT {
            let Some(cursor) = self.pass_cursor else { break };
            self.pass_cursor = statement.query_row([cursor], |row| row.get(0)).optional()?;
            self.due_keys.extend(self.pass_cursor.map(|key| Tile(key.cast_unsigned())));
        }
        Ok(self.pass_cursor.is_some() || arrival_count == MAX_STEP_ARRIVAL_COUNT)
    }
}
