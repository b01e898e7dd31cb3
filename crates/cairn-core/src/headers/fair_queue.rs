//! Weighted fair queuing between sources (invariant I11): however much one source has queued, each other source gets
//! an equal share of what leaves.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use cairn_model::fleet::NodeId;

/// An entry of a [`FairQueue`]. Of one source, the greatest entry leaves first.
pub trait Weighted: Ord {
    /// Returns how much of its source's share the entry uses.
    fn get_cost(&self) -> u64;
}

struct SourceQueue<T> {
    /// Not empty.
    entries: BinaryHeap<T>,
    /// The virtual time at which the source's previous entry left, or at which its first one was queued.
    start_time: u64,
}

impl<T: Weighted> SourceQueue<T> {
    fn get_finish_time(&self) -> Option<u64> {
        Some(self.start_time + self.entries.peek()?.get_cost())
    }
}

pub struct FairQueue<T> {
    sources: BTreeMap<NodeId, SourceQueue<T>>,
    /// Each source, with the virtual time at which its next entry is due.
    order: BTreeSet<(u64, NodeId)>,
    virtual_time: u64,
}

impl<T: Weighted> FairQueue<T> {
    pub fn new() -> Self {
        Self { sources: BTreeMap::new(), order: BTreeSet::new(), virtual_time: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn count_sources(&self) -> usize {
        self.sources.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.sources.values().flat_map(|queue| &queue.entries)
    }

    pub fn push(&mut self, source: NodeId, entry: T) {
        let create_queue = || SourceQueue { entries: BinaryHeap::new(), start_time: self.virtual_time };
        let queue = self.sources.entry(source).or_insert_with(create_queue);
        if let Some(time) = queue.get_finish_time() {
            self.order.remove(&(time, source));
        }
        queue.entries.push(entry);
        self.order.extend(queue.get_finish_time().map(|time| (time, source)));
    }

    pub fn pop(&mut self) -> Option<T> {
        let (finish_time, source) = self.order.pop_first()?;
        let queue = self.sources.get_mut(&source)?;
        let entry = queue.entries.pop();
        queue.start_time = finish_time;
        self.virtual_time = self.virtual_time.max(finish_time);
        match queue.get_finish_time() {
            Some(time) => _ = self.order.insert((time, source)),
            None => _ = self.sources.remove(&source),
        }
        entry
    }
}
