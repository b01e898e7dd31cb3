//! Blocking requests to one object store, each with a timeout. Objects are only ever created, never replaced or deleted.

use std::ops::Range;
use std::sync::Arc;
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
    /// The server answered, and would answer a repeat in the same way: a wrong key, permission or region.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unreachable(String),
}

type Result<T> = std::result::Result<T, BucketError>;

pub struct Bucket {
    location: Location,
    objects: Arc<dyn ObjectStore>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    cancellation: CancellationToken,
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
        Self::with_object_store(location, objects)
    }

    /// `location` only names `objects`.
    pub fn with_object_store(location: Location, objects: Arc<dyn ObjectStore>) -> anyhow::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(WORKER_THREAD_COUNT).thread_name("cairn-bucket").enable_all().build()?;
        Ok(Self { location, objects, runtime: Some(runtime), cancellation: CancellationToken::new() })
    }

    pub fn get_location(&self) -> &Location {
        &self.location
    }

    /// Fails every present and future request.
    pub fn cancel_requests(&self) {
        self.cancellation.cancel();
    }

    fn classify_error(&self, error: &Error) -> BucketError {
        let text = self.location.redact_text(error.to_string());
        // object_store has no type for the status of other responses, or for a local permission error.
        let is_transient = ["status code: 408", "status code: 429"].iter().any(|status| text.contains(status));
        let is_refusal = ["status code: 4", "redirect", "Permission denied"].iter().any(|cause| text.contains(cause));
        match error {
            Error::NotFound { .. } => BucketError::NotFound(text),
            Error::AlreadyExists { .. } => BucketError::AlreadyExists(text),
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => BucketError::Refused(text),
            _ if is_refusal && !is_transient => BucketError::Refused(text),
            _ => BucketError::Unreachable(text),
        }
    }

    /// Runs a request that transfers about `size_bytes`.
    fn run_request<T>(&self, size_bytes: u64, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let duration = BASE_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_S);
        let limited = async { self.cancellation.run_until_cancelled(tokio::time::timeout(duration, request)).await };
        match self.runtime.as_ref().expect("the bucket is not being dropped").block_on(limited) {
            Some(Ok(result)) => result.map_err(|error| self.classify_error(&error)),
            Some(Err(_)) => Err(BucketError::Unreachable(format!("a request took longer than {duration:?}"))),
            None => Err(BucketError::Unreachable("the node is stopping".into())),
        }
    }

    /// Returns once the object is durable. One request suffices: S3 takes 5 GB, and a pack is below 2.2 GB.
    pub fn create_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let path = Path::from(name);
        self.run_request(bytes.len() as u64, self.objects.put_opts(&path, bytes.into(), PutMode::Create.into()))
            .map(drop)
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
            let result = hasher.update_reader(file).map(|hasher| hasher.finalize());
            return result.map_err(|error| BucketError::Unreachable(format!("cannot read {name}: {error}")));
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
