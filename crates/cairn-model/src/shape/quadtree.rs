//! The recursive subdivision of a query's ground into squares, each with the figures that overlap it.
//!
//! This is Warnock's algorithm for visible surfaces. A square keeps the figures in their given order, up to the first
//! that covers all of it, and of each figure only the edges near it. Nothing is stored beyond the current path.

use geo::{Coord, Line};
use smallvec::SmallVec;

use super::distance::find_nearest_point;
use super::figures::{Figure, Figures, UNITS_PER_METRE, compute_x_scale};
use super::{compute_inverse_slope, is_crossed_by_ray};
use crate::grid::iter_bits;

/// Allows for the change of the map's scale within one square.
const SCALE_MARGIN: f64 = 1.05;
/// The root square starts this many leaves south-west of the ground, so that no centre lies exactly on an edge.
const ROOT_OFFSET: Coord = Coord { x: std::f64::consts::FRAC_1_PI, y: std::f64::consts::LN_2 };

/// The part of a figure in one square.
#[derive(Clone, Copy)]
struct Clip {
    figure_index: u32,
    /// The range of [`Quadtree::edge_indexes`] with the edges near the square.
    edge_start: u32,
    edge_end: u32,
    /// The figure's rings enclose the centre of the square.
    encloses_centre: bool,
    covers_square: bool,
    /// A copy of the figure if it is a disc, as most are.
    disc: Option<Disc>,
}

#[derive(Clone, Copy)]
struct Disc {
    centre: [i32; 2],
    x_scale: f32,
    radius: f32,
}

impl Disc {
    /// Returns whether the point at `offset` from the centre is inside, by the haversine formula for small angles.
    /// `x_scale` is that at the point.
    #[inline]
    fn contains_offset(self, offset: Coord, x_scale: f64) -> bool {
        offset.x * offset.x * f64::from(self.x_scale) * x_scale + offset.y * offset.y <= f64::from(self.radius).powi(2)
    }

    /// Returns whether it may reach each of `quarters`.
    #[inline]
    fn reaches_quarters(self, quarters: &Quarters) -> [bool; 4] {
        let half_size = quarters.half_size * SCALE_MARGIN;
        let compute_squared_gap = |centre: f64, own_centre: i32, half_size: f64| {
            let gap = (centre - f64::from(own_centre)).abs() - half_size;
            // A comparison with 0 is compiled to a branch, which is mispredicted for every other disc.
            (0.5 * (gap + gap.abs())).powi(2)
        };
        let x_terms = quarters.x.map(|x| compute_squared_gap(x, self.centre[0], half_size.x) * f64::from(self.x_scale));
        let y_terms = quarters.y.map(|y| compute_squared_gap(y, self.centre[1], half_size.y));
        std::array::from_fn(|index| {
            x_terms[index % 2] * quarters.x_scales[index / 2] + y_terms[index / 2] <= f64::from(self.radius).powi(2)
        })
    }

    #[inline]
    fn get_offset(self, point: Coord) -> Coord {
        Coord { x: (point.x - f64::from(self.centre[0])).abs(), y: (point.y - f64::from(self.centre[1])).abs() }
    }
}

/// The four children of a square. Number `index` is in column `index % 2` and row `index / 2`.
struct Quarters {
    /// The centres of the columns, and those of the rows.
    x: [f64; 2],
    y: [f64; 2],
    /// By row.
    x_scales: [f64; 2],
    half_size: Coord,
}

/// One bit for each figure of a layer, in order.
pub type FigureBits = SmallVec<[u64; 2]>;

/// Which quarters of a square to visit.
pub enum Descent {
    None,
    All,
    /// Those that one of these footprints may overlap. They then lack the footprints after the last such one.
    Around(FigureBits),
}

/// The figures that overlap one square: a range of [`Quadtree::clips`].
#[derive(Clone, Copy)]
struct Layer {
    start: usize,
    end: usize,
    /// Widens each figure.
    margin: f64,
    /// The last figure covers the whole square.
    is_covered: bool,
}

/// A square that overlaps the ground.
pub struct Square {
    pub centre: Coord,
    /// The square is `2^level` leaves wide.
    pub level: u32,
    /// Half of its width and height.
    pub half_size: Coord,
    x_scale: f64,
    ground: Layer,
    footprints: Layer,
}

impl Square {
    pub fn is_inside_ground(&self) -> bool {
        self.ground.is_covered
    }

    /// Returns whether one footprint covers the whole square.
    pub fn is_covered(&self) -> bool {
        self.footprints.is_covered
    }

    pub fn has_footprints(&self) -> bool {
        self.footprints.end > self.footprints.start
    }

    pub fn get_area_m2(&self) -> f64 {
        4.0 * self.half_size.x * self.x_scale * self.half_size.y / UNITS_PER_METRE.powi(2)
    }
}

#[derive(Clone, Copy)]
pub struct Settings {
    /// The width of the smallest squares.
    pub leaf_size_m: f64,
    /// Widens the ground.
    pub ground_margin_m: f64,
    /// Widens each footprint.
    pub footprint_margin_m: f64,
}

pub struct Quadtree<'a> {
    figures: &'a Figures,
    /// The next two are stacks, with the entries of each square on the path from the root.
    clips: Vec<Clip>,
    edge_indexes: Vec<u32>,
}

impl<'a> Quadtree<'a> {
    /// Calls `visit` for a square around the ground and for the quarters that it asks for, if they overlap the ground.
    /// The squares depend only on the ground and `settings`. `footprints` are indexes of `figures`.
    pub fn visit_squares(
        figures: &'a Figures,
        footprints: impl IntoIterator<Item = u32>,
        settings: Settings,
        mut visit: impl FnMut(&Self, &Square) -> Descent,
    ) {
        if figures.ground_count == 0 {
            return;
        }
        let ground_margin = settings.ground_margin_m * UNITS_PER_METRE;
        let [min, max] = figures.compute_ground_bounds(ground_margin);
        let max_x_scale = compute_x_scale(0f64.clamp(min.y, max.y));
        let leaf = Coord { x: 1.0 / max_x_scale, y: 1.0 } * (settings.leaf_size_m * UNITS_PER_METRE);
        let leaf_count = ((max.x - min.x) / leaf.x).max((max.y - min.y) / leaf.y) + 1.0;
        let level = leaf_count.log2().ceil() as u32;
        let half_size = leaf * (f64::from(level) - 1.0).exp2();
        let centre = min - Coord { x: leaf.x * ROOT_OFFSET.x, y: leaf.y * ROOT_OFFSET.y } + half_size;

        // The squares on one path seldom hold more than twice the figures of the root.
        let footprints = footprints.into_iter();
        let clips = Vec::with_capacity(2 * (figures.ground_count as usize + footprints.size_hint().1.unwrap_or(0)));
        let mut tree = Self { figures, clips, edge_indexes: Vec::new() };
        let ground = tree.add_root_layer(0..figures.ground_count, centre, ground_margin);
        let footprints = tree.add_root_layer(footprints, centre, settings.footprint_margin_m * UNITS_PER_METRE);
        let root = Square { centre, level, half_size, x_scale: compute_x_scale(centre.y), ground, footprints };
        tree.visit_subtree(&root, &mut visit);
    }

    fn add_root_layer(&mut self, indexes: impl IntoIterator<Item = u32>, centre: Coord, margin: f64) -> Layer {
        let start = self.clips.len();
        for figure_index in indexes {
            let figure = &self.figures.figures[figure_index as usize];
            let edge_start = self.edge_indexes.len();
            self.edge_indexes.extend(self.figures.iter_edge_indexes(figure));
            let edges = self.edge_indexes[edge_start..].iter().map(|index| self.figures.get_edge(*index));
            let crossings = edges.filter(|edge| is_crossed_by_ray(*edge, compute_inverse_slope(*edge), centre));
            self.clips.push(Clip {
                figure_index,
                edge_start: edge_start as u32,
                edge_end: self.edge_indexes.len() as u32,
                encloses_centre: figure.is_filled && crossings.count() % 2 == 1,
                covers_square: false,
                disc: (figure.vertex_range.len() == 1).then(|| Disc {
                    centre: self.figures.vertices[figure.vertex_range.start as usize],
                    x_scale: figure.x_scale,
                    radius: figure.reach + margin as f32,
                }),
            });
        }
        Layer { start, end: self.clips.len(), margin, is_covered: false }
    }

    fn visit_subtree(&mut self, parent: &Square, visit: &mut impl FnMut(&Self, &Square) -> Descent) {
        let descent = visit(self, parent);
        if matches!(descent, Descent::None) || parent.level == 0 {
            return;
        }
        let (clip_count, edge_count) = (self.clips.len(), self.edge_indexes.len());
        let half_size = parent.half_size / 2.0;
        let y = [parent.centre.y - half_size.y, parent.centre.y + half_size.y];
        let x = [parent.centre.x - half_size.x, parent.centre.x + half_size.x];
        let quarters = Quarters { x, y, x_scales: y.map(compute_x_scale), half_size };
        let near_ground = (!parent.ground.is_covered).then(|| self.find_near_figures(parent.ground, &quarters));
        let mut near_footprints = self.find_near_figures(parent.footprints, &quarters);
        for (index, near_footprints) in near_footprints.iter_mut().enumerate() {
            if let Descent::Around(selected) = &descent
                && !truncate_after_selected(near_footprints, selected)
            {
                continue;
            }
            let centre = Coord { x: x[index % 2], y: y[index / 2] };
            let x_scale = quarters.x_scales[index / 2];
            let mut square = Square { centre, level: parent.level - 1, half_size, x_scale, ..*parent };
            if let Some(near_ground) = &near_ground {
                square.ground = self.clip_layer(parent.ground, &near_ground[index], parent.centre, &square);
            }
            if square.ground.end > square.ground.start {
                square.footprints = self.clip_layer(parent.footprints, near_footprints, parent.centre, &square);
                self.visit_subtree(&square, visit);
            }
            self.clips.truncate(clip_count);
            self.edge_indexes.truncate(edge_count);
        }
    }

    /// Returns for each of `quarters` the figures of `layer`, without the discs that miss it. Most do, and a loop without
    /// branches and stores finds them several times faster.
    #[inline]
    fn find_near_figures(&self, layer: Layer, quarters: &Quarters) -> [FigureBits; 4] {
        let mut near_figures = <[FigureBits; 4]>::default();
        for chunk in self.clips[layer.start..layer.end].chunks(64) {
            let words = chunk.iter().rev().fold([0; 4], |words, clip| {
                let reaches = clip.disc.map_or([true; 4], |disc| disc.reaches_quarters(quarters));
                std::array::from_fn(|index| words[index] << 1 | u64::from(clip.covers_square | reaches[index]))
            });
            near_figures.iter_mut().zip(words).for_each(|(bits, word)| bits.push(word));
        }
        near_figures
    }

    /// Returns those of the `near_figures` of the parent's `layer` that may overlap `square`, up to the first that covers it.
    #[inline]
    fn clip_layer(&mut self, layer: Layer, near_figures: &[u64], parent_centre: Coord, square: &Square) -> Layer {
        let start = self.clips.len();
        let half_size = square.half_size * SCALE_MARGIN;
        for (word_index, near_bits) in near_figures.iter().enumerate() {
            for index in iter_bits(*near_bits) {
                let mut clip = self.clips[layer.start + 64 * word_index + index];
                match clip.disc {
                    _ if clip.covers_square => {}
                    Some(disc) => {
                        clip.covers_square =
                            disc.contains_offset(disc.get_offset(square.centre) + half_size, square.x_scale);
                    }
                    None => {
                        clip = self.clip_edges(clip, layer.margin, parent_centre, square);
                        if !clip.covers_square && clip.edge_end == clip.edge_start {
                            continue;
                        }
                    }
                }
                self.clips.push(clip);
                if clip.covers_square {
                    return Layer { start, end: self.clips.len(), is_covered: true, ..layer };
                }
            }
        }
        Layer { start, end: self.clips.len(), is_covered: false, ..layer }
    }

    /// Inlining would move its square root into the loop over discs.
    #[inline(never)]
    fn clip_edges(&mut self, parent: Clip, margin: f64, parent_centre: Coord, square: &Square) -> Clip {
        let Coord { x: half_width, y: half_height } = square.half_size * SCALE_MARGIN;
        let radius = ((half_width * square.x_scale).powi(2) + half_height.powi(2)).sqrt();
        let Figure { is_filled, reach, .. } = self.figures.figures[parent.figure_index as usize];
        let reach = f64::from(reach) + margin;
        let edge_start = self.edge_indexes.len() as u32;
        let mut clip = Clip { edge_start, edge_end: edge_start, ..parent };
        for index in parent.edge_start..parent.edge_end {
            let edge_index = self.edge_indexes[index as usize];
            let edge = self.figures.get_edge(edge_index);
            let squared_distance = find_nearest_point(edge, square.centre, square.x_scale).squared_degrees;
            if squared_distance > (reach + radius).powi(2) {
                continue;
            }
            if reach > radius && squared_distance <= (reach - radius).powi(2) {
                return Clip { covers_square: true, ..clip };
            }
            // The parent's centre is a corner of the square, so only a near edge can lie between the two centres.
            clip.encloses_centre ^= is_filled && is_crossed(edge, Line::new(parent_centre, square.centre));
            clip.edge_end += 1;
            self.edge_indexes.push(edge_index);
        }
        Clip { covers_square: clip.encloses_centre && clip.edge_end == edge_start, ..clip }
    }

    /// `point` must lie in `square`, and `clip` must be one of its own.
    #[inline]
    fn contains_point(&self, clip: &Clip, margin: f64, square: &Square, point: Coord) -> bool {
        if let Some(disc) = clip.disc {
            return clip.covers_square | disc.contains_offset(disc.get_offset(point), square.x_scale);
        }
        let figure = &self.figures.figures[clip.figure_index as usize];
        let reach = f64::from(figure.reach) + margin;
        let indexes = &self.edge_indexes[clip.edge_start as usize..clip.edge_end as usize];
        let mut edges = indexes.iter().map(|index| self.figures.get_edge(*index));
        let crossings = edges.clone().filter(|edge| is_crossed(*edge, Line::new(square.centre, point)));
        let is_near = |edge| find_nearest_point(edge, point, square.x_scale).squared_degrees <= reach * reach;
        clip.covers_square
            || (figure.is_filled && clip.encloses_centre != (crossings.count() % 2 == 1))
            || (reach > 0.0 && edges.any(is_near))
    }

    fn test_points<const N: usize>(&self, layer: Layer, square: &Square, points: &[Coord; N]) -> [bool; N] {
        let mut results = [layer.is_covered; N];
        for clip in &self.clips[layer.start..layer.end] {
            if results == [true; N] {
                break;
            }
            let pairs = results.iter_mut().zip(points);
            match clip.disc {
                Some(disc) => pairs.for_each(|(result, point)| {
                    *result |= disc.contains_offset(disc.get_offset(*point), square.x_scale)
                }),
                None => pairs.for_each(|(result, point)| {
                    *result = *result || self.contains_point(clip, layer.margin, square, *point)
                }),
            }
        }
        results
    }

    /// Returns which of `points`, which must lie in `square`, are on the ground.
    pub fn test_ground<const N: usize>(&self, square: &Square, points: &[Coord; N]) -> [bool; N] {
        self.test_points(square.ground, square, points)
    }

    /// Returns which of `points`, which must lie in `square`, are in a footprint.
    pub fn test_footprints<const N: usize>(&self, square: &Square, points: &[Coord; N]) -> [bool; N] {
        self.test_points(square.footprints, square, points)
    }

    /// Returns the first footprint that contains the centre of `square`.
    pub fn find_central_footprint(&self, square: &Square) -> Option<u32> {
        let Layer { start, end, margin, .. } = square.footprints;
        let clip =
            self.clips[start..end].iter().find(|clip| self.contains_point(clip, margin, square, square.centre))?;
        Some(clip.figure_index)
    }

    /// Returns the footprints that may overlap `square`, up to the first that covers it.
    pub fn iter_footprints(&self, square: &Square) -> impl Iterator<Item = u32> {
        self.clips[square.footprints.start..square.footprints.end].iter().map(|clip| clip.figure_index)
    }
}

/// Clears the bits after the last one that is also in `selected`. Returns false if there is no such bit.
fn truncate_after_selected(bits: &mut FigureBits, selected: &[u64]) -> bool {
    let Some(index) = bits.iter().zip(selected).rposition(|(word, selected)| word & selected != 0) else {
        return false;
    };
    bits[index] &= u64::MAX >> (bits[index] & selected[index]).leading_zeros();
    bits.truncate(index + 1);
    true
}

/// Returns whether `segment` crosses `edge`. A vertex on the segment counts for exactly one of its edges if they cross it.
#[inline]
pub(super) fn is_crossed(edge: Line, segment: Line) -> bool {
    let is_left =
        |line: Line, point: Coord| line.dx() * (point.y - line.start.y) > line.dy() * (point.x - line.start.x);
    is_left(segment, edge.start) != is_left(segment, edge.end)
        && is_left(edge, segment.start) != is_left(edge, segment.end)
}
