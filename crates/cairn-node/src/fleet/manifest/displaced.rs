//! Nodes that two copies of the operator's directory have enrolled with one index.
//!
//! One of them keeps the index, and the other is *displaced*: it gets no more links. Its observations keep their aliases,
//! and still verify under its own name and keys. Its retracted periods and its cutoff stay its own.
//!
//! Releases up to 0.3.0 name the source of a period only by its index, so such a period belongs to a node that one of them has
//! enrolled. If the index has several of those, no page tells which. The period is then *ambiguous*, and retracts nothing.

use std::ops::Range;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Retractions, UnconfirmedSource};
use prost::Message;

use super::merge::Precedence;
use super::{Manifest, MemberEntry, Publication, RetractionTarget};

#[derive(Clone, PartialEq, Message)]
pub struct DisplacedEntry {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub keys: Vec<Bytes>,
    /// This and `revocation_number` are as in [`MemberEntry`].
    #[prost(int64, optional, tag = "3")]
    pub revoked_from: Option<Timestamp>,
    /// The node's own keys and other values, except its revocation, because another page can return the index to it. It is
    /// absent, and stays so, if release 0.4.0 has signed this entry: that pull has given the periods without a name to the owner.
    #[prost(message, optional, boxed, tag = "4")]
    values: Option<Box<MemberEntry>>,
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

    /// Adds `other`, which has this index, and the nodes that it has displaced. If this node is among the latter, it takes their
    /// later values instead.
    pub(super) fn add_displaced(&mut self, other: &Self) {
        let Self { revoked_from, revocation_number, .. } = *other;
        let own_keys = other.keys.iter().filter(|key| other.find_displaced_name(key).is_none());
        let (name, keys) = (other.name.clone(), Vec::from_iter(own_keys.cloned()));
        let values = Self {
            keys: keys.clone(),
            displaced: Vec::new(),
            revoked_from: None,
            revocation_number: 0,
            ..other.clone()
        };
        let own = DisplacedEntry { name, keys, revoked_from, revocation_number, values: Some(Box::new(values)) };
        for added in other.displaced.iter().chain((own.name != self.name && !own.keys.is_empty()).then_some(&own)) {
            if added.name == self.name {
                self.restore_values(added);
            } else if let Some(entry) = self.displaced.iter_mut().find(|entry| entry.name == added.name) {
                entry.merge_entry(added);
            } else {
                self.displaced.push(added.clone());
            }
        }
    }

    /// Merges `entry` if it is this node's, from a manifest in which the node is displaced.
    fn restore_values(&mut self, entry: &DisplacedEntry) {
        if entry.keys.iter().any(|key| self.keys.contains(key)) {
            let DisplacedEntry { revoked_from, revocation_number, .. } = *entry;
            let values = entry.values.as_deref().unwrap_or(self).clone();
            self.merge_values(Self { revoked_from, revocation_number, ..values }, Precedence::Own);
        }
    }

    /// Returns the nodes with this index that a period with `source_name` may belong to. There is at least one.
    fn list_period_sources<'a>(&'a self, source_name: &'a str) -> Vec<&'a str> {
        if !source_name.is_empty() {
            return vec![if self.has_name(source_name) { &self.name } else { source_name }];
        }
        let has_no_state = |member: &Self| member.publication() == Publication::Unknown;
        let displaced = self.displaced.iter().filter(|entry| entry.values.as_deref().is_some_and(has_no_state));
        let mut names: Vec<_> = displaced.map(|entry| &*entry.name).filter(|name| !self.has_name(name)).collect();
        if names.is_empty() || has_no_state(self) {
            names.insert(0, &self.name);
        }
        names
    }

    /// Adds `period` of the node `name`, which has or had this entry's `index`, to `retractions`. `name` may be empty.
    pub(super) fn add_period(
        &self,
        index: NodeId,
        name: &str,
        period: Range<Timestamp>,
        retractions: &mut Retractions,
    ) {
        let [name] = self.list_period_sources(name)[..] else {
            // The period's observations stay listed, and may be false.
            let source = UnconfirmedSource { node: index, contested_name: None, confirmed_id_prefixes: [].into() };
            retractions.unconfirmed_sources.push(source);
            return retractions.ambiguous_periods.push((index, period));
        };
        let is_owner = name == self.name;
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
        match (&mut self.values, &other.values) {
            (Some(values), Some(others)) => values.merge_values((**others).clone(), Precedence::Own),
            _ => self.values = None,
        }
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

    /// Returns the name of the node that the period `target` belongs to, or several if it is ambiguous. Returns none for an id, or
    /// for an index that the manifest lacks.
    pub fn list_period_sources<'a>(&'a self, target: &'a RetractionTarget) -> Vec<&'a str> {
        let member = self.members.get(target.source as usize).filter(|_| target.id.is_empty());
        member.map_or_else(Vec::new, |member| member.list_period_sources(&target.source_name))
    }

    /// Returns whether `target` is a period of a node that has lost its index. It must not apply to the index's owner.
    pub fn is_source_displaced(&self, target: &RetractionTarget) -> bool {
        let member = self.members.get(target.source as usize);
        !target.source_name.is_empty() && member.is_some_and(|member| !member.has_name(&target.source_name))
    }
}
