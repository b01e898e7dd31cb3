//! One real node, whose peers and disk the test scripts.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedStream};
use cairn_model::claim::{Incarnations, Receipt};
use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::header_storage::{HeaderWrite, RestoredHeaders};
use cairn_model::item::{ByteRange, Item};
use cairn_model::message::{Message, Offer, OfferEntry, OfferStatus, RecordList, Reply};
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::storage::{RestoredState, RetiredSelection, RetiredStream, StorageClass, get_allocated_bytes};
use cairn_model::transfer::TransferClass;

pub use super::fixtures::*;
use crate::Node;
use crate::config::NodeConfig;
use crate::driver::{Action, Event};

pub const SECOND_STATION: NodeId = NodeId(3);
pub const SECOND_ROBOT: NodeId = NodeId(4);
pub const CYCLE_MS: i64 = 6_000_000;
pub const SIZE_BYTES: u32 = 150_000;

pub fn create_item(sequence: u32) -> Arc<Item> {
    Arc::new(Sample::new(sequence, SIZE_BYTES).envelope.to_item(&create_fleet()))
}

pub fn sign_record(kind: RecordKind, subject: u64, author: NodeId, version: u64, body: &impl prost::Message) -> Record {
    Record::sign(RecordKey { kind, subject, author }, version, &body.encode_to_vec(), &HashSigner(author))
}

/// Returns a record as a station of the first release writes it.
pub fn sign_incarnations(station: NodeId, version: u64, valid: &[u64], revoked: &[u64]) -> Record {
    let body = Incarnations { valid: valid.into(), revoked: revoked.into(), history: None };
    sign_record(RecordKind::INCARNATIONS, 0, station, version, &body)
}

/// The receipt is for the stream of [`create_alias`], and its version is its incarnation.
pub fn sign_receipt(station: NodeId, incarnation: u64, sequences: &[u32]) -> Record {
    let stream = create_alias(0).stream;
    let body = Receipt { incarnation, round: 0, sequences: EncodedStream::new(stream, &sequences.iter().collect()) };
    sign_record(RecordKind::RECEIPT, stream.0, station, incarnation, &body)
}

pub fn create_offer(sequence: u32) -> Offer {
    let entry = OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Archive);
    Offer { entries: vec![entry], ..Offer::default() }
}

pub struct Harness {
    pub node: Node,
    pub now: Timestamp,
    /// What the node has sent since the test last cleared it, or opened a link.
    pub sent: Vec<Message>,
    /// By peer: what [`Self::take_sent`] has yet to return.
    outboxes: BTreeMap<NodeId, Vec<Bytes>>,
    /// Whether the disk answers [`Action::Load`], with the items of [`create_item`].
    pub answers_loads: bool,
    /// Whether every [`Action::Commit`] fails, and leaves the disk unchanged.
    pub fails_commits: bool,
    /// The header table's marks and state on disk. With `None` they are not kept, so each restart has a new table.
    pub headers: Option<RestoredHeaders>,
    pub close_reason: Option<String>,
    pub entries: BTreeMap<Bytes, Bytes>,
    pub held: AliasSet,
    /// Every payload that a transaction has deleted.
    pub deleted: AliasSet,
    /// The payloads whose deletion the driver defers.
    pub pinned: AliasSet,
    custody: AliasSet,
    /// In ascending order of their numbers.
    pub retired: Vec<RetiredStream>,
    pub config: NodeConfig,
}

impl Harness {
    pub fn new(id: NodeId) -> Self {
        let mut fleet = create_fleet();
        for (name, role) in [("station-1", Role::Station), ("robot-1", Role::Robot)] {
            Arc::make_mut(&mut fleet).nodes.push(Member { name: name.into(), role, is_revoked: false });
        }
        let config = create_config(id, fleet);
        Self {
            node: Node::new(config.clone(), RestoredState::default(), START),
            now: START,
            sent: Vec::new(),
            outboxes: BTreeMap::new(),
            answers_loads: false,
            fails_commits: false,
            headers: None,
            close_reason: None,
            entries: BTreeMap::new(),
            held: AliasSet::new(),
            deleted: AliasSet::new(),
            pinned: AliasSet::new(),
            custody: AliasSet::new(),
            retired: Vec::new(),
            config,
        }
    }

    pub fn restart_node(&mut self) {
        let items = self.held.iter().filter(|_| self.config.id != STATION).map(|alias| create_item(alias.sequence));
        let mut held = self.held.clone();
        let (unchanged, changed_retired_streams): (Vec<_>, _) =
            self.retired.iter().cloned().partition(|row| held.get_stream(row.stream) == Some(&row.sequences));
        unchanged.iter().for_each(|row| _ = held.remove_stream(row.stream));
        let restored = RestoredState {
            held,
            retired_item_count: self.retired.iter().map(|row| row.sequences.len()).sum(),
            changed_retired_streams,
            held_allocated_bytes: self.held.len() * get_allocated_bytes(SIZE_BYTES),
            custody: self.custody.clone(),
            items: items.collect(),
            entries: self.entries.clone().into_iter().collect(),
            headers: self.headers.clone().unwrap_or_default(),
            ..RestoredState::default()
        };
        self.config.seed = blake3::hash(&self.config.seed).into();
        self.node = Node::new(self.config.clone(), restored, self.now);
        self.advance_clock(1000);
    }

    pub fn pass_event(&mut self, event: Event) {
        let mut actions = Vec::new();
        self.node.handle_event(self.now, event);
        self.node.poll_actions(self.now, &mut actions);
        for action in actions {
            match action {
                Action::Send { peer, bytes, .. } => {
                    self.outboxes.entry(peer).or_default().push(bytes.clone());
                    self.sent.extend(Message::parse(bytes).unwrap());
                }
                Action::WriteHeaders { id, write } => {
                    if let (Some(headers), HeaderWrite::Update { marks, state, .. }) = (&mut self.headers, write) {
                        (headers.marks, headers.state) = (marks, state);
                    }
                    self.pass_event(Event::HeadersWritten { id, result: Some(Default::default()) })
                }
                Action::Load { aliases } if self.answers_loads => self.pass_event(Event::Loaded {
                    items: aliases.iter().map(|alias| create_item(alias.sequence)).collect(),
                }),
                Action::CloseLink { reason, .. } => self.close_reason = Some(reason),
                Action::Commit(_) if self.fails_commits => self.pass_event(Event::Committed { is_durable: false }),
                Action::Commit(transaction) => {
                    for (key, value) in transaction.entries {
                        self.entries.remove(&key);
                        self.entries.extend(value.map(|value| (key, value)));
                    }
                    let deferred = transaction.deletions.intersection(&self.pinned);
                    self.deleted.insert_all(&transaction.deletions.difference(&deferred));
                    if !deferred.is_empty() {
                        self.node.handle_event(self.now, Event::DeletionsDeferred { aliases: deferred });
                    }
                    self.custody.remove_all(&transaction.to_cache);
                    self.custody.insert_all(&transaction.to_custody);
                    self.retired.retain(|row| !transaction.revived.contains(&row.stream));
                    for row in transaction.retired {
                        let number = self.retired.last().map_or(1, |last| last.number + 1);
                        self.retired.push(RetiredStream { number, ..row });
                    }
                    self.pass_event(Event::Committed { is_durable: true });
                }
                Action::LoadRetired { request, selection } => {
                    let rows = self.retired.iter().rev().cloned();
                    let rows = match selection {
                        RetiredSelection::Streams(streams) => {
                            rows.filter(|row| streams.contains(&row.stream)).collect()
                        }
                        RetiredSelection::Before { number, limit } => {
                            rows.filter(|row| row.number < number).take(limit as usize).collect()
                        }
                    };
                    self.pass_event(Event::RetiredLoaded { request, rows: Some(rows) });
                }
                _ => {}
            }
        }
    }

    /// Returns what the node has sent to `peer` since the last call.
    pub fn take_sent(&mut self, peer: NodeId) -> Vec<Message> {
        let outbox = self.outboxes.remove(&peer).unwrap_or_default();
        outbox.into_iter().filter_map(|bytes| Message::parse(bytes).unwrap()).collect()
    }

    pub fn advance_clock(&mut self, duration_ms: i64) {
        self.now += duration_ms;
        self.pass_event(Event::Tick);
    }

    pub fn open_link(&mut self, peer: NodeId) {
        self.sent.clear();
        self.pass_event(Event::LinkOpened { peer });
    }

    /// Closes the link to `peer`, and opens another after `gap_ms`.
    pub fn reopen_link(&mut self, peer: NodeId, gap_ms: i64) {
        self.pass_event(Event::LinkClosed { peer });
        self.advance_clock(gap_ms);
        self.open_link(peer);
    }

    pub fn pass_message(&mut self, peer: NodeId, message: Message) {
        self.pass_event(Event::Message { peer, bytes: message.into_bytes() });
    }

    pub fn pass_record(&mut self, peer: NodeId, record: &Record) {
        self.pass_message(peer, Message::Record(record.as_bytes().clone()));
    }

    /// Lets a station compare state with `peer`, which knows no record, then sign and persist its receipts.
    pub fn finish_comparison(&mut self, peer: NodeId) {
        self.pass_message(peer, Message::Announce(RecordList { entries: Vec::new(), is_last: true }));
        self.advance_clock(400_000);
    }

    pub fn pass_reply(&mut self, peer: NodeId, status: OfferStatus) {
        self.pass_message(peer, Message::Reply(Reply { statuses: vec![status.into()], ..Reply::default() }));
    }

    pub fn store_range(&mut self, sequence: u32, range: ByteRange, class: StorageClass, sender: Option<NodeId>) {
        let (item, is_complete) = (create_item(sequence), range.end == SIZE_BYTES);
        self.held.extend(is_complete.then_some(item.alias));
        self.custody.extend((class == StorageClass::Custody).then_some(item.alias));
        self.pass_event(Event::Stored { item, range, is_complete, class, sender });
    }

    /// Stores a put on [`ROBOT`], and an upload from it on any other node.
    pub fn store_in_custody(&mut self, sequence: u32) {
        self.store_range(
            sequence,
            0..SIZE_BYTES,
            StorageClass::Custody,
            Some(ROBOT).filter(|_| self.config.id != ROBOT),
        );
    }

    /// Returns the sequence numbers in the custody class on disk.
    pub fn list_custody(&self) -> Vec<u32> {
        self.custody.iter().map(|alias| alias.sequence).collect()
    }

    pub fn iter_offer_entries(&self) -> impl Iterator<Item = &OfferEntry> {
        self.sent.iter().flat_map(|message| match message {
            Message::Offer(offer) => &offer.entries[..],
            _ => &[],
        })
    }

    pub fn list_offered(&self) -> Vec<(u32, TransferClass)> {
        self.iter_offer_entries().map(|entry| (entry.alias().sequence, entry.get_class())).collect()
    }

    /// Decodes the node's own persisted record of `kind`.
    pub fn find_own_record<Body: prost::Message + Default>(&self, kind: RecordKind) -> Option<Body> {
        let mut records = self.entries.values().filter_map(|value| Record::parse(value.clone()).ok());
        let record = records.find(|record| (record.key.kind, record.key.author) == (kind, self.config.id))?;
        Some(Body::decode(record.body()).unwrap())
    }
}
