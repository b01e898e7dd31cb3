//! Dividing a cluster among hosts. Each gets a directory with the run's settings and the bundles of its own nodes.
//!
//! - **Shares.** Row `i` of `nodes.csv` runs on host `i` modulo the host count.
//! - **Keys.** A host directory has the private keys of its own nodes only, so copy it over a secure channel. The
//!   operator's key is discarded. The directory also fixes the scenario and the options; `run` and `merge` refuse any
//!   other.
//! - **Clocks** must agree within 250 real ms. Real network delay adds to the scenario's, multiplied by `--speed`.
//! - **After a crash or power loss,** repeat the command. Every line of the clients' history and of the event logs is
//!   synced, and `merge` counts the gap as downtime of the host's nodes.
//! - **After losing a disk,** repeat it with a fresh copy of the host directory. `merge` adds a `wipe` fault for each
//!   of those nodes, and writes that scenario to `run/scenario`. The host's `--output` must survive.
//! - **Keep `--output` off the nodes' disk:** on a disk of its own, or in `/dev/shm` if no host reboots. A node waits
//!   for each line's sync, which beside payload writes takes long enough to break promise 4 at `--speed 12`.
//! - **Every host must finish,** if need be after the scenario's end, when it only recovers and verifies its stores.

use std::fs::{self, File};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cairn_core::config::Policy;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::provision::provision_fleet;
use super::{ClusterOptions, StateLocation};
use crate::emulator::{HostList, get_host_index};
use crate::scenario::Scenario;

pub(super) const BUNDLES_DIRECTORY: &str = "bundles";
const SETTINGS_FILE: &str = "host.json";
pub(super) const DISK_ID_FILE: &str = "disk.id";

/// What all hosts of one run agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SharedSettings {
    /// Random, so that it differs whenever the keys do.
    fleet_id: u64,
    scenario_digest: String,
    /// `HOST:PORT` by host index.
    pub hosts: Vec<String>,
    policy: Policy,
    speed: f64,
    payload_scale: f64,
    seed: u64,
}

impl SharedSettings {
    pub fn check_scenario(&self, scenario: &Scenario) -> Result<()> {
        let is_same = self.scenario_digest == compute_digest(scenario)?;
        ensure!(is_same, "the scenario differs from the one that was given to `cairn cluster prepare`");
        Ok(())
    }

    pub fn apply_to(&self, options: ClusterOptions) -> ClusterOptions {
        let Self { policy, speed, payload_scale, seed, .. } = *self;
        ClusterOptions { policy, speed, payload_scale, seed, ..options }
    }
}

/// The content of `host.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct HostSettings {
    pub host_index: usize,
    pub shared: SharedSettings,
}

/// One host's part in a run on several hosts.
#[derive(Clone)]
pub struct HostShare {
    pub(super) settings: HostSettings,
    /// The real time at which the scenario starts on every host.
    pub(super) anchor: SystemTime,
    /// Holds the host log and the event logs.
    pub(super) output_directory: PathBuf,
}

impl HostShare {
    pub(super) fn resolve_hosts(&self) -> Result<HostList> {
        let resolve_host = |host: &String| {
            let mut addresses = host.to_socket_addrs().with_context(|| format!("cannot resolve host {host:?}"))?;
            addresses.find(SocketAddr::is_ipv4).with_context(|| format!("host {host:?} has no IPv4 address"))
        };
        let addresses = self.settings.shared.hosts.iter().map(resolve_host).collect::<Result<_>>()?;
        Ok(HostList { addresses, own_index: self.settings.host_index })
    }
}

impl ClusterOptions {
    /// Returns the options that run, or resume, the share in `host_directory`, which [`prepare_hosts`] wrote.
    pub fn for_host(self, host_directory: &Path, start_at: jiff::Timestamp, output_directory: &Path) -> Result<Self> {
        let path = host_directory.join(SETTINGS_FILE);
        let describe_failure = || format!("cannot read {}, which `cairn cluster prepare` writes", path.display());
        let bytes = fs::read(&path).with_context(describe_failure)?;
        let settings: HostSettings = serde_json::from_slice(&bytes).with_context(describe_failure)?;
        let start_us =
            u64::try_from(start_at.as_microsecond()).with_context(|| format!("start_at {start_at} is before 1970"))?;
        let (options, anchor) = (settings.shared.apply_to(self), UNIX_EPOCH + Duration::from_micros(start_us));
        let share = HostShare { settings, anchor, output_directory: std::path::absolute(output_directory)? };
        Ok(Self { state_location: StateLocation::Persistent(host_directory.into()), host: Some(share), ..options })
    }
}

/// Creates a fleet, and writes `directory/host-N` for each of `hosts`. The operator's key is discarded.
pub fn prepare_hosts(scenario: &Scenario, options: &ClusterOptions, hosts: &[String], directory: &Path) -> Result<()> {
    options.to_run_settings()?;
    let (host_count, node_count) = (hosts.len(), scenario.nodes.len());
    ensure!((1..=node_count).contains(&host_count), "{host_count} hosts are not from 1 to the {node_count} nodes");
    for (index, host) in hosts.iter().enumerate() {
        let port = host.split_once(':').filter(|(name, _)| !name.is_empty()).and_then(|(_, port)| port.parse().ok());
        ensure!(port.is_some_and(|port: u16| port > 0), "host {host:?} is not HOST:PORT, such as alpha:7702");
        ensure!(!hosts[..index].contains(host), "host {host:?} is listed twice");
    }
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(fs::read_dir(directory)?.next().is_none(), "output directory {} is not empty", directory.display());

    let ClusterOptions { policy, speed, payload_scale, seed, .. } = *options;
    let (fleet_id, scenario_digest, hosts) = (rand::random(), compute_digest(scenario)?, hosts.to_vec());
    let shared = SharedSettings { fleet_id, scenario_digest, hosts, policy, speed, payload_scale, seed };
    let staging = tempfile::tempdir_in(directory)?;
    let bundles_directory = provision_fleet(&staging.path().join("fleet"), scenario, options)?;
    for host_index in 0..host_count {
        let host_directory = directory.join(format!("host-{host_index}"));
        fs::create_dir_all(host_directory.join(BUNDLES_DIRECTORY))?;
        for node in scenario.iter_nodes().filter(|node| get_host_index(*node, host_count) == host_index) {
            let name = scenario.get_name(node);
            fs::rename(bundles_directory.join(name), host_directory.join(BUNDLES_DIRECTORY).join(name))?;
        }
        let settings = HostSettings { host_index, shared: shared.clone() };
        fs::write(host_directory.join(SETTINGS_FILE), serde_json::to_vec_pretty(&settings)?)?;
    }
    Ok(())
}

/// Returns the id of this copy of a host directory. The first start assigns it, and syncs the copied files.
pub(super) fn load_disk_id(host_directory: &Path) -> Result<u64> {
    let path = host_directory.join(DISK_ID_FILE);
    if let Some(disk_id) = fs::read_to_string(&path).ok().and_then(|text| text.parse().ok()) {
        return Ok(disk_id);
    }
    let disk_id: u64 = rand::random();
    fs::write(&path, disk_id.to_string())?;
    sync_tree(host_directory).with_context(|| format!("cannot sync {}", host_directory.display()))?;
    Ok(disk_id)
}

fn sync_tree(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.par_bridge().try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

/// Hashes the parsed rows, so that the spelling and compression of the files do not matter.
fn compute_digest(scenario: &Scenario) -> Result<String> {
    use std::io::Write;
    let Scenario { settings, nodes, contacts, beams, observations, areas, visits, faults } = scenario;
    let mut hasher = std::io::BufWriter::new(blake3::Hasher::new());
    write!(hasher, "{settings:?}{nodes:?}{contacts:?}{beams:?}{observations:?}{visits:?}{faults:?}")?;
    areas.iter().try_for_each(|area| write!(hasher, "{:?}{:?}", area.name, area.geometry))?;
    hasher.flush()?;
    Ok(hasher.get_ref().finalize().to_string())
}
