//! The entries of one kind on which an answer's coverage and the membership of its scans depend.
//!
//! Those are the most valuable entry of each slot, the newest and the oldest, the scans that may be visible, and for a distinct
//! kind those whose boundaries pass through a sample point. An entry that was captured after the node's time is
//! essential too. Neither it nor an unconfirmed entry makes another dispensable.

use rustc_hash::{FxHashMap, FxHashSet};

use super::buckets::{BucketReader, Match, NearBucket, RunReader};
use super::depth_map::DepthMap;
use super::sample_points::UncoveredPoints;
use super::sites::{Site, Sites};
use super::{EntryExtent, EntryGrade, compute_cell_value, hash_footprint};
use crate::Timestamp;
use crate::footprint::Outline;
use crate::grid::Position;
use crate::ranking::OmittedAmount;
use crate::value::Kind;

/// A bucket adds nothing to a sum of values if its own is below this share of the most valuable entry's.
const NEGLIGIBLE_SHARE: f64 = 1e-10;

/// The index of a bucket among those that the pruner keeps, and the index of one of its entries in the run.
pub type EntryKey = (u32, u32);

/// An entry that was the most valuable in a slot, or visible, when it was read.
struct Front {
    key: EntryKey,
    site_index: u32,
    precedence: f64,
    slot_bits: u64,
    /// For a scan: a disc that contains its footprint, and the hash of that.
    footprint: Option<(Position, f64, u64)>,
}

/// A result of [`DepthMap::find_min_depth`] for a site. It stays a lower bound, because depths only grow.
#[derive(Clone, Copy)]
struct SiteDepth {
    reach_m: f64,
    min_depth: f64,
}

/// The state for a kind that is not distinct.
struct Visibility<'a> {
    /// Its precedences count from `base_precedence`, so that they fit single precision.
    depth_map: DepthMap<'a>,
    base_precedence: f64,
    by_site: Vec<Option<SiteDepth>>,
    /// The highest precedence of each footprint in the depth map, which hides its equals up to their boundary.
    by_footprint: FxHashMap<u64, f64>,
}

impl Visibility<'_> {
    fn is_disc_hidden(&mut self, site: &Site, position: Position, radius_m: f64, precedence: f64) -> bool {
        let map = (&site.map, site.tolerance_m);
        self.depth_map.is_disc_hidden(map, position, radius_m, precedence - self.base_precedence)
    }

    fn get_footprint_precedence(&self, hash: u64) -> f64 {
        self.by_footprint.get(&hash).copied().unwrap_or(f64::NEG_INFINITY)
    }

    /// Returns a precedence below which every entry of `near` is hidden. `max_precedence` is at least theirs.
    fn find_threshold(&mut self, site: &Site, near: &NearBucket, reach_m: f64, max_precedence: f64) -> f64 {
        self.depth_map.expect_precedence(max_precedence - self.base_precedence);
        let footprint_precedence = self.get_footprint_precedence(near.bucket.footprint_hash);
        if self.by_site.len() <= near.site_index as usize {
            self.by_site.resize(near.site_index as usize + 1, None);
        }
        let cached = &mut self.by_site[near.site_index as usize];
        let is_sufficient = |depth: &SiteDepth| depth.reach_m >= reach_m && depth.min_depth > max_precedence;
        if max_precedence >= footprint_precedence && !cached.as_ref().is_some_and(is_sufficient) {
            // The next buckets of the site have slightly larger footprints.
            let reach_m = (reach_m + 5.0).max(cached.map_or(0.0, |depth| depth.reach_m.min(1.1 * reach_m)));
            let (map, max_depth) = ((&site.map, site.tolerance_m), max_precedence - self.base_precedence);
            let min_depth = self.depth_map.find_min_depth(map, (site.centre, reach_m), max_depth);
            *cached = Some(SiteDepth { reach_m, min_depth: min_depth + self.base_precedence });
        }
        let depth = cached.filter(|depth| depth.reach_m >= reach_m);
        depth.map_or(f64::NEG_INFINITY, |depth| depth.min_depth).max(footprint_precedence)
    }
}

/// The state for a distinct kind.
struct Share<'a> {
    points: UncoveredPoints<'a>,
    /// The footprints of uniform buckets whose points are marked.
    marked_hashes: FxHashSet<u64>,
}

pub struct Essentials<'a> {
    kind: &'a Kind,
    now: Timestamp,
    /// By the number of a cell.
    slot_precedences: Vec<f64>,
    front: Vec<Front>,
    /// The entries that are essential whatever follows.
    certain_keys: Vec<EntryKey>,
    newest: Option<(Timestamp, EntryKey)>,
    oldest: Option<(Timestamp, EntryKey)>,
    visibility: Option<Visibility<'a>>,
    share: Option<Share<'a>>,
    max_value: f64,
    /// Of all matches.
    pub amount: OmittedAmount,
    matches: Vec<Match>,
    grades: Vec<EntryGrade>,
}

/// Returns what a confirmed entry of `kind` adds to [`OmittedAmount::uncovering_value`].
pub fn compute_uncovering_value(kind: &Kind, site: &Site, grade: EntryGrade, now: Timestamp) -> f64 {
    let is_counted = kind.is_distinct && grade.cell_bits & site.region_bits == 0 && grade.captured_at <= now;
    if is_counted { compute_cell_value(kind, grade.importance, grade.captured_at, now) } else { 0.0 }
}

impl<'a> Essentials<'a> {
    pub fn for_distinct_kind(kind: &'a Kind, now: Timestamp, sample_positions: &'a [Position]) -> Self {
        let share = Share { points: UncoveredPoints::new(sample_positions), marked_hashes: FxHashSet::default() };
        Self { share: Some(share), ..Self::new(kind, now) }
    }

    pub fn for_scans(kind: &'a Kind, now: Timestamp, depth_map: DepthMap<'a>) -> Self {
        let base_precedence = kind.compute_precedence(1.0, now);
        let visibility =
            Visibility { depth_map, base_precedence, by_site: Vec::new(), by_footprint: Default::default() };
        Self { visibility: Some(visibility), ..Self::new(kind, now) }
    }

    fn new(kind: &'a Kind, now: Timestamp) -> Self {
        Self {
            kind,
            now,
            slot_precedences: Vec::new(),
            front: Vec::new(),
            certain_keys: Vec::new(),
            newest: None,
            oldest: None,
            visibility: None,
            share: None,
            max_value: 0.0,
            amount: OmittedAmount::default(),
            matches: Vec::new(),
            grades: Vec::new(),
        }
    }

    /// Outside the region, only a scan's slot matters, because it decides the scan's membership.
    fn get_slot_bits(&self, site: &Site, cell_bits: u64) -> u64 {
        if self.kind.is_distinct { cell_bits & site.region_bits } else { site.get_slot_bits(cell_bits) }
    }

    fn find_min_precedence(&self, site: &Site, slot_bits: u64) -> f64 {
        let precedences = site.iter_cell_numbers(slot_bits).map(|number| self.slot_precedences[number]);
        precedences.fold(f64::INFINITY, |min, precedence| if precedence < min { precedence } else { min })
    }

    /// Counts the matches of `near`, and reads those that may be essential. Returns whether it has any match. Buckets are
    /// cheapest newest first.
    pub fn add_bucket<R: RunReader>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        bucket_index: u32,
    ) -> Result<bool, R::Error> {
        let (bucket, mut matches) = (&near.bucket, std::mem::take(&mut self.matches));
        let mut is_loaded = !reader.matches_all(near);
        if is_loaded {
            reader.load_matches(near, &mut matches)?;
            if matches.is_empty() {
                self.matches = matches;
                return Ok(false);
            }
            self.amount.item_count += matches.len();
            self.amount.size_bytes += matches.iter().map(|entry| u64::from(entry.extent.size_bytes)).sum::<u64>();
        } else {
            self.amount.item_count += bucket.entry_count as usize;
            self.amount.size_bytes += bucket.size_bytes;
        }
        self.slot_precedences.resize(reader.sites.count_cell_numbers(), f64::NEG_INFINITY);

        let (site, reach_m) = (reader.sites.get_site(near.site_index), bucket.get_reach_m(reader.area.resolution()));
        let max_precedence = self.kind.compute_precedence(bucket.max_importance.into(), bucket.newest_at);
        let slot_bits = self.get_slot_bits(site, bucket.cell_bits) | self.get_slot_bits(site, site.own_bit);
        let mut thresholds = [self.find_min_precedence(site, slot_bits), f64::INFINITY];
        if let Some(visibility) = self.visibility.as_mut().filter(|_| !bucket.is_occluded) {
            thresholds[1] = visibility.find_threshold(site, near, reach_m, max_precedence);
        }
        let sums_values = self.kind.is_distinct && site.own_bit & site.region_bits == 0 && {
            let max_value = compute_cell_value(self.kind, bucket.max_importance, bucket.newest_at, self.now);
            max_value * f64::from(bucket.entry_count) >= NEGLIGIBLE_SHARE * self.max_value
        };
        if sums_values
            || max_precedence >= thresholds[0].min(thresholds[1])
            || bucket.newest_at > self.now
            || self.extends_period(bucket.newest_at)
            || self.extends_period(bucket.oldest_at)
        {
            if !std::mem::replace(&mut is_loaded, true) {
                reader.load_matches(near, &mut matches)?;
            }
            let mut grades = std::mem::take(&mut self.grades);
            reader.load_grades(near, &mut grades)?;
            // It saves most entries a logarithm.
            let importance_term = self.kind.compute_precedence(bucket.max_importance.into(), 0);
            for entry in &matches {
                let (key, grade) = ((bucket_index, entry.index), grades[(entry.index - near.first_index) as usize]);
                self.add_time_and_value(reader, near, key, grade, sums_values)?;
                let max_precedence = importance_term + self.kind.compute_precedence(1.0, grade.captured_at);
                if grade.captured_at <= self.now && max_precedence >= thresholds[0].min(thresholds[1]) {
                    self.add_to_front(reader, near, key, (entry.extent, grade), thresholds)?;
                }
            }
            self.grades = grades;
        }
        let site = reader.sites.get_site(near.site_index);
        if let Some(share) = &mut self.share
            && bucket.max_radius_mm > 0
            && share.points.load_near_points(site, near.site_index, reach_m)
            && !share.marked_hashes.contains(&bucket.footprint_hash)
        {
            if !is_loaded {
                reader.load_matches(near, &mut matches)?;
            }
            self.cover_points(reader, near, bucket_index, &matches)?;
        }
        self.matches = matches;
        Ok(true)
    }

    fn extends_period(&self, captured_at: Timestamp) -> bool {
        let times = self.oldest.zip(self.newest);
        times.is_none_or(|((oldest_at, _), (newest_at, _))| captured_at < oldest_at || captured_at > newest_at)
    }

    fn add_time_and_value<R: RunReader>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        key: EntryKey,
        grade: EntryGrade,
        sums_values: bool,
    ) -> Result<(), R::Error> {
        let captured_at = grade.captured_at;
        if captured_at > self.now {
            self.certain_keys.push(key);
            return Ok(());
        }
        let site = reader.sites.get_site(near.site_index);
        let value = if sums_values { compute_uncovering_value(self.kind, site, grade, self.now) } else { 0.0 };
        if (value > 0.0 || self.extends_period(captured_at)) && !reader.is_unconfirmed(near, key.1)? {
            self.amount.uncovering_value += value;
            self.max_value = self.max_value.max(value);
            self.newest = self.newest.max(Some((captured_at, key)));
            self.oldest = Some(self.oldest.map_or((captured_at, key), |oldest| oldest.min((captured_at, key))));
        }
        Ok(())
    }

    /// The entry is not the most valuable in a slot if its precedence is below the first of `thresholds`, and is hidden if
    /// it is below the second.
    fn add_to_front<R: RunReader>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        key: EntryKey,
        (extent, grade): (EntryExtent, EntryGrade),
        thresholds: [f64; 2],
    ) -> Result<(), R::Error> {
        let site = reader.sites.get_site(near.site_index);
        let precedence = self.kind.compute_precedence(grade.importance.into(), grade.captured_at);
        let slot_bits = self.get_slot_bits(site, grade.cell_bits);
        let is_maximum = precedence >= thresholds[0] && precedence >= self.find_min_precedence(site, slot_bits);
        let (position, radius_m) = (extent.position, extent.get_radius_m() + near.bucket.get_margin_m());
        let may_be_visible = |visibility: &mut Visibility| {
            precedence >= thresholds[1]
                && precedence >= visibility.get_footprint_precedence(near.bucket.footprint_hash)
                && !visibility.is_disc_hidden(site, position, radius_m, precedence)
        };
        if !is_maximum && !self.visibility.as_mut().is_some_and(may_be_visible) {
            return Ok(());
        }
        let is_unconfirmed = reader.is_unconfirmed(near, key.1)?;
        let mut footprint = None;
        if let Some(visibility) = &mut self.visibility {
            let outline = reader.read_outline(near, key.1)?;
            let (site, hash) = (reader.sites.get_site(near.site_index), hash_footprint(extent, outline.as_ref()));
            let is_repeat = precedence < visibility.get_footprint_precedence(hash);
            if is_repeat && !is_maximum {
                return Ok(());
            }
            if !is_repeat && !is_unconfirmed {
                let (depth_map, depth) = (&mut visibility.depth_map, precedence - visibility.base_precedence);
                match outline {
                    Some(outline) => depth_map.draw_shape(&outline.to_shape(), position, radius_m, depth),
                    None => depth_map.draw_disc((&site.map, site.tolerance_m), position, radius_m, depth),
                }
                visibility.by_footprint.insert(hash, precedence);
            }
            footprint = Some((position, radius_m, hash));
        }
        if !is_unconfirmed {
            for number in reader.sites.get_site(near.site_index).iter_cell_numbers(slot_bits) {
                self.slot_precedences[number] = self.slot_precedences[number].max(precedence);
            }
            let value = compute_cell_value(self.kind, grade.importance, grade.captured_at, self.now);
            self.max_value = self.max_value.max(value);
        }
        // An unconfirmed scan competes for its own membership.
        if !is_unconfirmed || footprint.is_some() {
            self.front.push(Front { key, site_index: near.site_index, precedence, slot_bits, footprint });
        }
        Ok(())
    }

    fn cover_points<R: RunReader>(
        &mut self,
        reader: &mut BucketReader<R>,
        near: &NearBucket,
        bucket_index: u32,
        matches: &[Match],
    ) -> Result<(), R::Error> {
        let Some(Share { points, marked_hashes }) = &mut self.share else { return Ok(()) };
        for Match { index, extent } in matches {
            let disc = (extent.position, extent.get_radius_m() + near.bucket.get_margin_m());
            if !points.may_cover_point(reader.sites.get_site(near.site_index), near.site_index, disc)
                || reader.is_unconfirmed(near, *index)?
            {
                continue;
            }
            let shape = reader.read_outline(near, *index)?.as_ref().map(Outline::to_shape);
            if points.cover_points(reader.sites.get_site(near.site_index), near.site_index, disc, shape.as_ref()) {
                self.certain_keys.push((bucket_index, *index));
            }
            if near.bucket.footprint_hash != 0 {
                marked_hashes.insert(near.bucket.footprint_hash);
                break;
            }
        }
        Ok(())
    }

    pub fn list_covered_positions(&self) -> Vec<Position> {
        self.share.as_ref().map(|share| share.points.list_covered_positions()).unwrap_or_default()
    }

    /// Returns the essential entries, with repeats.
    pub fn into_keys(mut self, sites: &Sites) -> Vec<EntryKey> {
        let mut keys = std::mem::take(&mut self.certain_keys);
        keys.extend([self.newest, self.oldest].into_iter().flatten().map(|(_, key)| key));
        self.visibility.iter_mut().for_each(|visibility| visibility.depth_map.expect_precedence(0.0));
        for Front { key, site_index, precedence, slot_bits, footprint } in std::mem::take(&mut self.front) {
            let site = sites.get_site(site_index);
            let may_be_visible = |(visibility, (position, radius_m, hash)): (&mut Visibility, _)| {
                precedence >= visibility.get_footprint_precedence(hash)
                    && !visibility.is_disc_hidden(site, position, radius_m, precedence)
            };
            if precedence >= self.find_min_precedence(site, slot_bits)
                || self.visibility.as_mut().zip(footprint).is_some_and(may_be_visible)
            {
                keys.push(key);
            }
        }
        keys
    }
}
