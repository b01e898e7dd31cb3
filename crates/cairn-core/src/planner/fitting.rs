//! Fitting a robot's targets into one forecast, so that every declared one is served.
//!
//! Predicted targets may be left out. Declared ones come first, and may exceed the usual size of a forecast. If they
//! exceed the hard limit too, each large one is cut to a window of its tiles, and the windows move on every two cycles:
//! long enough for a station to stage a window's observations and for a satellite to deliver them.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::Region;
use cairn_model::record_body::Forecast;
use prost::Message as _;

use super::demand::{MAX_FORECAST_BYTES, MAX_TILE_COUNT, Target, build_forecast};
use super::index::TileIndex;
use super::kind_filter::exclude_kinds;

const WINDOW_CYCLES: i64 = 2;

#[derive(Clone, Copy)]
pub struct ForecastLimits {
    /// Predicted targets are added up to this size.
    pub usual_bytes: usize,
    /// Declared targets are cut to windows above this size.
    pub max_bytes: usize,
}

/// `targets` are weightiest first.
pub fn fit_forecast(
    targets: &[Target],
    index: &TileIndex,
    fleet: &Fleet,
    limits: ForecastLimits,
    now: Timestamp,
) -> Forecast {
    let encode_targets = |targets: &[Target], budget_bytes| {
        let mut forecast = build_forecast(targets, index, fleet, budget_bytes, now);
        let included_bytes = forecast.encoded_len();
        exclude_kinds(&mut forecast, targets, fleet);
        (forecast, included_bytes)
    };
    let is_acceptable = |forecast: &Forecast, required: &[Target]| {
        forecast.encoded_len() <= limits.max_bytes.min(MAX_FORECAST_BYTES) && is_complete(forecast, required, fleet)
    };
    let (forecast, _) = encode_targets(targets, limits.usual_bytes);
    let last_declared = targets.iter().rposition(|target| !target.is_predicted);
    if last_declared.is_none_or(|last_index| is_acceptable(&forecast, &targets[..=last_index])) {
        return forecast;
    }
    let iter_declared = || targets.iter().filter(|target| !target.is_predicted);
    let mut window_tile_count = MAX_TILE_COUNT;
    loop {
        let mut fitted: Vec<_> =
            iter_declared().map(|target| cut_window(target, fleet, window_tile_count, now)).collect();
        let (declared, included_bytes) = encode_targets(&fitted, MAX_FORECAST_BYTES);
        if window_tile_count == 1 || is_acceptable(&declared, &fitted) {
            fitted.extend(targets.iter().filter(|target| target.is_predicted).cloned());
            return encode_targets(&fitted, (included_bytes + limits.usual_bytes / 2).min(MAX_FORECAST_BYTES)).0;
        }
        let largest_tile_count = fitted.iter().map(|target| count_tiles(target, fleet)).max().unwrap_or(0);
        window_tile_count = (largest_tile_count / 2).max(1);
    }
}

fn count_tiles(target: &Target, fleet: &Fleet) -> usize {
    target.get_region(fleet).map_or(0, |region| region.tiles.len())
}

/// Returns whether `forecast` starts with all tiles of all `targets`, and a receiver reads that many.
fn is_complete(forecast: &Forecast, targets: &[Target], fleet: &Fleet) -> bool {
    let expected_count: usize = targets.iter().map(|target| count_tiles(target, fleet)).sum();
    let encoded_count: usize = forecast.targets.iter().take(targets.len()).map(|target| target.tiles.len()).sum();
    encoded_count == expected_count && encoded_count <= MAX_TILE_COUNT
}

/// Returns `target` with at most `tile_count` of its tiles. Successive windows cover all of them.
fn cut_window(target: &Target, fleet: &Fleet, tile_count: usize, now: Timestamp) -> Target {
    let Some(region) = target.get_region(fleet).filter(|region| region.tiles.len() > tile_count) else {
        return target.clone();
    };
    let window_count = region.tiles.len().div_ceil(tile_count) as i64;
    let window_index = (now / (WINDOW_CYCLES * fleet.cycle_ms)).rem_euclid(window_count) as usize;
    let tiles = region.tiles.iter().cycle().skip(window_index * tile_count).take(tile_count);
    let window = Region { tiles: tiles.map(|(tile, mask)| (*tile, *mask)).collect() };
    Target { area: None, region: Some(Arc::new(window)), ..target.clone() }
}
