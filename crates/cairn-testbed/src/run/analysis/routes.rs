//! Latest-departure routing over the contacts that worked.

use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan};

use crate::run::Time;
use crate::scenario::{Availability, Observation, Scenario};

/// Times in the plans are milliseconds from the scenario's start.
pub(super) struct Routes<'a> {
    scenario: &'a Scenario,
    plan: ContactPlan,
    /// Times are negated and directions swapped, so an earliest arrival here is a latest departure in `plan`.
    reversed_plan: ContactPlan,
}

/// By node index, the latest time at which data can leave the node and still reach a destination in time.
pub(super) struct LatestDepartures(Vec<Option<Time>>);

impl LatestDepartures {
    pub fn get_time(&self, node: NodeId) -> Option<Time> {
        *self.0.get(node.index())?
    }

    pub fn can_deliver(&self, observation: &Observation) -> bool {
        Some(Time::from_seconds(observation.time_s)) <= self.get_time(observation.robot)
    }
}

impl<'a> Routes<'a> {
    pub fn new(scenario: &'a Scenario, availability: &Availability<'_>) -> Self {
        let plan = availability.to_working_plan();
        let reverse_contact = |contact: &Contact| Contact {
            start_at: -contact.end_at,
            end_at: -contact.start_at,
            node_a: contact.node_b,
            node_b: contact.node_a,
            ..*contact
        };
        Self { scenario, reversed_plan: ContactPlan::new(plan.contacts().iter().map(reverse_contact).collect()), plan }
    }

    /// Each of `destinations` is a node and its deadline. The result is exact for robots and stations.
    pub fn compute_latest_departures(&self, destinations: &[(NodeId, Time)]) -> LatestDepartures {
        let sources: Vec<_> = destinations.iter().map(|(node, time)| (*node, -i64::from(time.0))).collect();
        let first_ms = sources.iter().map(|(_, time_ms)| *time_ms).min().unwrap_or(0);
        // The cost of a search follows its horizon, and most routes are short.
        let mut horizon_ms = (self.scenario.settings.cycle_s * 1000.0) as i64 + 1;
        loop {
            let times = self.reversed_plan.compute_earliest_arrivals(&sources, first_ms + horizon_ms);
            let departures = LatestDepartures(times.iter().map(|time_ms| Some(Time(-(*time_ms)? as u32))).collect());
            let is_resolved = |node| {
                self.scenario.get_role(node) == Role::Satellite
                    || departures.get_time(node).is_some()
                    || self.reversed_plan.get_expiry(node) < Some(first_ms + horizon_ms)
            };
            if first_ms + horizon_ms >= 0 || self.scenario.iter_nodes().all(is_resolved) {
                return departures;
            }
            horizon_ms *= 3;
        }
    }

    /// Returns the contacts of `node` that overlap `period`, by start time, each with the overlap.
    pub fn iter_contacts(&self, node: NodeId, period: Range<Time>) -> impl Iterator<Item = (&Contact, Range<Time>)> {
        let contacts = self.plan.iter_contacts(node, period.start.0.into(), period.end.0.into());
        contacts.filter_map(move |contact| {
            let overlap = period.start.max(Time(contact.start_at as u32))..period.end.min(Time(contact.end_at as u32));
            (!overlap.is_empty()).then_some((contact, overlap))
        })
    }

    /// Returns the wire bytes that the contacts of `node` can carry in `period`, from the end that `get_sender` gives.
    pub fn compute_volume_bytes(
        &self,
        node: NodeId,
        period: Range<Time>,
        get_sender: impl Fn(&Contact) -> NodeId,
    ) -> f64 {
        let compute_bytes = |(contact, overlap): (&Contact, Range<Time>)| {
            f64::from(overlap.end.0 - overlap.start.0) * contact.get_rate_bps(get_sender(contact)) as f64 / 8000.0
        };
        self.iter_contacts(node, period).map(compute_bytes).sum()
    }
}
