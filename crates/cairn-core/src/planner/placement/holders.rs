//! Which satellites hold each observation, as far as the stations know.
//!
//! Each tracked satellite has one bit, so the holders of an observation are one lookup. The station in contact with a
//! satellite compares what it holds with these bits, and reports only the difference to the other stations. A station that
//! misses a report corrects its bits at its own next contact with that satellite, and until then loads less well.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::header_block::BlockKey;
use cairn_model::header_message::AliasWord;
use cairn_model::prefetch::prefetch_value;
use cairn_model::sequence_set::SequenceSet;
use rustc_hash::FxHashMap;

/// Further satellites count as holding nothing, which costs duplicate copies and nothing else.
pub const MAX_CARRIER_COUNT: usize = 128;
/// The same holds for the blocks of one satellite or report beyond this many, which take about 75 MiB. A peer can list a
/// whole stream, which has this many, in 24 bytes.
const MAX_LISTED_BLOCK_COUNT: usize = 1 << 18;
/// The same for the blocks of all satellites together.
const MAX_BLOCK_COUNT: usize = 1 << 21;

/// A set of satellites, by [`Holders::get_bit_index`].
pub type CarrierMask = u128;

/// How one satellite's holdings have changed.
#[derive(Default)]
pub struct HoldingsChange {
    pub added: AliasSet,
    pub removed: AliasSet,
}

struct Carrier {
    bit_index: u8,
    reported_at: Timestamp,
}

/// What the satellites hold of 64 consecutive aliases.
#[derive(Default)]
struct Block {
    /// The satellites that hold any.
    carriers: CarrierMask,
    /// What each of those holds, by ascending bit index.
    words: Vec<u64>,
}

impl Block {
    /// Returns the index in `words` that belongs to the satellite with `bit`.
    fn count_before(&self, bit: CarrierMask) -> usize {
        (self.carriers & (bit - 1)).count_ones() as usize
    }

    fn get_word(&self, bit: CarrierMask) -> u64 {
        if self.carriers & bit == 0 { 0 } else { self.words[self.count_before(bit)] }
    }

    fn set_word(&mut self, bit: CarrierMask, word: u64) {
        let index = self.count_before(bit);
        match (self.carriers & bit != 0, word != 0) {
            (true, true) => return self.words[index] = word,
            (false, false) => return,
            (true, false) => _ = self.words.remove(index),
            (false, true) => self.words.insert(index, word),
        }
        self.carriers ^= bit;
    }
}

#[derive(Default)]
struct BlockTable(FxHashMap<BlockKey, Block>);

/// Returns the first [`MAX_LISTED_BLOCK_COUNT`] words of `aliases`.
fn iter_words(aliases: &AliasSet) -> impl Iterator<Item = (BlockKey, u64)> {
    let words = aliases.iter_streams().flat_map(|(stream, sequences)| {
        sequences.iter_words().map(move |(index, word)| (BlockKey { stream, index }, word))
    });
    words.take(MAX_LISTED_BLOCK_COUNT)
}

/// Returns the members of `aliases` that [`iter_words`] reaches.
fn truncate_holdings(aliases: AliasSet) -> AliasSet {
    if aliases.len() <= MAX_LISTED_BLOCK_COUNT as u64 {
        return aliases;
    }
    let mut truncated = AliasSet::new();
    iter_words(&aliases).for_each(|(key, word)| truncated.set_word(key.stream, key.index, word));
    truncated
}

impl BlockTable {
    /// Returns what the satellite with `bit` holds.
    fn collect_holdings(&self, bit: CarrierMask) -> AliasSet {
        let held = self.0.iter().filter(|(_, block)| block.carriers & bit != 0);
        let mut words = Vec::from_iter(held.map(|(key, block)| (*key, block.get_word(bit))));
        words.sort_unstable();
        let mut holdings = AliasSet::new();
        for words in words.chunk_by(|left, right| left.0.stream == right.0.stream) {
            let mut sequences = SequenceSet::new();
            words.iter().for_each(|(key, word)| _ = sequences.insert_word(key.index, *word));
            holdings.insert_stream(words[0].0.stream, sequences);
        }
        holdings
    }

    fn apply_change(&mut self, bit: CarrierMask, change: &HoldingsChange) {
        let added_words = Vec::from_iter(iter_words(&change.added));
        added_words.iter().filter_map(|(key, _)| self.0.get(key)).for_each(|block| prefetch_value(&block.words[..]));
        for (key, added) in added_words {
            if self.0.len() >= MAX_BLOCK_COUNT && !self.0.contains_key(&key) {
                continue;
            }
            let block = self.0.entry(key).or_default();
            block.set_word(bit, block.get_word(bit) | added);
        }
        for (key, removed) in iter_words(&change.removed) {
            let Some(block) = self.0.get_mut(&key) else { continue };
            block.set_word(bit, block.get_word(bit) & !removed);
            if block.carriers == 0 {
                self.0.remove(&key);
            }
        }
    }
}

#[derive(Default)]
pub struct Holders {
    carriers: BTreeMap<NodeId, Carrier>,
    used_bits: CarrierMask,
    table: BlockTable,
    /// The arguments of the last [`Self::record_holdings`], while the bits equal them. They spare the next call a scan.
    latest: Option<(NodeId, AliasSet)>,
}

impl Holders {
    /// Notes a report on `satellite`. Returns its bit index, or `None` if none is free.
    fn refresh_carrier(&mut self, satellite: NodeId, now: Timestamp) -> Option<u8> {
        let free_index = (self.carriers.len() < MAX_CARRIER_COUNT).then_some(self.used_bits.trailing_ones() as u8);
        let bit_index = self.get_bit_index(satellite).or(free_index)?;
        self.used_bits |= 1 << bit_index;
        self.carriers.insert(satellite, Carrier { bit_index, reported_at: now });
        Some(bit_index)
    }

    /// Replaces everything that is known of `satellite`, and returns what that has changed.
    pub fn record_holdings(&mut self, satellite: NodeId, holdings: AliasSet, now: Timestamp) -> HoldingsChange {
        let Some(bit_index) = self.refresh_carrier(satellite, now) else { return HoldingsChange::default() };
        let holdings = truncate_holdings(holdings);
        let latest = self.latest.take().filter(|(node, _)| *node == satellite);
        let known = latest.map_or_else(|| self.table.collect_holdings(1 << bit_index), |(_, known)| known);
        let change = HoldingsChange { added: holdings.difference(&known), removed: known.difference(&holdings) };
        self.table.apply_change(1 << bit_index, &change);
        self.latest = Some((satellite, holdings));
        change
    }

    /// Applies a result of another station's [`Self::record_holdings`].
    pub fn apply_change(&mut self, satellite: NodeId, change: &HoldingsChange, now: Timestamp) {
        self.latest.take_if(|(node, _)| *node == satellite);
        if let Some(bit_index) = self.refresh_carrier(satellite, now) {
            self.table.apply_change(1 << bit_index, change);
        }
    }

    /// Forgets the satellites that no station has reported since `time`. They may have failed.
    pub fn remove_before(&mut self, time: Timestamp) {
        let expired: Vec<_> = self.carriers.extract_if(.., |_, carrier| carrier.reported_at < time).collect();
        for (_, carrier) in expired {
            self.table.0.retain(|_, block| {
                block.set_word(1 << carrier.bit_index, 0);
                block.carriers != 0
            });
            self.used_bits &= !(1 << carrier.bit_index);
            self.latest = None;
        }
    }

    pub fn get_bit_index(&self, satellite: NodeId) -> Option<u8> {
        self.carriers.get(&satellite).map(|carrier| carrier.bit_index)
    }

    /// Overlaps the cache misses of a [`Self::get_mask`] for each of `aliases`.
    pub fn prefetch_masks(&self, aliases: impl Iterator<Item = Alias>) {
        let blocks = aliases.filter_map(|alias| self.table.0.get(&BlockKey::from_alias(alias)));
        blocks.for_each(|block| prefetch_value(&block.words[..]));
    }

    pub fn get_mask(&self, alias: Alias) -> CarrierMask {
        let Some(block) = self.table.0.get(&BlockKey::from_alias(alias)) else { return 0 };
        let (alias_bit, mut remaining) = (AliasWord::from_alias(alias).bits, block.carriers);
        block.words.iter().fold(0, |mask, word| {
            let bit = remaining & remaining.wrapping_neg();
            remaining ^= bit;
            mask | if word & alias_bit == 0 { 0 } else { bit }
        })
    }

    /// Returns the members of `aliases` that none of `satellites` holds.
    pub fn filter_unheld(&self, aliases: &AliasSet, satellites: &[NodeId]) -> AliasSet {
        let bit_indexes = satellites.iter().filter_map(|satellite| self.get_bit_index(*satellite));
        let bits: BTreeSet<CarrierMask> = bit_indexes.map(|index| 1 << index).collect();
        let mut unheld = AliasSet::new();
        for (key, word) in iter_words(aliases) {
            let block = self.table.0.get(&key);
            let held = block.map_or(0, |block| bits.iter().fold(0, |held, bit| held | block.get_word(*bit)));
            unheld.set_word(key.stream, key.index, word & !held);
        }
        unheld
    }

    pub fn iter_holders(&self, alias: Alias) -> impl Iterator<Item = NodeId> {
        let mask = self.get_mask(alias);
        self.carriers.iter().filter(move |(_, carrier)| mask >> carrier.bit_index & 1 == 1).map(|(node, _)| *node)
    }
}
