//! Headers ahead of payloads, and the intents that ask for payloads.

use cairn_client::{Answer, Intent, QueryRequest};
use cairn_model::fleet::Role;
use cairn_model::value::Kind;

use crate::fleet::{AREA, Capture, Fleet, KIND, Node, PAYLOAD_BYTES, build_scenario, get_id_prefix, wait_until};

const SCAN: &str = "terrain_scan";

async fn start_fleet_with_scans() -> Fleet {
    let mut scenario = build_scenario(2, 1, 2);
    scenario.settings.model.kinds.push(Kind::new(SCAN, 1.0, 3.0 * 86_400.0));
    Fleet::start(scenario).await
}

fn create_scan(seed: u32) -> Capture {
    let mut capture = Capture::from_seed(seed);
    capture.parameters.kind = SCAN.into();
    capture
}

async fn query_area(robot: Node<'_>) -> Answer {
    robot.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap()
}

async fn wait_until_pending(robot: Node<'_>, id: &str) {
    let is_pending = async || query_area(robot).await.pending.iter().any(|feature| feature.id == id);
    wait_until(&format!("{id} is pending on {}", robot.get_name()), is_pending).await;
}

#[tokio::test]
async fn a_header_arrives_alone_and_its_payload_on_request() {
    let mut scenario = build_scenario(2, 1, 2);
    scenario.settings.model.kinds.push(Kind::new("note", 1.0, 86_400.0));
    // A station without its terrestrial link asks robots to relay what it has not receipted. So the rover meets the
    // satellite only before any station has, and after both have receipted the payloads.
    let fleet = Fleet::start_with_isolated(scenario, &["station-0", "station-1"]).await;
    let [scout, rover, satellite] = fleet.get_nodes();
    let only_notes = Intent { kinds: Some(vec!["note".into()]), ..Intent::for_area(AREA, fleet.get_time()) };
    rover.get_client().put_intent("notes", &only_notes).await.unwrap();

    let ids = scout.put_captures(0..2).await;
    wait_until_pending(rover, &ids[1]).await;

    fleet.isolate_node(rover);
    for station in fleet.iter_role(Role::Station) {
        fleet.connect_peers(station, fleet.iter_role(Role::Station).chain([satellite]));
    }
    fleet.wait_until_saved(scout, &ids).await;
    fleet.connect_all();
    let saved_at = fleet.get_time();
    let is_complete = async || query_area(rover).await.coverage[KIND].complete_through > Some(saved_at);
    wait_until("the rover's headers are complete", is_complete).await;
    rover.kill();
    rover.start().await.unwrap();
    let answer = query_area(rover).await;
    assert_eq!((answer.features.len(), answer.pending.len(), answer.coverage[KIND].pending_count), (0, 2, 2));
    assert!(answer.coverage[KIND].complete_station.as_ref().unwrap().starts_with("station-"));

    // Only the stations have the payloads now.
    satellite.kill();
    satellite.wipe_data().unwrap();
    satellite.start().await.unwrap();
    rover.get_client().put_intent("one", &Intent::for_ids(vec![ids[1].clone()], fleet.get_time())).await.unwrap();
    rover.wait_until_stored(&ids[1..]).await;
    let answer = query_area(rover).await;
    assert_eq!([&answer.pending[0].id, &answer.features[0].id], [&ids[0], &ids[1]]);
}

#[tokio::test]
async fn a_declared_area_gets_distinct_payloads_that_add_no_value() {
    let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
    let [scout, rover, satellite] = fleet.get_nodes();
    rover.put_capture(Capture::new(0, PAYLOAD_BYTES, 1.0)).await.unwrap();
    let mut ids = Vec::new();
    for extra_bytes in 1..4 {
        ids.push(scout.put_capture(Capture::new(0, PAYLOAD_BYTES + extra_bytes, 0.3)).await.unwrap().id);
    }
    fleet.disconnect_peers(rover, [satellite]);
    fleet.wait_until_saved(scout, &ids).await;
    fleet.isolate_node(scout);
    satellite.kill();
    satellite.wipe_data().unwrap();
    satellite.start().await.unwrap();
    rover.declare_intent().await;
    fleet.connect_peers(rover, [satellite]);
    rover.wait_until_stored(&ids).await;
}

#[tokio::test]
async fn a_stations_intent_makes_robots_upload_its_area_first() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, _, station] = fleet.get_nodes();
    let urgent = Capture::new(1000, PAYLOAD_BYTES, 0.01);
    let (lat, lon) = (urgent.parameters.lat, urgent.parameters.lon);
    let ring = [(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]
        .map(|(east, north)| [lon + 0.005 * f64::from(east), lat + 0.002 * f64::from(north)]);
    let geometry = serde_json::json!({"type": "Polygon", "coordinates": [ring]});
    station.get_client().put_intent("survey", &Intent::for_geometry(geometry, fleet.get_time())).await.unwrap();
    // A receipt is signed after the intent, and travels by the same links.
    for seed in 0..2 {
        fleet.wait_until_saved(robot, &robot.put_captures(seed..seed + 1).await).await;
    }

    robot.kill();
    fleet.isolate_node(robot);
    robot.start().await.unwrap();
    let sent_count = robot.list_sent_prefixes().len();
    robot.put_captures(2..8).await;
    let id = robot.put_capture(urgent).await.unwrap().id;
    fleet.connect_all();
    wait_until("the robot uploads", async || robot.list_sent_prefixes().len() > sent_count).await;
    assert_eq!(robot.list_sent_prefixes()[sent_count], get_id_prefix(&id));
}

#[tokio::test]
async fn an_answer_counts_the_scans_that_are_not_on_board_and_lists_their_corrections() {
    let fleet = start_fleet_with_scans().await;
    let [scout, rover] = fleet.get_nodes();
    let uninformed = query_area(rover).await;
    assert_eq!((uninformed.estimated_recall, uninformed.coverage[SCAN].known.as_of), (None, None));
    assert!(uninformed.coverage[KIND].lacks_history);

    let hole_id = scout.put_captures(0..1).await.remove(0);
    let mut scans = [1, 2, 3].map(create_scan);
    scans[2].parameters.supersedes = Some("0".repeat(64));
    let mut scan_ids = Vec::new();
    for scan in scans {
        scan_ids.push(scout.put_capture(scan).await.unwrap().id);
    }
    let only_holes = Intent { kinds: Some(vec![KIND.into()]), ..Intent::for_area(AREA, fleet.get_time()) };
    rover.get_client().put_intent("holes", &only_holes).await.unwrap();
    rover.wait_until_stored(&[hole_id]).await;
    let is_informed = async || {
        let known = &query_area(rover).await.coverage[SCAN].known;
        known.observation_count == 3 && known.as_of.is_some()
    };
    wait_until("the rover knows of the scans", is_informed).await;
    let answer = query_area(rover).await;
    let known = &answer.coverage[SCAN].known;
    assert_eq!((known.covered_cell_count, known.on_board_bytes, answer.coverage[KIND].lacks_history), (3, 0, false));
    assert!(known.size_bytes.abs_diff(3 * u64::from(PAYLOAD_BYTES)) < u64::from(PAYLOAD_BYTES) / 10, "{known:?}");
    assert!((answer.estimated_recall.unwrap() - 0.25).abs() < 0.05, "{:?}", answer.estimated_recall);
    assert_eq!(Vec::from_iter(answer.pending.iter().map(|feature| &feature.id)), [&scan_ids[2]]);

    // The scans are missing from the area, but not from the intent for its holes.
    let progress = rover.get_client().get_intent_progress("holes").await.unwrap();
    assert_eq!((progress.estimated_recall, progress.passes[0].expected_gain), (Some(1.0), Some(0.0)));
    fleet.isolate_node(rover);
    rover.get_client().put_intent("all", &Intent::for_area(AREA, fleet.get_time())).await.unwrap();
    // During a pass, `expected_gain` falls with the remaining capacity and with the time since the request.
    let mut progress = progress;
    let is_between_passes = async || {
        progress = rover.get_client().get_intent_progress("all").await.unwrap();
        progress.passes[0].start_at > fleet.get_time()
    };
    wait_until("the rover is between passes", is_between_passes).await;
    let (recall, gain) = (progress.estimated_recall.unwrap(), progress.passes[0].expected_gain.unwrap());
    assert!(recall < 0.3 && gain > 0.5 && recall + gain <= 1.0, "{progress:?}");

    fleet.connect_all();
    rover.wait_until_stored(&scan_ids).await;
    assert!(query_area(rover).await.estimated_recall > Some(0.9));
}

#[tokio::test]
async fn a_budget_withholds_neither_old_scans_nor_hazard_headers_from_a_declared_area() {
    let fleet = start_fleet_with_scans().await;
    let [scout, rover] = fleet.get_nodes();
    let set_budget = async |bytes_per_day| {
        rover.get_client().put_download_budget(Some(bytes_per_day)).await.unwrap();
    };
    set_budget(1_000_000_000).await;
    let mut old_scan = create_scan(0);
    old_scan.parameters.captured_at -= jiff::SignedDuration::from_hours(40 * 24);
    let scan_id = scout.put_capture(old_scan).await.unwrap().id;
    rover.declare_intent().await;
    rover.wait_until_stored(&[scan_id]).await;

    set_budget(1).await;
    wait_until_pending(rover, &scout.put_captures(1..2).await[0]).await;
    let is_budget_warning = |warning: &String| warning.contains("exceeds the download budget");
    rover.wait_for_status("warns of its budget", |status| status.warnings.iter().any(is_budget_warning)).await;
}
