//! A planned drive: a line, the ground beside it that matters, and optionally when the robot passes each vertex.

use geo::{BoundingRect, Coord, Line, LineString};

use crate::Timestamp;
use crate::footprint::Footprint;
use crate::geometry::{MAX_BOUNDARY_CELL_COUNT, MAX_CELL_COUNT, get_cell_width_m};
use crate::grid::{Cell, Position, Region, Resolution, get_max_radius_m};
use crate::observation::FieldError;
use crate::shape::{LinePosition, METRES_PER_DEGREE, Shape, compute_distance_m, get_max_cell_radius_m};

/// Bounds the targets that one intent adds to a robot's demand.
const MAX_LEG_COUNT: i64 = 16;
/// Legs are not shorter than this, because a robot's passes are about this far apart.
const MIN_LEG_DURATION_MS: i64 = 30 * 60_000;

/// A validated route.
#[derive(Clone, Debug)]
pub struct Route {
    line: LineString,
    buffer_m: f64,
    resolution: Resolution,
    shape: Shape,
    /// By vertex: the distance along the line from its start.
    offsets_m: Vec<f64>,
    /// By vertex, and never decreasing.
    times: Option<Vec<Timestamp>>,
}

/// A point of a route.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RoutePoint {
    /// The distance along the route from its start.
    pub offset_m: f64,
    /// Present if the route has times.
    pub passed_at: Option<Timestamp>,
}

/// A part of a route that the robot enters at `start_at`.
#[derive(Clone, Debug)]
pub struct Leg {
    pub shape: Shape,
    pub start_at: Timestamp,
}

impl Route {
    /// `line` comes from [`crate::geometry::parse_line`]. Errors name the member of the request's `route`.
    pub fn new(
        line: LineString,
        buffer_m: f64,
        times: Option<Vec<Timestamp>>,
        resolution: Resolution,
    ) -> Result<Self, FieldError> {
        let max_buffer_m = get_max_radius_m(resolution);
        if !(0.0..=max_buffer_m).contains(&buffer_m) {
            return Err(FieldError::new(
                "route.buffer_m",
                buffer_m,
                format!("is not a number from 0 to {max_buffer_m}"),
            ));
        }
        if let Some(times) = &times {
            validate_times(times, line.0.len())?;
        }
        let max_length_m = MAX_BOUNDARY_CELL_COUNT as f64 * get_cell_width_m(resolution);
        let mut offsets_m = vec![0.0];
        for edge in line.lines() {
            // Measuring takes a time that grows with the length, and a route beyond the limit is refused anyway.
            let start_m = offsets_m[offsets_m.len() - 1];
            let is_too_long = start_m > max_length_m;
            offsets_m.push(
                start_m + if is_too_long { compute_distance_m(edge.start, edge.end) } else { measure_edge_m(edge) },
            );
        }
        let length_m = offsets_m[offsets_m.len() - 1];
        let refuse =
            |reason: String| Err(FieldError::new("route.geometry", format_args!("of {length_m:.0} m"), reason));
        if length_m > max_length_m {
            return refuse(format!("exceeds the limit of {max_length_m:.0} m"));
        }
        let cell_count = (length_m * 2.0 * buffer_m / resolution.area_m2()) as u64;
        if cell_count > MAX_CELL_COUNT {
            return refuse(format!(
                "with its buffer covers about {cell_count} cells, above the limit {MAX_CELL_COUNT}"
            ));
        }
        if line.bounding_rect().is_some_and(|bounds| bounds.width() >= 180.0) {
            return refuse("spans 180 degrees of longitude or more".into());
        }
        Ok(Self { shape: Shape::from_line(&line, buffer_m), line, buffer_m, resolution, offsets_m, times })
    }

    /// The line and its buffer.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Returns the cells that the line passes through, except for corners that it only cuts.
    pub fn compute_crossed_cells(&self) -> Region {
        iter_crossed_cells(&self.line, self.resolution).collect()
    }

    /// Returns the first point at which the route, with its buffer, touches `footprint`. For an observation that matches
    /// only by the cell of its position, it is the point nearest to that position.
    pub fn locate_observation(&self, footprint: Footprint) -> Option<RoutePoint> {
        let max_distance_m = self.buffer_m + 2.0 * get_max_cell_radius_m(self.resolution);
        let LinePosition { edge_index, fraction } = (self.shape.find_first_contact(&footprint.to_shape()))
            .or_else(|| self.shape.find_nearest_position(footprint.position.to_coord(), max_distance_m))?;
        let edge = Line::new(self.line[edge_index], self.line[edge_index + 1]);
        let [start_m, end_m] = [self.offsets_m[edge_index], self.offsets_m[edge_index + 1]];
        let distance_m = measure_edge_m(Line::new(edge.start, edge.start + edge.delta() * fraction));
        let share = if end_m > start_m { (distance_m / (end_m - start_m)).min(1.0) } else { fraction };
        let interpolate =
            |start: Timestamp, end: Timestamp| start + ((end - start) as f64 * share).round() as Timestamp;
        Some(RoutePoint {
            offset_m: start_m + distance_m,
            passed_at: self.times.as_ref().map(|times| interpolate(times[edge_index], times[edge_index + 1])),
        })
    }

    /// Splits a route with times into at most [`MAX_LEG_COUNT`] legs of equal duration. One without times has none.
    pub fn split_into_legs(&self) -> Vec<Leg> {
        let Some(times) = &self.times else { return Vec::new() };
        let duration_ms = (times[times.len() - 1] - times[0]) / MAX_LEG_COUNT + 1;
        let duration_ms = duration_ms.max(MIN_LEG_DURATION_MS);
        let mut legs = Vec::new();
        let mut start_at = times[0];
        let mut vertices: Vec<Coord> = vec![self.line[0]];
        for (edge, edge_times) in self.line.lines().zip(times.windows(2)) {
            while edge_times[1] > start_at + duration_ms {
                let end_at = start_at + duration_ms;
                let fraction = (end_at - edge_times[0]) as f64 / (edge_times[1] - edge_times[0]) as f64;
                let split_point = edge.start + edge.delta() * fraction;
                vertices.push(split_point);
                let line = LineString(std::mem::replace(&mut vertices, vec![split_point]));
                legs.push(Leg { shape: Shape::from_line(&line, self.buffer_m), start_at });
                start_at = end_at;
            }
            vertices.push(edge.end);
        }
        legs.push(Leg { shape: Shape::from_line(&LineString(vertices), self.buffer_m), start_at });
        legs
    }
}

/// Returns the length of an edge that is straight in longitude and latitude, by the midpoint rule.
fn measure_edge_m(edge: Line) -> f64 {
    const STEPS_PER_DEGREE_OF_LATITUDE: f64 = 100.0;
    let step_count = (edge.dy().abs() * STEPS_PER_DEGREE_OF_LATITUDE).ceil().max(1.0);
    let measure_step = |step: u32| {
        let latitude = edge.start.y + edge.dy() * (f64::from(step) + 0.5) / step_count;
        (edge.dx() * latitude.to_radians().cos()).hypot(edge.dy())
    };
    (0..step_count as u32).map(measure_step).sum::<f64>() / step_count * METRES_PER_DEGREE
}

/// Returns, with repeats, the cells that `line` passes through, except for corners that it only cuts.
pub(crate) fn iter_crossed_cells(line: &LineString, resolution: Resolution) -> impl Iterator<Item = Cell> {
    let step_m = resolution.edge_length_m() / 2.0;
    line.lines().flat_map(move |edge| {
        let step_count = (measure_edge_m(edge) / step_m).ceil().max(1.0);
        let points =
            (0..=step_count as u32).map(move |step| edge.start + edge.delta() * (f64::from(step) / step_count));
        points.map(move |point| Cell::from_position(Position::from_coord(point), resolution))
    })
}

fn validate_times(times: &[Timestamp], vertex_count: usize) -> Result<(), FieldError> {
    if times.len() != vertex_count {
        let reason = format!("does not have one time for each of the {vertex_count} positions");
        return Err(FieldError::new("route.times", format_args!("of length {}", times.len()), reason));
    }
    match times.windows(2).position(|pair| pair[1] < pair[0]) {
        Some(index) => {
            Err(FieldError::new("route.times", format_args!("at index {}", index + 1), "is before the previous time"))
        }
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// Leads north for 0.1 degrees, 11,120 m, in one hour, and then east for as many degrees in another.
    fn create_route() -> Route {
        let line = LineString::from(vec![(10.0, 68.0), (10.0, 68.1), (10.1, 68.1)]);
        Route::new(line, 20.0, Some(vec![0, HOUR_MS, 2 * HOUR_MS]), Resolution::Ten).unwrap()
    }

    #[test]
    fn an_observation_beside_the_buffer_is_located_at_the_nearest_point() {
        let position = Position::from_degrees(68.025, 10.001).unwrap();
        let point = create_route().locate_observation(Footprint { position, radius_m: 0.0, outline: None }).unwrap();
        assert_eq!((point.offset_m.round(), point.passed_at), (2780.0, Some(HOUR_MS / 4)));
    }

    #[test]
    fn an_observation_near_a_pole_is_located_at_its_first_contact() {
        for (lat, lat_span, disc_lat, radius_m) in [
            (89.0, 0.0, 89.01, 5000.0),
            (89.9, 0.0, 89.93, 9000.0),
            (89.9, 0.05, 89.95, 4000.0),
            (89.99, 0.0, 89.995, 800.0),
            (-89.99, 0.005, -89.99, 500.0),
        ] {
            let edge = Line::new((0.0, lat), (if lat < 89.5 && lat > 0.0 { 40.0 } else { 120.0 }, lat + lat_span));
            let position = Position::from_degrees(disc_lat, edge.end.x * 0.8).unwrap();
            let points = (0..=200_000).map(|step| edge.start + edge.delta() * (f64::from(step) / 2e5));
            let is_outside = |point: &Coord| compute_distance_m(*point, position.to_coord()) > radius_m + 20.0;
            let expected_m = measure_edge_m(Line::new(edge.start, points.take_while(is_outside).last().unwrap()));
            let route = Route::new(edge.into(), 20.0, None, Resolution::Ten).unwrap();
            let point = route.locate_observation(Footprint { position, radius_m, outline: None });
            let is_close = point.is_some_and(|point| (point.offset_m - expected_m).abs() < 1.0);
            assert!(is_close, "{point:?} at latitude {lat}, expected offset_m {expected_m}");
        }
    }

    #[test]
    fn each_point_is_in_the_leg_of_its_time() {
        let legs = create_route().split_into_legs();
        assert!(legs.iter().map(|leg| leg.start_at).eq([0, HOUR_MS / 2, HOUR_MS, 3 * HOUR_MS / 2]));
        for (expected_index, point) in
            [(10.0, 68.04), (10.0, 68.06), (10.04, 68.1), (10.1, 68.1)].into_iter().enumerate()
        {
            let disc = Shape::from_disc(point.into(), 0.0);
            let indexes: Vec<_> = (0..legs.len()).filter(|index| legs[*index].shape.intersects(&disc)).collect();
            assert_eq!(indexes, [expected_index]);
        }
    }

    #[test]
    fn a_long_route_has_a_bounded_number_of_legs() {
        let line = LineString::from(vec![(10.0, 68.0), (10.0, 68.1)]);
        let route = Route::new(line, 0.0, Some(vec![0, 1000 * HOUR_MS]), Resolution::Ten).unwrap();
        assert_eq!(route.split_into_legs().len(), MAX_LEG_COUNT as usize);
    }
}
