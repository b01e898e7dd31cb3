//! `cairn fleet retract`.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use cairn_client::{Client, Header, ListParameters};
use cairn_model::observation::ObservationId;
use cairn_node::config::Scope;
use cairn_operator::Operator;
use cairn_operator::options::parse_time;
use jiff::{SignedDuration, Timestamp};

use crate::connection::Connection;
use crate::output::{format_bytes, format_table, format_time, print_line};

/// Allows the end of today in any time zone.
const MAX_FUTURE: SignedDuration = SignedDuration::from_hours(24);
const PAGE_SIZE: usize = 10_000;

#[derive(clap::Args)]
pub struct RetractArguments {
    /// Observation ids
    #[arg(required_unless_present = "source", conflicts_with = "source")]
    ids: Vec<ObservationId>,
    /// Retract what this node captured from --since to --until
    #[arg(long, requires_all = ["since", "until"])]
    source: Option<String>,
    /// Start of the period, inclusive
    #[arg(long, requires = "source", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// End of the period, exclusive
    #[arg(long, requires = "source", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Accept an --until more than a day in the future
    #[arg(long)]
    force: bool,
    /// Return the observations to the answers
    #[arg(long)]
    undo: bool,
    /// Count the observations that this covers in a station's archive, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Refuses a `time` that is probably a mistyped year, and warns of any other in the future. `effect` says what it does.
pub fn check_not_in_future(option: &str, time: Timestamp, is_forced: bool, effect: &str) -> Result<()> {
    let lead = time.duration_since(Timestamp::now());
    let description = format!("{option} {time} is in the future, so {effect}");
    ensure!(lead <= MAX_FUTURE || is_forced, "{description}; correct it, or pass --force");
    if lead.is_positive() {
        eprintln!("warning: {description}");
    }
    Ok(())
}

pub fn retract_observations(operator: &mut Operator, arguments: RetractArguments) -> Result<()> {
    let RetractArguments { ids, source, since, until, force, undo, dry_run, connection } = arguments;
    let (Some(source), Some(since), Some(until)) = (source, since, until) else {
        if dry_run {
            return connection.run_requests(Scope::Read, async |client| preview_ids(client, &ids).await);
        }
        let ids: Vec<_> = ids.iter().map(|id| id.0).collect();
        return if undo { operator.undo_id_retractions(&ids) } else { operator.retract_ids(&ids) };
    };
    ensure!(since < until, "--until {until} is not after --since {since}");
    if !undo {
        let effect = format!("it covers captures that {source:?} has not made yet");
        check_not_in_future("--until", until, force || dry_run, &effect)?;
    }
    if dry_run {
        return connection.run_requests(Scope::Read, async |client| preview_period(client, source, since..until).await);
    }
    let period = since.as_millisecond()..until.as_millisecond();
    if undo { operator.undo_period_retraction(&source, period) } else { operator.retract_period(&source, period) }
}

async fn preview_ids(client: &Client, ids: &[ObservationId]) -> Result<()> {
    let mut preview = Preview::default();
    for id in ids {
        match client.get_observation(&id.to_string()).await {
            Ok(observation) => preview.add_header(&observation.header),
            Err(error) if error.get_status() == Some(404) => eprintln!("warning: the node does not hold {id}"),
            Err(error) => return Err(error.into()),
        }
    }
    preview.print_table()
}

async fn preview_period(client: &Client, source: String, period: Range<Timestamp>) -> Result<()> {
    let mut parameters = ListParameters {
        source: Some(source),
        datetime: Some(format!("{}/{}", period.start, period.end)),
        limit: Some(PAGE_SIZE),
        ..ListParameters::default()
    };
    let mut preview = Preview::default();
    loop {
        let page = client.list_observations(&parameters).await?;
        // The listing's interval includes its end.
        for feature in page.features.iter().filter(|feature| feature.properties.captured_at < period.end) {
            preview.add_header(&feature.properties);
        }
        parameters.cursor = page.next_cursor;
        if parameters.cursor.is_none() {
            return preview.print_table();
        }
    }
}

/// Totals by source and kind.
#[derive(Default)]
struct Preview(BTreeMap<(String, String), Total>);

struct Total {
    count: u64,
    size_bytes: u64,
    first_at: Timestamp,
    last_at: Timestamp,
}

impl Preview {
    fn add_header(&mut self, header: &Header) {
        let empty = Total { count: 0, size_bytes: 0, first_at: header.captured_at, last_at: header.captured_at };
        let total = self.0.entry((header.source.clone(), header.kind.clone())).or_insert(empty);
        total.count += 1;
        total.size_bytes += header.size_bytes;
        total.first_at = total.first_at.min(header.captured_at);
        total.last_at = total.last_at.max(header.captured_at);
    }

    fn print_table(self) -> Result<()> {
        let count: u64 = self.0.values().map(|total| total.count).sum();
        let rows = self.0.into_iter().map(|((source, kind), total)| {
            let [first, last] = [total.first_at, total.last_at].map(format_time);
            [source, kind, total.count.to_string(), format_bytes(total.size_bytes), first, last]
        });
        let table = format_table(["SOURCE", "KIND", "COUNT", "SIZE", "FIRST CAPTURE", "LAST CAPTURE"], rows);
        print_line(format!("{table}\n\nThis covers {count} observation(s) that the node holds."))
    }
}
