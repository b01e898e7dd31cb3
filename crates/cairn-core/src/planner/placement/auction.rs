//! The best scores so far, and the price below which a link's budget has no room.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use cairn_model::alias::Alias;
use cairn_model::item::Item;
use rustc_hash::FxHashMap;

use crate::contacts::get_link_bytes;

/// What an item scores in one tile.
pub struct TileScore {
    pub score: f32,
    pub item: Arc<Item>,
    /// Copies from `item`, which is seldom in the processor's cache.
    pub alias: Alias,
    pub size_bytes: u32,
    pub spans_tiles: bool,
}

pub struct ScoredItem {
    pub score: f32,
    pub item: Arc<Item>,
}

#[derive(Default)]
pub struct Auction {
    budget_bytes: u64,
    price: f32,
    items: FxHashMap<Alias, ScoredItem>,
    /// The bits of each winner's first score and its link bytes, lowest first.
    winners: BinaryHeap<Reverse<(u32, u64)>>,
    winner_bytes: u64,
}

impl Auction {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, ..Self::default() }
    }

    pub fn price(&self) -> f32 {
        self.price
    }

    /// `scores` are those of one tile. An observation that spans tiles scores the sum.
    pub fn add_scores(&mut self, scores: &[TileScore]) {
        for scored in scores {
            if scored.score > self.price || scored.spans_tiles {
                self.add_score(scored);
            }
        }
    }

    fn add_score(&mut self, &TileScore { score, ref item, alias, size_bytes, .. }: &TileScore) {
        match self.items.entry(alias) {
            Entry::Occupied(mut entry) => return entry.get_mut().score += score,
            Entry::Vacant(entry) => entry.insert(ScoredItem { score, item: item.clone() }),
        };
        // The satellite may decline any item, so none may take the whole budget.
        let link_bytes = get_link_bytes(size_bytes).min(self.budget_bytes / 8 + 1);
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

    /// Returns them by descending score.
    pub fn into_winners(self) -> Vec<ScoredItem> {
        let mut winners: Vec<_> = self.items.into_iter().filter(|(_, scored)| scored.score > self.price).collect();
        winners.sort_unstable_by_key(|(alias, scored)| (Reverse(scored.score.to_bits()), *alias));
        winners.into_iter().map(|(_, scored)| scored).collect()
    }
}
