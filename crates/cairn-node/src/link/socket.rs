//! The node's one UDP socket, which carries QUIC and beacons.
//!
//! A beacon is a four-byte datagram that names its sender. It finds out whether a link is up for 1/40 of the bytes of a
//! dial, and without cryptography. It is not authenticated, and only ever causes a dial to an address from the
//! manifest, or one beacon in reply.

use std::collections::HashSet;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use cairn_core::fleet::NodeId;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};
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
    /// Handshake datagrams to these addresses are sent twice.
    lossy_destinations: Mutex<HashSet<SocketAddr>>,
}

impl BeaconSocket {
    /// Returns the socket and the beacons that it receives.
    pub fn new(socket: UdpSocket) -> io::Result<(Arc<Self>, mpsc::Receiver<Beacon>)> {
        let options = socket2::SockRef::from(&socket);
        options.set_recv_buffer_size(BUFFER_BYTES)?;
        options.set_send_buffer_size(BUFFER_BYTES)?;
        let (beacons, receiver) = mpsc::channel(1024);
        let inner = TokioRuntime.wrap_udp_socket(socket)?;
        Ok((Arc::new(Self { inner, beacons, lossy_destinations: Mutex::default() }), receiver))
    }

    /// Sets whether each handshake datagram to `destination` is sent twice. Until a dialer's last one arrives, its peer
    /// discards all else, and quinn repeats it only after several times the wait for the peer's answer.
    /// Only dialers call this, so that no answer to a forged address is amplified.
    pub fn set_handshake_duplication(&self, destination: SocketAddr, is_enabled: bool) {
        let mut destinations = self.lossy_destinations.lock();
        match is_enabled {
            true => destinations.insert(destination),
            false => destinations.remove(&destination),
        };
    }

    /// A beacon that cannot be sent counts as lost.
    pub fn send_beacon(&self, sender: NodeId, destination: SocketAddr) {
        let contents = [BEACON_PREFIX, sender.0.to_be_bytes()];
        let contents = contents.as_flattened();
        let _ = self.inner.try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None });
    }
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
        let is_handshake = transmit.contents.first().is_some_and(|byte| byte & LONG_HEADER_BIT != 0);
        if is_handshake && self.lossy_destinations.lock().contains(&transmit.destination) {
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
