//! Lookups, region queries and the archive listing. They see only whole, durable payloads, on read-only connections.

use std::borrow::Borrow;
use std::ops::RangeInclusive;
use std::sync::Arc;

use cairn_core::Timestamp;
use cairn_core::alias::{Alias, AliasSet};
use cairn_core::envelope::{EncodedHeader, Envelope};
use cairn_core::fleet::NodeId;
use cairn_core::grid::{Position, Region};
use cairn_core::item::Item;
use cairn_core::observation::ObservationId;
use rusqlite::named_params;
use rustc_hash::FxHashSet;

use crate::error::{Result, StoreError};
use crate::index::row::{PayloadRow, find_row, find_whole_rows, select_rows};
use crate::index::summaries::{WINDOW_ARRIVAL_COUNT, build_window_condition, skip_windows};
use crate::index::tiles::{ItemDecoder, list_search_tiles};
use crate::index::write::locate_bit;
use crate::store::Store;

/// Stepping over this many rows is faster than a new search of the table.
const MAX_STEPPED_ROW_COUNT: i64 = 6;

/// The default matches everything.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ListingFilter {
    /// The south-west and north-east corners of a box that contains the position. A box whose western longitude is
    /// the greater one crosses the antimeridian.
    pub bounds: Option<(Position, Position)>,
    pub captured_at: Option<RangeInclusive<Timestamp>>,
    /// Empty matches every kind.
    pub kinds: Vec<String>,
    pub source: Option<NodeId>,
}

impl ListingFilter {
    /// Applies the filter to an envelope that was found without a listing.
    pub fn matches_envelope(&self, envelope: &Envelope) -> bool {
        let metadata = &envelope.header().metadata;
        let Position { lat_e7, lon_e7 } = metadata.position;
        let contains_position = |(min, max): (Position, Position)| {
            let (is_east, is_west) = (min.lon_e7 <= lon_e7, lon_e7 <= max.lon_e7);
            (min.lat_e7..=max.lat_e7).contains(&lat_e7)
                && if min.lon_e7 <= max.lon_e7 { is_east && is_west } else { is_east || is_west }
        };
        self.bounds.is_none_or(contains_position)
            && self.captured_at.as_ref().is_none_or(|period| period.contains(&metadata.captured_at))
            && (self.kinds.is_empty() || self.kinds.contains(&metadata.kind))
            && self.source.is_none_or(|source| source == envelope.alias().stream.source())
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ListingPage {
    /// In arrival order. An id with two aliases is listed once.
    pub envelopes: Vec<Envelope>,
    /// Continues after this page. That of the last page later yields new arrivals.
    pub next_cursor: u64,
    pub has_more: bool,
}

/// An item with the key of its row.
#[derive(Clone, Debug)]
pub struct IndexedItem {
    pub item: Item,
    arrival: i64,
}

impl Borrow<Item> for IndexedItem {
    fn borrow(&self) -> &Item {
        &self.item
    }
}

impl Store {
    /// Returns the items that cover a cell of `region` and pass `filter`, one per id.
    pub fn find_items(&self, region: &Region, filter: impl FnMut(&Item) -> bool) -> Result<Vec<Item>> {
        Ok(self.find_indexed_items(region, usize::MAX, filter)?.into_iter().map(|indexed| indexed.item).collect())
    }

    /// As [`Self::find_items`], but returns only the latest `count_per_tile` arrivals of each index tile.
    pub fn find_indexed_items(
        &self,
        region: &Region,
        count_per_tile: usize,
        mut filter: impl FnMut(&Item) -> bool,
    ) -> Result<Vec<IndexedItem>> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement =
                snapshot.prepare_cached("SELECT item, arrival FROM tiles WHERE tile = ? ORDER BY arrival DESC")?;
            let (mut decoder, mut ids, mut items) = (ItemDecoder::new(&fleet.model), FxHashSet::default(), Vec::new());
            let mut arrivals = FxHashSet::default();
            for tile in list_search_tiles(region, &fleet.model) {
                let (max_count, mut rows) =
                    (items.len().saturating_add(count_per_tile), statement.query([tile.0 as i64])?);
                while let Some(row) = rows.next()? {
                    let arrival = row.get(1)?;
                    if !arrivals.insert(arrival) {
                        continue;
                    }
                    let item = decoder.decode_item(row)?;
                    let is_inside = item.cells.iter().any(|cell| region.contains(*cell));
                    if is_inside && filter(&item) && ids.insert(item.id_prefix) {
                        items.push(IndexedItem { item, arrival });
                    }
                    if items.len() == max_count {
                        break;
                    }
                }
            }
            Ok(items)
        })
    }

    /// Returns the items of the whole payloads among `aliases`: the answer to [`cairn_core::driver::Action::Load`].
    pub fn load_items(&self, aliases: &AliasSet) -> Result<Vec<Arc<Item>>> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let mut statement = connection.prepare_cached(
                "SELECT item FROM payloads CROSS JOIN tiles USING (tile, arrival)
                 WHERE stream = ? AND sequence BETWEEN ? AND ? ORDER BY sequence",
            )?;
            let (mut decoder, mut items) = (ItemDecoder::new(&fleet.model), Vec::new());
            for (stream, sequences) in aliases.iter_streams() {
                let mut sequences = sequences.iter();
                while let Some(run) = sequences.next_range() {
                    let parameters = (stream.0 as i64, run.start(), run.end());
                    for item in statement.query_and_then(parameters, |row| decoder.decode_item(row))? {
                        items.push(Arc::new(item?));
                    }
                }
            }
            Ok(items)
        })
    }

    /// Returns the header of each item, in order; `None` where the whole payload is no longer held.
    pub fn read_headers(&self, items: &[&IndexedItem]) -> Result<Vec<Option<EncodedHeader>>> {
        let mut headers = vec![None; items.len()];
        // In key order, consecutive reads share pages.
        let mut keys: Vec<_> =
            items.iter().zip(0..).map(|(indexed, index)| (indexed.arrival, indexed.item.id_prefix, index)).collect();
        keys.sort_unstable_by_key(|(arrival, ..): &(i64, u64, usize)| *arrival);
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let mut statement = snapshot.prepare_cached("SELECT arrival, envelope FROM payloads WHERE arrival >= ?")?;
            for mut run in keys.chunk_by(|left, right| right.0 - left.0 <= MAX_STEPPED_ROW_COUNT) {
                let mut rows = statement.query([run[0].0])?;
                while let Some(&(arrival, id_prefix, index)) = run.first()
                    && let Some(row) = rows.next()?
                {
                    if row.get::<_, i64>(0)? >= arrival {
                        headers[index] =
                            EncodedHeader::from_envelope(row.get_ref(1)?.as_blob().unwrap_or_default(), id_prefix);
                        run = &run[1..];
                    }
                }
            }
            Ok(())
        })?;
        // What remains is deleted, follows a deleted row, or has an envelope that is damaged or too long for the index.
        for (header, IndexedItem { item, .. }) in headers.iter_mut().zip(items).filter(|(header, _)| header.is_none()) {
            let envelope = self.read_envelopes([item.alias])?.pop().flatten();
            *header = envelope.and_then(|envelope| EncodedHeader::from_envelope(envelope.as_bytes(), item.id_prefix));
        }
        Ok(headers)
    }

    /// Returns the envelope of each alias, in order; `None` where the whole payload is not held.
    pub fn read_envelopes(&self, aliases: impl IntoIterator<Item = Alias>) -> Result<Vec<Option<Envelope>>> {
        let rows: Vec<_> = self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            aliases.into_iter().map(|alias| find_row(&snapshot, alias)).collect()
        })?;
        let whole_rows = rows.into_iter().map(|row| row.filter(PayloadRow::is_whole));
        whole_rows.map(|row| row.map_or(Ok(None), |row| self.read_row_envelope(&row))).collect()
    }

    /// Returns one envelope per alias under which the whole payload of `id` is held, in arrival order.
    pub fn find_envelopes(&self, id: ObservationId) -> Result<Vec<Envelope>> {
        let mut envelopes = Vec::new();
        for row in self.read_index(|connection| find_whole_rows(connection, id.to_prefix()))? {
            envelopes.extend(self.read_row_envelope(&row)?.filter(|envelope| envelope.id() == id));
        }
        Ok(envelopes)
    }

    /// Returns whether `alias` is durably in the custody class.
    pub fn is_in_custody(&self, alias: Alias) -> Result<bool> {
        let sql = "SELECT 1 FROM alias_words WHERE stream = ? AND word = ? AND custody & ?";
        self.read_index(|connection| Ok(connection.prepare_cached(sql)?.exists(locate_bit(alias))?))
    }

    /// Returns the random id of this opening of the store. A client's cursor carries it.
    pub fn read_epoch(&self) -> Result<u64> {
        let sql = "SELECT id FROM epochs ORDER BY first_arrival DESC LIMIT 1";
        self.read_index(|connection| {
            Ok(connection.prepare_cached(sql)?.query_row([], |row| row.get::<_, i64>(0))? as u64)
        })
    }

    /// Returns whether every arrival since `cursor` was issued in `epoch` has a higher number. That is unknown after a
    /// wipe or an index rebuild, and after a rollback to before `epoch`.
    pub fn is_cursor_valid(&self, epoch: u64, cursor: u64) -> Result<bool> {
        let sql = "SELECT 1 FROM epochs WHERE id = ? AND NOT EXISTS (SELECT 1 FROM epochs AS later
                   WHERE later.first_arrival > epochs.first_arrival AND later.first_arrival <= ?)";
        let parameters = [epoch as i64, i64::try_from(cursor).unwrap_or(i64::MAX)];
        self.read_index(|connection| Ok(connection.prepare_cached(sql)?.exists(parameters)?))
    }

    /// Returns up to `limit` matches that arrived after `cursor`, which is 0 for the first page.
    pub fn list_observations(&self, filter: &ListingFilter, cursor: u64, limit: usize) -> Result<ListingPage> {
        let mut page = ListingPage { next_cursor: cursor, ..ListingPage::default() };
        loop {
            let row_limit = (limit - page.envelopes.len()).saturating_add(1);
            let Some((rows, window_end)) = self.search_window(filter, page.next_cursor, row_limit)? else {
                return Ok(page);
            };
            for row in rows {
                if page.envelopes.len() == limit {
                    return Ok(ListingPage { next_cursor: row.arrival as u64 - 1, has_more: true, ..page });
                }
                page.envelopes.extend(self.read_row_envelope(&row)?);
            }
            page.next_cursor = window_end as u64;
        }
    }

    /// Returns the next matches after `cursor`, and the last arrival number examined; `None` at the end of the index.
    fn search_window(
        &self,
        filter: &ListingFilter,
        cursor: u64,
        limit: usize,
    ) -> Result<Option<(Vec<PayloadRow>, i64)>> {
        let corners = [i32::MIN, i32::MAX].map(|limit| Position { lat_e7: limit, lon_e7: limit });
        let (south_west, north_east) = filter.bounds.unwrap_or(corners.into());
        let period = filter.captured_at.clone().unwrap_or(Timestamp::MIN..=Timestamp::MAX);
        let kinds = (!filter.kinds.is_empty()).then(|| serde_json::json!(filter.kinds).to_string());
        let source = filter.source.map(|source| source.0);
        let filter_parameters = named_params! {
            ":start": period.start(), ":end": period.end(), ":source": source, ":kinds": kinds,
            ":south": south_west.lat_e7, ":north": north_east.lat_e7,
            ":west": south_west.lon_e7, ":east": north_east.lon_e7,
        };
        self.read_index(|connection| {
            let cursor = skip_windows(connection, filter_parameters, i64::try_from(cursor).unwrap_or(i64::MAX))?;
            let mut statement = connection.prepare_cached(
                "SELECT (SELECT min(arrival) FROM payloads WHERE arrival > ?), (SELECT max(arrival) FROM payloads)",
            )?;
            let arrivals = statement.query_row([cursor], |row| row.try_into())?;
            let (Some(first), Some(last)): (Option<i64>, Option<i64>) = arrivals else { return Ok(None) };
            let last = last.min(first + WINDOW_ARRIVAL_COUNT);
            let window = build_window_condition(connection, source.is_some(), last)?;
            let rows = select_rows(
                connection,
                &format!(
                    "WHERE {window} AND captured_at BETWEEN :start AND :end
                   AND lat_e7 BETWEEN :south AND :north
                   AND iif(:west <= :east, lon_e7 BETWEEN :west AND :east, lon_e7 >= :west OR lon_e7 <= :east)
                   AND (:source IS NULL OR (stream >> 48) & 65535 = :source)
                   AND (:kinds IS NULL OR kind IN (SELECT value FROM json_each(:kinds))) AND chunks IS NULL
                   AND NOT EXISTS (SELECT 1 FROM payloads AS earlier WHERE earlier.id_prefix = payloads.id_prefix
                                   AND earlier.arrival < payloads.arrival AND earlier.chunks IS NULL)
                 ORDER BY arrival LIMIT :limit"
                ),
                &*[filter_parameters, named_params! {":first": first, ":last": last, ":limit": limit as i64}].concat(),
            )?;
            let window_end = rows.get(limit - 1).map_or(last, |row| row.arrival);
            Ok(Some((rows, window_end)))
        })
    }

    /// Returns `None` if the payload has just been deleted or quarantined.
    fn read_row_envelope(&self, row: &PayloadRow) -> Result<Option<Envelope>> {
        match self.read_record(row, |records| row.read_envelope(records)) {
            Err(StoreError::NotHeld(_) | StoreError::Corrupt(_)) => Ok(None),
            result => result.map(Some),
        }
    }
}
