//! When a node could know of a station's receipt, and so for how long a copy was *needed* there, for rule B of promise 5.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan};
use rayon::prelude::*;

use super::{StoredCopy, Time};
use crate::check::FIRST_PAYLOAD_LIMIT_S;
use crate::scenario::{Availability, Scenario};

/// A station has this fraction of a cycle after a write to sign the receipt.
const SIGNING_CYCLES: f64 = 1.0 / 50.0;

/// A route that takes what leaves the station before `closes_at`, and delivers it no earlier than `opens_at`.
#[derive(Clone, Copy)]
struct Route {
    closes_at: Time,
    opens_at: Time,
}

/// The routes between one station and every node.
pub(super) struct ReceiptRoutes {
    pub station: NodeId,
    signing_ms: u32,
    /// By node: the routes from the station that no other dominates. Both of their times ascend.
    routes: Vec<Vec<Route>>,
    /// By node: the time until which the published plan has a route from it to the station.
    reachable_until: Vec<Time>,
}

fn list_directions(contact: &Contact) -> impl Iterator<Item = (NodeId, NodeId)> {
    let directions = [(contact.node_a, contact.node_b), (contact.node_b, contact.node_a)];
    directions.into_iter().filter(|(sender, _)| contact.get_rate_bps(*sender) > 0)
}

fn to_time(time_ms: i64) -> Time {
    Time(time_ms.clamp(0, u32::MAX.into()) as u32)
}

/// Visits the contacts of `plan` by start time. Each one passes the newest news of `station` on over all open contacts.
fn compute_routes(plan: &ContactPlan, station: NodeId, node_count: usize) -> Vec<Vec<Route>> {
    let mut routes = vec![Vec::new(); node_count];
    routes[station.index()].push(Route { closes_at: Time::NEVER, opens_at: Time(0) });
    let mut pending = Vec::new();
    for opened in plan.contacts() {
        let now = opened.start_at;
        pending.push(opened);
        while let Some(contact) = pending.pop() {
            for (sender, receiver) in list_directions(contact) {
                let get_closing = |node: NodeId| routes[node.index()].last().map_or(Time(0), |route| route.closes_at);
                let closes_at = get_closing(sender).min(to_time(contact.end_at));
                if closes_at > get_closing(receiver) {
                    routes[receiver.index()].push(Route { closes_at, opens_at: to_time(now) });
                    pending.extend(plan.iter_contacts(receiver, now, now));
                }
            }
        }
    }
    routes
}

/// Returns, by node, the end of the last period in which data can leave it for `station` over `contacts`.
fn compute_reachability(contacts: &[Contact], station: NodeId, node_count: usize) -> Vec<Time> {
    let mut reachable_until = vec![Time(0); node_count];
    reachable_until[station.index()] = Time::NEVER;
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for contact in contacts.iter().rev() {
            for (sender, receiver) in list_directions(contact) {
                let until = reachable_until[receiver.index()].min(to_time(contact.end_at));
                if until > reachable_until[sender.index()].max(to_time(contact.start_at)) {
                    reachable_until[sender.index()] = until;
                    has_changed = true;
                }
            }
        }
    }
    reachable_until
}

impl ReceiptRoutes {
    /// Returns those of each station. Receipts travel over the contacts that worked, less their first 20 s.
    pub fn compute_all(scenario: &Scenario, availability: &Availability<'_>) -> Vec<Self> {
        let mut working = availability.to_working_plan().contacts().to_vec();
        working.retain_mut(|contact| {
            contact.start_at += (FIRST_PAYLOAD_LIMIT_S * 1000.0) as i64;
            contact.start_at < contact.end_at
        });
        let working = ContactPlan::new(working);
        let published = scenario.contacts.iter().filter(|row| row.is_published);
        let published: Vec<_> = published.map(|row| row.to_contact(0)).collect();
        let compute_for_station = |station| Self {
            station,
            signing_ms: Time::from_seconds(SIGNING_CYCLES * scenario.settings.cycle_s).0,
            routes: compute_routes(&working, station, scenario.nodes.len()),
            reachable_until: compute_reachability(&published, station, scenario.nodes.len()),
        };
        Vec::from_iter(scenario.iter_role(Role::Station)).into_par_iter().map(compute_for_station).collect()
    }

    /// Returns from when `node` could know of the receipt for a payload that the station wrote at `stored`.
    pub fn find_arrival(&self, stored: Time, node: NodeId) -> Time {
        let signed = Time(stored.0.saturating_add(self.signing_ms));
        let routes = &self.routes[node.index()];
        let first_index = routes.partition_point(|route| route.closes_at <= signed);
        routes.get(first_index).map_or(Time::NEVER, |route| route.opens_at.max(signed))
    }

    /// Returns the periods, some of them empty, in which `node` has a route to the station and could know of no receipt
    /// for a present copy. `copies` are the station's copies of one observation, in order.
    pub fn iter_needed_periods(&self, copies: &[StoredCopy], node: NodeId) -> impl Iterator<Item = Range<Time>> {
        let starts = [Time(0)].into_iter().chain(copies.iter().map(|copy| copy.removed));
        let ends = copies.iter().map(move |copy| self.find_arrival(copy.stored, node)).chain([Time::NEVER]);
        starts.zip(ends).map(move |(start, end)| start..end.min(self.reachable_until[node.index()]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::generate_trial;

    #[test]
    fn routes_and_reachability_agree_with_earliest_arrival_searches() {
        for seed in 0..10 {
            let scenario = generate_trial(seed, &[]).scenario;
            let plan = Availability::new(&scenario, &[]).to_working_plan();
            let station = scenario.iter_role(Role::Station).next().unwrap();
            let routes = ReceiptRoutes {
                station,
                signing_ms: 0,
                routes: compute_routes(&plan, station, scenario.nodes.len()),
                reachable_until: compute_reachability(plan.contacts(), station, scenario.nodes.len()),
            };
            for time_ms in plan.contacts().iter().flat_map(|contact| [contact.end_at - 1, contact.end_at]) {
                let search_arrival = |source, target: NodeId| {
                    plan.compute_earliest_arrivals(&[(source, time_ms)], i64::MAX).get(target.index()).copied()?
                };
                for node in scenario.iter_nodes() {
                    let expected = search_arrival(station, node).map_or(Time::NEVER, to_time);
                    assert_eq!(routes.find_arrival(to_time(time_ms), node), expected);
                    let is_reachable = to_time(time_ms) < routes.reachable_until[node.index()];
                    assert_eq!(is_reachable, search_arrival(node, station).is_some());
                }
            }
        }
    }
}
