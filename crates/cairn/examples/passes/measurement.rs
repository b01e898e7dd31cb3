//! What both benchmarks read from a cluster.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::NodeId;
use cairn_node::event_log::NodeEvent;
use cairn_testbed::cluster::{Cluster, ClusterNode};
use cairn_testbed::scenario::ContactRow;

/// Returns a lossless contact of 2 Mbit/s each way.
pub fn build_contact(node_a: NodeId, node_b: NodeId, period_s: Range<f64>) -> ContactRow {
    ContactRow {
        start_s: period_s.start,
        end_s: period_s.end,
        node_a,
        node_b,
        rate_ab_bps: 2_000_000,
        rate_ba_bps: 2_000_000,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
        is_published: true,
    }
}

/// Returns the wire bytes that `contact` can carry from `node_a`.
pub fn compute_volume_bytes(contact: &ContactRow) -> f64 {
    contact.rate_ab_bps as f64 / 8.0 * (contact.end_s - contact.start_s)
}

/// Returns the events of `node`, each with its scenario second.
pub fn read_timed_events(cluster: &Cluster, node: NodeId) -> Result<Vec<(f64, NodeEvent)>> {
    let lines = cluster.get_nodes()[node.index()].read_events()?;
    Ok(lines.into_iter().map(|line| (cluster.to_time_s(line.real_us), line.event)).collect())
}

/// Returns when `expected` first happened in `contact`, or infinity.
pub fn find_event_s(events: &[(f64, NodeEvent)], contact: &ContactRow, expected: NodeEvent) -> f64 {
    let mut times_s = events.iter().filter(|(_, event)| *event == expected).map(|(time_s, _)| *time_s);
    times_s.find(|time_s| (contact.start_s..contact.end_s).contains(time_s)).unwrap_or(f64::INFINITY)
}

pub fn format_quantiles(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let [min, p50, p99, max] =
        [0.0, 0.5, 0.99, 1.0].map(|share: f64| values[((values.len() as f64 * share).ceil() - 1.0) as usize]);
    format!("min {min:.2}, p50 {p50:.2}, p99 {p99:.2}, max {max:.2}")
}

fn read_process_file(node: &ClusterNode, file_name: &str) -> Result<String> {
    let pid = node.get_pid().with_context(|| format!("node {:?} has no process", node.get_name()))?;
    Ok(std::fs::read_to_string(format!("/proc/{pid}/{file_name}"))?)
}

pub fn read_cpu_s(node: &ClusterNode) -> Result<f64> {
    read_process_file(node, "stat")?.split(' ').skip(13).take(2).map(|ticks| Ok(ticks.parse::<f64>()? / 100.0)).sum()
}

pub fn read_peak_megabytes(node: &ClusterNode) -> Result<f64> {
    let status = read_process_file(node, "status")?;
    let kibibytes = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).context("no VmHWM")?;
    Ok(kibibytes.parse::<f64>()? * 1024e-6)
}

/// Fails unless the emulator kept its bounds, and each of the stopped `nodes` holds intact every payload that it has
/// logged as received and not as deleted.
pub fn verify_run(cluster: &Cluster, nodes: impl IntoIterator<Item = NodeId>) -> Result<()> {
    let mut verified_count = 0;
    for node in nodes.into_iter().map(|node| &cluster.get_nodes()[node.index()]) {
        let intact: HashSet<_> = node.list_intact_ids()?.into_iter().map(|id| id.to_prefix()).collect();
        let mut deleted = HashSet::new();
        for line in node.read_events()?.into_iter().rev() {
            match line.event {
                NodeEvent::Deleted { alias } => drop(deleted.insert(alias)),
                NodeEvent::RangeStored { alias, id_prefix, is_complete: true, .. } if !deleted.contains(&alias) => {
                    ensure!(intact.contains(&id_prefix), "node {:?} lacks an intact {alias}", node.get_name());
                    verified_count += 1;
                }
                _ => {}
            }
        }
    }
    let fidelity = cluster.get_emulator().measure_fidelity()?;
    println!(
        "{verified_count} received payloads verified; emulator: {} unplanned drops, max lag {:.0} ms",
        fidelity.unplanned_drop_count, fidelity.max_lag_ms
    );
    fidelity.find_violation().map_or(Ok(()), |violation| Err(anyhow::Error::msg(violation)))
}
