//! Divides the search for essential entries between threads.
//!
//! One thread reads the newest runs, which make most older entries dispensable. Each shard then starts from a copy of its state,
//! and reads some of the other runs. A shard overlooks no essential entry, because it knows only of fewer better ones. The
//! merged state is the maximum over the shards, and drops what only another shard has made dispensable.

use std::mem;
use std::ops::Range;

use super::{EssentialKeys, Essentials, Layer};
use crate::executor::Executor;
use crate::item_run::buckets::{NearBucket, PoolReader, ReaderPool};
use crate::item_run::query::RunQuery;
use crate::value::Kind;

/// The state grows with the ground, so it is not copied for more sites than this, which are 120 km² at resolution 10.
const MAX_SHARDED_SITE_COUNT: usize = 8192;
/// A copy of the state costs about as much as testing this many scans of the front.
const MIN_TASK_SCAN_COUNT: usize = 512;

impl<'a> Essentials<'a> {
    /// Returns a value without entries, in which those so far make others dispensable.
    fn create_shard(&self) -> Self {
        Self {
            slots: self.slots.clone(),
            visibility: self.visibility.clone(),
            points: self.points.clone(),
            marked_hashes: self.marked_hashes.clone(),
            max_value: self.max_value,
            ..Self::new(self.run_query, self.kind, self.layer)
        }
    }

    fn merge_shard(&mut self, shard: Self) {
        self.slots.merge(shard.slots);
        self.visibility.iter_mut().zip(shard.visibility).for_each(|(own, other)| own.merge(other));
        self.points.iter_mut().zip(&shard.points).for_each(|(own, other)| own.merge(other));
        self.front.extend(shard.front);
        self.certain_keys.extend(shard.certain_keys);
        self.merged_overflows.extend(shard.overflow);
        self.uncovering_value += shard.uncovering_value;
    }

    /// As [`Self::filter_front`].
    fn filter_front_in_parallel(&mut self, executor: &impl Executor) {
        let is_divisible = self.visibility.is_some() && self.run_query.sites.count_sites() <= MAX_SHARDED_SITE_COUNT;
        let task_count = executor.count_tasks(if is_divisible { self.front.len() } else { 0 }, MIN_TASK_SCAN_COUNT);
        if task_count == 1 {
            return self.filter_front();
        }
        let (length, mut remaining) = (self.front.len().div_ceil(task_count), mem::take(&mut self.front).into_iter());
        let tasks = (0..task_count).map(|_| remaining.by_ref().take(length).collect()).collect();
        let fronts = executor.map_tasks(tasks, |front| {
            let mut shard = Self { front, ..self.create_shard() };
            shard.filter_front();
            shard.front
        });
        self.front.extend(fronts.into_iter().flatten());
    }
}

/// Returns the essential entries of `layer`. `runs` are the ranges of `buckets` of each run, newest first.
pub fn find_essential_keys<'a, P: ReaderPool<'a>>(
    pool: &P,
    (run_query, kind, layer): (&'a RunQuery<'a>, &'a Kind, Layer),
    buckets: &[&'a NearBucket<'a>],
    runs: &[Range<usize>],
) -> Result<EssentialKeys, P::Error> {
    let add_runs = |reader: &mut PoolReader<'a, '_, P::Error>, (mut essentials, runs): (Essentials<'a>, Vec<_>)| {
        let indexes = runs.into_iter().flatten().filter(|index: &usize| layer.may_have_entries(buckets[*index]));
        indexes.into_iter().try_for_each(|index| essentials.add_bucket(reader, buckets[index], index as u32))?;
        Ok(essentials)
    };
    let (site_count, thread_count) = (run_query.sites.count_sites(), pool.get_executor().count_threads());
    let serial_bucket_count = run_query.limits.serial_buckets_per_site * site_count;
    let is_sharded =
        thread_count > 1 && site_count <= MAX_SHARDED_SITE_COUNT && buckets.len() >= 2 * serial_bucket_count;
    let (newest, older) = runs.split_at(runs.partition_point(|run| !is_sharded || run.start < serial_bucket_count));

    let task = (Essentials::new(run_query, kind, layer), newest.to_vec());
    let mut essentials = pool.read_runs(vec![task], add_runs)?.remove(0);
    if let Some(visibility) = &mut essentials.visibility {
        older.iter().cloned().flatten().for_each(|index| visibility.prepare_site(buckets[index].site));
    }
    let shard_count = older.len().min(thread_count);
    let create_task =
        |index| (essentials.create_shard(), older[index..].iter().step_by(shard_count).cloned().collect());
    for shard in pool.read_runs((0..shard_count).map(create_task).collect(), add_runs)? {
        essentials.merge_shard(shard);
    }
    essentials.limit_front();
    essentials.filter_front_in_parallel(pool.get_executor());
    Ok(essentials.into_keys())
}
