//! The scans of a run that other scans of it hide on any ground, which no query has to test again.
//!
//! Only a scan that is at least as new occludes another, so the result holds for every `since`.

use rustc_hash::FxHashMap;

use super::builder::BuiltEntry;
use super::depth_map::DepthMap;
use super::{OUTLINE_MARGIN_M, get_max_entry_radius_m};
use crate::grid::Resolution;
use crate::shape::local::FlatMap;
use crate::value::Kind;

/// `entries` are of `kind`, newest first, and at least one.
pub fn mark_occluded(
    entries: &mut [BuiltEntry],
    kind: &Kind,
    resolution: Resolution,
    may_occlude: impl Fn(&BuiltEntry) -> bool,
) {
    let mut depth_map = DepthMap::new(None, entries[0].extent.position, resolution);
    let base = entries.iter().find(|entry| may_occlude(entry)).map_or(0, |entry| entry.grade.captured_at);
    let (base_precedence, mut by_footprint) = (kind.compute_precedence(1.0, base), FxHashMap::default());
    for entry in entries {
        let precedence = kind.compute_precedence(entry.grade.importance.into(), entry.grade.captured_at);
        let (position, depth) = (entry.extent.position, precedence - base_precedence);
        let radius_m = entry.extent.get_radius_m() + if entry.outline.is_some() { OUTLINE_MARGIN_M } else { 0.0 };
        let map = FlatMap::new(position);
        let map = (&map, map.compute_tolerance_m(get_max_entry_radius_m(resolution) + OUTLINE_MARGIN_M));
        depth_map.expect_precedence(kind.compute_precedence(1.0, entry.grade.captured_at) - base_precedence);
        entry.is_occluded = by_footprint.get(&entry.footprint_hash).is_some_and(|other| *other > precedence)
            || depth_map.is_disc_hidden(map, position, radius_m, depth);
        if !entry.is_occluded && may_occlude(entry) {
            match &entry.outline {
                Some(outline) => depth_map.draw_shape(&outline.to_shape(), position, radius_m, depth),
                None => depth_map.draw_disc(map, position, radius_m, depth),
            }
            by_footprint.insert(entry.footprint_hash, precedence);
        }
    }
}
