//! Reads a QUIC stream in order.
//!
//! quinn closes a connection when a stream has over 1,024 gaps, which a fast, lossy link with a long round trip reaches
//! within a second. So chunks are taken from quinn as they arrive, and wait here for the gaps before them.
//!
//! A chunk is a view of its datagram, which shares a [`super::inbox`] buffer with others. A read returns such views, so the
//! packet loop copies no payload.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{Connection, ReadError, StreamId, VarInt};

use super::connection::Stream;
use super::receive_window::{ReceiveWindow, RoundTrips};

/// Bounds the bytes that wait behind a gap. It is 14 s of a 150 Mbit/s link.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// A smaller chunk counts as this much against that bound. It is copied, so that it keeps no buffer allocated.
const MIN_CHUNK_COST_BYTES: usize = 1024;
/// Beyond this, waiting chunks are copied too. A peer could pad its packets so that each keeps a whole buffer allocated.
const MAX_SHARED_WAITING_BYTES: usize = 256 << 10;
/// A window of up to this size has too few packets for the gaps at which quinn closes the connection.
const MAX_UNDRAINED_WINDOW_BYTES: usize = 512 << 10;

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
        let is_copied = bytes.len() < MIN_CHUNK_COST_BYTES || self.waiting_bytes > MAX_SHARED_WAITING_BYTES;
        let bytes = if is_copied { Bytes::copy_from_slice(&bytes) } else { bytes };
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

    /// Removes the first `length` bytes, which must be ready.
    fn pop_bytes(&mut self, mut length: usize) -> Vec<Bytes> {
        self.ready_bytes -= length;
        let mut pieces = Vec::with_capacity(length.div_ceil(MIN_CHUNK_COST_BYTES));
        while length > 0 {
            let whole = self.ready.pop_front_if(|chunk| chunk.len() <= length);
            let piece = whole.unwrap_or_else(|| self.ready[0].split_to(length));
            length -= piece.len();
            pieces.push(piece);
        }
        pieces
    }
}

/// Passes any change of `window` to `quic`. Returns whether it has widened, which QUIC then announces.
pub fn update_window(quic: &mut Connection, window: &mut ReceiveWindow) -> bool {
    let previous_bytes = window.get_window_bytes();
    window.poll_change().into_iter().for_each(|window_bytes| quic.set_receive_window(VarInt::from_u32(window_bytes)));
    window.get_window_bytes() > previous_bytes
}

/// One of the peer's streams, and the read that is in progress on it.
pub struct InputStream {
    id: StreamId,
    reassembler: Reassembler,
    /// The read ends when this many bytes are ready.
    read_length: usize,
    reader: Option<Waker>,
    /// How the stream ended. It is reported after the bytes that precede it.
    end: Option<io::Error>,
}

impl InputStream {
    pub fn new(id: StreamId) -> Self {
        Self { id, reassembler: Reassembler::default(), read_length: 0, reader: None, end: None }
    }

    pub fn start_read(&mut self, length: usize) {
        self.read_length = length;
    }

    /// Takes the chunks that the read needs. While a wide window has gaps it takes up to that window more, so that they do
    /// not pile up in quinn. Returns whether QUIC has a new window to announce.
    pub fn take_chunks(&mut self, quic: &mut Connection, window: &mut ReceiveWindow, now: Instant) -> bool {
        if !self.needs_chunk(window) {
            return false;
        }
        let (mut stream, mut taken_bytes) = (quic.recv_stream(self.id), 0);
        let mut chunks = match stream.read(false) {
            Ok(chunks) => chunks,
            Err(error) => {
                self.end = Some(io::Error::other(error));
                return false;
            }
        };
        while self.needs_chunk(window) {
            self.end = match chunks.next(usize::MAX) {
                Err(ReadError::Blocked) => break,
                Ok(Some(chunk)) => {
                    taken_bytes += chunk.bytes.len();
                    self.reassembler.insert_chunk(chunk.offset, chunk.bytes).err()
                }
                Ok(None) => Some(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer has ended a stream")),
                Err(error) => Some(io::Error::other(error)),
            };
        }
        let has_new_window = chunks.finalize().should_transmit();
        if self.id.index() == Stream::Payload as u64 {
            window.set_reader_waiting(!self.is_read_finished());
        }
        window.record_bytes(taken_bytes, RoundTrips::from_connection(quic), now);
        update_window(quic, window) || has_new_window
    }

    fn needs_chunk(&self, window: &ReceiveWindow) -> bool {
        let Reassembler { ready_bytes, waiting, .. } = &self.reassembler;
        let window_bytes = window.get_window_bytes();
        let may_pile_up = !waiting.is_empty() && window_bytes > MAX_UNDRAINED_WINDOW_BYTES;
        let drains_gaps = may_pile_up && *ready_bytes < self.read_length + window_bytes;
        self.end.is_none() && (*ready_bytes < self.read_length || drains_gaps)
    }

    pub fn is_read_finished(&self) -> bool {
        self.reassembler.ready_bytes >= self.read_length || self.end.is_some()
    }

    /// If the read is unfinished, [`Self::wake_reader`] wakes `context`.
    pub fn poll_read(&mut self, context: &Context<'_>) -> Poll<io::Result<()>> {
        if self.reassembler.ready_bytes >= self.read_length {
            Poll::Ready(Ok(()))
        } else if let Some(error) = &self.end {
            Poll::Ready(Err(io::Error::new(error.kind(), error.to_string())))
        } else {
            self.reader = Some(context.waker().clone());
            Poll::Pending
        }
    }

    pub fn wake_reader(&mut self) {
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    pub fn finish_read(&mut self) -> Vec<Bytes> {
        self.reassembler.pop_bytes(std::mem::take(&mut self.read_length))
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
        let mut buffer = Vec::new();
        for offset in offsets {
            reassembler.insert_chunk(offset as u64, expected.slice(offset..offset + 10)).unwrap();
            buffer.extend(reassembler.pop_bytes(reassembler.ready_bytes / 2).concat());
        }
        buffer.extend(reassembler.pop_bytes(reassembler.ready_bytes).concat());
        assert_eq!(buffer, expected);
        assert_eq!([reassembler.ready_bytes, reassembler.waiting_bytes], [0, 0]);
    }

    #[test]
    fn padded_packets_keep_few_buffers_allocated() {
        for (chunk_bytes, first_offset, expected_count) in [(1, 0, 0), (1024, 1, 257)] {
            let (mut reassembler, buffers) = (Reassembler::default(), [(); 500].map(|()| Bytes::from(vec![0; 4096])));
            for (index, buffer) in buffers.iter().enumerate() {
                let offset = first_offset + (index * chunk_bytes) as u64;
                reassembler.insert_chunk(offset, buffer.slice(..chunk_bytes)).unwrap();
            }
            assert_eq!(buffers.iter().filter(|buffer| !buffer.is_unique()).count(), expected_count);
        }
    }

    #[test]
    fn bytes_behind_a_gap_are_bounded() {
        let mut reassembler = Reassembler::default();
        let refused_offset = (1..).find(|offset| reassembler.insert_chunk(*offset, Bytes::from_static(b"x")).is_err());
        assert_eq!(refused_offset, Some((MAX_WAITING_BYTES / MIN_CHUNK_COST_BYTES) as u64 + 1));
    }
}
