//! The spatial part of the index: each observation's [`ItemRow`], stored under the keys of the ground that it touches.
//!
//! Rows are clustered by key and then by capture time, so a query reads only its area's rows since its earliest time.
//! An observation gets the first of these sets of keys for which its rows fit the index's share of its quota:
//!
//! 1. The tiles that it touches.
//! 2. The coarse tiles that it touches, of 343 tiles each.
//! 3. For a long outline, one *anchor* key: the coarse tile of its position. Queries also read the neighbouring anchors.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::envelope::Envelope;
use cairn_model::footprint::get_search_margin_m;
use cairn_model::grid::{Cell, Coverage, Region, Resolution, Tile, get_max_radius_m};
use cairn_model::item::Item;
use cairn_model::shape::Rasterizer;
use cairn_model::storage::StorageProfile;
use h3o::CellIndex;
use prost::Message;
use rusqlite::Connection;

use super::corrections::{Successor, delete_successor};
use super::item_row::{ItemRow, count_unused_bits};
use super::runs::{RowKey, record_correction, record_insertion, record_repeat};
use super::write::MAX_INLINE_ENVELOPE_BYTES;
use crate::error::Result;

const MAX_BYTES_PER_ITEM: usize = 640;
const ROW_OVERHEAD_BYTES: usize = 32;
/// A coarse tile has the cells that share an ancestor this many resolutions up.
const COARSE_LEVEL_COUNT: u8 = 6;
/// No H3 cell index has this bit.
const ANCHOR_FLAG: u64 = 1 << 62;

/// What a node holds of an observation. Each has its own table, of the same layout. A payload sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holding {
    /// The whole payload: the table `tiles`.
    Payload,
    /// The header, with or without the payload: the table `header_tiles`.
    Header,
}

impl Holding {
    pub(crate) fn get_table_name(self) -> &'static str {
        match self {
            Self::Payload => "tiles",
            Self::Header => "header_tiles",
        }
    }
}

/// The rows of one observation in the spatial index and among the corrections.
pub struct SpatialRows {
    keys: BTreeSet<Tile>,
    id_prefix: u64,
    captured_at: Timestamp,
    value: Vec<u8>,
    successor: Option<Successor>,
}

impl SpatialRows {
    /// If `copies_header`, the rows include the header where it fits.
    pub fn new(item: &Item, envelope: &Envelope, resolution: Resolution, copies_header: bool) -> Self {
        Self::build_rows(envelope, Some(item), resolution, copies_header)
    }

    pub fn for_header(envelope: &Envelope, resolution: Resolution) -> Self {
        Self::build_rows(envelope, None, resolution, true)
    }

    /// `item` saves computing the cells of a disc again.
    fn build_rows(envelope: &Envelope, item: Option<&Item>, resolution: Resolution, copies_header: bool) -> Self {
        let metadata = &envelope.header().metadata;
        let footprint = metadata.get_footprint();
        let mut rasterizer = Rasterizer::for_single_footprint(resolution);
        // A cell takes at least a byte, so those of a wide footprint never fit, and are not computed.
        let may_cells_fit = footprint.estimate_area_m2() <= MAX_BYTES_PER_ITEM as f64 * resolution.area_m2();
        let covered = may_cells_fit.then(|| match item.filter(|_| footprint.outline.is_none()) {
            Some(item) => item.cells.clone(),
            None => footprint.compute_covered_cells(&mut rasterizer),
        });
        let list_tiles = |cells: &Coverage| cells.iter_tiles().map(|(tile, _)| tile).collect();
        let mut keys: BTreeSet<_> = match (&covered, footprint.outline) {
            (Some(covered), None) => list_tiles(covered),
            (Some(_), Some(_)) => list_tiles(&footprint.compute_touched_cells(&mut rasterizer)),
            // One tile of each coarse tile.
            (None, _) => {
                let mut cells =
                    footprint.to_touched_shape(resolution).list_central_cells(resolution, COARSE_LEVEL_COUNT);
                cells.push(Cell::from_position(metadata.position, resolution));
                cells.into_iter().map(|cell| cell.split().0).collect()
            }
        };
        // The row of `payloads` leaves a long envelope out, and an outline's rows may use that space.
        let has_extra_space = footprint.outline.is_some() && envelope.as_bytes().len() > MAX_INLINE_ENVELOPE_BYTES;
        let max_bytes = MAX_BYTES_PER_ITEM + if has_extra_space { MAX_INLINE_ENVELOPE_BYTES } else { 0 };
        let get_max_row_bytes = |keys: &BTreeSet<Tile>| (max_bytes / keys.len()).saturating_sub(ROW_OVERHEAD_BYTES);

        let try_add_cells = |row: &mut ItemRow, keys: &BTreeSet<Tile>| {
            covered.as_ref().is_some_and(|cells| row.try_add_cells(cells, resolution, get_max_row_bytes(keys)))
        };
        let mut row = ItemRow::new(envelope);
        if !try_add_cells(&mut row, &keys) {
            keys = keys.into_iter().map(|tile| coarsen_tile(tile, resolution)).collect();
            if footprint.outline.is_some() && row.encoded_len() > get_max_row_bytes(&keys) {
                keys = BTreeSet::from([to_anchor(Cell::from_position(metadata.position, resolution), resolution)]);
            }
            try_add_cells(&mut row, &keys);
        }
        if copies_header {
            row.try_add_header(envelope, get_max_row_bytes(&keys));
        }
        Self {
            keys,
            id_prefix: row.id_prefix(),
            captured_at: metadata.captured_at,
            value: row.encode_to_vec(),
            successor: Successor::new(envelope),
        }
    }

    pub fn get_first_key(&self) -> Option<i64> {
        self.keys.first().map(|key| key.0 as i64)
    }

    /// Returns the value of the column `all_tiles`, which [`delete_spatial_rows`] needs.
    pub fn encode_keys(&self) -> Vec<u8> {
        self.keys.iter().flat_map(|key| key.0.to_be_bytes()).collect()
    }

    /// `arrival` is unique among payloads and headers together.
    pub fn insert(
        &self,
        connection: &Connection,
        profile: StorageProfile,
        holding: Holding,
        arrival: i64,
    ) -> Result<()> {
        let sql = format!("INSERT INTO {} VALUES (?, ?, ?, ?)", holding.get_table_name());
        let mut statement = connection.prepare_cached(&sql)?;
        for key in &self.keys {
            statement.execute((key.0 as i64, self.captured_at, arrival, &self.value))?;
        }
        if profile.is_archive {
            let row = RowKey { holding, captured_at: self.captured_at, arrival };
            self.keys.iter().try_for_each(|key| record_insertion(connection, *key, row, self.id_prefix))?;
            if holding == Holding::Payload {
                record_repeat(connection, self.id_prefix, &self.keys)?;
            }
            let mut predecessors = self.successor.iter().flat_map(Successor::iter_predecessors);
            predecessors.try_for_each(|prefix| record_correction(connection, prefix))?;
        }
        self.insert_successor(connection, arrival)
    }

    /// Yields the columns of each row of `tiles`, except `arrival`.
    pub fn iter_rows(&self) -> impl Iterator<Item = (i64, Timestamp, &[u8])> {
        self.keys.iter().map(|key| (key.0 as i64, self.captured_at, &self.value[..]))
    }

    pub fn insert_successor(&self, connection: &Connection, arrival: i64) -> Result<()> {
        self.successor.as_ref().map_or(Ok(()), |successor| successor.insert(connection, arrival))
    }
}

pub fn decode_keys(all_tiles: &[u8]) -> impl Iterator<Item = Tile> {
    all_tiles.as_chunks().0.iter().map(|key| Tile(u64::from_be_bytes(*key)))
}

/// Undoes [`SpatialRows::insert`].
pub fn delete_spatial_rows(
    connection: &Connection,
    holding: Holding,
    arrival: i64,
    captured_at: Timestamp,
    all_tiles: &[u8],
) -> Result<()> {
    let sql = format!("DELETE FROM {} WHERE tile = ? AND captured_at = ? AND arrival = ?", holding.get_table_name());
    let mut statement = connection.prepare_cached(&sql)?;
    for key in decode_keys(all_tiles) {
        statement.execute([key.0 as i64, captured_at, arrival])?;
    }
    delete_successor(connection, arrival)
}

fn coarsen_tile(tile: Tile, resolution: Resolution) -> Tile {
    let digit_bit_count = 3 * u8::from(resolution).min(COARSE_LEVEL_COUNT);
    Tile(tile.0 | ((1 << (count_unused_bits(resolution) + digit_bit_count)) - 1))
}

fn to_anchor(cell: Cell, resolution: Resolution) -> Tile {
    Tile(coarsen_tile(cell.split().0, resolution).0 | ANCHOR_FLAG)
}

/// Returns 0 for a tile, 1 for a coarse tile and 2 for an anchor. All keys of one row have the same level.
pub fn get_key_level(key: Tile, resolution: Resolution) -> u8 {
    u8::from(key == coarsen_tile(key, resolution)) + u8::from(key.0 & ANCHOR_FLAG != 0)
}

/// Returns whether `key` is the one key of an observation that follows from the `cell` of its position.
pub fn is_owner_key(key: Tile, cell: Cell, resolution: Resolution) -> bool {
    let tile = cell.split().0;
    key == tile || key == coarsen_tile(tile, resolution) || key == to_anchor(cell, resolution)
}

/// Returns the keys under which the observations that touch a cell of `region` are stored.
pub fn list_search_keys(region: &Region, resolution: Resolution) -> BTreeSet<Tile> {
    let coarse_resolution = Resolution::try_from(u8::from(resolution).saturating_sub(COARSE_LEVEL_COUNT));
    let coarse_resolution = coarse_resolution.expect("a lower resolution is valid");
    // Each further ring of coarse tiles is more than half an edge further away, also where cells are smallest.
    let reach_m = get_max_radius_m(resolution) + get_search_margin_m(resolution);
    let ring_count = (2.0 * reach_m / coarse_resolution.edge_length_m()).ceil().min(10.0) as u32;
    let mut keys = BTreeSet::new();
    for tile in region.tiles.keys() {
        let is_new_coarse_tile = keys.insert(coarsen_tile(*tile, resolution));
        keys.insert(*tile);
        let ancestor = CellIndex::try_from(tile.join(0).0).ok().and_then(|cell| cell.parent(coarse_resolution));
        if is_new_coarse_tile && let Some(ancestor) = ancestor {
            let centres =
                ancestor.grid_disk::<Vec<_>>(ring_count).into_iter().filter_map(|cell| cell.center_child(resolution));
            keys.extend(centres.map(|centre| to_anchor(Cell(centre.into()), resolution)));
        }
    }
    keys
}
