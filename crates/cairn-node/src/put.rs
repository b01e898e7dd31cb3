//! A client's put: admission, streaming to the store, signing and repeat detection.

mod pipeline;
mod preemption;

use std::fmt::Display;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use cairn_core::driver::{Event, RequestError};
use cairn_core::status::CustodyState;
use cairn_model::alias::Alias;
use cairn_model::fleet::NodeId;
use cairn_model::grid::{Cell, Region};
use cairn_model::observation::{Metadata, ObservationId, validate_size};
use cairn_model::storage::get_allocated_bytes;
use cairn_store::{Store, StoreError, StoredPayload};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};

pub(crate) use self::pipeline::MAX_READ_AHEAD_PUT_COUNT;
pub(crate) use self::preemption::Uploads;
use self::preemption::read_sample;
use crate::event_log::NodeEvent;
use crate::handle::{NodeError, NodeHandle, Reporter};

const MAX_CUSTODY_POLL_COUNT: usize = 20;
const CUSTODY_POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PutOutcome {
    pub id: ObservationId,
    /// An intact copy was already durable.
    pub is_repeat: bool,
}

/// Space that the state machine has reserved for a put. Dropping it reports the result, so that a client that
/// disconnects at any point leaks nothing.
pub(crate) struct Admission {
    pub alias: Alias,
    pub reporter: Reporter,
    pub stored: Option<StoredPayload>,
}

impl Drop for Admission {
    fn drop(&mut self) {
        let alias = self.alias;
        let Some(stored) = self.stored.take() else {
            return self.reporter.report_event(Event::StoreFailed { alias, sender: None });
        };
        self.reporter.log_events([NodeEvent::PutStored { id_prefix: stored.item.id_prefix, alias }]);
        self.reporter.report_event(build_stored_event(stored, None));
    }
}

/// `sender` is `None` for a put.
pub(crate) fn build_stored_event(stored: StoredPayload, sender: Option<NodeId>) -> Event {
    let StoredPayload { item, range, is_complete, class, .. } = stored;
    Event::Stored { item, range, is_complete, class, sender }
}

/// Returns whether a refused put would fit without the puts in progress.
fn is_blocked_by_uploads(result: &Result<Admission, NodeError>) -> bool {
    matches!(result, Err(NodeError::Refused(RequestError::StorageFull { size_bytes, custody_bytes, capacity_bytes, incomplete_bytes, .. }))
        if *incomplete_bytes > 0 && custody_bytes + get_allocated_bytes(*size_bytes) <= *capacity_bytes)
}

impl NodeHandle {
    /// Stores an observation whose payload is the `size_bytes` of `body`, and returns once it is durable.
    /// `metadata.source` must be this node's name. `body` is not read if the put is invalid or does not fit, unless it
    /// may be a repeat, or only other uploads are in its way.
    pub async fn put_observation<E: Display>(
        &self,
        metadata: Metadata,
        size_bytes: u32,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<PutOutcome, NodeError> {
        let resolution = self.get_snapshot().fleet.model.resolution;
        metadata.validate(resolution).and(validate_size(size_bytes)).map_err(StoreError::from)?;
        let mut body = pin!(body.map_err(|error| NodeError::Body(error.to_string())).fuse());
        let mut result = self.request_admission(size_bytes).await;
        let mut sampled_bytes = None;
        if is_blocked_by_uploads(&result) {
            let sample = read_sample(size_bytes, &mut body).await?;
            sampled_bytes = Some(Ok(sample.bytes));
            let mut slow_uploads = self.uploads.find_slow_uploads(sample.remaining_s).await.into_iter();
            // An upload may have failed meanwhile.
            result = self.request_admission(size_bytes).await;
            while is_blocked_by_uploads(&result)
                && let Some(upload) = slow_uploads.next()
            {
                upload.cancel_upload().await;
                result = self.request_admission(size_bytes).await;
            }
        }
        let body = stream::iter(sampled_bytes).chain(body);
        match result {
            Ok(admission) => {
                let upload = self.uploads.add_upload(size_bytes);
                match pipeline::store_body(self, admission, metadata, size_bytes, pin!(upload.track_body(body))).await {
                    Err(NodeError::Store(StoreError::RepeatedPut(id))) => self.confirm_repeat(id).await,
                    result => result.map(|id| PutOutcome { id, is_repeat: false }),
                }
            }
            Err(refusal @ NodeError::Refused(RequestError::StorageFull { .. })) => {
                let cell = Cell::from_position(metadata.position, resolution);
                let id = self.find_repeat(cell, metadata, size_bytes, body).await?.ok_or(refusal)?;
                self.confirm_repeat(id).await
            }
            Err(error) => Err(error),
        }
    }

    async fn request_admission(&self, size_bytes: u32) -> Result<Admission, NodeError> {
        self.update_capacity();
        let admission = self.submit_request(move |request| Event::PutRequested { request, size_bytes }).await?;
        Ok(admission.expect("a put that is not refused is admitted"))
    }

    /// Acknowledges a repeat only if eviction cannot take an unsaved copy. After a wipe or rollback, a peer may deliver
    /// the robot's own observation as cache, and the state machine moves it to custody a moment later.
    async fn confirm_repeat(&self, id: ObservationId) -> Result<PutOutcome, NodeError> {
        for _ in 0..MAX_CUSTODY_POLL_COUNT {
            for envelope in self.run_on_store(move |store| store.find_envelopes(id)).await?? {
                let alias = envelope.alias();
                if self.run_on_store(move |store| store.is_in_custody(alias)).await??
                    || self.get_custody_state(alias).await? == CustodyState::Saved
                {
                    return Ok(PutOutcome { id, is_repeat: true });
                }
            }
            tokio::time::sleep(CUSTODY_POLL_PERIOD).await;
            // This waits for the commits in progress, so the time that a slow disk takes does not count.
            self.run_on_store(Store::wait_for_notices).await?;
        }
        Err(RequestError::SyncFailed.into())
    }

    /// Returns the id of the put if the node already holds it, without using any space. A client that retries after a
    /// lost reply must not be told that the put which filled the node was refused.
    async fn find_repeat(
        &self,
        cell: Cell,
        metadata: Metadata,
        size_bytes: u32,
        mut body: impl Stream<Item = Result<Bytes, NodeError>> + Unpin,
    ) -> Result<Option<ObservationId>, NodeError> {
        let (mut region, (tile, offset), position) = (Region::default(), cell.split(), metadata.position);
        region.tiles.entry(tile).or_default().insert(offset);
        let find_candidates = move |store: &Store| {
            let items = store.find_items(&region, |item| item.size_bytes == size_bytes && item.position == position)?;
            store.read_envelopes(items.iter().map(|item| item.alias))
        };
        let envelopes = self.run_on_store(find_candidates).await??.into_iter().flatten();
        let candidates: Vec<_> = envelopes.filter(|envelope| envelope.header().metadata == metadata).collect();
        if candidates.is_empty() {
            return Ok(None);
        }
        let mut hasher = blake3::Hasher::new();
        while let Some(chunk) = body.try_next().await? {
            hasher.update(&chunk);
        }
        let Some(envelope) = candidates.iter().find(|envelope| hasher.finalize() == envelope.header().payload_hash)
        else {
            return Ok(None);
        };
        let id = envelope.id();
        self.run_on_store(move |store| matches!(store.has_intact_copy(id), Ok(true)).then_some(id)).await
    }
}
