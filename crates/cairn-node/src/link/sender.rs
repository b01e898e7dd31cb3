//! The reader that fills a link's outbox from the store.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use cairn_core::driver::Transfer;
use cairn_store::{PayloadReader, Store, StoreError};

use super::profile::LinkProfile;
use super::store_queue::{Access, MAX_BATCHED_RATE};
use super::{BeamJob, CHUNK_FOLLOWS, Link, TRANSFER_ABORTED};
use crate::handle::NodeHandle;

const MAX_READ_AHEAD_BYTES: usize = 2 << 20;
/// A slow link reads its next block once the queue is down to this share of the read-ahead, which saves memory.
const READ_THRESHOLD_SHARE: f64 = 0.5;

/// Returns the payload bytes to keep queued: enough to cover a poll of the state machine and a disk read, and no more,
/// because a queued transfer can no longer be overtaken by a better one.
pub fn compute_read_ahead_bytes(profile: &LinkProfile, link_rate: f64) -> usize {
    ((link_rate * profile.scale_duration(200, 60).as_secs_f64()) as usize).clamp(1, MAX_READ_AHEAD_BYTES)
}

pub async fn read_transfers(link: &Arc<Link>, handle: &NodeHandle) -> Result<Infallible> {
    let (is_on_beam, mut is_idle) = (link.is_on_beam(), true);
    loop {
        let jobs = if is_on_beam {
            link.outbox.take_beam_jobs().await
        } else {
            if is_idle {
                link.transfers_ready.notified().await;
            }
            poll_transfers(link, handle).await?.into_iter().map(BeamJob::Transfer).collect()
        };
        is_idle = jobs.is_empty();
        for job in jobs {
            match job {
                BeamJob::Transfer(transfer) => read_transfer(link, handle, transfer).await?,
                BeamJob::Repair(repair) => {
                    link.outbox.wait_for_space(READ_THRESHOLD_SHARE).await;
                    repair.queue_symbols(link, handle).await?;
                }
            }
            link.outbox.finish_transfer();
        }
    }
}

async fn poll_transfers(link: &Arc<Link>, handle: &NodeHandle) -> Result<Vec<Transfer>> {
    let unsent_bytes = link.outbox.wait_for_space(1.0).await as u64;
    let (link, credit_bytes) = (link.clone(), link.outbox.get_read_ahead_bytes() as u64);
    Ok(handle.reporter.call_driver(move |driver| driver.poll_transfers(&link, credit_bytes, unsent_bytes)).await?)
}

async fn read_transfer(link: &Arc<Link>, handle: &NodeHandle, transfer: Transfer) -> Result<()> {
    let mut remainder = Some(TransferReader::new(transfer));
    while let Some(reader) = remainder {
        // Until it is read, a polled transfer takes no memory.
        let rate = link.outbox.get_link_rate();
        link.outbox.wait_for_space(if rate <= MAX_BATCHED_RATE { READ_THRESHOLD_SHARE } else { 1.0 }).await;
        let read_link = link.clone();
        let read_block = move |store: &Store| reader.queue_block(store, &read_link);
        remainder = match link.store_queue.run_operation(handle, Access::Read, rate, read_block).await? {
            Ok(remainder) => remainder,
            Err(transfer) => {
                let link = link.clone();
                handle.reporter.call_driver(move |driver| driver.report_failed_transfer(&link, transfer)).await?;
                None
            }
        };
    }
    Ok(())
}

struct TransferReader {
    transfer: Transfer,
    /// `None` until the frame is queued.
    payload: Option<PayloadReader>,
    remaining_bytes: usize,
}

impl TransferReader {
    fn new(transfer: Transfer) -> Self {
        Self { remaining_bytes: transfer.range.len(), transfer, payload: None }
    }

    /// Queues at least one chunk and about half the read-ahead. Returns `None` at the end of the transfer, and the
    /// transfer as the error if a read fails.
    fn queue_block(mut self, store: &Store, link: &Link) -> Result<Option<Self>, Transfer> {
        let target_bytes = self.remaining_bytes.saturating_sub(link.outbox.get_read_ahead_bytes() / 2 + 1);
        while self.remaining_bytes > target_bytes {
            match self.read_chunk(store) {
                Ok([prefix, chunk]) => {
                    self.remaining_bytes -= chunk.len();
                    link.outbox.push_payload(prefix, chunk);
                }
                Err(error) => {
                    tracing::warn!(%error, alias = %self.transfer.item.alias, "skipping an unreadable transfer");
                    let marker = self.payload.is_some().then(|| Bytes::from_static(&[TRANSFER_ABORTED]));
                    link.outbox.abort_transfer(self.remaining_bytes, marker);
                    return Err(self.transfer);
                }
            }
        }
        Ok((self.remaining_bytes > 0).then_some(self))
    }

    /// Returns what precedes the next chunk on the stream, and the chunk.
    fn read_chunk(&mut self, store: &Store) -> Result<[Bytes; 2], StoreError> {
        let Transfer { item, range, priority, .. } = &self.transfer;
        let read_next = |payload: &mut PayloadReader| payload.read_chunk()?.ok_or(StoreError::NotHeld(item.alias));
        if let Some(payload) = &mut self.payload {
            return Ok([Bytes::from_static(&[CHUNK_FOLLOWS]), read_next(payload)?]);
        }
        let mut payload = store.open_payload(item.alias, range.clone())?;
        let chunk = read_next(&mut payload)?;
        let frame = self.payload.insert(payload).to_frame(priority.class);
        Ok([frame.encode(), chunk])
    }
}
