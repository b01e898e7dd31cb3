//! Dense names of observations, and compressed sets of them.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use prost::encoding::{decode_varint, encode_varint};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::fleet::NodeId;
use crate::sequence_set::SequenceSet;

/// Sequence numbers are below this limit. An origin that reaches it starts a new stream.
pub const SEQUENCE_LIMIT: u32 = 1 << 24;
/// Decoding reserves no more than this, because a message may repeat one stream.
const MAX_RESERVED_STREAM_COUNT: usize = 1024;
const NONCE_BITS: u32 = 48;

/// One run of one origin: the origin's [`NodeId`] in the top 16 bits, and 48 bits that are random at every start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

impl StreamId {
    pub fn new(source: NodeId, nonce: u64) -> Self {
        Self(u64::from(source.0) << NONCE_BITS | nonce & ((1 << NONCE_BITS) - 1))
    }

    pub fn source(self) -> NodeId {
        NodeId((self.0 >> NONCE_BITS) as u16)
    }
}

/// The dense name that an origin gives to an observation and signs together with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Alias {
    pub stream: StreamId,
    pub sequence: u32,
}

impl fmt::Display for Alias {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}:{}", self.stream.0, self.sequence)
    }
}

/// A set of aliases: one non-empty bitmap per stream.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AliasSet(FxHashMap<StreamId, SequenceSet>);

impl AliasSet {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn insert(&mut self, alias: Alias) -> bool {
        self.0.entry(alias.stream).or_default().insert(alias.sequence)
    }

    pub fn remove(&mut self, alias: Alias) -> bool {
        let Some(sequences) = self.0.get_mut(&alias.stream) else { return false };
        let was_present = sequences.remove(alias.sequence);
        if sequences.is_empty() {
            self.0.remove(&alias.stream);
        }
        was_present
    }

    pub fn contains(&self, alias: Alias) -> bool {
        self.0.get(&alias.stream).is_some_and(|sequences| sequences.contains(alias.sequence))
    }

    /// See [`SequenceSet::get_word`].
    pub fn get_word(&self, stream: StreamId, word_index: u32) -> u64 {
        self.0.get(&stream).map_or(0, |sequences| sequences.get_word(word_index))
    }

    /// Replaces what [`Self::get_word`] returns.
    pub fn set_word(&mut self, stream: StreamId, word_index: u32, bits: u64) {
        let sequences = self.0.entry(stream).or_default();
        sequences.set_word(word_index, bits);
        if sequences.is_empty() {
            self.0.remove(&stream);
        }
    }

    pub fn len(&self) -> u64 {
        self.0.values().map(SequenceSet::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Alias> + '_ {
        self.iter_streams()
            .flat_map(|(stream, sequences)| sequences.iter().map(move |sequence| Alias { stream, sequence }))
    }

    /// Returns the streams in ascending order.
    pub fn iter_streams(&self) -> impl ExactSizeIterator<Item = (StreamId, &SequenceSet)> {
        let mut streams: SmallVec<[_; 4]> = self.0.iter().map(|(stream, sequences)| (*stream, sequences)).collect();
        streams.sort_unstable_by_key(|(stream, _)| *stream);
        streams.into_iter()
    }

    pub fn count_streams(&self) -> usize {
        self.0.len()
    }

    pub fn get_stream(&self, stream: StreamId) -> Option<&SequenceSet> {
        self.0.get(&stream)
    }

    /// Adds `sequences` to those that the set has of `stream`.
    pub fn insert_stream(&mut self, stream: StreamId, sequences: SequenceSet) {
        if !sequences.is_empty() {
            let own = self.0.entry(stream).or_default();
            if own.is_empty() { *own = sequences } else { *own |= sequences }
        }
    }

    pub fn remove_stream(&mut self, stream: StreamId) -> SequenceSet {
        self.0.remove(&stream).unwrap_or_default()
    }

    pub fn insert_all(&mut self, other: &Self) {
        for (&stream, sequences) in &other.0 {
            *self.0.entry(stream).or_default() |= sequences;
        }
    }

    pub fn remove_all(&mut self, other: &Self) {
        for (&stream, removed) in &other.0 {
            let Some(sequences) = self.0.get_mut(&stream) else { continue };
            *sequences -= removed;
            if sequences.is_empty() {
                self.0.remove(&stream);
            }
        }
    }

    pub fn difference(&self, other: &Self) -> Self {
        let mut result = Self::new();
        for (&stream, own) in &self.0 {
            result.insert_stream(stream, other.get_stream(stream).map_or_else(|| own.clone(), |removed| own - removed));
        }
        result
    }

    pub fn intersection(&self, other: &Self) -> Self {
        let (fewer, more) = if self.0.len() <= other.0.len() { (self, other) } else { (other, self) };
        let mut result = Self::new();
        for (&stream, sequences) in &fewer.0 {
            result.insert_stream(stream, more.get_stream(stream).map(|shared| sequences & shared).unwrap_or_default());
        }
        result
    }

    /// Returns the whole set if it has at most `count` members, or else about that many: the first of each stream.
    pub fn select_first(&self, count: u64) -> Self {
        let (total_count, mut result) = (self.len(), Self::new());
        for (stream, sequences) in self.iter_streams() {
            let share = (sequences.len() * count).div_ceil(total_count);
            result.insert_stream(stream, sequences.select_lowest(share));
        }
        result
    }

    pub fn to_encoded(&self) -> EncodedAliasSet {
        EncodedAliasSet { streams: self.iter_streams().map(|(stream, set)| EncodedStream::new(stream, set)).collect() }
    }
}

impl Extend<Alias> for AliasSet {
    fn extend<I: IntoIterator<Item = Alias>>(&mut self, aliases: I) {
        for alias in aliases {
            self.insert(alias);
        }
    }
}

impl FromIterator<Alias> for AliasSet {
    fn from_iter<I: IntoIterator<Item = Alias>>(aliases: I) -> Self {
        let mut set = Self::new();
        set.extend(aliases);
        set
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum AliasSetError {
    #[error("sequence {0} exceeds the limit {SEQUENCE_LIMIT}")]
    SequenceTooLarge(u64),
    #[error("the last {0} bytes of runs do not start with a valid varint")]
    InvalidVarint(usize),
}

/// The wire and disk form of an [`AliasSet`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedAliasSet {
    #[prost(message, repeated, tag = "1")]
    pub streams: Vec<EncodedStream>,
}

impl EncodedAliasSet {
    /// The set takes at most 12 times the memory of the encoded bytes.
    pub fn to_set(&self) -> Result<AliasSet, AliasSetError> {
        let stream_count =
            self.streams.iter().filter(|stream| !stream.runs.is_empty()).count().min(MAX_RESERVED_STREAM_COUNT);
        let mut set = AliasSet(FxHashMap::with_capacity_and_hasher(stream_count, Default::default()));
        for stream in &self.streams {
            set.insert_stream(StreamId(stream.stream), stream.to_bitmap()?);
        }
        Ok(set)
    }
}

/// The sequence numbers of one stream, run-length encoded.
#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedStream {
    #[prost(fixed64, tag = "1")]
    pub stream: u64,
    /// Varints, as in a packed `repeated uint32`. Per run: `gap << 1 | has_length`, followed by the length unless it is 1.
    /// `gap` counts from the previous run's end. Most readers of a receipt do not need them, so they stay encoded.
    #[prost(bytes = "bytes", tag = "2")]
    pub runs: Bytes,
}

/// Removes one varint from the start of `bytes`.
#[inline]
fn read_varint(bytes: &mut &[u8]) -> Result<u32, AliasSetError> {
    let mut rest = *bytes;
    let value = decode_varint(&mut rest).map_err(|_| AliasSetError::InvalidVarint(bytes.len()))?;
    *bytes = rest;
    Ok(value as u32)
}

impl EncodedStream {
    pub fn new(stream: StreamId, sequences: &SequenceSet) -> Self {
        Self::from_runs(stream, &sequences.list_runs())
    }

    /// `runs` are ascending and not empty.
    pub fn from_runs(stream: StreamId, runs: &[Range<u32>]) -> Self {
        let (mut bytes, mut previous_end) = (Vec::with_capacity(2 * runs.len() + 4), 0);
        for run in runs {
            let length = run.end - run.start;
            encode_varint(u64::from(run.start - previous_end) << 1 | u64::from(length > 1), &mut bytes);
            if length > 1 {
                encode_varint(length.into(), &mut bytes);
            }
            previous_end = run.end;
        }
        Self { stream: stream.0, runs: bytes.into() }
    }

    pub fn to_bitmap(&self) -> Result<SequenceSet, AliasSetError> {
        let (mut bytes, mut end, mut result) = (&self.runs[..], 0, Ok(()));
        let mut read_run = |bytes: &mut &[u8]| {
            let (word, length) = if let [word @ ..0x80, next_word @ ..0x80, ..] = **bytes {
                // In a set with random gaps, a branch on `has_length` would be mispredicted for every other run.
                *bytes = &bytes[1 + usize::from(word & 1)..];
                (word.into(), std::hint::select_unpredictable(word & 1 == 1, next_word, 1).into())
            } else {
                let word = read_varint(bytes)?;
                (word, if word & 1 == 1 { read_varint(bytes)? } else { 1 })
            };
            let start = end + u64::from(word >> 1);
            end = start + u64::from(length);
            if end > u64::from(SEQUENCE_LIMIT) {
                return Err(AliasSetError::SequenceTooLarge(end - 1));
            }
            Ok(start as u32..end as u32)
        };
        let runs = std::iter::from_fn(|| {
            bytes.first()?;
            read_run(&mut bytes).map_err(|error| result = Err(error)).ok()
        });
        let sequences = SequenceSet::from_runs(runs);
        result.map(|()| sequences)
    }
}
