//! Which areas a robot has worked in, as its path shows. Crossing an area on the way to another is not a visit.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::{Area, Fleet};
use cairn_model::grid::Position;
use geo::{Coord, Vector2DOps};

use super::outline::Outline;
use crate::planner::catalog::AreaCatalog;
use crate::planner::track::{Course, LocalFrame, to_coord};

const MAX_VISIT_COUNT: usize = 24;
/// A path inside an area is a visit from this share of the area's length, or from this length in a large area. Both are
/// longer by up to this share in an elongated area, which a robot follows from end to end.
const VISIT_SHARE: f64 = 0.55;
const MAX_VISIT_PATH_M: f64 = 6000.0;
const ELONGATED_EXTRA_SHARE: f64 = 0.4;
/// A robot enters at an end of an area if it is within this share of the area's length.
const END_SHARE: f64 = 0.2;
/// A robot has left an area after this many waypoints outside it.
const MAX_ABSENT_COUNT: u32 = 4;
/// A straight run that began this far outside an area is crossing it.
const CROSSING_MARGIN_M: f64 = 500.0;

/// The robot's path through an area that contains it.
struct Presence {
    entrance: Position,
    entered_at: Timestamp,
    path_m: f64,
    /// Waypoints outside the area since the last one inside.
    absent_count: u32,
    /// The value of `path_m` from which it is a visit.
    visit_path_m: f64,
    /// See [`Visit::is_from_end`].
    is_from_end: Option<bool>,
    is_visit: bool,
}

impl Presence {
    fn new(entrance: Position, entered_at: Timestamp, area: &Area, end_trust: f64) -> Self {
        let outline = Outline::new(&LocalFrame::new(entrance), area, 1.0);
        let length_m = outline.compute_length_m();
        let factor = 1.0 + ELONGATED_EXTRA_SHARE * end_trust * outline.get_elongation();
        let is_from_end = outline.find_nearest_end(Coord::zero()).magnitude() <= END_SHARE * length_m;
        Self {
            entrance,
            entered_at,
            path_m: 0.0,
            absent_count: 0,
            visit_path_m: factor * (VISIT_SHARE * length_m).min(MAX_VISIT_PATH_M),
            is_from_end: (outline.get_elongation() > 0.5).then_some(is_from_end),
            is_visit: false,
        }
    }
}

/// A visit that the robot's path has just shown.
pub struct Visit {
    pub area: u32,
    pub entered_at: Timestamp,
    /// Whether it began at an end of the area. `None` for a compact area.
    pub is_from_end: Option<bool>,
}

/// Where a robot that is working in `area` will be free to choose its next one.
#[derive(Clone, Copy)]
pub struct Departure {
    pub area: u32,
    pub offset: Coord,
    /// Whether it has entered at an end, as it does to work. Otherwise it may be on its way to another area.
    pub is_certain: bool,
}

#[derive(Default)]
pub struct VisitLog {
    presences: BTreeMap<u32, Presence>,
    /// Area keys, oldest first.
    areas: Vec<u32>,
    /// The robot's last waypoint in a visit, or else its first one.
    origin: Option<Position>,
}

impl VisitLog {
    /// Records a waypoint that is `step_m` from the previous one and inside the areas `containing`.
    pub fn record_waypoint(
        &mut self,
        time: Timestamp,
        position: Position,
        step_m: f64,
        containing: &[(u32, &Area)],
        end_trust: f64,
    ) -> Vec<Visit> {
        self.presences.retain(|_, presence| {
            presence.absent_count += 1;
            presence.absent_count <= MAX_ABSENT_COUNT
        });
        self.origin.get_or_insert(position);
        let mut visits = Vec::new();
        for &(key, area) in containing {
            let presence = self.presences.entry(key).or_insert_with(|| Presence::new(position, time, area, end_trust));
            presence.path_m += step_m;
            presence.absent_count = 0;
            if presence.path_m < presence.visit_path_m {
                continue;
            }
            self.origin = Some(position);
            if !std::mem::replace(&mut presence.is_visit, true) && self.areas.last() != Some(&key) {
                self.areas.push(key);
                visits.push(Visit { area: key, entered_at: presence.entered_at, is_from_end: presence.is_from_end });
            }
        }
        self.areas.drain(..self.areas.len().saturating_sub(MAX_VISIT_COUNT));
        visits
    }

    /// Returns the keys of the visited areas, oldest first.
    pub fn get_areas(&self) -> &[u32] {
        &self.areas
    }

    pub fn get_origin(&self) -> Option<Position> {
        self.origin
    }

    pub fn is_inside(&self, area: u32) -> bool {
        self.presences.get(&area).is_some_and(|presence| presence.absent_count == 0)
    }

    /// Returns the point opposite the entrance of the area that the robot is working in, until it has come that far.
    pub fn find_departure(
        &self,
        fleet: &Fleet,
        catalog: &AreaCatalog,
        frame: &LocalFrame,
        course: Option<&Course>,
        end_trust: f64,
    ) -> Option<Departure> {
        let is_crossing = |presence: &Presence| {
            (end_trust > 0.5 && presence.is_from_end == Some(false) && !presence.is_visit)
                || course.is_some_and(|course| course.straight_m > presence.path_m + CROSSING_MARGIN_M)
        };
        let inside = self.presences.iter().filter(|(_, presence)| presence.absent_count <= 1 && !is_crossing(presence));
        let (&area, presence) = inside.max_by(|left, right| left.1.path_m.total_cmp(&right.1.path_m))?;
        let entrance = frame.project(to_coord(presence.entrance));
        let offset = frame.project(catalog.get_area(fleet, area)?.bounds.center()) * 2.0 - entrance;
        let is_certain = end_trust > 0.5 && presence.is_from_end == Some(true);
        (presence.path_m < 1.1 * (offset - entrance).magnitude()).then_some(Departure { area, offset, is_certain })
    }
}
