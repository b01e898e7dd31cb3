//! How the coming contacts of two plans differ.

use std::collections::{BTreeSet, HashMap};

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;

#[derive(Debug, Default, PartialEq)]
pub struct PlanComparison {
    pub unchanged_count: usize,
    /// Contacts that overlap one of the same pair in the previous plan, with other times or link parameters.
    pub changed_count: usize,
    pub added_count: usize,
    pub removed_count: usize,
    /// The nodes of the changed and the removed contacts.
    pub affected_nodes: BTreeSet<NodeId>,
}

impl std::fmt::Display for PlanComparison {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { unchanged_count, changed_count, added_count, removed_count, .. } = self;
        write!(
            formatter,
            "{unchanged_count} unchanged, {changed_count} changed, {added_count} added, {removed_count} removed"
        )
    }
}

/// Compares what is left of each plan after `now`.
pub fn compare_plans(previous: &[Contact], next: &[Contact], now: Timestamp) -> PlanComparison {
    let mut previous_by_pair: HashMap<_, Vec<Contact>> = HashMap::new();
    for contact in list_coming(previous, now) {
        previous_by_pair.entry([contact.node_a, contact.node_b]).or_default().push(contact);
    }
    let mut comparison = PlanComparison::default();
    for contact in list_coming(next, now) {
        let pair = [contact.node_a, contact.node_b];
        let candidates = previous_by_pair.entry(pair).or_default();
        let overlaps = |other: &Contact| other.start_at < contact.end_at && contact.start_at < other.end_at;
        match candidates.iter().position(overlaps).map(|index| candidates.swap_remove(index)) {
            None => comparison.added_count += 1,
            Some(other) if other == contact => comparison.unchanged_count += 1,
            Some(_) => {
                comparison.changed_count += 1;
                comparison.affected_nodes.extend(pair);
            }
        }
    }
    for (pair, removed) in previous_by_pair.into_iter().filter(|(_, removed)| !removed.is_empty()) {
        comparison.removed_count += removed.len();
        comparison.affected_nodes.extend(pair);
    }
    comparison
}

/// Returns the part of each contact after `now`, with the lower node index as `node_a`.
fn list_coming(contacts: &[Contact], now: Timestamp) -> impl Iterator<Item = Contact> {
    contacts.iter().filter(move |contact| contact.end_at > now).map(move |contact| {
        let node_a = contact.node_a.min(contact.node_b);
        let node_b = contact.get_peer(node_a);
        let [rate_ab_bps, rate_ba_bps] = [node_a, node_b].map(|sender| contact.get_rate_bps(sender));
        Contact { start_at: contact.start_at.max(now), node_a, node_b, rate_ab_bps, rate_ba_bps, ..*contact }
    })
}
