//! The ground on which a scan can make others redundant, or be made redundant.

use std::collections::BTreeSet;

use cairn_model::footprint::get_search_margin_m;
use cairn_model::grid::{EARTH_RADIUS_M, Position, Resolution, Tile};
use cairn_model::shape::{Shape, get_max_cell_radius_m, to_unit_vector};
use cairn_model::value::KindId;

use crate::index::tiles::list_search_keys;

/// Exceeds the margin by which the ranking widens footprints.
const MARGIN_M: f64 = 2.0;

/// A disc that contains a scan's footprint and the centres of its cells.
pub struct Neighbourhood {
    kind: Option<KindId>,
    centre: Position,
    /// `centre` on the unit sphere.
    vector: [f64; 3],
    radius_m: f64,
}

impl Neighbourhood {
    pub fn new(kind: Option<KindId>, position: Position, radius_m: f64, resolution: Resolution) -> Self {
        let radius_m = radius_m.max(get_max_cell_radius_m(resolution)) + MARGIN_M;
        Self { kind, centre: position, vector: to_unit_vector(position.to_coord()), radius_m }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let squared_chord: f64 = (0..3).map(|axis| (self.vector[axis] - other.vector[axis]).powi(2)).sum();
        self.kind == other.kind && squared_chord <= ((self.radius_m + other.radius_m) / EARTH_RADIUS_M).powi(2)
    }

    /// Returns the keys of the index under which every overlapping scan has a row.
    pub fn list_keys(&self, resolution: Resolution) -> BTreeSet<Tile> {
        let disc = Shape::from_disc(self.centre.to_coord(), self.radius_m + get_search_margin_m(resolution));
        list_search_keys(&disc.compute_tile_region(resolution), resolution)
    }
}
