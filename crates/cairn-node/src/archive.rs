//! Opens the store together with its archive in an object store, if `[archive]` is configured.

#[cfg(feature = "archive")]
mod connection;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use arc_swap::ArcSwap;
use bytes::Bytes;
use cairn_model::record::Record;
use cairn_model::storage::RestoredState;
use cairn_store::{ArchiveState, RebuildLimits, Store, StoreConfig};
use serde::{Deserialize, Serialize};

use crate::Snapshot;
use crate::config::Config;
use crate::fleet::Assembler;
use crate::index_rebuild::{IndexRebuild, RebuildOutcome, RestartRequest, start_rebuild};

/// The table `[archive]` of a station's `node.toml`. docs/object-storage.md explains each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// `s3://BUCKET`, or a directory.
    pub location: String,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    #[serde(default = "get_default_local_share")]
    pub local_share: f64,
    #[serde(default = "get_default_pack_delay_s")]
    pub pack_delay_s: u32,
    #[serde(default = "get_default_scrub_period_s")]
    pub scrub_period_s: u32,
    #[serde(default = "get_default_scrub_bytes_per_day")]
    pub scrub_bytes_per_day: u64,
}

fn get_default_local_share() -> f64 {
    0.5
}

fn get_default_pack_delay_s() -> u32 {
    600
}

fn get_default_scrub_period_s() -> u32 {
    90 * 86_400
}

fn get_default_scrub_bytes_per_day() -> u64 {
    100_000_000_000
}

/// What the rest of the node may ask of its archive. Only two calls wait, and no text contains credentials.
pub(crate) trait ArchiveHandle: Send + Sync {
    fn get_location(&self) -> &str;
    /// Returns why a task's last attempt failed.
    fn get_error(&self) -> Option<String>;
    fn get_local_share(&self) -> f64;
    fn get_scrub_period(&self) -> Duration;
    fn needs_confirmation(&self) -> bool;
    /// Waits for the object store.
    fn record_confirmation(&self, store: &Store) -> Result<()>;
    /// Waits for the local disk.
    fn declare_loss(&self);
}

pub(crate) struct OpenedStore {
    pub store: Store,
    pub restored: RestoredState,
    pub archive: Option<Arc<dyn ArchiveHandle>>,
    /// Dropping it stops the archive's threads.
    pub archive_worker: Option<Box<dyn Send + Sync>>,
    pub index_rebuild: Option<IndexRebuild>,
    /// The pages of the newest manifest in the archive.
    pub archived_manifest: Vec<Record>,
}

/// What the archive needs to know of its node.
#[cfg_attr(not(feature = "archive"), expect(dead_code))]
pub(crate) struct ArchiveContext {
    /// The hash of the fleet's certificate.
    pub fleet_hash: blake3::Hash,
    pub snapshot: Arc<ArcSwap<Snapshot>>,
    /// Restarts the node, so that the state machine learns of payloads that were indexed after its start.
    pub request_restart: RestartRequest,
    /// Takes the record file of an archived manifest that the start could not read.
    pub publish_manifest: Box<dyn Fn(Bytes) + Send>,
}

impl Config {
    fn get_bundle_directory(&self) -> Option<PathBuf> {
        self.path.as_ref().map(|path| path.with_file_name(""))
    }

    /// Refuses an `[archive]` that the node cannot use, or its absence if `state` needs one. Makes no request.
    pub fn check_archive(&self, store_config: &StoreConfig, state: &ArchiveState) -> Result<()> {
        if self.archive.is_none() {
            let location = state.binding.as_ref().map_or("", |binding| &binding.location);
            let count = state.packed_count;
            ensure!(count == 0, "{count} payloads are only in the archive {location}, but [archive] is not set");
            return Ok(());
        }
        let is_station = store_config.fleet.nodes[store_config.node.index()].get_storage_profile().is_archive;
        ensure!(is_station, "[archive] is set, but only a station has an archive");
        #[cfg(feature = "archive")]
        return self.open_bucket().map(drop);
        #[cfg(not(feature = "archive"))]
        anyhow::bail!("[archive] is set, but this executable was built without the Cargo feature `archive`");
    }
}

/// Opens the store, and applies the operator's records in it to `assembler`. The result follows the manifest then in force.
fn open_with_manifest(store_config: &StoreConfig, assembler: &mut Assembler) -> Result<(Store, RestoredState)> {
    let sum_versions = |assembler: &Assembler| assembler.get_pages().get_manifest_pages().sum_versions();
    loop {
        let (fleet, version_sum) = (assembler.get_fleet(), sum_versions(assembler));
        let (store, mut restored) = Store::open(&StoreConfig {
            fleet: fleet.clone(),
            rebuild_limits: RebuildLimits::BACKGROUND,
            ..store_config.clone()
        })?;
        assembler.restore_records(&mut restored.entries);
        // The kinds decide what an opening restores, and the members' keys what it takes back from the quarantine.
        let may_take_back =
            sum_versions(assembler) != version_sum && store.read_damage_report()?.quarantine.has_records();
        if assembler.take_changes().fleet.is_none_or(|next| next.model == fleet.model) && !may_take_back {
            store.set_fleet(assembler.get_fleet());
            return Ok((store, restored));
        }
    }
}

/// Afterwards, `assembler` has the newest manifest and plan that the store and the archive have.
pub(crate) fn open_store(
    config: &Config,
    store_config: &StoreConfig,
    assembler: &mut Assembler,
    context: ArchiveContext,
) -> Result<OpenedStore> {
    let store_config = &StoreConfig { bundle_directory: config.get_bundle_directory(), ..store_config.clone() };
    config.check_archive(store_config, &ArchiveState::default())?;
    #[cfg(feature = "archive")]
    if let Some(archive) = &config.archive {
        return connection::open_with_archive(config, archive, store_config, assembler, context);
    }
    loop {
        let (store, restored) = open_with_manifest(store_config, assembler)?;
        config.check_archive(store_config, &store.read_archive_state()?)?;
        if let RebuildOutcome::Running(index_rebuild) = start_rebuild(&store, |_| Ok(false), &context.request_restart)?
        {
            let archived_manifest = Vec::new();
            return Ok(OpenedStore {
                store,
                restored,
                archive: None,
                archive_worker: None,
                index_rebuild,
                archived_manifest,
            });
        }
    }
}
