//! `cairn archive`: an operator's requests about the packs of a running station.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cairn_client::{Archive, Client, Status};
use cairn_node::config::Scope;
use indicatif::ProgressBar;

use crate::connection::Connection;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Command {
    /// State that the archive's volume is mounted on its directory, so that the station may free local copies
    Confirm,
    /// Read and verify every pack now, and exit with status 1 if any is damaged or unreadable, or a lost payload is not recovered
    Verify,
    /// Treat the packs that the station cannot read as lost, so that it fetches their payloads from its peers
    DeclareLost {
        /// Without it, the command only shows the outage
        #[arg(long)]
        force: bool,
    },
}

pub fn run_command(Arguments { command, connection }: Arguments) -> Result<()> {
    connection.run_requests(Scope::Admin, async |client| match command {
        Command::Confirm => confirm_archive(client).await,
        Command::Verify => verify_archive(client).await,
        Command::DeclareLost { force } => declare_loss(client, force).await,
    })
}

fn get_archive(status: &Status) -> Result<&Archive> {
    status.archive.as_ref().with_context(|| format!("node {:?} has no [archive]", status.node))
}

async fn confirm_archive(client: &Client) -> Result<()> {
    let status = client.get_status().await?;
    let location = &get_archive(&status)?.location;
    client.confirm_archive().await?;
    println!("The archive {location} is confirmed; the station may free the local copies of its packs.");
    Ok(())
}

async fn verify_archive(client: &Client) -> Result<()> {
    let initial_count = get_archive(&client.get_status().await?)?.damaged_object_count;
    client.verify_archive().await?;
    let bar = ProgressBar::new_spinner();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = client.get_status().await?;
        let Archive { error, pending_check_count, damaged_object_count, unrecovered_count, .. } = get_archive(&status)?;
        if let Some(error) = error {
            bail!("the archive is failing, and the station continues with {pending_check_count} pack(s): {error}");
        }
        bar.set_message(format!("{pending_check_count} packs remain"));
        if *pending_check_count == 0 {
            bar.finish_and_clear();
            let damaged_count = damaged_object_count.saturating_sub(initial_count);
            ensure!(
                damaged_count == 0,
                "{damaged_count} pack(s) or index(es) were missing or damaged; the station replaces them from its disk \
                 or its peers"
            );
            // A read or the scrub may have found the damage earlier, and removed its pack from the index.
            ensure!(
                *unrecovered_count == 0,
                "the remaining packs are intact, but the station has lost or missed {unrecovered_count} payload(s), \
                 which it has not recovered from its peers"
            );
            println!("Every archived payload is intact.");
            return Ok(());
        }
    }
}

async fn declare_loss(client: &Client, is_forced: bool) -> Result<()> {
    let status = client.get_status().await?;
    if let Archive { error: Some(error), packed_count, .. } = get_archive(&status)?
        && !is_forced
    {
        bail!("the archive is failing: {error}\n--force voids the receipts of up to {packed_count} payload(s)");
    }
    client.declare_archive_lost().await?;
    println!("The station is removing the unreadable packs from its index; `cairn status` shows its recovery.");
    Ok(())
}
