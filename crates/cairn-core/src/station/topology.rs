//! Which stations the terrestrial links connect to this one, over any number of hops.
//!
//! Stations exchange distance vectors in [`Neighbors`]. A route has fewer hops than the fleet has stations, so the routes to
//! a station that has left expire after that many announcements, of which a station sends one per tick. A peer of 0.4.0
//! states only its own neighbours, so routes through it end there. See journal/ground-network.md.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Message, Neighbors, StationRoute};

use super::backbone::Backbone;
use crate::context::Context;
use crate::link::connection::Link;
use crate::link::table::LinkTable;

/// By station: the length of the shortest route to it.
type HopCounts = BTreeMap<NodeId, u32>;

#[derive(Clone, Copy, Default, PartialEq)]
struct LinkCondition {
    is_slow: bool,
    /// See [`Backbone::is_forwarding`].
    is_forwarding: bool,
    is_lagging: bool,
    /// Whether the peer stores what it is sent. One that is full, or whose writes fail, forwards nothing.
    is_peer_storing: bool,
}

impl LinkCondition {
    fn new(link: &Link, backbone: &Backbone) -> Self {
        Self {
            is_slow: backbone.is_slow(link.peer()),
            is_forwarding: backbone.is_forwarding(link.peer()),
            is_lagging: backbone.is_lagging(link.peer()),
            is_peer_storing: !link.scheduler().is_peer_full() && !link.scheduler().has_recent_resend(),
        }
    }
}

/// The station at the other end of an open link.
#[derive(Default)]
struct Peer {
    condition: LinkCondition,
    /// Its routes over all open links, and over those that forward its payloads.
    connected: HopCounts,
    supplied: HopCounts,
    /// Whether it has been sent [`Topology::announcement`].
    is_informed: bool,
}

#[derive(Default)]
pub struct Topology {
    peers: BTreeMap<NodeId, Peer>,
    /// The routes over all open links, which carry records.
    connected: HopCounts,
    /// The routes over the links that keep up with this station's payloads.
    supplied: HopCounts,
    /// When the keys of `connected` last changed.
    changed_at: Option<Timestamp>,
    announcement: Neighbors,
    has_new_routes: bool,
}

impl Topology {
    /// Returns whether open terrestrial links lead to `station`, however slow they are.
    pub fn is_connected(&self, station: NodeId) -> bool {
        self.connected.contains_key(&station)
    }

    /// Returns when a station last joined or left the connected ones.
    pub fn changed_at(&self) -> Option<Timestamp> {
        self.changed_at
    }

    /// Returns the *remote* stations: those to which no route of terrestrial links keeps up with this station's payloads.
    pub fn list_remote_stations(&self, context: &Context) -> Vec<NodeId> {
        let stations = context.fleet().iter_role(Role::Station);
        stations.filter(|station| *station != context.id() && !self.supplied.contains_key(station)).collect()
    }

    /// Returns the number of stations whose uploads reach `peer` over its link to this station, which is one of them.
    pub fn count_sources(&self, peer: NodeId) -> usize {
        let Some(state) = self.peers.get(&peer) else { return 1 };
        let is_upstream = |(station, hop_count): &(&NodeId, &u32)| {
            **station != peer && state.connected.get(station).is_some_and(|other_count| other_count > hop_count)
        };
        1 + self.connected.iter().filter(is_upstream).count()
    }

    /// Applies the statement of the linked station `peer`.
    pub fn receive_neighbors(&mut self, context: &Context, peer: NodeId, neighbors: &Neighbors) {
        let direct =
            neighbors.stations.iter().map(|&station| StationRoute { station, hop_count: 1, supply_hop_count: 1 });
        let (mut connected, mut supplied) = (HopCounts::new(), HopCounts::new());
        for route in neighbors.routes.iter().copied().chain(direct) {
            let Ok(station) = u16::try_from(route.station).map(NodeId) else { continue };
            connected.insert(station, route.hop_count);
            supplied.extend((route.supply_hop_count > 0).then_some((station, route.supply_hop_count)));
        }
        if let Some(state) = self.peers.get_mut(&peer) {
            (state.connected, state.supplied) = (connected, supplied);
            self.compute_routes(context);
        }
    }

    /// Reads the open links and their conditions, and sends the routes to each peer that lacks them. Returns whether
    /// they have changed since the last call.
    pub fn update_links(&mut self, context: &Context, links: &mut LinkTable, backbone: &Backbone) -> bool {
        let previous_count = self.peers.len();
        self.peers.retain(|peer, _| links.get(*peer).is_some());
        let mut has_changed = self.peers.len() != previous_count;
        for link in links.iter().filter(|link| link.is_backbone()) {
            let is_new = !self.peers.contains_key(&link.peer());
            let (state, condition) = (self.peers.entry(link.peer()).or_default(), LinkCondition::new(link, backbone));
            has_changed |= std::mem::replace(&mut state.condition, condition) != condition || is_new;
        }
        if has_changed {
            self.compute_routes(context);
        }
        for (peer, state) in self.peers.iter_mut().filter(|(_, state)| !state.is_informed) {
            links[*peer].send_urgent(Message::Neighbors(self.announcement.clone()));
            state.is_informed = true;
        }
        std::mem::take(&mut self.has_new_routes)
    }

    /// Call it after a change of the fleet's stations.
    pub fn compute_routes(&mut self, context: &Context) {
        let connected = self.merge_routes(context, |peer| Some(Some(&peer.connected)));
        if !connected.keys().eq(self.connected.keys()) {
            self.changed_at = Some(context.now);
        }
        self.connected = connected;
        let merge_supplied = |is_usable: fn(LinkCondition) -> bool| {
            self.merge_routes(context, |peer| {
                is_usable(peer.condition).then(|| peer.condition.is_peer_storing.then_some(&peer.supplied))
            })
        };
        // A station whose reads fail can relay nothing either, so only the others act on that.
        let (supplied, forwarded) =
            (merge_supplied(|condition| !condition.is_slow), merge_supplied(|condition| condition.is_forwarding));
        self.supplied = supplied;
        let list_peers = |is_listed: fn(LinkCondition) -> bool| {
            self.peers.iter().filter(|(_, state)| is_listed(state.condition)).map(|(peer, _)| peer.0.into()).collect()
        };
        let to_route = |(station, &hop_count): (&NodeId, &u32)| StationRoute {
            station: station.0.into(),
            hop_count,
            supply_hop_count: forwarded.get(station).copied().unwrap_or(0),
        };
        let announcement = Neighbors {
            stations: list_peers(|condition| condition.is_forwarding),
            lagging: list_peers(|condition| condition.is_lagging),
            routes: self.connected.iter().map(to_route).filter(|route| route.supply_hop_count != 1).collect(),
        };
        if announcement != self.announcement {
            (self.announcement, self.has_new_routes) = (announcement, true);
            self.peers.values_mut().for_each(|state| state.is_informed = false);
        }
    }

    /// `get_routes` returns `None` for a peer whose link does not count, and otherwise its routes, if those count.
    fn merge_routes(&self, context: &Context, get_routes: impl Fn(&Peer) -> Option<Option<&HopCounts>>) -> HopCounts {
        let station_count = context.fleet().iter_role(Role::Station).count() as u32;
        let mut merged = HopCounts::new();
        for (peer, routes) in self.peers.iter().filter_map(|(peer, state)| Some((peer, get_routes(state)?))) {
            for (&station, hop_count) in routes.into_iter().flatten().chain([(peer, &0)]) {
                let hop_count = hop_count.saturating_add(1);
                let is_other_station =
                    station != context.id() && context.fleet().get_role(station) == Some(Role::Station);
                if is_other_station && hop_count < station_count {
                    merged.entry(station).and_modify(|count| *count = hop_count.min(*count)).or_insert(hop_count);
                }
            }
        }
        merged
    }
}
