//! A satellite's side of its group. The driver's thread starts multicasts, a task reads them, and the packet loop sends them.

mod channel;
mod history;
mod queue;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use cairn_core::beam::{BeamRequest, GroupBacklog, GroupMember, Turn};
use cairn_core::driver::Transfer;
use cairn_core::lanes::LaneBytes;
use cairn_model::fleet::NodeId;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use self::channel::{Channel, Counters};
use self::history::{History, Transmission};
use self::queue::{Content, Part, PartQueue};
use super::content::{hash_content, read_content};
use super::message::{GroupMessage, Notice};
use super::network::Route;
use super::{GroupInput, GroupNetwork, receive_input, send_message};
use crate::emulation::get_real_time_us;
use crate::event_log::NodeEvent;
use crate::handle::{NodeHandle, Reporter};
use crate::link::connection::WakeQueue;
use crate::link::{BeamJob, Link};

struct Subscriber {
    link: Arc<Link>,
    route: Route,
    reception_share: f32,
}

/// The transmission whose symbols are being sent. No other interrupts it, so its symbols have consecutive numbers.
struct CurrentTransmission {
    part: Part,
    notice: Notice,
    content: Arc<Vec<u8>>,
    sent_bytes: usize,
    wire_bytes: usize,
    started_real_us: i64,
}

#[derive(Default)]
struct State {
    /// Wire bytes per real second. `None` unless the plan gives this node a beam that can multicast.
    beam_rate: Option<f64>,
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// That of most subscribers. It has a `channel` unless that could not be opened.
    route: Option<Route>,
    channel: Option<Channel>,
    counters: Counters,
    queue: PartQueue,
    current: Option<CurrentTransmission>,
    history: History,
}

/// The state machine's view of the group.
pub struct GroupSnapshot {
    members: Vec<GroupMember>,
    unsent_bytes: u64,
    turn: Turn,
}

impl GroupSnapshot {
    pub fn to_backlog(&self) -> GroupBacklog<'_> {
        GroupBacklog { members: &self.members, unsent_bytes: self.unsent_bytes, turn: self.turn }
    }
}

pub struct GroupSender {
    network: GroupNetwork,
    reporter: Reporter,
    packet_loop: Arc<WakeQueue>,
    /// Notified when the queue may have a part to read.
    queue_change: Notify,
    /// A thread that locks both this and a link's connection or outbox locks this first.
    state: Mutex<State>,
}

impl State {
    fn is_subscribed(&self, link: &Arc<Link>) -> bool {
        self.subscribers.get(&link.peer).is_some_and(|subscriber| Arc::ptr_eq(&subscriber.link, link))
    }

    fn get_reception_share(&self, link: &Arc<Link>) -> f32 {
        if self.is_subscribed(link) { self.subscribers[&link.peer].reception_share } else { 0.0 }
    }

    /// Returns the route of most subscribers, and of those with as many the present one.
    fn select_route(&self) -> Option<Route> {
        let mut counts = BTreeMap::<Route, usize>::new();
        self.subscribers.values().for_each(|subscriber| *counts.entry(subscriber.route).or_default() += 1);
        let best = counts.into_iter().max_by_key(|(route, count)| (*count, Some(*route) == self.route));
        self.beam_rate.and(best).map(|(route, _)| route)
    }

    /// Returns the lowest turn of all unsent parts. Those that wait behind the current one lend it theirs.
    fn get_turn(&self) -> Turn {
        let turns = [self.current.as_ref().map(|current| current.part.turn), self.queue.get_turn()];
        turns.into_iter().flatten().min().unwrap_or(Turn::FIRST)
    }

    fn count_current_bytes(&self) -> usize {
        self.current.as_ref().map_or(0, |current| current.content.len() - current.sent_bytes)
    }

    /// Starts the first part that has been read. Its receivers may have left the group since the state machine chose them.
    fn start_transmission(&mut self, symbol_bytes: usize) -> Option<CurrentTransmission> {
        loop {
            let (mut part, Content { bytes, hash }) = self.queue.pop_loaded()?;
            // Unless a symbol is expected to reach more than one robot, it saves no bytes.
            let is_useful = part.receivers.iter().map(|link| self.get_reception_share(link)).sum::<f32>() > 1.0;
            for link in part.receivers.extract_if(.., |link| !is_useful || self.get_reception_share(link) == 0.0) {
                link.outbox.push_beam_job(BeamJob::Transfer(part.transfer.clone()), part.turn);
            }
            if is_useful {
                let (first_number, content_bytes) = (self.counters.symbol_count, bytes.len() as u32);
                let notice = Notice { first_number, content_bytes, symbol_bytes: symbol_bytes as u32, hash };
                let (content, started_real_us) = (Arc::new(bytes), get_real_time_us());
                return Some(CurrentTransmission {
                    part,
                    notice,
                    content,
                    sent_bytes: 0,
                    wire_bytes: 0,
                    started_real_us,
                });
            }
        }
    }

    /// Hands all unsent parts to the links of their receivers.
    fn send_by_unicast(&mut self) {
        let parts = self.current.take().map(|current| current.part).into_iter().chain(self.queue.take_parts());
        for Part { transfer, turn, receivers } in parts {
            receivers.iter().for_each(|link| link.outbox.push_beam_job(BeamJob::Transfer(transfer.clone()), turn));
        }
    }
}

impl GroupSender {
    /// `packet_loop` is notified when a multicast is ready to leave.
    pub fn new(network: GroupNetwork, reporter: Reporter, packet_loop: Arc<WakeQueue>) -> Self {
        Self { network, reporter, packet_loop, queue_change: Notify::new(), state: Mutex::default() }
    }

    pub(super) fn network(&self) -> &GroupNetwork {
        &self.network
    }

    /// Applies a new manifest or plan, whose beam can multicast at `beam_rate`. It replaces the key, which only open links get, so
    /// the caller has closed those of revoked robots.
    pub fn restart_group(&self, beam_rate: Option<f64>) {
        let state = &mut *self.state.lock();
        state.beam_rate = beam_rate;
        state.subscribers.retain(|_, subscriber| subscriber.link.connection.close_reason().is_none());
        self.open_channel(state, state.select_route());
    }

    /// Gives the group a new socket and key on `route`, or ends it.
    fn open_channel(&self, state: &mut State, route: Option<Route>) {
        let socket = route.and_then(|route| {
            let socket = self.network.open_sender(route);
            socket.inspect_err(|error| tracing::warn!(%error, "serving the beam without multicast")).ok()
        });
        let (is_replacement, speed) = (state.channel.is_some(), self.reporter.clock.speed());
        state.route = route;
        state.channel =
            socket.zip(state.beam_rate).map(|(socket, rate)| Channel::new(socket, rate, speed, is_replacement));
        match &state.channel {
            Some(channel) => {
                state.subscribers.values().for_each(|subscriber| channel.invite_robot(&subscriber.link, &self.reporter))
            }
            None => {
                state.send_by_unicast();
                state.history.clear_cache();
            }
        }
    }

    fn update_subscription(&self, link: &Arc<Link>, is_subscribed: bool) {
        let route = is_subscribed.then(|| self.network.find_route(link.connection.remote_address())).flatten();
        let state = &mut *self.state.lock();
        // A link that has been replaced leaves the subscription of its successor.
        match route.filter(|_| link.connection.close_reason().is_none()) {
            Some(route) if !state.is_subscribed(link) => {
                state.subscribers.insert(link.peer, Subscriber { link: link.clone(), route, reception_share: 0.0 });
                state.channel.iter().for_each(|channel| channel.invite_robot(link, &self.reporter));
            }
            None if state.is_subscribed(link) => drop(state.subscribers.remove(&link.peer)),
            _ => return,
        }
        let route = state.select_route();
        if route != state.route {
            self.open_channel(state, route);
        }
    }

    /// Handles the messages of a robot, until its link has closed.
    pub(super) async fn serve_robot(&self, link: &Arc<Link>, mut inputs: mpsc::Receiver<GroupInput>) -> Result<()> {
        let mut result = Ok(());
        while result.is_ok()
            && let Some(input) = receive_input(link, &mut inputs).await
        {
            result = self.handle_input(link, input);
        }
        self.update_subscription(link, false);
        result
    }

    fn handle_input(&self, link: &Arc<Link>, input: GroupInput) -> Result<()> {
        let GroupInput::Message(bytes) = input else { anyhow::bail!("a robot has sent a repair") };
        match GroupMessage::parse(bytes)? {
            Some(GroupMessage::Subscription(is_subscribed)) => self.update_subscription(link, is_subscribed),
            Some(GroupMessage::ReceptionShare(share)) => {
                ensure!((0.0..=1.0).contains(&share), "reception_share {share} is not from 0 to 1");
                let mut state = self.state.lock();
                let subscriber = state.subscribers.get_mut(&link.peer).filter(|it| Arc::ptr_eq(&it.link, link));
                subscriber.into_iter().for_each(|subscriber| subscriber.reception_share = share);
            }
            // A request of a closed link may concern a transmission that its successor has had too.
            Some(GroupMessage::RepairRequest(request)) if link.connection.close_reason().is_none() => {
                let (job, turn) = self.state.lock().history.answer_request(link.peer, &request)?;
                link.outbox.push_beam_job(job, turn);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns `None` while the group has no socket.
    pub fn get_snapshot(&self) -> Option<GroupSnapshot> {
        let state = self.state.lock();
        state.channel.as_ref()?;
        let members = state.subscribers.iter().filter(|(_, subscriber)| subscriber.reception_share > 0.0);
        Some(GroupSnapshot {
            members: members
                .map(|(peer, it)| GroupMember { peer: *peer, reception_share: it.reception_share })
                .collect(),
            unsent_bytes: (state.count_current_bytes() + state.queue.count_bytes()) as u64,
            turn: state.get_turn(),
        })
    }

    pub fn start_multicast(&self, transfer: &Transfer, turn: Turn, receivers: &[Arc<Link>]) {
        let mut state = self.state.lock();
        let bytes_per_node_s = state.beam_rate.unwrap_or_default() / self.reporter.clock.speed();
        state.queue.push_multicast(transfer, turn, receivers, bytes_per_node_s);
        if state.channel.is_none() {
            state.send_by_unicast();
        }
        self.queue_change.notify_one();
    }

    /// Reads the parts that will leave soon. Returns when the node stops.
    pub async fn read_parts(self: Arc<Self>, handle: NodeHandle) {
        loop {
            let Some((key, transfer)) = self.state.lock().queue.select_read() else {
                self.queue_change.notified().await;
                continue;
            };
            let read = handle.run_on_store(move |store| {
                read_content(store, &transfer).map(|bytes| Content { hash: hash_content(&bytes), bytes })
            });
            match read.await {
                Ok(Ok(content)) => {
                    self.state.lock().queue.set_content(key, content);
                    self.packet_loop.notification.notify_one();
                }
                Ok(Err(error)) => {
                    let Some(Part { transfer, receivers, .. }) = self.state.lock().queue.remove_part(key) else {
                        continue;
                    };
                    tracing::warn!(%error, alias = %transfer.item.alias, "skipping an unreadable transfer");
                    self.reporter.submit_command(move |driver| {
                        receivers.iter().for_each(|link| driver.report_failed_transfer(link, transfer.clone()));
                    });
                }
                Err(_) => return,
            }
        }
    }

    /// Returns the earliest time at which [`Self::build_request`] can have a result.
    pub fn get_due_time(&self) -> Option<Instant> {
        let state = self.state.lock();
        Some(state.channel.as_ref()?.get_due_time(state.current.is_some() || state.queue.count_loaded_bytes() > 0))
    }

    /// Returns what the group asks of the beam, under the satellite's own id.
    pub fn build_request(&self, now: Instant) -> Option<BeamRequest> {
        let state = &mut *self.state.lock();
        let (content_bytes, turn) = (state.count_current_bytes() + state.queue.count_loaded_bytes(), state.get_turn());
        let links = state.subscribers.values().map(|subscriber| &*subscriber.link);
        let waiting = state.channel.as_mut()?.count_waiting_bytes(now, content_bytes, links);
        let (peer, allowed) = (self.network.node, LaneBytes::default());
        (waiting.sum_bytes() > 0.0).then_some(BeamRequest {
            peer,
            waiting,
            capacity_bytes: f64::INFINITY,
            turn,
            allowed,
        })
    }

    /// Sends what the beam has `allowed`, and returns its wire bytes.
    pub fn send_datagrams(&self, allowed: LaneBytes) -> usize {
        let state = &mut *self.state.lock();
        let Some(mut channel) = state.channel.take() else { return 0 };
        let (probe_bytes, mut wire_bytes) = (channel.send_probes(allowed.urgent, &mut state.counters), 0);
        while (wire_bytes as f64) < allowed.payload {
            let Some(mut current) = state.current.take().or_else(|| {
                self.queue_change.notify_one();
                state.start_transmission(channel.get_symbol_bytes())
            }) else {
                break;
            };
            let (unsent, symbol_bytes) = (&current.content[current.sent_bytes..], current.notice.symbol_bytes as usize);
            let sent =
                channel.send_symbols(unsent, symbol_bytes, allowed.payload - wire_bytes as f64, &mut state.counters);
            current.sent_bytes += sent.content_bytes;
            current.wire_bytes += sent.wire_bytes;
            wire_bytes += sent.wire_bytes;
            if current.sent_bytes < current.content.len() {
                state.current = Some(current);
            } else {
                self.finish_transmission(current, &mut state.history);
            }
        }
        state.channel = Some(channel);
        probe_bytes + wire_bytes
    }

    fn finish_transmission(&self, current: CurrentTransmission, history: &mut History) {
        let CurrentTransmission { part, notice, content, wire_bytes, started_real_us, .. } = current;
        let peers = Vec::from_iter(part.receivers.iter().map(|link| link.peer));
        let (transmission, wire_bytes) = (notice.first_number, wire_bytes as u64);
        self.reporter.log_events([NodeEvent::MulticastSent {
            transmission,
            peers: peers.clone(),
            wire_bytes,
            started_real_us,
        }]);
        part.receivers.iter().for_each(|link| send_message(link, GroupMessage::Notice(notice.clone())));
        history.push_transmission(Transmission::new(part.transfer, part.turn.to_repair(), notice, &peers), content);
    }
}
