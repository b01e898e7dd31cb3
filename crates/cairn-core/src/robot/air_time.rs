//! Dividing a half-duplex link between a robot's uploads and downloads.
//!
//! The robot tracks the backlog that it would have if it never downloaded. Its real backlog may exceed that by a
//! bounded allowance. The less of the allowance is left, the higher a download must score to take the air time.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::transfer::TransferClass;

use crate::context::Context;
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::planner::score::get_value_unit;

/// The allowance never exceeds this fraction of the robot's capacity.
const ALLOWANCE_DIVISOR: f64 = 16.0;
/// The air time is split evenly for this long while either direction starts.
const START_MS: i64 = 1000;
/// It stays even for at most this long while the first download has not arrived.
const MAX_START_MS: i64 = 15_000;

#[derive(Default)]
pub struct AirTime {
    /// What a robot that never downloads would still have to upload, and would have uploaded.
    ideal_backlog_bytes: f64,
    ideal_uploaded_bytes: f64,
    uploaded_bytes: u64,
    updated_at: Option<Timestamp>,
    /// By peer: when the first download of its open link was granted.
    first_grant_times: BTreeMap<NodeId, Timestamp>,
}

impl AirTime {
    pub fn add_capture(&mut self, size_bytes: u32) {
        self.ideal_backlog_bytes += f64::from(size_bytes);
    }

    pub fn add_upload(&mut self, size_bytes: u32) {
        self.uploaded_bytes += u64::from(size_bytes);
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.first_grant_times.remove(&peer);
    }

    /// Counts the air time of `link` since the last call. Returns the uploads' new share if it must change.
    pub fn poll_upload_share(&mut self, context: &Context, inventory: &Inventory, link: &Link) -> Option<f64> {
        let now = context.now;
        let tuning = context.tuning();
        let rate = link.budget().get_published_rate();
        let until = link.budget().end_at().map_or(now, |end_at| end_at.min(now));
        let elapsed_ms = (until - self.updated_at.replace(now).unwrap_or(now).max(link.opened_at())).clamp(0, 60_000);
        let drained_bytes = self.ideal_backlog_bytes.min(elapsed_ms as f64 * rate);
        self.ideal_backlog_bytes -= drained_bytes;
        self.ideal_uploaded_bytes += drained_bytes;
        if !link.budget().is_half_duplex() {
            return None;
        }
        let allowance_bytes = (tuning.download_allowance * self.ideal_uploaded_bytes)
            .min(inventory.capacity_bytes() as f64 / ALLOWANCE_DIVISOR);
        let credit_ms = (allowance_bytes + self.uploaded_bytes as f64 - self.ideal_uploaded_bytes) / rate;
        let unit_score = f64::from(get_value_unit(&context.config)) / tuning.typical_size_bytes;
        let threshold = tuning.download_threshold * unit_score * (-credit_ms / 1000.0 / tuning.download_credit_s).exp();
        let receiver = link.receiver();
        let has_download = inventory.has_reservations(link.peer());
        let has_upload = link.queue().has_class(TransferClass::Archive) || link.awaits_acknowledgement();
        let start_ms = if receiver.has_received_payload() { START_MS } else { MAX_START_MS };
        // Another link may have taken over the reservation, and the peer still sends what it was granted.
        let is_first_download =
            receiver.has_granted() && now - *self.first_grant_times.entry(link.peer()).or_insert(now) < start_ms;
        let share = match (has_upload, has_download) {
            (true, _) if is_first_download => 0.5,
            (_, true) if !link.has_sent_payload() && (has_upload || link.queue().has_class(TransferClass::Spare)) => {
                0.5
            }
            (true, true) if credit_ms <= 0.0 || f64::from(receiver.offered_score()) < threshold => {
                tuning.max_upload_share
            }
            (_, true) => tuning.min_upload_share,
            // Until the peer has answered the demand, both directions carry control messages.
            _ if now - link.opened_at() < START_MS => 0.5,
            (true, false) => tuning.max_upload_share,
            (false, false) => 0.5,
        };
        ((share - link.budget().air_time_share()).abs() > 0.01).then_some(share)
    }
}
