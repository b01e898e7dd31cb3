//! Earliest arrivals over [`ResidualCapacity`].
//!
//! It is Dijkstra's algorithm on *stays*: a node has the observation from an arrival until its store has no room for it,
//! or a fault destroys it.
//! A node can have several stays, so a route that avoids a full period is found too. A hop uses one contact, or, in ranges, successive contacts of one pair.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use cairn_model::fleet::NodeId;
use rustc_hash::FxHashMap;

use super::capacity::{Request, ResidualCapacity};
use crate::check::deadline::Schedule;
use crate::run::{CopyState, StoredCopy, Time};

const MAX_CACHED_COUNT: usize = 4096;

struct Stay {
    node: NodeId,
    period: Range<i64>,
    /// `None` at a holder.
    hop: Option<Hop>,
}

#[derive(Clone, Copy)]
struct Hop {
    /// The index of the sender's stay.
    previous: usize,
    link_index: usize,
    start_ms: i64,
}

/// The result of one search.
pub struct Routes {
    stays: Vec<Stay>,
    /// By node: the index of its first stay.
    first_stays: Vec<Option<usize>>,
}

impl Routes {
    pub fn get_arrival(&self, node: NodeId) -> Option<i64> {
        Some(self.stays[self.first_stays[node.index()]?].period.start)
    }

    /// Returns the stays of the route to `node`, last first.
    fn iter_stays(&self, node: NodeId) -> impl Iterator<Item = &Stay> {
        let last = self.first_stays[node.index()].map(|index| &self.stays[index]);
        std::iter::successors(last, |stay| Some(&self.stays[stay.hop?.previous]))
    }

    /// Returns each node of the route to `node`, from a holder on, with its arrival time.
    pub fn list_arrivals(&self, node: NodeId) -> Vec<(NodeId, i64)> {
        let mut arrivals: Vec<_> = self.iter_stays(node).map(|stay| (stay.node, stay.period.start)).collect();
        arrivals.reverse();
        arrivals
    }

    /// Takes the air time and the space of the route to `node` out of `capacity`.
    pub fn reserve_route(&self, capacity: &mut ResidualCapacity, request: &Request, node: NodeId) {
        let mut forwarded_ms = i64::MAX;
        for stay in self.iter_stays(node) {
            if let Some(hop) = stay.hop {
                capacity.reserve_transfer(hop.link_index, request, hop.start_ms);
                capacity.reserve_space(stay.node, request, hop.start_ms..forwarded_ms);
            }
            forwarded_ms = stay.period.start;
        }
    }
}

/// Keeps what searches can share.
#[derive(Default)]
pub struct Router {
    /// By node and `capture_limit`: the result of [`ResidualCapacity::compute_stored_bytes`].
    stored_bytes: FxHashMap<(NodeId, Time), Vec<i64>>,
}

impl Router {
    /// Searches from those of `holders` that are held at `period.start`, for arrivals within `period`, until it has
    /// reached all `targets`.
    pub fn find_routes<'a>(
        &mut self,
        capacity: &ResidualCapacity,
        request: &Request,
        holders: impl Iterator<Item = &'a StoredCopy>,
        targets: &[NodeId],
        period: Range<i64>,
        node_count: usize,
    ) -> Routes {
        if self.stored_bytes.len() > MAX_CACHED_COUNT {
            self.stored_bytes.clear();
        }
        let mut routes = Routes { stays: Vec::new(), first_stays: vec![None; node_count] };
        for copy in holders.filter(|copy| copy.is_held_at(Time(period.start as u32))) {
            // A holder could have kept its copy for as long as it had room, unless a fault destroyed it.
            let removed_ms = i64::from(copy.removed.0);
            let is_destroyed = copy.state == CopyState::Lost && matches!(request.schedule, Schedule::Working);
            let lost_ms = if is_destroyed {
                removed_ms
            } else {
                capacity.find_erasure_ms(copy.node, request, copy.stored.0.into())
            };
            let end_ms = self
                .find_change(capacity, request, copy.node, removed_ms..period.end, true)
                .min(lost_ms.max(removed_ms));
            routes.stays.push(Stay { node: copy.node, period: period.start..end_ms, hop: None });
        }
        let mut frontier: BinaryHeap<_> = (0..routes.stays.len()).map(|index| Reverse((period.start, index))).collect();
        // By node: the end of the stays expanded so far, and the start of a known one that lasts to the end.
        let (mut expanded_until, mut settled_from) = (vec![i64::MIN; node_count], vec![i64::MAX; node_count]);
        while let Some(Reverse((_, previous))) = frontier.pop() {
            let (sender, stay) = (routes.stays[previous].node, routes.stays[previous].period.clone());
            routes.first_stays[sender.index()].get_or_insert(previous);
            if targets.iter().all(|target| routes.first_stays[target.index()].is_some()) {
                break;
            }
            if stay.end <= expanded_until[sender.index()] {
                continue;
            }
            expanded_until[sender.index()] = stay.end;
            for (link_index, link) in capacity.iter_links(sender, stay.clone()) {
                let (node, mut start_ms) = (link.receiver, link.period.start.max(stay.start));
                let limit_ms = link.period.end.min(stay.end);
                while start_ms < limit_ms.min(settled_from[node.index()]) && expanded_until[node.index()] < period.end {
                    start_ms = self.find_change(capacity, request, node, start_ms..limit_ms, false);
                    let Some(arrival_ms) = capacity.find_hop_end(link_index, request, start_ms..stay.end, |_, _, _| {})
                    else {
                        break;
                    };
                    let end_ms = self.find_change(capacity, request, node, start_ms..period.end, true);
                    let end_ms = end_ms.min(capacity.find_erasure_ms(node, request, arrival_ms));
                    if arrival_ms <= end_ms && arrival_ms < settled_from[node.index()] {
                        frontier.push(Reverse((arrival_ms, routes.stays.len())));
                        let hop = Some(Hop { previous, link_index, start_ms });
                        routes.stays.push(Stay { node, period: arrival_ms..end_ms, hop });
                        if end_ms == period.end {
                            settled_from[node.index()] = arrival_ms;
                        }
                    }
                    start_ms = end_ms;
                }
            }
        }
        routes
    }

    /// Returns the first time in `period` at which `node` has no room for `request`, if `has_room`, or else the first
    /// at which it has. Returns `period.end` if there is none.
    fn find_change(
        &mut self,
        capacity: &ResidualCapacity,
        request: &Request,
        node: NodeId,
        period: Range<i64>,
        has_room: bool,
    ) -> i64 {
        if period.is_empty() || capacity.is_ample(node, request) {
            return if has_room { period.end } else { period.start.min(period.end) };
        }
        let stored_bytes = (self.stored_bytes.entry((node, request.capture_limit)))
            .or_insert_with(|| capacity.compute_stored_bytes(node, request.capture_limit));
        let changed = (capacity.to_interval(period.start)..=capacity.to_interval(period.end)).find(|interval| {
            (stored_bytes[*interval] + request.footprint_bytes <= capacity.get_unreserved_bytes(node, *interval))
                != has_room
        });
        changed.map_or(period.end, |interval| capacity.get_interval_start(interval).clamp(period.start, period.end))
    }
}
