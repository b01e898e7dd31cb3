//! The reads behind a query of a long history: runs for a [`cairn_model::item_run::Pruner`], and the rows that are in none.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::Fleet;
use cairn_model::footprint::Outline;
use cairn_model::grid::{Region, Tile};
use cairn_model::header_codec::Summary;
use cairn_model::item_run::{Column, RunBuilder, RunHeader, RunReader, get_entry_reach_m};
use cairn_model::query_area::QueryArea;
use cairn_model::shape::Rasterizer;
use rusqlite::{CachedStatement, Connection, OptionalExtension};
use rustc_hash::FxHashMap;

use super::rows::{RowDivider, RowSelection, RowSink};
use super::rules::RunRules;
use crate::area_scan::{AreaScan, ScanFilter, ScannedItem, Scanner};
use crate::error::{Result, StoreError};
use crate::index::header_blocks::visit_tile_summaries;
use crate::index::item_row::ItemRow;
use crate::index::row::{find_row, find_whole_rows};
use crate::index::runs::{RUN_PAGE_BYTES, RowKey, list_payload_rows, list_runs};
use crate::index::tiles::{Holding, list_search_keys};
use crate::index::write::locate_bit;
use crate::store::Store;
use crate::volume::Volume;

/// A query packs the rows that it reads directly into runs of this many entries, which take less memory.
const MAX_TRANSIENT_ENTRY_COUNT: usize = 1 << 16;
/// A query that reads more rows than this under one key asks the sealer to take that key first.
const MAX_DIRECT_ROW_COUNT: usize = 4096;
/// A page takes about as long to read and test as this many rows.
const ROWS_PER_PAGE: usize = 2;

enum RunBytes {
    Stored { first_page: i64 },
    Transient(Vec<u8>),
}

/// Is told of work in units of rows, and returns whether the scan may continue.
type WorkCallback<'a> = &'a (dyn Fn(usize) -> bool + Sync);

fn report_work(add_work: WorkCallback, row_count: usize) -> Result<()> {
    if add_work(row_count) { Ok(()) } else { Err(StoreError::ScanStopped) }
}

/// The bytes of the runs of one [`RunScan`].
pub struct RunPages<'a> {
    volume: &'a Volume,
    snapshot: &'a Connection,
    statement: CachedStatement<'a>,
    runs: Vec<(Tile, RunBytes)>,
    /// By column: the last page, with its number.
    last_pages: [(Option<i64>, Vec<u8>); Column::COUNT],
    add_work: WorkCallback<'a>,
}

fn report_missing_bytes() -> StoreError {
    StoreError::from_index_damage("a run lacks some of its bytes")
}

impl RunReader for RunPages<'_> {
    type Error = StoreError;

    fn read_column(
        &mut self,
        run_index: usize,
        column: Column,
        range: Range<usize>,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        self.read_pages(run_index, column, range, bytes).inspect_err(|error| self.volume.report_index_damage(error))
    }

    fn read_outline(&mut self, run_index: usize, captured_at: Timestamp, arrival: i64) -> Result<Outline> {
        self.read_row_outline(run_index, captured_at, arrival)
            .inspect_err(|error| self.volume.report_index_damage(error))
    }
}

impl RunPages<'_> {
    fn read_pages(&mut self, run_index: usize, column: Column, range: Range<usize>, bytes: &mut Vec<u8>) -> Result<()> {
        let first_page = match &self.runs[run_index].1 {
            RunBytes::Stored { first_page } => *first_page,
            RunBytes::Transient(run_bytes) => {
                bytes.extend_from_slice(&run_bytes[range]);
                return Ok(());
            }
        };
        let ((last_page, content), mut offset) = (&mut self.last_pages[column as usize], range.start);
        while offset < range.end {
            let page = first_page + (offset / RUN_PAGE_BYTES) as i64;
            if last_page.replace(page) != Some(page) {
                content.clear();
                report_work(self.add_work, ROWS_PER_PAGE)?;
                let mut rows = self.statement.query([page])?;
                let row = rows.next()?.ok_or_else(report_missing_bytes)?;
                content.extend_from_slice(row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)?);
            }
            let start = offset % RUN_PAGE_BYTES;
            let length = (range.end - offset).min(RUN_PAGE_BYTES - start);
            bytes.extend_from_slice(content.get(start..start + length).ok_or_else(report_missing_bytes)?);
            offset += length;
        }
        Ok(())
    }

    fn read_row_outline(&self, run_index: usize, captured_at: Timestamp, arrival: i64) -> Result<Outline> {
        report_work(self.add_work, ROWS_PER_PAGE)?;
        let sql = "SELECT item, captured_at FROM tiles WHERE tile = ? AND captured_at = ? AND arrival = ?";
        let (mut statement, mut item_row) = (self.snapshot.prepare_cached(sql)?, ItemRow::default());
        if let Some(row) = statement.query([self.runs[run_index].0.0.cast_signed(), captured_at, arrival])?.next()? {
            item_row.load(row)?;
        }
        item_row.decode_outline()?.ok_or_else(|| StoreError::from_index_damage("an entry of a run has no row"))
    }
}

/// One snapshot of the index.
pub struct RunScan<'a> {
    /// The matches that are in no run, in the order of `scan.rows`: corrections, corrected and wide observations, and
    /// then headers.
    pub items: Vec<ScannedItem>,
    /// Of `items`. The caller adds the entries that it selects, which have no corrections.
    pub scan: AreaScan,
    pub reached_region: Region,
    pub headers: Vec<RunHeader>,
    pub pages: RunPages<'a>,
    /// Those that touch the area's search region, and some others, unless their payloads are held.
    pub summaries: Vec<Summary>,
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
    add_work: WorkCallback<'b>,
}

impl<S> DirectRows<'_, '_, S> {
    fn take_entries(&mut self, builder: &mut RunBuilder) {
        if builder.count_entries() > 0 {
            let run = builder.take_run();
            self.headers.push(run.header);
            self.runs.push((self.key, RunBytes::Transient(run.bytes)));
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

/// Returns the summaries near `area` whose payloads the snapshot lacks, or `filter` counts as deleted.
fn list_unheld_summaries(
    snapshot: &Connection,
    area: &QueryArea,
    fleet: &Fleet,
    filter: ScanFilter,
) -> Result<Vec<Summary>> {
    let mut statement = snapshot.prepare_cached("SELECT stream, sequence FROM payloads WHERE chunks IS NOT NULL")?;
    let read_alias = |row: &rusqlite::Row| {
        Ok(Alias { stream: StreamId(row.get::<_, i64>(0)?.cast_unsigned()), sequence: row.get(1)? })
    };
    let partial: AliasSet = statement.query_map([], read_alias)?.collect::<rusqlite::Result<_>>()?;
    let mut statement = snapshot.prepare_cached("SELECT stored FROM alias_words WHERE stream = ? AND word = ?")?;
    let mut stored_words = FxHashMap::default();
    let mut is_held = |summary: &Summary| -> Result<bool> {
        let (stream, word, bit) = locate_bit(summary.alias);
        let stored: i64 = match stored_words.get(&(stream, word)) {
            Some(stored) => *stored,
            None => statement.query_row((stream, word), |row| row.get(0)).optional()?.unwrap_or(0),
        };
        stored_words.insert((stream, word), stored);
        if stored & bit != 0 && !partial.contains(summary.alias) && !filter.is_deleted(summary.alias) {
            return Ok(true);
        }
        Ok(find_whole_rows(snapshot, summary.id_prefix)?.iter().any(|row| !filter.is_deleted(row.location.alias)))
    };
    let (region, mut summaries, mut result) = (area.search_region(), Vec::new(), Ok(()));
    visit_tile_summaries(snapshot, &Vec::from_iter(region.tiles.keys().copied()), fleet, |summary| {
        if Some(summary.captured_at) >= filter.captured_since
            && (summary.cells.overlaps(region) || summary.get_footprint().outline.is_some())
        {
            match is_held(&summary) {
                Ok(is_held) => summaries.extend((!is_held).then_some(summary)),
                Err(error) => result = Err(error),
            }
        }
    })?;
    result.map(|()| summaries)
}

impl Store {
    /// Returns whether the store never evicts, and so should have runs.
    pub fn is_archive(&self) -> bool {
        self.volume().directory.profile.is_archive
    }

    /// Passes a scan of `area` to `use_scan`. `filter` must have `retractions`. The scan fails with
    /// [`StoreError::ScanStopped`] once `add_work`, which is told of its work in units of rows, returns false.
    pub fn scan_runs<T>(
        &self,
        area: &QueryArea,
        filter: ScanFilter<'_>,
        add_work: WorkCallback,
        use_scan: impl FnOnce(RunScan) -> T,
    ) -> Result<T> {
        let (fleet, resolution) = (self.volume().get_fleet(), area.resolution());
        let reached_shape = area.shape().clone().with_margin(get_entry_reach_m(resolution));
        let reached_region = Rasterizer::new(resolution).compute_region(&reached_shape);
        let since = filter.captured_since.unwrap_or(Timestamp::MIN);
        self.volume().removals.enable();
        self.read_index(|connection| {
            let snapshot = &*connection.unchecked_transaction()?;
            let rules = RunRules::read(snapshot, filter.retractions.expect("the filter has retractions"))?;
            let deleted_rows = locate_payloads(snapshot, filter.deleted_payloads)?;
            let (mut items, mut divider) = (Vec::new(), RowDivider::new(snapshot, resolution, filter));
            let accept_item = |item| {
                items.push(item);
                true
            };
            let scanner = Scanner::new(&fleet.model, area, filter, accept_item);
            let (header_rows, headers, runs) = Default::default();
            let mut direct = DirectRows { scanner, header_rows, key: Tile(0), row_count: 0, headers, runs, add_work };
            for key in list_search_keys(&reached_region, resolution) {
                (direct.key, direct.row_count) = (key, 0);
                let mut tail_start = Some(since);
                for run in list_runs(snapshot, key, since)? {
                    let period = since.max(*run.period.start())..=*run.period.end();
                    tail_start = period.end().checked_add(1);
                    let is_deleted = |(other, row): &(Tile, RowKey)| *other == key && period.contains(&row.captured_at);
                    if rules.is_valid(key, &run) && !deleted_rows.iter().any(is_deleted) {
                        divider.divide_rows(key, &period, RowSelection::Unsealed, &mut direct)?;
                        direct.headers.push(run.header);
                        direct.runs.push((key, RunBytes::Stored { first_page: run.first_page }));
                    } else {
                        divider.divide_rows(key, &period, RowSelection::All, &mut direct)?;
                    }
                }
                if let Some(tail_start) = tail_start {
                    divider.divide_rows(key, &(tail_start..=Timestamp::MAX), RowSelection::All, &mut direct)?;
                }
                direct.take_entries(&mut divider.builder);
                if direct.row_count > MAX_DIRECT_ROW_COUNT {
                    self.volume().requested_run_keys.lock().insert(key);
                }
            }
            drop(divider);
            let DirectRows { mut scanner, header_rows, headers, runs, .. } = direct;
            header_rows.into_iter().try_for_each(|(row, item_bytes)| scanner.scan_row(row, &item_bytes))?;
            let scan = self.complete_scan(snapshot, filter, scanner.into_scan())?;
            let statement = snapshot.prepare_cached("SELECT content FROM run_pages WHERE page = ?")?;
            let pages =
                RunPages { volume: self.volume(), snapshot, statement, runs, last_pages: Default::default(), add_work };
            let summaries = list_unheld_summaries(snapshot, area, &fleet, filter)?;
            Ok(use_scan(RunScan { items, scan, reached_region, headers, pages, summaries }))
        })
    }
}
