//! Carrying the nodes' datagrams between the emulators of several hosts.

use std::net::{Ipv4Addr, SocketAddr};

use cairn_model::fleet::NodeId;

/// The sender's and the receiver's index, big-endian, before each datagram.
const TUNNEL_HEADER_BYTES: usize = 4;

/// Nodes are assigned to hosts round-robin, which gives each host an equal share of each role.
pub fn get_host_index(node: NodeId, host_count: usize) -> usize {
    node.index() % host_count.max(1)
}

/// The hosts of a cluster. The default is a single host, which needs no address.
#[derive(Clone, Debug, Default)]
pub struct HostList {
    /// The UDP address of each host's emulator.
    pub addresses: Vec<SocketAddr>,
    pub own_index: usize,
}

impl HostList {
    pub fn is_local(&self, node: NodeId) -> bool {
        get_host_index(node, self.addresses.len()) == self.own_index
    }

    pub(super) fn get_address(&self, node: NodeId) -> SocketAddr {
        self.addresses[get_host_index(node, self.addresses.len())]
    }

    /// A machine often resolves its own name to a loopback address, so only the port counts if any host is remote.
    pub(super) fn get_listen_address(&self) -> Option<SocketAddr> {
        let own = *self.addresses.get(self.own_index)?;
        let is_loopback = self.addresses.iter().all(|address| address.ip().is_loopback());
        Some(if is_loopback { own } else { (Ipv4Addr::UNSPECIFIED, own.port()).into() })
    }
}

pub(super) fn encode_header(sender: NodeId, receiver: NodeId) -> [u8; TUNNEL_HEADER_BYTES] {
    (u32::from(sender.0) << 16 | u32::from(receiver.0)).to_be_bytes()
}

/// Returns the sender, the receiver and the node's datagram, which is not empty.
pub(super) fn decode_datagram(datagram: &[u8]) -> Option<(NodeId, NodeId, &[u8])> {
    let (header, body) = datagram.split_first_chunk().filter(|(_, body)| !body.is_empty())?;
    let header = u32::from_be_bytes(*header);
    Some((NodeId((header >> 16) as u16), NodeId(header as u16), body))
}
