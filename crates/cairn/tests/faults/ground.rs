//! Stations whose terrestrial links are not a full mesh, and satellites that are linked to each other.

use cairn_model::fleet::{NodeId, Role};
use cairn_testbed::scenario::ContactRow;

use crate::fleet::{Fleet, build_scenario};

const FIRST_STATION: NodeId = NodeId(3);

/// The robot's uploads enter at one end of the chain. The second satellite meets every station and no robot, so any
/// payload on it is a relay.
#[tokio::test(flavor = "multi_thread")]
async fn chain_of_six_stations_replicates_without_relays() {
    let mut scenario = build_scenario(1, 2, 6);
    scenario.contacts.retain(|&ContactRow { node_a, node_b, .. }| match node_a.0 {
        0 => node_b == NodeId(1),
        1 => node_b == FIRST_STATION,
        2 => true,
        _ => node_b.0 == node_a.0 + 1,
    });
    let fleet = Fleet::start(scenario).await;
    let [robot, _, second_satellite] = fleet.get_nodes();
    // Stations may relay these, while their links are still opening.
    fleet.wait_until_saved(robot, &robot.put_captures(0..3).await).await;
    for station in fleet.iter_role(Role::Station) {
        station.wait_for_status("has caught up", |status| !status.catching_up).await;
    }

    let ids = robot.put_captures(3..23).await;
    fleet.wait_until_saved(robot, &ids).await;
    second_satellite.wait_for_pass().await;
    let relayed = second_satellite.read_stored_ids();
    assert_eq!(ids.iter().filter(|id| relayed.contains(*id)).count(), 0);
}

/// The rover's satellite meets neither the scout nor any station.
#[tokio::test(flavor = "multi_thread")]
async fn crosslink_carries_custody_and_only_the_copies_that_a_robot_needs() {
    let mut scenario = build_scenario(2, 2, 2);
    let backbone = *scenario.contacts.iter().find(|contact| contact.node_a == NodeId(4)).unwrap();
    scenario.contacts.retain(|contact| !matches!((contact.node_a.0, contact.node_b.0), (0, 3) | (1, 2) | (3, _)));
    scenario.contacts.insert(0, ContactRow { node_a: NodeId(2), node_b: NodeId(3), ..backbone });
    let fleet = Fleet::start(scenario).await;
    let [scout, rover, _, second_satellite] = fleet.get_nodes();
    // Stations may request relays for these, while their link is still opening.
    fleet.wait_until_saved(scout, &scout.put_captures(0..1).await).await;

    let ids = scout.put_captures(1..11).await;
    fleet.wait_until_saved(scout, &ids).await;
    let crossed = second_satellite.read_stored_ids();
    assert_eq!(ids.iter().filter(|id| crossed.contains(*id)).count(), 0);

    rover.declare_intent().await;
    rover.wait_until_stored(&ids).await;
    fleet.wait_until_saved(rover, &rover.put_captures(11..14).await).await;
}
