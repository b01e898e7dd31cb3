//! Chooses contacts from visibility windows, for recall and for saving. docs/plans.md describes the result, and
//! journal/plan-choice.md has the gain of each step.
//!
//! 1. [`groups`] divides the robots into groups of neighbours.
//! 2. [`satellites`] selects a few satellites for each group.
//! 3. [`template`] chooses the passes of those satellites, and [`robots`] books them for all members.
//! 4. [`stations`] points the stations' antennas at the satellites that have just served robots, or soon will.
//!
//! Where robots share a downlink, [`beams`] sets the size of groups, and adds a cost to passes that other groups have taken.

mod availability;
mod beams;
mod carryover;
mod channels;
mod file;
mod groups;
mod limits;
mod picture;
mod robots;
mod satellites;
mod sequence;
mod sharing;
mod stations;
mod summary;
mod template;
#[cfg(test)]
mod tests;
mod traffic;
mod trimming;
mod windows;

use std::ops::Range;

use anyhow::{Result, ensure};
use cairn_model::fleet::NodeId;
use cairn_model::plan::Beams;
use rustc_hash::FxHashSet;

pub use file::{WindowFile, read_windows};
pub use limits::{Limits, MAX_DURATION_S};
pub use picture::draw_plan;
pub use summary::{GroupSummary, LOST_SATELLITE_COUNT};

use self::beams::BeamModel;
use self::groups::Neighborhood;
use self::summary::Schedule;
use self::windows::{Window, WindowTable};
use crate::contacts::ContactRow;
use crate::sites::Site;

/// Smaller groups separate more neighbours. Larger ones load few satellites heavily, and share each pass less exactly.
const PREFERRED_GROUP_SIZE: usize = 120;

pub struct Problem<'a> {
    pub robots: &'a [Site],
    pub stations: &'a [Site],
    /// Every node that is neither a robot nor a station is a satellite.
    pub windows: &'a [ContactRow],
    pub beams: Beams,
    /// The plan that the fleet follows now, with the node ids and the time base of `windows`. It may be empty.
    pub previous: &'a [ContactRow],
    /// A previous contact that exceeds its window by at most this much stays as it is.
    pub window_tolerance_s: i32,
    pub period_s: Range<f64>,
    pub limits: Limits,
}

impl<'a> Problem<'a> {
    /// Returns a problem without beams or a previous plan.
    pub fn new(
        [robots, stations]: [&'a [Site]; 2],
        windows: &'a [ContactRow],
        period_s: Range<f64>,
        limits: Limits,
    ) -> Self {
        Self { robots, stations, windows, beams: Beams::new(), previous: &[], window_tolerance_s: 0, period_s, limits }
    }

    /// Returns the rate of `sender` in `window`, net of loss.
    fn get_rate_bps(&self, window: &Window, sender: NodeId) -> f64 {
        let row = &self.windows[window.row_index];
        (row.get_rate_bps(sender) as f64 * f64::from(1.0 - row.loss)).max(1.0)
    }
}

/// A robot's first gap that exceeds [`Limits::max_gap_s`] although a window opens in it.
#[derive(Debug)]
pub struct LongGap {
    pub robot: NodeId,
    pub period_s: Range<f64>,
}

pub struct Choice {
    /// By start time.
    pub contacts: Vec<ContactRow>,
    pub groups: Vec<GroupSummary>,
    /// The satellites that have a window with any site.
    pub satellite_count: usize,
    /// The robots and stations without any contact.
    pub unserved_sites: Vec<NodeId>,
    /// Whether full satellites leave a robot well short of its duty cycle, or with a long gap.
    pub lacks_channels: bool,
    /// The limit on gaps is the only one that a plan may break: where the duty cycle or the channels leave no choice.
    pub long_gaps: Vec<LongGap>,
}

/// The same problem always gives the same plan.
pub fn choose_plan(problem: &Problem<'_>) -> Result<Choice> {
    let duration_s = problem.period_s.end - problem.period_s.start;
    ensure!(
        (1.0..=MAX_DURATION_S).contains(&duration_s),
        "the windows span {duration_s} s, and a plan lasts from 1 to {MAX_DURATION_S} s"
    );
    let table = WindowTable::new(problem);
    let beams = BeamModel::new(problem, &table);
    let groups = Neighborhood::new(problem.robots).form_groups(
        &table.robots,
        beams.as_ref().map_or(PREFERRED_GROUP_SIZE, |beams| beams.choose_group_size(problem, PREFERRED_GROUP_SIZE)),
        problem.limits.robot_channels,
    );
    let (robot_contacts, lacks_channels) = sharing::share_channels(problem, &table, beams.as_ref(), &groups);
    let batches = traffic::list_batches(problem, &table, &robot_contacts);
    let feeders = stations::schedule_stations(problem, &table, &batches);

    let chosen = robot_contacts.iter().flatten().chain(feeders.iter().flatten().map(|feeder| &feeder.contact));
    let build_row = |contact: &Window| {
        let [start_s, end_s] =
            [contact.start_s, contact.end_s].map(|time_s| problem.period_s.start + f64::from(time_s));
        ContactRow { start_s, end_s, ..problem.windows[contact.row_index] }
    };
    let mut contacts: Vec<_> = chosen.map(build_row).chain(table.ground_links.iter().copied()).collect();
    contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    let schedule = Schedule { problem, table: &table, contacts: &robot_contacts, batches: &batches, feeders: &feeders };
    let long_gaps = list_long_gaps(problem, &table, &robot_contacts);
    let served: FxHashSet<_> = contacts.iter().flat_map(|contact| [contact.node_a, contact.node_b]).collect();
    let sites = problem.robots.iter().chain(problem.stations).map(|site| site.node);
    Ok(Choice {
        contacts,
        groups: schedule.summarize_groups(&groups),
        satellite_count: table.satellites.len(),
        unserved_sites: sites.filter(|node| !served.contains(node)).collect(),
        lacks_channels,
        long_gaps,
    })
}

fn list_long_gaps(problem: &Problem<'_>, table: &WindowTable, contacts: &[Vec<Window>]) -> Vec<LongGap> {
    let find_gap = |(index, robot): (usize, &Site)| {
        let gap_s =
            trimming::find_long_gap(&problem.limits, table.duration_s, &table.robots[index].windows, &contacts[index])?;
        let origin_s = problem.period_s.start;
        Some(LongGap {
            robot: robot.node,
            period_s: origin_s + f64::from(gap_s.start)..origin_s + f64::from(gap_s.end),
        })
    };
    problem.robots.iter().enumerate().filter_map(find_gap).collect()
}
