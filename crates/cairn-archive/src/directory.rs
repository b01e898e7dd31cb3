//! System calls on an archive that is a directory. Each may block, so only [`crate::bucket::Bucket`] runs them.

use std::fs::{self, DirEntry, File, ReadDir};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cairn_store::page_cache::read_from_disk;
use object_store::ObjectMeta;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};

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

/// Returns whether `directory` is on the mount of one of `paths`. False on Linux before 5.8, which does not tell.
pub fn shares_mount(directory: &OwnedFd, paths: &[PathBuf]) -> bool {
    let read_mount_id = |descriptor: &OwnedFd| {
        let status = rustix::fs::statx(descriptor.as_fd(), "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?;
        (status.stx_mask & StatxFlags::MNT_ID.bits() != 0).then_some(status.stx_mnt_id)
    };
    let mut other_ids = paths.iter().filter_map(|path| read_mount_id(&open_directory(path).ok()?));
    read_mount_id(directory).is_some_and(|id| other_ids.any(|other_id| other_id == id))
}

/// Returns a mount point of the table `fstab` at or above the canonical `path`, on which nothing is mounted. It compares
/// devices, because a service's sandbox makes each of its writable paths a mount. So it cannot judge a bind mount.
pub fn find_empty_mount_point(path: &Path, fstab: &str) -> Option<PathBuf> {
    let read_device = |path: &Path| Some(path.metadata().ok()?.dev());
    fstab.lines().filter(|line| !line.trim_start().starts_with('#')).find_map(|line| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let mount_point = fs::canonicalize(fields.get(1)?.replace(r"\040", " ")).ok()?;
        let is_bind = fields.get(3).is_some_and(|options| options.split(',').any(|it| matches!(it, "bind" | "rbind")));
        let is_empty =
            path.starts_with(&mount_point) && read_device(&mount_point)? == read_device(mount_point.parent()?)?;
        (is_empty && !is_bind).then_some(mount_point)
    })
}

/// One line of `/proc/self/mountinfo`.
struct Mount<'a> {
    id: &'a str,
    parent_id: &'a str,
    device: &'a str,
    /// The directory of its file system that it shows.
    root: PathBuf,
    mount_point: PathBuf,
}

/// Returns whether the table `mountinfo` has a mount on the canonical `path` that shows another directory than the one
/// beneath it. A service's sandbox binds each of its writable paths onto itself, an empty mount point too.
pub fn has_mounted_volume(path: &Path, mountinfo: &str) -> bool {
    let decode_path = |field: &str| PathBuf::from(field.replace(r"\040", " "));
    let mounts = Vec::from_iter(mountinfo.lines().filter_map(|line| {
        let [id, parent_id, device, root, mount_point, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        Some(Mount { id, parent_id, device, root: decode_path(root), mount_point: decode_path(mount_point) })
    }));
    let is_bound_onto_itself = |mount: &Mount| {
        mounts.iter().filter(|parent| parent.id == mount.parent_id && parent.device == mount.device).any(|parent| {
            path.strip_prefix(&parent.mount_point).is_ok_and(|suffix| parent.root.join(suffix) == mount.root)
        })
    };
    mounts.iter().any(|mount| mount.mount_point == path && !is_bound_onto_itself(mount))
}

/// Returns whether the entry may be or contain an object. Below their prefixes, all names are numbers or hashes up to the
/// first dot, unlike those that a file server adds, such as `.snapshot`.
fn is_object_entry(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    let stem = name.as_encoded_bytes().split(|byte| *byte == b'.').next().unwrap_or_default();
    !stem.is_empty() && stem.iter().all(u8::is_ascii_hexdigit)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_mount_point_without_its_file_system_is_empty() {
        let root = tempfile::tempdir().unwrap();
        let mount_point = root.path().canonicalize().unwrap().join("north volume");
        fs::create_dir_all(mount_point.join("archive")).unwrap();
        let field = mount_point.to_str().unwrap().replace(' ', r"\040");
        for (line, is_empty) in [
            (format!("nas:/north\t{field}/ nfs nofail 0 0"), true),
            (format!(" # {field} nfs"), false),
            (format!("/srv {field} none rw,bind"), false),
            (format!("nas:/south {field}-2 nfs"), false),
        ] {
            let fstab = format!("/dev/sda1 / ext4 defaults\n\n{line}\n");
            let expected = is_empty.then(|| mount_point.clone());
            assert_eq!(find_empty_mount_point(&mount_point.join("archive"), &fstab), expected, "{line}");
        }
        assert_eq!(find_empty_mount_point(Path::new("/proc/sys"), "proc /proc proc defaults"), None);
    }

    #[test]
    fn a_directory_that_is_only_bound_onto_itself_has_no_volume() {
        for (lines, expected) in [
            ("", false),
            (r"2 1 8:1 /@/mnt/an\040archive /mnt/an\040archive rw", false),
            (r"2 1 0:50 / /mnt rw", false),
            ("2 1 0:50 / /mnt rw\n3 2 0:50 /an\\040archive /mnt/an\\040archive rw", false),
            (r"2 1 0:50 / /mnt/an\040archive rw", true),
            (r"2 1 8:1 /@/srv/volume /mnt/an\040archive rw", true),
            ("2 1 0:50 / /mnt/an\\040archive rw\n3 2 0:50 / /mnt/an\\040archive rw", true),
        ] {
            let mountinfo = format!("1 0 8:1 /@ / rw - btrfs /dev/sda1 rw\n{lines}\n");
            assert_eq!(has_mounted_volume(Path::new("/mnt/an archive"), &mountinfo), expected, "{lines}");
        }
    }
}
