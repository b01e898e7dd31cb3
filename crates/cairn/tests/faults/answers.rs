//! What a robot's answer has of other robots' observations.

use cairn_client::{Answer, PutParameters, QueryRequest};
use cairn_model::fleet::Role;

use crate::fleet::{AREA, Capture, Fleet, KIND, Node, build_scenario, wait_until};

/// Waits until `robot` has every header of the area that a station holds now.
async fn wait_until_complete(fleet: &Fleet, robot: Node<'_>) {
    let (query, now) = (QueryRequest::for_area(AREA), fleet.get_time());
    let is_complete =
        async || robot.get_client().query_area(&query).await.unwrap().coverage[KIND].complete_through > Some(now);
    wait_until("the robot's headers are complete", is_complete).await;
}

#[tokio::test]
async fn a_correction_far_from_its_predecessor_marks_it_on_other_robots() {
    let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
    let [scout, rover] = fleet.get_nodes();
    rover.declare_intent().await;
    let ids = scout.put_captures(0..1).await;
    let capture = Capture::from_seed(1);
    let parameters = PutParameters { lat: 72.0, ..capture.parameters }.with_supersedes(&ids);
    let correction_id = scout.put_capture(Capture { parameters, ..capture }).await.unwrap().id;
    fleet.wait_until_saved(scout, &[ids[0].clone(), correction_id]).await;
    wait_until_complete(&fleet, rover).await;
    let answer = rover.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap();
    assert_eq!(answer.features.len() + answer.pending.len(), 1);
    assert!(answer.iter_current().next().is_none(), "the corrected observation has no mark");
}

/// Returns a fleet of three robots, a satellite and two stations, in which [`KIND`] is not distinct.
pub async fn start_scan_fleet() -> Fleet {
    let mut scenario = build_scenario(3, 1, 2);
    scenario.settings.model.kinds[0].is_distinct = false;
    Fleet::start(scenario).await
}

async fn query_answer(node: Node<'_>) -> Answer {
    node.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap()
}

/// Puts a correction of `ids` that is 440 km north of the area, and returns its id.
async fn put_distant_correction(robot: Node<'_>, ids: &[String]) -> String {
    let capture = Capture::from_seed(1);
    let parameters = PutParameters { lat: 72.0, ..capture.parameters }.with_supersedes(ids);
    robot.put_capture(Capture { parameters, ..capture }).await.unwrap().id
}

#[tokio::test]
async fn a_distant_correction_marks_a_scan_that_only_stations_and_one_robot_hold() {
    let fleet = start_scan_fleet().await;
    let [scout, rover, corrector, satellite] = fleet.get_nodes();
    fleet.isolate_node(corrector);
    rover.declare_intent().await;
    let ids = scout.put_captures(0..1).await;
    fleet.wait_until_saved(scout, &ids).await;
    rover.wait_until_stored(&ids).await;
    fleet.isolate_node(scout);
    // The satellite gets the correction from its origin, and neither has the scan.
    let stations = || fleet.iter_role(Role::Station);
    fleet.disconnect_peers(satellite, stations().chain([rover]));
    satellite.kill();
    satellite.wipe_data().unwrap();
    satellite.start().await.unwrap();
    fleet.connect_peers(corrector, [satellite]);
    let correction_id = put_distant_correction(corrector, &ids).await;
    satellite.wait_until_stored(&[correction_id]).await;
    fleet.connect_peers(satellite, stations().chain([rover]));
    let is_marked = async || query_answer(rover).await.features[0].properties.superseded_by.len() == 1;
    wait_until("the scan has its mark", is_marked).await;
}

#[tokio::test]
async fn a_superseded_scan_adds_nothing_to_the_known_value() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    // The rover gets the summaries of the ground around it, and no payload.
    rover.get_client().put_download_budget(Some(0)).await.unwrap();
    rover.declare_intent().await;
    let ids = scout.put_captures(0..2).await;
    let read_known = async |node| {
        let known = query_answer(node).await.coverage[KIND].known.clone();
        (known.observation_count, known.covered_cell_count)
    };
    wait_until("the robot knows of both scans", async || read_known(rover).await == (2, 2)).await;
    put_distant_correction(scout, &ids[..1]).await;
    assert_eq!(read_known(scout).await, (2, 1));
    wait_until("the robot knows of one valid scan", async || read_known(rover).await == (2, 1)).await;
    assert!(query_answer(rover).await.features.is_empty());
}

#[tokio::test]
async fn a_robot_gets_the_scan_that_a_superseded_one_had_made_redundant() {
    let fleet = start_scan_fleet().await;
    let [scout, rover, _, satellite] = fleet.get_nodes();
    // With this many scans in one cell, the planner's index drops all but the best.
    let mut ids = Vec::new();
    for index in 0..140 {
        let importance = [1.0, 0.5].get(index as usize).copied().unwrap_or(0.1);
        let parameters = PutParameters { radius_m: Some(400.0), ..Capture::new(1000, 0, importance).parameters };
        ids.push(scout.put_capture(Capture { parameters, ..Capture::new(index, 1000, importance) }).await.unwrap().id);
    }
    fleet.wait_until_saved(scout, &ids).await;
    fleet.isolate_node(scout);
    for node in [satellite, rover] {
        node.kill();
    }
    for node in [satellite, rover] {
        node.wipe_data().unwrap();
        node.start().await.unwrap();
    }
    rover.declare_intent().await;
    wait_until("the robot has the best scan", async || rover.query_ids().await.contains(&ids[0])).await;
    assert!(!rover.query_ids().await.contains(&ids[1]));
    put_distant_correction(rover, &ids[..1]).await;
    wait_until("the robot has the next scan", async || rover.query_ids().await.contains(&ids[1])).await;
}

/// Returns a query of a strip of 8 m by 2.2 km around longitude -150.1.
fn build_strip_query() -> QueryRequest {
    let [west, east, south, north] = [-150.1001, -150.0999, 68.04, 68.06];
    let ring = [[west, south], [east, south], [east, north], [west, north], [west, south]];
    serde_json::from_value(serde_json::json!({"geometry": {"type": "Polygon", "coordinates": [ring]}})).unwrap()
}

/// Puts 20 small scans along the strip, `offset_degrees` east of its middle.
async fn put_strip_scans(robot: Node<'_>, offset_degrees: f64) {
    for index in 0..20 {
        let (capture, lat) = (Capture::new(index, 100, 0.5), 68.0405 + 0.001 * f64::from(index));
        let parameters = PutParameters { lat, lon: -150.1 + offset_degrees, ..capture.parameters };
        robot.put_capture(Capture { parameters, ..capture }).await.unwrap();
    }
}

#[tokio::test]
async fn known_has_the_scans_in_a_narrow_polygon_and_not_the_held_ones_beside_it() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    rover.get_client().put_download_budget(Some(0)).await.unwrap();
    rover.declare_intent().await;
    let count_known = async |node: Node<'_>, query: QueryRequest| {
        node.get_client().query_area(&query).await.unwrap().coverage[KIND].known.observation_count
    };
    put_strip_scans(scout, 0.0).await;
    wait_until("the robot has every summary", async || count_known(rover, QueryRequest::for_area(AREA)).await == 20)
        .await;
    assert_eq!(count_known(rover, build_strip_query()).await, 20);
    put_strip_scans(scout, 0.0005).await;
    wait_until("the robot has every summary", async || count_known(rover, QueryRequest::for_area(AREA)).await == 40)
        .await;
    // The few that cover a cell whose centre lies in the strip match too.
    let query = QueryRequest { select: Some(cairn_client::Select::All), ..build_strip_query() };
    let match_count = scout.get_client().query_area(&query).await.unwrap().features.len();
    assert!(match_count < 25, "{match_count} scans match");
    assert_eq!(count_known(scout, query).await, match_count);
}

#[tokio::test]
async fn known_has_the_scans_that_cover_no_cell_of_a_wide_area() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    rover.get_client().put_download_budget(Some(0)).await.unwrap();
    rover.declare_intent().await;
    // Each is 1 m inside the western boundary, so about half of their cells have their centres outside.
    for capture in (0..12).map(|seed| Capture::new(seed, 1000, 0.5)) {
        let parameters = PutParameters { lon: -150.199_976, ..capture.parameters };
        scout.put_capture(Capture { parameters, ..capture }).await.unwrap();
    }
    fleet.wait_until_drained().await;
    let saved_at = fleet.get_time();
    let read_known = async || query_answer(rover).await.coverage[KIND].known.clone();
    wait_until("the robot has a claim", async || read_known().await.as_of > Some(saved_at)).await;
    assert_eq!(read_known().await.observation_count, 12, "the robot does not know of the scans at the edge");
}

/// Puts a scan whose footprint is the line through `coordinates`, without width. It covers only the cell of its position.
async fn put_line_scan(robot: Node<'_>, seed: u32, coordinates: [[f64; 2]; 2]) {
    let (capture, [lon, lat]) = (Capture::new(seed, 1000, 0.5), coordinates[0]);
    let footprint = Some(serde_json::json!({"type": "LineString", "coordinates": coordinates}).to_string());
    let parameters = PutParameters { lat, lon, footprint, ..capture.parameters };
    robot.put_capture(Capture { parameters, ..capture }).await.unwrap();
}

/// Puts 8 scans of 600 m in diameter west of the area, whose centres are `distance_m` from it. Returns their ids.
async fn put_western_scans(robot: Node<'_>, first_seed: u32, distance_m: f64) -> Vec<String> {
    let mut ids = Vec::new();
    for index in 0..8 {
        let (capture, lat) = (Capture::new(first_seed + index, 1000, 0.5), 68.01 + 0.01 * f64::from(index));
        let lon = -150.2 - distance_m / (111_195.0 * lat.to_radians().cos());
        let parameters = PutParameters { lat, lon, radius_m: Some(300.0), ..capture.parameters };
        ids.push(robot.put_capture(Capture { parameters, ..capture }).await.unwrap().id);
    }
    ids
}

#[tokio::test]
async fn known_has_exactly_the_scans_that_reach_into_the_ground() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    rover.get_client().put_download_budget(Some(0)).await.unwrap();
    rover.declare_intent().await;
    // Of each pair, the first reaches into the area and the second ends just outside. The lines start 8 km away.
    put_western_scans(scout, 0, 298.0).await;
    put_western_scans(scout, 8, 302.0).await;
    put_line_scan(scout, 16, [[-150.4, 68.095], [-150.1999, 68.095]]).await;
    put_line_scan(scout, 17, [[-150.4, 68.097], [-150.2001, 68.097]]).await;
    fleet.wait_until_drained().await;
    let saved_at = fleet.get_time();
    let read_known = async |node| query_answer(node).await.coverage[KIND].known.clone();
    wait_until("the robot has a claim", async || read_known(rover).await.as_of > Some(saved_at)).await;
    assert_eq!([read_known(scout).await.observation_count, read_known(rover).await.observation_count], [9, 9]);
    assert!(query_answer(rover).await.features.is_empty());
}

#[tokio::test]
async fn an_intent_for_a_named_area_brings_the_wide_scans_at_its_edge() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    rover.declare_intent().await;
    let ids = put_western_scans(scout, 0, 298.0).await;
    wait_until("the robot has every payload", async || rover.query_ids().await.len() == ids.len()).await;
}

#[tokio::test]
async fn an_intent_brings_a_line_that_covers_no_cell_near_its_ground() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    rover.declare_intent().await;
    put_line_scan(scout, 16, [[-150.4, 68.095], [-150.19, 68.095]]).await;
    // This one cuts a corner of the area, and has both ends outside.
    put_line_scan(scout, 17, [[-150.25, 68.07], [-150.12, 68.12]]).await;
    wait_until("the robot has both lines", async || rover.query_ids().await.len() == 2).await;
}

#[tokio::test]
async fn an_intent_for_a_named_area_brings_the_hazards_at_its_edge() {
    let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
    let [scout, rover] = fleet.get_nodes();
    rover.declare_intent().await;
    // Each is 1 m inside the western boundary, so about half of their cells have their centres outside.
    for capture in (0..12).map(|seed| Capture::new(seed, 1000, 0.5)) {
        let parameters = PutParameters { lon: -150.199_976, ..capture.parameters };
        scout.put_capture(Capture { parameters, ..capture }).await.unwrap();
    }
    let query = QueryRequest::for_area(AREA);
    let has_all = async || rover.get_client().query_area(&query).await.unwrap().features.len() == 12;
    wait_until("the robot has every payload", has_all).await;
}

#[tokio::test]
async fn a_put_that_is_repeated_after_its_eviction_counts_once() {
    let mut scenario = build_scenario(1, 1, 2);
    scenario.nodes[0].storage_bytes = 1 << 20;
    let fleet = Fleet::start(scenario).await;
    let [robot, _, station] = fleet.get_nodes();
    // Each put evicts the one before.
    for seed in [0, 1, 0] {
        robot.put_capture(Capture::new(seed, 500_000, 0.5)).await.unwrap();
        fleet.wait_until_drained().await;
    }
    station.wait_for_status("has caught up", |status| !status.catching_up).await;
    assert_eq!(station.list_ids().await.unwrap().len(), 2);
    assert_eq!(station.get_status().await.observation_count, 2, "the repeat counts as another observation");
    let nodes = station.get_client().get_fleet().await.unwrap().nodes;
    assert_eq!(nodes[station.get_id().index()].health.as_ref().unwrap().observation_count, 2);
}
