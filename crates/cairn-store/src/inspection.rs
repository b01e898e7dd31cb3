//! Reading a store from outside its node, for the promise checker and for fault injection.

use std::path::{Path, PathBuf};

use cairn_model::alias::Alias;
use cairn_model::envelope::Envelope;
use cairn_model::storage::StorageClass;

use crate::error::{Result, StoreError};
use crate::identity::Identity;
use crate::index::INDEX_FILE;
use crate::index::file::IndexFile;
use crate::index::read::read_alias_set;
use crate::index::row::{PayloadRow, select_rows};
use crate::packs::FIRST_PACKED_ADDRESS;
use crate::record::Records;

/// A read-only view of a data directory. It takes no lock, so the node may be running, frozen or dead. It is `Sync`.
pub struct Inspector {
    directory: PathBuf,
    records: Records,
}

/// A payload as the index lists it. [`Inspector::verify_payload`] checks the claim.
#[derive(Clone, Debug)]
pub struct InspectedPayload {
    pub alias: Alias,
    pub size_bytes: u32,
    pub class: StorageClass,
    pub is_complete: bool,
    row: PayloadRow,
}

impl Inspector {
    pub fn open(directory: &Path) -> Result<Self> {
        Identity::read(directory)?;
        Ok(Self { directory: directory.into(), records: Records::open_for_lookup(directory) })
    }

    /// Returns the whole and partial payloads on the local disk, in arrival order.
    pub fn list_payloads(&self) -> Result<Vec<InspectedPayload>> {
        self.read_index(|connection| {
            let custody = read_alias_set(connection, "custody")?;
            let describe = |row: PayloadRow| {
                let (alias, size_bytes) = (row.location.alias, row.location.size_bytes);
                let class = if custody.contains(alias) { StorageClass::Custody } else { StorageClass::Cache };
                InspectedPayload { alias, size_bytes, class, is_complete: row.is_whole(), row }
            };
            Ok(select_rows(connection, "WHERE +address < ? ORDER BY arrival", [FIRST_PACKED_ADDRESS.cast_signed()])?
                .into_iter()
                .map(describe)
                .collect())
        })
    }

    pub fn read_envelope(&self, payload: &InspectedPayload) -> Result<Envelope> {
        payload.row.read_envelope(&self.records)
    }

    /// Reads every held byte, and returns whether they match the id.
    pub fn verify_payload(&self, payload: &InspectedPayload) -> Result<bool> {
        match payload.row.verify_record(&self.records) {
            Err(error) if error.is_absent_record() || matches!(error, StoreError::Corrupt(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns the file that holds byte `offset` of the payload, and the byte's offset in that file.
    pub fn locate_byte(&self, payload: &InspectedPayload, offset: u32) -> (PathBuf, u64) {
        self.records.segments.locate_address(payload.row.location.get_payload_address(offset))
    }

    /// A store that was never opened has no index, and is empty.
    fn read_index<T: Default>(&self, read: impl FnOnce(&rusqlite::Connection) -> Result<T>) -> Result<T> {
        if !self.directory.join(INDEX_FILE).try_exists()? {
            return Ok(T::default());
        }
        read(&*IndexFile::without_checksums(&self.directory).open_reader()?.transaction()?)
    }
}
