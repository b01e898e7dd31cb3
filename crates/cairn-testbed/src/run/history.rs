//! The facts that the simulator and the cluster record during a run.
//!
//! Times are true scenario seconds, not a node's clock. Byte counts are as on the wire, so scaled on a cluster with a
//! payload scale. `observation`, `contact` and `visit` are row indexes of the scenario. Facts may be recorded in any
//! order, except where a method says otherwise. The scenario's faults need no recording.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Region;
use cairn_model::item::ByteRange;
use cairn_model::record_body::{EncodedTarget, decode_region};
use cairn_model::storage::StorageClass;
use cairn_model::transfer::TransferClass;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::beam_order::{BeamOrder, LinkLoad};
use super::header_log::{HeaderArrival, HeaderLog};
use super::loads::ArrivalLog;
use super::packed_log::{PackedLog, SpillFile};
use super::send_order::{Departure, SendOrder};
use super::time_log::TimeLog;
use super::{Answer, BEAM_PERIOD_S, Mismatch, PutStatus, RunSettings, Time};
use crate::scenario::{Availability, Scenario};

/// One recorder per node. [`History::finish`] turns it into a [`super::Run`].
pub struct History {
    pub settings: RunSettings,
    /// By node index. Each is `Send` and independent of the others, so a driver may move them out and put them back.
    pub nodes: Vec<NodeRecorder>,
}

impl History {
    pub fn new(scenario: &Scenario, settings: RunSettings) -> Self {
        let spill_file = Arc::default();
        let availability = Availability::new(scenario, &[]);
        let nodes = scenario.iter_nodes().map(|node| NodeRecorder {
            beam_order: BeamOrder::new(scenario, &availability, &settings, node),
            ..NodeRecorder::new(scenario, &settings, node, &spill_file)
        });
        Self { nodes: nodes.collect(), settings }
    }

    pub fn get_recorder(&mut self, node: NodeId) -> &mut NodeRecorder {
        &mut self.nodes[node.index()]
    }
}

/// A payload, or a range of one, that arrived.
#[derive(Clone, Debug, PartialEq)]
pub struct Arrival {
    pub contact: u32,
    pub sender: NodeId,
    pub observation: u32,
    /// When the first byte left.
    pub start_s: f64,
    /// When the last byte arrived.
    pub end_s: f64,
    pub range: ByteRange,
    /// The bytes of `range` that the receiver already held.
    pub duplicate_bytes: u32,
    pub class: TransferClass,
    pub score: f32,
    /// Equal for the arrivals of one multicast, as are their `start_s` and `range`. It is unique for the sender.
    pub transmission: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EventKind {
    StoredInCustody,
    StoredInCache,
    MovedToCustody,
    MovedToCache,
    Deleted,
    Lost,
    /// A robot sent it to any node, or a satellite sent it to a station.
    Forwarded,
    /// A range that leaves a cached payload incomplete.
    CachedInPart,
}

/// A change to one observation at one node, in 8 bytes.
#[derive(Clone, Copy)]
pub(super) struct StoreEvent {
    observation_and_kind: u32,
    pub time: Time,
}

impl StoreEvent {
    pub fn observation(self) -> u32 {
        self.observation_and_kind >> 4
    }

    pub fn kind(self) -> EventKind {
        use EventKind::*;
        [StoredInCustody, StoredInCache, MovedToCustody, MovedToCache, Deleted, Lost, Forwarded, CachedInPart]
            [self.observation_and_kind as usize & 15]
    }
}

/// Totals for one direction of one contact. The recorders of both ends may hold a part.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub wire_bytes: u64,
    pub new_payload_bytes: u64,
    pub duplicate_payload_bytes: u64,
    pub first_payload_s: Option<f64>,
}

/// An [`Arrival`] at a robot, or from a station at a satellite other than for replication.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub sender: NodeId,
    pub receiver: NodeId,
    pub observation: u32,
    pub started: Time,
    pub size_bytes: u32,
}

/// Collects the facts about one node, in about 4 bytes per change to its store.
pub struct NodeRecorder {
    pub(super) node: NodeId,
    spill_file: Arc<SpillFile>,
    events: PackedLog<2>,
    pub(super) puts: Vec<(u32, PutStatus)>,
    pub(super) traffic: FxHashMap<(u32, NodeId), Traffic>,
    pub(super) send_orders: FxHashMap<u32, SendOrder>,
    pub(super) beam_order: Option<BeamOrder>,
    /// By index of the [`BEAM_PERIOD_S`].
    pub(super) beam_bytes: BTreeMap<u32, f64>,
    pub(super) arrivals: Option<Vec<Arrival>>,
    pub(super) headers: HeaderLog,
    /// `None` if the driver cannot see receipts.
    pub(super) receipts: Option<TimeLog>,
    pub(super) noticed_rollbacks_s: Vec<f64>,
    pub(super) arrival_log: ArrivalLog,
    pub(super) answers: Vec<Answer>,
    pub(super) mismatches: Vec<Mismatch>,
    pub(super) downtime: Vec<Range<f64>>,
    pub(super) final_contents: Option<RoaringBitmap>,
    /// The fields of each [`Delivery`], with both nodes in the first.
    deliveries: PackedLog<4>,
    /// By visit of this robot: the time of each forecast, and the share of its probability that the visit's area had.
    pub(super) forecasts: FxHashMap<u32, Vec<(Time, f32)>>,
    /// By contact and sender: the receiver, for the directions whose arrivals are deliveries.
    delivery_receivers: FxHashMap<(u32, NodeId), NodeId>,
    /// When a `clock_skew` fault steps this node's clock.
    clock_steps_s: Vec<f64>,
}

impl NodeRecorder {
    fn new(scenario: &Scenario, settings: &RunSettings, node: NodeId, spill_file: &Arc<SpillFile>) -> Self {
        let role = scenario.get_role(node);
        let own_contacts = (0..).zip(&scenario.contacts).filter(|(_, contact)| contact.has_node(node));
        let directions = own_contacts.clone().flat_map(|(index, contact)| {
            [contact.node_a, contact.node_b].map(|sender| ((index, sender), contact.get_peer(sender)))
        });
        let delivery_receivers = directions.filter(|((_, sender), receiver)| {
            let roles = (scenario.get_role(*sender), scenario.get_role(*receiver));
            matches!(roles, (_, Role::Robot) | (Role::Station, Role::Satellite))
        });
        let own_visits = (0..).zip(&scenario.visits).filter(|(_, visit)| visit.robot == node);
        let send_orders = own_contacts.map(|(index, contact)| {
            let roles = (role, scenario.get_role(contact.get_peer(node)));
            let is_forwarding = matches!(roles, (Role::Robot, _) | (Role::Satellite, Role::Station));
            (index, SendOrder::new(is_forwarding))
        });
        let skews = scenario.faults.iter().filter(|fault| fault.node == node && fault.is_clock_skew());
        Self {
            node,
            spill_file: spill_file.clone(),
            events: PackedLog::default(),
            puts: Vec::new(),
            traffic: FxHashMap::default(),
            send_orders: send_orders.collect(),
            beam_order: None,
            beam_bytes: BTreeMap::new(),
            arrivals: settings.is_traced.then(Vec::new),
            headers: HeaderLog::new(role, settings.is_traced),
            receipts: None,
            noticed_rollbacks_s: Vec::new(),
            arrival_log: ArrivalLog::default(),
            answers: Vec::new(),
            mismatches: Vec::new(),
            downtime: Vec::new(),
            final_contents: None,
            deliveries: PackedLog::default(),
            forecasts: own_visits.map(|(index, _)| (index, Vec::new())).collect(),
            delivery_receivers: delivery_receivers.collect(),
            clock_steps_s: skews.flat_map(|fault| [fault.start_s, fault.get_period().end]).collect(),
        }
    }

    /// Records the reply that the client got for a put.
    pub fn record_put(&mut self, observation: u32, status: PutStatus) {
        self.puts.push((observation, status));
    }

    /// Records that a put or a received range is verified and synced here. The arguments are those of `Event::Stored`.
    pub fn record_stored(&mut self, time_s: f64, observation: u32, is_complete: bool, class: StorageClass) {
        match (is_complete, class) {
            (true, StorageClass::Custody) => self.push_event(time_s, observation, EventKind::StoredInCustody),
            (true, StorageClass::Cache) => self.push_event(time_s, observation, EventKind::StoredInCache),
            (false, StorageClass::Custody) => self.push_event(time_s, observation, EventKind::MovedToCustody),
            (false, StorageClass::Cache) => self.push_event(time_s, observation, EventKind::CachedInPart),
        }
    }

    /// Records a durable `to_cache` or `to_custody`, on any node. At the origin, the first move to cache is the release.
    pub fn record_class_change(&mut self, time_s: f64, observation: u32, class: StorageClass) {
        let kind = if class == StorageClass::Custody { EventKind::MovedToCustody } else { EventKind::MovedToCache };
        self.push_event(time_s, observation, kind);
    }

    /// Records that the node deleted a whole or partial payload.
    pub fn record_deleted(&mut self, time_s: f64, observation: u32) {
        self.push_event(time_s, observation, EventKind::Deleted);
    }

    /// Records that a payload was quarantined or found missing. Optional for losses to a `wipe` or `rollback` fault.
    pub fn record_lost(&mut self, time_s: f64, observation: u32) {
        self.push_event(time_s, observation, EventKind::Lost);
    }

    /// States that the driver calls [`Self::record_receipt`]. Otherwise a station's copy counts as receipted once it is stored.
    pub fn start_receipt_log(&mut self) {
        self.receipts = Some(TimeLog::default());
    }

    /// Records that this station has signed a receipt for an observation of a distinct kind.
    pub fn record_receipt(&mut self, time_s: f64, observation: u32) {
        if let Some(log) = &mut self.receipts {
            log.add_time(observation, Time::from_seconds(time_s), &self.spill_file);
        }
    }

    /// Records that this station knows of its latest rollback. Optional: without it, the rollback counts as unnoticed.
    pub fn record_noticed_rollback(&mut self, time_s: f64) {
        self.noticed_rollbacks_s.push(time_s);
    }

    /// Records each `Event::LinkOpened`, in order with the contact's departures.
    pub fn record_link_opened(&mut self, contact: u32) {
        self.send_orders.entry(contact).or_default().start_connection();
        self.beam_order.iter_mut().for_each(|order| order.start_connection(contact));
    }

    /// Records a transfer that this node sends. Those of one contact, and of one beam, must be recorded in the order polled.
    pub fn record_departure(&mut self, mut departure: Departure) {
        // An interval on the node's clock says nothing about true time before the clock's latest step.
        for step_s in self.clock_steps_s.iter().filter(|step_s| **step_s <= departure.time_s) {
            departure.ranked_s = departure.ranked_s.max(*step_s);
            departure.eligible_s = departure.eligible_s.map(|eligible_s| eligible_s.max(*step_s));
        }
        self.beam_order.iter_mut().for_each(|order| order.add_departure(departure));
        let order = self.send_orders.entry(departure.contact).or_default();
        order.add_departure(departure);
        if order.is_forwarding {
            self.push_event(departure.time_s, departure.observation, EventKind::Forwarded);
        }
    }

    /// Records an arrival once, at either end of the contact. It implies [`Self::record_first_payload`] at `start_s`.
    pub fn record_arrival(&mut self, arrival: Arrival) {
        let traffic = self.traffic.entry((arrival.contact, arrival.sender)).or_default();
        traffic.add(Traffic {
            wire_bytes: 0,
            new_payload_bytes: (arrival.range.len() as u64).saturating_sub(arrival.duplicate_bytes.into()),
            duplicate_payload_bytes: arrival.duplicate_bytes.into(),
            first_payload_s: Some(arrival.start_s),
        });
        let Arrival { contact, sender, observation, class, .. } = arrival;
        self.arrival_log.add_arrival(&arrival, &self.spill_file);
        if class != TransferClass::Replication
            && let Some(&receiver) = self.delivery_receivers.get(&(contact, sender))
        {
            let nodes = u32::from(receiver.0) << 16 | u32::from(sender.0);
            let started = Time::from_seconds(arrival.start_s);
            self.deliveries.push([nodes, observation, started.0, arrival.range.len() as u32], &self.spill_file);
        }
        if let Some(arrivals) = &mut self.arrivals {
            arrivals.push(arrival);
        }
    }

    /// Records, at the receiver, a header that arrived without its payload and was new to it.
    pub fn record_header(&mut self, arrival: HeaderArrival) {
        self.headers.add_arrival(arrival, &self.spill_file);
    }

    /// Returns false if calls of [`Self::record_header`] can be left out.
    pub fn is_recording_headers(&self) -> bool {
        self.headers.is_recording()
    }

    /// Records that payload bytes of `sender` were on the link at `time_s`, at either end. The earliest time counts.
    pub fn record_first_payload(&mut self, contact: u32, sender: NodeId, time_s: f64) {
        let traffic = Traffic { first_payload_s: Some(time_s), ..Traffic::default() };
        self.traffic.entry((contact, sender)).or_default().add(traffic);
    }

    /// Adds to the bytes that `sender` put on the link, packet headers included, at either end.
    pub fn record_wire_bytes(&mut self, contact: u32, sender: NodeId, wire_bytes: u64) {
        self.traffic.entry((contact, sender)).or_default().wire_bytes += wire_bytes;
    }

    /// Returns the sum of this recorder's [`Self::record_wire_bytes`] for `contact` and `sender`.
    pub fn get_wire_bytes(&self, contact: u32, sender: NodeId) -> u64 {
        self.traffic.get(&(contact, sender)).map_or(0, |traffic| traffic.wire_bytes)
    }

    /// Adds to the bytes that this satellite put on its beam at `time_s`, with a multicast once. They also count for the
    /// link of each receiver, through [`Self::record_wire_bytes`].
    pub fn record_beam_bytes(&mut self, time_s: f64, wire_bytes: f64) {
        *self.beam_bytes.entry((time_s / BEAM_PERIOD_S) as u32).or_default() += wire_bytes;
    }

    /// Records the contact and the load of each link of this satellite's beam that had bytes to send in `period_s`. Optional,
    /// and in order with the departures: without it, the order of the beam rests on an estimate of when links were busy.
    pub fn record_beam_tick(&mut self, period_s: Range<f64>, loads: impl Iterator<Item = (u32, LinkLoad)>) {
        if let Some(order) = &mut self.beam_order {
            order.add_tick(period_s, loads);
        }
    }

    /// States that the driver does not call [`Self::record_forecast`], so that the analysis blames no forecast.
    pub fn omit_forecasts(&mut self) {
        self.forecasts.clear();
    }

    /// Records the region and probability of each target of a forecast that this robot published, in time order.
    /// A driver that cannot see forecasts must call [`Self::omit_forecasts`].
    pub fn record_forecast(&mut self, scenario: &Scenario, time_s: f64, targets: &[EncodedTarget]) {
        let total_probability = targets.iter().map(|target| target.probability).sum::<f32>().max(f32::MIN_POSITIVE);
        for (visit, shares) in &mut self.forecasts {
            let visit = &scenario.visits[*visit as usize];
            if visit.entry_s >= Some(time_s.max(scenario.settings.warmup_s)) {
                let area = scenario.areas[visit.area].get_region();
                let half_count = area.count_cells() / 2;
                let covering = targets.iter().filter(|target| {
                    match target.area.and_then(|index| scenario.areas.get(index as usize)) {
                        Some(named) => count_shared_cells(area, named.get_region()) > half_count,
                        None => count_shared_cells(area, &decode_region(&target.tiles)) > half_count,
                    }
                });
                let probability: f32 = covering.map(|target| target.probability).sum();
                shares.push((Time::from_seconds(time_s), probability / total_probability));
            }
        }
    }

    /// Records the answer to an entry's query. A query that failed has none.
    pub fn record_answer(&mut self, answer: Answer) {
        self.answers.push(answer);
    }

    /// Records that the client got something other than what was put. Leave the observation out of the answer.
    pub fn record_mismatch(&mut self, mismatch: Mismatch) {
        self.mismatches.push(mismatch);
    }

    /// Records a period in which the process did not run, beyond its faults' own: the time that a restart took.
    pub fn record_downtime(&mut self, period_s: Range<f64>) {
        self.downtime.push(period_s);
    }

    /// Records the observations that are whole and intact in the store after the run, also if the node is down.
    pub fn record_final_contents(&mut self, observations: impl IntoIterator<Item = u32>) {
        let mut observations: Vec<u32> = observations.into_iter().collect();
        observations.sort_unstable();
        self.final_contents = Some(observations.into_iter().collect());
    }

    fn push_event(&mut self, time_s: f64, observation: u32, kind: EventKind) {
        let observation_and_kind = observation << 4 | kind as u32;
        self.events.push([observation_and_kind, Time::from_seconds(time_s).0], &self.spill_file);
    }

    pub(super) fn iter_deliveries(&self) -> impl Iterator<Item = Delivery> {
        self.deliveries.iter().map(|[nodes, observation, started_ms, size_bytes]| Delivery {
            sender: NodeId(nodes as u16),
            receiver: NodeId((nodes >> 16) as u16),
            observation,
            started: Time(started_ms),
            size_bytes,
        })
    }

    pub(super) fn take_events(&mut self) -> Vec<StoreEvent> {
        let to_event =
            |[observation_and_kind, time_ms]: [u32; 2]| StoreEvent { observation_and_kind, time: Time(time_ms) };
        std::mem::take(&mut self.events).iter().map(to_event).collect()
    }
}

fn count_shared_cells(left: &Region, right: &Region) -> usize {
    let masks = left.tiles.iter().filter_map(|(tile, mask)| Some(mask.0.iter().zip(&right.tiles.get(tile)?.0)));
    masks.flatten().map(|(left, right)| (left & right).count_ones() as usize).sum()
}

impl Traffic {
    pub fn add(&mut self, other: Self) {
        self.wire_bytes += other.wire_bytes;
        self.new_payload_bytes += other.new_payload_bytes;
        self.duplicate_payload_bytes += other.duplicate_payload_bytes;
        self.first_payload_s = self.first_payload_s.into_iter().chain(other.first_payload_s).reduce(f64::min);
    }
}
