//! One sparse byte address space, stored in segment files of a fixed span.
//!
//! A file system can falsely report a file as absent. So a recovery fails if a lookup contradicts the listing of the
//! directory, and no write goes to an existing file that the listing lacked.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use lru::LruCache;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, SeekFrom, fallocate, openat, seek, statfs};
use rustix::io::Errno;

use crate::config::{DurableStep, FaultInjector, ReadFaultInjector, StoreConfig};
use crate::error::{describe_inconsistent_listing, ignore_not_found, is_media_error};
use crate::page_cache::drop_cached_pages;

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

/// Fills `buffer` from `offset`, with zeros beyond the end of `file`. Returns whether the file had all of it.
pub fn read_or_fill_zeros(file: &File, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<bool> {
    while !buffer.is_empty() {
        match file.read_at(buffer, offset)? {
            0 => break,
            length => (buffer, offset) = (&mut buffer[length..], offset + length as u64),
        }
    }
    buffer.fill(0);
    Ok(buffer.is_empty())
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

fn format_file_name(segment: u64) -> String {
    format!("{segment:08}")
}

fn list_segments(directory: &Path) -> io::Result<BTreeSet<u64>> {
    let mut segments = BTreeSet::new();
    for entry in fs::read_dir(directory)? {
        segments
            .extend(entry?.file_name().to_str().filter(|name| name.len() == 8).and_then(|it| it.parse::<u64>().ok()));
    }
    Ok(segments)
}

pub struct Segments {
    directory: PathBuf,
    /// Writable segments are opened through it, so that a renamed or detached directory keeps its own files.
    directory_file: Option<File>,
    /// `None` makes the segments read-only.
    fault_injector: Option<FaultInjector>,
    read_fault_injector: Option<ReadFaultInjector>,
    /// The file system is XFS. It allocates extra blocks after each write that extends a file, and never frees those that
    /// a later write leaves inside the file. The mutex serializes changes of length.
    speculative_allocation: Option<Mutex<()>>,
    /// The files that the opening has listed, or that a write has created since.
    writable_segments: Mutex<BTreeSet<u64>>,
    is_recovering: AtomicBool,
    cached_files: Mutex<LruCache<u64, Arc<File>>>,
    /// These stay open until they are synced, so that the sync reports their writeback errors.
    dirty_files: Mutex<BTreeMap<u64, Arc<File>>>,
    failed_sync_count: AtomicU64,
}

impl Segments {
    pub fn open_read_only(data_directory: &Path) -> Self {
        Self {
            directory: data_directory.join(SEGMENT_DIRECTORY),
            directory_file: None,
            fault_injector: None,
            read_fault_injector: None,
            speculative_allocation: None,
            writable_segments: Mutex::default(),
            is_recovering: false.into(),
            cached_files: Mutex::new(LruCache::new(MAX_CACHED_FILE_COUNT)),
            dirty_files: Mutex::default(),
            failed_sync_count: AtomicU64::new(0),
        }
    }

    pub fn open_writable(config: &StoreConfig) -> io::Result<Self> {
        let is_xfs = statfs(&config.directory).is_ok_and(|status| status.f_type == libc::XFS_SUPER_MAGIC);
        Ok(Self {
            directory_file: Some(File::open(config.directory.join(SEGMENT_DIRECTORY))?),
            fault_injector: Some(config.fault_injector.clone()),
            read_fault_injector: config.read_fault_injector.clone(),
            speculative_allocation: is_xfs.then(Mutex::default),
            writable_segments: Mutex::new(list_segments(&config.directory.join(SEGMENT_DIRECTORY))?),
            is_recovering: true.into(),
            ..Self::open_read_only(&config.directory)
        })
    }

    /// From now on, a listed file that is absent only fails the reads of its records.
    pub fn finish_recovery(&self) {
        self.is_recovering.store(false, Ordering::Relaxed);
    }

    /// Returns the number after that of the last writable segment.
    pub fn get_segment_count(&self) -> u64 {
        self.writable_segments.lock().last().map_or(0, |segment| segment + 1)
    }

    pub fn is_writable(&self, segment: u64) -> bool {
        self.writable_segments.lock().contains(&segment)
    }

    /// Returns `None` if `lookup` has not found the file of `segment`.
    fn check_lookup<T>(&self, segment: u64, lookup: io::Result<T>) -> io::Result<Option<T>> {
        let found = ignore_not_found(lookup)?;
        if self.is_recovering.load(Ordering::Relaxed) && found.is_some() != self.is_writable(segment) {
            return Err(describe_inconsistent_listing(&self.get_path(segment)));
        }
        Ok(found)
    }

    fn find_file(&self, segment: u64) -> io::Result<Option<Arc<File>>> {
        self.check_lookup(segment, self.open_file(segment, false))
    }

    fn get_path(&self, segment: u64) -> PathBuf {
        self.directory.join(format_file_name(segment))
    }

    /// Returns the file that holds `address`, and the offset there.
    pub fn locate_address(&self, address: u64) -> (PathBuf, u64) {
        (self.get_path(address / SEGMENT_BYTES), address % SEGMENT_BYTES)
    }

    fn begin_step(&self, step: DurableStep) -> io::Result<()> {
        self.fault_injector.as_ref().map_or(Err(io::ErrorKind::ReadOnlyFilesystem.into()), |inject| inject(step))
    }

    /// With `may_create`, it fails with [`io::ErrorKind::AlreadyExists`] for a file that is not writable.
    fn open_file(&self, segment: u64, may_create: bool) -> io::Result<Arc<File>> {
        let open_uncached = || {
            let Some(directory) = &self.directory_file else { return File::open(self.get_path(segment)).map(Arc::new) };
            let open_with_flags = |flags| {
                let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
                io::Result::Ok(Arc::new(openat(directory, format_file_name(segment), flags, Mode::from(0o666))?.into()))
            };
            if !may_create {
                return open_with_flags(OFlags::empty());
            }
            self.begin_step(DurableStep::CreateSegment)?;
            let exclusion = if self.is_writable(segment) { OFlags::empty() } else { OFlags::EXCL };
            let file = open_with_flags(OFlags::CREATE | exclusion)?;
            self.writable_segments.lock().insert(segment);
            self.sync_names().map(|()| file)
        };
        let mut cached_files = self.cached_files.lock();
        if may_create && !self.is_writable(segment) {
            cached_files.pop(&segment);
        }
        cached_files.try_get_or_insert(segment, open_uncached).cloned()
    }

    /// Makes the directory entries of the segments durable.
    pub fn sync_names(&self) -> io::Result<()> {
        self.begin_step(DurableStep::SyncDirectory)?;
        self.directory_file.iter().try_for_each(File::sync_all)
    }

    fn inject_read_fault(&self, addresses: Range<u64>) -> io::Result<()> {
        self.read_fault_injector.as_ref().map_or(Ok(()), |inject_fault| inject_fault(addresses))
    }

    /// Fills `buffer` with `read_piece`, which gets a file, the address of a part of `buffer` in it, and that part. Like
    /// holes, the bytes of a missing file read as zeros. Returns whether the files had all the bytes.
    pub fn read_pieces(
        &self,
        address: u64,
        buffer: &mut [u8],
        read_piece: impl Fn(&File, u64, &mut [u8]) -> io::Result<bool>,
    ) -> io::Result<bool> {
        self.inject_read_fault(address..address + buffer.len() as u64)?;
        let mut is_present = true;
        for piece in split_range(address, buffer.len()) {
            let (part_address, part) = (address + piece.bytes.start as u64, &mut buffer[piece.bytes]);
            match self.find_file(piece.segment)? {
                Some(file) => is_present &= read_piece(&file, part_address, part)?,
                None => {
                    part.fill(0);
                    is_present = false;
                }
            }
        }
        Ok(is_present)
    }

    /// Returns a descriptor that no other reader or writer shares, or `None` if the file is missing.
    pub fn open_unshared_file(&self, segment: u64) -> io::Result<Option<File>> {
        let file = match &self.directory_file {
            Some(directory) => openat(directory, format_file_name(segment), OFlags::CLOEXEC, Mode::empty())
                .map(File::from)
                .map_err(Into::into),
            None => File::open(self.get_path(segment)),
        };
        self.check_lookup(segment, file)
    }

    /// Without `may_create`, it skips missing files: a new one would conflict with the file that the operator restores.
    fn change_range(
        &self,
        range: Range<u64>,
        may_create: bool,
        change: impl Fn(&File, &Piece) -> io::Result<()>,
    ) -> io::Result<()> {
        for piece in split_range(range.start, (range.end - range.start) as usize) {
            let file = if may_create {
                self.open_file(piece.segment, true)?
            } else {
                let Some(file) = self.find_file(piece.segment)?.filter(|_| self.is_writable(piece.segment)) else {
                    continue;
                };
                file
            };
            change(&file, &piece)?;
            self.dirty_files.lock().entry(piece.segment).or_insert(file);
        }
        Ok(())
    }

    pub fn write_at(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        self.begin_step(DurableStep::WriteSegment)?;
        let range = address..address + bytes.len() as u64;
        self.change_range(range, true, |file, piece| {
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
        self.change_range(range, false, |file, piece| punch_file(file, piece.file_offset, piece.bytes.len() as u64))
    }

    /// Includes `range`, which an earlier process wrote, in the next sync. That sync writes no page whose writeback has
    /// failed, so the caller has verified the bytes on the disk.
    pub fn mark_dirty(&self, range: Range<u64>) -> io::Result<()> {
        self.change_range(range, false, |_, _| Ok(()))
    }

    /// Syncs the files of `range`, with one of them open at a time.
    pub fn sync_range(&self, range: Range<u64>) -> io::Result<()> {
        (range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES)).try_for_each(|segment| {
            self.mark_dirty(segment * SEGMENT_BYTES..segment * SEGMENT_BYTES + 1).and_then(|()| self.sync_changes())
        })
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
            files.values().for_each(|file| drop_cached_pages(file));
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
            let offset = match self.find_file(piece.segment).and_then(|file| file.map(seek_data).transpose()) {
                Ok(Some(offset)) => offset,
                Ok(None) => continue,
                Err(error) if Errno::from_io_error(&error) == Some(Errno::NXIO) => continue,
                // The reader of this address meets the error again, and reports it.
                Err(error) if is_media_error(&error) => piece.file_offset,
                Err(error) => return Err(error),
            };
            return Ok(Some(piece.segment * SEGMENT_BYTES + offset).filter(|found| range.contains(found)));
        }
        Ok(None)
    }

    /// Returns 0 for a file that is missing.
    pub fn read_file_length(&self, segment: u64) -> io::Result<u64> {
        Ok(self.find_file_length(segment)?.unwrap_or(0))
    }

    fn find_file_length(&self, segment: u64) -> io::Result<Option<u64>> {
        let (path, address) = (self.get_path(segment), segment * SEGMENT_BYTES);
        let metadata = self
            .check_lookup(segment, self.inject_read_fault(address..address).and_then(|()| path.metadata()))
            .map_err(|error| io::Error::new(error.kind(), format!("cannot examine {path:?}: {error}")))?;
        Ok(metadata.map(|metadata| metadata.len().min(SEGMENT_BYTES)))
    }

    /// Returns all addresses of each segment whose file is missing, or ends a whole `alignment_bytes` before its part of
    /// `range` does.
    pub fn list_short_segments(&self, range: &Range<u64>, alignment_bytes: u64) -> io::Result<Vec<Range<u64>>> {
        let mut short_segments = Vec::new();
        for Piece { segment, file_offset, bytes } in split_range(range.start, (range.end - range.start) as usize) {
            if self.read_file_length(segment)?.next_multiple_of(alignment_bytes) < file_offset + bytes.len() as u64 {
                short_segments.push(segment * SEGMENT_BYTES..(segment + 1) * SEGMENT_BYTES);
            }
        }
        Ok(short_segments)
    }

    /// Returns the address after the last byte of the last segment file.
    pub fn find_end_address(&self) -> io::Result<u64> {
        let listed_count = list_segments(&self.directory)?.last().map_or(0, |segment| segment + 1);
        let segment_count = listed_count.max(self.get_segment_count());
        if self.find_file_length(segment_count)?.is_some() {
            return Err(describe_inconsistent_listing(&self.get_path(segment_count)));
        }
        let Some(segment) = segment_count.checked_sub(1) else { return Ok(0) };
        let length = self.find_file_length(segment)?;
        Ok(segment * SEGMENT_BYTES + length.ok_or_else(|| describe_inconsistent_listing(&self.get_path(segment)))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::segment_reader::SegmentReader;

    #[test]
    fn ranges_cross_the_boundaries_of_more_segments_than_are_cached() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join(SEGMENT_DIRECTORY)).unwrap();
        let segments = Arc::new(Segments {
            directory_file: Some(File::open(directory.path().join(SEGMENT_DIRECTORY)).unwrap()),
            fault_injector: Some(Arc::new(|_| Ok(()))),
            ..Segments::open_read_only(directory.path())
        });
        let addresses = (1..=40).map(|index| index * SEGMENT_BYTES - 4096);
        let expected: Vec<u8> = (0..8192).map(|index| (index % 251) as u8).collect();
        addresses.clone().for_each(|address| segments.write_at(address, &expected).unwrap());
        assert_eq!(segments.find_end_address().unwrap(), 40 * SEGMENT_BYTES + 4096);
        for address in addresses {
            let check_bytes = |expected: &[u8]| {
                let reader = SegmentReader::new(segments.clone());
                for reader in [reader.bypass_cache(u64::MAX), reader] {
                    let mut actual = vec![1; 8192];
                    assert!(reader.read_at(address, &mut actual).unwrap());
                    assert_eq!(actual, expected);
                }
            };
            check_bytes(&expected);
            assert_eq!(segments.find_data(address..address + SEGMENT_BYTES).unwrap(), Some(address));
            segments.punch_hole(address..address + 8192).unwrap();
            check_bytes(&[0; 8192]);
        }
        assert_eq!(segments.cached_files.lock().len(), MAX_CACHED_FILE_COUNT.get());
    }
}
