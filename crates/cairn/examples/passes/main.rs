//! Benchmarks of passes between real `cairn node` processes, in real time. docs/benchmarks.md lists the commands and
//! results.

mod goodput;
mod link;
mod measurement;
mod start;

use std::path::PathBuf;

use cairn_testbed::cluster::ClusterOptions;
use clap::{Parser, Subcommand};

#[derive(Parser)]
struct Arguments {
    /// The program that the nodes run
    #[arg(long, global = true, default_value = "target/release/cairn")]
    binary: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Backlogged robots pass under one satellite, all from the same instant
    Goodput(Box<goodput::Arguments>),
    /// The time to the first payload, and control bytes, in a state directory that `benchmark prefill` has made
    Start(start::Arguments),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { binary, command } = Arguments::parse();
    match command {
        Command::Goodput(arguments) => goodput::measure_goodput(&arguments, ClusterOptions::new(binary)).await,
        Command::Start(arguments) => start::measure_starts(&arguments, ClusterOptions::new(binary)).await,
    }
}
