//! The intents that a node's clients have declared. They survive restarts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::grid::{Cell, Region};
use cairn_model::record_body::{EncodedTile, StoredIntent, StoredLeg, encode_region};
use cairn_model::value::KindSet;
use prost::Message as _;

use crate::driver::{Intent, Leg, MAX_INTENT_COUNT, RequestError};

const MAX_WITHDRAWN_COUNT: usize = 4;

#[derive(Clone, PartialEq, prost::Message)]
struct StoredRegions {
    /// Only their tiles are set.
    #[prost(message, repeated, tag = "1")]
    regions: Vec<StoredLeg>,
}

fn decode_region(tiles: &[EncodedTile]) -> Arc<Region> {
    Arc::new(Region { tiles: tiles.iter().map(EncodedTile::to_mask).collect() })
}

#[derive(Default)]
pub struct Intents {
    by_name: BTreeMap<String, Intent>,
    /// By name: the previous state of each intent that a request has changed since the last transaction started.
    replaced: BTreeMap<String, Option<Intent>>,
    /// The same for the transaction in progress.
    committing: BTreeMap<String, Option<Intent>>,
    /// The regions of the last withdrawn intents, oldest first. A client withdraws an intent on entering its region.
    withdrawn_regions: VecDeque<Arc<Region>>,
}

fn has_expired(intent: &Intent, now: Timestamp) -> bool {
    intent.expires_at.is_some_and(|expires_at| expires_at <= now)
}

impl Intents {
    /// Returns the intents that have not expired, by name.
    pub fn iter_current(&self, now: Timestamp) -> impl Iterator<Item = &Intent> {
        self.by_name.values().filter(move |intent| !has_expired(intent, now))
    }

    /// Replaces any intent of the same name.
    pub fn declare_intent(&mut self, intent: Intent) -> Result<(), RequestError> {
        if self.by_name.len() >= MAX_INTENT_COUNT && !self.by_name.contains_key(&intent.name) {
            return Err(RequestError::TooManyIntents);
        }
        let name = intent.name.clone();
        let previous = self.by_name.insert(name.clone(), intent);
        self.replaced.entry(name).or_insert(previous);
        Ok(())
    }

    pub fn withdraw_intent(&mut self, name: &str) -> Result<(), RequestError> {
        let intent = self.by_name.remove(name).ok_or_else(|| RequestError::UnknownIntent(name.into()))?;
        self.withdrawn_regions.retain(|region| *region != intent.region);
        if self.withdrawn_regions.len() == MAX_WITHDRAWN_COUNT {
            self.withdrawn_regions.pop_front();
        }
        self.withdrawn_regions.push_back(intent.region.clone());
        self.replaced.entry(name.into()).or_insert(Some(intent));
        Ok(())
    }

    /// Makes the withdrawn regions that contain the robot's `cell` the last to be forgotten.
    pub fn prefer_occupied_regions(&mut self, cell: Cell) {
        self.withdrawn_regions.make_contiguous().sort_by_key(|region| region.contains(cell));
    }

    pub fn encode_withdrawn_regions(&self) -> Vec<u8> {
        let to_stored = |region: &Arc<Region>| StoredLeg { tiles: encode_region(region), expected_at: 0 };
        StoredRegions { regions: self.withdrawn_regions.iter().map(to_stored).collect() }.encode_to_vec()
    }

    pub fn restore_withdrawn_regions(&mut self, value: Bytes) {
        let stored = StoredRegions::decode(value).unwrap_or_default();
        self.withdrawn_regions = stored.regions.iter().map(|region| decode_region(&region.tiles)).collect();
    }

    pub fn iter_withdrawn_regions(&self) -> impl Iterator<Item = &Arc<Region>> {
        self.withdrawn_regions.iter()
    }

    pub fn start_commit(&mut self) {
        self.committing = std::mem::take(&mut self.replaced);
    }

    /// Undoes the requests of a failed transaction, since their clients are told that they failed. Returns whether that
    /// has changed any intent.
    pub fn finish_commit(&mut self, is_durable: bool) -> bool {
        let committed = std::mem::take(&mut self.committing);
        if is_durable || committed.is_empty() {
            return false;
        }
        for (name, previous) in committed {
            if let Some(later_previous) = self.replaced.get_mut(&name) {
                *later_previous = previous;
            } else if let Some(intent) = previous {
                self.by_name.insert(name, intent);
            } else {
                self.by_name.remove(&name);
            }
        }
        true
    }

    /// Removes expired intents only when their slots are needed, so that a wrong clock loses none. Returns their names.
    pub fn remove_expired(&mut self, now: Timestamp) -> Vec<String> {
        if self.by_name.len() < MAX_INTENT_COUNT / 2 {
            return Vec::new();
        }
        self.by_name.extract_if(.., |_, intent| has_expired(intent, now)).map(|(name, _)| name).collect()
    }

    pub fn encode_entry(&self, name: &str) -> Option<Vec<u8>> {
        let intent = self.by_name.get(name)?;
        let encode_leg = |leg: &Leg| StoredLeg { tiles: encode_region(&leg.region), expected_at: leg.expected_at };
        let stored = StoredIntent {
            tiles: encode_region(&intent.region),
            probability: intent.probability,
            declared_at: Some(intent.declared_at),
            expected_at: intent.expected_at,
            legs: intent.legs.iter().map(encode_leg).collect(),
            expires_at: intent.expires_at,
            document: intent.document.clone(),
            kinds: (intent.kinds != KindSet::ALL).then_some(intent.kinds.0),
            named: (!intent.named.is_empty()).then(|| intent.named.to_encoded()),
        };
        Some(stored.encode_to_vec())
    }

    pub fn restore_entry(&mut self, name: String, value: Bytes) {
        let Ok(stored) = StoredIntent::decode(value) else { return };
        let decode_leg = |leg: &StoredLeg| Leg { region: decode_region(&leg.tiles), expected_at: leg.expected_at };
        let intent = Intent {
            name: name.clone(),
            region: decode_region(&stored.tiles),
            kinds: stored.kinds.map_or(KindSet::ALL, KindSet),
            named: stored.named.unwrap_or_default().to_set().unwrap_or_default(),
            probability: stored.probability,
            declared_at: stored.declared_at.unwrap_or(stored.expected_at),
            expected_at: stored.expected_at,
            legs: stored.legs.iter().map(decode_leg).collect(),
            expires_at: stored.expires_at,
            document: stored.document,
        };
        self.by_name.insert(name, intent);
    }
}
