//! The centres of a tile's 343 cells.
//!
//! H3 takes about 0.3 µs per centre. But on one face of its icosahedron, the centres are the central projection of a
//! flat lattice: each digit of a cell's index adds a fixed step in that plane. So 13 centres give all the others.

use std::cell::OnceCell;

use geo::{Coord, Rect};
use h3o::{CellIndex, LatLng, Resolution};

use super::merge_bounds;
use crate::grid::{Cell, CellMask, TILE_CELL_COUNT, Tile};

/// By H3 digit: its step, as multiples of the steps of the digits 1 and 2.
const DIGIT_STEPS: [[f64; 2]; 7] =
    [[0.0, 0.0], [1.0, 0.0], [0.0, 1.0], [1.0, 1.0], [-1.0, -1.0], [0.0, -1.0], [-1.0, 0.0]];
/// On the unit sphere; 6 µm on the ground.
const MAX_LATTICE_ERROR: f64 = 1e-12;

type Vector = [f64; 3];

pub fn to_unit_vector(point: Coord) -> Vector {
    let (lon_sine, lon_cosine) = point.x.to_radians().sin_cos();
    let (lat_sine, lat_cosine) = point.y.to_radians().sin_cos();
    [lat_cosine * lon_cosine, lat_cosine * lon_sine, lat_sine]
}

pub fn get_centre(cell: CellIndex) -> Coord {
    let centre = LatLng::from(cell);
    Coord { x: centre.lng(), y: centre.lat() }
}

pub fn get_tile_resolution(resolution: Resolution) -> Resolution {
    Resolution::try_from(u8::from(resolution).saturating_sub(3)).expect("a lower resolution is valid")
}

fn add_scaled(left: Vector, right: Vector, factor: f64) -> Vector {
    [left[0] + factor * right[0], left[1] + factor * right[1], left[2] + factor * right[2]]
}

fn compute_length([x, y, z]: Vector) -> f64 {
    (x * x + y * y + z * z).sqrt()
}

fn normalize_vector(vector: Vector) -> Vector {
    add_scaled([0.0; 3], vector, 1.0 / compute_length(vector))
}

/// Returns the sine of the angle between two unit vectors.
fn compute_sine(left: Vector, right: Vector) -> f64 {
    compute_length([(1, 2), (2, 0), (0, 1)].map(|(i, j)| left[i] * right[j] - left[j] * right[i]))
}

fn add_steps(point: Vector, steps: [Vector; 2], counts: [f64; 2]) -> Vector {
    add_scaled(add_scaled(point, steps[0], counts[0]), steps[1], counts[1])
}

/// Returns the H3 cell whose descendants are the cells of `tile`, and their resolution.
fn get_ancestor(tile: Tile) -> (CellIndex, Resolution) {
    let centre = CellIndex::try_from(tile.join(0).0).expect("a tile has a central cell");
    let resolution = centre.resolution();
    (centre.parent(get_tile_resolution(resolution)).expect("the resolution is lower"), resolution)
}

/// Returns the cells of `tile`: fewer than [`TILE_CELL_COUNT`] around a pentagon, and at resolutions below 3.
pub fn list_existing_cells(tile: Tile) -> CellMask {
    let (ancestor, resolution) = get_ancestor(tile);
    if u8::from(resolution) >= 3 && !ancestor.is_pentagon() {
        return CellMask::FULL;
    }
    ancestor.children(resolution).map(|cell| Cell(cell.into()).split().1).collect()
}

fn compute_cell_vector(tile: Tile, offset: u16) -> Vector {
    to_unit_vector(tile.join(offset).get_centre().expect("the cell exists"))
}

/// The plane of one face, scaled so that it passes through the centre of a tile.
struct Lattice {
    origin: Vector,
    /// For each of the three digits of an offset, most significant first: the steps of the digits 1 and 2.
    steps: [[Vector; 2]; 3],
}

impl Lattice {
    /// `tile` must have all its cells. Returns `None` if it or a neighbour is not on the face of its centre.
    fn new(tile: Tile) -> Option<Self> {
        let origin = compute_cell_vector(tile, 0);
        // The digits `digit` and `7 - digit` step in opposite directions, so `origin` is midway between their points.
        let compute_step = |digit: u16, weight: u16| {
            let [forward, backward] = [digit, 7 - digit].map(|digit| compute_cell_vector(tile, digit * weight));
            let length = 2.0 * compute_sine(origin, backward) / compute_sine(forward, backward);
            add_scaled(origin.map(|coordinate| -coordinate), forward, length)
        };
        let lattice = Self { origin, steps: [49, 7, 1].map(|weight| [1, 2].map(|digit| compute_step(digit, weight))) };
        let mut neighbours = get_ancestor(tile).0.grid_ring_fast(1);
        neighbours.all(|cell| cell.is_some_and(|cell| lattice.predicts_neighbour(cell))).then_some(lattice)
    }

    /// A neighbouring tile is two steps of one digit and one step of another away.
    fn predicts_neighbour(&self, neighbour: CellIndex) -> bool {
        let actual = to_unit_vector(get_centre(neighbour));
        DIGIT_STEPS[1..].iter().any(|double| {
            DIGIT_STEPS[1..].iter().any(|single| {
                let counts = [2.0 * double[0] + single[0], 2.0 * double[1] + single[1]];
                compute_sine(add_steps(self.origin, self.steps[0], counts), actual) < MAX_LATTICE_ERROR
            })
        })
    }

    fn fill_vectors(&self, vectors: &mut [[f64; TILE_CELL_COUNT]; 3]) {
        let list_children = |point, level: usize| DIGIT_STEPS.map(|counts| add_steps(point, self.steps[level], counts));
        let parents = list_children(self.origin, 0).map(|point| list_children(point, 1));
        for (parent_index, parent) in parents.as_flattened().iter().enumerate() {
            for (offset, point) in (7 * parent_index..).zip(list_children(*parent, 2)) {
                [vectors[0][offset], vectors[1][offset], vectors[2][offset]] = normalize_vector(point);
            }
        }
    }
}

/// The centres of a tile's cells, by offset. An offset without a cell, as in a pentagon, has the tile's centre.
pub struct TileCentres {
    /// The three coordinates of each centre on the unit sphere.
    pub vectors: [[f64; TILE_CELL_COUNT]; 3],
    pub existing: CellMask,
    degrees: OnceCell<Box<CentreDegrees>>,
}

/// The same centres in degrees, which only lines and polygons need. They are sorted from south to north, so that an edge
/// spans the latitudes of one range of them.
pub struct CentreDegrees {
    pub offsets: [u16; TILE_CELL_COUNT],
    pub longitudes: [f64; TILE_CELL_COUNT],
    pub latitudes: [f64; TILE_CELL_COUNT],
    pub bounds: Rect,
}

impl TileCentres {
    pub fn new(tile: Tile) -> Box<Self> {
        let existing = list_existing_cells(tile);
        let mut centres = Box::new(Self { vectors: [[0.0; _]; 3], existing, degrees: OnceCell::new() });
        let vectors = &mut centres.vectors;
        if let Some(lattice) = (existing == CellMask::FULL).then(|| Lattice::new(tile)).flatten() {
            lattice.fill_vectors(vectors);
            return centres;
        }
        for (index, offset) in (0..TILE_CELL_COUNT).zip(0..) {
            [vectors[0][index], vectors[1][index], vectors[2][index]] =
                compute_cell_vector(tile, if existing.contains(offset) { offset } else { 0 });
        }
        centres
    }

    pub fn get_degrees(&self) -> &CentreDegrees {
        self.degrees.get_or_init(|| {
            let [xs, ys, zs] = &self.vectors;
            let mut centres: [_; TILE_CELL_COUNT] = std::array::from_fn(|offset| {
                (zs[offset].atan2(compute_length([xs[offset], ys[offset], 0.0])).to_degrees(), offset)
            });
            centres.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
            let (latitudes, offsets) = (centres.map(|centre| centre.0), centres.map(|centre| centre.1 as u16));
            let longitudes = centres.map(|(_, offset)| ys[offset].atan2(xs[offset]).to_degrees());
            let points = std::iter::zip(longitudes, latitudes).map(|point| Rect::new(point, point));
            let bounds = points.reduce(merge_bounds).expect("a tile has cells");
            Box::new(CentreDegrees { offsets, longitudes, latitudes, bounds })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn centres_equal_those_of_h3_also_beside_the_edges_of_faces() {
        let mut counts = [0; 2];
        for resolution in [Resolution::Two, Resolution::Five, Resolution::Nine, Resolution::Ten, Resolution::Fifteen] {
            let tile_resolution = get_tile_resolution(resolution);
            // Five edges of faces meet at each pentagon.
            let origins = [LatLng::new(68.0, -150.0).unwrap().to_cell(tile_resolution)];
            for origin in origins.into_iter().chain(tile_resolution.pentagons().take(1)) {
                for ancestor in origin.grid_disk::<Vec<_>>(7) {
                    let tile = Cell(ancestor.center_child(resolution).unwrap().into()).split().0;
                    let centres = TileCentres::new(tile);
                    counts[usize::from(centres.existing == CellMask::FULL && Lattice::new(tile).is_some())] += 1;
                    for offset in centres.existing.iter() {
                        let actual = [0, 1, 2].map(|axis| centres.vectors[axis][usize::from(offset)]);
                        let error = compute_length(add_scaled(actual, compute_cell_vector(tile, offset), -1.0));
                        assert!(error < MAX_LATTICE_ERROR, "tile {tile:?}, offset {offset}: error {error}");
                    }
                }
            }
        }
        assert!(counts[0] > 100 && counts[1] > 700, "tiles without and with a lattice: {counts:?}");
    }
}
