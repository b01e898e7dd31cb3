//! The changes that an import of the previous fleet signs and publishes: adopted robots, and its own end.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cairn_client::Client;
use cairn_node::config::Scope;
use cairn_node::fleet::abbreviate_list;
use cairn_operator::Operator;

use super::station::{Recipient, confirm_number};
use crate::connection::Connection;
use crate::output::{print_line, print_lines};

const REPLICATION_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const UNSAVED_METRIC: &str = "cairn_unsaved_observations";

#[derive(clap::Args)]
pub struct FinishArguments {
    /// Go on although the station holds observations that no second station has, such as a steady flow of new captures
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_finish_command(operator: &mut Operator, arguments: FinishArguments) -> Result<()> {
    arguments
        .connection
        .run_requests(Scope::Admin, async |client| finish_import(client, operator, arguments.force).await)
}

/// A claim may lack what only one station has, so this first waits until the station's observations are saved.
pub async fn finish_import(client: &Client, operator: &mut Operator, is_forced: bool) -> Result<()> {
    let deadline = Instant::now() + REPLICATION_TIMEOUT;
    while !is_forced && let unsaved_count @ 1.. = count_unsaved(client).await? {
        ensure!(
            Instant::now() < deadline,
            "no second station has {unsaved_count} of the station's observations; try again once {UNSAVED_METRIC} is 0"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    publish_change(client, operator, Operator::finish_import).await
}

async fn count_unsaved(client: &Client) -> Result<u64> {
    let metrics = client.get_metrics().await?;
    let value = str::from_utf8(&metrics)?.lines().find_map(|line| line.strip_prefix(UNSAVED_METRIC)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("the node has no metric {UNSAVED_METRIC}; use a station"))?.parse::<f64>()? as u64)
}

/// Signs `change`, and publishes the manifest. Fails if that would publish any other change, apart from the end of the import,
/// which an earlier attempt may have signed.
pub async fn publish_change(
    client: &Client,
    operator: &mut Operator,
    change: impl FnOnce(&mut Operator) -> Result<()>,
) -> Result<()> {
    let recipient = Recipient::connect(client, operator, true).await?;
    recipient.require_signing_key(operator)?;
    let in_force = recipient.get_manifest()?;
    let [mut own, mut remote] = [operator.get_manifest().clone(), in_force.clone()];
    [&mut own, &mut remote].into_iter().for_each(|manifest| manifest.finish_import(0));
    let unpublished = abbreviate_list(&remote.list_changes(&own));
    ensure!(
        unpublished.is_empty(),
        "run `cairn fleet publish` first, because the directory has these changes: {unpublished}"
    );
    change(operator)?;
    let status = recipient.send_records(&operator.list_manifest_records()).await?;
    confirm_number("manifest", operator.get_manifest_number(), status.manifest_number)?;
    print_lines(&in_force.list_changes(operator.get_manifest()))?;
    print_line(format!("Manifest {} is in force at {:?}.", status.manifest_number, status.node))
}
