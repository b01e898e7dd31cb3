//! The order in which the `epidemic` and `rapid` baselines fill satellites, regardless of demand and schedule.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::item::Item;
use cairn_model::value::KindId;

use super::strategy::get_strategy;
use crate::config::NodeConfig;
use crate::contacts::get_link_bytes;

const MAX_ITEM_COUNT_PER_KIND: usize = 200_000;

type RankedItems = BTreeMap<(Timestamp, Alias), Arc<Item>>;

/// Per kind, the best items in a time-invariant order.
#[derive(Default)]
pub struct FloodOrder(BTreeMap<Option<KindId>, RankedItems>);

impl FloodOrder {
    pub fn insert(&mut self, config: &NodeConfig, item: &Arc<Item>) {
        let Some(key) = get_strategy(config.policy).compute_flood_key(config, item) else { return };
        let items = self.0.entry(item.kind).or_default();
        items.insert((key, item.alias), item.clone());
        if items.len() > MAX_ITEM_COUNT_PER_KIND {
            items.pop_first();
        }
    }

    /// Returns, of each kind, the best items outside `excluded` that fill `budget_bytes`.
    pub fn iter_best(&self, excluded: &AliasSet, budget_bytes: u64) -> impl Iterator<Item = &Arc<Item>> {
        self.0.values().flat_map(move |items| {
            items.iter().rev().filter(|((_, alias), _)| !excluded.contains(*alias)).scan(
                0,
                move |total_bytes, (_, item)| {
                    let has_space = *total_bytes < budget_bytes;
                    *total_bytes += get_link_bytes(item.size_bytes);
                    has_space.then_some(item)
                },
            )
        })
    }
}
