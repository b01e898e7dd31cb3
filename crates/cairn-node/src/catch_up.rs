//! The estimate of how long a station needs to fetch the observations that it lacks.

use std::collections::VecDeque;

use cairn_model::Timestamp;

use crate::handle::NodeHandle;

const SAMPLE_INTERVAL_MS: i64 = 5000;
/// The rate is that of the last half hour, which spans the gap between two satellite passes.
const MAX_SAMPLE_COUNT: usize = 360;

/// The number of missing observations at recent times, since a catch-up began.
#[derive(Default)]
pub(crate) struct CatchUpHistory(VecDeque<(Timestamp, u64)>);

impl CatchUpHistory {
    fn add_sample(&mut self, now: Timestamp, missing_count: u64) {
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((now, missing_count));
    }

    /// Extrapolates the fall from the highest sample, because the count first rises while peers report what exists.
    /// Returns `None` if it has not fallen.
    pub fn estimate_remaining_s(&self, now: Timestamp, missing_count: u64) -> Option<f64> {
        let (peak_at, peak_count) = self.0.iter().copied().max_by_key(|(_, count)| *count)?;
        let fetched_count = peak_count.checked_sub(missing_count).filter(|count| *count > 0 && now > peak_at)?;
        Some((now - peak_at) as f64 / 1000.0 * missing_count as f64 / fetched_count as f64)
    }
}

pub(crate) async fn sample_catch_up(handle: NodeHandle) {
    loop {
        tokio::time::sleep(handle.reporter.clock.to_real_duration(SAMPLE_INTERVAL_MS)).await;
        if !handle.get_snapshot().is_catching_up {
            handle.catch_up_history.lock().0.clear();
            continue;
        }
        let Ok(missing_count) = handle.count_missing().await else { return };
        handle.catch_up_history.lock().add_sample(handle.now(), missing_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_fall_since_the_peak() {
        let mut history = CatchUpHistory::default();
        assert_eq!(history.estimate_remaining_s(0, 500), None);
        for (time_ms, missing_count) in [(0, 200), (5000, 1000), (10_000, 950)] {
            history.add_sample(time_ms, missing_count);
        }
        assert_eq!(history.estimate_remaining_s(15_000, 900), Some(90.0));
        assert_eq!(history.estimate_remaining_s(15_000, 1000), None);
    }
}
