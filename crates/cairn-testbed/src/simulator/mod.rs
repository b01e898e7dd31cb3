//! Runs a scenario on [`cairn_core::Node`]s in virtual time. `docs/simulator.md` describes the model and its limits.
//!
//! Summaries are charged without their footprints, which take about 8 bytes, and an intent has its area's cells without
//! the margin. A fault that changes the plan or manifest reaches a running node at once, without any link,
//! unless a `late_manifest` fault delays it.
//!
//! With `--wait-at-entries`, each robot keeps its intent until the pass after its entry, which tests `expected_gain`.
//! In `report.json`, `progress.confirmed_share` is then the share of the expected gains of at least 0.1 of which half
//! arrived. `progress.detected_share` is the share of the real gains of at least 0.1 that were expected. Both count
//! only passes that worked.
//!
//! `--history-days`, or `history_s` in the scenario, repeats its captures for that long before the start. Stations have
//! their headers but offer none of their payloads, satellites have those of the retention, and robots none. Every claim
//! is checked against them. `history.passed_share` in `report.json` is the share of entries that pass the default check
//! with a `max_age_s` of 3 hours.

pub mod catalog;
pub mod store;

mod connection;
mod defect;
mod group;
mod header_table;
mod history;
mod host;
mod queue;
mod record_pool;
mod retired;
mod scheduler;
mod signer;
mod summary;
mod transmitter;
mod workers;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use cairn_core::config::{BudgetConfig, NodeConfig, Policy, Tuning};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::plan::ContactPlan;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use self::catalog::Catalog;
use self::connection::{Connection, list_connections};
pub use self::defect::Defect;
use self::header_table::HeaderCatalog;
use self::history::PreloadedHistory;
use self::host::{Host, OperatorView, create_hosts};
use self::record_pool::RecordPool;
use self::signer::TagSigner;
use self::store::SimulatedStore;
pub use self::summary::{NodeSummary, Traffic};
use crate::run::{History, NodeRecorder, Report, Run, RunSettings, summarize_waits};
use crate::scenario::Scenario;

#[derive(Clone, Debug, Default)]
pub struct SimulationOptions {
    pub policy: Policy,
    pub tuning: Tuning,
    pub seed: u64,
    /// Keep every transfer, for `transfers.csv`.
    pub is_traced: bool,
    /// Give the nodes no named areas. Intents and queries still carry their regions.
    pub hides_areas: bool,
    /// Measure each node's real processing time, the only figure that differs between equal runs.
    pub is_timed: bool,
    /// At each entry, keep or declare the intent until the next pass has ended, and report how well its gain was predicted.
    pub waits_at_entries: bool,
    /// Shrink the scenario as a cluster with this payload scale does. `None` is 1.
    pub payload_scale: Option<f64>,
    pub defect: Option<Defect>,
}

pub struct Simulation {
    pub run: Run,
    pub report: Report,
    /// By node index.
    pub nodes: Vec<NodeSummary>,
}

/// Runs `scenario` on the current Rayon thread pool. The result does not depend on the pool's size.
///
/// A broken promise is part of the report. An error means that a node panicked, or broke the protocol or its contract
/// with the driver.
pub fn simulate_scenario(scenario: &Scenario, options: &SimulationOptions) -> Result<Simulation> {
    simulate_with_progress(scenario, options, &|_| {})
}

/// As [`simulate_scenario`], and calls `report_progress` with the scenario seconds done so far.
pub fn simulate_with_progress(
    scenario: &Scenario,
    options: &SimulationOptions,
    report_progress: &(dyn Fn(f64) + Sync),
) -> Result<Simulation> {
    let (policy, payload_scale) = (options.policy.to_string(), options.payload_scale.unwrap_or(1.0));
    let settings = RunSettings { policy, speed: 1.0, payload_scale, is_traced: options.is_traced };
    settings.check_payload_scale()?;
    scenario.check_enrolments()?;
    let scaled = options.payload_scale.map(|_| settings.scale_scenario(scenario));
    let mut history = History::new(scenario, settings);
    history.nodes.iter_mut().for_each(NodeRecorder::start_receipt_log);
    // Inside the pool, the scheduler's many short parallel sections need no handover from another thread.
    let nodes = rayon::scope(|_| -> Result<Vec<NodeSummary>> {
        let mut random = ChaCha8Rng::seed_from_u64(options.seed);
        let environment = Environment::new(scaled.as_ref().unwrap_or(scenario), options, &mut random)?;
        let mut hosts = create_hosts(&environment, &mut history.nodes, &mut random);
        scheduler::run_hosts(&mut hosts, &environment.connections, scenario.settings.duration_s, report_progress)?;
        Ok(hosts.into_par_iter().map(Host::into_summary).collect())
    })?;
    let run = history.finish(scenario);
    let mut report = Report::compute(scenario, &run);
    for (row, summary) in scenario.nodes.iter().zip(&nodes) {
        for (time_s, rule) in &summary.invariant_violations {
            report.verdicts.consistency.reject_if(true, rule, || format!("{} at time_s {time_s:.3}", row.name));
        }
    }
    report.figures.insert("simulation".to_owned(), summary::summarize_simulation(scenario, options, &nodes));
    if scenario.settings.history_s > 0.0 {
        report.figures.insert("history".to_owned(), history::summarize_checks(scenario, &run));
    }
    if options.waits_at_entries {
        let waits = nodes.iter().flat_map(|summary| &summary.waits);
        report.figures.insert("progress".to_owned(), summarize_waits(scenario, &run, waits));
    }
    Ok(Simulation { run, report, nodes })
}

/// What the hosts of one run share.
struct Environment<'a> {
    scenario: &'a Scenario,
    options: &'a SimulationOptions,
    fleet: Arc<Fleet>,
    plan: Arc<ContactPlan>,
    connections: Vec<Connection>,
    catalog: Catalog,
    header_catalog: HeaderCatalog,
    history: PreloadedHistory,
    record_pool: RecordPool,
    /// By observation: whether a station has ever synced any of it.
    is_at_station: Vec<AtomicBool>,
}

impl<'a> Environment<'a> {
    fn new(scenario: &'a Scenario, options: &'a SimulationOptions, random: &mut ChaCha8Rng) -> Result<Self> {
        let mut fleet = scenario.to_fleet();
        if options.hides_areas {
            fleet.areas = Default::default();
        }
        fleet.max_unheard_stations += usize::from(options.defect == Some(Defect::ExceedMaxUnheard));
        let header_catalog = HeaderCatalog::new(scenario.nodes.len(), scenario.settings.get_duration_ms());
        Ok(Self {
            scenario,
            options,
            catalog: Catalog::new(scenario.nodes.len(), scenario.observations.len(), fleet.model.resolution),
            history: PreloadedHistory::new(scenario, &header_catalog)?,
            header_catalog,
            record_pool: RecordPool::new(),
            is_at_station: scenario.observations.iter().map(|_| AtomicBool::new(false)).collect(),
            fleet: Arc::new(fleet),
            plan: Arc::new(scenario.to_published_plan()),
            connections: list_connections(scenario, random),
        })
    }

    fn create_store(&self, node: NodeId) -> SimulatedStore<'_> {
        SimulatedStore::new(&self.catalog, self.scenario.nodes[node.index()].storage_bytes)
    }

    fn create_config(&self, node: NodeId, view: &OperatorView, seed: [u8; 32], signer: Arc<TagSigner>) -> NodeConfig {
        let (mut tuning, payload_scale) = (self.options.tuning.clone(), self.options.payload_scale.unwrap_or(1.0));
        tuning.typical_size_bytes *= payload_scale;
        NodeConfig {
            download_budget: BudgetConfig {
                bytes_per_day: self.scenario.nodes[node.index()].download_bytes_per_day,
                day_starts_at: self.scenario.settings.start_at,
            },
            id: node,
            fleet: view.get_fleet().clone(),
            plan: view.get_plan().clone(),
            signer,
            policy: self.options.policy,
            tuning,
            storage_bytes: self.scenario.nodes[node.index()].storage_bytes,
            seed,
            speed: 1.0,
            payload_scale,
        }
    }
}
