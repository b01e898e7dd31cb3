//! `cairn repair`, and starts on damaged directories of release 75d6e7e.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use cairn_store::Inspector;

use crate::support::*;

/// Returns whether the command succeeded, and all its output.
fn run_repair(bundle: &Path, options: &[&str]) -> (bool, String) {
    let output = Command::new(BINARY).arg("repair").arg(bundle).args(options).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Damages the payload of 100,000 bytes in the released robot's custody, and returns the start of its id.
fn corrupt_unsaved_payload(bundle: &Path) -> String {
    let inspector = Inspector::open(&bundle.join("data")).unwrap();
    let payload = inspector.list_payloads().unwrap().into_iter().find(|payload| payload.size_bytes == 100_000).unwrap();
    let (path, offset) = inspector.locate_byte(&payload, 70_000);
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"damage", offset).unwrap();
    inspector.read_envelope(&payload).unwrap().id().to_string()[..16].into()
}

#[tokio::test]
async fn repair_restores_a_directory_without_identity_or_index_and_names_the_loss() {
    let directory = tempfile::tempdir().unwrap();
    let bundle = copy_released_bundle("robot", directory.path());
    assert_eq!(run_repair(&bundle, &["--check"]), (true, "9 payload(s) are intact.\n".into()));
    let lost_id = corrupt_unsaved_payload(&bundle);
    let (is_success, output) = run_repair(&bundle, &["--check"]);
    assert!(!is_success && output.contains(&lost_id), "{output}");

    fs::write(bundle.join("data/store.json"), "").unwrap();
    fs::remove_file(bundle.join("data/index.sqlite")).unwrap();
    let refusal = Command::new(BINARY).arg("node").arg(&bundle).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("cairn repair"), "{refusal:?}");
    let (is_success, output) = run_repair(&bundle, &[]);
    assert!(is_success && output.contains(&format!("lost here: id {lost_id}")), "{output}");
    assert_eq!(run_repair(&bundle, &["--check"]), (true, "8 payload(s) are intact.\n".into()));

    let node = NodeProcess::start(&bundle);
    let status = node.build_client().get_status().await.unwrap();
    assert_eq!((status.observation_count, &status.lost), (7, &vec![lost_id]));
    assert!(status.warnings.iter().any(|warning| warning.contains("quarantine/ holds 1 ")), "{status:?}");
    let (is_success, output) = run_repair(&bundle, &[]);
    assert!(!is_success && output.contains("in use by another process"), "{output}");
}

#[test]
fn repair_refuses_the_directory_of_another_node() {
    let directory = tempfile::tempdir().unwrap();
    let [bundle, _] = ["robot", "other"].map(|name| copy_released_bundle(name, directory.path()));
    edit_config(&bundle, |config| config["data_directory"] = "../other/data".into());
    let (is_success, output) = run_repair(&bundle, &[]);
    assert!(!is_success && output.contains("belongs to node"), "{output}");
}

#[tokio::test]
async fn the_upgrade_keeps_no_damage_of_an_index_without_checksums() {
    for sql in ["UPDATE alias_words SET stored = stored | 1024", "UPDATE tiles SET tile = tile + 4096"] {
        let directory = tempfile::tempdir().unwrap();
        let bundle = copy_released_bundle("south", directory.path());
        rusqlite::Connection::open(bundle.join("data/index.sqlite")).unwrap().execute(sql, []).unwrap();
        let node = NodeProcess::start(&bundle);
        let client = node.build_client();
        assert_eq!(client.get_status().await.unwrap().observation_count, 6, "{sql}");
        let query = serde_json::from_str(r#"{"area": "valley", "select": "all"}"#).unwrap();
        assert_eq!(client.query_area(&query).await.unwrap().features.len(), 6, "{sql}");
    }
}

#[tokio::test]
async fn a_robot_without_its_segment_reports_its_unsaved_observations_as_lost_at_every_start() {
    let directory = tempfile::tempdir().unwrap();
    let bundle = copy_released_bundle("robot", directory.path());
    fs::remove_file(bundle.join("data/segments/00000000")).unwrap();
    for _ in 0..2 {
        let node = NodeProcess::start(&bundle);
        let status = node.build_client().get_status().await.unwrap();
        assert_eq!((status.observation_count, status.lost.len()), (0, 2), "{status:?}");
    }
}

#[tokio::test]
async fn a_running_node_of_any_role_serves_its_payloads_again_when_their_file_returns() {
    let check_node = async |name| {
        let directory = tempfile::tempdir().unwrap();
        let bundle = copy_released_bundle(name, directory.path());
        let node = NodeProcess::start(&bundle);
        let client = node.build_client();
        let query = serde_json::from_str(r#"{"area": "valley", "select": "all"}"#).unwrap();
        let features = client.query_area(&query).await.unwrap().features;
        assert!(!features.is_empty(), "{name}");
        let expected_count = client.get_status().await.unwrap().observation_count;
        let path = bundle.join("data/segments/00000000");
        let bytes = std::fs::read(&path).unwrap();
        std::fs::write(&path, []).unwrap();
        for feature in &features {
            client.get_payload(&feature.properties.header).await.unwrap_err();
        }
        std::fs::write(&path, bytes).unwrap();
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(120);
        for feature in &features {
            while let Err(error) = client.get_payload(&feature.properties.header).await {
                assert!(std::time::Instant::now() < deadline, "{name}: {error}");
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        }
        // The store serves a restored payload before the state machine, which writes the status, has heard of it.
        while let count = client.get_status().await.unwrap().observation_count
            && count != expected_count
        {
            assert!(std::time::Instant::now() < deadline, "{name}: count {count}, expected_count {expected_count}");
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    futures_util::future::join_all(["robot", "satellite", "north"].map(check_node)).await;
}
