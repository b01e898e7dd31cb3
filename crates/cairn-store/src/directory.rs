//! A locked data directory, and its small files: the generation and the reserved space.
//!
//! | Path | Content |
//! | --- | --- |
//! | `store.json`, `store.copy.json` | `format` (2), the node's name and role, a random `nonce`, and a `checksum`. A start upgrades format 1, which has no copy and no checksums. |
//! | `owner.json` | The node, role and nonce, the hash of the fleet's CA certificate, and a checksum. The first start writes it, and later ones restore `store.json` from it. |
//! | `starts.json` | The number of starts, and what the bundle's `disk.json` held before the last one (`disk_record.rs`) |
//! | `superseded.records` | Only after a manifest from an old backup has arrived: the earlier pages that the node still applies. The copy of the manifest that outlasts a disk, `received.records`, is in the bundle. |
//! | `complete.records` | The last complete manifest, for a start while the next one has arrived in part |
//! | `archive.json` | On a station with object storage: which archive it has claimed. The bundle has a copy. |
//! | `addresses.json`, `linked-addresses.json` | For each peer's host name: the last answer, and the address that last gave a link |
//! | `first-contacts.json` | On a station: when each node's first planned contact began, in Unix milliseconds, for the alerts |
//! | `entries` | On a station: the robots' entries of the last week, with their evaluations |
//! | `replication-lag` | On a station: the unreplicated observations of a scrape, and its time |
//! | `archive-loss-declared` | Empty. Exists from `cairn archive declare-lost` until that has taken effect. |
//! | `scrub-time` | The time, in Unix milliseconds, up to which the scrub has done its share. It makes up for the time that the node was off. |
//! | `segments/NNNNNNNN` | Records. Address `a` is byte `a mod 2³⁴` of segment `a div 2³⁴`. The files are sparse, and a record may span two. |
//! | `index.sqlite`, `-wal`, `-shm` | The index and the node's control records. The schema is the result of the migrations in `crates/cairn-store/src/index/migrations`, and `user_version` counts those applied. The last 16 bytes of each page are its checksum (`index/page_checksum.rs`). |
//! | `generation` | A lower bound of the index's commit counter (8 bytes); the number of segments and its complement (4 each); a lower bound of the allocated size of the whole local records and its complement (8 each); the length (4), XXH3 hash (8) and bytes of the aliases whose mark of custody has failed. An index below the counter has lost commits, and is rebuilt. A running node locks this file, `store.json` and the directory. |
//! | `pending-headers` | On a station: the aliases, ground and kinds of the headers whose payloads it may lack (`header_log.rs`). They are its gaps if it loses the index. |
//! | `ballast` | Up to 4 MiB of reserved blocks, released to the index when the disk is full. |
//! | `cache-freed` | Empty. The index may list cached records that were freed on a full disk; the next start removes their rows. |
//! | `rebuild` | Exists during an index rebuild, with what was salvaged from the old index. |
//! | `unreadable-index` | Empty. Exists from a failed read of the index until a start succeeds; its modification time dates the first failure. |
//! | `quarantine/` | `STREAM-SEQUENCE`: a damaged record. `unidentified-ADDRESS-RANDOM`: bytes whose record head is destroyed. `control-records-lost`, `records-missing` and `other-disk-used`: empty markers. |
//!
//! On Btrfs, new files of the index are not copy-on-write, so that they work on a full disk. A snapshot suspends that.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::storage::StorageProfile;
use parking_lot::Mutex;
use prost::Message as _;
use rustix::fs::{FallocateFlags, IFlags, fallocate, ioctl_getflags, ioctl_setflags, statfs, statvfs};
use xxhash_rust::xxh3::xxh3_64;

use crate::binding::{BINDING_FILE, Binding};
use crate::config::{DurableStep, FaultInjector, StoreConfig};
use crate::error::{Result, StoreError, ignore_not_found};
use crate::identity::{DirectoryLock, Identity};
use crate::index::file::reload_log;
use crate::quarantine::Quarantine;
use crate::record::find_nonce;
use crate::segments::{SEGMENT_DIRECTORY, Segments};

pub const GENERATION_FILE: &str = "generation";
const RESERVED_SPACE_FILE: &str = "ballast";
const MAX_RESERVED_SPACE_BYTES: u64 = 4 << 20;
const RESERVED_SPACE_STEP_BYTES: u64 = 16 << 10;
/// Exceeds the generation of every index, so that the next start rebuilds it.
pub const DAMAGED_GENERATION: i64 = i64::MAX;

pub fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub fn remove_if_present(path: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_file(path)).map(drop)
}

/// Gives `path` the content that `write` produces, durably, or leaves it unchanged.
pub fn replace_file<T>(path: &Path, write: impl FnOnce(&mut File) -> io::Result<T>) -> io::Result<T> {
    let temporary_path = path.with_extension("tmp");
    let write_and_rename = || {
        let mut file = File::create(&temporary_path)?;
        let output = write(&mut file)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        sync_directory(path.parent().expect("a file has a parent directory"))?;
        Ok(output)
    };
    write_and_rename().inspect_err(|_| drop(fs::remove_file(&temporary_path)))
}

pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file(path, |file| file.write_all(bytes))
}

/// Returns a lower bound of the generation of an intact index, or `None` if the bound is lost. SQLite silently discards
/// the damaged tail of its log, and this bound exposes that.
pub fn read_generation(directory: &Path) -> Option<i64> {
    Some(i64::from_be_bytes(*fs::read(directory.join(GENERATION_FILE)).ok()?.first_chunk()?))
}

/// Returns a lower bound of the number of segments that the store has written to. Release 0.3.0 recorded none.
pub fn read_segment_count(directory: &Path) -> u64 {
    let bytes = fs::read(directory.join(GENERATION_FILE)).unwrap_or_default();
    let [count, complement] = [8, 12].map(|offset| Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?)));
    count.filter(|count| complement == Some(!count)).map_or(0, u64::from)
}

/// Returns a lower bound of the footprint of the whole records in the segments. Release 0.3.0 recorded none.
pub fn read_record_footprint_bytes(directory: &Path) -> Option<u64> {
    let bytes = fs::read(directory.join(GENERATION_FILE)).unwrap_or_default();
    let [footprint, complement] = [16, 24].map(|offset| Some(u64::from_be_bytes(*bytes.get(offset..)?.first_chunk()?)));
    footprint.filter(|footprint| complement == Some(!footprint))
}

/// Returns the last recorded [`crate::committer::Committer::unmarked`]. Releases up to 0.5.0 recorded none.
pub fn read_unmarked_custody(directory: &Path) -> Option<AliasSet> {
    let bytes = fs::read(directory.join(GENERATION_FILE)).ok()?;
    let (length, rest) = bytes.get(32..)?.split_first_chunk()?;
    let (hash, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_be_bytes(*length) as usize).filter(|body| xxh3_64(body).to_be_bytes() == *hash)?;
    EncodedAliasSet::decode(body).ok()?.to_set().ok()
}

/// The sizes of the file system that holds a directory.
pub struct FileSystemSpace {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

/// Returns `None` if the file system reports no size, as some FUSE and network file systems do.
pub fn measure_file_system(directory: &Path) -> Option<FileSystemSpace> {
    let status = statvfs(directory).ok().filter(|status| status.f_blocks > 0)?;
    let total_bytes = status.f_blocks.saturating_mul(status.f_frsize);
    Some(FileSystemSpace { total_bytes, available_bytes: status.f_bavail.saturating_mul(status.f_frsize) })
}

/// Returns the bytes that a start releases if the disk is full.
pub fn measure_reserved_bytes(directory: &Path) -> u64 {
    directory.join(RESERVED_SPACE_FILE).metadata().map_or(0, |metadata| metadata.blocks() * 512)
}

/// Returns whether a start may need the reserved space.
pub fn is_nearly_full(directory: &Path) -> bool {
    measure_file_system(directory).is_some_and(|space| space.available_bytes < 2 * MAX_RESERVED_SPACE_BYTES)
}

/// Makes Btrfs overwrite in place the files that are later created in the directory `path`, or the empty file `path`.
/// Otherwise each write to the index needs a new block, and one to its shared memory raises SIGBUS on a full disk.
fn disable_copy_on_write(path: &Path) {
    let set_flag = |file: File| Ok(ioctl_setflags(&file, ioctl_getflags(&file)? | IFlags::NOCOW)?);
    if statfs(path).is_ok_and(|status| status.f_type == libc::BTRFS_SUPER_MAGIC)
        && let Err(error) = File::open(path).and_then(set_flag)
    {
        tracing::debug!(%error, ?path, "cannot disable copy-on-write");
    }
}

/// Refuses the directory unless `identity` is that of the node in `config`.
pub fn check_owner(config: &StoreConfig, identity: &Identity) -> Result<()> {
    let (name, role) = (config.get_node_name(), config.get_profile().name);
    if identity.node != name || identity.role != role {
        let reason = format!("it belongs to node {:?} ({}), not to {name:?} ({role})", identity.node, identity.role);
        return Err(StoreError::from_directory(&config.directory, reason));
    }
    Ok(())
}

/// A data directory that this process has locked.
pub struct Directory {
    pub path: PathBuf,
    pub identity: Identity,
    binding: Option<Binding>,
    pub profile: StorageProfile,
    pub quarantine: Quarantine,
    /// `None` once the index is marked as damaged.
    generation_file: Mutex<Option<File>>,
    /// The number of segments before this opening. The last file may be missing, and may still be restored.
    pub min_segment_count: u64,
    /// Holds disk blocks that keep transactions working when something else fills the disk.
    reserved_space: Mutex<File>,
    reserved_space_bytes: u64,
    fault_injector: FaultInjector,
    lock: DirectoryLock,
}

impl Directory {
    /// If both identity files are damaged, it refuses the directory, unless `may_replace_identity` lets it assume that
    /// the node in `config` is the owner.
    pub fn open(config: &StoreConfig, may_replace_identity: bool) -> Result<Self> {
        let path = config.directory.clone();
        let profile = config.get_profile();
        let lock = DirectoryLock::acquire(&path)?;
        reload_log(&path)?;
        let stored_identity = match Identity::read(&path) {
            Err(StoreError::IdentityDamaged { .. }) if may_replace_identity => None,
            result => Some(result.and_then(|identity| check_owner(config, &identity).map(|()| identity))?),
        };
        let bound_identity = Binding::read_checked(config)?;
        fs::create_dir_all(path.join(SEGMENT_DIRECTORY))?;
        // The segments have their own directory, and so keep the checksums of Btrfs.
        disable_copy_on_write(&path);
        disable_copy_on_write(&path.join(GENERATION_FILE));
        let identity = match bound_identity.or(stored_identity) {
            Some(identity) if identity.is_verified() => identity,
            unverified => {
                let claimed_nonce = unverified.map_or_else(Identity::generate_nonce, |identity| identity.nonce);
                let nonce = find_nonce(Segments::open_read_only(&path), &profile, claimed_nonce)?;
                Identity::new(config.get_node_name(), profile.name, nonce)
            }
        };
        let reserved_space = open_or_create(&path.join(RESERVED_SPACE_FILE))?;
        // A sparse copy of the directory keeps the file's length, but not its blocks.
        let metadata = reserved_space.metadata()?;
        if metadata.blocks() * 512 < metadata.len() {
            reserved_space.set_len(0)?;
        }
        // A start writes several files, and SQLite cannot report every kind of failed allocation.
        if is_nearly_full(&path) {
            reserved_space.set_len(0)?;
        }
        let was_bound = path.join(BINDING_FILE).try_exists()?;
        Ok(Self {
            // A used directory without the bound may have lost its only segment too.
            min_segment_count: read_segment_count(&path).max((was_bound && read_generation(&path).is_none()).into()),
            binding: config.owner_fleet.as_ref().map(|fleet| Binding::new(&identity, fleet)),
            identity,
            profile,
            quarantine: Quarantine::new(&path, config.get_reserve_share_bytes()),
            generation_file: Mutex::new(Some(open_or_create(&path.join(GENERATION_FILE))?)),
            reserved_space: Mutex::new(reserved_space),
            reserved_space_bytes: config.get_reserve_share_bytes().min(MAX_RESERVED_SPACE_BYTES),
            fault_injector: config.fault_injector.clone(),
            lock,
            path,
        })
    }

    /// Restores a damaged identity file, and upgrades format 1, after which release 0.1.0 refuses the directory.
    pub fn write_identity(&self) -> Result<()> {
        Ok(self.identity.write_files(&self.path, &self.lock)?)
    }

    /// Call it only once the directory has an index, or the salvage of one.
    pub fn write_binding(&self) -> Result<()> {
        Ok(self.binding.iter().try_for_each(|binding| binding.write_file(&self.path))?)
    }

    /// A failure is only logged: an older value is still a lower bound. `is_synced` is for a commit whose loss recovery
    /// must notice, also after a power loss. See [`read_record_footprint_bytes`] for `footprint_bytes`.
    pub fn write_generation(
        &self,
        generation: i64,
        segment_count: u64,
        footprint_bytes: u64,
        unmarked: &AliasSet,
        is_synced: bool,
    ) {
        let segment_count = segment_count.max(self.min_segment_count);
        let counts = [segment_count as u32, !segment_count as u32].map(u32::to_be_bytes);
        let footprints = [footprint_bytes, !footprint_bytes].map(u64::to_be_bytes);
        let aliases = unmarked.to_encoded().encode_to_vec();
        let (length, hash) = ((aliases.len() as u32).to_be_bytes(), xxh3_64(&aliases).to_be_bytes());
        let bytes =
            [&generation.to_be_bytes(), counts.as_flattened(), footprints.as_flattened(), &length, &hash, &aliases]
                .concat();
        let sync_file =
            |file: &File| (self.fault_injector)(DurableStep::SyncGeneration).and_then(|()| file.sync_data());
        if let Some(file) = &*self.generation_file.lock()
            && let Err(error) =
                file.write_all_at(&bytes, 0).and_then(|()| if is_synced { sync_file(file) } else { Ok(()) })
        {
            tracing::warn!(%error, generation, "cannot write the bound of the index's generation");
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

    /// Allocates as much of the reserved space as the disk has room for, and returns the bytes that are still missing.
    pub fn refill_reserved_space(&self) -> u64 {
        // While the lock is held, a transaction is using the space.
        self.reserved_space.try_lock().map_or(self.reserved_space_bytes, |file| self.grow_reserved_space(&file))
    }

    fn grow_reserved_space(&self, file: &File) -> u64 {
        let mut allocated_bytes = file.metadata().map_or(0, |metadata| metadata.len());
        while allocated_bytes < self.reserved_space_bytes {
            let step_bytes = RESERVED_SPACE_STEP_BYTES.min(self.reserved_space_bytes - allocated_bytes);
            if fallocate(file, FallocateFlags::empty(), allocated_bytes, step_bytes).is_err() {
                break;
            }
            allocated_bytes += step_bytes;
        }
        if allocated_bytes > self.reserved_space_bytes {
            let _ = file.set_len(self.reserved_space_bytes);
        }
        self.reserved_space_bytes.saturating_sub(allocated_bytes)
    }

    /// Runs `operation`, and while the disk is full, again with more of the reserved space released; its argument says
    /// which. What it leaves of that space is then taken back. After a kill, whatever filled the disk takes it instead, so
    /// it releases no more than twice what was too little.
    pub fn retry_with_reserved_space<T>(&self, mut operation: impl FnMut(bool) -> Result<T>) -> Result<T> {
        let is_disk_full = |result: &Result<T>| result.as_ref().is_err_and(StoreError::is_storage_full);
        let result = operation(false);
        if !is_disk_full(&result) {
            return result;
        }
        let file = self.reserved_space.lock();
        let (reserved_bytes, mut released_bytes) = (file.metadata()?.len(), 2 * RESERVED_SPACE_STEP_BYTES);
        loop {
            file.set_len(reserved_bytes.saturating_sub(released_bytes))?;
            let result = operation(true);
            if !is_disk_full(&result) || released_bytes >= reserved_bytes {
                self.grow_reserved_space(&file);
                return result;
            }
            released_bytes *= 2;
        }
    }
}
