//! The best level that a node holds in each cell, and its encoding in a forecast, which is read without decoding it first.
//!
//! The block of a tile is a string of bits, lowest first, with one section for each kind that is held there. A *code* is an
//! exponential Golomb code, of order 0 unless stated.
//!
//! | Bits | Content |
//! | --- | --- |
//! | 6, 2 | The kind's index; the [`Precision`] |
//! | 8, 3 | The highest level; the order of the levels' codes |
//! | A code | The number of cells with a level above zero, less one |
//! | Two codes for each such cell | The cells skipped before it; how many steps its level is below the highest, rounded down |

use bytes::Bytes;
use cairn_model::grid::{CellMask, TILE_CELL_COUNT, Tile};
use cairn_model::header_message::GridIndexList;
use cairn_model::record_body::EncodedHoldings;

use super::bits::{BitReader, BitWriter};
use super::index::TileIndex;
use super::level::LevelScale;

/// The level of one kind in each cell of a tile.
pub type TileLevels = [u8; TILE_CELL_COUNT];

/// Levels are rounded up to steps of 2 to this power. A sender then never sends what the robot has, and omits only
/// improvements of less than one step. The default is exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Precision(u8);

impl Precision {
    /// Returns steps of 6%, 12% or 26% of the value for a predicted target, so that `weight` times one step stays small.
    pub fn for_weight(weight: f32) -> Self {
        Self(1 + u8::from(weight < 0.03) + u8::from(weight < 0.01))
    }
}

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
pub fn encode_block(levels_by_kind: &[TileLevels], mask: &CellMask, Precision(shift): Precision) -> Vec<u8> {
    let mut writer = BitWriter::default();
    // The offset and the level of each cell of one kind.
    let mut buffer = [(0, 0); TILE_CELL_COUNT];
    for (kind_index, levels) in levels_by_kind.iter().enumerate() {
        let (mut count, mut sum, mut top_level) = (0_u32, 0, 0);
        mask.select_nonzero(levels).iter().for_each(|offset| {
            let level = levels[usize::from(offset)];
            buffer[count as usize] = (offset, level);
            (count, sum, top_level) = (count + 1, sum + u32::from(level), top_level.max(u32::from(level)));
        });
        if count == 0 {
            continue;
        }
        let order = ((top_level - sum / count) >> shift).max(1).ilog2();
        writer.reserve_bytes(3 * (count as usize + 2));
        writer.write_bits(kind_index as u32 | u32::from(shift) << 6 | top_level << 8 | order << 16, 19);
        writer.write_code(count - 1, 0);
        let mut next_offset = 0;
        for &(offset, level) in &buffer[..count as usize] {
            writer.write_code(u32::from(offset - std::mem::replace(&mut next_offset, offset + 1)), 0);
            writer.write_code((top_level - u32::from(level)) >> shift, order);
        }
    }
    writer.into_bytes()
}

/// `blocks` are ascending by tile.
pub fn encode_holdings(blocks: impl Iterator<Item = (Tile, Vec<u8>)>) -> EncodedHoldings {
    let (mut tiles, mut block_lengths, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
    for (tile, block) in blocks.filter(|(_, block)| !block.is_empty()) {
        tiles.push(tile.0);
        block_lengths.push(block.len() as u32);
        bytes.extend(block);
    }
    EncodedHoldings {
        tiles: GridIndexList::new(tiles.into_iter()),
        block_lengths,
        blocks: bytes.into(),
        kind_count: None,
    }
}

/// The levels in a robot's forecast.
#[derive(Default)]
pub struct Holdings {
    /// Ascending, each with the end of its block in `blocks`.
    tiles: Vec<(Tile, u32)>,
    blocks: Bytes,
    /// That of the moment at which the robot wrote them.
    scale: LevelScale,
    /// See [`EncodedHoldings::kind_count`].
    kind_count: Option<u32>,
}

impl Holdings {
    pub fn new(encoded: EncodedHoldings, scale: LevelScale) -> Self {
        let ends = encoded.block_lengths.iter().scan(0_u32, |end, length| {
            *end = end.checked_add(*length)?;
            Some(*end)
        });
        let tiles = encoded.tiles.iter().flat_map(GridIndexList::iter).map(Tile).zip(ends).collect();
        Self { tiles, blocks: encoded.blocks, scale, kind_count: encoded.kind_count }
    }

    fn get_block(&self, tile: Tile) -> Option<&[u8]> {
        let index = self.tiles.binary_search_by_key(&tile, |(tile, _)| *tile).ok()?;
        self.blocks
            .get(self.tiles[..index].last().map_or(0, |(_, start)| *start as usize)..self.tiles[index].1 as usize)
    }

    /// Raises `levels_by_kind`, which are on `scale`, to what the robot holds in `tile`. A malformed block counts up to
    /// its first error, and one that has a kind which this node does not know, up to that kind.
    pub fn raise_levels(&self, levels_by_kind: &mut [TileLevels], tile: Tile, scale: &LevelScale) {
        // The robot sends a new forecast once it has the manifest with these kinds.
        let newer_kinds = self.kind_count.and_then(|count| levels_by_kind.get_mut(count as usize..));
        newer_kinds.unwrap_or_default().as_flattened_mut().fill(u8::MAX);
        let mut reader = BitReader::new(self.get_block(tile).unwrap_or_default());
        while self.read_section(&mut reader, levels_by_kind, scale).is_some() {}
    }

    fn read_section(
        &self,
        reader: &mut BitReader,
        levels_by_kind: &mut [TileLevels],
        scale: &LevelScale,
    ) -> Option<()> {
        let (kind_index, shift) = (reader.read_bits(6)? as usize, reader.read_bits(2)?);
        let (top_level, order) = (reader.read_bits(8)? as i32, reader.read_bits(3)?);
        let levels = levels_by_kind.get_mut(kind_index)?;
        let top_level = top_level - self.scale.count_steps_to(scale, kind_index)?;
        let mut offset = 0;
        for _ in 0..=reader.read_code(0)? {
            offset += reader.read_code(0)? as usize;
            let level = levels.get_mut(offset)?;
            *level = ((top_level - (reader.read_code(order)? << shift) as i32).clamp(1, 255) as u8).max(*level);
            offset += 1;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::tests::harness::{START, create_fleet};

    fn decode_block(block: Vec<u8>) -> TileLevels {
        let (create_scale, mut levels) = (|| LevelScale::new(&create_fleet(), START), [[0; TILE_CELL_COUNT]]);
        let holdings = Holdings::new(encode_holdings([(Tile(1), block)].into_iter()), create_scale());
        holdings.raise_levels(&mut levels, Tile(1), &create_scale());
        levels[0]
    }

    #[test]
    fn levels_are_rounded_up_by_less_than_one_step_and_malformed_blocks_are_tolerated() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for case in 0..400 {
            let (shift, held_share, min_level) = (case as u8 % 4, random.random(), random.random_range(1..=255));
            let levels: TileLevels = std::array::from_fn(|_| {
                if random.random_bool(held_share) { random.random_range(min_level..=255) } else { 0 }
            });
            let mut block = encode_block(&[levels], &CellMask::FULL, Precision(shift));
            for (level, decoded) in levels.into_iter().zip(decode_block(block.clone())) {
                let max_error = if level == 0 { 0 } else { (1 << shift) - 1 };
                assert!(decoded >= level && decoded - level <= max_error, "{level} became {decoded} in case {case}");
            }
            block.iter_mut().skip(1).for_each(|byte| *byte &= random.random::<u8>());
            decode_block(block);
        }
    }
}
