//! The incarnations records that the manifest in force does not verify.
//!
//! A manifest that readmits a station makes its earlier receipts count again. The record that voids them travels ahead
//! of that manifest and waits here, so that both take effect in one step.

use std::collections::VecDeque;

use cairn_model::record::Record;

/// Peers send the records of revoked stations on every link, so the oldest can be dropped.
const MAX_RECORD_COUNT: usize = 128;

#[derive(Default)]
pub struct UnverifiedRecords {
    /// Oldest first.
    records: VecDeque<Record>,
}

impl UnverifiedRecords {
    pub fn insert_record(&mut self, record: Record) {
        self.records.retain(|held| *held != record);
        if self.records.len() == MAX_RECORD_COUNT {
            self.records.pop_front();
        }
        self.records.push_back(record);
    }

    /// Removes and returns the records for which `is_verified` holds.
    pub fn take_verified(&mut self, is_verified: impl Fn(&Record) -> bool) -> Vec<Record> {
        let (verified, remaining): (Vec<_>, Vec<_>) = self.records.drain(..).partition(is_verified);
        self.records = remaining.into();
        verified
    }
}
