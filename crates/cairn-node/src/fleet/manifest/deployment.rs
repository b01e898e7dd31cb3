//! Which stations belong to a fleet's first deployment.
//!
//! The operator's directory cannot tell whether a bundle is in use. So every station is a *later* one, unless it was
//! enrolled together with the first, or before the first plan of a fleet that has never been published.

use std::collections::BTreeSet;

use cairn_model::fleet::{NodeId, Role};

use super::{Manifest, MemberEntry, Publication, ROLES};

impl MemberEntry {
    pub(super) fn is_station(&self) -> bool {
        ROLES.get(self.role_code as usize) == Some(&Role::Station)
    }
}

impl Manifest {
    /// Marks the stations from `first_index` on as later ones, if a station precedes them.
    pub fn mark_later_stations(&mut self, first_index: usize) {
        let (earlier, added) = self.members.split_at_mut(first_index);
        let has_station = earlier.iter().any(MemberEntry::is_station);
        added.iter_mut().for_each(|member| member.is_later_station = has_station && member.is_station());
    }

    /// Adds every station to the first deployment, unless a node has been published. Returns whether that is a change.
    pub fn mark_first_deployment(&mut self) -> bool {
        let is_change = self.members.iter().all(|member| member.publication() == Publication::Pending)
            && !self.list_later_stations().is_empty();
        self.members.iter_mut().for_each(|member| member.is_later_station &= !is_change);
        is_change
    }

    pub(super) fn list_later_stations(&self) -> BTreeSet<NodeId> {
        let members = self.members.iter().zip(0..);
        members.filter(|(member, _)| member.is_later_station).map(|(_, index)| NodeId(index)).collect()
    }
}
