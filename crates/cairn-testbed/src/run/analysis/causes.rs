//! Why an observation was not in the answer of an entry.
//!
//! Each missing observation gets the last row of this table that applies. A cause is charged with the value that its
//! observations add to the answer and to the observations of all later rows, so redundant ones count once.
//!
//! | Key | The observation |
//! | --- | --- |
//! | `no_route` | Could not arrive in time over any chain of contacts. This is 1 minus the schedule ceiling. |
//! | `put_refused` | Was never stored by its origin. |
//! | `not_uploaded` | Had not left its origin by the last useful contact. |
//! | `not_at_station` | Was uploaded, but reached no station in time to be loaded onto a satellite. |
//! | `demand_not_predicted` | Was at a station in time or on a node that passed the robot, but the robot's demand did not list the area. |
//! | `not_staged_unlikely`, `downlink_full_unlikely` | As the next two, but the demand listed the area as unlikely. |
//! | `not_staged` | Was at a station that knew in time that the area was likely, and was not loaded. A thin station uplink shows here. |
//! | `forecast_unknown` | Was at a station in time or on a node that passed the robot, before the robot declared the area. Only a cluster run has this cause. |
//! | `downlink_full` | Was on a node that passed the robot while the area was likely, and was not sent. |
//! | `evicted` | Had been on the robot, and was deleted or lost before the entry. |
//! | `query_failed` | Was on the robot, but the query failed or left it out. |
//!
//! An area is *likely* once the robot has declared its intent, or when it has at least a fifth of the total probability
//! in the robot's demand. A cluster run does not record demands, so it cannot tell which of the five causes before
//! `downlink_full` applied to an area that was not yet declared.

use std::fmt;
use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::routes::{LatestDepartures, Routes};
use crate::run::entry::{Candidate, Entry};
use crate::run::history::NodeRecorder;
use crate::run::timeline::Timeline;
use crate::run::{PutStatus, Run, StoredCopy, Time, find_rows};
use crate::scenario::Scenario;

/// An area with less than this share of the total probability of a forecast is unlikely.
const MIN_LIKELY_SHARE: f32 = 0.2;

/// The furthest step that an observation reached on its way into an answer. The module comment defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    NoRoute,
    PutRefused,
    NotUploaded,
    NotAtStation,
    DemandNotPredicted,
    NotStagedUnlikely,
    DownlinkFullUnlikely,
    NotStaged,
    ForecastUnknown,
    DownlinkFull,
    Evicted,
    QueryFailed,
}

impl Cause {
    pub const ALL: [Self; 12] = [
        Self::NoRoute,
        Self::PutRefused,
        Self::NotUploaded,
        Self::NotAtStation,
        Self::DemandNotPredicted,
        Self::NotStagedUnlikely,
        Self::DownlinkFullUnlikely,
        Self::NotStaged,
        Self::ForecastUnknown,
        Self::DownlinkFull,
        Self::Evicted,
        Self::QueryFailed,
    ];
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NoRoute => "no route in time",
            Self::PutRefused => "put refused",
            Self::NotUploaded => "not yet uploaded",
            Self::NotAtStation => "not yet at a station",
            Self::DemandNotPredicted => "demand not predicted",
            Self::NotStagedUnlikely => "not staged (unlikely area)",
            Self::DownlinkFullUnlikely => "downlink full (unlikely area)",
            Self::NotStaged => "not staged",
            Self::ForecastUnknown => "not delivered (undeclared area, forecast unknown)",
            Self::DownlinkFull => "downlink full",
            Self::Evicted => "evicted",
            Self::QueryFailed => "query failed",
        })
    }
}

/// What a robot's demand said about the area that it later entered.
#[derive(Clone, Copy)]
enum Prediction {
    /// The run does not record demands.
    Unknown,
    Absent,
    Unlikely,
    Likely,
}

pub(super) struct CauseIndex<'a> {
    run: &'a Run,
    routes: &'a Routes<'a>,
    recorders: &'a [NodeRecorder],
    timelines: &'a [Timeline],
    stations: Vec<NodeId>,
    /// Sorted by observation: the copies at every node that has a contact with a robot.
    carried_copies: Vec<StoredCopy>,
}

/// The facts about one entry that decide the causes.
pub(super) struct EntryCauses<'a> {
    index: &'a CauseIndex<'a>,
    robot: NodeId,
    entered: Time,
    departures: &'a LatestDepartures,
    /// In the last demand that could reach a station in time for staging.
    station_prediction: Prediction,
    /// By peer: the robot's contacts before the entry, each with the prediction at its end.
    passes: FxHashMap<NodeId, Vec<(Range<Time>, Prediction)>>,
}

impl<'a> CauseIndex<'a> {
    pub fn new(
        scenario: &Scenario,
        run: &'a Run,
        routes: &'a Routes<'a>,
        recorders: &'a [NodeRecorder],
        timelines: &'a [Timeline],
    ) -> Self {
        let is_carrier = |node: &NodeId| {
            let mut contacts = routes.iter_contacts(*node, Time(0)..Time::NEVER);
            contacts.any(|(contact, _)| scenario.get_role(contact.get_peer(*node)) == Role::Robot)
        };
        let carriers = scenario.iter_nodes().filter(is_carrier);
        let mut carried_copies: Vec<_> = carriers.flat_map(|node| &timelines[node.index()].copies).copied().collect();
        carried_copies.par_sort_unstable_by_key(|copy| copy.observation);
        let stations = scenario.iter_role(Role::Station).collect();
        Self { run, routes, recorders, timelines, stations, carried_copies }
    }

    pub fn prepare_entry(&'a self, entry: &Entry<'_>, departures: &'a LatestDepartures) -> EntryCauses<'a> {
        let (robot, entered) = (entry.visit.robot, Time::from_seconds(entry.time_s));
        let forecasts = self.recorders[robot.index()].forecasts.get(&entry.visit_index);
        let find_prediction = |time: Time| {
            let is_declared = entry.visit.notice.is_some_and(|notice| notice.declared_s < time.to_seconds());
            match forecasts.map(|forecasts| forecasts[..forecasts.partition_point(|(issued, _)| *issued < time)].last())
            {
                _ if is_declared => Prediction::Likely,
                None => Prediction::Unknown,
                Some(Some((_, share))) if *share >= MIN_LIKELY_SHARE => Prediction::Likely,
                Some(Some((_, share))) if *share > 0.0 => Prediction::Unlikely,
                _ => Prediction::Absent,
            }
        };
        let stations: Vec<_> =
            self.stations.iter().filter_map(|station| Some((*station, departures.get_time(*station)?))).collect();
        let last_request = self.routes.compute_latest_departures(&stations).get_time(robot);
        let mut passes: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for (contact, period) in self.routes.iter_contacts(robot, Time(0)..entered) {
            passes.entry(contact.get_peer(robot)).or_default().push((period.clone(), find_prediction(period.end)));
        }
        let station_prediction = last_request.map_or(Prediction::Absent, find_prediction);
        EntryCauses { index: self, robot, entered, departures, station_prediction, passes }
    }
}

impl EntryCauses<'_> {
    /// `candidate` is not in the answer.
    pub fn find_cause(&self, candidate: &Candidate<'_>) -> Cause {
        let CauseIndex { run, timelines, stations, carried_copies, .. } = self.index;
        let on_board = timelines[self.robot.index()].find_copies(candidate.index);
        if let Some(copy) = on_board.iter().rfind(|copy| copy.stored < self.entered) {
            return if copy.removed > self.entered { Cause::QueryFailed } else { Cause::Evicted };
        } else if !self.departures.can_deliver(candidate.observation) {
            return Cause::NoRoute;
        } else if candidate.is_own || run.outcomes[candidate.index as usize].status == PutStatus::Refused {
            return Cause::PutRefused;
        }
        let (carried, origin) =
            (find_rows(carried_copies, candidate.index, |copy| copy.observation), candidate.observation.robot);
        let is_uploaded = |copy: &StoredCopy| {
            // A transfer that ends with its contact is synced just after it.
            let latest_s = self.departures.get_time(origin).map_or(0.0, Time::to_seconds);
            copy.node != origin && copy.stored.to_seconds() <= latest_s + run.settings.get_tolerance_s()
        };
        let is_in_time = |station: &NodeId| {
            Some(timelines[station.index()].find_first_stored(candidate.index)) <= self.departures.get_time(*station)
        };
        let ground_cause = match (stations.iter().any(is_in_time), self.station_prediction) {
            (true, Prediction::Likely) => Cause::NotStaged,
            (true, Prediction::Unlikely) => Cause::NotStagedUnlikely,
            (true, Prediction::Absent) => Cause::DemandNotPredicted,
            (true, Prediction::Unknown) => Cause::ForecastUnknown,
            (false, _) if carried.iter().any(is_uploaded) => Cause::NotAtStation,
            (false, _) => Cause::NotUploaded,
        };
        carried.iter().filter_map(|copy| self.find_pass_cause(copy)).fold(ground_cause, Cause::max)
    }

    /// Returns `None` unless the holder of `copy` had a contact with the robot while it held it.
    fn find_pass_cause(&self, copy: &StoredCopy) -> Option<Cause> {
        let passes = self.passes.get(&copy.node)?.iter();
        let passes = passes.filter(|(period, _)| copy.stored < period.end && period.start < copy.removed);
        let causes = passes.map(|(_, prediction)| match prediction {
            Prediction::Likely => Cause::DownlinkFull,
            Prediction::Unlikely => Cause::DownlinkFullUnlikely,
            Prediction::Absent => Cause::DemandNotPredicted,
            Prediction::Unknown => Cause::ForecastUnknown,
        });
        causes.max()
    }
}
