//! The GeoJSON file of named areas.

use std::path::Path;

use anyhow::{Context, Result};
use cairn_model::fleet::Area;
use cairn_model::geometry::{DuplicateNames, parse_areas};
use cairn_model::grid::Resolution;

use crate::table::read_text;

pub fn read_areas(path: &Path, resolution: Resolution, duplicate_names: DuplicateNames) -> Result<Vec<Area>> {
    let areas =
        parse_areas(&read_text(path)?, resolution, duplicate_names).with_context(|| path.display().to_string())?;
    Ok(areas.into_iter().map(|(name, geometry)| Area::new(name, geometry, resolution)).collect())
}
