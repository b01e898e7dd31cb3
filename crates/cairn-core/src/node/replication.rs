//! Replication over links between stations. The station at which an item enters pushes it to its neighbours, and a
//! comparison of digests repairs whatever that misses.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{Digest, Inventory, Message, Neighbors, ProtocolError, RecordVersion};
use cairn_model::record::{Record, SIGNATURE_BYTES};
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use super::Node;
use crate::config::NodeConfig;
use crate::planner::score::compute_archive_score;
use crate::session::Session;

const BUCKET_COUNT: usize = 64;
const REPAIR_DELAY_MS: i64 = 10_000;

fn get_stream_bucket(stream: StreamId) -> usize {
    stream.0 as usize % BUCKET_COUNT
}

fn get_record_bucket(record: &Record) -> usize {
    (record.key.subject as usize ^ record.key.author.index()) % BUCKET_COUNT
}

fn read_hash_prefix(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("hashes and signatures are longer than 8 bytes"))
}

pub struct HeldSummary {
    generation: u64,
    /// Each bucket's hash, and its encoded inventory message.
    buckets: Vec<(u64, Bytes)>,
}

impl HeldSummary {
    fn new(held: &AliasSet, generation: u64) -> Self {
        let mut buckets = vec![EncodedAliasSet::default(); BUCKET_COUNT];
        for stream in held.to_encoded().streams {
            buckets[get_stream_bucket(StreamId(stream.stream))].streams.push(stream);
        }
        let summarize_bucket = |(bucket, aliases): (u32, EncodedAliasSet)| {
            let hash = read_hash_prefix(blake3::hash(&aliases.encode_to_vec()).as_bytes());
            (hash, Message::Inventory(Inventory { aliases, bucket, ..Default::default() }).into_bytes())
        };
        Self { generation, buckets: (0..).zip(buckets).map(summarize_bucket).collect() }
    }
}

/// Returns whether the two ends of a link should compare their holdings now.
pub fn poll_reconciliation(session: &mut Session, config: &NodeConfig, now: Timestamp) -> bool {
    let period_ms = if session.needs_reconciliation { REPAIR_DELAY_MS } else { config.fleet.cycle_ms / 2 };
    let is_due = session.reconciliation_timer.poll(now, period_ms);
    session.needs_reconciliation &= !is_due;
    is_due
}

impl Node {
    /// Queues a new item for the linked stations that `sender` does not reach itself.
    pub(super) fn forward_to_stations(&mut self, item: &Arc<Item>, sender: Option<NodeId>) {
        // A pass may end before its next plan.
        let satellites = self.sessions.select_mut(|peer, role| role == Role::Satellite && Some(peer) != sender);
        for session in satellites.filter(|session| session.is_relaying) {
            session.unloaded.insert(item.alias);
            session.unloaded_spare.insert(item.alias);
        }
        let served =
            sender.and_then(|sender| self.sessions.get(&sender)).map_or(&[][..], |session| &session.peer_neighbors);
        let is_unserved = |peer: &NodeId| Some(*peer) != sender && !served.contains(peer);
        let peers: smallvec::SmallVec<[NodeId; 16]> =
            self.sessions.iter_peers(Role::Station).filter(is_unserved).collect();
        if peers.is_empty() {
            return;
        }
        let score = compute_archive_score(&self.config, item, None, self.now);
        let transfer = self.create_transfer(item, TransferClass::Archive, score, Some(self.now));
        for session in self.sessions.select_mut(|peer, _| peers.contains(&peer)) {
            session.queue.push(transfer.clone());
            session.needs_flush = true;
        }
    }

    /// Returns whether even the least loaded link to a station has over a quarter of a cycle of data waiting.
    pub(super) fn is_backbone_congested(&self) -> bool {
        let links = self.sessions.values().filter(|session| session.peer_role == Role::Station);
        let backlog_ms =
            links.map(|session| (session.queue.get_waiting_bytes() as f64 / session.budget.get_rate()) as i64).min();
        backlog_ms.is_some_and(|backlog_ms| backlog_ms > self.get_cycle_ms() / 4)
    }

    pub(super) fn broadcast_neighbors(&mut self) {
        let (stations, others): (Vec<_>, Vec<_>) =
            self.sessions.values_mut().partition(|session| session.peer_role == Role::Station);
        let neighbors = Neighbors { stations: stations.iter().map(|session| session.peer.0.into()).collect() };
        stations.into_iter().for_each(|session| session.send_urgent(Message::Neighbors(neighbors.clone())));
        others.into_iter().for_each(|session| session.invalidate_plan(self.now));
    }

    pub(super) fn receive_neighbors(&mut self, session: &mut Session, neighbors: &Neighbors) {
        let stations =
            self.config.fleet.iter_role(Role::Station).filter(|station| neighbors.stations.contains(&station.0.into()));
        let previous = std::mem::replace(&mut session.peer_neighbors, stations.collect());
        // What the peer had not yet pushed to a neighbour that it lost must now go there from here.
        for lost in previous.into_iter().filter(|station| !session.peer_neighbors.contains(station)) {
            if let Some(other) = self.sessions.get_mut(&lost) {
                other.needs_reconciliation = true;
            }
        }
    }

    /// The links between stations open together, so they also compare together, and share one summary.
    fn summarize_holdings(&mut self) -> Arc<HeldSummary> {
        let generation = self.holdings.held_generation;
        self.held_summary.take_if(|summary| summary.generation != generation);
        self.held_summary.get_or_insert_with(|| Arc::new(HeldSummary::new(&self.holdings.held, generation))).clone()
    }

    fn compute_digest(&mut self, needs_digest: bool) -> Digest {
        let item_hashes = self.summarize_holdings().buckets.iter().map(|(hash, _)| *hash).collect();
        // A signature is already a hash of its record.
        let mut record_hashes = vec![0; BUCKET_COUNT];
        for heard in self.records.iter() {
            let bytes = heard.record.as_bytes();
            record_hashes[get_record_bucket(&heard.record)] ^=
                read_hash_prefix(&bytes[bytes.len() - SIGNATURE_BYTES..]);
        }
        Digest { item_hashes, record_hashes, needs_digest }
    }

    pub(super) fn send_digest(&mut self, session: &mut Session, needs_digest: bool) {
        let digest = self.compute_digest(needs_digest);
        self.counters.summary_bytes_sent += digest.encoded_len() as u64;
        session.send_urgent(Message::Digest(digest));
    }

    /// States what this station holds in each bucket that differs, so that the peer can push the rest.
    pub(super) fn receive_digest(&mut self, session: &mut Session, digest: &Digest) {
        let own = self.compute_digest(false);
        for (bucket, (hash, inventory)) in self.summarize_holdings().buckets.iter().enumerate() {
            if digest.item_hashes.get(bucket) != Some(hash) {
                self.counters.summary_bytes_sent += inventory.len() as u64;
                session.send_bulk(inventory.clone());
            }
        }
        let differs = |bucket: usize| digest.record_hashes.get(bucket) != Some(&own.record_hashes[bucket]);
        let records =
            self.records.iter().map(|heard| &heard.record).filter(|record| differs(get_record_bucket(record)));
        let mut entries: Vec<_> = records.map(|record| RecordVersion::new(record.key, record.version)).collect();
        entries.sort_by_key(|entry| entry.key().kind);
        super::gossip::send_announcement(session, &entries);
        self.enqueue_partials(session, TransferClass::Archive, Some(self.now));
        if digest.needs_digest {
            session.reconciliation_timer = crate::timer::Timer::started_at(self.now);
            self.counters.summary_bytes_sent += own.encoded_len() as u64;
            session.send_urgent(Message::Digest(own));
        }
    }

    pub(super) fn receive_station_inventory(
        &mut self,
        session: &mut Session,
        inventory: &Inventory,
    ) -> Result<(), ProtocolError> {
        let mut missing = AliasSet::new();
        for (stream, sequences) in self.holdings.held.iter_streams() {
            if get_stream_bucket(stream) == inventory.bucket as usize {
                missing.insert_stream(stream, sequences.clone());
            }
        }
        missing.remove_all(&inventory.aliases.to_set()?);
        session.unloaded.insert_all(&missing);
        Ok(())
    }
}
