//! Fair shares of scarce channels. Groups book one after another, so where channels run out, the last would get none. All
//! robots then first reserve the little air time that their gaps need, and book more in rounds.

use super::Problem;
use super::channels::ChannelLoads;
use super::groups::Group;
use super::robots::schedule_robots;
use super::template::Alignment;
use super::trimming::find_long_gap;
use super::windows::{Window, WindowTable, sum_durations};

/// A robot is underserved if it gets less than this share of its duty cycle, or has a gap that is too long.
const MIN_FAIR_SHARE: f64 = 0.9;
/// The first round reserves this many times the least air time with which a robot can keep the limit on gaps.
const RESERVE_FACTOR: f64 = 1.25;

/// Returns each robot's contacts, and whether any robot is underserved for lack of channels.
pub(super) fn share_channels(problem: &Problem<'_>, table: &WindowTable, groups: &[Group]) -> (Vec<Vec<Window>>, bool) {
    let limits = &problem.limits;
    let kept: Vec<_> = table.robots.iter().map(|robot| robot.kept.clone()).collect();
    let contacts = schedule_robots(problem, table, groups, limits.robot_duty_cycle, Alignment::Middle, kept.clone());
    if !lacks_channels(problem, table, &contacts) {
        return (contacts, false);
    }
    let lowest = (RESERVE_FACTOR * limits.get_min_duty_cycle()).min(limits.robot_duty_cycle);
    let duty_cycles = [lowest, lowest.midpoint(limits.robot_duty_cycle), limits.robot_duty_cycle];
    let contacts = duty_cycles
        .into_iter()
        .fold(kept, |booked, duty_cycle| schedule_robots(problem, table, groups, duty_cycle, Alignment::Start, booked));
    let lacks_channels = lacks_channels(problem, table, &contacts);
    (contacts, lacks_channels)
}

/// Returns whether an underserved robot has a window in which all channels are taken.
fn lacks_channels(problem: &Problem<'_>, table: &WindowTable, contacts: &[Vec<Window>]) -> bool {
    let limits = &problem.limits;
    let mut loads = ChannelLoads::new(table.satellites.len(), table.duration_s, limits.robot_channels);
    contacts.iter().for_each(|contacts| loads.add_contacts(contacts));
    let min_air_time_s = MIN_FAIR_SHARE * limits.robot_duty_cycle * f64::from(table.duration_s);
    let underserved = table.robots.iter().zip(contacts).filter(|(robot, contacts)| {
        sum_durations(*contacts) < min_air_time_s
            || find_long_gap(limits, table.duration_s, &robot.windows, contacts).is_some()
    });
    limits.robot_channels < table.robots.len()
        && underserved.flat_map(|(robot, _)| &robot.windows).any(|window| !loads.has_channel(window))
}
