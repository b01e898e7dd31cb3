//! When to dial each peer of the plan, and when to send it a beacon.
//!
//! Of each pair, one node is the dialer. During a contact it dials afresh until a link opens, because the
//! retransmission timer of an old dial has backed off. The other node sends beacons then, so one right clock is enough.
//! The dialer also sends slow beacons at all times, from [`super::search`], so no right clock is needed at all.
//!
//! Under different manifests, each node may take the other for the dialer. So a node that keeps hearing a peer, and gets
//! no dial from it, dials too.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use cairn_model::fleet::NodeId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::LinkManager;
use crate::link::Link;
use crate::link::beacon::{BeaconKind, ReceivedBeacon};
use crate::link::endpoint::PathKind;

/// The dialer sends beacons for this long before a contact, in case the link opens early.
const CONTACT_LEAD_MS: i64 = 5000;
/// A node dials a peer that should dial it once that has been heard for this long.
const FALLBACK_DELAY_MS: i64 = 5000;
/// A peer that was silent for longer than this, which exceeds the interval of sweeps, counts as heard for the first time.
const MAX_SILENCE_MS: i64 = 150_000;
/// Keeps the first packet of a dial from arriving just before the link opens.
pub const START_MARGIN: Duration = Duration::from_millis(1);

/// The latest dial or beacon to one peer.
#[derive(Default)]
pub struct Attempt {
    next_beacon_at: Option<Instant>,
    next_dial_at: Option<Instant>,
    /// Set until the manager has taken the dial's result. A dial in between would replace the link that just opened.
    pub is_dialing: bool,
    dial_count: u32,
    /// The dials since the last link, or since a beacon showed that the peer has come up.
    unlinked_dial_count: u32,
    /// When a peer that should dial was first and last heard, since its last dial.
    heard_period: Option<(Instant, Instant)>,
    /// Where the peer was last heard. It serves one dial, so a false one cannot displace the manifest's addresses.
    heard_address: Option<SocketAddr>,
    next_duplicate_answer_at: Option<Instant>,
    /// When the answer to the running dial is overdue, and what ends the dial if it is still unanswered.
    dial_interrupt: Option<(Instant, oneshot::Sender<()>)>,
    /// A beacon interrupts one dial per link at most, so that a slow link, or forged beacons, cannot prevent all.
    was_dial_interrupted: bool,
}

impl Attempt {
    /// Allows one per `interval`, because anyone can claim a dial, from any source address.
    pub fn allow_duplicate_answer(&mut self, interval: Duration) -> bool {
        let is_allowed = self.next_duplicate_answer_at <= Some(Instant::now());
        if is_allowed {
            self.next_duplicate_answer_at = Some(Instant::now() + interval);
        }
        is_allowed
    }

    pub fn record_link(&mut self) {
        (self.was_dial_interrupted, self.unlinked_dial_count, self.heard_period) = (false, 0, None);
    }

    pub fn record_incoming_dial(&mut self) {
        self.heard_period = None;
    }

    /// A peer that has just come up missed the running dial, whose retransmissions have backed off.
    fn interrupt_overdue_dial(&mut self) {
        // A peer that is heard during the first dial was probably up already, behind a slow link.
        self.was_dial_interrupted |= self.is_dialing && self.unlinked_dial_count == 1;
        if !self.was_dial_interrupted
            && let Some((_, interrupt)) = self.dial_interrupt.take_if(|(overdue_at, _)| *overdue_at <= Instant::now())
            && interrupt.send(()).is_ok()
        {
            (self.was_dial_interrupted, self.next_dial_at, self.unlinked_dial_count) = (true, None, 0);
        }
    }
}

impl LinkManager {
    /// Makes the attempts that are due, and returns when to run again.
    pub(super) fn follow_schedule(&mut self) -> Instant {
        self.refresh_snapshot();
        self.review_links();
        self.sample_traffic();
        let (clock, node, plan) =
            (self.handle.reporter.clock.clone(), self.handle.id, self.directory.snapshot.plan.clone());
        let (now, real_now) = (clock.now(), Instant::now());
        // Running at least once a second also catches steps of the machine's clock, and new plans.
        let mut wake_at = self.search_for_peers(now).min(real_now + Duration::from_secs(1));
        let horizon = now + CONTACT_LEAD_MS + (clock.speed() * 1000.0) as i64;
        let mut is_contact_imminent = false;
        for contact in plan.iter_contacts(node, now, horizon) {
            let (peer, wait_ms) = (contact.get_peer(node), contact.start_at - now);
            let is_covered = |link: &Arc<Link>| link.contact.is_none_or(|linked| linked.end_at > contact.start_at);
            if self.links.get(&peer).is_some_and(is_covered) {
                continue;
            }
            is_contact_imminent |= wait_ms > 0;
            let is_dialer = self.directory.is_dialer(peer);
            let first_attempt_ms = match (is_dialer, contact.start_at <= self.started_at) {
                (true, _) => wait_ms - CONTACT_LEAD_MS,
                (false, true) => wait_ms,
                // The first beacon leaves time for the first dial, unless this node started too late for that.
                (false, false) => wait_ms + 1000,
            };
            for delay_ms in [first_attempt_ms, wait_ms].into_iter().filter(|delay_ms| *delay_ms > 0) {
                wake_at = wake_at.min(real_now + clock.to_real_duration(delay_ms) + START_MARGIN);
            }
            let next_at = match (is_dialer && wait_ms <= 0, first_attempt_ms <= 0) {
                (true, _) => self.dial_peer(peer),
                (false, true) => {
                    self.send_limited_beacon(peer, BeaconKind::Presence, &self.directory.list_addresses(peer), None)
                }
                (false, false) => None,
            };
            wake_at = wake_at.min(next_at.unwrap_or(wake_at));
        }
        // Each time, because a new position or intent names other areas.
        if is_contact_imminent {
            self.handle.reporter.submit_command(|driver| driver.node.prepare_forecast());
        }
        wake_at
    }

    /// Sends a beacon to each of `addresses`, at most once a second per peer. Returns when the next is due.
    pub(super) fn send_limited_beacon(
        &mut self,
        peer: NodeId,
        kind: BeaconKind,
        addresses: &[SocketAddr],
        local_ip: Option<IpAddr>,
    ) -> Option<Instant> {
        if addresses.is_empty() {
            return None;
        }
        let interval = self.to_real_interval(1000);
        let attempt = self.attempts.entry(peer).or_default();
        if attempt.next_beacon_at <= Some(Instant::now()) {
            addresses.iter().for_each(|address| self.endpoint.send_beacon(kind, *address, local_ip));
            attempt.next_beacon_at = Some(Instant::now() + interval);
        }
        attempt.next_beacon_at
    }

    /// `source` can be forged, so it is dialed only if the manifest lists it.
    pub(super) fn handle_presence(&mut self, &ReceivedBeacon { beacon, source, local_ip }: &ReceivedBeacon) {
        let (sender, addresses) = (beacon.sender, self.directory.list_known_addresses(beacon.sender));
        let (is_dialer, is_linked) = (self.directory.is_dialer(sender), self.links.contains_key(&sender));
        let is_listed = addresses.contains(&source);
        // If the manifest's address is wrong, the answer makes the sender dial.
        if !is_dialer || !(is_linked || is_listed || addresses.is_empty()) {
            self.send_limited_beacon(sender, BeaconKind::Presence, &[source], local_ip);
        }
        if !is_linked && (is_dialer || self.poll_fallback_dial(sender)) {
            self.dial_responder(sender, is_listed.then_some(source));
        }
    }

    /// Notes a beacon of `peer`, which should dial this node and has no link. Returns whether this node should dial.
    pub(super) fn poll_fallback_dial(&mut self, peer: NodeId) -> bool {
        let [delay, max_silence] = [FALLBACK_DELAY_MS, MAX_SILENCE_MS].map(|node_ms| self.to_real_interval(node_ms));
        let (heard_period, now) = (&mut self.attempts.entry(peer).or_default().heard_period, Instant::now());
        let first_at = heard_period.filter(|(_, last_at)| now <= *last_at + max_silence).map_or(now, |period| period.0);
        *heard_period = Some((first_at, now));
        // A robot that has no turn for this one rightly does not dial.
        now >= first_at + delay && !self.directory.is_encounter(peer)
    }

    /// Dials a peer that has just been heard, at `heard_address` or else at an address of the manifest.
    pub(super) fn dial_responder(&mut self, peer: NodeId, heard_address: Option<SocketAddr>) {
        let attempt = self.attempts.entry(peer).or_default();
        attempt.heard_address = heard_address;
        attempt.interrupt_overdue_dial();
        self.dial_peer(peer);
    }

    /// Starts a dial, unless the last one is running or too recent. Returns when to call again; a dial that fails also
    /// causes a call.
    fn dial_peer(&mut self, peer: NodeId) -> Option<Instant> {
        let attempt = self.attempts.entry(peer).or_default();
        if attempt.is_dialing {
            return None;
        } else if attempt.next_dial_at > Some(Instant::now()) {
            return attempt.next_dial_at;
        }
        if attempt.heard_address.is_none() {
            // A beacon, unlike a dial, delays no dial of the current address. A peer that answers it is dialed there.
            for address in self.directory.list_previous_addresses(peer) {
                self.endpoint.send_beacon(BeaconKind::Presence, address, None);
            }
        }
        let addresses = self.directory.list_addresses(peer);
        let listed_address = addresses.get(attempt.dial_count as usize % addresses.len().max(1));
        let address = attempt.heard_address.take().or(listed_address.copied())?;
        if !self.admit_handshake(peer) {
            return None;
        }
        let is_listed = self.directory.list_known_addresses(peer).contains(&address);
        let is_only_path = addresses.is_empty() && !self.links.contains_key(&peer);
        let path_kind = if is_listed || is_only_path { PathKind::Primary } else { PathKind::Alternative };
        let profile = self.directory.build_profile(self.directory.find_hint(peer, path_kind), address);
        if profile.is_lossy() {
            self.endpoint.duplicate_handshake(address);
        }
        let attempt = self.attempts.entry(peer).or_default();
        attempt.next_dial_at = Some(Instant::now() + profile.get_dial_interval());
        attempt.dial_count += 1;
        let timing = profile.get_dial_timing(attempt.unlinked_dial_count / addresses.len().max(1) as u32);
        attempt.unlinked_dial_count += 1;
        let interrupt = self.endpoint.dial_peer(peer, address, path_kind, &profile, timing);
        attempt.dial_interrupt = Some((Instant::now() + profile.get_answer_timeout(), interrupt));
        attempt.is_dialing = true;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beacon_interrupts_only_the_first_overdue_dial() {
        let mut attempt = Attempt::default();
        let interruptions = [3600, 0, 0].map(|overdue_after_s| {
            let (interrupt, mut interrupted) = oneshot::channel();
            attempt.dial_interrupt = Some((Instant::now() + Duration::from_secs(overdue_after_s), interrupt));
            attempt.interrupt_overdue_dial();
            interrupted.try_recv().is_ok()
        });
        assert_eq!(interruptions, [false, true, false]);
    }
}
