//! What the stations tell each robot about the areas near it, learnt from the fleet's demands and observations.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record_body::{Activity, AreaActivity, EncodedTile};

use crate::planner::demand::{compute_region_value, compute_weight};
use crate::planner::strategy::get_strategy;
use crate::planner::track::LocalFrame;
use crate::services::Services;
use crate::timer::Timer;

const ACTIVITY_PERIOD_MS: i64 = 1_800_000;
const JOB_AREA_COUNT: usize = 32;

#[derive(Default)]
pub struct ActivityPublisher {
    timer: Timer,
}

impl ActivityPublisher {
    pub fn new(now: Timestamp) -> Self {
        Self { timer: Timer::started_at(now) }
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
        let (mut transitions, mut own_demands) = (BTreeMap::<_, u32>::new(), BTreeMap::<_, f32>::new());
        let mut regions = BTreeMap::new();
        for (robot, demand) in &demands {
            demand.visited_areas.iter().for_each(|area| areas.entry(*area).or_default().visit_count += 1);
            demand.visited_areas.windows(2).for_each(|pair| *transitions.entry((pair[0], pair[1])).or_default() += 1);
            let elapsed_s = context.now.saturating_sub(demand.issued_at).max(0) as f32 / 1000.0;
            for target in demand.decode_targets() {
                let Some(index) = target.area.filter(|_| (0.0..=1.0).contains(&target.probability)) else { continue };
                // An upload that this record prompts reaches another robot about a cycle later.
                let weight = compute_weight(
                    &context.config.tuning,
                    target.probability,
                    target.delay_s as f32,
                    elapsed_s + context.cycle_ms() as f32 / 1000.0,
                );
                areas.entry(index).or_default().demand += weight;
                *own_demands.entry((*robot, index)).or_default() += weight;
                regions.entry(index).or_insert(target.tiles);
            }
        }
        let compute_value = |(index, tiles): &(u32, Vec<EncodedTile>)| {
            let masks = tiles.iter().map(EncodedTile::to_mask);
            (*index, compute_region_value(masks, services.inventory.index(), &context.config.fleet, context.now))
        };
        let regions = Vec::from_iter(regions);
        let values =
            context.map_chunks(&regions, JOB_AREA_COUNT, |part| Vec::from_iter(part.iter().map(compute_value)));
        values.into_iter().flatten().for_each(|(index, value)| areas.entry(index).or_default().value = Some(value));
        let mut activities = Vec::new();
        for (robot, demand) in demands {
            let Some(position) = demand.position else { continue };
            let nearest = LocalFrame::new(position)
                .find_nearest_areas(&context.config.fleet.areas, 2 * context.config.tuning.predicted_area_count);
            let describe_area = |index: u32| {
                let area = areas.get(&index)?;
                let transition_count =
                    demand.visited_areas.last().and_then(|last| transitions.get(&(*last, index))).copied().unwrap_or(0);
                Some(AreaActivity {
                    index,
                    transition_count,
                    demand: area.demand - own_demands.get(&(robot, index)).unwrap_or(&0.0),
                    ..*area
                })
            };
            let activity = Activity { areas: nearest.into_iter().filter_map(describe_area).collect() };
            if !activity.areas.is_empty() {
                activities.push((robot, activity));
            }
        }
        activities
    }
}
