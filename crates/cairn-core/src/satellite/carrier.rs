//! A satellite's part in archiving: carrying uploads to the stations, and renewing its leases meanwhile.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{self, Hello, MAX_LEASE_CYCLES, Message};
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use crate::contacts::iter_coming_contacts;
use crate::context::Context;
use crate::durability::exposed_copies::advance_deadline;
use crate::forwarding::{create_archive_candidate, list_partials};
use crate::inventory::{Inventory, Partial};
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::relay_order::create_relay_candidate;
use crate::timer::{Timer, has_elapsed};

/// A station answers each part at once, so it need not wait for a long inventory.
const INVENTORY_PART_BYTES: usize = 8192;
/// The share of a half-duplex link for the direction that has payloads for stations.
const BACKLOG_AIR_TIME_SHARE: f64 = 0.9;
/// After a crash in mid-pass, up to this many delivered items are offered again, which delays the first payload.
const MIN_DELIVERY_BATCH_COUNT: u64 = 128;
/// Each write lists the whole custody, so a pass with a long backlog has larger batches, and about this many writes.
const MAX_DELIVERY_WRITE_COUNT: u64 = 64;
/// A link compares its queue with the custody this often, well within the 20 s of promise 4.
const REFRESH_PERIOD_MS: i64 = 2000;
/// Ranges wait this long for the rest of their payload, while that may still come.
const RANGE_FORWARDING_DELAY_MS: i64 = 10_000;

/// The last inventory sent on one link.
struct SentInventory {
    sent_at: Timestamp,
    /// What was queued at the first of the many answers to it, and what they have added.
    queued: Option<AliasSet>,
}

/// An open link to a station, or to a satellite that reaches one no later than this one does.
struct Route {
    /// By partial payload: how many of its chunks the link has queued.
    chunk_counts: BTreeMap<Alias, u64>,
    refresh_timer: Timer,
}

impl Route {
    fn record_ranges(&mut self, inventory: &Inventory, ranges: &[TransferCandidate]) {
        let aliases = ranges.iter().map(|range| range.item.alias);
        self.chunk_counts.extend(aliases.map(|alias| (alias, inventory.partials()[&alias].chunks.len())));
    }
}

#[derive(Default)]
pub struct Carrier {
    /// What the satellite carries towards the stations and has not yet sent to one.
    undelivered: AliasSet,
    /// What could not be read for a transfer. Its leases are not renewed, so that robots try another carrier.
    read_failures: AliasSet,
    delivered_count: u64,
    /// The size of `undelivered` at the start of the last contact with a station.
    backlog_count: u64,
    /// The start of the previous contact with a station, and `undelivered` then.
    previous_backlog: Option<(Timestamp, AliasSet)>,
    inventories: BTreeMap<NodeId, SentInventory>,
    routes: BTreeMap<NodeId, Route>,
}

/// Returns the onward contacts that a satellite states to robots and other satellites.
pub fn build_hello(context: &Context, is_relaying: bool) -> Hello {
    let to_delay_s =
        |time: Timestamp| ((time - context.now).clamp(0, MAX_LEASE_CYCLES * context.cycle_ms()) / 1000) as u32;
    let contacts: Vec<_> = iter_coming_contacts(context, context.id(), Role::Station, i64::MAX).take(2).collect();
    // Without terrestrial links, the receipts of later uploads can overtake those of earlier ones by cycles.
    let margin_ms = if is_relaying { 2 * context.cycle_ms() } else { 0 };
    Hello {
        station_delay_s: contacts.first().map(|contact| to_delay_s(contact.start_at)),
        lease_s: to_delay_s(
            contacts.last().map_or(context.now + context.cycle_ms(), |contact| contact.start_at) + margin_ms,
        ),
        ..Hello::default()
    }
}

/// Returns this satellite's share of a half-duplex `link` to a station, if it must change. What the station lacks goes
/// first, and then the station has the air time.
pub fn choose_air_time_share(context: &Context, link: &Link) -> Option<f64> {
    if link.peer_role() != Role::Station || !link.budget().is_half_duplex() {
        return None;
    }
    let has_backlog =
        [TransferClass::Archive, TransferClass::Replication].into_iter().any(|class| link.queue().has_class(class));
    let share = match has_backlog {
        _ if link.queue().is_reply_overdue(context.now) => 0.5,
        true => BACKLOG_AIR_TIME_SHARE,
        false => 1.0 - BACKLOG_AIR_TIME_SHARE,
    };
    Some(share).filter(|share| (share - link.budget().air_time_share()).abs() > 0.01)
}

impl Carrier {
    pub fn new(inventory: &Inventory) -> Self {
        Self { undelivered: inventory.custody().intersection(inventory.held()), ..Self::default() }
    }

    /// Returns whether `peer` is a linked station, or a linked satellite that reaches one no later than this one does.
    pub fn leads_to_station(&self, peer: NodeId) -> bool {
        self.routes.contains_key(&peer)
    }

    pub fn is_undelivered(&self, alias: Alias) -> bool {
        self.undelivered.contains(alias)
    }

    pub fn add_undelivered(&mut self, alias: Alias) {
        self.undelivered.insert(alias);
    }

    pub fn record_failed_read(&mut self, alias: Alias) {
        self.undelivered.insert(alias);
        self.read_failures.insert(alias);
    }

    /// Forgets payloads that were released, evicted or lost.
    pub fn remove_undelivered(&mut self, aliases: &AliasSet) {
        self.undelivered.remove_all(aliases);
        self.read_failures.remove_all(aliases);
    }

    /// Notes that a station holds, or is being sent, `alias`. Returns whether the entry should be written now.
    pub fn record_delivery(&mut self, alias: Alias) -> bool {
        let was_undelivered = self.undelivered.remove(alias);
        self.delivered_count += u64::from(was_undelivered);
        let batch_count = MIN_DELIVERY_BATCH_COUNT.max(self.backlog_count / MAX_DELIVERY_WRITE_COUNT);
        was_undelivered && self.delivered_count.is_multiple_of(batch_count)
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.inventories.remove(&peer);
        self.routes.remove(&peer);
    }

    /// Queues the backlog on a new link to a station, without waiting for any summary. Returns, by robot, the custody
    /// that the previous such contact should already have delivered, whose leases must be renewed.
    pub fn start_station_pass(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        link: &mut Link,
    ) -> BTreeMap<NodeId, AliasSet> {
        self.add_route(context, inventory, link);
        self.backlog_count = self.undelivered.len();
        let overdue = match self.previous_backlog.replace((context.now, self.undelivered.clone())) {
            Some((time, backlog)) if context.is_within_cycles(time, 2) => backlog.intersection(&self.undelivered),
            _ => self.undelivered.clone(),
        };
        let mut by_robot: BTreeMap<NodeId, AliasSet> = BTreeMap::new();
        for (stream, sequences) in
            overdue.intersection(inventory.custody()).difference(&self.read_failures).iter_streams()
        {
            by_robot.entry(stream.source()).or_default().insert_stream(stream, sequences.clone());
        }
        by_robot
    }

    /// Queues the backlog on `link`, which leads to a satellite, if its hello says that it reaches a station no later.
    /// Withdraws what has since reached a station, and all of it once this satellite is the earlier one.
    pub fn compare_hello(&mut self, context: &Context, inventory: &Inventory, link: &mut Link) {
        let get_delay_s = |hello: Hello| hello.station_delay_s.unwrap_or(u32::MAX);
        let is_earlier = get_delay_s(link.peer_state().hello) <= get_delay_s(build_hello(context, false));
        if !is_earlier {
            self.routes.remove(&link.peer());
        } else if !self.routes.contains_key(&link.peer()) {
            self.add_route(context, inventory, link);
        }
        link.scheduler_mut().withdraw(context.now, |transfer| {
            let is_forwarded = matches!(transfer.priority.class, TransferClass::Archive | TransferClass::Replication);
            is_forwarded && transfer.is_whole() && !(is_earlier && self.undelivered.contains(transfer.item.alias))
        });
    }

    /// Queues the custody that the link to `peer` has neither queued nor carried, whatever has caused that, if it leads to
    /// a station.
    pub fn refresh_link(&mut self, context: &Context, inventory: &Inventory, links: &mut LinkTable, peer: NodeId) {
        let Some(route) = self.routes.get_mut(&peer) else { return };
        let link = &links[peer];
        if !route.refresh_timer.poll(context.now, REFRESH_PERIOD_MS) {
            return;
        }
        let has_new_ranges = |partial: &Partial| {
            let alias = partial.item.alias;
            let may_grow = || links.get(alias.stream.source()).is_some() || inventory.get_reservation(alias).is_some();
            inventory.custody().contains(alias)
                && route.chunk_counts.get(&alias) != Some(&partial.chunks.len())
                && (has_elapsed(context.now, partial.written_at, RANGE_FORWARDING_DELAY_MS) || !may_grow())
        };
        let mut candidates = Vec::new();
        if inventory.partials().values().any(has_new_ranges) {
            candidates = list_partials(context, inventory, link, TransferClass::Archive);
            candidates.retain(|candidate| has_new_ranges(&inventory.partials()[&candidate.item.alias]));
            route.record_ranges(inventory, &candidates);
        }
        if link.queue().get_waiting_class_bytes(TransferClass::Archive) == 0 {
            let mut unsent = self.undelivered.intersection(inventory.custody()).difference(link.holdings());
            if !unsent.is_empty() {
                unsent.remove_all(&link.queue().collect_aliases());
            }
            // The peer would grant a range that is in flight to the same sender again.
            if let Some(alias) = link.queue().last_started().filter(|_| link.budget().drained_at() > context.now) {
                unsent.remove(alias);
            }
            candidates.extend(self.list_candidates(context, inventory, &unsent));
        }
        links[peer].scheduler_mut().submit(candidates, context.now, Some(context.now));
    }

    /// Makes `link` one that leads to a station, and queues the backlog on it.
    fn add_route(&mut self, context: &Context, inventory: &Inventory, link: &mut Link) {
        let mut route = Route { chunk_counts: BTreeMap::new(), refresh_timer: Timer::default() };
        let mut candidates = list_partials(context, inventory, link, TransferClass::Archive);
        route.record_ranges(inventory, &candidates);
        self.routes.insert(link.peer(), route);
        candidates.extend(self.list_candidates(context, inventory, &self.undelivered.difference(link.holdings())));
        let eligible_at = link.scheduler().has_plan().then_some(context.now);
        link.scheduler_mut().submit(candidates, context.now, eligible_at);
    }

    /// Lists everything held, in parts that payloads can overtake.
    pub fn send_inventory(&mut self, now: Timestamp, inventory: &Inventory, link: &mut Link) {
        self.inventories.insert(link.peer(), SentInventory { sent_at: now, queued: None });
        if let Some(route) = self.routes.get_mut(&link.peer()).filter(|_| now != link.opened_at()) {
            // The peer may have lost ranges, which no inventory lists.
            route.chunk_counts.clear();
        }
        let mut custody_streams = inventory.custody().iter_streams().map(|(stream, _)| stream.0).collect();
        let mut delivered = Some(self.collect_delivered(inventory))
            .filter(|delivered| link.peer_role() == Role::Station && !delivered.is_empty());
        let mut streams = inventory.held().to_encoded().streams.into_iter();
        loop {
            let mut part = message::Inventory {
                custody_streams: std::mem::take(&mut custody_streams),
                free_bytes: inventory.get_free_bytes(),
                delivered: delivered.take().map(|delivered| delivered.to_encoded()),
                ..Default::default()
            };
            let mut part_bytes = 0;
            while part_bytes < INVENTORY_PART_BYTES
                && let Some(stream) = streams.next()
            {
                part_bytes += stream.encoded_len();
                part.aliases.streams.push(stream);
            }
            part.is_last = streams.len() == 0;
            link.send_bulk(Message::Inventory(part).into_bytes());
            if streams.len() == 0 {
                return;
            }
        }
    }

    /// Queues what a station says that it lacks. Stations recover everything, so this includes cache, of which the
    /// members of `exposed` leave earlier.
    pub fn enqueue_missing(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        link: &mut Link,
        missing: &AliasSet,
        exposed: &AliasSet,
    ) {
        let Some(sent) = self.inventories.get_mut(&link.peer()) else { return };
        let eligible_at = Some(sent.sent_at).filter(|time| *time != link.opened_at());
        let queued = sent.queued.get_or_insert_with(|| link.queue().collect_aliases());
        let unqueued = missing.difference(queued).difference(link.holdings());
        queued.insert_all(&unqueued);
        let mut candidates = self.list_candidates(context, inventory, &unqueued);
        for TransferCandidate { item, priority, .. } in &mut candidates {
            if priority.class == TransferClass::Replication && exposed.contains(item.alias) {
                priority.deadline = advance_deadline(context, priority.deadline);
            }
        }
        link.scheduler_mut().submit(candidates, context.now, eligible_at);
    }

    /// Offers `item` on the open links that lead to a station which may lack it, except that to `excluded_peer`.
    pub fn forward_item(
        &self,
        context: &Context,
        inventory: &Inventory,
        links: &mut LinkTable,
        item: &Arc<Item>,
        excluded_peer: Option<NodeId>,
    ) {
        let candidate = LazyCell::new(|| self.create_candidate(context, inventory, item));
        let is_undelivered = self.undelivered.contains(item.alias);
        let leads_to_station = |peer, role| match role {
            Role::Robot => false,
            Role::Satellite => is_undelivered && self.routes.contains_key(&peer),
            Role::Station => true,
        };
        for link in links.select_mut(|peer, role| leads_to_station(peer, role) && Some(peer) != excluded_peer) {
            if !link.holdings().contains(item.alias) {
                link.scheduler_mut().submit([candidate.clone()], context.now, Some(context.now));
            }
        }
    }

    fn list_candidates(&self, context: &Context, inventory: &Inventory, aliases: &AliasSet) -> Vec<TransferCandidate> {
        inventory.iter_items(aliases).map(|item| self.create_candidate(context, inventory, item)).collect()
    }

    fn create_candidate(&self, context: &Context, inventory: &Inventory, item: &Arc<Item>) -> TransferCandidate {
        if inventory.custody().contains(item.alias) {
            create_archive_candidate(context, item, TransferClass::Archive)
        } else {
            create_relay_candidate(context, item, TransferClass::Replication)
        }
    }

    /// Returns the whole payloads in custody that have been sent to a station.
    fn collect_delivered(&self, inventory: &Inventory) -> AliasSet {
        inventory.custody().intersection(inventory.held()).difference(&self.undelivered)
    }

    pub fn encode_entry(&self, inventory: &Inventory) -> Vec<u8> {
        self.collect_delivered(inventory).to_encoded().encode_to_vec()
    }

    pub fn restore_entry(&mut self, value: &[u8]) {
        self.undelivered.remove_all(&EncodedAliasSet::decode(value).unwrap_or_default().to_set().unwrap_or_default());
    }
}
