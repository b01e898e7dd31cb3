//! The socket and the key of a group, and the datagrams that leave through them.

use std::time::{Duration, Instant};

use bytes::Buf;
use cairn_core::beam::compute_probe_rate;
use cairn_core::lanes::LaneBytes;

use crate::event_log::NodeEvent;
use crate::handle::Reporter;
use crate::link::Link;
use crate::link::multicast::datagram::{GroupKey, OVERHEAD_BYTES, PROBE_DATAGRAM_BYTES, SECRET_BYTES};
use crate::link::multicast::message::{GroupMessage, Invitation};
use crate::link::multicast::network::GroupSocket;
use crate::link::multicast::send_message;
use crate::link::profile::scale_duration;
use crate::link::socket::get_header_bytes;

const PROBE_PERIOD_MS: u64 = 200;
/// After a change of key, nothing leaves until the subscribers are expected to have the new one.
const KEY_CHANGE_MS: u64 = 500;
/// What every QUIC path carries.
const MIN_DATAGRAM_BYTES: usize = 1200;

/// The numbers of the next datagrams. They continue from one channel to the next.
#[derive(Default)]
pub struct Counters {
    pub symbol_count: u64,
    probe_count: u64,
}

pub struct SentSymbols {
    pub content_bytes: usize,
    pub wire_bytes: usize,
}

pub struct Channel {
    socket: GroupSocket,
    secret: [u8; SECRET_BYTES],
    key: GroupKey,
    /// The IP and UDP headers of one datagram.
    header_bytes: usize,
    /// The largest UDP payload that the paths to all subscribers carry.
    datagram_bytes: usize,
    starts_at: Instant,
    probe_at: Instant,
    probe_period: Duration,
    probes_per_period: f64,
    /// With the fraction that the next periods complete.
    waiting_probe_count: f64,
    buffer: Vec<u8>,
}

impl Channel {
    /// `beam_rate` is in wire bytes per real second, and `speed` is the clock's.
    pub fn new(socket: GroupSocket, beam_rate: f64, speed: f64, is_replacement: bool) -> Self {
        let (secret, probe_period) = (rand::random(), scale_duration(speed, PROBE_PERIOD_MS, PROBE_PERIOD_MS / 4));
        let delay = if is_replacement { scale_duration(speed, KEY_CHANGE_MS, 20) } else { Duration::ZERO };
        // An accelerated clock shortens the period, and so would make the probes a larger share of the beam.
        let period_s = PROBE_PERIOD_MS as f64 / 1e3;
        let probes_per_period = period_s * compute_probe_rate(beam_rate * probe_period.as_secs_f64() / period_s);
        let starts_at = Instant::now() + delay;
        Self {
            header_bytes: get_header_bytes(socket.destination.is_ipv4()).into(),
            socket,
            secret,
            key: GroupKey::new(&secret),
            datagram_bytes: MIN_DATAGRAM_BYTES,
            starts_at,
            probe_at: starts_at,
            probe_period,
            probes_per_period,
            waiting_probe_count: 0.0,
            buffer: Vec::new(),
        }
    }

    pub fn invite_robot(&self, link: &Link, reporter: &Reporter) {
        let invitation = Invitation { secret: self.secret.into(), address: self.socket.destination.to_string() };
        send_message(link, GroupMessage::Invitation(invitation));
        let key_hash = (&blake3::hash(&self.secret).as_bytes()[..]).get_u64();
        reporter.log_events([NodeEvent::GroupKeySent { peer: link.peer, key_hash }]);
    }

    pub fn get_symbol_bytes(&self) -> usize {
        self.datagram_bytes - OVERHEAD_BYTES
    }

    pub fn get_due_time(&self, has_symbols: bool) -> Instant {
        if has_symbols || self.waiting_probe_count >= 1.0 { self.starts_at } else { self.probe_at }
    }

    /// Returns the wire bytes of the probes that are due, and of symbols for `content_bytes`. `links` are the subscribers'.
    pub fn count_waiting_bytes<'a>(
        &mut self,
        now: Instant,
        content_bytes: usize,
        links: impl Iterator<Item = &'a Link>,
    ) -> LaneBytes {
        if now < self.starts_at {
            return LaneBytes::default();
        }
        if now >= self.probe_at {
            self.probe_at = (self.probe_at + self.probe_period).max(now + self.probe_period / 2);
            self.waiting_probe_count = self.waiting_probe_count.fract() + self.probes_per_period;
            let sizes = links.map(|link| usize::from(link.connection.inspect_quic(|quic| quic.current_mtu())));
            self.datagram_bytes = sizes.min().unwrap_or(MIN_DATAGRAM_BYTES);
        }
        let symbol_count = content_bytes.div_ceil(self.get_symbol_bytes());
        LaneBytes {
            urgent: self.waiting_probe_count.floor() * (PROBE_DATAGRAM_BYTES + self.header_bytes) as f64,
            bulk: 0.0,
            payload: (content_bytes + symbol_count * (OVERHEAD_BYTES + self.header_bytes)) as f64,
        }
    }

    /// Sends the waiting probes that `max_bytes` on the wire allow, and returns their wire bytes.
    pub fn send_probes(&mut self, max_bytes: f64, counters: &mut Counters) -> usize {
        let probe_bytes = PROBE_DATAGRAM_BYTES + self.header_bytes;
        let probe_count = (max_bytes / probe_bytes as f64).min(self.waiting_probe_count) as usize;
        self.waiting_probe_count -= probe_count as f64;
        self.buffer.clear();
        for _ in 0..probe_count {
            self.key.seal_probe(counters.probe_count, counters.symbol_count, &mut self.buffer);
            counters.probe_count += 1;
        }
        self.socket.send_datagrams(&self.buffer, PROBE_DATAGRAM_BYTES);
        probe_count * probe_bytes
    }

    /// Sends the start of `content` in symbols of `symbol_bytes`, until they have taken `min_bytes` on the wire.
    pub fn send_symbols(
        &mut self,
        content: &[u8],
        symbol_bytes: usize,
        min_bytes: f64,
        counters: &mut Counters,
    ) -> SentSymbols {
        let mut sent = SentSymbols { content_bytes: 0, wire_bytes: 0 };
        self.buffer.clear();
        for symbol in content.chunks(symbol_bytes) {
            self.key.seal_symbol(counters.symbol_count, symbol, &mut self.buffer);
            counters.symbol_count += 1;
            sent.content_bytes += symbol.len();
            sent.wire_bytes += symbol.len() + OVERHEAD_BYTES + self.header_bytes;
            if sent.wire_bytes as f64 >= min_bytes {
                break;
            }
        }
        self.socket.send_datagrams(&self.buffer, symbol_bytes + OVERHEAD_BYTES);
        sent
    }
}
