//! Fair shares of scarce channels. Groups book one after another, so where channels run out, the last would get none. The
//! duty cycle of all robots is then lowered until each gets its share.

use std::cell::LazyCell;

use super::Problem;
use super::groups::Group;
use super::limits::Limits;
use super::robots::schedule_robots;
use super::trimming::find_long_gap;
use super::windows::{Window, WindowTable, sum_durations};

/// The duty cycle is lowered by this factor at a time.
const DUTY_CYCLE_STEP: f64 = 0.9;
/// A robot lacks channels if it gets less than this share of the air time that it would get with enough of them.
const MIN_FAIR_SHARE: f64 = 0.8;
/// The duty cycle is searched on the first day of a longer plan.
const SAMPLE_PERIOD_S: f64 = 86_400.0;

/// Returns each robot's contacts, and their duty cycle.
pub(super) fn share_channels(problem: &Problem<'_>, table: &WindowTable, groups: &[Group]) -> (Vec<Vec<Window>>, f64) {
    let mut limits = problem.limits;
    let contacts = schedule_robots(problem, table, groups, limits);
    if limits.robot_channels >= table.robots.len() || list_underserved(table, &limits, &contacts).is_empty() {
        return (contacts, limits.robot_duty_cycle);
    }
    let period_s = problem.period_s.start..problem.period_s.end.min(problem.period_s.start + SAMPLE_PERIOD_S);
    limits.robot_duty_cycle = find_duty_cycle(&Problem { period_s, ..*problem }, groups);
    let is_lower = limits.robot_duty_cycle < problem.limits.robot_duty_cycle;
    (if is_lower { schedule_robots(problem, table, groups, limits) } else { contacts }, limits.robot_duty_cycle)
}

/// Returns the robots whose `contacts` have a long gap, or too little air time.
fn list_underserved(table: &WindowTable, limits: &Limits, contacts: &[Vec<Window>]) -> Vec<usize> {
    let min_air_time_s = MIN_FAIR_SHARE * limits.robot_duty_cycle * f64::from(table.duration_s);
    let is_underserved = |robot: &usize| {
        sum_durations(&contacts[*robot]) < min_air_time_s || has_long_gap(table, limits, contacts, *robot)
    };
    (0..contacts.len()).filter(is_underserved).collect()
}

fn has_long_gap(table: &WindowTable, limits: &Limits, contacts: &[Vec<Window>], robot: usize) -> bool {
    find_long_gap(limits, table.duration_s, &table.robots[robot].windows, &contacts[robot]).is_some()
}

/// Returns the highest duty cycle at which no robot is underserved for lack of channels, or else the lowest possible one.
fn find_duty_cycle(problem: &Problem<'_>, groups: &[Group]) -> f64 {
    let (table, mut limits) = (WindowTable::new(problem), problem.limits);
    let unlimited = LazyCell::new(|| {
        schedule_robots(problem, &table, groups, Limits { robot_channels: usize::MAX, ..problem.limits })
    });
    loop {
        let contacts = schedule_robots(problem, &table, groups, limits);
        let lacks_channels = list_underserved(&table, &limits, &contacts).into_iter().any(|robot| {
            sum_durations(&contacts[robot]) < MIN_FAIR_SHARE * sum_durations(&unlimited[robot])
                || (has_long_gap(&table, &limits, &contacts, robot)
                    && !has_long_gap(&table, &limits, &unlimited, robot))
        });
        let lower = Limits { robot_duty_cycle: limits.robot_duty_cycle * DUTY_CYCLE_STEP, ..limits };
        if !lacks_channels || lower.check_consistency().is_err() {
            return limits.robot_duty_cycle;
        }
        limits = lower;
    }
}
