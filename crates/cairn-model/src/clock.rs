//! What a node may conclude from its clock (invariant I9).
//!
//! An observation has one time, its signed `captured_at`. No node replaces it, and nothing derived from a clock is
//! stored with it, so correcting a clock also corrects every result.

use crate::Timestamp;

/// Clocks that differ by no more than this agree, and a capture time no further ahead than this is not in the future.
pub const CLOCK_TOLERANCE_MS: i64 = 120_000;
/// A clock that reads this much less than before has stepped back.
const MAX_BACKWARD_MS: i64 = 10_000;
/// A node reads its clock at least once a minute. After a longer gap than this, it has stepped or the node was frozen.
const MAX_FORWARD_MS: i64 = 180_000;

/// 2025-01-01, before the first release. A clock that loses power resets to an earlier date.
const MIN_PLAUSIBLE_TIME: Timestamp = 1_735_689_600_000;

/// Returns whether a clock that reads `time` can be right.
pub fn is_plausible_time(time: Timestamp) -> bool {
    time >= MIN_PLAUSIBLE_TIME
}

/// Returns whether a clock that read `previous` and next reads `now` may have stepped in between.
pub fn has_stepped(previous: Timestamp, now: Timestamp) -> bool {
    !(-MAX_BACKWARD_MS..=MAX_FORWARD_MS).contains(&now.saturating_sub(previous))
}

/// Returns whether `captured_at` is more than [`CLOCK_TOLERANCE_MS`] after `now`. Either the origin's clock or this
/// node's is then wrong, so the observation's age is unknown.
pub fn is_in_future(captured_at: Timestamp, now: Timestamp) -> bool {
    captured_at > now.saturating_add(CLOCK_TOLERANCE_MS)
}
