//! A receiver whose writes block. This file replaces `pwrite64` for the whole test executable.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use cairn_model::fleet::NodeId;
use cairn_model::storage::get_allocated_bytes;
use cairn_node::event_log::NodeEvent;
use futures_util::{StreamExt, stream};

use crate::network::{Network, build_contact, declare_intent, put_observation};
use crate::transport::{DAY_S, wait_for_payload};
use crate::{NODES, OTHER_ROBOT, ROBOT, SATELLITE, wait_until};

/// Writes to these files, and to those in these directories, block. Each flag tells whether one has.
static STALLED_PATHS: Mutex<BTreeMap<PathBuf, bool>> = Mutex::new(BTreeMap::new());

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    let is_in = |stalled: &PathBuf| {
        fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|path| path.starts_with(stalled))
    };
    let record_stall = || {
        let mut paths = STALLED_PATHS.lock().unwrap();
        paths.iter_mut().find(|(path, _)| is_in(path)).map(|(_, has_blocked)| *has_blocked = true).is_some()
    };
    while record_stall() {
        std::thread::sleep(Duration::from_millis(20));
    }
    // SAFETY: The caller's arguments are those of this system call.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, bytes, length, offset) as isize }
}

/// Ends the stall when it is dropped, so that the daemons of a failed test can stop.
struct Stall(PathBuf);

impl Stall {
    /// `name` is relative to the data directory of `node`.
    fn start(network: &Network, node: NodeId, name: &str) -> Self {
        let path = network.get_bundle_directory(node).canonicalize().unwrap().join("data").join(name);
        STALLED_PATHS.lock().unwrap().insert(path.clone(), false);
        Self(path)
    }

    async fn wait_for_blocked_write(&self) {
        wait_until("a write blocks", async || STALLED_PATHS.lock().unwrap()[&self.0]).await;
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        STALLED_PATHS.lock().unwrap().remove(&self.0);
    }
}

#[tokio::test]
async fn control_messages_pass_the_payloads_of_a_stalled_disk() {
    let mut contacts = [ROBOT, OTHER_ROBOT].map(|robot| build_contact(robot, SATELLITE, 0..DAY_S)).to_vec();
    let mut network = Network::create(&NODES, &contacts, 10.0);
    let [robot, satellite, other_robot] = [ROBOT, SATELLITE, OTHER_ROBOT].map(|node| network.start_node(node));
    let id = put_observation(other_robot.handle(), 1, 5_000_000).await.unwrap().id;
    let stall = Stall::start(&network, ROBOT, "segments");
    declare_intent(robot.handle()).await;
    network.start_clock(&[]);
    stall.wait_for_blocked_write().await;
    let count_sent_bytes = || network.emulator.list_traffic().iter().map(|row| row.2.wire_bytes).sum::<u64>();
    let has_filled_window = async || {
        let sent_bytes = count_sent_bytes();
        tokio::time::sleep(Duration::from_secs(1)).await;
        count_sent_bytes() - sent_bytes < 20_000
    };
    wait_until("flow control stops the download", has_filled_window).await;

    contacts.push(build_contact(ROBOT, SATELLITE, 2 * DAY_S..3 * DAY_S));
    network.operator.set_plan(&contacts).unwrap();
    satellite.handle().publish_operator_records(network.operator.list_records()).await.unwrap();
    let has_new_plan = async || robot.handle().get_snapshot().plan.get_expiry(ROBOT) == Some(contacts[2].end_at);
    wait_until("the robot has the new plan", has_new_plan).await;
    drop(stall);
    wait_for_payload(&robot, id).await;
}

#[tokio::test]
async fn transfers_that_wait_for_a_commit_are_bounded() {
    let (payload_count, size_bytes, max_queued_count) = (3000, 1000, 2048);
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 0..DAY_S)], 10.0);
    let [robot, satellite] = [ROBOT, SATELLITE].map(|node| network.start_node(node));
    let puts = stream::iter(0..payload_count).map(|seed| put_observation(robot.handle(), seed, size_bytes));
    puts.buffer_unordered(32).for_each(async |result| _ = result.unwrap()).await;
    let stall = Stall::start(&network, SATELLITE, "index.sqlite-wal");
    network.start_clock(&[]);
    stall.wait_for_blocked_write().await;
    let count_written = || satellite.handle().store().get_used_bytes() / get_allocated_bytes(size_bytes);
    wait_until("the queue fills", async || count_written() >= max_queued_count).await;
    // At the link's rate, the rest would arrive within half of this.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(count_written() <= max_queued_count + 1, "{} payloads are written", count_written());

    drop(stall);
    let is_stored = |(_, event): &(f64, NodeEvent)| matches!(event, NodeEvent::RangeStored { .. });
    let has_all = async || network.read_events(SATELLITE).into_iter().filter(is_stored).count() as u64 == payload_count;
    wait_until("the satellite has every payload", has_all).await;
}
