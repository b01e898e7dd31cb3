//! The search parameters `intersects` and `datetime`.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use cairn_model::Timestamp;
use cairn_model::geometry::{MAX_VERTEX_COUNT, crosses_antimeridian};
use cairn_model::grid::Position;
use geo::{BoundingRect, Contains, Coord, CoordsIter, Geometry, Intersects, LineString, Point, Polygon, Rect};
use serde::Deserialize;
use serde_json::Value;

use crate::api::archive::{convert_bbox, parse_interval};

/// Each turn of a path around the globe adds one test for each item.
const MAX_TURN_COUNT: f64 = 16.0;

/// Any GeoJSON geometry. As in `/v1/query`, an edge that spans over 180 degrees of longitude crosses the antimeridian.
#[derive(Default)]
pub struct SearchGeometry {
    parts: Vec<Part>,
    is_crossing: bool,
}

/// A figure without holes, and its holes. Each has its own longitudes, which continue across the antimeridian.
struct Part {
    outer: Figure,
    holes: Vec<Figure>,
}

struct Figure {
    geometry: Geometry,
    bounds: Rect,
}

impl Figure {
    fn new(geometry: impl Into<Geometry>) -> Result<Self> {
        let geometry = geometry.into();
        Ok(Self { bounds: geometry.bounding_rect().context("a part of the geometry is empty")?, geometry })
    }

    /// Returns the point of `position`, and those whole turns away, within the longitudes of the figure.
    fn iter_points(&self, position: Position) -> impl Iterator<Item = Point> {
        let count_turns = |bound: Coord| (bound.x - position.lon()) / 360.0;
        let turns = count_turns(self.bounds.min()).ceil() as i32..=count_turns(self.bounds.max()).floor() as i32;
        turns.map(move |turn| Point::new(position.lon() + 360.0 * f64::from(turn), position.lat()))
    }
}

impl SearchGeometry {
    /// Returns the geometry, and the south-west and north-east corners of a box around it.
    pub fn parse(value: &Value) -> Result<(Self, (Position, Position))> {
        // The conversion below panics on such a position.
        ensure!(!has_short_array(value), "an array is empty, or a position has only one number");
        let geometry = Geometry::try_from(geojson::Geometry::deserialize(value)?)?;
        let vertex_count = geometry.coords_count();
        ensure!(vertex_count <= MAX_VERTEX_COUNT, "vertex count {vertex_count} exceeds {MAX_VERTEX_COUNT}");
        let bounds = geometry.bounding_rect().context("the geometry is empty")?;
        let mut corners = convert_bbox(&[bounds.min().x, bounds.min().y, bounds.max().x, bounds.max().y])?;
        let mut search_geometry = Self::default();
        search_geometry.add_parts(geometry)?;
        if search_geometry.is_crossing {
            corners = convert_bbox(&[-180.0, bounds.min().y, 180.0, bounds.max().y])?;
        }
        Ok((search_geometry, corners))
    }

    fn add_parts(&mut self, geometry: Geometry) -> Result<()> {
        let part = match geometry {
            Geometry::GeometryCollection(parts) => return parts.into_iter().try_for_each(|part| self.add_parts(part)),
            Geometry::MultiPolygon(parts) => return parts.into_iter().try_for_each(|part| self.add_parts(part.into())),
            Geometry::MultiLineString(parts) => {
                return parts.into_iter().try_for_each(|part| self.add_parts(part.into()));
            }
            Geometry::Polygon(polygon) => {
                let (exterior, interiors) = polygon.into_inner();
                let holes = interiors.into_iter().map(|ring| self.fill_ring(ring)).collect::<Result<_>>()?;
                Part { outer: self.fill_ring(exterior)?, holes }
            }
            Geometry::LineString(line) => Part { outer: Figure::new(self.unwrap_path(line)?)?, holes: Vec::new() },
            points => Part { outer: Figure::new(points)?, holes: Vec::new() },
        };
        self.parts.push(part);
        Ok(())
    }

    fn fill_ring(&mut self, ring: LineString) -> Result<Figure> {
        let ring = self.unwrap_path(ring)?;
        ensure!(ring.is_closed(), "a ring encircles a pole, which is not supported; use bbox");
        Figure::new(Polygon::new(ring, Vec::new()))
    }

    fn unwrap_path(&mut self, mut path: LineString) -> Result<LineString> {
        if !crosses_antimeridian(&path) {
            return Ok(path);
        }
        self.is_crossing = true;
        let mut previous_x = path[0].x;
        for vertex in path.coords_mut() {
            let difference = previous_x - vertex.x;
            // An edge of exactly 180 degrees does not cross.
            let turn_count = (difference.abs() / 360.0 - 0.5).ceil().copysign(difference);
            vertex.x += 360.0 * turn_count;
            ensure!(
                turn_count.abs() <= MAX_TURN_COUNT,
                "a path goes around the globe more than {MAX_TURN_COUNT} times"
            );
            previous_x = vertex.x;
        }
        Ok(path)
    }

    pub fn contains_position(&self, position: Position) -> bool {
        let is_inside = |hole: &Figure| hole.iter_points(position).any(|point| hole.geometry.contains(&point));
        self.parts.iter().any(|Part { outer, holes }| {
            outer.iter_points(position).any(|point| outer.geometry.intersects(&point)) && !holes.iter().any(is_inside)
        })
    }
}

fn has_short_array(value: &Value) -> bool {
    match value {
        Value::Array(values) => matches!(values[..], [] | [Value::Number(_)]) || values.iter().any(has_short_array),
        Value::Object(members) => members.values().any(has_short_array),
        _ => false,
    }
}

/// STAC allows less than the listing does: only RFC 3339 times, and at most one open end.
pub fn parse_datetime(text: &str) -> Result<RangeInclusive<Timestamp>> {
    let times: Vec<_> = text.split('/').filter(|bound| !matches!(*bound, "" | "..")).collect();
    ensure!(!times.is_empty(), "at most one end of an interval may be open");
    ensure!(times.into_iter().all(has_rfc_3339_form), "expected RFC 3339 times, such as 2027-07-01T12:00:00Z");
    parse_interval(text)
}

fn has_rfc_3339_form(text: &str) -> bool {
    let form = text.to_ascii_uppercase().replace(|character: char| character.is_ascii_digit(), "0");
    let Some(rest) = form.strip_prefix("0000-00-00T00:00:00") else { return false };
    let offset = rest.strip_prefix(".0").map_or(rest, |digits| digits.trim_start_matches('0'));
    matches!(offset, "Z" | "+00:00" | "-00:00")
}
