//! Decides which discovered peers get a link, and over which path. It does no I/O.
//!
//! Robots in one camp share one radio channel, and the handshakes and summaries of all pairs would fill it. So a robot
//! links with at most [`MAX_ROBOT_LINK_COUNT`] others, and the rest take turns. A peer that is heard at a second address,
//! for example once a cable is plugged in, is tried there, and the faster path is kept.
//!
//! A link gives way to a waiting robot once it is idle, or after 5 minutes. A published rate applies only to the peer's
//! address in the manifest or, if it has none, to the first path found.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

use cairn_model::fleet::NodeId;
use tokio::time::Instant;

/// With two, a camp would form rings. With four, thirty robots lose almost half of their goodput.
const MAX_ROBOT_LINK_COUNT: usize = 3;
/// A handshake counts as a link for this long.
const HANDSHAKE_DURATION: Duration = Duration::from_secs(3);
/// A link gives way to a waiting robot after this long without data, or after [`MAX_TURN_DURATION`] in any case.
const IDLE_DURATION: Duration = Duration::from_secs(4);
const MAX_TURN_DURATION: Duration = Duration::from_secs(300);
/// The same for a robot that has already given way itself. It bounds the handshakes of an idle camp.
const LONG_IDLE_DURATION: Duration = Duration::from_secs(30);
/// A path is measured for this long before it is compared with another.
const MIN_TRIAL_DURATION: Duration = Duration::from_secs(3);
/// A path shows its rate only once it has been transferring for this long, which takes two samples.
const MIN_BUSY_DURATION: Duration = Duration::from_millis(1500);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(900);

/// A connection's totals in both directions.
#[derive(Clone, Copy, Default)]
pub struct TrafficTotals {
    pub byte_count: u64,
    pub stream_frame_count: u64,
    /// Whether a payload is under way now.
    pub is_transferring: bool,
}

struct OpenLink {
    address: SocketAddr,
    /// Whether it counts towards [`MAX_ROBOT_LINK_COUNT`].
    takes_turns: bool,
    opened_at: Instant,
    active_at: Instant,
    sampled_at: Instant,
    totals: TrafficTotals,
    /// The time that the latest consecutive samples with a payload under way cover.
    busy_duration: Duration,
    /// In bytes per second. `None` until the link has been busy.
    peak_rate: Option<f64>,
    /// The peak rates of the links that this one has replaced without a gap, by their address.
    earlier_peak_rates: HashMap<SocketAddr, f64>,
}

impl OpenLink {
    fn has_finished_turn(&self, idle_duration: Duration, now: Instant) -> bool {
        now >= self.active_at + idle_duration || now >= self.opened_at + MAX_TURN_DURATION
    }
}

#[derive(Default)]
pub struct Neighbors {
    links: HashMap<NodeId, OpenLink>,
    handshake_started_at: HashMap<NodeId, Instant>,
    /// The robots whose last link was closed for another robot.
    displaced: HashSet<NodeId>,
}

impl Neighbors {
    fn iter_turns(&self) -> impl Iterator<Item = (&NodeId, &OpenLink)> {
        self.links.iter().filter(|(_, link)| link.takes_turns)
    }

    pub fn is_taking_turns(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.takes_turns)
    }

    /// Returns whether a handshake with `robot` may start.
    pub fn has_turn_for(&self, robot: NodeId, now: Instant) -> bool {
        let handshakes = self.handshake_started_at.iter();
        let handshake_count =
            handshakes.filter(|(peer, started_at)| **peer != robot && now < **started_at + HANDSHAKE_DURATION).count();
        let idle_duration = if self.displaced.contains(&robot) { LONG_IDLE_DURATION } else { IDLE_DURATION };
        let can_displace = self.iter_turns().any(|(_, link)| link.has_finished_turn(idle_duration, now));
        self.links.contains_key(&robot)
            || self.iter_turns().count() + handshake_count < MAX_ROBOT_LINK_COUNT + usize::from(can_displace)
    }

    /// Counts a handshake with `robot` as a link, if [`Self::has_turn_for`] allows it. Returns whether it does.
    pub fn reserve_turn(&mut self, robot: NodeId, now: Instant) -> bool {
        let has_turn = self.has_turn_for(robot, now);
        if has_turn {
            self.handshake_started_at.insert(robot, now);
        }
        has_turn
    }

    /// Records a new link, which replaces any other with `peer`. Returns the robot whose link must close for it.
    pub fn add_link(&mut self, peer: NodeId, address: SocketAddr, takes_turns: bool, now: Instant) -> Option<NodeId> {
        self.handshake_started_at.remove(&peer);
        self.displaced.remove(&peer);
        let mut earlier_peak_rates = HashMap::new();
        if let Some(replaced) = self.links.remove(&peer) {
            earlier_peak_rates = replaced.earlier_peak_rates;
            earlier_peak_rates.extend(replaced.peak_rate.map(|rate| (replaced.address, rate)));
        }
        let displaced = if takes_turns { self.displace_above(MAX_ROBOT_LINK_COUNT - 1, now) } else { None };
        let link = OpenLink {
            address,
            takes_turns,
            opened_at: now,
            active_at: now,
            sampled_at: now,
            totals: TrafficTotals::default(),
            busy_duration: Duration::ZERO,
            peak_rate: None,
            earlier_peak_rates,
        };
        self.links.insert(peer, link);
        displaced
    }

    /// Notes whether the open link to `peer` counts towards the limit. Returns the robot whose link must close for it.
    pub fn set_takes_turns(&mut self, peer: NodeId, takes_turns: bool, now: Instant) -> Option<NodeId> {
        self.links.get_mut(&peer).filter(|link| link.takes_turns != takes_turns)?.takes_turns = takes_turns;
        self.displace_above(MAX_ROBOT_LINK_COUNT, now)
    }

    /// Removes and returns the least active link, if more than `max_count` take turns.
    fn displace_above(&mut self, max_count: usize, now: Instant) -> Option<NodeId> {
        let least_active =
            self.iter_turns().min_by_key(|(_, link)| (!link.has_finished_turn(IDLE_DURATION, now), link.active_at));
        let robot = least_active.map(|(robot, _)| *robot).filter(|_| self.iter_turns().count() > max_count)?;
        self.links.remove(&robot);
        self.displaced.insert(robot);
        Some(robot)
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
    }

    /// Call it about once a second for each open link.
    pub fn record_traffic(&mut self, peer: NodeId, totals: TrafficTotals, now: Instant) {
        let Some(link) = self.links.get_mut(&peer).filter(|link| now >= link.sampled_at + SAMPLE_INTERVAL) else {
            return;
        };
        let rate = (totals.byte_count - link.totals.byte_count) as f64 / (now - link.sampled_at).as_secs_f64();
        link.busy_duration =
            if totals.is_transferring { link.busy_duration + (now - link.sampled_at) } else { Duration::ZERO };
        if link.busy_duration >= MIN_BUSY_DURATION {
            link.peak_rate = Some(rate.max(link.peak_rate.unwrap_or(0.0)));
        }
        if totals.stream_frame_count > link.totals.stream_frame_count {
            link.active_at = now;
        }
        (link.totals, link.sampled_at) = (totals, now);
    }

    /// Returns whether to replace the link with `peer`, which limits its traffic, by one to `address`. An idle link
    /// stays, because neither path would show its rate.
    pub fn is_path_worth_trying(&self, peer: NodeId, address: SocketAddr, now: Instant) -> bool {
        self.links.get(&peer).is_some_and(|link| {
            let peak_rate = link.peak_rate.filter(|_| link.busy_duration >= MIN_BUSY_DURATION);
            let earlier_rate = link.earlier_peak_rates.get(&address);
            let may_be_faster =
                peak_rate.is_some_and(|peak_rate| earlier_rate.is_none_or(|rate| *rate > 2.0 * peak_rate));
            address != link.address && now >= link.opened_at + MIN_TRIAL_DURATION && may_be_faster
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_address(port: u16) -> SocketAddr {
        SocketAddr::from(([127, 0, 0, 1], port))
    }

    #[test]
    fn waiting_robot_displaces_only_an_idle_or_long_link() {
        let (mut neighbors, start) = (Neighbors::default(), Instant::now());
        let to_instant = |time_s| start + Duration::from_secs(time_s);
        let reservations = [0, 1, 2, 4].map(|index| neighbors.reserve_turn(NodeId(index), start));
        assert_eq!(reservations, [true, true, true, false]);
        let busy = TrafficTotals { byte_count: 1000, stream_frame_count: 1, is_transferring: true };
        for (index, active_s) in (0..).zip([9, 9, 7]) {
            assert_eq!(neighbors.add_link(NodeId(index), build_address(index), true, start), None);
            neighbors.record_traffic(NodeId(index), busy, to_instant(active_s));
        }
        assert_eq!(neighbors.add_link(NodeId(9), build_address(9), false, start), None, "a dock needs no turn");
        assert!(!neighbors.has_turn_for(NodeId(4), to_instant(10)));
        assert!(neighbors.has_turn_for(NodeId(4), to_instant(11)));
        assert_eq!(neighbors.add_link(NodeId(4), build_address(4), true, to_instant(11)), Some(NodeId(2)));
        assert!(!neighbors.has_turn_for(NodeId(2), to_instant(38)), "it has had its turn");
        assert!(neighbors.has_turn_for(NodeId(2), to_instant(39)));

        for index in [0, 1, 4] {
            neighbors.record_traffic(NodeId(index), TrafficTotals { stream_frame_count: 2, ..busy }, to_instant(299));
        }
        assert!(!neighbors.has_turn_for(NodeId(5), to_instant(299)));
        assert!(neighbors.has_turn_for(NodeId(5), to_instant(300)));
        assert!(neighbors.has_turn_for(NodeId(2), to_instant(300)));

        neighbors.remove_link(NodeId(0));
        neighbors.add_link(NodeId(5), build_address(5), true, to_instant(290));
        assert!(neighbors.has_turn_for(NodeId(0), to_instant(294)), "a restart costs no turn");
    }

    #[test]
    fn link_settles_on_the_faster_path_from_either_start() {
        let (radio, cable, peer) = (build_address(1), build_address(2), NodeId(0));
        for (first, expected) in [(radio, [cable; 4]), (cable, [radio, cable, cable, cable])] {
            let (mut neighbors, mut now, mut current) = (Neighbors::default(), Instant::now(), first);
            neighbors.add_link(peer, current, false, now);
            let mut totals = TrafficTotals::default();
            let paths = [(); 4].map(|()| {
                now += Duration::from_secs(4);
                let (byte_count, other) = if current == radio { (100_000, cable) } else { (40_000_000, radio) };
                totals = TrafficTotals { byte_count: totals.byte_count + byte_count, is_transferring: true, ..totals };
                neighbors.record_traffic(peer, totals, now);
                if neighbors.is_path_worth_trying(peer, other, now) {
                    (current, totals) = (other, TrafficTotals::default());
                    neighbors.add_link(peer, current, false, now);
                }
                current
            });
            assert_eq!(paths, expected);
        }
    }

    #[test]
    fn idle_link_neither_leaves_its_path_nor_measures_it() {
        let (radio, cable, peer) = (build_address(1), build_address(2), NodeId(0));
        let (mut neighbors, start) = (Neighbors::default(), Instant::now());
        let to_instant = |time_s| start + Duration::from_secs(time_s);
        neighbors.add_link(peer, cable, false, start);
        for time_s in 1..20 {
            let totals = TrafficTotals {
                byte_count: 100 * time_s,
                stream_frame_count: time_s,
                is_transferring: time_s % 2 == 0,
            };
            neighbors.record_traffic(peer, totals, to_instant(time_s));
            assert!(!neighbors.is_path_worth_trying(peer, radio, to_instant(time_s)), "time_s {time_s}");
        }
        // The peer has dialed over the radio.
        neighbors.add_link(peer, radio, false, to_instant(20));
        let busy = TrafficTotals { byte_count: 500_000, stream_frame_count: 400, is_transferring: true };
        neighbors.record_traffic(peer, busy, to_instant(24));
        assert!(neighbors.is_path_worth_trying(peer, cable, to_instant(24)));
    }
}
