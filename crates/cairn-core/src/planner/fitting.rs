//! Fitting a robot's targets into one forecast, so that every declared one is served.
//!
//! Predicted targets may be left out. Declared ones come first, and may exceed the usual size of a forecast. If they
//! exceed the hard limit too, each large one is cut to a window of its tiles, and the windows move on every two cycles:
//! long enough for a station to stage a window's observations and for a satellite to deliver them. The weightiest
//! target is cut only if it needs over a quarter of the limit, so that later intents never crowd out the next one.
//!
//! The hard limit is 512 KB of a demand, 5 s of link time and about 1.4 million cells.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::Region;
use cairn_model::record_body::Forecast;
use prost::Message as _;

use super::demand::{MAX_FORECAST_BYTES, MAX_TILE_COUNT, Target, build_forecast};
use super::index::TileIndex;

const WINDOW_CYCLES: i64 = 2;
/// The weightiest target gets an equal share of the limits, and at least this fraction.
const MAX_FIRST_DIVISOR: usize = 4;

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
    let max_bytes = limits.max_bytes.min(MAX_FORECAST_BYTES);
    let encode_targets = |targets: &[Target], budget_bytes| build_forecast(targets, index, fleet, budget_bytes, now);
    let forecast = encode_targets(targets, limits.usual_bytes);
    if forecast.encoded_len() <= max_bytes && is_complete(&forecast, targets, fleet) {
        return forecast;
    }
    // Appends `added` with the largest windows at which everything fits, and returns the size of the forecast.
    let add_windows = |fitted: &mut Vec<Target>, added: &[&Target], divisor: usize| {
        let max_bytes = max_bytes / divisor;
        let mut tile_count = usize::MAX;
        let first_index = fitted.len();
        loop {
            fitted.extend(added.iter().map(|target| cut_window(target, fleet, tile_count, now)));
            let total_count: usize = fitted.iter().map(|target| count_tiles(target, fleet)).sum();
            if tile_count == 1 || total_count <= MAX_TILE_COUNT / divisor {
                let forecast = encode_targets(fitted, max_bytes);
                if tile_count == 1 || (forecast.encoded_len() <= max_bytes && is_complete(&forecast, fitted, fleet)) {
                    return forecast.encoded_len();
                }
            }
            let largest_count = fitted.drain(first_index..).map(|target| count_tiles(&target, fleet)).max();
            tile_count = largest_count.unwrap_or(0).div_ceil(2).max(1);
        }
    };
    let mut ordered = Vec::from_iter(targets);
    ordered.sort_by_key(|target| target.is_predicted);
    let Some((first, others)) = ordered.split_first() else { return forecast };
    let (declared, predicted) = others.split_at(others.partition_point(|target| !target.is_predicted));
    let divisor = MAX_FIRST_DIVISOR.min(1 + declared.len());
    let mut fitted = Vec::new();
    add_windows(&mut fitted, &[first], divisor);
    let required_bytes = add_windows(&mut fitted, declared, 1);
    fitted.extend(predicted.iter().copied().cloned());
    encode_targets(&fitted, (required_bytes + limits.usual_bytes / 2).min(max_bytes))
}

fn count_tiles(target: &Target, fleet: &Fleet) -> usize {
    target.get_region(fleet).map_or(0, |region| region.tiles.len())
}

/// Returns whether `forecast` has every tile of the declared ones among `targets`.
fn is_complete(forecast: &Forecast, targets: &[Target], fleet: &Fleet) -> bool {
    let expected = targets.iter().filter(|target| !target.is_predicted).map(|target| count_tiles(target, fleet));
    let encoded = forecast.targets.iter().filter(|target| !target.is_predicted).map(|target| target.tiles.len());
    encoded.sum::<usize>() == expected.sum::<usize>()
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
