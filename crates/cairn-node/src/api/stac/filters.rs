//! The search parameters `intersects` and `datetime`.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use cairn_model::Timestamp;
use cairn_model::geometry::{MAX_VERTEX_COUNT, crosses_antimeridian};
use cairn_model::grid::Position;
use geo::{BoundingRect, Coord, CoordsIter, Geometry, Intersects, MapCoords, Point};
use serde::Deserialize;
use serde_json::Value;

use crate::api::archive::{convert_bbox, parse_interval};

/// Any GeoJSON geometry. As in `/v1/query`, an edge that spans over 180 degrees of longitude crosses the antimeridian.
#[derive(Default)]
pub struct SearchGeometry {
    plain_parts: Vec<Geometry>,
    /// With longitudes from 0 to 360.
    crossing_parts: Vec<Geometry>,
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
        search_geometry.add_parts(geometry);
        if !search_geometry.crossing_parts.is_empty() {
            corners = convert_bbox(&[-180.0, bounds.min().y, 180.0, bounds.max().y])?;
        }
        Ok((search_geometry, corners))
    }

    fn add_parts(&mut self, geometry: Geometry) {
        let is_crossing = match geometry {
            Geometry::GeometryCollection(parts) => return parts.into_iter().for_each(|part| self.add_parts(part)),
            Geometry::MultiPolygon(parts) => return parts.into_iter().for_each(|part| self.add_parts(part.into())),
            Geometry::MultiLineString(parts) => return parts.into_iter().for_each(|part| self.add_parts(part.into())),
            Geometry::Polygon(ref polygon) => crosses_antimeridian(polygon.exterior()),
            Geometry::LineString(ref line) => crosses_antimeridian(line),
            _ => false,
        };
        if is_crossing {
            self.crossing_parts.push(geometry.map_coords(|Coord { x, y }| Coord { x: x.rem_euclid(360.0), y }));
        } else {
            self.plain_parts.push(geometry);
        }
    }

    pub fn contains_position(&self, position: Position) -> bool {
        let has_point =
            |parts: &[Geometry], lon| parts.iter().any(|part| part.intersects(&Point::new(lon, position.lat())));
        has_point(&self.plain_parts, position.lon())
            || has_point(&self.crossing_parts, position.lon().rem_euclid(360.0))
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
