//! The wire bytes that reach each robot, by day.

use std::collections::BTreeMap;

use cairn_model::fleet::{NodeId, Role};

use super::Run;
use crate::scenario::Scenario;

const DAY_S: f64 = 86_400.0;

/// Returns the bytes by robot and zero-based day. A contact belongs to the day on which it opens.
pub(crate) fn sum_daily_downloads(scenario: &Scenario, run: &Run) -> BTreeMap<(NodeId, u32), u64> {
    let mut totals = BTreeMap::new();
    for link in &run.links {
        let contact = &scenario.contacts[link.contact as usize];
        let receiver = contact.get_peer(link.sender);
        if scenario.get_role(receiver) == Role::Robot {
            let total_bytes: &mut u64 = totals.entry((receiver, (contact.start_s / DAY_S) as u32)).or_default();
            *total_bytes = total_bytes.saturating_add(link.wire_bytes);
        }
    }
    totals
}

/// Returns the mean over all robots and the whole run, in GB per robot and day.
pub(super) fn compute_mean_download_gb(scenario: &Scenario, run: &Run) -> f64 {
    let total_bytes: f64 = sum_daily_downloads(scenario, run).into_values().map(|bytes| bytes as f64).sum();
    let robot_days = scenario.iter_role(Role::Robot).count() as f64 * scenario.settings.duration_s / DAY_S;
    total_bytes / 1e9 / robot_days
}
