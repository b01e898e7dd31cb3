//! The task that turns finished handshakes into links, and closes the links that a new manifest or plan rules out.

mod contact_limit;
mod dialing;
mod neighbors;
mod search;

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use quinn_proto::Incoming;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use self::contact_limit::ContactLimit;
use self::dialing::{Attempt, LOSS_EVIDENCE_MS, START_MARGIN};
use self::neighbors::{Neighbors, TrafficTotals};
use self::search::SearchTimers;
use super::Link;
use super::beacon::{Beacon, BeaconKind, ReceivedBeacon};
use super::beam_poller::poll_beam;
use super::burst_writer::BurstWriter;
use super::connection::Connection;
use super::directory::PeerDirectory;
use super::discovery::Discovery;
use super::endpoint::{
    Endpoint, EndpointEvent, LostAnswer, PathKind, find_claimed_dialer, is_routine_handshake_failure,
};
use super::manifest_request::ManifestRequests;
use super::multicast::{self, GroupNetwork, GroupSender, MAX_QUEUED_INPUT_COUNT};
use super::outbox::Outbox;
use super::profile::PlanHint;
use super::receiver::MAX_QUEUED_WRITE_COUNT;
use super::sender::compute_read_ahead_bytes;
use super::store_queue::StoreQueue;
use super::tls::{TlsConfigs, authenticate_connection, get_peer_certificate};
use crate::config::DiscoveryConfig;
use crate::emulation::EmulationConfig;
use crate::handle::NodeHandle;

const MAX_QUEUED_BEACON_COUNT: usize = 1024;
/// Bounds the rate of beacons on an accelerated clock.
const MIN_REAL_INTERVAL: Duration = Duration::from_millis(100);
/// Below the second for which the manager sleeps at most, so that no review is skipped.
const REVIEW_INTERVAL_MS: i64 = 900;
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

pub struct LinkSettings {
    /// From [`super::bind_sockets`].
    pub sockets: Vec<UdpSocket>,
    pub tls: TlsConfigs,
    pub discovery: DiscoveryConfig,
    pub multicast_address: Option<SocketAddr>,
    pub planned_contacts_only: bool,
    pub emulation: Option<EmulationConfig>,
}

pub struct LinkManager {
    handle: NodeHandle,
    directory: PeerDirectory,
    endpoint: Endpoint,
    discovery: Discovery,
    beacons: mpsc::Receiver<ReceivedBeacon>,
    links: HashMap<NodeId, Arc<Link>>,
    attempts: HashMap<NodeId, Attempt>,
    /// By peer: [`Link::receptions`].
    receptions: HashMap<NodeId, watch::Sender<()>>,
    /// [`Link::write_queue`].
    write_queue: Arc<Semaphore>,
    store_queue: Arc<StoreQueue>,
    /// The [`Link::transfers_ready`] of the links on this node's beam.
    beam_transfers_ready: Arc<Notify>,
    group: Arc<GroupSender>,
    neighbors: Neighbors,
    contact_limit: Option<ContactLimit>,
    manifest_requests: ManifestRequests,
    link_tasks: JoinSet<Arc<Link>>,
    started_at: Timestamp,
    search_timers: SearchTimers,
    /// When the open links are next compared with the plan.
    review_at: Instant,
    was_last_link_scheduled: bool,
}

impl LinkManager {
    /// Must be called in the context of the runtime that will run it and its links, which has one thread.
    pub fn new(handle: NodeHandle, settings: LinkSettings) -> io::Result<Self> {
        let LinkSettings { sockets, tls, discovery, multicast_address, planned_contacts_only, emulation } = settings;
        let (beacon_sender, beacons) = mpsc::channel(MAX_QUEUED_BEACON_COUNT);
        let emulated_address = emulation.as_ref().map(|_| sockets[0].local_addr()).transpose()?;
        let network = GroupNetwork { node: handle.id, configured_address: multicast_address, emulated_address };
        let mut endpoint =
            Endpoint::new(handle.id, sockets, beacon_sender.clone(), tls, handle.reporter.clock.speed())?;
        let group = Arc::new(GroupSender::new(network, handle.reporter.clone(), endpoint.packets.get_wake_queue()));
        endpoint.packets.group = Some(group.clone());
        Ok(Self {
            directory: PeerDirectory::new(handle.clone(), emulation, planned_contacts_only),
            contact_limit: planned_contacts_only.then(|| ContactLimit::new(&handle)),
            discovery: Discovery::new(discovery, &handle.get_snapshot().fleet, beacon_sender)?,
            endpoint,
            group,
            started_at: handle.now(),
            handle,
            beacons,
            links: HashMap::new(),
            attempts: HashMap::new(),
            receptions: HashMap::new(),
            write_queue: Arc::new(Semaphore::new(MAX_QUEUED_WRITE_COUNT)),
            store_queue: Arc::default(),
            beam_transfers_ready: Arc::default(),
            neighbors: Neighbors::default(),
            manifest_requests: ManifestRequests::default(),
            link_tasks: JoinSet::new(),
            search_timers: SearchTimers::default(),
            review_at: Instant::now(),
            was_last_link_scheduled: true,
        })
    }

    pub async fn run_until(mut self, stop: impl Future) {
        let (mut stop, mut clock_changes) = (pin!(stop), self.handle.reporter.clock.subscribe());
        let mut wake_at = Instant::now() + START_MARGIN;
        self.endpoint.packets.set_beam_rate(self.directory.find_beam_rate(self.handle.id));
        tokio::spawn(self.store_queue.clone().dispatch_batches(self.handle.store.clone()));
        tokio::spawn(poll_beam(self.handle.clone(), self.beam_transfers_ready.clone(), self.group.clone()));
        self.group.restart_group(self.directory.find_multicast_rate());
        tokio::spawn(self.group.clone().read_parts(self.handle.clone()));
        loop {
            tokio::select! {
                _ = &mut stop => break,
                () = sleep_until(wake_at) => wake_at = self.follow_schedule(),
                _ = clock_changes.changed() => wake_at = Instant::now(),
                () = self.directory.resolver.wait_for_change() => {
                    self.search_timers = SearchTimers::default();
                    wake_at = wake_at.min(Instant::now() + MIN_REAL_INTERVAL);
                }
                Some(beacon) = self.beacons.recv() => self.handle_beacon(&beacon),
                event = self.endpoint.receive_event() => match event {
                    EndpointEvent::Dialed(incoming) => self.accept_dial(*incoming).await,
                    EndpointEvent::HandshakeFinished { dialed_peer, path_kind, result } => {
                        if let Some(peer) = dialed_peer {
                            let is_answer_lost = result.as_ref().is_err_and(|error| error.is::<LostAnswer>());
                            self.attempts.entry(peer).or_default().finish_dial(is_answer_lost);
                            if result.is_err() {
                                self.directory.record_failed_dial(peer);
                            }
                        }
                        if let Err(error) = result.and_then(|connection| self.open_link(connection, path_kind)) {
                            if !is_routine_handshake_failure(&error) {
                                tracing::warn!(%error, "handshake failed");
                            }
                            wake_at = Instant::now();
                        }
                    }
                },
                Some(Ok(link)) = self.link_tasks.join_next() => {
                    if self.links.get(&link.peer).is_some_and(|current| Arc::ptr_eq(current, &link)) {
                        self.links.remove(&link.peer);
                        self.neighbors.remove_link(link.peer);
                    }
                    wake_at = Instant::now();
                }
            }
        }
        let close = async { tokio::join!(self.endpoint.packets.close_connections(), self.link_tasks.join_all()) };
        let _ = timeout(CLOSE_TIMEOUT, close).await;
    }

    fn to_real_interval(&self, node_ms: i64) -> Duration {
        self.handle.reporter.clock.to_real_duration(node_ms).max(MIN_REAL_INTERVAL)
    }

    fn handle_beacon(&mut self, received: &ReceivedBeacon) {
        let Beacon { sender, kind } = received.beacon;
        if !self.is_within_contact_limit(sender) {
            return;
        }
        // An unlisted or revoked sender may have a newer manifest, which this node requests after a handshake.
        if sender == self.handle.id || (self.directory.is_revoked(sender) && !self.manifest_requests.is_due(sender)) {
            return;
        }
        match kind {
            BeaconKind::Presence => self.handle_presence(received),
            BeaconKind::Probe(_) | BeaconKind::Echo(_) => self.handle_discovery_beacon(received),
        }
    }

    /// Returns whether a handshake with `peer` may start. Only robots that meet outside the plan wait for a turn.
    fn admit_handshake(&mut self, peer: NodeId) -> bool {
        !self.directory.is_encounter(peer) || self.neighbors.reserve_turn(peer, Instant::now())
    }

    /// The claimed dialer only selects timers and buffer sizes. The certificate decides who the peer is.
    async fn accept_dial(&mut self, incoming: Incoming) {
        let source = incoming.remote_address();
        let Some((peer, path_kind)) =
            find_claimed_dialer(&incoming).filter(|(peer, _)| self.is_within_contact_limit(*peer))
        else {
            return self.endpoint.packets.ignore_dial(incoming);
        };
        if !self.admit_handshake(peer) {
            return self.endpoint.packets.refuse_dial(incoming);
        }
        let mut profile = self.directory.build_profile(peer, self.directory.find_hint(peer, path_kind), source);
        let max_age = self.to_real_interval(LOSS_EVIDENCE_MS);
        let attempt = self.attempts.entry(peer).or_default();
        if attempt.record_incoming_dial(Instant::now(), max_age) {
            profile = profile.assume_high_loss();
        }
        // The copy leaves while the answer is on its way and the dialer replies, when this direction is idle. A beam is not.
        let is_copy_useful = if profile.is_on_own_beam() { profile.is_lossy() } else { profile.expects_loss() };
        if is_copy_useful && attempt.allow_duplicate_answer(profile.get_dial_interval()) {
            self.endpoint.duplicate_handshake(source);
        }
        self.endpoint.accept_dial(incoming, path_kind, &profile).await;
    }

    fn open_link(&mut self, connection: Connection, path_kind: PathKind) -> Result<()> {
        // A manifest that arrives after this is checked against the open link.
        self.refresh_snapshot();
        let peer = self.authenticate_new_connection(&connection).inspect_err(|error| {
            self.manifest_requests.refuse_link(connection.clone(), error.to_string(), &self.handle);
        })?;
        anyhow::ensure!(peer != self.handle.id, "the peer presented this node's own certificate");
        if self.is_crossed_by_preferred_link(peer, &connection) {
            connection.close("both nodes dialed");
            return Ok(());
        }
        if !self.admit_limited_link(peer) {
            connection.close("the node links only during its planned contacts");
            return Ok(());
        }
        let hint = self.directory.find_hint(peer, path_kind);
        let contact = hint.get_contact().copied();
        let profile = self.directory.build_profile(peer, hint, connection.remote_address());
        // An encounter that was never planned says nothing about the clock.
        if contact.is_some() {
            self.was_last_link_scheduled = matches!(hint, PlanHint::Scheduled(_));
        }
        let outbox = Outbox::new(compute_read_ahead_bytes(&profile, profile.send_rate), connection.get_waker());
        let transfers_ready = if profile.is_on_own_beam() { self.beam_transfers_ready.clone() } else { Arc::default() };
        let (group_inputs, group_receiver) = mpsc::channel(MAX_QUEUED_INPUT_COUNT);
        let link = Arc::new(Link {
            peer,
            outbox,
            transfers_ready,
            connection,
            opened_at: Instant::now(),
            contact,
            path_kind,
            profile: profile.into(),
            receptions: self.receptions.entry(peer).or_default().clone(),
            write_queue: self.write_queue.clone(),
            store_queue: self.store_queue.clone(),
            discarded: Default::default(),
            group_inputs,
        });
        self.endpoint
            .packets
            .attach_writer(&link.connection, BurstWriter::new(link.clone(), self.handle.reporter.clone())?);
        self.links.insert(peer, link.clone());
        let (address, takes_turns) = (link.connection.remote_address(), self.directory.is_encounter(peer));
        if let Some(displaced) = self.neighbors.add_link(peer, address, takes_turns, Instant::now()) {
            self.links[&displaced].close("");
        }
        self.attempts.entry(peer).or_default().record_link();
        self.directory.record_link(peer, address);
        let (handle, opened_link) = (self.handle.clone(), link.clone());
        handle.reporter.submit_command(|driver| driver.open_link(opened_link));
        tokio::spawn(multicast::serve_link(link.clone(), handle.clone(), self.group.clone(), group_receiver));
        self.link_tasks.spawn(link.carry_traffic(handle));
        Ok(())
    }

    /// Gives each link the rates of the contact that is now nearest, and makes robots take turns once theirs is over.
    fn review_links(&mut self) {
        let now = Instant::now();
        if now < self.review_at {
            return;
        }
        self.review_at = now + self.to_real_interval(REVIEW_INTERVAL_MS);
        for link in self.links.values() {
            let hint = self.directory.find_hint(link.peer, link.path_kind);
            if hint != PlanHint::Unplanned {
                *link.profile.lock() = self.directory.build_profile(link.peer, hint, link.connection.remote_address());
            }
            if let Some(displaced) =
                self.neighbors.set_takes_turns(link.peer, self.directory.is_encounter(link.peer), now)
            {
                self.links[&displaced].close("");
            }
        }
    }

    /// Measures the links for which [`Neighbors`] decides. Without discovery, those are only the ones that take turns.
    fn sample_traffic(&mut self) {
        for link in self.links.values() {
            if !self.discovery.is_enabled() && !self.neighbors.is_taking_turns(link.peer) {
                continue;
            }
            let stats = link.connection.stats();
            let totals = TrafficTotals {
                byte_count: stats.udp_tx.bytes + stats.udp_rx.bytes,
                stream_frame_count: stats.frame_tx.stream + stats.frame_rx.stream,
                is_transferring: link.is_transferring(),
            };
            self.neighbors.record_traffic(link.peer, totals, Instant::now());
        }
    }

    /// Also refuses a key that the manifest lacks while the listed one has a link. Two nodes that were enrolled with one
    /// index would otherwise replace each other's link for ever. After `replace-key`, the refusal fetches the new page.
    fn authenticate_new_connection(&self, connection: &Connection) -> Result<NodeId> {
        let keyring = &self.handle.keyring;
        let peer = authenticate_connection(connection, keyring)?;
        let has_listed_key =
            |connection| get_peer_certificate(connection).is_ok_and(|it| keyring.is_current_key(peer, &it));
        let open_link = self.links.get(&peer).filter(|link| link.connection.close_reason().is_none());
        anyhow::ensure!(
            open_link.is_none_or(|link| !has_listed_key(&link.connection) || has_listed_key(connection)),
            "node index {} already has a link, with the key that the manifest lists",
            peer.0
        );
        Ok(peer)
    }

    /// Two nodes whose manifests disagree on addresses may dial each other at once. If each let the later connection
    /// replace the earlier, they would close both, so both keep the one that the lower id dialed.
    fn is_crossed_by_preferred_link(&self, peer: NodeId, connection: &Connection) -> bool {
        self.links.get(&peer).is_some_and(|link| {
            let is_preferred = |connection: &Connection| connection.side().is_client() == (self.handle.id < peer);
            let is_recent = link.opened_at.elapsed() < link.get_profile().get_idle_timeout();
            is_recent
                && link.connection.close_reason().is_none()
                && is_preferred(&link.connection)
                && !is_preferred(connection)
        })
    }

    /// After a new manifest or plan, closes each link whose peer is no longer allowed, or whose rates have changed.
    fn refresh_snapshot(&mut self) {
        if !self.directory.refresh_snapshot() {
            return;
        }
        self.endpoint.packets.set_beam_rate(self.directory.find_beam_rate(self.handle.id));
        // A peer may have a new address.
        self.search_timers = SearchTimers::default();
        for link in self.links.values() {
            let hint = self.directory.find_hint(link.peer, link.path_kind);
            if let Err(error) = authenticate_connection(&link.connection, &self.handle.keyring) {
                link.close(&error.to_string());
            } else if self.directory.find_beam_side(link.peer) != link.get_profile().beam_side {
                link.close("the plan changed the beam");
            } else if hint != PlanHint::Unplanned
                && self.directory.build_profile(link.peer, hint, link.connection.remote_address()) != link.get_profile()
            {
                link.close("the plan changed the contact");
            }
        }
        self.group.restart_group(self.directory.find_multicast_rate());
    }
}
