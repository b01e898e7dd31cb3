//! `cairn plan`: predicting, choosing, importing and publishing contact plans.

mod choice;
mod choose;
mod predict;
mod publish;
mod show;

use std::path::PathBuf;

use anyhow::Result;
use cairn_model::plan::Beam;
use cairn_operator::contacts::write_contacts;
use cairn_operator::plan::{ImportOptions, import_plan};
use jiff::Timestamp;

use self::choose::{ChooseArguments, choose_from_windows};
use self::predict::{PredictArguments, predict_plan};
use self::publish::{PublishArguments, publish_plan};
use self::show::{ShowArguments, show_plan};
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Choose contacts from orbits and ground sites
    Predict(PredictArguments),
    /// Choose contacts from visibility windows, such as a provider's list of bookable passes
    Choose(ChooseArguments),
    /// Convert an ION or HDTN contact plan
    Import {
        /// The plan to convert
        file: PathBuf,
        /// The contacts.csv to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        options: ImportOptions,
    },
    /// Sign a plan and hand it to a running station, which spreads it over the links
    Publish(PublishArguments),
    /// Show the plan of the operator's directory, or the one in force at a station
    Show(ShowArguments),
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Predict(arguments) => predict_plan(arguments),
        Command::Choose(arguments) => choose_from_windows(arguments),
        Command::Import { file, output, options } => {
            let plan = import_plan(&file, &options)?;
            write_contacts(&output, &plan.contacts, |node| &plan.node_names[node.index()])?;
            print_line(format!("Wrote {} contacts among {} nodes.", plan.contacts.len(), plan.node_names.len()))?;
            plan.notes.iter().for_each(|(note, count)| eprintln!("{note}: {count}"));
            plan.start.into_iter().try_for_each(print_start)
        }
        Command::Publish(arguments) => publish_plan(arguments),
        Command::Show(arguments) => show_plan(arguments),
    }
}

fn print_start(start: Timestamp) -> Result<()> {
    print_line(format!("Publish it with --start {start}"))
}

fn format_beam(beam: Beam) -> String {
    format!("{} bit/s, {}", beam.down_bps, if beam.is_multicast { "multicast" } else { "unicast" })
}
