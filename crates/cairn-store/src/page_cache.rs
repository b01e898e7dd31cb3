//! Reading what the disk holds, where Linux's page cache may hold something else.
//!
//! After a failed writeback, the pages stay cached and count as clean, so reads return them and the next sync succeeds
//! without them. A wrong read stays cached too, and a cached page hides later damage on the disk.
//! journal/page-cache-evidence.md has the experiments.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

use crate::error::is_media_error;
use crate::recovery::subtract_ranges;
use crate::segments::punch_file;

/// `O_DIRECT` needs offsets, lengths and buffers that are multiples of the disk's logical block.
const DIRECT_ALIGNMENT_BYTES: usize = 4096;
/// With pages of 4 KiB. Linux keeps a folio that a dropped range covers only in part.
const MAX_FOLIO_BYTES: u64 = 2 << 20;

/// Drops the pages of `file`, except those that are dirty, mapped or being read.
pub fn drop_cached_pages(file: &File) {
    let _ = fadvise(file, 0, None, Advice::DontNeed);
}

/// Makes the page cache and the disk agree on `file`, for a reader that cannot bypass the cache. It drops the cached pages,
/// and writes again those that Linux keeps, for example because another process maps them. No other thread or process may
/// write to the file.
pub fn reload_from_disk(file: &File) -> io::Result<()> {
    // A failure leaves the pages clean too.
    let _ = file.sync_data();
    let size_bytes = file.metadata()?.len();
    for range in list_unallocated_ranges(file, &(0..size_bytes)) {
        punch_file(file, range.start, range.end - range.start)?;
    }
    drop_cached_pages(file);
    let ranges = list_cached_ranges(file, size_bytes);
    for range in &ranges {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        file.write_all_at(&bytes, range.start)?;
    }
    if ranges.is_empty() { Ok(()) } else { sync_or_drop_pages(file) }
}

/// Returns the offsets of each page of `file` that may be in the page cache. It reads none.
fn list_cached_ranges(file: &File, size_bytes: u64) -> Vec<Range<u64>> {
    // SAFETY: the call takes no pointer.
    let (page_bytes, length) = (unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64, size_bytes as usize);
    // A page counts as cached unless `mincore` says otherwise.
    let mut flags = vec![1; size_bytes.div_ceil(page_bytes) as usize];
    // SAFETY: the mapping is never accessed, `flags` has a byte for each of its pages, and it is unmapped once.
    unsafe {
        let address = libc::mmap(std::ptr::null_mut(), length, libc::PROT_NONE, libc::MAP_SHARED, file.as_raw_fd(), 0);
        if address != libc::MAP_FAILED {
            libc::mincore(address, length, flags.as_mut_ptr());
            libc::munmap(address, length);
        }
    }
    let offsets = (0..size_bytes).step_by(page_bytes as usize).zip(flags).filter(|(_, flag)| flag & 1 != 0);
    offsets.map(|(offset, _)| offset..size_bytes.min(offset + page_bytes)).collect()
}

/// The argument of `FS_IOC_FIEMAP` in `linux/fiemap.h`, with room for one extent.
#[derive(Default)]
#[repr(C)]
struct ExtentRequest {
    start_offset: u64,
    length: u64,
    flags: u32,
    mapped_count: u32,
    max_count: u32,
    reserved: u32,
    extent_offset: u64,
    extent_physical_offset: u64,
    extent_length: u64,
    extent_reserved: [u64; 2],
    extent_flags: u32,
    extent_padding: [u32; 3],
}

/// Returns the parts of `offsets` that were written to the cache and have no blocks on the disk. After a failed writeback,
/// ext4 leaves them in that state, and fails each read that misses the cache with `EIO`.
fn list_unallocated_ranges(file: &File, offsets: &Range<u64>) -> Vec<Range<u64>> {
    const FS_IOC_FIEMAP: Opcode = opcode::read_write::<[u64; 4]>(b'f', 11);
    const FIEMAP_EXTENT_DELALLOC: u32 = 4;
    let (mut ranges, mut start_offset) = (Vec::new(), offsets.start);
    while start_offset < offsets.end {
        let length = offsets.end - start_offset;
        let mut request = ExtentRequest { start_offset, length, max_count: 1, ..ExtentRequest::default() };
        // SAFETY: `request` has the layout that this opcode reads, and room for the `max_count` extents that it writes.
        let result = unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut request)) };
        let end_offset = offsets.end.min(request.extent_offset + request.extent_length);
        if result.is_err() || request.mapped_count == 0 || end_offset <= start_offset {
            break;
        }
        if request.extent_flags & FIEMAP_EXTENT_DELALLOC != 0 {
            ranges.push(request.extent_offset.max(start_offset)..end_offset);
        }
        start_offset = end_offset;
    }
    ranges
}

/// Syncs `file`. After a failure, later reads show what the disk holds, and not the bytes that it has refused.
pub fn sync_or_drop_pages(file: &File) -> io::Result<()> {
    file.sync_all().inspect_err(|_| drop_cached_pages(file))
}

/// Returns the bytes at `offsets` on the disk, or fewer if the file ends before. It changes the flags of `file`, so no
/// other reader or writer may share that descriptor.
///
/// It drops the cached pages and also uses `O_DIRECT`, because neither suffices. Linux keeps a page that is in use. Some
/// file systems refuse `O_DIRECT`, and others ignore it: Btrfs for compressed extents, and ext4 with `data=journal`.
pub fn read_from_disk(file: &File, offsets: Range<u64>) -> io::Result<Bytes> {
    let start_offset = offsets.start - offsets.start % MAX_FOLIO_BYTES;
    let dropped_bytes = (offsets.end.next_multiple_of(MAX_FOLIO_BYTES) - start_offset).max(MAX_FOLIO_BYTES);
    let _ = fadvise(file, start_offset, NonZeroU64::new(dropped_bytes), Advice::DontNeed);
    let read_with_flags = |flags| {
        fcntl_setfl(file, flags)?;
        read_aligned_blocks(file, offsets.clone())
    };
    match read_with_flags(OFlags::DIRECT) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => read_with_flags(OFlags::empty()),
        Err(error) if is_media_error(&error) => read_allocated_blocks(file, offsets)?.ok_or(error),
        result => result,
    }
}

/// Reads the unallocated parts of `offsets` as holes. Returns `None` if there are none.
fn read_allocated_blocks(file: &File, offsets: Range<u64>) -> io::Result<Option<Bytes>> {
    let offsets = offsets.start..offsets.end.min(file.metadata()?.len());
    let unallocated = list_unallocated_ranges(file, &offsets);
    if unallocated.is_empty() {
        return Ok(None);
    }
    let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
    for range in subtract_ranges(&offsets, &unallocated) {
        let part = read_aligned_blocks(file, range.clone())?;
        bytes[(range.start - offsets.start) as usize..][..part.len()].copy_from_slice(&part);
    }
    Ok(Some(bytes.into()))
}

fn read_aligned_blocks(file: &File, offsets: Range<u64>) -> io::Result<Bytes> {
    let skipped_bytes = (offsets.start % DIRECT_ALIGNMENT_BYTES as u64) as usize;
    let required_bytes = skipped_bytes + (offsets.end - offsets.start) as usize;
    let block_bytes = required_bytes.next_multiple_of(DIRECT_ALIGNMENT_BYTES);
    let mut buffer = vec![0; block_bytes + DIRECT_ALIGNMENT_BYTES];
    let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT_BYTES;
    let (blocks, mut read_bytes) = (&mut buffer[padding_bytes..][..block_bytes], 0);
    while read_bytes < required_bytes {
        let offset = offsets.start - skipped_bytes as u64 + read_bytes as u64;
        // `O_DIRECT` may refuse the unaligned offset at the end of the file.
        if read_bytes > 0 && offset >= file.metadata()?.len() {
            break;
        }
        match file.read_at(&mut blocks[read_bytes..], offset)? {
            0 => break,
            length => read_bytes += length,
        }
    }
    let end_index = padding_bytes + read_bytes.clamp(skipped_bytes, required_bytes);
    Ok(Bytes::from(buffer).slice(padding_bytes + skipped_bytes..end_index))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn any_range_is_read_up_to_the_end_of_the_file() {
        let content: Vec<u8> = (0..10_000).map(|index| (index % 251) as u8).collect();
        for mut file in [tempfile::tempfile().unwrap(), tempfile::tempfile_in("/dev/shm").unwrap()] {
            file.write_all(&content).unwrap();
            for offsets in [0..0, 0..10_000, 1..2, 4095..4097, 4096..8192, 9000..20_000, 10_001..10_002, 20_000..20_001]
            {
                let expected = &content[offsets.start.min(10_000)..offsets.end.min(10_000)];
                assert_eq!(read_from_disk(&file, offsets.start as u64..offsets.end as u64).unwrap(), expected);
            }
        }
    }

    #[test]
    fn a_reload_writes_the_pages_that_a_mapping_keeps_in_the_cache() {
        let (mut file, content) = (tempfile::tempfile().unwrap(), vec![7; 10_000]);
        file.write_all(&content).unwrap();
        let (descriptor, flags) = (file.as_raw_fd(), libc::MAP_SHARED | libc::MAP_POPULATE);
        // SAFETY: the test never accesses the mapping.
        let address = unsafe { libc::mmap(std::ptr::null_mut(), content.len(), libc::PROT_READ, flags, descriptor, 0) };
        assert_ne!(address, libc::MAP_FAILED);
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        reload_from_disk(&file).unwrap();
        assert_ne!(file.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH, "no page was written");
        assert_eq!(read_from_disk(&file, 0..20_000).unwrap(), content);
    }

    #[test]
    fn a_file_system_without_direct_reads_is_readable() {
        let file = File::open("/proc/version").unwrap();
        assert!(fcntl_setfl(&file, OFlags::DIRECT).is_err());
        assert_eq!(read_from_disk(&file, 0..5).unwrap(), "Linux");
    }
}
