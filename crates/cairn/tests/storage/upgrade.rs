//! `cairn node --check`, and the migration of an archive's index.

use std::fs;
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
