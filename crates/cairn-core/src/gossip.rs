//! Spreading records: who needs which, and the messages that move them.
//!
//! A sender announces versions and the receiver requests what it lacks, so no node keeps a history per peer.
//! Stations also push new records to each other at once.
//!
//! Incarnations travel first, then the manifest's **root**, which lists its pages, and the pages of members and
//! revocations, and then all others. A node applies such a page before it handles anything else. It accepts no receipt
//! or archive summary on a link while the peer has announced one of those records and not yet sent it, or has sent a
//! station's incarnations record whose key the manifest lacks. A station's comparison on that link waits too. What the
//! node has dropped for these reasons, or could not verify, it requests again. An incarnations record that it cannot
//! verify stays in memory, and takes effect together with the manifest that verifies it.
//!
//! To a robot or satellite those records are announced in the urgent lane, ahead of any offer: when a link opens, and as soon
//! as the node has a new one. The peer's evictions then [wait for them](crate::admission::news).

use std::collections::BTreeSet;

use cairn_model::alias::StreamId;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Message, RecordList, RecordVersion};
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::record_body::Demand;
use smallvec::SmallVec;

use crate::context::Context;
use crate::durability::ledger::ReceiptLedger;
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::records::spec::{self, RecordSpec, Storage};
use crate::records::table::{ReceivedRecord, RecordTable, get_robot_subjects};

/// About 6 KB, so that the peer can request the first records while the rest are announced.
const ANNOUNCEMENT_ENTRY_COUNT: usize = 256;
/// Bounds the records of one request that leave in the urgent lane, where they delay offers and replies.
const MAX_URGENT_RECORD_BYTES: usize = 4096;
/// Bounds a demand's list of streams at 8 KB.
pub const MAX_OPEN_STREAM_COUNT: usize = 1024;
/// The kinds that every robot and satellite carries.
pub const FLEET_KINDS: [RecordKind; 4] =
    [RecordKind::INCARNATIONS, RecordKind::OPERATOR, RecordKind::RELAY_REQUEST, RecordKind::UPLOAD_REQUEST];

/// Which receipts and incarnations a station requests beyond the newer ones.
#[derive(Clone, Copy, Default)]
pub struct ClaimAudit {
    /// Whether it requests every other version of its own receipts.
    pub checks_own_receipts: bool,
    /// Whether its comparison of state waits for the claims that it requests.
    pub awaits_claims: bool,
}

pub fn to_version(record: &Record) -> RecordVersion {
    let mut entry = RecordVersion::new(record.key, record.version);
    entry.fingerprint = record.get_fingerprint();
    entry
}

pub fn list_versions(records: &RecordTable, is_selected: impl Fn(&ReceivedRecord) -> bool) -> Vec<RecordVersion> {
    records.iter().filter(|received| is_selected(received)).map(|received| to_version(&received.record)).collect()
}

/// Sends `entries` as one complete announcement, in the order in which the records travel.
pub fn send_announcement(link: &mut Link, mut entries: Vec<RecordVersion>) {
    entries.sort_by_key(|entry| spec::get_travel_rank(entry.key()));
    let mut parts = entries.chunks(ANNOUNCEMENT_ENTRY_COUNT);
    let last_part = parts.next_back().unwrap_or_default();
    for (part, is_last) in parts.map(|part| (part, false)).chain([(last_part, true)]) {
        link.send_bulk(Message::Announce(RecordList { entries: part.to_vec(), is_last }).into_bytes());
    }
}

/// Announces those of `records` that can void receipts in the urgent lane, where no offer overtakes them. A station evicts
/// nothing, so it gets them with the other records.
pub fn announce_losses<'a>(link: &mut Link, records: impl IntoIterator<Item = &'a Record>) {
    if link.peer_role() == Role::Station {
        return;
    }
    let versions = records.into_iter().filter(|record| spec::can_void_receipts(record.key)).map(to_version);
    let entries: Vec<_> = versions.filter(|entry| link.exchange_mut().record_announced(entry)).collect();
    for part in entries.chunks(ANNOUNCEMENT_ENTRY_COUNT) {
        link.send_urgent(Message::Announce(RecordList { entries: part.to_vec(), is_last: false }));
    }
}

/// Passes a new version on to the open links that neither `sender` nor its neighbours are at the other end of.
pub fn forward_record(context: &Context, links: &mut LinkTable, record: &Record, sender: Option<NodeId>) {
    let is_urgent = RecordSpec::for_kind(record.key.kind).storage == Storage::Urgent;
    let is_demand = record.key.kind == RecordKind::DEMAND;
    let neighbors = sender.iter().flat_map(|sender| &links[*sender].peer_state().neighbors);
    let served: SmallVec<[NodeId; 16]> = neighbors.copied().chain(sender).collect();
    let mut message = None;
    for link in links.select_mut(|peer, role| (is_urgent || role != Role::Robot) && !served.contains(&peer)) {
        if link.is_backbone() {
            link.send_bulk(
                message.get_or_insert_with(|| Message::Record(record.as_bytes().clone()).into_bytes()).clone(),
            );
        } else if is_urgent {
            if record.key.is_mergeable_page() {
                // The page that it replaces can have the same version.
                link.exchange_mut().forget_announced(record.key);
            }
            announce_losses(link, [record]);
            link.exchange_mut().request_announcement();
        } else if is_demand && link.peer_role() == Role::Station && context.role == Role::Satellite {
            // The station can still load this satellite for the robot's present pass, which an announcement would miss.
            link.exchange_mut().record_sent(record.key, record.version);
            link.send_bulk(Message::Record(record.as_bytes().clone()).into_bytes());
        }
    }
}

/// Requests the announced records that this node lacks, or must check.
pub fn request_records(
    context: &Context,
    records: &mut RecordTable,
    link: &mut Link,
    announced: &RecordList,
    audit: ClaimAudit,
) {
    if link.is_backbone() {
        link.exchange_mut().start_backbone_announcement();
    }
    let mut entries = Vec::new();
    for entry in &announced.entries {
        let key = entry.key();
        if context.config.signer.is_void(key, entry.version) {
            continue;
        }
        let version = records.get_version(key);
        if !link.is_backbone() {
            link.exchange_mut().record_announced(entry);
        }
        if matches!(key.kind, RecordKind::RECEIPT | RecordKind::ARCHIVE) && version == Some(entry.version) {
            // A satellite passes on what it has received recently, and a wiped station needs old receipts too.
            records.refresh_record(key, context.now);
        }
        let is_claim = RecordSpec::for_kind(key.kind).is_custody_claim;
        // Any other version of an own claim may come from a disk that this station has lost.
        let is_own_claim = is_claim && key.author == context.id() && version != Some(entry.version);
        let needs_check = if key.kind == RecordKind::INCARNATIONS {
            // A lower version may be the later record, from a slow clock.
            records.iter_versions(key).all(|held| held.version != entry.version)
        } else if entry.fingerprint != 0 && version == Some(entry.version) {
            // This node announces no version that the peer has announced, so it sends a page that the peer's precedes.
            send_records(link, records.iter_versions(key).filter(|held| held.get_fingerprint() > entry.fingerprint));
            records.iter_versions(key).all(|held| held.get_fingerprint() < entry.fingerprint)
        } else {
            is_own_claim && audit.checks_own_receipts
        };
        if needs_check || (version < Some(entry.version) && !records.has_expired(context, key, entry.version)) {
            entries.push(start_request(link, key, audit));
            link.exchange_mut().record_prerequisite_version(entry, context.now);
        }
    }
    if announced.is_last {
        link.exchange_mut().record_complete_announcement();
    }
    if !entries.is_empty() {
        link.send_urgent(Message::Request(RecordList { entries, is_last: false }));
    }
}

/// Notes that this node requests `key` on `link`, and returns the entry of the request.
fn start_request(link: &mut Link, key: RecordKey, audit: ClaimAudit) -> RecordVersion {
    if audit.awaits_claims && (RecordSpec::for_kind(key.kind).is_custody_claim || key.kind == RecordKind::OPERATOR) {
        link.exchange_mut().await_record(key);
    }
    if spec::can_void_receipts(key) {
        link.exchange_mut().await_prerequisite(key);
    }
    RecordVersion::new(key, 0)
}

/// Requests records that the peer has sent and this node has dropped. The peer announces a version only once.
pub fn repeat_requests(link: &mut Link, mut keys: Vec<RecordKey>, audit: ClaimAudit) {
    keys.sort_by_key(|key| spec::get_travel_rank(*key));
    for keys in keys.chunks(ANNOUNCEMENT_ENTRY_COUNT) {
        let entries = keys.iter().map(|key| start_request(link, *key, audit)).collect();
        link.send_urgent(Message::Request(RecordList { entries, is_last: false }));
    }
}

/// The first records that can void receipts overtake the bulk lane, because the peer's evictions wait for them. With
/// `has_superseded_pages` none does, because those pages must arrive first.
pub fn send_requested_records(
    records: &RecordTable,
    link: &mut Link,
    requested: &RecordList,
    has_superseded_pages: bool,
) {
    let keys = requested.entries.iter().take(ANNOUNCEMENT_ENTRY_COUNT).map(RecordVersion::key);
    let ranked_keys: BTreeSet<_> = keys.map(|key| (spec::get_travel_rank(key), key)).collect();
    for (_, key) in ranked_keys.iter().filter(|(_, key)| records.get_version(*key).is_none()) {
        link.exchange_mut().forget_announced(*key);
    }
    let mut unsent = ranked_keys.into_iter().flat_map(|(_, key)| records.iter_versions(key)).peekable();
    let (mut total_bytes, can_overtake) = (0, link.peer_role() != Role::Station && !has_superseded_pages);
    while let Some(record) = unsent.next_if(|record| {
        total_bytes += record.as_bytes().len();
        can_overtake && total_bytes <= MAX_URGENT_RECORD_BYTES && spec::can_void_receipts(record.key)
    }) {
        link.send_urgent(Message::Record(record.as_bytes().clone()));
    }
    send_records(link, unsent);
}

pub fn send_records<'a>(link: &mut Link, records: impl IntoIterator<Item = &'a Record>) {
    for record in records {
        link.send_bulk(Message::Record(record.as_bytes().clone()).into_bytes());
    }
}

/// Collects the versions for one announcement.
pub struct Announcement<'a> {
    context: &'a Context,
    records: &'a RecordTable,
    ledger: &'a mut ReceiptLedger,
    entries: Vec<RecordVersion>,
}

impl<'a> Announcement<'a> {
    pub fn new(context: &'a Context, records: &'a RecordTable, ledger: &'a mut ReceiptLedger) -> Self {
        Self { context, records, ledger, entries: Vec::new() }
    }

    pub fn into_entries(self) -> Vec<RecordVersion> {
        self.entries
    }

    pub fn add_records(&mut self, records: impl IntoIterator<Item = &'a Record>) {
        self.entries.extend(records.into_iter().map(to_version));
    }

    /// Adds everything that `robot` needs, for a link to it. `demand` is the one that it sent on that link.
    pub fn add_linked_robot(&mut self, robot: NodeId, demand: Option<&Demand>) {
        let records = self.records;
        self.add_records(
            records.iter_kind(RecordKind::INCARNATIONS).chain(records.iter_kind(RecordKind::RELAY_REQUEST)),
        );
        self.add_records(records.iter_kind(RecordKind::UPLOAD_REQUEST));
        let operator_records = records.iter_kind(RecordKind::OPERATOR);
        self.add_records(operator_records.filter(|record| spec::is_addressed_to(record.key, robot, Role::Robot)));
        self.add_robot_records(robot, demand);
        if self.context.role == Role::Station {
            // The robot may be the only node that can tell the other stations that this one is running.
            self.add_records(records.get_singleton(RecordKind::HEALTH, self.context.id()).map(|it| &it.record));
        }
    }

    /// Adds the leases and activity of `robot`, and receipts for the streams that it may still have in custody.
    pub fn add_robot_records(&mut self, robot: NodeId, demand: Option<&Demand>) {
        let Self { context, records, .. } = *self;
        self.add_records(records.iter_subjects(RecordKind::LEASE, get_robot_subjects(robot)));
        self.add_records(records.find_activity_record(robot));
        // A record from a clock that ran ahead hides its successors until the robot receives it and republishes above it.
        let own = [RecordKind::DEMAND, RecordKind::HEALTH, RecordKind::FIELD_REPORT]
            .map(|kind| records.get_singleton(kind, robot));
        let own = own.into_iter().flatten().map(|received| &received.record);
        self.add_records(own.filter(|record| spec::is_postdated(context, record)));
        let receipts = records.iter_subjects(RecordKind::RECEIPT, get_robot_subjects(robot));
        // The robot may have released a stream on a receipt that is now revoked, and so has not asked for another.
        let is_revoked = |record: &Record| context.fleet().get_role(record.key.author).is_none();
        let recent = receipts.filter(|record| {
            demand.is_none() || is_revoked(record) || spec::is_recent(context, record.key.kind, record.version)
        });
        let open = demand.into_iter().flat_map(|demand| &demand.open_streams).take(MAX_OPEN_STREAM_COUNT);
        let streams: BTreeSet<_> = recent.map(|record| record.key.subject).chain(open.copied()).map(StreamId).collect();
        streams.into_iter().for_each(|stream| self.add_covering_receipts(stream));
    }

    /// Adds a few receipts of `stream` that prove as much as all of them.
    pub fn add_covering_receipts(&mut self, stream: StreamId) {
        let stations = &self.ledger.get_summary(stream).covering_stations;
        let receipts = self.records.iter_subjects(RecordKind::RECEIPT, stream.0..=stream.0);
        self.entries.extend(receipts.filter(|record| stations.contains(&record.key.author)).map(to_version));
    }
}
