//! The entries that could change a ranking of the selected ones.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashSet;

use super::buckets::{BucketReader, Match, NearBucket, RunReader};
use super::essentials::EntryKey;
use super::{EntryGrade, EntryIdentity, compute_cell_value};
use crate::Timestamp;
use crate::footprint::Footprint;
use crate::ranking::{Contender, Steps};
use crate::value::KindId;

/// Orders entries by their own values. The bits of floats that are not negative have their order.
type Priority = (u64, Timestamp);

fn get_priority(contender: &Contender) -> Priority {
    (contender.get_own_value().to_bits(), contender.captured_at)
}

pub struct ContenderSearch<'a> {
    pub steps: &'a Steps,
    pub selected_keys: &'a FxHashSet<EntryKey>,
    pub now: Timestamp,
    pub max_count: usize,
}

impl ContenderSearch<'_> {
    /// Returns the most valuable `max_count` contenders of `buckets` that are not selected.
    pub fn find_keys<R: RunReader>(
        &self,
        reader: &mut BucketReader<R>,
        buckets: &[NearBucket],
    ) -> Result<Vec<EntryKey>, R::Error> {
        let mut best = BinaryHeap::<Reverse<(Priority, EntryKey)>>::new();
        let (mut matches, mut grades) = (Vec::new(), Vec::new());
        let earliest_at = buckets.first().map_or(0, |near| self.find_earliest_time(reader, near.kind, buckets));
        for (near, bucket_index) in buckets.iter().zip(0..) {
            let (bucket, site) = (&near.bucket, reader.sites.get_site(near.site_index));
            let kind = reader.fleet.model.get_kind(near.kind);
            let compute_value = |importance, captured_at| {
                kind.map_or(0.0, |kind| compute_cell_value(kind, importance, captured_at, self.now))
            };
            let has_room = |best: &BinaryHeap<Reverse<(Priority, EntryKey)>>, contender: &Contender| {
                best.len() < self.max_count || best.peek().is_some_and(|least| get_priority(contender) > least.0.0)
            };
            // Most buckets end here, without their values.
            if bucket.newest_at < earliest_at {
                continue;
            }
            let slot_bits = bucket.cell_bits & site.region_bits | site.own_bit;
            let bound = Contender {
                kind: near.kind,
                cell_value: compute_value(bucket.max_importance, bucket.newest_at),
                slot_count: slot_bits.count_ones().min(bucket.max_cell_count.into()),
                captured_at: bucket.newest_at,
                size_bytes: bucket.min_size_bytes,
                source: bucket.get_sole_source(),
                is_unconfirmed: false,
            };
            let may_change_ranking = self.steps.may_change_ranking(&bound, site.rings.iter_cells(slot_bits));
            if !has_room(&best, &bound) || !(may_change_ranking || self.steps.may_change_repeats(&bound, None)) {
                continue;
            }
            reader.load_matches(near, &mut matches)?;
            reader.load_grades(near, &mut grades)?;
            for entry in &matches {
                let (key, grade) = ((bucket_index, entry.index), grades[(entry.index - near.first_index) as usize]);
                if grade.captured_at < earliest_at {
                    break;
                }
                let contender = Contender {
                    cell_value: compute_value(grade.importance, grade.captured_at),
                    slot_count: reader.sites.get_site(near.site_index).get_slot_bits(grade.cell_bits).count_ones(),
                    captured_at: grade.captured_at,
                    size_bytes: entry.extent.size_bytes,
                    ..bound
                };
                if has_room(&best, &contender) && self.test_entry(reader, near, key, (*entry, grade), contender)? {
                    best.push(Reverse((get_priority(&contender), key)));
                    if best.len() > self.max_count {
                        best.pop();
                    }
                }
            }
        }
        Ok(best.into_iter().map(|Reverse((_, key))| key).collect())
    }

    /// Returns a time before which no entry of `buckets`, which are of `kind`, is a contender.
    fn find_earliest_time<R>(
        &self,
        reader: &BucketReader<R>,
        kind: Option<KindId>,
        buckets: &[NearBucket],
    ) -> Timestamp {
        let Some(definition) = reader.fleet.model.get_kind(kind) else { return Timestamp::MIN };
        let buckets = buckets.iter().map(|near| &near.bucket);
        let (importance, slot_count) = buckets.fold((0.0, 0), |(importance, count), bucket| {
            (bucket.max_importance.max(importance), bucket.max_cell_count.max(count))
        });
        let may_matter = |captured_at| {
            let cell_value = compute_cell_value(definition, importance, captured_at, self.now);
            let slot_count = slot_count.into();
            let bound = Contender {
                kind,
                cell_value,
                slot_count,
                captured_at,
                size_bytes: 0,
                source: None,
                is_unconfirmed: false,
            };
            self.steps.may_change_ranking_anywhere(&bound) || self.steps.may_change_repeats(&bound, None)
        };
        // Each age is a quarter more than the previous one.
        let ages_ms = std::iter::successors(Some(1000_i64), |age_ms| age_ms.checked_add(age_ms / 4));
        let mut times = ages_ms.map(|age_ms| self.now.saturating_sub(age_ms));
        times.find(|captured_at| !may_matter(*captured_at)).unwrap_or(Timestamp::MIN)
    }

    /// Each further column is read only if the entry passes without it.
    fn test_entry<R: RunReader>(
        &self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        key: EntryKey,
        (Match { index, extent }, grade): (Match, EntryGrade),
        contender: Contender,
    ) -> Result<bool, R::Error> {
        let may_change_ranking = |reader: &BucketReader<R>, contender: &Contender| {
            let site = reader.sites.get_site(near.site_index);
            self.steps.may_change_ranking(contender, site.rings.iter_cells(site.get_slot_bits(grade.cell_bits)))
        };
        if may_change_ranking(reader, &contender) && !self.selected_keys.contains(&key) {
            let source = Some(reader.read_record::<EntryIdentity>(near, index)?.alias.stream.source());
            let is_unconfirmed = reader.is_unconfirmed(near, index)?;
            if may_change_ranking(reader, &Contender { source, is_unconfirmed, ..contender }) {
                return Ok(true);
            }
        }
        if !self.steps.may_change_repeats(&contender, None) || self.selected_keys.contains(&key) {
            return Ok(false);
        }
        let outline = reader.read_outline(near, index)?;
        let footprint =
            Footprint { position: extent.position, radius_m: extent.get_radius_m(), outline: outline.as_ref() };
        Ok(self.steps.may_change_repeats(&contender, Some(footprint)) && !reader.is_unconfirmed(near, index)?)
    }
}
