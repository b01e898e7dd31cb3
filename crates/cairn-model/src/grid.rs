//! The ground as H3 cells, grouped into tiles so that sets of cells are bit masks.

mod coverage;

use std::collections::BTreeMap;
use std::ops::{BitAnd, BitOr};

use geo::Coord;
use h3o::{CellIndex, LatLng};
use smallvec::SmallVec;

pub use self::coverage::Coverage;
pub use h3o::Resolution;

pub const EARTH_RADIUS_M: f64 = 6_371_007.180_918_475;
/// A tile is the set of cells that share an ancestor three resolutions up.
pub const TILE_CELL_COUNT: usize = 343;

/// A point in units of 1e-7 degrees.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Position {
    #[prost(sfixed32, tag = "1")]
    pub lat_e7: i32,
    #[prost(sfixed32, tag = "2")]
    pub lon_e7: i32,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("{field} {value} is not a finite number from -{limit} to {limit}")]
pub struct CoordinateError {
    pub field: &'static str,
    pub value: f64,
    pub limit: f64,
}

impl Position {
    pub fn from_degrees(lat: f64, lon: f64) -> Result<Self, CoordinateError> {
        let convert = |field, value: f64, limit| {
            if value.abs() <= limit {
                Ok((value * 1e7).round() as i32)
            } else {
                Err(CoordinateError { field, value, limit })
            }
        };
        Ok(Self { lat_e7: convert("lat", lat, 90.0)?, lon_e7: convert("lon", lon, 180.0)? })
    }

    pub fn lat(self) -> f64 {
        f64::from(self.lat_e7) / 1e7
    }

    pub fn lon(self) -> f64 {
        f64::from(self.lon_e7) / 1e7
    }

    /// `point` is a longitude, which may continue across the antimeridian, and a valid latitude.
    pub fn from_coord(point: Coord) -> Self {
        let lon = if point.x.abs() <= 180.0 { point.x } else { (point.x + 180.0).rem_euclid(360.0) - 180.0 };
        Self { lat_e7: (point.y * 1e7).round() as i32, lon_e7: (lon * 1e7).round() as i32 }
    }

    pub fn to_coord(self) -> Coord {
        Coord { x: self.lon(), y: self.lat() }
    }

    pub(crate) fn to_lat_lng(self) -> LatLng {
        LatLng::new(self.lat(), self.lon()).expect("integer coordinates are finite")
    }
}

/// An H3 cell index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cell(pub u64);

/// A cell index with its last three digits set to 7. Sorting cells also sorts their tiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tile(pub u64);

/// Returns the shift and mask of the digits of an index that make up the offset within a tile.
fn locate_offset_digits(index: u64) -> (u64, u64) {
    let resolution = (index >> 52) & 15;
    ((15 - resolution) * 3, (1 << (3 * resolution.min(3))) - 1)
}

impl Tile {
    /// Returns the longitude and latitude of the tile's centre. The tile must be that of a valid cell.
    pub fn get_centre(self) -> Coord {
        self.join(0).get_centre().expect("a tile has a central cell")
    }

    /// Returns the tiles that share a boundary with this one. The tile must be that of a valid cell.
    pub fn list_neighbors(self) -> SmallVec<[Self; 6]> {
        let centre = CellIndex::try_from(self.join(0).0).expect("a tile has a central cell");
        let resolution = Resolution::try_from(u8::from(centre.resolution()).saturating_sub(3));
        let parent = resolution.ok().and_then(|resolution| centre.parent(resolution)).expect("a cell has a tile");
        let neighbors: SmallVec<[CellIndex; 7]> = parent.grid_disk(1);
        let centres = neighbors.into_iter().filter_map(|neighbor| neighbor.center_child(centre.resolution()));
        centres.map(|cell| Cell(cell.into()).split().0).filter(|tile| *tile != self).collect()
    }

    /// The inverse of [`Cell::split`].
    pub fn join(self, offset: u16) -> Cell {
        let (shift, mask) = locate_offset_digits(self.0);
        let digits = u64::from(((offset / 49) << 6) | ((offset / 7 % 7) << 3) | (offset % 7));
        Cell(self.0 & !(mask << shift) | (digits & mask) << shift)
    }
}

impl Cell {
    /// Returns the cell's tile, and its offset there, which is below [`TILE_CELL_COUNT`].
    pub fn split(self) -> (Tile, u16) {
        let (shift, mask) = locate_offset_digits(self.0);
        let digits = (self.0 >> shift) & mask;
        (Tile(self.0 | mask << shift), ((digits >> 6) * 49 + (digits >> 3 & 7) * 7 + (digits & 7)) as u16)
    }

    /// Returns the longitude and latitude of the cell's centre, or `None` for an invalid index.
    pub fn get_centre(self) -> Option<Coord> {
        let centre = LatLng::from(CellIndex::try_from(self.0).ok()?);
        Some(Coord { x: centre.lng(), y: centre.lat() })
    }

    pub fn from_position(position: Position, resolution: Resolution) -> Self {
        Self(position.to_lat_lng().to_cell(resolution).into())
    }
}

/// Returns the cell that contains `position` and every cell whose centre is within `radius_m` of it.
///
/// Time and memory grow with the result, so callers bound `radius_m` by [`get_max_radius_m`].
pub fn compute_coverage(position: Position, radius_m: f64, resolution: Resolution) -> Coverage {
    let centre = position.to_lat_lng();
    let origin = centre.to_cell(resolution);
    let mut cells = SmallVec::<[Cell; 24]>::from_slice(&[Cell(origin.into())]);
    for ring_index in 1.. {
        let previous_count = cells.len();
        let ring: SmallVec<[CellIndex; 24]> = origin.grid_ring(ring_index);
        let covered = ring.into_iter().filter(|cell| LatLng::from(*cell).distance_m(centre) <= radius_m);
        cells.extend(covered.map(|cell| Cell(cell.into())));
        if cells.len() == previous_count {
            break;
        }
    }
    cells.sort_unstable();
    cells.into_iter().collect()
}

/// Returns the largest radius of an observation: that of a disc of 20,000 average cells (9.8 km at resolution 10).
pub fn get_max_radius_m(resolution: Resolution) -> f64 {
    (20_000.0 * resolution.area_m2() / std::f64::consts::PI).sqrt().floor()
}

/// A set of cell offsets within one tile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CellMask(pub [u64; 6]);

impl CellMask {
    pub const FULL: Self = Self([!0, !0, !0, !0, !0, (1 << (TILE_CELL_COUNT - 320)) - 1]);

    pub fn insert(&mut self, offset: u16) {
        self.0[usize::from(offset / 64)] |= 1 << (offset % 64);
    }

    pub fn contains(&self, offset: u16) -> bool {
        self.0[usize::from(offset / 64)] >> (offset % 64) & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |bits, word| bits | word) == 0
    }

    pub fn count_cells(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns the cells whose entry in `values` is not zero.
    pub fn select_nonzero(&self, values: &[u8; TILE_CELL_COUNT]) -> Self {
        let mut padded = [[0; 64]; 6];
        padded.as_flattened_mut()[..TILE_CELL_COUNT].copy_from_slice(values);
        let to_word = |values: &[u8; 64]| {
            u64::from_le_bytes(std::array::from_fn(|index| pack_nonzero(values.as_chunks().0[index])))
        };
        *self & Self(padded.each_ref().map(to_word))
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> + use<> {
        let words = self.0.into_iter().zip((0..).step_by(64));
        words.flat_map(|(word, base): (u64, u16)| iter_bits(word).map(move |bit| base + bit as u16))
    }
}

impl BitAnd for CellMask {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }
}

impl BitOr for CellMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }
}

impl FromIterator<u16> for CellMask {
    #[inline]
    fn from_iter<I: IntoIterator<Item = u16>>(offsets: I) -> Self {
        // The words stay in registers. Indexing them would stall each following read of the whole mask.
        Self(offsets.into_iter().fold([0; 6], |words, offset| {
            std::array::from_fn(|index| words[index] | u64::from(usize::from(offset / 64) == index) << (offset % 64))
        }))
    }
}

/// Returns one bit for each of `values` that is not zero, the first lowest.
fn pack_nonzero(values: [u8; 8]) -> u8 {
    const LOW_BITS: u64 = u64::from_le_bytes([0x7F; 8]);
    let word = u64::from_le_bytes(values);
    let flags = ((((word & LOW_BITS) + LOW_BITS) | word) & !LOW_BITS) >> 7;
    // The product moves the flag of byte `n` to bit `56 + n`, without carries.
    (flags.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}

/// Returns the indexes of the bits that are set in `word`, in ascending order.
#[inline]
pub fn iter_bits(word: u64) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)))
        .take_while(|rest| *rest != 0)
        .map(|rest| rest.trailing_zeros() as usize)
}

/// A set of cells.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Region {
    pub tiles: BTreeMap<Tile, CellMask>,
}

impl Region {
    pub fn insert(&mut self, cell: Cell) {
        let (tile, offset) = cell.split();
        self.tiles.entry(tile).or_default().insert(offset);
    }

    pub fn insert_all(&mut self, other: &Self) {
        for (tile, mask) in &other.tiles {
            let own_mask = self.tiles.entry(*tile).or_default();
            *own_mask = *own_mask | *mask;
        }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.tiles.iter().any(|(tile, mask)| other.tiles.get(tile).is_some_and(|other| !(*mask & *other).is_empty()))
    }

    pub fn contains(&self, cell: Cell) -> bool {
        let (tile, offset) = cell.split();
        self.tiles.get(&tile).is_some_and(|mask| mask.contains(offset))
    }

    pub fn count_cells(&self) -> usize {
        self.tiles.values().map(CellMask::count_cells).sum()
    }
}

impl FromIterator<Cell> for Region {
    fn from_iter<I: IntoIterator<Item = Cell>>(cells: I) -> Self {
        let mut region = Self::default();
        cells.into_iter().for_each(|cell| region.insert(cell));
        region
    }
}
