//! Plays a whole scenario on a cluster, and evaluates the result.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cairn_client::{EntryList, EntryParameters};
use cairn_model::fleet::{NodeId, Role};
use rayon::prelude::*;
use tokio::task::JoinSet;

use super::client::run_client;
use super::host_log::{HostRecord, NodeRecord};
use super::merge::FleetLog;
use super::{Cluster, ClusterNode};
use crate::emulator::Fidelity;
use crate::run::{Report, Run};
use crate::workload::list_client_events;

const PROCESS_CHECK_PERIOD: Duration = Duration::from_millis(200);
/// Bounds the link traffic that goes uncounted when a host fails.
const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);
const SHOWN_FAILURE_COUNT: usize = 5;

/// A finished run. Its `Display` form is the summary for the terminal.
pub struct ClusterOutcome {
    pub run: Run,
    pub report: Report,
    pub fidelity: Fidelity,
    /// Requests that failed although no fault had stopped their node.
    pub request_failures: Vec<String>,
    /// The most real time by which a request was sent after its scheduled time.
    pub client_lag_max_ms: f64,
    /// What each running station said of the entries when the scenario ended. Empty after a run on several hosts.
    pub station_entries: BTreeMap<String, EntryList>,
}

impl ClusterOutcome {
    /// Returns false if a promise is broken, the run is impossible, or the emulator exceeded its bounds.
    pub fn is_valid(&self) -> bool {
        self.report.is_valid() && self.fidelity.find_violation().is_none()
    }

    /// Returns lines on how well the host kept up with the scenario, and on failed requests.
    pub fn format_diagnostics(&self) -> String {
        let Fidelity { packet_count, unplanned_drop_count, mean_lag_ms, max_lag_ms, .. } = self.fidelity;
        let mut text = format!(
            "Emulator: {packet_count} packets, {unplanned_drop_count} unplanned drops, lag mean {mean_lag_ms:.1} ms, \
             max {max_lag_ms:.0} ms. Client lag: max {:.0} ms.\n",
            self.client_lag_max_ms,
        );
        for (number, failure) in (1..=SHOWN_FAILURE_COUNT).zip(&self.request_failures) {
            text += &format!("Failed request {number} of {}: {failure}\n", self.request_failures.len());
        }
        if let Some(violation) = self.fidelity.find_violation() {
            text += &format!("This host cannot keep up: {violation}. Lower --speed or --payload-scale.\n");
        }
        text
    }
}

impl fmt::Display for ClusterOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.format_diagnostics(), self.report)
    }
}

impl Cluster {
    /// Plays the workload and the faults until the scenario ends, stops the nodes, and verifies their stores.
    /// Fails at once if a node exits by itself.
    pub async fn run_scenario(self: &Arc<Self>) -> Result<ClusterOutcome> {
        let logged_wire_bytes = self.play_scenario().await?;
        let station_entries = self.fetch_station_entries().await;
        self.finish_share(logged_wire_bytes).await?;
        let cluster = self.clone();
        let outcome = tokio::task::spawn_blocking(move || cluster.evaluate_run()).await??;
        Ok(ClusterOutcome { station_entries, ..outcome })
    }

    /// As [`Self::run_scenario`] for this host's nodes, but only writes the logs from which the run is evaluated.
    pub async fn run_share(self: &Arc<Self>) -> Result<()> {
        self.finish_share(self.play_scenario().await?).await
    }

    /// Returns the totals of the last heartbeat.
    async fn play_scenario(self: &Arc<Self>) -> Result<Vec<u64>> {
        let inject_faults = async {
            // The clients already run, because each node counts as running from its own start.
            if self.log.is_synced {
                self.start_share().await?;
            }
            tokio::select! {
                Err(error) = self.inject_faults() => return Err(error),
                () = self.sleep_until(self.scenario.settings.duration_s) => self.emulator.close_links(),
            }
            Ok(())
        };
        let mut logged_wire_bytes = Vec::new();
        tokio::select! {
            result = async { tokio::try_join!(self.run_clients(), inject_faults) } => result?,
            error = self.wait_for_unexpected_exit() => return Err(error),
            Err(error) = self.log_heartbeats(&mut logged_wire_bytes), if self.log.is_synced => return Err(error),
        };
        Ok(logged_wire_bytes)
    }

    async fn fetch_station_entries(&self) -> BTreeMap<String, EntryList> {
        let parameters =
            EntryParameters { since: Some(jiff::Timestamp::UNIX_EPOCH), limit: Some(10_000), ..Default::default() };
        let is_station = |node: &NodeId| self.scenario.nodes[node.index()].role == Role::Station;
        let mut lists = BTreeMap::new();
        for node in self.scenario.iter_nodes().filter(is_station).map(|node| self.get_node_by_id(node)) {
            if node.is_running()
                && let Ok(list) = node.get_client().list_entries(&parameters).await
            {
                lists.insert(node.get_name().to_owned(), list);
            }
        }
        lists
    }

    async fn finish_share(self: &Arc<Self>, mut logged_wire_bytes: Vec<u64>) -> Result<()> {
        self.nodes.iter().try_for_each(ClusterNode::check_process)?;
        self.stop().await?;
        self.log_heartbeat(&mut logged_wire_bytes)?;
        let cluster = self.clone();
        tokio::task::spawn_blocking(move || cluster.log_contents()).await?
    }

    /// Returns the error of the next node whose process exits without the launcher's doing.
    pub async fn wait_for_unexpected_exit(&self) -> anyhow::Error {
        loop {
            match self.nodes.iter().try_for_each(ClusterNode::check_process) {
                Ok(()) => tokio::time::sleep(PROCESS_CHECK_PERIOD).await,
                Err(error) => return error,
            }
        }
    }

    async fn run_clients(self: &Arc<Self>) -> Result<()> {
        let mut tasks = JoinSet::new();
        for (node, mut events) in self.scenario.iter_nodes().zip(list_client_events(&self.scenario)) {
            if self.emulator.is_local(node) {
                events.retain(|event| {
                    (self.ready_s..=self.scenario.settings.duration_s).contains(&event.time_s.max(0.0))
                });
                tasks.spawn(run_client(self.clone(), node, events));
            }
        }
        tasks.join_all().await.into_iter().collect()
    }

    async fn log_heartbeats(&self, logged_wire_bytes: &mut Vec<u64>) -> Result<()> {
        loop {
            tokio::time::sleep(HEARTBEAT_PERIOD).await;
            self.log_heartbeat(logged_wire_bytes)?;
        }
    }

    /// `logged_wire_bytes` holds the totals of the last heartbeat, in the order of the emulator's traffic list.
    fn log_heartbeat(&self, logged_wire_bytes: &mut Vec<u64>) -> Result<()> {
        let rows = self.emulator.list_traffic();
        logged_wire_bytes.resize(rows.len(), 0);
        let increases = rows.into_iter().zip(logged_wire_bytes).map(|((contact, sender, traffic), logged_bytes)| {
            (contact as u32, sender, traffic.wire_bytes - std::mem::replace(logged_bytes, traffic.wire_bytes))
        });
        let wire_bytes = increases.filter(|increase| increase.2 > 0).collect();
        let beam_bytes = self.emulator.take_beam_usage();
        self.log.append(HostRecord::Heartbeat { wire_bytes, beam_bytes, fidelity: self.emulator.measure_fidelity()? });
        self.log.check_writes()
    }

    fn log_contents(&self) -> Result<()> {
        self.nodes.par_iter().try_for_each(|node| {
            let ids = node.list_intact_ids();
            let ids = ids.with_context(|| format!("cannot read the store of node {:?}", node.get_name()))?;
            let observations = ids.into_iter().filter_map(|id| self.catalog.find_by_id(id));
            node.log_record(NodeRecord::Contents(observations.collect()));
            anyhow::Ok(())
        })?;
        self.log.append(HostRecord::Finished);
        self.log.check_writes()
    }

    fn evaluate_run(&self) -> Result<ClusterOutcome> {
        let mut log = FleetLog::new(&self.scenario, self.clock);
        log.add_host(&self.scenario, &self.scenario.iter_nodes().collect::<Vec<_>>(), &self.log.directory)?;
        Ok(log.evaluate_run(&self.scenario, self.settings.clone(), &self.catalog))
    }
}
