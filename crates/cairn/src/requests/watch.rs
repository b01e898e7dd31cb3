//! `cairn watch`.

use std::io::{ErrorKind, Write};

use anyhow::Result;
use cairn_client::{Arrivals, Client, Select, WatchRequest};
use cairn_node::config::Scope;

use super::arguments::{Included, Target};
use super::query::{CATCHING_UP_NOTE, format_included, format_observations};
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
    /// Also report redundant and superseded observations
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    included: Included,
    /// Exit after the first changes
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
        select: arguments.all.then_some(Select::All),
        include: arguments.included.list_members(),
        cursor: arguments.cursor.clone(),
        ..WatchRequest::default()
    };
    loop {
        let arrivals = client.watch_area(&request).await?;
        if arrivals.has_changes() {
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
    if arrivals.reset {
        sections.insert(0, "Reset: this is the whole answer, and it replaces everything before it.".into());
    }
    if !arrivals.removed.is_empty() {
        sections.push(format!("Removed from the answer:\n{}", arrivals.removed.join("\n")));
    }
    sections.extend(format_included(arrivals.missing.as_deref(), arrivals.cells.as_deref()));
    if arrivals.truncated {
        sections.push("Truncated: the answer has more entries than one response lists.".into());
    }
    sections.extend(arrivals.catching_up.then(|| CATCHING_UP_NOTE.into()));
    sections.join("\n\n")
}
