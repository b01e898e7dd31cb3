//! `cairn plan predict`.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cairn_model::fleet::{MAX_NODE_COUNT, NodeId, Role};
use cairn_operator::contacts::write_contacts;
use cairn_operator::nodes::ROLES;
use cairn_operator::options::parse_within;
use cairn_operator::orbit::{LinkOptions, MAX_HOURS, Site, predict_contacts, read_orbits};
use cairn_operator::table::read_table;
use jiff::Timestamp;

use super::print_start;
use crate::output::print_line;

/// Beyond this age of the elements, a low orbit's predicted pass times can be wrong by many seconds.
const MAX_ELEMENT_AGE_DAYS: u64 = 14;

#[derive(clap::Args)]
pub struct PredictArguments {
    /// TLE or OMM JSON file. Its satellite names are the node names
    #[arg(long, value_name = "FILE")]
    orbits: PathBuf,
    /// CSV file with the columns node,role,lat,lon. Satellite rows, if any, select from --orbits
    #[arg(long, value_name = "FILE")]
    sites: PathBuf,
    /// The contacts.csv to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// RFC 3339 start time [default: now]
    #[arg(long)]
    start: Option<Timestamp>,
    /// Duration; the default is a week and a day of margin
    #[arg(long, default_value_t = 192.0, value_parser = parse_within(0.01..=MAX_HOURS))]
    hours: f64,
    #[command(flatten)]
    links: Box<LinkOptions>,
}

pub fn predict_plan(arguments: PredictArguments) -> Result<()> {
    let mut orbits = read_orbits(&arguments.orbits)?;
    let (mut names, mut listed, mut robots, mut stations) = (Vec::new(), HashSet::new(), Vec::new(), Vec::new());
    read_table(&arguments.sites, ["node", "role", "lat", "lon"], |[name, role, lat, lon]| {
        name.require(!name.is_empty() && listed.insert(name.text().to_owned()), "is empty or repeated")?;
        let is_orbit = orbits.iter().any(|orbit| orbit.name == name.text());
        let sites = match role.parse_keyword(&ROLES)? {
            Role::Satellite => {
                return name
                    .require(is_orbit, format_args!("is not in --orbits, whose first name is {:?}", orbits[0].name));
            }
            Role::Robot => &mut robots,
            Role::Station => &mut stations,
        };
        name.require(!is_orbit, "is also the name of a satellite")?;
        name.require(
            names.len() + orbits.len() < MAX_NODE_COUNT,
            format_args!("exceeds the limit of {MAX_NODE_COUNT} nodes"),
        )?;
        let location = (lon.parse_number_in(-180.0..=180.0)?, lat.parse_number_in(-90.0..=90.0)?).into();
        sites.push(Site { node: NodeId(names.len() as u16), location });
        names.push(name.text().to_owned());
        Ok(())
    })?;
    ensure!(!names.is_empty(), "{} has no robot or station", arguments.sites.display());
    if listed.len() > names.len() {
        orbits.retain(|orbit| listed.contains(&orbit.name));
    }
    let first_satellite = NodeId(names.len() as u16);
    names.extend(orbits.iter().map(|orbit| orbit.name.clone()));

    let start = arguments.start.unwrap_or(Timestamp::now().round(jiff::Unit::Second)?);
    let (start_at, duration_s) = (start.as_millisecond(), (arguments.hours * 3600.0).round());
    let age_days = orbits.iter().map(|orbit| orbit.get_epoch().abs_diff(start_at) / 86_400_000).fold(0, u64::max);
    if age_days > MAX_ELEMENT_AGE_DAYS {
        eprintln!(
            "warning: the start is up to {age_days} days from the elements' epochs, so pass times are unreliable"
        );
    }
    let contacts =
        predict_contacts(&orbits, first_satellite, [&robots, &stations], start_at, duration_s, &arguments.links)?;
    write_contacts(&arguments.output, &contacts, |node| &names[node.index()])?;
    print_line(format!(
        "Wrote {} contacts of {} robots, {} satellites and {} stations.",
        contacts.len(),
        robots.len(),
        orbits.len(),
        stations.len()
    ))?;
    print_start(start)
}
