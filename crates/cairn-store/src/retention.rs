//! Records that the disk could not read. They have no row, so that the node neither offers nor signs for them, and a peer
//! can replace them. Their bytes stay where they are, and get a row again once a read verifies them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use cairn_model::alias::AliasSet;
use cairn_model::fleet::Fleet;
use cairn_model::storage::StorageClass;
use rand::seq::SliceRandom;
use roaring::RoaringBitmap;

use crate::change::{Change, ChangeResult, Effect, Group, Outcome};
use crate::config::Notice;
use crate::error::Result;
use crate::index::damage::{DamagedRange, remove_damaged_addresses};
use crate::index::row::{PayloadRow, find_row};
use crate::index::write::IndexChange;
use crate::record::{RecordHead, Records};
use crate::recovery::is_zero;
use crate::store::Store;

/// A range is read in its rounds 1, 2, 4 and so on up to this one, and then at this interval.
const MAX_RETRY_INTERVAL_ROUNDS: u64 = 256;
const READ_BLOCK_BYTES: u64 = 64 << 10;

#[derive(Clone)]
struct RetainedRange {
    range: DamagedRange,
    /// That of the removed row. `None` if only the record tells.
    class: Option<StorageClass>,
    round_count: u64,
}

/// The rows of the table `damaged_ranges` that take space, by their first address.
#[derive(Default)]
pub struct RetainedRanges {
    ranges: BTreeMap<u64, RetainedRange>,
    total_bytes: u64,
}

impl RetainedRanges {
    pub fn insert_range(&mut self, range: DamagedRange, class: Option<StorageClass>) {
        self.remove_addresses(&range.addresses);
        self.total_bytes += range.addresses.end - range.addresses.start;
        self.ranges.insert(range.addresses.start, RetainedRange { range, class, round_count: 0 });
    }

    pub fn remove_addresses(&mut self, addresses: &Range<u64>) {
        while let Some((&start, last)) = self.ranges.range(..addresses.end).next_back()
            && last.range.addresses.end > addresses.start
        {
            let RetainedRange { range, class, .. } = self.ranges.remove(&start).expect("the key was just found");
            self.total_bytes -= range.addresses.end - start;
            range.subtract_addresses(addresses).for_each(|remainder| self.insert_range(remainder, class));
        }
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn list_unidentified_addresses(&self) -> Vec<u64> {
        self.ranges.iter().filter(|(_, retained)| retained.range.alias.is_none()).map(|(start, _)| *start).collect()
    }

    /// Returns the ranges to read in this round.
    fn start_round(&mut self) -> Vec<RetainedRange> {
        self.ranges.values_mut().for_each(|retained| retained.round_count += 1);
        let is_due = |count: u64| count.is_power_of_two() || count.is_multiple_of(MAX_RETRY_INTERVAL_ROUNDS);
        self.ranges.values().filter(|retained| is_due(retained.round_count)).cloned().collect()
    }
}

/// Adds a row for a verified record, unless its alias has one that is whole, or the record is partial too. Returns the
/// partial payload that it has replaced, which has a tombstone.
pub fn index_record(
    change: &mut IndexChange,
    head: &RecordHead,
    chunks: Option<RoaringBitmap>,
    fleet: &Fleet,
) -> Result<Option<PayloadRow>> {
    let RecordHead { location, class, envelope, .. } = head;
    let previous = find_row(change.connection, location.alias)?;
    let is_inserted = previous.as_ref().is_none_or(|row| !row.is_whole() && chunks.is_none());
    let replaced = previous.filter(|_| is_inserted);
    if let Some(row) = &replaced {
        change.remove_row(row)?;
        change.insert_tombstone(&row.location)?;
    }
    if is_inserted {
        change.insert_row(envelope, &envelope.to_item(fleet), location.address, chunks, &fleet.model)?;
    }
    if *class == StorageClass::Custody {
        change.set_class(&AliasSet::from_iter([location.alias]), *class)?;
    }
    Ok(replaced)
}

/// Returns false also if a byte is unreadable, or in a missing or truncated file.
fn holds_only_zeros(records: &Records, addresses: Range<u64>) -> bool {
    let is_zero_block = |start: u64| {
        let mut block = vec![0; READ_BLOCK_BYTES.min(addresses.end - start) as usize];
        records.reader.read_at(start, &mut block).is_ok() && is_zero(&block)
    };
    records.list_short_segments(&addresses).is_ok_and(|segments| segments.is_empty())
        && addresses.clone().step_by(READ_BLOCK_BYTES as usize).all(is_zero_block)
}

impl Group<'_, '_> {
    /// [`Outcome::is_complete`] says whether the record got a row. Otherwise its alias is held again, and it is freed.
    pub fn apply_restoration(&mut self, head: &RecordHead) -> ChangeResult {
        if let Some(error) = self.sync_error {
            return Ok(Err(error.clone()));
        }
        let location = head.location;
        remove_damaged_addresses(self.index.connection, &self.volume.records.get_range(&location))?;
        let is_duplicate = find_row(self.index.connection, location.alias)?.is_some_and(|row| row.is_whole());
        if is_duplicate {
            self.index.insert_tombstone(&location)?;
        } else {
            let replaced = index_record(self.index, head, None, &self.volume.get_fleet())?;
            self.effects.extend(replaced.map(Effect::Deleted));
        }
        self.effects.push(Effect::Restored { location, is_duplicate });
        Ok(Ok(Outcome { is_complete: !is_duplicate, ..Outcome::default() }))
    }
}

impl Store {
    /// Ends the report of the sole copies that are readable again, up to the first one that is not.
    fn retry_unreadable_sole_copies(&self) -> Result<()> {
        let volume = self.volume();
        let mut aliases: Vec<_> = volume.unreadable.lock().keys().copied().collect();
        aliases.shuffle(&mut rand::rng());
        for alias in aliases {
            let row = self.read_index(|connection| find_row(connection, alias))?;
            if row.is_some_and(|row| row.verify_on_disk(&volume.records).is_err()) {
                break;
            }
            volume.unreadable.lock().remove(&alias);
        }
        Ok(())
    }

    /// Reads the retained records again, each less often the longer it has failed. Reports those that are intact as
    /// [`Notice::Restored`]. The caller runs one round at a time, at a fixed interval.
    pub fn retry_retained_records(&self) -> Result<()> {
        let (volume, (sender, results)) = (self.volume(), mpsc::channel());
        self.retry_unreadable_sole_copies()?;
        let due_ranges = volume.retained.lock().start_round();
        let read_result = due_ranges.into_iter().try_for_each(|RetainedRange { range, class, .. }| {
            let (records, mut addresses) = (volume.records.bypass_cache(range.addresses.end), range.addresses);
            while let Some(mut head) = records.find_whole_record(addresses.clone(), &mut Vec::new())? {
                addresses.start = volume.records.get_range(&head.location).end;
                volume.records.segments.mark_dirty(head.location.address..addresses.start)?;
                head.class = class.unwrap_or(head.class);
                let item = Arc::new(head.envelope.to_item(&volume.get_fleet()));
                let notice = Notice::Restored { item, class: head.class };
                let (listener, sender) = (volume.listener.clone(), sender.clone());
                self.submit_change(Change::Restoration(Box::new(head)), move |result| {
                    if result.as_ref().is_ok_and(|outcome| outcome.is_complete) {
                        listener(notice);
                    }
                    let _ = sender.send(result.map(drop));
                });
            }
            // A robot writes zeros ahead of its puts. The next start frees them.
            if range.alias.is_none() && !addresses.is_empty() && holds_only_zeros(&records, addresses.clone()) {
                volume.change_retained(|retained| retained.remove_addresses(&addresses));
            }
            Ok(())
        });
        drop(sender);
        // The next round must not find a record whose restoration is still pending.
        results.iter().collect::<Vec<_>>().into_iter().chain([read_result]).collect()
    }
}
