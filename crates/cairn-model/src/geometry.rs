//! GeoJSON polygons and lines, validated and bounded before they are divided into cells.

mod overlap;

use std::collections::BTreeMap;

use geo::{
    Area as _, BooleanOps, BoundingRect, Coord, Haversine, Length, LineString, MapCoords, MultiPolygon, Polygon, Rect,
    Translate, Validation,
};
use serde::Deserialize;
use serde_json::{Value, json};

pub use self::overlap::find_excess_areas;
use crate::footprint::Outline;
use crate::grid::{EARTH_RADIUS_M, Position, Resolution};
use crate::shape::unwrap_longitudes;

pub const MAX_VERTEX_COUNT: usize = 20_000;
/// Estimated from the surface area: 15,000 km² at resolution 10.
pub const MAX_CELL_COUNT: u64 = 1_000_000;
/// The total length of the rings in cell widths: 2,600 km at resolution 10.
pub const MAX_BOUNDARY_CELL_COUNT: u64 = 20_000;
pub const MAX_AREA_NAME_BYTES: usize = 200;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum GeometryError {
    #[error("not valid GeoJSON: {0}")]
    Malformed(String),
    #[error("type is {actual:.60}, expected {expected}")]
    WrongType { actual: String, expected: &'static str },
    #[error("crs {0:.100} is not WGS 84 longitude and latitude; reproject to EPSG:4326")]
    UnsupportedCrs(String),
    #[error("polygon {polygon_index}, ring {ring_index}: {cause}")]
    InvalidRing { polygon_index: usize, ring_index: usize, cause: String },
    #[error("line: {0}")]
    InvalidLine(String),
    #[error("polygon {polygon_index}: {cause}")]
    InvalidPolygon { polygon_index: usize, cause: String },
    #[error("vertex count {0} exceeds the limit {MAX_VERTEX_COUNT}; simplify the geometry")]
    TooManyVertices(usize),
    #[error("the polygon covers about {0} cells, above the limit {MAX_CELL_COUNT}")]
    TooManyCells(u64),
    #[error("the boundary crosses about {0} cells, above the limit {MAX_BOUNDARY_CELL_COUNT}")]
    BoundaryTooLong(u64),
    #[error("too many large areas overlap it; remove or shrink some")]
    TooMuchOverlap,
    #[error("property \"name\" is {0:.60}, expected 1 to {MAX_AREA_NAME_BYTES} bytes without control characters")]
    InvalidName(String),
    #[error("feature {0} has the same name; names must be unique")]
    DuplicateName(usize),
    #[error("feature {index}{}: {cause}", name.as_ref().map_or_else(String::new, |name| format!(" ({name:?})")))]
    InFeature { index: usize, name: Option<String>, cause: Box<GeometryError> },
}

/// What [`parse_areas`] does when features share a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DuplicateNames {
    Refuse,
    /// Each of them becomes `name (id)`, with the feature's `id` property or member, or else its index.
    AppendId,
}

/// Parses a Polygon or MultiPolygon, bare or as the only feature of a document. Rings may run in either direction.
///
/// An edge that spans more than 180 degrees of longitude crosses the antimeridian, and the result is cut there.
pub fn parse_geometry(object: &Value, resolution: Resolution) -> Result<MultiPolygon, GeometryError> {
    Ok(parse_polygons(find_geometry(object)?, resolution)?.into_iter().flat_map(cut_at_antimeridian).collect())
}

/// Returns the geometry of a Feature or of a collection of one feature, and otherwise `object` itself.
fn find_geometry(object: &Value) -> Result<&Value, GeometryError> {
    check_crs(object)?;
    match object["type"].as_str() {
        Some("Feature") => find_geometry(&object["geometry"]),
        Some("FeatureCollection") if object["features"].as_array().is_some_and(|features| features.len() == 1) => {
            find_geometry(&object["features"][0])
        }
        _ => Ok(object),
    }
}

/// A polygon that crosses the antimeridian is returned with longitudes from 0 to 360.
fn parse_polygons(object: &Value, resolution: Resolution) -> Result<MultiPolygon, GeometryError> {
    let coordinates: Vec<Vec<Vec<Vec<f64>>>> = match object["type"].as_str() {
        Some("Polygon") => Deserialize::deserialize(&object["coordinates"]).map(|rings| vec![rings]),
        Some("MultiPolygon") => Deserialize::deserialize(&object["coordinates"]),
        _ => {
            let actual = object["type"].to_string();
            return Err(GeometryError::WrongType { actual, expected: "Polygon or MultiPolygon" });
        }
    }
    .map_err(|error| GeometryError::Malformed(format!("coordinates: {error}")))?;

    let vertex_count = coordinates.iter().flatten().map(Vec::len).sum();
    if vertex_count > MAX_VERTEX_COUNT {
        return Err(GeometryError::TooManyVertices(vertex_count));
    }
    if coordinates.is_empty() || coordinates.iter().any(Vec::is_empty) {
        return Err(GeometryError::Malformed("coordinates: a polygon needs at least one ring".into()));
    }
    let polygons = coordinates.iter().enumerate().map(|(index, rings)| build_polygon(index, rings));
    let polygons = polygons.collect::<Result<MultiPolygon, _>>()?;
    check_size(&polygons, resolution, 1)?;
    for (polygon_index, polygon) in polygons.iter().enumerate() {
        let result = if iter_longitude_spans(polygon).any(|span| span > 180.0) {
            Err("it encircles a pole, which is not supported".to_owned())
        } else {
            polygon.check_validation().map_err(|error| error.to_string())
        };
        result.map_err(|cause| GeometryError::InvalidPolygon { polygon_index, cause })?;
    }
    Ok(polygons)
}

/// Parses a LineString, or a MultiLineString of one line as GIS programs write it, bare or as the only feature of a
/// document. The longitudes of the result continue across the antimeridian.
pub fn parse_line(object: &Value) -> Result<LineString, GeometryError> {
    let object = find_geometry(object)?;
    let coordinates = match (object["type"].as_str(), object["coordinates"].as_array().map(Vec::as_slice)) {
        (Some("LineString"), _) => &object["coordinates"],
        (Some("MultiLineString"), Some([coordinates])) => coordinates,
        _ => return Err(GeometryError::WrongType { actual: object["type"].to_string(), expected: "one LineString" }),
    };
    let positions: Vec<Vec<f64>> = Deserialize::deserialize(coordinates)
        .map_err(|error| GeometryError::Malformed(format!("coordinates: {error}")))?;
    match positions.len() {
        count @ ..2 => Err(GeometryError::InvalidLine(format!("it has {count} positions, expected at least 2"))),
        2..=MAX_VERTEX_COUNT => {
            let line = build_path(&positions).map_err(GeometryError::InvalidLine)?;
            Ok(unwrap_longitudes(line.coords().copied(), line[0].x))
        }
        count => Err(GeometryError::TooManyVertices(count)),
    }
}

/// Parses one line, which gets `width_mm`, or one polygon. The caller then calls [`Outline::validate`].
pub fn parse_outline(object: &Value, width_mm: u32, resolution: Resolution) -> Result<Outline, GeometryError> {
    let object = find_geometry(object)?;
    let to_positions = |vertices: &[Coord]| vertices.iter().copied().map(Position::from_coord).collect();
    let wrong_type =
        || GeometryError::WrongType { actual: object["type"].to_string(), expected: "one LineString or Polygon" };
    match object["type"].as_str() {
        Some("LineString" | "MultiLineString") => {
            Ok(Outline::Line { vertices: to_positions(&parse_line(object)?.0), width_mm })
        }
        Some("Polygon" | "MultiPolygon") => {
            let [polygon] = &parse_polygons(object, resolution)?.0[..] else { return Err(wrong_type()) };
            Ok(Outline::Polygon {
                rings: iter_rings(polygon).map(|ring| to_positions(&ring.0[..ring.0.len() - 1])).collect(),
            })
        }
        _ => Err(wrong_type()),
    }
}

/// Parses a FeatureCollection of named polygons, in file order. Errors count features from zero.
pub fn parse_areas(
    text: &str,
    resolution: Resolution,
    duplicate_names: DuplicateNames,
) -> Result<Vec<(String, MultiPolygon)>, GeometryError> {
    let collection: Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| GeometryError::Malformed(error.to_string()))?;
    if collection["type"] != "FeatureCollection" {
        return Err(GeometryError::WrongType { actual: collection["type"].to_string(), expected: "FeatureCollection" });
    }
    check_crs(&collection)?;
    let features = collection["features"].as_array();
    let features = features.ok_or_else(|| GeometryError::Malformed("features is not an array".into()))?;
    let mut name_counts = BTreeMap::<String, usize>::new();
    for name in features.iter().flat_map(read_name) {
        *name_counts.entry(name).or_default() += 1;
    }

    let (mut areas, mut indexes_by_name) = (Vec::new(), BTreeMap::new());
    for (index, feature) in features.iter().enumerate() {
        let locate_error =
            |cause| GeometryError::InFeature { index, name: read_name(feature).ok(), cause: Box::new(cause) };
        let geometry = parse_geometry(feature, resolution).map_err(locate_error)?;
        let mut name = read_name(feature).map_err(locate_error)?;
        if duplicate_names == DuplicateNames::AppendId && name_counts[&name] > 1 {
            let id = format_label(find_property(feature, "id")).or_else(|| format_label(&feature["id"]));
            name = format!("{name} ({})", id.unwrap_or_else(|| index.to_string()));
        }
        if let Some(first_index) = indexes_by_name.insert(name.clone(), index) {
            return Err(locate_error(GeometryError::DuplicateName(first_index)));
        }
        areas.push((name, geometry));
    }
    if let Some(&index) = find_excess_areas(areas.iter().map(|(_, geometry)| geometry), resolution).first() {
        let (name, cause) = (Some(areas[index].0.clone()), Box::new(GeometryError::TooMuchOverlap));
        return Err(GeometryError::InFeature { index, name, cause });
    }
    Ok(areas)
}

/// Returns `geometry` as a GeoJSON MultiPolygon.
pub fn format_geometry(geometry: &MultiPolygon) -> Value {
    let format_ring = |ring: &LineString| ring.coords().map(|vertex| json!([vertex.x, vertex.y])).collect::<Value>();
    let polygons = geometry.iter().map(|polygon| iter_rings(polygon).map(format_ring).collect::<Value>());
    json!({"type": "MultiPolygon", "coordinates": polygons.collect::<Value>()})
}

/// RFC 7946 dropped `crs`, but GIS programs still write it, and a projected file must not be read as degrees.
fn check_crs(object: &Value) -> Result<(), GeometryError> {
    let crs = &object["crs"];
    let name = [&crs["properties"]["name"], &crs["properties"]["code"], crs].into_iter().find_map(format_label);
    let code = name.as_deref().and_then(|name| name.rsplit([':', '/']).next()).map(str::to_uppercase);
    if crs.is_null() || matches!(code.as_deref(), Some("CRS84" | "CRS84H" | "4326" | "4979")) {
        return Ok(());
    }
    Err(GeometryError::UnsupportedCrs(name.map_or_else(|| crs.to_string(), |name| format!("{name:?}"))))
}

/// Ignores letter case, because conversions from shapefiles write `NAME`.
fn find_property<'a>(feature: &'a Value, key: &str) -> &'a Value {
    let properties = &feature["properties"];
    let find_other_case = || Some(properties.as_object()?.iter().find(|(name, _)| name.eq_ignore_ascii_case(key))?.1);
    properties.get(key).or_else(find_other_case).unwrap_or(&Value::Null)
}

fn format_label(value: &Value) -> Option<String> {
    value.as_str().map(|text| text.trim().to_owned()).or_else(|| value.as_number().map(ToString::to_string))
}

fn read_name(feature: &Value) -> Result<String, GeometryError> {
    let property = find_property(feature, "name");
    format_label(property)
        .filter(|name| (1..=MAX_AREA_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control))
        .ok_or_else(|| GeometryError::InvalidName(property.to_string()))
}

/// Returns the distance between the centres of neighbouring cells of average size.
pub(crate) fn get_cell_width_m(resolution: Resolution) -> f64 {
    resolution.edge_length_m() * 3f64.sqrt()
}

fn build_path(positions: &[Vec<f64>]) -> Result<LineString, String> {
    let vertices = positions.iter().enumerate().map(|(index, position)| match position[..] {
        [x, y, ..] => Position::from_degrees(y, x).map(|_| Coord { x, y }).map_err(|error| {
            format!("position {index}: {error}; positions are [longitude, latitude] in degrees, never projected")
        }),
        _ => Err(format!("position {index} is {position:?}, expected [longitude, latitude]")),
    });
    vertices.collect()
}

fn build_ring(positions: &[Vec<f64>]) -> Result<LineString, String> {
    let ring = build_path(positions)?;
    match positions {
        [_, _, _, _, ..] if ring.is_closed() => Ok(ring),
        [first, _, .., last] if !ring.is_closed() => {
            Err(format!("it is not closed: the first position is {first:?} and the last is {last:?}"))
        }
        _ => Err(format!("it has {} positions, expected at least 4", positions.len())),
    }
}

/// A polygon that crosses the antimeridian is returned with longitudes from 0 to 360.
fn build_polygon(polygon_index: usize, rings: &[Vec<Vec<f64>>]) -> Result<Polygon, GeometryError> {
    let rings = rings.iter().enumerate().map(|(ring_index, positions)| {
        build_ring(positions).map_err(|cause| GeometryError::InvalidRing { polygon_index, ring_index, cause })
    });
    let mut rings = rings.collect::<Result<Vec<_>, _>>()?;
    let polygon = Polygon::new(rings.remove(0), rings);
    if crosses_antimeridian(polygon.exterior()) {
        return Ok(polygon.map_coords(|Coord { x, y }| Coord { x: x.rem_euclid(360.0), y }));
    }
    Ok(polygon)
}

/// Returns whether an edge spans over 180 degrees of longitude. One from -180 to 180 is the side of a box around the world.
pub fn crosses_antimeridian(path: &LineString) -> bool {
    path.lines().any(|edge| edge.dx().abs() > 180.0 && edge.dx().abs() < 360.0)
}

/// Returns the surface of `polygons` in cells of the mean size.
pub fn estimate_cell_count(polygons: &MultiPolygon, resolution: Resolution) -> u64 {
    let equal_area = polygons.map_coords(|Coord { x, y }| Coord { x: x.to_radians(), y: y.to_radians().sin() });
    (equal_area.unsigned_area() * EARTH_RADIUS_M.powi(2) / resolution.area_m2()) as u64
}

/// Returns the length of all rings in cell widths.
fn estimate_boundary_cell_count(polygons: &MultiPolygon, resolution: Resolution) -> u64 {
    let boundary_m: f64 = polygons.iter().flat_map(iter_rings).map(|ring| Haversine.length(ring)).sum();
    (boundary_m / get_cell_width_m(resolution)) as u64
}

/// Returns whether `polygons` cost about as little to divide into cells as a result of [`parse_geometry`] can. That holds for
/// every such result, also with rounded vertices.
pub fn is_within_limits(polygons: &MultiPolygon, resolution: Resolution) -> bool {
    /// A cut at the antimeridian can double the boundary.
    const LIMIT_FACTOR: u64 = 3;
    let is_valid_ring = |ring: &LineString| {
        ring.coords().all(|vertex| Position::from_degrees(vertex.y, vertex.x).is_ok())
            && ring.lines().all(|edge| edge.dx().abs() < 181.0)
    };
    polygons.iter().flat_map(iter_rings).all(is_valid_ring) && check_size(polygons, resolution, LIMIT_FACTOR).is_ok()
}

fn check_size(polygons: &MultiPolygon, resolution: Resolution, limit_factor: u64) -> Result<(), GeometryError> {
    let cell_count = estimate_cell_count(polygons, resolution);
    if cell_count > limit_factor * MAX_CELL_COUNT {
        return Err(GeometryError::TooManyCells(cell_count));
    }
    let boundary_cell_count = estimate_boundary_cell_count(polygons, resolution);
    if boundary_cell_count > limit_factor * MAX_BOUNDARY_CELL_COUNT {
        return Err(GeometryError::BoundaryTooLong(boundary_cell_count));
    }
    Ok(())
}

/// Returns the polygon of the closed `rings`, or its parts on each side of the antimeridian. A vertex is a longitude and
/// a latitude.
pub fn split_rings_at_antimeridian(rings: &[Vec<[f64; 2]>]) -> Vec<Vec<Vec<[f64; 2]>>> {
    let mut paths = rings.iter().cloned().map(LineString::from);
    let Some(exterior) = paths.next().filter(crosses_antimeridian) else { return vec![rings.to_vec()] };
    let polygon =
        Polygon::new(exterior, paths.collect()).map_coords(|Coord { x, y }| Coord { x: x.rem_euclid(360.0), y });
    let convert_ring = |ring: &LineString| ring.coords().map(|vertex| [vertex.x, vertex.y]).collect();
    cut_at_antimeridian(polygon).iter().map(|part| iter_rings(part).map(convert_ring).collect()).collect()
}

fn cut_at_antimeridian(polygon: Polygon) -> Vec<Polygon> {
    if polygon.exterior().coords().all(|vertex| vertex.x <= 180.0) {
        return vec![polygon];
    }
    // Clipping rounds to a grid that is proportional to the extent of its operands, so the boxes are small too.
    let bounds = polygon.bounding_rect().expect("the polygon has a vertex");
    let margin = bounds.width().max(bounds.height());
    let (min, max) = (bounds.min() - Coord { x: margin, y: margin }, bounds.max() + Coord { x: margin, y: margin });
    let clip_side = |outer_x| polygon.intersection(&Rect::new((outer_x, min.y), (180.0, max.y)).to_polygon());
    let parts = clip_side(min.x.min(180.0)).into_iter().chain(clip_side(max.x).translate(-360.0, 0.0));
    // Clipping rounds coordinates, which can leave the cut just out of range.
    parts.map(|part| part.map_coords(|Coord { x, y }| Coord { x: x.clamp(-180.0, 180.0), y })).collect()
}

fn iter_rings(polygon: &Polygon) -> impl Iterator<Item = &LineString> {
    std::iter::once(polygon.exterior()).chain(polygon.interiors())
}

fn iter_longitude_spans(polygon: &Polygon) -> impl Iterator<Item = f64> {
    polygon.exterior().lines().map(|edge| edge.dx().abs())
}

#[cfg(test)]
mod tests {
    use h3o::geom::{ContainmentMode, TilerBuilder};

    use super::*;
    use crate::grid::{Cell, Region};
    use crate::shape::{Rasterizer, Shape};

    const RESOLUTION: Resolution = Resolution::Ten;

    fn make_ring(west: f64, south: f64, east: f64, north: f64) -> Value {
        json!([[west, south], [east, south], [east, north], [west, north], [west, south]])
    }

    fn make_polygon(ring: Value) -> Value {
        json!({"type": "Polygon", "coordinates": [ring]})
    }

    /// Also checks that the `h3o` library selects the same cells.
    fn parse_region(object: &Value, resolution: Resolution) -> Result<Region, GeometryError> {
        let geometry = parse_geometry(object, resolution)?;
        let region = Rasterizer::new(resolution).compute_region(&Shape::from_polygons(&geometry.0));
        let mut tiler = TilerBuilder::new(resolution).containment_mode(ContainmentMode::ContainsCentroid).build();
        tiler.add_batch(geometry).unwrap();
        assert_eq!(region, tiler.into_coverage().map(|cell| Cell(cell.into())).collect());
        Ok(region)
    }

    #[test]
    fn a_thin_footprint_across_the_antimeridian_keeps_both_parts() {
        let (west, east, south, north) = (179.9995, -179.9995, 68.0, 68.000_000_1);
        let ring = vec![[west, south], [east, south], [east, north], [west, north], [west, south]];
        assert_eq!(split_rings_at_antimeridian(&[ring]).len(), 2);
    }

    fn count_cells(object: &Value) -> usize {
        parse_region(object, RESOLUTION).unwrap().count_cells()
    }

    fn make_collection(properties: &[Value]) -> Value {
        let geometry = make_polygon(make_ring(-150.0, 68.0, -149.9, 68.05));
        let features =
            properties.iter().map(|entry| json!({"type": "Feature", "properties": entry, "geometry": geometry}));
        json!({"type": "FeatureCollection", "features": features.collect::<Value>()})
    }

    fn parse_names(text: &str, duplicate_names: DuplicateNames) -> Result<Vec<String>, String> {
        let areas = parse_areas(text, RESOLUTION, duplicate_names).map_err(|error| error.to_string())?;
        Ok(areas.into_iter().map(|(name, _)| name).collect())
    }

    #[test]
    fn orientation_altitude_and_repeated_vertices_do_not_change_the_cells() {
        let expected = parse_region(&make_polygon(make_ring(10.0, 68.0, 10.1, 68.05)), RESOLUTION).unwrap();
        assert!(expected.count_cells() > 1000);
        let clockwise =
            json!([[10, 68, 5], [10, 68.05, 5], [10, 68.05, 5], [10.1, 68.05, 5], [10.1, 68, 5], [10, 68, 5]]);
        assert_eq!(parse_region(&make_polygon(clockwise), RESOLUTION).unwrap(), expected);
    }

    #[test]
    fn holes_are_subtracted_and_overlapping_parts_count_once() {
        let (outer, inner) = (make_ring(10.0, 68.0, 10.1, 68.05), make_ring(10.02, 68.01, 10.06, 68.03));
        let [outer_count, inner_count] = [&outer, &inner].map(|ring| count_cells(&make_polygon(ring.clone())));
        assert_eq!(count_cells(&json!({"type": "Polygon", "coordinates": [outer, inner]})), outer_count - inner_count);
        assert_eq!(count_cells(&json!({"type": "MultiPolygon", "coordinates": [[outer], [inner]]})), outer_count);
    }

    #[test]
    fn polygon_across_the_antimeridian_equals_its_two_halves() {
        let halves = [[make_ring(179.9, 71.0, 180.0, 71.05)], [make_ring(-180.0, 71.0, -179.9, 71.05)]];
        let expected = parse_region(&json!({"type": "MultiPolygon", "coordinates": halves}), RESOLUTION).unwrap();
        assert!((2000..3500).contains(&expected.count_cells()), "40 km² are about 2,700 cells");
        let crossing = parse_geometry(&make_polygon(make_ring(179.9, 71.0, -179.9, 71.05)), RESOLUTION).unwrap();
        assert_eq!(parse_region(&format_geometry(&crossing), RESOLUTION).unwrap(), expected);
    }

    #[test]
    fn invalid_geometry_is_refused_with_its_cause() {
        let cases = [
            (json!({"type": "Point", "coordinates": [1, 2]}), "type is \"Point\""),
            (json!(null), "type is null"),
            (json!({"type": "Polygon", "coordinates": []}), "at least one ring"),
            (make_polygon(json!([[0, 0], [null, 0]])), "coordinates: invalid type: null"),
            (make_polygon(json!([[0, 0], [1]])), "position 1 is [1.0]"),
            (make_polygon(json!([[0, 0], [0.1, 0], [0, 0]])), "3 positions"),
            (make_polygon(json!([[0, 0], [0.1, 0], [0.1, 0.1], [0, 0.1]])), "not closed"),
            (make_polygon(json!([[0, 0], [0.1, 0.1], [0.1, 0], [0, 0.1], [0, 0]])), "self-intersection"),
            (make_polygon(json!([[0, 0], [0.1, 0], [0.2, 0], [0, 0]])), "self-intersection"),
            (make_polygon(json!([[0, 0], [0, 0], [0, 0], [0, 0]])), "distinct points"),
            (make_polygon(make_ring(68.0, -150.0, 68.1, -149.0)), "lat -150"),
            (make_polygon(make_ring(431_000.0, 7.6e6, 432_000.0, 7.7e6)), "never projected"),
            (make_polygon(make_ring(-180.0, -90.0, 180.0, 90.0)), "cells, above the limit 1000000"),
            (make_polygon(make_ring(-179.0, -89.0, 179.0, 89.0)), "cells, above the limit 1000000"),
            (make_polygon(make_ring(0.0, 0.0, 90.0, 1e-6)), "boundary"),
            (make_polygon(make_ring(-180.0, 89.99, 180.0, 90.0)), "pole"),
            (make_polygon(json!([[-120, 89.9], [0, 89.9], [120, 89.9], [-120, 89.9]])), "pole"),
            (make_polygon(json!(vec![[0, 0]; MAX_VERTEX_COUNT + 1])), "vertex count 20001"),
        ];
        for (object, expected) in cases {
            let message = parse_geometry(&object, RESOLUTION).unwrap_err().to_string();
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }

    #[test]
    fn large_areas_are_refused_only_if_hundreds_overlap() {
        let parse_squares = |count: u32, step: f64| {
            let to_feature = |index: u32| {
                let (west, south) = (step * f64::from(index % 100), step * f64::from(index / 100));
                let geometry = make_polygon(make_ring(west, south, west + 1.0, south + 1.0));
                json!({"type": "Feature", "properties": {"name": index}, "geometry": geometry})
            };
            let collection =
                json!({"type": "FeatureCollection", "features": Vec::from_iter((0..count).map(to_feature))});
            parse_areas(&collection.to_string(), RESOLUTION, DuplicateNames::Refuse).map(|areas| areas.len())
        };
        assert_eq!([parse_squares(100, 0.0), parse_squares(1000, 0.9)], [Ok(100), Ok(1000)]);
        let message = parse_squares(300, 0.0).unwrap_err().to_string();
        assert!(message.contains("too many large areas overlap it"), "{message}");
    }

    #[test]
    fn repeated_names_are_refused_or_get_their_id() {
        let properties = [
            json!({"name": "Creek", "id": "07"}),
            json!({"NAME": " Lake "}),
            json!({"name": "Creek"}),
            json!({"name": 5}),
        ];
        let text = format!("\u{feff}{:#}\r\n", make_collection(&properties));
        assert_eq!(parse_names(&text, DuplicateNames::AppendId).unwrap(), ["Creek (07)", "Lake", "Creek (2)", "5"]);
        assert_eq!(
            parse_names(&text, DuplicateNames::Refuse).unwrap_err(),
            "feature 2 (\"Creek\"): feature 0 has the same name; names must be unique"
        );
        let unnamed = make_collection(&[json!(null)]).to_string();
        assert!(parse_names(&unnamed, DuplicateNames::Refuse).unwrap_err().starts_with("feature 0: property \"name\""));
    }

    #[test]
    fn only_a_wgs84_crs_is_accepted() {
        let cases =
            [("urn:ogc:def:crs:OGC:1.3:CRS84", true), ("EPSG:4326", true), ("urn:ogc:def:crs:EPSG::3338", false)];
        for (name, is_accepted) in cases {
            let mut collection = make_collection(&[json!({"name": "a"})]);
            collection["crs"] = json!({"type": "name", "properties": {"name": name}});
            let error = parse_names(&collection.to_string(), DuplicateNames::Refuse).err();
            assert_eq!(error.map(|message| message.contains(name)), (!is_accepted).then_some(true));
        }
    }
}
