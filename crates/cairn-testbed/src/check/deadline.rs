//! When an observation is due at a station.
//!
//! Under both rules, a fault that begins before the deadline extends it by the delay that it causes to the earliest
//! arrival from that moment; one that delays no route extends nothing. Corruption counts as a fault when it is
//! detected. A contact does not work towards a node whose file system is full, or from one whose reads fail. The search
//! stops after about 1,000 violations of each rule.

use std::collections::BTreeSet;

use cairn_model::fleet::NodeId;
use cairn_model::plan::{Contact, ContactPlan};

use crate::run::{CopyState, StoredCopy, Time};
use crate::scenario::{Availability, Scenario};

/// The contacts over which an arrival is computed.
#[derive(Clone, Copy)]
pub(super) enum Schedule {
    /// As if there were no faults.
    Published,
    Working,
}

/// Plain times here are milliseconds from the scenario's start.
pub(super) struct Deadlines {
    published_plan: ContactPlan,
    working_plan: ContactPlan,
    /// Ascending.
    fault_starts: Vec<Time>,
    /// Two cycles.
    limit_ms: i64,
}

impl Deadlines {
    pub fn new(scenario: &Scenario, availability: &Availability<'_>) -> Self {
        let fault_starts = BTreeSet::from_iter(scenario.faults.iter().map(|fault| Time::from_seconds(fault.start_s)));
        Self {
            published_plan: ContactPlan::new(scenario.contacts.iter().map(|contact| contact.to_contact(0)).collect()),
            working_plan: availability.to_working_plan(),
            fault_starts: fault_starts.into_iter().collect(),
            limit_ms: (scenario.settings.get_replication_limit_s() * 1000.0).round() as i64,
        }
    }

    pub fn fault_starts(&self) -> &[Time] {
        &self.fault_starts
    }

    pub fn limit_ms(&self) -> i64 {
        self.limit_ms
    }

    /// Returns the deadlines over only the contacts for which `is_usable` holds.
    pub fn restrict_routes(&self, is_usable: impl Fn(&Contact) -> bool) -> Self {
        let [published_plan, working_plan] = [&self.published_plan, &self.working_plan]
            .map(|plan| ContactPlan::new(plan.contacts().iter().copied().filter(&is_usable).collect()));
        Self { published_plan, working_plan, fault_starts: self.fault_starts.clone(), limit_ms: self.limit_ms }
    }

    /// A cheap necessary condition for [`Self::find_missed_deadline`]: `station` had a working contact early enough.
    pub fn can_be_late(&self, station: NodeId, from: Time, actual: Time) -> bool {
        let (from_ms, until_ms) = (i64::from(from.0), i64::from(actual.0) - self.limit_ms);
        from_ms < until_ms && self.working_plan.iter_contacts(station, from_ms, until_ms).next().is_some()
    }

    /// Returns the deadline at `station` of the observation with these `copies`, if it is before `actual`.
    ///
    /// The deadline is two cycles after the earliest arrival, over the contacts that worked, from the holders at
    /// `from`, and faults extend it. Routes ignore volume.
    pub fn find_missed_deadline(
        &self,
        copies: &[StoredCopy],
        station: NodeId,
        from: Time,
        actual: Time,
    ) -> Option<Time> {
        self.find_delayed_deadline(copies, station, from, actual, |_| Some(0))
    }

    /// As [`Self::find_missed_deadline`], but the routes of each holder start only when the receipt of each of `writes`,
    /// a station and the time of its write, could have reached that holder.
    pub fn find_missed_deadline_after_receipts(
        &self,
        copies: &[StoredCopy],
        writes: &[(NodeId, Time)],
        station: NodeId,
        from: Time,
        actual: Time,
    ) -> Option<Time> {
        // Receipts only delay the earliest arrival, and most observations are in time without that allowance.
        let until_ms = i64::from(actual.0) - self.limit_ms;
        if !self.can_be_late(station, from, actual) {
            return None;
        }
        self.compute_arrival(Schedule::Working, &list_sources(copies, station, from, |_| Some(0)), station, until_ms)?;
        let search_arrivals = |(author, written): &(NodeId, Time)| {
            self.working_plan.compute_earliest_arrivals(&[(*author, written.0.into())], actual.0.into())
        };
        let receipts: Vec<_> = writes.iter().map(search_arrivals).collect();
        self.find_delayed_deadline(copies, station, from, actual, |holder| {
            receipts.iter().try_fold(0, |latest_ms, arrivals| Some((*arrivals.get(holder.index())?)?.max(latest_ms)))
        })
    }

    /// `get_start_ms` returns from when a holder may send, or `None` if it never may.
    fn find_delayed_deadline(
        &self,
        copies: &[StoredCopy],
        station: NodeId,
        from: Time,
        actual: Time,
        get_start_ms: impl Fn(NodeId) -> Option<i64>,
    ) -> Option<Time> {
        if !self.can_be_late(station, from, actual) {
            return None;
        }
        let compute_arrival = |schedule, held_at: Time, until_ms: i64| {
            self.compute_arrival(schedule, &list_sources(copies, station, held_at, &get_start_ms), station, until_ms)
        };
        let arrival_ms = compute_arrival(Schedule::Working, from, i64::from(actual.0) - self.limit_ms)?;
        self.extend_for_faults(copies, from, arrival_ms, actual, compute_arrival)
    }

    /// Returns the earliest time up to `until_ms` at which `node` can have what each of `sources` has from its time.
    pub fn compute_arrival(
        &self,
        schedule: Schedule,
        sources: &[(NodeId, i64)],
        node: NodeId,
        until_ms: i64,
    ) -> Option<i64> {
        let plan = match schedule {
            Schedule::Published => &self.published_plan,
            Schedule::Working => &self.working_plan,
        };
        *plan.compute_earliest_arrivals(sources, until_ms).get(node.index())?
    }

    /// Returns the deadline that follows from an earliest arrival at `first_arrival_ms`, if it is before `actual`.
    ///
    /// A fault that begins after `from` and before the deadline extends it by as much as it delays the earliest arrival
    /// from then on. Otherwise a station that fails a millisecond after `from` would be overdue.
    /// `compute_arrival(schedule, held_at, until_ms)` gives the earliest arrival from the holders at `held_at`.
    pub fn extend_for_faults(
        &self,
        copies: &[StoredCopy],
        from: Time,
        first_arrival_ms: i64,
        actual: Time,
        mut compute_arrival: impl FnMut(Schedule, Time, i64) -> Option<i64>,
    ) -> Option<Time> {
        let actual_ms = i64::from(actual.0);
        let mut excused_until_ms = first_arrival_ms;
        let mut deadline_ms = excused_until_ms + self.limit_ms;
        // Corruption is silent, so it takes effect as a fault when the copy is found to be lost.
        let losses = copies.iter().filter(|copy| copy.state == CopyState::Lost).map(|copy| &copy.removed);
        for start in self.fault_starts.iter().chain(losses).filter(|start| **start > from).collect::<BTreeSet<_>>() {
            if deadline_ms >= actual_ms || i64::from(start.0) >= deadline_ms {
                break;
            }
            let Some(unfaulted_ms) = compute_arrival(Schedule::Published, Time(start.0 - 1), actual_ms) else {
                continue;
            };
            let arrival_ms = compute_arrival(Schedule::Working, *start, actual_ms).unwrap_or(actual_ms);
            deadline_ms += (arrival_ms - excused_until_ms.max(unfaulted_ms + 1)).max(0);
            excused_until_ms = excused_until_ms.max(arrival_ms);
        }
        (deadline_ms < actual_ms).then_some(Time(deadline_ms as u32))
    }
}

/// Returns the holders at `held_at` other than `station`, each with the time from which it may send.
fn list_sources(
    copies: &[StoredCopy],
    station: NodeId,
    held_at: Time,
    get_start_ms: impl Fn(NodeId) -> Option<i64>,
) -> Vec<(NodeId, i64)> {
    let holders = copies.iter().filter(|copy| copy.is_held_at(held_at) && copy.node != station);
    holders.filter_map(|copy| Some((copy.node, get_start_ms(copy.node)?.max(held_at.0.into())))).collect()
}
