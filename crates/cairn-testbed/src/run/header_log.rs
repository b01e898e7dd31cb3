//! When headers arrived without their payloads.

use std::sync::Arc;

use cairn_model::fleet::{NodeId, Role};

use super::Time;
use super::packed_log::SpillFile;
use super::time_log::TimeLog;

/// A header that arrived without its payload, and was new to the receiver: a row of `headers.csv`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HeaderArrival {
    pub contact: u32,
    pub sender: NodeId,
    pub observation: u32,
    pub time_s: f64,
}

/// The headers that one node received.
pub(super) struct HeaderLog {
    /// The observation and time of each arrival. `None` on a satellite, which receives every header of the fleet and about
    /// which no figure asks.
    log: Option<TimeLog>,
    /// `None` unless the run is traced.
    arrivals: Option<Vec<HeaderArrival>>,
}

impl HeaderLog {
    pub fn new(role: Role, is_traced: bool) -> Self {
        Self { log: (role != Role::Satellite).then(TimeLog::default), arrivals: is_traced.then(Vec::new) }
    }

    /// Returns whether [`Self::add_arrival`] keeps anything.
    pub fn is_recording(&self) -> bool {
        self.log.is_some() || self.arrivals.is_some()
    }

    pub fn add_arrival(&mut self, arrival: HeaderArrival, spill_file: &Arc<SpillFile>) {
        let time = Time::from_seconds(arrival.time_s);
        if let Some(log) = &mut self.log {
            log.add_time(arrival.observation, time, spill_file);
        }
        if let Some(arrivals) = &mut self.arrivals {
            arrivals.push(HeaderArrival { time_s: time.to_seconds(), ..arrival });
        }
    }

    /// Must precede [`Self::iter_times`], which then knows only the observations that are selected.
    pub fn select_times(&mut self, is_selected: impl Fn(u32) -> bool) {
        self.log.iter_mut().for_each(|log| log.select_times(&is_selected));
    }

    /// Returns the times at which the header of `observation` arrived, earliest first.
    pub fn iter_times(&self, observation: u32) -> impl Iterator<Item = Time> {
        self.log.iter().flat_map(move |log| log.iter_times(observation))
    }

    pub fn take_arrivals(&mut self) -> Vec<HeaderArrival> {
        self.arrivals.take().unwrap_or_default()
    }
}
