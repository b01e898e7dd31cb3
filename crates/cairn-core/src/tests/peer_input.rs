//! No well-formed message of a peer makes a node panic, or expand a compressed set without bound.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet, SEQUENCE_LIMIT, StreamId};
use cairn_model::claim::{DiskHistory, Incarnations, Receipt};
use cairn_model::fleet::{Fleet, Member, NodeId, Role};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::{
    GrantedRange, Hello, Inventory, Message, Neighbors, OfferStatus, RelayNeed, Reply, StationRoute,
};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{
    Activity, AreaActivity, BookedDelivery, Booking, Demand, LeaseRenewal, PayloadRequest, RelayRequest, encode_region,
};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::value::KindSet;
use prost::Message as _;
use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::harness::*;
use crate::driver::{Event, Intent};
use crate::robot_relay::RELAY_SUBJECT_BIT;

const NODES: [NodeId; 5] = [ROBOT, SATELLITE, STATION, SECOND_STATION, SECOND_ROBOT];
const ITEM_COUNT: u32 = 6;
const STEP_COUNT: usize = 400;
/// As integers, and as the bits of floats: infinities, NaN, and the largest and a negative finite value.
const EXTREME_VALUES: [u64; 16] = [
    0,
    1,
    5,
    64,
    0xFFFF,
    1 << 24,
    0x7F7F_FFFF,
    0x7F80_0000,
    0x7FC0_0000,
    0xBF80_0000,
    0xFF80_0000,
    u32::MAX as u64,
    i64::MAX as u64,
    i64::MIN as u64,
    u64::MAX,
    START as u64,
];

/// Returns every alias of `stream_count` streams, one of which is that of the test's items.
fn create_full_streams(stream_count: u64) -> EncodedAliasSet {
    let mut aliases = AliasSet::new();
    for index in 0..stream_count {
        let sequences = SequenceSet::from_runs(std::iter::once(0..SEQUENCE_LIMIT));
        aliases.insert_stream(StreamId(create_alias(0).stream.0 + index), sequences);
    }
    aliases.to_encoded()
}

/// Splits a Protocol Buffers message into the tag, type and value of each field.
fn split_fields(mut bytes: &[u8]) -> Option<Vec<(u32, WireType, Vec<u8>)>> {
    let mut fields = Vec::new();
    while bytes.has_remaining() {
        let (tag, wire_type) = decode_key(&mut bytes).ok()?;
        let length = match wire_type {
            WireType::Varint => bytes.iter().position(|byte| *byte < 0x80)? + 1,
            WireType::SixtyFourBit => 8,
            WireType::ThirtyTwoBit => 4,
            WireType::LengthDelimited => decode_varint(&mut bytes).ok()? as usize,
            _ => return None,
        };
        fields.push((tag, wire_type, bytes.split_off(..length)?.to_vec()));
    }
    Some(fields)
}

fn generate_value(wire_type: WireType, random: &mut ChaCha8Rng) -> Vec<u8> {
    let (value, mut bytes) = (*EXTREME_VALUES.choose(random).unwrap(), Vec::new());
    match wire_type {
        WireType::SixtyFourBit => bytes.extend(value.to_le_bytes()),
        WireType::ThirtyTwoBit => bytes.extend((value as u32).to_le_bytes()),
        WireType::LengthDelimited if random.random() => {
            bytes.extend(&value.to_le_bytes()[..random.random_range(0..=8)])
        }
        _ => encode_varint(value, &mut bytes),
    }
    bytes
}

/// Adds, repeats, removes or replaces one field at any depth of the message `bytes`.
fn mutate_message(bytes: &[u8], random: &mut ChaCha8Rng) -> Vec<u8> {
    let Some(mut fields) = split_fields(bytes) else { return generate_value(WireType::LengthDelimited, random) };
    let index = random.random_range(0..fields.len().max(1));
    match (random.random_range(0..16), fields.get_mut(index)) {
        (0, Some(_)) => drop(fields.remove(index)),
        (1, Some(field)) => {
            let copy = field.clone();
            fields.push(copy);
        }
        (4.., Some((_, WireType::LengthDelimited, value))) => *value = mutate_message(value, random),
        (4.., Some((_, wire_type, value))) => *value = generate_value(*wire_type, random),
        _ => {
            let wire_type = *[WireType::Varint, WireType::ThirtyTwoBit, WireType::SixtyFourBit].choose(random).unwrap();
            fields.push((random.random_range(1..15), wire_type, generate_value(wire_type, random)));
        }
    }
    let mut mutated = Vec::new();
    for (tag, wire_type, value) in fields {
        encode_key(tag, wire_type, &mut mutated);
        if wire_type == WireType::LengthDelimited {
            encode_varint(value.len() as u64, &mut mutated);
        }
        mutated.extend(value);
    }
    mutated
}

fn create_contact(node_a: NodeId, node_b: NodeId, start_at: Timestamp) -> Contact {
    Contact {
        start_at,
        end_at: start_at + 600_000,
        node_a,
        node_b,
        rate_ab_bps: 2_000_000,
        rate_ba_bps: 2_000_000,
        is_half_duplex: node_b == SECOND_ROBOT,
        delay_ms: 8.0,
        loss: 0.0,
    }
}

/// Returns a node with some items and an intent. Every pair has contacts, apart from the two stations.
fn create_node(id: NodeId) -> Harness {
    let mut harness = Harness::new(id);
    let pairs = NODES.iter().flat_map(|node_a| NODES.map(|node_b| (*node_a, node_b)));
    let pairs = pairs.filter(|pair| pair.0 < pair.1 && *pair != (STATION, SECOND_STATION));
    let contacts = pairs.flat_map(|(node_a, node_b)| {
        (0..12).map(move |index| create_contact(node_a, node_b, START + index * CYCLE_MS / 4))
    });
    harness.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(contacts.collect())) });
    for sequence in (0..ITEM_COUNT).filter(|sequence| id == ROBOT || sequence % 5 == u32::from(id.0)) {
        harness.store_in_custody(sequence);
    }
    let intent = Intent {
        name: "valley".into(),
        region: Arc::new(create_item(0).cells.iter().collect()),
        kinds: KindSet(1),
        named: AliasSet::from_iter([create_alias(3)]),
        expected_at: START + CYCLE_MS,
        probability: None,
        declared_at: START,
        legs: Vec::new(),
        expires_at: None,
        document: "{}".into(),
    };
    harness.pass_event(Event::IntentDeclared { request: 1, intent });
    NODES.into_iter().filter(|peer| *peer != id).for_each(|peer| harness.pass_event(Event::LinkOpened { peer }));
    harness
}

/// Returns one of each message and record that lists `aliases`, and the kinds that a short run does not produce.
fn list_sample_messages(aliases: &EncodedAliasSet) -> Vec<Message> {
    let (aliases, encoded) = (|| aliases.clone(), || Bytes::from(aliases.encode_to_vec()));
    let tiles = encode_region(&create_item(0).cells.iter().collect());
    let request = PayloadRequest { named: aliases(), areas: Vec::new(), held: aliases() };
    let demand = Demand { issued_at: START, payload_request: request.encode_to_vec().into(), ..Demand::default() };
    let deliveries = [ROBOT, SATELLITE].map(|receiver| BookedDelivery {
        receiver: receiver.0.into(),
        delivered_at: START,
        aliases: encoded(),
    });
    let booking = Booking { carrier: 1, deliveries: deliveries.into(), added: encoded(), removed: encoded() };
    let activity = Activity {
        areas: vec![AreaActivity { index: 1 << 31, visit_count: 1, value: Some(1.0), tiles }],
        choice_weights: vec![1.0; 4],
        demand_issued_at: Some(START),
        uplink_price: Some(1.0),
    };
    let relay_request =
        RelayRequest { stations: vec![2, 3], running_stations: vec![2, 3], lag_epochs: 9, ..Default::default() };
    let (stream, version) = (create_alias(0).stream.0, START as u64);
    let mut records = vec![
        sign_record(RecordKind::DEMAND, 0, SECOND_ROBOT, version, &demand),
        sign_record(
            RecordKind::LEASE,
            0,
            SATELLITE,
            version,
            &LeaseRenewal { aliases: aliases(), lease_s: 600, custody_id: 1 },
        ),
    ];
    for station in [STATION, SECOND_STATION] {
        let receipt = Receipt { incarnation: 7, round: 0, sequences: aliases().streams[0].clone() };
        let history = DiskHistory { lost: aliases(), ..DiskHistory::default() };
        let incarnations = Incarnations { valid: vec![7], revoked: Vec::new(), history: Some(history) };
        records.extend([
            sign_record(RecordKind::INCARNATIONS, 0, station, version << 16, &incarnations),
            sign_record(RecordKind::RECEIPT, stream, station, version << 16, &receipt),
            sign_record(RecordKind::BOOKING, RELAY_SUBJECT_BIT, station, version, &booking),
            sign_record(RecordKind::BOOKING, 1 << 49, station, version, &booking),
            sign_record(RecordKind::UPLOAD_REQUEST, 0, station, version, &request),
            sign_record(RecordKind::ACTIVITY, 0, station, version, &activity),
            sign_record(RecordKind::RELAY_REQUEST, 0, station, version, &relay_request),
        ]);
    }
    let messages = [
        Message::Hello(Hello { station_delay_s: Some(60), lease_s: 600, custody_id: 1 }),
        Message::Offer(create_offer(7)),
        Message::Acknowledge(create_offer(0)),
        Message::Archived(create_offer(1)),
        Message::Reply(Reply {
            statuses: vec![OfferStatus::GrantedInPart.into()],
            ranges: vec![GrantedRange { index: 0, start: 0, end: CHUNK_BYTES }],
            free_bytes: 1,
        }),
        Message::Inventory(Inventory {
            aliases: aliases(),
            is_last: true,
            free_bytes: 1 << 30,
            delivered: Some(aliases()),
            ..Inventory::default()
        }),
        Message::Cancel(aliases()),
        Message::Missing(aliases()),
        Message::Relaying(aliases()),
        Message::Unstored(aliases()),
        Message::Stored(aliases()),
        Message::RelayNeed(RelayNeed { requested: aliases(), replicated: aliases(), ..RelayNeed::default() }),
        Message::Neighbors(Neighbors {
            stations: vec![2, 3],
            lagging: vec![3],
            routes: vec![StationRoute { station: 4, hop_count: 2, supply_hop_count: 2 }],
        }),
        Message::AirTime(0.5),
        Message::OpeningDemand(demand.clone()),
        Message::NeighborDemand(demand),
    ];
    messages.into_iter().chain(records.iter().map(|record| Message::Record(record.as_bytes().clone()))).collect()
}

/// Passes the nodes `samples` and what they have sent themselves, each with up to `max_mutation_count` changes.
fn run_nodes(seed: u64, mut samples: Vec<Message>, max_mutation_count: usize) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut nodes = NODES.map(create_node);
    let fixed_count = samples.len();
    for step in 0..STEP_COUNT {
        samples.extend(nodes.iter_mut().flat_map(|node| node.sent.drain(..)));
        let [id, peer] = NODES.sample_array(&mut random).unwrap();
        let node = &mut nodes[id.index()];
        let sample_count = if random.random() { fixed_count } else { samples.len() };
        let sample = samples[random.random_range(0..sample_count)].clone();
        let mutation_count = random.random_range(0..=max_mutation_count);
        let mut mutate =
            |bytes: &[u8]| (0..mutation_count).fold(bytes.to_vec(), |bytes, _| mutate_message(&bytes, &mut random));
        let bytes = match sample {
            Message::Record(bytes) => {
                let record = Record::parse(bytes).unwrap();
                let (version, signer) = (record.version.saturating_add(step as u64), HashSigner(record.key.author));
                let mutated = Record::sign(record.key, version, &mutate(&record.body()), &signer);
                Message::Record(mutated.as_bytes().clone()).into_bytes()
            }
            message => mutate(&message.into_bytes()).into(),
        };
        node.pass_event(Event::Message { peer, bytes });
        match random.random_range(0..20) {
            0 => node.pass_event(Event::LinkClosed { peer }),
            1 | 2 => node.pass_event(Event::LinkOpened { peer }),
            3 => node.advance_clock(250_000),
            4..8 => node.advance_clock(6000),
            8 => node.node.poll_transfers(node.now, peer, 200_000, 0, &mut Vec::new()),
            9 => drop((node.node.get_status(), node.node.compute_archive_progress(), node.node.list_fleet_health())),
            10 if node.config.fleet.get_role(id) == Some(Role::Station) => node.pass_event(Event::Loaded {
                items: node.held.iter().map(|alias| create_item(alias.sequence)).collect(),
            }),
            _ => {}
        }
        if node.close_reason.take().is_some() {
            node.pass_event(Event::LinkOpened { peer });
        }
    }
}

#[test]
fn mutated_messages_cause_no_panic() {
    let samples = list_sample_messages(&AliasSet::from_iter((0..ITEM_COUNT).map(create_alias)).to_encoded());
    (0..16).for_each(|seed| run_nodes(seed, samples.clone(), 3));
}

/// A walk over these 2^36 aliases would take minutes, and a table of them a terabyte.
#[test]
fn sets_of_billions_of_aliases_are_not_expanded() {
    let samples = list_sample_messages(&create_full_streams(4096));
    for id in [ROBOT, SATELLITE, STATION] {
        let mut node = create_node(id);
        for peer in NODES.into_iter().filter(|peer| *peer != id) {
            for sample in &samples {
                node.pass_message(peer, sample.clone());
                node.advance_clock(1000);
                if node.close_reason.take().is_some() {
                    node.pass_event(Event::LinkOpened { peer });
                }
            }
        }
        assert_eq!(node.node.get_status().open_links.len(), NODES.len() - 1);
    }
}

#[test]
fn station_survives_a_report_that_names_the_first_copies_of_a_closed_link() {
    let mut station = Harness::new(STATION);
    let mut fleet = Fleet::clone(&station.config.fleet);
    let third_station = NodeId(fleet.nodes.len() as u16);
    fleet.nodes.push(Member { name: "station-2".into(), role: Role::Station, is_revoked: false });
    station.pass_event(Event::FleetChanged { fleet: fleet.into() });
    let contacts = [SECOND_STATION, third_station].map(|node_b| Contact {
        rate_ab_bps: 2400,
        end_at: START + CYCLE_MS,
        ..create_contact(STATION, node_b, START)
    });
    station.pass_event(Event::PlanChanged { plan: Arc::new(ContactPlan::new(contacts.into())) });
    [SECOND_STATION, third_station].into_iter().for_each(|peer| station.open_link(peer));
    // The first half makes both links slow, and they share the first copies of the second.
    for sequences in [0..10, 10..20] {
        sequences.for_each(|sequence| station.store_in_custody(sequence));
        station.advance_clock(1000);
    }
    station.pass_event(Event::LinkClosed { peer: third_station });
    station.pass_message(SECOND_STATION, Message::Stored(station.held.to_encoded()));
    assert_eq!(station.node.get_status().open_links, [SECOND_STATION]);
}
