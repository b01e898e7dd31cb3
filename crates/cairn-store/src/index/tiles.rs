//! The spatial part of the index: items with their cells, stored under the tiles that they cover.
//!
//! An item's rows must fit the index's share of its footprint. So a wide item is stored under coarse tiles, of 343 tiles
//! each, and with its cells as runs. A very wide one is stored without cells, which are then computed at every read.

use std::collections::BTreeSet;

use cairn_core::alias::{Alias, StreamId};
use cairn_core::envelope::{Envelope, find_header_bytes};
use cairn_core::grid::{Cell, Position, Region, Tile, compute_coverage};
use cairn_core::item::Item;
use cairn_core::observation::convert_radius;
use cairn_core::value::ValueModel;
use prost::Message;

use crate::error::{Result, StoreError};

const MAX_BYTES_PER_ITEM: usize = 640;
const ROW_OVERHEAD_BYTES: usize = 24;
/// The key of field 12, a copy of the header, which saves a query one page read per listed item. It precedes the other
/// fields, where it can be read without copying it.
const HEADER_FIELD_KEY: u8 = 12 << 3 | 2;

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
    let digits = item.cells.iter().map(|cell| cell.0 >> count_unused_bits(model));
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
        cell_deltas: digits.clone().scan(0, |previous, cell| Some(cell - std::mem::replace(previous, cell))).collect(),
    };
    let get_max_row_count = |value_bytes: usize| MAX_BYTES_PER_ITEM / (value_bytes + ROW_OVERHEAD_BYTES);
    let mut tiles: BTreeSet<Tile> = item.cells.iter().map(|cell| cell.split().0).collect();
    if tiles.len() > get_max_row_count(encoded.encoded_len()) {
        tiles = tiles.into_iter().map(|tile| coarsen_tile(tile, model)).collect();
    }
    if tiles.len() > get_max_row_count(encoded.encoded_len()) {
        (encoded.cell_deltas, encoded.cell_runs) = (Vec::new(), encode_runs(&Vec::from_iter(digits)));
    }
    if tiles.len() > get_max_row_count(encoded.encoded_len()) {
        encoded.cell_runs.clear();
    }
    let mut value = encoded.encode_to_vec();
    if copies_header && let Some(header) = find_header_bytes(envelope.as_bytes()) {
        let mut extended = vec![HEADER_FIELD_KEY];
        prost::encode_length_delimiter(header.len(), &mut extended).expect("a vector takes any bytes");
        extended.extend(header.iter().chain(&value));
        if tiles.len() <= get_max_row_count(extended.len()) {
            value = extended;
        }
    }
    (tiles, value)
}

/// Returns the copy of the header in a row's value, which may be empty, and the other fields.
fn split_header(value: &[u8]) -> Option<(&[u8], &[u8])> {
    let Some(mut rest) = value.strip_prefix(&[HEADER_FIELD_KEY]) else { return Some((&[], value)) };
    let length = prost::decode_length_delimiter(&mut rest).ok()?;
    rest.split_at_checked(length)
}

/// Returns the tiles under which the items that cover a cell of `region` are stored.
pub fn list_search_tiles(region: &Region, model: &ValueModel) -> BTreeSet<Tile> {
    region.tiles.keys().flat_map(|tile| [*tile, coarsen_tile(*tile, model)]).collect()
}

/// Reuses its buffers from row to row.
pub struct ItemDecoder<'a> {
    model: &'a ValueModel,
    encoded: EncodedItem,
}

impl<'a> ItemDecoder<'a> {
    pub fn new(model: &'a ValueModel) -> Self {
        Self { model, encoded: EncodedItem::default() }
    }

    /// Decodes the first column of `row`.
    pub fn decode_item(&mut self, row: &rusqlite::Row) -> Result<Item> {
        Ok(self.decode_with_header(row)?.0)
    }

    /// Also returns the row's unverified copy of the header, which may be empty.
    pub fn decode_with_header<'row>(&mut self, row: &'row rusqlite::Row) -> Result<(Item, &'row [u8])> {
        let (encoded, model) = (&mut self.encoded, self.model);
        let bytes = row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)?;
        let (header, bytes) =
            split_header(bytes).ok_or_else(|| StoreError::from_index_damage("a header exceeds its row"))?;
        encoded.clear();
        encoded.merge(bytes).map_err(StoreError::from_index_damage)?;
        let (shift, mut digits) = (count_unused_bits(model), 0_u64);
        let build_cell = |digits: u64| Cell(digits << shift | ((1 << shift) - 1));
        let cells = if !encoded.cell_runs.is_empty() {
            let mut cells = Vec::new();
            for &[delta, length] in encoded.cell_runs.as_chunks().0 {
                for index in 0..u16::try_from(length).map_err(StoreError::from_index_damage)? {
                    digits = if index == 0 { digits.wrapping_add(delta) } else { increment_digits(digits) };
                    cells.push(build_cell(digits));
                }
            }
            cells[..].into()
        } else if encoded.cell_deltas.is_empty() {
            let radius_m = f64::from(encoded.radius_mm) / 1000.0;
            convert_radius(radius_m, model.resolution).map_err(StoreError::from_index_damage)?;
            compute_coverage(encoded.position, radius_m, model.resolution)
        } else {
            let decode_cell = |delta: &u64| {
                digits = digits.wrapping_add(*delta);
                build_cell(digits)
            };
            encoded.cell_deltas.iter().map(decode_cell).collect()
        };
        let item = Item {
            alias: Alias { stream: StreamId(encoded.stream), sequence: encoded.sequence },
            id_prefix: encoded.id_prefix,
            effective_at: encoded.effective_at,
            kind: model.find_kind(&encoded.kind),
            importance: encoded.importance,
            size_bytes: encoded.size_bytes,
            position: encoded.position,
            cells,
        };
        Ok((item, header))
    }
}
