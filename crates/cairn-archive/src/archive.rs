//! One station's archive: its connection to the object store, and the thread that takes the steps of the other modules.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cairn_store::{Planning, Store};
use parking_lot::Mutex;

use crate::adoption::adopt_packs;
use crate::bucket::Bucket;
use crate::claim::{ClaimError, Owner, connect_location};
use crate::reader::BucketReader;

const STEP_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Between two cycles of the scrub or of the probes, so that a small archive is not read over and over.
const CYCLE_PAUSE: Duration = Duration::from_secs(1800);
const DAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Debug)]
pub struct ArchiveSettings {
    pub owner: Owner,
    /// The share of the local capacity, from 0 to 1, above which local copies are freed.
    pub local_share: f64,
    /// The longest that a payload waits for its pack to fill.
    pub pack_delay: Duration,
    /// The bytes of packs that the scrub reads. 0 leaves only the probes for missing objects.
    pub scrub_bytes_per_day: u64,
}

/// What an operator needs to know. It contains no credentials.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveStatus {
    pub location: String,
    /// Why the last step failed; `None` if it succeeded.
    pub error: Option<String>,
}

pub struct Archive {
    pub(crate) store: Store,
    pub(crate) reader: Arc<BucketReader>,
    pub(crate) settings: ArchiveSettings,
    /// Held by the one thread that frees local copies.
    pub(crate) release_lock: Mutex<()>,
    status: Arc<Mutex<ArchiveStatus>>,
}

/// When the periodic work is next due.
struct Schedule {
    /// When a remainder that fills no pack was first seen.
    remainder_seen_at: Option<Instant>,
    scrub_at: Instant,
    probe_at: Instant,
    probed_number: u32,
}

impl Archive {
    /// Makes no request. From now on, `store` reads its packs from `bucket`.
    pub fn new(store: Store, bucket: Bucket, settings: ArchiveSettings) -> Self {
        let status = ArchiveStatus { location: bucket.get_location().to_string(), error: None };
        let reader = Arc::new(BucketReader::new(bucket));
        store.set_pack_reader(reader.clone());
        Self { store, reader, settings, release_lock: Mutex::default(), status: Arc::new(Mutex::new(status)) }
    }

    /// Claims or checks the location, and indexes the packs that the store lacks. Returns whether there were any; the
    /// state machine knows of them only once the store has been opened again.
    pub fn connect(&self) -> Result<bool> {
        if self.reader.claim_id.get().is_none() {
            let _ = self.reader.claim_id.set(connect_location(&self.reader.bucket, &self.store, &self.settings.owner)?);
        }
        if self.store.read_archive_state()?.is_synchronized {
            return Ok(false);
        }
        adopt_packs(&self.reader.bucket, &self.store)?;
        self.reader.confirm_claim()?;
        self.store.set_archive_synchronized(true)?;
        Ok(self.store.find_pack_after(0)?.is_some())
    }

    /// As [`Self::connect`], for a node's start: only wrong settings are an error, and an outage just shows in the status.
    pub fn connect_at_start(&self) -> Result<()> {
        match self.connect() {
            Err(error) if matches!(error.downcast_ref(), Some(ClaimError::Misconfigured(_))) => {
                Err(error).with_context(|| format!("archive {} cannot be used", self.reader.bucket.get_location()))
            }
            Err(error) => {
                self.record_error(Some(&error));
                Ok(())
            }
            Ok(_) => Ok(()),
        }
    }

    fn record_error(&self, error: Option<&anyhow::Error>) {
        let error = error.map(|error| format!("{error:#}"));
        let mut status = self.status.lock();
        match (&status.error, &error) {
            (None, Some(error)) => {
                tracing::warn!(location = status.location, error, "the archive has failed; retrying")
            }
            (Some(_), None) => tracing::info!(location = status.location, "the archive works again"),
            _ => {}
        }
        status.error = error;
    }

    /// Returns the pause before the next step.
    fn run_step(&self, schedule: &mut Schedule, request_restart: &dyn Fn()) -> Result<Duration> {
        if self.connect()? {
            request_restart();
        }
        self.check_suspect_packs()?;
        let is_overdue = schedule.remainder_seen_at.is_some_and(|time| time.elapsed() >= self.settings.pack_delay);
        let planning = self.upload_packs(is_overdue)?;
        let has_remainder = planning == Planning::TooFewBytes;
        schedule.remainder_seen_at = has_remainder.then(|| schedule.remainder_seen_at.unwrap_or_else(Instant::now));
        self.release_packs()?;
        let now = Instant::now();
        if now >= schedule.probe_at {
            let number = self.probe_pack_after(schedule.probed_number)?;
            schedule.probed_number = number.unwrap_or(0);
            schedule.probe_at = now + if number.is_some() { PROBE_INTERVAL } else { CYCLE_PAUSE };
        }
        let budget_bytes = self.settings.scrub_bytes_per_day;
        if now >= schedule.scrub_at && budget_bytes > 0 {
            let get_pause = |size_bytes: u64| DAY.mul_f64(size_bytes as f64 / budget_bytes as f64);
            schedule.scrub_at = now + self.scrub_next_pack()?.map_or(CYCLE_PAUSE, get_pause);
        }
        // A step without any request says nothing about the end of an outage.
        if self.status.lock().error.is_some() {
            self.reader.confirm_claim()?;
        }
        Ok(if planning == Planning::Advanced { Duration::ZERO } else { STEP_INTERVAL })
    }

    /// Starts the thread. It calls `request_restart` if it indexes packs after an outage at the start.
    pub fn spawn_worker(self, request_restart: impl Fn() + Send + 'static) -> Result<ArchiveWorker> {
        let (reader, status, (stop_sender, stop_receiver)) =
            (self.reader.clone(), self.status.clone(), mpsc::channel());
        let run_steps = move || {
            let now = Instant::now();
            let mut schedule = Schedule { remainder_seen_at: None, scrub_at: now, probe_at: now, probed_number: 0 };
            let mut delay = Duration::ZERO;
            while stop_receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                let result = self.run_step(&mut schedule, &request_restart);
                if stop_receiver.try_recv().is_ok() {
                    return;
                }
                self.record_error(result.as_ref().err());
                delay = result.unwrap_or((2 * delay).clamp(STEP_INTERVAL, MAX_RETRY_DELAY));
            }
        };
        let thread = thread::Builder::new().name("cairn-archive".into()).spawn(run_steps)?;
        Ok(ArchiveWorker { reader, status, stop_sender, thread: Some(thread) })
    }
}

/// Dropping it cancels all requests to the object store, and waits for the thread.
pub struct ArchiveWorker {
    reader: Arc<BucketReader>,
    status: Arc<Mutex<ArchiveStatus>>,
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl ArchiveWorker {
    /// Returns a function that gives the current status, and never waits for the object store.
    pub fn build_status_reader(&self) -> impl Fn() -> ArchiveStatus + Send + Sync + use<> {
        let status = self.status.clone();
        move || status.lock().clone()
    }
}

impl Drop for ArchiveWorker {
    fn drop(&mut self) {
        let _ = self.stop_sender.send(());
        self.reader.bucket.cancel_requests();
        // The panic hook has already reported a panic.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
