//! The history that one link has yet to carry: headers that are older than the retention, which a peer gets only for the
//! ground that a robot needs. It follows the recent headers and their claim, so however long it is, it stops no claim.
//!
//! A station loads a satellite only with the history that a robot's demand does not list as held. Its claim for that
//! robot's tiles then holds on the condition that the robot still has what it listed. So history crosses an uplink a few
//! times per robot, and not once for each satellite that ever passes the robot.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher as _;

use bytes::Bytes;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::gap::{Bounds, Gap, cover_tiles, has_gap_in_tile, insert_gap};
use cairn_model::grid::{Resolution, Tile};
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::{ConditionalHistory, GridIndexList, HeaderClaim, hash_history_holdings};
use cairn_model::zone::{Zone, list_zones_of_tiles};
use prost::Message as _;
use rustc_hash::FxBuildHasher;

use super::index::HeaderIndex;

/// The boxes that stand for the tiles of one demand.
const MAX_GROUND_BOX_COUNT: usize = 32;

/// What one robot's demand says of history.
#[derive(Clone, Copy)]
pub struct DemandedHistory<'a> {
    pub robot: NodeId,
    pub tiles: &'a [u64],
    /// See [`cairn_model::record_body::Demand::history_holdings`].
    pub holdings: &'a Bytes,
}

/// A decoded [`DemandedHistory`], and how far the last comparison has found it served.
pub struct HistoryDemand {
    robot: NodeId,
    tiles: Vec<u64>,
    encoded_holdings: Bytes,
    holdings: AliasSet,
    zones: Vec<Zone>,
    ground: Vec<Bounds>,
    /// Whether the comparison has relied on `holdings`.
    is_conditional: bool,
    /// Covers what the backlog has for this demand.
    unsent: Vec<Gap>,
}

impl HistoryDemand {
    pub fn new(demanded: DemandedHistory, resolution: Resolution) -> Self {
        let tiles = Vec::from_iter(demanded.tiles.iter().copied().map(Tile));
        let holdings = EncodedAliasSet::decode(demanded.holdings.clone()).unwrap_or_default();
        Self {
            robot: demanded.robot,
            tiles: demanded.tiles.to_vec(),
            encoded_holdings: demanded.holdings.clone(),
            holdings: holdings.to_set().unwrap_or_default(),
            zones: list_zones_of_tiles(&tiles, resolution),
            ground: cover_tiles(&tiles, resolution, MAX_GROUND_BOX_COUNT),
            is_conditional: false,
            unsent: Vec::new(),
        }
    }

    pub fn equals(&self, demanded: DemandedHistory) -> bool {
        (self.robot, &self.tiles[..], &self.encoded_holdings) == (demanded.robot, demanded.tiles, demanded.holdings)
    }

    /// Returns the members of `block` in those zones of this demand for which `is_selected` holds.
    fn select_bits(&self, block: &HeaderBlock, is_selected: impl Fn(Zone) -> bool) -> u64 {
        let zones =
            block.zone_bits.iter().filter(|(zone, _)| self.zones.binary_search(zone).is_ok() && is_selected(*zone));
        zones.fold(0, |all, (_, bits)| all | bits)
    }

    /// Returns the members of `index` that can concern this demand, and that are neither in `known` nor held by the robot.
    pub fn list_lacking<'a>(
        &mut self,
        index: &'a HeaderIndex,
        known: &AliasSet,
        resolution: Resolution,
    ) -> Vec<(BlockKey, &'a HeaderBlock, u64)> {
        let spans = index.collect_spans(&self.zones);
        let unheld = spans.difference(&self.holdings);
        // A satellite lists a correction in the zone of a distant predecessor only if it has that too.
        let has_distant_correction = |(_, block, unheld_bits): (BlockKey, &HeaderBlock, u64)| {
            let bits = block.correction_bits & unheld_bits;
            let select_near_bits = || self.select_bits(block, |zone| zone.can_have_corrections(resolution));
            bits != 0
                && bits & block.select_shared_bits() & self.select_bits(block, |_| true) & !select_near_bits() != 0
        };
        self.is_conditional = !self.holdings.is_empty() && !index.iter_overlapping(&unheld).any(has_distant_correction);
        self.unsent.clear();
        let lacking = if self.is_conditional { unheld } else { spans }.difference(known);
        let select_lacking = |(key, block, lacking_bits): (BlockKey, &'a HeaderBlock, u64)| {
            let bounds = block.compute_bounds(lacking_bits, resolution);
            let is_near = self.ground.iter().any(|ground| ground.intersects(bounds));
            Some((
                key,
                block,
                is_near.then(|| lacking_bits & self.select_bits(block, |_| true)).filter(|bits| *bits != 0)?,
            ))
        };
        index.iter_overlapping(&lacking).filter_map(select_lacking).collect()
    }

    pub fn record_unsent(&mut self, gap: Gap) {
        insert_gap(&mut self.unsent, gap);
    }
}

/// Limits the history in a station's `claim` for a satellite to the tiles for which `demands` are served.
pub fn restrict_history(claim: &mut HeaderClaim, demands: &[HistoryDemand], resolution: Resolution) {
    let copied = Vec::from_iter(claim.history_tiles.iter().flat_map(GridIndexList::iter));
    let iter_served = |demand: &HistoryDemand| {
        let tiles = demand.tiles.iter().copied().filter(|tile| copied.binary_search(tile).is_ok());
        Vec::from_iter(tiles.filter(|tile| !has_gap_in_tile(&demand.unsent, Tile(*tile), resolution))).into_iter()
    };
    let served = BTreeSet::from_iter(demands.iter().filter(|demand| !demand.is_conditional).flat_map(iter_served));
    let build_condition = |demand: &HistoryDemand| {
        let tiles = GridIndexList::new(iter_served(demand).filter(|tile| !served.contains(tile)))?;
        let holdings_hash = hash_history_holdings(&demand.encoded_holdings);
        Some(ConditionalHistory { robot: demand.robot.0.into(), holdings_hash, tiles: Some(tiles) })
    };
    claim.conditional_history =
        demands.iter().filter(|demand| demand.is_conditional).filter_map(build_condition).collect();
    claim.history_tiles = GridIndexList::new(served.into_iter());
}

/// Members of one block. `bits` is 0 if the peer lacks only the news that some of its aliases are obsolete.
#[derive(Clone, Copy)]
pub struct HistoryWord {
    pub key: BlockKey,
    pub bits: u64,
}

#[derive(Default)]
pub struct HistoryBacklog {
    /// The lowest rank leaves first. A word may be here for several demands.
    words: Vec<([u64; 3], HistoryWord)>,
    is_sorted: bool,
}

impl HistoryBacklog {
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = HistoryWord> {
        self.words.iter().map(|(_, word)| *word)
    }

    /// Adds `words`, which are useful only together. The group with the lowest `rank` goes first, and in it a source
    /// with most of the headers goes last (invariant I11). Each `peer` gets another order, so that satellites which each
    /// take only a part complement each other.
    pub fn push_group(&mut self, words: Vec<HistoryWord>, rank: u64, peer: NodeId) {
        let mut counts = BTreeMap::new();
        words.iter().for_each(|word| *counts.entry(word.key.stream.source()).or_insert(0) += word.bits.count_ones());
        let half_count = counts.values().sum::<u32>() / 2;
        for word in words {
            let is_dominant = counts[&word.key.stream.source()] > half_count;
            self.words.push(([rank, is_dominant.into(), FxBuildHasher.hash_one((peer.0, word.key))], word));
            self.is_sorted = false;
        }
    }

    pub fn pop(&mut self) -> Option<HistoryWord> {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.words.sort_unstable_by_key(|(rank, word)| std::cmp::Reverse((*rank, word.key, word.bits)));
        }
        self.words.pop().map(|(_, word)| word)
    }
}
