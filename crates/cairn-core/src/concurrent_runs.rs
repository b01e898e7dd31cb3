//! Detects a node's key that two processes use at once, such as after a copy of its bundle.
//!
//! Each health record names its *run*: a random number that is new at every start. A restart, a restore or a wipe ends one run
//! and begins another, so a run that *returns* after another one shows that both exist. One return proves too little: after
//! a restart with a clock that was set back, a late record of the earlier run has the higher version. Each further return takes
//! another such record on a slower path, behind a round trip of the later run.
//!
//! Only the highest version of a record spreads. So a process whose clock is behind the other's by more than the interval between
//! their reports stays unnoticed.

use std::collections::{BTreeMap, VecDeque};

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;

use crate::timer::has_elapsed;

/// Two processes with lasting links cause this many within 30 minutes.
const MIN_RETURN_COUNT: usize = 3;
/// Covers a dozen passes, and ends the warning a day after the second process.
const WINDOW_MS: i64 = 86_400_000;
const MAX_RUN_COUNT: usize = 8;

#[derive(Default)]
pub struct RunTracker {
    histories: BTreeMap<NodeId, RunHistory>,
}

/// Both queues end with their latest entry.
#[derive(Default)]
struct RunHistory {
    run_ids: VecDeque<u32>,
    return_times: VecDeque<Timestamp>,
}

impl RunTracker {
    /// Notes that a health record of `run_id` has replaced the previous one of `node`.
    pub fn record_report(&mut self, node: NodeId, run_id: u32, now: Timestamp) {
        let RunHistory { run_ids, return_times } = self.histories.entry(node).or_default();
        if run_ids.back() == Some(&run_id) {
            return;
        }
        if let Some(index) = run_ids.iter().position(|known| *known == run_id) {
            run_ids.remove(index);
            return_times.push_back(now);
            return_times.drain(..return_times.len().saturating_sub(MIN_RETURN_COUNT));
        }
        run_ids.push_back(run_id);
        run_ids.drain(..run_ids.len().saturating_sub(MAX_RUN_COUNT));
    }

    /// Returns the nodes whose runs have alternated within the last [`WINDOW_MS`].
    pub fn iter_concurrent_nodes(&self, now: Timestamp) -> impl Iterator<Item = NodeId> {
        let is_concurrent = move |history: &RunHistory| {
            history.return_times.iter().filter(|time| !has_elapsed(now, **time, WINDOW_MS)).count() >= MIN_RETURN_COUNT
        };
        self.histories.iter().filter(move |(_, history)| is_concurrent(history)).map(|(node, _)| *node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_concurrent(run_ids: impl IntoIterator<Item = u32>, now: Timestamp) -> bool {
        let mut tracker = RunTracker::default();
        run_ids.into_iter().for_each(|run_id| tracker.record_report(NodeId(1), run_id, 0));
        tracker.iter_concurrent_nodes(now).eq([NodeId(1)])
    }

    #[test]
    fn only_runs_that_keep_alternating_are_concurrent_and_only_for_a_day() {
        assert!(!is_concurrent((0..1000).map(|index| index / 3), 0), "restarts");
        assert!(!is_concurrent([1, 1, 2, 1, 2, 2, 3], 0), "one late record of the earlier run");
        assert!(is_concurrent([1, 2, 1, 2, 1], WINDOW_MS - 1));
        assert!(is_concurrent([1, 2, 1, 3, 1, 4, 1], 0), "the second process restarts between its reports");
        assert!(!is_concurrent([1, 2, 1, 2, 1], WINDOW_MS));
    }
}
