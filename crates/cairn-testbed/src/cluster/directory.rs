//! The directory that holds a cluster's fleet, node data and logs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use geo::CoordsIter;
use indicatif::DecimalBytes;
use tempfile::TempDir;

use super::hosts::DISK_ID_FILE;
use crate::emulator::HostList;
use crate::run::RunSettings;
use crate::scenario::{FaultKind, Scenario};

pub const ENDPOINTS_FILE: &str = "endpoints.json";
const LOCK_FILE: &str = "cluster.lock";
const TEMPORARY_PREFIX: &str = "cairn-cluster-";
/// Marks a temporary directory, so that the prefix alone never causes a deletion.
const TEMPORARY_MARKER_FILE: &str = "temporary";
/// A bundle, an empty index and its log.
const NODE_OVERHEAD_BYTES: f64 = 1e6;
/// The store preallocates a little of its quota, up to this size.
const MAX_PREALLOCATED_BYTES: f64 = 4.2e6;
/// Each node keeps the manifest's areas in its index and in the index's log.
const AREA_VERTEX_BYTES: usize = 16;
/// An index row and event log lines.
const COPY_OVERHEAD_BYTES: u64 = 1024;

/// Where a cluster keeps its state.
#[derive(Clone, Debug)]
pub enum StateLocation {
    /// A new directory inside `parent`, deleted with the cluster unless `is_kept`.
    New { parent: PathBuf, is_kept: bool },
    /// This directory, with any data that an earlier cluster of the same nodes left there.
    Persistent(PathBuf),
}

/// A state directory that no other launcher can use.
pub(super) struct StateDirectory {
    /// Absolute.
    pub path: PathBuf,
    /// Orders the writers of the endpoints file, so that the last one has the newest pids.
    pub endpoints_lock: parking_lot::Mutex<()>,
    _temporary: Option<TempDir>,
    _lock: File,
}

impl StateDirectory {
    /// Creates nothing unless the file system has `required_bytes` available.
    pub fn open(location: &StateLocation, required_bytes: u64) -> Result<Self> {
        let (StateLocation::New { parent: root, .. } | StateLocation::Persistent(root)) = location;
        let (root, is_new) = (std::path::absolute(root)?, matches!(location, StateLocation::New { .. }));
        let is_temporary = matches!(location, StateLocation::New { is_kept: false, .. });
        if is_new {
            remove_stale_directories(&root);
        }
        // A host that resumes its share has already used a part of the space.
        if !root.join(DISK_ID_FILE).exists() {
            check_disk_space(&root, required_bytes)?;
        }
        let describe_failure = || format!("cannot create the state directory in {}", root.display());
        fs::create_dir_all(&root).with_context(describe_failure)?;
        let create_directory =
            || tempfile::Builder::new().prefix(TEMPORARY_PREFIX).disable_cleanup(!is_temporary).tempdir_in(&root);
        let temporary = is_new.then(create_directory).transpose().with_context(describe_failure)?;
        let path = temporary.as_ref().map_or(root.as_path(), TempDir::path).to_owned();
        let lock = File::create(path.join(LOCK_FILE)).with_context(describe_failure)?;
        lock.try_lock().with_context(|| format!("another cluster is running in {}", path.display()))?;
        if is_temporary {
            File::create(path.join(TEMPORARY_MARKER_FILE))?;
        }
        let directory = Self { path, endpoints_lock: Default::default(), _temporary: temporary, _lock: lock };
        directory.remove_endpoints();
        Ok(directory)
    }

    /// Clients wait for the file to appear, so it exists only while the nodes do.
    pub fn remove_endpoints(&self) {
        // The file is usually absent.
        let _ = fs::remove_file(self.path.join(ENDPOINTS_FILE));
    }
}

impl Drop for StateDirectory {
    fn drop(&mut self) {
        self.remove_endpoints();
    }
}

/// Deletes the temporary directories of launchers that were killed.
fn remove_stale_directories(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let path = entry.path();
        if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX)
            && path.join(TEMPORARY_MARKER_FILE).exists()
            && File::open(path.join(LOCK_FILE)).is_ok_and(|lock| lock.try_lock().is_ok())
        {
            // Another user's directory, or one that another launcher is deleting, does not concern this cluster.
            let _ = fs::remove_dir_all(path);
        }
    }
}

fn check_disk_space(path: &Path, required_bytes: u64) -> Result<()> {
    let statistics = rustix::fs::statvfs(path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(path))?;
    let available_bytes = statistics.f_bavail * statistics.f_frsize;
    ensure!(
        required_bytes <= available_bytes,
        "the nodes may store up to {}, but {} has {} available; lower --payload-scale or storage_bytes, or choose \
         another --state-directory",
        DecimalBytes(required_bytes),
        path.display(),
        DecimalBytes(available_bytes),
    );
    Ok(())
}

/// Estimates the most that this host's nodes can store: each is bounded by its quota, by all observations, and by its own
/// captures plus the volume of its incoming links.
pub(super) fn estimate_disk_bytes(scenario: &Scenario, settings: &RunSettings, hosts: &HostList) -> u64 {
    let mut input_bytes = vec![0.0; scenario.nodes.len()];
    let (mut payload_bytes, mut allocated_bytes) = (0, 0);
    for observation in &scenario.observations {
        let size_bytes = u64::from(settings.scale_size(observation.size_bytes));
        input_bytes[observation.robot.index()] += size_bytes as f64;
        payload_bytes += size_bytes;
        allocated_bytes += size_bytes.next_multiple_of(4096) + COPY_OVERHEAD_BYTES;
    }
    for contact in &scenario.contacts {
        let open_s = (contact.end_s.min(scenario.settings.duration_s) - contact.start_s).max(0.0);
        for sender in [contact.node_a, contact.node_b] {
            let bytes_per_s = contact.get_rate_bps(sender) as f64 / 8.0 * settings.payload_scale;
            input_bytes[contact.get_peer(sender).index()] += bytes_per_s * open_s;
        }
    }
    let manifest_bytes: usize =
        scenario.areas.iter().map(|area| area.geometry.coords_count() * AREA_VERTEX_BYTES).sum();
    let snapshots = scenario.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Rollback { .. }));
    let stores = scenario.iter_nodes().chain(snapshots.map(|fault| fault.node));
    let store_sizes = stores.filter(|node| hosts.is_local(*node)).map(|node| {
        let quota_bytes = scenario.nodes[node.index()].storage_bytes as f64 * settings.payload_scale;
        let share = (input_bytes[node.index()] / payload_bytes.max(1) as f64).min(1.0);
        let empty_bytes =
            NODE_OVERHEAD_BYTES + manifest_bytes as f64 + MAX_PREALLOCATED_BYTES.min(quota_bytes / 1000.0);
        empty_bytes + quota_bytes.min(share * allocated_bytes as f64)
    });
    store_sizes.sum::<f64>() as u64
}
