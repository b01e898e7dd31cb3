//! Which observations the listed ones replace, directly or through a chain of corrections.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The observation `successor` names `predecessor` in its `supersedes`. Both are [`crate::item::Item::id_prefix`] values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Correction {
    pub predecessor: u64,
    /// `None` for forgotten corrections, which mark their predecessor and cannot replace it.
    pub successor: Option<u64>,
}

/// What its corrections make of one match of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CorrectionStatus {
    Uncorrected,
    /// No chain of its corrections leads to a match whose payload is held.
    Corrected,
    Superseded,
}

/// The corrections of the matches of one query.
#[derive(Default)]
pub struct CorrectionGraph {
    /// By successor.
    predecessors: FxHashMap<u64, SmallVec<[u64; 2]>>,
    /// Of each predecessor.
    statuses: FxHashMap<u64, CorrectionStatus>,
}

impl CorrectionGraph {
    /// `held_ids` include each successor that matches, has its payload held, is of a known kind and is not dated in the future.
    /// A default answer lists no item of an unknown kind, so that cannot stand in for its predecessors.
    pub fn new(corrections: &[Correction], held_ids: impl IntoIterator<Item = u64>) -> Self {
        let statuses = corrections.iter().map(|correction| (correction.predecessor, CorrectionStatus::Corrected));
        let mut graph = Self { predecessors: FxHashMap::default(), statuses: statuses.collect() };
        for correction in corrections {
            let Some(successor) = correction.successor else { continue };
            graph.predecessors.entry(successor).or_default().push(correction.predecessor);
        }
        let Self { predecessors, statuses } = &mut graph;
        for id_prefix in held_ids {
            let supersede =
                |id| statuses.insert(id, CorrectionStatus::Superseded) != Some(CorrectionStatus::Superseded);
            visit_predecessors(predecessors, id_prefix, supersede);
        }
        graph
    }

    pub fn is_empty(&self) -> bool {
        self.statuses.is_empty()
    }

    pub fn get_status(&self, id_prefix: u64) -> CorrectionStatus {
        self.statuses.get(&id_prefix).copied().unwrap_or(CorrectionStatus::Uncorrected)
    }
}

/// Calls `visit` for the predecessors of `successor`, and for those of each one for which it returns true.
fn visit_predecessors(
    predecessors: &FxHashMap<u64, SmallVec<[u64; 2]>>,
    successor: u64,
    mut visit: impl FnMut(u64) -> bool,
) {
    let mut stack = SmallVec::<[u64; 8]>::from_slice(&[successor]);
    while let Some(successor) = stack.pop() {
        stack.extend(predecessors.get(&successor).into_iter().flatten().copied().filter(|id| visit(*id)));
    }
}

/// The observations that the listed ones replace. Each is visited once, so the total work is linear in the corrections.
#[derive(Default)]
pub struct Replacements {
    /// By id prefix: the position in the ranking of the first item that replaces it.
    positions: FxHashMap<u64, u32>,
}

impl Replacements {
    /// Notes that the answer lists `id_prefix` at `position`, which replaces its predecessors and theirs.
    pub fn add_successor(&mut self, graph: &CorrectionGraph, id_prefix: u64, position: usize) {
        visit_predecessors(&graph.predecessors, id_prefix, |id| match self.positions.entry(id) {
            Entry::Occupied(_) => false,
            Entry::Vacant(entry) => {
                entry.insert(position as u32);
                true
            }
        });
    }

    /// Returns the position of the first listed item that replaces `id_prefix`.
    pub fn find_position(&self, id_prefix: u64) -> Option<usize> {
        self.positions.get(&id_prefix).map(|position| *position as usize)
    }
}
