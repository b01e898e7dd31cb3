//! How this node's clock differs from those of its recent peers. The result raises a warning, and makes a station date
//! its states earlier (invariant I9).
//!
//! Both ends of a link send `Clock` when it opens, and when their clocks step. A node that differs by over 2 minutes
//! from the median of its last 16 peers warns in its status.

use std::collections::VecDeque;

use cairn_model::Timestamp;
use cairn_model::clock::{CLOCK_TOLERANCE_MS, has_stepped, is_plausible_time};
use cairn_model::fleet::NodeId;

use crate::status::{ClockComparison, ClockDisagreement};

const MAX_PEER_COUNT: usize = 16;

struct PeerReading {
    peer: NodeId,
    /// This node's clock less the peer's.
    difference_ms: i64,
}

pub struct PeerClocks {
    /// The latest reading of this node's clock.
    read_at: Timestamp,
    /// Oldest first, and one per peer.
    readings: VecDeque<PeerReading>,
    comparison: Option<ClockComparison>,
    has_unpolled_step: bool,
}

impl PeerClocks {
    pub fn new(now: Timestamp) -> Self {
        Self { read_at: now, readings: VecDeque::new(), comparison: None, has_unpolled_step: false }
    }

    /// Returns `None` if no peer has stated its clock since the start or the latest step.
    pub fn get_comparison(&self) -> Option<ClockComparison> {
        self.comparison
    }

    /// Returns the reading of the only peer, if that is beyond the tolerance.
    pub fn find_disagreement(&self) -> Option<ClockDisagreement> {
        let reading =
            self.readings.front().filter(|_| self.comparison.is_some_and(|it| it.get_error_ms().is_none()))?;
        Some(ClockDisagreement { peer_index: reading.peer.0.into(), difference_ms: reading.difference_ms })
    }

    /// Takes each reading of the node's clock. Returns whether it has stepped, after which the open links must state
    /// their clocks again.
    pub fn advance_to(&mut self, now: Timestamp) -> bool {
        let is_step = has_stepped(std::mem::replace(&mut self.read_at, now), now);
        if is_step {
            *self = Self { has_unpolled_step: true, ..Self::new(now) };
        }
        is_step
    }

    /// Returns whether the clock has stepped since the last call.
    pub fn poll_step(&mut self) -> bool {
        std::mem::take(&mut self.has_unpolled_step)
    }

    pub fn record_reading(&mut self, peer: NodeId, peer_time: Timestamp) {
        self.readings.retain(|reading| reading.peer != peer);
        if is_plausible_time(peer_time) {
            self.readings.push_back(PeerReading { peer, difference_ms: self.read_at.saturating_sub(peer_time) });
        }
        self.readings.drain(..self.readings.len().saturating_sub(MAX_PEER_COUNT));
        self.comparison = self.compute_comparison();
    }

    fn compute_comparison(&self) -> Option<ClockComparison> {
        let mut differences_ms: Vec<_> = self.readings.iter().map(|reading| reading.difference_ms).collect();
        differences_ms.sort_unstable();
        let peer_count = differences_ms.len();
        // An even count has a range of medians, of which the one nearest to 0 counts.
        let median_ms = 0.clamp(differences_ms[peer_count.checked_sub(1)? / 2], differences_ms[peer_count / 2]);
        let is_within_tolerance = (-CLOCK_TOLERANCE_MS..=CLOCK_TOLERANCE_MS).contains(&median_ms);
        Some(ClockComparison { difference_ms: if is_within_tolerance { 0 } else { median_ms }, peer_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = 1_900_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    #[test]
    fn difference_is_that_from_most_peers_until_the_clock_steps() {
        for (differences_hours, expected_hours) in [
            (&[][..], None),
            (&[5], Some(5)),
            (&[5, 0], Some(0)),
            (&[5, -5], Some(0)),
            (&[5, 5, 0], Some(5)),
            (&[NOW / HOUR_MS, NOW / HOUR_MS, 0], Some(0)),
        ] {
            let mut clocks = PeerClocks::new(NOW);
            for (peer, hours) in (0..).zip(differences_hours) {
                clocks.record_reading(NodeId(peer), NOW - hours * HOUR_MS);
            }
            let actual_hours = clocks.get_comparison().map(|comparison| comparison.difference_ms / HOUR_MS);
            assert_eq!(actual_hours, expected_hours, "{differences_hours:?}");
            assert!(clocks.advance_to(NOW - HOUR_MS));
            assert_eq!(clocks.get_comparison(), None);
        }
    }
}
