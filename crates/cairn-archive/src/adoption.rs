//! Indexing the packs of a station's own archive that its local index lacks. It reads their indexes, and no payloads.

use std::collections::HashSet;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cairn_store::{PackEntry, Store, StoreError, StoredPack, scan_pack};

use crate::bucket::{Bucket, BucketError};
use crate::checked_contents::CheckedContents;
use crate::damage_markers::list_marked_packs;
use crate::objects::{ListedPack, format_index_name, list_packs};
use crate::pack_index::decode_index;
use crate::reader::BucketReader;

const READER_THREAD_COUNT: usize = 16;
/// The packs of one transaction have at least this many entries, so that they share its sync and its pages.
const MIN_BATCH_ENTRY_COUNT: usize = 50_000;
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Adopts the newest packs first, so that one which replaced a damaged pack takes precedence. It skips those that cannot
/// be listed or read while the location works, and returns their errors. A repeat continues with the remaining packs.
pub fn adopt_packs(reader: &BucketReader, store: &Store) -> Result<Vec<anyhow::Error>> {
    let bucket = &reader.bucket;
    // A check drops a damaged pack that has no payloads left. [`register_packs`] notices if it changes.
    let is_known =
        |hash: &_| Ok::<_, StoreError>(store.find_pack_by_hash(hash)?.is_some() || store.is_pack_damaged(hash)?);
    let listing = list_packs(bucket, |hash| !matches!(is_known(hash), Ok(true)))?;
    let packs: Vec<_> = listing.packs.into_iter().filter(|pack| pack.size_bytes.is_some()).collect();
    let mut skip_causes = Vec::from_iter(listing.error.map(anyhow::Error::from));
    let marked_hashes: HashSet<_> = list_marked_packs(bucket)?.into_iter().collect();
    let prepare_pack = |pack: &ListedPack| {
        let (stored, entries) = read_entries(bucket, pack, marked_hashes.contains(&pack.hash))
            .with_context(|| format!("cannot index {}", pack.get_name()))?;
        anyhow::Ok(store.prepare_pack(stored, entries))
    };
    thread::scope(|scope| {
        let spawn_reader = |first_index| {
            let (sender, receiver) = mpsc::sync_channel(0);
            let mut own_packs = packs.iter().skip(first_index).step_by(READER_THREAD_COUNT);
            scope.spawn(move || own_packs.try_for_each(|pack| sender.send(prepare_pack(pack)).ok()));
            receiver
        };
        let receivers: Vec<_> = (0..READER_THREAD_COUNT.min(packs.len())).map(spawn_reader).collect();
        let (mut batch, mut entry_count, started_at) = (Vec::new(), 0, Instant::now());
        let mut logged_at = started_at;
        for (done_count, receiver) in (1..=packs.len()).zip(receivers.iter().cycle()) {
            match receiver.recv()? {
                Ok(pack) => {
                    entry_count += pack.count_entries();
                    batch.push(pack);
                }
                Err(error) => {
                    reader.confirm_location()?;
                    skip_causes.push(error);
                }
            }
            if entry_count >= MIN_BATCH_ENTRY_COUNT || done_count == packs.len() {
                store.adopt_packs(std::mem::take(&mut batch))?;
                entry_count = 0;
            }
            if logged_at.elapsed() > PROGRESS_LOG_INTERVAL {
                logged_at = Instant::now();
                let remaining_count = packs.len() - done_count;
                let remaining_s = started_at.elapsed().as_secs() * remaining_count as u64 / done_count as u64;
                tracing::info!(remaining_count, remaining_s, "indexing the packs of the archive");
            }
        }
        Ok(skip_causes)
    })
}

/// Schedules a check, which indexes its records, of each pack that the index lacks, or that was damaged and has changed.
pub fn register_packs(reader: &BucketReader, store: &Store, checked: &CheckedContents) -> Result<()> {
    reader.confirm_location()?;
    let is_indexed =
        |hash: &_| Ok::<_, StoreError>(store.find_pack_by_hash(hash)?.is_some() && !store.is_pack_damaged(hash)?);
    let listing = list_packs(&reader.bucket, |hash| !matches!(is_indexed(hash), Ok(true)))?;
    for pack in listing.packs {
        let Some(size_bytes) = pack.size_bytes else { continue };
        let is_damaged = store.is_pack_damaged(&pack.hash)?;
        if is_damaged && !reader.bucket.hash_object(&pack.get_name()).is_ok_and(|it| checked.is_new(&pack.hash, &it)) {
            continue;
        }
        let index_hash = pack.index_hashes.first().copied().unwrap_or(StoredPack::NO_INDEX_HASH);
        store.register_pack(StoredPack { hash: pack.hash, index_hash, size_bytes })?;
        if is_damaged {
            store.request_check(pack.hash, 0)?;
        }
    }
    // A directory that was unmounted meanwhile lists as empty.
    reader.confirm_location()?;
    listing.error.map_or(Ok(()), |error| Err(error.into()))
}

/// A pack without an intact index is scanned instead, and the scrub later writes its index again. One that
/// `is_damaged` is always scanned, so that its damaged records cannot displace their replacements in another pack.
fn read_entries(bucket: &Bucket, pack: &ListedPack, is_damaged: bool) -> Result<(StoredPack, Vec<PackEntry>)> {
    let size_bytes = pack.size_bytes.unwrap_or(0);
    let scan_entries = || bucket.read_object(&pack.get_name()).map(|bytes| scan_pack(&bytes).entries);
    for index_hash in &pack.index_hashes {
        let name = format_index_name(&pack.hash, index_hash);
        match bucket.read_object(&name) {
            Ok(bytes) if blake3::hash(&bytes) == *index_hash => {
                let mut entries = if is_damaged { scan_entries()? } else { decode_index(bytes)? };
                // The pack may have been truncated.
                entries.retain(|entry| {
                    entry.get_payload_offset() + u64::from(entry.envelope.header().size_bytes) <= size_bytes
                });
                return Ok((StoredPack { hash: pack.hash, index_hash: *index_hash, size_bytes }, entries));
            }
            Err(error @ BucketError::Unavailable(_)) => return Err(error.into()),
            _ => tracing::warn!(name, "the index of a pack is damaged or unreadable"),
        }
    }
    let stored = StoredPack { hash: pack.hash, index_hash: StoredPack::NO_INDEX_HASH, size_bytes };
    Ok((stored, scan_entries()?))
}
