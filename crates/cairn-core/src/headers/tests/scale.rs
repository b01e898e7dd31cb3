//! The index and the queue at the size of a fleet's backlog.

use cairn_model::alias::{Alias, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::grid::Resolution;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::AliasWord;
use cairn_model::value::KindSet;
use cairn_model::zone::Zone;
use prost::Message as _;

use super::harness::{HOLE, START};
use crate::headers::index::HeaderIndex;
use crate::headers::queue::{AgeLimits, HeaderQueue, PeerAliases, PeerRequest};
use crate::headers::scope::Scope;

/// Odd sequences are scans, and even ones are holes.
const SCAN_BITS: u64 = 0xAAAA_AAAA_AAAA_AAAA;
const STREAM_COUNT: u16 = 400;
const SEQUENCE_COUNT: u32 = 25_600;

#[test]
fn with_ten_million_items_a_request_is_small_and_only_the_difference_is_queued() {
    let distinct_kinds = KindSet::from_iter([HOLE]);
    let mut index = HeaderIndex::new(distinct_kinds);
    for node in 0..STREAM_COUNT {
        for block_index in 0..SEQUENCE_COUNT / 64 {
            let block = HeaderBlock {
                summary_bits: SCAN_BITS,
                kind_bits: [SCAN_BITS, !SCAN_BITS][..].into(),
                zone_bits: [(Zone(u64::from(node) << 32 | u64::from(block_index / 8)), u64::MAX)].into(),
                earliest_at: START,
                latest_at: START,
                encoded_bytes: 32 * 200,
                ..HeaderBlock::default()
            };
            index.insert_block(
                BlockKey { stream: StreamId::new(NodeId(node), 1), index: block_index },
                block.into(),
                START,
            );
        }
    }
    let mut known = index.known().clone();
    assert_eq!(known.to_encoded().to_set().unwrap().len(), 10_240_000);
    let request_bytes = known.to_encoded().encoded_len();
    assert!(request_bytes < 8000, "{request_bytes} bytes");

    let missing = Alias { stream: StreamId::new(NodeId(7), 1), sequence: 1000 };
    known.remove(missing);
    let limits = AgeLimits::default();
    let (aliases, scope) = (PeerAliases::Known(known), Scope::default());
    let mut queue = HeaderQueue::new(
        &index,
        PeerRequest {
            peer: NodeId(STREAM_COUNT),
            aliases,
            global_aliases: None,
            scope,
            limits,
            pending: Default::default(),
            distinct_kinds,
            all_kinds: distinct_kinds,
            resolution: Resolution::Ten,
            demands: Vec::new(),
        },
    );
    assert_eq!(queue.pop_batch(&index, usize::MAX).aliases, [AliasWord::from_alias(missing)]);
    assert!(queue.is_empty());
}
