//! Promise 5: a saved observation reaches each station within two cycles of its earliest possible arrival there.

use cairn_model::fleet::{NodeId, Role};

use super::{Deadlines, Input, Verdict};
use crate::run::{CopyState, Outcome, StoredCopy, Time};

const REPLICATION_DEADLINE_RULE: &str = "replicated after two cycles";
/// In time over the routes among stations and satellites, but not over one on which a robot uploads it again.
pub const ROBOT_ROUTE_DEADLINE_RULE: &str = "replicated after two cycles of a route through a robot";

pub(super) fn validate_run(input: &Input<'_>) -> Verdict {
    let (scenario, outcomes) = (input.scenario, &input.run.outcomes);
    let end = Time::from_seconds(scenario.settings.duration_s);
    let stations: Vec<_> = scenario.iter_role(Role::Station).collect();
    let slow_observations = (0..).zip(outcomes).filter(|(_, outcome)| {
        outcome.replicated.min(end).to_seconds() - outcome.saved.to_seconds()
            > scenario.settings.get_replication_limit_s()
    });
    let candidates: Vec<_> = slow_observations.collect();
    let mut verdict = if candidates.is_empty() {
        Verdict::default()
    } else {
        input.create_verdict("exact deadlines; the latest possible ones were used (no copies.csv)")
    };
    verdict.checked_count = outcomes.iter().filter(|outcome| outcome.saved != Time::NEVER).count();
    let find_late_station = |deadlines: &Deadlines, (observation, outcome): &(u32, &Outcome)| {
        let (copies, saved_s) = (input.find_copies(*observation), outcome.saved.to_seconds());
        if copies.is_empty() {
            let replicated_s = outcome.replicated.to_seconds();
            return is_late_for_any_holders(input, deadlines, &stations, *observation, outcome.replicated.min(end))
                .then(|| format!("observation {observation}: saved_s {saved_s}, replicated_s {replicated_s}"));
        }
        stations.iter().find_map(|station| {
            let stored = copies.iter().find(|copy| copy.node == *station).map_or(Time::NEVER, |copy| copy.stored);
            let deadline = input.find_missed_deadline(deadlines, copies, *station, outcome.saved, stored.min(end))?;
            let (name, due_s, stored_s) = (scenario.get_name(*station), deadline.to_seconds(), stored.to_seconds());
            Some(format!("observation {observation} at {name}: saved_s {saved_s}, due at {due_s}, stored_s {stored_s}"))
        })
    };
    let find_late_relay = |candidate: &_| find_late_station(&input.relay_deadlines, candidate);
    verdict.search_violations(REPLICATION_DEADLINE_RULE, &candidates, find_late_relay);
    verdict.search_violations(ROBOT_ROUTE_DEADLINE_RULE, &candidates, |candidate| {
        find_late_station(&input.deadlines, candidate).filter(|_| find_late_relay(candidate).is_none())
    });
    verdict
}

/// Decides from the outcome alone: returns whether `replicated` is late, whichever station held the observation when it
/// was saved and whichever received it last.
fn is_late_for_any_holders(
    input: &Input<'_>,
    deadlines: &Deadlines,
    stations: &[NodeId],
    observation: u32,
    replicated: Time,
) -> bool {
    let saved = input.run.outcomes[observation as usize].saved;
    let is_late_from = |holder: &NodeId| {
        let mut copy =
            StoredCopy { observation, node: *holder, stored: saved, removed: Time::NEVER, state: CopyState::Unread };
        copy.removed =
            input.iter_loss_causes(&copy).map(|fault| Time::from_seconds(fault.start_s)).min().unwrap_or(Time::NEVER);
        let mut others = stations.iter().filter(|station| *station != holder);
        others.all(|station| deadlines.find_missed_deadline(&[copy], *station, saved, replicated).is_some())
    };
    stations.iter().all(|station| deadlines.can_be_late(*station, saved, replicated))
        && stations.iter().all(is_late_from)
}
