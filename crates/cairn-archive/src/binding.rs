//! The files `archive.json`, which name the station's archive and outlast its index.
//!
//! A station with a new disk or a rebuilt index would otherwise claim the empty mount point of its archive, or refuse
//! to start because the object store refuses a request.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use cairn_store::ArchiveBinding;
use cairn_store::page_cache::sync_or_drop_pages;

const BINDING_FILE: &str = "archive.json";

fn read_file(directory: &Path) -> Option<ArchiveBinding> {
    serde_json::from_slice(&fs::read(directory.join(BINDING_FILE)).ok()?).ok()
}

/// Returns the content of each intact file.
pub fn read_bindings(directories: &[PathBuf]) -> Vec<ArchiveBinding> {
    directories.iter().filter_map(|directory| read_file(directory)).collect()
}

/// Ignores failures, because a bundle may be read-only.
pub fn write_binding(directories: &[PathBuf], binding: &ArchiveBinding) {
    let bytes = serde_json::to_vec(binding).expect("a binding is valid JSON");
    for directory in directories.iter().filter(|directory| read_file(directory).as_ref() != Some(binding)) {
        let file = File::create(directory.join(BINDING_FILE));
        if let Err(error) = file.and_then(|mut file| file.write_all(&bytes).and_then(|()| sync_or_drop_pages(&file))) {
            tracing::debug!(%error, ?directory, "cannot write {BINDING_FILE}");
        }
    }
}
