//! The verified headers of one query, packed into blocks, because an allocation for each costs more than reading it.

use cairn_core::observation::ObservationId;

const BLOCK_BYTES: usize = 32 << 10;
const CACHE_LINE_BYTES: usize = 64;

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
    /// Returns `None` unless `bytes` are the header of `id_prefix`, which must be that of a valid header.
    pub(crate) fn insert(&mut self, bytes: &[u8], id_prefix: u64) -> Option<HeaderKey> {
        let id = (!bytes.is_empty()).then(|| ObservationId(blake3::hash(bytes).into()));
        let id = id.filter(|id| id.to_prefix() == id_prefix)?;
        if self.blocks.last().is_none_or(|block| block.len() + id.0.len() + bytes.len() > BLOCK_BYTES) {
            self.blocks.push(Vec::with_capacity(BLOCK_BYTES));
        }
        let block_index = self.blocks.len() - 1;
        let block = &mut self.blocks[block_index];
        let start = block.len() as u16;
        block.extend(&id.0);
        block.extend(bytes);
        Some(HeaderKey { block_index: block_index as u32, start, end: block.len() as u16 })
    }

    fn get_bytes(&self, key: HeaderKey) -> &[u8] {
        &self.blocks[key.block_index as usize][key.start.into()..key.end.into()]
    }

    /// Loads the headers into the processor's cache together, so that their misses overlap.
    pub fn prefetch_headers(&self, keys: &[HeaderKey]) {
        let samples = keys.iter().flat_map(|key| self.get_bytes(*key).iter().step_by(CACHE_LINE_BYTES / 2));
        std::hint::black_box(samples.fold(0, |checksum, byte| checksum ^ byte));
    }

    /// Returns the id and the encoded header.
    pub fn get_header(&self, key: HeaderKey) -> (ObservationId, &[u8]) {
        let (id, bytes) = self.get_bytes(key).split_first_chunk().expect("an entry starts with its id");
        (ObservationId(*id), bytes)
    }
}
