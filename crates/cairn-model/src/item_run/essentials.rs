//! The entries of one kind on which an answer's coverage and the membership of its scans depend.
//!
//! Those are the most valuable entry of each slot, the scans that may be visible, and for a distinct kind those whose boundaries
//! pass through a sample point. An entry that is unconfirmed, or was captured after the node's time, makes no other dispensable.

mod compaction;
mod shards;

use rustc_hash::FxHashSet;

use self::compaction::Overflow;
pub use self::shards::find_essential_keys;
use super::buckets::{BucketReader, Match, NearBucket, RunReader};
use super::query::RunQuery;
use super::sample_points::UncoveredPoints;
use super::sites::Site;
use super::slot_map::{SlotMap, Slots};
use super::survey::MatchAmount;
use super::visibility::{ScanFootprint, Visibility};
use super::{EntryExtent, EntryGrade, compute_cell_value, hash_footprint};
use crate::Timestamp;
use crate::footprint::Outline;
use crate::grid::{Cell, Position};
use crate::ranking::{CorrectionStatus, Selection};
use crate::value::Kind;

/// A bucket adds nothing to a sum of values if its own is below this share of the most valuable entry's.
const NEGLIGIBLE_SHARE: f64 = 1e-10;

/// The index of a bucket among those that the pruner keeps, and the index of one of its entries in the run.
pub type EntryKey = (u32, u32);

/// The entries that can make each other dispensable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layer {
    /// Those that have a value in a default answer.
    Current,
    /// The superseded ones of a distinct kind. They count in `known`, and under [`Selection::All`] in the coverage.
    Superseded,
    /// Those without a correction, by capture time in place of value, and only in the region's cells.
    Newest,
}

impl Layer {
    pub fn may_have_entries(self, near: &NearBucket) -> bool {
        self != Self::Superseded || near.bucket.has_predecessors
    }

    pub fn contains(self, kind: &Kind, status: CorrectionStatus) -> bool {
        match status {
            CorrectionStatus::Uncorrected => self != Self::Superseded,
            CorrectionStatus::Corrected => self == Self::Current && kind.is_distinct,
            CorrectionStatus::Superseded => self == Self::Superseded,
        }
    }
}

/// An entry that was the most valuable in a slot, or visible, when it was read.
struct Front<'a> {
    key: EntryKey,
    site: &'a Site,
    precedence: f64,
    captured_at: Timestamp,
    slots: Slots,
    scan: Option<ScanFootprint>,
    is_unconfirmed: bool,
    is_correction: bool,
}

#[derive(Default)]
pub struct EssentialKeys {
    /// With repeats.
    pub keys: Vec<EntryKey>,
    /// The sample points of `covered_share` that confirmed entries cover, essential or not.
    pub covered_positions: Vec<Position>,
    /// That of [`crate::ranking::OmittedAmount`], over all the layer's entries.
    pub uncovering_value: f64,
    /// The scans beyond [`super::PruningLimits::max_visible_count`].
    pub overflow: MatchAmount,
}

struct Essentials<'a> {
    run_query: &'a RunQuery<'a>,
    kind: &'a Kind,
    layer: Layer,
    slots: SlotMap<'a>,
    front: Vec<Front<'a>>,
    /// The entries that are essential whatever follows.
    certain_keys: Vec<EntryKey>,
    /// Only for scans.
    visibility: Option<Visibility<'a>>,
    /// The front of scans is compacted at this length.
    max_front_count: usize,
    overflow: Option<Overflow<'a>>,
    /// Those of the merged shards.
    merged_overflows: Vec<Overflow<'a>>,
    /// Only for a distinct kind.
    points: Option<UncoveredPoints<'a>>,
    /// The footprints of uniform buckets whose points are marked.
    marked_hashes: FxHashSet<u64>,
    max_value: f64,
    uncovering_value: f64,
    matches: Vec<Match>,
    grades: Vec<EntryGrade>,
}

impl<'a> Essentials<'a> {
    fn new(run_query: &'a RunQuery<'a>, kind: &'a Kind, layer: Layer) -> Self {
        let has_scans = !kind.is_distinct && layer == Layer::Current;
        let lists_all = run_query.query.selection == Selection::All;
        let has_points = kind.is_distinct && (layer == Layer::Current || (layer == Layer::Superseded && lists_all));
        let create_visibility = || Visibility::new(run_query.area.shape(), kind.compute_precedence(1.0, run_query.now));
        Self {
            run_query,
            kind,
            layer,
            slots: SlotMap::new(&run_query.sites, has_scans),
            front: Vec::new(),
            certain_keys: Vec::new(),
            visibility: has_scans.then(create_visibility),
            max_front_count: run_query.limits.min_compacted_count,
            overflow: None,
            merged_overflows: Vec::new(),
            points: has_points.then(|| UncoveredPoints::new(run_query.get_sample_positions())),
            marked_hashes: FxHashSet::default(),
            max_value: 0.0,
            uncovering_value: 0.0,
            matches: Vec::new(),
            grades: Vec::new(),
        }
    }

    /// The two terms of a precedence. Their sum equals [`Kind::compute_precedence`].
    fn compute_importance_term(&self, importance: f32) -> f64 {
        if self.layer == Layer::Newest { 0.0 } else { self.kind.compute_precedence(importance.into(), 0) }
    }

    fn compute_time_term(&self, captured_at: Timestamp) -> f64 {
        if self.layer == Layer::Newest { captured_at as f64 } else { self.kind.compute_time_precedence(captured_at) }
    }

    /// Reads the matches of `near` that may be essential. Buckets are cheapest newest first.
    fn add_bucket<R: RunReader + ?Sized>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket<'a>,
        bucket_index: u32,
    ) -> Result<(), R::Error> {
        let (bucket, site, now) = (&near.bucket, near.site, self.run_query.now);
        let importance_term = self.compute_importance_term(bucket.max_importance);
        let max_precedence = importance_term + self.compute_time_term(bucket.newest_at);
        let mut thresholds = [self.slots.find_threshold(near, max_precedence), f64::INFINITY];
        if let Some(visibility) = self.visibility.as_mut().filter(|_| !bucket.is_occluded) {
            thresholds[1] = visibility.find_threshold(near, max_precedence);
        }
        let min_precedence = thresholds[0].min(thresholds[1]);
        let sums_values = self.kind.is_distinct && self.layer != Layer::Newest && !site.is_in_region() && {
            let max_value = compute_cell_value(self.kind, bucket.max_importance, bucket.newest_at, now);
            max_value * f64::from(bucket.entry_count) >= NEGLIGIBLE_SHARE * self.max_value
        };
        let needs_grades = sums_values || max_precedence >= min_precedence;
        let may_cover_points = !bucket.is_occluded
            && bucket.max_radius_mm > 0
            && !self.marked_hashes.contains(&bucket.footprint_hash)
            && self.points.as_mut().is_some_and(|points| points.load_near_points(site, near.get_reach_m()));
        if !needs_grades && !may_cover_points {
            return Ok(());
        }
        let (mut matches, mut grades) = (std::mem::take(&mut self.matches), std::mem::take(&mut self.grades));
        // This saves most entries a logarithm, and most buckets the tests of their older entries.
        let may_be_essential = |captured_at| importance_term + self.compute_time_term(captured_at) >= min_precedence;
        let mut loaded = *near;
        if needs_grades {
            let is_needed = |captured_at| sums_values || may_be_essential(captured_at);
            loaded = reader.load_recent_grades(near, is_needed, &mut grades)?;
        }
        let loaded = if may_cover_points { near } else { &loaded };
        reader.load_matches_by_status(loaded, |status| self.layer.contains(self.kind, status), &mut matches)?;
        for entry in matches.iter().take_while(|_| needs_grades) {
            let Some(&grade) = grades.get((entry.index - near.first_index) as usize) else { break };
            if sums_values && grade.captured_at <= now {
                self.add_uncovering_value(reader, near, *entry, grade)?;
            }
            if grade.captured_at <= now && importance_term + self.compute_time_term(grade.captured_at) >= min_precedence
            {
                self.add_to_front(reader, near, (bucket_index, entry.index), (entry.extent, grade), thresholds)?;
            }
        }
        if may_cover_points {
            self.cover_points(reader, near, bucket_index, &matches)?;
        }
        (self.matches, self.grades) = (matches, grades);
        self.limit_front();
        Ok(())
    }

    fn find_slots<R: RunReader + ?Sized>(
        &self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        (extent, grade): (EntryExtent, EntryGrade),
        outline: Option<&Outline>,
    ) -> Slots {
        if !near.site.is_wide {
            return Slots::Ring(grade.cell_bits);
        }
        let (cells, area) = (reader.compute_wide_cells(extent, outline), self.run_query.area);
        if cells.overlaps(area.region()) {
            Slots::Region(cells)
        } else {
            Slots::Outside(Cell::from_position(extent.position, area.resolution()))
        }
    }

    fn add_uncovering_value<R: RunReader + ?Sized>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        Match { index, extent }: Match,
        grade: EntryGrade,
    ) -> Result<(), R::Error> {
        let covers_region = if near.site.is_wide {
            near.site.covers_region(extent, near.bucket.has_outlines) || {
                let outline = reader.read_outline(near, index)?;
                self.find_slots(reader, near, (extent, grade), outline.as_ref()).covers_region(near.site)
            }
        } else {
            grade.cell_bits & near.site.region_bits != 0
        };
        if !covers_region && !reader.is_unconfirmed(near, index)? {
            let value = compute_cell_value(self.kind, grade.importance, grade.captured_at, self.run_query.now);
            self.uncovering_value += value;
            self.max_value = self.max_value.max(value);
        }
        Ok(())
    }

    /// The entry is not the most valuable in a slot if its precedence is below the first of `thresholds`, and is hidden if
    /// it is below the second.
    fn add_to_front<R: RunReader + ?Sized>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket<'a>,
        key: EntryKey,
        (extent, grade): (EntryExtent, EntryGrade),
        thresholds: [f64; 2],
    ) -> Result<(), R::Error> {
        let (site, bucket, captured_at) = (near.site, &near.bucket, grade.captured_at);
        let precedence = self.compute_importance_term(grade.importance) + self.compute_time_term(captured_at);
        let may_be_maximum = precedence >= thresholds[0]
            && if site.is_wide {
                self.slots.may_be_maximum(near, extent, precedence)
            } else {
                self.slots.is_maximum(site, &Slots::Ring(grade.cell_bits), precedence)
            };
        let radius_m = extent.get_radius_m() + bucket.get_margin_m();
        let may_be_visible = |visibility: &mut Option<Visibility>| {
            let is_visible =
                |it: &mut Visibility| !it.is_hidden(site, extent, radius_m, bucket.footprint_hash, precedence);
            precedence >= thresholds[1] && visibility.as_mut().is_some_and(is_visible)
        };
        if !may_be_maximum && !may_be_visible(&mut self.visibility) {
            return Ok(());
        }
        let needs_outline = site.is_wide || self.visibility.is_some();
        let outline = if needs_outline { reader.read_outline(near, key.1)? } else { None };
        let slots = self.find_slots(reader, near, (extent, grade), outline.as_ref());
        let is_maximum = may_be_maximum && (!site.is_wide || self.slots.is_maximum(site, &slots, precedence));
        if may_be_maximum && !is_maximum && !may_be_visible(&mut self.visibility) {
            return Ok(());
        }
        let (is_unconfirmed, is_correction) = (reader.is_unconfirmed(near, key.1)?, bucket.has_corrections);
        let mut entry = Front { key, site, precedence, captured_at, slots, scan: None, is_unconfirmed, is_correction };
        if let Some(visibility) = &mut self.visibility {
            // A disc with more than a few equals in its run has a uniform bucket.
            let is_known = bucket.footprint_hash != 0 || outline.is_none();
            let hash = if is_known { bucket.footprint_hash } else { hash_footprint(extent, outline.as_ref()) };
            let is_repeat = visibility.is_repeat(hash, precedence);
            let scan = entry.scan.insert(ScanFootprint { extent, radius_m, outline, hash });
            let overflow = self.overflow.as_mut().filter(|overflow| precedence < overflow.min_retained_precedence);
            if let Some(overflow) = overflow.filter(|_| !is_maximum && !is_repeat) {
                overflow.add_scan(&entry, &mut self.certain_keys);
                return Ok(());
            }
            if !is_repeat && !is_unconfirmed {
                visibility.draw_scan(site, scan, precedence);
            } else if is_repeat && !is_maximum {
                return Ok(());
            }
        }
        if !is_unconfirmed {
            self.slots.raise_slots(site, &entry.slots, precedence);
            let value = compute_cell_value(self.kind, grade.importance, captured_at, self.run_query.now);
            self.max_value = self.max_value.max(value);
        }
        // An unconfirmed scan competes for its own membership.
        if !is_unconfirmed || entry.scan.is_some() {
            self.front.push(entry);
        }
        Ok(())
    }

    fn cover_points<R: RunReader + ?Sized>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        bucket_index: u32,
        matches: &[Match],
    ) -> Result<(), R::Error> {
        let Some(points) = &mut self.points else { return Ok(()) };
        for Match { index, extent } in matches {
            let disc = (extent.position, extent.get_radius_m() + near.bucket.get_margin_m());
            if !points.may_cover_point(near.site, disc) || reader.is_unconfirmed(near, *index)? {
                continue;
            }
            let shape = reader.read_outline(near, *index)?.as_ref().map(Outline::to_shape);
            if points.cover_points(near.site, disc, shape.as_ref()) {
                self.certain_keys.push((bucket_index, *index));
            }
            if near.bucket.footprint_hash != 0 {
                self.marked_hashes.insert(near.bucket.footprint_hash);
                break;
            }
        }
        Ok(())
    }

    /// Drops the entries of the front that later ones have made dispensable.
    fn filter_front(&mut self) {
        let Self { front, slots, visibility, .. } = self;
        visibility.iter_mut().for_each(Visibility::expect_any_precedence);
        front.retain(|Front { site, precedence, slots: own_slots, scan, .. }| {
            let is_visible = |(visibility, scan): (&mut Visibility, &ScanFootprint)| {
                !visibility.is_hidden(site, scan.extent, scan.radius_m, scan.hash, *precedence)
            };
            slots.is_maximum(site, own_slots, *precedence)
                || visibility.as_mut().zip(scan.as_ref()).is_some_and(is_visible)
        });
    }

    /// Call it after [`Self::filter_front`].
    fn into_keys(self) -> EssentialKeys {
        let mut keys = self.certain_keys;
        keys.extend(self.front.iter().map(|entry| entry.key));
        let covered_positions = self.points.map(|points| points.list_covered_positions()).unwrap_or_default();
        let mut essential =
            EssentialKeys { keys, covered_positions, uncovering_value: self.uncovering_value, ..Default::default() };
        self.overflow
            .into_iter()
            .chain(self.merged_overflows)
            .for_each(|overflow| overflow.complete_keys(&mut essential));
        essential
    }
}
