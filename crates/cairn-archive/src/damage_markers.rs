//! The empty objects `damaged/HASH`, which name the packs that were found altered.
//!
//! A disk that is restored from a backup has forgotten that damage, and would receipt the payloads again.

use blake3::Hash;

use crate::bucket::{Bucket, BucketError};

const MARKER_DIRECTORY: &str = "damaged";

/// A failure is only logged, because a full or read-only location must not delay the loss.
pub fn write_marker(bucket: &Bucket, hash: &Hash) {
    match bucket.create_object(&format!("{MARKER_DIRECTORY}/{hash}"), Default::default()) {
        Ok(()) | Err(BucketError::AlreadyExists(_)) => {}
        Err(error) => tracing::warn!(%error, %hash, "cannot mark a pack as damaged"),
    }
}

pub fn list_marked_packs(bucket: &Bucket) -> Result<Vec<Hash>, BucketError> {
    let mut hashes = Vec::new();
    bucket.visit_objects(MARKER_DIRECTORY, |object| {
        hashes.extend(object.location.filename().and_then(|name| Hash::from_hex(name).ok()));
        true
    })?;
    Ok(hashes)
}
