//! Scans that newer ones beat in every cell without covering their ground, and the members `missing` and `cells`.

use cairn_client::{
    Answer, Include, Intent, Position, PutParameters, QueryRequest, Route, Select, Timestamp, WatchRequest,
};
use jiff::SignedDuration;

use crate::answers::start_scan_fleet;
use crate::fleet::{Capture, KIND, Node, wait_until};

const LAT: f64 = 68.05;
const LON: f64 = -150.1;

/// Returns the longitude and latitude of a point near the middle of the area.
fn locate_point(east_m: f64, north_m: f64) -> [f64; 2] {
    [LON + east_m / (111_195.0 * LAT.to_radians().cos()), LAT + north_m / 111_195.0]
}

fn create_route() -> Route {
    Route::new(&[locate_point(-60.0, 0.0), locate_point(60.0, 0.0)], 4.0)
}

async fn put_scan(robot: Node<'_>, seed: u32, [lon, lat]: [f64; 2], radius_m: f64, age_hours: i64) -> String {
    let capture = Capture::new(seed, 1000, 1.0);
    let captured_at = capture.parameters.captured_at - SignedDuration::from_hours(age_hours);
    let parameters = PutParameters { lat, lon, radius_m: Some(radius_m), captured_at, ..capture.parameters };
    robot.put_capture(Capture { parameters, ..capture }).await.unwrap().id
}

/// Puts new scans in every cell around the route, which do not touch it.
async fn put_small_scans(robot: Node<'_>) -> Vec<String> {
    let mut ids = Vec::new();
    for east_m in (-3..=3).map(|index| f64::from(index) * 60.0) {
        for north_m in [-150.0, -90.0, -30.0, 30.0, 90.0, 150.0] {
            ids.push(put_scan(robot, 10 + ids.len() as u32, locate_point(east_m, north_m), 12.0, 1).await);
        }
    }
    ids
}

async fn query_route(node: Node<'_>, select: Select) -> Answer {
    node.get_client().query_area(&QueryRequest { select: Some(select), ..build_query() }).await.unwrap()
}

fn build_query() -> QueryRequest {
    QueryRequest { include: Some(vec![Include::Missing, Include::Cells]), ..QueryRequest::for_route(create_route()) }
}

fn list_missing_ids(answer: &Answer) -> Vec<&str> {
    answer.missing.iter().flatten().map(|feature| &*feature.id).collect()
}

#[tokio::test]
async fn a_station_stages_the_only_scan_of_a_route_although_newer_ones_are_in_all_of_its_cells() {
    let fleet = start_scan_fleet().await;
    let [scout, rover, _, satellite] = fleet.get_nodes();
    fleet.isolate_node(rover);
    let wide_id = put_scan(scout, 0, locate_point(0.0, 0.0), 90.0, 3).await;
    let hidden_id = put_scan(scout, 1, locate_point(0.0, 0.0), 70.0, 4).await;
    let ids = [put_small_scans(scout).await, vec![wide_id.clone(), hidden_id.clone()]].concat();
    fleet.wait_until_saved(scout, &ids).await;
    fleet.iter_nodes().take(3).for_each(|robot| fleet.isolate_node(robot));
    satellite.kill();
    satellite.wipe_data().unwrap();
    satellite.start().await.unwrap();
    rover.get_client().put_intent("leg", &Intent::for_route(create_route(), fleet.get_time())).await.unwrap();
    fleet.connect_peers(rover, [satellite]);
    rover.wait_until_stored(&[wide_id]).await;
    rover.wait_for_pass().await;
    assert_eq!(query_route(rover, Select::Best).await.coverage[KIND].covered_share, 1.0);
    assert!(!rover.read_stored_ids().contains(&hidden_id), "the robot has got a scan that adds no ground");
}

#[tokio::test]
async fn a_robot_sees_the_scan_that_it_lacks_names_it_and_receives_it() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    let client = rover.get_client();
    client.put_intent("leg", &Intent::for_route(create_route(), fleet.get_time())).await.unwrap();
    put_small_scans(scout).await;
    fleet.wait_until_drained().await;
    let saved_at = fleet.get_time();
    let has_all = async || {
        let answer = query_route(rover, Select::All).await;
        answer.coverage[KIND].known.as_of > Some(saved_at) && list_missing_ids(&answer).is_empty()
    };
    wait_until("the robot has the small scans", has_all).await;
    // Without an intent, the robot gets the summaries of the ground around it, and no scan that improves no cell.
    client.put_position(Position { lat: LAT, lon: LON }).await.unwrap();
    client.delete_intent("leg").await.unwrap();
    rover.wait_for_pass().await;
    let mut watched = query_route(rover, Select::Best).await;
    let watch_changes = async |watched: &mut Answer| {
        let request = WatchRequest { timeout_s: Some(1.0), ..WatchRequest::after_answer(&build_query(), watched) };
        watched.apply_changes(client.watch_area(&request).await.unwrap());
    };

    let wide_id = put_scan(scout, 0, locate_point(0.0, 0.0), 90.0, 3).await;
    let hidden_id = put_scan(scout, 1, locate_point(0.0, 0.0), 70.0, 4).await;
    let knows_both = async || list_missing_ids(&query_route(rover, Select::All).await).len() == 2;
    wait_until("the robot knows of both scans", knows_both).await;
    watch_changes(&mut watched).await;
    let answer = query_route(rover, Select::Best).await;
    assert_eq!([list_missing_ids(&answer), list_missing_ids(&watched)], [[&wide_id[..16]]; 2]);
    let scan = &answer.missing.as_ref().unwrap()[0].properties;
    assert_eq!((scan.radius_m, &*scan.source, &*scan.kind), (90.0, scout.get_name(), KIND));
    assert!(answer.pending.is_empty() && answer.coverage[KIND].covered_share == 0.0);
    assert!(
        answer.estimated_recall.is_some_and(|recall| recall < 0.2),
        "estimated_recall {:?}",
        answer.estimated_recall
    );
    let plain = client.query_area(&QueryRequest::for_route(create_route())).await.unwrap();
    assert_eq!((plain.missing, plain.cells), (None, None));

    // An id from another node's answer names a scan too.
    let intent = Intent::for_ids(vec![scan.id.clone(), hidden_id.clone()], fleet.get_time());
    client.put_intent("scans", &intent).await.unwrap();
    rover.wait_until_stored(&[wide_id.clone(), hidden_id]).await;
    watch_changes(&mut watched).await;
    let answer = query_route(rover, Select::Best).await;
    assert_eq!((&watched.missing, &watched.cells), (&Some(Vec::new()), &answer.cells));
    assert!(watched.features.iter().any(|feature| feature.id == wide_id));
    assert_eq!(answer.coverage[KIND].covered_share, 1.0);
    client.put_intent("scans", &intent).await.expect("the ids stay valid after the payloads have arrived");
    let error = client.put_intent("other", &Intent::for_ids(vec!["0".repeat(16)], fleet.get_time())).await.unwrap_err();
    assert!(error.get_status() == Some(400) && error.to_string().contains("no summary"), "{error}");
}

#[tokio::test]
async fn cells_have_the_newest_valid_capture_and_a_watch_reports_their_changes() {
    let fleet = start_scan_fleet().await;
    let [scout, rover] = fleet.get_nodes();
    let client = rover.get_client();
    client.put_download_budget(Some(0)).await.unwrap();
    rover.declare_intent().await;
    let list_newest = |answer: &Answer| {
        let cells = answer.cells.as_ref().unwrap();
        assert_eq!(cells.len(), answer.cell_count);
        let mut captures = Vec::from_iter(cells.iter().map(|cell| cell.newest.get(KIND).cloned()));
        captures.dedup();
        let [capture] = captures.try_into().unwrap();
        capture.map(|capture| (capture.captured_at, capture.missing_id, capture.on_board_captured_at))
    };
    let get_time = |age_hours| Capture::from_seed(0).parameters.captured_at - SignedDuration::from_hours(age_hours);
    let mut watched = query_route(rover, Select::Best).await;
    let mut wait_for_newest = async |expected: Option<(Timestamp, Option<String>, Option<Timestamp>)>| {
        let has_changed = async || {
            let request = WatchRequest { timeout_s: Some(1.0), ..WatchRequest::after_answer(&build_query(), &watched) };
            watched.apply_changes(client.watch_area(&request).await.unwrap());
            list_newest(&watched) == expected
        };
        wait_until("the watch has reported the cells", has_changed).await;
        let answer = query_route(rover, Select::Best).await;
        assert_eq!((&watched.cells, list_missing_ids(&watched)), (&answer.cells, list_missing_ids(&answer)));
        let request = WatchRequest { timeout_s: Some(0.1), ..WatchRequest::after_answer(&build_query(), &answer) };
        let changes = client.watch_area(&request).await.unwrap();
        assert_eq!((changes.missing, changes.cells), (None, None));
    };
    wait_for_newest(None).await;
    put_scan(rover, 0, locate_point(0.0, 0.0), 400.0, 5).await;
    wait_for_newest(Some((get_time(5), None, Some(get_time(5))))).await;
    put_scan(rover, 1, locate_point(0.0, 0.0), 400.0, -5000).await;
    let id = put_scan(scout, 2, locate_point(0.0, 0.0), 400.0, 2).await;
    wait_for_newest(Some((get_time(2), Some(id[..16].into()), Some(get_time(5))))).await;
    let correction = Capture::from_seed(3);
    rover
        .put_capture(Capture { parameters: correction.parameters.with_supersedes(&[id]), ..correction })
        .await
        .unwrap();
    wait_for_newest(Some((get_time(5), None, Some(get_time(5))))).await;
    assert!(list_missing_ids(&query_route(rover, Select::All).await).is_empty());
}
