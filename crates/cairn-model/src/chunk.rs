//! Verification of single chunks against the BLAKE3 hash of their payload.
//!
//! A chunk is an aligned subtree of BLAKE3's tree, so the chaining values of all chunks merge to the payload's hash.

use std::ops::Range;

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use crate::item::{ByteRange, CHUNK_BYTES};
use crate::observation::{FieldError, Header};

pub type ChunkHash = [u8; 32];

/// Returns the indexes of the chunks in `range`.
pub fn get_chunk_indexes(range: &ByteRange) -> Range<u32> {
    range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)
}

/// Returns the length of [`ChunkHashes::as_table`].
pub fn get_table_bytes(size_bytes: u32) -> usize {
    if size_bytes <= CHUNK_BYTES { 0 } else { size_bytes.div_ceil(CHUNK_BYTES) as usize * size_of::<ChunkHash>() }
}

/// Hashes the non-empty `chunk` that starts at `offset` in a payload of `size_bytes`.
pub fn hash_chunk(chunk: &[u8], offset: u32, size_bytes: u32) -> ChunkHash {
    if size_bytes <= CHUNK_BYTES {
        return blake3::hash(chunk).into();
    }
    blake3::Hasher::new().set_input_offset(offset.into()).update(chunk).finalize_non_root()
}

/// The [`hash_chunk`] of every chunk of one payload, in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChunkHashes(pub Vec<ChunkHash>);

impl ChunkHashes {
    pub fn for_payload(payload: &[u8]) -> Self {
        let chunks = payload.chunks(CHUNK_BYTES as usize).zip(0..);
        Self(chunks.map(|(chunk, index)| hash_chunk(chunk, index * CHUNK_BYTES, payload.len() as u32)).collect())
    }

    /// Decodes `table` and verifies it against the payload hash in `header`.
    pub fn from_table(table: &[u8], header: &Header) -> Result<Self, FieldError> {
        let expected_bytes = get_table_bytes(header.size_bytes);
        if table.len() != expected_bytes {
            return Err(FieldError::new("chunk_table_bytes", table.len(), format!("is not {expected_bytes}")));
        }
        let hashes = Self(if table.is_empty() { vec![header.payload_hash] } else { table.as_chunks().0.to_vec() });
        let root = hashes.compute_payload_hash();
        if root != header.payload_hash {
            return Err(FieldError::new("chunk_table_root", blake3::Hash::from(root), "is not the payload hash"));
        }
        Ok(hashes)
    }

    /// Returns the encoded form. It is empty for a single chunk, whose hash is in the header.
    pub fn as_table(&self) -> &[u8] {
        if self.0.len() == 1 { &[] } else { self.0.as_flattened() }
    }

    pub fn compute_payload_hash(&self) -> [u8; 32] {
        merge_hashes(&self.0, true)
    }

    /// Returns whether `chunk` is the one at `offset` in the payload of `size_bytes`.
    pub fn verify_chunk(&self, chunk: &[u8], offset: u32, size_bytes: u32) -> bool {
        self.0.get((offset / CHUNK_BYTES) as usize) == Some(&hash_chunk(chunk, offset, size_bytes))
    }
}

fn merge_hashes(hashes: &[ChunkHash], is_root: bool) -> [u8; 32] {
    match hashes {
        [] => blake3::hash(&[]).into(),
        [hash] => *hash,
        _ => {
            let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
            let (left, right) = (merge_hashes(left, false), merge_hashes(right, false));
            if is_root {
                merge_subtrees_root(&left, &right, Mode::Hash).into()
            } else {
                merge_subtrees_non_root(&left, &right, Mode::Hash)
            }
        }
    }
}
