//! `cairn put`.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cairn_client::PutParameters;
use cairn_model::observation::DEFAULT_MEDIA_TYPE;
use cairn_node::config::Scope;
use jiff::Timestamp;

use super::payload_file::read_finished_file;
use crate::connection::Connection;
use crate::output::Output;
use cairn_operator::areas::read_geojson;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Arguments {
    /// The payload, or - for standard input. A file that is still being written is refused
    file: PathBuf,
    /// The kind of observation, such as thaw_hole
    #[arg(long)]
    kind: String,
    /// Degrees north
    #[arg(long)]
    lat: f64,
    /// Degrees east
    #[arg(long)]
    lon: f64,
    /// RFC 3339 [default: the file's modification time, so that a repeated put gives the same id; for -, now]
    #[arg(long, value_name = "TIME")]
    captured_at: Option<Timestamp>,
    /// The radius of the observed ground in metres [default: 0]
    #[arg(long)]
    radius_m: Option<f64>,
    /// In place of --radius-m: a GeoJSON file with one LineString or Polygon of at most 64 vertices
    #[arg(long, value_name = "FILE", conflicts_with = "radius_m")]
    footprint: Option<PathBuf>,
    /// The full width of a LineString footprint in metres [default: 0]
    #[arg(long, requires = "footprint")]
    width_m: Option<f64>,
    /// The ids of the observations that this one corrects, separated by commas
    #[arg(long, value_name = "IDS")]
    supersedes: Option<String>,
    /// Above 0 and at most 1 [default: 1]
    #[arg(long)]
    importance: Option<f64>,
    /// A JSON object of at most 1,024 bytes
    #[arg(long, value_name = "JSON")]
    properties: Option<String>,
    /// The media type of the payload
    #[arg(long, default_value = DEFAULT_MEDIA_TYPE)]
    media_type: String,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { file, kind, lat, lon, radius_m, width_m, supersedes, importance, properties, media_type, .. } =
        arguments;
    let (payload, default_time) = if file.as_os_str() == "-" {
        let input = File::from(std::io::stdin().as_fd().try_clone_to_owned()?);
        (read_finished_file(input).context("cannot put standard input")?.0, Timestamp::now())
    } else {
        let input = File::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let (payload, modified_at) =
            read_finished_file(input).with_context(|| format!("cannot put {}", file.display()))?;
        (payload, modified_at.try_into()?)
    };
    let captured_at = arguments.captured_at.unwrap_or(default_time);
    let footprint =
        arguments.footprint.as_deref().map(read_geojson).transpose()?.map(|footprint| footprint.to_string());
    let parameters =
        PutParameters { kind, lat, lon, captured_at, radius_m, importance, properties, footprint, width_m, supersedes };
    arguments.connection.run_requests(Scope::Write, async |client| {
        let response = client.put_observation(&parameters, &media_type, payload).await?;
        response.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        arguments.output.print_result(&response, |response| response.id.clone())
    })
}
