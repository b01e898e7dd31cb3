//! Hosts that run in one order of events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use anyhow::Result;
use cairn_core::fleet::NodeId;
use rayon::prelude::*;

use super::host::{Host, Transmission};

/// Hosts that open links at the same moment run in parallel if they are this many.
const MIN_PARALLEL_HOST_COUNT: usize = 4;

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
    pub has_stepped_link: bool,
    /// The connections of the host that has most, which predict the group's work, and that host's node index.
    pub anchor: (usize, usize),
    /// The thread that ran it last.
    pub thread_index: usize,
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
        !self.incoming.is_empty() || self.find_due_time(until_s).is_some()
    }

    pub fn receive_incoming(&mut self) {
        let mut incoming = std::mem::take(&mut self.incoming);
        incoming.drain(..).for_each(|transmission| self.route_transmission(transmission));
        self.incoming = incoming;
    }

    pub fn run_until(&mut self, until_s: f64) -> Result<()> {
        self.receive_incoming();
        let mut due_indexes = Vec::new();
        while let Some(time_bits) = self.find_due_time(until_s) {
            while let Some(&Reverse((_, index))) = self.schedule.peek().filter(|entry| entry.0.0 == time_bits) {
                self.schedule.pop();
                if self.hosts[index].next_s.to_bits() == time_bits && due_indexes.last() != Some(&index) {
                    due_indexes.push(index);
                }
            }
            self.run_hosts(&due_indexes)?;
            for index in due_indexes.drain(..) {
                self.schedule_host(index);
                while let Some(transmission) = self.hosts[index].outbox.pop_front() {
                    self.route_transmission(transmission);
                }
            }
        }
        Ok(())
    }

    /// Returns the bits of the next event's time, if that is before `until_s`.
    fn find_due_time(&self, until_s: f64) -> Option<u64> {
        self.schedule.peek().map(|Reverse((time_bits, _))| *time_bits).filter(|bits| *bits < until_s.to_bits())
    }

    /// `indexes` are ascending.
    fn run_hosts(&mut self, indexes: &[usize]) -> Result<()> {
        let starting = indexes.iter().filter(|index| self.hosts[**index].is_starting_pass());
        if starting.count() < MIN_PARALLEL_HOST_COUNT {
            return indexes.iter().try_for_each(|index| self.hosts[*index].run_step());
        }
        let hosts = self.hosts.iter_mut().enumerate().filter(|(index, _)| indexes.binary_search(index).is_ok());
        // Unlike `try_for_each`, this returns the same error whatever the interleaving.
        hosts.collect::<Vec<_>>().into_par_iter().map(|(_, host)| host.run_step()).reduce(|| Ok(()), Result::and)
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
