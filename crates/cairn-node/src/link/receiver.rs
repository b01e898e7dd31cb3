//! The receiving side of a link: control messages go to the driver, and payloads to the store.
//!
//! Each chunk but the first follows the byte 1, and the byte 0 ends a transfer whose sender cannot read the rest. At
//! most 2,048 received transfers wait for the disk, and further ones slow their links. Once the disk has blocked for 10
//! s, the receiver drops payloads until it works, and asks for them again. Control messages thus keep flowing. The
//! receiver keeps the verified chunks of an interrupted transfer. Its window is at most 64 MiB, and it closes a link on
//! which 256 MiB wait for a lost packet.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use cairn_core::driver::Event;
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::frame::{FRAME_PREFIX_BYTES, Frame};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::{MAX_MESSAGE_BYTES, Message};
use cairn_store::{ReceptionWriter, StoreError, StoredPayload};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use super::buffer_pool::BUFFER_POOL;
use super::connection::{Connection, Stream};
use super::multicast::{GroupInput, REPAIR_FORMAT, ReceivedRange, is_group_message, read_repair};
use super::outbox::{FRAGMENT_FLAG, LAST_FRAGMENT_FLAG};
use super::profile::scale_duration;
use super::store_queue::{Access, MAX_BATCHED_RATE};
use super::{CHUNK_FOLLOWS, Link, TRANSFER_ABORTED};
use crate::driver::{Deferral, Driver};
use crate::emulation::get_real_time_us;
use crate::event_log::NodeEvent;
use crate::handle::NodeHandle;
use crate::put::build_stored_event;

/// Chunks go to a blocking thread in blocks of this much real air time, within the size limit.
const BLOCK_DURATION_S: f64 = 0.02;
const MAX_BLOCK_BYTES: usize = 512 << 10;
/// What the smallest message counts against a link's limit of bytes that wait for the driver.
const MIN_MESSAGE_COST_BYTES: usize = 16 << 10;
/// How long a new link waits for the last transfer of the previous one to be stored.
const PREVIOUS_RECEPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// Once a write has blocked for this long, payloads are read and dropped until it returns. Unread ones would fill the
/// connection's window, which control messages need too.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// A busy store commits incoming transfers this often. The sender's margin at the end of a pass covers the delay.
const COMMIT_INTERVAL_MS: u64 = 50;
/// Those of slow links wait longer, except in the last [`PASS_END_MS`] of a contact, or after it.
const LONG_COMMIT_INTERVAL_MS: u64 = 200;
const PASS_END_MS: i64 = 2000;
/// The finished transfers of all links that may wait for the store's thread or the driver. A group of this size commits
/// within a second, so the limit slows no link that the disk could have followed.
pub const MAX_QUEUED_WRITE_COUNT: usize = 2048;

/// Returns when the connection has closed. A protocol error closes it.
pub async fn receive_streams(link: &Arc<Link>, handle: &NodeHandle) {
    let close_link = |Err(error): Result<Infallible>| {
        if link.connection.close_reason().is_none() {
            tracing::warn!(peer = link.peer.0, %error, "closing the link after invalid input");
            link.close(&error.to_string());
        }
    };
    // An offer that overtook the verified prefix of an interrupted transfer would be granted those chunks again.
    let _ = tokio::time::timeout(PREVIOUS_RECEPTION_TIMEOUT, link.receptions.closed()).await;
    link.connection.restart_window(link.get_profile());
    tokio::join!(async { close_link(receive_messages(link, handle).await) }, async {
        close_link(receive_payloads(link, handle).await);
    });
}

/// Returns the next whole message of a control stream, and whether it came in fragments. `bulk_buffer` keeps the fragments
/// that an urgent message has interrupted.
pub async fn read_message(connection: &Connection, bulk_buffer: &mut Vec<u8>) -> Result<(Bytes, bool)> {
    loop {
        let prefix = u32::from_be_bytes(connection.read_array(Stream::Control).await?);
        let flags = prefix & (FRAGMENT_FLAG | LAST_FRAGMENT_FLAG);
        let frame_bytes = (prefix - flags) as usize;
        let length = frame_bytes + if flags == 0 { 0 } else { bulk_buffer.len() };
        ensure!(length <= MAX_MESSAGE_BYTES, "message length {length} exceeds the limit of {MAX_MESSAGE_BYTES} bytes");
        let content = connection.read_bytes(Stream::Control, frame_bytes).await?;
        if flags == 0 {
            return Ok((content.into(), false));
        }
        bulk_buffer.extend(content);
        if flags != FRAGMENT_FLAG {
            // A record keeps the allocation of its message.
            return Ok((std::mem::take(bulk_buffer).into_boxed_slice().into(), true));
        }
    }
}

/// Submits the control messages to the driver.
async fn receive_messages(link: &Arc<Link>, handle: &NodeHandle) -> Result<Infallible> {
    let is_robot = handle.get_snapshot().fleet.get_role(link.peer) == Some(Role::Robot);
    let queue_limit = Arc::new(Semaphore::new(MAX_MESSAGE_BYTES));
    let mut bulk_buffer = Vec::new();
    loop {
        let (link, (bytes, is_bulk)) = (link.clone(), read_message(&link.connection, &mut bulk_buffer).await?);
        if is_group_message(&bytes) {
            let _ = link.group_inputs.send(GroupInput::Message(bytes)).await;
            continue;
        }
        let permit = queue_limit.clone().acquire_many_owned(bytes.len().max(MIN_MESSAGE_COST_BYTES) as u32).await?;
        let deferral = match is_bulk {
            false => Message::is_opening_demand(&bytes).then_some(Deferral::OpeningDemand),
            true => is_robot.then_some(Deferral::BulkMessage),
        };
        let handle_message = move |driver: &mut Driver| {
            if driver.is_current(&link) {
                driver.handle_event(Event::Message { peer: link.peer, bytes });
            }
            drop(permit);
        };
        handle.reporter.submit_command(move |driver| match deferral {
            Some(deferral) => driver.defer_command(deferral, Box::new(handle_message)),
            None => handle_message(driver),
        });
    }
}

async fn receive_payloads(link: &Link, handle: &NodeHandle) -> Result<Infallible> {
    let (connection, mut writes) = (&link.connection, StoreWrites::default());
    let mut first_payload = Some(NodeEvent::FirstPayloadReceived { peer: link.peer });
    loop {
        let prefix = connection.read_array::<FRAME_PREFIX_BYTES>(Stream::Payload).await?;
        if prefix[0] == REPAIR_FORMAT {
            let _ = link.group_inputs.send(read_repair(connection, prefix).await?).await;
            continue;
        }
        let body_bytes = Frame::get_body_bytes(prefix)?;
        let frame = Frame::decode(&connection.read_bytes(Stream::Payload, body_bytes).await?)?;
        connection.wait_for_bytes(Stream::Payload, 1).await?;
        handle.reporter.log_events(first_payload.take());

        let mut reception = Reception::new(handle.clone(), link, frame);
        loop {
            let has_more = reception.read_block(link).await;
            if writes.is_stalled() {
                reception.writer = Some(Err(create_stall_error()));
            }
            if !matches!(has_more, Ok(true)) {
                let permit = writes.reserve_queue_entry(&link.write_queue).await;
                writes.run_operation(link, handle, || reception.finish(permit)).await?;
                has_more?;
                break;
            }
            let written = writes.run_operation(link, handle, reception.prepare_write()).await?;
            reception.writer = Some(written.unwrap_or_else(|| Err(create_stall_error())));
        }
    }
}

/// Stores the `ranges` that have come by multicast, until their sender is dropped.
pub async fn store_ranges(link: &Link, handle: &NodeHandle, mut ranges: mpsc::UnboundedReceiver<ReceivedRange>) {
    let mut writes = StoreWrites::default();
    while let Some(ReceivedRange { frame, payload, transmission, permit: _memory }) = ranges.recv().await {
        let mut reception = Reception::new(handle.clone(), link, frame);
        reception.transmission = Some(transmission);
        if link.discarded.borrow().contains(reception.frame.envelope.alias()) {
            reception.writer = Some(Err(create_discard_error()));
        } else if writes.is_stalled() {
            reception.writer = Some(Err(create_stall_error()));
        } else {
            reception.block.push(vec![payload.into()]);
        }
        let permit = writes.reserve_queue_entry(&link.write_queue).await;
        if writes.run_operation(link, handle, || reception.finish(permit)).await.is_err() {
            return;
        }
    }
}

fn create_discard_error() -> StoreError {
    io::Error::other("a put needs its space").into()
}

fn join_pieces(mut pieces: Vec<Bytes>) -> Bytes {
    if pieces.len() == 1 {
        return pieces.remove(0);
    }
    let whole = pieces.concat();
    pieces.into_iter().for_each(|piece| BUFFER_POOL.recycle_view(piece));
    whole.into()
}

fn create_stall_error() -> StoreError {
    io::Error::new(io::ErrorKind::TimedOut, format!("a write has blocked for over {WRITE_TIMEOUT:?}")).into()
}

/// Runs one link's operations on the store.
#[derive(Default)]
struct StoreWrites {
    /// Each operation holds a clone until it returns.
    running: Arc<()>,
    /// Whether the last call of [`Self::reserve_queue_entry`] has failed.
    is_queue_stalled: bool,
}

impl StoreWrites {
    fn is_stalled(&self) -> bool {
        Arc::strong_count(&self.running) > 1
    }

    /// Returns `None` once `queue` has been full for [`WRITE_TIMEOUT`], and from then on at once until it has room.
    async fn reserve_queue_entry(&mut self, queue: &Arc<Semaphore>) -> Option<OwnedSemaphorePermit> {
        let permit = match queue.clone().try_acquire_owned() {
            Ok(permit) => Some(permit),
            Err(_) if self.is_queue_stalled => None,
            Err(_) => {
                tokio::time::timeout(WRITE_TIMEOUT, queue.clone().acquire_owned()).await.ok().and_then(Result::ok)
            }
        };
        self.is_queue_stalled = permit.is_none();
        permit
    }

    /// Returns `None` after [`WRITE_TIMEOUT`], and leaves `operation` running.
    async fn run_operation<T: Send + 'static>(
        &self,
        link: &Link,
        handle: &NodeHandle,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>> {
        let running = self.running.clone();
        let rate = link.connection.get_peak_receive_rate();
        let run = link.store_queue.run_operation(handle, Access::Write, rate, move |_| {
            let _running = running;
            operation()
        });
        Ok(tokio::time::timeout(WRITE_TIMEOUT, run).await.ok().transpose()?)
    }
}

/// One incoming transfer. If the store refuses it, its bytes are still read, and dropped.
struct Reception {
    handle: NodeHandle,
    peer: NodeId,
    frame: Frame,
    /// `None` before the first block.
    writer: Option<Result<ReceptionWriter, StoreError>>,
    /// The chunks that have been read and not written, each in the pieces in which it arrived.
    block: Vec<Vec<Bytes>>,
    received_bytes: usize,
    first_byte_real_us: i64,
    last_byte_real_us: i64,
    /// See [`NodeEvent::RangeStored`].
    transmission: Option<u64>,
    /// See [`Link::receptions`].
    subscription: watch::Receiver<()>,
    /// Until this time, the commit may wait for [`LONG_COMMIT_INTERVAL_MS`].
    long_interval_end: Option<Timestamp>,
}

impl Reception {
    fn new(handle: NodeHandle, link: &Link, frame: Frame) -> Self {
        let first_byte_real_us = get_real_time_us();
        let (peer, subscription, last_byte_real_us) = (link.peer, link.receptions.subscribe(), first_byte_real_us);
        let is_slow = link.connection.get_peak_receive_rate() <= MAX_BATCHED_RATE;
        Self {
            handle,
            peer,
            frame,
            writer: None,
            block: Vec::new(),
            received_bytes: 0,
            first_byte_real_us,
            last_byte_real_us,
            transmission: None,
            subscription,
            long_interval_end: link.contact.filter(|_| is_slow).map(|contact| contact.end_at - PASS_END_MS),
        }
    }

    /// As [`Self::read_chunks`], but frees the transfer's space as soon as it is discarded, even on a stalled link.
    async fn read_block(&mut self, link: &Link) -> Result<bool> {
        let (mut writer, alias) = (self.writer.take(), self.frame.envelope.alias());
        let drop_writer_if_discarded = async {
            link.wait_until_discarded(alias).await;
            let open_writer = writer.replace(Err(create_discard_error()));
            tokio::task::spawn_blocking(|| drop(open_writer));
            std::future::pending().await
        };
        let has_more = tokio::select! {
            biased;
            never = drop_writer_if_discarded => never,
            has_more = self.read_chunks(&link.connection) => has_more,
        };
        self.writer = writer;
        has_more
    }

    /// Reads whole chunks until the block is full. Returns whether the transfer continues after them.
    async fn read_chunks(&mut self, connection: &Connection) -> Result<bool> {
        let block_bytes = ((connection.get_peak_receive_rate() * BLOCK_DURATION_S) as usize).clamp(1, MAX_BLOCK_BYTES);
        let (block_end, range_bytes) = (self.received_bytes + block_bytes, self.frame.range.len());
        while self.received_bytes < range_bytes {
            if self.received_bytes >= block_end {
                return Ok(true);
            }
            if self.received_bytes > 0 {
                match connection.read_array(Stream::Payload).await? {
                    [CHUNK_FOLLOWS] => {}
                    [TRANSFER_ABORTED] => break,
                    [marker] => bail!("chunk marker {marker} is neither {TRANSFER_ABORTED} nor {CHUNK_FOLLOWS}"),
                }
            }
            let chunk_bytes = (range_bytes - self.received_bytes).min(CHUNK_BYTES as usize);
            self.block.push(connection.read_pieces(Stream::Payload, chunk_bytes).await?);
            self.received_bytes += chunk_bytes;
            self.last_byte_real_us = get_real_time_us();
        }
        Ok(false)
    }

    /// Moves the writer and the block into an operation that writes the block, and returns the writer.
    fn prepare_write(&mut self) -> impl FnOnce() -> Result<ReceptionWriter, StoreError> + use<> {
        let writer = self.writer.take().ok_or_else(|| (self.handle.clone(), self.frame.clone()));
        let block = std::mem::take(&mut self.block);
        move || {
            let mut writer = writer.unwrap_or_else(|(handle, frame)| handle.begin_reception(frame))?;
            // After an error the writer ignores further bytes, and `finish` reports it.
            let _ = block.into_iter().try_for_each(|pieces| writer.write_bytes(&join_pieces(pieces)));
            Ok(writer)
        }
    }

    /// Writes the last block, and reports the result when it is durable. Without a `permit` of the queue of writes, it drops
    /// the transfer.
    fn finish(mut self, permit: Option<OwnedSemaphorePermit>) {
        if permit.is_none() {
            self.writer = Some(Err(create_stall_error()));
        }
        let (mut writer, alias) = (self.prepare_write()(), self.frame.envelope.alias());
        let may_wait = self.long_interval_end.is_some_and(|end_at| self.handle.now() < end_at);
        let interval_ms = if may_wait { LONG_COMMIT_INTERVAL_MS } else { COMMIT_INTERVAL_MS };
        let interval = scale_duration(self.handle.reporter.clock.speed(), interval_ms, 0);
        writer.iter_mut().for_each(|writer| writer.set_commit_interval(interval));
        let Self {
            handle: NodeHandle { reporter, .. },
            peer,
            first_byte_real_us,
            last_byte_real_us,
            transmission,
            subscription,
            ..
        } = self;
        let write_error = writer.as_ref().ok().and_then(ReceptionWriter::get_error).cloned();
        let report_result = move |result: Result<StoredPayload, StoreError>| {
            let error = match &result {
                Ok(stored) => write_error.filter(|_| !stored.is_complete),
                Err(error) => Some(error.clone()),
            };
            // A prefix is reported before the error that has ended it.
            if let Ok(stored) = result {
                reporter.log_events([NodeEvent::RangeStored {
                    peer,
                    id_prefix: stored.item.id_prefix,
                    alias,
                    range: stored.range.clone(),
                    is_complete: stored.is_complete,
                    is_duplicate: stored.duplicate_bytes as usize == stored.range.len(),
                    first_byte_real_us,
                    last_byte_real_us,
                    transmission,
                }]);
                reporter.report_event(build_stored_event(stored, Some(peer)));
            }
            if let Some(error) = error {
                // A length mismatch is the end of a pass inside the first chunk.
                if !matches!(error, StoreError::LengthMismatch { .. }) {
                    tracing::warn!(peer = peer.0, %alias, %error, "cannot store a transfer");
                }
                if matches!(error, StoreError::Io(_)) || error.is_storage_full() {
                    reporter.report_event(Event::WriteFailed { alias });
                }
                reporter.report_event(Event::StoreFailed { alias, sender: Some(peer) });
            }
            drop(subscription);
            reporter.submit_command(|_| drop(permit));
        };
        match writer {
            Ok(writer) => writer.finish(report_result),
            Err(error) => report_result(Err(error)),
        }
    }
}
