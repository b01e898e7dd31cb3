//! The reads behind a query of a long history: runs for a [`cairn_model::item_run::Pruner`], and the rows that are in none.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::Retractions;
use cairn_model::grid::{Region, Tile};
use cairn_model::header_codec::Summary;
use cairn_model::item_run::{RunBuilder, RunHeader, get_entry_reach_m};
use cairn_model::query_area::QueryArea;
use cairn_model::shape::Rasterizer;
use rusqlite::Connection;

use super::pages::{RunBytes, RunPages, SharedSnapshot, Snapshot, WorkCallback, report_work};
use super::rows::{RowDivider, RowSelection, RowSink};
use super::rules::RunRules;
use super::summaries::list_unheld_summaries;
use crate::area_scan::{AreaScan, ScanFilter, ScannedItem, Scanner};
use crate::error::Result;
use crate::index::corrections::{StoredCorrection, find_corrections};
use crate::index::row::find_row;
use crate::index::runs::{RowKey, find_predecessors, list_payload_rows, list_runs};
use crate::index::tiles::{Holding, list_search_keys};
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
    pub fn read_pages<T>(&self, read: impl FnOnce(RunPages<'_, S>) -> Result<T>) -> Result<T> {
        self.store.read_runs(|connection| {
            let own_snapshot = connection.unchecked_transaction()?;
            read(RunPages::new(self.store.volume(), (self.snapshot, &own_snapshot), &self.runs, self.add_work)?)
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

/// Collects what a query reads directly under one key.
struct DirectRows<'a, 'b, S> {
    scanner: Scanner<'a, S>,
    /// The scanner takes them after all payloads.
    header_rows: Vec<(RowKey, Vec<u8>)>,
    key: Tile,
    row_count: usize,
    headers: Vec<RunHeader>,
    runs: Vec<(Tile, RunBytes)>,
    /// Those of all runs so far.
    owner_keys: BTreeSet<Tile>,
    add_work: WorkCallback<'b>,
}

impl<S> DirectRows<'_, '_, S> {
    fn add_run(&mut self, header: RunHeader, bytes: RunBytes) {
        self.owner_keys.extend(header.owner_keys.iter().map(|key| Tile(*key)));
        self.headers.push(header);
        self.runs.push((self.key, bytes));
    }

    fn take_entries(&mut self, builder: &mut RunBuilder) {
        if !builder.is_empty() {
            let run = builder.take_run();
            self.add_run(run.header, RunBytes::Transient(run.bytes));
        }
    }
}

impl<S: FnMut(ScannedItem) -> bool> RowSink for DirectRows<'_, '_, S> {
    fn accept_row(&mut self, row: RowKey, item_bytes: &[u8]) -> Result<()> {
        if row.holding == Holding::Payload {
            return self.scanner.scan_row(row, item_bytes);
        }
        self.header_rows.push((row, item_bytes.into()));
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
        use_scan: impl FnOnce(RunScan, &RunSource<SharedSnapshot>) -> T,
    ) -> Result<T> {
        self.volume().removals.enable();
        self.read_index_exclusively(|connection| {
            let snapshot = SharedSnapshot::begin(connection)?;
            let (scan, source) = self.open_runs(&snapshot, area, filter, &[], add_work)?;
            Ok(use_scan(scan, &source))
        })
    }

    /// A run that has one of `uncertain_rows` loses its occlusions.
    pub(crate) fn open_runs<'a, S: Snapshot>(
        &'a self,
        shared_snapshot: &'a S,
        area: &QueryArea,
        filter: ScanFilter<'_>,
        uncertain_rows: &[(Tile, RowKey)],
        add_work: WorkCallback<'a>,
    ) -> Result<(RunScan, RunSource<'a, S>)> {
        let (fleet, resolution) = (self.volume().get_fleet(), area.resolution());
        let reached_shape = area.shape().clone().with_margin(get_entry_reach_m(resolution));
        let reached_region = Rasterizer::new(resolution).compute_region(&reached_shape);
        let since = filter.captured_since.unwrap_or(Timestamp::MIN);
        shared_snapshot.run_read(|snapshot| {
            let rules = RunRules::read(snapshot, filter.retractions.unwrap_or(&fleet.retractions))?;
            let deleted_rows = locate_payloads(snapshot, filter.deleted_payloads)?;
            let (mut items, mut divider) = (Vec::new(), RowDivider::new(snapshot, &fleet.model, filter));
            let accept_item = |item| {
                items.push(item);
                true
            };
            let scanner = Scanner::new(&fleet.model, area, filter, accept_item);
            let (header_rows, headers, runs, owner_keys) = Default::default();
            let mut direct =
                DirectRows { scanner, header_rows, key: Tile(0), row_count: 0, headers, runs, owner_keys, add_work };
            let mut read_key = |direct: &mut DirectRows<_>, key| -> Result<()> {
                (direct.key, direct.row_count) = (key, 0);
                let mut tail_start = Some(since);
                for mut run in list_runs(snapshot, key, since)? {
                    let period = since.max(*run.period.start())..=*run.period.end();
                    tail_start = period.end().checked_add(1);
                    let is_in_run = |(other, row): &(Tile, RowKey)| *other == key && period.contains(&row.captured_at);
                    let is_entry =
                        |located: &(Tile, RowKey)| is_in_run(located) && located.1.arrival <= run.last_arrival;
                    if rules.is_valid(key, &run) && !deleted_rows.iter().any(is_in_run) {
                        divider.divide_rows(key, &period, RowSelection::Unsealed, direct)?;
                        if uncertain_rows.iter().any(is_entry) {
                            run.header.discard_occlusions();
                        }
                        let (first_page, last_at, build_id) = (run.first_page, *period.end(), run.header.build_id);
                        direct.add_run(run.header, RunBytes::Stored { first_page, last_at, build_id });
                    } else {
                        divider.divide_rows(key, &period, RowSelection::All, direct)?;
                    }
                }
                if let Some(tail_start) = tail_start {
                    divider.divide_rows(key, &(tail_start..=Timestamp::MAX), RowSelection::All, direct)?;
                }
                direct.take_entries(&mut divider.builder);
                if direct.row_count > MAX_DIRECT_ROW_COUNT {
                    self.volume().requested_run_keys.lock().insert(key);
                }
                Ok(())
            };
            let search_keys = list_search_keys(&reached_region, resolution);
            search_keys.iter().try_for_each(|key| read_key(&mut direct, *key))?;
            // A wide observation that matches has a row under one of the search keys, and its entry under its owner key.
            (&direct.owner_keys - &search_keys).into_iter().try_for_each(|key| read_key(&mut direct, key))?;
            drop(divider);
            let DirectRows { mut scanner, header_rows, headers, runs, .. } = direct;
            header_rows.into_iter().try_for_each(|(row, item_bytes)| scanner.scan_row(row, &item_bytes))?;
            let scan = self.complete_scan(snapshot, filter, scanner.into_scan())?;
            let successors = find_predecessors(snapshot, scan.rows.iter().map(|row| row.arrival).collect())?;
            let predecessors = successors.into_values().flatten().collect();
            let source = RunSource { store: self, snapshot: shared_snapshot, runs, add_work };
            Ok((RunScan { items, scan, predecessors, reached_region, headers }, source))
        })
    }
}
