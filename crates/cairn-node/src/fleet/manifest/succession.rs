//! The import of the previous fleet's observations into a successor.
//!
//! The successor's stations start empty, and nothing that they hold shows what is still to come. So its first manifest
//! [blocks all claims](cairn_model::fleet::ClaimBlocker), and a later one lifts that. The settings have the number of each of
//! the two. Both only rise, so no old backup reverts either, and a successor can be succeeded in turn.

use super::Manifest;

impl Manifest {
    pub fn is_import_unfinished(&self) -> bool {
        self.settings.succession_number > self.settings.import_number
    }

    /// Makes this the first manifest of a successor, whose first deployment has all stations. `change_number` exceeds every
    /// number of the previous fleet.
    pub fn start_import(&mut self, change_number: u64) {
        (self.settings.succession_number, self.settings.import_number) = (change_number, 0);
        self.members.iter_mut().for_each(|member| member.enrolment_number = 0);
    }

    pub fn finish_import(&mut self, change_number: u64) {
        if self.is_import_unfinished() {
            self.settings.import_number = change_number.max(self.settings.succession_number);
        }
    }

    /// Returns whether both manifests are of one fleet, or of a fleet and its successor, which keeps the time of creation.
    pub fn has_same_origin(&self, other: &Self) -> bool {
        self.settings.created_at == other.settings.created_at
    }

    /// Returns this manifest with the entries and the later values of `source`, which may be that of the previous fleet. Each
    /// of its own nodes keeps its index.
    pub fn merge_imported(&self, source: &Self) -> Self {
        let mut merged = self.clone();
        for (member, other) in
            merged.members.iter_mut().zip(&source.members).filter(|(own, other)| own.name != other.name)
        {
            member.displace_node(other.clone());
        }
        merged.merge_manifest(source);
        merged.settings.succession_number = self.settings.succession_number;
        merged.settings.import_number = self.settings.import_number;
        merged
    }
}
