//! An SQLite VFS (its interface to files) that seals each page that it writes, and verifies each page that it reads.
//!
//! SQLite has no checksums of its own, so a damaged page could otherwise change an answer or a receipt. This VFS opens
//! files through the default one, and replaces seven of their methods. A page that fails gives `SQLITE_IOERR_DATA`.
//! It also repeats the [`UnsyncedWrites`] after a failed sync.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;
use std::{io, ptr, slice};

use rusqlite::{Connection, ffi};

use super::page_checksum::{PAGE_BYTES, Page, PageState, TRAILER_BYTES, seal_page, unseal_page};
use super::unsynced_writes::{RawFile, UnsyncedWrites};

const VFS_NAME: &CStr = c"cairn";
/// Replaces `SQLITE_IOERR_CORRUPTFS`, which a statement reports as `SQLITE_CORRUPT`. SQLite itself never returns this one.
pub const MEDIA_ERROR_CODE: c_int = ffi::SQLITE_IOERR_VNODE;

thread_local! {
    static MEDIA_ERROR_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Returns how many reads of this thread have failed with [`MEDIA_ERROR_CODE`].
pub fn count_media_errors() -> u64 {
    MEDIA_ERROR_COUNT.get()
}

/// Follows the default VFS's own state in the memory of each open file. The file's `pMethods` points to it.
#[repr(C)]
struct Methods {
    replaced: ffi::sqlite3_io_methods,
    original: &'static ffi::sqlite3_io_methods,
    unsynced_writes: UnsyncedWrites,
}

/// A file that [`open_file`] has opened, during one of SQLite's calls on it.
struct OpenFile(*mut ffi::sqlite3_file);

fn convert_code(code: c_int) -> Result<(), c_int> {
    if code == ffi::SQLITE_OK { Ok(()) } else { Err(code) }
}

impl RawFile for OpenFile {
    fn read_bytes(&self, offset: i64, buffer: &mut [u8]) -> Result<(), c_int> {
        let (pointer, length) = (buffer.as_mut_ptr().cast(), buffer.len() as c_int);
        // SAFETY: the file is open, and `pointer` has `length` bytes.
        convert_code(unsafe { get_original_methods(self.0).xRead.unwrap()(self.0, pointer, length, offset) })
    }

    fn write_bytes(&self, offset: i64, bytes: &[u8]) -> Result<(), c_int> {
        let (pointer, length) = (bytes.as_ptr().cast(), bytes.len() as c_int);
        // SAFETY: the file is open, and `pointer` has `length` bytes.
        convert_code(unsafe { get_original_methods(self.0).xWrite.unwrap()(self.0, pointer, length, offset) })
    }

    fn sync_bytes(&self, flags: c_int) -> Result<(), c_int> {
        // SAFETY: the file is open.
        convert_code(unsafe { get_original_methods(self.0).xSync.unwrap()(self.0, flags) })
    }
}

/// Registers the VFS at the first call, and returns its name.
pub fn register_vfs() -> &'static CStr {
    static REGISTRATION: OnceLock<()> = OnceLock::new();
    // SAFETY: the default VFS is static, and the copy is leaked. Its methods other than `xOpen` ignore their VFS.
    REGISTRATION.get_or_init(|| unsafe {
        let default = ffi::sqlite3_vfs_find(ptr::null());
        let vfs = ffi::sqlite3_vfs {
            szOsFile: (get_methods_offset(&*default) + size_of::<Methods>()) as c_int,
            pNext: ptr::null_mut(),
            zName: VFS_NAME.as_ptr(),
            pAppData: default.cast(),
            xOpen: Some(open_file),
            ..*default
        };
        assert_eq!(ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0), ffi::SQLITE_OK);
    });
    VFS_NAME
}

/// Reserves the trailer in the pages of a database that is still empty, or of the output of the next `VACUUM`.
pub fn reserve_trailers(connection: &Connection) {
    // SAFETY: this operation takes an `int`.
    unsafe { set_file_option(connection, ffi::SQLITE_FCNTL_RESERVE_BYTES, TRAILER_BYTES as c_int) }
}

/// Makes closing `connection` keep the files of the log and its shared memory, so that the next start needs no free inode.
pub fn keep_log_files(connection: &Connection) {
    // SAFETY: this operation takes an `int`.
    unsafe { set_file_option(connection, ffi::SQLITE_FCNTL_PERSIST_WAL, 1) }
}

/// # Safety
/// `operation` takes a pointer to an `int`.
unsafe fn set_file_option(connection: &Connection, operation: c_int, mut value: c_int) {
    // SAFETY: the handle is open, and `value` outlives the call.
    let code =
        unsafe { ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, (&raw mut value).cast()) };
    assert_eq!(code, ffi::SQLITE_OK, "every connection has a database named main");
}

fn get_methods_offset(default: &ffi::sqlite3_vfs) -> usize {
    (default.szOsFile as usize).next_multiple_of(align_of::<Methods>())
}

/// # Safety
/// [`open_file`] has replaced the methods of `file`.
unsafe fn get_original_methods(file: *mut ffi::sqlite3_file) -> &'static ffi::sqlite3_io_methods {
    // SAFETY: `replaced` is the first field of `Methods`.
    unsafe { (*(*file).pMethods.cast::<Methods>()).original }
}

/// # Safety
/// As for [`get_original_methods`]. SQLite makes one call on `file` at a time, and the result does not outlive this one.
unsafe fn get_unsynced_writes<'a>(file: *mut ffi::sqlite3_file) -> &'a mut UnsyncedWrites {
    // SAFETY: `pMethods` points into the file's own writable memory.
    unsafe { &mut (*(*file).pMethods.cast::<Methods>().cast_mut()).unsynced_writes }
}

unsafe extern "C" fn open_file(
    vfs: *mut ffi::sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite allocates `szOsFile` aligned bytes for `file`, and does not move them while it is open.
    unsafe {
        let default = (*vfs).pAppData.cast::<ffi::sqlite3_vfs>();
        let code = (*default).xOpen.unwrap()(default, name, file, flags, output_flags);
        if code == ffi::SQLITE_OK && flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0 {
            let original = &*(*file).pMethods;
            let replaced = ffi::sqlite3_io_methods {
                // Version 3 adds memory-mapped reads, which would bypass `read_file`.
                iVersion: original.iVersion.min(2),
                xClose: Some(close_file),
                xRead: Some(read_file),
                xWrite: Some(write_file),
                xTruncate: Some(truncate_file),
                xSync: Some(sync_file),
                xDeviceCharacteristics: Some(get_characteristics),
                xShmMap: original.xShmMap.and(Some(map_shared_memory)),
                ..*original
            };
            let methods = file.byte_add(get_methods_offset(&*default)).cast::<Methods>();
            methods.write(Methods { replaced, original, unsynced_writes: UnsyncedWrites::default() });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

/// In both the database and its log, exactly the reads and writes of pages have the length `PAGE_BYTES`.
unsafe extern "C" fn read_file(file: *mut ffi::sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    // SAFETY: the arguments are SQLite's own.
    let read_bytes = || unsafe { get_original_methods(file).xRead.unwrap()(file, buffer, length, offset) };
    let code = match read_bytes() {
        // A media error may be transient, and would cost a rebuild.
        ffi::SQLITE_IOERR_CORRUPTFS => match read_bytes() {
            ffi::SQLITE_IOERR_CORRUPTFS => {
                MEDIA_ERROR_COUNT.set(count_media_errors() + 1);
                MEDIA_ERROR_CODE
            }
            code => code,
        },
        code => code,
    };
    if length as usize != PAGE_BYTES || ![ffi::SQLITE_OK, ffi::SQLITE_IOERR_SHORT_READ].contains(&code) {
        return code;
    }
    // SAFETY: `buffer` has `length` initialized bytes; a short read zeroes the rest.
    let page = unsafe { &mut *buffer.cast::<Page>() };
    if code == ffi::SQLITE_IOERR_SHORT_READ && page.iter().all(|byte| *byte == 0) {
        return code;
    }
    match unseal_page(page) {
        PageState::Intact => code,
        PageState::Corrected => {
            tracing::warn!(offset, "corrected one bit of an index page; check the disk, and run `cairn repair`");
            code
        }
        PageState::Damaged => ffi::SQLITE_IOERR_DATA,
    }
}

unsafe extern "C" fn write_file(
    file: *mut ffi::sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: the arguments are SQLite's own, and `buffer` has `length` bytes.
    let (writes, bytes) = unsafe { (get_unsynced_writes(file), slice::from_raw_parts(buffer.cast(), length as usize)) };
    let mut page = Page::try_from(bytes).ok();
    page.iter_mut().for_each(seal_page);
    let bytes = page.as_ref().map_or(bytes, |page| page);
    writes.write_bytes(&OpenFile(file), offset, bytes).err().unwrap_or(ffi::SQLITE_OK)
}

unsafe extern "C" fn sync_file(file: *mut ffi::sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: the arguments are SQLite's own.
    unsafe { get_unsynced_writes(file) }.sync_file(&OpenFile(file), flags).err().unwrap_or(ffi::SQLITE_OK)
}

unsafe extern "C" fn truncate_file(file: *mut ffi::sqlite3_file, size_bytes: i64) -> c_int {
    // SAFETY: the arguments are SQLite's own.
    unsafe {
        get_unsynced_writes(file).record_truncation(size_bytes);
        get_original_methods(file).xTruncate.unwrap()(file, size_bytes)
    }
}

unsafe extern "C" fn close_file(file: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: the argument is SQLite's own. SQLite frees the memory without running a destructor.
    unsafe {
        *get_unsynced_writes(file) = UnsyncedWrites::default();
        get_original_methods(file).xClose.unwrap()(file)
    }
}

/// Keeps SQLite from reading parts of a page, which could not be verified.
unsafe extern "C" fn get_characteristics(file: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: the argument is SQLite's own.
    unsafe { get_original_methods(file).xDeviceCharacteristics.unwrap()(file) & !ffi::SQLITE_IOCAP_SUBPAGE_READ }
}

/// SQLite allocates one block per 4 KiB of its shared-memory file. With smaller blocks on a full disk, a write to the
/// mapping would raise SIGBUS. Faulting the pages in here turns that into `SQLITE_FULL`.
unsafe extern "C" fn map_shared_memory(
    file: *mut ffi::sqlite3_file,
    region_index: c_int,
    region_bytes: c_int,
    may_extend: c_int,
    mapping: *mut *mut c_void,
) -> c_int {
    // SAFETY: the arguments are SQLite's own, and the advice changes no byte of the mapping.
    unsafe {
        let code = get_original_methods(file).xShmMap.unwrap()(file, region_index, region_bytes, may_extend, mapping);
        if code == ffi::SQLITE_OK
            && !(*mapping).is_null()
            && libc::madvise(*mapping, region_bytes as usize, libc::MADV_POPULATE_WRITE) != 0
            && io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT)
        {
            *mapping = ptr::null_mut();
            return ffi::SQLITE_FULL;
        }
        code
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::fd::AsRawFd;

    use crate::error::StoreError;
    use crate::index::INDEX_FILE;
    use crate::index::consistency::check_structure;
    use crate::index::file::IndexFile;
    use crate::index::read::read_entries;

    #[test]
    fn a_media_error_during_a_statement_is_not_taken_for_damage() {
        check_media_error(|connection| read_entries(connection).map(drop));
    }

    #[test]
    fn a_media_error_during_the_integrity_check_is_not_taken_for_damage() {
        check_media_error(check_structure);
    }

    /// `read` fails at its first page that is not cached.
    fn check_media_error(read: impl FnOnce(&rusqlite::Connection) -> Result<(), StoreError>) {
        let directory = tempfile::tempdir().unwrap();
        let index_file = IndexFile::with_checksums(directory.path());
        let connection = index_file.open_writer().unwrap();
        super::reserve_trailers(&connection);
        connection.execute_batch("CREATE TABLE entries (key, value)").unwrap();
        drop(connection);
        let connection = index_file.open_reader().unwrap();
        connection.execute_batch("BEGIN; SELECT count(*) FROM sqlite_schema").unwrap();
        let path = directory.path().join(INDEX_FILE).canonicalize().unwrap();
        let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let entry = descriptors.find(|entry| fs::read_link(entry.path()).is_ok_and(|target| target == path)).unwrap();
        let descriptor = entry.file_name().to_str().unwrap().parse().unwrap();
        // A read of this file at a low offset fails with EIO.
        let unreadable_file = File::open("/proc/self/mem").unwrap();
        // SAFETY: both descriptors are open, and the connection still owns `descriptor` afterwards.
        assert_eq!(unsafe { libc::dup2(unreadable_file.as_raw_fd(), descriptor) }, descriptor);
        let result = read(&connection);
        assert!(matches!(result, Err(StoreError::IndexUnreadable(_))), "{result:?}");
    }
}
