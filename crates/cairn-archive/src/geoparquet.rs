//! Writes observations as GeoParquet 1.1, for the indexes of packs and for `cairn export`.
//!
//! Every file has the columns of [`ObservationRow`], and then its writer's own. Coordinates are WGS 84 degrees.

use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use cairn_model::envelope::Envelope;
use cairn_model::footprint::Outline;
use cairn_model::geometry::split_rings_at_antimeridian;
use cairn_model::grid::Position;
use parquet::basic::Compression;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use serde_json::json;

/// In the order of [`build_columns`].
const COMMON_SCHEMA: &str = "
    optional binary id (STRING);
    optional binary source (STRING);
    optional int64 captured_at (TIMESTAMP(MILLIS, true));
    optional binary kind (STRING);
    optional double lat;
    optional double lon;
    optional double radius_m;
    optional double importance;
    optional binary media_type (STRING);
    optional int64 size_bytes;
    optional binary payload_hash (STRING);
    optional binary properties (STRING);
    optional binary geometry;
    optional binary footprint;
    optional double width_m;
    optional binary supersedes (STRING);";
const WKB_LITTLE_ENDIAN: u8 = 1;
const WKB_POINT: u32 = 1;
const WKB_LINE_STRING: u32 = 2;
const WKB_POLYGON: u32 = 3;
const WKB_MULTI_LINE_STRING: u32 = 5;
const WKB_MULTI_POLYGON: u32 = 6;

/// A vertex is longitude and latitude.
pub enum FootprintGeometry {
    LineString(Vec<[f64; 2]>),
    /// Each ring repeats its first vertex.
    Polygon(Vec<Vec<[f64; 2]>>),
}

pub struct ObservationRow {
    pub id: String,
    pub source: String,
    pub captured_at_ms: i64,
    pub kind: String,
    pub lat: f64,
    pub lon: f64,
    pub radius_m: f64,
    pub importance: f64,
    pub media_type: String,
    pub size_bytes: u32,
    pub payload_hash: String,
    /// The text of a JSON object.
    pub properties: String,
    /// `None` for the disc of `radius_m`.
    pub footprint: Option<FootprintGeometry>,
    /// Of a line.
    pub width_m: Option<f64>,
    pub supersedes: Vec<String>,
}

impl From<&Envelope> for ObservationRow {
    fn from(envelope: &Envelope) -> Self {
        let (header, metadata) = (envelope.header(), &envelope.header().metadata);
        let convert_vertex = |vertex: &Position| [vertex.lon(), vertex.lat()];
        let convert_ring = |ring: &Vec<Position>| ring.iter().chain(ring.first()).map(convert_vertex).collect();
        let (footprint, width_m) = match &metadata.outline {
            None => (None, None),
            Some(Outline::Line { vertices, width_mm }) => (
                Some(FootprintGeometry::LineString(vertices.iter().map(convert_vertex).collect())),
                Some(f64::from(*width_mm) / 1000.0),
            ),
            Some(Outline::Polygon { rings }) => {
                (Some(FootprintGeometry::Polygon(rings.iter().map(convert_ring).collect())), None)
            }
        };
        Self {
            id: envelope.id().to_string(),
            source: metadata.source.clone(),
            captured_at_ms: metadata.captured_at,
            kind: metadata.kind.clone(),
            lat: metadata.position.lat(),
            lon: metadata.position.lon(),
            radius_m: metadata.radius_m(),
            importance: metadata.importance(),
            media_type: metadata.media_type.clone(),
            size_bytes: header.size_bytes,
            payload_hash: blake3::Hash::from(header.payload_hash).to_string(),
            properties: if metadata.properties.is_empty() { "{}".into() } else { metadata.properties.clone() },
            footprint,
            width_m,
            supersedes: metadata.supersedes.iter().map(ToString::to_string).collect(),
        }
    }
}

/// The values of one column, in the order of the rows. `None` is null.
pub enum Column {
    /// Text or bytes.
    Binary(Vec<Option<ByteArray>>),
    Integer(Vec<Option<i64>>),
    Float(Vec<Option<f64>>),
    Boolean(Vec<Option<bool>>),
}

impl Column {
    pub fn from_texts<T: AsRef<str>>(texts: impl IntoIterator<Item = Option<T>>) -> Self {
        Self::Binary(texts.into_iter().map(|text| text.map(|text| text.as_ref().into())).collect())
    }
}

fn begin_wkb(geometry_type: u32) -> Vec<u8> {
    [&[WKB_LITTLE_ENDIAN][..], &geometry_type.to_le_bytes()].concat()
}

fn append_path(wkb: &mut Vec<u8>, vertices: &[[f64; 2]]) {
    wkb.extend((vertices.len() as u32).to_le_bytes());
    wkb.extend(vertices.as_flattened().iter().flat_map(|coordinate| coordinate.to_le_bytes()));
}

fn encode_point(row: &ObservationRow) -> ByteArray {
    [begin_wkb(WKB_POINT), row.lon.to_le_bytes().into(), row.lat.to_le_bytes().into()].concat().into()
}

/// Returns the parts of a line between its crossings of the antimeridian.
fn split_line_at_antimeridian(vertices: &[[f64; 2]]) -> Vec<Vec<[f64; 2]>> {
    let (mut parts, mut part) = (Vec::new(), Vec::<[f64; 2]>::new());
    for &[lon, lat] in vertices {
        if let Some(&[previous_lon, previous_lat]) = part.last()
            && (lon - previous_lon).abs() > 180.0
        {
            let edge_lon = 180f64.copysign(previous_lon);
            let span = lon + 2.0 * edge_lon - previous_lon;
            let fraction = if span == 0.0 { 0.0 } else { (edge_lon - previous_lon) / span };
            let edge_lat = previous_lat + fraction * (lat - previous_lat);
            part.push([edge_lon, edge_lat]);
            parts.push(std::mem::replace(&mut part, vec![[-edge_lon, edge_lat]]));
        }
        part.push([lon, lat]);
    }
    parts.push(part);
    // A vertex on the antimeridian leaves a part without length, which readers take for invalid.
    let has_length = |part: &Vec<[f64; 2]>| part.iter().any(|vertex| *vertex != part[0]);
    if parts.iter().any(has_length) {
        parts.retain(has_length);
    }
    parts
}

/// Readers draw straight edges in degrees, so a footprint across the antimeridian is cut there. Cutting leaves nothing of a
/// polygon without area, so its exterior becomes a line.
fn encode_footprint(footprint: &FootprintGeometry) -> ByteArray {
    let encode_line = |vertices: &Vec<[f64; 2]>| {
        let mut wkb = begin_wkb(WKB_LINE_STRING);
        append_path(&mut wkb, vertices);
        wkb
    };
    let encode_polygon = |rings: &Vec<Vec<[f64; 2]>>| {
        let mut wkb = begin_wkb(WKB_POLYGON);
        wkb.extend((rings.len() as u32).to_le_bytes());
        rings.iter().for_each(|ring| append_path(&mut wkb, ring));
        wkb
    };
    let (collection_type, mut parts): (_, Vec<_>) = match footprint {
        FootprintGeometry::LineString(vertices) => {
            (WKB_MULTI_LINE_STRING, split_line_at_antimeridian(vertices).iter().map(encode_line).collect())
        }
        FootprintGeometry::Polygon(rings) => match &split_rings_at_antimeridian(rings)[..] {
            [] => return encode_footprint(&FootprintGeometry::LineString(rings[0].clone())),
            polygons => (WKB_MULTI_POLYGON, polygons.iter().map(encode_polygon).collect()),
        },
    };
    if parts.len() != 1 {
        parts.insert(0, [begin_wkb(collection_type), (parts.len() as u32).to_le_bytes().into()].concat());
    }
    parts.concat().into()
}

fn build_columns(rows: &[ObservationRow]) -> Vec<Column> {
    let build_texts = |get: fn(&ObservationRow) -> &String| Column::from_texts(rows.iter().map(get).map(Some));
    let build_floats = |get: fn(&ObservationRow) -> f64| Column::Float(rows.iter().map(get).map(Some).collect());
    let build_integers = |get: fn(&ObservationRow) -> i64| Column::Integer(rows.iter().map(get).map(Some).collect());
    vec![
        build_texts(|row| &row.id),
        build_texts(|row| &row.source),
        build_integers(|row| row.captured_at_ms),
        build_texts(|row| &row.kind),
        build_floats(|row| row.lat),
        build_floats(|row| row.lon),
        build_floats(|row| row.radius_m),
        build_floats(|row| row.importance),
        build_texts(|row| &row.media_type),
        build_integers(|row| row.size_bytes.into()),
        build_texts(|row| &row.payload_hash),
        build_texts(|row| &row.properties),
        Column::Binary(rows.iter().map(|row| Some(encode_point(row))).collect()),
        Column::Binary(rows.iter().map(|row| row.footprint.as_ref().map(encode_footprint)).collect()),
        Column::Float(rows.iter().map(|row| row.width_m).collect()),
        Column::from_texts(rows.iter().map(|row| Some(row.supersedes.join(",")))),
    ]
}

fn write_column<T: DataType, W: Write + Send>(
    group: &mut SerializedRowGroupWriter<W>,
    values: Vec<Option<T::T>>,
) -> Result<()> {
    let definition_levels: Vec<_> = values.iter().map(|value| i16::from(value.is_some())).collect();
    let values: Vec<_> = values.into_iter().flatten().collect();
    let mut column = group.next_column()?.expect("the schema has a field for every column");
    column.typed::<T>().write_batch(&values, Some(&definition_levels), None)?;
    Ok(column.close()?)
}

pub struct GeoParquetWriter<W: Write + Send>(SerializedFileWriter<W>);

impl<W: Write + Send> GeoParquetWriter<W> {
    /// `extra_schema` declares the further columns, each `optional`, in Parquet's schema language.
    pub fn new(output: W, extra_schema: &str) -> Result<Self> {
        let schema = parse_message_type(&format!("message observation {{ {COMMON_SCHEMA} {extra_schema} }}"))?;
        let geo = json!({
            "version": "1.1.0",
            "primary_column": "geometry",
            "columns": {
                "geometry": {"encoding": "WKB", "geometry_types": ["Point"]},
                "footprint": {"encoding": "WKB", "geometry_types": ["LineString", "Polygon", "MultiLineString", "MultiPolygon"]},
            },
        });
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            // Most columns have no repeats, and the compression removes those of the others.
            .set_dictionary_enabled(false)
            .set_key_value_metadata(Some(vec![KeyValue::new("geo".into(), geo.to_string())]));
        Ok(Self(SerializedFileWriter::new(output, Arc::new(schema), Arc::new(properties.build()))?))
    }

    /// `extra_columns` are those of the `extra_schema`, in its order.
    pub fn write_row_group(&mut self, rows: &[ObservationRow], extra_columns: Vec<Column>) -> Result<()> {
        let mut group = self.0.next_row_group()?;
        for column in build_columns(rows).into_iter().chain(extra_columns) {
            match column {
                Column::Binary(values) => write_column::<ByteArrayType, W>(&mut group, values)?,
                Column::Integer(values) => write_column::<Int64Type, W>(&mut group, values)?,
                Column::Float(values) => write_column::<DoubleType, W>(&mut group, values)?,
                Column::Boolean(values) => write_column::<BoolType, W>(&mut group, values)?,
            }
        }
        Ok(group.close().map(drop)?)
    }

    pub(crate) fn add_metadata(&mut self, key: &str, value: String) {
        self.0.append_key_value_metadata(KeyValue::new(key.into(), value));
    }

    /// The caller may take what has been written so far.
    pub fn get_output_mut(&mut self) -> &mut W {
        self.0.inner_mut()
    }

    pub fn finish(self) -> Result<W> {
        Ok(self.0.into_inner()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_polygon_without_area_across_the_antimeridian_keeps_its_outline() {
        let ring = vec![[179.999, 70.0], [-179.999, 70.0], [-179.998, 70.0], [179.999, 70.0]];
        let wkb = encode_footprint(&FootprintGeometry::Polygon(vec![ring.clone()]));
        assert_eq!(wkb.data(), encode_footprint(&FootprintGeometry::LineString(ring)).data());
    }

    #[test]
    fn a_line_that_starts_on_the_antimeridian_has_no_part_without_length() {
        let parts = split_line_at_antimeridian(&[[180.0, 70.0], [-179.9, 70.0]]);
        assert!(parts.len() == 1 && parts[0] == [[-180.0, 70.0], [-179.9, 70.0]], "{parts:?}");
    }
}
