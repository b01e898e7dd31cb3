//! The schedule on which a station builds the runs of its index.

use std::time::{Duration, Instant};

use cairn_model::Timestamp;
use cairn_store::{RunLimits, RunSealer, SealerProgress, StoreError};

use crate::handle::NodeHandle;

const IDLE_PAUSE: Duration = Duration::from_millis(500);
const ERROR_PAUSE: Duration = Duration::from_secs(30);
/// Unless a query has asked for it, a step is followed by a pause of this many times its duration.
const PAUSE_RATIO: u32 = 2;
/// Above this many arrivals per second, a build would take the disk from them, and its run would soon be outdated.
const MAX_ARRIVAL_RATE: f64 = 500.0;
const MIN_RATE_DURATION: Duration = Duration::from_millis(250);
/// At a higher rate, only the steps for which a query has asked are closer than this.
const BUSY_PAUSE: Duration = Duration::from_secs(10);

struct ScheduledSealer {
    sealer: RunSealer,
    /// The last arrival at the start of the present measurement of the rate.
    sample: Option<(Instant, u64)>,
    /// The later of the last step and the rise of the rate. `None` while the rate is low.
    busy_since: Option<Instant>,
}

impl ScheduledSealer {
    fn run_step(&mut self, now: Timestamp) -> Result<SealerProgress, StoreError> {
        if self.sample.is_none_or(|(sampled_at, _)| sampled_at.elapsed() >= MIN_RATE_DURATION) {
            let (time, arrival) = (Instant::now(), self.sealer.read_last_arrival()?);
            let (earlier_time, earlier_arrival) = self.sample.replace((time, arrival)).unwrap_or((time, arrival));
            let is_busy =
                arrival.saturating_sub(earlier_arrival) as f64 > MAX_ARRIVAL_RATE * (time - earlier_time).as_secs_f64();
            self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(time));
        }
        if self.busy_since.is_some_and(|time| time.elapsed() < BUSY_PAUSE) && !self.sealer.has_requests() {
            return Ok(SealerProgress::Idle);
        }
        self.busy_since = self.busy_since.map(|_| Instant::now());
        self.sealer.run_step(now)
    }
}

pub async fn seal_runs_continuously(handle: NodeHandle) {
    let sealer = RunSealer::new(handle.store().clone(), RunLimits::default());
    let mut sealer = ScheduledSealer { sealer, sample: None, busy_since: None };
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
