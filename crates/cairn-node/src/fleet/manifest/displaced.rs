//! Nodes that two copies of the operator's directory have enrolled with one index.
//!
//! One of them keeps the index, and the other is *displaced*: it gets no more links. Its observations keep their aliases,
//! and still verify under its own name and keys.

use bytes::Bytes;
use prost::Message;

use super::{Manifest, MemberEntry, RetractionTarget};

#[derive(Clone, PartialEq, Message)]
pub struct DisplacedEntry {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub keys: Vec<Bytes>,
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
        let own = DisplacedEntry { name: other.name.clone(), keys: own_keys.cloned().collect() };
        for added in other.displaced.iter().chain([&own]).filter(|entry| entry.name != self.name) {
            for key in &added.keys {
                match self.displaced.iter_mut().find(|entry| entry.name == added.name) {
                    Some(entry) if entry.keys.contains(key) => {}
                    Some(entry) => entry.keys.push(key.clone()),
                    None => self.displaced.push(DisplacedEntry { name: added.name.clone(), keys: vec![key.clone()] }),
                }
            }
        }
    }
}

impl Manifest {
    /// Returns whether `target` is a period of a node that has lost its index. It must not apply to the index's owner.
    pub fn is_source_displaced(&self, target: &RetractionTarget) -> bool {
        let member = self.members.get(target.source as usize);
        !target.source_name.is_empty() && member.is_some_and(|member| !member.has_name(&target.source_name))
    }
}
