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

/// Decides whether the rate of arrivals allows a step.
#[derive(Default)]
struct IngestGate {
    /// The time and the last arrival at the start of the present measurement of the rate.
    sample: Option<(Instant, u64)>,
    /// The later of the last step and the rise of the rate. `None` while the rate is low.
    busy_since: Option<Instant>,
}

impl IngestGate {
    /// `is_requested` says that a query has asked for a step.
    fn allow_step(&mut self, time: Instant, last_arrival: u64, is_requested: bool) -> bool {
        let (sampled_at, sampled_arrival) = *self.sample.get_or_insert((time, last_arrival));
        if time - sampled_at >= MIN_RATE_DURATION {
            let rate = last_arrival.saturating_sub(sampled_arrival) as f64 / (time - sampled_at).as_secs_f64();
            self.busy_since = (rate > MAX_ARRIVAL_RATE).then(|| self.busy_since.unwrap_or(time));
            self.sample = Some((time, last_arrival));
        }
        let is_allowed = is_requested || self.busy_since.is_none_or(|since| time - since >= BUSY_PAUSE);
        self.busy_since = self.busy_since.map(|since| if is_allowed { time } else { since });
        is_allowed
    }
}

fn run_gated_step(sealer: &mut RunSealer, gate: &mut IngestGate, now: Timestamp) -> Result<SealerProgress, StoreError> {
    let is_allowed = gate.allow_step(Instant::now(), sealer.read_last_arrival()?, sealer.has_requests());
    if is_allowed { sealer.run_step(now) } else { Ok(SealerProgress::Idle) }
}

pub async fn seal_runs_continuously(handle: NodeHandle) {
    let (mut sealer, mut gate) = (RunSealer::new(handle.store().clone(), RunLimits::default()), IngestGate::default());
    loop {
        let (started_at, now) = (Instant::now(), handle.now());
        let result;
        let run_step = move |_: &_| (run_gated_step(&mut sealer, &mut gate, now), sealer, gate);
        (result, sealer, gate) = match handle.run_on_store(run_step).await {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_high_rate_of_arrivals_defers_all_but_a_few_steps_and_the_requested_ones() {
        let (start, mut gate, mut arrival) = (Instant::now(), IngestGate::default(), 0);
        let is_allowed = |time_s: &u64| {
            arrival += if (3..30).contains(time_s) { 600 } else { 400 };
            gate.allow_step(start + Duration::from_secs(*time_s), arrival, *time_s == 15)
        };
        assert_eq!(Vec::from_iter((0..32).filter(is_allowed)), [0, 1, 2, 13, 15, 25, 30, 31]);
    }
}
