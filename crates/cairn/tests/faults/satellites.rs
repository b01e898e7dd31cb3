//! A satellite that dies with acknowledged uploads on board.

use cairn_client::State;
use cairn_model::fleet::Role;

use crate::fleet::{CYCLE_S, Capture, Fleet, PASS_BYTES, PAYLOAD_BYTES, build_scenario};

/// Returns a fleet whose first satellite is dead, and the ids that only that satellite had received.
async fn lose_uploads() -> (Fleet, Vec<String>) {
    let mut scenario = build_scenario(1, 2, 2);
    scenario.contacts.iter_mut().filter(|contact| contact.node_a.0 == 0).for_each(|contact| contact.rate_ab_bps /= 5);
    let fleet = Fleet::start(scenario).await;
    let [robot, satellite, other_satellite] = fleet.get_nodes();
    fleet.disconnect_peers(satellite, fleet.iter_role(Role::Station));
    fleet.disconnect_peers(robot, [other_satellite]);
    let ids = robot.put_captures(0..5).await;
    robot.wait_for_state(&ids, State::InTransit).await;
    satellite.kill();
    assert!(fleet.iter_nodes().skip(2).all(|node| node.read_stored_ids().is_empty()));
    (fleet, ids)
}

#[tokio::test]
async fn uploads_of_a_dead_satellite_are_saved_without_new_traffic() {
    let (fleet, ids) = lose_uploads().await;
    let [robot] = fleet.get_nodes();
    fleet.connect_all();
    fleet.wait_until_saved(robot, &ids).await;
}

#[tokio::test]
async fn uploads_of_a_dead_satellite_are_saved_under_overload() {
    let (fleet, ids) = lose_uploads().await;
    let [robot] = fleet.get_nodes();
    // The backlog starts at four passes and grows by one in each cycle, so there is never spare air time.
    let pass_capture_count = PASS_BYTES / 5 / PAYLOAD_BYTES;
    let put_new_capture = async |seed| {
        let mut capture = Capture::from_seed(seed);
        capture.parameters.captured_at = fleet.get_time();
        robot.put_capture(capture).await.unwrap();
    };
    for seed in 10..10 + 4 * pass_capture_count {
        put_new_capture(seed).await;
    }
    fleet.connect_all();
    let start_s = fleet.0.get_time_s();
    let overload = async {
        for index in 0.. {
            fleet.0.sleep_until(start_s + CYCLE_S * f64::from(index) / f64::from(2 * pass_capture_count)).await;
            put_new_capture(100 + index).await;
        }
    };
    tokio::select! {
        () = overload => unreachable!(),
        () = fleet.wait_until_saved(robot, &ids) => {}
    }
    let status = robot.get_status().await;
    assert!(
        status.backlog.count > u64::from(3 * pass_capture_count) && status.counters.lapsed_lease_count > 0,
        "{status:?}"
    );
}
