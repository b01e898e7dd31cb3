//! `cairn node --check`, and the migration of an archive's index.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use cairn_model::fleet::Fleet;
use cairn_node::fleet::Bundle;
use cairn_store::{Store, StoreConfig};

use crate::support::*;

#[test]
fn the_check_changes_no_file_and_lists_the_retraction_that_a_stamp_hid() {
    for release in RELEASES {
        for name in ["robot", "south"] {
            let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let [bundle, original] =
                directories.each_ref().map(|directory| copy_bundle(release, name, directory.path()));
            let (is_success, output) = run_on_bundle("node", &bundle, &["--check"]);
            assert!(is_success && output.contains("migrates the index"), "{output}");
            if name == "south" {
                assert_eq!(output.matches("becomes retracted").count(), usize::from(release == "051559b"), "{output}");
            }
            assert!(Command::new("diff").arg("-r").args([&bundle, &original]).status().unwrap().success());
        }
    }
}

#[test]
fn the_check_refuses_an_archive_location_that_a_start_would_refuse() {
    let directory = tempfile::tempdir().unwrap();
    let (bundle, archive) = (copy_released_bundle("north", directory.path()), directory.path().join("new-archive"));
    let table = format!("archive.location = {archive:?}");
    edit_config(&bundle, |config| config.extend(table.parse::<toml::Table>().unwrap()));
    let check_refusal = |expected: &str| {
        for options in [&["--check"][..], &[]] {
            let (is_success, output) = run_on_bundle("node", &bundle, options);
            assert!(!is_success && output.contains(expected), "{options:?}: {output}");
        }
    };
    check_refusal("it is not an existing directory");
    fs::create_dir(&archive).unwrap();
    let claim_path = archive.join("cairn-archive.json");
    fs::write(&claim_path, r#"{"format": 1, "node": "west", "fleet": "00", "id": "1"}"#).unwrap();
    check_refusal("it belongs to node \"west\" of another fleet");

    fs::remove_file(claim_path).unwrap();
    assert!(run_on_bundle("node", &bundle, &["--check"]).0);
    assert_eq!(fs::read_dir(&archive).unwrap().count(), 0);
    drop(NodeProcess::start(&bundle));
    // An archive that has worked before never prevents a start.
    fs::remove_dir_all(&archive).unwrap();
    assert!(run_on_bundle("node", &bundle, &["--check"]).0);
}

#[tokio::test]
async fn an_unknown_tuning_key_is_a_warning_of_the_status_and_of_a_check_beside_the_node() {
    let directory = tempfile::tempdir().unwrap();
    let bundle = copy_released_bundle("robot", directory.path());
    edit_config(&bundle, |config| config.extend("tuning.use_second_copies = true".parse::<toml::Table>().unwrap()));
    let node = NodeProcess::start(&bundle);
    assert!(node.build_client().get_status().await.unwrap().warnings.concat().contains("use_second_copies"));
    let (is_success, output) = run_on_bundle("node", &bundle, &["--check"]);
    assert!(is_success && output.contains("use_second_copies") && !output.contains("migrates"), "{output}");
    drop(node);
    fs::remove_dir_all(bundle.join("data")).unwrap();
    assert!(!run_on_bundle("node", &bundle, &["--check"]).0);
}

#[test]
fn the_packs_that_the_previous_release_adopted_unread_become_unverified() {
    let directory = tempfile::tempdir().unwrap();
    let Bundle { config, id, assembler, .. } =
        Bundle::load(&copy_bundle("051559b", "south", directory.path())).unwrap();
    let (store, _) =
        Store::open(&StoreConfig::new(config.data_directory, id, assembler.get_fleet(), config.storage_bytes)).unwrap();
    assert_eq!((store.read_unverified_aliases().unwrap().len(), store.measure_capacity().packed_count), (6, 8));
}

/// Release 0.3.0 has left the same rows in no block, if the bundle's manifest lacked their kind.
#[test]
fn headers_that_a_migration_could_not_index_are_indexed_once_the_manifest_has_their_kinds() {
    let count_headers = |kind_counts: &[usize]| {
        let directory = tempfile::tempdir().unwrap();
        let Bundle { config, id, assembler, .. } =
            Bundle::load(&copy_bundle("051559b", "south", directory.path())).unwrap();
        let count_under_kinds = |kind_count: &usize| {
            let mut fleet = Fleet::clone(&assembler.get_fleet());
            fleet.model.kinds.truncate(*kind_count);
            let store_config = StoreConfig::new(&config.data_directory, id, fleet.into(), config.storage_bytes);
            let blocks = Store::open(&store_config).unwrap().1.headers.blocks;
            blocks.iter().map(|(_, block)| block.get_header_bits().count_ones()).sum::<u32>()
        };
        kind_counts.iter().map(count_under_kinds).collect::<Vec<_>>()
    };
    let expected = count_headers(&[usize::MAX])[0];
    assert!(expected > 0);
    assert_eq!(count_headers(&[0, usize::MAX, usize::MAX]), [0, expected, expected]);
}

#[test]
fn a_migration_deletes_the_summaries_without_footprints_and_the_marks_that_covered_them() {
    for (release, has_footprints) in [("4119570", false), ("6ddc201", true)] {
        let directory = tempfile::tempdir().unwrap();
        let Bundle { config, id, assembler, .. } =
            Bundle::load(&copy_bundle(release, "other", directory.path())).unwrap();
        let count_rows = |table: &str| {
            let index = rusqlite::Connection::open(config.data_directory.join("index.sqlite")).unwrap();
            index.query_row(&format!("SELECT count(*) FROM {table}"), [], |row| row.get::<_, u32>(0)).unwrap()
        };
        let store_config = StoreConfig::new(&config.data_directory, id, assembler.get_fleet(), config.storage_bytes);
        let headers = Store::open(&store_config).unwrap().1.headers;
        let blocks = || headers.blocks.iter().map(|(_, block)| block);
        assert_eq!(blocks().any(|block| block.summary_bits != 0), has_footprints, "{release}");
        assert_eq!(count_rows("header_summaries"), if has_footprints { 3 } else { 0 }, "{release}");
        assert_eq!(headers.marks.marks.is_empty(), !has_footprints, "{release}");
        let header_count: u32 = blocks().map(|block| block.get_header_bits().count_ones()).sum();
        assert!(header_count > 0 && header_count == count_rows("headers"), "{release} has {header_count} headers");
    }
}

/// A bundle of release 0.3.0 has no `received.records`, so only the index has the later manifests.
#[tokio::test]
async fn the_first_start_or_repair_takes_back_the_quarantined_record_of_a_later_robot() {
    for is_repair in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (station, fleet) = (copy_bundle("4119570", "north", directory.path()), directory.path().join("fleet"));
        let released_fleet = get_release_directory("4119570").join("fleet");
        assert!(Command::new("cp").arg("-r").args([&released_fleet, &fleet]).status().unwrap().success());
        let run_fleet_command = |arguments: &[&str]| {
            let output = Command::new(BINARY).arg("fleet").args(arguments).env("CAIRN_FLEET", &fleet).output().unwrap();
            assert!(output.status.success(), "{output:?}");
        };
        run_fleet_command(&["add", "later", "--role", "robot", "--storage-gb", "1"]);
        let node = NodeProcess::start(&station);
        run_fleet_command(&["publish", "--url", &node.url, "--token", &node.token]);
        drop(node);
        let _ = fs::remove_file(station.join("received.records"));

        let robot = fleet.join("bundles/later");
        edit_config(&robot, |config| config["api"]["listen"] = "127.0.0.1:0".into());
        let id = put_payload(&NodeProcess::start(&robot).build_client(), vec![1; 5000]).await.unwrap();
        let quarantined_path = station.join("data/quarantine/unidentified-0-0");
        fs::create_dir_all(quarantined_path.parent().unwrap()).unwrap();
        fs::copy(robot.join("data/segments/00000000"), &quarantined_path).unwrap();

        if is_repair {
            let (is_success, output) = run_on_bundle("repair", &station, &[]);
            assert!(is_success && !quarantined_path.exists(), "{output}");
        }
        let node = NodeProcess::start(&station);
        assert!(!quarantined_path.exists());
        let client = node.build_client();
        client.get_payload(&client.get_observation(&id).await.unwrap().header).await.unwrap();
    }
}

#[test]
fn a_kill_at_any_write_or_sync_of_a_migration_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let copy_station = |name: &str| {
        fs::create_dir(directory.path().join(name)).unwrap();
        copy_bundle("6ddc201", "south", &directory.path().join(name))
    };
    let read_holdings = |bundle: &std::path::Path| {
        let Bundle { config, id, assembler, .. } = Bundle::load(bundle).unwrap();
        let config = StoreConfig::new(config.data_directory, id, assembler.get_fleet(), config.storage_bytes);
        let (store, state) = Store::open(&config).unwrap();
        let epoch_count = rusqlite::Connection::open(config.directory.join("index.sqlite"))
            .and_then(|index| index.query_row("SELECT count(*) FROM epochs", [], |row| row.get::<_, u32>(0)));
        assert!(epoch_count.unwrap() > 1, "the index was rebuilt");
        assert_eq!(store.read_damage_report().unwrap().list_warnings(), [""; 0]);
        (state.held, state.partials, state.held_allocated_bytes, state.headers.blocks)
    };
    let (expected, mut kill_count) = (read_holdings(&copy_station("expected")), 0);
    for (call, step) in [("fsync", 1), ("fdatasync", 1), ("ftruncate", 1), ("pwrite64", 3)] {
        for index in (1..).step_by(step) {
            let bundle = copy_station(&format!("{call}-{index}"));
            // Only the main thread is traced, which opens the store.
            let mut command = Command::new("strace");
            command.args(["-o", "/dev/null", "-e", call, "-e", &format!("inject={call}:signal=KILL:when={index}")]);
            let output = command.args([BINARY, "node", "--exit-on-stdin-close"]).arg(&bundle).output().unwrap();
            if output.status.success() {
                break;
            }
            assert_eq!(output.status.signal(), Some(9), "{output:?}");
            assert_eq!(read_holdings(&bundle), expected, "{call} {index}");
            kill_count += 1;
        }
    }
    assert!(kill_count > 20, "{kill_count}");
}
