//! Tests of the daemon with real sockets and disks, behind the link emulator.
//!
//! Contacts are long and the tests wait for outcomes, so a busy machine makes them slower but does not fail them.

mod beam;
mod conditions;
mod dialing;
mod discovery;
mod lasting_links;
mod loss;
mod multicast;
mod network;
mod puts;
mod stalled_disk;
mod transport;

use std::time::{Duration, Instant};

use cairn_model::fleet::{NodeId, Role};

const ROBOT: NodeId = NodeId(0);
const SATELLITE: NodeId = NodeId(1);
const STATIONS: [NodeId; 2] = [NodeId(2), NodeId(3)];
const OTHER_ROBOT: NodeId = NodeId(4);
const STORAGE_BYTES: u64 = 200_000_000;
const NODES: [(Role, u64); 5] = [
    (Role::Robot, STORAGE_BYTES),
    (Role::Satellite, STORAGE_BYTES),
    (Role::Station, STORAGE_BYTES),
    (Role::Station, STORAGE_BYTES),
    (Role::Robot, STORAGE_BYTES),
];
const TIMEOUT: Duration = Duration::from_secs(60);

async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
