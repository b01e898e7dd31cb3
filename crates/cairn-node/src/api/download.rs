//! Downloads of payloads: whole, by `Range`, and conditional (RFC 9110).
//!
//! The requested chunks are verified before the response starts. A small response is then sent from memory, so that no
//! eviction can interrupt it. A large one, or any while slow clients hold that memory, is read and verified again in
//! blocks as the client takes them.
//!
//! A put that evicts a payload during its download waits up to 3 s, while the node copies the rest to a file in its
//! `TMPDIR`. If that or any read fails, the connection closes short of `Content-Length`.

mod streamed;

use std::ops::{Bound, Range};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cairn_model::envelope::Envelope;
use cairn_store::{PayloadReader, Store, StoreError};
use futures_util::{StreamExt, stream};
use headers::{CacheControl, ETag, HeaderMapExt, IfMatch, IfNoneMatch, IfRange};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::streamed::StreamedPayload;
use super::Api;
use super::connections::Connection;
use super::extract::Segment;
use super::metering::{HeldMemory, attach_guard};
use super::observations::{build_not_held_error, build_undecided_error, repeat_lookup};
use super::openapi::Payload;
use super::problem::{ApiError, ApiResult};
use crate::{NodeError, NodeHandle};

const MAX_BUFFERED_RESPONSE_BYTES: u32 = 8 << 20;
const STREAMED_BLOCK_BYTES: u32 = 512 << 10;
/// Each block of a packed payload is one request to the object store.
const PACKED_BLOCK_BYTES: u32 = 4 << 20;
/// Beyond this, each download holds only the chunks that its connection buffers.
const MAX_TOTAL_BUFFER_BYTES: usize = 64 << 20;

/// The memory that all downloads share.
#[derive(Clone)]
pub struct DownloadBuffers(Arc<Semaphore>);

impl Default for DownloadBuffers {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_TOTAL_BUFFER_BYTES)))
    }
}

impl DownloadBuffers {
    fn try_reserve(&self, size_bytes: u32) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(size_bytes).ok()
    }

    /// Reads the next block, or one chunk if there is no memory for a block. It is empty at the end.
    fn read_block(&self, payload: &StreamedPayload, block_bytes: u32) -> Result<Bytes, StoreError> {
        let permit = self.try_reserve(block_bytes);
        let min_bytes = if permit.is_some() { block_bytes as usize } else { 1 };
        Ok(attach_guard(payload.read_block(min_bytes)?, permit))
    }
}

/// Get an observation's verified payload
///
/// Takes one `Range` of bytes, and the conditions `If-Range`, `If-None-Match` and `If-Match`. With
/// `Cache-Control: no-cache`, the node verifies its disk's copy, and not only that in its page cache.
#[utoipa::path(get, path = "/v1/observations/{id}/payload", params(("id" = String, Path)),
    responses((status = 200, description = "`ETag` is the payload hash",
               content((Payload = "application/octet-stream"), (Payload = "*/*"))),
              (status = 206, description = "The requested range",
               content((Payload = "application/octet-stream"), (Payload = "*/*"))),
              (status = 304, description = "`If-None-Match` names the payload hash")))]
pub async fn get_payload(
    api: Api,
    Extension(connection): Extension<Connection>,
    Segment(id): Segment,
    method: Method,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let id = id.parse()?;
    let buffers = api.download_buffers.clone();
    let download = Arc::new(Download { node: api.node.clone(), connection, buffers, method, headers });
    let read_payload = move |store: &Store| store.read_first_intact(id, |reader| download.build_response(reader));
    // A copy may arrive, or replace a corrupt one, after the first read.
    for _ in 0..2 {
        let error = match api.node.run_on_store(read_payload.clone()).await? {
            Ok(Some(response)) => return Ok(response),
            Ok(None) => build_not_held_error(id),
            Err(error @ StoreError::Corrupt(_)) => error.into(),
            Err(error) => return Err(error.into()),
        };
        if repeat_lookup(&api.node, id).await?.is_empty() {
            return Err(error);
        }
    }
    Err(build_undecided_error(&api.node, id))
}

struct Download {
    node: NodeHandle,
    connection: Connection,
    buffers: DownloadBuffers,
    method: Method,
    headers: HeaderMap,
}

enum Selection {
    Whole,
    Part(Range<u32>),
    Unsatisfiable,
}

fn describe_payload(envelope: &Envelope, etag: &ETag) -> impl axum::response::IntoResponseParts + use<> {
    let mut etag_header = HeaderMap::new();
    etag_header.typed_insert(etag.clone());
    let headers = [
        (header::CONTENT_TYPE, envelope.header().metadata.media_type.clone()),
        (header::ACCEPT_RANGES, "bytes".into()),
        // Any robot chooses the bytes and the media type, so a browser must not run them in this origin.
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{}\"", envelope.id())),
        (header::CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'".into()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
    ];
    // `DownloadBuffers` bounds this response's memory.
    (headers, etag_header, Extension(HeldMemory { size_bytes: 0 }))
}

impl Download {
    fn build_response(&self, mut reader: PayloadReader) -> Result<Response, StoreError> {
        if self.headers.typed_get::<CacheControl>().is_some_and(|control| control.no_cache()) {
            reader = reader.revalidate_cache()?;
        }
        let stored = reader.envelope().header();
        let size_bytes = stored.size_bytes;
        let etag: ETag =
            format!("\"{}\"", blake3::Hash::from(stored.payload_hash)).parse().expect("hex is a valid tag");
        let description = describe_payload(reader.envelope(), &etag);
        if self.headers.typed_get::<IfMatch>().is_some_and(|condition| !condition.precondition_passes(&etag)) {
            let detail = "header If-Match does not name the payload hash";
            return Ok(ApiError::new(StatusCode::PRECONDITION_FAILED, detail).into_response());
        }
        if self.headers.typed_get::<IfNoneMatch>().is_some_and(|condition| !condition.precondition_passes(&etag)) {
            return Ok((StatusCode::NOT_MODIFIED, description, Body::empty()).into_response());
        }
        let whole_length = [(header::CONTENT_LENGTH, size_bytes.to_string())];
        if self.method == Method::HEAD {
            return Ok((description, whole_length, Body::empty()).into_response());
        }
        Ok(match self.select_range(&etag, size_bytes) {
            Selection::Whole => (description, whole_length, self.read_body(reader, 0..size_bytes)?).into_response(),
            Selection::Part(range) => {
                let range_headers = [
                    (header::CONTENT_LENGTH, range.len().to_string()),
                    (header::CONTENT_RANGE, format!("bytes {}-{}/{size_bytes}", range.start, range.end - 1)),
                ];
                (StatusCode::PARTIAL_CONTENT, description, range_headers, self.read_body(reader, range)?)
                    .into_response()
            }
            Selection::Unsatisfiable => {
                let detail = format!("header Range selects no byte of the payload of size_bytes {size_bytes}");
                let error = ApiError::new(StatusCode::RANGE_NOT_SATISFIABLE, detail);
                ([(header::CONTENT_RANGE, format!("bytes */{size_bytes}"))], error).into_response()
            }
        })
    }

    /// A malformed header, or one with several ranges, selects the whole payload, as the standard allows.
    fn select_range(&self, etag: &ETag, size_bytes: u32) -> Selection {
        let is_outdated = self.headers.typed_get::<IfRange>().is_some_and(|tag| tag.is_modified(Some(etag), None));
        let Some(header) = self.headers.typed_get::<headers::Range>().filter(|_| !is_outdated) else {
            return Selection::Whole;
        };
        let size_bytes = u64::from(size_bytes);
        let [(Bound::Included(start), end)] = header.satisfiable_ranges(size_bytes).collect::<Vec<_>>()[..] else {
            return Selection::Whole;
        };
        match end {
            Bound::Included(last) if last < start => Selection::Whole,
            _ if start >= size_bytes => Selection::Unsatisfiable,
            Bound::Included(last) => Selection::Part(start as u32..last.min(size_bytes - 1) as u32 + 1),
            _ => Selection::Part(start as u32..size_bytes as u32),
        }
    }

    fn read_body(&self, reader: PayloadReader, range: Range<u32>) -> Result<Body, StoreError> {
        let length = range.len() as u32;
        let reader = reader.select_bytes(range);
        if length <= MAX_BUFFERED_RESPONSE_BYTES
            && let Some(permit) = self.buffers.try_reserve(length)
        {
            return Ok(attach_guard(reader.read_to_end()?, permit).into());
        }
        self.node.pin_items([reader.envelope().alias()].into_iter().collect());
        // Verifying a packed payload first would download it twice.
        let (reader, block_bytes) = if reader.is_packed() {
            (reader, PACKED_BLOCK_BYTES)
        } else {
            (reader.verify_range()?, STREAMED_BLOCK_BYTES)
        };
        let payload = StreamedPayload::new(reader, &self.node, &self.connection);
        let first_block = self.buffers.read_block(&payload, block_bytes)?;
        // A failed read closes the connection short of `Content-Length`, which clients report as an error.
        let state = (self.node.clone(), self.buffers.clone(), payload);
        let later_blocks = stream::try_unfold(state, move |(node, buffers, payload)| async move {
            let read_block = move |_: &Store| (buffers.read_block(&payload, block_bytes), buffers, payload);
            let (block, buffers, payload) = node.run_on_store(read_block).await?;
            Ok::<_, NodeError>(
                Some(block?).filter(|block| !block.is_empty()).map(|block| (block, (node, buffers, payload))),
            )
        });
        Ok(Body::from_stream(stream::iter([Ok(first_block)]).chain(later_blocks)))
    }
}
