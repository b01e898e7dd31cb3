//! Feeds a live node of each role arbitrary messages, and validly signed records with arbitrary bodies.
#![no_main]

#[path = "../../crates/cairn-core/tests/formats/fixtures.rs"]
mod fixtures;

use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use cairn_core::Node;
use cairn_core::driver::{Action, Event};
use cairn_model::fleet::NodeId;
use cairn_model::frame::validate_range;
use cairn_model::item::Item;
use cairn_model::message::MAX_MESSAGE_BYTES;
use cairn_model::message::Message;
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::storage::StorageClass;
use fixtures::*;
use prost::encoding;

/// Two of each role.
const NODE_COUNT: u8 = 6;

static ITEMS: LazyLock<Vec<Arc<Item>>> = LazyLock::new(|| {
    (0..6).map(|index| Arc::new(Sample::new(index, 1 + index * 400_000).envelope.to_item(&create_fleet()))).collect()
});

/// A Protocol Buffers field. Unlike raw bytes, a mutated tree of them still has consistent lengths.
#[derive(Arbitrary, Debug)]
enum Field {
    Small(u8),
    Varint(u64),
    Time(i32),
    Fixed(u64),
    KnownStream,
    KnownTile,
    Float(f32),
    Bytes(Vec<u8>),
    Nested(Vec<(u8, Field)>),
}

#[derive(Arbitrary, Debug)]
enum Step {
    Raw(Vec<u8>),
    Message(u8, Field),
    Record { kind: u8, author: u8, subject: Option<u64>, version: Option<u64>, body: Vec<(u8, Field)> },
    OpenLink,
    CloseLink,
    ShiftClock(i32),
    Store { index: u8, is_custody: bool },
    PollTransfers,
}

fn encode_fields(fields: &[(u8, Field)]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (tag, field) in fields {
        let (tag, buffer) = (u32::from(tag % 15) + 1, &mut bytes);
        match field {
            Field::Small(value) => encoding::uint32::encode(tag, &u32::from(*value), buffer),
            Field::Varint(value) => encoding::uint64::encode(tag, value, buffer),
            Field::Time(offset_ms) => encoding::int64::encode(tag, &(START + i64::from(*offset_ms)), buffer),
            Field::Fixed(value) => encoding::fixed64::encode(tag, value, buffer),
            Field::KnownStream => encoding::fixed64::encode(tag, &create_alias(0).stream.0, buffer),
            Field::KnownTile => {
                encoding::fixed64::encode(tag, &ITEMS[0].cells.iter_tiles().next().unwrap().0.0, buffer)
            }
            Field::Float(value) => encoding::float::encode(tag, value, buffer),
            Field::Bytes(value) => encoding::bytes::encode(tag, value, buffer),
            Field::Nested(fields) => encoding::bytes::encode(tag, &encode_fields(fields), buffer),
        }
    }
    bytes
}

fn to_node_id(index: u8) -> NodeId {
    NodeId((index % NODE_COUNT).into())
}

/// Returns a node that has a planned contact with every other.
fn create_node(id: NodeId) -> Node {
    let mut config = create_config(id, create_fleet());
    Arc::make_mut(&mut config.fleet).nodes.extend_from_within(..);
    let pairs = (0..NODE_COUNT).flat_map(|high| (0..high).map(move |low| (low, high)));
    let contacts = pairs.map(|(low, high)| Contact {
        start_at: START,
        end_at: START + 300_000,
        node_a: to_node_id(low),
        node_b: to_node_id(high),
        rate_ab_bps: 2_000_000,
        rate_ba_bps: 200_000,
        is_half_duplex: high == 4,
        delay_ms: 10.0,
        loss: 0.0,
    });
    config.plan = Arc::new(ContactPlan::new(contacts.collect()));
    Node::new(config, Default::default(), START)
}

fn pass_event(node: &mut Node, now: i64, event: Event) {
    let mut actions = Vec::new();
    node.handle_event(now, event);
    node.poll_actions(now, &mut actions);
    for action in actions {
        match action {
            Action::Send { bytes, .. } => assert!(bytes.len() <= MAX_MESSAGE_BYTES),
            Action::Commit(_) => pass_event(node, now, Event::Committed { is_durable: true }),
            Action::WriteHeaders { id, .. } => {
                pass_event(node, now, Event::HeadersWritten { id, result: Some(Default::default()) });
            }
            Action::Load { aliases } => {
                let items = ITEMS.iter().filter(|item| aliases.contains(item.alias)).cloned().collect();
                pass_event(node, now, Event::Loaded { items });
            }
            _ => {}
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, Step)>)| {
    let (mut node, mut now) = (create_node(to_node_id(input.0)), START);
    let stores = (0..3).map(|index| (0, Step::Store { index, is_custody: true }));
    for (peer_index, step) in stores.chain((0..NODE_COUNT).map(|index| (index, Step::OpenLink))).chain(input.1) {
        let peer = to_node_id(peer_index);
        let event = match step {
            Step::Raw(bytes) => Event::Message { peer, bytes: bytes.into() },
            Step::Message(tag, field) => Event::Message { peer, bytes: encode_fields(&[(tag, field)]).into() },
            Step::Record { kind, author, subject, version, body } => {
                let (kind, author) = (RecordKind(kind % 10 * 10), to_node_id(author));
                let usual_subject = if kind == RecordKind::RECEIPT { create_alias(0).stream.0 } else { 0 };
                let key = RecordKey { kind, author, subject: subject.unwrap_or(usual_subject) };
                let record =
                    Record::sign(key, version.unwrap_or(now as u64), &encode_fields(&body), &HashSigner(author));
                Event::Message { peer, bytes: Message::Record(record.as_bytes().clone()).into_bytes() }
            }
            Step::OpenLink => Event::LinkOpened { peer },
            Step::CloseLink => Event::LinkClosed { peer },
            Step::ShiftClock(step_ms) => {
                now += i64::from(step_ms);
                Event::Tick
            }
            Step::Store { index, is_custody } => {
                let item = ITEMS[usize::from(index) % ITEMS.len()].clone();
                let class = if is_custody { StorageClass::Custody } else { StorageClass::Cache };
                Event::Stored { range: 0..item.size_bytes, item, is_complete: true, class, sender: Some(peer) }
            }
            Step::PollTransfers => {
                let mut transfers = Vec::new();
                node.poll_transfers(now, peer, 1 << 20, 0, &mut transfers);
                transfers
                    .iter()
                    .for_each(|transfer| validate_range(&transfer.range, transfer.item.size_bytes).unwrap());
                Event::Tick
            }
        };
        pass_event(&mut node, now, event);
    }
    node.get_status();
    node.explain_item(now, &ITEMS[0], false);
});
