//! An object store in memory whose requests can fail.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::TryStreamExt;
use futures_util::stream::{self, BoxStream, StreamExt};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    RequestLost,
    /// A write takes effect, and still fails.
    ResponseLost,
    /// Every object is missing, as in an unmounted directory.
    Unmounted,
    /// A write stores other bytes, and succeeds.
    WriteAltered,
}

const PART_BYTES: usize = 10_000;

pub struct FaultyObjects {
    pub inner: Arc<InMemory>,
    draw_fault: Mutex<Box<dyn FnMut() -> Fault + Send>>,
    /// The text of the error with which every read of an object fails.
    pub read_errors: Mutex<HashMap<Path, &'static str>>,
    /// The same for every write.
    pub write_error: Mutex<Option<&'static str>>,
    /// Returns the text of the error with which a write of that name fails.
    pub find_write_error: Mutex<fn(&Path) -> Option<&'static str>>,
    /// The time that a response needs for each [`PART_BYTES`], on a link that all responses share.
    pub part_duration: Mutex<Option<Duration>>,
    /// A page has at most this many keys, and no continuation token.
    pub page_key_count: Mutex<usize>,
    link: Arc<tokio::sync::Mutex<()>>,
}

impl FaultyObjects {
    pub fn new(inner: Arc<InMemory>) -> Arc<Self> {
        Arc::new(Self {
            inner,
            draw_fault: Mutex::new(Box::new(|| Fault::None)),
            read_errors: Mutex::default(),
            write_error: Mutex::default(),
            find_write_error: Mutex::new(|_| None),
            part_duration: Mutex::default(),
            page_key_count: Mutex::new(usize::MAX),
            link: Arc::default(),
        })
    }

    /// `draw_fault` is called once per request.
    pub fn set_faults(&self, draw_fault: impl FnMut() -> Fault + Send + 'static) {
        *self.draw_fault.lock() = Box::new(draw_fault);
    }

    fn draw_fault(&self) -> Fault {
        (self.draw_fault.lock())()
    }

    async fn throttle_response(&self, response: GetResult) -> Result<GetResult> {
        let Some(duration) = *self.part_duration.lock() else { return Ok(response) };
        let (meta, range, link) = (response.meta.clone(), response.range.clone(), self.link.clone());
        let (attributes, extensions) = (response.attributes.clone(), response.extensions.clone());
        let bytes = response.bytes().await?;
        let parts = Vec::from_iter(bytes.chunks(PART_BYTES).map(|part| (bytes.slice_ref(part), link.clone())));
        let send_part = move |(part, link): (_, Arc<tokio::sync::Mutex<()>>)| async move {
            let _guard = link.lock().await;
            tokio::time::sleep(duration).await;
            Ok(part)
        };
        let payload = GetResultPayload::Stream(stream::iter(parts).then(send_part).boxed());
        Ok(GetResult { payload, meta, range, attributes, extensions })
    }
}

fn build_error() -> Error {
    Error::Generic { store: "test", source: "injected".into() }
}

impl fmt::Debug for FaultyObjects {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl fmt::Display for FaultyObjects {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "FaultyObjects")
    }
}

#[async_trait]
impl PaginatedListStore for FaultyObjects {
    async fn list_paginated(&self, prefix: Option<&str>, options: PaginatedListOptions) -> Result<PaginatedListResult> {
        let mut objects: Vec<_> = self.list(prefix.map(Path::from).as_ref()).try_collect().await?;
        objects.retain(|object| Some(object.location.as_ref()) > options.offset.as_deref());
        objects.truncate(*self.page_key_count.lock());
        let result = ListResult { objects, common_prefixes: Vec::new(), extensions: Default::default() };
        Ok(PaginatedListResult { result, page_token: None })
    }
}

#[async_trait]
impl ObjectStore for FaultyObjects {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        assert_eq!(options.mode, PutMode::Create, "an object must never be overwritten");
        if let Some(text) = self.write_error.lock().or_else(|| self.find_write_error.lock()(path)) {
            return Err(Error::Generic { store: "test", source: text.into() });
        }
        match self.draw_fault() {
            Fault::WriteAltered if path.as_ref().starts_with("packs") => {
                self.inner.put_opts(path, "other".into(), options).await
            }
            Fault::None | Fault::WriteAltered => self.inner.put_opts(path, payload, options).await,
            Fault::ResponseLost => self.inner.put_opts(path, payload, options).await.and(Err(build_error())),
            Fault::RequestLost | Fault::Unmounted => Err(build_error()),
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if let Some(text) = self.read_errors.lock().get(path) {
            return Err(Error::Generic { store: "test", source: (*text).into() });
        }
        match self.draw_fault() {
            Fault::None | Fault::WriteAltered => {
                self.throttle_response(self.inner.get_opts(path, options).await?).await
            }
            Fault::Unmounted => InMemory::new().get_opts(path, options).await,
            Fault::RequestLost | Fault::ResponseLost => Err(build_error()),
        }
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        match self.draw_fault() {
            Fault::None | Fault::WriteAltered => self.inner.list(prefix),
            Fault::Unmounted => stream::empty().boxed(),
            Fault::RequestLost | Fault::ResponseLost => stream::iter([Err(build_error())]).boxed(),
        }
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        panic!("a multipart upload cannot be conditional")
    }

    fn delete_stream(&self, _: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        panic!("an object must never be deleted")
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        panic!("an object must never be replaced")
    }
}
