//! A client's put: admission, streaming to the store, signing and repeat detection.

use std::fmt::Display;
use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_core::alias::Alias;
use cairn_core::driver::{Event, RequestError};
use cairn_core::grid::{Cell, Region};
use cairn_core::observation::{Metadata, ObservationId, validate_size};
use cairn_core::status::CustodyState;
use cairn_store::{PutWriter, Store, StoreError, StoredPayload};
use futures_util::{Stream, TryStreamExt};
use tokio::sync::oneshot;

use crate::event_log::NodeEvent;
use crate::handle::{NodeError, NodeHandle, Reporter};

/// The body goes to a blocking thread in batches of about this size.
const BATCH_BYTES: usize = 64 << 10;
/// Larger batches are faster. Only a few puts at a time get them, to keep a robot within its memory budget.
const LARGE_BATCH_BYTES: usize = 256 << 10;
pub(crate) const MAX_LARGE_BATCH_PUT_COUNT: usize = 4;
const CUSTODY_TIMEOUT: Duration = Duration::from_secs(2);
const CUSTODY_POLL_PERIOD: Duration = Duration::from_millis(10);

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
        self.reporter.report_event(stored.into_event(None));
    }
}

/// Begins the put or continues it, on a blocking thread.
type WriterSource = Box<dyn FnOnce(&Store) -> Result<PutWriter, StoreError> + Send>;

/// Returns the next parts of `body`, and whether it has ended.
async fn read_batch(
    mut body: impl Stream<Item = Result<Bytes, NodeError>> + Unpin,
    min_bytes: usize,
) -> Result<(Vec<Bytes>, bool), NodeError> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    while batch_bytes < min_bytes {
        let Some(part) = body.try_next().await? else { return Ok((batch, true)) };
        batch_bytes += part.len();
        batch.push(part);
    }
    Ok((batch, false))
}

fn write_batch(mut writer: PutWriter, batch: &[Bytes]) -> Result<PutWriter, StoreError> {
    batch.iter().try_for_each(|part| writer.write_bytes(part)).map(|()| writer)
}

impl NodeHandle {
    /// Stores an observation whose payload is the `size_bytes` of `body`, and returns once it is durable.
    /// `metadata.source` must be this node's name. `body` is not read if the put is invalid or does not fit, unless it
    /// may be a repeat.
    pub async fn put_observation<E: Display>(
        &self,
        metadata: Metadata,
        size_bytes: u32,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<PutOutcome, NodeError> {
        let resolution = self.get_snapshot().fleet.model.resolution;
        metadata.validate(resolution).and(validate_size(size_bytes)).map_err(StoreError::from)?;
        let body = pin!(body.map_err(|error| NodeError::Body(error.to_string())));
        match self.submit_request(move |request| Event::PutRequested { request, size_bytes }).await {
            Ok(admission) => {
                let admission = admission.expect("a put that is not refused is admitted");
                self.store_body(admission, metadata, size_bytes, body).await
            }
            Err(refusal @ NodeError::Refused(RequestError::StorageFull { .. })) => {
                let cell = Cell::from_position(metadata.position, resolution);
                let id = self.find_repeat(cell, metadata, size_bytes, body).await?.ok_or(refusal)?;
                self.confirm_repeat(id).await
            }
            Err(error) => Err(error),
        }
    }

    async fn store_body(
        &self,
        mut admission: Admission,
        metadata: Metadata,
        size_bytes: u32,
        mut body: impl Stream<Item = Result<Bytes, NodeError>> + Unpin,
    ) -> Result<PutOutcome, NodeError> {
        let permit = self.large_batch_permits.try_acquire();
        let batch_bytes = if permit.is_ok() { LARGE_BATCH_BYTES } else { BATCH_BYTES };
        // A put of one batch goes to a blocking thread only once. Any later batch is read while the previous is written.
        let (mut batch, mut is_last) = read_batch(&mut body, batch_bytes).await?;
        let mut open_writer: WriterSource = Box::new(move |store| store.begin_put(metadata, size_bytes));
        while !is_last {
            let write = self.run_on_store(move |store| write_batch(open_writer(store)?, &batch));
            let (writer, next_batch) = tokio::join!(biased; write, read_batch(&mut body, batch_bytes));
            let writer = writer??;
            open_writer = Box::new(|_| Ok(writer));
            (batch, is_last) = next_batch?;
        }
        let (keyring, (sender, receiver)) = (self.keyring.clone(), oneshot::channel());
        let finish = move |store: &Store| {
            write_batch(open_writer(store)?, &batch)?.finish(admission.alias, &*keyring, move |result| {
                let result = result.map(|stored| admission.stored.insert(stored).id);
                drop(admission);
                let _ = sender.send(result);
            });
            Ok::<_, StoreError>(())
        };
        self.run_on_store(finish).await??;
        match receiver.await.map_err(|_| NodeError::Stopping)? {
            Ok(id) => Ok(PutOutcome { id, is_repeat: false }),
            Err(StoreError::RepeatedPut(id)) => self.confirm_repeat(id).await,
            Err(error) => Err(error.into()),
        }
    }

    /// Acknowledges a repeat only if eviction cannot take an unsaved copy. After a wipe or rollback, a peer may deliver
    /// the robot's own observation as cache, and the state machine moves it to custody a moment later.
    async fn confirm_repeat(&self, id: ObservationId) -> Result<PutOutcome, NodeError> {
        let deadline = Instant::now() + CUSTODY_TIMEOUT;
        while Instant::now() < deadline {
            for envelope in self.run_on_store(move |store| store.find_envelopes(id)).await?? {
                let alias = envelope.alias();
                if self.run_on_store(move |store| store.is_in_custody(alias)).await??
                    || self.get_custody_state(alias).await? == CustodyState::Saved
                {
                    return Ok(PutOutcome { id, is_repeat: true });
                }
            }
            tokio::time::sleep(CUSTODY_POLL_PERIOD).await;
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
        self.run_on_store(move |store| matches!(store.open_verified_payload(id), Ok(Some(_))).then_some(id)).await
    }
}
