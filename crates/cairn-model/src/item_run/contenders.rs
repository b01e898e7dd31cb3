//! The entries that could change a ranking of the selected ones.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashSet;

use super::buckets::{BucketReader, Match, NearBucket, RunReader};
use super::essentials::EntryKey;
use super::{EntryGrade, EntryIdentity, compute_cell_value};
use crate::Timestamp;
use crate::footprint::Footprint;
use crate::grid::Cell;
use crate::ranking::{Contender, CorrectionStatus, Membership, Steps};
use crate::value::{GainRule, Kind, KindId};

/// Orders entries by their own values. The bits of floats that are not negative have their order.
type Priority = (u64, Timestamp);

fn get_priority(contender: &Contender) -> Priority {
    (contender.get_own_value().to_bits(), contender.captured_at)
}

/// Returns that of an entry which is neither dated in the future nor a maximum among the scans.
pub fn get_membership(kind: Option<&Kind>, is_correction: bool, status: CorrectionStatus) -> Membership {
    match (kind, status) {
        (_, CorrectionStatus::Superseded) => Membership::Superseded,
        (Some(kind), _) if kind.is_distinct || is_correction => Membership::Required,
        (Some(_), CorrectionStatus::Corrected) => Membership::Required,
        _ => Membership::Redundant,
    }
}

/// The most valuable contenders among some buckets.
pub struct ContenderKeys(pub BinaryHeap<Reverse<(Priority, EntryKey)>>);

/// The upper bounds over some buckets.
#[derive(Clone, Copy, Default)]
pub struct BucketBounds {
    importance: f32,
    slot_count: u32,
}

impl BucketBounds {
    pub const CLASS_COUNT: usize = 4;

    /// A few wide or linked entries would otherwise weaken the bounds of all.
    pub fn get_class(near: &NearBucket) -> usize {
        usize::from(near.bucket.has_corrections || near.bucket.has_predecessors) | usize::from(near.site.is_wide) << 1
    }

    pub fn has_links(class: usize) -> bool {
        class & 1 != 0
    }

    pub fn is_empty(&self) -> bool {
        self.slot_count == 0
    }

    pub fn add_bucket(&mut self, near: &NearBucket) {
        self.merge(Self { importance: near.bucket.max_importance, slot_count: get_max_slot_count(near) });
    }

    pub fn merge(&mut self, other: Self) {
        (self.importance, self.slot_count) =
            (self.importance.max(other.importance), self.slot_count.max(other.slot_count));
    }
}

fn get_max_slot_count(near: &NearBucket) -> u32 {
    if near.site.is_wide {
        return near.site.get_near_cells(near.get_reach_m()).len().max(1) as u32;
    }
    let slot_bits = near.bucket.cell_bits & near.site.region_bits | near.site.own_bit;
    slot_bits.count_ones().min(near.bucket.max_cell_count.into())
}

pub struct ContenderSearch<'a> {
    pub steps: &'a Steps,
    pub selected_keys: &'a FxHashSet<EntryKey>,
    pub kind: Option<KindId>,
    pub definition: Option<&'a Kind>,
    pub now: Timestamp,
    pub max_count: usize,
}

impl ContenderSearch<'_> {
    fn compute_value(&self, importance: f32, captured_at: Timestamp) -> f64 {
        self.definition.map_or(0.0, |kind| compute_cell_value(kind, importance, captured_at, self.now))
    }

    /// Returns a contender that can do whatever an entry of `class` within these bounds can.
    fn build_bound(&self, class: usize, bounds: BucketBounds, captured_at: Timestamp) -> Contender {
        let is_required = BucketBounds::has_links(class) || self.definition.is_some_and(|kind| kind.is_distinct);
        Contender {
            kind: self.kind,
            membership: if is_required { Membership::Required } else { Membership::Redundant },
            gain_rule: if is_required { GainRule::DISTINCT } else { GainRule::REDUNDANT },
            cell_value: self.compute_value(bounds.importance, captured_at),
            slot_count: bounds.slot_count,
            captured_at,
            size_bytes: 0,
            source: None,
            is_unconfirmed: false,
        }
    }

    fn may_matter_anywhere(&self, bound: &Contender) -> bool {
        self.steps.may_change_ranking_anywhere(bound) || self.steps.may_change_repeats(bound, None)
    }

    /// Returns a time before which no entry of `class` is a contender.
    pub fn find_earliest_time(&self, class: usize, bounds: BucketBounds) -> Timestamp {
        if bounds.is_empty() {
            return Timestamp::MAX;
        }
        // Each age is a quarter more than the previous one.
        let ages_ms = std::iter::successors(Some(1000_i64), |age_ms| age_ms.checked_add(age_ms / 4));
        let mut times = ages_ms.map(|age_ms| self.now.saturating_sub(age_ms));
        times.find(|time| !self.may_matter_anywhere(&self.build_bound(class, bounds, *time))).unwrap_or(Timestamp::MIN)
    }

    /// Returns the most valuable `max_count` contenders of `buckets` that are not selected. `earliest_times` is by class.
    pub fn find_keys<'b, R: RunReader + ?Sized>(
        &self,
        reader: &mut BucketReader<R>,
        buckets: impl Iterator<Item = (usize, &'b NearBucket<'b>)>,
        earliest_times: [Timestamp; BucketBounds::CLASS_COUNT],
    ) -> Result<ContenderKeys, R::Error> {
        let mut best = BinaryHeap::<Reverse<(Priority, EntryKey)>>::new();
        let has_room = |best: &BinaryHeap<Reverse<(Priority, EntryKey)>>, contender: &Contender| {
            best.len() < self.max_count || best.peek().is_some_and(|least| get_priority(contender) > least.0.0)
        };
        let (mut matches, mut grades, mut cells) = (Vec::new(), Vec::new(), Vec::new());
        for (bucket_index, near) in buckets {
            let (bucket, site, class) = (&near.bucket, near.site, BucketBounds::get_class(near));
            // Most buckets end here, without their values.
            if bucket.newest_at < earliest_times[class] {
                continue;
            }
            let own_bounds = BucketBounds { importance: bucket.max_importance, slot_count: get_max_slot_count(near) };
            let (size_bytes, source) = (bucket.min_size_bytes, bucket.get_sole_source());
            let bound = Contender { size_bytes, source, ..self.build_bound(class, own_bounds, bucket.newest_at) };
            let may_change_ranking = || {
                let slot_bits = bucket.cell_bits & site.region_bits | site.own_bit;
                site.is_wide || self.steps.may_change_ranking(&bound, site.rings.iter_cells(slot_bits))
            };
            if !has_room(&best, &bound)
                || !self.may_matter_anywhere(&bound)
                || !(self.steps.may_change_repeats(&bound, None) || may_change_ranking())
            {
                continue;
            }
            let recent = reader.load_recent_grades(near, |time| time >= earliest_times[class], &mut grades)?;
            reader.load_matches(&recent, &mut matches)?;
            for entry in &matches {
                let (key, grade) =
                    ((bucket_index as u32, entry.index), grades[(entry.index - near.first_index) as usize]);
                let Some(mut contender) = self.describe_entry(reader, near, (*entry, grade), bound)? else { continue };
                if !has_room(&best, &contender)
                    || !self.may_matter_anywhere(&contender)
                    || self.selected_keys.contains(&key)
                {
                    continue;
                }
                contender.slot_count = load_slot_cells(reader, near, (*entry, grade), &mut cells)?;
                if has_room(&best, &contender) && self.test_entry(reader, near, *entry, contender, &cells)? {
                    best.push(Reverse((get_priority(&contender), key)));
                    if best.len() > self.max_count {
                        best.pop();
                    }
                }
            }
        }
        Ok(ContenderKeys(best))
    }

    /// Narrows the `bound` of its bucket to one entry, apart from its slots. Returns `None` if a listed item replaces it.
    fn describe_entry<R: RunReader + ?Sized>(
        &self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        (Match { index, extent }, grade): (Match, EntryGrade),
        bound: Contender,
    ) -> Result<Option<Contender>, R::Error> {
        let (status, captured_at) = (reader.find_status(near, index)?, grade.captured_at);
        if status == CorrectionStatus::Superseded
            && self.steps.is_replaced(reader.read_record::<EntryIdentity>(near, index)?.id_prefix, captured_at)
        {
            return Ok(None);
        }
        let (is_correction, is_distinct) =
            (near.bucket.has_corrections, self.definition.is_some_and(|it| it.is_distinct));
        let has_value =
            status == CorrectionStatus::Uncorrected || (is_distinct && status == CorrectionStatus::Corrected);
        Ok(Some(Contender {
            membership: get_membership(self.definition, is_correction, status),
            gain_rule: if is_distinct || is_correction { GainRule::DISTINCT } else { GainRule::REDUNDANT },
            cell_value: if has_value { self.compute_value(grade.importance, captured_at) } else { 0.0 },
            captured_at,
            size_bytes: extent.size_bytes,
            ..bound
        }))
    }

    /// Each further column is read only if the entry passes without it. `cells` include those of its slots.
    fn test_entry<R: RunReader + ?Sized>(
        &self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        Match { index, extent }: Match,
        contender: Contender,
        cells: &[Cell],
    ) -> Result<bool, R::Error> {
        if self.steps.may_change_ranking(&contender, cells.iter().copied()) {
            let source = Some(reader.read_record::<EntryIdentity>(near, index)?.alias.stream.source());
            let is_unconfirmed = reader.is_unconfirmed(near, index)?;
            if self.steps.may_change_ranking(&Contender { source, is_unconfirmed, ..contender }, cells.iter().copied())
            {
                return Ok(true);
            }
        }
        if !self.steps.may_change_repeats(&contender, None) {
            return Ok(false);
        }
        let outline = reader.read_outline(near, index)?;
        let footprint =
            Footprint { position: extent.position, radius_m: extent.get_radius_m(), outline: outline.as_ref() };
        Ok(self.steps.may_change_repeats(&contender, Some(footprint)) && !reader.is_unconfirmed(near, index)?)
    }
}

/// Replaces `cells` with those of the entry's slots, or for a wide disc with a few more. Returns their number.
fn load_slot_cells<R: RunReader + ?Sized>(
    reader: &mut BucketReader<R>,
    near: &NearBucket,
    (Match { index, extent }, grade): (Match, EntryGrade),
    cells: &mut Vec<Cell>,
) -> Result<u32, R::Error> {
    let (site, area) = (near.site, reader.run_query.area);
    cells.clear();
    if !site.is_wide {
        cells.extend(site.rings.iter_cells(site.get_slot_bits(grade.cell_bits)));
    } else if let Some(outline) = reader.read_outline(near, index)? {
        let covered = reader.compute_wide_cells(extent, Some(&outline));
        cells.extend(covered.iter().filter(|cell| area.region().contains(*cell)));
    } else {
        let may_cover = site.build_disc_test(extent, site.tolerance_m);
        cells.extend(site.get_near_cells(near.get_reach_m()).iter().filter(|it| may_cover(it)).map(|it| it.cell));
    }
    let is_exact = near.bucket.has_outlines && !cells.is_empty();
    if site.is_wide && !is_exact && !site.covers_region(extent, near.bucket.has_outlines) {
        cells.push(Cell::from_position(extent.position, area.resolution()));
    }
    Ok(cells.len() as u32)
}
