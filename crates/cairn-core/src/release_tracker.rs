//! What a robot's health record says about its releases from custody. `CairnNothingSaved` reads them as progress.
//!
//! The count restarts with the process, so a robot that restarts between passes can report the same count each time.
//! The time of the last release distinguishes those reports. See journal/alerts-use-releases-and-prometheus-clock.md.

use cairn_model::Timestamp;

use crate::status::Releases;
use crate::timer::Timer;

#[derive(Default)]
pub struct ReleaseTracker {
    releases: Releases,
    reported_count: u64,
    report_timer: Timer,
}

impl ReleaseTracker {
    pub fn get_releases(&self) -> Releases {
        self.releases
    }

    /// `released_count` is the total since the start.
    pub fn update_count(&mut self, now: Timestamp, released_count: u64) {
        if released_count > self.releases.count {
            self.releases = Releases { count: released_count, last_at: Some(now) };
        }
        // After a step back of the clock, the release would look recent until the clock has caught up.
        self.releases.last_at.take_if(|last_at| *last_at > now);
    }

    /// Returns whether new releases need a health record now, which is the case at most once per `period_ms`. The record
    /// of a link's opening precedes the receipts, and the robot may restart before its next pass.
    pub fn poll_report(&mut self, now: Timestamp, period_ms: i64) -> bool {
        let is_due = self.releases.count > self.reported_count && self.report_timer.poll(now, period_ms);
        if is_due {
            self.reported_count = self.releases.count;
        }
        is_due
    }
}
