//! How footprints cover the ground of a query, at a finer scale than cells: which of them add ground to the ones before
//! them, and what share of the ground they cover together.

use geo::Coord;
use rustc_hash::FxHashSet;

use super::Shape;
use super::distance::METRES_PER_DEGREE;
use super::figures::Figures;
use super::quadtree::{Descent, FigureBits, Quadtree, Settings, Square};
use crate::executor::Executor;
use crate::grid::Position;

/// Footprints and ground are widened by more than half the diagonal of a leaf, so that even a point contains the centre
/// of one. A footprint that adds a disc of ground 2 m wide is always found.
const VISIBILITY: Settings = Settings { leaf_size_m: 0.5, ground_margin_m: 0.5, footprint_margin_m: 0.5 };
/// Bounds the cost of a footprint. One whose squares cost more counts as visible, which is safe. But that result depends on
/// which hidden footprints the caller has left out, so the bound suffices for the whole boundary of one that is 500 m wide.
const MAX_COST: u32 = 1 << 19;
/// A square costs this much, plus 1 for each earlier footprint in it, up to [`MAX_SQUARE_COST`].
const MIN_SQUARE_COST: u32 = 8;
const MAX_SQUARE_COST: u32 = MAX_COST / 1024;
/// A square below this share of the footprint's size has the highest cost. That ends the search early for wide footprints
/// whose boundaries almost coincide.
const MIN_SQUARE_SHARE: f64 = 1.0 / 512.0;
/// A share is measured at one random point in each of about this many equal squares of the ground. Its standard error
/// is then at most `0.5 / sqrt(SAMPLE_COUNT)`, which is 0.008.
const SAMPLE_COUNT: f64 = 4096.0;
/// A leaf has this many rows and columns of points, which are faster to test together than to subdivide for.
const LEAF_ROW_COUNT: usize = 4;
const LEAF_POINT_COUNT: usize = LEAF_ROW_COUNT * LEAF_ROW_COUNT;
/// Bounds the squares along the ground's boundary. It leaves fewer samples only on ground that is over 250,000 times as
/// long as it is wide.
const MAX_BOUNDARY_SQUARE_COUNT: f64 = 32_768.0;
/// A route with a narrower buffer is measured with this one, because a bare line has no area.
const MIN_BUFFER_M: f64 = 0.5;
/// A task of [`mark_visible`] decides at least this many footprints.
const MIN_TASK_FOOTPRINT_COUNT: usize = 64;
/// Each task has a copy of all footprints, so more than this many are not divided.
const MAX_DIVIDED_FOOTPRINT_COUNT: usize = 1 << 15;

/// A footprint for [`mark_visible`].
pub struct StackedFootprint {
    pub figure_index: u32,
    pub is_visible: bool,
}

/// The work that a footprint may still cause. It counts as visible once `remaining_cost` is 0.
#[derive(Clone, Copy, Default)]
struct Budget {
    remaining_cost: u32,
    min_level: u8,
}

/// Sets `is_visible` for each of `footprints` that covers some of the ground that no earlier one covers. The result for
/// one footprint depends only on those that overlap it, and one that is already visible costs least.
pub fn mark_visible(figures: &Figures, footprints: &mut [StackedFootprint], executor: &impl Executor) {
    let mut undecided = Vec::from_iter(footprints.iter().filter(|it| !it.is_visible).map(|it| it.figure_index));
    if undecided.is_empty() {
        return;
    }
    // Subdivision would follow the whole common boundary of two identical footprints.
    let mut identities = FxHashSet::with_capacity_and_hasher(footprints.len(), Default::default());
    let indexes = footprints.iter().map(|footprint| footprint.figure_index);
    let unique = Vec::from_iter(indexes.filter(|index| identities.insert(figures.get_identity(*index))));
    drop(identities);
    let divided_count = if footprints.len() > MAX_DIVIDED_FOOTPRINT_COUNT { 0 } else { undecided.len() };
    let task_count = executor.count_tasks(divided_count, MIN_TASK_FOOTPRINT_COUNT);
    if task_count > 1 {
        // The tasks then share few squares.
        figures.sort_by_position(&mut undecided);
    }
    let tasks = undecided.chunks(undecided.len().div_ceil(task_count)).collect();
    let mut is_hidden = vec![false; figures.len()];
    let hidden = executor.map_tasks(tasks, |tested| list_hidden(figures, &unique, tested));
    hidden.into_iter().flatten().for_each(|index| is_hidden[index as usize] = true);
    footprints.iter_mut().for_each(|footprint| footprint.is_visible = !is_hidden[footprint.figure_index as usize]);
}

/// Returns those of the figures `tested` that add no ground to the ones before them in `stack`, or are not in it.
fn list_hidden(figures: &Figures, stack: &[u32], tested: &[u32]) -> Vec<u32> {
    let mut budgets = vec![Budget::default(); figures.len()];
    for index in tested {
        let min_leaf_count = figures.compute_size_m(*index) * MIN_SQUARE_SHARE / VISIBILITY.leaf_size_m;
        let min_level = (min_leaf_count as u32).max(1).ilog2() as u8;
        budgets[*index as usize] = Budget { remaining_cost: MAX_COST, min_level };
    }
    Quadtree::visit_squares(figures, stack.iter().copied(), VISIBILITY, |tree, square| {
        if tree.iter_footprints(square).all(|index| budgets[index as usize].remaining_cost == 0) {
            return Descent::None;
        }
        if let Some(index) = tree.find_central_footprint(square)
            && tree.test_ground(square, &[square.centre]) == [true]
        {
            budgets[index as usize].remaining_cost = 0;
        }
        let mut undecided = FigureBits::new();
        for (position, index) in tree.iter_footprints(square).enumerate() {
            let budget = &mut budgets[index as usize];
            let is_too_small = square.level < budget.min_level.into();
            let cost =
                if is_too_small { MAX_SQUARE_COST } else { MAX_SQUARE_COST.min(MIN_SQUARE_COST + position as u32) };
            budget.remaining_cost = budget.remaining_cost.saturating_sub(cost);
            if position % 64 == 0 {
                undecided.push(0);
            }
            undecided[position / 64] |= u64::from(budget.remaining_cost > 0) << (position % 64);
        }
        if undecided.iter().all(|word| *word == 0) { Descent::None } else { Descent::Around(undecided) }
    });
    tested.iter().copied().filter(|index| budgets[*index as usize].remaining_cost > 0).collect()
}

/// The points at which shares of one ground are measured. Equal grounds have equal points.
#[derive(Clone, Copy, Debug)]
pub struct GroundSample {
    spacing_m: f64,
    ground_margin_m: f64,
    /// Of the ground, as the points measure it.
    area_m2: f64,
}

impl GroundSample {
    /// `figures` must be those of `ground`.
    pub fn new(ground: &Shape, figures: &Figures) -> Self {
        let length_m: f64 = (ground.parts.iter())
            .flat_map(|part| {
                let x_scale = part.bounds.center().y.to_radians().cos();
                part.edges.iter().map(move |edge| (edge.dx() * x_scale).hypot(edge.dy()) * METRES_PER_DEGREE)
            })
            .sum();
        let is_polygon = ground.parts.iter().any(|part| part.is_filled);
        let buffer_m = ground.reach_m.max(MIN_BUFFER_M);
        let min_spacing_m = (length_m / MAX_BOUNDARY_SQUARE_COUNT).max(0.01);
        let get_spacing_m = |area_m2: f64| (area_m2 / SAMPLE_COUNT).sqrt().max(min_spacing_m);
        // The first estimate is the area of a square, or of a route that never returns to the same ground.
        let area_m2 = if is_polygon { (length_m / 4.0).powi(2) } else { buffer_m * (2.0 * length_m + 3.0 * buffer_m) };
        let ground_margin_m = if is_polygon { 0.0 } else { buffer_m - ground.reach_m };
        let mut sample = Self { spacing_m: get_spacing_m(area_m2), ground_margin_m, area_m2 };
        loop {
            sample.area_m2 = sample.measure_area_m2(figures, None);
            let spacing_m = get_spacing_m(sample.area_m2).max(sample.spacing_m / 8.0);
            if spacing_m > 0.97 * sample.spacing_m {
                return sample;
            }
            sample.spacing_m = spacing_m;
        }
    }

    /// Returns the share of the ground, from 0 to 1, that lies in one of `footprints`, which are indexes of `figures`.
    pub fn measure_share(&self, figures: &Figures, footprints: &[u32]) -> f64 {
        let share = self.measure_area_m2(figures, Some(footprints)) / self.area_m2.max(f64::MIN_POSITIVE);
        // Sums over squares of different sizes differ in their last digits, and wholly covered ground must give 1.
        (share.min(1.0) * 1e4).round() / 1e4
    }

    fn get_settings(&self) -> Settings {
        let leaf_size_m = LEAF_ROW_COUNT as f64 * self.spacing_m;
        Settings { leaf_size_m, ground_margin_m: self.ground_margin_m, footprint_margin_m: 0.0 }
    }

    /// Returns the area of the ground in `footprints`, or of all of it.
    fn measure_area_m2(&self, figures: &Figures, footprints: Option<&[u32]>) -> f64 {
        let (settings, mut area_m2) = (self.get_settings(), 0.0);
        Quadtree::visit_squares(figures, footprints.unwrap_or_default().iter().copied(), settings, |tree, square| {
            let is_covered = footprints.is_none() || square.is_covered();
            let point_count = if !is_covered && !square.has_footprints() {
                0
            } else if is_covered && square.is_inside_ground() {
                LEAF_POINT_COUNT
            } else if square.level == 0 {
                let points = draw_points(square);
                let results = std::iter::zip(tree.test_ground(square, &points), tree.test_footprints(square, &points));
                results.filter(|(is_on_ground, is_in_footprint)| is_on_ground & (is_covered | is_in_footprint)).count()
            } else {
                return Descent::All;
            };
            area_m2 += point_count as f64 / LEAF_POINT_COUNT as f64 * square.get_area_m2();
            Descent::None
        });
        area_m2
    }
}

/// Returns the points at which the [`GroundSample`] of `ground` tests footprints.
pub fn list_sample_positions(ground: &Shape) -> Vec<Position> {
    let (figures, mut positions) = (Figures::new(ground), Vec::new());
    Quadtree::visit_squares(&figures, [], GroundSample::new(ground, &figures).get_settings(), |tree, square| {
        if square.level == 0 {
            let points = draw_points(square);
            let on_ground =
                points.into_iter().zip(tree.test_ground(square, &points)).filter(|(_, is_on_ground)| *is_on_ground);
            positions.extend(on_ground.map(|(point, _)| figures.to_position(point)));
        }
        Descent::All
    });
    positions
}

/// Returns a pseudo-random point in each of the equal parts of `leaf`. Their centres would misjudge evenly spaced strips.
fn draw_points(leaf: &Square) -> [Coord; LEAF_POINT_COUNT] {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix_bits = |bits: u64| (bits ^ bits >> 32).wrapping_mul(MULTIPLIER);
    let mut bits = mix_bits(mix_bits(leaf.centre.x.to_bits()) ^ leaf.centre.y.to_bits());
    std::array::from_fn(|index| {
        // From -1 to 1.
        let [x, y] = [index % LEAF_ROW_COUNT, index / LEAF_ROW_COUNT].map(|part_index| {
            bits = mix_bits(bits);
            let fraction = f64::from((bits >> 32) as u32) / f64::from(u32::MAX);
            (part_index as f64 + fraction) * 2.0 / LEAF_ROW_COUNT as f64 - 1.0
        });
        leaf.centre + Coord { x: x * leaf.half_size.x, y: y * leaf.half_size.y }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::executor::SerialExecutor;

    /// The second disc adds no ground to the first, and the third has almost the boundary of both.
    fn assert_inner_discs_hidden(radius_m: f64) {
        let centre = Coord { x: -150.0, y: 68.0 };
        let mut figures = Figures::new(&Shape::from_disc(centre, 4.0 * radius_m));
        let [outer, hidden, inner] = [0.2, 0.1, 0.0].map(|margin_m| figures.add_disc(centre, radius_m + margin_m));
        for stack in [&[outer, hidden, inner][..], &[outer, inner]] {
            let mut footprints =
                Vec::from_iter(stack.iter().map(|&figure_index| StackedFootprint { figure_index, is_visible: false }));
            mark_visible(&figures, &mut footprints, &SerialExecutor::UNDIVIDED);
            let is_exact = footprints.iter().all(|it| it.is_visible == (it.figure_index == outer));
            assert!(is_exact, "a hidden disc of {stack:?} counts as visible");
        }
    }

    #[test]
    fn a_hidden_footprint_does_not_change_the_result_of_a_later_one() {
        assert_inner_discs_hidden(250.0);
    }

    /// A known issue: the proof exceeds [`MAX_COST`].
    #[test]
    #[should_panic(expected = "counts as visible")]
    fn a_wide_footprint_with_almost_the_boundary_of_an_earlier_one_is_hidden() {
        assert_inner_discs_hidden(2000.0);
    }
}
