//! The cursors of answers and watches: a listing's cursor, and the version of the rules by which the answer was made.
//!
//! The *rules* are the parts of the manifest that decide what an answer lists: the kinds, retractions and areas.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Weak};

use cairn_model::fleet::{Area, Fleet};
use cairn_store::Store;
use geo::CoordsIter;
use parking_lot::Mutex;

use super::cursor::{format_cursor, resolve_cursor};
use super::problem::ApiResult;

/// A watch with a cursor from before this many changes of the rules gets the whole answer again.
const MAX_RULES_COUNT: usize = 8;

/// The state of the node when it made an answer.
#[derive(Clone)]
pub struct AnswerCursor {
    pub last_arrival: u64,
    pub rules: Arc<Rules>,
}

pub struct Rules {
    /// Counts from the start of the process.
    version: u64,
    /// Without nodes and areas.
    pub fleet: Fleet,
    /// By area name.
    geometry_hashes: BTreeMap<String, u64>,
}

impl Rules {
    pub fn has_same_area(&self, other: &Self, name: &str) -> bool {
        self.geometry_hashes.get(name) == other.geometry_hashes.get(name)
    }
}

fn hash_geometry(area: &Area) -> u64 {
    let mut hasher = DefaultHasher::new();
    area.geometry.coords_iter().for_each(|vertex| [vertex.x.to_bits(), vertex.y.to_bits()].hash(&mut hasher));
    hasher.finish()
}

impl AnswerCursor {
    pub fn format_text(&self, store: &Store) -> ApiResult<String> {
        Ok(format!("{}_{}", format_cursor(store, self.last_arrival)?, self.rules.version))
    }
}

/// The recent rules, oldest first, each with the last manifest that had them.
#[derive(Default)]
pub struct RulesHistory(Mutex<VecDeque<(Weak<Fleet>, Arc<Rules>)>>);

impl RulesHistory {
    /// Returns the same allocation for manifests with equal rules.
    pub fn get_rules(&self, fleet: &Arc<Fleet>) -> Arc<Rules> {
        let mut history = self.0.lock();
        let manifest = Arc::downgrade(fleet);
        if let Some((_, rules)) = history.iter().find(|(last_manifest, _)| last_manifest.ptr_eq(&manifest)) {
            return rules.clone();
        }
        let geometry_hashes = fleet.areas.iter().map(|area| (area.name.clone(), hash_geometry(area))).collect();
        let known = history.iter_mut().find(|(_, rules)| {
            (&rules.fleet.model, &rules.fleet.retractions, &rules.geometry_hashes)
                == (&fleet.model, &fleet.retractions, &geometry_hashes)
        });
        if let Some((last_manifest, rules)) = known {
            *last_manifest = manifest;
            return rules.clone();
        }
        let version = history.back().map_or(0, |(_, rules)| rules.version + 1);
        let fleet = Fleet {
            nodes: Vec::new(),
            areas: Default::default(),
            model: fleet.model.clone(),
            retractions: fleet.retractions.clone(),
            ..**fleet
        };
        if history.len() == MAX_RULES_COUNT {
            history.pop_front();
        }
        let rules = Arc::new(Rules { version, fleet, geometry_hashes });
        history.push_back((manifest, rules.clone()));
        rules
    }

    /// Returns `None` for a valid cursor whose state the node no longer knows, as after a restart.
    pub fn resolve_cursor(&self, store: &Store, text: &str) -> ApiResult<Option<AnswerCursor>> {
        let (listing_text, version) = text.split_once('_').unwrap_or((text, ""));
        let last_arrival = resolve_cursor(store, listing_text)?;
        let is_from_this_start = format_cursor(store, last_arrival)? == listing_text;
        let history = self.0.lock();
        let known = history.iter().find(|(_, rules)| is_from_this_start && version.parse() == Ok(rules.version));
        Ok(known.map(|(_, rules)| AnswerCursor { last_arrival, rules: rules.clone() }))
    }
}
