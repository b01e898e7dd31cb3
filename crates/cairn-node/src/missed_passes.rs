//! Counts the planned passes that ended without a link.

use std::collections::HashMap;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::plan::ContactPlan;

use crate::handle::Pass;

/// After a longer time between two updates, the clock has stepped, and the passes in between did not take place.
const MAX_UPDATE_GAP_MS: i64 = 3_600_000;

pub(crate) struct MissedPassCounter {
    node: NodeId,
    missed_count: u64,
    /// A pass that was already open at the start is not counted.
    started_at: Timestamp,
    updated_at: Timestamp,
    /// By peer: when an accepted link to it was last open.
    linked_at: HashMap<NodeId, Timestamp>,
}

impl MissedPassCounter {
    pub fn new(node: NodeId, now: Timestamp) -> Self {
        Self { node, missed_count: 0, started_at: now, updated_at: now, linked_at: HashMap::new() }
    }

    /// Returns the count since the start. `passes` must include every link that was open since the last call.
    pub fn update_count(&mut self, now: Timestamp, plan: &ContactPlan, passes: &[Pass]) -> u64 {
        for pass in passes.iter().filter(|pass| pass.is_accepted) {
            self.linked_at.insert(pass.peer, pass.closed_at.unwrap_or(now));
        }
        let previous_at = std::mem::replace(&mut self.updated_at, now);
        if !(0..=MAX_UPDATE_GAP_MS).contains(&(now - previous_at)) {
            self.started_at = now;
            return self.missed_count;
        }
        for contact in plan.iter_contacts(self.node, previous_at, now) {
            let was_linked = self.linked_at.get(&contact.get_peer(self.node)) >= Some(&contact.start_at);
            if contact.end_at <= now && contact.start_at >= self.started_at && !was_linked {
                self.missed_count += 1;
            }
        }
        self.missed_count
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::plan::Contact;

    use super::*;

    #[test]
    fn only_a_whole_pass_without_an_accepted_link_counts() {
        let build_contact = |start_at| Contact {
            start_at,
            end_at: start_at + 100,
            node_a: NodeId(0),
            node_b: NodeId(1),
            rate_ab_bps: 1,
            rate_ba_bps: 1,
            is_half_duplex: false,
            delay_ms: 0.0,
            loss: 0.0,
        };
        let plan = ContactPlan::new([-50, 1000, 2000, 3000, 1_000_000].map(build_contact).into());
        let linked = Pass { peer: NodeId(1), opened_at: 1010, closed_at: Some(1050), is_accepted: true };
        let refused = Pass { opened_at: 3010, closed_at: None, is_accepted: false, ..linked };
        let mut counter = MissedPassCounter::new(NodeId(0), 0);
        let updates = [(500, vec![]), (2050, vec![linked]), (2100, vec![]), (3100, vec![refused]), (9_000_000, vec![])];
        assert_eq!(updates.map(|(now, passes)| counter.update_count(now, &plan, &passes)), [0, 0, 1, 2, 2]);
    }
}
