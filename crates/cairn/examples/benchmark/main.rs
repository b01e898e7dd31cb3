//! Benchmarks of real `cairn node` processes with large stores. docs/benchmarks.md lists the commands and results.

mod answers;
mod archive;
mod commands;
mod corruption;
mod history;
mod prefill;
mod puts;
mod queries;
mod rebuild;
mod restarts;
mod stations;
mod support;
mod valley;

use std::path::PathBuf;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The `cairn` program to measure
    #[arg(long, global = true, default_value = "target/release/cairn")]
    executable: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the full fleet, and fill the stores of station-0, satellite-0 and robot-0
    Prefill(prefill::Arguments),
    /// Memory, reconciliation, every endpoint and restart, on the result of `prefill --second-station`
    Stations(stations::Arguments),
    /// Start time, memory and control bytes of a station whose robots have restarted 50 times a day
    Restarts(restarts::Arguments),
    /// Memory, restart, ingest and queries of a station whose payloads are all in packs
    Archive(archive::Arguments),
    /// How soon a station whose index is lost or damaged saves new data, and is whole again
    Rebuild(rebuild::Arguments),
    /// The repair of a station whose every payload is corrupt
    Corruption(corruption::Arguments),
    /// The time and bytes until a robot has a valley's history, and its queries there
    History(history::Arguments),
    /// Synced puts on a robot, against raw synced writes and dtn7
    Puts(puts::Arguments),
    /// Queries on a robot during a pass
    Queries(queries::Arguments),
    /// Queries, listings, searches and exports on a node that holds the long history of one valley
    Valley(valley::Arguments),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments { command, executable } = Arguments::parse();
    match command {
        Command::Prefill(arguments) => prefill::prefill_fleet(&arguments),
        Command::Stations(arguments) => stations::measure_stations(&arguments, &executable).await,
        Command::Restarts(arguments) => restarts::measure_restarts(&arguments, &executable).await,
        Command::Archive(arguments) => archive::measure_archive(&arguments, &executable).await,
        Command::Rebuild(arguments) => rebuild::measure_rebuild(&arguments, &executable).await,
        Command::Corruption(arguments) => corruption::measure_repair(&arguments, &executable).await,
        Command::History(arguments) => history::measure_history(&arguments, &executable).await,
        Command::Puts(arguments) => puts::measure_puts(&arguments, &executable).await,
        Command::Queries(arguments) => queries::measure_queries(&arguments, &executable).await,
        Command::Valley(arguments) => valley::measure_valley(&arguments, &executable).await,
    }
}
