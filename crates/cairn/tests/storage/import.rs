//! `cairn import` of data directories that lack some of what their index lists, and of an archive's manifest.

use std::fs;
use std::path::{Path, PathBuf};

use crate::support::*;

const RELEASE: &str = "051559b";

/// Returns the bundle with a new disk, and with the manifest from before the fixture's retraction.
fn copy_wiped_bundle(name: &str, directory: &Path) -> PathBuf {
    let bundle = copy_bundle(RELEASE, name, directory);
    fs::remove_dir_all(bundle.join("data")).unwrap();
    fs::copy(get_release_directory(RELEASE).join("first-manifest.records"), bundle.join("manifest.records")).unwrap();
    cairn_node::fleet::initialize_data_directory(&bundle).unwrap();
    bundle
}

#[tokio::test]
async fn import_reports_what_the_index_lists_until_another_source_supplies_it() {
    let directory = tempfile::tempdir().unwrap();
    let north = NodeProcess::start(&copy_wiped_bundle("north", directory.path()));
    let connection = ["--url", &north.url, "--token", &north.token];
    let [robot, south] = ["robot", "south"].map(|name| copy_bundle(RELEASE, name, directory.path()));
    let (is_success, output) = run_on_bundle("import", &south, &connection);
    assert!(!is_success && output.contains("8 observation(s) are only in"), "{output}");
    let archive = south.join("archive");
    let (is_success, output) =
        run_on_bundle("import", &south, &[&connection[..], &[archive.to_str().unwrap()]].concat());
    assert!(is_success && output.contains("Imported 8 "), "{output}");

    fs::remove_file(robot.join("data/segments/00000000")).unwrap();
    fs::remove_file(robot.join("data/index.sqlite-shm")).unwrap();
    let (is_success, output) = run_on_bundle("import", &robot, &connection);
    assert!(!is_success && output.matches("not in its segments").count() == 2, "{output}");
}

#[tokio::test]
async fn a_station_that_is_rebuilt_from_an_archive_alone_applies_its_manifest() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let archive = copy_bundle(RELEASE, "south", directories[0].path()).join("archive");
    let south = NodeProcess::start(archive.parent().unwrap());
    let expected_number = south.build_client().get_status().await.unwrap().manifest_number;
    let has_manifest = || {
        let mut entries = fs::read_dir(archive.join("manifests")).into_iter().flatten().flatten();
        entries.any(|entry| entry.path().extension().is_some_and(|extension| extension == "records"))
    };
    assert!((0..6000).any(|_| (std::thread::sleep(std::time::Duration::from_millis(10)), has_manifest()).1));
    drop(south);

    let [south, north] = ["south", "north"].map(|name| copy_wiped_bundle(name, directories[1].path()));
    edit_config(&south, |config| config["archive"]["location"] = archive.to_str().unwrap().into());
    assert_eq!(NodeProcess::start(&south).build_client().get_status().await.unwrap().manifest_number, expected_number);
    let north = NodeProcess::start(&north);
    assert!(north.build_client().get_status().await.unwrap().manifest_number < expected_number);
    assert!(run_on_bundle("import", &archive, &["--url", &north.url, "--token", &north.token]).0);
    assert_eq!(north.build_client().get_status().await.unwrap().manifest_number, expected_number);
}

/// Returns a running station without observations, and a robot's bundle whose data directory has some.
fn prepare_import(directory: &Path) -> (NodeProcess, PathBuf) {
    (NodeProcess::start(&copy_wiped_bundle("north", directory)), copy_bundle(RELEASE, "robot", directory))
}

fn run_import(source: &Path, station: &NodeProcess) -> (bool, String) {
    run_on_bundle("import", source, &["--url", &station.url, "--token", &station.token])
}

/// Inverts the byte at `offset` from the start of the last record in the first segment.
fn corrupt_last_record(data_directory: &Path, offset: usize) {
    let path = data_directory.join("segments/00000000");
    let mut bytes = fs::read(&path).unwrap();
    let identity: serde_json::Value =
        serde_json::from_slice(&fs::read(data_directory.join("store.json")).unwrap()).unwrap();
    let nonce = identity["nonce"].as_u64().unwrap().to_be_bytes();
    let start = bytes.windows(nonce.len()).rposition(|window| window == nonce).unwrap();
    bytes[start + offset] ^= 0xFF;
    fs::write(path, bytes).unwrap();
}

#[test]
fn import_reads_the_configured_data_directory_and_fails_without_it() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    let (disk, detached) = (directory.path().join("disk"), directory.path().join("detached"));
    fs::rename(robot.join("data"), &detached).unwrap();
    cairn_node::fleet::initialize_data_directory(&robot).unwrap();
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("no node has run on"), "{output}");
    edit_config(&robot, |config| config["data_directory"] = disk.to_str().unwrap().into());
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("has no store of node"), "{output}");
    fs::rename(detached, disk).unwrap();
    let (is_success, output) = run_import(&robot, &north);
    assert!(is_success && !output.contains("Imported 0 "), "{output}");
}

#[test]
fn import_replaces_a_copy_that_the_station_lists_but_cannot_serve() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    assert!(run_import(&robot, &north).0);
    corrupt_last_record(&directory.path().join("north/data"), 40);
    let (is_success, output) = run_import(&robot, &north);
    assert!(is_success && output.contains("Imported 1 "), "{output}");
}

#[test]
fn import_reports_a_damaged_head_without_an_index_and_in_the_quarantine() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    corrupt_last_record(&robot.join("data"), 40);
    ["", "-wal", "-shm"]
        .iter()
        .for_each(|suffix| drop(fs::remove_file(robot.join(format!("data/index.sqlite{suffix}")))));
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("are in no record"), "{output}");
    assert!(run_on_bundle("repair", &robot, &[]).0);
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("is not signed"), "{output}");
}

#[test]
fn import_fails_without_a_configured_directory_that_is_also_named_data() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    edit_config(&robot, |config| {
        config["data_directory"] = directory.path().join("disk/data").to_str().unwrap().into();
    });
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("has no store of node"), "{output}");
}

#[tokio::test]
async fn import_reports_the_losses_that_only_the_robots_status_lists() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    let path = robot.join("data/segments/00000000");
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, vec![0; bytes.len()]).unwrap();
    let process = NodeProcess::start(&robot);
    let lost_count = process.build_client().get_status().await.unwrap().lost.len();
    assert!(lost_count > 0);
    // The robot's own records take over the losses from the store.
    let is_taken_over = || {
        let index = cairn_store::IndexView::open(&robot.join("data")).unwrap().unwrap();
        index.list_lost_aliases().is_ok_and(|aliases| aliases.is_empty())
    };
    assert!((0..6000).any(|_| (std::thread::sleep(std::time::Duration::from_millis(10)), is_taken_over()).1));
    drop(process);
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.matches("has lost alias").count() == lost_count, "{output}");
}

#[test]
fn import_reports_a_cached_record_that_it_cannot_verify_without_an_index() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    for suffix in ["", "-wal", "-shm"] {
        let _ = fs::remove_file(robot.join(format!("data/index.sqlite{suffix}")));
    }
    let path = robot.join("data/segments/00000000");
    let mut bytes = fs::read(&path).unwrap();
    // The first record gets the mark of cache, and wrong bytes after its envelope.
    let envelope_bytes = usize::from(u16::from_be_bytes([bytes[17], bytes[18]]));
    bytes[8] = 0xCA;
    bytes[19 + envelope_bytes..][..512].iter_mut().for_each(|byte| *byte ^= 0xFF);
    fs::write(path, bytes).unwrap();
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("is incomplete or damaged"), "{output}");
}

#[test]
fn import_reports_a_segment_that_is_missing_with_the_index() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    for name in ["index.sqlite", "index.sqlite-wal", "index.sqlite-shm", "segments/00000000"] {
        let _ = fs::remove_file(robot.join("data").join(name));
    }
    fs::write(robot.join("data/segments/00000001"), [0; 4096]).unwrap();
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("segment 0 is missing"), "{output}");
}

#[test]
fn import_fails_for_a_zeroed_segment_of_the_previous_release_whose_index_is_lost() {
    let directory = tempfile::tempdir().unwrap();
    let north = NodeProcess::start(&copy_wiped_bundle("north", directory.path()));
    let robot = copy_bundle("4119570", "robot", directory.path());
    for name in ["index.sqlite", "index.sqlite-wal", "index.sqlite-shm"] {
        fs::remove_file(robot.join("data").join(name)).unwrap();
    }
    let path = robot.join("data/segments/00000000");
    fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("may lack records"), "{output}");
}
