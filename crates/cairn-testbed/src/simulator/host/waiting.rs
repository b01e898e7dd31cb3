//! Robots that ask for an intent's progress at each entry, and keep the intent until their next pass has ended.

use cairn_model::fleet::NodeId;

use super::{Host, PlannedEvent};
use crate::run::Wait;
use crate::simulator::Environment;
use crate::simulator::catalog::get_observation_index;
use crate::workload::{ClientRequest, format_intent_name};

/// What the last transfers of a pass need to arrive and be written.
const SETTLING_S: f64 = 5.0;

/// Changes `events`, which are those of `robot`, so that each entry has an intent until the end of the next pass.
pub(super) fn add_waits(environment: &Environment, robot: NodeId, events: &mut Vec<(f64, PlannedEvent)>) {
    let settings = &environment.scenario.settings;
    let get_visit = |visit: u32| &environment.scenario.visits[visit as usize];
    events.retain(|(_, event)| match event {
        PlannedEvent::Client(ClientRequest::WithdrawIntent { visit }) => get_visit(*visit).entry_s.is_none(),
        _ => true,
    });
    for index in 0..events.len() {
        let (entry_s, PlannedEvent::Client(ClientRequest::Query { visit })) = events[index] else { continue };
        if get_visit(visit).notice.is_none() {
            events.push((entry_s, PlannedEvent::Client(ClientRequest::DeclareIntent { visit })));
        }
        let pass = environment.plan.iter_contacts(robot, settings.to_timestamp(entry_s), i64::MAX).next();
        let end_s = pass.map_or(entry_s, |pass| (pass.end_at - settings.start_at) as f64 / 1000.0 + SETTLING_S);
        events.push((entry_s, PlannedEvent::WaitStarted { visit }));
        events.push((end_s, PlannedEvent::WaitEnded { visit }));
        events.push((end_s, PlannedEvent::Client(ClientRequest::WithdrawIntent { visit })));
    }
}

impl Host<'_> {
    pub(super) fn start_wait(&mut self, visit: u32) {
        let Some(node) = self.node.as_ref().filter(|_| self.is_running()) else { return };
        let scenario = self.environment.scenario;
        let region = scenario.areas[scenario.visits[visit as usize].area].get_region();
        let held = self.store.find_items(region);
        let outlook =
            self.estimate_recall(region, &held).and(node.compute_outlook(&format_intent_name(visit), self.clock));
        let gains = outlook
            .map(|outlook| outlook.compute_gains(&self.view.get_fleet().model, self.collect_known(region, &held)));
        let expected_gain = gains.and_then(|gains| gains.first().copied());
        self.summary.waits.push(Wait { visit, expected_gain, held_after_pass: None });
    }

    pub(super) fn end_wait(&mut self, visit: u32) {
        let scenario = self.environment.scenario;
        let row = &scenario.visits[visit as usize];
        // A pass that had started at the entry counts too.
        let has_worked = self.link_cut_s > row.entry_s.unwrap_or(f64::INFINITY) && self.is_running();
        let held = self.store.find_items(scenario.areas[row.area].get_region());
        if let Some(wait) = self.summary.waits.iter_mut().rfind(|wait| wait.visit == visit && has_worked) {
            wait.held_after_pass = Some(held.iter().map(|item| get_observation_index(item)).collect());
        }
    }
}
