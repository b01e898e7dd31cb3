//! Connects a starting station to its object store.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use arc_swap::ArcSwap;
use cairn_archive::{
    Archive, ArchiveControl, ArchiveSettings, ArchiveWorker, Bucket, ClaimError, Location, ManifestFile, NodeCallbacks,
    Owner, check_location,
};
use cairn_store::{ArchiveState, Notice, Store, StoreConfig};

use super::{ArchiveConfig, ArchiveContext, ArchiveHandle, OpenedStore, open_with_manifest};
use crate::Snapshot;
use crate::config::Config;
use crate::fleet::Assembler;
use crate::fleet::pages::{FileVersion, encode_record_file};
use crate::index_rebuild::{RebuildOutcome, start_rebuild};

impl ArchiveHandle for ArchiveControl {
    fn get_location(&self) -> &str {
        self.get_location()
    }

    fn get_error(&self) -> Option<String> {
        self.get_error()
    }

    fn get_local_share(&self) -> f64 {
        self.get_settings().local_share
    }

    fn get_scrub_period(&self) -> Duration {
        self.get_settings().scrub_period
    }

    fn needs_confirmation(&self) -> bool {
        self.needs_confirmation()
    }

    fn record_confirmation(&self, store: &Store) -> Result<()> {
        self.record_confirmation(store)
    }

    fn declare_loss(&self) {
        self.declare_loss();
    }
}

impl Config {
    fn list_binding_directories(&self) -> Vec<PathBuf> {
        [self.data_directory.clone()].into_iter().chain(self.get_bundle_directory()).collect()
    }

    fn build_owner(&self, fleet_hash: blake3::Hash) -> Owner {
        Owner { node: self.name.clone(), fleet: fleet_hash.to_string() }
    }

    /// Fails if a start would refuse the archive's location, as far as reads can tell. Returns a warning if that does not
    /// answer, which prevents no start.
    pub fn check_archive_location(&self, fleet_hash: blake3::Hash, state: &ArchiveState) -> Result<Option<String>> {
        if self.archive.is_none() {
            return Ok(None);
        }
        let (bucket, owner) = (self.open_bucket()?, self.build_owner(fleet_hash));
        let directories = self.list_binding_directories();
        let result = run_outside_runtime(|| check_location(&bucket, &owner, state, &directories));
        match result {
            Err(ClaimError::Outage(cause)) => {
                Ok(Some(format!("cannot check archive {}: {cause}", bucket.get_location())))
            }
            result => {
                result.map(|()| None).with_context(|| format!("archive {} cannot be used", bucket.get_location()))
            }
        }
    }

    /// Makes no request.
    pub fn open_bucket(&self) -> Result<Bucket> {
        let ArchiveConfig { location, endpoint, region, .. } = self.archive.as_ref().context("[archive] is not set")?;
        let base_directory = self.get_bundle_directory().unwrap_or_default();
        let location = Location::parse(location, &base_directory, endpoint.as_deref(), region.as_deref());
        location.and_then(Bucket::open).context("[archive] is invalid")
    }
}

/// The archive's requests block on a runtime of their own, which the caller's thread may forbid.
fn run_outside_runtime<T: Send>(operation: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(operation).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub fn open_with_archive(
    config: &Config,
    archive_config: &ArchiveConfig,
    store_config: &StoreConfig,
    assembler: &mut Assembler,
    context: ArchiveContext,
) -> Result<OpenedStore> {
    let settings = ArchiveSettings {
        owner: config.build_owner(context.fleet_hash),
        binding_directories: config.list_binding_directories(),
        local_share: archive_config.local_share,
        pack_delay: Duration::from_secs(archive_config.pack_delay_s.into()),
        scrub_period: Duration::from_secs(archive_config.scrub_period_s.into()),
        scrub_bytes_per_day: archive_config.scrub_bytes_per_day,
    };
    let open_store = |assembler: &mut Assembler| {
        let (store, restored) = open_with_manifest(store_config, assembler)?;
        let archive = Arc::new(Archive::new(store.clone(), config.open_bucket()?, settings.clone()));
        anyhow::Ok((store, restored, archive))
    };
    let (mut archived_manifest, mut has_rebuilt) = (Vec::new(), false);
    let (store, restored, archive, index_rebuild) = loop {
        let (mut store, mut restored, mut archive) = open_store(assembler)?;
        let initial_count = store.read_archive_state()?.packed_count;
        for file in run_outside_runtime(|| archive.connect_at_start())? {
            match assembler.apply_record_file(file.bytes) {
                Ok(records) => archived_manifest.extend(records),
                Err(error) => tracing::error!("starting without a file of the archived manifest: {error:#}"),
            }
        }
        let previous_fleet = assembler.get_fleet();
        assembler.take_changes();
        store.set_fleet(assembler.get_fleet());
        if !has_rebuilt && archive.has_postponed_adoption() && store.request_rebuild()? {
            has_rebuilt = true;
            continue;
        }
        if store.read_archive_state()?.packed_count != initial_count
            || assembler.get_fleet().model != previous_fleet.model
        {
            if store.is_rebuilding() {
                // The rebuild needs a connected archive.
                continue;
            }
            drop((archive, store));
            (store, restored, archive) = open_store(assembler)?;
        }
        let source = archive.clone();
        match start_rebuild(&store, move |builder| source.add_packs(builder), &context.request_restart)? {
            RebuildOutcome::Built => has_rebuilt = true,
            RebuildOutcome::Running(index_rebuild) => break (store, restored, archive, index_rebuild),
        }
    };
    let aliases = store.read_unverified_aliases()?;
    (store_config.listener)(Notice::VerificationChanged { aliases, is_verified: false });
    let poll_manifest = Box::new(build_manifest_poller(context.snapshot));
    let publish_manifest = Box::new(move |manifest: ManifestFile| (context.publish_manifest)(manifest.bytes));
    let request_restart = Box::new(move || (context.request_restart)());
    let callbacks = NodeCallbacks { request_restart, poll_manifest, publish_manifest };
    let worker = ArchiveWorker::spawn(archive, callbacks)?;
    Ok(OpenedStore {
        store,
        restored,
        archive: Some(worker.get_control()),
        archive_worker: Some(Box::new(worker)),
        index_rebuild,
        archived_manifest,
    })
}

fn build_manifest_poller(snapshot: Arc<ArcSwap<Snapshot>>) -> impl FnMut() -> Option<ManifestFile> {
    let mut polled_pages = Weak::new();
    move || {
        let pages = snapshot.load().operator_pages.clone();
        if std::mem::replace(&mut polled_pages, Arc::downgrade(&pages)).ptr_eq(&polled_pages) {
            return None;
        }
        let bytes = encode_record_file(FileVersion::One, pages.list_applied_records().iter()).into();
        Some(ManifestFile { number: pages.get_manifest_number(), bytes })
    }
}
