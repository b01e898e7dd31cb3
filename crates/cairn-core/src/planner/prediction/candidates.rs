//! The features of the areas among which a robot chooses, at one moment.

use cairn_model::fleet::Fleet;
use cairn_model::grid::Position;
use cairn_model::record_body::Activity;
use geo::{Coord, Vector2DOps};

use super::choice::{Feature, Features, RECENT_FEATURES};
use super::outline::Outline;
use super::visits::VisitLog;
use crate::planner::catalog::AreaCatalog;
use crate::planner::track::{Course, LocalFrame, to_coord};

/// A robot chooses among this many of the nearest areas.
pub const CANDIDATE_COUNT: usize = 64;
/// An area that no robot has visited counts as having this many visits.
const PRIOR_VISIT_COUNT: f32 = 2.0;
/// Detours are measured once the robot is this far from its last visit.
const MIN_PROGRESS_M: f64 = 300.0;
/// Robots enter within about this distance of [`Outline::select_entrance`], or this share of a compact area's length.
const ENTRANCE_RADIUS_M: f64 = 500.0;
const COMPACT_RADIUS_SHARE: f64 = 0.2;
/// The heading counts this much while the robot may be either working in an area or crossing it.
const UNCERTAIN_HEADING_SHARE: f64 = 0.3;
/// The scale of [`Feature::Arrival`].
const ARRIVAL_M: f64 = 2000.0;

pub struct Candidate {
    pub area: u32,
    pub features: Features,
    /// In metres east and north of the robot.
    pub centre: Coord,
    /// The length of the straight path to the area's entrance, through the rest of the present area.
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
    pub end_trust: f64,
}

pub fn list_candidates(observations: &Observations<'_>) -> Vec<Candidate> {
    let Observations { fleet, catalog, activity, visits, position, course, end_trust } = *observations;
    let frame = LocalFrame::new(position);
    let departure = visits.find_departure(fleet, catalog, &frame, course, end_trust);
    let certain_departure = departure.filter(|departure| departure.is_certain);
    let mut visited = visits.get_areas().to_vec();
    visited.extend(certain_departure.map(|departure| departure.area));
    visited.dedup();
    let start = departure.map_or(Coord::zero(), |departure| departure.offset);
    // The path to the next area leads from `origin` through `waypoint`. It has not begun while the robot works.
    let origin = visits.get_origin().map_or(Coord::zero(), |origin| frame.project(to_coord(origin)));
    let [origin, waypoint] = certain_departure.map_or([origin, Coord::zero()], |departure| [departure.offset; 2]);
    let progress_m = (waypoint - origin).magnitude();
    let describe_area = |key: u32| {
        let area = catalog.get_area(fleet, key)?;
        let outline = Outline::new(&frame, area, end_trust);
        let centre = frame.project(area.bounds.center());
        let is_inside = visits.is_inside(key);
        let end = outline.find_nearest_end(origin);
        let nearest = if is_inside { waypoint } else { outline.find_nearest_point(waypoint) };
        let entrance = outline.select_entrance(end, nearest);
        let distance_m = if start == waypoint {
            (entrance - start).magnitude()
        } else {
            (outline.select_entrance(end, outline.find_nearest_point(start)) - start).magnitude()
        };
        let mut features = describe_history(activity, &visited, key);
        set_distances(&mut features, (centre - start).magnitude(), distance_m);
        features[Feature::Inside] = f32::from(is_inside);
        if departure.is_some_and(|departure| departure.area == key) {
            features[Feature::Current] = 1.0;
        }
        // The heading of a robot that is working follows its area, and says little about the next.
        if let Some(course) = course.filter(|_| certain_departure.is_none()) {
            let relevance = if departure.is_some() { UNCERTAIN_HEADING_SHARE } else { 1.0 };
            let compactness = 1.0 - outline.get_elongation();
            let radius_m = ENTRANCE_RADIUS_M.max(COMPACT_RADIUS_SHARE * compactness * outline.compute_length_m());
            set_headings(
                &mut features,
                outline.select_entrance(end, (nearest + centre) / 2.0),
                radius_m,
                course,
                relevance,
            );
            features[Feature::Arrival] = (outline.get_elongation() * (-distance_m / ARRIVAL_M).exp()) as f32;
        }
        if progress_m > MIN_PROGRESS_M {
            // Returns the extra length of the path to `target`, and the rest of that path.
            let compute_detour_m = |first_target: Coord, target: Coord| {
                let remaining_m = (target - waypoint).magnitude();
                ((progress_m + remaining_m - (first_target - origin).magnitude()).max(0.0), remaining_m)
            };
            let compute_small_detour =
                |(extra_m, remaining_m): (f64, f64)| (extra_m / (progress_m + remaining_m + 1000.0)).sqrt() as f32;
            let first_nearest = outline.find_nearest_point(origin);
            let detour_m = compute_detour_m(outline.select_entrance(end, first_nearest), entrance);
            features[Feature::Detour] = (detour_m.0 / (progress_m + 1000.0)) as f32;
            features[Feature::SmallDetour] = compute_small_detour(detour_m);
            features[Feature::OutlineDetour] = compute_small_detour(compute_detour_m(first_nearest, nearest));
        }
        let is_entering = is_inside && outline.get_elongation() == 0.0;
        Some(Candidate {
            area: key,
            features,
            centre,
            path_m: if is_entering { 0.0 } else { start.magnitude() + distance_m },
        })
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
        features[Feature::OwnTransitions] = count_transitions(visits.get_areas(), from.area, to.area).ln_1p();
    }
    if from.area == to.area {
        features[Feature::Current] = 1.0;
    } else {
        // By then, each visit is one further back.
        RECENT_FEATURES.windows(2).for_each(|pair| features[pair[1]] = to.features[pair[0]]);
    }
    features
}

fn set_distances(features: &mut Features, centre_distance_m: f64, entrance_distance_m: f64) {
    features[Feature::Distance] = centre_distance_m as f32 / 10_000.0;
    features[Feature::LogDistance] = (1.0 + entrance_distance_m as f32 / 1000.0).ln();
}

fn set_headings(features: &mut Features, entrance: Coord, radius_m: f64, course: &Course, relevance: f64) {
    let confidence = relevance * course.straight_m / (course.straight_m + 200.0);
    let angle = course.heading.wedge_product(entrance).atan2(course.heading.dot_product(entrance));
    // A winding path has only short straight runs, and so a wide spread.
    let heading_spread = 0.02 + 0.6 / (1.0 + (course.straight_m / 500.0).powi(2));
    let spread = heading_spread + radius_m / (entrance.magnitude() + 200.0);
    // Student's t distribution with three degrees of freedom, over the uniform one.
    let likelihood = (1.0 + (angle / spread).powi(2) / 3.0).powi(-2) * 2.3 / spread;
    features[Feature::ExactHeading] = (confidence * (0.05 + likelihood).ln()) as f32;
    features[Feature::RoughHeading] = (confidence * angle.cos()) as f32;
}

/// `visited` are the keys of the robot's areas, oldest first.
fn describe_history(activity: &Activity, visited: &[u32], area: u32) -> Features {
    let own_count = visited.iter().filter(|key| **key == area).count() as f32;
    let fleet_count = activity.find_area(area).map_or(0.0, |activity| activity.visit_count as f32);
    let mut features = Features::default();
    features[Feature::Popularity] = (PRIOR_VISIT_COUNT + (fleet_count - own_count).max(0.0)).ln();
    features[Feature::OwnVisits] = own_count.ln_1p();
    if let Some((_, feature)) = visited.iter().rev().zip(RECENT_FEATURES).find(|(key, _)| **key == area) {
        features[feature] = 1.0;
    }
    if let Some(last) = visited.last() {
        features[Feature::OwnTransitions] = count_transitions(visited, *last, area).ln_1p();
    }
    features
}

fn count_transitions(visited: &[u32], from: u32, to: u32) -> f32 {
    visited.windows(2).filter(|pair| *pair == [from, to]).count() as f32
}
