//! The receiving side of one link: the peer's unanswered offers, and what this node has granted and stored.

use std::collections::VecDeque;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Role;
use cairn_model::message::{Message, Offer, OfferEntry, ProtocolError};
use cairn_model::storage::StorageClass;

use super::queue::{MAX_OFFER_ENTRY_COUNT, MAX_OUTSTANDING_OFFER_COUNT};
use super::scheduler::GRANT_EXCLUSION_MS;
use crate::timer::{Timer, has_elapsed};

/// A link that has been granted nothing for this long may race another link that brings the same item.
const RACE_DELAY_MS: i64 = 3000;
/// The peer is asked this long after a failed write to send the payload again. While no write succeeds, the delay
/// doubles up to [`MAX_RETRY_DOUBLING_COUNT`] times, so that a broken disk wastes little of the link.
const RETRY_DELAY_MS: i64 = 4000;
/// The longest delay is about one pass.
const MAX_RETRY_DOUBLING_COUNT: u32 = 6;
/// While no write of another station's payloads succeeds, it may repeat one of the failed ones this often.
const PROBE_PERIOD_MS: i64 = 60_000;
/// It may repeat all of them this often, in case that one fails for a reason of its own.
const FULL_RETRY_PERIOD_MS: i64 = 1_800_000;
/// Far above what a link carries during one read of the index.
const MAX_DEFERRED_BYTES: usize = 64 << 20;

/// Each comparison of holdings offers these again, and a disk that keeps failing would draw them at the link's full rate.
struct FailedPayloads {
    aliases: AliasSet,
    first_failed_at: Timestamp,
    /// Lets one of them through per [`PROBE_PERIOD_MS`].
    probe_timer: Timer,
}

#[derive(Default)]
pub struct Receiver {
    /// Oldest first. An offer waits here while an eviction becomes durable.
    pending_offers: VecDeque<Offer>,
    /// The top score of the peer's latest offer.
    offered_score: f32,
    is_offer_immediate: bool,
    last_payload_at: Option<Timestamp>,
    /// When, since the last grant, the peer first offered an item that another transfer was bringing.
    first_conflict_at: Option<Timestamp>,
    /// The aliases of every [`crate::driver::Action::DiscardTransfers`] that is still in force.
    discarded: AliasSet,
    /// The first tick after the latest of those actions.
    discarded_at: Option<Timestamp>,
    /// The peer's payloads that could not be stored or kept, and the time of the first failure that it has not been told of.
    unstored: Option<(Timestamp, AliasSet)>,
    /// How often it has been told of failures since the last successful write.
    retry_count: u32,
    /// Between stations: the payloads that have failed since the last successful write.
    failed: Option<FailedPayloads>,
    /// Oldest first. They wait while a station reads a retired stream that the first of them names.
    deferred_messages: VecDeque<Message>,
    deferred_bytes: usize,
}

impl Receiver {
    /// Fails if the offer is invalid or exceeds a limit.
    pub fn push_offer(&mut self, offer: Offer) -> Result<(), ProtocolError> {
        offer.entries.iter().try_for_each(OfferEntry::validate)?;
        ProtocolError::check_limit(
            "unanswered_offer_count",
            self.pending_offers.len() + 1,
            MAX_OUTSTANDING_OFFER_COUNT,
        )?;
        ProtocolError::check_limit("offer_entry_count", offer.entries.len(), MAX_OFFER_ENTRY_COUNT)?;
        self.offered_score = offer.top_score;
        self.is_offer_immediate = offer.is_immediate;
        self.pending_offers.push_back(offer);
        Ok(())
    }

    pub fn pop_offer(&mut self) -> Option<Offer> {
        self.pending_offers.pop_front()
    }

    /// Undoes [`Self::pop_offer`].
    pub fn restore_offer(&mut self, offer: Offer) {
        self.pending_offers.push_front(offer);
    }

    /// Returns whether an unanswered offer starts with a payload that a node of `role` stores in custody.
    pub fn has_custody_offer(&self, role: Role) -> bool {
        let mut first_entries = self.pending_offers.iter().filter_map(|offer| offer.entries.first());
        first_entries.any(|entry| entry.get_class().get_storage_class(role) == StorageClass::Custody)
    }

    /// Returns whether the peer's latest offer is worth air time that costs `price` per byte.
    pub fn is_offer_worth(&self, price: f32) -> bool {
        self.offered_score >= price || (self.is_offer_immediate && price.is_finite())
    }

    pub fn is_offer_immediate(&self) -> bool {
        self.is_offer_immediate
    }

    pub fn record_grant(&mut self) {
        self.first_conflict_at = None;
    }

    pub fn last_payload_at(&self) -> Option<Timestamp> {
        self.last_payload_at
    }

    pub fn record_payload(&mut self, now: Timestamp) {
        self.last_payload_at = Some(now);
        self.retry_count = 0;
        self.failed = None;
    }

    pub fn record_store_failure(&mut self, alias: Alias, now: Timestamp) {
        if !self.is_discarded(alias) {
            self.unstored.get_or_insert_with(|| (now, AliasSet::new())).1.insert(alias);
        }
    }

    /// The counterpart of [`Self::record_store_failure`] between stations.
    pub fn record_backbone_failure(&mut self, alias: Alias, now: Timestamp) {
        let create =
            || FailedPayloads { aliases: AliasSet::new(), first_failed_at: now, probe_timer: Timer::default() };
        self.failed.get_or_insert_with(create).aliases.insert(alias);
    }

    /// Returns whether `alias` may be granted, although its last transfer may have failed.
    pub fn admit_retry(&mut self, alias: Alias, now: Timestamp) -> bool {
        self.failed.take_if(|failed| has_elapsed(now, failed.first_failed_at, FULL_RETRY_PERIOD_MS));
        self.failed
            .as_mut()
            .is_none_or(|failed| !failed.aliases.contains(alias) || failed.probe_timer.poll(now, PROBE_PERIOD_MS))
    }

    /// Returns the payloads that the peer should now offer again.
    pub fn poll_unstored(&mut self, now: Timestamp) -> Option<AliasSet> {
        let delay_ms = RETRY_DELAY_MS << self.retry_count.min(MAX_RETRY_DOUBLING_COUNT);
        let (_, aliases) = self.unstored.take_if(|(failed_at, _)| has_elapsed(now, *failed_at, delay_ms))?;
        self.retry_count += 1;
        Some(aliases)
    }

    pub fn has_deferred_messages(&self) -> bool {
        !self.deferred_messages.is_empty()
    }

    pub fn defer_message(&mut self, message: Message) -> Result<(), ProtocolError> {
        self.deferred_bytes += message.encoded_len() + size_of::<Message>();
        self.deferred_messages.push_back(message);
        ProtocolError::check_limit("deferred_message_bytes", self.deferred_bytes, MAX_DEFERRED_BYTES)
    }

    pub fn pop_deferred_message(&mut self) -> Option<Message> {
        let message = self.deferred_messages.pop_front()?;
        self.deferred_bytes -= message.encoded_len() + size_of::<Message>();
        Some(message)
    }

    /// Undoes [`Self::pop_deferred_message`].
    pub fn restore_deferred_message(&mut self, message: Message) {
        self.deferred_bytes += message.encoded_len() + size_of::<Message>();
        self.deferred_messages.push_front(message);
    }

    /// Notes that the peer has offered an item that another transfer is bringing.
    pub fn record_conflict(&mut self, now: Timestamp) {
        self.first_conflict_at.get_or_insert(now);
    }

    /// Returns whether other transfers have kept this link from any grant for [`RACE_DELAY_MS`].
    pub fn is_blocked(&self, now: Timestamp) -> bool {
        self.first_conflict_at.is_some_and(|time| has_elapsed(now, time, RACE_DELAY_MS))
    }

    pub fn is_discarded(&self, alias: Alias) -> bool {
        self.discarded.contains(alias)
    }

    pub fn discard_transfers(&mut self, aliases: &AliasSet) {
        self.discarded.insert_all(aliases);
        self.discarded_at = None;
    }

    /// Called at each tick. Returns the discarded aliases, and forgets them, once the peer has used or returned their grants.
    pub fn poll_discarded(&mut self, now: Timestamp) -> Option<AliasSet> {
        let is_due =
            !self.discarded.is_empty() && has_elapsed(now, *self.discarded_at.get_or_insert(now), GRANT_EXCLUSION_MS);
        is_due.then(|| std::mem::take(&mut self.discarded))
    }
}
