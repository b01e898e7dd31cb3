//! Carrying the nodes' datagrams between the emulators of several hosts.

use std::net::{Ipv4Addr, SocketAddr};

use cairn_model::fleet::NodeId;

/// Before each datagram: the sender's and the receiver's index, big-endian, and 1 if it was sent to a group.
const TUNNEL_HEADER_BYTES: usize = 5;

/// The ends of a datagram.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flow {
    pub sender: NodeId,
    pub receiver: NodeId,
    /// Whether it goes to the receiver's multicast socket.
    pub is_to_group: bool,
}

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

pub(super) fn encode_header(Flow { sender, receiver, is_to_group }: Flow) -> [u8; TUNNEL_HEADER_BYTES] {
    let [[sender_high, sender_low], [receiver_high, receiver_low]] = [sender, receiver].map(|it| it.0.to_be_bytes());
    [sender_high, sender_low, receiver_high, receiver_low, is_to_group.into()]
}

/// Returns the flow and the node's datagram, which is not empty.
pub(super) fn decode_datagram(datagram: &[u8]) -> Option<(Flow, &[u8])> {
    let (header, body) = datagram.split_first_chunk::<TUNNEL_HEADER_BYTES>().filter(|(_, body)| !body.is_empty())?;
    let [sender, receiver] = [0, 2].map(|index| NodeId(u16::from_be_bytes([header[index], header[index + 1]])));
    Some((Flow { sender, receiver, is_to_group: header[4] == 1 }, body))
}
