//! Advances the hosts in virtual time, in parallel and with a result that does not depend on the thread count.
//!
//! Time is divided into epochs. The hosts that exact links join during an epoch form a group, which one thread runs in
//! event order. Links between stations, and those of a crowded satellite, would join most hosts into one group, so they
//! are *stepped*: they deliver only on multiples of [`STEP_S`]. Groups with such links run independently within a step,
//! and exchange inputs after it. The groups that they join form a component, which runs its epoch independently of the
//! others. A host without links runs ahead to the epoch of its next one, while its state is in the cache.
//! See journal/simulator-scheduling.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use cairn_model::fleet::Role;
use petgraph::unionfind::UnionFind;

use super::connection::Connection;
use super::group::{Group, LastRun};
use super::host::Host;
use super::workers::run_with_affinity;
use crate::scenario::Scenario;

const EPOCH_S: f64 = 10.0;
/// Divides [`EPOCH_S`], and is a power of two so that its multiples are exact.
pub const STEP_S: f64 = 0.5;
const STEP_COUNT: usize = (EPOCH_S / STEP_S) as usize;
/// A longer step has made a plan, and does not predict the next.
const MAX_USUAL_STEP_DURATION: Duration = Duration::from_millis(2);
/// A robot without exact links takes microseconds in a step, so those among this many nodes share a group.
const ROBOT_BLOCK_LENGTH: usize = 32;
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
    let mut last_runs = vec![LastRun::default(); hosts.len()];
    // By node index: when each of its coming connections opens, latest first.
    let mut opens_s = vec![Vec::new(); hosts.len()];
    for connection in connections.iter().rev() {
        get_indexes(connection).into_iter().for_each(|index| opens_s[index].push(connection.open_s));
    }
    for epoch in 0..=(end_s / EPOCH_S) as u32 {
        let (from_s, until_s) = (f64::from(epoch) * EPOCH_S, f64::from(epoch + 1) * EPOCH_S);
        active.retain(|connection| connection.cut_s >= from_s);
        while let Some(connection) = upcoming.next_if(|connection| connection.open_s < until_s) {
            get_indexes(connection).into_iter().for_each(|index| _ = opens_s[index].pop());
            active.push(connection);
        }
        let (mut components, group_indexes) = form_components(hosts, &active, from_s);
        components.iter_mut().flatten().for_each(|group| group.last_run = last_runs[group.anchor.1]);
        let tasks = components.iter_mut().map(|groups| (groups[0].last_run.thread_index, groups));
        run_with_affinity(tasks.collect(), |groups, _| {
            let (connection_count, index) = groups[0].anchor;
            groups[0].error = if connection_count == 0 {
                let open_s = opens_s[index].last().map_or(end_s, |open_s| open_s.min(end_s));
                groups[0].run_until(until_s.max((open_s / EPOCH_S).floor() * EPOCH_S)).err()
            } else {
                run_epoch(groups, &group_indexes, from_s).err()
            }
        });
        for group in components.into_iter().flatten() {
            last_runs[group.anchor.1] = group.last_run;
            group.error.map_or(Ok(()), Err)?;
        }
        report_progress(until_s.min(end_s));
    }
    Ok(())
}

fn get_indexes(connection: &Connection) -> [usize; 2] {
    [connection.contact.node_a.index(), connection.contact.node_b.index()]
}

/// Returns the components of the epoch that starts at `from_s`, and the index of each host's group in its component.
/// Components and groups are busiest first. Hosts that have no link and nothing to do are left out.
fn form_components<'h, 'a>(
    hosts: &'h mut [Host<'a>],
    active: &[&Connection],
    from_s: f64,
) -> (Vec<Vec<Group<'h, 'a>>>, Vec<usize>) {
    let host_count = hosts.len();
    let (mut linked, mut exactly_linked) = (UnionFind::new(host_count), UnionFind::new(host_count));
    let (mut connection_counts, mut has_exact_link) = (vec![0; host_count], vec![false; host_count]);
    for connection in active {
        let indexes = get_indexes(connection);
        indexes.iter().for_each(|index| connection_counts[*index] += 1);
        linked.union(indexes[0], indexes[1]);
        if !connection.stepped_period.contains(&from_s) {
            indexes.iter().for_each(|index| has_exact_link[*index] = true);
            exactly_linked.union(indexes[0], indexes[1]);
        }
    }
    let mut components = BTreeMap::<_, BTreeMap<_, Group>>::new();
    for (index, host) in hosts.iter_mut().enumerate() {
        let is_linked = connection_counts[index] > 0;
        if is_linked || host.next_s < from_s + EPOCH_S {
            let is_in_block = host.role == Role::Robot && is_linked && !has_exact_link[index];
            let key =
                if is_in_block { host_count + index / ROBOT_BLOCK_LENGTH } else { exactly_linked.find_mut(index) };
            let group = components.entry(linked.find_mut(index)).or_default().entry(key).or_default();
            group.anchor = group.anchor.max((connection_counts[index], index));
            group.add_host(host);
        }
    }
    let mut components: Vec<_> = components.into_values().map(|groups| Vec::from_iter(groups.into_values())).collect();
    let mut group_indexes = vec![0; host_count];
    for groups in &mut components {
        groups.sort_by_key(|group| Reverse(group.anchor));
        for (group_index, group) in groups.iter().enumerate() {
            group.ids.iter().for_each(|id| group_indexes[id.index()] = group_index);
        }
    }
    components.sort_by_key(|groups| Reverse(groups[0].anchor));
    (components, group_indexes)
}

/// Runs the groups of one component.
fn run_epoch(groups: &mut [Group], group_indexes: &[usize], from_s: f64) -> Result<()> {
    let first_step = if groups.len() == 1 { STEP_COUNT } else { 1 };
    for until_s in (first_step..=STEP_COUNT).map(|step| from_s + step as f64 * STEP_S) {
        let due = groups.iter_mut().filter(|group| group.has_work(until_s));
        let mut tasks: Vec<_> = due.map(|group| (group.last_run.thread_index, group)).collect();
        tasks.sort_by_key(|(_, group)| Reverse(group.last_run.duration));
        run_with_affinity(tasks, |group, thread_index| {
            let started_at = Instant::now();
            group.error = group.run_until(until_s).err();
            let duration = (group.last_run.duration + started_at.elapsed().min(MAX_USUAL_STEP_DURATION)) / 2;
            group.last_run = LastRun { thread_index, duration };
        });
        for index in 0..groups.len() {
            groups[index].error.take().map_or(Ok(()), Err)?;
            let mut outgoing = std::mem::take(&mut groups[index].outgoing);
            for transmission in outgoing.drain(..) {
                groups[group_indexes[transmission.receiver.index()]].incoming.push(transmission);
            }
            groups[index].outgoing = outgoing;
        }
    }
    let receivers = groups.iter_mut().filter(|group| !group.incoming.is_empty());
    run_with_affinity(receivers.map(|group| (group.last_run.thread_index, group)).collect(), |group, _| {
        group.receive_incoming()
    });
    Ok(())
}
