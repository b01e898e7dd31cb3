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
use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_getfl, fstatfs, statx};

const SETTLING_TIME: Duration = Duration::from_millis(500);
/// For a file of which Linux does not tell whether it is open for writing.
const LONG_SETTLING_TIME: Duration = Duration::from_secs(2);
/// ext4 with small inodes rounds times down to this.
const COARSE_TIME_RESOLUTION: Duration = Duration::from_secs(1);
/// NFS, SMB2 and CIFS refuse a lease whenever the server has delegated none.
const NETWORK_FILE_SYSTEM_TYPES: [u32; 3] = [0x6969, 0xFE53_4D42, 0xFF53_4D42];
/// ext2 to ext4, XFS, Btrfs, F2FS, ZFS, tmpfs and overlayfs: this kernel sees their writers, and its clock sets `ctime`.
const LOCAL_FILE_SYSTEM_TYPES: [u32; 7] =
    [0xEF53, 0x5846_5342, 0x9123_683E, 0xF2F5_2010, 0x2FC1_2FC1, 0x0102_1994, 0x794C_7630];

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

/// Returns how long to watch the file for a change. `age` counts only on a local file system: another machine's clock may
/// have set `ctime`, and a lease does not reveal that machine's writers.
fn compute_settling_time(file_system_type: u32, has_writer: Option<bool>, age: Duration) -> Duration {
    match has_writer {
        // The writer may be about to close it.
        Some(true) => SETTLING_TIME,
        _ if !LOCAL_FILE_SYSTEM_TYPES.contains(&file_system_type) => LONG_SETTLING_TIME,
        Some(false) => SETTLING_TIME.saturating_sub(age),
        None => LONG_SETTLING_TIME.saturating_sub(age),
    }
}

/// Returns the rest of `file`, and when that was last modified. It reads a pipe to its end.
pub fn read_finished_file(mut file: File) -> Result<(Vec<u8>, SystemTime)> {
    let (initial, mut payload) = (file.metadata()?, Vec::new());
    if initial.is_file() {
        let file_system_type = fstatfs(&file)?.f_type as u32;
        thread::sleep(compute_settling_time(file_system_type, has_writer(&file)?, compute_min_age(&initial)));
    }
    file.read_to_end(&mut payload)?;
    let is_open_for_writing = initial.is_file() && has_writer(&file)? == Some(true);
    if initial.is_file() {
        // A network file system caches attributes for up to a minute. Kernels before 4.11 cannot refresh them.
        let _ = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_shortens_the_settling_time_only_on_local_file_systems() {
        let (ext4, fuse, nfs, age) = (0xEF53, 0x6573_5546, 0x6969, Duration::from_secs(60));
        assert_eq!(compute_settling_time(ext4, Some(false), age), Duration::ZERO);
        assert_eq!(compute_settling_time(fuse, Some(false), age), LONG_SETTLING_TIME);
        assert_eq!(compute_settling_time(nfs, None, age), LONG_SETTLING_TIME);
    }
}
