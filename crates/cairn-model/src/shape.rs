//! Ground on the sphere: a disc, a line with a width, or polygons. Footprints and queries both become a [`Shape`].
//!
//! As in GeoJSON (RFC 7946), an edge is straight in longitude and latitude. Distances are great-circle distances on the
//! sphere of [`crate::grid::EARTH_RADIUS_M`]. A shape may cross the antimeridian: its longitudes then continue past 180
//! or -180, and every other point is shifted by 360 degrees to the same side before a comparison.

mod bitmap;
mod centres;
pub mod cover;
pub(crate) mod depth_map;
pub(crate) mod disc_filter;
mod distance;
mod figures;
pub(crate) mod local;
mod quadtree;
mod raster;

use geo::{Coord, Intersects, Line, LineString, Polygon, Rect};

pub use self::bitmap::GroundBitmap;
pub use self::centres::to_unit_vector;
pub use self::distance::{METRES_PER_DEGREE, compute_distance_m};
use self::distance::{Neighbourhood, find_nearest_point};
pub use self::figures::Figures;
pub use self::raster::{Rasterizer, get_max_cell_radius_m, get_max_tile_radius_m};

/// Shapes this close count as intersecting, because stored coordinates are rounded to about 1 cm.
const TOLERANCE_M: f64 = 0.02;
/// Consecutive edges share a bounding box, which is a spatial index that costs almost nothing to build.
const EDGES_PER_GROUP: usize = 16;

/// Every point within `reach_m` of one of the parts.
#[derive(Clone, Debug)]
pub struct Shape {
    parts: Vec<Part>,
    reach_m: f64,
}

/// A point (one edge of length 0), a line, or a polygon with its holes.
#[derive(Clone, Debug)]
struct Part {
    edges: Vec<Line>,
    /// The bounds of each [`EDGES_PER_GROUP`] edges.
    group_bounds: Vec<Rect>,
    bounds: Rect,
    /// The edges are closed rings, and the ground inside belongs to the part.
    is_filled: bool,
}

/// A point on a line.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinePosition {
    pub edge_index: usize,
    /// From 0 at the edge's start to 1 at its end.
    pub fraction: f64,
}

impl Shape {
    pub fn from_disc(centre: Coord, radius_m: f64) -> Self {
        Self { parts: Vec::from_iter(Part::new(vec![Line::new(centre, centre)], false)), reach_m: radius_m }
    }

    /// The ground within `reach_m` of `line`, whose longitudes have passed through [`unwrap_longitudes`].
    pub fn from_line(line: &LineString, reach_m: f64) -> Self {
        Self { parts: Vec::from_iter(Part::new(line.lines().collect(), false)), reach_m }
    }

    /// The union of `polygons`, which may overlap.
    pub fn from_polygons(polygons: &[Polygon]) -> Self {
        let build_part = |polygon: &Polygon| {
            let rings = std::iter::once(polygon.exterior()).chain(polygon.interiors());
            Part::new(rings.flat_map(LineString::lines).collect(), true)
        };
        Self { parts: polygons.iter().filter_map(build_part).collect(), reach_m: 0.0 }
    }

    /// Returns the ground within `margin_m` of this shape.
    #[must_use]
    pub fn with_margin(self, margin_m: f64) -> Self {
        Self { reach_m: self.reach_m + margin_m, ..self }
    }

    /// Returns this shape, widened so that each of its points lies in a disc of `radius_m` inside the result.
    #[must_use]
    pub fn with_min_reach(self, radius_m: f64) -> Self {
        Self { reach_m: self.reach_m.max(radius_m), ..self }
    }

    pub fn count_edges(&self) -> usize {
        self.parts.iter().map(|part| part.edges.len()).sum()
    }

    /// Returns whether the shapes share a point. It is fastest if `other` has the fewer edges.
    pub fn intersects(&self, other: &Self) -> bool {
        let distance_m = self.reach_m + other.reach_m + TOLERANCE_M;
        self.parts.iter().any(|part| other.parts.iter().any(|other| part.is_within(other, distance_m)))
    }

    /// Returns a quick test that accepts every point within `distance_m` of the shape, and few that are far from it.
    pub fn build_proximity_filter(&self, distance_m: f64) -> impl Fn(Coord) -> bool + use<> {
        let bounds = self.parts.iter().map(|part| part.bounds).reduce(merge_bounds);
        let bounds =
            bounds.map(|bounds| (bounds.center().x, Neighbourhood::new(bounds, self.reach_m + distance_m).bounds));
        move |point| {
            bounds.is_some_and(|(centre_x, bounds)| {
                bounds.intersects(&Coord { x: shift_longitude(point.x, centre_x), y: point.y })
            })
        }
    }

    /// Returns the first point of a line that is nearest to `point`; `None` only if that is further than `max_distance_m`.
    pub fn find_nearest_position(&self, point: Coord, max_distance_m: f64) -> Option<LinePosition> {
        let part = self.parts.first()?;
        let point = part.shift_point(point);
        let x_scale = point.y.to_radians().cos();
        let mut position = None;
        let mut min_distance_m = f64::INFINITY;
        for (edge_index, edge) in part.iter_edges_in(Neighbourhood::around_point(point, max_distance_m).bounds) {
            let nearest = find_nearest_point(edge, point, x_scale);
            let distance_m = nearest.squared_degrees.sqrt() * METRES_PER_DEGREE;
            if distance_m < min_distance_m - TOLERANCE_M {
                min_distance_m = distance_m;
                position = Some(LinePosition { edge_index, fraction: nearest.fraction });
            }
        }
        position
    }

    /// Returns the first point of a line at which its width touches `other`, or `None` if the shapes do not intersect.
    /// The result is never late, and at most a few centimetres early.
    pub fn find_first_contact(&self, other: &Self) -> Option<LinePosition> {
        let line = self.parts.first()?;
        let distance_m = self.reach_m + other.reach_m + TOLERANCE_M;
        let mut first: Option<LinePosition> = None;
        for part in &other.parts {
            let offset = line.shift_point(part.bounds.center()) - part.bounds.center();
            if part.encloses_point(line.edges[0].start - offset) {
                return Some(LinePosition::default());
            }
            for other_edge in part.edges.iter().map(|edge| Line::new(edge.start + offset, edge.end + offset)) {
                first = line.find_earlier_contact(other_edge, distance_m, first).or(first);
            }
        }
        first
    }
}

impl Part {
    /// Returns `None` without edges.
    fn new(edges: Vec<Line>, is_filled: bool) -> Option<Self> {
        let groups = edges.chunks(EDGES_PER_GROUP);
        let group_bounds: Vec<_> =
            groups.filter_map(|edges| edges.iter().map(get_bounds).reduce(merge_bounds)).collect();
        let bounds = group_bounds.iter().copied().reduce(merge_bounds)?;
        Some(Self { edges, group_bounds, bounds, is_filled })
    }

    /// Returns `point` with the equivalent longitude that is nearest to this part.
    fn shift_point(&self, point: Coord) -> Coord {
        Coord { x: shift_longitude(point.x, self.bounds.center().x), y: point.y }
    }

    /// Returns the edges whose bounds intersect `bounds`, with their indexes.
    fn iter_edges_in(&self, bounds: Rect) -> impl Iterator<Item = (usize, Line)> + '_ {
        let groups = self.group_bounds.iter().zip(self.edges.chunks(EDGES_PER_GROUP)).enumerate();
        groups
            .filter(move |(_, (group_bounds, _))| group_bounds.intersects(&bounds))
            .flat_map(|(group_index, (_, edges))| (group_index * EDGES_PER_GROUP..).zip(edges.iter().copied()))
            .filter(move |(_, edge)| get_bounds(edge).intersects(&bounds))
    }

    /// Returns false only if the part is further than `distance_m` from `bounds`. It needs no trigonometry.
    fn is_near_latitudes(&self, bounds: Rect, distance_m: f64) -> bool {
        let margin = distance_m / METRES_PER_DEGREE + 1e-9;
        self.bounds.min().y <= bounds.max().y + margin && bounds.min().y - margin <= self.bounds.max().y
    }

    /// Returns edges that a ray due east from a point of `bounds` crosses an odd number of times exactly if it so crosses
    /// the rings. Successive edges wholly east of `bounds` are merged, because only their latitudes matter.
    fn iter_edges_east_of(&self, bounds: Rect) -> impl Iterator<Item = Line> + '_ {
        let band = Rect::new(bounds.min(), Coord { x: f64::INFINITY, y: bounds.max().y });
        let is_east = move |edge: &Line| edge.start.x.min(edge.end.x) > bounds.max().x;
        let mut edges = self.iter_edges_in(band).map(|(_, edge)| edge).peekable();
        std::iter::from_fn(move || {
            let mut merged = edges.next()?;
            while let Some(next) = edges.next_if(|next| is_east(&merged) && is_east(next) && next.start == merged.end) {
                merged.end = next.end;
            }
            Some(merged)
        })
    }

    /// Returns whether `point`, which is already shifted, is inside the rings.
    fn encloses_point(&self, point: Coord) -> bool {
        if !self.is_filled || !self.bounds.intersects(&point) {
            return false;
        }
        let edges = self.iter_edges_east_of(Rect::new(point, point));
        edges.filter(|edge| is_crossed_by_ray(*edge, compute_inverse_slope(*edge), point)).count() % 2 == 1
    }

    fn is_within(&self, other: &Self, distance_m: f64) -> bool {
        if !self.is_near_latitudes(other.bounds, distance_m) {
            return false;
        }
        let offset = self.shift_point(other.bounds.center()) - other.bounds.center();
        let other_bounds = Rect::new(other.bounds.min() + offset, other.bounds.max() + offset);
        if !Neighbourhood::new(other_bounds, distance_m).bounds.intersects(&self.bounds) {
            return false;
        }
        // Parts whose edges are all apart share a point only if one encloses the other.
        if self.encloses_point(other.edges[0].start + offset) || other.encloses_point(self.edges[0].start - offset) {
            return true;
        }
        other.edges.iter().any(|other_edge| {
            let other_edge = Line::new(other_edge.start + offset, other_edge.end + offset);
            let neighbourhood = Neighbourhood::new(get_bounds(&other_edge), distance_m);
            let mut near_edges = self.iter_edges_in(neighbourhood.bounds);
            near_edges.any(|(_, edge)| neighbourhood.are_edges_within(edge, other_edge, distance_m))
        })
    }

    /// Returns the first point of this line that is within `distance_m` of `other_edge`, unless it comes after `limit`.
    fn find_earlier_contact(
        &self,
        other_edge: Line,
        distance_m: f64,
        limit: Option<LinePosition>,
    ) -> Option<LinePosition> {
        let limit = limit.unwrap_or(LinePosition { edge_index: self.edges.len(), fraction: 0.0 });
        let neighbourhood = Neighbourhood::new(get_bounds(&other_edge), distance_m);
        let near_edges = self.iter_edges_in(neighbourhood.bounds);
        near_edges.take_while(|(edge_index, _)| *edge_index <= limit.edge_index).find_map(|(edge_index, edge)| {
            let has_contact_by = |fraction: f64| {
                let prefix = Line::new(edge.start, edge.start + edge.delta() * fraction);
                neighbourhood.are_edges_within(prefix, other_edge, distance_m)
            };
            let mut fractions = 0.0..if edge_index == limit.edge_index { limit.fraction } else { 1.0 };
            if !has_contact_by(fractions.end) {
                return None;
            }
            let length_m = (edge.dx() * neighbourhood.get_max_x_scale()).hypot(edge.dy()) * METRES_PER_DEGREE;
            while (fractions.end - fractions.start) * length_m > TOLERANCE_M {
                let middle = f64::midpoint(fractions.start, fractions.end);
                fractions = if has_contact_by(middle) { fractions.start..middle } else { middle..fractions.end };
            }
            Some(LinePosition { edge_index, fraction: fractions.start })
        })
    }
}

/// Returns a line through `vertices` in which every edge takes the shorter way around, starting within 180 degrees of
/// `first_longitude`. For example, longitudes 179 and -179 become 179 and 181.
pub fn unwrap_longitudes(vertices: impl IntoIterator<Item = Coord>, first_longitude: f64) -> LineString {
    let mut previous = first_longitude;
    let unwrap_vertex = |vertex: Coord| {
        previous = shift_longitude(vertex.x, previous);
        Coord { x: previous, y: vertex.y }
    };
    vertices.into_iter().map(unwrap_vertex).collect()
}

/// Returns `longitude`, plus or minus 360 if that brings it within 180 of `reference`.
#[inline]
fn shift_longitude(longitude: f64, reference: f64) -> f64 {
    let difference = longitude - reference;
    longitude + if difference < -180.0 { 360.0 } else { 0.0 } - if difference > 180.0 { 360.0 } else { 0.0 }
}

/// Returns the degrees of longitude per degree of latitude along `edge`.
fn compute_inverse_slope(edge: Line) -> f64 {
    edge.dx() / edge.dy()
}

/// Returns whether the ray due east from `point` crosses `edge`. It has no branch, so a loop over points is vectorized.
#[inline]
fn is_crossed_by_ray(edge: Line, inverse_slope: f64, point: Coord) -> bool {
    let spans_latitude = (edge.start.y > point.y) != (edge.end.y > point.y);
    spans_latitude & (point.x < edge.start.x + (point.y - edge.start.y) * inverse_slope)
}

fn get_bounds(edge: &Line) -> Rect {
    Rect::new(edge.start, edge.end)
}

fn merge_bounds(left: Rect, right: Rect) -> Rect {
    let min = (left.min().x.min(right.min().x), left.min().y.min(right.min().y));
    let max = (left.max().x.max(right.max().x), left.max().y.max(right.max().y));
    Rect::new(min, max)
}
