//! Finds peers that the plan and the manifest do not locate, such as a robot that comes into radio range.
//!
//! A node sends a probe to each configured address, and to a link-local IPv6 multicast group on each configured
//! interface. A dialer dials an address only after it has echoed a cookie made for that address, so a forged source
//! address draws no handshake. The handshake then authenticates the peer as on any link.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};
use std::sync::Arc;

use cairn_model::fleet::Fleet;
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

use super::beacon::{Beacon, BeaconKind, Challenge, ReceivedBeacon};
use super::resolver::Resolver;
use crate::config::DiscoveryConfig;

const GROUP: Ipv6Addr = Ipv6Addr::new(0xFF02, 0, 0, 0, 0, 0, 0xCA11, 0x7699);
const GROUP_PORT: u16 = 7699;

pub struct Discovery {
    config: DiscoveryConfig,
    fleet_tag: [u8; 4],
    cookie_key: [u8; 32],
    /// Receives the group's probes. `None` without interfaces.
    group_socket: Option<Arc<UdpSocket>>,
    /// By interface name: the index on which the group is joined, or `None` after a failure.
    memberships: HashMap<String, Option<u32>>,
}

impl Discovery {
    /// Must be called in the context of a runtime, which then passes the group's probes to `beacons`.
    pub fn new(config: DiscoveryConfig, fleet: &Fleet, beacons: mpsc::Sender<ReceivedBeacon>) -> io::Result<Self> {
        let group_socket = (!config.interfaces.is_empty()).then(bind_group_socket).transpose().map_err(|error| {
            let message = format!("link.discovery.interfaces needs IPv6 and UDP port {GROUP_PORT}: {error}");
            io::Error::new(error.kind(), message)
        })?;
        let group_socket = group_socket.map(Arc::new);
        if let Some(socket) = &group_socket {
            tokio::spawn(receive_probes(socket.clone(), beacons));
        }
        Ok(Self {
            config,
            fleet_tag: (fleet.created_at as u32).to_be_bytes(),
            cookie_key: rand::random(),
            group_socket,
            memberships: HashMap::new(),
        })
    }

    pub fn is_enabled(&self) -> bool {
        !self.config.is_empty()
    }

    pub fn is_own_fleet(&self, challenge: &Challenge) -> bool {
        challenge.fleet_tag == self.fleet_tag
    }

    /// Returns what a probe to `destination` carries. Only a node that receives the probe can learn it.
    pub fn compute_challenge(&self, destination: SocketAddr) -> Challenge {
        let mut cookie = [0; 8];
        let mut hasher = blake3::Hasher::new_keyed(&self.cookie_key);
        hasher.update(destination.to_string().as_bytes()).finalize_xof().fill(&mut cookie);
        Challenge { fleet_tag: self.fleet_tag, cookie }
    }

    /// Returns where to send probes now. It joins the group anew, because a radio's interface can appear at any time.
    pub fn prepare_destinations(&mut self, resolver: &Resolver) -> Vec<SocketAddr> {
        let mut destinations: Vec<_> =
            self.config.addresses.iter().flat_map(|address| resolver.resolve_address(address)).collect();
        let Some(socket) = &self.group_socket else { return destinations };
        for interface in &self.config.interfaces {
            let result = join_group(socket, interface);
            let index = result.as_ref().ok().copied();
            destinations.extend(index.map(|index| SocketAddr::V6(SocketAddrV6::new(GROUP, GROUP_PORT, 0, index))));
            let previous = self.memberships.insert(interface.clone(), index);
            if previous == Some(index) {
                continue;
            }
            if let Some(Some(previous_index)) = previous {
                // The kernel limits a socket's memberships, and keeps those of an interface that has gone.
                let _ = socket.leave_multicast_v6(&GROUP, previous_index);
            }
            if let Err(error) = result {
                tracing::warn!(interface, %error, "cannot discover peers on an interface of link.discovery");
            }
        }
        destinations
    }
}

/// Several nodes on one machine can share the port.
fn bind_group_socket() -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV6, Type::DGRAM, None)?;
    socket.set_only_v6(true)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, GROUP_PORT)).into())?;
    UdpSocket::from_std(socket.into())
}

/// Returns the index of `interface`.
fn join_group(socket: &UdpSocket, interface: &str) -> io::Result<u32> {
    let index = rustix::net::netdevice::name_to_index(socket, interface)?;
    match socket.join_multicast_v6(&GROUP, index) {
        Err(error) if error.kind() != io::ErrorKind::AddrInUse => Err(error),
        _ => Ok(index),
    }
}

async fn receive_probes(socket: Arc<UdpSocket>, beacons: mpsc::Sender<ReceivedBeacon>) {
    let mut buffer = [0; 64];
    while !beacons.is_closed() {
        if let Ok((length, source)) = socket.recv_from(&mut buffer).await
            && let Some(beacon @ Beacon { kind: BeaconKind::Probe(_), .. }) = Beacon::decode(&buffer[..length])
        {
            // A probe that finds the queue full counts as lost.
            let _ = beacons.try_send(ReceivedBeacon { beacon, source, local_ip: None });
        }
    }
}
