//! Whether the operator has published a node or a kind.
//!
//! Each signed change reaches the bundles at once, and can enter the fleet from there. If the operator's directory is then
//! lost, its successor gives the same index to another node or kind. The one that was published is in service, and keeps it.
//!
//! | State | The node or kind |
//! | --- | --- |
//! | Pending | Has been added since the last `fleet publish` |
//! | Published | Has been through `fleet publish` |
//! | Unverified | Is a node that was published at a station that cannot reveal an old backup: one whose own entry is pending, and that has neither caught up nor had a link since its start. It counts as published only for its admission. Kinds stay pending there. |
//! | None | Was added by a release up to 0.3.0. `fleet publish` marks such a node too. |
//!
//! A pending entry loses its index to one that is published or has no state, and an unmarked node without a state to a
//! published or marked one. Otherwise the entry of the lower version wins. Nodes that have received the same pages, in
//! any order, agree.

use super::{Manifest, MemberEntry};

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum Publication {
    /// A release up to 0.3.0 has added the entry.
    Unknown = 0,
    Pending = 1,
    /// A station's manifest had nothing that the directory lacked, and `fleet publish` went on to send the entry there.
    Published = 2,
    /// As [`Self::Published`], at a station that had only this directory's manifest, and so could not reveal an old backup.
    /// Peers admit such a node, but in a clash only the versions of the pages decide. Kinds never have this state.
    Unverified = 3,
}

impl Publication {
    /// Returns the state of an entry that one page has in this state, and another in state `other`.
    pub fn merge_state(self, other: Self) -> Self {
        if self == Self::Pending || other == Self::Published { other } else { self }
    }
}

impl MemberEntry {
    /// Returns whether this node loses its index to `other`, whatever the versions of their pages.
    pub(super) fn yields_to(&self, other: &Self) -> bool {
        match self.publication() {
            Publication::Pending => matches!(other.publication(), Publication::Unknown | Publication::Published),
            Publication::Unknown => {
                !self.is_republished && (other.is_republished || other.publication() == Publication::Published)
            }
            Publication::Published | Publication::Unverified => false,
        }
    }
}

impl Manifest {
    /// Marks each pending node and kind, and each node without a state, as published. Returns whether that is a change.
    pub fn mark_published(&mut self) -> bool {
        let mut is_changed = false;
        for member in self.members.iter_mut().filter(|member| member.publication() == Publication::Unknown) {
            is_changed |= !std::mem::replace(&mut member.is_republished, true);
        }
        let members = self.members.iter_mut().map(|member| &mut member.publication);
        let states = members.chain(self.settings.kinds.iter_mut().map(|kind| &mut kind.publication));
        replace_pending(states, Publication::Published) || is_changed
    }

    /// Marks each pending node as [`Publication::Unverified`], and returns whether there was any.
    pub fn mark_unverified(&mut self) -> bool {
        replace_pending(self.members.iter_mut().map(|member| &mut member.publication), Publication::Unverified)
    }
}

fn replace_pending<'a>(states: impl Iterator<Item = &'a mut i32>, replacement: Publication) -> bool {
    let mut is_changed = false;
    for state in states.filter(|state| **state == i32::from(Publication::Pending)) {
        (*state, is_changed) = (replacement.into(), true);
    }
    is_changed
}
