//! The eviction tier of each payload that a satellite caches for others.
//!
//! A full satellite evicts partial copies first, and then needed copies: the young, the large, and those whose station
//! it meets last. It protects none for a station that reports no space for it, or that has been silent for 8 cycles in
//! which the plan should have brought news. An offered copy displaces those that rank clearly lower, prefetch displaces
//! none, and custody any. While the satellite knows of a loss, those with at most two receipts go last.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Offer, OfferEntry};
use cairn_model::record::RecordKind;
use cairn_model::storage::get_allocated_bytes;
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use crate::admission::eviction::{MIN_BATCHED_COUNT, Tier, Victim};
use crate::admission::relay_rank::{RankScale, RelayRank, sort_by_excess};
use crate::contacts::iter_coming_contacts;
use crate::context::Context;
use crate::durability::ledger::ReceiptLedger;
use crate::inventory::Inventory;
use crate::link::table::LinkTable;
use crate::planner::score::get_reference_score;
use crate::records::table::RecordTable;
use crate::status::Health;
use crate::timer::Timer;

/// A satellite relays for this long after a relay request or an offer in the replication class, to the stations that it meets as soon.
const RELAY_CYCLES: i64 = 8;
/// One more loss leaves an observation that this many stations hold with a single copy.
const MAX_SCARCE_HOLDER_COUNT: usize = 2;

/// Returns the old members of `cache` whose streams have no receipt here. Stations announce every live receipt to a
/// satellite that relays, so they have retired those streams, and all hold them. No receipt would end their protection.
fn collect_retired(context: &Context, ledger: &ReceiptLedger, inventory: &Inventory, cache: &AliasSet) -> AliasSet {
    let mut unreceipted = AliasSet::new();
    for (stream, sequences) in cache.iter_streams() {
        if ledger.iter_receipts(stream, |_| true).next().is_none() {
            unreceipted.insert_stream(stream, sequences.clone());
        }
    }
    let old =
        inventory.iter_items(&unreceipted).filter(|item| !context.is_within_cycles(item.captured_at, RELAY_CYCLES));
    old.map(|item| item.alias).collect()
}

/// Returns the size of the largest copy that `station` can take, by its last health record. The oldest needed copies rank
/// highest, so those for a full or dead station would keep this satellite's space from all others for ever.
fn get_station_free_bytes(context: &Context, records: &RecordTable, station: NodeId) -> u64 {
    let get_health = |station| records.get_singleton(RecordKind::HEALTH, station);
    let is_silent = |station| {
        let heard_at = get_health(station).map_or(context.started_at, |health| health.received_at);
        !context.is_within_cycles(heard_at, RELAY_CYCLES)
    };
    // Before a coming pass, silence shows nothing unless a recent pass should have brought a new record.
    let horizon_ms = RELAY_CYCLES * context.cycle_ms();
    let (from, until) = (context.now.saturating_sub(horizon_ms / 2), context.now.saturating_add(horizon_ms));
    let mut passes = context.config.plan.iter_contacts(context.id(), from, until);
    let first_pass = passes.find(|pass| pass.get_peer(context.id()) == station);
    let is_overdue = first_pass.is_none_or(|pass| pass.end_at <= context.now);
    // If all stations are silent, the cause may be this satellite's own links or clock.
    if is_overdue && is_silent(station) && !context.fleet().iter_role(Role::Station).all(is_silent) {
        return 0;
    }
    let health = get_health(station).and_then(|health| Health::decode(health.record.body()).ok());
    health.map_or(u64::MAX, |health| {
        (health.capacity_bytes.saturating_add(health.cache_bytes)).saturating_sub(health.used_bytes)
    })
}

/// Returns whether `offer` has only deliveries that score too little to be sent for a predicted area.
pub fn is_negligible(context: &Context, offer: &Offer) -> bool {
    let min_score = context.tuning().min_predicted_score * get_reference_score(&context.config);
    let is_delivery = offer.entries.iter().all(|entry| entry.get_class() >= TransferClass::Delivery);
    is_delivery && !offer.is_immediate && offer.top_score < min_score
}

struct Destination {
    station: NodeId,
    /// The time until the next contact. `None` if the station is not on this satellite's way.
    delay_ms: Option<i64>,
    /// What it has receipted, or has been sent in the present pass.
    held: AliasSet,
    /// The cache that exceeds `free_bytes`.
    oversized: AliasSet,
    /// See [`get_station_free_bytes`].
    free_bytes: u64,
}

#[derive(Default)]
pub struct Protection {
    /// What arrived for robots, and for stations, in this cycle and in the previous one.
    staged: [AliasSet; 2],
    relayed: [AliasSet; 2],
    /// The deliveries in `staged` whose offers were not [negligible](is_negligible).
    useful: [AliasSet; 2],
    rotation_timer: Timer,
    /// When a station last requested relays, or offered a whole item for another station.
    relay_needed_at: Option<Timestamp>,
    /// At the last review: the cache that some station on this satellite's way has not receipted.
    undelivered: AliasSet,
    /// The same for the other stations.
    unreplicated: AliasSet,
    /// At the last review: each station, the nearest first.
    destinations: Vec<Destination>,
}

impl Protection {
    /// Protects a payload that arrives in `class`, for one to two cycles.
    pub fn protect_payload(&mut self, context: &Context, alias: Alias, class: TransferClass) {
        self.rotate_sets(context);
        let sets = if class == TransferClass::Replication { &mut self.relayed } else { &mut self.staged };
        sets[0].insert(alias);
    }

    /// Notes that the offer of a delivery which has just been protected was not [negligible](is_negligible).
    pub fn record_useful(&mut self, alias: Alias) {
        self.useful[0].insert(alias);
    }

    pub fn is_useful(&self, alias: Alias) -> bool {
        self.useful.iter().any(|set| set.contains(alias))
    }

    fn rotate_sets(&mut self, context: &Context) {
        if self.rotation_timer.poll(context.now, context.cycle_ms()) {
            for sets in [&mut self.staged, &mut self.relayed, &mut self.useful] {
                sets[1] = std::mem::take(&mut sets[0]);
            }
        }
    }

    pub fn record_relay_need(&mut self, now: Timestamp) {
        self.relay_needed_at = Some(now);
    }

    /// Returns whether this satellite connects stations that no terrestrial link does.
    pub fn is_relaying(&self, context: &Context) -> bool {
        self.relay_needed_at.is_some_and(|time| context.is_within_cycles(time, RELAY_CYCLES))
    }

    /// Finds the members of `cache` that a station on a relaying satellite's way lacks, and can take. The others need no protection.
    pub fn review_cache(
        &mut self,
        context: &Context,
        records: &RecordTable,
        ledger: &ReceiptLedger,
        inventory: &Inventory,
        links: &LinkTable,
        cache: &AliasSet,
    ) {
        self.rotate_sets(context);
        self.unreplicated = AliasSet::new();
        self.undelivered = AliasSet::new();
        self.destinations.clear();
        if !self.is_relaying(context) {
            return;
        }
        let horizon_ms = RELAY_CYCLES * context.cycle_ms();
        let contacts: Vec<_> = iter_coming_contacts(context, context.id(), Role::Station, horizon_ms).collect();
        let unsettled = cache.difference(&collect_retired(context, ledger, inventory, cache));
        for station in context.fleet().iter_role(Role::Station) {
            let contact = contacts.iter().find(|contact| contact.get_peer(context.id()) == station);
            let link = links.get(station);
            let delay_ms = link.map(|_| 0).or(contact.map(|contact| (contact.start_at - context.now).max(0)));
            let mut held = ledger.collect_receipted(|author| author == station);
            let free_bytes = get_station_free_bytes(context, records, station);
            let mut oversized = AliasSet::new();
            if free_bytes < inventory.capacity_bytes() {
                let items =
                    inventory.iter_items(cache).filter(|item| get_allocated_bytes(item.size_bytes) > free_bytes);
                oversized.extend(items.map(|item| item.alias));
            }
            let is_on_way = contacts.is_empty() || delay_ms.is_some();
            let missing = if is_on_way { &mut self.undelivered } else { &mut self.unreplicated };
            missing.insert_all(&unsettled.difference(&held).difference(&oversized));
            if let Some(link) = link {
                held.insert_all(link.holdings());
            }
            let delay_ms = delay_ms.or(is_on_way.then_some(context.cycle_ms()));
            self.destinations.push(Destination { station, delay_ms, held, oversized, free_bytes });
        }
        self.destinations.sort_by_key(|destination| destination.delay_ms.unwrap_or(i64::MAX));
        let delivered = unsettled.difference(&self.undelivered);
        self.relayed.iter_mut().for_each(|relayed| relayed.remove_all(&delivered));
    }

    /// Returns `None` if no station needed the payload of `entry` at the last review.
    pub fn rank_entry(&self, scale: RankScale, entry: &OfferEntry, sender: Option<NodeId>) -> Option<RelayRank> {
        // The sender holds the payload, even if its receipt has not arrived.
        let mut others = self.iter_lacking(entry.alias()).filter(|destination| {
            Some(destination.station) != sender && get_allocated_bytes(entry.size_bytes) <= destination.free_bytes
        });
        scale.rank_offered(others.next()?.delay_ms, entry)
    }

    /// Returns whether some stations lacked the payload of `entry` at the last review, and none of them can take it.
    pub fn is_undeliverable(&self, entry: &OfferEntry, sender: Option<NodeId>) -> bool {
        let others = self.iter_lacking(entry.alias()).filter(|destination| Some(destination.station) != sender);
        let free_bytes = others.map(|destination| destination.free_bytes).max();
        free_bytes.is_some_and(|free_bytes| get_allocated_bytes(entry.size_bytes) > free_bytes)
    }

    /// Returns the time until this satellite meets a station that lacked `alias` at the last review.
    pub fn find_delay_ms(&self, alias: Alias) -> Option<i64> {
        self.iter_lacking(alias).next()?.delay_ms
    }

    /// Orders the needed copies of `ranked` for an upload. `has_loss`: a station has lost data, and others may have too, so
    /// the copies that at most [`MAX_SCARCE_HOLDER_COUNT`] stations hold go last.
    pub fn rank_for_upload(&self, context: &Context, ranked: &mut [Victim], has_loss: bool) {
        let start = ranked.iter().take_while(|victim| victim.relay_rank.is_none()).count();
        let end = start + ranked[start..].iter().take_while(|victim| victim.relay_rank.is_some()).count();
        let needed = &mut ranked[start..end];
        if needed.len() < MIN_BATCHED_COUNT {
            sort_by_excess(context, needed, |victim| (victim.captured_at, victim.size_bytes));
        }
        if has_loss {
            let count_holders = |alias| self.destinations.iter().filter(|it| it.held.contains(alias)).count();
            needed.sort_by_cached_key(|victim| count_holders(victim.alias) <= MAX_SCARCE_HOLDER_COUNT);
        }
    }

    fn iter_lacking(&self, alias: Alias) -> impl Iterator<Item = &Destination> {
        self.destinations.iter().filter(move |it| !it.held.contains(alias) && !it.oversized.contains(alias))
    }

    pub fn get_tier(&self, alias: Alias) -> Tier {
        if self.relayed.iter().any(|set| set.contains(alias)) {
            return Tier::Relayed;
        }
        match (self.staged.iter().any(|set| set.contains(alias)), self.undelivered.contains(alias)) {
            (true, true) => Tier::StagedAndUndelivered,
            (false, true) => Tier::Undelivered,
            _ if self.unreplicated.contains(alias) => Tier::Unreplicated,
            (true, false) => Tier::Staged,
            (false, false) => Tier::Unreserved,
        }
    }
}
