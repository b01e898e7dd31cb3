//! The scrub, which reads every payload from the disk in turn to find damage before a client or a peer does, and the report of damage.
//!
//! A read error may pass, so the node reads the payload again at growing intervals, and at each start. Until then:
//!
//! - A sole copy stays listed. A header of over about 300 bytes is not in the index, and so is unreadable too. An
//!   answer then leaves the observation out and has no `complete_through` for its kind, and a listing is partial.
//! - Any other copy counts as lost, and a peer may replace it.

use std::sync::atomic::Ordering;

use cairn_model::storage::get_allocated_bytes;

use crate::error::{Result, StoreError};
use crate::index::row::select_rows;
use crate::packs::FIRST_PACKED_ADDRESS;
use crate::quarantine::QuarantineSummary;
use crate::rebuild::RebuildProgress;
use crate::store::Store;

/// The result of one [`Store::scrub_payloads`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    pub verified_count: u64,
    /// Payloads that the disk failed to read are not counted, so that a passing fault does not hasten the scrub.
    pub corrupt_count: u64,
    /// The footprint of the payloads that were read.
    pub read_bytes: u64,
    /// The step reached the last payload. The next one starts at the first.
    pub is_cycle_complete: bool,
}

/// The damage that an operator has yet to deal with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DamageReport {
    pub quarantine: QuarantineSummary,
    /// Bytes that could not be read, or copied to the quarantine. They stay in the segments, and are read again.
    pub retained_bytes: u64,
    /// The id prefixes of the sole copies that are still indexed, but whose last read failed with a media error.
    pub unreadable_id_prefixes: Vec<u64>,
    /// Present while [`Store::is_rebuilding`].
    pub rebuild: Option<RebuildProgress>,
    /// The start of each retained range whose record is unknown.
    unidentified_addresses: Vec<u64>,
    /// Unidentified bytes may have been a sole copy.
    has_sole_copies: bool,
}

impl DamageReport {
    /// See [`cairn_model::storage::RestoredState::has_damage`].
    pub(crate) fn has_damage(&self) -> bool {
        self.retained_bytes > 0 || self.quarantine.has_records() || self.quarantine.may_lack_records
    }

    /// Names the sole copies that the state machine does not know to be lost: by id prefix, by file in the quarantine, or
    /// by address.
    pub fn list_unreported_losses(&self) -> Vec<String> {
        let unreadable = self.unreadable_id_prefixes.iter().map(|id_prefix| format!("{id_prefix:016x}"));
        let retained = self.unidentified_addresses.iter().map(|address| format!("unidentified-{address}"));
        let unidentified = self.quarantine.unidentified_files.iter().cloned().chain(retained);
        unreadable.chain(unidentified.filter(|_| self.has_sole_copies)).collect()
    }

    /// Returns one sentence per kind of damage, with what the operator can do.
    pub fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if let Some(RebuildProgress { found_count, error }) = &self.rebuild {
            warnings.push(format!(
                "this station is rebuilding its index, and has found {found_count} earlier observations; until it has \
                 all, it saves and serves only new ones"
            ));
            warnings.extend(error.iter().map(|error| format!("an attempt to rebuild the index has failed: {error}")));
        }
        let file_count = self.quarantine.record_count + self.quarantine.unidentified_files.len() as u64;
        if file_count > 0 {
            warnings.push(format!(
                "quarantine/ holds {file_count} damaged record(s) in {} bytes; check the disk, then move or delete them",
                self.quarantine.allocated_bytes
            ));
        }
        if self.quarantine.are_control_records_lost {
            warnings.push(
                "an index rebuild lost control records; declare any intents again, then delete \
                 quarantine/control-records-lost"
                    .into(),
            );
        }
        if self.quarantine.may_lack_records {
            warnings.push(
                "the segments may lack observations that only a lost index listed; check the disk, restore any \
                 segment that you can, then delete quarantine/records-missing"
                    .into(),
            );
        }
        if self.quarantine.has_used_other_disk {
            warnings.push(
                "this node has run on another disk or copy of its data, as beneath a mount point or after the backup that \
                 was restored; `cairn import` any observations that are only there, then delete quarantine/other-disk-used"
                    .into(),
            );
        }
        if self.retained_bytes > 0 {
            let retained_bytes = self.retained_bytes;
            warnings.push(format!(
                "{retained_bytes} unreadable or damaged bytes could not be moved to quarantine/; the node keeps them, \
                 and retries"
            ));
        }
        if !self.unreadable_id_prefixes.is_empty() {
            let unreadable_count = self.unreadable_id_prefixes.len();
            warnings.push(format!("the disk cannot read {unreadable_count} unsaved observation(s); see lost"));
        }
        warnings
    }
}

impl Store {
    /// Verifies the next local payloads, whole or partial, until `budget_bytes` are read. The position survives restarts.
    /// The removals of corrupt payloads share commits, so mass damage takes no sync per payload.
    pub fn scrub_payloads(&self, budget_bytes: u64) -> Result<ScrubReport> {
        let (volume, mut report, mut removals) = (self.volume(), ScrubReport::default(), Vec::new());
        let first_address = volume.scrub_cursor.load(Ordering::Relaxed).cast_unsigned();
        let records = volume.records.bypass_cache(first_address.saturating_add(budget_bytes));
        let mut retentions = Vec::new();
        while report.read_bytes < budget_bytes && !report.is_cycle_complete {
            let addresses = [volume.scrub_cursor.load(Ordering::Relaxed), FIRST_PACKED_ADDRESS.cast_signed()];
            let clauses = "WHERE address >= ? AND address < ? ORDER BY address LIMIT 1";
            let row = self.read_index(|connection| select_rows(connection, clauses, addresses))?.pop();
            let next_address = row.as_ref().map_or(0, |row| row.location.address + 1);
            volume.scrub_cursor.store(next_address.cast_signed(), Ordering::Relaxed);
            let Some(row) = row else {
                report.is_cycle_complete = true;
                break;
            };
            report.read_bytes += get_allocated_bytes(row.location.size_bytes);
            records.reader.extend_read_ahead(row.location.get_end_address());
            let result = match row.verify_record(&records) {
                // The bytes that were read ahead may be older than the record.
                Err(StoreError::Corrupt(_)) => row.verify_on_disk(&volume.records),
                result => result,
            };
            match result {
                Ok(()) => {
                    report.verified_count += 1;
                    volume.unreadable.lock().remove(&row.location.alias);
                }
                Err(StoreError::Corrupt(_)) => removals.push(self.start_quarantine(&row)),
                Err(error) if self.must_quarantine(&row, &error) => retentions.push(self.start_removal(&row, &error)),
                Err(error) if error.is_unreadable_record() => {}
                Err(error) => return Err(error),
            }
        }
        Self::wait_for_removals(retentions)?;
        Ok(ScrubReport { corrupt_count: Self::wait_for_removals(removals)?, ..report })
    }

    pub fn read_damage_report(&self) -> Result<DamageReport> {
        let volume = self.volume();
        let mut unreadable_id_prefixes = Vec::new();
        let unreadable = volume.unreadable.lock().clone();
        for (alias, id_prefix) in unreadable {
            if self.is_in_custody(alias)? {
                unreadable_id_prefixes.push(id_prefix);
            } else {
                volume.unreadable.lock().remove(&alias);
            }
        }
        let quarantine = volume.directory.quarantine.read_summary();
        Ok(DamageReport {
            quarantine,
            retained_bytes: volume.capacity.get_retained_bytes(),
            unidentified_addresses: volume.retained.lock().list_unidentified_addresses(),
            unreadable_id_prefixes,
            rebuild: volume.rebuild.as_ref().map(|rebuild| rebuild.progress.lock().clone()),
            has_sole_copies: volume.directory.profile.has_sole_copies,
        })
    }
}
