//! One station's archive, and its connection to the object store. `tiering`, `verification` and `scrub` add its other
//! methods, and `worker` schedules them.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use cairn_model::alias::AliasSet;
use cairn_store::{ArchiveBinding, IndexBuilder, Outage, Store, StoreError, StoredPack};
use parking_lot::Mutex;

use crate::adoption::{adopt_packs, read_packs, register_packs};
use crate::binding::{add_former_claim, read_bindings, read_former_claims, write_binding};
use crate::bucket::{Bucket, BucketError};
use crate::checked_contents::CheckedContents;
use crate::claim::{ClaimError, Connection, Owner, connect_location, find_bound_claim};
use crate::loss_declaration::{has_declaration, remove_declaration};
use crate::manifests::{ManifestFile, read_newest_manifest, upload_manifest};
use crate::objects::{ListedPack, PACK_DIRECTORY, parse_pack_name};
use crate::pack_links::PackLinks;
use crate::reader::BucketReader;
use crate::scrub::PresentPacks;
use crate::verification::read_clock_ms;

/// An outage voids receipts, so a connection that fails within this time is repeated first.
const MAX_REPEATED_FAILURE_DURATION: Duration = Duration::from_secs(5);
/// The worker's retries of this many failed adoptions take 51 s. Packs that fail the next one too count as damaged.
const MAX_ADOPTION_FAILURE_COUNT: u32 = 8;
/// A start does not wait for the adoption of a larger archive.
const MAX_PACK_COUNT_AT_START: usize = 200;

#[derive(Clone, Debug)]
pub struct ArchiveSettings {
    pub owner: Owner,
    /// Each gets a file that names the archive: the data directory, and the bundle, which outlasts a disk.
    pub binding_directories: Vec<PathBuf>,
    /// The share of the local capacity, from 0 to 1, above which local copies are freed.
    pub local_share: f64,
    /// The longest that a payload waits for its pack to fill.
    pub pack_delay: Duration,
    /// Every pack and index is verified once in this period.
    pub scrub_period: Duration,
    /// The scrub reads at least this much, so that a small archive is verified more often.
    pub scrub_bytes_per_day: u64,
}

/// The progress of the search for packs that are newer than the index. Nothing tells a restart from a restored disk, so
/// each start needs one. A pack that a later listing finds may be an upload in progress, and is not awaited.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PackSearch {
    NotListed,
    ListingFailed,
    /// A listing was complete, or an operator has declared the remainder lost.
    Listed,
    /// Each listed pack is also indexed, or counts as lost.
    Finished,
}

pub struct Archive {
    pub(crate) store: Store,
    pub(crate) reader: Arc<BucketReader>,
    pub(crate) settings: ArchiveSettings,
    /// Held by the one thread that frees local copies.
    pub(crate) release_lock: Mutex<()>,
    /// The failed attempts of each plan that has not been uploaded, by its number.
    pub(crate) upload_failure_counts: Mutex<BTreeMap<u32, u32>>,
    pub(crate) checked_contents: CheckedContents,
    pack_links: Mutex<PackLinks>,
    /// With the second argument of [`Store::announce_outage`].
    announced_outage: Mutex<(Option<Outage>, BTreeMap<u32, AliasSet>)>,
    /// The consecutive adoptions that have skipped a pack.
    adoption_failure_count: AtomicU32,
    /// An operator has declared the packs lost that the next adoption skips.
    accepts_skipped_packs: AtomicBool,
    pack_search: Mutex<PackSearch>,
    has_postponed_adoption: AtomicBool,
    /// See [`Self::announce_absent_packs`].
    is_location_compared: AtomicBool,
}

impl Archive {
    /// Makes no request. From now on, `store` reads its packs from `bucket`.
    pub fn new(store: Store, bucket: Bucket, settings: ArchiveSettings) -> Self {
        let reader = Arc::new(BucketReader::new(bucket));
        store.set_pack_reader(reader.clone());
        Self {
            store,
            reader,
            release_lock: Mutex::default(),
            upload_failure_counts: Mutex::default(),
            checked_contents: CheckedContents::default(),
            pack_links: Mutex::new(PackLinks::new(&settings)),
            announced_outage: Mutex::default(),
            adoption_failure_count: 0.into(),
            accepts_skipped_packs: false.into(),
            pack_search: Mutex::new(PackSearch::NotListed),
            has_postponed_adoption: false.into(),
            is_location_compared: false.into(),
            settings,
        }
    }

    pub(crate) fn format_location(&self) -> String {
        self.reader.bucket.get_location().to_string()
    }

    fn read_binding(&self) -> Result<Option<ArchiveBinding>> {
        Ok(self
            .store
            .read_archive_state()?
            .binding
            .or_else(|| read_bindings(&self.settings.binding_directories).into_iter().next()))
    }

    fn bind_location(&self, binding: ArchiveBinding) -> Result<()> {
        let previous = self.store.read_archive_state()?.binding;
        if previous.as_ref() != Some(&binding) {
            self.is_location_compared.store(false, Ordering::Relaxed);
            if let Some(previous) = previous.filter(|previous| previous.claim_id != binding.claim_id) {
                previous.claim_id.iter().for_each(|id| add_former_claim(&self.settings.binding_directories, id));
                self.store.request_all_checks()?;
            }
            self.store.set_archive_synchronized(false)?;
            self.store.bind_archive(binding.clone())?;
        }
        write_binding(&self.settings.binding_directories, &binding);
        Ok(())
    }

    /// Claims or checks the location. If the archive works although its claim cannot be read, it returns that error.
    pub fn connect_location(&self) -> Result<Option<String>> {
        let (started_at, mut result) = (Instant::now(), self.open_connection());
        if result.is_err() && !self.reader.is_location_failing() && started_at.elapsed() < MAX_REPEATED_FAILURE_DURATION
        {
            result = self.open_connection();
        }
        self.reader.set_connection(result.as_ref().cloned().map_err(|error| format!("{error:#}")), started_at);
        self.announce_outage()?;
        Ok(result?.substitute.map(|substitute| substitute.claim_error))
    }

    fn open_connection(&self) -> Result<Connection> {
        let ArchiveSettings { owner, binding_directories, .. } = &self.settings;
        let bucket = match self.reader.bucket.pin_directory() {
            Err(BucketError::NotFound(_)) => self.reader.bucket.clone(),
            result => result.map_err(ClaimError::from)?,
        };
        let (binding, former_ids) = (self.read_binding()?, read_former_claims(binding_directories));
        let connection = match connect_location(&bucket, &self.store, owner, binding.as_ref(), &former_ids) {
            // An index from a backup may predate the replacement of its archive, which the bundle records.
            Err(error @ ClaimError::Misconfigured(_)) => {
                find_bound_claim(&bucket, owner, &read_bindings(binding_directories)).ok_or(error)?
            }
            result => result?,
        };
        if !self.store.is_rebuilding() {
            self.pack_links.lock().migrate_links(&bucket, &connection, &self.store);
        }
        let claim_id = Some(connection.claim_id.clone());
        self.bind_location(ArchiveBinding { location: self.format_location(), claim_id })?;
        Ok(connection)
    }

    /// Lets the station free local copies into the archive that is at its location now.
    pub fn record_confirmation(&self) -> Result<()> {
        self.reader.record_confirmation(&self.store)
    }

    /// Notices an outage and its end while the thread that calls [`Self::connect_location`] has been busy for `interval`.
    pub fn probe_location(&self, interval: Duration) -> Result<()> {
        let error = self.reader.probe_location(interval);
        self.announce_outage()?;
        error.map_or(Ok(()), |error| Err(anyhow::anyhow!(error)))
    }

    /// Tells the store's listener which payloads cannot be read, if that has changed.
    pub(crate) fn announce_outage(&self) -> Result<()> {
        let (announced_outage, aliases_by_pack) = &mut *self.announced_outage.lock();
        if *announced_outage == Some(Outage::AllPacks) && !self.reader.is_location_failing() {
            self.mark_absent_packs()?;
        }
        let outage = self.store.find_outage(self.reader.is_location_failing())?;
        if announced_outage.as_ref() != Some(&outage) {
            self.store.announce_outage(&outage, aliases_by_pack)?;
            *announced_outage = Some(outage);
        }
        Ok(())
    }

    /// Frees the pack's local copies, unless the announced outage includes it. The receipts of those count as of local
    /// payloads, and an outage that goes on is not announced again.
    pub(crate) fn release_pack(&self, number: u32) -> Result<()> {
        match &self.announced_outage.lock().0 {
            Some(Outage::AllPacks) => Ok(()),
            Some(Outage::Packs(numbers)) if numbers.contains(&number) => Ok(()),
            _ => Ok(self.store.release_pack(number)?),
        }
    }

    /// Lists the archive for packs that the index has dropped or overlooked, which their checks index, and for absent ones.
    pub fn register_packs(&self) -> Result<()> {
        if !self.store.read_archive_state()?.is_synchronized {
            return Ok(());
        }
        let mut present = PresentPacks::default();
        let result = register_packs(&self.reader, &self.store, &self.checked_contents, &mut present).and_then(|()| {
            self.mark_unlisted_packs(&present)?;
            self.announce_outage()?;
            let is_awaited = *self.pack_search.lock() != PackSearch::Finished;
            if is_awaited { Ok(self.store.request_unread_checks(read_clock_ms())?) } else { Ok(()) }
        });
        self.advance_pack_search(if result.is_ok() { PackSearch::Listed } else { PackSearch::ListingFailed });
        result
    }

    /// Compares the index with a location that may be an incomplete copy of its archive, once per start and binding.
    fn announce_absent_packs(&self) -> Result<()> {
        if !self.is_location_compared.load(Ordering::Relaxed) && self.store.find_last_pack()?.is_some() {
            self.mark_absent_packs()?;
            self.announce_outage()?;
        }
        self.is_location_compared.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn advance_pack_search(&self, next: PackSearch) {
        let mut search = self.pack_search.lock();
        *search = next.max(*search);
    }

    /// Indexes the packs that the store lacks, unless it has done so before. The state machine knows of their payloads
    /// only once the store has been opened again. It fails if it had to skip a pack, after indexing the others, unless
    /// that pack counts as lost. The listings then go on trying it.
    pub fn synchronize_index(&self) -> Result<()> {
        if self.store.read_archive_state()?.is_synchronized || self.store.is_rebuilding() {
            return Ok(());
        }
        self.announce_absent_packs()?;
        let mut skip_causes = adopt_packs(&self.reader, &self.store)?;
        self.reader.confirm_location()?;
        let is_declared = self.accepts_skipped_packs.load(Ordering::Relaxed);
        if !skip_causes.is_empty() && !is_declared && !self.count_adoption_failure(&skip_causes)? {
            return Err(skip_causes.remove(0));
        }
        skip_causes.iter().for_each(|cause| tracing::error!("a pack counts as lost: {cause:#}"));
        self.store.request_unread_checks(read_clock_ms())?;
        self.store.set_archive_synchronized(true)?;
        self.advance_pack_search(PackSearch::Listed);
        self.adoption_failure_count.store(0, Ordering::Relaxed);
        if self.accepts_skipped_packs.swap(false, Ordering::Relaxed) {
            remove_declaration(&self.settings.binding_directories);
        }
        Ok(())
    }

    /// Passes the archive's packs to the rebuild of the index, and returns whether those were all. It gives up once an attempt
    /// has added none, so that an outage does not withhold the local payloads. [`Self::synchronize_index`] adopts the rest.
    pub fn add_packs(&self, builder: &mut IndexBuilder) -> Result<bool, StoreError> {
        let (mut added_hashes, preparer) = (HashSet::new(), builder.begin_packs()?);
        let reuse_pack = |pack: &ListedPack| {
            let is_listed = |stored: &StoredPack| {
                pack.size_bytes == Some(stored.size_bytes) && pack.index_hashes.contains(&stored.index_hash)
            };
            Some((pack.hash, preparer.reuse_rows(&pack.hash, is_listed)?))
        };
        let prepare_pack = |stored: StoredPack, entries| (stored.hash, preparer.prepare_rows(stored, entries));
        while self.reader.is_connected() {
            let (known_hashes, mut builder_result) = (added_hashes.clone(), Ok(()));
            let add_pack = |(hash, rows)| {
                added_hashes.insert(hash);
                builder_result = builder.add_pack(rows);
                Ok(builder_result.clone()?)
            };
            let result =
                read_packs(&self.reader, |hash| known_hashes.contains(hash), reuse_pack, prepare_pack, add_pack)
                    .and_then(|skip_causes| skip_causes.into_iter().next().map_or(Ok(()), Err))
                    .and_then(|()| Ok(self.reader.confirm_location()?));
            builder_result?;
            let Err(error) = result else { return Ok(true) };
            tracing::warn!("the rebuild cannot read every pack: {error:#}");
            if added_hashes.len() == known_hashes.len() {
                break;
            }
        }
        if self.reader.bucket.is_cancelled() { Err(StoreError::RebuildCancelled) } else { Ok(false) }
    }

    /// Returns whether the skipped packs count as damaged, by the rule that [`crate::verification`] has for indexed ones.
    fn count_adoption_failure(&self, skip_causes: &[anyhow::Error]) -> Result<bool> {
        Ok(self.adoption_failure_count.fetch_add(1, Ordering::Relaxed) >= MAX_ADOPTION_FAILURE_COUNT
            && skip_causes.iter().all(|cause| matches!(cause.downcast_ref(), Some(BucketError::Failed(_))))
            && self.store.find_last_pack()?.is_some()
            && self.can_read_other_pack(0)?)
    }

    /// Returns whether the location may have packs that the index lacks, and that no operator has declared lost.
    pub fn has_unindexed_packs(&self) -> Result<bool> {
        if *self.pack_search.lock() == PackSearch::Listed && !self.store.has_unread_packs()? {
            // The state machine must know of the recovered payloads first.
            self.store.wait_for_notices();
            self.advance_pack_search(PackSearch::Finished);
        }
        let is_finished = *self.pack_search.lock() == PackSearch::Finished;
        Ok(!(is_finished && self.store.read_archive_state()?.is_synchronized)
            && self.read_binding()?.is_none_or(|binding| binding.claim_id.is_some()))
    }

    /// Connects and synchronizes for a node's start, and returns the files of the newest archived manifest. The only error is
    /// a new location that cannot work; the worker repeats whatever else fails, and reports it.
    pub fn connect_at_start(&self) -> Result<Vec<ManifestFile>> {
        let location = self.format_location();
        let is_known = self.read_binding()?.is_some_and(|binding| binding.location == location);
        let log_error =
            |error: anyhow::Error| tracing::warn!(location, "starting despite the archive's error: {error:#}");
        if has_declaration(&self.settings.binding_directories) {
            self.declare_loss().map(drop).unwrap_or_else(log_error);
        }
        if let Err(error) = self.connect_location() {
            if !is_known && matches!(error.downcast_ref(), Some(ClaimError::Misconfigured(_))) {
                return Err(error).with_context(|| format!("archive {location} cannot be used"));
            }
            log_error(error);
            return Ok(Vec::new());
        }
        if !is_known {
            // No receipt may count for a pack that the move has missed, however long the listing takes.
            self.announce_absent_packs().unwrap_or_else(log_error);
        }
        let has_many_packs = self.has_many_packs_to_compare();
        self.has_postponed_adoption.store(has_many_packs, Ordering::Relaxed);
        if !has_many_packs {
            self.synchronize_index().unwrap_or_else(log_error);
        }
        self.check_marked_packs().unwrap_or_else(log_error);
        let search = read_newest_manifest(&self.reader.bucket, 0).map_err(|error| log_error(error.into()));
        Ok(search.map(|search| search.files).unwrap_or_default())
    }

    /// Returns false also after an error, which [`Self::synchronize_index`] then reports.
    fn has_many_packs_to_compare(&self) -> bool {
        let mut pack_count = 0;
        if self.store.read_archive_state().is_ok_and(|state| !state.is_synchronized) && !self.store.is_rebuilding() {
            let _ = self.reader.bucket.visit_objects(PACK_DIRECTORY, |object| {
                pack_count += usize::from(parse_pack_name(object.location.as_ref()).is_some());
                pack_count <= MAX_PACK_COUNT_AT_START
            });
        }
        pack_count > MAX_PACK_COUNT_AT_START
    }

    /// Returns whether [`Self::connect_at_start`] has left the packs to the worker, because they are many.
    pub fn has_postponed_adoption(&self) -> bool {
        self.has_postponed_adoption.load(Ordering::Relaxed)
    }

    /// Passes the files of the newest archived manifest to `publish` if its number exceeds `number`, and fails if one may be newer still.
    pub fn read_newer_manifest(&self, number: u64, publish: impl FnMut(ManifestFile)) -> Result<()> {
        let search = read_newest_manifest(&self.reader.bucket, number + 1)?;
        search.files.into_iter().for_each(publish);
        search.error.map_or(Ok(()), Err).context("cannot read the newest archived manifest")?;
        Ok(self.reader.confirm_location()?)
    }

    pub fn upload_manifest(&self, manifest: &ManifestFile) -> Result<()> {
        upload_manifest(&self.reader.open_for_writing()?, manifest)
    }

    /// Ends an outage by treating what cannot be read as lost: every pack if the location does not work, and otherwise
    /// those whose last check failed, or that a failed listing or the next adoption skips. It deletes no object. Returns the
    /// number of removed payloads.
    pub fn declare_loss(&self) -> Result<u64> {
        let is_location_lost = match self.connect_location() {
            Ok(_) => false,
            Err(error) if matches!(error.downcast_ref(), None | Some(ClaimError::Store(_))) => return Err(error),
            Err(_) => true,
        };
        let (mut number, mut removed_count) = (0, 0);
        while let Some(pack) = self.store.find_pack_after(number)? {
            anyhow::ensure!(!self.reader.bucket.is_cancelled(), "the node is stopping");
            number = pack.number;
            if is_location_lost || pack.failure_count > 0 {
                removed_count += self.store.handle_damaged_pack(number, |_| Ok(Bytes::new()))?;
            }
        }
        if is_location_lost {
            let binding = self.read_binding()?;
            // A rebuilt index has no binding of its own.
            binding
                .iter()
                .flat_map(|it| &it.claim_id)
                .for_each(|id| add_former_claim(&self.settings.binding_directories, id));
            let location = binding.map_or_else(|| self.format_location(), |binding| binding.location);
            self.bind_location(ArchiveBinding { location, claim_id: None })?;
        }
        if is_location_lost || self.store.read_archive_state()?.is_synchronized {
            remove_declaration(&self.settings.binding_directories);
        } else {
            self.accepts_skipped_packs.store(true, Ordering::Relaxed);
        }
        if *self.pack_search.lock() == PackSearch::ListingFailed {
            self.advance_pack_search(PackSearch::Listed);
        }
        self.checked_contents.record_loss();
        self.announce_outage()?;
        tracing::error!(is_location_lost, removed_count, "an operator has declared the unreadable packs lost");
        Ok(removed_count)
    }
}
