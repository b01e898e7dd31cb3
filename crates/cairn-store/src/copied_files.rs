//! Syncing the files that an operator has copied into place. `cp` leaves them in the page cache, so a power loss would
//! empty them after the node has acknowledged puts or signed receipts.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::error::ignore_not_found;
use crate::page_cache::{drop_cached_pages, sync_or_drop_pages};
use crate::segments::SEGMENT_DIRECTORY;

/// Each sync can flush the device's cache, so a directory with more files takes one sync of its whole file system.
const MAX_SYNCED_FILE_COUNT: usize = 64;
/// Only symbolic links with these extensions are followed. Another may lead to an archive that hangs.
const BUNDLE_EXTENSIONS: [&str; 4] = ["toml", "key", "crt", "records"];

/// Syncs the files in `bundle_directory` and `data_directory`, and the segments. It enters no other subdirectory, because
/// an archive that hangs may be mounted there. A failure is only logged, as a bundle may be read-only; the node then
/// reads what the disk holds.
///
/// Call it before opening the store: closing a file of the index would release SQLite's locks.
pub fn sync_copied_files(bundle_directory: &Path, data_directory: &Path) {
    for directory in [&data_directory.join(SEGMENT_DIRECTORY), data_directory, bundle_directory] {
        if let Err(error) = ignore_not_found(sync_directory_files(directory))
            && !matches!(error.kind(), io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::InvalidInput)
        {
            tracing::warn!(%error, "cannot sync the files in {}", directory.display());
        }
    }
}

/// Continues after a file that fails, and returns the first error.
fn sync_directory_files(directory: &Path) -> io::Result<()> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let (file_type, path) = (entry.file_type()?, entry.path());
        let has_bundle_extension =
            BUNDLE_EXTENSIONS.iter().any(|extension| path.extension() == Some(extension.as_ref()));
        paths.extend((file_type.is_file() || (file_type.is_symlink() && has_bundle_extension)).then_some(path));
    }
    let directory_file = File::open(directory)?;
    if paths.len() > MAX_SYNCED_FILE_COUNT {
        let drop_all_pages = || paths.iter().flat_map(File::open).for_each(|file| drop_cached_pages(&file));
        return Ok(rustix::fs::syncfs(directory_file).inspect_err(|_| drop_all_pages())?);
    }
    let results = Vec::from_iter(paths.iter().map(|path| sync_or_drop_pages(&File::open(path)?)));
    directory_file.sync_all()?;
    results.into_iter().collect()
}
