//! Turns the nodes' event logs and final stores into a [`History`].
//!
//! A node logs a change after it is durable, so a kill can fall between the two. Such a change is recorded at the
//! time of the kill, but only if a later fact proves that it happened.

use cairn_model::alias::{Alias, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::ByteRange;
use cairn_model::storage::StorageClass;
use cairn_model::transfer::Priority;
use cairn_node::event_log::{LoggedEvent, NodeEvent};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Catalog;
use super::merge::NodeLog;
use crate::emulator::ScenarioClock;
use crate::run::{Arrival, Departure, HeaderArrival, History, NodeRecorder, PutStatus, RunSettings, convert_node_time};
use crate::scenario::Scenario;

/// A transfer as its sender logged it.
struct SentTransfer {
    sender: NodeId,
    range: ByteRange,
    departure: Departure,
}

impl SentTransfer {
    fn get_key(&self) -> (NodeId, u32) {
        (self.sender, self.departure.observation)
    }
}

/// What the replay of one node needs from the schedule and from the other nodes' logs.
struct FleetIndex<'a> {
    scenario: &'a Scenario,
    catalog: &'a Catalog,
    clock: ScenarioClock,
    /// Bounds the difference between two hosts' clocks.
    tolerance_s: f64,
    /// Contact indexes by start time, under both orders of each pair.
    contacts: FxHashMap<(NodeId, NodeId), Vec<u32>>,
    observations: FxHashMap<Alias, u32>,
    /// By the receiver's index, in order of departure.
    transfers: Vec<Vec<SentTransfer>>,
    /// By sender and number: when a multicast began. The numbers repeat after a restart.
    multicast_times_s: FxHashMap<(NodeId, u64), Vec<f64>>,
}

impl<'a> FleetIndex<'a> {
    fn new(
        scenario: &'a Scenario,
        catalog: &'a Catalog,
        clock: ScenarioClock,
        tolerance_s: f64,
        logs: &[NodeLog],
    ) -> Self {
        let transfers = logs.iter().map(|_| Vec::new()).collect();
        let mut index = Self {
            scenario,
            catalog,
            clock,
            tolerance_s,
            contacts: Default::default(),
            observations: Default::default(),
            transfers,
            multicast_times_s: Default::default(),
        };
        for (contact, row) in (0..).zip(&scenario.contacts) {
            for pair in [(row.node_a, row.node_b), (row.node_b, row.node_a)] {
                index.contacts.entry(pair).or_default().push(contact);
            }
        }
        for (node, log) in scenario.iter_nodes().zip(logs) {
            for line in &log.events {
                if let NodeEvent::PutStored { id_prefix, alias } | NodeEvent::TransferPolled { id_prefix, alias, .. } =
                    line.event
                {
                    index.observations.extend(catalog.find_by_prefix(id_prefix).map(|row| (alias, row)));
                }
                if let NodeEvent::MulticastSent { transmission, started_real_us, .. } = line.event {
                    let times_s = index.multicast_times_s.entry((node, transmission)).or_default();
                    times_s.push(clock.to_time_s(started_real_us));
                }
                if let Some((receiver, transfer)) = index.parse_transfer(node, line) {
                    index.transfers[receiver.index()].push(transfer);
                }
            }
        }
        for transfers in &mut index.transfers {
            transfers.sort_by(|left, right| left.departure.time_s.total_cmp(&right.departure.time_s));
        }
        index
    }

    /// Returns the pair's latest contact that had started at `time_s`: nodes notice a silent close only later.
    fn find_contact(&self, node: NodeId, peer: NodeId, time_s: f64) -> Option<u32> {
        let (contacts, rows) = (self.contacts.get(&(node, peer))?, &self.scenario.contacts);
        let get_row = |index: usize| &rows[contacts[index] as usize];
        let index = contacts.partition_point(|contact| rows[*contact as usize].start_s <= time_s).saturating_sub(1);
        // A host whose clock is behind sees a contact open early.
        let is_next = index + 1 < contacts.len()
            && get_row(index + 1).start_s - time_s < self.tolerance_s.min(time_s - get_row(index).end_s);
        Some(contacts[index + usize::from(is_next)])
    }

    /// Returns when the multicast `transmission` of `sender` began, which was complete at a receiver at `end_s`.
    fn find_multicast_start_s(&self, sender: NodeId, transmission: u64, end_s: f64) -> Option<f64> {
        let times_s = self.multicast_times_s.get(&(sender, transmission))?;
        times_s.iter().copied().rfind(|time_s| *time_s <= end_s + self.tolerance_s)
    }

    /// Returns the receiver and the transfer if `line` is the departure of one of the scenario's observations.
    fn parse_transfer(&self, sender: NodeId, line: &LoggedEvent) -> Option<(NodeId, SentTransfer)> {
        let NodeEvent::TransferPolled {
            peer,
            id_prefix,
            ref range,
            priority,
            ranked_at,
            eligible_at,
            is_multicast,
            ..
        } = line.event
        else {
            return None;
        };
        let time_s = self.clock.to_time_s(line.real_us);
        let (contact, observation) =
            (self.find_contact(sender, peer, time_s)?, self.catalog.find_by_prefix(id_prefix)?);
        let to_seconds = |time| convert_node_time(time, line.node_time, time_s);
        let (ranked_s, eligible_s) = (to_seconds(ranked_at), eligible_at.map(to_seconds));
        let departure = Departure {
            contact,
            observation,
            time_s,
            priority,
            ranked_s,
            eligible_s,
            size_bytes: range.len() as u32,
            is_multicast,
        };
        Some((peer, SentTransfer { sender, range: range.clone(), departure }))
    }
}

/// A write that began and was not logged.
#[derive(Clone, Copy)]
enum PendingWrite<'a> {
    Put,
    Transfer(&'a SentTransfer),
}

struct NodeReplay<'a> {
    index: &'a FleetIndex<'a>,
    node: NodeId,
    recorder: &'a mut NodeRecorder,
    exit_times_s: &'a [f64],
    /// The transfers to this node that depart after the event being replayed.
    future_transfers: &'a [SentTransfer],
    /// The latest transfer to this node of each sender and observation.
    latest_transfers: FxHashMap<(NodeId, u32), &'a SentTransfer>,
    /// The sender and observation of each of `future_transfers` that has already arrived.
    early_arrivals: FxHashSet<(NodeId, u32)>,
    pending_writes: FxHashMap<u32, PendingWrite<'a>>,
    /// When each observation that the log shows in custody entered it.
    custody_times_s: FxHashMap<u32, f64>,
    /// On a station: every alias that was whole there.
    archived_aliases: FxHashSet<Alias>,
}

impl<'a> NodeReplay<'a> {
    fn advance_to(&mut self, time_s: f64) {
        let due_count = self.future_transfers.partition_point(|transfer| transfer.departure.time_s <= time_s);
        for transfer in self.future_transfers.split_off(..due_count).unwrap_or_default() {
            self.latest_transfers.insert(transfer.get_key(), transfer);
            if !self.early_arrivals.remove(&transfer.get_key()) {
                self.pending_writes.insert(transfer.departure.observation, PendingWrite::Transfer(transfer));
            }
        }
    }

    /// If the sender's host has a clock that is ahead, its log shows the departure after the arrival at `time_s`.
    fn match_transfer(&mut self, key: (NodeId, u32), offset: u32, time_s: f64) -> Option<&'a SentTransfer> {
        let (latest, latest_s) = (self.latest_transfers.get(&key).copied(), time_s + self.index.tolerance_s);
        if latest.is_some() && self.pending_writes.contains_key(&key.1) {
            return latest;
        }
        let mut imminent = self.future_transfers.iter().take_while(|transfer| transfer.departure.time_s <= latest_s);
        let early = imminent.find(|transfer| transfer.get_key() == key && transfer.range.start == offset);
        self.early_arrivals.extend(early.map(SentTransfer::get_key));
        early.or(latest)
    }

    /// Returns `None` for an event that concerns no observation or contact of the scenario.
    fn replay_event(&mut self, line: &LoggedEvent) -> Option<()> {
        let (index, node, clock) = (self.index, self.node, self.index.clock);
        let time_s = clock.to_time_s(line.real_us);
        let find_observation = |alias| index.observations.get(&alias).copied();
        self.advance_to(time_s);
        match line.event {
            NodeEvent::Started | NodeEvent::LinkClosed { .. } | NodeEvent::GroupKeySent { .. } => {}
            NodeEvent::LinkOpened { peer } => self.recorder.record_link_opened(index.find_contact(node, peer, time_s)?),
            NodeEvent::TransferPolled { .. } => {
                let departure = index.parse_transfer(node, line)?.1.departure;
                self.confirm_write(departure.observation, time_s);
                self.recorder.record_departure(departure);
            }
            NodeEvent::MulticastSent { ref peers, wire_bytes, started_real_us, .. } => {
                let start_s = clock.to_time_s(started_real_us);
                for contact in peers.iter().filter_map(|peer| index.find_contact(node, *peer, start_s)) {
                    // A satellite notices the end of a contact only later.
                    let end_s = index.scenario.contacts[contact as usize].end_s;
                    let share = if time_s <= end_s { 1.0 } else { (end_s - start_s).max(0.0) / (time_s - start_s) };
                    self.recorder.record_wire_bytes(contact, node, (share * wire_bytes as f64) as u64);
                }
            }
            NodeEvent::FirstPayloadReceived { peer } => {
                self.recorder.record_first_payload(index.find_contact(node, peer, time_s)?, peer, time_s);
            }
            NodeEvent::RangeStored {
                peer,
                alias,
                ref range,
                is_complete,
                is_duplicate,
                first_byte_real_us,
                last_byte_real_us,
                transmission,
                ..
            } => {
                let is_archived = is_complete && index.scenario.get_role(node) == Role::Station;
                if is_archived && !self.archived_aliases.insert(alias) && !is_duplicate {
                    // The station lost its copy without noticing, and its recovery must not hide that.
                    self.recorder.record_lost(time_s, find_observation(alias)?);
                }
                let transfer = self.match_transfer((peer, find_observation(alias)?), range.start, time_s)?;
                let [start_s, end_s] = [first_byte_real_us, last_byte_real_us].map(|real_us| clock.to_time_s(real_us));
                let multicast_s = transmission.and_then(|number| index.find_multicast_start_s(peer, number, end_s));
                let period_s = multicast_s.map_or([start_s, end_s], |start_s| [start_s, end_s.max(start_s)]);
                let duplicate_bytes = if is_duplicate { range.len() as u32 } else { 0 };
                let arrival = Arrival {
                    range: range.clone(),
                    duplicate_bytes,
                    transmission,
                    ..self.build_arrival(transfer, period_s)
                };
                self.record_reception(time_s, arrival, is_complete);
            }
            NodeEvent::HeadersStored { peer, arrived_real_us, ref aliases } => {
                self.record_headers(peer, clock.to_time_s(arrived_real_us), aliases)?;
            }
            NodeEvent::PutStored { alias, .. } => {
                self.record_stored(time_s, find_observation(alias)?, true, StorageClass::Custody);
            }
            NodeEvent::Released { alias } => self.record_release(time_s, find_observation(alias)?),
            NodeEvent::ReturnedToCustody { alias } => {
                self.custody_times_s.insert(find_observation(alias)?, time_s);
                self.recorder.record_class_change(time_s, find_observation(alias)?, StorageClass::Custody);
            }
            NodeEvent::Deleted { alias } => {
                let observation = find_observation(alias)?;
                let custody_s = self.custody_times_s.remove(&observation).unwrap_or(time_s);
                // The store deletes only from the cache, so an exit in between hid the release.
                if let Some(exit_s) = self.exit_times_s.iter().rfind(|exit_s| (custody_s..time_s).contains(exit_s)) {
                    self.record_release(*exit_s, observation);
                }
                self.recorder.record_deleted(time_s, observation);
            }
            NodeEvent::Quarantined { alias } => self.recorder.record_lost(time_s, find_observation(alias)?),
        }
        Some(())
    }

    /// Returns `None` if the scenario has no contact with `sender`.
    fn record_headers(&mut self, sender: NodeId, time_s: f64, aliases: &[(u64, u32)]) -> Option<()> {
        let contact = self.index.find_contact(self.node, sender, time_s)?;
        let row = &self.index.scenario.contacts[contact as usize];
        let time_s = time_s.clamp(row.start_s, row.end_s);
        let aliases = aliases.iter().map(|&(stream, sequence)| Alias { stream: StreamId(stream), sequence });
        for &observation in aliases.filter_map(|alias| self.index.observations.get(&alias)) {
            self.recorder.record_header(HeaderArrival { contact, sender, observation, time_s });
        }
        Some(())
    }

    /// The receiver may read bytes after the link has closed, but the emulator delivered them before.
    fn build_arrival(&self, transfer: &SentTransfer, period_s: [f64; 2]) -> Arrival {
        let (Departure { contact, observation, priority: Priority { class, score, .. }, .. }, sender) =
            (transfer.departure, transfer.sender);
        let contact = self.index.find_contact(self.node, sender, period_s[1]).unwrap_or(contact);
        let row = &self.index.scenario.contacts[contact as usize];
        let [start_s, end_s] = period_s.map(|time_s| time_s.clamp(row.start_s, row.end_s));
        let range = transfer.range.clone();
        Arrival {
            contact,
            sender,
            observation,
            start_s,
            end_s,
            range,
            duplicate_bytes: 0,
            class,
            score,
            transmission: None,
        }
    }

    fn record_reception(&mut self, time_s: f64, arrival: Arrival, is_complete: bool) {
        let class = arrival.class.get_storage_class(self.index.scenario.get_role(self.node));
        self.record_stored(time_s, arrival.observation, is_complete, class);
        self.recorder.record_arrival(arrival);
    }

    fn record_stored(&mut self, time_s: f64, observation: u32, is_complete: bool, class: StorageClass) {
        self.pending_writes.remove(&observation);
        if class == StorageClass::Custody {
            self.custody_times_s.insert(observation, time_s);
        }
        self.recorder.record_stored(time_s, observation, is_complete, class);
    }

    fn record_release(&mut self, time_s: f64, observation: u32) {
        self.confirm_write(observation, time_s);
        self.custody_times_s.remove(&observation);
        self.recorder.record_class_change(time_s, observation, StorageClass::Cache);
    }

    /// The node held `observation` at `time_s`. Records its pending write, if an exit came between the two.
    fn confirm_write(&mut self, observation: u32, time_s: f64) {
        let Some(&write) = self.pending_writes.get(&observation) else { return };
        let start_s = match write {
            PendingWrite::Put => self.index.scenario.observations[observation as usize].time_s,
            PendingWrite::Transfer(transfer) => transfer.departure.time_s,
        };
        let Some(&exit_s) = self.exit_times_s.iter().find(|exit_s| (start_s..=time_s).contains(exit_s)) else { return };
        match write {
            PendingWrite::Put => self.record_stored(exit_s, observation, true, StorageClass::Custody),
            PendingWrite::Transfer(transfer) => {
                self.record_reception(exit_s, self.build_arrival(transfer, [start_s, exit_s]), true);
            }
        }
    }
}

/// Builds the history of a cluster whose nodes have all exited. `logs` are by node index.
pub(super) fn build_history(
    scenario: &Scenario,
    settings: RunSettings,
    catalog: &Catalog,
    clock: ScenarioClock,
    logs: &[NodeLog],
) -> History {
    let (index, mut history) =
        (FleetIndex::new(scenario, catalog, clock, settings.get_tolerance_s(), logs), History::new(scenario, settings));
    let nodes: Vec<_> = scenario.iter_nodes().collect();
    (&mut history.nodes, nodes, logs)
        .into_par_iter()
        .for_each(|(recorder, node, log)| replay_node(&index, recorder, node, log));
    history
}

fn replay_node(index: &FleetIndex, recorder: &mut NodeRecorder, node: NodeId, log: &NodeLog) {
    let sent_puts = log.puts.iter().filter(|(_, status)| matches!(status, PutStatus::Accepted | PutStatus::Unknown));
    let mut replay = NodeReplay {
        index,
        node,
        recorder,
        exit_times_s: &log.exit_times_s,
        future_transfers: &index.transfers[node.index()],
        latest_transfers: Default::default(),
        early_arrivals: Default::default(),
        pending_writes: sent_puts.map(|(observation, _)| (*observation, PendingWrite::Put)).collect(),
        custody_times_s: Default::default(),
        archived_aliases: Default::default(),
    };
    for line in &log.events {
        replay.replay_event(line);
    }
    replay.advance_to(f64::INFINITY);
    for answer in log.answers.values() {
        let entry_s = index.scenario.visits[answer.visit as usize].entry_s.unwrap_or_default();
        answer.observations.iter().for_each(|observation| replay.confirm_write(*observation, entry_s));
    }
    log.contents.iter().for_each(|observation| replay.confirm_write(*observation, f64::INFINITY));

    recorder.omit_forecasts();
    recorder.record_final_contents(log.contents.iter().copied());
    log.puts.iter().for_each(|(observation, status)| recorder.record_put(*observation, *status));
    log.answers.values().for_each(|answer| recorder.record_answer(answer.clone()));
    log.mismatches.iter().for_each(|mismatch| recorder.record_mismatch(*mismatch));
    let periods = log.downtime_s.iter().map(|period| period.start..period.end.min(index.scenario.settings.duration_s));
    periods.filter(|period| !period.is_empty()).for_each(|period| recorder.record_downtime(period));
}
