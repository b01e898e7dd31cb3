//! What the manifest and the plan say about each peer: its address, which side dials, and the link's rates.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};

use super::endpoint::PathKind;
use super::profile::{BeamSide, LinkProfile, LinkScale, PlanHint};
use super::resolver::Resolver;
use crate::address::LinkAddress;
use crate::emulation::EmulationConfig;
use crate::handle::{NodeHandle, Snapshot};

pub struct PeerDirectory {
    /// The fleet and plan of the last refresh.
    pub snapshot: Arc<Snapshot>,
    pub resolver: Resolver,
    addresses: BTreeMap<NodeId, LinkAddress>,
    planned_peers: BTreeSet<NodeId>,
    handle: NodeHandle,
    emulation: Option<EmulationConfig>,
    planned_contacts_only: bool,
}

impl PeerDirectory {
    pub fn new(handle: NodeHandle, emulation: Option<EmulationConfig>, planned_contacts_only: bool) -> Self {
        let mut directory = Self {
            snapshot: handle.get_snapshot(),
            resolver: Resolver::load(handle.store.get_directory()),
            addresses: BTreeMap::new(),
            planned_peers: BTreeSet::new(),
            handle,
            emulation,
            planned_contacts_only,
        };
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

    /// Returns the IP addresses that the manifest gives `peer`, as far as its host name has been resolved.
    pub fn list_addresses(&self, peer: NodeId) -> Vec<SocketAddr> {
        self.addresses.get(&peer).map_or_else(Vec::new, |address| self.resolver.resolve_address(address))
    }

    pub fn record_link(&self, peer: NodeId, remote_address: SocketAddr) {
        self.addresses.get(&peer).inspect(|address| self.resolver.record_link(address, remote_address));
    }

    pub fn record_failed_dial(&self, peer: NodeId) {
        self.addresses.get(&peer).inspect(|address| self.resolver.record_failed_dial(address));
    }

    /// Returns the IP addresses that `peer` had before. It may still be there, if its new address is a mistake.
    pub fn list_previous_addresses(&self, peer: NodeId) -> Vec<SocketAddr> {
        let addresses = self.handle.keyring.list_previous_addresses(peer).into_iter();
        addresses
            .filter(|_| self.emulation.is_none())
            .flat_map(|address| self.resolver.resolve_address(&address))
            .collect()
    }

    /// Returns the present addresses of `peer`, and then its previous ones.
    pub fn list_known_addresses(&self, peer: NodeId) -> Vec<SocketAddr> {
        [self.list_addresses(peer), self.list_previous_addresses(peer)].concat()
    }

    /// Returns whether this node and `peer` are robots that meet outside a published contact.
    pub fn is_encounter(&self, peer: NodeId) -> bool {
        [self.handle.id, peer].map(|node| self.snapshot.fleet.get_role(node)) == [Some(Role::Robot); 2]
            && !matches!(self.find_hint(peer, PathKind::Primary), PlanHint::Scheduled(_))
    }

    pub fn has_own_address(&self) -> bool {
        self.addresses.contains_key(&self.handle.id)
    }

    pub fn iter_addressed_peers(&self) -> impl Iterator<Item = NodeId> {
        self.addresses.keys().copied().filter(|peer| *peer != self.handle.id)
    }

    /// Returns whether the plan has any contact with `peer`.
    pub fn is_planned(&self, peer: NodeId) -> bool {
        self.planned_peers.contains(&peer)
    }

    /// A node without an address dials. Otherwise robots dial satellites and stations, satellites dial stations, and
    /// within a role the lower id dials. A revoked peer is dialed only once it has been heard.
    pub fn is_dialer(&self, peer: NodeId) -> bool {
        let has_address = |node| self.addresses.contains_key(&node) && !self.is_revoked(node);
        let get_rank = |node| (has_address(node), self.snapshot.fleet.get_role(node), node);
        !self.is_revoked(peer) && get_rank(self.handle.id) < get_rank(peer)
    }

    pub fn is_revoked(&self, node: NodeId) -> bool {
        self.snapshot.fleet.nodes.get(node.index()).is_some_and(|member| member.is_revoked)
    }

    pub fn find_hint(&self, peer: NodeId, path_kind: PathKind) -> PlanHint {
        let now = self.handle.now();
        match self.snapshot.plan.find_nearest_contact(self.handle.id, peer, now) {
            _ if path_kind == PathKind::Alternative => PlanHint::Unplanned,
            Some(contact) if contact.is_near(now) => PlanHint::Scheduled(*contact),
            Some(contact) => PlanHint::OffSchedule(*contact),
            None => PlanHint::Unplanned,
        }
    }

    fn get_scale(&self) -> LinkScale {
        let payload_scale = self.emulation.as_ref().map_or(1.0, |emulation| emulation.payload_scale);
        LinkScale { speed: self.handle.reporter.clock.speed(), payload_scale }
    }

    pub fn build_profile(&self, peer: NodeId, hint: PlanHint, address: SocketAddr) -> LinkProfile {
        let profile = LinkProfile::new(hint, self.handle.id, self.get_scale(), address.is_ipv4());
        let profile = if self.planned_contacts_only { profile.remove_rate_floor() } else { profile };
        profile.with_beam(self.find_beam_side(peer))
    }

    /// Returns the wire bytes per real second of the beam of `node`, if it is a satellite with one.
    pub fn find_beam_rate(&self, node: NodeId) -> Option<f64> {
        let LinkScale { speed, payload_scale } = self.get_scale();
        let beam = self.snapshot.plan.get_beam(node)?.replace_implausible_values(payload_scale)?;
        (self.snapshot.fleet.get_role(node) == Some(Role::Satellite)).then_some(beam.down_bps as f64 / 8.0 * speed)
    }

    /// As [`Self::find_beam_rate`] for this node, if its beam can multicast.
    pub fn find_multicast_rate(&self) -> Option<f64> {
        let is_multicast = self.snapshot.plan.get_beam(self.handle.id).is_some_and(|beam| beam.is_multicast);
        self.find_beam_rate(self.handle.id).filter(|_| is_multicast)
    }

    pub fn find_beam_side(&self, peer: NodeId) -> BeamSide {
        let find_rate = |satellite, robot| {
            self.find_beam_rate(satellite).filter(|_| self.snapshot.fleet.get_role(robot) == Some(Role::Robot))
        };
        match (find_rate(self.handle.id, peer), find_rate(peer, self.handle.id)) {
            (Some(rate), _) => BeamSide::Own(rate),
            (None, Some(_)) => BeamSide::Peer,
            (None, None) => BeamSide::Neither,
        }
    }

    fn index_peers(&mut self) {
        let Snapshot { fleet, plan, .. } = &*self.snapshot;
        let node = self.handle.id;
        let contacts = plan.iter_contacts(node, Timestamp::MIN, Timestamp::MAX);
        self.planned_peers = contacts.map(|contact| contact.get_peer(node)).collect();
        // A revoked peer may be the only one that can bring the undo of its revocation.
        let members =
            fleet.nodes.iter().zip((0..).map(NodeId)).filter(|(member, id)| {
                !member.is_revoked || member.role != Role::Robot || self.planned_peers.contains(id)
            });
        let addresses = members.filter_map(|(member, id)| match &self.emulation {
            Some(emulation) => Some((id, LinkAddress::Ip(*emulation.peers.get(&member.name)?))),
            None => Some((id, self.handle.keyring.get_address(id)?)),
        });
        self.addresses = addresses.collect();
    }
}
