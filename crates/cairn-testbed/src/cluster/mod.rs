//! A fleet of real `cairn node` processes behind the link emulator. `docs/cluster.md` describes its use.
//!
//! [`Cluster::start`] starts nodes and links. [`Cluster::run_scenario`] then plays the scenario's workload and faults
//! and returns the checked run. Tests may instead, or at the same time, drive [`ClusterNode`]s themselves.

mod catalog;
mod client;
mod demo;
mod directory;
mod disk;
mod faults;
mod host_log;
mod hosts;
mod merge;
mod node;
mod prefill;
mod process;
mod provision;
mod replay;
mod run;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use cairn_client::Answer;
use cairn_core::config::Policy;
use cairn_model::fleet::NodeId;
use cairn_node::config::Config;
use cairn_node::emulation::ClockSetting;
use futures_util::{StreamExt, TryStreamExt, future, stream};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast;

pub use catalog::{Catalog, generate_payload};
pub use demo::build_demo_scenario;
pub use directory::{ENDPOINTS_FILE, StateLocation};
use directory::{StateDirectory, estimate_disk_bytes};
use host_log::{HostLog, ShareIdentity};
use hosts::{BUNDLES_DIRECTORY, load_disk_id};
pub use hosts::{HostShare, prepare_hosts};
pub use merge::merge_hosts;
pub use node::ClusterNode;
pub use prefill::{CaptureHistory, PrefillTarget};
use process::{Spawner, raise_open_file_limit};
pub use run::ClusterOutcome;

use crate::emulator::{Emulator, HostList, ScenarioClock};
use crate::run::RunSettings;
use crate::scenario::{ContactRow, Scenario};

const MAX_SPEED: f64 = 10_000.0;
const MIN_SPEED: f64 = 0.001;
/// Nodes read their clock file every 100 ms, and all must have read it when the scenario starts.
const CLOCK_START_DELAY: Duration = Duration::from_millis(400);
const CLOCK_START_DELAY_PER_NODE: Duration = Duration::from_millis(1);
/// An emulator socket, a port reservation and client connections.
const OPEN_FILES_PER_NODE: u64 = 4;

pub type DataInspector = Arc<dyn Fn(&ClusterNode) + Send + Sync>;

#[derive(Clone)]
pub struct ClusterOptions {
    /// The `cairn` program.
    pub executable: PathBuf,
    pub state_location: StateLocation,
    pub policy: Policy,
    /// Scenario seconds per real second.
    pub speed: f64,
    /// Multiplies payload sizes, link rates and quotas.
    pub payload_scale: f64,
    /// Decides which packets are lost.
    pub seed: u64,
    /// The names of the nodes to start; `None` for all.
    pub started_nodes: Option<Vec<String>>,
    pub is_traced: bool,
    /// The plan that nodes are given, if it differs from the scenario's contacts, which the links follow.
    pub published_contacts: Option<Vec<ContactRow>>,
    /// Edits each node's configuration before it is saved.
    pub configure_node: Arc<dyn Fn(&mut Config) + Send + Sync>,
    /// Called with the killed node just before a wipe or rollback replaces its data, and again just after.
    pub inspect_replaced_data: Option<DataInspector>,
    /// Set by [`Self::for_host`] if this host runs only some of the nodes.
    pub host: Option<HostShare>,
}

impl ClusterOptions {
    pub fn new(executable: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            state_location: StateLocation::New { parent: std::env::temp_dir(), is_kept: false },
            policy: Policy::default(),
            speed: 1.0,
            payload_scale: 1.0,
            seed: 1,
            started_nodes: None,
            is_traced: false,
            inspect_replaced_data: None,
            published_contacts: None,
            configure_node: Arc::new(|_| {}),
            host: None,
        }
    }

    fn to_run_settings(&self) -> Result<RunSettings> {
        let Self { speed, payload_scale, is_traced, .. } = *self;
        ensure!((MIN_SPEED..=MAX_SPEED).contains(&speed), "speed {speed} is not from {MIN_SPEED} to {MAX_SPEED}");
        let settings = RunSettings { policy: self.policy.to_string(), speed, payload_scale, is_traced };
        settings.check_payload_scale().map(|()| settings)
    }
}

fn to_real_us(time: SystemTime) -> Result<i64> {
    Ok(time.duration_since(UNIX_EPOCH)?.as_micros() as i64)
}

async fn start_nodes(nodes: Vec<&ClusterNode>) -> Result<()> {
    let concurrency = 2 * std::thread::available_parallelism()?.get();
    stream::iter(nodes).map(Ok).try_for_each_concurrent(concurrency, ClusterNode::start).await
}

/// A value of `endpoints.json`, whose keys are node names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub token: String,
    /// `None` while the node has no process.
    pub pid: Option<u32>,
}

/// Dropping a cluster kills its processes, and then deletes a temporary state directory.
pub struct Cluster {
    /// This host's, by id. Declared first, so that the processes end before their directory is deleted.
    nodes: Vec<ClusterNode>,
    scenario: Scenario,
    settings: RunSettings,
    catalog: Catalog,
    emulator: Emulator,
    clock: ScenarioClock,
    answer_sender: broadcast::Sender<(u32, Arc<Answer>)>,
    log: Arc<HostLog>,
    inspect_replaced_data: Option<DataInspector>,
    /// The scenario time until which an earlier launcher ran this host's share.
    interrupted_s: Option<f64>,
    /// The scenario time from which this launcher runs it.
    ready_s: f64,
    directory: StateDirectory,
}

impl Cluster {
    /// Starts every node, and then the scenario clock. Returns at scenario time zero. With [`ClusterOptions::host`] it
    /// returns at once, and [`Self::run_share`] starts the nodes.
    pub async fn start(scenario: Scenario, options: ClusterOptions) -> Result<Arc<Self>> {
        let (settings, node_count, start_at) =
            (options.to_run_settings()?, scenario.nodes.len(), scenario.settings.start_at);
        if let Some(index) = scenario.faults.iter().position(|fault| fault.needs_simulator()) {
            anyhow::bail!(
                "fault {index} of faults.csv is {:?}, which only the simulator plays",
                scenario.faults[index].kind
            );
        }
        let history_s = scenario.settings.history_s;
        anyhow::ensure!(history_s == 0.0, "scenario.toml has history_s {history_s}, which only the simulator plays");
        raise_open_file_limit(OPEN_FILES_PER_NODE * node_count as u64 + 64)?;
        let hosts = match &options.host {
            Some(host) => host.settings.shared.check_scenario(&scenario).and_then(|()| host.resolve_hosts())?,
            None => HostList::default(),
        };
        let directory =
            StateDirectory::open(&options.state_location, estimate_disk_bytes(&scenario, &settings, &hosts))?;
        let catalog = Catalog::compute(&scenario, &settings)?;
        let plan = scenario.to_contact_plan();
        let find_beam = |sender, receiver| scenario.find_beam(sender, receiver);
        let emulator =
            Emulator::bind_host(hosts, node_count, plan.contacts(), find_beam, options.payload_scale, options.seed)?;
        let spawner = Arc::new(Spawner::new()?);
        let (bundles_directory, log) = match &options.host {
            Some(host) => {
                let identity =
                    ShareIdentity { settings: host.settings.clone(), real_start_us: to_real_us(host.anchor)? };
                let log = HostLog::resume(&host.output_directory, identity, load_disk_id(&directory.path)?)?;
                (directory.path.join(BUNDLES_DIRECTORY), Arc::new(log))
            }
            None => {
                let bundles_directory = provision::provision_fleet(&directory.path.join("fleet"), &scenario, &options)?;
                (bundles_directory, Arc::new(HostLog::create(&directory.path)?))
            }
        };
        let setups = provision::configure_nodes(&bundles_directory, &log.directory, &scenario, &options, &emulator)?;
        let create_node = |setup| ClusterNode::new(setup, options.executable.clone(), spawner.clone(), log.clone());
        let nodes: Vec<_> = setups.into_iter().map(create_node).collect();

        let real_start_us = options.host.as_ref().map(|host| to_real_us(host.anchor)).transpose()?;
        let mut clock_setting = ClockSetting { scenario_start: start_at, real_start_us, offset_ms: 0 };
        nodes.iter().try_for_each(|node| node.write_clock(clock_setting))?;
        let anchor = if let Some(host) = &options.host {
            host.anchor
        } else {
            let is_started =
                |name: &str| options.started_nodes.as_ref().is_none_or(|names| names.contains(&name.into()));
            start_nodes(nodes.iter().filter(|node| is_started(node.get_name())).collect()).await?;
            let anchor = SystemTime::now() + CLOCK_START_DELAY + CLOCK_START_DELAY_PER_NODE * nodes.len() as u32;
            clock_setting.real_start_us = Some(to_real_us(anchor)?);
            nodes.par_iter().try_for_each(|node| node.write_clock(clock_setting))?;
            anchor
        };
        let clock = ScenarioClock { start_at, anchor, speed: options.speed };
        emulator.start_clock(clock);
        // On one host, the nodes already run: if the clock files took too long, the first requests are late, but not omitted.
        let ready_s = options.host.as_ref().map_or(0.0, |_| clock.to_time_s(cairn_node::emulation::get_real_time_us()));
        let interrupted_s = log.interrupted_us.map(|real_us| clock.to_time_s(real_us));
        let answer_sender = broadcast::Sender::new(64);
        let cluster = Self {
            nodes,
            scenario,
            settings,
            catalog,
            emulator,
            clock,
            answer_sender,
            log,
            inspect_replaced_data: options.inspect_replaced_data.clone(),
            interrupted_s,
            ready_s,
            directory,
        };
        if options.host.is_none() {
            cluster.sleep_until(0.0).await;
            cluster.write_endpoints()?;
        }
        Ok(Arc::new(cluster))
    }

    /// Stops every node with SIGTERM.
    pub async fn stop(&self) -> Result<()> {
        self.directory.remove_endpoints();
        future::try_join_all(self.nodes.iter().map(ClusterNode::stop)).await.map(drop)
    }

    pub fn get_scenario(&self) -> &Scenario {
        &self.scenario
    }

    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn get_emulator(&self) -> &Emulator {
        &self.emulator
    }

    pub fn get_clock(&self) -> ScenarioClock {
        self.clock
    }

    /// The operator's fleet directory is `fleet` inside it.
    pub fn get_state_directory(&self) -> &Path {
        &self.directory.path
    }

    /// Returns this host's nodes, by id.
    pub fn get_nodes(&self) -> &[ClusterNode] {
        &self.nodes
    }

    /// # Panics
    /// If the scenario has no node `name`.
    pub fn get_node(&self, name: &str) -> &ClusterNode {
        let node = self.nodes.iter().find(|node| node.get_name() == name);
        node.unwrap_or_else(|| panic!("the scenario has no node {name:?}"))
    }

    fn get_node_by_id(&self, id: NodeId) -> &ClusterNode {
        &self.nodes[self.nodes.partition_point(|node| node.get_id() < id)]
    }

    /// Returns a receiver of the visit index and the node's reply for each later query of the workload.
    pub fn subscribe_to_answers(&self) -> broadcast::Receiver<(u32, Arc<Answer>)> {
        self.answer_sender.subscribe()
    }

    /// Returns the scenario seconds since the start.
    pub fn get_time_s(&self) -> f64 {
        self.to_time_s(cairn_node::emulation::get_real_time_us())
    }

    /// Converts real microseconds since the Unix epoch, as in event logs, to scenario seconds.
    pub fn to_time_s(&self, real_us: i64) -> f64 {
        self.clock.to_time_s(real_us)
    }

    /// Returns once the scenario is `time_s` seconds old.
    pub async fn sleep_until(&self, time_s: f64) {
        let duration = self.clock.get_duration_until(self.clock.start_at.saturating_add((time_s * 1e3).ceil() as i64));
        if !duration.is_zero() {
            tokio::time::sleep(duration).await;
        }
    }

    /// Replaces `endpoints.json` atomically. It holds tokens, so its mode is 0600.
    pub fn write_endpoints(&self) -> Result<()> {
        let _guard = self.directory.endpoints_lock.lock();
        let endpoints = self.nodes.iter().map(|node| {
            (
                node.get_name(),
                Endpoint { url: node.get_url().into(), token: node.get_token().into(), pid: node.get_pid() },
            )
        });
        let file = tempfile::NamedTempFile::new_in(&self.directory.path)?;
        std::fs::write(&file, serde_json::to_vec_pretty(&endpoints.collect::<BTreeMap<_, _>>())?)?;
        file.persist(self.directory.path.join(ENDPOINTS_FILE))?;
        Ok(())
    }
}
