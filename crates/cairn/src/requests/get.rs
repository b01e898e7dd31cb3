//! `cairn get`.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cairn_client::Observation;
use cairn_node::config::Scope;

use crate::connection::Connection;
use crate::output::{Output, format_bytes, format_fields, format_variant, sync_stdout, write_new_file, write_stdout};

#[derive(clap::Args)]
pub struct Arguments {
    /// The observation's id: 64 hexadecimal digits
    id: String,
    /// Also write the verified payload to this new file; with -, write only the payload to standard output
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    payload_path: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    arguments.connection.run_requests(Scope::Read, async |client| {
        let observation = client.get_observation(&arguments.id).await?;
        if let Some(path) = &arguments.payload_path {
            let payload = client.get_payload(&observation.header).await?;
            if path.as_os_str() == "-" {
                write_stdout(&payload)?;
                // A failed flush to a closed pipe would fail again.
                return sync_stdout()
                    .or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(error.into()) });
            }
            write_new_file(path, |file| {
                file.write_all(&payload).with_context(|| format!("cannot write {}", path.display()))
            })?;
        }
        arguments.output.print_result(&observation, format_observation)
    })
}

fn format_observation(observation: &Observation) -> String {
    let Observation { header, state, is_retracted, is_unconfirmed, superseded_by, has_unknown_corrections } =
        observation;
    let mut fields = vec![
        ("id", header.id.clone()),
        ("state", format_variant(state)),
        ("source", header.source.clone()),
        ("captured at", header.captured_at.to_string()),
        ("kind", header.kind.clone()),
        ("position", format!("lat {}, lon {}, radius {} m", header.lat, header.lon, header.radius_m)),
        ("importance", header.importance.to_string()),
        ("properties", header.properties.to_string()),
        ("payload", format!("{}, {}", format_bytes(header.size_bytes), header.media_type)),
        ("payload hash", header.payload_hash.clone()),
    ];
    fields.extend(header.footprint.as_ref().map(|footprint| ("footprint", footprint.to_string())));
    fields.extend(header.width_m.map(|width_m| ("width", format!("{width_m} m"))));
    fields.extend(header.supersedes.iter().map(|id| ("supersedes", id.clone())));
    fields.extend(superseded_by.iter().map(|id| ("superseded by", id.clone())));
    fields.extend(has_unknown_corrections.then(|| ("superseded by", "possibly unknown corrections".into())));
    fields.extend(is_retracted.then(|| ("retracted", "yes".into())));
    fields.extend(is_unconfirmed.then(|| ("unconfirmed", "yes, from a revoked robot".into())));
    format_fields(fields)
}
