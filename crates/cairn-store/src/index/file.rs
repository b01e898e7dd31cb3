//! The files of the index: opening them with or without page checksums, adding the checksums, and deleting them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};

use super::consistency::check_consistency;
use super::page_checksum::{PAGE_BYTES, PageState, seal_page, unseal_page};
use super::vfs::{register_vfs, reserve_trailers};
use super::{INDEX_FILE, LOG_FILE, SHARED_MEMORY_FILE};
use crate::directory::{remove_if_present, sync_directory};
use crate::error::{Result, StoreError, ignore_unlisted_file, is_media_error};
use crate::page_cache::{drop_cached_pages, reload_from_disk};
use crate::upgrade::measure_available_bytes;

const CONVERTED_FILE: &str = "index.sqlite.new";
/// In the header of an SQLite database, the length of each page's trailer.
const TRAILER_LENGTH_OFFSET: usize = 20;

fn convert_read_error(error: io::Error) -> StoreError {
    if is_media_error(&error) {
        return StoreError::IndexUnreadable(error.to_string());
    }
    io::Error::new(error.kind(), format!("cannot read {INDEX_FILE}: {error}")).into()
}

/// Makes SQLite read what the disk holds of the index in `directory`. No connection of this process may be open.
pub fn reload_index_files(directory: &Path) -> io::Result<()> {
    let _ = File::open(directory.join(INDEX_FILE)).map(|file| drop_cached_pages(&file));
    reload_log(directory)
}

/// A clean stop empties the log. After any other, its last commits may be only in the page cache, and later commits would
/// depend on them. The database needs no reload for that, because the log outlasts every failed checkpoint.
pub fn reload_log(directory: &Path) -> io::Result<()> {
    // SQLite can append to no log that fails to open, and reports that error itself.
    let Ok(file) = File::options().read(true).write(true).open(directory.join(LOG_FILE)) else { return Ok(()) };
    reload_from_disk(&file)
        .map_err(|error| io::Error::new(error.kind(), format!("cannot make {LOG_FILE} durable: {error}")))
}

#[derive(Clone)]
pub struct IndexFile {
    directory: PathBuf,
    /// False for an index of release 75d6e7e, until there is disk space to convert it.
    has_checksums: bool,
}

impl IndexFile {
    /// For reads from outside the node, which must not open the file themselves: closing any descriptor of a file
    /// releases the process's locks on it, SQLite's included.
    pub fn without_checksums(directory: &Path) -> Self {
        Self { directory: directory.into(), has_checksums: false }
    }

    /// For an index whose first page the disk cannot read.
    pub fn with_checksums(directory: &Path) -> Self {
        Self { directory: directory.into(), has_checksums: true }
    }

    /// Reads the first page to find whether pages have checksums. No connection of this process may be open.
    pub fn detect_format(directory: &Path) -> Result<Self> {
        let mut page = [0; PAGE_BYTES];
        let path = directory.join(INDEX_FILE);
        let is_read = match ignore_unlisted_file(&path, File::open(&path).and_then(|it| it.read_exact_at(&mut page, 0)))
        {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
            result => result.map_err(convert_read_error)?.is_some(),
        };
        let is_unsealed = is_read && page[TRAILER_LENGTH_OFFSET] == 0 && unseal_page(&mut page) == PageState::Damaged;
        Ok(Self { directory: directory.into(), has_checksums: !is_unsealed })
    }

    pub fn has_checksums(&self) -> bool {
        self.has_checksums
    }

    fn open_connection(&self, flags: OpenFlags) -> Result<Connection> {
        let (path, flags) = (self.directory.join(INDEX_FILE), flags | OpenFlags::SQLITE_OPEN_NO_MUTEX);
        if self.has_checksums {
            Ok(Connection::open_with_flags_and_vfs(path, flags, register_vfs())?)
        } else {
            Ok(Connection::open_with_flags(path, flags)?)
        }
    }

    pub fn open_reader(&self) -> Result<Connection> {
        if self.is_empty()? {
            return Err(StoreError::from_index_damage("it is missing"));
        }
        self.open_connection(OpenFlags::SQLITE_OPEN_READ_ONLY)
    }

    /// Creates the file if it is missing.
    pub fn open_writer(&self) -> Result<Connection> {
        self.open_connection(OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)
    }

    /// Returns whether the file is missing or has no bytes.
    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.read_size_bytes()? == 0)
    }

    /// Returns 0 if the file is missing.
    pub fn read_size_bytes(&self) -> Result<u64> {
        let path = self.directory.join(INDEX_FILE);
        let metadata = ignore_unlisted_file(&path, path.metadata()).map_err(convert_read_error)?;
        Ok(metadata.map_or(0, |metadata| metadata.len()))
    }

    /// Returns the device and the inode to which the index's path leads now.
    pub fn read_file_id(&self) -> io::Result<(u64, u64)> {
        self.directory.join(INDEX_FILE).metadata().map(|metadata| (metadata.dev(), metadata.ino()))
    }

    /// Replaces an index without checksums by a copy that has them. Checks it first, so that no damage gets a valid
    /// checksum. If the disk has no room for the copy, the index stays as it is until a later start.
    pub fn add_checksums(&mut self) -> Result<()> {
        if self.has_checksums {
            return Ok(());
        }
        let converted_path = self.directory.join(CONVERTED_FILE);
        remove_if_present(&converted_path)?;
        match self.write_sealed_copy(&converted_path) {
            Ok(()) => {
                self.remove_log()?;
                fs::rename(converted_path, self.directory.join(INDEX_FILE))?;
                self.has_checksums = true;
                Ok(sync_directory(&self.directory)?)
            }
            Err(error) => {
                remove_if_present(&converted_path)?;
                if !error.is_storage_full() {
                    return Err(error);
                }
                tracing::warn!(%error, "cannot add checksums to the index; the next start tries again");
                Ok(())
            }
        }
    }

    fn write_sealed_copy(&self, path: &Path) -> Result<()> {
        let connection = self.open_writer()?;
        // Closing would delete the log, whose blocks a start on a full disk reuses.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        check_consistency(&connection)?;
        if measure_available_bytes(&self.directory) < self.directory.join(INDEX_FILE).metadata()?.len() {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        reserve_trailers(&connection);
        // The absolute path cannot be mistaken for a `file:` URI.
        let path_bytes = std::path::absolute(path)?.into_os_string().into_encoded_bytes();
        connection.execute("VACUUM INTO CAST(? AS TEXT)", [path_bytes])?;
        let file = File::options().read(true).write(true).open(path)?;
        let mut page = [0; PAGE_BYTES];
        for offset in (0..file.metadata()?.len()).step_by(PAGE_BYTES) {
            file.read_exact_at(&mut page, offset)?;
            seal_page(&mut page);
            file.write_all_at(&page, offset)?;
        }
        Ok(file.sync_all()?)
    }

    /// Returns the number of pages with one wrong bit, and rewrites them if `is_repair`. Reads correct those only in
    /// memory. No connection of this process may be open.
    pub fn correct_pages(&self, is_repair: bool) -> Result<u64> {
        if !self.has_checksums || self.is_empty()? {
            return Ok(0);
        }
        let file = File::options().read(true).write(is_repair).open(self.directory.join(INDEX_FILE))?;
        let (mut page, mut corrected_count) = ([0; PAGE_BYTES], 0);
        for offset in (0..file.metadata()?.len() / PAGE_BYTES as u64).map(|index| index * PAGE_BYTES as u64) {
            match file.read_exact_at(&mut page, offset).map(|()| unseal_page(&mut page)) {
                Ok(PageState::Intact) => {}
                Ok(PageState::Corrected) => {
                    corrected_count += 1;
                    if is_repair {
                        seal_page(&mut page);
                        file.write_all_at(&page, offset).and_then(|()| file.sync_data())?;
                    }
                }
                Err(error) if !is_media_error(&error) => return Err(StoreError::from(error)),
                // The log may have a newer copy, so only SQLite can tell whether this page matters.
                Ok(PageState::Damaged) | Err(_) => break,
            }
        }
        Ok(corrected_count)
    }

    pub fn remove_log(&self) -> io::Result<()> {
        [LOG_FILE, SHARED_MEMORY_FILE].iter().try_for_each(|name| remove_if_present(&self.directory.join(name)))
    }

    /// The next writer creates an empty index with checksums.
    pub fn delete_files(&mut self) -> io::Result<()> {
        remove_if_present(&self.directory.join(INDEX_FILE))?;
        self.remove_log()?;
        self.has_checksums = true;
        sync_directory(&self.directory)
    }
}
