//! The node's QUIC endpoint, and the handshakes in progress on it.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cairn_model::fleet::NodeId;
use quinn_proto::{
    ConnectionError, ConnectionId, EndpointConfig, Incoming, RandomConnectionIdGenerator, TransportErrorCode,
};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};

use super::beacon::{Beacon, BeaconKind, ReceivedBeacon};
use super::connection::Connection;
use super::packet_loop::PacketLoop;
use super::profile::{DialTiming, LinkProfile};
use super::tls::TlsConfigs;

/// Every packet carries one, so the default of 8 bytes would cost 0.3% of the link.
const CONNECTION_ID_BYTES: usize = 4;
const MAX_HANDSHAKE_COUNT: usize = 4096;

/// Which of a pair's network paths a dial takes. The first connection id of a dial is the dialer's [`NodeId`], big-endian,
/// and as many random bytes as this value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PathKind {
    /// The path that the pair's contacts in the plan describe, if it has any.
    Primary = 10,
    /// Another path, which discovery found: for example, a cable beside a radio.
    Alternative = 11,
}

pub enum EndpointEvent {
    Dialed(Box<Incoming>),
    HandshakeFinished { dialed_peer: Option<NodeId>, path_kind: PathKind, result: Result<Connection> },
}

#[derive(Debug, thiserror::Error)]
#[error("the answer to the dial was lost")]
pub struct LostAnswer;

pub struct Endpoint {
    node: NodeId,
    pub packets: PacketLoop,
    tls: TlsConfigs,
    handshakes: JoinSet<EndpointEvent>,
    /// By source and claimed dialer. Dropping a sender ends that handshake.
    accepted_dials: HashMap<(SocketAddr, Option<NodeId>), oneshot::Sender<()>>,
}

impl Endpoint {
    /// `sockets` has at most one socket per family. The beacons that they receive go to `beacons`.
    pub fn new(
        node: NodeId,
        sockets: Vec<UdpSocket>,
        beacons: mpsc::Sender<ReceivedBeacon>,
        tls: TlsConfigs,
        speed: f64,
    ) -> io::Result<Self> {
        let mut config = EndpointConfig::new(tls.reset_key.clone());
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
        let packets = PacketLoop::new(config, tls.server.clone(), sockets, beacons, speed)?;
        Ok(Self { node, packets, tls, handshakes: JoinSet::new(), accepted_dials: HashMap::new() })
    }

    /// Moves the packets of all connections meanwhile. Cancelling it loses no event.
    pub async fn receive_event(&mut self) -> EndpointEvent {
        tokio::select! {
            biased;
            Some(Ok(event)) = self.handshakes.join_next() => event,
            incoming = self.packets.run_until_dialed() => EndpointEvent::Dialed(Box::new(incoming)),
        }
    }

    /// A beacon that cannot be sent counts as lost.
    pub fn send_beacon(&mut self, kind: BeaconKind, destination: SocketAddr, local_ip: Option<IpAddr>) {
        self.packets.send_beacon(Beacon { sender: self.node, kind }, destination, local_ip);
    }

    /// See [`super::socket::LinkSocket::duplicate_handshake`].
    pub fn duplicate_handshake(&mut self, destination: SocketAddr) {
        if let Ok(socket) = self.packets.open_socket(destination) {
            socket.duplicate_handshake(destination);
        }
    }

    pub fn dial_peer(
        &mut self,
        peer: NodeId,
        address: SocketAddr,
        path_kind: PathKind,
        profile: &LinkProfile,
        timing: DialTiming,
    ) {
        let mut config = self.tls.client.clone();
        let dial_id = create_dial_id(self.node, path_kind);
        config.transport_config(profile.build_transport_config(true, timing.initial_rtt));
        config.initial_dst_cid_provider(Arc::new(move || dial_id));
        let dials = self.packets.open_socket(address).map(|socket| socket.dials.clone());
        let dial = dials.with_context(|| format!("cannot open a socket for address {address}")).and_then(|dials| {
            let loss = dials.lock().add_dial(dial_id, address);
            Ok((self.packets.connect(config, address, &crate::fleet::get_server_name(peer), *profile)?, dials, loss))
        });
        self.spawn_handshake(Some(peer), path_kind, async move {
            let (connection, dials, loss) = dial?;
            let wait_for_loss = async {
                loss.notified().await;
                tokio::time::sleep(timing.loss_timeout).await;
            };
            let answer = tokio::select! {
                biased;
                answer = timeout(timing.timeout, connection.wait_for_handshake_data()) => answer.map_err(anyhow::Error::from),
                () = wait_for_loss => Err(LostAnswer.into()),
            };
            answer.inspect_err(|_| dials.lock().abandon_dial(dial_id))??;
            Ok(timeout(3 * timing.timeout, connection.finish_handshake()).await??)
        });
    }

    /// See [`super::dial_log::DialLog::count_late_answers`].
    pub fn count_late_answers(&self, address: SocketAddr, max_age: Duration) -> usize {
        let socket = self.packets.find_socket(address);
        socket.map_or(0, |socket| socket.dials.lock().count_late_answers(address, Instant::now(), max_age))
    }

    pub async fn accept_dial(&mut self, incoming: Incoming, path_kind: PathKind, profile: &LinkProfile) {
        if self.handshakes.len() >= MAX_HANDSHAKE_COUNT {
            return self.packets.ignore_dial(incoming);
        }
        let mut config = self.tls.server.clone();
        config.transport_config(profile.build_transport_config(false, profile.get_acceptor_rtt()));
        // A node has one dial per peer, so this one ends the last, whose repeated answers would fill a slow link.
        let (cancellation, cancelled) = oneshot::channel();
        self.accepted_dials.retain(|_, cancellation| !cancellation.is_closed());
        let dialer = find_claimed_dialer(&incoming).map(|(node, _)| node);
        self.accepted_dials.insert((incoming.remote_address(), dialer), cancellation);
        let connection = self.packets.accept_dial(incoming, config, *profile);
        self.spawn_handshake(None, path_kind, async move {
            tokio::select! {
                biased;
                connection = connection?.finish_handshake() => Ok(connection?),
                _ = cancelled => Err(ConnectionError::TimedOut.into()),
            }
        });
        // Earlier handshakes and the open links share this thread.
        tokio::task::yield_now().await;
    }

    fn spawn_handshake(
        &mut self,
        dialed_peer: Option<NodeId>,
        path_kind: PathKind,
        handshake: impl Future<Output = Result<Connection>> + Send + 'static,
    ) {
        let task = async move { EndpointEvent::HandshakeFinished { dialed_peer, path_kind, result: handshake.await } };
        self.handshakes.spawn(task);
    }
}

fn create_dial_id(dialer: NodeId, path_kind: PathKind) -> ConnectionId {
    let random_bytes = rand::random_iter().take(path_kind as usize);
    ConnectionId::new(&Vec::from_iter(dialer.0.to_be_bytes().into_iter().chain(random_bytes)))
}

/// Returns the node and path that a dial claims. quinn fixes a connection's timers before the certificate arrives, and the
/// source address says nothing behind a NAT.
pub fn find_claimed_dialer(incoming: &Incoming) -> Option<(NodeId, PathKind)> {
    let id = incoming.orig_dst_cid();
    let (node, random_bytes) = id.split_first_chunk()?;
    let is_primary = random_bytes.len() == PathKind::Primary as usize;
    Some((NodeId(u16::from_be_bytes(*node)), if is_primary { PathKind::Primary } else { PathKind::Alternative }))
}

/// Returns whether a handshake ended for a routine reason: the link is down, or the peer has enough links.
pub fn is_routine_handshake_failure(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ConnectionError::TimedOut) => true,
        Some(ConnectionError::ConnectionClosed(close)) => {
            [TransportErrorCode::APPLICATION_ERROR, TransportErrorCode::CONNECTION_REFUSED].contains(&close.error_code)
        }
        _ => error.is::<Elapsed>() || error.is::<LostAnswer>(),
    }
}
