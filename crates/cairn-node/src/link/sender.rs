//! The sending side of a link: a reader that fills the outbox from the store, and a paced writer that drains it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use cairn_core::driver::{Event, Transfer};
use cairn_store::{PayloadReader, Store, StoreError};

use super::congestion::RateController;
use super::outbox::Burst;
use super::pacer::Pacer;
use super::profile::{LinkProfile, TIMER_RESOLUTION};
use super::{CHUNK_FOLLOWS, Link, TRANSFER_ABORTED};
use crate::handle::NodeHandle;

const MAX_READ_AHEAD_BYTES: usize = 2 << 20;

pub async fn write_bursts(link: &Arc<Link>, handle: &NodeHandle) -> Result<Infallible> {
    let Link { connection, outbox, .. } = &**link;
    let mut profile = link.get_profile();
    let (mut control, mut payload) = (connection.open_uni().await?, connection.open_uni().await?);
    control.set_priority(1)?;
    let controller = RateController::restart_for(connection, profile);
    controller.limit_opening(connection.rtt(), connection.side().is_client());
    let mut pacer = Pacer::new(profile, connection.side().is_client(), Instant::now(), connection.stats());
    loop {
        outbox.wait_for_data().await;
        if link.get_profile() != profile {
            profile = link.get_profile();
            RateController::restart_for(connection, profile);
            pacer = Pacer::new(profile, false, Instant::now(), connection.stats());
        }
        controller.set_air_time_share(outbox.get_air_time_share());
        let link_rate = controller.get_rate();
        pacer.set_link_rate(link_rate);
        outbox.set_read_ahead_bytes(compute_read_ahead_bytes(&profile, link_rate));
        let now = Instant::now();
        let delay = pacer.compute_delay(now, connection.stats());
        // A delay that is too short to sleep stays in the pacer as debt.
        let is_due = delay < TIMER_RESOLUTION && !pacer.is_stalled();
        let free_bytes = controller.get_free_bytes(now, pacer.get_unsent_bytes());
        let mut burst = if is_due && free_bytes > 0 {
            outbox.pop_burst(pacer.get_burst_bytes().min(free_bytes))
        } else if is_due || pacer.is_control_overdue(now) {
            outbox.pop_urgent_burst(pacer.get_burst_bytes())
        } else {
            Burst::default()
        };
        if burst.byte_count == 0 {
            // The rate can rise during the sleep, with a new air time share.
            let min_delay = if free_bytes == 0 { profile.scale_duration(10, 1) } else { TIMER_RESOLUTION };
            tokio::time::sleep(delay.clamp(min_delay, profile.scale_duration(250, 50))).await;
            continue;
        }
        control.write_all_chunks(&mut burst.control).await?;
        payload.write_all_chunks(&mut burst.payload).await?;
        pacer.record_write(now, burst.byte_count);
        controller.record_write(now);
        if burst.precedes_first_offer {
            // One round trip empties the queue, and the next brings the offer. Its reply must not wait behind uploads.
            controller.pause_opening(now + 2 * connection.min_rtt());
        }
        if burst.completes_headers {
            let link = link.clone();
            handle.reporter.submit_command(move |driver| {
                if driver.is_current(&link) {
                    driver.handle_event(Event::HeadersSent { peer: link.peer });
                }
            });
        }
    }
}

/// Returns the payload bytes to keep queued: enough to cover a poll of the state machine and a disk read, and no more,
/// because a queued transfer can no longer be overtaken by a better one.
pub fn compute_read_ahead_bytes(profile: &LinkProfile, link_rate: f64) -> usize {
    ((link_rate * profile.scale_duration(200, 60).as_secs_f64()) as usize).clamp(1, MAX_READ_AHEAD_BYTES)
}

pub async fn read_transfers(link: &Arc<Link>, handle: &NodeHandle) -> Result<Infallible> {
    loop {
        link.outbox.transfers_ready.notified().await;
        loop {
            let unsent_bytes = link.outbox.wait_for_space().await;
            let credit_bytes = link.outbox.get_read_ahead_bytes();
            let polled_link = link.clone();
            let poll = handle.reporter.call_driver(move |driver| {
                driver.poll_transfers(&polled_link, credit_bytes as u64, unsent_bytes as u64)
            });
            let transfers = poll.await?;
            if transfers.is_empty() {
                break;
            }
            for transfer in transfers {
                let mut remainder = Some(TransferReader::new(transfer));
                while let Some(reader) = remainder {
                    link.outbox.wait_for_space().await;
                    let read_link = link.clone();
                    remainder = match handle.run_on_store(move |store| reader.queue_block(store, &read_link)).await? {
                        Ok(remainder) => remainder,
                        Err(transfer) => {
                            let link = link.clone();
                            handle
                                .reporter
                                .call_driver(move |driver| driver.report_failed_transfer(&link, transfer))
                                .await?;
                            None
                        }
                    };
                }
            }
        }
    }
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
                    link.outbox.push_payload([prefix, chunk]);
                }
                Err(error) => {
                    tracing::warn!(%error, alias = %self.transfer.item.alias, "skipping an unreadable transfer");
                    if self.payload.is_some() {
                        link.outbox.push_payload([Bytes::from_static(&[TRANSFER_ABORTED])]);
                    }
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
