//! Sends one request, with its timeout and retries.
//!
//! A request times out after 60 s without progress. The client cannot see all progress: socket buffers hide that of an
//! upload, and a node verifies a payload before it sends it. So while the node answers other requests, a put or a
//! download gets another 60 s for each 256 KiB, up to 32 times.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{CONTENT_LENGTH, RETRY_AFTER};
use reqwest::{Body, Method, Request, Response, StatusCode};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::write_sequence::{
    MAX_NUMBERED_ATTEMPT_COUNT, WRITE_SEQUENCE_HEADER, generate_sequence, parse_refused_sequence,
};
use crate::{Error, Problem};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// An upload counts as progressing whenever the connection takes another block.
const UPLOAD_BLOCK_BYTES: usize = 64 << 10;
/// What the socket buffers on the way can hold of an upload, or a node of a download that it verifies, and how much of
/// that must move in each timeout.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
const BYTES_PER_PROBE: usize = 256 << 10;

#[derive(Clone)]
pub(crate) struct Transport {
    pub http: reqwest::Client,
    /// See [`crate::ClientOptions`].
    pub retry_count: u32,
    pub retry_timeout: Duration,
    pub timeout: Duration,
}

struct Failure {
    error: Error,
    /// From the header `Retry-After`, or zero.
    retry_after: Duration,
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self { error: error.into(), retry_after: Duration::ZERO }
    }
}

impl Transport {
    /// `payload` replaces the body of `request`.
    pub async fn send_request(&self, request: Request, payload: Option<Bytes>) -> Result<(StatusCode, Bytes), Error> {
        let size_bytes = payload.as_ref().map_or(0, Bytes::len);
        self.send_transfer(request, payload, size_bytes).await
    }

    /// As [`Self::send_request`], for a request that uploads or downloads a payload of `size_bytes`.
    pub async fn send_transfer(
        &self,
        request: Request,
        payload: Option<Bytes>,
        size_bytes: usize,
    ) -> Result<(StatusCode, Bytes), Error> {
        let probe_count = size_bytes.min(MAX_BUFFERED_BYTES) / BYTES_PER_PROBE;
        let mut first_failure_at = None;
        let mut backoff = FIRST_RETRY_DELAY;
        let mut remaining_count = self.retry_count;
        loop {
            let copy = request.try_clone().expect("request bodies are in memory");
            let Failure { error, retry_after } = match self.send_in_order(copy, payload.clone(), probe_count).await {
                Ok(response) => return Ok(response),
                Err(failure) => failure,
            };
            let elapsed = first_failure_at.get_or_insert_with(Instant::now).elapsed();
            let remaining_time = self.retry_timeout.saturating_sub(elapsed);
            if !error.is_transient() || remaining_count == 0 || retry_after >= remaining_time {
                return Err(error);
            }
            // The last attempt starts at `retry_timeout`.
            sleep(backoff.clamp(retry_after, remaining_time)).await;
            backoff = MAX_RETRY_DELAY.min(2 * backoff);
            remaining_count -= 1;
        }
    }

    /// As [`Self::send_once`]. A PUT or DELETE gets a number, and is repeated at once if the node refuses that.
    async fn send_in_order(
        &self,
        request: Request,
        payload: Option<Bytes>,
        probe_count: usize,
    ) -> Result<(StatusCode, Bytes), Failure> {
        let is_ordered = matches!(*request.method(), Method::PUT | Method::DELETE);
        let mut refused_sequence = 0;
        for _ in 0..if is_ordered { MAX_NUMBERED_ATTEMPT_COUNT } else { 0 } {
            let mut copy = request.try_clone().expect("request bodies are in memory");
            copy.headers_mut().insert(WRITE_SEQUENCE_HEADER, generate_sequence(refused_sequence).into());
            let result = self.send_once(copy, payload.clone(), probe_count).await;
            match result.as_ref().err().and_then(|failure| parse_refused_sequence(&failure.error)) {
                Some(sequence) => refused_sequence = sequence,
                None => return result,
            }
        }
        self.send_once(request, payload, probe_count).await
    }

    async fn send_once(
        &self,
        mut request: Request,
        payload: Option<Bytes>,
        probe_count: usize,
    ) -> Result<(StatusCode, Bytes), Failure> {
        let progress = Arc::new(Notify::new());
        let mut probe = request.try_clone().expect("request bodies are in memory");
        *probe.method_mut() = Method::OPTIONS;
        if let Some(payload) = payload {
            request.headers_mut().insert(CONTENT_LENGTH, payload.len().into());
            *request.body_mut() = Some(stream_payload(payload, progress.clone()));
        }
        let wait_for_stall = async {
            loop {
                tokio::select! {
                    () = progress.notified() => {}
                    () = self.wait_for_timeout(&probe, probe_count) => break,
                }
            }
        };
        tokio::select! {
            result = self.exchange_messages(request, &progress) => result,
            () = wait_for_stall => Err(Error::Timeout(self.timeout).into()),
        }
    }

    /// Waits for one timeout, and for up to `probe_count` more while the node responds to `probe` with a status below 500. Socket
    /// buffers hide the progress of an upload, and a station hides that of its read from the object store. A node that responds
    /// would itself end either once it has stalled.
    async fn wait_for_timeout(&self, probe: &Request, probe_count: usize) {
        let half = self.timeout / 2;
        for _ in 0..probe_count {
            sleep(half).await;
            let probe = probe.try_clone().expect("request bodies are in memory");
            let (response, ()) = tokio::join!(timeout(half, self.http.execute(probe)), sleep(half));
            if !response.is_ok_and(|response| response.is_ok_and(|response| !response.status().is_server_error())) {
                return;
            }
        }
        sleep(self.timeout).await;
    }

    async fn exchange_messages(&self, request: Request, progress: &Notify) -> Result<(StatusCode, Bytes), Failure> {
        let mut response = self.http.execute(request).await?;
        let status = response.status();
        let mut chunks = Vec::new();
        progress.notify_one();
        while let Some(chunk) = response.chunk().await? {
            progress.notify_one();
            chunks.push(chunk);
        }
        let body = Bytes::from(chunks.concat());
        if status.is_success() {
            return Ok((status, body));
        }
        // A reverse proxy answers with a body of its own.
        let problem = serde_json::from_slice(&body)
            .unwrap_or_else(|_| Problem::new(status, format!("{:.200}", String::from_utf8_lossy(&body))));
        Err(Failure {
            error: Error::Api(Box::new(problem)),
            retry_after: parse_retry_after(&response).unwrap_or_default(),
        })
    }
}

fn stream_payload(payload: Bytes, progress: Arc<Notify>) -> Body {
    Body::wrap_stream(futures_util::stream::iter((0..payload.len()).step_by(UPLOAD_BLOCK_BYTES).map(move |offset| {
        progress.notify_one();
        Ok::<_, Infallible>(payload.slice(offset..payload.len().min(offset + UPLOAD_BLOCK_BYTES)))
    })))
}

/// The header has seconds, or from a reverse proxy perhaps a date.
fn parse_retry_after(response: &Response) -> Option<Duration> {
    let text = response.headers().get(RETRY_AFTER)?.to_str().ok()?;
    text.parse().ok().map(Duration::from_secs).or_else(|| {
        let retry_at = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(text).ok()?;
        retry_at.duration_since(jiff::Timestamp::now()).try_into().ok()
    })
}
