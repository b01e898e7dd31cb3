//! The cells that one observation covers.
//!
//! A node keeps one [`Coverage`] per item in memory, so it is compact at both extremes: a few cells of one tile need no
//! allocation, and the largest footprint, of 20,000 cells, takes about 4 KB.

use smallvec::SmallVec;

use super::{Cell, CellMask, Region, Tile};

/// With the tile and the count, this many offsets fill 32 bytes.
const MAX_INLINE_CELL_COUNT: usize = 11;

/// An immutable set of cells. Equal sets have equal representations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage(Representation);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Representation {
    /// The first `cell_count` of `offsets` are ascending, and the others are 0.
    Inline { tile: Tile, cell_count: u8, offsets: [u16; MAX_INLINE_CELL_COUNT] },
    /// Ascending by tile, without empty masks.
    Masks { cell_count: u32, tiles: Box<[(Tile, CellMask)]> },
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
            _ => Self(Representation::Masks { cell_count: cell_count as u32, tiles: tiles[..].into() }),
        }
    }

    pub fn len(&self) -> usize {
        match self.0 {
            Representation::Inline { cell_count, .. } => cell_count.into(),
            Representation::Masks { cell_count, .. } => cell_count as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns each covered tile with its covered cells, in ascending order.
    pub fn iter_tiles(&self) -> impl Iterator<Item = (Tile, CellMask)> + '_ {
        let (inline_tile, tiles) = match &self.0 {
            Representation::Inline { tile, cell_count, offsets } => {
                (Some((*tile, offsets[..usize::from(*cell_count)].iter().copied().collect())), &[][..])
            }
            Representation::Masks { tiles, .. } => (None, &tiles[..]),
        };
        inline_tile.into_iter().chain(tiles.iter().copied())
    }

    /// Returns the covered cells of `tile`; an empty mask if it has none.
    pub fn get_mask(&self, tile: Tile) -> CellMask {
        let entry = match &self.0 {
            Representation::Inline { .. } => self.iter_tiles().find(|(other, _)| *other == tile),
            Representation::Masks { tiles, .. } => {
                tiles.binary_search_by_key(&tile, |(other, _)| *other).ok().map(|index| tiles[index])
            }
        };
        entry.map_or_else(CellMask::default, |(_, mask)| mask)
    }

    /// Returns the cells in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Cell> + '_ {
        self.iter_tiles().flat_map(|(tile, mask)| mask.iter().map(move |offset| tile.join(offset)))
    }

    /// Returns whether at least one cell is in `region`.
    pub fn overlaps(&self, region: &Region) -> bool {
        self.iter_tiles().any(|(tile, mask)| region.tiles.get(&tile).is_some_and(|other| !(mask & *other).is_empty()))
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
