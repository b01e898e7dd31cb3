//! `cairn compare`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cairn_core::config::Policy;
use cairn_testbed::compare::{ComparedRun, Comparison, check_output_file, estimate_job_count, render_page};
use cairn_testbed::run::check_output_directory;
use cairn_testbed::scenario::Scenario;
use cairn_testbed::simulator::{SimulationOptions, simulate_with_progress};
use indicatif::MultiProgress;
use rayon::ThreadPoolBuilder;

use crate::output::{format_table, write_stdout};
use crate::simulate::{MAX_DEFAULT_THREAD_COUNT, create_progress_bar};

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    scenario: PathBuf,
    /// The HTML file to write
    #[arg(long, value_name = "FILE", default_value = "comparison.html")]
    output: PathBuf,
    /// The policies to simulate, separated by commas [default: all, or none with --run]
    #[arg(long = "policy", value_name = "POLICY", value_delimiter = ',')]
    policies: Vec<Policy>,
    /// Include an existing run of the scenario, from the simulator or a cluster; repeatable
    #[arg(long = "run", value_name = "DIR")]
    run_directories: Vec<PathBuf>,
    /// Also write each simulated run to DIR/POLICY
    #[arg(long, value_name = "DIR")]
    save_runs: Option<PathBuf>,
    /// The seed of every simulation
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Simulations to run at once [default: as many as cores and available memory allow]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let selects_all = arguments.policies.is_empty() && arguments.run_directories.is_empty();
    let policies: Vec<_> =
        Policy::ALL.into_iter().filter(|policy| selects_all || arguments.policies.contains(policy)).collect();
    check_output_file(&arguments.output)?;
    for directory in policies.iter().filter_map(|policy| arguments.get_run_directory(*policy)) {
        check_output_directory(&directory)?;
    }
    let scenario = &Scenario::load(&arguments.scenario)?;
    let loaded = arguments.run_directories.iter().map(|directory| ComparedRun::load(scenario, directory));
    let mut runs = loaded.collect::<Result<Vec<_>>>()?;
    runs.extend(simulate_policies(scenario, &arguments, &policies)?);

    let (comparison, path) = (Comparison { scenario, runs }, arguments.output.display());
    std::fs::write(&arguments.output, render_page(&comparison)?).with_context(|| format!("cannot write {path}"))?;
    let rows = comparison.runs.iter().map(|run| {
        let [recall, tail, saved] =
            ["entry_recall", "tail_recall", "saved_share"].map(|key| run.report.format_figure(key));
        [run.label.clone(), recall, tail, saved, comparison.describe_guards(run)]
    });
    let table = format_table(["POLICY", "ENTRY RECALL", "TAIL RECALL", "SAVED SHARE", "GUARDS"], rows);
    write_stdout(format!("{table}\nWrote {path}\n").as_bytes())?;
    let invalid: Vec<_> = comparison.runs.iter().filter(|run| !run.report.is_valid()).map(|run| &run.label).collect();
    ensure!(invalid.is_empty(), "these runs have violations: {invalid:?}");
    Ok(())
}

impl Arguments {
    fn get_run_directory(&self, policy: Policy) -> Option<PathBuf> {
        Some(self.save_runs.as_ref()?.join(policy.to_string()))
    }
}

/// Each simulation has its own thread pool: in a shared one, a waiting thread could start a whole other simulation.
fn simulate_policies(scenario: &Scenario, arguments: &Arguments, policies: &[Policy]) -> Result<Vec<ComparedRun>> {
    let core_count = std::thread::available_parallelism()?.get();
    let job_count = arguments.jobs.map_or_else(|| estimate_job_count(scenario).min(core_count), usize::from);
    let progress_bars = MultiProgress::new();
    let simulate_policy = |policy: Policy, thread_count: usize| -> Result<ComparedRun> {
        let progress = progress_bars.add(create_progress_bar(scenario, policy)?);
        let options = SimulationOptions { policy, seed: arguments.seed, ..SimulationOptions::default() };
        let simulation = (ThreadPoolBuilder::new().num_threads(thread_count).build()?)
            .install(|| simulate_with_progress(scenario, &options, &|done_s| progress.set_position(done_s as u64)))
            .with_context(|| format!("cannot simulate policy {policy}"))?;
        if let Some(directory) = arguments.get_run_directory(policy) {
            simulation.run.write(scenario, &simulation.report, &directory)?;
        }
        progress.finish_and_clear();
        Ok(ComparedRun { label: policy.to_string(), report: simulation.report })
    };
    let mut runs = Vec::new();
    for batch in policies.chunks(job_count) {
        let thread_count = (core_count / batch.len()).clamp(1, MAX_DEFAULT_THREAD_COUNT);
        std::thread::scope(|scope| -> Result<()> {
            let jobs: Vec<_> =
                batch.iter().map(|policy| scope.spawn(|| simulate_policy(*policy, thread_count))).collect();
            for job in jobs {
                runs.push(job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            }
            Ok(())
        })?;
    }
    Ok(runs)
}
