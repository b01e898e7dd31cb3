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

#[test]
fn import_reads_both_the_data_and_the_packs_of_one_directory() {
    let directory = tempfile::tempdir().unwrap();
    let north = NodeProcess::start(&copy_wiped_bundle("north", directory.path()));
    let south = copy_bundle(RELEASE, "south", directory.path());
    for entry in fs::read_dir(south.join("archive")).unwrap().flatten() {
        fs::rename(entry.path(), south.join(entry.file_name())).unwrap();
    }
    let (is_success, output) = run_import(&south, &north);
    assert!(is_success, "{output}");
}

/// Returns an archive whose manifest has the fixture's retraction, and the number of that manifest.
async fn prepare_archive(directory: &Path) -> (PathBuf, u64) {
    let archive = copy_bundle(RELEASE, "south", directory).join("archive");
    let south = NodeProcess::start(archive.parent().unwrap());
    let number = south.build_client().get_status().await.unwrap().manifest_number;
    let has_manifest = || {
        let mut entries = fs::read_dir(archive.join("manifests")).into_iter().flatten().flatten();
        entries.any(|entry| entry.path().extension().is_some_and(|extension| extension == "records"))
    };
    assert!((0..6000).any(|_| (std::thread::sleep(std::time::Duration::from_millis(10)), has_manifest()).1));
    (archive, number)
}

#[tokio::test]
async fn a_station_that_is_rebuilt_from_an_archive_alone_applies_its_manifest() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (archive, expected_number) = prepare_archive(directories[0].path()).await;
    let [south, north] = ["south", "north"].map(|name| copy_wiped_bundle(name, directories[1].path()));
    edit_config(&south, |config| config["archive"]["location"] = archive.to_str().unwrap().into());
    assert_eq!(NodeProcess::start(&south).build_client().get_status().await.unwrap().manifest_number, expected_number);
    let north = NodeProcess::start(&north);
    assert!(north.build_client().get_status().await.unwrap().manifest_number < expected_number);
    assert!(run_on_bundle("import", &archive, &["--url", &north.url, "--token", &north.token]).0);
    assert_eq!(north.build_client().get_status().await.unwrap().manifest_number, expected_number);
}

#[tokio::test]
async fn a_copied_archive_gives_every_page_of_its_manifest_whichever_file_is_the_latest() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (archive, number) = prepare_archive(directories[0].path()).await;
    let partial = fs::read(get_release_directory(RELEASE).join("first-manifest.records")).unwrap();
    let path = archive.join(format!("manifests/{number}.{}.0.records", blake3::hash(&partial)));
    fs::write(&path, partial).unwrap();
    let later_time = std::time::SystemTime::now() + std::time::Duration::from_secs(60);
    fs::File::open(path).unwrap().set_modified(later_time).unwrap();

    let [south, north] = ["south", "north"].map(|name| copy_wiped_bundle(name, directories[1].path()));
    let north = NodeProcess::start(&north);
    let (is_success, output) = run_import(&archive, &north);
    assert!(is_success, "{output}");
    edit_config(&south, |config| config["archive"]["location"] = archive.to_str().unwrap().into());
    for station in [north, NodeProcess::start(&south)] {
        assert_eq!(station.build_client().get_status().await.unwrap().manifest_number, number);
    }
}

#[tokio::test]
async fn import_fails_while_the_station_lacks_a_change_of_a_diverged_manifest() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (archive, _) = prepare_archive(directories[0].path()).await;
    let north = NodeProcess::start(&copy_wiped_bundle("north", directories[1].path()));
    let (original, restored) = (get_release_directory(RELEASE).join("fleet"), directories[2].path());
    let run_fleet_command = |arguments: &[&str]| {
        let mut command = std::process::Command::new(BINARY);
        command.env("CAIRN_FLEET", restored).env("CAIRN_URL", &north.url).env("CAIRN_TOKEN", &north.token);
        let output = command.arg("fleet").args(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    fs::copy(original.join("operator.key"), restored.join("operator.key")).unwrap();
    [&["pull"][..], &["set-address", "south", "127.0.0.1:9"], &["publish"]].into_iter().for_each(run_fleet_command);
    let (is_success, output) = run_import(&archive, &north);
    assert!(!is_success && output.contains("lacks these changes") && output.contains("retract "), "{output}");

    fs::copy(original.join("manifest.records"), restored.join("manifest.records")).unwrap();
    [&["pull"][..], &["publish"]].into_iter().for_each(run_fleet_command);
    let (is_success, output) = run_import(&archive, &north);
    assert!(is_success, "{output}");
}

#[test]
fn import_asks_for_the_archive_of_a_station_whose_index_is_lost() {
    let directory = tempfile::tempdir().unwrap();
    let north = NodeProcess::start(&copy_wiped_bundle("north", directory.path()));
    let south = copy_bundle(RELEASE, "south", directory.path());
    // The start of this release records the total size, without which the import fails anyway.
    drop(NodeProcess::start(&south));
    for name in ["index.sqlite", "index.sqlite-wal", "index.sqlite-shm"] {
        fs::remove_file(south.join("data").join(name)).unwrap();
    }
    let (is_success, output) = run_import(&south, &north);
    assert!(!is_success && output.contains("also import the location"), "{output}");
    // Neither a path without the bundle nor another archive hides that.
    let (disk, other_archive) = (directory.path().join("disk"), tempfile::tempdir().unwrap());
    fs::rename(south.join("data"), &disk).unwrap();
    let other_archive = copy_bundle(RELEASE, "south", other_archive.path()).join("archive");
    let mut claim: serde_json::Value =
        serde_json::from_slice(&fs::read(other_archive.join("cairn-archive.json")).unwrap()).unwrap();
    claim["id"] = "other".into();
    fs::write(other_archive.join("cairn-archive.json"), claim.to_string()).unwrap();
    for other_sources in [&[][..], &[other_archive.to_str().unwrap()]] {
        let options = [other_sources, &["--url", &north.url, "--token", &north.token]].concat();
        let (is_success, output) = run_on_bundle("import", &disk, &options);
        assert!(!is_success && output.contains("also import the location"), "{output}");
    }
    fs::rename(&disk, south.join("data")).unwrap();
    let archive = south.join("archive");
    let options = [archive.to_str().unwrap(), "--url", &north.url, "--token", &north.token];
    let (is_success, output) = run_on_bundle("import", &south, &options);
    assert!(is_success, "{output}");
}

#[tokio::test]
async fn import_fails_for_a_copy_that_ends_before_the_log_and_the_generation() {
    let directory = tempfile::tempdir().unwrap();
    let north = NodeProcess::start(&copy_wiped_bundle("north", directory.path()));
    let robot = copy_wiped_bundle("robot", directory.path());
    assert!(run_on_bundle("repair", &robot, &[]).0);
    put_payload(&NodeProcess::start(&robot).build_client(), vec![1; 5000]).await.unwrap();
    for name in ["index.sqlite-wal", "index.sqlite-shm", "generation", "segments/00000000"] {
        fs::remove_file(robot.join("data").join(name)).unwrap();
    }
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("may lack records"), "{output}");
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

#[test]
fn import_fails_if_the_configured_directory_is_that_of_a_successor_or_of_the_station_itself() {
    let directory = tempfile::tempdir().unwrap();
    let (north, robot) = prepare_import(directory.path());
    let (is_success, output) = run_import(&directory.path().join("north"), &north);
    assert!(!is_success && output.contains("the station's own data directory"), "{output}");

    drop(NodeProcess::start(&robot));
    let disk = directory.path().join("disk");
    fs::rename(robot.join("data"), &disk).unwrap();
    edit_config(&robot, |config| config["data_directory"] = disk.to_str().unwrap().into());
    assert!(run_import(&robot, &north).0);
    fs::create_dir_all(robot.join("data/segments")).unwrap();
    fs::copy(get_release_directory("6ddc201").join("fleet/ca.crt"), robot.join("ca.crt")).unwrap();
    let (is_success, output) = run_import(&robot, &north);
    assert!(!is_success && output.contains("of that fleet"), "{output}");
}

#[test]
fn import_goes_on_past_the_observations_that_are_in_an_unreachable_archive() {
    let directory = tempfile::tempdir().unwrap();
    let [robot, south] = ["robot", "south"].map(|name| copy_bundle(RELEASE, name, directory.path()));
    let archive = directory.path().join("detached");
    drop(NodeProcess::start(&south));
    fs::rename(south.join("archive"), &archive).unwrap();
    let south = NodeProcess::start(&south);
    let (is_success, output) =
        run_on_bundle("import", &archive, &[robot.to_str().unwrap(), "--url", &south.url, "--token", &south.token]);
    assert!(!is_success && output.contains("skipped: id ") && !output.contains("Imported 0 "), "{output}");
}
