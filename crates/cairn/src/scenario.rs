//! `cairn scenario`.

use std::path::PathBuf;

use anyhow::Result;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};

use crate::output::{format_bytes, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a scenario directory, over generated or real orbits and areas
    Generate {
        /// Any scenario in it is replaced
        output_directory: PathBuf,
        #[command(flatten)]
        options: Box<GenerateOptions>,
    },
}

pub fn run_command(Command::Generate { output_directory, options }: Command) -> Result<()> {
    let scenario = generate_scenario(&options)?;
    scenario.write(&output_directory)?;
    print_line(format!(
        "Wrote {}: {} nodes, {} contacts, {} areas, {} visits, {} observations ({})",
        output_directory.display(),
        scenario.nodes.len(),
        scenario.contacts.len(),
        scenario.areas.len(),
        scenario.visits.len(),
        scenario.observations.len(),
        format_bytes(scenario.observations.iter().map(|observation| u64::from(observation.size_bytes)).sum()),
    ))
}
