//! `cairn entries` and `cairn passes`.

use anyhow::Result;
use cairn_client::{AreaEntry, EntryList, EntryParameters, EntryState, PassBytes, PassList, PassParameters};
use cairn_node::config::Scope;

use super::arguments::TimeArgument;
use crate::connection::Connection;
use crate::output::{
    Output, format_age, format_bytes, format_fields, format_list, format_table, format_time, format_variant,
};

#[derive(clap::Args)]
pub struct EntryArguments {
    /// The earliest entry: RFC 3339, or a duration before now such as 6h [default: 24 hours before --until]
    #[arg(long)]
    since: Option<TimeArgument>,
    /// The latest entry, in the same form; a date includes that day [default: now]
    #[arg(long)]
    until: Option<TimeArgument>,
    /// Only the entries of this robot
    #[arg(long)]
    robot: Option<String>,
    /// Only the entries into this area
    #[arg(long)]
    area: Option<String>,
    /// List only the entries that were blind, or had a recall below 0.5
    #[arg(long)]
    poorly_supplied: bool,
    /// The most entries to list, newest first. The summary counts all
    #[arg(long, default_value_t = 50)]
    limit: usize,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct PassArguments {
    /// List each pass of this robot
    #[arg(long)]
    robot: Option<String>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn list_entries(arguments: EntryArguments) -> Result<()> {
    let EntryArguments { since, until, robot, area, poorly_supplied, limit, output, connection } = arguments;
    connection.run_requests(Scope::Read, async |client| {
        let resolve_time = async |time: Option<TimeArgument>| match time {
            Some(time) => time.into_past().resolve_timestamp(client).await.map(Some),
            None => Ok(None),
        };
        let (since, until) =
            (resolve_time(since).await?, resolve_time(until.map(TimeArgument::into_inclusive_end)).await?);
        let (poorly_supplied, limit) = (poorly_supplied.then_some(true), Some(limit));
        let parameters = EntryParameters { since, until, robot, area, poorly_supplied, limit };
        output.print_result(&client.list_entries(&parameters).await?, format_entries)
    })
}

pub fn list_passes(PassArguments { robot, output, connection }: PassArguments) -> Result<()> {
    connection.run_requests(Scope::Read, async |client| {
        output.print_result(&client.list_passes(&PassParameters { robot }).await?, format_passes)
    })
}

fn format_share(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| format!("{share:.2}"))
}

fn format_entry(entry: &AreaEntry) -> [String; 10] {
    let format_duration = |duration_s: Option<u32>| duration_s.map_or("none".into(), |it| format_age(Some(it.into())));
    let position = entry.position.map(|position| format!("{:.4},{:.4}", position.lat, position.lon));
    let state = match (entry.state, &entry.awaited_robots[..]) {
        (EntryState::Pending | EntryState::Incomparable, _) | (_, []) => String::new(),
        (_, [robot]) => format!(" without {robot}"),
        _ => format!(" without {} robots", entry.awaited_robot_count),
    };
    [
        format_time(entry.entered_at),
        entry.robot.clone(),
        entry.area.clone().or(position).unwrap_or_default(),
        format_share(entry.recall),
        format_share(entry.estimated_recall),
        entry.hazard_count.map_or("-".into(), |count| format!("{} of {count}", entry.listed_hazard_count)),
        format_duration(entry.claim_age_s),
        format_duration(entry.notice_s),
        entry.cause.map(format_variant).unwrap_or_default() + if entry.blind { ", BLIND" } else { "" },
        format_variant(entry.state) + &state,
    ]
}

fn format_entries(EntryList { since, summary, entries, truncated, .. }: &EntryList) -> String {
    let causes =
        Vec::from_iter(summary.causes.iter().map(|(cause, count)| format!("{count} {}", format_variant(cause))));
    let mut sections = vec![format_fields([
        ("entries", format!("{} since {}", summary.entry_count, format_time(*since))),
        (
            "entry recall",
            format!("{}, 10th percentile {}", format_share(summary.entry_recall), format_share(summary.tail_recall)),
        ),
        ("final", format!("{} of {}", summary.final_count, summary.entry_count)),
        ("poorly supplied", format_list(&causes)),
        ("blind", summary.blind_count.to_string()),
        ("old claims", summary.old_claim_count.to_string()),
    ])];
    let header =
        ["TIME", "ROBOT", "AREA", "RECALL", "ESTIMATE", "HAZARDS", "CLAIM AGE", "NOTICE", "POOR SUPPLY", "STATE"];
    sections.extend((!entries.is_empty()).then(|| format_table(header, entries.iter().map(format_entry))));
    sections.extend(truncated.then(|| "Older entries are not listed; raise --limit.".into()));
    sections.join("\n\n")
}

/// Returns the uploaded and the downloaded bytes.
fn format_volumes(bytes: PassBytes) -> [String; 2] {
    [(bytes.uploaded_bytes, bytes.planned_up_bytes), (bytes.downloaded_bytes, bytes.planned_down_bytes)]
        .map(|(real_bytes, planned_bytes)| format!("{} of {}", format_bytes(real_bytes), format_bytes(planned_bytes)))
}

fn format_passes(list: &PassList) -> String {
    let totals = list.robots.iter().map(|robot| {
        let [uploaded, downloaded] = format_volumes(robot.bytes);
        let [passes, missed, unreported] =
            [robot.pass_count, robot.missed_count, robot.unreported_count].map(|it| it.to_string());
        [robot.robot.clone(), format_time(robot.reported_at), passes, missed, unreported, uploaded, downloaded]
    });
    let header = ["ROBOT", "REPORTED", "PASSES", "MISSED", "UNREPORTED SINCE", "UPLOADED", "DOWNLOADED"];
    let mut sections = vec![format_table(header, totals)];
    let rows = Vec::from_iter(list.robots.iter().flat_map(|robot| &robot.passes).map(|pass| {
        let [uploaded, downloaded] = format_volumes(pass.bytes);
        let note = if pass.missed {
            "missed"
        } else if pass.planned {
            ""
        } else {
            "unplanned"
        };
        [pass.peer.clone(), format_time(pass.start_at), format_time(pass.end_at), uploaded, downloaded, note.into()]
    }));
    sections.extend(
        (!rows.is_empty()).then(|| format_table(["PEER", "START", "END", "UPLOADED", "DOWNLOADED", "NOTE"], rows)),
    );
    sections.join("\n\n")
}
