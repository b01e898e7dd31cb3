//! Seeded fault search: a small random fleet under random faults must keep every promise and invariant, and converge
//! once the faults have ended.

mod convergence;
mod faults;
mod fleet;

use std::ops::Range;

use anyhow::Result;
use cairn_core::config::Defect;
use parking_lot::Mutex;

pub use self::fleet::{Trial, generate_trial};
use crate::check::Promise;
use crate::simulator::{Simulation, SimulationOptions, simulate_scenario};

/// One broken rule of one seed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct Violation {
    pub seed: u64,
    pub rule: &'static str,
    pub example: String,
}

impl Trial {
    /// Fails if a node panics, or breaks the protocol or an invariant.
    pub fn run_simulation(&self, defect: Option<Defect>) -> Result<Simulation> {
        let options = SimulationOptions { seed: self.seed, is_traced: true, defect, ..Default::default() };
        simulate_scenario(&self.scenario, &options)
    }

    pub fn find_violations(&self, defect: Option<Defect>) -> Vec<Violation> {
        let to_violation = |(rule, example)| Violation { seed: self.seed, rule, example };
        let simulation = match self.run_simulation(defect) {
            Ok(simulation) => simulation,
            Err(error) => return vec![to_violation(("invariant broken", format!("{error:#}")))],
        };
        let verdicts = &simulation.report.verdicts;
        let promised = verdicts.promises.iter().filter(|(promise, _)| {
            // The deadline ignores volume, so it presumes that a satellite has space for what it must relay.
            **promise != Promise::TwoCycles || self.has_relay_capacity
        });
        let rules = promised.map(|(_, verdict)| verdict).chain([&verdicts.consistency]);
        (rules.flat_map(|verdict| &verdict.violations))
            .map(|(rule, violations)| (*rule, violations.examples[0].clone()))
            .chain(convergence::list_divergences(&self.scenario, &simulation))
            .map(to_violation)
            .collect()
    }
}

/// Runs the trial of each of `seeds`, calling `report_progress` after each, and returns the violations by seed.
pub fn search_faults(
    seeds: Range<u64>,
    thread_count: usize,
    report_progress: impl Fn() + Sync,
) -> Result<Vec<Violation>> {
    let (seeds, violations) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let run_trials = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let found = generate_trial(seed).find_violations(None);
            violations.lock().extend(found);
            report_progress();
        }
    };
    // A trial is too small to gain from threads of its own, so each worker has a pool of one.
    let pools = (0..thread_count).map(|_| rayon::ThreadPoolBuilder::new().num_threads(1).build());
    let pools = pools.collect::<Result<Vec<_>, _>>()?;
    std::thread::scope(|scope| {
        for pool in &pools {
            scope.spawn(|| pool.install(run_trials));
        }
    });
    let mut violations = violations.into_inner();
    violations.sort();
    Ok(violations)
}
