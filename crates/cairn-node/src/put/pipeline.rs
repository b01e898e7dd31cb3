//! The body of an admitted put: the request's task reads and hashes it, while a blocking thread writes it.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use cairn_model::observation::{Metadata, ObservationId};
use cairn_store::{PayloadHasher, PutWriter, Store, StoreError};
use futures_util::{Stream, TryStreamExt};
use tokio::sync::{mpsc, oneshot};

use super::Admission;
use crate::fleet::Keyring;
use crate::handle::{NodeError, NodeHandle};

const MIN_BATCH_BYTES: usize = 64 << 10;
const MIN_UNCOPIED_PART_BYTES: usize = 4 << 10;
/// A queue of this length keeps the writer busy. It also bounds how long one put keeps a blocking thread.
const READ_AHEAD_BATCH_COUNT: usize = 8;
/// Further puts queue only one batch, to keep a robot within its memory budget.
pub const MAX_READ_AHEAD_PUT_COUNT: usize = 2;

struct Batch {
    parts: Vec<Bytes>,
    /// Set on the last batch.
    hasher: Option<PayloadHasher>,
}

/// Returns the id once the observation is durable.
pub async fn store_body(
    node: &NodeHandle,
    admission: Admission,
    metadata: Metadata,
    size_bytes: u32,
    body: impl Stream<Item = Result<Bytes, NodeError>> + Unpin,
) -> Result<ObservationId, NodeError> {
    let permit = node.read_ahead_permits.try_acquire();
    let (batch_sender, batches) = mpsc::channel(if permit.is_ok() { READ_AHEAD_BATCH_COUNT } else { 1 });
    let (keyring, (result_sender, result)) = (node.keyring.clone(), oneshot::channel());
    let mut unfinished =
        Some(BatchWriter { writer: None, admission, metadata, size_bytes, batches, keyring, result_sender });
    let write_batches = async {
        while let Some(mut writer) = unfinished.take()
            && let Some(batch) = writer.batches.recv().await
        {
            unfinished = node.run_on_store(|store| writer.write_queued_batches(store, batch)).await??;
        }
        Ok(())
    };
    // A failed read waits for the writer, so that the put's space is free before the client hears of it.
    let read_body = async { Ok::<_, NodeError>(read_batches(body, size_bytes, batch_sender).await) };
    let (read_result, ()) = tokio::try_join!(biased; read_body, write_batches)?;
    read_result?;
    Ok(result.await.map_err(|_| NodeError::Stopping)??)
}

async fn read_batches(
    mut body: impl Stream<Item = Result<Bytes, NodeError>> + Unpin,
    size_bytes: u32,
    sender: mpsc::Sender<Batch>,
) -> Result<(), NodeError> {
    let mut hasher = PayloadHasher::new(size_bytes);
    // The queue closes if a write fails.
    while let Ok(slot) = sender.reserve().await {
        let (mut parts, mut batch_bytes) = (Vec::<Bytes>::new(), 0);
        while batch_bytes < MIN_BATCH_BYTES {
            let Some(part) = body.try_next().await? else {
                slot.send(Batch { parts, hasher: Some(hasher) });
                return Ok(());
            };
            hasher.hash_bytes(&part);
            batch_bytes += part.len();
            append_part(&mut parts, part);
        }
        slot.send(Batch { parts, hasher: None });
    }
    Ok(())
}

/// A part keeps the whole buffer in which it arrived allocated, so short ones are copied together.
fn append_part(parts: &mut Vec<Bytes>, part: Bytes) {
    if part.len() >= MIN_UNCOPIED_PART_BYTES {
        return parts.push(part);
    }
    let mut copy = parts.pop_if(|last| last.is_unique()).map_or_else(BytesMut::new, BytesMut::from);
    copy.extend_from_slice(&part);
    parts.push(copy.freeze());
}

struct BatchWriter {
    /// `None` before the first batch. Declared before `admission`, so that a failure is reported after its space is free.
    writer: Option<PutWriter>,
    admission: Admission,
    metadata: Metadata,
    size_bytes: u32,
    batches: mpsc::Receiver<Batch>,
    keyring: Arc<Keyring>,
    result_sender: oneshot::Sender<Result<ObservationId, StoreError>>,
}

impl BatchWriter {
    /// Never waits for the client. Returns `None` after the last batch.
    fn write_queued_batches(mut self, store: &Store, first: Batch) -> Result<Option<Self>, StoreError> {
        let mut writer =
            self.writer.take().map_or_else(|| store.begin_put(self.metadata.clone(), self.size_bytes), Ok)?;
        let queued = std::iter::from_fn(|| self.batches.try_recv().ok()).take(READ_AHEAD_BATCH_COUNT);
        for Batch { parts, hasher } in [first].into_iter().chain(queued) {
            parts.into_iter().try_for_each(|part| writer.write_unhashed(&part))?;
            if let Some(hasher) = hasher {
                let (mut admission, result_sender) = (self.admission, self.result_sender);
                writer.finish_hashed(hasher, admission.alias, &*self.keyring, move |result| {
                    let result = result.map(|stored| admission.stored.insert(stored).id);
                    drop(admission);
                    let _ = result_sender.send(result);
                });
                return Ok(None);
            }
        }
        Ok(Some(Self { writer: Some(writer), ..self }))
    }
}
