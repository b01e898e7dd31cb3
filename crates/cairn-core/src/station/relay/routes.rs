//! Routes among stations and satellites, when any pass may be too full to take an item.
//!
//! A station cannot know the others' queues. It samples 128 outcomes, in each of which every pass either takes the item
//! or does not, and follows all of them at once as the bits of an integer. Routes that share a pass thus fail together.

use std::hash::BuildHasher;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use rustc_hash::FxBuildHasher;

use crate::config::NodeConfig;

pub const NEVER: Timestamp = Timestamp::MAX / 2;

/// One bit per sampled outcome.
pub type Samples = u128;

/// The outcome in which every satellite delivers what it has, and takes nothing more.
pub const BOOKED_SAMPLE: Samples = 1;

/// By ascending time: the samples in which a node holds an item from then on.
pub type Arrivals = Vec<(Timestamp, Samples)>;

pub fn find_samples(arrivals: &Arrivals, time: Timestamp) -> Samples {
    arrivals[..arrivals.partition_point(|(arrived_at, _)| *arrived_at <= time)]
        .last()
        .map_or(0, |(_, samples)| *samples)
}

/// Returns the samples in which a contact carries the item: three eighths towards a satellite, else seven eighths.
fn draw_samples(seed: u64, is_load: bool) -> Samples {
    let mut words = [[0; 16]; 3];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(words.as_flattened_mut());
    let [first, second, third] = words.map(Samples::from_le_bytes);
    if is_load { first & (second | third) & !BOOKED_SAMPLE } else { first | second | third | BOOKED_SAMPLE }
}

/// One direction of a contact at one moment.
struct Hop {
    time: Timestamp,
    sender: NodeId,
    receiver: NodeId,
    samples: Samples,
}

pub struct Routes {
    /// By time.
    hops: Vec<Hop>,
    node_count: usize,
}

/// The earliest arrivals at one station: per node, pairs of departure and arrival by descending time.
pub struct Profile(Vec<Vec<(Timestamp, Timestamp)>>);

impl Profile {
    pub fn find_arrival(&self, node: NodeId, time: Timestamp) -> Timestamp {
        let pairs = &self.0[node.index()];
        pairs[..pairs.partition_point(|(departure, _)| *departure >= time)]
            .last()
            .map_or(NEVER, |(_, arrival)| *arrival)
    }
}

impl Routes {
    /// `is_booked(station, time)` says that bookings already list what the station loaded at that time.
    pub fn new(
        config: &NodeConfig,
        from: Timestamp,
        until: Timestamp,
        is_booked: impl Fn(NodeId, Timestamp) -> bool,
    ) -> Self {
        let fleet = &config.fleet;
        let mut hops = Vec::new();
        for sender in fleet.iter_role(Role::Station).chain(fleet.iter_role(Role::Satellite)) {
            for contact in
                config.plan.iter_contacts(sender, from, until).filter(|contact| contact.get_rate_bps(sender) > 0)
            {
                let receiver = contact.get_peer(sender);
                let is_load = match fleet.get_role(receiver) {
                    Some(Role::Robot) | None => continue,
                    Some(role) => role == Role::Satellite,
                };
                let samples = draw_samples(FxBuildHasher.hash_one((sender, receiver, contact.start_at)), is_load);
                let period = contact.start_at.max(from)..contact.end_at.min(until);
                for time in period.clone().step_by(fleet.cycle_ms as usize / 4 + 1).chain([period.end - 1]) {
                    let samples = if is_load && is_booked(sender, time) { 0 } else { samples };
                    hops.push(Hop { time, sender, receiver, samples });
                }
            }
        }
        hops.sort_by_key(|hop| hop.time);
        Self { hops, node_count: fleet.nodes.len() }
    }

    /// Returns, by node index, the arrivals of an item that `holders` have at `time`.
    pub fn sample_arrivals(&self, holders: &[NodeId], time: Timestamp) -> Vec<Arrivals> {
        let (mut held, mut arrivals) = (vec![0; self.node_count], vec![Vec::new(); self.node_count]);
        for holder in holders {
            held[holder.index()] = Samples::MAX;
            arrivals[holder.index()].push((time, Samples::MAX));
        }
        for hop in &self.hops[self.hops.partition_point(|hop| hop.time < time)..] {
            let receiver = hop.receiver.index();
            let samples = held[receiver] | (held[hop.sender.index()] & hop.samples);
            // Only arrivals at stations are read.
            if std::mem::replace(&mut held[receiver], samples) != samples && hop.samples & BOOKED_SAMPLE != 0 {
                arrivals[receiver].push((hop.time, samples));
            }
        }
        arrivals
    }

    pub fn compute_profile(&self, station: NodeId) -> Profile {
        let mut pairs: Vec<Vec<(Timestamp, Timestamp)>> = vec![Vec::new(); self.node_count];
        for hop in self.hops.iter().rev() {
            let get_arrival = |node: NodeId| pairs[node.index()].last().map_or(NEVER, |(_, arrival)| *arrival);
            let arrival = if hop.receiver == station { hop.time } else { get_arrival(hop.receiver) };
            if arrival < get_arrival(hop.sender) {
                pairs[hop.sender.index()].push((hop.time, arrival));
            }
        }
        Profile(pairs)
    }
}
