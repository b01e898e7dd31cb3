//! An upper bound on the value that can be on board at one entry, given the volumes of the first and the last hop.
//!
//! For any threshold per slot, the value of a set is at most the sum of the thresholds plus, for each member, its excess
//! over them. That is linear in the members, so its maximum under nested volume limits is a fractional knapsack
//! problem. Every choice of thresholds gives a valid bound; subgradient descent only makes it tighter.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::routes::{LatestDepartures, Routes};
use crate::run::Time;
use crate::run::entry::{Candidate, Entry};

/// What could have arrived before the robot's last contacts, this many, is taken to be on board at no cost.
const LIMITED_CONTACT_COUNT: usize = 4;
const ITERATION_COUNT: i32 = 24;

/// A candidate that has to cross a bottleneck.
struct Job<'a> {
    candidate: &'a Candidate<'a>,
    /// The node index of the robot whose contacts are the bottleneck.
    bottleneck: usize,
    /// The bottleneck's volume from the time at which the candidate can first use it.
    volume_bytes: f64,
}

/// `departures` are those for the entry itself.
pub(super) fn compute_value_bound(routes: &Routes<'_>, entry: &Entry<'_>, departures: &LatestDepartures) -> f64 {
    let (robot, entered) = (entry.visit.robot, Time::from_seconds(entry.time_s));
    let starts: Vec<_> = routes.iter_contacts(robot, Time(0)..entered).map(|(_, period)| period.start).collect();
    // Latest first: what can arrive before the start of a contact, and the downlink volume from then to the entry.
    let to_cut = |start: &Time| {
        let volume_bytes = routes.compute_volume_bytes(robot, *start..entered, |contact| contact.get_peer(robot));
        (routes.compute_latest_departures(&[(robot, *start)]), volume_bytes)
    };
    let cuts: Vec<_> = starts.iter().rev().take(LIMITED_CONTACT_COUNT).map(to_cut).collect();
    let free_values = entry.compute_best_values(|candidate| {
        candidate.is_own || cuts.last().is_some_and(|(earlier, _)| earlier.can_deliver(candidate.observation))
    });
    let (mut downloads, mut uploads, mut best_values) = (Vec::new(), Vec::new(), free_values.clone());
    for candidate in &entry.candidates {
        let (observation, origin) = (candidate.observation, candidate.observation.robot);
        if let Some((_, volume_bytes)) = cuts.iter().find(|(earlier, _)| !earlier.can_deliver(observation))
            && let Some(deadline) = departures.get_time(origin).filter(|_| departures.can_deliver(observation))
            && compute_excess(candidate, &free_values) > 0.0
        {
            downloads.push(Job { candidate, bottleneck: robot.index(), volume_bytes: *volume_bytes });
            let period = Time::from_seconds(observation.time_s)..deadline;
            let volume_bytes = routes.compute_volume_bytes(origin, period, |_| origin);
            uploads.push(Job { candidate, bottleneck: origin.index(), volume_bytes });
            candidate.raise_values(&mut best_values);
        }
    }
    minimize_bound(downloads, &free_values, &best_values).min(minimize_bound(uploads, &free_values, &best_values))
}

fn compute_excess(candidate: &Candidate<'_>, thresholds: &[f64]) -> f64 {
    candidate.iter_slots().map(|slot| (candidate.value - thresholds[slot]).max(0.0)).sum()
}

/// Searches thresholds between `free_values`, which need no job, and `best_values`, which need all.
fn minimize_bound(mut jobs: Vec<Job<'_>>, free_values: &[f64], best_values: &[f64]) -> f64 {
    jobs.sort_by(|left, right| {
        left.bottleneck.cmp(&right.bottleneck).then(left.volume_bytes.total_cmp(&right.volume_bytes))
    });
    // From the second-best values, a job's excess is what the best set loses without it.
    let mut thresholds = free_values.to_vec();
    for Job { candidate, .. } in &jobs {
        for slot in candidate.iter_slots().filter(|slot| candidate.value < best_values[*slot]) {
            thresholds[slot] = thresholds[slot].max(candidate.value);
        }
    }
    let mut bound: f64 = best_values.iter().sum();
    for iteration in 0..ITERATION_COUNT {
        let excesses: Vec<_> = jobs.iter().map(|job| compute_excess(job.candidate, &thresholds)).collect();
        let shares = solve_knapsack(&jobs, &excesses);
        let total_excess: f64 = excesses.iter().zip(&shares).map(|(excess, share)| excess * share).sum();
        bound = bound.min(thresholds.iter().sum::<f64>() + total_excess);
        if iteration == 0 && total_excess == excesses.iter().sum::<f64>() {
            break;
        }
        let mut gradient = vec![1.0; thresholds.len()];
        for (Job { candidate, .. }, share) in jobs.iter().zip(shares) {
            let slots = candidate.iter_slots().filter(|slot| candidate.value > thresholds[*slot]);
            slots.for_each(|slot| gradient[slot] -= share);
        }
        let step = 0.25 * 0.85_f64.powi(iteration);
        for (slot, threshold) in thresholds.iter_mut().enumerate() {
            let (lowest, highest) = (free_values[slot], best_values[slot]);
            *threshold = (*threshold - step * (highest - lowest) * gradient[slot]).clamp(lowest, highest);
        }
    }
    bound
}

/// Returns the share of each job to send for the largest total of `gains`. A job and those before it at the same
/// bottleneck must together fit in its `volume_bytes`.
fn solve_knapsack(jobs: &[Job<'_>], gains: &[f64]) -> Vec<f64> {
    let get_size_bytes = |index: usize| f64::from(jobs[index].candidate.observation.size_bytes);
    let (mut shares, mut selected, mut total_bytes) = (vec![0.0; jobs.len()], BinaryHeap::new(), 0.0);
    let mut bottleneck = None;
    for (index, job) in jobs.iter().enumerate().filter(|(index, _)| gains[*index] > 0.0) {
        if bottleneck.replace(job.bottleneck) != Some(job.bottleneck) {
            (selected, total_bytes) = (BinaryHeap::new(), 0.0);
        }
        // The bit patterns of positive floats have the same order as their values.
        selected.push(Reverse(((gains[index] / get_size_bytes(index)).to_bits(), index)));
        shares[index] = 1.0;
        total_bytes += get_size_bytes(index);
        while total_bytes > job.volume_bytes
            && let Some(&Reverse((_, lowest))) = selected.peek()
        {
            let other_bytes = total_bytes - shares[lowest] * get_size_bytes(lowest);
            if other_bytes < job.volume_bytes {
                (shares[lowest], total_bytes) =
                    ((job.volume_bytes - other_bytes) / get_size_bytes(lowest), job.volume_bytes);
            } else {
                (shares[lowest], total_bytes) = (0.0, other_bytes);
                selected.pop();
            }
        }
    }
    shares
}
