//! Derives `ready_s` from what the stores held, so that a slow or idle planner cannot postpone it.
//!
//! An observation is *pending* on a link while the custody rules alone require sending it:
//! - from a robot: its own, never yet sent;
//! - from a satellite to a station: in custody, and never yet sent to any station;
//! - between stations: the receiver lacks it, and the sender was the first station to store it, or no other
//!   delivers it within a cycle.

use std::ops::Range;

use cairn_core::fleet::{NodeId, Role};
use cairn_core::storage::{get_capacity_bytes, get_footprint_bytes};
use rustc_hash::FxHashMap;

use super::history::NodeRecorder;
use super::timeline::Timeline;
use super::{LinkRow, RunSettings, StoredCopy, Time};
use crate::check::FIRST_PAYLOAD_LIMIT_S;
use crate::scenario::{Availability, ContactRow, Scenario};

/// The share of a link's nominal volume, and of a store's capacity, that an observation must fit in. The rest allows
/// for packet overhead and the sender's safety margin, and for space that the receiver has granted to other senders.
const USABLE_VOLUME_SHARE: f64 = 0.8;
const USABLE_CAPACITY_SHARE: f64 = 0.9;

pub(super) struct ReadyTimes<'a> {
    scenario: &'a Scenario,
    settings: &'a RunSettings,
    availability: &'a Availability<'a>,
    timelines: &'a [Timeline],
    /// By observation: when a station first stored it.
    first_archived: &'a [Time],
    /// By observation: when its origin first sent it, and when a satellite first sent it to a station.
    left_origin: Vec<Time>,
    left_satellite: Vec<Time>,
}

struct Pending {
    observation: u32,
    from: Time,
    until: Time,
    /// The latest `until` among this and the earlier entries of its list, which is sorted by `from`.
    latest_until: Time,
}

impl<'a> ReadyTimes<'a> {
    pub fn new(
        scenario: &'a Scenario,
        settings: &'a RunSettings,
        availability: &'a Availability<'a>,
        timelines: &'a [Timeline],
        first_archived: &'a [Time],
    ) -> Self {
        let (mut left_origin, mut left_satellite) = (first_archived.to_vec(), first_archived.to_vec());
        for (node, timeline) in scenario.iter_nodes().zip(timelines) {
            let times = if scenario.get_role(node) == Role::Robot { &mut left_origin } else { &mut left_satellite };
            for (observation, time) in &timeline.forwardings {
                times[*observation as usize] = times[*observation as usize].min(*time);
            }
        }
        Self { scenario, settings, availability, timelines, first_archived, left_origin, left_satellite }
    }

    /// Sets `ready_s` and `ready_observation` of `links`, whose sender is the node of `recorder`.
    pub fn assign_times(&self, recorder: &NodeRecorder, links: &mut [LinkRow]) {
        let sender = recorder.node;
        let latest_s = links.iter().map(|link| link.first_payload_s.unwrap_or(self.get_contact(link).end_s));
        let mut horizons: FxHashMap<NodeId, Time> = FxHashMap::default();
        for (link, time) in links.iter().zip(latest_s.map(Time::from_seconds)) {
            let horizon = horizons.entry(self.get_contact(link).get_peer(sender)).or_insert(time);
            *horizon = time.max(*horizon);
        }
        // Only a station's list depends on the receiver.
        let mut lists: FxHashMap<Option<NodeId>, Vec<Pending>> = FxHashMap::default();
        for link in links {
            let receiver = self.get_contact(link).get_peer(sender);
            let pending: &[Pending] = match (self.scenario.get_role(sender), self.scenario.get_role(receiver)) {
                (Role::Robot, Role::Satellite | Role::Station) => {
                    lists.entry(None).or_insert_with(|| self.list_unsent(sender, &self.left_origin))
                }
                (Role::Satellite, Role::Station) => {
                    lists.entry(None).or_insert_with(|| self.list_unsent(sender, &self.left_satellite))
                }
                (Role::Station, Role::Station) => lists
                    .entry(Some(receiver))
                    .or_insert_with(|| self.list_unreplicated(sender, receiver, horizons[&receiver])),
                _ => &[],
            };
            let periods = self.availability.list_working_periods(self.get_contact(link));
            let derived = periods.iter().find_map(|period| self.find_first_pending(link, period, pending));
            let reported =
                link.first_payload_s.map(|time_s| get_reported_time(recorder, link.contact, &periods, time_s));
            let ready = derived.into_iter().chain(reported).min_by(|left, right| left.0.total_cmp(&right.0));
            if let Some((ready_s, observation)) = ready {
                (link.ready_s, link.ready_observation) = (Time::from_seconds(ready_s).to_finite_seconds(), observation);
            }
        }
    }

    fn get_contact(&self, link: &LinkRow) -> &ContactRow {
        &self.scenario.contacts[link.contact as usize]
    }

    fn list_unsent(&self, sender: NodeId, first_sent: &[Time]) -> Vec<Pending> {
        let copies = self.timelines[sender.index()].custody_copies.iter();
        collect_pending(copies.map(|copy| (copy, first_sent[copy.observation as usize])))
    }

    /// Considers only the copies that `sender` stored before `horizon`.
    fn list_unreplicated(&self, sender: NodeId, receiver: NodeId, horizon: Time) -> Vec<Pending> {
        let copies = self.timelines[sender.index()].copies.iter().filter(|copy| copy.stored < horizon);
        collect_pending(copies.filter_map(|copy| {
            let received = self.timelines[receiver.index()].find_copies(copy.observation).first();
            let received = received.map_or(Time::NEVER, |copy| copy.stored);
            let missing_s = received.to_seconds().min(self.scenario.settings.duration_s) - copy.stored.to_seconds();
            let is_first = copy.stored == self.first_archived[copy.observation as usize];
            (is_first || missing_s > self.scenario.settings.cycle_s).then_some((copy, received))
        }))
    }

    /// Returns the first time in `period` from which an observation stays pending, and the link keeps working, until
    /// the first payload or the promise's limit. It must then still fit in the contact and in the receiver.
    fn find_first_pending(
        &self,
        link: &LinkRow,
        period: &Range<f64>,
        pending: &[Pending],
    ) -> Option<(f64, Option<u32>)> {
        let (contact, first_payload_s) = (self.get_contact(link), link.first_payload_s.unwrap_or(f64::INFINITY));
        let receiver = contact.get_peer(link.sender);
        // The robot's uploads, or any other direction, are assumed to get a tenth of half-duplex air time.
        let air_time_share = if contact.is_half_duplex { 0.1 } else { 1.0 };
        let usable_share = USABLE_VOLUME_SHARE * air_time_share * (1.0 - f64::from(contact.loss));
        let rate_factor = self.availability.get_rate_factor(contact, period.clone());
        let bytes_per_s = contact.get_rate_bps(link.sender) as f64 / 8.0 * usable_share * rate_factor;
        let storage_bytes = self.scenario.nodes[receiver.index()].storage_bytes as f64 * self.settings.payload_scale;
        let capacity_bytes = (get_capacity_bytes(storage_bytes as u64) as f64 * USABLE_CAPACITY_SHARE) as u64;
        let custody_end_s = contact.end_s.min(first_payload_s) + FIRST_PAYLOAD_LIMIT_S;
        let custody_bytes = self.timelines[receiver.index()].get_peak_custody_bytes(period.start, custody_end_s);

        pending[pending.partition_point(|entry| entry.latest_until.to_seconds() < period.start)..]
            .iter()
            .map(|entry| (entry, entry.from.to_seconds().max(period.start)))
            .take_while(|(_, ready_s)| *ready_s < period.end.min(first_payload_s))
            .find(|(entry, ready_s)| {
                let limit_s = (ready_s + FIRST_PAYLOAD_LIMIT_S).min(first_payload_s);
                let size_bytes = self.scenario.observations[entry.observation as usize].size_bytes;
                limit_s <= period.end.min(entry.until.to_seconds())
                    && f64::from(size_bytes) <= bytes_per_s * (contact.end_s - limit_s)
                    && custody_bytes + get_footprint_bytes(self.settings.scale_size(size_bytes)) <= capacity_bytes
            })
            .map(|(entry, ready_s)| (ready_s, Some(entry.observation)))
    }
}

/// `copies` yields each copy with the time at which it stops being pending if it is still held.
fn collect_pending<'a>(copies: impl Iterator<Item = (&'a StoredCopy, Time)>) -> Vec<Pending> {
    let to_entry = |(copy, until): (&StoredCopy, Time)| {
        let until = until.min(copy.removed);
        Pending { observation: copy.observation, from: copy.stored, until, latest_until: until }
    };
    let mut entries: Vec<_> = copies.map(to_entry).filter(|entry| entry.from < entry.until).collect();
    entries.sort_by_key(|entry| entry.from);
    for index in 1..entries.len() {
        entries[index].latest_until = entries[index].until.max(entries[index - 1].latest_until);
    }
    entries
}

/// Returns the sender's own account: when the first of the transfers that it sent became eligible, but not before the
/// working period of the first payload began.
fn get_reported_time(
    recorder: &NodeRecorder,
    contact: u32,
    periods: &[Range<f64>],
    first_payload_s: f64,
) -> (f64, Option<u32>) {
    let period = periods.iter().rfind(|period| period.start <= first_payload_s);
    let departure = recorder.send_orders.get(&contact).and_then(|order| order.first_eligible);
    let eligible_s = departure.and_then(|departure| departure.eligible_s).unwrap_or(0.0);
    let ready_s = period.map_or(first_payload_s, |period| eligible_s.clamp(period.start, first_payload_s));
    (ready_s, departure.map(|departure| departure.observation))
}
