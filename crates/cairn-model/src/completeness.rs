//! How complete a robot's headers of an area are.
//!
//! After each complete exchange of headers, a robot stores a [`CompletenessMark`] with them. A query reads the marks
//! in the same snapshot as the headers, and [`AreaMarks`] turns them into `complete_since` and
//! `complete_through`.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::Range;

use crate::Timestamp;
use crate::alias::{AliasSet, EncodedAliasSet};
use crate::fleet::{Fleet, NodeId};
use crate::gap::{Bounds, Gap, GapMatcher};
use crate::grid::{Region, Resolution, Tile};
use crate::header_block::{BlockKey, HeaderBlock};
use crate::ranking::Query;
use crate::value::{KindId, KindSet, MAX_KIND_COUNT};
use crate::zone::{Zone, list_zones_of_tiles};

/// The value of `since` when age excludes no header: 0001-01-01T00:00:00Z, before which no capture time is valid.
pub const UNLIMITED_SINCE: Timestamp = -62_135_596_800_000;
/// Claims, marks and skipped aliases count only with this version. Those of release 0.3.0 and earlier have version 0, and
/// may cover headers that were never stored or sent.
pub const COMPLETENESS_VERSION: u32 = 1;
/// The version of stored marks and claims that can have gaps. Release 0.4.0 would ignore those, so it drops this version.
pub const STORED_MARKS_VERSION: u32 = 2;
/// A statement that reaches back as far as a query is preferred to one that does not, if it is at most this many cycles
/// older. Not every satellite carries the history of a robot's areas.
const MAX_HISTORY_LAG_CYCLES: i64 = 1;
/// A [`HeaderExtent`] with more zones has only [`Zone::GLOBAL`].
const MAX_EXTENT_ZONE_COUNT: usize = 1024;

/// Apart from `gaps`, the robot holds every header in `zones`, of the kinds in `kinds`, that `station` held at `through`.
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
    /// A [`KindSet`] of those `kinds` of which the robot may hold summaries in place of headers.
    #[prost(uint64, tag = "6")]
    pub summary_kinds: u64,
    /// See [`crate::header_message::HeaderClaim::valid_from`]. Release 0.2.0 left it out.
    #[prost(int64, optional, tag = "7")]
    pub valid_from: Option<Timestamp>,
    #[prost(message, optional, tag = "8")]
    pub basis: Option<ClaimBasis>,
    /// They apply in `history_tiles` too.
    #[prost(message, repeated, tag = "9")]
    pub gaps: Vec<Gap>,
}

/// Whose states a station had when it made a claim.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct ClaimBasis {
    /// The stations whose states the claim may lack.
    #[prost(uint32, repeated, tag = "1")]
    pub unheard_stations: Vec<u32>,
    /// The states of the others are at most this much older than the claim's `through`. Only release 0.5.0 sets it.
    #[prost(uint64, tag = "2")]
    pub delay_ms: u64,
    /// The station lacked old headers that others have, so its claim says nothing against one with the whole history.
    #[prost(bool, tag = "3")]
    pub lacks_history: bool,
}

/// What the other stations' states permit a station to claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimBounds {
    /// [`UNLIMITED_SINCE`] unless the station lacks old headers, of any ground.
    pub since: Timestamp,
    /// [`Timestamp::MAX`] if it depends on no other station.
    pub through: Timestamp,
    pub basis: ClaimBasis,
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
    /// See [`STORED_MARKS_VERSION`].
    #[prost(uint32, tag = "2")]
    pub version: u32,
    /// The retracted periods whose headers the marks leave out. See [`hash_retracted_periods`].
    #[prost(fixed64, repeated, tag = "3")]
    pub retraction_hashes: Vec<u64>,
    /// What the indexes of kinds mean in the marks and in the table. See [`hash_kind_names`].
    #[prost(fixed32, repeated, tag = "20")]
    pub kind_hashes: Vec<u32>,
    /// The stored claims count only under this manifest or a later one. Its pages become durable in another transaction.
    #[prost(uint64, tag = "30")]
    pub manifest_number: u64,
}

impl CompletenessMarks {
    pub fn has_valid_version(&self) -> bool {
        (COMPLETENESS_VERSION..=STORED_MARKS_VERSION).contains(&self.version)
    }
}

/// The source, capture times, ground and kinds of some headers.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HeaderExtent {
    #[prost(uint32, tag = "1")]
    pub source: u32,
    #[prost(int64, tag = "2")]
    pub earliest_at: Timestamp,
    #[prost(int64, tag = "3")]
    pub latest_at: Timestamp,
    #[prost(fixed64, repeated, tag = "4")]
    pub zones: Vec<u64>,
    /// See [`Gap::bounds`]. A list that release 0.4.0 has stored lacks it.
    #[prost(message, optional, tag = "9")]
    pub bounds: Option<Bounds>,
    /// Sorted entries of [`hash_kind_names`], which hold under any manifest. Empty for every kind.
    #[prost(fixed32, repeated, tag = "10")]
    pub kind_hashes: Vec<u32>,
}

impl HeaderExtent {
    /// Returns the extent of the members `bits` of `block`. `kind_hashes` says what its indexes of kinds mean, and
    /// without an entry for one of them the extent has every kind.
    pub fn from_block(
        key: BlockKey,
        block: &HeaderBlock,
        bits: u64,
        kind_hashes: &[u32],
        resolution: Resolution,
    ) -> Self {
        let gap = block.compute_gap(bits, resolution);
        let zones = block.zone_bits.iter().filter(|(_, zone_bits)| zone_bits & bits != 0).map(|(zone, _)| zone.0);
        let kind_indexes = (0..MAX_KIND_COUNT).filter(|index| KindSet(gap.kinds).contains_index(*index));
        let kind_hashes: Option<BTreeSet<_>> = kind_indexes.map(|index| kind_hashes.get(index).copied()).collect();
        Self {
            source: key.stream.source().0.into(),
            earliest_at: block.earliest_at,
            latest_at: block.latest_at,
            zones: BTreeSet::from_iter(zones).into_iter().collect(),
            bounds: Some(gap.bounds),
            kind_hashes: kind_hashes.into_iter().flatten().collect(),
        }
    }

    /// Returns an extent that contains both, with the source of this one.
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        let zones = BTreeSet::from_iter(self.zones.iter().chain(&other.zones).copied());
        let has_every_kind = self.kind_hashes.is_empty() || other.kind_hashes.is_empty();
        let kind_hashes = self.kind_hashes.iter().chain(&other.kind_hashes).copied().filter(|_| !has_every_kind);
        Self {
            source: self.source,
            earliest_at: self.earliest_at.min(other.earliest_at),
            latest_at: self.latest_at.max(other.latest_at),
            zones: if zones.len() > MAX_EXTENT_ZONE_COUNT { vec![Zone::GLOBAL.0] } else { zones.into_iter().collect() },
            bounds: self.bounds.zip(other.bounds).map(|(own, other)| own.union(other)),
            kind_hashes: BTreeSet::from_iter(kind_hashes).into_iter().collect(),
        }
    }

    pub fn get_source(&self) -> NodeId {
        NodeId(self.source as u16)
    }

    /// Returns what answers lack without these headers, under a manifest with `kind_hashes`.
    pub fn to_gap(&self, kind_hashes: &[u32]) -> Gap {
        let own_kinds = (0..).map(KindId).zip(kind_hashes).filter(|(_, hash)| self.kind_hashes.contains(hash));
        let kinds = if self.kind_hashes.is_empty() { KindSet::ALL } else { own_kinds.map(|(kind, _)| kind).collect() };
        let zone_bounds = self.zones.iter().map(|zone| Zone(*zone).compute_bounds());
        Gap::new(self.bounds.unwrap_or_else(|| zone_bounds.fold(Bounds::EMPTY, Bounds::union)), kinds, self.latest_at)
    }
}

/// Headers that a station or satellite knows of, and whose payloads it lacks. Tag 3 is reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct PendingHeaders {
    #[prost(message, required, tag = "1")]
    pub extent: HeaderExtent,
    /// Empty if they would exceed the size limit of a station's list. `extent` may then cover several sources.
    #[prost(message, required, tag = "2")]
    pub aliases: EncodedAliasSet,
}

impl PendingHeaders {
    /// See [`HeaderExtent::from_block`].
    pub fn from_block(
        key: BlockKey,
        block: &HeaderBlock,
        bits: u64,
        kind_hashes: &[u32],
        resolution: Resolution,
    ) -> Self {
        let extent = HeaderExtent::from_block(key, block, bits, kind_hashes, resolution);
        Self { extent, aliases: AliasSet::from_iter(key.to_word(bits).iter()).to_encoded() }
    }
}

/// Returns the `since` that excludes those of `gaps` that can have a header of `kind` which touches `region`, if there are any.
pub fn find_latest_gap(gaps: &[HeaderExtent], region: &Region, kind: KindId, fleet: &Fleet) -> Option<Timestamp> {
    let kind_hashes = LazyCell::new(|| hash_kind_names(fleet));
    let gaps = gaps.iter().map(|extent| extent.to_gap(&kind_hashes));
    GapMatcher::new(region, fleet.model.resolution).find_since(gaps, kind.0.into())
}

/// Returns a hash of the name of each kind of `fleet`, by index.
pub fn hash_kind_names(fleet: &Fleet) -> Vec<u32> {
    let hashes = fleet.model.kinds.iter().map(|kind| blake3::hash(kind.name.as_bytes()));
    hashes.map(|hash| u32::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))).collect()
}

/// Returns the first index that names different kinds in two results of [`hash_kind_names`], and all later ones. There are
/// none unless two copies of the operator's directory have each added a kind.
pub fn find_renumbered_kinds(left_hashes: &[u32], right_hashes: &[u32]) -> KindSet {
    let first_index = left_hashes.iter().zip(right_hashes).position(|(left, right)| left != right);
    KindSet(first_index.map_or(0, |index| u64::MAX << index))
}

/// Returns one hash for each retracted period of `fleet`, sorted and without repeats.
pub fn hash_retracted_periods(fleet: &Fleet) -> Vec<u64> {
    let hash_period = |(source, period): &(NodeId, Range<Timestamp>)| {
        let fields = [source.0.into(), period.start, period.end].map(i64::to_be_bytes);
        u64::from_be_bytes(*blake3::hash(fields.as_flattened()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    };
    let mut hashes: Vec<_> = fleet.retractions.periods.iter().map(hash_period).collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

/// Returns one hash of the retractions that change answers, but not a table: ids, contested periods and unconfirmed sources.
pub fn hash_filtering_retractions(fleet: &Fleet) -> u64 {
    let mut hasher = blake3::Hasher::new();
    fleet.retractions.id_prefixes.iter().for_each(|prefix| _ = hasher.update(&prefix.to_be_bytes()));
    let contested = fleet.retractions.contested_periods.iter();
    for (name, start, end) in BTreeSet::from_iter(contested.map(|(_, name, period)| (name, period.start, period.end))) {
        hasher.update([start, end].map(i64::to_be_bytes).as_flattened()).update(name.as_bytes());
    }
    for source in BTreeSet::from_iter(&fleet.retractions.unconfirmed_sources) {
        // Release 0.5.0 lets an unconfirmed correction withdraw its own robot's hazards, so no claim may cross a link to it.
        hasher.update(b"unconfirmed");
        hasher.update(&source.node.0.to_be_bytes()).update(source.contested_name.as_deref().unwrap_or("").as_bytes());
        source.confirmed_id_prefixes.iter().for_each(|prefix| _ = hasher.update(&prefix.to_be_bytes()));
    }
    u64::from_be_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Both arguments are results of [`hash_retracted_periods`].
pub fn has_undone_retraction(previous_hashes: &[u64], current_hashes: &[u64]) -> bool {
    previous_hashes.iter().any(|hash| current_hashes.binary_search(hash).is_err())
}

/// The node holds every header of the area and kind, captured after `since`, that `station` held at `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Completeness<'a> {
    pub station: NodeId,
    pub since: Timestamp,
    pub through: Timestamp,
    pub basis: Option<&'a ClaimBasis>,
}

impl Completeness<'_> {
    /// Returns whether a query with `query_since` matches captures that are too old for this statement.
    pub fn lacks_history(&self, query_since: Option<Timestamp>) -> bool {
        self.since > UNLIMITED_SINCE && query_since.is_none_or(|query_since| query_since <= self.since)
    }
}

/// The marks that cover all of one area.
pub struct AreaMarks<'a> {
    fleet: &'a Fleet,
    /// Each with whether it covers the area's whole history.
    marks: Vec<(&'a CompletenessMark, bool)>,
    gap_matcher: GapMatcher<'a>,
}

impl<'a> AreaMarks<'a> {
    /// Each observation of the area touches a cell of `region`.
    pub fn new(marks: &'a CompletenessMarks, region: &'a Region, fleet: &'a Fleet) -> Self {
        let tiles: Vec<Tile> = region.tiles.keys().copied().collect();
        let zones = list_zones_of_tiles(&tiles, fleet.model.resolution);
        // The write that removes invalid marks may be outstanding, or may have failed.
        let is_valid = marks.has_valid_version()
            && fleet.claim_blocker.is_none()
            && marks.manifest_number <= fleet.manifest_number
            && !has_undone_retraction(&marks.retraction_hashes, &hash_retracted_periods(fleet))
            && find_renumbered_kinds(&marks.kind_hashes, &hash_kind_names(fleet)).0 == 0;
        let covers_area = |mark: &&CompletenessMark| {
            is_valid && !tiles.is_empty() && zones.iter().all(|zone| mark.zones.binary_search(&zone.0).is_ok())
        };
        let has_history =
            |mark: &CompletenessMark| tiles.iter().all(|tile| mark.history_tiles.binary_search(&tile.0).is_ok());
        let marks = marks.marks.iter().filter(covers_area).map(|mark| (mark, has_history(mark))).collect();
        Self { fleet, marks, gap_matcher: GapMatcher::new(region, fleet.model.resolution) }
    }

    /// Returns whether there is a statement for each kind of `query`.
    pub fn covers_query(&self, query: &Query) -> bool {
        let kinds = (0..self.fleet.model.kinds.len() as u8).map(KindId);
        kinds
            .filter(|kind| query.includes_kind(Some(*kind)))
            .all(|kind| self.find_completeness(kind, query.since).is_some())
    }

    /// Returns the best statement for a query with `query_since`. For a kind that is not distinct, it is about summaries.
    pub fn find_completeness(&self, kind: KindId, query_since: Option<Timestamp>) -> Option<Completeness<'a>> {
        let evaluate_mark = |(mark, has_history): &(&'a CompletenessMark, bool)| {
            let since = mark.kinds.iter().find(|entry| entry.kind == u32::from(kind.0))?.since;
            let since = if *has_history { UNLIMITED_SINCE } else { since };
            let gap_since = self.gap_matcher.find_since(mark.gaps.iter().copied(), kind.0.into());
            let since = gap_since.map_or(since, |gap_since| gap_since.max(since));
            let lacks_headers =
                self.fleet.model.is_distinct(Some(kind)) && KindSet(mark.summary_kinds).contains(Some(kind));
            (!lacks_headers).then_some(Completeness {
                station: NodeId(mark.station as u16),
                since,
                through: mark.through,
                basis: mark.basis.as_ref(),
            })
        };
        self.marks.iter().filter_map(evaluate_mark).max_by_key(|found| {
            let bonus_ms =
                if found.lacks_history(query_since) { 0 } else { MAX_HISTORY_LAG_CYCLES * self.fleet.cycle_ms };
            (found.through.saturating_add(bonus_ms), std::cmp::Reverse(found.since))
        })
    }
}
