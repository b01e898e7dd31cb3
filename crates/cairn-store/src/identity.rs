//! `store.json`, which names a data directory's format and owner, and the directory's lock.
//!
//! The file has a checksum and a copy, and a start restores either from the other. `store.json` is rewritten in place,
//! because a rename would leave its lock on the old file; the copy is synced first.
//!
//! After the first start, copying the bundle over it again changes neither the directory's owner nor its lock. Releases
//! up to 0.3.0 recorded the fleet only in the index, so a station or satellite cannot tell the fleet of such a
//! directory whose index is lost.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::binding::BINDING_FILE;
use crate::directory::{GENERATION_FILE, open_or_create, remove_if_present, sync_directory, write_file_atomically};
use crate::error::{Result, StoreError, ignore_not_found, is_media_error};
use crate::page_cache::sync_or_drop_pages;
use crate::segments::{SEGMENT_DIRECTORY, punch_file};

/// Format 1 has no checksum or copy of this file, and no checksums in its index.
const STORE_FORMAT: u32 = 2;
const IDENTITY_FILE: &str = "store.json";
const COPY_FILE: &str = "store.copy.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    pub node: String,
    /// The name of the node's storage profile.
    pub role: String,
    /// Starts every record. Peers never see it, so no payload can imitate a record.
    pub nonce: u64,
    checksum: Option<String>,
}

#[derive(Deserialize)]
struct FormatOnly {
    format: u32,
}

/// What one of the two files holds.
enum Content {
    Missing,
    Damaged(String),
    Valid(Identity),
}

/// Excludes other processes from a data directory until it is dropped.
///
/// Copying a bundle replaces `store.json`, which earlier releases lock. So it also locks `generation`, which no bundle
/// has, and the directory itself, which stays when its files are deleted.
pub struct DirectoryLock {
    identity_file: LockedFile,
    _generation_file: LockedFile,
    _directory: Option<LockedFile>,
}

struct LockedFile(File);

impl LockedFile {
    fn acquire(file: File, directory: &Path) -> Result<Self> {
        match file.try_lock() {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked(directory.into())),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }
}

impl Drop for LockedFile {
    /// Closing the file is not enough: a child process shares the lock between its fork and its exec.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl DirectoryLock {
    /// Creates an empty `store.json` if other files show that the directory holds a store.
    pub fn acquire(directory: &Path) -> Result<Self> {
        if !holds_store(directory)? {
            return Err(StoreError::NotInitialized(directory.into()));
        }
        // NFS grants an exclusive lock only on a descriptor that is open for writing, which a directory's is not.
        let directory_lock = match LockedFile::acquire(File::open(directory)?, directory) {
            Err(StoreError::Io(_)) => None,
            result => Some(result?),
        };
        let lock_file = |name| {
            let file = open_or_create(&directory.join(name))
                .map_err(|error| StoreError::from_directory(directory, format!("{name}: {error}")))?;
            LockedFile::acquire(file, directory)
        };
        let identity_file = lock_file(IDENTITY_FILE)?;
        Ok(Self { identity_file, _generation_file: lock_file(GENERATION_FILE)?, _directory: directory_lock })
    }
}

fn holds_store(directory: &Path) -> Result<bool> {
    let find_store = || {
        io::Result::Ok(
            directory.join(IDENTITY_FILE).try_exists()?
                || directory.join(COPY_FILE).try_exists()?
                || ignore_not_found(fs::read_dir(directory.join(SEGMENT_DIRECTORY)))?
                    .is_some_and(|mut entries| entries.next().is_some()),
        )
    };
    find_store().map_err(|error| StoreError::from_directory(directory, error))
}

impl Identity {
    pub fn new(node: &str, role: &str, nonce: u64) -> Self {
        let mut identity = Self { format: STORE_FORMAT, node: node.into(), role: role.into(), nonce, checksum: None };
        identity.checksum = Some(blake3::hash(&identity.encode_file()).to_hex()[..16].into());
        identity
    }

    pub fn generate_nonce() -> u64 {
        rand::random::<u64>() | 1
    }

    /// Returns whether a checksum covers the fields, which it does not in format 1.
    pub fn is_verified(&self) -> bool {
        self.checksum.is_some()
    }

    fn encode_file(&self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec(self).expect("every field has a JSON form");
        bytes.push(b'\n');
        bytes
    }

    pub fn create_store(directory: &Path, node: &str, role: &str) -> Result<()> {
        if holds_store(directory)? {
            return Err(StoreError::AlreadyInitialized(directory.into()));
        }
        fs::create_dir_all(directory.join(SEGMENT_DIRECTORY))
            .map_err(|error| StoreError::from_directory(directory, error))?;
        let probe_path = directory.join(IDENTITY_FILE).with_extension("tmp");
        punch_file(&File::create(&probe_path)?, 0, 4096).map_err(|error| {
            StoreError::from_directory(directory, format!("its file system cannot punch holes: {error}"))
        })?;
        fs::remove_file(probe_path)?;
        remove_if_present(&directory.join(BINDING_FILE))?;
        let bytes = Self::new(node, role, Self::generate_nonce()).encode_file();
        write_file_atomically(&directory.join(COPY_FILE), &bytes)?;
        write_file_atomically(&directory.join(IDENTITY_FILE), &bytes)?;
        Ok(sync_directory(&directory.join(".."))?)
    }

    fn read_file(directory: &Path, name: &str) -> Result<Content> {
        let bytes = match fs::read(directory.join(name)) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Content::Missing),
            Err(error) if is_media_error(&error) => return Ok(Content::Damaged(error.to_string())),
            Err(error) => return Err(StoreError::from_directory(directory, format!("{name}: {error}"))),
        };
        let identity = serde_json::from_slice::<Self>(&bytes);
        // The checksum of this release proves that a higher `format` is a damaged digit.
        let has_known_checksum = identity.as_ref().is_ok_and(|identity| {
            identity.checksum == Self::new(&identity.node, &identity.role, identity.nonce).checksum
        });
        let format = serde_json::from_slice(&bytes).map_or(0, |FormatOnly { format }| format);
        if format > STORE_FORMAT && !has_known_checksum {
            let reason = format!("its format {format} is above this release's {STORE_FORMAT}; install a newer release");
            return Err(StoreError::from_directory(directory, reason));
        }
        Ok(match identity {
            Ok(identity) if has_known_checksum => Content::Valid(Self { format: STORE_FORMAT, ..identity }),
            Ok(identity) if format == 1 && !identity.is_verified() => Content::Valid(identity),
            Ok(_) => Content::Damaged("its checksum does not match".into()),
            Err(error) => Content::Damaged(error.to_string()),
        })
    }

    /// Returns the identity in `store.json`, or else that in its copy. Changes nothing.
    pub fn read(directory: &Path) -> Result<Self> {
        let cause = match Self::read_file(directory, IDENTITY_FILE)? {
            Content::Valid(identity) => return Ok(identity),
            Content::Damaged(cause) => cause,
            Content::Missing if holds_store(directory)? => "it is missing".into(),
            Content::Missing => return Err(StoreError::NotInitialized(directory.into())),
        };
        match Self::read_file(directory, COPY_FILE)? {
            Content::Valid(identity) => Ok(identity),
            _ => Err(StoreError::IdentityDamaged { directory: directory.into(), cause }),
        }
    }

    /// Returns the names of the files that do not hold exactly this identity, the copy first.
    pub fn list_differing_files(&self, directory: &Path) -> Vec<&'static str> {
        let expected = self.encode_file();
        let is_different = |name: &&str| fs::read(directory.join(name)).ok().as_ref() != Some(&expected);
        [COPY_FILE, IDENTITY_FILE].into_iter().filter(is_different).collect()
    }

    /// Makes both files hold this identity.
    pub fn write_files(&self, directory: &Path, lock: &DirectoryLock) -> io::Result<()> {
        let bytes = self.encode_file();
        for name in self.list_differing_files(directory) {
            tracing::info!(name, "writing the identity of the data directory");
            if name == COPY_FILE {
                write_file_atomically(&directory.join(name), &bytes)?;
            } else {
                // Truncating first discards a block that the file system can no longer read.
                let LockedFile(file) = &lock.identity_file;
                file.set_len(0)?;
                file.write_all_at(&bytes, 0)?;
                sync_or_drop_pages(file)?;
            }
        }
        Ok(())
    }
}
