//! Promise 2: a saved observation is never lost, altered or returned in part.
//!
//! - Every payload that the client fetched has the bytes that were put.
//! - No station deletes a payload, or lacks one after the run without a disk fault. A `corrupt` or `lost_files` fault
//!   accounts for no more losses than its count.
//! - A saved observation ends without a copy only if no node could have prevented it. It is a violation if a node
//!   deleted a copy more than 20 s after news of every station's loss could have reached it, or held one past the
//!   deadline for its recovery. For a copy at a station, that deadline counts from each other station's loss. Either is
//!   waived only if no chain of contacts that worked for a second, through any nodes until they are wiped or rolled
//!   back, could have told the holder 20 s before its own copy was destroyed.
//! - An observation that misses a deadline of promise 5 and ends without a copy is reported here, as `no copy left,
//!   although it was due at another station` (rule A) or `no copy left, although a route to another station had room`
//!   (rule B).
//! - A saved observation that a station lost is intact there again after the run, if there was time: the deadline of
//!   promise 5, counted from the loss, plus what the station's links need to carry twice the lost bytes. Corruption
//!   that a station has not detected has no deadline once its reads fail for good. Recoveries that were not yet due,
//!   and observations of which faults destroyed every copy, are counted under "not checked".

use std::collections::BTreeMap;
use std::ops::Range;

use cairn_model::fleet::{NodeId, Role};

use super::deadline::Schedule;
use super::{FIRST_PAYLOAD_LIMIT_S, Input, Verdict};
use crate::run::{CopyState, MismatchKind, StoredCopy, Time};
use crate::scenario::{Fault, FaultKind};

pub const FINAL_LOSS_RULE: &str = "no copy left, although one could have been kept";
/// Rules A and B of promise 5, for an observation that ends without a copy.
pub const OVERDUE_LOSS_RULE: &str = "no copy left, although it was due at another station";
pub const ROUTED_LOSS_RULE: &str = "no copy left, although a route to another station had room";
const RECOVERY_DEADLINE_RULE: &str = "not recovered at a station";
/// Recovery shares a station's links with new data, so it is due once they could carry this multiple of what was lost.
const RECOVERY_VOLUME_FACTOR: f64 = 2.0;

pub(super) fn validate_run(input: &Input<'_>) -> Verdict {
    let mut verdict = input.create_verdict("returned payloads and station stores (no mismatches.csv or copies.csv)");
    if input.run.evidence.is_some() {
        verdict.checked_count = input.run.outcomes.iter().filter(|outcome| outcome.saved != Time::NEVER).count();
    }
    for mismatch in &input.evidence.mismatches {
        let is_altered = mismatch.kind == MismatchKind::Payload;
        verdict.reject_if(is_altered, "returned payload altered or incomplete", || input.describe_mismatch(mismatch));
    }
    let is_at_station = |copy: &&StoredCopy| input.scenario.get_role(copy.node) == Role::Station;
    let mut unread_count = 0;
    for copy in input.evidence.copies.iter().filter(is_at_station) {
        unread_count += usize::from(copy.state == CopyState::Unread);
        verdict.reject_if(copy.state == CopyState::Deleted, "deleted at a station", || input.describe_copy(copy));
        let is_unexplained = copy.state == CopyState::Lost && input.iter_loss_causes(copy).next().is_none();
        verdict.reject_if(is_unexplained, "lost at a station without a disk fault", || input.describe_copy(copy));
    }
    if unread_count > 0 {
        verdict.unchecked.push(format!("{unread_count} copies in station stores that were not read after the run"));
    }
    check_corruption_counts(input, &mut verdict);
    check_final_losses(input, &mut verdict);
    check_recovery(input, &mut verdict);
    verdict
}

/// A `corrupt` or `lost_files` fault accounts for the loss of any payload, but only for as many as it damaged.
fn check_corruption_counts(input: &Input<'_>, verdict: &mut Verdict) {
    let mut lost_counts: BTreeMap<NodeId, u64> = BTreeMap::new();
    for copy in input.evidence.copies.iter().filter(|copy| copy.state == CopyState::Lost) {
        let mut causes = input.iter_loss_causes(copy).peekable();
        if causes.peek().is_some() && causes.all(|fault| !fault.erases_writes()) {
            *lost_counts.entry(copy.node).or_default() += 1;
        }
    }
    for (node, lost_count) in lost_counts {
        let faults = input.availability.get_faults(node).iter();
        let corrupted_count: u64 = faults.map(|fault| u64::from(fault.get_damaged_count())).sum();
        verdict.reject_if(lost_count > corrupted_count, "more payloads lost than corrupted", || {
            format!("{}: {lost_count} lost, {corrupted_count} corrupted", input.scenario.get_name(node))
        });
    }
}

/// A saved observation may end without a copy only if faults took all of them before any node could react. No lack of
/// capacity excuses it.
fn check_final_losses(input: &Input<'_>, verdict: &mut Verdict) {
    let groups = input.evidence.copies.chunk_by(|left, right| left.observation == right.observation);
    let losses = groups.filter(|copies| input.run.is_lost(copies[0].observation));
    verdict.search_violations(FINAL_LOSS_RULE, &losses.collect::<Vec<_>>(), |copies| {
        Some(input.describe_copy(find_avoidable_removal(input, copies)?))
    });
}

/// Returns one of `copies` that was deleted after news of every station's loss could have reached its node, or that
/// outlasted the deadline for recovery at a station.
fn find_avoidable_removal<'a>(input: &Input<'_>, copies: &'a [StoredCopy]) -> Option<&'a StoredCopy> {
    let saved = input.run.outcomes[copies[0].observation as usize].saved;
    let last_copies = copies.chunk_by(|left, right| left.node == right.node).map(|copies| &copies[copies.len() - 1]);
    let (at_stations, elsewhere): (Vec<&StoredCopy>, Vec<&StoredCopy>) =
        last_copies.partition(|copy| input.scenario.get_role(copy.node) == Role::Station);
    let could_know = |holder: &StoredCopy| {
        let until_ms = i64::from(holder.removed.0) - (FIRST_PAYLOAD_LIMIT_S * 1000.0) as i64;
        // Robots carry no news for others.
        let is_carrier = |node| node == holder.node || input.scenario.get_role(node) != Role::Robot;
        let deadlines =
            input.deadlines.restrict_routes(|contact| is_carrier(contact.node_a) && is_carrier(contact.node_b));
        at_stations.iter().all(|lost| {
            let source = (lost.node, i64::from(lost.removed.0));
            deadlines
                .compute_arrival(Schedule::Working, &[source], holder.node, until_ms)
                .is_some_and(|time_ms| time_ms <= until_ms)
                && could_hear_of_loss(input, lost, holder)
        })
    };
    let lost_at = at_stations.iter().map(|copy| copy.removed).max()?.max(saved);
    let is_overdue = |holder: &StoredCopy| {
        at_stations.iter().any(|lost| {
            // A station repairs any other station. Other nodes react only once every station has lost its copy.
            let is_station = input.scenario.get_role(holder.node) == Role::Station;
            let from = if is_station { lost.removed.max(saved) } else { lost_at };
            input.deadlines.find_missed_deadline(copies, lost.node, from, holder.removed).is_some()
                && could_hear_of_loss(input, lost, holder)
        })
    };
    let mut survivors = elsewhere.into_iter().filter(|holder| holder.removed > lost_at);
    survivors
        .find(|holder| (holder.state == CopyState::Deleted && could_know(holder)) || is_overdue(holder))
        .or_else(|| at_stations.iter().copied().find(|holder| is_overdue(holder)))
}

/// Returns whether any chain of working contacts could have told the node of `holder` that `lost` is gone, 20 s before `holder`
/// was. Every node passes the news on at once, and keeps it until a wipe or rollback erases it.
fn could_hear_of_loss(input: &Input<'_>, lost: &StoredCopy, holder: &StoredCopy) -> bool {
    let until_s = holder.removed.to_seconds() - FIRST_PAYLOAD_LIMIT_S;
    // Each entry is a node and a period in which it knows.
    let mut informed = vec![(lost.node, lost.removed.to_seconds()..until_s)];
    let mut index = 0;
    while let Some((node, known_s)) = informed.get(index).cloned() {
        index += 1;
        let contacts = input.scenario.contacts.iter().filter(|row| row.has_node(node) && row.start_s < known_s.end);
        for contact in contacts {
            let peer = contact.get_peer(node);
            for period in input.availability.list_working_periods(contact) {
                let heard_s = period.start.max(known_s.start);
                let faults = input.availability.get_faults(peer).iter();
                let erasures = faults.filter(|fault| fault.erases_writes() && fault.can_destroy(heard_s, 0.0));
                let peer_known_s = heard_s..erasures.map(|fault| fault.start_s).fold(until_s, f64::min);
                let is_covered = |(other, other_s): &(NodeId, Range<f64>)| {
                    *other == peer && other_s.start <= heard_s && peer_known_s.end <= other_s.end
                };
                // No node dials, connects and exchanges records in less than the tolerance of the run's times.
                let can_connect = period.end - period.start >= input.tolerance_s;
                if can_connect && heard_s < period.end.min(known_s.end) && !informed.iter().any(is_covered) {
                    informed.push((peer, peer_known_s));
                }
            }
        }
    }
    informed.iter().any(|(node, _)| *node == holder.node)
}

/// A saved observation that a station lost must be intact there again, if the run left enough time.
fn check_recovery(input: &Input<'_>, verdict: &mut Verdict) {
    let (mut lost_bytes, mut missing) = (vec![0.0; input.scenario.nodes.len()], Vec::new());
    let groups =
        input.evidence.copies.chunk_by(|left, right| (left.observation, left.node) == (right.observation, right.node));
    for copies in groups.filter(|copies| input.scenario.get_role(copies[0].node) == Role::Station) {
        let (last, index) = (&copies[copies.len() - 1], copies[0].observation as usize);
        if copies[0].state == CopyState::Lost {
            lost_bytes[last.node.index()] += f64::from(input.scenario.observations[index].size_bytes);
        }
        if last.state == CopyState::Lost && input.run.outcomes[index].saved != Time::NEVER {
            missing.push((last, last.removed.max(input.run.outcomes[index].saved)));
        }
    }
    let latest_starts: Vec<_> = (input.scenario.iter_nodes().zip(lost_bytes))
        .map(|(node, lost_bytes)| find_latest_recovery_start(input, node, lost_bytes * RECOVERY_VOLUME_FACTOR))
        .collect();
    verdict.search_violations(RECOVERY_DEADLINE_RULE, &missing, |(copy, from)| {
        let copies = input.find_copies(copy.observation);
        // `check_final_losses` judges an observation without copies: a cache may have evicted it before any news arrived.
        copies.iter().find(|copy| copy.removed == Time::NEVER)?;
        let latest_start = latest_starts[copy.node.index()].min(find_detection_end(input, copy));
        input.excuse_overload(&input.deadlines, *from, |deadlines| {
            deadlines.find_missed_deadline(copies, copy.node, *from, latest_start)
        })?;
        Some(input.describe_copy(copy))
    });
    if verdict.is_kept() && !missing.is_empty() {
        let missing_count = missing.len();
        missing.dedup_by_key(|(copy, _)| copy.observation);
        missing.retain(|(copy, _)| input.find_copies(copy.observation).iter().all(|copy| copy.removed != Time::NEVER));
        verdict.unchecked.push(format!(
            "recovery of {missing_count} station copies, which was not due by the end of the run; \
             faults left no copy of {} saved observations",
            missing.len()
        ));
    }
}

/// Returns when the reads of the station of `copy` fail for good, if `copy` may be corrupt without its knowledge, and
/// otherwise [`Time::NEVER`]. The station knows of every other loss without a read.
fn find_detection_end(input: &Input<'_>, copy: &StoredCopy) -> Time {
    let causes = || input.iter_loss_causes(copy);
    // A loss that the station has not reported is dated at the start of the last fault that can account for it.
    let is_undetected = causes().any(|fault| matches!(fault.kind, FaultKind::Corrupt { .. }))
        && causes().any(|fault| Time::from_seconds(fault.start_s).max(copy.stored) == copy.removed)
        && !causes().any(Fault::erases_writes);
    let faults = input.availability.get_faults(copy.node).iter();
    let read_errors =
        faults.filter(|fault| is_undetected && fault.kind == FaultKind::ReadError && fault.end_s.is_none());
    read_errors.map(|fault| Time::from_seconds(fault.start_s)).min().unwrap_or(Time::NEVER)
}

/// Returns the latest time from which the working contacts of `station` can still bring it `volume_bytes`.
fn find_latest_recovery_start(input: &Input<'_>, station: NodeId, volume_bytes: f64) -> Time {
    let end = Time::from_seconds(input.scenario.settings.duration_s);
    if volume_bytes == 0.0 {
        return end;
    }
    let mut inflows = Vec::new();
    for contact in input.scenario.contacts.iter().filter(|contact| contact.has_node(station)) {
        // Another station is the source; a relay delivers no faster than it is loaded.
        let peer = contact.get_peer(station);
        let is_direct = input.scenario.get_role(peer) == Role::Station;
        let rate_bps =
            if is_direct { contact.get_rate_bps(peer) } else { contact.rate_ab_bps.min(contact.rate_ba_bps) };
        inflows.extend(input.availability.list_usable_periods(contact, peer).into_iter().map(|period| {
            (rate_bps as f64 / 8.0 * input.availability.get_rate_factor(contact, period.clone()), period)
        }));
    }
    let (mut low_s, mut high_s) = (0.0, end.to_seconds());
    while high_s - low_s > 1.0 {
        let middle_s = f64::midpoint(low_s, high_s);
        let volumes = inflows.iter().map(|(rate, period)| rate * (period.end - period.start.max(middle_s)).max(0.0));
        *(if volumes.sum::<f64>() >= volume_bytes { &mut low_s } else { &mut high_s }) = middle_s;
    }
    Time::from_seconds(low_s)
}
