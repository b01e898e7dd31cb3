//! How close headers came to the earliest arrival that the schedule allows. [`super`] defines the figures.

use std::fmt;

use cairn_model::fleet::NodeId;
use cairn_model::plan::ContactPlan;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::routes::Routes;
use crate::run::entry::{Entry, evaluate_entries};
use crate::run::facts::Facts;
use crate::run::figures::{compute_mean, compute_quantile};
use crate::run::header_recall::compute_header_share;
use crate::run::history::NodeRecorder;
use crate::run::report::format_share;
use crate::run::{Run, Time};

/// Each delay takes a route search, so at most this many are measured, evenly spaced among all.
const MAX_DELAY_SAMPLE_COUNT: usize = 5000;
/// A robot has left an area when it has captured nothing there for this long.
const MAX_CAPTURE_GAP_S: f64 = 1800.0;
const ROUTE_HORIZON_CYCLES: f64 = 8.0;
/// A header whose earliest arrival is closer than this to the end of the run is not measured.
const END_MARGIN_S: f64 = 3600.0;
const FRESH_CYCLES: f64 = 2.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeaderAnalysis {
    /// Header recall if every header took the fastest route over the contacts that worked.
    pub schedule_ceiling: Option<f64>,
    /// From a header's earliest possible arrival to its actual one, at a robot that was in or heading to its area.
    /// `None` if that share never arrived.
    pub delay_p50_s: Option<f64>,
    pub delay_p99_s: Option<f64>,
    pub delay_sample_count: usize,
    /// The share of announced entries whose answer has, for each distinct kind, a `complete_through` under two cycles old.
    pub fresh_completeness_share: Option<f64>,
}

struct EntryFigures {
    ceiling: Option<f64>,
    /// `None` for an entry without notice.
    has_fresh_completeness: Option<bool>,
    robot: NodeId,
    /// Captured by others while the robot was in or heading to the area.
    concurrent_observations: Vec<u32>,
}

impl HeaderAnalysis {
    pub(super) fn compute(facts: Facts<'_>, run: &Run, routes: &Routes<'_>, recorders: &[NodeRecorder]) -> Self {
        let get_coverage = |area: usize| &facts.coverages[area];
        let entries =
            evaluate_entries(facts.scenario, run, get_coverage, |entry| Some(analyze_entry(facts, run, routes, entry)));
        let pairs = entries
            .iter()
            .flat_map(|entry| entry.concurrent_observations.iter().map(|observation| (entry.robot, *observation)));
        let step = pairs.clone().count().div_ceil(MAX_DELAY_SAMPLE_COUNT).max(1);
        let plan = facts.availability.to_working_plan();
        let mut delays_s: Vec<_> = Vec::from_iter(pairs.step_by(step))
            .into_par_iter()
            .filter_map(|(robot, observation)| compute_delay_s(facts, &plan, &recorders[robot.index()], observation))
            .collect();
        let freshness = entries.iter().filter_map(|entry| entry.has_fresh_completeness).map(f64::from);
        let keep_finite = |value: f64| value.is_finite().then_some(value);
        Self {
            schedule_ceiling: keep_finite(compute_mean(entries.iter().filter_map(|entry| entry.ceiling))),
            delay_p50_s: keep_finite(compute_quantile(&mut delays_s, 0.5, f64::ceil)),
            delay_p99_s: keep_finite(compute_quantile(&mut delays_s, 0.99, f64::ceil)),
            delay_sample_count: delays_s.len(),
            fresh_completeness_share: keep_finite(compute_mean(freshness)),
        }
    }
}

fn analyze_entry(facts: Facts<'_>, run: &Run, routes: &Routes<'_>, entry: &Entry<'_>) -> EntryFigures {
    let (scenario, visit) = (facts.scenario, entry.visit);
    let model = &scenario.settings.model;
    let departures = routes.compute_latest_departures(&[(visit.robot, Time::from_seconds(entry.time_s))]);

    let statements = run.find_answer(entry.visit_index as usize).map_or(&[][..], |answer| &answer.completeness);
    let min_through_s = entry.time_s - FRESH_CYCLES * scenario.settings.cycle_s;
    let is_fresh = |name: &str| statements.iter().any(|stated| stated.kind == name && stated.through_s > min_through_s);
    let are_all_fresh = model.kinds.iter().filter(|kind| kind.is_distinct).all(|kind| is_fresh(&kind.name));

    let rows = facts.coverages[visit.area].iter_observations();
    let mut exit_s = entry.time_s;
    for (_, row, _) in rows.clone().filter(|(_, row, _)| row.robot == visit.robot) {
        if (exit_s..exit_s + MAX_CAPTURE_GAP_S).contains(&row.time_s) {
            exit_s = row.time_s;
        }
    }
    let period_s = visit.notice.map_or(entry.time_s, |notice| notice.declared_s)..exit_s;
    let concurrent = rows.filter(|(_, row, _)| {
        row.robot != visit.robot && period_s.contains(&row.time_s) && model.is_distinct(Some(row.kind))
    });
    EntryFigures {
        ceiling: compute_header_share(scenario, entry, |candidate| departures.can_deliver(candidate.observation)),
        has_fresh_completeness: visit.notice.map(|_| are_all_fresh),
        robot: visit.robot,
        concurrent_observations: concurrent.map(|(index, ..)| index).collect(),
    }
}

/// Returns `None` if the schedule cannot bring `observation` to the robot of `recorder` well within the run.
fn compute_delay_s(facts: Facts<'_>, plan: &ContactPlan, recorder: &NodeRecorder, observation: u32) -> Option<f64> {
    let settings = &facts.scenario.settings;
    let row = &facts.scenario.observations[observation as usize];
    let until_s = (row.time_s + ROUTE_HORIZON_CYCLES * settings.cycle_s).min(settings.duration_s - END_MARGIN_S);
    let to_milliseconds = |time_s| i64::from(Time::from_seconds(time_s).0);
    let arrivals =
        plan.compute_earliest_arrivals(&[(row.robot, to_milliseconds(row.time_s))], to_milliseconds(until_s));
    let earliest_s = (*arrivals.get(recorder.node.index())?)? as f64 / 1000.0;
    let stored = facts.timelines[recorder.node.index()].find_first_stored(observation);
    let arrived = recorder.headers.iter_times(observation).fold(stored, Time::min);
    Some(arrived.to_seconds() - earliest_s)
}

impl fmt::Display for HeaderAnalysis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_delay = |delay_s: Option<f64>| delay_s.map_or("n/a".to_owned(), |delay_s| format!("{delay_s:.0} s"));
        writeln!(
            formatter,
            "Headers        schedule ceiling {}, delay p50 {}, p99 {}, fresh complete_through {}",
            format_share(self.schedule_ceiling),
            format_delay(self.delay_p50_s),
            format_delay(self.delay_p99_s),
            format_share(self.fresh_completeness_share),
        )
    }
}
