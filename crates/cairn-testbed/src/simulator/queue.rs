//! A queue in virtual time.

use std::collections::VecDeque;

const MIN_SHRUNK_CAPACITY: usize = 2048;

/// Values leave in time order, and those of equal time in the order pushed.
///
/// A node has a few pending values per link, so a sorted deque is short.
pub struct TimeQueue<T>(VecDeque<(f64, T)>);

impl<T> TimeQueue<T> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Drops `value` if `time_s` is infinite.
    pub fn push(&mut self, time_s: f64, value: T) {
        if time_s.is_finite() && self.0.back().is_none_or(|(last_s, _)| *last_s <= time_s) {
            self.0.push_back((time_s, value));
        } else if time_s.is_finite() {
            self.0.insert(self.0.partition_point(|(other_s, _)| *other_s <= time_s), (time_s, value));
        }
    }

    /// Returns infinity if the queue is empty.
    pub fn get_next_s(&self) -> f64 {
        self.0.front().map_or(f64::INFINITY, |(time_s, _)| *time_s)
    }

    pub fn peek_due(&self, now_s: f64) -> Option<&T> {
        self.0.front().filter(|(time_s, _)| *time_s <= now_s).map(|(_, value)| value)
    }

    /// Removes the first value if it is due at or before `now_s`.
    pub fn pop_due(&mut self, now_s: f64) -> Option<T> {
        let (_, value) = self.0.pop_front_if(|(time_s, _)| *time_s <= now_s)?;
        // A robot's planned events begin with all of its puts.
        if self.0.capacity() > MIN_SHRUNK_CAPACITY.max(2 * self.0.len()) {
            self.0.shrink_to(self.0.len() + self.0.len() / 4);
        }
        Some(value)
    }
}

impl<T> From<Vec<(f64, T)>> for TimeQueue<T> {
    fn from(mut values: Vec<(f64, T)>) -> Self {
        values.sort_by(|left, right| left.0.total_cmp(&right.0));
        values.shrink_to_fit();
        Self(values.into())
    }
}
