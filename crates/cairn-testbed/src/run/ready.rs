//! Derives `ready_s` from what the stores held, so that a slow or idle planner cannot postpone it.
//!
//! `ready_s` is the earliest time at which the link works, both nodes run, and the sender holds something that any
//! planner would send:
//!
//! | Sender and receiver | The sender holds |
//! | --- | --- |
//! | Robot to satellite or station | An observation of its own that it has never sent |
//! | Satellite to station | Custody that nobody has sent to a station |
//! | Station to station | An observation that the receiver lacks, and that entered the archive at the sender or that nobody else delivers within a cycle. In the second case, each range that arrives restarts the 20 s. |
//! | Any node to a robot, except under `archive-only` | An observation of a cell in an area of a current intent, where the robot never had one of that kind, and whose importance after decay is above 0.1. With a download budget, it must fit in 80% of it, less that day's downloads and twice a day's control bytes. |
//! | Station to satellite, likewise | Such an observation, if a satellite has brought the intent to this station, this satellite passes the robot in time and before its next station, and no satellite that passes the robot has held one for that cell |
//! | Any | Something that it later sent on this connection, from the time at which it reports that this became eligible |
//!
//! In the first five rows, the observation must stay intact and in that state, and the link must keep working, until
//! the first payload or for 20 s. It must then fit in 80% of the contact's remaining volume (8% on half duplex) and in
//! 90% of the receiver's capacity; a satellite's cache counts as free, except that no delivery displaces what it relays
//! between stations: a copy until two cycles after it is saved and every station has it or has stopped for good, and
//! again while a station's loss makes it needed, for at most two cycles after the recovery. No copy counts twice.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::storage::{get_allocated_bytes, get_capacity_bytes};
use rustc_hash::FxHashMap;

use super::facts::Facts;
use super::gauge::{Gauge, subtract_periods};
use super::history::NodeRecorder;
use super::pending::{DeliveryLists, Pending, PendingLists};
use super::receipt_routes::ReceiptRoutes;
use super::{LinkRow, Time, find_rows};
use crate::check::FIRST_PAYLOAD_LIMIT_S;

/// An observation must fit in this share of a link's volume. The rest allows for packet overhead and safety margins.
const USABLE_VOLUME_SHARE: f64 = 0.8;
/// The share of a half-duplex link on which one direction can count.
const MIN_AIR_TIME_SHARE: f64 = 0.1;
/// An observation must fit in this share of a store. The rest allows for space that is granted to other senders.
const USABLE_CAPACITY_SHARE: f64 = 0.9;

pub(super) struct ReadyTimes<'a> {
    facts: Facts<'a>,
    lists: PendingLists<'a>,
    deliveries: DeliveryLists<'a>,
    /// By satellite. See [`compute_loading_occupancy`].
    loading_occupancies: FxHashMap<NodeId, Gauge>,
}

impl<'a> ReadyTimes<'a> {
    /// `links` are all of the run, with their byte counts.
    pub fn new<'l>(facts: Facts<'a>, links: impl Iterator<Item = &'l LinkRow>) -> Self {
        let satellites = facts.scenario.iter_role(Role::Satellite);
        let has_faults = |station: NodeId| !facts.availability.get_faults(station).is_empty();
        let mut routes = Vec::new();
        if facts.scenario.iter_role(Role::Station).any(has_faults) {
            routes = ReceiptRoutes::compute_all(facts.scenario, facts.availability);
            routes.retain(|routes| has_faults(routes.station));
        }
        let loading_occupancies =
            satellites.map(|node| (node, compute_loading_occupancy(facts, &routes, node))).collect();
        Self {
            facts,
            lists: PendingLists::new(facts),
            deliveries: DeliveryLists::new(facts, links),
            loading_occupancies,
        }
    }

    /// Sets `ready_s` and `ready_observation` of `links`, whose sender is the node of `recorder`.
    pub fn assign_times(&self, recorder: &NodeRecorder, links: &mut [LinkRow]) {
        let (scenario, sender) = (self.facts.scenario, recorder.node);
        let get_contact = |link: &LinkRow| &scenario.contacts[link.contact as usize];
        let get_horizon_s = |link: &LinkRow| link.first_payload_s.unwrap_or(get_contact(link).end_s);
        // Links are in order of time, so each receiver ends up with its latest horizon.
        let horizons_s: FxHashMap<_, _> =
            links.iter().map(|link| (get_contact(link).get_peer(sender), get_horizon_s(link))).collect();
        let (unsent, mut unreplicated) = (self.lists.list_unsent(sender), FxHashMap::default());
        for link in links {
            let (contact, receiver) = (get_contact(link), get_contact(link).get_peer(sender));
            let periods = self.facts.availability.list_usable_periods(contact, sender);
            let reported = link
                .first_payload_s
                .map(|time_s| get_reported_time(self.facts, recorder, link.contact, &periods, time_s));
            let is_earliest_possible = reported.is_some_and(|(ready_s, _)| ready_s <= contact.start_s);
            let pending: &[Pending] = match (scenario.get_role(sender), scenario.get_role(receiver)) {
                _ if is_earliest_possible => &[],
                (Role::Robot, Role::Satellite | Role::Station) | (Role::Satellite, Role::Station) => &unsent,
                (_, Role::Robot) => {
                    &self.deliveries.list_undelivered(sender, receiver, contact.start_s..get_horizon_s(link))
                }
                (Role::Station, Role::Satellite) => {
                    &self.deliveries.list_unloaded(sender, contact, get_horizon_s(link))
                }
                (Role::Station, Role::Station) => unreplicated
                    .entry(receiver)
                    .or_insert_with(|| self.lists.list_unreplicated(sender, receiver, horizons_s[&receiver])),
                (Role::Satellite, Role::Satellite) => &[],
            };
            let derived = periods.iter().find_map(|period| self.find_first_pending(link, period, pending));
            let ready = derived.into_iter().chain(reported).min_by(|left, right| left.0.total_cmp(&right.0));
            if let Some((ready_s, observation)) = ready {
                (link.ready_s, link.ready_observation) = (Time::from_seconds(ready_s).to_finite_seconds(), observation);
            }
        }
    }

    /// Returns the first time in `period` from which an observation stays pending, and the link keeps working, until
    /// the first payload or the promise's limit. It must then still fit in the contact and in the receiver.
    fn find_first_pending(
        &self,
        link: &LinkRow,
        period: &Range<f64>,
        pending: &[Pending],
    ) -> Option<(f64, Option<u32>)> {
        let Facts { scenario, settings, availability, .. } = self.facts;
        let (contact, first_payload_s) =
            (&scenario.contacts[link.contact as usize], link.first_payload_s.unwrap_or(f64::INFINITY));
        let air_time_share = if contact.is_half_duplex { MIN_AIR_TIME_SHARE } else { 1.0 };
        let usable_share = USABLE_VOLUME_SHARE * air_time_share * (1.0 - f64::from(contact.loss));
        let rate_factor = availability.get_rate_factor(contact, period.clone());
        let bytes_per_s = scenario.get_peak_rate_bps(contact, link.sender) as f64 / 8.0 * usable_share * rate_factor;
        let get_limit_s = |ready_s: f64| (ready_s + FIRST_PAYLOAD_LIMIT_S).min(first_payload_s);
        let receiver = contact.get_peer(link.sender);
        let compute_free_bytes =
            |ready_s: f64| self.compute_free_bytes(link.sender, receiver, ready_s..get_limit_s(ready_s));
        // A whole backlog is ready at the start of the period, and a full receiver excludes all of it.
        let initial_free_bytes = compute_free_bytes(period.start);
        let first_index = pending.partition_point(|entry| {
            let time = if initial_free_bytes == 0 { entry.from } else { entry.latest_until };
            time.to_seconds() < period.start
        });
        pending[first_index..]
            .iter()
            .map(|entry| (entry, entry.from.to_seconds().max(period.start)))
            .take_while(|(_, ready_s)| *ready_s < period.end.min(first_payload_s))
            .find(|(entry, ready_s)| {
                let limit_s = get_limit_s(*ready_s);
                let size_bytes = scenario.observations[entry.observation as usize].size_bytes;
                let footprint_bytes = get_allocated_bytes(settings.scale_size(size_bytes));
                limit_s <= period.end.min(entry.until.to_seconds())
                    && f64::from(size_bytes) <= bytes_per_s * (contact.end_s - limit_s)
                    && footprint_bytes <= compute_free_bytes(*ready_s)
            })
            .map(|(entry, ready_s)| (ready_s, Some(entry.observation)))
    }

    /// Returns the scaled space that `receiver` could certainly grant to `sender` throughout `period`.
    fn compute_free_bytes(&self, sender: NodeId, receiver: NodeId, period: Range<f64>) -> u64 {
        // Space that is granted in `period` shows in the store only when its payload has arrived.
        let period = period.start..period.end + FIRST_PAYLOAD_LIMIT_S;
        let Facts { scenario, settings, timelines, .. } = self.facts;
        let storage_bytes = scenario.nodes[receiver.index()].storage_bytes as f64 * settings.payload_scale;
        let capacity_bytes = (get_capacity_bytes(storage_bytes as u64) as f64 * USABLE_CAPACITY_SHARE) as u64;
        let occupancy = match [sender, receiver].map(|node| scenario.get_role(node)) {
            [Role::Station, Role::Satellite] => &self.loading_occupancies[&receiver],
            _ => &timelines[receiver.index()].occupancy,
        };
        capacity_bytes.saturating_sub(occupancy.get_peak_bytes(period))
    }
}

/// Returns the scaled space of `satellite` that no delivery displaces: its custody, and the cached copies and ranges that it
/// may still be relaying between stations, which promise 5 needs. A copy that is both counts once.
fn compute_loading_occupancy(facts: Facts<'_>, station_routes: &[ReceiptRoutes], satellite: NodeId) -> Gauge {
    let Facts { scenario, settings, timelines, outcomes, .. } = facts;
    let timeline = &timelines[satellite.index()];
    // A station that has stopped for good needs no copy.
    let find_stop_s = |station: NodeId| {
        let faults = facts.availability.get_faults(station).iter();
        let stops = faults.filter(|fault| fault.end_s.is_none() && fault.stops_node());
        stops.map(|fault| fault.start_s).fold(f64::INFINITY, f64::min)
    };
    let stations = Vec::from_iter(scenario.iter_role(Role::Station).map(|station| (station, find_stop_s(station))));
    let copies = timeline.copies.iter().map(|copy| (copy.observation, copy.stored..copy.removed));
    let relayed = copies.chain(timeline.partial_periods.iter().cloned()).flat_map(|(observation, period)| {
        let find_need_end_s = |(station, stopped_s): &(NodeId, f64)| {
            timelines[station.index()].find_first_stored(observation).to_seconds().min(*stopped_s)
        };
        let saved_s = outcomes[observation as usize].saved.to_seconds();
        let replicated_s = stations.iter().map(find_need_end_s).fold(saved_s, f64::max);
        let until = period.end.min(Time::from_seconds(replicated_s + scenario.settings.get_replication_limit_s()));
        let size_bytes = settings.scale_size(scenario.observations[observation as usize].size_bytes);
        let custody = find_rows(&timeline.custody_periods, observation, |(observation, _)| *observation);
        let recoveries =
            list_recovery_periods(facts, station_routes, satellite, observation, until.max(period.start)..period.end);
        let periods = std::iter::once(period.start..until).chain(recoveries);
        let cached = periods.flat_map(|period| subtract_periods(period, custody.iter().map(|(_, period)| period)));
        cached.map(move |period| (get_allocated_bytes(size_bytes), period))
    });
    timeline.occupancy.with_contributions(relayed)
}

/// Returns the disjoint parts of `period`, in order, in which a station's loss makes `observation` needed at `satellite`,
/// as rule B defines that. None lasts beyond the replication limit after the recovery.
fn list_recovery_periods(
    facts: Facts<'_>,
    station_routes: &[ReceiptRoutes],
    satellite: NodeId,
    observation: u32,
    period: Range<Time>,
) -> Vec<Range<Time>> {
    let limit_s = facts.scenario.settings.get_replication_limit_s();
    let recoveries = station_routes.iter().flat_map(|routes| {
        let copies = facts.timelines[routes.station.index()].find_copies(observation);
        let recovery_times = copies.iter().map(|copy| copy.stored).chain([Time::NEVER]);
        routes.iter_needed_periods(copies, satellite).zip(recovery_times).skip(1).map(|(needed, recovered)| {
            needed.start..needed.end.min(period.end).min(Time::from_seconds(recovered.to_seconds() + limit_s))
        })
    });
    let mut recoveries: Vec<_> = recoveries.collect();
    recoveries.sort_by_key(|recovery| recovery.start);
    let mut covered_until = period.start;
    recoveries.retain_mut(|recovery| {
        recovery.start = recovery.start.max(covered_until);
        covered_until = covered_until.max(recovery.end);
        recovery.start < recovery.end
    });
    recoveries
}

/// Returns the sender's own account: when the first of the transfers that it sent became eligible, but not before the
/// working period of the first payload began.
fn get_reported_time(
    facts: Facts<'_>,
    recorder: &NodeRecorder,
    contact: u32,
    periods: &[Range<f64>],
    first_payload_s: f64,
) -> (f64, Option<u32>) {
    let period = periods.iter().rfind(|period| period.start <= first_payload_s);
    // A node with a full file system may still take a small payload, outside any usable period.
    let period = period.filter(|period| first_payload_s <= period.end + facts.settings.get_tolerance_s());
    // After an outage that is shorter than the tolerance, the payload belongs to a later connection.
    let working = facts.availability.list_working_periods(&facts.scenario.contacts[contact as usize]);
    let period =
        period.filter(|period| !working.iter().any(|next| (period.end..=first_payload_s).contains(&next.start)));
    // An earlier connection ended before any of its departures reached the wire.
    let connections = recorder.send_orders.get(&contact).map_or(&[][..], |order| &order.first_eligible);
    let connection = connections.iter().rfind(|(time_s, _)| *time_s <= first_payload_s).or(connections.first());
    let departure = connection.map(|(_, departure)| departure);
    let eligible_s = departure.and_then(|departure| departure.eligible_s).unwrap_or(0.0);
    let ready_s = period.map_or(first_payload_s, |period| eligible_s.clamp(period.start, first_payload_s));
    (ready_s, departure.map(|departure| departure.observation))
}
