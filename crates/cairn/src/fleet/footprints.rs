//! `cairn fleet enable-footprints`: allows header format 2 once every node can read it.
//!
//! A node of the first release closes a link on such a header, so one footprint could stop its uploads.

use anyhow::{Result, bail};
use cairn_client::FleetNode;
use cairn_model::observation::EXTENDED_HEADER_FORMAT;
use cairn_node::config::Scope;
use cairn_operator::Operator;

use crate::connection::Connection;
use crate::output::{format_table, format_time, format_variant, print_line};

#[derive(clap::Args)]
pub struct FootprintArguments {
    /// Enable them although some nodes are not known to be upgraded
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn enable_footprints(operator: &mut Operator, arguments: FootprintArguments) -> Result<()> {
    let reports = arguments.connection.run_requests(Scope::Read, async |client| Ok(client.get_fleet().await?.nodes))?;
    // The directory's manifest may have nodes that the station's lacks.
    let members = operator.get_fleet()?.nodes.into_iter().filter(|member| !member.is_revoked);
    let rows: Vec<_> = members
        .filter_map(|member| {
            let status = describe_old_release(reports.iter().find(|report| report.name == member.name))?;
            Some([member.name, format_variant(member.role), status])
        })
        .collect();
    if !rows.is_empty() {
        let node_count = rows.len();
        print_line(format_table(["NODE", "ROLE", "RELEASE"], rows))?;
        if !arguments.force {
            bail!(
                "nothing was changed, because {node_count} nodes are not known to read header format \
                 {EXTENDED_HEADER_FORMAT}, and a node of the first release closes its link on one; upgrade or revoke \
                 them and wait for their next contact, or pass --force"
            );
        }
    }
    operator.enable_header_format(EXTENDED_HEADER_FORMAT)
}

/// Returns `None` if the node has reported that it reads the extended format.
fn describe_old_release(report: Option<&FleetNode>) -> Option<String> {
    match report.and_then(|report| report.health.as_ref()) {
        None => Some("unknown: no report has arrived".into()),
        Some(health) if health.header_format >= Some(EXTENDED_HEADER_FORMAT.into()) => None,
        Some(health) => Some(format!("the first, as of {}", format_time(health.reported_at))),
    }
}
