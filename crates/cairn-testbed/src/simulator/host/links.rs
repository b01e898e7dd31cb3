//! A host's end of its links. Each end owns the direction in which it sends.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cairn_core::beam::{Turn, compute_ack_interval_ms};
use cairn_core::driver::{Event, MIN_AIR_TIME_SHARE, Transfer};
use cairn_core::inspection::decode_forecast;
use cairn_core::lanes::LaneBytes;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::frame::{get_frame_bytes, validate_range};
use cairn_model::item::Item;
use cairn_model::message::MAX_MESSAGE_BYTES;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, get_header_bytes};
use cairn_model::storage::StorageClass;
use cairn_model::transfer::Priority;

use super::disk::DiskOperation;
use super::multicast::ReceptionMeter;
use super::{Host, Transmission};
use crate::run::{Arrival, Departure};
use crate::simulator::Defect;
use crate::simulator::catalog::get_observation_index;
use crate::simulator::connection::{Connection, get_idle_timeout_s};
use crate::simulator::scheduler::compute_delivery_s;
use crate::simulator::transmitter::{MessageBatch, SentMessages, SentTransfer, Transmitter};

/// The air time that one call of `poll_transfers` fills.
const CREDIT_S: f64 = 1.0;
/// The delay before a link is polled again after an empty result, so that virtual time always advances.
const REPOLL_DELAY_S: f64 = 0.01;
/// What acknowledgements and replies take of a half-duplex link whose other direction has a backlog.
const IDLE_AIR_TIME_SHARE: f64 = 0.05;
const MESSAGE_PREFIX_BYTES: usize = 4;
const RECEPTION_REPORT_BYTES: usize = 16;
/// Bounds how long a message waits for the later ones of its batch.
const MAX_MESSAGE_BATCH_BYTES: usize = 8192;

/// The latest messages of one `poll_actions`, which a later one to the same peer and lane may still join.
pub struct PendingMessages {
    receiver: NodeId,
    is_bulk: bool,
    batch: MessageBatch,
}

pub enum LinkInput {
    Messages(MessageBatch),
    Transfers(Vec<SentTransfer>),
    /// The prefix of the transfer that the cut interrupted.
    InterruptedTransfer(Box<SentTransfer>),
    /// The share of a half-duplex link that the peer tries to use. The node does not learn of it.
    PeerShare(f64),
    /// A robot's share of the datagrams of a multicast group. Zero once it has left the group.
    Reception(f32),
    /// The host's own timers.
    BatchEnded,
    HeadersSent,
    IdleTimeout,
}

pub struct Link<'a> {
    pub transmitter: Transmitter<'a>,
    reception: ReceptionMeter,
    /// From `TransfersReady` until `poll_transfers` returns nothing.
    has_transfers: bool,
    next_poll_s: f64,
    /// When the pending [`LinkInput::BatchEnded`] is due. Earlier ones have been superseded by a change of rate.
    timer_s: Option<f64>,
    own_share: f64,
    peer_share: f64,
    /// The aliases whose incoming transfers are not stored.
    pub discarded: AliasSet,
}

impl Link<'_> {
    pub fn get_connection(&self) -> &Connection {
        self.transmitter.connection
    }

    /// When the two ends together ask for more than the air time, it is divided in proportion.
    fn apply_shares(&mut self, now_s: f64) {
        let min_total = if self.has_free_access() { 0.0 } else { 1.0 };
        self.transmitter.set_air_time_share(now_s, self.own_share / (self.own_share + self.peer_share).max(min_total));
    }

    /// Returns whether the link is half duplex without the nodes' knowledge. No sender then limits itself to a share.
    fn has_free_access(&self) -> bool {
        let contact = &self.transmitter.connection.contact;
        contact.is_half_duplex && !contact.is_published
    }
}

impl<'a> Host<'a> {
    pub(super) fn open_link(&mut self, connection: &'a Connection) {
        let peer = connection.contact.get_peer(self.id);
        let is_on_beam = self.environment.scenario.find_beam(self.id, peer).is_some();
        let mut transmitter = Transmitter::new(connection, self.id, is_on_beam);
        // Only a restarted satellite cannot know what it has spent. The checker reports any other that overspends.
        if self.faults.started_s > connection.contact.start_s {
            transmitter.limit_volume(self.recorder.get_wire_bytes(connection.contact_index, self.id));
        }
        let link = Link {
            transmitter,
            reception: ReceptionMeter::default(),
            has_transfers: false,
            next_poll_s: 0.0,
            timer_s: None,
            own_share: 0.5,
            peer_share: 0.5,
            discarded: AliasSet::new(),
        };
        if self.links.insert(peer, link).is_some() {
            self.pass_event(Event::LinkClosed { peer });
        }
        self.link_opened_s = self.now_s;
        self.activate_beam_link(peer);
        self.set_reception_share(peer, 0.0);
        self.recorder.record_link_opened(connection.contact_index);
        self.pass_event(Event::LinkOpened { peer });
        self.schedule_tick();
    }

    /// Ends the link silently: the node learns of it after the idle timeout.
    pub(super) fn cut_link(&mut self, connection: &'a Connection) {
        // Most nodes are now idle for long, and a pass leaves 50 KB here.
        self.actions.shrink_to_fit();
        let Some(Link { transmitter, .. }) = self.find_link(connection) else { return };
        let interrupted = transmitter.cut_link();
        let (wire_bytes, first_payload_s) = (transmitter.wire_bytes, transmitter.first_payload_s);
        self.recorder.record_wire_bytes(connection.contact_index, self.id, wire_bytes as u64);
        if let Some(time_s) = first_payload_s {
            self.recorder.record_first_payload(connection.contact_index, self.id, time_s);
        }
        let peer = connection.contact.get_peer(self.id);
        self.deliver_sent(peer);
        self.activate_beam_link(peer);
        let timeout_s = self.now_s + connection.get_delay_s() + get_idle_timeout_s(&connection.contact);
        self.link_inputs.push(timeout_s, (connection, LinkInput::IdleTimeout));
        if let Some(prefix) = interrupted {
            self.transmit_input(connection, timeout_s, LinkInput::InterruptedTransfer(Box::new(prefix)));
        }
    }

    pub(super) fn handle_link_input(&mut self, connection: &'a Connection, input: LinkInput) -> Result<()> {
        if connection.open_s < self.faults.started_s {
            // The connection belonged to an earlier process.
            return Ok(());
        }
        let (peer, now_s) = (connection.contact.get_peer(self.id), self.now_s);
        match (input, self.find_link(connection)) {
            (LinkInput::Transfers(batch), link) => {
                if link.is_some() {
                    let stream_bytes = batch.iter().map(|sent| sent.transfer.range.len()).sum();
                    let duration_s =
                        batch.iter().map(|sent| sent.end_s - sent.start_s - connection.get_delay_s()).sum();
                    self.send_acks(peer, stream_bytes, duration_s);
                }
                self.write_transfers(connection, None, batch);
            }
            (LinkInput::InterruptedTransfer(prefix), _) => {
                self.write_transfers(connection, Some(StorageClass::Cache), vec![*prefix])
            }
            (_, None) => {}
            (LinkInput::Messages(batch), Some(_)) => {
                self.send_acks(peer, batch.stream_bytes, 0.0);
                self.faults.has_heard_peer = true;
                for bytes in batch.messages {
                    self.plant_message_defect(&bytes);
                    self.pass_event(Event::Message { peer, bytes });
                }
            }
            (LinkInput::PeerShare(share), Some(link)) => {
                link.peer_share = share;
                link.apply_shares(now_s);
                self.service_link(peer)?;
            }
            (LinkInput::BatchEnded, Some(link)) => {
                if link.timer_s.take_if(|timer_s| *timer_s <= now_s).is_some() {
                    self.service_link(peer)?;
                }
            }
            (LinkInput::Reception(share), Some(_)) => self.set_reception_share(peer, share),
            (LinkInput::HeadersSent, Some(_)) => self.pass_event(Event::HeadersSent { peer }),
            (LinkInput::IdleTimeout, Some(_)) => {
                self.links.remove(&peer);
                self.set_reception_share(peer, 0.0);
                self.pass_event(Event::LinkClosed { peer });
            }
        }
        Ok(())
    }

    /// Acknowledges `stream_bytes` that `peer` delivered over `duration_s`.
    fn send_acks(&mut self, peer: NodeId, stream_bytes: usize, duration_s: f64) {
        let link_count = self.links.len();
        let Some(Link { transmitter, .. }) = self.links.get_mut(&peer) else { return };
        match &mut self.beam {
            Some(beam) if transmitter.is_on_beam => {
                let interval_s = compute_ack_interval_ms(link_count, beam.rate() / 1000.0) / 1000.0;
                transmitter.send_held_acks(self.now_s, stream_bytes, duration_s, interval_s);
                beam.activate_link(peer);
            }
            _ => transmitter.send_acks(self.now_s, stream_bytes, duration_s),
        }
    }

    /// Runs once a second. A satellite sends the probes of its multicast group, and a robot reports what it hears of them.
    pub(super) fn probe_groups(&mut self) {
        let (now_s, scenario) = (self.now_s, self.environment.scenario);
        let is_working =
            |link: &Link| link.get_connection().open_s + 0.5 < now_s && now_s < link.get_connection().cut_s;
        if let Some(beam) = &mut self.beam
            && self.links.values().any(|link| link.transmitter.is_on_beam && is_working(link))
        {
            beam.add_probes();
        }
        if self.role != Role::Robot || scenario.beams.is_empty() {
            return;
        }
        let budget = self.node.as_ref().and_then(|node| node.get_download_budget(self.clock));
        let mut reports = Vec::new();
        for (peer, link) in self.links.iter_mut().filter(|(_, link)| is_working(link)) {
            let share = if budget.is_some_and(|budget| budget.bytes_per_day.is_some()) {
                link.reception.leave_group()
            } else if let Some(beam) = scenario.find_beam(*peer, self.id).filter(|beam| beam.is_multicast) {
                let probability = link.transmitter.compute_peer_reception_share(now_s - 0.5..now_s);
                link.reception.add_sample(beam.down_bps as f64 / 8.0, probability, &mut self.random)
            } else {
                None
            };
            if let Some(share) = share {
                let sent_s = link.transmitter.send_urgent(now_s, RECEPTION_REPORT_BYTES);
                reports.push((link.transmitter.connection, sent_s, share));
            }
        }
        for (connection, sent_s, share) in reports {
            self.transmit_input(connection, sent_s + connection.get_delay_s(), LinkInput::Reception(share));
        }
    }

    /// Returns whether the link to `peer` is on the beam, which then serves it at its next tick.
    fn activate_beam_link(&mut self, peer: NodeId) -> bool {
        let is_on_beam = || self.links.get(&peer).is_some_and(|link| link.transmitter.is_on_beam);
        self.beam.as_mut().filter(|_| is_on_beam()).map(|beam| beam.activate_link(peer)).is_some()
    }

    /// Sends the bytes that the beam has `allowed` the link to `peer` in `period`.
    pub(super) fn send_on_beam(&mut self, peer: NodeId, period: Range<f64>, allowed: LaneBytes) {
        self.links.entry(peer).and_modify(|link| link.transmitter.send_on_beam(period, allowed));
        self.deliver_sent(peer);
        self.contend_for_air_time(peer);
    }

    /// Sends the message of an [`cairn_core::driver::Action::SendHeaders`].
    pub(super) fn send_padded_message(&mut self, peer: NodeId, bytes: Bytes, padding_bytes: usize) -> Result<()> {
        self.send_message(peer, bytes, true, padding_bytes)?;
        self.pending_messages.iter_mut().for_each(|pending| pending.batch.has_headers = true);
        Ok(())
    }

    /// Sends `bytes`, and charges the link for `padding_bytes` more.
    pub(super) fn send_message(
        &mut self,
        peer: NodeId,
        bytes: Bytes,
        is_bulk: bool,
        padding_bytes: usize,
    ) -> Result<()> {
        let message_bytes = bytes.len() + padding_bytes;
        ensure!(message_bytes <= MAX_MESSAGE_BYTES, "a message of {message_bytes} bytes exceeds {MAX_MESSAGE_BYTES}");
        if self.role == Role::Robot
            && let Some(targets) = decode_forecast(self.id, &bytes)
        {
            self.recorder.record_forecast(self.environment.scenario, self.now_s, &targets);
        }
        let stream_bytes = MESSAGE_PREFIX_BYTES + message_bytes;
        let can_join = |pending: &PendingMessages| {
            (pending.receiver, pending.is_bulk) == (peer, is_bulk)
                && pending.batch.stream_bytes + stream_bytes <= MAX_MESSAGE_BATCH_BYTES
        };
        if !self.pending_messages.as_ref().is_some_and(can_join) {
            self.flush_messages();
        }
        let empty = PendingMessages { receiver: peer, is_bulk, batch: MessageBatch::default() };
        let batch = &mut self.pending_messages.get_or_insert(empty).batch;
        batch.messages.push(self.environment.record_pool.intern_message(bytes));
        batch.stream_bytes += stream_bytes;
        Ok(())
    }

    pub(super) fn flush_messages(&mut self) {
        let Some(PendingMessages { receiver, is_bulk, batch }) = self.pending_messages.take() else { return };
        let now_s = self.now_s;
        let link = self.links.get_mut(&receiver).filter(|link| now_s < link.transmitter.connection.cut_s);
        let Some(Link { transmitter, .. }) = link else { return };
        let connection = transmitter.connection;
        let traffic = &mut self.summary.traffic[self.environment.scenario.get_role(receiver) as usize];
        traffic.message_count += batch.messages.len() as u64;
        traffic.control_bytes += batch.stream_bytes as u64;
        if is_bulk && !transmitter.is_bulk_negligible(now_s, batch.stream_bytes) {
            transmitter.send_bulk(now_s, batch);
            self.set_link_timer(receiver);
        } else if transmitter.is_on_beam {
            transmitter.queue_urgent(now_s, batch);
            self.activate_beam_link(receiver);
        } else {
            let sent_s = transmitter.send_urgent(now_s, batch.stream_bytes);
            self.deliver_messages(connection, SentMessages { batch, sent_s });
        }
    }

    fn deliver_messages(&mut self, connection: &'a Connection, SentMessages { batch, sent_s }: SentMessages) {
        let peer = connection.contact.get_peer(self.id);
        let Some(Link { transmitter, .. }) = self.links.get_mut(&peer) else { return };
        let arrival_s = transmitter.draw_arrival_s(sent_s, batch.stream_bytes, &mut self.random);
        if batch.has_headers {
            self.link_inputs.push(sent_s.max(self.now_s), (connection, LinkInput::HeadersSent));
        }
        self.transmit_input(connection, arrival_s, LinkInput::Messages(batch));
    }

    pub(super) fn resume_transfers(&mut self, peer: NodeId) -> Result<()> {
        let Some(link) = self.find_working_link(peer) else { return Ok(()) };
        if link.transmitter.is_on_beam {
            self.beam.iter_mut().for_each(|beam| beam.resume_polling());
            return Ok(());
        }
        link.has_transfers = true;
        if link.transmitter.has_payload() { Ok(()) } else { self.service_link(peer) }
    }

    pub(super) fn set_air_time_share(&mut self, peer: NodeId, share: f64) -> Result<()> {
        let (now_s, share) = (self.now_s, share.clamp(MIN_AIR_TIME_SHARE, 1.0 - MIN_AIR_TIME_SHARE));
        if let Some(link) = self.find_working_link(peer)
            && link.transmitter.connection.contact.is_half_duplex
        {
            link.own_share = share;
            link.apply_shares(now_s);
            let connection = link.transmitter.connection;
            self.transmit_input(connection, now_s, LinkInput::PeerShare(share));
        }
        self.service_link(peer)
    }

    /// Delivers the completed transfers and bulk messages, refills an empty queue, and sets the link's timer.
    fn service_link(&mut self, peer: NodeId) -> Result<()> {
        let now_s = self.now_s;
        let Some(Link { transmitter, .. }) = self.find_working_link(peer) else { return Ok(()) };
        transmitter.advance_to(now_s);
        self.deliver_sent(peer);
        let Some(link) = self.links.get_mut(&peer) else { return Ok(()) };
        link.timer_s = None;
        if !link.transmitter.has_payload() && link.has_transfers && link.next_poll_s <= now_s {
            self.poll_transfers(peer)?;
        }
        self.set_link_timer(peer);
        Ok(())
    }

    fn deliver_sent(&mut self, peer: NodeId) {
        let Some(Link { transmitter, .. }) = self.links.get_mut(&peer) else { return };
        let (connection, sent) = (transmitter.connection, std::mem::take(&mut transmitter.sent));
        let sent_messages = std::mem::take(&mut transmitter.sent_messages);
        self.deliver_transfers(connection, sent);
        sent_messages.into_iter().for_each(|messages| self.deliver_messages(connection, messages));
    }

    /// With free access, a direction takes the air time that the other leaves, and half of it if both have a backlog.
    fn contend_for_air_time(&mut self, peer: NodeId) {
        let now_s = self.now_s;
        let Some(link) = self.find_working_link(peer).filter(|link| link.has_free_access()) else { return };
        let has_backlog =
            link.has_transfers || link.transmitter.has_payload() || link.transmitter.compute_bulk_end_s().is_finite();
        let share = if has_backlog { 1.0 } else { IDLE_AIR_TIME_SHARE };
        if std::mem::replace(&mut link.own_share, share) != share {
            link.apply_shares(now_s);
            let connection = link.transmitter.connection;
            self.transmit_input(connection, now_s, LinkInput::PeerShare(share));
        }
    }

    /// Moves the link's timer forward to when it next needs [`Self::service_link`].
    fn set_link_timer(&mut self, peer: NodeId) {
        self.contend_for_air_time(peer);
        if self.activate_beam_link(peer) {
            return;
        }
        let Some(link) = self.links.get_mut(&peer) else { return };
        let transmitter = &link.transmitter;
        let payload_s = match !transmitter.has_payload() && link.has_transfers {
            true => link.next_poll_s.max(self.now_s),
            false => transmitter.compute_batch_end_s(),
        };
        let timer_s = payload_s.min(transmitter.compute_bulk_end_s());
        if timer_s < link.timer_s.unwrap_or(f64::INFINITY) {
            link.timer_s = Some(timer_s);
            self.link_inputs.push(timer_s, (transmitter.connection, LinkInput::BatchEnded));
        }
    }

    fn poll_transfers(&mut self, peer: NodeId) -> Result<()> {
        let (Some(node), Some(link)) = (&mut self.node, self.links.get_mut(&peer)) else { return Ok(()) };
        let mut transfers = Vec::new();
        let credit_bytes = link.transmitter.compute_credit_bytes(self.now_s, CREDIT_S);
        node.poll_transfers(self.clock, peer, credit_bytes, 0, &mut transfers);
        self.needs_poll = true;
        if transfers.is_empty() {
            (link.has_transfers, link.next_poll_s) = (false, self.now_s + REPOLL_DELAY_S);
        }
        if self.has_defect(Defect::ReverseSendOrder) {
            transfers.reverse();
        }
        transfers.into_iter().try_for_each(|transfer| self.start_transfer(peer, transfer, Turn::default()))
    }

    /// Reads the polled `transfer`, and queues it on the link to `peer`.
    pub(super) fn start_transfer(&mut self, peer: NodeId, transfer: Transfer, turn: Turn) -> Result<()> {
        if self.read_transfer(peer, &transfer, false)? {
            let frame_bytes = self.compute_frame_bytes(&transfer.item);
            if let Some(link) = self.links.get_mut(&peer) {
                link.transmitter.send_transfer(self.now_s, transfer, turn, frame_bytes);
            }
        }
        Ok(())
    }

    /// Records the departure of the polled `transfer` to `peer`. Returns false, and tells the node, if its read fails.
    pub(super) fn read_transfer(&mut self, peer: NodeId, transfer: &Transfer, is_multicast: bool) -> Result<bool> {
        let Some(contact) = self.links.get(&peer).map(|link| link.get_connection().contact_index) else {
            return Ok(false);
        };
        self.summary.traffic[self.environment.scenario.get_role(peer) as usize].transfer_count += 1;
        let Transfer { item, range, .. } = transfer;
        validate_range(range, item.size_bytes)?;
        let observation = get_observation_index(item);
        if !self.verify_payload(item) || self.store.count_held_bytes(observation, range) < range.end - range.start {
            self.summary.failed_read_count += 1;
            self.pass_event(Event::TransferFailed { peer, transfer: transfer.clone() });
            return Ok(false);
        }
        let departure = Departure::new(contact, observation, self.now_s, self.clock, transfer);
        self.recorder.record_departure(Departure { is_multicast, ..departure });
        Ok(true)
    }

    pub(super) fn compute_frame_bytes(&self, item: &Item) -> usize {
        let (scenario, source) = (self.environment.scenario, item.alias.stream.source());
        let kind = scenario.settings.model.get_kind(item.kind).map_or("", |kind| &kind.name);
        let header_bytes = get_header_bytes(scenario.get_name(source), kind, DEFAULT_MEDIA_TYPE, "");
        get_frame_bytes(header_bytes, item.size_bytes)
    }

    /// `storage_class` replaces that of each transfer's class.
    fn write_transfers(
        &mut self,
        connection: &Connection,
        storage_class: Option<StorageClass>,
        mut batch: Vec<SentTransfer>,
    ) {
        if let Some(link) = self.find_link(connection).filter(|link| !link.discarded.is_empty()) {
            batch.retain(|sent| !link.discarded.contains(sent.transfer.item.alias));
        }
        let (contact, sender) = (connection.contact_index, connection.contact.get_peer(self.id));
        for SentTransfer { transfer: Transfer { item, range, priority, .. }, start_s, end_s, transmission } in batch {
            let (Priority { class, score, .. }, observation) = (priority, get_observation_index(&item));
            let arrival = Arrival {
                contact,
                sender,
                observation,
                start_s,
                end_s,
                range,
                duplicate_bytes: 0,
                class,
                score,
                transmission,
            };
            let class = storage_class.unwrap_or(class.get_storage_class(self.role));
            self.start_disk_operation(DiskOperation::Receive { item, class, arrival });
        }
    }

    pub(super) fn deliver_transfers(&mut self, connection: &'a Connection, batch: Vec<SentTransfer>) {
        if let Some(last) = batch.last() {
            self.transmit_input(connection, last.end_s, LinkInput::Transfers(batch));
        }
    }

    fn transmit_input(&mut self, connection: &'a Connection, arrival_s: f64, input: LinkInput) {
        let time_s = compute_delivery_s(connection, self.now_s, arrival_s);
        self.outbox.push_back(Transmission {
            receiver: connection.contact.get_peer(self.id),
            time_s,
            connection,
            input,
        });
    }

    /// Returns the link of `connection` unless it was closed or replaced.
    pub(super) fn find_link(&mut self, connection: &Connection) -> Option<&mut Link<'a>> {
        let link = self.links.get_mut(&connection.contact.get_peer(self.id));
        link.filter(|link| std::ptr::eq(link.transmitter.connection, connection))
    }

    /// Returns the link to `peer` unless it is cut.
    fn find_working_link(&mut self, peer: NodeId) -> Option<&mut Link<'a>> {
        self.links.get_mut(&peer).filter(|link| self.now_s < link.transmitter.connection.cut_s)
    }
}
