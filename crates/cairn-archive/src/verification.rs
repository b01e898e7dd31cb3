//! Verifying one pack and its index, and telling a loss from an outage.
//!
//! | The pack, while the location is confirmed | Result |
//! | --- | --- |
//! | Is missing or altered | Loss of the affected payloads |
//! | Fails to read for half a minute, while another pack can be read | Loss of the unreadable payloads |
//! | Is refused: authorization, clock, quota, rate or storage class | An outage of this pack, which is retried for ever |
//!
//! No result is final. A check indexes every intact record that the store lacks, and a pack that reappears is checked.
//!
//! Each verification indexes the intact records that the station lacks. The station also lists the archive for packs
//! that have appeared or changed: after a start, an outage or damage, and then at growing intervals of up to a day.
//!
//! If the whole location fails, the station voids all its receipts, and signs again for what is local. Only a station
//! without retired streams that can name the packed payloads voids just those. When the location returns, the station
//! lists it, and signs again for the packs that are still there.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_store::{IndexedPack, PackEntry, StoreConfig, StoreError, StoredPack, scan_pack, visit_indexed_packs};

use crate::archive::Archive;
use crate::bucket::{Bucket, BucketError};
use crate::damage_markers::{list_marked_packs, write_marker};
use crate::objects::{PackListing, format_index_name, format_pack_name, list_packs, read_pack};
use crate::pack_index::{decode_index, upload_index};

/// The delay doubles with each failed check.
const FIRST_RETRY_DELAY_MS: i64 = 1000;
pub const MAX_RETRY_DELAY_MS: i64 = 600_000;
/// The retries of this many failed checks take 31 s. If the next check fails too, the pack counts as damaged.
const MAX_FAILURE_COUNT: u32 = 5;
/// Bounds the delay of a start.
const MAX_CHECKED_AT_START_COUNT: usize = 16;
const MAX_SAMPLED_PACK_COUNT: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackCondition {
    Intact,
    /// The store has quarantined the affected payloads, and planned a new pack for those that are still local.
    Damaged,
    /// A retry is scheduled.
    Unreadable,
}

pub fn read_clock_ms() -> Timestamp {
    UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as Timestamp)
}

/// A missing object does not have the hash.
fn has_hash(bucket: &Bucket, name: &str, hash: &blake3::Hash) -> Result<bool, BucketError> {
    match bucket.hash_object(name) {
        Err(BucketError::NotFound(_)) => Ok(false),
        result => Ok(result? == *hash),
    }
}

/// Returns `None` if the index is missing or altered.
fn read_intact_index(bucket: &Bucket, pack: &StoredPack) -> Result<Option<Bytes>, BucketError> {
    match bucket.read_object(&format_index_name(&pack.hash, &pack.index_hash)) {
        Err(BucketError::NotFound(_)) => Ok(None),
        result => Ok(Some(result?).filter(|bytes| blake3::hash(bytes) == pack.index_hash)),
    }
}

impl Archive {
    /// Reads the pack and its index, writes a damaged index again, and records the result. It fails only if the
    /// location or the local disk does.
    pub(crate) fn check_pack(&self, pack: &IndexedPack) -> Result<PackCondition> {
        let result = self.verify_objects(pack).or_else(|error| {
            let is_persistent =
                matches!(error.downcast_ref(), Some(BucketError::Failed(_))) && pack.failure_count >= MAX_FAILURE_COUNT;
            if !is_persistent || self.reader.confirm_location().is_err() || !self.can_read_other_pack(pack.number)? {
                return Err(error);
            }
            self.remove_damaged_payloads(pack, |range| self.salvage_range(&pack.stored, range)).map(|()| None)
        });
        let condition = match result {
            Ok(entries) => {
                let condition = if entries.is_some() { PackCondition::Intact } else { PackCondition::Damaged };
                self.store.record_verification(pack.number, read_clock_ms(), entries)?;
                condition
            }
            Err(error) => {
                self.reader.confirm_location()?;
                let error = format!("{}: {error:#}", format_pack_name(&pack.stored.hash));
                let delay_ms = (FIRST_RETRY_DELAY_MS << pack.failure_count.min(16)).min(MAX_RETRY_DELAY_MS);
                self.store.record_failed_check(pack.number, error, read_clock_ms() + delay_ms)?;
                PackCondition::Unreadable
            }
        };
        self.announce_outage().map(|()| condition)
    }

    /// Checks the listed packs that were ever found altered: a few at once, and the others as due packs.
    pub(crate) fn check_marked_packs(&self) -> Result<()> {
        let hashes = list_marked_packs(&self.reader.bucket)?;
        for (index, pack) in hashes.iter().filter_map(|hash| self.store.find_pack_by_hash(hash).transpose()).enumerate()
        {
            if index < MAX_CHECKED_AT_START_COUNT {
                self.check_pack(&pack?)?;
            } else {
                self.store.request_check(pack?.stored.hash, read_clock_ms())?;
            }
        }
        Ok(())
    }

    /// Returns the pack's records, or `None` after removing the payloads that it has lost.
    fn verify_objects(&self, pack: &IndexedPack) -> Result<Option<Vec<PackEntry>>> {
        let (bucket, stored) = (&self.reader.bucket, &pack.stored);
        let name = format_pack_name(&stored.hash);
        // Only an error of the pack itself may count as damage, so those of its index lose their type.
        let describe_index_error = |error: &dyn std::fmt::Display| anyhow::anyhow!("its index: {error}");
        if has_hash(bucket, &name, &stored.hash)? {
            match read_intact_index(bucket, stored) {
                Ok(Some(bytes)) => return decode_index(bytes).map(Some),
                Ok(None) => {}
                Err(BucketError::Failed(_) | BucketError::Refused(_)) if pack.failure_count > 0 => {}
                Err(error) => return Err(describe_index_error(&error)),
            }
        }
        let bucket = &self.reader.open_for_writing()?;
        let bytes = read_pack(bucket, &stored.hash)?;
        let entries = scan_pack(&bytes).entries;
        let content_hash = blake3::hash(&bytes);
        if content_hash != stored.hash {
            if bytes.is_empty() {
                ensure!(
                    self.reader.is_range_lost(&name, 1),
                    "it is absent from some requests, but not certainly missing"
                );
            } else {
                self.reader.confirm_location()?;
                write_marker(bucket, &stored.hash);
                self.store.recover_entries(pack.number, entries)?;
            }
            let clamp = |offset: u64| bytes.len().min(offset as usize);
            self.remove_damaged_payloads(pack, |range| Ok(bytes.slice(clamp(range.start)..clamp(range.end))))?;
            self.checked_contents.insert_content(stored.hash, content_hash);
            return Ok(None);
        }
        // A server that showed no pack a moment ago may have the index too.
        if !matches!(read_intact_index(bucket, stored), Ok(Some(_))) {
            let result = upload_index(bucket, &stored.hash, &entries);
            // A start awaits the records of an unread pack, and a full location takes no index.
            if result.is_err() && self.store.is_pack_unread(pack.number)? {
                self.store.record_verification(pack.number, read_clock_ms(), Some(entries.clone()))?;
            }
            let index_hash = result.map_err(|error| describe_index_error(&error))?;
            self.store.set_pack_index(pack.number, index_hash.context("its new index read back with other bytes")?)?;
            tracing::warn!(name, previous_hash = %stored.index_hash, "replaced the missing or damaged index of a pack");
        }
        Ok(Some(entries))
    }

    fn remove_damaged_payloads(
        &self,
        pack: &IndexedPack,
        read_range: impl Fn(Range<u64>) -> Result<Bytes, String>,
    ) -> Result<()> {
        // Reads may already have removed every payload.
        let was_damaged = self.store.is_pack_damaged(&pack.stored.hash)?;
        let removed_count = self.store.handle_damaged_pack(pack.number, read_range)?;
        if removed_count > 0 || !was_damaged {
            self.checked_contents.record_loss();
        }
        let name = format_pack_name(&pack.stored.hash);
        tracing::error!(name, removed_count, "a pack is missing, altered or unreadable");
        Ok(())
    }

    /// Returns no bytes if the range fails twice while the location works.
    fn salvage_range(&self, pack: &StoredPack, range: Range<u64>) -> Result<Bytes, String> {
        for _ in 0..2 {
            match self.reader.bucket.read_range(&format_pack_name(&pack.hash), range.clone()) {
                Err(BucketError::Failed(_)) => self.reader.confirm_location().map_err(|error| error.to_string())?,
                result => return result.map_err(|error| error.to_string()),
            }
        }
        Ok(Bytes::new())
    }

    /// Returns whether a whole pack other than `number` can be read, or there is no other. A cache or a network can
    /// pass the small claim while every pack fails.
    pub(crate) fn can_read_other_pack(&self, number: u32) -> Result<bool> {
        let last_number = self.store.find_last_pack()?.map_or(1, |pack| pack.number);
        let random_numbers = (2..MAX_SAMPLED_PACK_COUNT).map(|_| rand::random_range(0..last_number));
        let mut has_other_pack = false;
        for previous_number in [last_number - 1, 0].into_iter().chain(random_numbers) {
            if let Some(other) = self.store.find_pack_after(previous_number)?.filter(|other| other.number != number) {
                if self.reader.bucket.hash_object(&format_pack_name(&other.stored.hash)).is_ok() {
                    return Ok(true);
                }
                has_other_pack = true;
            }
        }
        Ok(!has_other_pack)
    }
}

#[derive(Debug, Default)]
pub struct PackReport {
    pub intact_count: u64,
    /// One sentence per pack that is not intact.
    pub problems: Vec<String>,
}

impl PackReport {
    fn add_result(&mut self, hash: &blake3::Hash, problem: Option<String>) {
        self.intact_count += u64::from(problem.is_none());
        self.problems.extend(problem.map(|problem| format!("{} {problem}", format_pack_name(hash))));
    }
}

/// Reads every pack and index of a stopped station, and changes nothing.
pub fn check_packs(bucket: &Bucket, config: &StoreConfig) -> Result<PackReport, StoreError> {
    let mut report = PackReport::default();
    if let Err(error) = bucket.visit_objects("packs/00", |_| false) {
        report.problems.push(format!("archive {} cannot be read: {error}", bucket.get_location()));
        return Ok(report);
    }
    let known = visit_indexed_packs(config, |pack, count_damaged_payloads| {
        let problem = match read_pack(bucket, &pack.hash) {
            Err(error) => Some(format!("is unreadable: {error}")),
            Ok(bytes) if blake3::hash(&bytes) == pack.hash => {
                (!matches!(read_intact_index(bucket, pack), Ok(Some(_)))).then(|| "has no intact index".into())
            }
            // Damage that the station has already repaired from a peer stays in the pack.
            Ok(bytes) => Some(count_damaged_payloads(bytes)?)
                .filter(|damaged_count| *damaged_count > 0)
                .map(|damaged_count| format!("is missing or altered, which affects {damaged_count} payload(s)")),
        };
        report.add_result(&pack.hash, problem);
        Ok(())
    })?;
    // A rebuilt, restored or new index lacks packs, which may have the station's only copies.
    let PackListing { packs, error } = list_packs(bucket, |hash| !known.hashes.contains(hash))
        .unwrap_or_else(|error| PackListing { packs: Vec::new(), error: Some(error) });
    report.problems.extend(error.map(|error| format!("archive {} cannot be listed: {error}", bucket.get_location())));
    // The index of a lost pack stays for ever, and a station that has synchronized knows what it lacks.
    for pack in packs.iter().filter(|pack| pack.size_bytes.is_some() || !known.is_synchronized) {
        let problem = match has_hash(bucket, &pack.get_name(), &pack.hash) {
            Err(error) => Some(format!("is unreadable: {error}")),
            Ok(is_intact) => (!is_intact).then(|| "is missing or altered, and not yet indexed".into()),
        };
        report.add_result(&pack.hash, problem);
    }
    Ok(report)
}
