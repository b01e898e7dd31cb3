//! The intents that a robot's own software has declared. They survive restarts.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::grid::Region;
use cairn_model::record_body::{EncodedTile, StoredIntent, encode_region};
use prost::Message as _;

use crate::driver::{Intent, MAX_INTENT_COUNT, RequestError};

#[derive(Default)]
pub struct Intents {
    by_name: BTreeMap<String, Intent>,
    /// By name: the previous state of each intent that a request has changed since the last transaction started.
    replaced: BTreeMap<String, Option<Intent>>,
    /// The same for the transaction in progress.
    committing: BTreeMap<String, Option<Intent>>,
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
        let previous = self.by_name.remove(name).ok_or_else(|| RequestError::UnknownIntent(name.into()))?;
        self.replaced.entry(name.into()).or_insert(Some(previous));
        Ok(())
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
        let Intent { region, expected_at, expires_at, document, .. } = self.by_name.get(name)?.clone();
        Some(StoredIntent { tiles: encode_region(&region), expected_at, expires_at, document }.encode_to_vec())
    }

    pub fn restore_entry(&mut self, name: String, value: Bytes) {
        if let Ok(StoredIntent { tiles, expected_at, expires_at, document }) = StoredIntent::decode(value) {
            let region = Arc::new(Region { tiles: tiles.iter().map(EncodedTile::to_mask).collect() });
            self.by_name.insert(name.clone(), Intent { name, region, expected_at, expires_at, document });
        }
    }
}
