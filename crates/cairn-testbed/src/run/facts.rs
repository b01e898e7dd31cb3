//! What is known about a run without asking its planners: the input of the ready times and of the analysis.

use std::ops::Range;

use super::coverage::AreaCoverage;
use super::timeline::Timeline;
use super::{Outcome, RunSettings, StoredCopy, Time};
use crate::scenario::{Availability, Scenario, Visit};

#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub scenario: &'a Scenario,
    pub settings: &'a RunSettings,
    pub availability: &'a Availability<'a>,
    pub timelines: &'a [Timeline],
    pub outcomes: &'a [Outcome],
    /// By observation: when a station first stored it.
    pub first_archived: &'a [Time],
    /// By area index.
    pub coverages: &'a [AreaCoverage],
}

impl Facts<'_> {
    pub fn is_first_archived(&self, copy: &StoredCopy) -> bool {
        copy.stored == self.first_archived[copy.observation as usize]
    }

    /// Returns the period in which the robot certainly held the intent of `visit`, and the entry was still to come.
    pub fn find_intent_period(&self, visit: &Visit) -> Option<Range<f64>> {
        let (notice, tolerance_s) = (visit.notice?, self.settings.get_tolerance_s());
        let faults = self.availability.get_faults(visit.robot).iter();
        let invalidations = faults.filter(|fault| {
            (fault.erases_writes() && fault.can_destroy(notice.declared_s, tolerance_s))
                || (fault.is_clock_skew() && fault.get_period().end > notice.declared_s)
        });
        let end_s = invalidations.map(|fault| fault.start_s).chain(visit.entry_s).fold(notice.expected_s, f64::min);
        self.availability.is_running(visit.robot, notice.declared_s, tolerance_s).then_some(notice.declared_s..end_s)
    }
}
