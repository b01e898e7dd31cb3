//! System calls on an archive that is a directory. Each may block, so only [`crate::bucket::Bucket`] runs them.
//!
//! In a directory, a start removes the staging files (`NAME#N`) of killed uploads.

use std::fs::{self, DirEntry, File, ReadDir};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use cairn_store::page_cache::read_from_disk;
use object_store::ObjectMeta;
use rustix::fs::{Mode, OFlags};

/// The files of one batch share a timeout, and each may cost a round trip to a file server.
const BATCH_FILE_COUNT: usize = 100;
const HASHED_PART_BYTES: u64 = 4 << 20;

pub fn open_directory(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Returns a path that leads to the open directory, also beneath a later mount.
pub fn get_descriptor_path(descriptor: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into()
}

/// Syncs `file` and the `directories` that lead to it, and hashes what the disk then holds. A killed upload or an
/// operator's copy may have left its name or its bytes unsynced.
pub fn hash_durable_file<'a>(file: &File, directories: impl Iterator<Item = &'a Path>) -> io::Result<blake3::Hash> {
    // A read-only file system has nothing to sync, and a directory that may not be listed cannot be opened.
    let ignored_kinds = [ErrorKind::ReadOnlyFilesystem, ErrorKind::InvalidInput, ErrorKind::PermissionDenied];
    let mut errors =
        directories.map(|path| File::open(path)?.sync_all()).chain([file.sync_all()]).filter_map(Result::err);
    errors.find(|error| !ignored_kinds.contains(&error.kind())).map_or(Ok(()), Err)?;
    let (mut hasher, size_bytes) = (blake3::Hasher::new(), file.metadata()?.len());
    for offset in (0..size_bytes).step_by(HASHED_PART_BYTES as usize) {
        hasher.update(&read_from_disk(file, offset..size_bytes.min(offset + HASHED_PART_BYTES))?);
    }
    Ok(hasher.finalize())
}

/// Returns whether the entry may be or contain an object. Below their prefixes, all names are numbers or hashes up to the
/// first dot, unlike those that a file server adds, such as `.snapshot`.
fn is_object_entry(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    let stem = name.as_encoded_bytes().split(|byte| *byte == b'.').next().unwrap_or_default();
    !stem.is_empty() && stem.iter().all(u8::is_ascii_hexdigit)
}

/// Removes the staging files in `directory` whose last write was before `written_before`. `object_store` writes an
/// object as `NAME#NUMBER`, and a kill leaves that file.
pub fn remove_staging_files(directory: &Path, written_before: SystemTime) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let has_suffix = entry.file_name().to_string_lossy().rsplit_once('#').is_some_and(|(name, number)| {
            (name.ends_with(".pack") || name.ends_with(".parquet")) && number.parse::<u32>().is_ok()
        });
        // The file of a running upload may be gone already.
        let is_old =
            || entry.metadata().and_then(|metadata| metadata.modified()).is_ok_and(|time| time < written_before);
        if has_suffix && is_object_entry(&entry) && is_old() {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// The objects below one prefix. It continues after an entry that cannot be read, and keeps the error.
pub struct FileListing {
    root: PathBuf,
    prefix: String,
    unopened_names: Vec<String>,
    open_directory: Option<(String, ReadDir)>,
    error: Option<String>,
}

impl FileListing {
    pub fn new(root: PathBuf, prefix: &str) -> Self {
        Self { root, prefix: prefix.into(), unopened_names: vec![prefix.into()], open_directory: None, error: None }
    }

    /// Returns no file only at the end.
    pub fn read_batch(&mut self) -> Vec<ObjectMeta> {
        let mut batch = Vec::new();
        while batch.len() < BATCH_FILE_COUNT {
            if let Some((directory_name, mut entries)) = self.open_directory.take() {
                match entries.next() {
                    Some(Ok(entry)) => {
                        let name = format!("{directory_name}/{}", entry.file_name().display());
                        self.open_directory = Some((directory_name, entries));
                        if is_object_entry(&entry) {
                            let result = self.read_entry(&name);
                            batch.extend(result.unwrap_or_else(|error| self.record_error(&name, &error)));
                        }
                    }
                    Some(Err(error)) => self.record_error(&directory_name, &error),
                    None => {}
                }
            } else if let Some(name) = self.unopened_names.pop() {
                match fs::read_dir(self.root.join(&name)) {
                    Ok(entries) => self.open_directory = Some((name, entries)),
                    Err(error) => self.record_error(&name, &error),
                }
            } else {
                break;
            }
        }
        batch
    }

    /// Returns `None` for a directory, which it lists later.
    fn read_entry(&mut self, name: &str) -> io::Result<Option<ObjectMeta>> {
        let metadata = fs::metadata(self.root.join(name))?;
        if metadata.is_dir() {
            self.unopened_names.push(name.into());
            return Ok(None);
        }
        let (location, last_modified) = (name.into(), metadata.modified()?.into());
        Ok(Some(ObjectMeta { location, last_modified, size: metadata.len(), e_tag: None, version: None }))
    }

    fn record_error<T: Default>(&mut self, name: &str, error: &io::Error) -> T {
        // A prefix exists only once it has an object, and the temporary file of a write, `NAME#1`, disappears.
        if error.kind() != ErrorKind::NotFound || (name != self.prefix && !name.contains('#')) {
            self.error.get_or_insert_with(|| format!("cannot list {name}: {error}"));
        }
        T::default()
    }

    /// Returns the first error of an entry that the listing has left out.
    pub fn into_error(self) -> Option<String> {
        self.error
    }
}
