//! Fair shares of scarce channels. Groups book one after another, so where channels run out, the last would get none. All
//! robots then first reserve the little air time that their gaps need, and book more in rounds.

use super::Problem;
use super::beams::BeamModel;
use super::channels::ChannelLoads;
use super::groups::Group;
use super::robots::schedule_robots;
use super::sequence::Pacing;
use super::template::Alignment;
use super::trimming::{find_long_gap, get_free_period_s, trim_air_time};
use super::windows::{Window, WindowTable, sum_durations};

/// A robot is underserved if it gets less than this share of its duty cycle, or has a gap that is too long.
const MIN_FAIR_SHARE: f64 = 0.9;
/// The first round reserves this many times the least air time with which a robot can keep the limit on gaps.
const RESERVE_FACTOR: f64 = 1.25;
/// The interval between the start times that are tried in a long gap.
const START_STEP_S: usize = 10;

/// Returns each robot's contacts, and whether any robot is underserved for lack of channels.
pub(super) fn share_channels(
    problem: &Problem<'_>,
    table: &WindowTable,
    beams: Option<&BeamModel>,
    groups: &[Group],
) -> (Vec<Vec<Window>>, bool) {
    let limits = &problem.limits;
    let kept: Vec<_> = table.robots.iter().map(|robot| robot.kept.clone()).collect();
    let book_all =
        |booked| schedule_robots(problem, table, beams, groups, limits.robot_duty_cycle, Alignment::Middle, booked);
    // In a second round, the first groups also avoid the beams of the last.
    let contacts =
        if beams.is_some() && groups.len() > 1 { book_all(book_all(kept.clone())) } else { book_all(kept.clone()) };
    if !lacks_channels(problem, table, &contacts) {
        return (contacts, false);
    }
    let lowest = (RESERVE_FACTOR * limits.get_min_duty_cycle()).min(limits.robot_duty_cycle);
    let duty_cycles = [lowest, lowest.midpoint(limits.robot_duty_cycle), limits.robot_duty_cycle];
    let mut contacts = duty_cycles.into_iter().fold(kept, |booked, duty_cycle| {
        schedule_robots(problem, table, beams, groups, duty_cycle, Alignment::Start, booked)
    });
    close_gaps(problem, table, &mut contacts);
    let lacks_channels = lacks_channels(problem, table, &contacts);
    (contacts, lacks_channels)
}

/// Puts a shortest contact into each long gap. If its satellite is full, it replaces a contact of a robot that can spare one.
fn close_gaps(problem: &Problem<'_>, table: &WindowTable, contacts: &mut [Vec<Window>]) {
    let (limits, duration_s) = (&problem.limits, table.duration_s);
    let (min_contact_s, slew_s, max_gap_s) = (limits.get_min_contact_s(), limits.get_slew_s(), limits.get_max_gap_s());
    let mut loads = ChannelLoads::new(table, limits.robot_channels, contacts);
    for (robot, site) in table.robots.iter().enumerate() {
        while let Some(gap_s) = find_long_gap(limits, duration_s, &site.windows, &contacts[robot]) {
            let later = &site.windows[site.windows.partition_point(|window| window.start_s < gap_s.start)..];
            let deadline_s = later[0].start_s.max(gap_s.start + max_gap_s).min(gap_s.end - slew_s - min_contact_s);
            let opened = &later[..later.partition_point(|window| window.start_s <= deadline_s)];
            let mut options = opened.iter().rev().flat_map(|window| {
                let starts_s = window.start_s.max(gap_s.start + slew_s)..=deadline_s.min(window.end_s - min_contact_s);
                starts_s.step_by(START_STEP_S).map(|start_s| Window {
                    start_s,
                    end_s: start_s + min_contact_s,
                    ..*window
                })
            });
            let try_book = |option: &Window| {
                if !loads.has_channel(option) {
                    loads.remove_contacts(take_spare_contact(contacts, option, duration_s, max_gap_s).as_slice());
                }
                loads.try_add_contact(option)
            };
            let Some(contact) = options.find(try_book) else { break };
            contacts[robot].push(contact);
            contacts[robot].sort_by_key(|contact| contact.start_s);
        }
    }
    let pacing = Pacing::new(*limits, duration_s, 1.0);
    contacts
        .iter_mut()
        .zip(&table.robots)
        .for_each(|(contacts, site)| trim_air_time(&pacing, contacts, &site.kept, &site.carried_limits));
}

/// Removes a contact that holds a channel for all of `period`, and whose robot has no gap above `max_gap_s` without it.
fn take_spare_contact(
    by_robot: &mut [Vec<Window>],
    period: &Window,
    duration_s: i32,
    max_gap_s: i32,
) -> Option<Window> {
    let spares = by_robot.iter_mut().filter_map(|contacts| {
        let index = contacts.partition_point(|contact| contact.end_s < period.end_s);
        contacts
            .get(index)
            .filter(|contact| contact.satellite == period.satellite && contact.start_s <= period.start_s)?;
        let free_s = get_free_period_s(contacts, index, duration_s);
        (free_s.end - free_s.start <= max_gap_s).then_some((contacts, index))
    });
    spares.max_by_key(|(contacts, _)| contacts.len()).map(|(contacts, index)| contacts.remove(index))
}

/// Returns whether an underserved robot has a window in which all channels are taken.
fn lacks_channels(problem: &Problem<'_>, table: &WindowTable, contacts: &[Vec<Window>]) -> bool {
    let limits = &problem.limits;
    let loads = ChannelLoads::new(table, limits.robot_channels, contacts);
    let min_air_time_s = MIN_FAIR_SHARE * limits.robot_duty_cycle * f64::from(table.duration_s);
    let underserved = table.robots.iter().zip(contacts).filter(|(robot, contacts)| {
        sum_durations(*contacts) < min_air_time_s
            || find_long_gap(limits, table.duration_s, &robot.windows, contacts).is_some()
    });
    limits.robot_channels < table.robots.len()
        && underserved.flat_map(|(robot, _)| &robot.windows).any(|window| !loads.has_channel(window))
}
