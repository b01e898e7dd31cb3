//! The UDP sockets that carry QUIC and beacons.

use std::collections::{HashMap, VecDeque};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use quinn_proto::{
    ConnectionId, DEFAULT_SUPPORTED_VERSIONS, FixedLengthConnectionIdParser, PartialDecode, ProtectedHeader,
};
use quinn_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::beacon::{Beacon, ReceivedBeacon};
use super::dial_log::DialLog;

/// The kernel grants at most `net.core.rmem_max` and `wmem_max`, and uses the memory only while packets wait.
const BUFFER_BYTES: usize = 16 << 20;
/// The most that receive offload joins, or that segmentation offload takes.
pub const MAX_MESSAGE_BYTES: usize = 65_535;
/// Sends that follow each other at once find the device, or a local receiver, still awake from the last.
const MAX_QUEUED_BYTES: usize = 192 << 10;
/// Set in the first byte of every QUIC packet of a handshake, and of no later one.
const LONG_HEADER_BIT: u8 = 0x80;
/// Dials that are never answered leave entries behind.
const MAX_DUPLICATED_HANDSHAKE_COUNT: usize = 4096;

/// Returns the socket of `listen`. An unspecified IP address means both families, so the other family's socket on the
/// same port follows, if the machine has that family.
pub fn bind_sockets(listen: SocketAddr) -> io::Result<Vec<UdpSocket>> {
    if !listen.ip().is_unspecified() {
        return Ok(vec![UdpSocket::bind(listen)?]);
    }
    let mut sockets = vec![bind_wildcard(listen.is_ipv6(), listen.port())?];
    match bind_wildcard(!listen.is_ipv6(), sockets[0].local_addr()?.port()) {
        Ok(socket) => sockets.push(socket),
        Err(error) => tracing::info!(%listen, %error, "listening on one address family only"),
    }
    Ok(sockets)
}

/// Returns a socket on every address of one family.
pub fn bind_wildcard(is_ipv6: bool, port: u16) -> io::Result<UdpSocket> {
    let ip: IpAddr = if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let address = SocketAddr::new(ip, port);
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if is_ipv6 {
        socket.set_only_v6(true)?;
    } else {
        // Discovery may name a subnet's broadcast address.
        socket.set_broadcast(true)?;
    }
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// The socket of one address family.
pub struct LinkSocket {
    socket: Arc<UdpSocket>,
    state: UdpSocketState,
    /// `None` while the packet loop polls the socket, because the runtime would wake for each datagram.
    readiness: Option<AsyncFd<Arc<UdpSocket>>>,
    /// What waits for [`Self::flush_transmits`]. The contents follow each other in `queued_contents`.
    queued: VecDeque<quinn_proto::Transmit>,
    queued_contents: Vec<u8>,
    /// Whether the kernel's buffer was full at the last flush.
    is_blocked: bool,
    beacons: mpsc::Sender<ReceivedBeacon>,
    /// By destination: whether the first datagram has been sent.
    duplicated_handshakes: HashMap<SocketAddr, bool>,
    pub dials: Arc<Mutex<DialLog>>,
    /// What the kernel has granted.
    pub receive_buffer_bytes: usize,
}

impl LinkSocket {
    /// The beacons that `socket` receives go to `beacons`.
    pub fn new(socket: UdpSocket, beacons: mpsc::Sender<ReceivedBeacon>) -> io::Result<Self> {
        let options = SockRef::from(&socket);
        options.set_recv_buffer_size(BUFFER_BYTES)?;
        options.set_send_buffer_size(BUFFER_BYTES)?;
        Ok(Self {
            receive_buffer_bytes: options.recv_buffer_size()?,
            state: UdpSocketState::new((&socket).into())?,
            socket: Arc::new(socket),
            readiness: None,
            queued: VecDeque::new(),
            queued_contents: Vec::new(),
            is_blocked: false,
            beacons,
            duplicated_handshakes: HashMap::new(),
            dials: Arc::default(),
        })
    }

    pub fn may_fragment(&self) -> bool {
        self.state.may_fragment()
    }

    pub fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Is ready once for each arrival, so the caller must then read until the socket is empty.
    pub fn poll_arrival(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let readiness = match &mut self.readiness {
            Some(readiness) => readiness,
            none => {
                // SAFETY: the clone keeps the socket's one descriptor open.
                let registration = unsafe { AsyncFd::register_with_interest(self.socket.clone(), Interest::READABLE) };
                none.insert(registration?)
            }
        };
        readiness.poll_read_ready(context).map_ok(|mut guard| guard.clear_ready())
    }

    /// Lasts until the next [`Self::poll_arrival`].
    pub fn ignore_arrivals(&mut self) {
        self.readiness = None;
    }

    /// Passes each QUIC datagram of one system call to `handle_datagram`. Returns whether more may wait. `buffer` has
    /// [`MAX_MESSAGE_BYTES`] for each message of a batch, and up to [`BATCH_SIZE`] messages.
    pub fn receive_batch(&self, buffer: &mut [u8], mut handle_datagram: impl FnMut(&RecvMeta, &[u8])) -> bool {
        let mut messages = Vec::from_iter(buffer.chunks_mut(MAX_MESSAGE_BYTES).map(IoSliceMut::new));
        let mut metadata = [RecvMeta::default(); BATCH_SIZE];
        let message_count = match self.state.recv((&self.socket).into(), &mut messages, &mut metadata) {
            Ok(message_count) => message_count,
            Err(error) => {
                if error.kind() != io::ErrorKind::WouldBlock {
                    tracing::debug!(%error, "cannot receive a datagram");
                }
                0
            }
        };
        for (message, meta) in messages.iter().zip(&metadata[..message_count]) {
            // Receive offload may have joined several datagrams.
            for datagram in message[..meta.len].chunks(meta.stride.max(1)) {
                if let Some(beacon) = Beacon::decode(datagram) {
                    let _ = self.beacons.try_send(ReceivedBeacon { beacon, source: meta.addr, local_ip: meta.dst_ip });
                    continue;
                }
                if let Some((destination_id, _)) = decode_connection_ids(datagram) {
                    self.dials.lock().record_reception(destination_id, datagram.len(), Instant::now());
                }
                handle_datagram(meta, datagram);
            }
        }
        message_count == messages.len()
    }

    /// Returns whether the kernel's buffer is full, so that the caller must not send.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Queues the start of `buffer` that `transmit` describes, and returns its wire bytes with those of any copy.
    pub fn queue_transmit(&mut self, transmit: &quinn_proto::Transmit, buffer: &[u8]) -> usize {
        let datagrams = convert_transmit(transmit, buffer);
        if self.is_silenced(&datagrams) || self.is_blocked {
            return 0;
        }
        let copy_count = 1 + usize::from(self.needs_duplicate(&datagrams));
        for _ in 0..copy_count {
            self.queued.push_back(quinn_proto::Transmit { ..*transmit });
            self.queued_contents.extend_from_slice(datagrams.contents);
        }
        if self.queued_contents.len() >= MAX_QUEUED_BYTES {
            self.flush_transmits();
        }
        copy_count * count_wire_bytes(&datagrams)
    }

    /// Sends what is queued, until the kernel's buffer is full. A datagram that the kernel rejects, such as an MTU probe,
    /// counts as lost.
    pub fn flush_transmits(&mut self) {
        let mut sent_bytes = 0;
        while let Some(transmit) = self.queued.front() {
            let datagrams = convert_transmit(transmit, &self.queued_contents[sent_bytes..]);
            match self.state.try_send((&self.socket).into(), &datagrams) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => tracing::debug!(%error, destination = %transmit.destination, "cannot send a datagram"),
                Ok(()) => {}
            }
            sent_bytes += transmit.size;
            self.queued.pop_front();
        }
        self.queued_contents.drain(..sent_bytes);
        self.is_blocked = !self.queued.is_empty();
    }

    /// Sends each flight of the next handshake with `destination` twice. Nothing else can arrive before them, and quinn
    /// repeats a lost one only after several round trips. The caller limits how often a forged dial can draw these
    /// bytes.
    pub fn duplicate_handshake(&mut self, destination: SocketAddr) {
        let handshakes = &mut self.duplicated_handshakes;
        if handshakes.len() >= MAX_DUPLICATED_HANDSHAKE_COUNT {
            handshakes.clear();
        }
        handshakes.insert(destination, false);
    }

    /// Drops what an abandoned dial still sends. quinn pads its close to a full datagram, and repeats that for each late answer,
    /// which on a slow link would delay the next dial until that is abandoned too.
    fn is_silenced(&self, transmit: &Transmit) -> bool {
        decode_connection_ids(transmit.contents)
            .is_some_and(|(destination_id, source_id)| self.dials.lock().record_send(destination_id, source_id))
    }

    /// Selects the first datagram of a handshake, and the one that ends this side's part. Retransmissions come in pairs.
    fn needs_duplicate(&mut self, transmit: &Transmit) -> bool {
        if !is_handshake(transmit) {
            return false;
        }
        let handshakes = &mut self.duplicated_handshakes;
        let Some(has_started) = handshakes.get_mut(&transmit.destination) else { return false };
        if is_coalesced(transmit) {
            return handshakes.remove(&transmit.destination).is_some();
        }
        !std::mem::replace(has_started, true)
    }

    /// Sends from `local_ip`, if that can be a source address, and returns the wire bytes. A beacon that cannot be sent
    /// counts as lost.
    pub fn send_beacon(&self, beacon: Beacon, destination: SocketAddr, local_ip: Option<IpAddr>) -> usize {
        let (contents, src_ip) = (&beacon.encode(), local_ip.filter(|ip| is_unicast(*ip)));
        let transmit = Transmit { destination, ecn: None, contents, segment_size: None, src_ip };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
        count_wire_bytes(&transmit)
    }
}

fn convert_transmit<'a>(transmit: &quinn_proto::Transmit, buffer: &'a [u8]) -> Transmit<'a> {
    let quinn_proto::Transmit { destination, ecn, size, segment_size, src_ip } = *transmit;
    let ecn = ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
    Transmit { destination, ecn, contents: &buffer[..size], segment_size, src_ip }
}

/// Returns the size of the IP and UDP headers of one packet.
pub fn get_header_bytes(is_ipv4: bool) -> u16 {
    if is_ipv4 { 28 } else { 48 }
}

fn count_wire_bytes(Transmit { contents, segment_size, destination, .. }: &Transmit) -> usize {
    let datagram_count = segment_size.map_or(1, |segment_size| contents.len().div_ceil(segment_size));
    contents.len() + datagram_count * usize::from(get_header_bytes(destination.is_ipv4()))
}

pub fn is_unicast(ip: IpAddr) -> bool {
    // Only the kernel knows a subnet's broadcast address. It refuses to connect a socket without `SO_BROADCAST` to one.
    let can_connect = || UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).and_then(|socket| socket.connect((ip, 1))).is_ok();
    !ip.is_multicast() && (ip.is_ipv6() || can_connect())
}

fn is_handshake(transmit: &Transmit) -> bool {
    transmit.contents.first().is_some_and(|byte| byte & LONG_HEADER_BIT != 0)
}

/// Returns the destination and source connection ids of `datagram`, if it starts with a packet of a handshake.
fn decode_connection_ids(datagram: &[u8]) -> Option<(ConnectionId, ConnectionId)> {
    datagram.first().filter(|byte| *byte & LONG_HEADER_BIT != 0)?;
    let (mut input, parser) = (io::Cursor::new(datagram.into()), FixedLengthConnectionIdParser::new(0));
    match ProtectedHeader::decode(&mut input, &parser, DEFAULT_SUPPORTED_VERSIONS, true).ok()? {
        ProtectedHeader::Initial(header) => Some((header.dst_cid, header.src_cid)),
        ProtectedHeader::Long { dst_cid, src_cid, .. } => Some((dst_cid, src_cid)),
        _ => None,
    }
}

/// Returns whether the first datagram holds several QUIC packets, as the one with a side's certificate does.
fn is_coalesced(transmit: &Transmit) -> bool {
    let datagram = &transmit.contents[..transmit.segment_size.unwrap_or(transmit.contents.len())];
    // Only short headers use the parser.
    let parser = FixedLengthConnectionIdParser::new(0);
    PartialDecode::new(datagram.into(), &parser, DEFAULT_SUPPORTED_VERSIONS, true).is_ok_and(|(_, rest)| rest.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_flight_of_a_handshake_is_duplicated_once() {
        let mut socket = LinkSocket::new(UdpSocket::bind("127.0.0.1:0").unwrap(), mpsc::channel(1).0).unwrap();
        let destination = socket.socket.local_addr().unwrap();
        let needs_duplicate = |socket: &mut LinkSocket, contents: &[u8]| {
            socket.needs_duplicate(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None })
        };
        let (initial, handshake) = (&[0xC0, 0, 0, 0, 1, 0, 0, 0, 1, 0][..], &[0xE0, 0, 0, 0, 1, 0, 0, 1, 0][..]);
        let last_flight = &[initial, handshake].concat()[..];
        assert!(!needs_duplicate(&mut socket, initial));
        socket.duplicate_handshake(destination);
        let datagrams = [&[0x40, 0][..], initial, initial, last_flight, last_flight];
        assert_eq!(datagrams.map(|contents| needs_duplicate(&mut socket, contents)), [false, true, false, true, false]);
    }

    #[test]
    fn reply_is_never_sent_from_a_broadcast_or_multicast_address() {
        let ips = ["127.0.0.2", "::1", "127.255.255.255", "255.255.255.255", "224.0.0.1", "ff02::1"];
        assert_eq!(ips.map(|ip| is_unicast(ip.parse().unwrap())), [true, true, false, false, false, false]);
    }
}
