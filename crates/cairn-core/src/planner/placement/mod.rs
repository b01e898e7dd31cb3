//! Which observations a station loads onto a satellite.
//!
//! A copy is worth what it adds for the robots that the satellite passes next, be that in minutes or in half a day,
//! times the chance that no other satellite brings them the observation in time. The station takes the highest scores
//! that fit in its uplink. The lowest of those is the price of a byte of uplink. It rises as the tiles are scored,
//! weightiest first, and an observation that cannot reach it is never compared with any robot's holdings.

mod holders;
mod layers;
mod receiver;
mod scoring;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::record_body::Demand;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::holders::Holders;
use self::layers::{TileLayers, TileVersion};
pub use self::receiver::Pass;
use self::receiver::Receiver;
use self::scoring::{TileDemand, TileScorer};
use super::index::{Candidate, TileIndex};
use super::level::LevelScale;
use super::score::get_reference_score;
use crate::config::NodeConfig;
use crate::contacts::get_link_bytes;
use crate::context::Context;

/// A satellite whose next robot is further ahead than this many cycles gets nothing yet.
const HORIZON_CYCLES: i64 = 16;
/// A pass that ends sooner than this would be over before the load arrives.
const MIN_REMAINING_MS: i64 = 10_000;
/// The price of an idle uplink for ground that only predictions name, in reference scores. Lower scores double the
/// planning time and gain 0.001 of recall.
const MIN_PREDICTED_PRICE: f32 = 0.002;
/// A predicted target is left out below this weight, which is a thousandth of a certain entry into an unknown area.
const MIN_PREDICTED_WEIGHT: f32 = 0.001;
const JOB_RECEIVER_COUNT: usize = 8;
const JOB_TILE_COUNT: usize = 16;
/// The price is updated after this many tiles at first, and then after twice as many each time up to the maximum.
const MIN_BATCH_TILE_COUNT: usize = 32;
const MAX_BATCH_TILE_COUNT: usize = 512;

/// Returns the next pass of `satellite` over each robot in one sweep: from its first robot until it has met a station
/// again, and for at least half a cycle.
pub fn list_passes(config: &NodeConfig, satellite: NodeId, now: Timestamp) -> Vec<Pass> {
    let cycle_ms = config.fleet.cycle_ms;
    let mut passes: Vec<Pass> = Vec::new();
    let mut robots = FxHashSet::default();
    let mut end_at = Timestamp::MAX;
    for contact in config.plan.iter_contacts(satellite, now + MIN_REMAINING_MS, now + HORIZON_CYCLES * cycle_ms) {
        if contact.start_at > end_at {
            break;
        }
        let peer = contact.get_peer(satellite);
        match (config.fleet.get_role(peer), passes.first()) {
            (Some(Role::Robot), _) if robots.insert(peer) => {
                passes.push(Pass { robot: peer, start_at: contact.start_at.max(now) });
            }
            (Some(Role::Station), Some(first)) if contact.start_at > now => {
                end_at = end_at.min(contact.start_at.max(first.start_at + cycle_ms / 2));
            }
            _ => {}
        }
    }
    passes
}

/// One satellite's load, to be chosen.
pub struct LoadRequest<'a> {
    pub satellite: NodeId,
    /// Each with its robot's latest demand.
    pub passes: &'a [(Pass, &'a Demand)],
    /// What the satellite holds or is being sent.
    pub carried: &'a AliasSet,
    pub budget_bytes: u64,
}

pub struct ScoredItem {
    pub score: f32,
    pub item: Arc<Item>,
}

/// The layers of the tiles that robots have demanded, each with the time of its last use.
#[derive(Default)]
pub struct LayerCache(FxHashMap<Tile, (Timestamp, TileLayers)>);

impl LayerCache {
    pub fn remove_before(&mut self, time: Timestamp) {
        self.0.retain(|_, (used_at, _)| *used_at >= time);
    }

    fn refresh_tiles(&mut self, context: &Context, tiles: impl Iterator<Item = Tile>, index: &TileIndex) {
        let now = context.now;
        let is_outdated = |tile: &Tile| {
            let Some((used_at, layers)) = self.0.get_mut(tile) else { return true };
            *used_at = now;
            layers.version != TileVersion::new(index.get_candidates(*tile))
        };
        let outdated: Vec<_> = tiles.filter(is_outdated).collect();
        let rebuilt = context.map_chunks(&outdated, JOB_TILE_COUNT, |tiles| {
            Vec::from_iter(tiles.iter().map(|tile| (*tile, (now, TileLayers::new(*tile, index.get_candidates(*tile))))))
        });
        self.0.extend(rebuilt.into_iter().flatten());
    }
}

/// Returns the observations of `index` to load, by descending score. They exceed the budget by about an eighth, so that
/// the contact can end with items that fit.
pub fn select_load(
    context: &Context,
    index: &TileIndex,
    holders: &Holders,
    cache: &mut LayerCache,

    request: &LoadRequest<'_>,
) -> Vec<ScoredItem> {
    let LoadRequest { satellite, passes, carried, budget_bytes } = *request;
    let Context { config, now, .. } = context;
    let now = *now;
    let receivers = context.map_chunks(passes, JOB_RECEIVER_COUNT, |passes| {
        let to_receiver =
            |(pass, demand): &(Pass, &Demand)| Receiver::new(config, holders, satellite, *pass, demand, now);
        Vec::from_iter(passes.iter().map(to_receiver))
    });
    let demands = list_tile_demands(receivers.iter().flatten(), index);
    let mut tiles: Vec<_> = demands.chunk_by(|left, right| left.tile == right.tile).collect();
    tiles.sort_by_cached_key(|demands| Reverse(demands.iter().map(|demand| demand.weight).sum::<f32>().to_bits()));
    cache.refresh_tiles(context, tiles.iter().map(|demands| demands[0].tile), index);

    let scale = LevelScale::new(&config.fleet, now);
    let mut auction = Auction::new(budget_bytes + budget_bytes / 8);
    let predicted_price = MIN_PREDICTED_PRICE * get_reference_score(config);
    let mut remaining = &tiles[..];
    let mut batch_length = MIN_BATCH_TILE_COUNT;
    while !remaining.is_empty() {
        let batch;
        (batch, remaining) = remaining.split_at(batch_length.min(remaining.len()));
        batch_length = (2 * batch_length).min(MAX_BATCH_TILE_COUNT);
        let scorer = TileScorer { fleet: &config.fleet, holders, scale: &scale, price: auction.price, predicted_price };
        let scores = context.map_chunks(batch, JOB_TILE_COUNT, |tiles| {
            let scores = tiles.iter().flat_map(|demands| scorer.score_tile(&cache.0[&demands[0].tile].1, demands));
            Vec::from_iter(scores.filter(|(_, candidate)| !carried.contains(candidate.alias())))
        });
        scores.into_iter().flatten().for_each(|(score, candidate)| auction.add_score(score, candidate));
    }
    auction.into_winners()
}

/// Returns the demands for tiles that have candidates, by tile and then by descending weight.
fn list_tile_demands<'a>(receivers: impl Iterator<Item = &'a Receiver>, index: &TileIndex) -> Vec<TileDemand<'a>> {
    let mut demands = Vec::new();
    for receiver in receivers {
        for (tile, target_index, mask) in receiver.demand.iter_masks() {
            let weight = receiver.target_weights[target_index];
            let min_weight = if receiver.demand.is_predicted(target_index) { MIN_PREDICTED_WEIGHT } else { 0.0 };
            if weight > min_weight && !index.get_candidates(tile).is_empty() {
                demands.push(TileDemand { tile, receiver, target_index, mask, weight });
            }
        }
    }
    demands.sort_by_key(|demand| (demand.tile, Reverse(demand.weight.to_bits())));
    demands
}

/// The best scores so far, and the price below which the budget has no room.
struct Auction<'a> {
    budget_bytes: u64,
    price: f32,
    scores: FxHashMap<Alias, (f32, &'a Candidate)>,
    /// The bits of each winner's first score and its link bytes, lowest first.
    winners: BinaryHeap<Reverse<(u32, u64)>>,
    winner_bytes: u64,
}

impl<'a> Auction<'a> {
    fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, price: 0.0, scores: FxHashMap::default(), winners: BinaryHeap::new(), winner_bytes: 0 }
    }

    /// An observation that spans tiles gets one call for each.
    fn add_score(&mut self, score: f32, candidate: &'a Candidate) {
        match self.scores.entry(candidate.alias()) {
            Entry::Occupied(mut entry) => return entry.get_mut().0 += score,
            Entry::Vacant(entry) => entry.insert((score, candidate)),
        };
        // The satellite may decline any item, so none may take the whole budget.
        let link_bytes = get_link_bytes(candidate.size_bytes).min(self.budget_bytes / 8 + 1);
        self.winners.push(Reverse((score.to_bits(), link_bytes)));
        self.winner_bytes += link_bytes;
        while let Some(&Reverse((score_bits, link_bytes))) = self.winners.peek()
            && self.winner_bytes - link_bytes > self.budget_bytes
        {
            self.winners.pop();
            self.winner_bytes -= link_bytes;
            self.price = self.price.max(f32::from_bits(score_bits));
        }
    }

    fn into_winners(self) -> Vec<ScoredItem> {
        let mut winners: Vec<_> = self.scores.into_iter().filter(|(_, (score, _))| *score > self.price).collect();
        winners.sort_unstable_by_key(|(alias, (score, _))| (Reverse(score.to_bits()), *alias));
        winners.into_iter().map(|(_, (score, candidate))| ScoredItem { score, item: candidate.item.clone() }).collect()
    }
}
