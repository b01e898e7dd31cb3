//! Which satellites hold each observation, as far as the stations know.
//!
//! A satellite holds the inventory that it stated at its last contact with a station, and what that station then
//! loaded onto it. Each tracked satellite has one bit, so the holders of an observation are one lookup.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::NodeId;
use rustc_hash::FxHashMap;

/// Further satellites count as holding nothing, which costs duplicate copies and nothing else.
pub const MAX_CARRIER_COUNT: usize = 128;
/// Consecutive aliases share one allocation.
const BLOCK_LENGTH: u32 = 16;

/// A set of satellites, by [`Holders::get_bit_index`].
pub type CarrierMask = u128;

struct Carrier {
    bit_index: u8,
    reported_at: Timestamp,
    inventory: AliasSet,
    /// Disjoint from `inventory`.
    load: AliasSet,
}

#[derive(Default)]
pub struct Holders {
    carriers: BTreeMap<NodeId, Carrier>,
    used_bits: CarrierMask,
    masks: Masks,
}

#[derive(Default)]
struct Masks(FxHashMap<(StreamId, u32), Box<[CarrierMask; BLOCK_LENGTH as usize]>>);

impl Masks {
    /// Inverts one satellite's bit for each alias that is in exactly one of `previous` and `current`.
    fn apply_change(&mut self, bit_index: u8, previous: &AliasSet, current: &AliasSet) {
        for changed in [previous.difference(current), current.difference(previous)] {
            for alias in changed.iter() {
                let block = self.0.entry((alias.stream, alias.sequence / BLOCK_LENGTH)).or_default();
                block[(alias.sequence % BLOCK_LENGTH) as usize] ^= 1 << bit_index;
            }
        }
    }
}

impl Holders {
    /// Replaces everything that is known of `satellite`, unless that is newer than `reported_at`.
    pub fn record_inventory(&mut self, satellite: NodeId, reported_at: Timestamp, inventory: AliasSet) {
        if !self.carriers.contains_key(&satellite) && self.carriers.len() < MAX_CARRIER_COUNT {
            let bit_index = self.used_bits.trailing_ones() as u8;
            self.used_bits |= 1 << bit_index;
            let carrier = Carrier { bit_index, reported_at, inventory: AliasSet::new(), load: AliasSet::new() };
            self.carriers.insert(satellite, carrier);
        }
        let Some(carrier) = self.carriers.get_mut(&satellite).filter(|carrier| carrier.reported_at <= reported_at)
        else {
            return;
        };
        carrier.inventory.insert_all(&std::mem::take(&mut carrier.load));
        self.masks.apply_change(carrier.bit_index, &carrier.inventory, &inventory);
        carrier.inventory = inventory;
        carrier.reported_at = reported_at;
    }

    /// Replaces what `satellite` holds beyond its inventory, unless what is known is newer than `reported_at`.
    pub fn record_load(&mut self, satellite: NodeId, reported_at: Timestamp, load: &AliasSet) {
        let Some(carrier) = self.carriers.get_mut(&satellite).filter(|carrier| carrier.reported_at <= reported_at)
        else {
            return;
        };
        let load = load.difference(&carrier.inventory);
        self.masks.apply_change(carrier.bit_index, &carrier.load, &load);
        carrier.load = load;
        carrier.reported_at = reported_at;
    }

    /// Returns the members of `aliases` that are not in the inventory of `satellite`.
    pub fn subtract_inventory(&self, satellite: NodeId, aliases: &AliasSet) -> AliasSet {
        self.carriers.get(&satellite).map_or_else(AliasSet::new, |carrier| aliases.difference(&carrier.inventory))
    }

    /// Forgets the satellites that no station has reported since `time`. They may have failed.
    pub fn remove_before(&mut self, time: Timestamp) {
        for (_, mut carrier) in self.carriers.extract_if(.., |_, carrier| carrier.reported_at < time) {
            carrier.inventory.insert_all(&carrier.load);
            self.masks.apply_change(carrier.bit_index, &carrier.inventory, &AliasSet::new());
            self.used_bits &= !(1 << carrier.bit_index);
        }
        self.masks.0.retain(|_, block| block.iter().any(|mask| *mask != 0));
    }

    pub fn get_bit_index(&self, satellite: NodeId) -> Option<u8> {
        self.carriers.get(&satellite).map(|carrier| carrier.bit_index)
    }

    pub fn get_mask(&self, alias: Alias) -> CarrierMask {
        let block = self.masks.0.get(&(alias.stream, alias.sequence / BLOCK_LENGTH));
        block.map_or(0, |block| block[(alias.sequence % BLOCK_LENGTH) as usize])
    }

    pub fn iter_holders(&self, alias: Alias) -> impl Iterator<Item = NodeId> {
        let mask = self.get_mask(alias);
        self.carriers.iter().filter(move |(_, carrier)| mask >> carrier.bit_index & 1 == 1).map(|(node, _)| *node)
    }
}
