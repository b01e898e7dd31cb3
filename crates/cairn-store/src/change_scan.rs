//! The reads behind a watch: the observations whose entries in an answer may have changed since a cursor.
//!
//! The scan starts from what has arrived, was deleted, retracted, confirmed or restored, or is no longer dated in the future.
//! It adds the observations that decide whether those are listed, or depend on them: chains of corrections, and
//! overlapping scans. Ranking the result as it was at the cursor and as it is now gives every change of the whole answer,
//! without reading the area's history.

mod neighbourhood;
mod scans;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::clock::CLOCK_TOLERANCE_MS;
use cairn_model::envelope::{Envelope, find_header_bytes};
use cairn_model::fleet::{Fleet, Retractions};
use cairn_model::footprint::{Footprint, Outline, get_search_margin_m};
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::query_area::{Matcher, QueryArea};
use cairn_model::ranking::Query;
use rusqlite::Connection;
use rustc_hash::{FxHashMap, FxHashSet};

use self::neighbourhood::Neighbourhood;
use self::scans::list_essential_scans;
use crate::area_scan::{AreaScan, ScannedRow, read_last_arrival};
use crate::error::Result;
use crate::index::corrections::{
    StoredCorrection, Successor, find_corrections, find_corrections_through, list_predecessors,
    list_predecessors_by_time, sort_corrections,
};
use crate::index::item_row::ItemRow;
use crate::index::row::find_row;
use crate::index::runs::count_sealed_rows;
use crate::index::tiles::{Holding, decode_keys, list_search_keys};
use crate::removal_log::Removal;
use crate::store::Store;

/// With more arrivals than this since a cursor, reading the area's rows is cheaper than reading the arrivals.
const MAX_CHECKED_ARRIVAL_COUNT: usize = 10_000;
/// With more changes than this, a new answer is cheaper.
const MAX_CHANGED_COUNT: usize = 20_000;
/// Around more scans than this, every scan of the area counts as a neighbour.
const MAX_NEIGHBOURHOOD_COUNT: usize = 1024;
/// With more rows than this in the area's runs, neighbours come from those.
const MAX_SEALED_ROW_COUNT: usize = 2000;

const ALL_TIMES: RangeInclusive<Timestamp> = Timestamp::MIN..=Timestamp::MAX;

/// The question that a watch asks again and again.
pub struct WatchedArea {
    pub area: QueryArea,
    keys: BTreeSet<Tile>,
}

impl WatchedArea {
    pub fn new(area: QueryArea) -> Self {
        Self { keys: list_search_keys(area.search_region(), area.resolution()), area }
    }
}

#[derive(Clone, Copy)]
pub struct ChangeRequest<'a> {
    pub watched: &'a WatchedArea,
    pub query: &'a Query,
    pub fleet: &'a Fleet,
    /// An [`AreaScan::last_arrival`] from since the store was opened.
    pub cursor: u64,
    /// Those in force at `cursor`, if they differ from those of `fleet`.
    pub earlier_retractions: Option<&'a Retractions>,
    /// Payloads that count as deleted already.
    pub deleted_payloads: &'a AliasSet,
    /// The same at `cursor`.
    pub earlier_deleted_payloads: &'a AliasSet,
    /// The node's time at `cursor`, and now.
    pub times: [Timestamp; 2],
    /// Every matching observation is a candidate.
    pub includes_unchanged: bool,
}

/// A matching observation, with what the store held of it at the cursor and holds now.
pub struct ChangeCandidate {
    pub item: Item,
    radius_m: f64,
    outline: Option<Outline>,
    pub earlier_holding: Option<Holding>,
    pub holding: Option<Holding>,
}

impl ChangeCandidate {
    pub fn get_footprint(&self) -> Footprint<'_> {
        Footprint { position: self.item.position, radius_m: self.radius_m, outline: self.outline.as_ref() }
    }
}

pub struct ChangeScan {
    /// Its `rows` are those of `candidates`, in order. It has only the effective `corrections`, and no `completeness`.
    pub scan: AreaScan,
    pub candidates: Vec<ChangeCandidate>,
    /// The value of `scan.corrections` at the cursor.
    pub earlier_corrections: Vec<StoredCorrection>,
}

/// A present or deleted row of one observation.
struct StoredRow {
    holding: Holding,
    arrival: i64,
    item_row: ItemRow,
    /// Present if the row is deleted.
    deleted_envelope: Option<Envelope>,
}

impl StoredRow {
    fn is_payload_in(&self, aliases: &AliasSet) -> bool {
        self.holding == Holding::Payload && aliases.contains(self.item_row.alias())
    }
}

struct ChangeScanner<'a> {
    store: &'a Store,
    snapshot: &'a Connection,
    request: ChangeRequest<'a>,
    cursor: i64,
    matcher: Matcher<'a>,
    /// By id prefix, until that id is loaded.
    deleted_rows: FxHashMap<u64, Vec<StoredRow>>,
    loaded_ids: FxHashSet<u64>,
    /// The successors at the cursor that have since been deleted.
    deleted_successors: Vec<Successor>,
    scan: AreaScan,
    candidates: Vec<ChangeCandidate>,
    /// The result of [`list_essential_scans`], once neighbours are needed in a long history.
    essential_scans: Option<Vec<(u64, Neighbourhood)>>,
}

impl ChangeScanner<'_> {
    fn get_earlier_retractions(&self) -> &Retractions {
        self.request.earlier_retractions.unwrap_or(&self.request.fleet.retractions)
    }

    /// Passes each row under `keys` that arrived after `arrived_after` to `visit`.
    fn visit_rows<'k>(
        &self,
        holding: Holding,
        keys: impl IntoIterator<Item = &'k Tile>,
        captured: RangeInclusive<Timestamp>,
        arrived_after: i64,
        mut visit: impl FnMut(&ItemRow),
    ) -> Result<()> {
        let mut statement = self.snapshot.prepare_cached(&format!(
            "SELECT item, captured_at FROM {} WHERE tile = ? AND captured_at BETWEEN ? AND ? AND arrival > ?",
            holding.get_table_name()
        ))?;
        let min_captured_at = self.request.query.since.unwrap_or(Timestamp::MIN).max(*captured.start());
        let mut item_row = ItemRow::default();
        for key in keys {
            let mut rows = statement.query([key.0 as i64, min_captured_at, *captured.end(), arrived_after])?;
            while let Some(row) = rows.next()? {
                item_row.load(row)?;
                visit(&item_row);
            }
        }
        Ok(())
    }

    fn visit_area_rows(
        &self,
        captured: RangeInclusive<Timestamp>,
        arrived_after: i64,
        mut visit: impl FnMut(&ItemRow),
    ) -> Result<()> {
        let visit_table =
            |holding| self.visit_rows(holding, &self.request.watched.keys, captured.clone(), arrived_after, &mut visit);
        [Holding::Payload, Holding::Header].into_iter().try_for_each(visit_table)
    }

    /// Returns the ids that have arrived near the area, and those that any arrival corrects.
    fn list_arrivals(&self) -> Result<Vec<u64>> {
        let mut ids = list_predecessors(self.snapshot, self.cursor.saturating_add(1)..=i64::MAX)?;
        let mut statement = self.snapshot.prepare_cached(
            "SELECT id_prefix, all_tiles FROM payloads WHERE arrival > ?1
             UNION ALL SELECT id_prefix, all_tiles FROM headers WHERE arrival > ?1",
        )?;
        let mut rows = statement.query([self.cursor])?;
        for _ in 0..MAX_CHECKED_ARRIVAL_COUNT {
            let Some(row) = rows.next()? else { return Ok(ids) };
            let mut keys = decode_keys(row.get_ref(1)?.as_blob().unwrap_or_default());
            if keys.any(|key| self.request.watched.keys.contains(&key)) {
                ids.push(row.get::<_, i64>(0)? as u64);
            }
        }
        self.visit_area_rows(ALL_TIMES, self.cursor, |row| ids.push(row.id_prefix()))?;
        Ok(ids)
    }

    /// Keeps the rows of `removals` that are near the area. Returns their ids, and those that any removal corrected.
    fn add_removals(&mut self, removals: Vec<Removal>) -> Vec<u64> {
        let area = &self.request.watched.area;
        let mut ids = Vec::new();
        for removal in removals {
            let (holding, arrival, envelope) = match removal {
                Removal::Observation { holding, arrival, envelope } => (holding, arrival, envelope),
                Removal::Successor { arrival, successor } => {
                    self.add_deleted_successor(arrival, successor);
                    continue;
                }
            };
            let Ok(envelope) = Envelope::parse(envelope) else { continue };
            if let Some(successor) = Successor::new(&envelope) {
                self.add_deleted_successor(arrival, successor);
            }
            let (id_prefix, metadata) = (envelope.id().to_prefix(), &envelope.header().metadata);
            let reach_m = metadata.get_footprint().radius_m + get_search_margin_m(area.resolution());
            if area.shape().build_proximity_filter(reach_m)(metadata.position.to_coord()) {
                ids.push(id_prefix);
                let item_row = ItemRow::new(&envelope);
                let row = StoredRow { holding, arrival, item_row, deleted_envelope: Some(envelope) };
                self.deleted_rows.entry(id_prefix).or_default().push(row);
            }
        }
        ids.extend(self.deleted_successors.iter().flat_map(Successor::iter_predecessors));
        ids
    }

    fn add_deleted_successor(&mut self, arrival: i64, successor: Successor) {
        if arrival <= self.cursor {
            self.deleted_successors.push(successor);
        }
    }

    /// Returns the ids near the area that have been retracted, confirmed or restored, or whose successors have.
    fn list_retraction_changes(&self, earlier: &Retractions) -> Result<Vec<u64>> {
        let both_retractions = [earlier, &self.request.fleet.retractions];
        let mut area_ids = Vec::new();
        let mut changed_ids = Vec::new();
        self.visit_area_rows(ALL_TIMES, 0, |row| {
            area_ids.push(row.id_prefix());
            let [earlier_state, state] = both_retractions.map(|retractions| {
                (row.is_retracted(retractions), retractions.is_unconfirmed(row.id_prefix(), row.alias().stream))
            });
            changed_ids.extend((earlier_state != state).then_some(row.id_prefix()));
        })?;
        let [earlier, present] = both_retractions.map(|retractions| {
            find_corrections(self.snapshot, area_ids.iter().copied(), retractions).map(BTreeSet::from_iter)
        });
        changed_ids.extend(earlier?.symmetric_difference(&present?).map(|correction| correction.predecessor_prefix));
        Ok(changed_ids)
    }

    /// Returns the ids whose eviction has begun or ended, those that are dated in the future at only one of the times,
    /// and those that such a one corrects.
    fn list_uncommitted_changes(&self) -> Result<Vec<u64>> {
        let ChangeRequest { deleted_payloads: present, earlier_deleted_payloads: earlier, times, .. } = self.request;
        let mut ids = Vec::new();
        for alias in present.difference(earlier).iter().chain(earlier.difference(present).iter()) {
            ids.extend(find_row(self.snapshot, alias)?.map(|row| row.id_prefix));
        }
        let [first, second] = times.map(|time| time.saturating_add(CLOCK_TOLERANCE_MS));
        if first != second {
            let period = first.min(second)..=first.max(second);
            self.visit_area_rows(period.clone(), 0, |row| ids.push(row.id_prefix()))?;
            ids.extend(list_predecessors_by_time(self.snapshot, period)?);
        }
        Ok(ids)
    }

    fn read_rows(&self, id_prefix: u64) -> Result<Vec<StoredRow>> {
        let mut stored_rows = Vec::new();
        for (holding, table_name) in [(Holding::Payload, "payloads"), (Holding::Header, "headers")] {
            let sql = format!("SELECT all_tiles, captured_at, arrival FROM {table_name} WHERE id_prefix = ?");
            let mut statement = self.snapshot.prepare_cached(&sql)?;
            let mut rows = statement.query([id_prefix as i64])?;
            while let Some(row) = rows.next()? {
                // A partial payload has no key.
                let Some(key) = decode_keys(row.get_ref(0)?.as_blob().unwrap_or_default()).next() else { continue };
                let arrival = row.get(2)?;
                let mut item_statement = self.snapshot.prepare_cached(&format!(
                    "SELECT item, captured_at FROM {} WHERE tile = ? AND captured_at = ? AND arrival = ?",
                    holding.get_table_name()
                ))?;
                if let Some(row) = item_statement.query([key.0 as i64, row.get(1)?, arrival])?.next()? {
                    let mut item_row = ItemRow::default();
                    item_row.load(row)?;
                    stored_rows.push(StoredRow { holding, arrival, item_row, deleted_envelope: None });
                }
            }
        }
        Ok(stored_rows)
    }

    /// Adds the observation if it matches, and then returns the ids that it corrects.
    fn load_candidate(&mut self, id_prefix: u64) -> Result<Option<Vec<u64>>> {
        let mut rows = self.read_rows(id_prefix)?;
        rows.extend(self.deleted_rows.remove(&id_prefix).unwrap_or_default());
        let is_held =
            |row: &StoredRow| row.deleted_envelope.is_none() && !row.is_payload_in(self.request.deleted_payloads);
        let was_held =
            |row: &&StoredRow| row.arrival <= self.cursor && !row.is_payload_in(self.request.earlier_deleted_payloads);
        let Some(row) = rows.iter().min_by_key(|row| (!is_held(row), row.holding)) else { return Ok(None) };
        let matched = row.item_row.to_matching_item(&self.request.fleet.model, &mut self.matcher)?;
        let Some((item, outline)) = matched.filter(|(item, _)| self.request.query.matches_item(item)) else {
            return Ok(None);
        };
        let predecessors = if let Some(envelope) = &row.deleted_envelope {
            let header = find_header_bytes(envelope.as_bytes()).and_then(|bytes| self.scan.headers.insert(bytes));
            self.scan.rows.push(ScannedRow {
                alias: item.alias,
                holding: row.holding,
                id_prefix,
                arrival: row.arrival,
                header,
                is_verified: false,
            });
            envelope.header().metadata.supersedes.iter().map(|id| id.to_prefix()).collect()
        } else {
            self.scan.add_row(self.snapshot, &row.item_row, row.holding, row.arrival)?;
            if item.is_correction { list_predecessors(self.snapshot, row.arrival..=row.arrival)? } else { Vec::new() }
        };
        self.candidates.push(ChangeCandidate {
            item,
            radius_m: row.item_row.get_radius_m(),
            outline,
            earlier_holding: rows.iter().filter(was_held).map(|row| row.holding).min(),
            holding: is_held(row).then_some(row.holding),
        });
        Ok(Some(predecessors))
    }

    /// Adds those of `ids` that match, and the matches that chains of corrections connect to them.
    fn load_with_corrections(&mut self, mut ids: Vec<u64>) -> Result<()> {
        while !ids.is_empty() {
            let mut added_ids = Vec::new();
            while let Some(id_prefix) = ids.pop() {
                if self.loaded_ids.insert(id_prefix)
                    && let Some(predecessors) = self.load_candidate(id_prefix)?
                {
                    added_ids.push(id_prefix);
                    ids.extend(predecessors);
                }
            }
            let corrections = find_corrections(self.snapshot, added_ids, &Retractions::default())?;
            ids.extend(corrections.iter().filter_map(|correction| Some(correction.successor?.to_prefix())));
        }
        Ok(())
    }

    /// Adds the payloads that can share a cell or ground with a candidate of a kind that is not distinct.
    fn load_neighbours(&mut self) -> Result<()> {
        let model = &self.request.fleet.model;
        let neighbourhoods: Vec<_> = (self.candidates.iter())
            .filter(|candidate| candidate.item.kind.is_some() && !model.is_distinct(candidate.item.kind))
            .filter(|candidate| [candidate.earlier_holding, candidate.holding].contains(&Some(Holding::Payload)))
            .map(|ChangeCandidate { item, radius_m, .. }| {
                Neighbourhood::new(item.kind, item.position, *radius_m, model.resolution)
            })
            .collect();
        if neighbourhoods.is_empty() {
            return Ok(());
        }
        let since = self.request.query.since.unwrap_or(Timestamp::MIN);
        if self.essential_scans.is_none()
            && self.store.is_archive()
            && count_sealed_rows(self.snapshot, &self.request.watched.keys, since)? > MAX_SEALED_ROW_COUNT
        {
            self.essential_scans =
                Some(list_essential_scans(self.store, self.snapshot, self.request, &self.loaded_ids)?);
        }
        let mut ids = Vec::new();
        if let Some(scans) = &self.essential_scans {
            let is_near = |own: &Neighbourhood| neighbourhoods.iter().any(|other| other.overlaps(own));
            ids.extend(scans.iter().filter(|(_, own)| is_near(own)).map(|(id_prefix, _)| id_prefix));
            return self.load_with_corrections(ids);
        }
        if neighbourhoods.len() > MAX_NEIGHBOURHOOD_COUNT {
            self.visit_rows(Holding::Payload, &self.request.watched.keys, ALL_TIMES, 0, |row| {
                ids.extend((!model.is_distinct(row.find_kind(model))).then_some(row.id_prefix()));
            })?;
            return self.load_with_corrections(ids);
        }
        let mut neighbourhoods_by_key = BTreeMap::<_, Vec<_>>::new();
        for neighbourhood in &neighbourhoods {
            for key in neighbourhood.list_keys(model.resolution) {
                neighbourhoods_by_key.entry(key).or_default().push(neighbourhood);
            }
        }
        for (key, neighbourhoods) in &neighbourhoods_by_key {
            self.visit_rows(Holding::Payload, [key], ALL_TIMES, 0, |row| {
                let own =
                    Neighbourhood::new(row.find_kind(model), row.position(), row.get_radius_m(), model.resolution);
                ids.extend(neighbourhoods.iter().any(|other| other.overlaps(&own)).then_some(row.id_prefix()));
            })?;
        }
        self.load_with_corrections(ids)
    }

    fn scan_changes(mut self, removals: Vec<Removal>) -> Result<Option<ChangeScan>> {
        let mut ids = self.add_removals(removals);
        ids.extend(self.list_arrivals()?);
        ids.extend(self.list_uncommitted_changes()?);
        if let Some(earlier) = self.request.earlier_retractions {
            ids.extend(self.list_retraction_changes(earlier)?);
        }
        if self.request.includes_unchanged {
            self.visit_area_rows(ALL_TIMES, 0, |row| ids.push(row.id_prefix()))?;
        }
        if ids.len() > MAX_CHANGED_COUNT {
            return Ok(None);
        }
        self.load_with_corrections(ids)?;
        // The first neighbours can enter or leave the answer, and the second decide whether they do.
        self.load_neighbours()?;
        self.load_neighbours()?;

        // As in a query, a chain of corrections leads only through the observations that are held.
        let collect_ids = |is_held: fn(&ChangeCandidate) -> bool| -> FxHashSet<_> {
            let held = self.candidates.iter().filter(|candidate| is_held(candidate));
            held.map(|candidate| candidate.item.id_prefix).collect()
        };
        let earlier_ids = collect_ids(|candidate| candidate.earlier_holding.is_some());
        let ids = collect_ids(|candidate| candidate.holding.is_some());
        let (retractions, [earlier_time, now]) = (self.get_earlier_retractions(), self.request.times);
        let mut earlier_corrections =
            find_corrections_through(self.snapshot, earlier_ids.iter().copied(), retractions, self.cursor)?;
        let deleted = self.deleted_successors.iter();
        earlier_corrections.extend(deleted.flat_map(|successor| successor.list_corrections(retractions, &earlier_ids)));
        sort_corrections(&mut earlier_corrections);
        earlier_corrections.retain(|correction| correction.is_effective(earlier_time));
        self.scan.corrections = find_corrections(self.snapshot, ids, &self.request.fleet.retractions)?;
        self.scan.corrections.retain(|correction| correction.is_effective(now));
        Ok(Some(ChangeScan { scan: self.scan, candidates: self.candidates, earlier_corrections }))
    }
}

impl Store {
    /// Returns `None` if the changes are too many, or no longer known.
    pub fn scan_changes(&self, request: ChangeRequest) -> Result<Option<ChangeScan>> {
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let last_arrival = read_last_arrival(&snapshot)?;
            let cursor = i64::try_from(request.cursor).unwrap_or(i64::MAX);
            let Some(removals) = self.volume().removals.list_removals(cursor, last_arrival as i64) else {
                return Ok(None);
            };
            let scanner = ChangeScanner {
                store: self,
                essential_scans: None,
                snapshot: &snapshot,
                request,
                cursor,
                matcher: Matcher::new(&request.watched.area),
                deleted_rows: FxHashMap::default(),
                loaded_ids: FxHashSet::default(),
                deleted_successors: Vec::new(),
                scan: AreaScan { last_arrival, ..AreaScan::default() },
                candidates: Vec::new(),
            };
            scanner.scan_changes(removals)
        })
    }
}
