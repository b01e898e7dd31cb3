//! Nodes whose clocks are wrong for a while.

use cairn_client::{PutParameters, QueryRequest};

use crate::fleet::{AREA, CYCLE_S, Capture, Fleet, KIND, Node, build_scenario};

const YEAR_S: f64 = 365.0 * 86_400.0;

/// Puts a capture that is dated by the clock of `robot`, and returns its id.
async fn put_current_capture(robot: Node<'_>) -> String {
    let capture = Capture::from_seed(0);
    let parameters = PutParameters { captured_at: robot.get_status().await.time, ..capture.parameters };
    robot.put_capture(Capture { parameters, ..capture }).await.unwrap().id
}

/// Returns the time from which `node` counts the age of its newest observation.
async fn get_newest_time(node: Node<'_>) -> jiff::Timestamp {
    let answer = node.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap();
    answer.answered_at - jiff::SignedDuration::from_secs_f64(answer.coverage[KIND].newest_age_s.unwrap())
}

async fn set_clock_offset(fleet: &Fleet, node: Node<'_>, offset_s: f64) {
    node.set_clock_offset(offset_s).unwrap();
    let is_applied =
        |time: jiff::Timestamp| (time.duration_since(fleet.get_time()).as_secs_f64() - offset_s).abs() < 1000.0;
    node.wait_for_status("has the new time", |status| is_applied(status.time)).await;
}

#[tokio::test]
async fn capture_from_a_clock_that_ran_ahead_is_flagged_everywhere_once_the_clock_is_corrected() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, _, station] = fleet.get_nodes();
    fleet.isolate_node(robot);
    set_clock_offset(&fleet, robot, YEAR_S).await;
    let id = put_current_capture(robot).await;
    set_clock_offset(&fleet, robot, 0.0).await;
    fleet.connect_all();
    fleet.wait_until_saved(robot, &[id]).await;
    robot.wait_for_pass().await;
    robot.kill();
    robot.start().await.unwrap();
    for node in [robot, station] {
        let answer = node.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap();
        let actual = (answer.features[0].properties.captured_in_future, answer.coverage[KIND].newest_age_s);
        assert_eq!(actual, (true, None), "{}", node.get_name());
    }
}

#[tokio::test]
async fn satellite_whose_clock_is_behind_changes_no_age() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite, station] = fleet.get_nodes();
    for node in fleet.iter_nodes() {
        let cycle_count = if node.get_id() == satellite.get_id() { 20.0 } else { 50.0 };
        set_clock_offset(&fleet, node, cycle_count * CYCLE_S).await;
    }
    let put_at = robot.get_status().await.time;
    let id = put_current_capture(robot).await;
    station.wait_until_stored(&[id]).await;
    assert!(get_newest_time(station).await.duration_since(put_at).as_secs_f64() > -CYCLE_S);
}
