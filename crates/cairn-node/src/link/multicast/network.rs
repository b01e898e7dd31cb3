//! The address of a group, and the sockets that send to it and receive it.
//!
//! Both ends use the interface of their route to the link's peer, so neither needs to be told one. A group is never on a
//! loopback interface, except behind the link emulator: see [`to_group_address`].

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use cairn_model::fleet::NodeId;
use quinn_udp::{Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};

use crate::emulation::to_group_address;
use crate::link::socket::{bind_wildcard, is_unicast};

const DEFAULT_PORT: u16 = 7698;
/// Passes the routers of a satellite's bus and of a robot's terminal, if they are set up to forward the group.
const HOP_LIMIT: u32 = 16;
/// The kernel grants at most `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// How a node reaches a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    /// From this local address, whose port is zero.
    Direct(SocketAddr),
    Emulated,
}

pub struct GroupNetwork {
    pub node: NodeId,
    /// See [`crate::config::LinkConfig::multicast_address`].
    pub configured_address: Option<SocketAddr>,
    /// The address of this node's links, if the node runs in a test cluster.
    pub emulated_address: Option<SocketAddr>,
}

/// A satellite's socket for its group.
pub struct GroupSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    pub destination: SocketAddr,
}

impl GroupNetwork {
    /// Returns `None` if no group can reach `peer_address`. It sends nothing.
    pub fn find_route(&self, peer_address: SocketAddr) -> Option<Route> {
        if peer_address.ip().is_loopback() {
            return self.emulated_address.map(|_| Route::Emulated);
        }
        let socket = bind_wildcard(peer_address.is_ipv6(), 0).ok()?;
        socket.connect(peer_address).ok()?;
        let mut local_address = socket.local_addr().ok()?;
        local_address.set_port(0);
        Some(Route::Direct(local_address))
    }

    /// Each satellite has its own group of organization-local scope, so that a robot receives only those that it joins.
    fn select_address(&self, is_ipv6: bool) -> SocketAddr {
        let [high, low] = self.node.0.to_be_bytes();
        let default_ip: IpAddr = match is_ipv6 {
            true => Ipv6Addr::new(0xFF18, 0, 0, 0, 0, 0, 0xCA11, self.node.0).into(),
            false => Ipv4Addr::new(239, 193, high, low).into(),
        };
        self.configured_address.unwrap_or((default_ip, DEFAULT_PORT).into())
    }

    fn get_emulated_address(&self) -> SocketAddr {
        self.emulated_address.expect("only a node with emulated_address has an emulated route")
    }

    pub fn open_sender(&self, route: Route) -> io::Result<GroupSocket> {
        let (socket, destination) = match route {
            Route::Emulated => {
                let address = self.get_emulated_address();
                (bind_shared(to_group_address(address))?, (Ipv4Addr::LOCALHOST, address.port()).into())
            }
            Route::Direct(local_address) => {
                let destination = self.select_address(local_address.is_ipv6());
                check_address(destination, local_address)?;
                let socket = Socket::new(Domain::for_address(local_address), Type::DGRAM, None)?;
                if let IpAddr::V4(local_ip) = local_address.ip() {
                    socket.set_broadcast(true)?;
                    socket.set_multicast_if_v4(&local_ip)?;
                    socket.set_multicast_ttl_v4(HOP_LIMIT)?;
                } else {
                    socket.set_multicast_if_v6(find_interface_index(local_address)?)?;
                    socket.set_multicast_hops_v6(HOP_LIMIT)?;
                }
                socket.bind(&local_address.into())?;
                (socket, destination)
            }
        };
        Ok(GroupSocket { state: UdpSocketState::new((&socket).into())?, socket: socket.into(), destination })
    }

    /// Joins the group at `address` of the satellite at `peer_address`. Must be called in the context of a runtime.
    pub fn open_receiver(&self, address: SocketAddr, peer_address: SocketAddr) -> io::Result<tokio::net::UdpSocket> {
        let route = self.find_route(peer_address);
        let socket = match route.ok_or_else(|| io::Error::other(format!("no group can reach {peer_address}")))? {
            Route::Emulated => {
                let socket = bind_shared(to_group_address(self.get_emulated_address()))?;
                socket.connect(&peer_address.into())?;
                socket
            }
            Route::Direct(local_address) => join_group(address, local_address)?,
        };
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        socket.set_nonblocking(true)?;
        tokio::net::UdpSocket::from_std(socket.into())
    }
}

fn check_address(address: SocketAddr, local_address: SocketAddr) -> io::Result<()> {
    let problem = if is_unicast(address.ip()) {
        "is neither a multicast nor a broadcast address"
    } else if address.is_ipv6() != local_address.is_ipv6() {
        "is not of the IP version of the link"
    } else {
        return Ok(());
    };
    Err(io::Error::new(io::ErrorKind::InvalidInput, format!("multicast_address {address} {problem}")))
}

/// Several links, and several nodes on one machine, can share the address.
fn bind_shared(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Returns a socket that receives only what is sent to `address`.
fn join_group(address: SocketAddr, local_address: SocketAddr) -> io::Result<Socket> {
    check_address(address, local_address)?;
    match (address, local_address.ip()) {
        (SocketAddr::V4(group), IpAddr::V4(local_ip)) if group.ip().is_multicast() => {
            let socket = bind_shared(address)?;
            socket.join_multicast_v4(group.ip(), &local_ip).map(|()| socket)
        }
        (SocketAddr::V4(_), _) => bind_shared(address),
        (SocketAddr::V6(mut group), _) => {
            group.set_scope_id(find_interface_index(local_address)?);
            let socket = bind_shared(group.into())?;
            socket.join_multicast_v6(group.ip(), group.scope_id()).map(|()| socket)
        }
    }
}

fn find_interface_index(local_address: SocketAddr) -> io::Result<u32> {
    if let SocketAddr::V6(address) = local_address
        && address.scope_id() != 0
    {
        return Ok(address.scope_id());
    }
    let interface = if_addrs::get_if_addrs()?.into_iter().find(|interface| interface.ip() == local_address.ip());
    let index = interface.and_then(|interface| interface.index);
    index.ok_or_else(|| io::Error::other(format!("no interface has the address {}", local_address.ip())))
}

impl GroupSocket {
    /// Sends `datagrams`, each of `datagram_bytes` but the last. Those that the kernel refuses count as lost.
    pub fn send_datagrams(&self, datagrams: &[u8], datagram_bytes: usize) {
        let segment_count = self.state.max_gso_segments().min(usize::from(u16::MAX) / datagram_bytes - 1);
        for contents in datagrams.chunks(segment_count * datagram_bytes) {
            let (destination, segment_size) = (self.destination, Some(datagram_bytes));
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                tracing::debug!(%error, %destination, "cannot send to the multicast group");
            }
        }
    }
}
