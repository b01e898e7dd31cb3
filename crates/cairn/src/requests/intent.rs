//! `cairn intent`.

use anyhow::{Result, ensure};
use cairn_client::{Intent, IntentProgress};
use cairn_node::config::Scope;

use super::arguments::{Target, TimeArgument};
use crate::connection::{Connection, ROBOT_RETRY_TIMEOUT};
use crate::output::{Output, format_fields, format_table, format_time};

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
    /// Declare or replace a plan to enter an area, or a request for payloads. On a station, robots upload them first
    #[command(mut_group("ground", |group| group.required(false)))]
    Set {
        /// Any name, by which to replace or delete the intent later
        name: String,
        #[command(flatten)]
        target: Box<Target>,
        /// Fetch only the payloads of these kinds, separated by commas
        #[arg(long, value_delimiter = ',', requires = "ground")]
        kinds: Option<Vec<String>>,
        /// Fetch these pending or missing observations before any other, separated by commas
        #[arg(long, value_delimiter = ',', required_unless_present = "ground")]
        ids: Option<Vec<String>>,
        /// The chance that the robot enters: above 0, and at most 1 [default: 0.9]
        #[arg(long, requires = "ground", value_parser = parse_probability)]
        probability: Option<f64>,
        /// When the robot expects to enter: RFC 3339, or a duration from now such as 90m
        #[arg(long, value_name = "TIME")]
        expected_at: TimeArgument,
        /// When the fleet may stop serving the intent, in the same forms
        #[arg(long, value_name = "TIME")]
        expires_at: Option<TimeArgument>,
    },
    /// List the node's intents
    List,
    /// Show how much of an intent's ground is on board, and what the next passes are expected to add
    Progress { name: String },
    /// Withdraw an intent
    Delete { name: String },
}

/// JSON would turn `nan` and `inf` into null, which means the default.
fn parse_probability(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).ok_or("expected a number above 0 and at most 1")
}

pub fn run_command(Arguments { action, output, connection }: Arguments) -> Result<()> {
    let scope = if matches!(action, Action::List | Action::Progress { .. }) { Scope::Read } else { Scope::Write };
    connection.run_with_retry_timeout(scope, ROBOT_RETRY_TIMEOUT, async |client| match action {
        Action::Set { name, target, kinds, ids, probability, expected_at, expires_at } => {
            let (geometry, expected_at) = (target.read_geometry()?, expected_at.resolve_timestamp(client).await?);
            let route = target.read_route(client).await?;
            let mut intent = Intent {
                area: target.area,
                geometry,
                route,
                kinds,
                ids,
                probability,
                expected_at,
                ..Intent::default()
            };
            if let Some(expires_at) = expires_at {
                intent.expires_at = Some(expires_at.resolve_timestamp(client).await?);
            }
            let intent = client.put_intent(&name, &intent).await?;
            output.print_result(&intent, |intent| format_intents(std::slice::from_ref(intent)))
        }
        Action::List => output.print_result(&client.list_intents().await?, |list| format_intents(&list.intents)),
        Action::Progress { name } => output.print_result(&client.get_intent_progress(&name).await?, format_progress),
        Action::Delete { name } => {
            ensure!(client.delete_intent(&name).await?, "intent {name:?} does not exist");
            output.print_result(&serde_json::json!({"deleted": name}), |_| format!("Deleted intent {name:?}."))
        }
    })
}

fn format_intents(intents: &[Intent]) -> String {
    let rows = intents.iter().cloned().map(|intent| {
        let area = match (intent.area, intent.route, intent.geometry) {
            (Some(area), ..) => area,
            (_, Some(_), _) => "(route)".into(),
            (.., Some(_)) => "(geometry)".into(),
            _ => "-".into(),
        };
        let kinds = intent.kinds.map_or("all".into(), |kinds| kinds.join(","));
        let id_count = intent.ids.map_or(0, |ids| ids.len()).to_string();
        let name = intent.name.unwrap_or_default();
        let probability = intent.probability.map_or("-".into(), |probability| probability.to_string());
        [name, area, format_time(intent.expected_at), format_time(intent.expires_at), kinds, id_count, probability]
    });
    format_table(["NAME", "AREA", "EXPECTED", "EXPIRES", "KINDS", "IDS", "PROBABILITY"], rows)
}

fn format_progress(progress: &IntentProgress) -> String {
    let format_share = |share: Option<f64>| share.map_or("unknown".into(), |share| format!("{share:.2}"));
    let fields = format_fields([
        ("Declared", format_time(progress.declared_at)),
        ("Known to a station", if progress.is_known_to_station { "yes" } else { "not confirmed" }.into()),
        ("Estimated recall", format_share(progress.estimated_recall)),
    ]);
    let rows = progress.passes.iter().map(|pass| {
        [pass.peer.clone(), format_time(pass.start_at), format_time(pass.end_at), format_share(pass.expected_gain)]
    });
    format!("{fields}\n\n{}", format_table(["PEER", "START", "END", "EXPECTED GAIN"], rows))
}
