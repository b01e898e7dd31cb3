//! Full stores.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use cairn_model::fleet::Role;
use cairn_node::event_log::NodeEvent;
use cairn_testbed::cluster::generate_payload;

use crate::fleet::{Capture, FILLER_BYTES, Fleet, Node, build_scenario, get_id_prefix, wait_until};

#[tokio::test]
async fn full_stores_archive_the_most_valuable_observation_first_and_the_least_valuable_too() {
    let mut scenario = build_scenario(2, 1, 2);
    scenario.nodes[..3].iter_mut().for_each(|node| node.storage_bytes = 1 << 20);
    let fleet = Fleet::start(scenario).await;
    let [robot, other_robot, satellite] = fleet.get_nodes();
    fleet.disconnect_peers(satellite, fleet.iter_role(Role::Station).chain([robot]));
    let other_ids = other_robot.fill_store(100).await;
    satellite.wait_until_stored(&other_ids).await;
    let mut ids = Vec::new();
    for (seed, importance) in [(0, 0.001), (1, 0.5), (2, 1.0)] {
        ids.push(robot.put_capture(Capture::new(seed, FILLER_BYTES, importance)).await.unwrap().id);
    }
    ids.extend(robot.fill_store(3).await);
    let rare_score = robot.get_explanation(&ids[0]).await.unwrap().score;
    for id in &ids[1..] {
        assert!(robot.get_explanation(id).await.unwrap().score > rare_score);
    }
    fleet.connect_peers(satellite, [robot]);
    satellite.wait_for_status("refuses uploads", |status| status.full).await;

    // Both robots stay full: whatever is released is evicted for a new capture.
    fleet.connect_all();
    let keep_full = async {
        for round in 2.. {
            tokio::join!(robot.fill_store(400 * round), other_robot.fill_store(400 * round + 200));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let wait_for_archive = async {
        fleet.wait_until_saved(robot, &ids).await;
        fleet.wait_until_saved(other_robot, &other_ids).await;
        for node in [robot, other_robot, satellite] {
            node.wait_for_status("evicts", |status| status.removals.evicted > 0).await;
        }
    };
    tokio::select! {
        () = keep_full => unreachable!(),
        () = wait_for_archive => {}
    }
    let prefixes: Vec<_> = ids.iter().map(|id| get_id_prefix(id)).collect();
    for node in [robot, satellite] {
        let first_prefix = node.list_sent_prefixes().into_iter().find(|prefix| prefixes.contains(prefix));
        assert_eq!(first_prefix, Some(prefixes[2]), "on {}: {:#?}", node.get_name(), node.list_events());
    }
}

/// Returns `None` if `node` does not hold `id`.
async fn request_payload(http: &reqwest::Client, node: Node<'_>, id: &str) -> Option<reqwest::Response> {
    let request = http.get(format!("{}/v1/observations/{id}/payload", node.get_url())).bearer_auth(node.get_token());
    let response = request.send().await.unwrap();
    (response.status() != 404).then(|| response.error_for_status().unwrap())
}

#[tokio::test]
async fn payload_is_whole_or_a_clean_error_while_eviction_races_puts_and_receptions() {
    // The API streams a payload of this size, and socket buffers hold only a part of it.
    const STREAMED_BYTES: u32 = 16 << 20;
    const SMALL_BYTES: u32 = 300_000;
    let mut scenario = build_scenario(2, 1, 2);
    scenario.nodes[0].storage_bytes = 22 << 20;
    for contact in &mut scenario.contacts {
        (contact.rate_ab_bps, contact.rate_ba_bps) = (8 * contact.rate_ab_bps, 8 * contact.rate_ba_bps);
    }
    let fleet = Fleet::start(scenario).await;
    let [robot, other_robot] = fleet.get_nodes();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let streamed_capture = Capture::new(0, STREAMED_BYTES, 0.01);
    let streamed_ids = [robot.put_capture(streamed_capture.clone()).await.unwrap().id];
    fleet.wait_until_saved(robot, &streamed_ids).await;
    let mut slow_response = request_payload(&http, robot, &streamed_ids[0]).await.unwrap();
    robot.declare_intent().await;

    let (seeds_and_ids, whole_read_count) = (RefCell::new(Vec::new()), Cell::new(0));
    let put_captures = async {
        for seed in 1.. {
            let node = [robot, other_robot][seed as usize % 2];
            let id = node.put_unless_full(Capture::new(seed, SMALL_BYTES, 0.5)).await;
            seeds_and_ids.borrow_mut().extend(id.map(|id| (seed, id)));
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    };
    let read_payloads = async {
        loop {
            let known = seeds_and_ids.borrow().clone();
            for (seed, id) in known {
                let Some(response) = request_payload(&http, robot, &id).await else { continue };
                assert!(response.bytes().await.unwrap() == generate_payload(seed, SMALL_BYTES), "wrong bytes of {id}");
                whole_read_count.update(|count| count + 1);
            }
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    };
    let wait_for_evictions = async {
        wait_until("the streamed payload is evicted", async || robot.get_explanation(&streamed_ids[0]).await.is_none())
            .await;
        robot.wait_for_status("evicts 30 payloads", |status| status.removals.evicted >= 30).await;
    };
    tokio::select! {
        () = put_captures => unreachable!(),
        () = read_payloads => unreachable!(),
        () = wait_for_evictions => {}
    }
    assert!(whole_read_count.get() > 30);
    assert!(robot.get_status().await.counters.payload_bytes_received > 10 * u64::from(SMALL_BYTES));

    let mut received = Vec::new();
    // The node may have closed the connection, because this client has not read for so long.
    while let Ok(chunk) = slow_response.chunk().await {
        let Some(chunk) = chunk else {
            assert_eq!(received.len(), STREAMED_BYTES as usize, "a short response must end with an error");
            break;
        };
        received.extend(chunk);
    }
    assert!(streamed_capture.payload.starts_with(&received));
}

#[tokio::test]
async fn download_keeps_its_bytes_when_a_put_evicts_its_payload() {
    let mut scenario = build_scenario(1, 1, 2);
    scenario.nodes[0].storage_bytes = 22 << 20;
    for contact in &mut scenario.contacts {
        (contact.rate_ab_bps, contact.rate_ba_bps) = (8 * contact.rate_ab_bps, 8 * contact.rate_ba_bps);
    }
    let fleet = Fleet::start(scenario).await;
    let [robot] = fleet.get_nodes();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let capture = Capture::new(0, 16 << 20, 0.5);
    let ids = [robot.put_capture(capture.clone()).await.unwrap().id];
    fleet.wait_until_saved(robot, &ids).await;
    let mut response = request_payload(&http, robot, &ids[0]).await.unwrap();
    // The pin from the start of the download has then expired.
    tokio::time::sleep(Duration::from_secs(4)).await;
    let mut received = response.chunk().await.unwrap().unwrap().to_vec();
    robot.put_capture(Capture::new(1, 8 << 20, 0.5)).await.unwrap();
    assert!(request_payload(&http, robot, &ids[0]).await.is_none());
    received.extend(response.bytes().await.unwrap());
    assert!(received == capture.payload);
}

#[tokio::test]
async fn put_that_needs_the_space_of_listed_payloads_waits_for_their_fetch_and_succeeds() {
    let mut scenario = build_scenario(1, 1, 2);
    scenario.nodes[0].storage_bytes = 1 << 20;
    let fleet = Fleet::start(scenario).await;
    let [robot] = fleet.get_nodes();
    let capture = Capture::new(0, 500_000, 0.5);
    let ids = [robot.put_capture(capture.clone()).await.unwrap().id];
    fleet.wait_until_saved(robot, &ids).await;
    let header = robot.get_client().get_observation(&ids[0]).await.unwrap().header;

    assert_eq!(robot.query_ids().await, ids.clone().into());
    let fetch_during_eviction = async {
        // Later queries omit the payload, so they cannot delay the put any further.
        wait_until("the eviction begins", async || !robot.query_ids().await.contains(&ids[0])).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        robot.get_client().get_payload(&header).await
    };
    let (put, payload) = tokio::join!(robot.put_capture(Capture::new(1, 500_000, 0.5)), fetch_during_eviction);
    assert!(payload.unwrap() == capture.payload);
    assert_eq!(robot.read_stored_ids(), [put.unwrap().id].into());
}

#[tokio::test]
async fn intent_does_not_wait_for_the_deletion_of_listed_payloads() {
    let mut scenario = build_scenario(1, 1, 2);
    scenario.nodes[0].storage_bytes = 1 << 20;
    let fleet = Fleet::start(scenario).await;
    let [robot] = fleet.get_nodes();
    let ids = [robot.put_capture(Capture::new(0, 500_000, 0.5)).await.unwrap().id];
    fleet.wait_until_saved(robot, &ids).await;

    assert_eq!(robot.query_ids().await, ids.clone().into());
    let declare_during_eviction = async {
        wait_until("the eviction begins", async || !robot.query_ids().await.contains(&ids[0])).await;
        robot.declare_intent().await;
        robot.count_events(|event| matches!(event, NodeEvent::Deleted { .. }))
    };
    let (put, deleted_count) = tokio::join!(robot.put_capture(Capture::new(1, 500_000, 0.5)), declare_during_eviction);
    assert_eq!(deleted_count, 0, "the intent was acknowledged only after the deletion");
    assert_eq!(robot.read_stored_ids(), [put.unwrap().id].into());
}

#[tokio::test]
async fn put_displaces_a_download_in_progress() {
    let mut scenario = build_scenario(2, 1, 2);
    scenario.nodes[0].storage_bytes = 1 << 20;
    // The first robot has one endless pass, in which the download would take 20 real seconds.
    scenario.contacts.retain(|contact| contact.node_a.0 != 0 || contact.start_s == 0.0);
    let contact = scenario.contacts.iter_mut().find(|contact| contact.node_a.0 == 0).unwrap();
    (contact.end_s, contact.rate_ba_bps) = (scenario.settings.duration_s, 2000);
    let fleet = Fleet::start(scenario).await;
    let [robot, other_robot] = fleet.get_nodes();
    robot.declare_intent().await;
    other_robot.put_capture(Capture::new(0, 500_000, 0.5)).await.unwrap();
    let segment_path = robot.get_data_directory().join("segments/00000000");
    wait_until("the download reaches the disk", async || segment_path.exists()).await;

    let id = robot.put_capture(Capture::new(1, 500_000, 0.5)).await.unwrap().id;
    assert_eq!(robot.read_stored_ids(), [id].into());
}
