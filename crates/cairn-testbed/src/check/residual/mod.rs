//! Rule B of promise 5: an observation reaches each station within two cycles of the earliest arrival that the run's
//! residual capacity allowed, by any route.

mod bound;
mod capacity;
mod routes;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::storage::get_allocated_bytes;
use rayon::prelude::*;

use self::bound::{Arrival, DeadlineBounds};
use self::capacity::{Request, ResidualCapacity};
use self::routes::{Router, Routes};
use super::deadline::Schedule;
use super::verdict::MAX_ROUTED_VIOLATION_COUNT;
use super::{Input, ROUTED_LOSS_RULE, Verdict};
use crate::run::{CopyState, Load, StoredCopy, Time, get_load_interval_ms};

pub const RESIDUAL_DEADLINE_RULE: &str = "replicated after two cycles of a route that had room";
/// An upper estimate of the signed header and the framing that accompany a payload.
const FRAME_BYTES: f64 = 300.0;

struct Lateness {
    station: NodeId,
    deadline: Time,
    stored: Time,
    routes: Routes,
}

/// Judges `candidates`, the observations that some station lacked for over two cycles after they were saved.
pub(super) fn check_deadlines(input: &Input<'_>, loads: &[Load], candidates: &[u32], verdict: &mut Verdict) {
    let mut capacity = ResidualCapacity::new(input.scenario, &input.availability, loads);
    let bounds = DeadlineBounds::new(input.scenario, &input.deadlines);
    // Reservations only delay routes, so an observation that is in time without them is in time with them.
    let deadlines = candidates.par_iter().with_min_len(64).map_init(Router::default, |router, observation| {
        Some((find_lateness(input, &capacity, &bounds, router, *observation)?.deadline, *observation))
    });
    let mut deadlines: Vec<_> = deadlines.flatten().collect();
    deadlines.sort_unstable();
    let (mut router, mut violation_count) = (Router::default(), 0);
    for (_, observation) in deadlines {
        if violation_count == MAX_ROUTED_VIOLATION_COUNT {
            return verdict
                .unchecked
                .push(format!("the routes with room after the first {violation_count} violations"));
        }
        let Some(lateness) = find_lateness(input, &capacity, &bounds, &mut router, observation) else { continue };
        lateness.routes.reserve_route(&mut capacity, &build_request(input, observation), lateness.station);
        violation_count += 1;
        let rule = if input.run.is_lost(observation) { ROUTED_LOSS_RULE } else { RESIDUAL_DEADLINE_RULE };
        verdict.reject_if(true, rule, || describe_lateness(input, observation, &lateness));
    }
}

fn build_request(input: &Input<'_>, observation: u32) -> Request {
    let (settings, size_bytes) =
        (&input.scenario.settings, input.scenario.observations[observation as usize].size_bytes);
    let limit = Time::from_seconds(
        input.run.outcomes[observation as usize].saved.to_seconds() + settings.get_replication_limit_s(),
    );
    Request {
        schedule: Schedule::Working,
        // Loads carry the start of an interval, so this selects the same ones and lets searches share more.
        capture_limit: Time(limit.0 - limit.0 % get_load_interval_ms(settings)),
        link_bytes: f64::from(size_bytes) + FRAME_BYTES,
        footprint_bytes: get_allocated_bytes(size_bytes) as i64,
    }
}

/// Returns the missed deadline of `observation` whose route arrives first.
fn find_lateness(
    input: &Input<'_>,
    capacity: &ResidualCapacity,
    bounds: &DeadlineBounds<'_>,
    router: &mut Router,
    observation: u32,
) -> Option<Lateness> {
    let (scenario, saved) = (input.scenario, input.run.outcomes[observation as usize].saved);
    let (copies, request) = (input.find_copies(observation), build_request(input, observation));
    let end = Time::from_seconds(scenario.settings.duration_s);
    let limit_ms = i64::from(Time::from_seconds(scenario.settings.get_replication_limit_s()).0);
    let find_stored =
        |station: NodeId| copies.iter().find(|copy| copy.node == station).map_or(Time::NEVER, |copy| copy.stored);
    let get_latest_ms = |station: NodeId| i64::from(find_stored(station).min(end).0) - limit_ms;
    let mut stations: Vec<_> = scenario.iter_role(Role::Station).collect();
    stations.retain(|station| input.deadlines.can_be_late(*station, saved, find_stored(*station).min(end)));
    let create_arrival = |station| Arrival { request, copies, station, saved, actual: find_stored(station).min(end) };
    let mut suspects = stations.iter().map(|station| create_arrival(*station)).collect::<Vec<_>>();
    suspects.retain(|arrival| bounds.compute_table_bound(capacity, arrival) < arrival.actual);
    if suspects.is_empty() {
        return None;
    }
    let until_ms = stations.iter().map(|station| get_latest_ms(*station)).max()?;
    let routes = router.find_routes(
        capacity,
        &request,
        copies.iter(),
        &stations,
        saved.0.into()..until_ms,
        scenario.nodes.len(),
    );
    stations.retain(|station| routes.get_arrival(*station).is_some_and(|time_ms| time_ms < get_latest_ms(*station)));
    stations.sort_by_key(|station| routes.get_arrival(*station));
    let (station, deadline) = stations.into_iter().find_map(|station| {
        let arrival @ &Arrival { actual, .. } = suspects.iter().find(|arrival| arrival.station == station)?;
        let mut compute_arrival = |schedule, held_at: Time, until_ms| {
            let is_excused =
                |copy| matches!(schedule, Schedule::Working) && is_unwarned_deletion(input, copies, copy, held_at);
            let holders = copies.iter().filter(|copy| copy.node != station && !is_excused(copy));
            let (request, period) = (Request { schedule, ..request }, held_at.0.into()..until_ms);
            router
                .find_routes(capacity, &request, holders, &[station], period, scenario.nodes.len())
                .get_arrival(station)
        };
        if bounds.compute_search_bound(capacity, arrival, &mut compute_arrival) == actual {
            return None;
        }
        Some((
            station,
            input.deadlines.extend_for_faults(copies, saved, routes.get_arrival(station)?, actual, compute_arrival)?,
        ))
    })?;
    Some(Lateness { station, deadline, stored: find_stored(station), routes })
}

/// Returns whether a fault destroyed the last copy at any station at `lost_at`, and the node of `holder` deleted its own before
/// any route could have told it. It had no reason to keep that copy for a route which only the loss made necessary.
fn is_unwarned_deletion(input: &Input<'_>, copies: &[StoredCopy], holder: &StoredCopy, lost_at: Time) -> bool {
    let at_stations = || copies.iter().filter(|copy| input.scenario.get_role(copy.node) == Role::Station);
    let losses = at_stations().filter(|copy| (copy.state, copy.removed) == (CopyState::Lost, lost_at));
    let sources = Vec::from_iter(losses.map(|copy| (copy.node, i64::from(lost_at.0))));
    let until_ms = i64::from(holder.removed.0);
    holder.state == CopyState::Deleted
        && !sources.is_empty()
        && !at_stations().any(|copy| copy.is_held_at(lost_at))
        && input
            .deadlines
            .compute_arrival(Schedule::Working, &sources, holder.node, until_ms)
            .is_none_or(|it| it > until_ms)
}

fn describe_lateness(input: &Input<'_>, observation: u32, lateness: &Lateness) -> String {
    let arrivals = lateness.routes.list_arrivals(lateness.station).into_iter();
    let route: Vec<_> =
        arrivals.map(|(node, time_ms)| format!("{} at {}", input.scenario.get_name(node), time_ms / 1000)).collect();
    let (due_s, stored_s) = (lateness.deadline.to_seconds(), lateness.stored.to_seconds());
    format!("observation {observation}: due at {due_s}, stored_s {stored_s}, by {}", route.join(", "))
}
