//! The writes to a file of the index since its last successful sync, which are repeated after a failed one.
//!
//! Linux does not write a page again after its writeback has failed, and SQLite repeats only the transaction or the
//! checkpoint that met the error. The next sync would succeed without the earlier unsynced commits in the log, or the
//! pages of an earlier partial checkpoint in the database. One missing frame discards all later commits of the log.

use std::collections::BTreeMap;
use std::ffi::c_int;

use rusqlite::ffi;
use xxhash_rust::xxh3::xxh3_64;

/// The page cache no longer has a write that a sync has failed for. No sync of this opening of the file can succeed.
/// SQLite returns this code only for batch-atomic writes, which it does not use with a log.
pub const LOST_WRITE_CODE: c_int = ffi::SQLITE_IOERR_COMMIT_ATOMIC;
/// Bounds the memory to about 10 MB, which covers 512 MiB of log.
const MAX_WRITE_COUNT: usize = 1 << 18;

#[derive(Default)]
pub struct UnsyncedWrites {
    /// The length and hash of the last write at each offset. SQLite's writes overlap only if they have the same offset.
    writes: BTreeMap<i64, (usize, u64)>,
    has_omitted_writes: bool,
    has_failed_sync: bool,
}

/// The unverified methods of a file. An error is an SQLite result code.
pub trait RawFile {
    fn read_bytes(&self, offset: i64, buffer: &mut [u8]) -> Result<(), c_int>;
    fn write_bytes(&self, offset: i64, bytes: &[u8]) -> Result<(), c_int>;
    fn sync_bytes(&self, flags: c_int) -> Result<(), c_int>;
}

impl UnsyncedWrites {
    pub fn write_bytes(&mut self, file: &impl RawFile, offset: i64, bytes: &[u8]) -> Result<(), c_int> {
        // A failed write may have changed a part of the earlier one, which SQLite no longer needs.
        self.writes.remove(&offset);
        file.write_bytes(offset, bytes)?;
        if self.writes.len() < MAX_WRITE_COUNT {
            self.writes.insert(offset, (bytes.len(), xxh3_64(bytes)));
        } else {
            self.has_omitted_writes = true;
        }
        Ok(())
    }

    pub fn record_truncation(&mut self, size_bytes: i64) {
        self.writes.retain(|offset, (length, _)| offset + *length as i64 <= size_bytes);
    }

    /// Succeeds only if every write since the last success is durable.
    pub fn sync_file(&mut self, file: &impl RawFile, flags: c_int) -> Result<(), c_int> {
        let repetition = if self.has_failed_sync { self.repeat_writes(file) } else { Ok(()) };
        self.has_failed_sync = true;
        // The disk's own error takes precedence: a lost write restarts the node, and a start needs a working disk.
        file.sync_bytes(flags).and(repetition).map(|()| *self = Self::default())
    }

    fn repeat_writes(&self, file: &impl RawFile) -> Result<(), c_int> {
        if self.has_omitted_writes {
            return Err(LOST_WRITE_CODE);
        }
        let mut buffer = Vec::new();
        for (&offset, &(length, hash)) in &self.writes {
            buffer.resize(length, 0);
            if file.read_bytes(offset, &mut buffer).is_err() || xxh3_64(&buffer) != hash {
                return Err(LOST_WRITE_CODE);
            }
            file.write_bytes(offset, &buffer)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    /// Like Linux, it forgets the dirty bytes of a failed sync.
    #[derive(Default)]
    struct CachedFile {
        disk: RefCell<[u8; 4]>,
        cache: RefCell<[u8; 4]>,
        dirty_offsets: RefCell<Vec<usize>>,
        is_failing: Cell<bool>,
    }

    impl RawFile for CachedFile {
        fn read_bytes(&self, offset: i64, buffer: &mut [u8]) -> Result<(), c_int> {
            buffer.copy_from_slice(&self.cache.borrow()[offset as usize..][..buffer.len()]);
            Ok(())
        }

        fn write_bytes(&self, offset: i64, bytes: &[u8]) -> Result<(), c_int> {
            self.cache.borrow_mut()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            self.dirty_offsets.borrow_mut().extend(offset as usize..offset as usize + bytes.len());
            Ok(())
        }

        fn sync_bytes(&self, _: c_int) -> Result<(), c_int> {
            let offsets = self.dirty_offsets.take();
            if self.is_failing.get() {
                return Err(ffi::SQLITE_IOERR_FSYNC);
            }
            offsets.into_iter().for_each(|offset| self.disk.borrow_mut()[offset] = self.cache.borrow()[offset]);
            Ok(())
        }
    }

    fn fail_two_syncs() -> (CachedFile, UnsyncedWrites) {
        let (file, mut writes) = (CachedFile::default(), UnsyncedWrites::default());
        file.is_failing.set(true);
        writes.write_bytes(&file, 0, &[1, 2]).unwrap();
        for byte in [9, 3] {
            writes.write_bytes(&file, 2, &[byte, 4]).unwrap();
            assert_eq!(writes.sync_file(&file, 0), Err(ffi::SQLITE_IOERR_FSYNC));
        }
        file.is_failing.set(false);
        (file, writes)
    }

    #[test]
    fn the_first_successful_sync_includes_the_writes_of_failed_ones() {
        let (file, mut writes) = fail_two_syncs();
        assert_eq!((writes.sync_file(&file, 0), file.disk.take()), (Ok(()), [1, 2, 3, 4]));
    }

    #[test]
    fn no_sync_succeeds_once_the_cache_has_lost_such_a_write_unless_it_is_truncated() {
        let (file, mut writes) = fail_two_syncs();
        file.cache.replace(*file.disk.borrow());
        assert_eq!([(); 2].map(|()| writes.sync_file(&file, 0)), [Err(LOST_WRITE_CODE); 2]);
        writes.record_truncation(0);
        assert_eq!(writes.sync_file(&file, 0), Ok(()));
    }
}
