//! `cairn node`: runs one robot, satellite or station.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `cairn fleet add` wrote for this node
    bundle_directory: PathBuf,
    /// Stop when standard input closes, so that the node ends with the process that started it
    #[arg(long)]
    exit_on_stdin_close: bool,
    /// Only check that this release can run the bundle. It changes nothing, so the previous release may be running
    #[arg(long)]
    check: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.check {
        return crate::node_check::check_bundle(&arguments.bundle_directory);
    }
    cairn_node::run_process(&arguments.bundle_directory, arguments.exit_on_stdin_close)
}
