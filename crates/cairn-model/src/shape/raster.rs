//! The cells whose centres lie in a shape.
//!
//! The H3 hierarchy is descended to the tiles, and a tile that is wholly inside or outside is decided at once. Only the
//! tiles on the shape's boundary are tested cell by cell, so the cost follows the perimeter and not the area.

use std::f64::consts::FRAC_PI_2;
use std::sync::LazyLock;

use geo::{Coord, Intersects, Rect};
use h3o::CellIndex;
use rustc_hash::FxHashMap;

use super::centres::{
    CentreDegrees, TileCentres, get_centre, get_tile_resolution, list_existing_cells, to_unit_vector,
};
use super::distance::{Neighbourhood, find_nearest_point};
use super::{Part, Shape, compute_inverse_slope, is_crossed_by_ray, shift_longitude};
use crate::grid::{Cell, CellMask, EARTH_RADIUS_M, Region, Resolution, TILE_CELL_COUNT, Tile};

/// The centres of a tile take up to 14 KB.
const MAX_CACHED_TILE_COUNT: usize = 256;
/// Enough for every tile of a small footprint.
const SINGLE_FOOTPRINT_TILE_COUNT: usize = 4;

/// Returns a bound on the distance from a cell's centre to any point of it, and to the centre of any of its descendants.
/// Cells are up to 11% wider than the average, and descendants reach up to 5% beyond their ancestor.
pub fn get_max_cell_radius_m(resolution: Resolution) -> f64 {
    1.2 * resolution.edge_length_m()
}

/// Returns a bound on the distance from a tile's centre to the centre of any of its cells, which have `resolution`.
pub fn get_max_tile_radius_m(resolution: Resolution) -> f64 {
    get_max_cell_radius_m(get_tile_resolution(resolution))
}

static BASE_CELL_CENTRES: LazyLock<Vec<(CellIndex, Coord)>> =
    LazyLock::new(|| CellIndex::base_cells().map(|cell| (cell, get_centre(cell))).collect());

/// How much of a disc lies in a shape.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Overlap {
    None,
    /// Also when the answer is uncertain.
    Partial,
    Full,
}

impl Shape {
    fn classify_disc(&self, centre: Coord, radius_m: f64) -> Overlap {
        let classify_part = |part: &Part| {
            let centre = part.shift_point(centre);
            let outer_m = self.reach_m + radius_m;
            let neighbourhood = Neighbourhood::around_point(centre, outer_m);
            let edges = part.iter_edges_in(neighbourhood.bounds).map(|(_, edge)| edge);
            let mut near_edges = edges.filter(|edge| neighbourhood.may_be_within(*edge, centre, outer_m)).peekable();
            let inner_m = self.reach_m - radius_m;
            if near_edges.peek().is_none() {
                if part.encloses_point(centre) { Overlap::Full } else { Overlap::None }
            } else if inner_m > 0.0 && near_edges.any(|edge| neighbourhood.is_within(edge, centre, inner_m)) {
                Overlap::Full
            } else {
                Overlap::Partial
            }
        };
        let is_near = |part: &&Part| part.is_near_latitudes(Rect::new(centre, centre), self.reach_m + radius_m);
        self.parts.iter().filter(is_near).map(classify_part).max().unwrap_or(Overlap::None)
    }

    /// Returns the H3 cells of `resolution` that may have a descendant whose centre lies in the shape.
    fn classify_cells(&self, resolution: Resolution) -> Vec<(CellIndex, Overlap)> {
        let classify_cell = |cell: CellIndex, parent_overlap| {
            let overlap = match parent_overlap {
                Overlap::Full => Overlap::Full,
                _ => self.classify_disc(get_centre(cell), get_max_cell_radius_m(cell.resolution())),
            };
            (overlap != Overlap::None).then_some((cell, overlap))
        };
        let base_radius_m = get_max_cell_radius_m(Resolution::Zero);
        let base_cells =
            BASE_CELL_CENTRES.iter().map(|(cell, centre)| (*cell, self.classify_disc(*centre, base_radius_m)));
        let mut cells: Vec<_> = base_cells.filter(|(_, overlap)| *overlap != Overlap::None).collect();
        for level in Resolution::range(Resolution::Zero, resolution).skip(1) {
            let children =
                cells.into_iter().flat_map(|(cell, overlap)| cell.children(level).map(move |child| (child, overlap)));
            cells = children.filter_map(|(child, overlap)| classify_cell(child, overlap)).collect();
        }
        cells
    }

    /// Returns the central cell, of `resolution`, of each H3 cell `level_count` resolutions up that has a descendant whose
    /// centre lies in the shape, and of a few others. The time follows the number of results.
    pub fn list_central_cells(&self, resolution: Resolution, level_count: u8) -> Vec<Cell> {
        let ancestor_resolution = Resolution::try_from(u8::from(resolution).saturating_sub(level_count));
        let ancestors = self.classify_cells(ancestor_resolution.expect("a lower resolution is valid")).into_iter();
        ancestors.filter_map(|(cell, _)| cell.center_child(resolution)).map(|cell| Cell(cell.into())).collect()
    }

    /// Returns a region with one cell of each tile that the shape may overlap.
    pub fn compute_tile_region(&self, resolution: Resolution) -> Region {
        self.list_central_cells(resolution, 3).into_iter().collect()
    }
}

impl TileCentres {
    /// Compares chords, which is exact without any trigonometry per cell.
    fn mark_disc(&self, centre: Coord, radius_m: f64, is_inside: &mut [u8; TILE_CELL_COUNT]) {
        let [x, y, z] = to_unit_vector(centre);
        let max_chord = 2.0 * (radius_m / EARTH_RADIUS_M / 2.0).min(FRAC_PI_2).sin();
        let [xs, ys, zs] = &self.vectors;
        for (offset, is_inside) in is_inside.iter_mut().enumerate() {
            let squared_chord = (xs[offset] - x).powi(2) + (ys[offset] - y).powi(2) + (zs[offset] - z).powi(2);
            *is_inside |= u8::from(squared_chord <= max_chord * max_chord);
        }
    }

    /// Sets the entries of `is_inside` for the centres that are enclosed by `part` or within `reach_m` of it.
    fn mark_part(&self, part: &Part, reach_m: f64, is_inside: &mut [u8; TILE_CELL_COUNT]) {
        if part.bounds.min() == part.bounds.max() {
            return self.mark_disc(part.bounds.min(), reach_m, is_inside);
        }
        let degrees = self.get_degrees();
        if part.is_near_latitudes(degrees.bounds, reach_m) {
            for (offset, is_in_part) in degrees.offsets.iter().zip(degrees.test_part(part, reach_m)) {
                is_inside[usize::from(*offset)] |= is_in_part;
            }
        }
    }
}

impl CentreDegrees {
    /// Returns, in the order of `self`, 1 for each centre that is enclosed by `part` or within `reach_m` of it.
    fn test_part(&self, part: &Part, reach_m: f64) -> [u8; TILE_CELL_COUNT] {
        let mut is_inside = [0; TILE_CELL_COUNT];
        let reference = part.bounds.center().x;
        let shifted_longitudes;
        let mut longitudes = &self.longitudes;
        let mut bounds = self.bounds;
        if bounds.min().x < reference - 180.0 || bounds.max().x > reference + 180.0 {
            shifted_longitudes = self.longitudes.map(|longitude| shift_longitude(longitude, reference));
            longitudes = &shifted_longitudes;
            let west = longitudes.iter().copied().fold(f64::INFINITY, f64::min);
            let east = longitudes.iter().copied().fold(f64::NEG_INFINITY, f64::max);
            bounds = Rect::new((west, bounds.min().y), (east, bounds.max().y));
        }
        let iter_centres = || longitudes.iter().zip(&self.latitudes).map(|(x, y)| Coord { x: *x, y: *y });

        if part.is_filled && part.bounds.intersects(&bounds) {
            for edge in part.iter_edges_east_of(bounds) {
                let inverse_slope = compute_inverse_slope(edge);
                let [start, end] = [edge.start.y.min(edge.end.y), edge.start.y.max(edge.end.y)]
                    .map(|bound| self.latitudes.partition_point(|latitude| *latitude < bound));
                let centres = longitudes[start..end].iter().zip(&self.latitudes[start..end]);
                for (parity, (x, y)) in is_inside[start..end].iter_mut().zip(centres) {
                    *parity ^= u8::from(is_crossed_by_ray(edge, inverse_slope, Coord { x: *x, y: *y }));
                }
            }
        }
        if reach_m == 0.0 {
            return is_inside;
        }
        let neighbourhood = Neighbourhood::new(bounds, reach_m);
        let iter_near_edges = || part.iter_edges_in(neighbourhood.bounds).map(|(_, edge)| edge);
        let mut min_squares = [f64::INFINITY; TILE_CELL_COUNT];
        for edge in iter_near_edges() {
            for (min_square, centre) in min_squares.iter_mut().zip(iter_centres()) {
                let square = find_nearest_point(edge, centre, neighbourhood.min_x_scale).squared_degrees;
                // Unlike `f64::min`, this is one vector instruction.
                *min_square = if square < *min_square { square } else { *min_square };
            }
        }
        let undecided = neighbourhood.get_undecided_range(reach_m);
        for (is_inside, min_square) in is_inside.iter_mut().zip(&min_squares) {
            *is_inside |= u8::from(min_square < undecided.start());
        }
        for ((is_inside, min_square), centre) in is_inside.iter_mut().zip(&min_squares).zip(iter_centres()) {
            // One rarely taken branch is predicted far better than two that each divide the cells in halves.
            if (*is_inside == 0) & (min_square <= undecided.end()) {
                *is_inside |= u8::from(iter_near_edges().any(|edge| neighbourhood.is_within(edge, centre, reach_m)));
            }
        }
        is_inside
    }
}

/// Converts shapes to cells. It keeps the centres of recent tiles, so one instance should serve neighbouring shapes.
pub struct Rasterizer {
    resolution: Resolution,
    max_cached_tile_count: usize,
    centres_by_tile: FxHashMap<Tile, Box<TileCentres>>,
}

impl Rasterizer {
    pub fn new(resolution: Resolution) -> Self {
        Self { resolution, max_cached_tile_count: MAX_CACHED_TILE_COUNT, centres_by_tile: FxHashMap::default() }
    }

    /// Keeps only a few tiles. A wide footprint would otherwise take 600 KB on each thread that stores one.
    pub fn for_single_footprint(resolution: Resolution) -> Self {
        Self { max_cached_tile_count: SINGLE_FOOTPRINT_TILE_COUNT, ..Self::new(resolution) }
    }

    pub fn resolution(&self) -> Resolution {
        self.resolution
    }

    /// Returns the cells whose centres lie in `shape`. Callers bound its size.
    pub fn compute_region(&mut self, shape: &Shape) -> Region {
        let ancestors = shape.classify_cells(get_tile_resolution(self.resolution));
        let masks = ancestors.into_iter().map(|(ancestor, overlap)| {
            let centre = ancestor.center_child(self.resolution).expect("the resolution is higher");
            let tile = Cell(centre.into()).split().0;
            (tile, self.select_cells(shape, tile, overlap))
        });
        Region { tiles: masks.filter(|(_, mask)| !mask.is_empty()).collect() }
    }

    /// Returns the cells of one tile whose centres lie in `shape`. `centre` is that of [`Tile::get_centre`].
    pub fn compute_mask(&mut self, shape: &Shape, tile: Tile, centre: Coord) -> CellMask {
        self.select_cells(shape, tile, shape.classify_disc(centre, get_max_tile_radius_m(self.resolution)))
    }

    fn select_cells(&mut self, shape: &Shape, tile: Tile, overlap: Overlap) -> CellMask {
        match overlap {
            Overlap::None => CellMask::default(),
            Overlap::Full => list_existing_cells(tile),
            Overlap::Partial => {
                if self.centres_by_tile.len() >= self.max_cached_tile_count && !self.centres_by_tile.contains_key(&tile)
                {
                    self.centres_by_tile.clear();
                }
                let centres = self.centres_by_tile.entry(tile).or_insert_with(|| TileCentres::new(tile));
                let mut is_inside = [0; TILE_CELL_COUNT];
                shape.parts.iter().for_each(|part| centres.mark_part(part, shape.reach_m, &mut is_inside));
                centres.existing.select_nonzero(&is_inside)
            }
        }
    }
}
