//! A queue in virtual time.

use std::collections::VecDeque;

const MIN_SHRUNK_CAPACITY: usize = 2048;

/// Values leave in time order, and those of equal time in the order pushed.
///
/// A node has a few pending values per link, so a sorted deque is short.
pub struct TimeQueue<T> {
    values: VecDeque<(f64, T)>,
    /// The time of the first of `values`. Most steps only compare it, and `values` is rarely in the processor's cache.
    next_s: f64,
}

impl<T> TimeQueue<T> {
    pub fn new() -> Self {
        Self::from(Vec::new())
    }

    /// Drops `value` if `time_s` is infinite.
    pub fn push(&mut self, time_s: f64, value: T) {
        if time_s.is_finite() && self.values.back().is_none_or(|(last_s, _)| *last_s <= time_s) {
            self.values.push_back((time_s, value));
        } else if time_s.is_finite() {
            self.values.insert(self.values.partition_point(|(other_s, _)| *other_s <= time_s), (time_s, value));
        }
        self.next_s = self.next_s.min(time_s);
    }

    /// Returns infinity if the queue is empty.
    pub fn get_next_s(&self) -> f64 {
        self.next_s
    }

    pub fn peek_due(&self, now_s: f64) -> Option<&T> {
        self.values.front().filter(|_| self.next_s <= now_s).map(|(_, value)| value)
    }

    /// Removes the first value if it is due at or before `now_s`.
    pub fn pop_due(&mut self, now_s: f64) -> Option<T> {
        let (_, value) = self.values.pop_front_if(|_| self.next_s <= now_s)?;
        self.next_s = self.values.front().map_or(f64::INFINITY, |(time_s, _)| *time_s);
        if self.values.is_empty() {
            // This returns to the start of the ring, so that a short queue keeps using the same cache lines.
            self.values.clear();
        }
        // A robot's planned events begin with all of its puts.
        if self.values.capacity() > MIN_SHRUNK_CAPACITY.max(2 * self.values.len()) {
            self.values.shrink_to(self.values.len() + self.values.len() / 4);
        }
        Some(value)
    }
}

impl<T> From<Vec<(f64, T)>> for TimeQueue<T> {
    fn from(mut values: Vec<(f64, T)>) -> Self {
        values.sort_by(|left, right| left.0.total_cmp(&right.0));
        values.shrink_to_fit();
        Self { next_s: values.first().map_or(f64::INFINITY, |(time_s, _)| *time_s), values: values.into() }
    }
}
