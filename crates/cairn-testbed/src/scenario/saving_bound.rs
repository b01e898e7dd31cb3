//! An upper bound on `tail_saved_share` for any policy: a maximum flow over the contacts that worked, expanded in time.
//!
//! Each simplification only adds capacity. Stores are unlimited, one station suffices to save, contacts need no handshake,
//! the robots outside the tail upload nothing of their own, and a byte may cross any number of contacts within one slot.
//! journal/stranded-robots.md has the argument.

use std::collections::BTreeMap;

use cairn_model::fleet::{NodeId, Role};
use serde::Serialize;

use super::{Availability, ContactRow, Scenario};

const SLOT_S: f64 = 60.0;
/// The share of a packet of 1,500 bytes that its IP and UDP headers leave.
const DATAGRAM_SHARE: f64 = 1472.0 / 1500.0;
const UNLIMITED_BYTES: u64 = u64::MAX;

/// Returns how many robots `tail_saved_share` averages, if `robot_count` robots have captures.
pub fn get_tail_count(robot_count: usize) -> usize {
    (robot_count / 20).max(1)
}

#[derive(Debug, Serialize)]
pub struct SavingBound {
    /// NaN if no running robot captures anything.
    pub tail_saved_share: f64,
    /// The robots with the least capacity to satellites and stations per captured byte, and one optimal result for them.
    pub saved_shares: BTreeMap<String, f64>,
}

/// The bytes that one direction of a contact can deliver in one slot.
struct Hop {
    sender: NodeId,
    receiver: NodeId,
    slot: u32,
    capacity_bytes: u64,
}

impl SavingBound {
    /// The mean of the lowest saved shares is at most the mean of any equally many, so any choice of robots gives a bound.
    pub fn compute(scenario: &Scenario) -> Self {
        let availability = Availability::new(scenario, &[]);
        let hops: Vec<_> = scenario.contacts.iter().flat_map(|contact| list_hops(&availability, contact)).collect();
        let mut captures: BTreeMap<NodeId, BTreeMap<u32, u64>> = BTreeMap::new();
        for capture in &scenario.observations {
            if availability.is_running(capture.robot, capture.time_s, 0.0) {
                *captures.entry(capture.robot).or_default().entry(get_slot(capture.time_s)).or_default() +=
                    u64::from(capture.size_bytes);
            }
        }
        let mut uplink_bytes = vec![0.0; scenario.nodes.len()];
        for hop in hops.iter().filter(|hop| scenario.get_role(hop.receiver) != Role::Robot) {
            uplink_bytes[hop.sender.index()] += hop.capacity_bytes as f64;
        }
        let sum_offered = |robot: &NodeId| captures[robot].values().sum::<u64>();
        let compute_uplink_ratio = |robot: &NodeId| uplink_bytes[robot.index()] / sum_offered(robot) as f64;
        let mut robots: Vec<_> = captures.keys().copied().collect();
        robots.sort_by(|left, right| compute_uplink_ratio(left).total_cmp(&compute_uplink_ratio(right)));
        robots.truncate(get_tail_count(captures.len()));

        // A byte of a robot that offers fewer adds more to the mean. The flows that several sources can send form a
        // polymatroid, so it is optimal to serve them in that order, each with what it adds to the maximum flow.
        robots.sort_by_key(sum_offered);
        let mut network = Network::new(scenario, &hops);
        let mut saved_shares = BTreeMap::new();
        for robot in &robots {
            let flows = captures[robot].iter().map(|(slot, size_bytes)| network.send_bytes(*robot, *slot, *size_bytes));
            let share = flows.sum::<u64>() as f64 / sum_offered(robot) as f64;
            saved_shares.insert(scenario.get_name(*robot).to_owned(), share);
        }
        Self { tail_saved_share: saved_shares.values().sum::<f64>() / robots.len() as f64, saved_shares }
    }
}

fn get_slot(time_s: f64) -> u32 {
    (time_s / SLOT_S) as u32
}

/// Each direction of a half-duplex contact gets all of the air time. Opposite flows in one slot cancel, so an optimal flow
/// uses only one of them.
fn list_hops(availability: &Availability<'_>, contact: &ContactRow) -> Vec<Hop> {
    let mut hops = Vec::new();
    let periods = availability.list_working_periods(contact);
    for (period, rate_factor) in periods.iter().flat_map(|period| availability.split_by_rate(contact, period)) {
        for slot in get_slot(period.start)..(period.end / SLOT_S).ceil() as u32 {
            let start_s = f64::from(slot) * SLOT_S;
            let air_time_s = (period.end.min(start_s + SLOT_S) - period.start.max(start_s)) * rate_factor;
            let bytes_per_bps = air_time_s / 8.0 * DATAGRAM_SHARE * (1.0 - f64::from(contact.loss));
            hops.extend([contact.node_a, contact.node_b].map(|sender| Hop {
                sender,
                receiver: contact.get_peer(sender),
                slot,
                capacity_bytes: (contact.get_rate_bps(sender) as f64 * bytes_per_bps).ceil() as u64,
            }));
        }
    }
    hops
}

/// The vertex of all stations.
const SINK: usize = 0;

struct Edge {
    target: usize,
    residual_bytes: u64,
}

/// A residual network. Each vertex but [`SINK`] is a robot or satellite in a slot in which it has a contact.
struct Network {
    vertices: BTreeMap<(NodeId, u32), usize>,
    /// The reverse of the edge at `index` is at `index ^ 1`.
    edges: Vec<Edge>,
    /// By vertex: the indexes of the edges that leave it.
    outgoing: Vec<Vec<usize>>,
    /// By vertex: whether the present search or a failed one has visited it. No later path to the sink can pass the latter.
    is_visited: Vec<bool>,
}

impl Network {
    fn new(scenario: &Scenario, hops: &[Hop]) -> Self {
        let (mut vertices, mut arcs) = (BTreeMap::new(), Vec::new());
        for hop in hops.iter().filter(|hop| scenario.get_role(hop.sender) != Role::Station) {
            let [from, to] = [hop.sender, hop.receiver].map(|node| {
                let new_vertex = vertices.len() + 1;
                let is_station = scenario.get_role(node) == Role::Station;
                if is_station { SINK } else { *vertices.entry((node, hop.slot)).or_insert(new_vertex) }
            });
            arcs.push((from, to, hop.capacity_bytes));
        }
        for (((node, _), earlier), ((next_node, _), later)) in vertices.iter().zip(vertices.iter().skip(1)) {
            arcs.extend((node == next_node).then_some((*earlier, *later, UNLIMITED_BYTES)));
        }
        let (mut edges, mut outgoing) = (Vec::new(), vec![Vec::new(); vertices.len() + 1]);
        for (from, to, capacity_bytes) in arcs {
            for (source, target, residual_bytes) in [(from, to, capacity_bytes), (to, from, 0)] {
                outgoing[source].push(edges.len());
                edges.push(Edge { target, residual_bytes });
            }
        }
        Self { is_visited: vec![false; outgoing.len()], vertices, edges, outgoing }
    }

    /// Adds up to `size_bytes` to the flow, from `robot` in `slot`, and returns how many. Earlier flows may change their routes.
    fn send_bytes(&mut self, robot: NodeId, slot: u32, size_bytes: u64) -> u64 {
        let Some((_, &source)) = self.vertices.range((robot, slot)..=(robot, u32::MAX)).next() else { return 0 };
        let mut unsent_bytes = size_bytes;
        while unsent_bytes > 0
            && let Some(path) = self.find_path(source)
        {
            let flow_bytes = path.iter().map(|edge| self.edges[*edge].residual_bytes).fold(unsent_bytes, u64::min);
            for edge in path {
                self.edges[edge].residual_bytes -= flow_bytes;
                self.edges[edge ^ 1].residual_bytes += flow_bytes;
            }
            unsent_bytes -= flow_bytes;
        }
        size_bytes - unsent_bytes
    }

    /// Returns the edges of a shortest path from `source` to the sink that has residual capacity.
    fn find_path(&mut self, source: usize) -> Option<Vec<usize>> {
        if std::mem::replace(&mut self.is_visited[source], true) {
            return None;
        }
        let (mut queue, mut index) = (vec![Visit { vertex: source, arrival: None }], 0);
        while queue.get(index)?.vertex != SINK {
            for &edge in &self.outgoing[queue[index].vertex] {
                let Edge { target, residual_bytes } = self.edges[edge];
                if residual_bytes > 0 && !std::mem::replace(&mut self.is_visited[target], true) {
                    queue.push(Visit { vertex: target, arrival: Some(Arrival { edge, previous_index: index }) });
                }
            }
            index += 1;
        }
        queue.iter().for_each(|visit| self.is_visited[visit.vertex] = false);
        let arrivals = std::iter::successors(queue[index].arrival, |arrival| queue[arrival.previous_index].arrival);
        Some(arrivals.map(|arrival| arrival.edge).collect())
    }
}

/// An entry in the queue of a breadth-first search.
struct Visit {
    vertex: usize,
    /// `None` at the source.
    arrival: Option<Arrival>,
}

#[derive(Clone, Copy)]
struct Arrival {
    edge: usize,
    /// The index in the queue of the visit that `edge` leaves.
    previous_index: usize,
}
