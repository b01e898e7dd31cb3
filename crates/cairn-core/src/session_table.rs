//! A node's open links. A satellite has hundreds, so scans by role and for pending work read one compact array.

use cairn_model::fleet::{NodeId, Role};

use crate::session::Session;

struct Slot {
    peer: NodeId,
    peer_role: Role,
    /// Whether the session was borrowed mutably since the last [`SessionTable::drain_modified`].
    is_modified: bool,
    /// `None` while the session is detached.
    session: Option<Box<Session>>,
}

impl Slot {
    fn get_mut(&mut self) -> Option<&mut Session> {
        self.is_modified = true;
        self.session.as_deref_mut()
    }
}

/// Sorted by peer.
#[derive(Default)]
pub struct SessionTable(Vec<Slot>);

impl SessionTable {
    fn find_index(&self, peer: &NodeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(peer, |slot| slot.peer)
    }

    /// Adds a new session, or returns a detached one.
    pub fn insert(&mut self, session: Box<Session>) {
        let slot = Slot { peer: session.peer, peer_role: session.peer_role, is_modified: true, session: Some(session) };
        match self.find_index(&slot.peer) {
            Ok(index) => self.0[index] = slot,
            Err(index) => self.0.insert(index, slot),
        }
    }

    /// Takes a session out until the caller inserts it again. Lookups and iterators skip it meanwhile.
    pub fn detach(&mut self, peer: &NodeId) -> Option<Box<Session>> {
        let index = self.find_index(peer).ok()?;
        self.0[index].session.take()
    }

    pub fn remove(&mut self, peer: &NodeId) -> Option<Box<Session>> {
        self.0.remove(self.find_index(peer).ok()?).session
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, peer: &NodeId) -> Option<&Session> {
        self.0[self.find_index(peer).ok()?].session.as_deref()
    }

    pub fn get_mut(&mut self, peer: &NodeId) -> Option<&mut Session> {
        let index = self.find_index(peer).ok()?;
        self.0[index].get_mut()
    }

    pub fn list_peers(&self) -> Vec<NodeId> {
        self.0.iter().filter(|slot| slot.session.is_some()).map(|slot| slot.peer).collect()
    }

    pub fn iter_peers(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |slot| slot.peer_role == role && slot.session.is_some()).map(|slot| slot.peer)
    }

    pub fn values(&self) -> impl Iterator<Item = &Session> {
        self.0.iter().filter_map(|slot| slot.session.as_deref())
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.0.iter_mut().filter_map(Slot::get_mut)
    }

    /// Returns the sessions for which `is_selected(peer, peer_role)` holds, without reading the others.
    pub fn select_mut(&mut self, is_selected: impl Fn(NodeId, Role) -> bool) -> impl Iterator<Item = &mut Session> {
        self.0.iter_mut().filter(move |slot| is_selected(slot.peer, slot.peer_role)).filter_map(Slot::get_mut)
    }

    pub fn drain_modified(&mut self) -> impl Iterator<Item = &mut Session> {
        self.0.iter_mut().filter(|slot| slot.is_modified).filter_map(|slot| {
            slot.is_modified = false;
            slot.session.as_deref_mut()
        })
    }
}
