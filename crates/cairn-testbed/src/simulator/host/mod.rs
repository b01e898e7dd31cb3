//! One simulated machine: the driver of a [`Node`], as [`cairn_core::driver`] defines it.

mod beam;
mod client;
mod defects;
mod disk;
mod faults;
mod headers;
mod invariants;
mod links;
mod multicast;
mod operator_view;
mod waiting;

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use cairn_core::Node;
use cairn_core::driver::{Action, Event};
use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::prefetch::prefetch_value;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use self::beam::BeamDriver;
use self::disk::DiskOperation;
use self::faults::FaultState;
use self::links::{Link, LinkInput, PendingMessages};
pub use self::operator_view::OperatorView;
use super::connection::Connection;
use super::queue::TimeQueue;
use super::scheduler::STEP_S;
use super::signer::TagSigner;
use super::store::SimulatedStore;
use super::{Environment, NodeSummary};
use crate::run::{NodeRecorder, PutStatus};
use crate::scenario::FaultKind;
use crate::workload::{ClientRequest, list_client_events};

const LINKED_TICK_INTERVAL_S: f64 = 1.0;
const IDLE_TICK_INTERVAL_S: f64 = 60.0;
const PASS_START_S: f64 = 0.1;
/// Covers the links of a station. Most of the hundreds of a satellite are idle in any one step.
const PREFETCHED_LINK_COUNT: usize = 16;

/// What one host passes to another.
pub struct Transmission<'a> {
    pub receiver: NodeId,
    pub time_s: f64,
    connection: &'a Connection,
    input: LinkInput,
}

/// An event that is known before the run. A `usize` is an index into the scenario's faults.
enum PlannedEvent<'a> {
    /// Keep a copy of the disk for a rollback.
    Snapshot(usize),
    FaultStarted(usize),
    /// The run starts, or a fault ends.
    FaultsChanged,
    LinkOpened(&'a Connection),
    LinkCut(&'a Connection),
    Client(ClientRequest),
    WaitStarted {
        visit: u32,
    },
    WaitEnded {
        visit: u32,
    },
}

pub struct Host<'a> {
    pub id: NodeId,
    pub role: Role,
    /// When [`Self::run_step`] is due.
    pub next_s: f64,
    pub outbox: VecDeque<Transmission<'a>>,
    environment: &'a Environment<'a>,
    now_s: f64,
    /// The node's clock at `now_s`.
    clock: Timestamp,
    /// `None` while the process is dead.
    node: Option<Box<Node>>,
    /// Whether the node has had input since the last `poll_actions`.
    needs_poll: bool,
    actions: Vec<Action>,
    tick_s: f64,
    planned_events: TimeQueue<PlannedEvent<'a>>,
    links: FxHashMap<NodeId, Link<'a>>,
    beam: Option<Box<BeamDriver<'a>>>,
    link_opened_s: f64,
    link_cut_s: f64,
    pending_messages: Option<PendingMessages>,
    link_inputs: TimeQueue<(&'a Connection, LinkInput)>,
    store: SimulatedStore<'a>,
    disk_operations: TimeQueue<DiskOperation>,
    scrub_s: f64,
    /// The observations whose puts have no reply yet.
    pending_puts: RoaringBitmap,
    faults: FaultState<'a>,
    view: OperatorView,
    signer: Arc<TagSigner>,
    /// What receipts have listed and the disk has backed since it last lost anything.
    checked_receipts: AliasSet,
    random: ChaCha8Rng,
    recorder: &'a mut NodeRecorder,
    summary: NodeSummary,
}

/// Returns one host per recorder, by node index.
pub fn create_hosts<'a>(
    environment: &'a Environment<'a>,
    recorders: &'a mut [NodeRecorder],
    random: &mut ChaCha8Rng,
) -> Vec<Host<'a>> {
    let scenario = environment.scenario;
    let nodes = scenario.iter_nodes().zip(recorders).zip(list_planned_events(environment));
    let hosts = nodes.map(|((id, recorder), planned_events)| Host {
        id,
        role: scenario.get_role(id),
        next_s: 0.0,
        outbox: VecDeque::new(),
        environment,
        now_s: 0.0,
        clock: 0,
        node: None,
        needs_poll: false,
        actions: Vec::new(),
        tick_s: 0.0,
        planned_events: planned_events.into(),
        links: FxHashMap::default(),
        beam: scenario.beams.get(&id).map(|beam| Box::new(BeamDriver::new(beam))),
        link_opened_s: 0.0,
        link_cut_s: 0.0,
        pending_messages: None,
        link_inputs: TimeQueue::new(),
        store: environment.create_store(id),
        disk_operations: TimeQueue::new(),
        scrub_s: 0.0,
        pending_puts: RoaringBitmap::new(),
        faults: FaultState::new(scenario, id),
        view: OperatorView::new(environment, id),
        signer: Arc::new(TagSigner::new(id)),
        checked_receipts: AliasSet::new(),
        random: ChaCha8Rng::from_rng(random),
        recorder,
        summary: NodeSummary::default(),
    });
    hosts.collect()
}

/// Events of equal time take effect in the order listed, so a fault precedes a request at its start or end.
fn list_planned_events<'a>(environment: &'a Environment) -> Vec<Vec<(f64, PlannedEvent<'a>)>> {
    let scenario = environment.scenario;
    let mut events: Vec<_> = scenario.nodes.iter().map(|_| vec![(0.0, PlannedEvent::FaultsChanged)]).collect();
    for connection in &environment.connections {
        for node in [connection.contact.node_a, connection.contact.node_b] {
            events[node.index()].push((connection.open_s, PlannedEvent::LinkOpened(connection)));
            events[node.index()].push((connection.cut_s, PlannedEvent::LinkCut(connection)));
        }
    }
    for (index, fault) in scenario.faults.iter().enumerate() {
        let node_events = &mut events[fault.node.index()];
        if let FaultKind::Rollback { age_s } = fault.kind {
            node_events.push((fault.start_s - age_s, PlannedEvent::Snapshot(index)));
        }
        node_events.push((fault.start_s, PlannedEvent::FaultStarted(index)));
        node_events.extend(fault.end_s.map(|end_s| (end_s, PlannedEvent::FaultsChanged)));
        if fault.is_fleet_wide() {
            for node_events in &mut events {
                let times_s = [fault.start_s].into_iter().chain(fault.end_s);
                node_events.extend(times_s.map(|time_s| (time_s, PlannedEvent::FaultsChanged)));
            }
        }
    }
    for (node_events, requests) in events.iter_mut().zip(list_client_events(scenario)) {
        node_events.extend(requests.into_iter().map(|event| (event.time_s, PlannedEvent::Client(event.request))));
    }
    for robot in scenario.iter_role(Role::Robot).filter(|_| environment.options.waits_at_entries) {
        waiting::add_waits(environment, robot, &mut events[robot.index()]);
    }
    events
}

impl<'a> Host<'a> {
    pub fn receive_transmission(&mut self, transmission: Transmission<'a>) {
        let time_s = transmission.time_s.max(self.now_s);
        self.link_inputs.push(time_s, (transmission.connection, transmission.input));
        self.next_s = self.next_s.min(time_s);
    }

    /// Returns whether this is a robot whose next step may plan a pass, which takes far longer than another step.
    pub fn is_starting_pass(&self) -> bool {
        let is_opening = || matches!(self.planned_events.peek_due(self.next_s), Some(PlannedEvent::LinkOpened(_)));
        self.role == Role::Robot && (self.next_s < self.link_opened_s + PASS_START_S || is_opening())
    }

    /// Handles everything that is due at `next_s`, as one batch of events.
    pub fn run_step(&mut self) -> Result<()> {
        if (self.next_s / STEP_S) as u64 != (self.now_s / STEP_S) as u64 {
            self.prefetch_state();
        }
        self.now_s = self.next_s;
        let started_at = self.environment.options.is_timed.then(Instant::now);
        catch_unwind(AssertUnwindSafe(|| self.handle_due_events()))
            .unwrap_or_else(|_| Err(anyhow!("the node panicked")))
            .with_context(|| {
                format!("{} failed at {:.3} s", self.environment.scenario.get_name(self.id), self.now_s)
            })?;
        self.summary.processing_time += started_at.map(|time| time.elapsed()).unwrap_or_default();
        self.next_s = self.planned_events.get_next_s();
        if self.is_running() {
            let input_s = self.link_inputs.get_next_s().min(self.disk_operations.get_next_s());
            let beam_s = self.beam.as_ref().map_or(f64::INFINITY, |beam| beam.get_next_s().max(self.now_s));
            self.next_s = self.next_s.min(input_s).min(self.tick_s).min(beam_s);
        }
        Ok(())
    }

    /// The other hosts' work in one step evicts this host from the processor's cache. See journal/fleet-cost.md.
    fn prefetch_state(&self) {
        prefetch_value(self);
        prefetch_value(&*self.recorder);
        prefetch_value(&*self.signer);
        let links = self.links.values().take(PREFETCHED_LINK_COUNT);
        self.node.as_deref().into_iter().for_each(prefetch_value);
        links.clone().for_each(prefetch_value);
        self.node.iter().for_each(|node| node.prefetch_state(PREFETCHED_LINK_COUNT));
        links.for_each(|link| prefetch_value(link.get_connection()));
    }

    /// Records the state after the run.
    pub fn into_summary(mut self) -> NodeSummary {
        self.abandon_puts();
        self.recorder.record_final_contents(self.store.list_intact());
        let status = self.node.map(|node| node.get_status());
        NodeSummary { status, intact: self.store.list_intact(), custody: self.store.list_custody(), ..self.summary }
    }

    fn handle_due_events(&mut self) -> Result<()> {
        self.update_clock();
        while let Some(event) = self.planned_events.pop_due(self.now_s) {
            match event {
                PlannedEvent::Snapshot(index) => self.take_snapshot(index),
                PlannedEvent::FaultStarted(index) => self.start_fault(index),
                PlannedEvent::FaultsChanged => self.apply_active_faults(),
                PlannedEvent::LinkOpened(connection) => self.open_link(connection),
                PlannedEvent::LinkCut(connection) => {
                    self.link_cut_s = self.now_s;
                    self.cut_link(connection);
                }
                PlannedEvent::Client(request) => self.handle_request(request),
                PlannedEvent::WaitStarted { visit } => self.start_wait(visit),
                PlannedEvent::WaitEnded { visit } => self.end_wait(visit),
            }
        }
        if !self.is_running() {
            return Ok(());
        }
        while let Some(operation) = self.disk_operations.pop_due(self.now_s) {
            let event = self.complete_disk_operation(operation);
            self.pass_event(event);
        }
        while let Some((connection, input)) = self.link_inputs.pop_due(self.now_s) {
            self.handle_link_input(connection, input)?;
        }
        if self.tick_s <= self.now_s {
            self.scrub_if_due();
            self.pass_event(Event::Tick);
            self.observe_losses();
            self.probe_groups();
            self.schedule_tick();
        }
        self.check_receipts();
        self.perform_actions()?;
        self.service_beam()?;
        self.perform_actions()
    }

    fn perform_actions(&mut self) -> Result<()> {
        let mut actions = std::mem::take(&mut self.actions);
        while std::mem::take(&mut self.needs_poll)
            && let Some(node) = &mut self.node
        {
            node.poll_actions(self.clock, &mut actions);
            actions.drain(..).try_for_each(|action| self.perform_action(action))?;
            self.flush_messages();
        }
        self.actions = actions;
        Ok(())
    }

    fn perform_action(&mut self, action: Action) -> Result<()> {
        match action {
            Action::Send { peer, bytes, is_bulk } => self.send_message(peer, bytes, is_bulk, 0)?,
            Action::SendHeaders { peer, aliases, message } => self.send_headers(peer, aliases, message)?,
            Action::WriteHeaders { id, write } => self.start_header_write(id, write),
            Action::TransfersReady { peer } => self.resume_transfers(peer)?,
            Action::SetAirTimeShare { peer, share } => self.set_air_time_share(peer, share)?,
            Action::CloseLink { peer, .. } if self.view.get_fleet().get_role(peer).is_none() => {}
            // Every simulated peer runs the same core, so a protocol error is a bug.
            Action::CloseLink { peer, reason } => {
                bail!("peer {} broke the protocol: {reason}", self.environment.scenario.get_name(peer))
            }
            Action::AcceptTransfers { peer } => {
                self.links.entry(peer).and_modify(|link| link.discarded = Default::default());
            }
            Action::DiscardTransfers { aliases } => {
                self.links.values_mut().for_each(|link| link.discarded.insert_all(&aliases));
            }
            Action::PutAdmitted { request, alias } => self.write_put(request, alias)?,
            Action::Completed { request, result: Err(_) } => self.finish_put(request, PutStatus::Refused),
            Action::Commit(transaction) => self.start_disk_operation(DiskOperation::Commit(transaction.into())),
            Action::Load { aliases } => self.start_disk_operation(DiskOperation::Load(aliases)),
            Action::VerifyPayloads { aliases } => {
                for item in self.store.list_corrupt().iter().filter(|item| aliases.contains(item.alias)) {
                    self.verify_payload(item);
                }
            }
            Action::LoadRetired { request, selection } => {
                self.start_disk_operation(DiskOperation::LoadRetired { request, selection });
            }
            // A scenario has no operator records.
            Action::Completed { result: Ok(()), .. } | Action::ApplyOperatorRecord(_) => {}
        }
        Ok(())
    }

    fn pass_event(&mut self, event: Event) {
        if !self.drops_event(&event)
            && let Some(node) = &mut self.node
        {
            node.handle_event(self.clock, event);
            self.summary.event_count += 1;
            self.needs_poll = true;
        }
    }

    /// Ticks fall on whole seconds, where they share a batch with the inputs from other stations.
    fn schedule_tick(&mut self) {
        let interval_s = if self.links.is_empty() { IDLE_TICK_INTERVAL_S } else { LINKED_TICK_INTERVAL_S };
        self.tick_s = self.now_s.floor() + interval_s;
    }
}
