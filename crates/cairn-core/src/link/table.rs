//! A node's open links. A satellite has hundreds, so scans by role and for pending work read one compact array.

use std::ops::{Index, IndexMut};

use cairn_model::fleet::{NodeId, Role};

use super::connection::Link;

struct Slot {
    peer: NodeId,
    peer_role: Role,
    /// Whether the link was borrowed mutably since the last [`LinkTable::drain_modified`].
    is_modified: bool,
    link: Box<Link>,
}

impl Slot {
    fn get_mut(&mut self) -> &mut Link {
        self.is_modified = true;
        &mut self.link
    }
}

/// Sorted by peer. Indexing by a peer without an open link panics.
#[derive(Default)]
pub struct LinkTable(Vec<Slot>);

impl LinkTable {
    fn find_index(&self, peer: NodeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&peer, |slot| slot.peer)
    }

    pub fn insert(&mut self, link: Link) {
        let index = self.find_index(link.peer()).expect_err("there is at most one link to a peer");
        let slot = Slot { peer: link.peer(), peer_role: link.peer_role(), is_modified: true, link: Box::new(link) };
        self.0.insert(index, slot);
    }

    pub fn remove(&mut self, peer: NodeId) -> Option<Box<Link>> {
        Some(self.0.remove(self.find_index(peer).ok()?).link)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, peer: NodeId) -> Option<&Link> {
        Some(&self.0[self.find_index(peer).ok()?].link)
    }

    pub fn get_mut(&mut self, peer: NodeId) -> Option<&mut Link> {
        let index = self.find_index(peer).ok()?;
        Some(self.0[index].get_mut())
    }

    /// Returns the link to `peer`, and the other links.
    pub fn split_mut(&mut self, peer: NodeId) -> Option<(&mut Link, impl Iterator<Item = &Link> + Clone)> {
        let index = self.find_index(peer).ok()?;
        let (before, rest) = self.0.split_at_mut(index);
        let (slot, after) = rest.split_first_mut()?;
        Some((slot.get_mut(), before.iter().chain(&*after).map(|other| &*other.link)))
    }

    pub fn list_peers(&self) -> Vec<NodeId> {
        self.0.iter().map(|slot| slot.peer).collect()
    }

    pub fn iter_peers(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |slot| slot.peer_role == role).map(|slot| slot.peer)
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = &Link> {
        self.0.iter().filter(move |slot| slot.peer_role == role).map(|slot| &*slot.link)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.0.iter().map(|slot| &*slot.link)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.0.iter_mut().map(Slot::get_mut)
    }

    /// Returns the links for which `is_selected(peer, peer_role)` holds, without reading the others.
    pub fn select_mut(&mut self, is_selected: impl Fn(NodeId, Role) -> bool) -> impl Iterator<Item = &mut Link> {
        self.0.iter_mut().filter(move |slot| is_selected(slot.peer, slot.peer_role)).map(Slot::get_mut)
    }

    /// Returns the links that were borrowed mutably since the last call.
    pub fn drain_modified(&mut self) -> impl Iterator<Item = &mut Link> {
        self.0.iter_mut().filter_map(|slot| std::mem::take(&mut slot.is_modified).then_some(&mut *slot.link))
    }
}

impl Index<NodeId> for LinkTable {
    type Output = Link;

    fn index(&self, peer: NodeId) -> &Link {
        self.get(peer).unwrap_or_else(|| panic!("no link to node index {} is open", peer.0))
    }
}

impl IndexMut<NodeId> for LinkTable {
    fn index_mut(&mut self, peer: NodeId) -> &mut Link {
        self.get_mut(peer).unwrap_or_else(|| panic!("no link to node index {} is open", peer.0))
    }
}
