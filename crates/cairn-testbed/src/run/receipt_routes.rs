//! When a node could know of a station's receipt, and so for how long a copy was *needed* there, for rule B of promise 5.
//!
//! - A node *could know* of a receipt from its earliest arrival there. The receipt leaves a fiftieth of a cycle after
//!   the write, and travels over the contacts that worked, less their first 20 s. A wipe, or a rollback to before the
//!   arrival, makes a node forget it until it could arrive again.
//! - A copy is *needed* at a node while the published plan has a route from it to a station of which it could know no
//!   receipt for a present copy.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan};
use rayon::prelude::*;

use super::{StoredCopy, Time};
use crate::check::FIRST_PAYLOAD_LIMIT_S;
use crate::scenario::{Availability, Fault, FaultKind, Scenario};

/// A station has this fraction of a cycle after a write to sign the receipt.
const SIGNING_CYCLES: f64 = 1.0 / 50.0;

/// A route that takes what leaves the station before `closes_at`, and delivers it no earlier than `opens_at`.
#[derive(Clone, Copy)]
struct Route {
    closes_at: Time,
    opens_at: Time,
}

/// What a node could know from `starts_at`, which is the run's start or that of a wipe or rollback, until its next one.
#[derive(Clone)]
struct Epoch {
    starts_at: Time,
    /// The routes from the station that no other dominates. Both of their times ascend.
    routes: Vec<Route>,
}

/// The routes between one station and every node.
pub(super) struct ReceiptRoutes {
    pub station: NodeId,
    signing_ms: u32,
    /// By node, in order of time.
    epochs: Vec<Vec<Epoch>>,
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

/// Returns the epoch that `erasure` starts for a node with the earlier `epochs`. A rollback keeps what its backup had.
fn create_epoch(epochs: &[Epoch], erasure: &Fault) -> Epoch {
    let backup_at = match erasure.kind {
        FaultKind::Rollback { age_s } => Time::from_seconds((erasure.start_s - age_s).max(0.0)),
        _ => Time(0),
    };
    let routes = epochs.iter().rfind(|epoch| epoch.starts_at <= backup_at).into_iter().flat_map(|epoch| &epoch.routes);
    let kept = routes.filter(|route| route.opens_at < backup_at);
    let routes = kept.map(|route| Route { closes_at: route.closes_at.min(backup_at), ..*route }).collect();
    Epoch { starts_at: Time::from_seconds(erasure.start_s), routes }
}

/// Visits the contacts of `plan` by start time. Each one passes the newest news of `station` on over all open contacts.
/// `erasures` are the wipes and rollbacks by start time. No contact of `plan` spans one of its nodes'.
fn compute_epochs(plan: &ContactPlan, station: NodeId, node_count: usize, erasures: &[&Fault]) -> Vec<Vec<Epoch>> {
    let mut epochs = vec![vec![Epoch { starts_at: Time(0), routes: Vec::new() }]; node_count];
    epochs[station.index()][0].routes.push(Route { closes_at: Time::NEVER, opens_at: Time(0) });
    let mut erasures = erasures.iter().filter(|erasure| erasure.node != station).peekable();
    let mut pending = Vec::new();
    for opened in plan.contacts().iter().map(Some).chain([None]) {
        let now = opened.map_or(i64::MAX, |contact| contact.start_at);
        while let Some(erasure) = erasures.next_if(|erasure| Time::from_seconds(erasure.start_s) <= to_time(now)) {
            let epoch = create_epoch(&epochs[erasure.node.index()], erasure);
            epochs[erasure.node.index()].push(epoch);
        }
        pending.extend(opened);
        while let Some(contact) = pending.pop() {
            for (sender, receiver) in list_directions(contact) {
                let get_closing = |node: NodeId| Some(epochs[node.index()].last()?.routes.last()?.closes_at);
                let closes_at = get_closing(sender).unwrap_or(Time(0)).min(to_time(contact.end_at));
                if closes_at > get_closing(receiver).unwrap_or(Time(0))
                    && let Some(epoch) = epochs[receiver.index()].last_mut()
                {
                    epoch.routes.push(Route { closes_at, opens_at: to_time(now) });
                    pending.extend(plan.iter_contacts(receiver, now, now));
                }
            }
        }
    }
    epochs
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
        let mut erasures: Vec<_> = scenario.faults.iter().filter(|fault| fault.erases_writes()).collect();
        erasures.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        let compute_for_station = |station| Self {
            station,
            signing_ms: Time::from_seconds(SIGNING_CYCLES * scenario.settings.cycle_s).0,
            epochs: compute_epochs(&working, station, scenario.nodes.len(), &erasures),
            reachable_until: compute_reachability(&published, station, scenario.nodes.len()),
        };
        Vec::from_iter(scenario.iter_role(Role::Station)).into_par_iter().map(compute_for_station).collect()
    }

    /// Returns each epoch of `node`, with the time from which it could know then of the receipt for a payload that the
    /// station wrote at `stored`. That time is not within the epoch if it could not.
    fn iter_arrivals(&self, stored: Time, node: NodeId) -> impl Iterator<Item = (Range<Time>, Time)> {
        let (signed, epochs) = (Time(stored.0.saturating_add(self.signing_ms)), &self.epochs[node.index()]);
        let ends = epochs[1..].iter().map(|epoch| epoch.starts_at).chain([Time::NEVER]);
        epochs.iter().zip(ends).map(move |(Epoch { starts_at, routes }, ends_at)| {
            let route = routes.get(routes.partition_point(|route| route.closes_at <= signed));
            (*starts_at..ends_at, route.map_or(Time::NEVER, |route| route.opens_at.max(signed).max(*starts_at)))
        })
    }

    /// Returns when `node` could first know of the receipt for a payload that the station wrote at `stored`.
    pub fn find_arrival(&self, stored: Time, node: NodeId) -> Time {
        let mut arrivals = self.iter_arrivals(stored, node);
        arrivals.find(|(epoch, arrival)| epoch.contains(arrival)).map_or(Time::NEVER, |(_, arrival)| arrival)
    }

    /// As [`Self::iter_needed_periods`], for the periods from each wipe or rollback of `node` until it could know again.
    pub fn iter_erased_periods(&self, copies: &[StoredCopy], node: NodeId) -> impl Iterator<Item = Range<Time>> {
        copies.iter().flat_map(move |copy| {
            let until = copy.removed.min(self.reachable_until[node.index()]);
            let arrivals = self.iter_arrivals(copy.stored, node).skip(1);
            arrivals.map(move |(epoch, arrival)| epoch.start.max(copy.stored)..epoch.end.min(arrival).min(until))
        })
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
    use crate::run::CopyState;
    use crate::search::generate_trial;

    #[test]
    fn node_forgets_a_receipt_at_a_wipe_or_a_rollback_past_it_and_cannot_pass_it_on() {
        let [station, relay, peer] = [0, 1, 2].map(NodeId);
        let template = generate_trial(0, &[]).scenario.contacts[0].to_contact(0);
        let contacts = [(station, relay, 1000), (relay, peer, 5000), (station, relay, 7000), (relay, peer, 9000)];
        let contacts = contacts.map(|(node_a, node_b, start_at)| Contact {
            node_a,
            node_b,
            start_at,
            end_at: start_at + 500,
            ..template
        });
        let plan = ContactPlan::new(contacts.into());
        let copy = StoredCopy {
            observation: 0,
            node: station,
            stored: Time(500),
            removed: Time::NEVER,
            state: CopyState::Intact,
        };
        for (kind, expected_periods, expected_arrival) in [
            (FaultKind::Wipe, vec![Time(3000)..Time(7000)], Time(9000)),
            (FaultKind::Rollback { age_s: 2.5 }, vec![Time(3000)..Time(7000)], Time(9000)),
            (FaultKind::Rollback { age_s: 1.0 }, vec![], Time(5000)),
        ] {
            let erasure = Fault { start_s: 3.0, end_s: Some(4.0), node: relay, kind };
            let epochs = compute_epochs(&plan, station, 3, &[&erasure]);
            let routes = ReceiptRoutes { station, signing_ms: 0, epochs, reachable_until: vec![Time::NEVER; 3] };
            let periods =
                Vec::from_iter(routes.iter_erased_periods(&[copy], relay).filter(|period| !period.is_empty()));
            assert_eq!(periods, expected_periods, "{kind:?}");
            assert_eq!(
                [relay, peer].map(|node| routes.find_arrival(copy.stored, node)),
                [Time(1000), expected_arrival]
            );
        }
    }

    #[test]
    fn routes_and_reachability_agree_with_earliest_arrival_searches() {
        for seed in 0..10 {
            let scenario = generate_trial(seed, &[]).scenario;
            let plan = Availability::new(&scenario, &[]).to_working_plan();
            let station = scenario.iter_role(Role::Station).next().unwrap();
            let routes = ReceiptRoutes {
                station,
                signing_ms: 0,
                epochs: compute_epochs(&plan, station, scenario.nodes.len(), &[]),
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
