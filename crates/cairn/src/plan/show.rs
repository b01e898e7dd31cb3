//! `cairn plan show`.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::plan::ContactPlan;
use cairn_model::record::Audience;
use cairn_node::fleet::manifest::format_time;
use cairn_node::fleet::slices::{decode_history, decode_slice, get_first_page};
use cairn_operator::beams::write_beams;
use cairn_operator::contacts::write_plan;
use jiff::Timestamp;

use super::{format_beam, print_start};
use crate::fleet::FleetDirectory;
use crate::fleet::show::Source;
use crate::output::{format_fields, format_list, format_table, format_variant, print_line};

#[derive(clap::Args)]
pub struct ShowArguments {
    /// List this node's coming contacts
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Write the whole plan as a contacts.csv
    #[arg(long, value_name = "FILE", conflicts_with = "node")]
    output: Option<PathBuf>,
    /// Write the plan's beams as a beams.csv
    #[arg(long, value_name = "FILE", conflicts_with = "node")]
    beams_output: Option<PathBuf>,
    #[command(flatten)]
    directory: FleetDirectory,
    #[command(flatten)]
    source: Source,
}

pub fn show_plan(arguments: ShowArguments) -> Result<()> {
    let pages = arguments.source.read_pages(&arguments.directory.path)?;
    let (manifest, plan_pages) = (pages.to_manifest()?, pages.get_plan_pages());
    let fleet = manifest.to_fleet()?;
    ensure!(plan_pages.get_number() > 0, "there is no plan yet");
    let Some(first_page) = get_first_page(plan_pages) else { bail!("only a station has the whole plan") };
    let plan = decode_slice(plan_pages, Audience::Stations)?;
    let nodes = plan.contacts().iter().map(|contact| contact.node_a.max(contact.node_b));
    let is_enrolled = nodes.chain(plan.beams().keys().copied()).all(|node| node.index() < fleet.nodes.len());
    ensure!(is_enrolled, "the plan names nodes of a manifest that has not arrived yet");
    let now = Timestamp::now().as_millisecond();
    let get_name = |node: NodeId| fleet.nodes[node.index()].name.as_str();
    if let Some(path) = &arguments.beams_output {
        write_beams(path, plan.beams(), get_name)?;
    }
    if let Some(path) = &arguments.output {
        return print_start(write_plan(path, plan.contacts(), get_name)?);
    }
    if let Some(name) = &arguments.node {
        return print_line(format_contacts(&fleet, &plan, manifest.find_node(name)?, now));
    }
    let file_starts = decode_history(first_page)?.unwrap_or_default().file_starts;
    let queued: Vec<_> = file_starts.into_iter().filter(|start_at| *start_at > now).map(format_time).collect();
    let fields = [("plan", plan_pages.get_number().to_string()), ("queued plans start", format_list(&queued))];
    print_line(format!("{}\n\n{}", format_fields(fields), format_nodes(&fleet, &plan, now)))
}

fn format_nodes(fleet: &Fleet, plan: &ContactPlan, now: i64) -> String {
    let members = fleet.nodes.iter().zip((0..).map(NodeId)).filter(|(member, _)| !member.is_revoked);
    let rows = members.map(|(member, node)| {
        let iter_coming = || plan.iter_contacts(node, now, i64::MAX);
        let times = [iter_coming().next().map(|contact| contact.start_at), plan.find_coverage_end(fleet, node, now)];
        let [next, end] = times.map(|time| time.map_or("none".into(), format_time));
        let beam = plan.get_beam(node).map(format_beam).unwrap_or_default();
        [member.name.clone(), format_variant(member.role), iter_coming().count().to_string(), next, end, beam]
    });
    let beam_title = if plan.beams().is_empty() { "" } else { "BEAM" };
    format_table(["NODE", "ROLE", "COMING CONTACTS", "NEXT", "PLAN EXPIRES", beam_title], rows)
}

fn format_contacts(fleet: &Fleet, plan: &ContactPlan, node: NodeId, now: i64) -> String {
    let rows = plan.iter_contacts(node, now, i64::MAX).map(|contact| {
        let peer = contact.get_peer(node);
        let [start, end] = [contact.start_at, contact.end_at].map(format_time);
        let [outbound, inbound] = [node, peer].map(|sender| contact.get_rate_bps(sender).to_string());
        [fleet.nodes[peer.index()].name.clone(), start, end, outbound, inbound]
    });
    format_table(["PEER", "START", "END", "SEND BIT/S", "RECEIVE BIT/S"], rows)
}
