//! Sets of aliases as sorted runs. A node's set has about one run per stream, so comparing two sets takes time in
//! proportion to their streams and their difference, not to their members.

use std::collections::BTreeMap;
use std::ops::Range;

use cairn_model::alias::{AliasSetError, EncodedAliasSet, EncodedStream, StreamId};
use cairn_model::header_block::BlockKey;
use cairn_model::header_message::WORD_BITS;
use smallvec::SmallVec;

/// The runs of each stream are ascending and disjoint, and there is at least one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AliasRuns(BTreeMap<StreamId, Vec<Range<u32>>>);

fn get_sequences(key: BlockKey) -> Range<u32> {
    key.index * WORD_BITS..(key.index + 1) * WORD_BITS
}

impl AliasRuns {
    pub fn from_encoded(encoded: &EncodedAliasSet) -> Result<Self, AliasSetError> {
        let streams = encoded.streams.iter().map(|stream| Ok((StreamId(stream.stream), stream.to_runs()?)));
        let mut streams: BTreeMap<_, _> = streams.collect::<Result<_, AliasSetError>>()?;
        streams.retain(|_, runs| !runs.is_empty());
        Ok(Self(streams))
    }

    pub fn to_encoded(&self) -> EncodedAliasSet {
        let streams = self.0.iter().map(|(stream, runs)| EncodedStream::from_runs(*stream, runs));
        EncodedAliasSet { streams: streams.collect() }
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, Range<u32>)> {
        self.0.iter().flat_map(|(stream, runs)| runs.iter().map(|run| (*stream, run.clone())))
    }

    /// Returns the parts of `sequences` that are in the set.
    fn iter_overlaps(&self, stream: StreamId, sequences: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let runs = self.0.get(&stream).map_or(&[][..], Vec::as_slice);
        let later = runs[runs.partition_point(|run| run.end <= sequences.start)..].iter();
        let overlapping = later.take_while(move |run| run.start < sequences.end);
        overlapping.map(move |run| run.start.max(sequences.start)..run.end.min(sequences.end))
    }

    /// Returns the parts of `sequences` that are not in the set.
    pub fn iter_gaps(&self, stream: StreamId, sequences: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let bounds = self.iter_overlaps(stream, sequences.clone()).chain(std::iter::once(sequences.end..sequences.end));
        let gaps = bounds.scan(sequences.start, |start, run| Some(std::mem::replace(start, run.end)..run.start));
        gaps.filter(|gap| !gap.is_empty())
    }

    pub fn difference(&self, other: &Self) -> Self {
        let mut result = Self::default();
        for (stream, run) in self.iter() {
            other.iter_gaps(stream, run).for_each(|gap| result.0.entry(stream).or_default().push(gap));
        }
        result
    }

    /// Returns the members in the block `key`.
    pub fn select_bits(&self, key: BlockKey) -> u64 {
        let to_bits = |run: Range<u32>| u64::MAX >> (WORD_BITS - (run.end - run.start)) << (run.start % WORD_BITS);
        self.iter_overlaps(key.stream, get_sequences(key)).fold(0, |bits, run| bits | to_bits(run))
    }

    /// Replaces the members in the block `key`.
    pub fn set_bits(&mut self, key: BlockKey, mut bits: u64) {
        let (block, runs) = (get_sequences(key), self.0.entry(key.stream).or_default());
        let touching =
            runs.partition_point(|run| run.end < block.start)..runs.partition_point(|run| run.start <= block.end);
        let mut replacement = SmallVec::<[Range<u32>; 4]>::new();
        let mut append_run = |run: Range<u32>| match replacement.last_mut() {
            _ if run.is_empty() => {}
            Some(last) if last.end == run.start => last.end = run.end,
            _ => replacement.push(run),
        };
        append_run(runs[touching.clone()].first().map_or(block.start, |run| run.start)..block.start);
        while bits != 0 {
            let offset = bits.trailing_zeros();
            let end_offset = offset + (bits >> offset).trailing_ones();
            append_run(block.start + offset..block.start + end_offset);
            bits &= u64::MAX.unbounded_shl(end_offset);
        }
        append_run(block.end..runs[touching.clone()].last().map_or(block.end, |run| run.end));
        runs.splice(touching, replacement);
        if runs.is_empty() {
            self.0.remove(&key.stream);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn runs_agree_with_plain_words() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let get_key = |index: usize| BlockKey { stream: StreamId(1), index: index as u32 };
        let (mut sets, mut words) = ([AliasRuns::default(), AliasRuns::default()], [[0_u64; 5]; 2]);
        for _ in 0..2000 {
            let (side, index) = (random.random_range(0..2), random.random_range(0..5));
            words[side][index] = *[0, u64::MAX, u64::MAX, random.random()].choose(&mut random).unwrap();
            sets[side].set_bits(get_key(index), words[side][index]);
            let difference = sets[0].difference(&sets[1]);
            for (index, (left, right)) in words[0].into_iter().zip(words[1]).enumerate() {
                assert_eq!(difference.select_bits(get_key(index)), left & !right);
            }
            // An `AliasSet` encodes maximal runs.
            let encoded = sets[side].to_encoded();
            assert_eq!(encoded.to_set().unwrap().to_encoded(), encoded);
            assert_eq!(AliasRuns::from_encoded(&encoded).unwrap(), sets[side]);
        }
    }
}
