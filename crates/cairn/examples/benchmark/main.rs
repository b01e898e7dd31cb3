//! Benchmarks of real `cairn node` processes with large stores. docs/benchmarks.md lists the commands and results.

mod prefill;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Create the full fleet, and fill the stores of station-0, the first satellite and robot-0
    Prefill(prefill::Arguments),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Prefill(arguments) => prefill::prefill_fleet(&arguments),
    }
}
