//! Taking intact records back from the quarantine. A wrong read, or a fault of an earlier release, has put them there.

use std::fs::{self, File};
use std::path::Path;

use cairn_model::chunk::ChunkHashes;

use super::{Adoption, Recovery};
use crate::error::Result;
use crate::index::row::find_row;
use crate::index::write::Durability;
use crate::quarantine::{QuarantineReader, QuarantinedRecord};
use crate::record::{Location, RecordHead};
use crate::segments::punch_file;
use crate::space::Allocator;

impl Recovery<'_> {
    /// An error leaves the file for the next start, and does not prevent this one.
    pub(super) fn adopt_quarantined_records(&mut self, allocator: &mut Allocator) -> Result<()> {
        let paths = self.directory.quarantine.list_record_files();
        for path in paths.inspect_err(|error| tracing::warn!(%error, "cannot list the quarantine")).unwrap_or_default()
        {
            match self.adopt_quarantined_file(&path, allocator) {
                Err(error) if error.is_index_damage() => return Err(error),
                Err(error) => tracing::warn!(?path, %error, "cannot take records back from the quarantine"),
                Ok(()) => {}
            }
        }
        Ok(())
    }

    /// Erases each record from the file once the store has a verified copy, and deletes a file that has no other bytes.
    fn adopt_quarantined_file(&mut self, path: &Path, allocator: &mut Allocator) -> Result<()> {
        let (mut reader, mut has_remainder) = (QuarantineReader::open(path)?, false);
        while let Some(record) = reader.read_record()? {
            let (alias, offsets) = (record.prefix.location.alias, record.offsets.clone());
            if self.records.is_signed_by_fleet(&record.prefix.envelope) && self.store_record(record, allocator)? {
                tracing::info!(%alias, "took an intact record back from the quarantine");
                punch_file(&File::options().write(true).open(path)?, offsets.start, offsets.end - offsets.start)?;
            } else {
                has_remainder = true;
            }
        }
        if !has_remainder && !reader.has_damaged_bytes {
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// Returns whether the index then lists a local copy of `record` that has been verified.
    fn store_record(&mut self, record: QuarantinedRecord, allocator: &mut Allocator) -> Result<bool> {
        let (QuarantinedRecord { prefix, payload, .. }, records) = (record, self.records);
        if let Some(row) = find_row(&self.index.connection, prefix.location.alias)?.filter(|row| row.is_whole()) {
            let is_same = row.id_prefix == prefix.envelope.id().to_prefix();
            return Ok(is_same && !row.is_packed() && row.verify_record(records).is_ok());
        }
        // A tombstone would keep the record from being adopted. The holes of all are punched.
        records.segments.sync_changes()?;
        self.index.commit_change(Durability::Synced, |change| change.clear_tombstones())?;
        let address = allocator.allocate_range(records.get_range(&Location { address: 0, ..prefix.location }).end);
        let location = Location { address, ..prefix.location };
        let head = RecordHead { location, ..prefix.into_head(ChunkHashes::for_payload(&payload)) };
        let write_payload = records.segments.write_at(location.get_payload_address(0), &payload);
        if let Err(error) = write_payload.and_then(|()| records.write_head(&head)) {
            self.free_record(&location, allocator)?;
            return Err(error.into());
        }
        let replaced = self.adopt_records(vec![Adoption { head, chunks: None }])?;
        allocator.mark_indexed(address);
        replaced.iter().try_for_each(|location| self.free_record(location, allocator))?;
        Ok(true)
    }

    fn free_record(&self, location: &Location, allocator: &mut Allocator) -> Result<()> {
        self.records.segments.punch_hole(self.records.get_range(location))?;
        allocator.free_range(self.records.get_range(location));
        Ok(())
    }
}
