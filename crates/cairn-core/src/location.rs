//! Where this node is and has been, from reported positions and from its captures.
//!
//! A capture does not change the position if it is at 0,0, if it is over 1,000 km away and would need over 300 m/s, or
//! if it was made over an hour before the present position. A reported position of 0,0 is refused.

use cairn_model::fix::{Fix, check_fix, compute_distance_m};
use cairn_model::grid::Position;
use cairn_model::record_body::StoredPosition;
use prost::Message as _;

use crate::context::Context;
use crate::inventory::Inventory;
use crate::planner::prediction::Predictor;

/// A move by this distance makes a forecast outdated at once.
const RELOCATION_DISTANCE_M: f64 = 2000.0;

#[derive(Default)]
pub struct Location {
    predictor: Predictor,
    /// The position of the last forecast, or at which [`Self::poll_relocation`] last returned true.
    relocated_to: Option<Position>,
    /// The reports that no transaction has yet, oldest first.
    pending_reports: Vec<Fix>,
    /// Those of the transaction in progress.
    committing_reports: Vec<Fix>,
}

/// Returns the fix of a capture, dated no later than the present, if it may replace `latest`.
fn check_capture(context: &Context, fix: Fix, latest: Option<Fix>) -> Option<Fix> {
    let fix = Fix { time: fix.time.min(context.now), ..fix };
    check_fix(fix, latest, context.now).is_ok().then_some(fix)
}

impl Location {
    /// Replays the node's own captures in `inventory` and the `stored` position, in order of time.
    pub fn restore(context: &Context, inventory: &Inventory, stored: Option<Fix>) -> Self {
        let captures = inventory.iter_items(inventory.held()).filter(|item| item.alias.stream.source() == context.id());
        let mut fixes: Vec<_> = captures.map(|item| Fix { time: item.captured_at, position: item.position }).collect();
        // The stored position was the latest when it was written, whatever times a wrong clock gave the captures.
        fixes.retain(|fix| stored.is_none() || fix.time <= context.now);
        fixes.sort_by_key(|fix| fix.time);
        let later = fixes.split_off(stored.map_or(0, |stored| fixes.partition_point(|fix| fix.time <= stored.time)));
        let mut accepted = Vec::new();
        let extend_accepted = |accepted: &mut Vec<Fix>, captures: Vec<Fix>| {
            captures.into_iter().for_each(|fix| accepted.extend(check_capture(context, fix, accepted.last().copied())));
        };
        extend_accepted(&mut accepted, fixes);
        accepted.extend(stored);
        extend_accepted(&mut accepted, later);
        let mut location = Self::default();
        location.predictor.replay_positions(context.fleet(), &accepted);
        location
    }

    pub fn predictor(&self) -> &Predictor {
        &self.predictor
    }

    pub fn predictor_mut(&mut self) -> &mut Predictor {
        &mut self.predictor
    }

    pub fn get_latest_fix(&self) -> Option<Fix> {
        self.predictor.get_latest_position().map(|(time, position)| Fix { time, position })
    }

    pub fn get_position(&self) -> Option<Position> {
        self.get_latest_fix().map(|fix| fix.position)
    }

    /// Returns true after the first position, and after each further [`RELOCATION_DISTANCE_M`].
    pub fn poll_relocation(&mut self) -> bool {
        let Some(position) = self.get_position() else { return false };
        let is_relocated = (self.relocated_to).is_none_or(|previous| {
            previous != position && compute_distance_m(previous, position) >= RELOCATION_DISTANCE_M
        });
        if is_relocated {
            self.relocated_to = Some(position);
        }
        is_relocated
    }

    /// Notes that a forecast is made from the present position.
    pub fn record_forecast(&mut self) {
        self.relocated_to = self.get_position();
    }

    /// Takes a position that the robot's software has reported as its present one.
    pub fn record_report(&mut self, context: &Context, fix: Fix) {
        self.predictor.record_position(context.fleet(), fix.time, fix.position);
    }

    /// As [`Self::record_report`], once the next transaction is durable. The predictor could not forget a refused report.
    pub fn submit_report(&mut self, fix: Fix) {
        self.pending_reports.push(fix);
    }

    pub fn start_commit(&mut self) {
        self.committing_reports = std::mem::take(&mut self.pending_reports);
    }

    pub fn finish_commit(&mut self, context: &Context, is_durable: bool) {
        let reports = std::mem::take(&mut self.committing_reports);
        reports.into_iter().filter(|_| is_durable).for_each(|fix| self.record_report(context, fix));
    }

    /// Takes the position of a capture, if it is the newest and plausible. Returns whether it was.
    pub fn record_capture(&mut self, context: &Context, fix: Fix) -> bool {
        let Some(fix) = check_capture(context, fix, self.get_latest_fix()) else { return false };
        for reports in [&mut self.pending_reports, &mut self.committing_reports] {
            reports.retain(|report| report.time > fix.time);
        }
        self.record_report(context, fix);
        true
    }

    pub fn encode_entry(&self) -> Option<Vec<u8>> {
        let Fix { time, position } = self.pending_reports.last().copied().or(self.get_latest_fix())?;
        Some(StoredPosition { reported_at: time, position }.encode_to_vec())
    }

    pub fn decode_entry(value: &[u8]) -> Option<Fix> {
        StoredPosition::decode(value).ok().map(|stored| Fix { time: stored.reported_at, position: stored.position })
    }
}
