//! When one kind of event happened to observations at one node.

use std::sync::Arc;

use super::packed_log::{PackedLog, SpillFile};
use super::{Time, find_rows};

#[derive(Default)]
pub(super) struct TimeLog {
    /// The observation and time of each event.
    log: PackedLog<2>,
    /// What [`Self::select_times`] has taken from `log`, ascending.
    times: Vec<(u32, Time)>,
}

impl TimeLog {
    pub fn add_time(&mut self, observation: u32, time: Time, spill_file: &Arc<SpillFile>) {
        self.log.push([observation, time.0], spill_file);
    }

    /// Must precede [`Self::iter_times`], which then knows only the observations that are selected.
    pub fn select_times(&mut self, is_selected: impl Fn(u32) -> bool) {
        let log = std::mem::take(&mut self.log);
        let selected = log.iter().filter(|[observation, _]| is_selected(*observation));
        self.times = selected.map(|[observation, time_ms]| (observation, Time(time_ms))).collect();
        self.times.shrink_to_fit();
        self.times.sort_unstable();
    }

    /// Returns the times of the events of `observation`, earliest first.
    pub fn iter_times(&self, observation: u32) -> impl Iterator<Item = Time> {
        find_rows(&self.times, observation, |(index, _)| *index).iter().map(|(_, time)| *time)
    }
}
