//! What a station says about the faults of other nodes.

use cairn_client::Health;

use crate::fleet::{CYCLE_S, Fleet, Node, build_scenario, wait_until};

const CLOCK_ERROR_S: f64 = 86_400.0;

async fn find_report(station: Node<'_>, node: Node<'_>) -> Option<Health> {
    station.get_client().get_fleet().await.unwrap().nodes.swap_remove(node.get_id().index()).health
}

#[tokio::test]
async fn station_learns_of_missed_passes_and_a_wrong_clock() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite, station] = fleet.get_nodes();
    fleet.isolate_node(robot);
    let isolated_s = fleet.0.get_time_s();
    satellite.set_clock_offset(CLOCK_ERROR_S).unwrap();
    fleet.0.sleep_until(isolated_s + 3.0 * CYCLE_S).await;
    fleet.connect_all();

    wait_until("the robot's report has missed passes", async || {
        find_report(station, robot).await.is_some_and(|health| health.details.unwrap().missed_pass_count > 0)
    })
    .await;
    wait_until("the satellite's report has its clock error", async || {
        let error_s = find_report(station, satellite).await.and_then(|health| health.details?.clock_error_s);
        error_s.is_some_and(|error_s| (error_s - CLOCK_ERROR_S).abs() < 1000.0)
    })
    .await;
    let reported_at = find_report(station, satellite).await.unwrap().reported_at;
    assert!(reported_at <= station.get_status().await.time);
}
