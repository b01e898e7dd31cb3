//! Durable payloads and index of a Cairn node: the real side of [`cairn_model::storage`].
//!
//! Payloads are self-describing records in sparse segment files, and SQLite indexes them; `directory` has the
//! layout. An archive can move records to `packs` in an object store; both tiers are a `PayloadStore`.
//!
//! Callers read and write on their own threads. The store's one thread syncs all finished writes as a group,
//! commits them together with any pending transactions, and runs their callbacks in the order of submission.
//!
//! Every method that returns a `Result` may block on the disk. Callbacks must not call those methods.
//!
//! Every read that decides whether to adopt or free a record, or to acknowledge a repeated put, bypasses the page
//! cache.

mod area_scan;
mod binding;
mod capacity;
mod change;
mod change_scan;
mod chunking;
mod committer;
mod config;
mod copied_files;
mod directory;
mod disk_record;
mod early_eviction;
mod error;
mod extraction;
mod header_batch;
mod header_log;
mod header_table;
mod headers;
mod identity;
mod index;
mod index_view;
mod inspection;
mod listing;
mod lookup;
mod packs;
pub mod page_cache;
mod parallel;
mod payload;
mod payload_store;
mod prefix_lookup;
mod quarantine;
mod rebuild;
mod record;
mod recovery;
mod region;
mod removal_log;
mod repair;
mod retention;
mod runs;
mod scrub;
mod segment_reader;
mod segments;
mod space;
mod store;
mod stream_sources;
mod supersession;
mod upgrade;
mod volume;
mod writer;
mod zero_fill;

pub use area_scan::{AreaScan, ItemSink, ScanFilter, ScannedItem, ScannedRow};
pub use capacity::Capacity;
pub use change_scan::{ChangeCandidate, ChangeRequest, ChangeScan, WatchedArea};
pub use chunking::PayloadHasher;
pub use config::{DurableStep, FaultInjector, Notice, OwnerFleet, ReadFaultInjector, StoreConfig};
pub use copied_files::sync_copied_files;
pub use disk_record::record_new_disk;
pub use error::StoreError;
pub use extraction::{Extracted, Extraction};
pub use headers::{HeaderArena, HeaderKey};
pub use index::corrections::StoredCorrection;
pub use index::tiles::Holding;
pub use index_view::{IndexView, ListedPayload, MigrationSpace};
pub use inspection::{InspectedPayload, Inspector};
pub use listing::{ListingFilter, ListingPage};
pub use packs::{
    ArchiveBinding, ArchiveState, BuiltPack, CheckSummary, IndexedPack, Outage, PackEntry, PackPlan, PackReader,
    PackScan, Planning, PreparedPack, StoredPack, scan_pack,
};
pub use parallel::map_in_parallel;
pub use payload::PayloadReader;
pub use quarantine::QuarantineSummary;
pub use rebuild::{IndexBuilder, PackPreparer, PackRows, RebuildLimits, RebuildProgress};
pub use repair::{KnownPacks, RepairReport, check_directory, repair_directory, visit_indexed_packs};
pub use runs::{RunLimits, RunScan, RunSealer, RunSource, SealerProgress, SharedSnapshot};
pub use scrub::{DamageReport, ScrubReport};
pub use store::Store;
pub use writer::{PutWriter, ReceptionWriter, StoredPayload};
