//! What the stations tell each robot about the areas near it, learnt from the fleet's demands and observations.

use std::collections::BTreeMap;

use cairn_model::fleet::Role;
use cairn_model::record::RecordKind;
use cairn_model::record_body::{Activity, AreaActivity, Demand, EncodedTile};
use prost::Message as _;

use super::Node;
use crate::config::Policy;
use crate::planner::demand::{compute_region_value, compute_weight};
use crate::planner::track::LocalFrame;
use crate::record_table::get_robot_subjects;

const ACTIVITY_PERIOD_MS: i64 = 1_800_000;
const JOB_AREA_COUNT: usize = 32;

impl Node {
    /// Of the stations that are linked to each other, only the first publishes.
    pub(super) fn publish_activity(&mut self) {
        let is_first = || self.sessions.iter_peers(Role::Station).all(|peer| peer > self.config.id);
        if self.config.policy != Policy::Utility
            || !self.activity_timer.poll(self.now, ACTIVITY_PERIOD_MS)
            || !is_first()
        {
            return;
        }
        let demands = self.records.iter_kind(RecordKind::DEMAND);
        let demands: Vec<_> =
            demands.filter_map(|record| Some((record.key.author, Demand::decode(record.body()).ok()?))).collect();
        let mut areas: BTreeMap<u32, AreaActivity> = BTreeMap::new();
        let (mut transitions, mut own_demands) = (BTreeMap::<_, u32>::new(), BTreeMap::<_, f32>::new());
        let mut regions = BTreeMap::new();
        for (robot, demand) in &demands {
            demand.visited_areas.iter().for_each(|area| areas.entry(*area).or_default().visit_count += 1);
            demand.visited_areas.windows(2).for_each(|pair| *transitions.entry((pair[0], pair[1])).or_default() += 1);
            let elapsed_s = self.now.saturating_sub(demand.issued_at).max(0) as f32 / 1000.0;
            for target in demand.decode_targets() {
                let Some(index) = target.area.filter(|_| (0.0..=1.0).contains(&target.probability)) else { continue };
                // An upload that this record prompts reaches another robot about a cycle later.
                let weight = compute_weight(
                    &self.config.tuning,
                    target.probability,
                    target.delay_s as f32,
                    elapsed_s + self.get_cycle_ms() as f32 / 1000.0,
                );
                areas.entry(index).or_default().demand += weight;
                *own_demands.entry((*robot, index)).or_default() += weight;
                regions.entry(index).or_insert(target.tiles);
            }
        }
        let compute_value = |(index, tiles): &(u32, Vec<EncodedTile>)| {
            let masks = tiles.iter().map(EncodedTile::to_mask);
            (*index, compute_region_value(masks, &self.index, &self.config.fleet, self.now))
        };
        let regions = Vec::from_iter(regions);
        let values = self.map_chunks(&regions, JOB_AREA_COUNT, |part| Vec::from_iter(part.iter().map(compute_value)));
        values.into_iter().flatten().for_each(|(index, value)| areas.entry(index).or_default().value = Some(value));
        for (robot, demand) in demands {
            let Some(position) = demand.position else { continue };
            let nearest = LocalFrame::new(position)
                .find_nearest_areas(&self.config.fleet.areas, 2 * self.config.tuning.predicted_area_count);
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
                self.publish_record(
                    RecordKind::ACTIVITY,
                    *get_robot_subjects(robot).start(),
                    &activity.encode_to_vec(),
                );
            }
        }
    }

    /// Returns the latest activity that this robot has been told of.
    pub(super) fn read_activity(&self) -> Activity {
        self.records
            .find_activity(self.config.id)
            .and_then(|record| Activity::decode(record.body()).ok())
            .unwrap_or_default()
    }
}
