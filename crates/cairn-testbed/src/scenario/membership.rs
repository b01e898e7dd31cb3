//! The stations that join or leave the fleet during a run.

use anyhow::{Result, ensure};
use cairn_model::fleet::{NodeId, Role};

use super::{Fault, FaultKind, Scenario};

impl Scenario {
    /// Returns whether `fault` enrols or revokes a station.
    pub fn changes_stations(&self, fault: &Fault) -> bool {
        matches!(fault.kind, FaultKind::Revoke | FaultKind::Unenrolled) && self.get_role(fault.node) == Role::Station
    }

    /// Returns 0 for a node of the fleet's first deployment.
    pub fn find_enrolment_s(&self, node: NodeId) -> f64 {
        let faults = self.faults.iter().filter(|fault| (fault.node, fault.kind) == (node, FaultKind::Unenrolled));
        faults.map(|fault| fault.get_period().end).fold(0.0, f64::max)
    }

    /// Returns whether the operator's latest manifest at `time_s` revokes `node`.
    pub fn is_revoked(&self, node: NodeId, time_s: f64) -> bool {
        let mut faults = self.faults.iter().filter(|fault| (fault.node, fault.kind) == (node, FaultKind::Revoke));
        faults.any(|fault| fault.get_period().contains(&time_s))
    }

    /// Returns the number of the operator's latest manifest at `time_s`. It starts at 0, and counts the changes of the stations.
    pub fn compute_manifest_number(&self, time_s: f64) -> u64 {
        let changes = self.faults.iter().filter(|fault| self.changes_stations(fault));
        let times_s =
            changes.flat_map(|fault| [(fault.kind == FaultKind::Revoke).then_some(fault.start_s), fault.end_s]);
        times_s.flatten().filter(|changed_s| *changed_s <= time_s).count() as u64
    }

    /// Fails unless each enrolment appends a station to the manifest.
    pub fn check_enrolments(&self) -> Result<()> {
        for fault in self.faults.iter().filter(|fault| fault.kind == FaultKind::Unenrolled) {
            let (name, enrolled_s) = (self.get_name(fault.node), self.find_enrolment_s(fault.node));
            ensure!(self.changes_stations(fault), "the unenrolled node {name} does not have the role station");
            ensure!(fault.start_s == 0.0, "the unenrolled fault of {name} has start_s {}, not 0", fault.start_s);
            let mut later_nodes = self.iter_nodes().filter(|node| *node > fault.node);
            let is_appended = later_nodes.all(|node| self.find_enrolment_s(node) >= enrolled_s);
            ensure!(is_appended, "{name} is enrolled at {enrolled_s} s, after a node that follows it in nodes.csv");
        }
        Ok(())
    }
}
