//! Headers of distinct kinds travel ahead of their payloads, on every link. docs/headers.md describes the protocol.
//!
//! Stations and satellites carry every recent header, and a robot those of the ground around it. On each link, a node
//! *requests* by stating its scope and the aliases that it does not need. The peer answers with *batches* of the rest,
//! keeps sending what arrives later, and *claims* completeness whenever it has nothing left to send.
//!
//! Envelopes stay outside the state machine: the driver reads them for [`Action::SendHeaders`], and verifies and stores
//! them for [`Action::WriteHeaders`].

mod claims;
mod index;
mod link;
mod queue;
mod receiver;
mod rules;
mod scope;
mod sender;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, AliasSetError, SEQUENCE_LIMIT};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::header_message::{AliasWord, HeaderBatch, HeaderBody, HeaderMessage, WORD_BITS};
use cairn_model::header_storage::{
    HeaderQuota, HeaderWrite, RestoredHeaders, WrittenHeaders, get_header_allocated_bytes,
};
use cairn_model::item::Item;
use cairn_model::message::ProtocolError;
use cairn_model::value::{KindSet, ValueModel};

use self::claims::{Claims, reconcile_clocks};
use self::link::{HeaderLink, LinkSettings, RequestMessage};
use self::rules::HeaderRules;
pub use self::scope::HeaderInterest;
use self::scope::Scope;
pub use self::table::PayloadSource;
use self::table::{HeaderTable, TableChange};
use crate::driver::Action;
use crate::timer::Timer;

/// Headers are retained for at least this many cycles, which is long enough to cross the fleet.
const MIN_RETENTION_CYCLES: i64 = 8;
/// After a restart, a station reads the envelopes of the payloads that it stored since the last checkpoint.
const CHECKPOINT_PERIOD_MS: i64 = 3_600_000;
const HISTORY_PERIOD_MS: i64 = 3000;
/// Bounds the memory of the received batches that wait for the store.
const MAX_UNWRITTEN_BYTES: u64 = 128 << 20;
/// Bounds a robot's demand, and the tiles that a station copies for one link.
const MAX_HISTORY_TILE_COUNT: usize = 4096;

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
    peer_kinds: u64,
    /// Without its envelopes.
    batch: HeaderBatch,
    allocated_bytes: u64,
}

pub struct HeaderExchange {
    settings: HeaderSettings,
    rules: HeaderRules,
    table: HeaderTable,
    interest: Option<HeaderInterest>,
    links: BTreeMap<NodeId, HeaderLink>,
    /// The links that may have something to send.
    due_peers: BTreeSet<NodeId>,
    /// By linked station: the stations that it is linked to itself.
    station_neighbors: BTreeMap<NodeId, Vec<NodeId>>,
    /// By write id. The table's own write has no entry.
    batch_writes: BTreeMap<u32, BatchWrite>,
    /// The source of request ids and write ids.
    last_id: u32,
    has_ticked: bool,
    checkpoint_timer: Timer,
    history_timer: Timer,
    actions: Vec<Action>,
}

impl HeaderExchange {
    /// `archived` is what a station holds. Other roles pass an empty set, and call [`Self::add_payload`] for each item.
    pub fn new(settings: HeaderSettings, model: &ValueModel, restored: RestoredHeaders, archived: &AliasSet) -> Self {
        let rules = HeaderRules::new(model, MIN_RETENTION_CYCLES * settings.cycle_ms);
        let capacity_bytes = settings.quota.get_capacity_bytes(u64::MAX);
        Self {
            table: HeaderTable::new(settings.node, settings.role, capacity_bytes, &rules, restored, archived),
            settings,
            rules,
            interest: None,
            links: BTreeMap::new(),
            due_peers: BTreeSet::new(),
            station_neighbors: BTreeMap::new(),
            batch_writes: BTreeMap::new(),
            last_id: 0,
            has_ticked: false,
            checkpoint_timer: Timer::default(),
            history_timer: Timer::default(),
            actions: Vec::new(),
        }
    }

    /// Applies a new manifest. `held` is the node's whole payloads, whose kinds may have become distinct.
    pub fn set_model(&mut self, model: &ValueModel, held: &AliasSet) {
        let rules = HeaderRules::new(model, MIN_RETENTION_CYCLES * self.settings.cycle_ms);
        let has_changed = rules.distinct_kinds() != self.rules.distinct_kinds();
        self.rules = rules;
        if has_changed {
            self.table.reset_kinds(held);
            self.invalidate_requests();
            // Their queues may hold aliases that are no longer redundant.
            self.links.values_mut().for_each(HeaderLink::forget_redundant);
        }
    }

    /// Sets the ground whose headers this robot requests. It requests none before the first call.
    pub fn set_interest(&mut self, interest: HeaderInterest) {
        let scope = Scope::from_interest(&interest, self.rules.resolution());
        if scope != *self.table.scope() {
            self.table.set_scope(scope);
            self.invalidate_requests();
        }
        self.interest = Some(interest);
    }

    /// Returns the declared tiles for which this robot has not yet received the headers of every age.
    pub fn list_missing_history(&self) -> Vec<Tile> {
        let (Claims::Robot(marks), Some(interest)) = (self.table.claims(), &self.interest) else { return Vec::new() };
        let missing = interest.declared_tiles.iter().filter(|tile| !marks.has_history(**tile));
        missing.copied().take(MAX_HISTORY_TILE_COUNT).collect()
    }

    /// Returns the peers for which [`Self::set_history_tiles`] is due: those of a station whose archive has headers
    /// that its table lacks.
    pub fn poll_history_peers(&mut self, now: Timestamp) -> Vec<NodeId> {
        if !matches!(self.table.claims(), Claims::Station(claims) if claims.omitted_until().is_some())
            || !self.history_timer.poll(now, HISTORY_PERIOD_MS)
        {
            return Vec::new();
        }
        let links = self.links.iter().filter(|(_, link)| link.peer_role() != Role::Station && link.has_peer_request());
        links.map(|(peer, _)| *peer).collect()
    }

    /// Makes this station send `peer` the archived headers of any age that touch `tiles`.
    pub fn set_history_tiles(&mut self, peer: NodeId, mut tiles: Vec<Tile>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        tiles.truncate(MAX_HISTORY_TILE_COUNT);
        self.table.request_history(&tiles);
        link.set_history_tiles(tiles, self.table.index(), &self.rules);
        self.due_peers.insert(peer);
    }

    /// Notes a whole payload that this node has stored.
    pub fn add_payload(&mut self, item: &Item, source: PayloadSource, now: Timestamp) {
        let is_distinct = KindSet(self.rules.distinct_kinds()).contains(item.kind);
        // The item may date from before a manifest that has added its kind, so the store decides.
        if is_distinct || item.kind.is_none() {
            self.table.add_payload(item, source, &self.rules, now);
        } else if self.settings.role == Role::Station || item.alias.stream.source() == self.settings.node {
            // Other nodes hold scattered payloads, whose aliases would only add runs to their requests.
            self.table.insert_redundant(AliasWord::from_alias(item.alias));
        }
    }

    /// Returns the space that the table takes from the payloads' capacity.
    pub fn get_excess_bytes(&self) -> u64 {
        self.settings.quota.get_excess_bytes(self.table.index().allocated_bytes())
    }

    /// See [`HeaderQuota::get_capacity_bytes`].
    pub fn set_spare_bytes(&mut self, spare_bytes: u64) {
        let change = self.table.set_capacity(self.settings.quota.get_capacity_bytes(spare_bytes));
        self.apply_change(change, None);
    }

    pub fn set_catching_up(&mut self, is_catching_up: bool, now: Timestamp) {
        self.table.set_catching_up(is_catching_up, now);
    }

    /// A station with retired streams calls this after [`Self::new`] and [`Self::set_model`], which were not told of them.
    pub fn record_unlisted_payloads(&mut self, now: Timestamp) {
        self.table.record_unlisted_payloads(now);
    }

    /// `max_relayed_bytes` bounds what a robot sends of other robots' headers to a satellite or station.
    pub fn open_link(&mut self, peer: NodeId, peer_role: Role, max_relayed_bytes: u64, now: Timestamp) {
        let HeaderSettings { node, role, cycle_ms, .. } = self.settings;
        let request_period_ms = if role == Role::Station { cycle_ms } else { cycle_ms / 8 };
        let settings = LinkSettings { node, role, peer, peer_role, request_period_ms, max_relayed_bytes };
        self.links.insert(peer, HeaderLink::new(settings, now));
        self.due_peers.insert(peer);
    }

    pub fn close_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
        self.station_neighbors.remove(&peer);
    }

    /// Sets how many bytes of headers this robot may still receive from `peer`. `None` removes the limit.
    pub fn set_allowance(&mut self, peer: NodeId, allowance_bytes: Option<u64>) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.set_allowance(allowance_bytes);
        }
    }

    /// Notes the stations that the station `peer` is linked to, and therefore sends its new headers to.
    pub fn set_station_neighbors(&mut self, peer: NodeId, neighbors: Vec<NodeId>) {
        self.station_neighbors.insert(peer, neighbors);
    }

    /// `held` is the node's whole payloads.
    pub fn handle_tick(&mut self, held: &AliasSet, now: Timestamp) {
        self.has_ticked = true;
        if self.table.is_idle() && self.checkpoint_timer.poll(now, CHECKPOINT_PERIOD_MS) {
            self.table.write_checkpoint(held);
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
        let HeaderMessage { request_id, distinct_kinds: peer_kinds, body } = message;
        let new_id = self.generate_id();
        let Some(link) = self.links.get_mut(&peer) else { return Ok(()) };
        match body {
            Some(HeaderBody::Request(part)) => {
                let request = RequestMessage { request_id, peer_kinds, part };
                link.receive_request(request, new_id, &self.table, &self.rules, now)?;
                self.due_peers.insert(peer);
            }
            Some(HeaderBody::Batch(batch)) => self.receive_batch(peer, request_id, peer_kinds, batch, now)?,
            Some(HeaderBody::Claim(claim)) if link.peer_role() != Role::Robot => {
                if let Some(claim) = reconcile_clocks(claim, now) {
                    link.receiver_mut().add_claim(request_id, claim);
                    self.apply_pending_claim(peer);
                }
            }
            Some(HeaderBody::Acknowledge(batch_index)) => {
                link.receive_acknowledgement(request_id, batch_index);
                self.due_peers.insert(peer);
            }
            Some(HeaderBody::Claim(_)) | None => {}
        }
        Ok(())
    }

    fn receive_batch(
        &mut self,
        sender: NodeId,
        request_id: u32,
        peer_kinds: u64,
        mut batch: HeaderBatch,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        if let Some(word) = batch.redundant.iter().find(|word| word.index >= SEQUENCE_LIMIT / WORD_BITS) {
            return Err(AliasSetError::SequenceTooLarge(u64::from(word.index) * u64::from(WORD_BITS)).into());
        }
        let header_count = batch.header_count;
        let envelopes = std::mem::take(&mut batch.envelopes);
        let allocated_bytes = get_header_allocated_bytes(header_count.into(), envelopes.len() as u64);
        let write = BatchWrite { sender, request_id, peer_kinds, batch, allocated_bytes };
        let unwritten_bytes: u64 = self.batch_writes.values().map(|write| write.allocated_bytes).sum();
        if header_count == 0 {
            self.finish_batch(write, Some(WrittenHeaders::default()), now);
        } else if unwritten_bytes >= self.table.get_free_bytes().min(MAX_UNWRITTEN_BYTES) {
            self.finish_batch(write, None, now);
        } else {
            let id = self.generate_id();
            self.batch_writes.insert(id, write);
            self.actions.push(Action::WriteHeaders { id, write: HeaderWrite::Receive { sender, envelopes } });
        }
        Ok(())
    }

    /// Takes the result of [`Action::WriteHeaders`]: `None` if it failed.
    pub fn finish_write(&mut self, id: u32, result: Option<WrittenHeaders>, now: Timestamp) {
        if let Some(write) = self.batch_writes.remove(&id) {
            return self.finish_batch(write, result, now);
        }
        let change = self.table.finish_write(result, &self.rules, now);
        self.apply_change(change, None);
    }

    fn finish_batch(&mut self, write: BatchWrite, result: Option<WrittenHeaders>, now: Timestamp) {
        let BatchWrite { sender, request_id, peer_kinds, batch, .. } = write;
        let is_whole = result.as_ref().is_some_and(|written| written.entries.len() == batch.header_count as usize);
        if let Some(written) = result {
            let change = self.table.insert_entries(&written.entries, &self.rules, now);
            if peer_kinds == self.rules.distinct_kinds() {
                batch.redundant.into_iter().for_each(|word| self.table.extend_redundant(word));
            }
            // The sender may have deleted these headers before its present request. A claim must then cover them.
            if let Some(link) = self.links.get_mut(&sender)
                && link.peer_role() != Role::Station
                && !link.is_serving(batch.sender_request_id)
            {
                link.add_arrivals(self.table.index(), &change.arrivals);
            }
            self.apply_change(change, Some(sender));
        }
        let Some(link) = self.links.get_mut(&sender) else { return };
        if batch.needs_acknowledgement {
            self.actions.push(link.build_acknowledgement(request_id, batch.index, &self.rules));
        }
        if is_whole {
            link.receiver_mut().record_stored_batch(request_id, batch.index);
            self.apply_pending_claim(sender);
        } else {
            link.receiver_mut().record_failed_batch(request_id);
        }
    }

    fn apply_pending_claim(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer)
            && let Some(claim) = link.receiver_mut().take_claim()
        {
            self.table.accept_claim(claim, link.peer_role());
        }
    }

    /// Passes new headers to the links, except to `sender` and to the stations that get them from elsewhere.
    fn apply_change(&mut self, change: TableChange, sender: Option<NodeId>) {
        if change.has_deletions {
            self.invalidate_requests();
        }
        if change.arrivals.is_empty() {
            return;
        }
        let served_stations = sender.and_then(|sender| self.station_neighbors.get(&sender));
        // Each station copies the headers of the payloads that it stores.
        let is_station_copy = self.settings.role == Role::Station && sender.is_none();
        for (peer, link) in &mut self.links {
            let is_served = Some(*peer) == sender
                || served_stations.is_some_and(|stations| stations.contains(peer))
                || (is_station_copy && link.peer_role() == Role::Station);
            if !is_served {
                link.add_arrivals(self.table.index(), &change.arrivals);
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

    /// Appends the pending actions, and returns about how many bytes they send. `get_rate` returns the bytes per
    /// millisecond that the link to a peer carries.
    pub fn poll_actions(&mut self, now: Timestamp, get_rate: impl Fn(NodeId) -> f64, actions: &mut Vec<Action>) -> u64 {
        actions.append(&mut self.actions);
        let may_copy = std::mem::take(&mut self.has_ticked) || !self.due_peers.is_empty();
        if let Some((write, change)) = self.table.start_write(&self.rules, may_copy, now) {
            self.apply_change(change, None);
            actions.push(Action::WriteHeaders { id: self.generate_id(), write });
        }
        let has_scope = self.settings.role != Role::Robot || self.interest.is_some();
        let mut sent_bytes = 0;
        while let Some(peer) = self.due_peers.pop_first() {
            let request_id = self.generate_id();
            let Some(link) = self.links.get_mut(&peer) else { continue };
            if has_scope && link.is_request_due(now) {
                link.send_request(request_id, &self.table, &self.rules, now);
            }
            sent_bytes += link.poll_actions(&self.table, &self.rules, get_rate(peer), now, actions);
        }
        sent_bytes
    }

    fn generate_id(&mut self) -> u32 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }
}
