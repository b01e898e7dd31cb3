//! The files `archive.json`, which name the station's archive and outlast its index.
//!
//! A station with a new disk or a rebuilt index would otherwise claim the empty mount point of its archive, or refuse
//! to start because the object store refuses a request.
//!
//! The files `archive-history.json` beside them list the ids of the claims that the station has left.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use cairn_store::ArchiveBinding;
use cairn_store::page_cache::sync_or_drop_pages;
use serde::Serialize;
use serde::de::DeserializeOwned;

const BINDING_FILE: &str = "archive.json";
const HISTORY_FILE: &str = "archive-history.json";

fn read_file<T: DeserializeOwned>(directory: &Path, name: &str) -> Option<T> {
    serde_json::from_slice(&fs::read(directory.join(name)).ok()?).ok()
}

/// Ignores failures, because a bundle may be read-only.
fn write_files<T: Serialize + DeserializeOwned + PartialEq>(directories: &[PathBuf], name: &str, value: &T) {
    let bytes = serde_json::to_vec(value).expect("the value has a JSON form");
    for directory in directories.iter().filter(|directory| read_file(directory, name).as_ref() != Some(value)) {
        let file = File::create(directory.join(name));
        if let Err(error) = file.and_then(|mut file| file.write_all(&bytes).and_then(|()| sync_or_drop_pages(&file))) {
            tracing::debug!(%error, ?directory, "cannot write {name}");
        }
    }
}

/// Returns the content of each intact file.
pub fn read_bindings(directories: &[PathBuf]) -> Vec<ArchiveBinding> {
    directories.iter().filter_map(|directory| read_file(directory, BINDING_FILE)).collect()
}

pub fn write_binding(directories: &[PathBuf], binding: &ArchiveBinding) {
    write_files(directories, BINDING_FILE, binding);
}

pub fn read_former_claims(directories: &[PathBuf]) -> BTreeSet<String> {
    directories.iter().filter_map(|directory| read_file::<Vec<String>>(directory, HISTORY_FILE)).flatten().collect()
}

pub fn add_former_claim(directories: &[PathBuf], claim_id: &str) {
    let mut ids = read_former_claims(directories);
    ids.insert(claim_id.into());
    write_files(directories, HISTORY_FILE, &ids);
}
