//! The part of a shape near one position, on a flat map in metres. It tests a disc in nanoseconds, and reports those that
//! the map's distortion leaves undecided.

use std::ops::Range;

use geo::{Coord, Line};
use smallvec::SmallVec;

use super::distance::{METRES_PER_DEGREE, Neighbourhood};
use super::quadtree::is_crossed;
use super::{Shape, TOLERANCE_M};
use crate::grid::{EARTH_RADIUS_M, Position};

pub const METRES_PER_UNIT: f64 = METRES_PER_DEGREE / 1e7;
/// Beyond this relative change of the map's scale, the map decides nothing.
const MAX_STRETCH: f64 = 0.1;

/// Returns `lon_e7 - origin_e7` the shorter way around.
#[inline]
pub fn subtract_longitude(lon_e7: i32, origin_e7: i32) -> i64 {
    const HALF_TURN: i64 = 1_800_000_000;
    let difference = i64::from(lon_e7) - i64::from(origin_e7);
    difference + 2 * HALF_TURN * (i64::from(difference < -HALF_TURN) - i64::from(difference > HALF_TURN))
}

/// An equirectangular map whose scale is true at its centre.
#[derive(Clone, Copy)]
pub struct FlatMap {
    centre: Position,
    x_scale: f64,
    /// The relative change of `x_scale` per metre of latitude, with a margin.
    stretch_per_m: f64,
}

impl FlatMap {
    pub fn new(centre: Position) -> Self {
        let (sine, x_scale) = centre.lat().to_radians().sin_cos();
        Self { centre, x_scale, stretch_per_m: (1.2 * sine.abs() / x_scale + 0.5) / EARTH_RADIUS_M }
    }

    /// Returns the metres east and north of the centre.
    #[inline]
    pub fn project_position(&self, position: Position) -> Coord {
        let x = subtract_longitude(position.lon_e7, self.centre.lon_e7) as f64 * self.x_scale;
        Coord { x, y: f64::from(position.lat_e7 - self.centre.lat_e7) } * METRES_PER_UNIT
    }

    pub fn get_x_scale(&self) -> f64 {
        self.x_scale
    }

    /// Returns a bound on the error of a distance between points within `extent_m` of the centre. It includes the
    /// tolerance of [`Shape::intersects`], and the rounding of positions.
    pub fn compute_tolerance_m(&self, extent_m: f64) -> f64 {
        let stretch = extent_m * self.stretch_per_m;
        if stretch < MAX_STRETCH { 3.0 * TOLERANCE_M + stretch * extent_m } else { f64::INFINITY }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contact {
    Disjoint,
    Undecided,
    Intersecting,
}

/// A filled part whose boundary passes among the tested points.
struct CrossedPart {
    /// In [`LocalShape::crossed_edges`].
    edge_range: Range<usize>,
    encloses_centre: bool,
}

pub struct LocalShape {
    /// Those that a tested disc can reach.
    edges: SmallVec<[FlatEdge; 2]>,
    crossed_edges: SmallVec<[Line; 2]>,
    crossed_parts: SmallVec<[CrossedPart; 1]>,
    /// One part encloses every tested point.
    is_enclosing: bool,
    /// The centre lies on the boundary of a part, so crossings from it tell nothing.
    is_centre_on_boundary: bool,
    reach_m: f64,
    tolerance_m: f64,
}

impl LocalShape {
    /// The tested discs have their centres within `max_offset_m` of that of `map`, and radii of at most `max_radius_m`.
    pub fn new(shape: &Shape, map: &FlatMap, max_offset_m: f64, max_radius_m: f64) -> Self {
        let extent_m = max_offset_m + max_radius_m + shape.reach_m;
        let tolerance_m = map.compute_tolerance_m(extent_m);
        let mut local = Self {
            edges: SmallVec::new(),
            crossed_edges: SmallVec::new(),
            crossed_parts: SmallVec::new(),
            is_enclosing: false,
            is_centre_on_boundary: tolerance_m.is_infinite(),
            reach_m: shape.reach_m,
            tolerance_m,
        };
        for part in shape.parts.iter().filter(|_| tolerance_m.is_finite()) {
            let centre = part.shift_point(map.centre.to_coord());
            let project_point = |point: Coord| {
                Coord { x: (point.x - centre.x) * map.x_scale, y: point.y - centre.y } * METRES_PER_DEGREE
            };
            let start = local.crossed_edges.len();
            for (_, edge) in part.iter_edges_in(Neighbourhood::around_point(centre, extent_m + tolerance_m).bounds) {
                let edge = Line::new(project_point(edge.start), project_point(edge.end));
                let flat_edge = FlatEdge::new(edge);
                let distance_m = flat_edge.compute_squared_distance(Coord::zero()).sqrt();
                if distance_m <= extent_m + tolerance_m {
                    local.edges.push(flat_edge);
                }
                if part.is_filled && distance_m <= max_offset_m + tolerance_m {
                    local.crossed_edges.push(edge);
                    local.is_centre_on_boundary |= distance_m < TOLERANCE_M / 10.0;
                }
            }
            let (edge_range, encloses_centre) = (start..local.crossed_edges.len(), part.encloses_point(centre));
            if edge_range.is_empty() {
                local.is_enclosing |= encloses_centre;
            } else {
                local.crossed_parts.push(CrossedPart { edge_range, encloses_centre });
            }
        }
        local
    }

    #[inline]
    fn compute_squared_edge_distance(&self, point: Coord) -> f64 {
        // Unlike `f64::min`, this is one instruction.
        let select_min = |left: f64, right: f64| if left < right { left } else { right };
        self.edges.iter().map(|edge| edge.compute_squared_distance(point)).fold(f64::INFINITY, select_min)
    }

    /// Returns true only if a part encloses `point`. With `is_centre_on_boundary`, false is no answer.
    #[inline]
    fn encloses_point(&self, point: Coord) -> bool {
        let is_enclosed_by = |part: &CrossedPart| {
            let edges = self.crossed_edges[part.edge_range.clone()].iter();
            let crossing_count = edges.filter(|edge| is_crossed(**edge, Line::new(Coord::zero(), point))).count();
            part.encloses_centre != (crossing_count % 2 == 1)
        };
        self.is_enclosing || (!self.is_centre_on_boundary && self.crossed_parts.iter().any(is_enclosed_by))
    }

    /// Returns whether the disc around `point` intersects the shape.
    #[inline]
    pub fn test_disc(&self, point: Coord, radius_m: f64) -> Contact {
        match self.classify_disc(point, radius_m) {
            (true, _) => Contact::Intersecting,
            (false, true) => Contact::Undecided,
            (false, false) => Contact::Disjoint,
        }
    }

    /// As [`Self::test_disc`], without a branch on the result: whether it certainly intersects, and whether it is undecided.
    #[inline]
    pub fn classify_disc(&self, point: Coord, radius_m: f64) -> (bool, bool) {
        let (squared_distance, limit_m) = (self.compute_squared_edge_distance(point), radius_m + self.reach_m);
        let certain_m = limit_m - self.tolerance_m;
        let is_certain = ((certain_m > 0.0) & (squared_distance < certain_m * certain_m)) | self.encloses_point(point);
        let is_far = (squared_distance > (limit_m + self.tolerance_m).powi(2)) & !self.is_centre_on_boundary;
        (is_certain, !(is_certain | is_far))
    }

    /// Returns true only if the whole disc around `point` lies in the shape.
    pub fn contains_disc(&self, point: Coord, radius_m: f64) -> bool {
        let (distance_m, margin_m) = (self.compute_squared_edge_distance(point).sqrt(), radius_m + self.tolerance_m);
        distance_m + margin_m < self.reach_m || (distance_m > margin_m && self.encloses_point(point))
    }
}

/// An edge with the one division that its distances need.
struct FlatEdge {
    start: Coord,
    delta: Coord,
    scaled_delta: Coord,
}

impl FlatEdge {
    fn new(edge: Line) -> Self {
        let delta = edge.delta();
        Self { start: edge.start, delta, scaled_delta: delta / (delta.x * delta.x + delta.y * delta.y + 1e-12) }
    }

    #[inline]
    fn compute_squared_distance(&self, point: Coord) -> f64 {
        let offset = point - self.start;
        let fraction = offset.x * self.scaled_delta.x + offset.y * self.scaled_delta.y;
        let rest = offset - self.delta * fraction.clamp(0.0, 1.0);
        rest.x * rest.x + rest.y * rest.y
    }
}

#[cfg(test)]
mod tests {
    use geo::{LineString, Polygon};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_decided_disc_agrees_with_the_exact_test(
            (lat, lon) in (-80.0..80.0_f64, prop_oneof![Just(179.9999), -180.0..180.0_f64]),
            vertices in prop::collection::vec((-600.0..600.0_f64, -600.0..600.0_f64), 3),
            buffer_m in prop::option::of(0.0..300.0_f64),
            discs in prop::collection::vec((-60.0..60.0_f64, -60.0..60.0_f64, 0.0..300.0_f64), 200),
        ) {
            let to_coord = |x_m: f64, y_m: f64| {
                Coord { x: lon, y: lat } + Coord { x: x_m / lat.to_radians().cos(), y: y_m } / METRES_PER_DEGREE
            };
            let line = LineString::from_iter(vertices.iter().map(|(x_m, y_m)| to_coord(*x_m, *y_m)));
            let shape = match buffer_m {
                Some(buffer_m) => Shape::from_line(&line, buffer_m),
                None => Shape::from_polygons(&[Polygon::new(line, Vec::new())]),
            };
            let map = FlatMap::new(Position::from_coord(to_coord(0.0, 0.0)));
            let local = LocalShape::new(&shape, &map, 90.0, 300.0);
            let mut undecided_count = 0;
            for (x_m, y_m, radius_m) in discs {
                let position = Position::from_coord(to_coord(x_m, y_m));
                let intersects = shape.intersects(&Shape::from_disc(position.to_coord(), radius_m));
                match local.test_disc(map.project_position(position), radius_m) {
                    Contact::Undecided => undecided_count += 1,
                    contact => prop_assert_eq!(contact == Contact::Intersecting, intersects),
                }
            }
            prop_assert!(undecided_count < 10, "{undecided_count} of 200 discs are undecided");
        }
    }
}
