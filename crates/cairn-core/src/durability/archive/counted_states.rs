//! What a station keeps, through restarts, of each station's latest state whose headers it has.
//!
//! Two stations that hear each other can save a hazard that no third has. If one of them then loses its disk, only the other
//! can repair it. If either had stopped hearing the other, a station with the headers of that state has what they saved.
//! Only a counted state shows that, and only until this station hears both again. See journal/wiped-holder-escapes-claim.md
//! and journal/first-start-looks-like-separation.md.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;

/// The stations that `station` heard when it signed a state without a loss, and those that it may have heard since.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HeardSet {
    #[prost(uint32, tag = "1")]
    pub station: u32,
    /// Of the state's record.
    #[prost(uint64, tag = "2")]
    pub version: u64,
    #[prost(uint32, repeated, tag = "3")]
    pub heard_stations: Vec<u32>,
}

impl HeardSet {
    /// Returns whether the set has changed.
    fn insert_stations(&mut self, stations: impl Iterator<Item = u32>) -> bool {
        let previous_count = self.heard_stations.len();
        for station in stations {
            if station != self.station && !self.heard_stations.contains(&station) {
                self.heard_stations.push(station);
            }
        }
        self.heard_stations.len() > previous_count
    }
}

/// Which payloads of its author a state accounts for. The times are by the author's clock.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct StateScope {
    #[prost(int64, tag = "1")]
    pub signed_at: Timestamp,
    /// The state covers every payload that the author held at this time.
    #[prost(int64, tag = "2")]
    pub covered_at: Timestamp,
    #[prost(uint64, tag = "3")]
    pub retired_item_count: u64,
    #[prost(fixed64, tag = "4")]
    pub rules_digest: u64,
}

#[derive(Clone, PartialEq, prost::Message)]
struct Entry {
    #[prost(message, required, tag = "1")]
    heard_set: HeardSet,
    /// Of the latest state that this station has counted itself, rather than through another's.
    #[prost(message, optional, tag = "2")]
    scope: Option<StateScope>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct CountedStates {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<Entry>,
}

impl CountedStates {
    fn find_entry(&self, station: NodeId) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.heard_set.station == u32::from(station.0))
    }

    /// `scope` is `None` for a set that another station has relayed. Returns whether the heard stations have changed.
    pub fn insert_state(&mut self, heard_set: &HeardSet, scope: Option<StateScope>) -> bool {
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.heard_set.station == heard_set.station) else {
            self.entries.push(Entry { heard_set: heard_set.clone(), scope });
            return true;
        };
        // A station's own states arrive in order, also if a restart under a corrected clock has lowered their versions.
        if scope.is_none() && heard_set.version <= entry.heard_set.version {
            return heard_set.version == entry.heard_set.version
                && entry.heard_set.insert_stations(heard_set.heard_stations.iter().copied());
        }
        entry.scope = scope.or(entry.scope);
        std::mem::replace(&mut entry.heard_set, heard_set.clone()).heard_stations != heard_set.heard_stations
    }

    /// Notes that `stations` run at the same time, and so may be about to hear each other. Returns whether a set has changed.
    pub fn join_stations(&mut self, stations: &[NodeId]) -> bool {
        let iter_indexes = || stations.iter().map(|station| u32::from(station.0));
        let mut has_changed = false;
        for Entry { heard_set, .. } in &mut self.entries {
            if iter_indexes().any(|index| index == heard_set.station) {
                has_changed |= heard_set.insert_stations(iter_indexes());
            }
        }
        has_changed
    }

    pub fn find_heard_set(&self, station: NodeId) -> Option<&HeardSet> {
        self.find_entry(station).map(|entry| &entry.heard_set)
    }

    /// Returns whether one of the two stations is known not to have heard the other.
    pub fn are_separated(&self, left: NodeId, right: NodeId) -> bool {
        [(left, right), (right, left)].into_iter().any(|(station, other)| {
            self.find_entry(station).is_some_and(|entry| !entry.heard_set.heard_stations.contains(&other.0.into()))
        })
    }

    /// Returns whether this station has the headers of the retired payloads that a state of `station` with `scope` leaves
    /// out. A stream retires after a cycle without a new payload, so states that are less than a cycle apart list them all.
    pub fn covers_retired(&self, station: NodeId, scope: StateScope, cycle_ms: i64) -> bool {
        self.find_entry(station).and_then(|entry| entry.scope).is_some_and(|counted| {
            counted.rules_digest == scope.rules_digest
                && (scope.signed_at.abs_diff(counted.covered_at) < cycle_ms as u64
                    || scope.retired_item_count == counted.retired_item_count)
        })
    }
}
