//! The contract between the state machine and a store's table of headers.
//!
//! The table holds signed headers and summaries independently of payloads: deleting one never deletes the other. Writes
//! are atomic, and a crash may lose the latest ones, but never an earlier write while keeping a later one. Results are
//! reported in the order in which the writes took effect.

use std::sync::Arc;

use bytes::Bytes;

use crate::Timestamp;
use crate::alias::AliasSet;
use crate::completeness::{CompletenessMarks, KindSince, PendingHeaders};
use crate::fleet::{NodeId, Role};
use crate::gap::Gap;
use crate::grid::Tile;
use crate::header_block::{BlockKey, HeaderBlock};
use crate::header_message::AliasWord;
use crate::item::Item;
use crate::storage::get_capacity_bytes;
use crate::value::KindId;

/// The most headers, and the most summaries, that one [`HeaderWrite::CopyTiles`] adds. The store commits nothing else meanwhile.
pub const MAX_TILE_COPY_COUNT: usize = 100_000;
/// Bounds the memory of the state machine's index of headers, at about 4 bytes per header.
const MAX_HEADER_BYTES: u64 = 16 << 30;
/// Headers leave at least this much of the spare capacity to the next payloads.
const PAYLOAD_MARGIN_BYTES: u64 = 16 << 20;
/// A small store gives a tenth of its size to headers, up to this, which holds about 220,000 and as many summaries.
const SMALL_STORE_HEADER_BYTES: u64 = 160_000_000;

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
        // A robot's software may query all of its table at once.
        let share_bytes = (storage_bytes / 100 * if role == Role::Robot { 1 } else { 3 }).min(MAX_HEADER_BYTES);
        Self {
            reserved_bytes,
            max_bytes: (storage_bytes / 10).min(SMALL_STORE_HEADER_BYTES).max(share_bytes).max(reserved_bytes),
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
    /// The same for the whole payloads that touch `tiles`. Those captured at or before their kind's entry in
    /// `obsolete_until` are left out, unless they are corrections. Beyond [`MAX_TILE_COPY_COUNT`] that the table lacks,
    /// the oldest of the sources that have most are left for another copy.
    CopyTiles { tiles: Vec<Tile>, obsolete_until: Vec<Timestamp> },
    /// Changes nothing, and lists at least the whole payloads that were captured from `min_captured_at` on.
    ListPayloads { min_captured_at: Timestamp },
    /// Changes nothing, and lists the whole payloads among `aliases`.
    ListHeld { aliases: AliasSet },
    /// Changes nothing, and describes the payloads among `aliases` that an archive has removed as corrupt.
    LocateLosses { aliases: AliasSet },
    /// Deletes whole blocks and the single headers in `pruned`, and replaces the marks and the opaque state. With a header,
    /// `pruned` has all others of its block, kind and zone. `pending` is the station's list in `state`, which the store also
    /// records for [`RestoredHeaders::lacking`].
    Update {
        deletions: Vec<BlockKey>,
        pruned: Vec<AliasWord>,
        marks: CompletenessMarks,
        state: Bytes,
        pending: Vec<PendingHeaders>,
    },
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
    /// After `CopyPayloads`: the kinds of the omitted payloads, as a [`crate::value::KindSet`].
    pub omitted_kinds: u64,
    /// After `CopyPayloads` or `ListPayloads`: no omitted payload was captured later. `None` if there is none.
    pub omitted_until: Option<Timestamp>,
    /// After `CopyPayloads`: the sole copies that the disk could not read.
    pub unread: AliasSet,
    /// The result of `ListPayloads` or `ListHeld`.
    pub listed: AliasSet,
    /// After `CopyTiles`: the payloads that were left out for their age, and by kind their latest capture time.
    pub obsolete: AliasSet,
    pub obsolete_until: Vec<KindSince>,
    /// After `CopyTiles`: covers what is left for another copy.
    pub uncopied: Vec<Gap>,
    /// The result of `LocateLosses`. It omits a payload whose row the store could not read.
    pub located: Vec<PendingHeaders>,
}

impl WrittenHeaders {
    /// Returns whether [`HeaderWrite::CopyTiles`] leaves `item` out for its age, and if so lists it.
    pub fn add_if_obsolete(&mut self, item: &Item, obsolete_until: &[Timestamp]) -> bool {
        let is_old = |kind: &KindId| Some(&item.captured_at) <= obsolete_until.get(usize::from(kind.0));
        let Some(kind) = item.kind.filter(|kind| !item.is_correction && is_old(kind)) else { return false };
        self.obsolete.insert(item.alias);
        match self.obsolete_until.iter_mut().find(|entry| entry.kind == u32::from(kind.0)) {
            Some(entry) => entry.since = entry.since.max(item.captured_at),
            None => self.obsolete_until.push(KindSince { kind: kind.0.into(), since: item.captured_at }),
        }
        true
    }
}

/// What the table holds at a start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RestoredHeaders {
    pub blocks: Vec<(BlockKey, HeaderBlock)>,
    pub marks: CompletenessMarks,
    pub state: Bytes,
    /// On a station: what it has received as a header, listed as pending or lost as a payload, and is neither in `blocks`
    /// nor held. This outlasts the index.
    pub lacking: Vec<PendingHeaders>,
}
