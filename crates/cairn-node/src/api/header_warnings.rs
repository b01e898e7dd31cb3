//! The warnings in a node's status about the exchange of headers.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::ProtocolError;

use super::convert::{convert_time, get_node_name};
use crate::{NodeError, NodeHandle};

/// Another node's report raises a warning for this long after its arrival.
const REPORT_LIFETIME_MS: i64 = 86_400_000;
const MAX_GAP_WARNING_COUNT: usize = 8;

pub async fn list_header_warnings(handle: &NodeHandle) -> Result<Vec<String>, NodeError> {
    let (fleet, now) = (handle.get_snapshot().fleet.clone(), handle.now());
    let is_station = fleet.get_role(handle.id()) == Some(Role::Station);
    let read_state = handle.reporter.call_driver(move |driver| {
        let received = if is_station { driver.node.list_fleet_health() } else { Vec::new() };
        (driver.node.build_health(), received, driver.node.get_download_budget(now))
    });
    let (own_health, mut received, budget) = read_state.await?;
    received.retain(|report| report.node != handle.id() && now.saturating_sub(report.received_at) < REPORT_LIFETIME_MS);
    let reports =
        std::iter::once((handle.id(), &own_health)).chain(received.iter().map(|report| (report.node, &report.health)));
    let describe_nodes = |nodes: &[NodeId]| match nodes.len() {
        1 => format!("{:?}", get_node_name(&fleet, nodes[0])),
        count => format!("{count} nodes, such as {:?}", get_node_name(&fleet, nodes[0])),
    };

    let (mut crowded_nodes, mut outdated_peers) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for (node, health) in reports {
        outdated_peers.extend(health.outdated_peers.iter().map(|peer| NodeId(*peer as u16)));
        health.crowding_source.inspect(|source| crowded_nodes.entry(NodeId(*source as u16)).or_default().push(node));
    }
    let mut warnings = Vec::new();
    if !outdated_peers.is_empty() {
        let nodes = describe_nodes(&Vec::from_iter(outdated_peers));
        warnings.push(format!("the last link with {nodes} was refused: {}", ProtocolError::OutdatedRelease));
    }
    for (source, nodes) in crowded_nodes {
        warnings.push(format!(
            "source {:?} fills the table of headers on {}, where its oldest headers are deleted; if its observations \
             are faulty, run `cairn fleet retract --source`",
            get_node_name(&fleet, source),
            describe_nodes(&nodes)
        ));
    }
    for gaps in handle
        .get_snapshot()
        .header_gaps
        .chunk_by(|left, right| left.source == right.source)
        .take(MAX_GAP_WARNING_COUNT)
    {
        let earliest_at = gaps.iter().fold(Timestamp::MAX, |time, gap| time.min(gap.earliest_at));
        let latest_at = gaps.iter().fold(Timestamp::MIN, |time, gap| time.max(gap.latest_at));
        warnings.push(format!(
            "this station lacks pending headers that source {:?} captured from {} to {}, so answers for their ground say \
             lacks_history until they or their payloads arrive; if they are faulty, run `cairn fleet retract --source`",
            get_node_name(&fleet, gaps[0].get_source()),
            convert_time(earliest_at),
            convert_time(latest_at)
        ));
    }
    if let Some(budget) = budget
        && let Some(bytes_per_day) = budget.bytes_per_day.filter(|limit| budget.received_bytes > *limit)
    {
        warnings.push(format!(
            "received_bytes {} exceeds the download budget's bytes_per_day {bytes_per_day}; only acknowledgements and \
             the headers of declared and occupied ground still arrive",
            budget.received_bytes
        ));
    }
    Ok(warnings)
}
