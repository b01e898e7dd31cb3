//! What the manifest's kinds mean for headers.

use cairn_model::Timestamp;
use cairn_model::grid::Resolution;
use cairn_model::value::{Kind, ValueModel};

#[derive(Clone, Debug, PartialEq)]
pub struct HeaderRules {
    resolution: Resolution,
    distinct_kinds: u64,
    /// By kind.
    max_ages_ms: Vec<i64>,
    retention_ms: i64,
}

impl HeaderRules {
    /// Headers are retained for the longest `max_age_s` of a distinct kind, and for at least `min_retention_ms`.
    pub fn new(model: &ValueModel, min_retention_ms: i64) -> Self {
        let get_max_age_ms = |kind: &Kind| (kind.max_age_s * 1000.0) as i64;
        let distinct_kinds = model.kinds.iter().filter(|kind| kind.is_distinct);
        Self {
            resolution: model.resolution,
            distinct_kinds: model.get_distinct_kinds().0,
            max_ages_ms: model.kinds.iter().map(get_max_age_ms).collect(),
            retention_ms: distinct_kinds.map(get_max_age_ms).fold(min_retention_ms, i64::max),
        }
    }

    pub fn resolution(&self) -> Resolution {
        self.resolution
    }

    /// Returns a mask in which bit `i` is set if kind `i` is distinct.
    pub fn distinct_kinds(&self) -> u64 {
        self.distinct_kinds
    }

    /// Returns the date of the oldest header that stations and satellites carry without being asked for it.
    pub fn get_retention_start(&self, now: Timestamp) -> Timestamp {
        now.saturating_sub(self.retention_ms)
    }

    /// Returns, by kind, the date of the oldest header that goes to or from a robot speculatively.
    pub fn list_speculation_starts(&self, now: Timestamp) -> Vec<Timestamp> {
        self.max_ages_ms.iter().map(|max_age_ms| now.saturating_sub(*max_age_ms)).collect()
    }
}
