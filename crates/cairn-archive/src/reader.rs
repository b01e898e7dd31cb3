//! The store's reads of packs, and the distinction between a missing pack and an outage.

use std::collections::HashSet;
use std::ops::Range;

use blake3::Hash;
use bytes::Bytes;
use cairn_store::{PackReader, StoredPack};
use parking_lot::Mutex;

use crate::bucket::{Bucket, BucketError};
use crate::claim::{ClaimError, Connection};
use crate::objects::format_pack_name;

/// During an outage every read fails, and a few suspects suffice to report that.
const MAX_SUSPECT_COUNT: usize = 64;

/// It holds no store, so that the store can hold it.
pub struct BucketReader {
    pub bucket: Bucket,
    connection: Mutex<Option<Connection>>,
    suspects: Mutex<HashSet<Hash>>,
}

impl BucketReader {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, connection: Mutex::default(), suspects: Mutex::default() }
    }

    pub fn set_connection(&self, connection: Connection) {
        *self.connection.lock() = Some(connection);
    }

    /// Succeeds only if the location is readable now, and is this station's archive.
    pub fn confirm_location(&self) -> Result<(), ClaimError> {
        let connection = self.connection.lock().clone();
        connection.ok_or_else(|| ClaimError::Outage("it is not connected yet".into()))?.confirm_location(&self.bucket)
    }

    /// Returns the packs of which a read has failed since the last call.
    pub fn take_suspects(&self) -> HashSet<Hash> {
        std::mem::take(&mut self.suspects.lock())
    }

    /// Returns whether the pack is certainly missing, or ends before `end_offset`.
    fn is_range_lost(&self, name: &str, end_offset: u64) -> bool {
        let is_absent = || match self.bucket.read_size(name) {
            Ok(size_bytes) => size_bytes < end_offset,
            Err(error) => matches!(error, BucketError::NotFound(_)),
        };
        // The location may be mounted or unmounted between any two requests.
        is_absent() && self.confirm_location().is_ok() && is_absent() && self.confirm_location().is_ok()
    }
}

impl PackReader for BucketReader {
    fn read_range(&self, pack: &StoredPack, range: Range<u64>) -> Result<Bytes, String> {
        let name = format_pack_name(&pack.hash);
        let cause = match self.bucket.read_range(&name, range.clone()) {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => return Ok(bytes),
            Ok(bytes) => format!("{name} gave only {} bytes of {range:?}", bytes.len()),
            Err(error) => error.to_string(),
        };
        let mut suspects = self.suspects.lock();
        if suspects.len() < MAX_SUSPECT_COUNT {
            suspects.insert(pack.hash);
        }
        drop(suspects);
        if self.is_range_lost(&name, range.end) { Ok(Bytes::new()) } else { Err(cause) }
    }
}
