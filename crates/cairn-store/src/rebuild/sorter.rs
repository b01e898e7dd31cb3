//! An external merge sort of rows by a key of three integers.
//!
//! Rows are sorted in memory in batches, which a second thread writes to one unlinked file in blocks. The hash of each
//! block stays in memory, so that a wrong read cannot enter the index under a valid page checksum.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::Result;

/// The merge holds one block of each batch in memory.
const BLOCK_BYTES: usize = 128 << 10;

pub type SortKey = [i64; 3];

#[derive(Default)]
struct Batch {
    /// Each key with the range of its value in `values`.
    rows: Vec<(SortKey, Range<u32>)>,
    values: Vec<u8>,
}

struct Block {
    offset: u64,
    size_bytes: usize,
    hash: u64,
}

impl Batch {
    /// Appends the sorted rows to `file`.
    fn write_blocks(mut self, mut file: &File) -> io::Result<Vec<Block>> {
        self.rows.sort_unstable_by_key(|(key, _)| *key);
        let (mut offset, mut blocks, mut bytes) = (file.metadata()?.len(), Vec::new(), Vec::new());
        for (index, (key, range)) in self.rows.iter().enumerate() {
            key.iter().for_each(|column| bytes.put_i64_le(*column));
            bytes.put_u32_le(range.len() as u32);
            bytes.put_slice(&self.values[range.start as usize..range.end as usize]);
            if bytes.len() >= BLOCK_BYTES || index + 1 == self.rows.len() {
                file.write_all(&bytes)?;
                blocks.push(Block { offset, size_bytes: bytes.len(), hash: xxh3_64(&bytes) });
                offset += bytes.len() as u64;
                bytes.clear();
            }
        }
        Ok(blocks)
    }
}

/// Reads one sorted batch back.
struct BatchReader {
    blocks: std::vec::IntoIter<Block>,
    remainder: Bytes,
}

impl BatchReader {
    /// Returns the next key, after which [`Self::take_value`] returns its value.
    fn read_key(&mut self, file: &File) -> io::Result<Option<SortKey>> {
        if self.remainder.is_empty() {
            let Some(Block { offset, size_bytes, hash }) = self.blocks.next() else { return Ok(None) };
            let mut bytes = vec![0; size_bytes];
            file.read_exact_at(&mut bytes, offset)?;
            if xxh3_64(&bytes) != hash {
                return Err(io::Error::other(format!("offset {offset} of a sort's file read back with other bytes")));
            }
            self.remainder = bytes.into();
        }
        Ok(Some(std::array::from_fn(|_| self.remainder.get_i64_le())))
    }

    fn take_value(&mut self) -> Bytes {
        let size_bytes = self.remainder.get_u32_le();
        self.remainder.split_to(size_bytes as usize)
    }
}

pub struct Sorter {
    file: Arc<File>,
    max_batch_bytes: usize,
    batch: Batch,
    writer: Option<JoinHandle<io::Result<Vec<Block>>>>,
    written_batches: Vec<Vec<Block>>,
}

impl Sorter {
    /// Holds two batches in memory. `max_batch_bytes` is below 4 GiB.
    pub fn create(directory: &Path, max_batch_bytes: usize) -> io::Result<Self> {
        let path = directory.join("sort");
        let file = Arc::new(File::options().read(true).append(true).create_new(true).open(&path)?);
        fs::remove_file(path)?;
        Ok(Self { file, max_batch_bytes, batch: Batch::default(), writer: None, written_batches: Vec::new() })
    }

    pub fn add_row(&mut self, key: SortKey, value: &[u8]) -> io::Result<()> {
        let Batch { rows, values } = &mut self.batch;
        rows.push((key, values.len() as u32..(values.len() + value.len()) as u32));
        values.extend_from_slice(value);
        if size_of_val(&rows[..]) + values.len() >= self.max_batch_bytes { self.start_write() } else { Ok(()) }
    }

    fn start_write(&mut self) -> io::Result<()> {
        self.finish_write()?;
        let (batch, file) = (std::mem::take(&mut self.batch), self.file.clone());
        self.writer = Some(thread::Builder::new().name("cairn-sort".into()).spawn(move || batch.write_blocks(&file))?);
        Ok(())
    }

    fn finish_write(&mut self) -> io::Result<()> {
        if let Some(writer) = self.writer.take() {
            self.written_batches.push(writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(())
    }

    /// Passes all rows to `visit` in the order of their keys, `chunk_row_count` at a time and then any remainder.
    pub fn visit_rows(
        mut self,
        chunk_row_count: usize,
        mut visit: impl FnMut(&[(SortKey, Bytes)]) -> Result<()>,
    ) -> Result<()> {
        self.start_write()?;
        self.finish_write()?;
        let create_reader = |blocks: Vec<Block>| BatchReader { blocks: blocks.into_iter(), remainder: Bytes::new() };
        let mut readers: Vec<_> = self.written_batches.into_iter().map(create_reader).collect();
        let (mut next_keys, mut chunk) = (BinaryHeap::new(), Vec::new());
        for (index, reader) in readers.iter_mut().enumerate() {
            next_keys.extend(reader.read_key(&self.file)?.map(|key| Reverse((key, index))));
        }
        while let Some(mut lowest) = next_keys.peek_mut() {
            let Reverse((key, index)) = *lowest;
            chunk.push((key, readers[index].take_value()));
            match readers[index].read_key(&self.file)? {
                Some(key) => *lowest = Reverse((key, index)),
                None => drop(PeekMut::pop(lowest)),
            }
            if chunk.len() == chunk_row_count {
                visit(&chunk)?;
                chunk.clear();
            }
        }
        if chunk.is_empty() { Ok(()) } else { visit(&chunk) }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn fill_sorter(directory: &Path, max_batch_bytes: usize) -> (Sorter, Vec<(SortKey, Vec<u8>)>) {
        let (mut sorter, mut random) = (Sorter::create(directory, max_batch_bytes).unwrap(), StdRng::seed_from_u64(1));
        let create_row =
            |index| ([random.random_range(-9..9), random.random(), index], vec![index as u8; index as usize % 300]);
        let rows: Vec<_> = (0..5000).map(create_row).collect();
        rows.iter().for_each(|(key, value)| sorter.add_row(*key, value).unwrap());
        (sorter, rows)
    }

    #[test]
    fn rows_return_in_order_from_one_or_many_batches() {
        for max_batch_bytes in [1000, 300_000, 1 << 20] {
            let (directory, mut sorted) = (tempfile::tempdir().unwrap(), Vec::new());
            let (sorter, mut expected) = fill_sorter(directory.path(), max_batch_bytes);
            let add_rows = |rows: &[(SortKey, Bytes)]| {
                sorted.extend(rows.iter().map(|(key, value)| (*key, value.to_vec())));
                Ok(())
            };
            sorter.visit_rows(64, add_rows).unwrap();
            expected.sort();
            assert!(sorted == expected, "max_batch_bytes {max_batch_bytes}");
        }
    }

    #[test]
    fn an_altered_block_fails_the_sort() {
        let directory = tempfile::tempdir().unwrap();
        let (mut sorter, _) = fill_sorter(directory.path(), 300_000);
        sorter.finish_write().unwrap();
        let size_bytes = sorter.file.metadata().unwrap().len();
        sorter.file.set_len(size_bytes - 1).and_then(|()| sorter.file.set_len(size_bytes)).unwrap();
        assert!(sorter.visit_rows(1, |_| Ok(())).unwrap_err().to_string().contains("other bytes"));
    }
}
