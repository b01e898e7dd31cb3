//! Advances the hosts in virtual time, in parallel and with a result that does not depend on the thread count.
//!
//! Time is divided into epochs. The hosts that exact links join during an epoch form a group, which one thread runs in
//! event order. Links between stations, and those of a crowded satellite, would join most hosts into one group, so they
//! are *stepped*: they deliver only on multiples of [`STEP_S`]. Groups with such links run independently within a step,
//! and exchange inputs after it. See journal/simulator-scheduling.md.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use anyhow::Result;
use cairn_core::fleet::Role;
use petgraph::unionfind::UnionFind;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::connection::Connection;
use super::host::{Host, Transmission};
use crate::scenario::Scenario;

const EPOCH_S: f64 = 10.0;
/// Divides [`EPOCH_S`], and is a power of two so that its multiples are exact.
const STEP_S: f64 = 0.5;
/// A node is crowded during a connection that overlaps this many of its connections.
const CROWDED_CONNECTION_COUNT: usize = 48;
/// The first round trips of a pass and its last acknowledgements are exact for at least this long.
const EXACT_MARGIN_S: f64 = 3.0;

/// Sets the `stepped_period` of `connections`, which are by `open_s`. It consists of whole epochs.
pub fn assign_stepped_periods(scenario: &Scenario, connections: &mut [Connection]) {
    let get_nodes = |connection: &Connection| [connection.contact.node_a, connection.contact.node_b];
    let mut times_by_node = vec![(Vec::new(), Vec::new()); scenario.nodes.len()];
    for connection in connections.iter() {
        for node in get_nodes(connection) {
            times_by_node[node.index()].extend([(connection.open_s, connection.cut_s)]);
        }
    }
    times_by_node.iter_mut().for_each(|(_, cuts_s)| cuts_s.sort_by(f64::total_cmp));
    for connection in connections {
        let Connection { open_s, cut_s, .. } = *connection;
        let is_crowded = get_nodes(connection).into_iter().any(|node| {
            let (opens_s, cuts_s) = &times_by_node[node.index()];
            let overlap_count =
                opens_s.partition_point(|time_s| *time_s < cut_s) - cuts_s.partition_point(|time_s| *time_s <= open_s);
            overlap_count >= CROWDED_CONNECTION_COUNT
        });
        if get_nodes(connection).map(|node| scenario.get_role(node)) == [Role::Station; 2] {
            connection.stepped_period = 0.0..f64::INFINITY;
        } else if is_crowded && !connection.contact.is_half_duplex {
            let (start_s, end_s) = (open_s + EXACT_MARGIN_S, cut_s - EXACT_MARGIN_S);
            connection.stepped_period = (start_s / EPOCH_S).ceil() * EPOCH_S..(end_s / EPOCH_S).floor() * EPOCH_S;
        }
    }
}

/// Returns when the peer gets an input that is sent at `now_s` and physically arrives at `arrival_s`.
pub fn compute_delivery_s(connection: &Connection, now_s: f64, arrival_s: f64) -> f64 {
    let time_s = arrival_s.max(now_s);
    if connection.stepped_period.contains(&time_s) { ((time_s / STEP_S).floor() + 1.0) * STEP_S } else { time_s }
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
        let (mut coupled, mut independent): (Vec<_>, Vec<_>) =
            form_groups(hosts, &active, from_s, until_s).partition(|group| group.has_stepped_link);
        run_in_steps(&mut coupled, from_s)?;
        run_groups(&mut independent, until_s)?;
        report_progress(until_s.min(end_s));
    }
    Ok(())
}

/// Returns the largest group first. Leaves out the hosts that have no link and nothing to do before `until_s`.
fn form_groups<'h, 'a>(
    hosts: &'h mut [Host<'a>],
    active: &[&Connection],
    from_s: f64,
    until_s: f64,
) -> impl Iterator<Item = Group<'h, 'a>> {
    let mut components = UnionFind::new(hosts.len());
    let (mut is_linked, mut has_stepped_link) = (vec![false; hosts.len()], vec![false; hosts.len()]);
    for connection in active {
        let (index_a, index_b) = (connection.contact.node_a.index(), connection.contact.node_b.index());
        (is_linked[index_a], is_linked[index_b]) = (true, true);
        if connection.stepped_period.contains(&from_s) {
            (has_stepped_link[index_a], has_stepped_link[index_b]) = (true, true);
        } else {
            components.union(index_a, index_b);
        }
    }
    let (mut groups, mut group_indexes) = (Vec::new(), vec![None; hosts.len()]);
    for (index, host) in hosts.iter_mut().enumerate().filter(|(index, host)| is_linked[*index] || host.next_s < until_s)
    {
        let group_index = *group_indexes[components.find_mut(index)].get_or_insert(groups.len());
        groups.resize_with(groups.len().max(group_index + 1), Group::default);
        let group = &mut groups[group_index];
        group.has_stepped_link |= has_stepped_link[index];
        group.hosts.push(host);
        group.schedule_host(group.hosts.len() - 1);
    }
    groups.sort_by_key(|group| (group.is_lone_robot(), Reverse(group.hosts.len())));
    groups.into_iter()
}

fn run_in_steps(groups: &mut [Group], from_s: f64) -> Result<()> {
    let mut group_indexes = FxHashMap::default();
    for (index, group) in groups.iter().enumerate() {
        group_indexes.extend(group.hosts.iter().map(|host| (host.id, index)));
    }
    let mut transmissions = Vec::new();
    for step in 1..=(EPOCH_S / STEP_S) as u32 {
        run_groups(groups, from_s + f64::from(step) * STEP_S)?;
        groups.iter_mut().for_each(|group| transmissions.append(&mut group.outgoing));
        for transmission in transmissions.drain(..) {
            groups[group_indexes[&transmission.receiver]].incoming.push(transmission);
        }
    }
    groups.iter_mut().for_each(Group::receive_incoming);
    Ok(())
}

fn run_groups(groups: &mut [Group], until_s: f64) -> Result<()> {
    // Unlike `try_for_each`, this returns the same error whatever the interleaving.
    let run_part = |part: &mut [Group], max_length| {
        part.par_iter_mut()
            .with_max_len(max_length)
            .map(|group| group.run_until(until_s))
            .reduce(|| Ok(()), Result::and)
    };
    // A lone robot takes microseconds, so only the other groups are each a job.
    let (large, small) = groups.split_at_mut(groups.partition_point(|group| !group.is_lone_robot()));
    let (large_result, small_result) = rayon::join(|| run_part(large, 1), || run_part(small, usize::MAX));
    large_result.and(small_result)
}

#[derive(Default)]
struct Group<'h, 'a> {
    /// By node id.
    hosts: Vec<&'h mut Host<'a>>,
    /// The bits of a host's `next_s`, which order as non-negative floats do, and its index. Entries may be stale.
    schedule: BinaryHeap<Reverse<(u64, usize)>>,
    /// For hosts of other groups.
    outgoing: Vec<Transmission<'a>>,
    incoming: Vec<Transmission<'a>>,
    has_stepped_link: bool,
}

impl<'a> Group<'_, 'a> {
    fn is_lone_robot(&self) -> bool {
        self.hosts.len() == 1 && self.hosts[0].role == Role::Robot
    }

    fn receive_incoming(&mut self) {
        let mut incoming = std::mem::take(&mut self.incoming);
        incoming.drain(..).for_each(|transmission| self.route_transmission(transmission));
        self.incoming = incoming;
    }

    fn run_until(&mut self, until_s: f64) -> Result<()> {
        self.receive_incoming();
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
