//! How footprints cover the ground of a query, at a finer scale than cells: which of them add ground to the ones before
//! them, and what share of the ground they cover together.

use geo::Coord;
use rustc_hash::FxHashSet;

use super::Shape;
use super::distance::METRES_PER_DEGREE;
use super::quadtree::{Figures, Quadtree, Settings, Square};

/// Footprints and ground are widened by more than half the diagonal of a leaf, so that even a point contains the centre
/// of one. A footprint that adds a disc of ground 2 m wide is always found.
const VISIBILITY: Settings = Settings { leaf_size_m: 0.5, ground_margin_m: 0.5, footprint_margin_m: 0.5 };
/// Bounds the cost of a footprint, whatever its size. One that needs more squares counts as visible, which is safe.
const MAX_SQUARE_COUNT: u16 = 1024;
/// A share is measured at one random point in each of about this many equal squares of the ground. Its standard error
/// is then at most `0.5 / sqrt(SAMPLE_COUNT)`, which is 0.008.
const SAMPLE_COUNT: f64 = 4096.0;
/// Bounds the squares along the ground's boundary. It leaves fewer samples only on ground that is over 250,000 times as
/// long as it is wide.
const MAX_BOUNDARY_SQUARE_COUNT: f64 = 32_768.0;
/// A route with a narrower buffer is measured with this one, because a bare line has no area.
const MIN_BUFFER_M: f64 = 0.5;

/// A footprint for [`mark_visible`].
pub struct StackedFootprint {
    pub figure_index: u32,
    pub is_visible: bool,
}

/// Sets `is_visible` for each of `footprints` that covers some of the ground that no earlier one covers. The result for
/// one footprint depends only on those that overlap it, and one that is already visible costs least.
pub fn mark_visible(figures: &Figures, footprints: &mut [StackedFootprint]) {
    if footprints.iter().all(|footprint| footprint.is_visible) {
        return;
    }
    // By figure: the squares that it may still take part in, or 0 once it is visible.
    let mut budgets = vec![0; figures.len()];
    for footprint in footprints.iter().filter(|footprint| !footprint.is_visible) {
        budgets[footprint.figure_index as usize] = MAX_SQUARE_COUNT;
    }
    // Subdivision would follow the whole common boundary of two identical footprints.
    let mut identities = FxHashSet::with_capacity_and_hasher(footprints.len(), Default::default());
    let indexes = footprints.iter().map(|footprint| footprint.figure_index);
    let unique = indexes.filter(|index| identities.insert(figures.get_identity(*index)));
    Quadtree::visit_squares(figures, unique, VISIBILITY, |tree, square| {
        if tree.iter_footprints(square).all(|index| budgets[index as usize] == 0) {
            return false;
        }
        if let Some(index) = tree.find_footprint(square, square.centre)
            && tree.is_on_ground(square, square.centre)
        {
            budgets[index as usize] = 0;
        }
        tree.iter_footprints(square).fold(false, |has_undecided, index| {
            let budget = &mut budgets[index as usize];
            *budget = budget.saturating_sub(1);
            has_undecided || *budget > 0
        })
    });
    for footprint in footprints {
        footprint.is_visible = budgets[footprint.figure_index as usize] == 0;
    }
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

    /// Returns the area of the ground in `footprints`, or of all of it.
    fn measure_area_m2(&self, figures: &Figures, footprints: Option<&[u32]>) -> f64 {
        let settings =
            Settings { leaf_size_m: self.spacing_m, ground_margin_m: self.ground_margin_m, footprint_margin_m: 0.0 };
        let mut area_m2 = 0.0;
        Quadtree::visit_squares(figures, footprints.unwrap_or_default().iter().copied(), settings, |tree, square| {
            let is_covered = footprints.is_none() || square.is_covered();
            let is_counted = if !is_covered && !square.has_footprints() {
                false
            } else if is_covered && square.is_inside_ground() {
                true
            } else if square.level == 0 {
                let point = draw_point(square);
                (is_covered || tree.find_footprint(square, point).is_some()) && tree.is_on_ground(square, point)
            } else {
                return true;
            };
            area_m2 += f64::from(u8::from(is_counted)) * square.get_area_m2();
            false
        });
        area_m2
    }
}

/// Returns a pseudo-random point of `square`. Its centre would misjudge evenly spaced strips.
fn draw_point(square: &Square) -> Coord {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix_bits = |bits: u64| (bits ^ bits >> 32).wrapping_mul(MULTIPLIER);
    let x_bits = mix_bits(mix_bits(mix_bits(square.centre.x.to_bits()) ^ square.centre.y.to_bits()));
    let [x, y] = [x_bits, mix_bits(x_bits)].map(|bits| bits.cast_signed() as f64 / i64::MAX as f64);
    square.centre + Coord { x: x * square.half_size.x, y: y * square.half_size.y }
}
