//! `cairn fleet`: showing, changing and publishing the manifest.

mod changes;
mod enrolment;
mod retraction;
pub mod show;
pub mod station;
pub mod succession;
mod upgrades;

use std::path::PathBuf;

use anyhow::Result;
use cairn_model::fleet::Area;
use cairn_model::geometry::DuplicateNames;
use cairn_model::grid::Resolution;
use cairn_node::fleet::{FleetSettings, initialize_data_directory};
use cairn_operator::Operator;
use cairn_operator::areas::read_areas_named_by;
use cairn_operator::kinds::read_fleet_value_model;
use cairn_operator::options::parse_within;
use jiff::Timestamp;

use self::changes::{Change, sign_change};
use self::show::{ShowArguments, show_differences, show_manifest};
use self::succession::{FinishArguments, run_finish_command};
use self::upgrades::{UpgradeArguments, delegate_signing};
use crate::connection::Connection;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct FleetDirectory {
    /// The operator's directory, with the fleet's keys
    #[arg(
        long = "fleet",
        id = "fleet",
        global = true,
        env = "CAIRN_FLEET",
        default_value = "fleet",
        value_name = "DIRECTORY"
    )]
    pub path: PathBuf,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: FleetDirectory,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the root key and an empty fleet
    Init {
        #[command(flatten)]
        files: SettingsFiles,
        /// H3 resolution of the value model, fixed for the life of the fleet
        #[arg(long, default_value_t = 10, value_parser = parse_within(0..=15_u8))]
        cell_resolution: u8,
        /// One contact cycle: an orbital period
        #[arg(long, default_value_t = 6000, value_parser = parse_within(1..=4_000_000_i64))]
        cycle_s: i64,
        /// Succeed the fleet of this operator's directory, whose root key is lost or has leaked: take its manifest and plan, and
        /// give every node a new key
        #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["kinds", "areas", "cell_resolution", "cycle_s"])]
        previous: Option<PathBuf>,
    },
    /// Create a signing key for plans, retractions and areas, so that the root key can stay offline; replaces any earlier one
    Delegate(UpgradeArguments),
    #[command(flatten)]
    Change(Change),
    /// Show the manifest of the operator's directory, or the one in force at a station
    Show(ShowArguments),
    /// List what `fleet publish` would change at a station
    Diff(Connection),
    /// Hand the current manifest and plan to a running station, which spreads them over the links
    Publish {
        /// Do not send a plan that was signed with --offline
        #[arg(long)]
        manifest_only: bool,
        /// Let a new signing key discard the retractions, areas and plan in force that the directory lacks
        #[arg(long, conflicts_with = "manifest_only")]
        discard: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Bring the operator's directory up to date from a station, such as after restoring a backup
    Pull {
        /// Take only what the root key has signed, and nothing that a stolen signing key may have
        #[arg(long)]
        root_only: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Declare that the stations have all observations of the previous fleet, and publish that; until then, checks fail
    FinishImport(FinishArguments),
    /// On a node: prepare the data directory on a new or replaced disk
    InitDisk {
        /// The node's bundle, whose node.toml names the data directory
        bundle_directory: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct SettingsFiles {
    /// TOML file of [kinds.NAME] tables with weight and half_life_s
    #[arg(long, value_name = "FILE")]
    kinds: Option<PathBuf>,
    /// GeoJSON file of named polygons
    #[arg(long, value_name = "FILE")]
    areas: Option<PathBuf>,
    /// The property of --areas that names each area
    #[arg(long, value_name = "KEY", default_value = "name", requires = "areas")]
    name_property: String,
}

pub fn run_command(Arguments { directory: FleetDirectory { path }, command }: Arguments) -> Result<()> {
    match command {
        Command::Init { previous: Some(previous), .. } => {
            let fleet = Operator::create_successor(&path, &previous)?.get_fleet()?;
            print_line(format!(
                "Created a fleet with the {} nodes of {} in {}. Add each node's node.toml to its new bundle, and import the \
                 previous disks and archives with `cairn import`. Checks fail until that is finished.",
                fleet.nodes.len(),
                previous.display(),
                path.display()
            ))?;
        }
        Command::Init { files, cell_resolution, cycle_s, previous: None } => {
            let model = read_fleet_value_model(files.kinds.as_deref(), Resolution::try_from(cell_resolution)?)?;
            let areas = files.read_areas(model.resolution)?.unwrap_or_default();
            let summary = format!("{} kinds and {} areas", model.kinds.len(), areas.len());
            let created_at = Timestamp::now().as_millisecond();
            Operator::create(&path, FleetSettings { created_at, cycle_ms: cycle_s * 1000, model, areas })?;
            print_line(format!(
                "Created a fleet with {summary} in {}. Back it up, and keep it secret.",
                path.display()
            ))?;
        }
        Command::Change(change) => sign_change(&mut Operator::open(&path)?, change)?,
        Command::Delegate(arguments) => delegate_signing(&mut Operator::open(&path)?, &path, arguments)?,
        Command::Show(arguments) => show_manifest(&path, arguments)?,
        Command::Diff(connection) => show_differences(&Operator::open(&path)?, &connection)?,
        Command::Publish { manifest_only: true, connection, .. } => {
            station::publish_manifest(&mut Operator::open(&path)?, &connection)?;
        }
        Command::Publish { discard, connection, .. } => {
            station::publish_directory(&mut Operator::open(&path)?, &connection, discard)?;
        }
        Command::Pull { root_only, connection } => station::pull_directory(&path, &connection, root_only)?,
        Command::FinishImport(arguments) => run_finish_command(&mut Operator::open(&path)?, arguments)?,
        Command::InitDisk { bundle_directory } => {
            initialize_data_directory(&bundle_directory)?;
            print_line(format!("The data directory of {} is ready.", bundle_directory.display()))?;
        }
    }
    Ok(())
}

impl SettingsFiles {
    fn read_areas(&self, resolution: Resolution) -> Result<Option<Vec<Area>>> {
        self.areas
            .as_ref()
            .map(|path| read_areas_named_by(path, &self.name_property, resolution, DuplicateNames::AppendId))
            .transpose()
    }
}
