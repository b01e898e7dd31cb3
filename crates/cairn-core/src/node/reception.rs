//! Granting space to puts and offers, and taking in what the store has made durable.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, SEQUENCE_LIMIT, StreamId};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::{ByteRange, Item};
use cairn_model::message::{GrantedRange, Message, OfferEntry, Reply, Verdict};
use cairn_model::storage::{StorageClass, get_footprint_bytes};
use cairn_model::transfer::TransferClass;
use rustc_hash::FxHashMap;

use super::Node;
use crate::config::Defect;
use crate::driver::{Action, RequestError, RequestId};
use crate::holdings::list_missing_ranges;
use crate::session::{GRANT_EXCLUSION_MS, Session};
use crate::timer::has_elapsed;

const RACE_DELAY_MS: i64 = 3000;
const WRITE_DURATION_MS: i64 = 2000;
const GRANT_TIMEOUT_MS: i64 = 3_600_000;

#[derive(Default)]
pub struct Reception {
    /// Puts that wait for an eviction to become durable.
    pending_puts: VecDeque<(RequestId, u32)>,
    /// The peers whose offers may be waiting for that too.
    waiting_peers: BTreeSet<NodeId>,
    next_alias: Option<Alias>,
    pub is_full: bool,
    /// To whom and when each custody transfer that has not yet arrived was granted.
    custody_grants: FxHashMap<Alias, (NodeId, Timestamp)>,
}

impl Reception {
    /// Returns whether a transfer in flight may put a cached payload in custody.
    pub fn expects_custody(&self, alias: Alias, now: Timestamp) -> bool {
        self.custody_grants
            .get(&alias)
            .is_some_and(|(_, granted_at)| !has_elapsed(now, *granted_at, GRANT_EXCLUSION_MS))
    }
}

impl Node {
    pub(super) fn request_put(&mut self, request: RequestId, size_bytes: u32) {
        if self.require_robot(request) {
            self.reception.pending_puts.push_back((request, size_bytes));
            self.answer_puts();
        }
    }

    /// Answers what waited for space.
    pub(super) fn resume_admissions(&mut self) {
        self.answer_puts();
        let waiting: BTreeSet<_> =
            self.iter_waiting_sessions().map(|session| (!self.has_custody_offer(session), session.peer)).collect();
        for (_, peer) in waiting {
            self.with_session(peer, Self::answer_offers);
        }
    }

    fn iter_waiting_sessions(&self) -> impl Iterator<Item = &Session> {
        self.reception.waiting_peers.iter().filter_map(|peer| self.sessions.get(peer))
    }

    fn has_custody_offer(&self, session: &Session) -> bool {
        let mut first_entries = session.pending_offers.iter().filter_map(|offer| offer.entries.first());
        first_entries.any(|entry| entry.get_class().get_storage_class(self.role) == StorageClass::Custody)
    }

    fn answer_puts(&mut self) {
        while let Some(&(request, size_bytes)) = self.reception.pending_puts.front() {
            let needed_bytes = get_footprint_bytes(size_bytes);
            if self.make_space_for_put(needed_bytes) {
                return;
            }
            self.reception.pending_puts.pop_front();
            self.reception.is_full = needed_bytes > self.holdings.get_free_bytes();
            if self.reception.is_full {
                let error = RequestError::StorageFull {
                    size_bytes,
                    custody_bytes: self.holdings.backlog.footprint_bytes,
                    capacity_bytes: self.holdings.capacity_bytes,
                    incomplete_bytes: self.holdings.sum_put_reservations(),
                };
                self.fail_request(request, error);
                continue;
            }
            let alias = match self.reception.next_alias.filter(|alias| alias.sequence < SEQUENCE_LIMIT) {
                Some(alias) => alias,
                None => Alias { stream: StreamId::new(self.config.id, self.generate_nonce()), sequence: 0 },
            };
            self.reception.next_alias = Some(Alias { sequence: alias.sequence + 1, ..alias });
            self.holdings.reserve(alias, size_bytes, None, self.now);
            self.actions.push(Action::PutAdmitted { request, alias });
            self.restore_put_headroom();
        }
    }

    /// Returns whether the put must wait for deletions.
    fn make_space_for_put(&mut self, needed_bytes: u64) -> bool {
        let evict_cache = |node: &mut Self| node.make_space(needed_bytes, needed_bytes, TransferClass::Archive);
        evict_cache(self)
            || (needed_bytes > self.holdings.get_free_bytes()
                && self.cancel_downloads(needed_bytes)
                && evict_cache(self))
    }

    pub(super) fn answer_offers(&mut self, session: &mut Session) {
        self.reception.waiting_peers.insert(session.peer);
        // Cache must not take the space that an eviction is freeing for custody.
        let is_custody_waiting = || {
            !self.reception.pending_puts.is_empty()
                || self.iter_waiting_sessions().any(|other| self.has_custody_offer(other))
        };
        if !self.has_custody_offer(session) && is_custody_waiting() {
            return;
        }
        while let Some(offer) = session.pending_offers.pop_front() {
            if offer.entries.iter().any(|entry| self.is_rejected(entry.alias())) {
                self.update_rejections();
            }
            if self.make_space_for_offer(session, &offer.entries) {
                return session.pending_offers.push_front(offer);
            }
            // A link's first grants are exempt: they are the peer's best items, and must start within 20 s.
            let is_throttled = self.role == Role::Station
                && session.peer_role != Role::Station
                && session.has_granted
                && self.is_backbone_congested();
            let mut reply = Reply::default();
            for (index, entry) in (0..).zip(&offer.entries) {
                let verdict = self.judge_offer(session, index, entry, is_throttled, &mut reply.ranges);
                if verdict == Verdict::NoSpace {
                    self.counters.refused_offer_count += 1;
                    reply.free_bytes = if is_throttled { 0 } else { self.compute_size_limit(session, entry) };
                }
                reply.verdicts.push(verdict.into());
            }
            if (self.role, session.peer_role) == (Role::Satellite, Role::Station) {
                self.carrier.record_relay_scores(&offer);
            }
            session.send_urgent(Message::Reply(reply));
        }
        self.reception.waiting_peers.remove(&session.peer);
    }

    /// Returns the class that decides what `entry` may displace, or `None` if it displaces nothing.
    fn get_eviction_class(&self, entry: &OfferEntry) -> Option<TransferClass> {
        match entry.get_class() {
            class if class.get_storage_class(self.role) == StorageClass::Custody => Some(TransferClass::Archive),
            TransferClass::Spare => (self.role != Role::Robot).then_some(TransferClass::Spare),
            TransferClass::Replication if entry.is_whole() => Some(TransferClass::Replication),
            _ => Some(TransferClass::Delivery),
        }
    }

    /// Returns the size below which a payload may still be granted after the refusal of `entry`, evictions included.
    fn compute_size_limit(&self, session: &Session, entry: &OfferEntry) -> u64 {
        let limit_bytes = self.get_eviction_class(entry).map_or(self.get_surplus_bytes(), |class| {
            self.holdings.get_free_bytes() + self.eviction.get_evictable_bytes(class, self.now).unwrap_or(0)
        });
        limit_bytes.saturating_sub(self.get_put_reserve_bytes(session)).min(entry.size_bytes.into())
    }

    /// Returns whether the offer must wait for deletions.
    fn make_space_for_offer(&mut self, session: &Session, entries: &[OfferEntry]) -> bool {
        let reserve_bytes = self.get_put_reserve_bytes(session);
        if entries.iter().map(|entry| get_footprint_bytes(entry.size_bytes)).sum::<u64>() + reserve_bytes
            <= self.holdings.get_free_bytes()
        {
            return false;
        }
        let mut new_entries: Vec<_> = entries
            .iter()
            .filter(|entry| !self.holdings.held.contains(entry.alias()) && !self.is_rejected(entry.alias()))
            .filter(|entry| !session.discarded.contains(entry.alias()))
            .collect();
        new_entries.dedup_by_key(|entry| entry.alias());
        let Some(class) = new_entries.iter().filter_map(|entry| self.get_eviction_class(entry)).min() else {
            return false;
        };
        new_entries.retain(|entry| self.get_eviction_class(entry) == Some(class));
        let sizes = new_entries.iter().map(|entry| self.holdings.get_needed_bytes(entry.alias(), entry.size_bytes));
        self.make_space(sizes.clone().sum::<u64>() + reserve_bytes, sizes.min().unwrap_or(0) + reserve_bytes, class)
    }

    fn judge_offer(
        &mut self,
        session: &mut Session,
        index: u32,
        entry: &OfferEntry,
        is_throttled: bool,
        ranges: &mut Vec<GrantedRange>,
    ) -> Verdict {
        let (peer, alias) = (session.peer, entry.alias());
        let is_custody = entry.get_class().get_storage_class(self.role) == StorageClass::Custody;
        // Cache on its way to a station is protected however its bytes get here: now, earlier, or as a delivery.
        let is_spare_range = !is_custody && !entry.is_whole() && alias.stream.source() == peer;
        if self.role == Role::Satellite && (is_spare_range || entry.get_class() == TransferClass::Replication) {
            self.eviction.protect(alias, TransferClass::Replication, self.now, self.config.fleet.cycle_ms);
        }
        if self.role == Role::Satellite && self.get_eviction_class(entry) == Some(TransferClass::Replication) {
            self.eviction.relay_offered_at = Some(self.now);
        }
        let missing =
            self.holdings.partials.get(&alias).map(|partial| list_missing_ranges(&entry.range(), &partial.chunks));
        if self.holdings.held.contains(alias) || missing.as_ref().is_some_and(Vec::is_empty) {
            // Another satellite keeps its own custody. Taking it back would pass a range in a circle for ever.
            if is_custody && (self.role, session.peer_role) != (Role::Satellite, Role::Satellite) {
                self.take_custody(alias);
            }
            return Verdict::Held;
        }
        if self.is_rejected(alias) || session.discarded.contains(alias) {
            // Only this verdict ends the sender's retries. From a robot it starts no lease.
            return Verdict::Held;
        }
        let is_in_progress = self.holdings.get_reservation(alias).is_some_and(|reservation| {
            (reservation.sender != Some(peer) || entry.is_whole())
                && !has_elapsed(self.now, reservation.granted_at, GRANT_EXCLUSION_MS)
        });
        // A link that would otherwise carry nothing races the other one, which may be far slower.
        let is_racing = is_in_progress
            && !session.has_granted
            && has_elapsed(self.now, *session.first_busy_at.get_or_insert(self.now), RACE_DELAY_MS);
        // At the end of a pass only the short last ranges fit, and each would take the space of its whole item.
        let is_stray_range = entry.range().start > 0
            && self.get_eviction_class(entry).is_none()
            && self.holdings.get_needed_bytes(alias, entry.size_bytes) > 0;
        if (is_in_progress && !is_racing) || is_stray_range || self.holdings.deleting.contains_key(&alias) {
            return Verdict::Busy;
        }
        let needed_bytes = self.holdings.get_needed_bytes(alias, entry.size_bytes);
        let is_full = needed_bytes > self.holdings.get_free_bytes().saturating_sub(self.get_put_reserve_bytes(session))
            || (self.get_eviction_class(entry).is_none() && needed_bytes > self.get_surplus_bytes());
        if is_custody {
            self.reception.is_full = is_full;
        }
        if is_full || is_throttled {
            return Verdict::NoSpace;
        }
        if self.role == Role::Satellite && !is_custody {
            self.eviction.protect(alias, entry.get_class(), self.now, self.config.fleet.cycle_ms);
        }
        if self.role == Role::Station && self.config.defect == Some(Defect::SignBeforeSync) {
            self.publish_receipt(alias.stream, &[alias.sequence].into());
        }
        if self.role == Role::Satellite && is_custody {
            self.reception.custody_grants.insert(alias, (peer, self.now));
        }
        if self.relay.is_active() && entry.get_class() != TransferClass::Archive {
            self.relay.relayed.insert(alias);
        }
        session.has_granted = true;
        let Some(missing) = missing else {
            self.holdings.reserve(alias, entry.size_bytes, Some(peer), self.now);
            return Verdict::Granted;
        };
        for range in missing {
            self.holdings.reserve(alias, entry.size_bytes, Some(peer), self.now);
            ranges.push(GrantedRange { index, start: range.start, end: range.end });
        }
        Verdict::GrantedInPart
    }

    pub(super) fn handle_stored(
        &mut self,
        item: &Arc<Item>,
        range: &ByteRange,
        is_complete: bool,
        class: StorageClass,
        sender: Option<NodeId>,
    ) {
        let alias = item.alias;
        if self.holdings.deleting.contains_key(&alias) {
            // The write raced with an eviction. It goes unacknowledged, and a second deletion settles the outcome.
            return self.persistence.delete_again(alias);
        }
        if sender.is_some() {
            self.counters.payload_bytes_received += range.len() as u64;
        }
        if let Some(session) = sender.and_then(|sender| self.sessions.get_mut(&sender)) {
            session.has_received_payload = true;
            if session.peer_role == Role::Robot && self.role != Role::Robot {
                let range = if is_complete { &(0..item.size_bytes) } else { range };
                session.pending_acknowledgements.push(OfferEntry::new(
                    alias,
                    item.size_bytes,
                    range,
                    TransferClass::Archive,
                ));
                session.needs_flush = true;
            }
            if is_complete && (self.role != Role::Station || session.peer_role != Role::Station) {
                session.peer_holdings.insert(alias);
                session.relay.received.extend(self.relay.is_active().then_some(alias));
            }
        }
        let is_new = is_complete && self.holdings.insert_whole(item);
        let is_whole = is_complete || self.holdings.held.contains(alias);
        if !is_whole {
            self.holdings.insert_chunks(item, get_chunk_indexes(range).collect(), self.now);
        }
        if self.role == Role::Station && is_whole {
            // A station's `custody` lists only partial payloads.
            self.holdings.set_class(alias, StorageClass::Cache);
        } else if class == StorageClass::Custody {
            self.holdings.set_class(alias, class);
            self.reception.custody_grants.remove(&alias);
        }
        self.eviction.invalidate_exhaustion(class);
        if is_new {
            // The sender of a last range may lack the others, and then cannot pass the item on.
            let has_sent_all = self.role != Role::Station || *range == (0..item.size_bytes);
            self.add_item(item, sender.filter(|_| has_sent_all));
        }
        self.evict_excess();
    }

    fn add_item(&mut self, item: &Arc<Item>, sender: Option<NodeId>) {
        if self.role != Role::Station {
            self.holdings.insert_item(item.clone());
        }
        self.index.insert(item, &self.config.fleet);
        match self.role {
            Role::Robot if sender.is_none() => self.add_capture(item),
            Role::Robot => self.review_delivery(item.alias),
            Role::Satellite => self.add_carried_item(item, sender),
            Role::Station => {
                self.flood_order.insert(&self.config, item);
                self.receipts.add_item(item.alias);
                self.forward_to_stations(item, sender);
            }
        }
        if self.config.tuning.use_replanning {
            self.add_arrival(item, sender);
        }
    }

    pub(super) fn handle_store_failure(&mut self, alias: Alias, sender: Option<NodeId>) {
        if self.holdings.get_reservation(alias).is_some_and(|reservation| reservation.sender == sender) {
            self.holdings.cancel_reservation(alias);
        }
        if let Some(session) = sender.and_then(|sender| self.sessions.get_mut(&sender)) {
            session.needs_reconciliation = true;
        }
    }

    pub(super) fn cancel_link_reservations(&mut self, peer: NodeId) {
        self.holdings.cancel_reservations(|_, reservation| reservation.sender == Some(peer));
        // Only the writes of what has already arrived remain in flight.
        for (_, granted_at) in self.reception.custody_grants.values_mut().filter(|(sender, _)| *sender == peer) {
            *granted_at = self.now - GRANT_EXCLUSION_MS + WRITE_DURATION_MS;
        }
    }

    pub(super) fn cancel_stale_reservations(&mut self) {
        self.reception
            .custody_grants
            .retain(|_, (_, granted_at)| !has_elapsed(self.now, *granted_at, GRANT_EXCLUSION_MS));
        self.holdings.cancel_reservations(|_, reservation| {
            reservation.sender.is_some() && has_elapsed(self.now, reservation.granted_at, GRANT_TIMEOUT_MS)
        });
    }
}
