//! The buffers in which payloads wait between the socket and the store, in both directions.
//!
//! One thread fills a buffer and another frees it, a fraction of a second later. The allocator keeps such blocks in the pages
//! of many threads, and reuses them late: a crowded pass took about twice its live bytes. Here the next buffer is always the
//! last one freed.

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

/// QUIC frees a buffer only once all of it is acknowledged, and a slow link has only a few in flight.
pub const BUFFER_BYTES: usize = 8 << 10;
/// Links that open together finish their chunks together.
const MAX_FREE_COUNT: usize = (64 << 20) / BUFFER_BYTES;

pub static BUFFER_POOL: BufferPool = BufferPool::new();

pub struct BufferPool(Mutex<Vec<BytesMut>>);

impl BufferPool {
    const fn new() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    /// Returns an empty buffer with room for [`BUFFER_BYTES`].
    pub fn take_buffer(&self) -> BytesMut {
        self.0.lock().pop().unwrap_or_else(|| BytesMut::with_capacity(BUFFER_BYTES))
    }

    /// Drops `view`, and keeps its buffer if that has no other view.
    pub fn recycle_view(&self, view: Bytes) {
        view.try_into_mut().into_iter().for_each(|buffer| self.recycle_buffer(buffer));
    }

    pub fn recycle_buffer(&self, mut buffer: BytesMut) {
        buffer.clear();
        if buffer.try_reclaim(BUFFER_BYTES) && buffer.capacity() == BUFFER_BYTES {
            let mut free = self.0.lock();
            if free.len() < MAX_FREE_COUNT {
                free.push(buffer);
            }
        }
    }

    /// Returns a copy of at most [`BUFFER_BYTES`], whose buffer returns with its last view. A short one takes no buffer.
    pub fn copy_bytes(&'static self, bytes: &[u8]) -> Bytes {
        if bytes.len() < BUFFER_BYTES / 2 {
            return Bytes::copy_from_slice(bytes);
        }
        let mut buffer = self.take_buffer();
        buffer.extend_from_slice(bytes);
        Bytes::from_owner(PooledBuffer { buffer, pool: self })
    }

    pub fn free_buffers(&self) {
        self.0.lock().clear();
    }
}

struct PooledBuffer {
    buffer: BytesMut,
    pool: &'static BufferPool,
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        self.pool.recycle_buffer(std::mem::take(&mut self.buffer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_returns_only_with_its_last_view() {
        static POOL: BufferPool = BufferPool::new();
        let sent = POOL.copy_bytes(&[0; BUFFER_BYTES]);
        let (address, view) = (sent.as_ptr(), sent.slice(1..));
        drop(sent);
        assert!(POOL.0.lock().is_empty());
        drop(view);
        assert_eq!(POOL.0.lock().len(), 1);

        let mut buffer = POOL.take_buffer();
        assert_eq!(buffer.as_ptr(), address);
        buffer.extend_from_slice(b"first, second");
        let [first, second] = [buffer.split_to(7), buffer.split()].map(BytesMut::freeze);
        POOL.recycle_buffer(buffer);
        POOL.recycle_view(first);
        assert!(POOL.0.lock().is_empty());
        POOL.recycle_view(second);
        assert_eq!(POOL.0.lock().len(), 1);
        let buffer = POOL.take_buffer();
        assert_eq!((buffer.as_ptr(), buffer.len(), buffer.capacity()), (address, 0, BUFFER_BYTES));
    }
}
