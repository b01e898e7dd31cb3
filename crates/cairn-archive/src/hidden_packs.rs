//! Packs that a mount has hidden.
//!
//! A station without its `archive.json` cannot tell an empty mount point from a new archive, and writes packs into it if
//! it [`can_link_packs`]. It keeps that directory open, and keeps hard links to its packs for the time that it is
//! stopped, so that it can copy them once the real archive is mounted on top.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use blake3::Hash;
use bytes::Bytes;
use cairn_store::{Store, StoredPack};
use rustix::fs::{Access, access};

use crate::bucket::{Bucket, BucketError};
use crate::claim::Owner;
use crate::directory::{get_descriptor_path, open_directory, shares_mount};
use crate::objects::{create_and_verify, format_pack_name, list_packs};

/// Has one directory per owner and claim, with one link per pack, named by its hash.
const LINK_DIRECTORY: &str = "pack-links";

/// Returns whether the bundle, which is the last of `used_directories`, can take hard links to the packs in `directory`.
pub fn can_link_packs(directory: &Path, used_directories: &[PathBuf]) -> bool {
    used_directories.last().is_some_and(|bundle| {
        access(bundle, Access::WRITE_OK).is_ok()
            && open_directory(directory).is_ok_and(|it| shares_mount(&it, std::slice::from_ref(bundle)))
    })
}

/// An archive's directory that is not a mount of its own, and so may be an empty mount point.
struct OpenDirectory {
    bucket: Bucket,
    claim_id: String,
}

impl OpenDirectory {
    /// An open directory prevents an unmount, so this returns `None` unless the pinned `bucket` is on the mount of `/` or
    /// of one of `used_directories`, which the node needs anyway.
    fn new(bucket: &Bucket, claim_id: &str, used_directories: &[PathBuf]) -> Result<Option<Self>, BucketError> {
        let Some(descriptor) = bucket.get_descriptor() else { return Ok(None) };
        let paths = [used_directories, &["/".into()]].concat();
        let may_stay_open = bucket.run_blocking(move || Ok(shares_mount(&descriptor, &paths)))?;
        Ok(may_stay_open.then(|| Self { bucket: bucket.clone(), claim_id: claim_id.into() }))
    }

    /// Continues after a pack that fails, and returns the error of one.
    fn copy_packs(&self, target: &Bucket, store: &Store) -> Result<()> {
        let listing = list_packs(&self.bucket, |_| true)?;
        let packs = listing.packs.iter().filter(|pack| pack.size_bytes.is_some());
        let results =
            packs.map(|pack| copy_pack(pack.hash, || Ok(self.bucket.read_object(&pack.get_name())?), target, store));
        results.fold(listing.error.map_or(Ok(()), |error| Err(error.into())), Result::and)
    }
}

/// Does nothing if `target` has the pack. Its first check there writes its index, and indexes its records.
fn copy_pack(hash: Hash, read_bytes: impl FnOnce() -> Result<Bytes>, target: &Bucket, store: &Store) -> Result<()> {
    let name = format_pack_name(&hash);
    if target.read_size(&name).is_ok() {
        return Ok(());
    }
    let bytes = read_bytes().with_context(|| format!("cannot read {name}"))?;
    let (content_hash, size_bytes) = (blake3::hash(&bytes), bytes.len() as u64);
    anyhow::ensure!(create_and_verify(target, &name, bytes, &content_hash)?, "the copy of {name} has other bytes");
    store.register_pack(StoredPack { hash, index_hash: StoredPack::NO_INDEX_HASH, size_bytes })?;
    tracing::warn!(name, "copied a pack from the directory beneath the archive's mount");
    Ok(())
}

/// A claim's id comes from the object store, so it is not used as a file name.
fn format_short_hash(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..16].into()
}

fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(Vec::new()),
        result => result?.map(|entry| Ok(entry?.path())).collect(),
    }
}

pub struct HiddenPacks {
    used_directories: Vec<PathBuf>,
    /// In the last of `used_directories`, which is the bundle. Links in the data directory would count against its quota.
    link_directory: Option<PathBuf>,
    /// Starts the names of this station's directories in `link_directory`. The machine may have served another fleet.
    owner_prefix: String,
    current: Option<OpenDirectory>,
    /// Earlier directories of the location, with packs that have yet to be copied.
    hidden: Vec<OpenDirectory>,
    /// The claim for which [`Self::review_links`] has succeeded.
    reviewed_claim_id: Option<String>,
    is_failing: bool,
}

impl HiddenPacks {
    pub fn new(used_directories: &[PathBuf], owner: &Owner) -> Self {
        Self {
            used_directories: used_directories.into(),
            link_directory: used_directories.last().map(|directory| directory.join(LINK_DIRECTORY)),
            owner_prefix: format_short_hash(&format!("{}/{}", owner.fleet, owner.node)),
            current: None,
            hidden: Vec::new(),
            reviewed_claim_id: None,
            is_failing: false,
        }
    }

    /// Takes the pinned `bucket` of each successful attempt to connect, and copies the hidden packs into it. The next
    /// call repeats a copy that fails. Meanwhile those payloads count as missing, and peers supply them.
    pub fn follow_location(&mut self, bucket: &Bucket, claim_id: &str, store: &Store) -> Result<(), BucketError> {
        let next = OpenDirectory::new(bucket, claim_id, &self.used_directories)?;
        self.hidden.extend(std::mem::replace(&mut self.current, next).filter(|previous| previous.claim_id != claim_id));
        let mut last_error = None;
        self.hidden.retain(|it| it.copy_packs(bucket, store).map_err(|error| last_error = Some(error)).is_err());
        if self.reviewed_claim_id.as_deref() != Some(claim_id) {
            let result = self.review_links(bucket, claim_id, store);
            self.reviewed_claim_id = result.is_ok().then(|| claim_id.into());
            last_error = last_error.or(result.err());
        }
        if !std::mem::replace(&mut self.is_failing, last_error.is_some())
            && let Some(error) = last_error
        {
            tracing::error!("cannot copy the packs beneath the archive's mount; retrying: {error:#}");
        }
        Ok(())
    }

    fn get_claim_directory(&self, link_directory: &Path, claim_id: &str) -> PathBuf {
        link_directory.join(format!("{}-{}", self.owner_prefix, format_short_hash(claim_id)))
    }

    /// Returns whether the location's pack `hash` is the file of `link`, and not absent or a copy.
    fn is_current_pack(&self, hash: &Hash, link: &fs::Metadata) -> Result<bool, BucketError> {
        let Some(OpenDirectory { bucket, .. }) = &self.current else { return Ok(false) };
        let Some(descriptor) = bucket.get_descriptor() else { return Ok(false) };
        let (name, file_id) = (format_pack_name(hash), (link.dev(), link.ino()));
        bucket.run_blocking(move || match get_descriptor_path(&descriptor).join(name).metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|pack| (pack.dev(), pack.ino()) == file_id),
        })
    }

    /// Keeps only the links to the location's packs. It first copies into `target` those of this station's other claims,
    /// unless they have been deleted.
    fn review_links(&self, target: &Bucket, claim_id: &str, store: &Store) -> Result<()> {
        let Some(link_directory) = &self.link_directory else { return Ok(()) };
        let review_link = |path: &Path, is_hidden: bool| {
            let Some(hash) = path.file_name().and_then(|name| Hash::from_hex(name.as_encoded_bytes()).ok()) else {
                return Ok(());
            };
            let link = path.metadata()?;
            if is_hidden && link.nlink() > 1 {
                copy_pack(hash, || Ok(fs::read(path)?.into()), target, store)?;
            } else if self.is_current_pack(&hash, &link)? {
                return Ok(());
            }
            anyhow::Ok(fs::remove_file(path)?)
        };
        let mut result = Ok(());
        for directory in list_paths(link_directory)? {
            let is_own = directory
                .file_name()
                .is_some_and(|name| name.as_encoded_bytes().starts_with(self.owner_prefix.as_bytes()));
            let is_hidden = is_own && directory != self.get_claim_directory(link_directory, claim_id);
            for path in list_paths(&directory)? {
                result = result.and(review_link(&path, is_hidden).with_context(|| path.display().to_string()));
            }
            // It fails unless the directory is empty.
            let _ = fs::remove_dir(directory);
        }
        result
    }

    /// Keeps the pack reachable if a mount hides it. That is impossible unless the location and the bundle share a mount.
    pub fn link_pack(&self, hash: &Hash) {
        let (Some(current), Some(link_directory)) = (&self.current, &self.link_directory) else { return };
        let Some(descriptor) = current.bucket.get_descriptor() else { return };
        let directory = self.get_claim_directory(link_directory, &current.claim_id);
        let (name, path) = (format_pack_name(hash), directory.join(hash.to_string()));
        let create_link = move || {
            if path.try_exists()? {
                return Ok(());
            }
            fs::create_dir_all(&directory)?;
            fs::hard_link(get_descriptor_path(&descriptor).join(name), &path)?;
            path.ancestors().skip(1).take(3).try_for_each(|directory| fs::File::open(directory)?.sync_all())
        };
        if let Err(error) = current.bucket.run_blocking(create_link) {
            tracing::debug!(%error, %hash, "cannot link a pack into the bundle");
        }
    }
}
