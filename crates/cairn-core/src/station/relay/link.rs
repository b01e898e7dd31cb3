//! The relay state of one link, and the order in which a station loads the items that it has ranked.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;
use rustc_hash::FxBuildHasher;

use super::schedule::Urgency;

/// An item of under half the mean size costs little, so it counts as if it gained eight times as much.
const SMALL_ITEM_BONUS: Urgency = 12;

#[derive(Default)]
pub struct RelayLink {
    /// Whether the last plan found a running station that only satellites reach.
    pub(super) is_relaying: bool,
    /// What the satellite has taken in the replication class, and therefore protects from eviction.
    pub(super) carried: AliasSet,
    /// What the satellite has brought.
    pub(super) received: AliasSet,
    /// What the last plan selected, by alias.
    pub(super) urgencies: Vec<(Alias, Urgency)>,
    /// The same by urgency, less the levels that have been read from the index.
    unloaded: BTreeMap<Urgency, AliasSet>,
    pub(super) small_item_bytes: u64,
    /// This node's index among the stations, at the last plan.
    pub(super) station_index: u64,
    pub(super) station_count: u64,
    /// If the last plan left items unranked: the size of `carried` at which the next plan is due.
    pub(super) replan_count: Option<u64>,
}

impl RelayLink {
    pub fn needs_plan(&self) -> bool {
        self.replan_count.is_some_and(|count| self.carried.len() >= count)
    }

    /// Marks all of `urgencies` as not yet read from the index, and returns their aliases.
    pub(super) fn restart_loading(&mut self) -> AliasSet {
        self.unloaded.clear();
        for (alias, urgency) in &self.urgencies {
            self.unloaded.entry(*urgency).or_default().insert(*alias);
        }
        let mut required = AliasSet::new();
        self.unloaded.values().for_each(|aliases| required.insert_all(aliases));
        required
    }

    /// Returns the members of `aliases` with the highest urgency, if the last plan selected any.
    pub fn select_most_urgent(&mut self, aliases: &AliasSet) -> Option<AliasSet> {
        loop {
            let urgent = self.unloaded.last_key_value()?.1.intersection(aliases);
            if !urgent.is_empty() {
                return Some(urgent);
            }
            self.unloaded.pop_last();
        }
    }

    pub fn find_urgency(&self, alias: Alias) -> Option<Urgency> {
        Some(self.urgencies[self.urgencies.binary_search_by_key(&alias, |(alias, _)| *alias).ok()?].1)
    }

    pub(super) fn find_rank(&self, item: &Item) -> Option<Urgency> {
        let bonus = if u64::from(item.size_bytes) < self.small_item_bytes { SMALL_ITEM_BONUS } else { 0 };
        Some(self.find_urgency(item.alias)? + bonus)
    }

    /// Returns a score whose integer part is the rank of `item`. The fraction is pseudo-random, and each item is among
    /// the last at exactly one station. Stations that know nothing of each other's loads thus leave out different items.
    pub fn compute_score(&self, item: &Item, satellite: NodeId) -> Option<f32> {
        let rank = self.find_rank(item)?;
        let count = self.station_count;
        let hash = blake3::hash(&(item.id_prefix ^ u64::from(satellite.0) << 32).to_le_bytes());
        let is_last = FxBuildHasher.hash_one(item.alias) % count == self.station_index;
        Some(f32::from(rank) + if is_last { 0.0 } else { 0.5 } + f32::from(hash.as_bytes()[0]) / 512.0)
    }
}
