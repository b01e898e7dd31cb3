//! Which areas a robot will enter, and when.
//!
//! A model of the robot's choices gives the probability that each nearby area is the next one. The same model, run as a
//! Markov chain from there, gives the rate of later entries. Those matter because a satellite that holds an observation
//! may not pass the robot again for half a day.
//!
//! The robot predicts its next area from distance, heading, its own last 24 visits and the other robots' visits. It
//! fits this model as it drives, so it learns a patrol, and whether it enters valleys at their ends.

mod candidates;
mod choice;
mod ground;
mod intents;
mod outline;
mod visits;

use std::collections::VecDeque;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fix::Fix;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{Position, Region};
use cairn_model::record_body::{Activity, EncodedTile};
use cairn_model::value::KindSet;
use geo::{Coord, Vector2DOps};

pub use self::candidates::CANDIDATE_COUNT;
use self::candidates::{Candidate, Observations, describe_transition, list_candidates};
pub use self::choice::average_weights;
use self::choice::{COURSE_FEATURES, ChoiceModel, Example, Feature, MAX_EXAMPLE_COUNT};
pub use self::intents::DeclaredEntry;
use self::intents::{AreaEstimate, combine_intents};
use self::outline::Outline;
use self::visits::{Visit, VisitLog};
use super::catalog::{AreaCatalog, is_learned_key};
use super::demand::Target;
use super::timing::EntryTiming;
use super::track::{Course, LocalFrame, Track, to_coord};

const DEFAULT_SPEED_M_PER_S: f64 = 1.0;
/// The length of a real path over that of the straight line.
const PATH_FACTOR: f32 = 1.15;
/// The path from one entry to the next exceeds the distance between the areas' centres by about this much.
const WORK_PATH_M: f32 = 5000.0;
const MAX_LEARNED_AREA_COUNT: usize = 4 * CANDIDATE_COUNT;
/// The cells of this many of the nearest areas are computed ahead of use, and this many per waypoint.
const PREPARED_AREA_COUNT: usize = CANDIDATE_COUNT;
const PREPARED_BATCH_COUNT: usize = 4;
/// The candidates are kept as a future example at each visit and after each this much path, up to this many times.
const SAMPLE_SPACING_M: f64 = 3000.0;
const MAX_SAMPLE_COUNT: usize = 24;
/// A replay covers the path of this many samples, about 1,150 km. The model would forget what precedes it.
const REPLAYED_SAMPLE_COUNT: usize = 4 * MAX_EXAMPLE_COUNT;
/// The rate of later entries is the mean over this many entries after the next.
const LATER_ENTRY_COUNT: usize = 3;
/// The share of their later entries that is left to undeclared areas, however many intents there are.
const MIN_UNDECLARED_SHARE: f32 = 0.25;
/// The path between two entries, for weighing an intent's time.
const TYPICAL_PATH_M: f32 = 20_000.0;
/// Without named areas, half of the entries are taken to be into unknown ground while this many learned areas lie
/// within this distance.
const HALF_UNKNOWN_AREA_COUNT: f32 = 1.5;
const NEARBY_M: f64 = 25_000.0;

pub struct Predictor {
    track: Track,
    visits: VisitLog,
    catalog: AreaCatalog,
    activity: Activity,
    model: ChoiceModel,
    /// The candidates at moments whose next entry is not known yet.
    samples: VecDeque<(Timestamp, Vec<Candidate>)>,
    unsampled_m: f64,
    /// Whether some of the nearest areas may lack their cells. Each sample sets it.
    has_unprepared_areas: bool,
}

impl Default for Predictor {
    fn default() -> Self {
        Self {
            track: Track::default(),
            visits: VisitLog::default(),
            catalog: AreaCatalog::new(MAX_LEARNED_AREA_COUNT),
            activity: Activity::default(),
            model: ChoiceModel::default(),
            samples: VecDeque::new(),
            unsampled_m: 0.0,
            has_unprepared_areas: true,
        }
    }
}

impl Predictor {
    /// Returns the robot's latest position, and when it was there.
    pub fn get_latest_position(&self) -> Option<(Timestamp, Position)> {
        self.track.latest
    }

    /// Returns the keys of the areas that the robot has worked in, oldest first.
    pub fn list_visited_areas(&self) -> Vec<u32> {
        self.visits.get_areas().to_vec()
    }

    pub fn list_choice_weights(&self) -> Vec<f32> {
        self.model.list_fitted_weights()
    }

    pub fn get_catalog(&self) -> &AreaCatalog {
        &self.catalog
    }

    pub fn get_activity(&self) -> &Activity {
        &self.activity
    }

    /// Takes the stations' latest report on the areas near the robot.
    pub fn record_activity(&mut self, fleet: &Fleet, mut activity: Activity, now: Timestamp) {
        for area in activity.areas.iter_mut().filter(|area| is_learned_key(area.index)) {
            let tiles = std::mem::take(&mut area.tiles);
            if !self.catalog.refresh_area(area.index, now) {
                let region = Region { tiles: tiles.iter().map(EncodedTile::to_mask).collect() };
                self.catalog.learn_reported_area(fleet, area.index, region, now);
            }
        }
        self.model.set_prior(&activity.choice_weights);
        self.activity = activity;
    }

    pub fn record_intent(&mut self, fleet: &Fleet, region: &Arc<Region>, now: Timestamp) {
        self.catalog.learn_area(fleet, region, now);
    }

    pub fn record_position(&mut self, fleet: &Fleet, time: Timestamp, position: Position) {
        let visit_count = self.extend_track(fleet, time, position);
        self.model.fit_weights(visit_count);
    }

    /// As [`Self::record_position`] for each of `fixes`, in a time that does not grow with the number of their visits.
    pub fn replay_positions(&mut self, fleet: &Fleet, fixes: &[Fix]) {
        let (mut track, mut remaining_m) = (Track::default(), REPLAYED_SAMPLE_COUNT as f64 * SAMPLE_SPACING_M);
        let steps_m = Vec::from_iter(fixes.iter().map(|fix| track.record_position(fix.time, fix.position)));
        let start_index = steps_m.iter().rposition(|step_m| {
            remaining_m -= step_m.unwrap_or(0.0).min(SAMPLE_SPACING_M);
            remaining_m < 0.0
        });
        let replayed = fixes[start_index.unwrap_or(0)..].iter();
        let visit_count = replayed.map(|fix| self.extend_track(fleet, fix.time, fix.position)).sum();
        self.model.fit_weights(visit_count);
    }

    /// Returns the number of visits that `position` has shown.
    fn extend_track(&mut self, fleet: &Fleet, time: Timestamp, position: Position) -> usize {
        let Some(step_m) = self.track.record_position(time, position) else { return 0 };
        if self.has_unprepared_areas {
            // A watershed takes 25 ms to tile, which is better spent here than at the start of a pass.
            let nearest = self.catalog.find_nearest(fleet, position, PREPARED_AREA_COUNT);
            let areas = nearest.into_iter().filter_map(|key| self.catalog.get_area(fleet, key));
            let mut unprepared = areas.filter(|area| !area.has_region());
            unprepared.by_ref().take(PREPARED_BATCH_COUNT).for_each(|area| _ = area.get_region());
            self.has_unprepared_areas = unprepared.next().is_some();
        }

        let containing = self.catalog.list_containing(fleet, to_coord(position));
        let visits = self.visits.record_waypoint(time, position, step_m, &containing, self.model.compute_end_trust());
        for visit in &visits {
            self.learn_visit(visit);
            self.unsampled_m = SAMPLE_SPACING_M;
        }
        self.unsampled_m += step_m;
        if self.unsampled_m >= SAMPLE_SPACING_M {
            (self.unsampled_m, self.has_unprepared_areas) = (0.0, true);
            let candidates = self.list_candidates(fleet, position, self.track.estimate_course().as_ref());
            self.samples.push_back((time, candidates));
            self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLE_COUNT));
        }
        visits.len()
    }

    fn learn_visit(&mut self, visit: &Visit) {
        visit.is_from_end.into_iter().for_each(|is_from_end| self.model.learn_entrance(is_from_end));
        let sample_count = self.samples.iter().take_while(|(time, _)| *time < visit.entered_at).count();
        let to_example = |(_, candidates): (Timestamp, Vec<Candidate>)| {
            let chosen_index = candidates.iter().position(|candidate| candidate.area == visit.area)?;
            let candidates = candidates.iter().map(|candidate| candidate.features).collect();
            Some(Example { candidates, chosen_index })
        };
        self.model.add_examples(self.samples.drain(..sample_count).filter_map(to_example));
    }

    fn list_candidates(&self, fleet: &Fleet, position: Position, course: Option<&Course>) -> Vec<Candidate> {
        let Self { catalog, activity, visits, .. } = self;
        let end_trust = self.model.compute_end_trust();
        list_candidates(&Observations { fleet, catalog, activity, visits, position, course, end_trust })
    }

    /// Returns 1 for a valley or an unknown area, and 0 for a watershed, where the path says little of when the robot will enter.
    pub fn compute_timing_confidence(&self, fleet: &Fleet, key: Option<u32>) -> f32 {
        let area = key.and_then(|key| self.catalog.get_area(fleet, key));
        let Some((area, (_, position))) = area.zip(self.track.latest) else { return 1.0 };
        1.0 - Outline::new(&LocalFrame::new(position), area, 0.0).compute_largeness() as f32
    }

    /// Returns the `count` nearest areas, each with a probability that falls with its rank by distance.
    pub fn list_nearest_targets(&self, fleet: &Fleet, count: usize) -> Vec<Target> {
        let Some((_, position)) = self.track.latest else { return Vec::new() };
        let frame = LocalFrame::new(position);
        let speed_m_per_s = self.track.estimate_course().map_or(DEFAULT_SPEED_M_PER_S, |course| course.speed_m_per_s);
        let compute_distance_m = |index: &u32| frame.compute_bounds_distance_m(&fleet.areas[*index as usize].bounds);
        let mut nearest = frame.find_nearest_areas(&fleet.areas, count);
        nearest.sort_by(|left, right| compute_distance_m(left).total_cmp(&compute_distance_m(right)));
        let to_target = |(rank, index): (usize, &u32)| {
            let delay_s = (compute_distance_m(index) / speed_m_per_s) as f32;
            let timing = EntryTiming { probability: 0.3 / (1 + rank) as f32, delay_s, ..EntryTiming::default() };
            Target { area: Some(*index), region: None, kinds: KindSet::ALL, timing, is_predicted: true }
        };
        nearest.iter().enumerate().map(to_target).collect()
    }

    /// Returns the targets of the declared `entries`, and then the predicted ones. A nearby declared area has two: one as
    /// the next entry, and one as a later entry.
    ///
    /// The probabilities of the predicted next entry are raised to the power `sharpness`. A download can often wait until
    /// the robot's course has shown more, so an unlikely area is worth less than its probability says.
    pub fn predict_targets(&self, fleet: &Fleet, mut entries: Vec<DeclaredEntry>, sharpness: f32) -> Vec<Target> {
        let into_targets = |entries: Vec<DeclaredEntry>| Vec::from_iter(entries.into_iter().map(|entry| entry.target));
        let Some((_, position)) = self.track.latest else { return into_targets(entries) };
        let course = self.track.estimate_course();
        let speed_m_per_s = course.as_ref().map_or(DEFAULT_SPEED_M_PER_S, |course| course.speed_m_per_s);
        let candidates = self.list_candidates(fleet, position, course.as_ref());
        let mut estimates = self.estimate_next_entry(&candidates, speed_m_per_s as f32);
        combine_intents(&mut estimates, &mut entries, TYPICAL_PATH_M / speed_m_per_s as f32);
        let mut timings: Vec<_> = estimates.into_iter().map(|estimate| estimate.timing).collect();
        self.add_later_entries(&candidates, speed_m_per_s as f32, &mut timings);

        let mut declared = into_targets(entries);
        let declared_count: f32 = declared.iter().map(|target| target.timing.probability).sum();
        let undeclared_share = (1.0 - declared_count / LATER_ENTRY_COUNT as f32).max(MIN_UNDECLARED_SHARE);
        let mut predicted = Vec::new();
        for (candidate, mut timing) in candidates.iter().zip(timings) {
            let area = Some(candidate.area);
            timing.later_rate_per_hour *= undeclared_share;
            timing.probability = timing.probability.powf(sharpness);
            let same_area = declared.iter().filter(|target| target.area == area);
            if let Some(target) = same_area.clone().next() {
                let kinds = KindSet(same_area.fold(0, |kinds, target| kinds | target.kinds.0));
                declared.push(Target { timing, kinds, ..target.clone() });
                continue;
            }
            let learned = self.catalog.get_area(fleet, candidate.area).filter(|_| is_learned_key(candidate.area));
            predicted.push(Target {
                area,
                region: learned.map(|area| area.get_region().clone()),
                kinds: KindSet::ALL,
                timing,
                is_predicted: true,
            });
        }
        if fleet.areas.is_empty() {
            // The more areas are known nearby, the less likely the next entry is elsewhere.
            let near_count = candidates.iter().filter(|candidate| candidate.path_m < NEARBY_M).count();
            let unknown_share = 1.0 / (1.0 + near_count as f32 / HALF_UNKNOWN_AREA_COUNT);
            let heading = course.map_or(Coord::zero(), |course| course.heading);
            let discs = ground::predict_ground(fleet.model.resolution, position, heading, speed_m_per_s);
            predicted.iter_mut().for_each(|target| target.timing = target.timing.scale(1.0 - unknown_share));
            predicted.extend(discs.map(|disc| Target { timing: disc.timing.scale(unknown_share), ..disc }));
        }
        declared.append(&mut predicted);
        declared
    }

    /// Returns the probability and the time of the next entry, for each of `candidates`.
    fn estimate_next_entry(&self, candidates: &[Candidate], speed_m_per_s: f32) -> Vec<AreaEstimate> {
        let mut features: Vec<_> = candidates.iter().map(|candidate| candidate.features).collect();
        let probabilities = self.model.compute_probabilities(&features);
        for feature in COURSE_FEATURES {
            features.iter_mut().for_each(|features| features[feature] = 0.0);
        }
        let to_estimate = |((candidate, probability), prior_probability): ((&Candidate, f32), f32)| {
            let delay_s = candidate.path_m as f32 * PATH_FACTOR / speed_m_per_s;
            let timing = EntryTiming { probability, delay_s, ..EntryTiming::default() };
            AreaEstimate { area: candidate.area, timing, prior_probability }
        };
        candidates.iter().zip(probabilities).zip(self.model.compute_probabilities(&features)).map(to_estimate).collect()
    }

    /// Sets the rate and the start of the later entries in `timings`, which describe the next entry.
    fn add_later_entries(&self, candidates: &[Candidate], speed_m_per_s: f32, timings: &mut [EntryTiming]) {
        let compute_row = |from: &Candidate| {
            let features: Vec<_> = candidates.iter().map(|to| describe_transition(&self.visits, from, to)).collect();
            self.model.compute_probabilities(&features)
        };
        let mut rows: Vec<Option<Vec<f32>>> = vec![None; candidates.len()];
        let mut probabilities: Vec<_> = timings.iter().map(|timing| timing.probability).collect();
        let mut entry_counts = vec![0.0; candidates.len()];
        let mut path_m = 0.0;
        for _ in 0..LATER_ENTRY_COUNT {
            let mut following = vec![0.0; candidates.len()];
            // Skipping the improbable origins saves most of the rows.
            for (index, probability) in probabilities.iter().enumerate().filter(|(_, value)| **value > 0.002) {
                let row = rows[index].get_or_insert_with(|| compute_row(&candidates[index]));
                for ((sum, transition), to) in following.iter_mut().zip(&*row).zip(candidates) {
                    *sum += probability * transition;
                    let distance_m = (to.centre - candidates[index].centre).magnitude_squared().sqrt();
                    path_m += probability * transition * distance_m as f32;
                }
            }
            entry_counts.iter_mut().zip(&following).for_each(|(count, probability)| *count += probability);
            probabilities = following;
        }
        let duration_s = (path_m * PATH_FACTOR + LATER_ENTRY_COUNT as f32 * WORK_PATH_M) / speed_m_per_s;
        let next_delay_s: f32 = timings.iter().map(|timing| timing.probability * timing.delay_s).sum();
        // The chain has no memory, but an area that is entered next is recent afterwards.
        let repeat_factor = self.model.get_weight(Feature::OneVisitAgo).exp().min(1.0);
        for (timing, entry_count) in timings.iter_mut().zip(entry_counts) {
            let share = 1.0 - timing.probability * (1.0 - repeat_factor);
            timing.later_rate_per_hour = share * entry_count * 3600.0 / duration_s;
            timing.later_delay_s = next_delay_s + 0.5 * duration_s / LATER_ENTRY_COUNT as f32;
        }
    }
}
