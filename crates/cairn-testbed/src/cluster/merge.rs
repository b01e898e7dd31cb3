//! Combines the logs of one or more hosts into a checked run.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use cairn_model::fleet::NodeId;
use cairn_node::event_log::{LoggedEvent, read_events};
use rayon::prelude::*;
use serde_json::json;

use super::host_log::{HostLogLine, HostRecord, NodeRecord, ShareIdentity, get_event_log_path, read_host_log};
use super::replay::build_history;
use super::{Catalog, ClusterOptions, ClusterOutcome};
use crate::emulator::{Fidelity, ScenarioClock, get_host_index};
use crate::run::{Answer, BEAM_PERIOD_S, Mismatch, PutStatus, Report, RunSettings};
use crate::scenario::{Fault, FaultKind, Scenario};

/// All that was logged by and about one node.
#[derive(Default)]
pub(super) struct NodeLog {
    pub events: Vec<LoggedEvent>,
    pub puts: BTreeMap<u32, PutStatus>,
    /// By visit.
    pub answers: BTreeMap<u32, Answer>,
    pub mismatches: Vec<Mismatch>,
    pub contents: Vec<u32>,
    /// The end of a period that is still open is infinite.
    pub downtime_s: Vec<Range<f64>>,
    pub exit_times_s: Vec<f64>,
}

impl NodeLog {
    fn end_downtime(&mut self, time_s: f64) {
        for period in self.downtime_s.iter_mut().rev().take_while(|period| period.end.is_infinite()) {
            period.end = time_s;
        }
    }
}

/// The logs of the hosts that were added so far.
pub(super) struct FleetLog {
    clock: ScenarioClock,
    /// By node index.
    nodes: Vec<NodeLog>,
    wire_bytes: Vec<(u32, NodeId, u64)>,
    beam_bytes: Vec<(NodeId, u32, u64)>,
    fidelity: Fidelity,
    request_failures: Vec<String>,
    client_lag_max_ms: f64,
    host_restart_count: usize,
    /// One for each node of a host that came back with a fresh copy of its directory.
    wipes: Vec<Fault>,
}

impl FleetLog {
    pub fn new(scenario: &Scenario, clock: ScenarioClock) -> Self {
        let nodes = scenario.nodes.iter().map(|_| NodeLog::default()).collect();
        let (wire_bytes, fidelity, request_failures, client_lag_max_ms, host_restart_count, wipes) = Default::default();
        Self {
            clock,
            nodes,
            wire_bytes,
            beam_bytes: Vec::new(),
            fidelity,
            request_failures,
            client_lag_max_ms,
            host_restart_count,
            wipes,
        }
    }

    /// Adds the logs in `directory`, which are those of the host of `nodes`.
    pub fn add_host(&mut self, scenario: &Scenario, nodes: &[NodeId], directory: &Path) -> Result<()> {
        let lines = read_host_log(directory)?;
        ensure!(
            matches!(lines.last(), Some(HostLogLine { record: HostRecord::Finished, .. })),
            "the host of {} has not finished; repeat its `cairn cluster run`",
            directory.display()
        );
        let event_logs = nodes.par_iter().map(|node| {
            let path = get_event_log_path(directory, scenario.get_name(*node));
            read_events(&path).with_context(|| format!("cannot read {}", path.display()))
        });
        for (node, events) in nodes.iter().zip(event_logs.collect::<Result<Vec<_>>>()?) {
            self.nodes[node.index()].events = events;
        }
        let (mut last_disk_id, mut last_line_s, mut last_fidelity) = (None, 0.0, Fidelity::default());
        for HostLogLine { real_us, record } in lines {
            let time_s = self.clock.to_time_s(real_us);
            match record {
                HostRecord::ShareStarted { disk_id, .. } => {
                    self.fidelity += std::mem::take(&mut last_fidelity);
                    self.host_restart_count += usize::from(last_disk_id.is_some());
                    let is_wiped = last_disk_id.replace(disk_id).is_some_and(|last| last != disk_id);
                    self.add_outage(nodes, last_line_s..time_s, is_wiped);
                }
                HostRecord::Heartbeat { wire_bytes, beam_bytes, fidelity } => {
                    self.beam_bytes.extend(beam_bytes);
                    self.wire_bytes.extend(wire_bytes);
                    last_fidelity = fidelity;
                }
                HostRecord::Node(node, record) => {
                    ensure!(nodes.contains(&node), "{} has a record of node index {}", directory.display(), node.0);
                    self.add_node_record(node, time_s, record);
                }
                HostRecord::Finished => {}
            }
            last_line_s = time_s.max(last_line_s);
        }
        self.fidelity += last_fidelity;
        Ok(())
    }

    /// The host of `nodes` failed at some time in `gap_s`, between two lines of its log. It counts as down from the
    /// last line of any of its logs.
    fn add_outage(&mut self, nodes: &[NodeId], gap_s: Range<f64>, is_wiped: bool) {
        let last_event_times_s = nodes.iter().filter_map(|node| {
            let events = &self.nodes[node.index()].events;
            let count = events.partition_point(|line| self.clock.to_time_s(line.real_us) < gap_s.end);
            Some(self.clock.to_time_s(events[..count].last()?.real_us))
        });
        // An erasure must follow the writes of the same millisecond.
        let start_s = (last_event_times_s.fold(gap_s.start, f64::max) + 0.001).min(gap_s.end);
        for &node in nodes {
            let log = &mut self.nodes[node.index()];
            log.downtime_s.push(start_s..f64::INFINITY);
            log.exit_times_s.extend([start_s, gap_s.end].into_iter().filter(|time_s| *time_s > 0.0));
            self.wipes.extend(is_wiped.then_some(Fault {
                start_s,
                end_s: Some(gap_s.end),
                node,
                kind: FaultKind::Wipe,
            }));
        }
    }

    fn add_node_record(&mut self, node: NodeId, time_s: f64, record: NodeRecord) {
        let log = &mut self.nodes[node.index()];
        match record {
            NodeRecord::Down => log.downtime_s.push(time_s..f64::INFINITY),
            NodeRecord::Up => log.end_downtime(time_s),
            NodeRecord::Exited => log.exit_times_s.push(time_s),
            NodeRecord::Put(observation, status) => drop(log.puts.insert(observation, status)),
            NodeRecord::Answer(answer) => drop(log.answers.insert(answer.visit, answer)),
            NodeRecord::Mismatch(mismatch) => log.mismatches.push(mismatch),
            NodeRecord::RequestFailure(message) => self.request_failures.push(message),
            NodeRecord::ClientLag(lag_ms) => self.client_lag_max_ms = self.client_lag_max_ms.max(lag_ms),
            NodeRecord::Contents(observations) => log.contents = observations,
        }
    }

    /// Gives a status to the puts that a host's outage left without one. A client sends one request at a time, so
    /// only the first of consecutive ones can have been sent.
    fn add_unlogged_puts(&mut self, scenario: &Scenario) {
        let mut is_previous_logged = vec![true; self.nodes.len()];
        for (observation, row) in (0..).zip(&scenario.observations) {
            let log = &mut self.nodes[row.robot.index()];
            let is_logged = log.puts.contains_key(&observation);
            let may_be_sent = std::mem::replace(&mut is_previous_logged[row.robot.index()], is_logged);
            if !is_logged && row.time_s <= scenario.settings.duration_s {
                let is_down = !may_be_sent && log.downtime_s.iter().any(|period| period.contains(&row.time_s));
                log.puts.insert(observation, if is_down { PutStatus::Down } else { PutStatus::Unknown });
            }
        }
    }

    pub fn evaluate_run(mut self, scenario: &Scenario, settings: RunSettings, catalog: &Catalog) -> ClusterOutcome {
        self.add_unlogged_puts(scenario);
        let Self { fidelity, request_failures, client_lag_max_ms, .. } = self;
        let mut history = build_history(scenario, settings, catalog, self.clock, &self.nodes);
        drop(self.nodes);
        for (contact, sender, wire_bytes) in self.wire_bytes {
            history.get_recorder(sender).record_wire_bytes(contact, sender, wire_bytes);
        }
        for (satellite, period, wire_bytes) in self.beam_bytes {
            history.get_recorder(satellite).record_beam_bytes(f64::from(period) * BEAM_PERIOD_S, wire_bytes as f64);
        }
        let run = history.finish(scenario);
        let mut report = Report::compute(scenario, &run);
        for (key, value) in [
            ("emulator", json!(fidelity)),
            ("emulator_violation", json!(fidelity.find_violation())),
            ("client_lag_max_ms", json!(client_lag_max_ms)),
            ("failed_request_count", json!(request_failures.len())),
            ("host_restart_count", json!(self.host_restart_count)),
        ] {
            report.figures.insert(key.into(), value);
        }
        ClusterOutcome {
            run,
            report,
            fidelity,
            request_failures,
            client_lag_max_ms,
            station_entries: Default::default(),
        }
    }
}

/// Evaluates a run from the output directories of all its hosts. Adds to `scenario` a `wipe` fault for each node of a host
/// that lost its disk.
pub fn merge_hosts(scenario: &mut Scenario, directories: &[PathBuf], is_traced: bool) -> Result<ClusterOutcome> {
    let identities = directories.iter().map(|directory| read_identity(directory)).collect::<Result<Vec<_>>>()?;
    let first = identities.first().context("no host output was given")?;
    let shared = &first.settings.shared;
    shared.check_scenario(scenario)?;
    for (identity, directory) in identities.iter().zip(directories) {
        let is_same_run = identity.settings.shared == *shared && identity.real_start_us == first.real_start_us;
        ensure!(is_same_run, "{} and {} are from different runs", directories[0].display(), directory.display());
    }
    let options = shared.apply_to(ClusterOptions { is_traced, ..ClusterOptions::new("") });
    let anchor = UNIX_EPOCH + Duration::from_micros(first.real_start_us as u64);
    let clock = ScenarioClock { start_at: scenario.settings.start_at, anchor, speed: options.speed };
    let mut log = FleetLog::new(scenario, clock);
    for (host_index, host) in shared.hosts.iter().enumerate() {
        let outputs =
            identities.iter().zip(directories).filter(|(identity, _)| identity.settings.host_index == host_index);
        let outputs: Vec<_> = outputs.map(|(_, directory)| directory).collect();
        let [directory] = outputs[..] else {
            bail!("expected one output of host {host_index} ({host}), but got {}", outputs.len());
        };
        let nodes = scenario.iter_nodes().filter(|node| get_host_index(*node, shared.hosts.len()) == host_index);
        log.add_host(scenario, &nodes.collect::<Vec<_>>(), directory)?;
    }
    scenario.faults.append(&mut log.wipes);
    let settings = options.to_run_settings()?;
    let catalog = Catalog::compute(scenario, &settings)?;
    Ok(log.evaluate_run(scenario, settings, &catalog))
}

fn read_identity(directory: &Path) -> Result<ShareIdentity> {
    match read_host_log(directory)?.into_iter().next() {
        Some(HostLogLine { record: HostRecord::ShareStarted { identity, .. }, .. }) => Ok(identity),
        _ => bail!("{} is not the output of `cairn cluster run --host-directory`", directory.display()),
    }
}
