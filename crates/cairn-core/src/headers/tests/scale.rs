//! The index and the queue at the size of a fleet's backlog.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::header_message::AliasWord;
use cairn_model::header_storage::HeaderEntry;
use cairn_model::zone::Zone;
use prost::Message as _;

use super::harness::{HOLE, START};
use crate::headers::index::HeaderIndex;
use crate::headers::queue::{AgeLimits, HeaderQueue, PeerAliases};
use crate::headers::scope::{ByPriority, Scope};

const STREAM_COUNT: u16 = 400;
const SEQUENCE_COUNT: u32 = 25_600;

#[test]
fn with_ten_million_items_a_request_is_small_and_only_the_difference_is_queued() {
    let mut index = HeaderIndex::default();
    for node in 0..STREAM_COUNT {
        let get_alias = |sequence| Alias { stream: StreamId::new(NodeId(node), 1), sequence };
        let build_entry = |sequence| HeaderEntry {
            alias: get_alias(sequence),
            zone: Zone(u64::from(node) << 32 | u64::from(sequence / 500)),
            kind: Some(HOLE),
            captured_at: START + i64::from(sequence),
            envelope_bytes: 180,
        };
        // Even sequences are distinct, and odd ones are scans.
        let entries: Vec<_> = (0..SEQUENCE_COUNT).step_by(2).map(build_entry).collect();
        index.insert_entries(&entries, |captured_at| captured_at);
        for sequence in (0..SEQUENCE_COUNT).step_by(64) {
            index.insert_redundant(AliasWord {
                bits: 0xAAAA_AAAA_AAAA_AAAA,
                ..AliasWord::from_alias(get_alias(sequence))
            });
        }
    }
    let mut known = index.collect_known();
    assert_eq!(known.len(), 10_240_000);
    let request_bytes = known.to_encoded().encoded_len();
    assert!(request_bytes < 8000, "{request_bytes} bytes");

    let missing = Alias { stream: StreamId::new(NodeId(7), 1), sequence: 1000 };
    known.remove(missing);
    let by_priority = ByPriority { speculative: Timestamp::MIN, declared: Timestamp::MIN };
    let limits = AgeLimits { by_priority, by_kind: Vec::new() };
    let mut queue = HeaderQueue::new(&index, PeerAliases::Known(known), Scope::default(), limits);
    assert_eq!(queue.pop_batch(&index, usize::MAX).headers, [AliasWord::from_alias(missing)]);
    assert!(queue.is_empty());
}
