//! Which satellites hold each observation, as far as the stations know.
//!
//! Each tracked satellite has one bit, so the holders of an observation are one lookup. The station in contact with a
//! satellite compares what it holds with these bits, and reports only the difference to the other stations. A station that
//! misses a report corrects its bits at its own next contact with that satellite, and until then loads less well.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::grid::iter_bits;
use rustc_hash::FxHashMap;

/// Further satellites count as holding nothing, which costs duplicate copies and nothing else.
pub const MAX_CARRIER_COUNT: usize = 128;
/// Consecutive aliases share one allocation.
const BLOCK_LENGTH: u32 = 32;

/// A set of satellites, by [`Holders::get_bit_index`].
pub type CarrierMask = u128;
/// A stream, and a sequence number divided by [`BLOCK_LENGTH`].
type BlockKey = (StreamId, u32);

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

#[derive(Default)]
struct Block {
    /// The union of `masks`, which is not empty.
    any_mask: u64,
    masks: Box<[u64; BLOCK_LENGTH as usize]>,
}

/// The bits of 64 satellites.
#[derive(Default)]
struct MaskTable(FxHashMap<BlockKey, Block>);

/// Returns each block that has members of `aliases`, with one bit for each of them.
fn list_blocks(aliases: &AliasSet) -> Vec<(BlockKey, u64)> {
    let mut blocks = Vec::new();
    for (stream, sequences) in aliases.iter_streams() {
        sequences.iter().for_each(|sequence| {
            let (key, bit) = ((stream, sequence / BLOCK_LENGTH), 1 << (sequence % BLOCK_LENGTH));
            match blocks.last_mut() {
                Some((last_key, members)) if *last_key == key => *members |= bit,
                _ => blocks.push((key, bit)),
            }
        });
    }
    blocks
}

/// The inverse of [`list_blocks`], for blocks in any order.
fn collect_aliases(mut blocks: Vec<(BlockKey, u64)>) -> AliasSet {
    blocks.retain(|(_, members)| *members != 0);
    blocks.sort_unstable();
    let iter_aliases = |((stream, index), members): (BlockKey, u64)| {
        iter_bits(members).map(move |bit| Alias { stream, sequence: index * BLOCK_LENGTH + bit as u32 })
    };
    blocks.into_iter().flat_map(iter_aliases).collect()
}

impl MaskTable {
    /// Returns how `holdings` differ from the aliases that have `bit`.
    fn compare_holdings(&self, bit: u64, holdings: &AliasSet) -> HoldingsChange {
        let mut added: FxHashMap<_, _> = list_blocks(holdings).into_iter().collect();
        let mut removed = Vec::new();
        for (key, block) in self.0.iter().filter(|(_, block)| block.any_mask & bit != 0) {
            let known = block.masks.iter().rev().fold(0, |members, mask| members << 1 | u64::from(mask & bit != 0));
            let held = added.get_mut(key).map_or(0, |members| std::mem::replace(members, *members & !known));
            removed.push((*key, known & !held));
        }
        HoldingsChange { added: collect_aliases(added.into_iter().collect()), removed: collect_aliases(removed) }
    }

    fn apply_change(&mut self, bit: u64, change: &HoldingsChange) {
        for (key, members) in list_blocks(&change.added) {
            let block = self.0.entry(key).or_default();
            block.any_mask |= bit;
            iter_bits(members).for_each(|index| block.masks[index] |= bit);
        }
        for (key, members) in list_blocks(&change.removed) {
            let Some(block) = self.0.get_mut(&key) else { continue };
            iter_bits(members).for_each(|index| block.masks[index] &= !bit);
            block.any_mask = block.masks.iter().fold(0, |any_mask, mask| any_mask | mask);
            if block.any_mask == 0 {
                self.0.remove(&key);
            }
        }
    }
}

#[derive(Default)]
pub struct Holders {
    carriers: BTreeMap<NodeId, Carrier>,
    used_bits: CarrierMask,
    /// The second stays empty in a fleet of up to 64 satellites.
    tables: [MaskTable; 2],
    /// The arguments of the last [`Self::record_holdings`], while the bits equal them. They spare the next call a scan.
    latest: Option<(NodeId, AliasSet)>,
}

impl Holders {
    fn get_table(&mut self, bit_index: u8) -> (&mut MaskTable, u64) {
        (&mut self.tables[usize::from(bit_index / 64)], 1 << (bit_index % 64))
    }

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
        let latest = self.latest.take().filter(|(node, _)| *node == satellite);
        let (table, bit) = self.get_table(bit_index);
        let change = match latest {
            Some((_, known)) => {
                HoldingsChange { added: holdings.difference(&known), removed: known.difference(&holdings) }
            }
            None => table.compare_holdings(bit, &holdings),
        };
        table.apply_change(bit, &change);
        self.latest = Some((satellite, holdings));
        change
    }

    /// Applies a result of another station's [`Self::record_holdings`].
    pub fn apply_change(&mut self, satellite: NodeId, change: &HoldingsChange, now: Timestamp) {
        self.latest.take_if(|(node, _)| *node == satellite);
        if let Some(bit_index) = self.refresh_carrier(satellite, now) {
            let (table, bit) = self.get_table(bit_index);
            table.apply_change(bit, change);
        }
    }

    /// Forgets the satellites that no station has reported since `time`. They may have failed.
    pub fn remove_before(&mut self, time: Timestamp) {
        let expired: Vec<_> = self.carriers.extract_if(.., |_, carrier| carrier.reported_at < time).collect();
        for (_, carrier) in expired {
            let (table, bit) = self.get_table(carrier.bit_index);
            table.apply_change(bit, &table.compare_holdings(bit, &AliasSet::new()));
            self.used_bits &= !(1 << carrier.bit_index);
            self.latest = None;
        }
    }

    pub fn get_bit_index(&self, satellite: NodeId) -> Option<u8> {
        self.carriers.get(&satellite).map(|carrier| carrier.bit_index)
    }

    pub fn get_mask(&self, alias: Alias) -> CarrierMask {
        self.tables.iter().rev().fold(0, |mask, table| {
            let block = table.0.get(&(alias.stream, alias.sequence / BLOCK_LENGTH));
            mask << 64
                | block.map_or(0, |block| CarrierMask::from(block.masks[(alias.sequence % BLOCK_LENGTH) as usize]))
        })
    }

    pub fn iter_holders(&self, alias: Alias) -> impl Iterator<Item = NodeId> {
        let mask = self.get_mask(alias);
        self.carriers.iter().filter(move |(_, carrier)| mask >> carrier.bit_index & 1 == 1).map(|(node, _)| *node)
    }
}
