//! How much the fleet is known to have of a region, how much of that is on board, and the recall that follows.
//!
//! The *value* of a set of observations is the sum, over each kind and each cell of the region, of the largest value
//! among those that cover the cell. Entry recall is the share on board of the value that other robots have added to
//! this robot's own observations. Its estimate also counts as missing the ground that only missing scans cover.

mod ground;
mod missing;
mod unknown;

use rustc_hash::{FxHashMap, FxHashSet};

use self::ground::{GroundGap, ScanGround};
pub use self::missing::MissingPayload;
pub use self::unknown::UploadGap;
use crate::Timestamp;
use crate::alias::StreamId;
use crate::clock::is_in_future;
use crate::fleet::{Fleet, NodeId};
use crate::footprint::Footprint;
use crate::grid::{CellMask, Coverage, Region, TILE_CELL_COUNT, Tile};
use crate::header_codec::Summary;
use crate::item::Item;
use crate::ranking::Omissions;
use crate::shape::Shape;
use crate::value::KindId;

/// An observation that is dated in the future counts as this many half-lives old, so that it hides no other.
const FUTURE_AGE_HALF_LIVES: f64 = 4.0;

/// The largest value in one cell.
#[derive(Clone, Copy, Default, PartialEq)]
struct BestValues {
    known: f32,
    on_board: f32,
    own: f32,
    /// Without the recent captures of other robots.
    earlier: f32,
}

impl BestValues {
    fn merge(self, other: Self) -> Self {
        // Unlike `f32::max`, this is one instruction.
        let select_max = |left: f32, right: f32| if left > right { left } else { right };
        Self {
            known: select_max(self.known, other.known),
            on_board: select_max(self.on_board, other.on_board),
            own: select_max(self.own, other.own),
            earlier: select_max(self.earlier, other.earlier),
        }
    }
}

/// The values of one kind in one tile.
#[derive(Default)]
struct TileValues {
    /// The region's cells in the tile.
    region_mask: CellMask,
    /// From the footprints that cover all of the region's cells in the tile, which therefore cost nothing per cell.
    floor: BestValues,
    /// By offset, or empty.
    cells: Vec<BestValues>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Amount {
    pub observation_count: usize,
    pub size_bytes: u64,
    pub cell_count: usize,
    pub value: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct KindAmounts {
    /// Includes `on_board`.
    pub known: Amount,
    pub on_board: Amount,
    /// The value of the node's own observations, on board or not.
    pub own_value: f64,
    /// What other robots are expected to have added to `known` since the newest capture that is known.
    pub unknown_value: f64,
    /// The value of the ground that only missing scans cover, in cells that have other scans on board.
    pub gap_value: f64,
}

/// The fields that an item and a summary share.
struct Capture<'a> {
    stream: StreamId,
    id_prefix: u64,
    kind: KindId,
    captured_at: Timestamp,
    importance: f64,
    size_bytes: u32,
    cells: &'a Coverage,
}

/// Accumulates the observations of one query. The caller adds the items, one per id, and then the summaries.
pub struct KnownCoverage<'a> {
    region: &'a Region,
    fleet: &'a Fleet,
    node: NodeId,
    now: Timestamp,
    upload_gap: UploadGap,
    /// The age of the newest recent capture by another robot.
    newest_age_ms: Option<f64>,
    tiles: FxHashMap<(KindId, Tile), TileValues>,
    /// By [`KindId`], without the cells of `tiles` and their values.
    amounts: Vec<KindAmounts>,
    /// The id prefix of each added scan. One id can have an item and a summary, and several aliases.
    scan_ids: FxHashSet<u64>,
    /// Those that `scan_ids` still lacks. A query without summaries and corrections never looks one up.
    new_scan_ids: Vec<u64>,
    /// A scan with one of these id prefixes is counted, but has no value and covers nothing.
    superseded_ids: FxHashSet<u64>,
    /// `None` unless [`Self::with_missing`] was called.
    missing: Option<Vec<MissingPayload>>,
    /// `None` unless [`Self::with_ground`] was called.
    ground: Option<ScanGround<'a>>,
}

impl<'a> KnownCoverage<'a> {
    pub fn new(region: &'a Region, fleet: &'a Fleet, node: NodeId, now: Timestamp, upload_gap: UploadGap) -> Self {
        let amounts = vec![KindAmounts::default(); fleet.model.kinds.len()];
        Self {
            region,
            fleet,
            node,
            now,
            upload_gap,
            newest_age_ms: None,
            tiles: FxHashMap::default(),
            amounts,
            scan_ids: FxHashSet::default(),
            new_scan_ids: Vec::new(),
            superseded_ids: FxHashSet::default(),
            missing: None,
            ground: None,
        }
    }

    /// Compares the footprints of scans on `shape`, whose cells are the region. Otherwise only cells count.
    #[must_use]
    pub fn with_ground(self, shape: &'a Shape) -> Self {
        Self { ground: Some(ScanGround::new(shape)), ..self }
    }

    /// Notes that the observations `id_prefixes` have corrections. If it has already added one of them as a scan, it removes
    /// all that it has added, and returns true.
    pub fn supersede_ids(&mut self, id_prefixes: impl IntoIterator<Item = u64>) -> bool {
        let added_ids = FxHashSet::from_iter(id_prefixes);
        let is_outdated = added_ids.iter().any(|id_prefix| self.has_scan(*id_prefix));
        if is_outdated {
            let (superseded_ids, missing) =
                (std::mem::take(&mut self.superseded_ids), self.missing.as_ref().map(|_| Vec::new()));
            *self = Self {
                superseded_ids,
                missing,
                ground: self.ground.as_ref().map(|ground| ScanGround::new(ground.shape)),
                ..Self::new(self.region, self.fleet, self.node, self.now, self.upload_gap)
            };
        }
        self.superseded_ids.extend(added_ids);
        is_outdated
    }

    /// Adds a payload if `is_on_board`, and else a header.
    pub fn add_item(&mut self, item: &Item, is_on_board: bool) {
        self.add_match(item, item.get_footprint(), is_on_board);
    }

    /// As [`Self::add_item`], for an item of a query, which lacks its outline.
    pub fn add_match(&mut self, item: &Item, footprint: Footprint, is_on_board: bool) {
        if let Some(kind) = item.kind.filter(|_| !self.fleet.retractions.contains(item)) {
            let Item { id_prefix, captured_at, size_bytes, ref cells, .. } = *item;
            let importance = item.importance.into();
            if !self.fleet.model.is_distinct(item.kind) {
                self.new_scan_ids.push(id_prefix);
            }
            let capture =
                Capture { stream: item.alias.stream, id_prefix, kind, captured_at, importance, size_bytes, cells };
            self.add_capture(&capture, footprint, is_on_board);
        }
    }

    /// Counts the payloads that a [`crate::item_run::Pruner`] has left out. None of them is the most valuable in a cell.
    pub fn add_omissions(&mut self, omissions: &Omissions) {
        for (KindAmounts { known, on_board, .. }, omitted) in self.amounts.iter_mut().zip(&omissions.by_kind) {
            for amount in [known, on_board] {
                amount.observation_count += omitted.item_count;
                amount.size_bytes += omitted.size_bytes;
                amount.value += omitted.uncovering_value;
            }
        }
    }

    /// Returns false for a summary whose observation has been added, or that is not [listable](Summary::is_listable).
    pub fn accepts_summary(&mut self, summary: &Summary, since: Option<Timestamp>) -> bool {
        summary.is_listable(self.fleet, since) && !self.has_scan(summary.id_prefix)
    }

    fn has_scan(&mut self, id_prefix: u64) -> bool {
        self.scan_ids.extend(std::mem::take(&mut self.new_scan_ids));
        self.scan_ids.contains(&id_prefix)
    }

    /// Leaves out a summary that it does not [accept](Self::accepts_summary).
    pub fn add_summary(&mut self, summary: &Summary, since: Option<Timestamp>) {
        if self.accepts_summary(summary, since) {
            let Summary { kind, captured_at, id_prefix, ref cells, .. } = *summary;
            let (importance, size_bytes) = (summary.get_importance(), summary.get_size_bytes());
            let stream = summary.alias.stream;
            self.scan_ids.insert(id_prefix);
            let capture = Capture { stream, id_prefix, kind, captured_at, importance, size_bytes, cells };
            self.add_capture(&capture, summary.get_footprint(), false);
        }
    }

    fn add_capture(&mut self, capture: &Capture, footprint: Footprint, is_on_board: bool) {
        let Some(kind) = self.fleet.model.get_kind(Some(capture.kind)) else { return };
        let KindAmounts { known, on_board, .. } = &mut self.amounts[usize::from(capture.kind.0)];
        for amount in std::iter::once(known).chain(is_on_board.then_some(on_board)) {
            amount.observation_count += 1;
            amount.size_bytes += u64::from(capture.size_bytes);
        }
        let is_superseded = !kind.is_distinct && self.superseded_ids.contains(&capture.id_prefix);
        // An unconfirmed observation on board would conceal that another robot's is missing.
        if is_superseded || self.fleet.retractions.is_unconfirmed(capture.id_prefix, capture.stream) {
            return;
        }
        let is_own = capture.stream.source() == self.node;
        let age_s = if is_in_future(capture.captured_at, self.now) {
            FUTURE_AGE_HALF_LIVES * kind.half_life_s
        } else {
            self.now.saturating_sub(capture.captured_at) as f64 / 1000.0
        };
        // A value stays positive at any age, because it also marks its cells as covered.
        let value = (kind.compute_value(capture.importance, age_s) as f32).max(f32::MIN_POSITIVE);
        if let Some(missing) = self.missing.as_mut().filter(|_| !is_on_board) {
            missing.push(MissingPayload::new(capture, value));
        }
        if let Some(ground) = self.ground.as_mut().filter(|_| !kind.is_distinct) {
            ground.add_scan(capture, footprint, value, is_on_board);
        }
        let is_recent = !is_own && self.upload_gap.is_recent(1000.0 * age_s.max(0.0));
        if is_recent && self.newest_age_ms.is_none_or(|age_ms| 1000.0 * age_s < age_ms) {
            self.newest_age_ms = Some(1000.0 * age_s);
        }
        let select_value = |is_selected| if is_selected { value } else { 0.0 };
        let added = BestValues {
            known: value,
            on_board: select_value(is_on_board),
            own: select_value(is_own),
            earlier: select_value(!is_recent),
        };
        let mut covers_region = false;
        for (tile, mask) in capture.cells.iter_tiles() {
            let values = self.tiles.entry((capture.kind, tile)).or_insert_with(|| TileValues {
                region_mask: self.region.tiles.get(&tile).copied().unwrap_or_default(),
                ..TileValues::default()
            });
            let mask = mask & values.region_mask;
            covers_region |= !mask.is_empty();
            if mask == values.region_mask {
                values.floor = values.floor.merge(added);
            } else if values.floor.merge(added) != values.floor {
                values.cells.resize(TILE_CELL_COUNT, BestValues::default());
                mask.iter()
                    .map(usize::from)
                    .for_each(|offset| values.cells[offset] = values.cells[offset].merge(added));
            }
        }
        // An answer lists it although it only intersects the ground, so it counts with the value of one cell.
        if kind.is_distinct && !covers_region {
            let amounts = &mut self.amounts[usize::from(capture.kind.0)];
            amounts.known.value += f64::from(added.known);
            amounts.on_board.value += f64::from(added.on_board);
            amounts.own_value += f64::from(added.own);
        }
    }

    /// Returns the amounts by [`KindId`].
    pub fn compute_amounts(&self) -> Vec<KindAmounts> {
        let mut by_kind = self.compute_cell_amounts();
        self.list_gaps(&by_kind).iter().for_each(|gap| by_kind[usize::from(gap.kind.0)].gap_value = gap.value);
        by_kind
    }

    /// `amounts` are those of [`Self::compute_cell_amounts`].
    fn list_gaps(&self, amounts: &[KindAmounts]) -> Vec<GroundGap> {
        self.ground.iter().flat_map(|ground| ground.list_gaps(amounts, self.region.count_cells())).collect()
    }

    fn compute_cell_amounts(&self) -> Vec<KindAmounts> {
        let mut by_kind = self.amounts.clone();
        let unknown_ratio = self.newest_age_ms.map_or(0.0, |age_ms| self.upload_gap.compute_unknown_ratio(age_ms));
        for ((kind, _), values) in &self.tiles {
            let mut amounts = by_kind[usize::from(kind.0)];
            values.region_mask.iter().for_each(|offset| {
                let best = values.cells.get(usize::from(offset)).map_or(values.floor, |cell| cell.merge(values.floor));
                for (amount, value) in [(&mut amounts.known, best.known), (&mut amounts.on_board, best.on_board)] {
                    amount.cell_count += usize::from(value > 0.0);
                    amount.value += f64::from(value);
                }
                amounts.own_value += f64::from(best.own);
                amounts.unknown_value += unknown_ratio * f64::from(best.known - best.earlier);
            });
            by_kind[usize::from(kind.0)] = amounts;
        }
        by_kind
    }
}

impl KindAmounts {
    /// Returns the value that other robots are known to have added. A gap counts even if own scans are better in every cell.
    fn get_known_gain(&self) -> f64 {
        (self.known.value - self.own_value).max(self.gap_value)
    }

    /// Returns the part of [`Self::get_known_gain`] that is on board. It is negative if own observations are not.
    fn get_held_gain(&self) -> f64 {
        let gain = self.on_board.value - self.own_value;
        gain - self.gap_value.min(gain.max(0.0))
    }
}

/// Returns the value that other robots are expected to have added, which is the denominator of recall.
pub fn estimate_ideal_gain(amounts: &[KindAmounts]) -> f64 {
    amounts.iter().map(|kind| kind.get_known_gain() + kind.unknown_value).sum()
}

/// Returns the estimated entry recall, or `None` if the node cannot tell.
///
/// `has_claims` says whether a claim covers each queried kind. Without that, a node that knows of nothing missing may
/// only be uninformed.
pub fn estimate_recall(amounts: &[KindAmounts], has_claims: bool) -> Option<f64> {
    let known_gain: f64 = amounts.iter().map(KindAmounts::get_known_gain).sum();
    let held_gain: f64 = amounts.iter().map(KindAmounts::get_held_gain).sum();
    if !has_claims && held_gain >= known_gain {
        return None;
    }
    Some(if known_gain > 0.0 { held_gain.max(0.0) / estimate_ideal_gain(amounts) } else { 1.0 })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::alias::Alias;
    use crate::fleet::UnconfirmedSource;
    use crate::grid::{Position, Resolution, compute_coverage};
    use crate::header_codec::tests::create_fleet;
    use crate::plan::{Contact, ContactPlan};

    fn create_item(source: u16, radius_m: f64, importance: f32) -> Item {
        Item {
            alias: Alias { stream: StreamId::new(NodeId(source), 1), sequence: 0 },
            id_prefix: u64::from(source) << 48,
            captured_at: 0,
            kind: Some(KindId(0)),
            is_correction: false,
            radius_m: 0.0,
            outline: None,
            importance,
            size_bytes: 1024,
            position: Position::default(),
            cells: compute_coverage(Position::default(), radius_m, Resolution::Ten),
        }
    }

    #[test]
    fn recall_is_the_share_on_board_of_what_others_add_and_retracted_summaries_add_nothing() {
        let mut fleet = create_fleet();
        fleet.model.kinds[0].is_distinct = false;
        let [own, held, missing] = [create_item(0, 0.0, 0.25), create_item(1, 0.0, 1.0), create_item(2, 5000.0, 0.5)];
        let region: Region = compute_coverage(Position::default(), 300.0, Resolution::Ten).iter().collect();
        let compute_amounts = |fleet: &Fleet| {
            let mut known = KnownCoverage::new(&region, fleet, NodeId(0), 0, UploadGap::default());
            known.add_item(&held, true);
            [&own, &held, &missing]
                .into_iter()
                .for_each(|item| known.add_summary(&Summary::from_item(item).unwrap(), None));
            known.compute_amounts()
        };
        let (amounts, cell_count) = (compute_amounts(&fleet), region.count_cells());
        let value = 1.0 + 0.5 * (cell_count - 1) as f64;
        assert_eq!(amounts[0].known, Amount { observation_count: 3, size_bytes: 3072, cell_count, value });
        assert_eq!(estimate_recall(&amounts, false), Some(0.75 / (value - 0.25)));

        fleet.retractions.id_prefixes.insert(missing.id_prefix);
        assert_eq!(
            [true, false].map(|has_claims| estimate_recall(&compute_amounts(&fleet), has_claims)),
            [Some(1.0), None]
        );
    }

    #[test]
    fn an_unconfirmed_scan_on_board_does_not_raise_the_recall() {
        let mut fleet = create_fleet();
        fleet.model.kinds[0].is_distinct = false;
        let [held, missing] = [create_item(1, 0.0, 1.0), create_item(2, 0.0, 0.5)];
        let region: Region = held.cells.iter().collect();
        let estimate = |fleet: &Fleet| {
            let mut known = KnownCoverage::new(&region, fleet, NodeId(0), 0, UploadGap::default());
            known.add_item(&held, true);
            known.add_summary(&Summary::from_item(&missing).unwrap(), None);
            estimate_recall(&known.compute_amounts(), true)
        };
        assert_eq!(estimate(&fleet), Some(1.0));
        let source = UnconfirmedSource { node: NodeId(1), contested_name: None, confirmed_id_prefixes: [].into() };
        fleet.retractions.unconfirmed_sources.push(source);
        assert_eq!(estimate(&fleet), Some(0.0));
    }

    #[test]
    fn a_retraction_hides_no_summary_that_shares_only_16_bits_of_its_id() {
        let item = create_item(2, 0.0, 0.5);
        let count_known = |retracted_prefix| {
            let (mut fleet, region) = (create_fleet(), item.cells.iter().collect::<Region>());
            fleet.model.kinds[0].is_distinct = false;
            fleet.retractions.id_prefixes.insert(retracted_prefix);
            let mut known = KnownCoverage::new(&region, &fleet, NodeId(0), 0, UploadGap::default());
            known.add_summary(&Summary::from_item(&item).unwrap(), None);
            known.compute_amounts()[0].known.observation_count
        };
        assert_eq!([item.id_prefix, item.id_prefix ^ 1 << 48].map(count_known), [0, 1]);
        assert_eq!(count_known(item.id_prefix ^ 1 << 47), 1, "the retraction of another id hides the summary");
    }

    #[test]
    fn an_id_with_several_aliases_counts_once_and_another_id_with_its_first_bits_counts_too() {
        let mut fleet = create_fleet();
        fleet.model.kinds[0].is_distinct = false;
        let item = create_item(2, 0.0, 0.5);
        let region = item.cells.iter().collect::<Region>();
        let create_summary = |sequence, id_prefix| {
            Summary::from_item(&Item { alias: Alias { sequence, ..item.alias }, id_prefix, ..item.clone() }).unwrap()
        };
        let repeats = [create_summary(1, item.id_prefix), create_summary(2, item.id_prefix)];
        for is_held in [false, true] {
            let mut known = KnownCoverage::new(&region, &fleet, NodeId(0), 0, UploadGap::default());
            is_held.then(|| known.add_item(&item, true));
            repeats.iter().for_each(|summary| known.add_summary(summary, None));
            assert_eq!(known.compute_amounts()[0].known.observation_count, 1);
            known.add_summary(&create_summary(3, item.id_prefix + 1), None);
            assert_eq!(known.compute_amounts()[0].known.observation_count, 2);
        }
    }

    #[test]
    fn a_missing_hazard_that_covers_no_cell_of_the_region_lowers_the_recall() {
        let mut fleet = create_fleet();
        fleet.model.kinds[0].is_distinct = true;
        let beside = Position::from_degrees(0.002, 0.0).unwrap();
        let region: Region = compute_coverage(beside, 0.0, Resolution::Ten).iter().collect();
        let mut known = KnownCoverage::new(&region, &fleet, NodeId(0), 0, UploadGap::default());
        known.add_item(&create_item(1, 0.0, 0.25), true);
        known.add_item(&create_item(2, 0.0, 0.75), false);
        assert_eq!(estimate_recall(&known.compute_amounts(), true), Some(0.25));
    }

    /// Returns the recall of a robot that holds one capture of `source`, and has 40 minutes between its passes.
    fn estimate_recall_at(source: u16, age_minutes: i64) -> f64 {
        let fleet = Fleet { cycle_ms: 6_000_000, ..create_fleet() };
        let (item, now) = (create_item(source, 0.0, 1.0), age_minutes * 60_000);
        let contacts = (-4..4).map(|index| Contact {
            start_at: now + index * 2_700_000,
            end_at: now + index * 2_700_000 + 300_000,
            node_a: NodeId(0),
            node_b: NodeId(2),
            rate_ab_bps: 1,
            rate_ba_bps: 1,
            is_half_duplex: false,
            delay_ms: 0.0,
            loss: 0.0,
        });
        let upload_gap = UploadGap::from_plan(&ContactPlan::new(contacts.collect()), &fleet, NodeId(0), now);
        let region = item.cells.iter().collect();
        let mut known = KnownCoverage::new(&region, &fleet, NodeId(0), now, upload_gap);
        known.add_item(&item, true);
        estimate_recall(&known.compute_amounts(), true).unwrap()
    }

    #[test]
    fn a_robot_that_captured_within_a_gap_is_expected_to_have_captured_more() {
        assert!((estimate_recall_at(1, 34) - 0.5).abs() < 0.01, "{}", estimate_recall_at(1, 34));
        assert_eq!([estimate_recall_at(1, 0), estimate_recall_at(1, 70), estimate_recall_at(0, 34)], [1.0; 3]);
    }

    #[test]
    fn missing_payloads_come_by_score_with_what_each_adds_to_those_before() {
        let fleet = create_fleet();
        let region: Region = compute_coverage(Position::default(), 300.0, Resolution::Ten).iter().collect();
        let mut known = KnownCoverage::new(&region, &fleet, NodeId(0), 0, UploadGap::default()).with_missing();
        known.add_item(&create_item(1, 5000.0, 0.25), true);
        for (radius_m, importance) in [(0.0, 1.0), (5000.0, 0.5), (5000.0, 0.4), (0.0, 0.2)] {
            known.add_item(&create_item(2, radius_m, importance), false);
        }
        let gains: Vec<_> =
            known.into_missing(|payload| payload.gain).iter().map(|(_, payload)| payload.gain).collect();
        assert_eq!(gains, [0.25 * region.count_cells() as f32, 0.5]);
    }
}
