//! `cairn fleet add`.

use std::collections::HashMap;
use std::net::{Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use cairn_model::fleet::{NodeId, Role};
use cairn_node::address::LinkAddress;
use cairn_node::config::{Config, DEFAULT_API_ADDRESS};
use cairn_operator::nodes::{NodeRow, ROLES, read_nodes};
use cairn_operator::options::parse_within;
use cairn_operator::table::{Field, check_column_names, read_table};
use cairn_operator::{Enrolment, Operator};

use crate::output::print_line;

const ADDRESS_COLUMNS: [&str; 4] = ["node", "role", "address?", "api_listen?"];
const COLUMN_SYNONYMS: [(&str, &[&str]); 2] = [
    ("api_listen", &["api"]),
    ("address", &["address", "adress", "addr", "ip", "ipv4", "ipv6", "host", "hostname", "port", "endpoint"]),
];

#[derive(clap::Args)]
pub struct AddArguments {
    /// The node's name, which never changes
    #[arg(required_unless_present = "from", requires_all = ["role", "storage_gb"])]
    name: Option<String>,
    /// robot, satellite or station
    #[arg(long, value_parser = parse_role)]
    role: Option<Role>,
    /// Quota for payloads, partial transfers and the index together
    #[arg(long, value_parser = parse_within(0.001..=1e9))]
    storage_gb: Option<f64>,
    /// The UDP IP:PORT or HOST:PORT at which peers dial it. One end of every contact needs one
    #[arg(long)]
    address: Option<LinkAddress>,
    /// The loopback IP:PORT of its HTTP API
    #[arg(long, default_value_t = DEFAULT_API_ADDRESS)]
    api_listen: SocketAddr,
    /// CSV file with the columns node,role,storage_bytes and optionally address,api_listen,download_bytes_per_day
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "role", "storage_gb", "address", "api_listen"])]
    from: Option<PathBuf>,
}

pub fn add_nodes(operator: &mut Operator, arguments: AddArguments) -> Result<()> {
    let enrolments = match arguments {
        AddArguments { from: Some(path), .. } => read_enrolments(&path)?,
        AddArguments {
            name: Some(name), role: Some(role), storage_gb: Some(storage_gb), address, api_listen, ..
        } => {
            vec![build_enrolment(
                NodeRow { name, role, storage_bytes: (storage_gb * 1e9).round() as u64, download_bytes_per_day: None },
                address,
                api_listen,
            )]
        }
        _ => unreachable!("clap requires --from, or a name with --role and --storage-gb"),
    };
    let addresses: Vec<_> =
        enrolments.iter().filter_map(|node| Some((node.config.name.as_str(), node.address.as_ref()?))).collect();
    let (node_count, unaddressed_count) = (enrolments.len(), enrolments.len() - addresses.len());
    check_addresses(operator, addresses)?;
    let directory = operator.get_bundle_directory(if node_count == 1 { &enrolments[0].config.name } else { "NAME" });
    operator.add_nodes(enrolments)?;
    print_line(format!("Wrote {node_count} bundle(s). `cairn node {}` starts one.", directory.display()))?;
    if unaddressed_count > 0 {
        eprintln!(
            "note: {unaddressed_count} node(s) have no address, and link only to nodes that have one, or through discovery"
        );
    }
    Ok(())
}

fn read_enrolments(path: &Path) -> Result<Vec<Enrolment>> {
    let nodes = read_nodes(path)?;
    check_column_names(path, ADDRESS_COLUMNS, &COLUMN_SYNONYMS)?;
    let parse_address = |field: Field<'_>| field.text().parse().map_err(|_| field.reject("is not an IP:PORT address"));
    let addresses = read_table(path, ADDRESS_COLUMNS, |[name, _, address, api_listen]| {
        // A name is permanent, and the row may be meant as a comment.
        let reason =
            "starts with #, and a table has no comments; remove the row, or run `cairn fleet add` with that name";
        name.require(!name.text().starts_with('#'), reason)?;
        Ok((
            address.parse_optional(|field| field.text().parse().map_err(|error| field.reject(error)))?,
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
fn build_enrolment(node: NodeRow, address: Option<LinkAddress>, api_listen: SocketAddr) -> Enrolment {
    let mut config = Config::new(node.name, node.storage_bytes);
    config.download_bytes_per_day = node.download_bytes_per_day;
    config.api.listen = api_listen;
    match &address {
        Some(LinkAddress::Ip(address)) if address.ip().is_loopback() => config.link.listen = *address,
        Some(LinkAddress::Ip(SocketAddr::V6(address))) => {
            config.link.listen = (Ipv6Addr::UNSPECIFIED, address.port()).into()
        }
        Some(address) => config.link.listen.set_port(address.get_port()),
        None => {}
    }
    Enrolment { role: node.role, address, config }
}

pub fn check_addresses<'a>(
    operator: &Operator,
    addresses: impl IntoIterator<Item = (&'a str, &'a LinkAddress)>,
) -> Result<()> {
    let members = operator.get_fleet()?.nodes.into_iter().zip(0..).filter(|(member, _)| !member.is_revoked);
    let mut owners: HashMap<_, _> =
        members.filter_map(|(member, index)| Some((operator.get_address(NodeId(index))?, member.name))).collect();
    for (name, address) in addresses {
        if let Some(owner) = owners.insert(address.clone(), name.to_owned()).filter(|owner| owner != name) {
            bail!("address {address} of node {name:?} already belongs to {owner:?}");
        }
    }
    Ok(())
}

fn parse_role(text: &str) -> Result<Role> {
    Ok(ROLES
        .iter()
        .find(|(name, _)| name.eq_ignore_ascii_case(text))
        .context("expected robot, satellite or station")?
        .1)
}
