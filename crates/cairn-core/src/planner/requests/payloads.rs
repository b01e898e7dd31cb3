//! A request, its encoding, and the distinct payloads that it selects.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::grid::{CellMask, Region, Tile};
use cairn_model::item::Item;
use cairn_model::record_body::{EncodedTile, PayloadRequest, RequestedArea};
use cairn_model::value::{GainRule, KindSet};
use prost::Message as _;

use crate::config::NodeConfig;
use crate::contacts::get_link_bytes;
use crate::driver::Intent;
use crate::planner::index::{Candidate, TileIndex};
use crate::planner::level::{LevelScale, get_level_values};
use crate::planner::score::to_score;

/// Bounds the size of a request, and the work that it causes: 20,000 km² at resolution 10.
pub const MAX_REQUESTED_TILE_COUNT: usize = 4096;
/// The redundant payloads of one source together count as at most this many of the most valuable that cover one cell.
const MAX_SOURCE_PAYLOAD_COUNT: f32 = 8.0;
/// A smaller payload counts as this large in its source's share, because its offer and its write cost as much.
const MIN_SHARE_BYTES: u64 = 4096;

/// A decoded [`PayloadRequest`].
#[derive(Default)]
pub struct RequestedPayloads {
    named: AliasSet,
    /// The requested cells of each tile, with the kinds that are requested there.
    pub(super) tiles: BTreeMap<Tile, Vec<(CellMask, KindSet)>>,
    pub(super) held: AliasSet,
}

/// A payload with the gain and score that a request gives it.
pub struct RequestedItem<'a> {
    pub item: &'a Arc<Item>,
    pub gain: f32,
    pub score: f32,
    /// Copies from `item`, which is seldom in the processor's cache.
    source: NodeId,
    size_bytes: u32,
}

impl<'a> RequestedItem<'a> {
    pub(super) fn new(candidate: &'a Candidate, gain: f32) -> Self {
        let (source, size_bytes) = (candidate.alias().stream.source(), candidate.size_bytes);
        Self { item: &candidate.item, gain, score: to_score(gain, size_bytes), source, size_bytes }
    }
}

/// Sorts `items` by score, after limiting each score to a fixed gain divided by the bytes of its source's items up to
/// that one. Sources that reach the limit therefore get equal shares of any link or cache (invariant I11). A forecast
/// needs no such limit, because each cell that an item improves lowers the gain of its source's other items.
pub(super) fn limit_source_shares(items: &mut [RequestedItem], config: &NodeConfig) {
    let max_value = config.fleet.model.kinds.iter().map(|kind| kind.weight as f32).fold(0.0, f32::max);
    let max_item_gain = GainRule::DISTINCT.compute_gain(max_value, max_value) * config.tuning.redundant_demand;
    let mut bytes_by_source = BTreeMap::<_, u64>::new();
    items.sort_by(|left, right| right.score.total_cmp(&left.score));
    for requested in items.iter_mut() {
        let link_bytes = get_link_bytes(requested.size_bytes);
        let source_bytes = bytes_by_source.entry(requested.source).or_default();
        *source_bytes += link_bytes.max(MIN_SHARE_BYTES);
        requested.score = requested.score.min(MAX_SOURCE_PAYLOAD_COUNT * max_item_gain / *source_bytes as f32);
        requested.gain = requested.score * link_bytes as f32;
    }
    items.sort_by(|left, right| right.score.total_cmp(&left.score));
}

impl RequestedPayloads {
    /// Returns what `intents` ask for. Of more than [`MAX_REQUESTED_TILE_COUNT`] tiles, those entered first count.
    pub fn from_intents<'a>(intents: impl Iterator<Item = &'a Intent>) -> Self {
        let mut request = Self::default();
        let mut intents = Vec::from_iter(intents);
        intents.sort_by_key(|intent| intent.expected_at);
        for intent in intents {
            request.named.insert_all(&intent.named);
            request.add_region(&intent.region, intent.kinds);
        }
        request
    }

    /// Decodes a [`PayloadRequest`]. A malformed one counts as empty.
    pub fn decode(bytes: Bytes) -> Self {
        let request = PayloadRequest::decode(bytes).unwrap_or_default();
        let mut decoded = Self {
            named: request.named.to_set().unwrap_or_default(),
            held: request.held.to_set().unwrap_or_default(),
            ..Self::default()
        };
        for area in &request.areas {
            decoded.add_cells(area.tiles.iter().map(EncodedTile::to_mask), KindSet(area.kinds));
        }
        decoded
    }

    /// Returns only the named payloads of an encoded [`PayloadRequest`].
    pub fn decode_named(bytes: Bytes) -> AliasSet {
        #[derive(prost::Message)]
        struct Named(#[prost(message, required, tag = "1")] EncodedAliasSet);
        Named::decode(bytes).unwrap_or_default().0.to_set().unwrap_or_default()
    }

    pub fn encode(&self) -> PayloadRequest {
        let mut tiles_by_kinds: BTreeMap<u64, Vec<EncodedTile>> = BTreeMap::new();
        for (tile, entries) in &self.tiles {
            for (mask, kinds) in entries {
                tiles_by_kinds.entry(kinds.0).or_default().push(EncodedTile::new(*tile, mask));
            }
        }
        let areas = tiles_by_kinds.into_iter().map(|(kinds, tiles)| RequestedArea { tiles, kinds }).collect();
        PayloadRequest { named: self.named.to_encoded(), areas, held: self.held.to_encoded() }
    }

    pub fn is_empty(&self) -> bool {
        self.named.is_empty() && self.tiles.is_empty()
    }

    pub fn named(&self) -> &AliasSet {
        &self.named
    }

    /// Tiles beyond [`MAX_REQUESTED_TILE_COUNT`] are left out.
    pub fn add_region(&mut self, region: &Region, kinds: KindSet) {
        self.add_cells(region.tiles.iter().map(|(tile, mask)| (*tile, *mask)), kinds);
    }

    pub(super) fn add_cells(&mut self, cells: impl Iterator<Item = (Tile, CellMask)>, kinds: KindSet) {
        for (tile, mask) in cells {
            if self.tiles.len() >= MAX_REQUESTED_TILE_COUNT && !self.tiles.contains_key(&tile) {
                continue;
            }
            let entries = self.tiles.entry(tile).or_default();
            match entries.iter_mut().find(|(_, existing)| *existing == kinds) {
                Some((existing, _)) => existing.0.iter_mut().zip(mask.0).for_each(|(word, added)| *word |= added),
                None => entries.push((mask, kinds)),
            }
        }
    }

    /// Notes what the requester has: `held` is all of it, and `index` its items.
    pub fn set_holdings(&mut self, held: &AliasSet, index: &TileIndex, fleet: &Fleet) {
        self.named = self.named.difference(held);
        let distinct = self.iter_matches(index, fleet).map(|(candidate, _)| candidate.alias());
        self.held = distinct.chain(self.iter_scans(index)).collect();
    }

    /// Returns the distinct items in the requested cells, once per tile, with the number of those cells there.
    fn iter_matches<'a>(&self, index: &'a TileIndex, fleet: &Fleet) -> impl Iterator<Item = (&'a Candidate, usize)> {
        self.tiles.iter().flat_map(move |(tile, entries)| {
            let distinct = index.iter_all_candidates(*tile).filter(|candidate| candidate.is_distinct(fleet));
            distinct.filter_map(move |candidate| {
                let masks = entries.iter().filter(|(_, kinds)| kinds.contains_index(candidate.kind_index()));
                let is_requested = |offset: &&u16| masks.clone().any(|(mask, _)| mask.contains(**offset));
                let cell_count = if candidate.spans_tiles() {
                    let requested = masks.clone().fold(CellMask::default(), |union, (mask, _)| union | *mask);
                    (candidate.item.cells.get_mask(*tile) & requested).count_cells()
                } else {
                    candidate.get_offsets(*tile).iter().filter(is_requested).count()
                };
                (cell_count > 0).then_some((candidate, cell_count))
            })
        })
    }

    /// Returns the distinct items of `index` in the requested areas that the requester lacks, best first,
    /// with the gain that they keep however redundant they are. It omits those that score `min_score` or less.
    pub fn rank_distinct<'a>(
        &self,
        config: &NodeConfig,
        index: &'a TileIndex,
        is_excluded: impl Fn(Alias) -> bool,
        min_score: f32,
        now: Timestamp,
    ) -> Vec<RequestedItem<'a>> {
        let kinds = &config.fleet.model.kinds;
        let scale = LevelScale::new(&config.fleet, now);
        let mut gains = Vec::new();
        for (candidate, cell_count) in self.iter_matches(index, &config.fleet) {
            let kind = &kinds[candidate.kind_index()];
            let level = scale.to_level(candidate.kind_index(), candidate.key);
            let value = kind.weight as f32 * get_level_values()[usize::from(level)];
            let gain = GainRule::DISTINCT.compute_gain(value, value) * cell_count as f32;
            let gain = gain * config.tuning.redundant_demand;
            if (candidate.spans_tiles() || to_score(gain, candidate.size_bytes) > min_score)
                && !self.held.contains(candidate.alias())
                && !is_excluded(candidate.alias())
            {
                gains.push((candidate, gain));
            }
        }
        gains.sort_unstable_by_key(|(candidate, _)| candidate.alias());
        let merge_tiles = |entries: &[(&'a Candidate, f32)]| {
            RequestedItem::new(entries[0].0, entries.iter().map(|(_, gain)| gain).sum())
        };
        let mut ranked: Vec<_> =
            gains.chunk_by(|left, right| left.0.alias() == right.0.alias()).map(merge_tiles).collect();
        limit_source_shares(&mut ranked, config);
        ranked.retain(|requested| requested.score > min_score);
        ranked
    }

    /// Returns whether `item` is of a requested kind and touches a requested cell.
    pub fn covers_item(&self, item: &Item) -> bool {
        let covers_cell = |(tile, cells): (Tile, CellMask)| {
            self.tiles.get(&tile).into_iter().flatten().any(|(mask, kinds)| {
                kinds.contains(item.kind) && mask.0.iter().zip(cells.0).any(|(left, right)| left & right != 0)
            })
        };
        item.get_touched_cells().iter_tiles().any(covers_cell)
    }
}
