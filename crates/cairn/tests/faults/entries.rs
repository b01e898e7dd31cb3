//! What a station says about the robots' entries and passes.

use cairn_client::{AreaEntry, EntryParameters, EntryState, PassParameters, QueryRequest, SupplyCause};

use crate::fleet::{AREA, CYCLE_S, Fleet, Node, PAYLOAD_BYTES, build_scenario, wait_until};

async fn list_entries(station: Node<'_>, robot: Node<'_>) -> Vec<AreaEntry> {
    let parameters = EntryParameters { robot: Some(robot.get_name().into()), ..EntryParameters::default() };
    station.get_client().list_entries(&parameters).await.unwrap().entries
}

async fn wait_for_entry(station: Node<'_>, robot: Node<'_>, is_expected: impl Fn(&AreaEntry) -> bool) -> AreaEntry {
    let description = format!("{} has the expected entry of {}", station.get_name(), robot.get_name());
    wait_until(&description, async || list_entries(station, robot).await.iter().any(&is_expected)).await;
    let [entry] = list_entries(station, robot).await.try_into().expect("the robot has entered once");
    entry
}

#[tokio::test]
async fn recall_is_final_once_the_earlier_captures_have_arrived_and_a_blind_entry_has_its_cause() {
    let fleet = Fleet::start_with_isolated(build_scenario(4, 1, 2), &["robot-1", "robot-3"]).await;
    let [source, late_source, supplied, blind, _, station, other_station] = fleet.get_nodes();
    let isolated_s = fleet.0.get_time_s();
    let ids = source.put_captures(0..15).await;
    late_source.put_captures(15..20).await;
    supplied.declare_intent().await;
    supplied.wait_until_stored(&ids).await;
    fleet.0.sleep_until(isolated_s + 3.0 * CYCLE_S).await;
    // The robot's position is not in this polygon, so it is the ground of the entry.
    let geometry = serde_json::json!({"type": "Polygon", "coordinates": [[
        [-150.195, 68.0], [-150.185, 68.0], [-150.185, 68.008], [-150.195, 68.008], [-150.195, 68.0],
    ]]});
    source.get_client().query_area(&QueryRequest::for_geometry(geometry)).await.unwrap();
    for robot in [supplied, blind, blind] {
        robot.query_ids().await;
    }

    let entry =
        wait_for_entry(station, supplied, |entry| entry.recall.is_some() && entry.awaited_robot_count == 2).await;
    assert_eq!((entry.state, entry.recall, entry.area.as_deref()), (EntryState::Provisional, Some(1.0), Some(AREA)));
    assert_eq!(entry.awaited_robots, [late_source.get_name(), blind.get_name()]);
    let later_ids = source.put_captures(20..30).await;
    fleet.wait_until_saved(source, &later_ids).await;
    fleet.connect_all();
    for station in [station, other_station] {
        // The later captures are dated before the entry too.
        let entry = wait_for_entry(station, supplied, |entry| entry.state == EntryState::Final).await;
        assert!((entry.recall.unwrap() - 0.5).abs() < 1e-6, "{entry:?}");
        assert_eq!((entry.listed_hazard_count, entry.hazard_count, entry.blind), (15, Some(30), false));
    }
    let entry = wait_for_entry(station, blind, |entry| entry.state == EntryState::Final).await;
    assert_eq!((entry.recall, entry.blind, entry.old_claim), (Some(0.0), true, true), "{entry:?}");
    assert_eq!((entry.cause, entry.listed_hazard_count), (Some(SupplyCause::MissedPasses), 0));
    let entry = wait_for_entry(station, source, |entry| entry.state == EntryState::Final).await;
    assert_eq!((entry.area, entry.recall, entry.hazard_count), (None, None, Some(0)));

    let parameters = PassParameters { robot: Some(supplied.get_name().into()) };
    let passes = station.get_client().list_passes(&parameters).await.unwrap().robots.remove(0);
    assert!(passes.bytes.downloaded_bytes >= 15 * u64::from(PAYLOAD_BYTES) && passes.passes.len() > 3, "{passes:?}");
    let error = supplied.get_client().list_passes(&parameters).await.unwrap_err();
    assert_eq!(error.get_status(), Some(409));
}

#[tokio::test]
async fn station_warns_of_a_robot_that_misses_passes() {
    let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
    let [dead, _, _, station] = fleet.get_nodes();
    let list_passes = async || station.get_client().list_passes(&PassParameters::default()).await.unwrap().robots;
    wait_until("both robots have reported", async || list_passes().await.iter().all(|it| it.reported_at.is_some()))
        .await;
    fleet.isolate_node(dead);
    station
        .wait_for_status("it warns of the robot", |status| {
            status.warnings.iter().any(|warning| warning.starts_with("no report of robot-0 for 3"))
        })
        .await;
}
