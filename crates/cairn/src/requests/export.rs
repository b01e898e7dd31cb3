//! `cairn export`.

use std::collections::HashSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cairn_client::{Client, Feature, Footprint, Header, ListParameters, Page, Properties, Timestamp};
use cairn_model::observation::ObservationId;
use cairn_node::config::Scope;
use futures_util::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use super::arguments::TimeArgument;
use super::export_cursor::{CaptureInterval, ExportCursor};
use crate::connection::Connection;
use crate::output::{create_temporary_file, sync_directory, sync_stdout, write_new_file};
use crate::signals::run_until_signal;

const PAGE_SIZE: usize = 1000;
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
/// More successive downloads with status 503 show an outage, in which the retries of each further one would take seconds.
const MAX_UNAVAILABLE_COUNT: usize = 64;
const CSV_HEADER: &str = "id,source,captured_at,kind,lat,lon,radius_m,importance,media_type,size_bytes,payload_hash,\
    retracted,properties,payload_path,footprint,width_m,supersedes,superseded_by,has_unknown_corrections,is_unconfirmed\n";

#[derive(clap::Args)]
pub struct Arguments {
    /// The new file to write; by default, standard output
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    output_path: Option<PathBuf>,
    /// By default from the extension of --output (.csv, .geojsonl, .geojsons or .parquet), and csv on standard output
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    /// Also write each verified payload into this directory; those already there are not fetched again
    #[arg(long = "payloads", value_name = "DIR")]
    payload_directory: Option<PathBuf>,
    /// Export only what a query of this named area matches
    #[arg(long, value_name = "NAME")]
    area: Option<String>,
    /// Export only positions in this box, in degrees
    #[arg(long, value_name = "WEST,SOUTH,EAST,NORTH", allow_hyphen_values = true)]
    bbox: Option<String>,
    /// Ignore earlier captures: RFC 3339, a date in UTC, or an age such as 6h
    #[arg(long, value_name = "TIME")]
    since: Option<TimeArgument>,
    /// Ignore later captures: RFC 3339, a date in UTC, which includes that day, or an age such as 6h
    #[arg(long, value_name = "TIME")]
    until: Option<TimeArgument>,
    /// Export only this kind
    #[arg(long)]
    kind: Option<String>,
    /// Export only the captures of this node
    #[arg(long, value_name = "NODE")]
    source: Option<String>,
    /// Export only what has arrived since the export from the same node that printed this cursor, or was after its --until
    #[arg(long)]
    cursor: Option<ExportCursor>,
    /// Export what a node can list even while it is catching up or cannot read a header, and may lack observations
    #[arg(long)]
    partial: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Csv,
    /// One GeoJSON Feature per line
    Geojsonseq,
    /// The same, each after the record separator of RFC 8142
    Geojsons,
    #[cfg(feature = "archive")]
    Geoparquet,
}

/// Every member is always present, because some readers take the columns from the first rows.
#[derive(Serialize)]
pub struct Row {
    #[serde(flatten, with = "HeaderColumns")]
    pub header: Header,
    pub retracted: bool,
    pub is_unconfirmed: bool,
    pub superseded_by: Vec<String>,
    pub has_unknown_corrections: bool,
    /// Relative to the payload directory.
    pub payload_path: Option<String>,
}

#[derive(Serialize)]
#[serde(remote = "Header")]
struct HeaderColumns {
    id: String,
    source: String,
    captured_at: Timestamp,
    kind: String,
    lat: f64,
    lon: f64,
    radius_m: f64,
    importance: f64,
    media_type: String,
    #[serde(serialize_with = "Properties::serialize_for_gdal")]
    properties: Properties,
    size_bytes: u64,
    payload_hash: String,
    footprint: Option<Footprint>,
    width_m: Option<f64>,
    supersedes: Vec<String>,
}

#[derive(Default)]
struct Summary {
    row_count: usize,
    /// The rows without a payload.
    missing_payload_count: usize,
    resume_cursor: ExportCursor,
    /// Whether any page was partial.
    is_partial: bool,
    /// That of the last page.
    missing_count: u64,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let path = arguments.output_path.as_deref().filter(|path| path.as_os_str() != "-");
    let format = arguments.format.map_or_else(|| path.map_or(Ok(Format::Csv), infer_format), Ok)?;
    let write_export = |output: &mut dyn Write| {
        let summary = arguments.connection.run_requests(Scope::Read, async |client| {
            run_until_signal(export_observations(client, &arguments, format, output)).await?.context("interrupted")
        })?;
        if let Some(directory) = &arguments.payload_directory {
            sync_payload_names(directory).with_context(|| format!("cannot sync {}", directory.display()))?;
        }
        anyhow::Ok(summary)
    };
    let summary = match path {
        Some(path) => write_new_file(path, write_export)?,
        None => {
            match write_export(&mut std::io::stdout().lock()).and_then(|summary| Ok(sync_stdout().map(|()| summary)?)) {
                Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
                    return Ok(());
                }
                result => result?,
            }
        }
    };
    let Summary { row_count, missing_payload_count, resume_cursor, is_partial, missing_count } = summary;
    if is_partial {
        eprintln!(
            "warning: the export is partial: the node is catching up or cannot read a header, and lacks at least \
             {missing_count} observations of other stations"
        );
    } else if missing_count > 0 {
        eprintln!("{missing_count} observations at other stations have not yet reached this one.");
    }
    eprintln!("Exported {row_count} observations. To export later arrivals, pass --cursor {resume_cursor}");
    ensure!(
        missing_payload_count == 0,
        "the node no longer holds or cannot read {missing_payload_count} of the payloads, whose rows have no payload_path"
    );
    Ok(())
}

fn infer_format(path: &Path) -> Result<Format> {
    match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("csv") => Ok(Format::Csv),
        Some("geojsonl") => Ok(Format::Geojsonseq),
        Some("geojsons") => Ok(Format::Geojsons),
        #[cfg(feature = "archive")]
        Some("parquet" | "geoparquet") => Ok(Format::Geoparquet),
        #[cfg(not(feature = "archive"))]
        Some("parquet" | "geoparquet") => bail!("GeoParquet needs an executable with the Cargo feature `archive`"),
        _ => bail!("--output {} does not end in .csv, .geojsonl, .geojsons or .parquet; pass --format", path.display()),
    }
}

/// Makes durable the names of the payload files, and of the directories that an export may have created for them.
fn sync_payload_names(directory: &Path) -> std::io::Result<()> {
    let subdirectories = (0..=u8::MAX).map(|byte| directory.join(format!("{byte:02x}")));
    for path in subdirectories.chain(directory.ancestors().map(Path::to_owned)) {
        match sync_directory(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}

async fn export_observations(
    client: &Client,
    arguments: &Arguments,
    format: Format,
    output: &mut dyn Write,
) -> Result<Summary> {
    let interval = resolve_interval(client, arguments).await?;
    let parameters = build_parameters(client, arguments, interval).await?;
    let bar = create_progress_bar(client, &parameters).await?;
    let mut summary = Summary::default();
    let mut buffer = Vec::from(if format == Format::Csv { CSV_HEADER } else { "" });
    #[cfg(feature = "archive")]
    let mut parquet = super::export_parquet::ParquetEncoder::new()?;
    // A repaired payload arrives again, and the listings below can overlap.
    let mut written_prefixes = HashSet::<[u8; 16]>::new();
    let unavailable_count = AtomicUsize::new(0);
    let mut write_page = async |mut page: Page, summary: &mut Summary| {
        for feature in std::mem::take(&mut page.features) {
            let id: ObservationId = feature.id.parse()?;
            if written_prefixes.insert(*id.0.first_chunk().expect("an id has at least 16 bytes")) {
                page.features.push(feature);
            }
        }
        let rows = build_rows(client, page, arguments.payload_directory.as_deref(), &unavailable_count, &bar).await?;
        summary.row_count += rows.len();
        if arguments.payload_directory.is_some() {
            summary.missing_payload_count += rows.iter().filter(|row| row.properties.payload_path.is_none()).count();
        }
        match format {
            Format::Csv => encode_csv(&rows, &mut buffer)?,
            Format::Geojsonseq => encode_features(&rows, b"", &mut buffer)?,
            Format::Geojsons => encode_features(&rows, b"\x1e", &mut buffer)?,
            #[cfg(feature = "archive")]
            Format::Geoparquet => parquet.encode_rows(rows.into_iter().map(|row| row.properties), &mut buffer)?,
        }
        output.write_all(&buffer)?;
        buffer.clear();
        anyhow::Ok(())
    };
    // The listing from the cursor comes last, so that its own cursor is after every row of all.
    let export_cursor = arguments.cursor.clone().unwrap_or_default();
    for (deferred, cursor) in export_cursor.list_deferred_intervals(interval) {
        let parameters = ListParameters { datetime: deferred.format_parameter(), cursor, ..parameters.clone() };
        visit_pages(client, parameters, &mut summary, &mut write_page).await?;
    }
    let listing_cursor = visit_pages(client, parameters, &mut summary, &mut write_page).await?;
    summary.resume_cursor = export_cursor.add_export(listing_cursor, interval.until);
    #[cfg(feature = "archive")]
    if format == Format::Geoparquet {
        output.write_all(&parquet.finish()?)?;
    }
    Ok(summary)
}

/// Requests each page while `visit_page` handles the one before it. Returns the listing's `resume_cursor`.
async fn visit_pages(
    client: &Client,
    parameters: ListParameters,
    summary: &mut Summary,
    mut visit_page: impl AsyncFnMut(Page, &mut Summary) -> Result<()>,
) -> Result<String> {
    let request_page = |cursor: Option<String>, partial| {
        let (client, parameters) = (
            client.clone(),
            ListParameters { cursor: cursor.clone(), limit: Some(PAGE_SIZE), partial, ..parameters.clone() },
        );
        (cursor, tokio::spawn(async move { client.list_observations(&parameters).await }))
    };
    let mut partial = parameters.partial;
    let mut request = request_page(parameters.cursor.clone(), partial);
    loop {
        let (cursor, response) = request;
        let page = match response.await? {
            // The download of a corrupt payload makes a station catch up until it has another copy. If that download has
            // failed, the status is 1 in any case, so the export goes on with partial pages.
            Err(error) if error.get_status() == Some(503) && summary.row_count > 0 => {
                if summary.missing_payload_count > 0 {
                    partial = Some(true);
                }
                request_page(cursor, partial).1.await??
            }
            result => result?,
        };
        let next_request = page.next_cursor.clone().map(|cursor| request_page(Some(cursor), partial));
        let resume_cursor = page.resume_cursor.clone();
        summary.is_partial |= page.partial;
        summary.missing_count = page.missing_count;
        visit_page(page, summary).await?;
        let Some(next_request) = next_request else { return Ok(resume_cursor) };
        request = next_request;
    }
}

async fn resolve_interval(client: &Client, arguments: &Arguments) -> Result<CaptureInterval> {
    let resolve_bound = async |time: Option<TimeArgument>| match time {
        Some(time) => time.into_past().resolve_timestamp(client).await.map(Some),
        None => Ok(None),
    };
    Ok(CaptureInterval {
        since: resolve_bound(arguments.since).await?,
        until: resolve_bound(arguments.until.map(TimeArgument::into_inclusive_end)).await?,
    })
}

async fn build_parameters(client: &Client, arguments: &Arguments, interval: CaptureInterval) -> Result<ListParameters> {
    if let Some(name) = &arguments.kind {
        let names: Vec<_> = client.get_fleet().await?.kinds.into_iter().map(|kind| kind.name).collect();
        if !names.contains(name) {
            eprintln!("warning: --kind {name:?} is not among the manifest's kinds {names:?}");
        }
    }
    Ok(ListParameters {
        area: arguments.area.clone(),
        bbox: arguments.bbox.clone(),
        datetime: interval.format_parameter(),
        kind: arguments.kind.clone(),
        source: arguments.source.clone(),
        cursor: arguments.cursor.as_ref().and_then(ExportCursor::get_listing_cursor),
        limit: None,
        partial: arguments.partial.then_some(true),
    })
}

/// The total is known only without a filter.
async fn create_progress_bar(client: &Client, parameters: &ListParameters) -> Result<ProgressBar> {
    let (bar, template) =
        if *parameters == (ListParameters { partial: parameters.partial, ..ListParameters::default() }) {
            let total_count = client.get_status().await?.observation_count;
            (ProgressBar::new(total_count), "{wide_bar} {human_pos}/{human_len} observations, {eta} left")
        } else {
            (ProgressBar::new_spinner(), "{spinner} {human_pos} observations in {elapsed}")
        };
    let bar = bar.with_style(ProgressStyle::with_template(template)?).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    Ok(bar)
}

async fn build_rows(
    client: &Client,
    page: Page,
    payload_directory: Option<&Path>,
    unavailable_count: &AtomicUsize,
    bar: &ProgressBar,
) -> Result<Vec<Feature<Row>>> {
    let Page { features, retracted_ids, unconfirmed_ids, superseded_by, ids_with_unknown_corrections, .. } = page;
    let build_row = async |Feature { r#type, id, geometry, properties: header }| {
        let payload_path = match payload_directory {
            Some(directory) => download_payload(client, &header, directory, unavailable_count).await?,
            None => None,
        };
        bar.inc(1);
        let superseded_by = superseded_by.get(&id).cloned().unwrap_or_default();
        let (retracted, has_unknown_corrections) =
            (retracted_ids.contains(&id), ids_with_unknown_corrections.contains(&id));
        let is_unconfirmed = unconfirmed_ids.contains(&id);
        let properties =
            Row { retracted, is_unconfirmed, superseded_by, has_unknown_corrections, header, payload_path };
        Ok(Feature { r#type, id, geometry, properties })
    };
    futures_util::stream::iter(features).map(&build_row).buffered(CONCURRENT_DOWNLOAD_COUNT).try_collect().await
}

/// Returns the path below `directory`, or `None` if the node has evicted or quarantined the payload since listing it,
/// or cannot read it. `unavailable_count` counts the downloads with status 503 since the last successful one.
async fn download_payload(
    client: &Client,
    header: &Header,
    directory: &Path,
    unavailable_count: &AtomicUsize,
) -> Result<Option<String>> {
    // Parsing keeps a faulty node from choosing the path.
    let id = header.id.parse::<ObservationId>()?.to_string();
    let relative_path = format!("{}/{id}", &id[..2]);
    let path = directory.join(&relative_path);
    if tokio::fs::read(&path).await.is_ok_and(|payload| *blake3::hash(&payload).to_hex() == header.payload_hash) {
        // Another program may have just written it.
        tokio::fs::File::open(&path).await?.sync_all().await?;
        return Ok(Some(relative_path));
    }
    let payload = match client.get_payload(header).await {
        Err(error) if matches!(error.get_status(), Some(404 | 500 | 503)) => {
            if error.get_status() == Some(503)
                && unavailable_count.fetch_add(1, Ordering::Relaxed) >= MAX_UNAVAILABLE_COUNT
            {
                return Err(error)
                    .context(format!("more than {MAX_UNAVAILABLE_COUNT} successive payloads are unavailable"));
            }
            eprintln!("warning: cannot download payload {id}: {error}");
            return Ok(None);
        }
        result => result?,
    };
    unavailable_count.store(0, Ordering::Relaxed);
    let write_payload = move || {
        let subdirectory = path.with_file_name("");
        std::fs::create_dir_all(&subdirectory).with_context(|| format!("cannot create {}", subdirectory.display()))?;
        let mut file = create_temporary_file(&path)?;
        file.write_all(&payload)?;
        file.as_file().sync_all()?;
        anyhow::Ok(file.persist(&path)?)
    };
    tokio::task::spawn_blocking(write_payload).await??;
    Ok(Some(relative_path))
}

fn encode_features(rows: &[Feature<Row>], line_prefix: &[u8], buffer: &mut Vec<u8>) -> Result<()> {
    for row in rows {
        buffer.extend(line_prefix);
        serde_json::to_writer(&mut *buffer, row)?;
        buffer.push(b'\n');
    }
    Ok(())
}

fn encode_csv(rows: &[Feature<Row>], buffer: &mut Vec<u8>) -> Result<()> {
    // A spreadsheet may also split at semicolons, which media types have. The writer quotes any field with this byte.
    let mut writer = csv::WriterBuilder::new().comment(Some(b';')).from_writer(buffer);
    for Feature {
        properties: Row { header, retracted, is_unconfirmed, superseded_by, has_unknown_corrections, payload_path },
        ..
    } in rows
    {
        writer.serialize((
            (&header.id, escape_formula(&header.source), header.captured_at, escape_formula(&header.kind)),
            (header.lat, header.lon, header.radius_m, header.importance),
            (escape_formula(&header.media_type), header.size_bytes, &header.payload_hash, retracted),
            (escape_json_formulas(&serde_json::to_string(&header.properties)?), payload_path),
            (header.footprint.as_ref().map(ToString::to_string), header.width_m),
            (header.supersedes.join(","), superseded_by.join(","), has_unknown_corrections, is_unconfirmed),
        ))?;
    }
    Ok(writer.flush()?)
}

/// Returns whether a spreadsheet may evaluate a cell with `text`, or drop its apostrophe. It may take quotes as delimiters.
fn needs_escape(text: &str) -> bool {
    text.trim_start_matches(|character: char| character.is_whitespace() || character == '"')
        .starts_with(['=', '+', '-', '@', '\''])
}

/// Prefixes an apostrophe where a spreadsheet would evaluate `text`. That includes each part after a semicolon, because
/// one that splits only there ignores the field's quotes. Removing one apostrophe from each part restores `text`.
fn escape_formula(text: &str) -> String {
    let escape_part = |part| [if needs_escape(part) { "'" } else { "" }, part];
    text.split_inclusive(';').flat_map(escape_part).collect()
}

/// As [`escape_formula`], but keeps the value of the JSON `text`, in which only strings have semicolons.
fn escape_json_formulas(text: &str) -> String {
    let mut parts = text.split(';');
    let first = parts.next();
    first.into_iter().chain(parts.flat_map(|part| [if needs_escape(part) { r"\u003b" } else { ";" }, part])).collect()
}
