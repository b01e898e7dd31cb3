//! A byte count over the time of a run.

use std::ops::Range;

use super::Time;

const INTERVAL_MS: u32 = 10_000;

/// Keeps an upper bound of the count per interval.
pub(super) struct Gauge {
    totals: Vec<i64>,
}

impl Gauge {
    /// `contributions` yields a number of bytes and the period in which they count.
    pub fn new(end: Time, contributions: impl IntoIterator<Item = (u64, Range<Time>)>) -> Self {
        let mut totals = vec![0_i64; to_interval(end) + 2];
        for (bytes, period) in contributions.into_iter().filter(|(_, period)| period.start <= period.end.min(end)) {
            totals[to_interval(period.start)] += bytes as i64;
            totals[to_interval(period.end.min(end)) + 1] -= bytes as i64;
        }
        for index in 1..totals.len() {
            totals[index] += totals[index - 1];
        }
        Self { totals }
    }

    /// Returns this count plus `contributions`.
    pub fn with_contributions(&self, contributions: impl IntoIterator<Item = (u64, Range<Time>)>) -> Self {
        let mut sum = Self::new(Time((self.totals.len() as u32 - 2) * INTERVAL_MS), contributions);
        sum.totals.iter_mut().zip(&self.totals).for_each(|(total, own)| *total += own);
        sum
    }

    /// Adds `bytes` from `start_s` to the end of the run.
    pub fn add_bytes_from(&mut self, start_s: f64, bytes: u64) {
        let totals = self.totals.iter_mut().skip(to_interval(Time::from_seconds(start_s)));
        totals.for_each(|total| *total = total.saturating_add_unsigned(bytes));
    }

    pub fn find_first_above(&self, limit_bytes: u64) -> Time {
        let interval = self.totals.iter().position(|total| *total as u64 > limit_bytes);
        interval.map_or(Time::NEVER, |interval| Time(interval as u32 * INTERVAL_MS))
    }

    pub fn get_peak_bytes(&self, period_s: Range<f64>) -> u64 {
        let [first, last] = [period_s.start, period_s.end].map(|time_s| to_interval(Time::from_seconds(time_s)));
        self.totals.iter().take(last + 1).skip(first).max().map_or(0, |bytes| *bytes as u64)
    }
}

/// Returns the parts of `period` that share no interval of a gauge with any of `excluded`, which are in order.
pub(super) fn subtract_periods<'a>(
    period: Range<Time>,
    excluded: impl Iterator<Item = &'a Range<Time>> + Clone,
) -> impl Iterator<Item = Range<Time>> {
    let starts = excluded.clone().map(|other| (other.end.0 / INTERVAL_MS * INTERVAL_MS).saturating_add(INTERVAL_MS));
    let ends = excluded.map(|other| other.start.0 / INTERVAL_MS * INTERVAL_MS);
    let gaps = [0].into_iter().chain(starts).zip(ends.chain([u32::MAX])).filter(|(start, end)| start < end);
    let parts = gaps.map(move |(start, end)| period.start.max(Time(start))..period.end.min(Time(end - 1)));
    parts.filter(|part| part.start < part.end)
}

fn to_interval(time: Time) -> usize {
    (time.0 / INTERVAL_MS) as usize
}
