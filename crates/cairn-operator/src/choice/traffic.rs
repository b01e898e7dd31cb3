//! A model of what robots upload to one satellite, and of how long that waits for a station.

use super::Problem;
use super::windows::{Window, WindowTable};

/// Uploads within this period count as one batch.
const BATCH_PERIOD_S: i32 = 120;
/// The chance that a contact with a station works. Below 1, a second contact soon after the first has a value.
const CONTACT_SUCCESS_PROBABILITY: f64 = 0.85;
/// A wait counts up to this long.
pub(super) const MAX_WAIT_S: i32 = 10_800;

#[derive(Clone, Copy)]
pub(super) struct Batch {
    pub time_s: i32,
    pub size_bits: f64,
    /// The size of the unbroken run of batches that it is part of. They compete for the next station's contact.
    run_bits: f64,
}

/// A contact between a satellite and a station.
#[derive(Clone, Copy)]
pub(super) struct Feeder {
    pub contact: Window,
    pub station: usize,
    pub antenna: usize,
    pub down_bps: f64,
    pub up_bps: f64,
}

/// Returns each satellite's batches by time, if every robot fills its `contacts`.
pub(super) fn list_batches(problem: &Problem<'_>, table: &WindowTable, contacts: &[Vec<Window>]) -> Vec<Vec<Batch>> {
    let mut sizes = vec![std::collections::BTreeMap::new(); table.satellites.len()];
    for (robot, contacts) in problem.robots.iter().zip(contacts) {
        for contact in contacts {
            for period in contact.start_s / BATCH_PERIOD_S..=(contact.end_s - 1) / BATCH_PERIOD_S {
                let overlap_s =
                    contact.end_s.min((period + 1) * BATCH_PERIOD_S) - contact.start_s.max(period * BATCH_PERIOD_S);
                *sizes[contact.satellite].entry(period).or_insert(0.0) +=
                    f64::from(overlap_s) * problem.get_rate_bps(contact, robot.node);
            }
        }
    }
    let build_batches = |sizes: Vec<(i32, f64)>| {
        let runs = sizes.chunk_by(|left, right| left.0 + 1 == right.0).flat_map(|run| {
            let run_bits = run.iter().map(|(_, size_bits)| size_bits).sum();
            run.iter().map(move |&(period, size_bits)| Batch {
                time_s: period * BATCH_PERIOD_S + BATCH_PERIOD_S / 2,
                size_bits,
                run_bits,
            })
        });
        runs.collect()
    };
    sizes.into_iter().map(Vec::from_iter).map(build_batches).collect()
}

impl Batch {
    pub fn new(time_s: i32, size_bits: f64) -> Self {
        Self { time_s, size_bits, run_bits: size_bits }
    }

    /// Returns how long the parts of the batch wait for `feeders`, which are sorted by start time: the wait in seconds
    /// and the share of the batch. What the shares leave of 1 waits for longer than [`MAX_WAIT_S`].
    pub fn iter_waits<'a>(&self, feeders: impl Iterator<Item = &'a Feeder>) -> impl Iterator<Item = (f64, f64)> {
        let mut remaining_share = 1.0;
        let feeders = feeders.take_while(|feeder| feeder.contact.start_s < self.time_s + MAX_WAIT_S);
        feeders.filter(|feeder| feeder.contact.end_s > self.time_s).map_while(
            move |Feeder { contact, down_bps, .. }| {
                let needed_s = self.run_bits / down_bps;
                let used_s = needed_s.min(f64::from(contact.get_duration_s()));
                let share = remaining_share * CONTACT_SUCCESS_PROBABILITY * used_s / needed_s;
                let is_significant = remaining_share > 0.005;
                remaining_share -= share;
                is_significant.then_some(((f64::from(contact.start_s - self.time_s) + used_s / 2.0).max(0.0), share))
            },
        )
    }

    pub fn compute_mean_wait_s<'a>(&self, feeders: impl Iterator<Item = &'a Feeder>) -> f64 {
        let max_wait_s = f64::from(MAX_WAIT_S);
        max_wait_s - self.iter_waits(feeders).map(|(wait_s, share)| share * (max_wait_s - wait_s).max(0.0)).sum::<f64>()
    }
}
