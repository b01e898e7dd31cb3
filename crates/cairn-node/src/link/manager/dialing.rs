//! When to dial each peer of the plan, and when to send it a beacon.
//!
//! Of each pair, one node is the dialer. During a contact it dials afresh until a link opens, because the
//! retransmission timer of an old dial has backed off. The other node sends beacons then, so one right clock is enough.
//! The dialer also sends slow beacons at all times, from [`super::search`], so no right clock is needed at all.
//!
//! Under different manifests, each node may take the other for the dialer. So a node that keeps hearing a peer, and gets
//! no dial from it, dials too.
//!
//! The dialer is the node without an address, or else the first in the order robot, satellite, station, or else the one
//! enrolled first. During a planned contact it dials until a link opens, after closing a link that remains from an
//! earlier contact. The other node's beacons come once a second. A dialer without an address sends them itself, and is
//! answered. A beacon is answered from the address that it was sent to.
//!
//! A dial lasts 6.6 s and sends three datagrams, which a link of 4.8 kbit/s carries whatever its published rate. Dials
//! are shorter and repeat their packets under high loss, and longer on a link that earlier ones have filled.
//!
//! The dialer sends a beacon every 4 s within 10 minutes of a contact, so a pass that opens late waits up to 4.4 s for
//! a dial.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use cairn_model::fleet::NodeId;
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
/// A failed handshake is evidence of loss for this long, which exceeds two long dials.
pub const LOSS_EVIDENCE_MS: i64 = 15_000;
/// A late answer is evidence of a full queue for this long.
const JAM_EVIDENCE_MS: i64 = 60_000;
/// One late answer may be the repeat of a lost one.
const MIN_LATE_ANSWER_COUNT: usize = 2;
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
    /// The dials since the last link, from the first that was sent while the peer was heard. It shows loss, not an outage.
    lost_dial_count: u32,
    /// When the running dial repeats its first datagram, and when the peer that it dials was last heard.
    repetition_at: Option<Instant>,
    heard_at: Option<Instant>,
    /// When the peer last dialed, since the last link.
    incoming_dial_at: Option<Instant>,
    /// When a peer that should dial was first and last heard, since its last dial.
    heard_period: Option<(Instant, Instant)>,
    /// Where the peer was last heard. It serves one dial, so a false one cannot displace the manifest's addresses.
    heard_address: Option<SocketAddr>,
    next_duplicate_answer_at: Option<Instant>,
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
        (self.lost_dial_count, self.incoming_dial_at, self.heard_period) = (0, None, None);
        self.heard_at = None;
    }

    /// Returns whether the peer's previous dial has failed too, at most `max_age` ago.
    pub fn record_incoming_dial(&mut self, now: Instant, max_age: Duration) -> bool {
        self.heard_period = None;
        self.incoming_dial_at.replace(now).is_some_and(|dialed_at| now <= dialed_at + max_age)
    }

    fn record_beacon(&mut self, now: Instant) {
        self.heard_at = Some(now);
        if self.is_dialing && Some(now) < self.repetition_at {
            self.lost_dial_count = self.lost_dial_count.max(1);
        }
    }

    pub fn finish_dial(&mut self, is_answer_lost: bool) {
        self.is_dialing = false;
        if is_answer_lost {
            (self.heard_at, self.lost_dial_count) = (Some(Instant::now()), self.lost_dial_count.max(1));
        }
    }

    /// Counts a new dial. Returns how many have failed in a row since the peer was heard, within `max_silence`.
    fn count_lost_dials(&mut self, now: Instant, max_silence: Duration) -> u32 {
        let is_heard = self.heard_at.is_some_and(|heard_at| now <= heard_at + max_silence);
        let lost_count = if is_heard { self.lost_dial_count } else { 0 };
        self.lost_dial_count = lost_count + u32::from(lost_count > 0);
        lost_count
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
        wake_at = wake_at.min(self.enforce_contact_limit().unwrap_or(wake_at));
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
        if addresses.is_empty() || !self.is_within_contact_limit(peer) {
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

    /// Dials a peer that has just been heard, at `heard_address` or else at an address of the manifest. A running dial
    /// continues, because it or its answer may still be crossing a slow link.
    pub(super) fn dial_responder(&mut self, peer: NodeId, heard_address: Option<SocketAddr>) {
        let attempt = self.attempts.entry(peer).or_default();
        attempt.heard_address = heard_address;
        attempt.record_beacon(Instant::now());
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
        // The link of an earlier contact may have outlasted the gap, and on a slow path its payloads would starve the dial.
        if let Some(link) = self.links.get(&peer).filter(|link| link.connection.remote_address() == address) {
            link.close("");
        }
        let is_listed = self.directory.list_known_addresses(peer).contains(&address);
        let is_only_path = addresses.is_empty() && !self.links.contains_key(&peer);
        let path_kind = if is_listed || is_only_path { PathKind::Primary } else { PathKind::Alternative };
        let mut profile = self.directory.build_profile(peer, self.directory.find_hint(peer, path_kind), address);
        let (now, max_silence) = (Instant::now(), self.to_real_interval(LOSS_EVIDENCE_MS));
        let late_count = self.endpoint.count_late_answers(address, self.to_real_interval(JAM_EVIDENCE_MS));
        let attempt = self.attempts.entry(peer).or_default();
        let lost_count = attempt.count_lost_dials(now, max_silence) / addresses.len().max(1) as u32;
        let is_jammed = late_count >= MIN_LATE_ANSWER_COUNT;
        if lost_count > 0 && !is_jammed {
            profile = profile.assume_high_loss();
        }
        if profile.is_lossy() {
            self.endpoint.duplicate_handshake(address);
        }
        let timing = if is_jammed {
            profile.get_dial_timing(0).stretch_durations()
        } else {
            profile.get_dial_timing(lost_count)
        };
        attempt.next_dial_at = Some(now + profile.get_dial_interval());
        attempt.repetition_at = Some(now + 3 * timing.initial_rtt);
        attempt.dial_count += 1;
        self.endpoint.dial_peer(peer, address, path_kind, &profile, timing);
        attempt.is_dialing = true;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_AGE: Duration = Duration::from_secs(15);

    #[test]
    fn failed_dials_show_loss_only_if_the_peer_was_heard_before_the_last_datagram() {
        let start = Instant::now();
        let to_instant = |time_s| start + Duration::from_secs(time_s);
        for (heard_s, expected) in [(1, [1, 2, 0]), (3, [0, 0, 0])] {
            let mut attempt = Attempt { is_dialing: true, repetition_at: Some(to_instant(2)), ..Attempt::default() };
            attempt.record_beacon(to_instant(heard_s));
            assert_eq!([7, 10, 20].map(|time_s| attempt.count_lost_dials(to_instant(time_s), MAX_AGE)), expected);
        }
    }

    #[test]
    fn incoming_dial_shows_loss_only_soon_after_another_without_a_link() {
        let (mut attempt, start) = (Attempt::default(), Instant::now());
        let to_instant = |time_s| start + Duration::from_secs(time_s);
        assert_eq!(
            [0, 7, 30].map(|time_s| attempt.record_incoming_dial(to_instant(time_s), MAX_AGE)),
            [false, true, false]
        );
        attempt.record_link();
        assert!(!attempt.record_incoming_dial(to_instant(31), MAX_AGE));
    }
}
