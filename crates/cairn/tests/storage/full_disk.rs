//! A robot on a real file system that is smaller than its quota. Mounting one needs root; other users skip these tests.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use futures_util::{StreamExt, TryStreamExt, stream};

use crate::support::*;

/// The released robot, with its data on a 24 MiB ext4 with 1 KiB blocks. The mount ends with `holder`.
struct SmallDisk {
    holder: Child,
    bundle: PathBuf,
}

impl SmallDisk {
    fn mount(directory: &Path) -> Option<Self> {
        Self::mount_bundle(copy_released_bundle("robot", directory))
    }

    fn mount_bundle(bundle: PathBuf) -> Option<Self> {
        let script = "mkfs.ext4 -q -m 0 -b 1024 -d data disk.img 24M >&2 && mount -o loop disk.img data \
&& fallocate -l 250000 data/ballast && echo && exec cat";
        Self::mount_with_script(bundle, script)
    }

    fn mount_with_script(bundle: PathBuf, script: &str) -> Option<Self> {
        edit_config(&bundle, |config| config["storage_bytes"] = 1_000_000_000.into());
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", script]).current_dir(&bundle).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut disk = Self { holder: command.stderr(Stdio::null()).spawn().unwrap(), bundle };
        let is_mounted = disk.holder.stdout.take().unwrap().read_exact(&mut [0]).is_ok();
        if !is_mounted {
            assert!(std::env::var_os("CI").is_none(), "CI must allow `{script}`");
            eprintln!("Skipped: this user or system cannot create and mount the image.");
        }
        is_mounted.then_some(disk)
    }

    fn build_command(&self) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--mount", "--target", &self.holder.id().to_string(), BINARY]);
        command
    }

    fn start_node(&self) -> NodeProcess {
        NodeProcess::start_with(&self.bundle, self.build_command())
    }

    fn get_filler_path(&self) -> String {
        format!("/proc/{}/root{}/data/filler", self.holder.id(), self.bundle.display())
    }

    /// Takes every available block, as a runaway log would.
    fn fill_disk(&self) {
        let mut filler = File::options().create(true).append(true).open(self.get_filler_path()).unwrap();
        for block_bytes in [1 << 20, 1 << 14, 1 << 10] {
            while filler.write_all(&vec![1; block_bytes]).is_ok() {}
            filler.sync_all().unwrap();
        }
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = self.holder.kill();
        let _ = self.holder.wait();
    }
}

#[tokio::test]
async fn a_killed_robot_starts_on_a_full_disk_again_and_again() {
    let directory = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(directory.path()) else { return };
    // The first start also has to upgrade the directory.
    for _ in 0..5 {
        disk.fill_disk();
        let node = disk.start_node();
        let status = node.build_client().get_status().await.unwrap();
        assert!(status.full && status.backlog.count == 2 && status.lost.is_empty(), "{status:?}");
    }
    fs::remove_file(disk.get_filler_path()).unwrap();
    let node = disk.start_node();
    put_payload(&node.build_client(), vec![1; 5 << 20]).await.unwrap();
}

#[tokio::test]
async fn puts_evict_all_cache_before_the_file_system_refuses_them() {
    let directory = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(directory.path()) else { return };
    let node = disk.start_node();
    let client = node.build_client();
    assert!(client.get_status().await.unwrap().storage.cache_bytes > 100_000);
    let mut put_bytes = 0;
    for size_bytes in [1 << 20, 20_000] {
        while put_payload(&client, vec![(put_bytes % 251) as u8; size_bytes]).await.is_ok() {
            put_bytes += size_bytes;
        }
    }
    let status = client.get_status().await.unwrap();
    assert!(put_bytes > 16 << 20 && status.full && status.storage.cache_bytes < 25_000, "{put_bytes}: {status:?}");
}

#[tokio::test]
async fn an_upgrade_changes_nothing_until_it_can_finish() {
    let directory = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(directory.path()) else { return };
    let get_path = |name| Path::new(&disk.get_filler_path()).with_file_name(name);
    let read_formats = || {
        let index = fs::read(get_path("index.sqlite")).unwrap();
        // The header has the length of the page trailers, and the schema's version.
        (fs::read(get_path("store.json")).unwrap(), index[20], index[60..64].to_vec())
    };
    let released_formats = read_formats();
    for free_bytes in (0..1 << 20).step_by(16 << 10) {
        File::create(get_path("ballast")).unwrap();
        disk.fill_disk();
        let filler = File::options().write(true).open(disk.get_filler_path()).unwrap();
        filler.set_len(filler.metadata().unwrap().len() - free_bytes).and_then(|()| filler.sync_all()).unwrap();
        let mut command = disk.build_command();
        let output =
            command.args(["node", "--exit-on-stdin-close"]).arg(&disk.bundle).stdin(Stdio::null()).output().unwrap();
        if output.status.success() {
            assert!(free_bytes > 0);
            let status = disk.start_node().build_client().get_status().await.unwrap();
            return assert!(status.backlog.count == 2 && status.lost.is_empty(), "{status:?}");
        }
        assert_eq!(read_formats(), released_formats, "with {free_bytes} free bytes: {output:?}");
    }
    panic!("the upgrade never finished");
}

#[tokio::test]
async fn an_upgrade_evicts_cache_to_make_room() {
    check_start_evicts_cache(48 << 10, false, 1..8).await;
}

#[tokio::test]
async fn a_start_evicts_cache_on_a_disk_without_any_free_block() {
    for is_upgraded in [false, true] {
        check_start_evicts_cache(0, is_upgraded, 0..8).await;
    }
}

async fn check_start_evicts_cache(ballast_bytes: u64, is_upgraded: bool, expected_counts: Range<u64>) {
    let directory = tempfile::tempdir().unwrap();
    let bundle = copy_released_bundle("other", directory.path());
    // Its two large payloads become cache.
    let index = rusqlite::Connection::open(bundle.join("data/index.sqlite")).unwrap();
    index.execute("UPDATE alias_words SET custody = 0", []).unwrap();
    drop(index);
    assert!(!is_upgraded || run_on_bundle("repair", &bundle, &[]).0);
    let Some(disk) = SmallDisk::mount_bundle(bundle) else { return };
    let ballast =
        File::options().write(true).open(Path::new(&disk.get_filler_path()).with_file_name("ballast")).unwrap();
    ballast.set_len(ballast_bytes).and_then(|()| ballast.sync_all()).unwrap();
    disk.fill_disk();
    let node = disk.start_node();
    let client = node.build_client();
    let query = serde_json::from_str(r#"{"area": "valley", "select": "all"}"#).unwrap();
    for feature in client.query_area(&query).await.unwrap().features {
        client.get_payload(&feature.properties.header).await.unwrap();
    }
    assert!(expected_counts.contains(&client.get_status().await.unwrap().observation_count));
}

#[tokio::test]
async fn a_robot_rebuilds_its_index_on_a_full_disk() {
    let directory = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(directory.path()) else { return };
    let node = disk.start_node();
    let client = node.build_client();
    let put_payloads = (0..1200_u32).map(|index| put_payload(&client, index.to_be_bytes().into()));
    stream::iter(put_payloads).buffer_unordered(16).try_collect::<Vec<_>>().await.unwrap();
    drop(node);
    // A clean stop deletes the log.
    let mut command = disk.build_command();
    assert!(command.arg("repair").arg(&disk.bundle).output().unwrap().status.success());
    fs::write(Path::new(&disk.get_filler_path()).with_file_name("generation"), i64::MAX.to_be_bytes()).unwrap();
    disk.fill_disk();
    let status = disk.start_node().build_client().get_status().await.unwrap();
    assert!(status.backlog.count >= 1202 && status.lost.is_empty(), "{status:?}");
}

#[tokio::test]
async fn a_robot_reads_commits_and_starts_on_a_full_btrfs() {
    let directory = tempfile::tempdir().unwrap();
    let script = "truncate -s 200M disk.img && mkfs.btrfs -q disk.img >&2 && mv data old && mkdir data \
&& mount -o loop disk.img data && cp -rT old data && echo && exec cat";
    let Some(disk) = SmallDisk::mount_with_script(copy_released_bundle("robot", directory.path()), script) else {
        return;
    };
    let sync_disk = || rustix::fs::syncfs(File::open(disk.get_filler_path()).unwrap()).unwrap();
    let query = serde_json::from_str(r#"{"area": "valley", "select": "all"}"#).unwrap();
    for _ in 0..2 {
        let node = disk.start_node();
        let client = node.build_client();
        for bytes_per_day in 1..4 {
            disk.fill_disk();
            sync_disk();
            assert!(!client.query_area(&query).await.unwrap().features.is_empty());
            client.put_download_budget(Some(bytes_per_day << 20)).await.unwrap();
        }
    }
}

/// Returns the first release's robot with `put_count` more unsaved observations, in an index of that release's schema.
async fn copy_robot_with_backlog(directory: &Path, put_count: u32) -> PathBuf {
    let bundle = copy_released_bundle("robot", directory);
    let get_path = |name| bundle.join("data").join(name);
    let identity = fs::read(get_path("store.json")).unwrap();
    edit_config(&bundle, |config| config["storage_bytes"] = 1_000_000_000.into());
    let node = NodeProcess::start(&bundle);
    let client = node.build_client();
    let put_payloads = (0..put_count).map(|index| put_payload(&client, index.to_be_bytes().into()));
    stream::iter(put_payloads).buffer_unordered(16).try_collect::<Vec<_>>().await.unwrap();
    drop(node);
    assert!(run_on_bundle("repair", &bundle, &[]).0);
    fs::rename(get_path("index.sqlite"), bundle.join("migrated.sqlite")).unwrap();
    let index = rusqlite::Connection::open(get_path("index.sqlite")).unwrap();
    index.execute_batch("PRAGMA auto_vacuum = FULL; PRAGMA user_version = 1").unwrap();
    index.execute_batch(include_str!("../../../cairn-store/src/index/migrations/initial.sql")).unwrap();
    index.execute("ATTACH ? AS migrated", [bundle.join("migrated.sqlite").to_str()]).unwrap();
    for table in ["state", "payloads", "tiles", "alias_words", "entries"] {
        let sql = "SELECT group_concat(name) FROM pragma_table_info(?, 'main')";
        let columns: String = index.query_row(sql, [table], |row| row.get(0)).unwrap();
        let sql = format!("DELETE FROM main.{table}; INSERT INTO main.{table} SELECT {columns} FROM migrated.{table}");
        index.execute_batch(&sql).unwrap();
    }
    // The first release had other keys for its tiles, so the migration rewrites every row.
    index.execute_batch("UPDATE main.payloads SET tile = tile + 1").unwrap();
    fs::write(get_path("store.json"), identity).unwrap();
    ["store.copy.json", "owner.json"].into_iter().for_each(|name| fs::remove_file(get_path(name)).unwrap());
    bundle
}

#[tokio::test]
async fn a_full_robot_of_the_first_release_starts_with_room_for_a_rebuild_of_its_index() {
    check_start_with_backlog(6000, 2_600_000, &["node", "--exit-on-stdin-close"]).await;
}

/// A start after a crash in a migration without a log rebuilds the index in the same way.
#[tokio::test]
async fn a_full_robot_of_the_first_release_rebuilds_its_index_in_the_room_of_a_migration() {
    check_start_with_backlog(6000, 2_600_000, &["repair", "--rebuild-index"]).await;
}

#[tokio::test]
#[ignore = "needs root"]
#[should_panic(expected = "the full robot of the first release did not start")]
async fn a_full_robot_of_the_first_release_starts_without_room_for_a_salvage() {
    let is_mounted = check_start_with_backlog(2000, 400_000, &["node", "--exit-on-stdin-close"]).await;
    assert!(is_mounted, "cannot mount a tmpfs");
}

/// Returns a disk without reserved space that has `free_bytes` left, and the file that fills it.
fn mount_nearly_full_disk(bundle: PathBuf, free_bytes: u64) -> Option<(SmallDisk, File)> {
    let script = "mv data old && mkdir data && mount -t tmpfs -o size=64M data data && cp -rT old data \
&& : > data/ballast && echo && exec cat";
    let disk = SmallDisk::mount_with_script(bundle, script)?;
    disk.fill_disk();
    let filler = File::options().write(true).open(disk.get_filler_path()).unwrap();
    filler.set_len(filler.metadata().unwrap().len() - free_bytes).unwrap();
    Some((disk, filler))
}

#[test]
fn the_check_asks_a_robot_of_the_previous_release_only_for_the_space_that_its_start_needs() {
    // With 200,000 bytes, the start must also evict the cache.
    for (free_bytes, is_enough) in [(0, false), (200_000, true), (400_000, true)] {
        let directory = tempfile::tempdir().unwrap();
        let bundle = copy_bundle("4119570", "robot", directory.path());
        let Some((disk, _)) = mount_nearly_full_disk(bundle, free_bytes) else { return };
        let output = disk.build_command().args(["node", "--check"]).arg(&disk.bundle).output().unwrap();
        assert_eq!(output.status.success(), is_enough, "{output:?}");
        if is_enough {
            disk.start_node();
        }
    }
}

/// Upgrades the directory by the command `arguments`. Returns false if it cannot mount a disk.
async fn check_start_with_backlog(put_count: u32, free_bytes: u64, arguments: &[&str]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let bundle = copy_robot_with_backlog(directory.path(), put_count).await;
    let Some((disk, filler)) = mount_nearly_full_disk(bundle, free_bytes) else { return false };
    let output = disk.build_command().args(arguments).arg(&disk.bundle).stdin(Stdio::null()).output().unwrap();
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("upgrading the index needs"), "{output:?}");
        filler.set_len(0).unwrap();
    }
    let status = disk.start_node().build_client().get_status().await.unwrap();
    assert!(status.backlog.count >= put_count.into() && status.lost.is_empty(), "{status:?}");
    assert!(output.status.success(), "the full robot of the first release did not start");
    true
}

/// A program that keeps writing takes the reserved space as soon as a commit releases it.
#[test]
#[ignore = "needs root"]
#[should_panic(expected = "the station did not start without its reserved space")]
fn a_station_starts_on_a_full_disk_after_another_program_has_taken_its_reserved_space() {
    let directory = tempfile::tempdir().unwrap();
    let bundle = copy_released_bundle("north", directory.path());
    assert!(run_on_bundle("repair", &bundle, &[]).0);
    let disk = SmallDisk::mount_bundle(bundle).expect("cannot mount an ext4 image");
    File::create(Path::new(&disk.get_filler_path()).with_file_name("ballast")).unwrap();
    disk.fill_disk();
    let mut command = disk.build_command();
    let output =
        command.args(["node", "--exit-on-stdin-close"]).arg(&disk.bundle).stdin(Stdio::null()).output().unwrap();
    let is_disk_full = String::from_utf8_lossy(&output.stderr).contains("is full; free some space on it");
    assert!(output.status.success() || is_disk_full, "{output:?}");
    assert!(output.status.success(), "the station did not start without its reserved space");
}
