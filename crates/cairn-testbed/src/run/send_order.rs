//! The order in which a sender polled its transfers.

use cairn_core::driver::Transfer;
use cairn_model::Timestamp;
use cairn_model::transfer::Priority;

use super::Overtaking;

/// A transfer as its sender's driver polled it, whether or not it arrived.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Departure {
    pub contact: u32,
    pub observation: u32,
    pub time_s: f64,
    pub priority: Priority,
    /// See [`Transfer::ranked_at`].
    pub ranked_s: f64,
    /// See [`Transfer::eligible_at`].
    pub eligible_s: Option<f64>,
    pub size_bytes: u32,
    /// Whether the receiver gets it by multicast, beside what its link is sending. The order of the beam then applies to it, and
    /// it overtakes nothing on the link.
    pub is_multicast: bool,
}

impl Departure {
    /// `node_time` is the reading of the sender's clock at `time_s`.
    pub fn new(contact: u32, observation: u32, time_s: f64, node_time: Timestamp, transfer: &Transfer) -> Self {
        let to_seconds = |time| convert_node_time(time, node_time, time_s);
        let (ranked_s, eligible_s) = (to_seconds(transfer.ranked_at), transfer.eligible_at.map(to_seconds));
        let size_bytes = transfer.range.len() as u32;
        Self {
            contact,
            observation,
            time_s,
            priority: transfer.priority,
            ranked_s,
            eligible_s,
            size_bytes,
            is_multicast: false,
        }
    }
}

/// Returns the scenario seconds of the past `time` on a node's clock that reads `node_time` at `time_s`.
pub(crate) fn convert_node_time(time: Timestamp, node_time: Timestamp, time_s: f64) -> f64 {
    time_s - node_time.saturating_sub(time).max(0) as f64 / 1000.0
}

/// What the departures on one contact show.
#[derive(Default)]
pub(super) struct SendOrder {
    pub is_forwarding: bool,
    /// The departures that rank below every later one, oldest first.
    lowest: Vec<Departure>,
    pub worst_overtaking: Option<Overtaking>,
    /// For each connection with departures: the time of the first, and the one with the earliest `eligible_s`.
    pub first_eligible: Vec<(f64, Departure)>,
    has_reconnected: bool,
}

impl SendOrder {
    pub fn new(is_forwarding: bool) -> Self {
        Self { is_forwarding, ..Self::default() }
    }

    pub fn start_connection(&mut self) {
        self.lowest.clear();
        self.has_reconnected = true;
    }

    pub fn add_departure(&mut self, departure: Departure) {
        let is_new_connection = std::mem::take(&mut self.has_reconnected);
        match self.first_eligible.last_mut().filter(|_| !is_new_connection) {
            Some((_, first)) if departure.eligible_s < first.eligible_s => *first = departure,
            Some(_) => {}
            None => {
                self.first_eligible.reserve_exact(1);
                self.first_eligible.push((departure.time_s, departure));
            }
        }
        let lower_count = self.lowest.partition_point(|earlier| earlier.priority < departure.priority);
        if let Some(lower) = self.lowest[..lower_count].last() {
            let duration_s = lower.time_s - departure.ranked_s;
            if duration_s > self.worst_overtaking.map_or(0.0, |worst| worst.duration_s) {
                self.worst_overtaking = Some(Overtaking { observation: departure.observation, duration_s });
            }
        }
        if !departure.is_multicast {
            self.lowest.truncate(lower_count);
            self.lowest.push(departure);
        }
    }
}
