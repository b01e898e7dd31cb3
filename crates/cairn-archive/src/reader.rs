//! The store's reads of packs, and the distinction between a missing pack and an outage.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use blake3::Hash;
use bytes::Bytes;
use cairn_store::{PackReader, Store, StoredPack};
use parking_lot::{Condvar, Mutex};

use crate::bucket::{Bucket, BucketError};
use crate::claim::{ClaimError, Connection, is_new_volume};
use crate::confirmation::write_confirmation;
use crate::objects::format_pack_name;

/// During an outage every read fails, and a few suspects suffice to report that.
const MAX_SUSPECT_COUNT: usize = 64;
/// A pack is missing only if it is absent twice and the location is then confirmed twice, this many times in a row. Two
/// servers behind one address, of which one is empty, answer in turn or at random.
const ABSENCE_ROUND_COUNT: usize = 4;
/// While this many reads wait, and none has succeeded for [`MAX_STALL`], further ones fail at once. Each occupies a thread
/// and a connection of the API.
const MAX_STALLED_READ_COUNT: usize = 32;
const MAX_STALL: Duration = Duration::from_secs(2);
/// During an outage, a read waits this long for a new attempt to connect, unless the last one took longer.
const MAX_ATTEMPT_WAIT: Duration = Duration::from_millis(800);

struct ConnectionAttempt {
    started_at: Instant,
    duration: Duration,
}

struct PendingReads {
    count: usize,
    /// When the last one succeeded, or the first one started.
    progress_at: Instant,
}

/// It holds no store, so that the store can hold it.
pub struct BucketReader {
    pub bucket: Bucket,
    connection: Mutex<Option<Connection>>,
    /// Why the last attempt to connect failed.
    connection_error: Mutex<Option<String>>,
    /// When the last attempt to connect or probe ended, and why that probe failed.
    last_probe: Mutex<(Instant, Option<String>)>,
    has_failed_confirmation: AtomicBool,
    last_attempt: Mutex<ConnectionAttempt>,
    attempt_ended: Condvar,
    has_waiting_read: AtomicBool,
    suspects: Mutex<HashSet<Hash>>,
    pending_reads: Mutex<PendingReads>,
}

impl BucketReader {
    pub fn new(bucket: Bucket) -> Self {
        Self {
            bucket,
            connection: Mutex::default(),
            connection_error: Mutex::default(),
            last_probe: Mutex::new((Instant::now(), None)),
            has_failed_confirmation: false.into(),
            last_attempt: Mutex::new(ConnectionAttempt { started_at: Instant::now(), duration: Duration::ZERO }),
            attempt_ended: Condvar::new(),
            has_waiting_read: false.into(),
            suspects: Mutex::default(),
            pending_reads: Mutex::new(PendingReads { count: 0, progress_at: Instant::now() }),
        }
    }

    /// Takes the result of an attempt to connect that began at `started_at`. After a failure, reads make no request.
    pub fn set_connection(&self, result: Result<Connection, String>, started_at: Instant) {
        *self.connection_error.lock() = result.map(|connection| *self.connection.lock() = Some(connection)).err();
        *self.last_probe.lock() = (Instant::now(), None);
        *self.last_attempt.lock() = ConnectionAttempt { started_at, duration: started_at.elapsed() };
        self.attempt_ended.notify_all();
    }

    /// Confirms the location, unless an attempt to connect or a probe has ended within `interval`. Returns the error of
    /// the last probe, which acts like one of [`Self::set_connection`].
    pub fn probe_location(&self, interval: Duration) -> Option<String> {
        let started_at = Instant::now();
        let is_due = self.last_probe.lock().0.elapsed() >= interval;
        let result = is_due.then(|| self.confirm_location().or_else(|_| self.confirm_location()));
        let mut last_probe = self.last_probe.lock();
        if let Some(result) = result.filter(|_| last_probe.0 <= started_at) {
            *last_probe = (Instant::now(), result.err().map(|error| error.to_string()));
        }
        last_probe.1.clone()
    }

    fn get_location_error(&self) -> Option<String> {
        let connection_error = self.connection_error.lock().clone();
        connection_error.or_else(|| self.last_probe.lock().1.clone())
    }

    pub fn is_location_failing(&self) -> bool {
        self.get_location_error().is_some()
    }

    pub fn is_connected(&self) -> bool {
        !self.is_location_failing() && self.connection.lock().is_some()
    }

    /// Returns whether the station is connected to a directory that the operator has yet to confirm.
    pub fn needs_confirmation(&self) -> bool {
        self.connection.lock().as_ref().is_some_and(|connection| !connection.is_confirmed)
    }

    /// Writes the operator's confirmation. It fails unless the location has the claim that the station is connected to, or
    /// is a new volume, which the next attempt to connect claims.
    pub fn record_confirmation(&self, store: &Store) -> anyhow::Result<()> {
        let bucket = self.bucket.pin_directory()?;
        if is_new_volume(&bucket, store)? {
            return Ok(write_confirmation(&bucket)?);
        }
        self.confirm_bucket(&bucket)?;
        write_confirmation(&bucket)?;
        self.connection.lock().iter_mut().for_each(|connection| connection.is_confirmed = true);
        Ok(())
    }

    /// Succeeds only if the location is readable now, and is this station's archive.
    pub fn confirm_location(&self) -> Result<(), ClaimError> {
        self.confirm_bucket(&self.bucket)
    }

    /// Returns a bucket that stays this station's archive. The location's path may lead to an empty mount point at any
    /// time, which would take the objects onto the disk below it.
    pub fn open_for_writing(&self) -> Result<Bucket, ClaimError> {
        let bucket = self.bucket.pin_directory().map_err(|error| ClaimError::Outage(error.to_string()))?;
        self.confirm_bucket(&bucket).map(|()| bucket)
    }

    fn confirm_bucket(&self, bucket: &Bucket) -> Result<(), ClaimError> {
        let connection = self.connection.lock().clone();
        let connection = connection.ok_or_else(|| ClaimError::Outage("it is not connected yet".into()))?;
        connection.confirm_location(bucket).inspect_err(|_| self.has_failed_confirmation.store(true, Ordering::Relaxed))
    }

    /// Returns whether a confirmation of the location has failed since the last call.
    pub fn take_failed_confirmation(&self) -> bool {
        self.has_failed_confirmation.swap(false, Ordering::Relaxed)
    }

    /// Returns the packs of which a read has failed since the last call.
    pub fn take_suspects(&self) -> HashSet<Hash> {
        std::mem::take(&mut self.suspects.lock())
    }

    /// Returns whether the pack is certainly missing, or ends before `end_offset`.
    pub fn is_range_lost(&self, name: &str, end_offset: u64) -> bool {
        let is_absent = || match self.bucket.read_size(name) {
            Ok(size_bytes) => size_bytes < end_offset,
            Err(error) => matches!(error, BucketError::NotFound(_)),
        };
        let is_confirmed = || self.confirm_location().is_ok();
        (0..ABSENCE_ROUND_COUNT).all(|_| is_absent() && is_absent() && is_confirmed() && is_confirmed())
    }

    /// Fails during an outage. Its end would reach the readers only after the backoff, so they request an attempt to connect.
    fn check_outage(&self) -> Result<(), String> {
        let mut attempt = self.last_attempt.lock();
        // Only a failed probe means that the thread which connects is busy.
        if self.connection_error.lock().is_some() && attempt.duration < MAX_ATTEMPT_WAIT {
            let requested_at = Instant::now();
            self.has_waiting_read.store(true, Ordering::Relaxed);
            self.attempt_ended.wait_while_for(&mut attempt, |it| it.started_at < requested_at, MAX_ATTEMPT_WAIT);
        }
        self.get_location_error().map_or(Ok(()), Err)
    }

    /// Returns whether a read has requested an attempt to connect since the last call.
    pub fn take_waiting_read(&self) -> bool {
        self.has_waiting_read.swap(false, Ordering::Relaxed)
    }

    fn start_read(&self) -> Result<(), String> {
        let mut pending = self.pending_reads.lock();
        if pending.count == 0 {
            pending.progress_at = Instant::now();
        } else if pending.count >= MAX_STALLED_READ_COUNT && pending.progress_at.elapsed() > MAX_STALL {
            return Err(format!("{} reads wait, and none has succeeded for {MAX_STALL:?}", pending.count));
        }
        pending.count += 1;
        Ok(())
    }

    fn fetch_range(&self, pack: &StoredPack, range: Range<u64>) -> Result<Bytes, String> {
        let name = format_pack_name(&pack.hash);
        let cause = match self.bucket.read_range(&name, range.clone()) {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => return Ok(bytes),
            Ok(bytes) => format!("{name} gave only {} bytes of {range:?}", bytes.len()),
            Err(error) => error.to_string(),
        };
        let mut suspects = self.suspects.lock();
        if suspects.len() < MAX_SUSPECT_COUNT {
            suspects.insert(pack.hash);
        }
        drop(suspects);
        if !self.is_location_failing() && self.is_range_lost(&name, range.end) { Ok(Bytes::new()) } else { Err(cause) }
    }
}

impl PackReader for BucketReader {
    fn read_range(&self, pack: &StoredPack, range: Range<u64>) -> Result<Bytes, String> {
        self.start_read()?;
        let result = self.check_outage().and_then(|()| self.fetch_range(pack, range));
        let mut pending = self.pending_reads.lock();
        pending.count -= 1;
        if result.is_ok() {
            pending.progress_at = Instant::now();
        }
        result
    }

    fn drop_cached_bytes(&self, pack: &StoredPack) {
        self.bucket.drop_cached_object(&format_pack_name(&pack.hash));
    }
}
