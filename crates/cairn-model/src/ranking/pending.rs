//! The order of the items of which only the header is held.
//!
//! A robot can hold 100,000 of one valley. Repeats only lower a value, so under a limit they are found only around the most
//! valuable items, and around more of them until no other could be listed.

use std::cmp::Reverse;

use rustc_hash::FxHashSet;

use super::candidates::{Candidates, Valued};
use super::quotas::SourceQuotas;
use super::{Query, RankedItem};

/// The first attempt considers this many items per unit of the limit, and each further one this many times more.
const GROWTH_FACTOR: usize = 8;

/// Descending, with the unconfirmed items last. The last field is the index in [`Candidates::pending`].
type RankKey<'a> = (bool, Reverse<Valued<'a>>, usize);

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
        let get_bucket = |(.., index): &RankKey| candidates.get_repeat_bucket(&pending[*index]);
        let buckets: Option<FxHashSet<_>> = next_key.map(|_| ranked.iter().map(get_bucket).collect());
        let mut shares = vec![1.0; pending.len()];
        let repeats = candidates.find_pending_repeats(|key| buckets.as_ref().is_none_or(|keys| keys.contains(&key)));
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
