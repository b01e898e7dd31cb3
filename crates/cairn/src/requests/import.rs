//! `cairn import`: sends the observations on a disk or in a bucket to a running station.
//!
//! It first [compares the manifests](super::import_manifests). The status is 1, and the rest is imported, if the source has any of these:
//!
//! - damaged or unreadable records, missing packs, an incomplete listing, a damaged newest manifest, or another fleet's
//!   observations;
//! - an index or a status that lists what its files lack, or the marker `quarantine/records-missing`;
//! - a manifest that has diverged from the station's, with changes that the station lacks. Repeat the listed changes,
//!   and publish;
//! - a data disk that is absent, unused or the station's own, or no file `generation`;
//! - an archive and a lost index, unless that archive, with its `cairn-archive.json`, is among the sources;
//! - an index that is lost or lacks commits, unless the records add up to their total size in `generation`. Releases up
//!   to 0.3.0 wrote no total.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cairn_client::{Client, Role};
use cairn_core::inspection::decode_lost_aliases;
use cairn_model::alias::AliasSet;
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::Envelope;
use cairn_model::frame::Frame;
use cairn_model::transfer::TransferClass;
use cairn_node::config::Scope;
use cairn_store::{Extracted, Extraction, IndexView, ListedPayload, scan_pack};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::mpsc;

use super::import_manifests::SourceManifests;
use super::import_sources::{ArchiveClaim, UnlistedArchive, find_data_directories};
use crate::connection::{Connection, read_file};
use crate::fleet::FleetDirectory;
use crate::signals::run_until_signal;

/// Requests in progress share the station's syncs.
const CONCURRENT_REQUEST_COUNT: usize = 16;
/// A full station with an archive has room again once it has uploaded a pack.
const FULL_STATION_TIMEOUT: Duration = Duration::from_secs(60);
const FULL_STATION_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// A node's data directory or bundle, an archive's directory, s3://BUCKET, or one .pack file; it is only read
    #[arg(required = true, value_name = "SOURCE")]
    sources: Vec<String>,
    /// Import although the station lacks revocations, retractions or confirmations of the sources, such as a thief's
    #[arg(long)]
    discard: bool,
    /// In a successor: sign and publish the keys that this robot has in the sources, so that its observations are valid
    #[arg(long, value_name = "NAME")]
    adopt: Vec<String>,
    #[command(flatten)]
    fleet_directory: FleetDirectory,
    #[command(flatten)]
    connection: Connection,
}

/// What the thread that reads the sources finds.
enum Finding {
    Observation {
        envelope: Box<Envelope>,
        payload: Bytes,
    },
    Damage(String),
    /// A data directory's index lists it, and its segments lack it.
    Absent(ListedPayload),
}

type FindingSender = mpsc::Sender<Finding>;

enum Outcome {
    Imported,
    AlreadyHeld,
    Skipped(String),
    OnlyInArchive,
}

#[derive(Default)]
struct Summary {
    imported_count: u64,
    held_count: u64,
    problem_count: u64,
    only_in_archive_count: u64,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (mut sources, mut problems, mut unlisted_archives) = (Vec::new(), Vec::new(), Vec::new());
    let mut manifests = SourceManifests::default();
    for text in &arguments.sources {
        for source in Source::parse(text, &mut problems)? {
            if let Source::DataDirectory(directory) = &source {
                manifests.add_data_directory(Path::new(text), directory);
                unlisted_archives.extend(UnlistedArchive::find(Path::new(text), directory)?);
            }
            sources.push(source);
        }
    }
    for source in &sources {
        if !unlisted_archives.is_empty()
            && let Some(claim) = source.read_claim()
        {
            unlisted_archives.retain(|archive| !archive.has_claim(&claim));
        }
    }
    problems.extend(unlisted_archives.iter().map(UnlistedArchive::describe_problem));
    problems.iter().for_each(|problem| eprintln!("skipped: {problem}"));
    let mut summary = Summary { problem_count: problems.len() as u64, ..Summary::default() };
    let result = arguments.connection.run_requests(Scope::Admin, async |client| {
        let status = client.get_status().await?;
        ensure!(status.role == Role::Station, "node {:?} is not a station", status.node);
        // What the station already holds is never sent, so its own refusal is not enough.
        let is_revoked = client.get_fleet().await?.nodes.iter().any(|node| node.name == status.node && node.revoked);
        ensure!(!is_revoked, "station {:?} is revoked, so no import would reach another one", status.node);
        for directory in sources.iter().filter_map(|source| source.find_running_directory(&status.node)) {
            summary.problem_count += 1;
            eprintln!(
                "skipped: {directory:?} is the station's own data directory; import the old disk's directory itself"
            );
        }
        #[cfg(feature = "archive")]
        for problem in offer_archived_manifests(client, &sources, &mut manifests).await? {
            summary.problem_count += 1;
            eprintln!("skipped: {problem}");
        }
        if !arguments.adopt.is_empty() {
            manifests.adopt_robots(client, &arguments.fleet_directory.path, &arguments.adopt).await?;
        }
        manifests.check_changes(client, arguments.discard).await?;
        run_until_signal(import_sources(client, sources, &mut summary)).await?.context("interrupted")
    });
    let Summary { imported_count, held_count, problem_count, only_in_archive_count } = summary;
    println!("Imported {imported_count} observations; the station already held {held_count}.");
    result?;
    if only_in_archive_count > 0 {
        eprintln!(
            "skipped: {only_in_archive_count} observation(s) are only in the source station's packs; also import the \
             location in its [archive]"
        );
    }
    let skipped_count = problem_count + only_in_archive_count;
    ensure!(skipped_count == 0, "{skipped_count} damaged, missing or refused item(s) were skipped");
    let finish = async |client: &Client| manifests.finish_succession(client, &arguments.fleet_directory.path).await;
    arguments.connection.run_requests(Scope::Admin, finish)
}

async fn import_sources(client: &Client, sources: Vec<Source>, summary: &mut Summary) -> Result<()> {
    let read_observations = move |sender: &FindingSender| {
        let mut extracted = AliasSet::new();
        sources.iter().try_for_each(|source| source.read_observations(&mut extracted, sender))?;
        Ok((sources, extracted))
    };
    let (sources, extracted) = import_findings(client, summary, read_observations).await?;
    // Only now, because one source may have supplied what another lacks.
    let read_absent_payloads = move |sender: &FindingSender| {
        sources.iter().try_for_each(|source| source.read_absent_payloads(&extracted, sender))
    };
    import_findings(client, summary, read_absent_payloads).await
}

enum Source {
    DataDirectory(PathBuf),
    PackFile(PathBuf),
    #[cfg(feature = "archive")]
    Archive(cairn_archive::Location),
}

impl Source {
    /// Adds to `problems` what shows that the sources are not all that `text` stands for.
    fn parse(text: &str, problems: &mut Vec<String>) -> Result<Vec<Self>> {
        let path = Path::new(text);
        if path.is_file() && path.extension().is_some_and(|extension| extension == "pack") {
            return Ok(vec![Self::PackFile(path.into())]);
        }
        let mut sources = Vec::new();
        if path.is_dir() {
            let directories = find_data_directories(path, problems).with_context(|| format!("cannot read {text}"))?;
            sources.extend(directories.into_iter().map(Self::DataDirectory));
        }
        // Beside a data directory, an archive without packs is no error.
        let is_unused =
            !sources.is_empty() && path.join("packs").read_dir().is_ok_and(|mut packs| packs.next().is_none());
        if text.contains("://") || path.join("packs").is_dir() && !is_unused {
            sources.push(Self::parse_archive(text)?);
        }
        if sources.is_empty() {
            bail!("{text} is not a .pack file, or a directory with segments/, data/segments/ or packs/ in it");
        }
        Ok(sources)
    }

    fn parse_archive(text: &str) -> Result<Self> {
        #[cfg(feature = "archive")]
        return Ok(Self::Archive(cairn_archive::Location::parse(text, Path::new(""), None, None)?));
        #[cfg(not(feature = "archive"))]
        bail!("{text} is an archive, and this executable was built without the Cargo feature `archive`");
    }

    /// Returns this data directory if the node `name` is running on it.
    fn find_running_directory(&self, name: &str) -> Option<&Path> {
        let Self::DataDirectory(directory) = self else { return None };
        let store = Extraction::new(directory);
        (store.read_node_name()? == name && store.is_in_use()).then_some(directory)
    }

    /// Returns `None` unless this is an archive with a readable claim.
    fn read_claim(&self) -> Option<ArchiveClaim> {
        #[cfg(feature = "archive")]
        if let Self::Archive(location) = self {
            let bucket = cairn_archive::Bucket::open(location.clone()).ok()?;
            let (owner, id) = cairn_archive::read_claim_identity(&bucket).ok()??;
            return Some(ArchiveClaim { node: owner.node, id });
        }
        None
    }

    /// Adds the aliases that it finds in a data directory to `extracted`.
    fn read_observations(&self, extracted: &mut AliasSet, sender: &FindingSender) -> Result<()> {
        match self {
            Self::DataDirectory(directory) => read_data_directory(directory, extracted, sender)
                .with_context(|| format!("cannot read {}", directory.display())),
            Self::PackFile(path) => {
                let pack = Bytes::from(read_file(path)?);
                let hash = path.file_stem().and_then(|stem| blake3::Hash::from_hex(stem.as_encoded_bytes()).ok());
                send_pack(
                    &path.display().to_string(),
                    &pack,
                    hash.is_none_or(|hash| hash == blake3::hash(&pack)),
                    sender,
                )
            }
            #[cfg(feature = "archive")]
            Self::Archive(location) => {
                read_archive(location.clone(), sender).with_context(|| format!("cannot read {location}"))
            }
        }
    }

    /// Sends what a data directory's index lists beyond `extracted`.
    fn read_absent_payloads(&self, extracted: &AliasSet, sender: &FindingSender) -> Result<()> {
        let Self::DataDirectory(directory) = self else { return Ok(()) };
        let result = IndexView::open(directory).and_then(|index| {
            // The extraction has reported what may be missing without an index.
            let Some(index) = index else { return Ok(()) };
            index.visit_payloads(|payload| {
                if !extracted.contains(payload.alias) {
                    let _ = send_finding(sender, Finding::Absent(payload));
                }
            })?;
            let mut lost = index.list_lost_aliases()?;
            for (key, value) in index.read_entries()? {
                lost.insert_all(&decode_lost_aliases(&key, &value).unwrap_or_default());
            }
            for alias in lost.difference(extracted).iter() {
                let _ =
                    send_finding(sender, Finding::Damage(format!("{} has lost alias {alias}", directory.display())));
            }
            Ok(())
        });
        result.or_else(|error| {
            let damage = format!("the index of {} may list more observations: {error}", directory.display());
            send_finding(sender, Finding::Damage(damage))
        })
    }
}

fn send_finding(sender: &FindingSender, finding: Finding) -> Result<()> {
    sender.blocking_send(finding).ok().context("the import has stopped")
}

fn read_data_directory(directory: &Path, extracted: &mut AliasSet, sender: &FindingSender) -> Result<()> {
    let (mut result, mut whole, mut damaged) = (Ok(()), AliasSet::new(), Vec::new());
    Extraction::new(directory).visit_records(|record| {
        let finding = match record {
            Extracted::Whole { envelope, payload } => {
                extracted.insert(envelope.alias());
                whole.insert(envelope.alias());
                Finding::Observation { envelope: envelope.into(), payload }
            }
            Extracted::Damaged(envelope) => {
                extracted.insert(envelope.alias());
                damaged.push((envelope.alias(), envelope.id()));
                return true;
            }
            Extracted::Unidentified(cause) => Finding::Damage(format!("in {}, {cause}", directory.display())),
        };
        result = send_finding(sender, finding);
        result.is_ok()
    })?;
    // The remainder of a truncated record stays in its segment after the node has fetched the payload again.
    for (_, id) in damaged.into_iter().filter(|(alias, _)| !whole.contains(*alias)) {
        send_finding(sender, Finding::Damage(format!("id {id} in {} is incomplete or damaged", directory.display())))?;
    }
    result
}

/// Sends every intact record, also of a damaged pack.
fn send_pack(name: &str, pack: &Bytes, has_expected_hash: bool, sender: &FindingSender) -> Result<()> {
    let scan = scan_pack(pack);
    if scan.damaged_bytes > 0 || scan.entries.is_empty() || !has_expected_hash {
        let damage = format!("{name} is missing or damaged; it has {} intact observation(s)", scan.entries.len());
        send_finding(sender, Finding::Damage(damage))?;
    }
    scan.entries.into_iter().try_for_each(|entry| {
        let start = entry.get_payload_offset() as usize;
        let payload = pack.slice(start..start + entry.envelope.header().size_bytes as usize);
        send_finding(sender, Finding::Observation { envelope: entry.envelope.into(), payload })
    })
}

/// Adds the newest manifest of each archive among `sources` to `manifests`, and returns the problems.
#[cfg(feature = "archive")]
async fn offer_archived_manifests(
    client: &Client,
    sources: &[Source],
    manifests: &mut SourceManifests,
) -> Result<Vec<String>> {
    let mut problems = Vec::new();
    for source in sources {
        let Source::Archive(location) = source else { continue };
        let read_manifest =
            || anyhow::Ok(cairn_archive::read_newest_manifest(&cairn_archive::Bucket::open(location.clone())?, 0)?);
        let search = tokio::task::block_in_place(read_manifest).with_context(|| format!("cannot read {location}"))?;
        problems.extend(search.error.map(|error| error.to_string()));
        let mut pages = cairn_node::fleet::HeldPages::default();
        for page in super::import_manifests::decode_pages(search.files.iter().map(|file| file.bytes.clone()))? {
            pages.insert_page(page);
        }
        if !search.files.is_empty()
            && let Err(error) = manifests.add_archive(client, pages).await
        {
            problems.push(format!("the manifest: {error:#}"));
        }
    }
    Ok(problems)
}

#[cfg(feature = "archive")]
fn read_archive(location: cairn_archive::Location, sender: &FindingSender) -> Result<()> {
    let bucket = cairn_archive::Bucket::open(location)?;
    let cairn_archive::PackListing { packs, error } = cairn_archive::list_packs(&bucket, |_| true)?;
    ensure!(!packs.is_empty() || error.is_some(), "it holds no packs");
    if let Some(error) = error {
        send_finding(sender, Finding::Damage(error.to_string()))?;
    }
    for pack in packs.iter().rev() {
        match cairn_archive::read_pack(&bucket, &pack.hash) {
            Ok(bytes) => send_pack(&pack.get_name(), &bytes, blake3::hash(&bytes) == pack.hash, sender)?,
            // One denied or unreadable pack must not cost the others.
            Err(error) if bucket.visit_objects("packs/00", |_| false).is_ok() => {
                send_finding(sender, Finding::Damage(format!("{} is unreadable: {error}", pack.get_name())))?;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Runs `read_findings` on a thread, and returns its result once all its findings are handled.
async fn import_findings<T: Send + 'static>(
    client: &Client,
    summary: &mut Summary,
    read_findings: impl FnOnce(&FindingSender) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, mut receiver) = mpsc::channel(1);
    let reader = std::thread::spawn(move || read_findings(&sender));
    let style = ProgressStyle::with_template("{spinner} {human_pos} observations in {elapsed}")?;
    let bar = ProgressBar::new_spinner().with_style(style).with_finish(ProgressFinish::AndClear);
    let import_finding = async |finding| match finding {
        Finding::Observation { envelope, payload } => import_observation(client, *envelope, payload).await,
        Finding::Damage(problem) => Ok(Outcome::Skipped(problem)),
        Finding::Absent(ListedPayload { id: Some(id), .. })
            if is_held(client, &id.to_string()).await? == Some(true) =>
        {
            Ok(Outcome::AlreadyHeld)
        }
        Finding::Absent(ListedPayload { is_packed: true, .. }) => Ok(Outcome::OnlyInArchive),
        Finding::Absent(ListedPayload { id, id_prefix, .. }) => {
            let id = id.map_or_else(|| format!("{id_prefix:016x}"), |id| id.to_string());
            Ok(Outcome::Skipped(format!("id {id} is in the source's index, but not in its segments")))
        }
    };
    let findings = stream::poll_fn(|context| receiver.poll_recv(context));
    let mut outcomes = std::pin::pin!(findings.map(&import_finding).buffer_unordered(CONCURRENT_REQUEST_COUNT));
    while let Some(outcome) = outcomes.next().await {
        bar.inc(1);
        match outcome? {
            Outcome::Imported => summary.imported_count += 1,
            Outcome::AlreadyHeld => summary.held_count += 1,
            Outcome::OnlyInArchive => summary.only_in_archive_count += 1,
            Outcome::Skipped(problem) => {
                summary.problem_count += 1;
                bar.suspend(|| eprintln!("skipped: {problem}"));
            }
        }
    }
    reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Returns whether the station's disk has the payload, or `None` if the station cannot tell, as in an outage of its archive. Its index
/// and its page cache may have a copy that is damaged or gone.
async fn is_held(client: &Client, id: &str) -> Result<Option<bool>> {
    match async { client.get_uncached_payload(&client.get_observation(id).await?.header).await }.await {
        Err(error) if error.get_status() == Some(404) => Ok(Some(false)),
        Err(error) if matches!(error.get_status(), Some(500 | 503)) => Ok(None),
        result => Ok(result.map(|_| Some(true))?),
    }
}

async fn import_observation(client: &Client, envelope: Envelope, payload: Bytes) -> Result<Outcome> {
    let id = envelope.id().to_string();
    let was_held = is_held(client, &id).await?;
    if was_held == Some(true) {
        return Ok(Outcome::AlreadyHeld);
    }
    let (range, hashes) = (0..payload.len() as u32, ChunkHashes::for_payload(&payload));
    let frame = Frame { envelope, range, class: TransferClass::Replication, hashes };
    let body = Bytes::from([frame.encode(), payload].concat());
    let deadline = Instant::now() + FULL_STATION_TIMEOUT;
    loop {
        match client.import_observation(body.clone()).await {
            Ok(true) => return Ok(Outcome::Imported),
            // A station also cannot tell if the payload arrives during the lookup, as from another source.
            Ok(false) if was_held.is_none() && is_held(client, &id).await? != Some(true) => {
                return Ok(Outcome::Skipped(format!("id {id}: the station lists it, and cannot read its copy")));
            }
            Ok(false) => return Ok(Outcome::AlreadyHeld),
            Err(error) if error.get_status() == Some(507) && Instant::now() < deadline => {
                tokio::time::sleep(FULL_STATION_RETRY_DELAY).await;
            }
            Err(error) if error.get_status() == Some(400) => return Ok(Outcome::Skipped(format!("id {id}: {error}"))),
            Err(error) if was_held.is_none() && matches!(error.get_status(), Some(500 | 503)) => {
                return Ok(Outcome::Skipped(format!("id {id}: {error}")));
            }
            Err(error) => return Err(error.into()),
        }
    }
}
