//! What a station keeps, through restarts, of each station's latest state of which it has every header.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;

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

/// Tags 2 and 3 are reserved.
#[derive(Clone, Copy, PartialEq, prost::Message)]
struct Author {
    #[prost(uint32, tag = "1")]
    station: u32,
}

#[derive(Clone, PartialEq, prost::Message)]
struct Entry {
    #[prost(message, required, tag = "1")]
    author: Author,
    /// Only release 0.5.0 leaves it out.
    #[prost(message, optional, tag = "2")]
    scope: Option<StateScope>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct CountedStates {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<Entry>,
}

impl CountedStates {
    pub fn find_scope(&self, station: NodeId) -> Option<StateScope> {
        self.entries.iter().find(|entry| entry.author.station == u32::from(station.0))?.scope
    }

    /// Returns whether this is the first state of `station`.
    pub fn insert_state(&mut self, station: NodeId, scope: StateScope) -> bool {
        let (author, is_first) = (Author { station: station.0.into() }, self.find_scope(station).is_none());
        self.entries.retain(|entry| entry.author != author);
        self.entries.push(Entry { author, scope: Some(scope) });
        is_first
    }

    /// Returns whether this station has the headers of the retired payloads that a state of `station` with `scope` leaves
    /// out. A stream retires after a cycle without a new payload, so states that are less than a cycle apart list them all.
    pub fn covers_retired(&self, station: NodeId, scope: StateScope, cycle_ms: i64) -> bool {
        self.find_scope(station).is_some_and(|counted| {
            counted.rules_digest == scope.rules_digest
                && (scope.signed_at.abs_diff(counted.covered_at) < cycle_ms as u64
                    || scope.retired_item_count == counted.retired_item_count)
        })
    }
}
