//! Summaries as rows of about 12 bytes, each with 6 more bytes of its id and its footprint beside it.

use std::borrow::Cow;

use bytes::{Buf, BufMut};
use h3o::CellIndex;
use prost::encoding::encode_varint;
use smallvec::SmallVec;

use super::footprint_rows::{FootprintCodec, FootprintRow};
use super::{Part, append_delta, insert_offset, read_delta, read_number};
use crate::Timestamp;
use crate::alias::Alias;
use crate::envelope::Envelope;
use crate::fleet::{Fleet, Retractions};
use crate::footprint::Footprint;
use crate::grid::{CellMask, Coverage, Resolution, TILE_CELL_COUNT, Tile};
use crate::header_block::BlockKey;
use crate::header_message::WORD_BITS;
use crate::item::Item;
use crate::observation::FieldError;
use crate::shape::Rasterizer;
use crate::value::KindId;

pub const SUMMARY_TIME_STEP_MS: i64 = 1000;
/// Importances and sizes take one byte, on a logarithmic scale with this many steps per factor of two.
const IMPORTANCE_STEPS: f64 = -24.0;
const SIZE_STEPS: f64 = 8.0;
/// The flags in the number that precedes the cells of a tile, below their count.
const IS_NEW_TILE: u64 = 1;
const HAS_NEXT_TILE: u64 = 2;
/// A tile with more cells than this is encoded as a bit mask of this many bytes, or as nothing if it is full.
const MASK_BYTES: usize = TILE_CELL_COUNT.div_ceil(8);
/// Over twice the tiles of the largest footprint.
const MAX_TILE_COUNT: usize = 384;
const ID_SUFFIX_BYTES: usize = 6;

/// What the fleet learns ahead of the payload of an observation whose kind is not distinct: enough to compute its value,
/// and to tell whether it matches a query. A summary is not signed, so an answer lists it only in `missing`.
#[derive(Clone, Debug, PartialEq)]
pub struct Summary {
    pub alias: Alias,
    pub kind: KindId,
    /// Rounded up to a multiple of [`SUMMARY_TIME_STEP_MS`].
    pub captured_at: Timestamp,
    pub cells: Coverage,
    /// See [`Item::id_prefix`].
    pub id_prefix: u64,
    footprint: FootprintRow,
    importance_code: u8,
    size_code: u8,
}

impl Summary {
    /// Returns `None` for a kind that the manifest lacks.
    pub fn from_envelope(envelope: &Envelope, fleet: &Fleet) -> Option<Self> {
        let footprint = FootprintRow::from_metadata(&envelope.header().metadata);
        Some(Self { footprint, ..Self::from_item(&envelope.to_item(fleet))? })
    }

    /// As [`Self::from_envelope`], with the footprint of a point.
    pub fn from_item(item: &Item) -> Option<Self> {
        Some(Self {
            alias: item.alias,
            kind: item.kind?,
            captured_at: Self::round_time(item.captured_at),
            cells: item.cells.clone(),
            id_prefix: item.id_prefix,
            footprint: FootprintRow::from_position(item.position),
            importance_code: (f64::from(item.importance).log2() * IMPORTANCE_STEPS).round() as u8,
            size_code: (f64::from(item.size_bytes).log2() * SIZE_STEPS).round() as u8,
        })
    }

    /// Returns an item with the rounded values, and without an outline.
    pub fn to_item(&self) -> Item {
        let Footprint { position, radius_m, .. } = self.get_footprint();
        Item {
            alias: self.alias,
            id_prefix: self.id_prefix,
            captured_at: self.captured_at,
            kind: Some(self.kind),
            is_correction: false,
            importance: self.get_importance() as f32,
            size_bytes: self.get_size_bytes(),
            position,
            cells: self.cells.clone(),
            radius_m: radius_m as f32,
            outline: None,
        }
    }

    /// Returns false if it is retracted, was captured before `since`, or is of a kind that has become distinct.
    pub fn is_listable(&self, fleet: &Fleet, since: Option<Timestamp>) -> bool {
        Some(self.captured_at) >= since
            && !fleet.model.is_distinct(Some(self.kind))
            && !self.is_retracted(&fleet.retractions)
    }

    /// Returns the value of [`Self::captured_at`] for a capture time.
    pub fn round_time(captured_at: Timestamp) -> Timestamp {
        captured_at + (-captured_at).rem_euclid(SUMMARY_TIME_STEP_MS)
    }

    pub fn get_footprint(&self) -> Footprint<'_> {
        self.footprint.to_footprint()
    }

    /// Returns [`Footprint::compute_touched_cells`].
    pub fn compute_touched_cells(&self, resolution: Resolution) -> Cow<'_, Coverage> {
        let footprint = self.get_footprint();
        match footprint.outline {
            Some(_) => Cow::Owned(footprint.compute_touched_cells(&mut Rasterizer::for_single_footprint(resolution))),
            None => Cow::Borrowed(&self.cells),
        }
    }

    /// The result is within 1.5% of the header's, and at least 0.0006.
    pub fn get_importance(&self) -> f64 {
        (f64::from(self.importance_code) / IMPORTANCE_STEPS).exp2()
    }

    /// The result is within 4.5% of the header's.
    pub fn get_size_bytes(&self) -> u32 {
        (f64::from(self.size_code) / SIZE_STEPS).exp2().round() as u32
    }

    /// A retracted period also matches the summaries within a second of it.
    pub fn is_retracted(&self, retractions: &Retractions) -> bool {
        retractions.id_prefixes.contains(&self.id_prefix)
            // A summary names no source, and counting a retracted one only lowers the estimate of recall.
            || retractions.iter_periods(self.alias.stream).any(|period| {
                !retractions.lacks_source(self.alias.stream)
                    && period.start <= self.captured_at
                    && self.captured_at.saturating_sub(SUMMARY_TIME_STEP_MS - 1) < period.end
            })
    }
}

/// Returns how many of the lowest bits are set in every tile whose cells have `resolution`.
fn count_unused_bits(resolution: u8) -> u32 {
    3 * (15 - u32::from(resolution.saturating_sub(3)))
}

#[derive(Clone, Default)]
pub struct SummaryEncoder {
    previous_step: i64,
    /// Without its unused bits.
    previous_tile: i64,
    rows: Vec<u8>,
    id_suffixes: Vec<u8>,
    footprints: Vec<u8>,
    footprint_codec: FootprintCodec,
}

impl SummaryEncoder {
    /// Appends the row of `summary`, and returns its length with those of its id's suffix and its footprint.
    pub fn append_summary(&mut self, summary: &Summary) -> usize {
        let start = self.count_bytes();
        self.footprint_codec.append_row(&mut self.footprints, &summary.footprint);
        self.id_suffixes.put_uint(summary.id_prefix, ID_SUFFIX_BYTES);
        let offset = (summary.alias.sequence % WORD_BITS) as u8;
        self.rows.put_slice(&[offset, summary.importance_code, summary.size_code]);
        self.rows.put_u16((summary.id_prefix >> (8 * ID_SUFFIX_BYTES)) as u16);
        append_delta(&mut self.rows, &mut self.previous_step, summary.captured_at / SUMMARY_TIME_STEP_MS);
        let mut tiles = summary.cells.iter_tiles().peekable();
        while let Some((tile, mask)) = tiles.next() {
            self.append_tile(tile, mask, tiles.peek().is_some());
        }
        self.count_bytes() - start
    }

    fn count_bytes(&self) -> usize {
        self.rows.len() + self.id_suffixes.len() + self.footprints.len()
    }

    fn append_tile(&mut self, tile: Tile, mask: CellMask, has_next_tile: bool) {
        let resolution = CellIndex::try_from(tile.join(0).0).map_or(0, |cell| cell.resolution().into());
        let (tile_code, cell_count) = ((tile.0 >> count_unused_bits(resolution)).cast_signed(), mask.count_cells());
        let is_new_tile = tile_code != self.previous_tile;
        let flags = (u64::from(is_new_tile) * IS_NEW_TILE) | (u64::from(has_next_tile) * HAS_NEXT_TILE);
        encode_varint((cell_count as u64) << 2 | flags, &mut self.rows);
        if is_new_tile {
            append_delta(&mut self.rows, &mut self.previous_tile, tile_code);
        }
        if cell_count <= MASK_BYTES {
            let gaps = mask.iter().scan(0, |previous, offset| Some(offset - std::mem::replace(previous, offset)));
            gaps.for_each(|gap| encode_varint(gap.into(), &mut self.rows));
        } else if cell_count < TILE_CELL_COUNT {
            self.rows.put_slice(&mask.0.map(u64::to_le_bytes).as_flattened()[..MASK_BYTES]);
        }
    }

    pub(super) fn into_part(self, kind: KindId) -> Part {
        Part { id_suffixes: self.id_suffixes.into(), footprints: self.footprints.into(), ..Part::new(kind, self.rows) }
    }
}

/// Iterates over the rows of a part. It ends after an error.
pub struct SummaryDecoder<'a> {
    rows: &'a [u8],
    id_suffixes: &'a [u8],
    footprints: &'a [u8],
    footprint_codec: FootprintCodec,
    key: BlockKey,
    kind: KindId,
    resolution: Resolution,
    /// The offsets of the rows so far.
    bits: u64,
    previous_step: i64,
    previous_tile_code: i64,
    previous_tile: Option<Tile>,
}

impl<'a> SummaryDecoder<'a> {
    pub(super) fn new(part: &'a Part, key: BlockKey, resolution: Resolution) -> Self {
        Self {
            rows: &part.rows,
            id_suffixes: &part.id_suffixes,
            footprints: &part.footprints,
            footprint_codec: FootprintCodec::default(),
            key,
            kind: KindId(part.kind as u8),
            resolution,
            bits: 0,
            previous_step: 0,
            previous_tile_code: 0,
            previous_tile: None,
        }
    }

    fn read_summary(&mut self) -> Result<Summary, FieldError> {
        let alias = self.key.to_alias(insert_offset(&mut self.bits, self.rows.try_get_u8()?)?);
        let (importance_code, size_code) = (self.rows.try_get_u8()?, self.rows.try_get_u8()?);
        let id_prefix = u64::from(self.rows.try_get_u16()?) << (8 * ID_SUFFIX_BYTES)
            | self.id_suffixes.try_get_uint(ID_SUFFIX_BYTES)?;
        let footprint = self.footprint_codec.read_row(&mut self.footprints, self.resolution)?;
        let captured_at = read_delta(&mut self.rows, &mut self.previous_step)?.saturating_mul(SUMMARY_TIME_STEP_MS);
        let mut tiles = SmallVec::<[(Tile, CellMask); 3]>::new();
        loop {
            let code = read_number(&mut self.rows)?;
            if code & IS_NEW_TILE != 0 {
                self.previous_tile = self.read_tile()?;
            }
            let is_next = |tile: &Tile| tiles.len() < MAX_TILE_COUNT && tiles.last().is_none_or(|last| last.0 < *tile);
            let tile = self.previous_tile.filter(is_next);
            let tile = tile.ok_or_else(|| FieldError::new("summary", alias, "has an invalid list of tiles"))?;
            tiles.push((tile, self.read_mask((code >> 2) as usize)?));
            if code & HAS_NEXT_TILE == 0 {
                let cells = Coverage::from_tiles(tiles);
                return Ok(Summary {
                    alias,
                    kind: self.kind,
                    captured_at,
                    cells,
                    id_prefix,
                    footprint,
                    importance_code,
                    size_code,
                });
            }
        }
    }

    /// Returns `None` for a number that is not a tile of the fleet's grid.
    fn read_tile(&mut self) -> Result<Option<Tile>, FieldError> {
        let unused_bits = count_unused_bits(self.resolution.into());
        let code = read_delta(&mut self.rows, &mut self.previous_tile_code)?.cast_unsigned();
        let tile = Tile(code << unused_bits | ((1 << unused_bits) - 1));
        let is_valid = CellIndex::try_from(tile.join(0).0).is_ok_and(|cell| cell.resolution() == self.resolution);
        Ok((is_valid && tile.join(0).split().0 == tile).then_some(tile))
    }

    fn read_mask(&mut self, cell_count: usize) -> Result<CellMask, FieldError> {
        if cell_count >= TILE_CELL_COUNT {
            return Ok(CellMask::FULL);
        }
        if cell_count > MASK_BYTES {
            let mut words = [[0; 8]; 6];
            self.rows.try_copy_to_slice(&mut words.as_flattened_mut()[..MASK_BYTES])?;
            return Ok(CellMask(words.map(u64::from_le_bytes)) & CellMask::FULL);
        }
        let (mut mask, mut offset) = (CellMask::default(), 0_u64);
        for _ in 0..cell_count {
            offset = offset.saturating_add(read_number(&mut self.rows)?);
            if offset >= TILE_CELL_COUNT as u64 {
                return Err(FieldError::new("cell_offset", offset, format!("is not below {TILE_CELL_COUNT}")));
            }
            mask.insert(offset as u16);
        }
        Ok(mask)
    }
}

impl Iterator for SummaryDecoder<'_> {
    type Item = Result<Summary, FieldError>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.rows.is_empty()).then(|| self.read_summary().inspect_err(|_| self.rows = &[]))
    }
}
