//! `cairn intent`.

use anyhow::{Result, ensure};
use cairn_client::Intent;
use cairn_node::config::Scope;

use super::arguments::{Target, TimeArgument};
use crate::connection::Connection;
use crate::output::{Output, format_table, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Declare or replace a plan to enter an area
    Set {
        /// Any name, by which to replace or delete the intent later
        name: String,
        #[command(flatten)]
        target: Target,
        /// When the robot expects to enter: RFC 3339, or a duration from now such as 90m
        #[arg(long, value_name = "TIME")]
        expected_at: TimeArgument,
        /// When the fleet may stop serving the intent, in the same forms
        #[arg(long, value_name = "TIME")]
        expires_at: Option<TimeArgument>,
    },
    /// List the robot's intents
    List,
    /// Withdraw an intent
    Delete { name: String },
}

pub fn run_command(Arguments { action, output, connection }: Arguments) -> Result<()> {
    let scope = if matches!(action, Action::List) { Scope::Read } else { Scope::Write };
    connection.run_requests(scope, async |client| match action {
        Action::Set { name, target, expected_at, expires_at } => {
            let (geometry, expected_at) = (target.read_geometry()?, expected_at.resolve_timestamp(client).await?);
            let route = target.read_route(client).await?;
            let mut intent = Intent { area: target.area, geometry, route, expected_at, ..Intent::default() };
            if let Some(expires_at) = expires_at {
                intent.expires_at = Some(expires_at.resolve_timestamp(client).await?);
            }
            let intent = client.put_intent(&name, &intent).await?;
            output.print_result(&intent, |intent| format_intents(std::slice::from_ref(intent)))
        }
        Action::List => output.print_result(&client.list_intents().await?, |list| format_intents(&list.intents)),
        Action::Delete { name } => {
            ensure!(client.delete_intent(&name).await?, "intent {name:?} does not exist");
            output.print_result(&serde_json::json!({"deleted": name}), |_| format!("Deleted intent {name:?}."))
        }
    })
}

fn format_intents(intents: &[Intent]) -> String {
    let rows = intents.iter().cloned().map(|intent| {
        let area = intent.area.unwrap_or_else(|| if intent.route.is_some() { "(route)" } else { "(geometry)" }.into());
        [intent.name.unwrap_or_default(), area, format_time(intent.expected_at), format_time(intent.expires_at)]
    });
    format_table(["NAME", "AREA", "EXPECTED", "EXPIRES"], rows)
}
