//! Promise 1: an origin keeps an accepted observation until two distinct stations have synced it.
//!
//! - No origin releases or deletes an observation before two distinct stations have synced it.
//! - An accepted, unsaved observation is in its origin's store after the run, unless a `wipe`, `rollback` or `corrupt`
//!   fault at that robot could have destroyed it.

use super::{Input, Verdict};
use crate::run::{CopyState, PutStatus};

pub(super) fn validate_run(input: &Input<'_>) -> Verdict {
    let mut verdict = input.create_verdict("whether origins still hold what they did not release (no copies.csv)");
    for (index, outcome) in input.run.outcomes.iter().enumerate() {
        let (released_s, saved_s) = (outcome.released.to_seconds(), outcome.saved.to_seconds());
        verdict.checked_count += usize::from(outcome.status == PutStatus::Accepted);
        verdict.reject_if(released_s + input.tolerance_s < saved_s, "released before saved", || {
            format!("observation {index}: released_s {released_s}, saved_s {saved_s}")
        });
    }
    let mut unread_count = 0;
    for copy in &input.evidence.copies {
        let outcome = &input.run.outcomes[copy.observation as usize];
        let origin = input.scenario.observations[copy.observation as usize].robot;
        if copy.node == origin && outcome.status == PutStatus::Accepted && copy.removed <= outcome.saved {
            unread_count += usize::from(copy.state == CopyState::Unread);
            let is_unexplained = copy.state == CopyState::Lost && input.iter_loss_causes(copy).next().is_none();
            verdict.reject_if(is_unexplained, "lost at its origin without a disk fault", || input.describe_copy(copy));
        }
    }
    if unread_count > 0 {
        verdict
            .unchecked
            .push(format!("{unread_count} unsaved observations in stores that were not read after the run"));
    }
    verdict
}
