//! `cairn simulate`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cairn_core::config::{Policy, Tuning};
use cairn_testbed::run::check_output_directory;
use cairn_testbed::scenario::Scenario;
use cairn_testbed::simulator::{SimulationOptions, simulate_with_progress};
use indicatif::{ProgressBar, ProgressStyle};

use crate::check::print_report;
use crate::output::Output;

/// More threads cost CPU time and gain little: see journal/simulator-scheduling.md.
pub const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    scenario: PathBuf,
    /// The run directory to write
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// One of utility, archive-only, epidemic, cgr, rapid and prefetch
    #[arg(long, default_value_t)]
    policy: Policy,
    /// The same seed gives the same run, with any number of threads
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Multiply payload sizes, link rates and quotas by this, to compare with a cluster that does [default: 1]
    #[arg(long)]
    payload_scale: Option<f64>,
    /// Also write transfers.csv
    #[arg(long)]
    trace: bool,
    /// Set a planner parameter to a TOML value; repeatable. report.json lists all of them
    #[arg(long, value_name = "KEY=VALUE")]
    tune: Vec<String>,
    /// Give the nodes no named areas; intents and queries still carry their polygons
    #[arg(long)]
    no_areas: bool,
    /// Keep an intent at each entry until the next pass has ended, and add the accuracy of its progress to report.json
    #[arg(long)]
    wait_at_entries: bool,
    /// Repeat the captures for this many days before the start, as headers in the stations' archives [default: history_s of scenario.toml]
    #[arg(long, value_name = "DAYS")]
    history_days: Option<u16>,
    /// Add each role's real processing time to report.json
    #[arg(long)]
    timing: bool,
    /// Worker threads; 1 uses the least CPU time [default: one per core, at most 8]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    #[command(flatten)]
    format: Output,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let tuning: Tuning = toml::from_str(&arguments.tune.join("\n")).context("invalid --tune")?;
    if let Some(problem) = cairn_node::config::find_tuning_problem(&tuning) {
        anyhow::bail!("--tune {problem}");
    }
    let options = SimulationOptions {
        policy: arguments.policy,
        tuning,
        seed: arguments.seed,
        is_traced: arguments.trace,
        hides_areas: arguments.no_areas,
        is_timed: arguments.timing,
        waits_at_entries: arguments.wait_at_entries,
        payload_scale: arguments.payload_scale,
        defect: None,
    };
    check_output_directory(&arguments.output)?;
    let default_thread_count = std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREAD_COUNT);
    rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.threads.map_or(default_thread_count, usize::from))
        .build_global()?;
    let mut scenario = Scenario::load(&arguments.scenario)?;
    if let Some(day_count) = arguments.history_days {
        scenario.settings.history_s = f64::from(day_count) * 86_400.0;
    }

    let progress = create_progress_bar(&scenario, arguments.policy)?;
    let report_progress = |done_s| progress.set_position(done_s as u64);
    let simulation = simulate_with_progress(&scenario, &options, &report_progress)?;
    simulation.run.write(&scenario, &simulation.report, &arguments.output)?;
    progress.finish_and_clear();

    print_report(&simulation.report, &arguments.format)
}

/// Returns a progress bar that counts scenario seconds.
pub fn create_progress_bar(scenario: &Scenario, policy: Policy) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{prefix:12} {wide_bar} {pos}/{len} s, {elapsed} elapsed, {eta} left")?;
    Ok(ProgressBar::new(scenario.settings.duration_s as u64).with_style(style).with_prefix(policy.to_string()))
}
