//! The changes that nodes of an earlier release cannot follow. Each waits until every node has reported that it can.
//!
//! A node of release 0.1.0 closes a link on header format 2, so one footprint could stop its uploads. A node of release 0.2.0
//! cannot verify format 3, so it would learn of a hazard only from a peer that has the payload. A node of release 0.4.0 verifies
//! no signing key: it goes on linking and saving, but takes and relays no plan, retraction or area that one has signed.

use std::path::Path;

use anyhow::{Result, bail};
use cairn_client::Health;
use cairn_node::config::Scope;
use cairn_operator::{Operator, ROOT_KEY_FILE, SIGNING_KEY_FILE};

use crate::connection::Connection;
use crate::output::{format_table, format_time, format_variant, print_line};

#[derive(clap::Args)]
pub struct UpgradeArguments {
    /// Go on although some nodes are not known to be upgraded
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn enable_header_format(operator: &mut Operator, header_format: u8, arguments: UpgradeArguments) -> Result<()> {
    if operator.get_fleet()?.header_format >= header_format {
        return print_line(format!("The manifest already allows header format {header_format}."));
    }
    let is_upgraded = |health: &Health| health.header_format >= Some(header_format.into());
    check_upgrades(operator, arguments, &format!("read header format {header_format}"), is_upgraded)?;
    operator.enable_header_format(header_format)
}

/// Only the first delegation of a fleet that has nodes asks a station, and --force skips that: the root key's machine may be offline.
pub fn delegate_signing(operator: &mut Operator, directory: &Path, arguments: UpgradeArguments) -> Result<()> {
    let is_first = operator.get_generation() == 0;
    if is_first && !arguments.force && !operator.get_manifest().members.is_empty() {
        let ability = "verify a signing key. Those of release 0.4.0 would go on linking and saving, but would get no plan, \
                       retraction or area that it signs, and robots' checks would fail for lack of the last two";
        check_upgrades(operator, arguments, ability, |health| {
            health.details.as_ref().is_some_and(|it| it.run_id.is_some())
        })?;
    }
    operator.delegate_signing()?;
    let [signing_path, root_path] = [SIGNING_KEY_FILE, ROOT_KEY_FILE].map(|name| directory.join(name));
    print_line(format!(
        "Created {}, the signing key of generation {}{}. Run `cairn fleet publish`, and then take {} offline.",
        signing_path.display(),
        operator.get_generation(),
        if is_first { "" } else { ", which replaces all earlier ones" },
        root_path.display()
    ))
}

/// Lists the unrevoked nodes whose last report at a station fails `is_upgraded`. Without --force, any such node is an error.
fn check_upgrades(
    operator: &Operator,
    arguments: UpgradeArguments,
    ability: &str,
    is_upgraded: impl Fn(&Health) -> bool,
) -> Result<()> {
    let reports = arguments.connection.run_requests(Scope::Read, async |client| Ok(client.get_fleet().await?.nodes))?;
    // The directory's manifest may have nodes that the station's lacks.
    let members = operator.get_fleet()?.nodes.into_iter().filter(|member| !member.is_revoked);
    let rows: Vec<_> = members
        .filter_map(|member| {
            let report = reports.iter().find(|report| report.name == member.name);
            let status = match report.and_then(|report| report.health.as_ref()) {
                None => "unknown: no report has arrived".into(),
                Some(health) if is_upgraded(health) => return None,
                Some(health) => format!("an earlier one, as of {}", format_time(health.reported_at)),
            };
            Some([member.name, format_variant(member.role), status])
        })
        .collect();
    if !rows.is_empty() {
        let node_count = rows.len();
        print_line(format_table(["NODE", "ROLE", "RELEASE"], rows))?;
        if !arguments.force {
            bail!(
                "nothing was changed, because {node_count} nodes are not known to {ability}; upgrade or revoke them and \
                 wait for their next contact, or pass --force"
            );
        }
    }
    Ok(())
}
