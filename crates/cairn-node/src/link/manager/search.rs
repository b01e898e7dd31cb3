//! The beacons that look for links outside the published contacts: sweeps over the manifest's addresses, and discovery.
//!
//! Every 8 to 60 s, each node sends a beacon to all satellites, stations and planned peers, at their present and two
//! previous addresses.

use std::time::Duration;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::{DISCOVERY_INTERVAL_MS, SCHEDULE_TOLERANCE_MS};
use tokio::time::Instant;

use super::LinkManager;
use crate::handle::Snapshot;
use crate::link::beacon::{Beacon, BeaconKind, ReceivedBeacon};

/// A sweep takes this long per peer, which holds it to 160 bytes a second: 15 s for 60 satellites and 12 stations.
const SWEEP_MS_PER_PEER: i64 = 200;
/// The longest interval between sweeps while links open on schedule, and while they do not.
const MAX_SWEEP_INTERVAL_MS: i64 = 60_000;
const MAX_OFF_SCHEDULE_SWEEP_INTERVAL_MS: i64 = 8000;
/// A path with a shorter round trip is neither slow nor full.
const MIN_SLOW_RTT: Duration = Duration::from_millis(5);

/// When each kind of search is next due. `None` means at once.
#[derive(Default)]
pub struct SearchTimers {
    sweep_at: Option<Instant>,
    probe_at: Option<Instant>,
}

impl LinkManager {
    /// Sends the beacons that are due, and returns when to run again.
    pub(super) fn search_for_peers(&mut self, now: Timestamp) -> Instant {
        let real_now = Instant::now();
        let sweep_at = match self.search_timers.sweep_at {
            Some(sweep_at) if sweep_at > real_now => sweep_at,
            _ => real_now + self.sweep_peers(now),
        };
        let probe_at = match self.search_timers.probe_at {
            Some(probe_at) if probe_at > real_now => probe_at,
            _ => real_now + self.probe_likely_peers(now),
        };
        self.search_timers = SearchTimers { sweep_at: Some(sweep_at), probe_at: Some(probe_at) };
        self.solicit_beacons(now).into_iter().fold(sweep_at.min(probe_at), Instant::min)
    }

    /// A dialer takes its peer's beacons as evidence that failed dials were lost. A node without an address gets one only as
    /// an answer, so it sends one a second during each unlinked contact. Returns when the next is due.
    fn solicit_beacons(&mut self, now: Timestamp) -> Option<Instant> {
        if self.directory.has_own_address() {
            return None;
        }
        let (node, plan) = (self.handle.id, self.directory.snapshot.plan.clone());
        let mut peers: Vec<_> = plan.iter_contacts(node, now, now).map(|contact| contact.get_peer(node)).collect();
        peers.retain(|peer| !self.links.contains_key(peer));
        let send_beacon =
            |peer| self.send_limited_beacon(peer, BeaconKind::Presence, &self.directory.list_addresses(peer), None);
        peers.into_iter().filter_map(send_beacon).min()
    }

    /// Sends a beacon to every satellite, station and planned peer. That includes those that should dial this node, because
    /// their manifest may say otherwise. Returns the time until the next sweep.
    fn sweep_peers(&mut self, now: Timestamp) -> Duration {
        let Snapshot { fleet, plan, .. } = &*self.directory.snapshot;
        let has_next_contact = plan.iter_contacts(self.handle.id, now, now + fleet.cycle_ms).next().is_some();
        let is_plan_trusted = has_next_contact && self.was_last_link_scheduled;
        let max_interval_ms = if is_plan_trusted { MAX_SWEEP_INTERVAL_MS } else { MAX_OFF_SCHEDULE_SWEEP_INTERVAL_MS };
        let is_candidate =
            |peer: &NodeId| fleet.get_role(*peer) != Some(Role::Robot) || self.directory.is_planned(*peer);
        let peers: Vec<_> = self.directory.iter_addressed_peers().filter(is_candidate).collect();
        peers.iter().for_each(|peer| self.send_beacons_unless_linked(*peer));
        self.to_real_interval(
            (peers.len() as i64 * SWEEP_MS_PER_PEER).clamp(2 * DISCOVERY_INTERVAL_MS, max_interval_ms),
        )
    }

    /// Sends discovery's probes, and a beacon to each dialed peer whose contact could be open early or late. Returns the
    /// time until it is due again.
    fn probe_likely_peers(&mut self, now: Timestamp) -> Duration {
        let node = self.handle.id;
        let plan = self.directory.snapshot.plan.clone();
        let contacts = plan.iter_contacts(node, now - SCHEDULE_TOLERANCE_MS, now + SCHEDULE_TOLERANCE_MS);
        let mut peers: Vec<_> = contacts.map(|contact| contact.get_peer(node)).collect();
        peers.retain(|peer| self.directory.is_dialer(*peer));
        peers.sort_unstable();
        peers.dedup();
        peers.into_iter().for_each(|peer| self.send_beacons_unless_linked(peer));

        for destination in self.discovery.prepare_destinations(&self.directory.resolver) {
            if !self.links.values().any(|link| link.connection.remote_address() == destination) {
                self.endpoint.send_beacon(
                    BeaconKind::Probe(self.discovery.compute_challenge(destination)),
                    destination,
                    None,
                );
            }
        }
        self.to_real_interval(DISCOVERY_INTERVAL_MS)
    }

    fn send_beacons_unless_linked(&mut self, peer: NodeId) {
        if !self.links.contains_key(&peer) && self.is_within_contact_limit(peer) {
            for address in self.directory.list_known_addresses(peer) {
                self.endpoint.send_beacon(BeaconKind::Presence, address, None);
            }
        }
    }

    /// Handles a probe or an echo. The dialer of the pair probes `source` until that echoes its own cookie, and then dials
    /// it. The other node echoes, and does the same if no dial follows.
    pub(super) fn handle_discovery_beacon(&mut self, received: &ReceivedBeacon) {
        let ReceivedBeacon { beacon: Beacon { sender, kind }, source, local_ip } = *received;
        let (BeaconKind::Probe(challenge) | BeaconKind::Echo(challenge)) = kind else { return };
        let now = Instant::now();
        let lacks_turn = self.directory.is_encounter(sender) && !self.neighbors.has_turn_for(sender, now);
        if !self.discovery.is_own_fleet(&challenge) || lacks_turn {
            return;
        }
        let is_worth_dialing = self.links.get(&sender).is_none_or(|link| {
            // A link that is paced at a published rate builds no queue, however much data waits.
            let is_limited = link.contact.is_some() || link.connection.rtt() > MIN_SLOW_RTT;
            is_limited && self.neighbors.is_path_worth_trying(sender, source, now)
        });
        let is_dialer = self.directory.is_dialer(sender);
        if !is_dialer && matches!(kind, BeaconKind::Probe(_)) {
            self.endpoint.send_beacon(BeaconKind::Echo(challenge), source, local_ip);
        }
        let is_robot = self.directory.snapshot.fleet.get_role(self.handle.id) == Some(Role::Robot);
        if (self.discovery.is_enabled() || !is_robot)
            && is_worth_dialing
            && (is_dialer || (!self.links.contains_key(&sender) && self.poll_fallback_dial(sender)))
        {
            let source_challenge = self.discovery.compute_challenge(source);
            if kind == BeaconKind::Echo(source_challenge) {
                self.dial_responder(sender, Some(source));
            } else {
                self.send_limited_beacon(sender, BeaconKind::Probe(source_challenge), &[source], local_ip);
            }
        }
    }
}
