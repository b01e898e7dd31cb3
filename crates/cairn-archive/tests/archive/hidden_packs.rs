//! Packs that a station wrote into the empty mount point of its archive.

use std::fs;

use cairn_archive::ArchiveSettings;

use crate::claims::{connect_directory, connect_with_settings};
use crate::fixture::*;
use crate::support::*;

#[test]
#[should_panic(expected = "the packs beneath the mount are lost")]
fn a_station_that_is_stopped_during_the_mount_keeps_the_payloads_that_it_hides() {
    let (root, disk) = (tempfile::tempdir().unwrap(), Disk::new(STATION));
    let [mount_point, volume, hidden] = ["archive", "volume", "hidden"].map(|name| root.path().join(name));
    [&mount_point, &volume].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    connect_directory(&Disk::new(STATION), &volume, "north").unwrap().pack_separately(0..3);
    let settings = ArchiveSettings { binding_directories: vec![root.path().into()], ..create_settings("north") };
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
