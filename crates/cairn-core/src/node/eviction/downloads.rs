//! A robot's last resort for a put: the space of its downloads in progress.

use std::cmp::Reverse;

use cairn_model::alias::AliasSet;

use super::Node;
use crate::driver::Action;

impl Node {
    /// Cancels the fewest downloads, latest grant first, after which eviction can free `needed_bytes`. Returns false,
    /// and cancels none, if custody and other puts leave less than that.
    pub(in crate::node) fn cancel_downloads(&mut self, needed_bytes: u64) -> bool {
        let holdings = &mut self.holdings;
        let put_bytes = holdings.sum_put_reservations();
        let required_bytes = holdings.backlog.footprint_bytes + put_bytes + needed_bytes;
        if required_bytes > holdings.capacity_bytes || self.persistence.is_failing() {
            return false;
        }
        let (mut downloads, mut aliases) = (holdings.list_downloads(), AliasSet::new());
        downloads.sort_unstable_by_key(|download| Reverse(*download));
        for (_, alias) in downloads {
            let download_bytes = holdings.get_incomplete_bytes() - put_bytes;
            if required_bytes + download_bytes > holdings.capacity_bytes && !holdings.custody.contains(alias) {
                holdings.cancel_download(alias);
                self.persistence.delete_payload(alias);
                aliases.insert(alias);
            }
        }
        // The last ranking also omitted the partial payloads of links that have closed since.
        self.eviction.exhaustion = None;
        if !aliases.is_empty() {
            self.counters.evicted_partial_count += aliases.len();
            self.sessions.values_mut().for_each(|session| session.discarded.insert_all(&aliases));
            self.actions.push(Action::DiscardTransfers { aliases });
        }
        true
    }
}
