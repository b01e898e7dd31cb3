//! `cairn query`.

use anyhow::Result;
use cairn_client::{Answer, QueryRequest, RankedHeader, Select};
use cairn_node::config::Scope;

use super::arguments::{Target, TimeArgument};
use crate::connection::Connection;
use crate::output::{Output, format_age, format_bytes, format_table, format_time};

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
    /// Also list observations that add no value
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { target, kinds, since, limit, max_bytes, all, output, connection } = arguments;
    let (geometry, select) = (target.read_geometry()?, all.then_some(Select::All));
    let mut request = QueryRequest { area: target.area, geometry, kinds, since: None, limit, max_bytes, select };
    connection.run_requests(Scope::Read, async |client| {
        if let Some(since) = since {
            request.since = Some(since.into_past().resolve_timestamp(client).await?);
        }
        output.print_result(&client.query_area(&request).await?, format_answer)
    })
}

pub fn format_answer(answer: &Answer) -> String {
    let observations = answer.features.iter().map(|feature| {
        let RankedHeader { header, value } = feature.properties.clone();
        let (captured_at, size) = (format_time(header.captured_at), format_bytes(header.size_bytes));
        [format!("{value:.3}"), header.kind, captured_at, header.source, size, header.id]
    });
    let coverage = answer.coverage.iter().map(|(kind, coverage)| {
        [
            kind.clone(),
            coverage.observation_count.to_string(),
            format!(
                "{} of {} ({:.1}%)",
                coverage.covered_cell_count,
                answer.cell_count,
                100.0 * coverage.covered_share
            ),
            format_age(coverage.newest_age_s),
            format_age(coverage.oldest_age_s),
        ]
    });
    let mut sections = vec![
        if answer.features.is_empty() {
            "No observations listed. The area is unknown, which does not mean that it is safe.".into()
        } else {
            format_table(["VALUE", "KIND", "CAPTURED", "SOURCE", "SIZE", "ID"], observations)
        },
        format_table(["KIND", "OBSERVATIONS", "CELLS COVERED", "NEWEST", "OLDEST"], coverage),
        format!(
            "Last contact: {}. Next contact: {}.",
            format_time(answer.last_contact_at),
            format_time(answer.next_contact_at)
        ),
    ];
    sections.extend(answer.truncated.then(|| "Truncated: the node holds more than the limits allow.".into()));
    sections.extend(answer.catching_up.then(|| "This station is catching up, and may lack observations.".into()));
    sections.join("\n\n")
}
