//! File writes for the operator's directory and for bundles.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};

/// Creates `path` with mode 0600, without a sync. Fails if it exists.
pub fn create_private_file(path: &Path, content: &[u8]) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(content)).with_context(|| format!("cannot create {}", path.display()))
}

/// Creates or replaces `path` atomically and durably, with mode 0600.
pub fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_with(path, |temporary| {
        create_private_file(temporary, content)?;
        Ok(File::open(temporary)?.sync_all()?)
    })?;
    let directory = path.with_file_name(".");
    File::open(&directory)?.sync_all().with_context(|| format!("cannot sync {}", directory.display()))
}

/// Calls `create` with a temporary path, and renames that to `path`. Other hard links to the old file keep its content.
pub fn replace_with(path: &Path, create: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let temporary = path.with_extension(format!("{:016x}.tmp", rand::random::<u64>()));
    let result = create(&temporary).and_then(|()| Ok(std::fs::rename(&temporary, path)?));
    // It remains after a failure, and after a rename between two links to one file.
    let _ = std::fs::remove_file(&temporary);
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Makes `path` a hard link to `source`, or a copy on a file system without hard links, such as a FAT memory card.
pub fn link_file(source: &Path, path: &Path) -> Result<()> {
    replace_with(path, |temporary| {
        Ok(std::fs::hard_link(source, temporary).or_else(|_| std::fs::copy(source, temporary).map(drop))?)
    })
}
