//! The order in which cached payloads are evicted, and how many of them one eviction takes.
//!
//! A role supplies each payload's score and [`Tier`]. Eviction takes lower tiers first, and lower scores within a tier.
//!
//! A full node takes ordinary cache first, then a robot's own recent observations that only two stations are known to
//! hold, and the copies that a satellite carries for robots and stations, and last the payloads that a recent query
//! listed.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::item::Item;
use cairn_model::message::OfferEntry;
use cairn_model::storage::get_allocated_bytes;
use cairn_model::transfer::TransferClass;

use super::relay_rank::{RankScale, RelayRank};
use crate::context::Context;
use crate::inventory::Inventory;
use crate::pins::PinSet;
use crate::timer::has_elapsed;

/// A payload that a query has listed stays in [`Tier::Pinned`] for this long.
pub const PIN_MS: i64 = 120_000;
/// Pins within this time share a group, which lasts until the latest of them may expire.
const PIN_MERGE_MS: i64 = PIN_MS / 8;
/// Queries omit a withheld payload for this long, in which its pins expire and a tick evicts it.
const WITHHOLDING_MS: i64 = PIN_MS + 3 * PIN_MERGE_MS;
/// A query that began before a payload was withheld can still pin it for this long.
const WITHHOLDING_DELAY_MS: i64 = 3000;
/// Each eviction ranks the whole cache, so it frees this fraction of the capacity beyond what is needed.
const BATCH_DIVISOR: u64 = 16;
/// The maximum number of bytes, beyond what is needed, that one eviction takes from pinned payloads.
const MAX_PINNED_BATCH_BYTES: u64 = 16 << 20;
/// A ranking of fewer payloads than this costs little, so it takes nothing extra from what stations still need.
pub const MIN_BATCHED_COUNT: usize = 1024;
/// A partial payload written this recently may get further ranges, so only what a station needs displaces it.
const PARTIAL_IDLE_MS: i64 = 60_000;
/// A ranking that found too little to evict is not repeated for this long, unless the cache grows.
const EXHAUSTION_MS: i64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Unreserved,
    /// A station loaded it onto this satellite for a coming pass.
    Staged,
    /// Some station has not receipted it. Robots or other satellites may take it there.
    Unreplicated,
    /// A station on this satellite's way has not.
    Undelivered,
    StagedAndUndelivered,
    /// It was loaded for such a station, or no station has it.
    Relayed,
    /// A query has just listed it.
    Pinned,
}

#[derive(Clone, Copy)]
pub struct Victim {
    pub tier: Tier,
    pub score: f32,
    /// `None` unless it is a whole copy that some station needs.
    pub relay_rank: Option<RelayRank>,
    /// Whether only a needed copy of a higher rank may displace it.
    pub is_contested: bool,
    pub captured_at: Timestamp,
    pub alias: Alias,
    pub size_bytes: u32,
}

impl Victim {
    fn new(&Item { alias, captured_at, size_bytes, .. }: &Item) -> Self {
        Self {
            tier: Tier::Unreserved,
            score: 0.0,
            relay_rank: None,
            is_contested: false,
            captured_at,
            alias,
            size_bytes,
        }
    }
}

/// A need for free space. As a *shortfall*, its sizes are what an eviction must free beyond the pending deletions.
#[derive(Clone, Copy, Debug)]
pub struct SpaceRequest<'a> {
    pub needed_bytes: u64,
    /// Nothing is evicted unless at least this much becomes free.
    pub min_bytes: u64,
    /// Decides which tiers may be evicted. `Archive` stands for any custody.
    pub class: TransferClass,
    /// The offer that needs the space, and the free space that its payloads must leave.
    pub entries: &'a [OfferEntry],
    pub reserved_bytes: u64,
}

impl SpaceRequest<'_> {
    pub fn for_custody(needed_bytes: u64, min_bytes: u64) -> Self {
        Self { needed_bytes, min_bytes, class: TransferClass::Archive, entries: &[], reserved_bytes: 0 }
    }
}

/// What an eviction makes space for.
#[derive(Clone, Copy)]
pub struct EvictionPurpose {
    /// See [`SpaceRequest::class`].
    pub class: TransferClass,
    /// Whether a pinned payload is only the last of its tier. A repeated query would otherwise stop a satellite's relaying.
    pub overrides_pins: bool,
}

impl From<TransferClass> for EvictionPurpose {
    fn from(class: TransferClass) -> Self {
        Self { class, overrides_pins: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SpaceStatus {
    /// The free space will not grow by waiting, whether or not it is enough.
    Settled,
    /// The caller should ask again when the pending deletions are durable.
    DeletionsPending,
}

/// A ranking that found too little to evict.
#[derive(Clone, Copy)]
struct Exhaustion {
    ranked_at: Timestamp,
    class: TransferClass,
    evictable_bytes: u64,
    /// The lowest rank of a contested victim.
    contested_rank: Option<RelayRank>,
}

/// Returns the space that an eviction frees beyond what is needed.
pub fn get_batch_bytes(inventory: &Inventory) -> u64 {
    inventory.capacity_bytes() / BATCH_DIVISOR
}

/// Returns the free space beyond what evictions leave. It is zero on a node that evicts regularly.
pub fn get_surplus_bytes(inventory: &Inventory) -> u64 {
    inventory.get_free_bytes().saturating_sub(2 * inventory.capacity_bytes() / BATCH_DIVISOR)
}

pub fn sum_allocated_bytes(victims: &[Victim]) -> u64 {
    victims.iter().map(|victim| get_allocated_bytes(victim.size_bytes)).sum()
}

/// Returns the prefix of `ranked` that frees `shortfall_bytes`, and up to `batch_bytes` more.
pub fn select_victims(ranked: &[Victim], shortfall_bytes: u64, batch_bytes: u64) -> &[Victim] {
    let min_spared_tier = if ranked.len() < MIN_BATCHED_COUNT { Tier::Unreplicated } else { Tier::Pinned };
    let mut freed_bytes = 0;
    let is_needed = |victim: &&Victim| {
        let extra_bytes = match victim.tier {
            _ if victim.is_contested => 0,
            Tier::Pinned => batch_bytes.min(MAX_PINNED_BATCH_BYTES),
            tier if tier >= min_spared_tier => 0,
            _ => batch_bytes,
        };
        let is_needed = freed_bytes < shortfall_bytes + extra_bytes;
        freed_bytes += get_allocated_bytes(victim.size_bytes);
        is_needed
    };
    &ranked[..ranked.iter().take_while(is_needed).count()]
}

/// Returns `victims` without the last of those for which `is_needed` holds, up to `surplus_bytes` of them.
pub fn spare_victims(victims: &[Victim], mut surplus_bytes: u64, is_needed: impl Fn(&Victim) -> bool) -> Vec<Victim> {
    let is_evicted = |victim: &&Victim| {
        let size_bytes = get_allocated_bytes(victim.size_bytes);
        let is_spared = is_needed(victim) && size_bytes <= surplus_bytes;
        surplus_bytes -= if is_spared { size_bytes } else { 0 };
        !is_spared
    };
    let mut evicted: Vec<_> = victims.iter().rev().filter(is_evicted).copied().collect();
    evicted.reverse();
    evicted
}

#[derive(Default)]
pub struct Eviction {
    /// What queries have listed.
    pins: PinSet<{ PIN_MS + PIN_MERGE_MS }, PIN_MERGE_MS>,
    /// The pinned payloads whose space is needed. Queries omit them, because a repeated one would pin them for ever.
    withheld: PinSet<WITHHOLDING_MS, 1000>,
    exhaustion: Option<Exhaustion>,
}

impl Eviction {
    pub fn pin_payloads(&mut self, mut aliases: AliasSet, now: Timestamp) {
        for (expires_at, withheld) in self.withheld.iter_groups(now) {
            if has_elapsed(now, expires_at - WITHHOLDING_MS, WITHHOLDING_DELAY_MS) {
                aliases.remove_all(withheld);
            }
        }
        self.pins.insert_all(&aliases, now);
    }

    /// Lets the pins of `aliases` expire, whatever queries follow.
    pub fn withhold_payloads(&mut self, mut aliases: AliasSet, now: Timestamp) {
        self.iter_withheld(now).for_each(|withheld| aliases.remove_all(withheld));
        if !aliases.is_empty() {
            self.withheld.insert_all(&aliases, now);
        }
    }

    /// Lets queries list and pin the withheld payloads again.
    pub fn release_withheld(&mut self) {
        self.withheld = PinSet::default();
    }

    pub fn iter_withheld(&self, now: Timestamp) -> impl Iterator<Item = &AliasSet> {
        self.withheld.iter_groups(now).map(|(_, withheld)| withheld)
    }

    pub fn has_pins(&self, now: Timestamp) -> bool {
        self.pins.iter_groups(now).next().is_some()
    }

    fn is_pinned(&self, alias: Alias, now: Timestamp) -> bool {
        self.pins.iter_groups(now).any(|(_, pinned)| pinned.contains(alias))
    }

    /// Notes that more may be evictable than the last ranking found.
    pub fn invalidate_exhaustion(&mut self) {
        self.exhaustion = None;
    }

    /// Returns how much a payload of `class` can displace, if a recent ranking found that to be too little.
    pub fn get_evictable_bytes(&self, class: TransferClass, now: Timestamp) -> Option<u64> {
        let exhaustion = self.exhaustion?;
        let is_current = class >= exhaustion.class && !has_elapsed(now, exhaustion.ranked_at, EXHAUSTION_MS);
        is_current.then_some(exhaustion.evictable_bytes)
    }

    /// Forgets a ranking that found too little, if one of `offered_ranks` may displace more than it counted.
    pub fn review_exhaustion(&mut self, mut offered_ranks: impl Iterator<Item = RelayRank>) {
        self.exhaustion.take_if(|exhaustion| {
            exhaustion.contested_rank.is_some_and(|contested| offered_ranks.any(|offered| offered > contested))
        });
    }

    /// Returns `None` if `request` needs no further eviction, or a recent ranking shows that none can satisfy it.
    pub fn find_shortfall<'a>(
        &self,
        inventory: &Inventory,
        request: SpaceRequest<'a>,
        now: Timestamp,
    ) -> Option<SpaceRequest<'a>> {
        let needed_bytes = inventory.get_shortfall_bytes(request.needed_bytes);
        let min_bytes = inventory.get_shortfall_bytes(request.min_bytes).max(1);
        let is_exhausted = self.get_evictable_bytes(request.class, now).is_some_and(|bytes| bytes < min_bytes);
        (needed_bytes > 0 && !is_exhausted).then_some(SpaceRequest { needed_bytes, min_bytes, ..request })
    }

    /// Returns whether evicting `ranked` frees the minimum of `shortfall`, and remembers it if not.
    pub fn check_ranking(&mut self, ranked: &[Victim], shortfall: SpaceRequest, now: Timestamp) -> bool {
        let (free, contested) = ranked.split_at(ranked.partition_point(|victim| !victim.is_contested));
        let (evictable_bytes, contested_rank) =
            (sum_allocated_bytes(free), contested.first().and_then(|victim| victim.relay_rank));
        if evictable_bytes < shortfall.min_bytes {
            self.exhaustion =
                Some(Exhaustion { ranked_at: now, class: shortfall.class, evictable_bytes, contested_rank });
        }
        evictable_bytes >= shortfall.min_bytes
    }

    /// Returns the payloads that may be evicted for `purpose`, first to go first. `compute_score` scores a whole
    /// payload; a partial one scores zero. `get_tier` returns `None` for a payload that must stay.
    /// `get_delay_ms` gives the argument of [`RankScale::rank_stored`].
    pub fn rank_victims(
        &self,
        context: &Context,
        inventory: &Inventory,
        purpose: impl Into<EvictionPurpose>,
        mut compute_score: impl FnMut(&Item) -> f32,
        get_tier: impl Fn(Alias) -> Option<Tier>,
        get_delay_ms: impl Fn(Alias) -> Option<i64>,
    ) -> Vec<Victim> {
        let EvictionPurpose { class, overrides_pins } = purpose.into();
        let (now, scale) = (context.now, RankScale::new(context, inventory));
        // A loop that only reads the items overlaps their cache misses, which otherwise take half of a ranking.
        let items: Vec<_> = inventory.iter_cached_items().collect();
        let mut victims: Vec<_> = items.iter().map(|item| Victim::new(item)).collect();
        for (victim, item) in victims.iter_mut().zip(items) {
            victim.score = compute_score(item);
        }
        for (alias, partial) in inventory.partials() {
            let is_idle = inventory.get_reservation(*alias).is_none()
                && (class.to_number() <= TransferClass::Replication.to_number()
                    || has_elapsed(now, partial.written_at, PARTIAL_IDLE_MS));
            if is_idle && !inventory.custody().contains(*alias) {
                victims.push(Victim::new(&partial.item));
            }
        }
        victims.retain_mut(|victim| {
            let Some(tier) = get_tier(victim.alias) else { return false };
            victim.tier = tier;
            match self.is_pinned(victim.alias, now) {
                true if overrides_pins => victim.score = f32::MAX,
                true => victim.tier = Tier::Pinned,
                false => {}
            }
            let is_needed = (Tier::Unreplicated..=Tier::Relayed).contains(&victim.tier);
            if is_needed && inventory.partials().contains_key(&victim.alias) {
                // Its other ranges may never come, and it takes the space of the whole.
                victim.tier = Tier::Unreplicated;
                return class != TransferClass::Delivery;
            }
            if is_needed {
                victim.relay_rank =
                    Some(scale.rank_stored(get_delay_ms(victim.alias), victim.captured_at, victim.size_bytes));
            }
            match class {
                TransferClass::Archive => true,
                TransferClass::Replication | TransferClass::Spare => {
                    // If needed copies displaced each other freely, the first ones of every load would never arrive.
                    victim.is_contested = is_needed;
                    victim.tier < Tier::Pinned
                }
                TransferClass::Requested | TransferClass::Delivery => victim.tier < Tier::Unreplicated,
            }
        });
        victims.sort_unstable_by_key(|victim| {
            let tier = if victim.relay_rank.is_some() { Tier::Relayed } else { victim.tier };
            (tier, victim.relay_rank, victim.score.to_bits(), victim.captured_at, victim.alias)
        });
        victims
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::alias::StreamId;

    use super::*;

    #[test]
    fn a_pin_that_joins_a_group_lasts_its_whole_time() {
        let (mut eviction, later_ms) = (Eviction::default(), PIN_MERGE_MS - 1);
        let [first, second] = [0, 1].map(|sequence| Alias { stream: StreamId(1), sequence });
        eviction.pin_payloads(AliasSet::from_iter([first]), 0);
        eviction.pin_payloads(AliasSet::from_iter([second]), later_ms);
        assert!(eviction.is_pinned(second, later_ms + PIN_MS));
    }
}
