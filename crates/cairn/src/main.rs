//! The `cairn` command line. Each subcommand lives in its own module.

use clap::Parser;

/// Shared memory of field observations for robots on scheduled satellite passes.
#[derive(Parser)]
#[command(name = "cairn", version)]
struct Arguments {}

fn main() {
    Arguments::parse();
}
