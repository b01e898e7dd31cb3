//! The bundle's `pack-links/`, in which release 0.4.0 kept a hard link to each pack that a mount could hide.
//!
//! A link may be the only reachable copy of a pack. So the linked packs that the station's present location lacks are
//! copied into it, and the links are removed once that location is confirmed.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use blake3::Hash;
use bytes::Bytes;
use cairn_store::page_cache::read_from_disk;
use cairn_store::{Store, StoredPack};

use crate::archive::ArchiveSettings;
use crate::bucket::Bucket;
use crate::claim::Connection;
use crate::objects::{create_and_verify, format_pack_name};

/// Has one directory `OWNER-CLAIM` per claim, with one link per pack, named by its hash.
const LINK_DIRECTORY: &str = "pack-links";

fn format_short_hash(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..16].into()
}

fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(Vec::new()),
        result => result?.map(|entry| Ok(entry?.path())).collect(),
    }
}

/// The pack's first check in `target` writes its index, and indexes its records.
fn copy_pack(path: &Path, hash: Hash, target: &Bucket, store: &Store) -> Result<()> {
    let (name, mut bytes) = (format_pack_name(&hash), Bytes::from(fs::read(path)?));
    // The copy replaces the link, and no object is ever replaced, so one wrong read must not reach it.
    if blake3::hash(&bytes) != hash {
        bytes = read_from_disk(&File::open(path)?, 0..bytes.len() as u64)?;
    }
    let (content_hash, size_bytes) = (blake3::hash(&bytes), bytes.len() as u64);
    ensure!(create_and_verify(target, &name, bytes, &content_hash)?, "the copy of {name} has other bytes");
    Ok(store.register_pack(StoredPack { hash, index_hash: StoredPack::NO_INDEX_HASH, size_bytes })?)
}

pub struct PackLinks {
    /// In the bundle.
    directory: Option<PathBuf>,
    /// The machine may have served another fleet, whose links stay as they are.
    owner_prefix: String,
    /// The claim's id and confirmation at the last migration that succeeded.
    migrated_for: Option<(String, bool)>,
    is_failing: bool,
}

impl PackLinks {
    pub fn new(ArchiveSettings { binding_directories, owner, .. }: &ArchiveSettings) -> Self {
        let directory = binding_directories.last().map(|bundle| bundle.join(LINK_DIRECTORY));
        let owner_prefix = format_short_hash(&format!("{}/{}", owner.fleet, owner.node)) + "-";
        Self { directory, owner_prefix, migrated_for: None, is_failing: false }
    }

    /// Takes the pinned `target` of each successful attempt to connect. The next call repeats what fails.
    pub fn migrate_links(&mut self, target: &Bucket, connection: &Connection, store: &Store) {
        let state = Some((connection.claim_id.clone(), connection.is_confirmed));
        let Some(directory) = self.directory.as_ref().filter(|_| self.migrated_for != state) else { return };
        let result = self.migrate_directory(directory, target, connection, store);
        if !std::mem::replace(&mut self.is_failing, result.is_err())
            && let Err(error) = &result
        {
            tracing::error!("cannot copy the packs of {LINK_DIRECTORY}/ into the archive; retrying: {error:#}");
        }
        self.migrated_for = state.filter(|_| result.is_ok());
    }

    /// Continues after a link that fails, and returns the first error.
    fn migrate_directory(&self, root: &Path, target: &Bucket, connection: &Connection, store: &Store) -> Result<()> {
        let migrate_link = |path: &Path, is_of_earlier_claim: bool| {
            let Some(hash) = path.file_name().and_then(|name| Hash::from_hex(name.as_encoded_bytes()).ok()) else {
                return Ok(());
            };
            if is_of_earlier_claim || target.read_size(&format_pack_name(&hash)).is_err() {
                copy_pack(path, hash, target, store)?;
            }
            anyhow::Ok(connection.is_confirmed.then(|| fs::remove_file(path)).transpose().map(drop)?)
        };
        let present_directory = root.join(self.owner_prefix.clone() + &format_short_hash(&connection.claim_id));
        let is_own = |path: &PathBuf| {
            path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(self.owner_prefix.as_bytes()))
        };
        let mut result = Ok(());
        for directory in list_paths(root)?.into_iter().filter(is_own) {
            for path in list_paths(&directory)? {
                let link_result = migrate_link(&path, directory != present_directory);
                result = result.and(link_result.with_context(|| path.display().to_string()));
            }
            // Each fails unless its directory is empty.
            let _ = fs::remove_dir(directory).and_then(|()| fs::remove_dir(root));
        }
        result
    }
}
