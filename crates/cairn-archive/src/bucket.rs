//! Blocking requests to one object store, each with a timeout. Objects are only ever created, never replaced or deleted.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use crate::location::Location;

/// A request may take this long, plus the time of its bytes at [`MIN_BYTES_PER_S`].
const BASE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_BYTES_PER_S: u64 = 250_000;
const WORKER_THREAD_COUNT: usize = 4;
/// Listing pages have 1,000 objects.
const LISTING_BATCH_COUNT: usize = 1000;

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
}

/// `object_store` has no type for a response's status or code, or for a local error's cause, so its texts decide.
const UNAVAILABILITY_TEXTS: [&str; 12] = [
    "status code: 408",
    "status code: 429",
    "status code: 503",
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
const REFUSAL_TEXTS: [&str; 5] =
    ["status code: 4", "status code: 501", "redirect", "Permission denied", "Read-only file system"];
/// How `link` fails on exFAT, and on many SMB and FUSE mounts.
const NO_HARD_LINK_TEXTS: [&str; 3] =
    ["Operation not permitted", "Operation not supported", "Function not implemented"];

fn contains_any(text: &str, parts: &[&str]) -> bool {
    parts.iter().any(|part| text.contains(part))
}

type Result<T> = std::result::Result<T, BucketError>;

pub struct Bucket {
    location: Location,
    objects: Arc<dyn ObjectStore>,
    /// Set if `objects` are the files below it.
    directory: Option<PathBuf>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    cancellation: CancellationToken,
    /// A directory's conditional write is a hard link, and one has failed.
    lacks_hard_links: AtomicBool,
}

impl Drop for Bucket {
    /// An asynchronous task may own the last reference, and must not wait for another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Bucket {
    /// Makes no request.
    pub fn open(location: Location) -> anyhow::Result<Self> {
        let objects = location.build_object_store()?;
        let mut bucket = Self::with_object_store(location, objects)?;
        if let Location::Directory(path) = &bucket.location {
            bucket.directory = Some(path.clone());
        }
        Ok(bucket)
    }

    /// `location` only names `objects`.
    pub fn with_object_store(location: Location, objects: Arc<dyn ObjectStore>) -> anyhow::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(WORKER_THREAD_COUNT).thread_name("cairn-bucket").enable_all().build()?;
        Ok(Self {
            location,
            objects,
            directory: None,
            runtime: Some(runtime),
            cancellation: CancellationToken::new(),
            lacks_hard_links: false.into(),
        })
    }

    pub fn get_location(&self) -> &Location {
        &self.location
    }

    /// Fails every present and future request.
    pub fn cancel_requests(&self) {
        self.cancellation.cancel();
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    fn classify_error(&self, error: &Error) -> BucketError {
        let text = self.location.redact_text(error.to_string());
        match error {
            Error::NotFound { .. } => BucketError::NotFound(text),
            _ if contains_any(&text, &UNAVAILABILITY_TEXTS) => BucketError::Unavailable(text),
            Error::AlreadyExists { .. } => BucketError::AlreadyExists(text),
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => BucketError::Refused(text),
            _ if contains_any(&text, &REFUSAL_TEXTS) || contains_any(&text, &NO_HARD_LINK_TEXTS) => {
                BucketError::Refused(text)
            }
            _ => BucketError::Failed(text),
        }
    }

    /// Runs a request that transfers about `size_bytes`.
    fn run_request<T>(&self, size_bytes: u64, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let duration = BASE_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_S);
        let limited = async { self.cancellation.run_until_cancelled(tokio::time::timeout(duration, request)).await };
        match self.runtime.as_ref().expect("the bucket is not being dropped").block_on(limited) {
            Some(Ok(result)) => result.map_err(|error| self.classify_error(&error)),
            Some(Err(_)) => Err(BucketError::Failed(format!("a request took longer than {duration:?}"))),
            None => Err(BucketError::Unavailable("the node is stopping".into())),
        }
    }

    /// Returns once the object is durable. One request suffices: S3 takes 5 GB, and a pack is below 2.2 GB.
    pub fn create_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let path = Path::from(name);
        let put_object = |mode: PutMode| {
            self.run_request(bytes.len() as u64, self.objects.put_opts(&path, bytes.clone().into(), mode.into()))
                .map(drop)
        };
        if !self.lacks_hard_links.load(Ordering::Relaxed) {
            let is_directory = self.directory.is_some();
            match put_object(PutMode::Create) {
                Err(BucketError::Refused(text)) if is_directory && contains_any(&text, &NO_HARD_LINK_TEXTS) => {}
                result => return result,
            }
            self.lacks_hard_links.store(true, Ordering::Relaxed);
        }
        // A rename is not conditional. Only the claim has two possible writers, and each upload reads it again.
        match self.read_size(name) {
            Ok(_) => Err(BucketError::AlreadyExists(format!("{name} already exists"))),
            Err(BucketError::NotFound(_)) => put_object(PutMode::Overwrite),
            Err(error) => Err(error),
        }
    }

    pub fn read_size(&self, name: &str) -> Result<u64> {
        Ok(self.run_request(0, self.objects.head(&name.into()))?.size)
    }

    pub fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.run_request(range.end - range.start, self.objects.get_range(&name.into(), range))
    }

    pub fn read_object(&self, name: &str) -> Result<Bytes> {
        let response = self.run_request(0, self.objects.get(&name.into()))?;
        self.run_request(response.meta.size, response.bytes())
    }

    /// Reads the object without keeping it in memory.
    pub fn hash_object(&self, name: &str) -> Result<blake3::Hash> {
        let response = self.run_request(0, self.objects.get(&name.into()))?;
        let mut hasher = blake3::Hasher::new();
        let size_bytes = response.meta.size;
        if let object_store::GetResultPayload::File(file, _) = response.payload {
            // The stream of a local file has parts of only 8 KiB.
            let hash_file = move || hasher.update_reader(file).map(|hasher| hasher.finalize());
            return self.run_request(size_bytes, async {
                let result = tokio::task::spawn_blocking(hash_file).await?;
                result.map_err(|error| Error::Generic { store: "directory", source: error.into() })
            });
        }
        let hash_part = |part: Bytes| {
            hasher.update(&part);
            std::future::ready(Ok(()))
        };
        self.run_request(size_bytes, response.into_stream().try_for_each(hash_part))?;
        Ok(hasher.finalize())
    }

    /// Passes the objects below the directory `prefix` to `visit`, in any order, until it returns false.
    pub fn visit_objects(&self, prefix: &str, mut visit: impl FnMut(ObjectMeta) -> bool) -> Result<()> {
        if let Some(root) = &self.directory {
            return match visit_files(root, prefix, &mut visit) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    Err(BucketError::Failed(format!("cannot list {prefix}: {error}")))
                }
                _ => Ok(()),
            };
        }
        let _context = self.runtime.as_ref().map(Runtime::enter);
        let mut listing = self.objects.list(Some(&prefix.into())).fuse();
        loop {
            let batch: Vec<_> = self.run_request(0, listing.by_ref().take(LISTING_BATCH_COUNT).try_collect())?;
            if batch.is_empty() || !batch.into_iter().all(&mut visit) {
                return Ok(());
            }
        }
    }
}

/// Skips the entries that cannot be read, where a listing by `object_store` would end. Returns false once `visit` has.
fn visit_files(
    root: &std::path::Path,
    prefix: &str,
    visit: &mut impl FnMut(ObjectMeta) -> bool,
) -> std::io::Result<bool> {
    for entry in fs::read_dir(root.join(prefix))? {
        let name = format!("{prefix}/{}", entry?.file_name().display());
        let result = fs::metadata(root.join(&name)).and_then(|metadata| {
            if metadata.is_dir() {
                return visit_files(root, &name, visit);
            }
            let (location, last_modified) = (name.as_str().into(), metadata.modified()?.into());
            Ok(visit(ObjectMeta { location, last_modified, size: metadata.len(), e_tag: None, version: None }))
        });
        match result {
            Ok(true) => {}
            Ok(false) => return Ok(false),
            Err(error) => tracing::warn!(name, %error, "skipping an unreadable entry of the archive"),
        }
    }
    Ok(true)
}
