//! The bytes of the runs of one query, which several threads read from one snapshot of the index.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::footprint::Outline;
use cairn_model::grid::Tile;
use cairn_model::item_run::{Column, RunReader};
use parking_lot::Mutex;
use rusqlite::Connection;

use crate::error::{Result, StoreError};
use crate::index::item_row::ItemRow;
use crate::index::runs::RUN_PAGE_BYTES;
use crate::volume::Volume;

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

/// Two connections cannot have the same snapshot, so threads take turns on one. The transaction ends when this is dropped.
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
    },
    /// Of rows that the query has read directly.
    Transient(Vec<u8>),
}

/// The reader of one thread.
pub struct RunPages<'a, S> {
    volume: &'a Volume,
    snapshot: &'a S,
    runs: &'a [(Tile, RunBytes)],
    /// By column: the last page, with its number.
    last_pages: [(Option<i64>, Vec<u8>); Column::COUNT],
    add_work: WorkCallback<'a>,
}

fn report_missing_bytes() -> StoreError {
    StoreError::from_index_damage("a run lacks some of its bytes")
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
        snapshot: &'a S,
        runs: &'a [(Tile, RunBytes)],
        add_work: WorkCallback<'a>,
    ) -> Self {
        Self { volume, snapshot, runs, last_pages: Default::default(), add_work }
    }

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
                self.snapshot.run_read(|connection| {
                    let mut statement = connection.prepare_cached("SELECT content FROM run_pages WHERE page = ?")?;
                    let mut rows = statement.query([page])?;
                    let row = rows.next()?.ok_or_else(report_missing_bytes)?;
                    content.extend_from_slice(row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)?);
                    Ok(())
                })?;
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
