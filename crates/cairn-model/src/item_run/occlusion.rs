//! The entries of a run that others of it hide on any ground and in every cell, which no query has to test again.
//!
//! Only an entry that is at least as new occludes another, so the result holds for every `since`.

use rustc_hash::FxHashMap;

use super::builder::BuiltEntry;
use super::{OUTLINE_MARGIN_M, get_max_entry_radius_m};
use crate::grid::{Cell, Position, Resolution};
use crate::shape::depth_map::DepthMap;
use crate::shape::get_max_cell_radius_m;
use crate::shape::local::FlatMap;
use crate::value::Kind;

/// `entries` are of `kind`, have buckets of `resolution`, are newest first, and at least one.
pub fn mark_occluded(
    entries: &mut [BuiltEntry],
    kind: &Kind,
    resolution: Resolution,
    may_occlude: impl Fn(&BuiltEntry) -> bool,
) {
    let mut depth_map = DepthMap::new(None, entries[0].extent.position, resolution);
    let base = entries.iter().find(|entry| may_occlude(entry)).map_or(0, |entry| entry.grade.captured_at);
    let (base_precedence, mut by_footprint) = (kind.compute_precedence(1.0, base), FxHashMap::<u64, f64>::default());
    // An entry also covers the cell of its position, whose centre may lie outside its footprint.
    let mut by_own_cell = FxHashMap::<Cell, f64>::default();
    for entry in entries {
        let precedence = kind.compute_precedence(entry.grade.importance.into(), entry.grade.captured_at);
        let (position, depth) = (entry.extent.position, precedence - base_precedence);
        let radius_m = entry.extent.get_radius_m() + if entry.outline.is_some() { OUTLINE_MARGIN_M } else { 0.0 };
        let map = FlatMap::new(position);
        let map = (&map, map.compute_tolerance_m(get_max_entry_radius_m(resolution) + OUTLINE_MARGIN_M));
        depth_map.expect_precedence(kind.compute_precedence(1.0, entry.grade.captured_at) - base_precedence);
        let is_ground_hidden = by_footprint.get(&entry.footprint_hash).is_some_and(|other| *other > precedence)
            || depth_map.is_disc_hidden(map, position, radius_m, depth);
        let has_central_cell = entry.outline.is_none() && radius_m >= get_max_cell_radius_m(resolution);
        let is_centre_hidden = |centre| depth_map.is_disc_hidden(map, Position::from_coord(centre), 0.0, depth);
        entry.is_occluded = is_ground_hidden
            && (has_central_cell
                || by_own_cell.get(&entry.cells.cell).is_some_and(|other| *other > precedence)
                || entry.cells.cell.get_centre().is_some_and(is_centre_hidden));
        if !entry.is_occluded && may_occlude(entry) {
            match &entry.outline {
                Some(outline) => depth_map.draw_shape(&outline.to_shape(), position, radius_m, depth),
                None => depth_map.draw_disc(map, position, radius_m, depth),
            }
            for best in [
                by_footprint.entry(entry.footprint_hash).or_insert(precedence),
                by_own_cell.entry(entry.cells.cell).or_insert(precedence),
            ] {
                *best = precedence.max(*best);
            }
        }
    }
}
