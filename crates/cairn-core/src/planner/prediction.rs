//! Which regions a robot may enter without having declared it, from its position.

use std::sync::Arc;

use super::demand::Target;
use crate::config::NodeConfig;
use crate::fleet::Area;
use crate::grid::{Cell, CellMask, EARTH_RADIUS_M, Position, Region};

const METRES_PER_DEGREE: f64 = EARTH_RADIUS_M * std::f64::consts::PI / 180.0;
const ASSUMED_SPEED_M_PER_S: f64 = 1.0;

/// Returns the distance from `position` to the bounding box of `area`.
pub fn compute_bounds_distance_m(area: &Area, position: Position) -> f64 {
    let (centre, bounds) = (area.bounds.center(), area.bounds);
    let north = ((centre.y - position.lat()).abs() - bounds.height() / 2.0).max(0.0);
    let east = (((centre.x - position.lon() + 540.0) % 360.0 - 180.0).abs() - bounds.width() / 2.0).max(0.0);
    north.hypot(east * position.lat().to_radians().cos()) * METRES_PER_DEGREE
}

pub fn predict_targets(config: &NodeConfig, position: Position) -> Vec<Target> {
    let mut areas: Vec<_> =
        config.fleet.areas.iter().map(|area| (compute_bounds_distance_m(area, position), area)).collect();
    areas.sort_by(|left, right| left.0.total_cmp(&right.0));
    areas.truncate(config.tuning.predicted_area_count);
    let Some(scale_m) = areas.get(areas.len() / 4).map(|(distance_m, _)| distance_m.max(1000.0)) else {
        let tile = Cell::from_position(position, config.fleet.model.resolution).split().0;
        return vec![Target {
            region: Arc::new(Region { tiles: [(tile, CellMask::FULL)].into() }),
            probability: 0.5,
            delay_s: 0.0,
        }];
    };
    let total: f64 = areas.iter().map(|(distance_m, _)| (-distance_m / scale_m).exp()).sum();
    areas
        .into_iter()
        .map(|(distance_m, area)| Target {
            region: area.get_region().clone(),
            probability: ((-distance_m / scale_m).exp() / total) as f32,
            delay_s: (distance_m / ASSUMED_SPEED_M_PER_S) as f32,
        })
        .collect()
}
