//! Drops most hidden discs of a dense stack of footprints, at a fraction of what each would cost [`super::cover`].

use super::Shape;
use super::depth_map::DepthMap;
use super::local::FlatMap;
use crate::grid::{Position, Resolution};

/// A stack is dense if it has this many footprints, and this many for each cell of the ground. A sparse one hides few, and its
/// depth map would be larger than its footprints.
const MIN_FOOTPRINT_COUNT: usize = 4096;
const MIN_FOOTPRINTS_PER_CELL: usize = 4;
/// A wider disc has too many squares. The unit is the edge of a cell.
const MAX_RADIUS_EDGES: f64 = 8.0;
/// Nearer to a pole, the flat maps decide little.
const MAX_LATITUDE: f64 = 85.0;
/// More than the rounding of a radius to single precision.
const RADIUS_ERROR_M: f64 = 0.01;
/// The depth of every drawn disc exceeds that of every tested one, because the tested one comes later.
const DRAWN_DEPTH: f64 = 1.0;
const TESTED_DEPTH: f64 = 0.0;

pub struct DiscFilter<'a> {
    ground: &'a Shape,
    resolution: Resolution,
    /// Its origin is the first disc.
    depth_map: Option<DepthMap<'a>>,
}

impl<'a> DiscFilter<'a> {
    /// Returns `None` unless `footprint_count` footprints are dense on `ground`, which has `cell_count` cells.
    pub fn for_dense_stack(
        ground: &'a Shape,
        resolution: Resolution,
        footprint_count: usize,
        cell_count: usize,
    ) -> Option<Self> {
        let is_dense = footprint_count >= MIN_FOOTPRINT_COUNT.max(MIN_FOOTPRINTS_PER_CELL * cell_count);
        is_dense.then_some(Self { ground, resolution, depth_map: None })
    }

    /// Returns false only if the earlier discs cover all the ground that this one covers.
    pub fn add_disc(&mut self, (position, radius_m): (Position, f64)) -> bool {
        let map = FlatMap::new(position);
        let tolerance_m = map.compute_tolerance_m(radius_m) + RADIUS_ERROR_M;
        let max_radius_m = MAX_RADIUS_EDGES * self.resolution.edge_length_m();
        if radius_m > max_radius_m || position.lat().abs() > MAX_LATITUDE || tolerance_m.is_infinite() {
            return true;
        }
        let depth_map =
            self.depth_map.get_or_insert_with(|| DepthMap::new(Some(self.ground), position, self.resolution));
        depth_map.expect_precedence(TESTED_DEPTH);
        let is_hidden = depth_map.is_disc_hidden((&map, tolerance_m), position, radius_m, TESTED_DEPTH);
        if !is_hidden {
            depth_map.draw_disc((&map, tolerance_m), position, radius_m, DRAWN_DEPTH);
        }
        !is_hidden
    }
}

#[cfg(test)]
mod tests {
    use geo::{Coord, LineString, Polygon};
    use proptest::prelude::*;

    use super::*;
    use crate::executor::SerialExecutor;
    use crate::shape::cover::{GroundSample, StackedFootprint, mark_visible};
    use crate::shape::{Figures, METRES_PER_DEGREE};

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 24, max_shrink_iters: 0, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default()
        })]

        #[test]
        fn neither_the_filter_nor_a_division_into_tasks_changes_the_visible_discs_or_their_share(
            (lat, lon) in (-84.0..84.0_f64, prop_oneof![Just(179.9999), -180.0..180.0_f64]),
            vertices in prop::collection::vec((-900.0..900.0_f64, -900.0..900.0_f64), 3),
            buffer_m in prop::option::of(0.0..300.0_f64),
            discs in prop::collection::vec((-700.0..700.0_f64, -700.0..700.0_f64, 0.0..1.0_f64), 2000),
        ) {
            let to_coord = |x_m: f64, y_m: f64| {
                Coord { x: lon, y: lat } + Coord { x: x_m / lat.to_radians().cos(), y: y_m } / METRES_PER_DEGREE
            };
            let line = LineString::from_iter(vertices.iter().map(|(x_m, y_m)| to_coord(*x_m, *y_m)));
            let ground = match buffer_m {
                Some(buffer_m) => Shape::from_line(&line, buffer_m),
                None => Shape::from_polygons(&[Polygon::new(line, Vec::new())]),
            };
            let mut filter = DiscFilter::for_dense_stack(&ground, Resolution::Ten, MIN_FOOTPRINT_COUNT, 0).unwrap();
            let (mut figures, mut all, mut retained) = (Figures::new(&ground), Vec::new(), Vec::new());
            for (x_m, y_m, size) in discs {
                let (position, radius_m) = (Position::from_coord(to_coord(x_m, y_m)), 200.0 * size * size);
                all.push(figures.add_disc(position.to_coord(), radius_m));
                retained.extend(all.last().copied().filter(|_| filter.add_disc((position, radius_m))));
            }
            let list_visible = |indexes: &[u32], thread_count| {
                let stack_footprint = |&figure_index: &u32| StackedFootprint { figure_index, is_visible: false };
                let mut footprints = Vec::from_iter(indexes.iter().map(stack_footprint));
                mark_visible(&figures, &mut footprints, &SerialExecutor(thread_count));
                Vec::from_iter(footprints.iter().filter(|it| it.is_visible).map(|it| it.figure_index))
            };
            let expected = list_visible(&all, 1);
            prop_assert_eq!(&list_visible(&all, 4), &expected);
            prop_assert_eq!(&list_visible(&retained, 1), &expected);
            let sample = GroundSample::new(&ground, &figures);
            prop_assert_eq!(sample.measure_share(&figures, &retained), sample.measure_share(&figures, &all));
            prop_assert!(retained.len() < all.len() / 2, "{} discs remain", retained.len());
        }
    }
}
