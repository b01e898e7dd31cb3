//! The spatial part of the index: items with their cells, stored under the tiles that they cover.
//!
//! An item's rows must fit the index's share of its footprint. So a wide item is stored under coarse tiles, of 343 tiles
//! each, and with its cells as runs. A very wide one is stored without cells, which are then computed at every read.

use std::collections::BTreeSet;

use bytes::Buf;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::{Envelope, find_header_bytes};
use cairn_model::grid::{Cell, Coverage, Position, Region, Tile, compute_coverage};
use cairn_model::item::Item;
use cairn_model::observation::convert_radius;
use cairn_model::value::ValueModel;
use prost::Message;

use crate::error::{Result, StoreError};

const MAX_BYTES_PER_ITEM: usize = 640;
const ROW_OVERHEAD_BYTES: usize = 24;
const FIXED64_WIRE_TYPE: u64 = 1;
const DELIMITED_WIRE_TYPE: u64 = 2;
const FIXED32_WIRE_TYPE: u64 = 5;

/// The value of a row. [`ItemFields`] reads it.
#[derive(Message)]
struct EncodedItem {
    #[prost(fixed64, tag = "1")]
    stream: u64,
    #[prost(uint32, tag = "2")]
    sequence: u32,
    #[prost(fixed64, tag = "3")]
    id_prefix: u64,
    #[prost(int64, tag = "4")]
    effective_at: i64,
    /// The name, because a later manifest may add a kind that is unknown now.
    #[prost(string, tag = "5")]
    kind: String,
    #[prost(float, tag = "6")]
    importance: f32,
    #[prost(uint32, tag = "7")]
    size_bytes: u32,
    #[prost(message, required, tag = "8")]
    position: Position,
    #[prost(uint32, tag = "9")]
    radius_mm: u32,
    /// The differences between successive cell indexes, from 0, without the digits that the resolution does not use.
    #[prost(uint64, repeated, tag = "10")]
    cell_deltas: Vec<u64>,
    /// In place of `cell_deltas`, per run of successive cells: the delta of its first, and its length.
    #[prost(uint64, repeated, tag = "11")]
    cell_runs: Vec<u64>,
    /// A copy of the header, which saves a query one page read per listed item.
    #[prost(bytes = "vec", tag = "12")]
    header: Vec<u8>,
}

/// Returns the next number in base 7 with three bits per digit.
fn increment_digits(digits: u64) -> u64 {
    const SIXES: u64 = 0o666_666_666_666_666_666_666;
    let carry_bit_count = (digits ^ SIXES).trailing_zeros() / 3 * 3;
    (digits >> carry_bit_count).wrapping_add(1) << carry_bit_count
}

fn encode_runs(digits: &[u64]) -> Vec<u64> {
    let mut previous = 0;
    let runs = digits.chunk_by(|left, right| increment_digits(*left) == *right);
    runs.flat_map(|run| [run[0] - std::mem::replace(&mut previous, run[run.len() - 1]), run.len() as u64]).collect()
}

fn count_unused_bits(model: &ValueModel) -> u8 {
    3 * (15 - u8::from(model.resolution))
}

fn coarsen_tile(tile: Tile, model: &ValueModel) -> Tile {
    Tile(tile.0 | ((1 << (count_unused_bits(model) + 3 * u8::from(model.resolution).min(6))) - 1))
}

/// Returns the tiles under which `item` is stored, and the value of those rows. If `copies_header`, they include the
/// header where it fits.
pub fn encode_item(
    item: &Item,
    envelope: &Envelope,
    model: &ValueModel,
    copies_header: bool,
) -> (BTreeSet<Tile>, Vec<u8>) {
    let metadata = &envelope.header().metadata;
    let digits: Vec<_> = item.cells.iter().map(|cell| cell.0 >> count_unused_bits(model)).collect();
    let mut encoded = EncodedItem {
        stream: item.alias.stream.0,
        sequence: item.alias.sequence,
        id_prefix: item.id_prefix,
        effective_at: item.effective_at,
        kind: metadata.kind.clone(),
        importance: item.importance,
        size_bytes: item.size_bytes,
        position: item.position,
        radius_mm: metadata.radius_mm,
        cell_runs: Vec::new(),
        header: Vec::new(),
        cell_deltas: digits
            .iter()
            .copied()
            .scan(0, |previous, cell| Some(cell - std::mem::replace(previous, cell)))
            .collect(),
    };
    let get_max_row_count = |value_bytes: usize| MAX_BYTES_PER_ITEM / (value_bytes + ROW_OVERHEAD_BYTES);
    let mut tiles: BTreeSet<Tile> = item.cells.iter().map(|cell| cell.split().0).collect();
    if tiles.len() > get_max_row_count(encoded.encoded_len()) {
        tiles = tiles.into_iter().map(|tile| coarsen_tile(tile, model)).collect();
    }
    if tiles.len() > get_max_row_count(encoded.encoded_len()) {
        (encoded.cell_deltas, encoded.cell_runs) = (Vec::new(), encode_runs(&digits));
    }
    if tiles.len() > get_max_row_count(encoded.encoded_len()) {
        encoded.cell_runs.clear();
    }
    if copies_header && let Some(header) = find_header_bytes(envelope.as_bytes()) {
        encoded.header = header.into();
    }
    if tiles.len() > get_max_row_count(encoded.encoded_len()) {
        encoded.header.clear();
    }
    (tiles, encoded.encode_to_vec())
}

/// Returns the tiles under which the items that cover a cell of `region` are stored.
pub fn list_search_tiles(region: &Region, model: &ValueModel) -> BTreeSet<Tile> {
    region.tiles.keys().flat_map(|tile| [*tile, coarsen_tile(*tile, model)]).collect()
}

#[inline]
fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for index in 0..10 {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7F) << (7 * index);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// An [`EncodedItem`] that borrows from its row. prost would copy the fields, and decode the cells of every row.
#[derive(Default)]
pub struct ItemFields<'a> {
    stream: u64,
    sequence: u32,
    pub id_prefix: u64,
    effective_at: i64,
    kind: &'a [u8],
    importance: f32,
    size_bytes: u32,
    position: &'a [u8],
    radius_mm: u32,
    cell_deltas: &'a [u8],
    cell_runs: &'a [u8],
    /// Unverified, and empty if the row has no copy.
    pub header: &'a [u8],
}

impl<'a> ItemFields<'a> {
    /// Parses the first column of `row`.
    pub fn parse(row: &'a rusqlite::Row) -> Result<Self> {
        let (mut bytes, mut fields) =
            (row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)?, Self::default());
        while !bytes.is_empty() {
            fields.parse_field(&mut bytes).ok_or_else(|| StoreError::from_index_damage("an item is malformed"))?;
        }
        Ok(fields)
    }

    fn parse_field(&mut self, bytes: &mut &'a [u8]) -> Option<()> {
        let key = read_varint(bytes)?;
        let number = match key & 7 {
            FIXED32_WIRE_TYPE => bytes.try_get_u32_le().ok()?.into(),
            FIXED64_WIRE_TYPE => bytes.try_get_u64_le().ok()?,
            _ => read_varint(bytes)?,
        };
        let content = bytes.split_off(..if key & 7 == DELIMITED_WIRE_TYPE { number as usize } else { 0 })?;
        match key >> 3 {
            1 => self.stream = number,
            2 => self.sequence = number as u32,
            3 => self.id_prefix = number,
            4 => self.effective_at = number as i64,
            5 => self.kind = content,
            6 => self.importance = f32::from_bits(number as u32),
            7 => self.size_bytes = number as u32,
            8 => self.position = content,
            9 => self.radius_mm = number as u32,
            10 => self.cell_deltas = content,
            11 => self.cell_runs = content,
            12 => self.header = content,
            _ => {}
        }
        Some(())
    }

    pub fn to_item(&self, model: &ValueModel) -> Result<Item> {
        let position = Position::decode(self.position).map_err(StoreError::from_index_damage)?;
        let cells = if self.cell_deltas.is_empty() && self.cell_runs.is_empty() {
            let radius_m = f64::from(self.radius_mm) / 1000.0;
            convert_radius(radius_m, model.resolution).map_err(StoreError::from_index_damage)?;
            compute_coverage(position, radius_m, model.resolution)
        } else {
            self.decode_cells(model).ok_or_else(|| StoreError::from_index_damage("an item's cells are malformed"))?
        };
        Ok(Item {
            alias: Alias { stream: StreamId(self.stream), sequence: self.sequence },
            id_prefix: self.id_prefix,
            effective_at: self.effective_at,
            kind: model.find_kind(str::from_utf8(self.kind).map_err(StoreError::from_index_damage)?),
            importance: self.importance,
            size_bytes: self.size_bytes,
            position,
            cells,
        })
    }

    fn decode_cells(&self, model: &ValueModel) -> Option<Coverage> {
        let (shift, mut digits, mut deltas, mut runs) =
            (count_unused_bits(model), 0_u64, self.cell_deltas, self.cell_runs);
        let build_cell = |digits: u64| Cell(digits << shift | ((1 << shift) - 1));
        // Only the last byte of a varint is below 0x80.
        let mut cells = Vec::with_capacity(deltas.iter().filter(|byte| **byte < 0x80).count());
        while !deltas.is_empty() {
            digits = digits.wrapping_add(read_varint(&mut deltas)?);
            cells.push(build_cell(digits));
        }
        while !runs.is_empty() {
            let (delta, length) = (read_varint(&mut runs)?, read_varint(&mut runs)?);
            cells.extend((0..u16::try_from(length).ok()?).map(|index| {
                digits = if index == 0 { digits.wrapping_add(delta) } else { increment_digits(digits) };
                build_cell(digits)
            }));
        }
        Some(cells.into_iter().collect())
    }
}

/// Decodes the first column of `row`.
pub fn decode_item(row: &rusqlite::Row, model: &ValueModel) -> Result<Item> {
    ItemFields::parse(row)?.to_item(model)
}
