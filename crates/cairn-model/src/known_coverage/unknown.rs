//! The value of the captures that a robot cannot know of yet, because their origins are waiting for a pass.
//!
//! If the newest known capture of some ground is recent, its origin is probably still working there, and adds value at the
//! rate at which it did before. journal/intent-progress.md has the measurements behind the constants.

use crate::Timestamp;
use crate::fleet::{Fleet, NodeId, Role};
use crate::plan::ContactPlan;

/// The rate is measured over this many gaps before now, and over at least [`MIN_RATE_GAPS`].
const RECENT_GAPS: f64 = 1.7;
const MIN_RATE_GAPS: f64 = 0.35;
/// After a silence of this many gaps, an origin has as likely left as not. Soon after, its next captures would be known.
const SILENT_GAPS: f64 = 1.3;
const SILENCE_STEEPNESS: i32 = 12;

/// How long a capture may wait for a link. The default of 0 means that no capture is unknown.
#[derive(Clone, Copy, Debug, Default)]
pub struct UploadGap {
    duration_ms: f64,
}

impl UploadGap {
    /// Takes a robot's longest gap between planned contacts within two cycles of `now` for that of the other robots.
    pub fn from_plan(plan: &ContactPlan, fleet: &Fleet, node: NodeId, now: Timestamp) -> Self {
        let (mut linked_until, mut longest_ms) = (None::<Timestamp>, 0);
        for contact in plan.iter_contacts(node, now - 2 * fleet.cycle_ms, now + 2 * fleet.cycle_ms) {
            longest_ms = longest_ms.max(linked_until.map_or(0, |end_at| contact.start_at - end_at));
            linked_until = linked_until.max(Some(contact.end_at));
        }
        Self { duration_ms: if fleet.get_role(node) == Some(Role::Robot) { longest_ms as f64 } else { 0.0 } }
    }

    pub(super) fn is_recent(self, age_ms: f64) -> bool {
        age_ms < RECENT_GAPS * self.duration_ms
    }

    /// Returns the unknown value per unit of what recent captures have added, if the newest of them is `age_ms` old.
    pub(super) fn compute_unknown_ratio(self, age_ms: f64) -> f64 {
        let age_gaps = age_ms.max(0.0) / self.duration_ms;
        let presence_chance = 1.0 / (1.0 + (age_gaps / SILENT_GAPS).powi(SILENCE_STEEPNESS));
        presence_chance * age_gaps / (RECENT_GAPS - age_gaps).max(MIN_RATE_GAPS)
    }
}
