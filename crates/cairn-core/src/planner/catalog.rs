//! The areas that a node knows of: the manifest's named ones or, in a fleet without any, those learned from intents.
//!
//! An area has a key. That of a named area is its index in the manifest. That of a learned area is a hash of its
//! cells with the highest bit set, so two robots that declare the same polygon agree on it without coordination.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{Area, Fleet};
use cairn_model::grid::{Position, Region};
use geo::{Coord, Intersects};

use super::track::LocalFrame;

const LEARNED_KEY_FLAG: u32 = 1 << 31;
/// A larger region is a search area and not a destination. At resolution 10 this is about 1,300 km².
const MAX_LEARNED_TILE_COUNT: usize = 256;

/// Returns the key under which `region` is learned.
pub fn compute_learned_key(region: &Region) -> u32 {
    let mut hasher = blake3::Hasher::new();
    for (tile, mask) in &region.tiles {
        hasher.update(&tile.0.to_le_bytes());
        hasher.update(mask.0.map(u64::to_le_bytes).as_flattened());
    }
    let [first, second, third, fourth, ..] = *hasher.finalize().as_bytes();
    u32::from_le_bytes([first, second, third, fourth]) | LEARNED_KEY_FLAG
}

pub fn is_learned_key(key: u32) -> bool {
    key & LEARNED_KEY_FLAG != 0
}

struct LearnedArea {
    area: Area,
    /// When an intent, a forecast or a station last named it.
    used_at: Timestamp,
}

pub struct AreaCatalog {
    learned: BTreeMap<u32, LearnedArea>,
    max_learned_count: usize,
}

impl AreaCatalog {
    /// Beyond `max_learned_count` learned areas, the least recently used one is dropped.
    pub fn new(max_learned_count: usize) -> Self {
        Self { learned: BTreeMap::new(), max_learned_count }
    }

    /// Notes that the learned area `key` is still in use. Returns false if it is unknown.
    pub fn refresh_area(&mut self, key: u32, now: Timestamp) -> bool {
        self.learned.get_mut(&key).map(|learned| learned.used_at = now).is_some()
    }

    /// Adds `region`, unless `fleet` has named areas or the region is empty or too large.
    pub fn learn_area(&mut self, fleet: &Fleet, region: &Arc<Region>, now: Timestamp) {
        if !fleet.areas.is_empty() || region.tiles.len() > MAX_LEARNED_TILE_COUNT {
            return;
        }
        let key = compute_learned_key(region);
        if self.refresh_area(key, now) {
            return;
        }
        let Some(area) = Area::from_region(region.clone(), fleet.model.resolution) else { return };
        self.learned.insert(key, LearnedArea { area, used_at: now });
        if self.learned.len() > self.max_learned_count {
            let oldest = self.learned.iter().min_by_key(|(_, learned)| learned.used_at).map(|(key, _)| *key);
            self.learned.retain(|key, _| Some(*key) != oldest);
        }
    }

    /// Adds an area that another node reports, if `region` has all of its cells: a forecast may cut a large one short.
    pub fn learn_reported_area(&mut self, fleet: &Fleet, key: u32, region: Region, now: Timestamp) {
        if compute_learned_key(&region) == key {
            self.learn_area(fleet, &Arc::new(region), now);
        }
    }

    pub fn get_area<'a>(&'a self, fleet: &'a Fleet, key: u32) -> Option<&'a Area> {
        fleet.areas.get(key as usize).or_else(|| Some(&self.learned.get(&key)?.area))
    }

    /// Returns the key of the area that consists of exactly the cells of `region`.
    pub fn find_key(&self, fleet: &Fleet, region: &Region) -> Option<u32> {
        if fleet.areas.is_empty() {
            return Some(compute_learned_key(region)).filter(|key| self.learned.contains_key(key));
        }
        fleet.find_area(region)
    }

    pub fn list_learned_keys(&self) -> Vec<u32> {
        self.learned.keys().copied().collect()
    }

    /// Returns the keys of the `count` areas that are nearest to `position`, in ascending order of key.
    pub fn find_nearest(&self, fleet: &Fleet, position: Position, count: usize) -> Vec<u32> {
        let frame = LocalFrame::new(position);
        if !fleet.areas.is_empty() {
            return frame.find_nearest_areas(&fleet.areas, count);
        }
        let to_distance =
            |(key, learned): (&u32, &LearnedArea)| (frame.compute_bounds_distance_m(&learned.area.bounds) as u64, *key);
        let mut nearest: Vec<_> = self.learned.iter().map(to_distance).collect();
        if count < nearest.len() {
            nearest.select_nth_unstable(count);
        }
        let mut keys: Vec<_> = nearest.into_iter().take(count).map(|(_, key)| key).collect();
        keys.sort_unstable();
        keys
    }

    /// Returns the areas that contain `point`, with their keys.
    pub fn list_containing<'a>(&'a self, fleet: &'a Fleet, point: Coord) -> Vec<(u32, &'a Area)> {
        let learned = self.learned.iter().map(|(key, learned)| (*key, &learned.area));
        let containing = learned.filter(|(_, area)| area.bounds.intersects(&point) && area.geometry.intersects(&point));
        fleet.areas.iter_containing(point).chain(containing).collect()
    }
}
