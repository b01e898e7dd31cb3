//! The best level that a node holds in each cell, and its encoding in a forecast, which is read without decoding it first.
//!
//! The block of a tile has one section for each kind that is held there. Cells are in groups of eight, by offset.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 1 | The kind's index |
//! | 6 | One bit for each group that has a level above zero, little-endian |
//! | For each such group, 1 + n | One bit for each of its n cells with a level above zero, and then those levels |

use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile, iter_bits};
use cairn_model::record_body::EncodedHoldings;

use super::index::TileIndex;
use super::level::LevelScale;

const GROUP_MASK_BYTES: usize = 6;

/// The level of one kind in each cell of a tile.
pub type TileLevels = [u8; TILE_CELL_COUNT];

/// Raises each cell of `tile` to the level of the best item that `index` has there.
pub fn raise_levels(levels_by_kind: &mut [TileLevels], tile: Tile, index: &TileIndex, scale: &LevelScale) {
    for candidate in index.get_candidates(tile) {
        let levels = &mut levels_by_kind[candidate.kind_index()];
        let level = scale.to_level(candidate.kind_index(), candidate.key);
        for &offset in candidate.get_offsets(tile).iter() {
            levels[usize::from(offset)] = level.max(levels[usize::from(offset)]);
        }
    }
}

/// Returns the block of the cells of `mask`.
pub fn encode_block(levels_by_kind: &[TileLevels], mask: &CellMask) -> Vec<u8> {
    let mut block = Vec::new();
    for (kind_index, levels) in levels_by_kind.iter().enumerate() {
        let cells = mask.select_nonzero(levels);
        if cells.is_empty() {
            continue;
        }
        let words = cells.0.map(u64::to_le_bytes);
        let groups = words.as_flattened();
        let group_mask = groups.iter().rev().fold(0, |bits, group| bits << 1 | u64::from(*group != 0));
        block.reserve(1 + GROUP_MASK_BYTES + groups.len() + cells.count_cells());
        block.push(kind_index as u8);
        block.extend(&group_mask.to_le_bytes()[..GROUP_MASK_BYTES]);
        for index in iter_bits(group_mask) {
            block.push(groups[index]);
            iter_bits(groups[index].into()).for_each(|bit| block.push(levels[8 * index + bit]));
        }
    }
    block
}

/// `blocks` are ascending by tile.
pub fn encode_holdings(blocks: impl Iterator<Item = (Tile, Vec<u8>)>) -> EncodedHoldings {
    let mut encoded = EncodedHoldings::default();
    let mut bytes = Vec::new();
    for (tile, block) in blocks.filter(|(_, block)| !block.is_empty()) {
        bytes.extend(block);
        encoded.tiles.push(tile.0);
        encoded.block_ends.push(bytes.len() as u32);
    }
    EncodedHoldings { blocks: bytes.into(), ..encoded }
}

/// The levels in a robot's forecast.
#[derive(Default)]
pub struct Holdings {
    encoded: EncodedHoldings,
    /// That of the moment at which the robot wrote them.
    scale: LevelScale,
}

impl Holdings {
    pub fn new(encoded: EncodedHoldings, scale: LevelScale) -> Self {
        Self { encoded, scale }
    }

    fn get_block(&self, tile: Tile) -> Option<&[u8]> {
        let EncodedHoldings { tiles, block_ends, blocks } = &self.encoded;
        let index = tiles.binary_search(&tile.0).ok()?;
        let end = *block_ends.get(index)?;
        blocks.get(block_ends[..index].last().map_or(0, |start| *start as usize)..end as usize)
    }

    /// Raises `levels_by_kind`, which are on `scale`, to what the robot holds in `tile`. A malformed block counts up to
    /// its first error, and one that has a kind which this node does not know, up to that kind.
    pub fn raise_levels(&self, levels_by_kind: &mut [TileLevels], tile: Tile, scale: &LevelScale) {
        let mut block = self.get_block(tile).unwrap_or_default();
        while self.read_section(&mut block, levels_by_kind, scale).is_some() {}
    }

    fn read_section(&self, block: &mut &[u8], levels_by_kind: &mut [TileLevels], scale: &LevelScale) -> Option<()> {
        let kind_index = usize::from(*block.split_off_first()?);
        let levels = levels_by_kind.get_mut(kind_index)?;
        let step_count = self.scale.count_steps_to(scale, kind_index)?;
        let mut group_mask = [0; 8];
        group_mask[..GROUP_MASK_BYTES].copy_from_slice(block.split_off(..GROUP_MASK_BYTES)?);
        for index in iter_bits(u64::from_le_bytes(group_mask)) {
            let mut group = *block.split_off_first()?;
            for held in block.split_off(..group.count_ones() as usize)? {
                let level = levels.get_mut(8 * index + group.trailing_zeros() as usize)?;
                *level = ((i32::from(*held) - step_count).clamp(1, 255) as u8).max(*level);
                group &= group - 1;
            }
        }
        Some(())
    }
}
