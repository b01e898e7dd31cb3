//! Dense names of observations, and compressed sets of them.

use std::fmt;
use std::ops::Range;

use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::fleet::NodeId;

/// Sequence numbers are below this limit. An origin that reaches it starts a new stream.
pub const SEQUENCE_LIMIT: u32 = 1 << 24;
/// Bounds the memory of a decoded set: a few encoded bytes can describe a bitmap of kilobytes.
const MAX_DECODED_BYTES: usize = 32 << 20;
/// The memory of a Roaring container of 65,536 sequence numbers, apart from its content.
const CONTAINER_BYTES: usize = 128;
/// Set operations on a run container search once per run, so a container with more runs is an array or a bitmap.
const MAX_CONTAINER_RUN_COUNT: usize = 128;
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
pub struct AliasSet(FxHashMap<StreamId, RoaringBitmap>);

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

    /// Returns the streams in ascending order.
    pub fn iter_streams(&self) -> impl ExactSizeIterator<Item = (StreamId, &RoaringBitmap)> {
        let mut streams: SmallVec<[_; 4]> = self.0.iter().map(|(stream, sequences)| (*stream, sequences)).collect();
        streams.sort_unstable_by_key(|(stream, _)| *stream);
        streams.into_iter()
    }

    pub fn count_streams(&self) -> usize {
        self.0.len()
    }

    pub fn get_stream(&self, stream: StreamId) -> Option<&RoaringBitmap> {
        self.0.get(&stream)
    }

    /// Adds `sequences` to those that the set has of `stream`.
    pub fn insert_stream(&mut self, stream: StreamId, sequences: RoaringBitmap) {
        if !sequences.is_empty() {
            let own = self.0.entry(stream).or_default();
            if own.is_empty() { *own = sequences } else { *own |= sequences }
        }
    }

    /// Adds the sequences in `runs`, which are ascending and not empty.
    pub fn insert_runs(&mut self, stream: StreamId, runs: &[Range<u32>]) {
        self.insert_stream(stream, build_bitmap(runs));
    }

    pub fn remove_stream(&mut self, stream: StreamId) -> RoaringBitmap {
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
        let mut result = Self::new();
        for (&stream, own) in &self.0 {
            result.insert_stream(stream, other.get_stream(stream).map(|shared| own & shared).unwrap_or_default());
        }
        result
    }

    /// Returns the whole set if it has at most `count` members, or else about that many: the first of each stream.
    pub fn select_first(&self, count: u64) -> Self {
        let (total_count, mut result) = (self.len(), Self::new());
        for (stream, sequences) in self.iter_streams() {
            let share = (sequences.len() * count).div_ceil(total_count);
            let mut selected = sequences.clone();
            if let Some(end) = u32::try_from(share).ok().and_then(|share| sequences.select(share)) {
                selected.remove_range(end..);
            }
            result.insert_stream(stream, selected);
        }
        result
    }

    /// Switches the bitmap of `stream` to runs where there are few, which speeds up every later operation on it.
    pub fn compact_stream(&mut self, stream: StreamId) {
        if let Some(sequences) = self.0.get_mut(&stream) {
            *sequences = build_bitmap(&list_runs(sequences));
        }
    }

    pub fn to_encoded(&self) -> EncodedAliasSet {
        EncodedAliasSet { streams: self.iter_streams().map(|(stream, set)| EncodedStream::new(stream, set)).collect() }
    }
}

/// Returns the maximal runs of consecutive `sequences`, in order.
pub fn list_runs(sequences: &RoaringBitmap) -> Vec<Range<u32>> {
    let span = u64::from(sequences.max().unwrap_or(0) - sequences.min().unwrap_or(0));
    let mut members = sequences.iter();
    // `next_range` searches for the end of a run, which pays only if runs are long.
    if 8 * sequences.len() > 7 * span || sequences.len() > 8 * sequences.serialized_size() as u64 {
        return std::iter::from_fn(|| members.next_range()).map(|run| *run.start()..run.end() + 1).collect();
    }
    // Whether a member starts a run is unpredictable, so this loop does not branch on it.
    let (mut runs, mut run_count, mut end) = (vec![0..0; sequences.len() as usize], 0, u32::MAX);
    members.for_each(|sequence| {
        runs[run_count].start = sequence;
        run_count += usize::from(sequence != end);
        end = sequence + 1;
        runs[run_count - 1].end = end;
    });
    runs.truncate(run_count);
    runs
}

/// Builds a bitmap from its portable serialization, in linear time, where `insert_range` searches and reallocates for each
/// run. Returns `None` if `runs` are adjacent or span several containers.
fn build_run_container(runs: &[Range<u32>]) -> Option<RoaringBitmap> {
    /// The format's cookie, one container, and the flag that makes it a run container.
    const HEADER: [u8; 5] = [0x3b, 0x30, 0, 0, 1];
    let key = Some(runs.first()?.start >> 16).filter(|key| *key == (runs[runs.len() - 1].end - 1) >> 16)?;
    let member_count: u32 = runs.iter().map(|run| run.end - run.start).sum();
    let mut bytes = SmallVec::<[u8; 1024]>::from_slice(&HEADER);
    bytes.resize(HEADER.len() + 6 + 4 * runs.len(), 0);
    let (description, intervals) = bytes[HEADER.len()..].split_at_mut(6);
    description.copy_from_slice(
        [key, member_count - 1, runs.len() as u32].map(|field| (field as u16).to_le_bytes()).as_flattened(),
    );
    for (interval, run) in intervals.chunks_exact_mut(4).zip(runs) {
        interval.copy_from_slice(&(run.start & 0xffff | (run.end - run.start - 1) << 16).to_le_bytes());
    }
    RoaringBitmap::deserialize_from(&bytes[..]).ok()
}

/// `runs` are ascending and not empty.
pub fn build_bitmap(runs: &[Range<u32>]) -> RoaringBitmap {
    let mut sequences = RoaringBitmap::new();
    for runs in runs.chunk_by(|left, right| left.start >> 16 == (right.end - 1) >> 16) {
        if runs.len() <= MAX_CONTAINER_RUN_COUNT {
            match build_run_container(runs) {
                Some(container) if sequences.is_empty() => sequences = container,
                Some(container) => sequences |= container,
                None => runs.iter().for_each(|run| _ = sequences.insert_range(run.clone())),
            }
            continue;
        }
        let first_word = runs[0].start / 64;
        let mut words = vec![0_u64; (runs[runs.len() - 1].end / 64 + 1 - first_word) as usize];
        for run in runs {
            for bound in [run.start, run.end] {
                words[(bound / 64 - first_word) as usize] ^= 1 << (bound % 64);
            }
        }
        // A sequence is in a run if an odd number of bounds is at or below it. This needs no branch on a run's length.
        let mut carry = 0_u64;
        let fill_word = |bounds: u64| {
            let word = [1, 2, 4, 8, 16, 32].iter().fold(bounds, |word, shift| word ^ word << shift) ^ carry;
            carry = (word >> 63).wrapping_neg();
            word.to_le_bytes()
        };
        let bytes: Vec<_> = words.into_iter().map(fill_word).collect();
        sequences |= RoaringBitmap::from_lsb0_bytes(first_word * 64, bytes.as_flattened());
    }
    sequences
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
        Self::from_runs(stream, &list_runs(sequences))
    }

    /// `runs` are ascending and not empty.
    pub fn from_runs(stream: StreamId, runs: &[Range<u32>]) -> Self {
        let (mut words, mut word_count, mut previous_end) = (vec![0; 2 * runs.len()], 0, 0);
        for run in runs {
            let length = run.end - run.start;
            words[word_count] = (run.start - previous_end) << 1 | u32::from(length > 1);
            words[word_count + 1] = length;
            word_count += 1 + usize::from(length > 1);
            previous_end = run.end;
        }
        words.truncate(word_count);
        Self { stream: stream.0, runs: words }
    }

    pub fn to_bitmap(&self) -> Result<RoaringBitmap, AliasSetError> {
        Ok(build_bitmap(&self.to_runs()?))
    }

    pub fn to_runs(&self) -> Result<Vec<Range<u32>>, AliasSetError> {
        let (mut runs, mut end, mut index) = (Vec::with_capacity(self.runs.len()), 0, 0);
        while let Some(word) = self.runs.get(index) {
            let (start, has_length) = (end + u64::from(word >> 1), word & 1 == 1);
            let next_word = self.runs.get(index + 1).copied().unwrap_or(0);
            end = start + u64::from(std::hint::select_unpredictable(has_length, next_word, 1));
            index += 1 + usize::from(has_length);
            if end > u64::from(SEQUENCE_LIMIT) {
                return Err(AliasSetError::SequenceTooLarge(end - 1));
            }
            runs.extend((start < end).then_some(start as u32..end as u32));
        }
        Ok(runs)
    }
}
