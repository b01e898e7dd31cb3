//! The archive's four threads. One connects, uploads and frees local copies, one verifies packs, one lists them, and one
//! probes the location while the first is busy.
//!
//! Each task keeps its own error, so that the failure of one neither stops nor hides another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use cairn_store::{Planning, Store};
use parking_lot::Mutex;

use crate::archive::{Archive, ArchiveSettings};
use crate::loss_declaration::write_declaration;
use crate::manifests::ManifestFile;
use crate::reader::BucketReader;
use crate::scrub::ScrubSchedule;

const STEP_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// An idle station notices an outage within this time.
const CONNECTION_INTERVAL: Duration = Duration::from_secs(10);
/// The station signs no receipt for its packs until it has connected again.
const MAX_CONNECTION_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A busy station probes its location after this time without an attempt to connect, because an upload can hang for minutes.
const PROBE_INTERVAL: Duration = Duration::from_secs(12);
const PROBE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each attempt lists the whole archive.
const MAX_ADOPTION_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// How often the archived copy of an unchanged manifest is verified.
const MANIFEST_INTERVAL: Duration = Duration::from_secs(1800);
/// The pause between listings doubles from the first to the second, and starts again when damage is found.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(5);
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(86_400);
/// The pause after a listing is at least this many times its duration.
const LISTING_PAUSE_FACTOR: u32 = 20;

pub struct NodeCallbacks {
    /// Called after packs were indexed while the node runs.
    pub request_restart: Box<dyn Fn() + Send>,
    /// Returns the manifest in force, if it may have changed since the last call.
    pub poll_manifest: Box<dyn FnMut() -> Option<ManifestFile> + Send>,
    /// Takes an archived manifest that is newer than the one in force.
    pub publish_manifest: Box<dyn Fn(ManifestFile) + Send>,
}

/// In the order in which their errors explain the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Connection,
    Probe,
    Claim,
    LossDeclaration,
    Adoption,
    ManifestRead,
    Upload,
    Release,
    Manifest,
    Scrub,
    Listing,
}

/// What a node's API shares with the threads. Only a confirmation waits for the object store, and no text contains credentials.
pub struct ArchiveControl {
    settings: ArchiveSettings,
    location: String,
    errors: Mutex<BTreeMap<Task, String>>,
    is_loss_declared: AtomicBool,
    reader: Arc<BucketReader>,
}

impl ArchiveControl {
    pub fn get_settings(&self) -> &ArchiveSettings {
        &self.settings
    }

    pub fn get_location(&self) -> &str {
        &self.location
    }

    /// Returns the error of a task whose last attempt failed. The store has those of single packs.
    pub fn get_error(&self) -> Option<String> {
        self.errors.lock().values().next().cloned()
    }

    pub fn needs_confirmation(&self) -> bool {
        self.reader.needs_confirmation()
    }

    /// See [`Archive::record_confirmation`].
    pub fn record_confirmation(&self, store: &Store) -> Result<()> {
        self.reader.record_confirmation(store)
    }

    /// Schedules [`Archive::declare_loss`], durably. It waits for the local disk.
    pub fn declare_loss(&self) {
        write_declaration(&self.settings.binding_directories);
        self.is_loss_declared.store(true, Ordering::Relaxed);
    }
}

/// When one task runs next: after `interval`, or after a failure with an exponential backoff.
struct TaskTimer {
    task: Task,
    interval: Duration,
    max_retry_delay: Duration,
    retry_delay: Duration,
    due_at: Instant,
}

impl TaskTimer {
    fn new(task: Task, interval: Duration, max_retry_delay: Duration) -> Self {
        Self { task, interval, max_retry_delay, retry_delay: Duration::ZERO, due_at: Instant::now() }
    }

    fn is_failing(&self) -> bool {
        !self.retry_delay.is_zero()
    }
}

struct Shared {
    archive: Arc<Archive>,
    control: Arc<ArchiveControl>,
    /// The state machine knows of the adopted packs only after the restart.
    is_restart_requested: AtomicBool,
    /// The last argument of [`Store::announce_unindexed_packs`].
    has_unindexed_packs: Mutex<Option<bool>>,
}

impl Shared {
    fn announce_unindexed_packs(&self) {
        let mut announced = self.has_unindexed_packs.lock();
        let has_unindexed_packs =
            self.is_restart_requested.load(Ordering::Relaxed) || self.archive.has_unindexed_packs().unwrap_or(true);
        if announced.replace(has_unindexed_packs) != Some(has_unindexed_packs) {
            self.archive.store.announce_unindexed_packs(has_unindexed_packs);
        }
    }

    fn is_stopping(&self) -> bool {
        self.archive.reader.bucket.is_cancelled()
    }

    fn record_result<T>(&self, task: Task, result: Result<T>) -> Option<T> {
        let (mut errors, location) = (self.control.errors.lock(), &self.control.location);
        match &result {
            Ok(_) if errors.remove(&task).is_some() => tracing::info!(location, ?task, "the archive works again"),
            Err(error) if !self.is_stopping() && errors.insert(task, format!("{error:#}")).is_none() => {
                tracing::warn!(location, ?task, error = format!("{error:#}"), "the archive has failed; retrying")
            }
            _ => {}
        }
        result.ok()
    }

    /// Returns `None` if the task is not due, or fails.
    fn run_if_due<T>(&self, timer: &mut TaskTimer, run: impl FnOnce(&Archive) -> Result<T>) -> Option<T> {
        if Instant::now() < timer.due_at {
            return None;
        }
        let output = self.record_result(timer.task, run(&self.archive));
        timer.retry_delay = match output {
            Some(_) => Duration::ZERO,
            None => (2 * timer.retry_delay).clamp(STEP_INTERVAL, timer.max_retry_delay),
        };
        timer.due_at = Instant::now() + if timer.is_failing() { timer.retry_delay } else { timer.interval };
        output
    }
}

/// The state of the thread that writes to the object store.
struct Uploader {
    callbacks: NodeCallbacks,
    connection_timer: TaskTimer,
    adoption_timer: TaskTimer,
    manifest_read_timer: TaskTimer,
    manifest_timer: TaskTimer,
    upload_timer: TaskTimer,
    release_timer: TaskTimer,
    manifest: Option<ManifestFile>,
    /// When a remainder that fills no pack was first seen.
    remainder_seen_at: Option<Instant>,
}

impl Uploader {
    fn new(callbacks: NodeCallbacks) -> Self {
        Self {
            callbacks,
            connection_timer: TaskTimer::new(Task::Connection, CONNECTION_INTERVAL, MAX_CONNECTION_RETRY_DELAY),
            adoption_timer: TaskTimer::new(Task::Adoption, Duration::ZERO, MAX_ADOPTION_RETRY_DELAY),
            manifest_read_timer: TaskTimer::new(Task::ManifestRead, MANIFEST_INTERVAL, MAX_RETRY_DELAY),
            manifest_timer: TaskTimer::new(Task::Manifest, MANIFEST_INTERVAL, MAX_RETRY_DELAY),
            upload_timer: TaskTimer::new(Task::Upload, Duration::ZERO, MAX_RETRY_DELAY),
            release_timer: TaskTimer::new(Task::Release, Duration::ZERO, MAX_RETRY_DELAY),
            manifest: None,
            remainder_seen_at: None,
        }
    }

    /// Returns whether more work can start at once.
    fn run_step(&mut self, shared: &Shared) -> bool {
        if shared.control.is_loss_declared.swap(false, Ordering::Relaxed) {
            shared.record_result(Task::LossDeclaration, shared.archive.declare_loss());
            self.connection_timer.due_at = Instant::now();
            self.adoption_timer.due_at = Instant::now();
        }
        let reader = &shared.archive.reader;
        if (reader.take_failed_confirmation() && !self.connection_timer.is_failing()) | reader.take_waiting_read() {
            self.connection_timer.due_at = Instant::now();
        }
        if let Some(claim_error) = shared.run_if_due(&mut self.connection_timer, Archive::connect_location) {
            shared.record_result(Task::Claim, claim_error.map_or(Ok(()), |error| Err(anyhow!(error))));
        }
        shared.announce_unindexed_packs();
        if self.connection_timer.is_failing() {
            self.adoption_timer.due_at = Instant::now();
            self.manifest_read_timer.due_at = Instant::now();
            return false;
        }
        let request_restart = || {
            shared.is_restart_requested.store(true, Ordering::Relaxed);
            (self.callbacks.request_restart)();
        };
        // The adoption ends before its request for a restart, and no announcement may come between the two.
        let announcement_guard = shared.has_unindexed_packs.lock();
        shared.run_if_due(&mut self.adoption_timer, |archive| synchronize_index(archive, request_restart));
        drop(announcement_guard);
        shared.announce_unindexed_packs();
        if let Some(manifest) = (self.callbacks.poll_manifest)().filter(|new| self.manifest.as_ref() != Some(new)) {
            self.manifest = Some(manifest);
            self.manifest_timer.due_at = Instant::now();
        }
        if let Some(manifest) = &self.manifest {
            let publish = &self.callbacks.publish_manifest;
            shared.run_if_due(&mut self.manifest_read_timer, |archive| {
                archive.read_newer_manifest(manifest.number, publish)
            });
            shared.run_if_due(&mut self.manifest_timer, |archive| archive.upload_manifest(manifest));
        }
        // An interim index lists no packs.
        if shared.archive.store.is_rebuilding() {
            return false;
        }
        let has_progress = shared.run_if_due(&mut self.upload_timer, |archive| {
            let is_overdue = self.remainder_seen_at.is_some_and(|time| time.elapsed() >= archive.settings.pack_delay);
            let planning = archive.plan_packs(is_overdue)?;
            let has_remainder = planning == Planning::TooFewBytes;
            self.remainder_seen_at = has_remainder.then(|| self.remainder_seen_at.unwrap_or_else(Instant::now));
            Ok(archive.upload_packs()? || planning == Planning::Advanced)
        });
        shared.run_if_due(&mut self.release_timer, Archive::release_packs);
        has_progress == Some(true)
    }
}

/// The state of the thread that looks for packs which have reappeared. The time to find one grows with its absence.
struct Lister {
    timer: TaskTimer,
    /// The earliest time of the next listing, which bounds their cost in a large archive.
    allowed_at: Instant,
}

impl Lister {
    fn new() -> Self {
        let timer = TaskTimer::new(Task::Listing, MIN_LISTING_INTERVAL, MAX_ADOPTION_RETRY_DELAY);
        Self { timer, allowed_at: Instant::now() }
    }

    fn run_step(&mut self, shared: &Shared) {
        let (started_at, archive) = (Instant::now(), &shared.archive);
        let is_failing = !archive.reader.is_connected();
        if archive.checked_contents.take_new_loss() || is_failing {
            (self.timer.interval, self.timer.due_at) = (MIN_LISTING_INTERVAL, started_at);
        }
        if is_failing || started_at < self.allowed_at.max(self.timer.due_at) {
            return;
        }
        shared.run_if_due(&mut self.timer, Archive::register_packs);
        self.timer.interval = MAX_LISTING_INTERVAL.min(2 * self.timer.interval);
        let factor = if self.timer.is_failing() { 1 } else { LISTING_PAUSE_FACTOR };
        self.allowed_at = Instant::now() + MIN_LISTING_INTERVAL.max(factor * started_at.elapsed());
    }
}

/// Restarts the node if that indexes packs, also if it then fails.
fn synchronize_index(archive: &Archive, request_restart: impl FnOnce()) -> Result<()> {
    if archive.store.read_archive_state()?.is_synchronized {
        return Ok(());
    }
    let find_last_number = || archive.store.find_last_pack().map(|pack| pack.map(|pack| pack.number));
    let previous_number = find_last_number()?;
    let result = archive.synchronize_index();
    if find_last_number()? > previous_number {
        request_restart();
    }
    result
}

/// Dropping it cancels all requests to the object store, and waits for the threads.
pub struct ArchiveWorker {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl ArchiveWorker {
    pub fn spawn(archive: impl Into<Arc<Archive>>, callbacks: NodeCallbacks) -> Result<Self> {
        let archive = archive.into();
        let control = Arc::new(ArchiveControl {
            settings: archive.settings.clone(),
            location: archive.format_location(),
            errors: Mutex::default(),
            is_loss_declared: false.into(),
            reader: archive.reader.clone(),
        });
        let shared =
            Shared { is_restart_requested: false.into(), has_unindexed_packs: Mutex::default(), archive, control };
        shared.announce_unindexed_packs();
        let mut worker = Self { shared: Arc::new(shared), threads: Vec::new() };
        let mut uploader = Uploader::new(callbacks);
        worker.spawn_thread("cairn-archive", move |shared| uploader.run_step(shared))?;
        let (mut timer, mut schedule) =
            (TaskTimer::new(Task::Scrub, Duration::ZERO, MAX_RETRY_DELAY), ScrubSchedule::new());
        worker.spawn_thread("cairn-scrub", move |shared| {
            shared.archive.reader.is_connected()
                && shared.run_if_due(&mut timer, |archive| archive.run_scrub_step(&mut schedule)) == Some(true)
        })?;
        let mut lister = Lister::new();
        worker.spawn_thread("cairn-listing", move |shared| {
            lister.run_step(shared);
            shared.announce_unindexed_packs();
            false
        })?;
        let mut timer = TaskTimer::new(Task::Probe, PROBE_POLL_INTERVAL, PROBE_POLL_INTERVAL);
        worker.spawn_thread("cairn-probe", move |shared| {
            shared.run_if_due(&mut timer, |archive| archive.probe_location(PROBE_INTERVAL));
            false
        })?;
        Ok(worker)
    }

    /// `run_step` returns whether to call it again without a pause.
    fn spawn_thread(&mut self, name: &str, mut run_step: impl FnMut(&Shared) -> bool + Send + 'static) -> Result<()> {
        let shared = self.shared.clone();
        let run_steps = move || {
            while !shared.is_stopping() {
                if !run_step(&shared) {
                    thread::park_timeout(STEP_INTERVAL);
                }
            }
        };
        self.threads.push(thread::Builder::new().name(name.into()).spawn(run_steps)?);
        Ok(())
    }

    pub fn get_control(&self) -> Arc<ArchiveControl> {
        self.shared.control.clone()
    }
}

impl Drop for ArchiveWorker {
    fn drop(&mut self) {
        self.shared.archive.reader.bucket.cancel_requests();
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        // The panic hook has already reported a panic.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
