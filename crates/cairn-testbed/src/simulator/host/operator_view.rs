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
    /// The shift with which `plan` was built.
    plan_offset_ms: i64,
}

impl OperatorView {
    pub fn new(environment: &Environment, node: NodeId) -> Self {
        let plan = build_plan(environment, node, 0);
        Self { fleet: environment.fleet.clone(), manifest_faults: Vec::new(), plan, plan_offset_ms: 0 }
    }

    pub fn get_fleet(&self) -> &Arc<Fleet> {
        &self.fleet
    }

    pub fn get_plan(&self) -> &Arc<ContactPlan> {
        &self.plan
    }

    /// Returns the manifest under the `active` faults, if it differs from the previous one.
    pub fn update_fleet(&mut self, environment: &Environment, active: &[Fault]) -> Option<Arc<Fleet>> {
        let mut faults = active.to_vec();
        faults.retain(|fault| fault.is_fleet_wide() || fault.kind == FaultKind::OldManifest);
        if faults == self.manifest_faults {
            return None;
        }
        let (settings, mut fleet) = (&environment.scenario.settings, Fleet::clone(&environment.fleet));
        for fault in &faults {
            match fault.kind {
                FaultKind::Retract { age_s } => {
                    let period = settings.to_timestamp(fault.start_s - age_s)..settings.to_timestamp(fault.start_s);
                    fleet.retractions.periods.push((fault.node, period));
                }
                FaultKind::Revoke => fleet.nodes[fault.node.index()].is_revoked = true,
                _ => {
                    let areas = &environment.fleet.areas;
                    fleet.areas = areas[..areas.len() / 2].iter().cloned().collect();
                    fleet.model.kinds.truncate((settings.model.kinds.len() - 1).max(1));
                }
            }
        }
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
        let offset_ms = active.iter().map(get_offset_ms).sum();
        if offset_ms == self.plan_offset_ms {
            return None;
        }
        self.plan_offset_ms = offset_ms;
        self.plan = build_plan(environment, node, offset_ms);
        Some(self.plan.clone())
    }
}

/// As in a deployed fleet, only stations get the whole plan.
fn build_plan(environment: &Environment, node: NodeId, offset_ms: i64) -> Arc<ContactPlan> {
    let plan = &environment.plan;
    let shift_contact = |contact: &Contact| Contact {
        start_at: contact.start_at.saturating_add(offset_ms),
        end_at: contact.end_at.saturating_add(offset_ms),
        ..*contact
    };
    let contacts = match environment.scenario.get_role(node) {
        Role::Station if offset_ms == 0 => return plan.clone(),
        Role::Station => plan.contacts().iter().map(shift_contact).collect(),
        Role::Robot | Role::Satellite => {
            plan.iter_contacts(node, Timestamp::MIN, Timestamp::MAX).map(shift_contact).collect()
        }
    };
    Arc::new(plan.replace_contacts(contacts))
}
