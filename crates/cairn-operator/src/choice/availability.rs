//! The windows that a robot can still book, and what each costs by itself.

use super::Problem;
use super::channels::ChannelLoads;
use super::sequence::{Candidate, LOST_AIR_TIME_COST, Pacing};
use super::windows::{Window, WindowTable};

/// The cost per second of a link that carries nothing. It is below that of unused air time, so a slow link is still used.
const SLOW_LINK_COST: f64 = 0.9 * LOST_AIR_TIME_COST;
/// The cost per second for each hour until the satellite next sees a station, up to [`MAX_STATION_DELAY_S`].
const STATION_DELAY_COST: f64 = 0.1;
const MAX_STATION_DELAY_S: i32 = 43_200;

pub(super) struct Availability<'a> {
    problem: &'a Problem<'a>,
    table: &'a WindowTable,
    pacing: Pacing,
    /// By satellite: its windows with stations, by end time.
    station_windows: Vec<Vec<Window>>,
}

impl<'a> Availability<'a> {
    pub fn new(problem: &'a Problem<'a>, table: &'a WindowTable, pacing: Pacing) -> Self {
        let mut station_windows = vec![Vec::new(); table.satellites.len()];
        for window in table.stations.iter().flat_map(|station| &station.windows) {
            station_windows[window.satellite].push(*window);
        }
        station_windows.iter_mut().for_each(|windows| windows.sort_by_key(|window| window.end_s));
        Self { problem, table, pacing, station_windows }
    }

    /// Returns the parts of `robot`'s windows in which `loads` leave `channel_count` channels, by start time. Each costs what
    /// its rate lacks of the best, and the time that its uploads would wait for a station.
    pub fn list_candidates(&self, robot: usize, loads: &ChannelLoads, channel_count: usize) -> Vec<Candidate> {
        let windows = &self.table.robots[robot].windows;
        let get_rate_bps = |window: &Window| self.problem.get_rate_bps(window, self.problem.robots[robot].node);
        let best_rate_bps = windows.iter().map(get_rate_bps).fold(1.0, f64::max);
        let (min_contact_s, max_contact_s) = (self.pacing.limits.get_min_contact_s(), self.pacing.get_max_contact_s());
        let parts = windows.iter().flat_map(|window| window.iter_parts(max_contact_s));
        let free = parts.filter_map(|part| loads.find_free_part(&part, channel_count, min_contact_s));
        let build_candidate = |contact: Window| {
            let station_windows = &self.station_windows[contact.satellite];
            let next = station_windows.get(station_windows.partition_point(|window| window.end_s < contact.end_s));
            let delay_s = next.map_or(self.table.duration_s, |window| window.start_s) - contact.end_s;
            let cost_per_s = SLOW_LINK_COST * (1.0 - get_rate_bps(&contact) / best_rate_bps)
                + STATION_DELAY_COST * f64::from(delay_s.clamp(0, MAX_STATION_DELAY_S)) / 3600.0;
            Candidate { contact, earliest_start_s: contact.start_s, cost_per_s }
        };
        let mut candidates: Vec<_> = free.map(build_candidate).collect();
        candidates.sort_by_key(|candidate| candidate.earliest_start_s);
        candidates
    }
}
