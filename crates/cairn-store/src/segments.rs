//! One sparse byte address space, stored in segment files of a fixed span.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lru::LruCache;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek, statfs};
use rustix::io::Errno;

use crate::config::{DurableStep, FaultInjector, ReadFaultInjector, StoreConfig};
use crate::directory::{open_or_create, sync_directory};
use crate::error::is_media_error;

pub const SEGMENT_DIRECTORY: &str = "segments";
/// A 200 GB satellite has 12 segments, which bounds both its open files and the syncs per group.
pub const SEGMENT_BYTES: u64 = 16 << 30;
/// The smallest unit that a disk writes, or fails to read.
pub const SECTOR_BYTES: u64 = 512;
pub const WRITEBACK_BLOCK_BYTES: u64 = 256 << 10;
const ZERO_BLOCK_BYTES: usize = 64 << 10;
const MAX_CACHED_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(32).unwrap();

pub fn punch_file(file: &File, offset: u64, length: u64) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)?)
}

/// Makes nothing durable, and leaves any error for the next sync to report.
fn start_file_writeback(file: &File, offset: u64, length: u64) {
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, length as i64, libc::SYNC_FILE_RANGE_WRITE) };
}

/// The part of an address range that lies in one segment.
struct Piece {
    segment: u64,
    file_offset: u64,
    /// Relative to the start of the address range.
    bytes: Range<usize>,
}

fn split_range(address: u64, length: usize) -> impl Iterator<Item = Piece> {
    let end = address + length as u64;
    (address / SEGMENT_BYTES..end.div_ceil(SEGMENT_BYTES)).map(move |segment| {
        let (start, end) = (address.max(segment * SEGMENT_BYTES), end.min((segment + 1) * SEGMENT_BYTES));
        let bytes = (start - address) as usize..(end - address) as usize;
        Piece { segment, file_offset: start % SEGMENT_BYTES, bytes }
    })
}

pub struct Segments {
    directory: PathBuf,
    /// `None` makes the segments read-only.
    fault_injector: Option<FaultInjector>,
    read_fault_injector: Option<ReadFaultInjector>,
    /// The file system is XFS. It allocates extra blocks after each write that extends a file, and never frees those that
    /// a later write leaves inside the file. The mutex serializes changes of length.
    speculative_allocation: Option<Mutex<()>>,
    cached_files: Mutex<LruCache<u64, Arc<File>>>,
    /// These stay open until they are synced, so that the sync reports their writeback errors.
    dirty_files: Mutex<BTreeMap<u64, Arc<File>>>,
    failed_sync_count: AtomicU64,
}

impl Segments {
    pub fn open_read_only(data_directory: &Path) -> Self {
        Self {
            directory: data_directory.join(SEGMENT_DIRECTORY),
            fault_injector: None,
            read_fault_injector: None,
            speculative_allocation: None,
            cached_files: Mutex::new(LruCache::new(MAX_CACHED_FILE_COUNT)),
            dirty_files: Mutex::default(),
            failed_sync_count: AtomicU64::new(0),
        }
    }

    pub fn open_writable(config: &StoreConfig) -> Self {
        let is_xfs = statfs(&config.directory).is_ok_and(|status| status.f_type == libc::XFS_SUPER_MAGIC);
        Self {
            fault_injector: Some(config.fault_injector.clone()),
            read_fault_injector: config.read_fault_injector.clone(),
            speculative_allocation: is_xfs.then(Mutex::default),
            ..Self::open_read_only(&config.directory)
        }
    }

    fn get_path(&self, segment: u64) -> PathBuf {
        self.directory.join(format!("{segment:08}"))
    }

    /// Returns the file that holds `address`, and the offset there.
    pub fn locate_address(&self, address: u64) -> (PathBuf, u64) {
        (self.get_path(address / SEGMENT_BYTES), address % SEGMENT_BYTES)
    }

    fn begin_step(&self, step: DurableStep) -> io::Result<()> {
        self.fault_injector.as_ref().map_or(Err(io::ErrorKind::ReadOnlyFilesystem.into()), |inject| inject(step))
    }

    fn open_file(&self, segment: u64, may_create: bool) -> io::Result<Arc<File>> {
        let open_uncached = || {
            let path = self.get_path(segment);
            if !may_create {
                return File::options().read(true).write(self.fault_injector.is_some()).open(path).map(Arc::new);
            }
            self.begin_step(DurableStep::CreateSegment)?;
            let file = open_or_create(&path)?;
            self.sync_names().map(|()| Arc::new(file))
        };
        self.cached_files.lock().try_get_or_insert(segment, open_uncached).cloned()
    }

    /// Makes the directory entries of the segments durable.
    pub fn sync_names(&self) -> io::Result<()> {
        self.begin_step(DurableStep::SyncDirectory)?;
        sync_directory(&self.directory)
    }

    /// Fills `buffer`. Like holes, the bytes beyond the end of a segment file and those of a missing one read as zeros.
    pub fn read_at(&self, address: u64, buffer: &mut [u8]) -> io::Result<()> {
        if let Some(inject_fault) = &self.read_fault_injector {
            inject_fault(address..address + buffer.len() as u64)?;
        }
        for piece in split_range(address, buffer.len()) {
            let (mut rest, mut offset) = (&mut buffer[piece.bytes], piece.file_offset);
            while !rest.is_empty() {
                match self.open_file(piece.segment, false).and_then(|file| file.read_at(rest, offset)) {
                    Ok(0) => break,
                    Ok(length) => (rest, offset) = (&mut rest[length..], offset + length as u64),
                    Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                    Err(error) => return Err(error),
                }
            }
            rest.fill(0);
        }
        Ok(())
    }

    /// As [`Self::read_at`], but sectors that the disk cannot read become zeros. Returns whether there were none.
    pub fn read_readable_sectors(&self, address: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match self.read_at(address, buffer) {
            Err(error) if is_media_error(&error) => {}
            result => return result.map(|()| true),
        }
        let (mut address, mut rest, mut is_readable) = (address, buffer, true);
        while !rest.is_empty() {
            let length = rest.len().min((SECTOR_BYTES - address % SECTOR_BYTES) as usize);
            let sector = rest.split_off_mut(..length).expect("length is at most that of the rest");
            match self.read_at(address, sector) {
                Err(error) if is_media_error(&error) => {
                    sector.fill(0);
                    is_readable = false;
                }
                result => result?,
            }
            address += length as u64;
        }
        Ok(is_readable)
    }

    fn change_range(&self, range: Range<u64>, change: impl Fn(&File, &Piece) -> io::Result<()>) -> io::Result<()> {
        for piece in split_range(range.start, (range.end - range.start) as usize) {
            let file = self.open_file(piece.segment, true)?;
            change(&file, &piece)?;
            self.dirty_files.lock().entry(piece.segment).or_insert(file);
        }
        Ok(())
    }

    pub fn write_at(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        self.begin_step(DurableStep::WriteSegment)?;
        let range = address..address + bytes.len() as u64;
        self.change_range(range, |file, piece| {
            if let Some(length_lock) = &self.speculative_allocation {
                let (_guard, end_offset) = (length_lock.lock(), piece.file_offset + piece.bytes.len() as u64);
                if file.metadata()?.len() < end_offset {
                    file.set_len(end_offset)?;
                }
            }
            file.write_all_at(&bytes[piece.bytes.clone()], piece.file_offset)
        })
    }

    /// Unlike a hole, the zeros take blocks.
    pub fn write_zeros(&self, range: Range<u64>) -> io::Result<()> {
        let zeros = vec![0; ZERO_BLOCK_BYTES];
        range.clone().step_by(ZERO_BLOCK_BYTES).try_for_each(|address| {
            self.write_at(address, &zeros[..ZERO_BLOCK_BYTES.min((range.end - address) as usize)])
        })
    }

    /// Starts writing back the aligned blocks that end in `range`, so that the next sync has less to wait for.
    pub fn start_writeback(&self, range: Range<u64>) {
        let [start, end] = [range.start, range.end].map(|address| address - address % WRITEBACK_BLOCK_BYTES);
        for piece in split_range(start, (end - start) as usize).filter(|piece| !piece.bytes.is_empty()) {
            if let Ok(file) = self.open_file(piece.segment, false) {
                start_file_writeback(&file, piece.file_offset, piece.bytes.len() as u64);
            }
        }
    }

    /// Zeroes `range`, and returns its whole blocks to the file system.
    pub fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.begin_step(DurableStep::PunchHole)?;
        self.change_range(range, |file, piece| punch_file(file, piece.file_offset, piece.bytes.len() as u64))
    }

    /// Includes `range`, which an earlier process wrote, in the next sync.
    pub fn mark_dirty(&self, range: Range<u64>) -> io::Result<()> {
        self.change_range(range, |_, _| Ok(()))
    }

    /// Lets the disk work until [`Self::sync_changes`] is called.
    pub fn start_sync(&self) {
        let files = self.dirty_files.lock().clone();
        files.values().for_each(|file| start_file_writeback(file, 0, SEGMENT_BYTES));
    }

    /// Makes all finished changes durable.
    pub fn sync_changes(&self) -> io::Result<()> {
        let files = std::mem::take(&mut *self.dirty_files.lock());
        let sync_file = |file: &Arc<File>| self.begin_step(DurableStep::SyncSegment).and_then(|()| file.sync_data());
        let result = files.values().try_for_each(sync_file);
        if result.is_err() {
            self.failed_sync_count.fetch_add(1, Ordering::SeqCst);
            self.dirty_files.lock().extend(files);
        }
        result
    }

    /// A failed sync may drop the unsynced pages of any writer, and the next sync then succeeds without them. So a write
    /// is durable only if this count is the same before its first byte and after its sync.
    pub fn count_failed_syncs(&self) -> u64 {
        self.failed_sync_count.load(Ordering::SeqCst)
    }

    /// Returns the first address in `range` that is not in a hole.
    pub fn find_data(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        for piece in split_range(range.start, range.end.saturating_sub(range.start) as usize) {
            let seek_data = |file: Arc<File>| Ok(seek(&*file, SeekFrom::Data(piece.file_offset))?);
            let offset = match self.open_file(piece.segment, false).and_then(seek_data) {
                Ok(offset) => offset,
                Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::NXIO)) => continue,
                // The reader of this address meets the error again, and reports it.
                Err(error) if is_media_error(&error) => piece.file_offset,
                Err(error) => return Err(error),
            };
            return Ok(Some(piece.segment * SEGMENT_BYTES + offset).filter(|found| range.contains(found)));
        }
        Ok(None)
    }

    /// Returns 0 for a file that is missing, or whose metadata the disk cannot read.
    pub fn read_file_length(&self, segment: u64) -> io::Result<u64> {
        match self.get_path(segment).metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_media_error(&error) => Ok(0),
            result => Ok(result?.len().min(SEGMENT_BYTES)),
        }
    }

    /// Returns the address after the last byte of the last segment file.
    pub fn find_end_address(&self) -> io::Result<u64> {
        let mut last_segment = None;
        for entry in fs::read_dir(&self.directory)? {
            last_segment = last_segment
                .max(entry?.file_name().to_str().filter(|name| name.len() == 8).and_then(|name| name.parse().ok()));
        }
        last_segment.map_or(Ok(0), |segment| Ok(segment * SEGMENT_BYTES + self.read_file_length(segment)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cross_the_boundaries_of_more_segments_than_are_cached() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join(SEGMENT_DIRECTORY)).unwrap();
        let segments =
            Segments { fault_injector: Some(Arc::new(|_| Ok(()))), ..Segments::open_read_only(directory.path()) };
        let addresses = (1..=40).map(|index| index * SEGMENT_BYTES - 4096);
        let expected: Vec<u8> = (0..8192).map(|index| (index % 251) as u8).collect();
        addresses.clone().for_each(|address| segments.write_at(address, &expected).unwrap());
        assert_eq!(segments.find_end_address().unwrap(), 40 * SEGMENT_BYTES + 4096);
        for address in addresses {
            let mut actual = vec![1; 8192];
            segments.read_at(address, &mut actual).unwrap();
            assert_eq!(actual, expected);
            assert_eq!(segments.find_data(address..address + SEGMENT_BYTES).unwrap(), Some(address));
            segments.punch_hole(address..address + 8192).unwrap();
            segments.read_at(address, &mut actual).unwrap();
            assert_eq!(actual, [0; 8192]);
        }
        assert_eq!(segments.cached_files.lock().len(), MAX_CACHED_FILE_COUNT.get());
    }
}
