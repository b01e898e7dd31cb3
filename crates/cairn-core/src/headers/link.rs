//! The exchange of headers on one open link: requests, batches and claims in both directions, at a bounded rate.

use std::collections::VecDeque;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::header_message::{HeaderBatch, HeaderBody, HeaderClaim, HeaderMessage, HeaderRequest};
use cairn_model::message::ProtocolError;
use cairn_model::zone::{Zone, list_zones_of_tiles};
use prost::Message as _;

use super::index::{BlockKey, HeaderIndex, Segment};
use super::queue::{AgeLimits, HeaderQueue, PeerAliases};
use super::receiver::HeaderReceiver;
use super::rules::HeaderRules;
use super::scope::{ByPriority, Priority, Scope, encode_zones};
use super::sender::HeaderSender;
use super::table::HeaderTable;
use crate::driver::Action;

/// Headers take at most this share of a link's rate, so that payloads and records flow beside them.
const LINK_SHARE: f64 = 0.35;
/// Unused credit accumulates for this long, which exceeds the interval between ticks.
const MAX_CREDIT_MS: f64 = 1500.0;
const BATCH_MS: f64 = 500.0;
const MAX_BATCH_BYTES: f64 = 262_144.0;
/// The sender asks for an acknowledgement after this many batches. Offers share their stream, so on a link that is
/// slower than published, a larger window would delay payloads.
const WINDOW_BATCH_COUNT: usize = 4;
const REQUEST_PART_BYTES: usize = 8192;
/// A peer of an earlier release never replies. What exceeds this waits for the next request.
const MAX_UNANNOUNCED_COUNT: usize = 16_384;
const MAX_REQUEST_BYTES: usize = 32 << 20;

/// What a node knows of a link when it opens.
#[derive(Clone, Copy)]
pub struct LinkSettings {
    pub node: NodeId,
    pub role: Role,
    pub peer: NodeId,
    pub peer_role: Role,
    /// A link that stays open compares headers this often.
    pub request_period_ms: i64,
    /// For each request of a satellite or station, a robot sends at most this much of other robots' headers.
    pub max_relayed_bytes: u64,
}

impl LinkSettings {
    /// Returns whether this node waits for the peer's request and answers with what it needs of that.
    /// A robot then never hears of the fleet's headers, and a station's uplink carries no summary.
    fn replies_to_requests(&self) -> bool {
        self.role > self.peer_role
    }
}

pub struct HeaderLink {
    settings: LinkSettings,
    receiver: HeaderReceiver,
    /// `None` until the peer's first request, and for good if its release does not exchange headers.
    sender: Option<HeaderSender>,
    /// The parts of the peer's request that have arrived so far.
    incomplete_request: EncodedAliasSet,
    incomplete_request_bytes: usize,
    /// The headers that have arrived since this node's request. The peer's reply cannot name them as needed.
    unannounced: Option<Vec<(BlockKey, Segment)>>,
    /// What a robot's download budget leaves for headers. `None` without a budget.
    allowance_bytes: Option<u64>,
    /// The `max_bytes` of this node's latest request.
    requested_bytes: Option<u64>,
    /// Encoded messages that wait for credit. They precede all batches.
    outbox: VecDeque<Bytes>,
    credit_bytes: f64,
    credited_at: Timestamp,
}

impl HeaderLink {
    pub fn new(settings: LinkSettings, now: Timestamp) -> Self {
        Self {
            settings,
            receiver: HeaderReceiver::new(),
            sender: None,
            incomplete_request: EncodedAliasSet::default(),
            incomplete_request_bytes: 0,
            unannounced: None,
            allowance_bytes: None,
            requested_bytes: None,
            outbox: VecDeque::new(),
            credit_bytes: 0.0,
            credited_at: now - 100,
        }
    }

    pub fn peer_role(&self) -> Role {
        self.settings.peer_role
    }

    pub fn receiver_mut(&mut self) -> &mut HeaderReceiver {
        &mut self.receiver
    }

    /// A request takes half of the allowance, because payloads and other links draw on it too. It is replaced once the
    /// allowance no longer covers it, or has grown fourfold.
    pub fn set_allowance(&mut self, allowance_bytes: Option<u64>) {
        self.allowance_bytes = allowance_bytes;
        let is_current = match (self.requested_bytes, allowance_bytes) {
            (Some(requested), Some(allowance)) => (allowance / 8..=allowance).contains(&requested),
            (requested, allowance) => requested == allowance,
        };
        if !is_current {
            self.receiver.invalidate_request();
        }
    }

    pub fn has_peer_request(&self) -> bool {
        self.sender.is_some()
    }

    /// Returns whether this link answers the peer's request with `request_id`.
    pub fn is_serving(&self, request_id: u32) -> bool {
        self.sender.as_ref().is_some_and(|sender| sender.request_id() == request_id)
    }

    /// Returns whether [`Self::poll_actions`] may have something to send.
    pub fn has_work(&self, now: Timestamp) -> bool {
        let may_claim = self.settings.role != Role::Robot && self.settings.peer_role != Role::Station;
        !self.outbox.is_empty()
            || self.is_request_due(now)
            || self.sender.as_ref().is_some_and(|sender| may_claim || !sender.queue().is_empty())
    }

    pub fn is_request_due(&self, now: Timestamp) -> bool {
        !self.settings.replies_to_requests()
            && self.outbox.is_empty()
            && self.receiver.is_request_due(now, self.settings.request_period_ms)
    }

    /// Requests every header in the table's scope that it lacks.
    pub fn send_request(&mut self, request_id: u32, table: &HeaderTable, rules: &HeaderRules, now: Timestamp) {
        self.unannounced = (self.settings.role < self.settings.peer_role).then(Vec::new);
        self.enqueue_request(request_id, &table.index().collect_known(), table, rules, now);
    }

    fn enqueue_request(
        &mut self,
        request_id: u32,
        aliases: &AliasSet,
        table: &HeaderTable,
        rules: &HeaderRules,
        now: Timestamp,
    ) {
        self.receiver.start_request(request_id, now);
        self.requested_bytes = self.allowance_bytes.map(|bytes| bytes / 2);
        let mut streams = aliases.to_encoded().streams.into_iter();
        loop {
            let mut part = HeaderRequest::default();
            let mut part_bytes = 0;
            while part_bytes < REQUEST_PART_BYTES
                && let Some(stream) = streams.next()
            {
                part_bytes += stream.encoded_len();
                part.aliases.streams.push(stream);
            }
            let is_last = streams.len() == 0;
            if is_last {
                part = HeaderRequest { aliases: part.aliases, ..self.describe_request(table, rules, now) };
            }
            self.outbox.push_back(build_message(request_id, rules, HeaderBody::Request(part)).into_bytes());
            if is_last {
                return;
            }
        }
    }

    /// Returns the last part of a request, without aliases.
    fn describe_request(&self, table: &HeaderTable, rules: &HeaderRules, now: Timestamp) -> HeaderRequest {
        let mut excluded_until = table.evicted_until().clone();
        if self.settings.role != Role::Robot {
            excluded_until.speculative = excluded_until.speculative.max(Some(rules.get_retention_start(now)));
        }
        // Ages, unlike times, hold whatever the two clocks say.
        let to_age_ms = |time: Timestamp| now.saturating_sub(time).max(0) as u64;
        HeaderRequest {
            aliases: EncodedAliasSet::default(),
            is_last: true,
            lists_needed: self.settings.replies_to_requests(),
            zones: encode_zones(table.scope().zones().unwrap_or_default()),
            declared_zones: encode_zones(table.scope().declared_zones()),
            max_age_ms: excluded_until.speculative.map(to_age_ms),
            max_declared_age_ms: excluded_until.declared.map(to_age_ms),
            max_bytes: self.requested_bytes,
        }
    }

    /// Takes one part of the peer's request. `reply_id` is the id of this node's own request, if it replies with one.
    pub fn receive_request(
        &mut self,
        message: RequestMessage,
        reply_id: u32,
        table: &HeaderTable,
        rules: &HeaderRules,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let RequestMessage { request_id, peer_kinds, mut part } = message;
        self.incomplete_request_bytes += part.aliases.encoded_len();
        if self.incomplete_request_bytes > MAX_REQUEST_BYTES {
            let value = self.incomplete_request_bytes;
            return Err(ProtocolError::LimitExceeded { name: "header_request_bytes", value, limit: MAX_REQUEST_BYTES });
        }
        self.incomplete_request.streams.append(&mut part.aliases.streams);
        if !part.is_last {
            return Ok(());
        }
        self.incomplete_request_bytes = 0;
        let aliases = std::mem::take(&mut self.incomplete_request).to_set()?;
        // A peer that requests faster than it reads gets no further reply until the last one has left.
        if self.settings.replies_to_requests() && self.outbox.is_empty() {
            self.enqueue_request(reply_id, &table.index().select_unknown(&aliases), table, rules, now);
        }
        let max_bytes = part.max_bytes;
        let mut queue = self.build_queue(aliases, part, table.index(), rules, now);
        queue.add_arrivals(table.index(), &self.unannounced.take().unwrap_or_default());
        self.sender = Some(HeaderSender::new(request_id, peer_kinds, queue, max_bytes));
        Ok(())
    }

    fn build_queue(
        &self,
        aliases: AliasSet,
        request: HeaderRequest,
        index: &HeaderIndex,
        rules: &HeaderRules,
        now: Timestamp,
    ) -> HeaderQueue {
        let LinkSettings { node, role, peer_role, max_relayed_bytes, .. } = self.settings;
        let to_zones = |zones: Vec<u64>| zones.into_iter().map(Zone).collect();
        let scope = match peer_role {
            Role::Robot => Scope::from_zones(to_zones(request.zones), to_zones(request.declared_zones)),
            Role::Satellite | Role::Station => Scope::default(),
        };
        let to_time = |age_ms: Option<u64>| age_ms.map_or(Timestamp::MIN, |age_ms| now.saturating_sub_unsigned(age_ms));
        let has_robot = role == Role::Robot || peer_role == Role::Robot;
        let limits = AgeLimits {
            by_priority: ByPriority {
                speculative: to_time(request.max_age_ms),
                declared: to_time(request.max_declared_age_ms),
            },
            by_kind: if has_robot { rules.list_speculation_starts(now) } else { Vec::new() },
        };
        let aliases = if request.lists_needed { PeerAliases::Needed(aliases) } else { PeerAliases::Known(aliases) };
        let mut queue = HeaderQueue::new(index, aliases, scope, limits);
        if role == Role::Robot && peer_role != Role::Robot {
            queue.limit_relayed_bytes(index, node, max_relayed_bytes);
        }
        queue
    }

    pub fn receive_acknowledgement(&mut self, request_id: u32, batch_index: u32) {
        if let Some(sender) = &mut self.sender {
            sender.record_acknowledgement(request_id, batch_index);
        }
    }

    /// Returns the action that acknowledges a batch. It does not wait for credit, because the peer's window waits for it.
    pub fn build_acknowledgement(&self, request_id: u32, batch_index: u32, rules: &HeaderRules) -> Action {
        let bytes = build_message(request_id, rules, HeaderBody::Acknowledge(batch_index)).into_bytes();
        Action::Send { peer: self.settings.peer, bytes, is_bulk: false }
    }

    /// Sends no redundant alias that was queued under other distinct kinds.
    pub fn forget_redundant(&mut self) {
        if let Some(sender) = &mut self.sender {
            sender.queue_mut().forget_redundant();
        }
    }

    pub fn add_arrivals(&mut self, index: &HeaderIndex, arrivals: &[(BlockKey, Segment)]) {
        if let Some(unannounced) = &mut self.unannounced {
            unannounced.extend(arrivals.iter().take(MAX_UNANNOUNCED_COUNT - unannounced.len()));
        }
        if let Some(sender) = &mut self.sender {
            sender.queue_mut().add_arrivals(index, arrivals);
        }
    }

    /// Adds the headers of any age that touch `tiles` to what the peer gets. A robot gets only those in its scope.
    pub fn set_history_tiles(&mut self, tiles: Vec<Tile>, index: &HeaderIndex, rules: &HeaderRules) {
        if let Some(sender) = &mut self.sender {
            sender.queue_mut().declare_zones(index, list_zones_of_tiles(&tiles, rules.resolution()));
            sender.set_history_tiles(tiles);
        }
    }

    /// Appends what the link's credit allows, and returns its size. `rate` is the link's, in bytes per millisecond.
    pub fn poll_actions(
        &mut self,
        table: &HeaderTable,
        rules: &HeaderRules,
        rate: f64,
        now: Timestamp,
        actions: &mut Vec<Action>,
    ) -> u64 {
        let peer = self.settings.peer;
        let header_rate = rate * LINK_SHARE;
        let earned_bytes = now.saturating_sub(self.credited_at).max(0) as f64 * header_rate;
        self.credit_bytes = (self.credit_bytes + earned_bytes).min(header_rate * MAX_CREDIT_MS);
        self.credited_at = now;
        let initial_credit_bytes = self.credit_bytes;
        let batch_bytes = (header_rate * BATCH_MS).clamp(1.0, MAX_BATCH_BYTES) as usize;
        let window_bytes = WINDOW_BATCH_COUNT * batch_bytes;
        while self.credit_bytes > 0.0 {
            if let Some(bytes) = self.outbox.pop_front() {
                self.credit_bytes -= bytes.len() as f64;
                actions.push(Action::Send { peer, bytes, is_bulk: true });
                continue;
            }
            let Some(sender) = &mut self.sender else { break };
            if let Some((batch, content)) = sender.poll_batch(table.index(), batch_bytes, window_bytes) {
                self.credit_bytes -= content.estimated_bytes as f64;
                let batch = HeaderBatch { sender_request_id: self.receiver.request_id(), ..batch };
                let message = build_message(sender.request_id(), rules, HeaderBody::Batch(batch));
                actions.push(Action::SendHeaders { peer, aliases: content.headers, message });
            } else if let Some(claim) = self.poll_claim(table, rules, now) {
                self.outbox.push_back(claim);
            } else {
                break;
            }
        }
        (initial_credit_bytes - self.credit_bytes) as u64
    }

    fn poll_claim(&mut self, table: &HeaderTable, rules: &HeaderRules, now: Timestamp) -> Option<Bytes> {
        let sender = self.sender.as_mut().filter(|_| self.settings.peer_role != Role::Station)?;
        let mut own: HeaderClaim = table.build_claim(rules, sender.history_tiles(), now)?;
        // Only the declared zones get headers of any age.
        let is_declared = |zone| sender.queue().scope().get_priority(zone) == Priority::Declared;
        own.history_tiles.retain(|tile| Zone::for_tile(Tile(*tile), rules.resolution()).is_some_and(is_declared));
        let claim = sender.poll_claim(own, now)?;
        Some(build_message(sender.request_id(), rules, HeaderBody::Claim(claim)).into_bytes())
    }
}

/// One part of a request, with the fields of its [`HeaderMessage`].
pub struct RequestMessage {
    pub request_id: u32,
    pub peer_kinds: u64,
    pub part: HeaderRequest,
}

fn build_message(request_id: u32, rules: &HeaderRules, body: HeaderBody) -> HeaderMessage {
    HeaderMessage { request_id, distinct_kinds: rules.distinct_kinds(), body: Some(body) }
}
