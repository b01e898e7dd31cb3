//! The archive listing, in arrival order, and the validity of its cursors.

use std::fs::File;
use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::NodeId;
use cairn_model::grid::Position;
use rusqlite::named_params;

use crate::error::Result;
use crate::index::LOG_FILE;
use crate::index::headers::find_header_envelope;
use crate::index::row::{PayloadRow, select_rows};
use crate::index::summaries::{WINDOW_ARRIVAL_COUNT, build_window_condition, skip_windows};
use crate::store::Store;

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
    /// The page leaves out a sole copy whose header the disk cannot read, and which may match.
    pub is_partial: bool,
}

impl Store {
    /// Returns the random id of this opening of the store. A client's cursor carries it.
    pub fn read_epoch(&self) -> Result<u64> {
        let sql = "SELECT id FROM epochs ORDER BY first_arrival DESC LIMIT 1";
        self.read_index(|connection| {
            Ok(connection.prepare_cached(sql)?.query_row([], |row| row.get::<_, i64>(0))? as u64)
        })
    }

    /// Makes the arrival numbers so far durable. Otherwise a power loss gives the latest arrivals new ones.
    pub fn sync_arrivals(&self) -> Result<()> {
        // SQLite locks only the other files of the index, so closing this one releases no lock.
        Ok(File::open(self.volume().directory.path.join(LOG_FILE))?.sync_data()?)
    }

    /// Returns whether exactly the arrivals since `cursor` was issued in `epoch` have higher numbers. That is unknown
    /// after a wipe or an index rebuild, and after a rollback to before `cursor`.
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
                match self.read_row_envelope(&row) {
                    Err(error) if error.is_unreadable_record() => {
                        let envelope = self.read_copied_envelope(&row)?;
                        page.is_partial |= envelope.is_none();
                        page.envelopes.extend(envelope);
                    }
                    result => page.envelopes.extend(result?),
                }
            }
            page.next_cursor = window_end as u64;
        }
    }

    /// Returns the envelope of `row` from the table of headers, if that has it.
    fn read_copied_envelope(&self, row: &PayloadRow) -> Result<Option<Envelope>> {
        let bytes = self.read_index(|connection| find_header_envelope(connection, row.location.alias))?;
        let envelope = bytes.and_then(|bytes| Envelope::parse(bytes.into()).ok());
        Ok(envelope.filter(|envelope| envelope.id().to_prefix() == row.id_prefix))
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
            let parameters = [filter_parameters, &[(":first", &first), (":last", &last)]].concat();
            let window = build_window_condition(connection, &parameters)?;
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
                &*[&parameters, named_params! {":limit": limit as i64}].concat(),
            )?;
            let window_end = rows.get(limit - 1).map_or(last, |row| row.arrival);
            Ok(Some((rows, window_end)))
        })
    }
}
