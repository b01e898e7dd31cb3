//! The features of the areas among which a robot chooses, at one moment.

use std::f64::consts::TAU;

use cairn_model::fleet::{Area, Fleet};
use cairn_model::grid::Position;
use cairn_model::record_body::Activity;
use geo::{Coord, CoordsIter, Vector2DOps};

use super::choice::{Feature, Features};
use super::visits::VisitLog;
use crate::planner::catalog::AreaCatalog;
use crate::planner::track::{Course, LocalFrame, to_coord};

/// A robot chooses among this many of the nearest areas.
pub const CANDIDATE_COUNT: usize = 64;
const MAX_OUTLINE_VERTEX_COUNT: usize = 32;
/// An area that no robot has visited counts as having this many visits.
const PRIOR_VISIT_COUNT: f32 = 0.5;
/// Detours are measured once the robot is this far from its last visit.
const MIN_PROGRESS_M: f64 = 300.0;

pub struct Candidate {
    pub area: u32,
    pub features: Features,
    /// In metres east and north of the robot.
    pub centre: Coord,
    /// The length of the straight path to the area, through the rest of the present one.
    pub path_m: f64,
}

/// What the features derive from.
pub struct Observations<'a> {
    pub fleet: &'a Fleet,
    pub catalog: &'a AreaCatalog,
    pub activity: &'a Activity,
    pub visits: &'a VisitLog,
    pub position: Position,
    pub course: Option<&'a Course>,
}

pub fn list_candidates(observations: &Observations<'_>) -> Vec<Candidate> {
    let Observations { fleet, catalog, visits, position, course, .. } = *observations;
    let frame = LocalFrame::new(position);
    let departure = visits.find_departure(fleet, catalog, &frame, course);
    let start = departure.map_or(Coord::zero(), |departure| departure.offset);
    let origin = visits.get_origin().map_or(Coord::zero(), |origin| frame.project(to_coord(origin)));
    let describe_area = |key: u32| {
        let area = catalog.get_area(fleet, key)?;
        let outline = project_outline(&frame, area);
        let centre = frame.project(area.bounds.center());
        let is_inside = visits.is_inside(key);
        let distance_m = compute_outline_distance_m(&outline, start);
        let mut features = describe_history(observations, key);
        set_distances(&mut features, (centre - start).magnitude(), distance_m);
        features[Feature::Inside] = f32::from(is_inside);
        if departure.is_some_and(|departure| departure.area == key) {
            features[Feature::Current] = 1.0;
        }
        if let Some(course) = course {
            // The heading of a robot that is working follows its area, and says little about the next.
            let relevance = if departure.is_some() { 0.3 } else { 1.0 };
            let confidence = relevance * course.straight_m / (course.straight_m + 200.0);
            let likelihood = if is_inside { 2.0 } else { compute_heading_likelihood(&outline, course) };
            let cosine = centre.try_normalize().map_or(0.0, |bearing| bearing.dot_product(course.heading));
            features[Feature::ExactHeading] = (confidence * (0.05 + likelihood).ln()) as f32;
            features[Feature::RoughHeading] = (confidence * cosine) as f32;
        }
        let progress_m = origin.magnitude();
        if progress_m > MIN_PROGRESS_M {
            let remaining_m = if is_inside { 0.0 } else { compute_outline_distance_m(&outline, Coord::zero()) };
            let extra_m = (progress_m + remaining_m - compute_outline_distance_m(&outline, origin)).max(0.0);
            features[Feature::Detour] = (extra_m / (progress_m + 1000.0)) as f32;
            features[Feature::SmallDetour] = (extra_m / (progress_m + remaining_m + 1000.0)).sqrt() as f32;
        }
        let path_m = if is_inside { 0.0 } else { start.magnitude() + distance_m };
        Some(Candidate { area: key, features, centre, path_m })
    };
    catalog.find_nearest(fleet, position, CANDIDATE_COUNT).into_iter().filter_map(describe_area).collect()
}

/// Returns the features that `to` will have when the robot has finished `from`, and its course is still unknown.
pub fn describe_transition(visits: &VisitLog, from: &Candidate, to: &Candidate) -> Features {
    let mut features = Features::default();
    let offset = to.centre - from.centre;
    // The robot leaves from an end of its area, which is some kilometres from the centre.
    set_distances(&mut features, (offset.magnitude_squared() + 9e6).sqrt(), offset.magnitude_squared().sqrt());
    features[Feature::Popularity] = to.features[Feature::Popularity];
    features[Feature::OwnVisits] = to.features[Feature::OwnVisits];
    if from.features[Feature::OwnVisits] > 0.0 && to.features[Feature::OwnVisits] > 0.0 {
        features[Feature::OwnTransitions] = describe_transitions(visits, from.area, to.area);
    }
    // By then, the present visits are less recent.
    features[Feature::Recency] = 0.7 * to.features[Feature::Recency];
    if from.area == to.area {
        features[Feature::Recency] = 1.0;
        features[Feature::Current] = 1.0;
    }
    features
}

fn set_distances(features: &mut Features, centre_distance_m: f64, outline_distance_m: f64) {
    features[Feature::Distance] = centre_distance_m as f32 / 10_000.0;
    features[Feature::LogDistance] = (1.0 + outline_distance_m as f32 / 1000.0).ln();
}

fn describe_history(observations: &Observations<'_>, area: u32) -> Features {
    let visited = observations.visits.get_areas();
    let own_count = visited.iter().filter(|key| **key == area).count() as f32;
    let fleet_count = observations.activity.find_area(area).map_or(0.0, |activity| activity.visit_count as f32);
    let mut features = Features::default();
    features[Feature::Popularity] = (PRIOR_VISIT_COUNT + (fleet_count - own_count).max(0.0)).ln();
    features[Feature::OwnVisits] = own_count.ln_1p();
    if let Some(rank) = visited.iter().rev().position(|key| *key == area) {
        features[Feature::Recency] = 1.0 / (1.0 + (rank as f32 / 4.0).powi(4));
        features[Feature::Current] = f32::from(rank == 0);
    }
    if let Some(last) = visited.back() {
        features[Feature::OwnTransitions] = describe_transitions(observations.visits, *last, area);
    }
    features
}

fn describe_transitions(visits: &VisitLog, from: u32, to: u32) -> f32 {
    let pairs = visits.get_areas().iter().zip(visits.get_areas().iter().skip(1));
    (pairs.filter(|pair| *pair == (&from, &to)).count() as f32).ln_1p()
}

fn project_outline(frame: &LocalFrame, area: &Area) -> Vec<Coord> {
    let step = area.geometry.coords_count().div_ceil(MAX_OUTLINE_VERTEX_COUNT).max(1);
    area.geometry.exterior_coords_iter().step_by(step).map(|vertex| frame.project(vertex)).collect()
}

fn compute_outline_distance_m(outline: &[Coord], point: Coord) -> f64 {
    use geo::{Distance, Euclidean, Line};
    let edges = outline.iter().zip(outline.iter().cycle().skip(1));
    // The bound keeps the features finite for an area without vertices.
    edges.map(|(start, end)| Euclidean.distance(point, &Line::new(*start, *end))).fold(1e8, f64::min)
}

/// Returns how much likelier `course` is if the robot is bound for `outline` than if its heading says nothing.
fn compute_heading_likelihood(outline: &[Coord], course: &Course) -> f64 {
    let mut lowest = f64::MAX;
    let mut highest = f64::MIN;
    let mut nearest = f64::MAX;
    for vertex in outline {
        let bearing = course.heading.wedge_product(*vertex).atan2(course.heading.dot_product(*vertex));
        lowest = lowest.min(bearing);
        highest = highest.max(bearing);
        nearest = nearest.min(bearing.abs());
    }
    let is_ahead = lowest <= 0.0 && highest >= 0.0 && highest - lowest < TAU / 2.0;
    let miss = if is_ahead { 0.0 } else { nearest };
    // A winding path has only short straight runs, and so a wide spread.
    let spread = 0.02 + 0.6 / (1.0 + (course.straight_m / 500.0).powi(2));
    let width = (highest - lowest).clamp(0.0, TAU / 4.0);
    (1.0 + (miss / spread).powi(2) / 3.0).powi(-2) * TAU / (width + 2.7 * spread)
}
