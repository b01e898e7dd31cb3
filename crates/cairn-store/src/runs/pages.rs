//! The bytes of the runs of one query, which several threads read at once.
//!
//! Two connections cannot have the same snapshot. But the pages of a run never change, so a thread reads them from a later
//! snapshot of its own, unless the run has been replaced since.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::footprint::Outline;
use cairn_model::grid::Tile;
use cairn_model::item_run::{Column, RunReader};
use parking_lot::Mutex;
use rusqlite::{CachedStatement, Connection, Statement};

use crate::error::{Result, StoreError};
use crate::index::item_row::ItemRow;
use crate::index::runs::{RUN_PAGE_BYTES, find_build_id};
use crate::volume::Volume;

const PAGE_SQL: &str = "SELECT content FROM run_pages WHERE page = ?";
/// A page takes about as long to read and test as this many rows.
const ROWS_PER_PAGE: usize = 2;

/// Is told of work in units of rows, and returns whether the scan may continue.
pub type WorkCallback<'a> = &'a (dyn Fn(usize) -> bool + Sync);

pub fn report_work(add_work: WorkCallback, row_count: usize) -> Result<()> {
    if add_work(row_count) { Ok(()) } else { Err(StoreError::ScanStopped) }
}

/// A connection in a read transaction.
pub trait Snapshot {
    fn run_read<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T>;
}

impl Snapshot for Connection {
    fn run_read<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        read(self)
    }
}

/// Threads take turns on it. The transaction ends when this is dropped.
pub struct SharedSnapshot<'a>(Mutex<&'a mut Connection>);

impl<'a> SharedSnapshot<'a> {
    pub(super) fn begin(connection: &'a mut Connection) -> Result<Self> {
        connection.execute_batch("BEGIN")?;
        Ok(Self(Mutex::new(connection)))
    }
}

impl Snapshot for SharedSnapshot<'_> {
    fn run_read<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        read(&self.0.lock())
    }
}

impl Drop for SharedSnapshot<'_> {
    fn drop(&mut self) {
        // It fails only if an error has already ended the transaction.
        _ = self.0.get_mut().execute_batch("ROLLBACK");
    }
}

pub enum RunBytes {
    Stored {
        first_page: i64,
        last_at: Timestamp,
        build_id: u64,
    },
    /// Of rows that the query has read directly.
    Transient(Vec<u8>),
}

/// The reader of one thread.
pub struct RunPages<'a, S> {
    volume: &'a Volume,
    snapshot: &'a S,
    own_snapshot: &'a Connection,
    own_statement: CachedStatement<'a>,
    runs: &'a [(Tile, RunBytes)],
    /// By run, once it is read: whether `own_snapshot` has it.
    has_own_copy: Vec<Option<bool>>,
    /// By column: the last page, with its number.
    last_pages: [(Option<i64>, Vec<u8>); Column::COUNT],
    add_work: WorkCallback<'a>,
}

fn report_missing_bytes() -> StoreError {
    StoreError::from_index_damage("a run lacks some of its bytes")
}

fn read_page(statement: &mut Statement, page: i64, content: &mut Vec<u8>) -> Result<()> {
    let mut rows = statement.query([page])?;
    let row = rows.next()?.ok_or_else(report_missing_bytes)?;
    content.extend_from_slice(row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)?);
    Ok(())
}

impl<S: Snapshot> RunReader for RunPages<'_, S> {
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

impl<'a, S: Snapshot> RunPages<'a, S> {
    pub(super) fn new(
        volume: &'a Volume,
        (snapshot, own_snapshot): (&'a S, &'a Connection),
        runs: &'a [(Tile, RunBytes)],
        add_work: WorkCallback<'a>,
    ) -> Result<Self> {
        let (own_statement, has_own_copy) = (own_snapshot.prepare_cached(PAGE_SQL)?, vec![None; runs.len()]);
        let last_pages = Default::default();
        Ok(Self { volume, snapshot, own_snapshot, own_statement, runs, has_own_copy, last_pages, add_work })
    }

    fn read_pages(&mut self, run_index: usize, column: Column, range: Range<usize>, bytes: &mut Vec<u8>) -> Result<()> {
        let (key, run) = &self.runs[run_index];
        let first_page = match run {
            &RunBytes::Stored { first_page, last_at, build_id } => {
                if self.has_own_copy[run_index].is_none() {
                    self.has_own_copy[run_index] =
                        Some(find_build_id(self.own_snapshot, *key, last_at)? == Some(build_id));
                }
                first_page
            }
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
                if self.has_own_copy[run_index] == Some(true) {
                    read_page(&mut self.own_statement, page, content)?;
                } else {
                    self.snapshot
                        .run_read(|shared| read_page(&mut *shared.prepare_cached(PAGE_SQL)?, page, content))?;
                }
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
        let (key, mut item_row) = (self.runs[run_index].0, ItemRow::default());
        self.snapshot.run_read(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            let mut rows = statement.query([key.0.cast_signed(), captured_at, arrival])?;
            rows.next()?.map_or(Ok(()), |row| item_row.load(row))
        })?;
        item_row.decode_outline()?.ok_or_else(|| StoreError::from_index_damage("an entry of a run has no row"))
    }
}
