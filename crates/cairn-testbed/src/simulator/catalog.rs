//! The immutable items of a run, interned so that a simulated store is a set of observation indexes.
//!
//! Stores only look up what they hold, so the order in which threads register items affects no result.

use std::sync::{Arc, OnceLock};

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::grid::{Region, Resolution, Tile, compute_coverage};
use cairn_model::item::Item;
use parking_lot::RwLock;
use roaring::{MultiOps, RoaringBitmap};
use rustc_hash::FxHashMap;

use crate::scenario::Observation;

/// Returns the row index of an item that [`Catalog::register_item`] created.
pub fn get_observation_index(item: &Item) -> u32 {
    item.id_prefix as u32
}

pub fn create_item(index: u32, row: &Observation, alias: Alias, captured_at: i64, resolution: Resolution) -> Item {
    Item {
        alias,
        // The high half is scrambled so that, as with real ids, the order of prefixes is unrelated to time.
        id_prefix: u64::from(index.wrapping_mul(0x9E37_79B9)) << 32 | u64::from(index),
        captured_at,
        kind: Some(row.kind),
        is_correction: false,
        radius_m: row.radius_m,
        outline: None,
        importance: row.importance,
        size_bytes: row.size_bytes,
        position: row.position,
        cells: compute_coverage(row.position, row.radius_m.into(), resolution),
    }
}

/// Observation indexes by stream and sequence number.
type StreamIndex = FxHashMap<StreamId, Vec<Option<u32>>>;

pub struct Catalog {
    resolution: Resolution,
    /// By observation index.
    items: Vec<OnceLock<Arc<Item>>>,
    /// By the origin's node index.
    streams: Vec<RwLock<StreamIndex>>,
    tiles: RwLock<FxHashMap<Tile, RoaringBitmap>>,
}

impl Catalog {
    pub fn new(node_count: usize, observation_count: usize, resolution: Resolution) -> Self {
        Self {
            resolution,
            items: vec![OnceLock::new(); observation_count],
            streams: (0..node_count).map(|_| RwLock::default()).collect(),
            tiles: RwLock::default(),
        }
    }

    /// Creates the item of the observation at `index`. Returns `None` if `index` or `alias` already has one.
    pub fn register_item(&self, index: u32, row: &Observation, alias: Alias, captured_at: i64) -> Option<Arc<Item>> {
        let item = Arc::new(create_item(index, row, alias, captured_at, self.resolution));
        self.items[index as usize].set(item.clone()).ok()?;
        for (tile, _) in item.cells.iter_tiles() {
            self.tiles.write().entry(tile).or_default().insert(index);
        }
        let mut streams = self.streams[alias.stream.source().index()].write();
        let indexes = streams.entry(alias.stream).or_default();
        indexes.resize(indexes.len().max(alias.sequence as usize + 1), None);
        indexes[alias.sequence as usize].replace(index).is_none().then_some(item)
    }

    pub fn get_item(&self, index: u32) -> &Arc<Item> {
        self.items[index as usize].get().expect("stores hold only registered observations")
    }

    /// Returns the observation indexes of those `aliases` that are registered.
    pub fn resolve_aliases(&self, aliases: &AliasSet) -> Vec<u32> {
        let mut result = Vec::new();
        for (stream, sequences) in aliases.iter_streams() {
            if let Some(indexes) = self.streams[stream.source().index()].read().get(&stream) {
                result.extend(sequences.iter().filter_map(|sequence| *indexes.get(sequence as usize)?));
            }
        }
        result
    }

    /// Returns the observation indexes that are registered in `stream`.
    pub fn list_stream(&self, stream: StreamId) -> Vec<u32> {
        self.streams[stream.source().index()].read().get(&stream).into_iter().flatten().flatten().copied().collect()
    }

    /// Returns the observations that cover a cell in any tile of `region`.
    pub fn find_candidates(&self, region: &Region) -> RoaringBitmap {
        let tiles = self.tiles.read();
        region.tiles.keys().filter_map(|tile| tiles.get(tile)).union()
    }
}
