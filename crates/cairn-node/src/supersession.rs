//! Tells the state machine which held scans are superseded. Only the store has the ids that corrections name.

use std::time::{Duration, Instant};

use cairn_core::driver::Event;
use cairn_model::alias::AliasSet;
use cairn_store::StoreError;

use crate::handle::NodeHandle;

/// Of real time.
const MIN_POLL_PERIOD: Duration = Duration::from_secs(1);
/// With many corrections, the pause after a poll is this many times as long as the poll.
const PAUSE_FACTOR: u32 = 50;
/// If a change concerns more items, the state machine builds its index anew.
const MAX_ITEM_COUNT: usize = 65_536;

impl NodeHandle {
    /// Reports the superseded scans if they differ from `reported`, which is `None` at the start. Returns what the state
    /// machine then has.
    pub(crate) fn update_supersession(&self, reported: Option<AliasSet>) -> AliasSet {
        let report_change = || {
            let superseded = self.store.collect_superseded_scans(self.now())?;
            let items = match &reported {
                None if superseded.is_empty() => return Ok(superseded),
                None => None,
                Some(reported) if *reported == superseded => return Ok(superseded),
                Some(reported) => {
                    let mut changed = superseded.difference(reported);
                    changed.insert_all(&reported.difference(&superseded));
                    self.store.load_overlapping_items(&changed, MAX_ITEM_COUNT)?
                }
            };
            self.reporter.report_event(Event::SupersessionChanged { superseded: superseded.clone(), items });
            Ok::<_, StoreError>(superseded)
        };
        let result = report_change().inspect_err(|error| tracing::warn!(%error, "cannot read the superseded scans"));
        result.unwrap_or_else(|_| reported.unwrap_or_default())
    }
}

/// A correction also takes effect and ends by the clock and by retractions, so no event of the store marks each change.
pub(crate) async fn poll_supersession(handle: NodeHandle, mut reported: AliasSet) {
    let mut duration = Duration::ZERO;
    loop {
        tokio::time::sleep(MIN_POLL_PERIOD.max(PAUSE_FACTOR * duration)).await;
        let node = handle.clone();
        let update = move |_: &_| {
            let started_at = Instant::now();
            (node.update_supersession(Some(reported)), started_at.elapsed().min(MIN_POLL_PERIOD))
        };
        let Ok(result) = handle.run_on_store(update).await else { return };
        (reported, duration) = result;
    }
}
