//! Robots that lose data, and uploads that cannot proceed as usual.

use cairn_client::State;
use cairn_model::fleet::Role;
use cairn_node::event_log::NodeEvent;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::disks::preload_sync_fault;
use crate::fleet::{Capture, Fleet, KIND, PASS_BYTES, build_scenario, get_id_prefix, sort_ids};
use crate::stations::{DataLoss, SNAPSHOT, restart_after_loss};

#[tokio::test]
async fn old_receipts_release_nothing_new_after_a_rollback_of_data_and_clock() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite, station] = fleet.get_nodes();
    station.wait_for_listing().await;
    fleet.isolate_node(robot);
    let kept_ids = robot.put_captures(0..3).await;
    robot.save_snapshot(SNAPSHOT).unwrap();
    let erased_ids = robot.put_captures(3..9).await;
    fleet.connect_all();
    fleet.wait_until_saved(robot, &[&kept_ids[..], &erased_ids].concat()).await;

    fleet.disconnect_peers(satellite, fleet.iter_role(Role::Station));
    robot.set_clock_offset(-3600.0).unwrap();
    restart_after_loss(robot, DataLoss::Rollback).await;
    // These would get the sequence numbers of `erased_ids` if the robot continued its stream.
    let new_ids = robot.put_captures(10..14).await;
    assert_eq!(robot.put_captures(0..9).await, [&kept_ids[..], &erased_ids].concat());
    robot.wait_for_state(&kept_ids, State::Saved).await;
    robot.wait_for_state(&new_ids, State::InTransit).await;
    for id in &new_ids {
        assert!(robot.is_in_custody(id).await && robot.get_explanation(id).await.unwrap().receipted_by.is_empty());
    }

    fleet.connect_all();
    fleet.wait_until_saved(robot, &new_ids).await;
    fleet.wait_until_drained().await;
    assert_eq!(station.list_ids().await.unwrap(), sort_ids([kept_ids, erased_ids, new_ids].concat()));
}

#[tokio::test]
async fn repeated_put_of_an_own_observation_that_a_peer_returned_is_in_custody() {
    for loss in [DataLoss::Wipe, DataLoss::Rollback] {
        let mut scenario = build_scenario(1, 1, 2);
        scenario.nodes[0].storage_bytes = 1 << 20;
        let fleet = Fleet::start(scenario).await;
        let [robot, satellite] = fleet.get_nodes();
        fleet.disconnect_peers(satellite, fleet.iter_role(Role::Station));
        robot.save_snapshot(SNAPSHOT).unwrap();
        let capture = Capture::new(0, 100_000, 0.2);
        let ids = [robot.put_capture(capture.clone()).await.unwrap().id];
        satellite.wait_until_stored(&ids).await;
        restart_after_loss(robot, loss).await;
        robot.declare_intent().await;
        robot.wait_until_stored(&ids).await;

        assert!(!robot.put_capture(capture).await.unwrap().is_new);
        robot.kill();
        satellite.wipe_data().unwrap();
        let (store, ..) = crate::forgery::open_store(robot);
        assert!(store.is_in_custody(robot.find_alias(&ids[0])).unwrap());
        drop(store);
        robot.start().await.unwrap();
        robot.fill_store(1).await;
        satellite.start().await.unwrap();
        fleet.connect_all();
        fleet.wait_until_saved(robot, &ids).await;
    }
}

#[tokio::test]
async fn repeated_put_waits_for_a_slow_disk_to_commit_its_custody() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite] = fleet.get_nodes();
    fleet.disconnect_peers(satellite, fleet.iter_role(Role::Station));
    let capture = Capture::new(0, 100_000, 0.2);
    let ids = [robot.put_capture(capture.clone()).await.unwrap().id];
    satellite.wait_until_stored(&ids).await;
    restart_after_loss(robot, DataLoss::Wipe).await;
    let (start_delay, end_delay) = preload_sync_fault(robot, "segments", Some(4)).await;
    start_delay();
    robot.declare_intent().await;
    robot.wait_until_stored(&ids).await;

    assert!(!robot.put_capture(capture).await.unwrap().is_new);
    end_delay();
    robot.kill();
    let (store, ..) = crate::forgery::open_store(robot);
    assert!(store.is_in_custody(robot.find_alias(&ids[0])).unwrap());
}

#[tokio::test]
async fn corrupt_top_ranked_observation_is_reported_and_blocks_nothing() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot] = fleet.get_nodes();
    fleet.isolate_node(robot);
    let ids = robot.put_captures(0..10).await;
    let corrupt_id = robot.put_capture(Capture::new(10, 5000, 1.0)).await.unwrap().id;
    // The first scrub is over by then, so the upload is what meets the corruption.
    fleet.0.sleep_until(120.0).await;
    robot.corrupt_ids(&[corrupt_id.parse().unwrap()]).unwrap();
    fleet.connect_all();

    fleet.wait_until_saved(robot, &ids).await;
    assert_eq!(robot.list_sent_prefixes()[0], get_id_prefix(&corrupt_id));
    assert!(fleet.iter_nodes().all(|node| !node.read_stored_ids().contains(&corrupt_id)));
    assert!(!robot.query_ids().await.contains(&corrupt_id));
    robot.kill();
    robot.start().await.unwrap();
    assert_eq!(robot.get_status().await.lost, [&corrupt_id[..16]]);
}

#[tokio::test]
async fn top_ranked_observation_larger_than_any_pass_arrives_in_ranges() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite] = fleet.get_nodes();
    fleet.isolate_node(robot);
    let mut large_capture = Capture::new(1000, 5 * PASS_BYTES / 2, 1.0);
    large_capture.parameters.radius_m = Some(3000.0);
    let large_id = robot.put_capture(large_capture).await.unwrap().id;
    let mut ids = robot.put_captures(0..10).await;
    fleet.connect_all();

    let large_prefix = get_id_prefix(&large_id);
    ids.push(large_id);
    fleet.wait_until_saved(robot, &ids).await;
    assert_eq!(robot.list_sent_prefixes()[0], large_prefix);
    let is_range =
        |event: &NodeEvent| matches!(event, NodeEvent::RangeStored { id_prefix, .. } if *id_prefix == large_prefix);
    assert!(satellite.count_events(is_range) >= 3);
    fleet.wait_until_drained().await;
}

/// The API's timeout is 30 seconds of real time at any speed. A put that needed the space would end it sooner.
#[tokio::test]
async fn stalled_put_times_out_and_returns_its_space() {
    let mut scenario = build_scenario(1, 0, 2);
    scenario.nodes[0].storage_bytes = 1 << 20;
    let fleet = Fleet::start(scenario).await;
    let [robot] = fleet.get_nodes();
    let mut connection = tokio::net::TcpStream::connect(robot.get_url().trim_start_matches("http://")).await.unwrap();
    let request = format!(
        "POST /v1/observations?kind={KIND}&lat=68&lon=-150&captured_at=2027-07-01T00:00:00Z HTTP/1.1\r\n\
         Host: localhost\r\nAuthorization: Bearer {}\r\nContent-Length: 700000\r\n\r\nfirst bytes",
        robot.get_token()
    );
    connection.write_all(request.as_bytes()).await.unwrap();
    robot.wait_for_status("reserves space", |status| status.storage.partial_bytes > 0).await;
    let capture = Capture::new(0, 700_000, 1.0);

    robot.wait_for_status("frees the space", |status| status.storage.partial_bytes == 0).await;
    let mut status_line = [0; 12];
    connection.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 400");
    let id = robot.put_capture(capture).await.unwrap().id;
    assert_eq!(robot.list_ids().await.unwrap(), [id]);
}
