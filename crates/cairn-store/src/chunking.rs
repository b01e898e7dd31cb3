//! Dividing a payload that arrives in parts of any size into chunks, and hashing them.

use std::convert::Infallible;

use cairn_model::chunk::{ChunkHashes, hash_chunk};
use cairn_model::item::{ByteRange, CHUNK_BYTES};

/// Buffers less than one chunk.
pub struct ChunkSplitter {
    /// It starts at the end of the accepted chunks.
    pub remaining: ByteRange,
    buffer: Vec<u8>,
}

impl ChunkSplitter {
    pub fn new(range: ByteRange) -> Self {
        Self { remaining: range, buffer: Vec::new() }
    }

    /// Passes the offset and content of each chunk that `bytes` complete to `accept_chunk`. Ignores excess bytes.
    pub fn split_bytes<E>(
        &mut self,
        mut bytes: &[u8],
        mut accept_chunk: impl FnMut(u32, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while !bytes.is_empty() && !self.remaining.is_empty() {
            let chunk_bytes = self.remaining.len().min(CHUNK_BYTES as usize);
            let mut chunk;
            (chunk, bytes) = bytes.split_at(bytes.len().min(chunk_bytes - self.buffer.len()));
            if chunk.len() < chunk_bytes {
                self.buffer.reserve_exact(chunk_bytes - self.buffer.len());
                self.buffer.extend_from_slice(chunk);
                chunk = &self.buffer;
            }
            if chunk.len() == chunk_bytes {
                accept_chunk(self.remaining.start, chunk)?;
                self.remaining.start += chunk_bytes as u32;
                self.buffer.clear();
            }
        }
        Ok(())
    }
}

pub struct PayloadHasher {
    splitter: ChunkSplitter,
    hashes: ChunkHashes,
}

impl PayloadHasher {
    pub fn new(size_bytes: u32) -> Self {
        Self { splitter: ChunkSplitter::new(0..size_bytes), hashes: ChunkHashes::default() }
    }

    pub fn hash_bytes(&mut self, bytes: &[u8]) {
        let size_bytes = self.splitter.remaining.end;
        let Ok(()) = self.splitter.split_bytes::<Infallible>(bytes, |offset, chunk| {
            self.hashes.0.push(hash_chunk(chunk, offset, size_bytes));
            Ok(())
        });
    }

    /// Panics unless a whole payload of `size_bytes` was hashed.
    pub(crate) fn into_hashes(self, size_bytes: u32) -> ChunkHashes {
        assert_eq!(self.splitter.remaining, size_bytes..size_bytes, "a range of the payload was not hashed");
        self.hashes
    }
}
