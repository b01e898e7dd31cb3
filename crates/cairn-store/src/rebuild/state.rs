//! The two entries in which an index records that it is not complete. Each is read and written with the index's other rows.

use std::ops::Range;

use prost::Message;
use rusqlite::Connection;

use crate::error::Result;
use crate::index::read::find_entry;

pub const INTERIM_ENTRY_KEY: &[u8] = b"\0interim";
pub const UNEXAMINED_ENTRY_KEY: &[u8] = b"\0unexamined";

/// Marks an interim index.
#[derive(Clone, Copy, Message)]
pub struct InterimState {
    /// The index lacks the records below this address, and no byte below it is written or freed.
    #[prost(uint64, tag = "1")]
    pub end_address: u64,
    /// A lower bound of the footprint of the whole records below `end_address`.
    #[prost(uint64, tag = "2")]
    pub footprint_bytes: u64,
    /// See [`crate::recovery::Salvage::is_complete`].
    #[prost(bool, tag = "3")]
    pub is_salvage_complete: bool,
    /// Bounds the footprint of new payloads, so that they leave room for the new index.
    #[prost(uint64, tag = "4")]
    pub max_used_bytes: u64,
    /// The new index is whole and synced.
    #[prost(bool, tag = "5")]
    pub is_built: bool,
    /// How often an opening has begun to change to a new index.
    #[prost(uint32, tag = "6")]
    pub merge_count: u32,
}

#[derive(Clone, Message)]
pub struct AddressRange {
    #[prost(uint64, tag = "1")]
    pub start: u64,
    #[prost(uint64, tag = "2")]
    pub end: u64,
}

/// Marks a new index until a recovery has examined the bytes that its builder has left out.
#[derive(Clone, Message)]
pub struct UnexaminedState {
    /// They have data, and no record that the index lists.
    #[prost(message, repeated, tag = "1")]
    pub gaps: Vec<AddressRange>,
    /// That of the [`InterimState`].
    #[prost(uint64, tag = "2")]
    pub end_address: u64,
    /// By how much the records that the builder has found fall short of [`InterimState::footprint_bytes`].
    #[prost(uint64, tag = "3")]
    pub missing_bytes: u64,
    #[prost(bool, tag = "4")]
    pub is_salvage_complete: bool,
}

impl UnexaminedState {
    pub fn iter_gaps(&self) -> impl Iterator<Item = Range<u64>> {
        self.gaps.iter().map(|gap| gap.start..gap.end)
    }
}

pub fn read_interim_state(connection: &Connection) -> Result<Option<InterimState>> {
    find_entry(connection, INTERIM_ENTRY_KEY)
}

pub fn read_unexamined_state(connection: &Connection) -> Result<Option<UnexaminedState>> {
    find_entry(connection, UNEXAMINED_ENTRY_KEY)
}

/// Returns whether the index may lack records that an earlier one listed.
pub fn is_index_incomplete(connection: &Connection) -> Result<bool> {
    Ok(read_interim_state(connection)?.is_some() || read_unexamined_state(connection)?.is_some())
}
