//! Whether the operator has published a node or a kind.
//!
//! Each signed change reaches the bundles at once, and can enter the fleet from there. If the operator's directory is then
//! lost, its successor gives the same index to another node or kind. The one that was published is in service, and keeps it.

use super::Manifest;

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

    /// Returns whether an entry in this state loses its index to one in state `other`, whatever the versions of their pages.
    pub fn yields_to(self, other: Self) -> bool {
        self == Self::Pending && matches!(other, Self::Unknown | Self::Published)
    }
}

impl Manifest {
    /// Marks each pending node and kind as published, and returns whether there was any.
    pub fn mark_published(&mut self) -> bool {
        let members = self.members.iter_mut().map(|member| &mut member.publication);
        let states = members.chain(self.settings.kinds.iter_mut().map(|kind| &mut kind.publication));
        replace_pending(states, Publication::Published)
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
