//! Blocking requests to one object store, each with a timeout. Objects are only ever created, never replaced or deleted.
//!
//! A request times out after 15 s, plus 4 s per MB, or up to 64 s per MB on a slow link. A read of a payload times out
//! only after 15 s without progress. The station answers once it has verified the payload, and the Rust client and the
//! commands wait for that. On a slow link, give other clients a longer timeout.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use cairn_store::page_cache::{drop_cached_pages, read_from_disk};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use object_store::list::PaginatedListStore;
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use crate::directory::{FileListing, get_descriptor_path, hash_durable_file, open_directory, remove_staging_files};
use crate::location::Location;
use crate::paged_listing::{Page, visit_pages};

/// A request may take this long, plus the time of its bytes at [`MIN_BYTES_PER_S`].
const BASE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_BYTES_PER_S: u64 = 250_000;
/// After a whole object has timed out, the next ones get this many times as long for their bytes, up to the maximum.
const SLOWDOWN_FACTOR: u64 = 4;
const MAX_SLOWDOWN: u64 = 16;
/// A range of a file is read in parts of this size, each with its own timeout.
const FILE_PART_BYTES: u64 = 256 << 10;
const WORKER_THREAD_COUNT: usize = 4;

/// The texts contain no credentials.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    AlreadyExists(String),
    /// The server would answer a repeat in the same way: a wrong key, permission, region or storage class.
    #[error("{0}")]
    Refused(String),
    /// A condition of the whole server that says nothing of the object: a rate limit, a quota or a wrong clock.
    #[error("{0}")]
    Unavailable(String),
    /// An I/O error, a server error, a broken connection or a timeout. The cause may be the object or the server.
    #[error("{0}")]
    Failed(String),
    /// A listing has visited what it could read, and has left out the rest.
    #[error("{0}")]
    Incomplete(String),
}

impl BucketError {
    /// Returns the error of a listing that is only incomplete, and fails with any other.
    pub(crate) fn extract_incomplete(result: Result<()>) -> Result<Option<Self>> {
        match result {
            Err(error @ Self::Incomplete(_)) => Ok(Some(error)),
            result => result.map(|()| None),
        }
    }
}

/// `object_store` has no type for a response's status or code, or for a local error's cause, so its texts decide.
const UNAVAILABILITY_TEXTS: [&str; 12] = [
    "status code: 408",
    "status code: 429",
    "SlowDown",
    "status code: 507",
    "RequestTimeout",
    "RequestTimeTooSkewed",
    "QuotaExceeded",
    "Disk quota exceeded",
    "No space left",
    "Too many open files",
    "Cannot allocate memory",
    "invalid peer certificate",
];
/// MinIO's code for an object that fails its checksum, which it sends with status 503.
const UNREADABLE_OBJECT_TEXT: &str = "SlowDownRead";
const REFUSAL_TEXTS: [&str; 5] =
    ["status code: 4", "status code: 501", "redirect", "Permission denied", "Read-only file system"];
/// How `link` fails on exFAT, and on many SMB and FUSE mounts.
const NO_HARD_LINK_TEXTS: [&str; 3] =
    ["Operation not permitted", "Operation not supported", "Function not implemented"];

fn contains_any(text: &str, parts: &[&str]) -> bool {
    parts.iter().any(|part| text.contains(part))
}

type Result<T> = std::result::Result<T, BucketError>;

/// Clones share their runtime and their cancellation.
#[derive(Clone)]
pub struct Bucket {
    location: Location,
    objects: Arc<dyn ObjectStore>,
    /// Set unless `directory` is.
    pages: Option<Arc<dyn PaginatedListStore>>,
    /// Set if `objects` are the files below it.
    directory: Option<PathBuf>,
    /// Set if `directory` is the path of this descriptor.
    descriptor: Option<Arc<OwnedFd>>,
    requests: Arc<Requests>,
}

struct Requests {
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    cancellation: CancellationToken,
    /// A directory's conditional write is a hard link, and one has failed.
    lacks_hard_links: AtomicBool,
    /// Multiplies the time that a whole object's bytes may take.
    slowdown: AtomicU64,
}

impl Drop for Requests {
    /// An asynchronous task may own the last reference, and must not wait for another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn compute_timeout(size_bytes: u64) -> Duration {
    BASE_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_S)
}

/// Returns the slowdown after a transfer. It ends once the link could carry several transfers at the usual timeout.
fn adjust_slowdown(slowdown: u64, size_bytes: u64, duration: Duration, has_succeeded: bool) -> u64 {
    if duration >= compute_timeout(size_bytes * slowdown) {
        return MAX_SLOWDOWN.min(slowdown * SLOWDOWN_FACTOR);
    }
    let is_fast = duration.as_secs_f64() * (MAX_SLOWDOWN * MIN_BYTES_PER_S) as f64 <= size_bytes as f64;
    if has_succeeded && is_fast { 1 } else { slowdown }
}

impl Bucket {
    /// Makes no request.
    pub fn open(location: Location) -> anyhow::Result<Self> {
        let (objects, pages) = location.build_object_store()?;
        let mut bucket = Self::new(location, objects, pages)?;
        if let Location::Directory(path) = &bucket.location {
            bucket.directory = Some(path.clone());
        }
        Ok(bucket)
    }

    /// `location` only names `objects`.
    pub fn with_object_store(
        location: Location,
        objects: Arc<impl ObjectStore + PaginatedListStore>,
    ) -> anyhow::Result<Self> {
        Self::new(location, objects.clone(), Some(objects))
    }

    fn new(
        location: Location,
        objects: Arc<dyn ObjectStore>,
        pages: Option<Arc<dyn PaginatedListStore>>,
    ) -> anyhow::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(WORKER_THREAD_COUNT).thread_name("cairn-bucket").enable_all().build()?;
        let requests = Requests {
            runtime: Some(runtime),
            cancellation: CancellationToken::new(),
            lacks_hard_links: false.into(),
            slowdown: 1.into(),
        };
        Ok(Self { location, objects, pages, directory: None, descriptor: None, requests: Arc::new(requests) })
    }

    /// Returns a bucket whose requests go to the directory that is at the location now, whatever is mounted or unmounted
    /// there later. Other locations are returned as they are.
    pub(crate) fn pin_directory(&self) -> Result<Self> {
        let Some(path) = self.directory.clone() else { return Ok(self.clone()) };
        let descriptor = self.run_blocking(move || open_directory(&path))?;
        let path = get_descriptor_path(&descriptor);
        let objects = Location::Directory(path.clone()).build_object_store();
        let (objects, _) = objects.map_err(|error| BucketError::Failed(error.to_string()))?;
        Ok(Self { objects, directory: Some(path), descriptor: Some(Arc::new(descriptor)), ..self.clone() })
    }

    /// Returns whether the location is a directory with the subdirectory `name`.
    pub(crate) fn has_subdirectory(&self, name: &str) -> Result<bool> {
        let Location::Directory(location) = &self.location else { return Ok(false) };
        let path = self.directory.as_ref().unwrap_or(location).join(name);
        self.run_blocking(move || Ok(path.is_dir()))
    }

    pub fn get_location(&self) -> &Location {
        &self.location
    }

    /// Fails every present and future request.
    pub fn cancel_requests(&self) {
        self.requests.cancellation.cancel();
    }

    pub fn is_cancelled(&self) -> bool {
        self.requests.cancellation.is_cancelled()
    }

    fn classify_error(&self, error: &Error) -> BucketError {
        let mut text = self.location.redact_text(error.to_string());
        if let Some(path) = self.directory.as_ref().filter(|_| self.descriptor.is_some()) {
            text = text.replace(&*path.to_string_lossy(), &self.location.to_string());
        }
        match error {
            Error::NotFound { .. } => BucketError::NotFound(text),
            _ if text.contains(UNREADABLE_OBJECT_TEXT) => BucketError::Failed(text),
            _ if contains_any(&text, &UNAVAILABILITY_TEXTS) => BucketError::Unavailable(text),
            Error::AlreadyExists { .. } => BucketError::AlreadyExists(text),
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => BucketError::Refused(text),
            _ if contains_any(&text, &REFUSAL_TEXTS) || contains_any(&text, &NO_HARD_LINK_TEXTS) => {
                BucketError::Refused(text)
            }
            _ => BucketError::Failed(text),
        }
    }

    fn get_runtime(&self) -> &Runtime {
        self.requests.runtime.as_ref().expect("the bucket is not being dropped")
    }

    /// Runs a request that transfers about `size_bytes`.
    fn run_request<T>(&self, size_bytes: u64, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let (duration, cancellation) = (compute_timeout(size_bytes), &self.requests.cancellation);
        let limited = async { cancellation.run_until_cancelled(tokio::time::timeout(duration, request)).await };
        match self.get_runtime().block_on(limited) {
            Some(Ok(result)) => result.map_err(|error| self.classify_error(&error)),
            Some(Err(_)) => Err(BucketError::Failed(format!("a request took longer than {duration:?}"))),
            None => Err(BucketError::Unavailable("the node is stopping".into())),
        }
    }

    /// Runs a request for a whole object. Several share the link, so equal timeouts could end all of them for ever.
    fn run_transfer<T>(&self, size_bytes: u64, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let (slowdown, started_at) = (self.requests.slowdown.load(Ordering::Relaxed), Instant::now());
        let result = self.run_request(size_bytes * slowdown, request);
        if size_bytes >= MIN_BYTES_PER_S {
            let next = adjust_slowdown(slowdown, size_bytes, started_at.elapsed(), result.is_ok());
            let _ = self.requests.slowdown.compare_exchange(slowdown, next, Ordering::Relaxed, Ordering::Relaxed);
        }
        result
    }

    /// Returns whether a whole object has timed out, and none has been fast since.
    pub(crate) fn is_slow(&self) -> bool {
        self.requests.slowdown.load(Ordering::Relaxed) > 1
    }

    /// Runs system calls on the location, which block for as long as the server of a mount is silent.
    pub(crate) fn run_blocking<T: Send + 'static>(
        &self,
        run: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_request(0, run_on_thread(run, self.location.to_string()))
    }

    /// Returns once the object is durable. One request suffices: S3 takes 5 GB, and a pack is below 2.2 GB.
    pub fn create_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let put_object = |mode: PutMode| {
            let (objects, path, payload) = (self.objects.clone(), Path::from(name), bytes.clone().into());
            let request = async move { objects.put_opts(&path, payload, mode.into()).await.map(drop) };
            self.run_transfer(bytes.len() as u64, async {
                let Some(descriptor) = self.descriptor.clone() else { return request.await };
                // A write to a file outlasts its timeout, and its descriptor's number must not be reused meanwhile.
                tokio::spawn(async move { (request.await, descriptor).0 }).await?
            })
        };
        if !self.requests.lacks_hard_links.load(Ordering::Relaxed) {
            let is_directory = self.directory.is_some();
            match put_object(PutMode::Create) {
                Err(BucketError::Refused(text)) if is_directory && contains_any(&text, &NO_HARD_LINK_TEXTS) => {}
                result => return result,
            }
            self.requests.lacks_hard_links.store(true, Ordering::Relaxed);
        }
        // A rename is not conditional. Only the claim has two possible writers, and each upload reads it again.
        match self.read_size(name) {
            Ok(_) => Err(BucketError::AlreadyExists(format!("{name} already exists"))),
            Err(BucketError::NotFound(_)) => put_object(PutMode::Overwrite),
            Err(error) => Err(error),
        }
    }

    /// Removes what writes before `written_before` have left directly below `prefix`. Only a directory has such files.
    pub(crate) fn remove_staging_files(&self, prefix: &str, written_before: SystemTime) -> Result<()> {
        let Some(root) = &self.directory else { return Ok(()) };
        // The call can outlast its timeout, and the descriptor's number must not be reused meanwhile.
        let (path, descriptor) = (root.join(prefix), self.descriptor.clone());
        match self.run_blocking(move || (remove_staging_files(&path, written_before), descriptor).0) {
            Err(BucketError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    pub fn read_size(&self, name: &str) -> Result<u64> {
        Ok(self.run_request(0, self.objects.head(&name.into()))?.size)
    }

    /// The timeout applies to each part of the response, because any number of clients' reads can share the link.
    pub fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        let response = self.run_request(0, self.objects.get_opts(&name.into(), options))?;
        let range = response.range;
        let mut parts = match response.payload {
            GetResultPayload::Stream(parts) => parts,
            GetResultPayload::File(file, _) => stream_file_range(file, range.clone(), name.into()),
        };
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        while let Some(part) = self.run_request(0, parts.try_next())? {
            bytes.extend_from_slice(&part);
        }
        Ok(bytes.into())
    }

    /// Makes the next [`Self::read_range`] of a directory's object reach the disk.
    pub(crate) fn drop_cached_object(&self, name: &str) {
        if let Some(path) = self.directory.as_ref().map(|root| root.join(name)) {
            let _ = self.run_blocking(move || File::open(path).map(|file| drop_cached_pages(&file)));
        }
    }

    /// In a directory, it reads the disk, and not the page cache.
    pub fn read_object(&self, name: &str) -> Result<Bytes> {
        let response = self.run_request(0, self.objects.get(&name.into()))?;
        let size_bytes = response.meta.size;
        if let GetResultPayload::File(file, _) = response.payload {
            let read_file = move || read_from_disk(&file, 0..size_bytes);
            return self.run_transfer(size_bytes, run_on_thread(read_file, name.into()));
        }
        self.run_transfer(size_bytes, response.bytes())
    }

    /// Returns the hash of the durable object, without keeping that in memory.
    pub fn hash_object(&self, name: &str) -> Result<blake3::Hash> {
        let response = self.run_request(0, self.objects.get(&name.into()))?;
        let size_bytes = response.meta.size;
        if let GetResultPayload::File(file, path) = response.payload {
            let depth = name.split('/').count();
            let hash_file = move || hash_durable_file(&file, path.ancestors().skip(1).take(depth));
            return self.run_transfer(size_bytes, run_on_thread(hash_file, name.into()));
        }
        let mut hasher = blake3::Hasher::new();
        let hash_part = |part: Bytes| {
            hasher.update(&part);
            std::future::ready(Ok(()))
        };
        self.run_transfer(size_bytes, response.into_stream().try_for_each(hash_part))?;
        Ok(hasher.finalize())
    }

    /// Passes the objects below the directory `prefix` to `visit`, in any order, until it returns false.
    pub fn visit_objects(&self, prefix: &str, mut visit: impl FnMut(ObjectMeta) -> bool) -> Result<()> {
        if let Some(pages) = &self.pages {
            let fetch_page = |key_prefix: Option<&str>, options| {
                self.run_request(0, pages.list_paginated(key_prefix, options).map(Page::from_response))
            };
            return visit_pages(prefix, fetch_page, visit);
        }
        let root = self.directory.clone().expect("only a directory has no pages");
        let mut listing = FileListing::new(root, prefix);
        loop {
            let batch;
            (batch, listing) = self.run_blocking(move || Ok((listing.read_batch(), listing)))?;
            if batch.is_empty() {
                return listing.into_error().map_or(Ok(()), |error| Err(BucketError::Incomplete(error)));
            }
            if !batch.into_iter().all(&mut visit) {
                return Ok(());
            }
        }
    }
}

/// The stream of `object_store` has parts of only 8 KiB. An error names `path`.
fn stream_file_range(file: File, range: Range<u64>, path: String) -> BoxStream<'static, object_store::Result<Bytes>> {
    let (file, end_offset) = (Arc::new(file), range.end);
    let read_part = move |offset: u64| {
        let (file, mut part) = (file.clone(), vec![0; FILE_PART_BYTES.min(end_offset - offset) as usize]);
        run_on_thread(move || file.read_exact_at(&mut part, offset).map(|()| part.into()), path.clone())
    };
    stream::iter(range.step_by(FILE_PART_BYTES as usize)).then(read_part).boxed()
}

/// An error of `run` names `path`.
async fn run_on_thread<T: Send + 'static>(
    run: impl FnOnce() -> io::Result<T> + Send + 'static,
    path: String,
) -> object_store::Result<T> {
    tokio::task::spawn_blocking(run).await?.map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => Error::NotFound { path, source: error.into() },
        _ => Error::Generic { store: "directory", source: format!("{path}: {error}").into() },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_grow_until_a_pack_passes_a_slow_link_and_return_on_a_fast_one() {
        let (size_bytes, mut slowdown) = (64 << 20, 1);
        let duration = Duration::from_secs(size_bytes / 20_000);
        for _ in 0..2 {
            slowdown = adjust_slowdown(slowdown, size_bytes, compute_timeout(size_bytes * slowdown), false);
        }
        assert!(duration < compute_timeout(size_bytes * slowdown));
        assert_eq!(adjust_slowdown(slowdown, size_bytes, duration, true), slowdown);
        assert_eq!(adjust_slowdown(slowdown, size_bytes, Duration::from_secs(1), false), slowdown);
        assert_eq!(adjust_slowdown(slowdown, size_bytes, Duration::from_secs(1), true), 1);
    }
}
