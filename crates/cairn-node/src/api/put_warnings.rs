//! Likely mistakes in a put, which do not prevent it.

use cairn_model::Timestamp;
use cairn_model::clock::{CLOCK_TOLERANCE_MS, is_in_future};
use cairn_model::fix::{Fix, FixError, check_fix};
use cairn_model::observation::Metadata;

use super::convert::convert_time;
use crate::Snapshot;

/// Captures are often put a little late, or out of order.
const MAX_USUAL_DELAY_MS: i64 = 30 * CLOCK_TOLERANCE_MS;

pub fn list_put_warnings(snapshot: &Snapshot, metadata: &Metadata, now: Timestamp) -> Vec<String> {
    let Metadata { kind, captured_at, position, .. } = metadata;
    let mut warnings = Vec::new();
    if snapshot.fleet.model.find_kind(kind).is_none() {
        warnings.push(format!("kind {kind:?} is not in the manifest, so the observation is archived but has no value"));
    }
    if is_in_future(*captured_at, now) {
        let (captured_at, now) = (convert_time(*captured_at), convert_time(now));
        warnings.push(format!(
            "captured_at {captured_at} is in the future at the node's time {now}, so answers flag the observation and \
             rank it lower until then; check the clocks of the client and the node"
        ));
    }
    match check_fix(Fix { time: now.min(*captured_at), position: *position }, snapshot.latest_fix, now) {
        Err(FixError::Outdated { age_ms }) if age_ms < MAX_USUAL_DELAY_MS => {}
        Err(error) => warnings.push(format!("{error}, so the put does not change the robot's position")),
        Ok(()) => {}
    }
    warnings
}
