//! The QUIC connections of a run. The schedule and the faults are known, so they are computed before it starts.

use std::ops::Range;

use cairn_model::plan::DISCOVERY_INTERVAL_MS;
use rand::RngExt;
use smallvec::SmallVec;

use super::scheduler::assign_stepped_periods;
use crate::scenario::{Availability, ContactRow, Fault, FaultKind, Scenario};

/// What each side sends to establish a connection with mutual TLS.
pub const HANDSHAKE_BYTES: f64 = 2200.0;
const HANDSHAKE_PACKET_COUNT: i32 = 4;
const DIAL_INTERVAL_S: f64 = 1.0;

/// Returns the silence after which a node closes a link: 5 s and eight round trips.
pub fn get_idle_timeout_s(contact: &ContactRow) -> f64 {
    5.0 + 16.0 * f64::from(contact.delay_ms) / 1000.0
}

/// Returns whether `fault` ends the node's process.
pub fn is_crash(fault: &Fault) -> bool {
    fault.stops_node() && fault.kind != FaultKind::Pause
}

#[derive(Debug)]
pub struct Connection {
    pub contact_index: u32,
    pub contact: ContactRow,
    /// When the link delivers only at the ends of the scheduler's steps.
    pub stepped_period: Range<f64>,
    /// When the handshake completes.
    pub open_s: f64,
    /// When the last byte that still arrives leaves its sender.
    pub cut_s: f64,
    /// The periods in which packets pass, in order, each with its factor on the published rates.
    segments: SmallVec<[(Range<f64>, f64); 1]>,
}

impl Connection {
    pub fn get_delay_s(&self) -> f64 {
        f64::from(self.contact.delay_ms) / 1000.0
    }

    /// Returns what the link carries in `period`, in seconds at the published rate.
    pub fn compute_air_time_s(&self, period: Range<f64>) -> f64 {
        let end_s = period.end.min(self.cut_s);
        let get_overlap_s = |segment: &Range<f64>| (segment.end.min(end_s) - segment.start.max(period.start)).max(0.0);
        self.segments.iter().map(|(segment, factor)| get_overlap_s(segment) * factor).sum()
    }

    /// The inverse of [`Self::compute_air_time_s`]. The result is infinite if the link is cut first.
    pub fn compute_finish_s(&self, from_s: f64, mut air_time_s: f64) -> f64 {
        for (segment, factor) in self.segments.iter().filter(|(segment, _)| from_s < segment.end) {
            let start_s = segment.start.max(from_s);
            let finish_s = start_s + air_time_s / factor;
            if finish_s <= segment.end {
                return if finish_s <= self.cut_s { finish_s } else { f64::INFINITY };
            }
            air_time_s -= (segment.end - start_s) * factor;
        }
        f64::INFINITY
    }
}

/// Returns all connections, by `open_s`. A contact has several if a crash or an idle timeout interrupts it.
pub fn list_connections(scenario: &Scenario, random: &mut impl rand::Rng) -> Vec<Connection> {
    let availability = Availability::new(scenario, &[]);
    let mut connections = Vec::new();
    for (contact_index, contact) in (0..).zip(&scenario.contacts) {
        let nodes = [contact.node_a, contact.node_b];
        let survives_gap = |before: &Range<f64>, after: &Range<f64>| {
            let mut faults = nodes.iter().flat_map(|node| availability.get_faults(*node));
            after.start - before.end < get_idle_timeout_s(contact)
                && !faults.any(|fault| is_crash(fault) && (before.end..=after.start).contains(&fault.start_s))
        };
        for periods in availability.list_working_periods(contact).chunk_by(survives_gap) {
            let mut connection = Connection {
                contact_index,
                contact: *contact,
                stepped_period: 0.0..0.0,
                open_s: periods[0].start,
                cut_s: periods[periods.len() - 1].end,
                segments: periods.iter().flat_map(|period| availability.split_by_rate(contact, period)).collect(),
            };
            connection.cut_s -= connection.get_delay_s();
            connection.open_s = compute_handshake_end_s(&connection, random);
            if connection.open_s < connection.cut_s {
                connections.push(connection);
            }
        }
    }
    connections.sort_by(|left, right| left.open_s.total_cmp(&right.open_s));
    assign_stepped_periods(scenario, &mut connections);
    connections
}

/// Nodes dial at a published contact's start, so only the end of a fault waits for a redial. An unpublished contact
/// waits for the next discovery beacon. A lost packet costs a retry.
fn compute_handshake_end_s(connection: &Connection, random: &mut impl rand::Rng) -> f64 {
    let contact = &connection.contact;
    let attempt_s = 3.0 * connection.get_delay_s().max(0.005);
    let success_probability = f64::from(1.0 - contact.loss).powi(HANDSHAKE_PACKET_COUNT);
    let redial_s = if !contact.is_published {
        random.random_range(0.0..DISCOVERY_INTERVAL_MS as f64 / 1000.0)
    } else if connection.open_s > contact.start_s {
        random.random_range(0.0..DIAL_INTERVAL_S)
    } else {
        0.0
    };
    let mut time_s = connection.open_s + redial_s + attempt_s;
    while time_s < connection.cut_s && !random.random_bool(success_probability) {
        time_s += 2.0 * attempt_s;
    }
    let rates_bps = [contact.rate_ab_bps, contact.rate_ba_bps];
    connection.compute_finish_s(time_s, rates_bps.iter().map(|rate_bps| 8.0 * HANDSHAKE_BYTES / *rate_bps as f64).sum())
}
