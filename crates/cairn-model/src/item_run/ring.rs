//! The cells around the cell of an entry's position, which number the bits of its covered cells.

use h3o::CellIndex;
use smallvec::SmallVec;

use crate::grid::{Cell, Coverage, iter_bits};

/// Three rings have 37 cells, and contain the centres within 4 edge lengths of any point of the middle one.
const RING_COUNT: u32 = 3;

/// Ascending, so that stored bits do not depend on the order in which the library walks the rings.
#[derive(Default)]
pub struct CellRings(Vec<Cell>);

impl CellRings {
    /// The result is empty for an invalid `cell`.
    pub fn new(cell: Cell) -> Self {
        let list_cells = |index: CellIndex| index.grid_disk::<Vec<_>>(RING_COUNT);
        let indexes = CellIndex::try_from(cell.0).map(list_cells).unwrap_or_default();
        let mut cells: Vec<_> = indexes.into_iter().map(|index| Cell(index.into())).collect();
        cells.sort_unstable();
        Self(cells)
    }

    pub fn cells(&self) -> &[Cell] {
        &self.0
    }

    pub fn find_bit(&self, cell: Cell) -> Option<u64> {
        self.0.binary_search(&cell).ok().map(|index| 1 << index)
    }

    /// Returns `None` if a cell of `coverage` lies outside the rings.
    pub fn encode_cells(&self, coverage: &Coverage) -> Option<u64> {
        coverage.iter().try_fold(0, |bits, cell| Some(bits | self.find_bit(cell)?))
    }

    pub fn iter_cells(&self, bits: u64) -> impl Iterator<Item = Cell> {
        iter_bits(bits).filter_map(|index| self.0.get(index).copied())
    }

    pub fn decode_cells(&self, bits: u64) -> Coverage {
        Coverage::from_ascending_cells(self.iter_cells(bits).collect::<SmallVec<[_; 16]>>().iter().copied())
    }
}
