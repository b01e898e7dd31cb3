//! Reading the index of any release from outside its node, which may be running. It takes no lock of the directory, and
//! creates or changes no file, so it also works on a read-only mount and as another user.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use bytes::Bytes;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::fleet::NodeId;
use cairn_model::observation::ObservationId;
use rusqlite::{Connection, OpenFlags};

use crate::binding::Binding;
use crate::config::StoreConfig;
use crate::directory::{check_owner, measure_reserved_bytes};
use crate::disk_record::check_earlier_use;
use crate::error::{Result, ignore_not_found};
use crate::identity::Identity;
use crate::index::damage::{read_damaged_ranges, read_losses};
use crate::index::migrations::needs_upgrade;
use crate::index::page_checksum::PAGE_BYTES;
use crate::index::read::read_entries;
use crate::index::row::visit_rows;
use crate::index::{INDEX_FILE, LOG_FILE, SHARED_MEMORY_FILE};
use crate::packs::{ArchiveState, read_archive_state};
use crate::rebuild::is_index_incomplete;
use crate::record::Records;
use crate::upgrade::{estimate_required_bytes, list_evictable_records, measure_available_bytes, sum_payload_bytes};

const LOG_HEADER_BYTES: usize = 32;
/// The lowest bit gives the byte order of the checksums.
const LOG_MAGIC_NUMBERS: [u32; 2] = [0x377f_0682, 0x377f_0683];

pub struct IndexView {
    connection: Connection,
    records: Records,
}

/// What migrating the index needs, and what the disk can give.
#[derive(Clone, Copy, Debug)]
pub struct MigrationSpace {
    /// An upper bound.
    pub required_bytes: u64,
    pub available_bytes: u64,
    pub cache_bytes: u64,
}

/// A whole payload that the index lists.
pub struct ListedPayload {
    pub alias: Alias,
    pub id_prefix: u64,
    /// `None` if only its record has the header.
    pub id: Option<ObservationId>,
    /// Its only copy is in the station's archive.
    pub is_packed: bool,
}

/// Returns whether the log has only a header, or an invalid one. SQLite's recovery ignores such a header, so a reader
/// without write access to the shared memory takes it for a concurrent change, and retries until it fails.
fn has_unusable_log(path: &Path) -> bool {
    let mut bytes = Vec::new();
    let read_result = File::open(path).and_then(|file| file.take(LOG_HEADER_BYTES as u64 + 1).read_to_end(&mut bytes));
    // SQLite meets the error again, and classifies it.
    if read_result.is_err() || bytes.len() < LOG_HEADER_BYTES {
        return false;
    }
    let has_magic_number = LOG_MAGIC_NUMBERS.iter().any(|number| bytes[..4] == number.to_be_bytes());
    bytes.len() == LOG_HEADER_BYTES || !has_magic_number || bytes[8..12] != (PAGE_BYTES as u32).to_be_bytes()
}

impl IndexView {
    /// Returns `None` if the directory has no index.
    pub fn open(directory: &Path) -> Result<Option<Self>> {
        let read_length = |name| ignore_not_found(directory.join(name).metadata().map(|metadata| metadata.len()));
        if read_length(INDEX_FILE)? <= Some(0) {
            return Ok(None);
        }
        // By default, even a reader creates or updates the log's shared memory.
        let log_bytes = read_length(LOG_FILE)?.filter(|_| !has_unusable_log(&directory.join(LOG_FILE)));
        let is_shared = read_length(SHARED_MEMORY_FILE)? > Some(0) && log_bytes.is_some();
        let parameter = match (is_shared, log_bytes > Some(0)) {
            (true, _) => "readonly_shm=1",
            (false, true) => "vfs=unix-none",
            (false, false) => "immutable=1",
        };
        let path_bytes = std::path::absolute(directory.join(INDEX_FILE))?.into_os_string().into_encoded_bytes();
        let escaped_path: String = path_bytes.iter().map(|byte| format!("%{byte:02x}")).collect();
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let connection = Connection::open_with_flags(format!("file:{escaped_path}?{parameter}"), flags)?;
        // Closing would delete a log that has no valid commit.
        connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        if !is_shared {
            connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
        }
        Ok(Some(Self { connection, records: Records::open_for_lookup(directory) }))
    }

    /// As [`Self::open`], but it refuses a directory that a start of the node in `config` would refuse.
    pub fn open_own(config: &StoreConfig) -> Result<Option<Self>> {
        let identity = Identity::read(&config.directory)?;
        check_owner(config, &identity)?;
        let identity = Binding::read_checked(config)?.unwrap_or(identity);
        let index = Self::open(&config.directory)?;
        check_earlier_use(config, Some(&identity), index.is_some())?;
        Ok(index)
    }

    /// Returns `None` if the index has this release's schema, and fails if it has a later one's.
    pub fn estimate_migration(&self, config: &StoreConfig) -> Result<Option<MigrationSpace>> {
        if !needs_upgrade(&self.connection, config)? {
            return Ok(None);
        }
        let directory = &config.directory;
        Ok(Some(MigrationSpace {
            required_bytes: estimate_required_bytes(&self.connection, config)?,
            available_bytes: measure_available_bytes(directory).saturating_add(measure_reserved_bytes(directory)),
            cache_bytes: sum_payload_bytes(&list_evictable_records(&self.connection, config)?),
        }))
    }

    pub fn read_archive_state(&self) -> Result<ArchiveState> {
        let has_archive = self.connection.table_exists(None, "archive_state")?;
        if has_archive { read_archive_state(&self.connection) } else { Ok(ArchiveState::default()) }
    }

    /// Returns `None` during a rebuild in the background.
    pub(crate) fn read_generation(&self) -> Result<Option<i64>> {
        let generation = self.connection.query_row("SELECT generation FROM state", [], |row| row.get(0))?;
        Ok((!is_index_incomplete(&self.connection)?).then_some(generation))
    }

    pub fn read_entries(&self) -> Result<Vec<(Bytes, Bytes)>> {
        read_entries(&self.connection)
    }

    pub fn visit_payloads(&self, mut visit: impl FnMut(ListedPayload)) -> Result<()> {
        visit_rows(&self.connection, "WHERE chunks IS NULL", [], |row| {
            let id = row.inline_envelope.clone().and_then(|bytes| Some(Envelope::parse(bytes).ok()?.id()));
            visit(ListedPayload {
                alias: row.location.alias,
                id_prefix: row.id_prefix,
                id,
                is_packed: row.is_packed(),
            });
        })
    }

    /// Returns the payloads that a start has found missing, or that the disk could not read.
    pub fn list_lost_aliases(&self) -> Result<AliasSet> {
        if !self.connection.table_exists(None, "losses")? {
            return Ok(AliasSet::new());
        }
        let retained = read_damaged_ranges(&self.connection)?.into_iter().filter_map(|range| range.alias);
        Ok(read_losses(&self.connection)?.into_iter().map(|loss| loss.alias).chain(retained).collect())
    }

    /// Passes the readable envelopes of `source` to `visit`: those of payloads, and then those of headers.
    pub fn visit_envelopes(&self, source: NodeId, mut visit: impl FnMut(Envelope)) -> Result<()> {
        let streams = [0, u64::MAX >> 16].map(|suffix| StreamId::new(source, suffix).0.cast_signed());
        visit_rows(&self.connection, "WHERE stream BETWEEN ? AND ?", streams, |row| {
            row.read_envelope(&self.records).into_iter().for_each(&mut visit);
        })?;
        if self.connection.table_exists(None, "headers")? {
            let mut statement = self.connection.prepare("SELECT envelope FROM headers WHERE stream BETWEEN ? AND ?")?;
            for bytes in statement.query_map(streams, |row| row.get::<_, Vec<u8>>(0))? {
                Envelope::parse(bytes?.into()).into_iter().for_each(&mut visit);
            }
        }
        Ok(())
    }
}
