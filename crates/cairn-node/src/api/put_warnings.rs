//! Likely mistakes in a put, which do not prevent it.

use cairn_model::Timestamp;
use cairn_model::clock::CLOCK_TOLERANCE_MS;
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
    if let Some(stamp) = snapshot.clock.get_put_stamp(now, *captured_at) {
        let (captured_at, arrived_at) = (convert_time(*captured_at), convert_time(stamp));
        warnings.push(format!(
            "captured_at {captured_at} is in the future, so the observation's age counts from its arrival at \
             {arrived_at}; check the clocks of the client and the node"
        ));
    }
    match check_fix(Fix { time: now.min(*captured_at), position: *position }, snapshot.latest_fix, now) {
        Err(FixError::Outdated { age_ms }) if age_ms < MAX_USUAL_DELAY_MS => {}
        Err(error) => warnings.push(format!("{error}, so the put does not change the robot's position")),
        Ok(()) => {}
    }
    warnings
}
