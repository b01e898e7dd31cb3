//! The node's one UDP socket, which carries QUIC and beacons.
//!
//! A beacon is a four-byte datagram that names its sender. It finds out whether a link is up for 1/40 of the bytes of a
//! dial, and without cryptography. It is not authenticated, and only ever causes a dial to an address from the
//! manifest, or one beacon in reply.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use cairn_model::fleet::NodeId;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};
use quinn_proto::{DEFAULT_SUPPORTED_VERSIONS, FixedLengthConnectionIdParser, PartialDecode};
use tokio::sync::mpsc;

/// Followed by the sender's [`NodeId`], big-endian. The datagram is too short for a QUIC packet, so quinn drops it.
const BEACON_PREFIX: [u8; 2] = [0x0C, 0x01];
/// The kernel grants at most `net.core.rmem_max` and `wmem_max`, and uses the memory only while packets wait.
const BUFFER_BYTES: usize = 16 << 20;
/// Set in the first byte of every QUIC packet of a handshake, and of no later one.
const LONG_HEADER_BIT: u8 = 0x80;

pub struct Beacon {
    pub sender: NodeId,
    pub source: SocketAddr,
}

#[derive(Debug)]
pub struct BeaconSocket {
    inner: Arc<dyn AsyncUdpSocket>,
    beacons: mpsc::Sender<Beacon>,
    /// By destination: whether the first datagram has been sent.
    duplicated_handshakes: Mutex<HashMap<SocketAddr, bool>>,
}

impl BeaconSocket {
    /// Returns the socket and the beacons that it receives.
    pub fn new(socket: UdpSocket) -> io::Result<(Arc<Self>, mpsc::Receiver<Beacon>)> {
        let options = socket2::SockRef::from(&socket);
        options.set_recv_buffer_size(BUFFER_BYTES)?;
        options.set_send_buffer_size(BUFFER_BYTES)?;
        let (beacons, receiver) = mpsc::channel(1024);
        let inner = TokioRuntime.wrap_udp_socket(socket)?;
        Ok((Arc::new(Self { inner, beacons, duplicated_handshakes: Mutex::default() }), receiver))
    }

    /// Sends each flight of the next handshake with `destination` twice. Nothing else can arrive before them, and quinn
    /// repeats a lost one only after several round trips. `destination` must come from the manifest, so that a forged
    /// dial draws no further bytes to an address outside the fleet.
    pub fn duplicate_handshake(&self, destination: SocketAddr) {
        self.duplicated_handshakes.lock().insert(destination, false);
    }

    /// Selects the first datagram of a handshake, and the one that ends this side's part. Retransmissions come in pairs.
    fn needs_duplicate(&self, transmit: &Transmit) -> bool {
        if transmit.contents.first().is_none_or(|byte| byte & LONG_HEADER_BIT == 0) {
            return false;
        }
        let mut handshakes = self.duplicated_handshakes.lock();
        let Some(has_started) = handshakes.get_mut(&transmit.destination) else { return false };
        if is_coalesced(&transmit.contents[..transmit.segment_size.unwrap_or(transmit.contents.len())]) {
            return handshakes.remove(&transmit.destination).is_some();
        }
        !std::mem::replace(has_started, true)
    }

    /// A beacon that cannot be sent counts as lost.
    pub fn send_beacon(&self, sender: NodeId, destination: SocketAddr) {
        let contents = [BEACON_PREFIX, sender.0.to_be_bytes()];
        let contents = contents.as_flattened();
        let _ = self.inner.try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None });
    }
}

/// Returns whether `datagram` holds several QUIC packets, as the one with a side's certificate does.
fn is_coalesced(datagram: &[u8]) -> bool {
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
            // Receive offload may have appended the beacon to longer datagrams.
            if let Some(&[first, second, high, low]) = buffer[..meta.len].chunks(meta.stride.max(1)).next_back()
                && [first, second] == BEACON_PREFIX
            {
                let sender = NodeId(u16::from_be_bytes([high, low]));
                let _ = self.beacons.try_send(Beacon { sender, source: meta.addr });
            }
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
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
        let (socket, _) = BeaconSocket::new(UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap();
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
}
