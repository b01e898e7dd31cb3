//! The periods in which a satellite is above a site's elevation mask.

use anyhow::Result;
use cairn_model::Timestamp;
use geo::Point;
use rayon::prelude::*;

use super::Orbit;

/// Interpolation between samples this far apart finds a low orbit's rise and set to within a second.
const SAMPLE_INTERVAL_S: f64 = 20.0;
/// Escape velocity: no satellite approaches a site's horizon plane faster.
const MAX_SPEED_KM_PER_S: f64 = 11.2;
const WGS84_ECCENTRICITY_SQUARED: f64 = 6.694_379_990_14e-3;

/// Times are whole seconds from the start of the prediction.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub start_s: f64,
    pub end_s: f64,
    pub satellite_index: usize,
}

/// A point on the WGS 84 ellipsoid.
pub struct Observer {
    position_km: [f64; 3],
    zenith: [f64; 3],
    mask_sine: f64,
}

impl Observer {
    pub fn new(location: Point, mask_deg: f64) -> Self {
        let (lon, lat) = location.to_radians().x_y();
        let zenith = [lat.cos() * lon.cos(), lat.cos() * lon.sin(), lat.sin()];
        let normal_km = sgp4::WGS84.ae / (1.0 - WGS84_ECCENTRICITY_SQUARED * lat.sin().powi(2)).sqrt();
        let mut position_km = zenith.map(|component| component * normal_km);
        position_km[2] *= 1.0 - WGS84_ECCENTRICITY_SQUARED;
        Self { position_km, zenith, mask_sine: mask_deg.to_radians().sin() }
    }

    /// Returns the satellite's height above the cone of the mask, which is positive while it is visible.
    pub fn compute_clearance_km(&self, satellite_km: [f64; 3]) -> f64 {
        let offset: [f64; 3] = std::array::from_fn(|axis| satellite_km[axis] - self.position_km[axis]);
        let project_offset = |vector: [f64; 3]| (0..3).map(|axis| offset[axis] * vector[axis]).sum::<f64>();
        project_offset(self.zenith) - self.mask_sine * project_offset(offset).sqrt()
    }

    fn find_windows(&self, track: &[[f64; 3]], satellite_index: usize, duration_s: f64) -> Vec<Window> {
        let max_change_km = MAX_SPEED_KM_PER_S * (1.0 + self.mask_sine) * SAMPLE_INTERVAL_S;
        // Rise and set times alternate.
        let (mut crossings_s, mut index) = (Vec::new(), 0);
        while let Some(position) = track.get(index) {
            let clearance_km = self.compute_clearance_km(*position);
            if (clearance_km > 0.0) != (crossings_s.len() % 2 == 1) {
                crossings_s.push(index.checked_sub(1).map_or(0.0, |previous| {
                    let previous_km = self.compute_clearance_km(track[previous]);
                    (previous as f64 + previous_km / (previous_km - clearance_km)) * SAMPLE_INTERVAL_S
                }));
            }
            index += ((clearance_km.abs() / max_change_km) as usize).clamp(1, track.len());
        }
        crossings_s.push(duration_s);
        let windows = crossings_s.as_chunks().0.iter().map(|[rise_s, set_s]| Window {
            start_s: rise_s.ceil(),
            end_s: set_s.min(duration_s).floor(),
            satellite_index,
        });
        windows.filter(|window| window.end_s > window.start_s).collect()
    }
}

/// Returns each observer's windows by start time. A satellite that re-enters before the end has none.
pub fn compute_windows(
    orbits: &[Orbit],
    observers: &[Observer],
    start_at: Timestamp,
    duration_s: f64,
) -> Result<Vec<Vec<Window>>> {
    let by_satellite = orbits.par_iter().enumerate().map(|(satellite_index, orbit)| {
        if orbit.find_reentry(start_at..start_at + (duration_s * 1000.0) as i64).is_some() {
            return Ok(vec![Vec::new(); observers.len()]);
        }
        let track = (0..=(duration_s / SAMPLE_INTERVAL_S).ceil() as i64)
            .map(|index| orbit.compute_position(start_at + index * (SAMPLE_INTERVAL_S * 1000.0) as i64))
            .collect::<Result<Vec<_>>>()?;
        Ok(observers.iter().map(|observer| observer.find_windows(&track, satellite_index, duration_s)).collect())
    });
    let by_satellite: Vec<Vec<Vec<Window>>> = by_satellite.collect::<Result<_>>()?;
    let merge_windows = |observer_index: usize| {
        let mut windows: Vec<Window> = by_satellite.iter().flat_map(|lists| &lists[observer_index]).copied().collect();
        windows.sort_by_key(|window| window.start_s as u64);
        windows
    };
    Ok((0..observers.len()).into_par_iter().map(merge_windows).collect())
}
