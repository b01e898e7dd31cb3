//! What the stations tell each robot about the areas near it, learned from the fleet's demands and observations.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::grid::Region;
use cairn_model::record_body::{Activity, AreaActivity, Demand, encode_region};

use crate::config::NodeConfig;
use crate::contacts::get_link_bytes;
use crate::link::candidate::TransferCandidate;
use crate::planner::catalog::{AreaCatalog, is_learned_key};
use crate::planner::demand::{RobotDemand, compute_region_value};
use crate::planner::prediction::{CANDIDATE_COUNT, average_weights};
use crate::planner::score::get_reference_score;
use crate::planner::strategy::get_strategy;
use crate::services::Services;
use crate::timer::Timer;

const ACTIVITY_PERIOD_MS: i64 = 1_800_000;
const JOB_AREA_COUNT: usize = 32;
/// A report covers more areas than a robot chooses among, because the robot moves on.
const REPORTED_AREA_COUNT: usize = CANDIDATE_COUNT * 5 / 4;
/// One report has the cells of at most this many learned areas that the robot does not know.
const NEW_AREA_COUNT: usize = 16;
const MAX_LEARNED_AREA_COUNT: usize = 16_384;
/// The weight of one contact in the reported price of the uplink.
const PRICE_SAMPLE_WEIGHT: f32 = 0.0625;

pub struct ActivityPublisher {
    timer: Timer,
    catalog: AreaCatalog,
    /// The moving average of the logarithm of the uplink's price.
    log_price: Option<f32>,
}

impl Default for ActivityPublisher {
    fn default() -> Self {
        Self { timer: Timer::default(), catalog: AreaCatalog::new(MAX_LEARNED_AREA_COUNT), log_price: None }
    }
}

impl ActivityPublisher {
    pub fn new(now: Timestamp) -> Self {
        Self { timer: Timer::started_at(now), ..Self::default() }
    }

    /// Takes the price of the uplink from the first `load` of a contact that has room for `budget_bytes`.
    pub fn record_load(&mut self, config: &NodeConfig, load: &[TransferCandidate], mut budget_bytes: u64) {
        let fitting = load.iter().map_while(|candidate| {
            budget_bytes = budget_bytes.checked_sub(get_link_bytes(candidate.item.size_bytes))?;
            Some(candidate.priority.score / get_reference_score(config))
        });
        if let Some(sample) = fitting.last().map(f32::ln).filter(|sample| sample.is_finite()) {
            let log_price = self.log_price.get_or_insert(sample);
            *log_price += PRICE_SAMPLE_WEIGHT * (sample - *log_price);
        }
    }

    /// Returns the activity to publish for each robot, if that is due. Of the stations that are linked to each other,
    /// only the first publishes.
    pub fn poll_activities(&mut self, services: &Services) -> Vec<(NodeId, Activity)> {
        let context = &services.context;
        if !get_strategy(context.config.policy).is_speculative()
            || !self.timer.poll(context.now, ACTIVITY_PERIOD_MS)
            || services.links.iter_peers(Role::Station).any(|peer| peer < context.id())
        {
            return Vec::new();
        }
        let demands: Vec<_> = services.records.iter_demands().collect();
        let mut areas: BTreeMap<u32, AreaActivity> = BTreeMap::new();
        let mut regions = BTreeMap::new();
        for (_, demand) in &demands {
            demand.visited_areas.iter().for_each(|key| areas.entry(*key).or_default().visit_count += 1);
            for (target, region) in RobotDemand::new(demand, context.fleet()).targets() {
                if let Some(key) = target.area {
                    regions.entry(key).or_insert_with(|| region.clone());
                }
            }
        }
        for (key, region) in regions.iter().filter(|(key, _)| is_learned_key(**key)) {
            if !self.catalog.refresh_area(*key, context.now) {
                self.catalog.learn_reported_area(context.fleet(), *key, Region::clone(region), context.now);
            }
        }
        let compute_value = |(key, region): &(u32, Arc<Region>)| {
            (*key, compute_region_value(region, services.inventory.index(), context.fleet(), context.now))
        };
        let regions = Vec::from_iter(regions);
        let values =
            context.map_chunks(&regions, JOB_AREA_COUNT, |part| Vec::from_iter(part.iter().map(compute_value)));
        values.into_iter().flatten().for_each(|(key, value)| areas.entry(key).or_default().value = Some(value));

        let choice_weights = average_weights(demands.iter().map(|(_, demand)| &demand.choice_weights[..]));
        let to_activity = |(robot, demand): (NodeId, &Demand)| {
            let areas = self.list_nearby_areas(context.fleet(), &areas, demand);
            (
                robot,
                Activity {
                    areas,
                    choice_weights: choice_weights.clone(),
                    demand_issued_at: Some(demand.issued_at),
                    uplink_price: self.log_price.map(f32::exp),
                },
            )
        };
        demands.into_iter().map(to_activity).collect()
    }

    /// Returns the entries of `areas` that are near the author of `demand`, and the learned areas there that it lacks.
    fn list_nearby_areas(
        &self,
        fleet: &Fleet,
        areas: &BTreeMap<u32, AreaActivity>,
        demand: &Demand,
    ) -> Vec<AreaActivity> {
        let Some(position) = demand.position else { return Vec::new() };
        let mut nearby = Vec::new();
        let mut new_count = 0;
        for key in self.catalog.find_nearest(fleet, position, REPORTED_AREA_COUNT) {
            let mut activity = areas.get(&key).cloned();
            if is_learned_key(key)
                && new_count < NEW_AREA_COUNT
                && !demand.learned_areas.contains(&key)
                && let Some(area) = self.catalog.get_area(fleet, key)
            {
                new_count += 1;
                activity.get_or_insert_default().tiles = encode_region(area.get_region());
            }
            nearby.extend(activity.map(|activity| AreaActivity { index: key, ..activity }));
        }
        nearby
    }
}
