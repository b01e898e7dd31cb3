//! Full disks, failed syncs and restarts.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use cairn_client::State;
use cairn_model::fleet::Role;
use cairn_node::event_log::NodeEvent;
use futures_util::{StreamExt, stream};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::fleet::{Capture, EXECUTABLE, Fleet, Node, build_scenario, sort_ids, wait_until};

pub const PAYLOAD_FILE_PREFIX: &str = "segments";

/// Checks a robot whose disk fails from `start_fault` to `end_fault`, while receipts for earlier puts arrive.
async fn check_disk_fault(
    fleet: &Fleet,
    expected_status: u16,
    can_commit: bool,
    start_fault: impl FnOnce(),
    end_fault: impl FnOnce(),
) -> Vec<String> {
    let [robot, satellite, station] = fleet.get_nodes();
    station.wait_for_listing().await;
    let count_releases = || robot.count_events(|event| matches!(event, NodeEvent::Released { .. }));
    fleet.isolate_node(satellite);
    let old_ids = robot.put_captures(0..5).await;
    start_fault();
    for seed in 5..8 {
        assert_eq!(robot.put_capture(Capture::from_seed(seed)).await.unwrap_err().get_status(), Some(expected_status));
    }
    assert_eq!(robot.query_ids().await, old_ids.iter().cloned().collect());
    let header = robot.get_client().get_observation(&old_ids[0]).await.unwrap().header;
    assert_eq!(robot.get_client().get_payload(&header).await.unwrap(), Capture::from_seed(0).payload);

    fleet.connect_all();
    robot.wait_for_state(&old_ids, State::Saved).await;
    if can_commit {
        wait_until("the releases are durable", async || count_releases() == old_ids.len()).await;
    } else {
        robot.wait_for_pass().await;
        assert_eq!(count_releases(), 0);
    }

    end_fault();
    let new_ids = robot.put_captures(7..10).await;
    fleet.wait_until_saved(robot, &new_ids).await;
    let ids = sort_ids([old_ids, new_ids].concat());
    wait_until("all releases are durable", async || count_releases() == ids.len()).await;
    assert_eq!(station.list_ids().await.unwrap(), ids);
    ids
}

/// Restarts `node` in a mount namespace of its own, with a 16 MiB tmpfs as its data directory. Returns the path of a
/// file there, or `None` if this system allows no user namespaces.
async fn restart_on_small_disk(node: Node<'_>) -> Option<String> {
    let build_command = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]).stdout(Stdio::null()).stderr(Stdio::null());
        command
    };
    if !build_command().arg("true").status().is_ok_and(|status| status.success()) {
        assert!(std::env::var_os("CI").is_none(), "CI must allow `unshare --map-root-user --mount`");
        eprintln!("Skipped: this system allows no user namespaces.");
        return None;
    }
    node.kill();
    let run_on_tmpfs = |command: &mut Command| {
        let script = r#"mount -t tmpfs -o size=16m none "$2" && "$0" fleet init-disk "$1" && exec "$0" node "$1""#;
        *command = build_command();
        command.args(["sh", "-c", script, EXECUTABLE]).args([node.get_bundle_directory(), node.get_data_directory()]);
    };
    node.start_with(run_on_tmpfs).await.unwrap();
    Some(format!("/proc/{}/root{}/filler", node.get_pid().unwrap(), node.get_data_directory().display()))
}

fn fill_disk(filler_path: &str) {
    let result = io::copy(&mut io::repeat(1).take(17 << 20), &mut File::create(filler_path).unwrap());
    assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
}

/// Truncates the filler. Removing it would free nothing while another test's forked child still has its descriptor.
fn empty_disk(filler_path: &str) {
    File::create(filler_path).unwrap();
}

#[tokio::test]
async fn full_disk_refuses_puts_takes_receipts_and_recovers() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot] = fleet.get_nodes();
    let Some(filler_path) = restart_on_small_disk(robot).await else { return };
    check_disk_fault(&fleet, 507, true, || fill_disk(&filler_path), || empty_disk(&filler_path)).await;
}

#[tokio::test]
async fn a_full_file_system_shows_in_the_status_of_every_role_until_it_is_emptied() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    for node in fleet.get_nodes::<3>() {
        let Some(filler_path) = restart_on_small_disk(node).await else { return };
        fill_disk(&filler_path);
        let status = node.get_status().await;
        let has_warning = status.warnings.iter().any(|warning| warning.contains("the file system is filling"));
        assert!(status.full && has_warning && status.storage.capacity_bytes == 0, "{status:?}");
        empty_disk(&filler_path);
        let status = node.get_status().await;
        assert!(!status.full && status.storage.capacity_bytes > 8 << 20, "{status:?}");
    }
}

/// Restarts `node`. Returns functions that start and end the failure of syncs, for the files in its data directory
/// whose names start with `prefix`.
pub async fn prepare_sync_fault(node: Node<'_>, prefix: &str) -> (impl FnOnce(), impl FnOnce()) {
    preload_sync_fault(node, prefix, None).await
}

/// As [`prepare_sync_fault`]. With `delay_s`, each sync succeeds after that time instead.
pub async fn preload_sync_fault(node: Node<'_>, prefix: &str, delay_s: Option<u32>) -> (impl FnOnce(), impl FnOnce()) {
    let [library_path, link_path] =
        ["fail_sync.so", "failing-prefix"].map(|name| node.get_bundle_directory().join(name));
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/fail_sync.c");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path).status().unwrap().success()
    );
    node.kill();
    let variables = [("LD_PRELOAD", &library_path), ("FAILING_PREFIX_LINK", &link_path)];
    let delay = delay_s.map(|delay_s| ("SYNC_DELAY_S", delay_s.to_string()));
    node.start_with(|command| _ = command.envs(variables).envs(delay)).await.unwrap();
    let target = node.get_data_directory().canonicalize().unwrap().join(prefix);
    let removed_path = link_path.clone();
    (|| std::os::unix::fs::symlink(target, link_path).unwrap(), || fs::remove_file(removed_path).unwrap())
}

async fn check_failed_sync(prefix: &str, can_commit: bool) {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot] = fleet.get_nodes();
    let (start_fault, end_fault) = prepare_sync_fault(robot, prefix).await;
    let ids = check_disk_fault(&fleet, 500, can_commit, start_fault, end_fault).await;
    robot.kill();
    robot.start().await.unwrap();
    assert_eq!(robot.read_stored_ids(), ids.into_iter().collect());
}

#[tokio::test]
async fn failed_payload_sync_refuses_puts_takes_receipts_and_recovers() {
    check_failed_sync(PAYLOAD_FILE_PREFIX, true).await;
}

#[tokio::test]
async fn failure_of_every_sync_refuses_puts_releases_nothing_and_recovers() {
    check_failed_sync("", false).await;
}

/// Kills `node`, and overwrites its index and the index's log.
pub fn damage_index(node: Node) {
    node.kill();
    let entries = fs::read_dir(node.get_data_directory()).unwrap().map(Result::unwrap);
    let entries: Vec<_> = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("index")).collect();
    assert!(!entries.is_empty());
    for entry in entries {
        fs::write(entry.path(), vec![0x5a; entry.metadata().unwrap().len() as usize]).unwrap();
    }
}

/// The robot and the satellite each restart with more observations than they may open files, and get no new put.
async fn check_restart_with_backlog(stop_node: fn(Node)) {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite] = fleet.get_nodes();
    let put_captures = async |seeds: std::ops::Range<u32>| {
        let puts = seeds.map(async |seed| robot.put_capture(Capture::new(seed, 1000, 0.5)).await.unwrap().id);
        stream::iter(puts).buffered(16).collect::<Vec<_>>().await
    };
    fleet.disconnect_peers(satellite, fleet.iter_role(Role::Station));
    let mut ids = put_captures(0..300).await;
    satellite.wait_until_stored(&ids).await;
    stop_node(satellite);
    ids.extend(put_captures(300..600).await);
    stop_node(robot);

    let set_limit = || Ok(setrlimit(Resource::Nofile, Rlimit { current: Some(256), maximum: Some(256) })?);
    for (node, backlog_count) in [(robot, 600), (satellite, 300)] {
        // SAFETY: `set_limit` makes one async-signal-safe system call and does not allocate.
        node.start_with(|command| _ = unsafe { command.pre_exec(set_limit) }).await.unwrap();
        assert!(node.get_status().await.backlog.count >= backlog_count);
    }
    fleet.connect_all();
    fleet.wait_until_drained().await;
    fleet.wait_until_saved(robot, &ids).await;
}

#[tokio::test]
async fn backlog_drains_after_a_restart_with_256_open_files() {
    check_restart_with_backlog(|node| node.kill()).await;
}

#[tokio::test]
async fn backlog_drains_after_an_index_rebuild_with_256_open_files() {
    check_restart_with_backlog(damage_index).await;
}
