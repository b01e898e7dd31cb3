//! Timeouts on a wall clock that may step.

use cairn_model::Timestamp;

/// Returns whether `duration_ms` has passed since `since`. A step back by that much counts too, so no step delays a
/// timeout by more than twice its duration.
pub fn has_elapsed(now: Timestamp, since: Timestamp, duration_ms: i64) -> bool {
    now.abs_diff(since) >= duration_ms.unsigned_abs()
}

/// Limits how often a task runs. The first run is due at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timer {
    last_run_at: Option<Timestamp>,
}

impl Timer {
    pub fn started_at(now: Timestamp) -> Self {
        Self { last_run_at: Some(now) }
    }

    /// Returns whether the task is due, and if so restarts the timer.
    pub fn poll(&mut self, now: Timestamp, period_ms: i64) -> bool {
        let is_due = self.last_run_at.is_none_or(|last_run_at| has_elapsed(now, last_run_at, period_ms));
        if is_due {
            self.last_run_at = Some(now);
        }
        is_due
    }
}
