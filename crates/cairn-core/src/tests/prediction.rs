//! Predicting a robot's entries from its path, its habits and the fleet's activity.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fix::Fix;
use cairn_model::fleet::{Area, Fleet};
use cairn_model::grid::Region;
use cairn_model::record_body::{Activity, AreaActivity, encode_region};
use geo::{Coord, Rect, Vector2DOps};

use super::harness::*;
use super::planner::create_position;
use crate::planner::catalog::compute_learned_key;
use crate::planner::demand::Target;
use crate::planner::prediction::{DeclaredEntry, Predictor, average_weights};
use crate::planner::timing::{EntryTiming, PASS_RESUPPLY_S};
use crate::planner::track::to_coord;

/// Area 0 is 8 km east of the origin, area 1 is 5 km north, and area 2 is 5 km south.
const THREE_AREAS: [(f64, f64); 3] = [(8000.0, 0.0), (0.0, 5000.0), (0.0, -5000.0)];

/// Returns a square of 1,600 m.
fn create_area((east_m, north_m): (f64, f64)) -> Area {
    let get_corner = |offset_m: f64| to_coord(create_position(east_m + offset_m, north_m + offset_m));
    let geometry = Rect::new(get_corner(-800.0), get_corner(800.0)).to_polygon().into();
    Area::new(String::new(), geometry, create_fleet().model.resolution)
}

/// Returns the centres of 25 areas that are 6 km apart, row by row.
fn list_grid_centres() -> Vec<(f64, f64)> {
    (0..25).map(|index| (f64::from(index % 5) * 6000.0, f64::from(index / 5) * 6000.0)).collect()
}

/// A robot that drives at 2 m/s.
struct Driver {
    fleet: Arc<Fleet>,
    predictor: Predictor,
    offset: Coord,
    now: Timestamp,
    fixes: Vec<Fix>,
}

impl Driver {
    fn new(centres: &[(f64, f64)], start: (f64, f64)) -> Self {
        let mut fleet = create_fleet();
        Arc::make_mut(&mut fleet).areas = centres.iter().copied().map(create_area).collect();
        let mut predictor = Predictor::default();
        predictor.record_position(&fleet, START, create_position(start.0, start.1));
        Self { fleet, predictor, offset: start.into(), now: START, fixes: Vec::new() }
    }

    fn drive_to(&mut self, target: (f64, f64)) {
        while let remaining = Coord::from(target) - self.offset
            && remaining.magnitude() >= 50.0
        {
            self.offset = self.offset + remaining * (50.0 / remaining.magnitude());
            self.now += 25_000;
            let position = create_position(self.offset.x, self.offset.y);
            self.predictor.record_position(&self.fleet, self.now, position);
            self.fixes.push(Fix { time: self.now, position });
        }
    }

    /// Drives along the diagonal of the area at `centre`.
    fn survey_area(&mut self, (east_m, north_m): (f64, f64)) {
        self.drive_to((east_m - 900.0, north_m - 900.0));
        self.drive_to((east_m + 900.0, north_m + 900.0));
    }

    /// Returns the targets by descending probability of being next.
    fn predict_targets(&self) -> Vec<Target> {
        let mut targets = self.predictor.predict_targets(&self.fleet, Vec::new(), 1.0);
        targets.sort_by(|left, right| right.timing.probability.total_cmp(&left.timing.probability));
        targets
    }

    fn find_timing(&self, area: u32) -> EntryTiming {
        self.predict_targets().iter().find(|target| target.area == Some(area)).unwrap().timing
    }
}

#[test]
fn weight_peaks_shortly_before_the_expected_entry() {
    let timing = EntryTiming { probability: 1.0, delay_s: 28_800.0, ..EntryTiming::default() };
    let get_weight = |time_s| timing.compute_weight(time_s, PASS_RESUPPLY_S);
    assert!(get_weight(24_000.0) > 2.0 * get_weight(0.0));
    assert!(get_weight(24_000.0) > 10.0 * get_weight(60_000.0));
}

#[test]
fn heading_outweighs_distance_and_speed_sets_the_delay() {
    let mut driver = Driver::new(&THREE_AREAS, (-3000.0, 0.0));
    driver.drive_to((0.0, 0.0));
    let Target { area, timing, .. } = driver.predict_targets().swap_remove(0);
    assert_eq!(area, Some(0));
    assert!(timing.probability > 0.7, "{timing:?}");
    assert!((3600.0..4400.0).contains(&timing.delay_s), "{timing:?}");
    // The areas that the robot is not heading for come after the next one.
    let later = driver.find_timing(1);
    assert!(later.later_rate_per_hour > 0.05 && later.later_delay_s > timing.delay_s, "{later:?}");
}

#[test]
fn popularity_decides_between_equally_distant_areas() {
    for index in [1, 2] {
        let mut driver = Driver::new(&THREE_AREAS, (0.0, 0.0));
        let areas = vec![AreaActivity { index, visit_count: 5, ..AreaActivity::default() }];
        driver.predictor.record_activity(&driver.fleet, Activity { areas, ..Activity::default() }, START);
        assert_eq!(driver.predict_targets()[0].area, Some(index));
    }
}

#[test]
fn traversal_is_a_visit_and_a_short_incursion_is_not() {
    let mut driver = Driver::new(&THREE_AREAS, (6000.0, 0.0));
    driver.drive_to((7600.0, 0.0));
    assert_eq!(driver.predictor.list_visited_areas(), [0_u32; 0]);
    driver.drive_to((10_000.0, 0.0));
    assert_eq!(driver.predictor.list_visited_areas(), [0]);
}

/// Returns a robot at `start` among valleys of 8 km by 1 km. Each has its south-west corner, and whether it runs east.
fn create_valley_driver(valleys: &[((f64, f64), bool)], start: (f64, f64)) -> Driver {
    let create_valley = |&((east_m, north_m), runs_east): &((f64, f64), bool)| {
        let (width_m, height_m) = if runs_east { (8000.0, 1000.0) } else { (1000.0, 8000.0) };
        let [first, last] = [(east_m, north_m), (east_m + width_m, north_m + height_m)]
            .map(|(east_m, north_m)| to_coord(create_position(east_m, north_m)));
        Area::new(String::new(), Rect::new(first, last).to_polygon().into(), create_fleet().model.resolution)
    };
    let mut driver = Driver::new(&[], start);
    Arc::make_mut(&mut driver.fleet).areas = valleys.iter().map(create_valley).collect();
    driver
}

#[test]
fn robot_is_expected_at_the_end_of_a_valley_and_crosses_one_that_it_meets_from_the_side() {
    let valleys = [((3000.0, -4000.0), false), ((6000.0, -500.0), true), ((15_000.0, -8500.0), false)];
    let mut driver = create_valley_driver(&valleys, (-4000.0, 0.0));
    for east_m in [2000.0, 3500.0] {
        driver.drive_to((east_m, 0.0));
        assert!(driver.find_timing(1).probability > 5.0 * driver.find_timing(0).probability, "at {east_m} m");
    }
    // Half of a valley's length is a shortcut, and all of it a visit.
    driver.drive_to((10_500.0, 0.0));
    assert_eq!(driver.predictor.list_visited_areas(), [0_u32; 0]);
    driver.drive_to((14_000.0, 0.0));
    assert_eq!(driver.predictor.list_visited_areas(), [1]);
}

#[test]
fn robot_that_enters_valleys_from_the_side_is_no_longer_expected_at_their_ends() {
    let valleys = Vec::from_iter((0..14).map(|index| ((f64::from(index) * 7000.0, -4000.0), false)));
    let mut driver = create_valley_driver(&valleys, (-6000.0, 0.0));
    let mut delays_s = Vec::new();
    for (index, ((east_m, _), _)) in (0..).zip(valleys) {
        driver.drive_to((east_m - 2000.0, 0.0));
        delays_s.push(driver.find_timing(index).delay_s);
        for north_m in [0.0, 3800.0, 0.0] {
            driver.drive_to((east_m + 500.0, north_m));
        }
    }
    // An end is 4.7 km away, and the side 2 km.
    assert!(delays_s[0] > 2500.0 && delays_s[13] < 1300.0, "{delays_s:?}");
}

/// Returns a robot that has repeated `route` over the grid `lap_count` times.
fn drive_laps(route: &[usize], lap_count: usize) -> Driver {
    let centres = list_grid_centres();
    let mut driver = Driver::new(&centres, (9000.0, 9000.0));
    route.iter().cycle().take(lap_count * route.len()).for_each(|index| driver.survey_area(centres[*index]));
    driver
}

#[test]
fn patrol_and_return_to_a_base_are_learned() {
    let patrol = [12, 13, 17];
    assert!(drive_laps(&patrol, 1).find_timing(12).probability < 0.15);
    assert!(drive_laps(&patrol, 4).find_timing(12).probability > 0.6);
    let with_base = [12, 13, 12, 17, 12, 11, 12, 7, 12, 18, 12, 16];
    assert!(drive_laps(&with_base, 1).find_timing(12).probability > 0.4);
}

#[test]
fn new_robot_takes_the_habits_of_the_fleet_and_ignores_invalid_ones() {
    let weights = drive_laps(&[12, 13, 17], 5).predictor.list_choice_weights();
    let invalid = [vec![f32::NAN; weights.len()], vec![1e9; weights.len()], vec![0.0]];
    let reports = std::iter::repeat_n(&weights, 20).chain(&invalid);
    let mean_weights = average_weights(reports.map(Vec::as_slice));
    let predict_return = |choice_weights: Vec<f32>| {
        let mut driver = drive_laps(&[12, 13, 17], 1);
        driver.predictor.record_activity(&driver.fleet, Activity { choice_weights, ..Activity::default() }, START);
        driver.find_timing(12).probability
    };
    let uninformed = predict_return(Vec::new());
    assert!(predict_return(mean_weights) > 2.0 * uninformed);
    assert!(invalid.into_iter().all(|weights| predict_return(weights) == uninformed));
}

#[test]
fn fleet_without_named_areas_learns_them_from_intents_and_stations() {
    let [declared, reported] = [THREE_AREAS[0], THREE_AREAS[1]].map(|centre| create_area(centre).get_region().clone());
    let mut driver = Driver::new(&[], (0.0, 0.0));
    assert!(driver.predict_targets().iter().all(|target| target.area.is_none()));
    driver.predictor.record_intent(&driver.fleet, &declared, START);
    let area = AreaActivity {
        index: compute_learned_key(&reported),
        tiles: encode_region(&reported),
        ..AreaActivity::default()
    };
    driver.predictor.record_activity(&driver.fleet, Activity { areas: vec![area], ..Activity::default() }, START);
    driver.drive_to((4000.0, 0.0));
    let regions: Vec<_> =
        driver.predict_targets().into_iter().filter_map(|target| target.area.and(target.region)).collect();
    assert_eq!(regions, [declared.clone(), reported]);
    driver.drive_to((10_000.0, 0.0));
    assert_eq!(driver.predictor.list_visited_areas(), [compute_learned_key(&declared)]);
}

#[test]
fn named_area_is_found_from_its_cells() {
    let fleet = Driver::new(&THREE_AREAS, (0.0, 0.0)).fleet;
    let mut region = Region::clone(fleet.areas[1].get_region());
    assert_eq!(fleet.find_area(&region), Some(1));
    region.tiles.extend(fleet.areas[2].get_region().tiles.clone());
    assert_eq!(fleet.find_area(&region), None);
}

/// The robot has driven east, and is an hour from area 0. Returns the timings of an intent as the next entry and as a later one.
fn weigh_intent(area: u32, probability: f32, expected_hours: f32, notice_hours: f32) -> [EntryTiming; 2] {
    let mut driver = Driver::new(&THREE_AREAS, (-3000.0, 0.0));
    driver.drive_to((0.0, 0.0));
    let expected_s = 3600.0 * expected_hours;
    let timing = EntryTiming { probability, delay_s: expected_s.max(0.0), ..EntryTiming::default() };
    let target =
        Target { area: Some(area), region: None, kinds: cairn_model::value::KindSet::ALL, timing, is_predicted: false };
    let entry = DeclaredEntry { target, expected_s, notice_s: 3600.0 * notice_hours };
    let targets = driver.predictor.predict_targets(&driver.fleet, vec![entry], 1.0);
    assert!(!targets[1].is_predicted && targets[2].is_predicted);
    [targets[1].timing, targets[0].timing]
}

#[test]
fn path_corrects_the_time_of_an_intent_that_was_declared_long_ago() {
    for expected_hours in [-1.0, 3.0] {
        let [next, _] = weigh_intent(0, 0.8, expected_hours, 12.0);
        assert!(next.probability > 0.9 && (3000.0..5000.0).contains(&next.delay_s), "{next:?}");
    }
}

#[test]
fn intent_off_the_course_is_a_later_entry_or_a_doubtful_one_unless_it_is_certain() {
    let [next, later] = weigh_intent(1, 0.8, 10.0, 12.0);
    assert!(next.probability < 0.15 && later.probability > 0.75 && later.delay_s == 36_000.0, "{next:?} {later:?}");
    let sum_probabilities =
        |stated| weigh_intent(1, stated, 0.5, 2.0).iter().map(|timing| timing.probability).sum::<f32>();
    assert!((0.1..0.6).contains(&sum_probabilities(0.8)), "{}", sum_probabilities(0.8));
    assert!(sum_probabilities(0.2) < sum_probabilities(0.8) && sum_probabilities(1.0) > 0.99);
}

#[test]
fn a_replay_of_a_long_track_predicts_as_the_track_did() {
    let centres = list_grid_centres();
    let mut driver = Driver::new(&centres, (0.0, 0.0));
    // About 3,000 km, of which the replay covers the last 1,150.
    (0..200).for_each(|index| driver.survey_area(centres[index * 7 % centres.len()]));
    let mut replayed = Predictor::default();
    replayed.replay_positions(&driver.fleet, &driver.fixes);
    assert_eq!(replayed.list_visited_areas(), driver.predictor.list_visited_areas());
    assert_eq!(replayed.get_latest_position(), driver.predictor.get_latest_position());
    let (weights, expected) = (replayed.list_choice_weights(), driver.predictor.list_choice_weights());
    assert!(!weights.is_empty() && weights.len() == expected.len());
    assert!(weights.iter().zip(&expected).all(|(left, right)| (left - right).abs() < 0.05), "{weights:?} {expected:?}");
}
