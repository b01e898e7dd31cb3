//! Reads of the segments, through the page cache or from the disk.
//!
//! Bytes that are served come from the cache, because their hashes verify them. A read that decides whether a record is
//! adopted, acknowledged or freed comes from the disk.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::error::is_media_error;
use crate::page_cache::read_from_disk;
use crate::payload_store::LoadedBytes;
use crate::segments::{SECTOR_BYTES, SEGMENT_BYTES, Segments, read_or_fill_zeros};

/// The kernel does not read ahead for `O_DIRECT`. The length doubles from the first to the second while reads are sequential.
const MIN_READ_AHEAD_BYTES: u64 = 64 << 10;
const MAX_READ_AHEAD_BYTES: u64 = 2 << 20;

pub struct SegmentReader {
    segments: Arc<Segments>,
    /// `None` reads through the page cache.
    read_ahead: Option<Mutex<ReadAhead>>,
}

struct ReadAhead {
    loaded: LoadedBytes,
    /// Only the reads that start here are extended, and only up to its end. A media error advances its start.
    addresses: Range<u64>,
}

impl ReadAhead {
    /// Returns whether the file has all the bytes. An unreadable sector beyond them does not fail the read.
    fn read_piece(&mut self, segments: &Segments, address: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let end_address = address + buffer.len() as u64;
        if !self.loaded.contains_range(&(address..end_address)) {
            let (file, offset) = (segments.open_unshared_file(address / SEGMENT_BYTES)?, address % SEGMENT_BYTES);
            let read_until = |end_address| match &file {
                Some(file) => read_from_disk(file, offset..SEGMENT_BYTES.min(offset + (end_address - address))),
                None => Ok(Bytes::new()),
            };
            let next_bytes = (2 * self.loaded.bytes.len() as u64).clamp(MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES);
            let is_sequential = address
                .checked_sub(self.loaded.start_address)
                .is_some_and(|it| it <= next_bytes + MIN_READ_AHEAD_BYTES);
            let length = if is_sequential { next_bytes } else { MIN_READ_AHEAD_BYTES };
            let extended_end = (address + length).min(self.addresses.end);
            let bytes = if self.addresses.contains(&address) && extended_end > end_address {
                read_until(extended_end).or_else(|_| {
                    self.addresses.start = extended_end;
                    read_until(end_address)
                })
            } else {
                read_until(end_address)
            };
            self.loaded = LoadedBytes { start_address: address, bytes: bytes? };
        }
        let bytes = &self.loaded.bytes[(address - self.loaded.start_address) as usize..];
        let (present, absent) = buffer.split_at_mut(bytes.len().min(buffer.len()));
        present.copy_from_slice(&bytes[..present.len()]);
        absent.fill(0);
        Ok(absent.is_empty())
    }
}

impl SegmentReader {
    pub fn new(segments: Arc<Segments>) -> Self {
        Self { segments, read_ahead: None }
    }

    /// Returns a reader of the disk that reads ahead up to `end_address`, and so may miss later writes.
    pub fn bypass_cache(&self, end_address: u64) -> Self {
        let read_ahead = ReadAhead { loaded: LoadedBytes::default(), addresses: 0..end_address };
        Self { segments: self.segments.clone(), read_ahead: Some(Mutex::new(read_ahead)) }
    }

    pub fn extend_read_ahead(&self, end_address: u64) {
        if let Some(mut read_ahead) = self.read_ahead.as_ref().map(Mutex::lock) {
            read_ahead.addresses.end = read_ahead.addresses.end.max(end_address);
        }
    }

    /// Fills `buffer`. Like holes, the bytes beyond the end of a segment file and those of a missing one read as zeros.
    /// Returns whether there were none of those.
    pub fn read_at(&self, address: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.segments.read_pieces(address, buffer, |file, address, part| match &self.read_ahead {
            Some(read_ahead) => read_ahead.lock().read_piece(&self.segments, address, part),
            None => read_or_fill_zeros(file, address % SEGMENT_BYTES, part),
        })
    }

    /// Reads bytes that were written, and repeats the read once after a media error. Fails with
    /// [`io::ErrorKind::UnexpectedEof`] if their file is missing or ends before them.
    pub fn read_written_bytes(&self, address: u64, buffer: &mut [u8]) -> io::Result<()> {
        let is_present = match self.read_at(address, buffer) {
            Err(error) if is_media_error(&error) => self.read_at(address, buffer)?,
            result => result?,
        };
        if !is_present {
            let cause = format!("the segment file of {} bytes at address {address} is missing or short", buffer.len());
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, cause));
        }
        Ok(())
    }

    /// As [`Self::read_at`], but sectors that the disk cannot read become zeros. Returns their addresses.
    pub fn read_readable_sectors(&self, address: u64, buffer: &mut [u8]) -> io::Result<Vec<Range<u64>>> {
        match self.read_at(address, buffer) {
            Err(error) if is_media_error(&error) => {}
            result => return result.map(|_| Vec::new()),
        }
        let (mut address, mut rest, mut unreadable) = (address, buffer, Vec::<Range<u64>>::new());
        while !rest.is_empty() {
            let length = rest.len().min((SECTOR_BYTES - address % SECTOR_BYTES) as usize);
            let sector = rest.split_off_mut(..length).expect("length is at most that of the rest");
            let end_address = address + length as u64;
            match self.read_at(address, sector) {
                Err(error) if is_media_error(&error) => {
                    sector.fill(0);
                    let previous = unreadable.pop_if(|previous| previous.end == address);
                    unreadable.push(previous.map_or(address, |previous| previous.start)..end_address);
                }
                result => drop(result?),
            }
            address = end_address;
        }
        Ok(unreadable)
    }
}
