//! A robot's daily limit on the wire bytes that it receives, and the price that spreads them over the day.
//!
//! The limit is hard: a payload is charged when it is granted, and is not granted unless it fits beside the control
//! traffic that the rest of the day will bring. Headers are control traffic, so they come first.
//!
//! The price is soft: the robot states it in its demand, and is offered nothing that scores less. It rises when the robot
//! has spent more than the elapsed share of its budgets, and as the day's remainder shrinks. It saves bytes for the
//! day's later areas, so while the budget has a *surplus* beyond their need, declared areas have no price.
//!
//! The correction of a clock's step back does not renew the budget, but a step forward to a new day does. A pass that
//! spans midnight counts for both days. Payloads that an intent names by id have no price.

use cairn_model::Timestamp;
use cairn_model::record_body::StoredDownloads;

use crate::config::BudgetConfig;
use crate::driver::{BudgetChange, BudgetStatus};

const DAY_MS: i64 = 86_400_000;
/// A link's bytes also count for the day on which its contact began, unless the link has been open for this long.
const MAX_CONTACT_MS: i64 = DAY_MS / 2;
/// A link opens up to this long after its contact began.
const OPENING_DELAY_MS: i64 = 60_000;
/// The price, in reference scores, of a robot that spends at exactly the rate of a budget of this many typical payloads.
const BASE_PRICE: f64 = 0.045;
const BASE_PAYLOAD_COUNT: f64 = 1000.0;
/// The price falls with this power of the bytes that are available, as the scores of a robot's deliveries do.
const PRICE_EXPONENT: f64 = 1.5;
/// The base price of a small budget stays below the scores of a certain entry.
const MAX_BASE_PRICE: f64 = 0.5;
/// The price falls by a factor of e for each this share of a budget that earlier spending has left unused.
const CREDIT_SHARE: f64 = 0.25;
/// Unused budget lowers the price by at most this many such factors.
const MAX_CREDIT_STEP_COUNT: f64 = 8.0;
/// Until a day's control traffic is known, this share of the budget is reserved for it.
const MIN_CONTROL_SHARE: f64 = 0.03;
/// Headers leave this much for a day's other control traffic, but at most a quarter of the budget.
const DAILY_LINK_CONTROL_BYTES: u64 = 4_000_000;
/// The rest of a day may need these multiples of its share of today's spending so far, or of the previous day's. Without
/// this reserve, the first declared areas take the whole budget: see journal/budget-surplus.md.
const RESERVE_FACTOR: f64 = 3.0;
const PREVIOUS_RESERVE_FACTOR: f64 = 8.0;
/// A crash loses at most this share of a budget's charges.
const UNSAVED_SHARE: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Payload,
    Control,
}

pub struct DownloadBudget {
    config: BudgetConfig,
    state: StoredDownloads,
    unsaved_bytes: u64,
    /// The state before the first change of the limit that no transaction has yet.
    replaced: Option<StoredDownloads>,
    /// The same for the transaction in progress.
    committing: Option<StoredDownloads>,
}

/// Returns what headers must leave of `limit_bytes` for a whole day's other control traffic.
fn get_link_control_bytes(limit_bytes: u64) -> f64 {
    DAILY_LINK_CONTROL_BYTES.min(limit_bytes / 4) as f64
}

impl DownloadBudget {
    pub fn new(config: BudgetConfig, stored: Option<StoredDownloads>, now: Timestamp) -> Self {
        let state = stored.unwrap_or(StoredDownloads { updated_at: now, ..StoredDownloads::default() });
        Self { config, state, unsaved_bytes: 0, replaced: None, committing: None }
    }

    pub fn get_limit(&self) -> Option<u64> {
        if self.state.is_overridden { self.state.bytes_per_day } else { self.config.bytes_per_day }
    }

    pub fn change_limit(&mut self, change: BudgetChange, now: Timestamp) {
        self.advance_time(now);
        self.replaced.get_or_insert(self.state);
        self.state.credit_bytes = 0.0;
        self.state.is_overridden = change != BudgetChange::Reset;
        self.state.bytes_per_day = match change {
            BudgetChange::Limit { bytes_per_day } => Some(bytes_per_day),
            BudgetChange::NoLimit | BudgetChange::Reset => None,
        };
    }

    pub fn start_commit(&mut self) {
        self.committing = self.replaced.take();
    }

    /// Undoes the changes of the limit in a failed transaction, since their clients are told that they failed.
    pub fn finish_commit(&mut self, is_durable: bool) {
        if let Some(previous) = self.committing.take().filter(|_| !is_durable) {
            let state = self.replaced.as_mut().unwrap_or(&mut self.state);
            let StoredDownloads { is_overridden, bytes_per_day, credit_bytes, .. } = previous;
            *state = StoredDownloads { is_overridden, bytes_per_day, credit_bytes, ..*state };
        }
    }

    fn get_day_index(&self, time: Timestamp) -> i64 {
        time.saturating_sub(self.config.day_starts_at).div_euclid(DAY_MS)
    }

    fn get_remaining_ms(&self, now: Timestamp) -> i64 {
        DAY_MS - now.saturating_sub(self.config.day_starts_at).rem_euclid(DAY_MS)
    }

    /// Returns the state at `now`. A clock that steps back starts no new day, and neither does its correction.
    fn compute_state(&self, now: Timestamp) -> StoredDownloads {
        let mut state = StoredDownloads { updated_at: now, ..self.state };
        let elapsed_ms = now.saturating_sub(self.state.updated_at).max(0);
        let limit_bytes = self.get_limit().unwrap_or(0) as f64;
        state.credit_bytes += limit_bytes * elapsed_ms as f64 / DAY_MS as f64;
        state.credit_bytes = state.credit_bytes.min(limit_bytes * CREDIT_SHARE * MAX_CREDIT_STEP_COUNT);
        let [day_index, previous_index] = [now, self.state.updated_at].map(|time| self.get_day_index(time));
        let started_at = *state.started_at.get_or_insert(self.state.updated_at);
        if day_index > previous_index && day_index != self.get_day_index(started_at) {
            state.started_at = Some(now);
            state.previous_bytes = std::mem::take(&mut state.received_bytes);
            state.previous_control_bytes = std::mem::take(&mut state.control_bytes);
        }
        state
    }

    fn advance_time(&mut self, now: Timestamp) {
        self.state = self.compute_state(now);
    }

    fn is_from_previous_day(&self, opened_at: Timestamp, now: Timestamp) -> bool {
        self.get_day_index(opened_at - OPENING_DELAY_MS) < self.get_day_index(now) && now - opened_at < MAX_CONTACT_MS
    }

    /// Charges `wire_bytes` that arrive on a link which opened at `opened_at`.
    pub fn record_traffic(&mut self, traffic: Traffic, wire_bytes: u64, opened_at: Timestamp, now: Timestamp) {
        self.advance_time(now);
        self.state.received_bytes += wire_bytes;
        if traffic == Traffic::Control {
            self.state.control_bytes += wire_bytes;
        }
        if self.is_from_previous_day(opened_at, now) {
            self.state.previous_bytes += wire_bytes;
        }
        if self.get_limit().is_some() {
            // The surplus would be lost at the end of the day, so spending it uses up credit, but makes no debt.
            let min_credit_bytes = if self.has_surplus(now) { self.state.credit_bytes.min(0.0) } else { f64::MIN };
            self.state.credit_bytes = (self.state.credit_bytes - wire_bytes as f64).max(min_credit_bytes);
        }
        self.unsaved_bytes += wire_bytes;
    }

    /// Returns the wire bytes of payload that may still be granted on a link which opened at `opened_at`.
    pub fn compute_available_bytes(&self, opened_at: Timestamp, now: Timestamp) -> u64 {
        let Some(limit_bytes) = self.get_limit() else { return u64::MAX };
        let state = self.compute_state(now);
        let remaining_share = self.get_remaining_ms(now) as f64 / DAY_MS as f64;
        let daily_control_bytes = (state.control_bytes as f64 / (1.1 - remaining_share))
            .max(state.previous_control_bytes as f64)
            .max(limit_bytes as f64 * MIN_CONTROL_SHARE)
            // Payloads leave what headers must leave, and as much again for the headers themselves.
            .max(2.0 * get_link_control_bytes(limit_bytes));
        self.compute_unreserved_bytes(limit_bytes, daily_control_bytes, opened_at, now)
    }

    /// Returns the wire bytes of headers that may still arrive on a link which opened at `opened_at`, or `None` without
    /// a limit. They may use what payloads must leave.
    pub fn compute_header_bytes(&self, opened_at: Timestamp, now: Timestamp) -> Option<u64> {
        let limit_bytes = self.get_limit()?;
        let daily_control_bytes = get_link_control_bytes(limit_bytes);
        Some(self.compute_unreserved_bytes(limit_bytes, daily_control_bytes, opened_at, now))
    }

    /// Returns what is left of `limit_bytes` beside the share of `daily_control_bytes` that the day has yet to bring.
    fn compute_unreserved_bytes(
        &self,
        limit_bytes: u64,
        daily_control_bytes: f64,
        opened_at: Timestamp,
        now: Timestamp,
    ) -> u64 {
        let state = self.compute_state(now);
        let remaining_share = self.get_remaining_ms(now) as f64 / DAY_MS as f64;
        let reserved_bytes = (daily_control_bytes * (0.02 + 1.25 * remaining_share)) as u64;
        let mut used_bytes = state.received_bytes.saturating_add(reserved_bytes);
        if self.is_from_previous_day(opened_at, now) {
            used_bytes = used_bytes.max(state.previous_bytes);
        }
        limit_bytes.saturating_sub(used_bytes)
    }

    /// Returns whether more is available for payloads than the rest of the day is likely to need.
    pub fn has_surplus(&self, now: Timestamp) -> bool {
        let state = self.compute_state(now);
        let payload_bytes = state.received_bytes.saturating_sub(state.control_bytes) as f64;
        let previous_payload_bytes = state.previous_bytes.saturating_sub(state.previous_control_bytes) as f64;
        let daily_bytes = (RESERVE_FACTOR * payload_bytes).max(PREVIOUS_RESERVE_FACTOR * previous_payload_bytes);
        let reserved_bytes = daily_bytes * self.get_remaining_ms(now) as f64 / DAY_MS as f64;
        self.compute_available_bytes(now + OPENING_DELAY_MS, now) as f64 > reserved_bytes
    }

    /// Returns the lowest score, in reference scores, that is worth its bytes now. It is zero without a limit.
    pub fn compute_price(&self, typical_size_bytes: f64, now: Timestamp) -> f32 {
        let Some(limit_bytes) = self.get_limit() else { return 0.0 };
        let available_bytes = self.compute_available_bytes(now + OPENING_DELAY_MS, now);
        if available_bytes == 0 {
            return f32::INFINITY;
        }
        let credit_factor = (-self.compute_state(now).credit_bytes / (limit_bytes as f64 * CREDIT_SHARE)).exp();
        // What is left at the end of a day is lost, so the price then falls.
        let remaining_share = 0.05 + self.get_remaining_ms(now) as f64 / DAY_MS as f64;
        let scarcity = remaining_share * limit_bytes as f64 / available_bytes as f64;
        let smallness = BASE_PAYLOAD_COUNT * typical_size_bytes / limit_bytes as f64;
        let base_price = (BASE_PRICE * smallness.powf(PRICE_EXPONENT)).min(MAX_BASE_PRICE);
        (base_price * credit_factor * scarcity.powf(PRICE_EXPONENT)) as f32
    }

    /// Returns the same for the payloads of a declared area.
    pub fn compute_declared_price(&self, typical_size_bytes: f64, now: Timestamp) -> f32 {
        if self.has_surplus(now) { 0.0 } else { self.compute_price(typical_size_bytes, now) }
    }

    /// Returns whether the state must be written before much more arrives.
    pub fn needs_write(&self) -> bool {
        self.get_limit().is_some_and(|limit_bytes| self.unsaved_bytes as f64 > limit_bytes as f64 * UNSAVED_SHARE)
    }

    /// Notes that a write of [`Self::to_stored`] is under way.
    pub fn record_write(&mut self) {
        self.unsaved_bytes = 0;
    }

    pub fn to_stored(&self) -> StoredDownloads {
        self.state
    }

    pub fn get_status(&self, now: Timestamp) -> BudgetStatus {
        BudgetStatus {
            bytes_per_day: self.get_limit(),
            is_overridden: self.state.is_overridden,
            received_bytes: self.compute_state(now).received_bytes,
            day_ends_at: now + self.get_remaining_ms(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: u64 = 1_000_000_000;
    const HOUR_MS: i64 = 3_600_000;
    /// A day begins three hours after midnight.
    const CONFIG: BudgetConfig = BudgetConfig { bytes_per_day: Some(LIMIT_BYTES), day_starts_at: 3 * HOUR_MS };
    const START_AT: Timestamp = 1000 * DAY_MS + 3 * HOUR_MS;

    /// Takes all that the budget allows on a link that opened at `opened_at`.
    fn spend_available(budget: &mut DownloadBudget, opened_at: Timestamp, now: Timestamp) -> u64 {
        let bytes = budget.compute_available_bytes(opened_at, now);
        budget.record_traffic(Traffic::Payload, bytes, opened_at, now);
        bytes
    }

    #[test]
    fn greedy_sender_leaves_room_for_control_traffic_on_every_day() {
        let mut budget = DownloadBudget::new(CONFIG, None, START_AT);
        for day in 0..3 {
            let mut day_bytes = 0;
            for pass in 0..48 {
                let now = START_AT + day * DAY_MS + pass * HOUR_MS / 2 + HOUR_MS / 4;
                budget.record_traffic(Traffic::Control, 700_000, now, now);
                day_bytes += 700_000 + spend_available(&mut budget, now, now);
            }
            assert!((0.99..=1.0).contains(&(day_bytes as f64 / LIMIT_BYTES as f64)), "day {day}: {day_bytes}");
        }
    }

    #[test]
    fn link_that_spans_two_days_counts_for_the_first() {
        let mut budget = DownloadBudget::new(CONFIG, None, START_AT);
        let opened_at = START_AT + DAY_MS - 120_000;
        assert!(spend_available(&mut budget, opened_at, opened_at) > LIMIT_BYTES / 2);
        let now = START_AT + DAY_MS + 120_000;
        assert!(budget.compute_available_bytes(opened_at, now) < LIMIT_BYTES / 100);
        assert!(budget.compute_available_bytes(now, now) > LIMIT_BYTES / 2);
        assert!(budget.compute_available_bytes(opened_at, now + DAY_MS / 2) > LIMIT_BYTES / 2);
    }

    #[test]
    fn neither_a_restart_nor_a_clock_step_back_renews_the_budget() {
        let now = START_AT + HOUR_MS;
        let mut budget = DownloadBudget::new(CONFIG, None, now);
        spend_available(&mut budget, now, now);
        assert!(budget.needs_write());
        let budget = DownloadBudget::new(CONFIG, Some(budget.to_stored()), now);
        assert_eq!(budget.compute_available_bytes(now, now), 0);
        assert_eq!(budget.compute_available_bytes(now - DAY_MS, now - DAY_MS), 0);
        assert_eq!(budget.compute_price(1e6, now), f32::INFINITY);
    }

    #[test]
    fn the_correction_of_a_clock_step_does_not_renew_the_budget_and_a_later_day_does() {
        let now = START_AT + HOUR_MS;
        for step_ms in [-2 * HOUR_MS, -1000 * DAY_MS] {
            let mut budget = DownloadBudget::new(CONFIG, None, now);
            spend_available(&mut budget, now, now);
            budget.record_traffic(Traffic::Control, 1, now + step_ms, now + step_ms);
            let budget = DownloadBudget::new(CONFIG, Some(budget.to_stored()), now);
            assert_eq!(budget.compute_available_bytes(now, now), 0);
            assert!(budget.compute_available_bytes(now + DAY_MS, now + DAY_MS) > LIMIT_BYTES / 2);
        }
        // A clock that was far ahead withholds no later day.
        let mut budget = DownloadBudget::new(CONFIG, None, now + 1000 * DAY_MS);
        spend_available(&mut budget, now, now);
        assert!(budget.compute_available_bytes(now + DAY_MS, now + DAY_MS) > LIMIT_BYTES / 2);
    }

    #[test]
    fn price_follows_spending_and_a_client_overrides_the_configuration() {
        let now = START_AT + 12 * HOUR_MS;
        let mut budget = DownloadBudget::new(CONFIG, None, START_AT);
        let idle_price = budget.compute_price(1e6, now);
        budget.record_traffic(Traffic::Payload, LIMIT_BYTES * 3 / 4, now, now);
        assert!(budget.compute_price(1e6, now) > 20.0 * idle_price);
        budget.change_limit(BudgetChange::NoLimit, now);
        let mut budget = DownloadBudget::new(CONFIG, Some(budget.to_stored()), now);
        assert_eq!((budget.compute_price(1e6, now), budget.compute_available_bytes(now, now)), (0.0, u64::MAX));
        budget.change_limit(BudgetChange::Limit { bytes_per_day: 0 }, now);
        assert_eq!(budget.compute_price(1e6, now), f32::INFINITY);
        budget.change_limit(BudgetChange::Reset, now);
        let day_ends_at = START_AT + DAY_MS;
        let expected = BudgetStatus {
            bytes_per_day: Some(LIMIT_BYTES),
            is_overridden: false,
            received_bytes: 750_000_000,
            day_ends_at,
        };
        assert_eq!(budget.get_status(now), expected);
    }

    #[test]
    fn an_unused_budget_is_a_surplus_at_once_and_what_is_left_becomes_one_as_the_day_ends() {
        let mut budget = DownloadBudget::new(CONFIG, None, START_AT);
        let spent_shares = [1, 12, 23].map(|hour| {
            let now = START_AT + hour * HOUR_MS;
            while budget.has_surplus(now) {
                budget.record_traffic(Traffic::Payload, 1_000_000, now, now);
            }
            100 * budget.get_status(now).received_bytes / LIMIT_BYTES
        });
        assert_eq!(spent_shares, [24, 39, 88]);
    }

    #[test]
    fn payloads_leave_room_for_headers_in_a_budget_of_any_size() {
        let now = 100 * DAY_MS + DAY_MS / 24;
        for bytes_per_day in [1_000_000, 8_000_000, 100_000_000, 1_000_000_000] {
            let mut budget = DownloadBudget::new(BudgetConfig::default(), None, now);
            budget.change_limit(BudgetChange::Limit { bytes_per_day }, now);
            budget.record_traffic(Traffic::Payload, budget.compute_available_bytes(now, now), now, now);
            let header_bytes = budget.compute_header_bytes(now, now).unwrap();
            assert!(header_bytes >= (bytes_per_day / 4).min(4_000_000), "{header_bytes} of {bytes_per_day}");
        }
    }
}
