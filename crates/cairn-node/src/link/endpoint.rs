//! The node's QUIC endpoint, and the handshakes in progress on it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cairn_model::fleet::NodeId;
use quinn::{Connection, ConnectionError, EndpointConfig, Incoming, TokioRuntime, TransportConfig, TransportErrorCode};
use quinn_proto::RandomConnectionIdGenerator;
use tokio::runtime;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use super::profile::LinkProfile;
use super::socket::BeaconSocket;
use super::tls::TlsConfigs;

/// Every packet carries one, so the default of 8 bytes would cost 0.3% of the link.
const CONNECTION_ID_BYTES: usize = 4;
const MAX_HANDSHAKE_COUNT: usize = 4096;

pub enum EndpointEvent {
    Dialed(Box<Incoming>),
    HandshakeFinished { dialed_peer: Option<NodeId>, result: Result<Connection> },
}

pub struct Endpoint {
    inner: quinn::Endpoint,
    socket: Arc<BeaconSocket>,
    tls: TlsConfigs,
    /// Runs handshakes and connections.
    workers: runtime::Handle,
    handshakes: JoinSet<EndpointEvent>,
}

impl Endpoint {
    pub fn new(socket: Arc<BeaconSocket>, tls: TlsConfigs, workers: runtime::Handle) -> io::Result<Self> {
        let mut config = EndpointConfig::new(tls.reset_key.clone());
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
        let (server_config, runtime) = (Some(tls.server.clone()), Arc::new(TokioRuntime));
        let inner = quinn::Endpoint::new_with_abstract_socket(config, server_config, socket.clone(), runtime)?;
        Ok(Self { inner, socket, tls, workers, handshakes: JoinSet::new() })
    }

    /// Cancelling it loses no event.
    pub async fn receive_event(&mut self) -> Option<EndpointEvent> {
        tokio::select! {
            biased;
            Some(Ok(event)) = self.handshakes.join_next() => Some(event),
            incoming = self.inner.accept() => Some(EndpointEvent::Dialed(Box::new(incoming?))),
        }
    }

    /// Returns a sender that ends the dial, if it is still unanswered.
    pub fn dial_peer(
        &mut self,
        peer: NodeId,
        address: SocketAddr,
        profile: &LinkProfile,
        answer_timeout: Duration,
    ) -> oneshot::Sender<()> {
        let (endpoint, mut config) = (self.inner.clone(), self.tls.client.clone());
        config.transport_config(self.prepare_handshake(address, profile, true));
        let (interrupt, interrupted) = oneshot::channel();
        self.spawn_handshake(Some(peer), async move {
            let mut connecting = endpoint.connect_with(config, address, &crate::fleet::get_server_name(peer))?;
            tokio::select! {
                answer = timeout(answer_timeout, connecting.handshake_data()) => answer??,
                _ = interrupted => return Err(ConnectionError::TimedOut.into()),
            };
            Ok(timeout(3 * answer_timeout, connecting).await??)
        });
        interrupt
    }

    /// quinn computes the answer under the endpoint's lock, so this thread does that. Workers would wait for the lock,
    /// and send no answer until they had computed those of all simultaneous dials.
    pub async fn accept_dial(&mut self, incoming: Incoming, profile: &LinkProfile) {
        if self.handshakes.len() >= MAX_HANDSHAKE_COUNT {
            return incoming.ignore();
        }
        let mut config = self.tls.server.clone();
        config.transport_config(self.prepare_handshake(incoming.remote_address(), profile, false));
        let connecting = {
            let _context = self.workers.enter();
            incoming.accept_with(Arc::new(config))
        };
        self.spawn_handshake(None, async move { Ok(connecting?.await?) });
        // The socket's reader shares this thread, and earlier handshakes wait for it.
        tokio::task::yield_now().await;
    }

    fn prepare_handshake(&self, address: SocketAddr, profile: &LinkProfile, is_dialer: bool) -> Arc<TransportConfig> {
        if profile.is_lossy {
            self.socket.duplicate_handshake(address);
        }
        profile.build_transport_config(is_dialer)
    }

    fn spawn_handshake(
        &mut self,
        dialed_peer: Option<NodeId>,
        handshake: impl Future<Output = Result<Connection>> + Send + 'static,
    ) {
        let task = async move { EndpointEvent::HandshakeFinished { dialed_peer, result: handshake.await } };
        self.handshakes.spawn_on(task, &self.workers);
    }

    /// Returns once the peers have been told.
    pub async fn close_connections(&self) {
        self.inner.close(0u32.into(), b"the node is stopping");
        self.inner.wait_idle().await;
    }
}

/// Returns whether either side gave up on a handshake, which is routine on a link that is down.
pub fn is_handshake_timeout(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ConnectionError::TimedOut) => true,
        Some(ConnectionError::ConnectionClosed(close)) => close.error_code == TransportErrorCode::APPLICATION_ERROR,
        _ => error.is::<Elapsed>(),
    }
}
