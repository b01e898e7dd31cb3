//! Inspection of a node's data directory, and the faults that damage or replace it.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cairn_model::observation::ObservationId;
use cairn_node::fleet::initialize_data_directory;
use cairn_store::{InspectedPayload, Inspector};
use rayon::prelude::*;
use rustix::process::Signal;

use super::ClusterNode;
use super::host_log::NodeRecord;

impl ClusterNode {
    /// Kills the node and replaces its data with an empty, initialised directory.
    pub fn wipe_data(&self) -> Result<()> {
        self.remove_data()?;
        initialize_data_directory(self.get_bundle_directory())
    }

    /// Copies the node's data as a crash would leave it now. A running node is frozen during the copy, and its
    /// clients' requests wait.
    pub fn save_snapshot(&self, snapshot_name: &str) -> Result<()> {
        self.log_record(NodeRecord::Down);
        self.send_signal(Signal::STOP)?;
        let result = copy_directory(self.get_data_directory(), &self.get_snapshot_directory(snapshot_name));
        if self.is_running() {
            self.send_signal(Signal::CONT)?;
            self.log_record(NodeRecord::Up);
        }
        result.with_context(|| format!("cannot save snapshot {snapshot_name:?} of node {:?}", self.get_name()))
    }

    /// Kills the node and replaces its data with the snapshot. As when a whole machine is restored, no file reveals that.
    pub fn restore_snapshot(&self, snapshot_name: &str) -> Result<()> {
        let snapshot_directory = self.get_snapshot_directory(snapshot_name);
        ensure!(snapshot_directory.exists(), "node {:?} has no snapshot {snapshot_name:?}", self.get_name());
        self.remove_data()?;
        fs::remove_file(self.get_bundle_directory().join("disk.json"))
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        copy_directory(&snapshot_directory, self.get_data_directory())
    }

    fn remove_data(&self) -> io::Result<()> {
        self.kill();
        fs::remove_dir_all(self.get_data_directory())
    }

    fn get_snapshot_directory(&self, snapshot_name: &str) -> PathBuf {
        self.get_bundle_directory().join(format!("snapshot-{snapshot_name}"))
    }

    /// Flips one byte in each of `payload_count` intact payloads, spread evenly over the store. Returns their ids.
    pub fn corrupt_payloads(&self, payload_count: usize) -> Result<Vec<ObservationId>> {
        let ids = self.list_intact_ids()?;
        let step = (ids.len() / payload_count.max(1)).max(1);
        let ids: Vec<_> = ids.into_iter().step_by(step).take(payload_count).collect();
        self.corrupt_ids(&ids).map(|()| ids)
    }

    /// Flips the middle byte of the stored payload of each of `ids`, without the node's knowledge.
    pub fn corrupt_ids(&self, ids: &[ObservationId]) -> Result<()> {
        let (inspector, ids) = (Inspector::open(self.get_data_directory())?, HashSet::<_>::from_iter(ids));
        for (_, payload) in list_whole_payloads(&inspector)?.iter().filter(|(id, _)| ids.contains(id)) {
            let (path, offset) = inspector.locate_byte(payload, payload.size_bytes / 2);
            let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
        Ok(())
    }

    /// Reads the store directly, and returns the ids of the whole payloads whose every byte verifies.
    pub fn list_intact_ids(&self) -> Result<Vec<ObservationId>> {
        let inspector = Inspector::open(self.get_data_directory())?;
        let payloads = list_whole_payloads(&inspector)?.into_par_iter();
        let ids = payloads.map(|(id, payload)| Ok(inspector.verify_payload(&payload)?.then_some(id)));
        ids.filter_map(Result::transpose).collect()
    }
}

/// Skips a payload whose header is damaged, or that a running node has just deleted.
fn list_whole_payloads(inspector: &Inspector) -> Result<Vec<(ObservationId, InspectedPayload)>> {
    let payloads = inspector.list_payloads()?.into_iter().filter(|payload| payload.is_complete);
    Ok(payloads.filter_map(|payload| Some((inspector.read_envelope(&payload).ok()?.id(), payload))).collect())
}

/// Replaces `destination` with a copy of `source`. Segment files are sparse, and `fs::copy` would fill their holes.
fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    let output = Command::new("cp").args(["--archive", "--sparse=always"]).args([source, destination]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
