//! How complete a robot's headers of an area are.
//!
//! After each complete exchange of headers, a robot stores a [`CompletenessMark`] with them. A query reads the marks
//! in the same snapshot as the headers, and [`find_completeness`] turns them into `complete_since` and
//! `complete_through`.

use crate::Timestamp;
use crate::fleet::NodeId;
use crate::grid::Tile;
use crate::value::KindId;
use crate::zone::Zone;

/// The value of `since` when age excludes no header: 0001-01-01T00:00:00Z, before which no capture time is valid.
pub const UNLIMITED_SINCE: Timestamp = -62_135_596_800_000;

/// The robot holds every header in `zones`, of the kinds in `kinds`, that `station` held at `through`.
#[derive(Clone, PartialEq, prost::Message)]
pub struct CompletenessMark {
    #[prost(uint32, tag = "1")]
    pub station: u32,
    #[prost(int64, tag = "2")]
    pub through: Timestamp,
    #[prost(message, repeated, tag = "3")]
    pub kinds: Vec<KindSince>,
    /// Sorted.
    #[prost(fixed64, repeated, tag = "4")]
    pub zones: Vec<u64>,
    /// Sorted. For headers that touch one of these tiles, [`KindSince::since`] does not apply.
    #[prost(fixed64, repeated, tag = "5")]
    pub history_tiles: Vec<u64>,
}

/// A statement about one kind covers only the headers that were captured after `since`.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct KindSince {
    #[prost(uint32, tag = "1")]
    pub kind: u32,
    #[prost(int64, tag = "2")]
    pub since: Timestamp,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct CompletenessMarks {
    #[prost(message, repeated, tag = "1")]
    pub marks: Vec<CompletenessMark>,
}

/// The node holds every header of the area and kind, captured after `since`, that `station` held at `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Completeness {
    pub station: NodeId,
    pub since: Timestamp,
    pub through: Timestamp,
}

/// Returns the most recent statement that `marks` support for `kind` in an area.
///
/// `tiles` are all the tiles that the area touches, and `zones` is [`crate::zone::list_zones_of_tiles`] of them.
pub fn find_completeness(
    marks: &[CompletenessMark],
    tiles: &[Tile],
    zones: &[Zone],
    kind: KindId,
) -> Option<Completeness> {
    let evaluate_mark = |mark: &CompletenessMark| {
        let since = mark.kinds.iter().find(|entry| entry.kind == u32::from(kind.0))?.since;
        if !zones.iter().all(|zone| mark.zones.binary_search(&zone.0).is_ok()) {
            return None;
        }
        let has_history = tiles.iter().all(|tile| mark.history_tiles.binary_search(&tile.0).is_ok());
        let since = if has_history { UNLIMITED_SINCE } else { since };
        Some(Completeness { station: NodeId(mark.station as u16), since, through: mark.through })
    };
    if tiles.is_empty() {
        return None;
    }
    marks.iter().filter_map(evaluate_mark).max_by_key(|found| (found.through, std::cmp::Reverse(found.since)))
}
