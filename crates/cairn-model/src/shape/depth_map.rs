//! Which scans the more valuable ones of their kind certainly hide: a depth buffer over the queried ground.
//!
//! Each square has the highest precedence of a scan that covers all of it. A scan is hidden if that exceeds its own in every
//! square of the ground that it touches. The test is conservative, and `shape::cover` decides the scans that pass it.

use std::ops::RangeInclusive;

use geo::Coord;
use rustc_hash::FxHashMap;

use crate::grid::{Position, Resolution};
use crate::shape::Shape;
use crate::shape::local::{Contact, FlatMap, LocalShape, METRES_PER_UNIT, subtract_longitude};

/// A square is 19 m high at resolution 10.
const SQUARES_PER_EDGE: f64 = 4.0;
/// Squares are allocated in patches with this many rows and columns.
const PATCH_WIDTH: usize = 32;
/// Exceeds the margins by which `shape::cover` widens footprints and the ground.
const MARGIN_M: f64 = 1.5;

/// Finding a patch's open squares again takes about as long as visiting this many spans.
const MAX_VISITED_SPAN_COUNT: u32 = 48;

#[derive(Clone)]
struct Patch {
    /// By row and column. The depth of a square outside the ground is infinite.
    depths: [[f32; PATCH_WIDTH]; PATCH_WIDTH],
    /// By row: a superset of the squares whose depths are at most `open_depth`. Most tests end at these.
    open_bits: [u32; PATCH_WIDTH],
    open_depth: f32,
    visited_span_count: u32,
}

impl Patch {
    fn find_open_squares(&mut self, open_depth: f32) {
        let to_bits = |depths: &[f32; PATCH_WIDTH]| {
            (0..PATCH_WIDTH).fold(0, |bits, column| bits | if depths[column] <= open_depth { 1 << column } else { 0 })
        };
        (self.open_bits, self.open_depth, self.visited_span_count) =
            (self.depths.each_ref().map(to_bits), open_depth, 0);
    }
}

/// A disc in the coordinates of the squares, in which it is an ellipse.
#[derive(Clone, Copy)]
struct Ellipse {
    centre: Coord,
    /// In rows.
    radius: f64,
    columns_per_row: f64,
}

impl Ellipse {
    fn get_rows(&self) -> RangeInclusive<i32> {
        floor(self.centre.y - self.radius)..=floor(self.centre.y + self.radius)
    }

    fn get_columns(&self) -> RangeInclusive<i32> {
        let half_width = self.radius * self.columns_per_row;
        floor(self.centre.x - half_width)..=floor(self.centre.x + half_width)
    }

    /// Returns the ends of the chord that is `offset` rows from the centre. They coincide outside the ellipse.
    #[inline]
    fn compute_chord(&self, offset: f64) -> (f64, f64) {
        let half_width = (self.radius * self.radius - offset * offset).max(0.0).sqrt() * self.columns_per_row;
        (self.centre.x - half_width, self.centre.x + half_width)
    }

    /// Returns the first column and the end of the squares of `row` that it touches.
    #[inline]
    fn find_touched_columns(&self, row: i32) -> (i32, i32) {
        let (west, east) = self.compute_chord(((f64::from(row) + 0.5 - self.centre.y).abs() - 0.5).max(0.0));
        (floor(west), floor(east) + 1)
    }

    /// The same for the squares that it covers.
    #[inline]
    fn find_covered_columns(&self, row: i32) -> (i32, i32) {
        let (west, east) = self.compute_chord((f64::from(row) + 0.5 - self.centre.y).abs() + 0.5);
        (floor(west) + 1, floor(east))
    }
}

/// Unlike `f64::floor` and a cast, it is two additions on the baseline of x86-64. An integer may give its predecessor, which the
/// margins allow.
#[inline]
fn floor(number: f64) -> i32 {
    /// The sum with it has units in its last bit.
    const ROUNDING_TERM: f64 = (3_u64 << 51) as f64;
    (number - 0.5 + ROUNDING_TERM).to_bits() as i32
}

/// The squares of one ground.
#[derive(Clone)]
struct Grid<'a> {
    /// `None` is everywhere.
    ground: Option<&'a Shape>,
    origin: Position,
    /// The size of a square, in units of longitude and latitude.
    square_units: Coord,
    height_m: f64,
}

impl Grid<'_> {
    fn get_position(&self, point: Coord) -> Position {
        let offset = Coord { x: point.x * self.square_units.x, y: point.y * self.square_units.y } / 1e7;
        let Coord { x, y } = self.origin.to_coord() + offset;
        Position::from_coord(Coord { x, y: y.clamp(-90.0, 90.0) })
    }

    /// Returns the width and the height of a square on `map`.
    fn get_size_m(&self, map: &FlatMap) -> Coord {
        Coord { x: self.square_units.x * map.get_x_scale() * METRES_PER_UNIT, y: self.height_m }
    }

    fn build_patch(&self, (patch_column, patch_row): (i32, i32)) -> Box<Patch> {
        let mut patch = Box::new(Patch {
            depths: [[f32::NEG_INFINITY; PATCH_WIDTH]; PATCH_WIDTH],
            open_bits: [u32::MAX; PATCH_WIDTH],
            open_depth: f32::MAX,
            visited_span_count: 0,
        });
        let (Some(ground), half_width) = (self.ground, PATCH_WIDTH as f64 / 2.0) else { return patch };
        let corner = Coord { x: f64::from(patch_column), y: f64::from(patch_row) } * PATCH_WIDTH as f64;
        let map = FlatMap::new(self.get_position(corner + Coord { x: half_width, y: half_width }));
        let size_m = self.get_size_m(&map);
        let diagonal_m = size_m.x.hypot(size_m.y);
        let radius_m = diagonal_m / 2.0 + MARGIN_M;
        let ground = LocalShape::new(ground, &map, half_width * diagonal_m, radius_m);
        let compute_depth = |column: usize, row: usize| {
            let [x, y] = [column, row].map(|index| index as f64 + 0.5 - half_width);
            let contact = ground.test_disc(Coord { x: x * size_m.x, y: y * size_m.y }, radius_m);
            if contact == Contact::Disjoint { f32::INFINITY } else { f32::NEG_INFINITY }
        };
        patch.depths = std::array::from_fn(|row| std::array::from_fn(|column| compute_depth(column, row)));
        patch.find_open_squares(f32::MAX);
        patch
    }
}

#[derive(Clone)]
pub struct DepthMap<'a> {
    grid: Grid<'a>,
    patches: FxHashMap<(i32, i32), Box<Patch>>,
    expected_depth: f32,
}

impl<'a> DepthMap<'a> {
    /// `origin` is a position near the footprints, and not at a pole. Without a `ground`, every square counts.
    pub fn new(ground: Option<&'a Shape>, origin: Position, resolution: Resolution) -> Self {
        let height_m = resolution.edge_length_m() / SQUARES_PER_EDGE;
        let square_units = Coord { x: 1.0 / FlatMap::new(origin).get_x_scale(), y: 1.0 } * (height_m / METRES_PER_UNIT);
        Self {
            grid: Grid { ground, origin, square_units, height_m },
            patches: FxHashMap::default(),
            expected_depth: f32::MAX,
        }
    }

    /// Adds the scans of `other`, which has the same ground, origin and resolution.
    pub fn merge(&mut self, other: Self) {
        for (key, other) in other.patches {
            let patch = self.patches.entry(key).or_insert_with(|| other.clone());
            for (depth, other) in patch.depths.as_flattened_mut().iter_mut().zip(other.depths.as_flattened()) {
                *depth = if *other > *depth { *other } else { *depth };
            }
        }
    }

    /// The centre of `map` is near `position`.
    fn build_ellipse(&self, map: &FlatMap, position: Position, radius_m: f64) -> Ellipse {
        let Grid { origin, square_units, height_m, .. } = self.grid;
        let x = subtract_longitude(position.lon_e7, origin.lon_e7) as f64 / square_units.x;
        Ellipse {
            centre: Coord { x, y: f64::from(position.lat_e7 - origin.lat_e7) / square_units.y },
            radius: radius_m.max(0.0) / height_m,
            columns_per_row: height_m / self.grid.get_size_m(map).x,
        }
    }

    /// Passes the squares that `find_columns` returns for each row of `ellipse` to `visit`, with the column and the row of
    /// the first. It may leave out those whose depths exceed `depth`. Stops, and returns false, if `visit` does.
    #[inline]
    fn visit_spans(
        &mut self,
        (ellipse, depth): (Ellipse, f32),
        find_columns: impl Fn(&Ellipse, i32) -> (i32, i32),
        mut visit: impl FnMut(&mut [f32], i32, i32) -> bool,
    ) -> bool {
        const WIDTH: i32 = PATCH_WIDTH as i32;
        let (rows, columns) = (ellipse.get_rows(), ellipse.get_columns());
        for patch_row in rows.start().div_euclid(WIDTH)..=rows.end().div_euclid(WIDTH) {
            for patch_column in columns.start().div_euclid(WIDTH)..=columns.end().div_euclid(WIDTH) {
                let (key, west, south) = ((patch_column, patch_row), patch_column * WIDTH, patch_row * WIDTH);
                let patch = self.patches.entry(key).or_insert_with(|| self.grid.build_patch(key));
                if patch.visited_span_count >= MAX_VISITED_SPAN_COUNT {
                    patch.find_open_squares(self.expected_depth);
                }
                let clip_span =
                    |(start, end): (i32, i32)| ((start - west).clamp(0, WIDTH), (end - west).clamp(0, WIDTH));
                let to_bits = |(start, end): (i32, i32)| ((1_u64 << end) - 1) as u32 & (u64::MAX << start) as u32;
                let column_bits = to_bits(clip_span((*columns.start(), columns.end() + 1)));
                let unknown_bits = if depth <= patch.open_depth { 0 } else { u32::MAX };
                for row in south.max(*rows.start())..(south + WIDTH).min(rows.end() + 1) {
                    let row_index = (row - south) as usize;
                    let open_bits = (patch.open_bits[row_index] | unknown_bits) & column_bits;
                    if open_bits == 0 {
                        continue;
                    }
                    let span_bits = open_bits & to_bits(clip_span(find_columns(&ellipse, row)));
                    if span_bits == 0 {
                        continue;
                    }
                    let (start, end) = (span_bits.trailing_zeros() as usize, span_bits.ilog2() as usize + 1);
                    patch.visited_span_count += 1;
                    if !visit(&mut patch.depths[row_index][start..end], west + start as i32, row) {
                        return false;
                    }
                }
            }
        }
        true
    }

    /// Says that the next precedences are at most `precedence`. It changes only the speed.
    pub fn expect_precedence(&mut self, precedence: f64) {
        self.expected_depth = (precedence as f32).next_up();
    }

    /// `tolerance_m` is that of `map` for the disc. So it is in the following methods.
    pub fn is_disc_hidden(
        &mut self,
        (map, tolerance_m): (&FlatMap, f64),
        position: Position,
        radius_m: f64,
        precedence: f64,
    ) -> bool {
        let depth = (precedence as f32).next_up();
        let ellipse = self.build_ellipse(map, position, radius_m + tolerance_m + MARGIN_M);
        let is_span_hidden = |span: &mut [f32], _, _| span.iter().all(|other| *other > depth);
        self.visit_spans((ellipse, depth), Ellipse::find_touched_columns, is_span_hidden)
    }

    /// Returns a precedence below which every disc inside the given one is hidden. It need not exceed `max_precedence` by
    /// more than rounding.
    pub fn find_min_depth(
        &mut self,
        (map, tolerance_m): (&FlatMap, f64),
        (position, radius_m): (Position, f64),
        max_precedence: f64,
    ) -> f64 {
        let ellipse = self.build_ellipse(map, position, radius_m + tolerance_m + MARGIN_M);
        let mut min_depth = (max_precedence as f32).next_up();
        self.visit_spans((ellipse, min_depth), Ellipse::find_touched_columns, |span, _, _| {
            min_depth = span.iter().fold(min_depth, |min, depth| if *depth < min { *depth } else { min });
            min_depth > f32::NEG_INFINITY
        });
        min_depth.into()
    }

    pub fn draw_disc(
        &mut self,
        (map, tolerance_m): (&FlatMap, f64),
        position: Position,
        radius_m: f64,
        precedence: f64,
    ) {
        let depth = (precedence as f32).next_down();
        let ellipse = self.build_ellipse(map, position, radius_m - tolerance_m);
        self.visit_spans((ellipse, depth), Ellipse::find_covered_columns, |span, _, _| {
            span.iter_mut().for_each(|other| *other = if depth > *other { depth } else { *other });
            true
        });
    }

    /// `shape` lies within `radius_m` of `position`.
    pub fn draw_shape(&mut self, shape: &Shape, position: Position, radius_m: f64, precedence: f64) {
        let (depth, map) = ((precedence as f32).next_down(), FlatMap::new(position));
        let (ellipse, size_m) = (self.build_ellipse(&map, position, radius_m), self.grid.get_size_m(&map));
        let square_radius_m = size_m.x.hypot(size_m.y) / 2.0;
        let local = LocalShape::new(shape, &map, radius_m, square_radius_m);
        self.visit_spans((ellipse, depth), Ellipse::find_covered_columns, |span, first_column, row| {
            for (other, column) in span.iter_mut().zip(first_column..).filter(|(other, _)| depth > **other) {
                let offset = Coord { x: f64::from(column) + 0.5, y: f64::from(row) + 0.5 } - ellipse.centre;
                if local.contains_disc(Coord { x: offset.x * size_m.x, y: offset.y * size_m.y }, square_radius_m) {
                    *other = depth;
                }
            }
            true
        });
    }
}
