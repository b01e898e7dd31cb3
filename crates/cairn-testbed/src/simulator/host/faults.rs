//! The faults that act on a node. Link faults are part of each [`super::Connection`].

use std::collections::BTreeMap;

use cairn_core::Node;
use cairn_core::driver::Event;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::storage::{StorageClass, get_capacity_bytes};
use rand::RngExt;
use rayon::prelude::*;

use super::Host;
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::simulator::connection::is_crash;
use crate::simulator::store::SimulatedStore;

pub struct FaultState<'a> {
    /// The node's own faults, and those that change every manifest.
    faults: Vec<&'a Fault>,
    /// Each `disk_full` fault that has started, and the footprint at which it finds the file system full.
    disk_limits: Vec<(&'a Fault, u64)>,
    /// The disks that rollbacks restore, by fault index.
    snapshots: BTreeMap<usize, SimulatedStore<'a>>,
    is_stopped: bool,
    pub has_read_errors: bool,
    /// The capacity that the current process knows of.
    capacity_bytes: u64,
    clock_offset_s: f64,
    /// When the current process started.
    pub started_s: f64,
    /// Whether the current process has received a message.
    pub has_heard_peer: bool,
    pub has_crashes: bool,
    /// Whether the station has yet to name itself as unheard after its latest rollback.
    has_unnoticed_rollback: bool,
}

impl<'a> FaultState<'a> {
    pub fn new(scenario: &'a Scenario, node: NodeId) -> Self {
        let faults = scenario.faults.iter().filter(|fault| fault.node == node || fault.is_fleet_wide());
        let has_crashes = faults.clone().any(|fault| fault.node == node && is_crash(fault));
        Self {
            faults: faults.collect(),
            disk_limits: Vec::new(),
            has_read_errors: false,
            capacity_bytes: 0,
            snapshots: BTreeMap::new(),
            is_stopped: true,
            clock_offset_s: 0.0,
            started_s: 0.0,
            has_heard_peer: false,
            has_crashes,
            has_unnoticed_rollback: false,
        }
    }
}

impl Host<'_> {
    pub(super) fn is_running(&self) -> bool {
        !self.faults.is_stopped
    }

    pub(super) fn update_clock(&mut self) {
        self.clock = self.environment.scenario.settings.to_timestamp(self.now_s + self.faults.clock_offset_s);
    }

    pub(super) fn take_snapshot(&mut self, fault_index: usize) {
        self.faults.snapshots.insert(fault_index, self.store.clone());
    }

    pub(super) fn start_fault(&mut self, fault_index: usize) {
        let fault = &self.environment.scenario.faults[fault_index];
        if is_crash(fault) {
            self.node = None;
            self.links.clear();
            self.abandon_puts();
            self.interrupt_disk_operations();
            (self.faults.has_heard_peer, self.checked_receipts) = Default::default();
        }
        match fault.kind {
            FaultKind::Wipe => {
                self.store = self.environment.create_store(self.id);
                self.summary.has_repaired_disk = false;
            }
            FaultKind::Rollback { .. } => {
                self.faults.has_unnoticed_rollback = true;
                self.store = self.faults.snapshots.remove(&fault_index).expect("a snapshot precedes its rollback");
                // It can undo an earlier loss. The record is dated after the fault, which would otherwise erase it.
                for index in self.store.list_intact().iter().filter(|_| self.role == Role::Station) {
                    self.recorder.record_stored(self.now_s + 0.002, index, true, StorageClass::Custody);
                }
            }
            FaultKind::Corrupt { payload_count } => self.store.corrupt_payloads(payload_count, &mut self.random),
            FaultKind::LostFiles { payload_count } => {
                for index in self.store.lose_payloads(payload_count, &mut self.random) {
                    self.recorder.record_lost(self.now_s, index);
                }
            }
            FaultKind::DiskFull { free_bytes } => {
                self.faults.disk_limits.push((fault, self.store.get_used_bytes().saturating_add(free_bytes)));
            }
            _ => {}
        }
        self.apply_active_faults();
    }

    /// Records when a station notices a rollback, and whether it has replaced the headers of a new disk.
    pub(super) fn observe_losses(&mut self) {
        let is_pending = self.faults.has_unnoticed_rollback || !self.summary.has_repaired_disk;
        let Some(node) = self.node.as_ref().filter(|_| self.role == Role::Station && is_pending) else { return };
        let status = node.get_status();
        if !status.unheard_stations.contains(&self.id) {
            self.summary.has_repaired_disk |= status.complete_through.is_some();
        } else if std::mem::take(&mut self.faults.has_unnoticed_rollback) {
            self.recorder.record_noticed_rollback(self.now_s);
        }
    }

    /// Sets the clock, the disk, the manifest and the plan, and starts or resumes the process unless a fault stops it.
    /// Faults may overlap.
    pub(super) fn apply_active_faults(&mut self) {
        let now_s = self.now_s;
        let is_active = |fault: &Fault| fault.get_period().contains(&now_s);
        let active: Vec<Fault> = self.faults.faults.iter().map(|fault| **fault).filter(is_active).collect();
        self.faults.is_stopped = active.iter().any(|fault| fault.node == self.id && fault.stops_node());
        self.faults.has_read_errors = active.iter().any(|fault| fault.kind == FaultKind::ReadError);
        self.faults.clock_offset_s = active.iter().map(Fault::get_clock_offset_s).sum();
        self.update_clock();
        self.faults.disk_limits.retain(|(fault, _)| is_active(fault));
        self.store.set_disk_bytes(self.faults.disk_limits.iter().map(|(_, bytes)| *bytes).min().unwrap_or(u64::MAX));
        if !self.is_running() {
            return;
        }
        let changed_fleet = self.view.update_fleet(self.environment, self.id, &active, now_s);
        self.store.set_kind_count(self.view.get_fleet().model.kinds.len());
        if let Some(fleet) = changed_fleet {
            self.pass_event(Event::FleetChanged { fleet });
        }
        if let Some(plan) = self.view.update_plan(self.environment, self.id, &active) {
            self.pass_event(Event::PlanChanged { plan });
        }
        if self.node.is_none() {
            if self.now_s == 0.0 {
                self.preload_headers();
            }
            let config = self.environment.create_config(self.id, &self.view, self.random.random(), self.signer.clone());
            let mut restored = self.store.restore_state(self.role != Role::Station);
            restored.headers = self.restore_headers();
            let node = self.node.insert(Box::new(Node::new(config, restored, self.clock)));
            node.set_job_runner(|jobs| jobs.into_par_iter().with_max_len(1).for_each(|job| job()));
            self.faults.started_s = self.now_s;
            self.needs_poll = true;
            self.schedule_tick();
            self.faults.capacity_bytes =
                get_capacity_bytes(self.environment.scenario.nodes[self.id.index()].storage_bytes);
        }
        let capacity_bytes = self.store.get_capacity_bytes();
        if std::mem::replace(&mut self.faults.capacity_bytes, capacity_bytes) != capacity_bytes {
            self.pass_event(Event::CapacityChanged { capacity_bytes });
        }
    }
}
