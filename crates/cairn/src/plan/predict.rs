//! `cairn plan predict`.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::Result;
use cairn_client::Role;
use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;
use cairn_node::config::Scope;
use cairn_operator::Operator;
use cairn_operator::contacts::{ContactRow, write_contacts};
use cairn_operator::options::{parse_time, parse_within};
use cairn_operator::orbit::{Continuity, LinkOptions, MAX_HOURS, Orbit, read_orbits, revise_contacts};
use cairn_operator::plan::compare_plans;
use cairn_operator::sites::{ReportedRobot, Sites, read_sites};
use jiff::Timestamp;

use super::print_start;
use crate::connection::Connection;
use crate::fleet::FleetDirectory;
use crate::output::{format_time, print_line};

/// Beyond this age of the elements, a low orbit's predicted pass times can be wrong by many seconds.
const MAX_ELEMENT_AGE_DAYS: u64 = 14;

#[derive(clap::Args)]
pub struct PredictArguments {
    /// TLE file, or OMM as JSON, XML, KVN or CSV. Its satellite names are the node names
    #[arg(long, value_name = "FILE")]
    orbits: PathBuf,
    /// CSV file with the columns node,role,lat,lon. Satellite rows, if any, select from --orbits
    #[arg(long, value_name = "FILE")]
    sites: PathBuf,
    /// Take the robots' positions from their latest reports at a running station, and from --sites only without one
    #[arg(long)]
    reported_positions: bool,
    /// The contacts.csv to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Start time [default: now]
    #[arg(long, value_parser = parse_time)]
    start: Option<Timestamp>,
    /// Duration; the default is a week and a day of margin
    #[arg(long, default_value_t = 192.0, value_parser = parse_within(0.01..=MAX_HOURS))]
    hours: f64,
    /// Keep no contact of the plan in the operator's directory, such as after changing --robot-duty-cycle
    #[arg(long)]
    fresh: bool,
    #[command(flatten)]
    directory: FleetDirectory,
    #[command(flatten)]
    links: Box<LinkOptions>,
    #[command(flatten)]
    connection: Connection,
}

pub fn predict_plan(arguments: PredictArguments) -> Result<()> {
    let mut orbits = read_orbits(&arguments.orbits)?;
    let reports = if arguments.reported_positions { fetch_reports(&arguments.connection)? } else { Vec::new() };
    let Sites { mut names, robots, stations } = read_sites(&arguments.sites, &mut orbits, &reports)?;
    let start = arguments.start.unwrap_or(Timestamp::now().round(jiff::Unit::Second)?);
    let start_at = start.as_millisecond();
    let duration_s = (arguments.hours * 3600.0).round();
    let end_at = start_at + duration_s as i64 * 1000;
    check_orbits(&mut orbits, start_at..end_at);
    let first_satellite = NodeId(names.len() as u16);
    names.extend(orbits.iter().map(|orbit| orbit.name.clone()));

    let has_previous = !arguments.fresh && Operator::exists(&arguments.directory.path);
    let mut previous =
        if has_previous { read_previous(&Operator::open(&arguments.directory.path)?, &names)? } else { Vec::new() };
    previous.retain(|contact| contact.end_at > start_at && contact.start_at < end_at);
    let previous_rows: Vec<_> = previous.iter().map(|contact| ContactRow::from_contact(contact, start_at)).collect();
    let continuity = Continuity { node_names: &names, previous: &previous_rows };
    let sites = [&robots[..], &stations];
    let rows = revise_contacts(&orbits, first_satellite, sites, start_at, duration_s, &arguments.links, &continuity)?;

    write_contacts(&arguments.output, &rows, |node| &names[node.index()])?;
    print_line(format!(
        "Wrote {} contacts of {} robots, {} satellites and {} stations.",
        rows.len(),
        robots.len(),
        orbits.len(),
        stations.len()
    ))?;
    if !previous.is_empty() {
        let contacts: Vec<_> = rows.iter().map(|row| row.to_contact(start_at)).collect();
        let comparison = compare_plans(&previous, &contacts, start_at);
        print_line(format!("Against the signed plan, whose contacts are kept unless --fresh is given: {comparison}."))?;
    }
    print_start(start)
}

/// Returns every robot of the station's manifest.
fn fetch_reports(connection: &Connection) -> Result<Vec<ReportedRobot>> {
    let fleet = connection.run_requests(Scope::Read, async |client| Ok(client.get_fleet().await?))?;
    let robots = fleet.nodes.into_iter().filter(|node| node.role == Role::Robot).map(|node| ReportedRobot {
        name: node.name,
        is_revoked: node.revoked,
        location: node.health.and_then(|health| health.position).map(|position| (position.lon, position.lat).into()),
    });
    let robots: Vec<_> = robots.collect();
    let active = || robots.iter().filter(|robot| !robot.is_revoked);
    let reported_count = active().filter(|robot| robot.location.is_some()).count();
    print_line(format!("{reported_count} of {} robots have reported a position.", active().count()))?;
    Ok(robots)
}

/// Removes the satellites that re-enter before the end of `period`, and warns of them and of old elements.
fn check_orbits(orbits: &mut Vec<Orbit>, period: std::ops::Range<i64>) {
    orbits.retain(|orbit| {
        let Some(reentry_at) = orbit.find_reentry(period.clone()) else { return true };
        let time = format_time(Timestamp::from_millisecond(reentry_at).ok());
        eprintln!(
            "warning: satellite {:?} is left out, because by its elements it has re-entered by {time}",
            orbit.name
        );
        false
    });
    let age_days = orbits.iter().map(|orbit| orbit.get_epoch().abs_diff(period.start) / 86_400_000).fold(0, u64::max);
    if age_days > MAX_ELEMENT_AGE_DAYS {
        eprintln!(
            "warning: the start is up to {age_days} days from the elements' epochs, so pass times are unreliable"
        );
    }
}

/// Returns the signed plan's contacts among the nodes `names`, with indexes into `names` as node ids.
fn read_previous(operator: &Operator, names: &[String]) -> Result<Vec<Contact>> {
    let ids: HashMap<_, _> = names.iter().zip((0..).map(NodeId)).collect();
    let find_id = |node: NodeId| ids.get(&operator.get_manifest().members.get(node.index())?.name).copied();
    let contacts = operator.list_contacts()?.into_iter();
    Ok(contacts
        .filter_map(|contact| {
            Some(Contact { node_a: find_id(contact.node_a)?, node_b: find_id(contact.node_b)?, ..contact })
        })
        .collect())
}
