//! Turns a scenario into a fleet directory with one bundle per node, as an operator would.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cairn_client::{Client, ClientOptions};
use cairn_model::fleet::{DEFAULT_MAX_UNHEARD_STATIONS, NodeId, Role};
use cairn_node::address::LinkAddress;
use cairn_node::config::{Config, Scope};
use cairn_node::emulation::EmulationConfig;
use cairn_node::fleet::{CONFIG_FILE, FleetSettings};
use cairn_operator::{Enrolment, Operator};
use rayon::prelude::*;
use tokio::net::TcpSocket;

use super::ClusterOptions;
use super::host_log::get_event_log_path;
use super::node::{CLOCK_FILE, NodeSetup};
use crate::emulator::Emulator;
use crate::scenario::Scenario;

/// Creates the fleet in `fleet_directory`, or updates the one that is there. Keys, tokens and data are kept.
/// Returns the directory of its bundles.
pub(super) fn provision_fleet(
    fleet_directory: &Path,
    scenario: &Scenario,
    options: &ClusterOptions,
) -> Result<PathBuf> {
    let mut operator = open_fleet(fleet_directory, scenario)?;
    let settings = options.to_run_settings()?;
    let to_contact = |row| settings.scale_contact(row).to_contact(scenario.settings.start_at);
    let published_contacts = options.published_contacts.as_ref().unwrap_or(&scenario.contacts);
    let plan: Vec<_> = published_contacts.iter().filter(|row| row.is_published).map(to_contact).collect();
    operator.set_plan_with_beams(&plan, settings.scale_beams(&scenario.beams))?;
    Ok(operator.get_bundle_directory(""))
}

/// Where one node looks for its peers.
#[derive(Clone, Default)]
struct Addressing {
    /// See [`EmulationConfig::peers`].
    peers: BTreeMap<String, SocketAddr>,
    /// Stands for a radio's broadcast: the nodes that ever come into range without a published contact.
    discovery_addresses: BTreeSet<SocketAddr>,
}

/// Returns each node's addressing. As an operator would enrol them, robots have no address, unless the plan pairs two.
fn list_addressing(scenario: &Scenario, options: &ClusterOptions, emulator: &Emulator) -> Vec<Addressing> {
    let iter_contacts = || scenario.contacts.iter().chain(options.published_contacts.iter().flatten());
    let is_robot = |node: NodeId| scenario.get_role(node) == Role::Robot;
    let paired_robots: BTreeSet<_> = iter_contacts()
        .filter(|contact| contact.is_published && is_robot(contact.node_a) && is_robot(contact.node_b))
        .flat_map(|contact| [contact.node_a, contact.node_b])
        .collect();
    let mut addressing = vec![Addressing::default(); scenario.nodes.len()];
    for contact in iter_contacts() {
        for node in [contact.node_a, contact.node_b] {
            let Addressing { peers, discovery_addresses } = &mut addressing[node.index()];
            for end in [contact.node_a, contact.node_b] {
                if !is_robot(end) || paired_robots.contains(&end) {
                    peers.insert(scenario.get_name(end).to_owned(), emulator.get_public_address(end));
                }
            }
            if !contact.is_published {
                discovery_addresses.insert(emulator.get_public_address(contact.get_peer(node)));
            }
        }
    }
    addressing
}

/// Points the bundles of this host's nodes at `emulator`, and gives each an API port.
pub(super) fn configure_nodes(
    bundles_directory: &Path,
    log_directory: &Path,
    scenario: &Scenario,
    options: &ClusterOptions,
    emulator: &Emulator,
) -> Result<Vec<NodeSetup>> {
    let settings = options.to_run_settings()?;
    let addressing = list_addressing(scenario, options, emulator);
    let local_nodes: Vec<_> =
        scenario.iter_nodes().zip(addressing).filter(|(node, _)| emulator.is_local(*node)).collect();
    let nodes = local_nodes.into_par_iter().map(|(node, Addressing { peers, discovery_addresses })| {
        let bundle_directory = bundles_directory.join(scenario.get_name(node));
        let api_reservation = TcpSocket::new_v4()?;
        api_reservation.set_reuseaddr(true)?;
        api_reservation.bind((Ipv4Addr::LOCALHOST, 0).into())?;

        let config_path = bundle_directory.join(CONFIG_FILE);
        let mut config =
            Config::new(scenario.get_name(node), settings.scale_value(scenario.nodes[node.index()].storage_bytes));
        config.api.tokens = Config::load(&config_path)?.api.tokens;
        config.api.listen = api_reservation.local_addr()?;
        config.link.listen = emulator.get_private_address(node);
        config.link.discovery.addresses = discovery_addresses.into_iter().map(LinkAddress::Ip).collect();
        config.policy = options.policy;
        if let Some(budget_bytes) = scenario.nodes[node.index()].download_bytes_per_day {
            config.download_bytes_per_day = Some(settings.scale_value(budget_bytes));
            config.download_day_starts_at = Some(jiff::Timestamp::from_millisecond(scenario.settings.start_at)?);
        }
        config.event_log = Some(get_event_log_path(log_directory, &config.name));
        config.is_event_log_synced = options.host.is_some();
        let (speed, payload_scale) = (options.speed, options.payload_scale);
        let clock_file = bundle_directory.join(CLOCK_FILE);
        config.emulation = Some(EmulationConfig { speed, payload_scale, clock_file, peers });
        (options.configure_node)(&mut config);
        config.save(&config_path)?;

        let url = format!("http://{}", config.api.listen);
        let token = config.api.find_token(Scope::Admin).unwrap_or_default().to_owned();
        // A retry would hide a failure from the history.
        let client = Client::with_options(&url, &token, ClientOptions { retry_count: 0, ..Default::default() })?;
        let data_directory = bundle_directory.join(config.data_directory);
        Ok(NodeSetup {
            id: node,
            name: config.name,
            bundle_directory,
            data_directory,
            url,
            token,
            client,
            _api_reservation: api_reservation,
        })
    });
    nodes.collect()
}

pub(super) fn open_fleet(directory: &Path, scenario: &Scenario) -> Result<Operator> {
    let expected = scenario.to_fleet();
    if !directory.exists() {
        // The rename makes creation atomic, so an interrupted start leaves nothing that a later one must repair.
        let staging = tempfile::tempdir_in(directory.parent().unwrap_or(directory))?;
        let fleet = expected.clone();
        let settings = FleetSettings {
            created_at: fleet.created_at,
            cycle_ms: fleet.cycle_ms,
            model: fleet.model,
            areas: fleet.areas.to_vec(),
        };
        let enrolments = scenario.nodes.iter().map(|node| Enrolment {
            role: node.role,
            address: None,
            config: Config::new(&node.name, node.storage_bytes),
        });
        let mut operator = Operator::create(staging.path(), settings)?;
        operator.add_nodes(enrolments.collect())?;
        if fleet.max_unheard_stations != DEFAULT_MAX_UNHEARD_STATIONS {
            operator.set_max_unheard_stations(fleet.max_unheard_stations)?;
        }
        drop(operator);
        std::fs::rename(staging.path(), directory)?;
        return Operator::open(directory);
    }
    let mut operator = Operator::open(directory)?;
    let actual = operator.get_fleet()?;
    for (field, is_equal) in [
        (
            "nodes.csv",
            actual
                .nodes
                .iter()
                .map(|node| (&node.name, node.role))
                .eq(scenario.nodes.iter().map(|node| (&node.name, node.role))),
        ),
        ("start", actual.created_at == expected.created_at),
        ("cycle_s", actual.cycle_ms == expected.cycle_ms),
        ("max_unheard_stations", actual.max_unheard_stations == expected.max_unheard_stations),
        ("cell_resolution", actual.model.resolution == expected.model.resolution),
    ] {
        ensure!(is_equal, "{field} differs from that of the scenario that created {}", directory.display());
    }
    operator.update_settings(&expected.model.kinds, Some(&expected.areas))?;
    Ok(operator)
}
