//! Robots' checks while stations are dead, cut off, wiped or restored.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use cairn_client::{Answer, AnswerLimits, QueryRequest, State};
use cairn_model::fleet::Role;
use cairn_testbed::scenario::Scenario;

use crate::fleet::{AREA, CYCLE_S, Capture, EXECUTABLE, Fleet, KIND, Node, PAYLOAD_BYTES, build_scenario, wait_until};
use crate::stations::{DataLoss, SNAPSHOT, restart_after_loss};

async fn query_area(node: Node<'_>) -> Answer {
    node.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap()
}

/// Returns whether `answer` has the whole history, and is complete through `time`. Asserts that it then lists `ids`.
fn is_complete_through(answer: &Answer, time: jiff::Timestamp, ids: &[String]) -> bool {
    let is_complete = answer.check_limits(&AnswerLimits::new(Duration::from_secs(86_400))).is_ok()
        && answer.coverage[KIND].complete_through >= Some(time);
    let is_listed = |id: &&String| answer.features.iter().chain(&answer.pending).any(|feature| feature.id == **id);
    assert!(!is_complete || ids.iter().filter(is_listed).count() == ids.len(), "{:?}", answer.coverage[KIND]);
    is_complete
}

/// Waits until the check of `node` passes with a claim from after this call.
pub async fn wait_for_new_claim(fleet: &Fleet, node: Node<'_>, ids: &[String]) -> Answer {
    let (start_at, description) = (fleet.get_time(), format!("{} has a new claim", node.get_name()));
    wait_until(&description, async || is_complete_through(&query_area(node).await, start_at, ids)).await;
    query_area(node).await
}

/// Asserts that `robot` gets no claim through `time` in its next three passes.
pub async fn assert_no_claim(robot: Node<'_>, time: jiff::Timestamp) {
    for _ in 0..3 {
        robot.wait_for_pass().await;
        let coverage = &query_area(robot).await.coverage[KIND];
        assert!(coverage.complete_through < Some(time), "{coverage:?} after {time}");
    }
}

/// A scout is docked at the first station, and the rover's satellite meets only the last.
pub fn build_separated_robots(station_count: usize) -> Scenario {
    let mut scenario = build_scenario(2, 1, station_count);
    let last_index = scenario.nodes.len() - 1;
    let backbone = *scenario.contacts.iter().find(|contact| contact.node_a.index() == 3).unwrap();
    scenario.contacts.retain(|contact| match (contact.node_a.index(), contact.node_b.index()) {
        (0, _) => false,
        (2, station_index) => station_index == last_index,
        _ => true,
    });
    let scout = scenario.iter_role(Role::Robot).next().unwrap();
    scenario
        .contacts
        .insert(0, cairn_testbed::scenario::ContactRow { node_a: scout, node_b: backbone.node_a, ..backbone });
    scenario
}

async fn wait_for_unheard(station: Node<'_>, expected: &[&str]) {
    let description = format!("names {expected:?} as unheard");
    station.wait_for_status(&description, |status| status.claims.as_ref().unwrap().unheard_stations == expected).await;
}

async fn publish_change(fleet: &Fleet, station: Node<'_>, arguments: &[&str]) {
    for arguments in [arguments, &["publish"]] {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.arg("fleet").args(arguments).env("CAIRN_FLEET", fleet.0.get_state_directory().join("fleet"));
        let output =
            command.env("CAIRN_URL", station.get_url()).env("CAIRN_TOKEN", station.get_token()).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// Returns a fleet whose rover has a claim with the returned hazards, and whose first station has then died.
async fn start_fleet_with_a_dead_station() -> (Fleet, Vec<String>) {
    let fleet = Fleet::start(build_separated_robots(3)).await;
    let [scout, rover, _, dead, second, last] = fleet.get_nodes();
    rover.declare_intent().await;
    let ids = scout.put_captures(0..3).await;
    for station in [second, last] {
        station.wait_until_stored(&ids).await;
        wait_for_new_claim(&fleet, station, &ids).await;
    }
    dead.kill();
    wait_for_new_claim(&fleet, rover, &ids).await;
    (fleet, ids)
}

async fn repair_station(station: Node<'_>, options: &[&str]) {
    station.stop().await.unwrap();
    let mut command = tokio::process::Command::new(EXECUTABLE);
    let output = command.arg("repair").arg(station.get_bundle_directory()).args(options).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    station.start().await.unwrap();
}

#[tokio::test]
async fn wipe_or_restore_beside_a_dead_station_stops_the_claims_until_its_revocation() {
    for is_wipe in [true, false] {
        let (fleet, ids) = start_fleet_with_a_dead_station().await;
        let [_, rover, _, _, second, last] = fleet.get_nodes();
        if is_wipe {
            last.kill();
            restart_after_loss(last, DataLoss::Wipe).await;
        } else {
            repair_station(last, &[]).await;
        }
        assert_no_claim(rover, fleet.get_time()).await;
        let names_remedy = |warning: &String| warning.contains("station-0, station-2") && warning.contains("revoke");
        last.wait_for_status("names the stations and the remedy", |it| it.warnings.iter().any(names_remedy)).await;
        let cutoff = fleet.get_time().to_string();
        publish_change(&fleet, second, &["revoke", "station-0", "--cutoff", &cutoff, "--force"]).await;
        wait_for_new_claim(&fleet, rover, &ids).await;
    }
}

#[tokio::test]
async fn index_that_is_rebuilt_whole_beside_a_dead_station_stops_no_claim() {
    let (fleet, ids) = start_fleet_with_a_dead_station().await;
    let [_, rover, _, _, _, last] = fleet.get_nodes();
    repair_station(last, &["--rebuild-index"]).await;
    wait_for_new_claim(&fleet, rover, &ids).await;
}

#[tokio::test]
async fn ring_with_a_dead_station_claims_until_a_second_dies_and_again_with_a_higher_limit() {
    let mut scenario = build_separated_robots(6);
    scenario.contacts.retain(|it| it.node_a.0 < 3 || matches!(it.node_b.0 - it.node_a.0, 1 | 5));
    let fleet = Fleet::start(scenario).await;
    let [scout, rover, _, first, second, dead, later_dead, fifth, last] = fleet.get_nodes();
    rover.declare_intent().await;
    let mut ids = scout.put_captures(0..3).await;
    fleet.wait_until_saved(scout, &ids).await;
    wait_for_new_claim(&fleet, rover, &ids).await;

    dead.kill();
    for station in [first, second, later_dead, fifth, last] {
        station.stop().await.unwrap();
        station.start().await.unwrap();
        wait_for_new_claim(&fleet, rover, &ids).await;
    }
    last.kill();
    last.start().await.unwrap();
    ids.extend(scout.put_captures(3..5).await);
    second.wait_until_stored(&ids).await;
    let coverage = &wait_for_new_claim(&fleet, rover, &ids).await.coverage[KIND];
    assert_eq!((&coverage.unheard_stations, coverage.complete_delay_s), (&Some(vec!["station-2".into()]), Some(0.0)));

    later_dead.kill();
    let killed_at = fleet.get_time();
    wait_for_unheard(last, &["station-2", "station-3"]).await;
    assert_no_claim(rover, killed_at).await;
    // A running station is unheard too while the host delays its state by 0.3 real seconds.
    let has_metrics = async || {
        let request = reqwest::Client::new().get(format!("{}/metrics", last.get_url())).bearer_auth(last.get_token());
        let metrics = request.send().await.unwrap().text().await.unwrap();
        metrics.contains("\ncairn_unheard_stations 2.0\n") && metrics.contains("\ncairn_max_unheard_stations 1.0\n")
    };
    wait_until("the metrics have two unheard stations and a limit of one", has_metrics).await;

    publish_change(&fleet, first, &["set-max-unheard-stations", "2"]).await;
    let coverage = &wait_for_new_claim(&fleet, rover, &ids).await.coverage[KIND];
    assert_eq!(coverage.unheard_stations, Some(vec!["station-2".into(), "station-3".into()]));
}

#[tokio::test]
async fn cut_off_station_stops_claiming_and_gets_old_headers_first_at_its_return() {
    let fleet = Fleet::start(build_separated_robots(3)).await;
    let [scout, rover, _, first, second, last] = fleet.get_nodes();
    rover.declare_intent().await;
    wait_for_new_claim(&fleet, rover, &[]).await;
    fleet.disconnect_peers(last, [first, second]);
    let (cut_at, mut ids) = (fleet.get_time(), Vec::new());
    for seed in 0..40 {
        let mut capture = Capture::new(seed, 25 * PAYLOAD_BYTES, 0.5);
        capture.parameters.captured_at -= jiff::SignedDuration::from_hours(20 * 24);
        ids.push(scout.put_capture(capture).await.unwrap().id);
    }
    second.wait_until_stored(&ids).await;
    assert_no_claim(rover, cut_at).await;
    wait_for_unheard(last, &["station-0", "station-1"]).await;
    assert!(!is_complete_through(&query_area(last).await, cut_at, &ids));

    // The payloads then take over 30 cycles.
    fleet.set_rate_factor(last, [first, second], 20e6 * 8.0 / (30.0 * CYCLE_S) / 4e6);
    let answer = wait_for_new_claim(&fleet, rover, &ids).await;
    assert!(!answer.pending.is_empty() && last.get_status().await.observation_count < 40);
    wait_for_new_claim(&fleet, last, &ids).await;
}

#[tokio::test]
async fn station_that_was_cut_off_does_not_repair_a_wiped_holder_of_what_it_missed() {
    let fleet = Fleet::start(build_separated_robots(3)).await;
    let [scout, rover, _, first, second, last] = fleet.get_nodes();
    rover.declare_intent().await;
    wait_for_new_claim(&fleet, rover, &[]).await;
    fleet.disconnect_peers(last, [first, second]);
    let ids = scout.put_captures(0..3).await;
    for station in [first, second] {
        station.wait_until_stored(&ids).await;
    }
    [first, second].into_iter().for_each(|station| station.kill());
    let killed_at = fleet.get_time();
    restart_after_loss(second, DataLoss::Wipe).await;
    fleet.connect_all();
    assert_no_claim(rover, killed_at).await;
    wait_for_unheard(last, &["station-0", "station-1"]).await;
    first.start().await.unwrap();
    wait_for_new_claim(&fleet, rover, &ids).await;
}

async fn check_two_losses_and_a_dead_holder(loss: DataLoss) {
    let fleet = Fleet::start(build_separated_robots(3)).await;
    let [scout, rover, satellite, holder, second, last] = fleet.get_nodes();
    rover.declare_intent().await;
    wait_for_new_claim(&fleet, rover, &[]).await;
    for station in [second, last] {
        station.stop().await.unwrap();
        station.save_snapshot(SNAPSHOT).unwrap();
        station.start().await.unwrap();
    }
    // The satellite learns of these starts, and so can reveal a rollback. It never gets the hazards.
    wait_for_new_claim(&fleet, rover, &[]).await;
    satellite.kill();
    let ids = scout.put_captures(0..3).await;
    fleet.wait_until_saved(scout, &ids).await;
    [holder, second, last].into_iter().for_each(|station| station.kill());
    let killed_at = fleet.get_time();
    for station in [second, last] {
        restart_after_loss(station, loss).await;
    }
    satellite.start().await.unwrap();
    assert_no_claim(rover, killed_at).await;
    holder.start().await.unwrap();
    wait_for_new_claim(&fleet, rover, &ids).await;
}

#[tokio::test]
async fn wiped_stations_give_no_claim_until_the_remaining_holder_returns() {
    check_two_losses_and_a_dead_holder(DataLoss::Wipe).await;
}

#[tokio::test]
async fn restored_stations_give_no_claim_until_the_remaining_holder_returns() {
    check_two_losses_and_a_dead_holder(DataLoss::Rollback).await;
}

/// The station keeps its control records, so only its new header table shows that it has lost the recent headers too.
#[tokio::test]
async fn station_that_loses_payloads_with_its_index_awaits_their_other_holder() {
    let fleet = Fleet::start(build_separated_robots(3)).await;
    let [scout, rover, satellite, first, second, last] = fleet.get_nodes();
    rover.declare_intent().await;
    wait_for_new_claim(&fleet, last, &[]).await;
    fleet.isolate_node(second);
    fleet.isolate_node(satellite);
    let ids = scout.put_captures(0..3).await;
    scout.wait_for_state(&ids, State::Saved).await;
    scout.kill();
    [first, last].iter().for_each(|station| station.kill());
    let directory = last.get_data_directory();
    std::fs::remove_file(directory.join("segments/00000000")).unwrap();
    let generation = std::fs::File::options().write(true).open(directory.join("generation")).unwrap();
    generation.write_all_at(&i64::MAX.to_be_bytes(), 0).unwrap();
    last.start().await.unwrap();
    let started_at = fleet.get_time();
    fleet.connect_all();
    assert_no_claim(rover, started_at).await;
    first.start().await.unwrap();
    wait_for_new_claim(&fleet, rover, &ids).await;
}
