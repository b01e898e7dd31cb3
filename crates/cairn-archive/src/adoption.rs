//! Indexing the packs of a station's own archive that its local index lacks. It reads their indexes, and no payloads.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cairn_store::{PackEntry, PreparedPack, Store, StoreError, StoredPack, map_in_parallel, scan_pack};

use crate::bucket::{Bucket, BucketError};
use crate::checked_contents::CheckedContents;
use crate::damage_markers::list_marked_packs;
use crate::objects::{ListedPack, format_index_name, list_and_visit_packs, list_packs};
use crate::pack_index::decode_index;
use crate::reader::BucketReader;
use crate::scrub::PresentPacks;

const READER_THREAD_COUNT: usize = 16;
/// The packs of one transaction have at least this many entries, so that they share its sync and its pages.
const MIN_BATCH_ENTRY_COUNT: usize = 50_000;
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Adopts the packs that the store lacks, and returns the errors of those that [`read_packs`] skips. A repeat continues with
/// the remaining packs.
pub fn adopt_packs(reader: &BucketReader, store: &Store) -> Result<Vec<anyhow::Error>> {
    // A check drops a damaged pack that has no payloads left. [`register_packs`] notices if it changes.
    let is_known =
        |hash: &_| Ok::<_, StoreError>(store.find_pack_by_hash(hash)?.is_some() || store.is_pack_damaged(hash)?);
    let (mut batch, mut entry_count) = (Vec::new(), 0);
    let add_pack = |pack: PreparedPack| {
        entry_count += pack.count_entries();
        batch.push(pack);
        if entry_count >= MIN_BATCH_ENTRY_COUNT {
            store.adopt_packs(std::mem::take(&mut batch))?;
            entry_count = 0;
        }
        Ok(())
    };
    let prepare_pack = |stored, entries| store.prepare_pack(stored, entries);
    let skip_causes = read_packs(reader, |hash| matches!(is_known(hash), Ok(true)), |_| None, prepare_pack, add_pack)?;
    if !batch.is_empty() {
        store.adopt_packs(batch)?;
    }
    Ok(skip_causes)
}

/// Runs `prepare_pack` on many threads for each pack that is not known, and passes the results to `add_pack`. The newest
/// comes first, so that one which replaced a damaged pack takes precedence. It skips the packs that cannot be listed or read
/// while the location works, and returns their errors. It makes no request for an undamaged pack that `reuse_pack` provides.
pub fn read_packs<Prepared: Send>(
    reader: &BucketReader,
    is_known: impl Fn(&blake3::Hash) -> bool,
    reuse_pack: impl Fn(&ListedPack) -> Option<Prepared> + Sync,
    prepare_pack: impl Fn(StoredPack, Vec<PackEntry>) -> Prepared + Sync,
    mut add_pack: impl FnMut(Prepared) -> Result<()>,
) -> Result<Vec<anyhow::Error>> {
    let bucket = &reader.bucket;
    let listing = list_packs(bucket, |hash| !is_known(hash))?;
    let packs: Vec<_> = listing.packs.into_iter().filter(|pack| pack.size_bytes.is_some()).collect();
    let mut skip_causes = Vec::from_iter(listing.error.map(anyhow::Error::from));
    let marked_hashes: HashSet<_> = list_marked_packs(bucket)?.into_iter().collect();
    let read_pack = |pack: &ListedPack| {
        let is_damaged = marked_hashes.contains(&pack.hash);
        if !is_damaged && let Some(prepared) = reuse_pack(pack) {
            return Ok(prepared);
        }
        let (stored, entries) =
            read_entries(bucket, pack, is_damaged).with_context(|| format!("cannot index {}", pack.get_name()))?;
        Ok(prepare_pack(stored, entries))
    };
    let (started_at, mut logged_at, mut done_count) = (Instant::now(), Instant::now(), 0);
    map_in_parallel(&packs, READER_THREAD_COUNT, read_pack, |result| {
        match result {
            Ok(pack) => add_pack(pack)?,
            Err(error) => {
                reader.confirm_location()?;
                skip_causes.push(error);
            }
        }
        done_count += 1;
        if logged_at.elapsed() > PROGRESS_LOG_INTERVAL {
            logged_at = Instant::now();
            let remaining_count = packs.len() as u64 - done_count;
            let remaining_s = started_at.elapsed().as_secs() * remaining_count / done_count;
            tracing::info!(remaining_count, remaining_s, "indexing the packs of the archive");
        }
        anyhow::Ok(())
    })?;
    Ok(skip_causes)
}

/// Schedules a check, which indexes its records, of each pack that the index lacks, or that was damaged and has changed.
/// Adds the indexed packs that it sees to `present`.
pub fn register_packs(
    reader: &BucketReader,
    store: &Store,
    checked: &CheckedContents,
    present: &mut PresentPacks,
) -> Result<()> {
    reader.confirm_location()?;
    let is_indexed =
        |hash: &_| Ok::<_, StoreError>(store.find_pack_by_hash(hash)?.is_some() && !store.is_pack_damaged(hash)?);
    let is_selected = |hash: &_| !matches!(is_indexed(hash), Ok(true));
    let listing = list_and_visit_packs(&reader.bucket, is_selected, |object| present.add_object(store, object))?;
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
