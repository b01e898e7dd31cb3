//! A robot's targets, from its intents and its prediction, and the demand that it publishes from them.
//!
//! The targets are the intents, the area that the robot is in, and its 48 likeliest other areas. An intent's target
//! includes about 200 m around its ground, because a footprint can reach into the ground without covering a cell there.
//! Each target has the probability and time of the entry, and the best value on board per cell and kind.
//!
//! With a half-duplex link or a download budget, a robot leaves the downloads for a distant entry to a later pass, when
//! its prediction is better.

use cairn_model::fleet::NodeId;
use cairn_model::record_body::{Activity, Demand};
use prost::Message as _;

use super::requests::{build_header_interest, encode_payload_request, list_occupied_targets};
use crate::context::Context;
use crate::driver::{Intent, Leg};
use crate::intents::Intents;
use crate::link::connection::Link;
use crate::planner::demand::Target;
use crate::planner::fitting::{ForecastLimits, fit_forecast};
use crate::planner::prediction::DeclaredEntry;
use crate::planner::retention::KnownDemand;
use crate::planner::score::get_reference_score;
use crate::planner::strategy::{DemandScope, get_strategy};
use crate::planner::timing::{EntryTiming, PASS_RESUPPLY_S};
use crate::services::Services;

/// The size of the opening forecast, which with the first offer fits in a link's first two packets.
const OPENING_FORECAST_BYTES: usize = 1024;
/// Deliveries for the other targets wait for the whole forecast, so it is limited to this much link time and this size.
/// Beside uploads, on a link at 0.3 of its published rate, it then arrives within the 20 s of promise 4.
const FORECAST_BUDGET_MS: f64 = 2500.0;
const FORECAST_BUDGET_BYTES: f64 = 163_840.0;
/// Declared targets may take this much link time, which beside uploads is half of those 20 s.
const MAX_FORECAST_MS: f64 = 5000.0;
/// An intent that is further off counts as this far off.
const MAX_DELAY_MS: i64 = 86_400_000;
/// See [`crate::planner::prediction::Predictor::predict_targets`]. Waiting is worth more where downloads are scarce.
const SHARPNESS: f32 = 1.25;
const SCARCE_SHARPNESS: f32 = 1.5;
/// For the same reason, a scarce download counts `1 + delay / PASS_RESUPPLY_S` to this power less.
const SCARCE_DELAY_EXPONENT: f32 = 0.7;
/// The weight of an area falls with this power of its value. At 1, recall would count each entry's share alone, but
/// valuable areas are also those that robots return to.
const VALUE_EXPONENT: f32 = 0.7;
/// With ample downloads, later entries count this many times: most of what they need is on a single satellite.
const AMPLE_LATER_FACTOR: f32 = 1.5;
/// On a crowded beam they count less, because their payloads displace those of other robots' next entries.
const SHARED_LATER_FACTOR: f32 = 0.6;

/// Whether a robot can take all that a pass offers.
#[derive(Clone, Copy, PartialEq)]
pub enum Downloads {
    Ample,
    /// It could, but the robots under the satellite's beam together cannot.
    Shared,
    /// A budget or a half-duplex link limits them.
    Scarce,
}

impl Downloads {
    /// Returns how the downloads are limited on `link`, for a robot with or without a download budget.
    pub fn for_link(context: &Context, link: &Link, has_budget: bool) -> Self {
        let plan = &context.config.plan;
        let demanded_bps =
            8000.0 * link.budget().get_published_rate() * f64::from(plan.get_beam_robot_count(link.peer()));
        if has_budget || link.budget().is_half_duplex() {
            Self::Scarce
        } else if plan.get_beam(link.peer()).is_some_and(|beam| (beam.down_bps as f64) < demanded_bps) {
            Self::Shared
        } else {
            Self::Ample
        }
    }
}

/// Returns the regions that this robot may enter, weightiest first.
pub fn list_targets(services: &Services, intents: &Intents, downloads: Downloads) -> Vec<Target> {
    let context = &services.context;
    let fleet = context.fleet();
    let scope = get_strategy(context.config.policy).get_demand_scope();
    let predictor = services.location.predictor();
    let to_entry = |intent: &Intent, leg: Leg| {
        let count_seconds =
            |since| leg.expected_at.saturating_sub(since).clamp(-MAX_DELAY_MS, MAX_DELAY_MS) as f32 / 1000.0;
        let expected_s = count_seconds(context.now);
        let probability = intent.probability.unwrap_or(context.tuning().intent_probability);
        let target = Target {
            area: predictor.get_catalog().find_key(fleet, &leg.region),
            region: Some(leg.region),
            kinds: intent.kinds,
            timing: EntryTiming { probability, delay_s: expected_s.max(0.0), ..EntryTiming::default() },
            is_predicted: false,
        };
        DeclaredEntry { target, expected_s, notice_s: count_seconds(intent.declared_at) }
    };
    let mut entries = Vec::new();
    for intent in intents.iter_current(context.now) {
        entries.extend(intent.list_legs().into_iter().map(|leg| to_entry(intent, leg)));
    }
    let mut targets: Vec<_> = entries.iter().map(|entry| entry.target.clone()).collect();
    match scope {
        DemandScope::Nothing => targets.clear(),
        DemandScope::Intents => {}
        DemandScope::Nearest => {
            let mut nearest = predictor.list_nearest_targets(fleet, context.tuning().predicted_area_count);
            nearest.retain(|target| targets.iter().all(|declared| declared.area != target.area));
            targets.append(&mut nearest);
        }
        DemandScope::Predicted => {
            let sharpness = if downloads == Downloads::Scarce { SCARCE_SHARPNESS } else { SHARPNESS };
            targets = predictor.predict_targets(fleet, entries, sharpness);
            discount_later_intents(&mut targets);
            for Target { area, timing, .. } in &mut targets {
                match downloads {
                    Downloads::Ample => timing.later_rate_per_hour *= AMPLE_LATER_FACTOR,
                    Downloads::Shared => timing.later_rate_per_hour *= SHARED_LATER_FACTOR,
                    Downloads::Scarce => {
                        let exponent = SCARCE_DELAY_EXPONENT * predictor.compute_timing_confidence(fleet, *area);
                        timing.probability /= (1.0 + timing.delay_s / PASS_RESUPPLY_S).powf(exponent)
                    }
                }
            }
            targets.extend(list_occupied_targets(services, intents));
            targets.iter_mut().for_each(|target| discount_by_value(context, predictor.get_activity(), target));
        }
    }
    targets.sort_by_cached_key(|target| std::cmp::Reverse(target.compute_weight().to_bits()));
    let mut predicted_count = 0;
    targets.retain(|target| {
        predicted_count += usize::from(target.is_predicted);
        !target.is_predicted || predicted_count <= context.tuning().predicted_area_count
    });
    targets
}

/// Lowers the weight of each declared target by the number of entries that are expected before it. All later intents
/// together count as at most one entry, however many there are, so they cannot starve the next one.
fn discount_later_intents(targets: &mut [Target]) {
    targets.sort_by(|left, right| left.timing.delay_s.total_cmp(&right.timing.delay_s));
    let mut timings = Vec::from_iter(targets.iter().map(|target| target.timing)).into_iter().peekable();
    let mut earlier_count = 0.0;
    let mut later_probabilities = Vec::new();
    for target in targets.iter_mut().filter(|target| !target.is_predicted) {
        while let Some(earlier) = timings.next_if(|other| other.is_clearly_before(&target.timing)) {
            earlier_count += earlier.probability;
        }
        target.timing.probability /= (1.0 + earlier_count / 2.0).powi(2);
        if earlier_count > 0.5 {
            later_probabilities.push(&mut target.timing.probability);
        }
    }
    let total: f32 = later_probabilities.iter().map(|probability| **probability).sum();
    later_probabilities.into_iter().for_each(|probability| *probability /= total.max(1.0));
}

/// Recall is a share, so a unit of value counts for less in a region that has much of it.
fn discount_by_value(context: &Context, activity: &Activity, target: &mut Target) {
    let cell_value: f32 = context.fleet().model.kinds.iter().map(|kind| kind.weight as f32).sum();
    let half_value = context.tuning().typical_cell_count * cell_value;
    // An area that no station has reported is taken to have been crossed once.
    let ratio = target.area.and_then(|key| activity.find_area(key)?.value).map_or(5.0, |value| value / half_value);
    target.timing = target.timing.scale((1.0 + ratio.max(0.0)).powf(-VALUE_EXPONENT));
}

/// Returns the demand under which this robot values its cache.
pub fn collect_own_demand(services: &Services, intents: &Intents) -> KnownDemand {
    KnownDemand::for_robot(list_targets(services, intents, Downloads::Ample))
}

/// Returns the demand to send to `peer`, and makes the exchange of headers follow it. The caller adds `min_score` and `open_streams`.
pub fn build_demand(services: &mut Services, intents: &Intents, peer: NodeId, targets: &[Target]) -> Demand {
    services.location.record_forecast();
    let context = &services.context;
    let predictor = services.location.predictor();
    let rate = services.links[peer].budget().get_published_rate();
    let limits = ForecastLimits {
        usual_bytes: (rate * FORECAST_BUDGET_MS).min(FORECAST_BUDGET_BYTES) as usize,
        max_bytes: (rate * MAX_FORECAST_MS) as usize,
    };
    let forecast = fit_forecast(targets, services.inventory.index(), context.fleet(), limits, context.now);
    services.headers.set_interest(build_header_interest(services, intents, targets));
    let (history_tiles, history_holdings) = services.headers.build_history_demand(context.now);
    Demand {
        payload_request: encode_payload_request(services, intents),
        history_tiles,
        history_holdings,
        issued_at: context.now,
        position: services.location.get_position(),
        visited_areas: predictor.list_visited_areas(),
        learned_areas: predictor.get_catalog().list_learned_keys(),
        choice_weights: predictor.list_choice_weights(),
        min_predicted_score: context.tuning().min_predicted_score * get_reference_score(&context.config),
        forecast: forecast.encode_to_vec().into(),
        ..Demand::default()
    }
}

/// Returns `demand` with only its weightiest targets, from which a peer can start to send. `None` if it is that short.
pub fn build_opening_demand(services: &Services, targets: &[Target], demand: &Demand) -> Option<Demand> {
    if demand.encoded_len() <= OPENING_FORECAST_BYTES {
        return None;
    }
    let &Demand { issued_at, min_score, min_predicted_score, .. } = demand;
    let limits = ForecastLimits { usual_bytes: OPENING_FORECAST_BYTES, max_bytes: OPENING_FORECAST_BYTES };
    let forecast = fit_forecast(targets, services.inventory.index(), services.context.fleet(), limits, issued_at);
    Some(Demand {
        issued_at,
        min_score,
        min_predicted_score,
        forecast: forecast.encode_to_vec().into(),
        ..Demand::default()
    })
}
