//! Reading a payload from a file only once its writer has finished. An observation is permanent, so the start of a
//! growing file must not become one.
//!
//! A finished file is not open for writing, and stays unchanged for a settling time. The first test finds a writer that
//! pauses, and the second one that opens the file for each append.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use rustix::fs::{OFlags, fcntl_getfl, fstatfs};

const SETTLING_TIME: Duration = Duration::from_millis(500);
/// For a file of which Linux does not tell whether it is open for writing.
const LONG_SETTLING_TIME: Duration = Duration::from_secs(2);
/// FAT rounds times down to this, and ext4 with small inodes to half of it.
const COARSE_TIME_RESOLUTION: Duration = Duration::from_secs(2);
/// NFS, SMB2 and CIFS refuse a lease whenever the server has delegated none.
const NETWORK_FILE_SYSTEM_TYPES: [u32; 3] = [0x6969, 0xFE53_4D42, 0xFF53_4D42];

/// Returns whether any process has `file` open for writing. Linux tells only the file's owner and root, by refusing a read
/// lease.
fn has_writer(file: &File) -> io::Result<Option<bool>> {
    if fcntl_getfl(file)? & OFlags::ACCMODE != OFlags::RDONLY
        || NETWORK_FILE_SYSTEM_TYPES.contains(&(fstatfs(file)?.f_type as u32))
    {
        return Ok(None);
    }
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    let set_lease = |lease: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, lease) } == 0;
    // SAFETY: no handler is installed. Linux sends this signal if a writer opens the file during the lease.
    unsafe { libc::signal(libc::SIGIO, libc::SIG_IGN) };
    if set_lease(libc::F_RDLCK) {
        set_lease(libc::F_UNLCK);
        return Ok(Some(false));
    }
    Ok((io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true))
}

/// Returns how long the file has certainly been unchanged. A writer can set `mtime`, but not `ctime`.
fn compute_min_age(metadata: &Metadata) -> Duration {
    let changed_at = UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
    let resolution = if metadata.ctime_nsec() == 0 { COARSE_TIME_RESOLUTION } else { Duration::ZERO };
    changed_at.elapsed().unwrap_or_default().saturating_sub(resolution)
}

/// Returns the rest of `file`, and when that was last modified. It reads a pipe to its end.
pub fn read_finished_file(mut file: File) -> Result<(Vec<u8>, SystemTime)> {
    let (initial, mut payload) = (file.metadata()?, Vec::new());
    if initial.is_file() {
        let age = compute_min_age(&initial);
        thread::sleep(match has_writer(&file)? {
            Some(false) => SETTLING_TIME.saturating_sub(age),
            // The writer may be about to close it.
            Some(true) => SETTLING_TIME,
            None => LONG_SETTLING_TIME.saturating_sub(age),
        });
    }
    file.read_to_end(&mut payload)?;
    let is_open_for_writing = initial.is_file() && has_writer(&file)? == Some(true);
    let last = file.metadata()?;
    let get_version = |metadata: &Metadata| (metadata.len(), metadata.mtime(), metadata.mtime_nsec());
    ensure!(
        !initial.is_file() || get_version(&initial) == get_version(&last),
        "it changed during the put, from {} to {} bytes; repeat the put once its writer has finished",
        initial.len(),
        last.len()
    );
    ensure!(!is_open_for_writing, "a process has it open for writing; repeat the put once that has closed it");
    Ok((payload, last.modified()?))
}
