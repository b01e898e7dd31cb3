//! Which directories a station accepts as its archive.

use std::fs;
use std::path::Path;

use cairn_archive::{Archive, ArchiveSettings, Bucket, Location};

use crate::fixture::*;
use crate::support::*;

pub fn connect_directory(disk: &Disk, path: &Path, node: &str) -> anyhow::Result<Station> {
    // This confirms a new directory.
    let _ = fs::create_dir(path.join("packs"));
    connect_with_settings(disk, path, create_settings(node))
}

pub fn connect_with_settings(disk: &Disk, path: &Path, settings: ArchiveSettings) -> anyhow::Result<Station> {
    let (store, restored) = disk.restore_store();
    let location = Location::parse(path.to_str().unwrap(), Path::new(""), None, None)?;
    let archive = Archive::new(store.clone(), Bucket::open(location)?, settings);
    archive.connect_at_start().map(|_| Station { archive, store, restored })
}

#[test]
fn a_station_refuses_every_directory_but_its_own_or_a_copy_of_it() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [own, empty, copy] = ["own archive #1 ü", "empty", "copy"].map(|name| root.path().join(name));
    [&own, &empty, &own.join("inner")].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    let station = connect_directory(&disk, &own, "north").unwrap();
    station.receive_samples(0..3);
    station.pack_everything();
    drop(station);
    let check_refusal = |disk: &Disk, path: &Path, node, expected: &str| {
        let message = format!("{:#}", connect_directory(disk, path, node).err().unwrap());
        assert!(message.contains(expected), "{message}");
    };
    check_refusal(&Disk::new(STATION), &own, "south", "belongs to station \"north\"");
    check_refusal(&Disk::new(STATION), &own.join("inner"), "south", "inside the archive");
    check_refusal(&Disk::new(STATION), &root.path().join("mistyped"), "south", "not an existing directory");
    check_refusal(&disk, &empty, "north", "not the archive that this station had");

    copy_directory(&own, &copy);
    fs::remove_file(copy.join("cairn-archive.json")).unwrap();
    check_refusal(&Disk::new(STATION), &copy, "south", "holds packs but no cairn-archive.json");
    connect_directory(&disk, &copy, "north").unwrap().check_samples(0..3);

    // An unmounted directory is an outage, and takes no object.
    fs::rename(&copy, root.path().join("unmounted")).unwrap();
    fs::create_dir(&copy).unwrap();
    let station = connect_with_settings(&disk, &copy, create_settings("north")).unwrap();
    station.receive_samples([3]);
    station.upload_packs(true).unwrap_err();
    assert_eq!((fs::read_dir(&copy).unwrap().count(), station.restored.held.len()), (0, 3));
}

#[test]
fn a_new_disk_finds_its_archive_in_any_order_of_mounting() {
    for has_writable_bundle in [true, false] {
        let (root, old_disk, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION), Disk::new(STATION));
        let [mount_point, volume] = ["archive", "volume"].map(|name| root.path().join(name));
        let binding_directories = Vec::from_iter(has_writable_bundle.then(|| root.path().into()));
        let settings = ArchiveSettings { binding_directories, ..create_settings("north") };
        let start_station = |disk| connect_with_settings(disk, &mount_point, settings.clone()).unwrap();
        fs::create_dir_all(mount_point.join("packs")).unwrap();
        start_station(&old_disk).pack_separately(0..2);
        fs::rename(&mount_point, &volume).unwrap();
        fs::create_dir(&mount_point).unwrap();
        drop(start_station(&disk));
        assert_eq!(fs::read_dir(&mount_point).unwrap().count(), usize::from(!has_writable_bundle), "only a claim");
        fs::remove_dir_all(&mount_point).unwrap();
        fs::rename(&volume, &mount_point).unwrap();
        start_station(&disk).check_samples(0..2);
    }
}

#[test]
fn an_invalid_location_is_refused_without_repeating_a_secret() {
    for (text, endpoint, expected) in [
        ("s3://bucket/north", None, "whole bucket"),
        ("gs://bucket", None, "not supported"),
        ("s3://key:hunter2@bucket", None, "has a user"),
        ("s3://bucket", Some("http://key:hunter2@127.0.0.1:9"), "has a user"),
        ("s3://bucket", Some("127.0.0.1:9"), "not an http"),
        ("directory", Some("http://127.0.0.1:9"), "needs an s3://"),
    ] {
        let message = format!("{:#}", Location::parse(text, Path::new(""), endpoint, None).err().unwrap());
        assert!(message.contains(expected) && !message.contains("hunter2"), "{message}");
    }
}
