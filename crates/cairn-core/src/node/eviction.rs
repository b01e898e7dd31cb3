//! Making space by deleting the cache with the lowest score. Custody is never a candidate (invariant I4).

mod downloads;
mod ranking;

use std::collections::VecDeque;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Role;
use cairn_model::storage::{StorageClass, get_footprint_bytes};
use cairn_model::transfer::TransferClass;

use self::ranking::Victim;
use super::Node;
use crate::config::Defect;
use crate::session::Session;
use crate::timer::{Timer, has_elapsed};

const PIN_MS: i64 = 120_000;
/// Each eviction ranks the whole cache, so it frees this fraction of the capacity beyond what is needed.
const BATCH_DIVISOR: u64 = 16;
/// Bounds the same for pinned payloads.
const MAX_PINNED_BATCH_BYTES: u64 = 16 << 20;
const MIN_BATCHED_COUNT: usize = 1024;
/// The space that a robot keeps free for puts after a query, but at most a quarter of its capacity.
const PUT_HEADROOM_BYTES: u64 = 16 << 20;
/// A satellite evicts ahead of need while less than this fraction of its capacity is free.
const HEADROOM_DIVISOR: u64 = 48;

/// Eviction takes lower tiers first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Unreserved,
    /// A station loaded it for a coming pass.
    Staged,
    /// A station on this satellite's way has not receipted it.
    Unreplicated,
    StagedAndUnreplicated,
    /// It was loaded for such a station, or no station has it.
    Relayed,
    /// A query has just listed it.
    Pinned,
}

#[derive(Default)]
pub struct EvictionState {
    pins: VecDeque<(Timestamp, AliasSet)>,
    /// When a put last displaced a pinned payload, and the free space that this left.
    put_reserve: Option<(Timestamp, u64)>,
    /// What arrived on a satellite for others, in this cycle and in the previous one.
    staged: [AliasSet; 2],
    relayed: [AliasSet; 2],
    rotation_timer: Timer,
    /// When a station last offered this satellite a whole item for another station.
    pub relay_offered_at: Option<Timestamp>,
    /// At the last ranking: the members of [`Tier::Unreplicated`] and the tier above it.
    unreplicated: AliasSet,
    /// What a robot has evicted under `intents`, which are names and expected entry times.
    rejected: AliasSet,
    intents: Vec<(String, Timestamp)>,
    /// The value of `payload_bytes_received` from which the headroom may be restored again.
    next_headroom_check_bytes: u64,
    /// The time of the last ranking, and the score up to which one batch evicts.
    marginal_score: Option<(Timestamp, f32)>,
    /// Set while nothing has become evictable since a ranking: when it was, for which class, and what it could free.
    exhaustion: Option<(Timestamp, TransferClass, u64)>,
}

impl EvictionState {
    pub fn pin(&mut self, aliases: AliasSet, now: Timestamp) {
        self.pins.retain(|(pinned_at, _)| !has_elapsed(now, *pinned_at, PIN_MS));
        match self.pins.back_mut().filter(|(pinned_at, _)| !has_elapsed(now, *pinned_at, PIN_MS / 8)) {
            Some((_, pinned)) => pinned.insert_all(&aliases),
            None => self.pins.push_back((now, aliases)),
        }
    }

    pub fn protect(&mut self, alias: Alias, class: TransferClass, now: Timestamp, cycle_ms: i64) {
        self.rotate_protection(now, cycle_ms);
        if class == TransferClass::Replication { &mut self.relayed[0] } else { &mut self.staged[0] }.insert(alias);
    }

    fn rotate_protection(&mut self, now: Timestamp, cycle_ms: i64) {
        if self.rotation_timer.poll(now, cycle_ms) {
            for sets in [&mut self.staged, &mut self.relayed] {
                sets[1] = std::mem::take(&mut sets[0]);
            }
        }
    }

    /// Returns whether a station waits for this cached payload.
    fn is_awaited(&self, alias: Alias) -> bool {
        self.relayed.iter().any(|set| set.contains(alias))
    }

    /// Notes that a payload has entered `class`.
    pub fn invalidate_exhaustion(&mut self, class: StorageClass) {
        if class == StorageClass::Cache {
            self.exhaustion = None;
        }
    }

    fn get_tier(&self, alias: Alias, now: Timestamp) -> Tier {
        if self.pins.iter().any(|(pinned_at, pinned)| !has_elapsed(now, *pinned_at, PIN_MS) && pinned.contains(alias)) {
            Tier::Pinned
        } else if self.is_awaited(alias) {
            Tier::Relayed
        } else {
            match (self.staged.iter().any(|set| set.contains(alias)), self.unreplicated.contains(alias)) {
                (true, true) => Tier::StagedAndUnreplicated,
                (false, true) => Tier::Unreplicated,
                (true, false) => Tier::Staged,
                (false, false) => Tier::Unreserved,
            }
        }
    }

    /// Returns how much a payload of `class` can displace, if a recent ranking found that to be too little.
    pub fn get_evictable_bytes(&self, class: TransferClass, now: Timestamp) -> Option<u64> {
        let (ranked_at, ranked_class, evictable_bytes) = self.exhaustion?;
        (class >= ranked_class && !has_elapsed(now, ranked_at, 10_000)).then_some(evictable_bytes)
    }
}

impl Node {
    /// Evicts towards `needed_bytes` of free space for payloads of `class`, unless not even `min_bytes` can be had.
    /// `Archive` stands for any custody. Returns whether the caller should wait for the deletions to become durable.
    pub(super) fn make_space(&mut self, needed_bytes: u64, min_bytes: u64, class: TransferClass) -> bool {
        if needed_bytes <= self.holdings.get_free_bytes() {
            return false;
        }
        let (shortfall_bytes, min_shortfall_bytes) =
            (self.holdings.get_shortfall_bytes(needed_bytes), self.holdings.get_shortfall_bytes(min_bytes).max(1));
        // A revocation that has just arrived must take effect before anything is chosen.
        self.update_custody();
        let is_exhausted =
            self.eviction.get_evictable_bytes(class, self.now).is_some_and(|bytes| bytes < min_shortfall_bytes);
        if shortfall_bytes > 0 && !is_exhausted {
            let sum_footprints =
                |victims: &[Victim]| victims.iter().map(|victim| get_footprint_bytes(victim.size_bytes)).sum::<u64>();
            let mut victims = self.rank_victims(class);
            if class == TransferClass::Archive
                && sum_footprints(&victims) < shortfall_bytes
                && self.release_expendable_custody()
            {
                victims = self.rank_victims(class);
            }
            if sum_footprints(&victims) < min_shortfall_bytes {
                self.eviction.exhaustion = Some((self.now, class, sum_footprints(&victims)));
            } else {
                self.evict_victims(victims, shortfall_bytes);
            }
        }
        !self.holdings.deleting.is_empty() && !self.persistence.is_failing()
    }

    /// Evicts unreserved cache before the satellite is full, so that no offer waits for a ranking and its deletions.
    pub(super) fn restore_headroom(&mut self) {
        let headroom_bytes = self.holdings.capacity_bytes / HEADROOM_DIVISOR;
        let shortfall_bytes = self.holdings.get_shortfall_bytes(headroom_bytes);
        if shortfall_bytes == 0 || self.counters.payload_bytes_received < self.eviction.next_headroom_check_bytes {
            return;
        }
        self.eviction.next_headroom_check_bytes = self.counters.payload_bytes_received + headroom_bytes;
        self.update_custody();
        let mut victims = self.rank_victims(TransferClass::Spare);
        victims.retain(|victim| victim.tier == Tier::Unreserved);
        self.evict_victims(victims, shortfall_bytes);
    }

    /// A driver delays the deletion of a payload that a query has just listed. Evicting ahead of need after a query
    /// spares the next puts that wait.
    pub(super) fn restore_put_headroom(&mut self) {
        if self.eviction.pins.back().is_some_and(|(pinned_at, _)| !has_elapsed(self.now, *pinned_at, PIN_MS)) {
            self.make_space(PUT_HEADROOM_BYTES.min(self.holdings.capacity_bytes / 4), 1, TransferClass::Archive);
        }
    }

    /// A write can outlive its reservation, if its link closes or its download is cancelled. A put that was admitted to
    /// the same space then waits in the store for this eviction.
    pub(super) fn evict_excess(&mut self) {
        if self.role == Role::Robot && self.holdings.get_shortfall_bytes(0) > 0 {
            self.make_space(1, 1, TransferClass::Archive);
        }
    }

    /// Returns the free space that a peer's payloads must leave. If they took what pinned payloads gave up for puts,
    /// restoring it would displace further ones. A link's first payload is exempt, because it must start within 20 s.
    pub(super) fn get_put_reserve_bytes(&self, session: &Session) -> u64 {
        match self.eviction.put_reserve.filter(|_| session.has_granted) {
            Some((time, bytes)) if self.role == Role::Robot && !has_elapsed(self.now, time, PIN_MS) => bytes,
            _ => 0,
        }
    }

    /// Returns the score that a delivery must exceed to be worth what it would evict. It is zero while an intent is declared.
    pub(super) fn get_admission_score(&self) -> f32 {
        if self.get_surplus_bytes() > 0 || !self.list_intents().is_empty() {
            return 0.0;
        }
        let is_current =
            |(ranked_at, _): &(Timestamp, f32)| !has_elapsed(self.now, *ranked_at, 2 * self.get_cycle_ms());
        self.eviction.marginal_score.filter(is_current).map_or(0.0, |(_, score)| score)
    }

    fn evict_victims(&mut self, victims: Vec<Victim>, shortfall_bytes: u64) {
        let (batch_bytes, mut freed_bytes) = (self.holdings.capacity_bytes / BATCH_DIVISOR, 0);
        // A ranking of few items costs little, so no surplus is taken from what stations still need.
        let min_spared_tier = if victims.len() < MIN_BATCHED_COUNT { Tier::Unreplicated } else { Tier::Pinned };
        let is_needed = |victim: &&Victim| {
            let surplus_bytes = match victim.tier {
                Tier::Pinned => batch_bytes.min(MAX_PINNED_BATCH_BYTES),
                tier if tier >= min_spared_tier => 0,
                _ => batch_bytes,
            };
            let is_needed = freed_bytes < shortfall_bytes + surplus_bytes;
            freed_bytes += get_footprint_bytes(victim.size_bytes);
            is_needed
        };
        let get_item = |Victim { alias, .. }: &Victim| {
            self.holdings.items.get(alias).unwrap_or_else(|| &self.holdings.partials[alias].item).clone()
        };
        let victims = &victims[..victims.iter().take_while(is_needed).count()];
        let has_pinned_victim = victims.last().is_some_and(|victim| victim.tier == Tier::Pinned);
        let victims: Vec<_> = victims.iter().map(get_item).collect();
        let has_intent = self.update_rejections();
        for item in &victims {
            assert!(
                !self.holdings.custody.contains(item.alias),
                "eviction selected {}, which is in custody",
                item.alias
            );
            let is_whole = self.holdings.held.contains(item.alias);
            *if is_whole { &mut self.counters.evicted_count } else { &mut self.counters.evicted_partial_count } += 1;
            self.eviction.rejected.extend((has_intent && is_whole).then_some(item.alias));
            self.holdings.begin_deletion(item);
            self.carrier.undelivered.remove(item.alias);
            self.persistence.delete_payload(item.alias);
        }
        self.index.remove(&victims);
        if has_pinned_victim {
            let free_bytes = self.holdings.get_free_bytes() + self.holdings.deleting.values().sum::<u64>();
            self.eviction.put_reserve = Some((self.now, free_bytes));
        }
    }

    /// Forgets the evictions made under other intents. Returns whether any intent is declared.
    pub(super) fn update_rejections(&mut self) -> bool {
        let intents: Vec<_> = self.list_intents().into_iter().map(|intent| (intent.name, intent.expected_at)).collect();
        if intents != self.eviction.intents || self.get_surplus_bytes() > 0 {
            (self.eviction.intents, self.eviction.rejected) = (intents, AliasSet::new());
        }
        !self.eviction.intents.is_empty()
    }

    /// Returns whether this robot is full, and has already ranked `alias` below what it keeps for its present intents.
    pub(super) fn is_rejected(&self, alias: Alias) -> bool {
        self.holdings.held_bytes > self.holdings.capacity_bytes / 10 * 9 && self.eviction.rejected.contains(alias)
    }

    /// Returns the free space beyond what an eviction leaves.
    pub(super) fn get_surplus_bytes(&self) -> u64 {
        self.holdings.get_free_bytes().saturating_sub(2 * self.holdings.capacity_bytes / BATCH_DIVISOR)
    }

    /// On a full satellite, releases what one station has receipted; its origin still holds it. Returns whether there was any.
    fn release_expendable_custody(&mut self) -> bool {
        let mut expendable = AliasSet::new();
        if self.config.defect == Some(Defect::EvictCustody) {
            expendable = self.holdings.custody.clone();
        } else if self.role == Role::Satellite {
            for (stream, sequences) in self.holdings.custody.iter_streams() {
                expendable.insert_stream(
                    stream,
                    sequences & &self.records.get_evidence(stream, &self.config.fleet).receipted,
                );
            }
        }
        self.release_custody(&expendable);
        !expendable.is_empty()
    }
}
