//! The datagrams with which nodes find out whether a link is up, for 1/40 of the bytes of a dial.
//!
//! None is authenticated, so none can cause more than one datagram of its own size to an address that has not proved that
//! it listens. They are too short for QUIC packets, so quinn drops them.
//!
//! | Datagram | Bytes |
//! | --- | --- |
//! | Beacon | `0C 01`, the sender's node index (2, big-endian) |
//! | Probe | `0C 02`, the node index, the low four bytes of the fleet's creation time in milliseconds, a cookie (8) |
//! | Echo | `0C 03`, the node index, the last 12 bytes of the probe |

use std::net::{IpAddr, SocketAddr};

use cairn_model::fleet::NodeId;

const MARKER: u8 = 0x0C;

/// Binds a probe to its fleet and its destination. The receiver returns it unread, apart from `fleet_tag`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge {
    /// Keeps the nodes of two fleets on one radio from dialing each other.
    pub fleet_tag: [u8; 4],
    pub cookie: [u8; 8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BeaconKind {
    /// Sent to an address of the manifest, or in reply.
    Presence,
    /// Sent by discovery, to an address or a group.
    Probe(Challenge),
    /// The reply to a probe.
    Echo(Challenge),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beacon {
    pub sender: NodeId,
    pub kind: BeaconKind,
}

pub struct ReceivedBeacon {
    pub beacon: Beacon,
    pub source: SocketAddr,
    /// The address to which it was sent, if the socket tells. A NAT or firewall passes only a reply from there.
    pub local_ip: Option<IpAddr>,
}

impl Beacon {
    pub fn encode(&self) -> Vec<u8> {
        let (code, challenge) = match self.kind {
            BeaconKind::Presence => (1, None),
            BeaconKind::Probe(challenge) => (2, Some(challenge)),
            BeaconKind::Echo(challenge) => (3, Some(challenge)),
        };
        let mut datagram = vec![MARKER, code];
        datagram.extend(self.sender.0.to_be_bytes());
        if let Some(Challenge { fleet_tag, cookie }) = challenge {
            datagram.extend(fleet_tag);
            datagram.extend(cookie);
        }
        datagram
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (&[MARKER, code, high, low], body) = datagram.split_first_chunk()? else { return None };
        let decode_challenge = || {
            let (fleet_tag, cookie) = body.split_first_chunk()?;
            Some(Challenge { fleet_tag: *fleet_tag, cookie: cookie.try_into().ok()? })
        };
        let kind = match code {
            1 if body.is_empty() => BeaconKind::Presence,
            2 => BeaconKind::Probe(decode_challenge()?),
            3 => BeaconKind::Echo(decode_challenge()?),
            _ => return None,
        };
        Some(Self { sender: NodeId(u16::from_be_bytes([high, low])), kind })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_has_exactly_one_encoding() {
        let challenge = Challenge { fleet_tag: *b"flee", cookie: *b"12345678" };
        for (kind, expected) in [
            (BeaconKind::Presence, &b"\x0C\x01\x01\x02"[..]),
            (BeaconKind::Probe(challenge), b"\x0C\x02\x01\x02flee12345678"),
            (BeaconKind::Echo(challenge), b"\x0C\x03\x01\x02flee12345678"),
        ] {
            let beacon = Beacon { sender: NodeId(0x0102), kind };
            assert_eq!(beacon.encode(), expected);
            assert_eq!(Beacon::decode(expected), Some(beacon));
            assert_eq!(Beacon::decode(&expected[..expected.len() - 1]), None);
            assert_eq!(Beacon::decode(&[expected, b"x"].concat()), None);
        }
    }
}
