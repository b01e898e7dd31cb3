//! The value of the best listed item in each slot, in words of 64 slots.
//!
//! Most of a word is decided by counting bits, so an item of 20,000 cells costs about 400 steps. Only the slots that
//! several items cover store a value, which keeps those of many small items in the processor's cache.

use crate::grid::iter_bits;
use crate::value::GainRule;

/// A word with more contested slots than this stores all 64 values, which are faster to index.
const MAX_SPARSE_SLOT_COUNT: u32 = 32;

/// The slots that an item covers in one word. It is packed, because 3,000 wide items have over a million of them.
#[derive(Clone, Copy, PartialEq)]
#[repr(C, packed(4))]
pub struct SlotWord {
    pub index: u32,
    pub bits: u64,
}

#[derive(Clone, Copy)]
struct WordSummary {
    /// The slots that a listed item covers.
    covered_bits: u64,
    /// At most the value of each covered slot.
    lower_bound: f64,
    /// The largest value of a covered slot.
    max_value: f64,
    contested: ContestedSlots,
}

/// The slots of one word that several items cover.
#[derive(Clone, Copy, Default)]
struct ContestedSlots {
    bits: u64,
    /// The index in [`SlotValues::values`] of the lowest of them.
    start: u32,
}

impl ContestedSlots {
    /// Returns the indexes in [`SlotValues::values`] of the contested slots among `bits`.
    fn iter_indexes(self, bits: u64) -> impl Iterator<Item = usize> {
        let get_rank = move |bit: usize| {
            if self.bits == u64::MAX { bit } else { (self.bits & ((1_u64 << bit) - 1)).count_ones() as usize }
        };
        iter_bits(bits & self.bits).map(move |bit| self.start as usize + get_rank(bit))
    }
}

pub struct SlotValues {
    summaries: Vec<WordSummary>,
    values: Vec<f64>,
}

impl SlotValues {
    /// `items` has the words of each item that may be listed. Each is listed at most once, and not evaluated after that.
    pub fn new<'a>(word_count: usize, items: impl Iterator<Item = &'a [SlotWord]>) -> Self {
        let summary = WordSummary {
            covered_bits: 0,
            lower_bound: f64::INFINITY,
            max_value: 0.0,
            contested: ContestedSlots::default(),
        };
        let mut summaries = vec![summary; word_count];
        for &SlotWord { index, bits } in items.flatten() {
            let summary = &mut summaries[index as usize];
            summary.contested.bits |= summary.covered_bits & bits;
            summary.covered_bits |= bits;
        }
        let mut value_count = 0;
        for summary in &mut summaries {
            if summary.contested.bits.count_ones() > MAX_SPARSE_SLOT_COUNT {
                summary.contested.bits = u64::MAX;
            }
            (summary.covered_bits, summary.contested.start) = (0, value_count);
            value_count += summary.contested.bits.count_ones();
        }
        Self { summaries, values: vec![0.0; value_count as usize] }
    }

    /// Returns what an item adds that is worth `cell_value` in each slot of `words`.
    pub fn compute_gain(&self, words: &[SlotWord], cell_value: f64, rule: GainRule) -> f64 {
        let mut uncovered_count = 0;
        let mut shared_gain = 0.0;
        for &SlotWord { index, bits } in words {
            let summary = self.summaries[index as usize];
            let shared_bits = bits & summary.covered_bits;
            if shared_bits != bits {
                uncovered_count += (bits ^ shared_bits).count_ones();
            }
            if shared_bits == 0 {
                continue;
            }
            // The gain in each shared slot lies between these two.
            let min_gain = rule.compute_gain(cell_value, summary.max_value);
            if rule.compute_gain(cell_value, summary.lower_bound) != min_gain {
                let values = summary.contested.iter_indexes(shared_bits).map(|index| self.values[index]);
                shared_gain += values.map(|value| rule.compute_gain(cell_value, value)).sum::<f64>();
            } else if min_gain > 0.0 {
                shared_gain += f64::from(shared_bits.count_ones()) * min_gain;
            }
        }
        f64::from(uncovered_count) * cell_value + shared_gain
    }

    /// Notes that a listed item is worth `cell_value` in each slot of `words`.
    pub fn raise_values(&mut self, words: &[SlotWord], cell_value: f64) {
        for &SlotWord { index, bits } in words {
            let summary = &mut self.summaries[index as usize];
            let new_bits = bits & !summary.covered_bits;
            let raised_bits = if cell_value <= summary.lower_bound { new_bits } else { bits };
            for index in summary.contested.iter_indexes(raised_bits) {
                self.values[index] = cell_value.max(self.values[index]);
            }
            if summary.covered_bits & !bits == 0 {
                summary.lower_bound = cell_value.max(summary.lower_bound);
            }
            if new_bits != 0 {
                summary.lower_bound = cell_value.min(summary.lower_bound);
            }
            summary.max_value = cell_value.max(summary.max_value);
            summary.covered_bits |= bits;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Returns a word with about 2 to 56 bits.
    fn generate_bits() -> impl Strategy<Value = u64> {
        (any::<[u64; 5]>(), 1..=5_usize, any::<bool>()).prop_map(|(words, count, is_dense)| {
            if is_dense {
                words[0] | words[1] | words[2]
            } else {
                words[..count].iter().fold(!0, |bits, word| bits & word)
            }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn gains_equal_those_of_one_value_per_slot(items in prop::collection::vec((0..3_u32, generate_bits(), 1..9_u8), 0..12)) {
            let words = Vec::from_iter(items.iter().map(|&(index, bits, _)| [SlotWord { index, bits }]));
            let mut slot_values = SlotValues::new(3, words.iter().map(|words| &words[..]));
            let mut expected_values = [[0.0; 64]; 3];
            for (words, &(index, bits, value)) in words.iter().zip(&items) {
                let (values, value) = (&mut expected_values[index as usize], f64::from(value));
                let expected: f64 = iter_bits(bits).map(|bit| GainRule::DISTINCT.compute_gain(value, values[bit])).sum();
                prop_assert_eq!(slot_values.compute_gain(words, value, GainRule::DISTINCT), expected);
                slot_values.raise_values(words, value);
                iter_bits(bits).for_each(|bit| values[bit] = value.max(values[bit]));
            }
        }
    }
}
