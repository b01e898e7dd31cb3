//! `cairn fleet`: the operator's changes to the manifest.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cairn_core::fleet::{NodeId, Role};
use cairn_core::geometry::DuplicateNames;
use cairn_core::grid::Resolution;
use cairn_core::observation::ObservationId;
use cairn_node::config::{Config, DEFAULT_API_ADDRESS, Scope};
use cairn_node::fleet::{Enrolment, FleetSettings, Operator, initialize_data_directory, split_by_size};
use cairn_testbed::generate::read_value_model;
use cairn_testbed::options::parse_within;
use cairn_testbed::scenario::{NodeRow, ROLES, read_areas, read_nodes};
use cairn_testbed::table::{Field, read_table};
use jiff::Timestamp;

use crate::connection::Connection;

/// With one more record of the largest size, a request stays below the API's limit of 8 MiB.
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

#[derive(clap::Args)]
struct AddArguments {
    /// The node's name, which never changes
    #[arg(required_unless_present = "from", requires_all = ["role", "storage_gb"])]
    name: Option<String>,
    /// robot, satellite or station
    #[arg(long, value_parser = parse_role)]
    role: Option<Role>,
    /// Quota for payloads, partial transfers and the index together
    #[arg(long, value_parser = parse_within(0.001..=1e9))]
    storage_gb: Option<f64>,
    /// The UDP IP:PORT at which peers dial it. One end of every contact needs one
    #[arg(long)]
    address: Option<SocketAddr>,
    /// The loopback IP:PORT of its HTTP API
    #[arg(long, default_value_t = DEFAULT_API_ADDRESS)]
    api_listen: SocketAddr,
    /// CSV file with the columns node,role,storage_bytes and optionally address,api_listen
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "role", "storage_gb", "address", "api_listen"])]
    from: Option<PathBuf>,
}

pub fn run_command(Arguments { directory: FleetDirectory { path }, command }: Arguments) -> Result<()> {
    match command {
        Command::Init { files, cell_resolution, cycle_s } => {
            let model = read_value_model(files.kinds.as_deref(), Resolution::try_from(cell_resolution)?)?;
            let areas = files.read_areas(model.resolution)?.unwrap_or_default();
            let summary = format!("{} kinds and {} areas", model.kinds.len(), areas.len());
            let created_at = Timestamp::now().as_millisecond();
            Operator::create(&path, FleetSettings { created_at, cycle_ms: cycle_s * 1000, model, areas })?;
            println!("Created a fleet with {summary} in {}. Back it up, and keep it secret.", path.display());
        }
        Command::Change(change) => {
            let mut operator = Operator::open(&path)?;
            apply_change(&mut operator, change)?;
            println!(
                "Signed manifest {}. `cairn fleet publish` sends it to running nodes.",
                operator.get_manifest_number()
            );
        }
        Command::Publish(connection) => publish_records(&Operator::open(&path)?, &connection)?,
        Command::InitDisk { bundle_directory } => {
            initialize_data_directory(&bundle_directory)?;
            println!("The data directory of {} is ready.", bundle_directory.display());
        }
    }
    Ok(())
}

impl SettingsFiles {
    fn read_areas(&self, resolution: Resolution) -> Result<Option<Vec<cairn_core::fleet::Area>>> {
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
            println!(
                "Install node.key, node.crt and manifest.records from {} on the node, and restart it.",
                directory.display()
            );
            Ok(())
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

fn add_nodes(operator: &mut Operator, arguments: AddArguments) -> Result<()> {
    let enrolments = match arguments {
        AddArguments { from: Some(path), .. } => read_enrolments(&path)?,
        AddArguments {
            name: Some(name), role: Some(role), storage_gb: Some(storage_gb), address, api_listen, ..
        } => {
            vec![build_enrolment(
                NodeRow { name, role, storage_bytes: (storage_gb * 1e9).round() as u64 },
                address,
                api_listen,
            )]
        }
        _ => unreachable!("clap requires --from, or a name with --role and --storage-gb"),
    };
    let addresses: Vec<_> =
        enrolments.iter().filter_map(|node| Some((node.config.name.as_str(), node.address?))).collect();
    let (node_count, unaddressed_count) = (enrolments.len(), enrolments.len() - addresses.len());
    check_addresses(operator, addresses)?;
    let directory = operator.get_bundle_directory(if node_count == 1 { &enrolments[0].config.name } else { "NAME" });
    operator.add_nodes(enrolments)?;
    println!("Wrote {node_count} bundle(s). `cairn node {}` starts one.", directory.display());
    if unaddressed_count > 0 {
        eprintln!("note: {unaddressed_count} node(s) have no address, and can link only to nodes that have one");
    }
    Ok(())
}

fn read_enrolments(path: &Path) -> Result<Vec<Enrolment>> {
    let nodes = read_nodes(path)?;
    let parse_address = |field: Field<'_>| field.text().parse().map_err(|_| field.reject("is not an IP:PORT address"));
    let addresses = read_table(path, ["node", "role", "address?", "api_listen?"], |[_, _, address, api_listen]| {
        Ok((
            address.parse_optional(parse_address)?,
            api_listen.parse_optional(parse_address)?.unwrap_or(DEFAULT_API_ADDRESS),
        ))
    })?;
    Ok(nodes
        .into_iter()
        .zip(addresses)
        .map(|(node, (address, api_listen))| build_enrolment(node, address, api_listen))
        .collect())
}

/// The node listens on every interface, because its published address may be that of a NAT or of a modem that is down.
fn build_enrolment(node: NodeRow, address: Option<SocketAddr>, api_listen: SocketAddr) -> Enrolment {
    let mut config = Config::new(node.name, node.storage_bytes);
    config.api.listen = api_listen;
    if let Some(address) = address {
        let listen_ip = match address.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        config.link.listen = SocketAddr::new(listen_ip, address.port());
    }
    Enrolment { role: node.role, address, config }
}

fn check_addresses<'a>(operator: &Operator, addresses: impl IntoIterator<Item = (&'a str, SocketAddr)>) -> Result<()> {
    let members = operator.get_fleet()?.nodes.into_iter().zip(0..).filter(|(member, _)| !member.is_revoked);
    let mut owners: HashMap<_, _> =
        members.filter_map(|(member, index)| Some((operator.get_address(NodeId(index))?, member.name))).collect();
    for (name, address) in addresses {
        ensure!(
            !address.ip().is_unspecified() && address.port() != 0,
            "address {address} of node {name:?} cannot be dialed"
        );
        if let Some(owner) = owners.insert(address, name.to_owned()).filter(|owner| owner != name) {
            bail!("address {address} of node {name:?} already belongs to {owner:?}");
        }
    }
    Ok(())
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
        println!(
            "Published manifest {} and plan {} at {:?}.",
            operator.get_manifest_number(),
            operator.get_plan_number(),
            status.node
        );
        Ok(())
    })
}

fn parse_role(text: &str) -> Result<Role> {
    Ok(ROLES
        .iter()
        .find(|(name, _)| name.eq_ignore_ascii_case(text))
        .context("expected robot, satellite or station")?
        .1)
}
