//! The networks other than a full mesh of stations under satellites without crosslinks.

use cairn_model::fleet::{NodeId, Role};
use cairn_operator::orbit::count_walker_planes;

use super::{Backbone, GenerateOptions};
use crate::scenario::{ContactRow, Scenario};

const CROSSLINK_DELAY_MS: f32 = 15.0;

/// Changes the nodes and contacts as `options` ask. `scenario` must have no faults yet.
pub fn apply_topology(scenario: &mut Scenario, options: &GenerateOptions) {
    if options.backbone == Backbone::Ring {
        reduce_backbone_to_ring(scenario);
    }
    if options.crosslink_mbps > 0.0 {
        let crosslinks = list_crosslinks(scenario, options.crosslink_mbps);
        scenario.contacts.splice(0..0, crosslinks);
    }
    if options.bent_pipe {
        convert_to_bent_pipe(scenario);
    }
}

/// Returns each pair of neighbours once, in the order of `nodes`.
fn list_ring_pairs(nodes: &[NodeId]) -> Vec<[NodeId; 2]> {
    let closing_pair = (nodes.len() > 2).then(|| [nodes[0], nodes[nodes.len() - 1]]);
    nodes.array_windows().copied().chain(closing_pair).collect()
}

fn reduce_backbone_to_ring(scenario: &mut Scenario) {
    let stations: Vec<_> = scenario.iter_role(Role::Station).collect();
    let pairs = list_ring_pairs(&stations);
    scenario.contacts.retain(|row| !stations.contains(&row.node_b) || pairs.contains(&[row.node_a, row.node_b]));
}

fn list_crosslinks(scenario: &Scenario, rate_mbps: f64) -> Vec<ContactRow> {
    let satellites: Vec<_> = scenario.iter_role(Role::Satellite).collect();
    let plane_count = count_walker_planes(satellites.len());
    let list_plane = |plane: usize| satellites.iter().copied().skip(plane).step_by(plane_count).collect::<Vec<_>>();
    let pairs = (0..plane_count).flat_map(|plane| list_ring_pairs(&list_plane(plane)));
    let link = ContactRow {
        end_s: scenario.settings.duration_s,
        delay_ms: CROSSLINK_DELAY_MS,
        ..ContactRow::from_rates(rate_mbps, rate_mbps)
    };
    pairs.map(|[node_a, node_b]| ContactRow { node_a, node_b, ..link }).collect()
}

/// Removes the satellites. Each robot's pass leads to the station that its satellite's index selects.
fn convert_to_bent_pipe(scenario: &mut Scenario) {
    let [robot_count, satellite_count, station_count] =
        [Role::Robot, Role::Satellite, Role::Station].map(|role| scenario.iter_role(role).count() as u16);
    let satellite_indexes = robot_count..robot_count + satellite_count;
    scenario.contacts.retain(|row| row.node_a.0 < robot_count || !satellite_indexes.contains(&row.node_b.0));
    for node in scenario.contacts.iter_mut().flat_map(|row| [&mut row.node_a, &mut row.node_b]) {
        if satellite_indexes.contains(&node.0) {
            node.0 = robot_count + (node.0 - robot_count) % station_count;
        } else if node.0 >= satellite_indexes.end {
            node.0 -= satellite_count;
        }
    }
    scenario.nodes.retain(|node| node.role != Role::Satellite);
}
