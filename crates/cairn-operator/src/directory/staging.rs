//! The bundles of an enrolment in progress. They are whole and synced before the manifest reserves their names, so the
//! next command can finish an enrolment that was interrupted.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use cairn_node::fleet::bundle::{KEY_FILE, MANIFEST_FILE};
use cairn_node::fleet::certificates::read_key;

use super::Operator;

const STAGING_DIRECTORY: &str = ".staging";

impl Operator {
    pub(super) fn create_staging_directory(&self) -> Result<PathBuf> {
        self.move_staged_bundles()?;
        let staging = self.directory.join(STAGING_DIRECTORY);
        fs::create_dir(&staging)?;
        Ok(staging)
    }

    /// Moves the staged bundles whose keys the manifest lists to their directories, and deletes the others.
    pub(super) fn move_staged_bundles(&self) -> Result<()> {
        let staging = self.directory.join(STAGING_DIRECTORY);
        if self.lock.is_none() || !staging.try_exists()? {
            return Ok(());
        }
        for member in &self.manifest.members {
            let directory = staging.join(&member.name);
            if !directory.join(KEY_FILE).try_exists()? {
                continue;
            }
            let key = read_key(&directory.join(KEY_FILE))?.verifying_key();
            if member.keys.iter().any(|listed| listed[..] == key.as_bytes()[..]) {
                self.link_shared_file(&directory, MANIFEST_FILE)?;
                fs::rename(directory, self.get_bundle_directory(&member.name))?;
            }
        }
        Ok(fs::remove_dir_all(staging)?)
    }
}
