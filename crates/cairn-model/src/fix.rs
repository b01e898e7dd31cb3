//! Which reported position counts as a robot's own: the newest plausible one.

use geo::{Distance, Haversine, Point};

use crate::Timestamp;
use crate::clock::CLOCK_TOLERANCE_MS;
use crate::grid::Position;

/// A longer move at more than [`MAX_SPEED_M_PER_S`] is taken for a wrong sign or swapped coordinates.
const MAX_UNCHECKED_DISTANCE_M: f64 = 1_000_000.0;
/// The speed of an aircraft that carries the robot.
const MAX_SPEED_M_PER_S: f64 = 300.0;

/// A position at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fix {
    pub time: Timestamp,
    pub position: Position,
}

/// Why the position of a capture does not become the robot's.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum FixError {
    #[error("lat 0 and lon 0 are what a receiver reports without a fix")]
    NullPosition,
    #[error("captured_at is {} s before the time of the robot's latest position", .age_ms / 1000)]
    Outdated { age_ms: i64 },
    #[error("lat and lon are {:.0} km from the robot's latest position, too far for the time between them", .distance_m / 1000.0)]
    TooFar { distance_m: f64 },
}

pub fn check_position(position: Position) -> Result<(), FixError> {
    if position.lat_e7 == 0 && position.lon_e7 == 0 { Err(FixError::NullPosition) } else { Ok(()) }
}

pub fn compute_distance_m(from: Position, to: Position) -> f64 {
    Haversine.distance(Point::new(from.lon(), from.lat()), Point::new(to.lon(), to.lat()))
}

/// Checks that `fix`, whose time is at most `now`, may replace `latest`.
pub fn check_fix(fix: Fix, latest: Option<Fix>, now: Timestamp) -> Result<(), FixError> {
    check_position(fix.position)?;
    // A fix from a clock that ran ahead would otherwise outrank all others until its time has come.
    let Some(latest) = latest.filter(|latest| latest.time <= now.saturating_add(CLOCK_TOLERANCE_MS)) else {
        return Ok(());
    };
    let elapsed_ms = fix.time.saturating_sub(latest.time.min(now));
    if elapsed_ms < 0 {
        return Err(FixError::Outdated { age_ms: elapsed_ms.saturating_neg() });
    }
    let distance_m = compute_distance_m(latest.position, fix.position);
    if distance_m > MAX_UNCHECKED_DISTANCE_M.max(MAX_SPEED_M_PER_S * elapsed_ms as f64 / 1000.0) {
        return Err(FixError::TooFar { distance_m });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;
    const NOW: Timestamp = 1000 * HOUR_MS;

    fn create_fix(age_hours: i64, lat: f64, lon: f64) -> Fix {
        Fix { time: NOW - age_hours * HOUR_MS, position: Position::from_degrees(lat, lon).unwrap() }
    }

    #[test]
    fn newest_plausible_fix_counts() {
        let latest = Some(create_fix(1, 68.0, -150.0));
        assert_eq!(check_fix(create_fix(0, 69.0, -150.0), latest, NOW), Ok(()));
        assert_eq!(check_fix(create_fix(2, 68.0, -150.0), latest, NOW), Err(FixError::Outdated { age_ms: HOUR_MS }));
        assert_eq!(check_fix(create_fix(0, 0.0, 0.0), None, NOW), Err(FixError::NullPosition));
        assert!(matches!(check_fix(create_fix(0, 68.0, 150.0), latest, NOW), Err(FixError::TooFar { .. })));
    }

    #[test]
    fn wrong_latest_fix_is_replaced() {
        let fix = create_fix(0, 68.0, -150.0);
        assert_eq!(check_fix(fix, Some(create_fix(-9000, 68.1, -150.0)), NOW), Ok(()));
        assert_eq!(check_fix(fix, Some(create_fix(3, 68.0, 150.0)), NOW), Ok(()));
    }
}
