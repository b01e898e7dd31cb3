//! Which of its earlier incarnations records a station knew when it signed another (invariant I9).
//!
//! A record's version comes from its author's clock, so it cannot show which of two records is the later one: a wiped
//! station with a slow clock signs a lower version than before. A record therefore *replaces* only the records that it
//! names. Two records of which neither replaces the other *conflict*, and a receipt then counts only if both count it.
//! The conflict ends when the station has received both, and signs a record that names them.

use prost::Message as _;

use super::Incarnations;
use crate::record::Record;

/// Stands for every disk in the records of releases before 0.3.0, which have no ancestry.
const UNNAMED_DISK_ID: u64 = 0;
const MAX_DISK_COUNT: usize = 12;
const MAX_OWN_VERSION_COUNT: usize = 16;
const MAX_OTHER_VERSION_COUNT: usize = 4;

#[derive(Clone, PartialEq, prost::Message)]
pub struct Ancestry {
    /// Random, and new whenever the station starts on an empty disk.
    #[prost(fixed64, tag = "1")]
    disk_id: u64,
    /// The disks of which the station has heard, its own included. The one that it heard of last is last.
    #[prost(message, repeated, tag = "2")]
    disks: Vec<DiskVersions>,
}

/// The known records of one disk.
#[derive(Clone, PartialEq, prost::Message)]
struct DiskVersions {
    #[prost(fixed64, tag = "1")]
    disk_id: u64,
    /// Every version up to this one counts as known. It rises when `versions` is full.
    #[prost(fixed64, tag = "2")]
    known_through: u64,
    /// The known versions above `known_through`, ascending.
    #[prost(fixed64, repeated, tag = "3")]
    versions: Vec<u64>,
}

impl Ancestry {
    /// Decodes the ancestry of an incarnations `record`.
    pub fn from_record(record: &Record) -> Self {
        Incarnations::decode(record.body()).unwrap_or_default().history.unwrap_or_default().ancestry
    }

    /// Gives the disk the id `nonce`, unless it has one.
    pub fn assign_disk_id(&mut self, nonce: u64) {
        if self.disk_id == UNNAMED_DISK_ID {
            self.disk_id = nonce.max(UNNAMED_DISK_ID + 1);
        }
    }

    /// Returns whether a record with this ancestry replaces one of the lower `version`, which has the ancestry `other`.
    pub fn replaces_record(&self, version: u64, other: &Self) -> bool {
        if self.disk_id == UNNAMED_DISK_ID {
            // An earlier release names nothing, and so could never end a conflict after a downgrade.
            return other.disk_id == UNNAMED_DISK_ID || other.find_disk(UNNAMED_DISK_ID).is_some();
        }
        self.find_disk(other.disk_id)
            .is_some_and(|disk| version <= disk.known_through || disk.versions.contains(&version))
    }

    /// Names the record of `version`, and those in its ancestry `other`.
    pub fn add_record(&mut self, version: u64, other: &Self) {
        other.disks.iter().for_each(|disk| self.merge_disk(disk.clone()));
        let known_through = if other.disk_id == UNNAMED_DISK_ID { version } else { 0 };
        self.merge_disk(DiskVersions { disk_id: other.disk_id, known_through, versions: vec![version] });
    }

    fn find_disk(&self, disk_id: u64) -> Option<&DiskVersions> {
        self.disks.iter().find(|disk| disk.disk_id == disk_id)
    }

    fn merge_disk(&mut self, mut merged: DiskVersions) {
        if let Some(index) = self.disks.iter().position(|disk| disk.disk_id == merged.disk_id) {
            let previous = self.disks.remove(index);
            merged.known_through = merged.known_through.max(previous.known_through);
            merged.versions.extend(previous.versions);
        }
        merged.versions.retain(|version| *version > merged.known_through);
        merged.versions.sort_unstable();
        merged.versions.dedup();
        let max_count = if merged.disk_id == self.disk_id { MAX_OWN_VERSION_COUNT } else { MAX_OTHER_VERSION_COUNT };
        let excess_count = merged.versions.len().saturating_sub(max_count);
        merged.known_through = merged.versions.drain(..excess_count).next_back().unwrap_or(merged.known_through);
        self.disks.push(merged);
        if self.disks.len() > MAX_DISK_COUNT {
            self.disks.remove(usize::from(self.disks[0].disk_id == self.disk_id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ancestry of the record that a disk signs after those of `versions`.
    fn create_ancestry(disk_id: u64, versions: impl IntoIterator<Item = u64>) -> Ancestry {
        let mut ancestry = Ancestry::default();
        ancestry.assign_disk_id(disk_id);
        versions.into_iter().for_each(|version| ancestry.add_record(version, &ancestry.clone()));
        ancestry
    }

    #[test]
    fn record_replaces_all_its_predecessors_and_none_signed_after_a_wipe_or_rollback() {
        let latest = create_ancestry(1, (1..=1000).map(|index| 10 * index));
        assert!(latest.replaces_record(10, &create_ancestry(1, [])));
        assert!(latest.replaces_record(9990, &create_ancestry(1, [9980])));
        assert!(!latest.replaces_record(9981, &create_ancestry(1, [9980])), "a rollback");
        assert!(!latest.replaces_record(5, &create_ancestry(2, [])), "a wipe");
        assert!(!Ancestry::default().replaces_record(5, &create_ancestry(2, [])), "a wipe with an upgrade");

        let mut wiped = create_ancestry(2, [5]);
        wiped.add_record(10_010, &latest);
        assert!([10, 9990, 10_010].iter().all(|version| wiped.replaces_record(*version, &latest)));
        assert!(!wiped.replaces_record(10_011, &latest), "a return of the old disk");
    }

    #[test]
    fn size_is_bounded_and_the_own_disk_stays() {
        let mut ancestry = create_ancestry(1, 1..500);
        (2..100).for_each(|disk_id| ancestry.add_record(600, &create_ancestry(disk_id, 1..100)));
        assert!(ancestry.encoded_len() < 800, "{} bytes", ancestry.encoded_len());
        assert!(ancestry.replaces_record(499, &create_ancestry(1, [])));
    }
}
