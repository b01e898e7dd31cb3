//! GeoJSON files: the named areas of a fleet, and single geometries.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail};
use cairn_model::fleet::Area;
use cairn_model::geometry::{DuplicateNames, parse_areas};
use cairn_model::grid::Resolution;
use serde_json::Value;

use crate::table::read_text;

/// Other geospatial formats: the name, the first bytes, and the extensions that identify each.
const OTHER_FORMATS: [(&str, &[u8], &[&str]); 6] = [
    ("a Shapefile", b"\0\0\x27\x0a", &["shp", "shx", "dbf", "prj"]),
    ("a GeoPackage", b"SQLite format 3\0", &["gpkg"]),
    ("FlatGeobuf", b"fgb\x03", &["fgb"]),
    ("GeoParquet", b"PAR1", &["parquet"]),
    ("a ZIP archive, such as KMZ or a zipped Shapefile", b"PK\x03\x04", &["zip", "kmz"]),
    ("KML or another XML format", b"<", &["kml", "gml", "gpx"]),
];

/// Returns the content of a GeoJSON file. For another geospatial format, the error gives the command that converts it.
pub fn read_geojson(path: &Path) -> Result<Value> {
    let parse_file =
        || serde_json::from_str(&read_text(path)?).with_context(|| format!("{} is not JSON", path.display()));
    parse_file().map_err(|error| explain_format(path).map_or(error, anyhow::Error::msg))
}

fn explain_format(path: &Path) -> Option<String> {
    let mut head = Vec::new();
    std::fs::File::open(path).ok()?.take(64).read_to_end(&mut head).ok()?;
    let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
    let (format, _, _) = OTHER_FORMATS
        .into_iter()
        .find(|(_, magic, extensions)| head.starts_with(magic) || extensions.contains(&extension.as_str()))?;
    let source = match extension.as_str() {
        "zip" => format!("/vsizip/{}", path.display()),
        "shx" | "dbf" | "prj" => path.with_extension("shp").display().to_string(),
        _ => path.display().to_string(),
    };
    Some(format!(
        "{} is {format}, not GeoJSON; convert it with GDAL: ogr2ogr -f GeoJSON -t_srs EPSG:4326 converted.geojson '{}'",
        path.display(),
        source.replace('\'', r"'\''")
    ))
}

/// Reads areas that are named by the property `name`.
pub fn read_areas(path: &Path, resolution: Resolution, duplicate_names: DuplicateNames) -> Result<Vec<Area>> {
    read_areas_named_by(path, "name", resolution, duplicate_names)
}

/// Reads areas that are named by `name_property`, in any letter case.
pub fn read_areas_named_by(
    path: &Path,
    name_property: &str,
    resolution: Resolution,
    duplicate_names: DuplicateNames,
) -> Result<Vec<Area>> {
    let mut collection = read_geojson(path)?;
    let features = collection.get_mut("features").and_then(Value::as_array_mut).into_iter().flatten();
    for (index, feature) in features.enumerate() {
        let Some(properties) = feature.get_mut("properties").and_then(Value::as_object_mut) else { continue };
        let other_case =
            || properties.iter().find(|(key, _)| key.eq_ignore_ascii_case(name_property)).map(|(_, name)| name);
        let Some(name) = properties.get(name_property).or_else(other_case).cloned() else {
            let keys: Vec<_> = properties.keys().take(20).collect();
            bail!(
                "{}: feature {index} has no property {name_property:?}, only {keys:?}; see --name-property",
                path.display()
            );
        };
        properties.insert("name".into(), name);
    }
    let areas = parse_areas(&collection.to_string(), resolution, duplicate_names)
        .with_context(|| path.display().to_string())?;
    Ok(areas.into_iter().map(|(name, geometry)| Area::new(name, geometry, resolution)).collect())
}
