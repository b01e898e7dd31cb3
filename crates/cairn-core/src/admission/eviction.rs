//! The order in which cached payloads are evicted, and how many of them one eviction takes.
//!
//! A role supplies each payload's score and [`Tier`]. Eviction takes lower tiers first, and lower scores within a tier.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::item::Item;
use cairn_model::storage::get_allocated_bytes;
use cairn_model::transfer::TransferClass;

use crate::inventory::Inventory;
use crate::pins::PinSet;
use crate::timer::has_elapsed;

/// A payload that a query has listed stays in [`Tier::Pinned`] for this long.
pub const PIN_MS: i64 = 120_000;
/// Each eviction ranks the whole cache, so it frees this fraction of the capacity beyond what is needed.
const BATCH_DIVISOR: u64 = 16;
/// The maximum number of bytes, beyond what is needed, that one eviction takes from pinned payloads.
const MAX_PINNED_BATCH_BYTES: u64 = 16 << 20;
/// A ranking of fewer payloads than this costs little, so it takes nothing extra from what stations still need.
const MIN_BATCHED_COUNT: usize = 1024;
/// A partial payload written this recently may get further ranges, so only custody displaces it.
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
    /// A station has lost data, and only one has receipted this. Its origin may have deleted it.
    Endangered,
    /// A query has just listed it.
    Pinned,
}

pub struct Victim {
    pub tier: Tier,
    pub score: f32,
    captured_at: Timestamp,
    pub alias: Alias,
    pub size_bytes: u32,
}

impl Victim {
    fn new(&Item { alias, captured_at, size_bytes, .. }: &Item) -> Self {
        Self { tier: Tier::Unreserved, score: 0.0, captured_at, alias, size_bytes }
    }
}

/// A need for free space. As a *shortfall*, its sizes are what an eviction must free beyond the pending deletions.
#[derive(Clone, Copy, Debug)]
pub struct SpaceRequest {
    pub needed_bytes: u64,
    /// Nothing is evicted unless at least this much becomes free.
    pub min_bytes: u64,
    /// Decides which tiers may be evicted. `Archive` stands for any custody.
    pub class: TransferClass,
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

#[derive(Default)]
pub struct Eviction {
    /// What queries have listed.
    pins: PinSet<PIN_MS, { PIN_MS / 8 }>,
    exhaustion: Option<Exhaustion>,
}

impl Eviction {
    pub fn pin_payloads(&mut self, aliases: AliasSet, now: Timestamp) {
        self.pins.insert_all(&aliases, now);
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

    /// Returns `None` if `request` needs no further eviction, or a recent ranking shows that none can satisfy it.
    pub fn find_shortfall(&self, inventory: &Inventory, request: SpaceRequest, now: Timestamp) -> Option<SpaceRequest> {
        let needed_bytes = inventory.get_shortfall_bytes(request.needed_bytes);
        let min_bytes = inventory.get_shortfall_bytes(request.min_bytes).max(1);
        let is_exhausted = self.get_evictable_bytes(request.class, now).is_some_and(|bytes| bytes < min_bytes);
        (needed_bytes > 0 && !is_exhausted).then_some(SpaceRequest { needed_bytes, min_bytes, ..request })
    }

    /// Returns whether evicting `ranked` frees the minimum of `shortfall`, and remembers it if not.
    pub fn check_ranking(&mut self, ranked: &[Victim], shortfall: SpaceRequest, now: Timestamp) -> bool {
        let evictable_bytes = sum_allocated_bytes(ranked);
        if evictable_bytes < shortfall.min_bytes {
            self.exhaustion = Some(Exhaustion { ranked_at: now, class: shortfall.class, evictable_bytes });
        }
        evictable_bytes >= shortfall.min_bytes
    }

    /// Returns the payloads that may make way for one of `class`, first to go first. `compute_score` scores a whole
    /// payload; a partial one scores zero. `get_tier` returns `None` for a payload that must stay.
    pub fn rank_victims(
        &self,
        inventory: &Inventory,
        class: TransferClass,
        now: Timestamp,
        mut compute_score: impl FnMut(&Item) -> f32,
        get_tier: impl Fn(Alias) -> Option<Tier>,
    ) -> Vec<Victim> {
        // A loop that only reads the items overlaps their cache misses, which otherwise take half of a ranking.
        let items: Vec<_> = inventory.iter_cached_items().collect();
        let mut victims: Vec<_> = items.iter().map(|item| Victim::new(item)).collect();
        for (victim, item) in victims.iter_mut().zip(items) {
            victim.score = compute_score(item);
        }
        for (alias, partial) in inventory.partials() {
            let is_idle = inventory.get_reservation(*alias).is_none()
                && (class == TransferClass::Archive || has_elapsed(now, partial.written_at, PARTIAL_IDLE_MS));
            if is_idle && !inventory.custody().contains(*alias) {
                victims.push(Victim::new(&partial.item));
            }
        }
        victims.retain_mut(|victim| {
            let Some(tier) = get_tier(victim.alias) else { return false };
            victim.tier = if self.is_pinned(victim.alias, now) { Tier::Pinned } else { tier };
            match class {
                TransferClass::Archive => true,
                // The other ranges of a partial payload may never come, and it takes the space of the whole.
                TransferClass::Replication if inventory.partials().contains_key(&victim.alias) => true,
                // If relayed items displaced each other, the first ones of every load would never arrive.
                TransferClass::Replication => victim.tier < Tier::Relayed,
                TransferClass::Requested | TransferClass::Delivery | TransferClass::Spare => {
                    victim.tier < Tier::Unreplicated
                }
            }
        });
        victims.sort_unstable_by_key(|victim| (victim.tier, victim.score.to_bits(), victim.captured_at, victim.alias));
        victims
    }
}
