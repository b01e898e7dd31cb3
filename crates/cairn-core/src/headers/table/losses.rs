//! The payloads that a station loses while its table lacks their headers. A copy of their tiles would leave them out.
//!
//! Only the store knows the ground and the kind of such a payload. So the station makes no claim from the report of the
//! loss until the store has answered, and then [lists](crate::headers::pending) it like any header that it lacks.

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::PendingHeaders;

use super::HeaderTable;
use crate::headers::claims::Claims;
use crate::headers::rules::HeaderRules;

impl HeaderTable {
    pub fn record_lost_payload(&mut self, alias: Alias) {
        if matches!(self.claims, Claims::Station(_)) && !self.index.contains(alias) {
            self.unlocated_losses.insert(alias);
        }
    }

    pub fn unlocated_losses(&self) -> &AliasSet {
        &self.unlocated_losses
    }

    /// Takes what the store has `located` of the `lost` payloads.
    pub(super) fn list_losses(&mut self, lost: &AliasSet, located: &[PendingHeaders], rules: &HeaderRules) {
        self.unlocated_losses.remove_all(lost);
        self.pending.list_lost_payloads(located, lost, rules);
        (self.has_outdated_gaps, self.needs_update) = (true, true);
        // The states' bounds exclude the others on all ground, from the next tick.
        if let Claims::Station(claims) = &mut self.claims
            && !lost.difference(self.pending.listed()).is_empty()
        {
            claims.set_bounds(None);
            claims.clear_history();
        }
    }

    /// Returns the payloads in `held` without those that are gaps and wait for a copy. Neither the table nor the claims'
    /// omissions cover those yet.
    pub(super) fn select_covered(&self, held: &AliasSet) -> AliasSet {
        let awaited = self.pending.collect_lacking().intersection(&self.collect_uncopied());
        held.difference(&awaited.difference(self.index.known()))
    }
}
