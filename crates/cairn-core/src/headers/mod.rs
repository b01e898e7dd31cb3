//! Headers of distinct kinds and of corrections travel ahead of their payloads on every link, and so do *summaries* of
//! all other observations. Both are called headers below. docs/headers.md describes the protocol.
//!
//! Stations and satellites carry every recent header, and a robot those of the ground around it. On each link, a node
//! *requests* by stating its scope and the aliases that it does not need. The peer answers with *batches* of the rest,
//! keeps sending what arrives later, and *claims* completeness whenever it has nothing left to send.
//!
//! Envelopes stay outside the state machine: the driver reads them for [`Action::SendHeaders`], and verifies and stores
//! them for [`Action::WriteHeaders`].

mod backlog;
mod claims;
mod comparison;
mod copies;
mod deleted;
mod eviction;
mod fair_queue;
mod grouping;
mod history;
mod holdings;
mod index;
mod link;
mod obsolete;
mod pending;
mod queue;
mod receiver;
mod request;
mod retracted;
mod rules;
mod scope;
mod sender;
mod table;
#[cfg(test)]
mod tests;
mod trimmed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::completeness::{HeaderExtent, KindSince, PendingHeaders, find_renumbered_kinds};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::header_block::get_header_allocated_bytes;
use cairn_model::header_message::{HeaderBatch, HeaderBody, HeaderMessage, HeaderRequest};
use cairn_model::header_storage::{HeaderQuota, HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::message::ProtocolError;
use cairn_model::prefetch::prefetch_value;
use cairn_model::value::KindSet;

pub use self::backlog::DemandedHistory;
use self::claims::{Claims, exclude_gaps, reconcile_clocks};
pub use self::copies::PayloadSource;
use self::grouping::Grouping;
use self::history::ReceivedHistory;
use self::link::{HeaderLink, LinkSettings, RequestMessage};
use self::queue::Arrival;
use self::request::RecentRequests;
use self::rules::HeaderRules;
pub use self::scope::HeaderInterest;
use self::scope::Scope;
use self::table::{HeaderTable, TableChange};
use crate::driver::Action;
use crate::timer::{Timer, has_elapsed};

/// After a restart, a station reads the envelopes of the payloads that it stored since the last checkpoint.
const CHECKPOINT_PERIOD_MS: i64 = 3_600_000;
/// A robot whose newest claim is older than this many cycles takes the stations to be out of reach.
const MAX_CLAIM_AGE_CYCLES: i64 = 3;
const HISTORY_PERIOD_MS: i64 = 3000;
/// Bounds the memory of the received batches that wait for the store.
const MAX_UNWRITTEN_BYTES: u64 = 128 << 20;
/// Writes are blocked if none ends within this many ticks: 3 minutes with an open link, whatever steps the clock takes.
const BLOCKED_WRITE_TICK_COUNT: u32 = 180;

/// What stays fixed for the life of a [`HeaderExchange`].
#[derive(Clone, Copy)]
pub struct HeaderSettings {
    pub node: NodeId,
    pub role: Role,
    pub cycle_ms: i64,
    pub quota: HeaderQuota,
}

/// A received batch that the store is writing.
struct BatchWrite {
    sender: NodeId,
    request_id: u32,
    peer_kinds: KindSet,
    /// Without its content.
    batch: HeaderBatch,
    allocated_bytes: u64,
}

pub struct HeaderExchange {
    settings: HeaderSettings,
    rules: HeaderRules,
    table: HeaderTable,
    interest: Option<HeaderInterest>,
    received_history: ReceivedHistory,
    links: BTreeMap<NodeId, HeaderLink>,
    /// The links that may have something to send.
    due_peers: BTreeSet<NodeId>,
    /// By linked station: the stations that it is linked to itself.
    station_neighbors: BTreeMap<NodeId, Vec<NodeId>>,
    /// By write id. The table's own write has no entry.
    batch_writes: BTreeMap<u32, BatchWrite>,
    /// The ticks with an outstanding write since the last one ended.
    waiting_tick_count: u32,
    /// The source of request ids and write ids.
    last_id: u32,
    /// Copies of payloads' headers wait for a tick or a new link, so that one write takes several.
    is_copy_due: bool,
    /// See [`Self::set_table_writes_suspended`].
    has_suspended_table_writes: bool,
    grouping: Grouping,
    recent_requests: RecentRequests,
    checkpoint_timer: Timer,
    history_timer: Timer,
    /// See [`Self::unheard_stations`].
    unheard_stations: Vec<NodeId>,
    /// By peer. They wait for [`HeaderTable::has_deletion_backlog`], so that no flood outruns a full station's deletions.
    acknowledgements: BTreeMap<NodeId, Action>,
    /// See [`Self::outdated_peers`].
    outdated_peers: BTreeSet<NodeId>,
    actions: Vec<Action>,
}

impl HeaderExchange {
    /// `archived` is what a station holds. Other roles pass an empty set, and call [`Self::add_payload`] for each item.
    pub fn new(settings: HeaderSettings, fleet: &Fleet, restored: RestoredHeaders, archived: &AliasSet) -> Self {
        let rules = HeaderRules::new(fleet);
        let capacity_bytes = settings.quota.get_capacity_bytes(u64::MAX);
        Self {
            table: HeaderTable::new(settings.node, settings.role, capacity_bytes, &rules, restored, archived),
            settings,
            rules,
            interest: None,
            received_history: ReceivedHistory::default(),
            links: BTreeMap::new(),
            due_peers: BTreeSet::new(),
            station_neighbors: BTreeMap::new(),
            batch_writes: BTreeMap::new(),
            waiting_tick_count: 0,
            last_id: 0,
            is_copy_due: false,
            has_suspended_table_writes: false,
            grouping: Grouping::default(),
            recent_requests: RecentRequests::default(),
            checkpoint_timer: Timer::default(),
            history_timer: Timer::default(),
            unheard_stations: Vec::new(),
            acknowledgements: BTreeMap::new(),
            outdated_peers: BTreeSet::new(),
            actions: Vec::new(),
        }
    }

    /// Applies a new manifest. `held` is the node's whole payloads, without those of a station's retired streams. If it
    /// renumbers kinds, the caller has closed all links.
    pub fn set_fleet(&mut self, fleet: &Fleet, held: &AliasSet) {
        self.table.remove_revoked_lists(fleet);
        self.outdated_peers.retain(|peer| fleet.get_role(*peer).is_some());
        let previous = std::mem::replace(&mut self.rules, HeaderRules::new(fleet));
        if previous == self.rules {
            return;
        }
        if !self.rules.allows_claims() {
            self.table.set_claim_bounds(None);
        }
        self.invalidate_requests();
        self.received_history = ReceivedHistory::default();
        self.table.apply_rules(&previous, &self.rules, held);
    }

    /// Returns whether this robot cannot count on satellites to supply an area's headers when it gets there: it has no
    /// recent claim, or none that reaches half as far back as it should. It must then gather and relay them itself.
    pub fn is_unsupplied(&self, now: Timestamp) -> bool {
        let Claims::Robot(marks) = self.table.claims() else { return false };
        let starts = self.rules.list_speculation_starts(now);
        let reaches_back = |entry: &KindSince| {
            !self.rules.distinct_kinds().contains_index(entry.kind as usize)
                || entry.since <= starts[entry.kind as usize].midpoint(now)
        };
        let is_recent = |through| !has_elapsed(now, through, MAX_CLAIM_AGE_CYCLES * self.settings.cycle_ms);
        let speculative = marks.marks().iter().filter(|mark| mark.history_tiles.is_empty());
        !speculative.max_by_key(|mark| mark.through).is_some_and(|mark| {
            let mut kinds = mark.kinds.clone();
            exclude_gaps(&mut kinds, &mark.gaps);
            is_recent(mark.through) && kinds.iter().all(reaches_back)
        })
    }

    /// Sets the ground whose headers this robot requests. It requests none before the first call.
    pub fn set_interest(&mut self, interest: HeaderInterest) {
        if self.table.set_scope(Scope::from_interest(&interest, self.rules.resolution()), &self.rules) {
            self.invalidate_requests();
        }
        if let Claims::Robot(marks) = self.table.claims() {
            self.received_history.record_marks(&interest, marks);
        }
        self.interest = Some(interest);
    }

    /// Returns the tiles for which this robot's next demand asks for headers of every age, and its holdings there.
    pub fn build_history_demand(&mut self, now: Timestamp) -> (Vec<u64>, Bytes) {
        let tiles =
            self.interest.as_ref().map(|interest| self.received_history.list_demanded(interest)).unwrap_or_default();
        let holdings = self.table.list_holdings(&tiles, &self.rules, now);
        (tiles.into_iter().map(|tile| tile.0).collect(), holdings)
    }

    /// Returns the peers for which [`Self::set_demanded_history`] is due: those of a station whose archive has headers
    /// that are too old for them to get otherwise.
    pub fn poll_history_peers(&mut self, now: Timestamp) -> Vec<NodeId> {
        let Claims::Station(claims) = self.table.claims() else { return Vec::new() };
        if !self.history_timer.poll(now, HISTORY_PERIOD_MS) {
            return Vec::new();
        }
        let links = self.links.iter().filter(|(_, link)| link.peer_role() != Role::Station && link.has_peer_request());
        links
            .filter(|(_, link)| link.has_omissions() || !claims.omissions().is_empty() || !self.gaps().is_empty())
            .map(|(peer, _)| *peer)
            .collect()
    }

    /// Makes this station send `peer` the archived headers of any age that `demanded` lack.
    pub fn set_demanded_history(&mut self, peer: NodeId, demanded: &[DemandedHistory]) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        self.table.request_history(link.set_demands(demanded, &self.rules));
        self.due_peers.insert(peer);
    }

    /// Returns the [pending headers](pending) that this station publishes to the others.
    pub fn published_pending(&self) -> &[PendingHeaders] {
        self.table.pending().published()
    }

    /// Takes the [`Self::published_pending`] of `station`. `held` is this station's payloads of live streams.
    pub fn set_station_pending(&mut self, station: NodeId, mut list: Vec<PendingHeaders>, held: &AliasSet) {
        list.retain(|entry| station != self.settings.node || !entry.aliases.streams.is_empty());
        self.table.set_station_list(station, list, held);
    }

    /// Returns the pending headers that this station knows of and lacks, as of the last [`Self::poll_actions`]. A gap
    /// begins before the write that deletes its headers, and ends after the one that stores them or their payloads.
    pub fn gaps(&self) -> &Arc<[HeaderExtent]> {
        self.table.pending().gaps()
    }

    /// Notes a whole payload that this node has stored.
    pub fn add_payload(&mut self, item: &Item, source: PayloadSource, now: Timestamp) {
        self.table.add_payload(item, source, &self.rules, now);
    }

    /// Notes a whole payload that this node's store has removed as corrupt.
    pub fn record_lost_payload(&mut self, alias: Alias) {
        self.table.record_lost_payload(alias);
    }

    /// As [`Self::add_payload`], for a payload from a peer in a fleet whose origins sign groups.
    pub fn add_received_payload(&mut self, item: &Item, source: PayloadSource, now: Timestamp) {
        if item.captured_at < self.rules.get_retention_start(now) {
            self.add_payload(item, source, now);
        } else {
            self.table.postpone_copy(item.alias, source, now);
        }
    }

    /// Lets this robot collect its own headers for groups while its link to `peer` is open, until `end_at`. Without
    /// stations it does not, because a header that misses a neighbour's pass may then take hours to reach it.
    pub fn set_pass_end(&mut self, peer: NodeId, end_at: Timestamp, now: Timestamp) {
        if !self.is_unsupplied(now) {
            self.grouping.start_pass(peer, end_at, now);
        }
    }

    /// Sends the headers that this robot has collected without further delay.
    pub fn close_group(&mut self) {
        self.grouping.close_group();
    }

    /// Returns the source that uses most of the table, if its headers are being deleted for lack of space and it
    /// uses at least twice as much as any other.
    pub fn find_crowding_source(&self) -> Option<NodeId> {
        self.table.source_limits().first_key_value()?;
        let mut sums = Vec::from_iter(self.table.index().sum_bytes_by_source());
        sums.sort_by_key(|(_, used_bytes)| *used_bytes);
        let (source, used_bytes) = sums.pop().filter(|(source, _)| self.table.source_limits().contains_key(source))?;
        let is_crowding = sums.last().is_none_or(|(_, next_bytes)| used_bytes >= 2 * next_bytes);
        is_crowding.then_some(source)
    }

    /// Returns the peers whose latest request since this start was refused with [`ProtocolError::OutdatedRelease`].
    pub fn outdated_peers(&self) -> &BTreeSet<NodeId> {
        &self.outdated_peers
    }

    /// Returns the space that the table takes from the payloads' capacity.
    pub fn get_excess_bytes(&self) -> u64 {
        self.settings.quota.get_excess_bytes(self.table.get_allocated_bytes())
    }

    /// See [`HeaderQuota::get_capacity_bytes`].
    pub fn set_spare_bytes(&mut self, spare_bytes: u64) {
        let change = self.table.set_capacity(self.settings.quota.get_capacity_bytes(spare_bytes), &self.rules);
        self.apply_change(change, None);
    }

    /// Withdraws a station's claims for as long as its manifest may be old.
    pub fn set_claims_suspended(&mut self, is_suspended: bool, now: Timestamp) {
        self.table.set_claims_suspended(is_suspended, now);
    }

    /// Defers the table's own writes, so that its stored state stays unchanged. Received batches are still written.
    pub fn set_table_writes_suspended(&mut self, is_suspended: bool) {
        self.has_suspended_table_writes = is_suspended;
    }

    /// Returns the streams of a station's `held` that may not retire yet. A start reads only the payloads of live streams,
    /// and the disk does not yet record that all of theirs are copied or omitted.
    pub fn list_unrecorded_streams(&self, held: &AliasSet) -> Vec<StreamId> {
        self.table.copies().collect_unrecorded(held).iter_streams().map(|(stream, _)| stream).collect()
    }

    /// `max_relayed_bytes` bounds what a robot sends of other robots' headers to a satellite or station.
    pub fn open_link(&mut self, peer: NodeId, peer_role: Role, max_relayed_bytes: u64) {
        let HeaderSettings { node, role, cycle_ms, .. } = self.settings;
        // Stations forward new headers to each other, and also copy them from payloads, so comparing rarely finds any.
        let request_period_ms = if role == Role::Station { 8 * cycle_ms } else { cycle_ms / 8 };
        let settings = LinkSettings { node, role, peer, peer_role, request_period_ms, max_relayed_bytes };
        self.links.insert(peer, HeaderLink::new(settings));
        self.is_copy_due = true;
        self.due_peers.insert(peer);
    }

    pub fn prefetch_links(&self, max_link_count: usize) {
        self.links.values().take(max_link_count).for_each(prefetch_value);
    }

    pub fn close_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
        self.due_peers.remove(&peer);
        self.acknowledgements.remove(&peer);
        self.station_neighbors.remove(&peer);
        self.grouping.remove_link(peer);
    }

    /// Sets how many bytes of headers this robot may still receive from `peer`. `None` removes the limit.
    pub fn set_allowance(&mut self, peer: NodeId, allowance_bytes: Option<u64>) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.set_allowance(allowance_bytes);
        }
    }

    /// Sets the bytes per millisecond that history may take on the link to `peer`. `None` removes the limit.
    pub fn set_history_rate(&mut self, peer: NodeId, history_rate: Option<f64>) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.set_history_rate(history_rate);
        }
    }

    /// Notes the stations that the station `peer` is linked to, and therefore sends its new headers to.
    pub fn set_station_neighbors(&mut self, peer: NodeId, neighbors: Vec<NodeId>) {
        self.station_neighbors.insert(peer, neighbors);
    }

    pub fn has_blocked_writes(&self) -> bool {
        self.waiting_tick_count >= BLOCKED_WRITE_TICK_COUNT
    }

    /// `held` is the node's whole payloads.
    pub fn handle_tick(&mut self, held: &AliasSet, now: Timestamp) {
        self.waiting_tick_count += u32::from(!self.table.is_idle() || !self.batch_writes.is_empty());
        self.table.review_postponed(now);
        self.is_copy_due |=
            self.settings.role != Role::Robot || self.grouping.poll_group(self.links.keys().copied(), now);
        // A stream retires after an idle cycle, and needs a checkpoint first.
        let retirement_period_ms =
            if self.settings.role == Role::Station { self.settings.cycle_ms / 2 } else { i64::MAX };
        if self.table.is_idle() && self.checkpoint_timer.poll(now, CHECKPOINT_PERIOD_MS.min(retirement_period_ms)) {
            self.table.write_checkpoint(held, &self.rules);
            // Any copy closes a robot's group, so those of its downloads wait for this or for the next link.
            self.is_copy_due |= self.table.copies().has_others();
        }
        if self.settings.role == Role::Station {
            self.table.review_pending(held, &self.rules, now);
            self.table.split_comparison().1.review_requested(held);
        }
        if self.settings.role != Role::Robot || self.interest.is_some() {
            let change = self.table.remove_expired(&self.rules, now);
            self.apply_change(change, None);
        }
        self.due_peers.extend(self.links.iter().filter(|(_, link)| link.has_work(now)).map(|(peer, _)| *peer));
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: HeaderMessage,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let peer_kinds = KindSet(message.distinct_kinds);
        let HeaderMessage { request_id, body, .. } = message;
        if let Some(HeaderBody::Request(HeaderRequest { is_last: true, reads_gaps, .. })) = body {
            if !reads_gaps {
                self.outdated_peers.insert(peer);
                return Err(ProtocolError::OutdatedRelease);
            }
            self.outdated_peers.remove(&peer);
        }
        self.apply_clock_reading(now);
        let new_id = self.generate_id();
        let Some(link) = self.links.get_mut(&peer) else { return Ok(()) };
        match body {
            // Batches and claims name kinds by index.
            Some(HeaderBody::Request(part))
                if find_renumbered_kinds(&part.kind_hashes, self.rules.kind_hashes()).0 != 0 =>
            {
                self.close_link(peer)
            }
            Some(HeaderBody::Request(part)) => {
                if (self.settings.role, link.peer_role()) == (Role::Station, Role::Satellite) {
                    self.table.add_reported_deletions(&part.deleted_headers);
                }
                let request = RequestMessage { request_id, peer_kinds, part };
                link.receive_request(request, new_id, &mut self.recent_requests, &self.table, &self.rules, now)?;
                if (self.settings.role, link.peer_role()) == (Role::Station, Role::Station) {
                    let (index, comparison) = self.table.split_comparison();
                    link.get_pending_aliases().inspect(|aliases| comparison.add_requested(aliases, index));
                }
                self.due_peers.insert(peer);
            }
            Some(HeaderBody::Batch(batch)) => self.receive_batch(peer, request_id, peer_kinds, batch, now),
            Some(HeaderBody::Claim(claim)) => {
                if let Some(claim) = reconcile_clocks(claim, now) {
                    link.receiver_mut().add_claim(request_id, claim);
                    self.apply_pending_claim(peer, now);
                }
            }
            Some(HeaderBody::Acknowledge(batch_index)) => {
                link.receive_acknowledgement(request_id, batch_index);
                self.due_peers.insert(peer);
            }
            None => {}
        }
        Ok(())
    }

    fn receive_batch(
        &mut self,
        sender: NodeId,
        request_id: u32,
        peer_kinds: KindSet,
        mut batch: HeaderBatch,
        now: Timestamp,
    ) {
        let content = std::mem::take(&mut batch.content);
        let allocated_bytes = get_header_allocated_bytes(batch.header_count.into(), content.len() as u64);
        let write = BatchWrite { sender, request_id, peer_kinds, batch, allocated_bytes };
        let unwritten_bytes: u64 = self.batch_writes.values().map(|write| write.allocated_bytes).sum();
        // A station [declines no header](trimmed) for lack of space.
        let free_bytes = if self.settings.role == Role::Station { u64::MAX } else { self.table.get_free_bytes() };
        if content.is_empty() {
            self.finish_batch(write, Some(WrittenHeaders::default()), now);
        } else if unwritten_bytes >= free_bytes.min(MAX_UNWRITTEN_BYTES) {
            self.finish_batch(write, None, now);
        } else {
            let id = self.generate_id();
            self.batch_writes.insert(id, write);
            self.actions.push(Action::WriteHeaders { id, write: HeaderWrite::Receive { sender, content } });
        }
    }

    /// Takes the result of [`Action::WriteHeaders`]: `None` if it failed.
    pub fn finish_write(&mut self, id: u32, result: Option<WrittenHeaders>, now: Timestamp) {
        self.waiting_tick_count = 0;
        if let Some(write) = self.batch_writes.remove(&id) {
            return self.finish_batch(write, result, now);
        }
        let change = self.table.finish_write(result, &self.rules, now);
        self.apply_change(change, None);
    }

    fn finish_batch(&mut self, write: BatchWrite, result: Option<WrittenHeaders>, now: Timestamp) {
        let BatchWrite { sender, request_id, peer_kinds, batch, .. } = write;
        let is_whole = result.as_ref().is_some_and(|written| {
            let header_count: u32 = written.headers.iter().map(|word| word.bits.count_ones()).sum();
            !batch.is_partial && !written.has_rejections && header_count >= batch.header_count
        });
        if let Some(written) = result {
            let sender_role = self.links.get(&sender).map(HeaderLink::peer_role);
            if (self.settings.role, sender_role) == (Role::Satellite, Some(Role::Robot)) {
                self.table.exempt_expired(&written.blocks, &self.rules, now);
            }
            let change = self.table.insert_blocks(written.blocks, &self.rules, now);
            let is_current = self.links.get_mut(&sender).is_some_and(|link| link.receiver_mut().is_current(request_id));
            if is_whole && is_current && peer_kinds == self.rules.distinct_kinds() {
                self.table.insert_skipped(&batch, &self.rules, now);
                self.table.insert_obsolete(&batch, &self.rules, now);
            }
            if let Some(link) = self.links.get_mut(&sender).filter(|link| link.peer_role() != Role::Station) {
                if link.is_serving(batch.sender_request_id) {
                    link.record_received(self.table.index(), &written.headers, &change.arrivals);
                } else {
                    // The sender may have deleted these headers before its present request.
                    link.add_arrivals(self.table.index(), &change.arrivals);
                }
            }
            self.apply_change(change, Some(sender));
        }
        let Some(link) = self.links.get_mut(&sender) else { return };
        if batch.needs_acknowledgement {
            self.acknowledgements.insert(sender, link.build_acknowledgement(request_id, batch.index, &self.rules));
        }
        if is_whole && batch.reaches_max_bytes {
            link.receiver_mut().invalidate_request();
        } else if is_whole {
            link.receiver_mut().record_stored_batch(request_id, batch.index);
            self.apply_pending_claim(sender, now);
        } else {
            link.receiver_mut().record_failed_batch(request_id);
        }
    }

    fn apply_clock_reading(&mut self, now: Timestamp) {
        let change = self.table.apply_clock_reading(now);
        self.apply_change(change, None);
    }

    fn apply_pending_claim(&mut self, peer: NodeId, now: Timestamp) {
        if let Some(link) = self.links.get_mut(&peer)
            && let Some(claim) = link.receiver_mut().take_claim()
        {
            let scope = link.get_requested_scope(&self.table);
            self.table.accept_claim(claim, &scope, link.peer_role(), self.settings.cycle_ms, &self.rules, now);
        }
    }

    /// Passes new headers to the links, except to `sender` and to the stations that get them from elsewhere.
    fn apply_change(&mut self, change: TableChange, sender: Option<NodeId>) {
        if change.invalidates_requests {
            self.invalidate_requests();
        }
        if change.arrivals.is_empty() {
            return;
        }
        // A robot's other copies are of payloads that it has downloaded, whose headers their carriers have already.
        let is_robot_copy = self.settings.role == Role::Robot && sender.is_none();
        let is_own = |arrival: &&Arrival| arrival.get_source() == self.settings.node;
        let own_copies = is_robot_copy.then(|| Vec::from_iter(change.arrivals.iter().filter(is_own).copied()));
        let served_stations = sender.and_then(|sender| self.station_neighbors.get(&sender));
        // Each station copies the headers of the payloads that it stores.
        let is_station_copy = self.settings.role == Role::Station && sender.is_none() && !change.is_requested;
        for (peer, link) in &mut self.links {
            let is_served = Some(*peer) == sender
                || served_stations.is_some_and(|stations| stations.contains(peer))
                || (is_station_copy && link.peer_role() == Role::Station);
            if !is_served {
                let own_copies = own_copies.as_ref().filter(|_| link.peer_role() != Role::Robot);
                link.add_arrivals(self.table.index(), own_copies.unwrap_or(&change.arrivals));
            }
        }
    }

    /// Makes each link repeat its request, because what the last one said of this node no longer holds.
    fn invalidate_requests(&mut self) {
        for (peer, link) in &mut self.links {
            link.receiver_mut().invalidate_request();
            self.due_peers.insert(*peer);
        }
    }

    /// Appends the store's writes, and the acknowledgements of batches.
    pub fn poll_actions(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        actions.append(&mut self.actions);
        if !self.table.has_deletion_backlog() {
            actions.extend(std::mem::take(&mut self.acknowledgements).into_values());
        }
        self.apply_clock_reading(now);
        if self.batch_writes.is_empty() {
            self.table.adopt_kind_indexes(&self.rules);
        }
        let sends_claims = self.settings.role == Role::Station && self.links.values().any(HeaderLink::sends_claims);
        // After a burst of puts, waiting for the tick would only let the copies pile up.
        let may_copy = self.is_copy_due || (self.settings.role == Role::Robot && self.table.copies().has_full_write());
        if !self.has_suspended_table_writes
            && let Some((write, change)) = self.table.start_write(&self.rules, may_copy, sends_claims, now)
        {
            self.apply_change(change, None);
            actions.push(Action::WriteHeaders { id: self.generate_id(), write });
        }
        let change = self.table.update_gaps(&self.rules);
        self.apply_change(change, None);
        self.is_copy_due &= self.table.copies().has_waiting();
    }

    /// Returns a peer for which [`Self::poll_message`] may have got something to send.
    pub fn pop_due_peer(&mut self) -> Option<NodeId> {
        self.due_peers.pop_first()
    }

    /// Makes `peer` due, because its link can take more.
    pub fn resume_link(&mut self, peer: NodeId) {
        self.due_peers.insert(peer);
    }

    /// Returns the next message for `peer`, of about `max_bytes` at most, with its estimated size.
    pub fn poll_message(&mut self, peer: NodeId, max_bytes: usize, now: Timestamp) -> Option<(Action, usize)> {
        // No claim may precede the gaps of what has changed since the last `poll_actions`.
        let change = self.table.update_gaps(&self.rules);
        self.apply_change(change, None);
        let request_id = self.generate_id();
        let link = self.links.get_mut(&peer)?;
        if (self.settings.role != Role::Robot || self.interest.is_some()) && link.is_request_due(now) {
            link.send_request(request_id, &self.table, &self.rules, now);
        }
        link.poll_message(&self.table, &self.rules, max_bytes, now)
    }

    fn generate_id(&mut self) -> u32 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }
}
