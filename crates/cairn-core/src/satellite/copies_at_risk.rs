//! The order in which a satellite sends its copies at risk: ahead of the uploads, which their origins still hold, on
//! every link that leads to a station.

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::transfer::{Deadline, Priority, TransferClass};

use super::Satellite;
use crate::driver::Transfer;
use crate::durability::second_copies::{apply_ranker, create_ranker};
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::planner::score::to_score;
use crate::relay_order::create_relay_candidate;
use crate::services::Services;

/// Every saved observation counts equally, so the smallest go first.
fn rank_copy_at_risk(opened_at: Timestamp, item: &Item) -> Priority {
    Priority { class: TransferClass::Archive, deadline: Deadline::At(opened_at), score: to_score(1.0, item.size_bytes) }
}

impl Satellite {
    /// Ranks the unoffered transfers by whether they are at risk. A crosslink also queues the copies at risk that its peer
    /// lacks; a station names those that it lacks itself.
    pub(super) fn rank_copies_at_risk(&self, Services { context, inventory, links, .. }: &mut Services) {
        let at_risk = self.custody.at_risk();
        for link in links.select_mut(|peer, _| self.carrier.leads_to_station(peer)) {
            let opened_at = link.opened_at();
            // A restored copy is queued as a second copy. Lowering it only at its grant would cancel that grant, and idle
            // the link for one round trip per offer window.
            let compute_priority = |item: &Item| {
                let priority = rank_copy_at_risk(opened_at, item);
                if self.custody.is_restored(item.alias) { Priority { score: 0.0, ..priority } } else { priority }
            };
            link.scheduler_mut().rerank(context.now, |Transfer { item, priority, .. }| {
                Some(if at_risk.contains(item.alias) {
                    compute_priority(item)
                } else if (priority.class, priority.deadline) == (TransferClass::Archive, Deadline::At(opened_at)) {
                    create_relay_candidate(context, item, TransferClass::Replication).priority
                } else {
                    *priority
                })
            });
            if link.peer_role() == Role::Satellite {
                let unsent = at_risk.difference(link.holdings()).difference(&link.queue().collect_aliases());
                let items = inventory.iter_items(&unsent);
                let copies = items.map(|item| TransferCandidate::new(item, compute_priority(item)));
                link.scheduler_mut().submit(copies, context.now, Some(context.now));
            }
        }
    }

    /// Ranks the copies at risk for `peer` by whether another carrier has them. For a station, no satellite counts as one.
    pub(super) fn rank_second_copies(&self, Services { context, links, .. }: &mut Services, peer: NodeId) {
        let at_risk = self.custody.at_risk();
        let Some((link, other_links)) = links.split_mut(peer).filter(|_| !at_risk.is_empty()) else { return };
        let (opened_at, is_crosslink) = (link.opened_at(), link.peer_role() == Role::Satellite);
        let is_carrier = |other: &&Link| {
            other.peer_role() == Role::Station || (is_crosslink && self.carrier.leads_to_station(other.peer()))
        };
        let find_priority = |item: &Item| at_risk.contains(item.alias).then(|| rank_copy_at_risk(opened_at, item));
        let is_restored = |alias| self.custody.is_restored(alias);
        let rank =
            create_ranker(link, other_links.filter(is_carrier), Deadline::At(opened_at), find_priority, is_restored);
        apply_ranker(link, context.now, rank, false);
    }
}
