//! The aliases of a robot's puts, and its last resort for their space: the downloads in progress.

use std::cmp::Reverse;

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::NodeId;

use crate::driver::Action;
use crate::entropy::Entropy;
use crate::services::Services;

/// The receipt of a stream of this length fits in a record, whichever of its observations are missing.
const MAX_STREAM_LENGTH: u32 = 1 << 20;

/// Assigns consecutive aliases. The stream is random and new at every start, so no wipe or rollback can reuse one.
#[derive(Default)]
pub struct AliasAllocator {
    next_alias: Option<Alias>,
}

impl AliasAllocator {
    pub fn allocate_alias(&mut self, robot: NodeId, entropy: &mut Entropy) -> Alias {
        let alias = match self.next_alias.filter(|alias| alias.sequence < MAX_STREAM_LENGTH) {
            Some(alias) => alias,
            None => Alias { stream: StreamId::new(robot, entropy.generate_nonce()), sequence: 0 },
        };
        self.next_alias = Some(Alias { sequence: alias.sequence + 1, ..alias });
        alias
    }
}

/// Cancels the fewest downloads, latest grant first, after which eviction can free `needed_bytes`. Returns false, and
/// cancels none, if custody and other puts leave less than that.
pub fn cancel_downloads(services: &mut Services, needed_bytes: u64) -> bool {
    let inventory = &mut services.inventory;
    let put_bytes = inventory.sum_put_reservations();
    let required_bytes = inventory.get_custody_bytes() + put_bytes + needed_bytes;
    if required_bytes > inventory.capacity_bytes() || services.persistence.is_failing() {
        return false;
    }
    let mut downloads = inventory.list_downloads();
    downloads.sort_unstable_by_key(|download| Reverse(*download));
    let mut aliases = AliasSet::new();
    for (_, alias) in downloads {
        let download_bytes = inventory.get_incomplete_bytes() - put_bytes;
        if required_bytes + download_bytes > inventory.capacity_bytes() && !inventory.custody().contains(alias) {
            inventory.cancel_download(alias);
            services.persistence.delete_payload(alias);
            aliases.insert(alias);
        }
    }
    // The last ranking also omitted the partial payloads of links that have closed since.
    services.eviction.invalidate_exhaustion();
    if !aliases.is_empty() {
        tracing::debug!(download_count = aliases.len(), needed_bytes, "cancelling downloads for a put");
        services.counters.evicted_partial_count += aliases.len();
        services.links.iter_mut().for_each(|link| link.receiver_mut().discard_transfers(&aliases));
        services.actions.push(Action::DiscardTransfers { aliases });
    }
    true
}
