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
const MAX_HEADER_CAPACITY_BYTES: u64 = 16 << 30;

/// What the state machine knows of one stored header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderEntry {
    pub alias: Alias,
    pub zone: Zone,
    /// `None` for a kind that the manifest lacks.
    pub kind: Option<KindId>,
    /// The time from which the header's age counts: the capture, or its first arrival at another node if that is
    /// later. An origin's slow clock therefore does not expire it. It is never before the item's `effective_at`.
    pub dated_at: Timestamp,
    pub envelope_bytes: u16,
}

impl HeaderEntry {
    /// An envelope without a stamp is this node's own, and counts as stamped `now`.
    pub fn from_envelope(envelope: &Envelope, fleet: &Fleet, now: Timestamp) -> Self {
        let metadata = &envelope.header().metadata;
        let arrived_at = envelope.stamped_at().map_or(now, |stamped_at| stamped_at.min(now));
        Self {
            alias: envelope.alias(),
            zone: Zone::for_header(metadata.position, metadata.radius_m(), fleet.model.resolution),
            kind: fleet.model.find_kind(&metadata.kind),
            dated_at: envelope.get_effective_time(fleet).max(arrived_at),
            envelope_bytes: envelope.as_bytes().len() as u16,
        }
    }
}

/// Returns what `header_count` headers, with `envelope_bytes` in all, count against [`get_header_capacity_bytes`].
pub fn get_header_allocated_bytes(header_count: u64, envelope_bytes: u64) -> u64 {
    2 * envelope_bytes + 256 * header_count
}

/// Returns the space for headers. A robot's comes from the reserve that payloads may not use, so that headers never
/// cause a refused put. Other nodes take up to 2% of `storage_bytes`: see [`get_header_excess_bytes`].
pub fn get_header_capacity_bytes(role: Role, storage_bytes: u64) -> u64 {
    let reserved_bytes = get_reserved_header_bytes(storage_bytes);
    match role {
        Role::Robot => reserved_bytes,
        Role::Satellite | Role::Station => (storage_bytes / 50).min(MAX_HEADER_CAPACITY_BYTES).max(reserved_bytes),
    }
}

/// Returns the part of [`get_header_capacity_bytes`] that the state machine withholds from payloads.
pub fn get_header_excess_bytes(role: Role, storage_bytes: u64) -> u64 {
    get_header_capacity_bytes(role, storage_bytes) - get_reserved_header_bytes(storage_bytes)
}

fn get_reserved_header_bytes(storage_bytes: u64) -> u64 {
    (storage_bytes - get_capacity_bytes(storage_bytes)) / 4
}

#[derive(Clone, Debug, PartialEq)]
pub enum HeaderWrite {
    /// Verifies, stamps and inserts the envelopes of a [`crate::header_message::HeaderBatch`]. Invalid ones are omitted.
    Receive { sender: NodeId, envelopes: Bytes },
    /// Inserts the headers of the whole payloads among `aliases` whose kinds are distinct. Those with a
    /// [`HeaderEntry::dated_at`] before `min_dated_at` are omitted.
    CopyPayloads { aliases: AliasSet, min_dated_at: Timestamp },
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
