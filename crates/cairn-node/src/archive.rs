//! Opens the store together with its archive in an object store, if `[archive]` is configured.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cairn_model::storage::RestoredState;
use cairn_store::{Store, StoreConfig};
use serde::{Deserialize, Serialize};

use crate::config::Config;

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
    #[serde(default = "get_default_scrub_bytes_per_day")]
    pub scrub_bytes_per_day: u64,
}

fn get_default_local_share() -> f64 {
    0.5
}

fn get_default_pack_delay_s() -> u32 {
    600
}

fn get_default_scrub_bytes_per_day() -> u64 {
    100_000_000_000
}

/// The archive's location, and why its last step failed, if it did. Neither contains credentials.
pub(crate) struct ArchiveHealth {
    pub location: String,
    pub error: Option<String>,
}

pub(crate) type HealthReader = Arc<dyn Fn() -> ArchiveHealth + Send + Sync>;

pub(crate) struct OpenedStore {
    pub store: Store,
    pub restored: RestoredState,
    pub archive_health: Option<HealthReader>,
    /// Dropping it stops the archive's thread.
    pub archive_worker: Option<Box<dyn Send + Sync>>,
}

/// What the archive needs to know of its node.
#[cfg_attr(not(feature = "archive"), expect(dead_code))]
pub(crate) struct ArchiveContext {
    /// The hash of the fleet's certificate.
    pub fleet_hash: blake3::Hash,
    /// Restarts the node, so that the state machine learns of packs that were indexed after its start.
    pub request_restart: Box<dyn Fn() + Send>,
}

pub(crate) fn open_store(config: &Config, store_config: &StoreConfig, context: ArchiveContext) -> Result<OpenedStore> {
    if let Some(archive) = &config.archive {
        let is_station = store_config.fleet.nodes[store_config.node.index()].get_storage_profile().is_archive;
        ensure!(is_station, "[archive] is set, but only a station has an archive");
        let base_directory = config.path.as_ref().map_or(PathBuf::new(), |path| path.with_file_name(""));
        return open_with_archive(archive, &base_directory, store_config, context);
    }
    let (store, restored) = Store::open(store_config)?;
    let state = store.read_archive_state()?;
    let location = state.binding.map(|binding| binding.location).unwrap_or_default();
    let packed_count = state.packed_count;
    ensure!(packed_count == 0, "{packed_count} payloads are only in the archive {location}, but [archive] is not set");
    Ok(OpenedStore { store, restored, archive_health: None, archive_worker: None })
}

#[cfg(not(feature = "archive"))]
fn open_with_archive(
    _: &ArchiveConfig,
    _: &std::path::Path,
    _: &StoreConfig,
    _: ArchiveContext,
) -> Result<OpenedStore> {
    anyhow::bail!("[archive] is set, but this executable was built without the Cargo feature `archive`")
}

#[cfg(feature = "archive")]
fn open_with_archive(
    config: &ArchiveConfig,
    base_directory: &std::path::Path,
    store_config: &StoreConfig,
    context: ArchiveContext,
) -> Result<OpenedStore> {
    use anyhow::Context;
    use cairn_archive::{Archive, ArchiveSettings, ArchiveStatus, Bucket, Location, Owner};

    let location =
        Location::parse(&config.location, base_directory, config.endpoint.as_deref(), config.region.as_deref())
            .context("[archive] is invalid")?;
    let node = store_config.fleet.nodes[store_config.node.index()].name.clone();
    let settings = ArchiveSettings {
        owner: Owner { node, fleet: context.fleet_hash.to_string() },
        local_share: config.local_share,
        pack_delay: std::time::Duration::from_secs(config.pack_delay_s.into()),
        scrub_bytes_per_day: config.scrub_bytes_per_day,
    };
    let open_store = || {
        let (store, restored) = Store::open(store_config)?;
        let archive = Archive::new(store.clone(), Bucket::open(location.clone())?, settings.clone());
        anyhow::Ok((store, restored, archive))
    };
    let (mut store, mut restored, mut archive) = open_store()?;
    let initial_count = store.read_archive_state()?.packed_count;
    // The archive's requests block on a runtime of their own, which the caller's thread may forbid.
    let result = std::thread::scope(|scope| scope.spawn(|| archive.connect_at_start()).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    if store.read_archive_state()?.packed_count != initial_count {
        drop((archive, store));
        (store, restored, archive) = open_store()?;
    }
    let worker = archive.spawn_worker(context.request_restart)?;
    let read_status = worker.build_status_reader();
    let read_health = move || {
        let ArchiveStatus { location, error } = read_status();
        ArchiveHealth { location, error }
    };
    Ok(OpenedStore {
        store,
        restored,
        archive_health: Some(Arc::new(read_health)),
        archive_worker: Some(Box::new(worker)),
    })
}
