//! The scores of the tiles that the robots of one satellite's sweep demand, kept up to date during its contact.
//!
//! A contact is planned about twelve times, and few demands and observations change in between. So a plan decodes only
//! the new demands, and scores only the tiles that have changed: weighty ones at once, and others after a delay.

use std::cmp::Reverse;
use std::hash::BuildHasher as _;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::grid::{CellMask, Region, Tile};
use cairn_model::record_body::Demand;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::auction::{Auction, ScoredItem, TileScore};
use super::holders::Holders;
use super::layers::{LayerCache, LayerNeed};
use super::receiver::{Pass, Receiver};
use super::scoring::{TileDemand, TileScorer};
use crate::context::Context;
use crate::planner::index::{TileIndex, TileVersion};
use crate::planner::level::LevelScale;
use crate::planner::score::get_reference_score;

/// The price of an idle uplink for ground that only predictions name, in reference scores. Lower scores double the
/// planning time and gain 0.001 of recall.
const MIN_PREDICTED_PRICE: f32 = 0.002;
/// A predicted target is left out below this weight, which is a thousandth of a certain entry into an unknown area.
const MIN_PREDICTED_WEIGHT: f32 = 0.001;
/// A change in a tile that only predictions name is ignored for this long, divided by the tile's weight: 40 s for an
/// area that a robot is likely to enter next, and an hour at [`MIN_PREDICTED_WEIGHT`].
const UNIT_DELAY_MS: f32 = 4000.0;
/// A tile whose scores were cut off at a price this many times the present one is scored again.
const MAX_PRICE_RATIO: f32 = 1.5;
const JOB_RECEIVER_COUNT: usize = 32;
const JOB_TILE_COUNT: usize = 16;
/// The price is updated after this many tiles at first, and then after twice as many each time up to the maximum.
const MIN_BATCH_TILE_COUNT: usize = 32;
const MAX_BATCH_TILE_COUNT: usize = 512;

/// One satellite's load, to be chosen.
pub struct LoadRequest<'a> {
    pub satellite: NodeId,
    /// Each with its robot's latest demand.
    pub passes: &'a [(Pass, &'a Demand)],
    /// What the satellite holds or is being sent.
    pub carried: &'a AliasSet,
    pub budget_bytes: u64,
}

/// The targets, of any robots, that share one region.
struct TargetGroup<'a> {
    region: &'a Region,
    /// Each with the index of its target.
    receivers: Vec<(&'a Receiver, usize)>,
    summary: DemandSummary,
}

#[derive(Clone, Copy, Default)]
struct DemandSummary {
    weight: f32,
    is_declared: bool,
    /// Changes whenever a demand is added, replaced or removed.
    hash: u64,
}

impl DemandSummary {
    fn merge(self, other: Self) -> Self {
        Self {
            weight: self.weight + other.weight,
            is_declared: self.is_declared || other.is_declared,
            hash: self.hash.wrapping_add(other.hash),
        }
    }
}

/// The cells of one group in one tile.
struct GroupCells<'a> {
    tile: Tile,
    mask: &'a CellMask,
    group: &'a TargetGroup<'a>,
}

/// A tile to score in this plan.
struct DueTile<'a> {
    tile: Tile,
    groups: &'a [GroupCells<'a>],
    summary: DemandSummary,
    /// How long its changes may be ignored.
    delay_ms: u64,
}

impl<'a> DueTile<'a> {
    /// Returns the demands by descending weight.
    fn list_demands(&self) -> Vec<TileDemand<'a>> {
        let mut demands = Vec::new();
        for GroupCells { mask, group, .. } in self.groups {
            demands.extend(group.receivers.iter().map(|&(receiver, target_index)| TileDemand {
                receiver,
                target_index,
                mask,
                weight: receiver.target_weights[target_index],
                is_predicted: receiver.demand.targets()[target_index].0.is_predicted,
            }));
        }
        demands.sort_by_key(|demand| Reverse(demand.weight.to_bits()));
        demands
    }
}

struct ScoredTile {
    scored_at: Timestamp,
    summary: DemandSummary,
    version: Option<TileVersion>,
    /// Lower scores were left out.
    price: f32,
    scores: Vec<TileScore>,
}

#[derive(Default)]
pub struct Sweep {
    planned_at: Timestamp,
    receivers: Vec<Receiver>,
    tiles: FxHashMap<Tile, ScoredTile>,
    /// That of the last plan, or `None` if it selected nothing.
    price: Option<f32>,
}

impl Sweep {
    pub fn planned_at(&self) -> Timestamp {
        self.planned_at
    }

    fn update_receivers(&mut self, context: &Context, holders: &Holders, request: &LoadRequest<'_>) {
        let mut missing: FxHashMap<_, _> =
            request.passes.iter().map(|(pass, demand)| (pass.robot, demand.issued_at)).collect();
        self.receivers.retain(|receiver| {
            missing.get(&receiver.robot) == Some(&receiver.issued_at) && missing.remove(&receiver.robot).is_some()
        });
        let passes: Vec<_> = request.passes.iter().filter(|(pass, _)| missing.contains_key(&pass.robot)).collect();
        let receivers = context.map_chunks(&passes, JOB_RECEIVER_COUNT, |passes| {
            Vec::from_iter(passes.iter().map(|(pass, demand)| {
                Receiver::new(&context.config, holders, request.satellite, *pass, demand, context.now)
            }))
        });
        self.receivers.extend(receivers.into_iter().flatten());
    }

    pub fn select_load(
        &mut self,
        context: &Context,
        index: &TileIndex,
        holders: &Holders,
        layers: &mut LayerCache,
        request: &LoadRequest<'_>,
    ) -> Vec<ScoredItem> {
        let now = context.now;
        self.planned_at = now;
        self.update_receivers(context, holders, request);
        let groups = group_targets(&self.receivers);
        let cells = list_group_cells(&groups);

        let mut auction = Auction::new(request.budget_bytes + request.budget_bytes / 8);
        let mut due_tiles = Vec::new();
        for groups in cells.chunk_by(|left, right| left.tile == right.tile) {
            let tile = groups[0].tile;
            let summary = groups.iter().fold(DemandSummary::default(), |sum, cells| sum.merge(cells.group.summary));
            let scored = self.tiles.get_mut(&tile);
            let weight = scored.as_ref().map_or(0.0, |scored| scored.summary.weight).max(summary.weight);
            // A link that has nothing to send must not wait for what is worth sending.
            let is_urgent = summary.is_declared || (scored.is_some() && self.price.is_none());
            let delay_ms = if is_urgent { 0 } else { (UNIT_DELAY_MS / weight) as u64 };
            let is_current = |scored: &&mut ScoredTile| {
                scored.price <= MAX_PRICE_RATIO * self.price.unwrap_or(0.0)
                    && (now.abs_diff(scored.scored_at) < delay_ms
                        || (scored.summary.hash == summary.hash && scored.version == index.get_version(tile)))
            };
            if let Some(scored) = scored.filter(is_current) {
                scored.scores.retain(|score| !request.carried.contains(score.alias));
                auction.add_scores(&scored.scores);
            } else if index.get_version(tile).is_some() {
                due_tiles.push(DueTile { tile, groups, summary, delay_ms });
            }
        }
        due_tiles.sort_by_key(|due| Reverse(due.summary.weight.to_bits()));

        let scale = &LevelScale::new(context.fleet(), now);
        let predicted_price = MIN_PREDICTED_PRICE * get_reference_score(&context.config);
        let mut remaining = &due_tiles[..];
        let mut batch_length = MIN_BATCH_TILE_COUNT;
        while !remaining.is_empty() {
            let batch;
            (batch, remaining) = remaining.split_at(batch_length.min(remaining.len()));
            batch_length = (2 * batch_length).min(MAX_BATCH_TILE_COUNT);
            let price = auction.price();
            let to_need = |&DueTile { tile, summary, delay_ms, .. }: &DueTile<'_>| {
                let price = if summary.is_declared { price } else { price.max(predicted_price) };
                LayerNeed { tile, delay_ms, min_score: price / summary.weight }
            };
            layers.refresh_tiles(context, batch.iter().map(to_need), index);
            let scorer =
                TileScorer { fleet: context.fleet(), holders, scale, carried: request.carried, price, predicted_price };
            let score_tile = |due: &DueTile<'_>| {
                let layers = layers.get_layers(due.tile);
                let scores = scorer.score_tile(due.tile, layers, &due.list_demands());
                ScoredTile { scored_at: now, summary: due.summary, version: layers.version, price, scores }
            };
            let scored =
                context.map_chunks(batch, JOB_TILE_COUNT, |tiles| Vec::from_iter(tiles.iter().map(score_tile)));
            for (due, scored) in batch.iter().zip(scored.into_iter().flatten()) {
                auction.add_scores(&scored.scores);
                self.tiles.insert(due.tile, scored);
            }
        }
        let price = auction.price();
        let winners = auction.into_winners();
        self.price = (!winners.is_empty()).then_some(price);
        winners
    }
}

fn group_targets(receivers: &[Receiver]) -> Vec<TargetGroup<'_>> {
    let mut groups = Vec::new();
    // All targets that name an area by its index share the manifest's region.
    let mut group_indexes = FxHashMap::default();
    for receiver in receivers {
        let hash = FxBuildHasher.hash_one((receiver.robot, receiver.issued_at));
        for (target_index, (target, region)) in receiver.demand.targets().iter().enumerate() {
            let weight = receiver.target_weights[target_index];
            if weight > if target.is_predicted { MIN_PREDICTED_WEIGHT } else { 0.0 } {
                let index = *group_indexes.entry(Arc::as_ptr(region)).or_insert_with(|| {
                    groups.push(TargetGroup { region, receivers: Vec::new(), summary: DemandSummary::default() });
                    groups.len() - 1
                });
                let group = &mut groups[index];
                group.receivers.push((receiver, target_index));
                group.summary = group.summary.merge(DemandSummary { weight, is_declared: !target.is_predicted, hash });
            }
        }
    }
    groups
}

/// Returns them by tile.
fn list_group_cells<'a>(groups: &'a [TargetGroup<'a>]) -> Vec<GroupCells<'a>> {
    let mut cells = Vec::new();
    for group in groups {
        cells.extend(group.region.tiles.iter().map(|(tile, mask)| GroupCells { tile: *tile, mask, group }));
    }
    cells.sort_by_key(|cells| cells.tile);
    cells
}
