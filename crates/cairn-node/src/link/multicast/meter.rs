//! A robot's measurement of the share of a group's datagrams that it hears.

use cairn_core::beam::{MIN_SHARE_CHANGE, RECEPTION_SAMPLE_COUNT};

/// A group is silent after this many periods without a datagram.
const SILENT_PERIOD_COUNT: u32 = 3;

/// Symbols count as probes do, so that a path which passes only small datagrams gets a low share.
#[derive(Default)]
pub struct ReceptionMeter {
    /// Both decay with each period.
    sent_count: f32,
    heard_count: f32,
    silent_period_count: u32,
    reported_share: f32,
}

impl ReceptionMeter {
    pub fn record_sent(&mut self, count: u64) {
        self.sent_count += count as f32;
    }

    pub fn record_heard(&mut self) {
        self.heard_count += 1.0;
        self.silent_period_count = 0;
    }

    /// Returns `None` until a datagram has been heard, or the group has been silent.
    pub fn is_hearing(&self) -> Option<bool> {
        (self.heard_count > 0.0 || self.silent_period_count > SILENT_PERIOD_COUNT).then_some(self.heard_count > 0.0)
    }

    /// Ends a period of about a second. Returns the share to report, if it has changed.
    pub fn finish_period(&mut self) -> Option<f32> {
        self.silent_period_count = self.silent_period_count.saturating_add(1);
        if self.silent_period_count > SILENT_PERIOD_COUNT {
            (self.sent_count, self.heard_count) = (0.0, 0.0);
        }
        let share = (self.heard_count / self.sent_count.max(1.0)).min(1.0);
        let decay = 1.0 - 1.0 / RECEPTION_SAMPLE_COUNT;
        (self.sent_count, self.heard_count) = (decay * self.sent_count, decay * self.heard_count);
        let has_left = share == 0.0 && self.reported_share > 0.0;
        (has_left || (share - self.reported_share).abs() >= MIN_SHARE_CHANGE).then(|| {
            self.reported_share = share;
            share
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn robot_reports_changes_of_its_share_and_leaves_a_silent_group() {
        let mut meter = ReceptionMeter::default();
        let periods = [(0, 0), (30, 27), (30, 27), (600, 0), (0, 0), (0, 0), (0, 0), (30, 30)];
        let reports = periods.map(|(sent_count, heard_count)| {
            meter.record_sent(sent_count);
            (0..heard_count).for_each(|_| meter.record_heard());
            meter.finish_period().map(|share| (share * 100.0).round() as u32)
        });
        assert_eq!(reports, [None, Some(90), None, Some(7), None, Some(0), None, Some(100)]);
    }
}
