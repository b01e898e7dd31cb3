//! The contract between the state machine and a store's table of headers.
//!
//! The table holds signed headers independently of payloads: deleting one never deletes the other. Writes are atomic,
//! and a crash may lose the latest ones, but never an earlier write while keeping a later one. Results are reported in
//! the order in which the writes took effect.

use bytes::Bytes;

use crate::Timestamp;
use crate::alias::{Alias, AliasSet};
use crate::completeness::CompletenessMarks;
use crate::envelope::Envelope;
use crate::fleet::{Fleet, NodeId, Role};
use crate::grid::Tile;
use crate::header_message::AliasWord;
use crate::storage::get_capacity_bytes;
use crate::value::KindId;
use crate::zone::Zone;

/// The most headers that one [`HeaderWrite::CopyTiles`] copies.
pub const MAX_TILE_COPY_COUNT: usize = 250_000;
/// Bounds the memory of the state machine's index of headers, at about 6 bytes per header.
const MAX_CARRIER_HEADER_BYTES: u64 = 16 << 30;
/// Headers leave at least this much of the spare capacity to the next payloads.
const PAYLOAD_MARGIN_BYTES: u64 = 16 << 20;
/// Holds about 260,000 headers.
const ROBOT_HEADER_BYTES: u64 = 160_000_000;

/// What the state machine knows of one stored header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderEntry {
    pub alias: Alias,
    pub zone: Zone,
    /// `None` for a kind that the manifest lacks.
    pub kind: Option<KindId>,
    pub captured_at: Timestamp,
    pub envelope_bytes: u16,
}

impl HeaderEntry {
    pub fn from_envelope(envelope: &Envelope, fleet: &Fleet) -> Self {
        let metadata = &envelope.header().metadata;
        Self {
            alias: envelope.alias(),
            zone: Zone::for_header(metadata.position, metadata.radius_m(), fleet.model.resolution),
            kind: fleet.model.find_kind(&metadata.kind),
            captured_at: metadata.captured_at,
            envelope_bytes: envelope.as_bytes().len() as u16,
        }
    }
}

/// Returns what `header_count` headers, with `envelope_bytes` in all, count against the [`HeaderQuota`].
pub fn get_header_allocated_bytes(header_count: u64, envelope_bytes: u64) -> u64 {
    2 * envelope_bytes + 256 * header_count
}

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
        let carrier_bytes = if role == Role::Robot { 0 } else { (storage_bytes / 50).min(MAX_CARRIER_HEADER_BYTES) };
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
    /// Verifies and inserts the envelopes of a [`crate::header_message::HeaderBatch`]. Invalid ones are omitted.
    Receive { sender: NodeId, envelopes: Bytes },
    /// Inserts the headers of the whole payloads among `aliases` whose kinds are distinct. Those with a
    /// [`HeaderEntry::captured_at`] before `min_captured_at` are omitted.
    CopyPayloads { aliases: AliasSet, min_captured_at: Timestamp },
    /// Inserts the headers of all whole payloads of distinct kinds that touch `tiles`. Beyond
    /// [`MAX_TILE_COPY_COUNT`], the oldest are omitted.
    CopyTiles { tiles: Vec<Tile> },
    /// Deletes headers, and replaces the marks and the opaque state.
    Update { deletions: Vec<AliasWord>, marks: CompletenessMarks, state: Bytes },
}

/// The result of a successful [`HeaderWrite`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WrittenHeaders {
    /// The headers that the write inserted, or found in the table.
    pub entries: Vec<HeaderEntry>,
    /// After `CopyPayloads`: the payloads whose kinds are not distinct.
    pub redundant: Vec<Alias>,
    pub omitted_count: usize,
}

/// What the table holds at a start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RestoredHeaders {
    pub entries: Vec<HeaderEntry>,
    pub marks: CompletenessMarks,
    pub state: Bytes,
}
