//! Request bodies: their size limit and timeout, and the draining of those that a handler does not read.

use std::time::Duration;

use axum::BoxError;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_LENGTH, EXPECT};
use bytes::Bytes;
use cairn_store::StoreError;
use futures_util::{TryStreamExt, stream};
use tokio::io::{AsyncSeekExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::time::timeout;
use tokio_util::io::ReaderStream;

use super::connections::{Charge, Connection, Resource};
use super::problem::{ApiError, ApiResult};
use crate::NodeError;

/// A stalled upload holds reserved space, so the wait for each part of a body is bounded.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);
const SPOOL_BUFFER_BYTES: usize = 64 << 10;

/// Discards the rest of a body when dropped. Many clients send the whole body before they read, and closing the
/// connection would show them a reset in place of status 413 or 507.
struct GuardedBody {
    stream: BodyDataStream,
    /// False while the client still waits for `100 Continue`.
    is_client_sending: bool,
    connection: Connection,
}

impl GuardedBody {
    async fn read_chunk(mut self) -> Result<Option<(Bytes, Self)>, BoxError> {
        self.is_client_sending = true;
        self.connection.set_waiting_for_body(true);
        let result = timeout(READ_TIMEOUT, self.stream.try_next()).await;
        self.connection.set_waiting_for_body(false);
        Ok(result.map_err(|_| format!("no data arrived for {READ_TIMEOUT:?}"))??.map(|chunk| (chunk, self)))
    }
}

impl Drop for GuardedBody {
    fn drop(&mut self) {
        if self.is_client_sending
            && !self.stream.is_end_stream()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let rest = std::mem::replace(&mut self.stream, Body::empty().into_data_stream());
            runtime.spawn(async { timeout(DISCARD_TIMEOUT, rest.try_for_each(async |_| Ok(()))).await });
        }
    }
}

fn get_connection(request: &Request) -> &Connection {
    request.extensions().get().expect("the server adds the connection to every request")
}

pub async fn guard_body(request: Request) -> Request {
    let connection = get_connection(&request).clone();
    let is_client_sending = !request.headers().contains_key(EXPECT);
    request.map(|body| {
        let guarded = GuardedBody { stream: body.into_data_stream(), is_client_sending, connection };
        Body::from_stream(stream::try_unfold(guarded, GuardedBody::read_chunk))
    })
}

/// The largest body that an endpoint takes, and the name of that limit in errors.
#[derive(Clone, Copy)]
pub struct BodyLimit {
    pub name: &'static str,
    pub max_bytes: u32,
}

impl BodyLimit {
    pub async fn read_bytes(self, request: Request) -> ApiResult<Vec<u8>> {
        let declared_bytes = self.check_declared_size(&request)?.unwrap_or(0) as usize;
        let mut charge = get_connection(&request).open_charge(Resource::Memory);
        charge.grow_to(declared_bytes).await;
        let mut bytes = Vec::with_capacity(declared_bytes);
        self.copy_body(request.into_body(), &mut bytes, &mut charge).await?;
        Ok(bytes)
    }

    /// Returns the size and content of the body. The store reserves space by size, so a chunked body first goes to an
    /// unnamed temporary file.
    pub async fn open_stream(self, request: Request) -> ApiResult<(u32, BodyDataStream)> {
        if let Some(size_bytes) = self.check_declared_size(&request)? {
            return Ok((size_bytes, request.into_body().into_data_stream()));
        }
        let mut file = tokio::fs::File::from_std(tempfile::tempfile().map_err(StoreError::from)?);
        let mut charge = get_connection(&request).open_charge(Resource::TemporaryFile);
        let writer = BufWriter::with_capacity(SPOOL_BUFFER_BYTES, &mut file);
        let size_bytes = self.copy_body(request.into_body(), writer, &mut charge).await?;
        file.rewind().await.map_err(StoreError::from)?;
        Ok((size_bytes, Body::from_stream(ReaderStream::with_capacity(file, SPOOL_BUFFER_BYTES)).into_data_stream()))
    }

    async fn copy_body(self, body: Body, mut writer: impl AsyncWrite + Unpin, charge: &mut Charge) -> ApiResult<u32> {
        let (mut stream, mut size_bytes) = (body.into_data_stream(), 0);
        while let Some(chunk) = stream.try_next().await.map_err(|error| NodeError::Body(error.to_string()))? {
            size_bytes = self.check_size(u64::from(size_bytes) + chunk.len() as u64)?;
            charge.grow_to(size_bytes as usize).await;
            writer.write_all(&chunk).await.map_err(StoreError::from)?;
        }
        writer.flush().await.map_err(StoreError::from)?;
        Ok(size_bytes)
    }

    fn check_declared_size(self, request: &Request) -> ApiResult<Option<u32>> {
        let size_bytes = request.headers().get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
        size_bytes.map(|size_bytes| self.check_size(size_bytes)).transpose()
    }

    fn check_size(self, size_bytes: u64) -> ApiResult<u32> {
        u32::try_from(size_bytes).ok().filter(|size_bytes| *size_bytes <= self.max_bytes).ok_or_else(|| {
            let detail = format!("size_bytes {size_bytes} exceeds {} {}", self.name, self.max_bytes);
            ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, detail).with_field("size_bytes", Some(size_bytes.to_string()))
        })
    }
}
