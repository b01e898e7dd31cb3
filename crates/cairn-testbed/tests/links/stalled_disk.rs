//! A receiver whose writes of payloads block. This file replaces `pwrite64` for the whole test executable.

use std::ffi::{c_int, c_void};
use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::network::{Network, build_contact, declare_intent, put_observation};
use crate::transport::{DAY_S, wait_for_payload};
use crate::{NODES, OTHER_ROBOT, ROBOT, SATELLITE, wait_until};

/// Writes to the files in this directory block while it is set.
static STALLED_DIRECTORY: Mutex<Option<PathBuf>> = Mutex::new(None);
static HAS_STALLED: AtomicBool = AtomicBool::new(false);

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    let is_in =
        |directory| fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|path| path.starts_with(directory));
    let is_stalled = || STALLED_DIRECTORY.lock().unwrap().clone().is_some_and(is_in);
    while is_stalled() {
        HAS_STALLED.store(true, Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(20));
    }
    // SAFETY: The caller's arguments are those of this system call.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, bytes, length, offset) as isize }
}

/// Ends the stall when it is dropped, so that the daemons of a failed test can stop.
struct Stall;

impl Drop for Stall {
    fn drop(&mut self) {
        *STALLED_DIRECTORY.lock().unwrap() = None;
    }
}

#[tokio::test]
async fn control_messages_pass_the_payloads_of_a_stalled_disk() {
    let mut contacts = [ROBOT, OTHER_ROBOT].map(|robot| build_contact(robot, SATELLITE, 0..DAY_S)).to_vec();
    let mut network = Network::create(&NODES, &contacts, 10.0);
    let [robot, satellite, other_robot] = [ROBOT, SATELLITE, OTHER_ROBOT].map(|node| network.start_node(node));
    let id = put_observation(other_robot.handle(), 1, 5_000_000).await.unwrap().id;
    let stall = Stall;
    let directory = network.get_bundle_directory(ROBOT).canonicalize().unwrap().join("data/segments");
    *STALLED_DIRECTORY.lock().unwrap() = Some(directory);
    declare_intent(robot.handle()).await;
    network.start_clock(&[]);
    wait_until("a write blocks", async || HAS_STALLED.load(Ordering::Relaxed)).await;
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
