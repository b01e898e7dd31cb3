//! `cairn fleet`: the operator's changes to the manifest.

mod enrolment;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cairn_model::geometry::DuplicateNames;
use cairn_model::grid::Resolution;
use cairn_model::observation::ObservationId;
use cairn_node::config::Scope;
use cairn_node::fleet::pages::split_by_size;
use cairn_node::fleet::{FleetSettings, initialize_data_directory};
use cairn_operator::Operator;
use cairn_operator::areas::read_areas;
use cairn_operator::kinds::read_value_model;
use cairn_operator::options::parse_within;
use jiff::Timestamp;

use self::enrolment::{AddArguments, add_nodes, check_addresses};
use crate::connection::Connection;
use crate::output::print_line;

/// With one more record of the largest size, a hexadecimal request stays below the API's limit of 20 MiB.
const PUBLISH_BATCH_BYTES: usize = 4 << 20;

#[derive(clap::Args)]
pub struct FleetDirectory {
    /// The operator's directory, with the fleet's signing key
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
    /// Create the operator's key and an empty fleet
    Init {
        #[command(flatten)]
        files: SettingsFiles,
        /// H3 resolution of the value model, fixed for the life of the fleet
        #[arg(long, default_value_t = 10, value_parser = parse_within(0..=15_u8))]
        cell_resolution: u8,
        /// One contact cycle: an orbital period
        #[arg(long, default_value_t = 6000, value_parser = parse_within(1..=4_000_000_i64))]
        cycle_s: i64,
    },
    #[command(flatten)]
    Change(Change),
    /// Hand the current manifest and plan to a running station, which spreads them over the links
    Publish(Connection),
    /// On a node: prepare the data directory on a new or replaced disk
    InitDisk { bundle_directory: PathBuf },
}

#[derive(clap::Subcommand)]
enum Change {
    /// Enrol nodes, and write a bundle for each
    Add(AddArguments),
    /// End a lost node's links for good; its history is kept
    Revoke {
        name: String,
        /// RFC 3339 time from which its observations leave all rankings
        #[arg(long)]
        cutoff: Timestamp,
    },
    /// Issue a new key and certificate for a node
    ReplaceKey { name: String },
    /// Change the IP:PORT at which peers dial a node
    SetAddress { name: String, address: SocketAddr },
    /// Remove bad observations from all rankings; nothing is deleted
    Retract {
        /// Observation ids
        #[arg(required_unless_present = "source", conflicts_with = "source")]
        ids: Vec<ObservationId>,
        /// Retract what this node captured from --since to --until
        #[arg(long, requires_all = ["since", "until"])]
        source: Option<String>,
        /// RFC 3339 time, inclusive
        #[arg(long, requires = "source")]
        since: Option<Timestamp>,
        /// RFC 3339 time, exclusive
        #[arg(long, requires = "source")]
        until: Option<Timestamp>,
    },
    /// Add or change kinds, or replace the areas
    Update(SettingsFiles),
}

#[derive(clap::Args)]
struct SettingsFiles {
    /// TOML file of [kinds.NAME] tables with weight and half_life_s
    #[arg(long, value_name = "FILE")]
    kinds: Option<PathBuf>,
    /// GeoJSON file of named polygons
    #[arg(long, value_name = "FILE")]
    areas: Option<PathBuf>,
}

pub fn run_command(Arguments { directory: FleetDirectory { path }, command }: Arguments) -> Result<()> {
    match command {
        Command::Init { files, cell_resolution, cycle_s } => {
            let model = read_value_model(files.kinds.as_deref(), Resolution::try_from(cell_resolution)?)?;
            let areas = files.read_areas(model.resolution)?.unwrap_or_default();
            let summary = format!("{} kinds and {} areas", model.kinds.len(), areas.len());
            let created_at = Timestamp::now().as_millisecond();
            Operator::create(&path, FleetSettings { created_at, cycle_ms: cycle_s * 1000, model, areas })?;
            print_line(format!(
                "Created a fleet with {summary} in {}. Back it up, and keep it secret.",
                path.display()
            ))?;
        }
        Command::Change(change) => {
            let mut operator = Operator::open(&path)?;
            apply_change(&mut operator, change)?;
            print_line(format!(
                "Signed manifest {}. `cairn fleet publish` sends it to running nodes.",
                operator.get_manifest_number()
            ))?;
        }
        Command::Publish(connection) => publish_records(&Operator::open(&path)?, &connection)?,
        Command::InitDisk { bundle_directory } => {
            initialize_data_directory(&bundle_directory)?;
            print_line(format!("The data directory of {} is ready.", bundle_directory.display()))?;
        }
    }
    Ok(())
}

impl SettingsFiles {
    fn read_areas(&self, resolution: Resolution) -> Result<Option<Vec<cairn_model::fleet::Area>>> {
        self.areas.as_ref().map(|path| read_areas(path, resolution, DuplicateNames::AppendId)).transpose()
    }
}

fn apply_change(operator: &mut Operator, change: Change) -> Result<()> {
    match change {
        Change::Add(arguments) => add_nodes(operator, arguments),
        Change::Revoke { name, cutoff } => operator.revoke_node(&name, cutoff.as_millisecond()),
        Change::ReplaceKey { name } => {
            operator.replace_key(&name)?;
            let directory = operator.get_bundle_directory(&name);
            print_line(format!(
                "Install node.key, node.crt and manifest.records from {} on the node, and restart it.",
                directory.display()
            ))
        }
        Change::SetAddress { name, address } => {
            check_addresses(operator, [(name.as_str(), address)])?;
            operator.set_address(&name, address)
        }
        Change::Retract { source: Some(source), since: Some(since), until: Some(until), .. } => {
            operator.retract_period(&source, since.as_millisecond()..until.as_millisecond())
        }
        Change::Retract { ids, .. } => operator.retract_ids(&Vec::from_iter(ids.iter().map(|id| id.0))),
        Change::Update(files) => {
            ensure!(files.kinds.is_some() || files.areas.is_some(), "nothing to update: pass --kinds or --areas");
            let mut model = operator.get_fleet()?.model;
            if let Some(path) = &files.kinds {
                model = read_value_model(Some(path), model.resolution)?;
            }
            operator.update_settings(&model.kinds, files.read_areas(model.resolution)?.as_deref())
        }
    }
}

pub fn publish_records(operator: &Operator, connection: &Connection) -> Result<()> {
    connection.run_requests(Scope::Admin, async |client| {
        let status = client.get_status().await?;
        ensure!(
            status.role != cairn_client::Role::Robot,
            "node {:?} is a robot, which relays no plans; publish at a station",
            status.node
        );
        for batch in split_by_size(&operator.list_records(), PUBLISH_BATCH_BYTES, |record| record.as_bytes().len()) {
            client.publish_records(batch.iter().map(|record| record.as_bytes())).await?;
        }
        print_line(format!(
            "Published manifest {} and plan {} at {:?}.",
            operator.get_manifest_number(),
            operator.get_plan_number(),
            status.node
        ))
    })
}
