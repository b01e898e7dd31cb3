//! `cairn repair`: verifies and repairs the data directory of a stopped node.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cairn_node::fleet::Bundle;
use cairn_store::{RepairReport, StoreConfig, check_directory, repair_directory};

#[derive(clap::Args)]
pub struct Arguments {
    /// The bundle of a stopped node
    bundle_directory: PathBuf,
    /// Only report damage, and exit with status 1 if there is any
    #[arg(long)]
    check: bool,
    /// Rebuild the index from the records even if it passes every check
    #[arg(long, conflicts_with = "check")]
    rebuild_index: bool,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let Bundle { config, id, assembler, .. } = Bundle::load(&arguments.bundle_directory)?;
    let directory = &config.data_directory;
    // Even a check makes SQLite create files, which a node that runs as another user could not open.
    if let Ok(metadata) = directory.metadata() {
        let (owner_id, user_id) = (metadata.uid(), rustix::process::geteuid().as_raw());
        ensure!(
            owner_id == user_id,
            "data directory {directory:?} belongs to user id {owner_id}; run this as that user, not as {user_id}"
        );
    }
    let store_config = StoreConfig::new(directory, id, assembler.get_fleet(), config.storage_bytes);
    let report = if arguments.check {
        check_directory(&store_config)?
    } else {
        repair_directory(&store_config, arguments.rebuild_index)?
    };
    print_report(&report);
    let problem_count = report.problems.len();
    ensure!(!arguments.check || problem_count == 0, "found {problem_count} problem(s); run again without --check");
    Ok(())
}

fn print_report(report: &RepairReport) {
    for problem in &report.problems {
        println!("found: {problem}");
    }
    for loss in &report.lost {
        let name = loss.id_prefix.map_or_else(|| format!("alias {}", loss.alias), |prefix| format!("id {prefix:016x}"));
        println!("lost here: {name}");
    }
    for warning in report.damage.list_warnings() {
        println!("warning: {warning}");
    }
    println!("{} payload(s) are intact.", report.verified_count);
}
