//! A compressed set of the sequence numbers of one stream.
//!
//! The set is a bitmap of 64-bit words, stored as runs of equal words. A stream that is held in full takes two runs, which
//! need no allocation. One with random gaps takes two bits per sequence number, and an isolated member 16 bytes. An
//! operation on two sets reads each once, in order. See journal/transfer-cost.md for the comparison with Roaring bitmaps.

use std::borrow::Borrow;
use std::fmt;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Range, Sub, SubAssign};

use smallvec::SmallVec;

const WORD_BITS: u32 = u64::BITS;
/// Most lookups are of recent sequence numbers, so a search reads this many spans from the end before it bisects.
const TAIL_SPAN_COUNT: usize = 4;

/// The words with the indexes `start..end` all equal `bits`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Span {
    start: u32,
    end: u32,
    bits: u64,
}

/// Follows the last span of every set.
const END_SPAN: Span = Span { start: u32::MAX, end: u32::MAX, bits: 0 };

/// Members are below `u32::MAX`. Spans are ascending and not zero, and adjacent ones differ, so equal sets have equal spans.
#[derive(Default, PartialEq, Eq)]
pub struct SequenceSet(SmallVec<[Span; 2]>);

impl SequenceSet {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|span| u64::from(span.end - span.start) * u64::from(span.bits.count_ones())).sum()
    }

    pub fn max(&self) -> Option<u32> {
        self.0.last().map(|span| (span.end - 1) * WORD_BITS + span.bits.ilog2())
    }

    /// Returns the position of the first span that ends after the word `word_index`.
    fn find_span(&self, word_index: u32) -> usize {
        let (head, tail) = self.0.split_at(self.0.len().saturating_sub(TAIL_SPAN_COUNT));
        let earlier_count = tail.iter().filter(|span| span.end <= word_index).count();
        if earlier_count > 0 || head.is_empty() {
            return head.len() + earlier_count;
        }
        // In a set with many gaps, each word is a span, and each step of a search would miss the processor's cache.
        let guess = head.len().saturating_sub(tail[0].start.saturating_sub(word_index) as usize);
        if self.0[guess].end > word_index { guess } else { head.partition_point(|span| span.end <= word_index) }
    }

    /// Returns the members from `64 * word_index` on, as one bit each.
    pub fn get_word(&self, word_index: u32) -> u64 {
        self.0.get(self.find_span(word_index)).filter(|span| span.start <= word_index).map_or(0, |span| span.bits)
    }

    pub fn contains(&self, sequence: u32) -> bool {
        self.get_word(sequence / WORD_BITS) >> (sequence % WORD_BITS) & 1 == 1
    }

    /// Returns whether `sequence` is new.
    pub fn insert(&mut self, sequence: u32) -> bool {
        self.insert_word(sequence / WORD_BITS, 1 << (sequence % WORD_BITS))
    }

    /// Adds `bits`, which are as in [`Self::get_word`]. Returns whether any is new.
    pub fn insert_word(&mut self, word_index: u32, bits: u64) -> bool {
        self.update_word(word_index, |word| word | bits)
    }

    /// Replaces what [`Self::get_word`] returns.
    pub fn set_word(&mut self, word_index: u32, bits: u64) {
        self.update_word(word_index, |_| bits);
    }

    /// Returns whether `sequence` was a member.
    pub fn remove(&mut self, sequence: u32) -> bool {
        self.update_word(sequence / WORD_BITS, |word| word & !(1 << (sequence % WORD_BITS)))
    }

    /// Returns whether the word has changed.
    fn update_word(&mut self, word_index: u32, update: impl FnOnce(u64) -> u64) -> bool {
        let mut index = self.find_span(word_index);
        let found = self.0.get(index).copied().filter(|span| span.start <= word_index);
        let previous_bits = found.map_or(0, |span| span.bits);
        let word = Span { start: word_index, end: word_index + 1, bits: update(previous_bits) };
        if word.bits == previous_bits {
            return false;
        }
        match found {
            None => self.0.insert(index, word),
            Some(span) => {
                self.0[index] = word;
                if word.end < span.end {
                    self.0.insert(index + 1, Span { start: word.end, ..span });
                }
                if span.start < word.start {
                    self.0.insert(index, Span { end: word.start, ..span });
                    index += 1;
                }
            }
        }
        if word.bits == 0 {
            self.0.remove(index);
        } else {
            self.join_spans(index + 1);
            self.join_spans(index);
        }
        true
    }

    /// Joins the span at `index` with the one before it, if they are adjacent and equal.
    fn join_spans(&mut self, index: usize) {
        if let Some([left, right]) = self.0.get_mut(index.wrapping_sub(1)..=index)
            && (left.end, left.bits) == (right.start, right.bits)
        {
            left.end = right.end;
            self.0.remove(index);
        }
    }

    /// `span` starts after the last member.
    #[inline]
    fn push_span(&mut self, span: Span) {
        match self.0.last_mut() {
            _ if span.bits == 0 || span.start >= span.end => {}
            Some(last) if (last.end, last.bits) == (span.start, span.bits) => last.end = span.end,
            _ => self.0.push(span),
        }
    }

    /// `runs` are ascending and disjoint.
    pub fn from_runs(runs: impl IntoIterator<Item = Range<u32>>) -> Self {
        let mut set = Self::new();
        // The word in which the previous run ended.
        let mut word = Span { start: 0, end: 1, bits: 0 };
        for run in runs {
            let (first_index, last_index) = (run.start / WORD_BITS, run.end / WORD_BITS);
            if first_index > word.start {
                set.push_span(std::mem::replace(&mut word, Span { start: first_index, end: first_index + 1, bits: 0 }));
            }
            let (from_start, before_end) = (u64::MAX << (run.start % WORD_BITS), !(u64::MAX << (run.end % WORD_BITS)));
            if first_index == last_index {
                word.bits |= from_start & before_end;
            } else {
                set.push_span(Span { bits: word.bits | from_start, ..word });
                set.push_span(Span { start: first_index + 1, end: last_index, bits: u64::MAX });
                word = Span { start: last_index, end: last_index + 1, bits: before_end };
            }
        }
        set.push_span(word);
        set
    }

    /// Returns the maximal runs of consecutive members, in order.
    pub fn list_runs(&self) -> Vec<Range<u32>> {
        let mut runs: Vec<Range<u32>> = Vec::with_capacity(2 * self.0.len());
        let mut push_run = |run: Range<u32>| match runs.last_mut() {
            Some(last) if last.end == run.start => last.end = run.end,
            _ => runs.push(run),
        };
        for span in &self.0 {
            if span.bits == u64::MAX {
                push_run(span.start * WORD_BITS..span.end * WORD_BITS);
                continue;
            }
            for first in (span.start..span.end).map(|word_index| word_index * WORD_BITS) {
                let (mut starts, mut lasts) = (span.bits & !(span.bits << 1), span.bits & !(span.bits >> 1));
                while starts != 0 {
                    push_run(first + starts.trailing_zeros()..first + lasts.trailing_zeros() + 1);
                    (starts, lasts) = (starts & (starts - 1), lasts & (lasts - 1));
                }
            }
        }
        runs
    }

    /// Returns the indexes and the bits of each run of equal words that have members, in order.
    pub fn iter_word_runs(&self) -> impl Iterator<Item = (Range<u32>, u64)> {
        self.0.iter().map(|span| (span.start..span.end, span.bits))
    }

    /// Returns the index and the bits of each word that has members, in order.
    pub fn iter_words(&self) -> impl Iterator<Item = (u32, u64)> + Clone + '_ {
        self.0.iter().flat_map(|span| (span.start..span.end).map(|word_index| (word_index, span.bits)))
    }

    /// Returns the members in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + Clone + '_ {
        self.iter_words().flat_map(|(word_index, mut bits)| {
            std::iter::from_fn(move || {
                let bit = (bits != 0).then(|| bits.trailing_zeros())?;
                bits &= bits - 1;
                Some(word_index * WORD_BITS + bit)
            })
        })
    }

    /// Returns the `count` lowest members, or all if there are fewer.
    pub fn select_lowest(&self, mut count: u64) -> Self {
        let mut lowest = Self::new();
        for span in &self.0 {
            let word_member_count = u64::from(span.bits.count_ones());
            let word_count = (count / word_member_count).min((span.end - span.start).into());
            let end = span.start + word_count as u32;
            lowest.push_span(Span { end, ..*span });
            count -= word_count * word_member_count;
            if end < span.end {
                let higher_bits = (0..count).fold(span.bits, |bits, _| bits & (bits - 1));
                lowest.push_span(Span { start: end, end: end + 1, bits: span.bits ^ higher_bits });
                break;
            }
        }
        lowest
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        (self - other).is_empty()
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        (self & other).is_empty()
    }

    /// Applies `operation`, which is bitwise and maps two zeros to zero, to each pair of words.
    fn combine_words(&self, other: &Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        // Two versions of one set, such as successive receipts or holdings, differ only in their recent members.
        let equal_count = self.0.iter().zip(&other.0).take_while(|(left, right)| left == right).count();
        let keeps_equal = operation(u64::MAX, u64::MAX) != 0;
        let mut result = Self(SmallVec::from_slice(if keeps_equal { &self.0[..equal_count] } else { &[] }));
        let (mut left_spans, mut right_spans) = (&self.0[equal_count..], &other.0[equal_count..]);
        let needs_right = operation(0, u64::MAX) != 0;
        if !needs_right && let Some(first) = left_spans.first() {
            right_spans = &other.0[other.find_span(first.start)..];
        }
        let mut start = 0;
        while !left_spans.is_empty() || (needs_right && !right_spans.is_empty()) {
            let (left, right) = (left_spans.first().unwrap_or(&END_SPAN), right_spans.first().unwrap_or(&END_SPAN));
            if (left.start, left.end) == (right.start, right.end) {
                // In sets with many gaps, each word is a span.
                result.push_span(Span { bits: operation(left.bits, right.bits), ..*left });
                (left_spans, right_spans) = (&left_spans[1..], &right_spans[1..]);
                continue;
            }
            start = start.max(left.start.min(right.start));
            let read_span = |span: &Span| if span.start <= start { (span.bits, span.end) } else { (0, span.start) };
            let ((left_bits, left_end), (right_bits, right_end)) = (read_span(left), read_span(right));
            let end = left_end.min(right_end);
            result.push_span(Span { start, end, bits: operation(left_bits, right_bits) });
            left_spans = &left_spans[usize::from(left.end == end)..];
            right_spans = &right_spans[usize::from(right.end == end)..];
            start = end;
        }
        result
    }
}

/// Implements an operator, and its assigning form, for owned and borrowed sets.
macro_rules! implement_operator {
    ($operator:ident::$method:ident, $assigning_operator:ident::$assigning_method:ident, $operation:expr) => {
        impl<T: Borrow<SequenceSet>> $operator<T> for &SequenceSet {
            type Output = SequenceSet;

            fn $method(self, other: T) -> SequenceSet {
                self.combine_words(other.borrow(), $operation)
            }
        }

        impl<T: Borrow<Self>> $operator<T> for SequenceSet {
            type Output = Self;

            fn $method(self, other: T) -> Self {
                (&self).$method(other)
            }
        }

        impl<T: Borrow<Self>> $assigning_operator<T> for SequenceSet {
            fn $assigning_method(&mut self, other: T) {
                *self = (&*self).$method(other);
            }
        }
    };
}

implement_operator!(BitAnd::bitand, BitAndAssign::bitand_assign, |left, right| left & right);
implement_operator!(BitOr::bitor, BitOrAssign::bitor_assign, |left, right| left | right);
implement_operator!(Sub::sub, SubAssign::sub_assign, |left, right| left & !right);

impl Clone for SequenceSet {
    /// Copies the spans as one block. The derived form would push them one by one.
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl fmt::Debug for SequenceSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.list_runs()).finish()
    }
}

impl FromIterator<u32> for SequenceSet {
    fn from_iter<I: IntoIterator<Item = u32>>(sequences: I) -> Self {
        let mut set = Self::new();
        sequences.into_iter().for_each(|sequence| _ = set.insert(sequence));
        set
    }
}

impl<'a> FromIterator<&'a u32> for SequenceSet {
    fn from_iter<I: IntoIterator<Item = &'a u32>>(sequences: I) -> Self {
        sequences.into_iter().copied().collect()
    }
}

impl<const LENGTH: usize> From<[u32; LENGTH]> for SequenceSet {
    fn from(sequences: [u32; LENGTH]) -> Self {
        Self::from_iter(sequences)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Mixes isolated members, long runs and repeated words, within 20 words so that two sets overlap.
    fn generate_members() -> impl Strategy<Value = BTreeSet<u32>> {
        let length = prop_oneof![1..3_u32, 1..300_u32];
        let step = prop_oneof![Just(1_usize), Just(2), Just(64)];
        vec((0..1000_u32, length, step), 0..12).prop_map(|runs| {
            runs.into_iter().flat_map(|(start, length, step)| (start..start + length).step_by(step)).collect()
        })
    }

    /// Also checks that the form is canonical, by comparing it with those of other constructions.
    fn check_members(set: &SequenceSet, expected: &BTreeSet<u32>) {
        assert_eq!(Vec::from_iter(set.iter()), Vec::from_iter(expected.iter().copied()));
        assert_eq!((set.len(), set.max()), (expected.len() as u64, expected.last().copied()));
        assert!((0..1400).all(|sequence| set.contains(sequence) == expected.contains(&sequence)));
        assert_eq!(*set, expected.iter().rev().copied().collect());
        let runs = set.list_runs();
        assert!(runs.is_sorted_by(|left, right| left.end < right.start));
        assert_eq!(*set, SequenceSet::from_runs(runs));
        assert_eq!(*set, SequenceSet::from_runs(expected.iter().map(|sequence| *sequence..sequence + 1)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn operations_agree_with_a_tree_set(left in generate_members(), right in generate_members(), count in 0..400_usize) {
            let (left_set, right_set): (SequenceSet, SequenceSet) = (left.iter().copied().collect(), right.iter().copied().collect());
            check_members(&(&left_set | &right_set), &(&left | &right));
            check_members(&(&left_set & &right_set), &(&left & &right));
            check_members(&(&left_set - &right_set), &(&left - &right));
            check_members(&left_set.select_lowest(count as u64), &left.iter().copied().take(count).collect());
            assert_eq!(left_set.is_subset(&right_set), left.is_subset(&right));
            let later_set: SequenceSet = left.iter().chain(right.range(count as u32..)).collect();
            let later = BTreeSet::from_iter(later_set.iter());
            check_members(&(&left_set | &later_set), &later);
            check_members(&(&later_set & &left_set), &left);
            check_members(&(&later_set - &left_set), &(&later - &left));
            let (mut inserted, mut removed) = (left_set.clone(), left_set);
            for sequence in &right {
                assert_eq!(inserted.insert(*sequence), !left.contains(sequence));
                assert_eq!(removed.remove(*sequence), left.contains(sequence));
            }
            check_members(&inserted, &(&left | &right));
            check_members(&removed, &(&left - &right));
        }
    }

    #[test]
    fn a_year_of_one_stream_needs_no_allocation() {
        assert!(!SequenceSet::from_iter(0..1_400_001).0.spilled());
    }
}
