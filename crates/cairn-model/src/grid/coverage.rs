//! The cells that one observation covers.
//!
//! A node keeps one [`Coverage`] per item in memory, so it is compact at both extremes: a few cells of one tile need no
//! allocation, and the largest footprint, of 20,000 cells, takes about 2 KB.

use smallvec::SmallVec;

use super::{Cell, CellMask, Region, Tile};

/// With the tile and the count, this many offsets fill 32 bytes.
const MAX_INLINE_CELL_COUNT: usize = 11;
const EMPTY_WORD: u8 = 0;
const FULL_WORD: u8 = 1;
const MIXED_WORD: u8 = 2;

/// An immutable set of cells. Equal sets have equal representations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage(Representation);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Representation {
    /// The first `cell_count` of `offsets` are ascending, and the others are 0.
    Inline { tile: Tile, cell_count: u8, offsets: [u16; MAX_INLINE_CELL_COUNT] },
    /// The results of [`pack_tile`], ascending by tile and without empty masks.
    Packed { cell_count: u32, words: Box<[u64]> },
}

/// Appends the tile, a word with one byte per word of the mask, and then the words of the mask that those bytes mark as
/// [`MIXED_WORD`]. Most words of a wide footprint are empty or full.
fn pack_tile(words: &mut SmallVec<[u64; 16]>, tile: Tile, mask: CellMask) {
    let mut word_types = [EMPTY_WORD; 8];
    for (index, word) in mask.0.into_iter().enumerate().filter(|(_, word)| *word != 0) {
        word_types[index] = if word == CellMask::FULL.0[index] { FULL_WORD } else { MIXED_WORD };
    }
    words.extend_from_slice(&[tile.0, u64::from_le_bytes(word_types)]);
    words.extend(
        mask.0.into_iter().zip(word_types).filter(|(_, word_type)| *word_type == MIXED_WORD).map(|(word, _)| word),
    );
}

/// Removes the result of one [`pack_tile`] from the start of `words`, and returns it without the tile.
fn split_packed_tile<'a>(words: &mut &'a [u64]) -> Option<(Tile, &'a [u64])> {
    let [tile, word_types] = *words.first_chunk()?;
    let mixed_count = word_types.to_le_bytes().iter().filter(|word_type| **word_type == MIXED_WORD).count();
    Some((Tile(tile), &words.split_off(..2 + mixed_count)?[1..]))
}

fn unpack_mask(packed: &[u64]) -> CellMask {
    let word_types = packed[0].to_le_bytes();
    let mut mixed_words = packed[1..].iter();
    CellMask(std::array::from_fn(|index| match word_types[index] {
        EMPTY_WORD => 0,
        FULL_WORD => CellMask::FULL.0[index],
        _ => *mixed_words.next().expect("a mixed word follows"),
    }))
}

impl Coverage {
    /// `tiles` must be in ascending order, without repeats.
    pub fn from_tiles(tiles: impl IntoIterator<Item = (Tile, CellMask)>) -> Self {
        let tiles: SmallVec<[_; 3]> = tiles.into_iter().filter(|(_, mask)| !mask.is_empty()).collect();
        debug_assert!(tiles.is_sorted_by(|left, right| left.0 < right.0));
        let cell_count: usize = tiles.iter().map(|(_, mask)| mask.count_cells()).sum();
        match tiles[..] {
            [(tile, mask)] if cell_count <= MAX_INLINE_CELL_COUNT => {
                let mut offsets = [0; MAX_INLINE_CELL_COUNT];
                mask.iter().enumerate().for_each(|(index, offset)| offsets[index] = offset);
                Self(Representation::Inline { tile, cell_count: cell_count as u8, offsets })
            }
            _ => {
                let mut words = SmallVec::new();
                tiles.into_iter().for_each(|(tile, mask)| pack_tile(&mut words, tile, mask));
                Self(Representation::Packed { cell_count: cell_count as u32, words: words[..].into() })
            }
        }
    }

    /// `cells` must be in ascending order, without repeats. It is faster than collecting them.
    #[inline]
    pub fn from_ascending_cells(cells: impl Iterator<Item = Cell> + Clone) -> Self {
        let mut offsets = [0; MAX_INLINE_CELL_COUNT];
        let mut first_tile = None;
        let mut cell_count = 0;
        for (tile, offset) in cells.clone().map(Cell::split) {
            if *first_tile.get_or_insert(tile) != tile || cell_count == MAX_INLINE_CELL_COUNT {
                return cells.collect();
            }
            offsets[cell_count] = offset;
            cell_count += 1;
        }
        let Some(tile) = first_tile else { return Self::from_tiles([]) };
        Self(Representation::Inline { tile, cell_count: cell_count as u8, offsets })
    }

    pub fn len(&self) -> usize {
        match self.0 {
            Representation::Inline { cell_count, .. } => cell_count.into(),
            Representation::Packed { cell_count, .. } => cell_count as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get_first_tile(&self) -> Option<Tile> {
        match &self.0 {
            Representation::Inline { tile, .. } => Some(*tile),
            Representation::Packed { words, .. } => words.first().copied().map(Tile),
        }
    }

    /// Returns each covered tile with its covered cells, in ascending order.
    pub fn iter_tiles(&self) -> impl Iterator<Item = (Tile, CellMask)> + '_ {
        let (mut inline_tile, mut words) = match &self.0 {
            Representation::Inline { tile, cell_count, offsets } => {
                (Some((*tile, offsets[..usize::from(*cell_count)].iter().copied().collect())), &[][..])
            }
            Representation::Packed { words, .. } => (None, &words[..]),
        };
        std::iter::from_fn(move || {
            inline_tile
                .take()
                .or_else(|| split_packed_tile(&mut words).map(|(tile, packed)| (tile, unpack_mask(packed))))
        })
    }

    /// Returns the covered cells of `tile`; an empty mask if it has none.
    pub fn get_mask(&self, tile: Tile) -> CellMask {
        let mask = match &self.0 {
            Representation::Inline { .. } => self.iter_tiles().find(|(other, _)| *other == tile).map(|(_, mask)| mask),
            Representation::Packed { words, .. } => {
                let mut words = &words[..];
                let mut packed_tiles = std::iter::from_fn(|| split_packed_tile(&mut words));
                packed_tiles.find(|(other, _)| *other == tile).map(|(_, packed)| unpack_mask(packed))
            }
        };
        mask.unwrap_or_default()
    }

    /// Returns the members of [`Self::get_mask`], ascending.
    pub fn list_offsets(&self, tile: Tile) -> SmallVec<[u16; 16]> {
        match &self.0 {
            Representation::Inline { tile: own, cell_count, offsets } if *own == tile => {
                SmallVec::from_slice(&offsets[..usize::from(*cell_count)])
            }
            _ => self.get_mask(tile).iter().collect(),
        }
    }

    /// Returns the cells in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Cell> + '_ {
        self.iter_tiles().flat_map(|(tile, mask)| mask.iter().map(move |offset| tile.join(offset)))
    }

    /// Returns whether at least one cell is in `region`.
    pub fn overlaps(&self, region: &Region) -> bool {
        self.overlaps_masks(|tile| region.tiles.get(&tile))
    }

    /// Returns whether at least one cell is in the mask that `find_mask` returns for its tile.
    #[inline]
    pub fn overlaps_masks<'a>(&self, mut find_mask: impl FnMut(Tile) -> Option<&'a CellMask>) -> bool {
        match &self.0 {
            Representation::Inline { tile, cell_count, offsets } => find_mask(*tile)
                .is_some_and(|mask| offsets[..usize::from(*cell_count)].iter().any(|offset| mask.contains(*offset))),
            Representation::Packed { words, .. } => {
                let mut words = &words[..];
                std::iter::from_fn(|| split_packed_tile(&mut words))
                    .any(|(tile, packed)| find_mask(tile).is_some_and(|mask| !(unpack_mask(packed) & *mask).is_empty()))
            }
        }
    }
}

impl FromIterator<Cell> for Coverage {
    /// The cells may repeat and come in any order; ascending order is the fastest.
    fn from_iter<I: IntoIterator<Item = Cell>>(cells: I) -> Self {
        let mut tiles = SmallVec::<[(Tile, CellMask); 3]>::new();
        for (tile, offset) in cells.into_iter().map(Cell::split) {
            let index = tiles.iter().rposition(|(other, _)| *other == tile).unwrap_or_else(|| {
                tiles.push((tile, CellMask::default()));
                tiles.len() - 1
            });
            tiles[index].1.insert(offset);
        }
        tiles.sort_unstable_by_key(|(tile, _)| *tile);
        Self::from_tiles(tiles)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::grid::{Position, Resolution, compute_coverage};

    #[test]
    fn the_largest_disc_keeps_its_cells_in_little_memory() {
        let mut region = Region::default();
        let origin = h3o::LatLng::new(68.0, -150.0).unwrap().to_cell(Resolution::Ten);
        origin.grid_disk::<Vec<_>>(81).into_iter().for_each(|cell| region.insert(Cell(cell.into())));
        let coverage = Coverage::from_tiles(region.tiles.clone());
        assert!(coverage.iter_tiles().eq(region.tiles.clone()) && coverage.len() == region.count_cells());
        assert!(matches!(&coverage.0, Representation::Packed { words, .. } if size_of_val(&**words) < 2500));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn coverage_equals_a_set_of_cells(start in 0..900usize, steps in prop::collection::vec(0..60usize, 0..30)) {
            let pool: Vec<_> = compute_coverage(Position::default(), 2500.0, Resolution::Ten).iter().collect();
            let cells: Vec<_> = steps.iter().map(|step| pool[start + step]).collect();
            let expected: BTreeSet<_> = cells.iter().copied().collect();
            let coverage: Coverage = cells.into_iter().collect();
            prop_assert!(coverage.iter().eq(expected.iter().copied()));
            prop_assert_eq!(coverage.len(), expected.len());
            for cell in &pool[start..start + 60] {
                let (tile, offset) = cell.split();
                prop_assert_eq!(coverage.get_mask(tile).contains(offset), expected.contains(cell));
                prop_assert_eq!(coverage.overlaps(&Region::from_iter([*cell])), expected.contains(cell));
            }
        }
    }
}
