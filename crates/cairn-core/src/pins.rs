//! Sets of aliases that each stay pinned for a fixed time. Eviction and a driver's deferred deletions both use them.

use std::collections::VecDeque;

use cairn_model::alias::AliasSet;

use crate::timer::has_elapsed;

/// The pins of one `MERGE_MS` interval share a group, which bounds memory at any request rate. A group lasts for
/// `DURATION_MS` from its first pin. Times are milliseconds on any one clock.
#[derive(Default)]
pub struct PinSet<const DURATION_MS: i64, const MERGE_MS: i64> {
    /// Each group's start and members, oldest first.
    groups: VecDeque<(i64, AliasSet)>,
}

impl<const DURATION_MS: i64, const MERGE_MS: i64> PinSet<DURATION_MS, MERGE_MS> {
    pub fn insert_all(&mut self, aliases: &AliasSet, now_ms: i64) {
        self.groups.retain(|(started_ms, _)| !has_elapsed(now_ms, *started_ms, DURATION_MS));
        match self.groups.back_mut().filter(|(started_ms, _)| !has_elapsed(now_ms, *started_ms, MERGE_MS)) {
            Some((_, pinned)) => pinned.insert_all(aliases),
            None => self.groups.push_back((now_ms, aliases.clone())),
        }
    }

    /// Returns the expiry time and members of each group that has not expired, oldest first.
    pub fn iter_groups(&self, now_ms: i64) -> impl Iterator<Item = (i64, &AliasSet)> {
        let current = self.groups.iter().filter(move |(started_ms, _)| !has_elapsed(now_ms, *started_ms, DURATION_MS));
        current.map(|(started_ms, pinned)| (started_ms + DURATION_MS, pinned))
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::alias::{Alias, StreamId};

    use super::*;

    #[test]
    fn close_pins_share_a_group_that_expires_with_the_first() {
        let mut pins = PinSet::<100, 10>::default();
        for (sequence, now_ms) in [(0, 0), (1, 9), (2, 10)] {
            pins.insert_all(&AliasSet::from_iter([Alias { stream: StreamId(1), sequence }]), now_ms);
        }
        let list_groups =
            |now_ms| Vec::from_iter(pins.iter_groups(now_ms).map(|(expiry_ms, set)| (expiry_ms, set.len())));
        assert_eq!([99, 100, 110].map(list_groups), [vec![(100, 2), (110, 1)], vec![(110, 1)], vec![]]);
    }
}
