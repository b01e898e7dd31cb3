//! Packs that a station wrote into the empty mount point of its archive.

use std::fs;
use std::path::PathBuf;

use cairn_archive::ArchiveSettings;

use crate::claims::{connect_directory, connect_with_settings};
use crate::fixture::*;
use crate::support::*;

#[test]
fn a_station_that_is_stopped_during_the_mount_keeps_the_payloads_that_it_hides() {
    check_mount_while_stopped(&[]);
}

#[test]
fn a_station_that_cannot_link_its_packs_writes_nothing_into_an_empty_mount_point() {
    // One bundle is not writable, and the other is on another mount.
    for bundle in [PathBuf::from("/dev/null/bundle"), "/dev/shm".into()] {
        let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
        let other_mount = tempfile::tempdir_in(&bundle);
        let [mount_point, volume] = ["archive", "volume"].map(|name| root.path().join(name));
        [&mount_point, &volume].into_iter().for_each(|path| fs::create_dir(path).unwrap());
        connect_directory(&Disk::new(STATION), &volume, "north").unwrap().pack_separately(0..3);
        let bundle = other_mount.as_ref().map_or(bundle, |directory| directory.path().into());
        let settings =
            ArchiveSettings { binding_directories: vec![root.path().into(), bundle], ..create_settings("north") };
        let station = connect_with_settings(&disk, &mount_point, settings.clone()).unwrap();
        station.receive_samples(3..5);
        let _ = station.upload_packs(true);
        assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);
        assert!(station.archive.connect_location().unwrap_err().to_string().contains("may be an empty mount point"));
        assert!(station.archive.has_unindexed_packs().unwrap());
        drop(station);

        fs::rename(&volume, &mount_point).unwrap();
        let station = connect_with_settings(&disk, &mount_point, settings).unwrap();
        station.pack_everything();
        station.verify_packs().unwrap();
        station.check_samples(0..5);
        assert_eq!(station.store.read_archive_state().unwrap().packed_count, 5);
    }
}

#[test]
#[should_panic(expected = "the packs beneath the mount are lost")]
fn a_mount_point_that_has_passed_for_an_archive_loses_no_payload_without_links() {
    check_mount_while_stopped(&["/dev/null/bundle".into()]);
}

/// The last of `other_directories`, if any, is the bundle.
fn check_mount_while_stopped(other_directories: &[std::path::PathBuf]) {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [mount_point, volume, hidden] = ["archive", "volume", "hidden"].map(|name| root.path().join(name));
    [&mount_point, &volume].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    connect_directory(&Disk::new(STATION), &volume, "north").unwrap().pack_separately(0..3);
    if !other_directories.is_empty() {
        // As release 0.3.0 has, or a station that sees the mount point through a container's bind mount.
        connect_directory(&disk, &mount_point, "north").unwrap();
    }
    let binding_directories = [&[root.path().into()], other_directories].concat();
    let settings = ArchiveSettings { binding_directories, ..create_settings("north") };
    let station = connect_with_settings(&disk, &mount_point, settings.clone()).unwrap();
    station.pack_separately(3..5);
    station.check_samples(3..5);
    drop(station);

    fs::rename(&mount_point, hidden).unwrap();
    fs::rename(&volume, &mount_point).unwrap();
    let station = connect_with_settings(&disk, &mount_point, settings).unwrap();
    station.connect_archive().unwrap();
    station.verify_packs().unwrap();
    station.check_samples(0..3);
    let unreadable = (3..5).filter(|sequence| check_sample(&station.store, &create_sample(*sequence)).is_err());
    assert_eq!(Vec::from_iter(unreadable), [0; 0], "the packs beneath the mount are lost");
}

#[test]
fn a_start_frees_the_space_of_a_pack_that_was_deleted_from_the_archive() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [location, bundle] = ["archive", "bundle"].map(|name| root.path().join(name));
    [&location, &bundle].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    let settings = ArchiveSettings { binding_directories: vec![bundle.clone()], ..create_settings("north") };
    let names = connect_with_settings(&disk, &location, settings.clone()).unwrap().pack_separately(1..3);
    let (path, initial_bytes) = (location.join(names[0].as_ref()), measure_disk_bytes(&bundle));
    let deleted_bytes = measure_disk_bytes(&path);
    fs::remove_file(path).unwrap();
    connect_with_settings(&disk, &location, settings).unwrap();
    assert_eq!(measure_disk_bytes(&bundle), initial_bytes - deleted_bytes);
}

#[test]
fn an_unreadable_hidden_pack_blocks_neither_the_archive_nor_the_other_hidden_packs() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [mount_point, volume, hidden] = ["archive", "volume", "hidden"].map(|name| root.path().join(name));
    [&mount_point, &volume].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    connect_directory(&Disk::new(STATION), &volume, "north").unwrap().pack_separately(0..3);
    fs::create_dir(mount_point.join("packs")).unwrap();
    // The last directory, which takes the links, does not exist.
    let binding_directories = vec![root.path().into(), "/dev/null/bundle".into()];
    let settings = ArchiveSettings { binding_directories, ..create_settings("north") };
    let station = connect_with_settings(&disk, &mount_point, settings).unwrap();
    let names = station.pack_separately(3..5);
    fs::rename(&mount_point, &hidden).unwrap();
    fs::rename(&volume, &mount_point).unwrap();
    let (path, moved_path) = (hidden.join(names[0].as_ref()), root.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();

    assert_eq!(station.archive.connect_location().unwrap(), None);
    station.archive.synchronize_index().unwrap();
    station.verify_packs().unwrap();
    station.check_samples([0, 1, 2, 4]);
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(station.archive.connect_location().unwrap(), None);
    station.verify_packs().unwrap();
    station.check_samples(0..5);
}

#[test]
fn the_links_in_a_reused_bundle_directory_bring_in_no_pack_of_another_fleet() {
    let root = tempfile::tempdir().unwrap();
    let [old, new, bundle] = ["old", "new", "bundle"].map(|name| root.path().join(name));
    [&old, &new, &bundle].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    let mut settings = ArchiveSettings { binding_directories: vec![bundle], ..create_settings("north") };
    let (old_disk, disk) = (Disk::new(STATION), Disk::new(STATION));
    let names = connect_with_settings(&old_disk, &old, settings.clone()).unwrap().pack_separately(0..2);
    settings.owner.fleet = "other fleet".into();
    let station = connect_with_settings(&disk, &new, settings).unwrap();
    station.verify_packs().unwrap();
    assert_eq!(station.store.read_archive_state().unwrap().packed_count, 0);
    assert_eq!(Vec::from_iter(names.iter().map(|name| count_links(&old.join(name.as_ref())))), [1, 1]);
}

fn count_links(path: &std::path::Path) -> u64 {
    std::os::unix::fs::MetadataExt::nlink(&path.metadata().unwrap())
}

#[test]
fn a_start_keeps_only_the_links_to_the_packs_of_its_location() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [old, new, bundle] = ["old", "new", "bundle"].map(|name| root.path().join(name));
    [&old, &new, &bundle].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    let settings = ArchiveSettings { binding_directories: vec![bundle], ..create_settings("north") };
    let names = connect_with_settings(&disk, &old, settings.clone()).unwrap().pack_separately([0]);
    let path = old.join(names[0].as_ref());
    connect_with_settings(&disk, &old, settings.clone()).unwrap();
    assert_eq!(count_links(&path), 2);
    copy_directory(&old, &new);
    connect_with_settings(&disk, &new, settings).unwrap().check_samples([0]);
    assert_eq!(count_links(&path), 1, "deleting the old directory would free no space");
}
