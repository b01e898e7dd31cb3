//! The exchange of headers on one open link: requests, batches and claims in both directions.
//!
//! A robot also relays other robots' headers, in up to 0.8% of a pass (`header_relay_share`).

use std::borrow::Cow;
use std::collections::VecDeque;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::header_message::{
    AliasWord, COMPACT_ENCODING, GridIndexList, HeaderBatch, HeaderBody, HeaderMessage, HeaderRequest,
};
use cairn_model::message::ProtocolError;
use cairn_model::value::KindSet;
use cairn_model::zone::Zone;
use prost::Message as _;

use super::backlog::{DemandedHistory, HistoryDemand};
use super::history::merge_history_tiles;
use super::index::HeaderIndex;
use super::queue::{Arrival, HeaderQueue, PeerAliases, PeerRequest};
use super::receiver::HeaderReceiver;
use super::request::{
    RecentRequests, collect_scoped_aliases, decode_limits, decode_scope, describe_request, split_request,
};
use super::rules::HeaderRules;
use super::scope::{Priority, Scope};
use super::sender::HeaderSender;
use super::table::HeaderTable;
use crate::driver::Action;
use crate::timer::has_elapsed;

/// Bounds what waits for the peer's reply. What exceeds this waits for the next request.
const MAX_UNANNOUNCED_COUNT: usize = 16_384;
/// Bounds the last part of a request. The other missing aliases follow once these have arrived.
const MAX_MISSING_ALIAS_COUNT: u64 = 65_536;
const MAX_REQUEST_BYTES: usize = 32 << 20;
/// At most about how much of the table's capacity each byte of a batch takes. The shortest headers take most.
const STORED_BYTES_PER_WIRE_BYTE: u64 = 16;
/// With less than this left of its download budget, a robot requests only its declared and occupied ground.
const MIN_ALLOWANCE_BYTES: u64 = 32 << 10;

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

    /// A robot has only the headers of its surroundings, which are of use as a claim only to another robot.
    fn sends_claims(&self) -> bool {
        self.peer_role == Role::Robot || (self.peer_role == Role::Satellite && self.role != Role::Robot)
    }
}

/// How a robot's download budget limits a request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestLimit {
    Unlimited,
    MaxBytes(u64),
    /// No budget stops the headers of declared and occupied ground.
    RequiredZonesOnly,
}

impl RequestLimit {
    /// A request takes half of the allowance, because payloads and other links draw on it too.
    fn from_allowance(allowance_bytes: Option<u64>) -> Self {
        match allowance_bytes {
            None => Self::Unlimited,
            Some(..MIN_ALLOWANCE_BYTES) => Self::RequiredZonesOnly,
            Some(bytes) => Self::MaxBytes(bytes / 2),
        }
    }
}

/// One part of a request, with the fields of its [`HeaderMessage`].
pub struct RequestMessage {
    pub request_id: u32,
    pub peer_kinds: KindSet,
    pub part: HeaderRequest,
}

pub struct HeaderLink {
    settings: LinkSettings,
    receiver: HeaderReceiver,
    /// `None` until the peer's first request.
    sender: Option<HeaderSender>,
    /// The parts of the peer's request that have arrived so far.
    incomplete_request: EncodedAliasSet,
    incomplete_request_bytes: usize,
    /// The headers that have arrived since this node's request. The peer's reply cannot name them as needed.
    unannounced: Option<Vec<Arrival>>,
    /// What a robot's download budget leaves for headers. `None` without a budget.
    allowance_bytes: Option<u64>,
    /// That of this node's latest request.
    request_limit: RequestLimit,
    /// What the next request names beside the missing pending headers.
    lacking: AliasSet,
    is_claim_withheld: bool,
    /// The bytes per millisecond that history may take. `None` is unlimited.
    history_rate: Option<f64>,
    /// When the last batch of history left, and its size.
    last_history: (Timestamp, usize),
    /// The unsent parts of the latest request. They precede all batches.
    outbox: VecDeque<Bytes>,
}

impl HeaderLink {
    pub fn new(settings: LinkSettings) -> Self {
        Self {
            settings,
            receiver: HeaderReceiver::new(),
            sender: None,
            incomplete_request: EncodedAliasSet::default(),
            incomplete_request_bytes: 0,
            unannounced: None,
            allowance_bytes: None,
            request_limit: RequestLimit::Unlimited,
            lacking: AliasSet::new(),
            is_claim_withheld: false,
            history_rate: None,
            last_history: (0, 0),
            outbox: VecDeque::new(),
        }
    }

    pub fn peer_role(&self) -> Role {
        self.settings.peer_role
    }

    pub fn receiver_mut(&mut self) -> &mut HeaderReceiver {
        &mut self.receiver
    }

    /// The request is replaced once the allowance no longer covers it, or has grown fourfold.
    pub fn set_allowance(&mut self, allowance_bytes: Option<u64>) {
        self.allowance_bytes = allowance_bytes;
        let is_current = match (self.request_limit, RequestLimit::from_allowance(allowance_bytes)) {
            (RequestLimit::MaxBytes(requested), RequestLimit::MaxBytes(half)) => {
                (half / 4..=half * 2).contains(&requested)
            }
            (requested, allowed) => requested == allowed,
        };
        if !is_current {
            self.receiver.invalidate_request();
        }
    }

    pub fn set_claim_withheld(&mut self, is_withheld: bool) {
        self.is_claim_withheld = is_withheld;
    }

    pub fn set_history_rate(&mut self, history_rate: Option<f64>) {
        self.history_rate = history_rate;
    }

    /// Makes the next request due, and asks in it for `lacking` at any age.
    pub fn repeat_request(&mut self, lacking: AliasSet) {
        self.lacking = lacking;
        self.receiver.invalidate_request();
    }

    /// Returns the aliases that the peer's latest request names at any age.
    pub fn get_pending_aliases(&self) -> Option<&AliasSet> {
        self.sender.as_ref().map(|sender| &sender.queue().request().pending)
    }

    /// Returns the scope of this node's latest request.
    pub fn get_requested_scope(&self, table: &HeaderTable) -> Scope {
        match self.request_limit {
            RequestLimit::RequiredZonesOnly => table.scope().to_required(),
            RequestLimit::Unlimited | RequestLimit::MaxBytes(_) => table.scope().clone(),
        }
    }

    pub fn sends_claims(&self) -> bool {
        self.settings.sends_claims()
    }

    pub fn has_peer_request(&self) -> bool {
        self.sender.is_some()
    }

    /// Returns whether the peer lacks a header of this node's table that only a request for history would get.
    pub fn has_omissions(&self) -> bool {
        self.sender.as_ref().is_some_and(|sender| sender.queue().has_omissions())
    }

    /// Returns whether this link answers the peer's request with `request_id`.
    pub fn is_serving(&self, request_id: u32) -> bool {
        self.sender.as_ref().is_some_and(|sender| sender.request_id() == request_id)
    }

    /// Returns whether [`Self::poll_message`] may have something to send.
    pub fn has_work(&self, now: Timestamp) -> bool {
        !self.outbox.is_empty()
            || self.is_request_due(now)
            || self.sender.as_ref().is_some_and(|sender| self.settings.sends_claims() || !sender.queue().is_empty())
    }

    pub fn is_request_due(&self, now: Timestamp) -> bool {
        !self.settings.replies_to_requests()
            && self.outbox.is_empty()
            && self.receiver.is_request_due(now, self.settings.request_period_ms)
    }

    /// Requests every header in the table's scope that it lacks.
    pub fn send_request(&mut self, request_id: u32, table: &HeaderTable, rules: &HeaderRules, now: Timestamp) {
        let LinkSettings { node, role, peer_role, .. } = self.settings;
        self.unannounced = (role < peer_role).then(Vec::new);
        self.request_limit = RequestLimit::from_allowance(self.allowance_bytes);
        if role == Role::Robot {
            let aliases = collect_scoped_aliases(table.index(), &self.get_requested_scope(table), node);
            self.enqueue_request(request_id, &aliases, table, rules, now);
        } else {
            self.enqueue_request(request_id, &self.collect_unneeded(table), table, rules, now);
        }
    }

    /// Returns the aliases that a satellite or station does not request.
    fn collect_unneeded<'a>(&self, table: &'a HeaderTable) -> Cow<'a, AliasSet> {
        let unneeded = table.trimmed().collect_unneeded(table.index());
        if self.settings.role == Role::Station { unneeded } else { table.index().add_obsolete(unneeded) }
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
        let retention_start = (self.settings.role != Role::Robot).then(|| rules.get_retention_start(now));
        let budget_bytes = if let RequestLimit::MaxBytes(bytes) = self.request_limit { bytes } else { u64::MAX };
        // Only a node that speaks first can ask for the rest.
        let can_continue = !self.settings.replies_to_requests();
        let space_bytes =
            if can_continue { table.get_requestable_bytes() / STORED_BYTES_PER_WIRE_BYTE } else { u64::MAX };
        let mut missing = std::mem::take(&mut self.lacking);
        missing.insert_all(
            &table.pending().missing().difference(table.trimmed().aliases()).select_first(MAX_MISSING_ALIAS_COUNT),
        );
        let request = HeaderRequest {
            lists_needed: self.settings.replies_to_requests(),
            max_bytes: Some(budget_bytes.min(space_bytes)).filter(|bytes| *bytes < u64::MAX),
            retraction_digest: rules.compute_retraction_digest(),
            filtering_digest: rules.filtering_digest(),
            manifest_number: Some(rules.manifest_number()),
            kind_hashes: rules.kind_hashes().to_vec(),
            global_aliases: (self.settings.role == Role::Satellite && can_continue)
                .then(|| table.index().collect_global_aliases().to_encoded()),
            missing_aliases: (!missing.is_empty()).then(|| missing.to_encoded()),
            deleted_headers: if self.settings.peer_role == Role::Station {
                table.deleted().build_report(rules)
            } else {
                Vec::new()
            },
            ..describe_request(table, &self.get_requested_scope(table), retention_start, now)
        };
        let parts = split_request(request, aliases).into_iter();
        self.outbox.extend(parts.map(|part| build_message(request_id, rules, HeaderBody::Request(part)).into_bytes()));
    }

    /// Takes one part of the peer's request. `reply_id` is the id of this node's own request, if it replies with one.
    pub fn receive_request(
        &mut self,
        message: RequestMessage,
        reply_id: u32,
        recent: &mut RecentRequests,
        table: &HeaderTable,
        rules: &HeaderRules,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let RequestMessage { request_id, peer_kinds, mut part } = message;
        let LinkSettings { node, role, peer, peer_role, max_relayed_bytes, .. } = self.settings;
        self.incomplete_request_bytes += part.aliases.encoded_len();
        ProtocolError::check_limit("header_request_bytes", self.incomplete_request_bytes, MAX_REQUEST_BYTES)?;
        self.incomplete_request.streams.append(&mut part.aliases.streams);
        if !part.is_last {
            return Ok(());
        }
        self.incomplete_request_bytes = 0;
        let aliases = std::mem::take(&mut self.incomplete_request).to_set()?;
        // A peer that requests faster than it reads gets no further reply until the last one has left.
        if self.settings.replies_to_requests() && self.outbox.is_empty() {
            let mut needed = aliases.difference(&self.collect_unneeded(table));
            // No robot claims anything to this node, so it may request less than it lacks.
            if peer_role == Role::Robot {
                needed = recent.assign_aliases(peer, &needed, now);
            }
            self.enqueue_request(reply_id, &needed, table, rules, now);
        }
        let mut pending = part.missing_aliases.as_ref().map(EncodedAliasSet::to_set).transpose()?.unwrap_or_default();
        // A satellite carries them to the stations that ask for them.
        if peer_role != Role::Robot {
            pending.insert_all(if role == Role::Station {
                table.pending().listed()
            } else {
                table.retracted().exempt()
            });
        }
        let request = PeerRequest {
            peer,
            aliases: if part.lists_needed { PeerAliases::Needed(aliases) } else { PeerAliases::Known(aliases) },
            global_aliases: part.global_aliases.as_ref().map(EncodedAliasSet::to_set).transpose()?,
            scope: decode_scope(&part, peer_role),
            limits: decode_limits(&part, role == Role::Robot || peer_role == Role::Robot, rules, now),
            pending,
            distinct_kinds: peer_kinds,
            all_kinds: rules.get_all_kinds(),
            resolution: rules.resolution(),
            demands: self.sender.as_mut().map(|sender| sender.queue_mut().take_demands()).unwrap_or_default(),
        };
        let mut queue = HeaderQueue::new(table.index(), request);
        if role == Role::Robot && peer_role != Role::Robot {
            queue.limit_relayed_bytes(node, max_relayed_bytes);
        }
        queue.add_arrivals(table.index(), &self.unannounced.take().unwrap_or_default());
        let mut sender = HeaderSender::new(request_id, &part, queue, now);
        self.sender.take().inspect(|previous| sender.set_history_tiles(previous.history_tiles().to_vec()));
        self.sender = Some(sender);
        Ok(())
    }

    pub fn receive_acknowledgement(&mut self, request_id: u32, batch_index: u32) {
        if let Some(sender) = &mut self.sender {
            sender.record_acknowledgement(request_id, batch_index);
        }
    }

    /// Returns the action that acknowledges a batch. It is urgent, because the peer's window waits for it.
    pub fn build_acknowledgement(&self, request_id: u32, batch_index: u32, rules: &HeaderRules) -> Action {
        let bytes = build_message(request_id, rules, HeaderBody::Acknowledge(batch_index)).into_bytes();
        Action::Send { peer: self.settings.peer, bytes, is_bulk: false }
    }

    pub fn add_arrivals(&mut self, index: &HeaderIndex, arrivals: &[Arrival]) {
        if let Some(unannounced) = &mut self.unannounced {
            unannounced.extend(arrivals.iter().take(MAX_UNANNOUNCED_COUNT - unannounced.len()));
        }
        if let Some(sender) = &mut self.sender {
            sender.queue_mut().add_arrivals(index, arrivals);
        }
    }

    /// See [`HeaderQueue::record_received`].
    pub fn record_received(&mut self, index: &HeaderIndex, headers: &[AliasWord], arrivals: &[Arrival]) {
        if let Some(sender) = &mut self.sender {
            sender.queue_mut().record_received(index, headers, arrivals);
        }
    }

    /// Adds the history of `demanded` to what the peer gets, and returns its tiles. A robot gets that of its declared zones.
    pub fn set_demands(&mut self, demanded: &[DemandedHistory], rules: &HeaderRules) -> &[Tile] {
        let Some(sender) = &mut self.sender else { return &[] };
        if self.settings.peer_role == Role::Satellite {
            let (mut previous, mut has_changed) = (sender.queue_mut().take_demands(), false);
            let decode_demand = |demanded: &DemandedHistory| {
                let index = previous.iter().position(|demand| demand.equals(*demanded));
                has_changed |= index.is_none();
                index.map_or_else(
                    || HistoryDemand::new(*demanded, rules.resolution()),
                    |index| previous.swap_remove(index),
                )
            };
            let demands = demanded.iter().map(decode_demand).collect();
            sender.queue_mut().set_demands(demands, has_changed);
        }
        sender.set_history_tiles(merge_history_tiles(&Vec::from_iter(demanded.iter().map(|demanded| demanded.tiles))));
        sender.history_tiles()
    }

    /// Returns the next message, of about `max_bytes` at most, with its estimated size.
    pub fn poll_message(
        &mut self,
        table: &HeaderTable,
        rules: &HeaderRules,
        max_bytes: usize,
        now: Timestamp,
    ) -> Option<(Action, usize)> {
        let peer = self.settings.peer;
        let send_bytes = |bytes: Bytes| (Action::Send { peer, bytes: bytes.clone(), is_bulk: true }, bytes.len());
        if let Some(bytes) = self.outbox.pop_front() {
            return Some(send_bytes(bytes));
        }
        if let Some(bytes) = self.poll_claim(table, rules, now) {
            return Some(send_bytes(bytes));
        }
        let sender = self.sender.as_mut()?;
        let (sent_at, sent_bytes) = self.last_history;
        let may_send_history =
            self.history_rate.is_none_or(|rate| has_elapsed(now, sent_at, (sent_bytes as f64 / rate) as i64));
        let (batch, content, is_history) = sender.poll_batch(table.index(), max_bytes, may_send_history, now)?;
        if is_history {
            self.last_history = (now, content.estimated_bytes);
        }
        let batch = HeaderBatch { sender_request_id: self.receiver.request_id(), ..batch };
        let message = build_message(sender.request_id(), rules, HeaderBody::Batch(batch));
        Some((Action::SendHeaders { peer, aliases: content.aliases, message }, content.estimated_bytes))
    }

    fn poll_claim(&mut self, table: &HeaderTable, rules: &HeaderRules, now: Timestamp) -> Option<Bytes> {
        let may_claim = self.settings.sends_claims() && !self.is_claim_withheld;
        let sender = self.sender.as_mut().filter(|sender| may_claim && sender.may_claim(rules, now))?;
        let own = table.build_claim(rules, sender.queue().request().distinct_kinds, sender.history_tiles(), now)?;
        let mut claim = sender.poll_claim(own, table.index(), now)?;
        let scope = &sender.queue().request().scope;
        if self.settings.peer_role == Role::Robot {
            // Only the declared zones get headers of any age.
            let is_declared = |tile: &u64| {
                Zone::for_tile(Tile(*tile), rules.resolution())
                    .is_some_and(|zone| scope.get_priority(zone) == Priority::Declared)
            };
            claim.conditional_history.retain(|history| history.robot == u32::from(self.settings.peer.0));
            for tiles in
                claim.conditional_history.iter_mut().map(|history| &mut history.tiles).chain([&mut claim.history_tiles])
            {
                *tiles = GridIndexList::new(tiles.iter().flat_map(GridIndexList::iter).filter(is_declared));
            }
        }
        Some(build_message(sender.request_id(), rules, HeaderBody::Claim(claim)).into_bytes())
    }
}

fn build_message(request_id: u32, rules: &HeaderRules, body: HeaderBody) -> HeaderMessage {
    let distinct_kinds = rules.distinct_kinds().0;
    HeaderMessage { request_id, distinct_kinds, newest_encoding: COMPACT_ENCODING, body: Some(body) }
}
