//! Dividing a robot's air time between its uploads, its downloads on a half-duplex link, and copies for its neighbours.
//!
//! Uploads have the air time unless another transfer scores above the price that [`UploadAllowance`] sets.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::transfer::TransferClass;

use super::allowance::UploadAllowance;
use crate::context::Context;
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::planner::score::get_reference_score;

/// The air time is split evenly for this long while either direction starts.
const START_MS: i64 = 1000;
/// It stays even for at most this long while the first download has not arrived.
const MAX_START_MS: i64 = 15_000;
/// The bounds of the uploads' share of a half-duplex link. The rest carries the other direction's control messages.
const MIN_UPLOAD_SHARE: f64 = 0.05;
const MAX_UPLOAD_SHARE: f64 = 0.98;
/// The least share while copies wait to be relayed to a running station: all the air time that promise 5 counts on.
const RELAY_UPLOAD_SHARE: f64 = 0.85;

#[derive(Default)]
pub struct AirTime {
    allowance: UploadAllowance,
    /// What waits for its first upload.
    backlog_bytes: u64,
    /// By peer, for open half-duplex links.
    links: BTreeMap<NodeId, HalfDuplexLink>,
}

struct HalfDuplexLink {
    /// The air time until then has been counted.
    counted_at: Timestamp,
    first_granted_at: Option<Timestamp>,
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

    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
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
        let state = self.links.entry(link.peer()).or_insert(HalfDuplexLink { counted_at: now, first_granted_at: None });
        let until = budget.end_at().map_or(now, |end_at| end_at.min(now));
        let elapsed_ms = (until - std::mem::replace(&mut state.counted_at, now)).clamp(0, 60_000);
        let displaced_share = (MAX_UPLOAD_SHARE - budget.air_time_share()).max(0.0);
        self.allowance.record_displacement(elapsed_ms as f64 * budget.get_published_rate() * displaced_share);
        self.allowance.record_backlog(self.backlog_bytes, inventory.capacity_bytes());
        let price =
            self.allowance.compute_download_price(budget.get_published_rate()) * get_reference_score(&context.config);

        let receiver = link.receiver();
        let has_download = inventory.has_reservations(link.peer());
        let has_upload = link.queue().has_class(TransferClass::Archive) || link.awaits_acknowledgement();
        let has_spare_copy = link.queue().has_class(TransferClass::Spare)
            || link.queue().get_waiting_class_bytes(TransferClass::Spare) > 0;
        let start_ms = if receiver.has_received_payload() { START_MS } else { MAX_START_MS };
        // Another link may have taken over the reservation, and the peer still sends what it was granted.
        let is_first_download = receiver.has_granted() && now - *state.first_granted_at.get_or_insert(now) < start_ms;
        // A transfer that the driver has polled still waits behind the control messages of a slow link.
        let is_first_upload = link.scheduler().first_sent_at().is_none_or(|time| now - time < START_MS);
        let share = match (has_upload, has_download) {
            (true, _) if is_first_download => 0.5,
            (_, true) if is_first_upload && (has_upload || link.queue().has_class(TransferClass::Spare)) => 0.5,
            (true, true) if !receiver.is_offer_worth(price) => MAX_UPLOAD_SHARE,
            _ if is_relaying && has_spare_copy && (has_download || !has_upload) && !is_first_download => {
                RELAY_UPLOAD_SHARE
            }
            (_, true) => MIN_UPLOAD_SHARE,
            // Until the peer has answered the demand, both directions carry control messages.
            _ if now - link.opened_at() < START_MS => 0.5,
            (true, false) => MAX_UPLOAD_SHARE,
            (false, false) => 0.5,
        };
        ((share - budget.air_time_share()).abs() > 0.01).then_some(share)
    }
}
