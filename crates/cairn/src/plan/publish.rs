//! `cairn plan publish`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_operator::contacts::read_contacts;
use cairn_operator::nodes::NameIndex;
use cairn_operator::options::parse_within;
use cairn_operator::plan::{Assessment, MAX_LOAD, assess_plan};
use jiff::Timestamp;

use crate::connection::Connection;
use crate::fleet::{FleetDirectory, publish_records};
use crate::output::{format_age, format_fields, format_list, format_table, format_time, print_line, write_stdout};

#[derive(clap::Args)]
pub struct PublishArguments {
    /// A contacts.csv
    file: PathBuf,
    /// RFC 3339 time of the file's second 0. The previous plan stays in force until then
    #[arg(long)]
    start: Timestamp,
    /// Report every node's load, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Sign the plan and put it in the bundles, without contacting a node
    #[arg(long, conflicts_with = "dry_run")]
    offline: bool,
    /// Accept a plan that has already ended by this machine's clock
    #[arg(long)]
    allow_expired: bool,
    /// Capture rate of each robot, for the loads
    #[arg(long, default_value_t = 4.0, value_parser = parse_within(1e-6..=1e6))]
    gb_per_day: f64,
    #[command(flatten)]
    directory: FleetDirectory,
    #[command(flatten)]
    connection: Connection,
}

pub fn publish_plan(arguments: PublishArguments) -> Result<()> {
    let mut operator = cairn_operator::Operator::open(&arguments.directory.path)?;
    let (fleet, start_at) = (operator.get_fleet()?, arguments.start.as_millisecond());
    let names = NameIndex::new("the manifest", fleet.nodes.iter().map(|member| member.name.as_str()));
    let rows = read_contacts(&arguments.file, &names, false)?;
    let contacts: Vec<_> = rows.iter().filter(|row| row.is_published).map(|row| row.to_contact(start_at)).collect();
    ensure!(!contacts.is_empty(), "{} has no contacts", arguments.file.display());
    let assessment = assess_plan(&fleet, &contacts, arguments.gb_per_day * 1e9);
    write_stdout(format_assessment(&fleet, &assessment, arguments.dry_run)?.as_bytes())?;
    let is_undialable = |pair: &[NodeId; 2]| pair.iter().all(|node| operator.get_address(*node).is_none());
    if let Some(pair) = contacts.iter().map(|contact| [contact.node_a, contact.node_b]).find(is_undialable) {
        let [name_a, name_b] = pair.map(|node| &fleet.nodes[node.index()].name);
        eprintln!("warning: nodes without an address cannot link to each other, such as {name_a:?} and {name_b:?}");
    }
    if arguments.dry_run {
        return Ok(());
    }
    let now = Timestamp::now().as_millisecond();
    let is_current = contacts.iter().any(|contact| contact.end_at > now);
    ensure!(
        is_current || arguments.allow_expired,
        "with --start {}, every contact has already ended; correct it, or pass --allow-expired",
        arguments.start
    );
    operator.replace_plan_from(start_at, &contacts, now)?;
    if arguments.offline {
        print_line(format!(
            "Signed plan {}. It is in the bundles; `cairn fleet publish` sends it to running nodes.",
            operator.get_plan_number()
        ))?;
        return Ok(());
    }
    publish_records(&operator, &arguments.connection)
        .context("the plan is signed but not sent; retry with `cairn fleet publish`")
}

fn abbreviate_names(names: &[String]) -> String {
    match names.split_at_checked(5) {
        Some((shown, rest @ [_, ..])) => format!("{} and {} more", format_list(shown), rest.len()),
        _ => format_list(names),
    }
}

fn format_assessment(fleet: &Fleet, assessment: &Assessment, includes_tables: bool) -> Result<String> {
    let Assessment { period, robots, stations, ingest_load, unusable_contact_count } = assessment;
    let get_name = |node: NodeId| fleet.nodes[node.index()].name.clone();
    let mut sections = Vec::new();
    if includes_tables {
        let rows = robots.iter().map(|robot| {
            [
                get_name(robot.node),
                robot.contact_count.to_string(),
                format!("{:.2}", robot.uplink_load),
                format_age(Some(robot.longest_gap_s)),
            ]
        });
        sections.push(format_table(["ROBOT", "CONTACTS", "UPLINK LOAD", "LONGEST GAP"], rows));
        let rows = stations.iter().map(|station| {
            [get_name(station.node), format!("{:.2}", station.replication_load), format_age(station.longest_path_s)]
        });
        sections.push(format_table(["STATION", "REPLICATION LOAD", "LONGEST PATH"], rows));
    }
    let overloaded: Vec<_> =
        robots.iter().filter(|robot| robot.uplink_load > MAX_LOAD).map(|robot| get_name(robot.node)).collect();
    let lagging: Vec<_> =
        stations.iter().filter(|station| !station.can_replicate()).map(|station| get_name(station.node)).collect();
    let verdict = match (stations.len(), lagging.is_empty()) {
        (..2, _) => "NO: nothing can be saved with fewer than two stations".into(),
        (_, true) => "yes: every station has a path and the capacity".into(),
        (_, false) => format!("NO: no path or too little capacity to {}", abbreviate_names(&lagging)),
    };
    let [start, end] = [period.start, period.end].map(|time| Timestamp::from_millisecond(time).map(format_time));
    sections.push(format_fields([
        ("period", format!("{} to {}", start?, end?)),
        ("one-way or revoked contacts", unusable_contact_count.to_string()),
        ("longest robot gap", format_age(robots.iter().map(|robot| robot.longest_gap_s).reduce(f64::max))),
        ("overloaded robots", abbreviate_names(&overloaded)),
        (
            "station downlink load",
            format!("{ingest_load:.2}{}", if *ingest_load > MAX_LOAD { " (overloaded)" } else { "" }),
        ),
        ("replication in two cycles", verdict),
    ]));
    Ok(sections.join("\n\n") + "\n")
}
