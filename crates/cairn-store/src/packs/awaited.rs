//! The payloads that a pack may hold although the index has no row for them, so that their absence is not certain.

use std::sync::atomic::Ordering;

use cairn_model::observation::ObservationId;
use rusqlite::Connection;

use crate::error::Result;
use crate::store::Store;

/// An empty entry with this prefix, an id prefix and a pack's number: the row of that id was removed, and the next check of
/// that pack indexes its copy.
const AWAITED_KEY_PREFIX: &[u8] = b"\0awaited";

fn encode_key(id_prefix: u64, number: u32) -> Vec<u8> {
    [AWAITED_KEY_PREFIX, &id_prefix.to_be_bytes(), &number.to_be_bytes()].concat()
}

pub fn insert_awaited_copy(connection: &Connection, id_prefix: u64, number: u32) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO entries SELECT ?, x'' FROM packs WHERE number = ?";
    Ok(connection.prepare_cached(sql)?.execute((encode_key(id_prefix, number), number)).map(drop)?)
}

/// Call it when a check has indexed whatever is intact in the pack `number`.
pub fn delete_awaited_copies(connection: &Connection, number: u32) -> Result<()> {
    let sql = "DELETE FROM entries WHERE key BETWEEN ? AND ? AND substr(key, -4) = ?";
    let parameters = (encode_key(0, 0), encode_key(u64::MAX, u32::MAX), number.to_be_bytes());
    Ok(connection.prepare_cached(sql)?.execute(parameters).map(drop)?)
}

impl Store {
    /// Returns whether a pack has a copy of `id` that replaces a removed one once that pack has been checked.
    pub fn awaits_packed_copy(&self, id: ObservationId) -> Result<bool> {
        let keys = [0, u32::MAX].map(|number| encode_key(id.to_prefix(), number));
        let sql = "SELECT 1 FROM entries WHERE key BETWEEN ? AND ?";
        self.read_index(|connection| Ok(connection.prepare_cached(sql)?.exists(keys)?))
    }

    /// Returns whether neither the segments nor the packs can have `id`.
    pub fn is_certainly_absent(&self, id: ObservationId) -> Result<bool> {
        // Each doubt ends only after its rows are indexed, so those are read last.
        Ok(!self.is_rebuilding()
            && !self.volume().has_unindexed_packs.load(Ordering::SeqCst)
            && !self.awaits_packed_copy(id)?
            && self.find_envelopes(id)?.is_empty()
            // That read may itself have removed a damaged copy.
            && !self.awaits_packed_copy(id)?)
    }
}
