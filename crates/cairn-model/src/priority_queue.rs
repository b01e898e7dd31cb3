//! A priority queue for values that mostly arrive in bulk, as those of a plan do.
//!
//! A pop from a large heap misses the cache at every level, and one from a sorted vector does not.

use std::collections::BinaryHeap;

const MIN_MERGED_COUNT: usize = 32;
const MIN_SHRUNK_CAPACITY: usize = 1024;

/// The greatest value leaves first.
pub struct PriorityQueue<T> {
    /// Ascending.
    sorted: Vec<T>,
    /// Merged into `sorted` once it is the longer one, so merging takes amortized logarithmic time.
    recent: BinaryHeap<T>,
}

impl<T: Ord> Default for PriorityQueue<T> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<T: Ord> FromIterator<T> for PriorityQueue<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut sorted: Vec<_> = values.into_iter().collect();
        sorted.sort_unstable();
        Self { sorted, recent: BinaryHeap::new() }
    }
}

impl<T: Ord> PriorityQueue<T> {
    pub fn len(&self) -> usize {
        self.sorted.len() + self.recent.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, value: T) {
        self.recent.push(value);
    }

    pub fn peek(&self) -> Option<&T> {
        self.sorted.last().max(self.recent.peek())
    }

    pub fn pop(&mut self) -> Option<T> {
        if self.recent.len() > self.sorted.len().max(MIN_MERGED_COUNT) {
            self.sorted.extend(std::mem::take(&mut self.recent));
            self.sorted.sort_unstable();
        }
        // A link between stations stays open, and would keep the memory of its longest backlog.
        if self.sorted.capacity() > MIN_SHRUNK_CAPACITY.max(4 * self.sorted.len()) {
            self.sorted.shrink_to_fit();
        }
        if self.recent.peek() > self.sorted.last() { self.recent.pop() } else { self.sorted.pop() }
    }

    /// One step of a lazy greedy selection, in which each queued value is an upper bound that can only fall.
    ///
    /// `evaluate` returns a value as it is now, with any by-product, or `None` to drop it. The first value that is then
    /// not `is_below` the next bound is the greatest, and is returned. The others are queued again as evaluated.
    pub fn pop_evaluated<R>(
        &mut self,
        mut evaluate: impl FnMut(T) -> Option<(T, R)>,
        is_below: impl Fn(&T, &T) -> bool,
    ) -> Option<(T, R)> {
        loop {
            let Some((value, by_product)) = evaluate(self.pop()?) else { continue };
            if self.peek().is_none_or(|next| !is_below(&value, next)) {
                return Some((value, by_product));
            }
            self.push(value);
        }
    }

    /// Returns the values in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.sorted.iter().chain(&self.recent)
    }

    /// Returns the values that arrived in bulk, greatest first. It may leave out any that was pushed.
    pub fn iter_sorted(&self) -> impl Iterator<Item = &T> {
        self.sorted.iter().rev()
    }

    /// Returns the values for which `is_high` holds. It must hold for every value greater than one of them.
    pub fn iter_highest(&self, is_high: impl Fn(&&T) -> bool + Copy) -> impl Iterator<Item = &T> {
        self.sorted.iter().rev().take_while(is_high).chain(self.recent.iter().filter(is_high))
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(&T) -> bool) {
        self.sorted.retain(&mut is_retained);
        self.recent.retain(&mut is_retained);
    }
}
