//! The cursors of answers and watches: a listing's cursor, and everything outside the index that an answer depends on.
//!
//! Those are the time, the payloads that were being evicted, and the *rules*: the manifest's kinds, retractions and areas.
//! A cursor names the last two by version numbers, of which the node remembers the recent ones. It also has the request's
//! [`RequestHash`], its `since`, and hashes of the [`IncludedMembers`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Weak};

use cairn_client::{QueryRequest, Route, Select, WatchRequest};
use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::{Area, Fleet};
use cairn_store::Store;
use geo::CoordsIter;
use parking_lot::Mutex;

use super::cursor::{format_cursor, resolve_cursor_of_disk};
use super::matches::Matches;
use super::missing::IncludedMembers;
use super::problem::ApiResult;

/// A watch with a cursor from before this many changes of the rules gets the whole answer again.
const MAX_RULES_COUNT: usize = 8;
/// The same for the payloads that were being evicted.
const MAX_EXCLUSION_COUNT: usize = 256;
/// Encodes a request without `since`.
const NO_SINCE: Timestamp = Timestamp::MIN;

/// The state of the node when it made an answer.
#[derive(Clone)]
pub struct AnswerCursor {
    pub last_arrival: u64,
    pub rules: Arc<Rules>,
    /// As in [`Matches`].
    pub excluded_payloads: Arc<AliasSet>,
    pub ranked_at: Timestamp,
    /// That of the request.
    pub since: Option<Timestamp>,
    /// The request had other `route.times` than the present one, so the `passed_at` of every entry is outdated.
    pub has_other_times: bool,
    /// See [`IncludedMembers::compute_hashes`].
    pub included_hashes: [i64; 2],
}

#[derive(Clone, Copy)]
pub struct RequestHash {
    /// Of the ground, the kinds and the selection.
    entries: i64,
    route_times: i64,
}

pub struct Rules {
    /// Counts from the start of the process.
    version: i64,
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

pub fn hash_value(value: impl Hash) -> i64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value).cast_signed()
}

/// The patterns are exhaustive, so that a new member of a request cannot be overlooked. The cursor has `since` in full,
/// and what `include` has added.
pub fn hash_request(request: &WatchRequest) -> RequestHash {
    let WatchRequest { area, geometry, route, kinds, select, include: _, since: _, cursor: _, timeout_s: _ } = request;
    let (route, times) =
        route.as_ref().map(|Route { geometry, buffer_m, times }| ((geometry, buffer_m.to_bits()), times)).unzip();
    let kinds = kinds.as_ref().map(BTreeSet::from_iter);
    RequestHash {
        entries: hash_value((area, geometry, route, kinds, *select == Some(Select::All))),
        route_times: hash_value(times),
    }
}

/// Returns the [`hash_request`] of the watch that continues the answer to `request`. A watch has no limits, so none continues
/// an answer that they have truncated.
pub fn hash_query(request: &QueryRequest, is_truncated: bool) -> RequestHash {
    let QueryRequest { area, geometry, route, kinds, since, select, include, limit, max_bytes } = request.clone();
    let hash = hash_request(&WatchRequest {
        area,
        geometry,
        route,
        kinds,
        since,
        select,
        include,
        cursor: None,
        timeout_s: None,
    });
    let lacks_entries = is_truncated && (limit.is_some() || max_bytes.is_some());
    RequestHash { entries: if lacks_entries { !hash.entries } else { hash.entries }, ..hash }
}

impl AnswerCursor {
    pub fn new(matches: &Matches, included: &IncludedMembers, rules: Arc<Rules>, since: Option<Timestamp>) -> Self {
        let Matches { scan, excluded_payloads, ranked_at, .. } = matches;
        Self {
            last_arrival: scan.last_arrival,
            rules,
            excluded_payloads: excluded_payloads.clone(),
            ranked_at: *ranked_at,
            since,
            has_other_times: false,
            included_hashes: included.compute_hashes(),
        }
    }
}

/// What recent cursors refer to, oldest first.
#[derive(Default)]
pub struct CursorHistory {
    /// Each with the last manifest that had them.
    rules: Mutex<VecDeque<(Weak<Fleet>, Arc<Rules>)>>,
    /// Each with its version. Version 0 is the empty set, which is never stored.
    exclusions: Mutex<VecDeque<(i64, Arc<AliasSet>)>>,
}

impl CursorHistory {
    /// Returns the same allocation for manifests with equal rules.
    pub fn get_rules(&self, fleet: &Arc<Fleet>) -> Arc<Rules> {
        let mut history = self.rules.lock();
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
            later_stations: Default::default(),
            ..**fleet
        };
        if history.len() == MAX_RULES_COUNT {
            history.pop_front();
        }
        let rules = Arc::new(Rules { version, fleet, geometry_hashes });
        history.push_back((manifest, rules.clone()));
        rules
    }

    fn register_exclusion(&self, aliases: &Arc<AliasSet>) -> i64 {
        if aliases.is_empty() {
            return 0;
        }
        let mut history = self.exclusions.lock();
        if let Some((version, _)) = history.iter().rfind(|(_, known)| known == aliases) {
            return *version;
        }
        let version = history.back().map_or(1, |(version, _)| version + 1);
        if history.len() == MAX_EXCLUSION_COUNT {
            history.pop_front();
        }
        history.push_back((version, aliases.clone()));
        version
    }

    pub fn format_cursor(&self, store: &Store, cursor: &AnswerCursor, request_hash: RequestHash) -> ApiResult<String> {
        let listing_text = format_cursor(store, cursor.last_arrival)?;
        let exclusion_version = self.register_exclusion(&cursor.excluded_payloads);
        let (rules_version, ranked_at, since) =
            (cursor.rules.version, cursor.ranked_at, cursor.since.unwrap_or(NO_SINCE));
        let RequestHash { entries, route_times } = request_hash;
        let [missing, cells] = cursor.included_hashes;
        let numbers = [rules_version, exclusion_version, ranked_at, entries, route_times, since, missing, cells];
        Ok(format!("{listing_text}_{}", numbers.map(|number| number.to_string()).join("_")))
    }

    /// Returns `None` for a valid cursor whose state the node no longer knows, as after a restart, and for that of a
    /// request for other entries.
    pub fn resolve_cursor(
        &self,
        store: &Store,
        text: &str,
        request_hash: RequestHash,
    ) -> ApiResult<Option<AnswerCursor>> {
        let (listing_text, numbers) = text.split_once('_').unwrap_or((text, ""));
        let last_arrival = resolve_cursor_of_disk(store, listing_text)?;
        let is_from_this_start = format_cursor(store, last_arrival)? == listing_text;
        Ok(self.find_cursor(last_arrival, numbers, request_hash).filter(|_| is_from_this_start))
    }

    fn find_cursor(&self, last_arrival: u64, numbers: &str, request_hash: RequestHash) -> Option<AnswerCursor> {
        let numbers: Vec<i64> = numbers.split('_').map(str::parse).collect::<Result<_, _>>().ok()?;
        let [rules_version, exclusion_version, ranked_at, entries_hash, times_hash, since, missing_hash, cells_hash] =
            numbers.try_into().ok()?;
        if entries_hash != request_hash.entries {
            return None;
        }
        let rules = self.rules.lock().iter().find(|(_, rules)| rules.version == rules_version)?.1.clone();
        let excluded_payloads = match exclusion_version {
            0 => Arc::default(),
            _ => self.exclusions.lock().iter().find(|(version, _)| *version == exclusion_version)?.1.clone(),
        };
        Some(AnswerCursor {
            last_arrival,
            rules,
            excluded_payloads,
            ranked_at,
            since: (since != NO_SINCE).then_some(since),
            has_other_times: times_hash != request_hash.route_times,
            included_hashes: [missing_hash, cells_hash],
        })
    }
}
