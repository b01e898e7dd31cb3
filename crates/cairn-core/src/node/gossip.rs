//! Spreading records: who needs which, and what each does on arrival.
//!
//! A sender announces versions and the receiver requests what it lacks, so no node keeps a history per peer.
//! Stations push new records to each other at once.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::StreamId;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Message, RecordList, RecordVersion};
use cairn_model::record::{Audience, MAX_RECORD_BYTES, Record, RecordKey, RecordKind};
use cairn_model::record_body::{Demand, LeaseRenewal};
use prost::Message as _;

use super::Node;
use super::persistence::EntryKey;
use super::receipts::AUDIT_CYCLES;
use crate::driver::{Action, RequestError, RequestId};
use crate::record_table::{HeardRecord, get_robot_subjects};
use crate::session::Session;
use crate::timer::has_elapsed;

const ANNOUNCEMENT_ENTRY_COUNT: usize = 256;
/// Bookings and leases are forgotten after this many cycles, and receipts this recent go to their robot unasked.
const RECENT_CYCLES: i64 = 3;
/// A version is a time. That of a custody claim is followed by random bits, because a station that has lost its disk
/// and its clock could otherwise sign two claims with one version, and the second would never replace the first.
const CLAIM_NONCE_BITS: u32 = 16;
const MAX_OPEN_STREAM_COUNT: usize = 1024;

pub fn send_announcement(session: &mut Session, entries: &[RecordVersion]) {
    let mut parts = entries.chunks(ANNOUNCEMENT_ENTRY_COUNT);
    let last_part = parts.next_back().unwrap_or_default();
    for (part, is_last) in parts.map(|part| (part, false)).chain([(last_part, true)]) {
        session.send_bulk(Message::Announce(RecordList { entries: part.to_vec(), is_last }).into_bytes());
    }
}

/// Returns whether a station must compare a record of this kind in its own name with what it holds.
fn is_custody_claim(kind: RecordKind) -> bool {
    matches!(kind, RecordKind::RECEIPT | RecordKind::INCARNATIONS)
}

fn get_version_time(kind: RecordKind, version: u64) -> Timestamp {
    (if is_custody_claim(kind) { version >> CLAIM_NONCE_BITS } else { version }) as Timestamp
}

impl Node {
    /// Signs and spreads a new version of one of this node's records. Returns `None` if it exceeds the size limit.
    pub(super) fn publish_record(&mut self, kind: RecordKind, subject: u64, body: &[u8]) -> Option<Record> {
        let key = RecordKey { kind, subject, author: self.config.id };
        let previous_time = self.records.get_version(key).map_or(0, |version| get_version_time(kind, version));
        let mut version = self.now.max(previous_time.saturating_add(1)).max(0) as u64;
        if is_custody_claim(kind) {
            version = version << CLAIM_NONCE_BITS | self.generate_nonce() >> (u64::BITS - CLAIM_NONCE_BITS);
        }
        let record = Some(Record::sign(key, version, body, &*self.config.signer))
            .filter(|record| record.as_bytes().len() <= MAX_RECORD_BYTES)?;
        self.accept_record(record.clone(), None);
        Some(record)
    }

    pub(super) fn publish_operator_records(&mut self, request: RequestId, records: Vec<Record>) {
        if let Some(index) =
            records.iter().position(|record| record.key.kind != RecordKind::OPERATOR || !self.is_authentic(record))
        {
            return self.fail_request(request, RequestError::InvalidOperatorRecord(index));
        }
        self.persistence.write_for_request(request, records.iter().map(|record| EntryKey::Record(record.key)));
        for record in records {
            if self.records.get_version(record.key) < Some(record.version) {
                self.accept_record(record, None);
            }
        }
    }

    fn is_authentic(&self, record: &Record) -> bool {
        let role = self.config.fleet.get_role(record.key.author);
        let is_authorized = match record.key.kind {
            RecordKind::OPERATOR => record.key.author == NodeId::OPERATOR,
            RecordKind::INCARNATIONS | RecordKind::RECEIPT | RecordKind::ACTIVITY | RecordKind::RELAY_REQUEST => {
                role == Some(Role::Station)
            }
            RecordKind::DEMAND => role == Some(Role::Robot),
            RecordKind::LEASE | RecordKind::BOOKING => matches!(role, Some(Role::Satellite | Role::Station)),
            _ => role.is_some(),
        };
        is_authorized && record.verify(&*self.config.signer)
    }

    pub(super) fn receive_record(&mut self, peer: NodeId, record: Record) {
        let (key, is_station) = (record.key, self.role == Role::Station);
        let Some(session) = self.sessions.get_mut(&peer) else { return };
        session.awaited_records.remove(&key);
        if !is_station || session.peer_role != Role::Station {
            session.known_versions.insert(key, record.version);
        }
        let current = self.records.get(key).map(|heard| &heard.record);
        if let Some(newer) = current.filter(|current| key.author == peer && current.version > record.version) {
            // The author has lost its disk or its clock. It republishes above the version that it gets back.
            session.send_bulk(Message::Record(newer.as_bytes().clone()).into_bytes());
        }
        let is_newer = current.is_none_or(|current| current.version < record.version);
        let (is_own, is_peer_demand) =
            (key.author == self.config.id, key.kind == RecordKind::DEMAND && key.author == peer);
        if !(is_newer || is_own || is_peer_demand) || self.has_expired(key.kind, record.version) {
            return;
        }
        if !self.is_authentic(&record) {
            self.counters.rejected_record_count += 1;
            return;
        }
        if is_own {
            return self.receive_own_record(record, is_newer);
        }
        if is_peer_demand {
            self.with_session(peer, |node, session| {
                session.demand = Demand::decode(record.body()).ok().map(|demand| (demand, node.now));
                node.plan_link(session);
                // The demand names the streams whose receipts the robot needs.
                session.announced_generation = 0;
            });
        }
        if is_newer {
            self.accept_record(record, Some(peer));
        }
    }

    /// Handles a record that this node wrote, perhaps on a disk that it no longer has.
    fn receive_own_record(&mut self, record: Record, is_newer: bool) {
        let key = record.key;
        let current_body = self.records.get(key).map(|heard| heard.record.body());
        if is_newer {
            self.records.insert(HeardRecord { record: record.clone(), heard_at: self.now, sender_role: None });
        }
        if is_custody_claim(key.kind) {
            self.check_own_claim(&record, is_newer);
        } else if let (true, Some(body)) = (is_newer, current_body) {
            self.publish_record(key.kind, key.subject, &body);
        }
    }

    /// Stores, applies and forwards an authentic record that is newer than the one held.
    fn accept_record(&mut self, record: Record, sender: Option<NodeId>) {
        let key = record.key;
        let is_urgent = matches!(key.kind, RecordKind::INCARNATIONS | RecordKind::OPERATOR);
        if is_urgent {
            self.persistence.write_entry(EntryKey::Record(key));
        } else if key.kind == RecordKind::RECEIPT || (key.kind == RecordKind::HEALTH && self.role == Role::Station) {
            self.persistence.write_entry_later(EntryKey::Record(key));
        }
        let source = sender.and_then(|sender| self.sessions.get(&sender));
        let sender_role = source.map(|session| session.peer_role);
        let served: smallvec::SmallVec<[NodeId; 16]> =
            source.iter().flat_map(|session| &session.peer_neighbors).copied().chain(sender).collect();
        let mut message = None;
        for session in
            self.sessions.select_mut(|peer, role| (is_urgent || role != Role::Robot) && !served.contains(&peer))
        {
            if self.role == Role::Station && session.peer_role == Role::Station {
                session.send_bulk(
                    message.get_or_insert_with(|| Message::Record(record.as_bytes().clone()).into_bytes()).clone(),
                );
            } else if is_urgent {
                session.request_announcement();
            } else if key.kind == RecordKind::DEMAND && session.peer_role == Role::Satellite {
                session.invalidate_plan(self.now);
            }
        }
        if let (RecordKind::DEMAND, Some(Role::Satellite), Some(session)) =
            (key.kind, sender_role, sender.and_then(|sender| self.sessions.get_mut(&sender)))
        {
            session.invalidate_plan(self.now);
        }
        self.apply_record(HeardRecord { record, heard_at: self.now, sender_role });
    }

    pub(super) fn apply_record(&mut self, heard: HeardRecord) {
        let (record, key) = (&heard.record, heard.record.key);
        match key.kind {
            RecordKind::INCARNATIONS => self.handle_new_incarnation(record),
            RecordKind::RECEIPT => self.review_custody(StreamId(key.subject)),
            RecordKind::LEASE if StreamId(key.subject).source() == self.config.id => {
                self.renew_lease(key.author, &LeaseRenewal::decode(record.body()).unwrap_or_default());
            }
            RecordKind::BOOKING if self.role == Role::Station => {
                self.bookings.insert(record);
                self.apply_relay_booking(record);
            }
            RecordKind::OPERATOR if is_addressed_to(key, self.config.id, self.role) => {
                self.actions.push(Action::ApplyOperatorRecord(record.clone()))
            }
            _ => {}
        }
        let is_for_stations = key.kind == RecordKind::BOOKING
            || (matches!(key.kind, RecordKind::DEMAND | RecordKind::HEALTH) && !self.is_postdated(record));
        self.records.insert(heard);
        self.record_generation += 1;
        self.robot_record_generation += u64::from(!is_for_stations);
    }

    /// Announces the records that the peer needs and has not been told of, on any link but one between stations.
    pub(super) fn announce_records(&mut self, session: &mut Session) {
        // A scan costs time in proportion to the records, so its period does too.
        let period_ms = (session.known_versions.len() as i64 * 250).clamp(1000, 120_000);
        let generation =
            if session.peer_role == Role::Robot { self.robot_record_generation } else { self.record_generation };
        if session.announced_generation == generation || !session.announcement_timer.poll(self.now, period_ms) {
            return;
        }
        let is_requested = std::mem::replace(&mut session.announced_generation, generation) == u64::MAX;
        let mut entries = match (self.role, session.peer_role) {
            (_, Role::Robot) => self.list_records_for_robot(session),
            (Role::Station, _) => self.list_records_for_satellite(session),
            _ => self.list_carried_records(session),
        };
        entries.retain(|entry| {
            let is_news = session.known_versions.get(&entry.key()).is_none_or(|version| *version < entry.version);
            if is_news {
                session.known_versions.insert(entry.key(), entry.version);
            }
            is_news
        });
        if is_requested || !entries.is_empty() {
            entries.sort_by_key(|entry| entry.key().kind);
            send_announcement(session, &entries);
        }
    }

    fn list_versions(&self, is_selected: impl Fn(&HeardRecord) -> bool) -> Vec<RecordVersion> {
        self.records.iter().filter(|heard| is_selected(heard)).map(|heard| to_version(&heard.record)).collect()
    }

    /// Returns what a robot or satellite passes towards the stations.
    fn list_carried_records(&self, session: &Session) -> Vec<RecordVersion> {
        self.list_versions(|heard| {
            let key = heard.record.key;
            match key.kind {
                RecordKind::INCARNATIONS | RecordKind::OPERATOR | RecordKind::RELAY_REQUEST => true,
                RecordKind::RECEIPT if key.author == session.peer => true,
                // A robot may hold the only receipt that shows a restarted station what it has lost.
                RecordKind::RECEIPT if self.role == Role::Robot => self.has_station_restarted_within(AUDIT_CYCLES / 2),
                _ if self.role == Role::Robot => key.author == self.config.id,
                _ => {
                    session.peer_role == Role::Satellite
                        || !has_elapsed(self.now, heard.heard_at, RECENT_CYCLES * self.get_cycle_ms())
                }
            }
        })
    }

    fn list_records_for_robot(&mut self, session: &Session) -> Vec<RecordVersion> {
        let addressed = self
            .records
            .iter_kind(RecordKind::OPERATOR)
            .filter(|record| is_addressed_to(record.key, session.peer, Role::Robot));
        let common = [RecordKind::INCARNATIONS, RecordKind::RELAY_REQUEST].map(|kind| self.records.iter_kind(kind));
        let mut entries: Vec<_> = common.into_iter().flatten().chain(addressed).map(to_version).collect();
        self.add_robot_records(session.peer, session.demand.as_ref().map(|(demand, _)| demand), &mut entries);
        entries
    }

    fn list_records_for_satellite(&mut self, session: &Session) -> Vec<RecordVersion> {
        let satellite = session.peer;
        if self.has_relay_audience(satellite) {
            return self.list_versions(|_| true);
        }
        let urgent = [RecordKind::INCARNATIONS, RecordKind::OPERATOR, RecordKind::RELAY_REQUEST]
            .map(|kind| self.records.iter_kind(kind));
        // The health record tells stations across a partition that this one is alive.
        let health = self.records.get_singleton(RecordKind::HEALTH, self.config.id).map(|heard| &heard.record);
        let mut entries: Vec<_> = urgent.into_iter().flatten().chain(health).map(to_version).collect();
        let robots: BTreeSet<_> = if self.config.plan.has_contact(self.config.id, satellite, session.opened_at) {
            let passes = self.iter_coming_contacts(satellite, Role::Robot, self.compute_staging_horizon_ms(satellite));
            passes.map(|contact| contact.get_peer(satellite)).collect()
        } else {
            // The clock or the plan is wrong, so the satellite may pass any robot.
            self.config.fleet.iter_role(Role::Robot).collect()
        };
        for robot in robots {
            let demand = self.records.decode_singleton::<Demand>(RecordKind::DEMAND, robot);
            self.add_robot_records(robot, demand.as_ref(), &mut entries);
        }
        for stream in &session.peer_custody_streams {
            self.add_witness_receipts(*stream, &mut entries);
        }
        entries
    }

    /// Adds the leases of `robot`, and receipts for the streams that it may still have in custody.
    fn add_robot_records(&mut self, robot: NodeId, demand: Option<&Demand>, entries: &mut Vec<RecordVersion>) {
        entries.extend(self.records.iter_subjects(RecordKind::LEASE, get_robot_subjects(robot)).map(to_version));
        entries.extend(self.records.find_activity(robot).map(to_version));
        // A record from a clock that ran ahead hides its successors until the robot hears it and republishes above it.
        let own = [RecordKind::DEMAND, RecordKind::HEALTH].map(|kind| self.records.get_singleton(kind, robot));
        let postdated = own.into_iter().flatten().map(|heard| &heard.record).filter(|record| self.is_postdated(record));
        entries.extend(postdated.map(to_version));
        let receipts = self.records.iter_subjects(RecordKind::RECEIPT, get_robot_subjects(robot));
        let recent = receipts.filter(|record| demand.is_none() || self.is_recent(record.key.kind, record.version));
        let open = demand.into_iter().flat_map(|demand| &demand.open_streams).take(MAX_OPEN_STREAM_COUNT);
        let streams: BTreeSet<_> = recent.map(|record| record.key.subject).chain(open.copied()).map(StreamId).collect();
        for stream in streams {
            self.add_witness_receipts(stream, entries);
        }
    }

    fn add_witness_receipts(&mut self, stream: StreamId, entries: &mut Vec<RecordVersion>) {
        let witnesses = self.records.get_evidence(stream, &self.config.fleet).witnesses.clone();
        let receipts = self.records.iter_subjects(RecordKind::RECEIPT, stream.0..=stream.0);
        entries.extend(receipts.filter(|record| witnesses.contains(&record.key.author)).map(to_version));
    }

    pub(super) fn request_records(&mut self, session: &mut Session, announced: &RecordList) {
        let mut entries = Vec::new();
        for entry in &announced.entries {
            let (key, version) = (entry.key(), self.records.get_version(entry.key()));
            if !self.is_backbone(session.peer_role) {
                let known_version = session.known_versions.entry(key).or_default();
                *known_version = entry.version.max(*known_version);
            }
            if key.kind == RecordKind::RECEIPT && version == Some(entry.version) {
                // A satellite passes on what it has heard recently, and a wiped station needs old receipts too.
                self.records.refresh_record(key, self.now);
            }
            // Any other version of an own claim may come from a disk that this station has lost.
            let is_own_claim =
                key.author == self.config.id && is_custody_claim(key.kind) && version != Some(entry.version);
            let needs_check = is_own_claim && (key.kind == RecordKind::INCARNATIONS || self.is_auditing_claims());
            if needs_check || (version < Some(entry.version) && !self.has_expired(key.kind, entry.version)) {
                if is_custody_claim(key.kind) && self.is_catching_up() {
                    session.awaited_records.insert(key);
                }
                entries.push(RecordVersion::new(key, 0));
            }
        }
        session.has_announcement |= announced.is_last;
        if !entries.is_empty() {
            session.send_urgent(Message::Request(RecordList { entries, is_last: false }));
        }
    }

    pub(super) fn send_requested_records(&self, session: &mut Session, requested: &RecordList) {
        let keys: BTreeSet<_> =
            requested.entries.iter().take(ANNOUNCEMENT_ENTRY_COUNT).map(RecordVersion::key).collect();
        for heard in keys.into_iter().filter_map(|key| self.records.get(key)) {
            session.send_bulk(Message::Record(heard.record.as_bytes().clone()).into_bytes());
        }
    }

    /// Bookings and leases expire by version, and are then refused, so that nodes do not keep teaching them to each other.
    fn has_expired(&self, kind: RecordKind, version: u64) -> bool {
        matches!(kind, RecordKind::BOOKING | RecordKind::LEASE) && !self.is_recent(kind, version)
    }

    fn is_postdated(&self, record: &Record) -> bool {
        record.version as Timestamp > self.now + self.get_cycle_ms() / 2
    }

    fn is_recent(&self, kind: RecordKind, version: u64) -> bool {
        !has_elapsed(self.now, get_version_time(kind, version), RECENT_CYCLES * self.get_cycle_ms())
    }

    pub(super) fn remove_expired_records(&mut self) {
        let lifetime_ms = RECENT_CYCLES * self.get_cycle_ms();
        let expired = self.list_versions(|heard| match heard.record.key.kind {
            RecordKind::DEMAND | RecordKind::ACTIVITY => {
                self.role == Role::Satellite && has_elapsed(self.now, heard.heard_at, 8 * lifetime_ms)
            }
            RecordKind::RECEIPT if self.role != Role::Station => {
                // A robot may download its own evicted observation again, and would take custody without its receipts.
                let stream = StreamId(heard.record.key.subject);
                has_elapsed(self.now, heard.heard_at, 8 * lifetime_ms)
                    && stream.source() != self.config.id
                    && self.holdings.held.get_stream(stream).is_none()
            }
            kind => self.has_expired(kind, heard.record.version),
        });
        for key in expired.iter().map(RecordVersion::key) {
            self.records.remove(key);
            if key.kind == RecordKind::RECEIPT {
                self.persistence.write_entry_later(EntryKey::Record(key));
            }
        }
        self.bookings.remove_before(self.now - lifetime_ms);
    }
}

fn to_version(record: &Record) -> RecordVersion {
    RecordVersion::new(record.key, record.version)
}

fn is_addressed_to(operator_key: RecordKey, node: NodeId, role: Role) -> bool {
    match operator_key.split_operator_subject().0 {
        Audience::All => true,
        Audience::Stations => role == Role::Station,
        Audience::Node(addressee) => addressee == node,
    }
}
