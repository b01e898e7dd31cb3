//! The GeoParquet output of `cairn export`.

use anyhow::Result;
use cairn_archive::geoparquet::{Column, FootprintGeometry, GeoParquetWriter, ObservationRow};
use cairn_client::{Footprint, Header};

use super::export::Row;

/// Readers are slow on small row groups, and this many rows take about 50 MB of memory.
const ROW_GROUP_ROW_COUNT: usize = 50_000;
const EXPORT_SCHEMA: &str = "
    optional boolean retracted;
    optional binary superseded_by (STRING);
    optional binary payload_path (STRING);
    optional boolean has_unknown_corrections;
    optional boolean is_unconfirmed;";

pub struct ParquetEncoder {
    writer: GeoParquetWriter<Vec<u8>>,
    rows: Vec<Row>,
}

fn convert_header(header: Header) -> Result<ObservationRow> {
    Ok(ObservationRow {
        id: header.id,
        source: header.source,
        captured_at_ms: header.captured_at.as_millisecond(),
        kind: header.kind,
        lat: header.lat,
        lon: header.lon,
        radius_m: header.radius_m,
        importance: header.importance,
        media_type: header.media_type,
        size_bytes: header.size_bytes.try_into()?,
        payload_hash: header.payload_hash,
        properties: serde_json::to_string(&header.properties)?,
        footprint: header.footprint.map(|footprint| match footprint {
            Footprint::LineString(vertices) => FootprintGeometry::LineString(vertices),
            Footprint::Polygon(rings) => FootprintGeometry::Polygon(rings),
        }),
        width_m: header.width_m,
        supersedes: header.supersedes,
    })
}

impl ParquetEncoder {
    pub fn new() -> Result<Self> {
        Ok(Self { writer: GeoParquetWriter::new(Vec::new(), EXPORT_SCHEMA)?, rows: Vec::new() })
    }

    /// Appends to `output` whatever part of the file is complete.
    pub fn encode_rows(&mut self, rows: impl IntoIterator<Item = Row>, output: &mut Vec<u8>) -> Result<()> {
        self.rows.extend(rows);
        if self.rows.len() >= ROW_GROUP_ROW_COUNT {
            self.write_row_group()?;
            output.append(self.writer.get_output_mut());
        }
        Ok(())
    }

    fn write_row_group(&mut self) -> Result<()> {
        let columns = vec![
            Column::Boolean(self.rows.iter().map(|row| Some(row.retracted)).collect()),
            Column::from_texts(self.rows.iter().map(|row| Some(row.superseded_by.join(",")))),
            Column::from_texts(self.rows.iter().map(|row| row.payload_path.as_ref())),
            Column::Boolean(self.rows.iter().map(|row| Some(row.has_unknown_corrections)).collect()),
            Column::Boolean(self.rows.iter().map(|row| Some(row.is_unconfirmed)).collect()),
        ];
        let rows = self.rows.drain(..).map(|row| convert_header(row.header)).collect::<Result<Vec<_>>>()?;
        self.writer.write_row_group(&rows, columns)
    }

    /// Returns the rest of the file.
    pub fn finish(mut self) -> Result<Vec<u8>> {
        if !self.rows.is_empty() {
            self.write_row_group()?;
        }
        self.writer.finish()
    }
}
