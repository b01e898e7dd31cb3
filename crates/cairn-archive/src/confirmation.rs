//! The empty object `cairn-archive.confirmed`, by which the operator vouches that a directory is the archive.
//!
//! The empty mount point of an unmounted volume looks like a new archive, and a later mount hides the packs in it. No test
//! tells the two apart in a container. So any directory receives packs, and local copies are freed only into a confirmed one.

use crate::bucket::{Bucket, BucketError};
use crate::location::Location;

const CONFIRMATION_OBJECT: &str = "cairn-archive.confirmed";

/// No mount can hide a bucket, so that needs no confirmation.
pub fn has_confirmation(bucket: &Bucket) -> Result<bool, BucketError> {
    if matches!(bucket.get_location(), Location::S3 { .. }) {
        return Ok(true);
    }
    match bucket.read_size(CONFIRMATION_OBJECT) {
        Err(BucketError::NotFound(_)) => Ok(false),
        result => result.map(|_| true),
    }
}

pub fn write_confirmation(bucket: &Bucket) -> Result<(), BucketError> {
    if has_confirmation(bucket)? {
        return Ok(());
    }
    match bucket.create_object(CONFIRMATION_OBJECT, Default::default()) {
        Err(BucketError::AlreadyExists(_)) => Ok(()),
        result => result,
    }
}
