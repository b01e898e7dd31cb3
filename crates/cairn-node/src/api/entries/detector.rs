//! Which of a robot's queries are entries. Its software marks none, and may repeat a query every second.
//!
//! - The queries of one ground form a *series*, which is one entry. A later query replaces the entry's figures until the
//!   robot's position has been on the ground, so a robot that waits for a good answer reports the one that it entered with.
//! - A polygon or route counts as the named area that the robot is in, if it includes the robot's position. Otherwise its
//!   cells nearest the robot are the ground, and such entries begin at most once per [`SERIES_TIMEOUT_MS`].
//! - Ground that is [far](is_far) counts only if the robot has declared it. A planner may ask about many areas.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fix::{Fix, compute_distance_m};
use cairn_model::fleet::{Area, Fleet};
use cairn_model::grid::{Cell, Position, Region};
use geo::Coord;

use super::ground::{Ground, MAX_TILE_COUNT};

/// A series ends after this long without a query, unless it is the latest and the robot is still on its ground.
const SERIES_TIMEOUT_MS: u64 = 1_800_000;
/// A series is measured at most this often.
const MEASUREMENT_PERIOD_MS: u64 = 30_000;
const MAX_SERIES_COUNT: usize = 64;
const NEAR_DISTANCE_M: f64 = 3000.0;
/// How fast a robot may have approached since its latest position.
const APPROACH_SPEED_M_PER_S: f64 = 5.0;

struct Series {
    id: u32,
    ground: Ground,
    started_at: Timestamp,
    asked_at: Timestamp,
    measured_at: Timestamp,
    has_entered: bool,
}

/// The series, in the order of their start.
#[derive(Default)]
pub struct EntryDetector(Vec<Series>);

/// Returns the ground that a query of `queried` stands for.
pub fn resolve_ground(fleet: &Fleet, queried: Ground, position: Option<Position>) -> Ground {
    let Ground::Cells(region) = &queried else { return queried };
    let inside = position.filter(|position| region.contains(Cell::from_position(*position, fleet.model.resolution)));
    if let Some((_, area)) = inside.and_then(|position| fleet.areas.iter_containing(position.to_coord()).next()) {
        return Ground::Area(area.name.clone());
    }
    let mut tiles = Vec::from_iter(region.tiles.iter().map(|(tile, mask)| (*tile, *mask)));
    if let Some(origin) = position.or(tiles.first().map(|(tile, _)| Position::from_coord(tile.get_centre()))) {
        tiles
            .sort_by_cached_key(|(tile, _)| compute_distance_m(origin, Position::from_coord(tile.get_centre())) as u64);
    }
    Ground::Cells(Arc::new(Region { tiles: tiles.into_iter().take(MAX_TILE_COUNT).collect() }))
}

/// Returns whether the robot cannot be near `area` at `now`.
pub fn is_far(area: &Area, fix: Fix, now: Timestamp) -> bool {
    let (Coord { x, y }, min, max) = (fix.position.to_coord(), area.bounds.min(), area.bounds.max());
    let nearest = Position::from_coord(Coord { x: x.clamp(min.x, max.x), y: y.clamp(min.y, max.y) });
    let approach_m = APPROACH_SPEED_M_PER_S * now.abs_diff(fix.time) as f64 / 1000.0;
    compute_distance_m(fix.position, nearest) > NEAR_DISTANCE_M + approach_m
}

impl EntryDetector {
    /// Returns the id of the entry that a query of `ground` begins or replaces, if any. `is_inside`: the robot is on it.
    pub fn record_query(&mut self, now: Timestamp, ground: &Ground, is_inside: bool) -> Option<u32> {
        let has_ground = |series: &Series| match (&series.ground, ground) {
            (Ground::Cells(region), Ground::Cells(other)) => region.overlaps(other),
            (own, other) => own == other,
        };
        let last_index = self.0.len().wrapping_sub(1);
        let is_current = |(index, series): &(usize, &mut Series)| {
            has_ground(series)
                && (now.abs_diff(series.asked_at) < SERIES_TIMEOUT_MS || (*index == last_index && is_inside))
        };
        if let Some((_, series)) = self.0.iter_mut().enumerate().rfind(is_current) {
            series.asked_at = now;
            series.has_entered |= is_inside;
            let is_due = !series.has_entered && now.abs_diff(series.measured_at) >= MEASUREMENT_PERIOD_MS;
            series.measured_at = if is_due { now } else { series.measured_at };
            return is_due.then_some(series.id);
        }
        let is_unnamed = |ground: &Ground| matches!(ground, Ground::Cells(_));
        let is_recent = |series: &Series| now.abs_diff(series.started_at) < SERIES_TIMEOUT_MS;
        if is_unnamed(ground) && self.0.iter().any(|series| is_unnamed(&series.ground) && is_recent(series)) {
            return None;
        }
        let (id, ground) = (rand::random(), ground.clone());
        self.0.drain(..self.0.len().saturating_sub(MAX_SERIES_COUNT - 1));
        self.0.push(Series { id, ground, started_at: now, asked_at: now, measured_at: now, has_entered: is_inside });
        Some(id)
    }
}
