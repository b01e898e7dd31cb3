//! Choosing the packs to check.
//!
//! 1. At full speed: those that are due, and those whose scrub period is about to end.
//! 2. At `scrub_bytes_per_day`: the least recently verified.
//! 3. One a second, in turn: a **probe** that the pack and its index exist, which reads no bytes.

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use cairn_model::Timestamp;
use cairn_store::Store;
use object_store::ObjectMeta;

use crate::archive::Archive;
use crate::bucket::BucketError;
use crate::objects::{PACK_DIRECTORY, format_index_name, format_pack_name, parse_pack_name};
use crate::verification::{MAX_RETRY_DELAY_MS, PackCondition, read_clock_ms};

const CHECK_THREAD_COUNT: u32 = 4;
/// A pack is verified after this share of the period, which leaves the rest for outages and bursts.
const PERIOD_SHARE: f64 = 0.9;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Expiry rules delete the oldest pack first, so it gets one probe in this many.
const OLDEST_PROBE_INTERVAL: u32 = 60;
/// Between two cycles of the scrub, so that a small archive is not read over and over.
const CYCLE_PAUSE: Duration = Duration::from_secs(1800);
const DAY: Duration = Duration::from_secs(86_400);

/// When the paced work is next due.
pub struct ScrubSchedule {
    started_at: Timestamp,
    scrub_at: Instant,
    probe_at: Instant,
    probed_number: u32,
    /// The start, until the staging files of earlier processes have been removed.
    staging_cutoff: Option<SystemTime>,
}

impl ScrubSchedule {
    pub fn new() -> Self {
        Self {
            started_at: read_clock_ms(),
            scrub_at: Instant::now(),
            probe_at: Instant::now(),
            probed_number: 0,
            staging_cutoff: Some(SystemTime::now()),
        }
    }
}

/// By number, whether a listing has shown an indexed pack, and no sign of damage that the index does not know.
#[derive(Default)]
pub struct PresentPacks(Vec<bool>);

impl PresentPacks {
    pub fn add_object(&mut self, store: &Store, object: &ObjectMeta) {
        if let Some(hash) = parse_pack_name(object.location.as_ref())
            && let Ok(Some(pack)) = store.find_pack_by_hash(&hash)
            && (pack.stored.size_bytes == object.size || matches!(store.is_pack_damaged(&hash), Ok(true)))
        {
            self.0.resize(self.0.len().max(pack.number as usize + 1), false);
            self.0[pack.number as usize] = true;
        }
    }
}

impl Archive {
    /// Returns whether more work can start at once.
    pub(crate) fn run_scrub_step(&self, schedule: &mut ScrubSchedule) -> Result<bool> {
        let has_progress = self.check_due_packs()?;
        if let Some(Err(error)) = schedule.staging_cutoff.take().map(|cutoff| self.remove_staging_files(cutoff)) {
            tracing::warn!(%error, "cannot remove the staging files of interrupted uploads; the next start tries again");
        }
        let budget_bytes = self.settings.scrub_bytes_per_day;
        if Instant::now() >= schedule.scrub_at && budget_bytes > 0 {
            let min_recent_at = (read_clock_ms() - CYCLE_PAUSE.as_millis() as i64).max(schedule.started_at);
            for pack in self.store.list_outdated_packs(min_recent_at..=Timestamp::MAX, 1)? {
                let started_at = Instant::now();
                self.check_pack(&pack)?;
                schedule.scrub_at = started_at + DAY.mul_f64(pack.stored.size_bytes as f64 / budget_bytes as f64);
            }
        }
        if Instant::now() >= schedule.probe_at {
            if schedule.probed_number % OLDEST_PROBE_INTERVAL == OLDEST_PROBE_INTERVAL - 1 {
                self.probe_packs_after(0)?;
            }
            let number = self.probe_packs_after(schedule.probed_number)?;
            schedule.probed_number = number.unwrap_or(0);
            schedule.probe_at = Instant::now() + PROBE_INTERVAL;
        }
        Ok(has_progress)
    }

    fn remove_staging_files(&self, written_before: SystemTime) -> Result<()> {
        let bucket = self.reader.open_for_writing()?;
        let mut prefixes = (0..=u8::MAX).map(|byte| format!("{PACK_DIRECTORY}/{byte:02x}"));
        Ok(prefixes.try_for_each(|prefix| bucket.remove_staging_files(&prefix, written_before))?)
    }

    /// Checks a few of the packs that must not wait, in parallel. Returns whether any of them could be read.
    pub fn check_due_packs(&self) -> Result<bool> {
        let now = read_clock_ms();
        self.reader.take_suspects().into_iter().try_for_each(|hash| self.store.request_check(hash, now))?;
        // Only a wrong clock can have set a time after the end of these ranges.
        let mut packs = self.store.list_due_packs(now + 1..=now + 2 * MAX_RETRY_DELAY_MS, CHECK_THREAD_COUNT)?;
        let max_age_ms = self.settings.scrub_period.mul_f64(PERIOD_SHARE).as_millis() as i64;
        let recent = now - max_age_ms..=now + DAY.as_millis() as i64;
        packs.extend(self.store.list_outdated_packs(recent, CHECK_THREAD_COUNT - packs.len() as u32)?);
        thread::scope(|scope| {
            let threads: Vec<_> = packs.iter().map(|pack| scope.spawn(|| self.check_pack(pack))).collect();
            threads.into_iter().try_fold(false, |has_progress, thread| {
                let condition = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                Ok(has_progress || condition != PackCondition::Unreadable)
            })
        })
    }

    /// Lists the location, and counts each indexed pack that it lacks as unreadable until its check, which is due at once.
    /// A location may lack packs after an outage, a move or a restore, as a replica that lags or an interrupted copy does.
    pub(crate) fn mark_absent_packs(&self) -> Result<()> {
        let mut present = PresentPacks::default();
        let result = self.reader.bucket.visit_objects(PACK_DIRECTORY, |object| {
            present.add_object(&self.store, &object);
            true
        });
        // After a listing that is refused or incomplete, each remaining pack takes a request of its own.
        if !matches!(result, Err(BucketError::Refused(_))) {
            BucketError::extract_incomplete(result)?;
        }
        self.mark_unlisted_packs(&present)
    }

    /// As [`Self::mark_absent_packs`], after a listing that has shown `present`.
    pub(crate) fn mark_unlisted_packs(&self, present: &PresentPacks) -> Result<()> {
        let bucket = &self.reader.bucket;
        let mut number = 0;
        while let Some(pack) = self.store.find_pack_after(number)? {
            anyhow::ensure!(!bucket.is_cancelled(), "the node is stopping");
            let name = format_pack_name(&pack.stored.hash);
            number = pack.number;
            if pack.failure_count == 0
                && present.0.get(number as usize) != Some(&true)
                && bucket.read_size(&name) != Ok(pack.stored.size_bytes)
            {
                self.reader.confirm_location()?;
                self.store.record_failed_check(number, format!("{name}: it is absent or short"), read_clock_ms())?;
            }
        }
        Ok(())
    }

    /// Probes the packs after `number` until one is not damaged, and returns its number; `None` if there is none.
    pub fn probe_packs_after(&self, mut number: u32) -> Result<Option<u32>> {
        while let Some(pack) = self.store.find_pack_after(number)? {
            let (bucket, stored) = (&self.reader.bucket, &pack.stored);
            number = pack.number;
            let is_present = bucket.read_size(&format_pack_name(&stored.hash)) == Ok(stored.size_bytes)
                && bucket.read_size(&format_index_name(&stored.hash, &stored.index_hash)).is_ok();
            if is_present || pack.failure_count > 0 || self.check_pack(&pack)? != PackCondition::Damaged {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }
}
