//! The node's QUIC endpoints, one per address family, and the handshakes in progress on them.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cairn_model::fleet::NodeId;
use quinn::{Connection, ConnectionError, ConnectionId, EndpointConfig, Incoming, TokioRuntime, TransportErrorCode};
use quinn_proto::RandomConnectionIdGenerator;
use tokio::runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};

use super::beacon::{Beacon, BeaconKind, ReceivedBeacon};
use super::profile::{DialTiming, LinkProfile};
use super::socket::{BeaconSocket, bind_wildcard};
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

/// The socket of one address family.
struct Family {
    quic: quinn::Endpoint,
    socket: Arc<BeaconSocket>,
}

pub struct Endpoint {
    node: NodeId,
    /// IPv4, then IPv6. A family that the node does not listen on is opened when a peer needs it.
    families: [Option<Family>; 2],
    beacons: mpsc::Sender<ReceivedBeacon>,
    tls: TlsConfigs,
    /// Runs handshakes and connections.
    workers: runtime::Handle,
    handshakes: JoinSet<EndpointEvent>,
    /// By source and claimed dialer. Dropping a sender ends that handshake.
    accepted_dials: HashMap<(SocketAddr, Option<NodeId>), oneshot::Sender<()>>,
}

fn get_family_index(address: SocketAddr) -> usize {
    usize::from(address.is_ipv6())
}

impl Endpoint {
    /// `sockets` has at most one socket per family. The beacons that they receive go to `beacons`.
    pub fn new(
        node: NodeId,
        sockets: Vec<UdpSocket>,
        beacons: mpsc::Sender<ReceivedBeacon>,
        tls: TlsConfigs,
        workers: runtime::Handle,
    ) -> io::Result<Self> {
        let mut endpoint = Self {
            node,
            families: [None, None],
            beacons,
            tls,
            workers,
            handshakes: JoinSet::new(),
            accepted_dials: HashMap::new(),
        };
        sockets.into_iter().try_for_each(|socket| endpoint.add_socket(socket))?;
        Ok(endpoint)
    }

    fn add_socket(&mut self, socket: UdpSocket) -> io::Result<()> {
        let index = get_family_index(socket.local_addr()?);
        let socket = BeaconSocket::new(socket, self.beacons.clone())?;
        let mut config = EndpointConfig::new(self.tls.reset_key.clone());
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
        let server_config = Some(self.tls.server.clone());
        let quic =
            quinn::Endpoint::new_with_abstract_socket(config, server_config, socket.clone(), Arc::new(TokioRuntime))?;
        self.families[index] = Some(Family { quic, socket });
        Ok(())
    }

    /// Returns the socket that can send to `destination`.
    fn open_family(&mut self, destination: SocketAddr) -> io::Result<&Family> {
        let index = get_family_index(destination);
        if self.families[index].is_none() {
            self.add_socket(bind_wildcard(destination.is_ipv6(), 0)?)?;
        }
        Ok(self.families[index].as_ref().expect("the socket was added"))
    }

    /// Cancelling it loses no event.
    pub async fn receive_event(&mut self) -> Option<EndpointEvent> {
        let accept_dial = async |family: &Option<Family>| family.as_ref()?.quic.accept().await;
        let [ipv4, ipv6] = &self.families;
        tokio::select! {
            biased;
            Some(Ok(event)) = self.handshakes.join_next() => Some(event),
            Some(incoming) = accept_dial(ipv4) => Some(EndpointEvent::Dialed(Box::new(incoming))),
            Some(incoming) = accept_dial(ipv6) => Some(EndpointEvent::Dialed(Box::new(incoming))),
            else => None,
        }
    }

    /// A beacon that cannot be sent counts as lost.
    pub fn send_beacon(&mut self, kind: BeaconKind, destination: SocketAddr, local_ip: Option<IpAddr>) {
        let beacon = Beacon { sender: self.node, kind };
        if let Ok(family) = self.open_family(destination) {
            family.socket.send_beacon(beacon, destination, local_ip);
        }
    }

    /// See [`BeaconSocket::duplicate_handshake`].
    pub fn duplicate_handshake(&mut self, destination: SocketAddr) {
        if let Ok(family) = self.open_family(destination) {
            family.socket.duplicate_handshake(destination);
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
        let family = self.open_family(address).map(|family| (family.quic.clone(), family.socket.clone()));
        let mut config = self.tls.client.clone();
        let dial_id = create_dial_id(self.node, path_kind);
        config.transport_config(profile.build_transport_config(true, timing.initial_rtt));
        config.initial_dst_cid_provider(Arc::new(move || dial_id));
        self.spawn_handshake(Some(peer), path_kind, async move {
            let (endpoint, socket) = family.with_context(|| format!("cannot open a socket for address {address}"))?;
            let loss = socket.dials.lock().add_dial(dial_id, address);
            let mut connecting = endpoint.connect_with(config, address, &crate::fleet::get_server_name(peer))?;
            let wait_for_loss = async {
                loss.notified().await;
                tokio::time::sleep(timing.loss_timeout).await;
            };
            let answer = tokio::select! {
                biased;
                answer = timeout(timing.timeout, connecting.handshake_data()) => answer.map_err(anyhow::Error::from),
                () = wait_for_loss => Err(LostAnswer.into()),
            };
            answer.inspect_err(|_| socket.dials.lock().abandon_dial(dial_id))??;
            Ok(timeout(3 * timing.timeout, connecting).await??)
        });
    }

    /// See [`super::dial_log::DialLog::count_late_answers`].
    pub fn count_late_answers(&self, address: SocketAddr, max_age: Duration) -> usize {
        let family = self.families[get_family_index(address)].as_ref();
        family.map_or(0, |family| family.socket.dials.lock().count_late_answers(address, Instant::now(), max_age))
    }

    /// quinn computes the answer under the endpoint's lock, so this thread does that. Workers would wait for the lock,
    /// and send no answer until they had computed those of all simultaneous dials.
    pub async fn accept_dial(&mut self, incoming: Incoming, path_kind: PathKind, profile: &LinkProfile) {
        if self.handshakes.len() >= MAX_HANDSHAKE_COUNT {
            return incoming.ignore();
        }
        let mut config = self.tls.server.clone();
        config.transport_config(profile.build_transport_config(false, profile.get_acceptor_rtt()));
        // A node has one dial per peer, so this one ends the last, whose repeated answers would fill a slow link.
        let (cancellation, cancelled) = oneshot::channel();
        self.accepted_dials.retain(|_, cancellation| !cancellation.is_closed());
        let dialer = find_claimed_dialer(&incoming).map(|(node, _)| node);
        self.accepted_dials.insert((incoming.remote_address(), dialer), cancellation);
        let connecting = {
            let _context = self.workers.enter();
            incoming.accept_with(Arc::new(config))
        };
        self.spawn_handshake(None, path_kind, async move {
            tokio::select! {
                biased;
                connection = connecting? => Ok(connection?),
                _ = cancelled => Err(ConnectionError::TimedOut.into()),
            }
        });
        // The socket's reader shares this thread, and earlier handshakes wait for it.
        tokio::task::yield_now().await;
    }

    fn spawn_handshake(
        &mut self,
        dialed_peer: Option<NodeId>,
        path_kind: PathKind,
        handshake: impl Future<Output = Result<Connection>> + Send + 'static,
    ) {
        let task = async move { EndpointEvent::HandshakeFinished { dialed_peer, path_kind, result: handshake.await } };
        self.handshakes.spawn_on(task, &self.workers);
    }

    /// Returns once the peers have been told.
    pub async fn close_connections(&self) {
        for family in self.families.iter().flatten() {
            family.quic.close(0u32.into(), b"the node is stopping");
        }
        for family in self.families.iter().flatten() {
            family.quic.wait_idle().await;
        }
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
