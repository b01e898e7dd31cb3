//! The task that asks the state machine which transfers start on a satellite's beam.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::multicast::GroupSender;
use super::profile::scale_duration;
use crate::handle::NodeHandle;

/// How long the started transfers must keep the beam busy: two periods, and a read from disk.
pub const HORIZON_MS: u64 = 300;
const MIN_REAL_HORIZON_MS: u64 = 90;
const PERIOD_MS: u64 = 100;
/// A link's first grant ends the period early, but not before this.
const MIN_PERIOD_MS: u64 = 20;

/// Polls once `transfers_ready` is notified, and then periodically while any link has a grant. Returns when the node stops.
pub async fn poll_beam(handle: NodeHandle, transfers_ready: Arc<Notify>, group: Arc<GroupSender>) {
    let speed = handle.reporter.clock.speed();
    let horizon_ms = scale_duration(speed, HORIZON_MS, MIN_REAL_HORIZON_MS).as_secs_f64() * 1e3 * speed;
    transfers_ready.notified().await;
    loop {
        let group = group.clone();
        let poll = handle.reporter.call_driver(move |driver| driver.poll_beam(horizon_ms, &group));
        let Ok(has_grants) = poll.await else { return };
        let polled_at = Instant::now();
        sleep_until(polled_at + scale_duration(speed, MIN_PERIOD_MS, 2)).await;
        tokio::select! {
            () = transfers_ready.notified() => {}
            () = sleep_until(polled_at + scale_duration(speed, PERIOD_MS, 20)), if has_grants => {}
        }
    }
}
