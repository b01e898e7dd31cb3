//! The payloads that wait for one link, from ranked through offered and granted to sent.

use std::cmp::Ordering;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::frame::validate_range;
use cairn_model::item::{CHUNK_BYTES, Item};
use cairn_model::message::{Offer, OfferEntry, OfferStatus, ProtocolError, Reply};
use cairn_model::priority_queue::PriorityQueue;
use cairn_model::transfer::{Deadline, Priority, TransferClass};

use super::candidate::split_range;
use crate::contacts::{FRAME_BYTES, get_link_bytes};
use crate::driver::Transfer;
use crate::timer::has_elapsed;

/// About 50 KB of offer, and one second of the smallest payloads at 1 Gbit/s.
pub const MAX_OFFER_ENTRY_COUNT: usize = 2048;
/// Bounds what a receiver keeps of one link while an eviction delays its replies.
pub const MAX_OUTSTANDING_OFFER_COUNT: usize = 16;
/// A granted transfer may overtake an unanswered higher one for this long, so that a round trip does not idle the link.
const MAX_OVERTAKING_MS: i64 = 1500;
/// The first offer of a link is this short, so that its reply returns quickly. Each next one may be twice as long.
const FIRST_OFFER_ENTRY_COUNT: usize = 32;
/// After this many replies without a grant, one offer covers about an hour of the link.
const MAX_WINDOW_DOUBLING_COUNT: u32 = 10;

/// Returns whether `transfer` may be a copy for some station, whose age and size decide what it displaces.
fn is_relayed(transfer: &Transfer) -> bool {
    matches!(transfer.priority.class, TransferClass::Replication | TransferClass::Spare)
}

/// Returns whether `transfer` is a delivery that a new plan replaces: one that nobody has named, and that has not begun.
pub fn is_revisable(transfer: &Transfer) -> bool {
    transfer.priority.class == TransferClass::Delivery
        && transfer.priority.deadline == Deadline::None
        && transfer.is_whole()
}

/// Returns whether `item` is neither newer nor larger than `other`, and so displaces at least as much.
fn dominates_item(item: &Item, other: &Item) -> bool {
    item.captured_at <= other.captured_at && item.size_bytes <= other.size_bytes
}

/// What the deliveries on several links must have in common to be one multicast.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct DeliveryKey {
    alias: Alias,
    start: u32,
    end: u32,
}

impl DeliveryKey {
    /// Returns `None` for any other class: custody and relaying never depend on a multicast.
    fn new(Transfer { item, range, priority, .. }: &Transfer) -> Option<Self> {
        (priority.class == TransferClass::Delivery).then(|| Self {
            alias: item.alias,
            start: range.start,
            end: range.end,
        })
    }

    pub fn get_bytes(self) -> u32 {
        self.end - self.start
    }
}

/// Orders transfers so that the greatest leaves first.
struct Ranked {
    transfer: Transfer,
    /// Whether it was already granted at the last call of [`SendQueue::return_stale_grants`].
    is_stale: bool,
    /// The score that its producer gave it. That of its priority may be a joint one, of all receivers of a multicast.
    own_score: f32,
}

impl Ranked {
    fn new(transfer: Transfer) -> Self {
        Self { own_score: transfer.priority.score, transfer, is_stale: false }
    }

    fn get_own_priority(&self) -> Priority {
        Priority { score: self.own_score, ..self.transfer.priority }
    }

    fn with_score(&self, score: f32, now: Timestamp) -> Self {
        let priority = Priority { score, ..self.transfer.priority };
        Self { transfer: Transfer { priority, ranked_at: now, ..self.transfer.clone() }, ..*self }
    }

    fn get_link_bytes(&self) -> u64 {
        get_link_bytes(self.transfer.range.end - self.transfer.range.start)
    }

    /// Returns what the transfer takes of the offer window. Most count for at most a third, so that one refusal does not
    /// idle the link. Custody counts in full, so that a satellite reserves little more than each robot is about to send.
    /// So do relayed payloads once the receiver has refused one.
    fn get_window_bytes(&self, limits: LinkLimits, has_refused_relay: bool) -> u64 {
        match self.transfer.priority.class {
            _ if has_refused_relay && is_relayed(&self.transfer) => self.get_link_bytes(),
            TransferClass::Archive => self.get_link_bytes(),
            _ => self.get_link_bytes().min(limits.window_bytes / 3),
        }
    }

    fn with_range(&self, range: std::ops::Range<u32>) -> Self {
        Self { transfer: Transfer { range, ..self.transfer.clone() }, is_stale: false, own_score: self.own_score }
    }
}

impl Ord for Ranked {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_tie_key = |ranked: &Self| (ranked.transfer.item.alias, ranked.transfer.range.start);
        self.transfer.priority.cmp(&other.transfer.priority).then_with(|| get_tie_key(other).cmp(&get_tie_key(self)))
    }
}

impl PartialOrd for Ranked {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Ranked {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Ranked {}

/// What the link can take now.
#[derive(Clone, Copy)]
pub struct LinkLimits {
    /// How far offers run ahead of sending.
    pub window_bytes: u64,
    /// What the rest of the contact can carry.
    pub remaining_bytes: u64,
    /// Longer transfers are split into ranges.
    pub max_transfer_bytes: u64,
    /// The same for spare transfers, which never win a larger share of a half-duplex link.
    pub max_spare_bytes: u64,
}

struct UnansweredOffer {
    sent_at: Timestamp,
    /// Highest first.
    batch: Vec<Ranked>,
}

#[derive(Default)]
pub struct SendQueue {
    waiting: PriorityQueue<Ranked>,
    /// By `TransferClass as usize`.
    waiting_bytes: [u64; TransferClass::Spare as usize + 1],
    offered: VecDeque<UnansweredOffer>,
    granted: BinaryHeap<Ranked>,
    /// Declined for now by the receiver.
    deferred: Vec<Ranked>,
    /// Too long for the rest of the contact.
    overflow: Vec<Ranked>,
    /// By [`TransferClass::to_number`], which is how the receiver ranks claims to its space: after `NoSpace`, only
    /// payloads below this size are offered.
    space_limits: [Option<u64>; TransferClass::Spare.to_number() as usize + 1],
    /// The relayed payloads refused since then, less those that another one dominates.
    refused: Vec<Arc<Item>>,
    /// Whether the receiver has ever refused a relayed payload. It then evicts a needed copy for each grant.
    has_refused_relay: bool,
    offer_entry_limit: usize,
    /// The length of the last offer, which spares the next one its reallocations.
    expected_entry_count: usize,
    /// A priority and a window that the outstanding transfers are known to fill.
    full_window: Option<(Priority, u64)>,
    /// Consecutive replies that granted nothing. Each doubles the window, so that declined items soon give way.
    declined_offer_count: u32,
    /// Grants that will not be used, of which the receiver has not been told.
    cancelled: AliasSet,
    /// The payloads of which a range has left since the last call of [`Self::return_stale_grants`].
    started: AliasSet,
    /// The payload of the last range that has left.
    last_started: Option<Alias>,
    /// The granted rest of the delivery that the last transfer was a prefix of, and the link bytes that its score refers to.
    rest: Option<(DeliveryKey, u64)>,
}

impl SendQueue {
    pub fn push(&mut self, transfer: Transfer) {
        self.push_ranked(Ranked::new(transfer));
    }

    /// Gives up the grant of `transfer`, which left the queue but not the node, and offers it at the next retry.
    pub fn defer_failed(&mut self, transfer: Transfer) {
        self.cancel_grant(transfer.item.alias);
        self.deferred.push(Ranked::new(transfer));
    }

    /// Pushes `ranked` as ranges of about `range_bytes`.
    fn push_split(&mut self, ranked: &Ranked, range_bytes: u64) {
        for range in split_range(ranked.transfer.range.clone(), range_bytes) {
            self.push_ranked(ranked.with_range(range));
        }
    }

    fn push_ranked(&mut self, ranked: Ranked) {
        self.waiting_bytes[ranked.transfer.priority.class as usize] += ranked.get_link_bytes();
        self.waiting.push(ranked);
    }

    /// Tells the receiver that any grant of `alias` will not be used.
    pub fn cancel_grant(&mut self, alias: Alias) {
        self.cancelled.insert(alias);
    }

    /// Returns the grants that will not be used, if the receiver has not been told of some.
    pub fn take_cancelled(&mut self) -> Option<AliasSet> {
        (!self.cancelled.is_empty()).then(|| std::mem::take(&mut self.cancelled))
    }

    pub fn is_empty(&self) -> bool {
        self.count_waiting() == 0 && self.iter_outstanding().next().is_none()
    }

    pub fn last_started(&self) -> Option<Alias> {
        self.last_started
    }

    pub fn count_waiting(&self) -> usize {
        self.waiting.len() + self.deferred.len() + self.overflow.len()
    }

    pub fn get_waiting_bytes(&self) -> u64 {
        self.waiting_bytes.iter().sum()
    }

    pub fn get_waiting_class_bytes(&self, class: TransferClass) -> u64 {
        self.waiting_bytes[class as usize]
    }

    /// Returns whether the best waiting transfer, or an outstanding one, is of `class`.
    pub fn has_class(&self, class: TransferClass) -> bool {
        self.waiting
            .peek()
            .into_iter()
            .chain(self.iter_outstanding())
            .any(|ranked| ranked.transfer.priority.class == class)
    }

    /// Returns whether an offer has had no reply for so long that the link may be idle for lack of grants.
    pub fn is_reply_overdue(&self, now: Timestamp) -> bool {
        self.offered.front().is_some_and(|offer| has_elapsed(now, offer.sent_at, MAX_OVERTAKING_MS))
    }

    pub fn has_grants(&self) -> bool {
        !self.granted.is_empty()
    }

    /// Returns whether a granted transfer may leave. It overtakes a higher one only while that one's offer is fresh.
    pub fn can_send(&self, now: Timestamp) -> bool {
        let Some(next) = self.granted.peek() else { return false };
        let is_higher = |ranked: &&Ranked| ranked.transfer.priority > next.transfer.priority;
        let mut unanswered = self.offered.iter().flat_map(|offer| offer.batch.iter().take_while(is_higher));
        self.waiting.peek().filter(is_higher).is_none()
            && !unanswered.any(|ranked| has_elapsed(now, ranked.transfer.ranked_at, MAX_OVERTAKING_MS))
    }

    fn iter_outstanding(&self) -> impl Iterator<Item = &Ranked> {
        self.offered.iter().flat_map(|offer| &offer.batch).chain(&self.granted)
    }

    pub fn sum_outstanding_bytes(&self) -> u64 {
        self.iter_outstanding().map(Ranked::get_link_bytes).sum()
    }

    /// Returns the aliases of every transfer that has not left yet.
    pub fn collect_aliases(&self) -> AliasSet {
        self.collect_aliases_except(None)
    }

    pub fn collect_aliases_except(&self, excluded_class: Option<TransferClass>) -> AliasSet {
        let unoffered = self.waiting.iter().chain(&self.deferred).chain(&self.overflow);
        // A loop that only reads the items overlaps their cache misses.
        let queued = unoffered.chain(self.iter_outstanding());
        let mut aliases = Vec::with_capacity(queued.size_hint().0);
        queued
            .filter(|ranked| Some(ranked.transfer.priority.class) != excluded_class)
            .for_each(|ranked| aliases.push(ranked.transfer.item.alias));
        AliasSet::from_iter(aliases)
    }

    /// Returns the transfers that are outstanding, or that wait in a class ahead of `class`.
    pub fn iter_ahead(&self, class: TransferClass) -> impl Iterator<Item = &Transfer> {
        let waiting = self.waiting.iter_highest(move |ranked| ranked.transfer.priority.class < class);
        waiting.chain(self.iter_outstanding()).map(|ranked| &ranked.transfer)
    }

    pub fn compute_bytes_ahead(&self, class: TransferClass) -> u64 {
        self.iter_ahead(class).map(|transfer| get_link_bytes(transfer.range.end - transfer.range.start)).sum()
    }

    /// Gives each unoffered transfer the result of `compute_priority`, and drops those for which it is `None`.
    pub fn rerank(&mut self, now: Timestamp, compute_priority: impl Fn(&Transfer) -> Option<Priority>) {
        let mut changed = Vec::new();
        let mut is_unchanged = |Ranked { transfer, .. }: &Ranked| match compute_priority(transfer) {
            Some(priority) if priority != transfer.priority => {
                changed.push(Transfer { priority, ranked_at: now, ..transfer.clone() });
                false
            }
            priority => priority.is_some(),
        };
        self.waiting.retain(&mut is_unchanged);
        self.deferred.retain(&mut is_unchanged);
        self.overflow.retain(&mut is_unchanged);
        changed.into_iter().for_each(|transfer| self.waiting.push(Ranked::new(transfer)));
        self.waiting_bytes.fill(0);
        for ranked in self.waiting.iter() {
            self.waiting_bytes[ranked.transfer.priority.class as usize] += ranked.get_link_bytes();
        }
    }

    /// Gives each granted transfer the result of `compute_priority`. One that falls below a transfer without a grant gives
    /// up its own, whose space the receiver may need for that. The others keep theirs, which saves a round trip.
    pub fn rerank_grants(&mut self, now: Timestamp, compute_priority: impl Fn(&Transfer) -> Priority) {
        if self.granted.iter().all(|Ranked { transfer, .. }| compute_priority(transfer) == transfer.priority) {
            return;
        }
        self.full_window = None;
        let offered = self.offered.iter().filter_map(|offer| offer.batch.first());
        let highest_ungranted = offered.chain(self.waiting.peek()).map(|ranked| ranked.transfer.priority).max();
        for mut ranked in std::mem::take(&mut self.granted) {
            let priority = compute_priority(&ranked.transfer);
            let previous = std::mem::replace(&mut ranked.transfer.priority, priority);
            if priority != previous {
                ranked.transfer.ranked_at = now;
            }
            if priority < previous && highest_ungranted.is_some_and(|highest| highest > priority) {
                self.cancel_grant(ranked.transfer.item.alias);
                self.push(ranked.transfer);
            } else {
                self.granted.push(ranked);
            }
        }
    }

    /// Returns each delivery that is waiting, offered or granted, with the priority that its producer gave it.
    pub fn iter_deliveries(&self) -> impl Iterator<Item = (DeliveryKey, Priority)> {
        let queued = self.waiting.iter().chain(self.iter_outstanding());
        queued.filter_map(|ranked| Some((DeliveryKey::new(&ranked.transfer)?, ranked.get_own_priority())))
    }

    /// Gives each waiting or granted delivery the result of `compute_score(key, own_priority, score)`, if there is one.
    pub fn set_joint_scores(
        &mut self,
        now: Timestamp,
        compute_score: impl Fn(DeliveryKey, Priority, f32) -> Option<f32>,
    ) {
        let mut changed = Vec::new();
        let is_unchanged = |ranked: &Ranked, changed: &mut Vec<Ranked>| {
            let key = DeliveryKey::new(&ranked.transfer);
            let score =
                key.and_then(|key| compute_score(key, ranked.get_own_priority(), ranked.transfer.priority.score));
            changed.extend(score.map(|score| ranked.with_score(score, now)));
            score.is_none()
        };
        self.waiting.retain(|ranked| is_unchanged(ranked, &mut changed));
        changed.drain(..).for_each(|ranked| self.waiting.push(ranked));
        self.granted.retain(|ranked| is_unchanged(ranked, &mut changed));
        self.granted.extend(changed);
        self.full_window = None;
    }

    /// Returns the aliases that a new plan of deliveries must count as sent, because [`Self::revise_grants`] leaves them.
    pub fn iter_committed(&self) -> impl Iterator<Item = Alias> {
        let offered = self.offered.iter().flat_map(|offer| &offer.batch);
        let others = self
            .waiting
            .iter()
            .chain(&self.granted)
            .chain(&self.deferred)
            .chain(&self.overflow)
            .filter(|ranked| !is_revisable(&ranked.transfer));
        let transfers = offered.chain(others).map(|ranked| &ranked.transfer);
        transfers.filter(|transfer| transfer.priority.class != TransferClass::Spare).map(|transfer| transfer.item.alias)
    }

    /// Gives each granted delivery that has not begun its own score in a new plan, or cancels it if `take_score` has none.
    pub fn revise_grants(&mut self, mut take_score: impl FnMut(Alias) -> Option<f32>) {
        self.full_window = None;
        for ranked in std::mem::take(&mut self.granted) {
            let alias = ranked.transfer.item.alias;
            match if is_revisable(&ranked.transfer) { take_score(alias) } else { Some(ranked.own_score) } {
                Some(own_score) => self.granted.push(Ranked { own_score, ..ranked }),
                None => self.cancel_grant(alias),
            }
        }
    }

    /// Returns the key of the highest granted transfer, if it is a delivery.
    pub fn get_next_delivery(&self) -> Option<DeliveryKey> {
        DeliveryKey::new(&self.granted.peek()?.transfer)
    }

    /// Returns the size of the payload of the highest granted transfer.
    pub fn get_next_size_bytes(&self) -> Option<u32> {
        Some(self.granted.peek()?.transfer.item.size_bytes)
    }

    /// Returns whether lower transfers may still overtake the highest granted one.
    pub fn is_next_fresh(&self, now: Timestamp) -> bool {
        self.granted.peek().is_some_and(|ranked| !has_elapsed(now, ranked.transfer.ranked_at, MAX_OVERTAKING_MS))
    }

    /// Returns the highest priority among the next transfers that lower ones may no longer overtake.
    pub fn find_settled_priority(&self, now: Timestamp) -> Option<Priority> {
        let transfers = self.iter_outstanding().chain(self.waiting.peek()).map(|ranked| &ranked.transfer);
        let settled = transfers.filter(|transfer| has_elapsed(now, transfer.ranked_at, MAX_OVERTAKING_MS));
        settled.map(|transfer| transfer.priority).max()
    }

    pub fn has_unanswered_offer(&self) -> bool {
        !self.offered.is_empty()
    }

    /// Returns whether the delivery `key` is in an offer whose reply is not yet overdue.
    pub fn awaits_reply(&self, key: DeliveryKey, now: Timestamp) -> bool {
        let recent = self.offered.iter().filter(|offer| !has_elapsed(now, offer.sent_at, MAX_OVERTAKING_MS));
        recent.flat_map(|offer| &offer.batch).any(|ranked| DeliveryKey::new(&ranked.transfer) == Some(key))
    }

    /// Returns the own score of the delivery `key`, if it is granted.
    pub fn find_granted_score(&self, key: DeliveryKey) -> Option<f32> {
        self.granted
            .iter()
            .find(|ranked| DeliveryKey::new(&ranked.transfer) == Some(key))
            .map(|ranked| ranked.own_score)
    }

    fn remove_granted(&mut self, key: DeliveryKey) -> Option<Ranked> {
        let mut granted = std::mem::take(&mut self.granted).into_vec();
        let index = granted.iter().position(|ranked| DeliveryKey::new(&ranked.transfer) == Some(key));
        let removed = index.map(|index| granted.swap_remove(index));
        (self.granted, self.full_window) = (granted.into(), None);
        removed
    }

    pub fn set_granted_score(&mut self, key: DeliveryKey, score: f32, now: Timestamp) {
        let removed = self.remove_granted(key);
        self.granted.extend(removed.map(|ranked| ranked.with_score(score, now)));
    }

    /// Returns the delivery `key` if it is granted, whatever its rank.
    pub fn pop_delivery(&mut self, key: DeliveryKey) -> Option<Transfer> {
        let ranked = self.remove_granted(key)?;
        Some(self.start_transfer(ranked.transfer))
    }

    /// Moves the waiting transfers of the requested class that score at most `price` to the spare class.
    pub fn demote_requested(&mut self, price: f32, now: Timestamp) {
        let mut requested = Vec::new();
        // Those that stay are demoted when they reach the top, so the usual call takes constant time.
        while self.waiting.peek().is_some_and(|top| {
            top.transfer.priority.class == TransferClass::Requested && top.transfer.priority.score <= price
        }) && let Some(ranked) = self.waiting.pop()
        {
            self.waiting_bytes[ranked.transfer.priority.class as usize] -= ranked.get_link_bytes();
            requested.push(ranked.transfer);
        }
        for transfer in requested {
            let priority = Priority { class: TransferClass::Spare, ..transfer.priority };
            self.push(Transfer { priority, ranked_at: now, ..transfer });
        }
    }

    pub fn retry_deferred(&mut self, now: Timestamp) {
        // A receiver that is still full refuses a short offer, which defers the rest again without listing it.
        if self.space_limits.iter().any(Option::is_some) {
            self.offer_entry_limit = 0;
        }
        self.space_limits.fill(None);
        self.refused.clear();
        for mut ranked in std::mem::take(&mut self.deferred) {
            (ranked.transfer.ranked_at, ranked.transfer.eligible_at) = (now, Some(now));
            self.push_ranked(ranked);
        }
    }

    /// Gives up the grants that higher transfers have kept waiting since before the last call. The receiver would soon
    /// grant their items to another sender too.
    ///
    /// A cancellation names a whole payload. So it returns all ranges of a payload together, and none while one is
    /// offered or in flight, which another sender would then repeat.
    pub fn return_stale_grants(&mut self) {
        self.full_window = None;
        let mut started = std::mem::take(&mut self.started);
        started.extend(self.offered.iter().flat_map(|offer| &offer.batch).map(|ranked| ranked.transfer.item.alias));
        let stale = self.granted.iter().filter(|ranked| ranked.is_stale).map(|ranked| ranked.transfer.item.alias);
        let returned: AliasSet = stale.filter(|alias| !started.contains(*alias)).collect();
        for ranked in std::mem::take(&mut self.granted) {
            let alias = ranked.transfer.item.alias;
            if returned.contains(alias) {
                self.push_ranked(Ranked { is_stale: false, ..ranked });
            } else {
                self.granted.push(Ranked { is_stale: !started.contains(alias), ..ranked });
            }
        }
        self.cancelled.insert_all(&returned);
    }

    /// Dates the waiting transfers whose grants have just been returned as new in the queue. A beam cannot wait for their next
    /// grants, as a link does.
    pub fn renew_returned(&mut self, now: Timestamp) {
        let mut returned = Vec::new();
        self.waiting.retain(|ranked| {
            let is_returned = self.cancelled.contains(ranked.transfer.item.alias);
            returned.extend(is_returned.then(|| ranked.with_score(ranked.transfer.priority.score, now)));
            !is_returned
        });
        returned.into_iter().for_each(|ranked| self.waiting.push(ranked));
    }

    /// Includes what did not fit in the next [`Self::retry_deferred`].
    pub fn defer_overflow(&mut self) {
        self.deferred.append(&mut self.overflow);
    }

    /// Reconsiders what did not fit, because the link has outlived its contact.
    pub fn retry_overflow(&mut self, now: Timestamp) {
        self.defer_overflow();
        self.retry_deferred(now);
    }

    /// Once no whole transfer fits, queues as much of the best archive transfer as `unused_bytes` allow. That range has
    /// no value until the rest follows in a later pass, so its score is zero.
    pub fn push_tail_range(&mut self, now: Timestamp, unused_bytes: u64) {
        let chunk_count = (unused_bytes.saturating_sub(FRAME_BYTES) / u64::from(CHUNK_BYTES)).min(1024) as u32;
        if chunk_count == 0 || !self.waiting.is_empty() || self.iter_outstanding().next().is_some() {
            return;
        }
        let range_bytes = chunk_count * CHUNK_BYTES;
        let splittable = self.overflow.iter_mut().filter(|Ranked { transfer, .. }| {
            transfer.priority.class == TransferClass::Archive && transfer.range.len() > range_bytes as usize
        });
        let Some(Ranked { transfer, .. }) = splittable.max() else { return };
        let range = transfer.range.start..transfer.range.start + range_bytes;
        transfer.range.start = range.end;
        let priority = Priority::new(TransferClass::Archive, 0.0);
        let tail = Transfer { range, priority, ranked_at: now, eligible_at: Some(now), ..transfer.clone() };
        self.push(tail);
    }

    /// Returns whether the previous range of the payload of `transfer` does not fit in the contact. A short last range
    /// still would, but it would take the space of the whole payload at the receiver.
    fn follows_overflow(&self, transfer: &Transfer) -> bool {
        self.overflow.last().is_some_and(|Ranked { transfer: previous, .. }| {
            previous.item.alias == transfer.item.alias && previous.range.end == transfer.range.start
        })
    }

    /// Returns the next offer. Outstanding transfers of lower rank do not count against the window, so a new item of
    /// high rank waits for one round trip at most. It drops the transfers for which `is_needed` is false.
    pub fn build_offer(
        &mut self,
        now: Timestamp,
        limits: LinkLimits,
        is_needed: impl Fn(&Transfer) -> bool,
    ) -> Option<Offer> {
        let top_priority = self.waiting.peek()?.transfer.priority;
        // The length doubles once per round trip. A series of offers would delay the payloads that the first one wins.
        let last_entry_count = self.offered.back().map(|offer| offer.batch.len());
        if self.offer_entry_limit < MAX_OFFER_ENTRY_COUNT && last_entry_count == Some(self.offer_entry_limit) {
            return None;
        }
        if self.full_window == Some((top_priority, limits.window_bytes)) {
            return None;
        }
        let ahead = self.iter_outstanding().filter(|ranked| ranked.transfer.priority >= top_priority);
        let mut ahead_bytes: u64 = ahead.map(|ranked| ranked.get_window_bytes(limits, self.has_refused_relay)).sum();
        if ahead_bytes > limits.window_bytes * 3 / 4 || self.offered.len() >= MAX_OUTSTANDING_OFFER_COUNT {
            self.full_window = Some((top_priority, limits.window_bytes));
            return None;
        }
        self.offer_entry_limit = (self.offer_entry_limit * 2).clamp(FIRST_OFFER_ENTRY_COUNT, MAX_OFFER_ENTRY_COUNT);
        let mut batch = Vec::with_capacity(self.waiting.len().min(self.expected_entry_count));
        while ahead_bytes >> self.declined_offer_count <= limits.window_bytes && batch.len() < self.offer_entry_limit {
            let Some(ranked) = self.waiting.pop() else { break };
            let link_bytes = ranked.get_link_bytes();
            let transfer = &ranked.transfer;
            self.waiting_bytes[transfer.priority.class as usize] -= link_bytes;
            if !is_needed(transfer) {
                continue;
            }
            let space_limit = self.space_limits[usize::from(transfer.priority.class.to_number())];
            let may_displace =
                || is_relayed(transfer) && !self.refused.iter().any(|refused| dominates_item(refused, &transfer.item));
            if space_limit.is_some_and(|limit| u64::from(transfer.item.size_bytes) >= limit) && !may_displace() {
                self.deferred.push(ranked);
            } else if link_bytes > limits.max_transfer_bytes.max(get_link_bytes(CHUNK_BYTES)) {
                self.push_split(&ranked, limits.max_transfer_bytes / 4);
            } else if transfer.priority.class == TransferClass::Spare
                && link_bytes > get_link_bytes(CHUNK_BYTES).max(limits.max_spare_bytes)
            {
                self.push_split(&ranked, limits.max_spare_bytes / 2);
            } else if link_bytes > limits.remaining_bytes || self.follows_overflow(transfer) {
                self.overflow.push(ranked);
            } else {
                ahead_bytes += ranked.get_window_bytes(limits, self.has_refused_relay);
                batch.push(ranked);
            }
        }
        if batch.is_empty() {
            return None;
        }
        let entries = batch
            .iter()
            .map(|Ranked { transfer, .. }| {
                let Transfer { item, range, priority, .. } = transfer;
                let entry = OfferEntry::new(item.alias, item.size_bytes, range, priority.class);
                // Without a capture time it displaces no needed copy, which ranges that cannot finish in this pass must not.
                let can_finish = get_link_bytes(item.size_bytes - range.start) <= limits.remaining_bytes;
                if is_relayed(transfer) && can_finish { entry.with_capture_time(item.captured_at) } else { entry }
            })
            .collect();
        self.expected_entry_count = batch.len() + batch.len() / 2;
        let Priority { deadline, score: top_score, .. } = batch[0].transfer.priority;
        self.offered.push_back(UnansweredOffer { sent_at: now, batch });
        Some(Offer { entries, top_score, is_immediate: deadline == Deadline::Immediate })
    }

    /// Applies the reply to the oldest offer, and returns the transfers whose bytes the receiver already holds.
    pub fn apply_reply(&mut self, reply: &Reply) -> Result<Vec<Transfer>, ProtocolError> {
        self.full_window = None;
        let batch =
            self.offered.pop_front().map(|offer| offer.batch).filter(|batch| batch.len() == reply.statuses.len());
        let batch = batch.ok_or(ProtocolError::UnexpectedReply(reply.statuses.len()))?;
        let is_replication = batch[0].transfer.priority.class == TransferClass::Replication;
        let mut held = Vec::new();
        let mut ranges = reply.ranges.iter().peekable();
        let previous_grant_count = self.granted.len();
        for ((index, ranked), status) in (0..).zip(batch).zip(&reply.statuses) {
            match OfferStatus::try_from(*status).unwrap_or_default() {
                OfferStatus::Granted => self.granted.push(ranked),
                OfferStatus::GrantedInPart => {
                    while let Some(part) = ranges.next_if(|part| part.index == index) {
                        let offered = &ranked.transfer.range;
                        let range = part.start.max(offered.start)..part.end.min(offered.end);
                        validate_range(&range, ranked.transfer.item.size_bytes)?;
                        self.granted.push(ranked.with_range(range));
                    }
                }
                OfferStatus::Held => held.push(ranked.transfer),
                OfferStatus::Busy => self.deferred.push(ranked),
                OfferStatus::NoSpace => {
                    let item = &ranked.transfer.item;
                    self.has_refused_relay |= is_relayed(&ranked.transfer);
                    if is_relayed(&ranked.transfer) && !self.refused.iter().any(|other| dominates_item(other, item)) {
                        self.refused.retain(|other| !dominates_item(item, other));
                        self.refused.push(item.clone());
                    }
                    // No lower class displaces more.
                    for limit in &mut self.space_limits[usize::from(ranked.transfer.priority.class.to_number())..] {
                        *limit = Some(limit.map_or(reply.free_bytes, |bytes| bytes.min(reply.free_bytes)));
                    }
                    self.deferred.push(ranked);
                }
            }
        }
        let grant_count = self.granted.len() - previous_grant_count;
        // After refusals for lack of space, a wider window would reserve all that becomes free for minutes of sending.
        let is_peer_full = reply.statuses.contains(&OfferStatus::NoSpace.into());
        self.declined_offer_count = match grant_count {
            _ if is_peer_full || (self.has_refused_relay && grant_count > 0) => 0,
            0 => (self.declined_offer_count + 1).min(MAX_WINDOW_DOUBLING_COUNT),
            // Other routes bring most of a long backlog, and the rest must still fill the window.
            _ if is_replication => (held.len() / grant_count + 1).ilog2().min(MAX_WINDOW_DOUBLING_COUNT),
            _ => 0,
        };
        Ok(held)
    }

    /// Returns the priority of the granted transfer that may leave next, whether or not it is needed and fits.
    pub fn get_sendable_priority(&self, now: Timestamp) -> Option<Priority> {
        self.granted.peek().filter(|_| self.can_send(now)).map(|ranked| ranked.transfer.priority)
    }

    /// Gives up the highest grants until one fits in `remaining_bytes` and still `is_needed`. Returns its priority.
    pub fn prune_grants(
        &mut self,
        now: Timestamp,
        remaining_bytes: u64,
        is_needed: impl Fn(&Transfer) -> bool,
    ) -> Option<Priority> {
        while self.can_send(now) {
            let next = self.granted.peek()?;
            let is_next_needed = is_needed(&next.transfer);
            if is_next_needed && next.get_link_bytes() <= remaining_bytes {
                return Some(next.transfer.priority);
            }
            let ranked = self.granted.pop()?;
            self.full_window = None;
            self.cancelled.insert(ranked.transfer.item.alias);
            self.overflow.extend(is_next_needed.then_some(ranked));
        }
        None
    }

    /// Returns the highest granted transfer that fits in `remaining_bytes` and that still `is_needed`.
    pub fn pop_granted(
        &mut self,
        now: Timestamp,
        remaining_bytes: u64,
        is_needed: impl Fn(&Transfer) -> bool,
    ) -> Option<Transfer> {
        self.prune_grants(now, remaining_bytes, is_needed)?;
        self.pop_prefix(now, u32::MAX)
    }

    /// Returns the highest granted transfer, or its first `max_bytes`, a multiple of the chunk size. The rest stays granted.
    pub fn pop_prefix(&mut self, now: Timestamp, max_bytes: u32) -> Option<Transfer> {
        let mut ranked = self.granted.pop()?;
        self.full_window = None;
        let continued = self.rest.take_if(|(key, _)| Some(*key) == DeliveryKey::new(&ranked.transfer));
        self.raise_rest(now);
        let range = ranked.transfer.range.clone();
        if range.end - range.start > max_bytes {
            let rest = ranked.with_range(range.start + max_bytes..range.end);
            let scored_bytes = continued.map_or(ranked.get_link_bytes(), |(_, scored_bytes)| scored_bytes);
            self.rest = DeliveryKey::new(&rest.transfer).map(|key| (key, scored_bytes));
            self.granted.push(rest);
            ranked.transfer.range.end = range.start + max_bytes;
        }
        Some(self.start_transfer(ranked.transfer))
    }

    pub fn has_rest(&self) -> bool {
        self.rest.is_some()
    }

    /// Scores the rest of an interrupted delivery by its own bytes, which now bring all of the gain. Until the interruption its
    /// score stays, or each range would start at once to lend the previous one its turn.
    pub fn raise_rest(&mut self, now: Timestamp) {
        let Some((key, scored_bytes)) = self.rest.take() else { return };
        let Some(rest) = self.remove_granted(key) else { return };
        let factor = scored_bytes as f32 / rest.get_link_bytes() as f32;
        let raised = rest.with_score(factor * rest.transfer.priority.score, now);
        self.granted.push(Ranked { own_score: factor * rest.own_score, ..raised });
    }

    fn start_transfer(&mut self, transfer: Transfer) -> Transfer {
        if !transfer.is_whole() {
            self.started.insert(transfer.item.alias);
            self.last_started = Some(transfer.item.alias);
        }
        transfer
    }
}
