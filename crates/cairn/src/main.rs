//! The `cairn` command line. Each subcommand lives in its own module.

#[cfg(feature = "testbed")]
mod check;
#[cfg(feature = "testbed")]
mod cluster;
#[cfg(feature = "testbed")]
mod compare;
mod connection;
#[cfg(feature = "testbed")]
mod demo;
mod fleet;
mod node;
mod node_check;
mod output;
mod plan;
mod repair;
mod requests;
#[cfg(feature = "testbed")]
mod scenario;
#[cfg(feature = "testbed")]
mod search_faults;
mod signals;
#[cfg(feature = "testbed")]
mod simulate;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Shared memory of field observations for robots on scheduled satellite passes.
#[derive(Parser)]
#[command(name = "cairn", version)]
enum Command {
    /// Watch a small fleet of real processes for a minute
    #[cfg(feature = "testbed")]
    Demo(demo::Arguments),
    /// Run a scenario on real processes behind emulated links
    #[cfg(feature = "testbed")]
    Cluster(cluster::Arguments),
    /// Score a run directory and give a verdict per promise
    #[cfg(feature = "testbed")]
    Check(check::Arguments),
    /// Create a fleet, and enrol or revoke nodes
    Fleet(fleet::Arguments),
    /// Run one robot, satellite or station
    Node(node::Arguments),
    /// Verify and repair the data directory of a stopped node
    Repair(repair::Arguments),
    /// Choose, predict, import and publish contact plans
    #[command(subcommand)]
    Plan(plan::Command),
    /// Generate scenarios for the simulator and the test cluster, and compute their bounds
    #[command(subcommand)]
    #[cfg(feature = "testbed")]
    Scenario(scenario::Command),
    /// Run a scenario in virtual time and check the promises
    #[cfg(feature = "testbed")]
    Simulate(simulate::Arguments),
    /// Simulate small random fleets under random faults, and check promises, invariants and convergence
    #[cfg(feature = "testbed")]
    SearchFaults(search_faults::Arguments),
    /// Run the policies on a scenario and write an HTML report
    #[cfg(feature = "testbed")]
    Compare(compare::Arguments),
    /// Store an observation on a node and print its id
    Put(requests::put::Arguments),
    /// Show an observation, and optionally write its payload
    Get(requests::get::Arguments),
    /// List a node's observations of an area, most useful first
    Query(requests::query::Arguments),
    /// Print each change of the answer for an area or route
    Watch(requests::watch::Arguments),
    /// Tell the fleet which areas a robot plans to enter
    Intent(requests::intent::Arguments),
    /// Show a node's backlog, storage and passes
    Status(requests::status::Arguments),
    /// Show a station's figures for the robots' entries: their recall, and why some were poorly supplied
    Entries(requests::entries::EntryArguments),
    /// Show a station's figures for the robots' passes: planned and real bytes, and missed passes
    Passes(requests::entries::PassArguments),
    /// Show where an observation is known to be, and how a node scores it
    Explain(requests::explain::Arguments),
    /// Write a node's observations as CSV, GeoJSONSeq or GeoParquet, optionally with payloads
    Export(requests::export::Arguments),
    /// Send a station the observations in another station's packs, or in a recovered data directory
    Import(requests::import::Arguments),
    /// Verify a running station's packs, or declare an outage of them a loss
    Archive(requests::archive::Arguments),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        #[cfg(feature = "testbed")]
        Command::Demo(arguments) => demo::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Cluster(arguments) => cluster::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Check(arguments) => check::run_command(arguments),
        Command::Fleet(arguments) => fleet::run_command(arguments),
        Command::Node(arguments) => node::run_command(arguments),
        Command::Repair(arguments) => repair::run_command(arguments),
        Command::Plan(command) => plan::run_command(command),
        #[cfg(feature = "testbed")]
        Command::Scenario(command) => scenario::run_command(command),
        #[cfg(feature = "testbed")]
        Command::Simulate(arguments) => simulate::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::SearchFaults(arguments) => search_faults::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Compare(arguments) => compare::run_command(arguments),
        Command::Put(arguments) => requests::put::run_command(arguments),
        Command::Get(arguments) => requests::get::run_command(arguments),
        Command::Watch(arguments) => requests::watch::run_command(arguments),
        Command::Query(arguments) => requests::query::run_command(arguments),
        Command::Intent(arguments) => requests::intent::run_command(arguments),
        Command::Status(arguments) => requests::status::run_command(arguments),
        Command::Entries(arguments) => requests::entries::list_entries(arguments),
        Command::Passes(arguments) => requests::entries::list_passes(arguments),
        Command::Export(arguments) => requests::export::run_command(arguments),
        Command::Import(arguments) => requests::import::run_command(arguments),
        Command::Archive(arguments) => requests::archive::run_command(arguments),
        Command::Explain(arguments) => requests::explain::run_command(arguments),
    };
    if let Err(error) = result {
        eprintln!("error: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
