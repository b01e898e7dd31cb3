//! Cancelling slow uploads whose reserved space a faster put needs.
//!
//! A put is cancelled only for one that will finish in less than half its remaining time, so two slow clients never
//! cancel each other in turn.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::handle::NodeError;

/// The time over which an upload's rate is measured.
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(1);
const RELEASE_POLL_PERIOD: Duration = Duration::from_millis(5);
/// The most that a put without reserved space reads, to measure its own rate.
const MAX_SAMPLE_BYTES: usize = 256 << 10;

/// The progress of one put's body.
pub struct Upload {
    size_bytes: u32,
    received_bytes: AtomicU32,
    cancellation: CancellationToken,
}

fn estimate_remaining_s(size_bytes: u32, received_bytes: u32, elapsed: Duration) -> f64 {
    f64::from(size_bytes.saturating_sub(received_bytes)) * elapsed.as_secs_f64() / f64::from(received_bytes)
}

/// The uploads that hold reserved space.
#[derive(Default)]
pub struct Uploads(Mutex<Vec<Weak<Upload>>>);

impl Upload {
    /// Returns `body`, which ends with [`NodeError::Preempted`] if the upload is cancelled.
    pub fn track_body<'a>(
        &'a self,
        body: impl Stream<Item = Result<Bytes, NodeError>> + Unpin + 'a,
    ) -> impl Stream<Item = Result<Bytes, NodeError>> + 'a {
        stream::try_unfold(body, move |mut body| async move {
            let part = self.cancellation.run_until_cancelled(body.try_next()).await.ok_or(NodeError::Preempted)??;
            self.received_bytes.fetch_add(part.as_ref().map_or(0, Bytes::len) as u32, Ordering::Relaxed);
            Ok(part.map(|part| (part, body)))
        })
    }

    fn get_received_bytes(&self) -> u32 {
        self.received_bytes.load(Ordering::Relaxed)
    }
}

/// An upload that may be cancelled.
pub struct SlowUpload {
    upload: Weak<Upload>,
    remaining_s: f64,
}

impl SlowUpload {
    /// Returns once the upload has released its space.
    pub async fn cancel_upload(self) {
        self.upload.upgrade().inspect(|upload| upload.cancellation.cancel());
        while self.upload.strong_count() > 0 {
            sleep(RELEASE_POLL_PERIOD).await;
        }
    }
}

impl Uploads {
    /// The caller drops the result after the put's space is released.
    pub fn add_upload(&self, size_bytes: u32) -> Arc<Upload> {
        let upload =
            Arc::new(Upload { size_bytes, received_bytes: AtomicU32::new(0), cancellation: Default::default() });
        let mut uploads = self.0.lock();
        uploads.retain(|upload| upload.strong_count() > 0);
        uploads.push(Arc::downgrade(&upload));
        upload
    }

    /// Measures the uploads for [`MEASUREMENT_PERIOD`]. Returns those that would take far longer than
    /// `own_remaining_s`, slowest first.
    pub async fn find_slow_uploads(&self, own_remaining_s: f64) -> Vec<SlowUpload> {
        let read_progress = |upload: &Weak<Upload>| Some((upload.clone(), upload.upgrade()?.get_received_bytes()));
        let initial_progress: Vec<_> = self.0.lock().iter().filter_map(read_progress).collect();
        if initial_progress.is_empty() || own_remaining_s.is_infinite() {
            return Vec::new();
        }
        sleep(MEASUREMENT_PERIOD).await;
        let measure_upload = |(upload, initial_bytes): (Weak<Upload>, u32)| {
            let progress = upload.upgrade()?;
            let received_bytes = progress.get_received_bytes() - initial_bytes;
            let remaining_s = estimate_remaining_s(
                progress.size_bytes.saturating_sub(initial_bytes),
                received_bytes,
                MEASUREMENT_PERIOD,
            );
            Some(SlowUpload { upload, remaining_s })
        };
        let mut uploads: Vec<_> = initial_progress.into_iter().filter_map(measure_upload).collect();
        uploads.retain(|upload| upload.remaining_s > 2.0 * own_remaining_s + MEASUREMENT_PERIOD.as_secs_f64());
        uploads.sort_by(|left, right| right.remaining_s.total_cmp(&left.remaining_s));
        uploads
    }
}

/// The start of a body that was read to measure its rate.
pub struct Sample {
    pub bytes: Bytes,
    /// Infinite if nothing arrived.
    pub remaining_s: f64,
}

/// Reads `body` for at most [`MEASUREMENT_PERIOD`].
pub async fn read_sample(
    size_bytes: u32,
    body: &mut (impl Stream<Item = Result<Bytes, NodeError>> + Unpin),
) -> Result<Sample, NodeError> {
    let (mut bytes, started_at) = (Vec::new(), Instant::now());
    let read_parts = async {
        while bytes.len() < MAX_SAMPLE_BYTES.min(size_bytes as usize)
            && let Some(part) = body.try_next().await?
        {
            bytes.extend_from_slice(&part);
        }
        Ok::<_, NodeError>(())
    };
    timeout(MEASUREMENT_PERIOD, read_parts).await.unwrap_or(Ok(()))?;
    let remaining_s = estimate_remaining_s(size_bytes, bytes.len() as u32, started_at.elapsed());
    Ok(Sample { bytes: bytes.into(), remaining_s })
}
