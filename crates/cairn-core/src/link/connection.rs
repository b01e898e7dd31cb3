//! One open link: its sending side, its receiving side, its exchange of records, and what the peer has stated.

use std::collections::BTreeSet;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Hello, Message, Offer, OfferEntry, ProtocolError};
use cairn_model::transfer::TransferClass;

use super::budget::LinkBudget;
use super::exchange::RecordExchange;
use super::queue::SendQueue;
use super::receiver::Receiver;
use super::scheduler::LinkScheduler;
use crate::context::Context;
use crate::driver::Action;
use crate::timer::{Timer, has_elapsed};

/// On a link that outlasts a pass, a robot repeats its demand and reviews its leases this often.
pub const LONG_LINK_PERIOD_MS: i64 = 600_000;
/// The least time between two comparisons of holdings, when something has failed since the last one.
const REPAIR_DELAY_MS: i64 = 10_000;
/// With half of a slow link, the payload that an overdue reply grants has started within this time.
const SLOW_START_MS: i64 = 5000;
/// Bounds the memory of a set of aliases that a peer sends in parts. 4,000 robots that start 64 times have this many streams.
pub const MAX_STREAM_COUNT: usize = 1 << 18;

/// What the peer has stated or shown on this link. The fields are independent of each other.
#[derive(Default)]
pub struct PeerState {
    pub hello: Hello,
    /// Whether its last reading of the clock differed from this node's by more than the tolerance.
    pub has_other_time: bool,
    /// The streams whose receipts a satellite needs.
    pub custody_streams: BTreeSet<StreamId>,
    /// The stations to which a station has links.
    pub neighbors: Vec<NodeId>,
    /// Those of `neighbors` to which it sends a new item as promptly as to any.
    pub prompt_neighbors: Vec<NodeId>,
}

pub struct Link {
    peer: NodeId,
    peer_role: Role,
    /// Whether both ends are stations.
    is_backbone: bool,
    opened_at: Timestamp,
    peer_state: PeerState,
    scheduler: LinkScheduler,
    receiver: Receiver,
    exchange: RecordExchange,
    pending_acknowledgements: Vec<OfferEntry>,
    /// The encoded [`Message::Missing`]s and urgent announcements that the next flush sends.
    pending_missing: Vec<Bytes>,
    /// The last transfer polled, until the peer acknowledges it.
    unacknowledged: Option<Alias>,
    /// The share of a half-duplex link that a robot peer has left to this node.
    assigned_share: f64,
    /// When a reply was last overdue before the first payload.
    first_reply_overdue_at: Option<Timestamp>,
    needs_reconciliation: bool,
    reconciliation_timer: Timer,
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
            scheduler: LinkScheduler::new(context, peer),
            receiver: Receiver::default(),
            exchange: RecordExchange::default(),
            pending_acknowledgements: Vec::new(),
            pending_missing: Vec::new(),
            unacknowledged: None,
            assigned_share: 0.5,
            first_reply_overdue_at: None,
            needs_reconciliation: false,
            reconciliation_timer: Timer::started_at(now),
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

    pub fn scheduler(&self) -> &LinkScheduler {
        &self.scheduler
    }

    pub fn scheduler_mut(&mut self) -> &mut LinkScheduler {
        &mut self.scheduler
    }

    pub fn budget(&self) -> &LinkBudget {
        self.scheduler.budget()
    }

    pub fn queue(&self) -> &SendQueue {
        self.scheduler.queue()
    }

    pub fn holdings(&self) -> &AliasSet {
        self.scheduler.holdings()
    }

    pub fn peer_state(&self) -> &PeerState {
        &self.peer_state
    }

    pub fn peer_state_mut(&mut self) -> &mut PeerState {
        &mut self.peer_state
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

    /// Sends a message on which payload transfers wait.
    pub fn send_urgent(&mut self, message: Message) {
        match message {
            Message::Missing(_) | Message::Announce(_) => self.pending_missing.push(message.into_bytes()),
            _ => self.scheduler.send_message(message.into_bytes(), false),
        }
    }

    /// Sends an encoded message that payloads may overtake.
    pub fn send_bulk(&mut self, message: Bytes) {
        self.scheduler.send_message(message, true);
    }

    /// Tells a robot that the range in `entry` is durable here.
    pub fn send_acknowledgement(&mut self, entry: OfferEntry) {
        self.pending_acknowledgements.push(entry);
    }

    pub fn await_acknowledgement(&mut self, alias: Alias) {
        self.unacknowledged = Some(alias);
    }

    pub fn record_acknowledgement(&mut self, alias: Alias) {
        self.unacknowledged.take_if(|unacknowledged| *unacknowledged == alias);
        self.scheduler.record_stored(alias);
    }

    /// Returns whether the peer has yet to acknowledge the last transfer.
    pub fn awaits_acknowledgement(&self) -> bool {
        self.unacknowledged.is_some()
    }

    /// Returns what the peer holds, or will get ahead of a new plan.
    pub fn collect_expected_holdings(&self) -> AliasSet {
        let mut aliases = self.holdings().clone();
        aliases.extend(self.queue().iter_ahead(TransferClass::Delivery).map(|transfer| transfer.item.alias));
        aliases
    }

    pub fn invalidate_plan(&mut self, now: Timestamp) {
        self.scheduler.invalidate_plan(now);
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
        // The stations' first comparison precedes the records that report a loss, and the revival of what it includes.
        let is_new_backbone = self.is_backbone() && !has_elapsed(context.now, self.opened_at(), REPAIR_DELAY_MS);
        let repair_delay_ms = if is_new_backbone { 0 } else { REPAIR_DELAY_MS };
        let period_ms = if self.needs_reconciliation { repair_delay_ms } else { context.cycle_ms() / 2 };
        let is_due = self.reconciliation_timer.poll(context.now, period_ms);
        self.needs_reconciliation &= !is_due;
        is_due
    }

    /// Notes the share of a half-duplex link that the robot at its other end leaves to this node.
    pub fn assign_share(&mut self, share: f64) {
        self.assigned_share = share;
    }

    /// Uses the assigned share. On a link far below its published rate, that share may not even carry offers, so this
    /// direction takes half while a reply is overdue, and then until its first payload is under way.
    pub fn apply_assigned_share(&mut self, now: Timestamp) -> Option<Action> {
        let is_overdue = self.queue().is_reply_overdue(now);
        if is_overdue && !self.scheduler.has_sent_payload() {
            self.first_reply_overdue_at = Some(now);
        }
        let is_starting = self.first_reply_overdue_at.is_some_and(|time| !has_elapsed(now, time, SLOW_START_MS));
        let min_share = if is_overdue || is_starting { 0.5 } else { 0.0 };
        self.scheduler.set_air_time_share(now, self.assigned_share.max(min_share))
    }

    /// Fails if the peer's messages have made a queue or table of this link exceed its limit.
    pub fn check_limits(&self) -> Result<(), ProtocolError> {
        self.exchange.check_limits()?;
        ProtocolError::check_limit("inventory_stream_count", self.holdings().count_streams(), MAX_STREAM_COUNT)?;
        ProtocolError::check_limit("custody_stream_count", self.peer_state.custody_streams.len(), MAX_STREAM_COUNT)
    }

    /// See [`LinkScheduler::flush`].
    pub fn flush(
        &mut self,
        now: Timestamp,
        is_stored: impl Fn(Alias) -> bool,
        is_at_risk: impl Fn(Alias) -> bool,
        actions: &mut Vec<Action>,
    ) -> u64 {
        if !self.pending_acknowledgements.is_empty() {
            let entries = std::mem::take(&mut self.pending_acknowledgements);
            self.send_urgent(Message::Acknowledge(Offer { entries, ..Offer::default() }));
        }
        // These precede the offers, for which a full satellite would otherwise evict the copies that they name or endanger.
        let (peer, missing_bytes) = (self.peer(), self.pending_missing.iter().map(Bytes::len).sum::<usize>());
        actions.extend(self.pending_missing.drain(..).map(|bytes| Action::Send { peer, bytes, is_bulk: false }));
        missing_bytes as u64 + self.scheduler.flush(now, is_stored, is_at_risk, actions)
    }
}
