//! How full the stores were, and how much of the traffic towards robots no query used.

use std::collections::BTreeMap;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::storage::{get_allocated_bytes, get_capacity_bytes};
use cairn_operator::nodes::ROLES;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::run::figures::compute_mean;
use crate::run::gauge::Gauge;
use crate::run::history::{Delivery, NodeRecorder};
use crate::run::timeline::Timeline;
use crate::run::{Run, Time};
use crate::scenario::Scenario;

const FILL_INTERVAL_COUNT: u32 = 48;
/// Eviction keeps some space free, so a store counts as full from this share of its capacity.
const FULL_SHARE: f64 = 0.9;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreFill {
    /// The time between two samples. The first is at the start of the run.
    pub interval_s: f64,
    /// By role and sample: the mean share of a node's capacity that whole payloads take.
    pub mean_share: BTreeMap<String, Vec<f64>>,
    /// The hours until the first satellite, half of them, and all of them have been full. `None` means never.
    pub first_satellite_full_hours: Option<f64>,
    pub median_satellite_full_hours: Option<f64>,
    pub last_satellite_full_hours: Option<f64>,
}

pub(super) fn measure_store_fill(scenario: &Scenario, timelines: &[Timeline]) -> StoreFill {
    let interval_s = scenario.settings.duration_s / f64::from(FILL_INTERVAL_COUNT);
    let measure_node = |(index, timeline): (usize, &Timeline)| -> (Vec<f64>, Time) {
        let footprints = timeline.copies.iter().map(|copy| {
            let size_bytes = scenario.observations[copy.observation as usize].size_bytes;
            (get_allocated_bytes(size_bytes), copy.stored..copy.removed)
        });
        let gauge = Gauge::new(Time::from_seconds(scenario.settings.duration_s), footprints);
        let capacity_bytes = get_capacity_bytes(scenario.nodes[index].storage_bytes).max(1) as f64;
        let times_s = (0..=FILL_INTERVAL_COUNT).map(|sample| f64::from(sample) * interval_s);
        let shares = times_s.map(|time_s| (gauge.get_peak_bytes(time_s..time_s) as f64 / capacity_bytes).min(1.0));
        (shares.collect(), gauge.find_first_above((capacity_bytes * FULL_SHARE) as u64))
    };
    let (shares, full_times): (Vec<_>, Vec<_>) = timelines.par_iter().enumerate().map(measure_node).unzip();
    let mean_share = ROLES.iter().filter_map(|(name, role)| {
        let members: Vec<_> = scenario.iter_role(*role).map(|node| &shares[node.index()]).collect();
        let means = (0..members.first()?.len()).map(|sample| compute_mean(members.iter().map(|shares| shares[sample])));
        Some(((*name).to_owned(), means.map(|mean| (mean * 1e6).round() / 1e6).collect()))
    });
    let mut full_times: Vec<_> = scenario.iter_role(Role::Satellite).map(|node| full_times[node.index()]).collect();
    full_times.sort_unstable();
    let to_hours = |time: Option<&Time>| Some(time?.to_finite_seconds()? / 3600.0);
    StoreFill {
        interval_s,
        mean_share: mean_share.collect(),
        first_satellite_full_hours: to_hours(full_times.first()),
        median_satellite_full_hours: to_hours(full_times.get(full_times.len().saturating_sub(1) / 2)),
        last_satellite_full_hours: to_hours(full_times.last()),
    }
}

/// Returns the unused share of the payload bytes sent to robots, and of those that stations staged on satellites.
pub(super) fn measure_unused_shares(scenario: &Scenario, run: &Run, recorders: &[NodeRecorder]) -> [Option<f64>; 2] {
    // By node index and observation: the last time at which the node put its copy to use.
    let mut last_uses = vec![FxHashMap::<u32, Time>::default(); scenario.nodes.len()];
    let record_use = |last_uses: &mut [FxHashMap<u32, Time>], node: NodeId, observation: u32, time: Time| {
        last_uses[node.index()].entry(observation).and_modify(|last| *last = time.max(*last)).or_insert(time);
    };
    for answer in &run.answers {
        let visit = &scenario.visits[answer.visit as usize];
        let entered = Time::from_seconds(visit.entry_s.unwrap_or_default());
        answer.observations.iter().for_each(|index| record_use(&mut last_uses, visit.robot, *index, entered));
    }
    // Robots come first, because a used downlink transfer is what makes a satellite's copy used.
    [Role::Robot, Role::Satellite].map(|role| {
        let (mut total_bytes, mut unused_bytes) = (0.0, 0.0);
        let deliveries = recorders.iter().flat_map(NodeRecorder::iter_deliveries);
        for delivery in deliveries.filter(|delivery| scenario.get_role(delivery.receiver) == role) {
            let Delivery { sender, receiver, observation, started, size_bytes } = delivery;
            total_bytes += f64::from(size_bytes);
            if last_uses[receiver.index()].get(&observation).is_some_and(|used| started <= *used) {
                record_use(&mut last_uses, sender, observation, started);
            } else {
                unused_bytes += f64::from(size_bytes);
            }
        }
        (total_bytes > 0.0).then(|| unused_bytes / total_bytes)
    })
}
