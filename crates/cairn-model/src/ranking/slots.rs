//! The value of the best listed item in each slot, in words of 64 slots.
//!
//! Most of a word is decided by counting bits, so an item of 20,000 cells costs about 400 steps.

use crate::grid::iter_bits;
use crate::value::GainRule;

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
}

pub struct SlotValues {
    summaries: Vec<WordSummary>,
    /// At `64 * word index + bit`.
    values: Vec<f64>,
}

impl SlotValues {
    pub fn new(word_count: usize) -> Self {
        let summary = WordSummary { covered_bits: 0, lower_bound: f64::INFINITY, max_value: 0.0 };
        Self { summaries: vec![summary; word_count], values: vec![0.0; 64 * word_count] }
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
                let values = &self.values[64 * index as usize..][..64];
                shared_gain +=
                    iter_bits(shared_bits).map(|bit| rule.compute_gain(cell_value, values[bit])).sum::<f64>();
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
            let values = &mut self.values[64 * index as usize..][..64];
            let new_bits = bits & !summary.covered_bits;
            let raised_bits = if cell_value <= summary.lower_bound { new_bits } else { bits };
            iter_bits(raised_bits).for_each(|bit| values[bit] = cell_value.max(values[bit]));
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
