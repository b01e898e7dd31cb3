//! The task that turns finished handshakes into links, and closes the links that a new manifest or plan rules out.

mod discovery;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use quinn::Connection;
use tokio::runtime;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use self::discovery::{Attempt, CONTACT_LEAD_MS, START_MARGIN};
use super::Link;
use super::directory::PeerDirectory;
use super::endpoint::{Endpoint, EndpointEvent, is_handshake_timeout};
use super::outbox::Outbox;
use super::sender::compute_read_ahead_bytes;
use super::socket::{Beacon, BeaconSocket};
use super::tls::{TlsConfigs, authenticate_connection};
use crate::handle::NodeHandle;

const MAX_QUEUED_PLAN_COUNT: usize = 4;
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

pub struct LinkManager {
    handle: NodeHandle,
    directory: PeerDirectory,
    /// Runs the links.
    workers: runtime::Handle,
    endpoint: Endpoint,
    socket: Arc<BeaconSocket>,
    beacons: mpsc::Receiver<Beacon>,
    links: HashMap<NodeId, Arc<Link>>,
    attempts: HashMap<NodeId, Attempt>,
    link_tasks: JoinSet<Arc<Link>>,
    planning_limit: Arc<Semaphore>,
    started_at: Timestamp,
    swept_at: Option<Instant>,
    was_last_link_scheduled: bool,
}

impl LinkManager {
    /// Must be called in the context of the runtime that will run it, which also reads the socket.
    pub fn new(
        handle: NodeHandle,
        workers: runtime::Handle,
        socket: UdpSocket,
        tls: TlsConfigs,
        address_overrides: Option<BTreeMap<String, SocketAddr>>,
    ) -> io::Result<Self> {
        let (socket, beacons) = BeaconSocket::new(socket)?;
        Ok(Self {
            directory: PeerDirectory::new(handle.clone(), address_overrides),
            endpoint: Endpoint::new(socket.clone(), tls, workers.clone())?,
            started_at: handle.now(),
            handle,
            workers,
            socket,
            beacons,
            links: HashMap::new(),
            attempts: HashMap::new(),
            link_tasks: JoinSet::new(),
            planning_limit: Arc::new(Semaphore::new(MAX_QUEUED_PLAN_COUNT)),
            swept_at: None,
            was_last_link_scheduled: true,
        })
    }

    pub async fn run_until(mut self, stop: impl Future) {
        let (mut stop, mut clock_changes) = (pin!(stop), self.handle.reporter.clock.subscribe());
        let mut wake_at = Instant::now() + START_MARGIN;
        loop {
            tokio::select! {
                _ = &mut stop => break,
                () = sleep_until(wake_at) => wake_at = self.follow_schedule(),
                _ = clock_changes.changed() => wake_at = Instant::now(),
                Some(beacon) = self.beacons.recv() => self.handle_beacon(&beacon),
                Some(event) = self.endpoint.receive_event() => match event {
                    EndpointEvent::Dialed(incoming) => {
                        // The address only selects timers and buffer sizes. The certificate decides who the peer is.
                        let source = incoming.remote_address();
                        let (_, profile) = self.directory.find_profile(self.directory.find_peer(source), source);
                        self.endpoint.accept_dial(*incoming, &profile).await;
                    }
                    EndpointEvent::HandshakeFinished { dialed_peer, result } => {
                        if let Some(peer) = dialed_peer {
                            self.attempts.entry(peer).or_default().is_dialing = false;
                        }
                        if let Err(error) = result.and_then(|connection| self.open_link(connection)) {
                            if !is_handshake_timeout(&error) {
                                tracing::warn!(%error, "handshake failed");
                            }
                            wake_at = Instant::now();
                        }
                    }
                },
                Some(Ok(link)) = self.link_tasks.join_next() => {
                    self.links.retain(|_, current| !Arc::ptr_eq(current, &link));
                    wake_at = Instant::now();
                }
            }
        }
        let close = async { tokio::join!(self.endpoint.close_connections(), self.link_tasks.join_all()) };
        let _ = timeout(CLOSE_TIMEOUT, close).await;
    }

    fn open_link(&mut self, connection: Connection) -> Result<()> {
        let peer = authenticate_connection(&connection, &self.handle.keyring)
            .inspect_err(|error| connection.close(0u32.into(), error.to_string().as_bytes()))?;
        anyhow::ensure!(peer != self.handle.id, "the peer presented this node's own certificate");
        self.refresh_snapshot();
        let (contact, profile) = self.directory.find_profile(Some(peer), connection.remote_address());
        self.was_last_link_scheduled = contact.is_some_and(|contact| {
            (contact.start_at - CONTACT_LEAD_MS..contact.end_at + CONTACT_LEAD_MS).contains(&self.handle.now())
        });
        let outbox = Outbox::new(compute_read_ahead_bytes(&profile));
        let link = Arc::new(Link {
            peer,
            outbox,
            connection,
            contact,
            profile,
            planning_limit: self.planning_limit.clone(),
            discarded: Default::default(),
        });
        self.links.insert(peer, link.clone());
        self.attempts.entry(peer).or_default().was_dial_interrupted = false;
        let (handle, opened_link) = (self.handle.clone(), link.clone());
        handle.reporter.submit_command(|driver| driver.open_link(opened_link));
        self.link_tasks.spawn_on(link.carry_traffic(handle), &self.workers);
        Ok(())
    }

    /// After a new manifest or plan, closes each link whose peer is no longer allowed, or whose rates have changed.
    fn refresh_snapshot(&mut self) {
        if !self.directory.refresh_snapshot() {
            return;
        }
        for link in self.links.values() {
            if let Err(error) = authenticate_connection(&link.connection, &self.handle.keyring) {
                link.close(&error.to_string());
            } else if let (Some(_), profile) =
                self.directory.find_profile(Some(link.peer), link.connection.remote_address())
                && profile != link.profile
            {
                link.close("the plan changed the contact");
            }
        }
    }
}
