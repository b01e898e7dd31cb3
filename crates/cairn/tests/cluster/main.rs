//! The launcher, on real processes.

mod beam;
mod crowd;
mod hosts;
mod lifecycle;
mod long_history;
mod runs;

use std::sync::LazyLock;

use tokio::sync::{Semaphore, SemaphorePermit};

const CORES_PER_FLEET: usize = 4;
const EXECUTABLE: &str = env!("CARGO_BIN_EXE_cairn");

/// These tests run fleets against the wall clock, so they must not compete for cores.
async fn reserve_cores() -> SemaphorePermit<'static> {
    static FLEET_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
        Semaphore::new((std::thread::available_parallelism().unwrap().get() / CORES_PER_FLEET).max(1))
    });
    FLEET_PERMITS.acquire().await.unwrap()
}
