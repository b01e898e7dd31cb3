//! Uploading packs as soon as they are full, and freeing local copies, oldest first, once they exceed their share.

use std::thread;

use anyhow::{Result, bail};
use cairn_store::{BuiltPack, PackPlan, Planning, StoredPack};
use parking_lot::Mutex;

use crate::archive::Archive;
use crate::bucket::{Bucket, BucketError};
use crate::confirmation::has_confirmation;
use crate::location::Location;
use crate::objects::{create_and_verify, format_pack_name};
use crate::pack_index::upload_index;
use crate::verification::PackCondition;

/// Each upload holds its pack in memory. Several at once overlap the reading, writing and verifying.
const UPLOAD_THREAD_COUNT: usize = 4;
const MAX_PLANS_PER_STEP: u32 = 32;
const MAX_PACK_TARGET_BYTES: u64 = 64 << 20;
/// A pack is at most this part of the local capacity, so that a small disk still has room while packs fill.
const MIN_PACKS_PER_CAPACITY: u64 = 16;

/// Returns `None` if the pack or its index does not read back the same. The index is written after the pack is
/// verified, so that an index always describes a pack that was once intact.
pub fn write_pack(bucket: &Bucket, built: &BuiltPack) -> Result<Option<StoredPack>> {
    let hash = blake3::hash(&built.bytes);
    if !create_and_verify(bucket, &format_pack_name(&hash), built.bytes.clone(), &hash)? {
        return Ok(None);
    }
    let index_hash = upload_index(bucket, &hash, &built.entries)?;
    Ok(index_hash.map(|index_hash| StoredPack { hash, index_hash, size_bytes: built.bytes.len() as u64 }))
}

/// An error can be specific to a name, such as that of a directory's permissions or of one set of a server's disks. A
/// pack that may have been written stays in the archive for ever, so it gets a new name only after 4, 16, 64... failures.
fn needs_new_name(bucket: &Bucket, built: &BuiltPack, failure_count: u32) -> bool {
    let read_size = || bucket.read_size(&format_pack_name(&blake3::hash(&built.bytes)));
    failure_count > 1
        && (4_u32.pow(failure_count.ilog(4)) == failure_count || matches!(read_size(), Err(BucketError::NotFound(_))))
}

impl Archive {
    /// Plans a batch of packs. `accepts_small` also plans a remainder that fills no pack.
    pub fn plan_packs(&self, accepts_small: bool) -> Result<Planning> {
        let capacity_bytes = self.store.measure_capacity().capacity_bytes;
        let target_bytes = (capacity_bytes / MIN_PACKS_PER_CAPACITY).clamp(1, MAX_PACK_TARGET_BYTES);
        let mut planning = Planning::Advanced;
        while planning == Planning::Advanced
            && self.store.list_pack_plans(MAX_PLANS_PER_STEP)?.len() < MAX_PLANS_PER_STEP as usize
        {
            planning = self.store.plan_pack(target_bytes, accepts_small)?;
        }
        Ok(planning)
    }

    /// Uploads the planned packs, those with the fewest failures first, and returns whether there were any.
    pub fn upload_packs(&self) -> Result<bool> {
        let mut plans = self.store.list_pack_plans(MAX_PLANS_PER_STEP)?;
        let mut failure_counts = self.upload_failure_counts.lock();
        failure_counts.retain(|number, _| plans.iter().any(|plan| plan.number == *number));
        plans.sort_by_key(|plan| failure_counts.get(&plan.number).copied());
        drop(failure_counts);
        self.upload_in_parallel(&plans).map(|()| !plans.is_empty())
    }

    /// A thread stops at its first error, so that an outage costs few attempts, and one refused object blocks no other.
    fn upload_in_parallel(&self, plans: &[PackPlan]) -> Result<()> {
        let queue = Mutex::new(plans.iter());
        let upload_queued = || {
            let mut plans = std::iter::from_fn(|| queue.lock().next());
            plans.try_for_each(|plan| self.upload_pack(plan).and_then(|()| self.release_packs()))
        };
        let thread_count = if self.reader.bucket.is_slow() { 1 } else { UPLOAD_THREAD_COUNT };
        thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count.min(plans.len())).map(|_| scope.spawn(upload_queued)).collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    fn upload_pack(&self, plan: &PackPlan) -> Result<()> {
        let bucket = self.reader.open_for_writing()?;
        let built = self.store.build_pack(plan).inspect_err(|_| _ = self.record_upload_failure(plan))?;
        if built.entries.is_empty() {
            return Ok(self.store.delete_pack_plan(plan)?);
        }
        let stored = match write_pack(&bucket, &built) {
            Ok(Some(stored)) => stored,
            Ok(None) => {
                self.store.renew_pack_plan(plan)?;
                bail!("a pack or its index read back with other bytes than were written");
            }
            Err(error) => {
                if needs_new_name(&bucket, &built, self.record_upload_failure(plan)) {
                    self.store.renew_pack_plan(plan)?;
                }
                return Err(error);
            }
        };
        tracing::debug!(hash = %stored.hash, payload_count = built.entries.len(), "uploaded a pack");
        Ok(self.store.record_upload(plan, &built, stored)?)
    }

    /// Returns how often the plan has failed.
    fn record_upload_failure(&self, plan: &PackPlan) -> u32 {
        *self.upload_failure_counts.lock().entry(plan.number).and_modify(|count| *count += 1).or_insert(1)
    }

    /// Asks one pinned directory, because a mount may have come or gone since the connection or the pack's check.
    fn is_in_confirmed_location(&self, pack: &StoredPack) -> Result<bool> {
        if matches!(self.reader.bucket.get_location(), Location::S3 { .. }) {
            return Ok(true);
        }
        let bucket = self.reader.open_for_writing()?;
        Ok(has_confirmation(&bucket)? && bucket.read_size(&format_pack_name(&pack.hash))? == pack.size_bytes)
    }

    /// Frees the local copies of the oldest packs while payloads use more than their share of the local capacity.
    pub fn release_packs(&self) -> Result<()> {
        let Some(_guard) = self.release_lock.try_lock() else { return Ok(()) };
        let mut number = 0;
        loop {
            let capacity = self.store.measure_capacity();
            if self.reader.is_location_failing()
                || self.reader.needs_confirmation()
                || capacity.used_bytes as f64 <= self.settings.local_share * capacity.capacity_bytes as f64
            {
                return Ok(());
            }
            let Some(pack) = self.store.find_releasable_pack_after(number)? else { return Ok(()) };
            number = pack.number;
            // The scrub retries a pack that could not be read.
            if pack.failure_count == 0
                && self.check_pack(&pack)? == PackCondition::Intact
                && self.is_in_confirmed_location(&pack.stored)?
            {
                self.release_pack(pack.number)?;
            }
        }
    }
}
