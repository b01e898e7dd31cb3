//! Bounds the named areas around any one position, all of which a node divides into cells when it has an observation there.
//!
//! An area's *cost* is its share of [`MAX_CELL_COUNT`] or of [`MAX_BOUNDARY_CELL_COUNT`], whichever is more.

use std::collections::BTreeSet;

use geo::{Area as _, BoundingRect, ConvexHull, MultiPolygon, Polygon};
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{RTree, RTreeObject};

use super::{MAX_BOUNDARY_CELL_COUNT, MAX_CELL_COUNT, estimate_boundary_cell_count, estimate_cell_count};
use crate::grid::Resolution;

/// The limit for an area together with the larger ones whose bounds meet its own.
const MAX_OVERLAP_COST: f64 = 128.0;
/// Limits the number of small areas on the same ground, and so the comparisons for each, to 8,192.
const MIN_COST: f64 = 1.0 / 64.0;

fn estimate_cost(geometry: &MultiPolygon, resolution: Resolution) -> f64 {
    // The signed parts of a ring that crosses itself cancel in its own surface.
    let hulls = geometry.iter().map(Polygon::convex_hull).collect();
    let surface_cost = estimate_cell_count(&hulls, resolution) as f64 / MAX_CELL_COUNT as f64;
    let boundary_cost = estimate_boundary_cell_count(geometry, resolution) as f64 / MAX_BOUNDARY_CELL_COUNT as f64;
    surface_cost.max(boundary_cost).max(MIN_COST)
}

/// Returns the indexes of the areas to leave out, so that the others keep [`MAX_OVERLAP_COST`].
pub fn find_excess_areas<'a>(areas: impl Iterator<Item = &'a MultiPolygon>, resolution: Resolution) -> BTreeSet<usize> {
    let mut entries = Vec::from_iter(
        areas
            .enumerate()
            .filter_map(|(index, area)| Some((index, area.bounding_rect()?, estimate_cost(area, resolution)))),
    );
    let mut excess = BTreeSet::new();
    if entries.iter().map(|(_, _, cost)| cost).sum::<f64>() <= MAX_OVERLAP_COST {
        return excess;
    }
    // In this order, a region is not charged for the thousands of separate valleys in it.
    entries.sort_by(|(_, left, _), (_, right, _)| right.unsigned_area().total_cmp(&left.unsigned_area()));
    let mut kept = RTree::new();
    for (index, bounds, cost) in entries {
        let entry = GeomWithData::new(Rectangle::from_corners(bounds.min(), bounds.max()), cost);
        let overlapping = kept.locate_in_envelope_intersecting(entry.envelope());
        if cost + overlapping.map(|other: &GeomWithData<_, f64>| other.data).sum::<f64>() <= MAX_OVERLAP_COST {
            kept.insert(entry);
        } else {
            excess.insert(index);
        }
    }
    excess
}
