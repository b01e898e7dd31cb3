//! Plays a whole scenario on a cluster, and judges the result.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::task::JoinSet;

use super::client::{ClientLog, run_client};
use super::replay::build_history;
use super::{Cluster, ClusterNode};
use crate::emulator::Fidelity;
use crate::run::{Report, Run};
use crate::workload::list_client_events;

const PROCESS_CHECK_PERIOD: Duration = Duration::from_millis(200);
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
        let inject_faults = async {
            tokio::select! {
                Err(error) = self.inject_faults() => return Err(error),
                () = self.sleep_until(self.scenario.settings.duration_s) => self.emulator.close_links(),
            }
            Ok(())
        };
        let (client_logs, ()) = tokio::select! {
            result = async { tokio::try_join!(self.run_clients(), inject_faults) } => result?,
            error = self.wait_for_unexpected_exit() => return Err(error),
        };
        self.nodes.iter().try_for_each(ClusterNode::check_process)?;
        self.stop().await?;
        let cluster = self.clone();
        tokio::task::spawn_blocking(move || cluster.judge_run(client_logs)).await?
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

    /// Returns the logs by node index.
    async fn run_clients(self: &Arc<Self>) -> Result<Vec<ClientLog>> {
        let mut tasks = JoinSet::new();
        for (node, mut events) in self.scenario.iter_nodes().zip(list_client_events(&self.scenario)) {
            events.retain(|event| event.time_s <= self.scenario.settings.duration_s);
            let client = run_client(self.clone(), node, events);
            tasks.spawn(async move { (node, client.await) });
        }
        let mut logs = tasks.join_all().await;
        logs.sort_by_key(|(node, _)| *node);
        logs.into_iter().map(|(_, log)| log).collect()
    }

    fn judge_run(&self, client_logs: Vec<ClientLog>) -> Result<ClusterOutcome> {
        let run = build_history(self, &client_logs)?.finish(&self.scenario);
        let (mut report, fidelity) = (Report::compute(&self.scenario, &run), self.emulator.measure_fidelity()?);
        let client_lag_max_ms = client_logs.iter().map(|log| log.max_lag_ms).fold(0.0, f64::max);
        let request_failures: Vec<_> = client_logs.into_iter().flat_map(|log| log.failures).collect();
        let overflow_count: u64 = self.emulator.list_traffic().iter().map(|row| row.2.overflow_packet_count).sum();
        for (key, value) in [
            ("emulator", json!(fidelity)),
            ("emulator_violation", json!(fidelity.find_violation())),
            ("queue_overflow_packet_count", json!(overflow_count)),
            ("client_lag_max_ms", json!(client_lag_max_ms)),
            ("failed_request_count", json!(request_failures.len())),
        ] {
            report.figures.insert(key.into(), value);
        }
        Ok(ClusterOutcome { run, report, fidelity, request_failures, client_lag_max_ms })
    }
}
