//! The UDP sockets that carry QUIC and beacons.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, ConnectionId, Runtime, TokioRuntime, UdpPoller};
use quinn_proto::{DEFAULT_SUPPORTED_VERSIONS, FixedLengthConnectionIdParser, PartialDecode, ProtectedHeader};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::beacon::{Beacon, ReceivedBeacon};
use super::dial_log::DialLog;

/// The kernel grants at most `net.core.rmem_max` and `wmem_max`, and uses the memory only while packets wait.
const BUFFER_BYTES: usize = 16 << 20;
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

#[derive(Debug)]
pub struct BeaconSocket {
    inner: Arc<dyn AsyncUdpSocket>,
    beacons: mpsc::Sender<ReceivedBeacon>,
    /// By destination: whether the first datagram has been sent.
    duplicated_handshakes: Mutex<HashMap<SocketAddr, bool>>,
    pub dials: Mutex<DialLog>,
}

impl BeaconSocket {
    /// The beacons that `socket` receives go to `beacons`.
    pub fn new(socket: UdpSocket, beacons: mpsc::Sender<ReceivedBeacon>) -> io::Result<Arc<Self>> {
        let options = SockRef::from(&socket);
        options.set_recv_buffer_size(BUFFER_BYTES)?;
        options.set_send_buffer_size(BUFFER_BYTES)?;
        let inner = TokioRuntime.wrap_udp_socket(socket)?;
        Ok(Arc::new(Self { inner, beacons, duplicated_handshakes: Mutex::default(), dials: Mutex::default() }))
    }

    /// Sends each flight of the next handshake with `destination` twice. Nothing else can arrive before them, and quinn
    /// repeats a lost one only after several round trips. The caller limits how often a forged dial can draw these
    /// bytes.
    pub fn duplicate_handshake(&self, destination: SocketAddr) {
        let mut handshakes = self.duplicated_handshakes.lock();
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
    fn needs_duplicate(&self, transmit: &Transmit) -> bool {
        if !is_handshake(transmit) {
            return false;
        }
        let mut handshakes = self.duplicated_handshakes.lock();
        let Some(has_started) = handshakes.get_mut(&transmit.destination) else { return false };
        if is_coalesced(transmit) {
            return handshakes.remove(&transmit.destination).is_some();
        }
        !std::mem::replace(has_started, true)
    }

    /// Sends from `local_ip`, if that can be a source address. A beacon that cannot be sent counts as lost.
    pub fn send_beacon(&self, beacon: Beacon, destination: SocketAddr, local_ip: Option<IpAddr>) {
        let (contents, src_ip) = (&beacon.encode(), local_ip.filter(|ip| is_unicast(*ip)));
        let _ = self.inner.try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip });
    }
}

fn is_unicast(ip: IpAddr) -> bool {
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

impl AsyncUdpSocket for BeaconSocket {
    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.inner.poll_recv(context, buffers, metadata))?;
        for (buffer, meta) in buffers.iter().zip(&metadata[..count]) {
            // Receive offload may have joined several datagrams.
            for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
                if let Some(beacon) = Beacon::decode(datagram) {
                    let _ = self.beacons.try_send(ReceivedBeacon { beacon, source: meta.addr, local_ip: meta.dst_ip });
                } else if let Some((destination_id, _)) = decode_connection_ids(datagram) {
                    self.dials.lock().record_reception(destination_id, datagram.len(), Instant::now());
                }
            }
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        if self.is_silenced(transmit) {
            return Ok(());
        }
        self.inner.try_send(transmit)?;
        if self.needs_duplicate(transmit) {
            // A copy that cannot be sent counts as lost.
            let _ = self.inner.try_send(transmit);
        }
        Ok(())
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.inner.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.inner.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.inner.may_fragment()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_flight_of_a_handshake_is_duplicated_once() {
        let socket = BeaconSocket::new(UdpSocket::bind("127.0.0.1:0").unwrap(), mpsc::channel(1).0).unwrap();
        let destination = socket.local_addr().unwrap();
        let needs_duplicate = |contents: &[u8]| {
            socket.needs_duplicate(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None })
        };
        let (initial, handshake) = (&[0xC0, 0, 0, 0, 1, 0, 0, 0, 1, 0][..], &[0xE0, 0, 0, 0, 1, 0, 0, 1, 0][..]);
        let last_flight = &[initial, handshake].concat()[..];
        assert!(!needs_duplicate(initial));
        socket.duplicate_handshake(destination);
        let datagrams = [&[0x40, 0][..], initial, initial, last_flight, last_flight];
        assert_eq!(datagrams.map(needs_duplicate), [false, true, false, true, false]);
    }

    #[test]
    fn reply_is_never_sent_from_a_broadcast_or_multicast_address() {
        let ips = ["127.0.0.2", "::1", "127.255.255.255", "255.255.255.255", "224.0.0.1", "ff02::1"];
        assert_eq!(ips.map(|ip| is_unicast(ip.parse().unwrap())), [true, true, false, false, false, false]);
    }
}
