//! A station that rebuilds its index while it runs.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cairn_archive::write_pack;
use cairn_client::{QueryRequest, State};
use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata};
use cairn_node::fleet::Bundle;
use cairn_store::BuiltPack;
use cairn_testbed::cluster::ClusterOptions;

use crate::claims::{assert_no_claim, build_separated_robots, wait_for_new_claim};
use crate::disks::damage_index;
use crate::fleet::{AREA, EXECUTABLE, Fleet, KIND, Node, START_AT, build_scenario, sort_ids, wait_until};
use crate::stations::{DataLoss, restart_after_loss};

/// Starts the stopped `station`, whose rebuild then fails until the returned file is removed.
async fn start_with_blocked_rebuild(station: Node<'_>) -> PathBuf {
    // A hole, as freed records leave, makes the store count as large.
    let file = fs::File::options().write(true).open(station.get_data_directory().join("segments/00000000")).unwrap();
    file.write_all_at(&[0], 40 << 20).unwrap();
    let obstacle = station.get_data_directory().join("rebuilt");
    fs::write(&obstacle, []).unwrap();
    station.start().await.unwrap();
    obstacle
}

/// The rebuild then keeps the control records.
fn mark_index_damaged(station: Node) {
    let generation = fs::File::options().write(true).open(station.get_data_directory().join("generation")).unwrap();
    generation.write_all_at(&i64::MAX.to_be_bytes(), 0).unwrap();
}

async fn wait_until_whole(station: Node<'_>, ids: &[String]) {
    let has_listing = async || match station.list_ids().await {
        // It restarts meanwhile.
        Err(error) if error.get_status().is_none_or(|status| status == 503) => false,
        listing => {
            assert_eq!(listing.unwrap(), sort_ids(ids.to_vec()));
            true
        }
    };
    wait_until("the station lists its archive", has_listing).await;
}

async fn check_rebuild(fleet: Fleet, has_archive: bool) {
    let [robot, _, station, second_station] = fleet.get_nodes();
    let old_ids = robot.put_captures(0..6).await;
    robot.wait_for_state(&old_ids, State::Saved).await;
    let count_packed = |status: &cairn_client::Status| status.archive.as_ref().map(|archive| archive.packed_count);
    station.wait_for_status("has packed all", |status| count_packed(status) == has_archive.then_some(6)).await;
    damage_index(station);
    let obstacle = start_with_blocked_rebuild(station).await;

    let mut new_ids = Vec::new();
    for seeds in [6..9, 9..12] {
        let ids = robot.put_captures(seeds).await;
        fleet.wait_until_saved(robot, &ids).await;
        new_ids.extend(ids);
        let status = station.get_status().await;
        assert!(status.catching_up && status.warnings.iter().any(|warning| warning.contains("rebuilding its index")));
        assert!(status.warnings.iter().any(|warning| warning.contains("rebuild the index has failed")));
        assert_eq!(station.list_ids().await.unwrap_err().get_status(), Some(503));
        if has_archive {
            assert_eq!(station.get_client().verify_archive().await.unwrap_err().get_status(), Some(503));
        }
        let answer = station.get_client().query_area(&QueryRequest::for_area(AREA)).await.unwrap();
        assert!(answer.catching_up);
        let mut unknown_header = second_station.get_client().get_observation(&old_ids[0]).await.unwrap().header;
        unknown_header.id = unknown_header.id.chars().rev().collect();
        assert_eq!(station.get_client().get_observation(&unknown_header.id).await.unwrap_err().get_status(), Some(503));
        assert_eq!(station.get_client().get_payload(&unknown_header).await.unwrap_err().get_status(), Some(503));
        for id in &old_ids {
            // A robot or satellite may have brought it again. The other station sends none.
            match station.get_client().get_observation(id).await {
                Ok(_) => assert!(station.read_stored_ids().contains(id)),
                Err(error) => {
                    assert_eq!(error.get_status(), Some(503));
                    let receipts = second_station.get_explanation(id).await.unwrap().receipted_by;
                    assert_eq!(receipts, [second_station.get_name()]);
                }
            }
        }
        station.kill();
        station.start().await.unwrap();
    }

    fs::remove_file(obstacle).unwrap();
    let all_ids = [old_ids, new_ids].concat();
    wait_until_whole(station, &all_ids).await;
    for id in &all_ids {
        let observation = station.get_client().get_observation(id).await.unwrap();
        station.get_client().get_payload(&observation.header).await.unwrap();
        let has_receipts = async || second_station.get_explanation(id).await.unwrap().receipted_by.len() == 2;
        wait_until("the station has signed again", has_receipts).await;
    }
    let warnings = station.get_status().await.warnings;
    assert!(!warnings.iter().any(|warning| warning.contains("rebuilding") || warning.contains("lack observations")));

    // A rebuild that ends within seconds precedes the start.
    fleet.isolate_node(station);
    damage_index(station);
    station.start().await.unwrap();
    assert_eq!(station.get_status().await.observation_count, 12);
    assert_eq!(station.read_log().unwrap().matches("the new index is built").count(), 2);
}

#[tokio::test]
async fn station_saves_new_data_while_it_rebuilds_its_index() {
    check_rebuild(Fleet::start(build_scenario(1, 1, 2)).await, false).await;
}

async fn start_tiered_fleet(archive_directory: &Path) -> Fleet {
    fs::create_dir(archive_directory.join("packs")).unwrap();
    let settings = serde_json::json!({"location": archive_directory, "local_share": 0.0, "pack_delay_s": 1});
    let configure_node = Arc::new(move |config: &mut cairn_node::config::Config| {
        config.archive = serde_json::from_value(settings.clone()).ok().filter(|_| config.name == "station-0");
    });
    let options = ClusterOptions { configure_node, ..ClusterOptions::new(EXECUTABLE) };
    Fleet::start_with_options(build_scenario(1, 1, 2), options).await
}

#[tokio::test]
async fn station_saves_new_data_while_it_indexes_its_packs() {
    let archive = tempfile::tempdir().unwrap();
    check_rebuild(start_tiered_fleet(archive.path()).await, true).await;
}

#[tokio::test]
async fn new_disk_saves_new_data_before_it_has_indexed_a_large_archive() {
    let archive = tempfile::tempdir().unwrap();
    let fleet = start_tiered_fleet(archive.path()).await;
    let [robot, _, station] = fleet.get_nodes();
    station.kill();
    station.wipe_data().unwrap();
    let bucket = Bundle::load(station.get_bundle_directory()).unwrap().config.open_bucket().unwrap();
    let keyring = Bundle::load(robot.get_bundle_directory()).unwrap().keyring;
    let stream = StreamId::new(robot.get_id(), 1);
    let write_packs = move || {
        let write_observation = |sequence: u32| {
            let (source, kind, media_type) = ("robot-0".into(), KIND.into(), DEFAULT_MEDIA_TYPE.into());
            let metadata =
                Metadata { source, kind, media_type, captured_at: START_AT, importance_e9: 1, ..Metadata::default() };
            let payload = sequence.to_be_bytes().to_vec();
            let envelope =
                Envelope::sign(&Header::for_payload(metadata, &payload), Alias { stream, sequence }, &*keyring)
                    .unwrap();
            write_pack(&bucket, &BuiltPack::from_observations([(envelope.clone(), payload)])).unwrap().unwrap();
            envelope.id().to_string()
        };
        Vec::from_iter((0..201).map(write_observation))
    };
    let old_ids = tokio::task::spawn_blocking(write_packs).await.unwrap();
    let obstacle = station.get_data_directory().join("rebuilt");
    fs::write(&obstacle, []).unwrap();
    station.start().await.unwrap();
    let new_ids = robot.put_captures(0..3).await;
    fleet.wait_until_saved(robot, &new_ids).await;
    let status = station.get_status().await;
    assert!(status.catching_up && status.observation_count == 3, "{status:?}");
    fs::remove_file(obstacle).unwrap();
    wait_until_whole(station, &[old_ids, new_ids].concat()).await;
}

/// The rebuilding station keeps its control records, and is the only source of the rover's claims.
#[tokio::test]
async fn rebuilding_station_claims_only_once_it_has_the_headers_of_its_earlier_payloads() {
    let fleet = Fleet::start(build_separated_robots(2)).await;
    let [scout, rover, _, first, last] = fleet.get_nodes();
    let ids = scout.put_captures(0..5).await;
    fleet.wait_until_saved(scout, &ids).await;
    wait_for_new_claim(&fleet, last, &ids).await;
    last.kill();
    fleet.disconnect_peers(last, [first]);
    mark_index_damaged(last);
    let obstacle = start_with_blocked_rebuild(last).await;
    let started_at = fleet.get_time();
    rover.declare_intent().await;
    assert_no_claim(rover, started_at).await;
    fleet.connect_all();
    wait_for_new_claim(&fleet, rover, &ids).await;
    assert!(last.get_status().await.catching_up);
    fs::remove_file(obstacle).unwrap();
    wait_until_whole(last, &ids).await;
    wait_for_new_claim(&fleet, last, &ids).await;
}

/// The second station has never heard of the hazards, and their other holder is dead.
#[tokio::test]
async fn rebuilding_station_counts_as_unheard() {
    let fleet = Fleet::start(build_separated_robots(3)).await;
    let [scout, rover, _, first, second, last] = fleet.get_nodes();
    wait_for_new_claim(&fleet, last, &[]).await;
    fleet.isolate_node(second);
    let ids = scout.put_captures(0..5).await;
    scout.wait_for_state(&ids, State::Saved).await;
    [scout, first, last].iter().for_each(|node| node.kill());
    mark_index_damaged(last);
    start_with_blocked_rebuild(last).await;
    let started_at = fleet.get_time();
    fleet.connect_all();
    rover.declare_intent().await;
    assert_no_claim(rover, started_at).await;
}

/// The second station has never heard of the hazards, which are now only in the unindexed records of the last.
#[tokio::test]
async fn rebuilding_station_and_its_wiped_partner_do_not_repair_each_other() {
    let fleet = Fleet::start(build_separated_robots(3)).await;
    let [scout, rover, satellite, first, second, last] = fleet.get_nodes();
    wait_for_new_claim(&fleet, last, &[]).await;
    fleet.isolate_node(second);
    fleet.isolate_node(satellite);
    let ids = scout.put_captures(0..5).await;
    scout.wait_for_state(&ids, State::Saved).await;
    [scout, first, last].iter().for_each(|node| node.kill());
    let killed_at = fleet.get_time();
    restart_after_loss(first, DataLoss::Wipe).await;
    mark_index_damaged(last);
    let obstacle = start_with_blocked_rebuild(last).await;
    fleet.connect_all();
    rover.declare_intent().await;
    assert_no_claim(rover, killed_at).await;
    fs::remove_file(obstacle).unwrap();
    wait_for_new_claim(&fleet, rover, &ids).await;
}
