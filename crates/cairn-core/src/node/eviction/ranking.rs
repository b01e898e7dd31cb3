//! The order in which cached payloads are evicted.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Role;
use cairn_model::grid::{CellMask, Tile};
use cairn_model::item::Item;
use cairn_model::record::RecordKind;
use cairn_model::record_body::{Activity, Demand};
use cairn_model::transfer::TransferClass;
use prost::Message as _;
use rustc_hash::FxHashMap;

use super::{BATCH_DIVISOR, Node, Tier};
use crate::config::Policy;
use crate::planner::demand::{RobotDemand, TileWeights, compute_weight};
use crate::planner::score::{compute_archive_term, compute_baseline_score, to_score};
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::timer::has_elapsed;

/// A partial payload written this recently may get further ranges, so only custody displaces it.
const PARTIAL_IDLE_MS: i64 = 60_000;
/// A satellite relays for this long after an offer in the replication class, to the stations that it meets as soon.
const RELAY_CYCLES: i64 = 8;
/// The weight of ground that no forecast names.
const UNFORECAST_WEIGHT: f32 = 0.0001;
const JOB_TILE_COUNT: usize = 16;

pub(super) struct Victim {
    pub tier: Tier,
    score: f32,
    effective_at: Timestamp,
    pub alias: Alias,
    pub size_bytes: u32,
}

impl Victim {
    fn new(&Item { alias, effective_at, size_bytes, .. }: &Item) -> Self {
        Self { tier: Tier::Unreserved, score: 0.0, effective_at, alias, size_bytes }
    }
}

impl Node {
    /// Returns whether this satellite connects stations that no terrestrial link does.
    pub(in crate::node) fn is_relaying(&self) -> bool {
        self.eviction
            .relay_offered_at
            .is_some_and(|time| !has_elapsed(self.now, time, RELAY_CYCLES * self.get_cycle_ms()))
    }

    /// Finds the members of `cache` that a station on a relaying satellite's way lacks. The others need no protection.
    fn review_relayed_items(&mut self, cache: &AliasSet) {
        let horizon_ms = RELAY_CYCLES * self.get_cycle_ms();
        self.eviction.unreplicated = AliasSet::new();
        if !self.is_relaying() {
            return;
        }
        let contacts = self.iter_coming_contacts(self.config.id, Role::Station, horizon_ms);
        let mut stations: BTreeSet<_> = contacts.map(|contact| contact.get_peer(self.config.id)).collect();
        if stations.is_empty() {
            stations.extend(self.config.fleet.iter_role(Role::Station));
        }
        for station in stations {
            let receipted = self.records.collect_receipted(|author| author == station);
            self.eviction.unreplicated.insert_all(&cache.difference(&receipted));
        }
        let delivered = cache.difference(&self.eviction.unreplicated);
        self.eviction.relayed.iter_mut().for_each(|relayed| relayed.remove_all(&delivered));
    }

    /// Returns the payloads that may make way for `class`, first to go first.
    pub(super) fn rank_victims(&mut self, class: TransferClass) -> Vec<Victim> {
        self.eviction.rotate_protection(self.now, self.config.fleet.cycle_ms);
        let cache = if self.role == Role::Station {
            AliasSet::new()
        } else {
            self.holdings.held.difference(&self.holdings.custody)
        };
        self.review_relayed_items(&cache);
        // A satellite that is nearly full of custody evicts for most offers, and each time takes all of its cache.
        let cache_bytes = self.holdings.held_bytes.saturating_sub(self.holdings.backlog.footprint_bytes);
        let is_single_batch =
            self.role == Role::Satellite && cache_bytes <= self.holdings.capacity_bytes / BATCH_DIVISOR;
        let is_utility =
            self.config.policy == Policy::Utility && self.config.tuning.use_scored_eviction && !is_single_batch;
        let gains = if is_utility && !cache.is_empty() {
            let has_cache = |tile: &Tile| {
                self.index.get_candidates(*tile).iter().any(|candidate| cache.contains(candidate.alias()))
            };
            self.compute_retention_gains(self.index.list_tiles().into_iter().filter(has_cache))
        } else {
            FxHashMap::default()
        };
        // A loop that only reads the items overlaps their cache misses, which otherwise take half of a ranking.
        let cached = self.holdings.items.iter().filter(|(alias, _)| !self.holdings.custody.contains(**alias));
        let items: Vec<_> = cached.map(|(_, item)| item).collect();
        let mut victims: Vec<_> = items.iter().map(|item| Victim::new(item)).collect();
        for (victim, item) in victims.iter_mut().zip(items) {
            let alias = victim.alias;
            let mut gain = gains.get(&alias).copied().unwrap_or(0.0);
            if alias.stream.source() == self.config.id
                && !self.records.get_evidence(alias.stream, &self.config.fleet).redundant.contains(alias.sequence)
            {
                // Of released observations that add equally little, those with the fewest receipts go last.
                gain += 1e-4 * compute_archive_term(&self.config, item, item.effective_at);
            }
            victim.score = if is_utility {
                to_score(gain, victim.size_bytes)
            } else {
                compute_baseline_score(&self.config, item, self.now)
            };
        }
        for (alias, partial) in &self.holdings.partials {
            let is_idle = self.holdings.get_reservation(*alias).is_none()
                && (class == TransferClass::Archive || has_elapsed(self.now, partial.written_at, PARTIAL_IDLE_MS));
            if is_idle && !self.holdings.custody.contains(*alias) {
                victims.push(Victim::new(&partial.item));
            }
        }
        victims.retain_mut(|Victim { tier, alias, .. }| {
            let min_tier = if self.carrier.undelivered.contains(*alias) { Tier::Relayed } else { Tier::Unreserved };
            *tier = self.eviction.get_tier(*alias, self.now).max(min_tier);
            let is_displaced = match class {
                TransferClass::Archive => true,
                // The other ranges of a partial payload may never come, and it takes the space of the whole.
                TransferClass::Replication if self.holdings.partials.contains_key(alias) => true,
                // If relayed items displaced each other, the first ones of every load would never arrive.
                TransferClass::Replication | TransferClass::Delivery => *tier < Tier::Relayed,
                TransferClass::Spare => *tier < Tier::Unreplicated,
            };
            is_displaced && !self.reception.expects_custody(*alias, self.now)
        });
        victims.sort_unstable_by_key(|victim| (victim.tier, victim.score.to_bits(), victim.effective_at, victim.alias));
        let mut batch_bytes = self.holdings.capacity_bytes / BATCH_DIVISOR;
        let marginal = victims.iter().find(|victim| {
            batch_bytes = batch_bytes.saturating_sub(victim.size_bytes.into());
            batch_bytes == 0
        });
        self.eviction.marginal_score = marginal.filter(|_| is_utility).map(|victim| (self.now, victim.score));
        victims
    }

    /// Returns the demand that this node knows of: a robot's own, or that of the robots which it has heard from.
    fn collect_known_demand(&self) -> TileWeights {
        let (mut weights, fleet, tuning) = (TileWeights::new(), &self.config.fleet, &self.config.tuning);
        if self.role == Role::Robot {
            for target in self.list_targets() {
                target.add_weights(
                    fleet,
                    compute_weight(tuning, target.probability, target.delay_s, 0.0),
                    &mut weights,
                );
            }
            return weights;
        }
        for record in self.records.iter_kind(RecordKind::DEMAND) {
            let forecast =
                RobotDemand::from_targets(Demand::decode(record.body()).unwrap_or_default().decode_targets());
            for tile in forecast.iter_tiles() {
                weights.entry(tile).or_default().extend(forecast.iter_weights(tile, tuning, 0.0));
            }
        }
        weights
    }

    /// Returns what each item in `tiles` adds, for the known demand, to the items that are better per byte.
    pub(in crate::node) fn compute_retention_gains(
        &self,
        tiles: impl IntoIterator<Item = Tile>,
    ) -> FxHashMap<Alias, f32> {
        let (demand, tiles) = (self.collect_known_demand(), Vec::from_iter(tiles));
        let parts = self.map_chunks(&tiles, JOB_TILE_COUNT, |tiles| self.list_retention_gains(tiles, &demand));
        let mut gains = FxHashMap::default();
        gains.reserve(parts.iter().map(Vec::len).sum());
        parts.into_iter().flatten().for_each(|(alias, gain)| *gains.entry(alias).or_default() += gain);
        gains
    }

    /// An item that spans tiles has an entry for each.
    fn list_retention_gains(&self, tiles: &[Tile], demand: &TileWeights) -> Vec<(Alias, f32)> {
        let mut gains = Vec::new();
        for &tile in tiles {
            let mut builder = SelectionBuilder::for_receiver(&self.config, self.now, &self.index, u64::MAX);
            builder.add_tile(tile, &HeldItems::NONE, |need| {
                if self.role == Role::Robot {
                    let position = self.index.get_candidates(tile)[0].item.position;
                    self.add_prior_demand(need, tile, position, UNFORECAST_WEIGHT, &Activity::default());
                } else {
                    need.add_demand(&CellMask::FULL, UNFORECAST_WEIGHT);
                }
                demand.get(&tile).into_iter().flatten().for_each(|(mask, weight)| need.add_demand(mask, *weight));
            });
            gains.extend(builder.build().map(|selected| (selected.alias, selected.gain)));
        }
        gains
    }
}
