//! Transport settings of one link, derived from its published contact. The plan is only a hint: whatever it says, the
//! settings let a working link carry control messages, and so a better plan.
//!
//! All rates and durations here are in real time. On an accelerated clock, durations shrink with the speed down to a
//! floor that covers the scheduling delays of a busy machine.
//!
//! Within 10 minutes of a planned contact, a sender holds all its wire bytes to the published rate, or to 64 kbit/s if
//! that is more. It slows down if the link carries less, but does not yield to other traffic. An open link follows the
//! plan from one contact to the next. A published rate below 2,400 bit/s is taken for a mistake, and sets no limit.
//!
//! If its handshake took much longer than the plan explains, a link starts with one or two packets in flight, so that
//! neither direction's first payload waits behind the other's. A link that is published at under 64 kbit/s keeps an MTU
//! of 1,280 bytes, because the probe for a larger one would delay its first payloads.
//!
//! At other times, a link starts at the rate of the pair's nearest contact, and has no limit unless that contact is
//! half duplex. A link that no contact describes has congestion control, and yields to other traffic.
//!
//! A link closes after 5 s and eight round trips of silence.

use std::sync::Arc;
use std::time::Duration;

use cairn_core::beam::MAX_ACK_INTERVAL_MS;
use cairn_model::fleet::NodeId;
use cairn_model::plan::{Contact, MIN_PLAUSIBLE_RATE_BPS, UNPLANNED_RATE_BPS, compute_packets_per_ack};
use quinn_proto::{AckFrequencyConfig, MtuDiscoveryConfig, TransportConfig, VarInt};

use super::congestion::RateController;
use super::rate::RateLimits;
use super::socket::get_header_bytes;

/// The largest MTU that a link uses, IP and UDP headers included.
pub const PACKET_BYTES: f64 = 1500.0;
/// The MTU until a probe of [`PACKET_BYTES`] has arrived. Every IPv6 path carries it.
const BASE_PACKET_BYTES: u16 = 1280;
/// Below this many bytes per second of node time, no larger MTU is probed. The probe follows the handshake, and on a link
/// that is far slower than published, it delays the first payloads by seconds.
const MIN_MTU_DISCOVERY_RATE: f64 = 8000.0;
/// Just below 1, so that the link's queue drains after a burst.
pub const UTILIZATION: f64 = 0.999;
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// Assumed for a pair of nodes that the plan does not mention.
const UNPLANNED_DELAY_MS: f32 = 15.0;
/// A sender may always use this rate if the link carries it, whatever the plan says.
const FLOOR_RATE_BPS: f64 = 64_000.0;
/// The lowest rate to which a sender backs off.
const MIN_RATE_BPS: f64 = 1000.0;
/// Bounds the wait for an answer, so that no published delay keeps a lost dial from being repeated.
const MAX_ANSWER_TIMEOUT_MS: u64 = 60_000;
/// A packet may be overtaken by this much before it counts as lost.
const REORDERING_MS: u64 = 150;
const MAX_WINDOW_BYTES: f64 = (64 << 20) as f64;

/// The least round trips that a short dial, a long dial and the answer to a long one assume. quinn repeats two full datagrams after 3, 9
/// and 21 of them, which with the published round trip would jam a link that is much slower than published.
const SHORT_DIAL_RTT_MS: u64 = 150;
const LONG_DIAL_RTT_MS: u64 = 750;
/// The answer is not repeated while the dial lasts. The dialer would take the wait for the round trip, and then repeat its
/// own packets later than a fresh dial succeeds.
const ACCEPTOR_RTT_MS: u64 = LONG_DIAL_TIMEOUT_MS / 3;
/// A short dial waits at least this long for an answer.
const SHORT_DIAL_TIMEOUT_MS: u64 = 3000;
/// A long dial ends before its second repetition. Its three datagrams take about as long at 4.8 kbit/s, and one datagram
/// and its answer at 3 kbit/s.
const LONG_DIAL_TIMEOUT_MS: u64 = 6600;
/// The longest silence of a dialer, whose next packet tells it whether the peer still has the connection.
const MAX_KEEP_ALIVE_INTERVAL_MS: u64 = 4000;
/// From this published loss on, a failed dial was more likely lost than slow.
const HIGH_LOSS: f32 = 0.1;

/// Returns `node_ms` of a clock with `speed` as real time, but at least `floor_ms`.
pub fn scale_duration(speed: f64, node_ms: u64, floor_ms: u64) -> Duration {
    Duration::from_micros(((node_ms as f64 * 1e3 / speed) as u64).max(floor_ms * 1000))
}

#[derive(Clone, Copy)]
pub struct DialTiming {
    /// The round trip that quinn assumes until it has measured one.
    pub initial_rtt: Duration,
    /// How long the dial waits for an answer before a fresh one replaces it.
    pub timeout: Duration,
    /// How long it still waits once a later packet of the peer has overtaken the answer.
    pub loss_timeout: Duration,
}

impl DialTiming {
    /// Returns the timing for a link whose queue the answers to earlier dials have filled.
    pub fn stretch_durations(self) -> Self {
        Self { initial_rtt: 3 * self.initial_rtt, timeout: 3 * self.timeout, ..self }
    }
}

/// How a test cluster scales the links. Both are 1 outside one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkScale {
    pub speed: f64,
    pub payload_scale: f64,
}

/// What the plan says about a link that opens now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PlanHint {
    /// The link is this contact, so its rate is a limit.
    Scheduled(Contact),
    /// The pair has this contact at another time. Either a clock is wrong, or this is another radio.
    OffSchedule(Contact),
    Unplanned,
}

impl PlanHint {
    pub fn get_contact(&self) -> Option<&Contact> {
        match self {
            Self::Scheduled(contact) | Self::OffSchedule(contact) => Some(contact),
            Self::Unplanned => None,
        }
    }
}

/// Which end of a link sends on a beam.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BeamSide {
    Neither,
    /// This node is the satellite, and its beam has this many wire bytes per real second.
    Own(f64),
    Peer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkProfile {
    /// Whether a contact of the plan describes the link. If none does, other nodes may share its channel.
    pub is_planned: bool,
    /// The expected wire bytes per second.
    pub send_rate: f64,
    pub receive_rate: f64,
    /// Infinite if the sender is to find the link's rate by itself.
    max_send_rate: f64,
    pub is_half_duplex: bool,
    pub beam_side: BeamSide,
    loss: f32,
    /// The IP and UDP headers of one packet.
    pub header_bytes: u16,
    propagation_delay: Duration,
    speed: f64,
}

impl LinkProfile {
    pub fn new(hint: PlanHint, node: NodeId, LinkScale { speed, payload_scale }: LinkScale, is_ipv4: bool) -> Self {
        let contact = hint.get_contact();
        let floor_bps = FLOOR_RATE_BPS * payload_scale;
        let find_published_bps = |sender| {
            let rate_bps = contact?.get_rate_bps(sender) as f64;
            (rate_bps >= MIN_PLAUSIBLE_RATE_BPS * payload_scale).then_some(rate_bps)
        };
        let send_bps = find_published_bps(node);
        let receive_bps = contact.and_then(|contact| find_published_bps(contact.get_peer(node)));
        let default_bps = if contact.is_some() { floor_bps } else { UNPLANNED_RATE_BPS as f64 * payload_scale };
        let is_half_duplex = contact.is_some_and(|contact| contact.is_half_duplex);
        // Probing for more would take the air time that the other direction was assigned.
        let is_limited = matches!(hint, PlanHint::Scheduled(_)) || is_half_duplex;
        let max_send_bps = send_bps.filter(|_| is_limited).map_or(f64::INFINITY, |rate_bps| rate_bps.max(floor_bps));
        let to_real_rate = |rate_bps: f64| rate_bps.max(MIN_RATE_BPS) / 8.0 * speed;
        let delay_ms = contact.map_or(UNPLANNED_DELAY_MS, |contact| contact.delay_ms);
        Self {
            is_planned: contact.is_some(),
            send_rate: to_real_rate(send_bps.unwrap_or(default_bps)),
            receive_rate: to_real_rate(receive_bps.unwrap_or(default_bps)),
            max_send_rate: to_real_rate(max_send_bps),
            is_half_duplex,
            beam_side: BeamSide::Neither,
            loss: contact.map_or(0.0, |contact| contact.loss),
            header_bytes: get_header_bytes(is_ipv4),
            propagation_delay: Duration::try_from_secs_f64(f64::from(delay_ms) / 1e3 / speed).unwrap_or_default(),
            speed,
        }
    }

    /// Returns whether so much loss is expected that a handshake should repeat its datagrams early. On a link that is
    /// far slower than published, each needless one delays the first payload by seconds.
    pub fn is_lossy(&self) -> bool {
        self.loss >= HIGH_LOSS
    }

    pub fn expects_loss(&self) -> bool {
        self.loss > 0.0
    }

    /// Returns the profile for a handshake that follows one which has failed on a working path.
    pub fn assume_high_loss(self) -> Self {
        Self { loss: self.loss.max(HIGH_LOSS), ..self }
    }

    /// Lowers a limit of [`FLOOR_RATE_BPS`] to the published rate.
    pub fn remove_rate_floor(self) -> Self {
        Self { max_send_rate: if self.max_send_rate.is_finite() { self.send_rate } else { self.max_send_rate }, ..self }
    }

    pub fn with_beam(self, beam_side: BeamSide) -> Self {
        Self { beam_side, ..self }
    }

    pub fn is_on_own_beam(&self) -> bool {
        matches!(self.beam_side, BeamSide::Own(_))
    }

    /// A robot can receive the whole carrier, so under a beam its contact's rate limits only the mean. Returns that limit.
    pub fn get_max_mean_rate(&self) -> Option<f64> {
        (self.get_max_peak_rate() > self.max_send_rate).then_some(self.max_send_rate)
    }

    fn get_max_peak_rate(&self) -> f64 {
        match self.beam_side {
            BeamSide::Own(beam_rate) if !self.is_half_duplex => self.max_send_rate.max(beam_rate),
            _ => self.max_send_rate,
        }
    }

    /// Returns the longest mean time between the ACKs of a satellite with a beam.
    pub fn get_max_ack_hold(&self) -> Duration {
        self.scale_duration(MAX_ACK_INTERVAL_MS as u64, 0)
    }

    /// Returns the time that windows allow for the peer's [`super::ack_hold::AckHold`].
    pub fn get_peer_ack_hold(&self) -> Duration {
        if self.beam_side == BeamSide::Peer { self.get_max_ack_hold() / 2 } else { Duration::ZERO }
    }

    pub fn get_rate_limits(&self) -> RateLimits {
        RateLimits {
            initial_rate: self.send_rate,
            min_rate: MIN_RATE_BPS / 8.0 * self.speed,
            max_rate: self.max_send_rate,
            max_peak_rate: self.get_max_peak_rate(),
            random_loss: self.loss.into(),
            min_round_duration: self.scale_duration(250, 50),
        }
    }

    /// See [`scale_duration`].
    pub fn scale_duration(&self, node_ms: u64, floor_ms: u64) -> Duration {
        scale_duration(self.speed, node_ms, floor_ms)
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
    fn get_answer_timeout(&self) -> Duration {
        (5 * self.estimate_rtt()).min(self.scale_duration(MAX_ANSWER_TIMEOUT_MS, 6000))
    }

    /// Returns how long a dialer waits for the confirmation of its handshake, at least.
    pub fn get_dial_timeout(&self) -> Duration {
        self.scale_duration(SHORT_DIAL_TIMEOUT_MS, 0).max(self.get_dial_interval()).max(self.get_answer_timeout())
    }

    /// Returns the timing of the dial that follows `failed_count` failed ones to the same address. A short dial overcomes
    /// a high loss. Otherwise dials are long, because one short dial jams a link that is far slower than published.
    pub fn get_dial_timing(&self, failed_count: u32) -> DialTiming {
        let is_long = !self.is_lossy() || (failed_count + 1).is_multiple_of(4);
        let (rtt_ms, timeout_ms) =
            if is_long { (LONG_DIAL_RTT_MS, LONG_DIAL_TIMEOUT_MS) } else { (SHORT_DIAL_RTT_MS, SHORT_DIAL_TIMEOUT_MS) };
        let min_timeout = self.scale_duration(timeout_ms, 0).max(self.get_dial_interval());
        DialTiming {
            // With the whole of a long round trip, a pass that opens just after the dial would wait for three of them.
            initial_rtt: (self.estimate_rtt() / 2).max(self.scale_duration(rtt_ms, 10)),
            timeout: (3 * self.estimate_rtt()).min(self.get_answer_timeout()).max(min_timeout),
            // The acceptor of a short dial soon repeats its answer.
            loss_timeout: if is_long { self.scale_duration(2 * REORDERING_MS, 100) } else { min_timeout },
        }
    }

    /// Returns the round trip that the answer to a dial assumes.
    pub fn get_acceptor_rtt(&self) -> Duration {
        let min_rtt_ms = if self.is_lossy() { SHORT_DIAL_RTT_MS } else { ACCEPTOR_RTT_MS };
        self.estimate_rtt().max(self.scale_duration(min_rtt_ms, 0))
    }

    /// Returns the silence after which the link counts as cut off.
    pub fn get_idle_timeout(&self) -> Duration {
        self.scale_duration(5000, 1500) + 8 * self.estimate_rtt()
    }

    /// Returns the bytes that may be in flight at `rate`. The pacer sets the rate, so the window must never bind on a
    /// working link: quinn withholds ACKs while its own data is blocked by the window. A lost packet counts as in flight
    /// for up to three round trips.
    pub fn compute_window_bytes(&self, rate: f64, rtt: Duration) -> f64 {
        let slack_bytes = (rate * self.scale_duration(170, 60).as_secs_f64()).min(f64::from(2 << 20));
        (2.0 * rate * rtt.as_secs_f64() + slack_bytes).clamp(8.0 * PACKET_BYTES, MAX_WINDOW_BYTES)
    }

    /// Returns the bytes that the peer may send beyond those that this node has read, at `rate`.
    pub fn compute_receive_window_bytes(&self, rate: f64, rtt: Duration) -> f64 {
        (1.5 * self.compute_required_receive_window_bytes(rate, rtt)).clamp(256e3, MAX_WINDOW_BYTES)
    }

    /// Returns the receive window that carries `rate` while this node keeps up with its links.
    pub fn compute_required_receive_window_bytes(&self, rate: f64, rtt: Duration) -> f64 {
        let ack_hold = if self.is_on_own_beam() { self.get_max_ack_hold() } else { Duration::ZERO };
        2.0 * self.compute_window_bytes(rate, rtt + ack_hold)
    }

    /// Returns the round trips after which an overtaken packet counts as lost.
    fn compute_loss_threshold(&self) -> f32 {
        (1.25 + self.scale_duration(REORDERING_MS, 0).div_duration_f32(self.estimate_rtt())).min(3.0)
    }

    /// Returns how many later packets must have arrived for one to count as lost at once. On a slow link with a full
    /// queue, that is much sooner than [`Self::compute_loss_threshold`].
    fn compute_packet_threshold(&self) -> u32 {
        let overtaking_bytes = self.max_send_rate * self.scale_duration(2 * REORDERING_MS, 0).as_secs_f64();
        ((overtaking_bytes / PACKET_BYTES) as u32).max(3)
    }

    /// Only the dialer sends keep-alives: the acceptor's ACKs prove the other direction.
    pub fn build_transport_config(&self, is_dialer: bool, initial_rtt: Duration) -> Arc<TransportConfig> {
        let probe_interval = self.scale_duration(20_000, 1000);
        let mut mtu_discovery = MtuDiscoveryConfig::default();
        // One size is probed. Packets between the two sizes would save under 0.6% of the link.
        mtu_discovery
            .upper_bound(PACKET_BYTES as u16 - self.header_bytes)
            .minimum_change(PACKET_BYTES as u16 - BASE_PACKET_BYTES)
            .black_hole_cooldown(probe_interval)
            .interval(3 * probe_interval);
        let mut ack_frequency = AckFrequencyConfig::default();
        // quinn lowers the delay to the round-trip time. On a slow link, it must outlast the interval between packets, so
        // that ACKs can share them.
        let ack_delay = self.scale_duration(75, 25).max(self.compute_serialization_delay());
        let packets_per_ack = compute_packets_per_ack(self.send_rate, self.receive_rate);
        ack_frequency.ack_eliciting_threshold(VarInt::from_u32(packets_per_ack - 1)).max_ack_delay(Some(ack_delay));
        // A window cannot be taken back, and the floor of `estimate_rtt` would give a fast cable the largest one.
        let receive_window = self.compute_receive_window_bytes(self.receive_rate, 2 * self.propagation_delay);
        let keep_alive_interval =
            self.get_idle_timeout().mul_f64(0.4).min(self.scale_duration(MAX_KEEP_ALIVE_INTERVAL_MS, 1200));

        let mut config = TransportConfig::default();
        config
            .max_concurrent_bidi_streams(VarInt::from_u32(0))
            .max_concurrent_uni_streams(VarInt::from_u32(2))
            .datagram_receive_buffer_size(None)
            // The connection's window is the one that binds, because quinn can change only that later.
            .stream_receive_window(VarInt::from_u32(2 * MAX_WINDOW_BYTES as u32))
            .receive_window(VarInt::from_u32(receive_window as u32))
            .send_window(2 * MAX_WINDOW_BYTES as u64)
            // Without fairness, quinn finishes a partly sent stream before one of higher priority.
            .send_fairness(true)
            .packet_threshold(self.compute_packet_threshold())
            .time_threshold(self.compute_loss_threshold())
            .initial_rtt(initial_rtt)
            .initial_mtu(BASE_PACKET_BYTES - self.header_bytes)
            .mtu_discovery_config((self.send_rate / self.speed >= MIN_MTU_DISCOVERY_RATE).then_some(mtu_discovery))
            .ack_frequency_config(Some(ack_frequency))
            .max_idle_timeout(self.get_idle_timeout().try_into().ok())
            .keep_alive_interval(is_dialer.then_some(keep_alive_interval))
            .congestion_controller_factory(Arc::new(RateController::new(*self)));
        Arc::new(config)
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    const SCALE: LinkScale = LinkScale { speed: 1.0, payload_scale: 1.0 };
    pub const CONTACT: Contact = Contact {
        start_at: 0,
        end_at: 300_000,
        node_a: NodeId(0),
        node_b: NodeId(1),
        rate_ab_bps: 2_000_000,
        rate_ba_bps: 2_000_000,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    };

    pub fn build_profile(contact: Contact) -> LinkProfile {
        LinkProfile::new(PlanHint::Scheduled(contact), contact.node_a, SCALE, true)
    }

    #[test]
    fn only_a_plausible_rate_of_a_scheduled_contact_limits_the_sender() {
        let build_contact = |rate_ab_bps| Contact { rate_ab_bps, ..CONTACT };
        for (hint, expected_bps) in [
            (PlanHint::Scheduled(CONTACT), [2e6, 2e6]),
            (PlanHint::Scheduled(build_contact(9600)), [9600.0, 64e3]),
            (PlanHint::Scheduled(build_contact(2)), [64e3, f64::INFINITY]),
            (PlanHint::Scheduled(build_contact(0)), [64e3, f64::INFINITY]),
            (PlanHint::OffSchedule(build_contact(500_000)), [5e5, f64::INFINITY]),
            (PlanHint::Unplanned, [2e6, f64::INFINITY]),
        ] {
            let limits = LinkProfile::new(hint, CONTACT.node_a, SCALE, true).get_rate_limits();
            assert_eq!([8.0 * limits.initial_rate, 8.0 * limits.max_rate], expected_bps, "{hint:?}");
        }
    }

    #[test]
    fn no_published_delay_prevents_a_second_dial() {
        let profile = build_profile(Contact { delay_ms: 3_600_000.0, ..CONTACT });
        assert_eq!([profile.get_dial_timeout(), profile.get_dial_timing(0).timeout], [Duration::from_secs(60); 2]);
    }
}
