//! An append-only list of small records, compressed. A week of the full fleet records 400 million of them.

use std::borrow::Cow;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use prost::encoding::{decode_varint, encode_varint};

const CHUNK_BYTES: usize = 4096;
/// A small run needs no file.
const MAX_MEMORY_BYTES: u64 = 16 << 20;

/// Where the logs of one run keep their full chunks, which nothing reads until the run has ended.
#[derive(Default)]
pub(super) struct SpillFile {
    /// An unnamed file in the temporary directory. `None` if it could not be created.
    file: OnceLock<Option<File>>,
    /// Of all full chunks. The first [`MAX_MEMORY_BYTES`] stay in memory.
    total_bytes: AtomicU64,
}

enum Chunk {
    InMemory(Box<[u8]>),
    Spilled { spill_file: Arc<SpillFile>, offset: u64, length: u16 },
}

impl Chunk {
    /// Keeps `bytes` in memory if `spill_file` cannot take them, as on a full disk.
    fn new(bytes: &[u8], spill_file: &Arc<SpillFile>) -> Self {
        let preceding_bytes = spill_file.total_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        if let Some(offset) = preceding_bytes.checked_sub(MAX_MEMORY_BYTES)
            && let Some(file) = spill_file.file.get_or_init(|| tempfile::tempfile().ok())
            && file.write_all_at(bytes, offset).is_ok()
        {
            return Self::Spilled { spill_file: spill_file.clone(), offset, length: bytes.len() as u16 };
        }
        Self::InMemory(bytes.into())
    }

    fn read_bytes(&self) -> Cow<'_, [u8]> {
        match self {
            Self::InMemory(bytes) => Cow::Borrowed(bytes),
            Self::Spilled { spill_file, offset, length } => {
                let file = spill_file.file.get().and_then(Option::as_ref).expect("a spilled chunk has its file");
                let mut bytes = vec![0; usize::from(*length)];
                file.read_exact_at(&mut bytes, *offset)
                    .unwrap_or_else(|error| panic!("cannot read the run's temporary file at offset {offset}: {error}"));
                bytes.into()
            }
        }
    }
}

/// Stores each field as a zigzag varint of its difference from the same field of the previous record.
pub(super) struct PackedLog<const FIELD_COUNT: usize> {
    /// Whole records each.
    full_chunks: Vec<Chunk>,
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
    pub fn push(&mut self, record: [u32; FIELD_COUNT], spill_file: &Arc<SpillFile>) {
        if self.bytes.len() + 5 * FIELD_COUNT > CHUNK_BYTES {
            self.full_chunks.push(Chunk::new(&self.bytes, spill_file));
            self.bytes.clear();
        }
        for (field, previous) in record.into_iter().zip(self.last_record) {
            let difference = field.wrapping_sub(previous) as i32;
            encode_varint(u64::from((difference << 1 ^ difference >> 31) as u32), &mut self.bytes);
        }
        self.last_record = record;
    }

    pub fn iter(&self) -> impl Iterator<Item = [u32; FIELD_COUNT]> {
        let mut chunks = self.full_chunks.iter().map(Chunk::read_bytes).chain([Cow::from(&self.bytes)]);
        let (mut chunk, mut unread_count, mut record) = (Cow::default(), 0, [0_u32; FIELD_COUNT]);
        std::iter::from_fn(move || {
            while unread_count == 0 {
                chunk = chunks.next()?;
                unread_count = chunk.len();
            }
            let mut bytes = &chunk[chunk.len() - unread_count..];
            for field in &mut record {
                let zigzag = decode_varint(&mut bytes).expect("the log holds whole records") as u32;
                *field = field.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
            }
            unread_count = bytes.len();
            Some(record)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_come_back_unchanged_from_memory_and_from_the_file() {
        let records = [[0, u32::MAX], [u32::MAX, 0], [1 << 31, 7], [0, 6], [5, 1 << 31]].repeat(1000);
        let read_only_file = || File::open(std::env::current_exe().unwrap()).ok();
        for (file, expects_spill) in [(OnceLock::new(), true), (None.into(), false), (read_only_file().into(), false)] {
            let spill_file = Arc::new(SpillFile { file, total_bytes: (MAX_MEMORY_BYTES - 10_000).into() });
            let mut logs = [PackedLog::default(), PackedLog::default()];
            records.iter().for_each(|record| logs.iter_mut().for_each(|log| log.push(*record, &spill_file)));
            for log in logs {
                assert!(matches!(log.full_chunks[0], Chunk::InMemory(_)));
                assert_eq!(matches!(log.full_chunks.last(), Some(Chunk::Spilled { .. })), expects_spill);
                assert_eq!(Vec::from_iter(log.iter()), records);
            }
        }
    }
}
