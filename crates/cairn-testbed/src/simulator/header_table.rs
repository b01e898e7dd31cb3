//! A simulated node's table of headers, following [`cairn_model::header_storage`]. An envelope is its alias and length.

use bytes::{Buf, BufMut, Bytes};
use cairn_model::alias::{Alias, StreamId};
use cairn_model::completeness::CompletenessMarks;
use cairn_model::header_message::{AliasWord, WORD_BITS};
use cairn_model::header_storage::HeaderEntry;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// The header of one observation, as a node with the whole manifest would index it.
#[derive(Clone, Copy)]
pub struct CatalogHeader {
    pub observation: u32,
    pub entry: HeaderEntry,
}

/// By stream and sequence number.
type StreamHeaders = FxHashMap<StreamId, Vec<Option<CatalogHeader>>>;

/// The headers of a run. Those of one block are adjacent in memory, because a satellite receives every one of them.
pub struct HeaderCatalog {
    /// By the origin's node index.
    origins: Vec<RwLock<StreamHeaders>>,
}

impl HeaderCatalog {
    pub fn new(node_count: usize) -> Self {
        Self { origins: (0..node_count).map(|_| RwLock::default()).collect() }
    }

    pub fn register_header(&self, header: CatalogHeader) {
        let Alias { stream, sequence } = header.entry.alias;
        let mut streams = self.origins[stream.source().index()].write();
        let headers = streams.entry(stream).or_default();
        headers.resize(headers.len().max(sequence as usize + 1), None);
        headers[sequence as usize] = Some(header);
    }

    /// Passes each registered header in `word` to `visit`.
    pub fn visit_word(&self, word: AliasWord, visit: impl FnMut(&CatalogHeader)) {
        let stream = StreamId(word.stream);
        if let Some(headers) = self.origins[stream.source().index()].read().get(&stream) {
            word.iter().filter_map(|alias| headers.get(alias.sequence as usize)?.as_ref()).for_each(visit);
        }
    }
}

#[derive(Clone, Default)]
pub struct HeaderTable {
    /// By stream and word index.
    words: FxHashMap<(u64, u32), u64>,
    marks: CompletenessMarks,
    state: Bytes,
}

impl HeaderTable {
    pub fn marks(&self) -> &CompletenessMarks {
        &self.marks
    }

    pub fn state(&self) -> &Bytes {
        &self.state
    }

    /// Returns the members of `word` that the table has.
    pub fn select_stored(&self, word: AliasWord) -> AliasWord {
        AliasWord { bits: self.words.get(&(word.stream, word.index)).map_or(0, |bits| bits & word.bits), ..word }
    }

    pub fn contains(&self, alias: Alias) -> bool {
        self.select_stored(AliasWord::from_alias(alias)).bits != 0
    }

    /// Returns the bits of `word` that are new.
    pub fn insert_word(&mut self, word: AliasWord) -> u64 {
        let bits = self.words.entry((word.stream, word.index)).or_default();
        word.bits & !std::mem::replace(bits, *bits | word.bits)
    }

    pub fn apply_update(&mut self, deletions: &[AliasWord], marks: CompletenessMarks, state: Bytes) {
        for word in deletions {
            let key = (word.stream, word.index);
            let remaining_bits = self.words.remove(&key).unwrap_or(0) & !word.bits;
            if remaining_bits != 0 {
                self.words.insert(key, remaining_bits);
            }
        }
        self.marks = marks;
        self.state = state;
    }

    /// Returns every header, in order of alias.
    pub fn list_words(&self) -> Vec<AliasWord> {
        let to_word = |(&(stream, index), &bits)| AliasWord { stream, index, bits };
        let mut words: Vec<_> = self.words.iter().map(to_word).collect();
        words.sort_unstable_by_key(|word| (word.stream, word.index));
        words
    }
}

/// Returns whether `alias` is among the `bits` of its word.
pub fn has_bit(bits: u64, alias: Alias) -> bool {
    bits >> (alias.sequence % WORD_BITS) & 1 == 1
}

/// Returns what stands for the envelopes of `words` in a batch.
pub fn encode_words(words: &[AliasWord]) -> Bytes {
    let mut bytes = Vec::new();
    for word in words {
        bytes.put_u64(word.stream);
        bytes.put_u32(word.index);
        bytes.put_u64(word.bits);
    }
    bytes.into()
}

/// The inverse of [`encode_words`].
pub fn decode_words(mut bytes: Bytes) -> impl Iterator<Item = AliasWord> {
    std::iter::from_fn(move || {
        let stream = bytes.try_get_u64().ok()?;
        Some(AliasWord { stream, index: bytes.get_u32(), bits: bytes.get_u64() })
    })
}
