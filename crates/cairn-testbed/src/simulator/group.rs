//! Hosts that run in one order of events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use anyhow::Result;
use cairn_model::fleet::NodeId;
use rayon::prelude::*;

use super::host::{Host, Transmission};

/// A robot that starts a pass may run this far ahead of its group. An input that it overtakes, which needs a link with a
/// shorter delay, waits for it.
const LOOKAHEAD_S: f64 = 0.005;

/// Decides which thread runs a group's next step, and how early. It affects no result.
#[derive(Clone, Copy, Default)]
pub struct LastRun {
    pub thread_index: usize,
    /// A moving average over the group's steps.
    pub duration: Duration,
}

#[derive(Default)]
#[repr(align(128))]
pub struct Group<'h, 'a> {
    /// Ascending.
    pub ids: Vec<NodeId>,
    hosts: Vec<&'h mut Host<'a>>,
    /// The bits of a host's `next_s`, which order as non-negative floats do, and its index. Entries may be stale.
    schedule: BinaryHeap<Reverse<(u64, usize)>>,
    /// For hosts of other groups.
    pub outgoing: Vec<Transmission<'a>>,
    pub incoming: Vec<Transmission<'a>>,
    /// The connections of the host that has most, which predict the group's work, and that host's node index.
    pub anchor: (usize, usize),
    pub last_run: LastRun,
    pub error: Option<anyhow::Error>,
}

impl<'h, 'a> Group<'h, 'a> {
    /// Hosts are added in the order of their ids.
    pub fn add_host(&mut self, host: &'h mut Host<'a>) {
        self.ids.push(host.id);
        self.hosts.push(host);
        self.schedule_host(self.hosts.len() - 1);
    }

    pub fn has_work(&self, until_s: f64) -> bool {
        !self.incoming.is_empty() || self.schedule.peek().is_some_and(|next| next.0.0 < until_s.to_bits())
    }

    pub fn receive_incoming(&mut self) {
        let mut incoming = std::mem::take(&mut self.incoming);
        incoming.drain(..).for_each(|transmission| self.route_transmission(transmission));
        self.incoming = incoming;
    }

    pub fn run_until(&mut self, until_s: f64) -> Result<()> {
        self.receive_incoming();
        while let Some(&Reverse((time_bits, index))) = self.schedule.peek()
            && time_bits < until_s.to_bits()
        {
            self.schedule.pop();
            if self.hosts[index].next_s.to_bits() != time_bits {
                continue;
            }
            if self.hosts[index].is_starting_pass() {
                self.start_passes(until_s.min(self.hosts[index].next_s + LOOKAHEAD_S))?;
            } else {
                self.hosts[index].run_step()?;
                self.finish_step(index);
            }
        }
        Ok(())
    }

    /// Runs one step of each robot that is starting a pass before `until_s`, in parallel.
    fn start_passes(&mut self, until_s: f64) -> Result<()> {
        let hosts = self.hosts.iter_mut().enumerate();
        let starting: Vec<_> = hosts.filter(|(_, host)| host.next_s < until_s && host.is_starting_pass()).collect();
        // Collecting into one `Result` would make the error depend on the interleaving.
        let results: Vec<_> = starting.into_par_iter().map(|(index, host)| host.run_step().map(|()| index)).collect();
        results.into_iter().try_for_each(|result| result.map(|index| self.finish_step(index)))
    }

    fn finish_step(&mut self, index: usize) {
        self.schedule_host(index);
        while let Some(transmission) = self.hosts[index].outbox.pop_front() {
            self.route_transmission(transmission);
        }
    }

    fn route_transmission(&mut self, transmission: Transmission<'a>) {
        let Ok(index) = self.ids.binary_search(&transmission.receiver) else {
            return self.outgoing.push(transmission);
        };
        let is_earlier = transmission.time_s < self.hosts[index].next_s;
        self.hosts[index].receive_transmission(transmission);
        if is_earlier {
            self.schedule_host(index);
        }
    }

    fn schedule_host(&mut self, index: usize) {
        self.schedule.push(Reverse((self.hosts[index].next_s.to_bits(), index)));
    }
}
