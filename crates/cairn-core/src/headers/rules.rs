//! What the manifest's kinds, retractions and areas mean for headers.

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::clock::CLOCK_TOLERANCE_MS;
use cairn_model::completeness::{hash_filtering_retractions, hash_kind_names, hash_retracted_periods};
use cairn_model::fleet::{Area, ClaimBlocker, Fleet, NodeId};
use cairn_model::grid::Resolution;
use cairn_model::value::{Kind, KindId, KindSet};
use geo::CoordsIter as _;

/// Headers are retained for at least this many cycles, which is long enough to cross the fleet.
const MIN_RETENTION_CYCLES: i64 = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct HeaderRules {
    resolution: Resolution,
    kind_hashes: Vec<u32>,
    distinct_kinds: KindSet,
    /// By kind.
    max_ages_ms: Vec<i64>,
    /// By kind. `None` is unlimited.
    max_histories_ms: Vec<Option<i64>>,
    /// The longest `max_age_s` of a distinct kind.
    retention_ms: i64,
    retracted_periods: Vec<(NodeId, Range<Timestamp>)>,
    /// One for each of `retracted_periods`, sorted and without repeats.
    retraction_hashes: Vec<u64>,
    /// Covers what changes an answer but not a table: [`hash_filtering_retractions`], and the areas in any order.
    filtering_digest: u64,
    manifest_number: u64,
    claim_blocker: Option<ClaimBlocker>,
}

fn hash_area(area: &Area) -> u64 {
    let mut bytes = area.name.as_bytes().to_vec();
    bytes.extend(area.geometry.coords_iter().flat_map(|vertex| [vertex.x, vertex.y]).flat_map(f64::to_be_bytes));
    u64::from_be_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl HeaderRules {
    pub fn new(fleet: &Fleet) -> Self {
        let model = &fleet.model;
        let get_max_age_ms = |kind: &Kind| (kind.max_age_s * 1000.0) as i64;
        let distinct_kinds = model.kinds.iter().filter(|kind| kind.is_distinct);
        Self {
            resolution: model.resolution,
            kind_hashes: hash_kind_names(fleet),
            distinct_kinds: model.get_distinct_kinds(),
            max_ages_ms: model.kinds.iter().map(get_max_age_ms).collect(),
            max_histories_ms: model.kinds.iter().map(Kind::get_max_history_ms).collect(),
            retention_ms: distinct_kinds.map(get_max_age_ms).fold(MIN_RETENTION_CYCLES * fleet.cycle_ms, i64::max),
            retracted_periods: fleet.retractions.periods.clone(),
            retraction_hashes: hash_retracted_periods(fleet),
            filtering_digest: fleet
                .areas
                .iter()
                .map(hash_area)
                .fold(hash_filtering_retractions(fleet), u64::wrapping_add),
            manifest_number: fleet.manifest_number,
            claim_blocker: fleet.claim_blocker,
        }
    }

    pub fn resolution(&self) -> Resolution {
        self.resolution
    }

    /// See [`hash_kind_names`].
    pub fn kind_hashes(&self) -> &[u32] {
        &self.kind_hashes
    }

    pub fn distinct_kinds(&self) -> KindSet {
        self.distinct_kinds
    }

    pub fn get_all_kinds(&self) -> KindSet {
        (0..self.max_ages_ms.len() as u8).map(KindId).collect()
    }

    /// Returns the kinds whose observations travel ahead as summaries.
    pub fn get_summary_kinds(&self) -> KindSet {
        KindSet(self.get_all_kinds().0 & !self.distinct_kinds.0)
    }

    /// Returns the date of the oldest header that stations and satellites carry without being asked for it.
    pub fn get_retention_start(&self, now: Timestamp) -> Timestamp {
        now.saturating_sub(self.retention_ms)
    }

    /// Returns, by kind, the date of the oldest header that goes to or from a robot speculatively.
    pub fn list_speculation_starts(&self, now: Timestamp) -> Vec<Timestamp> {
        let starts = self.max_ages_ms.iter().map(|max_age_ms| now.saturating_sub(*max_age_ms));
        starts
            .zip(self.iter_obsolete_until(now))
            .map(|(start_at, obsolete_until)| start_at.max(obsolete_until))
            .collect()
    }

    /// Returns, by kind, the date of the oldest header that an answer needs.
    pub fn list_history_starts(&self, now: Timestamp) -> Vec<Timestamp> {
        self.max_histories_ms
            .iter()
            .map(|max_ms| max_ms.map_or(Timestamp::MIN, |max_ms| now.saturating_sub(max_ms)))
            .collect()
    }

    /// Returns, by kind, the date of the newest [obsolete](super::obsolete) header. It precedes the start of the history by
    /// a margin, so that a robot whose clock is behind still has enough.
    pub fn list_obsolete_until(&self, now: Timestamp) -> Vec<Timestamp> {
        self.iter_obsolete_until(now).collect()
    }

    fn iter_obsolete_until(&self, now: Timestamp) -> impl Iterator<Item = Timestamp> {
        let compute_until = move |max_ms: i64| now.saturating_sub(max_ms + CLOCK_TOLERANCE_MS.max(max_ms / 16));
        self.max_histories_ms.iter().map(move |max_ms| max_ms.map_or(Timestamp::MIN, compute_until))
    }

    pub fn find_shortest_history_ms(&self) -> Option<i64> {
        self.max_histories_ms.iter().flatten().copied().min()
    }

    /// Returns whether one retracted period of `source` contains both times.
    pub fn is_retracted(&self, source: NodeId, earliest_at: Timestamp, latest_at: Timestamp) -> bool {
        let mut periods = self.retracted_periods.iter().filter(|(node, _)| *node == source);
        periods.any(|(_, period)| period.contains(&earliest_at) && period.contains(&latest_at))
    }

    pub fn retraction_hashes(&self) -> &[u64] {
        &self.retraction_hashes
    }

    pub fn filtering_digest(&self) -> u64 {
        self.filtering_digest
    }

    pub fn manifest_number(&self) -> u64 {
        self.manifest_number
    }

    pub fn allows_claims(&self) -> bool {
        self.claim_blocker.is_none()
    }

    /// Two nodes with the same digest leave out the same retracted headers, and agree on whether an import is unfinished. So no
    /// state from before the end of an import counts after it, and no claim crosses from release 0.5.0, which ignores imports.
    pub fn compute_retraction_digest(&self) -> u64 {
        let is_importing = self.claim_blocker == Some(ClaimBlocker::UnfinishedImport);
        self.retraction_hashes.iter().fold(is_importing.into(), |digest, hash| digest ^ hash)
    }
}
