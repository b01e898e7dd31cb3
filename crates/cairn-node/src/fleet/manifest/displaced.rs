//! Nodes that two copies of the operator's directory have enrolled with one index.
//!
//! One of them keeps the index, and the other is *displaced*: it gets no more links. Its observations keep their aliases,
//! and still verify under its own name and keys. Its retracted periods and its cutoff stay its own.

use std::ops::Range;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Retractions};
use prost::Message;

use super::{Manifest, MemberEntry, RetractionTarget};

#[derive(Clone, PartialEq, Message)]
pub struct DisplacedEntry {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub keys: Vec<Bytes>,
    /// This and `revocation_number` are as in [`MemberEntry`].
    #[prost(int64, optional, tag = "3")]
    pub revoked_from: Option<Timestamp>,
    #[prost(uint64, tag = "15")]
    pub revocation_number: u64,
}

impl MemberEntry {
    /// Returns the name of the displaced node that has `key`.
    pub fn find_displaced_name(&self, key: &Bytes) -> Option<&str> {
        self.displaced.iter().find(|entry| entry.keys.contains(key)).map(|entry| &*entry.name)
    }

    /// Returns whether `name` is this node's, or was before [`Self::set_name`].
    fn has_name(&self, name: &str) -> bool {
        self.name == name || self.keys.last().and_then(|key| self.find_displaced_name(key)) == Some(name)
    }

    /// Renames the node. What it has signed under its present name stays valid.
    pub fn set_name(&mut self, name: String) {
        let previous = self.clone();
        self.name = name;
        self.displaced.retain(|entry| entry.name != self.name);
        self.add_displaced(&previous);
    }

    /// Adds `other`, which has this index, and the nodes that it has displaced, except those with this node's name.
    pub(super) fn add_displaced(&mut self, other: &Self) {
        let own_keys = other.keys.iter().filter(|key| other.find_displaced_name(key).is_none());
        let Self { revoked_from, revocation_number, .. } = *other;
        let own = DisplacedEntry {
            name: other.name.clone(),
            keys: own_keys.cloned().collect(),
            revoked_from,
            revocation_number,
        };
        for added in
            other.displaced.iter().chain([&own]).filter(|entry| entry.name != self.name && !entry.keys.is_empty())
        {
            match self.displaced.iter_mut().find(|entry| entry.name == added.name) {
                Some(entry) => entry.merge_entry(added),
                None => self.displaced.push(added.clone()),
            }
        }
    }

    /// Adds `period` of the node `name`, which has or had this entry's `index`, to `retractions`. An empty `name` is the owner.
    pub(super) fn add_period(
        &self,
        index: NodeId,
        name: &str,
        period: Range<Timestamp>,
        retractions: &mut Retractions,
    ) {
        let is_owner = name.is_empty() || self.has_name(name);
        let names = self.displaced.iter().map(|entry| &entry.name).chain([&self.name]);
        if names.clone().all(|other| self.has_name(other)) {
            retractions.periods.extend(is_owner.then_some((index, period)));
        } else {
            let sources = names.filter(|other| if is_owner { self.has_name(other) } else { *other == name });
            retractions.contested_periods.extend(sources.map(|source| (index, source.clone(), period.clone())));
        }
    }
}

impl DisplacedEntry {
    fn merge_entry(&mut self, other: &Self) {
        let added_keys: Vec<_> = other.keys.iter().filter(|key| !self.keys.contains(key)).cloned().collect();
        self.keys.extend(added_keys);
        (self.revocation_number, self.revoked_from) =
            (self.revocation_number, self.revoked_from).max((other.revocation_number, other.revoked_from));
    }
}

impl Manifest {
    /// Returns the indexes that a node with `name` has, or has lost.
    pub fn list_source_indexes(&self, name: &str) -> Vec<NodeId> {
        let has_source =
            |member: &MemberEntry| member.name == name || member.displaced.iter().any(|entry| entry.name == name);
        self.members.iter().zip(0..).filter(|(member, _)| has_source(member)).map(|(_, index)| NodeId(index)).collect()
    }

    /// Sets the cutoff of each node with `name`, displaced or not. Returns whether any had another.
    pub fn set_cutoff(&mut self, name: &str, cutoff: Option<Timestamp>, change_number: u64) -> bool {
        let mut is_changed = false;
        for member in &mut self.members {
            let displaced = member.displaced.iter_mut();
            let entries = displaced.map(|entry| (&entry.name, &mut entry.revoked_from, &mut entry.revocation_number));
            for (entry_name, revoked_from, number) in
                entries.chain([(&member.name, &mut member.revoked_from, &mut member.revocation_number)])
            {
                if entry_name == name && *revoked_from != cutoff {
                    (*revoked_from, *number, is_changed) = (cutoff, change_number, true);
                }
            }
        }
        is_changed
    }

    /// Returns whether `target` is a period of a node that has lost its index. It must not apply to the index's owner.
    pub fn is_source_displaced(&self, target: &RetractionTarget) -> bool {
        let member = self.members.get(target.source as usize);
        !target.source_name.is_empty() && member.is_some_and(|member| !member.has_name(&target.source_name))
    }
}
