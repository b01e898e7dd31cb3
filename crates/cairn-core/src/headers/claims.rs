//! What a node can truthfully say about the completeness of its headers.
//!
//! **A node claims only what its records show: each observation that the station held at `through` is stored by the
//! receiver, or is excluded by `since` or a gap.** Each hop keeps the record for its own part of that:
//!
//! | Part | Record | Kept by |
//! | --- | --- | --- |
//! | The station's table covers its archive | Each payload waits for a copy, has one, or has raised an omission. A stream stays in memory until a checkpoint that says so is on the disk. | `copies.rs` |
//! | The station's table has the pending headers that it knows of | Each one that it deletes, or that another station lists as old, is listed until its payload arrives. One that the table lacks is a gap. | `pending.rs` |
//! | The station knows what it has lost | A corrupt payload without a header is listed too, and no claim leaves until then. So is a header that was lost with the index. | `table/losses.rs` |
//! | A satellite's deletions reach the stations | It reports each recent one, and adds its gap to any claim that does not answer that report. | `deleted.rs` |
//! | The station has the other stations' headers | `through` and `since` stay within its [`ClaimBounds`]. | `station/horizons.rs` |
//! | The station's table is current | `through` is no later than the start of a write that has succeeded. | [`StationClaims`] |
//! | The sender has sent its table | Just before each claim, it compares its index with what the peer has listed, sent and been sent. | `queue.rs` |
//! | The receiver has stored it | Each batch is counted once it is written whole. | `receiver.rs` |
//!
//! A satellite then repeats the claim. A robot turns it into [`CompletenessMark`]s, and repeats it to other robots.
//! Whenever a node omits a header for its age, `since` rises to its capture time. One that it deletes for lack of space,
//! or has yet to send, is a [`Gap`], which does the same for its ground alone. When the terms of a claim change, by an
//! undone retraction or a step back of the clock, the node withdraws it.
//!
//! | Event | Effect |
//! | --- | --- |
//! | No station is in reach, or its writes fail or block | `complete_through` stops advancing. |
//! | A sender omits a header for its age | `complete_since` rises to its capture time, for its kind |
//! | The sender's clock is ahead of the receiver's | `complete_through` falls by the difference. |
//! | The receiver's manifest is older, or differs in retractions, areas or distinct kinds | No claim crosses the link until the manifests agree. A node with a [`cairn_model::fleet::ClaimBlocker`] makes and states none. A kind that becomes distinct needs a new claim. |
//! | Two copies of the operator's directory have given one index to different kinds | Nodes that disagree exchange no headers until a pull and a publication. One whose indexes then change drops its claim, and fetches those kinds' headers again. |
//! | A retraction is undone, a satellite pauses for over 3 minutes, or a robot's or satellite's clock steps back by over 10 s | The node has no claim until it gets a new one. On a robot, a step to a date before 2025 does not count. |
//!
//! If the clocks of the station and of every node on a claim's path are ahead together, `complete_through` is too late
//! by that lead until the robot's clock is corrected. A robot or satellite misses the correction if it is switched off
//! for longer than the lead, less 2 minutes. So does a robot that is suspended or cannot write, and a satellite that is
//! paused for the lead, or up to 3 minutes more.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::completeness::{
    COMPLETENESS_VERSION, ClaimBasis, ClaimBounds, CompletenessMark, HeaderExtent, KindSince, UNLIMITED_SINCE,
};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::gap::{Gap, insert_gap};
use cairn_model::grid::Tile;
use cairn_model::header_block::HeaderBlock;
use cairn_model::header_message::{GridIndexList, HeaderClaim};
use cairn_model::value::{KindSet, MAX_KIND_COUNT};
use cairn_model::zone::Zone;

use super::rules::HeaderRules;
use super::scope::{Priority, Scope, decode_zones, encode_zones};
use crate::timer::has_elapsed;

/// A robot keeps this many marks, so that an area that has left its scope keeps its last statement for some hours.
const MAX_MARK_COUNT: usize = 16;
/// A satellite prefers a claim that is this much older to that of a station which lacks history.
const HISTORY_PREFERENCE_CYCLES: i64 = 2;
/// A station's claim ends this long before the present, because the report of a completed write takes time.
const REPORT_MARGIN_MS: i64 = 2000;
/// A station writes at least this often while it has a peer to send claims to.
const WRITE_PERIOD_MS: i64 = 2000;

fn iter_kind_indexes(kinds: KindSet) -> impl Iterator<Item = u32> {
    (0..MAX_KIND_COUNT as u32 - kinds.0.leading_zeros()).filter(move |index| kinds.contains_index(*index as usize))
}

/// Returns the kinds whose answers depend on the members `bits` of `block`. A correction can mark an observation of any kind.
fn collect_affected_kinds(block: &HeaderBlock, bits: u64, rules: &HeaderRules) -> KindSet {
    let has_correction = bits & block.select_possible_corrections(rules.resolution()) != 0;
    KindSet(block.collect_kinds(bits).0 | if has_correction { rules.get_all_kinds().0 } else { 0 })
}

/// By kind: the latest capture time among headers that are missing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Omissions(BTreeMap<u32, Timestamp>);

impl Omissions {
    pub fn from_encoded(encoded: &[KindSince]) -> Self {
        let valid = encoded.iter().filter(|entry| (entry.kind as usize) < MAX_KIND_COUNT);
        Self(valid.map(|entry| (entry.kind, entry.since)).collect())
    }

    /// Returns the omission of the members `bits` of `block`.
    fn from_block(block: &HeaderBlock, bits: u64, rules: &HeaderRules) -> Self {
        let mut omissions = Self::default();
        omissions.record_omission(collect_affected_kinds(block, bits, rules), block.latest_at);
        omissions
    }

    pub fn to_encoded(&self) -> Vec<KindSince> {
        self.0.iter().map(|(kind, since)| KindSince { kind: *kind, since: *since }).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn record_omission(&mut self, kinds: KindSet, captured_at: Timestamp) {
        for kind in iter_kind_indexes(kinds) {
            let latest_at = self.0.entry(kind).or_insert(UNLIMITED_SINCE + 1);
            *latest_at = captured_at.max(*latest_at);
        }
    }

    /// Returns the latest omission of any of `kinds`.
    pub fn find_latest(&self, kinds: KindSet) -> Option<Timestamp> {
        self.0.iter().filter(|(kind, _)| kinds.contains_index(**kind as usize)).map(|(_, time)| *time).max()
    }

    /// Returns the kinds that have an omission, and the earliest of those.
    pub fn find_common(&self) -> (KindSet, Timestamp) {
        let kinds = self.0.keys().fold(0, |kinds, kind| kinds | 1 << kind);
        (KindSet(kinds), self.0.values().copied().min().unwrap_or(Timestamp::MIN))
    }

    pub fn insert_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(kind, latest_at)| self.record_omission(KindSet(1 << kind), *latest_at));
    }

    /// Returns whether an omission of one of `kinds` is later than that kind's entry in `limits`.
    pub fn exceeds_limits(&self, kinds: KindSet, limits: &[Timestamp]) -> bool {
        self.0
            .iter()
            .any(|(kind, time)| kinds.contains_index(*kind as usize) && Some(time) > limits.get(*kind as usize))
    }

    /// Excludes the omitted headers from the statements `kinds`.
    pub fn raise_since(&self, kinds: &mut [KindSince]) {
        for entry in kinds {
            entry.since = self.0.get(&entry.kind).map_or(entry.since, |latest_at| entry.since.max(*latest_at));
        }
    }
}

/// Raises `kinds` to exclude `gaps` on any ground.
pub fn exclude_gaps(kinds: &mut [KindSince], gaps: &[Gap]) {
    for entry in kinds {
        let own_gaps = gaps.iter().filter(|gap| KindSet(gap.kinds).contains_index(entry.kind as usize));
        entry.since = own_gaps.map(|gap| gap.since).fold(entry.since, Timestamp::max);
    }
}

fn remove_history(claim: &mut HeaderClaim) {
    (claim.history_tiles, claim.conditional_history) = Default::default();
}

/// Returns whether the statements `kinds` exclude the headers of `gap`, apart from any history.
fn excludes_gap(kinds: &[KindSince], gap: &Gap) -> bool {
    kinds.iter().all(|entry| entry.since >= gap.since || !KindSet(gap.kinds).contains_index(entry.kind as usize))
}

/// Removes from `claim` the kinds that it covers only by `summary_kinds`, and of which the peer needs headers.
pub fn remove_summary_kinds(mut claim: HeaderClaim, summary_kinds: KindSet, peer_kinds: KindSet) -> HeaderClaim {
    let removed = KindSet(summary_kinds.0 & peer_kinds.0);
    claim.kinds.retain(|entry| !removed.contains_index(entry.kind as usize));
    claim
}

/// Returns `claim` with a `through` that is true if either the sender's clock or this node's is right.
///
/// Returns `None` if the two differ by so much that `through` could precede [`HeaderClaim::valid_from`].
pub fn reconcile_clocks(mut claim: HeaderClaim, now: Timestamp) -> Option<HeaderClaim> {
    let offset_ms = claim.sent_at.checked_sub(now)?;
    let through = claim.through.checked_sub(offset_ms.max(0))?.min(now);
    let earliest_through = through.checked_add(offset_ms.min(0))?;
    if earliest_through < claim.history_valid_from {
        remove_history(&mut claim);
    }
    (earliest_through >= claim.valid_from).then_some(HeaderClaim { through, ..claim })
}

/// Returns whether a satellite repeats `claim`, which a peer of `sender_role` has sent, in place of `own`.
pub fn should_replace_claim(
    own: &HeaderClaim,
    claim: &HeaderClaim,
    sender_role: Role,
    cycle_ms: i64,
    now: Timestamp,
) -> bool {
    // One refilling station would otherwise stop the robots of every satellite that passes it.
    let [own_bonus_ms, bonus_ms] = [own, claim].map(|claim| {
        let lacks_history = claim.basis.as_ref().is_some_and(|basis| basis.lacks_history);
        if lacks_history { 0 } else { HISTORY_PREFERENCE_CYCLES * cycle_ms }
    });
    // A station that has not heard of the others for a while has an older claim than the last one had.
    let is_own_source = sender_role == Role::Station && own.station == claim.station;
    (is_own_source && own_bonus_ms <= bonus_ms)
        || own.through.saturating_add(own_bonus_ms) < claim.through.saturating_add(bonus_ms)
        || own.through > now
}

/// The source of a station's claims.
pub struct StationClaims {
    station: NodeId,
    /// `None` while the station's manifest may be old.
    valid_from: Option<Timestamp>,
    bounds: Option<ClaimBounds>,
    /// The start of the latest write that has changed the disk. A station whose writes fail or block cannot store what
    /// its peers send, so it claims nothing later.
    written_at: Option<Timestamp>,
    /// The table has the header of every held payload that was captured later.
    omissions: Omissions,
    /// The same, apart from `table_gaps`.
    unlocated_omissions: Omissions,
    /// The archived headers that a full table has deleted or left uncopied, since [`Self::clear_history`].
    table_gaps: Vec<Gap>,
    /// Each omission voids the copies of tiles that are in progress.
    omission_count: u64,
    /// The table has the header of every held payload that touches these tiles, apart from gaps and obsolete ones.
    history_tiles: BTreeSet<Tile>,
    /// See [`super::pending`].
    pending_gaps: Vec<Gap>,
    /// No header outside `table_gaps` has been deleted since this time, if there are `history_tiles`.
    history_valid_from: Timestamp,
}

impl StationClaims {
    pub fn new(station: NodeId, omissions: Omissions) -> Self {
        let (valid_from, written_at, history_tiles, table_gaps, pending_gaps) = Default::default();
        Self {
            station,
            valid_from,
            bounds: None,
            written_at,
            unlocated_omissions: omissions.clone(),
            omissions,
            table_gaps,
            omission_count: 0,
            history_tiles,
            pending_gaps,
            history_valid_from: 0,
        }
    }

    pub fn record_write(&mut self, started_at: Timestamp) {
        self.written_at = Some(started_at);
    }

    /// Returns whether `through` waits for another write.
    pub fn needs_write(&self, now: Timestamp) -> bool {
        self.written_at.is_none_or(|written_at| has_elapsed(now, written_at, WRITE_PERIOD_MS))
    }

    pub fn omissions(&self) -> &Omissions {
        &self.omissions
    }

    pub fn omission_count(&self) -> u64 {
        self.omission_count
    }

    pub fn is_suspended(&self) -> bool {
        self.valid_from.is_none()
    }

    pub fn bounds(&self) -> Option<&ClaimBounds> {
        self.bounds.as_ref().filter(|_| !self.is_suspended())
    }

    pub fn set_bounds(&mut self, bounds: Option<ClaimBounds>) {
        self.bounds = bounds;
    }

    pub fn set_suspended(&mut self, is_suspended: bool, now: Timestamp) {
        self.valid_from = if is_suspended { None } else { Some(self.valid_from.unwrap_or(now).min(now)) };
    }

    pub fn record_omission(&mut self, kinds: KindSet, captured_at: Timestamp) {
        self.record_distant_omission(kinds, captured_at);
        self.clear_history();
    }

    /// As [`Self::record_omission`], for a header that touches no tile whose history has been copied.
    pub fn record_distant_omission(&mut self, kinds: KindSet, captured_at: Timestamp) {
        self.omissions.record_omission(kinds, captured_at);
        self.unlocated_omissions.record_omission(kinds, captured_at);
    }

    /// As [`Self::record_omission`], but the claims for other ground stay as they are.
    pub fn record_gap(&mut self, gap: Gap, rules: &HeaderRules) {
        self.omissions.record_omission(KindSet(gap.kinds & rules.get_all_kinds().0), gap.since);
        insert_gap(&mut self.table_gaps, gap);
    }

    pub fn has_table_gaps(&self) -> bool {
        !self.table_gaps.is_empty()
    }

    pub fn has_history(&self, tile: Tile) -> bool {
        self.history_tiles.contains(&tile)
    }

    pub fn clear_history(&mut self) {
        self.omission_count += 1;
        self.history_tiles.clear();
        self.table_gaps.clear();
        self.unlocated_omissions.clone_from(&self.omissions);
    }

    pub fn set_pending_gaps(&mut self, gaps: &[HeaderExtent], rules: &HeaderRules) {
        self.pending_gaps.clear();
        gaps.iter().for_each(|extent| insert_gap(&mut self.pending_gaps, extent.to_gap(rules.kind_hashes())));
    }

    pub fn add_history(&mut self, tiles: Vec<Tile>, now: Timestamp) {
        if self.history_tiles.is_empty() {
            self.history_valid_from = now;
        }
        self.history_tiles.extend(tiles);
    }

    /// `copied_at` is the last time at which the table reflected every held payload. The claim covers the history of
    /// those `requested_tiles` that have been copied.
    pub fn build_claim(&self, kinds: KindSet, requested_tiles: &[Tile], copied_at: Timestamp) -> Option<HeaderClaim> {
        let bounds = self.bounds.as_ref()?;
        let through = bounds.through.min(copied_at.min(self.written_at?) - REPORT_MARGIN_MS);
        let mut kinds: Vec<_> = iter_kind_indexes(kinds).map(|kind| KindSince { kind, since: bounds.since }).collect();
        self.unlocated_omissions.raise_since(&mut kinds);
        let mut gaps = self.table_gaps.clone();
        self.pending_gaps.iter().for_each(|gap| insert_gap(&mut gaps, *gap));
        // The margin leaves room for the claim's time in transit.
        let has_valid_history =
            bounds.since == UNLIMITED_SINCE && self.history_valid_from <= through - REPORT_MARGIN_MS;
        let history_tiles = requested_tiles.iter().filter(|tile| has_valid_history && self.has_history(**tile));
        Some(HeaderClaim {
            station: self.station.0.into(),
            through,
            valid_from: self.valid_from.filter(|valid_from| *valid_from <= through - REPORT_MARGIN_MS)?,
            kinds,
            history_tiles: GridIndexList::new(history_tiles.map(|tile| tile.0)),
            history_valid_from: self.history_valid_from,
            gaps,
            covers_deletions: true,
            basis: Some(ClaimBasis { lacks_history: bounds.since != UNLIMITED_SINCE, ..bounds.basis.clone() }),
            version: COMPLETENESS_VERSION,
            ..HeaderClaim::default()
        })
    }
}

fn lacks_gap(mark: &CompletenessMark, gap: &Gap) -> bool {
    !(mark.gaps.iter().any(|own| own.contains(gap))
        || (mark.history_tiles.is_empty() && excludes_gap(&mark.kinds, gap)))
}

fn add_mark_gap(mark: &mut CompletenessMark, gap: Gap) {
    if lacks_gap(mark, &gap) {
        insert_gap(&mut mark.gaps, gap);
    }
}

/// Returns whether `added` says all that `mark` does, if gaps do not count.
fn is_replaced(mark: &CompletenessMark, added: &CompletenessMark) -> bool {
    let reaches_back =
        |entry: &KindSince| added.kinds.iter().any(|newer| newer.kind == entry.kind && newer.since <= entry.since);
    mark.through <= added.through
        && mark.kinds.iter().all(reaches_back)
        && mark.zones.iter().all(|zone| added.zones.binary_search(zone).is_ok())
        && mark.history_tiles.iter().all(|tile| added.history_tiles.binary_search(tile).is_ok())
}

/// A robot's marks, in order of arrival.
pub struct RobotMarks(Vec<CompletenessMark>);

impl RobotMarks {
    pub fn new(marks: Vec<CompletenessMark>) -> Self {
        Self(marks)
    }

    pub fn marks(&self) -> &[CompletenessMark] {
        &self.0
    }

    pub fn has_history(&self, tile: Tile) -> bool {
        self.0.iter().any(|mark| mark.history_tiles.binary_search(&tile.0).is_ok())
    }

    /// Removes the marks from a time when this robot's clock was ahead. No correct mark would ever replace them.
    pub fn remove_postdated(&mut self, now: Timestamp) {
        self.0.retain(|mark| mark.through <= now);
    }

    /// Adds what `claim` says about the request that had `scope`, and that took summaries for `summary_kinds`.
    pub fn add_claim(&mut self, claim: HeaderClaim, scope: &Scope, summary_kinds: KindSet) {
        let claimed_zones = claim.zones.is_some().then(|| decode_zones(&claim.zones));
        let select_zones = |zones: &[Zone]| {
            let is_claimed =
                |zone: &&Zone| claimed_zones.as_ref().is_none_or(|claimed| claimed.binary_search(zone).is_ok());
            zones.iter().filter(is_claimed).map(|zone| zone.0).collect()
        };
        let mark = CompletenessMark {
            station: claim.station,
            through: claim.through,
            valid_from: Some(claim.valid_from),
            summary_kinds: summary_kinds.0,
            kinds: claim.kinds,
            zones: select_zones(scope.zones().unwrap_or_default()),
            history_tiles: Vec::new(),
            basis: claim.basis,
            gaps: claim.gaps,
        };
        if claim.declared_kinds != mark.kinds || claim.history_tiles.is_some() {
            let history_tiles = claim.history_tiles.iter().flat_map(GridIndexList::iter).collect();
            let zones = select_zones(scope.declared_zones());
            self.add_mark(CompletenessMark { kinds: claim.declared_kinds, zones, history_tiles, ..mark.clone() });
        }
        self.add_mark(mark);
    }

    fn add_mark(&mut self, added: CompletenessMark) {
        self.0.retain(|mark| !is_replaced(mark, &added) || added.gaps.iter().any(|gap| lacks_gap(mark, gap)));
        if self.0.len() >= MAX_MARK_COUNT {
            // A flood changes the gaps of each claim, which must not displace the marks of other ground.
            self.0.remove(self.0.iter().rposition(|mark| is_replaced(mark, &added)).unwrap_or(0));
        }
        self.0.push(added);
    }

    /// Returns the latest mark as a claim for another robot, with its [`CompletenessMark::summary_kinds`].
    pub fn build_claim(&self) -> Option<(HeaderClaim, KindSet)> {
        let usable = self.0.iter().filter(|mark| mark.zones.contains(&Zone::GLOBAL.0));
        let mark = usable.max_by_key(|mark| (mark.through, mark.zones.len()))?;
        let claim = HeaderClaim {
            station: mark.station,
            through: mark.through,
            valid_from: mark.valid_from?,
            kinds: mark.kinds.clone(),
            zones: Some(encode_zones(mark.zones.iter().copied().map(Zone))?),
            basis: mark.basis.clone(),
            gaps: mark.gaps.clone(),
            version: COMPLETENESS_VERSION,
            ..HeaderClaim::default()
        };
        Some((claim, KindSet(mark.summary_kinds)))
    }

    /// Keeps the marks true without the members of `deleted`.
    fn record_deletion(&mut self, deleted: &HeaderBlock, scope: &Scope, rules: &HeaderRules) {
        for (zone, bits) in &deleted.zone_bits {
            for mark in &mut self.0 {
                let Ok(index) = mark.zones.binary_search(&zone.0) else { continue };
                if scope.get_priority(*zone) == Priority::Unrequested {
                    mark.zones.remove(index);
                } else {
                    add_mark_gap(mark, deleted.compute_gap(*bits, rules.resolution()));
                }
            }
        }
    }

    pub fn add_gap(&mut self, gap: Gap) {
        self.0.iter_mut().for_each(|mark| add_mark_gap(mark, gap));
    }
}

/// The role's state.
pub enum Claims {
    Station(StationClaims),
    /// The claim that the satellite repeats, and the kinds of which it then took summaries.
    Satellite(Option<(HeaderClaim, KindSet)>),
    Robot(RobotMarks),
}

impl Claims {
    pub fn get_station(&self) -> Option<&StationClaims> {
        if let Self::Station(claims) = self { Some(claims) } else { None }
    }

    /// Returns whether there is a claim from another node, which a start restores.
    pub fn has_received(&self) -> bool {
        matches!(self, Self::Satellite(Some(_))) || matches!(self, Self::Robot(marks) if !marks.0.is_empty())
    }

    pub fn record_deletion(&mut self, deleted: &HeaderBlock, scope: &Scope, rules: &HeaderRules) {
        let compute_gap = || deleted.compute_gap(u64::MAX, rules.resolution());
        match self {
            Self::Station(claims) => claims.record_gap(compute_gap(), rules),
            Self::Satellite(Some((claim, _))) => {
                let (gap, has_history) =
                    (compute_gap(), claim.history_tiles.is_some() || !claim.conditional_history.is_empty());
                if has_history || !excludes_gap(&claim.kinds, &gap) {
                    insert_gap(&mut claim.gaps, gap);
                }
            }
            Self::Satellite(None) => {}
            Self::Robot(marks) => marks.record_deletion(deleted, scope, rules),
        }
    }

    /// Precedes [`Self::record_deletion`] on a satellite if the block is past its retention. Such blocks lie on all
    /// ground, so as gaps they would only widen the others.
    pub fn record_expiry(&mut self, expired: &HeaderBlock, rules: &HeaderRules) {
        if let Self::Satellite(Some((claim, _))) = self {
            Omissions::from_block(expired, u64::MAX, rules).raise_since(&mut claim.kinds);
            remove_history(claim);
        }
    }

    /// Withdraws the claims that were dated before the clock stepped back by `step_ms`. A station dates its own anew.
    pub fn apply_step_back(&mut self, step_ms: i64) {
        let Self::Station(claims) = self else { return self.clear() };
        claims.written_at = claims.written_at.map(|time| time - step_ms);
        claims.clear_history();
    }

    /// Withdraws every claim so far.
    pub fn clear(&mut self) {
        match self {
            Self::Station(claims) => claims.valid_from = None,
            Self::Satellite(claim) => *claim = None,
            Self::Robot(marks) => marks.0.clear(),
        }
    }
}
