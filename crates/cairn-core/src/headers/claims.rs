//! What a node can truthfully say about the completeness of its headers.
//!
//! A station's claim is about its own table. A satellite that has received everything that a station's claim covers
//! repeats the claim, and a robot turns it into [`CompletenessMark`]s. Whenever a node deletes or omits a header, the
//! claim's `since` rises to that header's date, so no claim depends on a clock for what it covers.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::completeness::{CompletenessMark, KindSince, UNLIMITED_SINCE};
use cairn_model::fleet::NodeId;
use cairn_model::grid::Tile;
use cairn_model::header_message::HeaderClaim;
use cairn_model::value::KindId;

use super::index::Segment;
use super::scope::{Priority, Scope, encode_zones};

/// A robot keeps this many marks, so that an area that has left its scope keeps its last statement for some hours.
const MAX_MARK_COUNT: usize = 8;
/// A station's claim ends this long before the present, because the report of a completed write takes time.
const REPORT_MARGIN_MS: i64 = 2000;

/// Excludes from `kinds` the headers of `kind` that are dated up to `captured_at`. An unknown kind may be any of them.
pub fn raise_since(kinds: &mut [KindSince], kind: Option<KindId>, captured_at: Timestamp) {
    for entry in kinds.iter_mut().filter(|entry| kind.is_none_or(|kind| entry.kind == u32::from(kind.0))) {
        entry.since = entry.since.max(captured_at);
    }
}

/// Returns `claim` with a `through` that is true if either the sender's clock or this node's is right.
///
/// Returns `None` if the two differ by so much that `through` could precede [`HeaderClaim::valid_from`].
pub fn reconcile_clocks(mut claim: HeaderClaim, now: Timestamp) -> Option<HeaderClaim> {
    let offset_ms = claim.sent_at.checked_sub(now)?;
    let through = claim.through.checked_sub(offset_ms.max(0))?.min(now);
    let earliest_through = through.checked_add(offset_ms.min(0))?;
    if earliest_through < claim.history_valid_from {
        claim.history_tiles.clear();
    }
    (earliest_through >= claim.valid_from).then_some(HeaderClaim { through, ..claim })
}

/// The source of a station's claims.
pub struct StationClaims {
    station: NodeId,
    /// `None` while the station is catching up.
    valid_from: Option<Timestamp>,
    /// The table lacks no header of a held payload that is dated after this.
    omitted_until: Timestamp,
    /// The table has the header of every held payload that touches these tiles.
    history_tiles: BTreeSet<Tile>,
    /// No header has been deleted since this time, if there are `history_tiles`.
    history_valid_from: Timestamp,
}

impl StationClaims {
    pub fn new(station: NodeId, omitted_until: Option<Timestamp>) -> Self {
        let omitted_until = omitted_until.unwrap_or(UNLIMITED_SINCE);
        Self { station, valid_from: None, omitted_until, history_tiles: BTreeSet::new(), history_valid_from: 0 }
    }

    /// Returns `None` if the table has the header of every held payload.
    pub fn omitted_until(&self) -> Option<Timestamp> {
        Some(self.omitted_until).filter(|time| *time > UNLIMITED_SINCE)
    }

    pub fn set_catching_up(&mut self, is_catching_up: bool, now: Timestamp) {
        self.valid_from = if is_catching_up { None } else { Some(self.valid_from.unwrap_or(now).min(now)) };
    }

    pub fn record_omission(&mut self, captured_at: Timestamp) {
        self.omitted_until = self.omitted_until.max(captured_at).max(UNLIMITED_SINCE + 1);
        self.history_tiles.clear();
    }

    pub fn has_history(&self, tile: Tile) -> bool {
        self.history_tiles.contains(&tile)
    }

    pub fn clear_history(&mut self) {
        self.history_tiles.clear();
    }

    pub fn add_history(&mut self, tiles: Vec<Tile>, now: Timestamp) {
        if self.history_tiles.is_empty() {
            self.history_valid_from = now;
        }
        self.history_tiles.extend(tiles);
    }

    /// `copied_at` is the last time at which the table reflected every held payload. The claim covers the history of
    /// those `requested_tiles` that have been copied.
    pub fn build_claim(
        &self,
        distinct_kinds: u64,
        requested_tiles: &[Tile],
        copied_at: Timestamp,
    ) -> Option<HeaderClaim> {
        let through = copied_at - REPORT_MARGIN_MS;
        let kinds = (0..u64::BITS).filter(|kind| distinct_kinds >> kind & 1 == 1);
        // The margin leaves room for the claim's time in transit.
        let has_valid_history = self.history_valid_from <= through - REPORT_MARGIN_MS;
        let history_tiles = requested_tiles.iter().filter(|tile| has_valid_history && self.has_history(**tile));
        Some(HeaderClaim {
            station: self.station.0.into(),
            through,
            valid_from: self.valid_from.filter(|valid_from| *valid_from <= through - REPORT_MARGIN_MS)?,
            kinds: kinds.map(|kind| KindSince { kind, since: self.omitted_until }).collect(),
            history_tiles: history_tiles.map(|tile| tile.0).collect(),
            history_valid_from: self.history_valid_from,
            ..HeaderClaim::default()
        })
    }
}

/// A robot's marks, oldest first.
pub struct RobotMarks(Vec<CompletenessMark>);

impl RobotMarks {
    pub fn new(marks: Vec<CompletenessMark>) -> Self {
        Self(marks)
    }

    pub fn marks(&self) -> &[CompletenessMark] {
        &self.0
    }

    pub fn has_history(&self, tile: Tile) -> bool {
        let is_unlimited = |mark: &CompletenessMark| mark.history_tiles.binary_search(&tile.0).is_ok();
        self.0.iter().any(is_unlimited)
    }

    /// Adds what `claim` says about the request that had `scope`.
    pub fn add_claim(&mut self, claim: HeaderClaim, scope: &Scope) {
        let HeaderClaim { station, through, kinds, declared_kinds, mut history_tiles, .. } = claim;
        history_tiles.sort_unstable();
        if declared_kinds != kinds || !history_tiles.is_empty() {
            let zones = encode_zones(scope.declared_zones());
            self.add_mark(CompletenessMark { station, through, kinds: declared_kinds, zones, history_tiles });
        }
        let zones = encode_zones(scope.zones().unwrap_or_default());
        self.add_mark(CompletenessMark { station, through, kinds, zones, history_tiles: Vec::new() });
    }

    fn add_mark(&mut self, added: CompletenessMark) {
        let is_replaced = |mark: &CompletenessMark| {
            mark.through <= added.through
                && mark.zones == added.zones
                && mark.history_tiles.iter().all(|tile| added.history_tiles.binary_search(tile).is_ok())
        };
        self.0.retain(|mark| !is_replaced(mark));
        self.0.push(added);
        if self.0.len() > MAX_MARK_COUNT {
            self.0.remove(0);
        }
    }

    /// Keeps the marks true without the headers of `deleted`.
    pub fn record_deletion(&mut self, deleted: &Segment, scope: &Scope) {
        let is_requested = scope.get_priority(deleted.zone) != Priority::Unrequested;
        for mark in &mut self.0 {
            let Ok(index) = mark.zones.binary_search(&deleted.zone.0) else { continue };
            if is_requested {
                raise_since(&mut mark.kinds, deleted.kind, deleted.captured_at);
                mark.history_tiles.clear();
            } else {
                mark.zones.remove(index);
            }
        }
    }
}

/// The role's state.
pub enum Claims {
    Station(StationClaims),
    /// The claim that the satellite repeats. It is not persisted: the next station supplies another.
    Satellite(Option<HeaderClaim>),
    Robot(RobotMarks),
}

impl Claims {
    pub fn record_deletion(&mut self, deleted: &Segment, scope: &Scope) {
        match self {
            Self::Station(claims) => claims.record_omission(deleted.captured_at),
            Self::Satellite(Some(claim)) => {
                raise_since(&mut claim.kinds, deleted.kind, deleted.captured_at);
                claim.history_tiles.clear();
            }
            Self::Satellite(None) => {}
            Self::Robot(marks) => marks.record_deletion(deleted, scope),
        }
    }
}
