//! `cairn cluster run`, `up`, `prepare` and `merge`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cairn_core::config::Policy;
use cairn_testbed::cluster::{
    Cluster, ClusterOptions, ClusterOutcome, ENDPOINTS_FILE, StateLocation, merge_hosts, prepare_hosts,
};
use cairn_testbed::run::check_output_directory;
use cairn_testbed::scenario::Scenario;
use indicatif::{HumanDuration, ProgressBar, ProgressStyle};

use crate::check::print_report;
use crate::output::{Output, format_bytes, write_stdout};
use crate::signals::run_until_signal;

const PAYLOAD_SCALE_HELP: &str = "Multiply payload sizes, link rates and quotas by this, at most 1";
const PROGRESS_PERIOD: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Play a scenario's workload and faults, write a run directory, and check the promises
    Run(RunArguments),
    /// Start a scenario's nodes and links without a workload, until SIGTERM or Ctrl-C
    Up(UpArguments),
    /// Divide a scenario's nodes among hosts, and write a directory with each host's keys
    Prepare(PrepareArguments),
    /// Combine the outputs of all hosts into a run directory, and check the promises
    Merge(MergeArguments),
}

#[derive(clap::Args)]
struct CommonArguments {
    /// The scenario directory
    scenario: PathBuf,
    /// One of utility, archive-only, epidemic, cgr, rapid and prefetch
    #[arg(long, default_value_t)]
    policy: Policy,
    /// Scenario seconds per real second; link rates are multiplied too
    #[arg(long, value_name = "K", default_value_t = 1.0)]
    speed: f64,
    /// Decides which packets the links lose
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl CommonArguments {
    fn to_options(&self, state_location: StateLocation) -> Result<ClusterOptions> {
        let Self { policy, speed, seed, .. } = *self;
        Ok(ClusterOptions { state_location, policy, speed, seed, ..ClusterOptions::new(std::env::current_exe()?) })
    }
}

#[derive(clap::Args)]
struct RunArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The run directory to write, or with --host-directory the directory of this host's logs
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    #[arg(long, value_name = "F", default_value_t = 1.0, help = PAYLOAD_SCALE_HELP)]
    payload_scale: f64,
    /// Also write transfers.csv
    #[arg(long)]
    trace: bool,
    /// Keep node data in a new subdirectory of this one during the run
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    state_directory: PathBuf,
    /// Leave node data and logs in place after the run
    #[arg(long)]
    keep_state: bool,
    /// Run or resume only the share in this directory, which `cluster prepare` wrote
    #[arg(long, value_name = "DIR", requires = "start_at")]
    #[arg(conflicts_with_all = ["policy", "speed", "seed", "payload_scale", "trace", "state_directory", "keep_state"])]
    host_directory: Option<PathBuf>,
    /// When the scenario starts, in RFC 3339; the same on every host
    #[arg(long, value_name = "TIME", requires = "host_directory")]
    start_at: Option<jiff::Timestamp>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct PrepareArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The UDP address of each host, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// Receives host-0, host-1 and so on
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    #[arg(long, value_name = "F", default_value_t = 1.0, help = PAYLOAD_SCALE_HELP)]
    payload_scale: f64,
}

#[derive(clap::Args)]
struct MergeArguments {
    /// The scenario directory
    scenario: PathBuf,
    /// The output directory of each host
    #[arg(required = true)]
    host_outputs: Vec<PathBuf>,
    /// The run directory to write
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// Also write transfers.csv
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct UpArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// Holds keys, node data, logs and endpoints.json; its data is reused
    #[arg(long, value_name = "DIR")]
    state_directory: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Run(RunArguments {
            common,
            output_directory,
            host_directory: Some(directory),
            start_at: Some(start_at),
            ..
        }) => {
            let options =
                ClusterOptions::new(std::env::current_exe()?).for_host(&directory, start_at, &output_directory)?;
            if options.speed > 1.0 && find_device(&directory) == find_device(&output_directory) {
                eprintln!(
                    "warning: --output is on the disk of --host-directory, where syncing the logs delays the nodes"
                );
            }
            run_share(Scenario::load(&common.scenario)?, options)
        }
        Command::Run(arguments) => run_scenario(arguments),
        Command::Prepare(arguments) => write_host_directories(arguments),
        Command::Merge(arguments) => merge_outputs(arguments),
        Command::Up(arguments) => serve_cluster(arguments),
    }
}

#[tokio::main]
async fn run_scenario(arguments: RunArguments) -> Result<()> {
    let scenario = Scenario::load(&arguments.common.scenario)?;
    check_output_directory(&arguments.output_directory)?;
    let state_location = StateLocation::New { parent: arguments.state_directory, is_kept: arguments.keep_state };
    let (payload_scale, is_traced) = (arguments.payload_scale, arguments.trace);
    let options = ClusterOptions { payload_scale, is_traced, ..arguments.common.to_options(state_location)? };
    let outcome = run_until_signal(async {
        eprintln!("Starting {} nodes.", scenario.nodes.len());
        let cluster = Cluster::start(scenario, options).await?;
        eprintln!("Node data and logs are in {}.", cluster.get_state_directory().display());
        let outcome = tokio::select! {
            outcome = cluster.run_scenario() => outcome?,
            never = show_progress(&cluster) => never,
        };
        outcome.run.write(cluster.get_scenario(), &outcome.report, &arguments.output_directory)?;
        let path = arguments.output_directory.join("entries.json");
        std::fs::write(&path, serde_json::to_vec(&outcome.station_entries)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(outcome)
    });
    print_outcome(&outcome.await?.context("interrupted; no run directory was written")?, &arguments.output)
}

fn write_host_directories(arguments: PrepareArguments) -> Result<()> {
    let PrepareArguments { common, hosts, output_directory, payload_scale } = arguments;
    let options = common.to_options(StateLocation::Persistent(output_directory.clone()))?;
    let options = ClusterOptions { payload_scale, ..options };
    prepare_hosts(&Scenario::load(&common.scenario)?, &options, &hosts, &output_directory)?;
    for (index, host) in hosts.iter().enumerate() {
        write_stdout(format!("Copy {}/host-{index} to {host}.\n", output_directory.display()).as_bytes())?;
    }
    Ok(())
}

/// Returns the file system of `path`, which need not exist yet.
fn find_device(path: &Path) -> Option<u64> {
    std::path::absolute(path).ok()?.ancestors().find_map(|ancestor| Some(ancestor.metadata().ok()?.dev()))
}

#[tokio::main]
async fn run_share(scenario: Scenario, options: ClusterOptions) -> Result<()> {
    let result = run_until_signal(async {
        let cluster = Cluster::start(scenario, options).await?;
        eprintln!(
            "Starting {} nodes, to run from scenario second {:.0}.",
            cluster.get_nodes().len(),
            cluster.get_time_s()
        );
        tokio::select! {
            result = cluster.run_share() => result,
            never = show_progress(&cluster) => never,
        }
    });
    result.await?.context("interrupted; the same command resumes this host's share")?;
    write_stdout(b"This host has finished. Pass its output directory to `cairn cluster merge`.\n")
}

fn merge_outputs(arguments: MergeArguments) -> Result<()> {
    let mut scenario = Scenario::load(&arguments.scenario)?;
    check_output_directory(&arguments.output_directory)?;
    let planned_fault_count = scenario.faults.len();
    let outcome = merge_hosts(&mut scenario, &arguments.host_outputs, arguments.trace)?;
    outcome.run.write(&scenario, &outcome.report, &arguments.output_directory)?;
    if let wipe_count @ 1.. = scenario.faults.len() - planned_fault_count {
        let directory = arguments.output_directory.join("scenario");
        scenario.write(&directory)?;
        eprintln!("Lost disks wiped {wipe_count} nodes. For `cairn check`, {} has those faults.", directory.display());
    }
    print_outcome(&outcome, &arguments.output)
}

fn print_outcome(outcome: &ClusterOutcome, output: &Output) -> Result<()> {
    eprint!("{}", outcome.format_diagnostics());
    print_report(&outcome.report, output)?;
    if let Some(violation) = outcome.fidelity.find_violation() {
        bail!("the run is invalid: {violation}");
    }
    Ok(())
}

/// Draws a bar on a terminal, and otherwise prints a line for each tenth of the scenario.
async fn show_progress(cluster: &Cluster) -> ! {
    let settings = &cluster.get_scenario().settings;
    let style = ProgressStyle::with_template("{wide_bar} {msg}").expect("the template is valid");
    let (bar, mut printed_tenths) = (ProgressBar::new(1000).with_style(style), 0);
    loop {
        let time_s = cluster.get_time_s().min(settings.duration_s);
        let wire_bytes = cluster.get_emulator().list_traffic().iter().map(|row| row.2.wire_bytes).sum();
        let remaining = cluster.get_clock().get_duration_until(settings.to_timestamp(settings.duration_s));
        let phase =
            if remaining.is_zero() { "verifying stores".into() } else { format!("{} left", HumanDuration(remaining)) };
        bar.set_position((1000.0 * time_s / settings.duration_s) as u64);
        bar.set_message(format!(
            "{time_s:.0}/{:.0} s, {} over links, {phase}",
            settings.duration_s,
            format_bytes(wire_bytes)
        ));
        if bar.is_hidden() && bar.position() / 100 > printed_tenths {
            printed_tenths = bar.position() / 100;
            eprintln!("{}", bar.message());
        }
        tokio::time::sleep(PROGRESS_PERIOD).await;
    }
}

#[tokio::main]
async fn serve_cluster(arguments: UpArguments) -> Result<()> {
    let scenario =
        Scenario { observations: Vec::new(), visits: Vec::new(), ..Scenario::load(&arguments.common.scenario)? };
    let options = arguments.common.to_options(StateLocation::Persistent(arguments.state_directory))?;
    let mut started_cluster = None;
    run_until_signal::<()>(async {
        let cluster = &*started_cluster.insert(Cluster::start(scenario, options).await?);
        let (node_count, path) = (cluster.get_nodes().len(), cluster.get_state_directory().join(ENDPOINTS_FILE));
        write_stdout(
            format!("{node_count} nodes are ready: see {}. Stop them with Ctrl-C.\n", path.display()).as_bytes(),
        )?;
        tokio::try_join!(cluster.inject_faults(), report_exits(cluster)).map(drop)
    })
    .await?;
    if let Some(cluster) = started_cluster {
        cluster.stop().await?;
    }
    Ok(())
}

/// The rest of the cluster keeps running, because users kill nodes to see what happens.
async fn report_exits(cluster: &Cluster) -> Result<()> {
    loop {
        eprintln!("warning: {}", cluster.wait_for_unexpected_exit().await);
        cluster.write_endpoints()?;
    }
}
