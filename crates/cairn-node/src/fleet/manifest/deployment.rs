//! Which stations belong to a fleet's first deployment.
//!
//! The operator's directory cannot tell whether a bundle is in use. So every station is a *later* one, unless it was
//! enrolled together with the first, or before the first plan of a fleet that has never been published.

use std::collections::BTreeMap;

use cairn_model::fleet::{DEFAULT_MAX_UNHEARD_STATIONS, NodeId, Role};

use super::{Manifest, MemberEntry, Publication, ROLES};

impl MemberEntry {
    pub(super) fn is_station(&self) -> bool {
        ROLES.get(self.role_code as usize) == Some(&Role::Station)
    }
}

impl Manifest {
    /// Marks the stations from `first_index` on, which the manifest `number` enrols, as later ones if a station precedes them.
    pub fn mark_later_stations(&mut self, first_index: usize, number: u64) {
        let (earlier, added) = self.members.split_at_mut(first_index);
        if earlier.iter().any(MemberEntry::is_station) {
            added.iter_mut().filter(|member| member.is_station()).for_each(|member| member.enrolment_number = number);
        }
    }

    /// Adds every station to the first deployment, unless a node has been published. Returns whether that is a change.
    pub fn mark_first_deployment(&mut self) -> bool {
        let is_change = self.members.iter().all(|member| member.publication() == Publication::Pending)
            && !self.list_later_stations().is_empty();
        if is_change {
            self.members.iter_mut().for_each(|member| member.enrolment_number = 0);
        }
        is_change
    }

    pub(super) fn list_later_stations(&self) -> BTreeMap<NodeId, usize> {
        let get_least_limit = |member: &MemberEntry| match member.enrolment_number > self.settings.max_unheard_number {
            true => self.get_max_unheard_stations(),
            false => DEFAULT_MAX_UNHEARD_STATIONS,
        };
        let members = self.members.iter().zip(0..).filter(|(member, _)| member.enrolment_number > 0);
        members.map(|(member, index)| (NodeId(index), get_least_limit(member))).collect()
    }
}
