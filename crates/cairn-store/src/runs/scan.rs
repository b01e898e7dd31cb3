//! The reads behind a query of a long history: runs for a [`cairn_model::item_run::Pruner`], and the rows that are in none.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::executor::Executor;
use cairn_model::fleet::Retractions;
use cairn_model::grid::{Region, Tile};
use cairn_model::header_codec::Summary;
use cairn_model::item_run::{BucketReader, PoolReader, RunBuilder, RunHeader, RunQuery, get_entry_reach_m};
use cairn_model::query_area::QueryArea;
use cairn_model::shape::Rasterizer;
use cairn_model::value::ValueModel;
use rusqlite::Connection;

use super::pages::{RunBytes, RunPages, SharedSnapshot, Snapshot, WorkCallback, report_work};
use super::rows::{RowDivider, RowSelection, RowSink, is_row_shadowed};
use super::rules::RunRules;
use super::summaries::list_unheld_summaries;
use crate::area_scan::{AreaScan, ScanFilter, ScannedItem, Scanner};
use crate::error::{Result, StoreError};
use crate::index::corrections::{StoredCorrection, find_corrections};
use crate::index::item_row::decode_id_prefix;
use crate::index::row::find_row;
use crate::index::runs::{RowKey, find_predecessors, list_payload_rows, list_runs};
use crate::index::tiles::list_search_keys;
use crate::store::Store;

/// A query packs the rows that it reads directly into runs of this many entries, which take less memory.
const MAX_TRANSIENT_ENTRY_COUNT: usize = 1 << 16;
/// A query that reads more rows than this under one key asks the sealer to take that key first.
const MAX_DIRECT_ROW_COUNT: usize = 4096;

/// What one snapshot has near an area.
pub struct RunScan {
    /// The matches that are in no run, in the order of `scan.rows`: payloads near a pole, and then headers.
    pub items: Vec<ScannedItem>,
    /// Of `items`. The caller adds the entries that it selects.
    pub scan: AreaScan,
    /// The id prefixes that `items` supersede.
    pub predecessors: Vec<u64>,
    pub reached_region: Region,
    pub headers: Vec<RunHeader>,
}

/// The further reads of the snapshot of a [`RunScan`].
pub struct RunSource<'a, S> {
    store: &'a Store,
    snapshot: &'a S,
    /// In the order of [`RunScan::headers`].
    runs: Vec<(Tile, RunBytes)>,
    add_work: WorkCallback<'a>,
}

impl<S: Snapshot> RunSource<'_, S> {
    /// Passes a reader for this thread to `read`.
    pub fn read_buckets<'q, T>(
        &self,
        run_query: &'q RunQuery<'q>,
        read: impl FnOnce(&mut PoolReader<'q, '_, StoreError>) -> Result<T>,
    ) -> Result<T> {
        self.store.read_runs(|connection| {
            let own_snapshot = connection.unchecked_transaction()?;
            let pages = RunPages::new(self.store.volume(), (self.snapshot, &own_snapshot), &self.runs, self.add_work)?;
            read(&mut BucketReader::new(run_query, pages))
        })
    }

    /// Returns the corrections of `id_prefixes` that `retractions` leave in force, sorted.
    pub fn find_corrections(&self, id_prefixes: Vec<u64>, retractions: &Retractions) -> Result<Vec<StoredCorrection>> {
        report_work(self.add_work, id_prefixes.len())?;
        self.snapshot.run_read(|snapshot| find_corrections(snapshot, id_prefixes, retractions))
    }

    /// Returns the summaries that touch the search region of `area`, and some others, unless the snapshot has their payloads.
    pub fn list_unheld_summaries(&self, area: &QueryArea, filter: ScanFilter) -> Result<Vec<Summary>> {
        list_unheld_summaries(self.store, self.snapshot, area, filter)
    }
}

/// What a query finds under one key.
pub(crate) struct KeyContent<'a> {
    key: Tile,
    runs: Vec<(RunHeader, RunBytes)>,
    /// Those that are no entries, each with its column `item`.
    rows: Vec<(RowKey, Vec<u8>)>,
    /// Of the rows that were read directly.
    row_count: usize,
    add_work: WorkCallback<'a>,
}

impl KeyContent<'_> {
    fn take_entries(&mut self, builder: &mut RunBuilder) {
        if !builder.is_empty() {
            let run = builder.take_run();
            self.runs.push((run.header, RunBytes::Transient(run.bytes)));
        }
    }
}

impl RowSink for KeyContent<'_> {
    fn accept_row(&mut self, row: RowKey, item_bytes: &[u8]) -> Result<()> {
        self.rows.push((row, item_bytes.into()));
        Ok(())
    }

    fn end_batch(&mut self, builder: &mut RunBuilder, row_count: usize) -> Result<()> {
        if builder.count_entries() >= MAX_TRANSIENT_ENTRY_COUNT {
            self.take_entries(builder);
        }
        self.row_count += row_count;
        report_work(self.add_work, row_count)
    }
}

/// Reads the keys of one query. Threads can share it if they can share the snapshot.
pub(crate) struct KeyReader<'a, S> {
    store: &'a Store,
    snapshot: &'a S,
    model: &'a ValueModel,
    filter: ScanFilter<'a>,
    rules: RunRules<'a>,
    deleted_rows: Vec<(Tile, RowKey)>,
    uncertain_rows: &'a [(Tile, RowKey)],
    add_work: WorkCallback<'a>,
}

impl<'a, S: Snapshot> KeyReader<'a, S> {
    pub(crate) fn read_key(&self, key: Tile) -> Result<KeyContent<'a>> {
        let &Self { store, snapshot, model, filter, add_work, .. } = self;
        let since = filter.captured_since.unwrap_or(Timestamp::MIN);
        let mut content = KeyContent { key, runs: Vec::new(), rows: Vec::new(), row_count: 0, add_work };
        let (mut divider, mut tail_start) = (RowDivider::new(snapshot, model, filter), Some(since));
        for mut run in snapshot.run_read(|snapshot| list_runs(snapshot, key, since))? {
            let period = since.max(*run.period.start())..=*run.period.end();
            tail_start = period.end().checked_add(1);
            let is_in_run = |(other, row): &(Tile, RowKey)| *other == key && period.contains(&row.captured_at);
            let is_entry = |located: &(Tile, RowKey)| is_in_run(located) && located.1.arrival <= run.last_arrival;
            if self.rules.is_valid(key, &run) && !self.deleted_rows.iter().any(is_in_run) {
                divider.divide_rows(key, &period, RowSelection::Unsealed(store), &mut content)?;
                if self.uncertain_rows.iter().any(is_entry) {
                    run.header.discard_occlusions();
                }
                let (first_page, last_at, build_id) = (run.first_page, *period.end(), run.header.build_id);
                content.runs.push((run.header, RunBytes::Stored { first_page, last_at, build_id }));
            } else {
                divider.divide_rows(key, &period, RowSelection::All, &mut content)?;
            }
        }
        if let Some(tail_start) = tail_start {
            divider.divide_rows(key, &(tail_start..=Timestamp::MAX), RowSelection::All, &mut content)?;
        }
        content.take_entries(&mut divider.builder);
        if content.row_count > MAX_DIRECT_ROW_COUNT {
            store.volume().requested_run_keys.lock().insert(key);
        }
        Ok(content)
    }
}

/// Returns the key and the capture time of each row of `tiles` that has the id of one of `aliases`.
fn locate_payloads(snapshot: &Connection, aliases: Option<&AliasSet>) -> Result<Vec<(Tile, RowKey)>> {
    let mut located = Vec::new();
    for alias in aliases.into_iter().flat_map(AliasSet::iter) {
        if let Some(row) = find_row(snapshot, alias)? {
            located.extend(list_payload_rows(snapshot, row.id_prefix)?);
        }
    }
    Ok(located)
}

impl Store {
    /// Returns whether the store never evicts, and so should have runs.
    pub fn is_archive(&self) -> bool {
        self.volume().directory.profile.is_archive
    }

    /// Passes a scan of `area` to `use_scan`. `filter` must have `retractions`. The scan fails with
    /// [`crate::StoreError::ScanStopped`] once `add_work`, which is told of its work in units of rows, returns false.
    pub fn scan_runs<T>(
        &self,
        area: &QueryArea,
        filter: ScanFilter<'_>,
        add_work: WorkCallback,
        executor: &impl Executor,
        use_scan: impl FnOnce(RunScan, &RunSource<SharedSnapshot>) -> T,
    ) -> Result<T> {
        self.volume().removals.enable();
        self.read_index_exclusively(|connection| {
            let snapshot = SharedSnapshot::begin(connection)?;
            let (scan, source) = self.open_runs(&snapshot, area, filter, &[], add_work, |reader, keys| {
                executor.map_tasks(keys, |key| reader.read_key(key))
            })?;
            Ok(use_scan(scan, &source))
        })
    }

    /// A run that has one of `uncertain_rows` loses its occlusions. `read_keys` calls [`KeyReader::read_key`] for each key.
    pub(crate) fn open_runs<'a, S: Snapshot>(
        &'a self,
        snapshot: &'a S,
        area: &QueryArea,
        filter: ScanFilter<'_>,
        uncertain_rows: &[(Tile, RowKey)],
        add_work: WorkCallback<'a>,
        read_keys: impl for<'k> Fn(&KeyReader<'k, S>, Vec<Tile>) -> Vec<Result<KeyContent<'k>>>,
    ) -> Result<(RunScan, RunSource<'a, S>)> {
        let (fleet, resolution) = (self.volume().get_fleet(), area.resolution());
        let reached_shape = area.shape().clone().with_margin(get_entry_reach_m(resolution));
        let reached_region = Rasterizer::new(resolution).compute_region(&reached_shape);
        let (rules, deleted_rows) = snapshot.run_read(|snapshot| {
            let rules = RunRules::read(snapshot, filter.retractions.unwrap_or(&fleet.retractions))?;
            Ok((rules, locate_payloads(snapshot, filter.deleted_payloads)?))
        })?;
        let model = &fleet.model;
        let reader = KeyReader { store: self, snapshot, model, filter, rules, deleted_rows, uncertain_rows, add_work };
        let read_keys = |keys: &BTreeSet<Tile>| -> Result<Vec<_>> {
            read_keys(&reader, keys.iter().copied().collect()).into_iter().collect()
        };
        let search_keys = list_search_keys(&reached_region, resolution);
        let mut contents = read_keys(&search_keys)?;
        // A wide observation that matches has a row under one of the search keys, and its entry under its owner key.
        let owner_keys = contents.iter().flat_map(|content| &content.runs).flat_map(|(header, _)| &header.owner_keys);
        let owner_keys = BTreeSet::from_iter(owner_keys.map(|key| Tile(*key)));
        contents.extend(read_keys(&(&owner_keys - &search_keys))?);

        let (mut items, mut headers, mut runs, mut rows) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for content in contents {
            for (row, item_bytes) in content.rows {
                let id_prefix = decode_id_prefix(&item_bytes)?;
                if !is_row_shadowed(snapshot, (content.key, row.holding), id_prefix, (filter, resolution))? {
                    rows.push((row, item_bytes));
                }
            }
            for (header, bytes) in content.runs {
                headers.push(header);
                runs.push((content.key, bytes));
            }
        }
        let accept_item = |item| {
            items.push(item);
            true
        };
        let mut scanner = Scanner::new(model, area, filter, accept_item);
        rows.sort_by_key(|(row, _)| row.holding);
        rows.into_iter().try_for_each(|(row, item_bytes)| scanner.scan_row(row, &item_bytes))?;
        let (scan, successors) = snapshot.run_read(|snapshot| {
            let scan = self.complete_scan(snapshot, filter, scanner.into_scan())?;
            find_predecessors(snapshot, scan.rows.iter().map(|row| row.arrival).collect()).map(|found| (scan, found))
        })?;
        let predecessors = successors.into_values().flatten().collect();
        let source = RunSource { store: self, snapshot, runs, add_work };
        Ok((RunScan { items, scan, predecessors, reached_region, headers }, source))
    }
}
