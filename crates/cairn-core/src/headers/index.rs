//! Which headers the store's table has, by alias and by zone.
//!
//! The index is kept per *block* of 64 consecutive aliases, about 24 minutes of one robot's captures, so it takes about
//! 6 bytes per header. A block has one *segment* for each pair of zone and kind among its headers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::header_message::{AliasWord, WORD_BITS};
use cairn_model::header_storage::{HeaderEntry, get_header_allocated_bytes};
use cairn_model::value::KindId;
use cairn_model::zone::Zone;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockKey {
    pub stream: StreamId,
    pub index: u32,
}

impl BlockKey {
    pub fn from_word(word: AliasWord) -> Self {
        Self { stream: StreamId(word.stream), index: word.index }
    }

    pub fn to_word(self, bits: u64) -> AliasWord {
        AliasWord { stream: self.stream.0, index: self.index, bits }
    }

    /// Returns the members of `aliases` in this block, as bits.
    pub fn select_bits(self, aliases: &AliasSet) -> u64 {
        let Some(sequences) = aliases.get_stream(self.stream) else { return 0 };
        let range = self.index * WORD_BITS..(self.index + 1) * WORD_BITS;
        if sequences.contains_range(range.clone()) {
            return u64::MAX;
        }
        sequences.range(range).fold(0, |bits, sequence| bits | 1 << (sequence % WORD_BITS))
    }
}

/// The headers of one block that share a zone and a kind.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Segment {
    pub zone: Zone,
    pub kind: Option<KindId>,
    /// The latest [`HeaderEntry::captured_at`] among them.
    pub captured_at: Timestamp,
    pub bits: u64,
}

pub struct Block {
    held_bits: u64,
    redundant_bits: u64,
    retained_from: Timestamp,
    envelope_bytes: u32,
    segments: Vec<Segment>,
}

impl Block {
    const EMPTY: Self = Self {
        held_bits: 0,
        redundant_bits: 0,
        retained_from: Timestamp::MIN,
        envelope_bytes: 0,
        segments: Vec::new(),
    };

    pub fn held_bits(&self) -> u64 {
        self.held_bits
    }

    /// Returns the aliases whose kinds are known not to be distinct.
    pub fn redundant_bits(&self) -> u64 {
        self.redundant_bits & !self.held_bits
    }

    /// Returns the time by which the block is ordered for deletion.
    pub fn retained_from(&self) -> Timestamp {
        self.retained_from
    }

    pub fn segments(&self) -> &[Segment] {
        &self.segments
    }

    pub fn get_mean_envelope_bytes(&self) -> u32 {
        self.envelope_bytes.checked_div(self.held_bits.count_ones()).unwrap_or(0)
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        get_header_allocated_bytes(self.held_bits.count_ones().into(), self.envelope_bytes.into())
    }
}

/// Merges `added` into `segments`.
fn merge_segment(segments: &mut Vec<Segment>, added: Segment) {
    match segments.iter_mut().find(|segment| segment.zone == added.zone && segment.kind == added.kind) {
        Some(segment) => {
            segment.bits |= added.bits;
            segment.captured_at = segment.captured_at.max(added.captured_at);
        }
        None => segments.push(added),
    }
}

#[derive(Default)]
pub struct HeaderIndex {
    blocks: BTreeMap<BlockKey, Block>,
    /// The blocks that have a segment in each zone.
    by_zone: FxHashMap<Zone, Vec<BlockKey>>,
    allocated_bytes: u64,
}

impl HeaderIndex {
    pub fn allocated_bytes(&self) -> u64 {
        self.allocated_bytes
    }

    pub fn get_block(&self, key: BlockKey) -> Option<&Block> {
        self.blocks.get(&key)
    }

    pub fn contains(&self, alias: Alias) -> bool {
        let word = AliasWord::from_alias(alias);
        self.get_block(BlockKey::from_word(word)).is_some_and(|block| block.held_bits & word.bits != 0)
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = (BlockKey, &Block)> {
        self.blocks.iter().map(|(key, block)| (*key, block))
    }

    /// Returns the blocks of `stream` that overlap `sequences`.
    pub fn iter_stream(
        &self,
        stream: StreamId,
        sequences: RangeInclusive<u32>,
    ) -> impl Iterator<Item = (BlockKey, &Block)> {
        let to_key = |sequence: &u32| BlockKey { stream, index: sequence / WORD_BITS };
        self.blocks.range(to_key(sequences.start())..=to_key(sequences.end())).map(|(key, block)| (*key, block))
    }

    /// Returns the blocks that have a segment in `zone`.
    pub fn iter_zone(&self, zone: Zone) -> impl Iterator<Item = (BlockKey, &Block)> {
        self.by_zone.get(&zone).into_iter().flatten().map(|key| (*key, &self.blocks[key]))
    }

    /// Inserts `entries`, and returns the new ones as segments. `get_retained_from` maps a header's `captured_at` to the
    /// time by which it is ordered for deletion.
    pub fn insert_entries(
        &mut self,
        entries: &[HeaderEntry],
        get_retained_from: impl Fn(Timestamp) -> Timestamp,
    ) -> Vec<(BlockKey, Segment)> {
        let get_key = |entry: &HeaderEntry| BlockKey::from_word(AliasWord::from_alias(entry.alias));
        let mut inserted = Vec::new();
        let mut new_segments = Vec::new();
        for entries in entries.chunk_by(|left, right| get_key(left) == get_key(right)) {
            let key = get_key(&entries[0]);
            let block = self.blocks.entry(key).or_insert(Block::EMPTY);
            self.allocated_bytes -= block.get_allocated_bytes();
            for entry in entries {
                let bits = AliasWord::from_alias(entry.alias).bits;
                if block.held_bits & bits == 0 {
                    block.held_bits |= bits;
                    block.envelope_bytes += u32::from(entry.envelope_bytes);
                    let HeaderEntry { zone, kind, captured_at, .. } = *entry;
                    merge_segment(&mut new_segments, Segment { zone, kind, captured_at, bits });
                }
            }
            self.allocated_bytes += block.get_allocated_bytes();
            for segment in new_segments.drain(..) {
                if block.segments.iter().all(|existing| existing.zone != segment.zone) {
                    self.by_zone.entry(segment.zone).or_default().push(key);
                }
                block.retained_from = block.retained_from.max(get_retained_from(segment.captured_at));
                merge_segment(&mut block.segments, segment);
                inserted.push((key, segment));
            }
            block.segments.shrink_to_fit();
        }
        inserted
    }

    pub fn insert_redundant(&mut self, word: AliasWord) {
        self.blocks.entry(BlockKey::from_word(word)).or_insert(Block::EMPTY).redundant_bits |= word.bits;
    }

    /// Marks as redundant those of `aliases` that share a block with a header.
    pub fn restore_redundant(&mut self, aliases: &AliasSet) {
        for (key, block) in &mut self.blocks {
            block.redundant_bits = key.select_bits(aliases) & !block.held_bits;
        }
    }

    /// Removes the headers in `words`, and the blocks that then have none. Returns the removed headers as segments.
    pub fn remove_words(&mut self, words: &[AliasWord]) -> Vec<Segment> {
        let mut removed = Vec::new();
        for word in words {
            let key = BlockKey::from_word(*word);
            let Some(block) = self.blocks.get_mut(&key) else { continue };
            self.allocated_bytes -= block.get_allocated_bytes();
            block.envelope_bytes -= block.get_mean_envelope_bytes() * (block.held_bits & word.bits).count_ones();
            block.redundant_bits &= !block.held_bits;
            block.held_bits &= !word.bits;
            for segment in block.segments.iter_mut().filter(|segment| segment.bits & word.bits != 0) {
                removed.push(Segment { bits: segment.bits & word.bits, ..*segment });
                segment.bits &= !word.bits;
            }
            block.segments.retain(|segment| segment.bits != 0);
            if block.held_bits == 0 {
                self.blocks.remove(&key);
            } else {
                self.allocated_bytes += block.get_allocated_bytes();
            }
        }
        let mut zones: Vec<_> = removed.iter().map(|segment| segment.zone).collect();
        zones.sort_unstable();
        zones.dedup();
        zones.into_iter().for_each(|zone| self.prune_zone(zone));
        removed
    }

    fn prune_zone(&mut self, zone: Zone) {
        let Some(keys) = self.by_zone.get_mut(&zone) else { return };
        let has_zone = |block: &Block| block.segments.iter().any(|segment| segment.zone == zone);
        keys.retain(|key| self.blocks.get(key).is_some_and(has_zone));
        if keys.is_empty() {
            self.by_zone.remove(&zone);
        }
    }

    /// Returns the aliases that this node does not need: the headers that it has, and the redundant aliases.
    pub fn collect_known(&self) -> AliasSet {
        collect_known_aliases(self.iter_blocks())
    }

    /// Returns those of `aliases` that are not in [`Self::collect_known`].
    pub fn select_unknown(&self, aliases: &AliasSet) -> AliasSet {
        let blocks =
            aliases.iter_streams().flat_map(|(stream, sequences)| self.iter_stream(stream, get_span(sequences)));
        aliases.difference(&collect_known_aliases(blocks))
    }
}

/// Returns the range from the first member of `sequences` to the last.
pub fn get_span(sequences: &RoaringBitmap) -> RangeInclusive<u32> {
    sequences.min().unwrap_or(0)..=sequences.max().unwrap_or(0)
}

/// `blocks` are in ascending order.
fn collect_known_aliases<'a>(blocks: impl Iterator<Item = (BlockKey, &'a Block)>) -> AliasSet {
    let mut runs: Vec<(StreamId, std::ops::Range<u32>)> = Vec::new();
    for (key, block) in blocks {
        let mut bits = block.held_bits | block.redundant_bits;
        while bits != 0 {
            let offset = bits.trailing_zeros();
            let length = (bits >> offset).trailing_ones();
            let start = key.index * WORD_BITS + offset;
            match runs.last_mut() {
                Some((stream, run)) if *stream == key.stream && run.end == start => run.end += length,
                _ => runs.push((key.stream, start..start + length)),
            }
            bits &= u64::MAX.unbounded_shl(offset + length);
        }
    }
    let mut aliases = AliasSet::new();
    for runs in runs.chunk_by(|left, right| left.0 == right.0) {
        aliases.insert_runs(runs[0].0, &Vec::from_iter(runs.iter().map(|(_, run)| run.clone())));
    }
    aliases
}
