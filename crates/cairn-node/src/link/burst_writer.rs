//! Moves a link's bytes from its outbox to its QUIC streams, in paced bursts. The packet loop calls it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use cairn_core::beam::BeamRequest;
use cairn_core::driver::Event;
use cairn_core::lanes::LaneBytes;
use quinn_proto::{Connection, StreamId, WriteError};

use super::Link;
use super::beam_poller::HORIZON_MS;
use super::congestion::RateController;
use super::connection::open_stream;
use super::outbox::Burst;
use super::pacer::Pacer;
use super::profile::{LinkProfile, PACKET_BYTES, TIMER_RESOLUTION};
use super::sender::compute_read_ahead_bytes;
use crate::handle::Reporter;

/// What the link's own rate and windows allow now.
#[derive(Clone, Copy, PartialEq)]
enum Allowance {
    /// This many stream bytes of any lane.
    All(usize),
    Urgent(usize),
    Nothing,
}

pub struct BurstWriter {
    link: Arc<Link>,
    reporter: Reporter,
    profile: LinkProfile,
    controller: RateController,
    pacer: Pacer,
    /// By [`super::connection::Stream`], each with the part of the last burst that flow control has refused.
    streams: [(StreamId, Vec<Bytes>); 2],
    /// When [`Self::compute_allowance`] may next return more.
    retry_at: Instant,
    /// Whether no window kept the link from sending at that call.
    awaits_only_pacer: bool,
}

impl BurstWriter {
    pub fn new(link: Arc<Link>, reporter: Reporter) -> Result<Self> {
        let (profile, now) = (link.get_profile(), Instant::now());
        let mut state = link.connection.shared().lock();
        let quic = &mut state.quic;
        let streams = [open_stream(quic)?, open_stream(quic)?].map(|id| (id, Vec::new()));
        quic.send_stream(streams[0].0).set_priority(1)?;
        let controller = RateController::restart_for(quic, profile);
        controller.limit_opening(quic.rtt(), quic.side().is_client());
        let pacer = Pacer::new(profile, quic.side().is_client(), now, quic.stats());
        drop(state);
        Ok(Self { link, reporter, profile, controller, pacer, streams, retry_at: now, awaits_only_pacer: false })
    }

    pub fn profile(&self) -> &LinkProfile {
        &self.profile
    }

    /// Returns the wire bytes per real second at which the link may send.
    pub fn get_rate(&self) -> f64 {
        self.controller.get_rate()
    }

    pub fn has_data(&self) -> bool {
        !self.link.outbox.is_empty()
    }

    /// Returns whether QUIC has yet to send bytes of a burst.
    pub fn has_unsent_bytes(&self) -> bool {
        self.pacer.get_unsent_bytes() > 0.0
    }

    /// Returns when the next burst is due, if that is so soon that ACKs can wait for it and save a packet.
    pub fn find_imminent_burst(&self, now: Instant) -> Option<Instant> {
        let is_paced = self.profile.is_planned && self.awaits_only_pacer;
        let is_soon = now < self.retry_at && self.retry_at <= now + self.pacer.get_max_burst_interval();
        (is_paced && is_soon && self.has_data()).then_some(self.retry_at)
    }

    /// Writes what flow control had refused, and any probe that is due.
    pub fn resume_writes(&mut self, quic: &mut Connection, now: Instant) -> Result<()> {
        if self.controller.poll_probe(now).0 {
            quic.ping();
        }
        if self.is_blocked() {
            self.retry_at = now;
        }
        self.write_streams(quic, now)
    }

    /// `period` is that of the packet loop's tick.
    pub fn set_tick_period(&mut self, period: Duration) {
        self.pacer.set_tick_period(period);
    }

    /// Writes each burst that is due. Not for a link on a beam.
    pub fn write_due_bursts(&mut self, quic: &mut Connection, now: Instant) -> Result<()> {
        while now >= self.retry_at && self.has_data() {
            let allowance = self.compute_allowance(quic, now);
            if self.write_burst(quic, now, allowance)? == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Returns what the link asks of its beam, unless it can send nothing.
    pub fn build_beam_request(&mut self, quic: &mut Connection, now: Instant) -> Option<BeamRequest> {
        let (waiting, turn) = self.link.outbox.get_waiting_bytes();
        let (max_bytes, waiting) = match self.compute_allowance(quic, now) {
            Allowance::All(max_bytes) => (max_bytes, waiting),
            Allowance::Urgent(max_bytes) => (max_bytes, LaneBytes { urgent: waiting.urgent, ..LaneBytes::default() }),
            Allowance::Nothing => return None,
        };
        let to_wire = |stream_bytes: f64| stream_bytes * self.get_wire_ratio();
        Some(BeamRequest {
            peer: self.link.peer,
            waiting: LaneBytes {
                urgent: to_wire(waiting.urgent),
                bulk: to_wire(waiting.bulk),
                payload: to_wire(waiting.payload),
            },
            capacity_bytes: to_wire(max_bytes as f64),
            turn,
            allowed: LaneBytes::default(),
        })
    }

    /// Writes what the beam has allowed `request`.
    pub fn write_beam_burst(&mut self, quic: &mut Connection, now: Instant, request: &BeamRequest) -> Result<()> {
        let allowed_bytes = request.allowed.sum_bytes();
        let mut max_bytes = (allowed_bytes / self.get_wire_ratio()).round() as usize;
        if allowed_bytes < request.waiting.sum_bytes() {
            max_bytes = max_bytes.min(self.pacer.count_stream_bytes((allowed_bytes / PACKET_BYTES).ceil() as usize));
        }
        let is_urgent = request.allowed.urgent == allowed_bytes;
        let allowance = if is_urgent { Allowance::Urgent(max_bytes) } else { Allowance::All(max_bytes) };
        self.write_burst(quic, now, allowance).map(drop)
    }

    /// Accounts for what QUIC has sent, and returns when to call the writer again if no packet arrives.
    pub fn finish_visit(&mut self, quic: &mut Connection, now: Instant) -> Option<Instant> {
        let probe_at = self.controller.poll_probe(now).1;
        let needs_retry = if self.profile.is_on_own_beam() {
            self.compute_allowance(quic, now);
            let is_available = !self.is_stalled() && self.get_free_bytes(now) > 0;
            let rate = self.pacer.get_rate(self.profile.scale_duration(HORIZON_MS, 1));
            self.link.outbox.set_available_rate(if is_available { rate } else { 0.0 });
            !is_available
        } else {
            let has_data = self.has_data();
            if has_data && (now >= self.retry_at || self.has_unsent_bytes()) {
                self.compute_allowance(quic, now);
            }
            has_data
        };
        // Only a packet of the peer can widen its window.
        probe_at.into_iter().chain((needs_retry && !self.is_blocked()).then_some(self.retry_at)).min()
    }

    /// Returns the wire bytes of a stream byte. A full packet counts as [`PACKET_BYTES`], whatever the MTU.
    fn get_wire_ratio(&self) -> f64 {
        PACKET_BYTES / self.pacer.get_packet_stream_bytes() as f64
    }

    fn is_blocked(&self) -> bool {
        self.streams.iter().any(|(_, refused)| !refused.is_empty())
    }

    fn is_stalled(&self) -> bool {
        self.pacer.is_stalled() || self.is_blocked()
    }

    fn get_free_bytes(&self, now: Instant) -> usize {
        self.controller.get_free_bytes(now, self.pacer.get_unsent_bytes())
    }

    /// Updates the pacer and `retry_at`.
    fn compute_allowance(&mut self, quic: &Connection, now: Instant) -> Allowance {
        let (outbox, profile) = (&self.link.outbox, self.link.get_profile());
        if profile != self.profile {
            self.profile = profile;
            RateController::restart_for(quic, profile);
            self.pacer = Pacer::new(profile, false, now, quic.stats());
        }
        if profile.is_half_duplex {
            self.controller.set_air_time_share(outbox.get_air_time_share());
        }
        let link_rate = self.controller.get_rate();
        self.pacer.set_link_rate(link_rate);
        outbox.set_link_rate(link_rate, compute_read_ahead_bytes(&profile, link_rate));
        let delay = self.pacer.compute_delay(now, quic.stats());
        // A delay that is too short to sleep stays in the pacer as debt.
        let (is_due, free_bytes) = (delay < TIMER_RESOLUTION && !self.is_stalled(), self.get_free_bytes(now));
        self.awaits_only_pacer = free_bytes == usize::MAX && !self.is_stalled();
        if is_due && free_bytes > 0 {
            self.retry_at = now;
            return Allowance::All(self.pacer.get_burst_bytes().min(free_bytes));
        }
        // The rate can rise during the wait, with a new air time share.
        let min_delay = if free_bytes == 0 { profile.scale_duration(10, 1) } else { TIMER_RESOLUTION };
        self.retry_at = now + Duration::clamp(delay, min_delay, profile.scale_duration(250, 50));
        if !self.is_blocked() && (is_due || self.pacer.is_control_overdue(now)) {
            Allowance::Urgent(self.pacer.get_burst_bytes())
        } else {
            Allowance::Nothing
        }
    }

    /// Returns the number of stream bytes.
    fn write_burst(&mut self, quic: &mut Connection, now: Instant, allowance: Allowance) -> Result<usize> {
        let Burst { control, payload, byte_count, completes_headers, precedes_first_offer } = match allowance {
            Allowance::All(max_bytes) => self.link.outbox.pop_burst(max_bytes),
            Allowance::Urgent(max_bytes) => self.link.outbox.pop_urgent_burst(max_bytes),
            Allowance::Nothing => return Ok(0),
        };
        (self.streams[0].1, self.streams[1].1) = (control, payload);
        self.write_streams(quic, now)?;
        if precedes_first_offer {
            // One round trip empties the queue, and the next brings the offer. Its reply must not wait behind uploads.
            self.controller.pause_opening(now + 2 * quic.min_rtt());
        }
        if completes_headers {
            let link = self.link.clone();
            self.reporter.submit_command(move |driver| {
                if driver.is_current(&link) {
                    driver.handle_event(Event::HeadersSent { peer: link.peer });
                }
            });
        }
        Ok(byte_count)
    }

    fn write_streams(&mut self, quic: &mut Connection, now: Instant) -> Result<()> {
        for (id, chunks) in &mut self.streams {
            while !chunks.is_empty() {
                let written = match quic.send_stream(*id).write_chunks(chunks) {
                    Err(WriteError::Blocked) => return Ok(()),
                    result => result?,
                };
                chunks.drain(..written.chunks);
                self.pacer.record_write(now, written.bytes);
                self.controller.record_write(now);
            }
        }
        Ok(())
    }
}
