//! The recent headers that a satellite's table has deleted. No station may have had them, so no station's claim need
//! exclude them.
//!
//! The satellite therefore names them in each request to a station, which [lists](super::pending) those that it lacks,
//! and adds their gaps to any claim that does not answer such a report. It forgets one when it has the header again, or
//! when stations have been told of it for [`RETENTION_CYCLES`], within which their lists reach each other.

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::completeness::PendingHeaders;
use cairn_model::gap::{Gap, insert_gap};

use super::index::HeaderIndex;
use super::pending::{Entry, MAX_ENTRY_COUNT, build_published, merge_entries};
use super::rules::HeaderRules;
use crate::timer::Timer;

const RETENTION_CYCLES: i64 = 2;

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredDeletions {
    #[prost(message, repeated, tag = "1")]
    recent: Vec<PendingHeaders>,
    #[prost(message, repeated, tag = "2")]
    expiring: Vec<PendingHeaders>,
}

#[derive(Default)]
pub struct DeletedHeaders {
    recent: Vec<Entry>,
    /// Those that the next rotation removes.
    expiring: Vec<Entry>,
    /// The length of `recent` after its last merge.
    merged_count: usize,
    rotation_timer: Timer,
}

impl DeletedHeaders {
    pub fn new(stored: Option<StoredDeletions>) -> Self {
        let StoredDeletions { recent, expiring } = stored.unwrap_or_default();
        let [recent, expiring] = [recent, expiring].map(|list| list.iter().filter_map(Entry::from_encoded).collect());
        Self { recent, expiring, ..Self::default() }
    }

    pub fn to_stored(&self) -> Option<StoredDeletions> {
        let [recent, expiring] =
            [&self.recent, &self.expiring].map(|list| list.iter().map(Entry::to_encoded).collect());
        self.iter_entries().next().map(|_| StoredDeletions { recent, expiring })
    }

    fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.recent.iter().chain(&self.expiring)
    }

    pub fn insert_entry(&mut self, entry: Entry, rules: &HeaderRules) {
        self.recent.push(entry);
        if self.recent.len() > self.merged_count + MAX_ENTRY_COUNT {
            self.recent = merge_entries(std::mem::take(&mut self.recent), rules);
            self.merged_count = self.recent.len();
        }
    }

    /// Returns the value of [`cairn_model::header_message::HeaderRequest::deleted_headers`].
    pub fn build_report(&self, rules: &HeaderRules) -> Vec<PendingHeaders> {
        build_published(&Vec::from_iter(self.iter_entries().cloned()), rules)
    }

    /// Returns whether [`Self::build_report`] has space to name every unretracted header.
    pub fn is_report_whole(&self, rules: &HeaderRules) -> bool {
        self.build_report(rules).iter().all(|entry| !entry.aliases.streams.is_empty())
    }

    /// Forgets the headers that are `known` again.
    pub fn remove_known(&mut self, known: &AliasSet) {
        for entries in [&mut self.recent, &mut self.expiring] {
            entries.iter_mut().for_each(|entry| entry.aliases = entry.aliases.difference(known));
            entries.retain(|entry| !entry.aliases.is_empty());
        }
    }

    /// Notes that a station has answered a request with [`Self::build_report`].
    pub fn record_report(&mut self, cycle_ms: i64, now: Timestamp) {
        if self.rotation_timer.poll(now, RETENTION_CYCLES * cycle_ms) {
            (self.expiring, self.merged_count) = (std::mem::take(&mut self.recent), 0);
        }
    }

    /// Makes `gaps` contain the headers that `index` lacks.
    pub fn insert_gaps(&self, gaps: &mut Vec<Gap>, index: &HeaderIndex, rules: &HeaderRules) {
        for entry in self.iter_entries().filter(|entry| entry.is_gap(index, rules)) {
            insert_gap(gaps, entry.extent.to_gap(rules.kind_hashes()));
        }
    }
}
