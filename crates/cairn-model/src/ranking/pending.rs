//! The order of the items of which only the header is held.
//!
//! A robot can hold 100,000 of one valley. Repeats only lower a value, so under a limit they are found only around the most
//! valuable items, and around more of them until no other could be listed.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::candidates::{Candidate, Candidates, Valued};
use super::quotas::SourceQuotas;
use super::repeats::RepeatBounds;
use super::{Query, RankedItem};

/// The first attempt considers this many items per unit of the limit, and each further one this many times more.
const GROWTH_FACTOR: usize = 8;

/// Descending, with the unconfirmed items last. The last field is the index in [`Candidates::pending`].
type RankKey<'a> = (bool, Reverse<Valued<'a>>, usize);

/// Returns the repeats of `considered`, among others that may be wrong.
fn find_repeats_around<'a>(
    candidates: &Candidates,
    considered: impl Iterator<Item = &'a Candidate>,
) -> Vec<(usize, f64)> {
    let (mut all_bounds, mut by_bucket) = (RepeatBounds::NONE, FxHashMap::default());
    for candidate in considered {
        all_bounds.add_candidate(candidate);
        by_bucket.entry(candidates.get_repeat_bucket(candidate)).or_insert(RepeatBounds::NONE).add_candidate(candidate);
    }
    candidates.find_pending_repeats(|candidate| {
        let is_in_bounds = |bounds: &RepeatBounds| bounds.contains(candidate.cell_value, candidate.captured_at);
        is_in_bounds(&all_bounds) && by_bucket.get(&candidates.get_repeat_bucket(candidate)).is_some_and(is_in_bounds)
    })
}

/// Ranks the pending items with the indexes `listable`, up to the query's limit.
pub fn rank_pending(candidates: &Candidates, listable: &[usize]) -> Vec<RankedItem> {
    let (pending, limit) = (&candidates.pending, candidates.query.limit.unwrap_or(usize::MAX));
    let build_key = |&index: &usize| (pending[index].is_unconfirmed, Reverse(pending[index].with_own_value()), index);
    let mut keys: Vec<RankKey> = listable.iter().map(build_key).collect();
    let quotas = (keys.len() > limit).then(|| {
        let confirmed = listable.iter().map(|index| &pending[*index]).filter(|entry| !entry.is_unconfirmed);
        SourceQuotas::new(&Query { limit: Some(limit), ..Query::default() }, confirmed)
    });
    let mut considered_count = limit;
    loop {
        considered_count = considered_count.saturating_mul(GROWTH_FACTOR).min(keys.len());
        let next_key = (considered_count < keys.len()).then(|| *keys.select_nth_unstable(considered_count).1);
        let mut ranked = keys[..considered_count].to_vec();
        let mut shares = vec![1.0; pending.len()];
        let repeats = match next_key {
            Some(_) => find_repeats_around(candidates, ranked.iter().map(|(.., index)| &pending[*index])),
            None => candidates.find_pending_repeats(|_| true),
        };
        repeats.into_iter().for_each(|(index, share)| shares[index] = share);
        ranked.iter_mut().for_each(|(_, Reverse(Valued(value, _)), index)| *value *= shares[*index]);
        ranked.sort_unstable();
        let mut quotas = quotas.clone();
        let has_room = |(.., index): &RankKey| quotas.as_mut().is_none_or(|quotas| quotas.try_take(&pending[*index]));
        let listed = Vec::from_iter(ranked.into_iter().filter(has_room).take(limit));
        if next_key.is_none_or(|next_key| listed.len() == limit && listed.last().is_none_or(|last| *last < next_key)) {
            let to_ranked = |(is_unconfirmed, Reverse(Valued(value, candidate)), _): RankKey| RankedItem {
                index: candidate.index as usize,
                value: if is_unconfirmed { 0.0 } else { value },
                is_unconfirmed,
            };
            return listed.into_iter().map(to_ranked).collect();
        }
    }
}
