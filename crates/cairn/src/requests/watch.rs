//! `cairn watch`.

use std::io::{ErrorKind, Write};

use anyhow::Result;
use cairn_client::{Arrivals, Client, WatchRequest};
use cairn_node::config::Scope;

use super::arguments::Target;
use super::query::format_observations;
use crate::connection::Connection;
use crate::output::Output;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// List only these kinds, separated by commas
    #[arg(long, alias = "kind", value_delimiter = ',')]
    kinds: Option<Vec<String>>,
    /// Start after the query or watch of the same node whose JSON had this cursor [default: now]
    #[arg(long)]
    cursor: Option<String>,
    /// Exit after the first arrivals
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    arguments
        .connection
        .run_requests(Scope::Read, async |client| run_until_signal(print_arrivals(client, &arguments)).await.map(drop))
}

async fn print_arrivals(client: &Client, arguments: &Arguments) -> Result<()> {
    let mut request = WatchRequest {
        area: arguments.target.area.clone(),
        geometry: arguments.target.read_geometry()?,
        route: arguments.target.read_route(client).await?,
        kinds: arguments.kinds.clone(),
        cursor: arguments.cursor.clone(),
        ..WatchRequest::default()
    };
    loop {
        let arrivals = client.watch_area(&request).await?;
        if !(arrivals.features.is_empty() && arrivals.pending.is_empty()) {
            match writeln!(std::io::stdout(), "{}", arguments.output.format_result(&arrivals, format_arrivals)?) {
                // A reader that stops early, such as `head`, ends the watch.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                result => result?,
            }
            if arguments.once {
                return Ok(());
            }
        }
        request.cursor = Some(arrivals.cursor);
    }
}

fn format_arrivals(arrivals: &Arrivals) -> String {
    let mut sections = format_observations(&arrivals.features, &arrivals.pending);
    if arrivals.truncated {
        sections.push("Truncated: more arrived than one response lists. Query again.".into());
    }
    sections.join("\n\n")
}
