//! The entries on which the ages in an answer's coverage depend, and those that were captured after the node's time.

use super::buckets::{BucketReader, NearBucket, RunReader};
use super::essentials::EntryKey;
use crate::Timestamp;
use crate::ranking::CorrectionStatus;

/// Returns the newest and the oldest of the confirmed matches up to the node's time whose status passes `is_accepted`.
/// `buckets` have their indexes, and are cheapest newest first.
pub fn find_period_ends<'a, R: RunReader + ?Sized>(
    reader: &mut BucketReader<R>,
    buckets: impl DoubleEndedIterator<Item = (usize, &'a NearBucket<'a>)> + Clone,
    is_accepted: impl Fn(CorrectionStatus) -> bool + Copy,
) -> Result<impl Iterator<Item = EntryKey>, R::Error> {
    let newest = find_extreme(reader, buckets.clone(), is_accepted, |captured_at| captured_at)?;
    // The complement reverses the order without overflow.
    let oldest = find_extreme(reader, buckets.rev(), is_accepted, |captured_at| !captured_at)?;
    Ok(newest.into_iter().chain(oldest))
}

fn find_extreme<'a, R: RunReader + ?Sized>(
    reader: &mut BucketReader<R>,
    buckets: impl Iterator<Item = (usize, &'a NearBucket<'a>)>,
    is_accepted: impl Fn(CorrectionStatus) -> bool + Copy,
    get_score: impl Fn(Timestamp) -> i64,
) -> Result<Option<EntryKey>, R::Error> {
    let (now, mut best, mut matches, mut grades) = (reader.run_query.now, None, Vec::new(), Vec::new());
    let is_better = |best: Option<(i64, EntryKey)>, time| best.is_none_or(|(score, _)| get_score(time) > score);
    for (bucket_index, near) in buckets {
        if !is_better(best, near.bucket.newest_at.min(now)) && !is_better(best, near.bucket.oldest_at) {
            continue;
        }
        reader.load_matches_by_status(near, is_accepted, &mut matches)?;
        reader.load_grades(near, &mut grades)?;
        for entry in &matches {
            let captured_at = grades[(entry.index - near.first_index) as usize].captured_at;
            if captured_at <= now && is_better(best, captured_at) && !reader.is_unconfirmed(near, entry.index)? {
                best = Some((get_score(captured_at), (bucket_index as u32, entry.index)));
            }
        }
    }
    Ok(best.map(|(_, key)| key))
}

pub fn list_future_entries<'a, R: RunReader + ?Sized>(
    reader: &mut BucketReader<R>,
    buckets: impl Iterator<Item = (usize, &'a NearBucket<'a>)>,
) -> Result<Vec<EntryKey>, R::Error> {
    let (now, mut keys, mut matches, mut grades) = (reader.run_query.now, Vec::new(), Vec::new(), Vec::new());
    for (bucket_index, near) in buckets.filter(|(_, near)| near.bucket.newest_at > now) {
        reader.load_matches(near, &mut matches)?;
        reader.load_grades(near, &mut grades)?;
        let indexes = matches.iter().map(|entry| entry.index);
        let future = indexes.filter(|index| grades[(index - near.first_index) as usize].captured_at > now);
        keys.extend(future.map(|index| (bucket_index as u32, index)));
    }
    Ok(keys)
}
