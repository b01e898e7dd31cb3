//! `cairn explain`.

use anyhow::Result;
use cairn_client::Explanation;
use cairn_node::config::Scope;

use crate::connection::Connection;
use crate::output::{Output, format_fields, format_list, format_variant};

#[derive(clap::Args)]
pub struct Arguments {
    /// The observation's id: 64 hexadecimal digits
    id: String,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    arguments.connection.run_requests(Scope::Read, async |client| {
        arguments.output.print_result(&client.get_explanation(&arguments.id).await?, format_explanation)
    })
}

fn format_explanation(explanation: &Explanation) -> String {
    format_fields([
        ("id", explanation.id.clone()),
        ("state", format_variant(explanation.state)),
        ("held here as", explanation.storage_class.map_or("not held".into(), format_variant)),
        ("receipted by", format_list(&explanation.receipted_by)),
        ("carried by", format_list(&explanation.carried_by)),
        ("own value", format!("{:.4}", explanation.own_value)),
        ("expected gain", format!("{:.4}", explanation.expected_gain)),
        ("archive term", format!("{:.4}", explanation.archive_term)),
        ("score per byte", format!("{:.3e}", explanation.score)),
        ("reason", explanation.reason.clone()),
    ])
}
