//! The wire bytes that reach each robot, by day.

use std::collections::BTreeMap;
use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};

use super::{LinkRow, Run};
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

/// Payloads may certainly use this share of a budget, less twice the control traffic of a day. A robot has to estimate both.
const USABLE_BUDGET_SHARE: f64 = 0.8;

struct Download {
    sender: NodeId,
    period_s: Range<f64>,
    wire_bytes: u64,
}

/// What the download budgets certainly left for payloads.
pub(super) struct SpareBudgets {
    /// By robot with a budget: its usable bytes per day, and what it received.
    robots: BTreeMap<NodeId, (f64, Vec<Download>)>,
}

impl SpareBudgets {
    pub fn new<'a>(scenario: &Scenario, links: impl Iterator<Item = &'a LinkRow>) -> Self {
        let mut robots = BTreeMap::new();
        for link in links {
            let contact = &scenario.contacts[link.contact as usize];
            let receiver = contact.get_peer(link.sender);
            let Some(budget_bytes) = scenario.nodes[receiver.index()].download_bytes_per_day else { continue };
            let (usable_bytes, downloads) =
                robots.entry(receiver).or_insert((USABLE_BUDGET_SHARE * budget_bytes as f64, Vec::new()));
            let control_bytes = link.wire_bytes.saturating_sub(link.new_payload_bytes + link.duplicate_payload_bytes);
            *usable_bytes -= 2.0 * control_bytes as f64 * DAY_S / scenario.settings.duration_s;
            let period_s = contact.start_s..contact.end_s;
            downloads.push(Download { sender: link.sender, period_s, wire_bytes: link.wire_bytes });
        }
        Self { robots }
    }

    /// Returns the bytes that `robot` could spend throughout `period_s`, with which a contact with `sender` starts.
    pub fn compute_spare_bytes(&self, robot: NodeId, sender: NodeId, period_s: &Range<f64>) -> u64 {
        let Some((usable_bytes, downloads)) = self.robots.get(&robot) else { return u64::MAX };
        let day_start_s = (period_s.start / DAY_S).floor() * DAY_S;
        let earlier = downloads.iter().filter(|download| {
            let is_same_contact = download.sender == sender && download.period_s.start == period_s.start;
            !is_same_contact && day_start_s < download.period_s.end && download.period_s.start < period_s.end
        });
        (*usable_bytes as u64).saturating_sub(earlier.map(|download| download.wire_bytes).sum())
    }
}
