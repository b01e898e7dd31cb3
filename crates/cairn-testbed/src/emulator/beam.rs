//! The model of one satellite's beam: one rate and one queue for all that it sends to robots. It does no I/O.
//!
//! A packet crosses the beam first, and then the link of its receiver, which may still lose it. So a packet that a failed
//! link never delivers costs the beam too, and a packet to a group crosses the beam once and then each robot's link.

use std::collections::BTreeMap;

use cairn_model::plan::Beam;

use super::queue::{Queue, Rate};
use super::{ScenarioClock, Traffic};
use crate::run::BEAM_PERIOD_S;

pub(super) struct BeamChannel {
    beam: Beam,
    payload_scale: f64,
    queue: Queue,
    pub traffic: Traffic,
    /// By index of the [`BEAM_PERIOD_S`] in which they left: the wire bytes that nobody has taken yet.
    pub period_bytes: BTreeMap<u32, u64>,
}

impl BeamChannel {
    pub fn new(beam: Beam, payload_scale: f64) -> Self {
        Self {
            beam,
            payload_scale,
            queue: Queue::default(),
            traffic: Traffic::default(),
            period_bytes: BTreeMap::new(),
        }
    }

    /// Offers a packet to the beam at `now_s`. Returns the end of its air time, or `None` if the queue is full or that is not
    /// before `close_s`.
    pub fn transmit_packet(
        &mut self,
        clock: &ScenarioClock,
        now_s: f64,
        close_s: f64,
        wire_bytes: usize,
    ) -> Option<f64> {
        let rate = Rate { bytes_per_s: self.beam.down_bps as f64 / 8.0, real_factor: clock.speed * self.payload_scale };
        if !self.queue.has_room(now_s, wire_bytes, rate) {
            self.traffic.overflow_packet_count += 1;
            return None;
        }
        let sent_s = now_s.max(self.queue.busy_until_s) + rate.get_air_time_s(wire_bytes);
        if sent_s >= close_s {
            return None;
        }
        self.queue.push_packet(sent_s, wire_bytes);
        self.traffic.wire_bytes += wire_bytes as u64;
        *self.period_bytes.entry((sent_s * clock.speed / BEAM_PERIOD_S) as u32).or_default() += wire_bytes as u64;
        Some(sent_s)
    }
}
