//! The headers of one query, packed into blocks, because an allocation for each costs more than reading it.

use cairn_model::observation::{MAX_HEADER_BYTES, ObservationId};

/// A robot's allocator unmaps the memory of larger blocks when they are freed, so each query would fault it in again.
const BLOCK_BYTES: usize = 8 << 10;
const ID_BYTES: usize = size_of::<ObservationId>();

/// Where an id and its encoded header are in a [`HeaderArena`].
#[derive(Clone, Copy, Debug)]
pub struct HeaderKey {
    block_index: u32,
    start: u16,
    end: u16,
}

#[derive(Default)]
pub struct HeaderArena {
    blocks: Vec<Vec<u8>>,
}

impl HeaderArena {
    /// The entry has no id until [`Self::verify_header`]. Returns `None` if no header has the length of `bytes`.
    pub(crate) fn insert(&mut self, bytes: &[u8]) -> Option<HeaderKey> {
        if !(1..=MAX_HEADER_BYTES).contains(&bytes.len()) {
            return None;
        }
        if self.blocks.last().is_none_or(|block| block.len() + ID_BYTES + bytes.len() > BLOCK_BYTES) {
            self.blocks.push(Vec::with_capacity(BLOCK_BYTES));
        }
        let block_index = self.blocks.len() - 1;
        let block = &mut self.blocks[block_index];
        let start = block.len() as u16;
        block.extend([0; ID_BYTES]);
        block.extend(bytes);
        Some(HeaderKey { block_index: block_index as u32, start, end: block.len() as u16 })
    }

    /// Computes the entry's id, and returns whether it starts with `id_prefix`, which must be that of a valid header.
    pub(crate) fn verify_header(&mut self, key: HeaderKey, id_prefix: u64) -> bool {
        let id = ObservationId(blake3::hash(self.get_header(key).1).into());
        self.blocks[key.block_index as usize][key.start.into()..][..ID_BYTES].copy_from_slice(&id.0);
        id.to_prefix() == id_prefix
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
    }

    fn get_bytes(&self, key: HeaderKey) -> &[u8] {
        &self.blocks[key.block_index as usize][key.start.into()..key.end.into()]
    }

    /// Loads the headers into the processor's cache together, so that their misses overlap.
    pub fn prefetch_headers(&self, keys: &[HeaderKey]) {
        let mut checksum = 0;
        for bytes in keys.iter().map(|key| self.get_bytes(*key)) {
            // These are all the lines of a typical header. The processor itself fetches the rest of a long one.
            checksum ^= bytes[0] ^ bytes[bytes.len() / 2] ^ bytes[bytes.len() - 1];
        }
        std::hint::black_box(checksum);
    }

    /// Returns the id and the encoded header.
    pub fn get_header(&self, key: HeaderKey) -> (ObservationId, &[u8]) {
        let (id, bytes) = self.get_bytes(key).split_first_chunk().expect("an entry starts with its id");
        (ObservationId(*id), bytes)
    }
}
