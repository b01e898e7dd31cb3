//! The life of a link: what each pair of roles does when it opens, on each message, periodically, and at its end.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{Message, OfferEntry, ProtocolError, Verdict};
use cairn_model::record::Record;
use cairn_model::transfer::TransferClass;

use super::Node;
use super::persistence::EntryKey;
use crate::driver::{Action, Transfer};
use crate::send_queue::get_link_bytes;
use crate::session::Session;
use crate::timer::{Timer, has_elapsed};

/// An outdated plan of a link that has carried nothing is redone this soon, well within the 20 seconds promised.
const IDLE_REPLAN_MS: i64 = 5000;

impl Node {
    pub(super) fn open_link(&mut self, peer: NodeId) {
        self.close_link(peer);
        let Some(peer_role) = self.config.fleet.get_role(peer).filter(|_| peer != self.config.id) else {
            return self.reject_link(peer, format!("node index {} is not an active peer in the manifest", peer.0));
        };
        self.last_contact_at = Some(self.now);
        self.publish_health();
        self.sessions.insert(Box::new(Session::new(&self.config, peer, peer_role, self.now)));
        self.with_session(peer, |node, session| {
            match node.role {
                Role::Robot => node.start_robot_pass(session),
                Role::Satellite => node.start_satellite_pass(session),
                Role::Station if peer_role == Role::Station => return node.send_digest(session, false),
                Role::Station => {}
            }
            node.announce_records(session);
        });
        if self.is_backbone(peer_role) {
            self.broadcast_neighbors();
        }
    }

    pub(super) fn close_link(&mut self, peer: NodeId) {
        let Some(session) = self.sessions.remove(&peer) else { return };
        self.last_contact_at = Some(self.now);
        self.cancel_link_reservations(peer);
        self.remove_subscriptions(&session);
        if (self.role, session.peer_role) == (Role::Station, Role::Satellite) {
            self.publish_relay_booking(&session);
        }
        match (self.role, session.peer_role) {
            (Role::Robot, Role::Satellite | Role::Station) => self.finish_uploads(&session),
            (Role::Satellite, Role::Robot) => self.publish_delivery(&session),
            (Role::Satellite, Role::Station) => self.persistence.write_entry(EntryKey::Delivered),
            (Role::Station, Role::Station) => {
                self.broadcast_neighbors();
                // What the lost peer was sending must now come from the others.
                self.sessions.values_mut().for_each(|other| other.needs_reconciliation = true);
            }
            (Role::Station, _) if !self.holdings.partials.is_empty() => self.for_each_session(|node, other| {
                if other.peer_role == Role::Station {
                    node.enqueue_partials(other, TransferClass::Archive, Some(node.now));
                }
            }),
            _ => {}
        }
    }

    pub(super) fn reject_link(&mut self, peer: NodeId, reason: String) {
        self.close_link(peer);
        self.actions.push(Action::CloseLink { peer, reason });
    }

    /// Returns whether a link to a peer of this role joins two stations.
    pub(super) fn is_backbone(&self, peer_role: Role) -> bool {
        self.role == Role::Station && peer_role == Role::Station
    }

    /// Does a link's periodic work.
    pub(super) fn refresh_link(&mut self, session: &mut Session) {
        if self.is_backbone(session.peer_role) {
            return self.send_digest(session, true);
        }
        self.announce_records(session);
        match self.role {
            Role::Robot => self.refresh_robot_pass(session),
            Role::Satellite => self.refresh_satellite_pass(session),
            Role::Station => {}
        }
        self.deliver_arrivals(session);
        self.relay_through_robots(session);
        if self.role != Role::Robot && session.budget.is_half_duplex {
            self.apply_assigned_share(session);
        }
        let period_ms = if session.has_sent_payload {
            i64::from(self.config.tuning.staging_replan_s) * 1000
        } else {
            IDLE_REPLAN_MS
        };
        let is_due = session.planned_at.is_some_and(|time| has_elapsed(self.now, time, period_ms));
        if (is_due && session.plan_outdated_at.is_some()) || session.relay.needs_plan() {
            self.plan_link(session);
        }
    }

    /// Ranks what goes to a robot, or onto a satellite for others.
    pub(super) fn plan_link(&mut self, session: &mut Session) {
        let eligible_at = session.planned_at.map(|_| session.plan_outdated_at.unwrap_or(self.now));
        (session.planned_at, session.plan_outdated_at) = (Some(self.now), None);
        // The remaining ranges of a split item stay, because the new plan counts the item as sent.
        let is_whole = |transfer: &Transfer| transfer.range == (0..transfer.item.size_bytes);
        session.queue.remove_unoffered(|transfer| transfer.class == TransferClass::Delivery && is_whole(transfer));
        match session.peer_role {
            Role::Robot => self.plan_delivery(session, eligible_at),
            Role::Satellite => self.plan_staging(session, eligible_at),
            Role::Station => {}
        }
        if session.is_relaying {
            // Queued as a delivery, an item would not be queued in the higher class that its deadline needs.
            session.queue.remove_unoffered(|transfer| {
                transfer.class == TransferClass::Delivery && session.relay.find_urgency(transfer.item.alias).is_some()
            });
        }
        if (self.role, session.peer_role) == (Role::Satellite, Role::Satellite) {
            self.plan_crosslink_relay(session, eligible_at);
        }
    }

    pub(super) fn handle_message(&mut self, peer: NodeId, bytes: Bytes) {
        let result = Message::parse(bytes).and_then(|message| match message {
            // A record may go on to other links, or cause one that returns on this link, so no session is detached.
            Some(Message::Record(bytes)) => {
                Record::parse(bytes).map(|record| self.receive_record(peer, record)).map_err(Into::into)
            }
            Some(message) => {
                self.with_session(peer, |node, session| node.dispatch_message(session, message)).unwrap_or(Ok(()))
            }
            None => Ok(()),
        });
        if let Err(error) = result {
            self.reject_link(peer, error.to_string());
        }
        self.check_comparison(peer);
    }

    fn dispatch_message(&mut self, session: &mut Session, message: Message) -> Result<(), ProtocolError> {
        let is_backbone = self.is_backbone(session.peer_role);
        match message {
            Message::Hello(hello) => self.receive_hello(session, hello),
            Message::Offer(offer) => {
                offer.entries.iter().try_for_each(OfferEntry::validate)?;
                session.offered_score = offer.top_score;
                session.pending_offers.push_back(offer);
                session.check_limits()?;
                self.answer_offers(session);
            }
            Message::Reply(reply) => {
                if session.is_relaying && reply.verdicts.contains(&Verdict::NoSpace.into()) {
                    // The receipts for what the satellite has just delivered let it evict that.
                    session.announcement_timer = Timer::default();
                }
                for transfer in session.queue.apply_reply(&reply)? {
                    self.record_peer_copy(session, &transfer);
                    self.record_handover(session, transfer.item.alias, &transfer.range);
                    if (self.role, session.peer_role) == (Role::Satellite, Role::Station) {
                        self.confirm_range(&transfer);
                    }
                }
            }
            Message::Acknowledge(acknowledged) => {
                for entry in acknowledged.entries {
                    entry.validate()?;
                    session.unacknowledged.take_if(|alias| *alias == entry.alias());
                    self.record_handover(session, entry.alias(), &entry.range());
                }
            }
            Message::Cancel(aliases) => {
                // Other ranges of a partial payload may be in flight, and its reservation keeps eviction away.
                let aliases = aliases.to_set()?.difference(&self.holdings.partials.keys().copied().collect());
                self.holdings.cancel_reservations(|alias, reservation| {
                    reservation.sender == Some(session.peer) && aliases.contains(alias)
                });
            }
            Message::Inventory(inventory) if is_backbone => self.receive_station_inventory(session, &inventory)?,
            Message::Inventory(inventory) if session.peer_role == Role::Satellite => {
                self.receive_satellite_inventory(session, &inventory)?
            }
            Message::Missing(aliases) if session.peer_role == Role::Station => {
                self.enqueue_missing(session, &aliases.to_set()?)
            }
            Message::Digest(digest) if is_backbone => self.receive_digest(session, &digest),
            Message::Neighbors(neighbors) if is_backbone => self.receive_neighbors(session, &neighbors),
            Message::Relaying(aliases) => session.relay.peer_copies = Some(aliases.to_set()?),
            Message::Announce(list) => self.request_records(session, &list),
            Message::Request(list) => self.send_requested_records(session, &list),
            Message::AirTime(share) if (0.0..=1.0).contains(&share) => {
                session.assigned_share = f64::from(share).clamp(0.02, 0.98);
                self.apply_assigned_share(session);
            }
            _ => {}
        }
        session.check_limits()
    }

    pub(super) fn set_air_time_share(&mut self, session: &mut Session, share: f64) {
        if session.budget.is_half_duplex {
            let share = share.clamp(0.02, 0.98);
            session.budget.set_air_time_share(share);
            session.queue.retry_overflow(self.now);
            self.actions.push(Action::SetAirTimeShare { peer: session.peer, share });
        }
    }

    /// Notes that the peer holds, or is being sent, the bytes of `transfer`.
    fn record_peer_copy(&mut self, session: &mut Session, transfer: &Transfer) {
        let is_last = transfer.range.end == transfer.item.size_bytes
            && (transfer.range.start == 0 || self.holdings.held.contains(transfer.item.alias));
        if !self.is_backbone(session.peer_role) && is_last {
            session.peer_holdings.insert(transfer.item.alias);
            if self.role == Role::Station && transfer.class == TransferClass::Replication {
                session.relay.carried.insert(transfer.item.alias);
            }
            if session.peer_role == Role::Station {
                self.record_delivery(transfer.item.alias);
            }
        }
    }

    /// Appends the next transfers to `peer` until their sizes reach `credit_bytes`; the last may exceed it.
    /// `unsent_bytes` is what the driver has polled for this link and not yet put on the wire.
    pub fn poll_transfers(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        credit_bytes: u64,
        unsent_bytes: u64,
        transfers: &mut Vec<Transfer>,
    ) {
        self.now = now;
        self.with_session(peer, |node, session| {
            let remaining_bytes = session.budget.get_remaining_bytes(now).saturating_sub(unsent_bytes);
            let (mut link_bytes, mut payload_bytes) = (0, 0);
            while payload_bytes < credit_bytes {
                let is_needed = |transfer: &Transfer| {
                    node.holdings.contains(transfer.item.alias) && !node.is_uploaded_elsewhere(transfer)
                };
                let Some(transfer) = session.queue.pop_granted(now, remaining_bytes - link_bytes, is_needed) else {
                    break;
                };
                link_bytes += get_link_bytes(transfer.range.end - transfer.range.start);
                payload_bytes += transfer.range.len() as u64;
                node.record_peer_copy(session, &transfer);
                session.unacknowledged = Some(transfer.item.alias);
                transfers.push(transfer);
            }
            session.budget.record_poll(now, unsent_bytes, link_bytes, session.queue.has_grants());
            session.peer_free_bytes = session.peer_free_bytes.saturating_sub(link_bytes);
            session.has_sent_payload |= link_bytes > 0;
            session.is_driver_waiting |= link_bytes == 0;
            node.counters.payload_bytes_sent += payload_bytes;
        });
    }

    /// Returns a transfer of the whole of `item`, ranked now.
    pub(super) fn create_transfer(
        &self,
        item: &Arc<Item>,
        class: TransferClass,
        score: f32,
        eligible_at: Option<Timestamp>,
    ) -> Transfer {
        Transfer { item: item.clone(), range: 0..item.size_bytes, class, score, ranked_at: self.now, eligible_at }
    }
}
