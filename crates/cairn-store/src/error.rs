//! The errors of a store.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cairn_model::alias::Alias;
use cairn_model::observation::{FieldError, ObservationId};
use rusqlite::{ErrorCode, ffi};
use rustix::io::Errno;

use crate::index::unsynced_writes::LOST_WRITE_CODE;
use crate::index::vfs::MEDIA_ERROR_CODE;

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("data directory {0:?} was never initialised; check that its disk is mounted")]
    NotInitialized(PathBuf),
    #[error("data directory {0:?} already holds a store; if its node does not start, run `cairn repair`")]
    AlreadyInitialized(PathBuf),
    #[error("data directory {0:?} is in use by another process")]
    Locked(PathBuf),
    #[error("data directory {directory:?} cannot be used: {reason}")]
    UnusableDirectory { directory: PathBuf, reason: String },
    #[error(
        "store.json in data directory {directory:?} is damaged ({cause}); if the directory is this node's, \
         run `cairn repair` on its bundle"
    )]
    IdentityDamaged { directory: PathBuf, cause: String },
    #[error(transparent)]
    InvalidField(#[from] FieldError),
    #[error("size_bytes {size_bytes} does not fit: {used_bytes} of capacity_bytes {capacity_bytes} are used")]
    QuotaExceeded { size_bytes: u32, used_bytes: u64, capacity_bytes: u64 },
    #[error("received {received_bytes} payload bytes where {expected_bytes} were declared")]
    LengthMismatch { received_bytes: usize, expected_bytes: usize },
    #[error("the received chunk at offset {offset} of alias {alias} does not match its hash")]
    InvalidChunk { alias: Alias, offset: u32 },
    #[error("alias {0} is already bound to another id")]
    AliasConflict(Alias),
    #[error("id {0} is already stored")]
    RepeatedPut(ObservationId),
    #[error("alias {0} is in custody and may not be deleted")]
    CustodyDeletion(Alias),
    #[error("the requested bytes of alias {0} are not held here")]
    NotHeld(Alias),
    #[error("the stored copy of alias {0} failed verification")]
    Corrupt(Alias),
    #[error("the index is damaged, and the next start rebuilds it: {0}")]
    IndexDamaged(String),
    #[error("the disk cannot read the index: {0}")]
    IndexUnreadable(String),
    #[error(
        "a sync of the index has failed, and its writes cannot be repeated; a restart recovers what the disk holds"
    )]
    IndexWriteLost,
    #[error("the archive's object store is unavailable: {0}")]
    ArchiveUnavailable(String),
    #[error("the scan has stopped at its caller's limit")]
    ScanStopped,
    #[error("the rebuild of the index was cancelled")]
    RebuildCancelled,
    #[error("disk operation failed: {0}")]
    Io(Arc<io::Error>),
}

/// Returns whether the disk or the file system could not read back what was written. Btrfs and ZFS report a wrong
/// checksum as `EIO`, and ext4 and XFS report damaged metadata as `EBADMSG` or `EUCLEAN`.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN | Errno::ILSEQ | Errno::NODATA)
    )
}

/// Returns `None` for a file that does not exist. No other error says anything about the file.
pub(crate) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn describe_inconsistent_listing(path: &Path) -> io::Error {
    io::Error::other(format!(
        "a lookup and the listing of its directory disagree on whether {path:?} exists; check the file system, and \
         start again"
    ))
}

/// As [`ignore_not_found`] for a `lookup` of `path`, but fails if the directory lists a file that was not found.
pub(crate) fn ignore_unlisted_file<T>(path: &Path, lookup: io::Result<T>) -> io::Result<Option<T>> {
    let found = ignore_not_found(lookup)?;
    if found.is_none()
        && let Some(directory) = path.parent()
    {
        for entry in ignore_unlisted_file(directory, std::fs::read_dir(directory))?.into_iter().flatten() {
            if Some(&*entry?.file_name()) == path.file_name() {
                return Err(describe_inconsistent_listing(path));
            }
        }
    }
    Ok(found)
}

impl StoreError {
    /// Returns whether the quota or the disk is exhausted.
    pub fn is_storage_full(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        match self {
            Self::Io(error) => matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge),
            error => matches!(error, Self::QuotaExceeded { .. }),
        }
    }

    /// Returns whether a read failed because of the record's bytes, their sectors or their file. Only
    /// [`Self::Corrupt`] proves that the bytes are wrong.
    pub(crate) fn is_unreadable_record(&self) -> bool {
        self.is_media_error() || self.is_absent_record() || matches!(self, Self::Corrupt(_))
    }

    pub(crate) fn is_media_error(&self) -> bool {
        matches!(self, Self::Io(error) if is_media_error(error))
    }

    /// Returns whether the record's segment file is missing, or ends before the record.
    pub(crate) fn is_absent_record(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof)
    }

    /// Returns whether the error calls for a rebuild of the index.
    pub(crate) fn is_index_damage(&self) -> bool {
        matches!(self, Self::IndexDamaged(_) | Self::IndexUnreadable(_))
    }

    pub(crate) fn from_directory(directory: &Path, reason: impl ToString) -> Self {
        Self::UnusableDirectory { directory: directory.into(), reason: reason.to_string() }
    }

    pub(crate) fn from_index_damage(cause: impl ToString) -> Self {
        Self::IndexDamaged(cause.to_string())
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        let extended_code = error.sqlite_error().map(|error| error.extended_code.get());
        match error.sqlite_error_code() {
            _ if extended_code == Some(ffi::SQLITE_IOERR_DATA) => {
                Self::IndexDamaged(format!("a page fails its checksum: {error}"))
            }
            _ if matches!(extended_code, Some(ffi::SQLITE_IOERR_CORRUPTFS | MEDIA_ERROR_CODE)) => {
                Self::IndexUnreadable(error.to_string())
            }
            _ if extended_code == Some(LOST_WRITE_CODE) => Self::IndexWriteLost,
            _ if extended_code == Some(ffi::SQLITE_IOERR_SHMSIZE) => {
                io::Error::new(io::ErrorKind::StorageFull, error).into()
            }
            Some(ErrorCode::DiskFull) => io::Error::new(io::ErrorKind::StorageFull, error).into(),
            // The statements are fixed, so a missing table (`Unknown`) or a value of the wrong type (`None`) is damage.
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown) | None => {
                Self::from_index_damage(error)
            }
            Some(_) => io::Error::other(error).into(),
        }
    }
}
