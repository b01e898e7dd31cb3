//! Which observations the listed ones replace, directly or through a chain of corrections.

use rustc_hash::{FxHashMap, FxHashSet};

/// The observation `successor` names `predecessor` in its `supersedes`. Both are [`crate::item::Item::id_prefix`] values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Correction {
    pub predecessor: u64,
    /// `None` for forgotten corrections, which mark their predecessor and cannot replace it.
    pub successor: Option<u64>,
}

pub struct Replacements {
    /// By successor. An entry is removed when it is followed, so the total work is linear in the corrections.
    unfollowed: FxHashMap<u64, Vec<u64>>,
    replaced: FxHashSet<u64>,
}

impl Replacements {
    pub fn new(corrections: &[Correction]) -> Self {
        let mut unfollowed = FxHashMap::<_, Vec<_>>::default();
        for correction in corrections {
            let Some(successor) = correction.successor else { continue };
            unfollowed.entry(successor).or_default().push(correction.predecessor);
        }
        Self { unfollowed, replaced: FxHashSet::default() }
    }

    /// Notes that the answer lists `id_prefix`, which replaces its predecessors and theirs.
    pub fn add_successor(&mut self, id_prefix: u64) {
        let Some(mut stack) = self.unfollowed.remove(&id_prefix) else { return };
        while let Some(predecessor) = stack.pop() {
            self.replaced.insert(predecessor);
            stack.extend(self.unfollowed.remove(&predecessor).into_iter().flatten());
        }
    }

    pub fn is_replaced(&self, id_prefix: u64) -> bool {
        self.replaced.contains(&id_prefix)
    }
}
