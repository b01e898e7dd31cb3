//! A station that has claimed the empty mount point of its archive. Renames stand for the mounts.

use std::fs;
use std::path::{Path, PathBuf};

use cairn_archive::ArchiveSettings;

use crate::claims::{connect_directory, connect_with_settings};
use crate::fixture::*;
use crate::support::*;

/// An unmounted volume with the samples 0 to 2, and the station's new disk.
struct Machine {
    root: tempfile::TempDir,
    disk: Disk,
    mount_point: PathBuf,
}

impl Machine {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let [mount_point, volume, bundle] = ["archive", "volume", "bundle"].map(|name| root.path().join(name));
        [&mount_point, &volume, &bundle].into_iter().for_each(|path| fs::create_dir(path).unwrap());
        connect_directory(&Disk::new(STATION), &volume, "north").unwrap().pack_separately(0..3);
        Self { root, disk: Disk::new(STATION), mount_point }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn start_station(&self) -> Station {
        let settings =
            ArchiveSettings { binding_directories: vec![self.get_path("bundle")], ..create_settings("north") };
        connect_with_settings(&self.disk, &self.mount_point, settings).unwrap()
    }

    fn set_mounted(&self, is_mounted: bool) {
        let [previous, next] = if is_mounted { ["hidden", "volume"] } else { ["volume", "hidden"] };
        fs::rename(&self.mount_point, self.get_path(previous)).unwrap();
        fs::rename(self.get_path(next), &self.mount_point).unwrap();
    }

    /// Leaves the samples 3 and 4 only in the mount point, with the links that release 0.4.0 made. Returns those.
    fn fill_as_previous_release(&self, fleet: &str) -> Vec<PathBuf> {
        let station = self.start_station();
        station.archive.record_confirmation().unwrap();
        let names = station.pack_separately(3..5);
        fs::remove_file(self.mount_point.join("cairn-archive.confirmed")).unwrap();
        let claim_id = station.store.read_archive_state().unwrap().binding.unwrap().claim_id.unwrap();
        let [owner, claim] = [format!("{fleet}/north"), claim_id].map(|text| blake3::hash(text.as_bytes()).to_string());
        let directory = self.get_path(&format!("bundle/pack-links/{}-{}", &owner[..16], &claim[..16]));
        fs::create_dir_all(&directory).unwrap();
        let link_pack = |name: &str| {
            let link = directory.join(Path::new(name).file_stem().unwrap());
            fs::hard_link(self.mount_point.join(name), &link).unwrap();
            link
        };
        names.iter().map(|name| link_pack(name.as_ref())).collect()
    }
}

fn count_packed(station: &Station) -> u64 {
    station.store.read_archive_state().unwrap().packed_count
}

#[test]
fn a_mount_hides_no_payload_of_a_running_or_stopped_station() {
    for is_stopped in [false, true] {
        let machine = Machine::new();
        let mut station = machine.start_station();
        let names = station.pack_separately(3..5);
        assert!(names.iter().all(|name| machine.mount_point.join(name.as_ref()).exists()));
        assert_eq!(count_packed(&station), 0, "an unconfirmed directory has the only copies");
        machine.set_mounted(true);
        station.archive.record_confirmation().unwrap_err();
        if is_stopped {
            drop(station);
            station = machine.start_station();
        }
        station.connect_archive().unwrap();
        station.verify_packs().unwrap();
        station.pack_everything();
        station.check_samples(0..5);
        assert_eq!((count_packed(&station), list_corrupted(&machine.disk)), (5, vec![]));

        // The claim in the mount point is now an outage.
        machine.set_mounted(false);
        station.connect_archive().unwrap_err();
        station.verify_packs().unwrap_err();
        station.archive.record_confirmation().unwrap_err();
        machine.set_mounted(true);
        station.connect_archive().unwrap();
        station.check_samples(0..5);
        assert!(list_corrupted(&machine.disk).is_empty());
    }
}

#[test]
fn a_station_changes_to_a_new_volume_once_that_is_confirmed() {
    for (is_stopped, has_pack_directory) in [(false, false), (false, true), (true, false), (true, true)] {
        let machine = Machine::new();
        fs::remove_dir_all(machine.get_path("volume")).unwrap();
        fs::create_dir_all(machine.get_path(if has_pack_directory { "volume/packs" } else { "volume" })).unwrap();
        let mut station = machine.start_station();
        station.pack_separately(3..5);
        machine.set_mounted(true);
        if is_stopped {
            drop(station);
            station = machine.start_station();
        }
        // It may as well be the mount point of the station's previous directory.
        let error = station.connect_archive().unwrap_err();
        assert_eq!(fs::read_dir(&machine.mount_point).unwrap().count(), usize::from(has_pack_directory));
        station.archive.record_confirmation().unwrap();
        assert!(error.to_string().contains("cairn archive confirm"), "{error}");
        station.connect_archive().unwrap();
        station.verify_packs().unwrap();
        station.pack_everything();
        station.check_samples(3..5);
        assert_eq!((count_packed(&station), list_corrupted(&machine.disk)), (2, vec![]));

        // Nothing replaces a directory that has the only copies.
        machine.set_mounted(false);
        fs::remove_dir_all(&machine.mount_point).unwrap();
        fs::create_dir_all(machine.mount_point.join("packs")).unwrap();
        station.connect_archive().unwrap_err();
        station.archive.record_confirmation().unwrap_err();
        assert_eq!(fs::read_dir(&machine.mount_point).unwrap().count(), 1);
    }
}

#[test]
fn a_confirmation_outlasts_the_disk_and_no_restart_gives_one() {
    let mut machine = Machine::new();
    machine.start_station().pack_separately([3]);
    // The directory `packs` that the station has made confirms nothing, also once its claim is lost.
    fs::remove_file(machine.mount_point.join("cairn-archive.json")).unwrap();
    let station = machine.start_station();
    station.pack_everything();
    assert_eq!(count_packed(&station), 0);
    station.archive.record_confirmation().unwrap();
    station.pack_everything();
    assert_eq!(count_packed(&station), 1);
    drop(station);
    machine.disk = Disk::new(STATION);
    let station = machine.start_station();
    station.pack_separately([4]);
    assert_eq!(count_packed(&station), 2);
}

#[test]
fn the_links_of_the_previous_release_restore_the_packs_beneath_a_mount() {
    let machine = Machine::new();
    let links = machine.fill_as_previous_release("fleet");
    machine.start_station().check_samples(3..5);
    assert!(links.iter().all(|link| link.exists()), "the directory is not confirmed");

    machine.set_mounted(true);
    // One unreadable link blocks no other, and is tried again.
    fs::rename(&links[0], machine.get_path("moved")).unwrap();
    std::os::unix::fs::symlink(&links[0], &links[0]).unwrap();
    let station = machine.start_station();
    assert!(station.connect_archive().unwrap_err().to_string().contains("declare-lost"));
    station.archive.declare_loss().unwrap();
    station.connect_archive().unwrap();
    station.verify_packs().unwrap();
    station.check_samples([0, 1, 2, 4]);
    fs::rename(machine.get_path("moved"), &links[0]).unwrap();
    station.connect_archive().unwrap();
    station.verify_packs().unwrap();
    station.check_samples(0..5);
    assert!(!machine.get_path("bundle/pack-links").exists());
}

#[test]
fn a_confirmation_removes_the_links_of_the_station_and_none_of_another_fleet() {
    for fleet in ["fleet", "other fleet"] {
        let machine = Machine::new();
        let links = machine.fill_as_previous_release(fleet);
        let station = machine.start_station();
        station.archive.record_confirmation().unwrap();
        station.connect_archive().unwrap();
        station.check_samples(3..5);
        assert_eq!(Vec::from_iter(links.iter().map(|link| link.exists())), [fleet != "fleet"; 2]);
    }
}

#[test]
fn the_links_of_another_fleet_bring_in_no_pack() {
    let mut machine = Machine::new();
    machine.fill_as_previous_release("other fleet");
    machine.set_mounted(true);
    machine.disk = Disk::new(STATION);
    fs::remove_file(machine.get_path("bundle/archive.json")).unwrap();
    let station = machine.start_station();
    station.verify_packs().unwrap();
    assert_eq!(count_packed(&station), 3);
}
