//! The footprints of summaries, as rows of about 8 bytes and 8 more for each vertex of an outline.

use super::header_rows::{append_decimal, read_decimal};
use super::{append_delta, read_delta};
use crate::footprint::{Footprint, Outline};
use crate::grid::{Position, Resolution};
use crate::observation::{FieldError, Metadata, convert_radius};

/// The exact ground of an observation, as in its header.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct FootprintRow {
    position: Position,
    radius_mm: u32,
    outline: Option<Box<Outline>>,
}

impl FootprintRow {
    pub fn from_metadata(metadata: &Metadata) -> Self {
        let outline = metadata.outline.clone().map(Box::new);
        Self { position: metadata.position, radius_mm: metadata.radius_mm, outline }
    }

    pub fn from_position(position: Position) -> Self {
        Self { position, radius_mm: 0, outline: None }
    }

    pub fn to_footprint(&self) -> Footprint<'_> {
        let radius_m = f64::from(self.radius_mm) / 1000.0;
        Footprint { position: self.position, radius_m, outline: self.outline.as_deref() }
    }
}

/// The coordinates of the previous row, from which the next one differs.
#[derive(Clone, Default)]
pub(super) struct FootprintCodec {
    /// Twice `lat_e7`, plus 1 if an outline follows.
    lat_code: i64,
    lon_e7: i64,
}

impl FootprintCodec {
    pub fn append_row(&mut self, rows: &mut Vec<u8>, row: &FootprintRow) {
        append_delta(rows, &mut self.lat_code, i64::from(row.position.lat_e7) << 1 | i64::from(row.outline.is_some()));
        append_delta(rows, &mut self.lon_e7, row.position.lon_e7.into());
        append_decimal(rows, row.radius_mm);
        row.outline.iter().for_each(|outline| Outline::encode(Some(outline), rows));
    }

    /// Refuses a footprint that a header may not have, in a fleet whose cells have `resolution`.
    pub fn read_row(&mut self, rows: &mut &[u8], resolution: Resolution) -> Result<FootprintRow, FieldError> {
        let (lat_code, lon_e7) = (read_delta(rows, &mut self.lat_code)?, read_delta(rows, &mut self.lon_e7)?);
        let row = FootprintRow {
            position: Position::from_degrees((lat_code >> 1) as f64 / 1e7, lon_e7 as f64 / 1e7)?,
            radius_mm: read_decimal(rows)?,
            outline: if lat_code & 1 == 0 { None } else { Outline::decode(rows)?.map(Box::new) },
        };
        convert_radius(row.to_footprint().radius_m, resolution)?;
        row.to_footprint().validate_outline()?;
        Ok(row)
    }
}
