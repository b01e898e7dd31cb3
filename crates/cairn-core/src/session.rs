//! The state of one open link. Nothing in it outlives the link.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{Hello, Message, Offer, OfferEntry, ProtocolError};
use cairn_model::record::RecordKey;
use cairn_model::record_body::Demand;
use cairn_model::transfer::TransferClass;
use rustc_hash::FxHashMap;

use crate::config::{Defect, NodeConfig};
use crate::driver::Action;
use crate::link_budget::LinkBudget;
use crate::node::RelayLink;
use crate::planner::demand::RobotDemand;
use crate::send_queue::{MAX_OFFER_ENTRY_COUNT, MAX_OUTSTANDING_OFFER_COUNT, SendQueue};
use crate::timer::Timer;

/// Summaries and records take at most this share of a link, so that payloads flow beside them.
const BULK_SHARE: f64 = 0.5;
const DEFERRED_RETRY_MS: i64 = 8000;
/// A grant keeps other transfers of its item away for this long, so a stalled sender cannot block the item.
pub const GRANT_EXCLUSION_MS: i64 = 180_000;
const MAX_BULK_BYTES: usize = 256 << 20;
const MAX_ANNOUNCED_COUNT: usize = 1 << 22;
const MAX_STREAM_COUNT: usize = 1 << 18;

pub struct Session {
    pub peer: NodeId,
    pub peer_role: Role,
    pub opened_at: Timestamp,
    pub budget: LinkBudget,
    pub queue: SendQueue,
    pub hello: Hello,
    /// Whether [`Self::flush`] may have something to do.
    pub needs_flush: bool,
    /// Whether the driver waits for `TransfersReady`.
    pub is_driver_waiting: bool,
    pub has_sent_payload: bool,
    pub has_received_payload: bool,
    /// The last transfer polled, until the peer acknowledges it.
    pub unacknowledged: Option<Alias>,
    /// The top score of the peer's latest offer.
    pub offered_score: f32,
    pub first_download_at: Option<Timestamp>,
    /// The share of a half-duplex link that a robot peer has left to this node.
    pub assigned_share: f64,
    /// Since when the first payload has been waiting for that share.
    pub first_offer_at: Option<Timestamp>,

    /// The peer's offers that wait for an eviction to become durable.
    pub pending_offers: VecDeque<Offer>,
    pub pending_acknowledgements: Vec<OfferEntry>,
    pub has_granted: bool,
    /// When the peer first offered an item that another transfer was bringing.
    pub first_busy_at: Option<Timestamp>,

    /// What the peer is known to hold or has been sent. Not kept between stations.
    pub peer_holdings: AliasSet,
    pub relay: RelayLink,
    /// Whether the last plan found a running station that only satellites reach.
    pub is_relaying: bool,
    /// The free space that a satellite peer stated, less what it has been sent since.
    pub peer_free_bytes: u64,
    pub inventory_sent_at: Timestamp,
    /// What was queued at the first of the many answers to that inventory, and what they have added.
    pub queued_at_inventory: Option<AliasSet>,
    /// Whether a satellite peer reaches a station no later than this satellite does.
    pub is_nearer_ground: bool,
    pub peer_custody_streams: BTreeSet<StreamId>,
    /// The stations to which a station peer has links.
    pub peer_neighbors: Vec<NodeId>,
    /// Aliases to send whose items must first be read from the index.
    pub unloaded: AliasSet,
    /// The members of `unloaded` that go in the spare class.
    pub unloaded_spare: AliasSet,

    /// A robot peer's latest demand, and when it arrived.
    pub demand: Option<(Demand, Timestamp)>,
    pub forecast: RobotDemand,
    /// Items in the tiles of `forecast` that are newer than the plan, and when the first of them arrived.
    pub arrivals: Option<(Timestamp, Vec<Arc<Item>>)>,
    /// When an input of the plan first changed after it was made.
    pub plan_outdated_at: Option<Timestamp>,
    pub planned_at: Option<Timestamp>,
    /// The lease that collects this link's acknowledgements.
    pub lease_id: Option<u64>,

    /// The record versions that either side has announced or sent. Not kept between stations.
    pub known_versions: FxHashMap<RecordKey, u64>,
    pub announced_generation: u64,
    pub announcement_timer: Timer,
    /// The receipts and incarnations that this station has requested in order to compare state.
    pub awaited_records: BTreeSet<RecordKey>,
    pub has_announcement: bool,
    pub reconciliation_timer: Timer,
    pub needs_reconciliation: bool,
    /// The aliases of every [`Action::DiscardTransfers`] since the link opened.
    pub discarded: AliasSet,

    uses_tail_range: bool,
    urgent_messages: Vec<Bytes>,
    bulk_messages: VecDeque<Bytes>,
    bulk_bytes: usize,
    bulk_credit_bytes: f64,
    bulk_credited_at: Timestamp,
    retry_timer: Timer,
    grant_timer: Timer,
}

impl Session {
    pub fn new(config: &NodeConfig, peer: NodeId, peer_role: Role, now: Timestamp) -> Self {
        let mut queue = SendQueue::default();
        queue.is_reversed = config.defect == Some(Defect::ReverseSendOrder);
        Self {
            peer,
            peer_role,
            opened_at: now,
            budget: LinkBudget::new(config, peer, now),
            queue,
            hello: Hello::default(),
            needs_flush: true,
            is_driver_waiting: true,
            has_sent_payload: false,
            has_received_payload: false,
            unacknowledged: None,
            offered_score: 0.0,
            first_download_at: None,
            assigned_share: 0.5,
            first_offer_at: None,
            pending_offers: VecDeque::new(),
            pending_acknowledgements: Vec::new(),
            has_granted: false,
            first_busy_at: None,
            peer_holdings: AliasSet::new(),
            relay: RelayLink::default(),
            is_relaying: false,
            peer_free_bytes: 0,
            inventory_sent_at: now,
            queued_at_inventory: None,
            is_nearer_ground: false,
            peer_custody_streams: BTreeSet::new(),
            peer_neighbors: Vec::new(),
            unloaded: AliasSet::new(),
            unloaded_spare: AliasSet::new(),
            demand: None,
            forecast: RobotDemand::default(),
            arrivals: None,
            plan_outdated_at: None,
            planned_at: None,
            lease_id: None,
            known_versions: FxHashMap::default(),
            announced_generation: u64::MAX,
            announcement_timer: Timer::default(),
            awaited_records: BTreeSet::new(),
            has_announcement: false,
            reconciliation_timer: Timer::started_at(now),
            needs_reconciliation: false,
            discarded: AliasSet::new(),
            uses_tail_range: config.tuning.use_tail_ranges && config.fleet.get_role(config.id) == Some(Role::Robot),
            urgent_messages: Vec::new(),
            bulk_messages: VecDeque::new(),
            bulk_bytes: 0,
            bulk_credit_bytes: 0.0,
            bulk_credited_at: now - 200,
            retry_timer: Timer::started_at(now),
            grant_timer: Timer::started_at(now),
        }
    }

    /// Sends a message on which payload transfers wait.
    pub fn send_urgent(&mut self, message: Message) {
        self.urgent_messages.push(message.into_bytes());
        self.needs_flush = true;
    }

    /// Sends an encoded message within [`BULK_SHARE`], in order with other bulk messages.
    pub fn send_bulk(&mut self, message: Bytes) {
        self.bulk_bytes += message.len();
        self.bulk_messages.push_back(message);
        self.needs_flush = true;
    }

    /// Fails if the peer's messages have made a queue or table of this link exceed its limit.
    pub fn check_limits(&self) -> Result<(), ProtocolError> {
        let sizes = [
            ("unanswered_offer_count", self.pending_offers.len(), MAX_OUTSTANDING_OFFER_COUNT),
            (
                "offer_entry_count",
                self.pending_offers.back().map_or(0, |offer| offer.entries.len()),
                MAX_OFFER_ENTRY_COUNT,
            ),
            ("unsent_bulk_bytes", self.bulk_bytes, MAX_BULK_BYTES),
            ("announced_record_count", self.known_versions.len().max(self.awaited_records.len()), MAX_ANNOUNCED_COUNT),
            ("inventory_stream_count", self.peer_holdings.count_streams(), MAX_STREAM_COUNT),
            ("custody_stream_count", self.peer_custody_streams.len(), MAX_STREAM_COUNT),
        ];
        let excess = sizes.into_iter().find(|(_, value, limit)| value > limit);
        excess.map_or(Ok(()), |(name, value, limit)| Err(ProtocolError::LimitExceeded { name, value, limit }))
    }

    /// Makes the next tick announce records, whether or not any has changed.
    pub fn request_announcement(&mut self) {
        (self.announced_generation, self.announcement_timer) = (u64::MAX, Timer::default());
    }

    /// Returns what the peer holds, or will get ahead of a new plan.
    pub fn collect_expected_holdings(&self) -> AliasSet {
        let mut aliases = self.peer_holdings.clone();
        aliases.extend(self.queue.iter_ahead(TransferClass::Delivery).map(|transfer| transfer.item.alias));
        aliases
    }

    pub fn invalidate_plan(&mut self, now: Timestamp) {
        self.plan_outdated_at.get_or_insert(now);
    }

    pub fn handle_tick(&mut self, config: &NodeConfig, now: Timestamp) {
        if self.budget.is_outdated(config, self.peer, now) {
            self.reset_budget(config, now);
        }
        if self.retry_timer.poll(now, DEFERRED_RETRY_MS) {
            self.queue.retry_deferred(now);
        }
        if self.grant_timer.poll(now, GRANT_EXCLUSION_MS / 3) {
            self.queue.return_stale_grants();
        }
        self.needs_flush |= !self.bulk_messages.is_empty() || self.queue.get_waiting_bytes() > 0;
    }

    pub fn reset_budget(&mut self, config: &NodeConfig, now: Timestamp) {
        let previous = std::mem::replace(&mut self.budget, LinkBudget::new(config, self.peer, now));
        if previous.is_half_duplex && self.budget.is_half_duplex {
            self.budget.set_air_time_share(previous.air_time_share);
        }
        self.queue.retry_overflow(now);
        self.invalidate_plan(now);
    }

    fn build_offer(&mut self, now: Timestamp) -> Option<Offer> {
        let limits = self.budget.get_limits(now);
        let offer = self.queue.build_offer(limits);
        if offer.is_some() || !self.uses_tail_range {
            return offer;
        }
        self.queue.push_tail_range(now, self.budget.get_unused_bytes(now));
        self.queue.build_offer(limits)
    }

    /// Appends this link's pending actions, and returns the control bytes among them.
    pub fn flush(&mut self, now: Timestamp, actions: &mut Vec<Action>) -> u64 {
        if !self.pending_acknowledgements.is_empty() {
            let entries = std::mem::take(&mut self.pending_acknowledgements);
            self.send_urgent(Message::Acknowledge(Offer { entries, top_score: 0.0 }));
        }
        let (peer, mut sent_bytes) = (self.peer, 0);
        let mut send_message = |bytes: Bytes, is_bulk| {
            sent_bytes += bytes.len() as u64;
            actions.push(Action::Send { peer, bytes, is_bulk });
        };
        if !self.queue.cancelled.is_empty() {
            send_message(Message::Cancel(std::mem::take(&mut self.queue.cancelled).to_encoded()).into_bytes(), false);
        }
        while let Some(offer) = self.build_offer(now) {
            send_message(Message::Offer(offer).into_bytes(), false);
        }
        self.urgent_messages.drain(..).for_each(|bytes| send_message(bytes, false));

        let bulk_rate = self.budget.get_rate() * BULK_SHARE;
        let earned_bytes = (now - self.bulk_credited_at).max(0) as f64 * bulk_rate;
        let max_credit_bytes = self.budget.get_limits(now).window_bytes as f64 * BULK_SHARE;
        (self.bulk_credit_bytes, self.bulk_credited_at) =
            ((self.bulk_credit_bytes + earned_bytes).min(max_credit_bytes), now);
        // A message longer than the credit limit waits for a full credit, and so does not delay the first payload.
        while let Some(bytes) =
            self.bulk_messages.pop_front_if(|bytes| self.bulk_credit_bytes >= max_credit_bytes.min(bytes.len() as f64))
        {
            self.bulk_bytes -= bytes.len();
            self.bulk_credit_bytes -= bytes.len() as f64;
            send_message(bytes, true);
        }
        if self.is_driver_waiting && self.queue.can_send(now) {
            self.is_driver_waiting = false;
            actions.push(Action::TransfersReady { peer });
        }
        self.needs_flush = false;
        sent_bytes
    }
}
