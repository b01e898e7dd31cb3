//! `cairn scenario`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::{SavingBound, Scenario};

use crate::output::{Output, format_bytes, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a scenario directory, over generated or real orbits and areas
    Generate {
        /// Any scenario in it is replaced
        output_directory: PathBuf,
        #[command(flatten)]
        options: Box<GenerateOptions>,
    },
    /// Compute the highest tail saved share that a scenario's contacts allow
    Bound {
        /// The scenario directory
        scenario: PathBuf,
        #[command(flatten)]
        output: Output,
    },
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Generate { output_directory, options } => write_scenario(&output_directory, &options),
        Command::Bound { scenario, output } => {
            output.print_result(&SavingBound::compute(&Scenario::load(&scenario)?), format_bound)
        }
    }
}

fn format_bound(bound: &SavingBound) -> String {
    if bound.saved_shares.is_empty() {
        return "No running robot captures an observation".to_owned();
    }
    let shares: Vec<_> = bound.saved_shares.iter().map(|(robot, share)| format!("{robot} {share:.4}")).collect();
    format!("The tail saved share is at most {:.4}: {}", bound.tail_saved_share, shares.join(", "))
}

fn write_scenario(output_directory: &Path, options: &GenerateOptions) -> Result<()> {
    let scenario = generate_scenario(options)?;
    scenario.write(output_directory)?;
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
