//! `disk.json` in the bundle, which names the store of the node's last start and outlasts its disk, and its counterpart
//! `starts.json` in the data directory.
//!
//! A bundle ships an initialised `data/`, which stays valid beneath a disk that is mounted there, as does the original of a
//! copied directory. And a store that has lost all files but its identity looks like a new one. Only a record outside the
//! directory exposes these.
//!
//! `starts.json` is written first, so that a crash, or a bundle that is read-only or restored, only leaves `disk.json` behind.

use std::fs;
use std::io;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::binding::BINDING_FILE;
use crate::config::StoreConfig;
use crate::directory::{read_generation, write_file_atomically};
use crate::error::{Result, StoreError};
use crate::identity::Identity;
use crate::segments::{SEGMENT_DIRECTORY, Segments};

const DISK_FILE: &str = "disk.json";
const STARTS_FILE: &str = "starts.json";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct DiskRecord {
    /// Of the store's nonce, which peers must not learn.
    nonce_hash: u64,
    is_opened: bool,
    #[serde(default)]
    start_count: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct StartRecord {
    /// A copy of the store shares its nonce, and differs in this from the next start on.
    start_count: u64,
    /// The content of `disk.json` that the store has superseded, whether or not that file could be replaced.
    superseded: Option<DiskRecord>,
}

/// Returns `None` if the file is missing or damaged.
fn read_json<T: DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    write_file_atomically(path, &serde_json::to_vec(value).expect("every field has a JSON form"))
}

/// Returns whether a file in `directory` other than the index shows that it has had an index.
pub fn has_had_index(directory: &Path, segments: &Segments) -> Result<bool> {
    Ok(directory.join(BINDING_FILE).try_exists()?
        || read_generation(directory).is_some()
        || (directory.join(SEGMENT_DIRECTORY).try_exists()? && segments.find_end_address()? > 0))
}

/// Refuses the directory if `disk.json` would make a start refuse it, and returns whether it has had an index. Changes nothing.
pub fn check_earlier_use(config: &StoreConfig, identity: Option<&Identity>, has_index: bool) -> Result<bool> {
    let has_signs_of_use = has_index || has_had_index(&config.directory, &Segments::open_read_only(&config.directory))?;
    let history = identity.and_then(|identity| DiskHistory::read_for_store(config, identity));
    Ok(history.map_or(Ok(false), |history| history.check_directory(has_signs_of_use))? || has_signs_of_use)
}

/// What a bundle and one data directory record of the node's starts.
pub struct DiskHistory<'a> {
    bundle_directory: &'a Path,
    data_directory: &'a Path,
    nonce_hash: u64,
    disk_record: Option<DiskRecord>,
    start_record: StartRecord,
}

impl<'a> DiskHistory<'a> {
    /// Returns `None` without a `config.bundle_directory`.
    pub fn read_for_store(config: &'a StoreConfig, identity: &Identity) -> Option<Self> {
        Some(Self::read_files(config.bundle_directory.as_ref()?, &config.directory, identity))
    }

    fn read_files(bundle_directory: &'a Path, data_directory: &'a Path, identity: &Identity) -> Self {
        let hash = blake3::hash(&identity.nonce.to_be_bytes());
        Self {
            bundle_directory,
            data_directory,
            nonce_hash: u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")),
            disk_record: read_json(&bundle_directory.join(DISK_FILE)),
            start_record: read_json(&data_directory.join(STARTS_FILE)).unwrap_or_default(),
        }
    }

    /// Returns whether the previous start used another store, or another copy of this one.
    pub fn has_missed_start(&self) -> bool {
        self.disk_record.is_some_and(|record| {
            record.is_opened
                && self.disk_record != self.start_record.superseded
                && (record.nonce_hash != self.nonce_hash || record.start_count > self.start_record.start_count)
        })
    }

    /// Returns whether `disk.json` shows that a node has run on this store. If it names another, it refuses this one unless
    /// that `has_signs_of_use`, as a restored backup has, or was initialised to replace the other.
    pub fn check_directory(&self, has_signs_of_use: bool) -> Result<bool> {
        match self.disk_record {
            Some(record) if record.nonce_hash == self.nonce_hash => Ok(record.is_opened),
            Some(_) if !has_signs_of_use && self.disk_record != self.start_record.superseded => {
                let reason = format!(
                    "it is unused, and the bundle's {DISK_FILE} names another disk; mount that disk. If it is gone, empty \
                     this directory and run `cairn fleet init-disk`"
                );
                Err(StoreError::from_directory(self.data_directory, reason))
            }
            _ => Ok(false),
        }
    }

    /// Returns the new `start_count`, which exceeds that of both files.
    fn write_start_record(&self) -> io::Result<u64> {
        let recorded_count = self.disk_record.map_or(0, |record| record.start_count);
        let start_count = self.start_record.start_count.max(recorded_count).saturating_add(1);
        write_json(&self.data_directory.join(STARTS_FILE), &StartRecord { start_count, superseded: self.disk_record })?;
        Ok(start_count)
    }

    /// A bundle may be read-only, so a failure is only logged.
    fn write_disk_record(&self, is_opened: bool, start_count: u64) {
        let record = DiskRecord { nonce_hash: self.nonce_hash, is_opened, start_count };
        if let Err(error) = write_json(&self.bundle_directory.join(DISK_FILE), &record) {
            tracing::info!(%error, "cannot record the current disk in the bundle's {DISK_FILE}");
        }
    }

    /// Call it after a node's opening has succeeded. It does not fail, because a start must work on a full disk.
    pub fn record_start(&self) {
        let start_count = self.write_start_record().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot write {STARTS_FILE}");
            self.start_record.start_count
        });
        self.write_disk_record(true, start_count);
    }
}

/// Makes the store that was just initialised in `data_directory` the current one of the bundle.
pub fn record_new_disk(bundle_directory: &Path, data_directory: &Path) -> Result<()> {
    let history = DiskHistory::read_files(bundle_directory, data_directory, &Identity::read(data_directory)?);
    history.write_disk_record(false, history.write_start_record()?);
    Ok(())
}
