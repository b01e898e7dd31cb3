//! The points at which `covered_share` is measured, and which of them the entries of one kind do not cover yet.

use geo::Coord;

use super::sites::Site;
use crate::grid::Position;
use crate::shape::Shape;
use crate::shape::local::{Contact, FlatMap, LocalShape, METRES_PER_UNIT};

/// The uncovered points within `reach_m` of the centre of a site.
#[derive(Clone, Default)]
struct NearPoints {
    reach_m: f64,
    /// Each with its index, and its metres east and north of the centre.
    points: Vec<(u32, [f32; 2])>,
}

#[derive(Clone)]
pub struct UncoveredPoints<'a> {
    /// By ascending latitude.
    positions: &'a [Position],
    is_covered: Vec<bool>,
    by_site: Vec<NearPoints>,
}

impl<'a> UncoveredPoints<'a> {
    pub fn new(positions: &'a [Position]) -> Self {
        Self { positions, is_covered: vec![false; positions.len()], by_site: Vec::new() }
    }

    /// Adds the points that `other` has marked.
    pub fn merge(&mut self, other: &Self) {
        self.is_covered.iter_mut().zip(&other.is_covered).for_each(|(own, other)| *own |= other);
    }

    /// Returns whether an uncovered point may lie within `reach_m` of the centre of `site`. It must precede the other
    /// methods' calls for footprints within that distance.
    pub fn load_near_points(&mut self, site: &Site, reach_m: f64) -> bool {
        if self.by_site.len() <= site.index as usize {
            self.by_site.resize_with(site.index as usize + 1, NearPoints::default);
        }
        let (near, reach_m) = (&mut self.by_site[site.index as usize], reach_m + site.tolerance_m);
        if near.reach_m < reach_m {
            // The next buckets of the site have slightly larger footprints.
            near.reach_m = 1.1 * reach_m;
            let find_index = |north_m: f64| {
                let lat_e7 = f64::from(site.centre.lat_e7) + north_m / METRES_PER_UNIT;
                self.positions.partition_point(|position| f64::from(position.lat_e7) < lat_e7)
            };
            near.points.clear();
            for index in (find_index(-near.reach_m)..find_index(near.reach_m)).filter(|index| !self.is_covered[*index])
            {
                let Coord { x, y } = site.map.project_position(self.positions[index]);
                if x * x + y * y <= near.reach_m * near.reach_m {
                    near.points.push((index as u32, [x as f32, y as f32]));
                }
            }
        }
        near.points.retain(|(index, _)| !self.is_covered[*index as usize]);
        near.points.iter().any(|(_, point)| compute_squared_distance(*point, [0.0; 2]) <= (reach_m * reach_m) as f32)
    }

    /// Returns the uncovered points that may lie in the disc, with their squared distances.
    fn iter_points_in(&self, site: &Site, (position, radius_m): (Position, f64)) -> impl Iterator<Item = (usize, f32)> {
        let Coord { x, y } = site.map.project_position(position);
        let max_squared_distance = (radius_m + site.tolerance_m).powi(2) as f32;
        (self.by_site[site.index as usize].points.iter())
            .map(move |(index, point)| (*index as usize, compute_squared_distance(*point, [x as f32, y as f32])))
            .filter(move |(index, distance)| *distance <= max_squared_distance && !self.is_covered[*index])
    }

    pub fn may_cover_point(&self, site: &Site, disc: (Position, f64)) -> bool {
        self.iter_points_in(site, disc).next().is_some()
    }

    /// Marks the points that certainly lie in the footprint, which is `shape` within `disc`, or else `disc`. Returns whether
    /// it is undecided for another.
    pub fn cover_points(&mut self, site: &Site, disc: (Position, f64), shape: Option<&Shape>) -> bool {
        let (position, radius_m) = disc;
        let points: Vec<_> = self.iter_points_in(site, disc).collect();
        let Some(shape) = shape else {
            let min_squared_distance = (radius_m - site.tolerance_m).max(0.0).powi(2) as f32;
            points.iter().for_each(|(index, distance)| self.is_covered[*index] = *distance < min_squared_distance);
            return points.iter().any(|(index, _)| !self.is_covered[*index]);
        };
        let map = FlatMap::new(position);
        let (local, mut is_undecided) = (LocalShape::new(shape, &map, radius_m + 2.0 * site.tolerance_m, 0.0), false);
        for (index, _) in points {
            let point = map.project_position(self.positions[index]);
            self.is_covered[index] = local.contains_disc(point, 0.0);
            is_undecided |= !self.is_covered[index] && local.test_disc(point, 0.0) != Contact::Disjoint;
        }
        is_undecided
    }

    pub fn list_covered_positions(&self) -> Vec<Position> {
        let covered = self.positions.iter().zip(&self.is_covered).filter(|(_, is_covered)| **is_covered);
        covered.map(|(position, _)| *position).collect()
    }
}

#[inline]
fn compute_squared_distance(left: [f32; 2], right: [f32; 2]) -> f32 {
    (left[0] - right[0]).powi(2) + (left[1] - right[1]).powi(2)
}
