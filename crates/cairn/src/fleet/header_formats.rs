//! `cairn fleet enable-footprints` and `enable-header-groups`: allow header format 2 or 3 once every node can read it.
//!
//! A node of release 0.1.0 closes a link on format 2, so one footprint could stop its uploads. A node of release 0.2.0
//! cannot verify format 3, so it would learn of a hazard only from a peer that has the payload.

use anyhow::{Result, bail};
use cairn_client::FleetNode;
use cairn_node::config::Scope;
use cairn_operator::Operator;

use crate::connection::Connection;
use crate::output::{format_table, format_time, format_variant, print_line};

#[derive(clap::Args)]
pub struct HeaderFormatArguments {
    /// Enable them although some nodes are not known to be upgraded
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn enable_header_format(
    operator: &mut Operator,
    header_format: u8,
    arguments: HeaderFormatArguments,
) -> Result<()> {
    let fleet = operator.get_fleet()?;
    if fleet.header_format >= header_format {
        return print_line(format!("The manifest already allows header format {header_format}."));
    }
    let reports = arguments.connection.run_requests(Scope::Read, async |client| Ok(client.get_fleet().await?.nodes))?;
    // The directory's manifest may have nodes that the station's lacks.
    let members = fleet.nodes.into_iter().filter(|member| !member.is_revoked);
    let rows: Vec<_> = members
        .filter_map(|member| {
            let status = describe_old_release(reports.iter().find(|report| report.name == member.name), header_format)?;
            Some([member.name, format_variant(member.role), status])
        })
        .collect();
    if !rows.is_empty() {
        let node_count = rows.len();
        print_line(format_table(["NODE", "ROLE", "RELEASE"], rows))?;
        if !arguments.force {
            bail!(
                "nothing was changed, because {node_count} nodes are not known to read header format \
                 {header_format}; upgrade or revoke them and wait for their next contact, or pass --force"
            );
        }
    }
    operator.enable_header_format(header_format)
}

/// Returns `None` if the node has reported that it reads `header_format`.
fn describe_old_release(report: Option<&FleetNode>, header_format: u8) -> Option<String> {
    match report.and_then(|report| report.health.as_ref()) {
        None => Some("unknown: no report has arrived".into()),
        Some(health) if health.header_format >= Some(header_format.into()) => None,
        Some(health) => Some(format!("an earlier one, as of {}", format_time(health.reported_at))),
    }
}
