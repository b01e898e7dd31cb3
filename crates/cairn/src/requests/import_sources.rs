//! Which data directories a path given to `cairn import` stands for.

use std::path::{Path, PathBuf};

use anyhow::Result;
use cairn_node::config::Config;
use cairn_node::fleet::CONFIG_FILE;
use cairn_store::Extraction;

const BUNDLED_DATA_DIRECTORY: &str = "data";

/// Returns the archive location in the configuration of the bundle at `path`, if that has one.
pub fn find_archive_location(path: &Path) -> Option<String> {
    Some(Config::load(&path.join(CONFIG_FILE)).ok()?.archive?.location)
}

/// Returns `path` if it is a data directory. For a bundle, it returns both its own `data` and the directory that it
/// configures. Adds to `problems` what suggests that the node's observations are elsewhere.
pub fn find_data_directories(path: &Path, problems: &mut Vec<String>) -> Result<Vec<PathBuf>> {
    let mut candidates = vec![path.to_owned(), path.join(BUNDLED_DATA_DIRECTORY)];
    let config_path = path.join(CONFIG_FILE);
    match config_path.try_exists()?.then(|| Config::load(&config_path)) {
        Some(Ok(Config { name, data_directory, .. })) => {
            // The path that a bundle had on its node may lead to another node's directory on this machine.
            let owner = Extraction::new(&data_directory).read_node_name();
            if Extraction::is_data_directory(&data_directory)? && owner.is_none_or(|owner| owner == name) {
                candidates.push(data_directory);
            } else if std::path::absolute(&data_directory)? != std::path::absolute(&candidates[1])? {
                problems.push(format!(
                    "data_directory {data_directory:?} of {config_path:?} has no store of node {name:?}; import that \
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
