//! Transport settings of one link, derived from its published contact.
//!
//! All rates and durations here are in real time. On an accelerated clock, durations shrink with the speed down to a
//! floor that covers the scheduling delays of a busy machine.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use cairn_model::fleet::NodeId;
use cairn_model::plan::{Contact, UNPLANNED_RATE_BPS};
use quinn::congestion::{Controller, ControllerFactory};
use quinn::{AckFrequencyConfig, MtuDiscoveryConfig, TransportConfig, VarInt};
use quinn_proto::RttEstimator;

/// The MTU, IP and UDP headers included.
pub const PACKET_BYTES: f64 = 1500.0;
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// Assumed for a pair of nodes that the plan does not mention.
const UNPLANNED_DELAY_MS: f32 = 15.0;
/// A direction whose published rate is zero is still paced, at this rate.
const MIN_RATE_BPS: u64 = 1000;
const MAX_WINDOW_BYTES: f64 = (32 << 20) as f64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkProfile {
    /// Wire bytes per second.
    pub send_rate: f64,
    pub receive_rate: f64,
    pub is_half_duplex: bool,
    /// Whether the plan expects packet loss.
    pub is_lossy: bool,
    /// The IP and UDP headers of one packet.
    pub header_bytes: u16,
    propagation_delay: Duration,
    speed: f64,
}

impl LinkProfile {
    pub fn new(contact: Option<&Contact>, node: NodeId, speed: f64, is_ipv4: bool) -> Self {
        let (send_bps, receive_bps, delay_ms) = match contact {
            Some(contact) => {
                (contact.get_rate_bps(node), contact.get_rate_bps(contact.get_peer(node)), contact.delay_ms)
            }
            None => (UNPLANNED_RATE_BPS, UNPLANNED_RATE_BPS, UNPLANNED_DELAY_MS),
        };
        let to_real_rate = |rate_bps: u64| rate_bps.max(MIN_RATE_BPS) as f64 / 8.0 * speed;
        Self {
            send_rate: to_real_rate(send_bps),
            receive_rate: to_real_rate(receive_bps),
            is_half_duplex: contact.is_some_and(|contact| contact.is_half_duplex),
            is_lossy: contact.is_some_and(|contact| contact.loss > 0.0),
            header_bytes: if is_ipv4 { 28 } else { 48 },
            propagation_delay: Duration::try_from_secs_f64(f64::from(delay_ms) / 1e3 / speed).unwrap_or_default(),
            speed,
        }
    }

    /// Returns `node_ms` of node time as real time, but at least `floor_ms`.
    pub fn scale_duration(&self, node_ms: u64, floor_ms: u64) -> Duration {
        Duration::from_millis(node_ms).div_f64(self.speed).max(Duration::from_millis(floor_ms))
    }

    /// Returns the air time of a full packet each way.
    fn compute_serialization_delay(&self) -> Duration {
        Duration::from_secs_f64(PACKET_BYTES / self.send_rate + PACKET_BYTES / self.receive_rate)
    }

    /// Returns the round-trip time of a full packet each way on an idle link.
    pub fn estimate_rtt(&self) -> Duration {
        (2 * self.propagation_delay + self.compute_serialization_delay()).max(Duration::from_millis(10))
    }

    /// Returns the least time between the starts of two dials.
    pub fn get_dial_interval(&self) -> Duration {
        self.scale_duration(1000, 150)
    }

    /// Returns when a dial's answer is overdue. A lost packet is repeated after three round trips, and answered after four.
    pub fn get_answer_timeout(&self) -> Duration {
        5 * self.estimate_rtt()
    }

    /// Returns how long a dial waits for an answer before a fresh one replaces it.
    pub fn get_dial_timeout(&self) -> Duration {
        self.get_dial_interval().max(self.get_answer_timeout())
    }

    /// Returns the silence after which the link counts as cut off.
    pub fn get_idle_timeout(&self) -> Duration {
        self.scale_duration(5000, 1500) + 8 * self.estimate_rtt()
    }

    /// Returns the bytes that may be in flight at `rate`. The pacer sets the rate, so the window must never bind on a
    /// working link: quinn withholds ACKs while its own data is blocked by the window.
    pub fn compute_window_bytes(&self, rate: f64, rtt: Duration) -> f64 {
        let slack_bytes = (rate * self.scale_duration(170, 60).as_secs_f64()).min(f64::from(2 << 20));
        (1.5 * rate * rtt.as_secs_f64() + slack_bytes).clamp(8.0 * PACKET_BYTES, MAX_WINDOW_BYTES)
    }

    /// Only the dialer sends keep-alives: the acceptor's ACKs prove the other direction.
    pub fn build_transport_config(&self, is_dialer: bool) -> Arc<TransportConfig> {
        let rtt = self.estimate_rtt();
        let udp_payload_bytes = PACKET_BYTES as u16 - self.header_bytes;
        let mut mtu_discovery = MtuDiscoveryConfig::default();
        mtu_discovery.upper_bound(udp_payload_bytes).black_hole_cooldown(self.scale_duration(20_000, 1000));
        let mut ack_frequency = AckFrequencyConfig::default();
        // quinn lowers the delay to the round-trip time. On a slow link, it must outlast the interval between packets, so
        // that ACKs can share them.
        let ack_delay = self.scale_duration(75, 25).max(self.compute_serialization_delay());
        ack_frequency.ack_eliciting_threshold(VarInt::from_u32(15)).max_ack_delay(Some(ack_delay));
        let receive_window = 3.0 * self.compute_window_bytes(self.receive_rate, rtt);
        let congestion_window = FixedWindow::default();
        congestion_window.set_bytes(self.compute_window_bytes(self.send_rate, rtt));

        let mut config = TransportConfig::default();
        config
            .max_concurrent_bidi_streams(VarInt::from_u32(0))
            .max_concurrent_uni_streams(VarInt::from_u32(2))
            .datagram_receive_buffer_size(None)
            .stream_receive_window(VarInt::from_u32(receive_window.clamp(256e3, 2.0 * MAX_WINDOW_BYTES) as u32))
            .send_window(3 * MAX_WINDOW_BYTES as u64)
            // Without fairness, quinn finishes a partly sent stream before one of higher priority.
            .send_fairness(true)
            .initial_rtt(rtt)
            .initial_mtu(udp_payload_bytes)
            .mtu_discovery_config(Some(mtu_discovery))
            .ack_frequency_config(Some(ack_frequency))
            .max_idle_timeout(self.get_idle_timeout().try_into().ok())
            .keep_alive_interval(is_dialer.then(|| self.get_idle_timeout().mul_f64(0.4)))
            .congestion_controller_factory(Arc::new(congestion_window));
        Arc::new(config)
    }
}

/// A congestion controller that ignores loss. Clones share their state, which the pacer reads and sets.
#[derive(Clone, Default)]
pub struct FixedWindow {
    window_bytes: Arc<AtomicU64>,
    acknowledged_bytes: Arc<AtomicU64>,
}

impl FixedWindow {
    pub fn set_bytes(&self, window_bytes: f64) {
        self.window_bytes.store(window_bytes as u64, Ordering::Relaxed);
    }

    /// Returns the UDP payload bytes that the peer has acknowledged so far.
    pub fn get_acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes.load(Ordering::Relaxed)
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _now: Instant, _current_mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for FixedWindow {
    fn on_ack(&mut self, _now: Instant, _sent: Instant, bytes: u64, _is_app_limited: bool, _rtt: &RttEstimator) {
        self.acknowledged_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _is_persistent: bool, _lost_bytes: u64) {}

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
