//! Advances the hosts in virtual time, in parallel and with a result that does not depend on the thread count.
//!
//! Time is divided into epochs. The hosts that radio links join during an epoch form a group, which one thread runs in
//! exact event order. Links between stations would join most groups into one, so they deliver only on multiples of
//! [`STATION_STEP_S`]: the groups with a station run independently within a step, and exchange inputs after it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use anyhow::Result;
use cairn_core::fleet::{NodeId, Role};
use petgraph::unionfind::UnionFind;
use rayon::prelude::*;

use super::connection::Connection;
use super::host::{Host, Transmission};

const EPOCH_S: f64 = 10.0;
/// Divides [`EPOCH_S`], and is a power of two so that its multiples are exact. See journal/simulator-scheduling.md.
const STATION_STEP_S: f64 = 0.5;

/// Returns when the peer gets an input that is sent at `now_s` and physically arrives at `arrival_s`.
pub fn compute_delivery_s(connection: &Connection, now_s: f64, arrival_s: f64) -> f64 {
    let time_s = arrival_s.max(now_s);
    if connection.is_between_stations { ((time_s / STATION_STEP_S).floor() + 1.0) * STATION_STEP_S } else { time_s }
}

/// Runs `hosts`, given by node index, to the end of the epoch that contains `end_s`. `connections` are by `open_s`.
pub fn run_hosts(
    hosts: &mut [Host],
    connections: &[Connection],
    end_s: f64,
    report_progress: impl Fn(f64),
) -> Result<()> {
    let (mut upcoming, mut active) = (connections.iter().peekable(), Vec::<&Connection>::new());
    for epoch in 0..=(end_s / EPOCH_S) as u32 {
        let (from_s, until_s) = (f64::from(epoch) * EPOCH_S, f64::from(epoch + 1) * EPOCH_S);
        active.retain(|connection| connection.cut_s >= from_s);
        active.extend(std::iter::from_fn(|| upcoming.next_if(|connection| connection.open_s < until_s)));
        let has_station_links = active.iter().any(|connection| connection.is_between_stations);
        let (mut coupled, mut independent): (Vec<_>, Vec<_>) = (form_groups(hosts, &active, until_s))
            .partition(|group| has_station_links && group.hosts.iter().any(|host| host.role == Role::Station));
        let (coupled_result, independent_result) =
            rayon::join(|| run_in_steps(&mut coupled, from_s, until_s), || run_groups(&mut independent, until_s));
        coupled_result.and(independent_result)?;
        report_progress(until_s.min(end_s));
    }
    Ok(())
}

/// Leaves out the hosts that have no link and nothing to do before `until_s`.
fn form_groups<'h, 'a>(
    hosts: &'h mut [Host<'a>],
    active: &[&Connection],
    until_s: f64,
) -> impl Iterator<Item = Group<'h, 'a>> {
    let (mut components, mut is_linked) = (UnionFind::new(hosts.len()), vec![false; hosts.len()]);
    for connection in active {
        let (index_a, index_b) = (connection.contact.node_a.index(), connection.contact.node_b.index());
        (is_linked[index_a], is_linked[index_b]) = (true, true);
        if !connection.is_between_stations {
            components.union(index_a, index_b);
        }
    }
    let (mut groups, mut group_indexes) = (Vec::new(), vec![None; hosts.len()]);
    for (index, host) in hosts.iter_mut().enumerate().filter(|(index, host)| is_linked[*index] || host.next_s < until_s)
    {
        let group_index = *group_indexes[components.find_mut(index)].get_or_insert(groups.len());
        groups.resize_with(groups.len().max(group_index + 1), Group::default);
        let group = &mut groups[group_index];
        group.hosts.push(host);
        group.schedule_host(group.hosts.len() - 1);
    }
    groups.into_iter()
}

fn run_in_steps(groups: &mut [Group], from_s: f64, until_s: f64) -> Result<()> {
    let mut stations: Vec<(NodeId, usize)> = Vec::new();
    for (index, group) in groups.iter().enumerate() {
        stations.extend(group.hosts.iter().filter(|host| host.role == Role::Station).map(|host| (host.id, index)));
    }
    let mut transmissions = Vec::new();
    for step in 1..=((until_s - from_s) / STATION_STEP_S) as u32 {
        run_groups(groups, from_s + f64::from(step) * STATION_STEP_S)?;
        groups.iter_mut().for_each(|group| transmissions.append(&mut group.outgoing));
        for transmission in transmissions.drain(..) {
            let receiver = stations.iter().find(|(station, _)| *station == transmission.receiver);
            groups[receiver.expect("only links between stations cross groups").1].route_transmission(transmission);
        }
    }
    Ok(())
}

fn run_groups(groups: &mut [Group], until_s: f64) -> Result<()> {
    // Unlike `try_for_each`, this returns the same error whatever the interleaving.
    groups.par_iter_mut().map(|group| group.run_until(until_s)).reduce(|| Ok(()), Result::and)
}

#[derive(Default)]
struct Group<'h, 'a> {
    /// By node id.
    hosts: Vec<&'h mut Host<'a>>,
    /// The bits of a host's `next_s`, which order as non-negative floats do, and its index. Entries may be stale.
    schedule: BinaryHeap<Reverse<(u64, usize)>>,
    /// For hosts of other groups.
    outgoing: Vec<Transmission<'a>>,
}

impl<'a> Group<'_, 'a> {
    fn run_until(&mut self, until_s: f64) -> Result<()> {
        while let Some(&Reverse((time_bits, index))) = self.schedule.peek()
            && time_bits < until_s.to_bits()
        {
            self.schedule.pop();
            if self.hosts[index].next_s.to_bits() == time_bits {
                self.hosts[index].run_step()?;
                self.schedule_host(index);
                while let Some(transmission) = self.hosts[index].outbox.pop_front() {
                    self.route_transmission(transmission);
                }
            }
        }
        Ok(())
    }

    fn route_transmission(&mut self, transmission: Transmission<'a>) {
        let Ok(index) = self.hosts.binary_search_by_key(&transmission.receiver, |host| host.id) else {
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
