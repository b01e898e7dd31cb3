//! Passing media errors in each read of the old index during a rebuild. This replaces SQLite's `pread` for the whole
//! process, so it is a test program of its own.

#[path = "store/support.rs"]
mod support;

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs;

use cairn_store::Store;
use rusqlite::ffi;

use self::support::*;

/// The store repeats a read once.
const FAILED_READ_COUNT: u32 = 2;

thread_local! {
    static READ_COUNT: Cell<u32> = const { Cell::new(0) };
    static ERROR_NUMBER: Cell<c_int> = const { Cell::new(0) };
    static FIRST_FAILED_READ: Cell<Option<u32>> = const { Cell::new(None) };
}

unsafe extern "C" fn read_or_fail(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize {
    let index = READ_COUNT.replace(READ_COUNT.get() + 1);
    // SAFETY: the arguments are those of `pread`, and `errno` belongs to this thread.
    unsafe {
        if FIRST_FAILED_READ.get().is_some_and(|first| (first..first + FAILED_READ_COUNT).contains(&index)) {
            *libc::__errno_location() = ERROR_NUMBER.get();
            return -1;
        }
        libc::pread(descriptor, buffer, length, offset)
    }
}

fn replace_pread() {
    // SAFETY: no connection is open, and SQLite casts the function back to the type of `pread`.
    unsafe {
        let vfs = ffi::sqlite3_vfs_find(c"unix".as_ptr());
        let function = std::mem::transmute::<*const (), ffi::sqlite3_syscall_ptr>(read_or_fail as *const ());
        for name in [c"pread", c"pread64"] {
            (*vfs).xSetSystemCall.unwrap()(vfs, name.as_ptr(), function);
        }
    }
}

#[test]
fn a_rebuild_reports_each_lost_put_whichever_read_of_the_old_index_fails_in_passing() {
    replace_pread();
    // SQLite takes only the first for a media error.
    [libc::EIO, libc::ESTALE].into_iter().for_each(check_rebuilds);
}

fn check_rebuilds(error_number: c_int) {
    ERROR_NUMBER.set(error_number);
    let mut refusal_count = 0;
    for first_failed_read in 0.. {
        let disk = Disk::new(ROBOT);
        let store = disk.open_store();
        (0..4).for_each(|sequence| drop(put_sample(&store, &Sample::new(sequence, 900)).unwrap()));
        drop(store);
        fs::write(disk.path().join("segments/00000000"), []).unwrap();
        fs::write(disk.path().join("generation"), i64::MAX.to_be_bytes()).unwrap();
        READ_COUNT.set(0);
        FIRST_FAILED_READ.set(Some(first_failed_read));
        refusal_count += u32::from(Store::open(&disk.config).is_err());
        FIRST_FAILED_READ.set(None);
        if READ_COUNT.get() <= first_failed_read {
            break;
        }
        assert_eq!(disk.restore_store().1.lost.len(), 4, "errno {error_number} from read {first_failed_read}");
    }
    assert!(refusal_count > 0, "no read has failed");
}
