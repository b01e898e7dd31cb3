//! Reads a QUIC stream in order, and sizes the connection's receive window from the rate that arrives.
//!
//! quinn closes a connection when a stream has over 1,024 gaps, which a fast, lossy link with a long round trip reaches
//! within a second. So chunks are taken from quinn as they arrive, and wait here for the gaps before them.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use quinn::{Connection, RecvStream, VarInt};
use tokio::io::{AsyncRead, ReadBuf};

use super::congestion::RateController;
use super::profile::LinkProfile;

/// Bounds the bytes that wait behind a gap. It is 14 s of a 150 Mbit/s link.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// What the smallest chunk counts against that bound, because each keeps its datagram allocated.
const MIN_CHUNK_COST_BYTES: usize = 1024;
const MIN_MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);

/// Puts chunks that do not overlap in order.
#[derive(Default)]
struct Reassembler {
    ready: VecDeque<Bytes>,
    ready_bytes: usize,
    /// The stream offset at which `ready` ends.
    gap_offset: u64,
    /// The chunks after the first gap, by offset.
    waiting: BTreeMap<u64, Bytes>,
    waiting_bytes: usize,
}

impl Reassembler {
    fn insert_chunk(&mut self, offset: u64, bytes: Bytes) -> io::Result<()> {
        if offset != self.gap_offset {
            self.waiting_bytes += bytes.len().max(MIN_CHUNK_COST_BYTES);
            self.waiting.insert(offset, bytes);
            if self.waiting_bytes > MAX_WAITING_BYTES {
                let message = format!("over {MAX_WAITING_BYTES} bytes wait for stream offset {}", self.gap_offset);
                return Err(io::Error::other(message));
            }
            return Ok(());
        }
        self.append_chunk(bytes);
        while let Some(bytes) = self.waiting.remove(&self.gap_offset) {
            self.waiting_bytes -= bytes.len().max(MIN_CHUNK_COST_BYTES);
            self.append_chunk(bytes);
        }
        Ok(())
    }

    fn append_chunk(&mut self, bytes: Bytes) {
        self.gap_offset += bytes.len() as u64;
        self.ready_bytes += bytes.len();
        self.ready.push_back(bytes);
    }

    fn fill_buffer(&mut self, buffer: &mut ReadBuf<'_>) {
        while buffer.remaining() > 0
            && let Some(chunk) = self.ready.front_mut()
        {
            let byte_count = chunk.len().min(buffer.remaining());
            buffer.put_slice(&chunk[..byte_count]);
            chunk.advance(byte_count);
            self.ready_bytes -= byte_count;
            self.ready.pop_front_if(|chunk| chunk.is_empty());
        }
    }
}

struct Measurement {
    started_at: Instant,
    period: Duration,
    byte_count: usize,
    /// Bytes per real second: the highest of any period, or the published rate.
    peak_rate: f64,
    window_bytes: f64,
}

/// The flow control of one connection. The window only grows.
pub struct ReceiveWindow {
    connection: Connection,
    profile: LinkProfile,
    measurement: Mutex<Measurement>,
}

impl ReceiveWindow {
    pub fn new(connection: Connection, profile: LinkProfile) -> Self {
        let measurement = Measurement {
            started_at: Instant::now(),
            period: MIN_MEASUREMENT_PERIOD,
            byte_count: 0,
            peak_rate: profile.receive_rate,
            window_bytes: 0.0,
        };
        let window = Self { connection, profile, measurement: Mutex::new(measurement) };
        window.widen_window(&mut window.measurement.lock(), profile.receive_rate);
        window
    }

    /// Sends each probe that the connection's [`RateController`] calls for. quinn has no call that sends a ping, but announces
    /// a window that has grown by a byte, and the peer acknowledges that.
    pub async fn send_probes(&self) -> Infallible {
        let controller = RateController::from_connection(&self.connection);
        loop {
            let (is_due, interval) = controller.poll_probe(Instant::now());
            if is_due {
                let mut measurement = self.measurement.lock();
                measurement.window_bytes += 1.0;
                self.connection.set_receive_window(VarInt::from_u32(measurement.window_bytes as u32));
            }
            tokio::time::sleep(interval).await;
        }
    }

    fn record_bytes(&self, byte_count: usize) {
        let mut measurement = self.measurement.lock();
        measurement.byte_count += byte_count;
        let elapsed = measurement.started_at.elapsed();
        if elapsed >= measurement.period {
            let rate = std::mem::take(&mut measurement.byte_count) as f64 / elapsed.as_secs_f64();
            measurement.started_at += elapsed;
            measurement.peak_rate = measurement.peak_rate.max(rate);
            self.widen_window(&mut measurement, rate);
        }
    }

    fn widen_window(&self, measurement: &mut Measurement, rate: f64) {
        let rtt = self.connection.rtt();
        measurement.period = rtt.max(MIN_MEASUREMENT_PERIOD);
        let window_bytes = self.profile.compute_receive_window_bytes(rate, rtt);
        if window_bytes > measurement.window_bytes {
            measurement.window_bytes = window_bytes;
            self.connection.set_receive_window(VarInt::from_u32(window_bytes as u32));
        }
    }
}

pub struct OrderedStream {
    stream: RecvStream,
    window: Arc<ReceiveWindow>,
    reassembler: Reassembler,
    /// How the stream ended. It is reported after the bytes that precede it.
    end: Option<io::Result<()>>,
}

impl OrderedStream {
    pub fn new(stream: RecvStream, window: Arc<ReceiveWindow>) -> Self {
        Self { stream, window, reassembler: Reassembler::default(), end: None }
    }

    /// Returns the bytes per real second to expect at most.
    pub fn get_peak_rate(&self) -> f64 {
        self.window.measurement.lock().peak_rate
    }

    /// Takes the chunks that have arrived, until `needed_bytes` are ready. While there are gaps it takes up to a window,
    /// so that they do not pile up in quinn. If nothing is ready, `context` is woken by the next chunk.
    fn take_chunks(&mut self, context: &mut Context<'_>, needed_bytes: usize) {
        let window_bytes = self.window.measurement.lock().window_bytes as usize;
        let mut taken_bytes = 0;
        while self.end.is_none() {
            let Reassembler { ready_bytes, waiting, .. } = &self.reassembler;
            if *ready_bytes >= if waiting.is_empty() { needed_bytes } else { window_bytes } {
                break;
            }
            let waker = if *ready_bytes == 0 { context.waker() } else { Waker::noop() };
            let read = pin!(self.stream.read_chunk(usize::MAX, false));
            self.end = match read.poll(&mut Context::from_waker(waker)) {
                Poll::Pending => break,
                Poll::Ready(Ok(Some(chunk))) => {
                    taken_bytes += chunk.bytes.len();
                    self.reassembler.insert_chunk(chunk.offset, chunk.bytes).err().map(Err)
                }
                Poll::Ready(Ok(None)) => Some(Ok(())),
                Poll::Ready(Err(error)) => Some(Err(error.into())),
            };
        }
        if taken_bytes > 0 {
            self.window.record_bytes(taken_bytes);
        }
    }
}

impl AsyncRead for OrderedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.take_chunks(context, buffer.remaining());
        if self.reassembler.ready_bytes > 0 || buffer.remaining() == 0 {
            self.reassembler.fill_buffer(buffer);
            return Poll::Ready(Ok(()));
        }
        match &mut self.end {
            Some(end) => Poll::Ready(std::mem::replace(end, Ok(()))),
            None => Poll::Pending,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    #[test]
    fn shuffled_chunks_are_read_in_order() {
        let expected = Bytes::from_iter((0..50_000u32).map(|index| (index % 251) as u8));
        let mut offsets: Vec<_> = (0..expected.len()).step_by(10).collect();
        offsets.shuffle(&mut rand::rngs::StdRng::seed_from_u64(1));
        let mut reassembler = Reassembler::default();
        let mut actual = vec![0; expected.len()];
        let mut buffer = ReadBuf::new(&mut actual);
        for offset in offsets {
            reassembler.insert_chunk(offset as u64, expected.slice(offset..offset + 10)).unwrap();
            reassembler.fill_buffer(&mut buffer);
        }
        assert_eq!(buffer.filled(), expected);
        assert_eq!([reassembler.ready_bytes, reassembler.waiting_bytes], [0, 0]);
    }

    #[test]
    fn bytes_behind_a_gap_are_bounded() {
        let mut reassembler = Reassembler::default();
        let refused_offset = (1..).find(|offset| reassembler.insert_chunk(*offset, Bytes::from_static(b"x")).is_err());
        assert_eq!(refused_offset, Some((MAX_WAITING_BYTES / MIN_CHUNK_COST_BYTES) as u64 + 1));
    }
}
