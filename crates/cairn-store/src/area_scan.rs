//! The reads behind a query: the payloads and headers that match an area, from one snapshot of the index.
//!
//! SQLite takes about as long to read the rows as they take to decode and match, so a caller may run the two on
//! different threads.

use std::sync::mpsc;
use std::{io, mem};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::CompletenessMarks;
use cairn_model::envelope::find_header_bytes;
use cairn_model::fleet::Retractions;
use cairn_model::footprint::{Footprint, Outline};
use cairn_model::header_codec::Summary;
use cairn_model::item::Item;
use cairn_model::item_run::SelectedItem;
use cairn_model::observation::ObservationId;
use cairn_model::query_area::{Matcher, QueryArea, RESERVED_ITEM_COUNT};
use cairn_model::value::{KindId, ValueModel};
use rusqlite::Connection;
use rustc_hash::FxHashSet;

use crate::error::{Result, StoreError};
use crate::headers::{HeaderArena, HeaderKey};
use crate::index::corrections::{StoredCorrection, find_corrections, has_retracted_successor};
use crate::index::headers::{find_header_envelope, read_completeness};
use crate::index::item_row::{ItemRow, decode_id_prefix, get_item_bytes};
use crate::index::runs::{RowKey, count_sealed_rows};
use crate::index::tiles::{Holding, list_search_keys};
use crate::runs::list_unheld_summaries;
use crate::store::Store;

/// Stepping over this many rows is faster than a new search of the table.
pub(crate) const MAX_STEPPED_ROW_COUNT: i64 = 6;
/// Batches of rows double between these sizes. Small ones start the decoding early, and large ones wake its thread seldom.
const MIN_BATCH_BYTES: usize = 16 << 10;
const MAX_BATCH_BYTES: usize = 64 << 10;
const MAX_QUEUED_BATCH_COUNT: usize = 4;

/// The rows that a scan skips. The default skips none.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanFilter<'a> {
    /// The earliest `captured_at` to read.
    pub captured_since: Option<Timestamp>,
    /// Numbers the kinds of `kinds` and of the items. The default is that of the store's fleet, which may be newer.
    pub model: Option<&'a ValueModel>,
    /// The only kinds to read.
    pub kinds: Option<&'a [KindId]>,
    /// Without them, retracted observations are offered too, and those of the store's fleet decide the corrections.
    pub retractions: Option<&'a Retractions>,
    /// Payloads that count as deleted already, so that their headers are offered instead.
    pub deleted_payloads: Option<&'a AliasSet>,
    /// If the area's runs have more rows, the scan fails at once with [`StoreError::ScanStopped`].
    pub max_sealed_row_count: Option<usize>,
}

impl ScanFilter<'_> {
    fn excludes_row(&self, row: &ItemRow, model: &ValueModel) -> bool {
        self.kinds.is_some_and(|kinds| row.find_kind(model).is_none_or(|kind| !kinds.contains(&kind)))
            || self.retractions.is_some_and(|retractions| row.is_retracted(retractions))
    }

    pub(crate) fn is_deleted(&self, alias: Alias) -> bool {
        self.deleted_payloads.is_some_and(|aliases| aliases.contains(alias))
    }
}

/// An item that matches the area.
pub struct ScannedItem {
    /// It has at least those of its cells that are in the area's region.
    pub item: Item,
    pub holding: Holding,
    radius_m: f64,
    outline: Option<Outline>,
}

impl ScannedItem {
    pub fn get_footprint(&self) -> Footprint<'_> {
        Footprint { position: self.item.position, radius_m: self.radius_m, outline: self.outline.as_ref() }
    }
}

/// Takes the items of a scan.
pub trait ItemSink {
    /// Returns whether it accepts `item`.
    fn accept_item(&mut self, item: ScannedItem) -> bool;

    /// Precedes the items of `row_count` rows. If it returns false, the scan fails with [`StoreError::ScanStopped`].
    fn accept_rows(&mut self, _row_count: usize) -> bool {
        true
    }

    /// The scan copies the headers of only this many payloads. [`Store::load_headers`] reads the others that are needed.
    fn get_max_header_count(&self) -> usize {
        usize::MAX
    }

    /// Is called once, between the last payload and the first header.
    fn end_payloads(&mut self) {}
}

impl<F: FnMut(ScannedItem) -> bool> ItemSink for F {
    fn accept_item(&mut self, item: ScannedItem) -> bool {
        self(item)
    }
}

/// One accepted item.
pub struct ScannedRow {
    pub alias: Alias,
    pub holding: Holding,
    pub id_prefix: u64,
    pub(crate) arrival: i64,
    /// The row's copy of the header.
    pub(crate) header: Option<HeaderKey>,
    /// [`Store::load_headers`] has found that `header` has the id.
    pub(crate) is_verified: bool,
}

impl ScannedRow {
    fn set_verified_header(&mut self, key: Option<HeaderKey>) {
        (self.header, self.is_verified) = (key, key.is_some());
    }
}

#[derive(Default)]
pub struct AreaScan {
    /// The accepted items, in that order.
    pub rows: Vec<ScannedRow>,
    pub headers: HeaderArena,
    /// The corrections of the accepted items that are in force, wherever their successors lie, sorted.
    pub corrections: Vec<StoredCorrection>,
    pub completeness: CompletenessMarks,
    /// Whatever arrives after the scan has a higher number.
    pub last_arrival: u64,
    /// Those of [`crate::RunSource::list_unheld_summaries`], if [`Store::split_area_scan`] was asked for them.
    pub unheld_summaries: Option<Vec<Summary>>,
}

impl AreaScan {
    /// Appends the row of an entry of a run.
    pub fn add_entry(&mut self, SelectedItem { item, arrival, .. }: &SelectedItem) {
        let (alias, id_prefix, holding) = (item.alias, item.id_prefix, Holding::Payload);
        self.rows.push(ScannedRow { alias, holding, id_prefix, arrival: *arrival, header: None, is_verified: false });
    }

    pub(crate) fn add_row(
        &mut self,
        snapshot: &Connection,
        row: &ItemRow,
        holding: Holding,
        arrival: i64,
    ) -> Result<()> {
        self.push_row(row, holding, arrival, true);
        self.read_missing_headers(snapshot, self.rows.len() - 1)
    }

    fn push_row(&mut self, row: &ItemRow, holding: Holding, arrival: i64, copies_header: bool) {
        let (alias, id_prefix) = (row.alias(), row.id_prefix());
        let header = if copies_header { self.headers.insert(row.header()) } else { None };
        self.rows.push(ScannedRow { alias, holding, id_prefix, arrival, header, is_verified: false });
    }

    /// Reads the header of each row from `start_index` on that has neither a copy of it nor a payload.
    fn read_missing_headers(&mut self, snapshot: &Connection, start_index: usize) -> Result<()> {
        for row in
            self.rows[start_index..].iter_mut().filter(|row| row.holding == Holding::Header && row.header.is_none())
        {
            let envelope = find_header_envelope(snapshot, row.alias)?;
            row.header = envelope.and_then(|envelope| self.headers.insert(find_header_bytes(&envelope)?));
        }
        Ok(())
    }
}

/// The columns of a row in a [`RowBatch`].
struct EncodedRow {
    item_bytes: usize,
    captured_at: Timestamp,
    arrival: i64,
}

/// Consecutive rows of one table.
struct RowBatch {
    holding: Holding,
    rows: Vec<EncodedRow>,
    /// The column `item` of each of `rows`.
    items: Vec<u8>,
    is_last_of_table: bool,
}

impl RowBatch {
    fn new(holding: Holding, size_bytes: usize) -> Self {
        Self {
            holding,
            rows: Vec::with_capacity(size_bytes / 128),
            items: Vec::with_capacity(size_bytes),
            is_last_of_table: false,
        }
    }
}

/// Passes the rows of `area` that `filter` may accept to `visit`, those of payloads first.
fn read_rows(
    snapshot: &Connection,
    area: &QueryArea,
    filter: ScanFilter,
    mut visit: impl FnMut(RowBatch) -> Result<()>,
) -> Result<()> {
    let keys = list_search_keys(area.search_region(), area.resolution());
    let min_captured_at = filter.captured_since.unwrap_or(Timestamp::MIN);
    if let Some(max_count) = filter.max_sealed_row_count
        && count_sealed_rows(snapshot, &keys, min_captured_at)? > max_count
    {
        return Err(StoreError::ScanStopped);
    }
    let mut batch_bytes = MIN_BATCH_BYTES;
    for holding in [Holding::Payload, Holding::Header] {
        let mut statement = snapshot.prepare_cached(&format!(
            "SELECT item, captured_at, arrival FROM {} WHERE tile = ? AND captured_at >= ?",
            holding.get_table_name()
        ))?;
        let mut batch = RowBatch::new(holding, batch_bytes);
        for key in &keys {
            let mut rows = statement.query([key.0 as i64, min_captured_at])?;
            while let Some(row) = rows.next()? {
                let item = get_item_bytes(row)?;
                if batch.items.len() + item.len() > batch_bytes {
                    batch_bytes = MAX_BATCH_BYTES.min(2 * batch_bytes);
                    visit(mem::replace(&mut batch, RowBatch::new(holding, batch_bytes)))?;
                }
                batch.items.extend_from_slice(item);
                batch.rows.push(EncodedRow { item_bytes: item.len(), captured_at: row.get(1)?, arrival: row.get(2)? });
            }
        }
        visit(RowBatch { is_last_of_table: true, ..batch })?;
    }
    Ok(())
}

/// The state of one scan.
pub(crate) struct Scanner<'a, S> {
    model: &'a ValueModel,
    filter: ScanFilter<'a>,
    matcher: Matcher<'a>,
    sink: S,
    /// The ids that are accepted, or whose footprints do not match. An item has a row under each of its keys, and an id
    /// may have several aliases.
    decided_ids: FxHashSet<u64>,
    item_row: ItemRow,
    scan: AreaScan,
}

impl<'a, S: ItemSink> Scanner<'a, S> {
    pub(crate) fn new(model: &'a ValueModel, area: &'a QueryArea, filter: ScanFilter<'a>, sink: S) -> Self {
        Self {
            model: filter.model.unwrap_or(model),
            filter,
            matcher: Matcher::new(area),
            sink,
            decided_ids: FxHashSet::default(),
            item_row: ItemRow::default(),
            scan: AreaScan::default(),
        }
    }

    fn scan_batch(&mut self, RowBatch { holding, rows, items, is_last_of_table }: RowBatch) -> Result<()> {
        let mut items = &items[..];
        if !self.sink.accept_rows(rows.len()) {
            return Err(StoreError::ScanStopped);
        }
        if self.scan.rows.is_empty() && !rows.is_empty() {
            self.scan.rows.reserve(RESERVED_ITEM_COUNT);
        }
        for EncodedRow { item_bytes, captured_at, arrival } in rows {
            let bytes = items.split_off(..item_bytes).expect("the batch has each item");
            self.scan_row(RowKey { holding, captured_at, arrival }, bytes)?;
        }
        if is_last_of_table && holding == Holding::Payload {
            self.sink.end_payloads();
        }
        Ok(())
    }

    pub(crate) fn into_scan(self) -> AreaScan {
        self.scan
    }

    pub(crate) fn scan_row(&mut self, row: RowKey, bytes: &[u8]) -> Result<()> {
        let holding = row.holding;
        // Most headers are those of payloads that were just read.
        if holding == Holding::Header && self.decided_ids.contains(&decode_id_prefix(bytes)?) {
            return Ok(());
        }
        self.item_row.load_bytes(bytes, row.captured_at)?;
        let id_prefix = self.item_row.id_prefix();
        if self.filter.excludes_row(&self.item_row, self.model) || !self.decided_ids.insert(id_prefix) {
            return Ok(());
        }
        let Some((item, outline)) = self.item_row.to_matching_item(self.model, &mut self.matcher)? else {
            return Ok(());
        };
        if (holding == Holding::Payload && self.filter.is_deleted(item.alias))
            || !self.sink.accept_item(ScannedItem { item, holding, radius_m: self.item_row.get_radius_m(), outline })
        {
            self.decided_ids.remove(&id_prefix);
            return Ok(());
        }
        // A header without a payload is not pinned, so a later snapshot may lack it.
        let copies_header = holding == Holding::Header || self.scan.rows.len() < self.sink.get_max_header_count();
        self.scan.push_row(&self.item_row, holding, row.arrival, copies_header);
        Ok(())
    }
}

fn report_stop(_: impl std::error::Error) -> StoreError {
    io::Error::other("the thread that matches the rows of a scan has stopped").into()
}

pub(crate) fn read_last_arrival(connection: &Connection) -> Result<u64> {
    Ok(connection.prepare_cached("SELECT generation FROM state")?.query_row([], |row| row.get::<_, i64>(0))? as u64)
}

impl Store {
    /// Offers the items that match `area` to `accept_item`: first the payloads, then the headers of other ids. An
    /// id is accepted at most once.
    pub fn scan_area(
        &self,
        area: &QueryArea,
        filter: ScanFilter<'_>,
        accept_item: impl FnMut(ScannedItem) -> bool,
    ) -> Result<AreaScan> {
        self.scan_area_into(area, filter, accept_item)
    }

    /// As [`Self::scan_area`], for a sink that can stop the scan.
    pub fn scan_area_into(&self, area: &QueryArea, filter: ScanFilter<'_>, sink: impl ItemSink) -> Result<AreaScan> {
        let fleet = self.volume().get_fleet();
        self.scan_snapshot(filter, |snapshot| {
            let mut scanner = Scanner::new(&fleet.model, area, filter, sink);
            read_rows(snapshot, area, filter, |batch| scanner.scan_batch(batch))?;
            Ok(scanner.scan)
        })
    }

    /// Returns the two halves of [`Self::scan_area`], which must run at the same time on different threads. The first
    /// reads the index, and the second calls `sink`. `lists_summaries` is for a store that has the payloads of most summaries.
    pub fn split_area_scan(
        &self,
        area: &QueryArea,
        filter: ScanFilter<'_>,
        lists_summaries: bool,
        sink: impl ItemSink + Send,
    ) -> (impl FnOnce() -> Result<AreaScan>, impl FnOnce() + Send) {
        let (batch_sender, batch_receiver) = mpsc::sync_channel(MAX_QUEUED_BATCH_COUNT);
        let (scan_sender, scan_receiver) = mpsc::channel::<Result<AreaScan>>();
        let read_index = move || {
            self.scan_snapshot(filter, |snapshot| {
                let read =
                    read_rows(snapshot, area, filter, move |batch| batch_sender.send(batch).map_err(report_stop));
                let list_summaries = || list_unheld_summaries(self, snapshot, area, filter);
                let summaries = read.and_then(|()| lists_summaries.then(list_summaries).transpose());
                let scan = scan_receiver.recv().map_err(report_stop)??;
                Ok(AreaScan { unheld_summaries: summaries?, ..scan })
            })
        };
        let match_rows = move || {
            let fleet = self.volume().get_fleet();
            let mut scanner = Scanner::new(&fleet.model, area, filter, sink);
            let matched = batch_receiver.into_iter().try_for_each(|batch| scanner.scan_batch(batch));
            _ = scan_sender.send(matched.map(|()| scanner.scan));
        };
        (read_index, match_rows)
    }

    fn scan_snapshot(
        &self,
        filter: ScanFilter<'_>,
        scan_rows: impl FnOnce(&Connection) -> Result<AreaScan>,
    ) -> Result<AreaScan> {
        self.volume().removals.enable();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            self.complete_scan(&snapshot, filter, scan_rows(&snapshot)?)
        })
    }

    /// Adds to `scan` what depends on its items, or must be of their snapshot.
    pub(crate) fn complete_scan(
        &self,
        snapshot: &Connection,
        filter: ScanFilter,
        mut scan: AreaScan,
    ) -> Result<AreaScan> {
        let fleet = self.volume().get_fleet();
        scan.read_missing_headers(snapshot, 0)?;
        let id_prefixes = scan.rows.iter().map(|row| row.id_prefix);
        Ok(AreaScan {
            corrections: find_corrections(snapshot, id_prefixes, filter.retractions.unwrap_or(&fleet.retractions))?,
            completeness: read_completeness(snapshot)?,
            last_arrival: read_last_arrival(snapshot)?,
            ..scan
        })
    }

    /// Returns the current [`AreaScan::last_arrival`].
    pub fn read_last_arrival(&self) -> Result<u64> {
        self.volume().removals.enable();
        self.read_index(read_last_arrival)
    }

    /// Returns the corrections of `ids` that the manifest leaves in force, sorted.
    pub fn find_corrections(&self, ids: impl IntoIterator<Item = ObservationId>) -> Result<Vec<StoredCorrection>> {
        self.find_corrections_by_prefix(ids.into_iter().map(ObservationId::to_prefix))
    }

    /// As [`Self::find_corrections`].
    pub fn find_corrections_by_prefix(
        &self,
        id_prefixes: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<StoredCorrection>> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            find_corrections(&*connection.unchecked_transaction()?, id_prefixes, &fleet.retractions)
        })
    }

    /// Returns whether `retractions` cover a stored correction. `cursor` starts at 0, and lets a later call with the same
    /// `retractions` read only the corrections that have arrived since.
    pub fn has_retracted_correction(&self, retractions: &Retractions, cursor: &mut i64) -> Result<bool> {
        self.read_index(|connection| has_retracted_successor(connection, retractions, cursor))
    }

    /// Verifies the headers of the items at `indexes`, and returns their keys in `scan.headers`, in order. A header that
    /// the scan did not supply is read now, and its key is `None` if the whole payload is no longer held, or is a sole
    /// copy whose header the disk cannot read. A header is verified only once, however often it is asked for.
    pub fn load_headers(&self, scan: &mut AreaScan, indexes: &[usize]) -> Result<Vec<Option<HeaderKey>>> {
        let AreaScan { rows, headers, .. } = scan;
        let (mut is_listed, mut unread) = (vec![false; rows.len()], Vec::new());
        indexes.iter().for_each(|index| is_listed[*index] = true);
        // In the order of the scan, memory is read sequentially.
        for (row, _) in rows.iter_mut().zip(is_listed).filter(|(row, is_listed)| *is_listed && !row.is_verified) {
            row.set_verified_header(row.header.filter(|key| headers.verify_header(*key, row.id_prefix)));
            if !row.is_verified && row.holding == Holding::Payload {
                unread.push(row);
            }
        }
        if !unread.is_empty() {
            self.read_headers(unread, headers)?;
        }
        Ok(indexes.iter().map(|index| rows[*index].header).collect())
    }

    /// Reads and verifies the headers of the payloads of `unread`.
    fn read_headers(&self, mut unread: Vec<&mut ScannedRow>, headers: &mut HeaderArena) -> Result<()> {
        let mut insert_header = |envelope: &[u8], id_prefix| {
            headers.insert(find_header_bytes(envelope)?).filter(|key| headers.verify_header(*key, id_prefix))
        };
        // In arrival order, consecutive reads share pages.
        unread.sort_unstable_by_key(|scanned| scanned.arrival);
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement = snapshot.prepare_cached("SELECT arrival, envelope FROM payloads WHERE arrival >= ?")?;
            for mut run in unread.chunk_by_mut(|left, right| right.arrival - left.arrival <= MAX_STEPPED_ROW_COUNT) {
                let mut rows = statement.query([run[0].arrival])?;
                while let Some(scanned) = run.first_mut()
                    && let Some(row) = rows.next()?
                {
                    if row.get::<_, i64>(0)? >= scanned.arrival {
                        let envelope = row.get_ref(1)?.as_blob().unwrap_or_default();
                        scanned.set_verified_header(insert_header(envelope, scanned.id_prefix));
                        run = &mut run[1..];
                    }
                }
            }
            Ok(())
        })?;
        // What remains is deleted, follows a deleted row, or has an envelope that is damaged or too long for the index.
        for scanned in unread.into_iter().filter(|scanned| !scanned.is_verified) {
            let envelope = self.read_available_envelopes([scanned.alias])?.pop().flatten();
            let mut key = envelope.and_then(|envelope| insert_header(envelope.as_bytes(), scanned.id_prefix));
            if key.is_none() && self.volume().unreadable.lock().contains_key(&scanned.alias) {
                let envelope = self.read_index(|connection| find_header_envelope(connection, scanned.alias))?;
                key = envelope.and_then(|envelope| insert_header(&envelope, scanned.id_prefix));
            }
            scanned.set_verified_header(key);
        }
        Ok(())
    }
}
