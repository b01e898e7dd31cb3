//! Great-circle distances from points to edges.
//!
//! Trigonometry is slow, so a distance is first bounded on a flat map, on which a degree of longitude has a fixed
//! length. Only a point that the bounds cannot decide gets the exact distance.

use geo::{Coord, Intersects, Line, Rect};
use h3o::LatLng;

use crate::grid::EARTH_RADIUS_M;

pub const METRES_PER_DEGREE: f64 = EARTH_RADIUS_M * std::f64::consts::PI / 180.0;
/// Stands in for the length 0 of a degree of longitude at a pole.
const MIN_X_SCALE: f64 = 1e-12;
/// Above this stretch, which occurs only near a pole, the nearest point on the map is not that on the sphere.
const MAX_FLAT_STRETCH: f64 = 1.05;

/// Returns the great-circle distance between two points, whose coordinates must be finite.
pub fn compute_distance_m(from: Coord, to: Coord) -> f64 {
    let to_lat_lng = |point: Coord| LatLng::new(point.y, point.x).expect("coordinates are finite");
    to_lat_lng(from).distance_m(to_lat_lng(to))
}

/// Returns the distance from `point` to `edge` without a map, by sampling the edge ever more finely around its nearest sample.
fn search_distance_m(edge: Line, point: Coord) -> f64 {
    const INTERVAL_COUNT: u32 = 16;
    const LEVEL_COUNT: u32 = 8;
    let (mut start, mut end, mut distance_m) = (0.0, 1.0, f64::INFINITY);
    for _ in 0..LEVEL_COUNT {
        let (step, mut nearest) = ((end - start) / f64::from(INTERVAL_COUNT), start);
        distance_m = f64::INFINITY;
        for fraction in (0..=INTERVAL_COUNT).map(|index| start + step * f64::from(index)) {
            let sample_m = compute_distance_m(point, edge.start + edge.delta() * fraction);
            if sample_m < distance_m {
                (nearest, distance_m) = (fraction, sample_m);
            }
        }
        (start, end) = (f64::max(nearest - step, 0.0), f64::min(nearest + step, 1.0));
    }
    distance_m
}

pub struct NearestPoint {
    /// From 0 at the edge's start to 1 at its end.
    pub fraction: f64,
    /// The squared distance on the flat map, in degrees of latitude.
    pub squared_degrees: f64,
}

/// Finds the point of `edge` that is nearest to `point` on a map where a degree of longitude is `x_scale` degrees of
/// latitude long. It has no branch, so a loop over points is vectorized.
#[inline]
pub fn find_nearest_point(edge: Line, point: Coord, x_scale: f64) -> NearestPoint {
    let direction = Coord { x: edge.dx() * x_scale, y: edge.dy() };
    let inverse_squared_length = 1.0 / (direction.x * direction.x + direction.y * direction.y + f64::MIN_POSITIVE);
    let offset = Coord { x: (point.x - edge.start.x) * x_scale, y: point.y - edge.start.y };
    let fraction = ((offset.x * direction.x + offset.y * direction.y) * inverse_squared_length).clamp(0.0, 1.0);
    let rest = offset - direction * fraction;
    NearestPoint { fraction, squared_degrees: rest.x * rest.x + rest.y * rest.y }
}

/// A box that contains everything within some distance of a smaller box, with the extremes of the map's scale in it.
pub struct Neighbourhood {
    pub bounds: Rect,
    /// The length of a degree of longitude, in degrees of latitude, on the side nearest to a pole.
    pub min_x_scale: f64,
    /// A true distance is from 1 to this many times the distance on the map of `min_x_scale`.
    max_stretch: f64,
}

impl Neighbourhood {
    pub fn new(inner_bounds: Rect, distance_m: f64) -> Self {
        // The margin keeps rounding from excluding a point at exactly `distance_m`.
        let y_margin = distance_m / METRES_PER_DEGREE + 1e-9;
        let south = inner_bounds.min().y - y_margin;
        let north = inner_bounds.max().y + y_margin;
        let compute_scale = |latitude: f64| latitude.min(90.0).to_radians().cos().max(MIN_X_SCALE);
        let min_x_scale = compute_scale(north.max(-south));
        let max_x_scale = compute_scale(south.max(-north).max(0.0));
        let x_margin = y_margin / min_x_scale;
        let bounds = Rect::new((inner_bounds.min().x - x_margin, south), (inner_bounds.max().x + x_margin, north));
        Self { bounds, min_x_scale, max_stretch: max_x_scale / min_x_scale }
    }

    /// Returns the length of a degree of longitude, in degrees of latitude, on the side nearest to the equator.
    pub fn get_max_x_scale(&self) -> f64 {
        self.min_x_scale * self.max_stretch
    }

    pub fn around_point(point: Coord, distance_m: f64) -> Self {
        Self::new(Rect::new(point, point), distance_m)
    }

    /// Returns the squared map distances below which a true distance is certainly within `distance_m`, and above which
    /// it is certainly not.
    pub fn get_undecided_range(&self, distance_m: f64) -> std::ops::RangeInclusive<f64> {
        let degrees = distance_m / METRES_PER_DEGREE;
        (degrees / self.max_stretch * (1.0 - 1e-9)).powi(2)..=(degrees * (1.0 + 1e-9)).powi(2)
    }

    /// Returns false only if `point` is further than `distance_m` from `edge`.
    pub fn may_be_within(&self, edge: Line, point: Coord, distance_m: f64) -> bool {
        find_nearest_point(edge, point, self.min_x_scale).squared_degrees <= *self.get_undecided_range(distance_m).end()
    }

    /// Returns whether two edges come within `distance_m` of each other, under the conditions of [`Self::is_within`].
    pub fn are_edges_within(&self, edge: Line, other_edge: Line, distance_m: f64) -> bool {
        self.is_within(edge, other_edge.start, distance_m)
            || (other_edge.start != other_edge.end
                && (self.is_within(edge, other_edge.end, distance_m)
                    || self.is_within(other_edge, edge.start, distance_m)
                    || self.is_within(other_edge, edge.end, distance_m)
                    || edge.intersects(&other_edge)))
    }

    /// Returns whether `point` is within `distance_m` of `edge`. One of the two must lie in the inner box, and
    /// `distance_m` must not exceed that of [`Self::new`].
    pub fn is_within(&self, edge: Line, point: Coord, distance_m: f64) -> bool {
        let undecided = self.get_undecided_range(distance_m);
        let squared_degrees = find_nearest_point(edge, point, self.min_x_scale).squared_degrees;
        if !undecided.contains(&squared_degrees) {
            return squared_degrees < *undecided.start();
        }
        if self.max_stretch > MAX_FLAT_STRETCH && edge.start != edge.end {
            return search_distance_m(edge, point) <= distance_m;
        }
        // The nearest point on the map is almost the nearest on the sphere: the distance is too long by at most a few
        // centimetres in 10 km at 70 degrees of latitude.
        let fraction = find_nearest_point(edge, point, point.y.to_radians().cos()).fraction;
        compute_distance_m(point, edge.start + edge.delta() * fraction) <= distance_m
    }
}
