//! A satellite's part in archiving: carrying uploads to the stations, and renewing its leases meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{Hello, Inventory, Message, Offer};
use cairn_model::plan::Contact;
use cairn_model::record::RecordKind;
use cairn_model::record_body::LeaseRenewal;
use cairn_model::transfer::TransferClass;
use prost::Message as _;
use rustc_hash::FxHashMap;

use super::Node;
use super::leases::MAX_LEASE_CYCLES;
use super::persistence::EntryKey;
use crate::driver::Transfer;
use crate::holdings::list_byte_ranges;
use crate::planner::score::compute_archive_score;
use crate::record_table::get_robot_subjects;
use crate::session::Session;
use crate::timer::has_elapsed;

const INVENTORY_PART_BYTES: usize = 8192;
/// After a crash in mid-pass, up to this many delivered items are offered again, which delays the first payload.
const DELIVERY_BATCH_COUNT: u64 = 128;

#[derive(Default)]
pub struct Carrier {
    /// What the satellite carries towards the stations and has not yet handed to one.
    pub undelivered: AliasSet,
    delivered_count: u64,
    /// The start of the previous contact with a station, and `undelivered` then.
    previous_backlog: Option<(Timestamp, AliasSet)>,
    /// The score of the offer in which a station loaded each item for others. A full downlink takes the highest first.
    relay_scores: FxHashMap<Alias, f32>,
}

impl Carrier {
    pub fn record_relay_scores(&mut self, offer: &Offer) {
        let relayed = offer.entries.iter().filter(|entry| entry.get_class() == TransferClass::Replication);
        self.relay_scores.extend(relayed.map(|entry| (entry.alias(), offer.top_score)));
    }
}

impl Node {
    /// Returns the contacts of `node` with peers of `role` that have not ended and start within `horizon_ms`.
    pub(super) fn iter_coming_contacts(
        &self,
        node: NodeId,
        role: Role,
        horizon_ms: i64,
    ) -> impl Iterator<Item = &Contact> {
        let contacts = self.config.plan.iter_contacts(node, self.now, self.now.saturating_add(horizon_ms));
        contacts.filter(move |contact| self.config.fleet.get_role(contact.get_peer(node)) == Some(role))
    }

    fn build_hello(&self) -> Hello {
        let to_delay_s =
            |time: Timestamp| ((time - self.now).clamp(0, MAX_LEASE_CYCLES * self.get_cycle_ms()) / 1000) as u32;
        let contacts: Vec<_> = self.iter_coming_contacts(self.config.id, Role::Station, i64::MAX).take(2).collect();
        // Without terrestrial links, the receipts of later uploads can overtake those of earlier ones by cycles.
        let margin_ms = if self.is_relaying() { 2 * self.get_cycle_ms() } else { 0 };
        Hello {
            station_delay_s: contacts.first().map(|contact| to_delay_s(contact.start_at)),
            lease_s: to_delay_s(
                contacts.last().map_or(self.now + self.get_cycle_ms(), |contact| contact.start_at) + margin_ms,
            ),
            is_relaying: self.is_relaying(),
        }
    }

    pub(super) fn start_satellite_pass(&mut self, session: &mut Session) {
        if session.peer_role == Role::Station {
            self.carrier.relay_scores.retain(|alias, _| self.holdings.held.contains(*alias));
            self.enqueue_backlog(session);
            self.publish_lease_renewals();
        } else {
            session.send_urgent(Message::Hello(self.build_hello()));
        }
        self.send_inventory(session);
    }

    pub(super) fn refresh_satellite_pass(&mut self, session: &mut Session) {
        if session.peer_role == Role::Station
            && super::replication::poll_reconciliation(session, &self.config, self.now)
        {
            session.peer_holdings = AliasSet::new();
            self.send_inventory(session);
        }
    }

    pub(super) fn receive_hello(&mut self, session: &mut Session, hello: Hello) {
        session.hello = hello;
        if self.role == Role::Robot {
            self.plan_spare_copies(session);
        }
        if self.role == Role::Satellite && session.peer_role == Role::Satellite {
            let get_delay_s = |hello: Hello| hello.station_delay_s.unwrap_or(u32::MAX);
            if !session.is_nearer_ground && get_delay_s(hello) <= get_delay_s(self.build_hello()) {
                session.is_nearer_ground = true;
                self.enqueue_backlog(session);
            }
        }
    }

    fn send_inventory(&self, session: &mut Session) {
        if session.peer_role == Role::Robot {
            return;
        }
        (session.inventory_sent_at, session.queued_at_inventory) = (self.now, None);
        let free_bytes = self.holdings.get_free_bytes();
        let mut custody_streams = self.holdings.custody.iter_streams().map(|(stream, _)| stream.0).collect();
        let mut streams = self.holdings.held.to_encoded().streams.into_iter();
        loop {
            let (mut aliases, mut part_bytes) = (EncodedAliasSet::default(), 0);
            while part_bytes < INVENTORY_PART_BYTES
                && let Some(stream) = streams.next()
            {
                part_bytes += stream.encoded_len();
                aliases.streams.push(stream);
            }
            let (is_last, custody_streams) = (streams.len() == 0, std::mem::take(&mut custody_streams));
            session.send_bulk(
                Message::Inventory(Inventory { aliases, bucket: 0, is_last, custody_streams, free_bytes }).into_bytes(),
            );
            if is_last {
                return;
            }
        }
    }

    /// Queues what no station has had, without waiting for any summary.
    fn enqueue_backlog(&self, session: &mut Session) {
        for item in self.holdings.iter_items(&self.carrier.undelivered) {
            session.queue.push(self.create_ground_transfer(item, None));
        }
        self.enqueue_partials(session, TransferClass::Archive, None);
    }

    /// Queues what a station says that it lacks. Stations recover everything, so this includes cache.
    pub(super) fn enqueue_missing(&self, session: &mut Session, missing: &AliasSet) {
        let eligible_at = Some(session.inventory_sent_at).filter(|time| *time != session.opened_at);
        let queued = session.queued_at_inventory.get_or_insert_with(|| session.queue.collect_aliases());
        let unqueued = missing.difference(queued).difference(&session.peer_holdings);
        queued.insert_all(&unqueued);
        for item in self.holdings.iter_items(&unqueued) {
            session.queue.push(self.create_ground_transfer(item, eligible_at));
        }
    }

    /// Queues the ranges held of items that travel in ranges.
    pub(super) fn enqueue_partials(&self, session: &mut Session, class: TransferClass, eligible_at: Option<Timestamp>) {
        let partials = &self.holdings.partials;
        let queued = if partials.is_empty() { AliasSet::new() } else { session.queue.collect_aliases() };
        for partial in partials.values().filter(|partial| !queued.contains(partial.item.alias)) {
            let class = match session.peer_role {
                _ if self.role == Role::Station || self.holdings.custody.contains(partial.item.alias) => class,
                Role::Station => TransferClass::Replication,
                _ => continue,
            };
            let score = compute_archive_score(&self.config, &partial.item, None, self.now);
            for range in list_byte_ranges(&partial.chunks, partial.item.size_bytes) {
                session
                    .queue
                    .push(Transfer { range, ..self.create_transfer(&partial.item, class, score, eligible_at) });
            }
        }
    }

    /// Notes that a station holds, or is being sent, `alias`.
    pub(super) fn record_delivery(&mut self, alias: Alias) {
        if self.carrier.undelivered.remove(alias) {
            self.carrier.delivered_count += 1;
            if self.carrier.delivered_count.is_multiple_of(DELIVERY_BATCH_COUNT) {
                self.persistence.write_entry(EntryKey::Delivered);
            }
        }
    }

    /// Notes that a station holds the range of `transfer`. No receipt covers an incomplete payload, and its other ranges
    /// may never come, so it becomes cache once stations hold all of it that is here.
    pub(super) fn confirm_range(&mut self, transfer: &Transfer) {
        let alias = transfer.item.alias;
        if let Some(partial) = self.holdings.partials.get(&alias).filter(|_| self.holdings.custody.contains(alias)) {
            let confirmed = self.leases.handed_chunks.entry(alias).or_default();
            confirmed.insert_range(get_chunk_indexes(&transfer.range));
            if partial.chunks.is_subset(confirmed) {
                self.release_custody(&AliasSet::from_iter([alias]));
            }
        }
    }

    fn create_ground_transfer(&self, item: &Arc<Item>, eligible_at: Option<Timestamp>) -> Transfer {
        let class = if self.holdings.custody.contains(item.alias) {
            TransferClass::Archive
        } else {
            TransferClass::Replication
        };
        let relay_score = self.carrier.relay_scores.get(&item.alias).copied().unwrap_or(0.0);
        self.create_transfer(
            item,
            class,
            compute_archive_score(&self.config, item, None, self.now).max(relay_score),
            eligible_at,
        )
    }

    pub(super) fn add_carried_item(&mut self, item: &Arc<Item>, sender: Option<NodeId>) {
        let is_custody = self.holdings.custody.contains(item.alias);
        if is_custody
            && self.records.get_evidence(item.alias.stream, &self.config.fleet).saved.contains(item.alias.sequence)
        {
            self.review_custody(item.alias.stream);
        }
        if is_custody || sender == Some(item.alias.stream.source()) {
            self.carrier.undelivered.insert(item.alias);
        }
        self.forward_to_ground(item);
    }

    /// Offers `item` on the open links that lead to a station which may lack it.
    pub(super) fn forward_to_ground(&mut self, item: &Arc<Item>) {
        let (transfer, is_undelivered) =
            (self.create_ground_transfer(item, Some(self.now)), self.carrier.undelivered.contains(item.alias));
        for session in self.sessions.select_mut(|_, role| role != Role::Robot) {
            let leads_to_ground = session.peer_role == Role::Station || (session.is_nearer_ground && is_undelivered);
            if leads_to_ground && !session.peer_holdings.contains(item.alias) {
                session.queue.push(transfer.clone());
                session.needs_flush = true;
            }
        }
    }

    /// Renews the leases of what a contact with a station should already have delivered.
    fn publish_lease_renewals(&mut self) {
        let undelivered = &self.carrier.undelivered;
        let overdue = match self.carrier.previous_backlog.replace((self.now, undelivered.clone())) {
            Some((time, backlog)) if !has_elapsed(self.now, time, 2 * self.get_cycle_ms()) => {
                backlog.intersection(undelivered)
            }
            _ => undelivered.clone(),
        };
        let mut by_robot: BTreeMap<NodeId, AliasSet> = BTreeMap::new();
        for (stream, sequences) in overdue.intersection(&self.holdings.custody).iter_streams() {
            by_robot.entry(stream.source()).or_default().insert_stream(stream, sequences.clone());
        }
        let lease_s = self.build_hello().lease_s;
        for (robot, aliases) in by_robot {
            let renewal = LeaseRenewal { aliases: aliases.to_encoded(), lease_s };
            self.publish_record(RecordKind::LEASE, *get_robot_subjects(robot).start(), &renewal.encode_to_vec());
        }
    }
}
