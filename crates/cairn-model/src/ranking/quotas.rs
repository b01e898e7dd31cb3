//! Each source's share of `limit` and `max_bytes`, so that one faulty robot cannot fill an answer.
//!
//! A source may take half of a limit, and beyond that only what the other sources do not need.

use rustc_hash::FxHashMap;

use super::Query;
use super::candidates::Candidate;
use crate::fleet::NodeId;

#[derive(Clone, Copy, Default)]
struct Amount {
    item_count: u64,
    size_bytes: u64,
}

impl Amount {
    fn add_candidate(&mut self, candidate: &Candidate) {
        self.item_count += 1;
        self.size_bytes += u64::from(candidate.size_bytes);
    }
}

#[derive(Clone, Copy, Default)]
struct SourceAmounts {
    /// What an answer without limits would list.
    required: Amount,
    listed: Amount,
}

pub struct SourceQuotas {
    limits: Amount,
    /// The sum over `by_source`.
    required: Amount,
    by_source: FxHashMap<NodeId, SourceAmounts>,
}

impl SourceQuotas {
    /// `required` are the candidates that `query` would list without its limits.
    pub fn new<'a>(query: &Query, required: impl Iterator<Item = &'a Candidate>) -> Self {
        let limits = Amount {
            item_count: query.limit.map_or(u64::MAX, |limit| limit as u64),
            size_bytes: query.max_bytes.unwrap_or(u64::MAX),
        };
        let mut quotas = Self { limits, required: Amount::default(), by_source: FxHashMap::default() };
        for candidate in required.filter(|candidate| u64::from(candidate.size_bytes) <= limits.size_bytes) {
            quotas.required.add_candidate(candidate);
            quotas.by_source.entry(candidate.source).or_default().required.add_candidate(candidate);
        }
        quotas
    }

    /// The candidate with which a source passes half of a limit still has room, so that the limit can be used up.
    pub fn has_room(&self, candidate: &Candidate) -> bool {
        let SourceAmounts { required, listed } = self.by_source.get(&candidate.source).copied().unwrap_or_default();
        let mut increased = listed;
        increased.add_candidate(candidate);
        let is_within_quota = |select: fn(Amount) -> u64| {
            let limit = select(self.limits);
            select(listed) < limit.div_ceil(2) || select(increased) + select(self.required) - select(required) <= limit
        };
        is_within_quota(|amount| amount.item_count) && is_within_quota(|amount| amount.size_bytes)
    }

    /// Counts `candidate` as listed if its source has room, and returns whether it has.
    pub fn try_take(&mut self, candidate: &Candidate) -> bool {
        let has_room = self.has_room(candidate);
        if has_room {
            self.by_source.entry(candidate.source).or_default().listed.add_candidate(candidate);
        }
        has_room
    }
}
