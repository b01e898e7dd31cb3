//! What a producer hands to the scheduler of a link.
//!
//! | Family | Class | Producers | Gain in the score |
//! | --- | --- | --- | --- |
//! | Archive | `archive` | `robot/uploads.rs`, `satellite/carrier.rs`, `station/replication.rs` | Value to the fleet, plus a term that grows with age |
//! | Replicate | `replication`, `spare` | `station/relay/`, `robot_relay.rs`, `relay_order.rs` | The same. A station that loads a satellite instead counts the added chance of arriving in time, and a robot's relay uploads have a small score that depends on age and earlier relays. |
//! | Deliver | `delivery`, `requested` | `delivery/ranking.rs`, `station/placement.rs`, `station/redundant.rs`, `satellite/crosslink.rs` | What it adds for the robots that may need it |
//!
//! The second upload of a last copy scores zero, so that it follows all first uploads.

use std::sync::Arc;

use cairn_model::item::{ByteRange, CHUNK_BYTES, Item};
use cairn_model::transfer::Priority;

/// A payload, or a range of one, that is worth sending on a link.
#[derive(Clone)]
pub struct TransferCandidate {
    pub item: Arc<Item>,
    pub range: ByteRange,
    pub priority: Priority,
}

impl TransferCandidate {
    /// Returns a candidate for the whole of `item`.
    pub fn new(item: &Arc<Item>, priority: Priority) -> Self {
        Self { item: item.clone(), range: 0..item.size_bytes, priority }
    }
}

/// Divides `range` into parts of whole chunks, each of at most `part_bytes` or one chunk.
pub fn split_range(range: ByteRange, part_bytes: u64) -> impl Iterator<Item = ByteRange> {
    let step = (u32::try_from(part_bytes).unwrap_or(u32::MAX) / CHUNK_BYTES).max(1) * CHUNK_BYTES;
    let starts = (range.start..range.end.max(1)).step_by(step as usize);
    starts.map(move |start| start..start.saturating_add(step).min(range.end))
}
