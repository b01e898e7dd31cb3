//! Finding the records in a file of the quarantine. They are no longer at the addresses that their checksums cover.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;

use crate::error::Result;
use crate::page_cache::drop_cached_pages;
use crate::payload_store::PayloadStore;
use crate::record::{MAX_PREFIX_BYTES, RecordHead, RecordPrefix};
use crate::recovery::is_zero;
use crate::segments::{SECTOR_BYTES, read_or_fill_zeros};

const WINDOW_BYTES: usize = 64 << 10;

pub struct QuarantineReader {
    file: File,
    file_bytes: u64,
    next_offset: u64,
    /// The bytes before `next_offset` include some that are not zero, and are in no returned record.
    pub has_damaged_bytes: bool,
}

impl QuarantineReader {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        drop_cached_pages(&file);
        Ok(Self { file_bytes: file.metadata()?.len(), file, next_offset: 0, has_damaged_bytes: false })
    }

    /// Returns the next record whose payload matches its envelope, or `None` at the end of the file. Its address is its
    /// offset in the file. Only its signature can show that the envelope is intact.
    pub fn read_record(&mut self) -> io::Result<Option<RecordHead>> {
        let mut window = vec![0; WINDOW_BYTES + MAX_PREFIX_BYTES];
        while self.next_offset < self.file_bytes {
            read_or_fill_zeros(&self.file, self.next_offset, &mut window)?;
            for start in (0..WINDOW_BYTES).step_by(SECTOR_BYTES as usize) {
                if !is_zero(&window[start..][..SECTOR_BYTES as usize]) {
                    if let Some(record) = self.verify_next_record(&window[start..])? {
                        self.next_offset = record.location.get_end_address().next_multiple_of(SECTOR_BYTES);
                        return Ok(Some(record));
                    }
                    self.has_damaged_bytes = true;
                }
                self.next_offset += SECTOR_BYTES;
            }
        }
        Ok(None)
    }

    /// `bytes` are those from `next_offset` on.
    fn verify_next_record(&self, bytes: &[u8]) -> io::Result<Option<RecordHead>> {
        let Some(prefix) = RecordPrefix::parse_moved(self.next_offset, bytes) else { return Ok(None) };
        prefix.verify_payload(|offset, chunk| read_or_fill_zeros(&self.file, offset, chunk).map(drop))
    }
}

impl PayloadStore for QuarantineReader {
    /// The file may lack the zeros at the end of a payload.
    fn read_bytes(&self, offsets: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        read_or_fill_zeros(&self.file, offsets.start, &mut bytes)?;
        Ok(bytes.into())
    }
}
