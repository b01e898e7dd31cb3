//! The forecast of a robot that knows of no areas.

use std::sync::Arc;

use cairn_model::grid::{Cell, CellMask, Position, Region, Resolution};
use cairn_model::value::KindSet;
use geo::Coord;

use crate::planner::demand::Target;
use crate::planner::timing::EntryTiming;
use crate::planner::track::LocalFrame;

/// Each disc's radius in hours of driving, and the chance that the next entry covers one of its cells.
const DISCS: [(f64, f32); 3] = [(1.5, 0.1), (2.5, 0.04), (4.0, 0.01)];

/// Returns discs of ground that grow, and move ahead along `heading`, with the time that the robot needs to get there.
pub fn predict_ground(resolution: Resolution, position: Position, heading: Coord, speed_m_per_s: f64) -> [Target; 3] {
    let frame = LocalFrame::new(position);
    let step_m = 20.0 * resolution.edge_length_m();
    DISCS.map(|(hours, probability)| {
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
            kinds: KindSet::ALL,
            timing: EntryTiming { probability, delay_s: hours as f32 * 1200.0, ..EntryTiming::default() },
            is_predicted: true,
        }
    })
}
