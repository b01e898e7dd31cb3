//! `cairn check`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cairn_testbed::run::{Report, Run};
use cairn_testbed::scenario::Scenario;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    scenario: PathBuf,
    /// The output directory of `cairn simulate` or `cairn cluster run`
    run_directory: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let run = Run::load(&scenario, &arguments.run_directory)?;
    print_report(&Report::compute(&scenario, &run), &arguments.output)
}

/// Prints `report`, and fails if it has a violation.
pub fn print_report(report: &Report, output: &Output) -> Result<()> {
    output.print_result(&report.to_json(), |_| report.to_string().trim_end().to_owned())?;
    let rules: Vec<_> = report.verdicts.count_violations().into_keys().collect();
    ensure!(report.is_valid(), "the run has violations: {}", rules.join("; "));
    Ok(())
}
