//! A bitmap of a few square kilometres, on which footprints are painted to count the ground that each adds.
//!
//! A footprint costs about 20 ns per row, whatever its shape. [`super::cover`] serves ground of any size, but takes 4 to 35
//! times as long for polygons.

use std::ops::Range;

use geo::{Coord, Rect, Vector2DOps};

use super::{METRES_PER_DEGREE, shift_longitude};
use crate::footprint::{Footprint, Outline};
use crate::grid::Position;

/// A disc or a line is at least this many pixels in reach, so that it contains the centre of one.
const MIN_REACH: f64 = 0.71;
/// Painting a row takes about as long as this many of its words.
const ROW_WORK: usize = 8;
/// A block is one word wide, and this many rows high.
const BLOCK_ROW_COUNT: usize = 16;

/// Coordinates are in pixels from the centre of the south-western one.
pub struct GroundBitmap {
    centre: Coord,
    /// Where `centre` is.
    offset: Coord,
    pixel_size_m: f64,
    /// The cosine of the latitude of `centre`, and its relative change per row.
    x_scale: f64,
    x_scale_slope: f64,
    column_count: usize,
    row_count: usize,
    /// By row.
    words: Vec<u64>,
    /// By row of blocks: whether each is known to be wholly painted.
    full_blocks: Vec<bool>,
    painted_count: usize,
    work: usize,
    /// Of the polygon in progress: the row, and below it the first column after an edge.
    crossings: Vec<u32>,
}

/// Returns the indexes below `count` of the pixels whose centres lie in `start..end`.
fn select_pixels(start: f64, end: f64, count: usize) -> Range<usize> {
    // A cast rounds down and saturates at zero, and is faster than `ceil` without SSE 4.1.
    let round_up = |value: f64| (((value + (1.0 - 1e-9)) as u32) as usize).min(count);
    round_up(start)..round_up(end)
}

impl GroundBitmap {
    /// Covers the part of the square within `half_size_m` of `centre` that `footprints` may reach. It has under 65,536 rows.
    pub fn new<'a>(
        centre: Coord,
        half_size_m: f64,
        pixel_size_m: f64,
        footprints: impl Iterator<Item = Footprint<'a>>,
    ) -> Self {
        let x_scale = centre.y.to_radians().cos().max(1e-6);
        let x_scale_slope = -centre.y.to_radians().tan() * (pixel_size_m / METRES_PER_DEGREE).to_radians();
        let mut bitmap = Self {
            centre,
            offset: Coord::zero(),
            pixel_size_m,
            x_scale,
            x_scale_slope,
            column_count: 0,
            row_count: 0,
            words: Vec::new(),
            full_blocks: Vec::new(),
            painted_count: 0,
            work: 0,
            crossings: Vec::new(),
        };
        let Some(bounds) = footprints.map(|footprint| bitmap.compute_bounds(footprint)).reduce(super::merge_bounds)
        else {
            return bitmap;
        };
        let half_size = (half_size_m / pixel_size_m).min(32_000.0);
        let limit = |value: f64| value.clamp(-half_size, half_size).round();
        let [min, max] = [bounds.min(), bounds.max()].map(|corner| Coord { x: limit(corner.x), y: limit(corner.y) });
        bitmap.offset = -min;
        bitmap.column_count = ((max.x - min.x) as usize).next_multiple_of(64);
        bitmap.row_count = ((max.y - min.y) as usize).next_multiple_of(BLOCK_ROW_COUNT);
        bitmap.words = vec![0; bitmap.column_count / 64 * bitmap.row_count];
        bitmap.full_blocks = vec![false; bitmap.words.len() / BLOCK_ROW_COUNT];
        bitmap
    }

    /// Grows by one for about every 2 ns of painting.
    pub fn work(&self) -> usize {
        self.work
    }

    /// Paints `footprint`, and returns the area that it adds. `None` if it is near and contains no pixel, as a thin polygon may not.
    pub fn paint_footprint(&mut self, footprint: Footprint) -> Option<f64> {
        let (painted_count, work) = (self.painted_count, self.work);
        if self.is_painted(self.compute_bounds(footprint)) {
            return Some(0.0);
        }
        match footprint.outline {
            None => self.paint_disc(self.project(footprint.position), footprint.radius_m / self.pixel_size_m),
            Some(Outline::Line { vertices, width_mm }) => self.paint_line(vertices, f64::from(*width_mm) / 2000.0),
            Some(Outline::Polygon { rings }) => {
                for ring in rings {
                    let mut previous = ring.last().map_or(Coord::zero(), |vertex| self.project(*vertex));
                    for vertex in ring {
                        let vertex = self.project(*vertex);
                        self.add_edge(std::mem::replace(&mut previous, vertex), vertex);
                    }
                }
                self.paint_edges();
            }
        }
        (self.work > work).then(|| (self.painted_count - painted_count) as f64 * self.pixel_size_m.powi(2))
    }

    fn compute_bounds(&self, footprint: Footprint) -> Rect {
        let (centre, reach) = (self.project(footprint.position), 1.05 * footprint.radius_m / self.pixel_size_m + 2.0);
        Rect::new(centre - Coord::from((reach, reach)), centre + Coord::from((reach, reach)))
    }

    /// Returns whether every block that `bounds` overlaps is wholly painted. That decides most hidden footprints at once.
    fn is_painted(&mut self, bounds: Rect) -> bool {
        let columns = select_pixels(bounds.min().x, bounds.max().x, self.column_count);
        let (rows, width) = (select_pixels(bounds.min().y, bounds.max().y, self.row_count), self.column_count / 64);
        let mut is_full = |block_row: usize, block_column: usize| {
            let words = self.words[block_row * BLOCK_ROW_COUNT * width + block_column..].iter().step_by(width);
            let is_full = &mut self.full_blocks[block_row * width + block_column];
            *is_full = *is_full || words.take(BLOCK_ROW_COUNT).all(|word| *word == u64::MAX);
            *is_full
        };
        let block_columns = columns.start / 64..columns.end.div_ceil(64);
        let mut block_rows = rows.start / BLOCK_ROW_COUNT..rows.end.div_ceil(BLOCK_ROW_COUNT);
        block_rows.all(|block_row| block_columns.clone().all(|block_column| is_full(block_row, block_column)))
    }

    fn project(&self, position: Position) -> Coord {
        let east = (shift_longitude(position.lon(), self.centre.x) - self.centre.x) * self.x_scale;
        Coord { x: east, y: position.lat() - self.centre.y } * (METRES_PER_DEGREE / self.pixel_size_m) + self.offset
    }

    /// Returns the width of a pixel in row `y`, relative to its height.
    fn get_pixel_width(&self, y: f64) -> f64 {
        (1.0 + self.x_scale_slope * (y - self.offset.y)).max(1e-3)
    }

    fn paint_disc(&mut self, centre: Coord, radius: f64) {
        let (radius, centre_width) = (radius.max(MIN_REACH), self.get_pixel_width(centre.y));
        for row in select_pixels(centre.y - radius, centre.y + radius, self.row_count) {
            let y = row as f64;
            // The haversine formula for small angles.
            let reach =
                ((radius * radius - (y - centre.y).powi(2)).max(0.0) / (centre_width * self.get_pixel_width(y))).sqrt();
            self.paint_row(row, select_pixels(centre.x - reach, centre.x + reach, self.column_count));
        }
    }

    fn paint_line(&mut self, vertices: &[Position], reach_m: f64) {
        let reach = (reach_m / self.pixel_size_m).max(MIN_REACH);
        vertices.iter().for_each(|vertex| self.paint_disc(self.project(*vertex), reach));
        for edge in vertices.windows(2) {
            let [start, end] = [edge[0], edge[1]].map(|vertex| self.project(vertex));
            let width = self.get_pixel_width(f64::midpoint(start.y, end.y));
            let Some(direction) = Coord { x: (end.x - start.x) * width, y: end.y - start.y }.try_normalize() else {
                continue;
            };
            let side = Coord { x: -direction.y / width, y: direction.x } * reach;
            let corners = [start + side, end + side, end - side, start - side];
            (0..4).for_each(|index| self.add_edge(corners[index], corners[(index + 1) % 4]));
            self.paint_edges();
        }
    }

    fn add_edge(&mut self, start: Coord, end: Coord) {
        let inverse_slope = (end.x - start.x) / (end.y - start.y);
        let to_crossing = |row: usize| {
            let x = start.x + (row as f64 - start.y) * inverse_slope;
            (row << 16 | select_pixels(x, x, self.column_count).start) as u32
        };
        self.crossings.extend(select_pixels(start.y.min(end.y), start.y.max(end.y), self.row_count).map(to_crossing));
    }

    /// Paints what the added edges enclose, and removes them.
    fn paint_edges(&mut self) {
        let mut crossings = std::mem::take(&mut self.crossings);
        // The crossings of a ring are a few ascending and descending runs, which this sort merges.
        crossings.sort();
        for [start, end] in crossings.as_chunks().0 {
            self.paint_row((start >> 16) as usize, usize::from(*start as u16)..usize::from(*end as u16));
        }
        crossings.clear();
        self.crossings = crossings;
    }

    #[inline]
    fn paint_row(&mut self, row: usize, columns: Range<usize>) {
        if columns.is_empty() {
            return;
        }
        let (first_word, last) = (row * self.column_count / 64, columns.end - 1);
        let words = &mut self.words[first_word + columns.start / 64..=first_word + last / 64];
        self.work += ROW_WORK + words.len();
        let (mut bits, last_index) = (u64::MAX << (columns.start % 64), words.len() - 1);
        for (index, word) in words.iter_mut().enumerate() {
            bits &= if index == last_index { u64::MAX >> (63 - last % 64) } else { u64::MAX };
            // Most words are already painted, and a count of bits is slow without its instruction.
            if bits & !*word != 0 {
                self.painted_count += (bits & !*word).count_ones() as usize;
                *word |= bits;
            }
            bits = u64::MAX;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shape::compute_distance_m;

    fn create_position(lat: f64, lon: f64) -> Position {
        Position::from_degrees(lat, shift_longitude(lon, 0.0)).unwrap()
    }

    #[test]
    fn each_shape_adds_its_area_once_also_across_the_antimeridian() {
        for lon in [20.0, 179.999] {
            let [position, east, north] =
                [(70.0, lon), (70.0, lon + 0.01), (70.004, lon)].map(|(lat, lon)| create_position(lat, lon));
            let hole =
                [(70.001, 0.001), (70.001, 0.003), (70.002, 0.001)].map(|(lat, east)| create_position(lat, lon + east));
            let polygon = Outline::Polygon { rings: vec![vec![position, east, north], hole.into()] };
            let line = Outline::Line { vertices: vec![north, east], width_mm: 30_000 };
            for outline in [None, Some(&polygon), Some(&line)] {
                let footprint = Footprint { position, radius_m: 600.0, outline };
                let mut bitmap = GroundBitmap::new(east.to_coord(), 1900.0, 1.4, [footprint].into_iter());
                let ratio = bitmap.paint_footprint(footprint).unwrap() / footprint.estimate_area_m2();
                assert!((ratio - 1.0).abs() < 0.003, "area ratio {ratio} of {outline:?} at longitude {lon}");
                assert_eq!(bitmap.paint_footprint(footprint), Some(0.0));
            }
        }
    }

    #[test]
    fn the_edge_of_the_widest_disc_is_right_to_two_metres() {
        let centre = create_position(75.0, 0.0);
        for (lat, lon) in [(75.06, 0.2), (74.94, -0.2), (75.0, 0.3), (75.08, 0.0)] {
            let point = Footprint { position: create_position(lat, lon), radius_m: 0.0, outline: None };
            let distance_m = compute_distance_m(centre.to_coord(), point.position.to_coord());
            let is_covered = |margin_m: f64| {
                let mut bitmap = GroundBitmap::new(
                    point.position.to_coord() + Coord { x: 0.02, y: 0.01 },
                    1900.0,
                    1.4,
                    [point].into_iter(),
                );
                bitmap.paint_footprint(Footprint { position: centre, radius_m: distance_m + margin_m, outline: None });
                bitmap.paint_footprint(point) == Some(0.0)
            };
            assert_eq!([-2.0, 2.0].map(is_covered), [false, true], "at {lat}, {lon}");
        }
    }
}
