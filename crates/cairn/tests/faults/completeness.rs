//! What clients see of a station that lacks data.

use cairn_client::{ListParameters, Page, State};
use cairn_model::fleet::Role;

use crate::fleet::{EXECUTABLE, Fleet, Node, build_scenario, sort_ids, wait_until};
use crate::stations::{DataLoss, restart_after_loss};

async fn list_partial(station: Node<'_>) -> Page {
    let parameters = ListParameters { partial: Some(true), ..ListParameters::default() };
    station.get_client().list_observations(&parameters).await.unwrap()
}

/// Runs `cairn export` with `arguments`. Returns its number of rows, or `None` if it failed, and its standard error.
async fn run_export(station: Node<'_>, arguments: &[&str]) -> (Option<usize>, String) {
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.arg("export").args(arguments).env("CAIRN_URL", station.get_url()).env("CAIRN_TOKEN", station.get_token());
    let output = command.output().await.unwrap();
    let row_count = output.status.success().then(|| String::from_utf8(output.stdout).unwrap().lines().count() - 1);
    (row_count, String::from_utf8(output.stderr).unwrap())
}

#[tokio::test]
async fn full_station_lists_only_on_request_and_counts_what_it_lacks() {
    let mut scenario = build_scenario(1, 1, 3);
    scenario.nodes[4].storage_bytes = 1 << 20;
    let fleet = Fleet::start(scenario).await;
    let [robot, _, station, _, full_station] = fleet.get_nodes();
    let ids = robot.put_captures(0..40).await;
    station.wait_until_stored(&ids).await;
    let is_counted = async || {
        let page = list_partial(full_station).await;
        page.partial && page.missing_count > 0 && page.features.len() + page.missing_count as usize == ids.len()
    };
    wait_until("the full station counts what it lacks", is_counted).await;
    assert_eq!(full_station.list_ids().await.unwrap_err().get_status(), Some(503));

    full_station.kill();
    fleet.isolate_node(full_station);
    full_station.start().await.unwrap();
    let held_count = full_station.read_stored_ids().len();
    let (row_count, message) = run_export(full_station, &["--partial"]).await;
    assert!(row_count == Some(held_count) && message.contains("the export is partial"), "{row_count:?}: {message}");
}

#[tokio::test]
async fn wiped_station_that_has_met_only_a_satellite_does_not_list_its_part_as_whole() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite, station, other_station] = fleet.get_nodes();
    let ids = robot.put_captures(0..5).await;
    fleet.wait_until_saved(robot, &ids).await;
    fleet.isolate_node(robot);
    fleet.isolate_node(other_station);
    restart_after_loss(satellite, DataLoss::Wipe).await;
    restart_after_loss(station, DataLoss::Wipe).await;
    station.wait_for_pass().await;
    station.wait_for_pass().await;
    assert!(station.get_status().await.catching_up && list_partial(station).await.partial);

    fleet.connect_peers(station, fleet.iter_role(Role::Station));
    station.wait_for_status("has caught up", |status| !status.catching_up).await;
    assert_eq!(station.wait_for_listing().await, sort_ids(ids));
}

#[tokio::test]
async fn retired_stream_stays_saved_and_is_restored_to_a_wiped_station() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite, station, other_station] = fleet.get_nodes();
    let ids = robot.put_captures(0..5).await;
    fleet.wait_until_saved(robot, &ids).await;
    for node in [station, other_station] {
        node.wait_for_status("has retired the stream", |status| status.live_stream_count == 0).await;
    }
    fleet.isolate_node(robot);
    fleet.isolate_node(satellite);
    station.kill();
    station.start().await.unwrap();
    assert_eq!(station.get_status().await.observation_count, 5);
    station.wait_for_state(&ids, State::Saved).await;

    restart_after_loss(other_station, DataLoss::Wipe).await;
    other_station.wait_for_status("has caught up", |status| !status.catching_up).await;
    assert_eq!(other_station.wait_for_listing().await, sort_ids(ids));
}
