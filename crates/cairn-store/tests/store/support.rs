//! Blocking wrappers around the store. The benchmark and the contract suite include this file too.
#![allow(dead_code)]

#[path = "../../../cairn-core/tests/formats/fixtures.rs"]
mod fixtures;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::item::ByteRange;
use cairn_model::storage::{RestoredState, Transaction};
use cairn_model::transfer::TransferClass;
use cairn_store::{
    DurableStep, Inspector, Notice, PayloadHasher, PutWriter, Store, StoreConfig, StoreError, StoredPayload,
};
pub use fixtures::*;
use tempfile::TempDir;

pub type Result<T> = std::result::Result<T, StoreError>;

/// An initialised temporary data directory.
pub struct Disk {
    pub config: StoreConfig,
    pub notices: mpsc::Receiver<Notice>,
    _directory: TempDir,
}

impl Disk {
    pub fn new(node: NodeId) -> Self {
        Self::with_quota(node, 1 << 30)
    }

    pub fn with_quota(node: NodeId, storage_bytes: u64) -> Self {
        let (directory, fleet, (sender, notices)) = (TempDir::new().unwrap(), create_fleet(), mpsc::channel());
        let member = &fleet.nodes[node.index()];
        Store::initialize(directory.path(), &member.name, member.role).unwrap();
        let mut config = StoreConfig::new(directory.path(), node, fleet, storage_bytes);
        config.listener = Arc::new(move |notice| drop(sender.send(notice)));
        Self { config, notices, _directory: directory }
    }

    pub fn path(&self) -> &Path {
        &self.config.directory
    }

    pub fn open_store(&self) -> Store {
        self.restore_store().0
    }

    pub fn restore_store(&self) -> (Store, RestoredState) {
        Store::open(&self.config).unwrap()
    }

    /// Inverts the byte at `offset` from the start of the stored payload.
    pub fn corrupt_byte(&self, sample: &Sample, offset: i64) {
        let inspector = Inspector::open(self.path()).unwrap();
        let payload = inspector.list_payloads().unwrap().into_iter().find(|payload| payload.alias == sample.alias());
        let (path, start) = inspector.locate_byte(&payload.unwrap(), 0);
        invert_byte(&path, start.strict_add_signed(offset));
    }
}

pub fn invert_byte(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

pub fn write_sparse_file(path: &Path, bytes: &[u8]) {
    let file = fs::File::create(path).unwrap();
    file.set_len(bytes.len() as u64).unwrap();
    for (block, index) in bytes.chunks(4096).zip(0..).filter(|(block, _)| block.iter().any(|byte| *byte != 0)) {
        file.write_all_at(block, index * 4096).unwrap();
    }
}

pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(|entry| entry.unwrap()) {
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &target.join(entry.file_name()));
        } else {
            write_sparse_file(&target.join(entry.file_name()), &fs::read(entry.path()).unwrap());
        }
    }
}

/// Returns the directories that a crash before each of the store's steps would leave.
pub fn record_crash_images(disk: &mut Disk) -> mpsc::Receiver<(DurableStep, Disk)> {
    const SEGMENT: &str = "segments/00000000";
    let (node, path, (sender, images)) = (disk.config.node, disk.path().to_owned(), mpsc::channel());
    // Copies of the directory as of the last sync of the segment and of the index.
    let [at_segment_sync, at_index_sync] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let was_index_synced = AtomicBool::new(true);
    disk.config.fault_injector = Arc::new(move |step| {
        if was_index_synced.swap(step == DurableStep::CommitIndex { is_synced: true }, Ordering::SeqCst) {
            copy_directory(&path, at_index_sync.path());
        }
        let written = fs::read(path.join(SEGMENT)).unwrap_or_default();
        let mut synced = fs::read(at_segment_sync.path().join(SEGMENT)).unwrap_or_default();
        synced.resize(written.len(), 0);
        let blocks = written.chunks(4096).zip(synced.chunks(4096)).enumerate();
        let torn =
            blocks.map(|(index, (new, old))| if index % 2 == 0 { new } else { old }).collect::<Vec<_>>().concat();
        // A killed process keeps its unsynced writes. A power loss drops or tears those of either file.
        for index_directory in [&path, at_index_sync.path()] {
            for segment in [&written, &synced, &torn] {
                let image = Disk::with_quota(node, 4 << 20);
                copy_directory(index_directory, image.path());
                write_sparse_file(&image.path().join(SEGMENT), segment);
                sender.send((step, image)).unwrap();
            }
        }
        if step == DurableStep::SyncSegment {
            copy_directory(&path, at_segment_sync.path());
        }
        Ok(())
    });
    images
}

/// Returns the allocated bytes, as `du` counts them.
pub fn measure_disk_bytes(path: &Path) -> u64 {
    let children = fs::read_dir(path).into_iter().flatten().map(|entry| measure_disk_bytes(&entry.unwrap().path()));
    path.metadata().map_or(0, |metadata| metadata.blocks() * 512) + children.sum::<u64>()
}

/// Passes a callback to `start`, and returns the callback's argument.
pub fn wait_for_callback<T: Send + 'static>(start: impl FnOnce(Box<dyn FnOnce(T) + Send>)) -> T {
    let (sender, receiver) = mpsc::channel();
    start(Box::new(move |result| sender.send(result).unwrap()));
    receiver.recv().unwrap()
}

pub fn write_put(store: &Store, sample: &Sample) -> Result<PutWriter> {
    let header = sample.envelope.header();
    let mut writer = store.begin_put(header.metadata.clone(), header.size_bytes)?;
    sample.payload.chunks(100_001).try_for_each(|bytes| writer.write_bytes(bytes))?;
    Ok(writer)
}

pub fn finish_put(writer: PutWriter, sample: &Sample) -> Result<StoredPayload> {
    wait_for_callback(|callback| writer.finish(sample.alias(), &HashSigner(ROBOT), callback))
}

/// Puts as the daemon does, with a hasher apart from the writer.
pub fn put_sample(store: &Store, sample: &Sample) -> Result<StoredPayload> {
    let header = sample.envelope.header();
    let (mut writer, mut hasher) =
        (store.begin_put(header.metadata.clone(), header.size_bytes)?, PayloadHasher::new(header.size_bytes));
    for bytes in sample.payload.chunks(100_001) {
        writer.write_unhashed(bytes)?;
        hasher.hash_bytes(bytes);
    }
    wait_for_callback(|callback| writer.finish_hashed(hasher, sample.alias(), &HashSigner(ROBOT), callback))
}

pub fn receive_range(store: &Store, sample: &Sample, range: ByteRange, class: TransferClass) -> Result<StoredPayload> {
    let mut writer = store.begin_reception(sample.to_frame(range.clone(), class))?;
    sample.get_bytes(range).chunks(1400).try_for_each(|bytes| writer.write_bytes(bytes))?;
    wait_for_callback(|callback| writer.finish(callback))
}

/// Receives the whole payload; as cache, except on a station.
pub fn receive_sample(store: &Store, sample: &Sample) -> Result<StoredPayload> {
    receive_range(store, sample, sample.get_range(), TransferClass::Delivery)
}

pub fn commit_transaction(store: &Store, transaction: Transaction) -> Result<()> {
    wait_for_callback(|callback| store.commit_transaction(transaction, callback))
}

pub fn delete_aliases(store: &Store, deletions: AliasSet) -> Result<()> {
    commit_transaction(store, Transaction { deletions, ..Transaction::default() })
}

pub fn create_set(sequences: impl IntoIterator<Item = u32>) -> AliasSet {
    sequences.into_iter().map(create_alias).collect()
}

/// Reads `range`, and panics if the store returns other bytes than the sample's.
pub fn check_range(store: &Store, sample: &Sample, range: ByteRange) -> Result<()> {
    let bytes = store.open_payload(sample.alias(), range.clone())?.read_to_end()?;
    assert!(bytes == sample.get_bytes(range), "alias {} has wrong bytes", sample.alias());
    Ok(())
}

pub fn check_sample(store: &Store, sample: &Sample) -> Result<()> {
    check_range(store, sample, sample.get_range())
}
