//! `cairn status`.

use anyhow::Result;
use cairn_client::{Fleet, Pass, Status};
use cairn_node::config::Scope;

use crate::connection::Connection;
use crate::output::{
    Output, format_age, format_bytes, format_fields, format_list, format_table, format_time, format_variant,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Show every node of the fleet, as this node last heard of it
    #[arg(long)]
    fleet: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_command(Arguments { fleet, output, connection }: Arguments) -> Result<()> {
    connection.run_requests(Scope::Read, async |client| {
        if fleet {
            output.print_result(&client.get_fleet().await?, format_fleet)
        } else {
            output.print_result(&client.get_status().await?, format_status)
        }
    })
}

fn format_status(status: &Status) -> String {
    let Status { backlog, storage, removals, .. } = status;
    let [custody, cache, partial, capacity] =
        [storage.custody_bytes, storage.cache_bytes, storage.partial_bytes, storage.capacity_bytes].map(format_bytes);
    let fields = [
        ("node", format!("{} ({}), version {}", status.node, format_variant(status.role), status.version)),
        ("time", format_time(status.time)),
        (
            "observations",
            match status.missing_count {
                0 => status.observation_count.to_string(),
                missing_count => format!("{}, and {missing_count} known to be missing", status.observation_count),
            },
        ),
        ("unsaved", format!("{} ({})", backlog.count, format_bytes(backlog.bytes))),
        ("oldest unsaved", format_age(backlog.oldest_unsaved_age_s)),
        ("storage", format!("{custody} custody, {cache} cache, {partial} partial, of {capacity}")),
        (
            "removals",
            format!(
                "{} evicted, {} partial, {} corrupt",
                removals.evicted, removals.evicted_partial, removals.quarantined
            ),
        ),
        ("open links", format_list(&status.open_links)),
        ("last contact", format_time(status.last_contact_at)),
        ("manifest", status.manifest_number.to_string()),
        ("plan", status.plan_number.to_string()),
        ("plan expires", format_time(status.plan_expires_at)),
    ];
    let catch_up = status.catch_up_remaining_s.map(|remaining_s| ("caught up in", format_age(Some(remaining_s))));
    let archive = status.archive.as_ref().map(|archive| {
        let [packed, local, capacity] =
            [archive.packed_bytes, archive.local_bytes, archive.local_capacity_bytes].map(format_bytes);
        ("archive", format!("{packed} only in {}; {local} local, of {capacity}", archive.location))
    });
    let checks = status.archive.as_ref().map(|archive| {
        (
            "pack checks",
            format!("oldest {}, {} pending", format_age(archive.oldest_check_age_s), archive.pending_check_count),
        )
    });
    let warnings = status.warnings.iter().map(|warning| ("WARNING", warning.clone()));
    let mut sections =
        vec![format_fields(fields.into_iter().chain(catch_up).chain(archive).chain(checks).chain(warnings))];
    sections.extend(format_passes("RECENT PASS", &status.recent_passes));
    sections.extend(format_passes("COMING PASS", &status.coming_passes));
    sections.join("\n\n")
}

fn format_passes(title: &str, passes: &[Pass]) -> Option<String> {
    let rows = passes.iter().map(|pass| [pass.peer.clone(), format_time(pass.start_at), format_time(pass.end_at)]);
    (!passes.is_empty()).then(|| format_table([title, "START", "END"], rows))
}

fn format_fleet(fleet: &Fleet) -> String {
    let rows = fleet.nodes.iter().map(|node| {
        let role = format_variant(node.role) + if node.revoked { " (revoked)" } else { "" };
        let [reported_at, unsaved, storage] =
            node.health.as_ref().map_or(["never", "-", "-"].map(String::from), |health| {
                [
                    format_time(health.reported_at),
                    format!("{} ({})", health.backlog_count, format_bytes(health.backlog_bytes)),
                    format!("{} of {}", format_bytes(health.used_bytes), format_bytes(health.capacity_bytes)),
                ]
            });
        [node.name.clone(), role, reported_at, unsaved, storage]
    });
    format_table(["NODE", "ROLE", "LAST HEARD", "UNSAVED", "STORAGE"], rows)
}
