//! The payloads that one link sends more than once. A robot has evicted those, and a station has failed to store them.

use std::collections::VecDeque;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use cairn_model::grid::Tile;
use cairn_model::record_body::{Demand, EncodedTile, Forecast, PayloadRequest};
use prost::Message as _;

use crate::timer::has_elapsed;

/// A transfer has been stored this long after it should have left, so a demand that arrives later reflects it.
const ARRIVAL_MARGIN_MS: i64 = 10_000;
/// Transfers are counted over this time. While a robot asks for the same, it gets a payload at most twice in it.
const RESEND_PERIOD_MS: i64 = 600_000;

/// What a demand asks for, without the times and weights that change as the robot drives.
#[derive(Default, PartialEq)]
struct Interest {
    /// The named area and the tiles of each declared target, in the order of entry.
    targets: Vec<(Option<u32>, Vec<Tile>)>,
    named: EncodedAliasSet,
}

impl Interest {
    fn new(demand: &Demand) -> Self {
        let mut targets = Forecast::decode(demand.forecast.clone()).unwrap_or_default().targets;
        targets.retain(|target| !target.is_predicted);
        targets.sort_by_key(|target| target.delay_s);
        let list_tiles = |tiles: &[EncodedTile]| tiles.iter().map(EncodedTile::get_tile).collect();
        Self {
            targets: targets.iter().map(|target| (target.area, list_tiles(&target.tiles))).collect(),
            named: PayloadRequest::decode(demand.payload_request.clone()).unwrap_or_default().named,
        }
    }
}

#[derive(Default)]
pub struct Resends {
    /// The latest transfers, oldest first, each with the time by which it will have been stored.
    recent: VecDeque<(Timestamp, Alias)>,
    interest: Interest,
    /// Since when `sent` and `resent` count.
    counted_since: Timestamp,
    sent: AliasSet,
    /// A robot whose cache is smaller than its demand evicts each payload for the next, and would fetch them without end.
    resent: AliasSet,
    /// When the latest payload that was sent again will have left, for one period.
    resent_at: Option<Timestamp>,
}

impl Resends {
    /// Notes a polled transfer that will have left at `drained_at`.
    pub fn record_transfer(&mut self, alias: Alias, is_first_range: bool, drained_at: Timestamp) {
        self.recent.push_back((drained_at.saturating_add(ARRIVAL_MARGIN_MS), alias));
        if is_first_range && self.sent.contains(alias) {
            self.resent.insert(alias);
            self.resent_at = Some(drained_at);
        } else if is_first_range {
            self.sent.insert(alias);
        }
    }

    pub fn has_recent_resend(&self) -> bool {
        self.resent_at.is_some()
    }

    pub fn handle_tick(&mut self, now: Timestamp) {
        while self.recent.pop_front_if(|(stored_at, _)| *stored_at < now).is_some() {}
        self.resent_at.take_if(|time| now.saturating_sub(*time) >= RESEND_PERIOD_MS);
        if has_elapsed(now, self.counted_since, RESEND_PERIOD_MS) {
            self.reset_counts(now);
        }
    }

    /// Follows a step of the clock by `step_ms`.
    pub fn shift_times(&mut self, step_ms: i64) {
        for time in self.recent.iter_mut().map(|(stored_at, _)| stored_at).chain(&mut self.resent_at) {
            *time = time.saturating_add(step_ms);
        }
    }

    fn reset_counts(&mut self, now: Timestamp) {
        (self.sent, self.resent, self.counted_since) = (AliasSet::new(), AliasSet::new(), now);
    }

    /// Notes `demand`, and returns the payloads that must not be sent again for it.
    pub fn record_demand(&mut self, demand: &Demand, now: Timestamp) -> AliasSet {
        let interest = Interest::new(demand);
        if interest != self.interest {
            self.interest = interest;
            self.reset_counts(now);
        }
        let mut excluded = self.resent.clone();
        excluded.extend(self.recent.iter().map(|(_, alias)| *alias));
        excluded
    }
}
