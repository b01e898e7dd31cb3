//! The reads behind a query: the payloads and headers that match an area, from one snapshot of the index.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::CompletenessMarks;
use cairn_model::envelope::find_header_bytes;
use cairn_model::fleet::Retractions;
use cairn_model::footprint::{Footprint, Outline};
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::observation::ObservationId;
use cairn_model::query_area::{Matcher, QueryArea, RESERVED_ITEM_COUNT};
use cairn_model::value::{KindId, ValueModel};
use rusqlite::Connection;
use rustc_hash::FxHashSet;

use crate::error::Result;
use crate::headers::{HeaderArena, HeaderKey};
use crate::index::corrections::{StoredCorrection, find_corrections};
use crate::index::headers::{find_header_envelope, read_completeness};
use crate::index::item_row::{ItemRow, decode_id_prefix, get_item_bytes};
use crate::index::tiles::{Holding, list_search_keys};
use crate::store::Store;

/// Stepping over this many rows is faster than a new search of the table.
const MAX_STEPPED_ROW_COUNT: i64 = 6;

/// The rows that a scan skips. The default skips none.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanFilter<'a> {
    /// The earliest `captured_at` to read.
    pub captured_since: Option<Timestamp>,
    /// The only kinds to read.
    pub kinds: Option<&'a [KindId]>,
    /// Without them, retracted observations are offered too, and those of the store's fleet decide the corrections.
    pub retractions: Option<&'a Retractions>,
    /// Payloads that count as deleted already, so that their headers are offered instead.
    pub deleted_payloads: Option<&'a AliasSet>,
}

impl ScanFilter<'_> {
    fn excludes_row(&self, row: &ItemRow, model: &ValueModel) -> bool {
        self.kinds.is_some_and(|kinds| row.find_kind(model).is_none_or(|kind| !kinds.contains(&kind)))
            || self.retractions.is_some_and(|retractions| row.is_retracted(retractions))
    }

    fn is_deleted(&self, alias: Alias) -> bool {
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

/// One accepted item.
pub struct ScannedRow {
    pub alias: Alias,
    pub holding: Holding,
    pub(crate) id_prefix: u64,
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
    /// The corrections of the accepted items by unretracted successors anywhere, sorted.
    pub corrections: Vec<StoredCorrection>,
    pub completeness: CompletenessMarks,
    /// Whatever arrives after the scan has a higher number.
    pub last_arrival: u64,
}

impl AreaScan {
    pub(crate) fn add_row(
        &mut self,
        snapshot: &Connection,
        row: &ItemRow,
        holding: Holding,
        arrival: i64,
    ) -> Result<()> {
        let mut header = self.headers.insert(row.header());
        if header.is_none() && holding == Holding::Header {
            let envelope = find_header_envelope(snapshot, row.alias())?;
            header = envelope.and_then(|envelope| self.headers.insert(find_header_bytes(&envelope)?));
        }
        let (alias, id_prefix) = (row.alias(), row.id_prefix());
        self.rows.push(ScannedRow { alias, holding, id_prefix, arrival, header, is_verified: false });
        Ok(())
    }
}

/// The state of one scan.
struct Scanner<'a, F> {
    snapshot: &'a Connection,
    model: &'a ValueModel,
    filter: ScanFilter<'a>,
    matcher: Matcher<'a>,
    accept_item: F,
    /// The ids that are accepted, or whose footprints do not match. An item has a row under each of its keys, and an id
    /// may have several aliases.
    decided_ids: FxHashSet<u64>,
    item_row: ItemRow,
    scan: AreaScan,
}

impl<F: FnMut(ScannedItem) -> bool> Scanner<'_, F> {
    fn scan_table(&mut self, holding: Holding, keys: &BTreeSet<Tile>) -> Result<()> {
        let mut statement = self.snapshot.prepare_cached(&format!(
            "SELECT item, captured_at, arrival FROM {} WHERE tile = ? AND captured_at >= ?",
            holding.get_table_name()
        ))?;
        let min_captured_at = self.filter.captured_since.unwrap_or(Timestamp::MIN);
        for key in keys {
            let mut rows = statement.query([key.0 as i64, min_captured_at])?;
            while let Some(row) = rows.next()? {
                self.scan_row(holding, row)?;
            }
        }
        Ok(())
    }

    fn scan_row(&mut self, holding: Holding, row: &rusqlite::Row) -> Result<()> {
        let bytes = get_item_bytes(row)?;
        // Most headers are those of payloads that were just read.
        if holding == Holding::Header && self.decided_ids.contains(&decode_id_prefix(bytes)?) {
            return Ok(());
        }
        self.item_row.load(row)?;
        let id_prefix = self.item_row.id_prefix();
        if self.filter.excludes_row(&self.item_row, self.model) || !self.decided_ids.insert(id_prefix) {
            return Ok(());
        }
        let Some((item, outline)) = self.item_row.to_matching_item(self.model, &mut self.matcher)? else {
            return Ok(());
        };
        if (holding == Holding::Payload && self.filter.is_deleted(item.alias))
            || !(self.accept_item)(ScannedItem { item, holding, radius_m: self.item_row.get_radius_m(), outline })
        {
            self.decided_ids.remove(&id_prefix);
            return Ok(());
        }
        self.scan.add_row(self.snapshot, &self.item_row, holding, row.get(2)?)
    }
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
        mut accept_item: impl FnMut(ScannedItem) -> bool,
    ) -> Result<AreaScan> {
        let fleet = self.volume().get_fleet();
        let keys = list_search_keys(area.search_region(), fleet.model.resolution);
        self.volume().removals.enable();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut scanner = Scanner {
                snapshot: &snapshot,
                model: &fleet.model,
                filter,
                matcher: Matcher::new(area),
                accept_item: &mut accept_item,
                decided_ids: FxHashSet::default(),
                item_row: ItemRow::default(),
                scan: AreaScan { rows: Vec::with_capacity(RESERVED_ITEM_COUNT), ..AreaScan::default() },
            };
            scanner.scan_table(Holding::Payload, &keys)?;
            scanner.scan_table(Holding::Header, &keys)?;
            let id_prefixes = scanner.scan.rows.iter().map(|row| row.id_prefix);
            Ok(AreaScan {
                corrections: find_corrections(
                    &snapshot,
                    id_prefixes,
                    filter.retractions.unwrap_or(&fleet.retractions),
                )?,
                completeness: read_completeness(&snapshot)?,
                last_arrival: read_last_arrival(&snapshot)?,
                ..scanner.scan
            })
        })
    }

    /// Returns the current [`AreaScan::last_arrival`].
    pub fn read_last_arrival(&self) -> Result<u64> {
        self.volume().removals.enable();
        self.read_index(read_last_arrival)
    }

    /// Returns the corrections of `ids` by unretracted payloads and headers that are held here, sorted.
    pub fn find_corrections(&self, ids: impl IntoIterator<Item = ObservationId>) -> Result<Vec<StoredCorrection>> {
        let fleet = self.volume().get_fleet();
        let id_prefixes = ids.into_iter().map(ObservationId::to_prefix);
        self.read_index(|connection| {
            find_corrections(&*connection.unchecked_transaction()?, id_prefixes, &fleet.retractions)
        })
    }

    /// Verifies the headers of the items at `indexes`, and returns their keys in `scan.headers`, in order. A header that
    /// the scan did not supply is read now, and its key is `None` if the whole payload is no longer held. A header is
    /// verified only once, however often it is asked for.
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
            let envelope = self.read_envelopes([scanned.alias])?.pop().flatten();
            let key = envelope.and_then(|envelope| insert_header(envelope.as_bytes(), scanned.id_prefix));
            scanned.set_verified_header(key);
        }
        Ok(())
    }
}
