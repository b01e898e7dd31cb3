//! Where a scenario lacks the capacity for a time limit.
//!
//! The fault search draws scenarios that no system could serve in time. Rule B, and the rule for observations without a
//! copy, apply to them unchanged. Two other limits get an allowance:
//!
//! - Promise 4 skips a link that cannot carry 8 KiB each way in the 20 s after `ready_s`.
//! - Rule A, and the deadline for a station's recovery, leave out the nodes that cannot store, and the pairs whose
//!   contacts cannot carry within two cycles, everything captured before that deadline. What every station has held
//!   since two cycles before the save or loss does not count.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Contact;
use cairn_model::storage::{get_allocated_bytes, get_capacity_bytes};

use super::{FIRST_PAYLOAD_LIMIT_S, Input};
use crate::run::Time;
use crate::scenario::ContactRow;

/// Both directions of a handshake, a first offer and its reply.
const HANDSHAKE_BYTES: f64 = 8192.0;

/// Returns what the slower direction of `contact` can carry in `period`. Outages delay routes instead, and do not count.
fn compute_volume_bytes(input: &Input<'_>, contact: &ContactRow, period: Range<f64>) -> f64 {
    let period = period.start.max(contact.start_s)..period.end.min(contact.end_s);
    let faults: Vec<_> = input.availability.iter_link_faults(contact).filter(|(_, factor)| *factor > 0.0).collect();
    let changes_s =
        faults.iter().flat_map(|(fault, _)| [fault.start, fault.end]).filter(|time_s| period.contains(time_s));
    let mut bounds_s: Vec<_> = changes_s.chain([period.start, period.end.max(period.start)]).collect();
    bounds_s.sort_by(f64::total_cmp);
    let compute_air_time_s = |bounds_s: &[f64]| {
        let factors = faults.iter().filter(|(fault, _)| fault.contains(&bounds_s[0])).map(|(_, factor)| factor);
        (bounds_s[1] - bounds_s[0]) * factors.product::<f64>()
    };
    let share = if contact.is_half_duplex { 0.5 } else { 1.0 } * (1.0 - f64::from(contact.loss));
    let [rate_ab_bps, rate_ba_bps] =
        [contact.node_a, contact.node_b].map(|sender| input.availability.get_assured_rate_bps(contact, sender));
    bounds_s.windows(2).map(compute_air_time_s).sum::<f64>() * share * rate_ab_bps.min(rate_ba_bps) as f64 / 8.0
}

pub(super) fn can_carry_handshake(input: &Input<'_>, contact: &ContactRow, ready_s: f64) -> bool {
    compute_volume_bytes(input, contact, ready_s..ready_s + FIRST_PAYLOAD_LIMIT_S) >= HANDSHAKE_BYTES
}

/// The data that may compete with one observation: all that was captured before its deadline, less what every station
/// held from two cycles before the time limit began until that deadline.
pub(super) struct Load<'a> {
    input: &'a Input<'a>,
    from_s: f64,
    total_bytes: u64,
}

impl<'a> Load<'a> {
    pub fn new(input: &'a Input<'a>, from: Time, deadline: Time) -> Self {
        let captures = input.scenario.observations.iter().take_while(|capture| capture.time_s <= deadline.to_seconds());
        let settled =
            Time::from_seconds((from.to_seconds() - input.scenario.settings.get_replication_limit_s()).max(0.0));
        let station_count = input.scenario.iter_role(Role::Station).count();
        let is_settled = |index: u32| {
            // A run lists no copy of an observation that was neither late nor lost anywhere.
            let copies = input.find_copies(index);
            let held = copies.iter().filter(|copy| copy.stored < settled && deadline < copy.removed);
            let held_count = held.filter(|copy| input.scenario.get_role(copy.node) == Role::Station).count();
            input.run.outcomes[index as usize].replicated < settled
                && (copies.is_empty() || held_count == station_count)
        };
        let competing = (0..).zip(captures).filter(|(index, _)| !is_settled(*index));
        Self {
            input,
            from_s: from.to_seconds(),
            total_bytes: competing.map(|(_, capture)| get_allocated_bytes(capture.size_bytes)).sum(),
        }
    }

    /// Returns whether both nodes of `contact` can store the load, and their contacts can carry it within two cycles.
    pub fn fits_contact(&self, contact: &Contact) -> bool {
        let scenario = self.input.scenario;
        let can_store =
            |node: NodeId| get_capacity_bytes(scenario.nodes[node.index()].storage_bytes) >= self.total_bytes;
        let start_s = self.from_s.max(contact.start_at as f64 / 1000.0);
        let period = start_s..start_s + scenario.settings.get_replication_limit_s();
        let rows = scenario.contacts.iter().filter(|row| row.has_node(contact.node_a) && row.has_node(contact.node_b));
        can_store(contact.node_a)
            && can_store(contact.node_b)
            && rows.map(|row| compute_volume_bytes(self.input, row, period.clone())).sum::<f64>()
                >= self.total_bytes as f64
    }
}
