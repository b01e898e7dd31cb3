//! Which data directories a path given to `cairn import` stands for, and which archives belong to them.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use cairn_node::config::Config;
use cairn_node::fleet::CONFIG_FILE;
use cairn_node::fleet::bundle::read_fleet_hash;
use cairn_store::{ArchiveBinding, Extraction};

const BUNDLED_DATA_DIRECTORY: &str = "data";
/// A station writes it into its data directory and its bundle when it connects to an archive.
const BINDING_FILE: &str = "archive.json";

/// The archive of a station whose index does not show which payloads are only there.
pub struct UnlistedArchive {
    directory: PathBuf,
    location: Option<String>,
    claim_id: Option<String>,
}

impl UnlistedArchive {
    /// `directory` is one of the data directories of `path`. Returns `None` if nothing shows that it has had an archive.
    pub fn find(path: &Path, directory: &Path) -> Result<Option<Self>> {
        if Extraction::new(directory).lists_packed_payloads()? {
            return Ok(None);
        }
        let (mut has_archive, mut location) = (false, None);
        for candidate in [directory, path].into_iter().chain(find_bundle(directory)) {
            let content = std::fs::read(candidate.join(BINDING_FILE));
            has_archive |= !content.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
            if let Ok(ArchiveBinding { location, claim_id }) = serde_json::from_slice(&content.unwrap_or_default()) {
                return Ok(Some(Self { directory: directory.into(), location: Some(location), claim_id }));
            }
            // Release 0.2.0 wrote no such file.
            location = location.or_else(|| Some(Config::load(&candidate.join(CONFIG_FILE)).ok()?.archive?.location));
        }
        Ok((has_archive || location.is_some()).then(|| Self { directory: directory.into(), location, claim_id: None }))
    }

    /// Returns whether `claim`, that of an archive among the sources, shows that to be this one.
    pub fn has_claim(&self, claim: &ArchiveClaim) -> bool {
        match &self.claim_id {
            Some(claim_id) => *claim_id == claim.id,
            None => Extraction::new(&self.directory).read_node_name().as_ref() == Some(&claim.node),
        }
    }

    pub fn describe_problem(&self) -> String {
        let location = self.location.as_ref().map(|location| format!(", {location:?}")).unwrap_or_default();
        format!(
            "the index of {:?} does not show what is only in packs; also import the location in its [archive]{location}, \
             with its cairn-archive.json",
            self.directory
        )
    }
}

/// Returns the bundle that a data directory may be part of.
pub fn find_bundle(directory: &Path) -> Option<&Path> {
    directory.parent().filter(|_| directory.ends_with(BUNDLED_DATA_DIRECTORY))
}

pub struct ArchiveClaim {
    pub node: String,
    pub id: String,
}

/// Returns `path` if it is a data directory. For a bundle, it returns both its own `data` and the directory that it
/// configures. Adds to `problems` what suggests that the node's observations are elsewhere.
pub fn find_data_directories(path: &Path, problems: &mut Vec<String>) -> Result<Vec<PathBuf>> {
    let mut candidates = vec![path.to_owned(), path.join(BUNDLED_DATA_DIRECTORY)];
    let config_path = path.join(CONFIG_FILE);
    match config_path.try_exists()?.then(|| Config::load(&config_path)) {
        Some(Ok(Config { name, data_directory, .. })) => {
            // The path that a bundle had on its node may lead to another node's directory on this machine.
            let store = Extraction::new(&data_directory);
            let is_foreign = store.read_node_name().is_some_and(|owner| owner != name)
                || read_fleet_hash(path).is_ok_and(|hash| store.has_other_fleet(&hash));
            if Extraction::is_data_directory(&data_directory)? && !is_foreign {
                candidates.push(data_directory);
            } else if std::path::absolute(&data_directory)? != std::path::absolute(&candidates[1])? {
                problems.push(format!(
                    "data_directory {data_directory:?} of {config_path:?} has no store of node {name:?} of that fleet; import that \
                     disk's directory itself"
                ));
            }
        }
        Some(Err(error)) => problems.push(format!("the bundle may keep its data elsewhere: {error:#}")),
        None => {}
    }
    let (mut used, mut unused) = (Vec::<PathBuf>::new(), Vec::new());
    for directory in candidates {
        if Extraction::is_data_directory(&directory)? && !used.contains(&directory.canonicalize()?) {
            let directories = if Extraction::new(&directory).is_unused()? { &mut unused } else { &mut used };
            directories.push(directory.canonicalize()?);
        }
    }
    if let Some(directory) = unused.pop().filter(|_| used.is_empty()) {
        problems.push(format!("no node has run on {directory:?}; check that the node's data disk is mounted"));
        return Ok(vec![directory]);
    }
    Ok(used)
}
