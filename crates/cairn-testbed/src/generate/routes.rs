//! Where each robot drives, and which entries it announces.

use cairn_model::fleet::NodeId;
use geo::{Bearing, Destination, Distance, Haversine, InterpolatePoint, Point};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::terrain::Terrain;
use super::{GenerateOptions, Purpose, create_rng, round_to_decimals};
use crate::scenario::{Notice, Visit};

/// Robots are deployed in teams. The first member starts on an area's trail, and the others enter that area at these
/// shares of the deployment period. So even a short scenario has entries into ground that another robot has observed.
const TEAM_ENTRY_SHARES: [std::ops::RangeInclusive<f64>; 4] = [0.0..=0.0, 0.75..=0.98, 0.52..=0.75, 0.1..=0.5];
const MAX_DEPLOYMENT_S: f64 = 4.0 * 3600.0;
/// A robot chooses its next area among this many of the nearest.
const CANDIDATE_COUNT: usize = 24;
/// A robot does not return to this many of its latest areas.
const RECENT_COUNT: usize = 3;
/// A patrol repeats this many areas.
const PATROL_AREA_COUNT: usize = 4;
const MAX_STRAIGHT_M: f64 = 600.0;
/// The stop at the end of each survey. It also bounds the visit rate between tiny areas.
const DWELL_S: f64 = 120.0;

pub struct Route {
    pub robot: NodeId,
    /// Times and locations. The first time is at most 0, and the last at least the scenario's duration.
    waypoints: Vec<(f64, Point)>,
    pub visits: Vec<Visit>,
}

impl Route {
    pub fn interpolate_location(&self, time_s: f64) -> Point {
        let index = self.waypoints.partition_point(|(waypoint_s, _)| *waypoint_s <= time_s);
        let [(start_s, start), (end_s, end)] = [self.waypoints[index - 1], self.waypoints[index]];
        Haversine.point_at_ratio_between(start, end, (time_s - start_s) / (end_s - start_s))
    }
}

/// Which of its earlier areas a robot returns to.
#[derive(Clone, Copy)]
enum Habit {
    Roaming,
    Patrol,
    Base,
}

impl Habit {
    fn choose(robot: NodeId, options: &GenerateOptions) -> Self {
        let mut rng = create_rng(options.seed, Purpose::Habit, [robot.0.into(), 0]);
        if rng.random_bool(options.patrol_share) {
            Self::Patrol
        } else if rng.random_bool(options.base_share) {
            Self::Base
        } else {
            Self::Roaming
        }
    }

    /// Returns the area that follows `history`, or `None` if the robot is free to choose.
    fn find_repeated_area(self, history: &[usize]) -> Option<usize> {
        match self {
            Self::Roaming => None,
            Self::Patrol => Some(history[history.len().checked_sub(PATROL_AREA_COUNT)?]),
            Self::Base => history.len().is_multiple_of(2).then_some(history[0]),
        }
    }
}

pub fn generate_route(robot: NodeId, terrain: &Terrain, options: &GenerateOptions) -> Route {
    let [rng, notice_rng] =
        [Purpose::Route, Purpose::Notice].map(|purpose| create_rng(options.seed, purpose, [robot.0.into(), 0]));
    let route = Route { robot, waypoints: Vec::new(), visits: Vec::new() };
    let mut builder = RouteBuilder { terrain, options, rng, notice_rng, route };
    let habit = Habit::choose(robot, options);
    let mut history = vec![builder.deploy_robot()];
    while let (departure_s, origin) = builder.get_last_waypoint()
        && departure_s <= options.get_duration_s()
    {
        let recent = &history[history.len().saturating_sub(RECENT_COUNT.min(terrain.trails.len() - 1))..];
        let (area, alternative) = match habit.find_repeated_area(&history) {
            Some(area) => (area, None),
            None => builder.choose_next_areas(origin, departure_s, recent),
        };
        let track = builder.generate_track(area, Some(origin));
        builder.drive_winding(track[0]);
        builder.record_entry(area, alternative);
        builder.survey_track(&track);
        history.push(area);
    }
    builder.route
}

struct RouteBuilder<'a> {
    terrain: &'a Terrain,
    options: &'a GenerateOptions,
    rng: ChaCha8Rng,
    notice_rng: ChaCha8Rng,
    route: Route,
}

impl RouteBuilder<'_> {
    fn get_last_waypoint(&self) -> (f64, Point) {
        self.route.waypoints[self.route.waypoints.len() - 1]
    }

    fn compute_popularity(&self, area: usize, time_s: f64) -> f64 {
        let period_index = self.options.demand_shift_hours.map_or(0, |hours| (time_s / 3600.0 / hours) as u64);
        let mut rng = create_rng(self.options.seed, Purpose::Popularity, [area as u64, period_index]);
        (self.options.demand_skew * rng.sample::<f64, _>(StandardNormal)).exp()
    }

    /// Drives through the team's first area, and returns it.
    fn deploy_robot(&mut self) -> usize {
        let (robot_index, team_size) = (self.route.robot.index(), TEAM_ENTRY_SHARES.len());
        let mut team_rng = create_rng(self.options.seed, Purpose::Deployment, [(robot_index / team_size) as u64, 0]);
        let sample: [usize; 256] = std::array::from_fn(|_| team_rng.random_range(0..self.terrain.trails.len()));
        let area =
            *sample.choose_weighted(&mut team_rng, |area| self.compute_popularity(*area, 0.0)).unwrap_or(&sample[0]);

        let entry_share = self.rng.random_range(TEAM_ENTRY_SHARES[robot_index % team_size].clone());
        let entry_s = entry_share * self.options.get_duration_s().min(MAX_DEPLOYMENT_S);
        let (track, trail) = (self.generate_track(area, None), &self.terrain.trails[area].points);
        let outward_deg = Haversine.bearing(trail[1], trail[0]) + self.rng.random_range(-70.0..70.0);
        let start = Haversine.destination(track[0], outward_deg, (entry_s + 1.0) * self.options.speed_m_per_s);
        self.route.waypoints.push((0.0, start));
        self.drive_winding(track[0]);
        // The winding approach takes longer than `entry_s`, so it starts before the scenario does.
        let excess_s = self.get_last_waypoint().0 - entry_s;
        self.route.waypoints.iter_mut().for_each(|(time_s, _)| *time_s -= excess_s);
        self.record_entry(area, None);
        self.survey_track(&track);
        area
    }

    /// Returns the next area, and another that the robot might have chosen instead.
    fn choose_next_areas(&mut self, origin: Point, time_s: f64, excluded: &[usize]) -> (usize, Option<usize>) {
        let areas = (0..self.terrain.trails.len()).filter(|area| !excluded.contains(area));
        let mut nearest: Vec<_> = areas.map(|area| (self.find_entrance(area, origin).0 as u64, area)).collect();
        if nearest.len() > CANDIDATE_COUNT {
            nearest.select_nth_unstable(CANDIDATE_COUNT);
            nearest.truncate(CANDIDATE_COUNT);
        }
        nearest.sort_unstable();
        // Sorting by exponential variates over weights samples without replacement. Positive floats sort as their bits.
        nearest.sort_by_cached_key(|(distance_m, area)| {
            let weight = self.compute_popularity(*area, time_s)
                / (1.0 + (*distance_m as f64 / self.options.choice_scale_m).powi(3));
            (self.rng.sample::<f64, _>(rand_distr::Exp1) / weight).to_bits()
        });
        (nearest[0].1, nearest.get(1).map(|(_, area)| *area))
    }

    /// Returns the distance to the nearest entrance of `area`, and whether that is the far end of its trail.
    fn find_entrance(&self, area: usize, origin: Point) -> (f64, bool) {
        let trail = &self.terrain.trails[area];
        let [start_m, end_m] = [0, trail.points.len() - 1].map(|index| Haversine.distance(origin, trail.points[index]));
        if trail.is_reversible && end_m < start_m { (end_m, true) } else { (start_m, false) }
    }

    /// Returns this visit's path: the trail, with a sideways offset that drifts at random.
    fn generate_track(&mut self, area: usize, origin: Option<Point>) -> Vec<Point> {
        let trail = &self.terrain.trails[area];
        let mut offset: f64 = self.rng.random_range(-1.0..1.0);
        let displace_point = |(index, point): (usize, &Point)| {
            offset = (offset + self.rng.random_range(-0.25..0.25)).clamp(-1.0, 1.0);
            let heading_deg = Haversine.bearing(trail.points[index.max(1) - 1], trail.points[index.max(1)]);
            Haversine.destination(*point, heading_deg + 90.0, offset * trail.half_width_m)
        };
        let mut track: Vec<Point> = trail.points.iter().enumerate().map(displace_point).collect();
        if origin.is_some_and(|origin| self.find_entrance(area, origin).1) {
            track.reverse();
        }
        track
    }

    fn drive_straight(&mut self, target: Point) {
        let (time_s, origin) = self.get_last_waypoint();
        self.route.waypoints.push((time_s + Haversine.distance(origin, target) / self.options.speed_m_per_s, target));
    }

    /// Midpoint displacement bends the route at every scale, so a robot's heading is a noisy hint of its destination.
    fn drive_winding(&mut self, target: Point) {
        let origin = self.get_last_waypoint().1;
        let distance_m = Haversine.distance(origin, target);
        if distance_m <= MAX_STRAIGHT_M {
            return self.drive_straight(target);
        }
        let midpoint = Haversine.point_at_ratio_between(origin, target, 0.5);
        let offset_m = distance_m * self.options.winding * self.rng.random_range(-1.0..1.0);
        self.drive_winding(Haversine.destination(midpoint, Haversine.bearing(midpoint, target) + 90.0, offset_m));
        self.drive_winding(target);
    }

    fn survey_track(&mut self, track: &[Point]) {
        track[1..].iter().for_each(|point| self.drive_straight(*point));
        let (time_s, location) = self.get_last_waypoint();
        self.route.waypoints.push((time_s + DWELL_S, location));
    }

    /// Records an entry into `area` at the last waypoint, and sometimes an abandoned intent for `alternative`.
    fn record_entry(&mut self, area: usize, alternative: Option<usize>) {
        let (robot, entry_s) = (self.route.robot, round_to_decimals(self.get_last_waypoint().0, 1));
        if entry_s <= 0.0 || entry_s >= self.options.get_duration_s() {
            return;
        }
        let is_announced = !self.notice_rng.random_bool(self.options.unannounced_share);
        let notice = is_announced.then(|| self.generate_notice(entry_s));
        self.route.visits.push(Visit { robot, area, notice, entry_s: Some(entry_s) });
        if let Some(area) = alternative.filter(|_| self.notice_rng.random_bool(self.options.abandoned_share)) {
            let notice = Some(self.generate_notice(entry_s));
            self.route.visits.push(Visit { robot, area, notice, entry_s: None });
        }
    }

    fn generate_notice(&mut self, entry_s: f64) -> Notice {
        let notice_s = (self.options.notice_s * self.notice_rng.sample::<f64, _>(StandardNormal).exp2()).min(entry_s);
        let error_s = notice_s * self.options.arrival_error * self.notice_rng.random_range(-1.0..1.0);
        Notice {
            declared_s: round_to_decimals(entry_s - notice_s, 1),
            expected_s: round_to_decimals(entry_s + error_s, 1),
            probability: None,
        }
    }
}
