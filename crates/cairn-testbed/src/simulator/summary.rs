//! The figures that only a simulation has.

use std::time::Duration;

use cairn_core::status::{Counters, Status};
use cairn_operator::nodes::ROLES;
use roaring::RoaringBitmap;
use serde_json::{Map, Value, json};

use super::SimulationOptions;
use crate::run::Wait;
use crate::scenario::Scenario;

/// What one node sent to the nodes of one role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub message_count: u64,
    /// Without packet overhead.
    pub control_bytes: u64,
    pub transfer_count: u64,
}

/// One node's totals over all its restarts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeSummary {
    /// Indexed by the receiver's `Role as usize`.
    pub traffic: [Traffic; 3],
    /// The real time that its events took, with its simulated disk and links. Zero unless the run is timed.
    pub processing_time: Duration,
    /// The events that its state machine has handled.
    pub event_count: u64,
    /// Writes that exceeded the quota.
    pub failed_write_count: u64,
    /// Transfers of a payload that was corrupt or not in the store.
    pub failed_read_count: u64,
    /// The time and description of each violation of a custody invariant.
    pub invariant_violations: Vec<(f64, &'static str)>,
    /// At the end of the run; `None` if the process was dead.
    pub status: Option<Status>,
    /// Whether a station has claimed, without naming itself as unheard, since its disk was last new.
    pub has_repaired_disk: bool,
    /// The observations that are whole and intact on its disk at the end.
    pub intact: RoaringBitmap,
    /// The observations, whole or partial, that are in the custody class on its disk at the end.
    pub custody: RoaringBitmap,
    /// In a traced run: the visit of each query, what was whole and intact on the disk then, and the payloads of the
    /// area that could not be read.
    pub intact_at_entries: Vec<(u32, RoaringBitmap, RoaringBitmap)>,
    /// Empty without [`SimulationOptions::waits_at_entries`].
    pub waits: Vec<Wait>,
}

/// Returns the `simulation` object of `report.json`.
pub fn summarize_simulation(scenario: &Scenario, options: &SimulationOptions, nodes: &[NodeSummary]) -> Value {
    let roles = ROLES.iter().map(|(name, role)| {
        let members: Vec<_> = scenario.iter_role(*role).map(|node| &nodes[node.index()]).collect();
        ((*name).to_owned(), summarize_nodes(&members))
    });
    json!({
        "seed": options.seed,
        "has_named_areas": !options.hides_areas,
        "tuning": options.tuning,
        "roles": roles.collect::<Map<_, _>>(),
    })
}

fn summarize_nodes(nodes: &[&NodeSummary]) -> Value {
    let sum = |get_count: &dyn Fn(&NodeSummary) -> u64| nodes.iter().copied().map(get_count).sum::<u64>();
    let sum_status = |get_count: &dyn Fn(&Status) -> u64| sum(&|node| node.status.as_ref().map_or(0, get_count));
    let sum_counter = |get_count: fn(&Counters) -> u64| sum_status(&|status| get_count(&status.counters));
    let sent_to = ROLES.iter().map(|&(name, role)| {
        let traffic = json!({
            "message_count": sum(&|node| node.traffic[role as usize].message_count),
            "control_bytes": sum(&|node| node.traffic[role as usize].control_bytes),
            "transfer_count": sum(&|node| node.traffic[role as usize].transfer_count),
        });
        (name.to_owned(), traffic)
    });
    json!({
        "sent_to": sent_to.collect::<Map<_, _>>(),
        "processing_ms": sum(&|node| node.processing_time.as_micros() as u64) / 1000,
        "event_count": sum(&|node| node.event_count),
        "failed_write_count": sum(&|node| node.failed_write_count),
        "invariant_violation_count": sum(&|node| node.invariant_violations.len() as u64),
        "failed_read_count": sum(&|node| node.failed_read_count),
        "custody_bytes": sum_status(&|status| status.custody_bytes),
        "cache_bytes": sum_status(&|status| status.cache_bytes),
        "partial_bytes": sum_status(&|status| status.partial_bytes),
        "evicted_count": sum_counter(|counters| counters.evicted_count),
        "refused_offer_count": sum_counter(|counters| counters.refused_offer_count),
        "lapsed_lease_count": sum_counter(|counters| counters.lapsed_lease_count),
        "rejected_record_count": sum_counter(|counters| counters.rejected_record_count),
    })
}
