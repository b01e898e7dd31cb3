//! The congestion controller that quinn calls. It feeds a [`RateSource`], and sets the window from its rate.
//!
//! The pacer releases new data, so the window is normally too wide to bind. But quinn sends retransmissions as fast as
//! the window allows, and after an overload they would keep the link overloaded. So while the wire runs ahead of the rate,
//! the window is only one round trip's worth.

mod opening;
mod shared;
mod tail_probe;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use self::opening::OpeningWindow;
use self::shared::SharedChannelWindow;
use self::tail_probe::TailProbe;
use super::profile::{LinkProfile, PACKET_BYTES};
use super::rate::{MIN_DATA_DATAGRAM_BYTES, RateEstimator};

/// The wire may run this much faster than the rate before the window narrows.
const MAX_OVERSHOOT: f64 = 1.05;

enum RateSource {
    /// For a channel that the plan gives to this pair alone. Its rates are those of all the air time, so that a new share
    /// of a half-duplex link invalidates no measurement.
    Dedicated(RateEstimator),
    Shared(SharedChannelWindow),
}

struct State {
    profile: LinkProfile,
    source: RateSource,
    opening_window: Option<OpeningWindow>,
    tail_probe: TailProbe,
    air_time_share: f64,
    /// The bytes of data sent beyond [`MAX_OVERSHOOT`] times the rate, as of `excess_updated_at`.
    excess_bytes: f64,
    excess_updated_at: Instant,
}

impl State {
    fn new(profile: LinkProfile) -> Self {
        let source = if profile.is_planned {
            RateSource::Dedicated(RateEstimator::new(profile.get_rate_limits()))
        } else {
            RateSource::Shared(SharedChannelWindow::new(profile.estimate_rtt(), profile.scale_duration(10, 5)))
        };
        Self {
            profile,
            source,
            opening_window: None,
            tail_probe: TailProbe::default(),
            air_time_share: if profile.is_half_duplex { 0.5 } else { 1.0 },
            excess_bytes: 0.0,
            excess_updated_at: Instant::now(),
        }
    }

    fn get_rate(&self) -> f64 {
        match &self.source {
            RateSource::Dedicated(estimator) => estimator.get_rate() * self.air_time_share,
            RateSource::Shared(window) => window.get_rate(),
        }
    }

    /// Returns the excess that the pacer's own bursts can cause.
    fn get_max_excess_bytes(&self) -> f64 {
        self.get_rate() * self.profile.scale_duration(100, 30).as_secs_f64() + 4.0 * PACKET_BYTES
    }

    fn update_excess(&mut self, now: Instant, sent_bytes: f64) {
        let elapsed_s = now.saturating_duration_since(self.excess_updated_at).as_secs_f64();
        let remaining_bytes = (self.excess_bytes - MAX_OVERSHOOT * self.get_rate() * elapsed_s).max(0.0);
        self.excess_bytes = (remaining_bytes + sent_bytes).min(2.0 * self.get_max_excess_bytes());
        self.excess_updated_at = now;
    }

    fn compute_window_bytes(&self) -> f64 {
        let rtt = match &self.source {
            // quinn's own round-trip time would widen the window as a queue grows, before the rate has been lowered.
            RateSource::Dedicated(estimator) => estimator.get_rtt().unwrap_or_else(|| self.profile.estimate_rtt()),
            RateSource::Shared(window) => window.get_rtt(),
        } + self.profile.get_peer_ack_hold();
        if self.excess_bytes > self.get_max_excess_bytes() {
            (self.get_rate() * rtt.as_secs_f64()).max(4.0 * PACKET_BYTES)
        } else if let RateSource::Shared(_) = self.source {
            // Until the first loss the rate may be far too high, and only the window limits the damage.
            (3.0 * self.get_rate() * rtt.as_secs_f64()).max(8.0 * PACKET_BYTES)
        } else {
            self.profile.compute_window_bytes(self.get_rate(), rtt)
        }
    }
}

/// Clones share their state.
#[derive(Clone)]
pub struct RateController {
    state: Arc<Mutex<State>>,
    /// Outside the lock, because quinn reads it for every packet.
    window_bytes: Arc<AtomicU64>,
}

impl RateController {
    pub fn new(profile: LinkProfile) -> Self {
        let controller = Self { state: Arc::new(Mutex::new(State::new(profile))), window_bytes: Arc::default() };
        controller.update_window(&controller.state.lock());
        controller
    }

    fn from_connection(connection: &quinn_proto::Connection) -> Self {
        let controller = connection.congestion_state().clone_box().into_any().downcast::<Self>();
        *controller.expect("every transport configuration has a rate controller")
    }

    /// Returns the controller of `connection`, restarted with the `profile` of the authenticated peer.
    pub fn restart_for(connection: &quinn_proto::Connection, profile: LinkProfile) -> Self {
        let controller = Self::from_connection(connection);
        let mut state = State::new(profile);
        state.tail_probe.set_min_rtt(connection.min_rtt());
        *controller.state.lock() = state;
        controller.update_window(&controller.state.lock());
        controller
    }

    /// Applies an [`OpeningWindow`], if the link's `handshake_rtt` calls for one. Also see [`RateEstimator::defer_measurement`].
    pub fn limit_opening(&self, handshake_rtt: Duration, is_dialer: bool) {
        let mut state = self.state.lock();
        if is_dialer && let RateSource::Dedicated(estimator) = &mut state.source {
            estimator.defer_measurement();
        }
        state.opening_window = OpeningWindow::new(&state.profile, handshake_rtt, Instant::now());
    }

    /// Closes the [`OpeningWindow`], if there is one, until `resume_at`.
    pub fn pause_opening(&self, resume_at: Instant) {
        self.state.lock().opening_window.iter_mut().for_each(|window| window.pause_until(resume_at));
    }

    /// Returns the bytes that may be written at `now`, beyond urgent messages. QUIC has yet to send `unsent_bytes`.
    pub fn get_free_bytes(&self, now: Instant, unsent_bytes: f64) -> usize {
        self.state.lock().opening_window.as_ref().map_or(usize::MAX, |window| window.get_free_bytes(now, unsent_bytes))
    }

    pub fn record_write(&self, now: Instant) {
        self.state.lock().tail_probe.record_write(now);
    }

    /// See [`TailProbe::poll_probe`].
    pub fn poll_probe(&self, now: Instant) -> (bool, Option<Instant>) {
        let State { profile, tail_probe, .. } = &mut *self.state.lock();
        tail_probe.poll_probe(profile, now)
    }

    /// Returns the wire bytes per real second at which to send now.
    pub fn get_rate(&self) -> f64 {
        self.state.lock().get_rate()
    }

    /// Has an effect only on a link that the plan calls half duplex.
    pub fn set_air_time_share(&self, share: f64) {
        let mut state = self.state.lock();
        if state.profile.is_half_duplex {
            state.air_time_share = share.clamp(0.02, 0.98);
            self.update_window(&state);
        }
    }

    fn update_window(&self, state: &State) {
        self.window_bytes.store(state.compute_window_bytes() as u64, Ordering::Relaxed);
    }
}

impl ControllerFactory for RateController {
    fn build(self: Arc<Self>, _now: Instant, _current_mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for RateController {
    fn on_sent(&mut self, now: Instant, bytes: u64, _last_packet_number: u64) {
        let mut state = self.state.lock();
        let header_bytes = (bytes as f64 / PACKET_BYTES).ceil() * f64::from(state.profile.header_bytes);
        let wire_bytes = (bytes as f64 + header_bytes) / state.air_time_share;
        if let RateSource::Dedicated(estimator) = &mut state.source {
            estimator.record_send(now, bytes, wire_bytes);
        }
        if bytes >= MIN_DATA_DATAGRAM_BYTES {
            if let Some(window) = &mut state.opening_window {
                window.record_send(bytes);
            }
            state.update_excess(now, bytes as f64);
            self.update_window(&state);
        }
    }

    fn on_ack(&mut self, now: Instant, sent_at: Instant, bytes: u64, _is_app_limited: bool, rtt: &RttEstimator) {
        let mut state = self.state.lock();
        state.tail_probe.set_min_rtt(rtt.min().min(now.saturating_duration_since(sent_at)));
        if let Some(window) = &mut state.opening_window {
            window.record_acknowledgement(bytes, now.saturating_duration_since(sent_at), rtt.min());
        }
        match &mut state.source {
            RateSource::Dedicated(estimator) => estimator.record_acknowledgement(now, sent_at, bytes),
            RateSource::Shared(window) => window.record_acknowledgement(bytes, rtt.get(), rtt.min()),
        }
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _is_app_limited: bool, _largest_acked: Option<u64>) {
        let mut state = self.state.lock();
        state.tail_probe.record_acknowledgements(now, in_flight);
        if let Some(window) = &mut state.opening_window {
            window.set_in_flight_bytes(in_flight, now);
        }
        if let RateSource::Shared(window) = &mut state.source {
            window.finish_acknowledgements(now, in_flight);
        }
        state.update_excess(now, 0.0);
        self.update_window(&state);
    }

    fn on_congestion_event(&mut self, now: Instant, sent_at: Instant, _is_persistent: bool, lost_bytes: u64) {
        let mut state = self.state.lock();
        if let Some(window) = &mut state.opening_window {
            window.record_loss(lost_bytes);
        }
        if let RateSource::Shared(window) = &mut state.source {
            window.record_loss(now, sent_at, lost_bytes);
            self.update_window(&state);
        }
    }

    fn on_mtu_update(&mut self, _new_mtu: u16) {}

    fn window(&self) -> u64 {
        self.window_bytes.load(Ordering::Relaxed)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::profile::tests::{CONTACT, build_profile};

    #[test]
    fn only_a_half_duplex_direction_keeps_to_its_share() {
        let rates = [false, true].map(|is_half_duplex| {
            let controller =
                RateController::new(build_profile(cairn_model::plan::Contact { is_half_duplex, ..CONTACT }));
            controller.set_air_time_share(0.3);
            controller.get_rate()
        });
        assert_eq!(rates, [250_000.0, 75_000.0]);
    }
}
