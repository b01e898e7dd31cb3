//! The bundles and data directories that each release wrote open whole.

use std::fs;

use cairn_client::{Intent, Observation, Storage};
use cairn_store::Inspector;
use serde::Deserialize;
use serde_json::{Value, to_value};

use crate::support::*;

/// What the released node answered after a restart.
#[derive(Deserialize)]
struct ExpectedState {
    observations: Vec<Observation>,
    storage: Storage,
    backlog_count: u64,
    intents: Vec<Intent>,
}

async fn check_released_node(name: &str, expected_partial_count: usize) {
    for release in RELEASES {
        check_node(release, name, expected_partial_count).await;
    }
}

async fn check_node(release: &str, name: &str, expected_partial_count: usize) {
    let expected = fs::read(get_release_directory(release).join("expected.json")).unwrap();
    let expected = serde_json::from_slice::<Value>(&expected).unwrap()[name].take();
    let expected: ExpectedState = serde_json::from_value(expected).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let bundle = copy_bundle(release, name, directory.path());
    // The first start migrates the directory, and the second opens the result after a kill.
    for _ in 0..2 {
        let node = NodeProcess::start(&bundle);
        let client = node.build_client();
        let status = client.get_status().await.unwrap();
        assert_eq!(status.observation_count, expected.observations.len() as u64);
        assert_eq!((status.backlog.count, status.lost.len()), (expected.backlog_count, 0));
        let list_sizes = |storage: &Storage| [storage.custody_bytes, storage.cache_bytes, storage.partial_bytes];
        assert_eq!(list_sizes(&status.storage), list_sizes(&expected.storage));
        let intents = client.list_intents().await.unwrap().intents;
        assert_eq!(to_value(intents).unwrap(), to_value(&expected.intents).unwrap());
        let query = serde_json::from_str(r#"{"area": "valley", "select": "all"}"#).unwrap();
        let listed = client.query_area(&query).await.unwrap().features;
        for observation in &expected.observations {
            let actual = client.get_observation(&observation.header.id).await.unwrap();
            assert_eq!(to_value(&actual.header).unwrap(), to_value(&observation.header).unwrap());
            // A lease expires, so only the receipts decide what must be equal.
            let is_saved = |observation: &Observation| observation.state == cairn_client::State::Saved;
            assert_eq!(is_saved(&actual), is_saved(observation), "{}", actual.header.id);
            client.get_payload(&actual.header).await.unwrap();
            let entry = listed.iter().find(|feature| feature.id == actual.header.id);
            let is_superseded =
                listed.iter().any(|feature| feature.properties.header.supersedes.contains(&actual.header.id));
            let is_marked = entry.map(|feature| !feature.properties.superseded_by.is_empty());
            assert!(is_marked == Some(is_superseded) || actual.header.kind == "unknown_kind", "{}", actual.header.id);
        }
    }
    let log = fs::read_to_string(bundle.join("node.log")).unwrap();
    assert!(!log.contains("rebuilding") && !log.contains("ERROR"), "{log}");
    let inspector = Inspector::open(&bundle.join("data")).unwrap();
    let payloads = inspector.list_payloads().unwrap();
    assert!(payloads.iter().all(|payload| inspector.verify_payload(payload).unwrap()));
    assert_eq!(payloads.iter().filter(|payload| !payload.is_complete).count(), expected_partial_count);
}

#[tokio::test]
async fn released_robots_keep_their_custody_cache_receipts_partials_and_intents() {
    check_released_node("robot", 1).await;
    check_released_node("other", 0).await;
}

#[tokio::test]
async fn a_released_satellite_keeps_its_custody_cache_receipts_and_partials() {
    check_released_node("satellite", 1).await;
}

#[tokio::test]
async fn released_stations_keep_their_archive_receipts_and_partials() {
    check_released_node("north", 1).await;
    check_released_node("south", 0).await;
}
