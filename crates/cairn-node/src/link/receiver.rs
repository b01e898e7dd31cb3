//! The receiving side of a link: control messages go to the driver, and payloads to the store.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use cairn_core::driver::Event;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::frame::{FRAME_PREFIX_BYTES, Frame};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::{MAX_MESSAGE_BYTES, Message};
use cairn_store::{ReceptionWriter, StoreError, StoredPayload};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{Semaphore, watch};

use super::outbox::{FRAGMENT_FLAG, LAST_FRAGMENT_FLAG};
use super::profile::{LinkProfile, TIMER_RESOLUTION};
use super::reassembly::{OrderedStream, ReceiveWindow};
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
    let window = Arc::new(ReceiveWindow::new(link.connection.clone(), link.get_profile()));
    let receive = async {
        let Ok(control) = link.connection.accept_uni().await else { return };
        let control = OrderedStream::new(control, window.clone());
        tokio::join!(async { close_link(receive_messages(link, handle, control).await) }, async {
            close_link(receive_payloads(link, handle, window.clone()).await);
        });
    };
    tokio::select! {
        () = receive => {}
        never = window.send_probes() => match never {},
    }
}

/// Returns the next whole message of a control stream, and whether it came in fragments. `bulk_buffer` keeps the fragments
/// that an urgent message has interrupted.
pub async fn read_message(stream: &mut (impl AsyncRead + Unpin), bulk_buffer: &mut Vec<u8>) -> Result<(Bytes, bool)> {
    let mut urgent_buffer = Vec::new();
    loop {
        let prefix = stream.read_u32().await?;
        let flags = prefix & (FRAGMENT_FLAG | LAST_FRAGMENT_FLAG);
        let buffer = if flags == 0 { &mut urgent_buffer } else { &mut *bulk_buffer };
        let (start, length) = (buffer.len(), buffer.len() + (prefix - flags) as usize);
        ensure!(length <= MAX_MESSAGE_BYTES, "message length {length} exceeds the limit of {MAX_MESSAGE_BYTES} bytes");
        buffer.resize(length, 0);
        stream.read_exact(&mut buffer[start..]).await?;
        if flags != FRAGMENT_FLAG {
            // A record keeps the allocation of its message.
            return Ok((std::mem::take(buffer).into_boxed_slice().into(), flags != 0));
        }
    }
}

/// Submits the control messages to the driver.
async fn receive_messages(link: &Arc<Link>, handle: &NodeHandle, mut stream: OrderedStream) -> Result<Infallible> {
    let is_robot = handle.get_snapshot().fleet.get_role(link.peer) == Some(Role::Robot);
    let queue_limit = Arc::new(Semaphore::new(MAX_MESSAGE_BYTES));
    let mut bulk_buffer = Vec::new();
    loop {
        let (link, (bytes, is_bulk)) = (link.clone(), read_message(&mut stream, &mut bulk_buffer).await?);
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

async fn receive_payloads(link: &Link, handle: &NodeHandle, window: Arc<ReceiveWindow>) -> Result<Infallible> {
    let mut stream = OrderedStream::new(link.connection.accept_uni().await?, window);
    let writes = StoreWrites::default();
    let mut first_payload = Some(NodeEvent::FirstPayloadReceived { peer: link.peer });
    loop {
        let mut prefix = [0; FRAME_PREFIX_BYTES];
        stream.read_exact(&mut prefix).await?;
        let mut body = vec![0; Frame::get_body_bytes(prefix)?];
        stream.read_exact(&mut body).await?;
        let frame = Frame::decode(&body)?;
        let first_byte = stream.read_u8().await?;
        handle.reporter.log_events(first_payload.take());

        let mut reception = Reception::new(handle.clone(), link, frame, first_byte);
        loop {
            let has_more = reception.read_block(&mut stream, link).await;
            if writes.is_stalled() {
                reception.writer = Some(Err(create_stall_error()));
            }
            if !matches!(has_more, Ok(true)) {
                writes.run_operation(handle, || reception.finish()).await?;
                has_more?;
                break;
            }
            let written = writes.run_operation(handle, reception.prepare_write()).await?;
            let (writer, block) = written.unwrap_or_else(|| (Err(create_stall_error()), Vec::new()));
            (reception.writer, reception.block) = (Some(writer), block);
        }
    }
}

fn create_stall_error() -> StoreError {
    io::Error::new(io::ErrorKind::TimedOut, format!("a write has blocked for over {WRITE_TIMEOUT:?}")).into()
}

/// Runs one link's operations on the store. Each holds a clone of the pointer until it returns.
#[derive(Default)]
struct StoreWrites(Arc<()>);

impl StoreWrites {
    fn is_stalled(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Returns `None` after [`WRITE_TIMEOUT`], and leaves `operation` running.
    async fn run_operation<T: Send + 'static>(
        &self,
        handle: &NodeHandle,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>> {
        let running = self.0.clone();
        let run = handle.run_on_store(move |_| {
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
    block: Vec<u8>,
    received_bytes: usize,
    first_byte_real_us: i64,
    last_byte_real_us: i64,
    /// See [`Link::receptions`].
    subscription: watch::Receiver<()>,
}

impl Reception {
    fn new(handle: NodeHandle, link: &Link, frame: Frame, first_byte: u8) -> Self {
        let (block, first_byte_real_us) = (vec![first_byte], get_real_time_us());
        let (peer, subscription, last_byte_real_us) = (link.peer, link.receptions.subscribe(), first_byte_real_us);
        Self {
            handle,
            peer,
            frame,
            writer: None,
            block,
            received_bytes: 1,
            first_byte_real_us,
            last_byte_real_us,
            subscription,
        }
    }

    /// As [`Self::read_chunks`], but frees the transfer's space as soon as it is discarded, even on a stalled link.
    async fn read_block(&mut self, stream: &mut OrderedStream, link: &Link) -> Result<bool> {
        let (mut writer, alias) = (self.writer.take(), self.frame.envelope.alias());
        let drop_writer_if_discarded = async {
            link.wait_until_discarded(alias).await;
            let open_writer = writer.replace(Err(io::Error::other("a put needs its space").into()));
            tokio::task::spawn_blocking(|| drop(open_writer));
            std::future::pending().await
        };
        let profile = link.get_profile();
        let has_more = tokio::select! {
            biased;
            never = drop_writer_if_discarded => never,
            has_more = self.read_chunks(stream, &profile) => has_more,
        };
        self.writer = writer;
        has_more
    }

    /// Reads whole chunks until the block is full. Returns whether the transfer continues after them.
    async fn read_chunks(&mut self, stream: &mut OrderedStream, profile: &LinkProfile) -> Result<bool> {
        let receive_rate = stream.get_peak_rate();
        let block_bytes = ((receive_rate * BLOCK_DURATION_S) as usize).clamp(1, MAX_BLOCK_BYTES);
        let (chunk_bytes, range_bytes) = (CHUNK_BYTES as usize, self.frame.range.len());
        self.block.reserve_exact(block_bytes.next_multiple_of(chunk_bytes).min(range_bytes) - self.block.len());
        while self.received_bytes < range_bytes {
            if self.received_bytes.is_multiple_of(chunk_bytes) {
                if self.block.len() >= block_bytes {
                    return Ok(true);
                }
                match stream.read_u8().await? {
                    CHUNK_FOLLOWS => {}
                    TRANSFER_ABORTED => break,
                    marker => bail!("chunk marker {marker} is neither {TRANSFER_ABORTED} nor {CHUNK_FOLLOWS}"),
                }
            }
            let chunk_end = (self.received_bytes + 1).next_multiple_of(chunk_bytes).min(range_bytes);
            while self.received_bytes < chunk_end {
                let mut rest = (&mut *stream).take((chunk_end - self.received_bytes) as u64);
                let read_bytes = rest.read_buf(&mut self.block).await?;
                ensure!(read_bytes > 0, "the payload stream ended inside a chunk");
                self.received_bytes += read_bytes;
                // Sleeping while the rest of the chunk is on the air saves a wake-up per packet.
                let air_time = Duration::from_secs_f64((chunk_end - self.received_bytes) as f64 / receive_rate);
                if air_time > 2 * TIMER_RESOLUTION {
                    tokio::time::sleep((air_time - TIMER_RESOLUTION).min(profile.scale_duration(130, 20))).await;
                }
            }
            self.last_byte_real_us = get_real_time_us();
        }
        Ok(false)
    }

    /// Moves the writer and the block into an operation that writes the block, and returns both.
    fn prepare_write(&mut self) -> impl FnOnce() -> (Result<ReceptionWriter, StoreError>, Vec<u8>) + use<> {
        let writer = self.writer.take().ok_or_else(|| (self.handle.clone(), self.frame.clone()));
        let mut block = std::mem::take(&mut self.block);
        move || {
            let mut writer = writer.unwrap_or_else(|(handle, frame)| handle.begin_reception(frame));
            // After an error the writer ignores further bytes, and `finish` reports it.
            if let Ok(writer) = &mut writer {
                let _ = writer.write_bytes(&block);
            }
            block.clear();
            (writer, block)
        }
    }

    /// Writes the last block, and reports the result when it is durable.
    fn finish(mut self) {
        let (writer, alias) = (self.prepare_write()().0, self.frame.envelope.alias());
        let Self {
            handle: NodeHandle { reporter, .. }, peer, first_byte_real_us, last_byte_real_us, subscription, ..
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
        };
        match writer {
            Ok(writer) => writer.finish(report_result),
            Err(error) => report_result(Err(error)),
        }
    }
}
