//! The contract between the state machine and a store's table of headers.
//!
//! The table holds signed headers and summaries independently of payloads: deleting one never deletes the other. Writes
//! are atomic, and a crash may lose the latest ones, but never an earlier write while keeping a later one. Results are
//! reported in the order in which the writes took effect.

use std::sync::Arc;

use bytes::Bytes;

use crate::Timestamp;
use crate::alias::AliasSet;
use crate::completeness::CompletenessMarks;
use crate::fleet::{NodeId, Role};
use crate::grid::Tile;
use crate::header_block::{BlockKey, HeaderBlock};
use crate::header_message::AliasWord;
use crate::storage::get_capacity_bytes;

/// The most headers, and the most summaries, that one [`HeaderWrite::CopyTiles`] copies.
pub const MAX_TILE_COPY_COUNT: usize = 250_000;
/// Bounds the memory of the state machine's index of headers, at about 4 bytes per header.
const MAX_CARRIER_HEADER_BYTES: u64 = 16 << 30;
/// Headers leave at least this much of the spare capacity to the next payloads.
const PAYLOAD_MARGIN_BYTES: u64 = 16 << 20;
/// Holds about 220,000 headers, and as many summaries.
const ROBOT_HEADER_BYTES: u64 = 160_000_000;

/// How much of a node's `storage_bytes` its headers may take.
#[derive(Clone, Copy, Debug)]
pub struct HeaderQuota {
    /// Part of the reserve that payloads may not use, so always available.
    reserved_bytes: u64,
    max_bytes: u64,
}

impl HeaderQuota {
    pub fn new(role: Role, storage_bytes: u64) -> Self {
        let reserved_bytes = (storage_bytes - get_capacity_bytes(storage_bytes)) / 4;
        let carrier_bytes =
            if role == Role::Robot { 0 } else { (storage_bytes / 100 * 3).min(MAX_CARRIER_HEADER_BYTES) };
        Self {
            reserved_bytes,
            max_bytes: (storage_bytes / 10).min(ROBOT_HEADER_BYTES).max(carrier_bytes).max(reserved_bytes),
        }
    }

    /// Returns the space for headers while `spare_bytes` of the payloads' capacity are free or evictable. Headers take
    /// at most half of those, so they give way before a put or an upload needs the space.
    pub fn get_capacity_bytes(self, spare_bytes: u64) -> u64 {
        self.max_bytes.min(self.reserved_bytes + spare_bytes.saturating_sub(PAYLOAD_MARGIN_BYTES) / 2)
    }

    /// Returns the part of `allocated_bytes` that counts against the payloads' capacity.
    pub fn get_excess_bytes(self, allocated_bytes: u64) -> u64 {
        allocated_bytes.saturating_sub(self.reserved_bytes)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum HeaderWrite {
    /// Verifies and inserts the content of a [`crate::header_message::HeaderBatch`].
    Receive { sender: NodeId, content: Bytes },
    /// Inserts, for each whole payload among `aliases`, its header if its kind is distinct or it is a correction, and
    /// else its summary. Those captured before `min_captured_at` are omitted. The node signs its own headers as groups,
    /// if the fleet reads them.
    CopyPayloads { aliases: AliasSet, min_captured_at: Timestamp },
    /// The same for all whole payloads that touch `tiles`. Beyond [`MAX_TILE_COPY_COUNT`], the oldest of the sources
    /// that have most are omitted.
    CopyTiles { tiles: Vec<Tile> },
    /// Changes nothing, and lists at least the whole payloads that were captured from `min_captured_at` on.
    ListPayloads { min_captured_at: Timestamp },
    /// Changes nothing, and lists the whole payloads among `aliases`.
    ListHeld { aliases: AliasSet },
    /// Deletes whole blocks, and replaces the marks and the opaque state.
    Update { deletions: Vec<BlockKey>, marks: CompletenessMarks, state: Bytes },
}

/// The result of a successful [`HeaderWrite`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WrittenHeaders {
    /// All that the table now has of each block that the write touched.
    pub blocks: Vec<(BlockKey, Arc<HeaderBlock>)>,
    /// The headers that the write inserted, or found in the table. Summaries are not listed.
    pub headers: Vec<AliasWord>,
    /// After `Receive`: whether some of the content was invalid.
    pub has_rejections: bool,
    /// After a copy: the kinds of the omitted payloads, as a [`crate::value::KindSet`].
    pub omitted_kinds: u64,
    /// After `CopyPayloads` or `ListPayloads`: no omitted payload was captured later. `None` if there is none.
    pub omitted_until: Option<Timestamp>,
    /// After `CopyPayloads`: the sole copies that the disk could not read.
    pub unread: AliasSet,
    /// The result of `ListPayloads` or `ListHeld`.
    pub listed: AliasSet,
}

/// What the table holds at a start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RestoredHeaders {
    pub blocks: Vec<(BlockKey, HeaderBlock)>,
    pub marks: CompletenessMarks,
    pub state: Bytes,
}
