//! Numbers the attempts of writes, so that a node can refuse one that arrives after a later one.
//!
//! A number is at least the time in microseconds, which also orders the writes of two processes on one machine.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::Error;

/// The request header with the number of a write of an intent, the position or the download budget.
pub const WRITE_SEQUENCE_HEADER: &str = "cairn-write-sequence";
/// After this many refusals a write is sent without a number, so that concurrent writers cannot starve it.
pub(crate) const MAX_NUMBERED_ATTEMPT_COUNT: usize = 4;

static LAST_SEQUENCE: AtomicU64 = AtomicU64::new(0);

/// Returns a number above `refused_sequence` and all earlier ones of this process.
pub(crate) fn generate_sequence(refused_sequence: u64) -> u64 {
    let now_us = jiff::Timestamp::now().as_microsecond().try_into().unwrap_or(0);
    let compute_next = |last: u64| last.max(refused_sequence).saturating_add(1).max(now_us);
    let result = LAST_SEQUENCE.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |last| Some(compute_next(last)));
    compute_next(result.expect("the update returns a value"))
}

/// Returns the number to exceed, if `error` refuses a write for its number.
pub(crate) fn parse_refused_sequence(error: &Error) -> Option<u64> {
    let Error::Api(problem) = error else { return None };
    let is_refusal = problem.status == 409 && problem.field.as_deref() == Some(WRITE_SEQUENCE_HEADER);
    problem.value.as_ref().filter(|_| is_refusal)?.parse().ok()
}
