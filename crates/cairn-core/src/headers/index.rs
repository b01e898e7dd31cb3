//! Which headers and summaries the store's table has, by alias and by zone. It takes under 2 bytes per observation.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::{AliasWord, WORD_BITS};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::value::KindSet;
use cairn_model::zone::Zone;

use super::claims::Omissions;
use super::obsolete::ObsoleteAliases;

/// The index by zone lists spans of this many sequence numbers, because a robot stays in one zone for several blocks.
const SPAN_LENGTH: u32 = 8 * WORD_BITS;

pub struct IndexedBlock {
    index: u32,
    /// Immutable, so that simulated nodes can share it.
    pub content: Arc<HeaderBlock>,
    /// Aliases that this node lacks, and leaves out of its requests on a peer's advice. That keeps its runs long.
    pub skipped_bits: u64,
    /// The time by which the block is ordered for deletion.
    pub retained_from: Timestamp,
}

#[derive(Default)]
struct StreamBlocks {
    /// Ascending by index, and not empty.
    blocks: VecDeque<IndexedBlock>,
    allocated_bytes: u64,
}

impl StreamBlocks {
    fn iter_blocks(&self, indexes: Range<u32>) -> impl Iterator<Item = &IndexedBlock> {
        let later = self.blocks.range(self.find_position(indexes.start).unwrap_or_else(|position| position)..);
        later.take_while(move |block| block.index < indexes.end)
    }

    fn find_position(&self, index: u32) -> Result<usize, usize> {
        // The latest blocks are usually consecutive, and a search misses the processor's cache at each step.
        let Some(distance) = self.blocks.back().and_then(|last| last.index.checked_sub(index)) else {
            return Err(self.blocks.len());
        };
        let guess = self.blocks.len().saturating_sub(1 + distance as usize);
        if self.blocks[guess].index == index {
            Ok(guess)
        } else {
            self.blocks.binary_search_by_key(&index, |block| block.index)
        }
    }
}

pub struct HeaderIndex {
    streams: BTreeMap<StreamId, StreamBlocks>,
    /// The first sequence number of each span that has a member in the zone.
    spans_by_zone: BTreeSet<(Zone, StreamId, u32)>,
    /// The aliases that this node does not need: see [`Self::get_sufficient_bits`], and the skipped ones.
    known: AliasSet,
    /// False only if no block has skipped aliases.
    has_skipped: bool,
    obsolete: ObsoleteAliases,
    oldest_at: Timestamp,
    distinct_kinds: KindSet,
    allocated_bytes: u64,
}

fn get_span(key: BlockKey) -> Range<u32> {
    let start = key.index * WORD_BITS / SPAN_LENGTH * SPAN_LENGTH;
    start..start + SPAN_LENGTH
}

impl HeaderIndex {
    pub fn new(distinct_kinds: KindSet) -> Self {
        Self {
            streams: BTreeMap::new(),
            spans_by_zone: BTreeSet::new(),
            known: AliasSet::new(),
            has_skipped: false,
            obsolete: ObsoleteAliases::default(),
            oldest_at: Timestamp::MAX,
            distinct_kinds,
            allocated_bytes: 0,
        }
    }

    pub fn allocated_bytes(&self) -> u64 {
        self.allocated_bytes
    }

    pub fn known(&self) -> &AliasSet {
        &self.known
    }

    pub fn obsolete(&self) -> &ObsoleteAliases {
        &self.obsolete
    }

    /// Adds to [`Self::obsolete`] those of `words` whose blocks the index has. `until` covers them.
    pub fn insert_obsolete(&mut self, words: impl IntoIterator<Item = AliasWord>, until: &Omissions) {
        self.obsolete.raise_until(until);
        for word in words {
            if self.get_block(BlockKey::from_word(word)).is_some() {
                self.obsolete.insert_word(word);
            }
        }
    }

    pub fn clear_obsolete(&mut self) {
        self.obsolete = ObsoleteAliases::default();
    }

    /// Returns `aliases` with the obsolete ones.
    pub fn add_obsolete<'a>(&self, mut aliases: Cow<'a, AliasSet>) -> Cow<'a, AliasSet> {
        if !self.obsolete.aliases().is_empty() {
            aliases.to_mut().insert_all(self.obsolete.aliases());
        }
        aliases
    }

    /// Returns the aliases that this node needs in no zone: those that the index [contains](Self::contains), and the
    /// obsolete ones.
    pub fn collect_settled(&self) -> Cow<'_, AliasSet> {
        self.add_obsolete(if self.has_skipped {
            Cow::Owned(self.collect_sufficient())
        } else {
            Cow::Borrowed(&self.known)
        })
    }

    pub fn sum_bytes_by_source(&self) -> BTreeMap<NodeId, u64> {
        let mut sums = BTreeMap::new();
        self.streams.iter().for_each(|(id, stream)| *sums.entry(id.source()).or_default() += stream.allocated_bytes);
        sums
    }

    pub fn get_block(&self, key: BlockKey) -> Option<&IndexedBlock> {
        let stream = self.streams.get(&key.stream)?;
        stream.blocks.get(stream.find_position(key.index).ok()?)
    }

    /// See [`HeaderBlock::get_sufficient_bits`].
    pub fn get_sufficient_bits(&self, block: &HeaderBlock) -> u64 {
        block.get_sufficient_bits(self.distinct_kinds)
    }

    /// Returns whether the table has the header of `alias`, or a summary where that is sufficient.
    pub fn contains(&self, alias: Alias) -> bool {
        // A station asks this for each payload, and reading the block misses the processor's cache several times.
        if !self.has_skipped {
            return self.known.contains(alias);
        }
        let block = self.get_block(BlockKey::from_alias(alias));
        block.is_some_and(|block| self.get_sufficient_bits(&block.content) & AliasWord::from_alias(alias).bits != 0)
    }

    pub fn iter_streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied()
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = (BlockKey, &IndexedBlock)> {
        self.iter_streams().flat_map(|stream| self.iter_range(stream, 0..u32::MAX))
    }

    /// Returns the blocks of `stream` that overlap `sequences`.
    pub fn iter_range(
        &self,
        stream: StreamId,
        sequences: Range<u32>,
    ) -> impl Iterator<Item = (BlockKey, &IndexedBlock)> {
        let indexes = sequences.start / WORD_BITS..sequences.end.div_ceil(WORD_BITS);
        let blocks = self.streams.get(&stream).map(|own| own.iter_blocks(indexes)).into_iter().flatten();
        blocks.map(move |block| (BlockKey { stream, index: block.index }, block))
    }

    /// Returns the blocks that overlap `aliases`, in ascending order, each with its word of `aliases`.
    pub fn iter_overlapping(&self, aliases: &AliasSet) -> impl Iterator<Item = (BlockKey, &HeaderBlock, u64)> {
        let streams = aliases
            .iter_streams()
            .filter_map(|(stream, sequences)| Some((stream, sequences, self.streams.get(&stream)?)));
        streams.flat_map(|(stream, sequences, own)| {
            sequences.iter_word_runs().flat_map(move |(indexes, bits)| {
                own.iter_blocks(indexes)
                    .map(move |block| (BlockKey { stream, index: block.index }, &*block.content, bits))
            })
        })
    }

    /// Returns a time that no block's [`HeaderBlock::latest_at`] precedes.
    pub fn oldest_at(&self) -> Timestamp {
        self.oldest_at
    }

    /// Returns [`Self::list_spans`] as a set.
    pub fn collect_spans(&self, zones: &[Zone]) -> AliasSet {
        let mut aliases = AliasSet::new();
        for spans in self.list_spans(zones).chunk_by(|left, right| left.0 == right.0) {
            aliases.insert_stream(spans[0].0, SequenceSet::from_runs(spans.iter().map(|span| span.1.clone())));
        }
        aliases
    }

    /// Returns ranges of aliases that contain every member of `zones`, ascending and disjoint.
    pub fn list_spans(&self, zones: &[Zone]) -> Vec<(StreamId, Range<u32>)> {
        let iter_zone =
            |zone: &Zone| self.spans_by_zone.range((*zone, StreamId(0), 0)..(*zone, StreamId(u64::MAX), u32::MAX));
        let mut starts: Vec<_> = zones.iter().flat_map(iter_zone).map(|(_, stream, start)| (*stream, *start)).collect();
        starts.sort_unstable();
        starts.dedup();
        starts.into_iter().map(|(stream, start)| (stream, start..start + SPAN_LENGTH)).collect()
    }

    /// Sets the block `key` to `content`, which has all of its earlier members that are not obsolete. Returns the members that are new,
    /// whose header has replaced a summary, or that have entered the global zone.
    pub fn insert_block(&mut self, key: BlockKey, content: Arc<HeaderBlock>, retained_from: Timestamp) -> u64 {
        let sufficient_bits = self.get_sufficient_bits(&content);
        self.oldest_at = self.oldest_at.min(content.latest_at);
        let stream = self.streams.entry(key.stream).or_default();
        let found = stream.find_position(key.index);
        let previous_bytes = found.map_or(0, |position| stream.blocks[position].content.get_allocated_bytes());
        let position = found.unwrap_or_else(|position| {
            if stream.blocks.len() == stream.blocks.capacity() {
                stream.blocks.reserve_exact(1 + stream.blocks.len() / 8);
            }
            let empty = IndexedBlock { index: key.index, content: Arc::default(), skipped_bits: 0, retained_from };
            stream.blocks.insert(position, empty);
            position
        });
        stream.allocated_bytes = stream.allocated_bytes + content.get_allocated_bytes() - previous_bytes;
        self.allocated_bytes = self.allocated_bytes + content.get_allocated_bytes() - previous_bytes;
        let block = &mut stream.blocks[position];
        let previous = std::mem::replace(&mut block.content, content);
        block.retained_from = block.retained_from.max(retained_from);
        block.skipped_bits &= !block.content.get_member_bits();
        self.known.set_word(key.stream, key.index, sufficient_bits | block.skipped_bits);
        for (zone, _) in &block.content.zone_bits {
            if previous.zone_bits.iter().all(|(previous_zone, _)| previous_zone != zone) {
                self.spans_by_zone.insert((*zone, key.stream, get_span(key).start));
            }
        }
        (block.content.get_member_bits() & !previous.get_member_bits())
            | (previous.summary_bits & !block.content.summary_bits)
            | (block.content.select_global_bits() & !previous.select_global_bits())
    }

    /// Returns the members with [`HeaderBlock::select_global_bits`].
    pub fn collect_global_aliases(&self) -> AliasSet {
        let spans = self.list_spans(&[Zone::GLOBAL]).into_iter();
        let blocks = spans.flat_map(|(stream, span)| self.iter_range(stream, span));
        blocks.flat_map(|(key, block)| key.to_word(block.content.select_global_bits()).iter()).collect()
    }

    /// Returns whether the block `key` has a member in `zone`.
    pub fn has_zone(&self, key: BlockKey, zone: Zone) -> bool {
        self.get_block(key).is_some_and(|block| block.content.zone_bits.iter().any(|(other, _)| *other == zone))
    }

    /// Adds to [`IndexedBlock::skipped_bits`], if the index has the block.
    pub fn insert_skipped(&mut self, word: AliasWord) {
        let key = BlockKey::from_word(word);
        let Some(stream) = self.streams.get_mut(&key.stream) else { return };
        let Ok(position) = stream.find_position(key.index) else { return };
        let block = &mut stream.blocks[position];
        self.has_skipped = true;
        block.skipped_bits |= word.bits & !block.content.get_member_bits();
        self.known.set_word(key.stream, key.index, self.known.get_word(key.stream, key.index) | block.skipped_bits);
    }

    /// Forgets the skipped aliases, and applies `distinct_kinds`.
    pub fn reset_known(&mut self, distinct_kinds: KindSet) {
        (self.distinct_kinds, self.has_skipped) = (distinct_kinds, false);
        self.streams.values_mut().flat_map(|stream| &mut stream.blocks).for_each(|block| block.skipped_bits = 0);
        self.known = self.collect_sufficient();
    }

    /// Returns the aliases that the index [contains](Self::contains).
    pub fn collect_sufficient(&self) -> AliasSet {
        let mut aliases = AliasSet::new();
        self.iter_blocks()
            .for_each(|(key, block)| aliases.set_word(key.stream, key.index, self.get_sufficient_bits(&block.content)));
        aliases
    }

    pub fn remove_block(&mut self, key: BlockKey) -> Option<Arc<HeaderBlock>> {
        let stream = self.streams.get_mut(&key.stream)?;
        let removed = stream.blocks.remove(stream.find_position(key.index).ok()?)?.content;
        stream.allocated_bytes -= removed.get_allocated_bytes();
        self.allocated_bytes -= removed.get_allocated_bytes();
        if stream.blocks.is_empty() {
            self.streams.remove(&key.stream);
        } else {
            stream.blocks.shrink_to(2 * stream.blocks.len().next_power_of_two());
        }
        self.known.set_word(key.stream, key.index, 0);
        self.obsolete.remove_block(key);
        for (zone, _) in &removed.zone_bits {
            let has_zone = |block: &IndexedBlock| block.content.zone_bits.iter().any(|(other, _)| other == zone);
            if !self.iter_range(key.stream, get_span(key)).any(|(_, block)| has_zone(block)) {
                self.spans_by_zone.remove(&(*zone, key.stream, get_span(key).start));
            }
        }
        Some(removed)
    }
}
