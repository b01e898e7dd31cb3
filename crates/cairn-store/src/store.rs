//! The handle of an open store. `writer`, `payload`, `lookup`, `region` and `listing` add its other methods.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use cairn_model::fleet::Fleet;
use cairn_model::storage::{RestoredState, StorageProfile, Transaction};
use rusqlite::Connection;

use crate::capacity::Capacity;
use crate::change::{Change, Outcome};
use crate::committer::{Committer, Job};
use crate::config::StoreConfig;
use crate::error::Result;
use crate::identity::Identity;
use crate::index::file::IndexFile;
use crate::index::read::ConnectionPool;
use crate::recovery::{Thoroughness, recover_store};
use crate::volume::Volume;

/// Enough for the inner pages of the table of runs.
const RUN_CACHE_BYTES: u64 = 512 << 10;

/// Cheap to clone. Dropping the last clone, reader and writer finishes the submitted work and unlocks the directory.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

/// The fields drop in this order: closing `jobs` ends the thread.
struct Shared {
    connections: ConnectionPool,
    /// Only an archive has these. They read the pages of runs, which a cache does not help.
    run_connections: Option<ConnectionPool>,
    jobs: mpsc::Sender<Job>,
    _thread: JoinOnDrop,
    volume: Arc<Volume>,
    missing_record_count: Arc<AtomicU64>,
}

struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        // A callback may own the last clone, and a thread cannot join itself.
        if let Some(handle) = self.0.take_if(|handle| handle.thread().id() != thread::current().id()) {
            let _ = handle.join();
        }
    }
}

impl Store {
    /// Creates an empty store for one node. `directory` is created if it is missing, and may hold other files.
    pub fn initialize(directory: &Path, node_name: &str, profile: impl Into<StorageProfile>) -> Result<()> {
        Identity::create_store(directory, node_name, profile.into().name)
    }

    /// Locks the directory, recovers from any crash, and rebuilds the index if it is missing or damaged.
    pub fn open(config: &StoreConfig) -> Result<(Self, RestoredState)> {
        let recovered = recover_store(config, Thoroughness::Start)?;
        let missing_count = recovered.missing_count.saturating_sub(recovered.state.lost.len());
        config.missing_record_count.fetch_add(missing_count as u64, Ordering::Relaxed);
        let store = Self::start_thread(config, recovered.committer, recovered.index_file)?;
        let has_damage = config.get_profile().is_archive
            && (recovered.missing_count > 0 || store.read_damage_report()?.has_damage());
        let mut state = RestoredState { has_damage, ..recovered.state };
        state.headers.lacking = store.restore_header_log(&state.headers)?;
        Ok((store, state))
    }

    pub(crate) fn start_thread(config: &StoreConfig, committer: Committer, index_file: IndexFile) -> Result<Self> {
        // An error after the thread's start would leave the directory locked until that thread has ended.
        let open_run_connections = || ConnectionPool::new(index_file.clone(), RUN_CACHE_BYTES);
        let run_connections = config.get_profile().is_archive.then(open_run_connections).transpose()?;
        let connections = ConnectionPool::new(index_file, config.index_cache_bytes)?;
        let (volume, (jobs, receiver)) = (committer.volume.clone(), mpsc::channel());
        let thread = thread::Builder::new().name("cairn-store".into()).spawn(|| committer.run_jobs(receiver))?;
        let missing_record_count = config.missing_record_count.clone();
        Ok(Self(Arc::new(Shared {
            connections,
            run_connections,
            jobs,
            _thread: JoinOnDrop(Some(thread)),
            volume,
            missing_record_count,
        })))
    }

    pub fn get_directory(&self) -> &Path {
        &self.0.volume.directory.path
    }

    /// See [`StoreConfig::missing_record_count`].
    pub fn get_missing_record_count(&self) -> u64 {
        self.0.missing_record_count.load(Ordering::Relaxed)
    }

    /// Replaces the fleet by whose kinds items are built.
    pub fn set_fleet(&self, fleet: Arc<Fleet>) {
        *self.0.volume.fleet.write() = fleet;
    }

    /// Returns the footprint of all payloads and writes in progress.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.volume.space.lock().used_bytes
    }

    /// Returns the bytes that payloads may use now. It asks the file system, which takes microseconds on a local disk.
    pub fn measure_capacity(&self) -> Capacity {
        self.0.volume.measure_capacity()
    }

    /// Returns at once. `callback` runs once, when `transaction` is durable or has failed as a whole.
    pub fn commit_transaction(&self, transaction: Transaction, callback: impl FnOnce(Result<()>) + Send + 'static) {
        self.submit_change(Change::Transaction(transaction), |result| callback(result.map(drop)));
    }

    pub(crate) fn volume(&self) -> &Arc<Volume> {
        &self.0.volume
    }

    pub(crate) fn submit_change(&self, change: Change, callback: impl FnOnce(Result<Outcome>) + Send + 'static) {
        self.submit_job(Job { change, commit_interval: Duration::ZERO, callback: Box::new(callback) });
    }

    pub(crate) fn submit_job(&self, job: Job) {
        if let Err(mpsc::SendError(job)) = self.0.jobs.send(job) {
            (job.callback)(Err(io::Error::other("the store's thread has panicked").into()));
        }
    }

    pub(crate) fn read_index<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.read_index_exclusively(|connection| read(connection))
    }

    /// As [`Self::read_index`], on a connection that no other kind of read waits for.
    pub(crate) fn read_runs<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        let pool = self.0.run_connections.as_ref().unwrap_or(&self.0.connections);
        pool.run_read(|connection| read(connection)).inspect_err(|error| self.0.volume.report_index_damage(error))
    }

    /// Unlike a shared reference to a connection, this one can pass to another thread.
    pub(crate) fn read_index_exclusively<T>(&self, read: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        self.0.connections.run_read(read).inspect_err(|error| self.0.volume.report_index_damage(error))
    }
}
