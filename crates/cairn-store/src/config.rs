//! What a driver decides about a store before opening it.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::item::Item;
use cairn_model::record::Signer;
use cairn_model::storage::{StorageClass, StorageProfile, Unreadable, get_capacity_bytes};

use crate::directory::measure_file_system;
use crate::rebuild::RebuildLimits;

#[derive(Clone)]
pub struct StoreConfig {
    pub directory: PathBuf,
    /// A directory that outlasts the disk of `directory`, and records which store is current.
    pub bundle_directory: Option<PathBuf>,
    /// A member of `fleet`.
    pub node: NodeId,
    pub fleet: Arc<Fleet>,
    /// Without it, the store checks no fleet, and adopts no record that only its signature identifies.
    pub owner_fleet: Option<OwnerFleet>,
    /// Bounds the disk blocks of everything that the store writes.
    pub storage_bytes: u64,
    /// The page cache of the index's writer. It also bounds that of each reader.
    pub index_cache_bytes: u64,
    pub rebuild_limits: RebuildLimits,
    /// Must return quickly. [`Notice::Corrupted`] arrives in order with the callbacks of writes and transactions.
    pub listener: Arc<dyn Fn(Notice) + Send + Sync>,
    /// Runs after each commit, once reads can see it. Must return quickly.
    pub commit_listener: Arc<dyn Fn() + Send + Sync>,
    /// Counts the payloads that openings removed because their records were gone, apart from the sole copies in
    /// [`cairn_model::storage::RestoredState::lost`]. Clones share it, because one start may open the store repeatedly.
    pub missing_record_count: Arc<AtomicU64>,
    pub fault_injector: FaultInjector,
    pub read_fault_injector: Option<ReadFaultInjector>,
}

/// What tells the node's fleet from any other.
#[derive(Clone)]
pub struct OwnerFleet {
    /// Of the fleet's CA certificate.
    pub hash: blake3::Hash,
    pub signer: Arc<dyn Signer>,
}

impl StoreConfig {
    /// Returns a configuration that ignores notices and injects no faults.
    pub fn new(directory: impl Into<PathBuf>, node: NodeId, fleet: Arc<Fleet>, storage_bytes: u64) -> Self {
        let (listener, fault_injector) = (Arc::new(drop), Arc::new(|_| Ok(())));
        let index_cache_bytes = fleet.nodes[node.index()].get_storage_profile().index_cache_bytes;
        Self {
            directory: directory.into(),
            bundle_directory: None,
            node,
            fleet,
            owner_fleet: None,
            storage_bytes,
            index_cache_bytes,
            rebuild_limits: RebuildLimits::FOREGROUND,
            listener,
            commit_listener: Arc::new(|| ()),
            missing_record_count: Arc::default(),
            fault_injector,
            read_fault_injector: None,
        }
    }

    /// Returns the space for payloads if no other file took any: that of the quota, or of a smaller file system.
    pub fn measure_nominal_capacity(&self) -> u64 {
        let file_system_bytes = measure_file_system(&self.directory).map_or(u64::MAX, |space| space.total_bytes);
        get_capacity_bytes(self.storage_bytes.min(file_system_bytes))
    }

    pub(crate) fn get_node_name(&self) -> &str {
        &self.fleet.nodes[self.node.index()].name
    }

    pub(crate) fn get_profile(&self) -> StorageProfile {
        self.fleet.nodes[self.node.index()].get_storage_profile()
    }

    /// Returns an eighth of the space that payloads may not use. The index's log gets two such shares, the reserved space and
    /// the quarantine one each, headers two, the zeros ahead of puts a half, and control records the rest.
    pub(crate) fn get_reserve_share_bytes(&self) -> u64 {
        let file_system_bytes = measure_file_system(&self.directory).map_or(u64::MAX, |space| space.total_bytes);
        let storage_bytes = self.storage_bytes.min(file_system_bytes);
        (storage_bytes - get_capacity_bytes(storage_bytes)) / 8
    }
}

/// What the store found out about its content while it was open.
#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    /// A payload, whole or partial, failed verification or could not be read. The store no longer holds it.
    Corrupted { alias: Alias, size_bytes: u32 },
    /// The payloads were indexed from a pack without being read, or that pack has now been verified.
    VerificationChanged { aliases: AliasSet, is_verified: bool },
    /// A payload that the store lacked, or held in part, was verified in a pack. The store now holds it whole.
    Recovered(Arc<Item>),
    /// The disk can read a record again that it could not. The store holds its payload whole.
    Restored { item: Arc<Item>, class: StorageClass },
    /// Replaces the previous notice of this kind. Payloads that are stored after it are readable.
    ReadabilityChanged(Unreadable),
    /// Whether the object store may have packs whose payloads the state machine has not heard of.
    UnindexedPacksChanged { has_unindexed_packs: bool },
    /// Every write fails from now on. The driver restarts the node, and opening the store recovers or rebuilds the index.
    IndexDamaged,
}

/// The steps by which a store changes its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurableStep {
    CreateSegment,
    SyncDirectory,
    WriteSegment,
    SyncSegment,
    /// An unsynced commit becomes durable with the next synced one.
    CommitIndex {
        is_synced: bool,
    },
    /// A rebuilt index takes the place of the interim index.
    ReplaceIndex,
    SyncGeneration,
    PunchHole,
}

/// Runs before every [`DurableStep`]; an error takes the step's place. Tests fail steps and take crash images here.
pub type FaultInjector = Arc<dyn Fn(DurableStep) -> io::Result<()> + Send + Sync>;

/// Runs before every read of the given addresses in the segments; an error takes the read's place. An empty range at
/// the start of a segment stands for its file's metadata.
pub type ReadFaultInjector = Arc<dyn Fn(Range<u64>) -> io::Result<()> + Send + Sync>;
