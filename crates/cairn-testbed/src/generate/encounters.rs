//! Unpublished contacts between robots that come within the range of a second radio.

use geo::{Distance, Haversine, Point};
use rayon::prelude::*;

use super::GenerateOptions;
use super::routes::Route;
use crate::scenario::ContactRow;

/// Distances are sampled this often.
const STEP_S: f64 = 60.0;
/// An encounter of fewer samples is too short for a contact.
const MIN_STEP_COUNT: usize = 3;
const RATE_BPS: u64 = 2_000_000;
const DELAY_MS: f32 = 1.0;
const LOSS: f32 = 0.005;

/// Returns one half-duplex contact for each period in which two robots are within `options.peer_range_m`.
pub fn generate_encounters(routes: &[Route], options: &GenerateOptions) -> Vec<ContactRow> {
    if options.peer_range_m == 0.0 {
        return Vec::new();
    }
    let step_count = (options.get_duration_s() / STEP_S) as usize;
    let sample_route = |route: &Route| -> Vec<Point> {
        (0..step_count).map(|step| route.interpolate_location(step as f64 * STEP_S)).collect()
    };
    let tracks: Vec<_> = routes.par_iter().map(sample_route).collect();
    let pairs = (0..routes.len()).into_par_iter().flat_map_iter(|second| (0..second).map(move |first| [first, second]));
    let contacts = pairs.flat_map_iter(|[first, second]| {
        find_encounters(&tracks[first], &tracks[second], options).into_iter().map(move |steps| ContactRow {
            start_s: steps.start as f64 * STEP_S,
            end_s: steps.end as f64 * STEP_S,
            node_a: routes[first].robot,
            node_b: routes[second].robot,
            rate_ab_bps: RATE_BPS,
            rate_ba_bps: RATE_BPS,
            is_half_duplex: true,
            delay_ms: DELAY_MS,
            loss: LOSS,
            is_published: false,
        })
    });
    contacts.collect()
}

/// Returns the ranges of steps in which the two tracks are within radio range.
fn find_encounters(first: &[Point], second: &[Point], options: &GenerateOptions) -> Vec<std::ops::Range<usize>> {
    let max_approach_m = 2.0 * options.speed_m_per_s * STEP_S;
    let compute_gap_m = |step: usize| Haversine.distance(first[step], second[step]) - options.peer_range_m;
    let mut encounters = Vec::new();
    let mut step = 0;
    while step < first.len() {
        let gap_m = compute_gap_m(step);
        if gap_m >= 0.0 {
            // The robots cannot close the gap in fewer steps.
            step += ((gap_m / max_approach_m) as usize).max(1);
            continue;
        }
        let end = (step..first.len()).find(|step| compute_gap_m(*step) >= 0.0).unwrap_or(first.len());
        if end - step >= MIN_STEP_COUNT {
            encounters.push(step..end);
        }
        step = end;
    }
    encounters
}
