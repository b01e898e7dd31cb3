//! `disk.json` in the bundle, which names the node's current store and outlasts its disk.
//!
//! A bundle ships an initialised `data/`, which stays valid beneath a disk that is mounted there. And a store that has lost
//! all files but its identity looks like a new one. Only a record outside the directory exposes either.

use std::fs;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::directory::{Directory, write_file_atomically};
use crate::error::{Result, StoreError};
use crate::identity::Identity;
use crate::quarantine::OTHER_DISK_FILE;

const DISK_FILE: &str = "disk.json";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct DiskRecord {
    /// Of the store's nonce, which peers must not learn.
    nonce_hash: u64,
    is_opened: bool,
}

impl DiskRecord {
    fn new(identity: &Identity, is_opened: bool) -> Self {
        let hash = blake3::hash(&identity.nonce.to_be_bytes());
        Self { nonce_hash: u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")), is_opened }
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn read_file(bundle_directory: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(bundle_directory.join(DISK_FILE)).ok()?).ok()
    }

    /// A bundle may be read-only, so it fails only if an earlier record stays in force.
    fn write_file(self, bundle_directory: &Path) -> io::Result<()> {
        let (path, stored) = (bundle_directory.join(DISK_FILE), Self::read_file(bundle_directory));
        if stored == Some(self) {
            return Ok(());
        }
        match write_file_atomically(&path, &serde_json::to_vec(&self).expect("every field has a JSON form")) {
            Err(error) if stored.is_some() => {
                Err(io::Error::new(error.kind(), format!("cannot write {path:?}: {error}")))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the previous start used another store than that of `identity`.
    pub fn has_opened_other(self, identity: &Identity) -> bool {
        self.is_opened && self != Self::new(identity, true)
    }

    /// Returns whether the record shows that a node has run on the store of `directory`. If it names another store, it
    /// refuses `directory` unless that `has_signs_of_use`; a used one may be a restored backup, and gets a warning.
    pub fn check_directory(self, directory: &Directory, has_signs_of_use: bool) -> Result<bool> {
        if self == Self::new(&directory.identity, self.is_opened) {
            return Ok(self.is_opened);
        }
        if !has_signs_of_use {
            let reason = format!(
                "it is unused, and the bundle's {DISK_FILE} names another disk; mount that disk. If it is gone, empty this \
                 directory and run `cairn fleet init-disk`"
            );
            return Err(StoreError::from_directory(&directory.path, reason));
        }
        if self.has_opened_other(&directory.identity) {
            tracing::error!(path = ?directory.path, "the previous start used another disk");
            directory.quarantine.write_marker(OTHER_DISK_FILE)?;
        }
        Ok(false)
    }

    /// Call it after an opening that has succeeded.
    pub fn record_opening(bundle_directory: &Path, identity: &Identity) {
        if let Err(error) = Self::new(identity, true).write_file(bundle_directory) {
            tracing::warn!(%error, "cannot record the current disk in the bundle");
        }
    }
}

/// Makes the store that was just initialised in `data_directory` the current one of the bundle.
pub fn record_new_disk(bundle_directory: &Path, data_directory: &Path) -> Result<()> {
    Ok(DiskRecord::new(&Identity::read(data_directory)?, false).write_file(bundle_directory)?)
}
