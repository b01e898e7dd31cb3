//! What the packet loop keeps for one connection, and does in one visit to it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_core::beam::BeamRequest;
use quinn_proto::{Connection, ConnectionEvent, ConnectionHandle, Endpoint};

use super::Sockets;
use crate::link::ack_hold::AckHold;
use crate::link::beam::BeamShaper;
use crate::link::burst_writer::BurstWriter;
use crate::link::connection::SharedConnection;
use crate::link::inbox::Inboxes;
use crate::link::profile::{LinkProfile, PACKET_BYTES};
use crate::link::socket::MAX_MESSAGE_BYTES;
use crate::link::tick::Tick;

/// Leaves room for the IP and UDP headers of the whole message.
const MAX_SEGMENT_COUNT: usize = MAX_MESSAGE_BYTES / PACKET_BYTES as usize - 1;

const RETAINED_EVENT_COUNT: usize = 16;

/// What a visit uses beside its slot.
pub struct Visit<'a> {
    pub now: Instant,
    pub endpoint: &'a mut Endpoint,
    pub sockets: &'a mut Sockets,
    pub inboxes: &'a mut Inboxes,
    pub beam: Option<&'a mut BeamShaper>,
    pub tick_period: Duration,
    pub ack_interval: Duration,
    pub window_share_bytes: Option<f64>,
    pub buffer: &'a mut Vec<u8>,
}

pub struct Slot {
    pub connection: Arc<SharedConnection>,
    handle: ConnectionHandle,
    /// When the next visit is due.
    pub due_at: Option<Instant>,
    /// The datagrams that have arrived since the last visit.
    events: Vec<ConnectionEvent>,
    /// The address under which the link has an inbox.
    source: Option<SocketAddr>,
    /// Whether the link would not answer a datagram at once, because it waits for its next burst or holds its ACKs.
    is_holding: bool,
    /// The higher of the two directions' bytes per real second.
    pub rate: f64,
    pub receive_rate: f64,
    /// For a connection that is no link yet, this follows from the claimed peer.
    pub is_on_beam: bool,
    /// Whether the beam or the socket has cut the last visit's transmission short.
    pub is_backlogged: bool,
    /// Whether a link on the beam had bytes in its outbox at the last visit.
    pub awaits_beam: bool,
    pub is_drained: bool,
    /// `Some` while the connection is an open link. Boxed, so that a scan of all slots stays short.
    writer: Option<Box<BurstWriter>>,
    ack_hold: Option<AckHold>,
}

impl Slot {
    pub fn new(handle: ConnectionHandle, connection: Arc<SharedConnection>, profile: &LinkProfile) -> Self {
        Self {
            connection,
            handle,
            due_at: Some(Instant::now()),
            events: Vec::new(),
            source: None,
            is_holding: false,
            rate: 0.0,
            receive_rate: 0.0,
            is_on_beam: profile.is_on_own_beam(),
            is_backlogged: false,
            awaits_beam: false,
            is_drained: false,
            writer: None,
            ack_hold: None,
        }
    }

    pub fn attach_writer(&mut self, writer: BurstWriter) {
        self.is_on_beam = writer.profile().is_on_own_beam();
        self.ack_hold = self.is_on_beam.then(|| AckHold::new(writer.profile(), Instant::now()));
        self.writer = Some(Box::new(writer));
    }

    pub fn is_beam_link(&self) -> bool {
        self.ack_hold.is_some()
    }

    pub fn schedule_visit(&mut self, time: Instant) {
        self.due_at = Some(self.due_at.map_or(time, |due_at| due_at.min(time)));
    }

    pub fn push_event(&mut self, event: ConnectionEvent, now: Instant, tick: &Tick) {
        if self.events.is_empty() {
            self.schedule_visit(now + tick.get_input_delay(self.rate, self.is_holding));
        }
        self.events.push(event);
        self.ack_hold.iter_mut().for_each(|hold| hold.record_arrival(now));
    }

    pub fn build_beam_request(&mut self, now: Instant) -> Option<BeamRequest> {
        self.writer.as_mut()?.build_beam_request(&mut self.connection.lock().quic, now)
    }

    /// Handles the connection's input and timers, and sends what it may. `grant` is what the beam allows it.
    pub fn visit_connection(&mut self, visit: &mut Visit, grant: Option<&BeamRequest>) {
        let (connection, now) = (self.connection.clone(), visit.now);
        let mut state = connection.lock();
        state.set_window_share(visit.window_share_bytes);
        self.events.drain(..).for_each(|event| state.quic.handle_event(event));
        self.events.shrink_to(RETAINED_EVENT_COUNT);
        if state.quic.poll_timeout().is_some_and(|timeout_at| timeout_at <= now) {
            state.quic.handle_timeout(now);
        }
        self.forward_endpoint_events(&mut state.quic, visit.endpoint);
        connection.dispatch_events(&mut state, now);
        if let Err(error) = self.write_streams(&mut state.quic, visit, grant) {
            connection.close(&mut state, &error.to_string());
        }
        // The writer may own the last handle of the connection, which takes the lock to close it.
        let closed_writer = self.writer.take_if(|_| state.quic.is_closed());
        if closed_writer.is_some() {
            self.ack_hold = None;
        }

        let hold_end = self.find_hold_end(now);
        if hold_end.is_none() {
            self.transmit_packets(&mut state.quic, visit, grant.map_or(0.0, |grant| grant.allowed.sum_bytes()));
        }
        if state.quic.is_drained() {
            // Building a packet can end the connection.
            self.forward_endpoint_events(&mut state.quic, visit.endpoint);
            connection.dispatch_events(&mut state, now);
        }
        let mut write_at = None;
        if let Some(writer) = &mut self.writer {
            write_at = writer.finish_visit(&mut state.quic, now);
            self.receive_rate = writer.profile().receive_rate.max(state.get_peak_receive_rate());
            self.rate = writer.get_rate().max(self.receive_rate);
        }
        self.awaits_beam = self.is_on_beam && self.writer.as_ref().is_some_and(|writer| writer.has_data());
        self.is_holding = self.find_hold_end(now).is_some();
        let source = (self.writer.is_some() && !self.is_drained).then(|| state.quic.remote_address());
        if source != self.source {
            self.source.into_iter().for_each(|source| visit.inboxes.remove_source(source, self.handle));
            source.into_iter().for_each(|source| visit.inboxes.add_source(source, self.handle));
            self.source = source;
        }
        self.due_at = [state.quic.poll_timeout(), write_at, hold_end].into_iter().flatten().min();
        drop(state);
    }

    /// Returns until when the packets that QUIC would send by itself wait for a burst.
    fn find_hold_end(&self, now: Instant) -> Option<Instant> {
        let writer = self.writer.as_ref().filter(|writer| !self.is_backlogged && !writer.has_unsent_bytes())?;
        match &self.ack_hold {
            Some(hold) => Some(hold.get_end()).filter(|end| *end > now),
            None => writer.find_imminent_burst(now),
        }
    }

    fn forward_endpoint_events(&mut self, quic: &mut Connection, endpoint: &mut Endpoint) {
        while let Some(event) = quic.poll_endpoint_events() {
            self.is_drained |= event.is_drained();
            if let Some(reply) = endpoint.handle_event(self.handle, event) {
                quic.handle_event(reply);
            }
        }
    }

    fn write_streams(
        &mut self,
        quic: &mut Connection,
        visit: &Visit,
        grant: Option<&BeamRequest>,
    ) -> anyhow::Result<()> {
        let Some(writer) = self.writer.as_mut().filter(|_| !quic.is_closed()) else { return Ok(()) };
        let now = visit.now;
        writer.set_tick_period(visit.tick_period);
        writer.resume_writes(quic, now)?;
        match grant {
            Some(grant) => writer.write_beam_burst(quic, now, grant),
            None if self.is_on_beam => Ok(()),
            None => writer.write_due_bursts(quic, now),
        }
    }

    /// On a beam, it sends while that has tokens, and `granted_bytes` in any case.
    fn transmit_packets(&mut self, quic: &mut Connection, visit: &mut Visit, granted_bytes: f64) {
        let mut beam = visit.beam.as_deref_mut().filter(|_| self.is_on_beam);
        let max_bytes = beam.as_ref().map_or(f64::INFINITY, |beam| beam.get_token_bytes().max(granted_bytes));
        let mut sent_bytes = 0;
        self.is_backlogged = loop {
            let Some(socket) = visit.sockets.find_socket(quic.remote_address()) else { break false };
            if socket.is_blocked() || sent_bytes as f64 >= max_bytes {
                break true;
            }
            let packet_count = ((max_bytes - sent_bytes as f64) / PACKET_BYTES).ceil() as usize;
            let segment_count = packet_count.min(socket.get_max_segment_count()).min(MAX_SEGMENT_COUNT);
            visit.buffer.clear();
            let Some(transmit) = quic.poll_transmit(visit.now, segment_count, visit.buffer) else { break false };
            sent_bytes += visit.sockets.queue_transmit(transmit, visit.buffer);
        };
        beam.iter_mut().for_each(|beam| beam.record_send(sent_bytes));
        if let Some(hold) = self.ack_hold.as_mut().filter(|_| sent_bytes > 0) {
            hold.record_transmit(visit.now, sent_bytes, visit.ack_interval);
        }
    }
}
