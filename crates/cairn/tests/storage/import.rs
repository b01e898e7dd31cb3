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
