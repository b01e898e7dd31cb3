//! The one owner of what a link sends: its queue of transfers, its control messages, and what the peer is known to hold.
//!
//! Producers return [`TransferCandidate`]s and never edit the queue. [`LinkScheduler::flush`] builds offers after a whole
//! batch of events, so the batch causes one offer, not one for each event. The driver divides the link's bytes between
//! messages and payloads by [`crate::lanes`].

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::chunk::get_table_bytes;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Message, Offer, OfferStatus, ProtocolError, Reply};
use cairn_model::record_body::Demand;
use cairn_model::transfer::{Priority, TransferClass};
use rustc_hash::FxHashMap;

use super::budget::LinkBudget;
use super::candidate::TransferCandidate;
use super::plan_timer::PlanTimer;
use super::queue::{DeliveryKey, SendQueue, is_revisable};
use super::resends::Resends;
use crate::contacts::get_link_bytes;
use crate::context::Context;
use crate::driver::{Action, MIN_AIR_TIME_SHARE, Transfer};
use crate::timer::Timer;

/// A grant keeps other transfers of its item away for this long, so a stalled sender cannot block the item.
pub const GRANT_EXCLUSION_MS: i64 = 180_000;
/// Unused grants are reviewed this often, and cancelled at their second review, before their exclusion ends.
const GRANT_REVIEW_MS: i64 = GRANT_EXCLUSION_MS / 3;
/// On a beam they wait for most of a pass, and each new grant would count against the robot's download budget. A link that
/// takes multicasts has no budget, and many more grants, which a new plan cannot replace.
const BEAM_GRANT_REVIEW_MS: i64 = 600_000;
/// An open link has a tick every second. A gap of this much real time means that the clock has stepped forward.
const CLOCK_STEP_MS: f64 = 10_000.0;
/// A smaller difference from the peer's clock may be only the time that its reading took to arrive.
const MIN_CLOCK_LEAD_MS: i64 = 2000;
/// Declined transfers are offered again this often, so that two retries fit in the 20 s of promise 4.
pub const OFFER_RETRY_MS: i64 = 8000;
/// A full peer may still accept some of the queued copies. Until the first payload, each offer that it refuses doubles
/// the window for them up to this many times, so that the search for one takes few round trips (promise 4).
const MAX_REFUSAL_DOUBLING_COUNT: u32 = 3;
/// The same on a slow link that has other transfers. The retried ones outrank its grants, which wait for their replies.
const SLOW_OFFER_RETRY_MS: i64 = 120_000;
/// A slow link offers this many windows ahead, so that a series of declined offers does not idle it.
const SLOW_WINDOW_FACTOR: u64 = 4;
/// Its unused grants are reviewed this often, which is longer than it needs to send those windows.
const SLOW_GRANT_REVIEW_MS: i64 = 30_000;
/// One message of headers takes about this much of the link's expected rate, so that a newer header waits no longer.
const HEADER_MESSAGE_MS: f64 = 250.0;
/// Bounds the memory, and the one index transaction, that a message of headers causes at each end.
const MAX_HEADER_MESSAGE_BYTES: usize = 256 << 10;
/// A round of receipts takes one message per robot, and most flushes only a few.
const RETAINED_MESSAGE_CAPACITY: usize = 32;
/// A plan with this share of the link's volume has probably left out further candidates.
const FULL_PLAN_SHARE: f64 = 0.9;

/// Returns the link bytes of `transfer` with the hashes of its payload's chunks, which the frame of each range repeats.
fn compute_framed_bytes(transfer: &Transfer) -> u64 {
    get_link_bytes(transfer.range.len() as u32) + get_table_bytes(transfer.item.size_bytes) as u64
}

pub struct LinkScheduler {
    peer: NodeId,
    budget: LinkBudget,
    queue: SendQueue,
    /// What the peer has stated that it holds, has sent, or has been sent. Empty between stations.
    holdings: AliasSet,
    /// The parts so far of a satellite's inventory that is not its first on this link.
    next_inventory: Option<AliasSet>,
    /// What the peer has failed to store, and has not acknowledged since.
    unstored: AliasSet,
    /// Whether the peer has reported a failed write since its last acknowledgement. Its next report may take minutes.
    is_peer_failing: bool,
    /// Used towards a robot, and between stations.
    resends: Resends,
    /// What the deliveries of the present plan lack of [`FULL_PLAN_SHARE`].
    unplanned_bytes: u64,
    /// `Some` on a slow terrestrial link: what the other station has reported of its archive. None of it is offered.
    archived: Option<AliasSet>,
    /// The free space that a satellite has stated, less what it has been sent since.
    free_bytes: u64,
    /// The [`Action::Send`]s since the last flush.
    messages: Vec<Action>,
    message_bytes: u64,
    plan_timer: PlanTimer,
    /// Whether the driver waits for [`Action::TransfersReady`].
    is_driver_waiting: bool,
    /// Whether the driver has yet to report [`crate::driver::Event::HeadersSent`].
    has_unsent_headers: bool,
    /// Whether the driver has polled a transfer in this pass, since the last read that failed.
    has_sent_payload: bool,
    /// Whether candidates have been submitted since the last [`Self::set_joint_scores`].
    has_unranked: bool,
    /// Consecutive replies that refused a payload for lack of space, and granted none.
    refused_offer_count: u32,
    uses_tail_range: bool,
    retry_timer: Timer,
    grant_timer: Timer,
    ticked_at: Option<Timestamp>,
    /// The latest clock reading of a flush or a poll since the last tick.
    latest_used_at: Timestamp,
    /// How far this node's clock may be ahead, so that the contact ends that much later by it.
    clock_lead_ms: i64,
}

impl LinkScheduler {
    pub fn new(context: &Context, peer: NodeId) -> Self {
        Self {
            peer,
            budget: LinkBudget::new(&context.config, peer, context.now),
            queue: SendQueue::default(),
            holdings: AliasSet::new(),
            next_inventory: None,
            unstored: AliasSet::new(),
            is_peer_failing: false,
            resends: Resends::default(),
            unplanned_bytes: u64::MAX,
            archived: None,
            free_bytes: 0,
            messages: Vec::new(),
            message_bytes: 0,
            plan_timer: PlanTimer::default(),
            is_driver_waiting: true,
            has_unsent_headers: false,
            has_sent_payload: false,
            has_unranked: false,
            refused_offer_count: 0,
            uses_tail_range: context.tuning().use_tail_ranges && context.role == Role::Robot,
            retry_timer: Timer::started_at(context.now),
            grant_timer: Timer::started_at(context.now),
            ticked_at: None,
            latest_used_at: context.now,
            clock_lead_ms: 0,
        }
    }

    pub fn budget(&self) -> &LinkBudget {
        &self.budget
    }

    pub fn queue(&self) -> &SendQueue {
        &self.queue
    }

    pub fn holdings(&self) -> &AliasSet {
        &self.holdings
    }

    /// Sets whether this is a terrestrial link whose backlog other routes deliver too.
    pub fn set_slow(&mut self, is_slow: bool) {
        self.archived = is_slow.then(|| self.archived.take().unwrap_or_default());
    }

    fn is_slow(&self) -> bool {
        self.archived.is_some()
    }

    pub fn archived(&self) -> Option<&AliasSet> {
        self.archived.as_ref()
    }

    pub fn archived_mut(&mut self) -> Option<&mut AliasSet> {
        self.archived.as_mut()
    }

    /// Returns whether transfers wait, and the peer's latest replies have refused them for lack of space.
    pub fn is_peer_full(&self) -> bool {
        self.refused_offer_count > 0 && !self.queue.is_empty()
    }

    /// Returns whether the link is still going through its queue for a first payload that its full peer accepts. A retry
    /// would restart that search with the refused payloads, which also keep a lower grant waiting (promise 4).
    fn is_searching_first_payload(&self) -> bool {
        !self.has_sent_payload && self.refused_offer_count > 0 && self.queue.has_unanswered_offer()
    }

    /// Returns whether the peer has lately granted a payload that it had been sent before.
    pub fn has_recent_resend(&self) -> bool {
        self.resends.has_recent_resend()
    }

    pub fn has_sent_payload(&self) -> bool {
        self.has_sent_payload
    }

    pub fn free_bytes(&self) -> u64 {
        self.free_bytes
    }

    /// Returns the time until the waiting, outstanding and polled transfers will have left.
    pub fn compute_backlog_ms(&self, now: Timestamp) -> f64 {
        let queued_bytes = self.queue.get_waiting_bytes() + self.queue.sum_outstanding_bytes();
        queued_bytes as f64 / self.budget.get_rate() + (self.budget.drained_at() - now).max(0) as f64
    }

    /// Returns whether the driver has run out of transfers.
    pub fn is_idle(&self) -> bool {
        self.is_driver_waiting
    }

    /// Queues `candidates`. A payload may be queued in several classes: the highest leaves first, and a copy that only
    /// its bytes justify is dropped once the peer has them. See [`Transfer::eligible_at`].
    pub fn submit(
        &mut self,
        candidates: impl IntoIterator<Item = TransferCandidate>,
        now: Timestamp,
        eligible_at: Option<Timestamp>,
    ) {
        for TransferCandidate { item, range, priority } in candidates {
            if priority.class == TransferClass::Delivery {
                self.unplanned_bytes = self.unplanned_bytes.saturating_sub(get_link_bytes(range.end - range.start));
            }
            self.has_unranked = true;
            self.queue.push(Transfer { item, range, priority, ranked_at: now, eligible_at });
        }
    }

    /// Gives each unoffered transfer the result of `compute_priority`, and withdraws those for which it is `None`.
    pub fn rerank(&mut self, now: Timestamp, compute_priority: impl Fn(&Transfer) -> Option<Priority>) {
        self.queue.rerank(now, compute_priority);
    }

    /// See [`SendQueue::rerank_grants`].
    pub fn rerank_grants(&mut self, now: Timestamp, compute_priority: impl Fn(&Transfer) -> Priority) {
        self.queue.rerank_grants(now, compute_priority);
    }

    /// Withdraws the unoffered transfers for which `is_withdrawn` holds.
    pub fn withdraw(&mut self, now: Timestamp, is_withdrawn: impl Fn(&Transfer) -> bool) {
        self.rerank(now, |transfer| (!is_withdrawn(transfer)).then_some(transfer.priority));
    }

    /// Moves the copies for neighbours that score at most `price` to the spare class.
    pub fn apply_request_price(&mut self, price: f32, now: Timestamp) {
        self.queue.demote_requested(price, now);
    }

    pub fn has_plan(&self) -> bool {
        self.plan_timer.has_plan()
    }

    pub fn invalidate_plan(&mut self, now: Timestamp) {
        self.plan_timer.invalidate_plan(now);
    }

    /// Makes the next tick replace the plan, even on a busy link.
    pub fn expire_plan(&mut self, now: Timestamp) {
        self.invalidate_plan(now);
        self.set_plan_period(0);
    }

    /// Sets how long the present plan stays while the link is busy.
    pub fn set_plan_period(&mut self, period_ms: i64) {
        self.plan_timer.set_busy_period(period_ms);
    }

    /// `generation` is that of the state which a plan would now read.
    pub fn poll_plan(&mut self, now: Timestamp, generation: u64) -> bool {
        self.plan_timer.compare_generation(now, generation);
        self.plan_timer.is_due(now, self.is_idle())
    }

    /// Withdraws the unoffered deliveries of the last plan. Returns [`Transfer::eligible_at`] for those of the next.
    pub fn start_plan(&mut self, now: Timestamp, generation: u64) -> Option<Timestamp> {
        // The remaining ranges of a split item stay, because the new plan counts the item as sent.
        self.withdraw(now, |transfer| transfer.priority.class == TransferClass::Delivery && transfer.is_whole());
        self.unplanned_bytes = 1 + (FULL_PLAN_SHARE * self.budget.get_planning_bytes(now) as f64) as u64;
        self.plan_timer.start_plan(now, generation)
    }

    /// Replaces the deliveries that nobody has named and that have not begun with `plan`. Those in both keep their grants.
    pub fn revise_plan(&mut self, mut plan: Vec<TransferCandidate>, now: Timestamp) {
        self.withdraw(now, is_revisable);
        let mut scores = FxHashMap::from_iter(plan.iter().map(|planned| (planned.item.alias, planned.priority.score)));
        self.queue.revise_grants(|alias| scores.remove(&alias));
        plan.retain(|planned| scores.contains_key(&planned.item.alias));
        self.has_unranked = true;
        self.submit(plan, now, Some(now));
    }

    pub fn record_held(&mut self, alias: Alias) {
        self.holdings.insert(alias);
    }

    /// Notes one part of a satellite's inventory.
    pub fn record_inventory(&mut self, aliases: &AliasSet, free_bytes: u64) {
        self.holdings.insert_all(aliases);
        self.free_bytes = free_bytes;
        if let Some(inventory) = &mut self.next_inventory {
            inventory.insert_all(aliases);
        }
    }

    /// Notes the last part of an inventory. Forgets and returns what the satellite had, and no longer lists.
    pub fn finish_inventory(&mut self) -> AliasSet {
        let inventory = self.next_inventory.replace(AliasSet::new());
        let evicted = inventory.map_or_else(AliasSet::new, |inventory| self.holdings.difference(&inventory));
        self.holdings.remove_all(&evicted);
        evicted
    }

    pub fn record_unstored(&mut self, aliases: &AliasSet) {
        self.holdings.remove_all(aliases);
        self.unstored.insert_all(aliases);
        self.is_peer_failing = true;
    }

    pub fn record_stored(&mut self, alias: Alias) {
        self.unstored.remove(alias);
        self.is_peer_failing = false;
    }

    /// Returns whether the peer holds `alias`, or is being sent it, while its writes succeed and none of `alias` has failed.
    pub fn is_likely_held(&self, alias: Alias) -> bool {
        !self.is_peer_failing && self.holdings.contains(alias) && !self.unstored.contains(alias)
    }

    /// Forgets the peer's holdings, which on a long link its evictions have made wrong.
    pub fn clear_holdings(&mut self) {
        self.holdings = AliasSet::new();
        self.has_sent_payload = false;
    }

    /// Notes that the driver has just polled `transfer`.
    pub fn record_polled_transfer(&mut self, transfer: &Transfer) {
        self.resends.record_transfer(transfer.item.alias, transfer.range.start == 0, self.budget.drained_at());
    }

    /// After the first `demand`, the robot may have evicted or lost what it had, or need what it has declined. So each
    /// further one makes the link forget its holdings, as far as [`Resends`] allows.
    pub fn record_demand(&mut self, demand: &Demand, now: Timestamp) {
        let excluded = self.resends.record_demand(demand, now);
        if self.has_plan() {
            self.holdings = self.holdings.intersection(&excluded);
        }
    }

    /// Withdraws a payload that this node has lost. A transfer counts as sent before its read fails, so the peer may not
    /// have it after all, and the plan may have left out others as redundant beside it.
    pub fn record_lost_payload(&mut self, alias: Alias, now: Timestamp) {
        self.queue.cancel_grant(alias);
        self.has_sent_payload = false;
        self.holdings.remove(alias);
        self.expire_plan(now);
    }

    /// Offers `transfer`, which the driver could not read, again at the next retry.
    pub fn retry_transfer(&mut self, transfer: Transfer, now: Timestamp) {
        // With a fixed period, this link's grant could exclude each retry of another sender, whose reads work.
        self.retry_timer = Timer::started_at(now);
        self.holdings.remove(transfer.item.alias);
        self.queue.defer_failed(transfer);
    }

    /// Applies the reply to the oldest offer, and returns the transfers whose bytes the peer already holds.
    pub fn apply_reply(&mut self, reply: &Reply) -> Result<Vec<Transfer>, ProtocolError> {
        if reply.statuses().any(|status| matches!(status, OfferStatus::Granted | OfferStatus::GrantedInPart)) {
            self.refused_offer_count = 0;
        } else if reply.statuses().any(|status| status == OfferStatus::NoSpace) {
            self.refused_offer_count = (self.refused_offer_count + 1).min(MAX_REFUSAL_DOUBLING_COUNT);
        }
        self.queue.apply_reply(reply)
    }

    pub fn send_message(&mut self, bytes: Bytes, is_bulk: bool) {
        self.message_bytes += bytes.len() as u64;
        self.messages.push(Action::Send { peer: self.peer, bytes, is_bulk });
    }

    /// Returns the size limit of the next message of headers, or `None` until the last one has left.
    pub fn get_header_limit_bytes(&self) -> Option<usize> {
        let limit_bytes = (self.budget.get_rate() * HEADER_MESSAGE_MS) as usize;
        (!self.has_unsent_headers).then_some(limit_bytes.clamp(1, MAX_HEADER_MESSAGE_BYTES))
    }

    /// Notes a message of the exchange of headers, which bypasses [`Self::send_message`].
    pub fn record_header_bytes(&mut self, size_bytes: u64) {
        self.budget.record_messages(size_bytes);
    }

    pub fn set_unsent_headers(&mut self, has_unsent_headers: bool) {
        self.has_unsent_headers = has_unsent_headers;
    }

    /// Appends the next granted transfers for which `is_needed` holds, until their sizes reach `credit_bytes`.
    /// `unsent_bytes` is what the driver has polled and not yet put on the wire.
    pub fn poll_transfers(
        &mut self,
        now: Timestamp,
        credit_bytes: u64,
        unsent_bytes: u64,
        is_needed: impl Fn(&Transfer) -> bool,
        transfers: &mut Vec<Transfer>,
    ) {
        self.latest_used_at = self.latest_used_at.max(now);
        let remaining_bytes = self.budget.get_remaining_bytes(now).saturating_sub(unsent_bytes);
        let had_grants = self.queue.has_grants();
        let mut link_bytes = 0;
        let mut payload_bytes = 0;
        while payload_bytes < credit_bytes
            && let Some(transfer) = self.queue.pop_granted(now, remaining_bytes - link_bytes, &is_needed)
        {
            link_bytes += get_link_bytes(transfer.range.end - transfer.range.start);
            payload_bytes += transfer.range.len() as u64;
            transfers.push(transfer);
        }
        if self.budget.raise_rate(now, unsent_bytes, link_bytes) {
            // The plan was made for a slower link, and will soon run out.
            self.expire_plan(now);
        }
        self.has_sent_payload |= link_bytes > 0;
        if !self.has_sent_payload && had_grants && !self.queue.has_grants() {
            // Dropping the rest one window of grants at a time would take a round trip each (promise 4).
            self.withdraw(now, |transfer| !is_needed(transfer));
        }
        self.budget.record_poll(now, unsent_bytes, link_bytes, self.queue.has_grants());
        self.free_bytes = self.free_bytes.saturating_sub(link_bytes);
        self.is_driver_waiting |= link_bytes == 0;
    }

    /// Notes that a beam has found nothing to send on this link.
    pub fn set_idle(&mut self) {
        self.is_driver_waiting = true;
    }

    /// Returns the priority of the next transfer that fits in the pass behind `unsent_bytes`, and that still `is_needed`.
    pub fn prune_grants(
        &mut self,
        now: Timestamp,
        unsent_bytes: u64,
        is_needed: impl Fn(&Transfer) -> bool,
    ) -> Option<Priority> {
        self.latest_used_at = self.latest_used_at.max(now);
        let remaining_bytes = self.budget.get_remaining_bytes(now).saturating_sub(unsent_bytes);
        let priority = self.queue.prune_grants(now, remaining_bytes, &is_needed);
        if !self.has_sent_payload && !self.queue.has_grants() {
            self.withdraw(now, |transfer| !is_needed(transfer));
        }
        priority
    }

    /// Returns up to `max_bytes` of the transfer that [`Self::prune_grants`] has found.
    pub fn start_on_beam(&mut self, now: Timestamp, unsent_bytes: u64, max_bytes: u32) -> Option<Transfer> {
        let transfer = self.queue.pop_prefix(now, max_bytes)?;
        self.has_sent_payload = true;
        self.budget.record_beam_transfer(now, unsent_bytes, compute_framed_bytes(&transfer), false);
        Some(transfer)
    }

    /// See [`SendQueue::raise_rest`].
    pub fn raise_rest(&mut self, now: Timestamp) {
        self.queue.raise_rest(now);
    }

    /// Returns the granted delivery `key`, for a multicast that is expected to take `redundancy_factor` times its size.
    pub fn start_multicast(&mut self, now: Timestamp, key: DeliveryKey, redundancy_factor: f32) -> Option<Transfer> {
        let transfer = self.queue.pop_delivery(key)?;
        let link_bytes = (compute_framed_bytes(&transfer) as f32 * redundancy_factor) as u64;
        let unsent_bytes = ((self.budget.drained_at() - now).max(0) as f64 * self.budget.get_rate()) as u64;
        self.budget.record_beam_transfer(now, unsent_bytes, link_bytes, true);
        Some(transfer)
    }

    /// See [`SendQueue::set_joint_scores`]. Offers then run far enough ahead for multicasts at `beam_rate`.
    pub fn set_joint_scores(
        &mut self,
        now: Timestamp,
        beam_rate: f64,
        compute_score: impl Fn(DeliveryKey, Priority, f32) -> Option<f32>,
    ) {
        self.has_unranked = false;
        self.budget.set_multicast_rate(beam_rate);
        self.queue.set_joint_scores(now, compute_score);
    }

    pub fn has_unranked(&self) -> bool {
        self.has_unranked
    }

    pub fn set_granted_score(&mut self, key: DeliveryKey, score: f32, now: Timestamp) {
        self.queue.set_granted_score(key, score, now);
    }

    /// Sets this direction's share of a half-duplex link, and returns the action that tells the driver.
    pub fn set_air_time_share(&mut self, now: Timestamp, share: f64) -> Option<Action> {
        let share = share.clamp(MIN_AIR_TIME_SHARE, 1.0 - MIN_AIR_TIME_SHARE);
        if !self.budget.is_half_duplex() || share == self.budget.air_time_share() {
            return None;
        }
        self.budget.set_air_time_share(share);
        self.queue.defer_overflow();
        if !self.is_searching_first_payload() {
            self.queue.retry_deferred(now);
        }
        Some(Action::SetAirTimeShare { peer: self.peer, share })
    }

    pub fn handle_tick(&mut self, context: &Context) {
        // After a step, the planned end would make the link skip transfers that still fit.
        let gap_ms = self.ticked_at.replace(context.now).map_or(0, |time| context.now.saturating_sub(time));
        let has_stepped = self.budget.end_at().is_some() && gap_ms as f64 >= CLOCK_STEP_MS * context.config.speed;
        if has_stepped {
            self.clock_lead_ms = self.clock_lead_ms.saturating_add(gap_ms);
            self.budget.shift_times(gap_ms);
        } else if gap_ms < 0 {
            self.resends.shift_times(gap_ms);
            // The step that corrects this one will shift the budget forward.
            let previous_at = context.now.saturating_sub(gap_ms);
            if -(gap_ms as f64) >= CLOCK_STEP_MS * context.config.speed && self.budget.is_multicast_pass(previous_at) {
                self.budget.shift_times(gap_ms);
            }
        }
        // While the clock was ahead, if only between two ticks, nothing has seemed to fit, and the link has seemed to stall.
        if std::mem::replace(&mut self.latest_used_at, context.now).saturating_sub(context.now) >= MIN_CLOCK_LEAD_MS {
            self.budget.reset_measurements(context.now);
            self.queue.retry_overflow(context.now);
            self.expire_plan(context.now);
        }
        if has_stepped || self.budget.is_outdated(&context.config, self.peer, context.now) {
            self.reset_budget(context);
        }
        self.resends.handle_tick(context.now);
        if self.unplanned_bytes == 0 && self.is_idle() && self.queue.is_empty() {
            self.invalidate_plan(context.now);
        }
        let is_backlogged = self.is_slow() && self.queue.get_waiting_bytes() > 0;
        let retry_ms = if is_backlogged { SLOW_OFFER_RETRY_MS } else { OFFER_RETRY_MS };
        if !self.is_searching_first_payload() && self.retry_timer.poll(context.now, retry_ms) {
            self.queue.retry_deferred(context.now);
        }
        // No satellite may race a terrestrial transfer, so its grant must not wait for as long as a pass lasts.
        let is_terrestrial =
            context.role == Role::Station && context.fleet().get_role(self.peer) == Some(Role::Station);
        let review_ms = match (self.is_slow(), is_terrestrial) {
            (true, _) => SLOW_GRANT_REVIEW_MS,
            (false, true) => OFFER_RETRY_MS,
            (false, false) if self.budget.is_on_beam() && !self.budget.takes_multicast() => BEAM_GRANT_REVIEW_MS,
            (false, false) => GRANT_REVIEW_MS,
        };
        if self.grant_timer.poll(context.now, review_ms) {
            self.queue.return_stale_grants();
            if self.budget.is_on_beam() {
                self.queue.renew_returned(context.now);
            }
        }
    }

    /// Notes that this node's clock is `lead_ms` ahead of the peer's. If it is the wrong one, the link has seemed to open
    /// that much late, and the planned end would make it skip transfers that still fit.
    pub fn record_clock_lead(&mut self, context: &Context, lead_ms: i64) {
        let lead_ms = lead_ms.min(self.budget.start_delay_ms());
        if lead_ms >= self.clock_lead_ms.saturating_add(MIN_CLOCK_LEAD_MS) {
            self.budget.delay_end(lead_ms - self.clock_lead_ms);
            self.clock_lead_ms = lead_ms;
            self.queue.retry_overflow(context.now);
        }
    }

    /// Continues with the `budget` of an earlier connection of this pass.
    pub fn restore_budget(&mut self, budget: LinkBudget) {
        self.budget = budget;
    }

    /// Reads the link's rate and end from the contact plan again, unless [`LinkBudget::is_multicast_pass`].
    pub fn reset_budget(&mut self, context: &Context) {
        if !self.budget.is_multicast_pass(context.now) {
            let previous =
                std::mem::replace(&mut self.budget, LinkBudget::new(&context.config, self.peer, context.now));
            self.budget.delay_end(self.clock_lead_ms.min(self.budget.start_delay_ms()));
            if previous.is_half_duplex() && self.budget.is_half_duplex() {
                self.budget.set_air_time_share(previous.air_time_share());
            }
        }
        self.queue.retry_overflow(context.now);
        self.invalidate_plan(context.now);
    }

    fn build_offer(&mut self, now: Timestamp, is_stored: impl Fn(Alias) -> bool) -> Option<Offer> {
        if self.queue.count_waiting() == 0 {
            return None;
        }
        let mut limits = self.budget.get_limits(now);
        // A wide window of uploads would reserve all the space that becomes free.
        if !self.has_sent_payload && self.queue.get_waiting_class_bytes(TransferClass::Archive) == 0 {
            limits.window_bytes <<= self.refused_offer_count;
        }
        if self.is_slow() {
            limits.window_bytes *= SLOW_WINDOW_FACTOR;
        }
        let is_needed = |transfer: &Transfer| {
            // An offer in these two classes also makes the peer protect a copy that it holds.
            let protects_copy = matches!(transfer.priority.class, TransferClass::Archive | TransferClass::Replication);
            is_stored(transfer.item.alias)
                && !self.archived.as_ref().is_some_and(|archived| archived.contains(transfer.item.alias))
                && (protects_copy || !transfer.is_whole() || !self.holdings.contains(transfer.item.alias))
        };
        let offer = self.queue.build_offer(now, limits, is_needed);
        if offer.is_some() || !self.uses_tail_range {
            return offer;
        }
        self.queue.push_tail_range(now, self.budget.get_unused_bytes(now));
        self.queue.build_offer(now, limits, is_needed)
    }

    /// Appends this link's pending actions, and returns the control bytes among them. `is_stored` is false for a
    /// payload that this node has evicted since it was queued.
    pub fn flush(
        &mut self,
        now: Timestamp,
        is_stored: impl Fn(Alias) -> bool,
        is_at_risk: impl Fn(Alias) -> bool,
        actions: &mut Vec<Action>,
    ) -> u64 {
        self.latest_used_at = self.latest_used_at.max(now);
        let earlier_count = self.messages.len();
        if let Some(cancelled) = self.queue.take_cancelled() {
            self.send_message(Message::Cancel(cancelled.to_encoded()).into_bytes(), false);
        }
        while let Some(mut offer) = self.build_offer(now, &is_stored) {
            offer.entries.iter_mut().for_each(|entry| entry.is_at_risk = is_at_risk(entry.alias()));
            self.send_message(Message::Offer(offer).into_bytes(), false);
        }
        // This direction's payloads wait for its offers, so those precede the other messages.
        self.messages.rotate_left(earlier_count);
        actions.append(&mut self.messages);
        self.messages.shrink_to(RETAINED_MESSAGE_CAPACITY);
        if self.is_driver_waiting && self.queue.can_send(now) {
            self.is_driver_waiting = false;
            actions.push(Action::TransfersReady { peer: self.peer });
        }
        self.budget.record_messages(self.message_bytes);
        std::mem::take(&mut self.message_bytes)
    }
}
