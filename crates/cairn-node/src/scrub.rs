//! The schedule of the scrub, and verification ahead of it.

use std::path::{Path, PathBuf};
use std::sync::mpsc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::storage::Transaction;
use cairn_store::{PayloadReader, Store, StoreError};

use crate::fleet::files::replace_file;
use crate::handle::NodeHandle;

/// A full store is verified once in this period, and an emptier one more often, but at most once per pause. It is a day
/// short of the promised week, because a node that is off for a night makes up for that only afterwards.
const SCRUB_PERIOD_MS: i64 = 6 * 86_400_000;
const SCRUB_STEP_INTERVAL_MS: i64 = 60_000;
const SCRUB_CYCLE_PAUSE_MS: i64 = 1_800_000;
/// Bounds a step that is larger than the period requires. A station's quota alone would keep a core busy.
const MAX_EARLY_SCRUB_STEP_BYTES: u64 = 256 << 20;
const SCRUB_TIME_FILE: &str = "scrub-time";
/// The progress is saved whenever it has advanced by this much of the period.
const SCRUB_SAVE_INTERVAL_MS: u64 = 600_000;
const RETRY_ROUND_INTERVAL_MS: i64 = 10_000;

/// Reads again what the disk has failed to read.
pub async fn retry_reads_periodically(handle: NodeHandle) {
    loop {
        tokio::time::sleep(handle.reporter.clock.to_real_duration(RETRY_ROUND_INTERVAL_MS)).await;
        match handle.run_on_store(Store::retry_retained_records).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::error!(%error, "cannot read the retained records again"),
            Err(_) => return,
        }
    }
}

/// Paces the scrub by the calendar, and not by the node's uptime.
struct ScrubSchedule {
    min_budget_bytes: u64,
    /// The scrub has read its share for the time up to this.
    done_until: Timestamp,
}

impl ScrubSchedule {
    const STEP_COUNT: u64 = (SCRUB_PERIOD_MS / SCRUB_STEP_INTERVAL_MS) as u64;

    fn new(storage_bytes: u64, done_until: Timestamp) -> Self {
        let min_budget_bytes = (storage_bytes / Self::STEP_COUNT).clamp(1 << 20, MAX_EARLY_SCRUB_STEP_BYTES);
        Self { min_budget_bytes, done_until }
    }

    /// One cycle makes up for any delay.
    fn compute_delay_ms(&self, now: Timestamp) -> i64 {
        now.saturating_sub(self.done_until).clamp(0, SCRUB_PERIOD_MS)
    }

    fn compute_budget(&self, now: Timestamp, used_bytes: u64) -> u64 {
        let regular_bytes = self.min_budget_bytes.max(used_bytes / Self::STEP_COUNT);
        let due_bytes = (used_bytes as f64 * self.compute_delay_ms(now) as f64 / SCRUB_PERIOD_MS as f64) as u64;
        due_bytes.clamp(regular_bytes, MAX_EARLY_SCRUB_STEP_BYTES.max(2 * regular_bytes))
    }

    fn record_step(&mut self, now: Timestamp, used_bytes: u64, read_bytes: u64) {
        let read_share = if used_bytes == 0 { 1.0 } else { read_bytes as f64 / used_bytes as f64 };
        self.done_until = now - (self.compute_delay_ms(now) - (read_share * SCRUB_PERIOD_MS as f64) as i64).max(0);
    }
}

/// Saves the scrub's position, which every commit includes, and then `done_until`.
fn save_progress(store: &Store, path: &Path, done_until: Timestamp) -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::channel();
    store.commit_transaction(Transaction::default(), move |result| drop(sender.send(result)));
    receiver.recv()??;
    replace_file(path, done_until.to_string().as_bytes())
}

pub async fn scrub_periodically(handle: NodeHandle, data_directory: PathBuf, storage_bytes: u64) {
    let path = data_directory.join(SCRUB_TIME_FILE);
    let mut saved_until: Option<Timestamp> = std::fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
    let mut schedule = ScrubSchedule::new(storage_bytes, saved_until.unwrap_or(handle.now()));
    let mut delay_ms = SCRUB_STEP_INTERVAL_MS;
    loop {
        tokio::time::sleep(handle.reporter.clock.to_real_duration(delay_ms)).await;
        let (now, used_bytes) = (handle.now(), handle.store.get_used_bytes());
        let budget_bytes = schedule.compute_budget(now, used_bytes);
        let Ok(report) = handle.run_on_store(move |store| store.scrub_payloads(budget_bytes)).await else { return };
        let report = report.inspect_err(|error| tracing::error!(%error, "cannot scrub the store")).unwrap_or_default();
        schedule.record_step(now, used_bytes, report.read_bytes);
        let (path, done_until) = (path.clone(), schedule.done_until);
        if report.read_bytes > 0 && saved_until.is_none_or(|time| time.abs_diff(done_until) >= SCRUB_SAVE_INTERVAL_MS) {
            saved_until = Some(done_until);
            if let Ok(Err(error)) = handle.run_on_store(move |store| save_progress(store, &path, done_until)).await {
                tracing::warn!("cannot save the progress of the scrub: {error:#}");
            }
        }
        delay_ms = if report.is_cycle_complete {
            SCRUB_CYCLE_PAUSE_MS
        } else if report.corrupt_count > 0 {
            // Damage is usually contiguous, and receipts overstate what is held until all of it is found.
            0
        } else {
            SCRUB_STEP_INTERVAL_MS
        };
    }
}

/// Reads those of `aliases` that `store` holds from the disk. The store quarantines and reports each that is corrupt.
pub fn verify_payloads(store: &Store, aliases: &AliasSet) -> Result<(), StoreError> {
    for item in store.load_items(aliases)? {
        match store.open_payload(item.alias, 0..item.size_bytes).and_then(PayloadReader::verify_on_disk) {
            Ok(()) | Err(StoreError::NotHeld(_) | StoreError::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: i64 = 86_400_000;

    #[test]
    fn a_full_store_is_read_within_every_week_whatever_the_daily_uptime() {
        for (used_bytes, uptime_minutes) in [(1_200_000_000, 20), (100_000_000_000, 120), (10u64.pow(14), 1440)] {
            let mut schedule = ScrubSchedule::new(used_bytes, 0);
            let mut run_day = |day: i64| {
                let steps = (1..=uptime_minutes).map(|minute| {
                    let now = day * DAY_MS + minute * SCRUB_STEP_INTERVAL_MS;
                    let budget_bytes = schedule.compute_budget(now, used_bytes);
                    schedule.record_step(now, used_bytes, budget_bytes);
                    budget_bytes
                });
                steps.sum::<u64>()
            };
            let daily_bytes: Vec<_> = (0..30).map(&mut run_day).collect();
            for week in daily_bytes.windows(7) {
                let share = week.iter().sum::<u64>() as f64 / used_bytes as f64;
                assert!((1.0..1.5).contains(&share), "{uptime_minutes} minutes a day read {share} of the store");
            }
        }
    }
}
