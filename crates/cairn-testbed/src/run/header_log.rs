//! When headers arrived without their payloads.

use cairn_model::fleet::{NodeId, Role};

use super::{Time, find_rows};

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
    /// `None` on a satellite, which receives every header of the fleet and about which no figure asks.
    times: Option<Vec<(u32, Time)>>,
    /// `None` unless the run is traced.
    arrivals: Option<Vec<HeaderArrival>>,
}

impl HeaderLog {
    pub fn new(role: Role, is_traced: bool) -> Self {
        Self { times: (role != Role::Satellite).then(Vec::new), arrivals: is_traced.then(Vec::new) }
    }

    /// Returns whether [`Self::add_arrival`] keeps anything.
    pub fn is_recording(&self) -> bool {
        self.times.is_some() || self.arrivals.is_some()
    }

    pub fn add_arrival(&mut self, arrival: HeaderArrival) {
        let time = Time::from_seconds(arrival.time_s);
        if let Some(times) = &mut self.times {
            times.push((arrival.observation, time));
        }
        if let Some(arrivals) = &mut self.arrivals {
            arrivals.push(HeaderArrival { time_s: time.to_seconds(), ..arrival });
        }
    }

    /// Must precede [`Self::iter_times`].
    pub fn sort_times(&mut self) {
        self.times.iter_mut().for_each(|times| times.sort_unstable());
    }

    /// Returns the times at which the header of `observation` arrived, earliest first.
    pub fn iter_times(&self, observation: u32) -> impl Iterator<Item = Time> {
        let times = self.times.as_deref().unwrap_or_default();
        find_rows(times, observation, |(index, _)| *index).iter().map(|(_, time)| *time)
    }

    pub fn take_arrivals(&mut self) -> Vec<HeaderArrival> {
        self.arrivals.take().unwrap_or_default()
    }
}
