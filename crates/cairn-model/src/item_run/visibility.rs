//! Which scans of one kind may be visible on the queried ground.
//!
//! A [`DepthMap`] per resolution of buckets decides most in nanoseconds. It can neither draw a thin line nor prove that one is
//! hidden, so those that pass it get the ranking's own test from time to time.

use rustc_hash::FxHashMap;

use super::EntryExtent;
use super::buckets::NearBucket;
use super::sites::Site;
use super::slot_map::merge_maxima;
use crate::executor::SerialExecutor;
use crate::footprint::{Footprint, Outline};
use crate::grid::Resolution;
use crate::shape::cover::{StackedFootprint, mark_visible};
use crate::shape::depth_map::DepthMap;
use crate::shape::{Figures, Shape};

/// A result of [`DepthMap::find_min_depth`] for a site. It stays a lower bound, because depths only grow.
#[derive(Clone, Copy)]
struct SiteDepth {
    reach_m: f64,
    min_depth: f64,
}

pub struct ScanFootprint {
    pub extent: EntryExtent,
    /// Of a disc that contains it.
    pub radius_m: f64,
    pub outline: Option<Outline>,
    /// Or 0.
    pub hash: u64,
}

#[derive(Clone)]
pub struct Visibility<'a> {
    ground: &'a Shape,
    /// Their precedences count from `base_precedence`, so that they fit single precision.
    depth_maps: Vec<(Resolution, DepthMap<'a>)>,
    base_precedence: f64,
    by_site: Vec<Option<SiteDepth>>,
    /// The highest precedence of each drawn footprint, which hides its equals up to their boundary.
    by_footprint: FxHashMap<u64, f64>,
}

impl<'a> Visibility<'a> {
    pub fn new(ground: &'a Shape, base_precedence: f64) -> Self {
        let (depth_maps, by_site, by_footprint) = Default::default();
        Self { ground, depth_maps, base_precedence, by_site, by_footprint }
    }

    fn get_depth_map(&mut self, site: &Site) -> &mut DepthMap<'a> {
        let index = self.depth_maps.iter().position(|(resolution, _)| *resolution == site.resolution);
        let index = index.unwrap_or_else(|| {
            self.depth_maps.push((site.resolution, DepthMap::new(Some(self.ground), site.centre, site.resolution)));
            self.depth_maps.len() - 1
        });
        &mut self.depth_maps[index].1
    }

    /// Creates the depth map of `site`, so that the clones of this value have the same squares.
    pub fn prepare_site(&mut self, site: &Site) {
        self.get_depth_map(site);
    }

    /// Adds the scans of `other`, which is a clone from after [`Self::prepare_site`] for each of its sites.
    pub fn merge(&mut self, other: Self) {
        assert_eq!(self.depth_maps.len(), other.depth_maps.len(), "a depth map was created after the clone");
        self.depth_maps.iter_mut().zip(other.depth_maps).for_each(|((_, own), (_, other))| own.merge(other));
        merge_maxima(&mut self.by_footprint, other.by_footprint);
    }

    /// Says that the next precedences may be any. It changes only the speed.
    pub fn expect_any_precedence(&mut self) {
        self.depth_maps.iter_mut().for_each(|(_, depth_map)| depth_map.expect_precedence(0.0));
    }

    /// `hash` is that of the footprint or 0, and the disc of `radius_m` contains the footprint.
    pub fn is_hidden(&mut self, site: &Site, extent: EntryExtent, radius_m: f64, hash: u64, precedence: f64) -> bool {
        let (map, depth) = ((&site.map, site.tolerance_m), precedence - self.base_precedence);
        self.is_repeat(hash, precedence)
            || self.get_depth_map(site).is_disc_hidden(map, extent.position, radius_m, depth)
    }

    pub fn is_repeat(&self, hash: u64, precedence: f64) -> bool {
        precedence < self.get_footprint_precedence(hash)
    }

    fn get_footprint_precedence(&self, hash: u64) -> f64 {
        (hash != 0).then(|| self.by_footprint.get(&hash).copied()).flatten().unwrap_or(f64::NEG_INFINITY)
    }

    /// Returns a precedence below which every entry of `near` is hidden. `max_precedence` is at least theirs.
    pub fn find_threshold(&mut self, near: &NearBucket, max_precedence: f64) -> f64 {
        let (site, reach_m, max_depth) = (near.site, near.get_reach_m(), max_precedence - self.base_precedence);
        self.get_depth_map(site).expect_precedence(max_depth);
        let footprint_precedence = self.get_footprint_precedence(near.bucket.footprint_hash);
        if self.by_site.len() <= site.index as usize {
            self.by_site.resize(site.index as usize + 1, None);
        }
        let mut cached = self.by_site[site.index as usize];
        let is_sufficient = |depth: SiteDepth| depth.reach_m >= reach_m && depth.min_depth > max_precedence;
        if max_precedence >= footprint_precedence && !cached.is_some_and(is_sufficient) {
            // The next buckets of the site have slightly larger footprints.
            let reach_m = (reach_m + 5.0).max(cached.map_or(0.0, |depth| depth.reach_m.min(1.1 * reach_m)));
            let map = (&site.map, site.tolerance_m);
            let min_depth = self.get_depth_map(site).find_min_depth(map, (site.centre, reach_m), max_depth);
            cached = Some(SiteDepth { reach_m, min_depth: min_depth + self.base_precedence });
            self.by_site[site.index as usize] = cached;
        }
        let depth = cached.filter(|depth| depth.reach_m >= reach_m);
        depth.map_or(f64::NEG_INFINITY, |depth| depth.min_depth).max(footprint_precedence)
    }

    pub fn draw_scan(&mut self, site: &Site, scan: &ScanFootprint, precedence: f64) {
        let (position, depth) = (scan.extent.position, precedence - self.base_precedence);
        let depth_map = self.get_depth_map(site);
        match &scan.outline {
            Some(outline) => depth_map.draw_shape(&outline.to_shape(), position, scan.radius_m, depth),
            None => depth_map.draw_disc((&site.map, site.tolerance_m), position, scan.radius_m, depth),
        }
        self.by_footprint.extend((scan.hash != 0).then_some((scan.hash, precedence)));
    }

    /// Forgets the footprints other than `hashes`, which bounds the memory.
    pub fn retain_footprints(&mut self, hashes: impl Iterator<Item = u64>) {
        self.by_footprint = hashes.filter_map(|hash| Some((hash, *self.by_footprint.get(&hash)?))).collect();
    }

    /// Returns whether each of `scans`, which descend by precedence, is visible or has the flag beside it.
    pub fn test_exactly<'b>(&self, scans: impl Iterator<Item = (&'b ScanFootprint, bool)>) -> Vec<bool> {
        let mut figures = Figures::new(self.ground);
        let stack_footprint = |(ScanFootprint { extent, outline, .. }, is_visible): (&ScanFootprint, bool)| {
            let footprint =
                Footprint { position: extent.position, radius_m: extent.get_radius_m(), outline: outline.as_ref() };
            StackedFootprint { figure_index: figures.add_footprint(footprint), is_visible }
        };
        let mut footprints = Vec::from_iter(scans.map(stack_footprint));
        mark_visible(&figures, &mut footprints, &SerialExecutor::UNDIVIDED);
        footprints.into_iter().map(|footprint| footprint.is_visible).collect()
    }
}
