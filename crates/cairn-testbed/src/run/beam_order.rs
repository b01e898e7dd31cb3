//! The order in which a satellite started the transfers of all robots on its beam.
//!
//! A transfer is overtaken across the beam if it waits in its link's queue while transfers of a lower rank start on other
//! links. Two things excuse that: the first payload of a connection may precede everything, and a link that is still sending
//! at its contact's rate cannot take more.
//!
//! The simulator measures each link's [`LinkLoad`] in each tick. A lower transfer is then excused if it starts while the link is
//! full, and never if the link has nothing to send. Otherwise, and always in a run of real processes, the checker allows the time
//! that the link's earlier transfers need at [`ASSURED_RATE_SHARE`] of its rate. That time is unknown on a half-duplex link, whose
//! robot decides how much it receives.
//!
//! Control traffic can fill a beam for many seconds, and delay a link's earlier transfers by as much. And a link offers a transfer
//! only as its turn nears. So the duration of an overtaking is the least of the time until the last lower transfer started, the
//! time for which it waited after the first one did, and the beam's time that they can take before it starts.

use std::collections::VecDeque;
use std::ops::Range;

use cairn_model::fleet::NodeId;
use cairn_model::transfer::Priority;
use rustc_hash::FxHashMap;

use super::{Departure, Overtaking, RunSettings};
use crate::scenario::{Availability, Scenario};

/// Bulk messages may take half of a link, and packet headers and retransmissions a fifth of the rest.
const ASSURED_RATE_SHARE: f64 = 0.4;
/// Bounds the memory, and so the longest overtaking that is measured.
const MAX_AGE_S: f64 = 600.0;

/// The state of a link that has bytes to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkLoad {
    /// It carries all that its own rate allows.
    Full,
    /// It has unsent payload, and waits for the beam.
    Waiting,
}

struct Transmission {
    time_s: f64,
    priority: Priority,
    observation: u32,
    size_bytes: u32,
}

/// How long a link needs for what has departed on it, at its full rate.
#[derive(Clone, Copy)]
struct Backlog {
    /// The time of the latest departure that is no multicast, or else of the first.
    since_s: f64,
    /// What remained then, and what has been added since.
    duration_s: f64,
    /// When all of it is sent.
    end_s: f64,
}

struct BeamLink {
    /// At the slowest of the contact's faults, net of loss.
    bytes_per_s: f64,
    /// A link may stall outside these.
    working_periods_s: Vec<Range<f64>>,
    is_half_duplex: bool,
    /// In order, and reaching back to `Backlog::since_s`. It had nothing to send in the gaps.
    loads: Vec<(Range<f64>, LinkLoad)>,
    /// The probability that a packet to a group reaches the robot.
    multicast_share: f64,
    /// `None` until the connection's first payload.
    backlog: Option<Backlog>,
    worst_overtaking: Option<Overtaking>,
}

impl BeamLink {
    /// A departure at the end of a tick counts for that tick.
    fn find_load(&self, time_s: f64) -> Option<LinkLoad> {
        let (period_s, load) = self.loads.get(self.loads.partition_point(|(period_s, _)| period_s.end < time_s))?;
        (period_s.start <= time_s).then_some(*load)
    }

    /// Returns the backlog before `departure`. A multicast takes the link only for the repair of what the robot misses: by further
    /// packets to the group, and then by unicast.
    fn add_to_backlog(&mut self, departure: Departure, beam_bytes_per_s: f64) -> Option<Backlog> {
        let (time_s, size_bytes, share) = (departure.time_s, f64::from(departure.size_bytes), self.multicast_share);
        let added_s = if departure.is_multicast {
            size_bytes * (1.0 - share) * (1.0 / self.bytes_per_s + 1.0 / (share * beam_bytes_per_s))
        } else {
            size_bytes / self.bytes_per_s
        };
        let end_s = self.backlog.map_or(time_s, |backlog| backlog.end_s.max(time_s)) + added_s;
        self.backlog.replace(match self.backlog.filter(|_| departure.is_multicast) {
            Some(backlog) => Backlog { duration_s: backlog.duration_s + added_s, end_s, ..backlog },
            None => Backlog { since_s: time_s, duration_s: end_s - time_s, end_s },
        })
    }
}

pub(super) struct BeamOrder {
    bytes_per_s: f64,
    /// By contact, for those with robots.
    links: FxHashMap<u32, BeamLink>,
    /// Oldest first, without first payloads, and with a multicast once.
    transmissions: VecDeque<Transmission>,
    /// Whether [`Self::add_tick`] reports the load of each link.
    is_measured: bool,
}

impl BeamOrder {
    /// Returns `None` if `satellite` has no beam.
    pub fn new(
        scenario: &Scenario,
        availability: &Availability<'_>,
        settings: &RunSettings,
        satellite: NodeId,
    ) -> Option<Self> {
        let to_bytes_per_s = |rate_bps: u64| rate_bps as f64 / 8.0 * settings.payload_scale;
        let bytes_per_s = to_bytes_per_s(scenario.beams.get(&satellite)?.down_bps);
        let contacts = (0..).zip(&scenario.contacts).filter(|(_, contact)| {
            contact.has_node(satellite) && scenario.find_beam(satellite, contact.get_peer(satellite)).is_some()
        });
        let links = contacts.map(|(index, contact)| {
            let periods_s = availability.list_usable_periods(contact, satellite);
            let factors = periods_s.iter().map(|period_s| availability.get_rate_factor(contact, period_s.clone()));
            let (rate_factor, delivered_share) = (factors.fold(1.0, f64::min), f64::from(1.0 - contact.loss));
            let link_bytes_per_s = to_bytes_per_s(contact.get_rate_bps(satellite)) * rate_factor;
            let bytes_per_s = link_bytes_per_s.min(bytes_per_s) * delivered_share;
            let multicast_share = rate_factor * delivered_share;
            (
                index,
                BeamLink {
                    bytes_per_s,
                    working_periods_s: periods_s,
                    is_half_duplex: contact.is_half_duplex,
                    loads: Vec::new(),
                    multicast_share,
                    backlog: None,
                    worst_overtaking: None,
                },
            )
        });
        Some(Self { bytes_per_s, links: links.collect(), transmissions: VecDeque::new(), is_measured: false })
    }

    pub fn start_connection(&mut self, contact: u32) {
        self.links.entry(contact).and_modify(|link| link.backlog = None);
    }

    /// `loads` has the contact of each link that had bytes to send in `period_s`.
    pub fn add_tick(&mut self, period_s: Range<f64>, loads: impl Iterator<Item = (u32, LinkLoad)>) {
        self.is_measured = true;
        for (contact, load) in loads {
            let Some(link) = self.links.get_mut(&contact) else { continue };
            match link.loads.last_mut().filter(|(last_s, last_load)| last_s.end >= period_s.start && *last_load == load)
            {
                Some((last_s, _)) => last_s.end = period_s.end,
                None => link.loads.push((period_s.clone(), load)),
            }
        }
    }

    /// The departures of all contacts must be added in the order polled.
    pub fn add_departure(&mut self, departure: Departure) {
        let Departure { contact, observation, time_s, priority, ranked_s, size_bytes, .. } = departure;
        let Some(link) = self.links.get_mut(&contact) else { return };
        let previous = link.add_to_backlog(departure, self.bytes_per_s);
        let Some(Backlog { since_s: previous_s, duration_s: backlog_s, .. }) = previous else { return };

        if link.working_periods_s.iter().any(|period_s| period_s.contains(&previous_s) && period_s.contains(&time_s)) {
            let recent = self.transmissions.iter().rev().take_while(|other| other.time_s > ranked_s.max(previous_s));
            let lower = recent.filter(|other| other.priority < priority);
            // Counts those of `lower` that started under one of `loads`, less the `busy_s` that the link needed anyway.
            let compute_duration_s = |loads: &[Option<LinkLoad>], busy_s: f64| {
                let mut counted =
                    lower.clone().filter(|other| loads.contains(&link.find_load(other.time_s))).peekable();
                let elapsed_s = counted.peek().map_or(0.0, |last| last.time_s - ranked_s.max(previous_s + busy_s));
                if elapsed_s <= link.worst_overtaking.map_or(0.0, |worst| worst.duration_s) {
                    return 0.0;
                }
                let add_lower = |(_, total_s), other: &Transmission| {
                    let beam_s = f64::from(other.size_bytes) / self.bytes_per_s;
                    (other.time_s, total_s + beam_s.min(time_s - other.time_s))
                };
                let (first_s, lower_s) = counted.fold((time_s, 0.0), add_lower);
                elapsed_s.min(time_s - first_s).min(lower_s - busy_s)
            };
            let measured_s = self.is_measured.then(|| compute_duration_s(&[None], 0.0));
            let estimated_s = (!link.is_half_duplex)
                .then(|| compute_duration_s(&[None, Some(LinkLoad::Waiting)], backlog_s / ASSURED_RATE_SHARE));
            let duration_s = measured_s.into_iter().chain(estimated_s).fold(0.0, f64::max);
            if duration_s > link.worst_overtaking.map_or(0.0, |worst| worst.duration_s) {
                link.worst_overtaking = Some(Overtaking { observation, duration_s });
            }
        }
        if !departure.is_multicast {
            link.loads.retain(|(period_s, _)| period_s.end >= time_s);
        }
        while self.transmissions.pop_front_if(|oldest| oldest.time_s < time_s - MAX_AGE_S).is_some() {}
        let is_repeated = |last: &Transmission| (last.observation, last.priority) == (observation, priority);
        if !self.transmissions.back().is_some_and(is_repeated) {
            self.transmissions.push_back(Transmission { time_s, priority, observation, size_bytes });
        }
    }

    pub fn get_worst_overtaking(&self, contact: u32) -> Option<Overtaking> {
        self.links.get(&contact)?.worst_overtaking
    }
}
