//! An append-only list of small records, compressed in memory. A week of the full fleet records 400 million of them.

use prost::encoding::{decode_varint, encode_varint};

const CHUNK_BYTES: usize = 4096;

/// Stores each field as a zigzag varint of its difference from the same field of the previous record.
#[derive(Clone)]
pub(super) struct PackedLog<const FIELD_COUNT: usize> {
    /// Whole records each. Chunks of one size are never copied, and leave the allocator no gaps.
    full_chunks: Vec<Vec<u8>>,
    /// The records after `full_chunks`.
    bytes: Vec<u8>,
    last_record: [u32; FIELD_COUNT],
}

impl<const FIELD_COUNT: usize> Default for PackedLog<FIELD_COUNT> {
    fn default() -> Self {
        Self { full_chunks: Vec::new(), bytes: Vec::new(), last_record: [0; FIELD_COUNT] }
    }
}

impl<const FIELD_COUNT: usize> PackedLog<FIELD_COUNT> {
    pub fn push(&mut self, record: [u32; FIELD_COUNT]) {
        let max_length = self.bytes.len() + 5 * FIELD_COUNT;
        if max_length > CHUNK_BYTES {
            self.full_chunks.push(std::mem::replace(&mut self.bytes, Vec::with_capacity(CHUNK_BYTES)));
        } else if max_length > self.bytes.capacity() {
            // Most logs are those of one pass, and doubling would leave a third of their memory unused.
            self.bytes.reserve_exact((128 + self.bytes.len() / 4).min(CHUNK_BYTES - self.bytes.len()));
        }
        for (field, previous) in record.into_iter().zip(self.last_record) {
            let difference = field.wrapping_sub(previous) as i32;
            encode_varint(u64::from((difference << 1 ^ difference >> 31) as u32), &mut self.bytes);
        }
        self.last_record = record;
    }

    pub fn iter(&self) -> impl Iterator<Item = [u32; FIELD_COUNT]> {
        let mut chunks = self.full_chunks.iter().chain([&self.bytes]);
        let (mut bytes, mut record) = (&[][..], [0_u32; FIELD_COUNT]);
        std::iter::from_fn(move || {
            while bytes.is_empty() {
                bytes = chunks.next()?;
            }
            for field in &mut record {
                let zigzag = decode_varint(&mut bytes).expect("the log holds whole records") as u32;
                *field = field.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
            }
            Some(record)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_come_back_unchanged() {
        let records = [[0, u32::MAX], [u32::MAX, 0], [1 << 31, 7], [0, 6], [5, 1 << 31]].repeat(1000);
        let mut log = PackedLog::default();
        records.iter().for_each(|record| log.push(*record));
        assert_eq!(Vec::from_iter(log.iter()), records);
    }
}
