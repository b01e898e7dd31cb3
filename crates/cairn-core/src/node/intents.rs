//! A robot's intents and position, and the demand that it publishes from them.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::Role;
use cairn_model::grid::Position;
use cairn_model::message::Message;
use cairn_model::record::RecordKind;
use cairn_model::record_body::Demand;
use prost::Message as _;

use super::Node;
use super::persistence::EntryKey;
use crate::config::Policy;
use crate::driver::{Action, Intent, MAX_INTENT_COUNT, RequestError, RequestId};
use crate::planner::demand::{Target, build_forecast, compute_weight};
use crate::planner::prediction::Predictor;
use crate::session::Session;

/// A forecast delays the first download, so it is limited to this much link time and this size.
const FORECAST_BUDGET_MS: f64 = 4000.0;
const FORECAST_BUDGET_BYTES: f64 = 32_768.0;

#[derive(Default)]
pub struct Intents {
    pub by_name: BTreeMap<String, Intent>,
    pub predictor: Predictor,
}

impl Node {
    pub(super) fn fail_request(&mut self, request: RequestId, error: RequestError) {
        self.counters.refused_put_count += u64::from(matches!(error, RequestError::StorageFull { .. }));
        self.actions.push(Action::Completed { request, result: Err(error) });
    }

    /// Returns whether this node is a robot, and fails the request if not.
    pub(super) fn require_robot(&mut self, request: RequestId) -> bool {
        if self.role != Role::Robot {
            self.fail_request(request, RequestError::NotRobot);
        }
        self.role == Role::Robot
    }

    pub(super) fn declare_intent(&mut self, request: RequestId, intent: Intent) {
        if self.intents.by_name.len() >= MAX_INTENT_COUNT && !self.intents.by_name.contains_key(&intent.name) {
            self.fail_request(request, RequestError::TooManyIntents);
        } else if self.require_robot(request) {
            let key = EntryKey::Intent(intent.name.clone());
            self.intents.by_name.insert(intent.name.clone(), intent);
            self.persistence.write_for_request(request, [key]);
            self.for_each_session(Self::send_demand);
        }
    }

    pub(super) fn withdraw_intent(&mut self, request: RequestId, name: String) {
        if self.intents.by_name.remove(&name).is_none() {
            return self.fail_request(request, RequestError::UnknownIntent(name));
        }
        self.persistence.write_for_request(request, [EntryKey::Intent(name)]);
        self.for_each_session(Self::send_demand);
    }

    pub(super) fn report_position(&mut self, request: RequestId, position: Position) {
        self.intents.predictor.record_position(&self.config.fleet, self.now, position);
        self.persistence.write_for_request(request, [EntryKey::Position]);
    }

    /// Deletes expired intents only when their slots are needed, so that a wrong clock loses none.
    pub(super) fn remove_expired_intents(&mut self) {
        if self.intents.by_name.len() >= MAX_INTENT_COUNT / 2 {
            for (name, _) in self.intents.by_name.extract_if(.., |_, intent| has_expired(intent, self.now)) {
                self.persistence.write_entry(EntryKey::Intent(name));
            }
        }
    }

    pub fn list_intents(&self) -> Vec<Intent> {
        self.intents.by_name.values().filter(|intent| !has_expired(intent, self.now)).cloned().collect()
    }

    /// Returns the regions that this robot may enter, weightiest first.
    pub(super) fn list_targets(&self) -> Vec<Target> {
        let (tuning, fleet) = (&self.config.tuning, &self.config.fleet);
        let to_target = |intent: Intent| Target {
            area: fleet.find_area(&intent.region),
            region: Some(intent.region),
            probability: tuning.intent_probability,
            delay_s: intent.expected_at.saturating_sub(self.now).clamp(0, 86_400_000) as f32 / 1000.0,
        };
        let mut targets: Vec<_> = self.list_intents().into_iter().map(to_target).collect();
        if self.config.policy == Policy::Utility {
            let activity = self.read_activity();
            let mut predicted = self.intents.predictor.predict_targets(&self.config, &activity, self.now);
            // The better an intent agrees with the prediction, the less likely any other area is.
            let is_declared = |target: &mut Target| {
                target.area.is_some() && targets.iter().any(|declared| declared.area == target.area)
            };
            let agreement: f32 = predicted.extract_if(.., is_declared).map(|target| target.probability).sum();
            let share =
                if targets.is_empty() { 1.0 } else { (0.7 / (1.0 + 20.0 * agreement)).max(tuning.undeclared_share) };
            targets.extend(
                predicted.into_iter().map(|target| Target { probability: target.probability * share, ..target }),
            );
            // Recall is a share, so a unit of value counts for less in a region that has much of it.
            let typical_value =
                tuning.typical_cell_count * fleet.model.kinds.iter().map(|kind| kind.weight as f32).sum::<f32>();
            for target in &mut targets {
                let value = target.area.and_then(|index| activity.find_area(index)?.value).unwrap_or(typical_value);
                target.probability /= 1.0 + (value / typical_value).max(0.0);
            }
        }
        let get_weight = |target: &Target| compute_weight(tuning, target.probability, target.delay_s, 0.0);
        targets.sort_by(|left, right| get_weight(right).total_cmp(&get_weight(left)));
        targets
    }

    /// Computes the cells of the areas that the next forecast will name, which would otherwise delay the start of a pass.
    /// It changes no decision, so a driver need not call it.
    pub fn prepare_forecast(&self) {
        if self.role == Role::Robot {
            self.list_targets().iter().for_each(|target| _ = target.iter_tiles(&self.config.fleet).next());
        }
    }

    pub(super) fn send_demand(&mut self, session: &mut Session) {
        let targets = if self.config.policy == Policy::ArchiveOnly { Vec::new() } else { self.list_targets() };
        let budget_bytes =
            (session.budget.get_published_rate() * FORECAST_BUDGET_MS).min(FORECAST_BUDGET_BYTES) as usize;
        let demand = Demand {
            issued_at: self.now,
            min_score: self.get_admission_score(),
            position: self.intents.predictor.track.latest.map(|(_, position)| position),
            visited_areas: self.intents.predictor.visits.iter().map(|(area, _)| *area).collect(),
            open_streams: self.list_open_streams(),
            forecast: build_forecast(&targets, &self.index, &self.config.fleet, budget_bytes, self.now)
                .encode_to_vec()
                .into(),
        };
        if let Some(record) = self.publish_record(RecordKind::DEMAND, 0, &demand.encode_to_vec()) {
            session.known_versions.insert(record.key, record.version);
            session.send_urgent(Message::Record(record.as_bytes().clone()));
        }
    }
}

fn has_expired(intent: &Intent, now: Timestamp) -> bool {
    intent.expires_at.is_some_and(|expires_at| expires_at <= now)
}
