//! Opens links: dials on the plan's schedule, sends beacons outside it, and accepts connections.
//!
//! Of each pair, one node is the dialer. During a contact it dials afresh until a link opens, because the
//! retransmission timer of an old dial has backed off. The other node sends beacons then, so one right clock is enough.
//! The dialer also sends slow beacons at all times, which the other node answers, so no right clock is needed at all.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cairn_core::Timestamp;
use cairn_core::fleet::{NodeId, Role};
use cairn_core::plan::Contact;
use quinn::{Connection, ConnectionError, Endpoint, EndpointConfig, Incoming, TokioRuntime, TransportErrorCode};
use quinn_proto::RandomConnectionIdGenerator;
use tokio::runtime;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep_until, timeout};

use super::Link;
use super::outbox::Outbox;
use super::profile::LinkProfile;
use super::sender::compute_read_ahead_bytes;
use super::socket::{Beacon, BeaconSocket};
use super::tls::{TlsConfigs, authenticate_connection};
use crate::handle::{NodeHandle, Snapshot};

/// Every packet carries one, so the default of 8 bytes would cost 0.3% of the link.
const CONNECTION_ID_BYTES: usize = 4;
/// The dialer sends beacons for this long before a contact, in case the link opens early.
const CONTACT_LEAD_MS: i64 = 5000;
/// The interval of beacons to all peers while links open on schedule, and while they do not.
const SLOW_SWEEP_INTERVAL_MS: i64 = 60_000;
const FAST_SWEEP_INTERVAL_MS: i64 = 8000;
const MIN_REAL_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps the first packet of a dial from arriving just before the link opens.
const START_MARGIN: Duration = Duration::from_millis(1);
const MAX_HANDSHAKE_COUNT: usize = 4096;
const MAX_QUEUED_PLAN_COUNT: usize = 4;
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

/// The latest dial or beacon to one peer.
#[derive(Default)]
struct Attempt {
    next_beacon_at: Option<Instant>,
    next_dial_at: Option<Instant>,
    /// Set until the manager has taken the dial's result. A dial in between would replace the link that just opened.
    is_dialing: bool,
    dial_count: u32,
    /// When the answer to the running dial is overdue, and what ends the dial if it is still unanswered.
    dial_interrupt: Option<(Instant, oneshot::Sender<()>)>,
    /// A beacon interrupts one dial per link at most, so that a slow link, or forged beacons, cannot prevent all.
    was_dial_interrupted: bool,
    /// The start of the latest contact for which the state machine was asked to prepare.
    prepared_for: Option<Timestamp>,
}

impl Attempt {
    /// A peer that has just come up missed the running dial, whose retransmissions have backed off.
    fn interrupt_overdue_dial(&mut self) {
        if !self.was_dial_interrupted
            && let Some((_, interrupt)) = self.dial_interrupt.take_if(|(overdue_at, _)| *overdue_at <= Instant::now())
            && interrupt.send(()).is_ok()
        {
            (self.was_dial_interrupted, self.next_dial_at) = (true, None);
        }
    }
}

/// Returns whether either side gave up on a handshake, which is routine on a link that is down.
fn is_handshake_timeout(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ConnectionError::TimedOut) => true,
        Some(ConnectionError::ConnectionClosed(close)) => close.error_code == TransportErrorCode::APPLICATION_ERROR,
        _ => error.is::<Elapsed>(),
    }
}

pub struct LinkManager {
    handle: NodeHandle,
    /// The fleet and plan against which the open links were last checked.
    snapshot: Arc<Snapshot>,
    /// By name. If present, it replaces the addresses of the manifest.
    address_overrides: Option<BTreeMap<String, SocketAddr>>,
    /// Runs handshakes and connections.
    workers: runtime::Handle,
    tls: TlsConfigs,
    endpoint: Endpoint,
    socket: Arc<BeaconSocket>,
    beacons: mpsc::Receiver<Beacon>,
    addresses: BTreeMap<NodeId, SocketAddr>,
    planned_peers: BTreeSet<NodeId>,
    links: HashMap<NodeId, Arc<Link>>,
    attempts: HashMap<NodeId, Attempt>,
    /// Each result comes with the peer that was dialed, if any.
    handshakes: JoinSet<(Option<NodeId>, Result<Connection>)>,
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
        let mut config = EndpointConfig::new(tls.reset_key.clone());
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
        let server_config = Some(tls.server.clone());
        let mut manager = Self {
            snapshot: handle.get_snapshot(),
            started_at: handle.now(),
            handle,
            address_overrides,
            workers,
            tls,
            endpoint: Endpoint::new_with_abstract_socket(
                config,
                server_config,
                socket.clone(),
                Arc::new(TokioRuntime),
            )?,
            socket,
            beacons,
            addresses: BTreeMap::new(),
            planned_peers: BTreeSet::new(),
            links: HashMap::new(),
            attempts: HashMap::new(),
            handshakes: JoinSet::new(),
            link_tasks: JoinSet::new(),
            planning_limit: Arc::new(Semaphore::new(MAX_QUEUED_PLAN_COUNT)),
            swept_at: None,
            was_last_link_scheduled: true,
        };
        manager.index_peers();
        Ok(manager)
    }

    pub async fn run_until(mut self, stop: impl Future) {
        let (mut stop, mut clock_changes) = (pin!(stop), self.handle.reporter.clock.subscribe());
        let mut wake_at = Instant::now() + START_MARGIN;
        loop {
            tokio::select! {
                _ = &mut stop => break,
                () = sleep_until(wake_at) => wake_at = self.follow_schedule(),
                _ = clock_changes.changed() => wake_at = Instant::now(),
                Some(incoming) = self.endpoint.accept() => self.accept_connection(incoming),
                Some(beacon) = self.beacons.recv() => self.handle_beacon(&beacon),
                Some(Ok((dialed_peer, result))) = self.handshakes.join_next() => {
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
                Some(Ok(link)) = self.link_tasks.join_next() => {
                    self.links.retain(|_, current| !Arc::ptr_eq(current, &link));
                    wake_at = Instant::now();
                }
            }
        }
        self.endpoint.close(0u32.into(), b"the node is stopping");
        let _ =
            timeout(CLOSE_TIMEOUT, async { tokio::join!(self.link_tasks.join_all(), self.endpoint.wait_idle()) }).await;
    }

    /// Makes the attempts that are due, and returns when to run again.
    fn follow_schedule(&mut self) -> Instant {
        self.refresh_snapshot();
        let (clock, node, plan) = (self.handle.reporter.clock.clone(), self.handle.id, self.snapshot.plan.clone());
        let (now, real_now) = (clock.now(), Instant::now());
        // Running at least once a second also catches steps of the machine's clock, and new plans.
        let mut wake_at = self.sweep_peers(now).min(real_now + Duration::from_secs(1));
        let horizon = now + CONTACT_LEAD_MS + (clock.speed() * 1000.0) as i64;
        for contact in plan.iter_contacts(node, now, horizon) {
            let (peer, wait_ms) = (contact.get_peer(node), contact.start_at - now);
            let is_covered = |link: &Arc<Link>| link.contact.is_none_or(|linked| linked.end_at > contact.start_at);
            if self.links.get(&peer).is_some_and(is_covered) {
                continue;
            }
            if self.attempts.entry(peer).or_default().prepared_for.replace(contact.start_at) != Some(contact.start_at) {
                self.handle.reporter.submit_command(|driver| driver.node.prepare_forecast());
            }
            let is_dialer = self.is_dialer(peer);
            let first_attempt_ms = match (is_dialer, contact.start_at <= self.started_at) {
                (true, _) => wait_ms - CONTACT_LEAD_MS,
                (false, true) => wait_ms,
                // The first beacon leaves time for the first dial, unless this node started too late for that.
                (false, false) => wait_ms + 1000,
            };
            for delay_ms in [first_attempt_ms, wait_ms].into_iter().filter(|delay_ms| *delay_ms > 0) {
                wake_at = wake_at.min(real_now + clock.to_real_duration(delay_ms) + START_MARGIN);
            }
            let next_at = match (is_dialer && wait_ms <= 0, first_attempt_ms <= 0) {
                (true, _) => self.dial_peer(peer),
                (false, true) => self.addresses.get(&peer).copied().and_then(|address| self.send_beacon(peer, address)),
                (false, false) => None,
            };
            wake_at = wake_at.min(next_at.unwrap_or(wake_at));
        }
        wake_at
    }

    /// Sends a beacon to every peer that this node dials, if that is due. Returns when it is next due.
    fn sweep_peers(&mut self, now: Timestamp) -> Instant {
        let Snapshot { fleet, plan, .. } = &*self.snapshot;
        let has_next_contact = plan.iter_contacts(self.handle.id, now, now + fleet.cycle_ms).next().is_some();
        let is_plan_trusted = has_next_contact && self.was_last_link_scheduled;
        let interval_ms = if is_plan_trusted { SLOW_SWEEP_INTERVAL_MS } else { FAST_SWEEP_INTERVAL_MS };
        let interval = self.handle.reporter.clock.to_real_duration(interval_ms).max(MIN_REAL_INTERVAL);
        if let Some(swept_at) = self.swept_at.filter(|swept_at| swept_at.elapsed() < interval) {
            return swept_at + interval;
        }
        for (peer, address) in &self.addresses {
            let is_relay = fleet.get_role(*peer) != Some(Role::Robot);
            let is_candidate = self.planned_peers.contains(peer) || (is_relay && !is_plan_trusted);
            if is_candidate && self.is_dialer(*peer) && !self.links.contains_key(peer) {
                self.socket.send_beacon(self.handle.id, *address);
            }
        }
        *self.swept_at.insert(Instant::now()) + interval
    }

    /// Sends at most one beacon a second to `peer`. Returns when the next is due.
    fn send_beacon(&mut self, peer: NodeId, address: SocketAddr) -> Option<Instant> {
        let attempt = self.attempts.entry(peer).or_default();
        if attempt.next_beacon_at <= Some(Instant::now()) {
            self.socket.send_beacon(self.handle.id, address);
            let interval = self.handle.reporter.clock.to_real_duration(1000).max(MIN_REAL_INTERVAL);
            attempt.next_beacon_at = Some(Instant::now() + interval);
        }
        attempt.next_beacon_at
    }

    fn handle_beacon(&mut self, &Beacon { sender, source }: &Beacon) {
        if sender == self.handle.id || self.snapshot.fleet.get_role(sender).is_none() {
            return;
        }
        if !self.is_dialer(sender) {
            self.send_beacon(sender, source);
        } else if !self.links.contains_key(&sender) {
            self.attempts.entry(sender).or_default().interrupt_overdue_dial();
            self.dial_peer(sender);
        }
    }

    /// A node without an address dials. Otherwise robots dial satellites and stations, satellites dial stations, and
    /// within a role the lower id dials.
    fn is_dialer(&self, peer: NodeId) -> bool {
        let get_rank = |node| (self.addresses.contains_key(&node), self.snapshot.fleet.get_role(node), node);
        let (mut own_rank, peer_rank) = (get_rank(self.handle.id), get_rank(peer));
        // The overrides need not list this node, and the emulator gives every node an address.
        own_rank.0 |= self.address_overrides.is_some();
        own_rank < peer_rank
    }

    /// Starts a dial, unless the last one is running or too recent. Returns when to call again; a dial that fails also
    /// causes a call.
    fn dial_peer(&mut self, peer: NodeId) -> Option<Instant> {
        let (address, attempt) = (*self.addresses.get(&peer)?, self.attempts.entry(peer).or_default());
        if attempt.is_dialing {
            return None;
        } else if attempt.next_dial_at > Some(Instant::now()) {
            return attempt.next_dial_at;
        }
        let profile = self.prepare_handshake(Some(peer), address);
        let (attempt, mut answer_timeout) = (self.attempts.entry(peer).or_default(), profile.get_dial_timeout());
        attempt.next_dial_at = Some(Instant::now() + profile.get_dial_interval());
        attempt.dial_count += 1;
        // A link that is much slower than published answers only these.
        if attempt.dial_count.is_multiple_of(4) {
            answer_timeout *= 4;
        }
        let (endpoint, mut config) = (self.endpoint.clone(), self.tls.client.clone());
        config.transport_config(profile.build_transport_config(true));
        let (interrupt, interrupted) = oneshot::channel();
        attempt.dial_interrupt = Some((Instant::now() + profile.get_answer_timeout(), interrupt));
        attempt.is_dialing = true;
        let dial = async move {
            let mut connecting = endpoint.connect_with(config, address, &crate::fleet::get_server_name(peer))?;
            tokio::select! {
                answer = timeout(answer_timeout, connecting.handshake_data()) => answer??,
                _ = interrupted => return Err(ConnectionError::TimedOut.into()),
            };
            Ok(timeout(3 * answer_timeout, connecting).await??)
        };
        self.handshakes.spawn_on(async move { (Some(peer), dial.await) }, &self.workers);
        None
    }

    fn accept_connection(&mut self, incoming: Incoming) {
        if self.handshakes.len() >= MAX_HANDSHAKE_COUNT {
            return incoming.ignore();
        }
        // The source address only selects timers and buffer sizes. The certificate decides who the peer is.
        let source = incoming.remote_address();
        let likely_peer = self.addresses.iter().find(|(_, address)| **address == source).map(|(peer, _)| *peer);
        let mut config = self.tls.server.clone();
        config.transport_config(self.prepare_handshake(likely_peer, source).build_transport_config(false));
        let accept = async move { Ok(incoming.accept_with(Arc::new(config))?.await?) };
        self.handshakes.spawn_on(async move { (None, accept.await) }, &self.workers);
    }

    fn prepare_handshake(&self, peer: Option<NodeId>, address: SocketAddr) -> LinkProfile {
        let (_, profile) = self.find_profile(peer, address);
        if profile.is_lossy {
            self.socket.duplicate_handshake(address);
        }
        profile
    }

    fn find_profile(&self, peer: Option<NodeId>, address: SocketAddr) -> (Option<Contact>, LinkProfile) {
        let (node, clock) = (self.handle.id, &self.handle.reporter.clock);
        let contact = peer.and_then(|peer| self.snapshot.plan.find_nearest_contact(node, peer, clock.now()));
        (contact.copied(), LinkProfile::new(contact, node, clock.speed(), address.ip().to_canonical().is_ipv4()))
    }

    fn open_link(&mut self, connection: Connection) -> Result<()> {
        let peer = authenticate_connection(&connection, &self.handle.keyring)
            .inspect_err(|error| connection.close(0u32.into(), error.to_string().as_bytes()))?;
        anyhow::ensure!(peer != self.handle.id, "the peer presented this node's own certificate");
        self.refresh_snapshot();
        let (contact, profile) = self.find_profile(Some(peer), connection.remote_address());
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
        let previous = std::mem::replace(&mut self.snapshot, self.handle.get_snapshot());
        if Arc::ptr_eq(&previous.fleet, &self.snapshot.fleet) && Arc::ptr_eq(&previous.plan, &self.snapshot.plan) {
            return;
        }
        self.index_peers();
        for link in self.links.values() {
            if let Err(error) = authenticate_connection(&link.connection, &self.handle.keyring) {
                link.close(&error.to_string());
            } else if let (Some(_), profile) = self.find_profile(Some(link.peer), link.connection.remote_address())
                && profile != link.profile
            {
                link.close("the plan changed the contact");
            }
        }
    }

    fn index_peers(&mut self) {
        let (Snapshot { fleet, plan, .. }, node) = (&*self.snapshot, self.handle.id);
        let members = fleet.nodes.iter().zip((0..).map(NodeId)).filter(|(member, _)| !member.is_revoked);
        let addresses = members.filter_map(|(member, id)| match &self.address_overrides {
            Some(overrides) => Some((id, *overrides.get(&member.name)?)),
            None => Some((id, self.handle.keyring.get_address(id)?)),
        });
        self.addresses = addresses.collect();
        let contacts = plan.iter_contacts(node, Timestamp::MIN, Timestamp::MAX);
        self.planned_peers = contacts.map(|contact| contact.get_peer(node)).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beacon_interrupts_only_the_first_overdue_dial() {
        let mut attempt = Attempt::default();
        let interruptions = [3600, 0, 0].map(|overdue_after_s| {
            let (interrupt, mut interrupted) = oneshot::channel();
            attempt.dial_interrupt = Some((Instant::now() + Duration::from_secs(overdue_after_s), interrupt));
            attempt.interrupt_overdue_dial();
            interrupted.try_recv().is_ok()
        });
        assert_eq!(interruptions, [false, true, false]);
    }
}
