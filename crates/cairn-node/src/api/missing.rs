//! The members `missing` and `cells`, which only a request's `include` adds to an answer or a watch.
//!
//! They have a read of their own, so a request without them pays nothing. It precedes that of `features`, so a payload that
//! arrives in between is in `features`, and is never absent from both. A station's limited query of a long history finds all
//! members in one read.

mod known_observations;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use cairn_client::{CellCaptures, Feature, GeoJsonType, Include, MissingScan, NewestCapture, PointGeometry};
use cairn_model::Timestamp;
use cairn_model::clock::is_in_future;
use cairn_model::executor::SerialExecutor;
use cairn_model::fleet::Fleet;
use cairn_model::footprint::Footprint;
use cairn_model::grid::Cell;
use cairn_model::header_codec::Summary;
use cairn_model::item::Item;
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{Query, Selection};
use cairn_model::shape::Figures;
use cairn_model::shape::cover::{StackedFootprint, mark_visible};
use cairn_model::value::{Kind, KindId};

pub use self::known_observations::KnownRequest;
use self::known_observations::{KnownObservation, KnownObservations};
use super::answer_cursor::hash_value;
use super::concurrency::WorkMeter;
use super::convert::{convert_outline, convert_time, get_node_name, get_width_m};
use super::matches::{Matches, build_filter, prunes_long_history};
use super::problem::{ApiError, ApiResult};
use crate::NodeHandle;

/// Bounds the memory of one request, at about 100 MB.
const MAX_CELL_COUNT: usize = 100_000;

/// Each member is `None` unless the request includes it.
#[derive(Default)]
pub struct IncludedMembers {
    pub missing: Option<Vec<Feature<MissingScan>>>,
    pub cells: Option<Vec<CellCaptures>>,
    /// The query's limit has excluded some of `missing`.
    pub is_truncated: bool,
}

pub fn format_id_prefix(id_prefix: u64) -> String {
    format!("{id_prefix:016x}")
}

/// The inverse of [`format_id_prefix`].
pub fn parse_id_prefix(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok().filter(|id_prefix| format_id_prefix(*id_prefix).eq_ignore_ascii_case(text))
}

impl KnownObservations {
    /// Returns the summaries that are the most valuable of the known scans in a cell or on some ground, or all for
    /// [`Selection::All`]. The most valuable is first.
    fn list_missing(
        &self,
        fleet: &Fleet,
        area: &QueryArea,
        selection: Selection,
        now: Timestamp,
    ) -> Vec<Feature<MissingScan>> {
        let summary_ids: HashSet<_> = self.summaries.iter().map(|(_, item)| item.id_prefix).collect();
        let kinds: BTreeSet<_> = self.summaries.iter().map(|(summary, _)| summary.kind).collect();
        let mut missing = Vec::new();
        for kind in kinds {
            let scans = self.iter_current().filter(|(item, ..)| item.kind == Some(kind));
            // A scan that is unconfirmed or dated in the future hides no other.
            let (mut valid, invalid): (Vec<_>, Vec<_>) = scans.partition(|(item, ..)| is_valid(item, fleet, now));
            if selection == Selection::Best {
                retain_best(&mut valid, &fleet.model.kinds[usize::from(kind.0)], area);
            }
            missing.extend(valid.into_iter().chain(invalid).filter(|(item, ..)| summary_ids.contains(&item.id_prefix)));
        }
        missing
            .sort_by_cached_key(|(item, ..)| Reverse((fleet.model.compute_value(item, now).to_bits(), item.id_prefix)));
        missing.into_iter().map(|(item, footprint, _)| build_feature(fleet, item, footprint, now)).collect()
    }

    fn list_cells(&self, fleet: &Fleet, area: &QueryArea, now: Timestamp) -> Vec<CellCaptures> {
        // The capture time, whether the payload is on board, and the id prefix; and the newest capture time on board.
        let mut newest = HashMap::<(Cell, KindId), ((Timestamp, bool, u64), Option<Timestamp>)>::default();
        for (item, _, is_on_board) in self.iter_current() {
            let Some(kind) = item.kind.filter(|_| is_valid(item, fleet, now)) else { continue };
            // A summary's time is rounded up, so it is newer than a payload only if it is so in whole seconds.
            let capture = (item.captured_at, is_on_board, item.id_prefix);
            let get_rank = |(time, is_on_board, id_prefix)| (Summary::round_time(time), is_on_board, time, id_prefix);
            for (tile, mask) in item.cells.iter_tiles() {
                for offset in (mask & area.region().tiles.get(&tile).copied().unwrap_or_default()).iter() {
                    let (known, on_board_at) = newest.entry((tile.join(offset), kind)).or_insert((capture, None));
                    *known = std::cmp::max_by_key(*known, capture, |capture| get_rank(*capture));
                    *on_board_at = is_on_board.then_some(item.captured_at).max(*on_board_at);
                }
            }
        }
        let describe_cell = |cell: Cell| {
            let describe_kind = |(index, kind): (u8, &Kind)| {
                let &((captured_at, is_on_board, id_prefix), on_board_at) = newest.get(&(cell, KindId(index)))?;
                let capture = NewestCapture {
                    captured_at: convert_time(captured_at),
                    missing_id: (!is_on_board).then(|| format_id_prefix(id_prefix)),
                    on_board_captured_at: on_board_at.map(convert_time),
                };
                Some((kind.name.clone(), capture))
            };
            let centre = cell.get_centre()?;
            let [lat, lon] = [centre.y, centre.x].map(|degrees| (degrees * 1e7).round() / 1e7);
            let newest: BTreeMap<_, _> = (0..).zip(&fleet.model.kinds).filter_map(describe_kind).collect();
            Some(CellCaptures { cell: format!("{:x}", cell.0), lat, lon, newest })
        };
        let cells = area.region().tiles.iter().flat_map(|(tile, mask)| mask.iter().map(|offset| tile.join(offset)));
        cells.filter_map(describe_cell).collect()
    }
}

fn is_unconfirmed(item: &Item, fleet: &Fleet) -> bool {
    fleet.retractions.is_unconfirmed(item.id_prefix, item.alias.stream)
}

fn is_valid(item: &Item, fleet: &Fleet, now: Timestamp) -> bool {
    !is_in_future(item.captured_at, now) && !is_unconfirmed(item, fleet)
}

/// Retains those of `scans`, which are of `kind`, that are the most valuable in a cell of `area` or on some of its ground.
fn retain_best(scans: &mut Vec<KnownObservation>, kind: &Kind, area: &QueryArea) {
    let compute_precedence =
        |(item, ..): &KnownObservation| kind.compute_precedence(item.importance.into(), item.captured_at);
    scans.sort_by(|left, right| {
        compute_precedence(right).total_cmp(&compute_precedence(left)).then(right.0.id_prefix.cmp(&left.0.id_prefix))
    });
    let (mut figures, mut uncovered) = (Figures::with_capacity(area.shape(), scans.len()), area.region().tiles.clone());
    let stack_footprint = |(item, footprint, _): &KnownObservation| {
        let mut is_visible = false;
        for (tile, mask) in item.cells.iter_tiles() {
            for (uncovered_word, word) in
                uncovered.get_mut(&tile).into_iter().flat_map(|cells| &mut cells.0).zip(mask.0)
            {
                is_visible |= *uncovered_word & word != 0;
                *uncovered_word &= !word;
            }
        }
        StackedFootprint { figure_index: figures.add_footprint(*footprint), is_visible }
    };
    let mut footprints = Vec::from_iter(scans.iter().map(stack_footprint));
    mark_visible(&figures, &mut footprints, &SerialExecutor::UNDIVIDED);
    let mut footprints = footprints.iter();
    scans.retain(|_| footprints.next().is_some_and(|footprint| footprint.is_visible));
}

fn build_feature(fleet: &Fleet, item: &Item, footprint: Footprint, now: Timestamp) -> Feature<MissingScan> {
    let scan = MissingScan {
        id: format_id_prefix(item.id_prefix),
        source: get_node_name(fleet, item.alias.stream.source()),
        captured_at: convert_time(item.captured_at),
        kind: fleet.model.get_kind(item.kind).map(|kind| kind.name.clone()).unwrap_or_default(),
        lat: item.position.lat(),
        lon: item.position.lon(),
        radius_m: footprint.radius_m,
        footprint: footprint.outline.map(convert_outline),
        width_m: footprint.outline.and_then(get_width_m),
        importance: (f64::from(item.importance) * 1e4).round() / 1e4,
        size_bytes: item.size_bytes.into(),
        is_unconfirmed: is_unconfirmed(item, fleet),
        captured_in_future: is_in_future(item.captured_at, now),
    };
    let geometry = PointGeometry::Point([scan.lon, scan.lat]);
    Feature { r#type: GeoJsonType::Feature, id: scan.id.clone(), geometry, properties: scan }
}

impl IncludedMembers {
    /// Reads the members that `include` names. Call [`Self::remove_listed`] with the matches of a later read.
    pub fn read(
        node: &NodeHandle,
        fleet: &Fleet,
        area: &QueryArea,
        query: &Query,
        include: Option<&[Include]>,
        now: Timestamp,
        meter: &WorkMeter,
    ) -> ApiResult<Self> {
        let read_known = |request: KnownRequest| request.read_observations().map(Some);
        Ok(Self::read_with(node, (fleet, area, query), include, now, meter, read_known)?.unwrap_or_default())
    }

    /// As [`Self::read`]. Returns `None` if the ranking of `query` should find the members too.
    pub fn read_unless_pruned(
        node: &NodeHandle,
        (fleet, area, query): (&Fleet, &QueryArea, &Query),
        include: Option<&[Include]>,
        now: Timestamp,
        meter: &WorkMeter,
    ) -> ApiResult<Option<Self>> {
        Self::read_with(node, (fleet, area, query), include, now, meter, |request| {
            if prunes_long_history(query) {
                request.read_short_history()
            } else {
                request.read_observations().map(Some)
            }
        })
    }

    fn read_with(
        node: &NodeHandle,
        (fleet, area, query): (&Fleet, &QueryArea, &Query),
        include: Option<&[Include]>,
        now: Timestamp,
        meter: &WorkMeter,
        read_known: impl FnOnce(KnownRequest) -> ApiResult<Option<KnownObservations>>,
    ) -> ApiResult<Option<Self>> {
        let Some(include) = include.filter(|include| !include.is_empty()) else { return Ok(Some(Self::default())) };
        let cell_count = area.region().count_cells();
        if include.contains(&Include::Cells) && cell_count > MAX_CELL_COUNT {
            let reason =
                format!("the ground has {cell_count} cells, and the limit is {MAX_CELL_COUNT}; query a part of it");
            return Err(ApiError::for_field("include", "cells", reason));
        }
        let (store, deletions) = (node.store(), node.get_snapshot().pending_deletions.clone());
        let request = KnownRequest {
            store,
            fleet,
            area,
            query,
            include,
            filter: build_filter(fleet, query, &deletions),
            now,
            meter,
        };
        Ok(read_known(request)?.map(|known| Self::from_known(request, &known)))
    }

    pub(super) fn from_known(
        KnownRequest { fleet, area, query, include, now, .. }: KnownRequest,
        known: &KnownObservations,
    ) -> Self {
        let mut missing =
            include.contains(&Include::Missing).then(|| known.list_missing(fleet, area, query.selection, now));
        let limit = query.limit.unwrap_or(usize::MAX);
        let is_truncated = missing.as_ref().is_some_and(|missing| missing.len() > limit);
        missing.iter_mut().for_each(|missing| missing.truncate(limit));
        Self {
            missing,
            cells: include.contains(&Include::Cells).then(|| known.list_cells(fleet, area, now)),
            is_truncated,
        }
    }

    /// Removes from `missing` what has arrived between the reads.
    pub fn remove_listed(&mut self, matches: &Matches) {
        if let Some(missing) = self.missing.as_mut().filter(|missing| !missing.is_empty()) {
            let ids = matches.keys.iter().map(|key| matches.scan.headers.get_header(*key).0);
            let listed: HashSet<_> = ids.map(|id| Some(id.to_prefix())).collect();
            missing.retain(|feature| !listed.contains(&parse_id_prefix(&feature.id)));
        }
    }

    /// Returns a hash of `missing` and one of `cells`. The order of `missing` changes with the time, and does not count.
    pub fn compute_hashes(&self) -> [i64; 2] {
        let hash_scan = |Feature { properties: scan, .. }: &Feature<MissingScan>| {
            hash_value((&scan.id, scan.is_unconfirmed, scan.captured_in_future))
        };
        let missing = self.missing.as_ref().map(|missing| missing.iter().map(hash_scan).fold(0, i64::wrapping_add));
        let cells =
            self.cells.as_ref().map(|cells| Vec::from_iter(cells.iter().map(|cell| (&cell.cell, &cell.newest))));
        [hash_value(missing), hash_value(cells)]
    }

    /// Returns the members whose hashes differ from `earlier_hashes`.
    pub fn select_changed(self, earlier_hashes: [i64; 2]) -> Self {
        let hashes = self.compute_hashes();
        Self {
            missing: self.missing.filter(|_| hashes[0] != earlier_hashes[0]),
            cells: self.cells.filter(|_| hashes[1] != earlier_hashes[1]),
            ..self
        }
    }

    pub fn is_empty(&self) -> bool {
        self.missing.is_none() && self.cells.is_none()
    }
}
