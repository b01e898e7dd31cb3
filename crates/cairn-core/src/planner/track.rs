//! A robot's recent path, and the course that it implies.

use std::collections::VecDeque;

use cairn_model::Timestamp;
use cairn_model::fleet::Areas;
use cairn_model::grid::{EARTH_RADIUS_M, Position};
use geo::{Coord, Rect, Vector2DOps};

const METRES_PER_DEGREE: f64 = EARTH_RADIUS_M * std::f64::consts::PI / 180.0;
const FIRST_SEARCH_RADIUS_M: f64 = 25_000.0;
/// Waypoints are this far apart, which is well above the scatter of capture positions.
const WAYPOINT_SPACING_M: f64 = 200.0;
/// Positions this close in time are averaged. The tiles of one scan lie hundreds of metres apart, and would otherwise
/// look like a fast zigzag.
const BURST_MS: u64 = 2000;
/// The mean of a burst also steadies the first positions of the next one, for about this long.
const SMOOTHING_MS: f64 = 90_000.0;
const MAX_WAYPOINT_COUNT: usize = 64;
/// A waypoint further than this from the line to the present position ends the straight run.
const STRAIGHT_TOLERANCE_M: f64 = 120.0;

/// East and north metres around a point, accurate enough within some tens of kilometres.
#[derive(Clone, Copy)]
pub struct LocalFrame {
    origin: Coord,
    metres_per_degree_east: f64,
}

pub fn to_coord(position: Position) -> Coord {
    Coord { x: position.lon(), y: position.lat() }
}

impl LocalFrame {
    pub fn new(origin: Position) -> Self {
        Self { origin: to_coord(origin), metres_per_degree_east: METRES_PER_DEGREE * origin.lat().to_radians().cos() }
    }

    pub fn project(&self, point: Coord) -> Coord {
        let east = point.x - self.origin.x;
        let east = if east.abs() > 180.0 { east - 360.0_f64.copysign(east) } else { east };
        Coord { x: east * self.metres_per_degree_east, y: (point.y - self.origin.y) * METRES_PER_DEGREE }
    }

    pub fn unproject(&self, offset: Coord) -> Option<Position> {
        let lon = (self.origin.x + offset.x / self.metres_per_degree_east + 180.0).rem_euclid(360.0) - 180.0;
        Position::from_degrees(self.origin.y + offset.y / METRES_PER_DEGREE, lon).ok()
    }

    pub fn compute_bounds_distance_m(&self, bounds: &Rect) -> f64 {
        let centre = self.project(bounds.center());
        let east = (centre.x.abs() - bounds.width() / 2.0 * self.metres_per_degree_east).max(0.0);
        let north = (centre.y.abs() - bounds.height() / 2.0 * METRES_PER_DEGREE).max(0.0);
        (east * east + north * north).sqrt()
    }

    /// Returns the distance in metres and the index of each area whose bounds are within `radius_m`.
    pub fn iter_areas_within(&self, areas: &Areas, radius_m: f64) -> impl Iterator<Item = (u64, u32)> {
        let reach = Coord {
            x: (radius_m / self.metres_per_degree_east).min(180.0),
            y: (radius_m / METRES_PER_DEGREE).min(180.0),
        };
        let near_areas = areas.iter_intersecting(Rect::new(self.origin - reach, self.origin + reach));
        let distances = near_areas.map(|(index, area)| (self.compute_bounds_distance_m(&area.bounds), index));
        distances
            .filter(move |(distance_m, _)| *distance_m <= radius_m)
            .map(|(distance_m, index)| (distance_m as u64, index))
    }

    /// Returns the indexes of the `count` nearest areas, in ascending order of index.
    pub fn find_nearest_areas(&self, areas: &Areas, count: usize) -> Vec<u32> {
        let mut nearest = Vec::new();
        let mut radius_m = FIRST_SEARCH_RADIUS_M;
        while nearest.len() < count.min(areas.len()) && radius_m.is_finite() {
            nearest = self.iter_areas_within(areas, radius_m).collect();
            radius_m *= 2.0;
        }
        if count < nearest.len() {
            nearest.select_nth_unstable(count);
        }
        let mut indexes: Vec<u32> = nearest.into_iter().take(count).map(|(_, index)| index).collect();
        indexes.sort_unstable();
        indexes
    }
}

pub struct Course {
    /// A unit vector.
    pub heading: Coord,
    /// How far the robot has kept this heading.
    pub straight_m: f64,
    pub speed_m_per_s: f64,
}

#[derive(Default)]
pub struct Track {
    pub latest: Option<(Timestamp, Position)>,
    /// The mean of the recent positions, and the sum of their weights.
    mean: Option<(Position, f64)>,
    waypoints: VecDeque<(Timestamp, Position)>,
}

impl Track {
    /// Records a position. If it makes a new waypoint, returns the distance from the previous one.
    pub fn record_position(&mut self, time: Timestamp, position: Position) -> Option<f64> {
        let elapsed_ms = self.latest.replace((time, position)).map_or(0, |(previous, _)| time.abs_diff(previous));
        let (mean, weight) = self.mean.unwrap_or((position, 0.0));
        let decay = (-(elapsed_ms as f64) / SMOOTHING_MS).exp();
        let weight = if elapsed_ms < BURST_MS { weight } else { (weight - 1.0).max(0.0) } * decay;
        let frame = LocalFrame::new(position);
        let position = frame.unproject(frame.project(to_coord(mean)) * (weight / (weight + 1.0))).unwrap_or(position);
        self.mean = Some((position, weight + 1.0));
        let step_m = self
            .waypoints
            .back()
            .map_or(WAYPOINT_SPACING_M, |(_, last)| LocalFrame::new(position).project(to_coord(*last)).magnitude());
        if step_m < WAYPOINT_SPACING_M {
            return None;
        }
        if self.waypoints.len() == MAX_WAYPOINT_COUNT {
            self.waypoints.pop_front();
        }
        self.waypoints.push_back((time, position));
        Some(step_m)
    }

    /// Takes the heading from the longest straight run that ends here, and the speed from the whole track.
    pub fn estimate_course(&self) -> Option<Course> {
        let frame = LocalFrame::new(self.mean?.0);
        let behind: Vec<_> =
            self.waypoints.iter().rev().map(|(_, position)| frame.project(to_coord(*position))).collect();
        let is_straight = |count: &usize| {
            let chord = behind[*count];
            behind[..*count].iter().all(|point| {
                point.wedge_product(chord).abs() <= STRAIGHT_TOLERANCE_M * chord.magnitude()
                    && point.magnitude() <= chord.magnitude()
            })
        };
        let start = *behind.get((2..behind.len()).take_while(is_straight).last().unwrap_or(1))?;
        let path_m: f64 = behind.windows(2).map(|pair| (pair[1] - pair[0]).magnitude()).sum();
        let duration_s = (self.waypoints.back()?.0 - self.waypoints.front()?.0).max(1000) as f64 / 1000.0;
        Some(Course {
            heading: -start.try_normalize()?,
            straight_m: start.magnitude(),
            speed_m_per_s: (path_m / duration_s).clamp(0.2, 50.0),
        })
    }
}
