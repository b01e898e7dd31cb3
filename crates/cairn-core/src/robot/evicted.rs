//! The payloads that a robot with intents has evicted. It declines them while it would only evict them again.
//!
//! A nearly full robot with an intent declines what it has evicted, until its intents change, an entry is near, or it
//! has space again beside what its captures need. Payloads that an intent names by id return as soon as they fit.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::transfer::TransferClass;

use crate::admission::eviction::{SpaceRequest, Victim, get_batch_bytes, get_surplus_bytes, sum_allocated_bytes};
use crate::context::Context;
use crate::driver::Intent;
use crate::intents::Intents;
use crate::inventory::Inventory;
use crate::timer::Timer;

/// [`EvictedPayloads::review_ranking`] needs a ranking of the whole cache, so it runs at most this often.
const RANKING_PERIOD_MS: i64 = 30_000;
/// A cached payload gives way to an evicted one if it has less than this share of that one's score.
const REPLACEABLE_SCORE_SHARE: f32 = 0.5;

/// The score of a payload at its eviction. It falls with the payload's value, as those of the cache do.
#[derive(Clone, Copy)]
struct DecayingScore {
    score: f32,
    ranked_at: Timestamp,
    half_life_s: f64,
}

impl DecayingScore {
    fn compute_score(self, now: Timestamp) -> f32 {
        self.score * (-(now.abs_diff(self.ranked_at) as f64) / 1000.0 / self.half_life_s).exp2() as f32
    }
}

#[derive(Default)]
pub struct EvictedPayloads {
    /// What the robot has evicted under `intents`.
    aliases: AliasSet,
    /// The size of the largest member of `aliases`.
    max_size_bytes: u64,
    /// The best score among the members that custody has displaced. Custody ends, so they may fit again.
    displaced_score: Option<DecayingScore>,
    intents: Vec<Intent>,
    /// The entries of `intents` that are past or within a cycle. Their payloads rank higher than when they were distant.
    near_entry_count: usize,
    /// The space that custody has needed at each time in the last cycle, unless it has needed more since.
    custody_peaks: Vec<(Timestamp, u64)>,
    ranking_timer: Timer,
}

/// Returns whether two intents ask for the same payloads at the same time. A client may declare one again and again.
fn is_same_demand(left: &Intent, right: &Intent) -> bool {
    (&left.name, left.expected_at, left.kinds, &left.named)
        == (&right.name, right.expected_at, right.kinds, &right.named)
        && (Arc::ptr_eq(&left.region, &right.region) || left.region == right.region)
}

impl EvictedPayloads {
    /// Returns `None` unless the robot is full, or has free space only until its next captures.
    pub fn get_declined(&self, inventory: &Inventory) -> Option<&AliasSet> {
        let is_full = inventory.held_bytes() > inventory.capacity_bytes() / 10 * 9
            || self.lacks_space_for_largest(inventory)
            || self.displaced_score.is_some();
        is_full.then_some(&self.aliases)
    }

    /// Evicting a payload that exceeds a batch leaves free space, but the robot is full until that payload fits its surplus.
    fn lacks_space_for_largest(&self, inventory: &Inventory) -> bool {
        self.max_size_bytes > get_batch_bytes(inventory).max(get_surplus_bytes(inventory))
    }

    pub fn clear(&mut self) {
        (self.aliases, self.max_size_bytes, self.displaced_score) = Default::default();
    }

    /// Notes the eviction of `victims` for `request`.
    pub fn insert_victims(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        intents: &Intents,
        victims: &[Victim],
        request: SpaceRequest,
    ) {
        let is_for_custody = request.class == TransferClass::Archive;
        if is_for_custody {
            let peak_bytes = inventory.get_custody_bytes() + inventory.sum_put_reservations() + request.needed_bytes;
            self.custody_peaks.retain(|(time, bytes)| *bytes > peak_bytes && context.is_within_cycles(*time, 1));
            self.custody_peaks.push((context.now, peak_bytes));
        }
        self.review_space(context, inventory, intents);
        if self.intents.is_empty() {
            return;
        }
        for victim in victims {
            let Some(item) = inventory.get_item(victim.alias) else { continue };
            if is_for_custody && self.intents.iter().any(|intent| intent.named.contains(victim.alias)) {
                continue;
            }
            self.aliases.insert(victim.alias);
            self.max_size_bytes = self.max_size_bytes.max(victim.size_bytes.into());
            if is_for_custody && self.displaced_score.is_none_or(|best| best.compute_score(context.now) < victim.score)
            {
                let half_life_s =
                    context.fleet().model.get_kind(item.kind).map_or(f64::INFINITY, |kind| kind.half_life_s);
                self.displaced_score = Some(DecayingScore { score: victim.score, ranked_at: context.now, half_life_s });
            }
        }
    }

    /// Returns the space that the next cycle's captures will take again. It does not count within a cycle of an expected entry.
    fn estimate_capture_bytes(&self, context: &Context, inventory: &Inventory) -> u64 {
        let mut legs = self.intents.iter().flat_map(Intent::list_legs);
        if self.displaced_score.is_none() || legs.any(|leg| context.is_within_cycles(leg.expected_at, 1)) {
            return 0;
        }
        let peak = self.custody_peaks.iter().find(|(time, _)| context.is_within_cycles(*time, 1));
        peak.map_or(0, |(_, bytes)| bytes.saturating_sub(inventory.get_custody_bytes()))
    }

    /// Forgets what was evicted, if the intents have changed since, an entry has come near, or space has become free.
    pub fn review_space(&mut self, context: &Context, inventory: &Inventory, intents: &Intents) {
        let current = Vec::from_iter(intents.iter_current(context.now));
        let legs = current.iter().flat_map(|intent| intent.list_legs());
        let near_entry_count = legs.filter(|leg| leg.expected_at < context.now + context.cycle_ms()).count();
        if (current.len(), near_entry_count) != (self.intents.len(), self.near_entry_count)
            || !current.iter().zip(&self.intents).all(|(new, old)| is_same_demand(new, old))
        {
            (self.intents, self.near_entry_count) = (current.into_iter().cloned().collect(), near_entry_count);
            self.clear();
        } else if get_surplus_bytes(inventory) > self.estimate_capture_bytes(context, inventory)
            && !self.lacks_space_for_largest(inventory)
        {
            self.clear();
        }
    }

    /// Returns whether [`Self::review_ranking`] is due.
    pub fn poll_ranking(&mut self, now: Timestamp) -> bool {
        self.displaced_score.is_some() && self.ranking_timer.poll(now, RANKING_PERIOD_MS)
    }

    /// Forgets what was evicted, if payloads of far less use, such as saved captures, take more space than the next captures will need.
    /// `ranked` is what a download may displace.
    pub fn review_ranking(&mut self, context: &Context, inventory: &Inventory, ranked: &[Victim]) {
        let max_score =
            REPLACEABLE_SCORE_SHARE * self.displaced_score.map_or(0.0, |best| best.compute_score(context.now));
        let replaceable = &ranked[..ranked.iter().take_while(|victim| victim.score < max_score).count()];
        let spare_bytes = inventory.get_free_bytes() + sum_allocated_bytes(replaceable);
        if spare_bytes > self.estimate_capture_bytes(context, inventory) + 2 * get_batch_bytes(inventory) {
            self.clear();
        }
    }
}
