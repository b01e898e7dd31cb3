//! The cheapest sequence of contacts for one robot, by dynamic programming over its candidates and its air time.
//!
//! Costs are in seconds of air time. A robot's *credit* is the air time that its duty cycle has earned, less what it has
//! used: a token bucket, which keeps the air time even.

use super::limits::{BURST_FACTOR, BURST_PERIOD_S, Limits};
use super::windows::Window;

/// The cost of a second of air time that is left unused, or that exceeds the bucket and must be trimmed.
pub(super) const LOST_AIR_TIME_COST: f64 = 2.0;
/// Per second. It outweighs all other costs, so a contact of the previous plan is kept wherever it fits.
const PREVIOUS_CONTACT_COST: f64 = -6.0;
const LONG_GAP_COST: f64 = 1e5;
/// Each contact loses time to its handshake, its forecast, and the transfer that its end cuts off.
const CONTACT_COST: f64 = 20.0;
/// The cost of each second of air time that is earned in a gap of the longest length. Shorter gaps cost proportionally less.
const GAP_COST: f64 = 1.0;
/// The same for air time that is earned while the bucket is full or empty.
const IMBALANCE_COST: f64 = 0.2;
/// The search keeps one sequence for each of this many levels of credit.
const LEVEL_COUNT: usize = 10;
const CHEAPEST_COUNT: usize = 2;
const MAX_PRUNING_PERIOD_S: i32 = 600;

/// The end of a sequence of contacts.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub end_s: i32,
    pub cost: f64,
    credit_s: f64,
}

/// The part of the cost that depends on when a robot has its contacts.
#[derive(Clone, Copy)]
pub(super) struct Pacing {
    pub limits: Limits,
    pub duration_s: i32,
    /// The credit stays between this and its negative.
    max_credit_s: f64,
}

impl Pacing {
    /// `burst_share` is the share of the permitted burst that the sequence may use.
    pub fn new(limits: Limits, duration_s: i32, burst_share: f64) -> Self {
        let burst_s = (BURST_FACTOR - 1.0) * limits.robot_duty_cycle * f64::from(BURST_PERIOD_S);
        Self { limits, duration_s, max_credit_s: (burst_share * burst_s / 2.0).max(limits.min_contact_s) }
    }

    pub fn get_budget_s(&self) -> f64 {
        self.limits.robot_duty_cycle * f64::from(self.duration_s)
    }

    /// Returns the longest contact that a robot can afford again and again, with some choice within the longest gap.
    pub fn get_max_contact_s(&self) -> i32 {
        let Limits { robot_duty_cycle, max_gap_s, .. } = self.limits;
        let earned_s = (0.75 * max_gap_s * robot_duty_cycle).min(2.0 * self.max_credit_s);
        let affordable_s = (earned_s / (1.0 - robot_duty_cycle)).min(f64::from(self.duration_s));
        (affordable_s as i32).max(self.limits.get_min_contact_s())
    }

    /// Returns the shortest duration to which `windows` can be cut while they still offer `air_time_s`.
    pub fn find_cutoff_s<'a>(&self, windows: impl Iterator<Item = &'a Window> + Clone, air_time_s: f64) -> i32 {
        let (mut low_s, mut high_s) = (self.limits.get_min_contact_s(), self.get_max_contact_s());
        while low_s < high_s {
            let middle_s = low_s.midpoint(high_s);
            let total_s: f64 = windows.clone().map(|window| f64::from(window.get_duration_s().min(middle_s))).sum();
            (low_s, high_s) = if total_s < air_time_s { (middle_s + 1, high_s) } else { (low_s, middle_s) };
        }
        low_s
    }

    pub fn add_contact(&self, progress: Progress, start_s: i32, end_s: i32) -> Progress {
        let Limits { robot_duty_cycle, max_gap_s, .. } = self.limits;
        let (gap_s, duration_s) = (f64::from(start_s - progress.end_s), f64::from(end_s - start_s));
        let earned_s = progress.credit_s + robot_duty_cycle * gap_s;
        let opening_s = earned_s.min(self.max_credit_s);
        let spent_s = opening_s - (1.0 - robot_duty_cycle) * duration_s;
        let credit_s = spent_s.max(-self.max_credit_s);
        let imbalance = (opening_s + credit_s) / (2.0 * self.max_credit_s);
        let cost = CONTACT_COST
            + LOST_AIR_TIME_COST * (earned_s - opening_s + credit_s - spent_s)
            + robot_duty_cycle
                * gap_s
                * (GAP_COST * gap_s / max_gap_s.max(1.0) + IMBALANCE_COST * imbalance * imbalance);
        Progress { end_s, credit_s, cost: progress.cost + cost }
    }

    /// Returns the cost of the whole plan if no contact follows `progress`.
    pub fn compute_total_cost(&self, progress: Progress) -> f64 {
        let Progress { cost, credit_s, .. } = self.add_contact(progress, self.duration_s, self.duration_s);
        // A small excess costs little: each contact is trimmed by a few seconds.
        cost + LOST_AIR_TIME_COST * credit_s.max(-0.1 * credit_s)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub contact: Window,
    /// The contact starts as early as this if the gap before it would otherwise be too long.
    pub earliest_start_s: i32,
    /// Negative for a contact that the robot should have even without a need for its air time.
    pub cost_per_s: f64,
}

impl Candidate {
    pub fn from_previous(contact: &Window) -> Self {
        Self { contact: *contact, earliest_start_s: contact.start_s, cost_per_s: PREVIOUS_CONTACT_COST }
    }
}

#[derive(Clone, Copy)]
struct Label {
    progress: Progress,
    start_s: i32,
    previous_index: Option<usize>,
}

/// Bounds the work under a large constellation. Of the sorted `candidates` that open in each period of `period_s`, keeps the
/// [`CHEAPEST_COUNT`] cheapest, and the first and the last, which the limit on gaps may need.
fn prune_candidates(candidates: &[Candidate], period_s: i32) -> Vec<Candidate> {
    let period_s = period_s.min(MAX_PRUNING_PERIOD_S);
    let periods =
        candidates.chunk_by(|left, right| left.earliest_start_s / period_s == right.earliest_start_s / period_s);
    let select_best = |period: &[Candidate]| {
        let get_cost = |index: &usize| {
            (period[*index].cost_per_s - LOST_AIR_TIME_COST / 2.0) * f64::from(period[*index].contact.get_duration_s())
        };
        let mut indexes = Vec::from_iter(0..period.len());
        indexes.sort_by(|left, right| get_cost(left).total_cmp(&get_cost(right)));
        indexes.truncate(CHEAPEST_COUNT);
        indexes.extend([0, period.len() - 1]);
        let kept = period
            .iter()
            .enumerate()
            .filter(|(index, candidate)| indexes.contains(index) || candidate.cost_per_s < 0.0);
        kept.map(|(_, candidate)| *candidate).collect::<Vec<_>>()
    };
    periods.flat_map(select_best).collect()
}

/// Returns contacts by start time. Each starts within the longest gap after the one before it, or else with the next
/// candidate. Their air time may slightly exceed the limits.
pub(super) fn choose_sequence(pacing: &Pacing, mut candidates: Vec<Candidate>) -> Vec<Window> {
    let limits = &pacing.limits;
    let (min_contact_s, slew_s, max_gap_s) = (limits.get_min_contact_s(), limits.get_slew_s(), limits.get_max_gap_s());
    candidates.sort_by_key(|candidate| candidate.earliest_start_s);
    let candidates = prune_candidates(&candidates, max_gap_s / 4 + 1);
    let longest_s = candidates.iter().map(|next| next.contact.end_s - next.earliest_start_s).max().unwrap_or(0);
    let count_before = |time_s: i32| candidates.partition_point(|next| next.earliest_start_s < time_s);
    let mut order: Vec<usize> = (0..candidates.len()).collect();
    order.sort_by_key(|index| candidates[*index].contact.end_s);

    let mut labels: Vec<Option<Label>> = vec![None; candidates.len() * LEVEL_COUNT];
    let (mut best_cost, mut best_index, mut sources) = (f64::INFINITY, None, Vec::new());
    for index in std::iter::once(None).chain(order.into_iter().map(Some)) {
        sources.clear();
        match index {
            None => sources.push((None, Progress::default())),
            Some(index) => {
                let indexes = index * LEVEL_COUNT..(index + 1) * LEVEL_COUNT;
                sources.extend(indexes.filter_map(|index| Some((Some(index), labels[index]?.progress))));
            }
        }
        let Some(&(_, Progress { end_s, .. })) = sources.first() else { continue };
        let ready_s = index.map_or(0, |_| end_s + slew_s);
        let next_start_s =
            candidates.get(count_before(ready_s)).map_or(pacing.duration_s, |next| next.earliest_start_s);
        let deadline_s = next_start_s.max(end_s + max_gap_s);
        // Full channels may be the reason that no candidate opens sooner, so a long gap is always avoided where possible. It
        // is certain to break the limit if a window opened during the slew.
        let long_gap_cost = LONG_GAP_COST * if count_before(end_s) < count_before(ready_s) { 2.0 } else { 1.0 };
        let get_gap_cost = |start_s| if start_s > end_s + max_gap_s { long_gap_cost } else { 0.0 };
        for &(label_index, progress) in sources.iter().filter(|_| deadline_s >= pacing.duration_s) {
            let cost = pacing.compute_total_cost(progress) + get_gap_cost(pacing.duration_s);
            if cost < best_cost {
                (best_cost, best_index) = (cost, label_index);
            }
        }
        for next_index in count_before(ready_s - longest_s)..count_before(deadline_s + 1) {
            let Candidate { contact, cost_per_s, .. } = candidates[next_index];
            let start_s = contact.start_s.clamp(ready_s, deadline_s);
            if contact.end_s - start_s < min_contact_s {
                continue;
            }
            for &(previous_index, progress) in &sources {
                let mut progress = pacing.add_contact(progress, start_s, contact.end_s);
                progress.cost += cost_per_s * f64::from(contact.end_s - start_s) + get_gap_cost(start_s);
                let level = (progress.credit_s / pacing.max_credit_s + 1.0) / 2.0 * LEVEL_COUNT as f64;
                let label = &mut labels[next_index * LEVEL_COUNT + (level as usize).min(LEVEL_COUNT - 1)];
                if label.is_none_or(|label| progress.cost < label.progress.cost) {
                    *label = Some(Label { progress, start_s, previous_index });
                }
            }
        }
    }
    let path = std::iter::successors(best_index, |index| labels[*index]?.previous_index);
    let mut contacts: Vec<_> = path
        .filter_map(|index| Some(Window { start_s: labels[index]?.start_s, ..candidates[index / LEVEL_COUNT].contact }))
        .collect();
    contacts.reverse();
    contacts
}
