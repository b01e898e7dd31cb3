//! `cairn query`.

use anyhow::Result;
use cairn_client::{Answer, CellCaptures, Feature, KindCoverage, MissingScan, QueryRequest, RankedHeader, Select};
use cairn_model::completeness::UNLIMITED_SINCE;
use cairn_node::config::Scope;

use super::arguments::{Included, Target, TimeArgument};
use crate::connection::Connection;
use crate::output::{Output, format_age, format_bytes, format_table, format_time};

pub const CATCHING_UP_NOTE: &str = "This station is catching up, and may lack observations.";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// List only these kinds, separated by commas
    #[arg(long, alias = "kind", value_delimiter = ',')]
    kinds: Option<Vec<String>>,
    /// Ignore older observations: RFC 3339, or an age such as 6h
    #[arg(long, value_name = "TIME")]
    since: Option<TimeArgument>,
    /// List at most this many observations
    #[arg(long)]
    limit: Option<usize>,
    /// Bound the sum of the listed payload sizes
    #[arg(long)]
    max_bytes: Option<u64>,
    /// Also list redundant and superseded observations
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    included: Included,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { target, kinds, since, limit, max_bytes, all, included, output, connection } = arguments;
    let (geometry, select) = (target.read_geometry()?, all.then_some(Select::All));
    let mut request = QueryRequest {
        area: target.area.clone(),
        geometry,
        route: None,
        kinds,
        since: None,
        limit,
        max_bytes,
        select,
        include: included.list_members(),
    };
    connection.run_requests(Scope::Read, async |client| {
        request.route = target.read_route(client).await?;
        if let Some(since) = since {
            request.since = Some(since.into_past().resolve_timestamp(client).await?);
        }
        output.print_result(&client.query_area(&request).await?, format_answer)
    })
}

/// Returns a table of each list that is not empty.
pub fn format_observations(features: &[Feature<RankedHeader>], pending: &[Feature<RankedHeader>]) -> Vec<String> {
    let format_row = |feature: &Feature<RankedHeader>| {
        let ranked = &feature.properties;
        let header = ranked.header.clone();
        let (captured_at, size) = (format_time(header.captured_at), format_bytes(header.size_bytes));
        [format!("{:.3}", ranked.value), header.kind, captured_at, header.source, size, format_notes(ranked), header.id]
    };
    let format_list = |list: &[Feature<RankedHeader>]| {
        format_table(["VALUE", "KIND", "CAPTURED", "SOURCE", "SIZE", "WHERE", "ID"], list.iter().map(format_row))
    };
    let mut sections = Vec::new();
    if !features.is_empty() {
        sections.push(format_list(features));
    }
    if !pending.is_empty() {
        sections.push(format!("Pending: the payloads of these are not on board.\n{}", format_list(pending)));
    }
    sections
}

/// Returns a section for each member that is present.
pub fn format_included(missing: Option<&[Feature<MissingScan>]>, cells: Option<&[CellCaptures]>) -> Vec<String> {
    let format_scan = |Feature { properties: scan, .. }: &Feature<MissingScan>| {
        let mut notes = vec![format!("{:.5},{:.5}, within {:.0} m", scan.lat, scan.lon, scan.radius_m)];
        notes.extend(scan.is_unconfirmed.then(|| "unconfirmed, from a revoked robot".into()));
        notes.extend(scan.captured_in_future.then(|| "captured in the future".into()));
        let (captured_at, size) = (format_time(scan.captured_at), format_bytes(scan.size_bytes));
        [scan.kind.clone(), captured_at, scan.source.clone(), size, notes.join("; "), scan.id.clone()]
    };
    let format_missing = |missing: &[Feature<MissingScan>]| match missing {
        [] => "No known scan is missing.".into(),
        _ => {
            let table =
                format_table(["KIND", "CAPTURED", "SOURCE", "SIZE", "WHERE", "ID"], missing.iter().map(format_scan));
            format!("Missing: these scans are known, and not on board.\n{table}")
        }
    };
    let format_cell = |cell: &CellCaptures| {
        let format_row = |kind: &str, captured_at, on_board_at, missing_id: Option<&str>| {
            let (position, missing_id) = (format!("{:.5},{:.5}", cell.lat, cell.lon), missing_id.unwrap_or("-").into());
            [cell.cell.clone(), position, kind.into(), format_time(captured_at), format_time(on_board_at), missing_id]
        };
        let rows = cell.newest.iter().map(|(kind, newest)| {
            format_row(kind, Some(newest.captured_at), newest.on_board_captured_at, newest.missing_id.as_deref())
        });
        Vec::from_iter(rows.chain(cell.newest.is_empty().then(|| format_row("-", None, None, None))))
    };
    let format_cells = |cells: &[CellCaptures]| {
        let titles = ["CELL", "WHERE", "KIND", "NEWEST KNOWN", "NEWEST ON BOARD", "MISSING ID"];
        format_table(titles, cells.iter().flat_map(format_cell))
    };
    missing.map(format_missing).into_iter().chain(cells.map(format_cells)).collect()
}

fn format_notes(ranked: &RankedHeader) -> String {
    let mut notes = vec![format!("{:.5},{:.5}", ranked.header.lat, ranked.header.lon)];
    notes.extend(ranked.route_offset_m.map(|offset_m| format!("{offset_m:.0} m along the route")));
    notes.extend(ranked.passed_at.map(|time| format!("passed at {}", format_time(time))));
    notes.extend(ranked.is_unconfirmed.then(|| "unconfirmed, from a revoked robot".into()));
    notes.extend(ranked.captured_in_future.then(|| "captured in the future".into()));
    notes.extend(ranked.superseded_by.iter().map(|id| format!("superseded by {id}")));
    notes.extend(ranked.has_unknown_corrections.then(|| "may have unknown corrections".into()));
    notes.join("; ")
}

fn format_missing_bytes(KindCoverage { known, .. }: &KindCoverage) -> String {
    let size = format_bytes(known.size_bytes.saturating_sub(known.on_board_bytes));
    if known.as_of.is_some() { size } else { format!("{size} or more") }
}

fn format_completeness(coverage: &KindCoverage) -> String {
    let (Some(since), Some(through), Some(station)) =
        (coverage.complete_since, coverage.complete_through, &coverage.complete_station)
    else {
        return "unknown".into();
    };
    let period = match since.as_millisecond() {
        UNLIMITED_SINCE => "all".into(),
        _ => format!("only since {}", format_time(since)),
    };
    let mut parts = vec![format!("{period}, as of {} at {station}", format_time(through))];
    let unheard_stations = coverage.unheard_stations.as_ref().filter(|stations| !stations.is_empty());
    parts.extend(unheard_stations.map(|stations| format!("without {}", stations.join(", "))));
    let delay_s = coverage.complete_delay_s.filter(|delay_s| *delay_s > 0.0);
    parts.extend(delay_s.map(|delay_s| format!("other stations up to {delay_s:.0} s earlier")));
    parts.join("; ")
}

pub fn format_answer(answer: &Answer) -> String {
    let coverage = answer.coverage.iter().map(|(kind, coverage)| {
        [
            kind.clone(),
            coverage.observation_count.to_string(),
            coverage.pending_count.to_string(),
            format!("{:.1}%", 100.0 * coverage.covered_share),
            format_missing_bytes(coverage),
            format_age(coverage.newest_age_s),
            format_age(coverage.oldest_age_s),
            format_completeness(coverage),
        ]
    });
    let mut sections = format_observations(&answer.features, &answer.pending);
    if sections.is_empty() {
        sections.push("No observations listed. The area is unknown, which does not mean that it is safe.".into());
    }
    sections.extend(format_included(answer.missing.as_deref(), answer.cells.as_deref()));
    sections.extend([
        format_table(
            ["KIND", "OBSERVATIONS", "PENDING", "GROUND COVERED", "NOT ON BOARD", "NEWEST", "OLDEST", "COMPLETE"],
            coverage,
        ),
        format!(
            "Estimated recall: {}. Last contact: {}. Next contact: {}. Manifest: {}.",
            answer.estimated_recall.map_or("unknown".into(), |recall| format!("{recall:.2}")),
            format_time(answer.last_contact_at),
            format_time(answer.next_contact_at),
            answer.manifest_number.map_or("unknown".into(), |number| number.to_string())
        ),
    ]);
    sections.extend(answer.truncated.then(|| "Truncated: the node holds more than the limits allow.".into()));
    sections.extend(answer.catching_up.then(|| CATCHING_UP_NOTE.into()));
    sections.join("\n\n")
}
