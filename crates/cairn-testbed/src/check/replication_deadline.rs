//! Promise 5: a saved observation reaches each station within two cycles of its earliest possible arrival there.
//!
//! Rule A takes the earliest arrival over stations and satellites, from when a holder could know of the save, and ignores
//! volume. Rule B, in [`super::residual`], takes it over every route, from the save, with the capacity that the run left.

use cairn_model::fleet::{NodeId, Role};

use super::{Deadlines, Input, OVERDUE_LOSS_RULE, Verdict, residual};
use crate::run::{CopyState, StoredCopy, Time};

pub const REPLICATION_DEADLINE_RULE: &str = "replicated after two cycles";

pub(super) fn validate_run(input: &Input<'_>) -> Verdict {
    let (settings, outcomes) = (&input.scenario.settings, &input.run.outcomes);
    let slow_outcomes = (0..).zip(outcomes).filter(|(_, outcome)| outcome.is_slow_to_replicate(settings));
    let candidates: Vec<u32> = slow_outcomes.map(|(observation, _)| observation).collect();
    let checked_count = outcomes.iter().filter(|outcome| outcome.saved != Time::NEVER).count();
    if candidates.is_empty() {
        return Verdict { checked_count, ..Verdict::default() };
    }
    let mut verdict = input.create_verdict("exact deadlines; the latest possible ones were used (no copies.csv)");
    verdict.checked_count = checked_count;
    if settings.is_overloaded {
        verdict.unchecked.push("the deadlines that ignore capacity (is_overloaded)".to_owned());
    } else {
        let stations: Vec<_> = input.scenario.iter_role(Role::Station).collect();
        let (lost, kept): (Vec<_>, Vec<_>) =
            candidates.iter().partition(|observation| input.run.is_lost(**observation));
        for (rule, observations) in [(OVERDUE_LOSS_RULE, lost), (REPLICATION_DEADLINE_RULE, kept)] {
            verdict.search_violations(rule, &observations, |observation| {
                describe_late_station(input, &stations, *observation)
            });
        }
    }
    match &input.evidence.loads {
        Some(loads) => residual::check_deadlines(input, loads, &candidates, &mut verdict),
        None => verdict.unchecked.push("the routes that had room (no loads.csv)".to_owned()),
    }
    verdict
}

/// Applies rule A.
fn describe_late_station(input: &Input<'_>, stations: &[NodeId], observation: u32) -> Option<String> {
    let (scenario, outcome) = (input.scenario, &input.run.outcomes[observation as usize]);
    let (deadlines, end) = (&input.relay_deadlines, Time::from_seconds(scenario.settings.duration_s));
    let (copies, saved_s) = (input.find_copies(observation), outcome.saved.to_seconds());
    if copies.is_empty() {
        let replicated_s = outcome.replicated.to_seconds();
        return is_late_for_any_holders(input, deadlines, stations, observation, outcome.replicated.min(end))
            .then(|| format!("observation {observation}: saved_s {saved_s}, replicated_s {replicated_s}"));
    }
    let find_stored = |station| copies.iter().find(|copy| copy.node == station).map_or(Time::NEVER, |copy| copy.stored);
    let mut writes: Vec<_> = stations.iter().map(|station| (*station, find_stored(*station))).collect();
    writes.sort_by_key(|(_, stored)| *stored);
    let (saving_writes, later_writes) = writes.split_at_checked(2)?;
    later_writes.iter().find_map(|(station, stored)| {
        let deadline = input.excuse_overload(deadlines, outcome.saved, |deadlines| {
            deadlines.find_missed_deadline_after_receipts(
                copies,
                saving_writes,
                *station,
                outcome.saved,
                end.min(*stored),
            )
        })?;
        let (name, due_s, stored_s) = (scenario.get_name(*station), deadline.to_seconds(), stored.to_seconds());
        Some(format!("observation {observation} at {name}: saved_s {saved_s}, due at {due_s}, stored_s {stored_s}"))
    })
}

/// Decides from the outcome alone: returns whether `replicated` is late, whichever stations saved the observation and
/// whichever received it last.
fn is_late_for_any_holders(
    input: &Input<'_>,
    deadlines: &Deadlines,
    stations: &[NodeId],
    observation: u32,
    replicated: Time,
) -> bool {
    let saved = input.run.outcomes[observation as usize].saved;
    let writes: Vec<_> = stations.iter().map(|station| (*station, saved)).collect();
    let is_late_from = |holder: &NodeId| {
        let mut copy =
            StoredCopy { observation, node: *holder, stored: saved, removed: Time::NEVER, state: CopyState::Unread };
        copy.removed =
            input.iter_loss_causes(&copy).map(|fault| Time::from_seconds(fault.start_s)).min().unwrap_or(Time::NEVER);
        let mut others = stations.iter().filter(|station| *station != holder);
        others.all(|station| {
            deadlines.find_missed_deadline_after_receipts(&[copy], &writes, *station, saved, replicated).is_some()
        })
    };
    stations.iter().all(|station| deadlines.can_be_late(*station, saved, replicated))
        && stations.iter().all(is_late_from)
}
