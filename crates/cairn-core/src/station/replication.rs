//! Replication over links between stations. The station at which an item enters pushes it to its neighbours, and a
//! comparison of digests repairs whatever that misses.
//!
//! The comparison runs every half cycle. After an outage or a wipe, all neighbours send what their peer lacks before
//! anything newer, each in its own order.

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{self, Digest, Message, Neighbors};
use cairn_model::record::{Record, SIGNATURE_BYTES};
use cairn_model::transfer::{Deadline, Priority, TransferClass};
use prost::Message as _;
use smallvec::SmallVec;

use super::backbone::LinkLoad;
use super::loader::Loader;
use super::topology::Topology;
use crate::context::Context;
use crate::forwarding::list_partials;
use crate::gossip::{list_versions, send_announcement};
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::records::table::RecordTable;
use crate::relay_order::hash_alias;
use crate::services::Services;
use crate::timer::has_elapsed;

const BUCKET_COUNT: usize = 64;
/// The share of a half-duplex link for the direction that alone has payloads.
const BACKLOG_AIR_TIME_SHARE: f64 = 0.9;

fn get_stream_bucket(stream: StreamId) -> usize {
    stream.0 as usize % BUCKET_COUNT
}

fn get_record_bucket(record: &Record) -> usize {
    (record.key.subject as usize ^ record.key.author.index()) % BUCKET_COUNT
}

fn read_hash_prefix(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("hashes and signatures are longer than 8 bytes"))
}

/// What the station holds of the streams in one bucket.
struct Bucket {
    hash: u64,
    /// The encoded message that lists it.
    inventory: Bytes,
}

/// The links between stations open together, so they also compare together, and share one summary of the holdings.
#[derive(Default)]
pub struct Replication {
    /// The [`Inventory::held_generation`] that `buckets` describes.
    generation: Option<u64>,
    buckets: Vec<Bucket>,
}

impl Replication {
    fn update_buckets(&mut self, inventory: &Inventory) {
        if self.generation.replace(inventory.held_generation()) == Some(inventory.held_generation()) {
            return;
        }
        let mut sets = vec![EncodedAliasSet::default(); BUCKET_COUNT];
        for stream in inventory.held().to_encoded().streams {
            sets[get_stream_bucket(StreamId(stream.stream))].streams.push(stream);
        }
        let summarize_bucket = |(bucket, aliases): (u32, EncodedAliasSet)| Bucket {
            hash: read_hash_prefix(blake3::hash(&aliases.encode_to_vec()).as_bytes()),
            inventory: Message::Inventory(message::Inventory { aliases, bucket, ..Default::default() }).into_bytes(),
        };
        self.buckets = (0..).zip(sets).map(summarize_bucket).collect();
    }

    fn compute_digest(&mut self, inventory: &Inventory, records: &RecordTable, needs_digest: bool) -> Digest {
        self.update_buckets(inventory);
        // A signature is already a hash of its record.
        let mut record_hashes = vec![0; BUCKET_COUNT];
        for received in records.iter() {
            let bytes = received.record.as_bytes();
            record_hashes[get_record_bucket(&received.record)] ^=
                read_hash_prefix(&bytes[bytes.len() - SIGNATURE_BYTES..]);
        }
        Digest { item_hashes: self.buckets.iter().map(|bucket| bucket.hash).collect(), record_hashes, needs_digest }
    }

    /// `needs_digest` asks `peer` to send its own digest too.
    pub fn send_digest(&mut self, services: &mut Services, peer: NodeId, needs_digest: bool) {
        let digest = self.compute_digest(&services.inventory, &services.records, needs_digest);
        services.counters.summary_bytes_sent += digest.encoded_len() as u64;
        services.links[peer].send_urgent(Message::Digest(digest));
    }

    /// States what this station holds in each bucket that differs, so that `peer` can push the rest. While it
    /// rebuilds its index it states nothing, because the peer would push the whole archive ahead of new items.
    pub fn receive_digest(&mut self, services: &mut Services, peer: NodeId, digest: &Digest) {
        let Services { context, inventory, records, links, counters, .. } = services;
        let link = &mut links[peer];
        let own = self.compute_digest(inventory, records, false);
        for (index, bucket) in self.buckets.iter().enumerate() {
            if !inventory.is_rebuilding() && digest.item_hashes.get(index) != Some(&bucket.hash) {
                counters.summary_bytes_sent += bucket.inventory.len() as u64;
                link.send_bulk(bucket.inventory.clone());
            }
        }
        let differs = |bucket: usize| digest.record_hashes.get(bucket) != Some(&own.record_hashes[bucket]);
        send_announcement(link, list_versions(records, |received| differs(get_record_bucket(&received.record))));
        let partials = list_partials(context, inventory, link, TransferClass::Replication);
        link.scheduler_mut().submit(partials, context.now, Some(context.now));
        if digest.needs_digest {
            link.postpone_reconciliation(context.now);
            counters.summary_bytes_sent += own.encoded_len() as u64;
            link.send_urgent(Message::Digest(own));
        }
    }
}

/// Returns the members of `held` in `bucket` that another station, which has `listed` of that bucket, lacks.
pub fn collect_missing(held: &AliasSet, bucket: u32, listed: &AliasSet) -> AliasSet {
    let mut missing = AliasSet::new();
    for (stream, sequences) in held.iter_streams() {
        if get_stream_bucket(stream) == bucket as usize {
            missing.insert_stream(stream, sequences.clone());
        }
    }
    missing.remove_all(listed);
    missing
}

/// Returns the linked stations that the `sender` of a new item does not reach itself.
pub fn list_unserved_stations(links: &LinkTable, sender: Option<NodeId>) -> SmallVec<[NodeId; 16]> {
    let served =
        sender.and_then(|sender| links.get(sender)).map_or(&[][..], |link| &link.peer_state().prompt_neighbors);
    links.iter_peers(Role::Station).filter(|peer| Some(*peer) != sender && !served.contains(peer)).collect()
}

/// Moves the transfers that have a deadline, and have waited for a third of a cycle, to the archive class. New items take that
/// class on a link that is not behind, and after a long outage they keep it busy for days.
pub fn promote_waiting(context: &Context, link: &mut Link) {
    link.scheduler_mut().rerank(context.now, |transfer| {
        let is_due = transfer.priority.deadline != Deadline::None
            && has_elapsed(context.now, transfer.ranked_at, context.cycle_ms() / 3);
        Some(if is_due { Priority { class: TransferClass::Archive, ..transfer.priority } } else { transfer.priority })
    });
}

pub fn list_link_loads(links: &LinkTable, loader: &Loader, topology: &Topology, now: Timestamp) -> Vec<LinkLoad> {
    let to_load = |link: &Link| LinkLoad {
        peer: link.peer(),
        rate: link.budget().get_backlog_rate(),
        waiting_bytes: link.queue().get_waiting_bytes(),
        archive_bytes: link.queue().get_waiting_class_bytes(TransferClass::Archive),
        backlog_ms: link.scheduler().compute_backlog_ms(now),
        source_count: topology.count_sources(link.peer()),
        has_failed_read: loader.has_failed_read(link.peer()),
        has_unloaded: loader.has_unloaded(link.peer()),
    };
    links.iter().filter(|link| link.is_backbone()).map(to_load).collect()
}

/// Returns a factor from 1 to 2 that differs between stations. Every station sends a lagging peer the same backlog, and
/// in one order their offers would collide, and idle the links.
pub fn compute_score_jitter(context: &Context, alias: Alias) -> f32 {
    1.0 + (hash_alias(alias, context.id()) >> 48) as f32 / 65_536.0
}

/// Gives most of each half-duplex terrestrial link to the direction that alone has payloads. The lower id decides.
pub fn divide_air_time(services: &mut Services) {
    let Services { context, inventory, links, actions, .. } = services;
    for link in links.select_mut(|peer, role| role == Role::Station && context.id() < peer) {
        if link.budget().is_half_duplex() {
            let is_sending = !link.queue().is_empty() || !link.scheduler().is_idle();
            let share = match (is_sending, inventory.has_reservations(link.peer())) {
                (true, false) => BACKLOG_AIR_TIME_SHARE,
                (false, true) => 1.0 - BACKLOG_AIR_TIME_SHARE,
                _ => 0.5,
            };
            if let Some(action) = link.scheduler_mut().set_air_time_share(context.now, share) {
                actions.push(action);
                link.send_urgent(Message::AirTime(1.0 - share as f32));
            }
        }
    }
}

pub fn receive_neighbors(context: &Context, links: &mut LinkTable, peer: NodeId, neighbors: &Neighbors) {
    let is_listed = |station: &NodeId| neighbors.stations.contains(&station.0.into());
    let is_prompt = |station: &NodeId| is_listed(station) && !neighbors.lagging.contains(&station.0.into());
    let state = links[peer].peer_state_mut();
    let listed = context.fleet().iter_role(Role::Station).filter(is_listed).collect();
    let previous_listed = std::mem::replace(&mut state.neighbors, listed);
    let prompt_neighbors = state.neighbors.iter().copied().filter(is_prompt).collect();
    let previous = std::mem::replace(&mut state.prompt_neighbors, prompt_neighbors);
    for link in links.select_mut(|other, _| previous_listed.contains(&other) && !is_prompt(&other)) {
        // What the peer has not yet pushed to a neighbour that it lost must now go there from here. A slower link lags in
        // every satellite's pass, so that is worth a comparison only for a link that has had nothing to send.
        let starts_lagging = previous.contains(&link.peer()) && !link.scheduler().has_sent_payload();
        if starts_lagging || !is_listed(&link.peer()) {
            link.request_reconciliation();
        }
    }
}
