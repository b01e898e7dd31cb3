//! Dividing a robot's air time between its uploads, its downloads on a half-duplex link, and copies for its neighbours.
//!
//! Uploads have the air time unless another transfer scores above the price that [`UploadAllowance`] sets.
//!
//! On a half-duplex link, one end divides the air time between the directions, and tells its peer with `AirTime`. That
//! end is the robot, if there is one. Two robots have equal shares, unless one is stranded, or only one has relays:
//! that one takes 85%.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::message::Offer;
use cairn_model::transfer::TransferClass;

use super::allowance::UploadAllowance;
use crate::admission::offers::OfferDecision;
use crate::context::Context;
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::planner::score::get_reference_score;
use crate::timer::has_elapsed;

/// The air time is split evenly for this long after a link opens, while both ends send their summaries.
const START_MS: i64 = 1000;
/// It is also split evenly for this long once a slow link has its first grant of a download. The ACKs of uploads fill the
/// smaller share of such a link, and that payload would not start within the 20 s of promise 4.
const FIRST_DOWNLOAD_MS: i64 = 2000;
/// Before its rate has been measured, a link is slow if its uploads have taken this much longer than expected.
const MAX_UPLOAD_DELAY_MS: i64 = 5000;
/// The uploads' share of a half-duplex link while downloads outrank them, unless acknowledgements need more.
const MIN_UPLOAD_SHARE: f64 = 0.05;
/// The least share while copies wait to be relayed to a running station: all the air time that promise 5 counts on.
const RELAY_UPLOAD_SHARE: f64 = 0.85;
/// Uploads get at least half of a link once none has finished for this many cycles. A small backlog sets a low price, so
/// endless downloads would otherwise keep one large observation unsaved for days.
const STALLED_UPLOAD_CYCLES: i64 = 2;

#[derive(Default)]
pub struct AirTime {
    allowance: UploadAllowance,
    /// What waits for its first upload.
    backlog_bytes: u64,
    /// Since when an upload has waited on half-duplex links, and none has finished.
    waiting_since: Option<Timestamp>,
    /// By peer, for open half-duplex links: until when their air time has been counted.
    counted_until: BTreeMap<NodeId, Timestamp>,
    /// For the same links: since when they are slow and have had a grant of a download.
    first_granted_at: BTreeMap<NodeId, Timestamp>,
    /// The peers of those links on which the driver has polled a transfer.
    sending_peers: BTreeSet<NodeId>,
    /// The peers whose latest granted offer has payloads for stations.
    relaying_peers: BTreeSet<NodeId>,
    /// The robots from which this one has taken air time for its relays.
    yielding_peers: BTreeSet<NodeId>,
}

impl AirTime {
    /// Corrects the backlog, which otherwise follows the captures and the uploads.
    pub fn set_backlog(&mut self, backlog_bytes: u64) {
        self.backlog_bytes = backlog_bytes;
    }

    pub fn add_capture(&mut self, size_bytes: u32) {
        self.backlog_bytes += u64::from(size_bytes);
    }

    pub fn add_upload(&mut self, context: &Context, link: &Link, size_bytes: u32) {
        let tuning = context.tuning();
        let share = if link.budget().is_half_duplex() {
            tuning.download_allowance_share
        } else {
            tuning.neighbor_allowance_share
        };
        self.allowance.record_upload(size_bytes, share);
        self.waiting_since = None;
        self.backlog_bytes = self.backlog_bytes.saturating_sub(size_bytes.into());
    }

    /// Counts a copy for a neighbour that has left ahead of the uploads.
    pub fn add_requested_copy(&mut self, size_bytes: u32) {
        self.allowance.record_displacement(size_bytes.into());
    }

    /// Returns the score above which a copy for a neighbour leaves on `link` ahead of the uploads.
    pub fn compute_copy_price(&self, context: &Context, link: &Link) -> f32 {
        self.allowance.compute_copy_price(link.budget().get_published_rate()) * get_reference_score(&context.config)
    }

    /// Returns the price of downloads, in reference scores, after a half-duplex pass has carried these bytes.
    pub fn predict_download_price(
        &self,
        context: &Context,
        bytes_per_ms: f64,
        download_bytes: f64,
        upload_bytes: f64,
    ) -> f32 {
        let mut allowance = self.allowance.clone();
        allowance.record_upload(upload_bytes as u32, context.tuning().download_allowance_share);
        allowance.record_displacement(download_bytes);
        // Air time that the backlog leaves is free.
        if upload_bytes >= self.backlog_bytes as f64 { 0.0 } else { allowance.compute_download_price(bytes_per_ms) }
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.counted_until.remove(&peer);
        self.first_granted_at.remove(&peer);
        self.sending_peers.remove(&peer);
        self.relaying_peers.remove(&peer);
        self.yielding_peers.remove(&peer);
    }

    pub fn record_grants(&mut self, peer: NodeId, offer: &Offer, decisions: &[OfferDecision]) {
        let granted = offer.entries.iter().zip(decisions).filter(|(_, decision)| decision.is_grant());
        match granted.map(|(entry, _)| entry.get_class()).min() {
            Some(TransferClass::Archive | TransferClass::Replication) => _ = self.relaying_peers.insert(peer),
            Some(_) => _ = self.relaying_peers.remove(&peer),
            None => {}
        }
    }

    /// Returns whether this robot has relays for the robot of `link`, and that has no payloads for stations.
    fn is_only_relay(&self, inventory: &Inventory, link: &Link) -> bool {
        let is_peer_relaying = self.relaying_peers.contains(&link.peer()) && inventory.has_reservations(link.peer());
        link.queue().has_class(TransferClass::Replication) && !is_peer_relaying
    }

    /// Returns this robot's new share of a half-duplex `link` to another robot, if it must change. The directions have
    /// equal shares unless only one has payloads for stations.
    pub fn poll_relay_share(&mut self, context: &Context, inventory: &Inventory, link: &Link) -> Option<f64> {
        let (peer, is_only_relay) = (link.peer(), self.is_only_relay(inventory, link));
        if link.budget().is_half_duplex() && is_only_relay && !link.queue().is_reply_overdue(context.now) {
            self.yielding_peers.insert(peer);
            (link.budget().air_time_share() < RELAY_UPLOAD_SHARE - 0.01).then_some(RELAY_UPLOAD_SHARE)
        } else {
            self.yielding_peers.remove(&peer).then_some(0.5)
        }
    }

    /// Counts the air time of `link` since the last call. Returns the uploads' new share if it must change.
    /// `is_relaying` says that the spare copies on `link` go ahead of prefetch.
    pub fn poll_upload_share(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        link: &Link,
        is_relaying: bool,
    ) -> Option<f64> {
        let now = context.now;
        let budget = link.budget();
        if !budget.is_half_duplex() {
            self.allowance.record_backlog(self.backlog_bytes, inventory.capacity_bytes());
            return None;
        }
        let counted_until = self.counted_until.insert(link.peer(), now).unwrap_or(now);
        let until = budget.end_at().map_or(now, |end_at| end_at.min(now));
        let elapsed_ms = (until - counted_until).clamp(0, 60_000);
        let max_upload_share = 1.0 - budget.compute_min_share();
        let displaced_share = (max_upload_share - budget.air_time_share()).max(0.0);
        self.allowance.record_displacement(elapsed_ms as f64 * budget.get_published_rate() * displaced_share);
        self.allowance.record_backlog(self.backlog_bytes, inventory.capacity_bytes());
        let price =
            self.allowance.compute_download_price(budget.get_published_rate()) * get_reference_score(&context.config);

        let receiver = link.receiver();
        let has_download = inventory.has_reservations(link.peer());
        let has_upload = link.queue().has_class(TransferClass::Archive) || link.awaits_acknowledgement();
        let has_spare_copy = link.queue().has_class(TransferClass::Spare)
            || link.queue().get_waiting_class_bytes(TransferClass::Spare) > 0;
        let is_stalled =
            has_upload && !context.is_within_cycles(*self.waiting_since.get_or_insert(now), STALLED_UPLOAD_CYCLES);
        let is_starting = link.scheduler().has_sent_payload() && self.sending_peers.insert(link.peer());
        let is_slow = budget.get_rate() < budget.get_published_rate() * budget.air_time_share()
            || (!link.scheduler().is_idle() && now - budget.drained_at() > MAX_UPLOAD_DELAY_MS);
        let is_first_download = has_download
            && (is_slow || self.first_granted_at.contains_key(&link.peer()))
            && !has_elapsed(now, *self.first_granted_at.entry(link.peer()).or_insert(now), FIRST_DOWNLOAD_MS);
        let share = match (has_upload, has_download) {
            // The smaller share of a slow link cannot carry offers or replies.
            _ if link.queue().is_reply_overdue(now) => 0.5,
            (true, true) if is_first_download && !receiver.is_offer_worth(price) => 0.5,
            (true, true) if !receiver.is_offer_worth(price) => max_upload_share,
            _ if is_relaying && has_spare_copy && (has_download || !has_upload) => RELAY_UPLOAD_SHARE,
            (false, _) if self.is_only_relay(inventory, link) => RELAY_UPLOAD_SHARE,
            // The copies may be of unsaved observations, which endless downloads must not starve.
            (false, true) if has_spare_copy && !inventory.custody().is_empty() => 0.5,
            (true, true) if is_stalled => 0.5,
            // Offers precede payloads, and those that a full peer refuses can fill the smaller share (promise 4).
            (_, true) if is_starting && has_spare_copy => 0.5,
            (_, true) => MIN_UPLOAD_SHARE.max(budget.compute_min_share()),
            // Until the peer has answered the demand, both directions carry control messages.
            _ if now - link.opened_at() < START_MS => 0.5,
            (true, false) => max_upload_share,
            (false, false) => 0.5,
        };
        ((share - budget.air_time_share()).abs() > 0.01).then_some(share)
    }
}
