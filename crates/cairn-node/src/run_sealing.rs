//! The schedule on which a station builds the runs of its index.

use std::time::{Duration, Instant};

use cairn_store::{RunLimits, RunSealer, SealerProgress};

use crate::handle::NodeHandle;

const IDLE_PAUSE: Duration = Duration::from_millis(500);
const ERROR_PAUSE: Duration = Duration::from_secs(30);
/// Unless a query has asked for it, a step is followed by a pause of this many times its duration.
const PAUSE_RATIO: u32 = 2;

pub async fn seal_runs_continuously(handle: NodeHandle) {
    let mut sealer = RunSealer::new(handle.store().clone(), RunLimits::default());
    loop {
        let (started_at, now) = (Instant::now(), handle.now());
        let result;
        (result, sealer) = match handle.run_on_store(move |_| (sealer.run_step(now), sealer)).await {
            Ok(output) => output,
            Err(_) => return,
        };
        let pause = match result {
            Ok(SealerProgress::Requested) => continue,
            Ok(SealerProgress::Background) => PAUSE_RATIO * started_at.elapsed(),
            Ok(SealerProgress::Idle) => IDLE_PAUSE,
            Err(error) => {
                tracing::warn!(%error, "cannot build a run of the index; queries of long histories are slower meanwhile");
                ERROR_PAUSE
            }
        };
        tokio::time::sleep(pause).await;
    }
}
