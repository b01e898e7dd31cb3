//! The socket that stands for one node, or that connects this host to the others.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use quinn_udp::UdpSocketState;

/// The kernel limits this to `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
const PRIVATE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

pub(super) struct Port {
    pub socket: UdpSocket,
    pub state: UdpSocketState,
    pub public_address: SocketAddr,
    /// The port number of `public_address` on another loopback IP. While `socket` is open, the kernel gives that
    /// number to no other emulator and to no wildcard socket, so the node can bind it without a race at every start.
    pub private_address: SocketAddr,
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP address {address}: {error}")))?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let public_address = socket.local_addr()?;
        Ok(Self { socket, state, public_address, private_address: (PRIVATE_IP, public_address.port()).into() })
    }

    /// Makes `registry` report `port_index` when the socket is readable.
    pub fn register(&self, registry: &mio::Registry, port_index: usize) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.socket.as_raw_fd()), mio::Token(port_index), mio::Interest::READABLE)
    }

    /// Returns how many datagrams, or coalesced batches of them, found the receive buffer full.
    pub fn read_drop_count(&self) -> io::Result<u64> {
        let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&counters) as libc::socklen_t;
        let (descriptor, buffer) = (self.socket.as_raw_fd(), counters.as_mut_ptr().cast());
        // SAFETY: `descriptor` is open, and the kernel writes at most `length` bytes to `buffer`, which is that long.
        match unsafe { libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, buffer, &mut length) } {
            0 => Ok(counters[libc::SK_MEMINFO_DROPS as usize].into()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
