//! Which regions a robot may enter without having declared it.
//!
//! An area's prior comes from its distance, its popularity and the robot's own recent visits. While the robot travels,
//! the angle between its heading and the area multiplies that prior.

use std::collections::{BTreeMap, VecDeque};
use std::f64::consts::TAU;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{Area, Fleet};
use cairn_model::grid::{Cell, CellMask, Position, Region};
use cairn_model::record_body::Activity;
use geo::{Coord, CoordsIter, Vector2DOps};

use super::demand::Target;
use super::track::{Course, LocalFrame, Track, to_coord};
use crate::config::NodeConfig;

const DEFAULT_SPEED_M_PER_S: f64 = 1.0;
const MAX_OUTLINE_VERTEX_COUNT: usize = 64;
const PREPARED_AREA_COUNT: usize = 32;
const MAX_VISIT_COUNT: usize = 24;
/// A path inside an area counts as a visit, not a crossing, from this share of the area's diagonal.
const VISIT_SHARE: f64 = 0.45;
/// The chance of returning to an area recovers over this time.
const REVISIT_MS: f64 = 36.0 * 3.6e6;

/// The robot's path through an area that contains it.
struct Presence {
    entered_at: Position,
    path_m: f64,
    /// Waypoints outside the area since the last one inside.
    absent_count: u32,
}

#[derive(Default)]
pub struct Predictor {
    track: Track,
    presences: BTreeMap<u32, Presence>,
    /// Area indexes, oldest first.
    visits: VecDeque<(u32, Timestamp)>,
}

fn project_outline(frame: &LocalFrame, area: &Area) -> Vec<Coord> {
    let step = area.geometry.coords_count().div_ceil(MAX_OUTLINE_VERTEX_COUNT).max(1);
    area.geometry.exterior_coords_iter().step_by(step).map(|vertex| frame.project(vertex)).collect()
}

fn compute_outline_distance_m(outline: &[Coord], point: Coord) -> f64 {
    use geo::{Distance, Euclidean, Line};
    outline.windows(2).map(|edge| Euclidean.distance(point, &Line::new(edge[0], edge[1]))).fold(f64::INFINITY, f64::min)
}

/// Returns how much likelier `course` is if the robot is bound for `outline` than if its heading says nothing.
fn compute_heading_likelihood(outline: &[Coord], course: &Course) -> f64 {
    let bearings =
        outline.iter().map(|vertex| course.heading.wedge_product(*vertex).atan2(course.heading.dot_product(*vertex)));
    let (lowest, highest) = bearings
        .clone()
        .fold((f64::MAX, f64::MIN), |(lowest, highest), bearing| (lowest.min(bearing), highest.max(bearing)));
    let is_ahead = lowest <= 0.0 && highest >= 0.0 && highest - lowest < TAU / 2.0;
    let miss = if is_ahead { 0.0 } else { bearings.map(f64::abs).fold(f64::MAX, f64::min) };
    // A winding path has only short straight runs, and so a wide spread.
    let spread = 0.02 + 0.6 / (1.0 + (course.straight_m / 500.0).powi(2));
    let width = (highest - lowest).min(TAU / 4.0);
    (1.0 + (miss / spread).powi(2) / 3.0).powi(-2) * TAU / (width + 2.7 * spread)
}

impl Predictor {
    pub fn get_latest_position(&self) -> Option<(Timestamp, Position)> {
        self.track.latest
    }

    /// Returns the indexes of the areas that the robot last worked in, oldest first.
    pub fn iter_visited_areas(&self) -> impl Iterator<Item = u32> {
        self.visits.iter().map(|(area, _)| *area)
    }

    pub fn record_position(&mut self, fleet: &Fleet, time: Timestamp, position: Position) {
        let Some(step_m) = self.track.record_position(time, position) else { return };
        let frame = LocalFrame::new(position);
        // A watershed takes 25 ms to tile, which is better spent here than at the start of a pass.
        let nearest = frame
            .find_nearest_areas(&fleet.areas, PREPARED_AREA_COUNT)
            .into_iter()
            .map(|index| &fleet.areas[index as usize]);
        nearest.filter(|area| !area.has_region()).take(4).for_each(|area| _ = area.get_region());
        self.presences.retain(|_, presence| {
            presence.absent_count += 1;
            presence.absent_count <= 4
        });
        for (index, area) in fleet.areas.iter_containing(to_coord(position)) {
            let presence =
                self.presences.entry(index).or_insert(Presence { entered_at: position, path_m: 0.0, absent_count: 0 });
            (presence.path_m, presence.absent_count) = (presence.path_m + step_m, 0);
            if presence.path_m
                >= VISIT_SHARE * (frame.project(area.bounds.max()) - frame.project(area.bounds.min())).magnitude()
            {
                match self.visits.iter_mut().rev().take(2).find(|(visited, _)| *visited == index) {
                    Some(visit) => visit.1 = time,
                    None => self.visits.push_back((index, time)),
                }
            }
        }
        self.visits.drain(..self.visits.len().saturating_sub(MAX_VISIT_COUNT));
    }

    /// Returns where the robot will be free to choose its next area: here, or the far end of the area that it is working in.
    fn find_departure(&self, fleet: &Fleet, frame: &LocalFrame, course: Option<&Course>) -> Option<Coord> {
        let is_crossing =
            |presence: &Presence| course.is_some_and(|course| course.straight_m > presence.path_m + 500.0);
        let inside = self.presences.iter().filter(|(_, presence)| presence.absent_count <= 1 && !is_crossing(presence));
        let (index, presence) = inside.max_by(|left, right| left.1.path_m.total_cmp(&right.1.path_m))?;
        let (area, entrance) = (fleet.areas.get(*index as usize)?, frame.project(to_coord(presence.entered_at)));
        let far_end = frame.project(area.bounds.center()) * 2.0 - entrance;
        (presence.path_m < 1.1 * (far_end - entrance).magnitude()).then_some(far_end)
    }

    /// Returns the named areas near the robot, with probabilities that sum to one.
    fn predict_areas(
        &self,
        config: &NodeConfig,
        activity: &Activity,
        frame: &LocalFrame,
        course: Option<&Course>,
        now: Timestamp,
    ) -> Vec<(u32, f64, f64)> {
        let (fleet, tuning) = (&*config.fleet, &config.tuning);
        let departure = self.find_departure(fleet, frame, course);
        let start = departure.unwrap_or_default();
        let nearest = frame.find_nearest_areas(&fleet.areas, 2 * tuning.predicted_area_count);
        let outlines: Vec<_> =
            nearest.iter().map(|index| project_outline(frame, &fleet.areas[*index as usize])).collect();
        let is_inside = |index: &u32| self.presences.get(index).is_some_and(|presence| presence.absent_count == 0);
        let distances: Vec<_> = nearest
            .iter()
            .zip(&outlines)
            .map(|(index, outline)| if is_inside(index) { 0.0 } else { compute_outline_distance_m(outline, start) })
            .collect();
        let mut sorted = distances.clone();
        sorted.sort_by(f64::total_cmp);
        // The local spacing of areas sets how fast the prior falls with distance.
        let scale_m = sorted
            .get(sorted.len().min(8).saturating_sub(1))
            .map_or(1.0, |distance_m| (distance_m * tuning.distance_scale).max(500.0));
        let (mut priors, mut posteriors) = (Vec::new(), Vec::new());
        for ((index, outline), distance_m) in nearest.iter().zip(&outlines).zip(&distances) {
            let mut prior = (-distance_m / scale_m).exp();
            if let Some(area) = activity.find_area(*index) {
                prior *= 1.0 + tuning.popularity_weight * f64::from(area.visit_count);
            }
            if let Some((_, visited_at)) = self.visits.iter().rfind(|(visited, _)| visited == index) {
                prior *= ((now - visited_at) as f64 / REVISIT_MS).powi(2).clamp(0.02, 1.0);
            }
            priors.push(prior);
            posteriors.push(
                prior
                    * course.map_or(1.0, |course| {
                        if is_inside(index) { 2.0 } else { compute_heading_likelihood(outline, course) }
                    }),
            );
        }
        let confidence = match course {
            Some(course) if departure.is_none() => {
                tuning.heading_confidence * course.straight_m / (course.straight_m + 200.0)
            }
            _ => 0.1 * tuning.heading_confidence,
        };
        let (prior_total, posterior_total) =
            (priors.iter().sum::<f64>().max(1e-300), posteriors.iter().sum::<f64>().max(1e-300));
        (0..nearest.len())
            .map(|rank| {
                let probability =
                    (1.0 - confidence) * priors[rank] / prior_total + confidence * posteriors[rank] / posterior_total;
                (
                    nearest[rank],
                    probability,
                    if is_inside(&nearest[rank]) { 0.0 } else { start.magnitude() + distances[rank] },
                )
            })
            .collect()
    }

    pub fn predict_targets(&self, config: &NodeConfig, activity: &Activity, now: Timestamp) -> Vec<Target> {
        let Some((_, position)) = self.track.latest else { return Vec::new() };
        let (frame, course) = (LocalFrame::new(position), self.track.estimate_course());
        let speed_m_per_s = course.as_ref().map_or(DEFAULT_SPEED_M_PER_S, |course| course.speed_m_per_s);
        if config.fleet.areas.is_empty() {
            return predict_ground(
                config,
                &frame,
                course.map_or(Coord::zero(), |course| course.heading),
                speed_m_per_s,
            );
        }
        let mut areas = self.predict_areas(config, activity, &frame, course.as_ref(), now);
        areas.sort_by(|left, right| right.1.total_cmp(&left.1));
        let to_target = |(index, probability, distance_m): (u32, f64, f64)| Target {
            area: Some(index),
            region: None,
            probability: probability as f32,
            delay_s: (distance_m / speed_m_per_s) as f32,
        };
        areas.into_iter().take(config.tuning.predicted_area_count).map(to_target).collect()
    }
}

/// Without named areas, predicts discs of ground that grow and move ahead with the time that the robot needs to get there.
fn predict_ground(config: &NodeConfig, frame: &LocalFrame, heading: Coord, speed_m_per_s: f64) -> Vec<Target> {
    let resolution = config.fleet.model.resolution;
    let step_m = 20.0 * resolution.edge_length_m();
    let to_target = |(hours, probability): (f64, f32)| {
        let step_count = (hours * 3600.0 * speed_m_per_s / step_m).ceil().min(5.0 * hours) as i32;
        let centre = heading * (0.5 * f64::from(step_count) * step_m);
        let steps =
            (-step_count..=step_count).flat_map(|east| (-step_count..=step_count).map(move |north| (east, north)));
        let tiles = steps
            .filter(|(east, north)| east * east + north * north <= step_count * step_count)
            .filter_map(|(east, north)| {
                frame.unproject(centre + Coord { x: f64::from(east), y: f64::from(north) } * step_m)
            })
            .map(|position| (Cell::from_position(position, resolution).split().0, CellMask::FULL));
        Target {
            area: None,
            region: Some(Arc::new(Region { tiles: tiles.collect() })),
            probability,
            delay_s: hours as f32 * 1200.0,
        }
    };
    [(1.5, 0.1), (2.5, 0.04), (4.0, 0.01)].map(to_target).into()
}
