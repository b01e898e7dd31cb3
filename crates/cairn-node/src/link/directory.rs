//! What the manifest and the plan say about each peer: its address, which side dials, and the link's rates.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;

use super::profile::LinkProfile;
use crate::handle::{NodeHandle, Snapshot};

pub struct PeerDirectory {
    /// The fleet and plan of the last refresh.
    pub snapshot: Arc<Snapshot>,
    pub addresses: BTreeMap<NodeId, SocketAddr>,
    pub planned_peers: BTreeSet<NodeId>,
    handle: NodeHandle,
    /// By name. If present, it replaces the addresses of the manifest.
    address_overrides: Option<BTreeMap<String, SocketAddr>>,
}

impl PeerDirectory {
    pub fn new(handle: NodeHandle, address_overrides: Option<BTreeMap<String, SocketAddr>>) -> Self {
        let (addresses, planned_peers) = Default::default();
        let mut directory =
            Self { snapshot: handle.get_snapshot(), addresses, planned_peers, handle, address_overrides };
        directory.index_peers();
        directory
    }

    /// Returns whether the manifest or the plan has changed.
    pub fn refresh_snapshot(&mut self) -> bool {
        let previous = std::mem::replace(&mut self.snapshot, self.handle.get_snapshot());
        let has_changed =
            !Arc::ptr_eq(&previous.fleet, &self.snapshot.fleet) || !Arc::ptr_eq(&previous.plan, &self.snapshot.plan);
        if has_changed {
            self.index_peers();
        }
        has_changed
    }

    pub fn find_peer(&self, address: SocketAddr) -> Option<NodeId> {
        self.addresses.iter().find(|(_, listed)| **listed == address).map(|(peer, _)| *peer)
    }

    /// A node without an address dials. Otherwise robots dial satellites and stations, satellites dial stations, and
    /// within a role the lower id dials.
    pub fn is_dialer(&self, peer: NodeId) -> bool {
        let get_rank = |node| (self.addresses.contains_key(&node), self.snapshot.fleet.get_role(node), node);
        let (mut own_rank, peer_rank) = (get_rank(self.handle.id), get_rank(peer));
        // The overrides need not list this node, and the emulator gives every node an address.
        own_rank.0 |= self.address_overrides.is_some();
        own_rank < peer_rank
    }

    pub fn find_profile(&self, peer: Option<NodeId>, address: SocketAddr) -> (Option<Contact>, LinkProfile) {
        let (node, clock) = (self.handle.id, &self.handle.reporter.clock);
        let contact = peer.and_then(|peer| self.snapshot.plan.find_nearest_contact(node, peer, clock.now()));
        (contact.copied(), LinkProfile::new(contact, node, clock.speed(), address.ip().to_canonical().is_ipv4()))
    }

    fn index_peers(&mut self) {
        let (Snapshot { fleet, plan, .. }, node) = (&*self.snapshot, self.handle.id);
        let members = fleet.nodes.iter().zip((0..).map(NodeId)).filter(|(member, _)| !member.is_revoked);
        let addresses = members.filter_map(|(member, id)| match &self.address_overrides {
            Some(overrides) => Some((id, *overrides.get(&member.name)?)),
            None => Some((id, self.handle.keyring.get_address(id)?)),
        });
        self.addresses = addresses.collect();
        let contacts = plan.iter_contacts(node, Timestamp::MIN, Timestamp::MAX);
        self.planned_peers = contacts.map(|contact| contact.get_peer(node)).collect();
    }
}
