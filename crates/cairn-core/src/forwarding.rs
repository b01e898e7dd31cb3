//! Queuing payloads that travel towards stations, in the ways that several roles share.

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::transfer::TransferClass;

use crate::context::Context;
use crate::driver::Transfer;
use crate::inventory::{Inventory, list_byte_ranges};
use crate::link::connection::Link;
use crate::planner::strategy::compute_archive_score;

/// Bounds the spare copies that one plan of a link adds. See journal/relay.md.
pub const MAX_SPARE_COUNT: u64 = 1024;

/// Queues the stored ranges of the partial payloads in `class`. A satellite sends those outside its custody only to
/// stations, in the replication class.
pub fn enqueue_partials(
    context: &Context,
    inventory: &Inventory,
    link: &mut Link,
    class: TransferClass,
    eligible_at: Option<Timestamp>,
) {
    if inventory.partials().is_empty() {
        return;
    }
    let queued = link.queue().collect_aliases();
    for partial in inventory.partials().values().filter(|partial| !queued.contains(partial.item.alias)) {
        let class = match link.peer_role() {
            _ if context.role == Role::Station || inventory.custody().contains(partial.item.alias) => class,
            Role::Station => TransferClass::Replication,
            _ => continue,
        };
        let score = compute_archive_score(&context.config, &partial.item, None, context.now);
        let whole = Transfer::new(&partial.item, class, score, context.now, eligible_at);
        for range in list_byte_ranges(&partial.chunks, partial.item.size_bytes) {
            link.enqueue_transfer(Transfer { range, ..whole.clone() });
        }
    }
}

/// Queues the held members of `aliases` in the spare class. Not for a station, which must first load their items.
pub fn enqueue_spare_copies(
    context: &Context,
    inventory: &Inventory,
    link: &mut Link,
    aliases: &AliasSet,
    eligible_at: Option<Timestamp>,
) {
    for item in inventory.iter_items(aliases) {
        let score = compute_archive_score(&context.config, item, None, context.now);
        link.enqueue_transfer(Transfer::new(item, TransferClass::Spare, score, context.now, eligible_at));
    }
}
