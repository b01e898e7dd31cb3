//! The producers that several roles share for payloads that travel towards stations.

use std::sync::Arc;

use cairn_model::fleet::Role;
use cairn_model::item::Item;
use cairn_model::transfer::{Priority, TransferClass};

use crate::context::Context;
use crate::inventory::{Inventory, list_byte_ranges};
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::planner::strategy::compute_archive_score;

/// Bounds the spare copies that one plan of a link adds. See journal/relay.md.
pub const MAX_SPARE_COUNT: u64 = 1024;
/// A station relays a partial payload as a spare copy once it has not grown for this many cycles. Its origin may be
/// destroyed, and on a satellite it takes the space of the whole payload.
const ABANDONED_PARTIAL_CYCLES: i64 = 4;

/// Returns a candidate for the whole of `item`, with its archive score.
pub fn create_archive_candidate(context: &Context, item: &Arc<Item>, class: TransferClass) -> TransferCandidate {
    TransferCandidate::new(item, Priority::new(class, compute_archive_score(&context.config, item, None, context.now)))
}

/// Returns the stored ranges of the partial payloads that `link` has not queued, in `class`. A satellite sends those
/// outside its custody only to stations, in the replication class.
pub fn list_partials(
    context: &Context,
    inventory: &Inventory,
    link: &Link,
    class: TransferClass,
) -> Vec<TransferCandidate> {
    let mut candidates = Vec::new();
    if inventory.partials().is_empty() {
        return candidates;
    }
    let queued = link.queue().collect_aliases();
    for partial in inventory.partials().values().filter(|partial| !queued.contains(partial.item.alias)) {
        let is_abandoned = !context.is_within_cycles(partial.written_at, ABANDONED_PARTIAL_CYCLES);
        let class = match link.peer_role() {
            Role::Satellite if context.role == Role::Station && is_abandoned => TransferClass::Spare,
            _ if context.role == Role::Station || inventory.custody().contains(partial.item.alias) => class,
            Role::Station => TransferClass::Replication,
            _ => continue,
        };
        let whole = create_archive_candidate(context, &partial.item, class);
        for range in list_byte_ranges(&partial.chunks, partial.item.size_bytes) {
            candidates.push(TransferCandidate { range, ..whole.clone() });
        }
    }
    candidates
}
