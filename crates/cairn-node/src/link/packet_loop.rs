//! The one loop that moves the packets of all of a node's connections, over `quinn-proto`.
//!
//! Each **round** reads the sockets in batches, and then **visits** each connection that is due: it handles the waiting
//! datagrams and the timers, writes the link's next burst and sends it. On a satellite with a beam, the round ends by
//! dividing the beam's bytes. [`super::tick`] decides when rounds run. No step blocks: the disk and the state machine have
//! other threads.

mod slot;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use cairn_core::beam::BeamRequest;
use quinn_proto::{
    ClientConfig, ConnectError, ConnectionError, ConnectionHandle, DatagramEvent, EcnCodepoint, Endpoint,
    EndpointConfig, Incoming, ServerConfig, Transmit,
};
use tokio::sync::mpsc;

use self::slot::{Slot, Visit};
use super::beacon::{Beacon, ReceivedBeacon};
use super::beam::BeamShaper;
use super::buffer_pool::BUFFER_POOL;
use super::burst_writer::BurstWriter;
use super::connection::{Connection, WakeQueue};
use super::inbox::Inboxes;
use super::multicast::GroupSender;
use super::page_purge::PagePurge;
use super::profile::{LinkProfile, TIMER_RESOLUTION};
use super::socket::{LinkSocket, MAX_MESSAGE_BYTES, bind_wildcard};
use super::tick::{Load, Tick};

/// Bounds the reads of one round, so that a flood of datagrams cannot stop the sending.
const MAX_BATCH_COUNT: usize = 128;
/// Without a tick, a round reads little more than this, in batches of fewer messages. A fast link's reader then runs often
/// enough to keep the disk busy, and a backlog stays in the socket's buffer, where it slows the sender.
const MAX_UNTICKED_ROUND_BYTES: usize = 256 << 10;
const UNTICKED_BATCH_SIZE: usize = 8;
/// The loop runs at least this often.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(60);

/// IPv4, then IPv6. A family that the node does not listen on is opened when a peer needs it.
#[derive(Default)]
struct Sockets([Option<LinkSocket>; 2]);

impl Sockets {
    fn get_entry(&mut self, address: SocketAddr) -> &mut Option<LinkSocket> {
        &mut self.0[usize::from(address.is_ipv6())]
    }

    fn find_socket(&self, address: SocketAddr) -> Option<&LinkSocket> {
        self.0[usize::from(address.is_ipv6())].as_ref()
    }

    /// See [`LinkSocket::queue_transmit`].
    fn queue_transmit(&mut self, transmit: Transmit, buffer: &[u8]) -> usize {
        self.get_entry(transmit.destination).as_mut().map_or(0, |socket| socket.queue_transmit(&transmit, buffer))
    }

    fn flush_transmits(&mut self) {
        self.iter_mut().for_each(LinkSocket::flush_transmits);
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut LinkSocket> {
        self.0.iter_mut().flatten()
    }
}

pub struct PacketLoop {
    endpoint: Endpoint,
    sockets: Sockets,
    inboxes: Inboxes,
    beacons: mpsc::Sender<ReceivedBeacon>,
    /// By [`ConnectionHandle`].
    slots: Vec<Option<Slot>>,
    /// The slot at which a round starts: the first that the last round could not serve.
    first_index: usize,
    wake_queue: Arc<WakeQueue>,
    dials: VecDeque<Incoming>,
    beam: Option<BeamShaper>,
    /// Takes part in the division of the beam's bytes.
    pub group: Option<Arc<GroupSender>>,
    beam_link_count: usize,
    speed: f64,
    tick: Tick,
    window_share_bytes: Option<f64>,
    page_purge: PagePurge,
    round_at: Instant,
    receive_buffer: Box<[u8]>,
    send_buffer: Vec<u8>,
}

impl PacketLoop {
    /// `sockets` has at most one socket per family. The beacons that they receive go to `beacons`. `speed` is the clock's.
    pub fn new(
        config: EndpointConfig,
        server_config: ServerConfig,
        sockets: Vec<UdpSocket>,
        beacons: mpsc::Sender<ReceivedBeacon>,
        speed: f64,
    ) -> io::Result<Self> {
        let mut families = Sockets::default();
        for socket in sockets {
            let entry = families.get_entry(socket.local_addr()?);
            *entry = Some(LinkSocket::new(socket, beacons.clone())?);
        }
        let allows_mtu_discovery = families.iter_mut().all(|socket| !socket.may_fragment());
        Ok(Self {
            endpoint: Endpoint::new(Arc::new(config), Some(Arc::new(server_config)), allows_mtu_discovery, None),
            sockets: families,
            inboxes: Inboxes::default(),
            beacons,
            slots: Vec::new(),
            first_index: 0,
            wake_queue: Arc::default(),
            dials: VecDeque::new(),
            beam: None,
            group: None,
            beam_link_count: 0,
            speed,
            tick: Tick::default(),
            window_share_bytes: None,
            page_purge: PagePurge::default(),
            round_at: Instant::now(),
            receive_buffer: vec![0; quinn_udp::BATCH_SIZE * MAX_MESSAGE_BYTES].into(),
            send_buffer: Vec::new(),
        })
    }

    /// Returns the socket that can send to `destination`.
    pub fn open_socket(&mut self, destination: SocketAddr) -> io::Result<&mut LinkSocket> {
        Ok(match self.sockets.get_entry(destination) {
            Some(socket) => socket,
            none => none.insert(LinkSocket::new(bind_wildcard(destination.is_ipv6(), 0)?, self.beacons.clone())?),
        })
    }

    pub fn find_socket(&self, destination: SocketAddr) -> Option<&LinkSocket> {
        self.sockets.find_socket(destination)
    }

    pub fn get_wake_queue(&self) -> Arc<WakeQueue> {
        self.wake_queue.clone()
    }

    /// `rate` is in wire bytes per real second.
    pub fn set_beam_rate(&mut self, rate: Option<f64>) {
        self.beam = rate.map(|rate| BeamShaper::new(rate, self.speed, Instant::now()));
    }

    /// A beacon that cannot be sent counts as lost.
    pub fn send_beacon(&mut self, beacon: Beacon, destination: SocketAddr, local_ip: Option<IpAddr>) {
        let wire_bytes = self.open_socket(destination).map_or(0, |it| it.send_beacon(beacon, destination, local_ip));
        self.beam.iter_mut().for_each(|beam| beam.record_unpaced_send(wire_bytes));
    }

    /// Sends a datagram that belongs to no connection.
    fn send_response(&mut self, transmit: Transmit, buffer: &[u8]) {
        let wire_bytes = self.sockets.queue_transmit(transmit, buffer);
        self.sockets.flush_transmits();
        self.beam.iter_mut().for_each(|beam| beam.record_unpaced_send(wire_bytes));
    }

    /// The caller has opened the socket for `address`.
    pub fn connect(
        &mut self,
        config: ClientConfig,
        address: SocketAddr,
        server_name: &str,
        profile: LinkProfile,
    ) -> Result<Connection, ConnectError> {
        let (handle, quic) = self.endpoint.connect(Instant::now(), config, address, server_name)?;
        Ok(self.add_connection(handle, quic, profile))
    }

    pub fn accept_dial(
        &mut self,
        dial: Incoming,
        config: ServerConfig,
        profile: LinkProfile,
    ) -> Result<Connection, ConnectionError> {
        let mut buffer = Vec::new();
        match self.endpoint.accept(dial, Instant::now(), &mut buffer, Some(Arc::new(config))) {
            Ok((handle, quic)) => Ok(self.add_connection(handle, quic, profile)),
            Err(error) => {
                error.response.into_iter().for_each(|transmit| self.send_response(transmit, &buffer));
                Err(error.cause)
            }
        }
    }

    pub fn refuse_dial(&mut self, dial: Incoming) {
        let mut buffer = Vec::new();
        let transmit = self.endpoint.refuse(dial, &mut buffer);
        self.send_response(transmit, &buffer);
    }

    pub fn ignore_dial(&mut self, dial: Incoming) {
        self.endpoint.ignore(dial);
    }

    fn add_connection(
        &mut self,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        profile: LinkProfile,
    ) -> Connection {
        let connection = Connection::new(handle, quic, profile, self.wake_queue.clone());
        if self.slots.len() <= handle.0 {
            self.slots.resize_with(handle.0 + 1, || None);
        }
        self.slots[handle.0] = Some(Slot::new(handle, connection.shared().clone(), &profile));
        self.request_round();
        connection
    }

    /// Makes `connection` a link. If it has closed meanwhile, `writer` is dropped.
    pub fn attach_writer(&mut self, connection: &Connection, writer: BurstWriter) {
        let slot = self.slots.get_mut(connection.handle().0).and_then(Option::as_mut);
        if let Some(slot) = slot.filter(|slot| Arc::ptr_eq(&slot.connection, connection.shared())) {
            slot.attach_writer(writer);
            slot.schedule_visit(Instant::now());
            self.request_round();
        }
    }

    fn request_round(&mut self) {
        if self.tick.period.is_zero() {
            self.round_at = Instant::now();
        }
    }

    /// Runs rounds until a dial has arrived. Cancelling it loses none.
    pub async fn run_until_dialed(&mut self) -> Incoming {
        loop {
            if self.dials.is_empty() {
                self.wait_for_round().await;
            }
            if Instant::now() >= self.round_at {
                self.run_round();
            }
            if let Some(dial) = self.dials.pop_front() {
                return dial;
            }
        }
    }

    /// Returns once the peers have been told.
    pub async fn close_connections(&mut self) {
        for Slot { connection, .. } in self.slots.iter().flatten() {
            connection.close(&mut connection.lock(), "the node is stopping");
        }
        self.round_at = Instant::now();
        loop {
            self.run_round();
            std::mem::take(&mut self.dials).into_iter().for_each(|dial| self.refuse_dial(dial));
            if self.slots.is_empty() {
                return;
            }
            self.wait_for_round().await;
        }
    }

    /// Returns at `round_at`, which it advances if an event calls for a round.
    async fn wait_for_round(&mut self) {
        if self.round_at <= Instant::now() {
            // The tasks that the last round has woken run first.
            return tokio::task::yield_now().await;
        }
        let timer = tokio::time::sleep_until(self.round_at.into());
        if !self.tick.period.is_zero() {
            self.sockets.iter_mut().for_each(LinkSocket::ignore_arrivals);
            return timer.await;
        }
        let arrival = poll_fn(|context| {
            // A socket that cannot be registered leaves the timer.
            let is_ready = |socket: &mut LinkSocket| matches!(socket.poll_arrival(context), Poll::Ready(Ok(())));
            if self.sockets.iter_mut().any(is_ready) { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::select! {
            biased;
            () = arrival => {}
            () = self.wake_queue.notification.notified() => {}
            () = timer => {}
        }
        self.round_at = Instant::now();
    }

    fn run_round(&mut self) {
        let started_at = Instant::now();
        self.sockets.flush_transmits();
        let has_unread_datagrams = self.receive_datagrams();
        let now = Instant::now();
        for handle in self.wake_queue.handles.lock().drain(..) {
            self.slots.get_mut(handle.0).into_iter().flatten().for_each(|slot| slot.schedule_visit(now));
        }
        self.visit_connections(now);
        self.sockets.flush_transmits();
        let due_at = self.review_slots(now);
        self.round_at = match self.tick.period {
            _ if has_unread_datagrams => now,
            Duration::ZERO => due_at,
            // The timer rounds up to its resolution.
            period => started_at + period - TIMER_RESOLUTION / 2,
        };
    }

    /// Queues the datagrams in their slots. Returns whether a socket may have more.
    fn receive_datagrams(&mut self) -> bool {
        let (mut responses, mut buffer, mut has_more) = (Vec::new(), Vec::new(), false);
        let (max_bytes, batch_size) = match self.tick.period {
            Duration::ZERO => (MAX_UNTICKED_ROUND_BYTES, UNTICKED_BATCH_SIZE),
            _ => (usize::MAX, quinn_udp::BATCH_SIZE),
        };
        let messages = &mut self.receive_buffer[..batch_size * MAX_MESSAGE_BYTES];
        for socket in self.sockets.iter_mut() {
            let mut received_bytes = 0;
            has_more |= (0..MAX_BATCH_COUNT).all(|_| {
                if received_bytes >= max_bytes {
                    return true;
                }
                // An earlier time could precede a datagram's arrival, and understate a round trip.
                let mut received_at = None;
                socket.receive_batch(messages, |meta, datagram| {
                    let now = *received_at.get_or_insert_with(Instant::now);
                    received_bytes += datagram.len();
                    let datagram = self.inboxes.copy_datagram(meta.addr, datagram);
                    let ecn = meta.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
                    match self.endpoint.handle(now, meta.addr, meta.dst_ip, ecn, datagram, &mut buffer) {
                        Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                            let slot = self.slots[handle.0].as_mut().expect("a slot lasts until it is drained");
                            slot.push_event(event, now, &self.tick);
                        }
                        Some(DatagramEvent::NewConnection(dial)) => self.dials.push_back(dial),
                        Some(DatagramEvent::Response(transmit)) => {
                            responses.push((transmit, std::mem::take(&mut buffer)));
                        }
                        None => {}
                    }
                })
            });
        }
        responses.into_iter().for_each(|(transmit, buffer)| self.send_response(transmit, &buffer));
        has_more
    }

    fn visit_connections(&mut self, now: Instant) {
        self.beam.iter_mut().for_each(|beam| beam.add_tokens(now));
        let mut visit = Visit {
            now,
            tick_period: self.tick.period,
            window_share_bytes: self.window_share_bytes,
            endpoint: &mut self.endpoint,
            sockets: &mut self.sockets,
            inboxes: &mut self.inboxes,
            ack_interval: self.beam.as_ref().map_or(Duration::ZERO, |it| it.compute_ack_interval(self.beam_link_count)),
            beam: self.beam.as_mut(),
            buffer: &mut self.send_buffer,
        };
        let (slot_count, mut first_unserved) = (self.slots.len(), None);
        let first_index = self.first_index.min(slot_count);
        for index in (first_index..slot_count).chain(0..first_index) {
            let Some(slot) = &mut self.slots[index] else { continue };
            let is_beam_empty = slot.is_on_beam && visit.beam.as_ref().is_some_and(|it| it.get_token_bytes() <= 0.0);
            if slot.due_at.is_some_and(|due_at| due_at <= now) || (slot.is_backlogged && !is_beam_empty) {
                slot.visit_connection(&mut visit, None);
            }
            if slot.is_backlogged && index != first_index {
                first_unserved.get_or_insert(index);
            }
        }
        self.first_index = first_unserved.unwrap_or(first_index);

        let Some(beam) = visit.beam.as_deref_mut().filter(|beam| beam.get_division_time() <= now) else { return };
        let waiting = self.slots.iter_mut().flatten().filter(|slot| slot.awaits_beam).collect::<Vec<_>>();
        let group_request = self.group.as_ref().and_then(|group| group.build_request(now));
        if waiting.is_empty() && group_request.is_none() {
            return;
        }
        let link_requests = waiting.into_iter().filter_map(|slot| Some((slot.build_beam_request(now)?, Some(slot))));
        let mut asking = Vec::from_iter(link_requests.chain(group_request.map(|request| (request, None))));
        asking.sort_unstable_by_key(|(request, _)| request.peer);
        let (mut requests, slots): (Vec<BeamRequest>, Vec<_>) = asking.into_iter().unzip();
        beam.divide_bytes(now, &mut requests);
        for (request, slot) in requests.iter().zip(slots).filter(|(request, _)| request.allowed.sum_bytes() > 0.0) {
            match (slot, &self.group, &mut visit.beam) {
                (Some(slot), ..) => slot.visit_connection(&mut visit, Some(request)),
                (None, Some(group), Some(beam)) => beam.record_send(group.send_datagrams(request.allowed)),
                (None, ..) => {}
            }
        }
    }

    /// Frees the drained slots and updates the tick. Returns when the next round is due.
    fn review_slots(&mut self, now: Instant) -> Instant {
        let (mut due_at, mut load) = (now + MAX_IDLE_DURATION, Load::default());
        let retry_at = now + TIMER_RESOLUTION;
        let (refill_at, division_at) =
            self.beam.as_ref().map_or((retry_at, due_at), |beam| (beam.get_refill_time(), beam.get_division_time()));
        let group_at = self.beam.as_ref().and(self.group.as_ref()).and_then(|group| group.get_due_time());
        due_at = group_at.map_or(due_at, |time| due_at.min(time.max(division_at)));
        self.beam_link_count = 0;
        for entry in &mut self.slots {
            entry.take_if(|slot| slot.is_drained);
            let Some(slot) = entry else { continue };
            let backlog_at =
                slot.is_backlogged.then(|| if slot.is_on_beam { refill_at.max(retry_at) } else { retry_at });
            let times = [slot.due_at, backlog_at, slot.awaits_beam.then_some(division_at)];
            due_at = times.into_iter().flatten().fold(due_at, Instant::min);
            load.add_connection(slot.rate, slot.receive_rate);
            self.beam_link_count += usize::from(slot.is_beam_link());
        }
        while self.slots.pop_if(|entry| entry.is_none()).is_some() {}
        if self.slots.is_empty() {
            BUFFER_POOL.free_buffers();
        }
        let buffer_bytes = self.sockets.iter_mut().map(|socket| socket.receive_buffer_bytes).min().unwrap_or(0);
        self.page_purge.set_immediate(load.is_slow_crowd());
        self.window_share_bytes = load.compute_window_share_bytes();
        self.tick = Tick::new(&load, buffer_bytes, self.speed);
        if self.sockets.iter_mut().any(|socket| socket.is_blocked()) { due_at.min(retry_at) } else { due_at }
    }
}
