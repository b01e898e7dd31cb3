//! A robot's targets, from its intents and its prediction, and the demand that it publishes from them.

use cairn_model::record_body::Demand;
use prost::Message as _;

use super::intents::Intents;
use crate::driver::Intent;
use crate::link::connection::Link;
use crate::planner::demand::{Target, TileWeights, build_forecast, compute_weight};
use crate::planner::retention::KnownDemand;
use crate::planner::strategy::{DemandScope, get_strategy};
use crate::services::Services;

/// A forecast delays the first download, so it is limited to this much link time and this size.
const FORECAST_BUDGET_MS: f64 = 4000.0;
const FORECAST_BUDGET_BYTES: f64 = 32_768.0;

/// Returns the regions that this robot may enter, weightiest first.
pub fn list_targets(services: &Services, intents: &Intents) -> Vec<Target> {
    let context = &services.context;
    let tuning = context.tuning();
    let fleet = context.fleet();
    let to_target = |intent: &Intent| Target {
        area: fleet.find_area(&intent.region),
        region: Some(intent.region.clone()),
        probability: tuning.intent_probability,
        delay_s: intent.expected_at.saturating_sub(context.now).clamp(0, 86_400_000) as f32 / 1000.0,
    };
    let mut targets: Vec<_> = intents.iter_current(context.now).map(to_target).collect();
    if get_strategy(context.config.policy).get_demand_scope() == DemandScope::Predicted {
        let activity = services.records.get_activity(context.id());
        let mut predicted = services.location.predictor().predict_targets(&context.config, activity, context.now);
        // The better an intent agrees with the prediction, the less likely any other area is.
        let is_declared =
            |target: &mut Target| target.area.is_some() && targets.iter().any(|declared| declared.area == target.area);
        let agreement: f32 = predicted.extract_if(.., is_declared).map(|target| target.probability).sum();
        let share =
            if targets.is_empty() { 1.0 } else { (0.7 / (1.0 + 20.0 * agreement)).max(tuning.undeclared_share) };
        targets
            .extend(predicted.into_iter().map(|target| Target { probability: target.probability * share, ..target }));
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

/// Returns the demand under which this robot values its cache.
pub fn collect_own_demand(services: &Services, intents: &Intents) -> KnownDemand {
    let context = &services.context;
    let mut weights = TileWeights::new();
    for target in list_targets(services, intents) {
        let weight = compute_weight(context.tuning(), target.probability, target.delay_s, 0.0);
        target.add_weights(context.fleet(), weight, &mut weights);
    }
    KnownDemand::for_robot(weights)
}

/// Returns the demand to send on `link`. The caller adds `min_score` and `open_streams`.
pub fn build_demand(services: &Services, intents: &Intents, link: &Link) -> Demand {
    let context = &services.context;
    let targets = match get_strategy(context.config.policy).get_demand_scope() {
        DemandScope::Nothing => Vec::new(),
        DemandScope::Intents | DemandScope::Predicted => list_targets(services, intents),
    };
    let budget_bytes = (link.budget().get_published_rate() * FORECAST_BUDGET_MS).min(FORECAST_BUDGET_BYTES) as usize;
    let forecast = build_forecast(&targets, services.inventory.index(), context.fleet(), budget_bytes, context.now);
    Demand {
        issued_at: context.now,
        position: services.location.get_position(),
        visited_areas: services.location.predictor().iter_visited_areas().collect(),
        forecast: forecast.encode_to_vec().into(),
        ..Demand::default()
    }
}
