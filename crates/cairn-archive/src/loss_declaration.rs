//! The empty file that keeps an operator's declaration of a loss through a stop, until it has taken effect.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

const DECLARATION_FILE: &str = "archive-loss-declared";

/// Runs `change` on the file in the first of `binding_directories`, which is the data directory. A failure is only
/// logged, because a declaration must work on a full disk.
fn change_file(binding_directories: &[PathBuf], change: impl FnOnce(&Path) -> io::Result<()>) {
    if let Some(directory) = binding_directories.first()
        && let Err(error) = change(&directory.join(DECLARATION_FILE)).and_then(|()| File::open(directory)?.sync_all())
    {
        tracing::warn!(%error, ?directory, "cannot change {DECLARATION_FILE}");
    }
}

pub fn has_declaration(binding_directories: &[PathBuf]) -> bool {
    binding_directories.first().is_some_and(|directory| directory.join(DECLARATION_FILE).exists())
}

pub fn write_declaration(binding_directories: &[PathBuf]) {
    change_file(binding_directories, |path| File::create(path).map(drop));
}

pub fn remove_declaration(binding_directories: &[PathBuf]) {
    if has_declaration(binding_directories) {
        change_file(binding_directories, |path| fs::remove_file(path));
    }
}
