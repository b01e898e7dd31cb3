//! Each source's share of `limit` and `max_bytes`, so that one faulty robot cannot fill an answer.
//!
//! A source may take half of a limit, and beyond that only what the other sources do not need.

use std::cmp::Reverse;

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
    fn add_item(&mut self, size_bytes: u64) {
        self.item_count += 1;
        self.size_bytes += size_bytes;
    }
}

#[derive(Clone, Copy, Default)]
struct SourceAmounts {
    /// The number of items that an answer without limits would list, and the size of those that fit in half of the limit.
    required: Amount,
    listed: Amount,
}

/// A required item whose size counts in the claim of its source under `max_bytes`.
#[derive(Clone, Copy, PartialEq)]
pub struct ByteClaim {
    pub own_value: f64,
    /// What the source's more valuable items leave of half of the limit.
    pub remaining_bytes: u64,
}

#[derive(Clone)]
pub struct SourceQuotas {
    limits: Amount,
    /// The sum over `by_source`.
    required: Amount,
    by_source: FxHashMap<NodeId, SourceAmounts>,
    /// By descending value.
    byte_claims: FxHashMap<NodeId, Vec<ByteClaim>>,
}

impl SourceQuotas {
    /// `required` are the candidates that `query` would list without its limits.
    pub fn new<'a>(query: &Query, required: impl Iterator<Item = &'a Candidate>) -> Self {
        let limits = Amount {
            item_count: query.limit.map_or(u64::MAX, |limit| limit as u64),
            size_bytes: query.max_bytes.unwrap_or(u64::MAX),
        };
        let (by_source, byte_claims) = Default::default();
        let mut quotas = Self { limits, required: Amount::default(), by_source, byte_claims };
        let mut required =
            Vec::from_iter(required.filter(|candidate| u64::from(candidate.size_bytes) <= limits.size_bytes));
        if query.max_bytes.is_some() {
            required.sort_unstable_by_key(|candidate| Reverse(candidate.with_own_value()));
        }
        for candidate in required {
            let own = &mut quotas.by_source.entry(candidate.source).or_default().required;
            let remaining_bytes = limits.size_bytes / 2 - own.size_bytes;
            let size_bytes = Some(u64::from(candidate.size_bytes)).filter(|it| *it <= remaining_bytes).unwrap_or(0);
            if size_bytes > 0 && query.max_bytes.is_some() {
                let claim = ByteClaim { own_value: candidate.with_own_value().0, remaining_bytes };
                quotas.byte_claims.entry(candidate.source).or_default().push(claim);
            }
            own.add_item(size_bytes);
            quotas.required.add_item(size_bytes);
        }
        quotas
    }

    /// Returns whether one more item of `source`, of `size_bytes`, is within the quota of the amount that `select` returns.
    fn is_within_quota(&self, source: NodeId, size_bytes: u32, select: fn(Amount) -> u64) -> bool {
        let SourceAmounts { required, listed: mut increased } =
            self.by_source.get(&source).copied().unwrap_or_default();
        increased.add_item(size_bytes.into());
        let limit = select(self.limits);
        select(increased) <= limit.div_ceil(2) || select(increased) + select(self.required) - select(required) <= limit
    }

    pub fn has_room(&self, candidate: &Candidate) -> bool {
        !self.is_count_exhausted(candidate.source)
            && self.is_within_quota(candidate.source, candidate.size_bytes, |amount| amount.size_bytes)
    }

    pub fn is_count_exhausted(&self, source: NodeId) -> bool {
        !self.is_within_quota(source, 0, |amount| amount.item_count)
    }

    /// Returns the sources that have taken over half of a limit.
    pub fn iter_large_sources(&self) -> impl Iterator<Item = NodeId> {
        let Amount { item_count, size_bytes } = self.limits;
        let is_large = move |listed: Amount| {
            listed.item_count > item_count.div_ceil(2) || listed.size_bytes > size_bytes.div_ceil(2)
        };
        self.by_source.iter().filter(move |(_, amounts)| is_large(amounts.listed)).map(|(source, _)| *source)
    }

    /// Returns the claims that may have kept an item of up to `max_size_bytes` out of the ranking so far.
    pub fn into_binding_claims(mut self, max_size_bytes: u32) -> FxHashMap<NodeId, Vec<ByteClaim>> {
        let listed_bytes = self.by_source.values().map(|amounts| amounts.listed.size_bytes).max().unwrap_or(0);
        if listed_bytes + u64::from(max_size_bytes) <= self.limits.size_bytes.div_ceil(2) {
            self.byte_claims.clear();
        }
        self.byte_claims
    }

    /// Counts `candidate` as listed if its source has room, and returns whether it has.
    pub fn try_take(&mut self, candidate: &Candidate) -> bool {
        let has_room = self.has_room(candidate);
        if has_room {
            self.by_source.entry(candidate.source).or_default().listed.add_item(candidate.size_bytes.into());
        }
        has_room
    }
}
