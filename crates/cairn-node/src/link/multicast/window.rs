//! The latest numbered datagrams that a robot has heard.

use std::collections::BTreeMap;

pub struct Window<T> {
    values: BTreeMap<u64, T>,
    max_count: usize,
    /// The numbers below this are known to have been sent. `None` until anything is known.
    sent_count: Option<u64>,
}

impl<T> Window<T> {
    pub fn new(max_count: usize) -> Self {
        Self { values: BTreeMap::new(), max_count, sent_count: None }
    }

    pub fn get_value(&self, number: u64) -> Option<&T> {
        self.values.get(&number)
    }

    /// Returns false for a `number` that is repeated, or too old to tell.
    pub fn insert_value(&mut self, number: u64, value: T) -> bool {
        if self.values.contains_key(&number) {
            return false;
        }
        self.values.insert(number, value);
        self.values.len() <= self.max_count || self.values.pop_first().is_some_and(|(oldest, _)| oldest != number)
    }

    /// Notes that the numbers up to the end of `numbers` have been sent. Returns how many of them that adds.
    pub fn record_sent(&mut self, numbers: std::ops::Range<u64>) -> u64 {
        let sent_count = self.sent_count.get_or_insert(numbers.start);
        let added_count = numbers.end.saturating_sub(*sent_count);
        *sent_count += added_count;
        added_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_keeps_the_highest_numbers_and_each_once() {
        let mut window = Window::new(3);
        let results = [(12, 'a'), (10, 'b'), (12, 'c'), (15, 'd'), (11, 'e'), (10, 'f')]
            .map(|(number, value)| (window.insert_value(number, value), window.record_sent(number..number + 1)));
        assert_eq!(results, [(true, 1), (true, 0), (false, 0), (true, 3), (true, 0), (false, 0)]);
        assert_eq!([10, 11, 12].map(|number| window.get_value(number).copied()), [None, Some('e'), Some('a')]);
    }
}
