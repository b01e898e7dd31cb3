//! The small files of a data directory: its identity and lock, the generation, the ballast and the quarantine.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use cairn_model::alias::Alias;
use cairn_model::fleet::Role;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use crate::config::StoreConfig;
use crate::error::{Result, StoreError};
use crate::segments::{SEGMENT_DIRECTORY, punch_file};

const STORE_FORMAT: u32 = 1;
const IDENTITY_FILE: &str = "store.json";
const MAX_BALLAST_BYTES: u64 = 4 << 20;
/// Exceeds the generation of every index, so that the next start rebuilds it.
const DAMAGED_GENERATION: i64 = i64::MAX;

#[derive(Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    node: String,
    pub role: Role,
    /// Starts every record. Peers never see it, so no payload can imitate a record.
    pub nonce: u64,
}

#[derive(Deserialize)]
struct FormatOnly {
    format: u32,
}

fn refuse_directory(directory: &Path, reason: String) -> StoreError {
    StoreError::UnusableDirectory { directory: directory.into(), reason }
}

pub fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

impl Identity {
    pub fn create(directory: &Path, node: &str, role: Role) -> Result<()> {
        let segment_directory = directory.join(SEGMENT_DIRECTORY);
        fs::create_dir_all(&segment_directory).map_err(|error| refuse_directory(directory, error.to_string()))?;
        if directory.join(IDENTITY_FILE).exists() || fs::read_dir(segment_directory)?.next().is_some() {
            return Err(StoreError::AlreadyInitialized(directory.into()));
        }
        let temporary_path = directory.join(IDENTITY_FILE).with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        punch_file(&file, 0, 4096)
            .map_err(|error| refuse_directory(directory, format!("its file system cannot punch holes: {error}")))?;
        let identity = Self { format: STORE_FORMAT, node: node.into(), role, nonce: rand::random::<u64>() | 1 };
        writeln!(file, "{}", serde_json::to_string(&identity).map_err(io::Error::from)?)?;
        file.sync_all()?;
        fs::rename(temporary_path, directory.join(IDENTITY_FILE))?;
        sync_directory(directory)?;
        Ok(sync_directory(&directory.join(".."))?)
    }

    pub fn read(directory: &Path) -> Result<Self> {
        let bytes = fs::read(directory.join(IDENTITY_FILE)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => StoreError::NotInitialized(directory.into()),
            _ => refuse_directory(directory, error.to_string()),
        })?;
        let refuse_syntax = |error| refuse_directory(directory, format!("{IDENTITY_FILE}: {error}"));
        let FormatOnly { format } = serde_json::from_slice(&bytes).map_err(refuse_syntax)?;
        if format != STORE_FORMAT {
            let reason = format!("its format {format} is not this release's {STORE_FORMAT}; install a newer release");
            return Err(refuse_directory(directory, reason));
        }
        serde_json::from_slice(&bytes).map_err(refuse_syntax)
    }
}

/// A data directory that this process has locked.
pub struct Directory {
    pub path: PathBuf,
    pub identity: Identity,
    reserve_share_bytes: u64,
    /// `None` once the index is marked as damaged.
    generation_file: Mutex<Option<File>>,
    ballast: Mutex<File>,
    lock: File,
}

impl Drop for Directory {
    /// Closing the file is not enough: a child process shares the lock between its fork and its exec.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl Directory {
    pub fn open(config: &StoreConfig) -> Result<Self> {
        let path = config.directory.clone();
        let (identity, member) = (Identity::read(&path)?, &config.fleet.nodes[config.node.index()]);
        if (&identity.node, identity.role) != (&member.name, member.role) {
            let (owner, opener) = ((identity.role, identity.node), (member.role, &member.name));
            return Err(refuse_directory(&path, format!("it belongs to node {owner:?}, not to {opener:?}")));
        }
        let lock = File::open(path.join(IDENTITY_FILE))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::Locked(path.clone()),
            TryLockError::Error(error) => error.into(),
        })?;
        Ok(Self {
            identity,
            reserve_share_bytes: config.get_reserve_share_bytes(),
            generation_file: Mutex::new(Some(open_or_create(&path.join("generation"))?)),
            ballast: Mutex::new(open_or_create(&path.join("ballast"))?),
            lock,
            path,
        })
    }

    /// Returns a lower bound of the generation of an intact index. SQLite silently discards the damaged tail of its
    /// log, and this bound exposes that.
    pub fn read_generation(&self) -> i64 {
        let mut bytes = [0; 8];
        let is_read =
            self.generation_file.lock().as_ref().is_some_and(|file| file.read_exact_at(&mut bytes, 0).is_ok());
        if is_read { i64::from_be_bytes(bytes) } else { 0 }
    }

    /// Not synced, and a failure is ignored: an older value is still a lower bound.
    pub fn write_generation(&self, generation: i64) {
        if let Some(file) = &*self.generation_file.lock() {
            let _ = file.write_all_at(&generation.to_be_bytes(), 0);
        }
    }

    /// Makes the next start rebuild the index. Returns false if it was already marked.
    pub fn mark_index_damaged(&self) -> bool {
        let Some(file) = self.generation_file.lock().take() else { return false };
        if let Err(error) = file.write_all_at(&DAMAGED_GENERATION.to_be_bytes(), 0) {
            tracing::error!(%error, "cannot mark the index as damaged");
        }
        true
    }

    pub fn is_index_damaged(&self) -> bool {
        self.generation_file.lock().is_none()
    }

    /// Allocates the disk space that keeps transactions working when something else fills the disk.
    pub fn restore_ballast(&self) -> io::Result<()> {
        let (file, size_bytes) = (self.ballast.lock(), self.reserve_share_bytes.min(MAX_BALLAST_BYTES));
        if file.metadata()?.len() != size_bytes {
            file.set_len(0)?;
            if let Err(error) = fallocate(&*file, FallocateFlags::empty(), 0, size_bytes) {
                file.set_len(0)?;
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// Runs `operation`, and if the disk is full, again with the ballast's space.
    pub fn retry_without_ballast<T>(&self, mut operation: impl FnMut() -> Result<T>) -> Result<T> {
        match operation() {
            Err(error) if error.is_storage_full() => {
                let file = self.ballast.lock();
                file.set_len(0)?;
                operation()
            }
            result => result,
        }
    }

    /// Returns `None` if the quarantine has no room for `size_bytes` more.
    pub fn create_quarantine_file(&self, alias: Alias, size_bytes: u64) -> io::Result<Option<File>> {
        let path = self.path.join("quarantine");
        fs::create_dir_all(&path)?;
        let sizes = fs::read_dir(&path)?.map(|entry| Ok(entry?.metadata()?.blocks() * 512));
        let has_room = sizes.sum::<io::Result<u64>>()? + size_bytes <= self.reserve_share_bytes;
        has_room.then(|| File::create(path.join(alias.to_string().replace(':', "-")))).transpose()
    }
}
