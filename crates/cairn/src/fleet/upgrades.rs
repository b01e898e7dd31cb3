//! The changes that nodes of an earlier release cannot follow. Each waits until every node has reported that it can.
//!
//! A node of release 0.1.0 closes a link on header format 2, so one footprint could stop its uploads. A node of release 0.2.0
//! cannot verify format 3, so it would learn of a hazard only from a peer that has the payload. A node of release 0.4.0 verifies
//! no signing key, so it takes no plan, retraction or area that one has signed. Such a station would go on claiming without them.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use cairn_client::{Client, FleetNode, Health, Role};
use cairn_node::config::Scope;
use cairn_node::fleet::abbreviate_list;
use cairn_operator::{Operator, ROOT_KEY_FILE, SIGNING_KEY_FILE};

use crate::connection::Connection;
use crate::output::{format_table, format_time, format_variant, print_line};

/// A station that has just started reports with its first link.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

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
    let reports = fetch_reports(&arguments.connection)?;
    check_upgrades(operator, &reports, arguments.force, &format!("read header format {header_format}"), is_upgraded)?;
    operator.enable_header_format(header_format)
}

/// Only the first delegation of a fleet that has nodes asks a station. With --force it needs none, because the root key's machine may
/// be offline; `fleet publish` then checks the stations.
pub fn delegate_signing(operator: &mut Operator, directory: &Path, arguments: UpgradeArguments) -> Result<()> {
    let is_first = operator.get_generation() == 0;
    let is_offline = arguments.force && !arguments.connection.has_credentials();
    if is_first && !is_offline && !operator.get_manifest().members.is_empty() {
        let reports = fetch_reports(&arguments.connection)?;
        let ability =
            "verify a signing key. Those of release 0.4.0 would get no plan, retraction or area that it signs";
        check_upgrades(operator, &reports, arguments.force, ability, verifies_signing_keys)?;
        arguments
            .connection
            .run_requests(Scope::Read, async |client| require_upgraded_stations(client, operator).await)?;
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

fn fetch_reports(connection: &Connection) -> Result<Vec<FleetNode>> {
    connection.run_requests(Scope::Read, async |client| Ok(client.get_fleet().await?.nodes))
}

fn verifies_signing_keys(health: &Health) -> bool {
    health.details.as_ref().is_some_and(|details| details.run_id.is_some())
}

/// Returns those of a station's `reports` whose nodes neither it nor the directory has revoked.
fn iter_unrevoked<'a>(operator: &'a Operator, reports: &'a [FleetNode]) -> impl Iterator<Item = &'a FleetNode> {
    reports.iter().filter(|report| {
        let own = operator.get_manifest().members.iter().find(|member| member.name == report.name);
        own.map_or(!report.revoked, |member| member.revoked_from.is_none())
    })
}

/// Fails unless each unrevoked station of the fleet of `client` verifies a signing key. Nothing overrides that.
pub async fn require_upgraded_stations(client: &Client, operator: &Operator) -> Result<()> {
    let deadline = Instant::now() + FIRST_REPORT_TIMEOUT;
    let names = loop {
        let reports = client.get_fleet().await?.nodes;
        let outdated = Vec::from_iter(iter_unrevoked(operator, &reports).filter(|report| {
            report.role == Role::Station && !report.health.as_ref().is_some_and(verifies_signing_keys)
        }));
        if outdated.iter().all(|report| report.health.is_some()) || Instant::now() >= deadline {
            break abbreviate_list(&Vec::from_iter(outdated.iter().map(|report| format!("{:?}", report.name))));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    ensure!(
        names.is_empty(),
        "nothing was changed, because these stations are not known to verify a signing key, and would certify ground without \
         the hazards that it restores: {names}; upgrade or revoke them"
    );
    Ok(())
}

/// Lists the unrevoked nodes whose last report at a station fails `is_upgraded`. Unless `is_forced`, any such node is an error.
fn check_upgrades(
    operator: &Operator,
    reports: &[FleetNode],
    is_forced: bool,
    ability: &str,
    is_upgraded: impl Fn(&Health) -> bool,
) -> Result<()> {
    // Each of the two manifests may have nodes that the other lacks.
    let members = operator.get_fleet()?.nodes;
    let unreported =
        members.iter().filter(|member| !member.is_revoked && reports.iter().all(|it| it.name != member.name));
    let rows: Vec<_> = iter_unrevoked(operator, reports)
        .map(|report| (&report.name, format_variant(report.role), report.health.as_ref()))
        .chain(unreported.map(|member| (&member.name, format_variant(member.role), None)))
        .filter_map(|(name, role, health)| {
            let status = match health {
                None => "unknown: no report has arrived".into(),
                Some(health) if is_upgraded(health) => return None,
                Some(health) => format!("an earlier one, as of {}", format_time(health.reported_at)),
            };
            Some([name.clone(), role, status])
        })
        .collect();
    if !rows.is_empty() {
        let node_count = rows.len();
        print_line(format_table(["NODE", "ROLE", "RELEASE"], rows))?;
        if !is_forced {
            bail!(
                "nothing was changed, because {node_count} nodes are not known to {ability}; upgrade or revoke them and \
                 wait for their next contact, or pass --force"
            );
        }
    }
    Ok(())
}
