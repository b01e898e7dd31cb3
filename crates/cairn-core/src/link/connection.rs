//! One open link: its parts, its timers, and the actions that they cause.
//!
//! Every method that gives the link something to send marks it for [`Link::flush`], which builds offers last. A batch of
//! events thus causes one offer, not one each.

use std::collections::BTreeSet;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Hello, Message, Offer, OfferEntry, ProtocolError};
use cairn_model::transfer::TransferClass;

use super::budget::LinkBudget;
use super::exchange::RecordExchange;
use super::outbox::Outbox;
use super::queue::SendQueue;
use super::receiver::Receiver;
use crate::contacts::get_link_bytes;
use crate::context::Context;
use crate::driver::{Action, Transfer};
use crate::timer::{Timer, has_elapsed};

/// A grant keeps other transfers of its item away for this long, so a stalled sender cannot block the item.
pub const GRANT_EXCLUSION_MS: i64 = 180_000;
/// On a link that outlasts a pass, a robot repeats its demand and reviews its leases this often.
pub const LONG_LINK_PERIOD_MS: i64 = 600_000;
/// Declined transfers are offered again this often.
const DEFERRED_RETRY_MS: i64 = 8000;
/// An outdated plan of a link that has carried nothing is redone this soon, well within the 20 seconds promised.
const IDLE_REPLAN_MS: i64 = 5000;
/// The least time between two plans of a busy link, unless its planner sets another.
const BUSY_REPLAN_MS: i64 = 240_000;
/// The least time between two comparisons of holdings, when something has failed since the last one.
const REPAIR_DELAY_MS: i64 = 10_000;
/// Each direction of a half-duplex link keeps at least the first share, for its control messages.
const MIN_AIR_TIME_SHARE: f64 = 0.02;
const MAX_AIR_TIME_SHARE: f64 = 0.98;
const MAX_BULK_BYTES: usize = 256 << 20;
const MAX_STREAM_COUNT: usize = 1 << 18;

/// What the peer has stated or shown on this link. The fields are independent of each other.
#[derive(Default)]
pub struct PeerState {
    pub hello: Hello,
    /// What the peer is known to hold or has been sent. Not kept between stations.
    pub holdings: AliasSet,
    /// The free space that a satellite stated, less what it has been sent since.
    pub free_bytes: u64,
    /// The streams whose receipts a satellite needs.
    pub custody_streams: BTreeSet<StreamId>,
    /// The stations to which a station has links.
    pub neighbors: Vec<NodeId>,
}

pub struct Link {
    peer: NodeId,
    peer_role: Role,
    /// Whether both ends are stations.
    is_backbone: bool,
    opened_at: Timestamp,
    peer_state: PeerState,
    budget: LinkBudget,
    queue: SendQueue,
    receiver: Receiver,
    exchange: RecordExchange,
    outbox: Outbox,
    pending_acknowledgements: Vec<OfferEntry>,
    needs_flush: bool,
    /// Whether the driver waits for `TransfersReady`.
    is_driver_waiting: bool,
    /// When the driver polled the first transfer.
    first_sent_at: Option<Timestamp>,
    /// The last transfer polled, until the peer acknowledges it.
    unacknowledged: Option<Alias>,
    uses_tail_range: bool,
    /// The share of a half-duplex link that a robot peer has left to this node.
    assigned_share: f64,
    /// Since when the first payload has been waiting for that share.
    first_offer_at: Option<Timestamp>,
    /// When deliveries or staging were last ranked for this link, and when an input of that ranking first changed.
    planned_at: Option<Timestamp>,
    plan_outdated_at: Option<Timestamp>,
    /// How long the present plan stays while the link is busy.
    plan_period_ms: i64,
    /// The link has proved faster since the last plan, which will soon run out.
    is_plan_undersized: bool,
    needs_reconciliation: bool,
    reconciliation_timer: Timer,
    retry_timer: Timer,
    grant_timer: Timer,
}

impl Link {
    pub fn new(context: &Context, peer: NodeId, peer_role: Role) -> Self {
        let now = context.now;
        Self {
            peer,
            peer_role,
            is_backbone: context.role == Role::Station && peer_role == Role::Station,
            opened_at: now,
            peer_state: PeerState::default(),
            budget: LinkBudget::new(&context.config, peer, now),
            queue: SendQueue::default(),
            receiver: Receiver::default(),
            exchange: RecordExchange::default(),
            outbox: Outbox::new(now),
            pending_acknowledgements: Vec::new(),
            needs_flush: true,
            is_driver_waiting: true,
            first_sent_at: None,
            unacknowledged: None,
            uses_tail_range: context.tuning().use_tail_ranges && context.role == Role::Robot,
            assigned_share: 0.5,
            first_offer_at: None,
            planned_at: None,
            plan_outdated_at: None,
            plan_period_ms: BUSY_REPLAN_MS,
            is_plan_undersized: false,
            needs_reconciliation: false,
            reconciliation_timer: Timer::started_at(now),
            retry_timer: Timer::started_at(now),
            grant_timer: Timer::started_at(now),
        }
    }

    pub fn peer(&self) -> NodeId {
        self.peer
    }

    pub fn peer_role(&self) -> Role {
        self.peer_role
    }

    pub fn is_backbone(&self) -> bool {
        self.is_backbone
    }

    pub fn opened_at(&self) -> Timestamp {
        self.opened_at
    }

    pub fn has_sent_payload(&self) -> bool {
        self.first_sent_at.is_some()
    }

    pub fn first_sent_at(&self) -> Option<Timestamp> {
        self.first_sent_at
    }

    pub fn budget(&self) -> &LinkBudget {
        &self.budget
    }

    pub fn peer_state(&self) -> &PeerState {
        &self.peer_state
    }

    pub fn peer_state_mut(&mut self) -> &mut PeerState {
        &mut self.peer_state
    }

    pub fn queue(&self) -> &SendQueue {
        &self.queue
    }

    /// The caller calls [`Self::request_flush`] if its change can cause an offer.
    pub fn queue_mut(&mut self) -> &mut SendQueue {
        &mut self.queue
    }

    pub fn receiver(&self) -> &Receiver {
        &self.receiver
    }

    pub fn receiver_mut(&mut self) -> &mut Receiver {
        &mut self.receiver
    }

    pub fn exchange(&self) -> &RecordExchange {
        &self.exchange
    }

    pub fn exchange_mut(&mut self) -> &mut RecordExchange {
        &mut self.exchange
    }

    pub fn request_flush(&mut self) {
        self.needs_flush = true;
    }

    /// Sends a message on which payload transfers wait.
    pub fn send_urgent(&mut self, message: Message) {
        self.outbox.push_urgent(message.into_bytes());
        self.needs_flush = true;
    }

    /// Sends an encoded message that payloads may overtake.
    pub fn send_bulk(&mut self, message: Bytes) {
        self.outbox.push_bulk(message);
        self.needs_flush = true;
    }

    /// Tells a robot that the range in `entry` is durable here.
    pub fn send_acknowledgement(&mut self, entry: OfferEntry) {
        self.pending_acknowledgements.push(entry);
        self.needs_flush = true;
    }

    pub fn record_acknowledgement(&mut self, alias: Alias) {
        self.unacknowledged.take_if(|unacknowledged| *unacknowledged == alias);
    }

    /// Returns whether the peer has yet to acknowledge the last transfer.
    pub fn awaits_acknowledgement(&self) -> bool {
        self.unacknowledged.is_some()
    }

    pub fn enqueue_transfer(&mut self, transfer: Transfer) {
        self.queue.push(transfer);
        self.needs_flush = true;
    }

    /// Queues `transfer` as ranges of about `range_bytes`.
    pub fn enqueue_ranges(&mut self, transfer: &Transfer, range_bytes: u64) {
        self.queue.push_split(transfer, range_bytes);
        self.needs_flush = true;
    }

    /// Appends the next granted transfers for which `is_needed` holds, until their sizes reach `credit_bytes`.
    /// `unsent_bytes` is what the driver has polled and not yet put on the wire.
    pub fn poll_transfers(
        &mut self,
        now: Timestamp,
        credit_bytes: u64,
        unsent_bytes: u64,
        is_needed: impl Fn(&Transfer) -> bool,
        transfers: &mut Vec<Transfer>,
    ) {
        let remaining_bytes = self.budget.get_remaining_bytes(now).saturating_sub(unsent_bytes);
        let mut link_bytes = 0;
        let mut payload_bytes = 0;
        while payload_bytes < credit_bytes
            && let Some(transfer) = self.queue.pop_granted(now, remaining_bytes - link_bytes, &is_needed)
        {
            link_bytes += get_link_bytes(transfer.range.end - transfer.range.start);
            payload_bytes += transfer.range.len() as u64;
            self.unacknowledged = Some(transfer.item.alias);
            transfers.push(transfer);
        }
        if self.budget.raise_rate(now, unsent_bytes, link_bytes) {
            self.invalidate_plan(now);
            self.is_plan_undersized = true;
        }
        self.budget.record_poll(now, unsent_bytes, link_bytes, self.queue.has_grants());
        self.peer_state.free_bytes = self.peer_state.free_bytes.saturating_sub(link_bytes);
        self.first_sent_at = self.first_sent_at.or((link_bytes > 0).then_some(now));
        self.is_driver_waiting |= link_bytes == 0;
        self.needs_flush = true;
    }

    /// Withdraws a payload that this node has lost. A transfer counts as sent before its read fails, so the peer may
    /// not have it after all.
    pub fn forget_payload(&mut self, alias: Alias) {
        self.queue.cancel_grant(alias);
        self.peer_state.holdings.remove(alias);
        self.first_sent_at = None;
        self.needs_reconciliation = true;
        self.needs_flush = true;
    }

    /// Returns what the peer holds, or will get ahead of a new plan.
    pub fn collect_expected_holdings(&self) -> AliasSet {
        let mut aliases = self.peer_state.holdings.clone();
        aliases.extend(self.queue.iter_ahead(TransferClass::Delivery).map(|transfer| transfer.item.alias));
        aliases
    }

    pub fn invalidate_plan(&mut self, now: Timestamp) {
        self.plan_outdated_at.get_or_insert(now);
    }

    pub fn has_plan(&self) -> bool {
        self.planned_at.is_some()
    }

    /// Sets how long the present plan stays while the link is busy.
    pub fn set_plan_period(&mut self, period_ms: i64) {
        self.plan_period_ms = period_ms;
    }

    /// Returns whether the link has a plan that is outdated, and old enough to replace.
    pub fn is_plan_due(&self, context: &Context) -> bool {
        let period_ms = match self.has_sent_payload() {
            _ if self.is_plan_undersized => 0,
            false => IDLE_REPLAN_MS,
            true => self.plan_period_ms,
        };
        self.plan_outdated_at.is_some() && self.planned_at.is_some_and(|time| has_elapsed(context.now, time, period_ms))
    }

    /// Drops the unoffered deliveries of the last plan. Returns [`Transfer::eligible_at`] for those of the next.
    pub fn begin_plan(&mut self, now: Timestamp) -> Option<Timestamp> {
        let outdated_at = self.plan_outdated_at.take().unwrap_or(now);
        self.plan_period_ms = BUSY_REPLAN_MS;
        self.is_plan_undersized = false;
        // The remaining ranges of a split item stay, because the new plan counts the item as sent.
        self.queue.remove_unoffered(|transfer| transfer.class == TransferClass::Delivery && transfer.is_whole());
        self.needs_flush = true;
        self.planned_at.replace(now).map(|_| outdated_at)
    }

    /// Makes the two ends compare their holdings soon.
    pub fn request_reconciliation(&mut self) {
        self.needs_reconciliation = true;
    }

    /// Notes that the peer has just started a comparison of holdings.
    pub fn postpone_reconciliation(&mut self, now: Timestamp) {
        self.reconciliation_timer = Timer::started_at(now);
    }

    /// Returns whether the two ends should compare their holdings now.
    pub fn poll_reconciliation(&mut self, context: &Context) -> bool {
        let period_ms = if self.needs_reconciliation { REPAIR_DELAY_MS } else { context.cycle_ms() / 2 };
        let is_due = self.reconciliation_timer.poll(context.now, period_ms);
        self.needs_reconciliation &= !is_due;
        is_due
    }

    /// Sets this direction's share of a half-duplex link, and returns the action that tells the driver.
    pub fn set_air_time_share(&mut self, now: Timestamp, share: f64) -> Option<Action> {
        if !self.budget.is_half_duplex() {
            return None;
        }
        let share = share.clamp(MIN_AIR_TIME_SHARE, MAX_AIR_TIME_SHARE);
        self.budget.set_air_time_share(share);
        self.queue.retry_overflow(now);
        Some(Action::SetAirTimeShare { peer: self.peer, share })
    }

    /// Notes the share of a half-duplex link that the robot at its other end leaves to this node.
    pub fn assign_share(&mut self, share: f64) {
        self.assigned_share = share.clamp(MIN_AIR_TIME_SHARE, MAX_AIR_TIME_SHARE);
    }

    /// Uses the assigned share. On a link far below its published rate, that share may not carry an offer within 20 s,
    /// so a first payload that has waited takes half.
    pub fn apply_assigned_share(&mut self, now: Timestamp) -> Option<Action> {
        let is_waiting = !self.has_sent_payload()
            && (self.queue.has_class(TransferClass::Delivery) || self.queue.has_class(TransferClass::Spare));
        self.first_offer_at = is_waiting.then(|| self.first_offer_at.unwrap_or(now));
        let min_share = if self.first_offer_at.is_some_and(|time| time != now) { 0.5 } else { 0.0 };
        let share = self.assigned_share.max(min_share);
        if share == self.budget.air_time_share() { None } else { self.set_air_time_share(now, share) }
    }

    /// Fails if the peer's messages have made a queue or table of this link exceed its limit.
    pub fn check_limits(&self) -> Result<(), ProtocolError> {
        ProtocolError::check_limit("unsent_bulk_bytes", self.outbox.bulk_bytes(), MAX_BULK_BYTES)?;
        self.exchange.check_limits()?;
        ProtocolError::check_limit(
            "inventory_stream_count",
            self.peer_state.holdings.count_streams(),
            MAX_STREAM_COUNT,
        )?;
        ProtocolError::check_limit("custody_stream_count", self.peer_state.custody_streams.len(), MAX_STREAM_COUNT)
    }

    pub fn handle_tick(&mut self, context: &Context) {
        if self.budget.is_outdated(&context.config, self.peer, context.now) {
            self.reset_budget(context);
        }
        if let Some(aliases) = self.receiver.poll_unstored(context.now) {
            self.send_urgent(Message::Unstored(aliases.to_encoded()));
        }
        if self.retry_timer.poll(context.now, DEFERRED_RETRY_MS) {
            self.queue.retry_deferred(context.now);
        }
        if self.grant_timer.poll(context.now, GRANT_EXCLUSION_MS / 3) {
            self.queue.return_stale_grants();
        }
        self.needs_flush |= self.outbox.bulk_bytes() > 0 || self.queue.get_waiting_bytes() > 0;
    }

    /// Reads the link's rate and end from the contact plan again.
    pub fn reset_budget(&mut self, context: &Context) {
        let previous = std::mem::replace(&mut self.budget, LinkBudget::new(&context.config, self.peer, context.now));
        if previous.is_half_duplex() && self.budget.is_half_duplex() {
            self.budget.set_air_time_share(previous.air_time_share());
        }
        self.queue.retry_overflow(context.now);
        self.invalidate_plan(context.now);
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
        if !self.needs_flush {
            return 0;
        }
        if !self.pending_acknowledgements.is_empty() {
            let entries = std::mem::take(&mut self.pending_acknowledgements);
            self.send_urgent(Message::Acknowledge(Offer { entries, top_score: 0.0 }));
        }
        let peer = self.peer;
        let mut sent_bytes = 0;
        let mut send_message = |bytes: Bytes, is_bulk| {
            sent_bytes += bytes.len() as u64;
            actions.push(Action::Send { peer, bytes, is_bulk });
        };
        if let Some(cancelled) = self.queue.take_cancelled() {
            send_message(Message::Cancel(cancelled.to_encoded()).into_bytes(), false);
        }
        while let Some(offer) = self.build_offer(now) {
            send_message(Message::Offer(offer).into_bytes(), false);
        }
        self.outbox.drain_urgent().for_each(|bytes| send_message(bytes, false));
        let window_bytes = self.budget.get_limits(now).window_bytes;
        self.outbox.drain_bulk(now, self.budget.get_rate(), window_bytes).for_each(|bytes| send_message(bytes, true));
        if self.is_driver_waiting && self.queue.can_send(now) {
            self.is_driver_waiting = false;
            actions.push(Action::TransfersReady { peer });
        }
        self.needs_flush = false;
        sent_bytes
    }
}
