//! The manifest and the plan that one node has, as the faults that are active at a time make them.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan};

use crate::scenario::{Fault, FaultKind};
use crate::simulator::Environment;

pub struct OperatorView {
    fleet: Arc<Fleet>,
    /// The faults from which `fleet` was built.
    manifest_faults: Vec<Fault>,
    plan: Arc<ContactPlan>,
    /// The shift and the size of the fleet with which `plan` was built.
    plan_offset_ms: i64,
    plan_node_count: usize,
}

impl OperatorView {
    pub fn new(environment: &Environment, node: NodeId) -> Self {
        let (fleet, plan_node_count) = (environment.fleet.clone(), environment.fleet.nodes.len());
        let plan = build_plan(environment, node, 0, plan_node_count);
        Self { fleet, manifest_faults: Vec::new(), plan, plan_offset_ms: 0, plan_node_count }
    }

    pub fn get_fleet(&self) -> &Arc<Fleet> {
        &self.fleet
    }

    pub fn get_plan(&self) -> &Arc<ContactPlan> {
        &self.plan
    }

    /// Returns the manifest of `node` under the faults that are `active` at `now_s`, if it differs from the previous one.
    pub fn update_fleet(
        &mut self,
        environment: &Environment,
        node: NodeId,
        active: &[Fault],
        now_s: f64,
    ) -> Option<Arc<Fleet>> {
        let scenario = environment.scenario;
        let delays = active.iter().filter(|fault| fault.kind == FaultKind::LateManifest);
        let signed_s = delays.map(|fault| fault.start_s).fold(now_s, f64::min).max(scenario.find_enrolment_s(node));
        let station_changes =
            scenario.faults.iter().filter(|it| scenario.changes_stations(it) && it.get_period().contains(&signed_s));
        let other_changes = active.iter().filter(|fault| {
            (fault.is_fleet_wide() || fault.kind == FaultKind::OldManifest) && !scenario.changes_stations(fault)
        });
        let faults = Vec::from_iter(station_changes.chain(other_changes).copied());
        let manifest_number = scenario.compute_manifest_number(signed_s);
        if faults == self.manifest_faults && manifest_number == self.fleet.manifest_number {
            return None;
        }
        let (settings, mut fleet) = (&scenario.settings, Fleet { manifest_number, ..Fleet::clone(&environment.fleet) });
        let mut node_count = fleet.nodes.len();
        for fault in &faults {
            match fault.kind {
                FaultKind::Retract { age_s } => {
                    let period = settings.to_timestamp(fault.start_s - age_s)..settings.to_timestamp(fault.start_s);
                    fleet.retractions.periods.push((fault.node, period));
                }
                FaultKind::Revoke if scenario.find_enrolment_s(fault.node) > signed_s => {}
                FaultKind::Revoke => {
                    fleet.nodes[fault.node.index()].is_revoked = true;
                    if scenario.changes_stations(fault) {
                        let number = scenario.compute_manifest_number(fault.start_s);
                        fleet.retractions.revocation_numbers.insert(fault.node, number);
                        fleet
                            .retractions
                            .periods
                            .push((fault.node, settings.to_timestamp(fault.start_s)..Timestamp::MAX));
                    }
                }
                FaultKind::Unenrolled => node_count = node_count.min(fault.node.index()),
                _ => {
                    let areas = &environment.fleet.areas;
                    fleet.areas = areas[..areas.len() / 2].iter().cloned().collect();
                    fleet.model.kinds.truncate((settings.model.kinds.len() - 1).max(1));
                }
            }
        }
        for fault in scenario.faults.iter().filter(|it| it.kind == FaultKind::Revoke && scenario.changes_stations(it)) {
            let undone_s =
                fault.end_s.filter(|end_s| *end_s <= signed_s && !fleet.nodes[fault.node.index()].is_revoked);
            let readmission = undone_s.map(|end_s| (fault.node, scenario.compute_manifest_number(end_s)));
            fleet.retractions.readmission_numbers.extend(readmission);
        }
        fleet.nodes.truncate(node_count);
        fleet.later_stations.retain(|station, _| station.index() < node_count);
        self.manifest_faults = faults;
        self.fleet = Arc::new(fleet);
        Some(self.fleet.clone())
    }

    /// Returns the plan of `node` under the `active` faults, if it differs from the previous one.
    pub fn update_plan(
        &mut self,
        environment: &Environment,
        node: NodeId,
        active: &[Fault],
    ) -> Option<Arc<ContactPlan>> {
        let get_offset_ms = |fault: &Fault| match fault.kind {
            FaultKind::PlanShift { offset_s } => (offset_s * 1000.0) as i64,
            _ => 0,
        };
        let (offset_ms, node_count) = (active.iter().map(get_offset_ms).sum(), self.fleet.nodes.len());
        if (offset_ms, node_count) == (self.plan_offset_ms, self.plan_node_count) {
            return None;
        }
        (self.plan_offset_ms, self.plan_node_count) = (offset_ms, node_count);
        self.plan = build_plan(environment, node, offset_ms, node_count);
        Some(self.plan.clone())
    }
}

/// As in a deployed fleet, only stations get the whole plan. It has the contacts among the first `node_count` nodes.
fn build_plan(environment: &Environment, node: NodeId, offset_ms: i64, node_count: usize) -> Arc<ContactPlan> {
    let plan = &environment.plan;
    let shift_contact = |contact: &Contact| Contact {
        start_at: contact.start_at.saturating_add(offset_ms),
        end_at: contact.end_at.saturating_add(offset_ms),
        ..*contact
    };
    let mut contacts: Vec<_> = match environment.scenario.get_role(node) {
        Role::Station if offset_ms == 0 && node_count == environment.fleet.nodes.len() => return plan.clone(),
        Role::Station => plan.contacts().iter().map(shift_contact).collect(),
        Role::Robot | Role::Satellite => {
            plan.iter_contacts(node, Timestamp::MIN, Timestamp::MAX).map(shift_contact).collect()
        }
    };
    contacts.retain(|contact| contact.node_a.max(contact.node_b).index() < node_count);
    Arc::new(plan.replace_contacts(contacts))
}
