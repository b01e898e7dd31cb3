//! The store's reads of packs, and the distinction between a missing pack and an outage.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::OnceLock;

use blake3::Hash;
use bytes::Bytes;
use cairn_store::{PackReader, StoredPack};
use parking_lot::Mutex;

use crate::bucket::{Bucket, BucketError};
use crate::claim::{ClaimError, confirm_claim};
use crate::objects::format_pack_name;

/// It holds no store, so that the store can hold it.
pub struct BucketReader {
    pub bucket: Bucket,
    /// Set once the location has been connected.
    pub claim_id: OnceLock<String>,
    suspects: Mutex<HashSet<Hash>>,
}

impl BucketReader {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, claim_id: OnceLock::new(), suspects: Mutex::default() }
    }

    pub fn confirm_claim(&self) -> Result<(), ClaimError> {
        let claim_id = self.claim_id.get().ok_or_else(|| ClaimError::Outage("it is not connected yet".into()))?;
        confirm_claim(&self.bucket, claim_id)
    }

    /// Returns the packs that reads have found missing or truncated since the last call.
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
        is_absent() && self.confirm_claim().is_ok() && is_absent() && self.confirm_claim().is_ok()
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
        if !self.is_range_lost(&name, range.end) {
            return Err(cause);
        }
        self.suspects.lock().insert(pack.hash);
        Ok(Bytes::new())
    }
}
