//! Dividing a half-duplex link between a robot's uploads and downloads.
//!
//! The robot tracks the backlog that it would have if it never downloaded. Its real backlog may exceed that by a
//! bounded allowance. The less of the allowance is left, the higher a download must score to take the air time.

use cairn_model::Timestamp;
use cairn_model::fleet::Role;
use cairn_model::message::Message;
use cairn_model::transfer::TransferClass;

use super::Node;
use crate::planner::score::get_value_unit;
use crate::session::Session;

/// The allowance never exceeds this fraction of the robot's capacity.
const ALLOWANCE_DIVISOR: f64 = 16.0;

/// The air time is split evenly for this long while either direction starts.
const START_MS: i64 = 1000;
/// And for at most this long while the first download has not arrived.
const MAX_START_MS: i64 = 15_000;

#[derive(Default)]
pub struct AirTime {
    /// What a robot that never downloads would still have to upload, and would have uploaded.
    ideal_backlog_bytes: f64,
    ideal_uploaded_bytes: f64,
    pub uploaded_bytes: u64,
    updated_at: Option<Timestamp>,
}

impl AirTime {
    pub fn add_capture(&mut self, size_bytes: u32) {
        self.ideal_backlog_bytes += f64::from(size_bytes);
    }
}

impl Node {
    /// Uses the share that the robot has assigned. On a link far below its published rate, that may not carry an offer
    /// within 20 s, so a first payload that has waited takes half.
    pub(super) fn apply_assigned_share(&mut self, session: &mut Session) {
        let is_waiting = !session.has_sent_payload
            && [TransferClass::Delivery, TransferClass::Spare].into_iter().any(|class| session.queue.has_class(class));
        session.first_offer_at = is_waiting.then(|| session.first_offer_at.unwrap_or(self.now));
        let min_share = if session.first_offer_at.is_some_and(|time| time != self.now) { 0.5 } else { 0.0 };
        let share = session.assigned_share.max(min_share);
        if share != session.budget.air_time_share {
            self.set_air_time_share(session, share);
        }
    }

    pub(super) fn divide_air_time(&mut self, session: &mut Session) {
        if session.peer_role == Role::Robot {
            return;
        }
        let (state, tuning, rate) = (&mut self.air_time, &self.config.tuning, session.budget.get_published_rate());
        let until = session.budget.end_at.map_or(self.now, |end_at| end_at.min(self.now));
        let elapsed_ms =
            (until - state.updated_at.replace(self.now).unwrap_or(self.now).max(session.opened_at)).clamp(0, 60_000);
        let drained_bytes = state.ideal_backlog_bytes.min(elapsed_ms as f64 * rate);
        state.ideal_backlog_bytes -= drained_bytes;
        state.ideal_uploaded_bytes += drained_bytes;
        if !session.budget.is_half_duplex {
            return;
        }
        let allowance_bytes = (tuning.download_allowance * state.ideal_uploaded_bytes)
            .min(self.holdings.capacity_bytes as f64 / ALLOWANCE_DIVISOR);
        let credit_ms = (allowance_bytes + state.uploaded_bytes as f64 - state.ideal_uploaded_bytes) / rate;
        let unit_score = f64::from(get_value_unit(&self.config)) / 1e6 / self.config.payload_scale;
        let threshold = tuning.download_threshold * unit_score * (-credit_ms / 1000.0 / tuning.download_credit_s).exp();
        let has_download = self.holdings.has_reservations(session.peer);
        let has_upload = session.queue.has_class(TransferClass::Archive) || session.unacknowledged.is_some();
        let start_ms = if session.has_received_payload { START_MS } else { MAX_START_MS };
        // Another link may have taken over the reservation, and the peer still sends what it was granted.
        let is_first_download =
            session.has_granted && self.now - *session.first_download_at.get_or_insert(self.now) < start_ms;
        let share = match (has_upload, has_download) {
            (true, _) if is_first_download => 0.5,
            (_, true) if !session.has_sent_payload && (has_upload || session.queue.has_class(TransferClass::Spare)) => {
                0.5
            }
            (true, true) if credit_ms <= 0.0 || f64::from(session.offered_score) < threshold => tuning.max_upload_share,
            (_, true) => tuning.min_upload_share,
            // Until the peer has answered the demand, both directions carry control messages.
            _ if self.now - session.opened_at < START_MS => 0.5,
            (true, false) => tuning.max_upload_share,
            (false, false) => 0.5,
        };
        if (share - session.budget.air_time_share).abs() > 0.01 {
            self.set_air_time_share(session, share);
            session.send_urgent(Message::AirTime(1.0 - share as f32));
        }
    }
}
