//! When to dial each peer, and when to send it a beacon.
//!
//! Of each pair, one node is the dialer. During a contact it dials afresh until a link opens, because the
//! retransmission timer of an old dial has backed off. The other node sends beacons then, so one right clock is enough.
//! The dialer also sends slow beacons at all times, which the other node answers, so no right clock is needed at all.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::LinkManager;
use crate::handle::Snapshot;
use crate::link::Link;
use crate::link::socket::Beacon;

/// The dialer sends beacons for this long before a contact, in case the link opens early.
pub const CONTACT_LEAD_MS: i64 = 5000;
/// The interval of beacons to all peers while links open on schedule, and while they do not.
const SLOW_SWEEP_INTERVAL_MS: i64 = 60_000;
const FAST_SWEEP_INTERVAL_MS: i64 = 8000;
const MIN_REAL_INTERVAL: Duration = Duration::from_millis(100);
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
    /// When the answer to the running dial is overdue, and what ends the dial if it is still unanswered.
    dial_interrupt: Option<(Instant, oneshot::Sender<()>)>,
    /// A beacon interrupts one dial per link at most, so that a slow link, or forged beacons, cannot prevent all.
    pub was_dial_interrupted: bool,
    /// The start of the latest contact for which the state machine was asked to prepare.
    prepared_for: Option<Timestamp>,
}

impl Attempt {
    /// A peer that has just come up missed the running dial, whose retransmissions have backed off.
    fn interrupt_overdue_dial(&mut self) {
        if !self.was_dial_interrupted
            && let Some((_, interrupt)) = self.dial_interrupt.take_if(|(overdue_at, _)| *overdue_at <= Instant::now())
            && interrupt.send(()).is_ok()
        {
            (self.was_dial_interrupted, self.next_dial_at) = (true, None);
        }
    }
}

impl LinkManager {
    /// Makes the attempts that are due, and returns when to run again.
    pub(super) fn follow_schedule(&mut self) -> Instant {
        self.refresh_snapshot();
        let (clock, node, plan) =
            (self.handle.reporter.clock.clone(), self.handle.id, self.directory.snapshot.plan.clone());
        let (now, real_now) = (clock.now(), Instant::now());
        // Running at least once a second also catches steps of the machine's clock, and new plans.
        let mut wake_at = self.sweep_peers(now).min(real_now + Duration::from_secs(1));
        let horizon = now + CONTACT_LEAD_MS + (clock.speed() * 1000.0) as i64;
        for contact in plan.iter_contacts(node, now, horizon) {
            let (peer, wait_ms) = (contact.get_peer(node), contact.start_at - now);
            let is_covered = |link: &Arc<Link>| link.contact.is_none_or(|linked| linked.end_at > contact.start_at);
            if self.links.get(&peer).is_some_and(is_covered) {
                continue;
            }
            if self.attempts.entry(peer).or_default().prepared_for.replace(contact.start_at) != Some(contact.start_at) {
                self.handle.reporter.submit_command(|driver| driver.node.prepare_forecast());
            }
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
                    self.directory.addresses.get(&peer).copied().and_then(|address| self.send_beacon(peer, address))
                }
                (false, false) => None,
            };
            wake_at = wake_at.min(next_at.unwrap_or(wake_at));
        }
        wake_at
    }

    /// Sends a beacon to every peer that this node dials, if that is due. Returns when it is next due.
    fn sweep_peers(&mut self, now: Timestamp) -> Instant {
        let Snapshot { fleet, plan, .. } = &*self.directory.snapshot;
        let has_next_contact = plan.iter_contacts(self.handle.id, now, now + fleet.cycle_ms).next().is_some();
        let is_plan_trusted = has_next_contact && self.was_last_link_scheduled;
        let interval_ms = if is_plan_trusted { SLOW_SWEEP_INTERVAL_MS } else { FAST_SWEEP_INTERVAL_MS };
        let interval = self.handle.reporter.clock.to_real_duration(interval_ms).max(MIN_REAL_INTERVAL);
        if let Some(swept_at) = self.swept_at.filter(|swept_at| swept_at.elapsed() < interval) {
            return swept_at + interval;
        }
        for (peer, address) in &self.directory.addresses {
            let is_relay = fleet.get_role(*peer) != Some(Role::Robot);
            let is_candidate = self.directory.planned_peers.contains(peer) || (is_relay && !is_plan_trusted);
            if is_candidate && self.directory.is_dialer(*peer) && !self.links.contains_key(peer) {
                self.socket.send_beacon(self.handle.id, *address);
            }
        }
        *self.swept_at.insert(Instant::now()) + interval
    }

    /// Sends at most one beacon a second to `peer`. Returns when the next is due.
    fn send_beacon(&mut self, peer: NodeId, address: SocketAddr) -> Option<Instant> {
        let attempt = self.attempts.entry(peer).or_default();
        if attempt.next_beacon_at <= Some(Instant::now()) {
            self.socket.send_beacon(self.handle.id, address);
            let interval = self.handle.reporter.clock.to_real_duration(1000).max(MIN_REAL_INTERVAL);
            attempt.next_beacon_at = Some(Instant::now() + interval);
        }
        attempt.next_beacon_at
    }

    pub(super) fn handle_beacon(&mut self, &Beacon { sender, source }: &Beacon) {
        if sender == self.handle.id || self.directory.snapshot.fleet.get_role(sender).is_none() {
            return;
        }
        if !self.directory.is_dialer(sender) {
            self.send_beacon(sender, source);
        } else if !self.links.contains_key(&sender) {
            self.attempts.entry(sender).or_default().interrupt_overdue_dial();
            self.dial_peer(sender);
        }
    }

    /// Starts a dial, unless the last one is running or too recent. Returns when to call again; a dial that fails also
    /// causes a call.
    fn dial_peer(&mut self, peer: NodeId) -> Option<Instant> {
        let (address, attempt) = (*self.directory.addresses.get(&peer)?, self.attempts.entry(peer).or_default());
        if attempt.is_dialing {
            return None;
        } else if attempt.next_dial_at > Some(Instant::now()) {
            return attempt.next_dial_at;
        }
        let (_, profile) = self.directory.find_profile(Some(peer), address);
        attempt.next_dial_at = Some(Instant::now() + profile.get_dial_interval());
        attempt.dial_count += 1;
        // A link that is much slower than published answers only the long dials.
        let timeout_factor = if attempt.dial_count.is_multiple_of(4) { 4 } else { 1 };
        let interrupt = self.endpoint.dial_peer(peer, address, &profile, timeout_factor * profile.get_dial_timeout());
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
