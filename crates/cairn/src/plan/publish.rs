//! `cairn plan publish`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cairn_client::Client;
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_node::config::Scope;
use cairn_operator::beams::read_beams;
use cairn_operator::contacts::{TimeBase, read_plan};
use cairn_operator::nodes::NameIndex;
use cairn_operator::options::{parse_time, parse_within};
use cairn_operator::plan::{
    Assessment, BeamAssessment, Findings, MAX_LOAD, assess_beams, assess_plan, compare_plans, find_mistakes,
};
use cairn_operator::{Operator, PlanDraft, QueuedPlans};
use jiff::Timestamp;

use super::format_beam;
use crate::connection::Connection;
use crate::fleet::FleetDirectory;
use crate::fleet::station::{Recipient, confirm_number};
use crate::output::{format_age, format_fields, format_list, format_table, format_time, print_line, write_stdout};

#[derive(clap::Args)]
pub struct PublishArguments {
    /// A contacts.csv
    file: PathBuf,
    /// Time of the file's second 0. The previous plan stays in force until then [default for ISO times: the first pass]
    #[arg(long, value_parser = parse_time)]
    start: Option<Timestamp>,
    /// Read the file's ISO times that have no offset as UTC
    #[arg(long)]
    utc: bool,
    /// CSV file with the columns satellite,down_bps,is_multicast. It replaces all beams [default: keep the signed plan's]
    #[arg(long, value_name = "FILE")]
    beams: Option<PathBuf>,
    /// Report every node's load, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Sign the plan and put it in the bundles, without contacting a node
    #[arg(long, conflicts_with = "dry_run")]
    offline: bool,
    /// Accept a plan that has already ended by this machine's clock
    #[arg(long)]
    allow_expired: bool,
    /// Accept a plan with implausible rates, delays, losses or gaps
    #[arg(long)]
    force: bool,
    /// If the file overlaps a plan that is queued to start later, apply it only until then
    #[arg(long)]
    keep_queued: bool,
    /// Discard the plans that are queued to start later
    #[arg(long, conflicts_with = "keep_queued")]
    discard_queued: bool,
    /// Capture rate of each robot, for the loads
    #[arg(long, default_value_t = 4.0, value_parser = parse_within(1e-6..=1e6))]
    gb_per_day: f64,
    #[command(flatten)]
    directory: FleetDirectory,
    #[command(flatten)]
    connection: Connection,
}

pub fn publish_plan(arguments: PublishArguments) -> Result<()> {
    let mut operator = Operator::open(&arguments.directory.path)?;
    let fleet = operator.get_fleet()?;
    let names = NameIndex::new("the manifest", fleet.nodes.iter().map(|member| member.name.as_str()));
    let time_base = TimeBase { start_at: arguments.start.map(Timestamp::as_millisecond), assumes_utc: arguments.utc };
    let contacts = read_plan(&arguments.file, &names, time_base)?;
    ensure!(!contacts.is_empty(), "{} has no contacts", arguments.file.display());
    let previous = operator.decode_plan()?;
    let beams = match &arguments.beams {
        Some(path) => read_beams(path, &names, |node| fleet.nodes[node.index()].role)?,
        None => previous.beams().clone(),
    };
    let assessment = assess_plan(&fleet, &contacts, arguments.gb_per_day * 1e9);
    write_stdout(format_assessment(&fleet, &assessment, arguments.dry_run)?.as_bytes())?;
    let beam_assessments = assess_beams(&fleet, &contacts, &beams);
    if !(beams.is_empty() && previous.beams().is_empty()) {
        print_line(format_beams(&fleet, &beam_assessments, &beams != previous.beams(), arguments.dry_run))?;
    }
    let is_undialable = |pair: &[NodeId; 2]| pair.iter().all(|node| operator.get_address(*node).is_none());
    if let Some(pair) = contacts.iter().map(|contact| [contact.node_a, contact.node_b]).find(is_undialable) {
        let [name_a, name_b] = pair.map(|node| &fleet.nodes[node.index()].name);
        eprintln!("warning: {name_a:?} and {name_b:?} have no address, so they link only through discovery");
    }
    let now = Timestamp::now().as_millisecond();
    let start_at = arguments.start.map(Timestamp::as_millisecond);
    let mut findings = find_mistakes(&fleet, &contacts, previous.contacts(), start_at, now);
    findings.check_beams(&fleet, &beam_assessments, previous.beams());
    report_findings(findings, &arguments)?;
    let Some(mut draft) = review_plan(&operator, &fleet, &contacts, &previous, &arguments, now)? else { return Ok(()) };
    draft.beams = beams;
    if arguments.offline {
        operator.mark_first_deployment()?;
        operator.sign_plan(draft)?;
        return print_line(format!(
            "Signed plan {}. It is in the bundles; `cairn fleet publish` sends it to running nodes.",
            operator.get_plan_number()
        ));
    }
    arguments.connection.run_requests(Scope::Admin, async |client| send_plan(client, &mut operator, draft).await)
}

/// Prints what is implausible in the plan. A refusal is an error, except in a dry run or with --force.
fn report_findings(Findings { refusals, warnings }: Findings, arguments: &PublishArguments) -> Result<()> {
    let is_refused = !(refusals.is_empty() || arguments.force);
    ensure!(
        !is_refused || arguments.dry_run,
        "nothing was signed; correct the plan, or pass --force:\n  {}",
        refusals.join("\n  ")
    );
    let label = if is_refused { "refused without --force" } else { "warning" };
    refusals.iter().for_each(|refusal| eprintln!("{label}: {refusal}"));
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

/// Prints what the plan would change. Returns `None` for a dry run.
fn review_plan(
    operator: &Operator,
    fleet: &Fleet,
    contacts: &[Contact],
    previous: &ContactPlan,
    arguments: &PublishArguments,
    now: i64,
) -> Result<Option<PlanDraft>> {
    let start_at = arguments.start.map(Timestamp::as_millisecond);
    ensure!(
        contacts.iter().any(|contact| contact.end_at > now) || arguments.allow_expired || arguments.dry_run,
        "every contact has already ended; correct the times or --start, or pass --allow-expired"
    );

    ensure!(
        contacts.iter().any(|contact| Some(contact.end_at) > start_at),
        "every contact ends before --start; correct the times or --start"
    );

    let queued_plans = match (arguments.keep_queued, arguments.discard_queued) {
        (true, _) => QueuedPlans::Keep,
        (_, true) => QueuedPlans::Discard,
        _ => QueuedPlans::KeepUnlessOverlapped,
    };
    let draft = match operator.draft_plan(start_at, contacts, now, queued_plans) {
        Err(error) if arguments.dry_run => {
            eprintln!("refused: {error:#}");
            return Ok(None);
        }
        result => result?,
    };
    let comparison = compare_plans(previous.contacts(), &draft.contacts, now);
    let affected: Vec<_> =
        comparison.affected_nodes.iter().map(|node| fleet.nodes[node.index()].name.clone()).collect();
    let mut fields =
        vec![("coming contacts", comparison.to_string()), ("changed or removed for", abbreviate_names(&affected))];
    if let Some(queued_at) = draft.queued_start_at {
        let outcome = if queued_plans == QueuedPlans::Discard { "discarded" } else { "kept" };
        fields
            .push(("queued plan", format!("{outcome}, from {}", format_time(Timestamp::from_millisecond(queued_at)?))));
    }
    print_line(format!("\n{}", format_fields(fields)))?;
    Ok(Some(draft).filter(|_| !arguments.dry_run))
}

/// Signs `draft` once the station is known to accept it, and sends the plan alone: the manifest may have changes that the
/// operator is withholding.
async fn send_plan(client: &Client, operator: &mut Operator, draft: PlanDraft) -> Result<()> {
    let recipient = Recipient::connect(client, operator, false).await.context("nothing was signed")?;
    recipient.require_signing_key(operator).context("nothing was signed")?;
    let known_count = client.get_fleet().await?.nodes.len();
    let nodes = draft.contacts.iter().map(|contact| contact.node_a.max(contact.node_b));
    if let Some(node) = nodes.max().filter(|node| node.index() >= known_count) {
        bail!(
            "nothing was signed, because the station's manifest lacks node {:?}; run `cairn fleet publish` first",
            operator.get_manifest().members[node.index()].name
        );
    }
    let previous_number = operator.get_plan_number();
    let has_manifest = recipient.get_status().manifest_number == operator.get_manifest_number();
    if operator.mark_first_deployment()? && has_manifest {
        recipient.send_records(&operator.list_manifest_records()).await.context("no plan was signed")?;
    }
    operator.sign_plan(draft)?;
    let sent = recipient.send_records(&operator.list_plan_records()).await;
    let status = sent.context("the plan is signed but not sent; retry with `cairn fleet publish`")?;
    confirm_number("plan", operator.get_plan_number(), status.plan_number)?;
    print_line(format!("Published plan {} at {:?}.", status.plan_number, status.node))?;
    if recipient.get_status().plan_number != previous_number {
        eprintln!(
            "note: it includes the contacts that remain of plan {previous_number}, which the station did not have"
        );
    }
    if status.manifest_number != operator.get_manifest_number() {
        eprintln!(
            "note: manifest {} is signed but not published; see `cairn fleet diff`",
            operator.get_manifest_number()
        );
    }
    Ok(())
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

fn format_beams(fleet: &Fleet, beams: &[BeamAssessment], is_changed: bool, includes_table: bool) -> String {
    let change = if is_changed { "changed" } else { "unchanged" };
    if beams.is_empty() {
        return format!("\n{}", format_fields([("beams", format!("none; {change}"))]));
    }
    let get_name = |beam: &BeamAssessment| fleet.nodes[beam.satellite.index()].name.clone();
    let format_coverage = |beams: &[BeamAssessment]| {
        let contact_bytes: f64 = beams.iter().map(|beam| beam.contact_bytes).sum();
        let carried_bytes: f64 = beams.iter().map(|beam| beam.carried_bytes).sum();
        if contact_bytes > 0.0 { format!("{:.2}", carried_bytes / contact_bytes) } else { "none".into() }
    };
    let rows = beams.iter().map(|beam| {
        [
            get_name(beam),
            format_beam(beam.beam),
            beam.peak_robot_count.to_string(),
            format_coverage(std::slice::from_ref(beam)),
        ]
    });
    let table = format!("\n{}\n", format_table(["SATELLITE", "BEAM", "PEAK ROBOTS", "COVERAGE"], rows));
    let multicast_count = beams.iter().filter(|beam| beam.beam.is_multicast).count();
    let busiest = beams.iter().filter(|beam| beam.peak_robot_count > 0).min_by_key(|beam| beam.get_min_share_bps());
    let lowest_share = busiest.map_or("none".into(), |beam| {
        format!("{} bit/s, for {} robots on {}", beam.get_min_share_bps(), beam.peak_robot_count, get_name(beam))
    });
    let fields = format_fields([
        ("beams", format!("{}, of which {multicast_count} with multicast; {change}", beams.len())),
        ("lowest beam share", lowest_share),
        ("beam coverage", format_coverage(beams)),
    ]);
    format!("{}\n{fields}", if includes_table { &table } else { "" })
}
