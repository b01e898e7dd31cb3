//! `cairn repair`: verifies and repairs the data directory of a stopped node.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cairn_node::config::Config;
use cairn_node::fleet::Bundle;
use cairn_store::{IndexView, OwnerFleet, RepairReport, StoreConfig, check_directory, repair_directory};

#[derive(clap::Args)]
pub struct Arguments {
    /// The bundle of a stopped node
    bundle_directory: PathBuf,
    /// Only report damage, and exit with status 1 if there is any
    #[arg(long)]
    check: bool,
    /// With --check, do not read the packs of the station's archive
    #[arg(long, requires = "check")]
    skip_packs: bool,
    /// Rebuild the index from the records even if it passes every check
    #[arg(long, conflicts_with = "check")]
    rebuild_index: bool,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let Bundle { config, id, mut assembler, credentials, keyring, .. } = Bundle::load(&arguments.bundle_directory)?;
    let directory = &config.data_directory;
    // Even a check makes SQLite create files, which a node that runs as another user could not open.
    if let Ok(metadata) = directory.metadata() {
        let (owner_id, user_id) = (metadata.uid(), rustix::process::geteuid().as_raw());
        ensure!(
            owner_id == user_id,
            "data directory {directory:?} belongs to user id {owner_id}; run this as that user, not as {user_id}"
        );
    }
    // The stored manifest may have keys that the bundle's lacks. The repair itself deals with an unreadable index.
    if let Ok(Some(index)) = IndexView::open(directory) {
        assembler.restore_records(&mut index.read_entries().unwrap_or_default());
        assembler.take_changes();
    }
    let mut store_config = StoreConfig::new(directory, id, assembler.get_fleet(), config.storage_bytes);
    store_config.bundle_directory = Some(arguments.bundle_directory);
    store_config.owner_fleet = Some(OwnerFleet { hash: blake3::hash(&credentials.ca_certificate), signer: keyring });
    let report = if arguments.check {
        check_directory(&store_config)?
    } else {
        repair_directory(&store_config, arguments.rebuild_index)?
    };
    print_report(&report);
    let mut problem_count = report.problems.len();
    if config.archive.is_some() && !arguments.check {
        println!("The station verifies its packs after its next start.");
    } else if config.archive.is_some() && !arguments.skip_packs {
        problem_count += check_packs(&config, &store_config)?;
    }
    ensure!(!arguments.check || problem_count == 0, "found {problem_count} problem(s); run again without --check");
    Ok(())
}

/// Returns the number of problems.
#[cfg(feature = "archive")]
fn check_packs(config: &Config, store_config: &StoreConfig) -> Result<usize> {
    let report = cairn_archive::check_packs(&config.open_bucket()?, store_config)?;
    report.problems.iter().for_each(|problem| println!("found: {problem}"));
    println!("{} pack(s) are intact.", report.intact_count);
    Ok(report.problems.len())
}

#[cfg(not(feature = "archive"))]
fn check_packs(_: &Config, _: &StoreConfig) -> Result<usize> {
    anyhow::bail!("this executable was built without the Cargo feature `archive`; pass --skip-packs")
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
