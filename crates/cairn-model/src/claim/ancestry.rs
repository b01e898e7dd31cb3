//! Which of its earlier incarnations records a station knew when it signed another (invariant I9).
//!
//! A record's version comes from its author's clock, so it cannot show which of two records is the later one: a wiped
//! station with a slow clock signs a lower version than before. A record therefore *replaces* only the records that it
//! names. Two records of which neither replaces the other *conflict*, and a receipt then counts only if both count it.
//! The conflict ends when the station has received both, and signs a record that names them.
//!
//! The lists of names are bounded. A record that has dropped out of them conflicts too, because it could as well come
//! from a restored backup with a slow clock.

use std::collections::BTreeSet;

use prost::Message as _;

use super::Incarnations;
use crate::record::Record;

/// Stands for every disk in the records of releases before 0.3.0, which have no ancestry.
const UNNAMED_DISK_ID: u64 = 0;
const MAX_DISK_COUNT: usize = 12;
const MAX_OWN_VERSION_COUNT: usize = 16;
const MAX_OTHER_VERSION_COUNT: usize = 4;
/// At most 4 KB. An unknown record then matches one of them with a probability of 2^-22.
const MAX_FINGERPRINT_COUNT: usize = 1024;

#[derive(Clone, PartialEq, prost::Message)]
pub struct Ancestry {
    /// Random, and new whenever the station starts on an empty disk.
    #[prost(fixed64, tag = "1")]
    disk_id: u64,
    /// The disks of which the station has heard, its own included. The one that it heard of last is last.
    #[prost(message, repeated, tag = "2")]
    disks: Vec<DiskVersions>,
    /// `None` from releases up to 0.3.0, which read only `disks`.
    #[prost(message, optional, tag = "3")]
    fingerprints: Option<Fingerprints>,
}

/// The known records that other nodes may hold, of any disk, oldest first.
#[derive(Clone, PartialEq, prost::Message)]
struct Fingerprints {
    #[prost(fixed32, repeated, tag = "1")]
    values: Vec<u32>,
}

/// The known records of one disk.
#[derive(Clone, PartialEq, prost::Message)]
struct DiskVersions {
    #[prost(fixed64, tag = "1")]
    disk_id: u64,
    /// It rises when `versions` is full. For releases up to 0.3.0, and for their records, every version up to this one
    /// counts as known.
    #[prost(fixed64, tag = "2")]
    known_through: u64,
    /// The known versions above `known_through`, ascending.
    #[prost(fixed64, repeated, tag = "3")]
    versions: Vec<u64>,
}

fn compute_fingerprint(disk_id: u64, version: u64) -> u32 {
    let hash = blake3::hash([disk_id.to_le_bytes(), version.to_le_bytes()].as_flattened());
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Ancestry {
    /// Decodes the ancestry of an incarnations `record`.
    pub fn from_record(record: &Record) -> Self {
        Incarnations::decode(record.body()).unwrap_or_default().history.unwrap_or_default().ancestry
    }

    /// Prepares a stored or empty ancestry for a new record: gives the disk the id `nonce`, unless it has one.
    pub fn assign_disk_id(&mut self, nonce: u64) {
        if self.disk_id == UNNAMED_DISK_ID {
            self.disk_id = nonce.max(UNNAMED_DISK_ID + 1);
        }
        self.fingerprints = Some(Fingerprints { values: self.list_fingerprints() });
    }

    /// Returns whether a record with this ancestry replaces one of the lower `version`, which has the ancestry `other`.
    pub fn replaces_record(&self, version: u64, other: &Self) -> bool {
        if self.disk_id == UNNAMED_DISK_ID {
            // An earlier release names nothing, and so could never end a conflict after a downgrade.
            return other.disk_id == UNNAMED_DISK_ID || other.find_disk(UNNAMED_DISK_ID).is_some();
        }
        // Release 0.3.0 ignores a record below its `known_through`, and so could never end a conflict with one.
        let has_exact_names = self.fingerprints.is_some() && other.disk_id != UNNAMED_DISK_ID;
        let is_listed = |disk: &DiskVersions| {
            disk.versions.contains(&version) || (!has_exact_names && version <= disk.known_through)
        };
        let fingerprint = compute_fingerprint(other.disk_id, version);
        self.find_disk(other.disk_id).is_some_and(is_listed)
            || self.fingerprints.as_ref().is_some_and(|fingerprints| fingerprints.values.contains(&fingerprint))
    }

    /// Names the record of `version`, and those in its ancestry `other`. Unless `is_shared`, no other node has had a
    /// chance to receive the record, so it takes no fingerprint: a loop of crashes then displaces none.
    pub fn add_record(&mut self, version: u64, other: &Self, is_shared: bool) {
        self.merge_fingerprints(other, is_shared.then(|| compute_fingerprint(other.disk_id, version)));
        other.disks.iter().for_each(|disk| self.merge_disk(disk.clone()));
        let known_through = if other.disk_id == UNNAMED_DISK_ID { version } else { 0 };
        self.merge_disk(DiskVersions { disk_id: other.disk_id, known_through, versions: vec![version] });
    }

    /// Returns whether `loss_id` stands for the first start of a station that has never had another disk.
    pub(super) fn is_first_start(&self, loss_id: u64) -> bool {
        // A start on an empty disk takes both ids from one nonce.
        loss_id == self.disk_id && self.disks.iter().all(|disk| disk.disk_id == self.disk_id)
    }

    /// Returns the fingerprints, or computes them from `disks` for an ancestry of release 0.3.0.
    fn list_fingerprints(&self) -> Vec<u32> {
        if let Some(fingerprints) = &self.fingerprints {
            return fingerprints.values.clone();
        }
        let disks = self.disks.iter();
        disks.flat_map(|disk| disk.versions.iter().map(|version| compute_fingerprint(disk.disk_id, *version))).collect()
    }

    /// Adds the fingerprints of `other`, and `latest` as the newest.
    fn merge_fingerprints(&mut self, other: &Self, latest: Option<u32>) {
        let (mut values, other_values) = (self.list_fingerprints(), other.list_fingerprints());
        let [own_set, other_set] = [&values, &other_values].map(|list| BTreeSet::from_iter(list.iter().copied()));
        // They follow the last common ancestor, so that those of a very old record displace no recent one.
        let index = values.iter().rposition(|value| other_set.contains(value)).map_or(0, |index| index + 1);
        values.splice(index..index, other_values.into_iter().filter(|value| !own_set.contains(value)));
        values.retain(|value| Some(*value) != latest);
        values.extend(latest);
        values.drain(..values.len().saturating_sub(MAX_FINGERPRINT_COUNT));
        self.fingerprints = Some(Fingerprints { values });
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
        versions.into_iter().for_each(|version| ancestry.add_record(version, &ancestry.clone(), true));
        ancestry
    }

    #[test]
    fn record_replaces_all_its_predecessors_and_none_signed_after_a_wipe_or_rollback() {
        let latest = create_ancestry(1, (1..=1000).map(|index| 10 * index));
        assert!(latest.replaces_record(10, &create_ancestry(1, [])));
        assert!(latest.replaces_record(9990, &create_ancestry(1, [9980])));
        assert!(!latest.replaces_record(9981, &create_ancestry(1, [9980])), "a rollback");
        assert!(!latest.replaces_record(11, &create_ancestry(1, [10])), "a rollback by 999 records");
        assert!(!latest.replaces_record(5, &create_ancestry(2, [])), "a wipe");
        assert!(!Ancestry::default().replaces_record(5, &create_ancestry(2, [])), "a wipe with an upgrade");

        let mut wiped = create_ancestry(2, [5]);
        wiped.add_record(10_010, &latest, true);
        assert!([10, 9990, 10_010].iter().all(|version| wiped.replaces_record(*version, &latest)));
        assert!(!wiped.replaces_record(10_011, &latest), "a return of the old disk");
        assert!(!wiped.replaces_record(11, &latest), "a return of the old disk's backup");
    }

    #[test]
    fn size_is_bounded_and_the_own_disk_stays() {
        let mut ancestry = create_ancestry(1, 1..500);
        (2..100).for_each(|disk_id| ancestry.add_record(600, &create_ancestry(disk_id, 1..100), true));
        let size_bytes = ancestry.encoded_len();
        assert!(size_bytes < 800 + 4 * MAX_FINGERPRINT_COUNT, "{size_bytes} bytes");
        assert!(ancestry.replaces_record(499, &create_ancestry(1, [])));
    }

    #[test]
    fn ancestor_beyond_the_bound_conflicts_until_it_is_named_and_displaces_one_name() {
        let (old, mut latest) = (create_ancestry(1, 1..1100), create_ancestry(1, 1..=2500));
        assert!(!latest.replaces_record(1100, &old));
        latest.add_record(1100, &old, true);
        assert!(latest.replaces_record(1100, &old));
        assert!((1478..=2500).all(|version| latest.replaces_record(version, &old)));
    }

    #[test]
    fn restored_disk_with_a_full_list_learns_the_records_since_its_backup() {
        let mut restored = create_ancestry(1, (1..=1100).chain([5000]));
        let latest = create_ancestry(1, 1..1200);
        restored.add_record(1200, &latest, true);
        assert!((200..=1200).all(|version| restored.replaces_record(version, &latest)));
    }

    #[test]
    fn both_releases_read_each_others_ancestry_without_a_conflict() {
        let latest = create_ancestry(1, 1..=100);
        let previous_release = Ancestry { fingerprints: None, ..latest.clone() };
        assert!((1..=100).all(|version| previous_release.replaces_record(version, &latest)));

        let mut upgraded = previous_release.clone();
        upgraded.assign_disk_id(2);
        (101..200).for_each(|version| upgraded.add_record(version, &upgraded.clone(), true));
        assert!((85..200).all(|version| upgraded.replaces_record(version, &previous_release)));
        assert!(!upgraded.replaces_record(84, &previous_release), "release 0.3.0 had dropped its name");
    }
}
