//! Dense names of observations, and compressed sets of them.

use std::collections::BTreeMap;
use std::fmt;

use roaring::RoaringBitmap;

use crate::fleet::NodeId;

/// Sequence numbers are below this limit. An origin that reaches it starts a new stream.
pub const SEQUENCE_LIMIT: u32 = 1 << 24;
/// Bounds the memory of a decoded set: a few encoded bytes can describe a bitmap of kilobytes.
const MAX_DECODED_BYTES: usize = 32 << 20;
/// The memory of a Roaring container of 65,536 sequence numbers, apart from its content.
const CONTAINER_BYTES: usize = 128;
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
pub struct AliasSet(BTreeMap<StreamId, RoaringBitmap>);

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

    pub fn len(&self) -> u64 {
        self.0.values().map(RoaringBitmap::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Alias> + '_ {
        self.iter_streams()
            .flat_map(|(stream, sequences)| sequences.iter().map(move |sequence| Alias { stream, sequence }))
    }

    pub fn iter_streams(&self) -> impl ExactSizeIterator<Item = (StreamId, &RoaringBitmap)> {
        self.0.iter().map(|(stream, sequences)| (*stream, sequences))
    }

    pub fn get_stream(&self, stream: StreamId) -> Option<&RoaringBitmap> {
        self.0.get(&stream)
    }

    /// Adds `sequences` to those that the set has of `stream`.
    pub fn insert_stream(&mut self, stream: StreamId, sequences: RoaringBitmap) {
        if !sequences.is_empty() {
            *self.0.entry(stream).or_default() |= sequences;
        }
    }

    pub fn remove_stream(&mut self, stream: StreamId) -> RoaringBitmap {
        self.0.remove(&stream).unwrap_or_default()
    }

    pub fn insert_all(&mut self, other: &Self) {
        for (stream, sequences) in other.iter_streams() {
            *self.0.entry(stream).or_default() |= sequences;
        }
    }

    pub fn remove_all(&mut self, other: &Self) {
        for (stream, removed) in other.iter_streams() {
            let Some(sequences) = self.0.get_mut(&stream) else { continue };
            *sequences -= removed;
            if sequences.is_empty() {
                self.0.remove(&stream);
            }
        }
    }

    pub fn difference(&self, other: &Self) -> Self {
        let mut result = Self::new();
        for (stream, own) in self.iter_streams() {
            result.insert_stream(stream, other.get_stream(stream).map_or_else(|| own.clone(), |removed| own - removed));
        }
        result
    }

    pub fn intersection(&self, other: &Self) -> Self {
        let mut result = Self::new();
        for (stream, own) in self.iter_streams() {
            result.insert_stream(stream, other.get_stream(stream).map(|shared| own & shared).unwrap_or_default());
        }
        result
    }

    /// Returns the whole set if it has at most `count` members, or else about that many: the first of each stream.
    pub fn select_first(&self, count: u64) -> Self {
        let (total_count, mut result) = (self.len(), Self::new());
        for (stream, sequences) in self.iter_streams() {
            let share = (sequences.len() * count).div_ceil(total_count) as usize;
            result.insert_stream(stream, sequences.iter().take(share).collect());
        }
        result
    }

    /// Switches the bitmap of `stream` to runs where they are smaller, which also speeds up every later operation on it.
    pub fn compact_stream(&mut self, stream: StreamId) {
        self.0.get_mut(&stream).map(RoaringBitmap::optimize);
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
    #[error("alias set needs more than {MAX_DECODED_BYTES} bytes of memory")]
    TooLarge,
}

/// The wire and disk form of an [`AliasSet`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedAliasSet {
    #[prost(message, repeated, tag = "1")]
    pub streams: Vec<EncodedStream>,
}

impl EncodedAliasSet {
    pub fn to_set(&self) -> Result<AliasSet, AliasSetError> {
        let mut set = AliasSet::new();
        let mut decoded_bytes = 0;
        for stream in &self.streams {
            let sequences = stream.to_bitmap()?;
            let container_count = sequences.max().map_or(0, |sequence| 1 + (sequence >> 16)) as usize;
            decoded_bytes += container_count * CONTAINER_BYTES + sequences.serialized_size();
            if decoded_bytes > MAX_DECODED_BYTES {
                return Err(AliasSetError::TooLarge);
            }
            set.insert_stream(StreamId(stream.stream), sequences);
        }
        Ok(set)
    }
}

/// The sequence numbers of one stream, run-length encoded.
#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedStream {
    #[prost(fixed64, tag = "1")]
    pub stream: u64,
    /// Per run: `gap << 1 | has_length`, followed by the length unless it is 1. `gap` counts from the previous run's end.
    #[prost(uint32, repeated, tag = "2")]
    pub runs: Vec<u32>,
}

impl EncodedStream {
    pub fn new(stream: StreamId, sequences: &RoaringBitmap) -> Self {
        let (mut runs, mut previous_end, mut iterator) = (Vec::new(), 0, sequences.iter());
        while let Some(run) = iterator.next_range() {
            let length = run.end() - run.start() + 1;
            runs.push((run.start() - previous_end) << 1 | u32::from(length > 1));
            if length > 1 {
                runs.push(length);
            }
            previous_end = run.end() + 1;
        }
        Self { stream: stream.0, runs }
    }

    pub fn to_bitmap(&self) -> Result<RoaringBitmap, AliasSetError> {
        let (mut sequences, mut end, mut words) = (RoaringBitmap::new(), 0, self.runs.iter().copied());
        while let Some(word) = words.next() {
            let start = end + u64::from(word >> 1);
            end = start + u64::from(if word & 1 == 1 { words.next().unwrap_or(0) } else { 1 });
            if end > u64::from(SEQUENCE_LIMIT) {
                return Err(AliasSetError::SequenceTooLarge(end - 1));
            }
            sequences.insert_range(start as u32..end as u32);
        }
        Ok(sequences)
    }
}
