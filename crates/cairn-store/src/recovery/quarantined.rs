//! Taking intact records back from the quarantine. A wrong read, or a fault of an earlier release, has put them there.

use std::fs::{self, File};
use std::path::Path;

use cairn_model::chunk::get_chunk_indexes;

use super::{Adoption, Recovery};
use crate::error::Result;
use crate::index::row::find_row;
use crate::index::write::Durability;
use crate::payload_store::PayloadStore;
use crate::quarantine::QuarantineReader;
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
        while let Some(head) = reader.read_record()? {
            let location = head.location;
            if self.records.is_signed_by_fleet(&head.envelope) && self.store_record(head, &reader, allocator)? {
                tracing::info!(alias = %location.alias, "took an intact record back from the quarantine");
                let file = File::options().write(true).open(path)?;
                punch_file(&file, location.address, location.get_end_address() - location.address)?;
            } else {
                has_remainder = true;
            }
        }
        if !has_remainder && !reader.has_damaged_bytes {
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// Returns whether the index then lists a local copy of the record of `head` that has been verified.
    fn store_record(&mut self, head: RecordHead, reader: &QuarantineReader, allocator: &mut Allocator) -> Result<bool> {
        let (source, records) = (head.location, self.records);
        if let Some(row) = find_row(&self.index.connection, source.alias)?.filter(|row| row.is_whole()) {
            let is_same = row.id_prefix == head.envelope.id().to_prefix();
            return Ok(is_same && !row.is_packed() && row.verify_on_disk(records).is_ok());
        }
        // A tombstone would keep the record from being adopted. The holes of all are punched.
        records.segments.sync_changes()?;
        self.index.commit_change(Durability::Synced, |change| change.clear_tombstones())?;
        let address = allocator.allocate_range(records.get_range(&Location { address: 0, ..source }).end);
        let location = Location { address, ..source };
        let head = RecordHead { location, ..head };
        let copy_chunk = |index| -> Result<()> {
            let chunk = reader.read_chunk(&source, &head.hashes, index)?;
            Ok(records.segments.write_at(location.get_chunk_addresses(index..index + 1).start, &chunk)?)
        };
        let result = get_chunk_indexes(&(0..source.size_bytes)).try_for_each(copy_chunk);
        if let Err(error) = result.and_then(|()| Ok(records.write_head(&head)?)) {
            self.free_record(&location, allocator)?;
            return Err(error);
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
