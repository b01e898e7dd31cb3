//! What robots lose by sharing a beam, and the size of groups that follows. journal/beam-plan-choice.md has the measurements.
//!
//! A beam carries nothing while its satellite has no robot, so a few large groups leave most beams in view idle. Under beams,
//! groups are therefore smaller, and avoid the times at which other groups have a satellite.

use super::Problem;
use super::channels::ChannelLoads;
use super::windows::{Window, WindowTable};

/// A satellite sends in order of score, so a robot loses little recall until it gets less than this share of its contact's rate.
/// Below that, each halving loses about as much as the one before.
const SUFFICIENT_RATE_SHARE: f64 = 0.5;
/// With multicast, `n` neighbours need as much of a beam as `n` to this power would without it.
const MULTICAST_EXPONENT: f64 = 0.8;
/// Passes do not fit together exactly, so this many times the groups that could keep all beams busy do so better. With multicast,
/// the neighbours that this separates would lose as much.
const UNICAST_OVERBOOKING_FACTOR: f64 = 2.0;
/// Smaller groups separate too many neighbours.
const MIN_GROUP_SIZE: f64 = 10.0;
/// Per second. It is below the cost of unused air time, because a pass on a full beam still carries uploads.
const MAX_COST: f64 = 1.5;
/// A contact may start at either end of its window, or at one of the times that divide the spare time into this many steps.
const STEP_COUNT: i32 = 4;
/// A contact leaves its usual part of a window only to save this much per second.
const MIN_SAVING: f64 = 0.05;

#[derive(Clone, Copy)]
struct Capacity {
    /// The robots that the beam serves by unicast at [`SUFFICIENT_RATE_SHARE`].
    robot_count: f64,
    is_multicast: bool,
}

pub(super) struct BeamModel {
    /// By satellite. `None` for one without a beam, or that no robot sees.
    capacities: Vec<Option<Capacity>>,
    /// By satellite: for how long any robot sees it.
    visible_times_s: Vec<f64>,
}

impl BeamModel {
    /// Returns `None` if no satellite that a robot sees has a beam.
    pub fn new(problem: &Problem<'_>, table: &WindowTable) -> Option<Self> {
        if problem.beams.is_empty() {
            return None;
        }
        let mut by_satellite = vec![Vec::new(); table.satellites.len()];
        for window in table.robots.iter().flat_map(|robot| &robot.windows) {
            by_satellite[window.satellite].push(window);
        }
        let capacities = Vec::from_iter(table.satellites.iter().zip(&by_satellite).map(|(satellite, windows)| {
            let beam = problem.beams.get(satellite).filter(|_| !windows.is_empty())?;
            let rates_bps = windows.iter().map(|window| problem.get_rate_bps(window, *satellite));
            let sufficient_bps = SUFFICIENT_RATE_SHARE * rates_bps.sum::<f64>() / windows.len() as f64;
            Some(Capacity { robot_count: beam.down_bps as f64 / sufficient_bps, is_multicast: beam.is_multicast })
        }));
        let visible_times_s = by_satellite.into_iter().map(measure_union_s).collect();
        capacities.iter().any(Option::is_some).then_some(Self { capacities, visible_times_s })
    }

    /// Returns the size that gives robots the most of the beams, up to `max_size`: no smaller than what one beam serves in full,
    /// nor than what already keeps all beams busy.
    pub fn choose_group_size(&self, problem: &Problem<'_>, max_size: usize) -> usize {
        let visible_s: f64 = self.visible_times_s.iter().sum();
        let robot_air_time_s = problem.limits.robot_duty_cycle * (problem.period_s.end - problem.period_s.start);
        let filling_size = problem.robots.len() as f64 * robot_air_time_s / visible_s;
        let compute_size = |Capacity { robot_count, is_multicast }| match is_multicast {
            true => robot_count.powf(1.0 / MULTICAST_EXPONENT).max(filling_size),
            false => robot_count.max(filling_size / UNICAST_OVERBOOKING_FACTOR),
        };
        let sizes = self.capacities.iter().map(|capacity| capacity.map_or(f64::MAX, compute_size).min(max_size as f64));
        let mean_size: f64 = sizes.zip(&self.visible_times_s).map(|(size, time_s)| size * time_s / visible_s).sum();
        (mean_size.max(MIN_GROUP_SIZE).round() as usize).min(max_size)
    }

    /// Returns the sum of the losses of `robot_count` robots, in groups of `group_size`, that use `satellite` at once. A robot's
    /// loss is near 0 on a sufficient beam, and otherwise near the logarithm of the overload.
    fn compute_loss(&self, satellite: usize, robot_count: f64, group_size: f64) -> f64 {
        let Some(capacity) = self.capacities[satellite] else { return 0.0 };
        let unshared_part = if capacity.is_multicast { group_size.powf(MULTICAST_EXPONENT - 1.0) } else { 1.0 };
        let overload = robot_count * unshared_part / capacity.robot_count;
        robot_count * (overload * overload).ln_1p() / 2.0
    }

    /// Returns what it costs a group of `group_size`, and the robots of `loads`, if it joins those on a satellite.
    pub fn price_group<'a>(&self, loads: &'a ChannelLoads, group_size: usize) -> BeamPrices<'a> {
        let (size, satellites) = (group_size as f64, 0..self.capacities.len());
        let visible = satellites.clone().filter(|satellite| self.visible_times_s[*satellite] > 0.0);
        let min_loss = visible.map(|satellite| self.compute_loss(satellite, size, size)).fold(f64::MAX, f64::min);
        let list_costs = |satellite| {
            let compute_cost = |other_count: usize| {
                let [before, after] =
                    [0.0, size].map(|added| self.compute_loss(satellite, other_count as f64 + added, size));
                ((after - before - min_loss) / size).min(MAX_COST)
            };
            (0..=loads.count_satellite_peak(satellite)).map(compute_cost).collect()
        };
        BeamPrices { loads, costs: satellites.map(list_costs).collect() }
    }
}

/// Returns the time that any of `windows` covers.
fn measure_union_s(mut windows: Vec<&Window>) -> f64 {
    windows.sort_by_key(|window| window.start_s);
    let add_window = |(total_s, end_s): (i32, i32), window: &&Window| {
        (total_s + (window.end_s - window.start_s.max(end_s)).max(0), end_s.max(window.end_s))
    };
    windows.iter().fold((0, 0), add_window).0.into()
}

pub(super) struct BeamPrices<'a> {
    loads: &'a ChannelLoads,
    /// Per second, by satellite and the number of other robots on it.
    costs: Vec<Vec<f64>>,
}

impl BeamPrices<'_> {
    /// Returns the cheapest part of `window` that is as long as its part `preferred`, and the cost per second.
    pub fn choose_part(&self, window: &Window, preferred: Window) -> (Window, f64) {
        let (duration_s, spare_s) = (preferred.get_duration_s(), window.get_duration_s() - preferred.get_duration_s());
        let starts_s = (0..=STEP_COUNT).map(|index| window.start_s + spare_s * index / STEP_COUNT);
        let price_part = |part: Window| {
            let (counts, costs) = (self.loads.get_counts(&part), &self.costs[part.satellite]);
            (part, counts.iter().map(|count| costs[usize::from(*count)]).sum::<f64>() / counts.len() as f64)
        };
        let parts = starts_s.map(|start_s| price_part(Window { start_s, end_s: start_s + duration_s, ..*window }));
        parts.fold(price_part(preferred), |best, other| if other.1 < best.1 - MIN_SAVING { other } else { best })
    }
}
