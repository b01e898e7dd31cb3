//! Packs that a mount has hidden.
//!
//! A station without its `archive.json` cannot tell an empty mount point from a new archive, and writes packs into it.
//! It keeps that directory open, so that it can copy them once the real archive is mounted on top.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cairn_store::{Store, StoredPack};

use crate::bucket::{Bucket, BucketError};
use crate::directory::shares_mount;
use crate::objects::{create_and_verify, list_packs};

/// An archive's directory that is not a mount of its own, and so may be an empty mount point.
pub struct OpenDirectory {
    bucket: Bucket,
    pub claim_id: String,
}

impl OpenDirectory {
    /// An open directory prevents an unmount, so this returns `None` unless the pinned `bucket` is on the mount of `/` or
    /// of one of `used_directories`, which the node needs anyway.
    pub fn new(bucket: &Bucket, claim_id: &str, used_directories: &[PathBuf]) -> Result<Option<Self>, BucketError> {
        let Some(descriptor) = bucket.get_descriptor() else { return Ok(None) };
        let paths = [used_directories, &["/".into()]].concat();
        let may_stay_open = bucket.run_blocking(move || Ok(shares_mount(&descriptor, &paths)))?;
        Ok(may_stay_open.then(|| Self { bucket: bucket.clone(), claim_id: claim_id.into() }))
    }

    /// Copies the packs that `target` lacks. Their first checks there write their indexes, and index their records.
    pub fn copy_packs(&self, target: &Bucket, store: &Store) -> Result<()> {
        let listing = list_packs(&self.bucket, |_| true)?;
        for pack in listing.packs.iter().filter(|pack| pack.size_bytes.is_some()) {
            let name = pack.get_name();
            if target.read_size(&name).is_ok() {
                continue;
            }
            let bytes = self.bucket.read_object(&name).with_context(|| format!("cannot read the hidden {name}"))?;
            let (hash, size_bytes) = (blake3::hash(&bytes), bytes.len() as u64);
            anyhow::ensure!(create_and_verify(target, &name, bytes, &hash)?, "the copy of {name} has other bytes");
            store.register_pack(StoredPack { hash: pack.hash, index_hash: StoredPack::NO_INDEX_HASH, size_bytes })?;
            tracing::warn!(name, "copied a pack from the directory beneath the archive's mount");
        }
        listing.error.map_or(Ok(()), |error| Err(error.into()))
    }
}
