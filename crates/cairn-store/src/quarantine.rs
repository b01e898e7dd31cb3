//! The directory `quarantine/`, which keeps damaged bytes for the operator. Only the operator deletes those; a start takes
//! out the records that are intact.
//!
//! | File | Content |
//! | --- | --- |
//! | `STREAM-SEQUENCE` | The damaged record of that alias |
//! | `unidentified-ADDRESS-RANDOM` | Bytes of a record whose head is destroyed |
//! | `control-records-lost` | Nothing; an index rebuild could not read the node's control records |
//! | `records-missing` | Nothing; the segments may lack records that only a lost index listed |
//! | `other-disk-used` | Nothing; the node ran on another disk or copy before it started on this one |

mod reader;

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use cairn_model::alias::{Alias, StreamId};
use parking_lot::Mutex;

pub use self::reader::QuarantineReader;
use crate::directory::{replace_file, sync_directory, write_file_atomically};
use crate::error::ignore_not_found;
use crate::index::damage::DamagedRange;
use crate::segment_reader::SegmentReader;

const UNIDENTIFIED_PREFIX: &str = "unidentified-";
pub const CONTROL_RECORDS_FILE: &str = "control-records-lost";
pub const MISSING_RECORDS_FILE: &str = "records-missing";
pub const OTHER_DISK_FILE: &str = "other-disk-used";
const COPY_BLOCK_BYTES: u64 = 256 << 10;

/// What the directory holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct QuarantineSummary {
    pub allocated_bytes: u64,
    /// The number of files with the record of a known alias.
    pub record_count: u64,
    /// The names of the files whose record could not be identified.
    pub unidentified_files: Vec<String>,
    pub are_control_records_lost: bool,
    pub may_lack_records: bool,
    pub has_used_other_disk: bool,
}

impl QuarantineSummary {
    pub fn has_records(&self) -> bool {
        self.record_count > 0 || !self.unidentified_files.is_empty()
    }
}

pub struct Quarantine {
    path: PathBuf,
    /// The part of the node's reserve that is set aside for this directory.
    share_bytes: u64,
    /// The summary, and the directory's modification time when it was listed.
    cache: Mutex<(QuarantineSummary, Option<SystemTime>)>,
}

fn parse_alias(file_name: &str) -> Option<Alias> {
    let (stream, sequence) = file_name.split_once('-')?;
    Some(Alias { stream: StreamId(u64::from_str_radix(stream, 16).ok()?), sequence: sequence.parse().ok()? })
}

impl Quarantine {
    pub fn new(data_directory: &Path, share_bytes: u64) -> Self {
        Self { path: data_directory.join("quarantine"), share_bytes, cache: Mutex::default() }
    }

    fn iter_files(&self) -> impl Iterator<Item = (String, fs::DirEntry)> {
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        entries.map(|entry| (entry.file_name().to_string_lossy().into_owned(), entry))
    }

    /// Lists the directory again only if it has changed.
    pub fn read_summary(&self) -> QuarantineSummary {
        let mut cache = self.cache.lock();
        let modified_at = self.path.metadata().and_then(|metadata| metadata.modified()).ok();
        if modified_at != cache.1 {
            let mut summary = QuarantineSummary::default();
            for (name, entry) in self.iter_files() {
                summary.allocated_bytes += entry.metadata().map_or(0, |metadata| metadata.blocks() * 512);
                summary.record_count += u64::from(parse_alias(&name).is_some());
                summary.are_control_records_lost |= name == CONTROL_RECORDS_FILE;
                summary.may_lack_records |= name == MISSING_RECORDS_FILE;
                summary.has_used_other_disk |= name == OTHER_DISK_FILE;
                if name.starts_with(UNIDENTIFIED_PREFIX) {
                    summary.unidentified_files.push(name);
                }
            }
            summary.unidentified_files.sort();
            *cache = (summary, modified_at);
        }
        cache.0.clone()
    }

    pub fn list_aliases(&self) -> Vec<Alias> {
        self.iter_files().filter_map(|(name, _)| parse_alias(&name)).collect()
    }

    /// Returns the files that hold bytes of records.
    pub fn list_record_files(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in ignore_not_found(fs::read_dir(&self.path))?.into_iter().flatten() {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if parse_alias(&name).is_some() || (name.starts_with(UNIDENTIFIED_PREFIX) && path.extension().is_none()) {
                paths.push(path);
            }
        }
        paths.sort();
        Ok(paths)
    }

    /// Returns the bytes beyond the directory's share of the reserve, as of the last summary. Payloads cannot use them.
    pub fn get_excess_bytes(&self) -> u64 {
        self.cache.lock().0.allocated_bytes.saturating_sub(self.share_bytes)
    }

    /// Returns whether `size_bytes` more fit in the directory's share of the reserve.
    pub fn has_room(&self, size_bytes: u64) -> bool {
        self.cache.lock().0.allocated_bytes + size_bytes <= self.share_bytes
    }

    fn create_directory(&self) -> io::Result<()> {
        if !self.path.exists() {
            fs::create_dir(&self.path)?;
            sync_directory(&self.path.join(".."))?;
        }
        Ok(())
    }

    /// Copies `range` from the disk, durably. Fails, and keeps no file, if any byte cannot be read or written.
    pub fn copy_range(&self, reader: &SegmentReader, range: &DamagedRange) -> io::Result<()> {
        let (addresses, reader) = (&range.addresses, reader.bypass_cache(range.addresses.end));
        let name = match range.alias {
            Some(alias) => alias.to_string().replace(':', "-"),
            // Addresses are reused, so the address alone could name an earlier file.
            None => format!("{UNIDENTIFIED_PREFIX}{}-{:08x}", addresses.start, rand::random::<u32>()),
        };
        self.create_directory()?;
        replace_file(&self.path.join(name), |file| {
            for address in addresses.clone().step_by(COPY_BLOCK_BYTES as usize) {
                let mut block = vec![0; COPY_BLOCK_BYTES.min(addresses.end - address) as usize];
                reader.read_at(address, &mut block)?;
                file.write_all(&block)?;
            }
            Ok(())
        })?;
        let mut cache = self.cache.lock();
        cache.0.allocated_bytes += (addresses.end - addresses.start).next_multiple_of(4096);
        cache.1 = Some(SystemTime::UNIX_EPOCH);
        Ok(())
    }

    pub fn write_marker(&self, name: &str) -> io::Result<()> {
        self.create_directory()?;
        write_file_atomically(&self.path.join(name), &[])
    }

    /// Unlike [`Self::read_summary`], it takes no error for an absence.
    pub fn has_marker(&self, name: &str) -> io::Result<bool> {
        self.path.join(name).try_exists()
    }

    pub fn mark_control_records_lost(&self) -> io::Result<()> {
        self.write_marker(CONTROL_RECORDS_FILE)
    }
}
